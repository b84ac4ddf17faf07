//! Keeps the fuzz targets working without libFuzzer: each accepts its seeds and survives their mutations.

use attestlog_fuzz::TARGETS;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const MUTATIONS_PER_TARGET: usize = 2_000;

fn mutate_input(seed: &[u8], random: &mut StdRng) -> Vec<u8> {
    let (mut input, index) = (seed.to_vec(), random.random_range(0..seed.len()));
    match random.random_range(0..5) {
        0 => input.truncate(index),
        1 => input.insert(index, random.random()),
        2 => input[index..].iter_mut().take(8).for_each(|byte| *byte = u8::MAX),
        _ => input[index] ^= 1 << random.random_range(0..8),
    }
    input
}

#[test]
fn targets_accept_their_seeds_and_survive_mutations() {
    for target in TARGETS {
        let (seeds, mut random) = ((target.create_seeds)(), StdRng::seed_from_u64(1));
        for (index, seed) in seeds.iter().enumerate() {
            assert!((target.check_input)(seed), "target {} rejects seed {index}", target.name);
        }
        let inputs =
            seeds.iter().cycle().take(MUTATIONS_PER_TARGET).map(|seed| mutate_input(seed, &mut random));
        let rejected_count = inputs.filter(|input| !(target.check_input)(input)).count();
        assert!(rejected_count > 0, "target {} accepts every mutation", target.name);
    }
}
