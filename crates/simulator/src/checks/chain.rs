//! Every block that any node has built, its reference execution, and the one final chain.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use attestlog_types::epoch::Ancestry;
use attestlog_types::state::generate_accounts;
use attestlog_types::{
    Block, BlockBody, BlockContents, Envelope, FORMAT_2, Genesis, Hash, Header, HeaderOptions, OperationKind,
};

use super::model::Model;

#[derive(Clone)]
pub(crate) struct KnownBlock {
    header: Header,
    /// `None` for the genesis.
    pub block: Option<Arc<Block>>,
    /// The state after the block, or the reason why the block is invalid.
    state: OnceCell<Result<Rc<Model>, String>>,
}

impl KnownBlock {
    pub fn get_header(&self) -> &Header {
        &self.header
    }

    pub fn list_envelopes(&self) -> Vec<Envelope> {
        let Some(body) = self.block.as_ref().map(|block| block.get_body()) else { return Vec::new() };
        let envelopes = body.get_envelopes().iter().map(|span| body.as_bytes().slice(span.bytes.clone()));
        envelopes.map(|bytes| Envelope::decode(bytes).expect("a body holds well-formed envelopes")).collect()
    }
}

pub(crate) struct ReferenceChain {
    genesis: Arc<Genesis>,
    blocks: BTreeMap<Hash, KnownBlock>,
    /// By height, the blocks for which a finality certificate could be assembled, and their ancestors.
    final_hashes: Vec<Hash>,
}

impl ReferenceChain {
    pub fn new(genesis: Arc<Genesis>) -> Self {
        let header = *genesis.get_header();
        let model =
            Model::new(&genesis, &Vec::from_iter(generate_accounts(genesis.account_count).map(Into::into)));
        let first = KnownBlock { header, block: None, state: Ok(Rc::new(model)).into() };
        let hash = header.compute_hash();
        Self { genesis, blocks: BTreeMap::from([(hash, first)]), final_hashes: vec![hash] }
    }

    /// Returns a copy whose final chain ends with the block `hash`.
    pub fn fork_at(&self, hash: Hash) -> Self {
        let mut final_hashes: Vec<_> = self.iter_ancestors(hash).map(|(hash, _)| hash).collect();
        final_hashes.reverse();
        Self { genesis: self.genesis.clone(), blocks: self.blocks.clone(), final_hashes }
    }

    pub fn insert_block(&mut self, block: &Arc<Block>) {
        self.blocks.entry(block.get_hash()).or_insert_with(|| KnownBlock {
            header: *block.get_header(),
            block: Some(block.clone()),
            state: OnceCell::new(),
        });
    }

    pub fn find_block(&self, hash: Hash) -> Option<&KnownBlock> {
        self.blocks.get(&hash)
    }

    pub fn find_final_hash(&self, height: u64) -> Option<Hash> {
        self.final_hashes.get(height as usize).copied()
    }

    pub fn find_final_block(&self, height: u64) -> Option<&KnownBlock> {
        self.find_block(self.find_final_hash(height)?)
    }

    pub fn get_head(&self) -> &KnownBlock {
        &self.blocks[&self.final_hashes[self.final_hashes.len() - 1]]
    }

    pub fn is_final(&self, header: &Header) -> bool {
        self.find_final_block(header.height).is_some_and(|known| known.header == *header)
    }

    /// Iterates from `hash` to the genesis.
    pub fn iter_ancestors(&self, hash: Hash) -> impl Iterator<Item = (Hash, &KnownBlock)> {
        let find_entry = |hash| Some((hash, self.find_block(hash)?));
        std::iter::successors(find_entry(hash), move |(_, known)| find_entry(known.header.parent_hash))
    }

    pub fn are_on_one_chain(&self, first: Hash, second: Hash) -> bool {
        let descends = |hash, ancestor| {
            let min_height = self.find_block(ancestor).map_or(0, |known| known.header.height);
            let mut path =
                self.iter_ancestors(hash).take_while(|(_, known)| known.header.height >= min_height);
            path.any(|(hash, _)| hash == ancestor)
        };
        descends(first, second) || descends(second, first)
    }

