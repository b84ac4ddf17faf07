//! Maps a cut-off, given as a height or a time, to a certified header.

use std::ops::RangeInclusive;
use std::str::FromStr;

use anyhow::{Result, anyhow, ensure};
use attestlog_api::json::Time;
use attestlog_client::ReadError;
use attestlog_types::Header;
use attestlog_types::wire::BlockSelector;
use clap::Args;

use crate::chain::{IncompleteLog, InvalidLog};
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
        if let Some(height) = text.strip_prefix("height:") {
            return height.parse().map(Self::Height).map_err(|_| anyhow!("{height:?} is not a height"));
        }
        let Ok(height) = text.parse() else { return parse_time_us(text).map(Self::TimeUs) };
        ensure!(
            !resembles_time(text, height),
            "{text} is ambiguous: it may be a height or a date; write height:{height}, or a time with a \
             UTC offset such as 2027-01-31T23:59:59+03:00"
        );
        Ok(Self::Height(height))
    }
}

/// Returns whether `text`, whose value is `number`, also spells a date without separators, or a Unix time.
fn resembles_time(text: &str, number: u64) -> bool {
    const YEARS: RangeInclusive<u64> = 2020..=2049;
    /// The start of 2020. A date with a time of day has a higher value too.
    const MIN_UNIX_TIME: u64 = 1_577_836_800;
    let is_date =
        |year, month, day| YEARS.contains(&year) && (1..=12).contains(&month) && (1..=31).contains(&day);
    let get_digits = |exponent: u32, count: u32| number / 10u64.pow(exponent) % 10u64.pow(count);
    let (last_pair, middle_pair) = (get_digits(0, 2), get_digits(2, 2));
    match text.len() {
        2.. if text.starts_with('0') => true,
        // YYYYMM, MMYYYY, YYMMDD, DDMMYY and MMDDYY.
        6 => {
            is_date(get_digits(2, 4), last_pair, 1)
                || is_date(2000 + get_digits(4, 2), middle_pair, last_pair)
                || is_date(get_digits(0, 4), get_digits(4, 2), 1)
                || is_date(2000 + last_pair, middle_pair, get_digits(4, 2))
                || is_date(2000 + last_pair, get_digits(4, 2), middle_pair)
        }
        // YYYYMMDD, and DDMMYYYY and MMDDYYYY with or without their leading zero.
        7 | 8 => {
            let (first_pair, second_pair, year) = (get_digits(6, 2), get_digits(4, 2), get_digits(0, 4));
            is_date(get_digits(4, 4), middle_pair, last_pair)
                || is_date(year, second_pair, first_pair)
                || is_date(year, first_pair, second_pair)
        }
        _ => number >= MIN_UNIX_TIME,
    }
}

/// Parses an RFC 3339 time. One without a UTC offset is ambiguous and refused.
pub fn parse_time_us(text: &str) -> Result<u64> {
    text.parse().map(|Time(time_us)| time_us).map_err(anyhow::Error::msg)
}

pub fn format_time(timestamp_us: u64) -> String {
    let time = i64::try_from(timestamp_us).ok().and_then(|us| jiff::Timestamp::from_microsecond(us).ok());
    time.map_or_else(|| format!("{timestamp_us} us"), |time| format!("{time:.6}"))
}

#[derive(Args, Debug)]
pub struct CutoffArguments {
    /// A time with a UTC offset, such as 2027-01-31T23:59:59+03:00, or a height such as 17 or height:17.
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

/// Returns the genesis if no block precedes `time_us`.
pub fn find_last_header_before(source: &Source, time_us: u64, head: &Header) -> Result<Header> {
    match time_us {
        _ if time_us > head.timestamp_us => Ok(*head),
        _ if time_us <= source.genesis.timestamp_us => source.read_header(0),
        _ => resolve_cutoff(source, Some(Cutoff::TimeUs(time_us - 1))),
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
        .map_err(|error| explain_failure(error, &time))?;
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

fn explain_failure(error: anyhow::Error, time: &str) -> anyhow::Error {
    let failure = format!("cannot resolve the cut-off {time}");
    match error.downcast_ref() {
        // The node's message names the last pruned height, which says nothing about the time.
        Some(ReadError::Pruned { is_permanent: true, .. }) => anyhow!(
            "{failure}: retention has pruned the blocks of that time, or their loss was accepted; read an archive or \
             a backup with --archive"
        ),
        Some(ReadError::Pruned { .. }) => {
            error.context(format!("{failure}, whose block no reachable node holds"))
        }
        _ if error.is::<IncompleteLog>() || error.is::<InvalidLog>() => {
            error.context(format!("{failure}, whose block cannot be read"))
        }
        _ => error.context(format!("{failure}, which needs a later final block")),
    }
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
    fn parses_the_extremes_of_rfc_3339() {
        for (text, expected_us) in [
            ("9999-12-31T23:59:59Z", 253_402_300_799_000_000),
            ("9999-12-31T23:59:59.999999999999-23:59", 253_402_387_139_999_999),
            ("0000-01-01T00:00:00+23:59", 0),
            ("1969-12-31t23:59:59.9z", 0),
            ("2016-12-31T23:59:60Z", 1_483_228_799_000_000),
        ] {
            assert_eq!(parse_time_us(text).unwrap(), expected_us, "{text}");
        }
        assert!(parse_time_us("9999-02-29T00:00:00Z").is_err());
    }

    #[test]
    fn refuses_numbers_that_may_be_dates_unless_marked_as_heights() {
        let dates = ["20270131", "31012027", "01312027", "202701", "270131", "202701312359", "1798761600"];
        for text in dates.into_iter().chain(["010127", "150127", "123127", "122027", "1022027"]) {
            assert!(text.parse::<Cutoff>().unwrap_err().to_string().contains("ambiguous"), "{text}");
            let marked: Cutoff = format!("height:{text}").parse().unwrap();
            assert_eq!(marked, Cutoff::Height(text.parse().unwrap()));
        }
        for height in [0, 2027, 202713, 20271331, 157_680_000] {
            assert_eq!(height.to_string().parse::<Cutoff>().unwrap(), Cutoff::Height(height));
        }
    }

    #[test]
    fn refuses_times_without_an_offset() {
        for text in ["2027-01-01", "2027-01-01T00:00:00", "01/02/2027"] {
            assert!(text.parse::<Cutoff>().unwrap_err().to_string().contains("UTC offset"), "{text}");
        }
    }
}
