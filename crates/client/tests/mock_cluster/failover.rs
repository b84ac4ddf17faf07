//! Submissions while sequencers hand over, crash, pause and lie.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use attestlog_client::{Outcome, PendingCause, SubmitterConfig};
use attestlog_types::testing::build_unexecuted_block;
use attestlog_types::wire::{Refusal, ServerMessage};
use attestlog_types::{Envelope, FinalityProof, NodeIndex, Operation, Phase, ResultCode, Vote};

use crate::chain::Chain;
use crate::cluster::*;
use crate::timers::discount_stalls;

/// Submits a transfer of `amount`. Once the first sequencer has handled it with `handler`, runs `fault`
/// and lets the second sequencer accept. Returns the outcome, having checked it against the log.
async fn submit_across_handover(
    amount: u64,
    handler: impl FnMut(&mut Chain, u64, Envelope) -> Vec<ServerMessage> + Send + 'static,
    fault: impl FnOnce(&MockCluster),
) -> &'static str {
    let cluster = MockCluster::start();
    cluster.set_submit_handler(FIRST_SEQUENCER, handler);
    let (submitter, transfer) = (cluster.start_submitter().await, create_transfer(amount));
    let hand_over = async {
        wait_until(|| cluster.get_submit_count(FIRST_SEQUENCER) > 0).await;
        fault(&cluster);
        cluster.set_accepting(SECOND_SEQUENCER, true);
    };
    let outcomes = tokio::join!(submitter.submit(vec![transfer]), hand_over).0.unwrap();
    let receipt = outcomes[0].get_receipt().expect("a final outcome");
    receipt.to_portable().verify(cluster.keys.genesis.get_first_committee()).unwrap();
    let entries = cluster.lock_chain().list_entries();
    assert_eq!(
        entries.into_iter().find(|logged| logged.entry.operation == transfer),
        Some(receipt.to_logged_entry())
    );
    describe_outcomes(&outcomes)[0]
}

pub fn create_refusal(request_id: u64, refusal: Refusal) -> Vec<ServerMessage> {
    vec![ServerMessage::Refused { request_id, refusal }]
}

#[tokio::test]
async fn paused_sequencer_does_not_block_a_transfer() {
    assert_eq!(submit_across_handover(5, |_, _, _| Vec::new(), |_| {}).await, "committed");
}

#[tokio::test]
async fn sequencer_that_ends_its_term_without_answering_does_not_block_a_transfer() {
    let end_term = |cluster: &MockCluster| cluster.set_accepting(FIRST_SEQUENCER, false);
    assert_eq!(submit_across_handover(5, |_, _, _| Vec::new(), end_term).await, "committed");
}

#[tokio::test]
async fn crash_between_finality_and_receipt_gives_the_first_outcome() {
    let include_silently = |chain: &mut Chain, _, envelope| {
        chain.append_block(&[envelope]);
        Vec::new()
    };
    assert_eq!(
        submit_across_handover(5, include_silently, |cluster| cluster.restart_node(FIRST_SEQUENCER)).await,
        "committed"
    );
}

#[tokio::test]
async fn no_refusal_is_final() {
    for refusal in [
        Refusal::NotSequencer,
        Refusal::ExceedsCredit,
        Refusal::AlreadyLogged,
        Refusal::UnknownSigner,
        Refusal::Quarantined,
    ] {
        let refuse = move |_: &mut Chain, request_id, _| create_refusal(request_id, refusal.clone());
        assert_eq!(submit_across_handover(5, refuse, |_| {}).await, "committed");
    }
}

#[tokio::test]
async fn sequencer_that_refuses_and_includes_is_found_out() {
    let cluster = MockCluster::start();
    cluster.set_submit_handler(FIRST_SEQUENCER, |chain, request_id, envelope| {
        chain.append_block(&[envelope]);
        create_refusal(request_id, Refusal::InvalidSignature)
    });
    let outcomes = cluster.start_submitter().await.submit(vec![create_transfer(5)]).await.unwrap();
    assert_eq!(describe_outcomes(&outcomes), ["committed"]);
}

