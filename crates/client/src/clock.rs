//! The wall clock, which decides the time of new ids and when an id is worth sending.

use std::time::{SystemTime, UNIX_EPOCH};

use attestlog_types::TransferId;

pub fn get_unix_time_us() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |elapsed| elapsed.as_micros() as u64)
}

/// Returns a random UUIDv7 with the current time. Store it before sending, so that a retry reuses it.
pub fn generate_id() -> TransferId {
    TransferId::new(get_unix_time_us() / 1000, rand::random())
}
