//! The pipeline, on real threads and beside a reader, answers seeded requests like the plain path in series.

use std::cell::Cell;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::channel;

use attestlog_consensus::{BuildParent, ExecutionOutcome, ExecutionRequest, ExecutionResult};
use attestlog_ledger::{ExecutionFault, ExecutionPath, Ledger, LedgerConfig, ReadError};
use attestlog_storage::{MemoryFileSystem, StorageConfig, open_store};
use attestlog_types::epoch::testing::TestKeys;
use attestlog_types::state::generate_accounts;
use attestlog_types::testing::{TestCluster, derive_test_key};
use attestlog_types::{
    AccountKind, Action, Block, BlockContents, Envelope, Hash, KeyHash, Membership, Operation, Permissions,
    TransferId,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rayon::ThreadPoolBuilder;

use super::{ExecutionPipeline, MIN_PIPELINED_ENTRY_COUNT};
use crate::{Executor, Replica};

const ACCOUNT_COUNT: u64 = 20_000;
/// A fork replaces fewer blocks than this.
const OPEN_BLOCK_COUNT: u64 = 4;

fn create_ledger(cluster: &TestCluster, config: LedgerConfig) -> Ledger {
    Ledger::from_accounts(cluster.genesis.clone(), config, generate_accounts(ACCOUNT_COUNT)).unwrap()
}

fn create_sequencer(cluster: &TestCluster, config: LedgerConfig) -> Arc<Replica> {
    let (genesis, disk) = (cluster.genesis.clone(), Arc::new(MemoryFileSystem::new(0)));
    let store = open_store(disk, Path::new("/data"), genesis.clone(), StorageConfig::new_small(0)).unwrap();
    let membership = Membership::from_genesis(genesis, 1, cluster.node_keys[1].clone());
    let replica = Replica::new(membership, store.reader.clone(), &store.recovered);
    *replica.ledger.write() = Some(create_ledger(cluster, config));
    Arc::new(replica)
}

/// A request, the result of the plain path, and the height that no later request rolls back.
struct Step {
    request: ExecutionRequest,
    expected: ExecutionResult,
    final_height: u64,
}

/// Writes the requests of a sequencer that leads some terms and follows others.
struct Script {
    cluster: TestCluster,
    keys: TestKeys,
    random: SmallRng,
    /// Builds the blocks of the other sequencers. Its tip is the parent of the next block.
    source: Ledger,
    reference: Executor,
    time_ms: u64,
    steps: Vec<Step>,
}

impl Script {
    fn new(seed: u64) -> Self {
        let cluster = TestCluster::new(&[1], 1, ACCOUNT_COUNT);
        let reference = Executor::new(create_sequencer(&cluster, LedgerConfig::default()), None);
        reference.context.switch_to_plain_path();
        Self {
            keys: TestKeys::new(&cluster),
            random: SmallRng::seed_from_u64(seed),
            source: create_ledger(&cluster, LedgerConfig::default()),
            reference,
            time_ms: cluster.genesis.timestamp_us / 1000,
            steps: Vec::new(),
            cluster,
        }
    }

    /// Some ids recur, in this block and in its neighbours.
    fn create_id(&mut self) -> TransferId {
        let is_rare = self.random.random_ratio(19, 20);
        TransferId::new(
            self.time_ms / 100 * 100,
            self.random.random_range(0..if is_rare { 1 << 60 } else { 200 }),
        )
    }

    fn create_payment(&mut self) -> Operation {
        let account_count = if self.random.random() { 10 } else { ACCOUNT_COUNT };
        let [debit, credit] = [(); 2].map(|()| self.random.random_range(1..=account_count));
        let amount = self.random.random_range(1..400_000);
        let key = self
            .random
            .random_ratio(1, 3)
            .then(|| KeyHash(self.random.random_range(1..20_000u128).to_le_bytes()));
        let action = match self.random.random_ratio(1, 10_000) {
            true => Action::Hold { debit, credit, amount: 1, timeout_seconds: 1 },
            false => Action::Transfer { debit, credit, amount, up_to: false },
        };
        Operation { idempotency_key: key, ..Operation::new(self.create_id(), action) }
    }

    /// Advances the time, and returns payments. Sometimes a change of the signers or of the epoch follows them.
    fn generate_envelopes(&mut self) -> Vec<Envelope> {
        self.time_ms += if self.random.random_ratio(1, 10) { 700 } else { 3 };
        let count = if self.random.random_ratio(1, 4) { 50 } else { MIN_PIPELINED_ENTRY_COUNT * 2 };
        let payments = (0..count).map(|_| self.create_payment()).collect();
        let mut envelopes = vec![self.cluster.sign_envelope(payments)];
        let [first_id, second_id] = [(); 2].map(|()| TransferId::new(self.time_ms, self.random.random()));
        match self.random.random_range(0..16) {
            0 => {
                let key = derive_test_key(&format!("signer-{}", self.time_ms)).get_public_key();
                let operation = Operation::new_add_signer(first_id, key, Permissions::TRANSFER);
                envelopes.push(self.cluster.sign_envelope(vec![operation]));
            }
            1 => {
                let state = self.source.get_epoch_state(self.source.get_tip().height).unwrap();
                let config = self.keys.replace_keys(&state.current);
                let statements = self.keys.sign_readiness(&config, self.time_ms * 1000);
                let proposal = state.create_proposal(&self.cluster.genesis, config);
                let signed = self.keys.sign_proposal(&state.current, proposal);
                envelopes.push(self.cluster.sign_schedule_envelope(first_id, &signed));
                envelopes.push(self.cluster.sign_activation_envelope(second_id, &statements));
            }
            _ => {}
        }
        envelopes
    }

    fn add_request(&mut self, request: ExecutionRequest) -> ExecutionResult {
        let expected = self.reference.handle_request(request.clone());
        self.steps.push(Step {
            request,
            expected: expected.clone(),
            final_height: self.source.get_final_height(),
        });
        expected
    }

    fn add_execution(&mut self, block: Block) {
        let block = Arc::new(block);
        self.add_request(ExecutionRequest::Execute { block, check_signatures: true, check_admission: true });
    }

    fn build_on_source(&mut self, envelopes: &[Envelope]) -> Block {
        let parent_hash = self.source.get_tip_hash();
        self.source.build_block(parent_hash, self.time_ms * 1000, envelopes, ExecutionPath::Plain).unwrap()
    }

    fn add_foreign_blocks(&mut self, count: usize) {
        for _ in 0..count {
            let envelopes = self.generate_envelopes();
            let block = self.build_on_source(&envelopes);
            self.add_execution(block);
        }
    }

    fn add_own_term(&mut self, block_count: usize) {
        let mut parent = BuildParent::Block(self.source.get_tip_hash());
        for _ in 0..block_count {
            let request = ExecutionRequest::Build {
                parent: std::mem::replace(&mut parent, BuildParent::PreviousBuild),
                required_envelopes: self.generate_envelopes(),
                timestamp_us: self.time_ms * 1000,
                max_operations: 10_000,
                quarantined_envelopes: Vec::new(),
                use_plain_path: false,
            };
            let ExecutionResult::Built(Some(block)) = self.add_request(request) else {
                panic!("a build failed")
            };
            self.source.execute_block(&block, ExecutionPath::Plain).unwrap();
        }
    }

    /// Adds a block with a forged signature and two descendants, or a block with a wrong root.
    fn add_faulty_blocks(&mut self) {
        let (parent, mut envelopes) = (self.source.get_tip(), self.generate_envelopes());
        if self.random.random() {
            let (key, operations) = (derive_test_key("forger"), envelopes[0].get_operations().to_vec());
            envelopes[0] = Envelope::sign(&self.cluster.genesis, 0, &key, operations).unwrap();
            let block = self.build_on_source(&envelopes);
            self.add_execution(block);
            self.add_foreign_blocks(2);
        } else {
            let block = self.build_on_source(&envelopes);
            let (header, results, effects) = (block.get_header(), block.get_results(), block.get_effects());
            let contents =
                BlockContents::with_effects(block.get_body().clone(), results.into(), effects.into());
            let (timestamp_us, delta_hash, options) =
                (header.timestamp_us, header.delta_hash, header.get_options());
            self.add_execution(contents.into_block_with_options(
                &parent,
                timestamp_us,
                delta_hash,
                Hash::ZERO,
                options,
            ));
        }
        self.source.rollback_to(parent.compute_hash()).unwrap();
    }

    fn add_random_requests(&mut self) {
        let (count, tip_height) = (self.random.random_range(1..5), self.source.get_tip().height);
        self.source.finalize(tip_height.saturating_sub(OPEN_BLOCK_COUNT));
        match self.random.random_range(0..10) {
            0..4 => self.add_foreign_blocks(count),
            4..7 => self.add_own_term(count),
            7 => self.add_faulty_blocks(),
            _ => {
                let height = self.random.random_range(self.source.get_final_height()..=tip_height);
                self.source.rollback_to(self.source.get_header(height).unwrap().compute_hash()).unwrap();
            }
        }
    }

    /// Returns the results of the pipeline, whose ledger has `fault`.
    fn run_on_pipeline(&self, fault: Option<ExecutionFault>) -> Vec<ExecutionResult> {
        let create_pool = || Some(Arc::new(ThreadPoolBuilder::new().num_threads(2).build().unwrap()));
        let config =
            LedgerConfig { thread_pool: create_pool(), fault, hash_seed: [5; 4], ..Default::default() };
        let (replica, (sender, receiver)) = (create_sequencer(&self.cluster, config), channel());
        let executor = Executor::new(replica.clone(), create_pool());
        let deliver_result = move |index: usize, result| sender.send((index, result)).unwrap();
        let mut pipeline = ExecutionPipeline::start(executor, deliver_result).unwrap();
        let (mut results, is_finished) = (Vec::new(), AtomicBool::new(false));
        std::thread::scope(|scope| {
            scope.spawn(|| self.compare_final_reads(&replica, &is_finished));
            let submitter = scope.spawn(|| {
                let receiver = receiver;
                for (index, step) in self.steps.iter().enumerate() {
                    pipeline.submit_request(step.request.clone(), index);
                    results.extend(receiver.try_iter());
                    if let Some((answered_index, _)) = results.last() {
                        pipeline.get_executor().finalize_height(self.steps[*answered_index].final_height);
                    }
                }
                drop(pipeline);
                results.extend(receiver);
            });
            let outcome = submitter.join();
            is_finished.store(true, Ordering::Relaxed);
            outcome.unwrap();
        });
        assert!(results.iter().map(|(index, _)| *index).eq(0..self.steps.len()), "results are out of order");
        results.into_iter().map(|(_, result)| result).collect()
    }

    fn compare_final_reads(&self, replica: &Replica, is_finished: &AtomicBool) {
        while !is_finished.load(Ordering::Relaxed) {
            let read_accounts = |ledger: &Ledger| {
                let height = ledger.get_final_height();
                (height, ledger.prove_accounts(&[1, 9, 5000], height))
            };
            match replica.ledger.read().as_ref().map(read_accounts).unwrap() {
                (_, Err(ReadError::HeightNotRetained { .. })) => {}
                (height, proof) => {
                    let header = self.source.get_header(height).unwrap();
                    proof.unwrap().unwrap().check_inclusion(&header).unwrap();
                }
            }
            std::thread::yield_now();
        }
    }
}

/// The debug output of a block has its hash, which covers all of its bytes.
fn format_result(result: &ExecutionResult) -> String {
    format!("{result:?}")
}

#[test]
fn forks_handovers_faulty_blocks_and_epoch_changes_give_the_results_of_the_plain_path() {
    let (mut all_results, mut epoch_count) = (String::new(), 0);
    for seed in 0..4 {
        let mut script = Script::new(seed);
        (0..30).for_each(|_| script.add_random_requests());
        for (index, (step, result)) in script.steps.iter().zip(script.run_on_pipeline(None)).enumerate() {
            let result = format_result(&result);
            assert!(result == format_result(&step.expected), "seed {seed}, request {index}: {result:.200}");
            all_results += &result;
        }
        epoch_count += script.source.get_tip().epoch;
    }
    assert!(epoch_count > 0);
    for outcome in ["Built(Some", "Matched", "Mismatched", "Invalid", "ParentUnavailable"] {
        assert!(all_results.contains(outcome), "no result is {outcome}");
    }
}

#[test]
fn fault_of_the_tuned_path_is_named_once_and_the_blocks_behind_it_match() {
    let mut script = Script::new(0);
    script.add_foreign_blocks(12);
    let ExecutionRequest::Execute { block, .. } = &script.steps[4].request else { unreachable!() };
    let entry_index =
        block.get_results().iter().rposition(|result| result.get_name() == "committed").unwrap();
    let id = block.get_body().get_operations()[entry_index].id;
    let fault = ExecutionFault::new(move |transfer| transfer.amount - u64::from(transfer.id == id));
    for (index, result) in script.run_on_pipeline(Some(fault)).into_iter().enumerate() {
        match result {
            ExecutionResult::Executed(ExecutionOutcome::MatchedOnPlainPath { tuned_trace, plain_trace }) => {
                assert_eq!((index, tuned_trace.find_first_difference(&plain_trace)), (4, Some(entry_index)))
            }
            ExecutionResult::Executed(ExecutionOutcome::Matched) => assert_ne!(index, 4),
            result => panic!("request {index}: {:.200}", format_result(&result)),
        }
    }
}

fn create_build_request(parent: BuildParent, time_ms: u64, envelope: Envelope) -> ExecutionRequest {
    ExecutionRequest::Build {
        parent,
        required_envelopes: vec![envelope],
        timestamp_us: time_ms * 1000,
        max_operations: 10_000,
        quarantined_envelopes: Vec::new(),
        use_plain_path: false,
    }
}

#[test]
fn build_withholds_an_unpermitted_debit_of_an_issuer_or_hold_from_its_unsealed_parent() {
    let cluster = TestCluster::with_changes(&[1], 1, ACCOUNT_COUNT, |it| it.protocol_version = Some(3));
    let (time_ms, issuer) = (cluster.genesis.timestamp_us / 1000 + 1000, ACCOUNT_COUNT + 1);
    let create_id = |index| TransferId::new(time_ms, index);
    let (gateway_key, gateway) = (derive_test_key("late-gateway"), cluster.genesis.signers.len() as u16);
    let currency = generate_accounts(1).next().unwrap().currency;
    let opening = Action::OpenAccount { account: issuer, currency, kind: AccountKind::Issuer };
    let hold = Action::Hold { debit: issuer, credit: 1, amount: 5, timeout_seconds: 60 };
    let create_transfer = |debit| Action::Transfer { debit, credit: 1, amount: 5, up_to: false };
    let capture = Action::Capture { hold_id: create_id(2), amount: None };
    for (action, expected_count) in [(create_transfer(issuer), 0), (capture, 0), (create_transfer(2), 1)] {
        let mut executor = Executor::new(create_sequencer(&cluster, LedgerConfig::default()), None);
        let addition =
            Operation::new_add_signer(create_id(0), gateway_key.get_public_key(), Permissions::TRANSFER);
        let parent = BuildParent::Block(cluster.genesis.get_header().compute_hash());
        executor.handle_request(create_build_request(parent, time_ms, cluster.sign_envelope(vec![addition])));

        let operations = vec![Operation::new(create_id(1), opening), Operation::new(create_id(2), hold)];
        let request =
            create_build_request(BuildParent::PreviousBuild, time_ms + 1, cluster.sign_envelope(operations));
        let unsealed = Cell::new(Some(executor.prepare_request(request, || ())));
        let wait_until_idle = || drop(unsealed.take().map(|request| request.apply_block().seal_block()));
        let operations = vec![Operation { origin: 7, ..Operation::new(create_id(3), action) }];
        let envelope = Envelope::sign(&cluster.genesis, gateway, &gateway_key, operations).unwrap();
        let request = create_build_request(BuildParent::PreviousBuild, time_ms + 2, envelope);
        let request = executor.prepare_request(request, wait_until_idle);
        wait_until_idle();
        let ExecutionResult::Built(Some(block)) = request.apply_block().seal_block() else {
            panic!("the build of {action:?} failed")
        };
        assert_eq!(block.get_results().len(), expected_count, "{action:?}: {:?}", block.get_results());
    }
}

#[test]
fn state_sync_between_the_stages_of_a_block_leaves_the_new_ledger_intact() {
    let mut script = Script::new(0);
    script.add_foreign_blocks(3);
    let get_block = |step: &Step| match &step.request {
        ExecutionRequest::Execute { block, .. } => block.clone(),
        _ => unreachable!(),
    };
    let blocks = Vec::from_iter(script.steps.iter().map(get_block));
    let (parent, envelope) =
        (BuildParent::Block(blocks[0].get_header().parent_hash), script.generate_envelopes().remove(0));
    let build = create_build_request(parent, script.time_ms, envelope);
    let (execution, matched) = (&script.steps[0].request, "Executed(Matched)");
    // The height of the new ledger is `None` while the download runs.
    let cases = [
        (&build, None, "Built(None)"),
        (&build, Some(0), "Built(None)"),
        (&build, Some(2), "Built(None)"),
        (execution, None, "Executed(ParentUnavailable)"),
        (execution, Some(0), matched),
        (execution, Some(1), "Executed(ParentUnavailable)"),
        (execution, Some(2), "Executed(ParentUnavailable)"),
    ];
    for ((request, synced_height, expected), is_applied) in
        cases.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let replica = create_sequencer(&script.cluster, LedgerConfig::default());
        let install_ledger = |height: usize| {
            let mut ledger = create_ledger(&script.cluster, LedgerConfig::default());
            blocks[..height].iter().for_each(|block| ledger.replay_block(block).unwrap());
            ledger.verify_state_root().unwrap();
            *replica.ledger.write() = Some(ledger);
        };
        let mut executor = Executor::new(replica.clone(), None);
        let stale = executor.prepare_request(request.clone(), || ());
        let stale = if is_applied { stale.apply_block() } else { stale };
        replica.take_ledger().unwrap();
        synced_height.into_iter().for_each(install_ledger);
        // The first request for the new ledger is prepared before the stale one ends.
        let height = synced_height.unwrap_or(0);
        let next =
            synced_height.map(|_| executor.prepare_request(script.steps[height].request.clone(), || ()));
        let stale = if is_applied { stale } else { stale.apply_block() };
        let next = next.map(|request| request.apply_block());
        let case = format!("{expected} at height {synced_height:?}, is_applied = {is_applied}");
        assert_eq!(format_result(&stale.seal_block()), expected, "{case}");
        let result = next.map(|request| request.seal_block()).unwrap_or_else(|| {
            install_ledger(height);
            executor.handle_request(execution.clone())
        });
        let later =
            script.steps[height + 1..].iter().map(|step| executor.handle_request(step.request.clone()));
        for result in std::iter::once(result).chain(later) {
            assert_eq!(format_result(&result), matched, "{case}");
        }
        assert!(replica.read_ledger_if(|ledger| ledger.is_idle_at(blocks[2].get_hash())).is_some(), "{case}");
    }
}
