//! Chooses a source from the command line.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use attestlog_client::Reader;
use attestlog_config::files::read_secret;
use attestlog_config::{ClusterDirectory, load_genesis_file};
use attestlog_types::Genesis;
use clap::{ArgGroup, Args};

use super::archive::ArchiveAccess;
use super::cluster::ClusterAccess;
use super::http::HttpAccess;
use super::{LogAccess, Source};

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
    /// Read an archive, a backup or a data directory.
    #[arg(long, value_name = "DIRECTORY")]
    pub archive: Option<PathBuf>,
    /// The genesis file to verify against [default: the one in --dir].
    #[arg(long, value_name = "FILE")]
    pub genesis: Option<PathBuf>,
    /// The API token for --url [default: $ATTESTLOG_TOKEN, or the one in --dir].
    #[arg(long, value_name = "FILE", requires = "url")]
    pub token_file: Option<PathBuf>,
    /// PEM certificates to trust for --url [default: $CURL_CA_BUNDLE, or the system's authorities].
    #[arg(long, value_name = "FILE", requires = "url")]
    pub ca_file: Option<PathBuf>,
}

impl SourceArguments {
    pub fn open_source(&self) -> Result<Source> {
        let directory = self.dir.as_ref().map(ClusterDirectory::open).transpose()?;
        let genesis_path = (self.genesis.clone())
            .or_else(|| directory.as_ref().map(ClusterDirectory::get_genesis_path))
            .context("--dir or --genesis is required")?;
        let genesis = load_genesis_file(&genesis_path)?;
        let (name, access) = match (&self.url, &self.archive, &directory, &self.node) {
            (Some(url), ..) => {
                let token = self.load_token(directory.as_ref())?;
                (url.clone(), Box::new(HttpAccess::new(url, &token, self.ca_file.as_deref())?) as _)
            }
            (_, Some(path), ..) => open_archive(path, &genesis)?,
            (_, _, Some(directory), Some(name)) => open_node(directory, &genesis, name)?,
            (_, _, Some(directory), None) => open_cluster(directory, &genesis)?,
            _ => bail!("--genesis needs one of --dir, --url and --archive"),
        };
        Ok(Source { name, genesis, genesis_path, access })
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

fn open_archive(path: &Path, genesis: &Arc<Genesis>) -> Result<NamedAccess> {
    Ok((path.display().to_string(), Box::new(ArchiveAccess::open(path, genesis.clone())?)))
}

fn create_reader(directory: &ClusterDirectory, genesis: &Arc<Genesis>) -> Result<Reader> {
    Reader::new(genesis.clone(), &directory.load_addresses()?, &directory.load_token()?)
}

fn open_node(directory: &ClusterDirectory, genesis: &Arc<Genesis>, name: &str) -> Result<NamedAccess> {
    let node = genesis.find_node(name).with_context(|| format!("the genesis has no node named {name:?}"))?;
    let path = directory.get_data_directory(name)?;
    if path.exists() {
        return open_archive(&path, genesis);
    }
    Ok((
        name.into(),
        Box::new(ClusterAccess::new(create_reader(directory, genesis)?.with_pinned_node(node))?),
    ))
}

fn open_cluster(directory: &ClusterDirectory, genesis: &Arc<Genesis>) -> Result<NamedAccess> {
    let access = ClusterAccess::new(create_reader(directory, genesis)?)?;
    if access.has_ready_node()? {
        return Ok(("cluster".into(), Box::new(access)));
    }
    let path = find_longest_log(directory, genesis)?;
    tracing::warn!("no node is ready; reading {}, the longest log on this machine", path.display());
    open_archive(&path, genesis)
}

/// Fails if any local log is damaged, because that one may be the longest.
fn find_longest_log(directory: &ClusterDirectory, genesis: &Arc<Genesis>) -> Result<PathBuf> {
    let mut candidates = Vec::new();
    for node in &genesis.nodes {
        let path = directory.get_data_directory(&node.name)?;
        if path.read_dir().is_ok_and(|mut entries| entries.next().is_some()) {
            let access = ArchiveAccess::open(&path, genesis.clone())
                .with_context(|| format!("cannot read {}; --node selects another node", node.name))?;
            candidates.push((access.is_complete(), access.get_final_height(), path));
        }
    }
    // Of equal logs, `max_by_key` returns the last, which is the first in the genesis after reversal.
    let best = candidates.into_iter().rev().max_by_key(|(is_complete, height, _)| (*is_complete, *height));
    best.map(|(.., path)| path).context("no node is ready, and this machine holds no data directory")
}
