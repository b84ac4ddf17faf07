//! Runs verifiers' storage in real time: for each block one sync with the block and one without.

use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, channel};
use std::time::{Duration, Instant};

use anyhow::Result;
use attestlog_storage::{RealFileSystem, StorageConfig, Store, open_store};
use attestlog_types::record::Record;
use attestlog_types::{Block, Certificate};
use bytes::Bytes;

use crate::format_percentiles;
use crate::workload::{Shape, Workload, create_cluster};

/// About a lock certificate.
const VOTE: Record = Record::Safety { key: 0, value: Bytes::from_static(&[7; 1500]) };

pub fn measure_syncs(path: &Path, shape: Shape, seconds: u64, store_count: usize) -> Result<()> {
    let cluster = create_cluster();
    let (mut senders, mut threads) = (Vec::new(), Vec::new());
    for index in 0..store_count {
        let path = path.join(index.to_string());
        let store =
            open_store(Arc::new(RealFileSystem), &path, cluster.genesis.clone(), StorageConfig::default())?;
        let (sender, receiver) = channel();
        senders.push(sender);
        threads.push(std::thread::spawn(move || run_store(store, receiver)));
    }
    let (mut workload, start) = (Workload::new(shape, &cluster), Instant::now());
    for index in 0..seconds * shape.blocks_per_second {
        let proposal = workload.build_next_block();
        let send_time = Duration::from_micros(index * 1_000_000 / shape.blocks_per_second);
        std::thread::sleep(send_time.saturating_sub(start.elapsed()));
        senders.iter().try_for_each(|sender| sender.send(proposal.clone()))?;
    }
    drop(senders);
    let results = threads.into_iter().map(|thread| thread.join().expect("a writer panicked"));
    let samples = results.collect::<Result<Vec<_>>>()?;
    println!("finished after {:.1?}", start.elapsed());
    // A vote waits for a quorum of the stores, not for the slowest.
    let select_quorum_time = |index: usize| {
        let mut times: Vec<_> = samples.iter().map(|times| times[index]).collect();
        *times.select_nth_unstable(store_count * 2 / 3).1
    };
    println!(
        "sync on two thirds: {}",
        format_percentiles((0..samples[0].len()).map(select_quorum_time).collect())
    );
    println!("each sync: {}", format_percentiles(samples.concat()));
    Ok(())
}

fn run_store(store: Store, proposals: Receiver<(Arc<Block>, Certificate)>) -> Result<Vec<Duration>> {
    let Store { mut writer, maintenance, .. } = store;
    let writer_thread = std::thread::spawn(move || {
        let mut sync_times = Vec::new();
        for (block, certificate) in proposals {
            for record in [Record::Block(block), Record::Finality(certificate)] {
                let start = Instant::now();
                writer.append(&[record, VOTE])?;
                writer.sync()?;
                sync_times.push(start.elapsed());
            }
        }
        Ok(sync_times)
    });
    while !writer_thread.is_finished() {
        std::thread::sleep(maintenance.run_step()?);
    }
    writer_thread.join().expect("a writer panicked")
}
