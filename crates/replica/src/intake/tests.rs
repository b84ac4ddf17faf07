//! Tests of the intake's promises, on real replicas without consensus, in virtual time.

mod builder;
mod cluster;
mod credits;
mod random_runs;
mod receipts;
mod scheduling;
mod streams;
