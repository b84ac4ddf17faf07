//! The headers and certificates of a span. They form a section of their own, so that a finality proof reads no entries.

use std::io;

use attestlog_types::{Certificate, Hash, Header, HeaderOptions};
use borsh::{BorshDeserialize, BorshSerialize};

use super::compression::{compress_bytes, decompress_bytes};
use crate::container::encode_value;

/// Far above the headers and certificates of a span at the default size, with 2,048 verifiers.
const MAX_HEADER_SECTION_BYTES: usize = 256 << 20;

/// The fields of a header that do not follow from its parent.
#[derive(BorshSerialize, BorshDeserialize)]
struct HeaderDelta {
    elapsed_us: u64,
    entry_count: u32,
    body_hash: Hash,
    entries_root: Hash,
    delta_hash: Hash,
    state_root: Hash,
}

impl HeaderDelta {
    fn new(parent: &Header, header: &Header) -> Self {
        let Header { entry_count, body_hash, entries_root, delta_hash, state_root, .. } = *header;
        let elapsed_us = header.timestamp_us.wrapping_sub(parent.timestamp_us);
        Self { elapsed_us, entry_count, body_hash, entries_root, delta_hash, state_root }
    }

    fn apply(self, parent: &Header) -> Header {
        let Self { elapsed_us, entry_count, body_hash, entries_root, delta_hash, state_root } = self;
        Header {
            epoch: parent.get_child_epoch(),
            height: parent.height.wrapping_add(1),
            parent_hash: parent.compute_hash(),
            timestamp_us: parent.timestamp_us.wrapping_add(elapsed_us),
            first_position: parent.get_end_position(),
            entry_count,
            body_hash,
            entries_root,
            delta_hash,
            state_root,
            ..parent.with_options(HeaderOptions::default())
        }
    }
}

/// The fields of a header that `HeaderDelta::apply` does not give. They follow the certificates, for those headers
/// that change the version or have optional fields.
#[derive(BorshSerialize, BorshDeserialize)]
struct HeaderPatch {
    height: u64,
    version: u16,
    options: HeaderOptions,
}

pub struct SpanHeaders {
    /// Consecutive, and at least one.
    pub headers: Vec<Header>,
    certificates: Vec<Certificate>,
}

impl SpanHeaders {
    /// `headers` is not empty, and each follows from the one before it.
    pub fn encode(headers: &[Header], certificates: &[Certificate]) -> Vec<u8> {
        let deltas = Vec::from_iter(headers.windows(2).map(|pair| HeaderDelta::new(&pair[0], &pair[1])));
        let mut bytes = encode_value(&(headers[0], deltas, certificates));
        for pair in headers.windows(2) {
            let (header @ Header { height, version, .. }, parent) = (pair[1], &pair[0]);
            if version != parent.version || header.get_options() != HeaderOptions::default() {
                bytes.extend(encode_value(&HeaderPatch { height, version, options: header.get_options() }));
            }
        }
        compress_bytes(&bytes)
    }

    pub fn decode(section: &[u8]) -> io::Result<Self> {
        let bytes = decompress_bytes(section, MAX_HEADER_SECTION_BYTES)?;
        let input = &mut &bytes[..];
        let (mut header, deltas, certificates) = <(Header, Vec<HeaderDelta>, _)>::deserialize(input)?;
        let mut read_patch = || (!input.is_empty()).then(|| HeaderPatch::deserialize(input)).transpose();
        let mut next_patch = read_patch()?;
        let mut headers = Vec::with_capacity(deltas.len() + 1);
        headers.push(header);
        for delta in deltas {
            header = delta.apply(&header);
            if let Some(HeaderPatch { version, options, .. }) =
                next_patch.take_if(|patch| patch.height == header.height)
            {
                (header, next_patch) = (Header { version, ..header.with_options(options) }, read_patch()?);
            }
            headers.push(header);
        }
        if let Some(HeaderPatch { height, .. }) = next_patch {
            return Err(io::Error::other(format!("the span has no header to patch at height {height}")));
        }
        Ok(Self { headers, certificates })
    }

    /// Returns the index of `height`, which the span holds.
    pub fn get_index(&self, height: u64) -> usize {
        (height - self.headers[0].height) as usize
    }

    pub fn find_certificate(&self, height: u64) -> Option<&Certificate> {
        self.certificates.iter().find(|certificate| certificate.vote.height == height)
    }

    /// Returns the height of the first header, or else the first certificate, that differs in `other`.
    pub(super) fn find_difference(&self, other: &Self) -> Option<u64> {
        fn find_first<'a, T: PartialEq>(items: &'a [T], others: &[T]) -> Option<&'a T> {
            items.get(std::iter::zip(items, others).take_while(|(item, other)| item == other).count())
        }
        let header_height = find_first(&self.headers, &other.headers).map(|header| header.height);
        header_height.or_else(|| Some(find_first(&self.certificates, &other.certificates)?.vote.height))
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        let signatures =
            self.certificates.iter().map(|certificate| size_of_val(certificate.get_signatures()));
        size_of_val(&self.headers[..]) + signatures.sum::<usize>()
    }
}
