//! A member that sends every peer the costliest frames, as fast as the peer reads them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use attestlog_catchup::{SyncMessage, SyncRequest};
use attestlog_consensus::{Message, Proposal};
use attestlog_driver::PeerFrame;
use attestlog_network::{Lane, PeerNetwork};
use attestlog_replica::{HashedEnvelope, Replica, StreamMessage, StreamPosition};
use attestlog_types::testing::build_unexecuted_block;
use attestlog_types::{
    Block, Certificate, Envelope, FinalityProof, Header, Operation, Permissions, Phase, TransferId, Vote,
};
use bytes::Bytes;
use serde::Deserialize;

use super::get_settings;
use super::sequencer::{SequencerFault, list_logged_envelopes};
use crate::shared::Shared;

/// Frames that name the head, the view or the time are made again at this interval.
const REFRESH_INTERVAL: Duration = Duration::from_millis(200);
const MAX_QUEUED_BYTES: usize = 256 << 10;
/// `Flood::Batches` forges for one second in this many. A leader ignores the stream for 5 s after a forgery, so it
/// examines replays in the rest. A multiple of the rotation of four terms would always hit the same leader.
const FORGERY_PERIOD_SECONDS: u64 = 7;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Flood {
    /// On every lane, the frames of this node's role that take a peer longest to handle.
    Costly,
    /// Empty frames on every lane.
    Empty,
    /// 8 MiB of `AddSigner` operations on the Control lane.
    Oversized,
    /// Selected by `SequencerFault::FloodBatches`.
    #[serde(skip)]
    Batches,
}

pub fn start_flooding(shared: &Arc<Shared>, network: PeerNetwork) {
    let run = move |shared: &Shared| {
        let mut blocks = None;
        loop {
            let settings = get_settings();
            let batches =
                (settings.sequencer == Some(SequencerFault::FloodBatches)).then_some(Flood::Batches);
            let Some(flood) = settings.flood.or(batches) else {
                std::thread::sleep(REFRESH_INTERVAL);
                continue;
            };
            let blocks =
                blocks.get_or_insert_with(|| [1, 64].map(|count| build_costly_block(&shared.replica, count)));
            let (frames, start) = (create_frames(shared, flood, blocks), Instant::now());
            while start.elapsed() < REFRESH_INTERVAL {
                fill_queues(&shared.replica, &network, flood, &frames);
                std::thread::sleep(Duration::from_millis(2));
            }
        }
    };
    shared.spawn_thread("flood", run).expect("a test machine can start a thread");
}

fn fill_queues(replica: &Replica, network: &PeerNetwork, flood: Flood, frames: &[(Lane, Bytes)]) {
    let committee = replica.get_committee();
    let is_recipient =
        |peer: &_| *peer != replica.node && (flood != Flood::Batches || committee.is_sequencer(*peer));
    for peer in committee.get_nodes().filter(is_recipient) {
        for lane in Lane::ALL {
            let lane_frames = frames.iter().filter(|frame| frame.0 == lane);
            let send_frames =
                || lane_frames.clone().filter(|frame| network.send(peer, lane, frame.1.clone())).count();
            while network.get_queued_bytes(peer, lane) < MAX_QUEUED_BYTES && send_frames() > 0 {}
        }
    }
}

/// Returns a block of about 60 kB for each of `envelope_count`.
fn build_costly_block(replica: &Replica, envelope_count: usize) -> Arc<Block> {
    let operation = Operation::new_add_signer(
        TransferId::new(1, 1),
        replica.get_membership().key.get_public_key(),
        Permissions::ALL,
    );
    let envelopes = vec![forge_envelope(replica, vec![operation; 1024]); envelope_count];
    let parent = Header { height: u64::from(u32::MAX), ..*replica.genesis.get_header() };
    Arc::new(build_unexecuted_block(&parent, parent.timestamp_us + 1, &envelopes))
}

fn forge_envelope(replica: &Replica, operations: Vec<Operation>) -> Envelope {
    Envelope::sign(&replica.genesis, 0, &replica.get_membership().key, operations)
        .expect("the operations are valid")
}

