//! Reads of signers and whole states.

use attestlog_types::state::{StateChunk, StateManifest};
use attestlog_types::wire::{Answer, Query, QueryReply};
use attestlog_types::{FinalityProof, NodeIndex, PublicKey, Signer, SignerIndex};

use super::{Candidates, Reader, Transport, Verdict, check_match, check_min_height, make_mismatch_error};
use crate::{NodeError, ReadError};

/// A manifest that matches the state root of `finality.header`.
#[derive(Clone, Debug)]
pub struct VerifiedManifest {
    pub manifest: StateManifest,
    pub finality: FinalityProof,
    /// The node that served it, and therefore retains that state.
    pub node: NodeIndex,
}

impl Reader {
    /// Returns the signer with `public_key`, or `None` if the ledger has none.
    pub async fn find_signer(
        &self,
        public_key: PublicKey,
    ) -> Result<Option<(SignerIndex, Signer)>, ReadError> {
        self.ensure_fresh().await?;
        let parse_signer = |reply: QueryReply| match reply.answer {
            Answer::Signer(signer) => Ok(signer),
            _ => Err(make_mismatch_error()),
        };
        self.query_blocking_set(
            self.get_min_height(),
            Query::Signer { public_key },
            Candidates::All,
            parse_signer,
        )
        .await
    }
}

impl<T: Transport> Reader<T> {
    /// Returns the manifest of the state at a recent `height`, or at a node's head.
    pub async fn read_manifest(&self, height: Option<u64>) -> Result<VerifiedManifest, ReadError> {
        let read = || self.query_manifest(height);
        match height {
            Some(_) => self.read_immutable(read).await,
            None => self.read_current(read, |manifest| Some(&manifest.finality.header)).await,
        }
    }

    async fn query_manifest(&self, height: Option<u64>) -> Result<VerifiedManifest, ReadError> {
        let min_height = self.get_min_height();
        let judge = |node, reply: QueryReply| {
            let Answer::StateManifest { manifest, mut finality } = reply.answer else {
                return Err(make_mismatch_error());
            };
            match height {
                Some(height) => check_match(finality.header.height == height),
                None => check_min_height(finality.header.height, min_height),
            }?;
            if !manifest.matches_state_root(&finality.header.state_root) {
                return Err(NodeError::InvalidReply("the manifest does not match state_root".into()));
            }
            self.get_verifier().verify_finality(&mut finality)?;
            Ok(Verdict::Accept(VerifiedManifest { manifest, finality: *finality, node }))
        };
        self.query_nodes(min_height, Query::StateManifest { height }, None, judge).await
    }

    /// Returns the chunk `index` of `state`. Call it concurrently for throughput.
    pub async fn read_chunk(&self, state: &VerifiedManifest, index: u32) -> Result<StateChunk, ReadError> {
        let height = state.finality.header.height;
        let judge = |_, reply: QueryReply| {
            let Answer::StateChunk(bytes) = reply.answer else { return Err(make_mismatch_error()) };
            let chunk = StateChunk::decode(&bytes)?;
            if chunk.index != index || !state.manifest.matches_chunk(&chunk) {
                let message = format!("chunk {index} does not match the manifest of height {height}");
                return Err(NodeError::InvalidReply(message));
            }
            Ok(Verdict::Accept(chunk))
        };
        self.query_nodes(height, Query::StateChunk { height, index }, Some(state.node), judge).await
    }
}
