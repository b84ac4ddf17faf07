//! A sequencer's client connections, and how much each may have in flight.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;

use attestlog_types::wire::{Availability, ClientBacklog, Refusal, ServerMessage, encode_frame};
use bytes::Bytes;

use super::Request;
use super::limits::IntakeLimits;

/// Identifies one client connection.
pub type ClientId = u64;
/// Is equal for the connections of one API token.
pub type TokenId = u64;

/// A credit grows by at most this factor in a round trip. The first of many clients in a burst would otherwise get all.
const MAX_GROWTH_FACTOR: usize = 4;
/// A grant of this weight fills packets well enough, whatever the connection has in flight.
const SUFFICIENT_GRANT: usize = 1024;
/// The levels are computed again after one request or answer for this many active connections, so that the work for an
/// envelope does not grow with their number.
const CONNECTIONS_PER_CHANGE: usize = 16;

/// The sending half of a client connection. It must not block.
pub trait ClientSink: Send + Sync {
    /// Queues `frames` together, so that they leave in one write.
    fn send_frames(&self, frames: Vec<Bytes>);

    /// Called for an envelope that only a faulty client sends.
    fn record_invalid_envelope(&self) {}
}

struct Connection {
    sink: Arc<dyn ClientSink>,
    token: TokenId,
    /// Of all its submissions so far, and the limit on that.
    received_weight: u64,
    credit: u64,
    unanswered_weight: usize,
    /// What the client last said to be waiting for credit.
    backlog_weight: usize,
    /// Of its unanswered requests with `is_backlogged`.
    backlogged_count: usize,
    /// What the client was last told.
    availability: Availability,
}

#[derive(Default)]
struct Token {
    connection_count: usize,
    /// Includes that of closed connections, so that reconnecting earns no credit.
    unanswered_weight: usize,
}

/// The most that one connection may have unanswered.
#[derive(Default)]
struct Levels {
    total_credit: usize,
    /// For the tokens that had any demand, and for the others.
    by_token: BTreeMap<TokenId, usize>,
    default: usize,
    /// The requests and answers since they were computed.
    change_count: usize,
}

impl Levels {
    fn get_level(&self, token: TokenId) -> usize {
        self.by_token.get(&token).copied().unwrap_or(self.default)
    }
}

pub(super) struct Credits {
    limits: IntakeLimits,
    connections: BTreeMap<ClientId, Connection>,
    /// Includes every connection with unanswered weight or a backlog.
    active_clients: BTreeSet<ClientId>,
    tokens: BTreeMap<TokenId, Token>,
    levels: Levels,
    next_client_id: ClientId,
    availability: Availability,
}

/// Returns the highest level for which the `demands`, each capped at it, fit into `total`. If all fit, it is what the
/// largest could have.
fn compute_fair_level(mut demands: Vec<usize>, total: usize) -> usize {
    demands.sort_unstable();
    let (mut remaining, mut level) = (total, total);
    for (index, demand) in demands.iter().enumerate() {
        level = remaining / (demands.len() - index);
        if *demand >= level {
            break;
        }
        remaining -= demand;
    }
    level
}

impl Credits {
    pub fn new(limits: IntakeLimits) -> Self {
        Self {
            limits,
            connections: BTreeMap::new(),
            active_clients: BTreeSet::new(),
            tokens: BTreeMap::new(),
            levels: Levels::default(),
            next_client_id: 0,
            availability: Availability::default(),
        }
    }

    pub fn add_client(&mut self, sink: Arc<dyn ClientSink>, token: TokenId, total_credit: usize) -> ClientId {
        self.next_client_id += 1;
        let connection = Connection {
            sink: sink.clone(),
            token,
            received_weight: 0,
            credit: 0,
            unanswered_weight: 0,
            backlog_weight: 0,
            backlogged_count: 0,
            availability: self.availability,
        };
        self.connections.insert(self.next_client_id, connection);
        self.tokens.entry(token).or_default().connection_count += 1;
        self.update_levels(total_credit);
        let grant = self.grant_credit(self.next_client_id).map(ServerMessage::Credit);
        let messages = grant.into_iter().chain([ServerMessage::Availability(self.availability)]);
        sink.send_frames(messages.map(|message| encode_frame(&message)).collect());
        self.next_client_id
    }

