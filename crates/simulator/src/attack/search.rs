//! An evolutionary search for the strategy that harms the honest nodes and clients most.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::{Attack, AttackOutcome};
use crate::{Parameter, Strategy, Violation};

const GENERATION_SIZE: usize = 24;
const PARENT_COUNT: usize = 6;

/// What the search maximizes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumString)]
#[strum(serialize_all = "snake_case")]
pub enum Goal {
    Slowest,
    P99,
    Deposed,
    Views,
    Blocks,
    Queue,
    Entries,
    Signatures,
    Bytes,
}

impl Goal {
    /// A violation outranks everything.
    fn compute_score(self, outcome: &Result<AttackOutcome, Violation>) -> u64 {
        let Ok(outcome) = outcome else { return u64::MAX };
        match self {
            Self::Slowest => outcome.max_us,
            Self::P99 => outcome.p99_us,
            // The views give the search a gradient while nobody is deposed.
            Self::Deposed => outcome.deposed_percent * 1_000 + outcome.view_count.min(999),
            Self::Views => outcome.view_count,
            Self::Blocks => outcome.usage.retained_blocks,
            Self::Queue => outcome.usage.queued_jobs,
            Self::Entries => outcome.usage.executed_entries,
            Self::Signatures => outcome.usage.verified_signatures,
            Self::Bytes => outcome.usage.sent_bytes,
        }
    }
}

/// Returns the worst strategy found, without the parameters that add less than 3% to its score. The search starts
/// from `attack.strategy`, and leaves `fixed_parameters` honest. `run_attacks` may run its arguments in parallel,
/// and the result does not depend on that.
pub fn search_attacks(
    attack: Attack,
    goal: Goal,
    generation_count: usize,
    fixed_parameters: &[Parameter],
    run_attacks: impl Fn(Vec<Attack>) -> Vec<Result<AttackOutcome, Violation>>,
) -> Strategy {
    let compute_scores = |strategies: &[Strategy]| {
        let attacks = strategies.iter().map(|&strategy| Attack { strategy, ..attack }).collect();
        run_attacks(attacks).iter().map(|outcome| goal.compute_score(outcome)).collect::<Vec<_>>()
    };
    let mut rng = SmallRng::seed_from_u64(attack.seed);
    let mut scores = BTreeMap::from([(attack.strategy, compute_scores(&[attack.strategy])[0])]);
    let mut parents = vec![attack.strategy];
    for generation in 0..generation_count {
        let create_child = |_| {
            let [first, second] = [(); 2].map(|()| *parents.choose(&mut rng).expect("there is a parent"));
            let change_count = if generation < 2 { rng.random_range(4..30) } else { rng.random_range(1..6) };
            let crossed = first.cross(second, &mut rng);
            let child = (0..change_count).fold(crossed, |child, _| child.mutate(&mut rng));
            fixed_parameters.iter().fold(child, |child, parameter| child.reset_parameter(*parameter))
        };
        let children: Vec<_> =
            (0..GENERATION_SIZE).map(create_child).filter(|it| !scores.contains_key(it)).collect();
        scores.extend(children.iter().copied().zip(compute_scores(&children)));
        parents = scores.keys().copied().collect();
        parents.sort_by_key(|strategy| Reverse(scores[strategy]));
        parents.truncate(PARENT_COUNT);
    }
    let min_score = scores[&parents[0]] - scores[&parents[0]] / 33;
    parents[0].iter_dishonest_parameters().fold(parents[0], |strategy, parameter| {
        let simpler = strategy.reset_parameter(parameter);
        if compute_scores(&[simpler])[0] >= min_score { simpler } else { strategy }
    })
}
