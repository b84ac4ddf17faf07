//! Prints the size of a certificate and the median time to sign, assemble and verify one.

use std::hint::black_box;
use std::time::Instant;

use attestlog_types::testing::TestCluster;
use attestlog_types::{Certificate, Genesis, Hash, Phase, Vote};

fn measure_median_us<T>(sample_count: usize, mut operation: impl FnMut() -> T) -> u128 {
    let mut measure_once = || {
        let start = Instant::now();
        black_box(operation());
        start.elapsed().as_micros()
    };
    let mut samples: Vec<_> = (0..sample_count).map(|_| measure_once()).collect();
    samples.sort_unstable();
    samples[sample_count / 2]
}

fn main() {
    for signer_count in [21u16, 67, 134, 201] {
        let cluster = TestCluster::new(&vec![1; usize::from(signer_count - 1) * 3 / 2 + 1], 1, 16);
        let (genesis, keys) = (&cluster.genesis, &cluster.node_keys);
        let vote = Vote { phase: Phase::Commit, view: 1, height: 1, block_hash: Hash([7; 32]) };
        let signatures: Vec<_> =
            (0..signer_count).zip(keys).map(|(signer, key)| (signer, vote.sign(genesis, key))).collect();
        let certificate = Certificate::new(vote, signatures.iter().copied());
        println!(
            "signers={signer_count} bytes={} sign_us={} assemble_us={} verify_us={} genesis_us={}",
            borsh::object_length(&certificate).expect("a certificate has an encoding"),
            measure_median_us(101, || vote.sign(genesis, &keys[0])),
            measure_median_us(101, || Certificate::new(vote, signatures.iter().copied())),
            measure_median_us(101, || certificate.verify(genesis).expect("a valid certificate")),
            measure_median_us(1, || Genesis::new((***genesis).clone())),
        );
    }
}
