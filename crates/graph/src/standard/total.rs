//! Kinds that add up or count every update. Each takes in a wave's before it looks at errors, so none is skipped.

use crate::engine::author::ports::reads::Reads;
use crate::engine::keyed::metering::KeyedTotal;
use crate::engine::keyed::{Operators, Site};
use crate::{
    Data, Error, ExactSum, InputsView, Keyed, Number, Reactor, Result, Sort, Table, Tally, Traits, Updates, View, Wave,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::marker::PhantomData;

/// Adds a wave's amounts to a total, and passes them on.
#[inline]
pub(super) fn add_up<N: Number, R: Reads, P>(total: &mut N::Sum, inputs: &InputsView<N, R>, wave: &Wave<P>) {
    let undated = inputs.take::<N>(|piece| piece.add_to::<N>(total));
    total.add_sum(&undated);
    if wave.is_passing_on() {
        inputs.pieces().iter().for_each(|piece| wave.emit(piece.clone()));
        wave.emit_undated::<N>(&undated);
        if inputs.follows_an_edit() {
            wave.emit_misplaced(inputs.facts().misplaced());
        }
    }
}

/// `total`: the sum of all updates of all inputs so far.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Total<N: Number = i64> {
    total: N::Sum,
}

impl<N: Number> Reactor for Total<N> {
    type Inputs = Tally<N>;
    type Output = N;
    type Params = ();
    const TRAITS: Traits = Traits::of(Sort::Adding);

    #[inline]
    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave) -> Result<N> {
        add_up(&mut self.total, &inputs, wave);
        inputs.check()?;
        self.total.get()
    }

    fn operators(_: &(), _: Site) -> Result<Operators> {
        Ok(Operators::of(KeyedTotal::<N>::new(false)))
    }
}

/// `total_by_key`: as `total`, for each key by itself. Inputs that have the same key add up in it.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct TotalByKey<N: Number = i64> {
    totals: Table<u64, N::Sum>,
    /// The keys that have grown since the last output, which was before an input became an error.
    unshown: BTreeSet<u64>,
}

impl<N: Number> Reactor for TotalByKey<N> {
    type Inputs = Updates<N>;
    type Output = Keyed<N>;
    type Params = ();
    const TRAITS: Traits = Traits::of(Sort::Adding);

    fn react(&mut self, inputs: View<Self::Inputs>, _: &mut Wave) -> Result<Keyed<N>> {
        for piece in inputs.pieces().iter().filter(|piece| !piece.is_unknown()) {
            self.unshown.insert(piece.key);
            self.totals.update(piece.key, |total| piece.add_to::<N>(total));
        }
        inputs.check()?;
        let mut totals = Keyed::default();
        for key in std::mem::take(&mut self.unshown) {
            totals.set_result(key, self.totals.get(key).unwrap_or_default().get());
        }
        Ok(totals)
    }

    fn cost_ns(_: &(), _: usize) -> u64 {
        2000
    }
}

/// `count`: how many updates all inputs have had so far. It needs no value, so no error passes to it.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Count<T: Data = i64> {
    count: u64,
    inputs: PhantomData<fn(T)>,
}

impl<T: Data> Reactor for Count<T> {
    type Inputs = Tally<T>;
    type Output = i64;
    type Params = ();
    const TRAITS: Traits = Traits { skips_jumps: true, ..Traits::of(Sort::Counting) };

    #[inline]
    fn react(&mut self, inputs: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        let updates = inputs.pieces().iter().filter(|piece| !piece.is_rest);
        let more = updates.map(|piece| if piece.is_taken_back { -1 } else { 1 }).sum();
        self.count = self.count.saturating_add(inputs.tallied().count).saturating_add_signed(more);
        inputs.check_own_past()?;
        i64::try_from(self.count).map_err(|_| Error::overflow())
    }

    fn revocable_from_ms(&self) -> u64 {
        0
    }
}
