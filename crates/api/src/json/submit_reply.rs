//! Encodes [`SubmitResults`], at once or in parts. The JSON repeats a block's proof for each of its entries, so it can
//! be a hundred times larger than the outcomes.

use attestlog_client::Outcome;
use attestlog_types::Operation;
use attestlog_types::epoch::EpochChain;
use serde::Serialize;
use tokio::sync::mpsc;

use super::outcome::iter_results;
use super::{Hex, ResultBuilder, SubmitResults, encode_epoch_proofs};

/// A reply with more receipts takes about a millisecond to build, so it is built off the async workers.
const MAX_INLINE_RECEIPTS: usize = 64;
const MIN_PART_BYTES: usize = 16 << 10;

pub struct SubmitReply {
    pub operations: Vec<Operation>,
    pub outcomes: Vec<Outcome>,
    pub with_receipts: bool,
    /// The source of `epoch_proofs`, and the latest epoch that the caller knows.
    pub epochs: Option<(EpochChain, u64)>,
    /// See [`SubmitResults::with_filter`].
    pub can_disclose: Box<dyn Fn(&Operation) -> bool + Send + Sync>,
}

impl SubmitReply {
    pub(crate) fn is_large(&self) -> bool {
        let proof_count = self.epochs.as_ref().map_or(0, |(epochs, epoch)| epochs.get_links(*epoch).len());
        SubmitResults::count_receipts(&self.outcomes, self.with_receipts) + proof_count > MAX_INLINE_RECEIPTS
    }

    pub(crate) fn encode_json(&self) -> Vec<u8> {
        let Self { operations, outcomes, with_receipts, epochs, can_disclose } = self;
        let results = SubmitResults {
            epoch_proofs: epochs.as_ref().and_then(|(epochs, epoch)| encode_epoch_proofs(epochs, *epoch)),
            ..SubmitResults::with_filter(operations, outcomes, *with_receipts, can_disclose)
        };
        serde_json::to_vec(&results).expect("the results have only string keys")
    }

    /// Sends the bytes of [`Self::encode_json`], and encodes each part only when `sender` has taken the one before.
    /// Returns `None` if the receiver is dropped.
    pub(crate) async fn send_json_parts(self, sender: mpsc::Sender<Vec<u8>>) -> Option<()> {
        let Self { operations, outcomes, with_receipts, epochs, can_disclose } = &self;
        let (mut writer, mut builder) = (PartWriter { part: Vec::new(), sender }, ResultBuilder::default());
        let mut result_ids = Vec::new();
        let results = iter_results(&mut builder, operations, outcomes, *with_receipts, can_disclose);
        writer.write_text("{\"results\":[").await?;
        writer.write_items(results.inspect(|result| result_ids.push(result.id))).await?;
        builder.retain_neighbors(can_disclose);
        let mut linked_entries = builder.iter_linked_entries(result_ids.into_iter()).peekable();
        if linked_entries.peek().is_some() {
            writer.write_text("],\"linked_entries\":[").await?;
            writer.write_items(linked_entries).await?;
        }
        writer.write_text("]").await?;
        let proofs = epochs.as_ref().map(|(epochs, epoch)| epochs.get_links(*epoch)).unwrap_or_default();
        if !proofs.is_empty() {
            writer.write_text(",\"epoch_proofs\":\"").await?;
            writer.write_hex(Hex::encode_value(&(proofs.len() as u32))).await?;
            for proof in &proofs {
                writer.write_hex(Hex::encode_value(proof)).await?;
            }
            writer.write_text("\"").await?;
        }
        writer.part.push(b'}');
        writer.sender.send(writer.part).await.ok()
    }
}

struct PartWriter {
    part: Vec<u8>,
    sender: mpsc::Sender<Vec<u8>>,
}

impl PartWriter {
    async fn write_text(&mut self, text: &str) -> Option<()> {
        self.part.extend(text.as_bytes());
        if self.part.len() >= MIN_PART_BYTES {
            self.sender.send(std::mem::take(&mut self.part)).await.ok()?;
        }
        Some(())
    }

    async fn write_hex(&mut self, Hex(bytes): Hex) -> Option<()> {
        self.write_text(&const_hex::encode(bytes)).await
    }

    async fn write_items(&mut self, items: impl Iterator<Item = impl Serialize>) -> Option<()> {
        for (index, item) in items.enumerate() {
            self.part.extend((index > 0).then_some(b','));
            self.write_text(&serde_json::to_string(&item).expect("an item has only string keys")).await?;
        }
        Some(())
    }
}
