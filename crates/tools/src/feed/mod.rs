//! `attestlog feed`: verified log entries as JSON lines.

mod lag;
mod output;

use std::io;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result};
use attestlog_api::json::LogEntry;
use attestlog_client::Reader;
use attestlog_types::Header;
use attestlog_types::wire::BlockSelector;
use clap::Args;

use crate::follow::{FollowArguments, Follower};
use lag::LagMonitor;
use output::FeedOutput;

#[derive(Args, Debug)]
pub struct FeedArguments {
    #[command(flatten)]
    follow: FollowArguments,
    /// The first log position, or "now".
    #[arg(long, value_name = "POSITION", default_value = "0")]
    from: Start,
    /// Append to this file instead of standard output. If it has entries, continue after them.
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Print the entry rate and lag percentiles to standard error at this interval, such as 10s.
    #[arg(long, value_name = "INTERVAL", value_parser = humantime::parse_duration)]
    report_lag: Option<Duration>,
}

#[derive(Clone, Copy, Debug)]
enum Start {
    Position(u64),
    Now,
}

impl FromStr for Start {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        match text {
            "now" => Ok(Self::Now),
            _ => text.parse().map(Self::Position).ok().context("expected a log position or \"now\""),
        }
    }
}

pub async fn run_feed(arguments: &FeedArguments) -> Result<()> {
    match write_feed(arguments).await {
        // The consumer has read all that it needs, as `head` does.
        Err(error)
            if error
                .downcast_ref()
                .is_some_and(|error: &io::Error| error.kind() == io::ErrorKind::BrokenPipe) =>
        {
            Ok(())
        }
        result => result,
    }
}

async fn write_feed(arguments: &FeedArguments) -> Result<()> {
    let follow = &arguments.follow;
    let reader = follow.cluster.create_reader()?;
    let mut output =
        arguments.output.as_deref().map_or(Ok(FeedOutput::new_stdout()), FeedOutput::open_file)?;
    let head = follow.retry_read(async || reader.read_latest_finality().await).await?.header;
    let first_position = match (output.get_resume_position(&head)?, arguments.from) {
        (Some(position), _) | (None, Start::Position(position)) => position,
        (None, Start::Now) => head.get_end_position(),
    };
    let first_height = find_first_height(follow, &reader, &head, first_position).await?;
    let mut follower = Follower::new(follow, &reader, first_height, head.height);
    let mut lag_monitor = arguments.report_lag.map(LagMonitor::new);
    let mut lines = Vec::new();
    while let Some(blocks) = follower.read_blocks().await? {
        lines.clear();
        let entries = blocks.iter().flat_map(|block| block.iter_logged_entries());
        for logged in entries.filter(|logged| logged.position >= first_position) {
            serde_json::to_writer(&mut lines, &LogEntry::from(logged))?;
            lines.push(b'\n');
        }
        output.write_lines(&lines)?;
        if let Some(monitor) = &mut lag_monitor {
            monitor.record_blocks(&blocks)?;
        }
    }
    Ok(())
}

/// Returns the first height that can hold `position`.
async fn find_first_height(
    follow: &FollowArguments,
    reader: &Reader,
    head: &Header,
    position: u64,
) -> Result<u64> {
    let end_position = head.get_end_position();
    if position > end_position {
        tracing::warn!("position {position} is past the end of the log, {end_position}; waiting for it");
    }
    if position >= end_position {
        return Ok(head.height + 1);
    }
    let selector = BlockSelector::Position(position);
    Ok(follow.retry_read(async || reader.read_finality(selector).await).await?.header.height)
}
