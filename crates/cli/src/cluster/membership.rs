//! `attestlog cluster add`, `remove`, `rekey` and `set-stake`: an epoch change that this directory's keys approve.

use std::time::Duration;

use anyhow::{Result, ensure};
use attestlog_config::{ClusterDirectory, files};
use attestlog_types::Role;
use attestlog_types::epoch::SignedProposal;
use clap::{Args, Subcommand};
use serde_json::json;

use super::topology::{create_added_nodes, plan_added_nodes};
use super::{Condition, LocalCluster};
use crate::epoch::{
    Changes, CommonArguments, EpochSession, NewNode, SigningArguments, run_session, sign_with_local_keys,
};
use crate::output::{print_json, print_line};
use crate::setup::{create_next_key, create_node_key, list_member_warnings, parse_role};

const STOP_GRACE_PERIOD: Duration = Duration::from_secs(10);

#[derive(Subcommand)]
pub enum MembershipCommand {
    /// Create and start a node, and wait until it is a member.
    Add {
        /// verifier, sequencer or observer.
        #[arg(long, value_parser = parse_role)]
        role: Role,
        /// A verifier's stake [default: 1].
        #[arg(long)]
        stake: Option<u64>,
        /// The node's site.
        #[arg(long)]
        site: Option<String>,
        /// How many such nodes to add in one epoch.
        #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
        count: u16,
        #[command(flatten)]
        options: ChangeOptions,
    },
    /// Remove nodes, and stop them. Their data stays.
    Remove {
        #[arg(required = true, value_name = "NAME")]
        names: Vec<String>,
        #[command(flatten)]
        options: ChangeOptions,
    },
    /// Give nodes new keys. The old ones stay as retired-*.key, for earlier backups.
    Rekey {
        #[arg(required = true, value_name = "NAME")]
        names: Vec<String>,
        #[command(flatten)]
        options: ChangeOptions,
    },
    /// Change a verifier's stake.
    SetStake {
        name: String,
        stake: u64,
        #[command(flatten)]
        options: ChangeOptions,
    },
}

#[derive(Args)]
pub struct ChangeOptions {
    #[command(flatten)]
    common: CommonArguments,
    #[command(flatten)]
    signing: SigningArguments,
}

pub fn run_membership_command(command: &MembershipCommand) -> Result<()> {
    let (MembershipCommand::Add { options, .. }
    | MembershipCommand::Remove { options, .. }
    | MembershipCommand::Rekey { options, .. }
    | MembershipCommand::SetStake { options, .. }) = command;
    let directory = ClusterDirectory::open(&options.common.dir)?;
    // Concurrent commands take turns. Starting a node needs the lock of the directory itself.
    let _lock = files::lock_parent_directory(&directory.get_node_directory("any"))?;
    run_session(directory.get_path(), async |session| {
        let (changes, names) = prepare_changes(session, command)?;
        apply_changes(session, &changes, &options.signing).await?;
        let epochs = session.reader.get_epochs();
        let (epoch, checkpoint) = (epochs.get_latest().epoch, epochs.get_checkpoint());
        if options.common.json {
            return print_json(&json!({
                "name": names[0],
                "names": names,
                "epoch": epoch,
                "checkpoint": checkpoint,
                "warnings": list_member_warnings(&session.state.current),
            }));
        }
        let verb = match command {
            MembershipCommand::Add { .. } => "Added",
            MembershipCommand::Remove { .. } => "Removed",
            _ => "Changed",
        };
        print_line(format!("{verb} {} in epoch {epoch}\nCheckpoint: {checkpoint}", names.join(", "),))
    })
}

/// Creates the new keys, and returns the changes with the names that they concern.
fn prepare_changes(session: &EpochSession, command: &MembershipCommand) -> Result<(Changes, Vec<String>)> {
    let (directory, mut changes) = (&session.directory, Changes::default());
    ensure!(
        session.state.scheduled.is_none(),
        "another change is scheduled; `attestlog epoch status` shows it, and `attestlog epoch cancel` withdraws it"
    );
    let names = match command {
        MembershipCommand::Add { role, stake, site, count, .. } => {
            for (name, addresses) in plan_added_nodes(directory, &session.reader.get_epochs(), *role, *count)?
            {
                let (public_key, site) =
                    (create_node_key(directory, &name)?, site.clone().unwrap_or_default());
                changes.add.push(NewNode { name, role: *role, stake: *stake, public_key, site, addresses });
            }
            changes.add.iter().map(|node| node.name.clone()).collect()
        }
        MembershipCommand::Remove { names, .. } => {
            changes.remove.clone_from(names);
            names.clone()
        }
        MembershipCommand::Rekey { names, .. } => {
            for name in names {
                changes
                    .rekey
                    .push((name.clone(), create_next_key(directory, &session.reader.get_epochs(), name)?));
            }
            names.clone()
        }
        MembershipCommand::SetStake { name, stake, .. } => {
            changes.stake.push((name.clone(), *stake));
            vec![name.clone()]
        }
    };
    Ok((changes, names))
}

async fn apply_changes(
    session: &mut EpochSession,
    changes: &Changes,
    signing: &SigningArguments,
) -> Result<()> {
    let current = session.state.current.clone();
    if changes.apply_to(&current)? == current.create_successor() {
        return Ok(());
    }
    let proposal = session.create_proposal(changes)?;
    let signed = SignedProposal {
        signatures: sign_with_local_keys(&session.directory, &current, &proposal, &[])?.signatures,
        proposal,
    };
    session.schedule_change(&signed, signing).await?;
    let config = &signed.proposal.config;
    create_added_nodes(&session.directory, &changes.add, config)?;
    let cluster = LocalCluster::open(session.directory.clone())?;
    let added: Vec<_> =
        changes.add.iter().map(|node| cluster.get_member(&node.name)).collect::<Result<_>>()?;
    let removed: Vec<_> =
        changes.remove.iter().map(|name| cluster.get_member(name)).collect::<Result<_>>()?;
    cluster.start_members(&added, Condition::Listening, signing.timeout)?;
    session.complete_change(config, signing).await?;
    // The nodes have their roles now.
    let changed_cluster = LocalCluster::open(session.directory.clone())?;
    let added: Vec<_> =
        added.iter().map(|node| changed_cluster.get_member(&node.name)).collect::<Result<_>>()?;
    changed_cluster.start_members(&added, Condition::Ready, signing.timeout)?;
    cluster.stop_members(&removed, STOP_GRACE_PERIOD)
}
