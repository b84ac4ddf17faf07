//! The state that the threads of one node share.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use attestlog_consensus::{MAX_FINAL_BLOCKS, MAX_FINAL_BLOCKS_BYTES, Message};
use attestlog_ledger::{HeightPin, Ledger, SignerTable};
use attestlog_storage::LogReader;
use attestlog_types::holdings::LogStart;
use attestlog_types::record::RecoveredState;
use attestlog_types::{
    Block, Certificate, Committee, FinalityProof, Genesis, Membership, NodeIndex, Role, Vote,
};
use parking_lot::{MappedRwLockReadGuard, Mutex, RwLock, RwLockReadGuard};

use crate::intake::{IntakeEvents, SharedStreams};
use crate::key_gate::KeyGate;
use crate::{FinalChain, Intake, IntakeLimits, Requester, TraceHook};

/// Lock order: `ledger`, then `intake`, then any one of the others.
pub struct Replica {
    pub genesis: Arc<Genesis>,
    pub node: NodeIndex,
    /// It never changes. The role in the current epoch is in `get_committee`.
    pub role: Role,
    membership: RwLock<Arc<Membership>>,
    /// `None` while the state is being loaded or downloaded. Its final height never exceeds `chain`'s. The stages
    /// of execution hold it for reading, and only rollbacks for writing.
    pub ledger: RwLock<Option<Ledger>>,
    pub chain: FinalChain,
    /// Only a sequencer uses these three.
    pub intake: Mutex<Intake>,
    pub(crate) streams: SharedStreams,
    pub(crate) intake_events: IntakeEvents,
    pub trace_hook: TraceHook,
    pub stated_log_starts: Mutex<BTreeMap<NodeIndex, Option<LogStart>>>,
    /// States that are being downloaded, by requester and height, with the monotonic time of their last use.
    pub(crate) served_states: Mutex<BTreeMap<(Requester, u64), (HeightPin, u64)>>,
    /// The votes of the finality certificates that callers supplied most recently, newest first.
    pub(crate) verified_votes: Mutex<VecDeque<Vote>>,
    commit_height: Mutex<Option<u64>>,
    /// The latest final signers that the intake could read without waiting.
    pub(crate) final_signers: Mutex<Arc<SignerTable>>,
    pub(crate) key_gate: Mutex<KeyGate>,
    pub(crate) is_state_damaged: AtomicBool,
}

impl Replica {
    pub fn new(membership: Arc<Membership>, reader: LogReader, recovered: &RecoveredState) -> Self {
        let genesis = membership.epochs.get_genesis().clone();
        Self {
            final_signers: Mutex::new(Arc::new(SignerTable::new(&genesis.signers))),
            intake: Mutex::new(Intake::new(membership.own.id, IntakeLimits::default(), 0)),
            streams: SharedStreams::new(membership.own.id),
            intake_events: IntakeEvents::default(),
            trace_hook: TraceHook::default(),
            stated_log_starts: Mutex::default(),
            genesis,
            node: membership.own.id,
            role: membership.own.role,
            membership: RwLock::new(membership),
            ledger: RwLock::new(None),
            chain: FinalChain::new(reader, recovered.final_header, recovered.final_certificate.clone()),
            served_states: Mutex::default(),
            verified_votes: Mutex::default(),
            commit_height: Mutex::default(),
            key_gate: Mutex::new(KeyGate::new()),
            is_state_damaged: AtomicBool::new(false),
        }
    }

    pub fn get_membership(&self) -> Arc<Membership> {
        self.membership.read().clone()
    }

    /// Only the driver calls it.
    pub fn set_membership(&self, membership: Arc<Membership>) {
        *self.membership.write() = membership;
    }

    /// Returns the latest committee, with the joining and leaving nodes as observers. It holds this node.
    pub fn get_committee(&self) -> Arc<Committee> {
        self.membership.read().committee.clone()
    }

    /// Performs `Action::Finalize`: makes `blocks` and their state visible in one step, then has the receipts sent.
    pub fn publish_blocks(&self, blocks: &[Arc<Block>], certificate: &Certificate) {
        self.chain.publish_blocks(blocks, certificate);
        for (index, block) in blocks.iter().enumerate().filter(|_| self.role == Role::Sequencer) {
            let proof = FinalityProof {
                header: *block.get_header(),
                descendants: blocks[index + 1..].iter().map(|descendant| *descendant.get_header()).collect(),
                certificate: Some(certificate.clone()),
            };
            self.record_finality(block.clone(), proof);
        }
    }

    /// Returns this verifier's answer in a freshness round, or `None` if it must not count.
    pub fn get_commit_height(&self) -> Option<u64> {
        *self.commit_height.lock()
    }

    /// Publishes `Core::get_commit_height`.
    pub fn set_commit_height(&self, height: Option<u64>) {
        *self.commit_height.lock() = height;
    }

    /// Returns the ledger, unless there is none or a read of its state would wait.
    pub fn try_read_ledger(&self) -> Option<MappedRwLockReadGuard<'_, Ledger>> {
        let ledger = self.ledger.try_read()?;
        RwLockReadGuard::try_map(ledger, |it| it.as_ref().filter(|ledger| !ledger.is_write_locked())).ok()
    }

    /// Removes the ledger for a state sync, and ends the downloads of its states.
    pub fn take_ledger(&self) -> Option<Ledger> {
        let mut ledger = self.ledger.write();
        self.served_states.lock().clear();
        self.is_state_damaged.store(false, Ordering::Relaxed);
        ledger.take()
    }

    /// Returns the reply of `Action::ServeBlocks`.
    pub fn serve_blocks(&self, from_height: u64, max_blocks: u32) -> Message {
        let max_blocks = max_blocks.min(MAX_FINAL_BLOCKS) as usize;
        let read_reply = || {
            let blocks = self.chain.read_blocks(from_height, max_blocks, MAX_FINAL_BLOCKS_BYTES).ok()?;
            let proof = self.chain.read_finality_proof(blocks.last()?.get_height()).ok()?;
            Some(Message::FinalBlocks { blocks, proof: Box::new(proof) })
        };
        read_reply().unwrap_or_else(|| Message::BlocksUnavailable {
            from_height,
            final_height: self.chain.get_head().height,
        })
    }

    /// Returns whether a read has found the state damaged since the last call. If so, the driver passes
    /// `Input::StateDamaged` to the core.
    pub fn take_state_damage(&self) -> bool {
        self.is_state_damaged.swap(false, Ordering::Relaxed)
    }
}
