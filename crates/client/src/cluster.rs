//! What the readers and submitters of one process share.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use attestlog_network::{ClientConnection, FrameReader, connect_client};
use attestlog_types::wire::ServerMessage;
use attestlog_types::{FinalityProof, Genesis, NodeIndex, VerifyError};
use parking_lot::RwLock;

use crate::NodeError;
use crate::finality_verifier::FinalityVerifier;

pub(crate) struct Cluster {
    pub genesis: Arc<Genesis>,
    /// Client-port addresses, by node index.
    addresses: RwLock<Vec<String>>,
    token: String,
    verifier: FinalityVerifier,
    floor_height: AtomicU64,
    /// The highest proof verified so far.
    latest_finality: RwLock<Option<Arc<FinalityProof>>>,
}

impl Cluster {
    pub fn new(genesis: Arc<Genesis>, addresses: Vec<String>, token: String) -> Self {
        let addresses = RwLock::new(addresses);
        Self {
            genesis,
            addresses,
            token,
            verifier: Default::default(),
            floor_height: AtomicU64::new(0),
            latest_finality: RwLock::default(),
        }
    }

    pub fn set_address(&self, node: NodeIndex, address: String) {
        self.addresses.write()[usize::from(node)] = address;
    }

    pub async fn connect_node(&self, node: NodeIndex) -> Result<ClientConnection, NodeError> {
        let address = &self.addresses.read()[usize::from(node)].clone();
        let node_key = self.genesis.get_node(node).public_key;
        connect_client(address, node_key, self.genesis.get_cluster_id(), &self.token)
            .await
            .map_err(|error| NodeError::from_connect_error(address, &error))
    }

    /// Verifies `proof` and raises the floor height to its header. Afterwards `proof` holds a valid
    /// certificate, which may be another than it arrived with.
    pub fn verify_finality(&self, proof: &mut FinalityProof) -> Result<(), VerifyError> {
        self.verifier.verify_proof(&self.genesis, proof)?;
        // Stored before the floor height rises, so that a read finds a proof for the floor height it loaded.
        let mut latest = self.latest_finality.write();
        if latest.as_ref().is_none_or(|latest| latest.header.height < proof.header.height) {
            *latest = Some(Arc::new(proof.clone()));
        }
        self.raise_floor_height(proof.header.height);
        Ok(())
    }

    pub fn get_latest_finality(&self) -> Option<Arc<FinalityProof>> {
        self.latest_finality.read().clone()
    }

    pub fn get_floor_height(&self) -> u64 {
        self.floor_height.load(Ordering::SeqCst)
    }

    pub fn raise_floor_height(&self, height: u64) {
        self.floor_height.fetch_max(height, Ordering::SeqCst);
    }
}

/// Cancel safe.
pub(crate) async fn read_message(reader: &mut FrameReader) -> Result<ServerMessage, NodeError> {
    let frame = reader.read_frame().await.map_err(|error| NodeError::Unreachable(error.to_string()))?;
    borsh::from_slice(&frame).map_err(|error| NodeError::InvalidReply(error.to_string()))
}
