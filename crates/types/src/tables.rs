//! The records of the state beside accounts and signers. `docs/state-tables.md` specifies them.
//!
//! Every table is an array of 32-byte cells under a tree of the account tree's shape. An unused record is all zero.

use borsh::{BorshDeserialize, BorshSerialize};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::{Account, SignerIndex, TransferId};

/// The unit that tables store, hash and undo. It has the size and alignment of an `Account`.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    FromBytes,
    IntoBytes,
    Immutable,
    KnownLayout,
)]
#[repr(C)]
pub struct Cell(pub [u128; 2]);

impl Cell {
    pub const ZERO: Self = Self([0; 2]);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TableId {
    Accounts,
    /// By account slot, a `u32`: one more than the slot of its `Terms`, or zero if they are the default.
    Links,
    Terms,
    Holds,
    /// The totals, and then one `Usage` for each signer.
    Usage,
    Batches,
}

impl TableId {
    pub const COUNT: usize = 6;
    pub const ALL: [Self; Self::COUNT] =
        [Self::Accounts, Self::Links, Self::Terms, Self::Holds, Self::Usage, Self::Batches];
    /// Every table but the accounts.
    pub const SIDE: [Self; Self::COUNT - 1] =
        [Self::Links, Self::Terms, Self::Holds, Self::Usage, Self::Batches];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Accounts => "accounts",
            Self::Links => "links",
            Self::Terms => "terms",
            Self::Holds => "holds",
            Self::Usage => "usage",
            Self::Batches => "batch records",
        }
    }

    pub const fn get_max_cell_count(self) -> usize {
        match self {
            Self::Accounts | Self::Terms => 1 << 30,
            Self::Links => (1 << 30) / LINKS_PER_CELL,
            Self::Holds => 1 << 28,
            Self::Usage => 1 + crate::MAX_SIGNERS,
            Self::Batches => 1 << 27,
        }
    }

    pub const fn get_record_cell_count(self) -> usize {
        if matches!(self, Self::Holds | Self::Batches) { 2 } else { 1 }
    }
}

pub const LINKS_PER_CELL: usize = size_of::<Cell>() / size_of::<u32>();

/// A record of `TABLE`, which fills `TABLE.get_record_cell_count()` cells.
pub trait TableRecord: FromBytes + IntoBytes + Immutable + Copy {
    const TABLE: TableId;

    /// Assembles the record at `slot` from the cells that `read_cell` returns by index.
    #[inline(always)]
    fn read_from_cells(slot: u32, read_cell: impl Fn(u32) -> Cell) -> Self {
        let (mut record, first_index) =
            (Self::new_zeroed(), slot * Self::TABLE.get_record_cell_count() as u32);
        for (bytes, index) in record.as_mut_bytes().chunks_exact_mut(size_of::<Cell>()).zip(first_index..) {
            bytes.copy_from_slice(read_cell(index).as_bytes());
        }
        record
    }

    /// Returns the index and the content of each cell that the record fills at `slot`.
    #[inline(always)]
    fn iter_cells(&self, slot: u32) -> impl Iterator<Item = (u32, Cell)> {
        let cells = self.as_bytes().as_chunks::<32>().0.iter().map(|bytes| zerocopy::transmute!(*bytes));
        (slot * Self::TABLE.get_record_cell_count() as u32..).zip(cells)
    }
}

/// The links of `LINKS_PER_CELL` consecutive accounts.
pub type Links = [u32; LINKS_PER_CELL];

impl TableRecord for Links {
    const TABLE: TableId = TableId::Links;
}

/// The sums of an account's open holds, and its limits. All zero means no holds and the default limits.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    FromBytes,
    IntoBytes,
    Immutable,
)]
#[repr(C)]
pub struct Terms {
    /// The sum of the open holds that debit the account.
    pub held: u64,
    /// The sum of the open holds that credit the account.
    pub incoming: u64,
    /// The minimum balance, or `NO_MINIMUM`, XOR the default of the account's kind.
    min_balance_bits: i64,
    /// The complement of the maximum balance.
    max_balance_bits: u64,
}

impl TableRecord for Terms {
    const TABLE: TableId = TableId::Terms;
}

impl From<Account> for Cell {
    fn from(account: Account) -> Self {
        zerocopy::transmute!(account)
    }
}

impl From<Terms> for Cell {
    fn from(terms: Terms) -> Self {
        zerocopy::transmute!(terms)
    }
}

impl From<Cell> for Terms {
    fn from(cell: Cell) -> Self {
        zerocopy::transmute!(cell)
    }
}

const NO_MINIMUM: i64 = i64::MIN;

