//! One node's disk and process.

use std::collections::BTreeMap;
use std::sync::Arc;

use attestlog_consensus::{Core, Input, Message, Report, StateSyncReason};
use attestlog_types::epoch::EpochChain;
use attestlog_types::record::{DiskCondition, Record, RecoveredState};
use attestlog_types::recovery::RecoveryProof;
use attestlog_types::{Block, Certificate, FinalityProof, Genesis, Hash, Header};
use bytes::Bytes;

use crate::executor::Executor;

#[derive(Clone)]
pub struct Disk {
    pub condition: DiskCondition,
    pub records: Vec<Record>,
    pub synced_count: usize,
    pub recoveries: Vec<Arc<RecoveryProof>>,
}

impl Disk {
    pub fn new(condition: DiskCondition) -> Self {
        Self { condition, records: Vec::new(), synced_count: 0, recoveries: Vec::new() }
    }

    pub fn mark_synced(&mut self, record_count: usize) {
        if self.records[self.synced_count..record_count]
            .iter()
            .any(|record| matches!(record, Record::Safety { .. }))
        {
            self.condition = DiskCondition::Intact;
        }
        self.synced_count = record_count;
    }

    pub fn append_and_sync(&mut self, records: impl IntoIterator<Item = Record>) {
        self.records.extend(records);
        self.mark_synced(self.records.len());
    }

    pub fn load_epochs(&self, genesis: &Arc<Genesis>) -> EpochChain {
        let mut epochs = EpochChain::new(genesis.clone());
        epochs.append_links(self.recoveries.clone()).unwrap();
        epochs
    }

    pub fn read_safety(&self) -> BTreeMap<u8, Bytes> {
        let values = self.records.iter().filter_map(|record| match record {
            Record::Safety { key, value } => Some((*key, value.clone())),
            _ => None,
        });
        values.collect()
    }

    /// Returns the recovered state and the final blocks.
    pub fn recover_state(&self, genesis: &Genesis) -> (RecoveredState, FinalLog) {
        let mut blocks = BTreeMap::<Hash, Arc<Block>>::new();
        let (mut final_header, mut final_certificate, mut log) =
            (*genesis.get_header(), None, FinalLog::default());
        for record in &self.records {
            match record {
                Record::Block(block) => drop(blocks.insert(block.get_hash(), block.clone())),
                Record::Safety { .. } | Record::Epoch(_) => {}
                Record::Finality(certificate) => {
                    let mut hash = certificate.vote.block_hash;
                    let mut chain = Vec::new();
                    while hash != final_header.compute_hash() {
                        chain.insert(0, blocks.remove(&hash).expect("a final block was appended earlier"));
                        hash = chain[0].get_header().parent_hash;
                    }
                    log.append_blocks(&chain, certificate);
                    (final_header, final_certificate) =
                        (*chain.last().unwrap().get_header(), Some(certificate.clone()));
                }
                Record::Checkpoint { header, certificate } => {
                    (final_header, final_certificate) = (**header, Some(certificate.clone()));
                }
            }
        }
        let unfinalized_blocks =
            blocks.into_values().filter(|block| block.get_height() > final_header.height).collect();
        let safety = self.read_safety();
        (
            RecoveredState {
                disk: self.condition,
                safety,
                final_header,
                final_certificate,
                unfinalized_blocks,
            },
            log,
        )
    }
}

/// By height, the final blocks, of which some have their own certificate.
#[derive(Default)]
pub struct FinalLog(pub BTreeMap<u64, (Arc<Block>, Option<Certificate>)>);

impl FinalLog {
    pub fn append_blocks(&mut self, blocks: &[Arc<Block>], certificate: &Certificate) {
        for block in blocks {
            let own_certificate =
                (block.get_hash() == certificate.vote.block_hash).then(|| certificate.clone());
            self.0.insert(block.get_height(), (block.clone(), own_certificate));
        }
    }

    pub fn serve_blocks(&self, from_height: u64, max_blocks: u32, final_height: u64) -> Message {
        let heights = from_height..from_height + u64::from(max_blocks);
        let blocks: Vec<_> = heights.map_while(|height| Some(self.0.get(&height)?.0.clone())).collect();
        let Some(last_block) = blocks.last() else {
            return Message::BlocksUnavailable { from_height, final_height };
        };
        let mut headers: Vec<Header> = Vec::new();
        let certificate = self.0.range(last_block.get_height()..).find_map(|(_, (block, certificate))| {
            headers.push(*block.get_header());
            certificate.clone()
        });
        let proof = FinalityProof { header: headers.remove(0), descendants: headers, certificate };
        Message::FinalBlocks { blocks, proof: Box::new(proof) }
    }
}

pub struct Process {
    pub core: Core,
    pub executor: Executor,
    pub log: FinalLog,
    pub executor_free_us: u64,
    pub tick_us: u64,
    /// The inputs that arrived during a pause, if the process is paused.
    pub paused_inputs: Option<Vec<Input>>,
}

pub struct Node {
    pub disk: Disk,
    pub process: Option<Process>,
    /// Counts the starts, so that events of an earlier process are dropped.
    pub start_count: u64,
    pub clock_offset_us: u64,
    pub reports: Vec<Report>,
    pub state_syncs: Vec<StateSyncReason>,
    pub sync_count: usize,
    /// The highest final height that the node had while it was ready.
    pub served_height: u64,
}

impl Default for Node {
    fn default() -> Self {
        Self {
            disk: Disk::new(DiskCondition::Intact),
            process: None,
            start_count: 0,
            clock_offset_us: 0,
            reports: Vec::new(),
            state_syncs: Vec::new(),
            sync_count: 0,
            served_height: 0,
        }
    }
}
