//! One replica with its store, without consensus.

use std::path::Path;
use std::sync::Arc;

use attestlog_catchup::{CatchUp, CatchUpConfig, Resources};
use attestlog_ledger::{ExecutionPath, LedgerConfig};
use attestlog_replica::{Executor, Replica, recover_ledger};
use attestlog_storage::{MemoryFileSystem, StorageConfig, Store, open_store};
use attestlog_types::record::Record;
use attestlog_types::state::generate_accounts;
use attestlog_types::testing::TestCluster;
use attestlog_types::{Block, Certificate, Membership, NodeIndex};

pub struct Node {
    pub disk: MemoryFileSystem,
    pub store: Store,
    pub replica: Arc<Replica>,
}

impl Node {
    /// Panics unless the state can be recovered from `disk`.
    pub fn start(keys: &TestCluster, index: NodeIndex, disk: MemoryFileSystem) -> Self {
        let (genesis, config) = (&keys.genesis, StorageConfig::new_small(index.into()));
        let store = open_store(Arc::new(disk.clone()), Path::new("/data"), genesis.clone(), config).unwrap();
        let key = keys.node_keys[usize::from(index)].clone();
        let own = keys.committee.get_node(index).clone();
        let replica = Arc::new(Replica::new(
            Arc::new(Membership::new(store.reader.get_epochs(), None, false, own, key)),
            store.reader.clone(),
            &store.recovered,
        ));
        let read_accounts = || Ok(generate_accounts(genesis.account_count));
        let ledger =
            recover_ledger(genesis, &LedgerConfig::default(), &store.reader, &store.snapshots, read_accounts);
        *replica.ledger.write() = Some(ledger.unwrap());
        Self { disk, store, replica }
    }

    pub fn create_catch_up(&self, config: CatchUpConfig, ledger_config: LedgerConfig) -> CatchUp {
        let (snapshots, maintenance) = (self.store.snapshots.clone(), self.store.maintenance.clone());
        CatchUp::new(
            Resources {
                replica: self.replica.clone(),
                snapshots,
                maintenance,
                ledger_config,
                state_loader: None,
            },
            config,
        )
    }

    pub fn apply_block(&mut self, block: &Arc<Block>, certificate: &Certificate) {
        self.publish_block(block, certificate);
        Executor::new(self.replica.clone(), None).finalize_height(block.get_height());
    }

    /// Leaves the ledger's final height behind. Panics unless execution matches the header of `block`.
    pub fn publish_block(&mut self, block: &Arc<Block>, certificate: &Certificate) {
        self.replica.ledger.write().as_mut().unwrap().execute_block(block, ExecutionPath::Tuned).unwrap();
        self.store
            .writer
            .append(&[Record::Block(block.clone()), Record::Finality(certificate.clone())])
            .unwrap();
        self.store.writer.sync().unwrap();
        self.replica.publish_blocks(std::slice::from_ref(block), certificate);
    }
}
