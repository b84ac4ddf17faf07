//! Gives a local cluster of release 0.1.0 the token scopes and gateway permissions that a new one has.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail};
use attestlog_client::{Outcome, Reader, Submitter, SubmitterConfig, generate_id};
use attestlog_config::{ClusterDirectory, Scope, TOKEN_RELOAD_INTERVAL, TokenFile, files};
use attestlog_types::{Action, Operation, Permissions};

use crate::setup::CLIENT_TOKEN_NAME;

const RELEASED_SCOPES: [Scope; 4] = [Scope::Read, Scope::Relay, Scope::Submit, Scope::Monitor];

/// Acts only while the directory's own token has exactly the format and the scopes of that release, so it runs
/// once, and permissions that an operator narrows later stay narrow. Other tokens keep their scopes.
pub fn upgrade_scopes(directory: &ClusterDirectory) -> Result<()> {
    let path = directory.get_token_file_path();
    let TokenFile { tokens, .. } = files::read_optional_toml(&path)?;
    if tokens
        .get(CLIENT_TOKEN_NAME)
        .is_none_or(|record| record.public_key.is_some() || record.scopes != BTreeSet::from(RELEASED_SCOPES))
    {
        return Ok(());
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime
        .block_on(grant_gateway_permissions(directory))
        .context("cannot give the gateway's key its new permissions")?;
    TokenFile::update_file(&path, |file| {
        file.tokens.entry(CLIENT_TOKEN_NAME.into()).and_modify(|record| record.scopes.extend(Scope::ALL));
        Ok(())
    })?;
    std::thread::sleep(TOKEN_RELOAD_INTERVAL);
    Ok(())
}

async fn grant_gateway_permissions(directory: &ClusterDirectory) -> Result<()> {
    let reader = Reader::from_directory(directory)?;
    let found = reader.find_signer(directory.load_gateway_key()?.get_public_key()).await?;
    let (signer, record) = found.context("it is not in the ledger's signer table")?;
    let permissions = record.permissions | Permissions::FREEZE | Permissions::LIMITS;
    if permissions == record.permissions {
        return Ok(());
    }
    let submitter =
        Submitter::start(&reader, directory.load_operator_key()?, SubmitterConfig::default()).await?;
    let operation = Operation::new(generate_id(), Action::SetPermissions { signer, permissions });
    match submitter.submit(vec![operation]).await?.swap_remove(0) {
        Outcome::Committed(_) => Ok(()),
        Outcome::Rejected { reason, .. } => bail!("set_permissions was rejected: {}", reason.get_name()),
        other => bail!("set_permissions has the status {}", other.get_status()),
    }
}
