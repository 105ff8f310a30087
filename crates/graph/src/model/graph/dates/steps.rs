//! Something that changes at some times, and holds in between.

use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::Range;

/// Each value with the time from which it holds, rising. The first holds from 0, and neighbours differ.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct DatedSteps<T>(Vec<(u64, T)>);

/// Steps for dated amounts, which go by the clocks, and for undated ones, which go by wave time.
/// They differ only after an edit that was made while those two were apart.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Succession<T> {
    dated: DatedSteps<T>,
    undated: Option<DatedSteps<T>>,
}

#[derive(Clone, Copy)]
pub(crate) enum Axis {
    Clocks,
    WaveTime,
}

impl<T: Clone + PartialEq> DatedSteps<T> {
    /// The times do not fall, and the first is 0. Of two at one time the later counts.
    pub fn of(steps: impl IntoIterator<Item = (u64, T)>) -> Self {
        let mut joined = Vec::<(u64, T)>::new();
        for (from_ms, value) in steps {
            joined.pop_if(|last| last.0 == from_ms);
            if joined.last().is_none_or(|last| last.1 != value) {
                joined.push((from_ms, value));
            }
        }
        Self(joined)
    }

    /// The value at that time, and until when it holds.
    pub fn at(&self, at_ms: u64) -> (&T, u64) {
        let next = self.0.partition_point(|step| step.0 <= at_ms);
        (&self.0[next - 1].1, self.0.get(next).map_or(u64::MAX, |step| step.0))
    }

    /// Each value with the times from and until which it holds.
    pub fn stretches(&self) -> impl Iterator<Item = (u64, u64, &T)> {
        let ends = self.0.iter().skip(1).map(|step| step.0).chain([u64::MAX]);
        self.0.iter().zip(ends).map(|((from_ms, value), until_ms)| (*from_ms, until_ms, value))
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.0.iter().map(|step| &step.1)
    }

    pub fn map<U: Clone + PartialEq>(&self, mut convert: impl FnMut(&T) -> U) -> DatedSteps<U> {
        DatedSteps::of(self.0.iter().map(|(from_ms, value)| (*from_ms, convert(value))))
    }

    /// These before that time, and the `later` ones from then on.
    fn spliced(&self, from_ms: u64, later: &Self) -> Self {
        let before = self.0.iter().take_while(|step| step.0 < from_ms).cloned();
        Self::of(before.chain(later.0.iter().map(|(at_ms, value)| (from_ms.max(*at_ms), value.clone()))))
    }

    pub fn first_difference(&self, other: &Self) -> Option<u64> {
        let times = self.0.iter().chain(&other.0).map(|step| step.0);
        times.filter(|&at_ms| self.at(at_ms).0 != other.at(at_ms).0).min()
    }

    pub fn into_vec(self) -> Vec<(u64, T)> {
        self.0
    }
}

impl<T: Clone + PartialEq> Succession<T> {
    pub fn always(value: T) -> Self {
        Self { dated: DatedSteps(vec![(0, value)]), undated: None }
    }

    /// As [`DatedSteps::of`].
    pub fn of(steps: impl IntoIterator<Item = (u64, T)>) -> Self {
        Self { dated: DatedSteps::of(steps), undated: None }
    }

    fn new(dated: DatedSteps<T>, undated: Option<DatedSteps<T>>) -> Self {
        Self { undated: undated.filter(|undated| *undated != dated), dated }
    }

    pub fn by(&self, axis: Axis) -> &DatedSteps<T> {
        self.undated.as_ref().filter(|_| matches!(axis, Axis::WaveTime)).unwrap_or(&self.dated)
    }

    fn both(&self) -> impl Iterator<Item = &DatedSteps<T>> {
        [&self.dated].into_iter().chain(&self.undated)
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.both().flat_map(DatedSteps::values)
    }

    /// When it changes.
    pub fn times(&self) -> impl Iterator<Item = u64> {
        self.both().flat_map(|steps| &steps.0[1..]).map(|step| step.0)
    }

    pub fn latest(&self) -> &T {
        self.dated.at(u64::MAX).0
    }

    /// The end of the last stretch with such a value.
    pub fn end_of(&self, is_such: impl Fn(&T) -> bool) -> Option<u64> {
        self.times_of(is_such).map(|times| times.end).max()
    }

    /// The stretches with such a value.
    pub fn times_of(&self, is_such: impl Fn(&T) -> bool) -> impl Iterator<Item = Range<u64>> {
        self.both().flat_map(DatedSteps::stretches).filter(move |it| is_such(it.2)).map(|it| it.0..it.1)
    }

    pub fn map<U: Clone + PartialEq>(&self, mut convert: impl FnMut(&T) -> U) -> Succession<U> {
        Succession::new(self.dated.map(&mut convert), self.undated.as_ref().map(|steps| steps.map(convert)))
    }

    /// What `join` makes of the two values of each time.
    pub fn zip<O, U>(&self, other: &Succession<O>, join: impl Fn(&T, &O) -> U) -> Succession<U>
    where
        O: Clone + PartialEq,
        U: Clone + PartialEq,
    {
        let zip = |axis| {
            let (ours, theirs) = (self.by(axis), other.by(axis));
            let times = BTreeSet::from_iter(ours.0.iter().map(|it| it.0).chain(theirs.0.iter().map(|it| it.0)));
            DatedSteps::of(times.into_iter().map(|at_ms| (at_ms, join(ours.at(at_ms).0, theirs.at(at_ms).0))))
        };
        let are_apart = self.undated.is_some() || other.undated.is_some();
        Succession::new(zip(Axis::Clocks), are_apart.then(|| zip(Axis::WaveTime)))
    }

    /// With this value in place of the last.
    pub fn ending_with(&self, last: T) -> Self {
        let last_ms = |axis| self.by(axis).0.last().map_or(0, |step| step.0);
        self.spliced([Axis::Clocks, Axis::WaveTime].map(last_ms), &Self::always(last))
    }

    /// With the value of that time for all earlier times too.
    pub fn as_from(&self, from_ms: u64) -> Self {
        let cut = |steps: &DatedSteps<T>| {
            DatedSteps::of(steps.0.iter().map(|(at_ms, it)| (if *at_ms > from_ms { *at_ms } else { 0 }, it.clone())))
        };
        Self::new(cut(&self.dated), self.undated.as_ref().map(cut))
    }

    /// These before that time, which is given on each [`Axis`], and the `later` ones from then on.
    pub fn spliced(&self, from_ms: [u64; 2], later: &Self) -> Self {
        let splice = |axis| self.by(axis).spliced(from_ms[axis as usize], later.by(axis));
        Self::new(splice(Axis::Clocks), Some(splice(Axis::WaveTime)))
    }

    pub fn varies(&self) -> bool {
        self.values().nth(1).is_some()
    }

    /// For one that was decoded.
    pub fn is_in_order(&self) -> bool {
        let rises = |DatedSteps(steps): &DatedSteps<T>| steps.is_sorted_by(|one, next| one.0 < next.0);
        self.both().all(|steps| steps.0.first().is_some_and(|first| first.0 == 0) && rises(steps))
    }
}
