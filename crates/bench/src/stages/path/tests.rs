use std::sync::Arc;
use std::time::Duration;

use attestlog_client::{ClientTrace, ReplyTrace, SendTrace};
use attestlog_types::Hash;
use attestlog_types::trace::BlockKey;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;

const BLOCK: BlockKey = (7, Hash::ZERO);
const VERIFIER: NodeIndex = 0;
const ORIGIN: NodeIndex = 1;
const LEADER: NodeIndex = 2;
/// By node, how far its clock is ahead of the client's.
const OFFSETS_US: [u64; 3] = [86_400_000_000, 5_000_001, 42];

struct Scenario {
    start_time: Instant,
    nodes: BTreeMap<NodeIndex, NodeTraces>,
    sample: Sample,
}

fn read_clock(node: NodeIndex, time_ms: u64) -> u64 {
    OFFSETS_US[usize::from(node)] + 1000 * time_ms
}

fn create_traces(
    node: NodeIndex,
    (mut envelope, envelope_times_ms): (EnvelopeTrace, &[(EnvelopeEvent, u64)]),
    (mut block, block_times_ms): (BlockTrace, &[(BlockEvent, u64)]),
) -> (NodeIndex, NodeTraces) {
    for &(event, time_ms) in envelope_times_ms {
        envelope.times_us[event as usize] = Some(read_clock(node, time_ms));
    }
    for &(event, time_ms) in block_times_ms {
        block.times_us[event as usize] = Some(read_clock(node, time_ms));
    }
    (node, NodeTraces { envelopes: [(0, envelope)].into(), blocks: [(BLOCK, block)].into() })
}

impl Scenario {
    /// Dissemination takes 10 ms, the payment is not copied, and every other stage takes 1 ms.
    fn new() -> Self {
        use BlockEvent::*;
        use EnvelopeEvent::{BatchReceived, Dequeued, ReceiptEncoded, Verified};
        let mut sent = EnvelopeTrace::default();
        sent.batch_sends.record_time(LEADER, read_clock(ORIGIN, 7));
        let sent_times = [(EnvelopeEvent::Received, 4), (Dequeued, 5), (Verified, 6), (ReceiptEncoded, 37)];
        let received = EnvelopeTrace { origin: Some(ORIGIN), ..EnvelopeTrace::default() };
        let mut built = BlockTrace {
            last_attester: Some(VERIFIER),
            last_committer: Some(VERIFIER),
            ..BlockTrace::default()
        };
        built.attest_arrivals.record_time(VERIFIER, read_clock(LEADER, 28));
        let cut_times = [(TermStarted, 9), (ParentCut, 10), (SpacingElapsed, 11), (ParentProposed, 12)];
        let build_times = [(PipelineOpened, 13), (Cut, 13), (Proposed, 14)];
        let round_times = [(AttestQuorum, 28), (Locked, 29), (CommitQuorum, 33), (Certified, 34)];
        let attest_times = [(Received, 24), (Executed, 25), (AttestSynced, 26), (AttestSent, 27)];
        let verifier_times =
            [&attest_times[..], &[(Locked, 30), (CommitSynced, 31), (CommitSent, 32)]].concat();
        let leader_times = [&cut_times[..], &build_times, &round_times].concat();
        let nodes = BTreeMap::from([
            create_traces(
                ORIGIN,
                (sent, &sent_times),
                (BlockTrace::default(), &[(Certified, 35), (Published, 36)]),
            ),
            create_traces(LEADER, (received, &[(BatchReceived, 8)]), (built, &leader_times)),
            create_traces(VERIFIER, Default::default(), (BlockTrace::default(), &verifier_times)),
        ]);
        let start_time = Instant::now();
        let get_time = |time_ms| start_time + Duration::from_millis(time_ms);
        let trace = Arc::new(ClientTrace {
            send: SendTrace { id: 0, batch_time: get_time(2), sends: vec![(ORIGIN, get_time(3))] },
            reply: ReplyTrace {
                sequencer: ORIGIN,
                arrival_time: get_time(38),
                verification_time: get_time(39),
            },
            block: BLOCK,
        });
        Self {
            start_time,
            nodes,
            sample: Sample { scheduled_us: 0, submitted_us: 1000, finished_us: 40_000, trace },
        }
    }

