//! Old ids while the latest block is old, which a lying sequencer could date back to that block.

use std::time::Duration;

use attestlog_client::SubmitterConfig;

use crate::cluster::*;

#[tokio::test]
async fn call_with_an_old_id_is_sent_only_after_a_recent_block() {
    let cluster = MockCluster::start();
    let config = SubmitterConfig { timeout: Duration::from_millis(500), ..SubmitterConfig::default() };
    let operations = vec![create_dated_transfer(-20_000), create_transfer(1)];
    let submitter = cluster.start_submitter_with(config).await;
    cluster.stop_log();
    let outcomes = submitter.submit(operations.clone()).await.unwrap();
    assert_eq!(describe_outcomes(&outcomes), ["pending"; 2]);
    // This id is past its window, which a backdated block is not.
    let envelope = cluster.keys.sign_envelope(vec![create_dated_transfer(-70_000), create_transfer(1)]);
    submitter.submit_envelope(envelope).await.unwrap();
    assert_eq!(cluster.lock_chain().get_height(), 1);

    cluster.lock_chain().append_block(&[]);
    let outcomes = cluster.start_submitter().await.submit(operations.clone()).await.unwrap();
    assert_eq!(describe_outcomes(&outcomes), ["committed"; 2]);
    assert_eq!(cluster.lock_chain().blocks.last().unwrap().get_body().get_operations(), operations);
}

#[tokio::test]
async fn retry_gets_its_receipt_from_a_stopped_log_and_only_its_new_ids_wait() {
    let cluster = MockCluster::start();
    let (logged, new) = (create_dated_transfer(-20_000), create_dated_transfer(-20_000));
    let envelope = cluster.keys.sign_envelope(vec![logged]);
    cluster.lock_chain().append_block_at(logged.id.get_time_ms() * 1000, &[envelope]);
    let (sender, mut outcomes) = tokio::sync::mpsc::unbounded_channel();
    let submitter = cluster.start_submitter().await;
    cluster.stop_log();
    let send_outcome = move |index, outcome| sender.send((index, describe_outcomes(&[outcome])[0])).unwrap();
    submitter.submit_with_callback(vec![logged, new], send_outcome).unwrap();
    assert_eq!(outcomes.recv().await, Some((0, "committed")));
    assert_eq!(cluster.count_commits(new.id), 0);

    cluster.lock_chain().append_block(&[]);
    assert_eq!(outcomes.recv().await, Some((1, "committed")));
    assert_eq!(cluster.lock_chain().blocks.last().unwrap().get_body().get_operations(), [new]);
}
