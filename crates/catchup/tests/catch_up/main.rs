//! Runs `CatchUp` against real replicas on in-memory disks, in virtual time.

mod account_queries;
mod backfill;
mod cluster;
mod history_gate;
mod lookups;
mod node;
mod screening;
mod serving;
mod state_sync;
