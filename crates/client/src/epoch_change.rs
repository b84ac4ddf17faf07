//! Submits the three operations of an epoch change: schedule, activate and cancel.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use attestlog_types::epoch::{EpochConfig, Readiness, SignedProposal, check_readiness};
use attestlog_types::wire::encode_frame;
use attestlog_types::{Action, Envelope, Hash, Operation, SigningKey, compute_attachment_hash};
use futures_util::future::join_all;

use crate::{Outcome, Reader, Submitter};

const READINESS_TIMEOUT: Duration = Duration::from_secs(1);

/// What the members of a scheduled epoch have just stated.
pub struct ReadinessSurvey {
    /// Why each member that gave no valid statement did not, by name.
    pub unready: BTreeMap<String, String>,
    /// The statements, if they allow the change. Otherwise what it waits for.
    pub verdict: Result<Vec<Readiness>, String>,
}

impl ReadinessSurvey {
    /// Applies the ledger's rule, and adds none.
    pub async fn collect(reader: &Reader, current: &EpochConfig, scheduled: &EpochConfig) -> Self {
        let (reader, config_hash) = (reader.with_timeout(READINESS_TIMEOUT), scheduled.compute_hash());
        let replies = join_all(scheduled.nodes.iter().map(|member| reader.read_readiness(member))).await;
        let head_time_us = reader.get_verifier().get_head().map(|it| it.header.timestamp_us);
        let time_us = reader.get_time_us().max(head_time_us.unwrap_or(0));
        let (mut statements, mut unready) = (Vec::new(), BTreeMap::new());
        for (member, reply) in scheduled.nodes.iter().zip(replies) {
            let cause = match reply {
                Ok(statement) if statement.is_valid(&config_hash, member, time_us) => {
                    statements.push(statement);
                    continue;
                }
                Ok(_) => "its statement is old, or is not for this change".into(),
                Err(cause) => cause,
            };
            unready.insert(member.name.clone(), cause);
        }
        let verdict = check_readiness(current, scheduled, &statements, time_us).map_err(|error| {
            let mut members = scheduled.iter_new_keys(current).chain(&scheduled.nodes);
            match members.find_map(|member| unready.get_key_value(&member.name)) {
                Some((name, cause)) => format!("{error}; {name} is not ready: {cause}"),
                None => error.to_string(),
            }
        });
        Self { unready, verdict: verdict.map(|()| statements) }
    }
}

/// Each method returns once its operation is committed.
pub struct EpochSubmitter {
    pub reader: Reader,
    pub submitter: Submitter,
    /// The key of `submitter`. Only `activate_change` works without the `administer` permission.
    pub key: SigningKey,
}

impl EpochSubmitter {
    pub async fn schedule_change(&self, signed: &SignedProposal) -> Result<()> {
        self.submit_attachment(&encode_frame(signed), |attachment_hash| Action::ScheduleEpoch {
            attachment_hash,
        })
        .await
    }

    /// The block that commits this ends the epoch.
    pub async fn activate_change(&self, statements: &[Readiness]) -> Result<()> {
        let create_action = |attachment_hash| Action::ActivateEpoch { attachment_hash };
        self.submit_attachment(&encode_frame(&statements), create_action).await
    }

    pub async fn cancel_change(&self, scheduled: &EpochConfig) -> Result<()> {
        let operation = self.create_operation(Action::CancelEpoch { config_hash: scheduled.compute_hash() });
        check_committed(&operation, self.submitter.submit(vec![operation]).await?)
    }

    async fn submit_attachment(&self, attachment: &[u8], create_action: fn(Hash) -> Action) -> Result<()> {
        let operation = self.create_operation(create_action(compute_attachment_hash(attachment)));
        let (genesis, signer) = (self.reader.get_genesis(), self.submitter.get_signer_index());
        let envelope = Envelope::sign_with_attachment(genesis, signer, &self.key, operation, attachment)?;
        check_committed(&operation, self.submitter.submit_envelope(envelope).await?)
    }

    fn create_operation(&self, action: Action) -> Operation {
        Operation::new(crate::generate_id(), action)
    }
}

fn check_committed(operation: &Operation, mut outcomes: Vec<Outcome>) -> Result<()> {
    let name = operation.kind.get_name();
    match outcomes.pop().context("the client returned no outcome")? {
        Outcome::Committed(_) => Ok(()),
        Outcome::Rejected { reason, .. } => bail!("{name} was rejected: {}", reason.get_name()),
        Outcome::Pending(cause) => bail!("the outcome of {name} {} is not known yet: {cause}", operation.id),
        outcome => bail!("{name} {} is {}", operation.id, outcome.get_status()),
    }
}
