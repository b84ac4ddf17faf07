//! Signed statements of which blocks a node holds, and the periodic requests for them.

use std::collections::BTreeMap;

use attestlog_types::holdings::Holdings;
use attestlog_types::{Committee, Domain, NodeIndex, Signature, SigningKey};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Output, SyncReply, SyncRequest};

const STATEMENT_DOMAIN: Domain = Domain::new("attestlog/1/holdings");
const NONCE_DOMAIN: Domain = Domain::new("attestlog/1/holdings-nonce");
/// Every node asks every other, so in a large cluster the interval grows to keep each at 20 requests a second.
const MIN_INTERVAL_US: u64 = 2_000_000;
const INTERVAL_US_PER_NODE: u64 = 50_000;
/// A node that waits for statements asks this many times more often.
const URGENT_RATE_FACTOR: u64 = 10;
/// A statement counts for this many intervals from its request.
const VALID_INTERVAL_COUNT: u64 = 3;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HoldingStatement {
    pub holdings: Holdings,
    signature: Signature,
}

impl HoldingStatement {
    /// `committee` is `Roster::nodes`, so that the statement also counts for a peer in another epoch.
    pub fn sign(committee: &Committee, key: &SigningKey, nonce: [u8; 32], holdings: Holdings) -> Self {
        let signature = committee.sign_value(key, &STATEMENT_DOMAIN, &(nonce, &holdings));
        Self { holdings, signature }
    }

    fn verify_holdings(self, committee: &Committee, signer: NodeIndex, nonce: [u8; 32]) -> Option<Holdings> {
        committee.verify_value(signer, &STATEMENT_DOMAIN, &(nonce, &self.holdings), &self.signature).ok()?;
        Some(self.holdings).filter(Holdings::is_well_formed)
    }
}

/// Every value is paired with the time at which it expires.
pub(crate) struct StatementPoll {
    /// The latest nonce, from which the next is derived.
    nonce: [u8; 32],
    interval_us: u64,
    last_round_us: Option<u64>,
    /// An unanswered request is repeated with its nonce, so that a reply may take longer than a round.
    open_requests: BTreeMap<NodeIndex, ([u8; 32], u64)>,
    statements: BTreeMap<NodeIndex, (Holdings, u64)>,
}

impl StatementPoll {
    pub fn new(committee: &Committee, seed: impl BorshSerialize) -> Self {
        Self {
            nonce: NONCE_DOMAIN.hash_value(&seed).0,
            interval_us: MIN_INTERVAL_US.max(INTERVAL_US_PER_NODE * committee.get_nodes().len() as u64),
            last_round_us: None,
            open_requests: BTreeMap::new(),
            statements: BTreeMap::new(),
        }
    }

    pub fn get_interval_us(&self) -> u64 {
        self.interval_us
    }

    pub fn get_validity_us(&self) -> u64 {
        VALID_INTERVAL_COUNT * self.interval_us
    }

    pub fn iter_holdings(&self) -> impl Iterator<Item = (NodeIndex, &Holdings)> {
        self.statements.iter().map(|(peer, (holdings, _))| (*peer, holdings))
    }

    pub fn expire_statements(&mut self, now_us: u64) {
        self.statements.retain(|_, (_, expiry_us)| *expiry_us > now_us);
        self.open_requests.retain(|_, (_, expiry_us)| *expiry_us > now_us);
    }

    /// Asks all `peers` if a round is due, and returns the time of the next round.
    pub fn request_statements(
        &mut self,
        peers: &[NodeIndex],
        is_urgent: bool,
        now_us: u64,
        outputs: &mut Vec<Output>,
    ) -> u64 {
        let interval_us = self.interval_us / if is_urgent { URGENT_RATE_FACTOR } else { 1 };
        if let Some(round_us) =
            self.last_round_us.map(|time_us| time_us + interval_us).filter(|it| *it > now_us)
        {
            return round_us;
        }
        self.last_round_us = Some(now_us);
        self.nonce = NONCE_DOMAIN.hash_bytes(&self.nonce).0;
        for &to in peers {
            // Each peer's nonce is a one-way function of `self.nonce`, so that no peer can derive a later one.
            let request = (NONCE_DOMAIN.hash_value(&(self.nonce, to)).0, now_us + self.get_validity_us());
            let (nonce, _) = *self.open_requests.entry(to).or_insert(request);
            outputs.push(Output::Request { to, request: SyncRequest::Holdings { nonce } });
        }
        now_us + interval_us
    }

    /// Ignores a statement that is invalid or answers no open request. Returns whether it was recorded.
    pub fn record_statement(
        &mut self,
        committee: &Committee,
        peer: NodeIndex,
        nonce: [u8; 32],
        reply: SyncReply,
    ) -> bool {
        let request = self.open_requests.get(&peer).filter(|(open_nonce, _)| *open_nonce == nonce);
        let Some(&(_, expiry_us)) = request else { return false };
        let SyncReply::Holdings(statement) = reply else { return false };
        let holdings = statement.verify_holdings(committee, peer, nonce);
        // An invalid statement also closes the request, so that a peer gets one signature check in each round.
        self.open_requests.remove(&peer);
        holdings.map(|holdings| self.statements.insert(peer, (holdings, expiry_us))).is_some()
    }

    /// The peer may return with an empty disk.
    pub fn record_disconnection(&mut self, peer: NodeIndex) {
        self.statements.remove(&peer);
    }
}
