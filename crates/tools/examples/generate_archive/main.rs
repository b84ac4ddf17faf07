//! Writes an executed, signed and certified log over simulated days, for measuring reads of the past at sizes that a live
//! cluster would take hours to reach. DIRECTORY becomes a data directory, and also gets its `genesis.json`.

mod daily_log;

use clap::Parser;

fn main() -> anyhow::Result<()> {
    daily_log::generate_log(&daily_log::Arguments::parse())
}
