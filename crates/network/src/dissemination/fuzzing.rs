//! Lets a fuzzer act as a Byzantine origin, whose manifests have valid signatures and hashes.

use std::time::{Duration, Instant};

use attestlog_types::Hash;
use attestlog_types::testing::TestCluster;
use bytes::Bytes;

use super::message::{Message, hash_shard};
use super::{Action, Disseminator, SessionId, Sites};

const SESSION: SessionId = SessionId(1);

/// Returns the messages that the first sequencer sends for one payload.
pub fn create_transmission(cluster: &TestCluster) -> Vec<Bytes> {
    let (origin, relays) =
        (cluster.committee.get_view_sequencer(0), Vec::from_iter(cluster.committee.get_verifiers()));
    let key = cluster.node_keys[usize::from(origin)].clone();
    let mut sender = Disseminator::new(cluster.committee.clone(), origin, key, SESSION, &Default::default());
    let payload = Bytes::from_iter(0..=255);
    let transmission = sender.send_stripes(&payload, &relays, &Sites::new(), Instant::now());
    // Recovery shards come first, so that the receiver must decode.
    let actions = transmission.recovery_actions.into_iter().chain(transmission.actions);
    actions
        .filter_map(|action| if let Action::Send { message, .. } = action { Some(message) } else { None })
        .collect()
}

/// Passes `frames` from the first sequencer to the first verifier. Returns whether a payload arrived.
pub fn receive_frames(cluster: &TestCluster, frames: &[Bytes]) -> bool {
    let (origin, now, mut actions) = (cluster.committee.get_view_sequencer(0), Instant::now(), Vec::new());
    let mut receiver = Disseminator::new(
        cluster.committee.clone(),
        0,
        cluster.node_keys[0].clone(),
        SESSION,
        &Default::default(),
    );
    receiver.set_session(origin, SESSION);
    let messages: Vec<_> = frames.iter().filter_map(|frame| Message::decode(frame).ok()).collect();
    for (mut message, data) in frames.iter().filter_map(|frame| Message::decode(frame).ok()) {
        if let Message::Shard { signed, .. } = &mut message {
            correct_hashes(&mut signed.manifest.shard_hashes, &messages);
            *signed =
                signed.manifest.clone().sign(&cluster.committee, &cluster.node_keys[usize::from(origin)]);
        }
        let _ = receiver.handle_message(origin, message.encode(&data), now, &mut actions);
    }
    receiver.request_overdue_repairs(now + Duration::from_secs(60), &mut actions);
    let is_delivery = |action: &&Action| match action {
        Action::Decode { shards, .. } => shards.decode_payload().is_ok(),
        action => matches!(action, Action::Deliver { .. }),
    };
    actions.iter().filter(is_delivery).count() > 0
}

fn correct_hashes(hashes: &mut [Hash], messages: &[(Message, Bytes)]) {
    for (message, shard) in messages {
        if let Message::Shard { index, .. } = message
            && let Some(hash) = hashes.get_mut(usize::from(*index))
        {
            *hash = hash_shard(shard);
        }
    }
}
