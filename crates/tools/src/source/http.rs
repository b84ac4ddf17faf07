//! Reads one node or gateway through the client of the packages.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use attestlog_client::http::{Authorities, Client, ClientConfig, HttpReader, ProxyRule};
use attestlog_client::{NodeError, ReadError};
use attestlog_types::epoch::EpochChain;
use attestlog_types::stored_proof::StoredProof;
use attestlog_types::wire::{Answer, BlockSelector, MAX_WAIT_MS, Query, QueryError};
use attestlog_types::{Currency, CurrencySource, FinalityProof, Header, VerifyError};
use tokio::runtime::Runtime;

use super::{EncodedBatch, LogAccess, OfferedState, REQUEST_BYTES};
use crate::chain::InvalidLog;
use crate::connection::{create_runtime, get_variable};
use crate::trust_store::{has_custom_roots, load_certificates};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a request is repeated while the token's share of the server is used up.
const OVERLOAD_TIMEOUT: Duration = Duration::from_secs(30);

pub struct HttpAccess {
    reader: HttpReader,
    min_height: Option<u64>,
    runtime: Runtime,
}

impl HttpAccess {
    /// `ca_path` names PEM certificates to trust instead of the system's authorities.
    pub fn new(
        url: &str,
        token: String,
        ca_path: Option<&Path>,
        epochs: EpochChain,
        min_height: Option<u64>,
    ) -> Result<Self> {
        ensure!(
            !url.contains('@'),
            "--url must not hold a user or password; pass the token with --token-file"
        );
        let is_encrypted = url.trim().to_ascii_lowercase().starts_with("https:");
        let config = ClientConfig {
            gateway_urls: vec![url.into()],
            gateway_token: token,
            authorities: if is_encrypted { load_authorities(ca_path)? } else { Authorities::System },
            proxy_rule: ProxyRule::Strict,
            // The command's error has the cause.
            failure_logger: Some(std::sync::Arc::new(|_, _| {})),
            ..ClientConfig::default()
        };
        let reader = Client::from_epochs(epochs, config).context("--url is unusable")?.get_reader();
        let reader = if min_height.is_some() { reader.with_min_height(0) } else { reader };
        Ok(Self { reader: reader.with_timeout(REQUEST_TIMEOUT), min_height, runtime: create_runtime()? })
    }

    /// The reader's error names no height, which an audit must report.
    fn find_invalid_certificate(&self, selector: BlockSelector) -> Option<InvalidLog> {
        let (reader, query) = (self.reader.with_min_height(0), Query::Finality(selector));
        let Answer::Finality(proof) = self.run_read(|| reader.query_server(&query)).ok()?.answer else {
            return None;
        };
        let is_invalid = |error: &VerifyError| {
            !matches!(error, VerifyError::UnknownEpoch { .. } | VerifyError::UnknownIncarnation(_))
        };
        let error = reader.get_epochs().verify_linked_finality(&proof).err().filter(is_invalid)?;
        Some(InvalidLog::new(proof.certificate.map_or(0, |certificate| certificate.vote.height), error))
    }

    /// The reader waits for the server's `Retry-After`.
    fn run_read<T, F: Future<Output = Result<T, ReadError>>>(
        &self,
        read: impl Fn() -> F,
    ) -> Result<T, ReadError> {
        let deadline = Instant::now() + OVERLOAD_TIMEOUT;
        loop {
            match self.runtime.block_on(read()) {
                Err(ReadError::Node { error: NodeError::Query(QueryError::Overloaded), .. })
                    if Instant::now() < deadline => {}
                result => return result,
            }
        }
    }
}

/// `SSL_CERT_FILE` applies to every tool, so `CURL_CA_BUNDLE` replaces the system's authorities but not those.
fn load_authorities(ca_path: Option<&Path>) -> Result<Authorities> {
    let bundle_path = get_variable("CURL_CA_BUNDLE").map(PathBuf::from).filter(|_| ca_path.is_none());
    let mut certificates = load_certificates(ca_path.or(bundle_path.as_deref()))?;
    if bundle_path.is_some() && has_custom_roots() {
        certificates.extend(load_certificates(None)?);
    }
    Ok(Authorities::Certificates(certificates.iter().map(|certificate| certificate.to_vec()).collect()))
}

impl LogAccess for HttpAccess {
    fn read_finality(&self, selector: BlockSelector) -> Result<FinalityProof> {
        let result = match (selector, self.min_height) {
            (BlockSelector::Latest, Some(height)) => self.run_read(|| self.reader.wait_for_head(height)),
            _ => self.run_read(|| self.reader.read_finality(selector)),
        };
        if let Err(error @ ReadError::Node { error: NodeError::InvalidReply(_), .. }) = &result
            && let Some(invalid) = self.find_invalid_certificate(selector)
        {
            return Err(anyhow::Error::from(invalid).context(error.to_string()));
        }
        Ok(result?)
    }

    fn make_first_round_optional(&mut self) {
        self.reader = self.reader.with_optional_first_round();
    }

    fn update_epochs(&self, epochs: &mut EpochChain) -> Result<()> {
        *epochs = self.reader.get_epochs();
        Ok(())
    }

    fn renew_finality(&self, _: &EpochChain, height: u64) -> Result<StoredProof<FinalityProof>> {
        match self.run_read(|| self.reader.fetch_renewal(height)) {
            // The server is a node.
            Err(ReadError::InvalidQuery(_)) => {
                Ok(StoredProof::without_renewal(self.run_read(|| self.reader.read_boundary_link(height))?))
            }
            result => Ok(result?.into()),
        }
    }

    /// The caller verifies the blocks on all cores, and names the first invalid one.
    fn read_batch(&self, parent: &Header, last_height: u64) -> Result<EncodedBatch> {
        let from_height = parent.height + 1;
        let describe_error = || format!("cannot read the block at height {from_height}");
        let query = Query::Blocks { from_height, max_bytes: REQUEST_BYTES, wait_ms: MAX_WAIT_MS };
        match self.run_read(|| self.reader.query_server(&query)).with_context(describe_error)?.answer {
            Answer::Blocks { blocks, finality: Some(finality) } => {
                Ok(EncodedBatch::from_reply(blocks, *finality, parent, last_height))
            }
            _ => bail!(describe_error()),
        }
    }

    fn read_currencies(&self, sources: &[CurrencySource]) -> Result<Option<Vec<Option<Currency>>>> {
        Ok(Some(self.run_read(|| self.reader.read_currencies(sources))?))
    }

    fn open_state(&self) -> Result<Option<OfferedState<'_>>> {
        // Any state at or above the floor height will do, which includes the caller's cut-off.
        let reader = self.reader.with_min_height(0);
        let state = self.run_read(|| reader.read_manifest(None))?;
        Ok(Some(OfferedState {
            finality: state.finality.clone(),
            manifest: state.manifest.clone(),
            concurrent_chunk_count: 1,
            read_chunk: Box::new(move |index| Ok(self.run_read(|| self.reader.read_chunk(&state, index))?)),
        }))
    }
}
