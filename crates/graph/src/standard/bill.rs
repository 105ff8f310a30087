//! Amounts at the price of their own time.

use crate::engine::keyed::metering::KeyedBill;
use crate::engine::keyed::{Operators, Site};
use crate::engine::metering::prices::{Account, Price, Pricing, priced};
use crate::past::seam::Legacy;
use crate::types::piece::Piece;
use crate::types::traits::{OfCombined, Sort, Traits};
use crate::{ExactSum, Number, Reactor, Result, Tally, Timeline, View, Wave};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::marker::PhantomData;

/// `bill`: the running sum of each amount of the other inputs × the first input's value at that amount's time.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Bill<N: Number = i64, P = ()> {
    account: Account<N>,
    legacy: Option<Box<Legacy<N>>>,
    /// Its price is known to go by the waves, for all times.
    #[serde(skip)]
    is_by_waves: bool,
    #[serde(skip)]
    params: PhantomData<fn(P)>,
}

/// The params of a [`Bill`]: `()` or a [`FallbackPrice`].
pub trait Fallback<N>: Default + DeserializeOwned + Send + Sync + 'static {
    fn price(&self) -> Option<N>;
}

/// Lets a bill estimate where what it needs is forgotten. Without it, the bill then shows an error.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FallbackPrice<N = i64> {
    pub fallback_price: N,
}

impl<N> Fallback<N> for () {
    fn price(&self) -> Option<N> {
        None
    }
}

impl<N: Number> Fallback<N> for FallbackPrice<N> {
    fn price(&self) -> Option<N> {
        Some(self.fallback_price)
    }
}

impl<N: Number, P: Fallback<N>> Reactor for Bill<N, P> {
    type Inputs = (Timeline<N>, Tally<N>);
    type Output = N;
    type Params = P;
    const VERSION: u32 = 3;
    const TRAITS: Traits = Traits { of_combined: OfCombined::RefusedInEdits, ..Traits::of(Sort::Adding) };

    #[inline]
    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave<P>) -> Result<N> {
        let (price, meters) = &inputs;
        let undated = N::sum_of_tally(|| meters.tallied().sum).unwrap_or_default();
        // Undated amounts at the price of their own wave need no history.
        if meters.pieces().is_empty()
            && self.account.is_settled(wave.time_ms())
            && (self.is_by_waves || (!wave.is_start() && self.finds_price_by_waves(&inputs)))
            && let Ok(price) = price.value()
        {
            let mut cost = N::Sum::default();
            cost.add_scaled(&undated, price);
            self.account.owed.add_sum(&cost);
            wave.emit_undated::<N>(&cost);
        } else if !wave.is_start() {
            self.price_by_date(&inputs, &undated, wave);
            self.account.check()?;
        }
        price.check()?;
        meters.check()?;
        self.account.owed.get()
    }

    fn inherited_history(&self) -> Option<(&crate::History, u64)> {
        Some(self.legacy.as_ref()?.history())
    }

    fn operators(_: &P, _: Site) -> Result<Operators> {
        Ok(Operators::of(KeyedBill::<N>::default()))
    }

    fn upgrade(version: u32, state: &[u8]) -> Option<Result<Self>> {
        Some(Legacy::read(version, state)?.map(|legacy| Self { legacy: Some(legacy), ..Self::default() }))
    }
}

impl Bill {
    pub(super) fn widened<P: Fallback<f64>>(self) -> Result<Bill<f64, P>> {
        let legacy = self.legacy.map(|legacy| legacy.widened()).transpose()?;
        Ok(Bill { account: self.account.widened(), legacy, ..Bill::default() })
    }
}

impl<N: Number, P: Fallback<N>> Bill<N, P> {
    /// Whether it has been restored must not decide how it works. An edit's wave always goes by the dates.
    #[inline(never)]
    fn finds_price_by_waves(&mut self, (shown, meters): &View<(Timeline<N>, Tally<N>)>) -> bool {
        let facts = shown.facts().unwrap_or(meters.facts());
        self.is_by_waves =
            !facts.is_edit_wave() && facts.prices().schedule(facts.graph(), facts.reactor(), 0).is_by_waves();
        self.is_by_waves
    }

    #[inline(never)]
    fn price_by_date(&mut self, (shown, meters): &View<(Timeline<N>, Tally<N>)>, undated: &N::Sum, wave: &mut Wave<P>) {
        let (facts, arrival, account) = (shown.facts().unwrap_or(meters.facts()), wave.arrival(), &mut self.account);
        let schedule = facts.prices().schedule(facts.graph(), facts.reactor(), 0);
        let (price, pull) =
            (Price::new(facts, &schedule), |times, each: &mut dyn FnMut(Piece)| meters.amounts(times, each));
        let (old_price, old_amounts) =
            self.legacy.as_mut().map(|legacy| legacy.follow(price, (&pull, meters.pieces()), account)).unzip();
        let price = price.inheriting(old_price.as_ref().and_then(Option::as_ref));
        wave.emit_misplaced(facts.misplaced().iter().flat_map(|piece| priced(piece, price, N::IS_EXACT)).flatten());
        let pricing = &mut Pricing {
            price,
            now: shown.value().ok().filter(|_| price.is_as_shown()),
            fallback: wave.params().price(),
            restated_ms: facts.is_edit_wave().then(|| facts.graph().restates_from(facts.reactor())).flatten(),
            emit: &mut |cost| wave.emit(cost),
        };
        if let Some(times) = pricing.restated_ms.and(old_amounts).and_then(|old| old.unrecorded()) {
            (pricing.emit)(Piece::unknown(times));
        }
        account.begin(price);
        match wave.is_passing_on() {
            true => meters.pieces().iter().for_each(|piece| account.take(piece, pricing)),
            false => account.take_together(meters.pieces(), pricing),
        }
        Piece::of_sum::<N>(&Piece::undated(arrival, 0), undated, |piece| account.take(&piece, pricing));
        let pull = |times, each: &mut dyn FnMut(Piece)| match old_amounts {
            Some(old) => old.complete(facts.graph(), &pull, times, each),
            None => pull(times, each),
        };
        account.settle(&pull, pricing);
        account.restate_barred(meters.pieces(), pricing);
        self.legacy.take_if(|legacy| legacy.is_spent());
    }
}
