//! The thread that appends to the journal. Everything queued during one sync shares the next.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use attestlog_consensus::Input;
use attestlog_storage::JournalWriter;
use attestlog_types::record::Record;
use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;

use crate::metrics::Stage;
use crate::shared::{Event, Shared};
use crate::work_queue::WorkQueue;

/// Records that no vote waits for are synced at least this often.
const MAX_SYNC_DELAY: Duration = Duration::from_millis(200);
/// Such records are written at once when this many bytes wait, so that no write is very large.
const EAGER_WRITE_BYTES: usize = 1 << 20;
/// Execution pauses while more than this waits for a slow disk.
const MAX_BACKLOG_BYTES: usize = 128 << 20;

pub enum Completion {
    /// The records need no sync.
    None,
    /// Answered by `Input::Persisted`.
    Sequence(u64),
    Channel(oneshot::Sender<()>),
}

pub struct Journal {
    queue: WorkQueue<(Vec<Record>, Completion)>,
    backlog_bytes: Mutex<usize>,
    backlog_shrank: Condvar,
}

fn count_block_bytes(records: &[Record]) -> usize {
    records
        .iter()
        .map(|record| if let Record::Block(block) = record { block.as_bytes().len() } else { 0 })
        .sum()
}

impl Journal {
    pub fn start(shared: &Arc<Shared>, writer: JournalWriter) -> std::io::Result<Arc<Self>> {
        let journal = Arc::new(Self {
            queue: WorkQueue::new(),
            backlog_bytes: Mutex::new(0),
            backlog_shrank: Condvar::new(),
        });
        let worker = journal.clone();
        shared.spawn_thread("journal", move |shared| {
            worker.write_records(shared, writer).context("the journal failed")
        })?;
        Ok(journal)
    }

    pub fn push_records(&self, records: Vec<Record>, completion: Completion) {
        let mut backlog_bytes = self.backlog_bytes.lock();
        *backlog_bytes += count_block_bytes(&records);
        let is_urgent = !matches!(completion, Completion::None) || *backlog_bytes >= EAGER_WRITE_BYTES;
        drop(backlog_bytes);
        self.queue.push_item((records, completion), is_urgent);
    }

    /// Returns once `records` and everything queued earlier are durable.
    pub async fn sync_records(&self, records: Vec<Record>) -> anyhow::Result<()> {
        let (sender, receiver) = oneshot::channel();
        self.push_records(records, Completion::Channel(sender));
        receiver.await.context("the journal has stopped")
    }

    pub fn wait_for_capacity(&self) {
        self.backlog_shrank.wait_while(&mut self.backlog_bytes.lock(), |bytes| *bytes > MAX_BACKLOG_BYTES);
    }

    fn write_records(&self, shared: &Shared, mut writer: JournalWriter) -> attestlog_storage::Result<()> {
        loop {
            let batch = self.queue.take_items(MAX_SYNC_DELAY);
            let start = Instant::now();
            shared.status.lock().journal_write_start = Some(start);
            batch.iter().try_for_each(|(records, _)| writer.append(records))?;
            if writer.has_unsynced_records() {
                writer.sync()?;
                shared.metrics.record_stage(Stage::Sync, start.elapsed());
            }
            shared.status.lock().journal_write_start = None;
            let (mut last_sequence, mut written_bytes) = (None, 0);
            for (records, completion) in batch {
                written_bytes += count_block_bytes(&records);
                match completion {
                    Completion::None => {}
                    Completion::Sequence(sequence) => last_sequence = Some(sequence),
                    Completion::Channel(sender) => drop(sender.send(())),
                }
            }
            if let Some(sequence) = last_sequence {
                shared.tracer.record_sync();
                shared.send_event(Event::Input(Input::Persisted { sequence }));
            }
            *self.backlog_bytes.lock() -= written_bytes;
            self.backlog_shrank.notify_all();
        }
    }
}
