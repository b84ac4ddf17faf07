//! The one log behind all mock nodes, and the answers of an honest node.

use std::sync::Arc;

use attestlog_client::get_unix_time_us;
use attestlog_ledger::{ExecutionPath, Ledger, LedgerConfig};
use attestlog_types::account_denial::AccountDenial;
use attestlog_types::attestation::{Attestation, hash_answer};
use attestlog_types::epoch::testing::TestKeys;
use attestlog_types::epoch::{ChainLink, EpochChain, EpochConfig, EpochConfirmation, EpochProof, HeaderPath};
use attestlog_types::freshness_proof::{CommitStatement, FreshBound, FreshnessProof};
use attestlog_types::header_confirmation::HeaderConfirmation;
use attestlog_types::history::{HistoryQuery, PastBalance};
use attestlog_types::renewal::Renewal;
use attestlog_types::state::generate_accounts;
use attestlog_types::statement::{Claim, Fact, Subject};
use attestlog_types::testing::TestCluster;
use attestlog_types::wire::{
    Answer, BlockSelector, LoggedEntry, LookupAnswer, Query, QueryError, QueryReply, ServerMessage,
    encode_frame,
};
use attestlog_types::{
    AbsenceStatement, AccountMultiproof, Block, BlockReceipt, Committee, Entry, Envelope, FinalityProof,
    NodeIndex, RangeReceipt, Signature, TransferId,
};

const BLOCKS_PER_REPLY: usize = 2;
/// Old enough to look stale, and to leave room for backdated blocks.
const FIRST_BLOCK_AGE_US: u64 = 600_000_000;

pub struct Chain {
    pub keys: Arc<TestCluster>,
    pub epochs: EpochChain,
    ledger: Ledger,
    /// `blocks[i]` has height `i + 1`.
    pub blocks: Vec<Block>,
    /// Those of each block.
    envelopes: Vec<Vec<Envelope>>,
    /// The one that has certified each block.
    committees: Vec<Arc<Committee>>,
}

impl Chain {
    pub fn new(keys: Arc<TestCluster>) -> Self {
        let mut chain = Self::from_genesis(keys);
        chain.append_block_at(get_unix_time_us() - FIRST_BLOCK_AGE_US, &[]);
        chain
    }

    fn from_genesis(keys: Arc<TestCluster>) -> Self {
        let accounts = generate_accounts(keys.genesis.account_count);
        let ledger = Ledger::from_accounts(keys.genesis.clone(), LedgerConfig::default(), accounts).unwrap();
        Self {
            epochs: EpochChain::new(keys.genesis.clone()),
            keys,
            ledger,
            blocks: Vec::new(),
            envelopes: Vec::new(),
            committees: Vec::new(),
        }
    }

    pub fn copy_log(&self) -> Self {
        self.copy_prefix(self.get_height())
    }

    /// Returns the log as a backup at `height` holds it.
    pub fn copy_prefix(&self, height: u64) -> Self {
        let mut copy = Self::from_genesis(self.keys.clone());
        for (block, envelopes) in self.blocks.iter().zip(&self.envelopes).take(height as usize) {
            copy.append_block_at(block.get_header().timestamp_us, envelopes);
        }
        copy.committees = self.committees[..height as usize].into();
        let is_held = |link: &ChainLink| match link {
            ChainLink::Epoch(proof) => proof.boundary.height <= height,
            ChainLink::Recovery(proof) => proof.proposal.base.height < height || height == self.get_height(),
        };
        copy.epochs.append_links(self.epochs.get_links(0).into_iter().take_while(is_held)).unwrap();
        copy
    }

    /// Starts a new incarnation above the last block.
    pub fn recover_log(&mut self) {
        let base = *self.blocks.last().unwrap().get_header();
        let start_us = get_unix_time_us().max(base.timestamp_us + 1);
        let proof = TestKeys::new(&self.keys).prove_recovery(&self.epochs, base, Vec::new(), start_us);
        self.epochs.append_link(proof).unwrap();
    }

