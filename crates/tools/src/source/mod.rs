//! Where the tools read the log from. Nothing that a source returns is trusted until it is verified.

mod arguments;
mod cluster;
mod http;
mod local;
mod location;
mod objects;
mod segments;
mod stored;

use std::ops::{Deref, Range, RangeInclusive};
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, ensure};
use attestlog_config::{GenesisAccounts, read_genesis_accounts};
use attestlog_types::chunk::ChunkId;
use attestlog_types::epoch::EpochChain;
use attestlog_types::history::{HistoryPage, HistoryQuery, PastBalance};
use attestlog_types::state::{StateChunk, StateManifest};
use attestlog_types::stored_proof::StoredProof;
use attestlog_types::tables::TableId;
use attestlog_types::wire::BlockSelector;
use attestlog_types::{
    Certificate, Currency, CurrencySource, FinalityProof, Genesis, Header, RangeReceipt, TransferId,
};
use bytes::Bytes;
use rayon::prelude::*;

pub use arguments::{SourceArguments, open_location};
pub use local::LocalLogs;
pub use location::{LocationArgument, LogFormat, connect_store};

use crate::chain::{BlockBatch, InvalidLog};

/// How many bytes of blocks one request over the network asks for.
const REQUEST_BYTES: u32 = 4 << 20;
const REPLACED_CAUSE: &str = "its blocks differ from the verifiers', because it has missed a recovery";

/// Consecutive encoded blocks, and the certificates that the source holds for them.
#[derive(Default)]
pub struct EncodedBatch {
    pub blocks: Vec<Bytes>,
    pub certificates: Vec<Certificate>,
}

impl EncodedBatch {
    /// Builds a batch from a node's reply, which may go past `last_height`. `finality` proves the last block.
    fn from_reply(
        mut blocks: Vec<Bytes>,
        finality: FinalityProof,
        parent: &Header,
        last_height: u64,
    ) -> Self {
        blocks.truncate(usize::try_from(last_height - parent.height).unwrap_or(usize::MAX));
        let end_height = parent.height + blocks.len() as u64;
        let certificate = finality.certificate.filter(|certificate| certificate.vote.height <= end_height);
        Self { blocks, certificates: certificate.into_iter().collect() }
    }
}

/// A state whose chunks a source can serve.
pub struct OfferedState<'a> {
    pub finality: FinalityProof,
    pub manifest: StateManifest,
    /// 1 keeps the load on a node low.
    pub concurrent_chunk_count: usize,
    pub read_chunk: Box<dyn Fn(u32) -> Result<StateChunk> + Sync + 'a>,
}

/// Access to a log. It need verify nothing.
pub trait LogAccess: Send + Sync {
    /// `BlockSelector::Latest` covers every earlier receipt, unless the user has chosen a height or an archive.
    fn read_finality(&self, selector: BlockSelector) -> Result<FinalityProof>;

    /// Lets the source serve past blocks while no quorum confirms its incarnation.
    fn make_first_round_optional(&mut self) {}

    /// Returns whether the source is a copy on disk whose last block a recovery in `epochs` has replaced.
    fn is_head_replaced(&self, _epochs: &EpochChain) -> bool {
        false
    }

    /// Returns whether the source is a copy on disk that does not hold the final block at `height`.
    fn lacks_block(&self, _height: u64) -> bool {
        false
    }

    /// Returns at least one block after `parent` and none above `last_height`, in bounded memory.
    fn read_batch(&self, parent: &Header, last_height: u64) -> Result<EncodedBatch>;

    /// Like `read_batch`, from a source that verifies each block and certificate as it decodes them. Others return `None`.
    fn read_decoded_batch(&self, _parent: &Header, _last_height: u64) -> Result<Option<BlockBatch>> {
        Ok(None)
    }

    /// Returns the outcome of `id`, with a verified Merkle proof, if an index finds it. `None` proves nothing.
    fn find_receipt(&self, _id: &TransferId) -> Result<Option<RangeReceipt>> {
        Ok(None)
    }

    /// Adds the epochs and recoveries that the source has shown so far.
    fn update_epochs(&self, epochs: &mut EpochChain) -> Result<()>;

