//! Nodes that send what no honest node would.

use std::sync::Arc;

use attestlog_consensus::rules::Rank;
use attestlog_consensus::{
    Evidence, EvidenceError, HandoverCertificate, Input, Message, Proposal, Report, StallReason, Timeout,
    TimeoutSet, TimeoutSignature, TipReport,
};
use attestlog_types::testing::{TestCluster, build_unexecuted_block, derive_test_key};
use attestlog_types::{
    Block, BlockBody, Envelope, Hash, NodeIndex, Operation, Phase, Signature, TransferId, Vote,
};

use crate::cluster::{Cluster, MS, SECOND};

/// Returns an idle cluster whose view's sequencer is paused, so that a test can act in its name.
fn start_with_paused_sequencer() -> (Cluster, NodeIndex) {
    let mut cluster = Cluster::start_default(4);
    cluster.run_for(310 * MS);
    let sequencer = cluster.get_sequencer(0);
    cluster.pause_node(sequencer);
    (cluster, sequencer)
}

fn build_valid_block(cluster: &mut Cluster, envelopes: &[Envelope], timestamp_offset_us: u64) -> Arc<Block> {
    let parent = *cluster.final_headers.last().unwrap();
    let body = BlockBody::from_envelopes(envelopes).unwrap();
    let timestamp_us = parent.timestamp_us + 1 + timestamp_offset_us;
    Arc::new(cluster.get_process(0).executor.compute_block(&parent, timestamp_us, body, true).0)
}

fn send_proposal(cluster: &mut Cluster, view: u64, block: &Arc<Block>, to: NodeIndex) {
    let from = cluster.committee.get_view_sequencer(view);
    let key = &cluster.keys.node_keys[usize::from(from)];
    let proposal = Proposal::sign(&cluster.committee, key, view, block.get_height(), block.get_hash());
    cluster.apply_input(
        to,
        Input::Message { from, message: Message::Proposal { proposal, block: Some(block.clone()) } },
    );
}

fn find_evidence(cluster: &Cluster, node: NodeIndex) -> Option<Evidence> {
    cluster.nodes[usize::from(node)].reports.iter().find_map(|report| match report {
        Report::Equivocation { evidence, .. } => Some(Evidence::decode(&evidence.encode()).unwrap()),
        _ => None,
    })
}

fn sign_timeout(cluster: &Cluster, verifier: NodeIndex, view: u64, lock_rank: Rank) -> TimeoutSignature {
    TimeoutSignature::sign(
        &cluster.committee,
        verifier,
        &cluster.keys.node_keys[usize::from(verifier)],
        view,
        lock_rank,
    )
}

#[test]
fn proof_of_equivocation_ends_the_view_and_verifies_offline() {
    let (mut cluster, sequencer) = start_with_paused_sequencer();
    let view = cluster.get_view();
    for offset_us in 0..2 {
        let block = build_valid_block(&mut cluster, &[], offset_us);
        send_proposal(&mut cluster, view, &block, 0);
    }
    cluster.wait_until(10 * MS, |cluster| cluster.get_view() > view);
    let evidence = find_evidence(&cluster, 3).unwrap();
    assert_eq!(evidence.verify(&cluster.committee), Ok(sequencer));
    assert!(evidence.verify(TestCluster::new(&[2; 4], 4, 1).genesis.get_first_committee()).is_err());
    let Evidence::Proposals([first, _]) = evidence else { panic!("unexpected {evidence:?}") };
    assert_eq!(Evidence::Proposals([first; 2]).verify(&cluster.committee), Err(EvidenceError::NoConflict));
}

#[test]
fn rival_blocks_for_different_verifiers_surface_in_the_reports() {
    let (mut cluster, sequencer) = start_with_paused_sequencer();
    let (view, height) = (cluster.get_view(), cluster.get_height() as usize);
    let blocks = [0, 1].map(|offset_us| build_valid_block(&mut cluster, &[], offset_us));
    (0..4)
        .for_each(|verifier| send_proposal(&mut cluster, view, &blocks[usize::from(verifier % 2)], verifier));
    cluster.wait_until(SECOND, |cluster| cluster.get_height() as usize > height);
    assert!(blocks.iter().any(|block| *block.get_header() == cluster.final_headers[height + 1]));
    assert_eq!(find_evidence(&cluster, 0).unwrap().verify(&cluster.committee), Ok(sequencer));
}

