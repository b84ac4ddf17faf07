//! A sequencer whose timestamps are in the past, at the limit of the clock skew, or beyond it.

use rand::seq::IndexedRandom;

use super::Adversary;
use crate::world::World;

/// In percent of the permitted clock skew.
const OFFSETS: [i64; 6] = [-360_000, -50, 99, 140, 300, 360_000];

pub(super) struct FalseTime {
    offset_us: i64,
}

impl FalseTime {
    pub fn new(world: &mut World) -> Self {
        let percent = OFFSETS.choose(&mut world.rng).expect("the list is not empty");
        Self { offset_us: world.checker.get_max_clock_skew_us() as i64 * percent / 100 }
    }
}

impl Adversary for FalseTime {
    fn get_clock_offset_us(&self) -> i64 {
        self.offset_us
    }
}
