//! How the participants coordinate. `docs/bench.md` describes each option.

use std::str::FromStr;

use anyhow::{Context, bail, ensure};

#[derive(Clone, Default)]
pub struct Pattern {
    pub text: String,
    pub sends_commit_to_origins: bool,
    pub has_collectors: bool,
    pub is_mesh: bool,
    pub has_local_origins: bool,
    pub is_adaptive: bool,
    pub is_steered: bool,
    pub block_spacing_us: u64,
    pub payments_per_second: u64,
}

impl FromStr for Pattern {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        // A payment has three transfers on average, so this is 25,000 transfers a second.
        let mut pattern =
            Self { text: text.into(), block_spacing_us: 7750, payments_per_second: 8333, ..Self::default() };
        for option in text.split(',') {
            let (name, value) = option.split_once('=').unwrap_or((option, ""));
            let parse_value =
                || value.parse().with_context(|| format!("{name} needs an integer, found {value:?}"));
            match name {
                "leader" => {}
                "origins" => pattern.sends_commit_to_origins = true,
                "collectors" => (pattern.has_collectors, pattern.sends_commit_to_origins) = (true, true),
                "mesh" => pattern.is_mesh = true,
                "local" => pattern.has_local_origins = true,
                "adaptive" => pattern.is_adaptive = true,
                "steered" => pattern.is_steered = true,
                "spacing" => pattern.block_spacing_us = parse_value()?,
                "rate" => pattern.payments_per_second = parse_value()?,
                _ => bail!("unknown option {name:?}"),
            }
        }
        ensure!(pattern.payments_per_second > 0, "rate must be positive");
        Ok(pattern)
    }
}
