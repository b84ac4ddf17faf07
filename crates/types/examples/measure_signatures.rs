//! Prints the time of one signature on one core, in microseconds: the best of 20 passes.

use std::hint::black_box;
use std::time::Instant;

use attestlog_types::{Domain, SignatureBatch, SigningKey};

const KEY_COUNT: usize = 512;
const SIGNATURE_COUNT: usize = 2048;

fn measure_signature_us(mut run_pass: impl FnMut()) -> f64 {
    let time_pass = |_| {
        let start = Instant::now();
        run_pass();
        start.elapsed()
    };
    (0..20).map(time_pass).min().unwrap_or_default().as_secs_f64() * 1e6 / SIGNATURE_COUNT as f64
}

fn main() {
    let hash_index = |index: usize| Domain::BODY.hash_bytes(&index.to_le_bytes());
    let keys: Vec<_> = (0..KEY_COUNT).map(|index| SigningKey::from_seed(hash_index(index).0)).collect();
    let public_keys: Vec<_> = keys.iter().map(|key| key.get_public_key().decompress()).collect();
    let sign_digest = |index| (hash_index(index), keys[index % KEY_COUNT].sign_digest(&hash_index(index)));
    let sign_digests = || (0..SIGNATURE_COUNT).map(sign_digest).collect::<Vec<_>>();
    println!("sign: {:.1}", measure_signature_us(|| drop(black_box(sign_digests()))));

    let items: Vec<_> = public_keys.iter().cycle().zip(sign_digests()).collect();
    for batch_size in [1, 8, 21, 64, 1024] {
        let verify_batches = || {
            for items in items.chunks(batch_size) {
                let mut batch = SignatureBatch::default();
                for (key, (digest, signature)) in items {
                    batch.add_decompressed(key, *digest, *signature);
                }
                batch.verify().expect("every signature is valid");
            }
        };
        println!("verify in batches of {batch_size}: {:.1}", measure_signature_us(verify_batches));
    }
}
