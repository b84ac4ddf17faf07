//! `attestlog recover`: starts a new incarnation of the log after a third or more of the stake has lost its disks.

mod files;
mod local_archives;
mod local_nodes;
mod lost_entries;
mod reports;
mod session;
mod summary;

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use attestlog_config::ClusterDirectory;
use attestlog_tools::LocationArgument;
use clap::{Args, Subcommand};

use files::{read_approvals, read_proposal, write_approvals, write_proposal};
use local_nodes::{approve_request, list_local_verifiers, store_recovery};
use session::Session;
use summary::Summary;

#[derive(Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct RecoverArguments {
    #[command(subcommand)]
    command: Option<RecoverCommand>,
    /// Approve only for this verifier, which must be stopped. Repeat the command for others until a quorum has approved
    /// [default: each stopped verifier whose key is in --dir].
    name: Option<String>,
    /// The cluster directory.
    #[arg(long, required = true)]
    dir: Option<PathBuf>,
    #[command(flatten)]
    exclusions: Exclusions,
    /// Accept that a confirmed block is replaced if no consulted node holds it. Without this, the command only says what
    /// it would do.
    #[arg(long)]
    accept_risk: bool,
    /// Scripts for release 0.3.0 pass this. It has no effect, since each incarnation has its own views.
    #[arg(long, hide = true)]
    last_view: Option<u64>,
    #[command(flatten)]
    report: ReportArguments,
}

#[derive(Subcommand)]
enum RecoverCommand {
    /// Ask every node for its blocks, and write a proposal that keeps them all. It stops no verifier.
    Propose {
        /// The proposal to write.
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        /// The cluster directory.
        #[arg(long)]
        dir: PathBuf,
        #[command(flatten)]
        exclusions: Exclusions,
        #[command(flatten)]
        report: ReportArguments,
    },
    /// Show what a proposal keeps, and sign it for this directory's stopped verifiers. It works offline.
    Approve {
        proposal: PathBuf,
        /// Sign only for these verifiers [default: each whose key is in --dir].
        #[arg(long, value_name = "NAME", value_delimiter = ',')]
        name: Vec<String>,
        /// The approval to write. Without it, nothing is signed. A verifier that has signed never votes in the old log again.
        #[arg(long, value_name = "FILE")]
        output: Option<PathBuf>,
        /// The cluster directory.
        #[arg(long)]
        dir: PathBuf,
        #[command(flatten)]
        report: ReportArguments,
    },
    /// Store the approvals of a quorum on this directory's stopped nodes, from which the others fetch them.
    Submit {
        proposal: PathBuf,
        /// Files from `recover approve`.
        approvals: Vec<PathBuf>,
        /// The cluster directory.
        #[arg(long)]
        dir: PathBuf,
        #[command(flatten)]
        report: ReportArguments,
    },
    /// Print the entries of an earlier data directory, backup or archive that the recovered log lacks, as JSON lines.
    ListLost {
        #[arg(value_name = "LOCATION")]
        replaced_log: LocationArgument,
        /// The cluster directory.
        #[arg(long)]
        dir: PathBuf,
    },
}

#[derive(Args)]
struct Exclusions {
    /// Give up the blocks that only these nodes or their archives hold. Every node that neither answers nor has a
    /// readable data directory on this machine must be named.
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    without: Vec<String>,
    /// Give up the blocks that only archives hold. They stay there as a record, and the recovered log continues beside them.
    #[arg(long)]
    without_archives: bool,
}

#[derive(Args)]
struct ReportArguments {
    /// An earlier data directory, backup or archive, in which to look for lost entries. Repeatable.
    #[arg(long, value_name = "LOCATION")]
    replaced_log: Vec<LocationArgument>,
    /// Print one JSON object.
    #[arg(long)]
    json: bool,
}