    pub fn get_height(&self) -> u64 {
        self.blocks.len() as u64
    }

    pub fn append_block(&mut self, envelopes: &[Envelope]) {
        self.append_block_at(get_unix_time_us(), envelopes);
    }

    pub fn append_block_at(&mut self, time_us: u64, envelopes: &[Envelope]) {
        let timestamp_us = time_us.max(self.ledger.get_tip().timestamp_us + 1);
        let block = self.ledger.build_block(
            self.ledger.get_tip_hash(),
            timestamp_us,
            envelopes,
            ExecutionPath::Plain,
        );
        self.blocks.push(block.unwrap());
        self.envelopes.push(envelopes.into());
        self.committees.push(self.epochs.get_latest().clone());
        self.ledger.finalize(self.get_height());
    }

    /// Appends a boundary. `change` must add no key.
    pub fn end_epoch(&mut self, change: impl FnOnce(&mut EpochConfig)) {
        self.end_epoch_at(get_unix_time_us(), change);
    }

    pub fn end_epoch_at(&mut self, time_us: u64, change: impl FnOnce(&mut EpochConfig)) {
        let create_id = || TransferId::new(time_us / 1000, rand::random());
        let (keys, state) =
            (TestKeys::new(&self.keys), self.ledger.get_epoch_state(self.get_height()).unwrap());
        let mut config = state.current.create_successor();
        change(&mut config);
        let signed =
            keys.sign_proposal(&state.current, state.create_proposal(&self.keys.genesis, config.clone()));
        self.append_block_at(
            time_us,
            &[
                self.keys.sign_schedule_envelope(create_id(), &signed),
                self.keys.sign_activation_envelope(create_id(), &keys.sign_readiness(&config, time_us)),
            ],
        );
        let FinalityProof { header: boundary, certificate, .. } = *self.prove_finality(self.get_height());
        let proof = EpochProof { boundary, certificate: certificate.unwrap(), next_config: config.into() };
        self.epochs.append_proof(proof).unwrap();
    }

    /// Finalizes `envelope` in a block of its own and returns its `Finality` and `Receipt` messages.
    pub fn include_envelope(&mut self, request_id: u64, envelope: Envelope) -> Vec<ServerMessage> {
        self.append_block(&[envelope]);
        self.create_receipt_messages(request_id)
    }

    /// Returns the messages for the only envelope of the last block.
    pub fn create_receipt_messages(&self, request_id: u64) -> Vec<ServerMessage> {
        let block = self.blocks.last().unwrap();
        let results = block.get_results().to_vec();
        let proof = block.get_entry_tree().prove_range(0..results.len());
        let finality = ServerMessage::Finality(self.prove_finality(self.get_height()));
        vec![
            finality,
            ServerMessage::Receipt {
                request_id,
                first_index: 0,
                results,
                effects: block.get_effects().to_vec(),
                proof,
            },
        ]
    }

    pub fn prove_finality(&self, height: u64) -> Box<FinalityProof> {
        let header = *self.blocks[height as usize - 1].get_header();
        let committee = &self.committees[height as usize - 1];
        let certificate = Some(match committee.epoch > 0 || !committee.get_incarnation().is_initial() {
            true => TestKeys::new(&self.keys).certify_header(committee, &header),
            false => self.keys.certify_header(&header),
        });
        Box::new(FinalityProof { header, descendants: Vec::new(), certificate })
    }

    pub fn prove_accounts(&self, ids: &[u64], height: u64) -> Option<AccountMultiproof> {
        self.ledger.prove_accounts(ids, height).unwrap()
    }

    pub fn list_entries(&self) -> Vec<LoggedEntry> {
        let entries = self
            .blocks
            .iter()
            .flat_map(|block| block.iter_entries().map(|entry| (block.get_header(), entry)));
        let to_logged = |(position, (header, entry)): (u64, (&attestlog_types::Header, Entry))| LoggedEntry {
            position,
            height: header.height,
            timestamp_us: header.timestamp_us,
            entry,
        };
        (0..).zip(entries).map(to_logged).collect()
    }

