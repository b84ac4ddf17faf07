//! `tokens.toml`: the hashes and scopes of API tokens.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs::Permissions;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use attestlog_types::health::{PROCESS_PROBLEMS, ProblemKind};
use attestlog_types::token::{Credential, ReadToken, derive_token_key};
use attestlog_types::wire::Scopes;
use attestlog_types::{Hash, PublicKey};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use crate::{DEFAULT_KEY_NAMESPACE, Scope, TokenGrant, files};

/// A running process refuses a token at most this long after its removal from `tokens.toml`.
pub const TOKEN_RELOAD_INTERVAL: Duration = Duration::from_millis(100);

/// The contents of `tokens.toml`, by token name.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TokenFile {
    pub tokens: BTreeMap<String, TokenRecord>,
    /// The names of revoked tokens by origin, so that their log entries can still be attributed.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub revoked: BTreeMap<String, String>,
}

impl TokenFile {
    /// Changes the file at `path`, so that every process that could read it sees the change.
    pub fn update_file(path: &Path, update: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        // Several cluster directories may link to one file, so the lock is beside the file itself.
        let target = files::follow_symlinks(path)?;
        let _lock = files::lock_parent_directory(&target)?;
        let mut file = files::read_optional_toml(&target)?;
        update(&mut file)?;
        if target.exists() {
            return files::rewrite_inode(&target, &toml::to_string(&file)?);
        }
        files::write_toml(&target, &file)?;
        // The file holds no secret, and the umask must not hide it from a server that runs as another user.
        Ok(std::fs::set_permissions(&target, Permissions::from_mode(files::PUBLIC_MODE))?)
    }
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokenRecord {
    /// The token's BLAKE3 hash.
    pub hash: Hash,
    /// The key with which a client proves the token to a node. Absent in a record of release 0.1.0.
    pub public_key: Option<PublicKey>,
    pub scopes: BTreeSet<Scope>,
    /// Tokens with the same namespace share their idempotency keys.
    pub key_namespace: Option<String>,
}

impl TokenRecord {
    pub fn new(token: &str, scopes: impl IntoIterator<Item = Scope>) -> Self {
        Self {
            hash: Hash(blake3::hash(token.as_bytes()).into()),
            public_key: Some(derive_token_key(token).get_public_key()),
            scopes: scopes.into_iter().collect(),
            key_namespace: None,
        }
    }

    fn list_credentials(&self) -> impl Iterator<Item = Credential> {
        std::iter::once(Credential::TokenHash(self.hash.0)).chain(self.public_key.map(Credential::TokenKey))
    }

    /// Returns the start of the token's hash, which the log shows in hexadecimal.
    pub fn get_origin(&self) -> u64 {
        u64::from_be_bytes(*self.hash.0.first_chunk().expect("a hash has 32 bytes"))
    }

    pub fn get_key_namespace(&self) -> &str {
        self.key_namespace.as_deref().unwrap_or(DEFAULT_KEY_NAMESPACE)
    }

    fn create_grant(&self) -> TokenGrant {
        TokenGrant::new(&self.scopes, self.get_origin(), self.get_key_namespace())
    }
}

/// Authorizes tokens, and follows changes to `tokens.toml` without a restart. While the file is
/// unreadable or invalid it refuses every token, because the change may have been a revocation.
pub struct TokenStore {
    path: PathBuf,
    state: RwLock<LoadedTokens>,
}

struct LoadedTokens {
    grants: HashMap<Credential, TokenGrant>,
    /// `None` unless `grants` is the contents of a file.
    file_version: Option<FileVersion>,
    checked_at: Instant,
}

/// The device, inode, length and change time of a file.
type FileVersion = (u64, u64, u64, i64, i64);

impl TokenStore {
    pub fn open(path: &Path) -> Result<Self> {
        let (checked_at, file_version) = (Instant::now(), Some(read_file_version(path)?));
        let grants = index_tokens(&files::read_toml(path)?);
        Ok(Self {
            path: path.to_owned(),
            state: RwLock::new(LoadedTokens { grants, file_version, checked_at }),
        })
    }

    /// Returns the grant of a valid `token`. This normally costs one hash and no system call, so
    /// call it for every request, also on a long-lived connection.
    pub fn authorize(&self, token: &str) -> Option<TokenGrant> {
        let Some(read_token) = ReadToken::parse(token) else {
            return self.find_grant(&Credential::from_bearer(token));
        };
        let grant = self.find_grant(&read_token.get_credential()).filter(|_| read_token.is_authentic());
        grant.map(TokenGrant::restrict_to_reads)
    }

    pub fn authorize_credential(&self, credential: &Credential) -> Option<Scopes> {
        self.find_grant(credential).map(|grant| grant.get_node_scopes())
    }

    /// Returns the permissions of a gateway's key that any token may use.
    pub fn combine_masks(&self) -> attestlog_types::Permissions {
        // No token has this credential, so the call checks the file.
        self.authorize("");
        self.state
            .read()
            .grants
            .values()
            .fold(attestlog_types::Permissions(0), |all, grant| all | grant.get_mask())
    }

    /// Returns the origins of the valid tokens.
    pub fn list_origins(&self) -> std::collections::BTreeSet<u64> {
        // No token has this credential, so the call checks the file.
        self.authorize("");
        self.state.read().grants.values().map(|grant| grant.origin).collect()
    }

    fn find_grant(&self, credential: &Credential) -> Option<TokenGrant> {
        {
            let state = self.state.read();
            let grant = state.grants.get(credential);
            if grant.is_some() && state.checked_at.elapsed() < TOKEN_RELOAD_INTERVAL {
                return grant.cloned();
            }
        }
        // An unknown token also checks the file, so that a new token works at once.
        let mut state = self.state.write();
        let problem = self.reload_if_changed(&mut state).err().map(|error| {
            (state.grants, state.file_version) = Default::default();
            format!("every API token is refused: {error:#}")
        });
        if PROCESS_PROBLEMS.set_problem(ProblemKind::TokenFile, problem.clone())
            && let Some(problem) = problem
        {
            tracing::error!("{problem}");
        }
        state.grants.get(credential).cloned()
    }

    fn reload_if_changed(&self, state: &mut LoadedTokens) -> Result<()> {
        state.checked_at = Instant::now();
        let file_version = Some(read_file_version(&self.path)?);
        if file_version != state.file_version {
            state.grants = index_tokens(&files::read_toml(&self.path)?);
            state.file_version = file_version;
            tracing::info!("reloaded the API tokens");
        }
        Ok(())
    }
}

fn index_tokens(file: &TokenFile) -> HashMap<Credential, TokenGrant> {
    let records = file.tokens.values();
    records
        .flat_map(|record| record.list_credentials().map(|credential| (credential, record.create_grant())))
        .collect()
}

fn read_file_version(path: &Path) -> Result<FileVersion> {
    let read_metadata = || path.metadata().with_context(|| format!("cannot read {}", path.display()));
    let mut metadata = read_metadata()?;
    if metadata.nlink() == 0 {
        // A rename may have replaced the file between the path's resolution and the `stat`.
        metadata = read_metadata()?;
    }
    ensure!(
        metadata.nlink() > 0,
        "{} is a mount of a file that has been replaced or deleted; mount it again, or mount its directory",
        path.display()
    );
    Ok((metadata.dev(), metadata.ino(), metadata.len(), metadata.ctime(), metadata.ctime_nsec()))
}
