//! A query service over a log in memory, and requests to a router over it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use attestlog_api::{ApiState, QueryService, async_trait, create_router};
use attestlog_config::Scope;
use attestlog_types::epoch::EpochChain;
use attestlog_types::health::{NodeSummary, ProblemKind};
use attestlog_types::testing::{GENESIS_TIMESTAMP_US, TestCluster};
use attestlog_types::wire::*;
use attestlog_types::*;
use axum::Router;
use axum::body::Body;
use axum::http::{HeaderMap, Request};
use http_body_util::BodyExt;
use serde_json::Value;
use tokio::sync::watch;
use tower::ServiceExt;

pub const ISSUER_ID: u64 = u64::MAX;
/// The mock lacks the history of this id.
pub const UNAVAILABLE_POSITION: u64 = 777_777;

/// Returns the id of the entry at `position`.
pub fn make_id(position: u64) -> TransferId {
    TransferId::new(GENESIS_TIMESTAMP_US / 1000, position.into())
}

pub struct MockService {
    pub cluster: TestCluster,
    pub is_ready: AtomicBool,
    blocks: watch::Sender<Vec<Arc<Block>>>,
}

impl MockService {
    /// Block `h` has the timestamp genesis + `h` seconds. Every third entry is rejected.
    pub fn new(block_sizes: &[u64]) -> Arc<Self> {
        let cluster = TestCluster::new(&[4, 3, 2, 1], 2, 10);
        let service = Self { cluster, is_ready: true.into(), blocks: watch::Sender::default() };
        block_sizes.iter().for_each(|size| service.append_block(*size));
        Arc::new(service)
    }

    pub fn append_block(&self, entry_count: u64) {
        let parent = *self.list_headers().last().unwrap();
        let positions = parent.get_end_position()..parent.get_end_position() + entry_count;
        let to_operation = |position| Operation::new_transfer(make_id(position), 1, ISSUER_ID, position);
        let operations: Vec<_> = positions.clone().map(to_operation).collect();
        let envelopes: Vec<_> =
            operations.chunks(100).map(|chunk| self.cluster.sign_envelope(chunk.to_vec())).collect();
        let to_result =
            |position| if position % 3 == 2 { ResultCode::InsufficientFunds } else { ResultCode::Committed };
        let (body, results) =
            (BlockBody::from_envelopes(&envelopes).unwrap(), positions.map(to_result).collect());
        let timestamp_us = parent.timestamp_us + 1_000_000;
        let block = Block::assemble(&parent, timestamp_us, body, results, Hash::ZERO, parent.state_root);
        self.blocks.send_modify(|blocks| blocks.push(Arc::new(block)));
    }

    pub fn create_router(self: &Arc<Self>) -> Router {
        create_router(ApiState::new(self.cluster.genesis.clone(), self.clone(), |token| match token {
            "all" => Some(Scope::ALL.into_iter().collect()),
            "monitor" => Some([Scope::Monitor].into_iter().collect()),
            "submit" => Some([Scope::Submit].into_iter().collect()),
            _ => None,
        }))
    }

    pub async fn send(
        self: &Arc<Self>,
        method: &str,
        path: &str,
        token: Option<&str>,
        body: impl Into<Body>,
    ) -> Reply {
        let mut request = Request::builder().method(method).uri(path);
        if let Some(token) = token {
            request = request.header("authorization", format!("Bearer {token}"));
        }
        let response = self.create_router().oneshot(request.body(body.into()).unwrap()).await.unwrap();
        let (parts, body) = response.into_parts();
        let bytes = body.collect().await.unwrap().to_bytes().to_vec();
        let json = serde_json::from_slice(&bytes).unwrap_or_default();
        Reply { status: parts.status.as_u16(), headers: parts.headers, json, bytes }
    }

    pub async fn get(self: &Arc<Self>, path: &str) -> Reply {
        self.send("GET", path, Some("all"), "").await
    }

