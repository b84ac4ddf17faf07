//! Borsh decoders for untrusted input. They check a length prefix before they allocate or read what it announces.

use std::io::{ErrorKind, Read, Result};

use borsh::BorshDeserialize;

use crate::DecodeError;

/// What a length prefix can allocate before any of its bytes have been read. Borsh's own decoder allocates 1 MiB.
const FIRST_ALLOCATION_BYTES: usize = 4 << 10;
const GROWTH_FACTOR: usize = 8;

fn read_length(reader: &mut impl Read, max_length: usize) -> Result<usize> {
    match u32::deserialize_reader(reader)? as usize {
        length if length <= max_length => Ok(length),
        length => Err(DecodeError::new(format!("length {length} exceeds the limit of {max_length}")).into()),
    }
}

/// Decodes a `Vec<T>` of at most `MAX_LENGTH` items.
pub fn read_list<const MAX_LENGTH: usize, T: BorshDeserialize>(reader: &mut impl Read) -> Result<Vec<T>> {
    let length = read_length(reader, MAX_LENGTH)?;
    let mut items = Vec::with_capacity(length.min(FIRST_ALLOCATION_BYTES / size_of::<T>()));
    for _ in 0..length {
        items.push(T::deserialize_reader(reader)?);
    }
    Ok(items)
}

/// Decodes a `Vec<u8>` of at most `max_length` bytes, without spare capacity.
pub fn read_bytes(reader: &mut impl Read, max_length: usize) -> Result<Vec<u8>> {
    let (length, mut bytes) = (read_length(reader, max_length)?, Vec::new());
    while bytes.len() < length {
        let start = bytes.len();
        let end = length.min(FIRST_ALLOCATION_BYTES.max(GROWTH_FACTOR * start));
        bytes.reserve_exact(end - start);
        bytes.resize(end, 0);
        reader.read_exact(&mut bytes[start..]).map_err(|error| match error.kind() {
            ErrorKind::UnexpectedEof => crate::codec::create_truncation_error().into(),
            _ => error,
        })?;
    }
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::genesis::MAX_NODES;
    use crate::wire::{ClientRequest, MAX_ACCOUNT_IDS, MAX_LOOKUP_IDS, Query, encode_frame};
    use crate::{Certificate, Hash, MAX_ENVELOPE_BYTES, Phase, Signature, TransferId, Vote};

    /// Records the largest buffer that a decoder offers.
    struct RecordingReader<'a> {
        input: &'a [u8],
        max_buffer_bytes: usize,
    }

    impl Read for RecordingReader<'_> {
        fn read(&mut self, buffer: &mut [u8]) -> Result<usize> {
            self.max_buffer_bytes = self.max_buffer_bytes.max(buffer.len());
            self.input.read(buffer)
        }
    }

    #[test]
    fn bytes_of_every_size_are_decoded_without_spare_capacity() {
        for length in [0, 1, 4096, 4097, 32_768, 32_769, 1_000_000] {
            let expected = Vec::from_iter((0..length).map(|index| (index % 251) as u8));
            let bytes = read_bytes(&mut &encode_frame(&expected)[..], 1_000_000).unwrap();
            assert!(bytes == expected && bytes.capacity() == length, "length {length}");
        }
    }

    #[test]
    fn length_prefix_of_an_envelope_allocates_little_without_its_bytes() {
        for length in [MAX_ENVELOPE_BYTES as u32, u32::MAX] {
            let mut reader = RecordingReader { input: &length.to_le_bytes(), max_buffer_bytes: 0 };
            assert!(crate::Envelope::deserialize_reader(&mut reader).is_err());
            assert!(reader.max_buffer_bytes <= 4096, "{} bytes for length {length}", reader.max_buffer_bytes);
        }
    }

    #[test]
    fn query_with_a_list_beyond_its_limit_is_not_decoded() {
        let vote = Vote { phase: Phase::Commit, view: 1, height: 1, block_hash: Hash([0; 32]) };
        for excess in [0, 1] {
            let signatures = vec![(0, Signature([0; 64])); MAX_NODES + excess];
            for query in [
                Query::Lookup { ids: vec![TransferId::new(1, 1); MAX_LOOKUP_IDS + excess] },
                Query::Accounts { ids: vec![1; MAX_ACCOUNT_IDS + excess], certificate: None },
                Query::Accounts { ids: vec![], certificate: Some(Certificate::new(vote, signatures).into()) },
            ] {
                let frame = encode_frame(&ClientRequest::Query { request_id: 1, min_height: 0, query });
                assert_eq!(borsh::from_slice::<ClientRequest>(&frame).is_err(), excess > 0);
            }
        }
    }
}