    /// Returns the header at `height` linked to its epoch's boundary, or `None` if the source is trusted not to hold
    /// a second history of retired keys.
    fn read_boundary_link(&self, _epochs: &EpochChain, _height: u64) -> Result<Option<FinalityProof>> {
        Ok(None)
    }

    /// Returns a proof of the header at `height` that rests on no retired key: a renewal if the source can collect
    /// one, and otherwise a link to the epoch's boundary.
    fn renew_finality(&self, epochs: &EpochChain, height: u64) -> Result<StoredProof<FinalityProof>> {
        let link = self.read_boundary_link(epochs, height)?;
        link.map(StoredProof::without_renewal)
            .with_context(|| format!("the source has no link from height {height}"))
    }

    /// Returns a recent state, or `None` if the source serves no state.
    fn open_state(&self) -> Result<Option<OfferedState<'_>>> {
        Ok(None)
    }

    /// Like `open_state`, and returns the nearest to `target` of several.
    fn open_state_near(&self, _target: &Header) -> Result<Option<OfferedState<'_>>> {
        self.open_state()
    }

    /// Returns the latest stored state up to `max_height`, or `None` if the source has none.
    fn open_snapshot(&self, _max_height: u64) -> Result<Option<OfferedState<'_>>> {
        Ok(None)
    }

    /// Returns the ascending heights of the stored states within `heights`, which divide the log into days.
    fn list_snapshot_heights(&self, _heights: Range<u64>) -> Result<Vec<u64>> {
        Ok(Vec::new())
    }

    /// Resolves `sources`, which are of verified blocks, with a proof of each account. Returns `None` if the
    /// source serves no such proofs. Fails with `ReadError::Unconfirmed` if too few verifiers confirm an absence.
    fn read_currencies(&self, _sources: &[CurrencySource]) -> Result<Option<Vec<Option<Currency>>>> {
        Ok(None)
    }

    /// Returns a page on which a blocking set of verifiers agrees, or `None` if the source has no such page.
    fn read_agreed_page(&self, _query: HistoryQuery) -> Option<HistoryPage> {
        None
    }

    /// Like `read_agreed_page`, for the balance at the last block up to `time_us`.
    fn read_agreed_balance(&self, _account: u64, _time_us: u64) -> Option<PastBalance> {
        None
    }

    /// Checks the stored bytes of `heights` that no hash or signature covers, such as indexes. Skips the rest once
    /// `is_cancelled` is set.
    fn verify_checksums(&self, _heights: RangeInclusive<u64>, _is_cancelled: &AtomicBool) -> Result<()> {
        Ok(())
    }
}

/// A log together with the genesis that it must descend from.
pub struct Source {
    /// A node name, a URL or a path.
    pub name: String,
    pub genesis: Arc<Genesis>,
    pub genesis_path: PathBuf,
    /// The epochs verified so far.
    pub epochs: Mutex<EpochChain>,
    pub access: Box<dyn LogAccess>,
    /// The lowest head that `read_head` accepts.
    pub min_height: u64,
    /// Any other source may still grow, so ending below `min_height` does not make it invalid.
    pub is_archive: bool,
    /// A known recovery has replaced the last blocks of this copy, which `epochs` disregards.
    pub is_replaced: bool,
}

impl Deref for Source {
    type Target = dyn LogAccess;

    fn deref(&self) -> &Self::Target {
        &*self.access
    }
}

impl Source {
    /// Returns the accounts at height 0, which are checked against the genesis state root.
    pub fn read_genesis_accounts(&self) -> Result<GenesisAccounts> {
        read_genesis_accounts(&self.genesis_path, &self.genesis)
    }

    /// Returns the source's latest header, which is proven final.
    pub fn read_head(&self) -> Result<Header> {
        let head = self.verify_finality(&self.read_finality(BlockSelector::Latest)?)?;
        ensure!(
            self.is_archive || head.height >= self.min_height,
            "{} lacks height {}, and so ends below --min-height {}: it is behind, or its log was cut short",
            self.name,
            head.height + 1,
            self.min_height
        );
        let problem = format!("the log ends below --min-height {}", self.min_height);
        ensure!(head.height >= self.min_height, InvalidLog::new(head.height + 1, problem));
        Ok(head)
    }