    pub fn remove_client(&mut self, client: ClientId) {
        if let Some(connection) = self.connections.remove(&client) {
            self.active_clients.remove(&client);
            self.reduce_token(connection.token, |token| token.connection_count -= 1);
        }
    }

    fn reduce_token(&mut self, id: TokenId, reduce: impl FnOnce(&mut Token)) {
        let token = self.tokens.entry(id).or_default();
        reduce(token);
        if token.connection_count == 0 && token.unanswered_weight == 0 {
            self.tokens.remove(&id);
        }
        self.levels.change_count += 1;
    }

    pub fn get_sink(&self, client: ClientId) -> Option<&Arc<dyn ClientSink>> {
        self.connections.get(&client).map(|connection| &connection.sink)
    }

    /// Whether every admitted request has been released.
    #[cfg(test)]
    pub fn is_idle(&self) -> bool {
        self.tokens.values().all(|token| token.unanswered_weight == 0)
            && self.connections.values().all(|it| it.unanswered_weight == 0 && it.backlogged_count == 0)
    }

    /// Returns the clients that must be told.
    pub fn set_availability(&mut self, availability: Availability) -> Vec<ClientId> {
        let has_changed = mem::replace(&mut self.availability, availability) != availability;
        if has_changed { self.connections.keys().copied().collect() } else { Vec::new() }
    }

    /// Returns the availability if `client` knows another one. The caller must send it.
    pub fn announce_availability(&mut self, client: ClientId) -> Option<Availability> {
        let known = mem::replace(&mut self.connections.get_mut(&client)?.availability, self.availability);
        (known != self.availability).then_some(self.availability)
    }

    /// Counts a submission of `weight`. Unless it fails, `release_request` must follow its answer.
    /// Also returns `HashedEnvelope::is_bulk`, which holds for the end of a backlog too, so that it stays in order.
    pub fn admit_request(
        &mut self,
        client: ClientId,
        request_id: u64,
        weight: usize,
        ClientBacklog { weight: backlog_weight, is_of_others }: ClientBacklog,
    ) -> Result<(Request, bool), Refusal> {
        let connection = self.connections.get_mut(&client).ok_or(Refusal::NotSequencer)?;
        let token = self.tokens.entry(connection.token).or_default();
        connection.received_weight += weight as u64;
        if (connection.received_weight > connection.credit && connection.unanswered_weight > 0)
            || token.unanswered_weight >= self.limits.get_max_token_weight()
        {
            return Err(Refusal::ExceedsCredit);
        }
        self.active_clients.insert(client);
        self.levels.change_count += 1;
        connection.backlog_weight = backlog_weight as usize;
        connection.unanswered_weight += weight;
        token.unanswered_weight += weight;
        let is_flooding =
            token.unanswered_weight > self.limits.get_max_overtaking_token_weight(self.levels.total_credit);
        let is_backlogged = is_flooding
            || u64::from(backlog_weight) > connection.credit.saturating_sub(connection.received_weight);
        connection.backlogged_count += usize::from(is_backlogged);
        let request = Request { client, token: connection.token, request_id, weight, is_backlogged };
        Ok((request, is_flooding || (connection.backlogged_count > 0 && !is_of_others)))
    }

    pub fn release_request(&mut self, request: &Request) {
        self.reduce_token(request.token, |token| token.unanswered_weight -= request.weight);
        if let Some(connection) = self.connections.get_mut(&request.client) {
            connection.unanswered_weight -= request.weight;
            connection.backlogged_count -= usize::from(request.is_backlogged);
        }
    }

