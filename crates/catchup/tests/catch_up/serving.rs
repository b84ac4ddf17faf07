use attestlog_catchup::{Priority, ServingQueue, SyncReply, SyncRequest, answer_request};
use attestlog_types::NodeIndex;
use attestlog_types::wire::{Query, QueryError};

use crate::cluster::{Cluster, SECOND_US};

/// Offers more distinct requests than the share of `peer` holds.
fn fill_queue<T: Copy + PartialEq>(
    queue: &mut ServingQueue<(u32, T)>,
    peer: NodeIndex,
    priority: Priority,
    value: T,
) {
    let accepted_count =
        (0..20).filter(|number| queue.push_request(peer, priority, (*number, value))).count();
    assert!(accepted_count <= 8);
}

#[test]
fn repeated_request_is_answered_once_while_it_waits() {
    let mut queue = ServingQueue::new(10_000_000);
    let results = [(1, 'a'), (1, 'a'), (2, 'a'), (1, 'b')]
        .map(|(peer, request)| queue.push_request(peer, Priority::Normal, request));
    assert_eq!(results, [true, false, true, true]);
    assert_eq!(queue.pop_request(0), Some((1, 'a')));
    assert!(queue.push_request(1, Priority::Normal, 'a'));
}

#[test]
fn two_saturating_peers_share_the_rate_equally() {
    let (mut queue, mut served_bytes) = (ServingQueue::new(10_000_000), [0; 2]);
    for now_us in (0..10 * SECOND_US).step_by(1_000) {
        fill_queue(&mut queue, 0, Priority::Normal, ());
        fill_queue(&mut queue, 1, Priority::Normal, ());
        while let Some((peer, _)) = queue.pop_request(now_us) {
            queue.record_reply(100_000, now_us);
            served_bytes[usize::from(peer)] += 100_000;
        }
    }
    assert!(served_bytes.iter().all(|bytes| (49_000_000..=51_000_000).contains(bytes)), "{served_bytes:?}");
}

#[test]
fn urgent_requests_overtake_and_exceed_the_rate_by_a_bounded_amount() {
    let mut queue = ServingQueue::new(1_000_000);
    let priorities = [Priority::Background, Priority::Normal, Priority::Urgent, Priority::Urgent];
    for (index, priority) in priorities.into_iter().enumerate() {
        assert!(queue.push_request(1, priority, index));
    }
    queue.record_reply(400_000, 0);
    assert_eq!(queue.pop_request(0), Some((1, 2)));
    queue.record_reply(400_000, 0);
    assert_eq!(queue.pop_request(0), None);
    assert_eq!(queue.pop_request(280_000), Some((1, 3)));
    assert_eq!(queue.get_ready_us(), Some(780_000));
    assert_eq!(queue.pop_request(780_000), Some((1, 1)));
}

#[test]
fn requests_out_of_range_are_refused() {
    let cluster = Cluster::new(0, 30);
    let request_blocks =
        |first_height, last_height| SyncRequest::Blocks { first_height, last_height, is_backfill: false };
    for request in [
        SyncRequest::Manifest { height: 1 },
        SyncRequest::Manifest { height: u64::MAX },
        SyncRequest::Chunk { height: 30, index: u32::MAX },
        request_blocks(0, 0),
        request_blocks(9, 3),
        request_blocks(0, u64::MAX),
    ] {
        assert_eq!(
            answer_request(&cluster.nodes[1].replica, 0, &request, 0),
            SyncReply::Unavailable,
            "{request:?}"
        );
    }
}

#[test]
fn state_of_a_published_block_is_never_reported_as_not_final() {
    let mut cluster = Cluster::new(0, 1);
    let (block, certificate) = cluster.blocks[0].clone();
    cluster.nodes[0].publish_block(&block, &certificate);
    let read_chunk =
        |height| cluster.nodes[0].replica.answer_query(&Query::StateChunk { height, index: 0 }, 0);
    assert!(matches!(read_chunk(1), Err(QueryError::Unavailable(_))));
    assert!(matches!(read_chunk(2), Err(QueryError::NotFound(_))));
}

