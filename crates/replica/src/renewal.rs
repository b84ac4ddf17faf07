//! A node's part in renewing stored proofs.

use attestlog_types::Membership;
use attestlog_types::epoch::HeaderPath;
use attestlog_types::renewal::{AncestorProof, Renewal};
use attestlog_types::wire::{Answer, QueryError};

use crate::{LogView, Replica};

impl Replica {
    /// Signs the header at `height`, which `proof` or else this node's log shows to be final. No certificate counts
    /// as evidence, because retired keys can forge one.
    pub(crate) fn sign_renewal(
        &self,
        log: LogView,
        height: u64,
        proof: Option<&AncestorProof>,
    ) -> Result<Answer, QueryError> {
        let Membership { committee, key, epochs, .. } = &*self.get_membership();
        if !committee.is_verifier(self.node) {
            return Err(QueryError::Unavailable("only a verifier signs a renewal".into()));
        }
        let describe_error =
            |error| QueryError::Invalid(format!("the proof of height {height} is invalid: {error}"));
        let header = match proof {
            Some(proof) => proof.verify_ancestor(epochs).map_err(describe_error)?,
            None => self.read_final_header(log, height)?,
        };
        if header.height != height {
            return Err(QueryError::Invalid(format!(
                "the proof is of height {}, expected {height}",
                header.height
            )));
        }
        let signature = Renewal::sign_header(committee, key, &header);
        Ok(Answer::RenewalSignature { header: Box::new(header), signature })
    }

    pub(crate) fn read_header_path(
        &self,
        log: LogView,
        height: u64,
        last_height: u64,
    ) -> Result<Answer, QueryError> {
        // Fails before the walk on a node that has pruned `height`.
        self.read_final_header(log, height)?;
        let last_header = self.read_final_header(log, last_height)?;
        let path = HeaderPath::collect(height, last_header, |height| self.read_final_header(log, height))?;
        Ok(Answer::HeaderPath(Box::new(path)))
    }
}
