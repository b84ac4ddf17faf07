//! Creates keys and tokens.

use std::path::Path;

use anyhow::{Result, ensure};
use attestlog_config::files;
use attestlog_types::token::format_token;
use attestlog_types::{PublicKey, SigningKey};

const MIN_SEED_CHARACTERS: usize = 32;

pub enum SecretSource {
    Random,
    /// Each secret is a keyed hash of its label.
    Derived([u8; 32]),
}

impl SecretSource {
    pub fn read_seed_file(path: &Path) -> Result<Self> {
        let seed = files::read_secret(path)?;
        ensure!(
            seed.len() >= MIN_SEED_CHARACTERS,
            "{} must hold at least {MIN_SEED_CHARACTERS} characters",
            path.display()
        );
        Ok(Self::Derived(blake3::derive_key("attestlog 2027-01-08 init seed", seed.as_bytes())))
    }

    /// Returns the public key of the private key at `path`.
    pub fn load_or_create_key(&self, path: &Path, owner_name: &str) -> Result<PublicKey> {
        let seed = self.load_or_create_seed(path, &format!("key/{owner_name}"))?;
        Ok(SigningKey::from_seed(seed).get_public_key())
    }

    pub fn load_or_create_seed(&self, path: &Path, label: &str) -> Result<[u8; 32]> {
        self.load_or_create(path, self.generate_secret(label), files::read_seed, files::write_seed)
    }

    pub fn load_or_create_token(&self, path: &Path, name: &str) -> Result<String> {
        let token = format_token(&self.generate_secret(&format!("token/{name}")));
        self.load_or_create(path, token, files::read_secret, |path, token| files::write_secret(path, token))
    }

    /// An existing secret is kept: it comes from `keygen` or from an `init` that failed later.
    fn load_or_create<T: PartialEq>(
        &self,
        path: &Path,
        new_secret: T,
        read: impl FnOnce(&Path) -> Result<T>,
        write: impl FnOnce(&Path, &T) -> Result<()>,
    ) -> Result<T> {
        if !path.try_exists()? {
            write(path, &new_secret)?;
            return Ok(new_secret);
        }
        let secret = read(path)?;
        let is_consistent = matches!(self, Self::Random) || secret == new_secret;
        ensure!(is_consistent, "{} exists and was not derived from --seed-file", path.display());
        Ok(secret)
    }

    fn generate_secret(&self, label: &str) -> [u8; 32] {
        match self {
            Self::Random => rand::random(),
            Self::Derived(seed) => blake3::keyed_hash(seed, label.as_bytes()).into(),
        }
    }
}
