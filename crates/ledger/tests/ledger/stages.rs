//! The stages of consecutive blocks, interleaved in seeded orders, give the blocks and reads of the plain path.

use std::collections::VecDeque;

use attestlog_ledger::{AppliedBlock, ExecutionError, ExecutionPath, Ledger, LedgerConfig, PreparedBlock};
use attestlog_types::manifest::RUN_KEYS;
use attestlog_types::{Block, Envelope, Hash, Operation};

use crate::fixture::{Fixture, OPERATOR, copy_ledger, create_key};
use crate::workload::Workload;

/// A ledger with the blocks that are between its stages. Each has its index in `chain`.
struct StagedLedger<'a> {
    ledger: Ledger,
    chain: &'a [(Block, Vec<Envelope>)],
    prepared: VecDeque<(usize, PreparedBlock)>,
    applied: VecDeque<(usize, AppliedBlock)>,
}

impl<'a> StagedLedger<'a> {
    fn new(reference: &Ledger, chain: &'a [(Block, Vec<Envelope>)]) -> Self {
        Self { ledger: copy_ledger(reference, 0), chain, prepared: VecDeque::new(), applied: VecDeque::new() }
    }

    fn count_unsealed_blocks(&self) -> usize {
        self.prepared.len() + self.applied.len()
    }

    /// Does nothing if the next block has to wait for its parent.
    fn prepare_next_block(&mut self, has_header: bool) {
        let index = self.ledger.get_tip().height as usize + self.count_unsealed_blocks();
        let Some((block, envelopes)) = self.chain.get(index) else { return };
        let timestamp_us = block.get_header().timestamp_us;
        let prepared = if has_header && self.ledger.can_prepare_block(block.get_header()) {
            self.ledger.prepare_block(block, ExecutionPath::Tuned)
        } else if self.ledger.can_prepare_body(timestamp_us) {
            let body = self.ledger.create_body(envelopes, timestamp_us).unwrap();
            assert!(body == *block.get_body(), "the body at height {} differs", block.get_height());
            self.ledger.prepare_body(&body, timestamp_us, ExecutionPath::Tuned)
        } else {
            return;
        };
        self.prepared.push_back((index, prepared.unwrap()));
    }

    fn apply_next_block(&mut self) {
        let Some((index, prepared)) = self.prepared.pop_front() else { return };
        let applied = self.ledger.apply_block(prepared, self.chain[index].0.get_body());
        self.applied.push_back((index, applied.unwrap()));
    }

    fn seal_next_block(&mut self, has_header: bool) {
        let Some((index, applied)) = self.applied.pop_front() else { return };
        let block = &self.chain[index].0;
        if has_header {
            return self.ledger.seal_block(applied, block).unwrap();
        }
        let sealed = self.ledger.seal_body(applied, block.get_body().clone()).unwrap();
        assert!(sealed.as_bytes() == block.as_bytes(), "height {} differs", block.get_height());
    }

    fn rollback_to_height(&mut self, height: u64) {
        self.ledger.rollback_to(self.ledger.get_header(height).unwrap().compute_hash()).unwrap();
        for (index, prepared) in self.prepared.drain(..) {
            let error = self.ledger.apply_block(prepared, self.chain[index].0.get_body()).err();
            assert_eq!(error, Some(ExecutionError::Discarded { height: index as u64 + 1 }));
        }
        for (index, applied) in self.applied.drain(..) {
            let error = self.ledger.seal_block(applied, &self.chain[index].0).err();
            assert_eq!(error, Some(ExecutionError::Discarded { height: index as u64 + 1 }));
        }
    }

    fn compare_chunks(&self, reference: &Ledger, height: u64) {
        let manifest = reference.read_manifest(height).unwrap();
        assert_eq!(self.ledger.read_manifest(height).unwrap(), manifest, "height {height}");
        for index in manifest.list_chunk_indexes() {
            let [chunk, expected] = [&self.ledger, reference].map(|it| it.read_chunk(height, index).unwrap());
            assert!(chunk == expected, "chunk {index} differs at height {height}");
        }
    }
}

fn build_plain_block(fixture: &mut Fixture, envelopes: Vec<Envelope>) -> (Block, Vec<Envelope>) {
    let (parent_hash, timestamp_us) = (fixture.ledger.get_tip_hash(), fixture.time_ms * 1000);
    fixture.time_ms += 1;
    (
        fixture.ledger.build_block(parent_hash, timestamp_us, &envelopes, ExecutionPath::Plain).unwrap(),
        envelopes,
    )
}

