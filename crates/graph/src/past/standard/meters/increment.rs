//! What a meter's readings add, and what readers are told when that changes.

use crate::types::change::SPLIT;
use crate::{Change, Number};
use std::collections::BTreeMap;

#[derive(Clone, Copy, Default)]
pub(in crate::past::standard) struct Increment<N> {
    pub at_ms: u64,
    pub value: N,
    /// It is a further part of the one before, whose whole does not fit a value.
    pub is_rest: bool,
}

impl<N: Number> Increment<N> {
    pub fn new(at_ms: u64, value: N) -> Self {
        Self { at_ms, value, is_rest: false }
    }

    /// The changes that lead from one list to another, both in order of time. Equal increments cancel.
    pub(super) fn changes([old, new]: [&[Self]; 2], like: Change<N>) -> impl Iterator<Item = Change<N>> {
        let [mut old, mut new] = [old, new].map(|list| list.iter().filter(|it| it.value != N::default()).peekable());
        let pairs = std::iter::from_fn(move || {
            let at_ms = old.peek().into_iter().chain(new.peek()).map(|it| it.at_ms).min()?;
            let [old, new] = [&mut old, &mut new].map(|list| list.next_if(|it| it.at_ms == at_ms).map(|it| it.value));
            Some(Change { at_ms: Some(at_ms), old, new, ..like })
        });
        pairs.filter(|change| change.old != change.new)
    }

    /// The [splits](SPLIT) that go with those changes.
    pub(super) fn splits([old, new]: [&[Self]; 2], like: Change<N>) -> impl Iterator<Item = Change<i64>> {
        let mut rests = BTreeMap::<u64, i64>::new();
        for (list, step) in [(old, -1), (new, 1)] {
            list.iter().filter(|it| it.is_rest).for_each(|it| *rests.entry(it.at_ms).or_default() += step);
        }
        let Change { key, final_ms, via, .. } = like;
        let split = move |(at_ms, more)| Change {
            until_ms: None,
            key,
            at_ms: Some(at_ms),
            old: None,
            new: Some(more),
            final_ms,
            origin: SPLIT,
            is_paired: false,
            grades: Default::default(),
            via,
        };
        rests.into_iter().filter(|&(_, more)| more != 0).map(split)
    }
}
