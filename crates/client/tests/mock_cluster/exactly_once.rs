//! Batching, and ids that are repeated, old or from the future.

use std::time::Duration;

use attestlog_client::{Outcome, PendingCause, SubmitError, Submitter, SubmitterConfig, generate_id};
use attestlog_types::testing::derive_test_key;
use attestlog_types::wire::{Answer, Refusal, ServerMessage};
use attestlog_types::{Envelope, Operation, Permissions};

use crate::cluster::*;
use crate::timers::discount_stalls;

#[tokio::test]
async fn outcomes_keep_their_order_and_have_portable_receipts() {
    let cluster = MockCluster::start();
    let operations =
        vec![create_transfer(5), link(create_transfer(6)), create_transfer(u64::MAX), create_transfer(0)];
    let outcomes = cluster.start_submitter().await.submit(operations.clone()).await.unwrap();
    assert_eq!(
        describe_outcomes(&outcomes),
        ["committed", "linked_failed", "insufficient_funds", "zero_amount"]
    );
    for (position, (outcome, operation)) in (0..).zip(outcomes.iter().zip(operations)) {
        let receipt = outcome.get_receipt().unwrap().to_portable();
        receipt.verify(cluster.keys.genesis.get_first_committee()).unwrap();
        assert_eq!((receipt.get_first_position(), receipt.entries.len()), (position, 1));
        assert_eq!(receipt.entries[0].operation, operation);
    }
}

#[tokio::test]
async fn concurrent_submissions_share_envelopes_without_splitting_groups() {
    let _timers = discount_stalls();
    let cluster = MockCluster::start();
    let config =
        SubmitterConfig { max_envelope_operations: 3, timeout: LONG_TIMEOUT, ..SubmitterConfig::default() };
    let submitter = cluster.start_submitter_with(config).await;
    let submissions = [1, 1, 2, 1, 4].map(|group_size| {
        submitter.submit(
            (1..=group_size)
                .map(|index| Operation { linked: index < group_size, ..create_transfer(1) })
                .collect(),
        )
    });
    for outcomes in futures_util::future::try_join_all(submissions).await.unwrap() {
        assert!(outcomes.iter().all(|outcome| matches!(outcome, Outcome::Committed(_))));
    }
    let envelope_sizes: Vec<_> =
        cluster.lock_chain().blocks[1..].iter().map(|block| block.get_results().len()).collect();
    assert_eq!(envelope_sizes, [2, 3, 4]);
}

#[tokio::test]
async fn repeated_id_gets_its_first_outcome_or_a_conflict() {
    let cluster = MockCluster::start();
    let submitter = cluster.start_submitter().await;
    let (paid, rejected) = (create_transfer(5), create_transfer(0));
    submitter.submit(vec![paid, rejected]).await.unwrap();

    let changes = [
        Operation { amount: 6, ..paid },
        Operation { code: 1, ..paid },
        Operation { reference: [1; 16], ..paid },
    ];
    let outcomes = submitter.submit([&[paid, rejected][..], &changes].concat()).await.unwrap();
    assert_eq!(
        describe_outcomes(&outcomes),
        ["committed", "zero_amount", "conflict", "conflict", "conflict"]
    );
    let positions: Vec<_> =
        outcomes.iter().map(|outcome| outcome.get_receipt().unwrap().get_position()).collect();
    assert_eq!(positions, [0, 1, 0, 0, 0]);

    let outcomes = submitter.submit(vec![link(create_transfer(1)), paid]).await.unwrap();
    assert_eq!(describe_outcomes(&outcomes), ["group_conflict", "group_conflict"]);
    assert_eq!(cluster.count_commits(paid.id), 1);
}

#[tokio::test]
async fn already_logged_refusal_leads_to_the_first_outcome() {
    let cluster = MockCluster::start();
    let transfer = create_transfer(5);
    cluster.commit_operations(vec![transfer]);
    cluster.set_submit_handler(FIRST_SEQUENCER, |_, request_id, _| {
        vec![ServerMessage::Refused { request_id, refusal: Refusal::AlreadyLogged }]
    });
    let outcomes = cluster.start_submitter().await.submit(vec![transfer]).await.unwrap();
    assert_eq!(describe_outcomes(&outcomes), ["committed"]);
}

