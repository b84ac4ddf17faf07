//! Follows the log, and stops if it no longer extends what was delivered.

use std::sync::Arc;
use std::time::Duration;

use attestlog_types::wire::{BlockSelector, LoggedEntry};
use attestlog_types::{Block, Hash, Header, IncarnationId, VerifyError};
use borsh::{BorshDeserialize, BorshSerialize};
use tokio::time::sleep;

use super::reads::RUN_BYTES;
use super::{Client, ClientError, HttpReader};
use crate::reader::StreamPosition;
use crate::{BlockBatch, ReadError};

/// The shortest duration of a poll without blocks.
const MIN_POLL_DURATION: Duration = Duration::from_millis(50);

/// The next position, and the block of the last delivered entry. `height` is 0 while that block is unknown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cursor {
    pub position: u64,
    pub height: u64,
    pub timestamp_us: u64,
    pub block_hash: Hash,
    /// One whose log holds the block. Once the block is pruned, it shows whether a recovery has kept it.
    pub incarnation: IncarnationId,
}

impl Cursor {
    fn from_header(header: &Header, incarnation: IncarnationId) -> Self {
        let (Header { height, timestamp_us, .. }, position) = (*header, header.get_end_position());
        Self { position, height, timestamp_us, block_hash: header.compute_hash(), incarnation }
    }
}

/// The text of the Python and Java clients. It omits the initial incarnation.
impl std::fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}:{}:{}:{}", self.position, self.height, self.timestamp_us, self.block_hash)?;
        if self.incarnation.is_initial() { Ok(()) } else { write!(formatter, ":{}", self.incarnation) }
    }
}

impl std::str::FromStr for Cursor {
    type Err = ClientError;

    fn from_str(text: &str) -> Result<Self, ClientError> {
        let parse_fields = || {
            let mut fields = text.trim().splitn(5, ':');
            Some(Self {
                position: fields.next()?.parse().ok()?,
                height: fields.next()?.parse().ok()?,
                timestamp_us: fields.next()?.parse().ok()?,
                block_hash: fields.next()?.parse().ok()?,
                incarnation: fields.next().map(str::parse).transpose().ok()?.unwrap_or_default(),
            })
        };
        parse_fields().ok_or_else(|| {
            ClientError::Invalid(format!(
                "cursor must be POSITION:HEIGHT:TIMESTAMP:HASH[:INCARNATION], got {text:?}"
            ))
        })
    }
}

/// Where [`Client::poll_log`] continues. Only `cursor` needs to be stored.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct FollowerState {
    pub cursor: Cursor,
    /// Follows the verified hash chain that starts at the cursor's block, which has no undelivered entry.
    tip: Option<StreamPosition>,
}

impl From<Cursor> for FollowerState {
    fn from(cursor: Cursor) -> Self {
        Self { cursor, tip: None }
    }
}

/// Consecutive entries, possibly none.
#[derive(Debug, Default)]
pub struct EntryBatch {
    /// Those that have one of the entries.
    pub blocks: Vec<Arc<Block>>,
    pub first_position: u64,
    /// For the cursors of the entries.
    pub incarnation: IncarnationId,
}

impl EntryBatch {
    pub fn iter_entries(&self) -> impl Iterator<Item = LoggedEntry> {
        let entries = self.blocks.iter().flat_map(|block| block.iter_logged_entries());
        entries.skip_while(|entry| entry.position < self.first_position)
    }
}

/// The inner error is the cursor's, which no other attempt changes.
type PollResult = Result<Result<(FollowerState, EntryBatch), ClientError>, ReadError>;

impl Client {
    /// Returns the entries after `state` and advances it, or waits about 2 s and returns none. After an error
    /// `state` is still valid, but [`ClientError::LogDiverged`] repeats.
    pub async fn poll_log(&self, state: &mut FollowerState) -> Result<EntryBatch, ClientError> {
        let (current, min_duration) = (*state, sleep(MIN_POLL_DURATION));
        let (next, batch) =
            self.run_read(self.create_block_reader(), |reader| self.poll_once(reader, current)).await??;
        if next.tip.map(|tip| tip.next_height) == current.tip.map(|tip| tip.next_height) {
            min_duration.await;
        }
        *state = next;
        Ok(batch)
    }

