//! What holds in every state, and the scenarios that a run must reach.

use stateright::Property;

use crate::model::Bounds;
use crate::state::{Process, State};

pub const AGREEMENT: &str = "no two final blocks of one incarnation conflict";
pub const DURABILITY: &str = "two final blocks conflict only if a disk was lost between them";
pub const SINGLE_CHAIN: &str = "no process joins two logs";
pub const FENCE: &str = "a proof ends the incarnation of its signers, unless a disk is lost";
pub const RUNNING_LOG: &str =
    "a process with a block of its incarnation stays in it while a quorum votes there";

#[derive(Clone, Copy, Debug)]
pub enum Scenario {
    /// Two recoveries have different bases and final blocks, and the second does not descend from the first.
    UnrelatedRecoveries,
    /// A proof has no block, and a quorum votes in another incarnation that has a block above its base.
    AbandonedProof,
    /// The extra process has verified a block of a recovered incarnation.
    ExtraProcessFollows,
    ExtraProcessIsReplaced,
    /// A recovered incarnation has a block under retired keys, while a process is still on the later keys.
    DroppedEpoch,
}

fn has_unrelated_recoveries(_: &Bounds, state: &State) -> bool {
    let [first, second] = &state.recoveries[..] else { return false };
    first.base != second.base
        && state.has_conflict(|earlier, later| (earlier.incarnation, later.incarnation) == (Some(0), Some(1)))
        && state.blocks[second.base].incarnation.is_none()
}

fn has_abandoned_proof(bounds: &Bounds, state: &State) -> bool {
    let last_block = state.blocks.len() - 1;
    state.recoveries.iter().enumerate().any(|(index, recovery)| {
        bounds.is_proof(recovery)
            && !recovery.is_forged
            && !state.has_block_in(Some(index))
            && last_block != recovery.base
            && state.extends(last_block, recovery.base)
            && bounds.is_running(state, state.blocks[last_block].incarnation)
    })
}

fn has_extra_process_followed(bounds: &Bounds, state: &State) -> bool {
    matches!(state.processes[bounds.honest_count], Process::Running(disk) if state.blocks[disk.head].incarnation.is_some())
}

fn has_dropped_epoch(_: &Bounds, state: &State) -> bool {
    state.blocks.iter().any(|block| block.incarnation.is_some() && block.key_generation == 0)
        && state.iter_disks().any(|(_, disk)| state.blocks[disk.head].key_generation == 1)
}

pub fn list_properties(scenarios: &[Scenario]) -> Vec<Property<Bounds>> {
    let mut properties = vec![
        Property::always(AGREEMENT, |_, state: &State| {
            !state.has_conflict(|first, second| first.incarnation == second.incarnation)
        }),
        Property::always(DURABILITY, |_, state: &State| {
            !state.has_conflict(|first, second| first.restore_count == second.restore_count)
        }),
        Property::always(SINGLE_CHAIN, |_, state: &State| state.violated_property != Some(SINGLE_CHAIN)),
        Property::always(FENCE, |_, state: &State| state.violated_property != Some(FENCE)),
        Property::always(RUNNING_LOG, |_, state: &State| state.violated_property != Some(RUNNING_LOG)),
    ];
    properties.extend(scenarios.iter().map(|scenario| match scenario {
        Scenario::UnrelatedRecoveries => {
            Property::sometimes("unrelated recoveries", has_unrelated_recoveries)
        }
        Scenario::AbandonedProof => Property::sometimes("abandoned proof", has_abandoned_proof),
        Scenario::ExtraProcessFollows => {
            Property::sometimes("extra process follows", has_extra_process_followed)
        }
        Scenario::ExtraProcessIsReplaced => {
            Property::sometimes("extra process is replaced", |bounds: &Bounds, state| {
                state.processes[bounds.honest_count] == Process::Replaced
            })
        }
        Scenario::DroppedEpoch => Property::sometimes("dropped epoch", has_dropped_epoch),
    }));
    properties
}