    pub fn prove_entry(&self, position: u64) -> RangeReceipt {
        let block =
            self.blocks.iter().find(|block| position < block.get_header().get_end_position()).unwrap();
        let index = (position - block.get_header().first_position) as usize;
        RangeReceipt::new(block, index..index + 1, *self.prove_finality(block.get_height()))
    }

    fn prove_with_links(&self, position: u64) -> BlockReceipt {
        let RangeReceipt { finality, first_index, .. } = self.prove_entry(position);
        let indexes = BlockReceipt::add_adjacent_indexes([first_index], finality.header.entry_count);
        BlockReceipt::new(&self.blocks[finality.header.height as usize - 1], indexes, finality)
    }

    pub fn sign_claim(&self, node: NodeIndex, claim: &Claim) -> Signature {
        claim.sign(
            self.epochs.get_committee(claim.epoch).unwrap_or(self.epochs.get_latest()),
            &self.keys.node_keys[usize::from(node)],
        )
    }

    pub fn sign_renewal(&self, node: NodeIndex, header: attestlog_types::Header) -> Answer {
        let signature =
            Renewal::sign_header(self.epochs.get_latest(), &self.keys.node_keys[usize::from(node)], &header);
        Answer::RenewalSignature { header: header.into(), signature }
    }

    pub fn sign_absence(&self, node: NodeIndex, ids: Vec<TransferId>) -> AbsenceStatement {
        AbsenceStatement::sign(self.epochs.get_latest(), node, &self.keys.node_keys[usize::from(node)], ids)
    }

    pub fn answer_query(&self, node: NodeIndex, query: &Query) -> Result<QueryReply, QueryError> {
        self.answer_query_at(node, self.get_height(), query)
    }

