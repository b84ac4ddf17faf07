//! Where an archive is, and the `object_store` client for it.

use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use attestlog_config::check_local_path;
use attestlog_network::create_tls_provider;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ClientOptions, ObjectStore, RetryConfig};

use crate::error::{ArchiveError, Result};

/// Covers the whole transfer, so an object of 40 MB needs 3 Mbit/s. `AWS_TIMEOUT` overrides it.
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);
/// A caller reports a failure and tries again later, so the client only bridges short ones.
const MAX_RETRIES: usize = 4;

/// A directory, or `s3://BUCKET/PREFIX`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Location {
    Directory(PathBuf),
    S3 { bucket: String, prefix: Path },
}

impl FromStr for Location {
    type Err = ArchiveError;

    /// No error quotes a URL, because it may contain a password.
    fn from_str(text: &str) -> Result<Self> {
        let create_error = |problem: &str| {
            let message = format!("{problem}; an archive's location is a directory or s3://BUCKET/PREFIX");
            ArchiveError::InvalidSettings(message)
        };
        let Some((_, remainder)) =
            text.split_once(':').filter(|(scheme, _)| scheme.eq_ignore_ascii_case("s3"))
        else {
            if text.trim().is_empty() || check_local_path("the location", text.as_ref()).is_err() {
                return Err(create_error("the location is empty or has an unsupported scheme"));
            }
            return Ok(Self::Directory(text.into()));
        };
        let remainder =
            remainder.strip_prefix("//").ok_or_else(|| create_error("// is missing after s3:"))?;
        let (bucket, prefix) = remainder.split_once('/').unwrap_or((remainder, ""));
        let is_valid_byte = |byte: u8| byte.is_ascii_alphanumeric() || b".-_".contains(&byte);
        if !(bucket.starts_with(|first: char| first.is_ascii_alphanumeric())
            && bucket.bytes().all(is_valid_byte))
        {
            return Err(create_error("the bucket name is invalid (the server belongs in AWS_ENDPOINT_URL)"));
        }
        let prefix =
            Path::parse(prefix).map_err(|_| create_error("a part of the prefix is empty or invalid"))?;
        Ok(Self::S3 { bucket: bucket.into(), prefix })
    }
}

impl std::fmt::Display for Location {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Directory(path) => path.display().fmt(formatter),
            Self::S3 { bucket, prefix } if prefix.is_root() => write!(formatter, "s3://{bucket}"),
            Self::S3 { bucket, prefix } => write!(formatter, "s3://{bucket}/{prefix}"),
        }
    }
}

/// Sends no request. `variables` are those of an environment.
pub(crate) fn create_s3_client(
    bucket: &str,
    prefix: &Path,
    variables: impl IntoIterator<Item = (String, String)>,
) -> Result<Arc<dyn ObjectStore>> {
    use AmazonS3ConfigKey::{Client, Endpoint, S3Endpoint};
    let mut builder = AmazonS3Builder::new()
        .with_client_options(ClientOptions::new().with_timeout(REQUEST_TIMEOUT))
        .with_retry(RetryConfig { max_retries: MAX_RETRIES, ..RetryConfig::default() });
    for (name, value) in
        variables.into_iter().filter(|(name, value)| name.starts_with("AWS_") && !value.is_empty())
    {
        if let Ok(key) = name.to_ascii_lowercase().parse() {
            builder = builder.with_config(key, value);
        }
    }
    check_credential_source(&builder)?;
    if let Some(endpoint) = builder.get_config_value(&S3Endpoint).or(builder.get_config_value(&Endpoint)) {
        match reqwest::Url::parse(&endpoint).as_ref().map(reqwest::Url::scheme) {
            Ok("https") => {}
            Ok("http") => builder = builder.with_config(Client(ClientConfigKey::AllowHttp), "true"),
            _ => {
                return Err(ArchiveError::InvalidSettings(
                    "AWS_ENDPOINT_URL is not an http:// or https:// URL".into(),
                ));
            }
        }
    }
    // reqwest takes its cryptography from the process. An error means that a provider is installed already.
    let _ = Arc::unwrap_or_clone(create_tls_provider()).install_default();
    let client = (builder.with_bucket_name(bucket).build())
        .map_err(|error| ArchiveError::InvalidSettings(format!("an AWS_* variable is invalid: {error}")))?;
    Ok(Arc::new(PrefixStore::new(client, prefix.clone())))
}

/// Without any of these, `object_store` would ask the instance metadata service for credentials.
fn check_credential_source(builder: &AmazonS3Builder) -> Result<()> {
    use AmazonS3ConfigKey::*;
    let sources: [&[AmazonS3ConfigKey]; 5] = [
        &[AccessKeyId, SecretAccessKey],
        &[WebIdentityTokenFile, RoleArn],
        &[ContainerCredentialsRelativeUri],
        &[ContainerCredentialsFullUri, ContainerAuthorizationTokenFile],
        &[MetadataEndpoint],
    ];
    if sources.iter().any(|keys| keys.iter().all(|key| builder.get_config_value(key).is_some())) {
        return Ok(());
    }
    Err(ArchiveError::InvalidSettings(
        "no S3 credentials are set: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_WEB_IDENTITY_TOKEN_FILE and \
         AWS_ROLE_ARN, or AWS_METADATA_ENDPOINT for the role of an instance"
            .into(),
    ))
}
