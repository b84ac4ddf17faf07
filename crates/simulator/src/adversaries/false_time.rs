//! A sequencer whose timestamps are in the past, at the limit of the clock skew, or beyond it.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use super::Adversary;

const OFFSETS_MS: [i64; 6] = [-3_600_000, -500, 990, 1_400, 3_000, 3_600_000];

pub(super) struct FalseTime {
    offset_us: i64,
}

impl FalseTime {
    pub fn new(rng: &mut SmallRng) -> Self {
        Self { offset_us: OFFSETS_MS.choose(rng).expect("the list is not empty") * 1000 }
    }
}

impl Adversary for FalseTime {
    fn get_clock_offset_us(&self) -> i64 {
        self.offset_us
    }
}
