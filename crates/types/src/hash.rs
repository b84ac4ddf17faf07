//! Keyed BLAKE3, with one key for each purpose.

use blake3::platform::{Platform, words_from_le_bytes_32};
use borsh::{BorshDeserialize, BorshSerialize};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

#[derive(
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    FromBytes,
    IntoBytes,
    Immutable,
    KnownLayout,
    Unaligned,
)]
#[repr(transparent)]
pub struct Hash(pub [u8; 32]);

crate::codec::impl_hex_text!(Hash, 32);

impl Hash {
    pub const ZERO: Self = Self([0; 32]);
}

/// A BLAKE3 key: an ASCII tag padded with zero bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Domain([u8; 32]);

impl Domain {
    pub const GENESIS: Self = Self::new("attestlog/1/genesis");
    pub const HEADER: Self = Self::new("attestlog/1/header");
    pub const BODY: Self = Self::new("attestlog/1/body");
    pub const ENTRY_LEAF: Self = Self::new("attestlog/1/entry-leaf");
    pub const ENTRY_NODE: Self = Self::new("attestlog/1/entry-node");
    pub const STATE_LEAF: Self = Self::new("attestlog/1/state-leaf");
    pub const STATE_NODE: Self = Self::new("attestlog/1/state-node");
    pub const STATE_ROOT: Self = Self::new("attestlog/1/state-root");
    pub const SIGNERS: Self = Self::new("attestlog/1/signers");
    pub const DELTA: Self = Self::new("attestlog/1/delta");
    pub const ENVELOPE: Self = Self::new("attestlog/1/envelope");
    pub const ENVELOPE_HASH: Self = Self::new("attestlog/1/envelope-hash");
    pub const VOTE: Self = Self::new("attestlog/1/vote");
    pub const ABSENCE: Self = Self::new("attestlog/1/absence");

    /// `tag` must be unique in the project and at most 32 bytes long.
    pub const fn new(tag: &str) -> Self {
        let mut key = [0; 32];
        key.split_at_mut(tag.len()).0.copy_from_slice(tag.as_bytes());
        Self(key)
    }

    pub fn hash_bytes(&self, bytes: &[u8]) -> Hash {
        Hash(blake3::keyed_hash(&self.0, bytes).into())
    }

    /// Hashes the borsh encoding of `value`.
    pub fn hash_value(&self, value: &(impl BorshSerialize + ?Sized)) -> Hash {
        let mut hasher = self.create_hasher();
        value.serialize(&mut hasher).expect("a hasher accepts every write");
        Hash(hasher.finalize().into())
    }

    pub fn create_hasher(&self) -> blake3::Hasher {
        blake3::Hasher::new_keyed(&self.0)
    }
}

/// An instruction set for hashing many inputs at once. All of them give the same hashes.
#[derive(Clone, Copy, Debug)]
pub struct VectorWidth(Platform);

impl VectorWidth {
    /// Returns the widest that this processor supports.
    pub fn detect() -> Self {
        Self(Platform::detect())
    }

    pub fn list_supported() -> Vec<Self> {
        #[cfg_attr(not(target_arch = "x86_64"), expect(unused_mut))]
        let mut platforms = vec![Platform::portable(), Platform::detect()];
        #[cfg(target_arch = "x86_64")]
        platforms.extend([Platform::sse41(), Platform::avx2()].into_iter().flatten());
        platforms.into_iter().map(Self).collect()
    }

    /// Sets `outputs[i]` to `domain.hash_bytes(inputs[i])`. `N` is a multiple of 64, up to 1,024.
    pub fn hash_many<const N: usize>(self, domain: &Domain, inputs: &[&[u8; N]], outputs: &mut [Hash]) {
        // Flags from the BLAKE3 specification, for an input that is a single chunk.
        const CHUNK_START: u8 = 1;
        const CHUNK_END: u8 = 2;
        const ROOT: u8 = 8;
        const KEYED_HASH: u8 = 16;
        const { assert!(N > 0 && N.is_multiple_of(64) && N <= 1024) };
        assert_eq!(inputs.len(), outputs.len());
        self.0.hash_many(
            inputs,
            &words_from_le_bytes_32(&domain.0),
            0,
            blake3::IncrementCounter::No,
            KEYED_HASH,
            CHUNK_START,
            CHUNK_END | ROOT,
            outputs.as_mut_bytes(),
        );
    }

    /// Hashes each `N` bytes of `input` into one of `outputs`. A short last input is padded with zero bytes.
    pub fn hash_contiguous<const N: usize>(self, domain: &Domain, input: &[u8], outputs: &mut [Hash]) {
        const BATCH_SIZE: usize = 64;
        assert_eq!(input.len().div_ceil(N), outputs.len());
        let (complete, remainder) = input.as_chunks::<N>();
        let mut padded = [0; N];
        padded[..remainder.len()].copy_from_slice(remainder);
        let mut inputs = complete.iter();
        for batch in outputs.chunks_mut(BATCH_SIZE) {
            let mut references = [&padded; BATCH_SIZE];
            references.iter_mut().zip(&mut inputs).for_each(|(reference, input)| *reference = input);
            self.hash_many(domain, &references[..batch.len()], batch);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check_input_size<const N: usize>() {
        let input: Vec<u8> = (0..N * 150 + 32).map(|index| (index * 7 % 251) as u8).collect();
        let mut padded = input.clone();
        padded.resize(N * 151, 0);
        let expected: Vec<Hash> = padded.chunks(N).map(|part| Domain::BODY.hash_bytes(part)).collect();
        for width in VectorWidth::list_supported() {
            let mut outputs = vec![Hash::ZERO; 151];
            width.hash_contiguous::<N>(&Domain::BODY, &input, &mut outputs);
            assert_eq!(outputs, expected, "{width:?}, input size {N}");
        }
    }

    #[test]
    fn vector_hashing_equals_the_stable_api() {
        check_input_size::<64>();
        check_input_size::<128>();
        check_input_size::<256>();
    }
}
