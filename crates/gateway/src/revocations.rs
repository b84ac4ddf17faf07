//! Keeps the gateway from signing or resending operations that a token submitted before its revocation, and that still wait.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use attestlog_client::Submitter;
use attestlog_config::TokenStore;

/// Half of the time within which a revocation applies.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) async fn follow_revocations(submitter: Submitter, tokens: Arc<TokenStore>) {
    let mut known_origins = BTreeSet::new();
    loop {
        let valid_origins = tokens.list_origins();
        known_origins.extend(&valid_origins);
        submitter.set_revoked_origins(&known_origins - &valid_origins);
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
