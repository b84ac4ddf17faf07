//! Lets any number of reads wait for `min_height` with one query. Theirs would fill the connections to the nodes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use attestlog_client::{ReadError, Reader};
use attestlog_types::wire::{BlockSelector, MAX_WAIT_MS, QueryError};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

const MAX_WAIT: Duration = Duration::from_millis(MAX_WAIT_MS as u64);
const RETRY_DELAY: Duration = Duration::from_millis(50);

pub(crate) struct HeightWaits {
    reader: Reader,
    /// A read may run at low priority, and the query must not.
    runtime: Handle,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// By height. Dropping a sender wakes its reads.
    senders: BTreeMap<u64, watch::Sender<()>>,
    is_polling: bool,
}

impl HeightWaits {
    pub fn new(reader: Reader) -> Arc<Self> {
        Arc::new(Self { reader, runtime: Handle::current(), state: Mutex::default() })
    }

    /// Waits until the floor height is at least `min_height`.
    pub async fn wait_for_height(self: &Arc<Self>, min_height: u64) -> Result<(), QueryError> {
        let mut receiver = {
            let mut state = self.state.lock();
            if !std::mem::replace(&mut state.is_polling, true) {
                self.runtime.spawn(self.clone().poll_heights());
            }
            state.senders.entry(min_height).or_default().subscribe()
        };
        timeout(MAX_WAIT, receiver.changed()).await.ok();
        self.reader.check_log_unchanged().map_err(ReadError::LogChanged)?;
        match self.reader.get_floor_height() {
            height if height < min_height => Err(QueryError::HeightNotReached { min_height, height }),
            _ => Ok(()),
        }
    }

    /// Runs while a read waits.
    async fn poll_heights(self: Arc<Self>) {
        loop {
            let floor_height = self.reader.get_floor_height();
            {
                let (mut state, is_same_log) = (self.state.lock(), self.reader.check_log_unchanged().is_ok());
                state
                    .senders
                    .retain(|height, sender| is_same_log && *height > floor_height && !sender.is_closed());
                state.is_polling = !state.senders.is_empty();
                if !state.is_polling {
                    return;
                }
            }
            let reader = self.reader.with_min_height(floor_height + 1);
            if let Err(error) = reader.read_finality(BlockSelector::Latest).await {
                tracing::debug!(%error, "cannot read a block above height {floor_height}");
                sleep(RETRY_DELAY).await;
            }
        }
    }
}