#[test]
fn every_interleaving_gives_the_blocks_and_reads_of_the_plain_path() {
    let (mut max_unsealed_count, mut expiry_count) = (0, 0);
    for seed in 0..12 {
        let mut workload = Workload::new(seed, 40).with_format_2();
        let mut fixture = Fixture::with_accounts(workload.generate_accounts(), LedgerConfig::default());
        let build_block = |_| {
            fixture.time_ms += workload.choose_value(&[0, 0, 0, 20, 600]);
            let (signers, time_ms) = (fixture.ledger.get_signers(), fixture.time_ms);
            let envelopes = workload.generate_envelopes(&fixture.genesis, signers.as_slice(), time_ms, 2, 20);
            build_plain_block(&mut fixture, envelopes)
        };
        let chain = Vec::from_iter((0..80).map(build_block));
        expiry_count += chain.iter().map(|it| it.0.get_body().get_expiries().len()).sum::<usize>();
        let (reference, mut staged) = (&fixture.ledger, StagedLedger::new(&fixture.ledger, &chain));
        while staged.ledger.get_tip_hash() != reference.get_tip_hash() {
            let height = staged.ledger.get_tip().height.saturating_sub(workload.sample_below(3));
            match workload.sample_below(100) {
                0..35 => staged.prepare_next_block(workload.sample_below(3) > 0),
                35..60 => staged.apply_next_block(),
                60..78 => staged.seal_next_block(workload.sample_below(2) > 0),
                78..80 => staged.rollback_to_height(height),
                80..82 => staged.compare_chunks(reference, height),
                _ => {
                    let (id, hold_id) = (workload.sample_account_id(), workload.sample_hold_id());
                    let read =
                        |it: &Ledger| (it.prove_accounts(&[id], height), it.read_hold(hold_id, height));
                    assert_eq!(read(&staged.ledger), read(reference), "seed {seed}, height {height}");
                }
            }
            max_unsealed_count = max_unsealed_count.max(staged.applied.len().min(staged.prepared.len()));
        }
    }
    assert!(max_unsealed_count >= 2 && expiry_count > 0, "{max_unsealed_count}, {expiry_count}");
}

#[test]
fn keys_are_found_and_rolled_back_while_their_full_run_is_unsealed() {
    let mut fixture = Fixture::new(4);
    // Each block repeats 1,000 keys of its parent. The second and the fourth complete a run.
    let build_block = |index: u64| {
        let create_transfer =
            |key| Operation { idempotency_key: Some(create_key(key)), ..fixture.create_transfer(1, 2, 1) };
        let first_key = index * (RUN_KEYS / 2 + 100);
        let transfers = Vec::from_iter((first_key..first_key + RUN_KEYS / 2 + 1100).map(create_transfer));
        let envelopes = transfers.chunks(8192).map(|part| fixture.sign_envelope(OPERATOR, part)).collect();
        build_plain_block(&mut fixture, envelopes)
    };
    let chain = Vec::from_iter((0..4).map(build_block));
    let mut staged = StagedLedger::new(&fixture.ledger, &chain);
    for (sealed_count, rollback_height) in [(0, 0), (2, 1), (1, 2), (2, 4)] {
        for _ in 0..4 {
            staged.prepare_next_block(true);
            staged.apply_next_block();
        }
        (0..sealed_count).for_each(|_| staged.seal_next_block(true));
        staged.compare_chunks(&fixture.ledger, staged.ledger.get_tip().height);
        staged.rollback_to_height(rollback_height);
    }
    assert_eq!(staged.ledger.get_tip_hash(), fixture.ledger.get_tip_hash());
}

#[test]
fn child_of_a_mismatched_block_is_discarded() {
    let mut fixture = Fixture::new(4);
    let (first, genesis) = (fixture.build_transfer_block(1, 2, 5), fixture.genesis.clone());
    let (body, results, header) =
        (first.get_body().clone(), first.get_results().to_vec(), first.get_header());
    let wrong = Block::assemble(
        genesis.get_header(),
        header.timestamp_us,
        body,
        results,
        header.delta_hash,
        Hash::ZERO,
    );
    let (child, mut ledger) = (fixture.build_transfer_block(2, 3, 5), copy_ledger(&fixture.ledger, 0));
    let apply_block = |prepared: Result<_, _>, body| ledger.apply_block(prepared.unwrap(), body).unwrap();
    let applied = apply_block(ledger.prepare_block(&wrong, ExecutionPath::Tuned), wrong.get_body());
    let prepared_child =
        ledger.prepare_body(child.get_body(), child.get_header().timestamp_us, ExecutionPath::Tuned);
    let applied_child = apply_block(prepared_child, child.get_body());
    assert!(ledger.seal_block(applied, &wrong).unwrap_err().is_divergence());
    assert_eq!(ledger.seal_block(applied_child, &child), Err(ExecutionError::Discarded { height: 2 }));
    assert_eq!(ledger.read_manifest(0), fixture.ledger.read_manifest(0));
    [first, child].iter().for_each(|block| ledger.execute_block(block, ExecutionPath::Tuned).unwrap());
}
