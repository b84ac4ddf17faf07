//! Reads one node, or the gateway, through `POST /v1/query`.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use attestlog_client::ReadError;
use attestlog_types::account_denial::DenialRequest;
use attestlog_types::epoch::{EpochChain, EpochProof, SignedClaim};
use attestlog_types::state::StateChunk;
use attestlog_types::stored_proof::StoredProof;
use attestlog_types::wire::{
    Answer, BlockSelector, MAX_ACCOUNT_IDS, MAX_REPLY_BYTES, MAX_WAIT_MS, Query, QueryError, QueryReply,
    encode_frame,
};
use attestlog_types::{Currency, CurrencySource, FinalityProof, Header};
use foldhash::HashMap;
use ureq::Agent;

use super::http_agent::create_agent;
use super::{EncodedBatch, LogAccess, OfferedState, REQUEST_BYTES, Source};

/// How long a request is repeated while the token's share of the server is used up.
const OVERLOAD_TIMEOUT: Duration = Duration::from_secs(30);
const OVERLOAD_RETRY_DELAY: Duration = Duration::from_secs(1);

pub struct HttpAccess {
    agent: Agent,
    query_url: String,
    authorization: String,
    /// `None` has the server run a freshness round for the head.
    min_height: Option<u64>,
}

impl HttpAccess {
    pub fn new(url: &str, token: &str, ca_path: Option<&Path>, min_height: Option<u64>) -> Result<Self> {
        Ok(Self {
            agent: create_agent(url, ca_path)?,
            query_url: format!("{}/v1/query", url.trim_end_matches('/')),
            authorization: format!("Bearer {token}"),
            min_height,
        })
    }

    fn send_query(&self, query: Query) -> Result<Answer> {
        self.send_query_at(0, query)
    }

    fn send_query_at(&self, min_height: u64, query: Query) -> Result<Answer> {
        self.post_query(&self.query_url, min_height, query)
    }

    fn send_fresh_query(&self, query: Query) -> Result<Answer> {
        self.post_query(&format!("{}?fresh=true", self.query_url), 0, query)
    }

    fn post_query(&self, url: &str, min_height: u64, query: Query) -> Result<Answer> {
        let send_request = || {
            let (frame, deadline) = (encode_frame(&(min_height, query)), Instant::now() + OVERLOAD_TIMEOUT);
            let mut response = loop {
                let request = self.agent.post(url).header("Authorization", &self.authorization);
                let response = request.content_type("application/octet-stream").send(&frame[..])?;
                if response.status() != 429 || Instant::now() >= deadline {
                    break response;
                }
                std::thread::sleep(OVERLOAD_RETRY_DELAY);
            };
            if let Some(location) =
                response.headers().get("Location").filter(|_| response.status().is_redirection())
            {
                bail!(
                    "the server redirects to {location:?}; if you trust that address with the token, pass it as --url"
                );
            }
            let body = response.body_mut().with_config().limit(MAX_REPLY_BYTES as u64).read_to_vec()?;
            let excerpt = || String::from_utf8_lossy(&body[..body.len().min(300)]).escape_debug().to_string();
            ensure!(response.status().is_success(), "{}: {}", response.status(), excerpt());
            Ok(borsh::from_slice::<Result<QueryReply, QueryError>>(&body)??.answer)
        };
        send_request().with_context(|| format!("POST {url}"))
    }

    fn query_boundary_link(&self, height: u64) -> Result<FinalityProof> {
        match self.send_query(Query::BoundaryLink { height })? {
            Answer::Finality(link) => Ok(*link),
            _ => bail!("{} did not answer with a link from height {height}", self.query_url),
        }
    }

    /// Fails unless a blocking set denies `account`. Accounts are never removed, so a denial at any height shows that
    /// the genesis lacks it.
    fn check_absence(&self, log: &Source, account: u64) -> Result<()> {
        let request = DenialRequest { account, nonce: rand::random() };
        let Answer::AccountDenials(denials) = self.send_query(Query::AccountDenials(request))? else {
            bail!("{} did not answer with denials of account {account}", self.query_url);
        };
        let epochs = log.get_epochs();
        let committee = epochs.get_latest();
        denials.iter().try_for_each(|denial| denial.verify(committee, &request))?;
        let verifiers = BTreeSet::from_iter(denials.iter().map(|denial| denial.verifier));
        let stake = verifiers.into_iter().map(|verifier| committee.get_stake(verifier)).sum();
        ensure!(committee.is_blocking(stake), "a stake of {stake} denies account {account}");
        Ok(())
    }

    fn read_chunk(&self, height: u64, index: u32) -> Result<StateChunk> {
        match self.send_query(Query::StateChunk { height, index })? {
            Answer::StateChunk(bytes) => Ok(StateChunk::decode(&bytes)?),
            _ => bail!("{} did not answer with state chunk {index}", self.query_url),
        }
    }
}

impl LogAccess for HttpAccess {
    fn read_finality(&self, selector: BlockSelector) -> Result<FinalityProof> {
        let query = || Query::Finality(selector);
        let answer = match (selector, self.min_height) {
            // A lower head lets the caller name the height at which the log ends.
            (BlockSelector::Latest, Some(height)) => {
                self.send_query_at(height, query()).or_else(|_| self.send_query(query()))
            }
            (BlockSelector::Latest, None) => self.send_fresh_query(query()),
            // A final block never changes, so only the answer that it is missing can be stale.
            (_, None) => self.send_query(query()).or_else(|_| self.send_fresh_query(query())),
            (_, Some(_)) => self.send_query(query()),
        };
        match answer? {
            Answer::Finality(proof) => Ok(*proof),
            _ => bail!("{} did not answer with a proof of finality", self.query_url),
        }
    }

