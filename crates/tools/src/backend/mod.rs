//! Commands that submit or read one thing.

mod archived;
mod history;
mod reads;
mod signers;
mod submit;

use anyhow::{Context, Result, anyhow};
use attestlog_config::DEFAULT_KEY_NAMESPACE;
use attestlog_config::accounts_file::CurrencyArguments;
use attestlog_types::statement::Subject;
use attestlog_types::{AccountKind, Action, Currency, FreezeDirection, TransferId};
use clap::{Args, Subcommand};

use history::HistoryArguments;
pub use reads::describe_balance;
use reads::{BalanceArguments, PastArguments, ReadArguments};
use signers::{SignerCommand, run_signer_command};
pub use submit::KeyArguments;
use submit::{LabeledArguments, OperationArguments};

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
        #[command(flatten)]
        payment: PaymentArguments,
        /// Move as much of the amount as the limits of both accounts allow.
        #[arg(long)]
        up_to: bool,
        #[command(flatten)]
        common: LabeledArguments,
    },
    /// Reserve an amount for a later capture. The id in the result names the hold.
    Hold {
        #[command(flatten)]
        payment: PaymentArguments,
        /// When the ledger releases the hold, unless it is captured or voided: 1 to 2678400 (31 days).
        #[arg(long, value_name = "SECONDS")]
        timeout_seconds: u32,
        #[command(flatten)]
        common: LabeledArguments,
    },
    /// Move the money of a hold, and release the rest.
    Capture {
        hold_id: TransferId,
        /// In minor units [default: the whole hold].
        #[arg(long)]
        amount: Option<u64>,
        #[command(flatten)]
        common: LabeledArguments,
    },
    /// Release a hold without moving money.
    Void {
        hold_id: TransferId,
        #[command(flatten)]
        common: LabeledArguments,
    },
    /// Replace both balance limits of an account.
    SetLimits {
        account: u64,
        /// In minor units; negative for an overdraft [default: 0 for a wallet, none for an issuer].
        #[arg(long, value_name = "AMOUNT", allow_negative_numbers = true)]
        min_balance: Option<i64>,
        /// In minor units [default: none].
        #[arg(long, value_name = "AMOUNT")]
        max_balance: Option<u64>,
        #[command(flatten)]
        common: LabeledArguments,
    },
    /// Block the debits of an account, its credits, or both.
    Freeze(FreezeArguments),
    /// Lift a freeze.
    Unfreeze(FreezeArguments),
    /// List, add, change or revoke the keys that may sign operations.
    #[command(subcommand)]
    Signer(SignerCommand),
    /// Print the outcome of an id, and fail unless it is committed. With --json it includes the receipt.
    Lookup {
        id: TransferId,
        #[command(flatten)]
        common: PastArguments,
    },
    /// Print the outcomes of the first attempt under an idempotency key, and fail unless it is committed. It submits
    /// nothing.
    LookupKey {
        idempotency_key: String,
        /// The namespace of the key, as in a token's record.
        #[arg(long, value_name = "NAME", default_value = DEFAULT_KEY_NAMESPACE)]
        key_namespace: String,
        #[command(flatten)]
        common: ReadArguments,
    },
    /// Print a verified balance, now or at a past time. With --json a current one includes the proof.
    Balance(BalanceArguments),
    /// Print an open hold.
    ShowHold {
        hold_id: TransferId,
        /// Print a JSON statement that a quorum has signed.
        #[arg(long)]
        statement: bool,
        #[command(flatten)]
        common: ReadArguments,
    },
    /// Print one page of an account's entries.
    History(HistoryArguments),
}

#[derive(Args, Debug)]
pub struct PaymentArguments {
    #[arg(long, value_name = "ACCOUNT")]
    debit: u64,
    #[arg(long, value_name = "ACCOUNT")]
    credit: u64,
    /// In minor units.
    #[arg(long)]
    amount: u64,
}

#[derive(Args, Debug)]
pub struct FreezeArguments {
    account: u64,
    /// debit, credit or both.
    #[arg(long, default_value = "both", value_parser = parse_direction)]
    direction: FreezeDirection,
    #[command(flatten)]
    common: LabeledArguments,
}

pub async fn run_backend_command(command: &BackendCommand) -> Result<()> {
    use BackendCommand as Command;
    match *command {
        Command::OpenAccount { account, currency, ref currencies, issuer, ref common } => {
            currencies.check_currency(currency).map_err(|cause| anyhow!("--currency {currency} {cause}"))?;
            let kind = if issuer { AccountKind::Issuer } else { AccountKind::Wallet };
            common.submit_action(Action::OpenAccount { account, currency, kind }).await
        }
        Command::Transfer { payment: PaymentArguments { debit, credit, amount }, up_to, ref common } => {
            common.submit_action(Action::Transfer { debit, credit, amount, up_to }).await
        }
        Command::Hold {
            payment: PaymentArguments { debit, credit, amount },
            timeout_seconds,
            ref common,
        } => common.submit_action(Action::Hold { debit, credit, amount, timeout_seconds }).await,
        Command::Capture { hold_id, amount, ref common } => {
            common.submit_action(Action::Capture { hold_id, amount }).await
        }
        Command::Void { hold_id, ref common } => common.submit_action(Action::Void { hold_id }).await,
        Command::SetLimits { account, min_balance, max_balance, ref common } => {
            common.submit_action(Action::SetLimits { account, min_balance, max_balance }).await
        }
        Command::Freeze(FreezeArguments { account, direction, ref common }) => {
            common.submit_action(Action::Freeze { account, direction }).await
        }
        Command::Unfreeze(FreezeArguments { account, direction, ref common }) => {
            common.submit_action(Action::Unfreeze { account, direction }).await
        }
        Command::Signer(ref command) => run_signer_command(command).await,
        Command::Lookup { id, ref common } => reads::print_lookup(id, common).await,
        Command::LookupKey { ref idempotency_key, ref key_namespace, ref common } => {
            reads::print_key_lookup(key_namespace, idempotency_key, common).await
        }
        Command::Balance(ref arguments) => reads::print_balance(arguments).await,
        Command::ShowHold { hold_id, statement: false, ref common } => {
            reads::print_hold(hold_id, common).await
        }
        Command::ShowHold { hold_id, ref common, .. } => {
            reads::print_statement(&common.cluster.create_reader()?, Subject::Hold(hold_id)).await
        }
        Command::History(ref arguments) => history::print_history(arguments).await,
    }
}

fn parse_direction(text: &str) -> Result<FreezeDirection> {
    let directions = [FreezeDirection::Debit, FreezeDirection::Credit, FreezeDirection::Both];
    let direction = directions.into_iter().find(|direction| text.eq_ignore_ascii_case(direction.get_name()));
    direction.context("expected debit, credit or both")
}
