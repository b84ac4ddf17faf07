//! A limit on bytes or requests, of which no party can take more than half.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;

use super::Party;

pub struct Quota {
    limit: usize,
    usage: Mutex<Usage>,
}

#[derive(Default)]
struct Usage {
    total: usize,
    by_party: HashMap<Party, usize>,
}

/// Dropping it returns `amount` to the quota.
pub struct QuotaPermit {
    quota: Arc<Quota>,
    party: Party,
    amount: usize,
}

impl Quota {
    pub fn new(limit: usize) -> Arc<Self> {
        Arc::new(Self { limit, usage: Mutex::default() })
    }

    pub fn get_usage(&self, party: Party) -> usize {
        self.usage.lock().by_party.get(&party).copied().unwrap_or(0)
    }

    /// A party may hold no more than stays free, so some of the quota is left however many parties want it.
    pub fn try_acquire(self: &Arc<Self>, party: Party, amount: usize) -> Option<QuotaPermit> {
        let mut usage = self.usage.lock();
        let held = usage.by_party.get(&party).copied().unwrap_or(0) + amount;
        if usage.total + amount + held > self.limit {
            return None;
        }
        usage.total += amount;
        usage.by_party.insert(party, held);
        Some(QuotaPermit { quota: self.clone(), party, amount })
    }
}

impl Drop for QuotaPermit {
    fn drop(&mut self) {
        let mut usage = self.quota.usage.lock();
        usage.total -= self.amount;
        match usage.by_party.get_mut(&self.party) {
            Some(held) if *held > self.amount => *held -= self.amount,
            _ => drop(usage.by_party.remove(&self.party)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_party_gets_half_of_what_the_others_left() {
        let quota = Quota::new(16);
        let exhaust = |party| Vec::from_iter(std::iter::from_fn(|| quota.try_acquire(party, 1)));
        let permits = [0, 1, 2].map(exhaust);
        assert_eq!(permits.each_ref().map(Vec::len), [8, 4, 2]);
        drop(permits);
        assert_eq!(exhaust(2).len(), 8);
        assert!(quota.usage.lock().by_party.is_empty());
    }
}
