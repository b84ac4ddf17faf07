//! One operator's signatures over a proposal.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use attestlog_config::{ClusterDirectory, files};
use attestlog_types::epoch::{EpochConfig, EpochProposal, KeySignature};
use attestlog_types::{Hash, Role};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Approval {
    proposal_digest: Hash,
    /// For the reader only.
    pub names: Vec<String>,
    pub signatures: Vec<KeySignature>,
}

impl Approval {
    pub fn read_signatures(path: &Path, proposal: &EpochProposal) -> Result<Vec<KeySignature>> {
        let (Self { proposal_digest, signatures, .. }, expected) =
            (read_json_file(path)?, proposal.compute_digest());
        ensure!(
            proposal_digest == expected,
            "{} approves the proposal {proposal_digest}, expected {expected}",
            path.display()
        );
        Ok(signatures)
    }
}

/// Signs with the current keys of verifiers and with new keys: for the nodes `names`, or else for all in the directory.
pub fn sign_with_local_keys(
    directory: &ClusterDirectory,
    current: &EpochConfig,
    proposal: &EpochProposal,
    names: &[String],
) -> Result<Approval> {
    let verifiers = current.nodes.iter().filter(|node| node.role == Role::Verifier);
    let mut approval =
        Approval { proposal_digest: proposal.compute_digest(), names: Vec::new(), signatures: Vec::new() };
    for node in verifiers.chain(proposal.config.iter_new_keys(current)) {
        if (names.is_empty() || names.contains(&node.name))
            && let Some(key) = directory.find_node_key(&node.name, &node.public_key)?
        {
            approval.signatures.push(proposal.sign(&key));
            approval.names.extend((!approval.names.contains(&node.name)).then(|| node.name.clone()));
        }
    }
    let unsigned_name = names.iter().find(|name| !approval.names.contains(name));
    ensure!(
        unsigned_name.is_none() && !approval.names.is_empty(),
        "{} holds neither a current verifier's key nor a proposed new key of {}",
        directory.get_path().display(),
        unsigned_name.map_or("any node", String::as_str)
    );
    Ok(approval)
}

pub fn read_json_file<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let text = files::read_text(path)?;
    serde_json::from_str(text.trim_start_matches('\u{feff}'))
        .with_context(|| format!("{} is invalid", path.display()))
}

pub fn write_json_file(path: &Path, value: &impl Serialize) -> Result<()> {
    files::write_file(path, &(serde_json::to_string_pretty(value)? + "\n"))
}
