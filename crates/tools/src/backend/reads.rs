//! Prints the outcome of an id or a key, an account or a hold.

use anyhow::{Context, Result, ensure};
use attestlog_api::IdState;
use attestlog_api::json::{
    AccountFields, Hex, OpenHold, ResultBuilder, StatementDocument, SubmitResults, Time, TransferResult,
    TransferStatus,
};
use attestlog_client::{KeyRead, Outcome, PastBalance, Reader, UnknownReason, renew_receipt};
use attestlog_types::epoch::EpochChain;
use attestlog_types::statement::Subject;
use attestlog_types::{AccountState, Header, KeyHash, TransferId};
use clap::Args;
use serde_json::{Value, json};

use super::archived;
use super::submit::prepare_report;
use crate::account_scan::rebuild_balance;
use crate::connection::{ClusterReadArguments, PastReadArguments};
use crate::cutoff::{Cutoff, parse_time_us, resolve_cutoff};
use crate::output::OutputArguments;

#[derive(Args, Debug)]
pub struct ReadArguments {
    #[command(flatten)]
    pub cluster: ClusterReadArguments,
    #[command(flatten)]
    pub output: OutputArguments,
}

#[derive(Args, Debug)]
pub struct PastArguments {
    #[command(flatten)]
    pub cluster: PastReadArguments,
    #[command(flatten)]
    pub output: OutputArguments,
}

#[derive(Args, Debug)]
pub struct BalanceArguments {
    account: u64,
    /// Print the balance at the last block up to this time, such as 2027-01-31T23:59:59+03:00.
    #[arg(long, value_name = "TIME", value_parser = parse_time_us)]
    at: Option<u64>,
    /// Print a JSON statement that a quorum has signed, which shows no other account.
    #[arg(long, conflicts_with_all = ["at", "archive"])]
    statement: bool,
    #[command(flatten)]
    common: PastArguments,
}

/// Returns the fields of `GET /v1/accounts/{id}`, and the time of the height.
pub fn describe_balance(state: &AccountState, header: &Header) -> Value {
    let mut report = json!({"id": state.account.id.to_string()});
    let times = json!({"height": header.height, "timestamp": Time(header.timestamp_us)});
    for fields in [json!(AccountFields::from(state)), times] {
        fields.as_object().into_iter().flatten().for_each(|(name, value)| report[name] = value.clone());
    }
    report
}

pub async fn print_lookup(id: TransferId, arguments: &PastArguments) -> Result<()> {
    if let Some(source) = arguments.cluster.open_archive()? {
        let state = archived::look_up_id(&source, id)?;
        let result = ResultBuilder::default().describe_state(id, &state, true);
        return print_result(result, arguments.output, &source.get_epochs());
    }
    let reader = arguments.cluster.create_reader()?;
    let (mut results, detail) = reader.lookup_ids_with_detail(&[id]).await?;
    let state = IdState::from(results.remove(0));
    ensure!(
        !matches!(state, IdState::Unavailable),
        "too few verifiers that hold the log at the time of id {id} answered{}",
        detail.map(|detail| format!("; {detail}")).unwrap_or_default()
    );
    let mut result = ResultBuilder::default().describe_state(id, &state, true);
    // A block of format 1 may have no link to its boundary.
    if let Some(Hex(receipt)) = result.receipt.as_mut().filter(|_| arguments.output.is_json()) {
        match renew_receipt(&reader.get_epochs(), receipt, |height| reader.renew_header(height)).await {
            Ok(renewed) => *receipt = renewed,
            Err(error) => {
                tracing::warn!("the receipt rests on retired keys, and its renewal failed: {error}")
            }
        }
    }
    print_result(result, arguments.output, &reader.get_epochs())
}

fn print_result(result: TransferResult, output: OutputArguments, epochs: &EpochChain) -> Result<()> {
    let (id, status) = (result.id, result.status);
    let advice = match result.reason == Some(UnknownReason::HistoryPruned.get_name()) {
        true => "; --archive looks it up in an archive or a backup",
        false => "",
    };
    output.print_proof(&prepare_report(result, output), epochs)?;
    ensure!(status == TransferStatus::Committed, "the status of id {id} is {}{advice}", json!(status));
    Ok(())
}

pub async fn print_key_lookup(namespace: &str, key: &str, arguments: &ReadArguments) -> Result<()> {
    let (key_hash, reader) = (KeyHash::new(namespace, key)?, arguments.cluster.create_reader()?);
    let KeyRead { height, outcomes } = reader.look_up_key(key_hash).await?;
    ensure!(
        !outcomes.is_empty(),
        "the key {key:?} is not bound in the namespace {namespace:?} at height {height}: no attempt has reached the \
         log, or the key period has ended"
    );
    let results = SubmitResults::from_logged(&outcomes, arguments.output.is_json()).results;
    arguments.output.print_proof(&json!({"height": height, "results": results}), &reader.get_epochs())?;
    ensure!(matches!(outcomes[0], Outcome::Committed(_)), "the first attempt was rejected");
    Ok(())
}

pub async fn print_balance(arguments: &BalanceArguments) -> Result<()> {
    let BalanceArguments { account, at, statement, ref common } = *arguments;
    if let Some(source) = common.cluster.open_archive()? {
        let header = resolve_cutoff(&source, at.map(Cutoff::TimeUs))?;
        return print_past_balance(account, rebuild_balance(&source, account, &header)?, common.output);
    }
    let reader = common.cluster.create_reader()?;
    match at {
        Some(time_us) => {
            print_past_balance(account, reader.read_past_balance(account, time_us).await?, common.output)
        }
        None if statement => print_statement(&reader, Subject::Account(account)).await,
        None => print_current_balance(&reader, account, common.output).await,
    }
}

/// Prints the fields of `GET /v1/accounts/{id}?at=`.
fn print_past_balance(id: u64, past: PastBalance, output: OutputArguments) -> Result<()> {
    let (balance, currency) =
        past.balance.with_context(|| format!("account {id} did not exist at height {}", past.height))?;
    output.print_report(&json!({
        "id": id.to_string(),
        "currency": currency,
        "balance": balance.to_string(),
        "height": past.height,
        "timestamp": Time(past.timestamp_us),
    }))
}

async fn print_current_balance(reader: &Reader, id: u64, output: OutputArguments) -> Result<()> {
    let (read, terms_proof) = reader.read_account_with_terms_proof(id).await?;
    let (state, proof) = (read.get_state().zip(read.build_proof()))
        .with_context(|| format!("account {id} does not exist at height {}", read.height))?;
    let mut report = describe_balance(state, &proof.finality.header);
    if output.is_json() {
        report["proof"] = json!(Hex::encode_value(&proof));
        if let Some(terms_proof) = terms_proof {
            report["terms_proof"] = json!(Hex::encode_value(&terms_proof));
        }
    }
    output.print_proof(&report, &reader.get_epochs())
}

pub async fn print_hold(id: TransferId, arguments: &ReadArguments) -> Result<()> {
    let read = arguments.cluster.create_reader()?.read_hold(id).await?;
    let hold = read.hold.with_context(|| format!("hold {id} is not open at height {}", read.height))?;
    arguments.output.print_report(&OpenHold { id, fields: (&hold).into(), height: read.height })
}

/// A statement is meant to be saved and passed on, so it is always JSON.
pub async fn print_statement(reader: &Reader, subject: Subject) -> Result<()> {
    let statement = reader.read_statement(subject).await?;
    OutputArguments::JSON.print_proof(&StatementDocument::new(&statement), &reader.get_epochs())
}
