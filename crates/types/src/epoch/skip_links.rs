//! The second link of a header, which reaches any ancestor in a logarithmic number of steps.

use super::EpochChain;
use crate::{FinalityProof, Header};

/// Only headers at multiples of this height have a `skip_hash`.
const SKIP_INTERVAL: u64 = 16;
/// Far more than skip links ever need. It bounds a link through headers of format 1, which have none.
const MAX_LINK_HEADERS: usize = 1024;

impl EpochChain {
    /// Returns a proof of the header at `height` whose certificate is that of its epoch's boundary.
    pub fn link_to_boundary(
        &self,
        height: u64,
        read_header: impl Fn(u64) -> Result<Header, String>,
    ) -> Result<FinalityProof, String> {
        let proof = self.get_proof(self.find_epoch(height));
        let proof = proof.ok_or_else(|| format!("the epoch of height {height} has no known boundary"))?;
        let (mut header, mut descendants) = (proof.boundary, Vec::new());
        while header.height > height {
            if descendants.len() == MAX_LINK_HEADERS {
                return Err(format!("height {height} lies too far below the first block with a skip link"));
            }
            let skip_height =
                header.skip_hash.and(find_skip_height(header.height)).filter(|it| *it >= height);
            descendants.push(header);
            header = read_header(skip_height.unwrap_or(header.height - 1))?;
        }
        descendants.reverse();
        Ok(FinalityProof { header, descendants, certificate: Some(proof.certificate.clone()) })
    }
}

/// Returns the height that the `skip_hash` of a header at `height` names.
pub(crate) fn find_skip_height(height: u64) -> Option<u64> {
    (height > 0 && height.is_multiple_of(SKIP_INTERVAL))
        .then(|| SKIP_INTERVAL * get_skip_height(height / SKIP_INTERVAL))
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
        let top = 50_000_000_000u64;
        for target in (0..top).step_by(9_999_991) {
            let step = |height: &u64| {
                let skip_height = get_skip_height(*height);
                (*height > target).then(|| if skip_height >= target { skip_height } else { height - 1 })
            };
            assert!(std::iter::successors(Some(top), step).count() <= 3 * 36, "target {target}");
        }
    }
}
