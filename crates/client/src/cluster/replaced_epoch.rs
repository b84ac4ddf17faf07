//! Detects a restore whose lost blocks include an epoch change.
//!
//! The restored log's certificates contradict the known epoch proofs, so each looks like one node's lie and is never
//! compared with a verified header. The verifiers' authenticated replies decide instead. They are also asked before an old
//! boundary is adopted, since a node that missed the restore still has its valid proof.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use attestlog_network::ConnectError;
use attestlog_types::epoch::EpochChain;
use attestlog_types::token::is_version_1_token;
use attestlog_types::wire::{Answer, BlockSelector, Query};
use attestlog_types::{Committee, Header, NodeIndex, PublicKey};
use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::time::{Instant, sleep, timeout};

use super::{Cluster, describe_replaced_log, describe_unreached_height, send_single_query};
use crate::block_checks::is_recent;
use crate::{LogChange, NodeError, get_cluster_time_us};

const CHECK_TIMEOUT: Duration = Duration::from_secs(2);
/// One lying node can start a check, so this limits their rate.
pub(super) const CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// The boundary that was last checked before its adoption, when that check ended, and its result.
pub(super) type BoundaryCheck = tokio::sync::Mutex<Option<(Header, Instant, BoundaryVerdict)>>;

/// What one verifier says about a boundary.
#[derive(Clone, Copy, PartialEq)]
enum BoundaryReport {
    Held,
    Contradicted,
    /// Its commit height is lower.
    Unreached,
    Undecided,
}

#[derive(Clone, Copy)]
pub(super) enum BoundaryVerdict {
    Undisputed,
    /// A correct verifier contradicts it.
    Replaced,
    /// Only keys that it retires contradict it, and its own verifiers are out of reach.
    Disputed,
    /// A quorum of the epoch that it ends, including a correct verifier, has a lower commit height, as in a restored log
    /// without a new block.
    Unreached,
}

impl Cluster {
    /// Starts a check in the background, unless one has just run.
    pub(crate) fn start_epoch_check(self: &Arc<Self>) {
        if self.get_epoch() > 0
            && self.check_log_unchanged().is_ok()
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
            && let Ok(guard) = self.epoch_check_lock.clone().try_lock_owned()
        {
            let cluster = self.clone();
            runtime.spawn(async move {
                let epochs = cluster.get_epochs();
                let (verdict, committee) = (cluster.survey_boundary(&epochs).await, epochs.get_latest());
                if matches!(verdict, BoundaryVerdict::Replaced | BoundaryVerdict::Disputed)
                    && cluster.get_epoch() == committee.epoch
                {
                    cluster.record_replaced_boundary(committee.get_base_header());
                }
                sleep(CHECK_INTERVAL).await;
                drop(guard);
            });
        }
    }

    fn record_replaced_boundary(&self, boundary: &Header) {
        self.record_log_change(LogChange::Replaced { height: boundary.height });
    }

    /// Fails if the verifiers' log lacks the latest boundary of `candidate`, which this process has not adopted yet.
    pub(super) async fn check_new_boundary(self: &Arc<Self>, candidate: EpochChain) -> Result<(), NodeError> {
        let (epoch, boundary) = (candidate.get_latest().epoch, *candidate.get_latest().get_base_header());
        let is_required = candidate.get_required_checkpoint().is_some_and(|it| it.epoch >= epoch);
        // A restore takes longer than a header is recent.
        if is_required || is_recent(&boundary, get_cluster_time_us()) {
            return Ok(());
        }
        let cluster = self.clone();
        // A task, so that reads with a shorter timeout do not cancel it every time.
        let check = tokio::spawn(async move {
            let mut last_check = cluster.boundary_check.lock().await;
            match *last_check {
                Some((header, time, verdict)) if header == boundary && time.elapsed() < CHECK_INTERVAL => {
                    verdict
                }
                _ => {
                    let verdict = cluster.survey_boundary(&candidate).await;
                    *last_check = Some((boundary, Instant::now(), verdict));
                    verdict
                }
            }
        });
        match check.await.map_err(|error| NodeError::Unreachable(error.to_string()))? {
            BoundaryVerdict::Undisputed => Ok(()),
            BoundaryVerdict::Replaced => Err(describe_replaced_log(boundary.height)),
            BoundaryVerdict::Unreached => Err(describe_unreached_height(boundary.height)),
            // Either a restore has dropped the boundary, or retired keys show a second history. So no log is safe to read.
            BoundaryVerdict::Disputed => {
                self.record_replaced_boundary(&boundary);
                Ok(self.check_log_unchanged()?)
            }
        }
    }

