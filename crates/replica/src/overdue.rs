//! A standby's sample of the envelopes that it forwarded, in which it looks for one that the leader holds back.

use std::collections::HashMap;

use attestlog_consensus::{EnvelopeState, OverdueEnvelope, OverdueSearch};
use attestlog_types::{Envelope, Hash, NodeIndex};

use crate::admission::check_envelope;
use crate::{ClientId, Executor, PooledEnvelope};

const MAX_WATCHED_BYTES: usize = 16 << 20;
/// So that one client's forgeries cannot fill the sample. A small envelope counts as `MIN_ENVELOPE_BYTES`.
const MAX_WATCHED_BYTES_PER_CLIENT: usize = 256 << 10;
const MIN_ENVELOPE_BYTES: usize = 4 << 10;
/// Bounds the signature checks of one search.
const MAX_CHECKED_ENVELOPES: usize = 32;

/// Second copies have a queue of their own at the leader, because their client may have filled its share.
const WATCHLIST_CLIENT: ClientId = ClientId::MAX;

struct WatchedEnvelope {
    client: ClientId,
    envelope: Envelope,
    /// `None` if it could not be forwarded.
    recipient: Option<NodeIndex>,
    was_refused: bool,
    is_forwarded_anew: bool,
    /// The time of the first search that saw it, and that of the last forwarding or report.
    times_us: Option<(u64, u64)>,
}

/// A refusal does not end the watch, because a censor can refuse too.
#[derive(Default)]
pub(crate) struct Watchlist {
    envelopes: HashMap<Hash, WatchedEnvelope>,
    bytes_by_client: HashMap<ClientId, usize>,
    byte_count: usize,
}

fn get_cost(envelope: &Envelope) -> usize {
    envelope.as_bytes().len().max(MIN_ENVELOPE_BYTES)
}

impl Watchlist {
    pub fn is_empty(&self) -> bool {
        self.envelopes.is_empty()
    }

    pub fn watch_envelope(
        &mut self,
        client: ClientId,
        pooled: &PooledEnvelope,
        recipient: Option<NodeIndex>,
    ) {
        if let Some(watched) = self.envelopes.get_mut(&pooled.hash) {
            if recipient.is_some() && std::mem::replace(&mut watched.recipient, recipient) != recipient {
                // The next search dates it again, and the new recipient gets the whole timeout.
                watched.is_forwarded_anew = true;
            }
        } else if self.byte_count < MAX_WATCHED_BYTES
            && self.bytes_by_client.get(&client).is_none_or(|bytes| *bytes < MAX_WATCHED_BYTES_PER_CLIENT)
        {
            *self.bytes_by_client.entry(client).or_default() += get_cost(&pooled.envelope);
            self.byte_count += get_cost(&pooled.envelope);
            let envelope = pooled.envelope.clone();
            self.envelopes.insert(
                pooled.hash,
                WatchedEnvelope {
                    client,
                    envelope,
                    recipient,
                    was_refused: false,
                    is_forwarded_anew: false,
                    times_us: None,
                },
            );
        }
    }

    /// An honest leader refuses an envelope that arrives too early or while its pool is full, and a client need not
    /// send it again. So the leader gets a second copy before it is blamed.
    pub fn record_refusal(&mut self, hash: &Hash, sequencer: NodeIndex) {
        if let Some(watched) = self.envelopes.get_mut(hash).filter(|it| it.recipient == Some(sequencer))
            && !std::mem::replace(&mut watched.was_refused, true)
        {
            watched.recipient = None;
        }
    }

    pub fn remove_envelope(&mut self, hash: &Hash) {
        let Some(WatchedEnvelope { client, envelope, .. }) = self.envelopes.remove(hash) else { return };
        self.byte_count -= get_cost(&envelope);
        let client_bytes = self.bytes_by_client.entry(client).or_default();
        *client_bytes -= get_cost(&envelope);
        if *client_bytes == 0 {
            self.bytes_by_client.remove(&client);
        }
    }

    /// Dates the new envelopes, and lists the late ones. If `selector` is even, the starved ones come first, the
    /// longest unreported before the others. Otherwise the list starts at a point that the leader cannot predict, so that it cannot
    /// include just the envelope that is reported next.
    fn list_late_envelopes(&mut self, search: &OverdueSearch) -> Vec<Hash> {
        let mut late = Vec::new();
        for (hash, watched) in &mut self.envelopes {
            let (_, last_us) = watched.times_us.get_or_insert((search.now_us, search.now_us));
            if std::mem::take(&mut watched.is_forwarded_anew) {
                *last_us = search.now_us;
            }
            let last_us = *last_us;
            let is_starved = watched.is_starved(search);
            late.extend((is_starved || watched.is_overdue(search)).then_some((!is_starved, last_us, *hash)));
        }
        late.sort_unstable();
        let offset = (search.selector % 2) * (search.selector >> 32) % late.len().max(1) as u64;
        late.rotate_left(offset as usize);
        late.into_iter().map(|(.., hash)| hash).take(MAX_CHECKED_ENVELOPES).collect()
    }
}

impl WatchedEnvelope {
    fn is_starved(&self, search: &OverdueSearch) -> bool {
        self.times_us.zip(search.starved_time_us).is_some_and(|((first_us, _), max_us)| first_us <= max_us)
            && self
                .envelope
                .get_operations()
                .iter()
                .all(|it| it.id.get_time_ms() <= search.starved_id_time_ms)
    }

    fn is_overdue(&self, search: &OverdueSearch) -> bool {
        self.times_us.zip(search.overdue_time_us).is_some_and(|((_, last_us), max_us)| last_us <= max_us)
    }
}

impl Executor {
    pub(crate) fn find_overdue_envelope(&self, search: &OverdueSearch) -> Option<OverdueEnvelope> {
        let (submissions, leader) = (&self.replica.submissions, Some(search.leader));
        let hashes = submissions.lock().watchlist.list_late_envelopes(search);
        let mut found = None;
        for hash in hashes {
            let is_needed = |watched: &&WatchedEnvelope| found.is_none() || watched.recipient != leader;
            let envelope = submissions
                .lock()
                .watchlist
                .envelopes
                .get(&hash)
                .filter(is_needed)
                .map(|it| it.envelope.clone());
            let Some(envelope) = envelope else { continue };
            let state = check_envelope(&self.replica, &envelope, search.min_timestamp_us);
            let mut submissions = submissions.lock();
            if state == EnvelopeState::Inadmissible || search.quarantined_envelopes.contains(&hash) {
                submissions.watchlist.remove_envelope(&hash);
            }
            let Some(watched) = submissions.watchlist.envelopes.get_mut(&hash) else { continue };
            let is_at_leader = std::mem::replace(&mut watched.recipient, leader) == leader;
            let blames_leader = is_at_leader && watched.is_overdue(search);
            if found.is_none() && (blames_leader || watched.is_starved(search)) {
                found = Some(OverdueEnvelope { envelope: envelope.clone(), blames_leader });
            }
            watched.times_us = watched.times_us.map(|(first_us, _)| (first_us, search.now_us));
            if !is_at_leader {
                submissions.forward_again(search.leader, WATCHLIST_CLIENT, PooledEnvelope::new(envelope));
            }
        }
        found
    }
}
