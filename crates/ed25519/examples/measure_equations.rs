//! Prints the time of one equation on one core for each instruction set, in microseconds: the best of 20 passes.

use std::hint::black_box;
use std::time::Instant;

use attestlog_ed25519::{Equation, InstructionSet};
use curve25519_dalek::{EdwardsPoint, Scalar};

const EQUATION_COUNT: usize = 4096;

fn main() {
    let generate_scalar = || Scalar::from_bytes_mod_order(rand::random());
    for instructions in InstructionSet::iter_supported() {
        for key_count in [31, 400, 3000] {
            let keys =
                Vec::from_iter((0..key_count).map(|_| EdwardsPoint::mul_base(&generate_scalar()).compress()));
            let start = Instant::now();
            let tables = Vec::from_iter(keys.iter().filter_map(|key| instructions.create_table(&key.0)));
            let table_us = start.elapsed().as_secs_f64() * 1e6 / key_count as f64;
            print!("{instructions:?}, {key_count} keys: a table {table_us:.0}");
            for batch_size in [1, 4, 21, 64, 1024] {
                let time_pass = |_| {
                    let equations = Vec::from_iter((0..EQUATION_COUNT).map(|_| Equation {
                        key: &tables[rand::random_range(0..key_count)],
                        commitment: [0; 32],
                        response: generate_scalar(),
                        challenge: generate_scalar(),
                    }));
                    let start = Instant::now();
                    equations
                        .chunks(batch_size)
                        .for_each(|batch| drop(black_box(instructions.check_equations(batch))));
                    start.elapsed()
                };
                let best_time = (0..20).map(time_pass).min().unwrap_or_default();
                print!(
                    ", batches of {batch_size}: {:.2}",
                    best_time.as_secs_f64() * 1e6 / EQUATION_COUNT as f64
                );
            }
            println!();
        }
    }
}
