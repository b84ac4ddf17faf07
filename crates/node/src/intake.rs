//! A sequencer's thread for receipts, credits and the batches of its stream.

use std::sync::Arc;
use std::task::{Wake, Waker};
use std::thread::{self, Thread};
use std::time::Duration;

use attestlog_driver::PeerFrame;
use attestlog_network::PeerNetwork;
use attestlog_types::Role;
use rayon::ThreadPool;

use crate::host::send_frame;
use crate::shared::{Event, Shared};

struct ThreadWaker(Thread);

impl Wake for ThreadWaker {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

pub fn start_intake(
    shared: &Arc<Shared>,
    network: PeerNetwork,
    pool: Option<Arc<ThreadPool>>,
) -> std::io::Result<()> {
    if shared.replica.role != Role::Sequencer {
        return Ok(());
    }
    shared.spawn_thread("intake", move |shared| {
        shared.replica.set_intake_waker(Waker::from(Arc::new(ThreadWaker(thread::current()))));
        loop {
            let step = shared.replica.run_intake_step(shared.get_monotonic_us(), pool.as_deref());
            if step.has_new_weight {
                shared.send_event(Event::StreamsGrew);
            }
            let messages = step.messages;
            #[cfg(feature = "fault-injection")]
            let messages = crate::faults::alter_stream_messages(messages);
            for (peer, message) in messages {
                shared.tracer.record_stream_send(peer, &message);
                send_frame(&network, [peer], &PeerFrame::Stream(message));
            }
            thread::park_timeout(Duration::from_micros(
                step.deadline_us.saturating_sub(shared.get_monotonic_us()),
            ));
        }
    })
}
