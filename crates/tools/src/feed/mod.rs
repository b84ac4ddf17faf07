//! `attestlog feed`: verified log entries as JSON lines.

mod cursor;
mod lag;
mod lines;
mod output;
mod readers;
mod rotation;
#[cfg(test)]
mod tests;

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use attestlog_api::json::LogEntry;
use attestlog_client::BlockCursor;
use attestlog_types::Header;
use clap::Args;
use tokio::signal::unix::{SignalKind, signal};

use crate::follow::{FollowArguments, Follower, Start};
use cursor::get_default_cursor_path;
use lag::LagMonitor;
use output::FeedFile;

#[derive(Args, Debug)]
pub struct FeedArguments {
    #[command(flatten)]
    follow: FollowArguments,
    /// The first log position, "oldest" that retention has kept, or "now". With a regular file as --output it applies only to the first run.
    #[arg(long, value_name = "POSITION", default_value = "0")]
    from: Start,
    /// Append to this file instead of standard output. A restart continues after the last entry, also if
    /// the file was rotated.
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Where to keep the progress of --output [default: FILE.cursor].
    #[arg(long, value_name = "FILE", requires = "output")]
    cursor: Option<PathBuf>,
    /// The position after the last line of a rotated output. It applies only after the error that asks for it.
    #[arg(long, value_name = "POSITION", requires = "output")]
    resume_from: Option<u64>,
    /// Print the entry rate and lag percentiles to standard error at this interval, such as 10s.
    #[arg(long, value_name = "INTERVAL", value_parser = attestlog_config::parse_timeout)]
    report_lag: Option<Duration>,
}

pub async fn run_feed(arguments: &FeedArguments) -> Result<()> {
    let lag_monitor = arguments.report_lag.map(LagMonitor::new);
    let mut feed = Feed { arguments, follower: Follower::new(&arguments.follow)?, lag_monitor };
    let result = match &arguments.output {
        None => feed.write_stream(io::stdout()).await,
        // A named pipe or a device has no end to resume from.
        Some(path) if fs::metadata(path).is_ok_and(|metadata| !metadata.is_file()) => {
            ensure!(
                arguments.cursor.is_none(),
                "--cursor needs a regular file as --output, because a feed cannot tell which lines were read from {}. \
                 To resume, pass the last position that you processed, plus 1, as --from",
                path.display()
            );
            let stream = File::options().append(true).open(path);
            feed.write_stream(stream.with_context(|| format!("cannot open {}", path.display()))?).await
        }
        Some(path) => {
            // The signals take effect between two writes, so the cursor is exact after a normal stop.
            let (mut terminate, mut interrupt) =
                (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
            let mut open_file = None;
            let result = tokio::select! {
                result = feed.write_file(path, &mut open_file) => Some(result),
                _ = terminate.recv() => None,
                _ = interrupt.recv() => None,
            };
            let close_result = open_file.map_or(Ok(()), FeedFile::close_files);
            ensure!(
                result.is_some() || !arguments.follow.once,
                "a signal stopped the feed before the end of the log"
            );
            return result.unwrap_or(Ok(())).and(close_result);
        }
    };
    // The consumer has read all that it needs, as `head` does.
    let is_closed = |error: &io::Error| error.kind() == io::ErrorKind::BrokenPipe;
    result.or_else(|error| if error.downcast_ref().is_some_and(is_closed) { Ok(()) } else { Err(error) })
}

struct Feed<'a> {
    arguments: &'a FeedArguments,
    follower: Follower<'a>,
    lag_monitor: Option<LagMonitor>,
}

impl Feed<'_> {
    async fn write_stream(&mut self, mut stream: impl Write) -> Result<()> {
        let head = self.follower.read_head().await?;
        let position = self.follower.resolve_position(&head, self.arguments.from).await?;
        self.follower.seek_position(&head, position).await?;
        let write_lines = |lines: &[u8], _: &Header| {
            stream
                .write_all(lines)
                .and_then(|()| stream.flush())
                .map(|()| true)
                .context("cannot write the output")
        };
        self.deliver_lines(position, write_lines).await.map(drop)
    }

    /// Leaves the output in `open_file`, which the caller closes also after an error or a cancellation.
    async fn write_file(&mut self, path: &Path, open_file: &mut Option<FeedFile>) -> Result<()> {
        let cursor_path = self.arguments.cursor.clone().unwrap_or_else(|| get_default_cursor_path(path));
        let describe_error = || format!("cannot continue {} from {}", path.display(), cursor_path.display());
        // Each iteration writes one file, until it is rotated.
        loop {
            let mut file = FeedFile::open(path, &cursor_path, self.follower.get_genesis().get_cluster_id())?;
            let head = match file.get_last_block() {
                Some((block, position)) => {
                    self.follower.resume_after(block, position).await.with_context(describe_error)?
                }
                None => self.follower.read_head().await?,
            };
            let position = match file.find_resume_position(&head, self.arguments.resume_from)? {
                Some(position) => position,
                None => self.follower.resolve_position(&head, self.arguments.from).await?,
            };
            file.start_at(position, self.follower.seek_position(&head, position).await?)?;
            let file = open_file.insert(file);
            let append_lines = |lines: &[u8], last: &Header| {
                file.append_lines(lines, last.get_end_position(), BlockCursor::from_header(last))
            };
            if self.deliver_lines(position, append_lines).await? {
                return Ok(());
            }
            file.sync_files()?;
            *open_file = None;
            tracing::info!("{} was rotated; opening it again", path.display());
        }
    }

    /// Passes the lines of each batch and its last header to `deliver`. Returns `true` at the end of `--once`,
    /// and `false` as soon as `deliver` does.
    async fn deliver_lines(
        &mut self,
        first_position: u64,
        mut deliver: impl FnMut(&[u8], &Header) -> Result<bool>,
    ) -> Result<bool> {
        let mut lines = Vec::new();
        while let Some(blocks) = self.follower.read_blocks().await? {
            let batch = self.follower.add_currencies(blocks).await?;
            lines.clear();
            for (logged, currency) in
                batch.iter_rows().filter(|(logged, _)| logged.position >= first_position)
            {
                serde_json::to_writer(&mut lines, &LogEntry::from(logged).with_currency(*currency))?;
                lines.push(b'\n');
            }
            if !deliver(&lines, batch.blocks.last().context("a batch has no block")?.get_header())? {
                return Ok(false);
            }
            if let Some(monitor) = &mut self.lag_monitor {
                monitor.record_blocks(&batch.blocks)?;
            }
        }
        Ok(true)
    }
}
