//! The second link of a header, which reaches any ancestor in a logarithmic number of steps.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::EpochChain;
use crate::{FORMAT_1, FinalityProof, Hash, Header, VerifyError};

/// Only headers at multiples of this height, and their parents, have a `skip_hash`.
const SKIP_INTERVAL: u64 = 16;
/// Far more than skip links ever need. It bounds a link through headers of format 1, which have none.
const MAX_LINK_HEADERS: usize = 1024;

/// The ancestors of one block that its descendants can skip to, newest first. Each is named by the one before it,
/// so the block's header authenticates all of them, and `state_root` stays constant while the log is idle.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ancestry(Vec<Arc<Header>>);

impl Ancestry {
    /// Returns the ancestry of `header`, for a caller that can look up any header by its hash.
    pub fn collect(header: &Header, find_header: impl Fn(&Hash) -> Header) -> Self {
        let find_next = |header: &Header| get_link(header).map(|hash| Arc::new(find_header(&hash)));
        Self(std::iter::successors(find_next(header), |header| find_next(header)).collect())
    }

    /// Returns the `skip_hash` and the ancestry of a child of `parent`, whose ancestry this is.
    pub fn create_child(&self, parent: &Header, format_version: u16) -> (Option<Hash>, Self) {
        if format_version == FORMAT_1 {
            return (None, Self::default());
        }
        let headers = std::iter::once(Arc::new(*parent)).chain(self.0.iter().cloned());
        let Some(skip_height) = find_skip_height(parent.height + 1) else {
            return (None, Self(headers.collect()));
        };
        // The target is missing if it lies below the last block of format 1.
        let headers: Vec<_> = headers.skip_while(|header| header.height != skip_height).collect();
        (headers.first().map(|header| header.compute_hash()), Self(headers))
    }

    pub fn matches_header(&self, header: &Header) -> bool {
        let links = std::iter::once(header).chain(self.0.iter().map(|header| &**header)).map(get_link);
        links.eq(self.0.iter().map(|header| Some(header.compute_hash())).chain([None]))
    }
}

/// Returns the hash of the first element of the ancestry of `header`.
fn get_link(header: &Header) -> Option<Hash> {
    match find_skip_height(header.height) {
        _ if header.version == FORMAT_1 => None,
        Some(_) => header.skip_hash,
        None => Some(header.parent_hash),
    }
}

/// A header, and later ones that each name the one before by `parent_hash` or `skip_hash`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeaderPath {
    pub header: Header,
    #[borsh(deserialize_with = "crate::bounded::read_list::<MAX_LINK_HEADERS, _>")]
    pub descendants: Vec<Header>,
}

impl HeaderPath {
    /// Follows the links from `last_header` down to `height`, or until the path is full.
    pub fn collect<E>(
        height: u64,
        last_header: Header,
        read_header: impl Fn(u64) -> Result<Header, E>,
    ) -> Result<Self, E> {
        let mut path = Self { header: last_header, descendants: Vec::new() };
        while path.header.height > height && !path.is_full() {
            let header = path.header;
            path.descendants.push(header);
            let next_height =
                header.skip_hash.map_or(header.height - 1, |_| get_next_height(header.height, height));
            path.header = read_header(next_height)?;
        }
        path.descendants.reverse();
        Ok(path)
    }

    /// Returns the heights that [`Self::collect`] reads, in descending order, if no header lacks its skip link. A caller
    /// with a slow source can read them all at once.
    pub fn list_heights(height: u64, last_height: u64) -> Vec<u64> {
        let find_next = |current: &u64| (*current > height).then(|| get_next_height(*current, height));
        std::iter::successors(find_next(&last_height), find_next).collect()
    }

    pub fn is_full(&self) -> bool {
        self.descendants.len() == MAX_LINK_HEADERS
    }

    pub fn get_last_header(&self) -> &Header {
        self.descendants.last().unwrap_or(&self.header)
    }

    /// If this holds and the last header is final, all are.
    pub fn check_links(&self) -> Result<(), VerifyError> {
        for (ancestor, header) in
            std::iter::once(&self.header).chain(&self.descendants).zip(&self.descendants)
        {
            let hash = ancestor.compute_hash();
            if header.parent_hash != hash && header.skip_hash != Some(hash) {
                return Err(VerifyError::BrokenChain { height: header.height, field: "parent_hash" });
            }
        }
        Ok(())
    }
}

impl EpochChain {
    /// Returns a proof of the header at `height` whose certificate is that of its epoch's boundary.
    pub fn link_to_boundary(
        &self,
        height: u64,
        read_header: impl Fn(u64) -> Result<Header, String>,
    ) -> Result<FinalityProof, String> {
        let proof = self.get_proof(self.find_epoch(height));
        let proof = proof.ok_or_else(|| format!("the epoch of height {height} has no known boundary"))?;
        let HeaderPath { header, descendants } = HeaderPath::collect(height, proof.boundary, read_header)?;
        if header.height > height {
            return Err(format!("height {height} lies too far below the first block with a skip link"));
        }
        Ok(FinalityProof { header, descendants, certificate: Some(proof.certificate.clone()) })
    }
}

/// Returns the lowest height from `min_height` on that a header at `height` links to.
fn get_next_height(height: u64, min_height: u64) -> u64 {
    find_skip_height(height).filter(|skip_height| *skip_height >= min_height).unwrap_or(height - 1)
}

/// Returns the height that the `skip_hash` of a header at `height` names.
fn find_skip_height(height: u64) -> Option<u64> {
    match height % SKIP_INTERVAL {
        0 if height > 0 => Some(SKIP_INTERVAL * get_skip_height(height / SKIP_INTERVAL)),
        // Where a long skip would pass the target, this reaches the previous multiple in two steps.
        offset if offset == SKIP_INTERVAL - 1 => Some(height - offset),
        _ => None,
    }
}

/// Returns the skip target in a chain in which every element has one. `height` is at least 1.
///
/// The distance is the smallest term of `height` as a skew-binary number (Myers, "An applicative random-access
/// stack", 1983). So the result is the parent's height, or two skips below it.
fn get_skip_height(height: u64) -> u64 {
    let mut remainder = height;
    loop {
        let term = if remainder == u64::MAX { remainder } else { (1 << (remainder + 1).ilog2()) - 1 };
        if term == remainder {
            return height - term;
        }
        remainder -= term;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn skip_height_is_the_parent_or_two_skips_below_it() {
        for height in (1..5000).chain(u64::MAX - 100..=u64::MAX) {
            let (skip_height, parent) = (get_skip_height(height), height - 1);
            assert!(skip_height == parent || skip_height == get_skip_height(get_skip_height(parent)));
        }
    }

    #[test]
    fn any_ancestor_is_reached_in_a_logarithmic_number_of_steps() {
        let top = 50_000_000_013u64;
        let count_headers = |target| {
            let step = |height: &u64| {
                let skip_height = find_skip_height(*height).filter(|skip_height| *skip_height >= target);
                (*height > target).then(|| skip_height.unwrap_or(height - 1))
            };
            std::iter::successors(Some(top), step).count()
        };
        let max_count = (0..top).step_by(999_983).map(count_headers).max().unwrap();
        assert!(max_count <= 140, "{max_count}");
    }
}
