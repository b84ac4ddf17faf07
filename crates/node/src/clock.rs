//! Runs the node's `NodeClock` on a thread of its own, and keeps its anchor in the node's directory.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use attestlog_clock::{
    ClockMessage, DurableClockState, MachineTime, NodeClock, STEP_INTERVAL_US, read_boot_id,
};
use attestlog_config::files::{read_optional_toml, write_toml};
use attestlog_driver::PeerFrame;
use attestlog_network::PeerNetwork;
use attestlog_types::health::HealthProblem;
use attestlog_types::{Committee, Membership, NodeIndex};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::host::send_frame;
use crate::shared::Shared;

const ANCHOR_FILE_NAME: &str = "clock.toml";
const ACCEPTANCE_FILE_NAME: &str = "clock-accepted.toml";
/// How long an operator has to accept a step on half of the stake.
pub const CLOCK_ACCEPTANCE_DURATION: Duration = Duration::from_secs(30 * 60);
/// How long a node without an anchor delays its part in consensus. Afterwards it uses its estimate.
const ANCHOR_TIMEOUT: Duration = Duration::from_secs(2);
const UNANCHORED_STEP_INTERVAL: Duration = Duration::from_millis(20);
/// The anchor's file is written again once one of its values has changed by this much.
const MAX_UNSTORED_CHANGE_US: i64 = 50_000;

/// An offset from the boot clock, which means nothing after a reboot or on another machine.
#[derive(Default, Deserialize, Serialize)]
struct StoredOffset {
    boot_id: String,
    /// The boot clock when the file was written.
    boot_us: u64,
    offset_us: i64,
    /// In the anchor's file, where it is valid in any boot.
    #[serde(default)]
    spent_step_budget_us: i64,
}

impl StoredOffset {
    fn load(path: &Path) -> Result<Option<Self>> {
        Ok(Some(read_optional_toml(path)?).filter(Self::is_from_this_boot))
    }

    fn is_from_this_boot(&self) -> bool {
        !self.boot_id.is_empty() && read_boot_id().as_ref() == Some(&self.boot_id)
    }

    fn store(path: &Path, offset_us: i64, spent_step_budget_us: i64) -> Result<()> {
        let boot_id = read_boot_id().context("cannot read /proc/sys/kernel/random/boot_id")?;
        write_toml(
            path,
            &Self { boot_id, boot_us: MachineTime::read_boot_us(), offset_us, spent_step_budget_us },
        )
    }
}

fn load_anchor(node_directory: &Path) -> Result<StoredOffset> {
    let path = node_directory.join(ANCHOR_FILE_NAME);
    StoredOffset::load(&path)?.with_context(|| {
        format!("{} has no anchor of this boot: run the command on the node's machine", path.display())
    })
}

/// Returns the cluster's time as the node in `node_directory` keeps it, whatever this machine's wall clock says.
pub fn read_cluster_time_us(node_directory: &Path) -> Result<u64> {
    Ok(MachineTime::read_boot_us().saturating_add_signed(load_anchor(node_directory)?.offset_us))
}

/// Makes the verifier in `node_directory` vouch for this machine's wall clock, for `CLOCK_ACCEPTANCE_DURATION`.
/// Returns how far that clock is ahead of the verifier's time, and accepts nothing if it is not ahead.
pub fn accept_wall_clock(node_directory: &Path) -> Result<i64> {
    let anchor = load_anchor(node_directory)?;
    let wall_offset_us = MachineTime::read().get_wall_offset_us();
    if wall_offset_us > anchor.offset_us {
        StoredOffset::store(&node_directory.join(ACCEPTANCE_FILE_NAME), wall_offset_us, 0)?;
    }
    Ok(wall_offset_us - anchor.offset_us)
}

pub struct SharedClock {
    clock: Mutex<NodeClock>,
    /// A copy of the offset of `clock`, which the consensus thread reads for every input.
    offset_us: AtomicI64,
    /// Likewise, whether `NodeClock::find_cluster_offset_us` has a result.
    has_cluster_time: AtomicBool,
    node_directory: PathBuf,
    /// Unset until the peer network has started.
    network: OnceLock<PeerNetwork>,
}

impl SharedClock {
    pub fn open(membership: &Membership, node_directory: PathBuf) -> Self {
        let stored = read_optional_toml(&node_directory.join(ANCHOR_FILE_NAME)).unwrap_or_else(|error| {
            tracing::warn!("taking the time from the verifiers: {error:#}");
            StoredOffset::default()
        });
        let state = DurableClockState {
            anchor_us: stored.is_from_this_boot().then_some(stored.offset_us),
            spent_step_budget_us: stored.spent_step_budget_us,
        };
        let (genesis, committee) = (membership.epochs.get_genesis(), membership.committee.clone());
        let clock = NodeClock::new(genesis, committee, membership.own.id, state, MachineTime::read());
        let offset_us = clock.get_offset_us().into();
        let has_cluster_time = clock.find_cluster_offset_us().is_some().into();
        Self {
            clock: Mutex::new(clock),
            offset_us,
            has_cluster_time,
            node_directory,
            network: OnceLock::new(),
        }
    }

