//! One wave's growth of a running total, on its way to the readers that want it by date.

use crate::types::calendar::QUARTER_HOUR_MS;
use crate::types::exact::parts;
use crate::types::growth::Bundle;
use crate::{Amount, Change, ExactSum, Growth, Number, RuleSet, Wave};
use std::collections::BTreeMap;

/// More dates than this travel as a [`Bundle`].
const LOOSE_MAX: usize = 16;

pub(super) struct Growing<N: Number> {
    terms: GrowthTerms<N>,
    /// By rule set two: the total had no value before this wave, so the change of its value tells nothing.
    pub follows_error: bool,
}

enum GrowthTerms<N: Number> {
    Unwanted,
    /// By rule set two, in which a term travels once along each path.
    Each(Vec<Growth<N>>),
    Summed(ByDate<N>),
}

impl<N: Number> Growing<N> {
    #[inline]
    pub fn new<P>(wave: &Wave<P>) -> Self {
        let terms = match wave.rule_set() {
            _ if !wave.is_passing_on() => GrowthTerms::Unwanted,
            RuleSet::Two => GrowthTerms::Each(Vec::new()),
            _ => GrowthTerms::Summed(ByDate::new(if wave.moment.dates_are_read { 1 } else { QUARTER_HOUR_MS })),
        };
        Self { terms, follows_error: false }
    }

    #[inline]
    pub fn add(&mut self, growth: impl Into<Growth<N>>) {
        match &mut self.terms {
            GrowthTerms::Unwanted => {}
            GrowthTerms::Each(terms) => terms.push(growth.into()),
            GrowthTerms::Summed(sums) => sums.add(growth.into()),
        }
    }

    pub fn is_summed(&self) -> bool {
        matches!(self.terms, GrowthTerms::Summed(_))
    }

    /// These two have no date. A float is rounded before it is multiplied.
    #[inline]
    pub fn add_undated(&mut self, sum: &N::Sum, factor: N) {
        match &mut self.terms {
            GrowthTerms::Unwanted => {}
            GrowthTerms::Each(terms) => {
                terms.extend(parts::<N>(sum.clone()).map(|part| Growth::product(Amount::undated(part), factor)));
            }
            GrowthTerms::Summed(sums) => sums.undated.get_or_insert_default().add_scaled(sum, factor),
        }
    }

    #[inline]
    pub fn add_sum(&mut self, sum: &N::Sum) {
        match &mut self.terms {
            GrowthTerms::Summed(_) if *sum == N::Sum::default() => {}
            GrowthTerms::Summed(sums) => sums.undated.get_or_insert_default().add_sum(sum),
            _ => self.add_undated(sum, N::from(1)),
        }
    }

    #[inline]
    pub fn pass_on<P>(self, wave: &mut Wave<P>) {
        let Some(passed) = &mut wave.passed else { return };
        match self.terms {
            // Floats without a date were left to the change of the value.
            GrowthTerms::Each(terms)
                if N::IS_EXACT || self.follows_error || terms.iter().any(|it| it.at_ms().is_some()) =>
            {
                passed.extend(terms.into_iter().flat_map(Growth::into_change));
            }
            GrowthTerms::Summed(sums) => sums.pass_on(passed),
            _ => {}
        }
    }
}

/// Exact sums of terms, one for each stretch of time, and dated as the earliest term in it.
pub(super) struct ByDate<N: Number> {
    stretch_ms: u64,
    /// By the start of their stretch. The one that had the last term is kept apart, as it is likely to have the next.
    sums: BTreeMap<u64, (u64, N::Sum)>,
    last: Option<(u64, (u64, N::Sum))>,
    undated: Option<N::Sum>,
}

impl<N: Number> ByDate<N> {
    pub fn new(stretch_ms: u64) -> Self {
        Self { stretch_ms, sums: BTreeMap::new(), last: None, undated: None }
    }

    #[inline]
    pub fn add(&mut self, term: Growth<N>) {
        let Some(at_ms) = term.at_ms() else { return term.add_to(self.undated.get_or_insert_default()) };
        let (first_ms, sum) = match &mut self.last {
            Some((start_ms, last)) if at_ms.wrapping_sub(*start_ms) < self.stretch_ms => last,
            _ => self.turn_to(at_ms),
        };
        *first_ms = at_ms.min(*first_ms);
        term.add_to(sum);
    }

    fn turn_to(&mut self, at_ms: u64) -> &mut (u64, N::Sum) {
        self.sums.extend(self.last.take());
        let start_ms = at_ms - at_ms % self.stretch_ms;
        let sum = self.sums.remove(&start_ms).unwrap_or((at_ms, N::Sum::default()));
        &mut self.last.insert((start_ms, sum)).1
    }

    /// The dated sums, oldest first, and that of the undated terms if there were any.
    pub fn finish(mut self) -> (impl ExactSizeIterator<Item = (u64, N::Sum)>, Option<N::Sum>) {
        self.sums.extend(self.last);
        (self.sums.into_values(), self.undated)
    }

    #[inline(never)]
    fn pass_on(self, passed: &mut Vec<Change<crate::Value>>) {
        let (dated, undated) = self.finish();
        let (is_bundled, mut bundle) = (dated.len() > LOOSE_MAX, Bundle::default());
        for (at_ms, sum) in dated.map(|(at_ms, sum)| (Some(at_ms), sum)).chain(undated.map(|sum| (None, sum))) {
            sum.terms(|term| {
                let loose = if is_bundled { bundle.push(term.dated(at_ms)) } else { Some(term.dated(at_ms)) };
                passed.extend(loose.and_then(|term| term.into_change().ok()));
            });
        }
        passed.extend(bundle.into_change());
    }
}
