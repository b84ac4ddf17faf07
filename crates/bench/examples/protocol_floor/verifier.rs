//! Syncs a file before each vote.

use std::collections::HashMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::Result;

use crate::Role;
use crate::links::{BlockId, Frame, Links, Message, PAYMENT_BYTES, VOTE_BYTES};
use crate::pattern::Pattern;
use crate::topology::{SEQUENCER_COUNT, Topology};

const FILE_BYTES: usize = 1 << 20;
const PAGE_BYTES: usize = 4096;

#[derive(Default)]
struct Block {
    attest_stake: usize,
    is_received: bool,
    is_committed: bool,
}

pub struct Verifier<'a> {
    topology: &'a Topology,
    pattern: &'a Pattern,
    index: usize,
    quorum_stake: usize,
    journal: File,
    blocks: HashMap<BlockId, Block>,
    /// Each with its recipients.
    unsynced_votes: Vec<(Vec<usize>, Message)>,
    unsynced_bytes: usize,
}

impl<'a> Verifier<'a> {
    pub fn new(topology: &'a Topology, pattern: &'a Pattern, index: usize, directory: &Path) -> Result<Self> {
        // The real journal also overwrites a preallocated file.
        let journal = tempfile::tempfile_in(directory)?;
        journal.write_all_at(&vec![0; FILE_BYTES], 0)?;
        journal.sync_all()?;
        let (blocks, unsynced_votes, unsynced_bytes) = Default::default();
        let quorum_stake = topology.compute_quorum_stake();
        Ok(Self { topology, pattern, index, quorum_stake, journal, blocks, unsynced_votes, unsynced_bytes })
    }

    fn update_block(&mut self, id: BlockId, update: impl FnOnce(&mut Block)) {
        let block = self.blocks.entry(id).or_default();
        update(block);
        if block.is_received && block.attest_stake >= self.quorum_stake && !block.is_committed {
            block.is_committed = true;
            self.unsynced_votes
                .push((list_sequencers(id, self.pattern.sends_commit_to_origins), Message::Commit(id)));
        }
    }
}

fn list_sequencers((leader, _): BlockId, includes_standbys: bool) -> Vec<usize> {
    (0..SEQUENCER_COUNT).filter(|sequencer| includes_standbys || *sequencer == leader).collect()
}

impl Role for Verifier<'_> {
    fn handle_frame(&mut self, Frame { link, message }: Frame, _now_us: u64, links: &mut Links) {
        let (topology, quorum_stake) = (self.topology, self.quorum_stake);
        match message {
            Message::Ping { sent_us } => links.queue_frame([link], &Message::Pong { sent_us }, 0),
            Message::Takeover { view } => self.unsynced_votes.push((vec![link], Message::Timeout { view })),
            Message::Proposal(id, payments) => {
                let recipients = match self.pattern.is_mesh {
                    true => topology.list_verifiers().filter(|verifier| *verifier != self.index).collect(),
                    false => list_sequencers(id, self.pattern.has_collectors),
                };
                self.unsynced_votes.push((recipients, Message::Attest(id)));
                self.unsynced_bytes += PAYMENT_BYTES * payments.len();
                self.update_block(id, |block| block.is_received = true);
            }
            Message::Attest(id) => {
                self.update_block(id, |block| block.attest_stake += topology.get_stake(link))
            }
            Message::Lock(id) => self.update_block(id, |block| block.attest_stake = quorum_stake),
            _ => unreachable!("link {link} sent a message that is not for verifiers"),
        }
    }

    fn run_step(&mut self, _now_us: u64, links: &mut Links) -> Result<u64> {
        while !self.unsynced_votes.is_empty() {
            links.flush_frames()?;
            let byte_count = std::mem::take(&mut self.unsynced_bytes).next_multiple_of(PAGE_BYTES);
            self.journal.write_all_at(&vec![1; byte_count.clamp(PAGE_BYTES, FILE_BYTES)], 0)?;
            self.journal.sync_data()?;
            for (recipients, vote) in std::mem::take(&mut self.unsynced_votes) {
                links.queue_frame(recipients, &vote, VOTE_BYTES);
                if let Message::Attest(id) = vote {
                    let stake = self.topology.get_stake(self.index);
                    self.update_block(id, |block| block.attest_stake += stake);
                }
            }
        }
        Ok(u64::MAX)
    }
}
