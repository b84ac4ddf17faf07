//! Seeded histories of blocks, forks, finality, pins and release, compared with the naive model.

use std::collections::BTreeSet;

use attestlog_ledger::{
    ExecutionPath, HeightPin, Ledger, LedgerConfig, PROVABLE_FINAL_HEIGHTS, RestoredIds, iter_outcomes,
};
use attestlog_types::{AccountState, Block, Header, Hold, ProvenAccounts, ResultCode};

use crate::fixture::{PATHS, copy_ledger, create_versioned_genesis, finish_builder, read_all_accounts};
use crate::model::Model;
use crate::workload::Workload;

struct Scenario {
    seed: u64,
    workload: Workload,
    /// One builds each block and the other executes it, on different paths.
    ledgers: [Ledger; 2],
    /// Those of the genesis.
    accounts: Vec<AccountState>,
    /// By height.
    states: Vec<(Header, Model)>,
    /// `blocks[i]` has height `i + 1`.
    blocks: Vec<Block>,
    pins: Vec<HeightPin>,
}

impl Scenario {
    fn new(seed: u64, protocol_version: Option<u16>) -> Self {
        let mut workload = Workload::new(seed, [0, 5, 30, 130][seed as usize % 4]).with_format_2();
        workload.has_key_lookups = protocol_version.is_some();
        let mut accounts: Vec<_> = workload.generate_accounts().into_iter().map(AccountState::from).collect();
        for state in accounts.iter_mut().skip(seed as usize % 200).step_by(9) {
            state.terms.set_limits(&state.account, Some(-7), Some(290));
        }
        let genesis = create_versioned_genesis(&accounts, protocol_version);
        let ledgers = [seed, !seed].map(|hash_seed| {
            let config = LedgerConfig { hash_seed: [hash_seed; 4], ..LedgerConfig::default() };
            Ledger::from_accounts(genesis.clone(), config, accounts.clone()).unwrap()
        });
        let states = vec![(*genesis.get_header(), Model::new(&genesis, &accounts))];
        Self { seed, workload, ledgers, accounts, states, blocks: Vec::new(), pins: Vec::new() }
    }

    fn sample_height(&mut self, min_height: u64) -> u64 {
        min_height + self.workload.sample_below(self.states.len() as u64 - min_height)
    }

    fn extend_chain(&mut self) {
        if self.workload.sample_below(5) == 0 {
            let parent_height = self.sample_height(self.ledgers[0].get_final_height()) as usize;
            self.states.truncate(parent_height + 1);
            self.blocks.truncate(parent_height);
        }
        let (parent, parent_model) = self.states.last().unwrap();
        let genesis = self.ledgers[0].get_genesis().clone();
        // The shortest steps release one hold each, and the rare long one frees keys.
        let timestamp_us = match self.workload.sample_below(12) {
            0 => parent.timestamp_us + 43_200_000_000,
            1..4 => parent_model
                .iter_holds()
                .map(|hold| hold.deadline_ms)
                .min()
                .map_or(0, |time_ms| time_ms * 1000 - 1)
                .max(parent.timestamp_us + 1),
            _ => {
                parent.timestamp_us
                    + self.workload.choose_value(&[1, 8, 999, 20_000, 200_000, 5_000_000, 25_000_000])
            }
        };
        let envelope_count = self.workload.sample_below(6);
        let envelopes = self.workload.generate_envelopes(
            &genesis,
            &parent_model.signers,
            timestamp_us / 1000,
            envelope_count,
            60,
        );
        let mut model = parent_model.clone();
        let expected_entries = model.execute_block(&genesis, parent, timestamp_us, &envelopes);

        let (builder, path) = (self.workload.choose_value(&[0, 1]), self.workload.choose_value(&[0, 1]));
        let block = self.ledgers[builder]
            .build_block(parent.compute_hash(), timestamp_us, &envelopes, PATHS[path])
            .unwrap();
        let header = *block.get_header();
        let context = format!("seed {}, height {}", self.seed, header.height);
        let entries: Vec<_> =
            block.iter_entries().map(|entry| (entry.operation, entry.result, entry.effect)).collect();
        assert_eq!(entries.len(), expected_entries.len(), "{context}");
        entries
            .iter()
            .zip(&expected_entries)
            .for_each(|(entry, expected)| assert_eq!(entry, expected, "{context}"));
        assert_eq!(header.delta_hash, model.compute_delta_hash(parent_model), "{context}");
        assert_eq!(header.state_root, model.compute_manifest().compute_state_root(), "{context}");
        assert_eq!(self.ledgers[1 - builder].execute_block(&block, PATHS[1 - path]), Ok(()), "{context}");
        self.states.push((header, model));
        self.blocks.push(block);
    }

