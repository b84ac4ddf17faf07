//! The command-line options of the tools that need a running cluster.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use attestlog_client::{Reader, Submitter, SubmitterConfig};
use attestlog_config::files::read_key;
use attestlog_config::{ClusterDirectory, GenesisAccounts, load_epoch_chain};
use attestlog_types::epoch::{Checkpoint, EpochChain};
use attestlog_types::{Genesis, MAX_ENVELOPE_OPERATIONS, Permissions, SigningKey};
use clap::{ArgGroup, Args};
use tokio::runtime::{Builder, Runtime};

use crate::source::{LocationArgument, Source, SourceArguments};

#[derive(Args, Debug)]
pub struct ClusterArguments {
    /// The cluster directory. It needs only genesis.json, addresses.toml and client/token.
    #[arg(long, value_name = "DIRECTORY")]
    dir: PathBuf,
    #[command(flatten)]
    checkpoint: CheckpointArguments,
}

#[derive(Args, Clone, Debug, Default)]
pub struct CheckpointArguments {
    /// Refuse every history without this boundary from `epoch status` [default: the file `checkpoint` beside the
    /// genesis].
    #[arg(long, value_name = "EPOCH:HEIGHT:HASH")]
    checkpoint: Option<Checkpoint>,
}

impl CheckpointArguments {
    /// Returns the genesis at `genesis_path` with the epoch proofs beside it.
    pub fn load_epochs(&self, genesis_path: &Path) -> Result<EpochChain> {
        let mut epochs = load_epoch_chain(genesis_path)?;
        self.checkpoint.map_or(Ok(()), |checkpoint| epochs.require_checkpoint(checkpoint))?;
        Ok(epochs)
    }
}

impl ClusterArguments {
    pub fn create_reader(&self) -> Result<Reader> {
        let reader = Reader::from_directory(&ClusterDirectory::open(&self.dir)?)?;
        self.checkpoint.checkpoint.map_or(Ok(()), |checkpoint| reader.require_checkpoint(checkpoint))?;
        Ok(reader)
    }
}

#[derive(Args, Debug)]
pub struct ClusterReadArguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// Wait for this height, instead of asking a quorum for the latest one. 0 reads what the reachable nodes
    /// hold, which may be stale.
    #[arg(long, value_name = "HEIGHT")]
    min_height: Option<u64>,
}

impl ClusterReadArguments {
    pub fn get_directory(&self) -> &Path {
        &self.cluster.dir
    }

    pub fn read_genesis_accounts(&self, genesis: &Genesis) -> Result<GenesisAccounts> {
        ClusterDirectory::open(&self.cluster.dir)?.read_genesis_accounts(genesis)
    }

    pub fn create_reader(&self) -> Result<Reader> {
        let reader = self.cluster.create_reader()?;
        Ok(self.min_height.map(|height| reader.with_min_height(height)).unwrap_or(reader))
    }
}

/// For the reads that an archive can answer too.
#[derive(Args, Debug)]
#[command(group = ArgGroup::new("trust").required(true).multiple(true).args(["dir", "genesis"]))]
pub struct PastReadArguments {
    /// The cluster directory. It needs only genesis.json, addresses.toml and client/token.
    #[arg(long, value_name = "DIRECTORY")]
    dir: Option<PathBuf>,
    /// Read an archive, a backup or a data directory instead of the nodes: a directory or s3://BUCKET/PREFIX.
    #[arg(long, value_name = "LOCATION")]
    archive: Option<LocationArgument>,
    /// The genesis file to verify --archive against [default: the one in --dir].
    #[arg(long, value_name = "FILE", requires = "archive")]
    genesis: Option<PathBuf>,
    #[command(flatten)]
    checkpoint: CheckpointArguments,
    /// Wait for this height, instead of asking a quorum for the latest one. 0 reads what the reachable nodes
    /// hold, which may be stale.
    #[arg(long, value_name = "HEIGHT")]
    min_height: Option<u64>,
}

impl PastReadArguments {
    /// Returns `None` without `--archive`.
    pub fn open_archive(&self) -> Result<Option<Source>> {
        let arguments = SourceArguments {
            dir: self.dir.clone(),
            archive: self.archive.clone(),
            genesis: self.genesis.clone(),
            checkpoint: self.checkpoint.clone(),
            min_height: self.min_height,
            ..Default::default()
        };
        let source = self.archive.is_some().then(|| arguments.open_source()).transpose()?;
        source.iter().try_for_each(Source::check_not_replaced).map(|()| source)
    }

    pub fn create_reader(&self) -> Result<Reader> {
        let (dir, checkpoint) = (self.dir.clone().context("--dir is required")?, self.checkpoint.clone());
        ClusterReadArguments { cluster: ClusterArguments { dir, checkpoint }, min_height: self.min_height }
            .create_reader()
    }
}

#[derive(Args, Debug)]
pub struct SubmitArguments {
    #[command(flatten)]
    pub cluster: ClusterArguments,
    /// The signer's private key [default: client/operator.key in --dir].
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// How long to wait for an outcome before reporting it as pending.
    #[arg(long, default_value = "30s", value_parser = attestlog_config::parse_timeout)]
    timeout: Duration,
}

impl SubmitArguments {
    fn load_key(&self) -> Result<SigningKey> {
        match &self.key {
            Some(path) => read_key(path),
            None => ClusterDirectory::open(&self.cluster.dir)?.load_operator_key(),
        }
    }

    /// Returns the signer's permissions, or all of them on a machine that has no key.
    pub async fn read_permissions(&self, reader: &Reader) -> Result<Permissions> {
        let public_key = match self.load_key() {
            Err(_) if self.key.is_none() => return Ok(Permissions::ALL),
            key => key?.get_public_key(),
        };
        let signer = reader.find_signer(public_key).await?.filter(|(_, signer)| !signer.revoked);
        Ok(signer.with_context(|| format!("signer {public_key} is unknown or revoked"))?.1.permissions)
    }

    pub async fn start_submitter(&self, reader: &Reader) -> Result<Submitter> {
        let key = self.load_key()?;
        // One call becomes one envelope, which keeps its operations in order.
        let max_envelope_operations = MAX_ENVELOPE_OPERATIONS;
        // The commands have checked each currency against --allow-currency.
        let config = SubmitterConfig {
            timeout: self.timeout,
            max_envelope_operations,
            allow_currency: true,
            ..Default::default()
        };
        Ok(Submitter::start(reader, key, config).await?)
    }
}

/// Two threads are enough for the network: hashing and encoding run elsewhere.
pub fn create_runtime() -> Result<Runtime> {
    Builder::new_multi_thread()
        .worker_threads(2)
        .enable_all()
        .build()
        .context("cannot start the async runtime")
}

/// An empty environment variable counts as unset, as in curl and libpq.
pub fn get_variable(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|value| !value.is_empty())
}
