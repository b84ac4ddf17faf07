//! The file of `--resume`, and the state beside it from which a replay continues.

use std::fs::File;
use std::io::{BufReader, ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use attestlog_api::json::Hex;
use attestlog_config::files::{AtomicFile, PathLock};
use attestlog_ledger::Ledger;
use attestlog_types::state::{StateChunk, StateManifest};
use attestlog_types::{Hash, Header};
use borsh::BorshDeserialize;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::Depth;

/// Chunks that are encoded at once.
const CHUNK_BATCH_LENGTH: usize = 32;

#[derive(Serialize, Deserialize)]
struct Document {
    cluster_id: Hash,
    /// With `chain_head`, it repeats the first of `headers` for people.
    height: u64,
    chain_head: Hash,
    /// By `Depth`, the last header up to which an audit at least that deep has passed.
    headers: [Hex; 3],
}

pub struct ResumeFile {
    path: PathBuf,
    headers: [Header; 3],
    _lock: PathLock,
}

impl ResumeFile {
    /// Waits for another audit with this file. A missing file starts at `first_header`.
    pub fn open(
        path: &Path,
        cluster_id: Hash,
        first_header: impl FnOnce() -> Result<Header>,
    ) -> Result<Self> {
        let _lock = PathLock::acquire(path)?;
        let headers = match std::fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => [first_header()?; 3],
            result => (result.map_err(Into::into).and_then(|bytes| parse_headers(&bytes, cluster_id)))
                .with_context(|| format!("cannot resume the audit from {}", path.display()))?,
        };
        Ok(Self { path: path.into(), headers, _lock })
    }

    pub fn get_header(&self, depth: Depth) -> Header {
        self.headers[depth as usize]
    }

    /// Records that the log has passed an audit of `depth` up to `header`.
    pub fn record_header(&mut self, depth: Depth, header: &Header) -> Result<()> {
        let recorded_headers = self.headers[..=depth as usize].iter_mut();
        recorded_headers.filter(|it| it.height < header.height).for_each(|it| *it = *header);
        let Header { cluster_id, height, .. } = self.headers[0];
        let (chain_head, headers) =
            (self.headers[0].compute_hash(), self.headers.map(|it| Hex::encode_value(&it)));
        let mut file = AtomicFile::create(&self.path)?;
        writeln!(
            file,
            "{}",
            serde_json::to_string_pretty(&Document { cluster_id, height, chain_head, headers })?
        )?;
        file.commit()
    }

    pub fn get_state_path(&self) -> PathBuf {
        self.path.with_added_extension("state")
    }
}

fn parse_headers(bytes: &[u8], cluster_id: Hash) -> Result<[Header; 3]> {
    let document: Document =
        serde_json::from_slice(bytes).context("`attestlog audit --resume` did not write it")?;
    ensure!(
        document.cluster_id == cluster_id,
        "it is of cluster {}, expected {cluster_id}",
        document.cluster_id
    );
    let [chain, replay, every_root] = document.headers.map(|Hex(bytes)| borsh::from_slice::<Header>(&bytes));
    let headers = [chain?, replay?, every_root?];
    ensure!(
        (headers[0].height, headers[0].compute_hash()) == (document.height, document.chain_head),
        "its height and chain_head do not match its headers"
    );
    Ok(headers)
}

/// Writes the header, the manifest, and then each chunk in the manifest's order.
pub fn save_state(path: &Path, ledger: &Ledger) -> Result<()> {
    let (header, mut file) = (ledger.get_tip(), AtomicFile::create_private(path)?);
    let manifest = ledger.read_manifest(header.height)?;
    borsh::to_writer(&mut file, &(header, &manifest))?;
    for indexes in manifest.list_chunk_indexes().chunks(CHUNK_BATCH_LENGTH) {
        let chunks = indexes.par_iter().map(|index| Ok(ledger.read_chunk(header.height, *index)?.encode()));
        chunks
            .collect::<Result<Vec<_>>>()?
            .iter()
            .try_for_each(|bytes| borsh::to_writer(&mut file, &bytes[..]))?;
    }
    file.commit()
}

/// Nothing in it is verified yet.
pub struct SavedState {
    pub header: Header,
    pub manifest: StateManifest,
    input: BufReader<File>,
}

impl SavedState {
    pub fn open(path: &Path) -> Result<Self> {
        let mut input = BufReader::new(File::open(path)?);
        let (header, manifest) = <(Header, StateManifest)>::deserialize_reader(&mut input)?;
        ensure!(manifest.matches_header(&header), "its manifest does not match its header");
        Ok(Self { header, manifest, input })
    }

    /// Returns the next `count` chunks.
    pub fn read_chunks(&mut self, count: usize) -> Result<Vec<StateChunk>> {
        let encodings = (0..count).map(|_| Vec::<u8>::deserialize_reader(&mut self.input));
        encodings
            .collect::<Result<Vec<_>, _>>()?
            .par_iter()
            .map(|bytes| Ok(StateChunk::decode(bytes)?))
            .collect()
    }
}