#[test]
fn saturating_peer_cannot_starve_a_lower_priority() {
    for (priority, expected_bytes) in
        [(Priority::Normal, 45_000_000..55_000_000), (Priority::Background, 9_000_000..13_000_000)]
    {
        let (mut queue, mut served_bytes) = (ServingQueue::new(10_000_000), [0; 2]);
        for now_us in (0..10 * SECOND_US).step_by(1_000) {
            fill_queue(&mut queue, 0, Priority::Urgent, 2_000_000);
            fill_queue(&mut queue, 1, priority, 100_000);
            while let Some((peer, (_, reply_bytes))) = queue.pop_request(now_us) {
                queue.record_reply(reply_bytes, now_us);
                served_bytes[usize::from(peer)] += reply_bytes;
            }
        }
        assert!(expected_bytes.contains(&served_bytes[1]), "{priority:?}: {served_bytes:?}");
    }
}

#[test]
fn each_peer_retains_one_state_whatever_others_request() {
    let mut cluster = Cluster::new(0, 1);
    let replica = cluster.nodes[1].replica.clone();
    for height in 1..=40 {
        replica.answer_query(&Query::StateManifest { height: Some(height) }, 0).unwrap();
        answer_request(&replica, 2, &SyncRequest::Manifest { height }, 0);
        cluster.produce_block();
    }
    answer_request(&replica, 0, &SyncRequest::Manifest { height: 41 }, 0);
    let is_served = |peer, height| {
        matches!(
            answer_request(&replica, peer, &SyncRequest::Chunk { height, index: 0 }, 0),
            SyncReply::Chunk(_)
        )
    };
    assert!(is_served(0, 40), "a delayed request of an earlier attempt");
    (0..20).for_each(|_| cluster.produce_block());
    assert_eq!([is_served(0, 41), is_served(2, 40), is_served(2, 39)], [true, true, false]);
}

#[test]
fn peer_whose_small_replies_take_long_gets_a_quarter_of_the_time() {
    const SLOW_REPLY_US: u64 = 50_000;
    let (mut queue, mut now_us, mut reply_counts) = (ServingQueue::new(10_000_000), 0, [0; 2]);
    while now_us < 100 * SECOND_US {
        fill_queue(&mut queue, 0, Priority::Urgent, (100, SLOW_REPLY_US));
        fill_queue(&mut queue, 1, Priority::Normal, (100_000, 100));
        now_us = now_us.max(queue.get_ready_us().unwrap());
        let (peer, (_, (reply_bytes, duration_us))) = queue.pop_request(now_us).unwrap();
        queue.record_reply(queue.convert_time_to_bytes(duration_us).max(reply_bytes), now_us);
        now_us += duration_us;
        reply_counts[usize::from(peer)] += 1;
    }
    assert!(reply_counts[0] * SLOW_REPLY_US < 26 * SECOND_US && reply_counts[1] > 4_900, "{reply_counts:?}");
}

#[test]
fn full_queues_of_a_hundred_peers_exclude_no_other() {
    let mut queue = ServingQueue::new(10_000_000);
    (0..100).for_each(|peer| fill_queue(&mut queue, peer, Priority::Normal, ()));
    assert!(queue.push_request(100, Priority::Normal, (0, ())));
}

#[test]
fn reply_that_waited_for_a_stalled_disk_delays_no_later_one() {
    let cases = [(100_000, 200_000), (20 * SECOND_US, 20 * SECOND_US)];
    for (duration_us, expected_us) in cases {
        let mut queue = ServingQueue::new(40_000_000);
        // Spends the allowance for bursts.
        queue.record_reply(400_000_000, 0);
        fill_queue(&mut queue, 1, Priority::Normal, ());
        let start_us = queue.get_ready_us().unwrap();
        queue.pop_request(start_us).unwrap();
        queue.record_reply(queue.convert_time_to_bytes(duration_us), start_us);
        assert_eq!(duration_us.max(queue.get_ready_us().unwrap() - start_us), expected_us);
    }
}