#[test]
fn forged_envelope_and_wrong_state_root_get_no_vote() {
    for is_forged in [true, false] {
        let (mut cluster, _) = start_with_paused_sequencer();
        let (view, parent) = (cluster.get_view(), *cluster.final_headers.last().unwrap());
        let operations = vec![Operation::new_transfer(TransferId::new(0, 0), 1, 2, 0)];
        let forged = Envelope::sign(&cluster.genesis, 0, &derive_test_key("other"), operations).unwrap();
        let block = match is_forged {
            true => build_valid_block(&mut cluster, &[forged], 0),
            false => Arc::new(build_unexecuted_block(&parent, parent.timestamp_us + 1, &[])),
        };
        let block_hash = block.get_hash();
        cluster.filter = Box::new(move |_, _, message| {
            assert!(!matches!(message, Message::Vote { vote, .. } if vote.block_hash == block_hash));
            true
        });
        cluster.committee.get_nodes().for_each(|node| send_proposal(&mut cluster, view, &block, node));
        cluster.wait_until(SECOND, |cluster| cluster.get_height() > parent.height);
        assert!(!cluster.nodes[0].reports.is_empty());
    }
}

#[test]
fn invalid_and_conflicting_votes_do_not_block_certificates() {
    let mut cluster = Cluster::start_default(4);
    cluster.run_for(310 * MS);
    cluster.pause_node(0);
    let (sequencer, view, height) = (cluster.get_sequencer(0), cluster.get_view(), cluster.get_height() + 1);
    let proposed_hash = std::rc::Rc::new(std::cell::Cell::new(None));
    let recorded_hash = proposed_hash.clone();
    cluster.filter = Box::new(move |_, _, message| {
        if let Message::Proposal { proposal, .. } = message {
            recorded_hash.set(Some(proposal.block_hash));
        }
        true
    });
    cluster.wait_until(SECOND, |_| proposed_hash.get().is_some());
    let vote = Vote { phase: Phase::Attest, view, height, block_hash: proposed_hash.get().unwrap() };
    let mut votes = vec![(vote, Signature([7; 64]))];
    for block_hash in [Hash([1; 32]), Hash([2; 32])] {
        let rival = Vote { phase: Phase::Commit, block_hash, ..vote };
        votes.push((rival, rival.sign(&cluster.committee, &cluster.keys.node_keys[0])));
    }
    for (vote, signature) in votes {
        cluster
            .apply_input(sequencer, Input::Message { from: 0, message: Message::Vote { vote, signature } });
    }
    cluster.wait_until(10 * MS, |cluster| cluster.get_status(1).final_height == height);
    assert_eq!(find_evidence(&cluster, sequencer).unwrap().verify(&cluster.committee), Ok(0));
}

#[test]
fn timeout_with_an_unproven_lock_is_discarded() {
    let mut cluster = Cluster::start_default(4);
    let view = cluster.get_view();
    cluster.pause_node(0);
    let signature = sign_timeout(&cluster, 0, view, Rank { view, height: u64::MAX });
    let timeout =
        Box::new(Timeout { view, signature, lock: None, handover: None, report: TipReport::default() });
    for sequencer in cluster.committee.get_sequencers() {
        cluster
            .apply_input(sequencer, Input::Message { from: 0, message: Message::Timeout(timeout.clone()) });
    }
    let start_us = cluster.now_us;
    cluster.run_for(3 * SECOND);
    assert!(cluster.get_view() > view && cluster.get_longest_gap_us(start_us) < 30 * MS);
}

#[test]
fn handover_certificate_needs_distinct_signers_and_the_highest_named_lock() {
    let mut cluster = Cluster::start_default(4);
    let view = cluster.get_view();
    let finality = cluster.get_process(0).core.get_highest_finality().cloned().unwrap();
    let rank = Rank { view: finality.vote.view, height: finality.vote.height };
    let higher_rank = Rank { height: rank.height + 1, ..rank };
    let unsigned_lock = cluster.keys.sign_certificate(Vote { height: 900, ..finality.vote }, [1]);
    let cases = [
        (vec![(1, rank), (2, rank)], Some(finality.clone()), false),
        (vec![(1, Rank::default()), (1, rank), (2, rank)], Some(finality.clone()), false),
        (vec![(1, rank), (2, rank), (4, rank)], Some(finality.clone()), false),
        (vec![(1, rank), (2, rank), (3, higher_rank)], Some(finality.clone()), false),
        (vec![(1, rank), (2, rank), (3, rank)], None, false),
        (vec![(1, rank), (2, rank), (3, rank)], Some(unsigned_lock), false),
        (vec![(1, Rank::default()), (2, rank), (3, rank)], Some(finality), true),
    ];
    for (claims, lock, is_valid) in cases {
        let signatures =
            claims.iter().map(|(signer, rank)| sign_timeout(&cluster, *signer, view, *rank)).collect();
        let message =
            Message::Handover(HandoverCertificate { timeouts: TimeoutSet { view, signatures }, lock });
        cluster.apply_input(0, Input::Message { from: 4, message });
        assert_eq!(cluster.get_status(0).view > view, is_valid, "claims {claims:?}");
    }
}

