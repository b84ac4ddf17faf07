//! The epoch proofs and the recovery proofs. They are never pruned.
//!
//! Each epoch proof has its own file until the first recovery. From then on one file holds every link, because a change
//! of the incarnation can drop epochs, and must be atomic.

use std::path::Path;
use std::sync::Arc;

use attestlog_types::epoch::{ChainLink, EpochChain, EpochProof};
use attestlog_types::{Certificate, Genesis, VerifyError};

use crate::container::{ContainerReader, ContainerWriter, Footer};
use crate::error::{Result, StorageError};
use crate::file_system::{Directory, OpenMode, RealFileSystem};
use crate::log::Log;
use crate::reader::LogReader;

pub(crate) const EPOCH_DIRECTORY: &str = "epochs";
const LINKS_FILE_NAME: &str = "links";

impl Footer for EpochProof {
    const MAGIC: [u8; 8] = *b"ATLGEPOC";
}

impl Footer for Vec<ChainLink> {
    const MAGIC: [u8; 8] = *b"ATLGLINK";
}

fn format_file_name(ended_epoch: u64) -> String {
    format!("{ended_epoch:010}.proof")
}

/// Returns the epochs and the recoveries of the log at `path`, without opening its blocks.
pub fn read_stored_epochs(path: &Path, genesis: Arc<Genesis>) -> EpochChain {
    read_epochs(&Directory::new(Arc::new(RealFileSystem), path), genesis)
}

/// Stops at the first proof that is missing, unreadable or invalid. A node fetches the rest again.
pub(crate) fn read_epochs(log_directory: &Directory, genesis: Arc<Genesis>) -> EpochChain {
    let mut chain = EpochChain::new(genesis);
    if let Err(error) = append_stored_links(log_directory, &mut chain) {
        tracing::error!("ignoring the epoch proofs from epoch {} on: {error}", chain.get_latest().epoch);
    }
    chain
}

fn append_stored_links(log_directory: &Directory, chain: &mut EpochChain) -> Result<()> {
    let (directory, cluster_id) = (log_directory.join(EPOCH_DIRECTORY), chain.get_genesis().get_cluster_id());
    match ContainerReader::open::<Vec<ChainLink>>(&directory, LINKS_FILE_NAME, OpenMode::Read, cluster_id) {
        Ok((reader, links)) => chain.append_links(links).map_err(|error| reader.create_damage_error(error)),
        Err(error) if error.is_file_missing() => append_proof_files(&directory, chain),
        Err(error) => Err(error),
    }
}

/// Extends `chain` up to the first missing proof.
fn append_proof_files(directory: &Directory, chain: &mut EpochChain) -> Result<()> {
    let cluster_id = chain.get_genesis().get_cluster_id();
    loop {
        let name = format_file_name(chain.get_latest().epoch);
        let (reader, proof) =
            match ContainerReader::open::<EpochProof>(directory, &name, OpenMode::Read, cluster_id) {
                Err(error) if error.is_file_missing() => return Ok(()),
                result => result?,
            };
        if !chain.append_proof(proof).map_err(|error| reader.create_damage_error(error))? {
            return Err(reader.create_damage_error("it ends another epoch"));
        }
    }
}

/// Two proofs of one link can hold the signatures of different quorums.
fn is_same_link(link: &ChainLink, other: &ChainLink) -> bool {
    match (link, other) {
        (ChainLink::Epoch(proof), ChainLink::Epoch(other)) => proof.boundary == other.boundary,
        (ChainLink::Recovery(proof), ChainLink::Recovery(other)) => proof.proposal == other.proposal,
        _ => false,
    }
}

/// Replaces the links of `stored` in `log_directory` with those of `epochs`. That is atomic if either has a recovery.
pub(crate) fn write_links(log_directory: &Directory, stored: &EpochChain, epochs: &EpochChain) -> Result<()> {
    let (directory, cluster_id) =
        (log_directory.join(EPOCH_DIRECTORY), epochs.get_genesis().get_cluster_id());
    let (links, stored_links) = (epochs.get_links(0), stored.get_links(0));
    let shared_count =
        links.iter().zip(&stored_links).take_while(|(link, other)| is_same_link(link, other)).count();
    if shared_count == links.len().max(stored_links.len()) {
        return Ok(());
    }
    directory.create()?;
    let names = directory.list_files()?;
    let create_writer = || ContainerWriter::create(&directory, "proof", cluster_id);
    let remove_proof_files = |from_epoch| {
        let first_name = format_file_name(from_epoch);
        let mut stale_names =
            Vec::from_iter(names.iter().filter(|it| it.ends_with(".proof") && **it >= first_name));
        stale_names.sort_unstable();
        stale_names.iter().rev().try_for_each(|name| directory.remove_file(name))?;
        if stale_names.is_empty() { Ok(()) } else { directory.sync() }
    };
    if !epochs.get_incarnation().is_initial() || names.iter().any(|name| name == LINKS_FILE_NAME) {
        create_writer()?.commit(LINKS_FILE_NAME, &links)?;
        return remove_proof_files(0);
    }
    if shared_count < stored_links.len() {
        remove_proof_files(shared_count as u64)?;
    }
    let mut new_proofs = epochs.get_proofs(shared_count as u64).iter();
    new_proofs
        .try_for_each(|proof| create_writer()?.commit(&format_file_name(proof.boundary.epoch), &**proof))
}