    pub fn set_committee(&self, committee: Arc<Committee>) {
        self.clock.lock().set_committee(committee);
    }

    /// Returns the cluster's time in microseconds since the Unix epoch.
    pub fn get_time_us(&self) -> u64 {
        MachineTime::read_boot_us().saturating_add_signed(self.offset_us.load(Ordering::Relaxed))
    }

    pub fn has_cluster_time(&self) -> bool {
        self.has_cluster_time.load(Ordering::Acquire)
    }

    /// Returns `get_time_us`, unless that is only this machine's wall clock or is known to be wrong.
    pub fn find_cluster_time_us(&self) -> Option<u64> {
        let offset_us = self.clock.lock().find_cluster_offset_us()?;
        Some(MachineTime::read_boot_us().saturating_add_signed(offset_us))
    }

    /// Keeps a node that has just booted from stamping or judging a block by a wrong wall clock.
    pub fn wait_for_anchor(&self) {
        let deadline = Instant::now() + ANCHOR_TIMEOUT;
        while self.clock.lock().get_anchor_us().is_none() && Instant::now() < deadline {
            std::thread::sleep(UNANCHORED_STEP_INTERVAL / 4);
        }
    }

    pub fn list_round_trips_us(&self) -> std::collections::BTreeMap<NodeIndex, u64> {
        self.clock.lock().list_round_trips_us()
    }

    pub fn find_problem(&self) -> Option<HealthProblem> {
        self.clock.lock().find_problem(MachineTime::read())
    }

    pub fn handle_message(&self, from: NodeIndex, message: ClockMessage) {
        let reply = self.clock.lock().handle_message(from, message, MachineTime::read());
        if let Some((reply, network)) = reply.zip(self.network.get()) {
            send_frame(network, [from], &PeerFrame::Clock(reply));
        }
    }

    fn load_accepted_offset(&self) -> Option<i64> {
        let accepted = StoredOffset::load(&self.node_directory.join(ACCEPTANCE_FILE_NAME)).ok()??;
        let age = Duration::from_micros(MachineTime::read_boot_us().checked_sub(accepted.boot_us)?);
        (age < CLOCK_ACCEPTANCE_DURATION).then_some(accepted.offset_us)
    }
}

pub fn start_clock(shared: &Arc<Shared>, network: PeerNetwork) -> std::io::Result<()> {
    shared.clock.network.get_or_init(|| network.clone());
    shared.spawn_thread("clock", move |shared| {
        let mut stored = DurableClockState::default();
        loop {
            let state @ DurableClockState { anchor_us, spent_step_budget_us } = run_step(shared, &network);
            let is_changed = |old_us: i64, new_us: i64| (new_us - old_us).abs() > MAX_UNSTORED_CHANGE_US;
            if let Some(anchor_us) = anchor_us
                && (stored.anchor_us.is_none_or(|old_us| is_changed(old_us, anchor_us))
                    || is_changed(stored.spent_step_budget_us, spent_step_budget_us))
            {
                stored = state;
                let path = shared.clock.node_directory.join(ANCHOR_FILE_NAME);
                if let Err(error) = StoredOffset::store(&path, anchor_us, spent_step_budget_us) {
                    tracing::warn!("a restart will take the time from the verifiers: {error:#}");
                }
            }
            std::thread::sleep(
                anchor_us.map_or(UNANCHORED_STEP_INTERVAL, |_| Duration::from_micros(STEP_INTERVAL_US)),
            );
        }
    })
}

fn run_step(shared: &Shared, network: &PeerNetwork) -> DurableClockState {
    let (replica, accepted_offset_us) = (&shared.replica, shared.clock.load_accepted_offset());
    let final_timestamp_us = replica.chain.get_head().timestamp_us;
    let (request, step_us, state) = {
        let mut clock = shared.clock.clock.lock();
        clock.set_accepted_offset(accepted_offset_us);
        let request = clock.run_step(MachineTime::read(), final_timestamp_us);
        let previous_offset_us = shared.clock.offset_us.swap(clock.get_offset_us(), Ordering::Relaxed);
        shared.clock.has_cluster_time.store(clock.find_cluster_offset_us().is_some(), Ordering::Release);
        (request, clock.get_offset_us() - previous_offset_us, clock.get_durable_state())
    };
    if step_us.unsigned_abs() > STEP_INTERVAL_US {
        tracing::warn!(step_seconds = step_us as f64 / 1e6, "stepped to the verifiers' time");
    }
    if let Some(request) = request {
        let verifiers = replica.get_committee().get_verifiers().filter(|verifier| *verifier != replica.node);
        send_frame(network, verifiers, &PeerFrame::Clock(request));
    }
    state
}
