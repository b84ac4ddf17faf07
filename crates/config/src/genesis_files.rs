//! `genesis.json` and, beside it, `genesis-accounts.bin`.
//!
//! The accounts file is `MAGIC`, a `u16` format version, and then each `StateChunk` in order as a
//! `u32` length and its encoding. Integers are little-endian. The genesis state root covers the
//! contents, so the file needs no checksum.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use attestlog_types::state::{
    CHUNK_ACCOUNTS, StateChunk, StateManifest, compute_chunk_root, generate_accounts,
};
use attestlog_types::{Account, Genesis, Hash, Signer};

use crate::files;

const MAGIC: [u8; 14] = *b"attestlog-acct";
const FILE_VERSION: u16 = 1;

/// The accounts at height 0, in slot order. It ends after its first error.
pub type GenesisAccounts = Box<dyn Iterator<Item = Result<Account>> + Send>;

pub fn load_genesis_file(genesis_path: &Path) -> Result<Arc<Genesis>> {
    let genesis = Genesis::from_json(&files::read_text(genesis_path)?);
    Ok(Arc::new(genesis.with_context(|| format!("cannot load {}", genesis_path.display()))?))
}

/// Streams the accounts of `genesis`, whose file is at `genesis_path`. If they do not match its
/// state root, an error takes the place of the last chunk.
pub fn read_genesis_accounts(genesis_path: &Path, genesis: &Genesis) -> Result<GenesisAccounts> {
    if genesis.generated_accounts {
        return Ok(Box::new(generate_accounts(genesis.account_count).map(Ok)));
    }
    let path = get_accounts_path(genesis_path);
    let input = open_accounts_file(&path).with_context(|| describe_read_error(&path))?;
    let manifest = StateManifest {
        account_count: genesis.account_count,
        chunk_roots: Vec::new(),
        signers: genesis.signers.clone(),
    };
    let (state_root, accounts) = (genesis.state_root, Vec::new().into_iter());
    Ok(Box::new(AccountsReader { path, input: Some(input), manifest, state_root, accounts }))
}

/// Writes `accounts` beside `genesis_path` and returns the manifest of the initial state.
pub fn write_genesis_accounts(
    genesis_path: &Path,
    accounts: impl Iterator<Item = Result<Account>>,
    signers: Vec<Signer>,
) -> Result<StateManifest> {
    let mut file = files::AtomicFile::create_private(&get_accounts_path(genesis_path))?;
    file.append(&MAGIC)?;
    file.append(&FILE_VERSION.to_le_bytes())?;
    let manifest = visit_chunks(accounts, signers, |chunk| {
        let bytes = chunk.encode();
        file.append(&u32::try_from(bytes.len())?.to_le_bytes())?;
        file.append(&bytes)
    })?;
    file.commit()?;
    Ok(manifest)
}

/// Returns the manifest of an initial state with the wallets 1 to `account_count`.
pub fn compute_generated_manifest(account_count: u64, signers: Vec<Signer>) -> Result<StateManifest> {
    visit_chunks(generate_accounts(account_count).map(Ok), signers, |_| Ok(()))
}

fn visit_chunks(
    mut accounts: impl Iterator<Item = Result<Account>>,
    signers: Vec<Signer>,
    mut visit: impl FnMut(&StateChunk) -> Result<()>,
) -> Result<StateManifest> {
    let mut manifest = StateManifest { account_count: 0, chunk_roots: Vec::new(), signers };
    loop {
        let accounts: Vec<Account> = accounts.by_ref().take(CHUNK_ACCOUNTS).collect::<Result<_>>()?;
        if accounts.is_empty() {
            return Ok(manifest);
        }
        let chunk = StateChunk { index: manifest.chunk_roots.len().try_into()?, accounts };
        manifest.account_count += chunk.accounts.len() as u64;
        manifest.chunk_roots.push(compute_chunk_root(&chunk.accounts));
        visit(&chunk)?;
    }
}

fn get_accounts_path(genesis_path: &Path) -> PathBuf {
    genesis_path.with_file_name("genesis-accounts.bin")
}

fn describe_read_error(path: &Path) -> String {
    format!("cannot read the genesis accounts from {}", path.display())
}

fn open_accounts_file(path: &Path) -> Result<BufReader<File>> {
    let mut input = BufReader::new(File::open(path)?);
    ensure!(read_array(&mut input)? == MAGIC, "the file is not a genesis accounts file");
    let version = u16::from_le_bytes(read_array(&mut input)?);
    ensure!(version == FILE_VERSION, "the format version is {version}, expected {FILE_VERSION}");
    Ok(input)
}

fn read_array<const N: usize>(input: &mut impl Read) -> Result<[u8; N]> {
    let mut bytes = [0; N];
    input.read_exact(&mut bytes).context("the file is truncated")?;
    Ok(bytes)
}

struct AccountsReader {
    path: PathBuf,
    /// `None` after the last chunk or an error.
    input: Option<BufReader<File>>,
    /// Holds the roots of the chunks read so far.
    manifest: StateManifest,
    state_root: Hash,
    accounts: std::vec::IntoIter<Account>,
}

impl AccountsReader {
    fn read_chunk(&mut self, mut input: BufReader<File>) -> Result<()> {
        let index = u32::try_from(self.manifest.chunk_roots.len())?;
        let length = u32::from_le_bytes(read_array(&mut input)?) as usize;
        ensure!(length <= StateChunk::MAX_ENCODED_BYTES, "chunk {index} has the impossible length {length}");
        let mut bytes = vec![0; length];
        input.read_exact(&mut bytes).context("the file is truncated")?;
        let chunk = StateChunk::decode(&bytes)?;

        let mismatch = "the accounts do not match the state_root in the genesis";
        ensure!(
            chunk.index == index && chunk.accounts.len() == self.manifest.get_chunk_length(index),
            mismatch
        );
        self.manifest.chunk_roots.push(compute_chunk_root(&chunk.accounts));
        if self.manifest.get_chunk_length(index + 1) > 0 {
            self.input = Some(input);
        } else {
            ensure!(
                input.fill_buf()?.is_empty() && self.manifest.matches_state_root(&self.state_root),
                mismatch
            );
        }
        self.accounts = chunk.accounts.into_iter();
        Ok(())
    }
}

impl Iterator for AccountsReader {
    type Item = Result<Account>;

    fn next(&mut self) -> Option<Self::Item> {
        if self.accounts.len() == 0 {
            let input = self.input.take()?;
            if let Err(error) = self.read_chunk(input) {
                return Some(Err(error.context(describe_read_error(&self.path))));
            }
        }
        self.accounts.next().map(Ok)
    }
}
