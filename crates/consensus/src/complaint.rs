//! Complaints about a sequencer, and the certificate that skips its view.
//!
//! A complaint binds its signer to nothing: unlike after a timeout, the verifier keeps voting. So it is not synced,
//! and a minority that complains costs the view no votes.

use attestlog_types::{Committee, Domain, NodeIndex, Signature, SignatureBatch, SigningKey, VerifyError};
use borsh::{BorshDeserialize, BorshSerialize};

/// In ascending order of gravity.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    strum::IntoStaticStr,
    strum::VariantArray,
)]
#[strum(serialize_all = "snake_case")]
pub enum ComplaintReason {
    Silent,
    Distant,
    Lossy,
    Slow,
    Stalled,
    Overrun,
    Backdating,
    Censoring,
    Lying,
}

impl ComplaintReason {
    pub const ALL: &[Self] = <Self as strum::VariantArray>::VARIANTS;

    /// Completes the sentence "The sequencer is skipped, because ...".
    pub fn describe(self) -> &'static str {
        match self {
            Self::Silent => "it stopped sending",
            Self::Distant => "its round trip to the verifiers is much longer than the other sequencers'",
            Self::Lossy => "its heartbeats are late or lost much more often than the other sequencers'",
            Self::Slow => "its blocks take much longer to get a lock than the other sequencers'",
            Self::Stalled => "its views repeatedly stopped finalizing blocks",
            Self::Overrun => "it repeatedly did not end its term",
            Self::Backdating => "it repeatedly built blocks with timestamps in the past",
            Self::Censoring => "it left out an envelope that the verifiers passed to it",
            Self::Lying => "it proposed an invalid block, equivocated or withheld finality certificates",
        }
    }
}

/// A verifier's request to skip `view`. `reason` is for operators, and is not signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Complaint {
    pub view: u64,
    pub reason: ComplaintReason,
    pub signature: Signature,
}

impl Complaint {
    const DOMAIN: Domain = Domain::new("attestlog/1/complaint");

    pub fn sign(committee: &Committee, key: &SigningKey, view: u64, reason: ComplaintReason) -> Self {
        Self { view, reason, signature: committee.sign_value(key, &Self::DOMAIN, &view) }
    }

    /// `verifier` must name a node.
    pub(crate) fn add_to_batch(
        &self,
        committee: &Committee,
        verifier: NodeIndex,
        batch: &mut SignatureBatch,
    ) {
        let digest = committee.compute_value_digest(&Self::DOMAIN, &self.view);
        batch.add_decompressed(committee.get_node_key(verifier), digest, self.signature);
    }
}

/// The complaints of a quorum, in ascending order of verifier. Verifiers time out of `view` on entering it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SkipCertificate {
    pub view: u64,
    /// The reason with the most stake, on the word of the sequencer that gathered the complaints.
    pub reason: ComplaintReason,
    pub signatures: Vec<(NodeIndex, Signature)>,
}

impl SkipCertificate {
    pub fn verify(&self, committee: &Committee) -> Result<(), VerifyError> {
        committee.check_quorum(self.signatures.iter().map(|(verifier, _)| *verifier))?;
        let mut batch = SignatureBatch::default();
        for &(verifier, signature) in &self.signatures {
            Complaint { view: self.view, reason: self.reason, signature }
                .add_to_batch(committee, verifier, &mut batch);
        }
        batch.verify()
    }
}
