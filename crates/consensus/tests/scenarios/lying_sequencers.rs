//! Sequencers that try to stall the log. Every certificate holds real votes only.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use attestlog_consensus::rules::Rank;
use attestlog_consensus::{
    HandoverCertificate, Input, Message, Proposal, Timeout, TimeoutSet, TimeoutSignature, TipReport,
};
use attestlog_types::testing::TestCluster;
use attestlog_types::{
    Block, BlockBody, Certificate, Envelope, Hash, Header, NodeIndex, Operation, Phase, Signature,
    TransferId, Vote,
};

use crate::cluster::{Cluster, MS, SECOND, create_rotating_config};

fn send_message(
    cluster: &mut Cluster,
    from: NodeIndex,
    nodes: impl Iterator<Item = NodeIndex>,
    message: Message,
) {
    for to in nodes.filter(|to| *to != from) {
        if cluster.is_running(to) {
            cluster.apply_input(to, Input::Message { from, message: message.clone() });
        }
    }
}

/// Runs while the paused `liar` keeps sending heartbeats.
pub fn run_with_heartbeats(cluster: &mut Cluster, liar: NodeIndex, duration_us: u64) {
    for _ in 0..duration_us.div_ceil(10 * MS) {
        let nodes = cluster.committee.get_nodes();
        send_message(
            cluster,
            liar,
            nodes,
            Message::Heartbeat { view: 0, certified_height: 0, score: Default::default() },
        );
        cluster.run_for(10 * MS);
    }
}

pub fn build_block(
    cluster: &mut Cluster,
    parent: &Header,
    offset_us: u64,
    envelopes: &[Envelope],
) -> Arc<Block> {
    let body = BlockBody::from_envelopes(envelopes).unwrap();
    let timestamp_us = cluster.get_time(0).wall_us.max(parent.timestamp_us + 1) + offset_us;
    Arc::new(cluster.get_process(0).executor.compute_block(parent, timestamp_us, body, true).0)
}

pub fn sign_proposal(cluster: &Cluster, view: u64, height: u64, block_hash: Hash) -> Proposal {
    let key = &cluster.keys.node_keys[usize::from(cluster.committee.get_view_sequencer(view))];
    Proposal::sign(&cluster.committee, key, view, height, block_hash)
}

pub fn propose_block(cluster: &mut Cluster, view: u64, block: Arc<Block>) {
    let proposal = sign_proposal(cluster, view, block.get_height(), block.get_hash());
    let (from, verifiers) = (cluster.committee.get_view_sequencer(view), cluster.committee.get_verifiers());
    send_message(cluster, from, verifiers, Message::Proposal { proposal, block: Some(block) });
}

/// From now on the view's sequencer sends proposals and locks to the nodes below `recipient_count`, and nothing
/// else. Returns the finality certificates that it withholds, by height.
fn withhold_finality(
    cluster: &mut Cluster,
    recipient_count: NodeIndex,
) -> Rc<RefCell<BTreeMap<u64, Certificate>>> {
    let (liar, withheld) = (cluster.get_sequencer(0), Rc::new(RefCell::new(BTreeMap::new())));
    let recorded = withheld.clone();
    cluster.filter = Box::new(move |from, to, message| match message {
        _ if from != liar => true,
        Message::Certificate(certificate) if certificate.vote.phase == Phase::Commit => {
            recorded.borrow_mut().insert(certificate.vote.height, certificate.clone());
            false
        }
        Message::Certificate(_) | Message::Proposal { .. } => to < recipient_count,
        _ => false,
    });
    withheld
}

#[test]
fn standbys_follow_the_verifiers_when_the_leader_sends_them_nothing() {
    let mut cluster = Cluster::start_default(7);
    cluster.run_for(310 * MS);
    cluster.load_interval_us = Some(MS);
    let (liar, successor, view) = (cluster.get_sequencer(0), cluster.get_sequencer(1), cluster.get_view());
    // Two verifiers collude, and serve no sequencer.
    cluster.filter = Box::new(move |from, to, message| match message {
        _ if to < 7 => true,
        Message::Heartbeat { .. } => true,
        Message::FinalBlocks { .. } | Message::Block(_) | Message::Certificates(_) if from < 2 => false,
        _ => from != liar,
    });
    let start_us = cluster.now_us;
    cluster.run_for(1_500 * MS);
    assert!(cluster.get_status(successor).final_height + 120 > cluster.get_height());
    cluster.run_for(SECOND);
    assert_eq!((cluster.get_view(), cluster.get_status(successor).leading), (view + 1, true));
    assert!(cluster.get_longest_gap_us(start_us) < 100 * MS);
}

