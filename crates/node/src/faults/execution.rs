//! Nondeterministic execution and memory damage.

use std::collections::HashSet;
use std::sync::LazyLock;
use std::time::SystemTime;

use attestlog_ledger::ExecutionFault;
use attestlog_replica::Replica;
use serde::Deserialize;

use super::{SETTINGS, get_settings};

/// A transfer moves between 1 and this much more than its amount, so two faulty nodes rarely agree.
const MAX_AMOUNT_ERROR: u64 = 99_991;

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Nondeterminism {
    source: Source,
    #[serde(default)]
    affects_plain_path: bool,
    /// When set, only transfers with this code are affected.
    code: Option<u16>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Source {
    /// Differs between two executions on one node.
    Clock,
    /// Differs between processes, and repeats within one.
    MapOrder,
}

impl Source {
    fn read_amount_error(self) -> u64 {
        static SET: LazyLock<HashSet<u64>> = LazyLock::new(|| (1..=MAX_AMOUNT_ERROR).collect());
        match self {
            Self::Clock => {
                let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
                1 + u64::from(now.subsec_nanos()) % MAX_AMOUNT_ERROR
            }
            Self::MapOrder => *SET.iter().next().expect("the set is not empty"),
        }
    }
}

/// Runs before each execution request, so that a fault also applies to a ledger from state sync.
pub fn alter_ledger(replica: &Replica) {
    let mut ledger = replica.ledger.write();
    let Some(ledger) = ledger.as_mut() else { return };
    ledger.set_fault(get_settings().execution.map(|Nondeterminism { source, affects_plain_path, code }| {
        let fault =
            ExecutionFault::new(move |transfer| transfer.amount.saturating_add(source.read_amount_error()));
        ExecutionFault { affects_plain_path, code, ..fault }
    }));
    if let Some(id) = SETTINGS.write().corrupt_account.take() {
        let exists = ledger.corrupt_account(id, super::clients::falsify_balance);
        tracing::warn!(id, exists, "corrupted an account");
    }
    if let Some(id) = SETTINGS.write().corrupt_account_index.take() {
        let exists = ledger.corrupt_account_index(id, |cell| *cell = 0);
        tracing::warn!(id, exists, "corrupted the account index");
    }
}
