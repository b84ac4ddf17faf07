//! What arrives from clients and peers.

use std::path::Path;
use std::sync::Arc;

use attestlog_catchup::{SyncMessage, SyncReply, SyncRequest};
use attestlog_consensus::rules::Rank;
use attestlog_consensus::{
    Certificates, Core, CoreConfig, Dissent, Evidence, ExecutionTrace, HandoverCertificate, HandshakeReply,
    Input, Message, Proposal, RotationCause, Time, Timeout, TimeoutSet, TimeoutSignature, TipReport,
};
use attestlog_network::fuzzing::{create_transmission, receive_frames};
use attestlog_replica::{HashedEnvelope, Replica, StreamMessage, StreamPosition};
use attestlog_storage::{MemoryFileSystem, StorageConfig, open_store};
use attestlog_types::record::{DiskCondition, RecoveredState};
use attestlog_types::testing::GENESIS_TIMESTAMP_US;
use attestlog_types::wire::{Answer, ClientRequest, LookupAnswer, Query, QueryReply, ServerMessage};
use attestlog_types::{AbsenceStatement, BlockReceipt, Hash, NodeIndex};
use bytes::Bytes;

use crate::Target;
use crate::fixture::{CLUSTER, LOG, create_envelopes, decode_canonical, encode_value, prove_finality};
use crate::types::{prove_balance, prove_balances};

const VERIFIER: NodeIndex = 1;
const NONCE: [u8; 32] = [1; 32];

pub const CLIENT_WIRE: Target = Target {
    name: "client_wire",
    create_seeds: create_client_frames,
    check_input: |input| {
        let is_request = decode_canonical::<ClientRequest>(input).is_some();
        let message = decode_canonical::<ServerMessage>(input);
        if let Some(ServerMessage::Reply { reply: Ok(reply), .. }) = &message {
            verify_answer(&reply.answer);
        }
        is_request || message.is_some()
    },
};

/// The input is a list of frames. A verifier and a sequencer receive each from both kinds of peer.
pub const CONSENSUS: Target = Target {
    name: "consensus",
    create_seeds: || {
        let frames: Vec<_> = create_consensus_messages().iter().map(Message::encode).collect();
        frames.windows(1).chain(frames.windows(3)).map(|frames| encode_value(&frames)).collect()
    },
    check_input: |input| {
        let frames: Vec<Bytes> = borsh::from_slice(input).unwrap_or_default();
        let decode_frame = |frame: &Bytes| {
            Message::decode(frame).ok().inspect(|message| assert_eq!(message.encode(), frame))
        };
        let messages: Vec<_> = frames.iter().filter_map(decode_frame).collect();
        for node in [0, CLUSTER.committee.get_view_sequencer(2)] {
            deliver_messages(node, &messages);
        }
        !messages.is_empty()
    },
};

pub const STATE_SYNC: Target = Target {
    name: "state_sync",
    create_seeds: || {
        let (header, height) = (LOG.1.get_tip(), LOG.1.get_final_height());
        let head = SyncReply::Head { header: header.into(), certificate: CLUSTER.certify_header(&header) };
        let manifest = SyncReply::Manifest(LOG.1.read_manifest(height).expect("the state is retained"));
        [head, manifest]
            .map(|reply| encode_value(&SyncMessage::Reply(SyncRequest::Manifest { height }, reply)))
            .into()
    },
    check_input: |input| {
        let Ok(message) = SyncMessage::decode(input) else { return false };
        assert_eq!(encode_value(&message), input);
        if let SyncMessage::Reply(_, SyncReply::Manifest(manifest)) = message
            && manifest.matches_header(&LOG.1.get_tip())
        {
            assert_eq!(Ok(manifest), LOG.1.read_manifest(LOG.1.get_final_height()));
        }
        true
    },
};

