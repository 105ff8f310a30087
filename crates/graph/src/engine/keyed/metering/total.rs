//! `total`, `register` and `energy`, by key.

use super::doubts::{DoubtSums, doubts_of};
use super::grain::{as_int, sum_of};
use super::{Grain, KeyedIntake, Teller};
use crate::engine::keyed::{Amounts, KeyMap, KeyedWave, Offer, Operator, Output, PartView, Reach, SlotPlan, Slotted};
use crate::types::piece::Piece;
use crate::{Aside, Cause, Data, Error, ExactSum, Graph, Number, SetAside, SignalId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::marker::PhantomData;

/// Of the readings that one part has left out.
const LISTED_MAX: usize = 100;

pub(crate) struct KeyedTotal<N> {
    leaves_out_forgotten: bool,
    setup: Option<(KeyedIntake, Grain)>,
    number: PhantomData<fn(N)>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) struct Totals<N: Number> {
    sums: KeyMap<N::Sum>,
    /// For each key that it could not count all amounts of, the doubts that it has told.
    unknown: BTreeMap<u64, Vec<Piece>>,
    /// Those of its inputs.
    doubts: DoubtSums,
    aside: SetAside,
}

impl<N> KeyedTotal<N> {
    pub fn new(leaves_out_forgotten: bool) -> Self {
        Self { leaves_out_forgotten, setup: None, number: PhantomData }
    }
}

impl<N: Number> Slotted for KeyedTotal<N> {
    /// The sum.
    type Words = [i64; 1];

    fn pack(totals: &Totals<N>, key: u64) -> Option<Self::Words> {
        (!totals.unknown.contains_key(&key) && !totals.doubts.has(key)).then_some(())?;
        Some([totals.sums.get(key).map_or(Some(0), as_int::<N>)?])
    }

    fn prefetch_key(totals: &Totals<N>, key: u64) {
        totals.sums.prefetch([key].into_iter());
    }

    fn expect(totals: &mut Totals<N>, count: usize) {
        totals.sums.rows_mut().expect(count);
    }

    fn unpack(totals: &mut Totals<N>, key: u64, [sum]: Self::Words) {
        totals.sums.insert(key, sum_of::<N>(sum));
    }

    fn run_slots(&mut self, offer: Offer<Self>) {
        let (intake, grain) = self.setup.as_ref().expect("the wave has begun");
        let mut summing = grain.summing(offer.wave());
        offer.each(intake, |fed, key, [sum], out| {
            if grain.is_each || !grain.is_wanted {
                *sum = fed.added_to(*sum)?;
                grain.is_each.then(|| out.pass_on());
            } else {
                let sums = summing.of_ints(key, fed)?;
                *sum = sums.added_to(*sum)?;
                out.push_sums(sums);
            }
            out.set(*sum);
            Some(())
        });
    }
}

impl<N: Number> Operator for KeyedTotal<N> {
    type State = Totals<N>;

    fn begin(&mut self, wave: KeyedWave) -> Reach {
        let (intake, _) =
            self.setup.get_or_insert_with(|| (KeyedIntake::of(wave), Grain::of(wave, wave.facts.reactor())));
        if intake.has_plain_amounts(wave) || intake.has_plain_values(wave, true) { Reach::All } else { Reach::None }
    }

    fn slot_plan(&self, _: &Graph, _: SignalId) -> Option<SlotPlan> {
        N::IS_EXACT.then(SlotPlan::of::<Self>)
    }

    fn run(&mut self, Totals { sums, unknown, doubts, aside }: &mut Totals<N>, part: PartView, out: &mut Output) {
        let (intake, grain) = self.setup.as_ref().expect("the wave has begun");
        let (wave, shown, name) = (part.wave, out.shown, part.wave.graph().name(intake.id));
        let mut left_out = BTreeMap::new();
        for change in intake.left_out(part) {
            if let (Some(at_ms), Some(value)) = (change.at_ms, change.new.clone().or(change.old.clone())) {
                let wave = wave.facts.arrival().wave;
                aside.push(Aside { wave, key: change.key, at_ms, value, cause: Cause::Forgotten }, LISTED_MAX);
                left_out.insert(change.key, Piece::point(at_ms, 1));
            }
        }
        for last in intake.unconfirmed(part) {
            let (wave, key, at_ms) = (wave.facts.arrival().wave, last.key, last.at_ms());
            aside.push_once(Aside { wave, key, at_ms, value: last.value, cause: Cause::Doubted }, LISTED_MAX);
        }
        let has_errors = intake.has_plain_values(wave, true);
        let more = Vec::from_iter(shown.keys_if(has_errors).chain(left_out.keys().copied()));
        let mut untold = Amounts::default();
        intake.each_key(part, intake.declined(part), shown, more, |mut news| {
            let (key, sum) = (news.key, sums.entry(news.key));
            part.evict::<Self>(key).into_iter().for_each(|[int]| *sum = sum_of::<N>(int));
            grain.with_bounds(wave, key, |bounds| {
                untold.clear();
                let mut teller = Teller::<N>::new(key, bounds, if grain.is_wanted { out.amounts } else { &mut untold });
                intake.relay(part, &mut news, (&mut teller, &mut out.deferring), |it| doubts.add(key, &it.doubts));
                for doubt in doubts_of(&news.lost, wave).chain(left_out.remove(&key)) {
                    teller.doubt(&doubt);
                    unknown.entry(key).or_default().push(doubt);
                }
                if self.leaves_out_forgotten {
                    unknown.remove(&key).into_iter().flatten().for_each(|doubt| teller.doubt(&doubt.undone()));
                }
                sum.add_sum(&teller.finish());
            });
            let known = unknown.get(&key).map_or(Ok(()), |doubts| Err(Error::left_out(doubts[0].from_ms)));
            let total = known.and_then(|()| intake.check(part, key));
            let total = total.and_then(|()| if doubts.has(key) { Err(Error::in_doubt()) } else { sum.get() });
            out.set(key, total.and_then(Data::into_value).unwrap_or_else(|error| error.into_value(name)));
        });
    }

    fn set_aside(state: &Totals<N>) -> Option<&SetAside> {
        Some(&state.aside)
    }
}
