//! The files that the operators exchange.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use attestlog_config::ClusterDirectory;
use attestlog_recovery::RecoveryRequest;
use attestlog_types::recovery::RecoveryApproval;
use attestlog_types::{IncarnationId, NodeIndex, Signature};
use serde::{Deserialize, Serialize};

use super::session::check_checkpoint;
use crate::epoch::{read_json_file, write_json_file};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ProposalFile {
    incarnation: IncarnationId,
    /// In hex.
    request: String,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ApprovalFile {
    incarnation: IncarnationId,
    /// By verifier.
    signatures: BTreeMap<String, Signature>,
}

pub fn write_proposal(path: &Path, request: &RecoveryRequest) -> Result<()> {
    let file = ProposalFile {
        incarnation: request.proposal.compute_id(),
        request: const_hex::encode(request.encode()),
    };
    write_json_file(path, &file)
}

pub fn read_proposal(path: &Path, directory: &ClusterDirectory) -> Result<RecoveryRequest> {
    let (file, genesis): (ProposalFile, _) = (read_json_file(path)?, directory.load_genesis()?);
    let decode_request = || {
        let request = RecoveryRequest::decode(&const_hex::decode(&file.request)?, genesis)?;
        let id = request.proposal.compute_id();
        ensure!(id == file.incarnation, "its content has the id {id}, expected {}", file.incarnation);
        Ok(request)
    };
    let request = decode_request().with_context(|| format!("the proposal {} is invalid", path.display()))?;
    check_checkpoint(directory, &request.epochs)?;
    Ok(request)
}

pub fn write_approvals(path: &Path, request: &RecoveryRequest, approvals: &[RecoveryApproval]) -> Result<()> {
    let committee = request.epochs.get_latest();
    let signatures =
        approvals.iter().map(|it| (committee.get_node(it.verifier).name.clone(), it.signature)).collect();
    write_json_file(path, &ApprovalFile { incarnation: request.proposal.compute_id(), signatures })
}

/// Returns one valid approval of each verifier that has signed.
pub fn read_approvals(paths: &[PathBuf], request: &RecoveryRequest) -> Result<Vec<RecoveryApproval>> {
    let (committee, id) = (request.epochs.get_latest(), request.proposal.compute_id());
    let mut approvals = BTreeMap::<NodeIndex, _>::new();
    for path in paths {
        let ApprovalFile { incarnation, signatures } = read_json_file(path)?;
        ensure!(incarnation == id, "{} approves the proposal {incarnation}, expected {id}", path.display());
        for (name, signature) in signatures {
            let approval =
                committee.find_node(&name).map(|verifier| RecoveryApproval { verifier, signature });
            let approval = approval.filter(|it| it.verify(committee, id).is_ok()).with_context(|| {
                format!(
                    "{} has no valid signature of a verifier {name:?} of epoch {}",
                    path.display(),
                    committee.epoch
                )
            })?;
            approvals.insert(approval.verifier, approval);
        }
    }
    Ok(approvals.into_values().collect())
}
