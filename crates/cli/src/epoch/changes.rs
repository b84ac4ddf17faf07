//! The edits that turn the current configuration into a proposed one.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::str::FromStr;

use anyhow::{Context, Result, anyhow, bail, ensure};
use attestlog_types::epoch::{EpochConfig, Member, MemberAddresses};
use attestlog_types::{PublicKey, Role};
use clap::Args;

use crate::setup::{PORTS_PER_NODE, create_node_addresses, parse_role};

#[derive(Args, Default)]
pub struct Changes {
    /// Add a node: name=NAME,role=ROLE,public_key=HEX,address=HOST:PORT[,stake=N][,site=SITE]. It takes three
    /// ports from PORT on.
    #[arg(long, value_name = "NODE")]
    pub add: Vec<NewNode>,
    /// Remove a node.
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    pub remove: Vec<String>,
    /// Replace a node's key with one from `attestlog keygen --next`.
    #[arg(long, value_name = "NAME=HEX", value_parser = parse_assignment::<PublicKey>)]
    pub rekey: Vec<(String, PublicKey)>,
    /// Change a verifier's stake.
    #[arg(long, value_name = "NAME=N", value_parser = parse_assignment::<u64>)]
    pub stake: Vec<(String, u64)>,
    /// Change a node's site.
    #[arg(long, value_name = "NAME=SITE", value_parser = parse_assignment::<String>)]
    pub site: Vec<(String, String)>,
    /// Change one of the limits that `epoch status` lists. `null` removes block_interval_ms.
    #[arg(long, value_name = "LIMIT=N", value_parser = parse_assignment::<serde_json::Value>)]
    pub limit: Vec<(String, serde_json::Value)>,
    /// Switch to the next protocol version.
    #[arg(long, value_name = "VERSION")]
    pub protocol_version: Option<u16>,
}

#[derive(Clone)]
pub struct NewNode {
    pub name: String,
    pub role: Role,
    /// `None` is 1 for a verifier, and 0 otherwise.
    pub stake: Option<u64>,
    pub public_key: PublicKey,
    pub site: String,
    pub addresses: MemberAddresses,
}

fn parse_assignment<T: FromStr<Err: Display>>(text: &str) -> Result<(String, T)> {
    let (name, value) = text.split_once('=').with_context(|| format!("{text:?} is not NAME=VALUE"))?;
    Ok((name.trim().into(), value.trim().parse().map_err(|error| anyhow!("the value of {name}: {error}"))?))
}

impl FromStr for NewNode {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut fields = BTreeMap::new();
        for field in text.split(',') {
            let (name, value) = parse_assignment::<String>(field)?;
            ensure!(fields.insert(name.clone(), value).is_none(), "{name} appears twice");
        }
        let (stake, site) = (fields.remove("stake"), fields.remove("site").unwrap_or_default());
        let mut take_field = |name: &str| fields.remove(name).with_context(|| format!("{name} is missing"));
        let address = take_field("address")?;
        let (host, port) = (address.rsplit_once(':'))
            .and_then(|(host, port)| Some((host, port.parse::<u16>().ok()?)))
            .filter(|(_, port)| port.checked_add(PORTS_PER_NODE - 1).is_some())
            .with_context(|| format!("address {address:?} is not HOST:PORT, with room for three ports"))?;
        let node = Self {
            name: take_field("name")?,
            role: parse_role(&take_field("role")?)?,
            stake: stake
                .map(|it| it.parse().with_context(|| format!("stake {it:?} is not an integer")))
                .transpose()?,
            public_key: take_field("public_key")?.parse()?,
            site,
            addresses: create_node_addresses(host, port),
        };
        match fields.keys().next() {
            Some(name) => bail!("{name} is not one of name, role, public_key, address, stake and site"),
            None => Ok(node),
        }
    }
}

impl Changes {
    /// Returns the successor of `current` with these changes. It may be invalid.
    pub fn apply_to(&self, current: &EpochConfig) -> Result<EpochConfig> {
        let mut config = current.create_successor();
        for name in &self.remove {
            let id = find_member(&mut config, name)?.id;
            config.nodes.retain(|node| node.id != id);
        }
        for NewNode { name, role, stake, public_key, site, addresses } in &self.add {
            let stake = stake.unwrap_or((*role == Role::Verifier).into());
            let member = config.add_member(name, *role, stake, *public_key);
            (member.site, member.addresses) = (site.clone(), Some(addresses.clone()));
        }
        for (name, public_key) in &self.rekey {
            let member = find_member(&mut config, name)?;
            ensure!(member.public_key != *public_key, "{name} has the key {public_key} already");
            member.public_key = *public_key;
        }
        for (name, stake) in &self.stake {
            find_member(&mut config, name)?.stake = *stake;
        }
        for (name, site) in &self.site {
            find_member(&mut config, name)?.site.clone_from(site);
        }
        for (name, value) in &self.limit {
            let mut limits = serde_json::to_value(config.limits)?;
            limits[name] = value.clone();
            config.limits =
                serde_json::from_value(limits).with_context(|| format!("--limit {name}={value}"))?;
        }
        config.protocol_version = self.protocol_version.unwrap_or(config.protocol_version);
        Ok(config)
    }
}

fn find_member<'a>(config: &'a mut EpochConfig, name: &str) -> Result<&'a mut Member> {
    let member = config.nodes.iter_mut().find(|node| node.name == name);
    member.with_context(|| format!("the cluster has no member named {name:?}"))
}