    fn finalize_and_release(&mut self) {
        let final_height = self.sample_height(self.ledgers[0].get_final_height());
        self.ledgers.iter_mut().for_each(|ledger| ledger.finalize(final_height));
        match self.workload.sample_below(6) {
            0 => self.pins.push(self.ledgers[0].pin_height(final_height).unwrap()),
            1 => drop(self.pins.pop()),
            _ => {}
        }
        if self.workload.sample_below(8) == 0 && self.pins.is_empty() {
            self.rebuild_first_ledger(final_height);
        }
        // The other ledger releases nothing, so equal results show that release has no effect on them.
        let below_height = self.sample_height(0);
        self.ledgers[0].release_history(below_height);
        self.ledgers[0].release_ids(u64::MAX);
    }

    /// Repairs the first ledger to the final state of the second, and executes the later blocks again.
    fn rebuild_first_ledger(&mut self, final_height: u64) {
        let placeholder = copy_ledger(&self.ledgers[1], final_height);
        let outdated = std::mem::replace(&mut self.ledgers[0], placeholder);
        let builder =
            outdated.into_state_builder(self.ledgers[1].read_manifest(final_height).unwrap()).unwrap();
        self.ledgers[0] = finish_builder(builder, &self.ledgers[1], final_height);
        let (final_blocks, later_blocks) = self.blocks.split_at(final_height as usize);
        final_blocks.iter().for_each(|block| self.ledgers[0].restore_ids(block));
        later_blocks
            .iter()
            .for_each(|block| self.ledgers[0].execute_block(block, ExecutionPath::Tuned).unwrap());
    }

    fn check_reads(&mut self, ledger_index: usize, height: u64) {
        let (ledger, (header, model)) = (&self.ledgers[ledger_index], &self.states[height as usize]);
        let context = format!("seed {}, height {height}", self.seed);
        assert_eq!(ledger.get_header(height), Some(*header), "{context}");
        let find_header =
            |hash: &_| self.states.iter().map(|it| it.0).find(|it| it.compute_hash() == *hash).unwrap();
        let mut manifest = model.compute_manifest();
        manifest.tables.ancestry = attestlog_types::epoch::Ancestry::collect(header, find_header);
        assert_eq!(ledger.read_manifest(height), Ok(manifest), "{context}");
        assert_eq!(read_all_accounts(ledger, height), model.accounts, "{context}");
        let id = self.workload.sample_account_id();
        let expected = model.accounts.iter().find(|account| account.id == id);
        assert_eq!(ledger.read_account(id, height), Ok(expected.copied()), "{context}");
        assert_eq!(ledger.read_account_state(id, height), Ok(model.get_account_state(id)), "{context}");
        let batch_count = model.batch_records.len() as u64;
        assert_eq!(
            ledger.read_batch_records(0, 99, height),
            Ok((batch_count, model.batch_records.clone())),
            "{context}"
        );
        if self.workload.sample_below(8) == 0 {
            assert_eq!(
                copy_ledger(ledger, height).read_manifest(height),
                ledger.read_manifest(height),
                "{context}"
            );
        }
        if height >= ledger.get_oldest_height() {
            for id in model.iter_holds().map(Hold::get_id).chain([self.workload.sample_hold_id()]) {
                assert_eq!(
                    ledger.read_hold(id, height),
                    Ok(model.find_hold(id).map(|(_, hold)| hold)),
                    "{context}"
                );
            }
        }
        if height < ledger.get_oldest_height() || height + PROVABLE_FINAL_HEIGHTS < ledger.get_final_height()
        {
            return;
        }
        let proof = ledger.prove_account(id, height).unwrap();
        assert_eq!(proof.as_ref().map(|proof| proof.get_account()), expected, "{context}");
        assert!(proof.is_none_or(|proof| proof.matches_state_root(&header.state_root)), "{context}");
        let ids = [id, self.workload.sample_account_id(), self.workload.sample_account_id()];
        let proven =
            ledger.prove_accounts(&ids, height).unwrap().map(|proof| proof.check_inclusion(header).unwrap());
        for id in ids {
            let state =
                proven.iter().flat_map(ProvenAccounts::iter_states).find(|state| state.account.id == id);
            assert_eq!(state, model.get_account_state(id), "{context}");
        }
        if let Some(child) = self.blocks.get(height as usize) {
            assert!(
                ledger.trace_block(child, ExecutionPath::Plain).unwrap().matches_block(child),
                "{context}"
            );
        }
    }

