//! `attestlog epoch`: changes the members, keys, stakes, limits or protocol version, with files that operators exchange.

mod approval;
mod changes;
mod difference;
mod proposal;
mod session;
mod status;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use attestlog_config::ClusterDirectory;
use attestlog_types::epoch::{EpochConfig, EpochProposal, SignedProposal};
use clap::{Args, Subcommand};
use serde_json::json;

use crate::output::{print_json, print_line};
use crate::setup::list_member_warnings;
use approval::Approval;
pub use approval::{read_json_file, sign_with_local_keys, write_json_file};
pub use changes::{Changes, NewNode};
use difference::list_differences;
use proposal::ProposalFile;
pub use session::{EpochSession, run_session};

#[derive(Subcommand)]
pub enum EpochCommand {
    /// Write a proposal for the next epoch. It changes nothing by itself.
    Propose {
        #[command(flatten)]
        changes: Box<Changes>,
        /// The proposal to write.
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        #[command(flatten)]
        common: CommonArguments,
    },
    /// Show what a proposal changes, and sign it with this directory's verifier keys and new keys. It works offline.
    Approve {
        proposal: PathBuf,
        /// Sign only for these nodes [default: each whose key is in --dir].
        #[arg(long, value_name = "NAME", value_delimiter = ',')]
        name: Vec<String>,
        /// The approval to write. Without it, nothing is signed.
        #[arg(long, value_name = "FILE")]
        output: Option<PathBuf>,
        #[command(flatten)]
        common: CommonArguments,
    },
    /// Schedule an approved proposal, and wait until the new epoch has a final block. Repeating it is safe.
    Submit {
        proposal: PathBuf,
        /// Files from `epoch approve`.
        approvals: Vec<PathBuf>,
        /// Return once the change is scheduled. A gateway completes it when the new members are ready.
        #[arg(long)]
        no_wait: bool,
        #[command(flatten)]
        signing: SigningArguments,
        #[command(flatten)]
        common: CommonArguments,
    },
    /// Withdraw the scheduled change, which also voids its approvals.
    Cancel {
        #[command(flatten)]
        signing: SigningArguments,
        #[command(flatten)]
        common: CommonArguments,
    },
    /// Show the epoch, its checkpoint and members, and what a scheduled change waits for.
    Status(CommonArguments),
}

#[derive(Args)]
pub struct CommonArguments {
    /// The cluster directory.
    #[arg(long)]
    pub dir: PathBuf,
    /// Print one JSON object.
    #[arg(long)]
    pub json: bool,
}

#[derive(Args)]
pub struct SigningArguments {
    /// The private key of a signer with the administer permission [default: client/operator.key in --dir].
    #[arg(long, value_name = "FILE")]
    pub key: Option<PathBuf>,
    /// How long to wait before failing. A scheduled change stays scheduled.
    #[arg(long, default_value = "5m", value_name = "DURATION", value_parser = attestlog_config::parse_timeout)]
    pub timeout: Duration,
}

pub fn run_epoch_command(command: &EpochCommand) -> Result<()> {
    match command {
        EpochCommand::Propose { changes, output, common } => run_session(&common.dir, async |session| {
            let proposal = session.create_proposal(changes)?;
            ProposalFile::write(output, &proposal, &session.reader.get_epochs())?;
            print_proposal(&session.state.current, &proposal, &[], common.json)
        }),
        EpochCommand::Approve { proposal, name, output, common } => {
            approve_proposal(proposal, name, output.as_deref(), common)
        }
        EpochCommand::Submit { proposal, approvals, no_wait, signing, common } => {
            let ProposalFile { proposal, .. } = read_json_file(proposal)?;
            let signatures = approvals.iter().map(|path| Approval::read_signatures(path, &proposal));
            let signed =
                SignedProposal { signatures: signatures.collect::<Result<Vec<_>>>()?.concat(), proposal };
            run_session(&common.dir, async |session| {
                session.schedule_change(&signed, signing).await?;
                if !no_wait {
                    session.complete_change(&signed.proposal.config, signing).await?;
                }
                status::print_status(session, common.json).await
            })
        }
        EpochCommand::Cancel { signing, common } => run_session(&common.dir, async |session| {
            let scheduled = session.state.scheduled.clone().context("no change is scheduled")?;
            session.start_submitter(signing).await?.cancel_change(&scheduled).await?;
            session.directory.save_scheduled_config(None)?;
            session.refresh_state().await?;
            status::print_status(session, common.json).await
        }),
        EpochCommand::Status(common) => {
            run_session(&common.dir, async |session| status::print_status(session, common.json).await)
        }
    }
}

fn approve_proposal(
    path: &Path,
    names: &[String],
    output: Option<&Path>,
    common: &CommonArguments,
) -> Result<()> {
    let directory = ClusterDirectory::open(&common.dir)?;
    let (proposal, epochs) = ProposalFile::read_and_check(path, &directory)?;
    let current = epochs.get_latest().get_config();
    let Some(output) = output else { return print_proposal(current, &proposal, &[], common.json) };
    let approval = sign_with_local_keys(&directory, current, &proposal, names)?;
    // A new node starts from these two files.
    directory.save_epoch_chain(&epochs)?;
    directory.save_scheduled_config(Some(&proposal.config))?;
    write_json_file(output, &approval)?;
    print_proposal(current, &proposal, &approval.names, common.json)
}

fn print_proposal(
    current: &EpochConfig,
    proposal: &EpochProposal,
    signer_names: &[String],
    as_json: bool,
) -> Result<()> {
    let (epoch, digest) = (proposal.config.epoch, proposal.compute_digest());
    let changes = list_differences(current, &proposal.config);
    let warnings = list_member_warnings(&proposal.config);
    if as_json {
        return print_json(&json!({
            "epoch": epoch,
            "digest": digest,
            "changes": changes,
            "warnings": warnings,
            "signed_for": signer_names,
        }));
    }
    print_line(format!("Proposal {digest} for epoch {epoch}:"))?;
    changes.iter().try_for_each(|change| print_line(format!("  {change}")))?;
    warnings.iter().try_for_each(|warning| print_line(format!("Warning: {warning}")))?;
    if signer_names.is_empty() {
        Ok(())
    } else {
        print_line(format!("Signed for {}", signer_names.join(", ")))
    }
}
