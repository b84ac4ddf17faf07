//! Systematic Reed-Solomon coding: the first shards are the payload itself, padded with zeros.

use std::cell::RefCell;
use std::collections::BTreeMap;

use bytes::Bytes;
use reed_solomon_simd::rate::{HighRateDecoder, HighRateEncoder, RateDecoder, RateEncoder};
use reed_solomon_simd::{DecoderResult, Error};

use super::engine::FewShardsEngine;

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
            None => slot.insert(HighRateEncoder::new(
                data_count,
                recovery_count,
                shard_bytes,
                FewShardsEngine::default(),
                None,
            )?),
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
    static ENCODER: RefCell<Option<HighRateEncoder<FewShardsEngine>>> = const { RefCell::new(None) };
    static DECODER: RefCell<Option<HighRateDecoder<FewShardsEngine>>> = const { RefCell::new(None) };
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
                None => slot.insert(HighRateDecoder::new(
                    self.data_count,
                    self.recovery_count,
                    shard_bytes,
                    FewShardsEngine::default(),
                    None,
                )?),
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

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::IteratorRandom;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::dissemination::message::MAX_RELAY_COUNT;

    #[test]
    fn any_sufficient_shards_of_every_permitted_code_give_the_payload() {
        let mut random = StdRng::seed_from_u64(1);
        for data_count in 1..MAX_RELAY_COUNT {
            for recovery_count in 1..=data_count.min(MAX_RELAY_COUNT - data_count) {
                let payload_bytes = random.random_range(1..4_000);
                let payload = Bytes::from_iter((0..payload_bytes).map(|_| random.random::<u8>()));
                let all_shards = encode_shards(&payload, data_count, recovery_count).unwrap();
                for _ in 0..10 {
                    let shards =
                        all_shards.iter().cloned().enumerate().choose_multiple(&mut random, data_count);
                    let shards = BTreeMap::from_iter(shards);
                    let complete = CompleteShards { shards, payload_bytes, data_count, recovery_count };
                    assert_eq!(
                        complete.decode_payload().unwrap(),
                        payload,
                        "{data_count} + {recovery_count}"
                    );
                }
            }
        }
    }
}
