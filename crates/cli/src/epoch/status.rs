//! `attestlog epoch status`.

use std::collections::BTreeMap;

use anyhow::Result;
use attestlog_client::ReadinessSurvey;
use attestlog_types::epoch::{Checkpoint, EpochConfig};
use serde::Serialize;
use serde_json::json;

use super::{EpochSession, list_differences};
use crate::output::{print_json, print_line};
use crate::setup::get_role_name;

#[derive(Serialize)]
struct EpochReport<'a> {
    #[serde(flatten)]
    config: &'a EpochConfig,
    checkpoint: Checkpoint,
    scheduled: Option<ScheduledReport>,
}

#[derive(Serialize)]
struct ScheduledReport {
    epoch: u64,
    changes: Vec<String>,
    /// `None` once the change can be activated.
    waits_for: Option<String>,
    unready: BTreeMap<String, String>,
}

pub async fn print_status(session: &EpochSession, as_json: bool) -> Result<()> {
    let config = &*session.state.current;
    let scheduled = match &session.state.scheduled {
        Some(next) => {
            let ReadinessSurvey { unready, verdict } =
                ReadinessSurvey::collect(&session.reader, config, next).await;
            let changes = list_differences(config, next);
            Some(ScheduledReport { epoch: next.epoch, changes, waits_for: verdict.err(), unready })
        }
        None => None,
    };
    let checkpoint = session.reader.get_epochs().find_checkpoint(config.epoch)?;
    if as_json {
        return print_json(&EpochReport { config, checkpoint, scheduled });
    }
    print_line(format!("Epoch {}, protocol version {}", config.epoch, config.protocol_version))?;
    print_line(format!("Checkpoint: {checkpoint}\nLimits: {}\n", json!(config.limits)))?;
    print_line(format!("{:<16} {:<10} {:>8} {:<10} PUBLIC KEY", "NAME", "ROLE", "STAKE", "SITE"))?;
    for node in &config.nodes {
        let (name, role, stake, site) = (&node.name, get_role_name(node.role), node.stake, &node.site);
        print_line(format!("{name:<16} {role:<10} {stake:>8} {site:<10} {}", node.public_key))?;
    }
    let Some(ScheduledReport { epoch, changes, waits_for, unready }) = scheduled else { return Ok(()) };
    print_line(format!("\nScheduled for epoch {epoch}:"))?;
    changes.iter().try_for_each(|change| print_line(format!("  {change}")))?;
    print_line(waits_for.map_or("It can be activated.".into(), |cause| format!("It waits: {cause}")))?;
    unready.iter().try_for_each(|(name, cause)| print_line(format!("  {name}: {cause}")))
}
