//! A shared value that the child of a `fork` can read, whatever its parent's threads were doing with it.

use std::sync::{Mutex, RwLock};

/// The child never sees a lock released that another thread held. So there are two copies, of which an update locks
/// only one at a time.
#[derive(Default)]
pub(super) struct ForkSafeLock<T> {
    update_lock: Mutex<()>,
    copies: [RwLock<T>; 2],
}

impl<T: Clone> ForkSafeLock<T> {
    pub fn new(value: T) -> Self {
        Self { update_lock: Mutex::default(), copies: [value.clone(), value].map(RwLock::new) }
    }

    pub fn read_value<R>(&self, read: impl FnOnce(&T) -> R) -> R {
        let copy = self.copies.iter().cycle().find_map(|copy| copy.try_read().ok());
        read(&copy.expect("the iterator is endless"))
    }

    /// A child of `fork` must not call it on its parent's value.
    pub fn update_value<R>(&self, update: impl FnOnce(&mut T) -> R) -> R {
        let _guard = self.update_lock.lock().expect("no holder panics");
        let mut value = self.read_value(T::clone);
        let result = update(&mut value);
        for copy in &self.copies {
            copy.write().expect("no holder panics").clone_from(&value);
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn value_is_readable_at_every_step_of_an_update() {
        let lock = ForkSafeLock::new(1);
        lock.update_value(|value| {
            *value = 2;
            assert_eq!(lock.read_value(|value| *value), 1);
        });
        for copy in &lock.copies {
            let _guards = (lock.update_lock.lock(), copy.write());
            assert_eq!(lock.read_value(|value| *value), 2);
        }
    }
}