#[inline(always)]
fn get_default_minimum(account: &Account) -> i64 {
    if account.is_issuer() { NO_MINIMUM } else { 0 }
}

impl Terms {
    /// `account` is the owner of these terms.
    #[inline(always)]
    pub fn get_min_balance(&self, account: &Account) -> Option<i64> {
        Some(self.min_balance_bits ^ get_default_minimum(account)).filter(|minimum| *minimum != NO_MINIMUM)
    }

    #[inline(always)]
    pub fn get_max_balance(&self) -> Option<u64> {
        (self.max_balance_bits != 0).then_some(!self.max_balance_bits)
    }

    /// Replaces both limits of `account`. `None` is the default of its kind.
    pub fn set_limits(&mut self, account: &Account, min_balance: Option<i64>, max_balance: Option<u64>) {
        self.min_balance_bits = min_balance.map_or(0, |minimum| minimum ^ get_default_minimum(account));
        self.max_balance_bits = max_balance.map_or(0, |maximum| !maximum);
    }
}

/// An account with its terms.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountState {
    pub account: Account,
    pub terms: Terms,
}

impl AccountState {
    pub fn get_available(&self) -> i128 {
        self.account.balance - i128::from(self.terms.held)
    }

    /// Returns `None` only for an issuer without a minimum.
    pub fn get_min_balance(&self) -> Option<i64> {
        self.terms.get_min_balance(&self.account)
    }

    pub fn get_max_balance(&self) -> Option<u64> {
        self.terms.get_max_balance()
    }
}

/// Gives the account no holds and the default limits.
impl From<Account> for AccountState {
    fn from(account: Account) -> Self {
        Self { account, terms: Terms::default() }
    }
}

/// An open hold. The first cell has its id, and the second its deadline and position.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    FromBytes,
    IntoBytes,
    Immutable,
)]
#[repr(C)]
pub struct Hold {
    pub id: [u8; 16],
    pub debit: u64,
    pub credit: u64,
    pub amount: u64,
    /// The first block time, in milliseconds since the Unix epoch, at which it cannot be captured.
    pub deadline_ms: u64,
    /// The position of the entry that opened it.
    pub position: u64,
    pub signer: SignerIndex,
    pub reserved: [u8; 6],
}

impl TableRecord for Hold {
    const TABLE: TableId = TableId::Holds;
}

impl Hold {
    pub fn get_id(&self) -> TransferId {
        TransferId::from_bytes_lossy(self.id)
    }
}

/// The part of each capacity that one signer uses, or all of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Usage(pub [u64; Resource::ALL.len()]);

impl Usage {
    /// Adds `count` to one counter of the usage in `cell`. It wraps only if the state is damaged.
    #[inline(always)]
    pub fn add_to_cell(cell: &mut Cell, resource: Resource, count: i64) {
        let counters: &mut [u64; Resource::ALL.len()] = zerocopy::transmute_mut!(cell);
        counters[resource as usize] = counters[resource as usize].wrapping_add_signed(count);
    }
}

impl TableRecord for Usage {
    const TABLE: TableId = TableId::Usage;
}

/// Something that every node keeps, and whose number the epoch limits. It indexes `Usage`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resource {
    Accounts,
    Holds,
    Keys,
    BatchRecords,
}

impl Resource {
    pub const ALL: [Self; 4] = [Self::Accounts, Self::Holds, Self::Keys, Self::BatchRecords];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Accounts => "accounts",
            Self::Holds => "holds",
            Self::Keys => "keys",
            Self::BatchRecords => "batch_records",
        }
    }
}

/// A permanent fact about an import batch.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    FromBytes,
    IntoBytes,
    Immutable,
)]
#[repr(C)]
pub struct BatchRecord {
    pub name: [u8; 16],
    pub content: [u8; 16],
    /// The time of the id of the operation that recorded it.
    pub time_ms: u64,
    /// That operation's position in the log.
    pub position: u64,
    pub code: u16,
    pub signer: SignerIndex,
    pub reserved: [u8; 12],
}

impl TableRecord for BatchRecord {
    const TABLE: TableId = TableId::Batches;
}

/// The part of an idempotency key's hash that the ledger keeps. Among 2^31 keys, a new one collides with
/// probability 2^-65, and is then refused, never paid twice.
pub type KeyFingerprint = [u8; 12];

/// A bound idempotency key. It fills one cell of the key queue.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct KeyRecord {
    pub fingerprint: KeyFingerprint,
    pub signer: SignerIndex,
    pub reserved: [u8; 2],
    /// The position of the first member of the group that bound it.
    pub position: u64,
    /// The first block time, in milliseconds since the Unix epoch, at which the key is free again.
    pub deadline_ms: u64,
}
