//! Limits the rate of each log statement, so that no peer or client can fill the disk with lines.

use std::collections::HashMap;
use std::fmt::Debug;
use std::sync::{Mutex, PoisonError};
use std::time::Instant;

use attestlog_types::Budget;
use tracing::callsite::Identifier;
use tracing::field::Field;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::layer::{Context, Layer};

/// One line a second, after a burst of 200.
const LINE_BUDGET: Budget = Budget::new(1, 200_000_000);

/// A statement with a `peer` field, which must name a node, has a budget for each peer. One faulty peer then
/// hides no line about another. Levels below `info` are not limited.
pub struct LogLimit {
    budgets: Mutex<HashMap<(Identifier, String), Budget>>,
    start: Instant,
}

impl LogLimit {
    pub fn new() -> Self {
        Self { budgets: Mutex::default(), start: Instant::now() }
    }
}

impl<S: Subscriber> Layer<S> for LogLimit {
    fn event_enabled(&self, event: &Event<'_>, _: Context<'_, S>) -> bool {
        if *event.metadata().level() > Level::INFO {
            return true;
        }
        let mut peer = String::new();
        event.record(&mut |field: &Field, value: &dyn Debug| {
            if field.name() == "peer" {
                peer = format!("{value:?}");
            }
        });
        let mut budgets = self.budgets.lock().unwrap_or_else(PoisonError::into_inner);
        let budget = budgets.entry((event.metadata().callsite(), peer)).or_insert(LINE_BUDGET);
        budget.try_charge(1, self.start.elapsed().as_micros() as u64)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tracing_subscriber::layer::SubscriberExt;

    use super::*;

    #[test]
    fn flood_about_one_peer_hides_no_line_about_another() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let subscriber = tracing_subscriber::fmt().with_writer(Arc::new(file.reopen().unwrap())).finish();
        let start = Instant::now();
        tracing::subscriber::with_default(subscriber.with(LogLimit::new()), || {
            for peer in std::iter::repeat_n("flooder", 10_000).chain(["other"]) {
                tracing::warn!(peer, "dropped a frame");
            }
        });
        let text = std::fs::read_to_string(file.path()).unwrap();
        let expected_counts = 201..=202 + start.elapsed().as_secs() as usize;
        assert!(expected_counts.contains(&text.lines().count()) && text.contains("other"), "{text}");
    }
}
