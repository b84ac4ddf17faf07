//! The shape of the two-level relay tree, which every node derives from the list of relays.

use attestlog_types::NodeIndex;

/// With this many relays the origin and each relay send about the same number of copies.
pub(super) fn choose_relay_count(peer_count: usize) -> usize {
    peer_count.saturating_sub(1).isqrt() + 1
}

/// Lists the nodes that are neither `origin` nor a relay.
pub(super) fn list_leaves(
    node_count: NodeIndex,
    origin: NodeIndex,
    relays: &[NodeIndex],
) -> impl Iterator<Item = NodeIndex> {
    (0..node_count).filter(move |node| *node != origin && !relays.contains(node))
}

/// Lists the leaves that `relay` serves: none if it is not in `relays`.
pub(super) fn list_children(
    node_count: NodeIndex,
    origin: NodeIndex,
    relays: &[NodeIndex],
    relay: NodeIndex,
) -> impl Iterator<Item = NodeIndex> {
    std::iter::zip(list_leaves(node_count, origin, relays), relays.iter().cycle())
        .filter_map(move |(leaf, &parent)| (parent == relay).then_some(leaf))
}
