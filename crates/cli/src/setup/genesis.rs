//! Builds a genesis from command-line options.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Result, ensure};
use attestlog_config::accounts_file::{AccountsFile, CurrencyArguments};
use attestlog_config::check_duration;
use attestlog_config::csv_input::ColumnArguments;
use attestlog_config::genesis_files::{compute_generated_manifest, write_genesis_accounts};
use attestlog_types::epoch::EpochLimits;
use attestlog_types::protocol_version::get_latest_version;
use attestlog_types::{FORMAT_1, Genesis, GenesisDocument, GenesisNode, Hash, Signer};
use clap::Args;

const DEFAULT_ACCOUNT_COUNT: u64 = 100_000;
/// The ledger's capacity.
const MAX_GENERATED_ACCOUNTS: u64 = 1 << 30;

#[derive(Args, Default, PartialEq)]
pub struct GenesisArguments {
    /// Create wallets 1 to COUNT in currency XTS, each holding 1,000,000 [default for `cluster up`: 100000].
    #[arg(long, value_name = "COUNT", conflicts_with = "accounts_file")]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=MAX_GENERATED_ACCOUNTS))]
    pub accounts: Option<u64>,
    /// A CSV file with the columns id, currency, balance and kind, and optionally frozen, min_balance and max_balance.
    #[arg(long, value_name = "FILE")]
    pub accounts_file: Option<PathBuf>,
    #[command(flatten)]
    pub columns: ColumnArguments,
    #[command(flatten)]
    pub currencies: CurrencyArguments,
    /// Cut blocks at this fixed cadence, up to 200ms [default: as soon as work waits].
    #[arg(long, value_name = "DURATION", value_parser = parse_milliseconds)]
    pub block_interval: Option<u32>,
    /// How long after its own time a transfer id may enter a block [default: 60s].
    #[arg(long, value_name = "DURATION", value_parser = parse_milliseconds)]
    pub id_window_after: Option<u32>,
    /// How long before its own time a transfer id may enter a block [default: 5s].
    #[arg(long, value_name = "DURATION", value_parser = parse_milliseconds)]
    pub id_window_before: Option<u32>,
    /// The largest accepted difference between a block's time and a verifier's clock [default: 1s].
    #[arg(long, value_name = "DURATION", value_parser = parse_milliseconds)]
    pub max_clock_skew: Option<u32>,
}

impl GenesisArguments {
    /// These ranges apply to new clusters only: an existing genesis cannot change, and must keep loading.
    fn check_times(&self) -> Result<()> {
        const HOUR_MS: u64 = 3_600_000;
        for (option, value_ms, min_ms, max_ms) in [
            ("--block-interval", self.block_interval, 1, 200),
            // An id must outlive the replacement of a sequencer, and every node keeps the window's ids in memory.
            ("--id-window-after", self.id_window_after, 1000, 24 * HOUR_MS),
            ("--id-window-before", self.id_window_before, 1, 24 * HOUR_MS),
            // A sequencer can move the log's time ahead by this much.
            ("--max-clock-skew", self.max_clock_skew, 1, HOUR_MS),
        ] {
            let value = value_ms.map(|value_ms| Duration::from_millis(value_ms.into()));
            check_duration(option, value, Duration::from_millis(min_ms)..=Duration::from_millis(max_ms))?;
        }
        Ok(())
    }

    /// Returns the genesis. With an accounts file, also writes its accounts beside `genesis_path`.
    pub fn build_genesis(
        &self,
        genesis_path: &Path,
        genesis_time: SystemTime,
        nodes: Vec<GenesisNode>,
        signers: Vec<Signer>,
    ) -> Result<Genesis> {
        self.check_times()?;
        let document = GenesisDocument {
            version: FORMAT_1,
            timestamp_us: genesis_time.duration_since(UNIX_EPOCH)?.as_micros().try_into()?,
            id_window_before_ms: self
                .id_window_before
                .unwrap_or(GenesisDocument::DEFAULT_ID_WINDOW_BEFORE_MS),
            id_window_after_ms: self.id_window_after.unwrap_or(GenesisDocument::DEFAULT_ID_WINDOW_AFTER_MS),
            max_clock_skew_ms: self.max_clock_skew.unwrap_or(GenesisDocument::DEFAULT_MAX_CLOCK_SKEW_MS),
            block_interval_ms: self.block_interval,
            account_count: 0,
            generated_accounts: self.accounts_file.is_none(),
            state_root: Hash::ZERO,
            nodes,
            signers: signers.clone(),
            protocol_version: Some(get_latest_version()),
        };
        // Reports invalid parameters before the slow pass over the accounts.
        Genesis::new(document.clone())?;
        check_key_period(&document)?;
        let manifest = match &self.accounts_file {
            Some(path) => {
                let accounts = AccountsFile::open(path, &self.columns, &self.currencies)?;
                write_genesis_accounts(genesis_path, accounts, signers)?
            }
            None => compute_generated_manifest(self.accounts.unwrap_or(DEFAULT_ACCOUNT_COUNT), signers),
        };
        let (account_count, state_root) = (manifest.account_count, manifest.compute_state_root());
        Ok(Genesis::new(GenesisDocument { account_count, state_root, ..document })?)
    }
}

/// No epoch has a shorter key period, and the windows never change, so this holds for every epoch of the cluster.
fn check_key_period(document: &GenesisDocument) -> Result<()> {
    let windows_ms = u64::from(document.id_window_before_ms) + u64::from(document.id_window_after_ms);
    let windows = Duration::from_millis(windows_ms);
    let key_period = Duration::from_secs(EpochLimits::MIN_KEY_PERIOD_SECONDS.into());
    let [windows_text, max_text] = [windows, key_period / 4].map(humantime::format_duration);
    ensure!(
        4 * windows <= key_period,
        "--id-window-after and --id-window-before add up to {windows_text}, but may add up to {max_text}, \
         a quarter of the key period, within which a retry under an idempotency key must stay"
    );
    Ok(())
}

fn parse_milliseconds(text: &str) -> Result<u32> {
    let duration = humantime::parse_duration(text)?;
    let milliseconds = u32::try_from(duration.as_millis()).unwrap_or(0);
    let is_exact = milliseconds > 0 && duration == Duration::from_millis(milliseconds.into());
    ensure!(is_exact, "expected a whole number of milliseconds from 1 to {}", u32::MAX);
    Ok(milliseconds)
}
