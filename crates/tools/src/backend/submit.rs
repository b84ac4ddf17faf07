//! Submits one operation and reports its outcome.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use attestlog_api::json::{SubmitResults, TransferResult};
use attestlog_client::{Outcome, generate_id};
use attestlog_config::DEFAULT_KEY_NAMESPACE;
use attestlog_types::{Action, KeyHash, Operation, OperationKind, TransferId, parse_reference};
use clap::Args;

use crate::connection::SubmitArguments;
use crate::output::OutputArguments;

#[derive(Args, Debug)]
pub struct KeyArguments {
    /// The caller's name for the operation, in 1 to 255 bytes. It takes effect once for that name.
    #[arg(long, value_name = "TEXT")]
    idempotency_key: Option<String>,
    /// The namespace of the key, as in a token's record.
    #[arg(long, value_name = "NAME", default_value = DEFAULT_KEY_NAMESPACE, requires = "idempotency_key")]
    key_namespace: String,
}

impl KeyArguments {
    pub fn compute_hash(&self) -> Result<Option<KeyHash>> {
        Ok(self.idempotency_key.as_ref().map(|key| KeyHash::new(&self.key_namespace, key)).transpose()?)
    }
}

#[derive(Args, Debug)]
pub struct OperationArguments {
    /// The UUIDv7 of an earlier attempt, to get its outcome instead of acting twice [default: a new one].
    #[arg(long)]
    id: Option<TransferId>,
    #[command(flatten)]
    idempotency: KeyArguments,
    #[command(flatten)]
    pub submit: SubmitArguments,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Args, Debug)]
pub struct LabeledArguments {
    /// A type or reason code, which the log keeps.
    #[arg(long, default_value_t = 0)]
    code: u16,
    /// An external reference, which the log keeps: up to 16 ASCII characters, or 32 hexadecimal digits.
    #[arg(long, value_parser = parse_reference, default_value = "", hide_default_value = true)]
    reference: [u8; 16],
    #[command(flatten)]
    common: OperationArguments,
}

impl LabeledArguments {
    pub async fn submit_action(&self, action: Action) -> Result<()> {
        action.check_values()?;
        let Self { code, reference, .. } = *self;
        self.common.submit_operation(|id| Operation { code, reference, ..Operation::new(id, action) }).await
    }
}

impl OperationArguments {
    pub async fn submit_action(&self, action: Action) -> Result<()> {
        self.submit_operation(|id| Operation::new(id, action)).await
    }

    /// Prints the outcome, and fails unless it is `committed`.
    async fn submit_operation(&self, build_operation: impl FnOnce(TransferId) -> Operation) -> Result<()> {
        let KeyArguments { idempotency_key: key, key_namespace } = &self.idempotency;
        let idempotency_key =
            key.as_ref().map(|key| KeyHash::for_submission(key_namespace, key)).transpose()?;
        let reader = self.submit.cluster.create_reader()?;
        let submitter = self.submit.start_submitter(&reader).await?;
        // An id from a wrong wall clock would make a new keyed request too old to pay.
        let deadline = tokio::time::Instant::now() + submitter.get_config().timeout;
        while self.id.is_none() && key.is_some() && reader.find_time_us().is_none() {
            if tokio::time::Instant::now() >= deadline {
                bail!("nothing was submitted, because no quorum of verifiers has told the cluster's time");
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        let id = self.id.unwrap_or_else(generate_id);
        let retry_advice = match idempotency_key {
            Some(_) => "repeat the command, whose idempotency key cannot act twice".to_owned(),
            None => format!("repeat the command with --id {id}, which cannot act twice"),
        };
        let operation = Operation { idempotency_key, ..build_operation(id) };
        let mut submission = std::pin::pin!(submitter.submit(vec![operation]));
        // Whoever interrupts a slow command needs the id.
        let outcomes = match tokio::time::timeout(Duration::from_millis(300), &mut submission).await {
            Ok(outcomes) => outcomes,
            Err(_) => {
                tracing::info!("waiting for the outcome; if interrupted, {retry_advice}");
                submission.await
            }
        };
        let mut outcomes = outcomes?;
        let result = SubmitResults::new(&[operation], &outcomes, true).results.pop();
        let (outcome, result) = outcomes.pop().zip(result).context("the client returned no outcome")?;
        let mut report = serde_json::to_value(prepare_report(result, self.output))?;
        let id = outcome.resolve_id(id);
        // An error from here on must not read as a refusal.
        let describe_failure = || format!("id {id} is {}; {retry_advice}", outcome.get_status());
        if operation.kind == OperationKind::AddSigner && outcome.get_receipt().is_some() {
            // Envelopes name their signer by this index.
            let signer =
                reader.find_signer(operation.get_signer_settings().0).await.with_context(describe_failure)?;
            report["signer_index"] = signer.map(|(index, _)| index).into();
        }
        self.output.print_proof(&report, &reader.get_epochs()).with_context(describe_failure)?;
        match outcome {
            Outcome::Committed(_) => Ok(()),
            Outcome::Rejected { reason, .. } => bail!("rejected: {}", reason.get_name()),
            Outcome::Conflict(_) if idempotency_key.is_some() => {
                bail!(
                    "the idempotency key or the id belongs to the earlier operation {id}, which has other content"
                )
            }
            Outcome::Conflict(_) => bail!("id {id} belongs to an earlier operation with other content"),
            Outcome::GroupConflict(_) => bail!("id {id} was rejected as a member of a linked group"),
            Outcome::Unknown(reason) => {
                bail!("id {id} may have taken effect, so a new id may act twice: {reason}")
            }
            Outcome::Expired => bail!("id {id} has expired without an outcome; use a new id"),
            Outcome::Pending(cause) => bail!("the outcome is not known yet ({cause}); {retry_advice}"),
        }
    }
}

/// Returns `result` as the report of a command. A receipt is too long for the text form.
pub fn prepare_report(result: TransferResult, output: OutputArguments) -> TransferResult {
    TransferResult { receipt: result.receipt.filter(|_| output.is_json()), ..result }
}
