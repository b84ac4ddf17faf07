//! A forgeable replacement for Ed25519, which would otherwise take most of the simulator's time.
//!
//! The module is absent from the normal build. Even with the feature `fault-injection`, it affects only a
//! thread that calls [`set_enabled`], so Cargo's feature unification cannot weaken another program.

use std::cell::Cell;

use crate::{Hash, PublicKey, Signature};

thread_local! {
    static IS_ENABLED: Cell<bool> = const { Cell::new(false) };
    static VERIFICATION_COUNT: Cell<u64> = const { Cell::new(0) };
}

/// Selects mock or real signatures for the calling thread.
pub fn set_enabled(is_enabled: bool) {
    IS_ENABLED.set(is_enabled);
}

/// Returns how many mock signatures the calling thread has verified.
pub fn get_verification_count() -> u64 {
    VERIFICATION_COUNT.get()
}

/// Returns whether `signature` is valid, or `None` if the calling thread uses real signatures.
pub(crate) fn verify_digest(key: &PublicKey, digest: &Hash, signature: &Signature) -> Option<bool> {
    let expected = sign_digest(key, digest)?;
    VERIFICATION_COUNT.set(VERIFICATION_COUNT.get() + 1);
    Some(expected == *signature)
}

pub(crate) fn is_enabled() -> bool {
    IS_ENABLED.get()
}

/// Returns `digest || key`, or `None` if the calling thread uses real signatures.
pub(crate) fn sign_digest(key: &PublicKey, digest: &Hash) -> Option<Signature> {
    is_enabled().then(|| {
        let mut bytes = [0; 64];
        bytes[..32].copy_from_slice(&digest.0);
        bytes[32..].copy_from_slice(&key.0);
        Signature(bytes)
    })
}
