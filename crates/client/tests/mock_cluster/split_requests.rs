//! Requests that exceed an envelope, and so stay with one sequencer.

use std::time::Duration;

use attestlog_client::engine::{Engine, Event, Now};
use attestlog_client::{SubmitterConfig, get_unix_time_us};
use attestlog_types::epoch::EpochChain;
use attestlog_types::wire::{Availability, ClientRequest};
use attestlog_types::{ENVELOPE_WEIGHT, Operation};

use crate::cluster::*;

const ENVELOPE_OPERATIONS: usize = 100;

/// Returns how many of a token's 300 operations leave within 100 ms, beside another token's `request_sizes`. The
/// first sequencer has credit for one envelope, and the second for all.
fn count_sent_operations(request_sizes: &[usize]) -> usize {
    let (keys, wall_us) = (MockCluster::start().keys, get_unix_time_us());
    let mut now = Now { instant: tokio::time::Instant::now(), wall_us, final_timestamp_us: wall_us };
    let config =
        SubmitterConfig { max_envelope_operations: ENVELOPE_OPERATIONS, ..SubmitterConfig::default() };
    let epochs = EpochChain::new(keys.genesis.clone());
    let mut engine = Engine::new(&epochs, (0, keys.signer_key.clone()), config, vec![0, 1], now);
    for (index, credit) in [(0, (ENVELOPE_WEIGHT + ENVELOPE_OPERATIONS) as u64), (1, u64::MAX)] {
        for event in [Event::Credit(credit), Event::Availability(Availability::Normal)] {
            engine.handle_event(index, event).unwrap();
        }
    }
    let requests = request_sizes.iter().map(|size| (1, *size)).chain([(2, ENVELOPE_OPERATIONS); 3]);
    for (origin, size) in requests {
        engine.submit_operations(
            Vec::from_iter((0..size).map(|_| Operation { origin, ..create_transfer(1) })),
            |_, _| {},
        );
    }
    let mut sent_ids = std::collections::HashSet::new();
    for _ in 0..10 {
        now.instant += Duration::from_millis(10);
        engine.set_time(now);
        engine.run_due_work(false, |_, frame| {
            if let ClientRequest::Submit { envelope, .. } = borsh::from_slice(&frame).unwrap() {
                sent_ids.extend(envelope.get_operations().iter().filter(|it| it.origin == 2).map(|it| it.id));
            }
        });
    }
    sent_ids.len()
}

#[tokio::test]
async fn sequencer_without_credit_delays_no_whole_request() {
    assert_eq!(count_sent_operations(&[ENVELOPE_OPERATIONS; 3]), 3 * ENVELOPE_OPERATIONS);
}

/// A known issue: the backlog serves the tokens strictly in turn, also while the next one waits for its sequencer.
#[tokio::test]
#[should_panic(expected = "another token waited")]
async fn rest_of_a_split_request_delays_no_other_token() {
    assert_eq!(
        count_sent_operations(&[3 * ENVELOPE_OPERATIONS]),
        3 * ENVELOPE_OPERATIONS,
        "another token waited"
    );
}
