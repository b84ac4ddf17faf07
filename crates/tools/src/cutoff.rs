//! Maps a cut-off, given as a height or a time, to a certified header.

use std::str::FromStr;

use anyhow::{Context, Result, anyhow, ensure};
use attestlog_types::Header;
use attestlog_types::wire::BlockSelector;
use clap::Args;

use crate::output::{ChainPoint, OutputArguments};
use crate::source::{Source, SourceArguments};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cutoff {
    Height(u64),
    /// Microseconds since the Unix epoch. It selects the last block whose timestamp is at most this.
    TimeUs(u64),
}

impl FromStr for Cutoff {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        text.parse().map(Self::Height).or_else(|_| parse_time_us(text).map(Self::TimeUs))
    }
}

/// Parses an RFC 3339 time. One without a UTC offset is ambiguous and refused.
pub fn parse_time_us(text: &str) -> Result<u64> {
    let time: jiff::Timestamp = text.parse().map_err(|_| {
        anyhow!("{text:?} is not a time with a UTC offset, such as 2027-01-31T23:59:59+03:00")
    })?;
    u64::try_from(time.as_microsecond()).map_err(|_| anyhow!("{text:?} is before 1970"))
}

pub fn format_time(timestamp_us: u64) -> String {
    let time = i64::try_from(timestamp_us).ok().and_then(|us| jiff::Timestamp::from_microsecond(us).ok());
    time.map_or_else(|| format!("{timestamp_us} us"), |time| format!("{time:.6}"))
}

#[derive(Args, Debug)]
pub struct CutoffArguments {
    /// A time with a UTC offset, such as 2027-01-31T23:59:59+03:00, or a height.
    cutoff: Cutoff,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    source: SourceArguments,
}

pub fn run_cutoff(arguments: &CutoffArguments) -> Result<()> {
    let header = resolve_cutoff(&arguments.source.open_source()?, Some(arguments.cutoff))?;
    arguments.output.print_report(&ChainPoint::from(&header))
}

/// Returns the header that `cutoff` selects, or the source's latest if there is no cut-off.
pub fn resolve_cutoff(source: &Source, cutoff: Option<Cutoff>) -> Result<Header> {
    match cutoff {
        None => source.read_head(),
        Some(Cutoff::Height(height)) => source.read_header(height),
        Some(Cutoff::TimeUs(time_us)) => resolve_time(source, time_us),
    }
}

/// The certified successor proves that no later block is within the cut-off, because timestamps increase.
fn resolve_time(source: &Source, time_us: u64) -> Result<Header> {
    let time = format_time(time_us);
    ensure!(
        time_us >= source.genesis.timestamp_us,
        "the cut-off {time} is before the genesis, {}; use height 0",
        format_time(source.genesis.timestamp_us)
    );
    let proof = source
        .read_finality(BlockSelector::TimeUs(time_us))
        .with_context(|| format!("cannot resolve the cut-off {time}, which needs a later final block"))?;
    let header = source.verify_finality(&proof)?;
    let successor = source.read_header(header.height + 1)?;
    ensure!(
        (header.timestamp_us..successor.timestamp_us).contains(&time_us),
        "{} mapped the cut-off {time} to height {}, which is wrong",
        source.name,
        header.height
    );
    Ok(header)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_heights_and_times_with_an_offset() {
        let midnight = Cutoff::TimeUs(1_798_761_600_000_000);
        assert_eq!("17".parse::<Cutoff>().unwrap(), Cutoff::Height(17));
        assert_eq!("2027-01-01T00:00:00Z".parse::<Cutoff>().unwrap(), midnight);
        assert_eq!("2027-01-01 03:00+03:00".parse::<Cutoff>().unwrap(), midnight);
    }

    #[test]
    fn refuses_times_without_an_offset() {
        for text in ["2027-01-01", "2027-01-01T00:00:00", "01/02/2027"] {
            assert!(text.parse::<Cutoff>().unwrap_err().to_string().contains("UTC offset"), "{text}");
        }
    }
}
