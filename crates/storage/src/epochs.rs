//! The epoch proofs, one file each. They are never pruned.

use std::path::Path;
use std::sync::Arc;

use attestlog_types::Genesis;
use attestlog_types::epoch::{EpochChain, EpochProof};

use crate::container::{ContainerReader, ContainerWriter, Footer};
use crate::error::{Result, StorageError};
use crate::file_system::{Directory, OpenMode, RealFileSystem};
use crate::log::Log;
use crate::reader::LogReader;

pub(crate) const EPOCH_DIRECTORY: &str = "epochs";

impl Footer for EpochProof {
    const MAGIC: [u8; 8] = *b"ATLGEPOC";
}

fn format_file_name(ended_epoch: u64) -> String {
    format!("{ended_epoch:010}.proof")
}

/// Returns the epochs of the log at `path`, without opening its blocks.
pub fn read_stored_epochs(path: &Path, genesis: Arc<Genesis>) -> EpochChain {
    read_epochs(&Directory::new(Arc::new(RealFileSystem), path), genesis)
}

/// Stops at the first proof that is missing, unreadable or invalid. A node fetches the rest again.
pub(crate) fn read_epochs(log_directory: &Directory, genesis: Arc<Genesis>) -> EpochChain {
    let mut chain = EpochChain::new(genesis);
    if let Err(error) = append_stored_proofs(log_directory, &mut chain) {
        tracing::error!("ignoring the epoch proofs from epoch {} on: {error}", chain.get_latest().epoch);
    }
    chain
}

/// Extends `chain` up to the first missing proof.
fn append_stored_proofs(log_directory: &Directory, chain: &mut EpochChain) -> Result<()> {
    let (directory, cluster_id) = (log_directory.join(EPOCH_DIRECTORY), chain.get_genesis().get_cluster_id());
    loop {
        let name = format_file_name(chain.get_latest().epoch);
        let (reader, proof) =
            match ContainerReader::open::<EpochProof>(&directory, &name, OpenMode::Read, cluster_id) {
                Err(error) if error.is_file_missing() => return Ok(()),
                result => result?,
            };
        if !chain.append_proof(proof).map_err(|error| reader.create_damage_error(error))? {
            return Err(reader.create_damage_error("it ends another epoch"));
        }
    }
}

pub(crate) fn write_proof(log_directory: &Directory, proof: &EpochProof) -> Result<()> {
    let directory = log_directory.join(EPOCH_DIRECTORY);
    directory.create()?;
    let writer = ContainerWriter::create(&directory, "proof", proof.boundary.cluster_id)?;
    writer.commit(&format_file_name(proof.boundary.epoch), proof)
}

/// Makes `epochs` the only proofs in `log_directory`, in place of any of a replaced log.
pub(crate) fn replace_proofs(log_directory: &Directory, epochs: &EpochChain) -> Result<()> {
    let (directory, stored) =
        (log_directory.join(EPOCH_DIRECTORY), read_epochs(log_directory, epochs.get_genesis().clone()));
    let proofs = epochs.get_proofs(0);
    let pairs = proofs.iter().zip(stored.get_proofs(0));
    let shared_count = pairs.take_while(|(proof, other)| proof.boundary == other.boundary).count();
    let stale_epochs = shared_count as u64..stored.get_latest().epoch;
    if !stale_epochs.is_empty() {
        stale_epochs.rev().try_for_each(|epoch| directory.remove_file(&format_file_name(epoch)))?;
        directory.sync()?;
    }
    proofs[shared_count..].iter().try_for_each(|proof| write_proof(log_directory, proof))
}

impl Log {
    /// Makes `proof` durable, unless it is stored already.
    pub fn store_epoch_proof(&self, proof: &Arc<EpochProof>) -> Result<()> {
        let mut chain = self.epochs.read().clone();
        let create_error = |error| StorageError::InvalidArgument(format!("invalid epoch proof: {error}"));
        if chain.append_proof(proof.clone()).map_err(create_error)? {
            write_proof(&self.directory, proof)?;
            *self.epochs.write() = chain;
        }
        Ok(())
    }
}

impl LogReader {
    /// Returns the epochs whose proofs are durable in this log's directory.
    pub fn get_epochs(&self) -> EpochChain {
        self.log.epochs.read().clone()
    }

    /// Fails if a proof is damaged, or if one that the final blocks need is missing.
    pub fn verify_epoch_proofs(&self) -> Result<()> {
        let (head, mut chain) = (self.get_final_header(), EpochChain::new(self.log.genesis.clone()));
        let mut result = append_stored_proofs(&self.log.directory, &mut chain);
        let latest = chain.get_latest();
        if result.is_ok() && latest.epoch < head.epoch {
            let path = self.log.directory.path.join(EPOCH_DIRECTORY).join(format_file_name(latest.epoch));
            result = Err(StorageError::new_damaged_file(&path, "the file is missing"));
        }
        let first_height = latest.get_base_header().height + 1;
        result.map_err(|error| error.with_heights(first_height, first_height.max(head.height)))
    }

    /// Returns exactly the epochs that the final blocks have opened: a restored cluster would wait forever for the
    /// blocks up to a later boundary. `known_epochs` supplies the proofs whose files are missing or damaged.
    pub(crate) fn select_final_epochs(&self, known_epochs: &EpochChain) -> Result<EpochChain> {
        let (head, mut chain) = (self.get_final_header(), self.get_epochs());
        let is_of_this_log = |proof: &&Arc<EpochProof>| {
            !proof.contradicts_header(&head)
                && self.read_header(proof.boundary.height).ok().is_none_or(|header| header == proof.boundary)
        };
        let later_proofs = known_epochs.get_proofs(chain.get_latest().epoch).iter();
        // The proofs of another log fail to link, and the check below reports what is then missing.
        let _ = chain.append_proofs(later_proofs.take_while(is_of_this_log).cloned());
        let epoch = chain.get_latest().epoch;
        if epoch < head.epoch {
            let path = self.log.directory.path.join(EPOCH_DIRECTORY).join(format_file_name(epoch));
            let reason = "the file is missing or invalid, and epochs.bin lacks its proof. Copy either file from another node or backup";
            return Err(StorageError::new_damaged_file(&path, reason));
        }
        chain.truncate_epochs(head.get_child_epoch());
        Ok(chain)
    }
}
