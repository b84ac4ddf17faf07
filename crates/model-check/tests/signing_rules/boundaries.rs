//! The change from one epoch to the next.

use attestlog_consensus::rules::Rule;

use crate::bounds::{Bounds, Disk, NextEpoch};
use crate::model::{AGREEMENT, COMMON_VIEW, EPOCHS};
use crate::{THREE_HONEST, assert_safe, assert_violation};

/// Block 1 is a boundary with two conflicting children.
const BOUNDARY_WITH_CHILDREN: &[u8] = &[0, 0, 1, 1];
/// Like `BOUNDARY_WITH_CHILDREN`, and block 4 is the boundary's rival.
const CONTESTED_BOUNDARY: &[u8] = &[0, 0, 1, 1, 0];

const OTHER_STAKES: NextEpoch =
    NextEpoch { boundaries: &[1], honest_stakes: &[2, 2, 3], byzantine_stake: 3, view_count: 1 };
const STAKE_CHANGE: Bounds =
    Bounds { parents: CONTESTED_BOUNDARY, next_epoch: Some(OTHER_STAKES), ..THREE_HONEST };
/// Verifier 3 takes over from verifier 0.
const REPLACEMENT: Bounds = Bounds {
    honest_stakes: &[3, 2, 2, 0],
    next_epoch: Some(NextEpoch { honest_stakes: &[0, 2, 2, 3], ..OTHER_STAKES }),
    ..STAKE_CHANGE
};
/// The old epoch has the views that an amnesiac needs to see the boundary locked again.
const AMNESIA: Bounds =
    Bounds { parents: BOUNDARY_WITH_CHILDREN, view_count: 3, restarts: &[(0, Disk::Empty)], ..STAKE_CHANGE };

#[test]
fn rules_are_safe_across_a_boundary() {
    assert_safe(Bounds { next_epoch: Some(NextEpoch { view_count: 2, ..OTHER_STAKES }), ..STAKE_CHANGE });
    assert_safe(REPLACEMENT);
}

#[test]
fn restart_around_a_boundary_is_safe() {
    assert_safe(AMNESIA);
    assert_safe(Bounds { restarts: &[(0, Disk::Intact)], ..STAKE_CHANGE });
    assert_safe(Bounds { restarts: &[(3, Disk::Empty)], ..REPLACEMENT });
}

#[test]
fn disabling_any_boundary_rule_gives_a_counterexample() {
    assert_violation(Bounds { disabled_rule: Some(Rule::E1), ..STAKE_CHANGE }, EPOCHS);
    assert_violation(Bounds { disabled_rule: Some(Rule::E2), ..STAKE_CHANGE }, AGREEMENT);
    // The new epoch then starts in the view after each certificate's.
    let next_epoch = Some(NextEpoch { view_count: 4, ..OTHER_STAKES });
    let parents = BOUNDARY_WITH_CHILDREN;
    assert_violation(
        Bounds { disabled_rule: Some(Rule::E3), next_epoch, parents, ..STAKE_CHANGE },
        COMMON_VIEW,
    );
    assert_violation(Bounds { disabled_rule: Some(Rule::BoundaryAmnesia), ..AMNESIA }, AGREEMENT);
}
