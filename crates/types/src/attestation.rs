//! Signed answers to the queries that no Merkle proof answers. A caller without authenticated connections to the
//! verifiers believes one that a blocking set has signed, whoever relays it.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::history::HistoryQuery;
use crate::statement::Subject;
use crate::wire::Query;
use crate::{Committee, Domain, Hash, NodeIndex, Signature, SigningKey, VerifyError};

const ANSWER_DOMAIN: Domain = Domain::new("attestlog/2/attested-answer");
const DOMAIN: Domain = Domain::new("attestlog/2/attestation");

/// The queries whose answer is the same on every honest verifier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum AttestedQuery {
    AccountHistory(HistoryQuery),
    PastBalance { account: u64, time_us: u64 },
    Fact { subject: Subject, height: u64 },
}

impl AttestedQuery {
    pub fn from_query(query: &Query) -> Option<Self> {
        match *query {
            Query::AccountHistory(query) => Some(Self::AccountHistory(query)),
            Query::PastBalance { account, time_us } => Some(Self::PastBalance { account, time_us }),
            Query::Fact { subject, height: Some(height), with_signature: false } => {
                Some(Self::Fact { subject, height })
            }
            _ => None,
        }
    }

    pub fn to_query(self) -> Query {
        match self {
            Self::AccountHistory(query) => Query::AccountHistory(query),
            Self::PastBalance { account, time_us } => Query::PastBalance { account, time_us },
            Self::Fact { subject, height } => {
                Query::Fact { subject, height: Some(height), with_signature: false }
            }
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AttestationRequest {
    pub query: AttestedQuery,
    /// A signer has answered at this final height or a later one. It is signed, since an earlier page may lack entries.
    pub min_height: u64,
}

impl AttestationRequest {
    pub fn sign_answer(&self, committee: &Committee, key: &SigningKey, answer_hash: &Hash) -> Signature {
        committee.sign_value(key, &DOMAIN, &(self, answer_hash))
    }

    pub fn verify_signature(
        &self,
        committee: &Committee,
        answer_hash: &Hash,
        (signer, signature): &(NodeIndex, Signature),
    ) -> Result<(), VerifyError> {
        if !committee.is_verifier(*signer) {
            return Err(VerifyError::NotVerifier(*signer));
        }
        committee.verify_value(*signer, &DOMAIN, &(self, answer_hash), signature)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attestation {
    /// The encoding of a `wire::Answer`.
    pub answer: Bytes,
    /// A verifier's own, from a gateway those of a blocking set, and none from another node.
    pub signatures: Vec<(NodeIndex, Signature)>,
}

pub fn hash_answer(answer: &[u8]) -> Hash {
    ANSWER_DOMAIN.hash_bytes(answer)
}
