//! The files of a cluster directory that follow epochs: the proofs, a checkpoint, the next epoch and a node's next key.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use attestlog_network::EpochStore;
use attestlog_types::epoch::{ChainLink, Checkpoint, EpochChain, EpochConfig, Member};
use attestlog_types::health::{PROCESS_PROBLEMS, ProblemKind};
use attestlog_types::wire::encode_frame;
use attestlog_types::{PublicKey, SigningKey};

use crate::files::{self, AtomicFile};
use crate::{ClusterDirectory, GATEWAY_NAME, NodeAddresses, load_genesis_file};

const STORE_RETRY_DELAY: Duration = Duration::from_secs(1);
const PROOFS_FILE_NAME: &str = "epochs.bin";
const CHECKPOINT_FILE_NAME: &str = "checkpoint";
const RETIRED_KEY_PREFIX: &str = "retired-";

/// Returns the chain that the genesis at `genesis_path` starts, with the proofs and the checkpoint beside it.
pub fn load_epoch_chain(genesis_path: &Path) -> Result<EpochChain> {
    let (chain, damage) = load_valid_epochs(genesis_path)?;
    damage.map_or(Ok(chain), Err)
}

/// Returns the chain up to the first invalid proof, and the error of that proof.
fn load_valid_epochs(genesis_path: &Path) -> Result<(EpochChain, Option<anyhow::Error>)> {
    let (mut chain, directory) =
        (EpochChain::new(load_genesis_file(genesis_path)?), files::get_parent(genesis_path));
    let path = directory.join(CHECKPOINT_FILE_NAME);
    if let Some(bytes) = read_optional_file(&path)? {
        let mut require_checkpoint =
            || anyhow::Ok(chain.require_checkpoint(str::from_utf8(&bytes)?.parse::<Checkpoint>()?)?);
        require_checkpoint().with_context(|| format!("{} is invalid", path.display()))?;
    }
    let path = find_latest_proof_file(directory);
    let merge_links = |bytes: Vec<u8>| anyhow::Ok(chain.merge_links(borsh::from_slice(&bytes)?)?);
    let result = read_optional_file(&path)?.map_or(Ok(()), merge_links);
    let describe_error =
        || format!("{} is invalid; without it, the proofs are fetched again", path.display());
    Ok((chain, result.with_context(describe_error).err()))
}

/// A service that cannot write to the cluster `directory` keeps its proofs in its own subdirectory. That
/// file wins a tie, because the service can repair it.
fn find_latest_proof_file(directory: &Path) -> PathBuf {
    let get_rank = |path: &PathBuf| match read_links(path) {
        Ok(links) => compute_rank(&links),
        Err(_) => (0, read_link_count(path).unwrap_or(0) as usize),
    };
    iter_proof_files(directory).max_by_key(get_rank).expect("the list is not empty")
}

fn iter_proof_files(directory: &Path) -> impl Iterator<Item = PathBuf> {
    let node_directories =
        fs::read_dir(directory.join("nodes")).into_iter().flatten().flatten().map(|entry| entry.path());
    let directories =
        [directory.to_owned(), directory.join(GATEWAY_NAME)].into_iter().chain(node_directories);
    directories.map(|directory| directory.join(PROOFS_FILE_NAME))
}

/// Orders chains by the start of their incarnation, and then by length. That only chooses where a process begins: it
/// still follows a quorum into another incarnation.
fn compute_rank(links: &[ChainLink]) -> (u64, usize) {
    let start_times_us = links.iter().filter_map(|link| match link {
        ChainLink::Recovery(proof) => Some(proof.proposal.start_us),
        ChainLink::Epoch(_) => None,
    });
    (start_times_us.max().unwrap_or(0), links.len())
}

fn read_link_count(path: &Path) -> std::io::Result<u32> {
    borsh::BorshDeserialize::deserialize_reader(&mut fs::File::open(path)?)
}

fn read_links(path: &Path) -> Result<Vec<ChainLink>> {
    let proofs = read_optional_file(path)?.map(|bytes| borsh::from_slice(&bytes)).transpose();
    let describe_error =
        || format!("{} is damaged; without it, the proofs are fetched again", path.display());
    Ok(proofs.with_context(describe_error)?.unwrap_or_default())
}

