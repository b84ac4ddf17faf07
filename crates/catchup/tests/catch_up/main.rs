//! Runs `CatchUp` against real replicas on in-memory disks, in virtual time.

mod account_queries;
mod backfill;
mod cluster;
mod forgeries;
mod history_gate;
mod lookups;
mod node;
mod replaced_log;
mod serving;
mod state_sync;
