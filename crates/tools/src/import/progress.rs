//! The id and outcome of each row, and the two steps that change them: a lookup and a submission.
//!
//! Both take whole linked groups. Part of a group would link to the row after it.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Result, bail, ensure};
use attestlog_client::{Outcome, Reader, Receipt, Submitter};
use attestlog_types::{Operation, ResultCode, TransferId};

use super::input::{ENVELOPE_ROW_COUNT, InputRow, list_groups};
use super::journal::Journal;
use super::queries::{IdState, LOOKUP_ID_COUNT, look_up_ids};
use crate::output::create_progress_bar;

/// The row indexes of a linked group.
pub type Group = Range<usize>;

/// Where a row's outcome is in the log.
#[derive(Clone, Copy)]
pub struct RowOutcome {
    pub result: ResultCode,
    pub position: u64,
    pub height: u64,
}

#[derive(Clone, Copy)]
pub struct RowState {
    /// Never an id that is known to be expired.
    pub id: Option<TransferId>,
    pub outcome: Option<RowOutcome>,
    pub attempt: u32,
}

impl RowState {
    pub fn get_status(&self) -> &'static str {
        let unresolved_status = if self.id.is_some() { "pending" } else { "not_sent" };
        self.outcome.map_or(unresolved_status, |outcome| outcome.result.get_status())
    }

    pub fn is_rejected(&self) -> bool {
        self.outcome.is_some_and(|outcome| outcome.result != ResultCode::Committed)
    }
}

pub struct Progress {
    pub rows: Vec<InputRow>,
    /// By row index.
    pub states: Vec<RowState>,
    pub attempt: u32,
    /// The rows that this process submitted and that did not expire.
    pub sent_count: usize,
    /// The rows whose outcomes an earlier process caused.
    pub resumed_count: usize,
    /// The lines that repeat another import's payments. `None` if that is unknown.
    pub repeated_lines: Option<Vec<u64>>,
    /// The ledger records that every row was committed, but the log no longer has the results.
    pub are_results_pruned: bool,
    /// Receives each id before it is sent.
    pub journal: Option<Journal>,
}

impl Progress {
    pub fn new(rows: Vec<InputRow>) -> Self {
        let states = vec![RowState { id: None, outcome: None, attempt: 1 }; rows.len()];
        Self {
            rows,
            states,
            attempt: 1,
            sent_count: 0,
            resumed_count: 0,
            repeated_lines: Some(Vec::new()),
            are_results_pruned: false,
            journal: None,
        }
    }

    pub fn list_unresolved_groups(&self) -> Vec<Group> {
        let mut groups = list_groups(&self.rows);
        groups.retain(|group| self.states[group.clone()].iter().any(|state| state.outcome.is_none()));
        groups
    }

