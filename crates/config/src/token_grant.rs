//! What an API token allows, and how the log names it.

use std::collections::BTreeSet;
use std::str::FromStr;
use std::sync::Arc;

use anyhow::{Context, Result};
use attestlog_types::Permissions;
use attestlog_types::wire::Scopes;
use serde::{Deserialize, Serialize};

/// The namespace of idempotency keys, unless a token or a command names another.
pub const DEFAULT_KEY_NAMESPACE: &str = "default";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Scope {
    Read,
    Relay,
    Submit,
    Monitor,
    Issue,
    Accounts,
    Freeze,
    Limits,
}

impl Scope {
    pub const ALL: [Self; 8] = [
        Self::Read,
        Self::Relay,
        Self::Submit,
        Self::Monitor,
        Self::Issue,
        Self::Accounts,
        Self::Freeze,
        Self::Limits,
    ];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Read => "read",
            Self::Relay => "relay",
            Self::Submit => "submit",
            Self::Monitor => "monitor",
            Self::Issue => "issue",
            Self::Accounts => "accounts",
            Self::Freeze => "freeze",
            Self::Limits => "limits",
        }
    }

    /// Returns this scope and those that it includes.
    fn iter_included(self) -> impl Iterator<Item = Self> {
        std::iter::successors(Some(self), |scope| match scope {
            Self::Read => Some(Self::Monitor),
            Self::Issue => Some(Self::Submit),
            Self::Submit => Some(Self::Relay),
            Self::Relay | Self::Monitor | Self::Accounts | Self::Freeze | Self::Limits => None,
        })
    }
}

impl FromStr for Scope {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let scope = Self::ALL.into_iter().find(|scope| text.trim().eq_ignore_ascii_case(scope.get_name()));
        scope.with_context(|| {
            format!("scope {text:?} is not one of {}", Self::ALL.map(Self::get_name).join(", "))
        })
    }
}

/// A valid token, as a server sees it. Cloning is cheap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TokenGrant {
    /// One bit for each `Scope`.
    scope_bits: u8,
    /// Names the token in each entry that a gateway signs for it.
    pub origin: u64,
    pub key_namespace: Arc<str>,
}

impl TokenGrant {
    pub fn new(scopes: &BTreeSet<Scope>, origin: u64, key_namespace: &str) -> Self {
        let included = scopes.iter().flat_map(|scope| scope.iter_included());
        let scope_bits = included.fold(0, |bits, scope| bits | 1 << scope as u8);
        Self { scope_bits, origin, key_namespace: key_namespace.into() }
    }

    pub fn has_scope(&self, scope: Scope) -> bool {
        self.scope_bits & 1 << scope as u8 != 0
    }

    /// Returns the grant without the scopes that can change the ledger.
    pub fn restrict_to_reads(self) -> Self {
        let read_bits = Self::from_iter([Scope::Read]).scope_bits;
        Self { scope_bits: self.scope_bits & read_bits, ..self }
    }

    /// Returns the permissions of a gateway's key that the token may use.
    pub fn get_mask(&self) -> Permissions {
        let permissions = [
            (Scope::Submit, Permissions::TRANSFER),
            (Scope::Accounts, Permissions::TRANSFER),
            (Scope::Issue, Permissions::DEBIT_ISSUER),
            (Scope::Freeze, Permissions::FREEZE),
            (Scope::Limits, Permissions::LIMITS),
        ];
        let granted = permissions.into_iter().filter(|(scope, _)| self.has_scope(*scope));
        granted.fold(Permissions(0), |mask, (_, permission)| mask | permission)
    }

    /// Returns the scopes that matter on a node's client port.
    pub fn get_node_scopes(&self) -> Scopes {
        let [read, relay, submit, monitor] =
            [Scope::Read, Scope::Relay, Scope::Submit, Scope::Monitor].map(|scope| self.has_scope(scope));
        Scopes { read, relay, submit, monitor }
    }
}

/// A grant without an origin, in the default namespace.
impl FromIterator<Scope> for TokenGrant {
    fn from_iter<T: IntoIterator<Item = Scope>>(scopes: T) -> Self {
        Self::new(&scopes.into_iter().collect(), 0, DEFAULT_KEY_NAMESPACE)
    }
}
