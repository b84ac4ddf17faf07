//! Submission with safe retries. Once an operation may have entered the log, nothing is an error.

use std::sync::Arc;
use std::time::Duration;

use attestlog_types::operation::check_currencies;
use attestlog_types::wire::encode_frame;
use attestlog_types::{
    Committee, Envelope, Genesis, MAX_ENVELOPE_OPERATIONS, NodeIndex, Operation, OperationKind as Kind,
    Permissions,
};
use tokio::time::{Instant, sleep_until, timeout_at};

use super::batcher::{Batcher, SharedRequest, send_shared};
use super::collector::Collector;
use super::error::ServerError;
use super::lookup::{LOOKUP_TIMEOUT, check_distinct_ids, split_batches};
use super::server::Server;
use super::{Client, ClientError, LookupItem, OutcomeReport, Shared};
use crate::reader::Candidates;
use crate::submitter::check_operations;
use crate::verifier::Evidence;
use crate::{PendingCause, get_cluster_time_us};

/// A larger call is sent in order, one batch at a time.
const BATCH_SIZE: usize = 4096;
/// A gateway answers `pending` after 10 s.
const SUBMIT_TIMEOUT: Duration = Duration::from_secs(12);
/// Unresponsive nodes must not delay the next submission for longer.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(6);
/// The shortest time between the rounds of one call, which doubles.
pub(super) const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// How far from the current time the ids of a new call are.
const RECENT_ID_MS: u64 = 2_000;

/// Calls share a request only if a gateway would treat them alike.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct SubmitRequest {
    id_age: IdAge,
    /// A gateway refuses a whole request if its key lacks one of them.
    permissions: Permissions,
}

/// A gateway answers a request once all of its operations are resolved, and sends an envelope only once its newest id
/// is valid.
#[derive(Clone, Copy, PartialEq)]
enum IdAge {
    Recent,
    /// Valid, but perhaps a retry, which needs a lookup.
    Delayed,
    /// Past the window or about to be. Resolving that can take seconds.
    Old,
    /// Its first id has the time 0.
    KeyLookup,
    /// With the time of the newest id, in seconds.
    Future(u64),
}

impl SubmitRequest {
    fn for_operations<'a>(genesis: &Genesis, operations: impl Iterator<Item = &'a Operation>) -> Self {
        let now_ms = get_cluster_time_us() / 1000;
        let (mut oldest_ms, mut newest_ms, mut permissions) = (now_ms, now_ms, Permissions(0));
        for operation in operations {
            let time_ms = operation.id.get_time_ms();
            (oldest_ms, newest_ms) = (oldest_ms.min(time_ms), newest_ms.max(time_ms));
            permissions = permissions | operation.get_action().get_required_permissions();
        }
        let id_age = if newest_ms - now_ms >= RECENT_ID_MS {
            IdAge::Future(newest_ms / 1000)
        } else if now_ms - oldest_ms < RECENT_ID_MS {
            IdAge::Recent
        } else if now_ms - oldest_ms + RECENT_ID_MS < genesis.id_window_after_ms.into() {
            IdAge::Delayed
        } else if oldest_ms == 0 {
            IdAge::KeyLookup
        } else {
            IdAge::Old
        };
        Self { id_age, permissions }
    }
}

impl SharedRequest for SubmitRequest {
    /// With the text of its idempotency key, which a gateway checks against the token's namespace.
    type Item = (Operation, Option<Arc<str>>);
    type Reply = Evidence;
    const MAX_ITEMS: usize = MAX_ENVELOPE_OPERATIONS;

    fn get_batcher(self, server: &Server) -> &Batcher<Self> {
        let [recent, old, future] = &server.submissions;
        match self.id_age {
            IdAge::Recent => recent,
            IdAge::Delayed | IdAge::Old | IdAge::KeyLookup => old,
            IdAge::Future(_) => future,
        }
    }

    /// Only the ledger knows which payments debit an issuer.
    fn has_mixed_permissions(self) -> bool {
        self.permissions.contains(Permissions::TRANSFER)
    }

    fn can_share(self, other: Self) -> bool {
        self == other
    }

    async fn send_items(self, server: &Server, items: Vec<Self::Item>) -> Result<Evidence, ServerError> {
        let (path, body) = match &server.settings.signer {
            Some((index, key)) => {
                let operations = items.iter().map(|(operation, _)| *operation).collect();
                let envelope =
                    Envelope::sign(server.settings.verifier.get_genesis(), *index, key, operations);
                let envelope =
                    envelope.map_err(|error| ServerError::Refused { status: 422, detail: error.0 })?;
                ("/v1/submit/envelope", envelope.as_bytes().clone())
            }
            None => ("/v1/submit/operations", encode_frame(&items)),
        };
        // Each call has consented to its currencies.
        let needs_consent =
            items.iter().any(|(it, _)| check_currencies(std::slice::from_ref(it), &[], "").is_err());
        let path = format!("{path}{}", if needs_consent { "?allow_currency=true" } else { "" });
        let answer = server.post_request(&path, body).await?;
        Ok(server.verify_answer(answer, items.len()).await?)
    }
}

