//! The recent blocks whose finality proofs a client has verified, so that nodes need not send them again.
//!
//! Sealing keeps one certificate a second, so the proof of a block has up to a second of headers: ten times the
//! bytes and the hashing of the entries that a lookup asks for.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use attestlog_types::{Certificate, Committee, FinalityProof, Header, HeightSet};
use parking_lot::{Mutex, RwLock};

use super::{ProofVerifier, is_same_committee};

/// At least this many blocks below the head are kept: over a minute at the usual highest block rate.
const MIN_KEPT_BLOCKS: u64 = HeightSet::CAPACITY / 2;
/// The lowest kept height is a multiple of this.
const EVICTION_STEP: u64 = HeightSet::CAPACITY / 4;

/// Replaces its blocks when the head or the committee changes.
#[derive(Default)]
pub(crate) struct KnownBlockCache(Mutex<Option<Arc<KnownBlocks>>>);

/// Blocks that `committee` has certified. None is ever removed, so a query can rely on the heights that it names.
pub(crate) struct KnownBlocks {
    committee: Arc<Committee>,
    first_height: u64,
    contents: RwLock<Contents>,
}

struct Contents {
    /// A block without a certificate is followed by its child.
    blocks: BTreeMap<u64, Arc<KnownBlock>>,
    heights: HeightSet,
}

struct KnownBlock {
    header: Header,
    certificate: Option<Certificate>,
}

impl KnownBlockCache {
    /// Returns the blocks for one query and its reply.
    pub fn get_blocks(&self, verifier: &ProofVerifier) -> Arc<KnownBlocks> {
        let (mut current, committee) = (self.0.lock(), verifier.get_committee());
        let first_height =
            verifier.get_verified_height().saturating_sub(MIN_KEPT_BLOCKS) / EVICTION_STEP * EVICTION_STEP;
        current.take_if(|known| !is_same_committee(&known.committee, &committee));
        if let Some(known) = current.as_ref().filter(|known| known.first_height >= first_height) {
            return known.clone();
        }
        let mut contents = Contents { blocks: BTreeMap::new(), heights: HeightSet::new(first_height) };
        if let Some(previous) = &*current {
            let previous = previous.contents.read();
            let kept_blocks = previous.blocks.iter().filter(|(height, _)| contents.heights.insert(**height));
            contents.blocks.extend(kept_blocks.map(|(height, block)| (*height, block.clone())));
        }
        current.insert(Arc::new(KnownBlocks { committee, first_height, contents: contents.into() })).clone()
    }
}

impl KnownBlocks {
    pub fn get_heights(&self) -> HeightSet {
        self.contents.read().heights.clone()
    }

    /// Returns a verified proof of `header`, if it is known.
    pub(super) fn find_proof(&self, header: &Header) -> Option<FinalityProof> {
        let contents = self.contents.read();
        let mut blocks = contents.blocks.range(header.height..).map(|(_, block)| block);
        let length = blocks.clone().position(|block| block.certificate.is_some())?;
        let mut last_block = blocks.next().filter(|block| block.header == *header)?;
        let mut descendants = Vec::with_capacity(length);
        for block in blocks.take(length) {
            descendants.push(block.header);
            last_block = block;
        }
        Some(FinalityProof { header: *header, descendants, certificate: last_block.certificate.clone() })
    }

    /// `proof` must be verified. Proofs of other committees are ignored, since they may need a link to a boundary.
    pub(super) fn add_proof(&self, proof: &FinalityProof) {
        let (certified, incarnation) = (proof.get_certified_header(), self.committee.get_incarnation());
        if proof.certificate.as_ref().is_none_or(|certificate| certificate.incarnation != incarnation)
            || proof.header.epoch != self.committee.epoch
            || certified.epoch != self.committee.epoch
            || certified.is_boundary()
            || certified.height - proof.header.height != proof.descendants.len() as u64
        {
            return;
        }
        let (Contents { blocks, heights }, mut certificate) =
            (&mut *self.contents.write(), proof.certificate.as_ref());
        // From the top, so that each block that is added has its child.
        for header in proof.descendants.iter().rev().chain([&proof.header]) {
            let certificate = certificate.take();
            match blocks.entry(header.height) {
                Entry::Occupied(known) if known.get().header == *header => {}
                Entry::Vacant(vacancy) if heights.insert(header.height) => {
                    vacancy
                        .insert(Arc::new(KnownBlock { header: *header, certificate: certificate.cloned() }));
                }
                _ => return,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use attestlog_types::epoch::EpochChain;
    use attestlog_types::testing::{TestCluster, build_unexecuted_block};

    use super::*;

    #[test]
    fn known_headers_have_valid_proofs_until_they_are_evicted() {
        let cluster = TestCluster::new(&[1], 1, 1);
        let build_child =
            |parent: &Header| *build_unexecuted_block(parent, parent.timestamp_us + 1, &[]).get_header();
        let headers = std::iter::successors(Some(*cluster.genesis.get_header()), |it| Some(build_child(it)));
        let headers = Vec::from_iter(headers.take(1 + (MIN_KEPT_BLOCKS + EVICTION_STEP) as usize));
        let create_proof = |height: usize, certified_height: usize| FinalityProof {
            header: headers[height],
            descendants: headers[height + 1..=certified_height].to_vec(),
            certificate: Some(cluster.certify_header(&headers[certified_height])),
        };
        let (verifier, cache) =
            (ProofVerifier::new(EpochChain::new(cluster.genesis.clone())), KnownBlockCache::default());
        let list_heights = |known: &KnownBlocks| {
            let heights = known.get_heights();
            for header in &headers {
                let proof = known.find_proof(header);
                assert_eq!(proof.is_some(), heights.contains(header.height), "height {}", header.height);
                proof.inspect(|proof| proof.verify(&cluster.committee).unwrap());
            }
            Vec::from_iter((0..headers.len()).filter(|height| heights.contains(*height as u64)))
        };
        let (known, step) = (cache.get_blocks(&verifier), EVICTION_STEP as usize);
        for (height, certified_height) in [(3, 5), (2, 4), (4, 7), (step - 1, step + 1)] {
            known.add_proof(&create_proof(height, certified_height));
        }
        assert_eq!(known.find_proof(&headers[2]), Some(create_proof(2, 5)));
        assert_eq!(known.find_proof(&Header { entry_count: 1, ..headers[3] }), None);

        verifier.verify_finality(&mut create_proof(headers.len() - 1, headers.len() - 1)).unwrap();
        assert_eq!(list_heights(&cache.get_blocks(&verifier)), [step, step + 1]);
        assert_eq!(list_heights(&known), [2, 3, 4, 5, 6, 7, step - 1, step, step + 1]);
    }
}