    /// Makes the valid block `hash` final, or returns the height at which it leaves the final chain.
    pub fn finalize_block(&mut self, hash: Hash) -> Result<(), u64> {
        let mut new_hashes = Vec::new();
        for (hash, known) in self.iter_ancestors(hash) {
            match self.find_final_hash(known.header.height) {
                None => new_hashes.push(hash),
                Some(final_hash) if final_hash == hash => break,
                Some(_) => return Err(known.header.height),
            }
        }
        self.final_hashes.extend(new_hashes.into_iter().rev());
        Ok(())
    }

    /// Returns the state after the block `hash`, or why that block or one of its ancestors is invalid.
    pub fn compute_state(&self, hash: Hash) -> Result<Rc<Model>, String> {
        let known = self.find_block(hash).ok_or_else(|| format!("no node built block {hash}"))?;
        known.state.get_or_init(|| self.execute_block(known)).clone()
    }

    pub fn get_final_state(&self, height: u64) -> Option<Rc<Model>> {
        self.compute_state(self.find_final_hash(height)?).ok()
    }

    fn execute_block(&self, known: &KnownBlock) -> Result<Rc<Model>, String> {
        let Header { height, parent_hash, timestamp_us, .. } = known.header;
        let parent_state = self.compute_state(parent_hash)?;
        let envelopes = known.list_envelopes();
        for envelope in &envelopes {
            let (digest, signature) = envelope.get_signed_digest(&self.genesis);
            let signer = parent_state.signers.get(usize::from(envelope.get_signer()));
            if !signer
                .is_some_and(|it| !it.revoked && it.public_key.verify_digest(&digest, &signature).is_ok())
            {
                return Err(format!("height {height} holds an unauthorized envelope"));
            }
        }
        let parent = &self.blocks[&parent_hash].header;
        let (expected, state) = self.assemble_block(parent, &parent_state, timestamp_us, &envelopes);
        if timestamp_us <= parent.timestamp_us || *expected.get_header() != known.header {
            return Err(format!("the header is {:?}, expected {:?}", known.header, expected.get_header()));
        }
        Ok(if known.header.entry_count == 0 && known.header.state_root == parent.state_root {
            parent_state
        } else {
            Rc::new(state)
        })
    }

    /// Executes `envelopes` on `parent_state` without checking their signatures.
    pub fn assemble_block(
        &self,
        parent: &Header,
        parent_state: &Model,
        timestamp_us: u64,
        envelopes: &[Envelope],
    ) -> (Block, Model) {
        let mut state = parent_state.clone();
        let entries = state.execute_block(&self.genesis, parent, timestamp_us, envelopes);
        let expiries = entries
            .iter()
            .map(|entry| entry.0)
            .filter(|operation| operation.kind == OperationKind::ExpireHold);
        let body =
            BlockBody::from_envelopes(envelopes).and_then(|body| body.with_expiries(expiries.collect()));
        let contents = BlockContents::with_effects(
            body.expect("the envelopes fit in one block"),
            entries.iter().map(|(_, result, _)| *result).collect(),
            (0..).zip(&entries).filter_map(|(index, (_, _, effect))| Some((index, (*effect)?))).collect(),
        );
        let (delta_hash, manifest) = (state.compute_delta_hash(parent_state), state.compute_manifest());
        let ancestry = Ancestry::collect(parent, |hash| self.blocks[hash].header);
        let options = HeaderOptions {
            next_epoch_hash: state
                .get_epoch_state(&self.genesis)
                .compute_next_epoch_hash(parent.get_child_epoch()),
            tables_hash: manifest.compute_table_roots().compute_header_field(),
            skip_hash: ancestry.create_child(parent, FORMAT_2).0,
        };
        (
            contents.into_block_with_options(
                parent,
                timestamp_us,
                delta_hash,
                manifest.compute_state_root(),
                options,
            ),
            state,
        )
    }
}