#[test]
fn conflicting_finality_certificates_stop_the_node() {
    let mut cluster = Cluster::start_default(4);
    let (view, height) = (cluster.get_view() + 1, cluster.get_status(0).final_height);
    let vote = Vote { phase: Phase::Commit, view, height, block_hash: Hash::ZERO };
    let message = Message::Certificate(cluster.keys.sign_certificate(vote, 1..4));
    cluster.apply_input(0, Input::Message { from: 4, message });
    cluster.run_for(SECOND);
    let status = cluster.get_status(0);
    assert_eq!(status.stall_reason, Some(StallReason::Fork { height }));
    assert_eq!((status.ready, status.final_height), (false, height));
}

#[test]
fn endless_proposals_retain_a_bounded_number_of_blocks() {
    let (mut cluster, _) = start_with_paused_sequencer();
    let (view, mut parent) = (cluster.get_view(), *cluster.final_headers.last().unwrap());
    parent.height += 1;
    let mut sent_blocks = Vec::new();
    for index in 0..3_000 {
        let block = Arc::new(build_unexecuted_block(&parent, parent.timestamp_us + 1, &[]));
        parent = *block.get_header();
        // One long chain in the current view, then one block in each of many distant views.
        send_proposal(&mut cluster, view + 4 * (index as u64).saturating_sub(2_000), &block, 0);
        cluster.apply_input(0, Input::Message { from: 1, message: Message::Block(block.clone()) });
        sent_blocks.push(Arc::downgrade(&block));
        if index % 100 == 0 {
            assert!(sent_blocks.iter().filter(|block| block.strong_count() > 0).count() <= 128);
        }
    }
    let height = cluster.get_height();
    cluster.wait_until(SECOND, |cluster| cluster.get_status(0).final_height > height);
}

#[test]
fn extreme_numbers_from_peers_cause_no_panic() {
    let mut cluster = Cluster::start_default(4);
    for number in [0, 1, u64::MAX - 1, u64::MAX] {
        let sequencer = cluster.committee.get_view_sequencer(number);
        let proposal = Proposal::sign(
            &cluster.committee,
            &cluster.keys.node_keys[usize::from(sequencer)],
            number,
            number,
            Hash::ZERO,
        );
        let vote = Vote { phase: Phase::Commit, view: number, height: number, block_hash: Hash::ZERO };
        let signature = sign_timeout(&cluster, 0, number, Rank { view: number, height: number });
        let timeouts = TimeoutSet {
            view: number,
            signatures: vec![TimeoutSignature { verifier: u16::MAX, ..signature }],
        };
        let report = TipReport { tips: vec![proposal], failed_hashes: vec![Hash::ZERO], time_us: number };
        let messages = [
            Message::Proposal { proposal, block: None },
            Message::Vote { vote, signature: proposal.signature },
            Message::Certificate(cluster.keys.sign_certificate(vote, [0])),
            Message::TermEnding { view: number },
            Message::EndTerm { view: number, lock: None },
            Message::Timeout(Box::new(Timeout {
                view: number,
                signature,
                lock: None,
                handover: None,
                report: report.clone(),
            })),
            Message::BlockingTimeouts(timeouts.clone()),
            Message::Handover(HandoverCertificate { timeouts, lock: None }),
            Message::TipsRequest { view: number },
            Message::Tips { view: number, report },
            Message::BlockRequest { height: number, block_hash: Hash::ZERO },
            Message::FinalBlocksRequest { from_height: number, max_blocks: u32::MAX },
            Message::BlocksUnavailable { from_height: number, final_height: number },
        ];
        for message in messages {
            assert_eq!(Message::decode(&message.encode()).as_ref(), Ok(&message));
            for (from, to) in [(0, 1), (0, cluster.get_sequencer(0)), (sequencer, 1), (u16::MAX, 1)] {
                cluster.apply_input(to, Input::Message { from, message: message.clone() });
            }
        }
    }
    cluster.run_for(3 * SECOND);
    cluster.wait_until_healthy(SECOND);
}
