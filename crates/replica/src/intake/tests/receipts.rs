//! The answers to envelopes and to their copies.

use attestlog_types::wire::Refusal;

use super::cluster::{Cluster, SEQUENCERS, UNIT_WEIGHT};

#[test]
fn forgery_of_a_client_is_refused_before_it_enters_the_stream() {
    let mut cluster = Cluster::new();
    let (mut client, envelope) = (cluster.connect_client(2, 0), cluster.sign_transfers(1));
    client.submit_envelope(&cluster.forge_envelope(&envelope), 0).unwrap();
    client.submit_envelope(&envelope, 0).unwrap();
    cluster.advance_time(1_000);
    assert_eq!(cluster.get_replica(1).get_untaken_weight(), UNIT_WEIGHT);
    assert_eq!(cluster.commit_block(1000), envelope.get_operations());
    assert_eq!(client.list_answers(&cluster.final_blocks), [(0, Err(Refusal::InvalidSignature)), (1, Ok(1))]);
}

#[test]
fn copy_waits_for_the_envelope_that_the_own_stream_holds() {
    let mut cluster = Cluster::new();
    let (mut clients, envelope) =
        ([0, 1].map(|token| cluster.connect_client(2, token)), cluster.sign_transfers(1));
    for client in &mut clients {
        client.submit_envelope(&envelope, 0).unwrap();
        cluster.advance_time(1_000);
        assert_eq!(cluster.lock_intake(2).get_statistics().stream_weight, UNIT_WEIGHT);
    }
    cluster.commit_block(1000);
    assert!(clients.iter().all(|client| client.list_answers(&cluster.final_blocks) == [(0, Ok(1))]));
}

#[test]
fn copies_in_every_stream_take_one_entry_and_each_get_the_receipt() {
    let mut cluster = Cluster::new();
    let mut clients = SEQUENCERS.map(|node| cluster.connect_client(node, 0));
    let [copied, other] = [(); 2].map(|()| cluster.sign_transfers(1));
    clients.iter_mut().for_each(|client| client.submit_envelope(&copied, 0).unwrap());
    clients[2].submit_envelope(&other, 0).unwrap();
    assert_eq!(cluster.commit_block(2), [copied.get_operations(), other.get_operations()].concat());
    assert!(clients.iter().all(|client| client.list_answers(&cluster.final_blocks)[0] == (0, Ok(1))));
}

#[test]
fn copy_of_an_envelope_in_a_proposed_block_is_not_sent_and_waits_for_finality() {
    let mut cluster = Cluster::new();
    let (mut client, envelope) = (cluster.connect_client(2, 0), cluster.sign_transfers(1));
    cluster.connect_client(1, 0).submit_envelope(&envelope, 0).unwrap();
    cluster.advance_time(1_000);
    let block = cluster.propose_block(1000);
    client.submit_envelope(&envelope, 0).unwrap();
    cluster.review_envelopes();
    assert!(cluster.run_step().is_empty());
    assert_eq!(client.list_answers(&[]), []);
    cluster.finalize_block(&block);
    cluster.run_step();
    assert_eq!(client.list_answers(&[block]), [(0, Ok(1))]);
}

#[test]
fn final_envelope_gets_its_receipt_and_later_a_refusal() {
    let mut cluster = Cluster::new();
    let (mut client, envelope) = (cluster.connect_client(2, 0), cluster.sign_transfers(1));
    cluster.connect_client(1, 0).submit_envelope(&envelope, 0).unwrap();
    cluster.commit_block(1000);
    for _ in 0..2 {
        client.submit_envelope(&envelope, 0).unwrap();
        cluster.review_envelopes();
        cluster.advance_time(3_000_000);
        assert_eq!(cluster.commit_block(1000), []);
    }
    assert_eq!(client.list_answers(&cluster.final_blocks), [(0, Ok(1)), (1, Err(Refusal::AlreadyLogged))]);
}

#[test]
fn envelope_that_is_reviewed_between_its_finality_and_the_next_step_gets_its_receipt() {
    let mut cluster = Cluster::new();
    let (mut client, envelope) = (cluster.connect_client(2, 0), cluster.sign_transfers(1));
    // No envelope is reviewed before the first search.
    cluster.review_envelopes();
    client.submit_envelope(&envelope, 0).unwrap();
    cluster.advance_time(1_000);
    let block = cluster.propose_block(1000);
    cluster.finalize_block(&block);
    cluster.review_new_envelopes();
    cluster.advance_time(1_000);
    assert_eq!(client.list_answers(&cluster.final_blocks), [(0, Ok(1))]);
}
