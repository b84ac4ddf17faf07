//! Keeps a permission that the gateway's key lacks from becoming an operation's outcome. The ledger would reject the
//! operation as `unauthorized`, and its id would keep that answer after the key is repaired.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use attestlog_api::Problem;
use attestlog_client::http::MISSING_PERMISSION_PROBLEM;
use attestlog_client::{ReadError, Reader};
use attestlog_config::TokenStore;
use attestlog_types::health::{PROCESS_PROBLEMS, ProblemKind};
use attestlog_types::{Action, Operation, Permissions, Signer, SignerIndex};
use futures_util::stream::{self, StreamExt, TryStreamExt};

use crate::GatewayHealth;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const MAX_CONCURRENT_READS: usize = 256;

pub(crate) async fn report_missing_permissions(health: Arc<GatewayHealth>, tokens: Arc<TokenStore>) {
    loop {
        let signer = health.find_signer().await.ok().flatten();
        let problem = signer.and_then(|signer| describe_missing_permissions(signer, tokens.combine_masks()));
        if PROCESS_PROBLEMS.set_problem(ProblemKind::MissingPermission, problem.clone())
            && let Some(problem) = problem
        {
            tracing::error!("{problem}");
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Fails with 503 if one of `operations` needs a permission that its mask allows and the gateway's key lacks.
pub(crate) async fn check_permissions(
    health: &GatewayHealth,
    reader: &Reader,
    operations: &[Operation],
) -> Result<(), Problem> {
    let find_defect = async {
        let mut required = operations
            .iter()
            .fold(Permissions(0), |all, it| all | it.get_action().get_required_permissions());
        // A read would delay every payment. A key that has just lost `transfer` costs a payment only its id.
        let signer = match Permissions::TRANSFER.contains(required) {
            true => health.find_signer().await?,
            false => health.read_current_signer().await?,
        };
        let Some((index, signer)) = signer else { return Ok(None) };
        let mask = operations.iter().fold(Permissions(0), |all, operation| all | operation.mask);
        if signer.permissions.contains(mask) {
            return Ok(None);
        }
        if mask.subtract(signer.permissions).contains(Permissions::DEBIT_ISSUER)
            && debits_issuer(reader, operations).await?
        {
            required = required | Permissions::DEBIT_ISSUER;
        }
        Ok::<_, ReadError>(describe_missing_permissions((index, signer), required & mask))
    };
    let defect = find_defect
        .await
        .map_err(|error| Problem::unavailable(format!("cannot check the gateway's permissions: {error}")))?;
    defect.map_or(Ok(()), |detail| Err(Problem::unavailable(detail).with_type(MISSING_PERMISSION_PROBLEM)))
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Payer {
    Account(u64),
    Hold(attestlog_types::TransferId),
}

async fn debits_issuer(reader: &Reader, operations: &[Operation]) -> Result<bool, ReadError> {
    let payers =
        BTreeSet::from_iter(operations.iter().filter_map(|operation| match operation.get_action() {
            Action::Transfer { debit, .. } | Action::Hold { debit, .. } => Some(Payer::Account(debit)),
            Action::Capture { hold_id, .. } | Action::Void { hold_id } => Some(Payer::Hold(hold_id)),
            _ => None,
        }));
    let reads = stream::iter(payers).map(|payer| is_issuer(reader, payer));
    reads.buffer_unordered(MAX_CONCURRENT_READS).try_any(std::future::ready).await
}

async fn is_issuer(reader: &Reader, payer: Payer) -> Result<bool, ReadError> {
    let account = match payer {
        Payer::Account(account) => Some(account),
        Payer::Hold(id) => reader.read_hold(id).await?.hold.map(|hold| hold.debit),
    };
    let Some(account) = account else { return Ok(false) };
    Ok(reader.read_account(account).await?.get_account().is_some_and(|account| account.is_issuer()))
}

fn describe_missing_permissions(
    (index, signer): (SignerIndex, Signer),
    required: Permissions,
) -> Option<String> {
    let missing_names = required.subtract(signer.permissions).list_names();
    (!missing_names.is_empty()).then(|| {
        format!(
            "the gateway's key lacks the permissions {} as signer {index}, and refuses the operations that need them; \
             run `attestlog signer set-permissions {index} --permissions {}`, or revoke the tokens with those scopes",
            missing_names.join(", "),
            (signer.permissions | required).list_names().join(",")
        )
    })
}
