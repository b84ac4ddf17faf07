//! Parses libpq's two forms of connection string, and JDBC's URL.
//!
//! A stray character can move a password into any part of the string, so no error quotes the input.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use percent_encoding::percent_decode_str;

/// The supported parameters, each with the environment variable that gives its default.
pub const PARAMETERS: [(&str, Option<&str>); 26] = [
    ("host", Some("PGHOST")),
    ("hostaddr", Some("PGHOSTADDR")),
    ("port", Some("PGPORT")),
    ("dbname", Some("PGDATABASE")),
    ("user", Some("PGUSER")),
    ("password", Some("PGPASSWORD")),
    ("passfile", Some("PGPASSFILE")),
    ("service", Some("PGSERVICE")),
    ("options", Some("PGOPTIONS")),
    ("application_name", Some("PGAPPNAME")),
    ("sslmode", Some("PGSSLMODE")),
    ("sslrootcert", Some("PGSSLROOTCERT")),
    ("sslcert", Some("PGSSLCERT")),
    ("sslkey", Some("PGSSLKEY")),
    ("sslnegotiation", Some("PGSSLNEGOTIATION")),
    ("channel_binding", Some("PGCHANNELBINDING")),
    ("gssencmode", Some("PGGSSENCMODE")),
    ("connect_timeout", Some("PGCONNECT_TIMEOUT")),
    ("target_session_attrs", Some("PGTARGETSESSIONATTRS")),
    ("load_balance_hosts", Some("PGLOADBALANCEHOSTS")),
    ("tcp_user_timeout", None),
    ("keepalives", None),
    ("keepalives_idle", None),
    ("keepalives_interval", None),
    ("keepalives_count", None),
    ("keepalives_retries", None),
];

/// By name in `PARAMETERS`. It has no `Debug`, because it holds the password.
#[derive(Clone, Default)]
pub struct Parameters(pub BTreeMap<&'static str, String>);

impl Parameters {
    pub fn parse(text: &str) -> Result<Self> {
        let (mut parameters, text) = (Self::default(), text.trim());
        let (is_jdbc, url) = text.strip_prefix("jdbc:").map_or((false, text), |url| (true, url));
        match url.strip_prefix("postgresql://").or_else(|| url.strip_prefix("postgres://")) {
            Some(url) => parameters.parse_url(url, is_jdbc)?,
            None => parameters.parse_pairs(text)?,
        }
        Ok(parameters)
    }

    pub fn set_value(&mut self, name: &str, value: String) -> Result<()> {
        let names = PARAMETERS.map(|(name, _)| name);
        let name = (names.iter().find(|known| **known == name))
            .with_context(|| format!("a parameter is not one of {}", names.join(", ")))?;
        // After a wrong separator the server would quote it, as the name of a database or a user.
        let has_stray_password = *name != "password" && value.to_lowercase().contains("password=");
        ensure!(
            !has_stray_password,
            "the value of {name} contains \"password=\"; check the separator before it"
        );
        self.0.insert(name, value);
        Ok(())
    }

    /// As in libpq, an empty value selects the built-in default.
    pub fn get_value(&self, name: &str) -> Option<&str> {
        self.0.get(name).map(String::as_str).filter(|value| !value.is_empty())
    }

    /// Parses `[user[:password]@][host[:port]][,...][/dbname][?name=value[&...]]`.
    fn parse_url(&mut self, url: &str, is_jdbc: bool) -> Result<()> {
        let (url, query) = url.split_once('?').unwrap_or((url, ""));
        let (authority, database) = url.split_once('/').unwrap_or((url, ""));
        ensure!(!database.contains('@'), "the database name has an @; write / in a password as %2F");
        let (credentials, addresses) = authority.rsplit_once('@').unwrap_or(("", authority));
        let (user, password) = credentials.split_once(':').unwrap_or((credentials, ""));
        let (hosts, ports): (Vec<_>, Vec<_>) = addresses.split(',').map(split_address).unzip();
        let (hosts, ports) = (hosts.join(","), ports.join(","));
        let parts = [
            ("user", user),
            ("password", password),
            ("host", &hosts),
            ("port", &ports),
            ("dbname", database),
        ];
        for (name, value) in parts.into_iter().filter(|(_, value)| !value.is_empty()) {
            self.set_value(name, decode_percent(value)?)?;
        }
        for pair in query.split('&').filter(|pair| !pair.is_empty()) {
            let (name, value) =
                pair.split_once('=').context("a query parameter has no =; write ? in a password as %3F")?;
            match (name, value) {
                // JDBC's driver verifies the server in this mode, and libpq does not.
                ("ssl", "true") => {
                    self.0.entry("sslmode").or_insert(if is_jdbc { "verify-full" } else { "require" }.into());
                }
                _ if is_jdbc => self.set_value(name, decode_percent(&value.replace('+', " "))?)?,
                _ => self.set_value(name, decode_percent(value)?)?,
            }
        }
        Ok(())
    }

    /// Parses `name=value` pairs. A value may be in single quotes, and a backslash escapes a character.
    fn parse_pairs(&mut self, mut text: &str) -> Result<()> {
        while !text.is_empty() {
            let (name, rest) =
                text.split_once('=').context("expected postgresql://... or name=value pairs")?;
            let rest = rest.trim_start();
            let (is_quoted, rest) = rest.strip_prefix('\'').map_or((false, rest), |rest| (true, rest));
            let (mut characters, mut value) = (rest.chars(), String::new());
            loop {
                match characters.next() {
                    Some('\\') => value.extend(characters.next()),
                    Some('\'') if is_quoted => break,
                    Some(character) if is_quoted || !character.is_whitespace() => value.push(character),
                    None if is_quoted => bail!("a quoted value has no closing quote"),
                    _ => break,
                }
            }
            self.set_value(name.trim_end(), value)?;
            text = characters.as_str().trim_start();
        }
        Ok(())
    }
}

/// Returns the host, without an IPv6 address's brackets, and the port, which may be empty.
fn split_address(address: &str) -> (&str, &str) {
    match address.strip_prefix('[').and_then(|address| address.split_once(']')) {
        Some((host, port)) => (host, port.strip_prefix(':').unwrap_or(port)),
        None => address.split_once(':').unwrap_or((address, "")),
    }
}

fn decode_percent(text: &str) -> Result<String> {
    Ok(percent_decode_str(text).decode_utf8().context("a percent-encoded value is not UTF-8")?.into_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_every_form() {
        for (text, expected) in [
            (
                "postgres://u:p%2F@x@a:1,[::1]/d?sslmode=allow",
                "dbname=d host=a,::1 password=p/@x port=1, sslmode=allow user=u",
            ),
            ("postgresql://%2Frun%2Fpg/?user=a+b", "host=/run/pg user=a+b"),
            (
                "jdbc:postgresql://a/d?password=x+y&ssl=true",
                "dbname=d host=a password=x y sslmode=verify-full",
            ),
            (r"host = a  password='x \' y' user=b\ c", "host=a password=x ' y user=b c"),
            ("", ""),
        ] {
            let parameters = Parameters::parse(text).unwrap().0;
            let actual: Vec<_> = parameters.iter().map(|(name, value)| format!("{name}={value}")).collect();
            assert_eq!(actual.join(" "), expected);
        }
    }
}
