//! Answers reads from the published chain and the state at its head.

use std::sync::atomic::Ordering;

use attestlog_ledger::{Ledger, ReadError};
use attestlog_storage::StorageError;
use attestlog_types::account_denial::{AccountDenial, DenialRequest};
use attestlog_types::epoch::EpochConfirmation;
use attestlog_types::freshness_proof::{CommitStatement, FreshBound};
use attestlog_types::header_confirmation::HeaderConfirmation;
use attestlog_types::holdings::has_overlap;
use attestlog_types::state::BalanceProof;
use attestlog_types::wire::{Answer, BlockSelector, MAX_ACCOUNT_IDS, Query, QueryError, QueryReply};
use attestlog_types::{Account, Certificate, FinalityProof, Hash, Header, HeightSet, NodeIndex, Phase, Vote};

use crate::{LogView, Replica};

const MAX_BLOCKS_REPLY_BYTES: usize = 8 << 20;
/// A state that nobody has read for this long is released.
const SERVED_STATE_TIMEOUT_US: u64 = 15_000_000;
/// As many as there can be executed blocks above the head.
const MAX_VERIFIED_VOTES: usize = 32;
const MAX_CLIENT_STATES: usize = 16;
/// Served states are released while the ledger retains more than this: those of clients first, oldest first.
const MAX_RETAINED_BYTES: usize = 512 << 20;
/// The download of a larger state takes longer, and more accounts change meanwhile. This is a fifth of their memory.
const MAX_RETAINED_BYTES_PER_ACCOUNT: usize = 10;

/// Whom a state is retained for. Each peer has a slot of its own, so that no client or other peer can prevent
/// its state sync.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Requester {
    Client,
    Peer(NodeIndex),
}

impl Replica {
    /// Answers at the current head, without waiting. The caller checks that the node is ready.
    /// `now_us` is monotonic. `Status`, `Reports` and the queries of an account's past are the driver's to answer.
    pub fn answer_query(&self, query: &Query, now_us: u64) -> Result<QueryReply, QueryError> {
        self.answer_query_from(Requester::Client, query, now_us)
    }

    /// Like `answer_query`, for any `requester`.
    pub fn answer_query_from(
        &self,
        requester: Requester,
        query: &Query,
        now_us: u64,
    ) -> Result<QueryReply, QueryError> {
        self.answer_query_with(self.get_local_log(), requester, query, now_us)
    }

