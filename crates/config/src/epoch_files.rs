//! The files of a cluster directory that follow epochs: the proofs, a checkpoint, the next epoch and a node's next key.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use attestlog_types::epoch::{Checkpoint, EpochChain, EpochConfig, EpochProof, Member};
use attestlog_types::wire::encode_frame;
use attestlog_types::{PublicKey, SigningKey};

use crate::files::{self, AtomicFile};
use crate::{ClusterDirectory, NodeAddresses, load_genesis_file};

const PROOFS_FILE_NAME: &str = "epochs.bin";
const CHECKPOINT_FILE_NAME: &str = "checkpoint";

/// Returns the chain that the genesis at `genesis_path` starts, with the proofs and the checkpoint beside it.
pub fn load_epoch_chain(genesis_path: &Path) -> Result<EpochChain> {
    let (mut chain, directory) =
        (EpochChain::new(load_genesis_file(genesis_path)?), files::get_parent(genesis_path));
    let path = directory.join(CHECKPOINT_FILE_NAME);
    if let Some(bytes) = read_optional_file(&path)? {
        let mut require_checkpoint =
            || anyhow::Ok(chain.require_checkpoint(str::from_utf8(&bytes)?.parse::<Checkpoint>()?)?);
        require_checkpoint().with_context(|| format!("{} is invalid", path.display()))?;
    }
    let path = directory.join(PROOFS_FILE_NAME);
    let result = chain.append_proofs(read_proofs(&path)?);
    result.with_context(|| {
        format!("{} is invalid; without it, the proofs are fetched again", path.display())
    })?;
    Ok(chain)
}

fn read_proofs(path: &Path) -> Result<Vec<EpochProof>> {
    let proofs = read_optional_file(path)?.map(|bytes| borsh::from_slice(&bytes)).transpose();
    let describe_error =
        || format!("{} is damaged; without it, the proofs are fetched again", path.display());
    Ok(proofs.with_context(describe_error)?.unwrap_or_default())
}

fn read_optional_file(path: &Path) -> Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some).with_context(|| format!("cannot read {}", path.display())),
    }
}

impl ClusterDirectory {
    /// Returns the epochs that the processes of this directory have verified so far.
    pub fn load_epoch_chain(&self) -> Result<EpochChain> {
        load_epoch_chain(&self.get_genesis_path())
    }

    /// Stores the proofs of `chain`, unless the directory holds at least as many.
    pub fn save_epoch_chain(&self, chain: &EpochChain) -> Result<()> {
        let (path, proofs) = (self.get_path().join(PROOFS_FILE_NAME), chain.get_proofs(0));
        // The directory's own lock may be held by the command that started this process.
        let lock = fs::File::open(self.get_genesis_path()).and_then(|file| file.lock().map(|()| file));
        let _lock = lock.context("cannot lock genesis.json")?;
        if read_proofs(&path)?.len() >= proofs.len() {
            return Ok(());
        }
        let mut file = AtomicFile::create(&path)?;
        file.append(&encode_frame(&proofs))?;
        file.commit()
    }

    fn get_next_epoch_path(&self) -> PathBuf {
        self.get_path().join("next-epoch.json")
    }

    /// Returns the configuration that this directory's operator has approved or submitted, if it follows the
    /// latest epoch of `chain`. It tells a new node its id and addresses, and grants nothing.
    pub fn load_scheduled_config(&self, chain: &EpochChain) -> Result<Option<EpochConfig>> {
        Ok(self.read_next_epoch_file()?.filter(|config| config.epoch > chain.get_latest().epoch))
    }

    fn read_next_epoch_file(&self) -> Result<Option<EpochConfig>> {
        let path = self.get_next_epoch_path();
        let config = read_optional_file(&path)?.map(|bytes| serde_json::from_slice(&bytes));
        config.transpose().with_context(|| format!("{} is invalid", path.display()))
    }

    /// Returns the addresses in the stored configurations, newest first. A node's key authenticates it at any
    /// address, so the proofs are not verified.
    pub(crate) fn list_epoch_addresses(&self) -> Result<Vec<(String, NodeAddresses)>> {
        let (proofs, scheduled) =
            (read_proofs(&self.get_path().join(PROOFS_FILE_NAME))?, self.read_next_epoch_file()?);
        let scheduled = scheduled.filter(|config| config.epoch > proofs.len() as u64);
        let nodes =
            scheduled.iter().chain(proofs.iter().rev().map(|it| &*it.next_config)).flat_map(|it| &it.nodes);
        Ok(nodes.filter_map(|node| Some((node.name.clone(), node.addresses.clone()?))).collect())
    }

    /// `None` removes the file.
    pub fn save_scheduled_config(&self, config: Option<&EpochConfig>) -> Result<()> {
        let path = self.get_next_epoch_path();
        match config {
            Some(config) => files::write_file(&path, &(serde_json::to_string_pretty(config)? + "\n")),
            None if path.exists() => {
                fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))
            }
            None => Ok(()),
        }
    }

    /// Returns the node `name` as of the last epoch of `chain` that holds it, or else of the scheduled one.
    pub fn find_member(&self, chain: &EpochChain, name: &str) -> Result<Member> {
        let scheduled = self.load_scheduled_config(chain)?;
        let member =
            chain.find_member_by_name(name).or_else(|| scheduled.as_ref()?.find_member_by_name(name));
        member.cloned().with_context(|| {
            format!("the cluster has no node named {name:?}; a new node runs `attestlog epoch approve` first")
        })
    }

    /// Holds the key that replaces `node.key` in a scheduled epoch.
    pub fn get_next_node_key_path(&self, name: &str) -> PathBuf {
        self.get_node_directory(name).join("next.key")
    }

    /// Returns `next.key` or `node.key` of the node `name`, whichever has `public_key`.
    pub fn find_node_key(&self, name: &str, public_key: &PublicKey) -> Result<Option<SigningKey>> {
        // In this order, a concurrent `promote_next_key` cannot hide the key.
        for path in [self.get_next_node_key_path(name), self.get_node_key_path(name)] {
            match files::read_key(&path) {
                Ok(key) if key.get_public_key() == *public_key => return Ok(Some(key)),
                Err(error) if path.exists() => return Err(error),
                _ => {}
            }
        }
        Ok(None)
    }

    /// Erases the retired key of `member` if the current one is still in `next.key`.
    pub fn promote_next_key(&self, member: &Member) -> Result<()> {
        let (next_path, path) =
            (self.get_next_node_key_path(&member.name), self.get_node_key_path(&member.name));
        if !files::read_key(&next_path).is_ok_and(|key| key.get_public_key() == member.public_key) {
            return Ok(());
        }
        match fs::rename(&next_path, &path).and_then(|()| files::sync_parent(&path)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result.with_context(|| format!("cannot replace {}", path.display())),
        }
    }
}