#[tokio::test]
async fn lasting_refusal_ends_as_pending_with_its_cause() {
    let _timers = discount_stalls();
    let cluster = MockCluster::start();
    for sequencer in [FIRST_SEQUENCER, SECOND_SEQUENCER] {
        cluster.set_submit_handler(sequencer, |_, request_id, _| {
            create_refusal(request_id, Refusal::RevokedSigner)
        });
    }
    let config = SubmitterConfig { timeout: Duration::from_secs(2), ..SubmitterConfig::default() };
    let submitter = cluster.start_submitter_with(config).await;
    let outcomes = submitter.submit(vec![create_transfer(5)]).await.unwrap();
    assert!(
        matches!(outcomes[..], [Outcome::Pending(PendingCause::Refused(Refusal::RevokedSigner))]),
        "{outcomes:?}"
    );
    assert_eq!(submitter.get_in_flight_count(), 0);
}

#[tokio::test]
async fn refusing_sequencer_gets_the_envelope_again_and_a_silent_one_gets_it_once() {
    let cluster = MockCluster::start();
    cluster.set_submit_handler(SECOND_SEQUENCER, |_, _, _| Vec::new());
    let mut refusals = 0..3;
    cluster.set_submit_handler(FIRST_SEQUENCER, move |chain, request_id, envelope| match refusals.next() {
        Some(_) => create_refusal(request_id, Refusal::ExceedsCredit),
        None => chain.include_envelope(request_id, envelope),
    });
    let submitter = cluster.start_submitter().await;
    assert_eq!(describe_outcomes(&submitter.submit(vec![create_transfer(5)]).await.unwrap()), ["committed"]);
    let statistics = submitter.get_statistics();
    assert_eq!((statistics.envelope_count, statistics.refused_count, statistics.resent_count), (1, 3, 4));
    assert_eq!(cluster.get_submit_count(SECOND_SEQUENCER), 1);
}

#[tokio::test]
async fn client_reconnects_to_a_restarted_sequencer() {
    let cluster = MockCluster::start();
    let submitter = cluster.start_submitter().await;
    cluster.restart_node(FIRST_SEQUENCER);
    cluster.set_accepting(FIRST_SEQUENCER, true);
    assert_eq!(describe_outcomes(&submitter.submit(vec![create_transfer(5)]).await.unwrap()), ["committed"]);
}

/// Returns the messages for a block that commits `envelope`, is not in the log, and has votes of `signers`.
fn forge_block(
    chain: &Chain,
    request_id: u64,
    envelope: Envelope,
    phase: Phase,
    signers: &[NodeIndex],
) -> Vec<ServerMessage> {
    let parent = chain.blocks.last().unwrap().get_header();
    let block = build_unexecuted_block(parent, parent.timestamp_us + 1, &[envelope]);
    let vote = Vote { phase, view: 1, height: block.get_height(), block_hash: block.get_hash() };
    let certificate = Some(chain.keys.sign_certificate(vote, signers.iter().copied()));
    let finality = FinalityProof { header: *block.get_header(), descendants: Vec::new(), certificate };
    let (results, proof) = (block.get_results().to_vec(), block.get_entry_tree().prove_range(0..1));
    vec![
        ServerMessage::Finality(finality.into()),
        ServerMessage::Receipt { request_id, first_index: 0, results, effects: Vec::new(), proof },
    ]
}

