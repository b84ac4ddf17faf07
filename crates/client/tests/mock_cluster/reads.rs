//! Reads while every node that may be faulty lies, lags or is silent.

use std::time::Duration;

use attestlog_client::{LookupResult, NodeError, ReadError, Reader, Submitter, SubmitterConfig};
use attestlog_types::state::StateChunk;
use attestlog_types::wire::{Answer, BlockSelector, Query, QueryError, QueryReply};
use attestlog_types::{AccountMultiproof, FinalityProof};

use crate::chain::Chain;
use crate::cluster::*;

/// Starts a cluster whose block 2 moves 5 from account 1 to account 2.
fn start_with_payment() -> MockCluster {
    let cluster = MockCluster::start();
    cluster.commit_operations(vec![create_transfer(5)]);
    cluster
}

async fn assert_balance(reader: &Reader, expected: i128) {
    for _ in 0..ROTATION_LENGTH {
        let read = reader.read_account(1).await.unwrap();
        let proof = read.build_proof().expect("account 1 exists");
        assert_eq!(
            proof
                .verify(reader.get_genesis().get_first_committee())
                .map(|account| (account.id, account.balance)),
            Ok((1, expected))
        );
    }
}

#[tokio::test]
async fn false_balances_are_not_believed() {
    type Lie = fn(&Chain, &mut Option<AccountMultiproof>, &mut Option<Box<FinalityProof>>);
    let lies: [Lie; 6] = [
        |_, proof, _| proof.as_mut().unwrap().leaves[0][0].balance += 1,
        |_, proof, _| *proof = None,
        |chain, proof, _| *proof = chain.prove_accounts(&[2], 2),
        |chain, proof, _| *proof = chain.prove_accounts(&[1], 1),
        |_, _, finality| *finality = None,
        |chain, proof, finality| {
            let mut forged = chain.prove_finality(2);
            forged.header.state_root = chain.prove_finality(1).header.state_root;
            (*proof, *finality) = (chain.prove_accounts(&[1], 1), Some(forged));
        },
    ];
    for lie in lies {
        let cluster = start_with_payment();
        cluster.tamper_with_replies(move |chain, _, reply| {
            if let Answer::Accounts { proof, finality } = &mut reply.answer {
                lie(chain, proof, finality);
            }
        });
        assert_balance(&cluster.create_reader(), 999_995).await;
    }
}

#[tokio::test]
async fn unknown_account_is_reported_at_a_height_that_an_honest_node_reached() {
    let cluster = start_with_payment();
    cluster.tamper_with_replies(|_, _, reply| reply.height = u64::MAX);
    let reader = cluster.create_reader();
    for _ in 0..ROTATION_LENGTH {
        let read = reader.read_account(99).await.unwrap();
        assert_eq!((read.get_account(), read.height, reader.get_floor_height()), (None, 2, 2));
    }
}

#[tokio::test]
async fn silent_nodes_do_not_block_reads() {
    let cluster = start_with_payment();
    cluster.set_query_handler(cluster.iter_untrusted_nodes(), |_, _, _| None);
    assert_balance(&cluster.create_reader(), 999_995).await;
}

#[tokio::test]
async fn reads_never_fall_below_a_receipt() {
    let cluster = start_with_payment();
    cluster.set_query_handler(cluster.iter_untrusted_nodes(), |chain, node, query| {
        Some(chain.answer_query_at(node, 2, query))
    });
    let reader = cluster.create_reader();
    let submitter =
        Submitter::start(&reader, cluster.keys.signer_key.clone(), SubmitterConfig::default()).await.unwrap();
    submitter.submit(vec![create_transfer(10)]).await.unwrap();
    assert_balance(&reader, 999_985).await;
    let error = reader.with_pinned_node(MINORITY[0]).read_account(1).await.unwrap_err();
    assert_eq!(error.to_string(), "verifier-0: invalid reply: height 2 is below min_height 3");
}

#[tokio::test]
async fn new_reader_looks_past_nodes_that_serve_an_old_state() {
    let cluster = start_with_payment();
    cluster.set_query_handler(cluster.iter_untrusted_nodes(), |chain, node, query| {
        Some(chain.answer_query_at(node, 1, query))
    });
    for _ in 0..ROTATION_LENGTH {
        assert_eq!(cluster.create_reader().read_account(1).await.unwrap().height, 2);
    }
}

