//! Divides the open-file limit, so that no number of incoming connections leaves storage or peers without a file.

use rustix::process::{Resource, getrlimit};

use crate::StartError;

/// A connection for each of three lanes, and one more while it is being replaced.
const DESCRIPTORS_PER_PEER: usize = 4;
/// A node keeps half of its limit for storage, within these bounds. An observer's index needs the most.
const MIN_STORAGE_DESCRIPTORS: usize = 128;
const MAX_STORAGE_DESCRIPTORS: usize = 2048;
/// For the runtime, name resolution and the files that a gateway follows.
const GATEWAY_FILE_DESCRIPTORS: usize = 64;
const MIN_CONNECTION_DESCRIPTORS: usize = 64;
pub(crate) const MAX_CLIENT_CONNECTIONS: usize = 4096;
pub(crate) const MAX_PENDING_HANDSHAKES: usize = 1024;

/// The most sockets that each kind of incoming connection may hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DescriptorBudget {
    pub http_connections: usize,
    pub client_connections: usize,
    /// On each of the peer and client ports.
    pub pending_handshakes: usize,
    /// What the sockets leave for files.
    pub storage_files: usize,
}

impl DescriptorBudget {
    pub fn for_node(node_count: usize) -> Result<Self, StartError> {
        Self::divide_node_limit(read_open_file_limit(), node_count)
    }

    pub fn for_gateway(node_count: usize) -> Result<Self, StartError> {
        // One connection for reads to each node, and one for submissions to each sequencer.
        let http_connections =
            subtract_reserve(read_open_file_limit(), GATEWAY_FILE_DESCRIPTORS + 2 * node_count)?;
        Ok(Self { http_connections, client_connections: 0, pending_handshakes: 0, storage_files: 0 })
    }

    fn divide_node_limit(limit: usize, node_count: usize) -> Result<Self, StartError> {
        let peer_count = DESCRIPTORS_PER_PEER * node_count;
        let available_count =
            subtract_reserve(limit, peer_count + MIN_STORAGE_DESCRIPTORS)? + MIN_STORAGE_DESCRIPTORS;
        let storage_count = (available_count / 2).clamp(MIN_STORAGE_DESCRIPTORS, MAX_STORAGE_DESCRIPTORS);
        let connection_count = available_count - storage_count;
        let pending_handshakes = (connection_count / 8).min(MAX_PENDING_HANDSHAKES);
        let client_connections = (connection_count / 4).min(MAX_CLIENT_CONNECTIONS);
        let http_connections = connection_count - 2 * pending_handshakes - client_connections;
        Ok(Self { http_connections, client_connections, pending_handshakes, storage_files: storage_count })
    }
}

fn subtract_reserve(limit: usize, reserved_count: usize) -> Result<usize, StartError> {
    let min_limit = reserved_count + MIN_CONNECTION_DESCRIPTORS;
    if limit < min_limit {
        return Err(StartError::Config(format!(
            "the limit on open files is {limit}, but must be at least {min_limit}; raise `ulimit -n` or LimitNOFILE"
        )));
    }
    Ok(limit - reserved_count)
}

fn read_open_file_limit() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit.try_into().unwrap_or(usize::MAX))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connections_leave_the_reserve_of_storage_and_peers() {
        for (limit, node_count) in [(332, 35), (1024, 35), (8192, 1000), (262_144, 35)] {
            let budget = DescriptorBudget::divide_node_limit(limit, node_count).unwrap();
            let total = budget.http_connections + budget.client_connections + 2 * budget.pending_handshakes;
            assert!(limit - total >= 4 * node_count + MIN_STORAGE_DESCRIPTORS, "{limit}: {budget:?}");
            assert!(budget.pending_handshakes >= 8, "{limit}: {budget:?}");
        }
        let message = DescriptorBudget::divide_node_limit(331, 35).unwrap_err().to_string();
        assert!(message.contains("is 331, but must be at least 332"), "{message}");
    }
}