#[test]
fn standby_that_is_shown_a_distant_certificate_catches_up_instead_of_declining() {
    let mut cluster = Cluster::start_default(4);
    cluster.run_for(310 * MS);
    cluster.load_interval_us = Some(MS);
    let (liar, successor, view) = (cluster.get_sequencer(0), cluster.get_sequencer(1), cluster.get_view());
    cluster.filter = Box::new(move |_, to, _| to < 4 || to == liar);
    cluster.run_for(SECOND);
    cluster.pause_node(liar);
    cluster.run_for(5 * MS);
    cluster.filter = Box::new(|_, _, _| true);
    let (lock, nodes) =
        (cluster.get_process(liar).core.get_highest_finality().cloned(), cluster.committee.get_nodes());
    send_message(&mut cluster, liar, nodes, Message::EndTerm { view, lock });
    let height = cluster.get_height();
    cluster.wait_until(100 * MS, |cluster| cluster.get_height() > height + 3);
    assert_eq!((cluster.get_view(), cluster.get_status(successor).leading), (view + 1, true));
}

/// The liar finalizes 20 blocks that only verifiers hold, shows the certificate to the standbys alone, and answers
/// their range requests with a claim of pruning.
#[test]
fn false_claim_of_pruning_starts_no_state_sync() {
    for (verifier_count, seed) in [(4, 0), (4, 1), (4, 2), (31, 0)] {
        let keys = TestCluster::new(&vec![1; verifier_count], 4, 1);
        let mut cluster = Cluster::start_with(keys, create_rotating_config(), seed);
        cluster.max_delay_us = 1_900;
        cluster.run_for((310 + 10 * seed) * MS);
        let (liar, sequencers) = (cluster.get_sequencer(0), cluster.committee.get_sequencers());
        let withheld = withhold_finality(&mut cluster, sequencers.as_slice()[0]);
        cluster.wait_until(SECOND, |_| withheld.borrow().len() >= 20);
        let certificate = withheld.borrow().values().next_back().cloned().unwrap();
        send_message(&mut cluster, liar, sequencers.clone(), Message::Certificate(certificate));
        for _ in 0..250 {
            cluster.run_for(MS);
            let from_height = cluster.get_status(0).final_height + 1;
            let claim = Message::BlocksUnavailable { from_height, final_height: u64::MAX };
            send_message(&mut cluster, liar, sequencers.clone(), claim);
        }
        assert!(cluster.nodes.iter().all(|node| node.state_syncs.is_empty()), "{verifier_count}, {seed}");
    }
}

#[derive(Default)]
struct Inbox {
    votes: BTreeMap<Vote, BTreeMap<NodeIndex, Signature>>,
    timeouts: BTreeMap<u64, BTreeMap<NodeIndex, TimeoutSignature>>,
}

fn capture_messages(cluster: &mut Cluster, liar: NodeIndex) -> Rc<RefCell<Inbox>> {
    let inbox = Rc::new(RefCell::new(Inbox::default()));
    let recorded = inbox.clone();
    cluster.filter = Box::new(move |from, to, message| {
        let mut inbox = recorded.borrow_mut();
        match message {
            Message::Vote { vote, signature } if to == liar => {
                inbox.votes.entry(*vote).or_default().insert(from, *signature);
            }
            Message::Timeout(timeout) if to == liar => {
                inbox.timeouts.entry(timeout.view).or_default().insert(from, timeout.signature);
            }
            _ => {}
        }
        to != liar
    });
    inbox
}

/// The liar ends `view`, and hands over with `base` until it leads again.
fn skip_to_next_term(cluster: &mut Cluster, inbox: &RefCell<Inbox>, view: u64, base: &Option<Certificate>) {
    let (liar, verifiers) = (cluster.committee.get_view_sequencer(view), cluster.committee.get_verifiers());
    send_message(cluster, liar, verifiers.clone(), Message::EndTerm { view, lock: None });
    for view in view..view + 4 {
        while inbox.borrow().timeouts.get(&view).is_none_or(|timeouts| timeouts.len() < 3) {
            run_with_heartbeats(cluster, liar, 10 * MS);
        }
        let signatures = inbox.borrow().timeouts[&view].values().copied().collect();
        let handover = HandoverCertificate { timeouts: TimeoutSet { view, signatures }, lock: base.clone() };
        send_message(cluster, liar, verifiers.clone(), Message::Handover(handover));
    }
}