    fn read_latest_finality(&self, log: &Source) -> Result<FinalityProof> {
        if self.min_height.is_some() {
            return self.read_finality(BlockSelector::Latest);
        }
        log.fetch_epochs(u64::MAX)?;
        loop {
            let nonce = rand::random();
            let Answer::FreshnessProof(proof) = self.send_query(Query::FreshnessProof { nonce })? else {
                bail!("{} did not answer with a proof of freshness", self.query_url);
            };
            let epochs = log.fetch_epochs(proof.epoch)?;
            let committee = epochs.select_committee(SignedClaim::Undated)?;
            let describe_error = || format!("{} has no valid proof of freshness", self.query_url);
            let bound = proof.verify(committee, &nonce).with_context(describe_error)?;
            let min_height = bound.height;
            let Answer::Finality(head) =
                self.send_query_at(min_height, Query::Finality(BlockSelector::Latest))?
            else {
                bail!("{} did not answer with a proof of finality", self.query_url);
            };
            let header = log.verify_finality(&head)?;
            let height = header.height;
            ensure!(
                bound.is_reached_by(&header),
                "{} answered at height {height} with a block before the fresh height {min_height}",
                self.query_url
            );
            if header.get_child_epoch() == proof.epoch {
                return Ok(*head);
            }
            // The round's epoch has ended, and its successor may have later blocks.
            log.fetch_epochs(header.get_child_epoch())?.find_committee(header.get_child_epoch())?;
        }
    }

    fn read_epoch_proofs(&self, from_epoch: u64) -> Result<Vec<Arc<EpochProof>>> {
        match self.send_query(Query::EpochProofs { from_epoch })? {
            Answer::EpochProofs(proofs) => Ok(proofs),
            _ => bail!("{} did not answer with epoch proofs", self.query_url),
        }
    }

    fn read_boundary_link(&self, _: &EpochChain, height: u64) -> Result<Option<FinalityProof>> {
        self.query_boundary_link(height).map(Some)
    }

    fn renew_finality(&self, _: &EpochChain, height: u64) -> Result<StoredProof<FinalityProof>> {
        match self.send_query(Query::Renewal { height }) {
            Ok(Answer::Renewal(renewed)) => Ok((*renewed).into()),
            Ok(_) => bail!("{} did not answer with a renewal of height {height}", self.query_url),
            // The server is a node.
            Err(error) if matches!(error.downcast_ref(), Some(QueryError::Invalid(_))) => {
                self.query_boundary_link(height).map(StoredProof::without_renewal)
            }
            Err(error) => Err(error),
        }
    }

    fn read_batch(&self, parent: &Header, last_height: u64) -> Result<EncodedBatch> {
        let from_height = parent.height + 1;
        let describe_error = || format!("cannot read the block at height {from_height}");
        let query = Query::Blocks { from_height, max_bytes: REQUEST_BYTES, wait_ms: MAX_WAIT_MS };
        match self.send_query(query).with_context(describe_error)? {
            Answer::Blocks { blocks, finality: Some(finality) } => {
                Ok(EncodedBatch::from_reply(blocks, *finality, parent, last_height))
            }
            _ => bail!(describe_error()),
        }
    }

    fn read_currencies(
        &self,
        log: &Source,
        end: &Header,
        sources: &[CurrencySource],
    ) -> Result<Option<Vec<Option<Currency>>>> {
        let mut currencies = Vec::with_capacity(sources.len());
        for sources in sources.chunks(MAX_ACCOUNT_IDS) {
            let ids = BTreeSet::from_iter(sources.iter().filter_map(|source| source.get_account()));
            let query = Query::Accounts { ids: Vec::from_iter(ids), certificate: None };
            let Answer::Accounts { proof, finality: Some(finality) } =
                self.send_query_at(end.height, query)?
            else {
                bail!("{} did not answer with a proof of accounts", self.query_url);
            };
            log.verify_finality(&finality)?;
            let mut accounts = HashMap::default();
            if let Some(proof) = proof {
                let (slots, proven) = (proof.slots.clone(), proof.check_inclusion(&finality.header)?);
                accounts.extend(
                    proven
                        .iter_accounts()
                        .zip(slots)
                        .map(|(account, slot)| (account.id, (account.currency, slot))),
                );
            }
            for source in sources {
                let (currency, slot) = source.get_account().and_then(|id| accounts.get(&id).copied()).unzip();
                if let (CurrencySource::GenesisAccount(id), None) = (source, currency) {
                    self.check_absence(log, *id).context(ReadError::Unconfirmed)?;
                }
                currencies.push(source.resolve(currency, || slot < Some(log.genesis.account_count))?);
            }
        }
        Ok(Some(currencies))
    }

    fn open_state(&self) -> Result<Option<OfferedState<'_>>> {
        let Answer::StateManifest { manifest, finality } =
            self.send_query(Query::StateManifest { height: None })?
        else {
            bail!("{} did not answer with a state manifest", self.query_url);
        };
        let height = finality.header.height;
        let read_chunk = Box::new(move |index| self.read_chunk(height, index));
        Ok(Some(OfferedState { finality: *finality, manifest, read_chunk }))
    }
}
