//! Writes one log as fast as possible, then reads it.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use attestlog_storage::{LogReader, RealFileSystem, StorageConfig, Store, open_archive, open_store};
use attestlog_types::record::Record;
use attestlog_types::{Block, TransferId};
use rand::seq::SliceRandom;

use crate::format_percentiles;
use crate::workload::{Shape, Workload, create_cluster};

const AUDIT_THREADS: u64 = 8;
const LOOKUP_COUNT: usize = 2_000;
const SYNC_INTERVAL_BYTES: usize = 1 << 20;

pub fn measure_history(path: &Path, shape: Shape, seconds: u64) -> Result<()> {
    let cluster = create_cluster();
    let open =
        || open_store(Arc::new(RealFileSystem), path, cluster.genesis.clone(), StorageConfig::default());
    let mut store = open()?;
    let (outcomes, maintenance_time) =
        write_log(&mut store, Workload::new(shape, &cluster), seconds * shape.blocks_per_second)?;
    let transfer_count = store.reader.get_final_header().get_end_position() as f64;
    drop(store);
    std::fs::write(path.join("genesis.json"), cluster.genesis.to_json())?;
    println!(
        "sealing and merging: {:.2} million transfers/s",
        transfer_count / maintenance_time.as_secs_f64() / 1e6
    );

    let files = std::fs::read_dir(path.join("segments"))?.map(|entry| Ok(entry?.metadata()?.len()));
    let lengths = files.collect::<Result<Vec<_>>>()?;
    let byte_count = lengths.iter().sum::<u64>() as f64;
    println!(
        "size: {:.1} bytes a transfer, {:.1} kB/s, {} segments",
        byte_count / transfer_count,
        byte_count / seconds as f64 / 1e3,
        lengths.len()
    );

    let start = Instant::now();
    let store = open()?;
    println!("start-up: {:.0?}", start.elapsed());
    store.reader.set_max_open_segments(512);
    measure_lookups(&store.reader, outcomes)?;
    for pass in ["first", "second"] {
        let (elapsed, cpu_ns) = read_in_parallel(&open_archive(path, cluster.genesis.clone())?)?;
        println!(
            "{pass} verified read: {:.1} million transfers/s, {:.0} ns of CPU a transfer",
            transfer_count / elapsed.as_secs_f64() / 1e6,
            cpu_ns as f64 / transfer_count
        );
    }
    Ok(())
}

/// Returns one id of each block with its position, and the time spent in maintenance.
fn write_log(
    store: &mut Store,
    mut workload: Workload,
    block_count: u64,
) -> Result<(Vec<(TransferId, u64)>, Duration)> {
    let (mut outcomes, mut maintenance_time, mut unsynced_bytes) = (Vec::new(), Duration::ZERO, 0);
    for height in 1..=block_count {
        let (block, certificate) = workload.build_next_block();
        let first_operation = block.get_body().get_operations().first();
        outcomes.extend(first_operation.map(|operation| (operation.id, block.get_header().first_position)));
        unsynced_bytes += block.as_bytes().len();
        store.writer.append(&[Record::Block(block), Record::Finality(certificate)])?;
        if unsynced_bytes >= SYNC_INTERVAL_BYTES || height == block_count {
            store.writer.sync()?;
            unsynced_bytes = 0;
            let start = Instant::now();
            (0..3).try_for_each(|_| store.maintenance.run_step().map(drop))?;
            maintenance_time += start.elapsed();
        }
    }
    store.maintenance.seal_all()?;
    Ok((outcomes, maintenance_time))
}

fn measure_lookups(reader: &LogReader, mut outcomes: Vec<(TransferId, u64)>) -> Result<()> {
    outcomes.shuffle(&mut rand::rng());
    let [mut found_times, mut absent_times, mut entry_times, mut receipt_times] = [const { Vec::new() }; 4];
    for (id, position) in outcomes.into_iter().take(LOOKUP_COUNT) {
        let absent_id = TransferId::new(id.get_time_ms(), rand::random());
        for (id, expected, times) in
            [(id, Some(position), &mut found_times), (absent_id, None, &mut absent_times)]
        {
            let start = Instant::now();
            ensure!(reader.find_id(&id)? == expected, "id {id} is not at {expected:?}");
            times.push(start.elapsed());
        }
        let (start, mut entries) = (Instant::now(), Vec::new());
        reader.read_entries(&[position], &mut entries)?;
        entry_times.push(start.elapsed());
        let start = Instant::now();
        let receipt = reader.read_framed_receipt(&[0], &reader.read_finality_proof(entries[0].height)?)?;
        receipt_times.push(start.elapsed());
        ensure!(
            receipt.is_some_and(|receipt| receipt.entries[0].operation.id == id),
            "no receipt for id {id}"
        );
    }
    println!("lookup of a logged id: {}", format_percentiles(found_times));
    println!("lookup of an absent id: {}", format_percentiles(absent_times));
    println!("entry by position: {}", format_percentiles(entry_times));
    println!("receipt by position: {}", format_percentiles(receipt_times));
    Ok(())
}

/// Decodes and hashes every block, as an audit does. Returns the wall time and the CPU nanoseconds.
fn read_in_parallel(reader: &LogReader) -> Result<(Duration, u64)> {
    let (start, final_height) = (Instant::now(), reader.get_final_height());
    let read_share = |index: u64| {
        for height in final_height * index / AUDIT_THREADS + 1..=final_height * (index + 1) / AUDIT_THREADS {
            Block::decode(reader.read_block_bytes(height)?)?;
        }
        read_thread_cpu_ns()
    };
    let cpu_ns = std::thread::scope(|scope| {
        let threads: Vec<_> =
            (0..AUDIT_THREADS).map(|index| scope.spawn(move || read_share(index))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a reader panicked")).sum::<Result<u64>>()
    })?;
    Ok((start.elapsed(), cpu_ns))
}

fn read_thread_cpu_ns() -> Result<u64> {
    let statistics = std::fs::read_to_string("/proc/thread-self/schedstat")?;
    Ok(statistics.split(' ').next().unwrap_or_default().parse()?)
}
