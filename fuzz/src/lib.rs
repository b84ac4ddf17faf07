//! Fuzz targets for the decoders of untrusted input. `scripts/fuzz` runs them under libFuzzer, and
//! `tests/mutations.rs` runs them on seeded mutations.
#![cfg(feature = "targets")]

mod csv;
mod files;
mod fixture;
mod messages;
mod types;

pub struct Target {
    pub name: &'static str,
    /// Returns valid inputs.
    pub create_seeds: fn() -> Vec<Vec<u8>>,
    /// Returns whether the input was accepted, and panics if a property of the decoder is violated.
    pub check_input: fn(&[u8]) -> bool,
}

pub const TARGETS: [Target; 19] = [
    types::OPERATION,
    types::ENVELOPE,
    types::BLOCK,
    types::STATE_CHUNK,
    types::RECEIPT,
    types::BLOCK_RECEIPT,
    types::RECEIPT_INDEX,
    types::BALANCE_PROOF,
    types::ACCOUNT_MULTIPROOF,
    messages::CLIENT_WIRE,
    messages::CONSENSUS,
    messages::STATE_SYNC,
    messages::STREAM,
    messages::DISSEMINATION,
    files::JOURNAL,
    files::SEGMENT,
    files::SNAPSHOT,
    files::MANIFEST,
    csv::CSV,
];
