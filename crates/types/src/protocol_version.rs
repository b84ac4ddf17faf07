//! The protocol versions that this binary implements. Each epoch's configuration names the one in use, which selects
//! the rules for blocks and signatures. It selects no message: the handshake admits only one wire version.

use std::ops::RangeInclusive;
#[cfg(feature = "fault-injection")]
use std::sync::atomic::{AtomicBool, Ordering};

/// Raise this with any change to the rules for blocks or signatures, and keep the previous rules, under which the
/// blocks of earlier epochs replay.
const LATEST_VERSION: u16 = 4;
/// Version 1 had no epochs. A genesis from that time names no version, and its epoch 0 has this one.
const MIN_VERSION: u16 = 2;
/// From this version on, a key lookup can renew its key, and a permission that the signer lacks binds no key.
pub const KEY_RENEWAL_VERSION: u16 = 3;
/// From this version on, neither an expired neighbor in a keyed group nor a gateway's missing permission uses up an id.
pub const UNUSED_IDS_VERSION: u16 = 3;
/// From this version on, a genesis has room for a billion keys, and `max_keys` may exceed 2^31.
pub const LARGE_KEY_QUEUE_VERSION: u16 = 4;

#[cfg(feature = "fault-injection")]
static IS_TEST_VERSION_ENABLED: AtomicBool = AtomicBool::new(false);

/// Makes this process act as the binary of the next version, whose rules are those of `LATEST_VERSION`.
#[cfg(feature = "fault-injection")]
pub fn enable_test_version() {
    IS_TEST_VERSION_ENABLED.store(true, Ordering::Relaxed);
}

pub fn get_latest_version() -> u16 {
    #[cfg(feature = "fault-injection")]
    if IS_TEST_VERSION_ENABLED.load(Ordering::Relaxed) {
        return LATEST_VERSION + 1;
    }
    LATEST_VERSION
}

pub fn get_supported_versions() -> RangeInclusive<u16> {
    MIN_VERSION..=get_latest_version()
}
