//! Chooses a source from the command line.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use attestlog_archive::Location;
use attestlog_config::ClusterDirectory;
use attestlog_config::files::read_secret;
use attestlog_types::epoch::EpochChain;
use attestlog_types::token::derive_read_token;
use clap::{ArgGroup, Args};

use super::cluster::ClusterAccess;
use super::http::HttpAccess;
use super::local::LocalLogs;
use super::location::{LocationArgument, LogFormat};
use super::objects::ObjectAccess;
use super::segments::SegmentAccess;
use super::{LogAccess, REPLACED_CAUSE, Source};
use crate::connection::CheckpointArguments;

const TOKEN_VARIABLE: &str = "ATTESTLOG_TOKEN";

type NamedAccess = (String, Box<dyn LogAccess>);

#[derive(Args, Debug, Default)]
#[command(next_help_heading = "Source")]
#[command(group = ArgGroup::new("trust").required(true).multiple(true).args(["dir", "genesis"]))]
pub struct SourceArguments {
    /// The cluster directory. Reads the running nodes or, if none is ready, a local data directory.
    #[arg(long, value_name = "DIRECTORY")]
    pub dir: Option<PathBuf>,
    /// Read this node only: its data directory if it is on this machine, otherwise its client port.
    #[arg(long, value_name = "NAME", requires = "dir", conflicts_with_all = ["url", "archive"])]
    pub node: Option<String>,
    /// Read the HTTP API of a node or gateway.
    #[arg(long, conflicts_with = "archive")]
    pub url: Option<String>,
    /// Read an archive, a backup or a data directory: a directory or s3://BUCKET/PREFIX.
    #[arg(long, value_name = "LOCATION")]
    pub archive: Option<LocationArgument>,
    /// The genesis file to verify against [default: the one in --dir].
    #[arg(long, value_name = "FILE")]
    pub genesis: Option<PathBuf>,
    #[command(flatten)]
    pub checkpoint: CheckpointArguments,
    /// The API token for --url [default: $ATTESTLOG_TOKEN, or the one in --dir].
    #[arg(long, value_name = "FILE", requires = "url")]
    pub token_file: Option<PathBuf>,
    /// PEM certificates to trust for --url [default: $CURL_CA_BUNDLE, or the system's authorities].
    #[arg(long, value_name = "FILE", requires = "url")]
    pub ca_file: Option<PathBuf>,
    /// Fail if the log ends below this height, instead of asking a quorum for the latest one. 0 reads what the
    /// source holds, which may be stale.
    #[arg(long, value_name = "HEIGHT")]
    pub min_height: Option<u64>,
}

impl SourceArguments {
    pub fn open_source(&self) -> Result<Source> {
        self.open_with_min_height(self.min_height)
    }

    /// An audit with `--node` is about that node's copy, which need not be current.
    pub fn open_audited_source(&self) -> Result<Source> {
        self.open_with_min_height(self.min_height.or(self.node.as_ref().map(|_| 0)))
    }

    /// Without `min_height`, the source's head is fresh.
    fn open_with_min_height(&self, min_height: Option<u64>) -> Result<Source> {
        let directory = self.dir.as_ref().map(ClusterDirectory::open).transpose()?;
        let genesis_path = (self.genesis.clone())
            .or_else(|| directory.as_ref().map(ClusterDirectory::get_genesis_path))
            .context("--dir or --genesis is required")?;
        let epochs = self.checkpoint.load_epochs(&genesis_path)?;
        let genesis = epochs.get_genesis().clone();
        let (name, access): NamedAccess = match (&self.url, &self.archive, &directory, &self.node) {
            (Some(url), ..) => {
                let token = self.load_token(directory.as_ref())?;
                // The server may be a faulty node.
                let token = derive_read_token(token.trim()).unwrap_or(token);
                (
                    url.clone(),
                    Box::new(HttpAccess::new(
                        url,
                        token,
                        self.ca_file.as_deref(),
                        epochs.clone(),
                        min_height,
                    )?) as _,
                )
            }
            (_, Some(location), ..) => {
                let location = location.parse()?;
                (location.to_string(), open_location(&location, &epochs)?)
            }
            (_, _, Some(directory), Some(name)) => {
                open_node(&LocalLogs { directory, epochs: &epochs }, name, min_height)?
            }
            (_, _, Some(directory), None) => {
                open_cluster(&LocalLogs { directory, epochs: &epochs }, min_height)?
            }
            _ => bail!("--genesis needs one of --dir, --url and --archive"),
        };
        let is_replaced = access.is_head_replaced(&epochs);
        if is_replaced {
            tracing::warn!("reading {name} as it is: {REPLACED_CAUSE}");
        }
        let epochs = if is_replaced { epochs.create_candidate() } else { epochs };
        Ok(Source {
            is_replaced,
            name,
            genesis,
            genesis_path,
            epochs: epochs.into(),
            access,
            min_height: min_height.unwrap_or(0),
            is_archive: self.archive.is_some(),
        })
    }

    fn load_token(&self, directory: Option<&ClusterDirectory>) -> Result<String> {
        match (&self.token_file, std::env::var(TOKEN_VARIABLE), directory) {
            (Some(path), ..) => read_secret(path),
            (_, Ok(token), _) => Ok(token),
            (_, _, Some(directory)) => directory.load_token(),
            _ => bail!("--url needs an API token: pass --token-file or set {TOKEN_VARIABLE}"),
        }
    }
}

pub fn open_location(location: &Location, epochs: &EpochChain) -> Result<Box<dyn LogAccess>> {
    Ok(match LogFormat::detect(location, epochs.get_genesis().get_cluster_id(), false)? {
        LogFormat::Segments(path) => Box::new(SegmentAccess::open(&path, epochs.get_genesis().clone())?),
        LogFormat::Objects(archive) => Box::new(ObjectAccess::open(archive, epochs)?),
    })
}

fn name_archive(path: &Path, archive: SegmentAccess) -> NamedAccess {
    (path.display().to_string(), Box::new(archive))
}

fn open_node(logs: &LocalLogs, name: &str, min_height: Option<u64>) -> Result<NamedAccess> {
    let member = logs.epochs.find_member_by_name(name);
    let node = member.with_context(|| format!("the cluster has no node named {name:?}"))?.id;
    let path = logs.directory.get_data_directory(name)?;
    if !path.exists() {
        let access = ClusterAccess::new(logs.create_reader()?.with_pinned_node(node), min_height)?;
        return Ok((name.into(), Box::new(access)));
    }
    if let Some(min_height) = min_height {
        return Ok(name_archive(&path, logs.open_log_at(&path, min_height)?));
    }
    let cluster = ClusterAccess::new(logs.create_reader()?, None)?;
    Ok(name_archive(&path, logs.open_fresh_log(&path, cluster.has_ready_node()?.then_some(&cluster))?))
}

fn open_cluster(logs: &LocalLogs, min_height: Option<u64>) -> Result<NamedAccess> {
    let access = ClusterAccess::new(logs.create_reader()?, min_height)?;
    if access.has_ready_node()? {
        return Ok(("cluster".into(), Box::new(access)));
    }
    let path = logs.find_longest_log()?;
    tracing::warn!("no node is ready; reading {}, the longest log on this machine", path.display());
    let archive = match min_height {
        Some(_) => SegmentAccess::open_data_directory(&path, logs.epochs.get_genesis().clone())?,
        None => logs.open_fresh_log(&path, None)?,
    };
    Ok(name_archive(&path, archive))
}
