//! Blocks: a header, a body, the effects, and one result for each operation.

use std::ops::Range;
use std::sync::OnceLock;

use bytes::Bytes;
use zerocopy::IntoBytes;

use crate::body_codec::MAX_EXPIRY_RUN_BYTES;
use crate::encoded_block::{decode_effects, encode_effects, split_results};
use crate::entry::{EntryRef, skip_effects};
use crate::entry_tree::SubtreeRoots;
use crate::operation::check_signer_keys;
use crate::wire::LoggedEntry;
use crate::{
    BlockBody, DecodeError, Domain, Effect, Entry, EntryTree, FORMAT_1, FORMAT_2, Hash, Header,
    HeaderOptions, IndexedEffect, Operation, ResultCode,
};

pub const MAX_BLOCK_ENTRIES: usize = 65_536;
/// They count towards `MAX_BLOCK_ENTRIES`.
pub const MAX_BLOCK_EXPIRIES: usize = 32_768;
/// The limit on a body's envelopes.
pub const MAX_BLOCK_BODY_BYTES: usize = 4 << 20;
/// An expiry is longer than an effect, and has none.
pub const MAX_BLOCK_BYTES: usize = Header::MAX_ENCODED_BYTES
    + MAX_EXPIRY_RUN_BYTES
    + MAX_BLOCK_BODY_BYTES
    + (MAX_BLOCK_ENTRIES - MAX_BLOCK_EXPIRIES) * Effect::MAX_INDEXED_BYTES
    + MAX_BLOCK_ENTRIES;

fn name_height(header: &Header, error: DecodeError) -> DecodeError {
    DecodeError::new(format!("block at height {}: {error}", header.height))
}

/// Returns whether a block of format 1 can have these contents.
fn fit_format_1(body: &BlockBody, results: &[ResultCode], effects: &[IndexedEffect]) -> bool {
    effects.is_empty()
        && results.iter().all(|result| result.fits_format_1())
        && body.get_operations().iter().all(Operation::fits_format_1)
}

/// A block whose body and results match its header. Its signatures, keys and execution may not have been checked.
#[derive(Clone)]
pub struct Block {
    bytes: Bytes,
    header: Header,
    hash: Hash,
    body: BlockBody,
    results: Vec<ResultCode>,
    effects: Vec<IndexedEffect>,
    entry_tree: OnceLock<EntryTree>,
    pub(crate) subtree_roots: SubtreeRoots,
}

/// The part of a new block that does not depend on the state, so it can be hashed while the state tree is.
pub struct BlockContents {
    /// The encoding of the block, with zeros for the longest header.
    bytes: Vec<u8>,
    body: BlockBody,
    body_hash: Hash,
    results: Vec<ResultCode>,
    effects: Vec<IndexedEffect>,
    entry_tree: EntryTree,
}

impl BlockContents {
    pub fn new(body: BlockBody, results: Vec<ResultCode>) -> Self {
        Self::with_effects(body, results, Vec::new())
    }

    pub fn with_effects(body: BlockBody, results: Vec<ResultCode>, effects: Vec<IndexedEffect>) -> Self {
        assert_eq!(results.len(), body.get_operations().len(), "one result for each operation");
        let parts =
            [&[0; Header::MAX_ENCODED_BYTES][..], &body.bytes, &encode_effects(&effects), results.as_bytes()];
        Self {
            bytes: parts.concat(),
            body_hash: Domain::BODY.hash_bytes(&body.bytes),
            entry_tree: EntryTree::build(body.iter_entries(&results, &effects, 0..results.len())),
            body,
            results,
            effects,
        }
    }

    /// Returns the child of `parent` with these contents.
    pub fn into_block(self, parent: &Header, timestamp_us: u64, delta_hash: Hash, state_root: Hash) -> Block {
        self.into_block_with_options(parent, timestamp_us, delta_hash, state_root, HeaderOptions::default())
    }

