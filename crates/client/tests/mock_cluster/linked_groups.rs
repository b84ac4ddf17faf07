//! Linked groups that are sent again with other members.

use std::time::Duration;

use attestlog_client::SubmitterConfig;
use attestlog_types::Operation;
use attestlog_types::wire::Answer;

use crate::cluster::*;

const CONFLICT: &str = "group_conflict";

#[tokio::test]
async fn group_that_differs_from_the_logged_one_is_a_conflict() {
    let cluster = MockCluster::start();
    let submitter = cluster.start_submitter().await;
    for payment_amount in [100, u64::MAX] {
        let (payment, fee, tax) =
            (link(create_transfer(payment_amount)), link(create_transfer(2)), create_transfer(1));
        let first_outcomes = describe_outcomes(&submitter.submit(vec![payment, fee, tax]).await.unwrap());
        let unlink = |operation| Operation { linked: false, ..operation };
        let cases = [
            ("a new last id", vec![payment, fee, create_transfer(1)], vec![CONFLICT; 3]),
            ("a new first id", vec![link(create_transfer(100)), fee, tax], vec![CONFLICT; 3]),
            ("an expired id", vec![payment, fee, create_dated_transfer(-120_000)], vec![CONFLICT; 3]),
            ("an added member", vec![link(create_transfer(3)), payment, fee, tax], vec![CONFLICT; 4]),
            ("a dropped member", vec![payment, tax], vec![CONFLICT; 2]),
            ("another order", vec![fee, payment, tax], vec![CONFLICT; 3]),
            ("the start only", vec![payment, unlink(fee)], vec![CONFLICT, "conflict"]),
            ("the same group", vec![payment, fee, tax], first_outcomes),
        ];
        for (name, operations, expected) in cases {
            assert_eq!(describe_outcomes(&submitter.submit(operations).await.unwrap()), expected, "{name}");
        }
        let outcomes = submitter.submit(vec![fee, tax]).await.unwrap();
        let expected = if payment_amount == 100 { "committed" } else { CONFLICT };
        assert_eq!(describe_outcomes(&outcomes), [expected; 2]);
        let predecessor = outcomes[0].get_receipt().unwrap().get_linked_predecessor().unwrap();
        assert_eq!(predecessor.get_entry().operation, payment);
    }
    let entries = cluster.lock_chain().list_entries();
    assert_eq!(entries.iter().filter(|logged| logged.entry.result.get_status() == "committed").count(), 3);
}

#[tokio::test]
async fn minority_cannot_hide_the_rest_of_a_logged_group() {
    let cluster = MockCluster::start();
    let fee = create_transfer(1);
    cluster.commit_operations(vec![link(create_transfer(u64::MAX)), fee]);
    cluster.tamper_with_replies(|chain, _, reply| {
        if let Answer::Lookup(answer) = &mut reply.answer {
            answer.receipts = vec![chain.prove_entry(1).into()];
        }
    });
    let submitter = cluster.start_submitter().await;
    for _ in 0..ROTATION_LENGTH {
        assert_eq!(describe_outcomes(&submitter.submit(vec![fee]).await.unwrap()), [CONFLICT]);
    }
}

#[tokio::test]
async fn member_is_not_rejected_while_another_is_pending() {
    let cluster = MockCluster::start();
    let payment = link(create_transfer(100));
    cluster.commit_operations(vec![payment, create_transfer(1)]);
    let config = SubmitterConfig { timeout: Duration::from_millis(500), ..SubmitterConfig::default() };
    let submitter = cluster.start_submitter_with(config).await;
    cluster.set_query_handler(cluster.keys.committee.get_nodes(), |_, _, _| None);
    let outcomes = submitter.submit(vec![payment, create_transfer(1)]).await.unwrap();
    assert_eq!(describe_outcomes(&outcomes), ["pending", "pending"]);
}

#[tokio::test]
async fn group_whose_member_expired_is_not_a_conflict() {
    let cluster = MockCluster::start();
    let group = vec![link(create_transfer(100)), create_dated_transfer(-120_000)];
    let submitter = cluster.start_submitter().await;
    for _ in 0..2 {
        let outcomes = submitter.submit(group.clone()).await.unwrap();
        assert_eq!(describe_outcomes(&outcomes), ["linked_failed", "expired"]);
    }
}
