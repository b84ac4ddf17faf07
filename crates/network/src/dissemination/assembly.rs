//! The receiver's side: collecting one origin's shards in bounded memory.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use attestlog_types::{Committee, NodeIndex};
use bytes::Bytes;

use super::Action;
use super::erasure::CompleteShards;
use super::message::{Manifest, Message, MessageError, PayloadId, SessionId, SignedManifest};

/// Only the highest sequence numbers are tracked. Only the origin's signature can raise them, so a
/// relay can neither evict a payload nor have one delivered twice.
pub(super) const MAX_ASSEMBLY_COUNT: usize = 256;
/// Past this, the shards of the oldest incomplete payloads are discarded.
pub(super) const MAX_BUFFERED_BYTES: usize = 64 << 20;
/// A repair is requested when no new shard has arrived for this time plus the time for all outstanding
/// payloads at `MIN_BYTES_PER_MICROSECOND`. A backlog must not trigger repairs, which would add to it.
const BASE_REPAIR_TIMEOUT: Duration = Duration::from_millis(50);
const MIN_BYTES_PER_MICROSECOND: usize = 40;
/// Limits `AssemblyWindow::assembly_time`.
const MAX_ASSEMBLY_TIME: Duration = Duration::from_secs(10);

enum Progress {
    Waiting {
        repair_deadline: Instant,
    },
    RepairRequested,
    /// Delivered or abandoned.
    Finished,
}

pub(super) struct Assembly {
    manifest: Manifest,
    start: Instant,
    progress: Progress,
    shards: BTreeMap<usize, Bytes>,
    /// Whether this node has forwarded the shard that the origin sent to it.
    pub is_relayed: bool,
}

impl Assembly {
    pub fn is_finished(&self) -> bool {
        matches!(self.progress, Progress::Finished)
    }

    fn get_buffered_bytes(&self) -> usize {
        self.shards.first_key_value().map_or(0, |(_, shard)| shard.len() * self.shards.len())
    }

    /// Returns the shards.
    fn finish(&mut self) -> BTreeMap<usize, Bytes> {
        self.progress = Progress::Finished;
        std::mem::take(&mut self.shards)
    }

    /// An origin that encodes inconsistently gives different nodes different payloads, as it could by
    /// sending them directly. Consensus tolerates that.
    fn complete(&mut self) -> Action {
        let shards = self.finish();
        let Manifest { origin, payload_bytes, .. } = self.manifest;
        let (data_count, recovery_count) = (shards.len(), self.manifest.shard_hashes.len() - shards.len());
        Action::Decode {
            origin,
            shards: CompleteShards { shards, payload_bytes, data_count, recovery_count },
        }
    }
}

/// The recent payloads of one session of one origin.
pub(super) struct AssemblyWindow {
    origin: NodeIndex,
    session: SessionId,
    assemblies: BTreeMap<u64, Assembly>,
    /// How long the shards of recent payloads took to arrive. On a slow link a repair would only share it with them,
    /// so the timeout is at least twice this.
    assembly_time: Duration,
}

impl AssemblyWindow {
    pub fn new(origin: NodeIndex, session: SessionId) -> Self {
        Self { origin, session, assemblies: BTreeMap::new(), assembly_time: Duration::ZERO }
    }

    pub fn get_session(&self) -> SessionId {
        self.session
    }

    pub fn get_buffered_bytes(&self) -> usize {
        self.assemblies.values().map(Assembly::get_buffered_bytes).sum()
    }