    fn trace_payment(self) -> TracedPayment {
        ClusterTraces::new(self.nodes, std::slice::from_ref(&self.sample), self.start_time)
            .trace_payment(&self.sample, |node| node.to_string())
    }
}

#[test]
fn stages_do_not_depend_on_the_offsets_of_the_clocks() {
    let mut payment = Scenario::new().trace_payment();
    assert_eq!((payment.leader, payment.origin), (Some(LEADER.to_string()), Some(ORIGIN.to_string())));
    assert_eq!(payment.stages_ms.remove(&Stage::Dissemination), Some(10.0));
    assert_eq!(payment.stages_ms.remove(&Stage::ClientRetry), Some(0.0));
    assert_eq!(Vec::from_iter(payment.stages_ms.into_values()), [1.0; 30]);
}

#[test]
fn path_omits_the_leader_where_others_form_the_certificates() {
    let mut scenario = Scenario::new();
    let mut set_quorum = |node, event: BlockEvent, time_ms| {
        let block = scenario.nodes.get_mut(&node).unwrap().blocks.get_mut(&BLOCK).unwrap();
        block.times_us[event as usize] = Some(read_clock(node, time_ms));
        let is_lock = event as usize == BlockEvent::AttestQuorum as usize;
        *if is_lock { &mut block.last_attester } else { &mut block.last_committer } = Some(VERIFIER);
    };
    set_quorum(VERIFIER, BlockEvent::AttestQuorum, 29);
    set_quorum(ORIGIN, BlockEvent::CommitQuorum, 34);
    // Only the proposal now relates the leader's clock to the others.
    for node in [ORIGIN, VERIFIER] {
        let block = scenario.nodes.get_mut(&node).unwrap().blocks.get_mut(&BLOCK).unwrap();
        block.times_us[BlockEvent::Received as usize] = Some(read_clock(node, 15));
    }
    let stages_ms = scenario.trace_payment().stages_ms;
    assert_eq!((stages_ms[&Stage::LockNetwork], stages_ms[&Stage::CertificateNetwork]), (0.0, 0.0));
    assert_eq!((stages_ms[&Stage::LockAssembly], stages_ms[&Stage::CertificateAssembly]), (1.0, 1.0));
}

#[test]
fn time_around_a_node_without_an_answer_is_unattributed() {
    for (node, expected_ms) in [(VERIFIER, 18.0), (LEADER, 29.0), (ORIGIN, 35.0)] {
        let mut scenario = Scenario::new();
        scenario.nodes.remove(&node);
        let stages_ms = scenario.trace_payment().stages_ms;
        assert_eq!(
            (stages_ms[&Stage::Unattributed], stages_ms.values().sum()),
            (expected_ms, 40.0),
            "node {node}"
        );
    }
}

#[test]
fn stages_sum_to_the_latency_whatever_the_nodes_report() {
    let mut random = SmallRng::seed_from_u64(0);
    for _ in 0..1000 {
        let mut scenario = Scenario::new();
        for traces in scenario.nodes.values_mut() {
            let envelope_times = traces.envelopes.values_mut().flat_map(|trace| &mut trace.times_us);
            for time_us in
                envelope_times.chain(traces.blocks.values_mut().flat_map(|trace| &mut trace.times_us))
            {
                let false_times = [None, Some(0), Some(u64::MAX), Some(random.random())];
                *time_us = *false_times.get(random.random_range(0..40)).unwrap_or(time_us);
            }
        }
        let stages_ms = scenario.trace_payment().stages_ms;
        assert!(stages_ms.values().all(|time_ms| *time_ms >= 0.0), "{stages_ms:?}");
        assert!((stages_ms.values().sum::<f64>() - 40.0).abs() < 1e-9, "{stages_ms:?}");
    }
}
