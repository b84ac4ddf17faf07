//! Runs `attestlog-driver` and the replica with real sockets, disks, clocks and threads.
//!
//! | Thread | Work |
//! | --- | --- |
//! | main | the consensus core, the control connections and receipts |
//! | `executor`, `apply`, `seal` | the stages of executing or building a block; `seal` hashes on the `compute` pool |
//! | `signatures` | the signatures of proposed blocks, on the `verify` pool |
//! | `journal` | appends and syncs |
//! | `bulk` | large blocks and catch-up traffic |
//! | `catch-up`, `serve` | state sync and backfill: downloading, and serving peers |
//! | `clients` | the client port and HTTP |
//! | `intake` | a sequencer's receipts, credits and batches |
//! | `clock` | keeping the cluster's time |
//! | `epochs` | the members' addresses and `epochs.bin` |
//! | `incarnations` | epoch proofs and recoveries, while the log stands still |
//! | `maintenance`, `snapshots` | sealing, scrubbing and snapshots |
//! | `archives`, `archiver`, `archive-pool` | the archives' status; for each archive, writing, reading back and scrubbing |
//! | `history`, `history-merge` | an observer's account history index |

mod accepted_losses;
mod archive_access;
mod archiving;
mod background;
mod catch_up;
mod catch_up_probe;
mod catch_up_server;
mod client_budget;
mod clients;
mod clock;
mod epochs;
mod event_loop;
mod execution;
#[cfg(feature = "fault-injection")]
mod faults;
mod fresh_reads;
mod history;
mod host;
mod incarnations;
mod intake;
mod journal;
mod liveness;
mod log_reads;
mod metrics;
mod peer_inbox;
mod peer_metrics;
mod peer_receiver;
mod read_budget;
mod readiness;
mod reports;
mod service;
mod shared;
mod startup;
mod status;
mod trace;
mod vote_delays;
mod work_queue;

pub use clock::{CLOCK_ACCEPTANCE_DURATION, accept_wall_clock, read_cluster_time_us};
pub use epochs::loading::{fetch_node_epochs, merge_chains, update_epoch_file, wait_for_member};
pub use startup::{create_storage_config, run_node};
