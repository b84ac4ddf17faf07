//! Commands that submit or read one thing.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use attestlog_api::IdState;
use attestlog_api::json::{Hex, LogEntry, ResultBuilder, SubmitResults, Time, TransferResult};
use attestlog_client::{Outcome, generate_id};
use attestlog_config::accounts_file::CurrencyArguments;
use attestlog_types::{
    Account, AccountKind, Currency, Header, Operation, OperationKind, Permissions, PublicKey, SignerIndex,
    TransferId, parse_reference,
};
use clap::{Args, Subcommand, ValueEnum};
use serde_json::{Value, json};

use crate::connection::{ClusterArguments, ClusterReadArguments, SubmitArguments};
use crate::cutoff::parse_time_us;
use crate::output::OutputArguments;

#[derive(Debug, Subcommand)]
pub enum BackendCommand {
    /// Open an account with a balance of zero.
    OpenAccount {
        account: u64,
        /// An ISO 4217 code.
        #[arg(long)]
        currency: Currency,
        #[command(flatten)]
        currencies: CurrencyArguments,
        /// Open an issuer, whose balance may be negative, instead of a wallet.
        #[arg(long)]
        issuer: bool,
        #[command(flatten)]
        common: OperationArguments,
    },
    /// Submit one transfer and verify its receipt.
    Transfer {
        #[arg(long, value_name = "ACCOUNT")]
        debit: u64,
        #[arg(long, value_name = "ACCOUNT")]
        credit: u64,
        /// In minor units.
        #[arg(long)]
        amount: u64,
        #[command(flatten)]
        labels: LabelArguments,
        #[command(flatten)]
        common: OperationArguments,
    },
    /// Block all debits and credits of an account.
    Freeze(FreezeArguments),
    /// Lift a freeze.
    Unfreeze(FreezeArguments),
    /// Add or revoke a key that may sign operations.
    #[command(subcommand)]
    Signer(SignerCommand),
    /// Print the outcome of an id. With --json it includes the receipt.
    Lookup {
        id: TransferId,
        #[command(flatten)]
        common: ReadArguments,
    },
    /// Print a verified balance. With --json it includes the proof.
    Balance {
        account: u64,
        #[command(flatten)]
        common: ReadArguments,
    },
    /// Print one page of an account's entries. It needs an observer.
    History(HistoryArguments),
}

#[derive(Debug, Subcommand)]
pub enum SignerCommand {
    /// Add a public key from `attestlog keygen`.
    Add {
        public_key: PublicKey,
        /// What the key may do, separated by commas.
        #[arg(long, required = true, value_delimiter = ',')]
        permissions: Vec<Permission>,
        #[command(flatten)]
        common: OperationArguments,
    },
    /// Revoke a key for good.
    Revoke {
        /// The public key, or the index that log entries show.
        signer: String,
        #[command(flatten)]
        common: OperationArguments,
    },
}

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Permission {
    Transfer,
    DebitIssuer,
    Freeze,
    Administer,
}

#[derive(Args, Debug)]
pub struct OperationArguments {
    /// The UUIDv7 of an earlier attempt, to get its outcome instead of acting twice [default: a new one].
    #[arg(long)]
    id: Option<TransferId>,
    #[command(flatten)]
    submit: SubmitArguments,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Args, Debug)]
pub struct LabelArguments {
    /// A type or reason code, which the log keeps.
    #[arg(long, default_value_t = 0)]
    code: u16,
    /// An external reference, which the log keeps: up to 16 ASCII characters, or 32 hexadecimal digits.
    #[arg(long, value_parser = parse_reference, default_value = "", hide_default_value = true)]
    reference: [u8; 16],
}

#[derive(Args, Debug)]
pub struct FreezeArguments {
    account: u64,
    #[command(flatten)]
    labels: LabelArguments,
    #[command(flatten)]
    common: OperationArguments,
}

#[derive(Args, Debug)]
pub struct ReadArguments {
    #[command(flatten)]
    cluster: ClusterReadArguments,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Args, Debug)]
