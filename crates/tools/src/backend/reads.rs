//! Prints the outcome of an id or a key, an account, a hold or a page of history.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use attestlog_api::IdState;
use attestlog_api::json::{
    AccountFields, Hex, LogEntry, OpenHold, ResultBuilder, StatementDocument, SubmitResults, Time,
};
use attestlog_client::{HistoryPage, KeyRead, Outcome, renew_receipt};
use attestlog_types::statement::Subject;
use attestlog_types::{AccountState, Header, KeyHash, TransferId};
use clap::Args;
use serde_json::{Value, json};

use super::archived;
use super::submit::prepare_report;
use crate::connection::{ClusterReadArguments, PastReadArguments};
use crate::cutoff::parse_time_us;
use crate::output::OutputArguments;

#[derive(Args, Debug)]
pub struct ReadArguments {
    #[command(flatten)]
    cluster: ClusterReadArguments,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Args, Debug)]
pub struct PastArguments {
    #[command(flatten)]
    cluster: PastReadArguments,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Args, Debug)]
pub struct HistoryArguments {
    account: u64,
    /// The earliest block time, inclusive, such as 2027-01-31T00:00:00Z.
    #[arg(long, value_name = "TIME", value_parser = parse_time_us)]
    from_time: Option<u64>,
    /// The latest block time, exclusive.
    #[arg(long, value_name = "TIME", value_parser = parse_time_us)]
    to_time: Option<u64>,
    /// The lowest log position: `next` of the previous page.
    #[arg(long, value_name = "POSITION", default_value_t = 0)]
    from: u64,
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    limit: u32,
    /// Ask this verifier or observer alone. Its entries are verified, but not that it lists all of them.
    #[arg(long, value_name = "NAME", conflicts_with = "archive")]
    node: Option<String>,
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
        return arguments.output.print_proof(&prepare_report(result, arguments.output), &source.get_epochs());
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
    arguments.output.print_proof(&prepare_report(result, arguments.output), &reader.get_epochs())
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

pub async fn print_balance(id: u64, arguments: &ReadArguments) -> Result<()> {
    let reader = arguments.cluster.create_reader()?;
    let (read, terms_proof) = reader.read_account_with_terms_proof(id).await?;
    let (state, proof) = (read.get_state().zip(read.build_proof()))
        .with_context(|| format!("account {id} does not exist at height {}", read.height))?;
    let mut report = describe_balance(state, &proof.finality.header);
    if arguments.output.is_json() {
        report["proof"] = json!(Hex::encode_value(&proof));
        if let Some(terms_proof) = terms_proof {
            report["terms_proof"] = json!(Hex::encode_value(&terms_proof));
        }
    }
    arguments.output.print_proof(&report, &reader.get_epochs())
}

pub async fn print_hold(id: TransferId, arguments: &ReadArguments) -> Result<()> {
    let read = arguments.cluster.create_reader()?.read_hold(id).await?;
    let hold = read.hold.with_context(|| format!("hold {id} is not open at height {}", read.height))?;
    arguments.output.print_report(&OpenHold { id, fields: (&hold).into(), height: read.height })
}

/// A statement is meant to be saved and passed on, so it is always JSON.
pub async fn print_statement(subject: Subject, arguments: &ReadArguments) -> Result<()> {
    let reader = arguments.cluster.create_reader()?;
    let statement = reader.read_statement(subject).await?;
    OutputArguments::JSON.print_proof(&StatementDocument::new(&statement), &reader.get_epochs())
}

pub async fn print_history(arguments: &HistoryArguments) -> Result<()> {
    let times_us = arguments.from_time.unwrap_or(0)..arguments.to_time.unwrap_or(u64::MAX);
    ensure!(times_us.start <= times_us.end, "--from-time is later than --to-time");
    let page = match arguments.common.cluster.open_archive()? {
        Some(source) => archived::read_history(
            &source,
            arguments.account,
            times_us,
            arguments.from,
            arguments.limit as usize,
        )?,
        None => fetch_history(arguments, times_us).await?,
    };
    let entries: Vec<_> = page.entries.into_iter().map(LogEntry::from).collect();
    arguments
        .common
        .output
        .print_report(&json!({"height": page.height, "entries": entries, "next": page.next_position}))
}

async fn fetch_history(arguments: &HistoryArguments, times_us: Range<u64>) -> Result<HistoryPage> {
    let mut reader = arguments.common.cluster.create_reader()?;
    if let Some(name) = &arguments.node {
        let node = reader
            .search_epochs()
            .await
            .get_latest()
            .find_node(name)
            .with_context(|| format!("there is no node {name:?}"))?;
        reader = reader.with_pinned_node(node);
    }
    Ok(reader.read_account_history(arguments.account, times_us, arguments.from, arguments.limit).await?)
}
