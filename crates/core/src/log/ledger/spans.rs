//! Disjoint runs of waves, each with a value.

use crate::types::Wave;
use std::collections::BTreeMap;

/// By their first waves, each with its last.
#[derive(Clone)]
pub struct WaveSpans<T>(BTreeMap<Wave, (Wave, T)>);

impl<T> Default for WaveSpans<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T: Clone + PartialEq> WaveSpans<T> {
    pub fn set(&mut self, first: Wave, mut last: Wave, value: T) {
        self.clear(first, last);
        if let Some(&(end, _)) = self.0.get(&(last + 1)).filter(|(_, next)| *next == value) {
            self.0.remove(&(last + 1));
            last = end;
        }
        match self.0.range_mut(..first).next_back() {
            Some((_, (end, own))) if *end + 1 == first && *own == value => *end = last,
            _ => _ = self.0.insert(first, (last, value)),
        }
    }

    fn clear(&mut self, first: Wave, last: Wave) {
        while let Some((&start, _)) = self.0.range(..=last).next_back().filter(|(_, (end, _))| *end >= first) {
            let (end, value) = self.0.remove(&start).expect("it was just found");
            self.0.extend((last < end).then(|| (last + 1, (end, value.clone()))));
            self.0.extend((start < first).then(|| (start, (first - 1, value))));
        }
    }

    pub fn clear_if(&mut self, wave: Wave, test: impl Fn(&T) -> bool) {
        if self.within(wave, wave).any(|(.., value)| test(value)) {
            self.clear(wave, wave);
        }
    }

    /// The last wave and the value of the last run, if that ends before this wave.
    pub fn before(&self, wave: Wave) -> Option<(Wave, &T)> {
        self.0.range(..=wave).next_back().map(|(_, (last, value))| (*last, value)).filter(|&(last, _)| last < wave)
    }

    /// Their parts within these waves, in order.
    pub fn within(&self, first: Wave, last: Wave) -> impl Iterator<Item = (Wave, Wave, &T)> {
        let start = self.0.range(..=first).next_back().map_or(first, |(&start, _)| start);
        let parts = self.0.range(start..=last).map(move |(&start, (end, it))| (start.max(first), last.min(*end), it));
        parts.filter(|(first, last, _)| first <= last)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #![proptest_config(crate::types::seeded_cases())]

        #[test]
        fn each_wave_has_the_last_value_in_the_fewest_runs(steps in prop::collection::vec((0..30u64, 0..8u64, 0..3u8), 0..12)) {
            let (mut spans, mut plain) = (WaveSpans::default(), BTreeMap::new());
            for (first, length, value) in steps {
                spans.set(first, first + length, value);
                plain.extend((first..=first + length).map(|wave| (wave, value)));
            }
            let waves = spans.within(3, 33).flat_map(|(first, last, &value)| (first..=last).map(move |wave| (wave, value)));
            prop_assert_eq!(Vec::from_iter(waves), Vec::from_iter(plain.range(3..=33).map(|(&wave, &value)| (wave, value))));
            let starts = plain.iter().filter(|&(&wave, value)| wave == 0 || plain.get(&(wave - 1)) != Some(value));
            prop_assert_eq!(spans.0.len(), starts.count());
        }
    }
}