    /// Returns the assembly of `signed`, verifying the signature only when it creates one. Returns
    /// `None` if the sequence number is below the window.
    pub fn open_assembly(
        &mut self,
        signed: &SignedManifest,
        committee: &Committee,
        now: Instant,
        actions: &mut Vec<Action>,
    ) -> Result<Option<&mut Assembly>, MessageError> {
        let PayloadId { session, sequence } = signed.manifest.id;
        if session != self.session {
            return Err(MessageError::UnknownSession { origin: self.origin });
        }
        match self.assemblies.get(&sequence) {
            Some(assembly) if assembly.manifest == signed.manifest => {}
            Some(_) => return Err(MessageError::ConflictingManifest { sequence }),
            None => {
                signed.verify(committee)?;
                self.insert_assembly(signed.manifest.clone(), now);
                actions.push(Action::ScheduleRepair);
            }
        }
        Ok(self.assemblies.get_mut(&sequence))
    }

    /// Counts `new_bytes` on top of the waiting payloads.
    fn compute_repair_deadline(&self, new_bytes: usize, now: Instant) -> Instant {
        let waiting =
            self.assemblies.values().filter(|assembly| matches!(assembly.progress, Progress::Waiting { .. }));
        let outstanding_bytes =
            new_bytes + waiting.map(|assembly| assembly.manifest.payload_bytes).sum::<usize>();
        let transfer_time = Duration::from_micros((outstanding_bytes / MIN_BYTES_PER_MICROSECOND) as u64);
        now + (BASE_REPAIR_TIMEOUT + transfer_time).max(2 * self.assembly_time)
    }

    fn insert_assembly(&mut self, manifest: Manifest, now: Instant) {
        let progress =
            Progress::Waiting { repair_deadline: self.compute_repair_deadline(manifest.payload_bytes, now) };
        let sequence = manifest.id.sequence;
        self.assemblies.insert(
            sequence,
            Assembly { manifest, start: now, progress, shards: BTreeMap::new(), is_relayed: false },
        );
        if self.assemblies.len() > MAX_ASSEMBLY_COUNT {
            self.assemblies.pop_first();
        }
    }

    /// Stores a verified shard, and returns the action that delivers the payload if that completes it.
    pub fn add_shard(&mut self, sequence: u64, index: u8, shard: Bytes, now: Instant) -> Option<Action> {
        let extended_deadline = self.compute_repair_deadline(0, now);
        let assembly = self.assemblies.get_mut(&sequence).filter(|assembly| !assembly.is_finished())?;
        let is_new = assembly.shards.insert(index.into(), shard).is_none();
        if is_new && let Progress::Waiting { repair_deadline } = &mut assembly.progress {
            *repair_deadline = extended_deadline.max(*repair_deadline);
        }
        if assembly.shards.len() == usize::from(assembly.manifest.data_shard_count) {
            self.assembly_time = (now - assembly.start).clamp(self.assembly_time / 2, MAX_ASSEMBLY_TIME);
            return Some(assembly.complete());
        }
        while self.get_buffered_bytes() > MAX_BUFFERED_BYTES
            && let Some(oldest) = self.assemblies.values_mut().find(|assembly| !assembly.shards.is_empty())
        {
            oldest.finish();
        }
        None
    }

    /// Returns whether the payload `id`, which the origin itself sent, is still to be delivered.
    pub fn finish_by_repair(&mut self, id: PayloadId) -> bool {
        match self.assemblies.get_mut(&id.sequence) {
            Some(assembly) if assembly.manifest.id == id && !assembly.is_finished() => {
                assembly.finish();
                self.assembly_time /= 2;
                true
            }
            _ => false,
        }
    }

    /// Requests each overdue payload once, and returns the next deadline.
    pub fn request_overdue_repairs(&mut self, now: Instant, actions: &mut Vec<Action>) -> Option<Instant> {
        let deadlines = self.assemblies.values_mut().filter_map(|assembly| match assembly.progress {
            Progress::Waiting { repair_deadline } if repair_deadline <= now => {
                assembly.progress = Progress::RepairRequested;
                let message = Message::RepairRequest(assembly.manifest.id).encode(&[]);
                actions.push(Action::Send { to: self.origin, message });
                None
            }
            Progress::Waiting { repair_deadline } => Some(repair_deadline),
            Progress::RepairRequested | Progress::Finished => None,
        });
        deadlines.min()
    }
}
