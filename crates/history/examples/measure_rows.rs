//! The alternative to an index into the frames: each entry is stored again under each of its accounts, with the balance.
//! It measures the best case of that design, one merged file with its page table in memory.

use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use attestlog_storage::open_archive;
use attestlog_types::Genesis;
use attestlog_types::entry::AsEntryRef;
use clap::Parser;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const PAGE_ROWS: usize = 512;
/// The entry's 64 bytes, then the differences of account, position, height and time, and the page's first balance.
const ROW_BYTES: usize = 64 + 5 * 8;

#[derive(Parser)]
struct Arguments {
    directory: PathBuf,
    #[arg(long, default_value_t = 10_000_000)]
    entry_count: u64,
}

fn main() -> anyhow::Result<()> {
    let Arguments { directory, entry_count } = Arguments::parse();
    let genesis = Genesis::from_json(&std::fs::read_to_string(directory.join("genesis.json"))?)?;
    let log = open_archive(&directory, Arc::new(genesis))?;
    let (mut rows, mut keys) = (Vec::new(), Vec::new());
    for first_position in (0..entry_count).step_by(4096) {
        let mut entries = Vec::new();
        log.read_entries(
            &Vec::from_iter(first_position..entry_count.min(first_position + 4096)),
            &mut entries,
        )?;
        for logged in entries {
            let mut row = [0; 64];
            logged.entry.as_entry_ref().write_row(&mut row);
            rows.push((row, logged.height, logged.timestamp_us));
            keys.extend(logged.entry.iter_accounts().map(|account| (account, logged.position)));
        }
    }
    let start = Instant::now();
    keys.sort_unstable();
    let (mut file, mut pages, mut length) = (tempfile::tempfile_in(&directory)?, Vec::new(), 0);
    let mut compressor = zstd::bulk::Compressor::new(1)?;
    for keys in keys.chunks(PAGE_ROWS) {
        let (mut columns, mut previous) = (vec![Vec::new(); ROW_BYTES], [0u64; 4]);
        for &(account, position) in keys {
            let (mut row, height, timestamp_us) = rows[position as usize];
            // The row's own account follows from the key.
            let own_field = if row[16..24] == account.to_le_bytes() { 16..24 } else { 24..32 };
            row[63] = own_field.start as u8;
            row.copy_within(40 - own_field.start..48 - own_field.start, 16);
            row[24..32].fill(0);
            let fields = [account, position, height, timestamp_us];
            let base = if account == previous[0] { previous } else { [previous[0], 0, 0, rows[0].2] };
            let differences = (0..4).flat_map(|index| (fields[index] - base[index]).to_le_bytes());
            columns
                .iter_mut()
                .zip(row.into_iter().chain(differences).chain([0; 8]))
                .for_each(|(it, byte)| it.push(byte));
            previous = fields;
        }
        let compress = |column: &Vec<u8>| match column.iter().all(|byte| *byte == column[0]) {
            true => Ok(vec![column[0]]),
            false => compressor.compress(column),
        };
        let bytes = borsh::to_vec(&columns.iter().map(compress).collect::<Result<Vec<_>, _>>()?)?;
        file.write_all(&bytes)?;
        pages.push((keys[0], length, bytes.len()));
        length += bytes.len() as u64;
    }
    println!(
        "an entry: {} ns, {:.1} bytes",
        start.elapsed().as_nanos() as u64 / entry_count,
        length as f64 / entry_count as f64
    );

    let (mut random, mut durations) = (SmallRng::seed_from_u64(1), Vec::new());
    let mut decompressor = zstd::bulk::Decompressor::new()?;
    for _ in 0..2_000 {
        let (account, start) = (keys[random.random_range(0..keys.len())].0, Instant::now());
        let (_, offset, length) = pages[pages.partition_point(|page| page.0.0 <= account) - 1];
        let mut bytes = vec![0; length];
        file.read_exact_at(&mut bytes, offset)?;
        for column in borsh::from_slice::<Vec<Vec<u8>>>(&bytes)?.iter().filter(|column| column.len() > 1) {
            std::hint::black_box(decompressor.decompress(column, PAGE_ROWS)?);
        }
        durations.push(start.elapsed());
    }
    durations.sort();
    println!("reading and decompressing an account's last page: p50 {:.1?}", durations[durations.len() / 2]);
    Ok(())
}