/// The input is a list of frames. A building sequencer receives each from another one, which then falls silent.
pub const STREAM: Target = Target {
    name: "stream",
    create_seeds: || {
        let batch = Arc::new(create_envelopes(1).map(HashedEnvelope::new).to_vec());
        let encode_update = |first_open_number, end_number, batch| {
            let position = StreamPosition { session: 1, first_open_number, end_number };
            encode_value(&StreamMessage::Update { position, batch })
        };
        let frames = [
            encode_update(0, 1, Some(batch.clone())),
            encode_update(0, 3, Some(batch)),
            encode_update(1, 4, None),
            encode_value(&StreamMessage::Request { session: 0, numbers: vec![0, 2] }),
        ];
        frames.windows(1).chain(frames.windows(3)).map(|frames| encode_value(&frames)).collect()
    },
    check_input: |input| {
        let frames: Vec<Vec<u8>> = borsh::from_slice(input).unwrap_or_default();
        let decode_frame = |frame: &Vec<u8>| {
            StreamMessage::decode(frame).ok().inspect(|message| assert_eq!(encode_value(message), *frame))
        };
        let messages: Vec<_> = frames.iter().filter_map(decode_frame).collect();
        let is_valid = !messages.is_empty();
        if is_valid {
            deliver_stream_messages(messages);
        }
        is_valid
    },
};

/// The input is a list of frames.
pub const DISSEMINATION: Target = Target {
    name: "dissemination",
    create_seeds: || vec![encode_value(&create_transmission(&CLUSTER))],
    check_input: |input| {
        receive_frames(&CLUSTER, &borsh::from_slice::<Vec<Bytes>>(input).unwrap_or_default())
    },
};

fn create_client_frames() -> Vec<Vec<u8>> {
    let [envelope, ..] = create_envelopes(1);
    let ids = vec![envelope.get_operations()[0].id];
    let lookup = LookupAnswer {
        receipts: vec![BlockReceipt::new(&LOG.0[3], vec![0, 1], prove_finality(3))],
        absence: Some(AbsenceStatement::sign(&CLUSTER.committee, 0, &CLUSTER.node_keys[0], ids.clone())),
        unavailable: ids.clone(),
        pruned: ids.clone(),
    };
    let answers = [
        Answer::Status(Box::default()),
        Answer::Account { account: None, proof: prove_balance(1).map(Box::new), terms_proof: None },
        Answer::Accounts { proof: prove_balances(&[1, 2]), finality: None },
        Answer::Lookup(lookup),
        Answer::Finality(prove_finality(2).into()),
    ];
    let encode_reply = |answer| {
        encode_value(&ServerMessage::Reply {
            request_id: 1,
            reply: Ok(QueryReply { height: 4, answer }.into()),
        })
    };
    let requests = [
        ClientRequest::Submit { request_id: 1, backlog: 100.into(), envelope },
        ClientRequest::Query { request_id: 2, min_height: 3, query: Query::Lookup { ids } },
    ];
    requests.iter().map(encode_value).chain(answers.map(encode_reply)).collect()
}

fn verify_answer(answer: &Answer) {
    let genesis = &CLUSTER.genesis;
    let _ = match answer {
        Answer::Account { proof: Some(proof), .. } => proof.check_inclusion().map(drop),
        Answer::Accounts { proof: Some(proof), .. } => {
            proof.clone().check_inclusion(&LOG.1.get_tip()).map(drop)
        }
        Answer::Finality(proof) => proof.verify(genesis.get_first_committee()),
        Answer::Lookup(lookup) => (lookup.receipts.iter().try_for_each(BlockReceipt::check_inclusion))
            .and(lookup.absence.iter().try_for_each(|absence| absence.verify(genesis.get_first_committee()))),
        _ => Ok(()),
    };
}

