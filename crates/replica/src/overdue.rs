//! A standby's sample of the envelopes that it forwarded, in which it looks for one that the leader holds back.

use std::collections::BTreeMap;

use attestlog_consensus::EnvelopeState;
use attestlog_types::{Envelope, Hash, NodeIndex};

use crate::admission::check_envelope;
use crate::{ClientId, Executor, PooledEnvelope};

const MAX_WATCHED_BYTES: usize = 16 << 20;
/// So that one client's forgeries cannot fill the sample. A small envelope counts as `MIN_ENVELOPE_BYTES`.
const MAX_WATCHED_BYTES_PER_CLIENT: usize = 256 << 10;
const MIN_ENVELOPE_BYTES: usize = 4 << 10;
/// Its client has resent an older envelope several times.
const MAX_AGE_US: u64 = 5_000_000;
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
    /// The time of the first search that saw it, and that of the last forwarding or report.
    times_us: Option<(u64, u64)>,
}

/// A refusal does not end the watch, because a censor can refuse too.
#[derive(Default)]
pub(crate) struct Watchlist {
    envelopes: BTreeMap<Hash, WatchedEnvelope>,
    bytes_by_client: BTreeMap<ClientId, usize>,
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
                watched.times_us = None;
            }
        } else if self.byte_count < MAX_WATCHED_BYTES
            && self.bytes_by_client.get(&client).is_none_or(|bytes| *bytes < MAX_WATCHED_BYTES_PER_CLIENT)
        {
            *self.bytes_by_client.entry(client).or_default() += get_cost(&pooled.envelope);
            self.byte_count += get_cost(&pooled.envelope);
            let envelope = pooled.envelope.clone();
            self.envelopes.insert(
                pooled.hash,
                WatchedEnvelope { client, envelope, recipient, was_refused: false, times_us: None },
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

    /// Dates the new envelopes and drops the old ones.
    fn update_times(&mut self, now_us: u64) {
        let expired = self.envelopes.iter_mut().filter_map(|(hash, watched)| {
            (watched.times_us.get_or_insert((now_us, now_us)).0 + MAX_AGE_US <= now_us).then_some(*hash)
        });
        expired.collect::<Vec<_>>().iter().for_each(|hash| self.remove_envelope(hash));
    }

    /// Lists the envelopes that have waited since `max_time_us`, oldest first or, if `selector` is odd, from a point
    /// that the leader cannot predict. Otherwise it could include just the envelope that is reported next.
    fn list_overdue(&self, max_time_us: u64, selector: u64) -> Vec<Hash> {
        let dated = self.envelopes.iter().filter_map(|(hash, watched)| Some((watched.times_us?.1, *hash)));
        let mut overdue: Vec<_> = dated.filter(|(time_us, _)| *time_us <= max_time_us).collect();
        overdue.sort_unstable();
        let offset = (selector % 2) * (selector >> 32) % overdue.len().max(1) as u64;
        overdue.rotate_left(offset as usize);
        overdue.into_iter().map(|(_, hash)| hash).take(MAX_CHECKED_ENVELOPES).collect()
    }
}

impl Executor {
    /// See `ExecutionRequest::FindOverdueEnvelope`.
    pub(crate) fn find_overdue_envelope(
        &self,
        leader: Option<NodeIndex>,
        now_us: u64,
        max_time_us: u64,
        selector: u64,
        quarantined_envelopes: &[Hash],
    ) -> Option<Envelope> {
        let submissions = &self.replica.submissions;
        submissions.lock().watchlist.update_times(now_us);
        let leader = leader?;
        let hashes = submissions.lock().watchlist.list_overdue(max_time_us, selector);
        let mut overdue_envelope = None;
        for hash in hashes {
            let watched = submissions
                .lock()
                .watchlist
                .envelopes
                .get(&hash)
                .map(|it| (it.envelope.clone(), it.recipient));
            let Some((envelope, recipient)) =
                watched.filter(|(_, it)| *it != Some(leader) || overdue_envelope.is_none())
            else {
                continue;
            };
            let state = check_envelope(&self.replica, &envelope);
            let mut submissions = submissions.lock();
            if state == EnvelopeState::Inadmissible || quarantined_envelopes.contains(&hash) {
                submissions.watchlist.remove_envelope(&hash);
            } else if let Some(watched) = submissions.watchlist.envelopes.get_mut(&hash) {
                watched.recipient = Some(leader);
                watched.times_us = watched.times_us.map(|(first_us, _)| (first_us, now_us));
                match recipient == Some(leader) {
                    true => overdue_envelope = Some(envelope),
                    false => {
                        submissions.forward_again(leader, WATCHLIST_CLIENT, PooledEnvelope { hash, envelope })
                    }
                }
            }
        }
        overdue_envelope
    }
}