    /// Asks the verifiers about the latest boundary of `epochs`.
    ///
    /// A blocking set with current keys includes a correct verifier. A restore also brings back retired keys, which
    /// prove nothing, so they count only at the addresses of a quorum: the known log is then out of reach anyway.
    /// If the lost change replaced the verifiers, that is a quorum of an earlier epoch, while the known log has no
    /// blocking set.
    async fn survey_boundary(&self, epochs: &EpochChain) -> BoundaryVerdict {
        let (committee, committees) = (epochs.get_latest(), epochs.get_committees());
        let (is_awaited, signing_committee) =
            (committee.epoch > self.get_epoch(), &committees[committees.len() - 2]);
        let ask_verifier =
            |node| async move { (node, timeout(CHECK_TIMEOUT, self.compare_boundary(epochs, node)).await) };
        let verifiers = BTreeSet::from_iter(committees.iter().flat_map(|it| it.get_verifiers()));
        let mut replies: FuturesUnordered<_> = verifiers.into_iter().map(ask_verifier).collect();
        let (mut contradicting_nodes, mut lower_nodes) = (Vec::new(), Vec::new());
        let (mut contradicting_stake, mut holding_stake, mut lower_stake, mut agreeing_stake) = (0, 0, 0, 0);
        let has_quorum = |committee: &Committee, nodes: &[NodeIndex]| {
            committee.is_quorum(nodes.iter().map(|node| committee.get_stake(*node)).sum())
        };
        while let Some((node, reply)) = replies.next().await {
            let Ok(Some((key, report))) = reply else { continue };
            let has_current_key = committee.find_member(node).is_some_and(|member| member.public_key == key);
            let current_stake = committee.get_stake(node) * u64::from(has_current_key);
            match report {
                BoundaryReport::Held => holding_stake += current_stake,
                BoundaryReport::Contradicted => contradicting_stake += current_stake,
                BoundaryReport::Unreached => {
                    lower_nodes.push(node);
                    lower_stake += current_stake;
                }
                BoundaryReport::Undecided => {}
            }
            if report == BoundaryReport::Contradicted {
                contradicting_nodes.push(node);
            } else {
                agreeing_stake += committee.get_stake(node);
            }
            if committee.is_blocking(contradicting_stake) {
                return BoundaryVerdict::Replaced;
            } else if is_awaited && committee.is_blocking(holding_stake) {
                return BoundaryVerdict::Undisputed;
            } else if !is_awaited && has_quorum(committee, &contradicting_nodes) {
                return BoundaryVerdict::Disputed;
            }
        }
        let is_disputed = !committee.is_blocking(agreeing_stake)
            && committees.iter().any(|it| has_quorum(it, &contradicting_nodes));
        if is_disputed {
            BoundaryVerdict::Disputed
        } else if has_quorum(signing_committee, &lower_nodes) && committee.is_blocking(lower_stake) {
            BoundaryVerdict::Unreached
        } else {
            BoundaryVerdict::Undisputed
        }
    }

    /// Returns the key that `node` has proven, and what it says about the latest boundary of `epochs`.
    async fn compare_boundary(
        &self,
        epochs: &EpochChain,
        node: NodeIndex,
    ) -> Option<(PublicKey, BoundaryReport)> {
        let (address, mut key) = self.find_member_address(epochs.find_member(node)?).ok()?;
        let is_retired = |key| {
            epochs
                .get_committees()
                .iter()
                .filter_map(|it| it.find_member(node))
                .any(|it| it.public_key == key)
        };
        let connection = match self.connect_address(&address, key).await {
            // The handshake would disclose a token of version 1 to the holder of the key.
            Err(ConnectError::WrongKey { actual, .. })
                if is_retired(actual) && !is_version_1_token(&self.token) =>
            {
                key = actual;
                self.connect_address(&address, key).await
            }
            result => result,
        };
        let from_epoch = epochs.get_latest().get_base_header().epoch;
        let known = epochs.get_proof(from_epoch)?;
        let reply = send_single_query(connection.ok()?, Query::EpochProofs { from_epoch }).await.ok()?;
        let Answer::EpochProofs(proofs) = reply.answer else { return None };
        if let Some(proof) = proofs.first() {
            let is_held = proof.boundary == known.boundary;
            return Some((key, if is_held { BoundaryReport::Held } else { BoundaryReport::Contradicted }));
        }
        let head = self.query_address(&address, key, Query::Finality(BlockSelector::Latest)).await;
        if matches!(&head, Some(Answer::Finality(head)) if known.contradicts_header(&head.header)) {
            return Some((key, BoundaryReport::Contradicted));
        }
        match self.query_address(&address, key, Query::CommitHeight).await {
            Some(Answer::CommitHeight(height)) if height < known.boundary.height => {
                Some((key, BoundaryReport::Unreached))
            }
            _ => head.map(|_| (key, BoundaryReport::Undecided)),
        }
    }

    async fn query_address(&self, address: &str, key: PublicKey, query: Query) -> Option<Answer> {
        let connection = self.connect_address(address, key).await.ok()?;
        Some(send_single_query(connection, query).await.ok()?.answer)
    }
}
