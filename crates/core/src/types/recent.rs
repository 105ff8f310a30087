//! Tells a repeat from a latecomer, among numbers that mostly rise.

use std::collections::VecDeque;

const KEPT_MAX: usize = 64;

#[derive(Default)]
pub struct Recent {
    /// The highest so far, rising.
    seen: VecDeque<u64>,
}

impl Recent {
    /// Whether the number comes for the first time. One that is too late to tell counts as a repeat.
    pub fn insert(&mut self, number: u64) -> bool {
        let Err(place) = self.seen.binary_search(&number) else { return false };
        self.seen.insert(place, number);
        self.seen.len() <= KEPT_MAX || self.seen.pop_front() != Some(number)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use std::collections::BTreeSet;

    proptest! {
        #![proptest_config(crate::types::seeded_cases())]

        #[test]
        fn no_number_is_new_twice_and_one_a_little_late_is_new(lateness in prop::collection::vec(0..150u64, 0..400)) {
            let (mut recent, mut seen) = (Recent::default(), BTreeSet::new());
            for (latest, late) in (150..).zip(lateness) {
                let (is_new, is_first) = (recent.insert(latest - late), seen.insert(latest - late));
                prop_assert!(is_new == is_first || (!is_new && late >= KEPT_MAX as u64));
            }
        }
    }
}