/// While the honest sequencers are down, the liar hides one lock, and has so many rivals attested that the
/// locked block leaves every verifier's memory.
#[test]
fn log_resumes_after_a_hidden_lock_and_many_rivals() {
    let mut cluster = Cluster::start_without_mesh(4);
    cluster.load_interval_us = None;
    cluster.run_for(310 * MS);
    let (liar, verifiers) = (cluster.get_sequencer(0), cluster.committee.get_verifiers());
    cluster.pause_node(liar);
    let honest: Vec<_> = cluster.committee.get_sequencers().filter(|node| *node != liar).collect();
    honest.iter().for_each(|node| cluster.kill_node(*node));
    let parent = *cluster.final_headers.last().unwrap();
    let base = cluster.get_process(0).core.get_highest_finality().cloned();
    let inbox = capture_messages(&mut cluster, liar);
    let mut hidden_lock = None;
    for round in 0..=34 {
        let (view, block) = (cluster.get_status(0).view, build_block(&mut cluster, &parent, round, &[]));
        let vote =
            Vote { phase: Phase::Attest, view, height: block.get_height(), block_hash: block.get_hash() };
        propose_block(&mut cluster, view, block);
        run_with_heartbeats(&mut cluster, liar, 10 * MS);
        hidden_lock.get_or_insert(Certificate::new(vote, inbox.borrow().votes[&vote].clone()));
        skip_to_next_term(&mut cluster, &inbox, view, &base);
    }
    let hidden_lock = hidden_lock.unwrap();
    send_message(&mut cluster, liar, verifiers, Message::Certificate(hidden_lock.clone()));
    cluster.kill_node(liar);
    honest.iter().for_each(|node| cluster.start_node(*node));
    cluster.wait_until_healthy(2 * SECOND);
    assert_eq!(cluster.final_headers[parent.height as usize + 1].compute_hash(), hidden_lock.vote.block_hash);
}

/// No node executes more than 64 heights above its finality certificate, so a base that high would stop the log.
#[test]
fn leader_that_forms_only_locks_cannot_raise_the_base_beyond_execution() {
    for has_power_cut in [false, true] {
        let mut cluster = Cluster::start_default(4);
        cluster.load_interval_us = None;
        cluster.run_for(310 * MS);
        let (liar, verifiers) = (cluster.get_sequencer(0), cluster.committee.get_verifiers());
        cluster.pause_node(liar);
        let honest: Vec<_> = cluster.committee.get_sequencers().filter(|node| *node != liar).collect();
        honest.iter().for_each(|node| cluster.kill_node(*node));
        let mut parent = *cluster.final_headers.last().unwrap();
        let (final_height, mut base) = (parent.height, None);
        let inbox = capture_messages(&mut cluster, liar);
        // In each term the liar offers 20 more blocks on its highest lock.
        for _ in 0..5 {
            let view = cluster.get_status(0).view;
            for _ in 0..20 {
                let block = build_block(&mut cluster, &parent, 0, &[]);
                let (header, block_hash) = (*block.get_header(), block.get_hash());
                let vote = Vote { phase: Phase::Attest, view, height: header.height, block_hash };
                propose_block(&mut cluster, view, block);
                run_with_heartbeats(&mut cluster, liar, 10 * MS);
                let Some(signatures) = inbox.borrow().votes.get(&vote).cloned() else { break };
                let lock = Certificate::new(vote, signatures);
                send_message(&mut cluster, liar, verifiers.clone(), Message::Certificate(lock.clone()));
                (parent, base) = (header, Some(lock));
            }
            skip_to_next_term(&mut cluster, &inbox, view, &base);
        }
        assert_eq!((cluster.get_height(), parent.height), (final_height, final_height + 24));

        cluster.kill_node(liar);
        if has_power_cut {
            verifiers.clone().for_each(|node| cluster.kill_node(node));
            verifiers.for_each(|node| cluster.start_node(node));
        }
        honest.iter().for_each(|node| cluster.start_node(*node));
        cluster.wait_until(2 * SECOND, |cluster| cluster.get_height() > parent.height);
        assert_eq!(cluster.final_headers[parent.height as usize], parent);
    }
}

/// The first liar collects finality certificates and shows them to nobody. The second releases one at a time.
#[test]
fn certificates_of_an_earlier_view_do_not_extend_a_view() {
    let mut cluster = Cluster::start_default(4);
    cluster.run_for(310 * MS);
    let (view, first, second) = (cluster.get_view(), cluster.get_sequencer(0), cluster.get_sequencer(1));
    cluster.pause_node(second);
    let withheld = withhold_finality(&mut cluster, NodeIndex::MAX);
    while cluster.get_status(0).view == view {
        run_with_heartbeats(&mut cluster, second, 10 * MS);
    }
    cluster.pause_node(first);
    let (amount, verifiers) = (cluster.get_next_amount(), cluster.committee.get_verifiers());
    cluster.submit_transfer();
    let certificates = withheld.borrow().clone();
    assert!(certificates.len() >= 10);
    for certificate in certificates.into_values() {
        run_with_heartbeats(&mut cluster, second, 300 * MS);
        send_message(&mut cluster, second, verifiers.clone(), Message::Certificate(certificate));
    }
    cluster.wait_until(SECOND, |cluster| cluster.latencies_us.contains_key(&amount));
    assert!(cluster.latencies_us[&amount] < 600 * MS, "{} us", cluster.latencies_us[&amount]);
}

