//! A queue to one worker thread, on which an item that can wait costs no wake-up.

use std::time::Duration;

use parking_lot::{Condvar, Mutex};

pub struct WorkQueue<T> {
    state: Mutex<QueueState<T>>,
    urgent_item_added: Condvar,
}

struct QueueState<T> {
    items: Vec<T>,
    has_urgent_item: bool,
}

impl<T> WorkQueue<T> {
    pub fn new() -> Self {
        Self {
            state: Mutex::new(QueueState { items: Vec::new(), has_urgent_item: false }),
            urgent_item_added: Condvar::new(),
        }
    }

    /// An item that is not urgent is taken with the next urgent one, or at the worker's timeout.
    pub fn push_item(&self, item: T, is_urgent: bool) {
        let mut state = self.state.lock();
        state.items.push(item);
        state.has_urgent_item |= is_urgent;
        drop(state);
        if is_urgent {
            self.urgent_item_added.notify_one();
        }
    }

    /// Waits for an urgent item or for `timeout`, then returns every item in order.
    pub fn take_items(&self, timeout: Duration) -> Vec<T> {
        let mut state = self.state.lock();
        self.urgent_item_added.wait_while_for(&mut state, |state| !state.has_urgent_item, timeout);
        state.has_urgent_item = false;
        std::mem::take(&mut state.items)
    }
}