    /// Divides `total_credit` by max-min fairness, among the tokens and then among each token's connections.
    pub fn update_levels(&mut self, total_credit: usize) {
        if CONNECTIONS_PER_CHANGE * (self.levels.change_count + 1) < self.active_clients.len()
            && total_credit.abs_diff(self.levels.total_credit) <= total_credit / 16
        {
            return;
        }
        let mut demands = BTreeMap::<TokenId, Vec<usize>>::new();
        self.active_clients.retain(|client| {
            let connection = &self.connections[client];
            let demand = connection.unanswered_weight + connection.backlog_weight;
            if demand > 0 {
                demands.entry(connection.token).or_default().push(demand);
            }
            demand > 0
        });
        let default = compute_fair_level(demands.values().map(|it| it.iter().sum()).collect(), total_credit);
        let by_token =
            demands.into_iter().map(|(token, demands)| (token, compute_fair_level(demands, default)));
        self.levels = Levels { total_credit, by_token: by_token.collect(), default, change_count: 0 };
    }

    pub fn list_waiting_clients(&self) -> Vec<ClientId> {
        let is_waiting = |client: &ClientId| self.connections[client].unanswered_weight > 0;
        self.active_clients.iter().copied().filter(is_waiting).collect()
    }

    fn get_spare_credit(&self, token: TokenId) -> usize {
        self.limits.get_spare_credit(self.tokens.len() * self.tokens[&token].connection_count)
    }

    /// Whether a grant should not wait for the next receipt. A burst would otherwise stall for a round of consensus.
    pub fn needs_credit(&self, client: ClientId) -> bool {
        let connection = &self.connections[&client];
        let token = connection.token;
        let (used, spare) = (connection.unanswered_weight, self.get_spare_credit(token));
        let is_nearly_spent = connection.credit < connection.received_weight + (used.max(spare) / 2) as u64;
        connection.backlog_weight > 0 || (is_nearly_spent && self.levels.get_level(token) >= 2 * used + spare)
    }

    /// Returns the new credit of `client` if it has grown. The caller must send it.
    pub fn grant_credit(&mut self, client: ClientId) -> Option<u64> {
        let token = self.connections.get(&client)?.token;
        let spare = self.get_spare_credit(token);
        let connection = self.connections.get_mut(&client)?;
        let requested =
            connection.backlog_weight.min(MAX_GROWTH_FACTOR * connection.unanswered_weight.max(spare));
        let room = (spare + requested.max(connection.unanswered_weight))
            .min(self.levels.get_level(token).saturating_sub(connection.unanswered_weight));
        // A backlog would follow each small grant in a packet of its own, and so would each receipt.
        if room < connection.backlog_weight.min(connection.unanswered_weight / 2).min(SUFFICIENT_GRANT) {
            return None;
        }
        // The client may have sent its backlog elsewhere, and repeats it with its next envelope otherwise.
        if connection.unanswered_weight == 0 {
            connection.backlog_weight = 0;
        }
        let credit = connection.received_weight + room as u64;
        (credit > connection.credit).then(|| {
            connection.credit = credit;
            credit
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct DiscardingSink;

    impl ClientSink for DiscardingSink {
        fn send_frames(&self, _: Vec<Bytes>) {}
    }

    #[test]
    fn token_that_reconnects_beyond_all_credit_overtakes_nothing() {
        let limits = IntakeLimits { block_operations: 1024 };
        let (mut credits, weight) =
            (Credits::new(limits), IntakeLimits::get_total_credit(limits.get_max_window(0)));
        let is_bulk = |token| {
            let client = credits.add_client(Arc::new(DiscardingSink), token, weight);
            let (_, is_bulk) = credits.admit_request(client, 0, weight, ClientBacklog::default()).unwrap();
            credits.remove_client(client);
            is_bulk
        };
        assert_eq!([0, 0, 0, 0, 1].map(is_bulk), [false, false, true, true, false]);
    }

    #[test]
    fn fair_level_gives_what_small_demands_leave_to_the_large_ones() {
        assert_eq!(compute_fair_level(vec![10, 500, 900], 210), 100);
        assert_eq!(compute_fair_level(vec![10, 20], 100), 90);
        assert_eq!(compute_fair_level(Vec::new(), 100), 100);
    }
}
