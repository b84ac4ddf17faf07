//! Separates the groups of an envelope that a sequencer says are logged from those to sign again.

use attestlog_types::Operation;

use super::submission::{Part, push_part, split_groups};

#[derive(Default)]
pub(super) struct Partition {
    /// The groups with some id that is not logged. They stay whole, as in the first envelope.
    pub new_operations: Vec<Operation>,
    pub new_parts: Vec<Part>,
    /// One for each of the other groups.
    pub logged_parts: Vec<Part>,
}

/// `parts` cover `operations` in order. Returns `None` unless `is_logged` has a flag for each operation and
/// leaves groups on both sides.
pub(super) fn partition_envelope(
    mut operations: &[Operation],
    parts: &[Part],
    mut is_logged: &[bool],
) -> Option<Partition> {
    let mut partition = Partition::default();
    for part in parts {
        let (operations, is_logged) =
            (operations.split_off(..part.range.len())?, is_logged.split_off(..part.range.len())?);
        for group in split_groups(operations) {
            let group_part =
                Part { range: part.range.start + group.start..part.range.start + group.end, ..*part };
            if is_logged[group.clone()].contains(&false) {
                partition.new_operations.extend_from_slice(&operations[group]);
                push_part(&mut partition.new_parts, group_part);
            } else {
                partition.logged_parts.push(group_part);
            }
        }
    }
    let is_valid =
        is_logged.is_empty() && !partition.new_parts.is_empty() && !partition.logged_parts.is_empty();
    is_valid.then_some(partition)
}
