//! What the driver passes to the core, and what it must do in return.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use attestlog_types::record::Record;
use attestlog_types::{
    Block, Certificate, Committee, Header, IncarnationId, Membership, NodeIndex, NodeList,
};

use crate::{ExecutionRequest, ExecutionResult, Message, Report, TermEnd};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Time {
    /// Drives every timer. It must not decrease.
    pub monotonic_us: u64,
    /// The cluster's time in microseconds since the Unix epoch, for block timestamps only.
    pub wall_us: u64,
    /// `wall_us` is only this machine's clock, or is known to be wrong. No block is stamped with it.
    pub is_unconfirmed: bool,
}

#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "an input is moved once, and never stored in bulk")]
pub enum Input {
    /// `from` is the authenticated peer. Only a proposal may have been relayed.
    Message {
        from: NodeIndex,
        message: Message,
    },
    PeerConnected(NodeIndex),
    PeerDisconnected(NodeIndex),
    /// The time of `Core::get_next_deadline_us` has come.
    Tick,
    /// Every record up to the `Persist` with this `sync_sequence` is durable. It covers lower sequences.
    Persisted {
        sequence: u64,
    },
    /// The result of the oldest unanswered `Action::Execute`.
    Executed(ExecutionResult),
    /// The weight that the streams hold for the next block. A `Built` result resets the count to zero, so send this
    /// after each such result, and whenever it stops being zero.
    PendingOperations(usize),
    /// State sync has finished: the executor is at `header`, and the driver has appended the `Checkpoint`.
    StateInstalled {
        header: Header,
        certificate: Certificate,
    },
    /// State sync has ended with the state of the genesis, which has no certificate.
    GenesisLoaded,
    /// Its epochs extend those of the previous membership.
    MembershipChanged(Arc<Membership>),
    /// Answers `Action::CheckHistory`.
    HistoryChecked,
    /// Catch-up found that the certified log has another block at `height` than this node's final one.
    ForkDetected {
        height: u64,
    },
    /// A scrub or a read found that the state contradicts its Merkle tree.
    StateDamaged,
    /// Clean shutdown: end the current term and decline later ones. `CoreStatus::leading` turns false
    /// once the last block is handed over.
    EndTerm,
}

