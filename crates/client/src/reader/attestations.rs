//! Collects an answer that a blocking set has signed.

use std::collections::{BTreeMap, HashMap};

use attestlog_types::Role;
use attestlog_types::attestation::{Attestation, AttestationRequest, AttestedQuery, hash_answer};
use attestlog_types::wire::{Answer, Query, QueryReply};

use super::{Candidates, Reader, Transport, Verdict, make_mismatch_error};
use crate::verifier::{check_statement_count, is_blocking_set, is_same_committee};
use crate::{NodeError, ReadError};

impl<T: Transport> Reader<T> {
    /// Returns an answer with the verified signatures of a blocking set of the current verifiers.
    pub async fn collect_attestation(&self, request: AttestationRequest) -> Result<Attestation, ReadError> {
        let query = Query::Attestation(request);
        let candidates =
            if T::IS_AUTHENTICATED { Candidates::WithRole(Role::Verifier) } else { Candidates::All };
        loop {
            let (committee, mut signatures_by_answer) =
                (self.get_committee(), HashMap::<_, BTreeMap<_, _>>::new());
            let judge = |_, reply: QueryReply| {
                let Answer::Attestation(Attestation { answer, signatures }) = reply.answer else {
                    return Err(make_mismatch_error());
                };
                check_statement_count(signatures.len(), 1)?;
                let answer_hash = hash_answer(&answer);
                signatures
                    .iter()
                    .try_for_each(|it| request.verify_signature(&committee, &answer_hash, it))?;
                let all_signatures = signatures_by_answer.entry(answer_hash).or_default();
                all_signatures.extend(signatures);
                if !is_blocking_set(&committee, all_signatures.keys().copied()) {
                    return Ok(Verdict::AskVerifiers);
                }
                let signatures = std::mem::take(all_signatures).into_iter().collect();
                Ok(Verdict::Accept(Attestation { answer, signatures }))
            };
            if let Some(attestation) =
                self.query_committee(&committee, request.min_height, &query, candidates, judge).await?
                && is_same_committee(&*self.confirm_committee().await?, &committee)
            {
                return Ok(attestation);
            }
        }
    }

    /// `query_blocking_set` through servers whose word has no stake.
    pub(super) async fn query_attested<V>(
        &self,
        min_height: u64,
        query: &Query,
        parse: impl Fn(QueryReply) -> Result<V, NodeError>,
    ) -> Result<V, ReadError> {
        let query = AttestedQuery::from_query(query)
            .ok_or_else(|| ReadError::InvalidQuery("verifiers sign no answer to this query".into()))?;
        let attestation = self.collect_attestation(AttestationRequest { query, min_height }).await?;
        let answer = borsh::from_slice(&attestation.answer).map_err(|_| make_mismatch_error());
        let value = answer.and_then(|answer| parse(QueryReply { height: min_height, answer }));
        value.map_err(|error| ReadError::Node { node: "a blocking set of verifiers".into(), error })
    }
}
