//! Blocks: a header, the envelopes, and one result for each operation.

use std::ops::Range;
use std::sync::OnceLock;

use bytes::Bytes;
use zerocopy::IntoBytes;

use crate::encoded_block::split_contents;
use crate::entry_tree::compute_entries_root;
use crate::envelope::{compute_envelope_hash, get_signed_digest, take_envelope};
use crate::operation::check_signer_keys;
use crate::wire::LoggedEntry;
use crate::{
    DecodeError, Domain, Entry, EntryTree, Envelope, FORMAT_VERSION, Genesis, Hash, Header, Operation,
    ResultCode, Signature, SignerIndex,
};

pub const MAX_BLOCK_ENTRIES: usize = 65_536;
pub const MAX_BLOCK_BODY_BYTES: usize = 4 << 20;
pub const MAX_BLOCK_BYTES: usize = Header::ENCODED_BYTES + MAX_BLOCK_BODY_BYTES + MAX_BLOCK_ENTRIES;

/// Where one envelope lies in a body.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EnvelopeSpan {
    pub signer: SignerIndex,
    /// Indexes into the body's operations.
    pub operations: Range<usize>,
    /// Offsets into the body's bytes.
    pub bytes: Range<usize>,
}

/// The concatenated envelopes of a block.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct BlockBody {
    bytes: Bytes,
    envelopes: Vec<EnvelopeSpan>,
    operations: Vec<Operation>,
}

impl BlockBody {
    pub fn from_envelopes(envelopes: &[Envelope]) -> Result<Self, DecodeError> {
        let byte_count = envelopes.iter().map(|envelope| envelope.as_bytes().len()).sum();
        let operation_count = envelopes.iter().map(|envelope| envelope.get_operations().len()).sum();
        check_size(byte_count, operation_count)?;
        let mut bytes = Vec::with_capacity(byte_count);
        let mut operations = Vec::with_capacity(operation_count);
        let mut spans = Vec::with_capacity(envelopes.len());
        for envelope in envelopes {
            let (first_byte, first_operation) = (bytes.len(), operations.len());
            bytes.extend_from_slice(envelope.as_bytes());
            operations.extend_from_slice(envelope.get_operations());
            spans.push(EnvelopeSpan {
                signer: envelope.get_signer(),
                operations: first_operation..operations.len(),
                bytes: first_byte..bytes.len(),
            });
        }
        Ok(Self { bytes: bytes.into(), envelopes: spans, operations })
    }

    /// Decodes a body that must hold exactly `entry_count` operations, without `check_signer_keys`.
    pub fn decode(bytes: Bytes, entry_count: usize) -> Result<Self, DecodeError> {
        check_size(bytes.len(), entry_count)?;
        let mut operations = Vec::with_capacity(entry_count.min(bytes.len() / Operation::MIN_ENCODED_BYTES));
        let mut envelopes = Vec::new();
        let mut input = &bytes[..];
        while !input.is_empty() && operations.len() < entry_count {
            let (first_byte, first_operation) = (bytes.len() - input.len(), operations.len());
            let signer = take_envelope(&mut input, &mut operations)?;
            envelopes.push(EnvelopeSpan {
                signer,
                operations: first_operation..operations.len(),
                bytes: first_byte..bytes.len() - input.len(),
            });
        }
        if !input.is_empty() || operations.len() != entry_count {
            return Err(DecodeError::new(format!("the body does not hold exactly {entry_count} operations")));
        }
        Ok(Self { bytes, envelopes, operations })
    }

    pub fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }

    #[inline]
    pub fn get_envelopes(&self) -> &[EnvelopeSpan] {
        &self.envelopes
    }

    #[inline]
    pub fn get_operations(&self) -> &[Operation] {
        &self.operations
    }

    /// Equals `Envelope::compute_hash` of the envelope at `span`.
    pub fn compute_envelope_hash(&self, span: &EnvelopeSpan) -> Hash {
        compute_envelope_hash(&self.bytes[span.bytes.clone()])
    }

    /// Equals `Envelope::get_signed_digest` of the envelope at `span`.
    pub fn get_signed_digest(&self, genesis: &Genesis, span: &EnvelopeSpan) -> (Hash, Signature) {
        get_signed_digest(genesis, &self.bytes[span.bytes.clone()])
    }

    /// Pairs the operations at the indexes `range` with their signers and with `results[range]`.
    fn iter_entries<'a>(
        &'a self,
        results: &'a [ResultCode],
        range: Range<usize>,
    ) -> impl Iterator<Item = Entry> + 'a {
        let mut envelope_index = self.envelopes.partition_point(|span| span.operations.end <= range.start);
        range.map(move |index| {
            envelope_index += usize::from(self.envelopes[envelope_index].operations.end == index);
            let signer = self.envelopes[envelope_index].signer;
            Entry { operation: self.operations[index], signer, result: results[index] }
        })
    }
}

fn name_height(header: &Header, error: DecodeError) -> DecodeError {
    DecodeError::new(format!("block at height {}: {error}", header.height))
}