#[derive(Clone, Debug)]
#[non_exhaustive]
pub enum Action {
    /// Delivery is best effort, and never to this node itself.
    Send {
        to: Recipients,
        message: Message,
    },
    /// Sends a proposal with its block to every other node, directly or through relays.
    Disseminate(Message),
    /// By verifier, the sequencer of its site, for the choice of relays.
    SetSites(BTreeMap<NodeIndex, NodeIndex>),
    /// Appends `records` in order. With a `sync_sequence`, the driver then syncs and passes
    /// `Input::Persisted`; without one, the records need no sync.
    Persist {
        records: Vec<Record>,
        sync_sequence: Option<u64>,
    },
    /// Requests run in order, and each has exactly one `Input::Executed`.
    Execute(ExecutionRequest),
    /// Publishes consecutive blocks, the last of which `certificate` finalizes. They have been executed,
    /// are on the executor's current chain, and were in an earlier `Persist` with the `Finality` record.
    Finalize {
        blocks: Vec<Arc<Block>>,
        certificate: Certificate,
    },
    /// The driver answers with `Message::FinalBlocks` from its log, holding up to `max_blocks` blocks and
    /// about `MAX_FINAL_BLOCKS_BYTES`, or with `Message::BlocksUnavailable`.
    ServeBlocks {
        to: NodeIndex,
        from_height: u64,
        max_blocks: u32,
    },
    /// The driver replaces the state with a certified one at `min_height` or above, and passes
    /// `Input::StateInstalled`. Until then the core requests no execution, but earlier requests still
    /// need their results.
    StartStateSync {
        reason: StateSyncReason,
        min_height: u64,
    },
    /// The node has lost data and caught up since. The driver passes `Input::HistoryChecked` once the node, or
    /// enough others, hold the blocks in the gaps of its log. Until then the node is not ready and does not vote.
    CheckHistory,
    Report(Report),
    /// The driver flushes the preceding sends and ends the process.
    #[cfg(feature = "fault-injection")]
    Crash,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recipients {
    Node(NodeIndex),
    Verifiers,
    Sequencers,
    All,
}

impl Recipients {
    /// Returns the addressed nodes, which may include the sender.
    pub fn get_nodes(self, committee: &Committee) -> NodeList {
        match self {
            Self::Node(node) => NodeList::from_iter([node]),
            Self::Verifiers => committee.get_verifiers(),
            Self::Sequencers => committee.get_sequencers(),
            Self::All => committee.get_nodes(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StateSyncReason {
    /// Replay would cost more than a download, or no peer has the blocks.
    Behind,
    /// The local state is wrong, and must not be served.
    Diverged,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CoreStatus {
    pub view: u64,
    pub sequencer: NodeIndex,
    /// The node may answer reads.
    pub ready: bool,
    /// Like `ready`, but also while the history gate is closed.
    pub follows_log: bool,
    /// A verifier that is caught up and past its restart fence.
    pub voting: bool,
    /// On a sequencer: the one that cuts the next block. That is the successor once a term is ending.
    pub builder: Option<NodeIndex>,
    /// On a sequencer: the one that is expected to lead after `builder`.
    pub successor: Option<NodeIndex>,
    /// A sequencer that is clearly slower than another. It declines its views, and its clients should use the others.
    pub is_yielding: bool,
    /// A sequencer that leads the current view and has not ended its term.
    pub leading: bool,
    /// The view of this sequencer's last term, and why that ended.
    pub last_term_end: Option<(u64, TermEnd)>,
    pub amnesiac: bool,
    /// The height of the last `Action::Finalize`.
    pub final_height: u64,
    /// The height of the highest finality certificate seen.
    pub certified_height: u64,
    /// Why `final_height` is not rising, or rises only by empty blocks.
    pub stall_reason: Option<StallReason>,
    /// The envelopes that this sequencer leaves out of its blocks after a divergence.
    pub quarantined_envelope_count: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StallReason {
    /// The restart handshake lacks a quorum.
    AwaitingHandshake {
        replied_stake: u64,
        total_stake: u64,
    },
    StateSync(StateSyncReason),
    /// `Action::CheckHistory` has no answer yet.
    AwaitingHistory,
    /// Blocks that are final elsewhere have not arrived.
    AwaitingBlocks {
        certified_height: u64,
    },
    /// Execution disagrees about a block. `dissenting_stake` counts the dissent known to this node.
    Divergence {
        height: u64,
        dissenting_stake: u64,
        total_stake: u64,
    },
    /// A recovery has replaced the final block, or a third of the stake has signed conflicting ones. The node has stopped.
    Fork {
        height: u64,
    },
    /// This verifier has approved the recovery `incarnation`, and has no proof of it. It has stopped.
    AwaitingRecovery {
        incarnation: IncarnationId,
    },
    /// `epoch` does not hold this node, and its members no longer admit it.
    Retired {
        epoch: u64,
    },
    NoSequencer,
    /// A sequencer is reachable, but no quorum of votes or timeouts forms.
    NoQuorum {
        view: u64,
    },
}

impl fmt::Display for StallReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::AwaitingHandshake { replied_stake, total_stake } => write!(
                formatter,
                "the restart handshake has replies from stake {replied_stake} of {total_stake}, and needs more \
                 than two thirds; amnesiac verifiers do not reply"
            ),
            Self::StateSync(StateSyncReason::Behind) => {
                write!(formatter, "downloading the state, because this node is too far behind to replay")
            }
            Self::StateSync(StateSyncReason::Diverged) => {
                write!(formatter, "downloading the state, because the local state diverged")
            }
            Self::AwaitingHistory => write!(
                formatter,
                "waiting until this node, or verifiers with more than half of the stake, hold the blocks that \
                 it lacks"
            ),
            Self::AwaitingBlocks { certified_height } => {
                write!(formatter, "fetching final blocks up to height {certified_height}")
            }
            Self::Divergence { height, dissenting_stake, total_stake } => write!(
                formatter,
                "execution diverges at height {height}: known dissent holds stake {dissenting_stake} of \
                 {total_stake}"
            ),
            Self::Fork { height } => write!(
                formatter,
                "finality certificates conflict at height {height}, so a third or more of the stake is faulty, or a \
                 restore has replaced blocks; move the data directory of a node with replaced blocks aside, since it \
                 may hold their only copy"
            ),
            Self::AwaitingRecovery { incarnation } => write!(
                formatter,
                "this verifier has approved the recovery {incarnation}, and votes again once it has the approvals of \
                 more than two thirds of the stake"
            ),
            Self::Retired { epoch } => {
                write!(formatter, "epoch {epoch} has removed this node, so it can be stopped")
            }
            Self::NoSequencer => write!(formatter, "no sequencer is reachable"),
            Self::NoQuorum { view } => {
                write!(
                    formatter,
                    "the verifiers that vote in view {view} hold no more than two thirds of the stake"
                )
            }
        }
    }
}
