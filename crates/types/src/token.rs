//! API tokens. A client proves its token to a node without disclosing it, because a node is not trusted.

use crate::{Domain, PublicKey, Signature, SigningKey};

/// It lets secret scanners recognize a token.
const PREFIX: &str = "attestlog_v2_";
const VERSION_1_PREFIX: &str = "attestlog_";
const KEY_DOMAIN: Domain = Domain::new("attestlog/2/token-key");
const READ_PREFIX: &str = "attestlog_read_";
const READ_DOMAIN: Domain = Domain::new("attestlog/2/read-token");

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

/// Returns a bearer token that only reads, and ends with `token`. A server that receives it learns nothing that can pay.
/// A token of release 0.1.0 has none, because its record has no public key.
pub fn derive_read_token(token: &str) -> Option<String> {
    let key =
        (!is_version_1_token(token) && !token.starts_with(READ_PREFIX)).then(|| derive_token_key(token))?;
    let proof = (key.get_public_key(), key.sign_digest(&READ_DOMAIN.hash_bytes(&[])));
    Some(format!("{READ_PREFIX}{}", hex::encode(borsh::to_vec(&proof).ok()?)))
}

/// A parsed result of [`derive_read_token`].
pub struct ReadToken(PublicKey, Signature);

impl ReadToken {
    pub fn parse(text: &str) -> Option<Self> {
        let (key, signature) = borsh::from_slice(&hex::decode(text.strip_prefix(READ_PREFIX)?).ok()?).ok()?;
        Some(Self(key, signature))
    }

    /// Returns the credential of the token from which it claims to be derived.
    pub fn get_credential(&self) -> Credential {
        Credential::TokenKey(self.0)
    }

    pub fn is_authentic(&self) -> bool {
        self.0.verify_digest(&READ_DOMAIN.hash_bytes(&[]), &self.1).is_ok()
    }
}

/// Returns whether release 0.1.0 made `token`. Its record has no public key, so a node must see the token itself.
/// The client decides this, since a faulty node would claim it of every token.
pub fn is_version_1_token(token: &str) -> bool {
    token
        .strip_prefix(VERSION_1_PREFIX)
        .is_some_and(|secret| hex::decode_to_slice(secret, &mut [0; 32]).is_ok())
}