    fn run_step(&mut self) {
        self.extend_chain();
        if self.workload.sample_below(3) == 0 {
            self.finalize_and_release();
        }
        for ledger_index in 0..2 {
            let height = self.sample_height(self.ledgers[ledger_index].get_oldest_height());
            self.check_reads(ledger_index, height);
        }
        self.pins.clone().iter().for_each(|pin| self.check_reads(0, pin.get_header().height));
    }

    fn check_final_state(&self) {
        let (header, model) = self.states.last().unwrap();
        for (id, position) in &model.outcomes {
            assert_eq!(self.ledgers[1].find_id(*id), Some(*position), "seed {}", self.seed);
        }
        let genesis = self.ledgers[0].get_genesis().clone();
        let create_ledger = || {
            Ledger::from_accounts(genesis.clone(), LedgerConfig::default(), self.accounts.clone()).unwrap()
        };
        let (mut restarted, mut ids) = (create_ledger(), RestoredIds::new(&LedgerConfig::default()));
        for block in &self.blocks {
            restarted.replay_without_ids(block).unwrap();
            ids.add_outcomes(&Vec::from_iter(iter_outcomes(block)));
        }
        restarted.verify_state_root().unwrap();
        restarted.replace_ids(ids);
        assert!(model.outcomes.iter().all(|(id, position)| restarted.find_id(*id) == Some(*position)));
        let mut replica = create_ledger();
        let initial_totals = replica.compute_currency_totals();
        self.blocks.iter().for_each(|block| replica.replay_block(block).unwrap());
        replica.verify_state_root().unwrap();
        assert_eq!(read_all_accounts(&replica, header.height), model.accounts, "seed {}", self.seed);
        for (currency, total) in replica.compute_currency_totals() {
            assert_eq!(total, initial_totals.get(&currency).copied().unwrap_or(0), "seed {}", self.seed);
        }
    }
}

#[test]
fn both_paths_match_the_model() {
    let mut observed_results = BTreeSet::new();
    let seed_count = if cfg!(debug_assertions) { 12 } else { 100 };
    for seed in 0..2 * seed_count {
        let protocol_version = (seed >= seed_count).then_some(if seed % 5 == 0 { 2 } else { 3 });
        let mut scenario = Scenario::new(seed, protocol_version);
        // The long scenario reaches heights whose low tree levels have been dropped.
        let step_count = if seed == 1 { 600 } else { 60 };
        (0..step_count).for_each(|_| scenario.run_step());
        scenario.check_final_state();
        observed_results
            .extend(scenario.blocks.iter().flat_map(Block::get_results).map(|result| *result as u8));
    }
    let expected =
        (0..=ResultCode::BatchConflict as u8).filter(|result| *result != ResultCode::CapacityExceeded as u8);
    assert_eq!(observed_results, expected.collect(), "the workload must reach every result");
}
