//! Runs the target that `FUZZ_TARGET` names, after writing its seeds to the directory `FUZZ_CORPUS`.
#![no_main]

use std::path::PathBuf;
use std::sync::LazyLock;

use attestlog_fuzz::{TARGETS, Target};

static TARGET: LazyLock<Target> = LazyLock::new(|| {
    let name = std::env::var("FUZZ_TARGET").unwrap_or_default();
    TARGETS.into_iter().find(|target| target.name == name).unwrap_or_else(|| {
        println!("{}", TARGETS.map(|target| target.name).join("\n"));
        eprintln!("FUZZ_TARGET is {name:?}, and must be one of the names on standard output");
        std::process::exit(1)
    })
});

fn write_seeds(target: &Target) {
    let Some(corpus_directory) = std::env::var_os("FUZZ_CORPUS").map(PathBuf::from) else { return };
    for (index, seed) in (target.create_seeds)().iter().enumerate() {
        std::fs::write(corpus_directory.join(format!("seed-{index}")), seed)
            .expect("FUZZ_CORPUS is writable");
    }
}

libfuzzer_sys::fuzz_target!(init: write_seeds(&TARGET), |input: &[u8]| {
    (TARGET.check_input)(input);
});