    /// State reads, blocks and the latest header are answered at `height`.
    pub fn answer_query_at(
        &self,
        node: NodeIndex,
        height: u64,
        query: &Query,
    ) -> Result<QueryReply, QueryError> {
        let requested_height = match *query {
            Query::Fact { height, .. } | Query::StateManifest { height } => height,
            Query::StateChunk { height, .. }
            | Query::HeaderConfirmations { height }
            | Query::RenewalSignature { height, .. }
            | Query::HeaderPath { last_height: height, .. } => Some(height),
            Query::Entries { position, .. } => {
                Some(self.select_height(height, BlockSelector::Position(position))?)
            }
            _ => None,
        };
        if requested_height > Some(self.get_height()) {
            return Err(QueryError::NotFound("no such block".into()));
        }
        let (committee, key) = (self.epochs.get_latest(), &self.keys.node_keys[usize::from(node)]);
        let is_verifier = committee.is_verifier(node);
        let answer = match *query {
            Query::Accounts { ref ids, ref certificate } => Answer::Accounts {
                proof: self.prove_accounts(ids, height),
                finality: certificate
                    .as_ref()
                    .is_none_or(|certificate| certificate.vote.height != height)
                    .then(|| self.prove_finality(height)),
            },
            Query::CommitHeight => Answer::CommitHeight(height),
            Query::CommitStatement { ref challenge } => Answer::CommitStatement(CommitStatement::sign(
                committee,
                node,
                key,
                challenge,
                FreshBound::new(height, self.blocks[height as usize - 1].get_header()),
            )),
            Query::FreshHead { nonce } => {
                let (head, challenge) =
                    (self.prove_finality(height), FreshnessProof::compute_challenge(&[nonce]));
                let sign = |verifier| {
                    let key = &self.keys.node_keys[usize::from(verifier)];
                    CommitStatement::sign(
                        committee,
                        verifier,
                        key,
                        &challenge,
                        FreshBound::new(height, &head.header),
                    )
                };
                let statements = committee.get_verifiers().map(sign).collect();
                let round = FreshnessProof { epoch: committee.epoch, nonces: vec![nonce], statements };
                Answer::FreshHead { round, head }
            }
            Query::HeaderConfirmations { height } => {
                let header = self.prove_finality(height).header;
                let confirmation =
                    is_verifier.then(|| HeaderConfirmation::sign(committee, node, key, &header));
                Answer::HeaderConfirmations(Vec::from_iter(confirmation))
            }
            Query::EpochConfirmations { ref nonce } => Answer::EpochConfirmations(Vec::from_iter(
                is_verifier.then(|| EpochConfirmation::sign(committee, node, key, nonce)),
            )),
            Query::AccountDenials(ref request) => {
                let is_denied = is_verifier && self.prove_accounts(&[request.account], height).is_none();
                Answer::AccountDenials(Vec::from_iter(
                    is_denied.then(|| AccountDenial::sign(committee, node, key, request, height)),
                ))
            }
            Query::Lookup { ref ids } | Query::CompactLookup { ref ids, .. } => {
                Answer::Lookup(self.lookup_ids(node, ids))
            }
            Query::Fact { subject, height: requested, with_signature } => {
                let height = requested.unwrap_or(height);
                let fact = match subject {
                    Subject::Account(id) => {
                        Fact::Account { id, state: self.ledger.read_account_state(id, height).unwrap() }
                    }
                    Subject::Hold(id) => Fact::Hold { id, hold: self.ledger.read_hold(id, height).unwrap() },
                    Subject::Key(key) => {
                        Fact::Key { key, position: self.ledger.read_key_position(key, height).unwrap() }
                    }
                    Subject::BatchRecords { .. } => return Err(QueryError::Unavailable("not mocked".into())),
                };
                let header = self.prove_finality(height).header;
                let (block_hash, timestamp_us) = (header.compute_hash(), header.timestamp_us);
                let claim = Box::new(Claim { epoch: header.epoch, height, block_hash, timestamp_us, fact });
                Answer::Fact { signature: with_signature.then(|| self.sign_claim(node, &claim)), claim }
            }
            Query::Entries { position, count } => {
                let RangeReceipt { finality, first_index, .. } = self.prove_entry(position);
                let indexes = (first_index..finality.header.entry_count.min(first_index + count)).collect();
                let block = &self.blocks[finality.header.height as usize - 1];
                Answer::Entries(Some(BlockReceipt::new(block, indexes, finality).into()))
            }
            Query::Finality(selector) => {
                Answer::Finality(self.prove_finality(self.select_height(height, selector)?))
            }
            Query::Blocks { from_height, .. } => {
                let blocks = self.blocks[..height as usize]
                    .iter()
                    .skip(from_height as usize - 1)
                    .take(BLOCKS_PER_REPLY);
                let finality =
                    blocks.clone().next_back().map(|block| self.prove_finality(block.get_height()));
                Answer::Blocks { blocks: blocks.map(|block| block.as_bytes().clone()).collect(), finality }
            }
            Query::Signer { public_key } => {
                let mut signers = (0..).zip(self.ledger.read_manifest(height).unwrap().signers);
                Answer::Signer(signers.find(|(_, signer)| signer.public_key == public_key))
            }
            Query::StateManifest { height: requested } => {
                let height = requested.unwrap_or(height);
                let manifest = self.ledger.read_manifest(height).unwrap();
                Answer::StateManifest { manifest, finality: self.prove_finality(height) }
            }
            Query::StateChunk { height, index } => {
                Answer::StateChunk(self.ledger.read_chunk(height, index).unwrap().encode())
            }
            Query::AccountHistory(HistoryQuery { account, .. }) => {
                let mut entries = self.list_entries();
                entries.retain(|logged| {
                    [logged.entry.operation.debit, logged.entry.operation.credit].contains(&account)
                });
                Answer::AccountHistory { entries, balances: None, next_position: None }
            }
            Query::PastBalance { account, time_us } => {
                let header = self
                    .blocks
                    .iter()
                    .map(|it| *it.get_header())
                    .rfind(|it| it.timestamp_us <= time_us)
                    .unwrap();
                let account = self.ledger.read_account(account, header.height).unwrap();
                let balance = account.map(|account| (account.balance, account.currency));
                Answer::PastBalance(PastBalance {
                    height: header.height,
                    timestamp_us: header.timestamp_us,
                    balance,
                })
            }
            Query::Attestation(request) => {
                let answer =
                    encode_frame(&self.answer_query_at(node, height, &request.query.to_query())?.answer);
                let signature = request.sign_answer(committee, key, &hash_answer(&answer));
                let signatures = Vec::from_iter(is_verifier.then_some((node, signature)));
                Answer::Attestation(Attestation { answer, signatures })
            }
            Query::EpochProofs { from_epoch } => Answer::EpochProofs(self.epochs.get_link_page(from_epoch)),
            Query::RenewalSignature { height, ref proof } => {
                let header = match proof {
                    Some(proof) => proof
                        .verify_ancestor(&self.epochs)
                        .map_err(|error| QueryError::Invalid(error.to_string()))?,
                    None => self.prove_finality(height).header,
                };
                self.sign_renewal(node, header)
            }
            Query::HeaderPath { height, last_height } => {
                let read_header =
                    |height: u64| Ok::<_, QueryError>(*self.blocks[height as usize - 1].get_header());
                Answer::HeaderPath(
                    HeaderPath::collect(height, read_header(last_height)?, read_header)?.into(),
                )
            }
            Query::Renewal { .. } => return Err(QueryError::Invalid("not a gateway".into())),
            Query::BoundaryLink { height } => {
                let read_header = |height: u64| Ok(*self.blocks[height as usize - 1].get_header());
                let link =
                    self.epochs.link_to_boundary(height, read_header).map_err(QueryError::Unavailable)?;
                Answer::Finality(link.into())
            }
            Query::Readiness
            | Query::FreshnessProof { .. }
            | Query::Account { .. }
            | Query::Status
            | Query::Reports
            | Query::Holdings
            | Query::Delays
            | Query::Traces { .. } => {
                return Err(QueryError::Unavailable("not mocked".into()));
            }
        };
        Ok(QueryReply { height, answer })
    }

