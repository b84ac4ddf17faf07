//! `attestlog generate accounts`: a deterministic accounts file with sparse, phone-number ids.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::{Args, Subcommand};

/// Ids are twelve digits: a three-digit country code and a nine-digit subscriber number.
const FIRST_ID: u64 = 254_000_000_000;
const SUBSCRIBER_NUMBER_COUNT: u64 = 1_000_000_000;

/// Commands that write synthetic input files.
#[derive(Debug, Subcommand)]
pub enum GenerateCommand {
    /// Write an accounts CSV file with sparse, phone-number ids
    Accounts(GenerateAccountsArguments),
}

/// Arguments of `attestlog generate accounts`.
#[derive(Debug, Args)]
pub struct GenerateAccountsArguments {
    /// Number of wallets
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=SUBSCRIBER_NUMBER_COUNT))]
    pub count: u64,
    /// File to create; it must not exist
    #[arg(long)]
    pub output: PathBuf,
    /// Opening balance of each wallet, in minor units of XTS
    #[arg(long, default_value_t = 1_000_000)]
    pub balance: u64,
}

/// Runs `attestlog generate`.
pub fn run_generate(command: GenerateCommand) -> Result<()> {
    let GenerateCommand::Accounts(arguments) = command;
    File::create_new(&arguments.output)
        .and_then(|file| {
            write_accounts(BufWriter::with_capacity(1 << 20, file), arguments.count, arguments.balance)
        })
        .with_context(|| format!("cannot write the accounts file {}", arguments.output.display()))
}

fn write_accounts(mut writer: impl Write, count: u64, balance: u64) -> io::Result<()> {
    let row_suffix = format!(",XTS,{balance},wallet\n");
    let mut digits = itoa::Buffer::new();
    writer.write_all(b"id,currency,balance,kind\n")?;
    for index in 0..count {
        writer.write_all(digits.format(FIRST_ID + permute_subscriber_number(index)).as_bytes())?;
        writer.write_all(row_suffix.as_bytes())?;
    }
    writer.flush()
}

/// A bijection on `0..SUBSCRIBER_NUMBER_COUNT`, so ids are distinct without a set of used ones.
/// Each step permutes 30-bit integers; repeating until the value is in range is cycle walking.
fn permute_subscriber_number(index: u64) -> u64 {
    const MASK: u64 = (1 << 30) - 1;
    let mut value = index;
    loop {
        for odd_multiplier in [0x2c1b_3c6d, 0x297a_2d39] {
            value = (value * odd_multiplier + 1) & MASK;
            value ^= value >> 15;
        }
        if value < SUBSCRIBER_NUMBER_COUNT {
            return value;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn ids_are_distinct_twelve_digit_numbers() {
        let mut output = Vec::new();
        write_accounts(&mut output, 200_000, 7).unwrap();
        let text = String::from_utf8(output).unwrap();
        let ids: HashSet<&str> =
            text.lines().skip(1).map(|line| line.strip_suffix(",XTS,7,wallet").unwrap()).collect();
        assert!(text.starts_with("id,currency,balance,kind\n"));
        assert_eq!(ids.len(), 200_000);
        assert!(ids.iter().all(|id| id.len() == 12 && id.starts_with("254")));
    }

    #[test]
    fn existing_file_is_not_overwritten() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let arguments = GenerateAccountsArguments { count: 1, output: file.path().into(), balance: 1 };
        assert!(run_generate(GenerateCommand::Accounts(arguments)).is_err());
        assert_eq!(std::fs::read(file.path()).unwrap(), b"");
    }
}
