//! `attestlog accept-clock`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use attestlog_config::ClusterDirectory;
use attestlog_node::{CLOCK_ACCEPTANCE_DURATION, accept_wall_clock};
use attestlog_types::Role;
use attestlog_types::health::describe_clock_offset;
use clap::Args;

use crate::output::print_line;

#[derive(Args)]
pub struct AcceptClockArguments {
    /// The cluster directory.
    #[arg(long)]
    dir: PathBuf,
    /// A verifier on this machine. Repeat it for several [default: all whose keys are in --dir].
    #[arg(long)]
    name: Vec<String>,
}

pub fn run_accept_clock(arguments: &AcceptClockArguments) -> Result<()> {
    let directory = ClusterDirectory::open(&arguments.dir)?;
    let epochs = directory.load_epoch_chain()?;
    let committee = epochs.get_latest();
    let mut names = arguments.name.clone();
    for name in &names {
        ensure!(directory.find_member(&epochs, name)?.role == Role::Verifier, "{name} is not a verifier");
    }
    if names.is_empty() {
        let verifier_names =
            committee.get_verifiers().map(|verifier| committee.get_node(verifier).name.clone());
        names.extend(verifier_names.filter(|name| directory.get_node_key_path(name).exists()));
        ensure!(!names.is_empty(), "{} has the key of no verifier", arguments.dir.display());
    }
    for name in names {
        let offset_us = accept_wall_clock(&directory.get_node_directory(&name))?;
        let difference =
            format!("this machine's clock is {} the time of {name}", describe_clock_offset(offset_us.into()));
        ensure!(
            offset_us >= -1_000 * i64::from(committee.max_clock_skew_ms),
            "{difference}, and the cluster's time never steps back; see docs/time.md"
        );
        print_line(format_args!("{difference}: accepted"))?;
    }
    let duration = humantime::format_duration(CLOCK_ACCEPTANCE_DURATION);
    print_line(format_args!(
        "The cluster steps forward once verifiers with half of the stake have accepted, within {duration}."
    ))
}
