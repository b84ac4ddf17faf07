//! Computes the full runs of keys again whenever the ledger reads them, so that billions of keys need no disk.
//!
//! The ledger checks each page against the checksum of the keys that it bound, so a wrong run fails the measurement.

use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, RwLock};

use attestlog_ledger::RunBytes;
use attestlog_types::chunk::{ChunkId, StateChunk};
use attestlog_types::manifest::RUN_KEYS;
use attestlog_types::tables::KeyRecord;

use crate::BLOCK_SIZE;
use crate::traffic::create_key;

/// The first position and the deadline of `BLOCK_SIZE` consecutive keys.
pub type KeyedBlock = (u64, u64);

/// A run's number and encoding.
type EncodedRun = (u64, Vec<u8>);

#[derive(Default)]
pub struct GeneratedRuns {
    pub blocks: RwLock<Vec<KeyedBlock>>,
    /// The last two runs that were read, the latest first. Expiry reads one many times.
    cache: Mutex<[Option<EncodedRun>; 2]>,
}

struct GeneratedRun(Arc<GeneratedRuns>, u64);

impl GeneratedRuns {
    pub fn generate_keys(&self, numbers: Range<u64>) -> Vec<KeyRecord> {
        let blocks = self.blocks.read().unwrap();
        let generate_key = |number| {
            let (first_position, deadline_ms) = blocks[(number / BLOCK_SIZE) as usize];
            let fingerprint = *create_key(number).0.first_chunk().expect("a key has a fingerprint");
            KeyRecord {
                fingerprint,
                position: first_position + number % BLOCK_SIZE,
                deadline_ms,
                ..KeyRecord::default()
            }
        };
        numbers.map(generate_key).collect()
    }

    /// Omits the keys from the number `end` on.
    pub fn generate_chunk(&self, run: u64, end: u64) -> StateChunk {
        let keys = self.generate_keys(run * RUN_KEYS..end.min((run + 1) * RUN_KEYS));
        let cells = keys.into_iter().map(|key| zerocopy::transmute!(key)).collect();
        StateChunk { index: ChunkId::KeyRun(run).get_index(), cells }
    }

    pub fn open_run(self: &Arc<Self>, run: u64) -> Box<dyn RunBytes> {
        Box::new(GeneratedRun(self.clone(), run))
    }
}

impl RunBytes for GeneratedRun {
    fn read_range(&self, range: Range<usize>) -> io::Result<Vec<u8>> {
        let (Self(runs, number), mut cache) = (self, self.0.cache.lock().unwrap());
        let is_other = |entry: &Option<(u64, _)>| entry.as_ref().is_none_or(|it| it.0 != *number);
        if is_other(&cache[0]) {
            cache.swap(0, 1);
            cache[0].take_if(|it| it.0 != *number);
        }
        let (_, bytes) =
            cache[0].get_or_insert_with(|| (*number, runs.generate_chunk(*number, u64::MAX).encode().into()));
        Ok(bytes[range].to_vec())
    }
}
