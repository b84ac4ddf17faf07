//! A least-recently-used cache with limits in bytes and in entries.

use std::collections::BTreeMap;

/// Ordered maps keep eviction deterministic, which the simulator needs.
pub struct Cache<K, V> {
    entries: BTreeMap<K, CacheEntry<V>>,
    keys_by_last_use: BTreeMap<u64, K>,
    use_count: u64,
    size_bytes: usize,
    capacity_bytes: usize,
    max_entry_count: usize,
}

struct CacheEntry<V> {
    value: V,
    size_bytes: usize,
    last_use: u64,
}

impl<K: Ord + Clone, V: Clone> Cache<K, V> {
    pub fn new(capacity_bytes: usize, max_entry_count: usize) -> Self {
        let (entries, keys_by_last_use) = Default::default();
        Self { entries, keys_by_last_use, use_count: 0, size_bytes: 0, capacity_bytes, max_entry_count }
    }

    /// A lower limit applies from the next insertion.
    pub fn set_max_entry_count(&mut self, count: usize) {
        self.max_entry_count = count;
    }

    pub fn get(&mut self, key: &K) -> Option<V> {
        let entry_count = self.entries.len() as u64;
        let entry = self.entries.get_mut(key)?;
        // An entry in the newer half is far from eviction. Leaving it there keeps a hit short.
        if self.use_count - entry.last_use < entry_count / 2 {
            return Some(entry.value.clone());
        }
        self.use_count += 1;
        self.keys_by_last_use.remove(&std::mem::replace(&mut entry.last_use, self.use_count));
        self.keys_by_last_use.insert(self.use_count, key.clone());
        Some(entry.value.clone())
    }

    pub fn insert(&mut self, key: K, value: V, size_bytes: usize) {
        self.remove(&key);
        self.use_count += 1;
        self.size_bytes += size_bytes;
        self.keys_by_last_use.insert(self.use_count, key.clone());
        self.entries.insert(key, CacheEntry { value, size_bytes, last_use: self.use_count });
        while (self.size_bytes > self.capacity_bytes || self.entries.len() > self.max_entry_count)
            && let Some((_, oldest_key)) = self.keys_by_last_use.pop_first()
        {
            self.remove(&oldest_key);
        }
    }

    pub fn remove(&mut self, key: &K) {
        if let Some(entry) = self.entries.remove(key) {
            self.keys_by_last_use.remove(&entry.last_use);
            self.size_bytes -= entry.size_bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn evicts_the_least_recently_used_entry_at_either_limit() {
        for mut cache in [Cache::new(20, usize::MAX), Cache::new(usize::MAX, 2)] {
            cache.insert(1, 'a', 10);
            cache.insert(2, 'b', 10);
            assert_eq!(cache.get(&1), Some('a'));
            cache.insert(3, 'c', 10);
            assert_eq!([1, 2, 3].map(|key| cache.get(&key)), [Some('a'), None, Some('c')]);
        }
    }
}
