//! Hands on a key's past amounts a few at a time. One key may have millions, and no wave or read may hold them all.

use crate::RuleSet;
use crate::engine::plain::deeper;
use crate::storage::chunk::chunk_bytes;
use crate::types::amounts::Amounts;
use std::ops::{Deref, DerefMut};

/// Where a pull puts its amounts. Whoever adds some then calls [`spill`](Self::spill).
pub(crate) struct Batches<'a> {
    batch: &'a mut Amounts,
    len_max: usize,
    take: Option<&'a mut dyn FnMut(&mut Amounts)>,
}

impl<'a> Batches<'a> {
    /// A batch is full with so many amounts. It follows the size of chunks, so that tests with small ones meet every case.
    ///
    /// Version 5 has only one batch, since it tells all of a key's runs before any of its pieces.
    pub fn len_max(rule_set: RuleSet) -> usize {
        if rule_set >= RuleSet::Six { (chunk_bytes() / 16).max(2) } else { usize::MAX }
    }

    /// A total [defers](crate::engine::keyed::metering::Deferred) a key's restated amounts if they are more than so many.
    pub fn few_max(rule_set: RuleSet) -> usize {
        Self::len_max(rule_set) / 512
    }

    /// Leaves all amounts in `out`.
    pub fn whole(out: &'a mut Amounts) -> Self {
        Self { batch: out, len_max: usize::MAX, take: None }
    }

    /// Gives `take` what the room has and what `fill` adds to that, and leaves it empty. The last batch may have nothing.
    pub fn run<T>(
        room: &mut Amounts,
        len_max: usize,
        mut take: impl FnMut(&mut Amounts),
        fill: impl FnOnce(&mut Batches) -> T,
    ) -> T {
        let result = fill(&mut Batches { batch: room, len_max, take: Some(&mut take) });
        take(room);
        room.clear();
        result
    }

    /// Adds what `pass` makes of each batch that `fill` gives.
    pub fn through<T>(
        &mut self,
        mut pass: impl FnMut(&mut Amounts, &mut Amounts),
        fill: impl FnOnce(&mut Batches) -> T,
    ) -> T {
        let len_max = self.len_max;
        let take = |batch: &mut Amounts| {
            pass(batch, self.batch);
            self.spill();
        };
        Self::run(&mut Amounts::default(), len_max, take, fill)
    }

    /// Hands on the batch, if it is full.
    #[inline]
    pub fn spill(&mut self) {
        if let Some(take) = self.take.as_mut().filter(|_| self.batch.len() >= self.len_max) {
            deeper(|| take(self.batch));
            self.batch.clear();
        }
    }
}

impl Deref for Batches<'_> {
    type Target = Amounts;

    fn deref(&self) -> &Amounts {
        self.batch
    }
}

impl DerefMut for Batches<'_> {
    fn deref_mut(&mut self) -> &mut Amounts {
        self.batch
    }
}