#[tokio::test]
async fn old_id_is_only_looked_up_and_a_minority_cannot_expire_it() {
    let cluster = MockCluster::start();
    let (committed, lost) = (create_dated_transfer(-120_000), create_dated_transfer(-120_000));
    let id_time_us = committed.id.get_time_ms() * 1000;
    cluster.lock_chain().append_block_at(id_time_us, &[cluster.keys.sign_envelope(vec![committed])]);
    cluster.lock_chain().append_block(&[]);
    // Each liar hides the receipt and signs its absence.
    cluster.tamper_with_replies(move |chain, node, reply| {
        if let Answer::Lookup(answer) = &mut reply.answer {
            answer.receipts.clear();
            answer.absence = Some(chain.sign_absence(node, vec![committed.id, committed.id, lost.id]));
        }
    });
    let submitter = cluster.start_submitter().await;
    for _ in 0..ROTATION_LENGTH {
        let outcomes = submitter.submit(vec![committed, lost]).await.unwrap();
        assert_eq!(describe_outcomes(&outcomes), ["committed", "expired"]);
    }
    assert_eq!(cluster.get_submit_count(FIRST_SEQUENCER), 0);
}

#[tokio::test]
async fn old_id_stays_pending_while_a_blocking_set_lacks_its_history() {
    let cluster = MockCluster::start();
    let transfer = create_dated_transfer(-120_000);
    cluster.lock_chain().append_block(&[]);
    cluster.set_query_handler(MAJORITY, move |chain, node, query| {
        let mut reply = chain.answer_query(node, query).unwrap();
        if let Answer::Lookup(answer) = &mut reply.answer {
            (answer.absence, answer.unavailable) = (None, vec![transfer.id]);
        }
        Some(Ok(reply))
    });
    let config = SubmitterConfig { timeout: Duration::from_millis(500), ..SubmitterConfig::default() };
    let outcomes = cluster.start_submitter_with(config).await.submit(vec![transfer]).await.unwrap();
    assert!(matches!(outcomes[..], [Outcome::Pending(PendingCause::LookupInconclusive)]), "{outcomes:?}");
}

#[tokio::test]
async fn group_with_a_future_id_is_held_until_it_can_commit() {
    let cluster = MockCluster::start();
    let submitter = cluster.start_submitter().await;
    let (soon, far) = (create_dated_transfer(5200), create_dated_transfer(3_600_000));
    let old = create_dated_transfer(-120_000);
    let operations =
        vec![link(create_transfer(1)), soon, link(create_transfer(2)), far, old, create_transfer(3)];
    let outcomes = submitter.submit(operations).await.unwrap();
    let expected = ["committed", "committed", "pending", "pending", "expired", "committed"];
    assert_eq!(describe_outcomes(&outcomes), expected);
    assert_eq!(cluster.lock_chain().list_entries().len(), 3);
}

#[tokio::test]
async fn out_of_window_result_is_no_outcome_and_the_id_is_sent_again() {
    let cluster = MockCluster::start();
    // A sequencer whose clock is far behind, for its first block only.
    let mut is_first = true;
    cluster.set_submit_handler(FIRST_SEQUENCER, move |chain, request_id, envelope| {
        if std::mem::take(&mut is_first) {
            chain.append_block_at(0, &[envelope]);
            return chain.create_receipt_messages(request_id);
        }
        chain.include_envelope(request_id, envelope)
    });
    let outcomes = cluster.start_submitter().await.submit(vec![create_transfer(5)]).await.unwrap();
    assert_eq!(describe_outcomes(&outcomes), ["committed"]);
    let results: Vec<_> =
        cluster.lock_chain().list_entries().iter().map(|logged| logged.entry.result.get_name()).collect();
    assert_eq!(results, ["out_of_window", "committed"]);
}

