//! The model's tables as `docs/state-tables.md` lays them out, and its `delta_hash`.

use attestlog_types::manifest::KeyRange;
use attestlog_types::state::{CHUNK_ACCOUNTS, StateManifest, compute_chunk_root};
use attestlog_types::tables::TableId;
use attestlog_types::{Domain, Hash, SignerIndex};

use super::Model;

fn compute_chunk_roots(bytes: &[u8]) -> Vec<Hash> {
    bytes.chunks(32 * CHUNK_ACCOUNTS).map(compute_chunk_root).collect()
}

fn encode(value: impl borsh::BorshSerialize) -> Vec<u8> {
    borsh::to_vec(&value).unwrap()
}

fn count_used<T>(slots: &[Option<T>]) -> usize {
    slots.iter().rposition(Option::is_some).map_or(0, |slot| slot + 1)
}

impl Model {
    pub fn encode_terms(&self, id: u64) -> [u8; 32] {
        let account = &self.accounts[self.find_slot(id).unwrap()];
        let ((held, incoming), (minimum, maximum)) = (self.sum_holds(id), self.get_limits(account));
        let minimum = minimum.unwrap_or(i64::MIN) ^ if account.is_issuer() { i64::MIN } else { 0 };
        encode((held as u64, incoming as u64, minimum, !maximum.unwrap_or(u64::MAX))).try_into().unwrap()
    }

    /// Returns the totals, and then the usage of each signer.
    fn list_usage(&self) -> Vec<[u64; 4]> {
        let signers: [Vec<SignerIndex>; 4] = [
            self.account_openers.clone(),
            self.iter_holds().map(|hold| hold.signer).collect(),
            self.keys.iter().skip(self.first_key).map(|key| key.signer).collect(),
            self.batch_records.iter().map(|record| record.signer).collect(),
        ];
        let mut usage = vec![[0; 4]; 1 + self.signers.len()];
        for (resource, signers) in signers.into_iter().enumerate() {
            signers
                .into_iter()
                .flat_map(|signer| [0, 1 + usize::from(signer)])
                .for_each(|slot| usage[slot][resource] += 1);
        }
        usage
    }

    pub fn update_table_lengths(&mut self) {
        let usage: Vec<_> =
            self.list_usage().into_iter().map(|usage| (usage != [0; 4]).then_some(())).collect();
        let lengths = [count_used(&usage), count_used(&self.terms_owners), count_used(&self.holds)];
        self.table_lengths = std::array::from_fn(|table| self.table_lengths[table].max(lengths[table]));
        let linked_slots = self.terms_owners.iter().flatten().map(|id| self.find_slot(*id).unwrap());
        self.max_linked_slot = self.max_linked_slot.max(linked_slots.max());
    }

    pub fn compute_manifest(&self) -> StateManifest {
        let [usage_length, terms_length, holds_length] = self.table_lengths;
        let get_link = |id| {
            self.terms_owners.iter().position(|owner| *owner == Some(id)).map_or(0, |slot| slot as u32 + 1)
        };
        let links = self.accounts.iter().flat_map(|account| get_link(account.id).to_le_bytes());
        let terms =
            self.terms_owners.iter().flat_map(|owner| owner.map_or([0; 32], |id| self.encode_terms(id)));
        let holds = self.holds.iter().flat_map(|hold| encode(hold.unwrap_or_default()));
        let tables: [(_, _, Vec<u8>); 6] = [
            (TableId::Accounts, self.accounts.len(), self.accounts.iter().flat_map(encode).collect()),
            (TableId::Links, self.max_linked_slot.map_or(0, |slot| slot / 8 + 1), links.collect()),
            (TableId::Terms, terms_length, terms.collect()),
            (TableId::Holds, 2 * holds_length, holds.collect()),
            (TableId::Usage, usage_length, self.list_usage().iter().flat_map(encode).collect()),
            (
                TableId::Batches,
                2 * self.batch_records.len(),
                self.batch_records.iter().flat_map(encode).collect(),
            ),
        ];
        let mut manifest = StateManifest { signers: self.signers.clone(), ..StateManifest::default() };
        for (table, cell_count, mut bytes) in tables {
            bytes.resize(32 * cell_count, 0);
            manifest.set_table(table, cell_count as u64, compute_chunk_roots(&bytes));
        }
        let keys = self
            .keys
            .iter()
            .flat_map(|key| encode((key.prefix, key.signer, 0u16, key.position, key.deadline_ms)));
        manifest.tables.membership.clone_from(&self.membership);
        manifest.tables.keys = KeyRange { first: self.first_key as u64, end: self.keys.len() as u64 };
        manifest.tables.key_run_roots =
            compute_chunk_roots(&keys.collect::<Vec<_>>()).split_off(self.first_key / CHUNK_ACCOUNTS);
        manifest
    }

    pub fn compute_delta_hash(&self, parent: &Model) -> Hash {
        let accounts =
            self.accounts.iter().enumerate().filter(|(slot, new)| parent.accounts.get(*slot) != Some(new));
        let signers =
            self.signers.iter().enumerate().filter(|(index, new)| parent.signers.get(*index) != Some(new));
        let mut bytes = Vec::new();
        for (slot, account) in accounts.clone() {
            bytes.extend((slot as u32).to_le_bytes());
            bytes.extend(account.balance.to_le_bytes());
            bytes.extend(account.id.to_le_bytes());
            bytes.extend(account.currency.0);
            bytes.extend([account.flags, 0, 0, 0, 0]);
        }
        for (index, signer) in signers.clone() {
            bytes.extend((index as u16).to_le_bytes());
            bytes.extend(signer.public_key.0);
            bytes.extend([signer.permissions.0, signer.revoked.into()]);
        }
        bytes.extend((accounts.count() as u32).to_le_bytes());
        bytes.extend((signers.count() as u32).to_le_bytes());
        let [old_hash, new_hash] =
            [parent, self].map(|model| model.compute_manifest().compute_table_roots().compute_hash());
        if new_hash != old_hash {
            bytes.extend(new_hash.0);
        }
        Domain::DELTA.hash_bytes(&bytes)
    }
}
