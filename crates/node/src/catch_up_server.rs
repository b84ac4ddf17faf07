//! The one thread that serves lagging peers, at a limited rate.

use std::sync::Arc;
use std::time::Duration;

use attestlog_catchup::{Priority, ServingQueue, SyncMessage, SyncRequest, answer_request};
use attestlog_network::{Lane, PeerNetwork};
use attestlog_types::NodeIndex;
use parking_lot::{Condvar, Mutex};

use crate::shared::Shared;

/// A quarter of a link of 160 MB/s. At this rate, reading chunks takes about a quarter of a core.
const DEFAULT_BYTES_PER_SECOND: u64 = 40_000_000;
/// A request for this few blocks comes from a peer that missed live ones, and has a short timeout.
const MAX_URGENT_BLOCKS: u32 = 16;

pub enum ServerJob {
    Sync(SyncRequest),
    /// `Action::ServeBlocks`.
    Replay {
        from_height: u64,
        max_blocks: u32,
    },
}

pub struct CatchUpServer {
    queue: Mutex<ServingQueue<ServerJob>>,
    job_added: Condvar,
}

impl CatchUpServer {
    pub fn new(bytes_per_second: Option<u64>) -> Self {
        let queue = ServingQueue::new(bytes_per_second.unwrap_or(DEFAULT_BYTES_PER_SECOND));
        Self { queue: Mutex::new(queue), job_added: Condvar::new() }
    }

    /// Past the limits the job is dropped, and the peer asks elsewhere after a timeout.
    pub fn push_job(&self, peer: NodeIndex, job: ServerJob) {
        let priority = match &job {
            ServerJob::Sync(request) => request.get_priority(),
            ServerJob::Replay { max_blocks: ..=MAX_URGENT_BLOCKS, .. } => Priority::Urgent,
            ServerJob::Replay { .. } => Priority::Normal,
        };
        if self.queue.lock().push_request(peer, priority, job) {
            self.job_added.notify_one();
        }
    }

    fn wait_for_job(&self, shared: &Shared) -> (NodeIndex, ServerJob) {
        let mut queue = self.queue.lock();
        loop {
            let now_us = shared.get_monotonic_us();
            if let Some(job) = queue.pop_request(now_us) {
                return job;
            }
            match queue.get_ready_us() {
                Some(ready_us) => {
                    self.job_added.wait_for(&mut queue, Duration::from_micros(ready_us - now_us));
                }
                None => self.job_added.wait(&mut queue),
            }
        }
    }
}

pub fn start_catch_up_server(shared: &Arc<Shared>, network: PeerNetwork) -> std::io::Result<()> {
    shared.spawn_thread("serve", move |shared| {
        let (server, replica) = (&shared.catch_up_server, &shared.replica);
        loop {
            let (peer, job) = server.wait_for_job(shared);
            let start_us = shared.get_monotonic_us();
            let frame = match job {
                ServerJob::Sync(request) => {
                    SyncMessage::Reply(request, answer_request(replica, peer, &request, start_us)).encode()
                }
                ServerJob::Replay { from_height, max_blocks } => {
                    replica.serve_blocks(from_height, max_blocks).encode()
                }
            };
            server.queue.lock().record_reply(frame.len(), start_us);
            network.send(peer, Lane::Sync, frame);
        }
    })
}