#[test]
fn late_first_finality_does_not_extend_a_term() {
    let mut cluster = Cluster::start_default(4);
    let (liar, view) = (cluster.get_sequencer(1), cluster.get_view() + 1);
    cluster.filter = Box::new(move |_, to, message| to != liar || !matches!(message, Message::Vote { .. }));
    cluster.wait_until(3 * SECOND, |cluster| cluster.get_view() == view);
    let start_us = cluster.now_us;
    cluster.run_for(80 * MS);
    cluster.filter = Box::new(|_, _, _| true);
    cluster.wait_until(3 * SECOND, |cluster| cluster.get_view() > view);
    assert!((2 * SECOND..2_050 * MS).contains(&(cluster.now_us - start_us)));
}

/// Verifier 0 times out of every view at once, and reports `create_tips(view)`.
fn run_with_early_timeouts(
    cluster: &mut Cluster,
    duration_us: u64,
    create_tips: impl Fn(&Cluster, u64) -> Vec<Proposal>,
) {
    cluster.pause_node(0);
    let (end_us, mut view) = (cluster.now_us + duration_us, 0);
    while cluster.now_us < end_us {
        cluster.run_for(10 * MS);
        if std::mem::replace(&mut view, cluster.get_view()) < view {
            let signature = TimeoutSignature::sign(
                &cluster.committee,
                0,
                &cluster.keys.node_keys[0],
                view,
                Rank::default(),
            );
            let report = TipReport { tips: create_tips(cluster, view), ..TipReport::default() };
            let timeout = Timeout { view, signature, lock: None, handover: None, report };
            send_message(cluster, 0, cluster.committee.get_sequencers(), Message::Timeout(Box::new(timeout)));
        }
    }
}

#[test]
fn verifier_that_always_times_out_shortens_few_terms() {
    let mut cluster = Cluster::start_default(4);
    run_with_early_timeouts(&mut cluster, 10 * SECOND, |_, _| Vec::new());
    let view = cluster.get_view();
    run_with_early_timeouts(&mut cluster, 20 * SECOND, |_, _| Vec::new());
    assert!(cluster.get_view() <= view + 14, "{} views", cluster.get_view() - view);
}

#[test]
fn reported_tip_that_does_not_exist_delays_one_handover_at_most() {
    let mut cluster = Cluster::start_default(4);
    cluster.run_for(310 * MS);
    let (liar_view, start_us) = (cluster.get_view(), cluster.now_us);
    run_with_early_timeouts(&mut cluster, 30 * SECOND, |cluster, view| {
        let heights = cluster.get_height() + 200..cluster.get_height() + 203;
        let view = view - (view - liar_view) % 4;
        heights.map(|height| sign_proposal(cluster, view, height, Hash::ZERO)).collect()
    });
    let gaps =
        cluster.finality_times_us.windows(2).filter(|pair| pair[0] > start_us && pair[1] - pair[0] > 50 * MS);
    assert!(gaps.count() <= 1);
}

/// The liar sends 24 valid blocks that take 100 ms each, children first, and ends its term.
#[test]
fn blocks_of_an_ended_view_are_not_executed() {
    const OPERATION_COUNT: u64 = 1_000;
    let mut cluster = Cluster::start_default(4);
    cluster.run_for(310 * MS);
    cluster.execution_us_per_entry = 100 * MS / OPERATION_COUNT;
    let (liar, view, start_us) = (cluster.get_sequencer(0), cluster.get_view(), cluster.now_us);
    cluster.pause_node(liar);
    let operation = Operation::new_transfer(TransferId::new(0, 0), 1, 2, 0);
    let envelopes = [cluster.keys.sign_envelope(vec![operation; OPERATION_COUNT as usize])];
    let (mut parent, mut blocks) = (*cluster.final_headers.last().unwrap(), Vec::new());
    for _ in 0..24 {
        blocks.push(build_block(&mut cluster, &parent, 0, &envelopes));
        parent = *blocks.last().unwrap().get_header();
    }
    blocks.into_iter().rev().for_each(|block| propose_block(&mut cluster, view, block));
    let nodes = cluster.committee.get_nodes();
    send_message(&mut cluster, liar, nodes, Message::EndTerm { view, lock: None });
    cluster.run_for(3 * SECOND);
    assert!(cluster.get_longest_gap_us(start_us) < 350 * MS, "{} us", cluster.get_longest_gap_us(start_us));
}
