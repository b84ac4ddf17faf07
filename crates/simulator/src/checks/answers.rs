//! Checks what nodes publish and tell clients against the reference chain.

use attestlog_types::wire::{Answer, BlockSelector, LookupAnswer, Query, QueryReply};
use attestlog_types::{Account, BlockReceipt, FinalityProof, Header, TransferId};

use super::{Checker, ViolationKind};
use crate::world::ProcessIndex;

fn require(condition: bool, describe_failure: impl FnOnce() -> String) -> Result<(), String> {
    if condition { Ok(()) } else { Err(describe_failure()) }
}

impl Checker {
    /// Takes each header that a process publishes, installs or recovers from its disk.
    pub fn observe_head(&mut self, index: ProcessIndex, header: &Header) {
        if !self.chain.is_final(header) {
            let detail = format!("process {index} treats {header:?} as final");
            self.report_violation(ViolationKind::WrongAnswer, detail);
        }
    }

    /// Takes the height at which a ready process would answer. It must not fall, whatever happened to the disk.
    pub fn observe_readable_height(&mut self, index: ProcessIndex, height: u64) {
        if let Some(previous) =
            self.readable_heights.insert(index, height).filter(|previous| height < *previous)
        {
            let detail = format!("process {index} answers at height {height} after height {previous}");
            self.report_violation(ViolationKind::StaleRead, detail);
        }
    }

    pub fn observe_receipt(&mut self, index: ProcessIndex, receipt: &BlockReceipt) {
        if let Err(reason) = self.check_receipt(receipt) {
            self.report_violation(
                ViolationKind::WrongAnswer,
                format!("process {index} sent a receipt: {reason}"),
            );
        }
    }

    pub fn observe_reply(&mut self, index: ProcessIndex, query: &Query, reply: &QueryReply) {
        self.observe_readable_height(index, reply.height);
        if let Err(reason) = self.check_answer(query, reply.height, &reply.answer) {
            let detail = format!("process {index} answered {query:?} at height {}: {reason}", reply.height);
            self.report_violation(ViolationKind::WrongAnswer, detail);
        }
        if let Answer::Lookup(LookupAnswer { absence: Some(absence), .. }) = &reply.answer {
            self.absent_ids.extend(&absence.ids);
            self.check_absent_ids();
        }
    }

    /// An absence statement must stay true for every later block.
    pub(super) fn check_absent_ids(&mut self) {
        let Some(state) = self.chain.get_final_state(self.chain.get_head().get_header().height) else {
            return;
        };
        if let Some(id) = self.absent_ids.iter().find(|id| state.outcomes.contains_key(id)) {
            let detail =
                format!("a verifier signed the absence of {id}, which is at position {}", state.outcomes[id]);
            self.report_violation(ViolationKind::WrongAnswer, detail);
        }
    }

    fn check_answer(&self, query: &Query, height: u64, answer: &Answer) -> Result<(), String> {
        match (query, answer) {
            (Query::Account { id, with_proof }, Answer::Account { account, proof, .. }) => {
                self.check_account(*id, height, account.map(|state| state.account))?;
                let Some(proof) = proof else {
                    return require(!with_proof || account.is_none(), || "the proof is missing".into());
                };
                self.check_finality(&proof.finality)?;
                let proven = proof.check_inclusion().map_err(|error| error.to_string())?;
                self.check_account(*id, proof.finality.header.height, Some(*proven))
            }
            (Query::Lookup { ids }, Answer::Lookup(answer)) => self.check_lookup(ids, height, answer),
            (Query::Finality(selector), Answer::Finality(proof)) => {
                self.check_finality(proof)?;
                require(self.is_selected(*selector, height, &proof.header), || {
                    format!("it names {:?}", proof.header)
                })
            }
            (Query::Blocks { from_height, .. }, Answer::Blocks { blocks, finality }) => {
                for (height, bytes) in (*from_height..).zip(blocks) {
                    let expected = self.chain.find_final_block(height).and_then(|known| known.block.as_ref());
                    let is_equal = expected.is_some_and(|block| block.as_bytes() == bytes);
                    require(is_equal, || format!("the block at height {height} is not the final one"))?;
                }
                finality.iter().try_for_each(|proof| self.check_finality(proof))
            }
            _ => Err(format!("the answer is {answer:?}")),
        }
    }

    fn check_account(&self, id: u64, height: u64, account: Option<Account>) -> Result<(), String> {
        let state = self.chain.get_final_state(height).ok_or("the height is not final")?;
        let expected = state.get_account_state(id).map(|state| state.account);
        require(account == expected, || format!("the account is {account:?}, expected {expected:?}"))
    }

    /// Each id with an outcome up to `height` has its receipt, unless the node admits that it lacks the block.
    fn check_lookup(&self, ids: &[TransferId], height: u64, answer: &LookupAnswer) -> Result<(), String> {
        answer.receipts.iter().try_for_each(|receipt| self.check_receipt(receipt))?;
        let state = self.chain.get_final_state(height).ok_or("the height is not final")?;
        for id in ids.iter().filter(|id| !answer.unavailable.contains(id)) {
            let position = answer.receipts.iter().find_map(|receipt| {
                let mut entries = receipt.entries.iter();
                let index =
                    entries.position(|entry| entry.operation.id == *id && entry.result.is_outcome())?;
                receipt.proves_links(index).then(|| receipt.get_position(index))
            });
            let expected = state.outcomes.get(id).copied();
            require(position == expected, || {
                format!("{id} is at position {position:?}, expected {expected:?}")
            })?;
        }
        // A node may know of an epoch whose blocks it lacks, but must not sign with a key that its own head has retired.
        let epoch = self.chain.find_final_block(height).ok_or("the height is not final")?.get_header().epoch;
        let committees = || self.epochs.get_committees().iter().filter(|committee| committee.epoch >= epoch);
        let is_valid = answer.absence.iter().all(|absence| committees().any(|it| absence.verify(it).is_ok()));
        require(is_valid, || format!("no committee from epoch {epoch} on verifies the absence statement"))
    }

    /// The final chain only grows, so a receipt that is on it can be neither lost nor moved.
    fn check_receipt(&self, receipt: &BlockReceipt) -> Result<(), String> {
        receipt.check_inclusion().map_err(|error| error.to_string())?;
        self.check_finality(&receipt.finality)
    }

    fn check_finality(&self, proof: &FinalityProof) -> Result<(), String> {
        self.epochs.verify_finality(proof).map_err(|error| error.to_string())?;
        require(self.chain.is_final(&proof.header), || format!("{:?} is not final", proof.header))
    }

    fn is_selected(&self, selector: BlockSelector, head_height: u64, header: &Header) -> bool {
        match selector {
            BlockSelector::Latest => header.height == head_height,
            BlockSelector::Height(height) => header.height == height,
            BlockSelector::Position(position) => {
                (header.first_position..header.get_end_position()).contains(&position)
            }
            BlockSelector::TimeUs(time_us) => {
                let child = self.chain.find_final_block(header.height + 1);
                header.timestamp_us <= time_us
                    && child.is_some_and(|it| it.get_header().timestamp_us > time_us)
            }
        }
    }
}
