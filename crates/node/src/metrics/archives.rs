//! The gauges of a node's archives.

use attestlog_archive::{ArchiveStatus, Condition};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use super::{FloatGauge, register_metric};

type ArchiveFamily<M> = Family<[(&'static str, String); 1], M>;

pub struct ArchiveMetrics {
    problem: Family<[(&'static str, String); 2], Gauge>,
    height: ArchiveFamily<Gauge>,
    lag_seconds: ArchiveFamily<FloatGauge>,
    read_bytes: ArchiveFamily<Gauge>,
}

impl ArchiveMetrics {
    pub fn new(registry: &mut Registry) -> Self {
        Self {
            problem: register_metric(registry, "archive_problem", "1 while the archive has the condition"),
            height: register_metric(registry, "archive_height", "The last height in the archive"),
            lag_seconds: register_metric(
                registry,
                "archive_lag_seconds",
                "Age of the first block above that height",
            ),
            read_bytes: register_metric(
                registry,
                "archive_read_bytes",
                "Bytes read since the archive was opened",
            ),
        }
    }

    pub fn record_status(&self, status: &ArchiveStatus) {
        // The encoder does not escape the values of labels.
        let label = ("archive", status.location.replace(['\\', '"', '\n'], "_"));
        for condition in Condition::ALL {
            let gauge =
                self.problem.get_or_create(&[label.clone(), ("condition", condition.get_name().into())]);
            gauge.set(status.conditions.contains_key(&condition).into());
        }
        let labels = [label];
        self.height.get_or_create(&labels).set(status.last_height.cast_signed());
        self.lag_seconds.get_or_create(&labels).set(status.lag.as_secs_f64());
        self.read_bytes
            .get_or_create(&labels)
            .set(status.request_counts.map_or(0, |it| it.read_bytes).cast_signed());
    }
}