#[tokio::test]
async fn invalid_or_excess_submissions_are_refused_before_sending() {
    let cluster = MockCluster::start();
    cluster.set_submit_handler(FIRST_SEQUENCER, |_, _, _| Vec::new());
    let config =
        SubmitterConfig { max_in_flight_operations: 1, timeout: LONG_TIMEOUT, ..SubmitterConfig::default() };
    let submitter = cluster.start_submitter_with(config).await;
    let invalid_freeze = Operation { amount: 3, ..Operation::new_freeze(generate_id(), 1) };
    for operations in [vec![link(create_transfer(1))], vec![invalid_freeze], vec![create_transfer(1); 2]] {
        assert!(matches!(submitter.submit(operations).await, Err(SubmitError::Invalid(_))));
    }
    assert!(submitter.submit(Vec::new()).await.unwrap().is_empty());

    let (sender, mut outcomes) = tokio::sync::mpsc::unbounded_channel();
    submitter
        .submit_with_callback(vec![create_transfer(1)], move |_, outcome| sender.send(outcome).unwrap())
        .unwrap();
    assert_eq!(
        submitter.submit(vec![create_transfer(1)]).await.unwrap_err(),
        SubmitError::Overloaded { limit: 1 }
    );
    drop(submitter);
    assert!(matches!(outcomes.recv().await, Some(Outcome::Pending(_))));
    assert!(outcomes.recv().await.is_none());
}

#[tokio::test]
async fn signer_added_after_genesis_can_submit_and_others_cannot() {
    let cluster = MockCluster::start();
    let (genesis, reader, key) = (&cluster.keys.genesis, cluster.create_reader(), derive_test_key("late"));
    let start_submitter = || Submitter::start(&reader, key.clone(), SubmitterConfig::default());
    let sign_envelope = |signer| Envelope::sign(genesis, signer, &key, vec![create_transfer(1)]).unwrap();
    let submitter = cluster.start_submitter().await;
    assert!(matches!(start_submitter().await, Err(SubmitError::UnknownSigner(_))));
    assert_eq!(submitter.submit_envelope(sign_envelope(0)).await.unwrap_err(), SubmitError::InvalidSignature);

    cluster.commit_operations(vec![Operation::new_add_signer(
        generate_id(),
        key.get_public_key(),
        Permissions::TRANSFER,
    )]);
    cluster.tamper_with_replies(|_, _, reply| {
        if let Answer::Signer(signer) = &mut reply.answer {
            *signer = None;
        }
    });
    assert_eq!(start_submitter().await.unwrap().get_signer_index(), 1);
    assert_eq!(describe_outcomes(&submitter.submit_envelope(sign_envelope(1)).await.unwrap()), ["committed"]);
    assert!(matches!(submitter.submit_envelope(sign_envelope(2)).await, Err(SubmitError::UnknownSigner(_))));

    cluster.tamper_with_replies(|_, _, _| {});
    cluster.commit_operations(vec![Operation::new_revoke_signer(generate_id(), 1)]);
    assert!(matches!(start_submitter().await, Err(SubmitError::RevokedSigner(_))));
}

#[tokio::test]
async fn proven_revocation_ends_a_submission_and_keeps_earlier_outcomes() {
    check_revocation(Refusal::RevokedSigner).await;
}

#[tokio::test]
async fn revocation_is_proven_also_after_another_refusal() {
    check_revocation(Refusal::UnknownSigner).await;
}

async fn check_revocation(first_refusal: Refusal) {
    let cluster = MockCluster::start();
    let (reader, key) = (cluster.create_reader(), derive_test_key("late"));
    cluster.commit_operations(vec![Operation::new_add_signer(
        generate_id(),
        key.get_public_key(),
        Permissions::TRANSFER,
    )]);
    let config = SubmitterConfig { timeout: LONG_TIMEOUT, ..SubmitterConfig::default() };
    let submitter = Submitter::start(&reader, key, config).await.unwrap();
    let earlier = create_transfer(5);
    assert_eq!(describe_outcomes(&submitter.submit(vec![earlier]).await.unwrap()), ["committed"]);

    cluster.commit_operations(vec![Operation::new_revoke_signer(generate_id(), 1)]);
    let first_refusal = parking_lot::Mutex::new(Some(first_refusal));
    cluster.set_submit_handler(FIRST_SEQUENCER, move |_, request_id, _| {
        let refusal = first_refusal.lock().take().unwrap_or(Refusal::RevokedSigner);
        vec![ServerMessage::Refused { request_id, refusal }]
    });
    let outcomes = submitter.submit(vec![earlier, create_transfer(5)]).await.unwrap();
    assert!(
        matches!(outcomes[..], [Outcome::Committed(_), Outcome::Pending(PendingCause::RevokedSigner)]),
        "{outcomes:?}"
    );
}
