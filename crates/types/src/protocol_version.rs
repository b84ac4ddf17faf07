//! The protocol versions that this binary speaks. Each epoch's configuration names the one in use.

use std::ops::RangeInclusive;
#[cfg(feature = "fault-injection")]
use std::sync::atomic::{AtomicBool, Ordering};

/// Raise this with any incompatible change to frames, messages or validity rules, and keep the previous behavior
/// for the epochs that name the previous version.
const LATEST_VERSION: u16 = 3;
/// Version 1 had no epochs, so no binary speaks it together with a later one.
const MIN_VERSION: u16 = 2;
/// From this version on, a key lookup can renew its key, and a permission that the signer lacks binds no key.
pub const KEY_RENEWAL_VERSION: u16 = 3;
/// From this version on, neither an expired neighbor in a keyed group nor a gateway's missing permission uses up an id.
pub const UNUSED_IDS_VERSION: u16 = 3;
/// From this version on, every verifier signs its commit height, and a caller with only URLs requires that.
pub const SIGNED_FRESHNESS_VERSION: u16 = 3;
/// From this version on, every verifier acknowledges a large report.
pub const ACKNOWLEDGED_REPORTS_VERSION: u16 = 3;
/// From this version on, a verifier's reply about the time states how much of its step budget it has spent.
pub const STEP_BUDGET_VERSION: u16 = 3;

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
    MIN_VERSION.max(get_latest_version() - 1)..=get_latest_version()
}

/// Returns whether a binary whose latest version is `version` speaks one of this binary's.
pub fn has_common_version(version: u16) -> bool {
    version >= MIN_VERSION && version.abs_diff(get_latest_version()) <= 1
}
