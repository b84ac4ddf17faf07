//! `attestlog token`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use attestlog_config::{ClusterDirectory, Scope, TOKEN_RELOAD_INTERVAL, TokenFile, TokenRecord, files};
use attestlog_types::token::format_token;
use clap::Subcommand;
use serde_json::json;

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
        /// Any of read, relay, submit and monitor, separated by commas.
        #[arg(long, alias = "scope", required = true, value_delimiter = ',')]
        scopes: Vec<Scope>,
        /// Print one JSON object.
        #[arg(long)]
        json: bool,
    },
    /// List the names and scopes of all tokens.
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
        TokenCommand::Create { name, dir, scopes, json } => {
            create_token(&ClusterDirectory::open(dir)?, &name, &scopes, json)
        }
        TokenCommand::List { dir, json } => list_tokens(&ClusterDirectory::open(dir)?, json),
        TokenCommand::Revoke { name, dir } => revoke_token(&ClusterDirectory::open(dir)?, &name),
    }
}

fn create_token(directory: &ClusterDirectory, name: &str, scopes: &[Scope], as_json: bool) -> Result<()> {
    let is_valid_character = |character: char| character.is_ascii_alphanumeric() || "-_.".contains(character);
    ensure!(
        (1..=64).contains(&name.len()) && name.chars().all(is_valid_character),
        "token name {name:?} must be 1 to 64 letters, digits, hyphens, underscores or dots"
    );
    let token = format_token(&rand::random());
    TokenFile::update_file(&directory.get_token_file_path(), |file| {
        let previous = file.tokens.insert(name.to_owned(), TokenRecord::new(&token, scopes.iter().copied()));
        ensure!(previous.is_none(), "a token named {name:?} exists; revoke it or choose another name");
        Ok(())
    })?;
    if as_json {
        print_json(&json!({"name": name, "scopes": scopes, "token": token}))
    } else {
        print_line(token)
    }
}

fn list_tokens(directory: &ClusterDirectory, as_json: bool) -> Result<()> {
    let TokenFile { tokens } = files::read_optional_toml(&directory.get_token_file_path())?;
    if as_json {
        let tokens: Vec<_> =
            tokens.iter().map(|(name, record)| json!({"name": name, "scopes": record.scopes})).collect();
        return print_json(&json!({"tokens": tokens}));
    }
    for (name, record) in &tokens {
        let scopes: Vec<_> = record.scopes.iter().map(|scope| scope.get_name()).collect();
        print_line(format!("{name:<24} {}", scopes.join(",")))?;
    }
    Ok(())
}

fn revoke_token(directory: &ClusterDirectory, name: &str) -> Result<()> {
    TokenFile::update_file(&directory.get_token_file_path(), |file| {
        let revoked = (file.tokens.remove(name))
            .with_context(|| format!("there is no token named {name:?}; `token list` shows the names"))?;
        // An edited file may list one token under several names.
        file.tokens.retain(|_, record| record.hash != revoked.hash);
        Ok(())
    })?;
    // After this interval no running process accepts the token.
    std::thread::sleep(TOKEN_RELOAD_INTERVAL);
    Ok(())
}