pub struct HistoryArguments {
    account: u64,
    /// The earliest block time, inclusive, such as 2027-01-31T00:00:00Z.
    #[arg(long, value_name = "TIME", value_parser = parse_time_us)]
    from_time: Option<u64>,
    /// The latest block time, exclusive.
    #[arg(long, value_name = "TIME", value_parser = parse_time_us)]
    to_time: Option<u64>,
    /// The lowest log position: `next` of the previous page.
    #[arg(long, value_name = "POSITION", default_value_t = 0)]
    from: u64,
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    limit: u32,
    /// Ask this verifier or observer alone. Its entries are verified, but not that it lists all of them.
    #[arg(long, value_name = "NAME")]
    node: Option<String>,
    #[command(flatten)]
    common: ReadArguments,
}

pub async fn run_backend_command(command: &BackendCommand) -> Result<()> {
    match command {
        BackendCommand::OpenAccount { account, currency, currencies, issuer, common } => {
            currencies.check_currency(*currency).map_err(|cause| anyhow!("--currency {currency} {cause}"))?;
            let kind = if *issuer { AccountKind::Issuer } else { AccountKind::Wallet };
            common.submit_operation(|id| Operation::new_open_account(id, *account, *currency, kind)).await
        }
        BackendCommand::Transfer { debit, credit, amount, labels, common } => {
            common
                .submit_operation(|id| labels.apply_to(Operation::new_transfer(id, *debit, *credit, *amount)))
                .await
        }
        BackendCommand::Freeze(FreezeArguments { account, labels, common }) => {
            common.submit_operation(|id| labels.apply_to(Operation::new_freeze(id, *account))).await
        }
        BackendCommand::Unfreeze(FreezeArguments { account, labels, common }) => {
            common.submit_operation(|id| labels.apply_to(Operation::new_unfreeze(id, *account))).await
        }
        BackendCommand::Signer(SignerCommand::Add { public_key, permissions, common }) => {
            ensure!(public_key.is_valid(), "{public_key} is not a valid Ed25519 public key");
            let permissions = permissions.iter().fold(Permissions(0), |all, one| all | one.get_flag());
            common.submit_operation(|id| Operation::new_add_signer(id, *public_key, permissions)).await
        }
        BackendCommand::Signer(SignerCommand::Revoke { signer, common }) => {
            let index = find_signer_index(&common.submit.cluster, signer).await?;
            common.submit_operation(|id| Operation::new_revoke_signer(id, index)).await
        }
        BackendCommand::Lookup { id, common } => print_lookup(*id, common).await,
        BackendCommand::Balance { account, common } => print_balance(*account, common).await,
        BackendCommand::History(arguments) => print_history(arguments).await,
    }
}

impl Permission {
    fn get_flag(self) -> Permissions {
        match self {
            Self::Transfer => Permissions::TRANSFER,
            Self::DebitIssuer => Permissions::DEBIT_ISSUER,
            Self::Freeze => Permissions::FREEZE,
            Self::Administer => Permissions::ADMINISTER,
        }
    }
}

impl LabelArguments {
    fn apply_to(&self, operation: Operation) -> Operation {
        Operation { code: self.code, reference: self.reference, ..operation }
    }
}