fn write_proof_file(path: &Path, chain: &EpochChain) -> Result<()> {
    let mut file = AtomicFile::create(path)?;
    file.append(&encode_frame(&chain.get_links(0)))?;
    file.commit()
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

    /// Like [`Self::load_epoch_chain`], but returns an invalid `epochs.bin` as an error beside the epochs before the
    /// damage. It is for callers that have a log's proofs too. A client may have no other defense against retired keys.
    pub fn load_valid_epochs(&self) -> Result<(EpochChain, Option<anyhow::Error>)> {
        load_valid_epochs(&self.get_genesis_path())
    }

    /// Replaces the `epochs.bin` that [`Self::load_epoch_chain`] reads with the proofs of `chain`, if it is invalid.
    /// A file in `service_directory` supersedes one that is not writable.
    pub fn repair_epoch_files(&self, service_directory: &Path, chain: &EpochChain) -> Result<()> {
        let _lock = self.lock_epoch_files()?;
        while let (_, Some(damage)) = self.load_valid_epochs()? {
            tracing::error!("replacing a file: {damage:#}");
            if write_proof_file(&find_latest_proof_file(self.get_path()), chain).is_err() {
                write_proof_file(&service_directory.join(PROOFS_FILE_NAME), chain).context(damage)?;
                return self.load_epoch_chain().map(drop);
            }
        }
        Ok(())
    }

    /// Makes `chain` the directory's, also if it has fewer epochs or another incarnation.
    pub fn replace_epoch_chain(&self, chain: &EpochChain) -> Result<()> {
        let _lock = self.lock_epoch_files()?;
        let mut paths = iter_proof_files(self.get_path())
            .enumerate()
            .filter(|(index, path)| *index == 0 || path.exists());
        paths.try_for_each(|(_, path)| write_proof_file(&path, chain))
    }

    /// Like [`Self::save_epoch_chain`], but uses `service_directory` if the cluster directory is not writable.
    pub fn save_service_epochs(&self, service_directory: &Path, chain: &EpochChain) -> Result<()> {
        self.save_epoch_chain(chain).or_else(|_| self.write_proofs(service_directory, chain))
    }

    /// Stores the proofs of `chain`, unless the directory holds as many of its incarnation, or a later incarnation.
    pub fn save_epoch_chain(&self, chain: &EpochChain) -> Result<()> {
        self.write_proofs(self.get_path(), chain)
    }

    /// Returns the store of the node or gateway with `service_directory`, which is the only writable one under its systemd
    /// unit. It retries and reports a failure until it succeeds: without the proofs, a restart may find no member.
    pub fn start_service_epoch_store(&self, service_directory: PathBuf) -> Result<EpochStore> {
        let (directory, (sender, receiver)) = (self.clone(), mpsc::channel::<EpochChain>());
        let store_chains = move || {
            while let Ok(mut chain) = receiver.recv() {
                while !directory.try_store_chain(&service_directory, &chain) {
                    thread::sleep(STORE_RETRY_DELAY);
                    let chains = receiver.try_iter().chain([chain]);
                    chain = chains
                        .max_by_key(|chain| compute_rank(&chain.get_links(0)))
                        .expect("the list is not empty");
                }
            }
        };
        thread::Builder::new().name("epoch-store".into()).spawn(store_chains)?;
        Ok(Arc::new(move |chain| drop(sender.send(chain.clone()))))
    }

    fn try_store_chain(&self, service_directory: &Path, chain: &EpochChain) -> bool {
        let result = self.save_service_epochs(service_directory, chain);
        // The cause, without the context that names a temporary file, is the same at each attempt.
        let problem = result.as_ref().err().map(|error| {
            let (path, cause) = (service_directory.display(), error.root_cause());
            format!("cannot store the epoch proofs in {path}, and a restart needs them to find the members: {cause}")
        });
        if PROCESS_PROBLEMS.set_problem(ProblemKind::Maintenance, problem.clone())
            && let Some(problem) = problem
        {
            tracing::error!("{problem}");
        }
        result.is_ok()
    }

    fn write_proofs(&self, directory: &Path, chain: &EpochChain) -> Result<()> {
        let (path, _lock) = (directory.join(PROOFS_FILE_NAME), self.lock_epoch_files()?);
        if compute_rank(&read_links(&path)?) >= compute_rank(&chain.get_links(0)) {
            return Ok(());
        }
        write_proof_file(&path, chain)
    }

    /// The directory's own lock may be held by the command that started this process.
    fn lock_epoch_files(&self) -> Result<fs::File> {
        let lock = fs::File::open(self.get_genesis_path()).and_then(|file| file.lock().map(|()| file));
        lock.context("cannot lock genesis.json")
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
        let (links, scheduled) =
            (read_links(&find_latest_proof_file(self.get_path()))?, self.read_next_epoch_file()?);
        let proofs = Vec::from_iter(
            links.iter().filter_map(|it| if let ChainLink::Epoch(proof) = it { Some(proof) } else { None }),
        );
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

    /// Returns `next.key`, `node.key` or a retired key of the node `name`, whichever has `public_key`.
    pub fn find_node_key(&self, name: &str, public_key: &PublicKey) -> Result<Option<SigningKey>> {
        // `node.key` may be a symbolic link into a volume for secrets.
        let retired_path =
            get_retired_key_path(&files::follow_symlinks(&self.get_node_key_path(name))?, public_key);
        // In this order, a concurrent `promote_next_key` cannot hide the key.
        for path in [self.get_next_node_key_path(name), self.get_node_key_path(name), retired_path] {
            match files::read_key(&path) {
                Ok(key) if key.get_public_key() == *public_key => return Ok(Some(key)),
                Err(error) if path.exists() => return Err(error),
                _ => {}
            }
        }
        Ok(None)
    }

    /// Returns the readable keys that [`Self::promote_next_key`] has kept for the node `name`.
    pub fn list_retired_keys(&self, name: &str) -> Vec<SigningKey> {
        let Ok(key_path) = files::follow_symlinks(&self.get_node_key_path(name)) else { return Vec::new() };
        let entries = key_path.parent().and_then(|it| it.read_dir().ok()).into_iter().flatten().flatten();
        entries
            .filter(|entry| entry.file_name().to_string_lossy().starts_with(RETIRED_KEY_PREFIX))
            .filter_map(|entry| files::read_key(&entry.path()).ok())
            .collect()
    }

    /// Moves the current key of `member` to `node.key`, if it is still in `next.key`. The retired key is kept, because
    /// only the keys of a backup's epoch can resume the log from that backup.
    pub fn promote_next_key(&self, member: &Member) -> Result<()> {
        let (next_path, path) =
            (self.get_next_node_key_path(&member.name), self.get_node_key_path(&member.name));
        let _lock = self.lock_epoch_files()?;
        let Some(key) =
            files::read_key(&next_path).ok().filter(|key| key.get_public_key() == member.public_key)
        else {
            return Ok(());
        };
        let write_link_target = || -> Result<()> {
            keep_retired_key(&files::follow_symlinks(&path)?, &member.public_key)?;
            let mut file = AtomicFile::create_private(&path)?;
            file.append(format!("{}\n", hex::encode(key.get_seed())).as_bytes())?;
            file.commit()
        };
        let log_error = |error: &anyhow::Error| {
            tracing::warn!("replacing the symbolic link {} with the new key: {error:#}", path.display())
        };
        let result = if path.is_symlink() && write_link_target().inspect_err(log_error).is_ok() {
            fs::remove_file(&next_path)
        } else {
            keep_retired_key(&path, &member.public_key)?;
            fs::rename(&next_path, &path)
        };
        result
            .and_then(|()| files::sync_parent(&path))
            .with_context(|| format!("cannot replace {}", path.display()))
    }
}

fn get_retired_key_path(key_path: &Path, public_key: &PublicKey) -> PathBuf {
    key_path.with_file_name(format!("{RETIRED_KEY_PREFIX}{public_key}.key"))
}

/// Stores a copy of the key at `path` beside it, unless that is `current_key`.
fn keep_retired_key(path: &Path, current_key: &PublicKey) -> Result<()> {
    let Some(key) = files::read_key(path).ok().filter(|key| key.get_public_key() != *current_key) else {
        return Ok(());
    };
    let retired_path = get_retired_key_path(path, &key.get_public_key());
    // A hard link keeps the owner and the access rights, but not every user may create one.
    if !retired_path.exists() && fs::hard_link(files::follow_symlinks(path)?, &retired_path).is_err() {
        files::write_seed(&retired_path, &key.get_seed())?;
    }
    Ok(files::sync_parent(&retired_path)?)
}
