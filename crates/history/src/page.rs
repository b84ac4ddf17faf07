//! The unit of a run: a checksum, a count and delta-encoded postings, padded to a fixed size.
//!
//! A page decodes without its neighbours, so a binary search over a file needs no separate index.

pub const PAGE_BYTES: usize = 4096;
const CHECKSUM_BYTES: usize = 4;
const HEADER_BYTES: usize = CHECKSUM_BYTES + 2;
/// Two LEB128 integers of 64 bits.
const MAX_POSTING_BYTES: usize = 20;

/// The block at `height` has at least one entry that names `account`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Posting {
    pub account: u64,
    pub height: u64,
}

/// What a page's encoding depends on besides its postings.
#[derive(Clone, Copy)]
pub struct PageContext {
    /// At most every height in the page.
    pub base_height: u64,
    /// Differs between pages, so that a misplaced page fails its checksum.
    pub checksum_seed: u32,
}

impl PageContext {
    fn compute_checksum(self, page: &[u8]) -> [u8; CHECKSUM_BYTES] {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.checksum_seed);
        hasher.update(&page[CHECKSUM_BYTES..]);
        hasher.finalize().to_le_bytes()
    }

    /// Consumes as many of the ascending `postings` as fit. Returns `None` if there are none.
    pub fn encode_page(self, postings: &mut impl Iterator<Item = Posting>) -> Option<Vec<u8>> {
        let mut page = Vec::with_capacity(PAGE_BYTES);
        page.resize(HEADER_BYTES, 0);
        let mut previous = Posting { account: 0, height: self.base_height };
        let mut posting_count = 0u16;
        while page.len() + MAX_POSTING_BYTES <= PAGE_BYTES
            && let Some(posting) = postings.next()
        {
            let account_delta = posting.account - previous.account;
            let base_height = if account_delta == 0 { previous.height } else { self.base_height };
            for delta in [account_delta, posting.height - base_height] {
                leb128::write::unsigned(&mut page, delta).expect("a vector accepts every write");
            }
            previous = posting;
            posting_count += 1;
        }
        page.resize(PAGE_BYTES, 0);
        page[CHECKSUM_BYTES..HEADER_BYTES].copy_from_slice(&posting_count.to_le_bytes());
        let checksum = self.compute_checksum(&page);
        page[..CHECKSUM_BYTES].copy_from_slice(&checksum);
        (posting_count > 0).then_some(page)
    }

    /// Returns the first `max_count` postings, or `None` if the page is damaged.
    pub fn decode_page(self, page: &[u8; PAGE_BYTES], max_count: usize) -> Option<Vec<Posting>> {
        let posting_count = u16::from_le_bytes([page[CHECKSUM_BYTES], page[CHECKSUM_BYTES + 1]]);
        if page[..CHECKSUM_BYTES] != self.compute_checksum(page) || posting_count == 0 {
            return None;
        }
        let mut bytes = &page[HEADER_BYTES..];
        let mut previous = Posting { account: 0, height: self.base_height };
        let decode_posting = |_| {
            let account_delta = leb128::read::unsigned(&mut bytes).ok()?;
            let base_height = if account_delta == 0 { previous.height } else { self.base_height };
            previous = Posting {
                account: previous.account.checked_add(account_delta)?,
                height: base_height.checked_add(leb128::read::unsigned(&mut bytes).ok()?)?,
            };
            Some(previous)
        };
        (0..max_count.min(posting_count.into())).map(decode_posting).collect()
    }
}
