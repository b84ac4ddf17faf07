//! Postings, and the pages that hold them. `docs/storage.md` specifies the bytes.

use std::io;
use std::ops::Add;

use attestlog_types::{Entry, OperationKind, ResultCode};
use borsh::{BorshDeserialize, BorshSerialize};

/// An account and a position. Postings are sorted by it.
pub type Key = (u64, u64);

const FINGERPRINT_BITS: u32 = 6;
const FINGERPRINT_MASK: u8 = (1 << FINGERPRINT_BITS) - 1;
/// With an amount of 0, which no debit has, it marks the entry that opened the account.
const IS_DEBIT: u8 = 0x40;
/// Only in a page: the account is that of the previous posting.
const REPEATS_ACCOUNT: u8 = 0x80;

/// What some entries did to an account.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Change {
    pub amount: i128,
    pub opens_account: bool,
}

impl Add for Change {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        // An account is opened once, so the same operation also removes an opening.
        Self { amount: self.amount + other.amount, opens_account: self.opens_account ^ other.opens_account }
    }
}

impl Change {
    /// `part` covers some of the entries of `self`.
    pub fn subtract(self, part: Self) -> Self {
        self + Self { amount: -part.amount, ..part }
    }
}

/// The entry at a position names `account`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Posting {
    pub account: u64,
    /// The position, above a byte with `IS_DEBIT` and the fingerprint of the reference. A sort moves 24 bytes, not 32.
    tagged_position: u64,
    amount: u64,
}

/// Lets a search by reference skip all but one in 64 of the other entries.
pub fn compute_fingerprint(reference: &[u8; 16]) -> u8 {
    const MULTIPLIER: u128 = 0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835;
    (u128::from_le_bytes(*reference).wrapping_mul(MULTIPLIER) >> (u128::BITS - FINGERPRINT_BITS)) as u8
}

impl Posting {
    /// `entry` names `account`.
    pub fn new(account: u64, position: u64, entry: &Entry) -> Self {
        let is_opening =
            entry.operation.kind == OperationKind::OpenAccount && entry.result == ResultCode::Committed;
        let (is_debit, amount) =
            match entry.get_movement().filter(|it| it.debit != it.credit && it.amount > 0) {
                Some(movement) => (movement.debit == account, movement.amount),
                None => (is_opening, 0),
            };
        let tag = (u8::from(is_debit) * IS_DEBIT) | compute_fingerprint(&entry.operation.reference);
        Self { account, tagged_position: position << u8::BITS | u64::from(tag), amount }
    }

    /// Yields one posting for each account that `entry` names.
    pub fn iter_postings(position: u64, entry: &Entry) -> impl Iterator<Item = Self> {
        let mut previous = None;
        let accounts =
            entry.iter_accounts().filter(move |account| previous.replace(*account) != Some(*account));
        accounts.map(move |account| Self::new(account, position, entry))
    }

    pub fn get_position(&self) -> u64 {
        self.tagged_position >> u8::BITS
    }

    pub fn get_key(&self) -> Key {
        (self.account, self.get_position())
    }

    /// Orders postings as [`Self::get_key`] does, in one comparison.
    pub fn get_sort_key(&self) -> u128 {
        u128::from(self.account) << u64::BITS | u128::from(self.tagged_position)
    }

    pub fn get_fingerprint(&self) -> u8 {
        self.tagged_position as u8 & FINGERPRINT_MASK
    }

    pub fn get_change(&self) -> Change {
        let (is_debit, amount) = (self.tagged_position as u8 & IS_DEBIT != 0, i128::from(self.amount));
        Change { amount: if is_debit { -amount } else { amount }, opens_account: is_debit && amount == 0 }
    }
}

/// Appends a page of the ascending `postings`. `earlier_change` sums the run's earlier postings of the first account.
pub fn append_page(postings: &[Posting], earlier_change: Change, first_position: u64, output: &mut Vec<u8>) {
    earlier_change.serialize(output).expect("a vector accepts every write");
    let mut previous = (0, first_position);
    for posting in postings {
        let (account, position) = posting.get_key();
        output.push(posting.tagged_position as u8 | (u8::from(account == previous.0) * REPEATS_ACCOUNT));
        let mut append =
            |value| leb128::write::unsigned(output, value).expect("a vector accepts every write");
        if account != previous.0 {
            append(account - previous.0);
            previous.1 = first_position;
        }
        append(position - previous.1);
        append(posting.amount);
        previous = (account, position);
    }
}

/// Decodes a page whose hash is verified.
pub struct PageDecoder<'a> {
    input: &'a [u8],
    first_position: u64,
    previous: Key,
}

impl<'a> PageDecoder<'a> {
    /// Also returns the `earlier_change` of [`append_page`].
    pub fn new(mut input: &'a [u8], first_position: u64) -> io::Result<(Self, Change)> {
        let earlier_change = Change::deserialize(&mut input)?;
        Ok((Self { input, first_position, previous: (0, first_position) }, earlier_change))
    }

    /// The `leb128` crate reads through `io::Read` a byte at a time, which would double the cost of a page.
    #[inline(always)]
    fn take_number(&mut self) -> Option<u64> {
        let mut value = 0;
        for (index, byte) in self.input.iter().enumerate().take(u64::BITS.div_ceil(7) as usize) {
            value |= u64::from(byte & 0x7f) << (7 * index);
            if *byte < 0x80 {
                self.input = &self.input[index + 1..];
                return Some(value);
            }
        }
        None
    }
}

impl Iterator for PageDecoder<'_> {
    type Item = Posting;

    #[inline(always)]
    fn next(&mut self) -> Option<Posting> {
        let tag = *self.input.split_off_first()?;
        if tag & REPEATS_ACCOUNT == 0 {
            self.previous = (self.previous.0.wrapping_add(self.take_number()?), self.first_position);
        }
        self.previous.1 = self.previous.1.wrapping_add(self.take_number()?);
        let tagged_position = self.previous.1 << u8::BITS | u64::from(tag & !REPEATS_ACCOUNT);
        Some(Posting { account: self.previous.0, tagged_position, amount: self.take_number()? })
    }
}
