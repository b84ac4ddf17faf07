//! The one thread that serves lagging peers, at a limited rate.

use std::sync::Arc;
use std::time::Duration;

use attestlog_catchup::ServingQueue;
use attestlog_driver::ServerJob;
use attestlog_network::PeerNetwork;
use attestlog_types::NodeIndex;
use parking_lot::{Condvar, Mutex};

use crate::host::send_frame;
use crate::shared::Shared;

pub struct CatchUpServer {
    queue: Mutex<ServingQueue<ServerJob>>,
    job_added: Condvar,
}

impl CatchUpServer {
    pub fn new(bytes_per_second: u64) -> Self {
        Self { queue: Mutex::new(ServingQueue::new(bytes_per_second)), job_added: Condvar::new() }
    }

    /// Past the limits the job is dropped, and the peer asks elsewhere after a timeout.
    pub fn push_job(&self, peer: NodeIndex, job: ServerJob) {
        if self.queue.lock().push_request(peer, job.get_priority(), job) {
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
            let reply = job.build_reply(replica, peer, start_us);
            reply
                .create_announcement()
                .inspect(|announcement| _ = send_frame(&network, [peer], announcement));
            let byte_count = send_frame(&network, [peer], &reply);
            let mut queue = server.queue.lock();
            let time_cost = queue.convert_time_to_bytes(shared.get_monotonic_us() - start_us);
            queue.record_reply(byte_count.max(time_cost), start_us);
        }
    })
}
