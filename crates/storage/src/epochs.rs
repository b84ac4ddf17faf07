//! The epoch proofs, one file each. They are never pruned.

use std::sync::Arc;

use attestlog_types::Genesis;
use attestlog_types::epoch::{EpochChain, EpochProof};

use crate::container::{ContainerReader, ContainerWriter, Footer};
use crate::error::{Result, StorageError};
use crate::file_system::{Directory, OpenMode};
use crate::log::Log;
use crate::reader::LogReader;

pub(crate) const EPOCH_DIRECTORY: &str = "epochs";

impl Footer for EpochProof {
    const MAGIC: [u8; 8] = *b"ATLGEPOC";
}

fn format_file_name(ended_epoch: u64) -> String {
    format!("{ended_epoch:010}.proof")
}

/// Stops at the first proof that is missing, unreadable or invalid. A node fetches the rest again.
pub(crate) fn read_epochs(log_directory: &Directory, genesis: Arc<Genesis>) -> EpochChain {
    let (directory, cluster_id) = (log_directory.join(EPOCH_DIRECTORY), genesis.get_cluster_id());
    let mut chain = EpochChain::new(genesis);
    loop {
        let name = format_file_name(chain.get_latest().epoch);
        let cause = match ContainerReader::open::<EpochProof>(&directory, &name, OpenMode::Read, cluster_id) {
            Ok((_, proof)) => match chain.append_proof(proof) {
                Ok(true) => continue,
                Ok(false) => "it ends another epoch".into(),
                Err(error) => error.to_string(),
            },
            Err(error) if error.is_file_missing() => return chain,
            Err(error) => error.to_string(),
        };
        tracing::error!(
            "ignoring {} and the later epoch proofs: {cause}",
            directory.path.join(name).display()
        );
        return chain;
    }
}

pub(crate) fn write_proof(log_directory: &Directory, proof: &EpochProof) -> Result<()> {
    let directory = log_directory.join(EPOCH_DIRECTORY);
    directory.create()?;
    let writer = ContainerWriter::create(&directory, "proof", proof.boundary.cluster_id)?;
    writer.commit(&format_file_name(proof.boundary.epoch), proof)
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
}
