//! Completes a connection string as libpq does: from a service file, the environment and `.pgpass`.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::Duration;
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use attestlog_config::files::read_text;
use rand::seq::SliceRandom;
use tokio_postgres::Config;
use tokio_postgres::config::TargetSessionAttrs;
use tokio_postgres_rustls::MakeRustlsConnect;

use super::connection_string::{PARAMETERS, Parameters};
use super::tls::configure_tls;
use crate::connection::get_variable;

const NETWORK_TIMEOUT: Duration = Duration::from_secs(10);
const DEFAULT_SOCKET_DIRECTORY: &str = "/var/run/postgresql";
/// Ignoring one of these would give less protection than the user asked for.
const UNSUPPORTED_VARIABLES: [&str; 4] = ["PGREQUIREAUTH", "PGREQUIREPEER", "PGSSLCRL", "PGSSLCRLDIR"];

/// One host of the connection string.
pub struct Server {
    pub config: Config,
    pub tls: MakeRustlsConnect,
    /// For the whole handshake. The limit in `config` covers only the socket.
    pub connect_timeout: Duration,
}

/// Returns the servers in the order in which to try them. It reads the files anew, so that a reconnection
/// uses a rotated password or certificate.
pub fn load_servers(connection_string: &str) -> Result<Vec<Server>> {
    let mut parameters =
        Parameters::parse(connection_string).context("--database is not a connection string")?;
    // Stricter than libpq: the variables and service files are shared with `psql`, but this string is the sink's own.
    let must_verify = parameters.get_value("sslmode") == Some("require");
    add_defaults(&mut parameters)?;
    let lists = ["host", "hostaddr", "port"]
        .map(|name| (name, parameters.get_value(name).map_or(Vec::new(), |list| list.split(',').collect())));
    let server_count = lists[0].1.len().max(lists[1].1.len()).max(1);
    let mut servers = Vec::new();
    for index in 0..server_count {
        let mut server_parameters = parameters.clone();
        for (name, items) in lists.iter().filter(|(_, items)| !items.is_empty()) {
            let is_shared = *name == "port" && items.len() == 1;
            ensure!(
                is_shared || items.len() == server_count,
                "{name} has {} items for {server_count} hosts",
                items.len()
            );
            server_parameters.0.insert(name, items[if is_shared { 0 } else { index }].into());
        }
        let mut server = build_server(server_parameters, must_verify)?;
        if server_count > 1 {
            server.config.target_session_attrs(TargetSessionAttrs::ReadWrite);
        }
        servers.push(server);
    }
    if parameters.get_value("load_balance_hosts") == Some("random") {
        servers.shuffle(&mut rand::rng());
    }
    Ok(servers)
}

fn add_defaults(parameters: &mut Parameters) -> Result<()> {
    if let Some(service) =
        parameters.get_value("service").map(String::from).or_else(|| get_variable("PGSERVICE"))
    {
        let explicit = std::mem::replace(parameters, read_service(&service)?);
        parameters.0.extend(explicit.0);
    }
    for (name, variable) in PARAMETERS {
        if let Some(value) = variable.and_then(get_variable) {
            parameters.0.entry(name).or_insert(value);
        }
    }
    if get_variable("PGREQUIRESSL").is_some_and(|value| value == "1") {
        parameters.0.entry("sslmode").or_insert("require".into());
    }
    for variable in UNSUPPORTED_VARIABLES {
        ensure!(get_variable(variable).is_none(), "{variable} is set, and the sink does not support it");
    }
    ensure!(parameters.get_value("gssencmode") != Some("require"), "gssencmode=require is not supported");
    Ok(())
}

fn read_service(service: &str) -> Result<Parameters> {
    let user_path =
        get_variable("PGSERVICEFILE").map(PathBuf::from).or_else(|| find_home_file(".pg_service.conf"));
    let system_path =
        get_variable("PGSYSCONFDIR").map(|directory| PathBuf::from(directory).join("pg_service.conf"));
    for path in user_path.into_iter().chain(system_path) {
        let (text, title) = (read_text(&path)?, format!("[{service}]"));
        let mut lines = text.lines().map(str::trim).filter(|line| !line.is_empty() && !line.starts_with('#'));
        if lines.any(|line| line == title) {
            let mut parameters = Parameters::default();
            for line in lines.take_while(|line| !line.starts_with('[')) {
                let (name, value) = line.split_once('=').unwrap_or_default();
                parameters
                    .set_value(name, value.into())
                    .with_context(|| format!("{} is invalid", path.display()))?;
            }
            return Ok(parameters);
        }
    }
    anyhow::bail!("no service file defines the service that PGSERVICE or the connection string names")
}