pub fn run_recover(arguments: &RecoverArguments) -> Result<()> {
    let Some(command) = &arguments.command else { return recover_local_verifiers(arguments) };
    match command {
        RecoverCommand::Propose { output, dir, exclusions, report } => {
            let session = Session::open(ClusterDirectory::open(dir)?, exclusions, None)?;
            ensure!(session.survey.find_live_incarnation().is_none(), summary::NOT_NEEDED);
            let kept = session.select_kept_log()?;
            let request = session.create_request(&kept)?;
            let summary = session.summarize(&kept, &report.replaced_log)?.with_request(&request);
            write_proposal(output, &request)?;
            summary.print(
                report.json,
                "Send the proposal to the operator of each verifier, for `attestlog recover approve`",
            )
        }
        RecoverCommand::Approve { proposal, name, output, dir, report } => {
            let directory = ClusterDirectory::open(dir)?;
            let request = read_proposal(proposal, &directory)?;
            let summary = Summary::from_request(&directory, &request, &report.replaced_log)?;
            let Some(output) = output else { return summary.print(report.json, "To sign it, add --output") };
            let verifiers = list_local_verifiers(&directory, request.epochs.get_latest(), name)?;
            let approvals = verifiers.iter().map(|node| approve_request(&directory, &request, *node));
            let approvals = approvals.collect::<Result<Vec<_>>>()?;
            write_approvals(output, &request, &approvals)?;
            let advice =
                "Send the approval to whoever runs `attestlog recover submit`, and start the verifiers";
            summary.with_approvals(&request, &approvals).print(report.json, advice)
        }
        RecoverCommand::Submit { proposal, approvals, dir, report } => {
            let directory = ClusterDirectory::open(dir)?;
            let request = read_proposal(proposal, &directory)?;
            let approvals = read_approvals(approvals, &request)?;
            let summary = Summary::from_request(&directory, &request, &report.replaced_log)?
                .with_approvals(&request, &approvals);
            ensure!(summary.has_quorum(), "{}", summary.describe_approvals());
            let names = store_recovery(&directory, &request.complete_chain(approvals)?, |_| true)?;
            summary.print_completion(report.json, &names)
        }
        RecoverCommand::ListLost { replaced_log, dir } => {
            lost_entries::print_lost_entries(&ClusterDirectory::open(dir)?, &replaced_log.parse()?)
        }
    }
}

/// Proposes, or continues the proposal that others have approved, and submits it once a quorum has.
fn recover_local_verifiers(arguments: &RecoverArguments) -> Result<()> {
    let RecoverArguments { name, dir, exclusions, accept_risk, report, .. } = arguments;
    let directory = ClusterDirectory::open(dir.as_ref().context("--dir is required")?)?;
    let session = Session::open(directory.clone(), exclusions, name.as_deref())?;
    let (survey, committee) = (&session.survey, session.survey.get_epochs().get_latest());
    if let Some(incarnation) = survey.find_live_incarnation() {
        return summary::print_live_incarnation(survey, incarnation, report.json);
    }
    let kept = session.select_kept_log()?;
    let mut verifiers = list_local_verifiers(&directory, committee, name.as_slice())?;
    verifiers.retain(|node| !session.is_running(&committee.get_node(*node).name));
    ensure!(!verifiers.is_empty(), "{} must be stopped to approve", name.as_deref().unwrap_or("a verifier"));
    let summary = session.summarize(&kept, &report.replaced_log)?;
    if !accept_risk {
        bail!("{}. Repeat this command with --accept-risk", summary.list_sentences().join(". "));
    }

    let is_excluded = |node| survey.get_excluded_names().contains(&committee.get_node(node).name);
    let (excluded, consulted): (Vec<_>, Vec<_>) = verifiers.iter().partition(|node| is_excluded(**node));
    let (request, approvals) = match survey.find_pending_request(&kept, &consulted) {
        Some(pending) => pending,
        None => (session.create_request(&kept)?, Vec::new()),
    };
    let mut approvals = BTreeMap::from_iter(approvals.into_iter().map(|it| (it.verifier, it)));
    let has_quorum = |approvals: &BTreeMap<_, _>| {
        committee.is_quorum(approvals.keys().map(|it| committee.get_stake(*it)).sum())
    };
    let mut refusals = Vec::new();
    for node in consulted.into_iter().chain(excluded) {
        let is_listed = request.proposal.find_disk_nonce(node).is_some();
        if is_listed && !(is_excluded(node) && has_quorum(&approvals)) {
            match approve_request(&directory, &request, node) {
                Ok(approval) => drop(approvals.insert(node, approval)),
                Err(error) => refusals.push(format!("{error:#}")),
            }
        }
    }
    let is_complete = has_quorum(&approvals);
    ensure!(is_complete || refusals.is_empty(), "{}", refusals.join(". "));
    refusals.iter().for_each(|refusal| tracing::warn!("{refusal}"));
    let approvals = Vec::from_iter(approvals.into_values());
    let summary = summary.with_request(&request).with_approvals(&request, &approvals);
    if !is_complete {
        return summary
            .print(report.json, "Start the stopped verifiers, and run this command for another one");
    }
    let is_recipient =
        |name: &str| !survey.get_excluded_names().contains(name) || summary.is_approved_by(name);
    let names = store_recovery(&directory, &request.complete_chain(approvals)?, is_recipient)?;
    summary.print_completion(report.json, &names)
}
