//! `attestlog bench`, an open-loop load generator that verifies every receipt, and `attestlog generate`.
//!
//! A pacing thread takes transfers from a workload at their scheduled times and hands them to a target.
//! A collector thread turns the outcomes into a measurement. `docs/bench.md` defines every figure.

mod accounts_file;
mod arguments;
mod collector;
mod gap;
mod history;
mod measurement;
mod pacer;
mod recorder;
mod report;
mod run;
mod stages;
mod target;
mod workload;

pub use accounts_file::{GenerateAccountsArguments, GenerateCommand, run_generate};
pub use arguments::{BenchArguments, BenchCommand, LoadOptions};
pub use measurement::Counts;
pub use report::{BenchReport, LatencyReport, ReadReport, SecondReport};
pub use run::run_bench;
pub use stages::StageReport;