fn create_consensus_messages() -> Vec<Message> {
    let (genesis, keys, block) = (&CLUSTER.genesis, &CLUSTER.node_keys, &LOG.0[0]);
    let key = &keys[usize::from(VERIFIER)];
    let sign_proposal = |hash| {
        Proposal::sign(
            genesis.get_first_committee(),
            &keys[usize::from(genesis.get_first_committee().get_view_sequencer(1))],
            1,
            1,
            hash,
        )
    };
    let (proposal, certificate) =
        (sign_proposal(block.get_hash()), CLUSTER.certify_header(block.get_header()));
    let sign_timeout = |verifier| {
        TimeoutSignature::sign(
            genesis.get_first_committee(),
            verifier,
            &keys[usize::from(verifier)],
            1,
            Rank::default(),
        )
    };
    let timeouts = TimeoutSet { view: 1, signatures: (1..6).map(sign_timeout).collect() };
    let handover = HandoverCertificate { timeouts: timeouts.clone(), lock: Some(certificate.clone()) };
    let certificates =
        Certificates { handover: Some(handover.clone()), lock: None, finality: Some(certificate.clone()) };
    let trace = ExecutionTrace { roots: genesis.get_header().into(), entry_digests: vec![1, 2] };
    let report = TipReport {
        tips: vec![proposal],
        failed_hashes: vec![block.get_hash()],
        time_us: GENESIS_TIMESTAMP_US,
    };
    let timeout = Timeout {
        view: 1,
        signature: sign_timeout(VERIFIER),
        lock: None,
        handover: None,
        report: report.clone(),
    };
    vec![
        Message::Proposal { proposal, block: Some(block.clone()) },
        Message::Vote {
            vote: certificate.vote,
            signature: certificate.vote.sign(genesis.get_first_committee(), key),
        },
        Message::Dissent(
            Dissent::sign(genesis.get_first_committee(), key, 1, block.get_hash(), trace).into(),
        ),
        Message::Timeout(timeout.into()),
        Message::BlockingTimeouts(timeouts),
        Message::Handover(handover),
        Message::Tips { view: 2, report },
        Message::EndTerm { view: 2, lock: Some(certificate.clone()) },
        Message::HandshakeReply(
            HandshakeReply::sign(genesis.get_first_committee(), key, NONCE, certificates).into(),
        ),
        Message::Heartbeat { view: 3, certified_height: 4, score: Default::default() },
        Message::RotationRequest { view: 1, cause: RotationCause::Slow },
        Message::Idle { view: 1, height: 1 },
        Message::ProbeReply { sent_us: 0 },
        Message::Certificate(CLUSTER.certify_header(&LOG.1.get_tip())),
        Message::FinalBlocks { blocks: vec![block.clone()], proof: prove_finality(0).into() },
        Message::BlocksUnavailable { from_height: 1, final_height: 4 },
        Message::FinalBlocksRequest { from_height: 1, max_blocks: 2 },
        Message::Evidence(Evidence::Proposals([proposal, sign_proposal(Hash::ZERO)]).into()),
    ]
}

fn deliver_messages(node: NodeIndex, messages: &[Message]) {
    let (genesis, key) = (&CLUSTER.genesis, CLUSTER.node_keys[usize::from(node)].clone());
    let recovered = RecoveredState {
        disk: DiskCondition::Intact,
        safety: Default::default(),
        final_header: *genesis.get_header(),
        final_certificate: None,
        unfinalized_blocks: Vec::new(),
    };
    let get_time = |monotonic_us| Time {
        monotonic_us,
        wall_us: GENESIS_TIMESTAMP_US + monotonic_us,
        is_unconfirmed: false,
    };
    let mut core = Core::new(
        CoreConfig { has_history_gate: false, ..CoreConfig::default() },
        attestlog_types::Membership::from_genesis(genesis.clone(), node, key),
        recovered,
        NONCE,
        get_time(0),
    );
    let senders = [VERIFIER, genesis.get_first_committee().get_view_sequencer(1)];
    let inputs = messages
        .iter()
        .flat_map(|message| senders.map(|from| Input::Message { from, message: message.clone() }));
    for (input, index) in senders.map(Input::PeerConnected).into_iter().chain(inputs).zip(0..) {
        core.handle_input(get_time(index * 100_000), input, &mut Vec::new());
    }
}

fn deliver_stream_messages(messages: Vec<StreamMessage>) {
    const STEP_US: u64 = 100_000;
    const SILENCE_US: u64 = 60_000_000;
    let [node, origin] = [1, 2].map(|view| CLUSTER.committee.get_view_sequencer(view));
    let (genesis, key) = (&CLUSTER.genesis, CLUSTER.node_keys[usize::from(node)].clone());
    let disk = Arc::new(MemoryFileSystem::new(0));
    let store = open_store(disk, Path::new("/data"), genesis.clone(), StorageConfig::new_small(0))
        .expect("an empty disk opens");
    let membership = attestlog_types::Membership::from_genesis(genesis.clone(), node, key);
    let replica = Replica::new(membership, store.reader.clone(), &store.recovered);
    replica.set_builders(vec![node, origin], None);
    let mut now_us = 0;
    for message in messages {
        replica.handle_stream_message(origin, message, || {});
        now_us += STEP_US;
        assert!(
            replica.run_intake_step(now_us, None).messages.len() <= 1,
            "a step sends at most one repair request"
        );
    }
    replica.run_intake_step(now_us + SILENCE_US, None);
    assert_eq!(replica.get_untaken_weight(), 0);
}
