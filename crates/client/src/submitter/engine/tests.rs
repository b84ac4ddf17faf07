use attestlog_types::TransferId;
use attestlog_types::testing::{GENESIS_TIMESTAMP_US, TestCluster};
use attestlog_types::wire::Availability;

use super::*;
use crate::submitter::event::Event;

/// Three submitters, and one sequencer that holds an envelope and has granted no further credit.
fn create_engine() -> Engine {
    let cluster = TestCluster::new(&[1], 1, 10);
    let now = Now { instant: Instant::now(), wall_us: GENESIS_TIMESTAMP_US, final_timestamp_us: 0 };
    let mut engine =
        Engine::without_submitters(&EpochChain::new(cluster.genesis.clone()), Duration::ZERO, vec![0], now);
    for (id, max_envelope_operations) in [(0, 100), (1, 10), (2, 100)] {
        let config = SubmitterConfig { max_envelope_operations, ..SubmitterConfig::default() };
        engine.add_submitter(id, SubmitterState::new((0, cluster.signer_key.clone()), config));
    }
    engine.handle_event(0, Event::Availability(Availability::Normal)).unwrap();
    submit_transfers(&mut engine, 0, 1);
    assert_eq!(grant_credit(&mut engine, 0).len(), 1);
    engine
}

fn submit_transfers(engine: &mut Engine, id: SubmitterId, count: usize) {
    for _ in 0..count {
        let transfer =
            Operation::new_transfer(TransferId::new(GENESIS_TIMESTAMP_US / 1000, rand::random()), 1, 2, 5);
        let (content, deadline) =
            (Content::Unsigned(vec![transfer].into()), engine.now.instant + Duration::from_secs(10));
        engine.add_submission(Submission::new(id, content, deadline, Box::new(|_, _| {}), None));
    }
}

/// Returns the submitter, the weight and `is_of_others` of each envelope that is sent.
fn grant_credit(engine: &mut Engine, credit: u64) -> Vec<(SubmitterId, usize, bool)> {
    engine.handle_event(0, Event::Credit(credit)).unwrap();
    let mut requests = Vec::new();
    engine.run_due_work(false, |_, frame| requests.push(borsh::from_slice(&frame).unwrap()));
    let describe_request = |request| match request {
        ClientRequest::Submit { request_id, backlog, envelope } => {
            (engine.envelopes[&request_id].submitter, envelope.get_weight(), backlog.is_of_others)
        }
        other => panic!("unexpected {other:?}"),
    };
    requests.into_iter().map(describe_request).collect()
}

#[test]
fn backlogs_get_equal_weight_and_a_small_submitter_overtakes_them() {
    let mut engine = create_engine();
    submit_transfers(&mut engine, 0, 5_000);
    submit_transfers(&mut engine, 1, 5_000);
    let sent = grant_credit(&mut engine, 4_000);
    let [first, second] = [0, 1].map(|id| sent.iter().filter(|it| it.0 == id).map(|it| it.1).sum::<usize>());
    assert!(first + second > 3_800 && first.abs_diff(second) <= 115, "{first} and {second}");
    assert!(sent.iter().all(|(.., is_of_others)| !is_of_others));

    submit_transfers(&mut engine, 2, 1);
    let sent = grant_credit(&mut engine, 4_300);
    assert!(sent[..2].contains(&(2, 16, true)), "{sent:?}");
}

#[test]
fn removed_submitter_leaves_no_backlog_or_envelope() {
    let mut engine = create_engine();
    submit_transfers(&mut engine, 0, 500);
    submit_transfers(&mut engine, 1, 5);
    engine.remove_submitter(0);
    assert_eq!(grant_credit(&mut engine, 4_000), [(1, 20, false)]);
    assert_eq!((engine.envelopes.len(), engine.submitters.get_backlog_weight()), (1, 0));
}
