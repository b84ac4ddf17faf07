//! Shows how much of the ledger's capacity is in use.

use std::time::Duration;

use attestlog_replica::Replica;
use attestlog_types::tables::Resource;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use super::register_metric;

/// A scrape that meets a longer execution reports the previous values.
const LOCK_TIMEOUT: Duration = Duration::from_millis(20);

type Gauges = Family<[(&'static str, &'static str); 2], Gauge>;

pub struct CapacityMetrics {
    used: Gauges,
    limit: Gauges,
}

impl CapacityMetrics {
    pub fn new(registry: &mut Registry) -> Self {
        Self {
            used: register_metric(
                registry,
                "capacity_used",
                "Records in the ledger, in total and of the largest signer",
            ),
            limit: register_metric(
                registry,
                "capacity_limit",
                "The epoch's limit, in total and for each signer",
            ),
        }
    }

    pub fn refresh_gauges(&self, replica: &Replica) {
        let ledger = replica.ledger.try_read_for(LOCK_TIMEOUT);
        let Some(usage) = ledger.and_then(|ledger| Some(ledger.as_ref()?.get_capacity_usage())) else {
            return;
        };
        for resource in Resource::ALL {
            for (scope, used, limit) in [
                ("total", usage.total, usage.capacity.get_total(resource)),
                ("signer", usage.largest_share, usage.capacity.get_signer_share(resource)),
            ] {
                let labels = [("resource", resource.get_name()), ("scope", scope)];
                self.used.get_or_create(&labels).set(used.0[resource as usize].cast_signed());
                self.limit.get_or_create(&labels).set(limit.cast_signed());
            }
        }
    }
}
