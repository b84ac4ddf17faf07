//! The JSON front for wallet backends: the verifying client behind HTTP. It stores only the epoch proofs.

mod block_tail;
mod command;
mod epoch_activation;
mod failures;
mod health;
mod height_waits;
mod keys;
mod metrics;
mod permissions;
mod proofs;
mod reads;
mod renewal;
mod request;
mod revocations;
mod statements;
mod status;
mod submit;

use std::sync::Arc;

use attestlog_api::{ApiState, create_extended_router};
use attestlog_client::{Reader, Submitter};
use attestlog_config::TokenGrant;
use axum::Router;

pub use command::{GatewayArguments, run_gateway};
pub use health::GatewayHealth;
use metrics::Metrics;
use reads::{ReadState, VerifiedReads};

/// Returns the gateway's routes. `authorizer` returns the grant of a valid token.
pub fn create_gateway_router(
    reader: Reader,
    submitter: Submitter,
    health: Arc<GatewayHealth>,
    authorizer: impl Fn(&str) -> Option<TokenGrant> + Send + Sync + 'static,
) -> Router {
    let genesis = reader.get_genesis().clone();
    let metrics = Arc::new(Metrics::new(submitter.clone()));
    let reads = VerifiedReads::start(reader, metrics.clone(), health.clone());
    let api_state = ApiState::new(genesis, reads.clone(), authorizer);
    let submit_routes = submit::create_submit_routes(api_state.clone(), submitter, health, metrics.clone());
    let read_state = ReadState { api_state: api_state.clone(), reads };
    let routes = submit_routes
        .merge(keys::create_key_routes(read_state.clone()))
        .merge(statements::create_statement_routes(read_state))
        .merge(renewal::create_renewal_routes(api_state.clone()));
    create_extended_router(api_state, routes, move |status| metrics.count_response(status))
}