    fn select_height(&self, latest_height: u64, selector: BlockSelector) -> Result<u64, QueryError> {
        let mut headers = self.blocks.iter().map(Block::get_header);
        let height = match selector {
            BlockSelector::Latest => Some(latest_height),
            BlockSelector::Height(height) => Some(height).filter(|height| *height <= latest_height),
            BlockSelector::Position(position) => {
                headers.find(|header| position < header.get_end_position()).map(|header| header.height)
            }
            BlockSelector::TimeUs(time_us) => {
                headers.find(|header| header.timestamp_us > time_us).map(|header| header.height - 1)
            }
        };
        height.ok_or_else(|| QueryError::NotFound("no such block".into()))
    }

    fn lookup_ids(&self, node: NodeIndex, ids: &[TransferId]) -> LookupAnswer {
        let genesis = &self.keys.genesis;
        let receipts =
            ids.iter().filter_map(|id| Some(self.prove_with_links(self.ledger.find_id(*id)?))).collect();
        let is_expired = |id: &TransferId| {
            self.ledger.find_id(*id).is_none()
                && self.ledger.get_tip().timestamp_us > *genesis.get_id_window_us(id).end()
        };
        let expired_ids: Vec<_> = ids.iter().copied().filter(is_expired).collect();
        let absence = (self.epochs.get_latest().is_verifier(node) && !expired_ids.is_empty())
            .then(|| self.sign_absence(node, expired_ids));
        LookupAnswer { receipts, absence, ..LookupAnswer::default() }
    }
}
