//! Submitters of one reader. The test's runtime has one thread, so they share one engine.

use attestlog_client::{Submitter, SubmitterConfig};

use crate::cluster::{
    FIRST_SEQUENCER, LONG_TIMEOUT, MockCluster, SECOND_SEQUENCER, create_transfer, describe_outcomes,
    wait_until,
};

async fn start_submitters<const COUNT: usize>(cluster: &MockCluster) -> [Submitter; COUNT] {
    let (reader, mut submitters) = (cluster.create_reader(), Vec::new());
    let config = SubmitterConfig { timeout: LONG_TIMEOUT, ..SubmitterConfig::default() };
    for _ in 0..COUNT {
        submitters.push(Submitter::start(&reader, cluster.keys.signer_key.clone(), config).await.unwrap());
    }
    submitters[0].wait_until_accepting().await;
    submitters.try_into().ok().unwrap()
}

#[tokio::test]
async fn submitters_share_a_connection_but_no_envelope() {
    let cluster = MockCluster::start();
    let submitters: [_; 50] = start_submitters(&cluster).await;
    let calls = submitters.iter().map(|submitter| submitter.submit(vec![create_transfer(5)]));
    for outcomes in futures_util::future::try_join_all(calls).await.unwrap() {
        assert_eq!(describe_outcomes(&outcomes), ["committed"]);
    }
    for statistics in submitters.iter().map(Submitter::get_statistics) {
        assert_eq!((statistics.envelope_count, statistics.operation_count), (1, 1));
        assert!(statistics.has_accepting_sequencer);
    }
    // The reader has the other one.
    assert!(cluster.get_connection_count(FIRST_SEQUENCER) <= 2);
    let (reader, key) = (submitters[0].get_reader(), cluster.keys.signer_key.clone());
    let shared_count = cluster.get_connection_count(FIRST_SEQUENCER);
    let isolated = Submitter::start_isolated(reader, key, SubmitterConfig::default()).await.unwrap();
    isolated.wait_until_accepting().await;
    assert!(cluster.get_connection_count(FIRST_SEQUENCER) > shared_count);
}

#[tokio::test]
async fn dropping_a_submitter_ends_only_its_own_operations() {
    let cluster = MockCluster::start();
    for node in [FIRST_SEQUENCER, SECOND_SEQUENCER] {
        cluster.set_submit_handler(node, |_, _, _| Vec::new());
    }
    let [dropped, kept] = start_submitters(&cluster).await;
    let (sender, mut outcomes) = tokio::sync::mpsc::unbounded_channel();
    for (name, submitter) in [("dropped", &dropped), ("kept", &kept)] {
        let sender = sender.clone();
        let on_outcome = move |_, outcome| sender.send((name, describe_outcomes(&[outcome])[0])).unwrap();
        submitter.submit_with_callback(vec![create_transfer(5)], on_outcome).unwrap();
    }
    wait_until(|| cluster.get_submit_count(FIRST_SEQUENCER) == 2).await;
    drop(dropped);
    assert_eq!(outcomes.recv().await, Some(("dropped", "pending")));
    cluster.set_submit_handler(FIRST_SEQUENCER, crate::chain::Chain::include_envelope);
    cluster.restart_node(FIRST_SEQUENCER);
    assert_eq!(outcomes.recv().await, Some(("kept", "committed")));
    assert_eq!(cluster.lock_chain().list_entries().len(), 1);
}

#[tokio::test]
async fn panic_and_revocation_of_one_submitter_do_not_affect_another() {
    let cluster = MockCluster::start();
    let [first, second] = start_submitters(&cluster).await;
    first.submit_with_callback(vec![create_transfer(5)], |_, _| panic!("a faulty callback")).unwrap();
    wait_until(|| first.get_in_flight_count() == 0).await;
    first.set_revoked_origins([0].into());
    for (submitter, expected) in [(first, "pending"), (second, "committed")] {
        assert_eq!(describe_outcomes(&submitter.submit(vec![create_transfer(5)]).await.unwrap()), [expected]);
    }
}