fn create_frames(
    shared: &Shared,
    flood: Flood,
    [small_block, large_block]: &[Arc<Block>; 2],
) -> Vec<(Lane, Bytes)> {
    let (replica, committee) = (&shared.replica, &shared.replica.get_committee());
    let (head, time_ms) = (replica.chain.get_head(), shared.read_clocks().wall_us / 1000);
    let proof = Box::new(FinalityProof { header: head, descendants: Vec::new(), certificate: None });
    let final_blocks =
        PeerFrame::Consensus(Message::FinalBlocks { blocks: vec![large_block.clone(); 2], proof });
    match flood {
        Flood::Empty => return Lane::ALL.map(|lane| (lane, Bytes::new())).into(),
        Flood::Oversized => return vec![(Lane::Control, final_blocks.encode())],
        Flood::Batches => return create_batch_frames(replica, time_ms),
        Flood::Costly => {}
    }
    // A certificate of a later view is verified each time. Its signatures are well formed, and wrong.
    let view = shared.status.lock().core.map_or(0, |core| core.view);
    let vote = Vote {
        phase: Phase::Commit,
        view: view + 100,
        height: head.height + 1,
        block_hash: head.parent_hash,
    };
    let signature = vote.sign(committee, &replica.get_membership().key);
    let certificate = Certificate::new(vote, committee.get_verifiers().map(|verifier| (verifier, signature)));
    let mut messages = vec![
        Message::Certificate(certificate),
        Message::HandshakeRequest { nonce: [0; 32] },
        Message::BlockRequest { height: head.height, block_hash: head.compute_hash() },
        Message::FinalBlocksRequest { from_height: 1, max_blocks: 16 },
        Message::Block(large_block.clone()),
    ];
    let request = SyncRequest::Blocks { first_height: 1, last_height: head.height, is_backfill: false };
    let mut frames = vec![final_blocks, PeerFrame::Sync(SyncMessage::Request(request))];
    if committee.is_sequencer(replica.node) {
        messages.extend([small_block, large_block].map(|block| Message::Proposal {
            proposal: Proposal::sign(
                committee,
                &replica.get_membership().key,
                view,
                block.get_height(),
                block.get_hash(),
            ),
            block: Some(block.clone()),
        }));
        frames.push(create_update(time_ms, forge_batch(replica, time_ms)));
    }
    frames.extend(messages.into_iter().map(PeerFrame::Consensus));
    frames.iter().map(|frame| (frame.select_lane(), frame.encode())).collect()
}

fn create_batch_frames(replica: &Replica, time_ms: u64) -> Vec<(Lane, Bytes)> {
    let mut envelopes = Vec::from(list_logged_envelopes());
    if (time_ms / 1000).is_multiple_of(FORGERY_PERIOD_SECONDS) || envelopes.is_empty() {
        envelopes = forge_batch(replica, time_ms);
    } else {
        tracing::warn!("replayed a batch of {} logged envelopes", envelopes.len());
    }
    // The sessions alternate, so that the recipient drops no frame as a duplicate.
    let frames = [0, 1].map(|session| create_update(session, envelopes.clone()));
    frames.map(|frame| (frame.select_lane(), frame.encode())).into()
}

fn create_update(session: u64, envelopes: Vec<Envelope>) -> PeerFrame {
    let position = StreamPosition { session, first_open_number: 0, end_number: 1 };
    let batch = Some(Arc::new(envelopes.into_iter().map(HashedEnvelope::new).collect()));
    PeerFrame::Stream(StreamMessage::Update { position, batch })
}

fn forge_batch(replica: &Replica, time_ms: u64) -> Vec<Envelope> {
    let forge_transfer = |_| {
        let transfer = Operation::new_transfer(TransferId::new(time_ms, rand::random()), 1, 2, 1);
        forge_envelope(replica, vec![transfer])
    };
    (0..1024).map(forge_transfer).collect()
}
