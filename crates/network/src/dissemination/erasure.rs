//! Systematic Reed-Solomon coding: the first shards are the payload itself, padded with zeros.

use std::cell::RefCell;
use std::collections::BTreeMap;

use bytes::Bytes;
use reed_solomon_simd::{DecoderResult, Error, ReedSolomonDecoder, ReedSolomonEncoder};

/// The codec works on blocks of this size.
const SHARD_ALIGNMENT: usize = 64;

pub(super) fn get_shard_bytes(payload_bytes: usize, data_count: usize) -> usize {
    payload_bytes.div_ceil(data_count).max(1).next_multiple_of(SHARD_ALIGNMENT)
}

/// Returns `data_count` data shards, then `recovery_count` recovery shards.
pub(super) fn encode_shards(
    payload: &Bytes,
    data_count: usize,
    recovery_count: usize,
) -> Result<Vec<Bytes>, Error> {
    let shard_bytes = get_shard_bytes(payload.len(), data_count);
    let mut shards: Vec<Bytes> =
        (0..data_count).map(|index| slice_with_padding(payload, index * shard_bytes, shard_bytes)).collect();
    ENCODER.with_borrow_mut(|slot| {
        let encoder = match slot {
            Some(encoder) => encoder,
            None => slot.insert(ReedSolomonEncoder::new(data_count, recovery_count, shard_bytes)?),
        };
        encoder.reset(data_count, recovery_count, shard_bytes)?;
        shards.iter().try_for_each(|shard| encoder.add_original_shard(shard))?;
        shards.extend(encoder.encode()?.recovery_iter().map(Bytes::copy_from_slice));
        Ok(shards)
    })
}

fn slice_with_padding(payload: &Bytes, start: usize, length: usize) -> Bytes {
    if start + length <= payload.len() {
        return payload.slice(start..start + length);
    }
    let mut padded = payload.get(start..).unwrap_or_default().to_vec();
    padded.resize(length, 0);
    padded.into()
}

/// Enough verified shards for one payload. Decoding takes milliseconds, so it is a separate step that
/// the caller runs outside its locks.
#[derive(Debug)]
pub struct CompleteShards {
    /// `data_count` shards, keyed by index.
    pub(super) shards: BTreeMap<usize, Bytes>,
    pub(super) payload_bytes: usize,
    pub(super) data_count: usize,
    pub(super) recovery_count: usize,
}

thread_local! {
    // The working memory is reused, because a new allocation costs page faults and zeroing.
    static ENCODER: RefCell<Option<ReedSolomonEncoder>> = const { RefCell::new(None) };
    static DECODER: RefCell<Option<ReedSolomonDecoder>> = const { RefCell::new(None) };
}

impl CompleteShards {
    /// Rebuilds the payload. If the shards are the data shards, it only joins them.
    pub fn decode_payload(&self) -> Result<Bytes, Error> {
        if self.shards.range(..self.data_count).count() == self.data_count {
            return Ok(self.join_shards(None));
        }
        let shard_bytes = get_shard_bytes(self.payload_bytes, self.data_count);
        DECODER.with_borrow_mut(|slot| {
            let decoder = match slot {
                Some(decoder) => decoder,
                None => {
                    slot.insert(ReedSolomonDecoder::new(self.data_count, self.recovery_count, shard_bytes)?)
                }
            };
            decoder.reset(self.data_count, self.recovery_count, shard_bytes)?;
            for (&index, shard) in &self.shards {
                match index.checked_sub(self.data_count) {
                    None => decoder.add_original_shard(index, shard)?,
                    Some(recovery_index) => decoder.add_recovery_shard(recovery_index, shard)?,
                }
            }
            Ok(self.join_shards(Some(&decoder.decode()?)))
        })
    }

    fn join_shards(&self, restored: Option<&DecoderResult>) -> Bytes {
        let mut payload = Vec::with_capacity(self.payload_bytes);
        for index in 0..self.data_count {
            let shard =
                self.shards.get(&index).map(Bytes::as_ref).or_else(|| restored?.restored_original(index));
            let shard = shard.expect("decoding restores every missing data shard");
            payload.extend_from_slice(&shard[..shard.len().min(self.payload_bytes - payload.len())]);
        }
        payload.into()
    }
}
