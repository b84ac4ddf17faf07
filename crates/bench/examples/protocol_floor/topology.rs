//! The participants have consecutive indexes: sequencers, verifiers, and load generators.

use std::ops::Range;

pub const SEQUENCER_COUNT: usize = 4;
const MAX_STAKE: usize = 31;

/// Each role's participants are assigned to its hosts in rotation.
#[derive(clap::Args)]
pub struct Topology {
    #[arg(long, num_args = 1.., default_value = "127.0.0.1")]
    sequencer_hosts: Vec<String>,
    #[arg(long, num_args = 1.., default_value = "127.0.0.1")]
    verifier_hosts: Vec<String>,
    #[arg(long, num_args = 1.., default_value = "127.0.0.1")]
    load_hosts: Vec<String>,
    #[arg(long, default_value_t = 31)]
    verifiers: usize,
    /// Each has a connection to every sequencer
    #[arg(long, default_value_t = 400)]
    clients: usize,
    /// The first of 4 + verifiers ports
    #[arg(long, default_value_t = 7400)]
    base_port: u16,
}

impl Topology {
    pub fn list_verifiers(&self) -> Range<usize> {
        SEQUENCER_COUNT..self.count_nodes()
    }

    pub fn count_nodes(&self) -> usize {
        SEQUENCER_COUNT + self.verifiers
    }

    pub fn count_generators(&self) -> usize {
        self.load_hosts.len()
    }

    pub fn count_participants(&self) -> usize {
        self.count_nodes() + self.count_generators()
    }

    pub fn get_host(&self, index: usize) -> &str {
        let (hosts, first_index) = match index {
            ..SEQUENCER_COUNT => (&self.sequencer_hosts, 0),
            _ if index < self.count_nodes() => (&self.verifier_hosts, SEQUENCER_COUNT),
            _ => (&self.load_hosts, self.count_nodes()),
        };
        &hosts[(index - first_index) % hosts.len()]
    }

    pub fn get_address(&self, node: usize) -> (&str, u16) {
        (self.get_host(node), self.base_port + node as u16)
    }

    pub fn get_stake(&self, verifier: usize) -> usize {
        (verifier - SEQUENCER_COUNT) % MAX_STAKE + 1
    }

    pub fn compute_quorum_stake(&self) -> usize {
        2 * self.list_verifiers().map(|verifier| self.get_stake(verifier)).sum::<usize>() / 3 + 1
    }

    pub fn list_clients(&self, generator: usize) -> Vec<usize> {
        (generator - self.count_nodes()..self.clients).step_by(self.count_generators()).collect()
    }

    /// A node's link to another node has that node's index. A client's has the same index at both ends.
    pub fn get_client_link(&self, client: usize, sequencer: usize) -> usize {
        self.count_nodes() + SEQUENCER_COUNT * client + sequencer
    }

    /// A node accepts the nodes with a higher index, and a sequencer also accepts every client.
    pub fn count_accepted_links(&self, node: usize) -> usize {
        self.count_nodes() - node - 1 + if node < SEQUENCER_COUNT { self.clients } else { 0 }
    }
}