/// Removes the links that no block up to `height` precedes. A cluster that is restored to that height would wait
/// forever for the blocks up to a later boundary or base.
pub fn truncate_links(mut chain: EpochChain, height: u64) -> EpochChain {
    chain.truncate_epochs(chain.find_epoch(height.saturating_add(1)));
    let is_reached =
        |link: &ChainLink| !matches!(link, ChainLink::Recovery(it) if it.proposal.base.height > height);
    let links = chain.get_links(0);
    if links.iter().all(is_reached) {
        return chain;
    }
    let mut prefix = EpochChain::new(chain.get_genesis().clone());
    prefix.append_links(links.into_iter().take_while(is_reached)).expect("each link has been verified");
    prefix
}

/// Checks that the block that `certificate` has finalized belongs to the log of `epochs`.
pub(crate) fn check_survival(epochs: &EpochChain, certificate: &Certificate) -> Result<(), VerifyError> {
    let vote = &certificate.vote;
    epochs.get_lineage().check_survival(certificate.incarnation, vote.height, &vote.block_hash)
}

impl Log {
    /// Makes `proof` durable, unless it is stored already.
    pub fn store_epoch_proof(&self, proof: &Arc<EpochProof>) -> Result<()> {
        self.update_epochs(|chain| {
            let create_error = |error| StorageError::InvalidArgument(format!("invalid epoch proof: {error}"));
            chain.append_proof(proof.clone()).map(drop).map_err(create_error)
        })
    }

    pub fn replace_epochs(&self, epochs: &EpochChain) -> Result<()> {
        self.update_epochs(|chain| {
            let (path, incarnation) = (self.directory.path.display(), epochs.get_incarnation());
            if incarnation != chain.get_incarnation()
                && let Err(error) = self.check_head_survival(epochs)
            {
                let message = format!("the log in {path} cannot enter incarnation {incarnation}: {error}");
                return Err(StorageError::InvalidArgument(message));
            }
            *chain = epochs.clone();
            Ok(())
        })
    }

    fn update_epochs(&self, change: impl FnOnce(&mut EpochChain) -> Result<()>) -> Result<()> {
        let _lock = self.epoch_files_lock.lock();
        let stored = self.epochs.read().clone();
        let mut chain = stored.clone();
        change(&mut chain)?;
        write_links(&self.directory, &stored, &chain)?;
        *self.epochs.write() = chain;
        Ok(())
    }

    pub fn check_head_survival(&self, epochs: &EpochChain) -> Result<(), VerifyError> {
        let certificate = self.state.read().chain.get_tip().certificate.clone();
        certificate.map_or(Ok(()), |certificate| check_survival(epochs, &certificate))
    }
}

impl LogReader {
    /// Returns the epochs and the recoveries whose proofs are durable in this log's directory.
    pub fn get_epochs(&self) -> EpochChain {
        self.log.epochs.read().clone()
    }

    /// Checks that the final block belongs to the log of `epochs`. `UnknownIncarnation` means that `epochs` lacks
    /// the recovery that the block follows.
    pub fn check_head_survival(&self, epochs: &EpochChain) -> Result<(), VerifyError> {
        self.log.check_head_survival(epochs)
    }

    /// Fails if a proof is damaged, or if one that the final blocks need is missing.
    pub fn verify_epoch_proofs(&self) -> Result<()> {
        let (head, mut chain) = (self.get_final_header(), EpochChain::new(self.log.genesis.clone()));
        let result = append_stored_links(&self.log.directory, &mut chain)
            .and_then(|()| self.check_links(&chain, "the file is missing"));
        let first_height = chain.get_latest().get_base_header().height + 1;
        result.map_err(|error| error.with_heights(first_height, first_height.max(head.height)))
    }

    /// Fails with `reason` and the file of the first link that the final block needs and `chain` lacks.
    fn check_links(&self, chain: &EpochChain, reason: &str) -> Result<()> {
        let name = match self.check_head_survival(chain) {
            Err(VerifyError::UnknownIncarnation(_)) => LINKS_FILE_NAME.to_owned(),
            _ if chain.get_latest().epoch >= self.get_final_header().epoch => return Ok(()),
            _ if chain.get_incarnation().is_initial() => format_file_name(chain.get_latest().epoch),
            _ => LINKS_FILE_NAME.to_owned(),
        };
        Err(StorageError::new_damaged_file(&self.log.directory.path.join(EPOCH_DIRECTORY).join(name), reason))
    }

    /// Returns exactly the links that the final blocks have reached. `known_epochs` supplies those whose files are
    /// missing or damaged.
    pub fn select_final_epochs(&self, known_epochs: &EpochChain) -> Result<EpochChain> {
        let (head, mut chain) = (self.get_final_header(), self.get_epochs());
        let is_of_this_log = |proof: &&Arc<EpochProof>| {
            !proof.contradicts_header(&head)
                && self.read_header(proof.boundary.height).ok().is_none_or(|header| header == proof.boundary)
        };
        let lacks_epochs =
            chain.get_latest().epoch < head.epoch && !known_epochs.get_incarnation().is_initial();
        if (lacks_epochs || self.check_head_survival(&chain).is_err())
            && self.check_head_survival(known_epochs).is_ok()
        {
            chain = known_epochs.clone();
        }
        let later_proofs = known_epochs.get_proofs(chain.get_latest().epoch).iter();
        // The proofs of another log fail to link, and the check below reports what is then missing.
        let _ = chain.append_proofs(later_proofs.take_while(is_of_this_log).cloned());
        let reason = "the file is missing or invalid, and epochs.bin lacks its proof. Copy either file from another node or backup";
        self.check_links(&chain, reason)?;
        Ok(truncate_links(chain, head.height))
    }
}
