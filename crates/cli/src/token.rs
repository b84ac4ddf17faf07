//! `attestlog token`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use attestlog_config::{
    ClusterDirectory, DEFAULT_KEY_NAMESPACE, Scope, TOKEN_RELOAD_INTERVAL, TokenFile, TokenRecord, files,
};
use attestlog_types::token::format_token;
use clap::Subcommand;
use serde_json::{Value, json};

use crate::output::{print_json, print_line};

#[derive(Subcommand)]
pub enum TokenCommand {
    /// Create a token and print it. Only its hash is stored.
    Create {
        /// A label for the token's holder.
        name: String,
        /// The cluster directory.
        #[arg(long)]
        dir: PathBuf,
        /// Any of monitor, read, relay, submit, issue, accounts, freeze and limits, separated by commas.
        #[arg(long, alias = "scope", required = true, value_delimiter = ',')]
        scopes: Vec<Scope>,
        /// Tokens with the same namespace share their idempotency keys. Give a replacement token the same one.
        #[arg(long, value_name = "NAME", default_value = DEFAULT_KEY_NAMESPACE)]
        key_namespace: String,
        /// Print one JSON object.
        #[arg(long)]
        json: bool,
    },
    /// List the tokens, each with the origin that names it in the log.
    List {
        /// The cluster directory.
        #[arg(long)]
        dir: PathBuf,
        /// Print one JSON object.
        #[arg(long)]
        json: bool,
    },
    /// Revoke a token on every process that reads this directory.
    Revoke {
        /// The name that `token list` shows.
        name: String,
        /// The cluster directory.
        #[arg(long)]
        dir: PathBuf,
    },
}

pub fn run_token_command(command: TokenCommand) -> Result<()> {
    match command {
        TokenCommand::Create { name, dir, scopes, key_namespace, json } => {
            create_token(&ClusterDirectory::open(dir)?, &name, &scopes, &key_namespace, json)
        }
        TokenCommand::List { dir, json } => list_tokens(&ClusterDirectory::open(dir)?, json),
        TokenCommand::Revoke { name, dir } => revoke_token(&ClusterDirectory::open(dir)?, &name),
    }
}

fn create_token(
    directory: &ClusterDirectory,
    name: &str,
    scopes: &[Scope],
    key_namespace: &str,
    as_json: bool,
) -> Result<()> {
    check_name("token name", name)?;
    check_name("--key-namespace", key_namespace)?;
    let token = format_token(&rand::random());
    let record = TokenRecord {
        key_namespace: (key_namespace != DEFAULT_KEY_NAMESPACE).then(|| key_namespace.to_owned()),
        ..TokenRecord::new(&token, scopes.iter().copied())
    };
    let mut report = describe_token(name, &record);
    report["token"] = token.as_str().into();
    TokenFile::update_file(&directory.get_token_file_path(), |file| {
        let previous = file.tokens.insert(name.to_owned(), record);
        ensure!(previous.is_none(), "a token named {name:?} exists; revoke it or choose another name");
        Ok(())
    })?;
    if as_json { print_json(&report) } else { print_line(token) }
}

fn check_name(label: &str, name: &str) -> Result<()> {
    let is_valid_character = |character: char| character.is_ascii_alphanumeric() || "-_.".contains(character);
    ensure!(
        (1..=64).contains(&name.len()) && name.chars().all(is_valid_character),
        "{label} {name:?} must be 1 to 64 letters, digits, hyphens, underscores or dots"
    );
    Ok(())
}

fn describe_token(name: &str, record: &TokenRecord) -> Value {
    let (origin, key_namespace) = (format_origin(record), record.get_key_namespace());
    json!({"name": name, "scopes": record.scopes, "origin": origin, "key_namespace": key_namespace})
}

fn format_origin(record: &TokenRecord) -> String {
    format!("{:016x}", record.get_origin())
}

fn list_tokens(directory: &ClusterDirectory, as_json: bool) -> Result<()> {
    let TokenFile { tokens, revoked } = files::read_optional_toml(&directory.get_token_file_path())?;
    if as_json {
        let tokens = Vec::from_iter(tokens.iter().map(|(name, record)| describe_token(name, record)));
        let revoked =
            Vec::from_iter(revoked.iter().map(|(origin, name)| json!({"name": name, "origin": origin})));
        return print_json(&json!({"tokens": tokens, "revoked": revoked}));
    }
    for (name, record) in &tokens {
        let scopes = Vec::from_iter(record.scopes.iter().map(|scope| scope.get_name())).join(",");
        let (origin, key_namespace) = (format_origin(record), record.get_key_namespace());
        print_line(format!("{name:<24} {scopes} origin={origin} key_namespace={key_namespace}"))?;
    }
    Ok(())
}

fn revoke_token(directory: &ClusterDirectory, name: &str) -> Result<()> {
    TokenFile::update_file(&directory.get_token_file_path(), |file| {
        let revoked = (file.tokens.remove(name)).with_context(|| {
            format!(
                "there is no token named {:?}; `token list` shows the names",
                attestlog_config::files::mask_secrets(name)
            )
        })?;
        // An edited file may list one token under several names.
        file.tokens.retain(|_, record| record.hash != revoked.hash);
        file.revoked.insert(format_origin(&revoked), name.to_owned());
        Ok(())
    })?;
    // After this interval no running process accepts the token.
    std::thread::sleep(TOKEN_RELOAD_INTERVAL);
    Ok(())
}
