//! The cluster directory (genesis, addresses, keys, tokens and settings) and input files.
//! `docs/configuration.md` describes each file.

mod accepted_losses;
pub mod accounts_file;
mod address_watcher;
mod addresses;
pub mod csv_input;
mod directory;
mod epoch_files;
pub mod files;
pub mod genesis_files;
mod local_path;
mod settings;
mod token_grant;
mod tokens;

pub use addresses::{Addresses, ListenAddresses, NodeAddresses, is_host_name};
pub use directory::{ClusterDirectory, GATEWAY_NAME, SUBMITTER_COUNT, derive_submitter_key};
pub use epoch_files::load_epoch_chain;
pub use genesis_files::{GenesisAccounts, load_genesis_file, read_genesis_accounts};
pub use local_path::check_local_path;
pub use settings::{
    ArchiveConfig, GatewayConfig, HttpConfig, ListenConfig, NodeConfig, TuningConfig, WORKER_THREADS,
    check_duration, check_range, get_worker_thread_count, parse_delay, parse_timeout,
};
pub use token_grant::{DEFAULT_KEY_NAMESPACE, Scope, TokenGrant};
pub use tokens::{TOKEN_RELOAD_INTERVAL, TokenFile, TokenRecord, TokenStore};