    fn list_headers(&self) -> Vec<Header> {
        let mut headers = vec![*self.cluster.genesis.get_header()];
        headers.extend(self.blocks.borrow().iter().map(|block| *block.get_header()));
        headers
    }

    /// Only the head has its own certificate.
    fn prove_height(&self, height: u64) -> FinalityProof {
        let headers = self.list_headers().split_off(height as usize);
        let certificate = Some(self.cluster.certify_header(headers.last().unwrap()));
        FinalityProof { header: headers[0], descendants: headers[1..].to_vec(), certificate }
    }

    async fn wait_for_height(&self, height: u64, wait_ms: u32) -> bool {
        let mut receiver = self.blocks.subscribe();
        let reached = receiver.wait_for(|blocks| blocks.len() as u64 >= height);
        tokio::time::timeout(Duration::from_millis(wait_ms.into()), reached).await.is_ok()
    }

    fn find_header(&self, selector: BlockSelector) -> Option<Header> {
        let headers = self.list_headers();
        let header = match selector {
            BlockSelector::Latest => headers.last(),
            BlockSelector::Height(height) => headers.get(height as usize),
            BlockSelector::Position(position) => {
                headers.iter().find(|header| header.get_end_position() > position)
            }
            BlockSelector::TimeUs(time_us) => {
                headers.windows(2).find(|pair| pair[1].timestamp_us > time_us).map(|pair| &pair[0])
            }
        };
        header.copied()
    }

    /// Answers with the whole range of each block that holds a requested id.
    fn look_up(&self, ids: &[TransferId]) -> LookupAnswer {
        let blocks = self.blocks.borrow().clone();
        let holds_id =
            |block: &Block, id: &TransferId| block.iter_entries().any(|entry| entry.operation.id == *id);
        let receipts = blocks.iter().filter(|block| ids.iter().any(|id| holds_id(block, id))).map(|block| {
            RangeReceipt::new(block, 0..block.get_results().len(), self.prove_height(block.get_height()))
        });
        let (unavailable, absent): (Vec<_>, Vec<_>) = (ids.iter())
            .filter(|id| !blocks.iter().any(|block| holds_id(block, id)))
            .partition(|id| **id == make_id(UNAVAILABLE_POSITION));
        let absence = (!absent.is_empty())
            .then(|| AbsenceStatement::sign(&self.cluster.committee, 0, &self.cluster.node_keys[0], absent));
        LookupAnswer {
            receipts: receipts.map(Into::into).collect(),
            absence,
            unavailable,
            pruned: Vec::new(),
        }
    }

    fn list_history(&self, times_us: std::ops::Range<u64>, from_position: u64, limit: u32) -> Answer {
        let blocks = self.blocks.borrow().clone();
        let entries = blocks.iter().flat_map(|block| {
            let Header { height, timestamp_us, first_position, .. } = *block.get_header();
            let entries = (first_position..).zip(block.iter_entries());
            entries.map(move |(position, entry)| LoggedEntry { position, height, timestamp_us, entry })
        });
        let mut matches =
            entries.filter(|entry| entry.position >= from_position && times_us.contains(&entry.timestamp_us));
        let entries = matches.by_ref().take(limit as usize).collect();
        Answer::AccountHistory {
            entries,
            balances: None,
            next_position: matches.next().map(|entry| entry.position),
        }
    }