    pub fn into_block_with_options(
        self,
        parent: &Header,
        timestamp_us: u64,
        delta_hash: Hash,
        state_root: Hash,
        options: HeaderOptions,
    ) -> Block {
        let Self { mut bytes, mut body, body_hash, results, effects, entry_tree } = self;
        let header = Header {
            version: FORMAT_2,
            epoch: parent.get_child_epoch(),
            height: parent.height + 1,
            parent_hash: parent.compute_hash(),
            timestamp_us,
            first_position: parent.get_end_position(),
            entry_count: results.len() as u32,
            body_hash,
            entries_root: entry_tree.get_root(),
            delta_hash,
            state_root,
            ..parent.with_options(options)
        };
        let start = Header::MAX_ENCODED_BYTES - header.get_encoded_length();
        bytes[start..Header::MAX_ENCODED_BYTES].copy_from_slice(&header.encode());
        let bytes = Bytes::from(bytes);
        body.bytes = bytes.slice(Header::MAX_ENCODED_BYTES..Header::MAX_ENCODED_BYTES + body.bytes.len());
        let (bytes, hash) = (bytes.slice(start..), header.compute_hash());
        let subtree_roots = entry_tree.get_subtree_roots();
        Block { bytes, header, hash, body, results, effects, entry_tree: entry_tree.into(), subtree_roots }
    }
}

impl Block {
    /// Builds the child of `parent` from the outputs of executing `body`, which has no effects.
    pub fn assemble(
        parent: &Header,
        timestamp_us: u64,
        body: BlockBody,
        results: Vec<ResultCode>,
        delta_hash: Hash,
        state_root: Hash,
    ) -> Self {
        BlockContents::new(body, results).into_block(parent, timestamp_us, delta_hash, state_root)
    }

    /// Decodes `header || body || effects || results`, and checks `body_hash` and `entries_root`.
    pub fn decode(bytes: Bytes) -> Result<Self, DecodeError> {
        let block = Self::decode_without_key_checks(bytes)?;
        check_signer_keys(block.body.get_operations()).map_err(|error| name_height(&block.header, error))?;
        Ok(block)
    }

    /// Leaves `check_signer_keys` to the verification of the block's signatures. So does the borsh decoding.
    fn decode_without_key_checks(bytes: Bytes) -> Result<Self, DecodeError> {
        let header = Header::decode(&mut &bytes[..])?;
        Self::decode_contents(header, bytes).map_err(|error| name_height(&header, error))
    }

    fn decode_contents(header: Header, bytes: Bytes) -> Result<Self, DecodeError> {
        if !header.has_known_format() {
            return Err(DecodeError::new(format!(
                "format version is {}, expected {FORMAT_2}, or {FORMAT_1} without optional fields",
                header.version
            )));
        }
        let entry_count = header.entry_count as usize;
        let (contents, results) = split_results(&header, &bytes)?;
        let (body, results) =
            (BlockBody::decode_prefix(&bytes.slice_ref(contents), entry_count)?, results.to_vec());
        let effects = decode_effects(&contents[body.bytes.len()..], body.get_expiries().len()..entry_count)?;
        if header.version == FORMAT_1 && !fit_format_1(&body, &results, &effects) {
            return Err(DecodeError::new("a block of format 1 holds a kind, field or result of format 2"));
        }
        if Domain::BODY.hash_bytes(&body.bytes) != header.body_hash {
            return Err(DecodeError::new("the body does not match body_hash"));
        }
        let subtree_roots = SubtreeRoots::compute(body.iter_entries(&results, &effects, 0..entry_count));
        if subtree_roots.compute_root() != header.entries_root {
            return Err(DecodeError::new("the operations and results do not match entries_root"));
        }
        Ok(Self {
            bytes,
            header,
            hash: header.compute_hash(),
            body,
            results,
            effects,
            entry_tree: OnceLock::new(),
            subtree_roots,
        })
    }

