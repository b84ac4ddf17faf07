//! `genesis.json` and, beside it, `genesis-accounts.bin`.
//!
//! The accounts file is `MAGIC`, a `u16` format version, and then each `StateChunk` in order as a
//! `u32` length and its encoding. From version 2 on, a `u32` length and `encode_cells` of the accounts' terms follow each
//! chunk. Integers are little-endian. The genesis state root covers the contents, so the file needs no checksum.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use attestlog_types::chunk::{decode_cells, encode_cells};
use attestlog_types::manifest_builder::ManifestBuilder;
use attestlog_types::state::{CHUNK_ACCOUNTS, StateChunk, StateManifest, generate_accounts};
use attestlog_types::tables::Cell;
use attestlog_types::{AccountState, Genesis, Hash, Signer};

use crate::files;

const MAGIC: [u8; 14] = *b"attestlog-acct";
const FILE_VERSION: u16 = 2;

/// The accounts at height 0, in slot order. It ends after its first error.
pub type GenesisAccounts = Box<dyn Iterator<Item = Result<AccountState>> + Send>;

pub fn load_genesis_file(genesis_path: &Path) -> Result<Arc<Genesis>> {
    let genesis = Genesis::from_json(&files::read_text(genesis_path)?);
    Ok(Arc::new(genesis.with_context(|| format!("cannot load {}", genesis_path.display()))?))
}

/// Streams the accounts of `genesis`, whose file is at `genesis_path`. If they do not match its
/// state root, an error takes the place of the last chunk.
pub fn read_genesis_accounts(genesis_path: &Path, genesis: &Genesis) -> Result<GenesisAccounts> {
    if genesis.generated_accounts {
        return Ok(Box::new(generate_accounts(genesis.account_count).map(|account| Ok(account.into()))));
    }
    let path = get_accounts_path(genesis_path);
    let (input, has_terms) = open_accounts_file(&path).with_context(|| describe_read_error(&path))?;
    Ok(Box::new(AccountsReader {
        path,
        input: Some(input),
        has_terms,
        manifest: ManifestBuilder::default(),
        account_count: genesis.account_count,
        signers: genesis.signers.clone(),
        state_root: genesis.state_root,
        accounts: Vec::new().into_iter(),
    }))
}

/// Writes `accounts` beside `genesis_path` and returns the manifest of the initial state.
pub fn write_genesis_accounts(
    genesis_path: &Path,
    accounts: impl Iterator<Item = Result<AccountState>>,
    signers: Vec<Signer>,
) -> Result<StateManifest> {
    let mut file = files::AtomicFile::create_private(&get_accounts_path(genesis_path))?;
    file.append(&MAGIC)?;
    file.append(&FILE_VERSION.to_le_bytes())?;
    let (mut accounts, mut manifest) = (accounts.peekable(), ManifestBuilder::default());
    while accounts.peek().is_some() {
        let index = (manifest.get_account_count() / CHUNK_ACCOUNTS as u64).try_into()?;
        let states: Vec<AccountState> = accounts.by_ref().take(CHUNK_ACCOUNTS).collect::<Result<_>>()?;
        states.iter().for_each(|state| manifest.add_account(state));
        let (cells, terms): (Vec<Cell>, Vec<Cell>) =
            states.iter().map(|state| (Cell::from(state.account), Cell::from(state.terms))).unzip();
        let mut terms_bytes = Vec::new();
        encode_cells(&terms, 1, &mut terms_bytes);
        for bytes in [&StateChunk { index, cells }.encode()[..], &terms_bytes] {
            file.append(&u32::try_from(bytes.len())?.to_le_bytes())?;
            file.append(bytes)?;
        }
    }
    file.commit()?;
    Ok(manifest.finish(signers))
}

/// Returns the manifest of an initial state with the wallets 1 to `account_count`.
pub fn compute_generated_manifest(account_count: u64, signers: Vec<Signer>) -> StateManifest {
    let mut manifest = ManifestBuilder::default();
    generate_accounts(account_count).for_each(|account| manifest.add_account(&account.into()));
    manifest.finish(signers)
}

fn get_accounts_path(genesis_path: &Path) -> PathBuf {
    genesis_path.with_file_name("genesis-accounts.bin")
}

fn describe_read_error(path: &Path) -> String {
    format!("cannot read the genesis accounts from {}", path.display())
}

/// Also returns whether the file has terms.
fn open_accounts_file(path: &Path) -> Result<(BufReader<File>, bool)> {
    let mut input = BufReader::new(File::open(path)?);
    ensure!(read_array(&mut input)? == MAGIC, "the file is not a genesis accounts file");
    let version = u16::from_le_bytes(read_array(&mut input)?);
    ensure!(
        (1..=FILE_VERSION).contains(&version),
        "the format version is {version}, expected 1 to {FILE_VERSION}"
    );
    Ok((input, version > 1))
}

fn read_array<const N: usize>(input: &mut impl Read) -> Result<[u8; N]> {
    let mut bytes = [0; N];
    input.read_exact(&mut bytes).context("the file is truncated")?;
    Ok(bytes)
}

fn read_section(input: &mut impl Read, chunk_index: u64) -> Result<Vec<u8>> {
    let length = u32::from_le_bytes(read_array(input)?) as usize;
    ensure!(
        length <= StateChunk::MAX_ENCODED_BYTES,
        "chunk {chunk_index} has the impossible length {length}"
    );
    let mut bytes = vec![0; length];
    input.read_exact(&mut bytes).context("the file is truncated")?;
    Ok(bytes)
}

struct AccountsReader {
    path: PathBuf,
    /// `None` after the last chunk or an error.
    input: Option<BufReader<File>>,
    has_terms: bool,
    /// Has the accounts read so far.
    manifest: ManifestBuilder,
    account_count: u64,
    signers: Vec<Signer>,
    state_root: Hash,
    accounts: std::vec::IntoIter<AccountState>,
}

impl AccountsReader {
    fn read_chunk(&mut self, mut input: BufReader<File>) -> Result<()> {
        let mismatch = "the accounts do not match the state_root in the genesis";
        let remaining_count = self.account_count - self.manifest.get_account_count();
        let index = self.manifest.get_account_count() / CHUNK_ACCOUNTS as u64;
        let chunk = StateChunk::decode(&read_section(&mut input, index)?)?;
        let accounts = chunk.get_accounts();
        ensure!(
            u64::from(chunk.index) == index
                && accounts.len() as u64 == remaining_count.min(CHUNK_ACCOUNTS as u64),
            mismatch
        );
        let terms = match self.has_terms {
            true => decode_cells(&mut &read_section(&mut input, index)?[..], accounts.len(), 1)?,
            false => vec![Cell::ZERO; accounts.len()],
        };
        let states: Vec<_> = accounts
            .iter()
            .zip(terms)
            .map(|(account, terms)| AccountState { account: *account, terms: terms.into() })
            .collect();
        states.iter().for_each(|state| self.manifest.add_account(state));
        if self.manifest.get_account_count() < self.account_count {
            self.input = Some(input);
        } else {
            let manifest = std::mem::take(&mut self.manifest).finish(self.signers.clone());
            ensure!(input.fill_buf()?.is_empty() && manifest.matches_state_root(&self.state_root), mismatch);
        }
        self.accounts = states.into_iter();
        Ok(())
    }
}

impl Iterator for AccountsReader {
    type Item = Result<AccountState>;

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
