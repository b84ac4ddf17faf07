//! Measures the figures in `journal/archive-objects.md`: the size of block objects, and the time to write them, read them
//! back and get one receipt. The objects stay in LOCATION.

#[path = "../../storage/examples/measure_storage/workload.rs"]
mod workload;

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use attestlog_archive::{
    Archive, ArchiveReader, ArchiveWriter, BlockObject, BlockSource, Location, ObjectLimits, Store,
};
use attestlog_storage::codec::{EntryFrame, EntryFrameEncoder};
use attestlog_types::epoch::EpochChain;
use attestlog_types::testing::TestCluster;
use attestlog_types::{Block, Certificate, FinalityProof, Header, RangeReceipt};
use clap::Parser;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use workload::{Shape, Workload, create_cluster};

const RECEIPT_COUNT: usize = 500;

#[derive(Parser)]
struct Arguments {
    /// An empty directory or s3://BUCKET/PREFIX.
    location: Location,
    /// The length of the log, in seconds of block time. It is held in memory.
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    #[arg(long, default_value_t = ObjectLimits::default().frame_entry_count)]
    frame_entry_count: u32,
    #[command(flatten)]
    shape: Shape,
}

struct GeneratedLog {
    /// From height 1, with one certificate a second.
    blocks: Vec<(Arc<Block>, Option<Certificate>)>,
}

impl GeneratedLog {
    fn new(cluster: &TestCluster, shape: Shape, seconds: u64) -> Result<Self> {
        let mut workload = Workload::new(shape, cluster);
        let build_block = |height: u64| {
            // Without its entry tree, like a block from a segment.
            let block = Block::decode(workload.build_next_block().0.as_bytes().clone())?;
            let certificate = height
                .is_multiple_of(shape.blocks_per_second)
                .then(|| cluster.certify_header(block.get_header()));
            Ok((Arc::new(block), certificate))
        };
        Ok(Self { blocks: (1..=seconds * shape.blocks_per_second).map(build_block).collect::<Result<_>>()? })
    }
}

impl BlockSource for GeneratedLog {
    fn read_header(&self, height: u64) -> attestlog_archive::Result<Header> {
        Ok(*self.read_block(height)?.get_header())
    }

    fn read_block(&self, height: u64) -> attestlog_archive::Result<Arc<Block>> {
        Ok(self.blocks[height as usize - 1].0.clone())
    }

    fn read_certificate(&self, height: u64) -> attestlog_archive::Result<Option<Certificate>> {
        Ok(self.blocks[height as usize - 1].1.clone())
    }
}

fn main() -> Result<()> {
    let Arguments { location, seconds, frame_entry_count, shape } = Arguments::parse();
    let cluster = create_cluster();
    let (log, epochs) =
        (GeneratedLog::new(&cluster, shape, seconds)?, EpochChain::new(cluster.genesis.clone()));
    let head = log.read_header(log.blocks.len() as u64)?;
    let archive = Archive::open_or_create(Store::connect(&location, std::env::vars())?, head.cluster_id)?;
    let transfer_count = head.get_end_position() as f64;

    let start = Instant::now();
    let limits = ObjectLimits { frame_entry_count, ..ObjectLimits::default() };
    let mut writer = ArchiveWriter::new(&archive, &log, epochs.clone(), limits)?;
    let next_height = writer.append_objects(1..=head.height)?;
    if next_height <= head.height {
        writer.write_object(next_height..=head.height)?;
    }
    println!("writing: {:.2} million transfers/s", transfer_count / start.elapsed().as_secs_f64() / 1e6);
    let byte_count = archive.get_store().get_request_counts().written_bytes as f64;
    println!(
        "size: {:.1} bytes a transfer, {:.1} kB/s",
        byte_count / transfer_count,
        byte_count / seconds as f64 / 1e3
    );

    let (start, reader) = (Instant::now(), ArchiveReader::new(&archive, epochs.clone())?);
    let (mut objects, mut height) = (Vec::new(), 1);
    while height <= head.height {
        let name = reader.read_back(&log, height)?;
        objects.push((name.range.end_position, BlockObject::open(&archive, &name)?));
        height = name.next_height;
    }
    println!("read-back: {:.2} million transfers/s", transfer_count / start.elapsed().as_secs_f64() / 1e6);

    measure_frame(&log, frame_entry_count)?;
    measure_receipts("by position, object open", &archive, &log, |position, _| {
        let (_, object) =
            objects.iter().find(|(end_position, _)| *end_position > position).context("no object")?;
        Ok(object.read_receipt(position, &epochs)?)
    })?;
    measure_receipts("by id, from the genesis alone", &archive, &log, |_, id| {
        ArchiveReader::new(&archive, archive.read_epochs(&epochs)?)?
            .find_receipt(id)?
            .context("the id is missing")
    })
}

/// The part of a receipt that depends on the frame's size: no I/O, no headers and no certificate.
fn measure_frame(log: &GeneratedLog, frame_entry_count: u32) -> Result<()> {
    let blocks = Vec::from_iter(log.blocks.iter().map(|(block, _)| block.clone()));
    let (mut encoder, mut durations) = (EntryFrameEncoder::default(), Vec::new());
    for header in
        blocks[..blocks.len() / 2].iter().cycle().take(RECEIPT_COUNT).map(|block| *block.get_header())
    {
        let first_position = header.first_position + u64::from(header.entry_count / 3);
        let positions = first_position..first_position + u64::from(frame_entry_count);
        let (bytes, start) = (encoder.encode_frame(&blocks, &positions), Instant::now());
        let finality = FinalityProof { header, descendants: Vec::new(), certificate: None };
        let receipt = EntryFrame::decode(&bytes, positions)?.create_receipt(finality).extract_entry(0);
        durations.push(start.elapsed());
        receipt.context("the frame has no valid proof")?.check_inclusion()?;
    }
    durations.sort_unstable();
    println!("decoding a frame and proving an entry: p50 {:.0?}", durations[RECEIPT_COUNT / 2]);
    Ok(())
}

fn measure_receipts(
    label: &str,
    archive: &Archive,
    log: &GeneratedLog,
    read_receipt: impl Fn(u64, &attestlog_types::TransferId) -> Result<RangeReceipt>,
) -> Result<()> {
    let (mut random, mut durations) = (SmallRng::seed_from_u64(2), Vec::new());
    let before = archive.get_store().get_request_counts();
    for _ in 0..RECEIPT_COUNT {
        let block = &log.blocks[random.random_range(0..log.blocks.len())].0;
        let index = random.random_range(0..block.get_results().len());
        let (position, operation) =
            (block.get_header().first_position + index as u64, block.get_body().get_operations()[index]);
        let start = Instant::now();
        let receipt = read_receipt(position, &operation.id)?;
        durations.push(start.elapsed());
        ensure!(
            receipt.entries[0].operation == operation,
            "the receipt of position {position} has another entry"
        );
    }
    durations.sort_unstable();
    let after = archive.get_store().get_request_counts();
    println!(
        "receipt {label}: p50 {:.2?}, p99 {:.2?}, {:.1} requests, {:.1} kB",
        durations[RECEIPT_COUNT / 2],
        durations[RECEIPT_COUNT * 99 / 100],
        (after.request_count - before.request_count) as f64 / RECEIPT_COUNT as f64,
        (after.read_bytes - before.read_bytes) as f64 / RECEIPT_COUNT as f64 / 1e3,
    );
    Ok(())
}