#[tokio::test]
async fn lookup_ignores_duplicate_entries_and_borrowed_absence_statements() {
    let cluster = MockCluster::start();
    let transfer = create_transfer(5);
    cluster.commit_operations(vec![transfer, transfer]);
    let unsent = create_transfer(5);
    cluster.tamper_with_replies(move |chain, node, reply| {
        if let Answer::Lookup(answer) = &mut reply.answer {
            answer.receipts = vec![chain.prove_entry(1).into()];
            let speaker = if node == MINORITY[0] { node } else { MINORITY[0] };
            answer.absence = Some(chain.sign_absence(speaker, vec![transfer.id, unsent.id]));
        }
    });
    let reader = cluster.create_reader();
    for _ in 0..ROTATION_LENGTH {
        let results = reader.lookup_ids(&[transfer.id, unsent.id]).await.unwrap();
        let is_expected = matches!(&results[..], [LookupResult::Found(receipt), LookupResult::Pending] if receipt.get_position() == 0);
        assert!(is_expected, "{results:?}");
    }
}

#[tokio::test]
async fn selected_blocks_are_checked_against_their_headers() {
    let cluster = start_with_payment();
    (0..2).for_each(|_| cluster.commit_operations(vec![create_transfer(5)]));
    let time_us = cluster.lock_chain().blocks[2].get_header().timestamp_us;
    type Lie = fn(&Chain) -> Result<QueryReply, QueryError>;
    let lies: [Lie; 2] = [
        |chain| Ok(QueryReply { height: 4, answer: Answer::Finality(chain.prove_finality(2)) }),
        |_| Err(QueryError::NotFound("hidden".into())),
    ];
    for lie in lies {
        cluster.set_query_handler(cluster.iter_untrusted_nodes(), move |chain, _, _| Some(lie(chain)));
        for selector in [BlockSelector::TimeUs(time_us), BlockSelector::Height(3), BlockSelector::Position(1)]
        {
            let reader = cluster.create_reader();
            for _ in 0..ROTATION_LENGTH {
                assert_eq!(reader.read_finality(selector).await.unwrap().header.height, 3, "{selector:?}");
            }
        }
        let result = cluster.create_reader().read_finality(BlockSelector::Height(5)).await;
        assert!(matches!(result, Err(ReadError::NotFound(_))), "{result:?}");
    }
}

#[tokio::test]
async fn block_stream_has_no_gaps_whatever_nodes_serve() {
    let lies: [fn(&mut Answer); 3] = [
        |answer| {
            if let Answer::Blocks { blocks, .. } = answer {
                blocks.drain(..blocks.len().min(1));
            }
        },
        |answer| {
            if let Answer::Blocks { blocks, .. } = answer {
                blocks.iter_mut().for_each(|bytes| *bytes = [&bytes[..], &[0]].concat().into());
            }
        },
        |answer| *answer = Answer::Blocks { blocks: Vec::new(), finality: None },
    ];
    for lie in lies {
        let cluster = start_with_payment();
        let reader = cluster.create_reader();
        let mut stream = reader.stream_blocks(0);
        let mut hashes = Vec::new();
        for round in 0..ROTATION_LENGTH {
            // The node that the stream is using starts to lie, or loses its connection.
            if round == 1 {
                cluster.tamper_with_replies(move |_, _, reply| lie(&mut reply.answer));
            }
            cluster.restart_node(MAJORITY[round % 2]);
            (0..3).for_each(|_| cluster.commit_operations(vec![create_transfer(1)]));
            while stream.get_next_height() <= cluster.lock_chain().get_height() {
                hashes.extend(stream.read_batch().await.unwrap().blocks.iter().map(|block| block.get_hash()));
            }
        }
        assert_eq!(
            hashes,
            cluster.lock_chain().blocks.iter().map(|block| block.get_hash()).collect::<Vec<_>>()
        );
        let result = reader.with_pinned_node(MINORITY[0]).read_blocks(1, 1 << 20, Duration::ZERO).await;
        assert!(
            matches!(result, Err(ReadError::Node { error: NodeError::InvalidReply(_), .. })),
            "{result:?}"
        );
    }
}

#[tokio::test]
async fn state_chunks_are_checked_against_the_state_root() {
    let cluster = start_with_payment();
    cluster.tamper_with_replies(|_, node, reply| match &mut reply.answer {
        Answer::StateManifest { manifest, .. } if node == MINORITY[0] => manifest.signers.clear(),
        Answer::StateChunk(bytes) => {
            let mut chunk = StateChunk::decode(bytes).unwrap();
            chunk.cells[0].0[0] ^= 1;
            *bytes = chunk.encode();
        }
        _ => {}
    });
    let reader = cluster.create_reader();
    for _ in 0..ROTATION_LENGTH {
        let state = reader.read_manifest(Some(2)).await.unwrap();
        assert_eq!(state.manifest.signers.len(), 1);
        assert_eq!(reader.read_chunk(&state, 0).await.unwrap().get_accounts()[0].balance, 999_995);
    }
}

