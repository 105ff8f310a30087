//! The cluster chooses how many batches a wave has, so that must not use up a reactor's time. But a hang is to be found
//! soon, so only a wave with more batches than the cell has been seen to run quickly gets longer.

use rustc_hash::FxHashMap;

#[derive(Default)]
pub struct Surge {
    /// By route, since a cheap source says nothing of a costly one. `None` is for all together.
    batches: FxHashMap<Option<u64>, BatchCount>,
    /// The routes of the open wave.
    open: Vec<Option<u64>>,
}

#[derive(Default)]
struct BatchCount {
    open: u64,
    quick_max: u64,
}

impl Surge {
    pub fn on_batch(&mut self, route: u64) {
        for route in [Some(route), None] {
            let count = self.batches.entry(route).or_default();
            self.open.extend((count.open == 0).then_some(route));
            count.open += 1;
        }
    }

    /// How many time-outs a run in the open wave may take. A quick one has taken under half of one.
    pub fn timeouts(&self) -> u64 {
        let counts = self.open.iter().map(|route| &self.batches[route]);
        counts.map(|count| count.open.div_ceil((2 * count.quick_max).max(1))).fold(1, u64::max)
    }

    pub fn on_ran(&mut self, was_quick: bool) {
        for route in self.open.drain(..) {
            let count = self.batches.get_mut(&route).expect("it has had a batch");
            let open = std::mem::take(&mut count.open);
            count.quick_max = if was_quick { count.quick_max.max(open) } else { count.quick_max.min(open / 4) };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_more_batches_than_have_been_quick_earn_more_time() {
        let mut surge = Surge::default();
        let mut wave = |batches: [u64; 2], was_quick| {
            (0..2).for_each(|route| (0..batches[route]).for_each(|_| surge.on_batch(route as u64)));
            let timeouts = surge.timeouts();
            surge.on_ran(was_quick);
            timeouts
        };
        assert_eq!([wave([0, 0], true), wave([1, 0], true), wave([100, 0], true), wave([199, 1], true)], [1, 1, 50, 1]);
        // What was quick of the one route is no measure for the other.
        assert_eq!([wave([0, 64], false), wave([0, 64], false), wave([0, 1], true)], [32, 32, 1]);
    }
}