/// The attempts of one call.
pub(super) struct Submission<'a> {
    shared: &'a Shared,
    key: Option<Arc<str>>,
    pub deadline: Instant,
    /// The last valid reply, and its gateway.
    pub last_reply: Option<(&'a Server, Arc<Evidence>)>,
    pub may_have_submitted: bool,
    /// Makes a gateway's 403 an error even if an attempt may have been submitted.
    pub stops_at_403: bool,
    /// The `Retry-After` of a missing permission, which applies to this call alone.
    permission_retry_time: Option<Instant>,
    /// Whether every gateway has just claimed that there is no capacity for `key`. One claim proves nothing.
    is_key_refused: bool,
}

impl Client {
    /// Returns a report for each operation, `Pending` if no outcome is proven within the timeout. Safe to repeat.
    /// It fails before sending anything, or if the gateways refused every attempt.
    pub async fn submit(&self, operations: &[Operation]) -> Result<Vec<OutcomeReport>, ClientError> {
        if let Some(keyed) = operations.iter().find(|operation| operation.idempotency_key.is_some()) {
            return Err(ClientError::Invalid(format!(
                "operation {} has a key; use submit_with_key",
                keyed.id
            )));
        }
        let (items, mut submission) = (self.check_submission(operations)?, Submission::new(self, None));
        self.start_clock_synchronization();
        let mut reports = Vec::with_capacity(items.len());
        for (items, groups) in split_batches(&items, BATCH_SIZE) {
            let mut collector = Collector::new(&self.shared, items, groups, true);
            submission.submit_batch(&mut collector).await?;
            reports.extend(collector.into_reports());
        }
        Ok(reports)
    }

    pub(super) fn check_submission(&self, operations: &[Operation]) -> Result<Vec<LookupItem>, ClientError> {
        if self.shared.gateways.servers.is_empty() {
            return Err(ClientError::Invalid("a submission requires a client with gateway_urls".into()));
        }
        check_operations(operations)?;
        check_currencies(
            operations,
            &self.shared.settings.allowed_currencies,
            "add it to the client's allowed currencies",
        )
        .map_err(|error| ClientError::Invalid(error.0))?;
        for Operation { kind, .. } in operations {
            use Kind::{AddSigner, CancelEpoch, RecordBatch, RevokeSigner, SetPermissions};
            if matches!(kind, AddSigner | RevokeSigner | SetPermissions | RecordBatch | CancelEpoch)
                && self.shared.settings.signer.is_none()
            {
                let name = kind.get_name();
                return Err(ClientError::Invalid(format!(
                    "a {name} operation requires a client with a signer"
                )));
            }
        }
        let items = Vec::from_iter(operations.iter().copied().map(LookupItem::Operation));
        check_distinct_ids(&items).map(|()| items)
    }
}

impl<'a> Submission<'a> {
    pub fn new(client: &'a Client, key: Option<Arc<str>>) -> Self {
        let deadline = client.create_deadline();
        Self {
            shared: &client.shared,
            key,
            deadline,
            last_reply: None,
            may_have_submitted: false,
            stops_at_403: false,
            permission_retry_time: None,
            is_key_refused: false,
        }
    }

    pub async fn submit_batch(&mut self, collector: &mut Collector<'_>) -> Result<(), ClientError> {
        let mut retry_delay = MIN_RETRY_DELAY;
        while !collector.is_complete() && Instant::now() < self.deadline {
            let retry_time = Instant::now() + retry_delay;
            retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
            let _ = timeout_at(self.deadline, self.shared.gateways.wait_for_server()).await;
            self.try_gateways(collector).await?;
            if !collector.is_complete() {
                // Nodes hold the outcomes whose reply was lost. Boxed, to keep the future of a healthy call small.
                Box::pin(self.ask_nodes(collector)).await;
                collector.accept_pruned_claims();
                if collector.are_open_groups_undisclosed() || self.is_key_refused {
                    break;
                }
            }
            if !collector.is_complete() {
                let retry_time = self.permission_retry_time.map_or(retry_time, |time| time.max(retry_time));
                sleep_until(retry_time.min(self.deadline)).await;
            }
        }
        Ok(())
    }

    fn has_nodes(&self) -> bool {
        self.shared.reader.get_transport().pool.servers.len() > self.shared.gateways.servers.len()
    }

