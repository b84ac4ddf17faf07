//! Verifies finality proofs, checking the signatures for each block once.

use std::collections::{HashMap, VecDeque};
// Not `parking_lot`, whose process-wide table a child of `fork` could inherit while it is locked.
use std::sync::{Arc, Mutex};

use attestlog_types::epoch::EpochChain;
use attestlog_types::{Certificate, FinalityProof, Hash, VerifyError};

/// Many seconds of blocks at the highest block rate.
const CACHED_BLOCK_COUNT: usize = 1024;

/// Locked while its certificate is verified, so that concurrent callers wait instead of repeating it.
type Slot = Arc<Mutex<Option<Certificate>>>;

#[derive(Default)]
pub(super) struct CertificateCache {
    cache: Mutex<Cache>,
}

#[derive(Default)]
struct Cache {
    slots: HashMap<Hash, Slot>,
    insertion_order: VecDeque<Hash>,
}

impl CertificateCache {
    /// If the block has a cached certificate, that one replaces the certificate in `proof`: the proof
    /// may end up in a portable receipt, so it must not keep signatures that nobody has checked.
    ///
    /// A certificate that is not cached must rest on no retired key, unless `is_confirmed`. A boundary is refused until
    /// `epochs` holds its proof, so a caller never knows a final height without the committee of the next one.
    pub fn verify_proof(
        &self,
        epochs: &EpochChain,
        proof: &mut FinalityProof,
        is_confirmed: bool,
    ) -> Result<(), VerifyError> {
        let header = *proof.get_certified_header();
        let committee = epochs.select_proof_committee(proof)?;
        epochs.find_committee(header.get_child_epoch())?;
        proof.check_skip_links(committee)?;
        let Some(certificate) = &mut proof.certificate else { return Ok(()) };
        let slot = self.get_slot(certificate.vote.block_hash);
        let mut cached = slot.lock().expect("no holder panics");
        match &*cached {
            Some(verified) if verified == certificate => {}
            Some(verified) => *certificate = verified.clone(),
            None => {
                if !is_confirmed {
                    epochs.check_certifying_keys(&header)?;
                }
                certificate.verify(committee)?;
                *cached = Some(certificate.clone());
            }
        }
        Ok(())
    }

    fn get_slot(&self, block_hash: Hash) -> Slot {
        let mut cache = self.cache.lock().expect("no holder panics");
        if let Some(slot) = cache.slots.get(&block_hash) {
            return slot.clone();
        }
        if cache.slots.len() == CACHED_BLOCK_COUNT
            && let Some(oldest) = cache.insertion_order.pop_front()
        {
            cache.slots.remove(&oldest);
        }
        cache.insertion_order.push_back(block_hash);
        cache.slots.entry(block_hash).or_default().clone()
    }
}

#[cfg(test)]
mod tests {
    use attestlog_types::testing::{GENESIS_TIMESTAMP_US, TestCluster, build_unexecuted_block};

    use super::*;

    #[test]
    fn invalid_certificate_is_refused_or_replaced_but_never_kept() {
        let cluster = TestCluster::new(&[1; 4], 1, 1);
        let block = build_unexecuted_block(cluster.genesis.get_header(), GENESIS_TIMESTAMP_US + 1, &[]);
        let header = *block.get_header();
        let certificate = cluster.certify_header(&header);
        let minority_certificate = cluster.sign_certificate(certificate.vote, [0]);
        let valid = FinalityProof { header, descendants: Vec::new(), certificate: Some(certificate) };
        let mut invalid = FinalityProof { certificate: Some(minority_certificate), ..valid.clone() };
        let (verifier, epochs) = (CertificateCache::default(), EpochChain::new(cluster.genesis.clone()));
        let verify_proof = |proof: &mut _| verifier.verify_proof(&epochs, proof, false);

        assert!(verify_proof(&mut invalid).is_err());
        assert_eq!(verify_proof(&mut valid.clone()), Ok(()));
        assert_eq!(verify_proof(&mut invalid), Ok(()));
        assert_eq!(invalid, valid);

        invalid.header.entry_count += 1;
        assert!(verify_proof(&mut invalid).is_err());
    }
}