/// Each forgery claims `committed` for a transfer that the ledger must reject.
#[tokio::test]
async fn forged_receipts_are_not_believed() {
    type Forgery = fn(&mut Chain, u64, Envelope) -> Vec<ServerMessage>;
    let changed_result: Forgery = |chain, request_id, envelope| {
        let mut messages = chain.include_envelope(request_id, envelope);
        let ServerMessage::Receipt { results, .. } = &mut messages[1] else { panic!() };
        results[0] = ResultCode::Committed;
        messages
    };
    let other_transfer: Forgery = |chain, request_id, _| {
        let envelope = chain.keys.sign_envelope(vec![create_transfer(1)]);
        chain.include_envelope(request_id, envelope)
    };
    let no_finality: Forgery = |chain, request_id, envelope| {
        forge_block(chain, request_id, envelope, Phase::Commit, &MINORITY).split_off(1)
    };
    let minority_certificate: Forgery =
        |chain, request_id, envelope| forge_block(chain, request_id, envelope, Phase::Commit, &MINORITY);
    let lock_certificate: Forgery =
        |chain, request_id, envelope| forge_block(chain, request_id, envelope, Phase::Attest, &MAJORITY);
    for forgery in [changed_result, other_transfer, no_finality, minority_certificate, lock_certificate] {
        assert_eq!(submit_across_handover(u64::MAX, forgery, |_| {}).await, "insufficient_funds");
    }
}

#[tokio::test]
async fn group_that_lacks_a_permission_delays_no_other_and_pays_after_the_repair() {
    let (cluster, is_repaired) = (MockCluster::start(), Arc::new(AtomicBool::new(false)));
    for sequencer in [FIRST_SEQUENCER, SECOND_SEQUENCER] {
        let is_repaired = is_repaired.clone();
        cluster.set_submit_handler(sequencer, move |chain, request_id, envelope| {
            let is_affected = Vec::from_iter(envelope.get_operations().iter().map(|it| it.amount == 2));
            match is_affected.contains(&true) && !is_repaired.load(Ordering::Relaxed) {
                true => create_refusal(request_id, Refusal::MissingPermission { is_affected }),
                false => chain.include_envelope(request_id, envelope),
            }
        });
    }
    let submitter = cluster.start_submitter().await;
    let transfers = vec![create_transfer(1), create_transfer(2), create_transfer(3)];
    let count_commits = || Vec::from_iter(transfers.iter().map(|it| cluster.count_commits(it.id)));
    let (outcomes, ()) = tokio::join!(submitter.submit(transfers.clone()), async {
        wait_until(|| count_commits() == [1, 0, 1]).await;
        is_repaired.store(true, Ordering::Relaxed);
    });
    assert_eq!(describe_outcomes(&outcomes.unwrap()), ["committed"; 3]);
    assert_eq!(count_commits(), [1; 3]);
}

#[tokio::test]
async fn envelope_is_not_resent_with_the_operations_of_a_revoked_origin() {
    let cluster = MockCluster::start();
    for sequencer in [FIRST_SEQUENCER, SECOND_SEQUENCER] {
        cluster.set_submit_handler(sequencer, |_, _, _| Vec::new());
    }
    let submitter = cluster.start_submitter().await;
    let [revoked, valid, relayed] = [7, 8, 0].map(|origin| Operation { origin, ..create_transfer(5) });
    let (relay, envelope) = (submitter.with_relay_origin(7), cluster.keys.sign_envelope(vec![relayed]));
    let withdraw = async {
        let (revoked, relayed, ()) =
            tokio::join!(submitter.submit(vec![revoked]), relay.submit_envelope(envelope), async {
                wait_until(|| submitter.get_statistics().operation_count == 3).await;
                submitter.set_revoked_origins([7].into());
                cluster.set_accepting(SECOND_SEQUENCER, true);
            });
        for outcomes in [revoked.unwrap(), relayed.unwrap()] {
            assert!(matches!(outcomes[..], [Outcome::Pending(PendingCause::RevokedToken)]), "{outcomes:?}");
        }
        // The restart makes the submitter resend what it still routes.
        for sequencer in [FIRST_SEQUENCER, SECOND_SEQUENCER] {
            cluster.restart_node(sequencer);
            cluster.set_submit_handler(sequencer, move |chain, request_id, envelope| {
                match envelope.get_operations() == [valid] {
                    true => chain.include_envelope(request_id, envelope),
                    false => Vec::new(),
                }
            });
        }
    };
    let (outcomes, ()) = tokio::join!(submitter.submit(vec![valid]), withdraw);
    assert_eq!(describe_outcomes(&outcomes.unwrap()), ["committed"]);
}
