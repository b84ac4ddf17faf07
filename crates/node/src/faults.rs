//! Faults for tests on real processes. This module is absent from the normal build.
//!
//! The node rereads `faults.json` in its own directory, and acknowledges each version by copying it to
//! `faults.loaded.json`. The settings are global, so that each hook is one statement.

mod clients;
mod consensus;
mod disk;
mod execution;
mod flood;
mod intake;
mod relay;
mod sequencer;

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::{Context, Result};
use attestlog_consensus::faults::CrashPoint;
use attestlog_storage::FileSystem;
use attestlog_types::SignerIndex;
use parking_lot::RwLock;
use serde::Deserialize;

use self::clients::is_censored;
pub use self::clients::{LyingService, alter_client_frame};
pub use self::consensus::{alter_actions, intercept_frame};
pub use self::execution::alter_ledger;
pub use self::flood::start_flooding;
pub use self::intake::{alter_stream_messages, intercept_envelope};
pub use self::relay::alter_relayed_shard;

const RELOAD_INTERVAL: Duration = Duration::from_millis(50);

static SETTINGS: LazyLock<RwLock<FaultSettings>> = LazyLock::new(RwLock::default);

/// `faults.json`, which `docs/testing.md` describes.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct FaultSettings {
    crash_point: Option<CrashPoint>,
    votes: Option<consensus::VoteFault>,
    execution: Option<execution::Nondeterminism>,
    /// Applied once for each version of the file.
    corrupt_account: Option<u64>,
    /// Like `corrupt_account`, for the account's cell in the index.
    corrupt_account_index: Option<u64>,
    disk: Option<disk::DiskFault>,
    censored_signer: Option<SignerIndex>,
    client_lie: Option<clients::ClientLie>,
    flood: Option<flood::Flood>,
    hides_stalls: bool,
    /// Acts as the binary of the next protocol version. It must be set before the start.
    next_protocol_version: bool,
    relay: Option<relay::RelayFault>,
    sequencer: Option<sequencer::SequencerFault>,
}

fn get_settings() -> FaultSettings {
    *SETTINGS.read()
}

/// Loads the settings, keeps reloading them, and returns `file_system` with the disk faults added.
pub fn start_injection(
    node_directory: PathBuf,
    file_system: Arc<dyn FileSystem>,
) -> Result<Arc<dyn FileSystem>> {
    let mut last_text = String::new();
    reload_settings(&node_directory, &mut last_text)?;
    if get_settings().next_protocol_version {
        attestlog_types::protocol_version::enable_test_version();
    }
    std::thread::Builder::new().name("faults".into()).spawn(move || {
        loop {
            std::thread::sleep(RELOAD_INTERVAL);
            if let Err(error) = reload_settings(&node_directory, &mut last_text) {
                tracing::error!("{error:#}");
            }
        }
    })?;
    Ok(Arc::new(disk::Faulty(file_system)))
}

fn reload_settings(node_directory: &Path, last_text: &mut String) -> Result<()> {
    let path = node_directory.join("faults.json");
    let text = match std::fs::read_to_string(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => "{}".to_owned(),
        result => result.with_context(|| format!("cannot read {}", path.display()))?,
    };
    if text == *last_text {
        return Ok(());
    }
    *last_text = text;
    let settings =
        serde_json::from_str(last_text).with_context(|| format!("{} is invalid", path.display()))?;
    *SETTINGS.write() = settings;
    tracing::warn!(settings = last_text.trim(), "loaded the fault settings");
    Ok(std::fs::write(node_directory.join("faults.loaded.json"), last_text)?)
}
