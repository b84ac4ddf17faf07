//! Prints a page of an account's history.

use anyhow::{Context, Result, ensure};
use attestlog_api::json;
use attestlog_client::{HistoryOrder, HistoryPage, HistoryQuery};
use attestlog_types::parse_reference;
use clap::{Args, ValueEnum};

use super::reads::PastArguments;
use crate::account_scan::scan_history;
use crate::cutoff::parse_time_us;

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Order {
    /// Oldest first.
    Asc,
    /// Newest first.
    Desc,
}

#[derive(Args, Debug)]
pub struct HistoryArguments {
    account: u64,
    #[arg(long, value_enum, default_value_t = Order::Asc, ignore_case = true)]
    order: Order,
    /// The earliest block time, inclusive, such as 2027-01-31T00:00:00Z.
    #[arg(long, value_name = "TIME", value_parser = parse_time_us)]
    from_time: Option<u64>,
    /// The latest block time, exclusive.
    #[arg(long, value_name = "TIME", value_parser = parse_time_us)]
    to_time: Option<u64>,
    /// The lowest log position, or with --order desc the highest: `next` of the previous page.
    #[arg(long, value_name = "POSITION")]
    from: Option<u64>,
    /// Only the entries with this reference. A short or empty page may then have a `next`.
    #[arg(long, value_parser = parse_reference)]
    reference: Option<[u8; 16]>,
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    limit: u32,
    /// Ask this verifier or observer alone. Its entries are verified, but not its balances, or that it lists all entries.
    #[arg(long, value_name = "NAME", conflicts_with = "archive")]
    node: Option<String>,
    #[command(flatten)]
    common: PastArguments,
}

impl HistoryArguments {
    fn to_query(&self) -> Result<HistoryQuery> {
        let times_us = self.from_time.unwrap_or(0)..self.to_time.unwrap_or(u64::MAX);
        ensure!(times_us.start <= times_us.end, "--from-time is later than --to-time");
        let order = match self.order {
            Order::Asc => HistoryOrder::Ascending,
            Order::Desc => HistoryOrder::Descending,
        };
        let query = HistoryQuery::new(self.account, order, self.limit).with_times(times_us);
        let from_position = self.from.unwrap_or(query.from_position);
        Ok(HistoryQuery { from_position, reference: self.reference, ..query })
    }
}

pub async fn print_history(arguments: &HistoryArguments) -> Result<()> {
    let query = arguments.to_query()?;
    let page = match arguments.common.cluster.open_archive()? {
        Some(source) => scan_history(&source, &query)?,
        None => fetch_history(arguments, query).await?,
    };
    arguments.common.output.print_report(&json::HistoryPage::from(page))
}

async fn fetch_history(arguments: &HistoryArguments, query: HistoryQuery) -> Result<HistoryPage> {
    let mut reader = arguments.common.cluster.create_reader()?;
    if let Some(name) = &arguments.node {
        let node = reader.search_epochs().await.get_latest().find_node(name);
        reader = reader.with_pinned_node(node.with_context(|| format!("there is no node {name:?}"))?);
    }
    Ok(reader.read_history_page(query).await?)
}
