//! The client against scripted nodes, honest and lying, on real TLS connections and a real ledger.

mod account_batches;
mod balance_servers;
mod chain;
mod cluster;
mod epochs;
mod exactly_once;
mod facts;
mod failover;
mod fresh_reads;
mod history;
mod keys;
mod linked_groups;
mod lookup_batches;
mod reads;
mod restored_log;
mod retries;
mod shared_submitters;
mod shed_queries;
mod silent_nodes;
mod split_requests;
mod stalled_log;
mod timers;
mod unknown_ids;
