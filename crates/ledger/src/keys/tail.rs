//! The keys after the last full run, with a tree that is extended as they arrive.

use attestlog_types::state::{
    CHUNK_ACCOUNTS, CHUNK_LEVELS, LEAF_ACCOUNTS, LEAF_BYTES, NODE_ARITY, NODE_BYTES, hash_nodes,
};
use attestlog_types::tables::Cell;
use attestlog_types::{Domain, Hash};
use zerocopy::IntoBytes;

#[derive(Default)]
pub(crate) struct Tail {
    /// May exceed one run during a block.
    cells: Vec<Cell>,
    /// The tree over the first run, from the leaves. It is right for the first `hashed_count` cells.
    levels: [Vec<Hash>; CHUNK_LEVELS + 1],
    hashed_count: usize,
}

impl Tail {
    pub fn new(cells: Vec<Cell>) -> Self {
        Self { cells, ..Self::default() }
    }

    pub fn get_cells(&self) -> &[Cell] {
        &self.cells
    }

    pub fn push_cell(&mut self, cell: Cell) {
        self.cells.push(cell);
    }

    pub fn truncate(&mut self, cell_count: usize) {
        self.cells.truncate(cell_count);
        self.hashed_count = self.hashed_count.min(cell_count);
    }

    /// Returns the chunk root of the first run, or zero without cells.
    pub fn compute_root(&mut self) -> Hash {
        let cells = &self.cells[..self.cells.len().min(CHUNK_ACCOUNTS)];
        let mut first_index = self.hashed_count / LEAF_ACCOUNTS;
        let mut hashes =
            hash_nodes::<LEAF_BYTES>(&Domain::STATE_LEAF, cells[first_index * LEAF_ACCOUNTS..].as_bytes());
        for (level, nodes) in self.levels.iter_mut().enumerate() {
            nodes.truncate(first_index);
            nodes.append(&mut hashes);
            first_index /= NODE_ARITY;
            if level < CHUNK_LEVELS {
                hashes = hash_nodes::<NODE_BYTES>(
                    &Domain::STATE_NODE,
                    nodes[first_index * NODE_ARITY..].as_bytes(),
                );
            }
        }
        self.hashed_count = cells.len();
        self.levels[CHUNK_LEVELS].first().copied().unwrap_or_default()
    }

    /// Removes the first run if it is full, and returns its cells and root.
    pub fn take_full_run(&mut self) -> Option<(Vec<Cell>, Hash)> {
        let root = (self.cells.len() >= CHUNK_ACCOUNTS).then(|| self.compute_root())?;
        self.hashed_count = 0;
        Some((self.cells.drain(..CHUNK_ACCOUNTS).collect(), root))
    }
}