    async fn ask_nodes(&self, collector: &mut Collector<'_>) {
        if self.has_nodes() {
            let reader = self
                .shared
                .reader
                .without_log_check()
                .with_timeout(LOOKUP_TIMEOUT.min(self.deadline - Instant::now()));
            let lookup = collector.ask_servers(&reader, 0, Candidates::Servers { are_gateways: false });
            // The gateways' failures are the diagnosis.
            let _ = timeout_at(self.deadline.min(Instant::now() + RECOVERY_TIMEOUT), lookup).await;
        }
    }

    /// Fails unless the receipts of `evidence` are of the current incarnation. Returns the committee whose statements count.
    async fn confirm_evidence(&self, evidence: &Evidence) -> Result<Option<Arc<Committee>>, ServerError> {
        let (verifier, mut confirmed) = (&self.shared.settings.verifier, None);
        if !evidence.statements.is_empty() || !(evidence.outcomes.is_empty() || verifier.is_started(true)) {
            let reader = self.shared.reader.without_log_check();
            let result = Box::pin(reader.confirm_committee()).await;
            if let Some(error) = result.as_ref().err().filter(|_| !verifier.is_started(true)) {
                return Err(ServerError::Inconclusive(format!(
                    "no quorum has confirmed the log of the reply: {error}"
                )));
            }
            confirmed = result.ok();
        }
        let is_current = evidence.committee.get_incarnation() == verifier.get_incarnation();
        is_current
            .then_some(confirmed)
            .ok_or_else(|| ServerError::Inconclusive("a recovery has ended its log".into()))
    }

    async fn try_gateways(&mut self, collector: &mut Collector<'_>) -> Result<(), ClientError> {
        let (mut refusal, fallback_count) = (None, usize::from(self.has_nodes()));
        let mut full_count = 0;
        for attempt in self.shared.gateways.iter_attempts(self.deadline, SUBMIT_TIMEOUT, fallback_count) {
            let operations = collector.iter_open_items().filter_map(LookupItem::get_operation);
            let attach_key =
                |operation: &Operation| (*operation, operation.idempotency_key.and(self.key.clone()));
            let items = Vec::from_iter(operations.map(attach_key));
            let genesis = self.shared.settings.verifier.get_genesis();
            let request =
                SubmitRequest::for_operations(genesis, items.iter().map(|(operation, _)| operation));
            let reply = async {
                let evidence = send_shared(attempt.server, request, items).await?;
                Ok((self.confirm_evidence(&evidence).await?, evidence))
            };
            let error = match attempt.run_request(reply).await {
                Ok((confirmed, evidence)) => {
                    collector.add_replies([(attempt.index as NodeIndex, evidence.clone())], confirmed);
                    collector.add_conflict_claims(&evidence);
                    self.last_reply = Some((attempt.server, evidence.clone()));
                    if collector.is_complete() {
                        self.may_have_submitted = true;
                        attempt.server.record_success();
                        return Ok(());
                    }
                    // Released packages decode the same reply, so only its text can carry the cause.
                    full_count +=
                        usize::from(evidence.detail == PendingCause::KeyCapacityExceeded.to_string());
                    ServerError::Inconclusive(evidence.detail.clone())
                }
                Err(error) => error,
            };
            if matches!(error, ServerError::MissingPermission(_)) {
                self.permission_retry_time = Some(Instant::now() + MAX_RETRY_DELAY);
            }
            match error.to_refusal() {
                Some(error) => refusal = Some(error),
                None => self.may_have_submitted = true,
            }
            let description = attempt.server.record_failure(&error);
            // A request that its deadline interrupted diagnoses less than the one before it.
            if !matches!(error, ServerError::Timeout) || collector.detail.is_none() {
                collector.detail = Some(description);
            }
        }
        self.is_key_refused = self.key.is_some() && full_count == self.shared.gateways.servers.len();
        let is_stopped =
            self.stops_at_403 && matches!(refusal, Some(ClientError::Refused { status: 403, .. }));
        refusal.filter(|_| is_stopped || !self.may_have_submitted).map_or(Ok(()), Err)
    }
}

#[cfg(test)]
mod tests {
    use attestlog_types::TransferId;
    use attestlog_types::testing::TestCluster;

    use super::*;

    #[test]
    fn valid_ids_share_no_request_with_expired_ids_future_ids_or_key_lookups() {
        let (genesis, now_ms) = (TestCluster::new(&[1; 4], 1, 1).genesis, get_cluster_time_us() / 1000);
        let create_request = |time_ms| {
            let transfer = Operation::new_transfer(TransferId::new(time_ms, 0), 1, 2, 3);
            SubmitRequest::for_operations(&genesis, std::iter::once(&transfer))
        };
        let valid = create_request(now_ms - 3_000);
        assert!(valid.can_share(create_request(now_ms - 10_000)));
        for time_ms in [0, now_ms - 3_600_000, now_ms + 3_600_000] {
            assert!(!valid.can_share(create_request(time_ms)), "id time {time_ms}");
        }
    }
}