    async fn poll_once(&self, reader: HttpReader, mut state: FollowerState) -> PollResult {
        if state.tip.is_none() && state.cursor.height == 0 {
            match state.find_position(&reader).await? {
                Ok((found, _))
                    if found.tip.is_some_and(|tip| tip.next_height <= reader.get_floor_height()) =>
                {
                    state = found
                }
                result => return Ok(result),
            }
        }
        let FollowerState { cursor, tip } = state;
        let position = tip.unwrap_or(StreamPosition { next_height: cursor.height, parent_hash: None });
        let state = match self.read_run(&reader, position, RUN_BYTES).await {
            Ok(Some(batch)) => return Ok(state.deliver_batch(batch)),
            Ok(None) if tip.is_some() => state,
            // The log ends below the cursor's block, or the blocks after it are pruned.
            Ok(None) | Err(ReadError::Pruned { .. }) => return state.find_position(&reader).await,
            // The lost blocks may all be empty, so the check starts again at the cursor's block.
            Err(ReadError::LogChanged(_)) if tip.is_some() => cursor.into(),
            // A round shows whether a recovery has shortened the log.
            Err(error) => return reader.ensure_fresh().await.and(Err(error)),
        };
        Ok(Ok((state, EntryBatch::default())))
    }
}

impl FollowerState {
    /// Sets `tip` by the cursor's position, where no hash chain leads there.
    async fn find_position(mut self, reader: &HttpReader) -> PollResult {
        let (Cursor { position, height, block_hash, incarnation, .. }, old_tip) = (self.cursor, self.tip);
        let head = reader.read_finality(BlockSelector::Latest).await?.header;
        let (epochs, is_fresh) = (reader.get_epochs(), reader.is_fresh());
        if height > 0 {
            match epochs.get_lineage().check_survival(incarnation, height, &block_hash) {
                Err(error) if is_fresh || matches!(error, VerifyError::ReplacedBlock { .. }) => {
                    return Ok(Err(self.create_divergence_error(&error.to_string())));
                }
                _ if head.height < height && !is_fresh => return Ok(Ok((self, EntryBatch::default()))),
                _ if head.get_end_position() < position => {
                    return Ok(Err(self.create_divergence_error(&format!(
                        "it ends before that at height {}",
                        head.height
                    ))));
                }
                _ => {}
            }
        }
        if head.get_end_position() <= position {
            self.tip = Some(StreamPosition::from_last_header(&head));
            // Without that block, a recovery could put new entries before the position unnoticed. It may be pruned.
            if height == 0
                && (1..=head.get_end_position()).contains(&position)
                && let Ok(proof) = reader.read_finality(BlockSelector::Position(position - 1)).await
            {
                self.cursor = Cursor::from_header(&proof.header, epochs.get_incarnation());
            }
            return Ok(Ok((self, EntryBatch::default())));
        }
        let next = reader.read_finality(BlockSelector::Position(position)).await?.header;
        let is_continuation = match next.height.checked_sub(height) {
            Some(0) => next.compute_hash() == block_hash,
            Some(distance) => {
                next.first_position == position && (distance > 1 || next.parent_hash == block_hash)
            }
            None => false,
        };
        if height > 0 && !is_continuation {
            let evidence = format!("the next position is in the block at height {}", next.height);
            return Ok(Err(self.create_divergence_error(&evidence)));
        } else if old_tip.is_some_and(|tip| tip.next_height == next.height) {
            return Err(ReadError::NotFound(format!("the block at height {} is pruned", next.height)));
        }
        self.tip = Some(StreamPosition { next_height: next.height, parent_hash: Some(next.parent_hash) });
        Ok(Ok((self, EntryBatch::default())))
    }

    fn deliver_batch(mut self, batch: BlockBatch) -> Result<(Self, EntryBatch), ClientError> {
        let (Cursor { position, height, block_hash, .. }, mut blocks) = (self.cursor, batch.blocks);
        let first = blocks[0].get_header();
        if self.tip.is_none() && blocks[0].get_hash() != block_hash {
            return Err(self.create_divergence_error(&format!(
                "its block at that height has hash {}",
                blocks[0].get_hash()
            )));
        } else if self.tip.is_none()
            && !(first.first_position + 1..=first.get_end_position()).contains(&position)
        {
            let message = format!("cursor position {position} is outside its block at height {height}");
            return Err(ClientError::Invalid(message));
        }
        self.tip = Some(StreamPosition::from_last_header(&batch.finality.header));
        let incarnation =
            batch.finality.certificate.map(|certificate| certificate.incarnation).unwrap_or_default();
        // A block that ends at `position` becomes the cursor's too, so that its loss is noticed.
        blocks.retain(|block| {
            block.get_header().entry_count > 0 && block.get_header().get_end_position() >= position
        });
        self.cursor =
            blocks.last().map_or(self.cursor, |block| Cursor::from_header(block.get_header(), incarnation));
        blocks.retain(|block| block.get_header().get_end_position() > position);
        Ok((self, EntryBatch { blocks, first_position: position, incarnation }))
    }

    fn create_divergence_error(&self, evidence: &str) -> ClientError {
        let Cursor { position, height, block_hash, .. } = self.cursor;
        ClientError::LogDiverged(format!(
            "the log no longer extends position {}, delivered from the block at height {height} with hash \
             {block_hash}: {evidence}",
            position.saturating_sub(1)
        ))
    }
}
