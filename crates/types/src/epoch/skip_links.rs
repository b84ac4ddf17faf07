//! The second link of a header, which reaches any ancestor in a logarithmic number of steps.

/// Returns the height of the ancestor that `skip_hash` names at `height`, which is at least 1.
///
/// The distance is the smallest term of `height` as a skew-binary number (Myers, "An applicative random-access
/// stack", 1983). So the result is the parent's height, or two skips below it.
pub fn get_skip_height(height: u64) -> u64 {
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