    async fn answer_query(&self, query: Query) -> Result<Answer, QueryError> {
        Ok(match query {
            Query::Status => Answer::Status(Box::new(NodeStatus {
                name: "verifier-0".into(),
                ready: self.is_ready.load(Ordering::Relaxed),
                head: self.find_header(BlockSelector::Latest),
                view: 3,
                sequencer: self.cluster.committee.get_view_sequencer(3),
                vote_heights: vec![2, 2, 1, 0],
                clock_us: attestlog_types::testing::GENESIS_TIMESTAMP_US,
                ..NodeStatus::default()
            })),
            Query::Account { id, .. } => {
                let issuer = Account::new(id, Currency::TEST, AccountKind::Issuer, -Account::MAX_BALANCE);
                Answer::Account {
                    account: [1, ISSUER_ID].contains(&id).then_some(issuer.into()),
                    proof: None,
                    terms_proof: None,
                }
            }
            Query::Fact { subject: statement::Subject::Hold(id), .. } => {
                let hold =
                    (id == make_id(2)).then(|| Hold { debit: ISSUER_ID, amount: 5, ..Hold::default() });
                let fact = statement::Fact::Hold { id, hold };
                let claim =
                    statement::Claim { epoch: 0, height: 1, block_hash: Hash::ZERO, timestamp_us: 0, fact };
                Answer::Fact { claim: claim.into(), signature: None }
            }
            Query::Lookup { ids } => Answer::Lookup(self.look_up(&ids)),
            Query::Finality(selector) => {
                let header =
                    self.find_header(selector).ok_or(QueryError::NotFound("not final yet".into()))?;
                Answer::Finality(Box::new(self.prove_height(header.height)))
            }
            // At most two blocks, so that a page takes several reads.
            Query::Blocks { from_height, wait_ms, .. } => {
                self.wait_for_height(from_height, wait_ms).await;
                let blocks = self.blocks.borrow();
                let blocks = blocks.iter().skip(from_height as usize - 1).take(2);
                Answer::Blocks {
                    blocks: blocks.map(|block| block.as_bytes().clone()).collect(),
                    finality: None,
                }
            }
            Query::AccountHistory(query) => {
                self.list_history(query.from_us..query.to_us, query.from_position, query.limit)
            }
            Query::Reports => Answer::Reports(vec![r#"{"kind":"divergence"}"#.into()]),
            query => return Err(QueryError::Unavailable(format!("the mock does not answer {query:?}"))),
        })
    }
}

#[async_trait]
impl QueryService for MockService {
    async fn survey_nodes(&self) -> BTreeMap<NodeIndex, NodeSummary> {
        [(
            0,
            NodeSummary {
                height: Some(2),
                is_voting: false,
                problem: Some(ProblemKind::Replay),
                delays: Vec::new(),
            },
        )]
        .into()
    }

    async fn run_query(&self, min_height: u64, query: Query) -> Result<QueryReply, QueryError> {
        let get_height = || self.blocks.borrow().len() as u64;
        if query != Query::Status {
            if !self.is_ready.load(Ordering::Relaxed) {
                return Err(QueryError::NotReady);
            }
            if !self.wait_for_height(min_height, MAX_WAIT_MS).await {
                return Err(QueryError::HeightNotReached { min_height, height: get_height() });
            }
        }
        let answer = self.answer_query(query).await?;
        Ok(QueryReply { height: get_height(), answer })
    }

    fn get_epochs(&self) -> EpochChain {
        EpochChain::new(self.cluster.genesis.clone())
    }

    fn encode_metrics(&self) -> String {
        "attestlog_height 1\n# EOF\n".into()
    }
}

pub struct Reply {
    pub status: u16,
    pub headers: HeaderMap,
    pub json: Value,
    pub bytes: Vec<u8>,
}

impl Reply {
    #[track_caller]
    pub fn assert_problem(&self, expected_status: u16, expected_text: &str) {
        assert_eq!(self.status, expected_status, "{}", self.json);
        assert_eq!(self.headers["content-type"], "application/problem+json");
        assert_eq!(self.json["status"], expected_status);
        assert!(self.json["detail"].as_str().unwrap().contains(expected_text), "{}", self.json);
    }
}

pub fn decode_hex<T: borsh::BorshDeserialize>(value: &Value) -> T {
    borsh::from_slice(&const_hex::decode(value.as_str().unwrap()).unwrap()).unwrap()
}