    /// Returns the header at `height`, which is proven final.
    pub fn read_header(&self, height: u64) -> Result<Header> {
        if height == 0 {
            return Ok(*self.genesis.get_header());
        }
        let header = self.verify_finality(&self.read_finality(BlockSelector::Height(height))?)?;
        if header.height != height {
            let problem = format!("{} returned the header of height {}", self.name, header.height);
            return Err(InvalidLog::new(height, problem).into());
        }
        Ok(header)
    }

    /// Passes each verified chunk of the accounts of `offer` to `consume` in order, and returns the state's header.
    pub fn read_state(
        &self,
        offer: &OfferedState,
        mut consume: impl FnMut(StateChunk) -> Result<()>,
    ) -> Result<Header> {
        let header = self.verify_finality(&offer.finality)?;
        ensure!(
            offer.manifest.matches_state_root(&header.state_root),
            self.describe_mismatch(offer, "the state manifest")
        );
        self.read_table(offer, TableId::Accounts, |_, chunk| consume(chunk)).map(|()| header)
    }

    /// Passes each chunk of `table` to `consume` with its number. It checks them against the manifest, which only
    /// `read_state` verifies.
    pub fn read_table(
        &self,
        offer: &OfferedState,
        table: TableId,
        mut consume: impl FnMut(u32, StateChunk) -> Result<()>,
    ) -> Result<()> {
        let read_chunk = |number: &usize| {
            let index = ChunkId::Table(table, *number).get_index();
            let chunk = (offer.read_chunk)(index)?;
            ensure!(
                chunk.index == index && offer.manifest.matches_chunk(&chunk),
                self.describe_mismatch(offer, &format!("state chunk {index}"))
            );
            Ok((*number as u32, chunk))
        };
        for numbers in
            Vec::from_iter(0..offer.manifest.get_table(table).1.len()).chunks(offer.concurrent_chunk_count)
        {
            let chunks = numbers.par_iter().map(read_chunk).collect::<Result<Vec<_>>>()?;
            chunks.into_iter().try_for_each(|(number, chunk)| consume(number, chunk))?;
        }
        Ok(())
    }

    fn describe_mismatch(&self, offer: &OfferedState, part: &str) -> String {
        format!(
            "{part} from {} does not match the state root of height {}",
            self.name, offer.finality.header.height
        )
    }

    pub fn verify_finality(&self, proof: &FinalityProof) -> Result<Header> {
        // The certificate's height is the better guess when a header is the damaged part.
        let height = proof.certificate.as_ref().map_or(0, |certificate| certificate.vote.height);
        let epochs = self.fetch_epochs()?;
        let describe_error = || format!("{} has no valid proof of finality", self.name);
        let create_error = |error| InvalidLog::new(height, error);
        epochs.verify_linked_finality(proof).map_err(create_error).with_context(describe_error)?;
        let certified = proof.get_certified_header();
        if let Err(error) = epochs.check_certifying_keys(certified)
            && let Some(link) = self.read_boundary_link(&epochs, certified.height).context(error.clone())?
        {
            let verdict =
                if link.header == *certified { epochs.verify_anchored_finality(&link) } else { Err(error) };
            verdict.map_err(create_error).with_context(describe_error)?;
        }
        Ok(proof.header)
    }

    pub fn get_epochs(&self) -> EpochChain {
        self.epochs.lock().expect("a panic aborts the process").clone()
    }

    pub fn check_not_replaced(&self) -> Result<()> {
        ensure!(!self.is_replaced, "{}: {REPLACED_CAUSE}", self.name);
        Ok(())
    }

    /// Returns all epochs that the source knows, which reach the checkpoint.
    pub fn fetch_latest_epochs(&self) -> Result<EpochChain> {
        self.check_not_replaced()?;
        self.read_finality(BlockSelector::Latest)?;
        let epochs = self.fetch_epochs()?;
        Ok(epochs.check_checkpoint_reached().map(|()| epochs)?)
    }

    /// Returns the known epochs, extended by the source's.
    pub fn fetch_epochs(&self) -> Result<EpochChain> {
        let mut epochs = self.epochs.lock().expect("a panic aborts the process");
        self.update_epochs(&mut epochs)?;
        Ok(epochs.clone())
    }
}
