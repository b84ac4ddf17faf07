//! `attestlog signer`.

use anyhow::{Context, Result, ensure};
use attestlog_types::{Action, Permissions, PublicKey, Signer, SignerIndex};
use clap::{Subcommand, ValueEnum};
use serde_json::json;

use super::submit::OperationArguments;
use crate::connection::{ClusterArguments, ClusterReadArguments};
use crate::output::OutputArguments;

#[derive(Debug, Subcommand)]
pub enum SignerCommand {
    /// Print every key with its index and permissions, as a certified state root proves them.
    List {
        #[command(flatten)]
        cluster: ClusterReadArguments,
        #[command(flatten)]
        output: OutputArguments,
    },
    /// Add a public key from `attestlog keygen`.
    Add {
        public_key: PublicKey,
        /// What the key may do, separated by commas.
        #[arg(long, required_unless_present = "permissions_of", value_delimiter = ',')]
        permissions: Vec<Permission>,
        /// Copy the permissions of this signer, which may be revoked: its public key or its index.
        #[arg(long, value_name = "SIGNER", conflicts_with = "permissions")]
        permissions_of: Option<String>,
        #[command(flatten)]
        common: OperationArguments,
    },
    /// Replace the permissions of a key.
    SetPermissions {
        /// The public key, or the index that log entries show.
        signer: String,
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
    Limits,
}

pub async fn run_signer_command(command: &SignerCommand) -> Result<()> {
    match command {
        SignerCommand::List { cluster, output } => {
            let signers = cluster.create_reader()?.read_manifest(None).await?.manifest.signers;
            let describe_signer = |(index, Signer { public_key, permissions, revoked })| {
                let permissions = permissions.list_names().join(",");
                json!({"index": index, "public_key": public_key, "permissions": permissions, "revoked": revoked})
            };
            output.print_report(
                &json!({"signers": Vec::from_iter(signers.into_iter().enumerate().map(describe_signer))}),
            )
        }
        SignerCommand::Add { public_key, permissions, permissions_of, common } => {
            ensure!(public_key.is_valid(), "{public_key} is not a valid Ed25519 public key");
            let permissions = match permissions_of {
                Some(signer) => read_signer(&common.submit.cluster, signer).await?.1.permissions,
                None => combine_permissions(permissions),
            };
            common.submit_action(Action::AddSigner { public_key: *public_key, permissions }).await
        }
        SignerCommand::SetPermissions { signer, permissions, common } => {
            let signer = find_signer_index(&common.submit.cluster, signer).await?;
            common
                .submit_action(Action::SetPermissions {
                    signer,
                    permissions: combine_permissions(permissions),
                })
                .await
        }
        SignerCommand::Revoke { signer, common } => {
            let signer = find_signer_index(&common.submit.cluster, signer).await?;
            common.submit_action(Action::RevokeSigner { signer }).await
        }
    }
}

fn combine_permissions(permissions: &[Permission]) -> Permissions {
    let get_flag = |permission: &Permission| match permission {
        Permission::Transfer => Permissions::TRANSFER,
        Permission::DebitIssuer => Permissions::DEBIT_ISSUER,
        Permission::Freeze => Permissions::FREEZE,
        Permission::Administer => Permissions::ADMINISTER,
        Permission::Limits => Permissions::LIMITS,
    };
    permissions.iter().map(get_flag).fold(Permissions(0), |all, flag| all | flag)
}

async fn find_signer_index(cluster: &ClusterArguments, signer: &str) -> Result<SignerIndex> {
    match signer.parse() {
        Ok(index) if signer.parse::<PublicKey>().is_err() => Ok(index),
        _ => Ok(read_signer(cluster, signer).await?.0),
    }
}

async fn read_signer(cluster: &ClusterArguments, signer: &str) -> Result<(SignerIndex, Signer)> {
    let (index, public_key) = (signer.parse::<SignerIndex>().ok(), signer.parse::<PublicKey>().ok());
    ensure!(
        index.is_some() || public_key.is_some(),
        "signer {signer:?} is neither a public key nor an index"
    );
    let signers = cluster.create_reader()?.read_manifest(None).await?.manifest.signers;
    let is_match = |(other_index, other): &(_, Signer)| {
        Some(other.public_key) == public_key || (public_key.is_none() && Some(*other_index) == index)
    };
    (0..=SignerIndex::MAX)
        .zip(signers)
        .find(is_match)
        .with_context(|| format!("the ledger has no signer {signer}"))
}
