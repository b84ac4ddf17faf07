//! The reads that rest on verifiers' signatures of the answer, since no Merkle proof shows it.

use attestlog_types::statement::{Statement, Subject};
use attestlog_types::wire::encode_frame;
use attestlog_types::{KeyHash, TransferId};

use super::{Client, ClientError, HttpReader, OutcomeReport};
use crate::{HistoryPage, HistoryQuery, HoldRead, Outcome, PastBalance, ReadError, Receipt};

impl Client {
    /// Returns a page with its balances. A period that the verifiers have discarded gives [`ClientError::Unavailable`].
    pub async fn read_history_page(&self, query: HistoryQuery) -> Result<HistoryPage, ClientError> {
        if query.limit == 0 {
            return Err(ClientError::Invalid("limit is 0, expected at least 1".into()));
        }
        if query.from_us > query.to_us {
            let message =
                format!("the period starts at {} us, after its end at {} us", query.from_us, query.to_us);
            return Err(ClientError::Invalid(message));
        }
        self.read_unless_pruned(|reader| async move { reader.read_verifiers_page(query).await }).await
    }

    /// Returns `account` at the last block up to `time_us`. It waits until a later block is final.
    pub async fn read_past_balance(&self, account: u64, time_us: u64) -> Result<PastBalance, ClientError> {
        let genesis_us = self.get_verifier().get_genesis().timestamp_us;
        if time_us < genesis_us {
            return Err(ClientError::Invalid(format!(
                "the time {time_us} us is before the genesis at {genesis_us} us"
            )));
        }
        self.read_unless_pruned(|reader| async move { reader.read_past_balance(account, time_us).await })
            .await
    }

    pub async fn read_hold(&self, id: TransferId) -> Result<HoldRead, ClientError> {
        self.run_read(self.get_reader(), |reader| async move { reader.read_hold(id).await }).await
    }

    /// Returns the reports of the first attempt under `key`, or none while the key is not bound. It submits nothing.
    pub async fn look_up_key(&self, key: &str) -> Result<Vec<OutcomeReport>, ClientError> {
        let key_hash = KeyHash::new(&self.shared.settings.key_namespace, key)
            .map_err(|error| ClientError::Invalid(error.0))?;
        let read =
            self.read_unless_pruned(|reader| async move { reader.look_up_key(key_hash).await }).await?;
        let receipts = Vec::from_iter(read.outcomes.iter().filter_map(Outcome::get_receipt));
        // The members share one proof, which is hashed once.
        let splitter = receipts.first().and_then(|first| first.get_block_receipt().0.create_splitter());
        let create_report = |(receipt, outcome): (&&Receipt, &Outcome)| {
            let portable = splitter.as_ref().and_then(|it| it.extract_entry(receipt.get_block_receipt().1));
            OutcomeReport {
                portable_receipt: Some(encode_frame(&portable.expect("the proof was verified"))),
                ..OutcomeReport::new(receipt.get_entry().operation.id, outcome.clone())
            }
        };
        Ok(receipts.iter().zip(&read.outcomes).map(create_report).collect())
    }

    /// Returns a statement that a quorum has signed, which anyone can verify offline. It needs a gateway.
    pub async fn read_statement(&self, subject: Subject) -> Result<Statement, ClientError> {
        if self.shared.gateways.servers.is_empty() {
            return Err(ClientError::Invalid(
                "a statement needs a gateway, and gateway_urls is empty".into(),
            ));
        }
        self.run_read(self.get_reader(), |reader| async move { reader.fetch_statement(subject).await }).await
    }

    /// Like `run_read`, and ends once every server has said that the data is discarded.
    async fn read_unless_pruned<T, F: Future<Output = Result<T, ReadError>>>(
        &self,
        read: impl Fn(HttpReader) -> F,
    ) -> Result<T, ClientError> {
        let read_once = |reader| {
            let attempt = read(reader);
            async move {
                match attempt.await {
                    Err(ReadError::Pruned { message, is_permanent: true }) => {
                        Ok(Err(ClientError::Unavailable(message)))
                    }
                    result => result.map(Ok),
                }
            }
        };
        self.run_read(self.get_reader(), read_once).await?
    }
}
