//! The headers of a submission: its idempotency key, and which client sent it.

use attestlog_api::{ApiState, Problem};
use attestlog_client::http::{KEY_NAMESPACE_HEADER, encode_key_namespace};
use attestlog_config::TokenGrant;
use attestlog_types::key_lookup::is_key_lookup;
use attestlog_types::{KeyHash, Operation};
use axum::extract::FromRequestParts;
use axum::http::HeaderValue;
use axum::http::request::Parts;
use utoipa::IntoParams;

pub(super) const KEY_HEADER: &str = "Idempotency-Key";

#[derive(IntoParams)]
#[into_params(parameter_in = Header)]
pub(crate) struct KeyHeader {
    /// The caller's name for this request: 1 to 255 bytes, without quotation marks around them. It makes
    /// the request one linked group whose ids may be left out. A retry with the same key returns the first results.
    #[param(rename = "Idempotency-Key", nullable = false, min_length = 1, max_length = 255)]
    pub(super) key: Option<String>,
}

impl KeyHeader {
    /// For a route whose body holds the keys. Ignoring the header would let a retry with new ids pay again.
    pub fn check_absence(&self) -> Result<(), Problem> {
        let cause = "it cannot apply to a signed envelope; set the key in the group's first operation";
        self.key.as_ref().map_or(Ok(()), |_| Err(refuse_key_header(cause)))
    }
}

impl<S: Sync> FromRequestParts<S> for KeyHeader {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Problem> {
        let mut values = parts.headers.get_all(KEY_HEADER).iter();
        let Some(value) = values.next() else { return Ok(Self { key: None }) };
        let key = str::from_utf8(value.as_bytes()).map_err(|_| refuse_key_header("it is not UTF-8"))?;
        // Neither spelling is normalized, because the ledger may hold it as a key of its own.
        let cause = if values.next().is_some() {
            "it appears more than once"
        } else if is_repeated_value(key) {
            "it repeats one value, as when a proxy joins two headers; send it once, or send a key of this form in \
             the field idempotency_key"
        } else if key.starts_with('"') {
            "it is quoted; send it without quotation marks, or send a key that includes them in the field \
             idempotency_key"
        } else {
            return Ok(Self { key: Some(key.into()) });
        };
        Err(refuse_key_header(cause))
    }
}

/// HTTP lets a proxy join repeated headers with commas. The value may have commas of its own.
fn is_repeated_value(value: &str) -> bool {
    let parts = Vec::from_iter(value.splitn(KeyHash::MAX_KEY_BYTES, ',').map(str::trim_ascii));
    (1..=parts.len() / 2).any(|length| parts.chunks(length).all(|chunk| chunk == &parts[..length]))
}

pub(super) fn refuse_key_header(cause: &str) -> Problem {
    Problem::bad_request(format!("header {KEY_HEADER}: {cause}"))
}

/// Requires a client package that trusts this cluster's genesis. Any other could pay, but not verify the receipt.
pub(crate) struct CompatiblePackage;

impl<S: AsRef<ApiState> + Sync> FromRequestParts<S> for CompatiblePackage {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Problem> {
        let expected = state.as_ref().get_genesis().get_cluster_id().to_string();
        match parts.headers.get(attestlog_client::http::CLUSTER_HEADER) {
            Some(actual) if *actual == *expected => Ok(Self),
            Some(_) => Err(Problem::bad_request(format!(
                "the client has the genesis of another cluster than this gateway's, {expected}; check the genesis \
                 file and the gateway's URL"
            ))),
            None => Err(Problem::bad_request(
                "the request lacks the header Attestlog-Cluster, which a proxy must pass on; a client package that \
                 does not send it is too old",
            )),
        }
    }
}

/// The namespace in which a package with a signer has hashed its keys. Earlier packages name none.
pub(crate) struct NamespaceHeader(Option<HeaderValue>);

impl NamespaceHeader {
    /// A key of another namespace would pay again what the same token has paid through another interface. A key
    /// lookup pays nothing, and finds what an earlier package has paid in its own namespace.
    pub fn check_operations(&self, grant: &TokenGrant, operations: &[Operation]) -> Result<(), Problem> {
        let mut groups = operations.split_inclusive(|operation| !operation.linked);
        let keyed = groups.find(|group| group[0].idempotency_key.is_some() && !is_key_lookup(group));
        match self.0.as_ref().zip(keyed.and_then(<[_]>::first)) {
            Some((namespace, keyed)) if *namespace != *encode_key_namespace(&grant.key_namespace) => {
                Err(super::refuse_namespace(grant, keyed))
            }
            _ => Ok(()),
        }
    }
}

impl<S: Sync> FromRequestParts<S> for NamespaceHeader {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Problem> {
        Ok(Self(parts.headers.get(KEY_NAMESPACE_HEADER).cloned()))
    }
}
