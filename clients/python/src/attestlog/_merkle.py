"""The entries tree and the state tree."""

from ._encoding import HASH_SIZE, ZERO_HASH, compute_hash, create_hasher, encode_integer
from .errors import VerificationError

ACCOUNTS_PER_LEAF = 8
STATE_ARITY = 4
_MIN_STATE_DEPTH = 6

_hash_entry_leaf = create_hasher("entry-leaf")
_hash_entry_node = create_hasher("entry-node")


def compute_entries_root(entries: list[bytes]) -> bytes:
    return compute_range_root(entries, 0, len(entries), []) if entries else ZERO_HASH


def compute_range_root(entries: list[bytes], start: int, entry_count: int, proof: list[bytes]) -> bytes:
    """Returns the root of a tree of `entry_count` leaves that holds `entries` from index `start`."""
    if not entries or start + len(entries) > entry_count:
        raise VerificationError(f"{len(entries)} entries at index {start} are no range of {entry_count} entries")
    nodes = [_hash_entry_leaf(entry + b"\0") for entry in entries]
    siblings = proof[::-1]
    width = entry_count
    try:
        while width > 1:
            end = start + len(nodes)
            if start & 1:
                nodes.insert(0, siblings.pop())
            if end & 1 and end < width:
                nodes.append(siblings.pop())
            parents = [_hash_entry_node(nodes[index - 1] + nodes[index]) for index in range(1, len(nodes), 2)]
            if len(nodes) & 1:
                parents.append(nodes[-1])
            nodes, start, width = parents, start // 2, (width + 1) // 2
    except IndexError:
        raise VerificationError(f"range proof of {len(proof)} hashes is too short") from None
    if siblings:
        raise VerificationError(f"range proof has {len(siblings)} unused hashes")
    return nodes[0]


def compute_state_root(slot: int, leaf: bytes, siblings: list[bytes], account_count: int, signers_hash: bytes) -> bytes:
    depth = _MIN_STATE_DEPTH
    while ACCOUNTS_PER_LEAF * STATE_ARITY**depth < account_count:
        depth += 1
    if slot >= account_count:
        raise VerificationError(f"slot {slot} is not below account_count {account_count}")
    if len(siblings) != depth:
        raise VerificationError(f"balance proof has {len(siblings)} sibling groups, expected {depth}")
    node, index = compute_hash("state-leaf", leaf), slot // ACCOUNTS_PER_LEAF
    for group in siblings:
        index, child_index = divmod(index, STATE_ARITY)
        offset = child_index * HASH_SIZE
        node = compute_hash("state-node", group[:offset] + node + group[offset:])
    return compute_hash("state-root", encode_integer(account_count, 8) + node + signers_hash)
