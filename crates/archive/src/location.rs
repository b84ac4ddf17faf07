//! Where an archive is, and the `object_store` client for it.

use std::collections::HashMap;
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
use crate::store::format_causes;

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
    for (key, value) in select_options(bucket, variables) {
        builder = builder.with_config(key, value);
    }
    check_credential_source(&builder)?;
    if let Some(endpoint) = builder.get_config_value(&S3Endpoint).or(builder.get_config_value(&Endpoint)) {
        // The client then takes the endpoint for the bucket, whatever the location names.
        let style =
            builder.get_config_value(&AmazonS3ConfigKey::VirtualHostedStyleRequest).unwrap_or_default();
        let is_path_style = ["", "0", "false", "off", "no", "n"].contains(&&*style.to_ascii_lowercase());
        if !is_path_style && !endpoint.contains(&format!("://{bucket}.")) {
            return Err(ArchiveError::InvalidSettings(format!(
                "with AWS_VIRTUAL_HOSTED_STYLE_REQUEST, the host of AWS_ENDPOINT_URL{} must begin with the bucket {bucket}",
                format_variable_suffix(bucket)
            )));
        }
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
    let client = (builder.with_bucket_name(bucket).build()).map_err(|error| {
        ArchiveError::InvalidSettings(format!(
            "an AWS_* variable is invalid, or the system has no CA certificates: {}",
            format_causes(&error)
        ))
    })?;
    Ok(Arc::new(PrefixStore::new(client, prefix.clone())))
}

fn format_variable_suffix(bucket: &str) -> String {
    format!("__{}", bucket.to_ascii_uppercase().replace(['.', '-'], "_"))
}

/// `AWS_NAME__BUCKET` overrides `AWS_NAME`, since two archives mostly differ in region or provider. An empty value unsets.
fn select_options(
    bucket: &str,
    variables: impl IntoIterator<Item = (String, String)>,
) -> HashMap<AmazonS3ConfigKey, String> {
    use AmazonS3ConfigKey::{AccessKeyId, Checksum, Endpoint, S3Endpoint, Token};
    // A bucket with Object Lock refuses every write without a checksum.
    let (mut shared, mut own) = (HashMap::from([(Checksum, "sha256".to_owned())]), HashMap::new());
    let suffix = format_variable_suffix(bucket);
    for (name, value) in variables.into_iter().filter(|(name, _)| name.starts_with("AWS_")) {
        let (options, name) =
            name.strip_suffix(&suffix).map_or((&mut shared, &*name), |name| (&mut own, name));
        options.extend(name.to_ascii_lowercase().parse().ok().map(|key| (key, value)));
    }
    for (own_key, shared_key) in [(AccessKeyId, Token), (Endpoint, S3Endpoint)] {
        if own.contains_key(&own_key) {
            shared.remove(&shared_key);
        }
    }
    shared.extend(own);
    shared.retain(|_, value| !value.is_empty());
    shared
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

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_variables(text: &str) -> Vec<(String, String)> {
        let pairs = text.split_whitespace().filter_map(|pair| pair.split_once('='));
        pairs.map(|(name, value)| (name.into(), value.into())).collect()
    }

    #[test]
    fn variables_of_a_bucket_override_the_shared_ones_for_it_alone() {
        use AmazonS3ConfigKey::{AccessKeyId, Region, Token};
        let variables = parse_variables(
            "AWS_REGION__LOG_WEST=west AWS_ACCESS_KEY_ID__LOG_WEST=own AWS_REGION=east AWS_ACCESS_KEY_ID=shared AWS_SESSION_TOKEN=token",
        );
        for (bucket, expected) in [("log-west", ["west", "own", ""]), ("west", ["east", "shared", "token"])] {
            let options = select_options(bucket, variables.clone());
            assert_eq!(
                [Region, AccessKeyId, Token].map(|key| options.get(&key).map_or("", String::as_str)),
                expected
            );
        }
    }

    #[test]
    fn endpoint_of_one_virtual_host_serves_no_other_bucket() {
        let variables = parse_variables(
            "AWS_ACCESS_KEY_ID=a AWS_SECRET_ACCESS_KEY=b AWS_VIRTUAL_HOSTED_STYLE_REQUEST=true AWS_ENDPOINT_URL=http://east.localhost",
        );
        let is_accepted = |bucket| create_s3_client(bucket, &Path::default(), variables.clone()).is_ok();
        assert_eq!(["east", "west"].map(is_accepted), [true, false]);
    }
}
