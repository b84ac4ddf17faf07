//! States and signs facts about a recent final state.

use attestlog_ledger::{Ledger, ReadError};
use attestlog_types::Header;
use attestlog_types::attestation::{Attestation, AttestationRequest, hash_answer};
use attestlog_types::statement::{Claim, Fact, MAX_FACT_BATCH_RECORDS, Subject};
use attestlog_types::wire::{Answer, QueryError, QueryReply, encode_frame};

use crate::Replica;

impl Replica {
    /// Returns the published head, and the claim at `height` or at that head.
    pub(crate) fn state_fact(
        &self,
        subject: Subject,
        height: Option<u64>,
        with_signature: bool,
    ) -> Result<(Header, Answer), QueryError> {
        let (head, claim) = self.read_ledger(|ledger, head| {
            let height = height.unwrap_or(head.height);
            // The ledger also holds executed blocks that may never become final.
            if height > head.height {
                return Err(ReadError::NotFinal { height, final_height: head.height });
            }
            let header = ledger.get_header(height).ok_or(ReadError::HeightNotRetained { height })?;
            let (Header { epoch, timestamp_us, .. }, block_hash) = (header, header.compute_hash());
            Ok(Claim { epoch, height, block_hash, timestamp_us, fact: read_fact(ledger, subject, height)? })
        })?;
        let attestlog_types::Membership { committee, key, .. } = &*self.get_membership();
        let signature =
            (with_signature && committee.epoch == claim.epoch && committee.is_verifier(self.node))
                .then(|| claim.sign(committee, key));
        Ok((head, Answer::Fact { claim: Box::new(claim), signature }))
    }

    /// Signs `reply`, which this node has given to `request.query`.
    pub fn attest_reply(
        &self,
        request: &AttestationRequest,
        reply: QueryReply,
    ) -> Result<QueryReply, QueryError> {
        let (min_height, height) = (request.min_height, reply.height);
        if height < min_height {
            return Err(QueryError::HeightNotReached { min_height, height });
        }
        let attestlog_types::Membership { committee, key, .. } = &*self.get_membership();
        let answer = encode_frame(&reply.answer);
        let signatures = vec![(self.node, request.sign_answer(committee, key, &hash_answer(&answer)))];
        Ok(QueryReply { height, answer: Answer::Attestation(Attestation { answer, signatures }) })
    }
}

fn read_fact(ledger: &Ledger, subject: Subject, height: u64) -> Result<Fact, ReadError> {
    Ok(match subject {
        Subject::Account(id) => Fact::Account { id, state: ledger.read_account_state(id, height)? },
        Subject::Hold(id) => Fact::Hold { id, hold: ledger.read_hold(id, height)? },
        Subject::Key(key) => Fact::Key { key, position: ledger.read_key_position(key, height)? },
        Subject::BatchRecords { first_index } => {
            let (_, records) = ledger.read_batch_records(first_index, MAX_FACT_BATCH_RECORDS, height)?;
            Fact::BatchRecords { first_index, records }
        }
    })
}
