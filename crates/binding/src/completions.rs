//! Hands the responses of finished calls to the host language.

use std::collections::HashMap;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::sync::{Arc, Mutex, MutexGuard};

use futures_util::future::{AbortHandle, AbortRegistration};
use rustix::event::{EventfdFlags, PollFd, PollFlags, eventfd, poll};

use crate::message::encode_value;

/// A call's id, which the host chooses, and its response.
pub type Completion = (u64, Vec<u8>);

/// Clones share one queue. A child of `fork` must not use its parent's.
#[derive(Clone)]
pub struct CompletionQueue(Arc<Shared>);

struct Shared {
    /// Readable while `completions` is not empty.
    event: OwnedFd,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    running_calls: HashMap<u64, AbortHandle>,
    completions: Vec<Completion>,
}

impl CompletionQueue {
    /// The id of a completion that holds a log record: whether it is a warning, and its text.
    pub const LOG_RECORD_ID: u64 = 0;

    pub fn new() -> std::io::Result<Self> {
        let event = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        Ok(Self(Arc::new(Shared { event, state: Mutex::default() })))
    }

    /// Returns a descriptor that is readable while [`take_completions`](Self::take_completions) has something.
    pub fn get_descriptor(&self) -> RawFd {
        self.0.event.as_raw_fd()
    }

    /// Blocks until there is a completion or a signal arrives, and returns the encoded list of completions.
    pub fn wait_for_completions(&self) -> Vec<u8> {
        let _ = poll(&mut [PollFd::new(&self.0.event, PollFlags::IN)], None);
        encode_value(&self.take_completions())
    }

    pub fn take_completions(&self) -> Vec<Completion> {
        let mut state = self.lock_state();
        let _ = rustix::io::read(&self.0.event, &mut [0; 8]);
        std::mem::take(&mut state.completions)
    }

    /// Stops a call's retries. It may still complete, and what it has sent is not withdrawn.
    pub fn cancel_call(&self, call_id: u64) {
        let task = self.lock_state().running_calls.remove(&call_id);
        task.inspect(AbortHandle::abort);
    }

    pub fn add_completion(&self, call_id: u64, response: Vec<u8>) {
        if self.push_completions([(call_id, response)]) {
            self.wake_host();
        }
    }

    /// Returns whether the queue was empty, in which case the caller must call `wake_host`.
    pub(crate) fn push_completions(&self, completions: impl IntoIterator<Item = Completion>) -> bool {
        let mut state = self.lock_state();
        let was_empty = state.completions.is_empty();
        for completion in completions {
            state.running_calls.remove(&completion.0);
            state.completions.push(completion);
        }
        was_empty
    }

    pub(crate) fn wake_host(&self) {
        // The counter cannot be full.
        let _ = rustix::io::write(&self.0.event, &1_u64.to_ne_bytes());
    }

    pub(crate) fn register_call(&self, call_id: u64) -> AbortRegistration {
        let (handle, registration) = AbortHandle::new_pair();
        self.lock_state().running_calls.insert(call_id, handle);
        registration
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.state.lock().expect("no holder panics")
    }
}