    /// Returns the block that release 0.1.0 would have built, or an error if format 1 cannot hold the contents.
    /// Builders never call this.
    pub fn convert_to_format_1(&self) -> Result<Self, DecodeError> {
        let mut bytes = self.bytes.to_vec();
        bytes[0] = FORMAT_1 as u8;
        Self::decode(bytes.into())
    }

    pub fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }

    #[inline]
    pub fn get_header(&self) -> &Header {
        &self.header
    }

    #[inline]
    pub fn get_hash(&self) -> Hash {
        self.hash
    }

    #[inline]
    pub fn get_height(&self) -> u64 {
        self.header.height
    }

    /// Returns the sum of `Envelope::get_weight`, without the attachments.
    pub fn get_weight(&self) -> usize {
        crate::ENVELOPE_WEIGHT * self.get_body().get_envelopes().len() + self.get_results().len()
    }

    #[inline]
    pub fn get_body(&self) -> &BlockBody {
        &self.body
    }

    #[inline]
    pub fn get_results(&self) -> &[ResultCode] {
        &self.results
    }

    #[inline]
    pub fn get_effects(&self) -> &[IndexedEffect] {
        &self.effects
    }

    /// Returns the effects of the entries at the indexes `range`.
    pub fn get_effect_range(&self, range: Range<usize>) -> &[IndexedEffect] {
        let effects = skip_effects(&self.effects, range.start);
        &effects[..effects.len() - skip_effects(effects, range.end).len()]
    }

    pub fn iter_entries(&self) -> impl Iterator<Item = Entry> + '_ {
        self.iter_entry_range(0..self.results.len())
    }

    /// Returns the entries with their positions, height and timestamp.
    pub fn iter_logged_entries(&self) -> impl Iterator<Item = LoggedEntry> + '_ {
        let Header { height, timestamp_us, first_position, .. } = self.header;
        (first_position..).zip(self.iter_entries()).map(move |(position, entry)| LoggedEntry {
            position,
            height,
            timestamp_us,
            entry,
        })
    }

    /// `position` lies in the block.
    pub fn get_logged_entry(&self, position: u64) -> LoggedEntry {
        let Header { height, timestamp_us, first_position, .. } = self.header;
        let index = (position - first_position) as usize;
        let entry = self.iter_entry_range(index..index + 1).next().expect("the block holds the position");
        LoggedEntry { position, height, timestamp_us, entry }
    }

    /// Visits the block's part of `positions`, which begin in it. Returns the block's end position.
    pub fn visit_entries(&self, positions: Range<u64>, visit: &mut dyn FnMut(u64, &Entry)) -> u64 {
        let first_index = (positions.start - self.header.first_position) as usize;
        let entries = self.iter_entry_range(first_index..self.results.len());
        positions.zip(entries).for_each(|(position, entry)| visit(position, &entry));
        self.header.get_end_position()
    }

    /// `range` holds indexes within the block, not log positions.
    pub fn iter_entry_range(&self, range: Range<usize>) -> impl Iterator<Item = Entry> + '_ {
        self.body.iter_entries(&self.results, &self.effects, range).map(EntryRef::to_entry)
    }

    /// Builds the tree on first use.
    pub fn get_entry_tree(&self) -> &EntryTree {
        self.entry_tree.get_or_init(|| {
            EntryTree::build(self.body.iter_entries(&self.results, &self.effects, 0..self.results.len()))
        })
    }
}

impl PartialEq for Block {
    fn eq(&self, other: &Self) -> bool {
        self.hash == other.hash
    }
}

impl Eq for Block {}

impl std::fmt::Debug for Block {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "Block(height {}, {} entries, {})",
            self.header.height,
            self.results.len(),
            self.hash
        )
    }
}

crate::codec::impl_borsh_as_bytes!(Block, MAX_BLOCK_BYTES);