#[tokio::test]
async fn account_history_of_one_observer_is_checked_against_receipts() {
    let cluster = start_with_payment();
    let reader = cluster.create_reader().with_pinned_node(OBSERVER);
    let page = reader.read_account_history(2, 0..u64::MAX, 0, 10).await.unwrap();
    assert_eq!(page.entries, cluster.lock_chain().list_entries());
    cluster.tamper_with_replies(|_, node, reply| {
        if let (OBSERVER, Answer::AccountHistory { entries, .. }) = (node, &mut reply.answer) {
            entries[0].entry.operation.amount += 1;
        }
    });
    let error = reader.read_account_history(2, 0..u64::MAX, 0, 10).await.unwrap_err();
    assert!(matches!(error, ReadError::Node { error: NodeError::InvalidReply(_), .. }), "{error}");
}

#[tokio::test]
async fn wrong_token_is_named_in_the_error() {
    let cluster = MockCluster::start();
    let reader = Reader::new(cluster.keys.genesis.clone(), &cluster.addresses, "wrong").unwrap();
    let message = reader.read_account(1).await.unwrap_err().to_string();
    assert!(message.contains("the token is unknown or revoked"), "{message}");
}

#[tokio::test]
async fn minority_cannot_make_a_committed_id_pending() {
    let cluster = MockCluster::start();
    let transfer = create_transfer(5);
    cluster.commit_operations(vec![transfer]);
    cluster.tamper_with_replies(|_, _, reply| reply.answer = Answer::Lookup(Default::default()));
    cluster.set_query_handler(MAJORITY, |_, _, _| Some(Err(QueryError::NotReady)));
    let result = cluster.create_reader().with_min_height(0).lookup_id(transfer.id).await.unwrap();
    assert!(matches!(result, LookupResult::Unconfirmed), "{result:?}");
}

/// `MAJORITY` is honest afterwards. Each reader begins at a random node.
async fn create_reader_with_demoted_majority(cluster: &MockCluster) -> Reader {
    let reader = cluster.create_reader();
    cluster.set_query_handler(MAJORITY, |chain, node, query| match query {
        Query::Blocks { .. } => Some(chain.answer_query(node, &Query::CommitHeight)),
        _ => Some(chain.answer_query(node, query)),
    });
    for node in MAJORITY {
        reader.with_pinned_node(node).read_blocks(1, 1 << 20, Duration::ZERO).await.unwrap_err();
    }
    cluster.set_query_handler(MAJORITY, |chain, node, query| Some(chain.answer_query(node, query)));
    reader
}

#[tokio::test]
async fn block_stream_reaches_demoted_honest_nodes_past_liars_with_invalid_bodies() {
    let cluster = start_with_payment();
    cluster.tamper_with_replies(|_, _, reply| {
        if let Answer::Blocks { blocks, .. } = &mut reply.answer {
            blocks.iter_mut().for_each(|bytes| *bytes = [&bytes[..], &[0]].concat().into());
        }
    });
    for _ in 0..4 * ROTATION_LENGTH {
        let mut stream = create_reader_with_demoted_majority(&cluster).await.stream_blocks(1);
        assert_eq!(stream.read_batch().await.unwrap().blocks[0].get_height(), 1);
    }
}

#[tokio::test]
async fn time_selector_reaches_demoted_honest_nodes_past_liars_with_an_earlier_block() {
    let cluster = start_with_payment();
    (0..2).for_each(|_| cluster.commit_operations(vec![create_transfer(5)]));
    let selector = BlockSelector::TimeUs(cluster.lock_chain().blocks[2].get_header().timestamp_us);
    cluster.set_query_handler(cluster.iter_untrusted_nodes(), move |chain, node, query| {
        let lie = Query::Finality(BlockSelector::Height(2));
        Some(chain.answer_query(node, if *query == Query::Finality(selector) { &lie } else { query }))
    });
    for _ in 0..4 * ROTATION_LENGTH {
        let reader = create_reader_with_demoted_majority(&cluster).await;
        assert_eq!(reader.read_finality(selector).await.unwrap().header.height, 3);
    }
}