fn check_size(byte_count: usize, operation_count: usize) -> Result<(), DecodeError> {
    if byte_count <= MAX_BLOCK_BODY_BYTES && operation_count <= MAX_BLOCK_ENTRIES {
        return Ok(());
    }
    Err(DecodeError::new(format!(
        "a body of {byte_count} bytes and {operation_count} operations exceeds the limits of \
         {MAX_BLOCK_BODY_BYTES} and {MAX_BLOCK_ENTRIES}"
    )))
}

/// A block whose body and results match its header. Its signatures, keys and execution may not have been checked.
#[derive(Clone)]
pub struct Block {
    bytes: Bytes,
    header: Header,
    hash: Hash,
    body: BlockBody,
    results: Vec<ResultCode>,
    entry_tree: OnceLock<EntryTree>,
}

/// The part of a new block that does not depend on the state, so it can be hashed while the state tree is.
pub struct BlockContents {
    /// The encoding of the block, with zeros for the header.
    bytes: Vec<u8>,
    body: BlockBody,
    body_hash: Hash,
    results: Vec<ResultCode>,
    entry_tree: EntryTree,
}

impl BlockContents {
    pub fn new(body: BlockBody, results: Vec<ResultCode>) -> Self {
        assert_eq!(results.len(), body.operations.len(), "one result for each operation");
        Self {
            bytes: [&[0; Header::ENCODED_BYTES][..], &body.bytes, results.as_bytes()].concat(),
            body_hash: Domain::BODY.hash_bytes(&body.bytes),
            entry_tree: EntryTree::build(body.iter_entries(&results, 0..results.len())),
            body,
            results,
        }
    }

    /// Returns the child of `parent` with these contents.
    pub fn into_block(self, parent: &Header, timestamp_us: u64, delta_hash: Hash, state_root: Hash) -> Block {
        let Self { mut bytes, mut body, body_hash, results, entry_tree } = self;
        let header = Header {
            version: FORMAT_VERSION,
            cluster_id: parent.cluster_id,
            epoch: parent.epoch,
            height: parent.height + 1,
            parent_hash: parent.compute_hash(),
            timestamp_us,
            first_position: parent.get_end_position(),
            entry_count: results.len() as u32,
            body_hash,
            entries_root: entry_tree.get_root(),
            delta_hash,
            state_root,
        };
        bytes[..Header::ENCODED_BYTES].copy_from_slice(&header.encode());
        let bytes = Bytes::from(bytes);
        body.bytes = bytes.slice(Header::ENCODED_BYTES..bytes.len() - results.len());
        Block { bytes, header, hash: header.compute_hash(), body, results, entry_tree: entry_tree.into() }
    }
}

impl Block {
    /// Builds the child of `parent` from the outputs of executing `body`.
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

    /// Decodes `header || body || results`, and checks `body_hash` and `entries_root`.
    pub fn decode(bytes: Bytes) -> Result<Self, DecodeError> {
        let block = Self::decode_without_key_checks(bytes)?;
        check_signer_keys(&block.body.operations).map_err(|error| name_height(&block.header, error))?;
        Ok(block)
    }

    /// Leaves `check_signer_keys` to the verification of the block's signatures. So does the borsh decoding.
    fn decode_without_key_checks(bytes: Bytes) -> Result<Self, DecodeError> {
        let header =
            Header::decode(bytes.first_chunk().ok_or_else(|| DecodeError::new("block header is truncated"))?);
        Self::decode_contents(header, bytes).map_err(|error| name_height(&header, error))
    }

    fn decode_contents(header: Header, bytes: Bytes) -> Result<Self, DecodeError> {
        if header.version != FORMAT_VERSION {
            return Err(DecodeError::new(format!(
                "format version is {}, expected {FORMAT_VERSION}",
                header.version
            )));
        }
        let entry_count = header.entry_count as usize;
        let (body_bytes, results) = split_contents(&header, &bytes)?;
        let (body, results) =
            (BlockBody::decode(bytes.slice_ref(body_bytes), entry_count)?, results.to_vec());
        if Domain::BODY.hash_bytes(&body.bytes) != header.body_hash {
            return Err(DecodeError::new("the body does not match body_hash"));
        }
        if compute_entries_root(body.iter_entries(&results, 0..entry_count)) != header.entries_root {
            return Err(DecodeError::new("the operations and results do not match entries_root"));
        }
        Ok(Self { bytes, header, hash: header.compute_hash(), body, results, entry_tree: OnceLock::new() })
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

    #[inline]
    pub fn get_body(&self) -> &BlockBody {
        &self.body
    }

    #[inline]
    pub fn get_results(&self) -> &[ResultCode] {
        &self.results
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

    /// `range` holds indexes within the block, not log positions.
    pub fn iter_entry_range(&self, range: Range<usize>) -> impl Iterator<Item = Entry> + '_ {
        self.body.iter_entries(&self.results, range)
    }

    /// Builds the tree on first use.
    pub fn get_entry_tree(&self) -> &EntryTree {
        self.entry_tree.get_or_init(|| EntryTree::build(self.iter_entries()))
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

crate::codec::impl_borsh_as_bytes!(Block);
