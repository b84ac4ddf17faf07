//! Describes every difference between two configurations, for an operator who decides whether to approve it.

use attestlog_types::epoch::EpochConfig;
use serde::Serialize;
use serde_json::{Value, json};

pub fn list_differences(current: &EpochConfig, next: &EpochConfig) -> Vec<String> {
    let removed = current.nodes.iter().filter(|node| next.find_member(node.id).is_none());
    let mut lines: Vec<_> = removed.map(|node| format!("remove {}", node.name)).collect();
    for node in &next.nodes {
        match current.find_member(node.id) {
            Some(previous) => lines.extend(compare_fields(&format!("{}: ", node.name), previous, node)),
            None => lines.push(format!("add {}: {}", node.name, json!(node))),
        }
    }
    let get_totals = |config: &EpochConfig| json!({"protocol_version": config.protocol_version, "total_stake": config.sum_stake() as u64});
    lines.extend(compare_fields("", &current.limits, &next.limits));
    lines.extend(compare_fields("", &get_totals(current), &get_totals(next)));
    lines
}

/// Goes through JSON, so that no field can be left out.
fn compare_fields<T: Serialize>(prefix: &str, previous: &T, next: &T) -> Vec<String> {
    let (previous, Value::Object(fields)) = (json!(previous), json!(next)) else { return Vec::new() };
    let changed = fields.iter().filter(|(name, value)| previous[name] != **value);
    changed.map(|(name, value)| format!("{prefix}{name} {} -> {value}", previous[name])).collect()
}
