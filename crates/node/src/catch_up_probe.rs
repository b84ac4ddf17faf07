//! Finds out at start-up whether the state on disk is so old that loading it would be wasted time.

use std::sync::mpsc;
use std::time::{Duration, Instant};

use attestlog_catchup::{SyncMessage, SyncReply, SyncRequest};
use attestlog_consensus::StateSyncThreshold;
use attestlog_network::{Lane, PeerNetwork};

use crate::catch_up::CatchUpEvent;
use crate::shared::Shared;

/// A node that stopped more recently loads its state before it connects.
const MIN_LOG_AGE_US: u64 = 20_000_000;
/// A smaller state loads in about the time that the question can take.
const MIN_ACCOUNT_COUNT: u64 = 2_000_000;
const MAX_ASKED_PEERS: usize = 4;
const TIMEOUT: Duration = Duration::from_millis(300);

/// A sequencer never asks, because verifiers would wait for one that is connected while it loads.
pub fn is_probe_worthwhile(shared: &Shared) -> bool {
    let replica = &shared.replica;
    !replica.genesis.is_sequencer(replica.node)
        && replica.genesis.account_count >= MIN_ACCOUNT_COUNT
        && shared.read_clocks().wall_us >= replica.chain.get_head().timestamp_us + MIN_LOG_AGE_US
}

/// Returns whether a peer proves a head from which the core will start a state sync. Without such a proof the
/// state is loaded, so a cluster that was down as a whole restarts from its disks.
pub fn is_state_sync_due(
    shared: &Shared,
    network: &PeerNetwork,
    events: &mpsc::Receiver<CatchUpEvent>,
    threshold: &StateSyncThreshold,
) -> bool {
    let (genesis, own_head) = (&shared.replica.genesis, shared.replica.chain.get_head());
    let verifiers = genesis.get_verifiers();
    let peers = verifiers.clone().cycle().skip(usize::from(shared.replica.node) + 1).take(verifiers.len());
    let send_request =
        |peer: &_| network.send(*peer, Lane::Sync, SyncMessage::Request(SyncRequest::Head).encode());
    let asked_count = peers.take(MAX_ASKED_PEERS).filter(send_request).count();

    let deadline = Instant::now() + TIMEOUT;
    let receive_event = || events.recv_timeout(deadline.checked_duration_since(Instant::now())?).ok();
    let replies = std::iter::from_fn(receive_event).filter_map(|event| match event {
        CatchUpEvent::Reply { reply, .. } => Some(reply),
        _ => None,
    });
    replies.take(asked_count).any(|reply| {
        matches!(reply, SyncReply::Head { header, certificate }
            if threshold.is_exceeded(&own_head, &header, genesis.account_count)
                && certificate.check_finalizes(&header).is_ok()
                && certificate.verify(genesis).is_ok())
    })
}