impl OperationArguments {
    /// Prints the outcome, and fails unless it is `committed`.
    async fn submit_operation(&self, build_operation: impl FnOnce(TransferId) -> Operation) -> Result<()> {
        let reader = self.submit.cluster.create_reader()?;
        let submitter = self.submit.start_submitter(&reader).await?;
        let id = self.id.unwrap_or_else(generate_id);
        let retry_advice = format!("repeat the command with --id {id}, which cannot act twice");
        let operation = build_operation(id);
        let mut submission = std::pin::pin!(submitter.submit(vec![operation]));
        // Whoever interrupts a slow command needs the id.
        let outcomes = match tokio::time::timeout(Duration::from_millis(300), &mut submission).await {
            Ok(outcomes) => outcomes,
            Err(_) => {
                tracing::info!("waiting for the outcome; if interrupted, {retry_advice}");
                submission.await
            }
        };
        let mut outcomes = outcomes?;
        let result = SubmitResults::new(&[operation], &outcomes, true).results.pop();
        let (outcome, result) = outcomes.pop().zip(result).context("the client returned no outcome")?;
        let mut report = serde_json::to_value(prepare_report(result, self.output))?;
        // An error from here on must not read as a refusal.
        let describe_failure = || format!("id {id} is {}; {retry_advice}", outcome.get_status());
        if operation.kind == OperationKind::AddSigner && outcome.get_receipt().is_some() {
            // Envelopes name their signer by this index.
            let signer =
                reader.find_signer(operation.get_signer_settings().0).await.with_context(describe_failure)?;
            report["signer_index"] = signer.map(|(index, _)| index).into();
        }
        self.output.print_report(&report).with_context(describe_failure)?;
        match outcome {
            Outcome::Committed(_) => Ok(()),
            Outcome::Rejected { reason, .. } => bail!("rejected: {}", reason.get_name()),
            Outcome::Conflict(_) => bail!("id {id} belongs to an earlier operation with other content"),
            Outcome::GroupConflict(_) => bail!("id {id} was rejected as a member of a linked group"),
            Outcome::Unknown(reason) => {
                bail!("id {id} may have taken effect, so a new id may act twice: {reason}")
            }
            Outcome::Expired => bail!("id {id} has expired without an outcome; use a new id"),
            Outcome::Pending(cause) => bail!("the outcome is not known yet ({cause}); {retry_advice}"),
        }
    }
}

/// Returns `result` as the report of a command. A receipt is too long for the text form.
fn prepare_report(result: TransferResult, output: OutputArguments) -> TransferResult {
    TransferResult { receipt: result.receipt.filter(|_| output.is_json()), ..result }
}

/// Returns the fields of `GET /v1/accounts/{id}`, and the time of the height.
pub fn describe_balance(account: &Account, header: &Header) -> Value {
    json!({
        "id": account.id.to_string(),
        "currency": account.currency,
        "balance": account.balance.to_string(),
        "kind": account.get_kind(),
        "frozen": account.is_frozen(),
        "height": header.height,
        "timestamp": Time(header.timestamp_us),
    })
}

async fn find_signer_index(cluster: &ClusterArguments, signer: &str) -> Result<SignerIndex> {
    if let Ok(public_key) = signer.parse() {
        let found = cluster.create_reader()?.find_signer(public_key).await?;
        return Ok(found.with_context(|| format!("the ledger has no signer {public_key}"))?.0);
    }
    signer.parse().ok().with_context(|| format!("signer {signer:?} is neither a public key nor an index"))
}

async fn print_lookup(id: TransferId, arguments: &ReadArguments) -> Result<()> {
    let state = IdState::from(arguments.cluster.create_reader()?.lookup_id(id).await?);
    ensure!(
        !matches!(state, IdState::Unavailable),
        "too few verifiers that hold the log at the time of id {id} answered"
    );
    let result = ResultBuilder::default().describe_state(id, &state, true);
    arguments.output.print_report(&prepare_report(result, arguments.output))
}

async fn print_balance(id: u64, arguments: &ReadArguments) -> Result<()> {
    let read = arguments.cluster.create_reader()?.read_account(id).await?;
    let proof = read
        .build_proof()
        .with_context(|| format!("account {id} does not exist at height {}", read.height))?;
    let mut report = describe_balance(proof.account.get_account(), &proof.finality.header);
    if arguments.output.is_json() {
        report["proof"] = json!(Hex::encode_value(&proof));
    }
    arguments.output.print_report(&report)
}

async fn print_history(arguments: &HistoryArguments) -> Result<()> {
    let times_us = arguments.from_time.unwrap_or(0)..arguments.to_time.unwrap_or(u64::MAX);
    ensure!(times_us.start <= times_us.end, "--from-time is later than --to-time");
    let mut reader = arguments.common.cluster.create_reader()?;
    if let Some(name) = &arguments.node {
        let node =
            reader.get_genesis().find_node(name).with_context(|| format!("there is no node {name:?}"))?;
        reader = reader.with_pinned_node(node);
    }
    let page =
        reader.read_account_history(arguments.account, times_us, arguments.from, arguments.limit).await?;
    let entries: Vec<_> = page.entries.into_iter().map(LogEntry::from).collect();
    arguments
        .common
        .output
        .print_report(&json!({"height": page.height, "entries": entries, "next": page.next_position}))
}