fn build_server(mut parameters: Parameters, must_verify: bool) -> Result<Server> {
    let host = parameters.get_value("host").or(parameters.get_value("hostaddr"));
    let host = host.unwrap_or(DEFAULT_SOCKET_DIRECTORY).to_owned();
    let user = match parameters.get_value("user") {
        Some(user) => user.to_owned(),
        None => whoami::username().context("cannot determine the user name; set PGUSER")?,
    };
    let is_socket = host.starts_with('/') && parameters.get_value("hostaddr").is_none();
    let (ssl_mode, tls) = configure_tls(&parameters, is_socket, must_verify)?;
    if parameters.get_value("password").is_none() {
        let port = parameters.get_value("port").unwrap_or("5432");
        let file_host = if host == DEFAULT_SOCKET_DIRECTORY { "localhost" } else { &host };
        let password = find_password(
            &parameters,
            [file_host, port, parameters.get_value("dbname").unwrap_or(&user), &user],
        )?;
        parameters.0.extend(password.map(|password| ("password", password)));
    }
    parameters.0.extend([("host", host), ("user", user)]);
    for (name, default) in [("application_name", "attestlog"), ("keepalives_idle", "10")] {
        parameters.0.entry(name).or_insert(default.into());
    }
    let mut config = parse_config(&parameters)?;
    config.ssl_mode(ssl_mode);
    if config.get_tcp_user_timeout().is_none() {
        config.tcp_user_timeout(NETWORK_TIMEOUT);
    }
    Ok(Server { connect_timeout: *config.get_connect_timeout().unwrap_or(&NETWORK_TIMEOUT), config, tls })
}

/// Leaves the other parameters to the driver, whose errors name a parameter but not its value.
fn parse_config(parameters: &Parameters) -> Result<Config> {
    let format_pair = |(name, value): (&&str, &String)| {
        let name = match (*name, value.as_str()) {
            (_, "")
            | ("passfile" | "service" | "gssencmode" | "sslmode" | "sslrootcert" | "sslcert" | "sslkey", _) =>
            {
                return None;
            }
            ("target_session_attrs", "primary") => return Some("target_session_attrs=read-write ".into()),
            ("keepalives_count", _) => "keepalives_retries",
            (name, _) => name,
        };
        Some(format!("{name}='{}' ", value.replace('\\', r"\\").replace('\'', r"\'")))
    };
    Ok(parameters.0.iter().filter_map(format_pair).collect::<String>().parse()?)
}

/// `key` is the host, port, database and user.
fn find_password(parameters: &Parameters, key: [&str; 4]) -> Result<Option<String>> {
    let path = parameters.get_value("passfile").map(PathBuf::from).or_else(|| find_home_file(".pgpass"));
    let Some((metadata, path)) = path.and_then(|path| Some((fs::metadata(&path).ok()?, path))) else {
        return Ok(None);
    };
    if metadata.mode() & 0o077 != 0 {
        tracing::warn!("ignoring {0}, which other users can access; run `chmod 600 {0}`", path.display());
        return Ok(None);
    }
    let text = read_text(&path)?;
    Ok(text.lines().filter(|line| !line.starts_with('#')).map(split_password_line).find_map(|fields| {
        let is_match = fields.iter().zip(key).all(|(pattern, value)| pattern == "*" || pattern == value);
        fields.into_iter().nth(key.len()).filter(|_| is_match)
    }))
}

fn split_password_line(line: &str) -> Vec<String> {
    let (mut fields, mut field, mut characters) = (Vec::new(), String::new(), line.chars());
    while let Some(character) = characters.next() {
        match character {
            ':' => fields.push(std::mem::take(&mut field)),
            '\\' => field.push(characters.next().unwrap_or('\\')),
            _ => field.push(character),
        }
    }
    fields.push(field);
    fields
}

/// Returns the path of the file `name` in the home directory, if it exists.
pub fn find_home_file(name: &str) -> Option<PathBuf> {
    env::home_dir().map(|home| home.join(name)).filter(|path| path.exists())
}
