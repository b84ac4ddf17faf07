//! API tokens. A client proves its token to a node without disclosing it, because a node is not trusted.

use crate::{Domain, PublicKey, SigningKey};

/// It lets secret scanners recognize a token.
const PREFIX: &str = "attestlog_v2_";
const VERSION_1_PREFIX: &str = "attestlog_";
const KEY_DOMAIN: Domain = Domain::new("attestlog/2/token-key");

/// What a caller has shown of its token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Credential {
    /// The BLAKE3 hash of a token that the caller sent.
    TokenHash([u8; 32]),
    /// The token's public key, whose private key the caller proved to hold.
    TokenKey(PublicKey),
}

impl Credential {
    /// A token holds 256 random bits, so a slow hash would add nothing.
    pub fn from_bearer(token: &str) -> Self {
        Self::TokenHash(blake3::hash(token.as_bytes()).into())
    }
}

/// Returns the token for a random `secret`.
pub fn format_token(secret: &[u8; 32]) -> String {
    format!("{PREFIX}{}", hex::encode(secret))
}

pub fn derive_token_key(token: &str) -> SigningKey {
    SigningKey::from_seed(KEY_DOMAIN.hash_bytes(token.as_bytes()).0)
}

/// Returns whether release 0.1.0 made `token`. Its record has no public key, so a node must see the token itself.
/// The client decides this, since a faulty node would claim it of every token.
pub fn is_version_1_token(token: &str) -> bool {
    token
        .strip_prefix(VERSION_1_PREFIX)
        .is_some_and(|secret| hex::decode_to_slice(secret, &mut [0; 32]).is_ok())
}
