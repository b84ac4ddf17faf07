//! Load through the Rust client: one submitter for each client, and one shared reader.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use attestlog_client::{LookupResult, Outcome, Reader, Receipt, Submitter, SubmitterConfig};
use attestlog_config::ClusterDirectory;
use attestlog_types::{Genesis, SigningKey, TransferId};
use tokio::time::{Instant, timeout_at};

use super::CONNECT_TIMEOUT;
use crate::LoadOptions;
use crate::measurement::Counts;
use crate::recorder::{Recorder, Status, TransferResult};
use crate::stages::Sample;
use crate::workload::Batch;

/// Time to prove that an id has expired, once its window has closed.
const EXPIRY_MARGIN: Duration = Duration::from_secs(60);

pub(super) struct DirectTarget {
    pub reader: Reader,
    lookup_reader: Reader,
    submitters: Vec<Submitter>,
}

impl DirectTarget {
    pub async fn connect(
        directory: &ClusterDirectory,
        options: &LoadOptions,
        key_indexes: &[usize],
    ) -> Result<Self> {
        let reader = Reader::from_directory(directory)?;
        let config = SubmitterConfig {
            linger: options.linger,
            max_envelope_operations: options.envelope_size as usize,
            // The pacer enforces the limit for all clients together.
            max_in_flight_operations: u32::MAX,
            timeout: Duration::from_millis(reader.get_genesis().id_window_after_ms.into()) + EXPIRY_MARGIN,
            traces_envelopes: !options.no_stages,
            ..SubmitterConfig::default()
        };
        let key_count = key_indexes.iter().max().map_or(1, |index| index + 1);
        let keys =
            load_signing_keys(directory, reader.get_genesis(), options.first_submitter.into(), key_count)?;
        let mut submitters = Vec::with_capacity(key_indexes.len());
        for client in key_indexes {
            let key = keys[client % keys.len()].clone();
            let submitter = match options.isolated_clients {
                true => Submitter::start_isolated(&reader, key, config).await,
                false => Submitter::start(&reader, key, config).await,
            };
            submitters.push(submitter.with_context(|| format!("cannot start client {client}"))?);
        }
        let deadline = Instant::now() + CONNECT_TIMEOUT;
        for submitter in &submitters {
            if timeout_at(deadline, submitter.wait_until_accepting()).await.is_err() {
                let cause = submitter.get_statistics().last_connection_error;
                let cause = cause.map(|error| format!("; {error}")).unwrap_or_default();
                bail!("no sequencer accepted transfers within {CONNECT_TIMEOUT:?}{cause}");
            }
        }
        Ok(Self { lookup_reader: reader.create_isolated_reader(), reader, submitters })
    }

    pub fn send_batch(&self, client: usize, Batch { operations, tickets }: Batch, recorder: &Arc<Recorder>) {
        let (outcome_recorder, submitted_us) = (recorder.clone(), recorder.get_time_us());
        let on_outcome = move |index: usize, outcome: Outcome| {
            if let Some(trace) = outcome.get_receipt().and_then(Receipt::get_trace).cloned() {
                let (scheduled_us, finished_us) =
                    (tickets[index].scheduled_us, outcome_recorder.get_time_us());
                outcome_recorder.record_sample(Sample { scheduled_us, submitted_us, finished_us, trace });
            }
            outcome_recorder.record_transfer(client, tickets[index], convert_outcome(&outcome));
        };
        if let Err(error) = self.submitters[client].submit_with_callback(operations, on_outcome) {
            recorder.abort_run(format!("client {client} cannot submit: {error}"));
        }
    }

    pub async fn read_account(&self, account: u64) -> Result<()> {
        Ok(self.reader.read_account(account).await.map(drop)?)
    }

    pub async fn is_transfer_found(&self, id: TransferId) -> Result<bool> {
        Ok(matches!(self.lookup_reader.lookup_id(id).await?, LookupResult::Found(_)))
    }

    pub fn get_counts(&self) -> Counts {
        let mut counts = Counts::default();
        for statistics in self.submitters.iter().map(Submitter::get_statistics) {
            counts.refused_count += statistics.refused_count;
            counts.resent_count += statistics.resent_count;
            counts.envelope_count += statistics.envelope_count;
            counts.signed_count += statistics.operation_count;
        }
        counts
    }
}

fn convert_outcome(outcome: &Outcome) -> TransferResult {
    let (status, reason) = match outcome {
        Outcome::Committed(_) => (Status::Committed, None),
        Outcome::Rejected { reason, .. } => (Status::Rejected, Some(*reason)),
        Outcome::Conflict(_) | Outcome::GroupConflict(_) => (Status::Conflict, None),
        Outcome::Expired => (Status::Expired, None),
        Outcome::Unknown(_) => (Status::Unknown, None),
        Outcome::Pending(_) => (Status::Pending, None),
    };
    let (position, height) =
        outcome.get_receipt().map_or((0, 0), |receipt| (receipt.get_position(), receipt.get_height()));
    TransferResult { status, reason, position, height }
}

/// Returns up to `max_count` of the submitter keys in `genesis` from `first_index`, or the operator's key if it has none.
fn load_signing_keys(
    directory: &ClusterDirectory,
    genesis: &Genesis,
    first_index: usize,
    max_count: usize,
) -> Result<Vec<SigningKey>> {
    let mut keys = Vec::new();
    if directory.get_submitter_seed_path().try_exists()? {
        for index in first_index..first_index + max_count {
            let key = directory.load_submitter_key(index)?;
            if genesis.find_signer(&key.get_public_key()).is_none() {
                break;
            }
            keys.push(key);
        }
    }
    if keys.is_empty() {
        ensure!(
            first_index == 0,
            "--first-submitter is {first_index}, but the genesis has no such submitter key"
        );
        keys.push(directory.load_operator_key().context(
            "bench needs client/submitters.seed (from `init --submitters 512`) or client/operator.key",
        )?);
    }
    Ok(keys)
}
