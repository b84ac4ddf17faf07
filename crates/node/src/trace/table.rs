//! A map that keeps only its most recently inserted entries.

use std::collections::{BTreeMap, VecDeque};

pub struct RecentTable<K, V> {
    capacity: usize,
    /// A hash map would pause its caller whenever it rehashes.
    entries: BTreeMap<K, V>,
    /// In the order of insertion. Peers choose the keys, so their own order must not decide what stays.
    keys: VecDeque<K>,
}

impl<K: Ord + Copy, V: Default> RecentTable<K, V> {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, entries: BTreeMap::new(), keys: VecDeque::new() }
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.entries.get(key)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.entries.get_mut(key)
    }

    pub fn get_or_insert(&mut self, key: K) -> &mut V {
        if !self.entries.contains_key(&key) {
            if self.keys.len() == self.capacity
                && let Some(oldest) = self.keys.pop_front()
            {
                self.entries.remove(&oldest);
            }
            self.keys.push_back(key);
        }
        self.entries.entry(key).or_default()
    }

    pub fn iter_descending_from(&mut self, key: K) -> impl Iterator<Item = &mut V> {
        self.entries.range_mut(..=key).rev().map(|(_, value)| value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_table_drops_the_oldest_entry_whatever_its_key() {
        let mut table = RecentTable::<u64, u64>::new(2);
        for key in [u64::MAX, 1, 1, 2, 2, 2] {
            *table.get_or_insert(key) += 1;
        }
        assert_eq!(Vec::from_iter(table.iter_descending_from(u64::MAX).map(|count| *count)), [3, 2]);
    }
}
