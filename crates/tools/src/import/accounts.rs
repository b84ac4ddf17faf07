//! Opens accounts. The ledger rejects a second `open_account`, so the journal only keeps the first final outcome.

use anyhow::{Result, ensure};
use attestlog_client::{Reader, Submitter, generate_id};
use attestlog_types::{ResultCode, TransferId};

use super::input::ENVELOPE_ROW_COUNT;
use super::journal::Journal;
use super::progress::{Group, Progress};
use super::queries::is_pruned;
use super::transfers::MAX_EXPIRY_COUNT;

/// Finds the outcomes of a journal's `ids`. A row whose rejection had a cause that can end becomes unresolved.
pub async fn resume_accounts(
    progress: &mut Progress,
    reader: &Reader,
    submitter: Option<&Submitter>,
    ids: &[Option<TransferId>],
) -> Result<()> {
    match progress.resume_ids(reader, submitter, ids, async |_| Ok(())).await {
        // Sending a row again is safe, and the ledger's state tells whether its account exists.
        Err(error) if is_pruned(&error) => progress.forget_unresolved_ids(),
        result => result?,
    }
    progress.reset_rejections(|result| result != ResultCode::AccountExists);
    Ok(())
}

pub async fn open_accounts(
    progress: &mut Progress,
    reader: &Reader,
    submitter: &Submitter,
    journal: Journal,
) -> Result<()> {
    let journal_ids = journal.ids.clone();
    progress.journal = Some(journal);
    resume_accounts(progress, reader, Some(submitter), &journal_ids).await?;
    for groups in progress.list_unresolved_groups().chunks(ENVELOPE_ROW_COUNT) {
        let mut groups: Vec<Group> = groups.to_vec();
        for _ in 0..MAX_EXPIRY_COUNT {
            progress.submit_groups(submitter, &groups, |_, _| generate_id(), async |_| Ok(())).await?;
            groups.retain(|group| progress.states[group.start].outcome.is_none());
        }
        ensure!(groups.is_empty(), "{MAX_EXPIRY_COUNT} ids in a row expired; check this machine's clock");
    }
    Ok(())
}