    fn get_local_log(&self) -> LogView<'_> {
        LogView { chain: &self.chain, archive: None }
    }

    /// Like `answer_query_from`, and takes old blocks from `log`.
    pub fn answer_query_with(
        &self,
        log: LogView,
        requester: Requester,
        query: &Query,
        now_us: u64,
    ) -> Result<QueryReply, QueryError> {
        let (head, answer) = match query {
            Query::Account { id, with_proof } => self.read_account(*id, *with_proof)?,
            Query::Accounts { ids, certificate } => return self.prove_accounts(ids, certificate.as_deref()),
            Query::HeaderConfirmations { height } => {
                (self.chain.get_head(), self.confirm_header(log, *height)?)
            }
            Query::EpochConfirmations { nonce } => (self.chain.get_head(), self.confirm_epoch(nonce)),
            Query::AccountDenials(request) => self.deny_account(request)?,
            Query::Lookup { ids } => self.look_up_ids(log, ids, &HeightSet::default())?,
            Query::CompactLookup { ids, known_heights } => self.look_up_ids(log, ids, known_heights)?,
            Query::Fact { subject, height, with_signature } => {
                self.state_fact(*subject, *height, *with_signature)?
            }
            Query::Entries { position, count } => {
                let receipt = self.read_entries(log, *position, *count)?;
                (self.chain.get_head(), Answer::Entries(receipt.map(Box::new)))
            }
            Query::Finality(selector) => {
                let proof = self.read_finality_proof(log, self.resolve_selector(log, *selector)?)?;
                (self.chain.get_head(), Answer::Finality(Box::new(proof)))
            }
            Query::Blocks { from_height, max_bytes, .. } => {
                let answer = self.read_blocks(log, *from_height, *max_bytes as usize)?;
                (self.chain.get_head(), answer)
            }
            Query::Signer { public_key } => self.read_ledger(|ledger, head| {
                let signers = ledger.read_signers(head.height)?;
                let index = signers.find_signer(public_key);
                Ok(Answer::Signer(index.and_then(|index| Some((index, *signers.get_signer(index)?)))))
            })?,
            Query::StateManifest { height } => {
                let (head, (height, manifest)) = self.read_ledger(|ledger, _| {
                    let height = self.retain_state(
                        ledger,
                        requester,
                        height.unwrap_or(ledger.get_final_height()),
                        now_us,
                    )?;
                    Ok((height, ledger.read_manifest(height)?))
                })?;
                (
                    head,
                    Answer::StateManifest {
                        manifest,
                        finality: Box::new(self.read_finality_proof(self.get_local_log(), height)?),
                    },
                )
            }
            Query::StateChunk { height, index } => {
                let (head, chunk) = self.read_ledger(|ledger, _| {
                    ledger.read_chunk(self.retain_state(ledger, requester, *height, now_us)?, *index)
                })?;
                (head, Answer::StateChunk(chunk.encode()))
            }
            Query::AccountHistory(_) | Query::PastBalance { .. } => {
                return Err(QueryError::Unavailable("a sequencer keeps no account histories".into()));
            }
            Query::Attestation(_) => {
                return Err(QueryError::Invalid("only the client port and HTTP give attestations".into()));
            }
            Query::EpochProofs { from_epoch } => {
                let proofs = self.get_membership().epochs.get_link_page(*from_epoch);
                return Ok(QueryReply { height: 0, answer: Answer::EpochProofs(proofs) });
            }
            Query::BoundaryLink { height } => {
                let read_header = |height| log.read_header(height).map_err(|error| error.to_string());
                let link = self.get_membership().epochs.link_to_boundary(*height, read_header);
                (self.chain.get_head(), Answer::Finality(Box::new(link.map_err(QueryError::Unavailable)?)))
            }
            Query::RenewalSignature { height, proof } => {
                (self.chain.get_head(), self.sign_renewal(log, *height, proof.as_deref())?)
            }
            Query::HeaderPath { height, last_height } => {
                (self.chain.get_head(), self.read_header_path(log, *height, *last_height)?)
            }
            Query::Renewal { .. } => {
                return Err(QueryError::Invalid("only a gateway collects a renewal".into()));
            }
            Query::CommitHeight => {
                let height = self.get_commit_height().ok_or(QueryError::NotReady)?;
                return Ok(QueryReply { height: 0, answer: Answer::CommitHeight(height) });
            }
            Query::CommitStatement { challenge } => {
                let statement = self.sign_commit_height(challenge).ok_or(QueryError::NotReady)?;
                return Ok(QueryReply { height: 0, answer: Answer::CommitStatement(statement) });
            }
            Query::FreshnessProof { .. }
            | Query::FreshHead { .. }
            | Query::Status
            | Query::Reports
            | Query::Holdings
            | Query::Readiness
            | Query::Delays
            | Query::Traces { .. } => {
                return Err(QueryError::Unavailable("this node does not answer that query".into()));
            }
        };
        Ok(QueryReply { height: head.height, answer })
    }

    /// Runs `read` with the published head. That height stays retained for `RETAINED_STATE_US`.
    pub(crate) fn read_ledger<T>(
        &self,
        read: impl FnOnce(&Ledger, &Header) -> Result<T, ReadError>,
    ) -> Result<(Header, T), QueryError> {
        let ledger = self.ledger.read();
        let head = self.chain.get_head();
        let ledger = ledger.as_ref().filter(|ledger| ledger.get_header(head.height) == Some(head));
        read(ledger.ok_or(QueryError::NotReady)?, &head).map(|output| (head, output)).map_err(|error| {
            match error {
                ReadError::DamagedState { .. } => {
                    self.record_damage(&error);
                    QueryError::NotReady
                }
                // Clients believe `NotFound` from a blocking set, and every ledger lags the published head.
                ReadError::NotFinal { height, .. } if height <= head.height => {
                    QueryError::Unavailable(error.to_string())
                }
                ReadError::UnknownChunk { .. } | ReadError::NotFinal { .. } => {
                    QueryError::NotFound(error.to_string())
                }
                ReadError::HeightNotRetained { .. } | ReadError::Unverified { .. } => {
                    QueryError::Unavailable(error.to_string())
                }
            }
        })
    }

    pub(crate) fn record_damage(&self, error: &ReadError) {
        tracing::error!(%error, "the state is damaged");
        self.is_state_damaged.store(true, Ordering::Relaxed);
    }

    /// Returns the head, and the account there.
    pub fn read_head_account(&self, id: u64) -> Result<(Header, Option<Account>), QueryError> {
        self.read_ledger(|ledger, head| ledger.read_account(id, head.height))
    }

    fn read_account(&self, id: u64, with_proof: bool) -> Result<(Header, Answer), QueryError> {
        let (head, (account, path, terms_proof)) = self.read_ledger(|ledger, head| {
            let account = ledger.read_account_state(id, head.height)?;
            if !with_proof {
                return Ok((account, None, None));
            }
            let terms_proof = ledger.prove_accounts(&[id], head.height)?.and_then(|proof| proof.terms);
            Ok((account, ledger.prove_account(id, head.height)?, terms_proof))
        })?;
        let Some(path) = path else {
            return Ok((head, Answer::Account { account, proof: None, terms_proof }));
        };
        let proof = BalanceProof {
            finality: self.read_finality_proof(self.get_local_log(), head.height)?,
            account: path,
        };
        Ok((head, Answer::Account { account, proof: Some(Box::new(proof)), terms_proof }))
    }

    fn confirm_header(&self, log: LogView, height: u64) -> Result<Answer, QueryError> {
        let header =
            self.read_finality_proof(log, self.resolve_selector(log, BlockSelector::Height(height))?)?.header;
        let attestlog_types::Membership { committee, key, .. } = &*self.get_membership();
        let confirmation = committee
            .is_verifier(self.node)
            .then(|| HeaderConfirmation::sign(committee, self.node, key, &header));
        Ok(Answer::HeaderConfirmations(Vec::from_iter(confirmation)))
    }

    /// Returns this verifier's part of a signed freshness round, or `None` if it must not count.
    pub fn sign_commit_height(&self, challenge: &Hash) -> Option<CommitStatement> {
        let attestlog_types::Membership { committee, key, .. } = &*self.get_membership();
        let height = self.get_commit_height().filter(|_| committee.is_verifier(self.node))?;
        Some(CommitStatement::sign(
            committee,
            self.node,
            key,
            challenge,
            FreshBound::new(height, &self.chain.get_head()),
        ))
    }

    fn confirm_epoch(&self, nonce: &[u8; 16]) -> Answer {
        let attestlog_types::Membership { committee, key, .. } = &*self.get_membership();
        let confirmation = committee
            .is_verifier(self.node)
            .then(|| EpochConfirmation::sign(committee, self.node, key, nonce));
        Answer::EpochConfirmations(Vec::from_iter(confirmation))
    }

    fn deny_account(&self, request: &DenialRequest) -> Result<(Header, Answer), QueryError> {
        let (head, account) = self.read_head_account(request.account)?;
        let attestlog_types::Membership { committee, key, .. } = &*self.get_membership();
        let denial = (account.is_none() && committee.is_verifier(self.node))
            .then(|| AccountDenial::sign(committee, self.node, key, request, head.height));
        Ok((head, Answer::AccountDenials(Vec::from_iter(denial))))
    }

    fn prove_accounts(
        &self,
        ids: &[u64],
        certificate: Option<&Certificate>,
    ) -> Result<QueryReply, QueryError> {
        if ids.len() > MAX_ACCOUNT_IDS {
            let message = format!("a query takes {MAX_ACCOUNT_IDS} account ids, not {}", ids.len());
            return Err(QueryError::Invalid(message));
        }
        let final_vote = certificate.map(|certificate| self.verify_certificate(certificate)).transpose()?;
        let (_, proven) = self.read_ledger(|ledger, head| {
            let height = match select_height(ledger, head, final_vote) {
                Ok(height) => height,
                Err(error) => return Ok(Err(error)),
            };
            Ok(Ok((height, ledger.prove_accounts(ids, height)?)))
        })?;
        let (height, proof) = proven?;
        let is_known = final_vote.is_some_and(|vote| vote.height == height);
        let finality = if is_known {
            None
        } else {
            Some(Box::new(self.read_finality_proof(self.get_local_log(), height)?))
        };
        Ok(QueryReply { height, answer: Answer::Accounts { proof, finality } })
    }

    /// Returns whether answering a query with `certificate` has to check its signatures.
    pub fn needs_verification(&self, certificate: &Certificate) -> bool {
        let vote = &certificate.vote;
        vote.height > self.chain.get_head().height && !self.verified_votes.lock().contains(vote)
    }

    /// Returns the vote of a caller's finality certificate. One at or below the head reveals nothing, so its
    /// signatures are not checked.
    fn verify_certificate(&self, certificate: &Certificate) -> Result<Vote, QueryError> {
        if certificate.vote.phase != Phase::Commit {
            return Err(QueryError::Invalid(
                "certificate is a lock certificate, not a finality certificate".into(),
            ));
        }
        if self.needs_verification(certificate) {
            let describe_error = |error| QueryError::Invalid(format!("certificate is invalid: {error}"));
            self.get_membership().epochs.verify_certificate(certificate).map_err(describe_error)?;
            let mut votes = self.verified_votes.lock();
            votes.truncate(MAX_VERIFIED_VOTES - 1);
            votes.push_front(certificate.vote);
        }
        Ok(certificate.vote)
    }

    fn read_blocks(&self, log: LogView, from_height: u64, max_bytes: usize) -> Result<Answer, QueryError> {
        if from_height == 0 {
            return Err(QueryError::Invalid("from_height is 0, and the first block has height 1".into()));
        }
        if from_height > self.chain.get_head().height {
            return Ok(Answer::Blocks { blocks: Vec::new(), finality: None });
        }
        let blocks = log
            .read_encoded_blocks(from_height, max_bytes.min(MAX_BLOCKS_REPLY_BYTES))
            .map_err(|error| self.describe_storage_error(error))?;
        let finality = self.read_finality_proof(log, from_height + blocks.len() as u64 - 1)?;
        Ok(Answer::Blocks { blocks, finality: Some(Box::new(finality)) })
    }

    pub(crate) fn read_final_header(&self, log: LogView, height: u64) -> Result<Header, QueryError> {
        let height = self.resolve_selector(log, BlockSelector::Height(height))?;
        log.read_header(height).map_err(|error| self.describe_storage_error(error))
    }

    fn read_finality_proof(&self, log: LogView, height: u64) -> Result<FinalityProof, QueryError> {
        if height == 0 {
            return Ok(FinalityProof::new_genesis(&self.genesis));
        }
        log.read_finality_proof(height).map_err(|error| self.describe_storage_error(error))
    }

    fn describe_storage_error(&self, error: StorageError) -> QueryError {
        match error {
            StorageError::NotHeld { height } if self.chain.get_reader().is_permanent_absence(&error) => {
                QueryError::Pruned(format!("retention has pruned height {height}, or its loss was accepted"))
            }
            StorageError::NotHeld { height }
                if has_overlap(&self.chain.get_reader().list_awaited_ranges(), &(height..=height)) =>
            {
                QueryError::Unavailable(format!("height {height} is not backfilled yet"))
            }
            // A node whose retention was removed looks for the pruned blocks, although no peer may have them.
            StorageError::NotHeld { height } => QueryError::Pruned(format!(
                "height {height} is missing: an earlier retention has pruned it, or it is lost"
            )),
            error => QueryError::Unavailable(error.to_string()),
        }
    }

    fn resolve_selector(&self, log: LogView, selector: BlockSelector) -> Result<u64, QueryError> {
        let head = self.chain.get_head();
        let (is_final, height, subject) = match selector {
            BlockSelector::Latest => return Ok(head.height),
            BlockSelector::Height(height) => {
                (height <= head.height, Ok(Some(height)), format!("height {height}"))
            }
            BlockSelector::Position(position) => (
                position < head.get_end_position(),
                log.find_height_by_position(position),
                format!("position {position}"),
            ),
            BlockSelector::TimeUs(time_us) if time_us < self.genesis.timestamp_us => {
                return Err(QueryError::Invalid(format!("time {time_us} us is before the genesis")));
            }
            BlockSelector::TimeUs(time_us) => {
                (time_us < head.timestamp_us, log.find_height_by_time(time_us), format!("time {time_us} us"))
            }
        };
        if !is_final {
            return Err(QueryError::NotFound(format!(
                "{subject} is not final; the final height is {}",
                head.height
            )));
        }
        height
            .map_err(|error| self.describe_storage_error(error))?
            .ok_or_else(|| QueryError::Unavailable(format!("this node does not hold {subject}")))
    }

    /// Keeps the state at `height` readable for a download, and returns `height`.
    fn retain_state(
        &self,
        ledger: &Ledger,
        requester: Requester,
        height: u64,
        now_us: u64,
    ) -> Result<u64, ReadError> {
        if height > ledger.get_final_height() {
            return Err(ReadError::NotFinal { height, final_height: ledger.get_final_height() });
        }
        let mut served_states = self.served_states.lock();
        if let Some((_, last_use_us)) = served_states.get_mut(&(requester, height)) {
            *last_use_us = now_us;
            return Ok(height);
        }
        let mut own_states = served_states.range((requester, 0)..=(requester, u64::MAX)).map(|(key, _)| *key);
        let replaced_key = match requester {
            Requester::Client if own_states.clone().count() == MAX_CLIENT_STATES => return Ok(height),
            Requester::Client => None,
            Requester::Peer(_) => own_states.next(),
        };
        // A delayed request of a peer's earlier attempt must not release the state of its current one.
        if replaced_key.is_none_or(|(_, replaced_height)| replaced_height < height) {
            served_states.insert((requester, height), (ledger.pin_height(height)?, now_us));
            served_states.retain(|key, _| Some(*key) != replaced_key);
        }
        Ok(height)
    }

    /// Releases the states of downloads that have ended or hold too much memory. Call it periodically.
    pub fn release_served_states(&self, now_us: u64) {
        if self.served_states.lock().is_empty() {
            return;
        }
        let get_sizes = |ledger: &Ledger| (ledger.get_retained_bytes(), ledger.get_account_count() as usize);
        let (retained_bytes, account_count) = self.ledger.read().as_ref().map_or((usize::MAX, 0), get_sizes);
        let mut served_states = self.served_states.lock();
        served_states.retain(|_, (_, last_use_us)| now_us < *last_use_us + SERVED_STATE_TIMEOUT_US);
        let get_rank = |&(requester, height): &(Requester, u64)| (requester != Requester::Client, height);
        if retained_bytes > MAX_RETAINED_BYTES.max(account_count * MAX_RETAINED_BYTES_PER_ACCOUNT)
            && let Some(key) = served_states.keys().copied().min_by_key(get_rank)
        {
            served_states.remove(&key);
        }
    }
}

/// Returns the height of `head` or `final_vote`, whichever is higher. Fails with `HeightNotReached` if the
/// block of `final_vote` is above the head and has not been executed.
fn select_height(ledger: &Ledger, head: &Header, final_vote: Option<Vote>) -> Result<u64, QueryError> {
    let Some(vote) = final_vote.filter(|vote| vote.height >= head.height) else { return Ok(head.height) };
    if ledger.get_header(vote.height).is_some_and(|header| header.compute_hash() == vote.block_hash) {
        return Ok(vote.height);
    }
    if vote.height == head.height {
        return Err(QueryError::Invalid(format!(
            "certificate is not for the final block at height {}",
            head.height
        )));
    }
    Err(QueryError::HeightNotReached { min_height: vote.height, height: head.height })
}
