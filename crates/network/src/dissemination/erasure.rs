//! Systematic Reed-Solomon coding: the first shards are the payload itself, padded with zeros.

use std::collections::BTreeMap;

use bytes::Bytes;
use reed_solomon_simd::{Error, ReedSolomonDecoder, ReedSolomonEncoder};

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
    let mut encoder = ReedSolomonEncoder::new(data_count, recovery_count, shard_bytes)?;
    let mut shards: Vec<Bytes> =
        (0..data_count).map(|index| slice_with_padding(payload, index * shard_bytes, shard_bytes)).collect();
    for shard in &shards {
        encoder.add_original_shard(shard)?;
    }
    shards.extend(encoder.encode()?.recovery_iter().map(Bytes::copy_from_slice));
    Ok(shards)
}

fn slice_with_padding(payload: &Bytes, start: usize, length: usize) -> Bytes {
    if start + length <= payload.len() {
        return payload.slice(start..start + length);
    }
    let mut padded = payload.get(start..).unwrap_or_default().to_vec();
    padded.resize(length, 0);
    padded.into()
}

/// Rebuilds the payload from `data_count` shards, keyed by index. If they are the data shards, it
/// only joins them.
pub(super) fn decode_shards(
    shards: &BTreeMap<usize, Bytes>,
    payload_bytes: usize,
    data_count: usize,
    recovery_count: usize,
) -> Result<Bytes, Error> {
    let shard_bytes = get_shard_bytes(payload_bytes, data_count);
    let mut decoder;
    let mut restored = None;
    if shards.range(..data_count).count() < data_count {
        decoder = ReedSolomonDecoder::new(data_count, recovery_count, shard_bytes)?;
        for (&index, shard) in shards {
            match index.checked_sub(data_count) {
                None => decoder.add_original_shard(index, shard)?,
                Some(recovery_index) => decoder.add_recovery_shard(recovery_index, shard)?,
            }
        }
        restored = Some(decoder.decode()?);
    }
    let mut payload = Vec::with_capacity(data_count * shard_bytes);
    for index in 0..data_count {
        let shard =
            shards.get(&index).map(Bytes::as_ref).or_else(|| restored.as_ref()?.restored_original(index));
        payload.extend_from_slice(shard.expect("decoding restores every missing data shard"));
    }
    payload.truncate(payload_bytes);
    Ok(payload.into())
}