    pub fn count_statuses(&self) -> BTreeMap<&'static str, u64> {
        let mut counts = BTreeMap::new();
        self.states.iter().for_each(|state| *counts.entry(state.get_status()).or_default() += 1);
        counts
    }

    /// Finds the outcomes of a journal's `ids`, and sends those that are still open if there is a `submitter`.
    pub async fn resume_ids(
        &mut self,
        reader: &Reader,
        submitter: Option<&Submitter>,
        ids: &[Option<TransferId>],
        check_envelope: impl AsyncFnMut(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let open_groups =
            self.look_up_groups(reader, &list_groups(&self.rows), |index, _| ids[index]).await?;
        let Some(submitter) = submitter else { return Ok(()) };
        let get_id = |index: usize, _: &InputRow| ids[index].expect("a journal line holds whole groups");
        self.submit_groups(submitter, &open_groups, get_id, check_envelope).await
    }

    pub fn forget_unresolved_ids(&mut self) {
        self.states.iter_mut().filter(|state| state.outcome.is_none()).for_each(|state| state.id = None);
    }

    /// Makes the rejected rows unresolved.
    pub fn start_attempt(&mut self) {
        self.attempt += 1;
        self.reset_rejections(|_| true);
    }

    /// Makes the rejected rows whose result satisfies `is_retried` unresolved.
    pub fn reset_rejections(&mut self, is_retried: impl Fn(ResultCode) -> bool) {
        let is_due =
            |state: &RowState| state.is_rejected() && state.outcome.is_some_and(|it| is_retried(it.result));
        for state in self.states.iter_mut().filter(|state| is_due(state)) {
            *state = RowState { id: None, outcome: None, attempt: self.attempt };
            self.resumed_count = self.resumed_count.saturating_sub(1);
        }
    }

    /// Records the outcomes of the ids from `get_id`, and returns the groups whose ids are still open.
    pub async fn look_up_groups(
        &mut self,
        reader: &Reader,
        groups: &[Group],
        get_id: impl Fn(usize, &InputRow) -> Option<TransferId>,
    ) -> Result<Vec<Group>> {
        for indexes in split_groups(groups, LOOKUP_ID_COUNT) {
            let (indexes, ids): (Vec<_>, Vec<_>) = indexes
                .into_iter()
                .filter_map(|index| Some((index, get_id(index, &self.rows[index])?)))
                .unzip();
            for ((index, id), state) in indexes.into_iter().zip(&ids).zip(look_up_ids(reader, &ids).await?) {
                self.states[index].id = (!matches!(state, IdState::Expired)).then_some(*id);
                if let IdState::Logged(receipt) = state {
                    self.set_outcome(index, &receipt)?;
                    self.resumed_count += 1;
                }
            }
        }
        let is_open = |group: &&Group| {
            self.states[(*group).clone()].iter().any(|state| state.get_status() == "pending")
        };
        Ok(groups.iter().filter(is_open).cloned().collect())
    }

    /// Returns once each id from `get_id` has an outcome or is proven expired. It keeps one envelope in flight,
    /// because a row may spend what an earlier row paid in. `check_envelope` runs before each.
    pub async fn submit_groups(
        &mut self,
        submitter: &Submitter,
        groups: &[Group],
        get_id: impl Fn(usize, &InputRow) -> TransferId,
        mut check_envelope: impl AsyncFnMut(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let progress_bar = create_progress_bar(groups.iter().map(|group| group.len() as u64).sum(), "rows");
        for indexes in split_groups(groups, ENVELOPE_ROW_COUNT) {
            check_envelope(self).await?;
            let ids: Vec<_> =
                indexes.into_iter().map(|index| (index, get_id(index, &self.rows[index]))).collect();
            if let Some(journal) = &mut self.journal {
                journal.record_ids(&ids)?;
            }
            self.submit_envelope(submitter, &ids).await?;
            progress_bar.inc(ids.len() as u64);
        }
        Ok(())
    }

    async fn submit_envelope(&mut self, submitter: &Submitter, ids: &[(usize, TransferId)]) -> Result<()> {
        let operations = ids.iter().map(|(index, id)| Operation { id: *id, ..self.rows[*index].operation });
        let outcomes = submitter.submit(operations.collect()).await?;
        let mut problem = None;
        for (&(index, id), outcome) in ids.iter().zip(outcomes) {
            let (line, is_expired) = (self.rows[index].line, matches!(outcome, Outcome::Expired));
            self.states[index].id = (!is_expired).then_some(id);
            self.sent_count += usize::from(!is_expired);
            match outcome {
                Outcome::Committed(receipt) | Outcome::Rejected { receipt, .. } => {
                    self.set_outcome(index, &receipt)?
                }
                Outcome::Expired => {}
                Outcome::Pending(cause) => {
                    problem.get_or_insert_with(|| {
                        format!(
                            "the import is unfinished: line {line} is pending ({cause}); \
                         run the same command again to continue"
                        )
                    });
                }
                other => {
                    problem = Some(format!("line {line}: id {id} has the status {}", other.get_status()));
                }
            }
        }
        match problem {
            Some(problem) => bail!(problem),
            None => Ok(()),
        }
    }

    fn set_outcome(&mut self, index: usize, receipt: &Receipt) -> Result<()> {
        let (entry, row) = (receipt.get_entry(), &self.rows[index]);
        let id = entry.operation.id;
        ensure!(
            entry.operation.is_same_request(&Operation { id, ..row.operation }),
            "line {}: id {id} belongs to an operation with other content",
            row.line
        );
        let (position, height) = (receipt.get_position(), receipt.get_height());
        self.states[index].outcome = Some(RowOutcome { result: entry.result, position, height });
        Ok(())
    }
}

/// Returns the row indexes of `groups`, in parts that end at the first group boundary after `row_count` rows.
fn split_groups(groups: &[Group], row_count: usize) -> impl Iterator<Item = Vec<usize>> {
    let mut groups = groups.iter();
    std::iter::from_fn(move || {
        let mut indexes = Vec::new();
        while indexes.len() < row_count
            && let Some(group) = groups.next()
        {
            indexes.extend(group.clone());
        }
        (!indexes.is_empty()).then_some(indexes)
    })
}
