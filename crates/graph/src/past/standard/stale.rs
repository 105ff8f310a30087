//! Tells the meters that still report from those that have gone silent. A meter is one key of one input.

use super::fresh::Uptime;
use crate::past::series::stamp;
use crate::past::upgrade::meters::Testimony;
use crate::standard::{FreshParams, Stale};
use crate::types::change::REPORT;
use crate::{Change, Error, ExactSum, Number, PerInput, Reactor, Result, RuleSet, Table, Updates, View, Wave};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

const LISTED_MAX: usize = 100;

#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
struct OldMeterKeys<N: Number> {
    uptime: Uptime,
    inputs: PerInput<HeardMeters<N>>,
    #[serde(skip)]
    cache: Option<Sorted<N>>,
}

/// The meters of one input, by [`Change::meter`](crate::Change::meter).
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(bound = "")]
struct HeardMeters<N: Number> {
    newest: Table<u64, OldNewest<N>>,
    /// Of those whose key is another number.
    keys: Table<u64, u64>,
    /// Those whose newest update does not fit a value.
    too_wide: BTreeSet<u64>,
}

impl<N: Number> HeardMeters<N> {
    fn meter(&self, input: usize, id: u64) -> StaleMeter {
        (input, self.keys.get(id).unwrap_or(id), id)
    }
}

/// An input's place, a key, and the meter's number in the input.
type StaleMeter = (usize, u64, u64);

#[derive(Clone, Copy, Serialize, Deserialize)]
struct OldNewest<N> {
    stamp: u64,
    value: N,
    /// The uptime of the meter's last sign of life. Rule set two forgets it once it is stale.
    heard_ms: Option<u64>,
}

struct Sorted<N: Number> {
    /// Each after its `heard_ms`.
    fresh: BTreeSet<(u64, StaleMeter)>,
    fresh_sum: N::Sum,
    stale: BTreeSet<StaleMeter>,
    too_wide: BTreeSet<StaleMeter>,
}

impl<N: Number> Sorted<N> {
    /// Sets are built at once, which takes a fraction of the time that inserting each meter would.
    fn of(inputs: &[HeardMeters<N>], may_be_fresh: impl Fn(u64) -> bool) -> Self {
        let (mut fresh, mut fresh_sum, mut stale) = (Vec::new(), N::Sum::default(), Vec::new());
        for (input, heard) in inputs.iter().enumerate() {
            for (id, newest) in heard.newest.iter() {
                if let Some(heard_ms) = newest.heard_ms.filter(|&heard_ms| may_be_fresh(heard_ms)) {
                    fresh.push((heard_ms, heard.meter(input, id)));
                    fresh_sum.add(newest.value);
                } else {
                    stale.push(heard.meter(input, id));
                }
            }
        }
        let too_wide = (0..).zip(inputs).flat_map(|(input, it)| it.too_wide.iter().map(move |&id| it.meter(input, id)));
        Self {
            fresh: BTreeSet::from_iter(fresh),
            fresh_sum,
            stale: BTreeSet::from_iter(stale),
            too_wide: too_wide.collect(),
        }
    }

    fn insert(&mut self, meter: StaleMeter, newest: OldNewest<N>) {
        if let Some(heard_ms) = newest.heard_ms {
            self.fresh.insert((heard_ms, meter));
            self.fresh_sum.add(newest.value);
        } else {
            self.stale.insert(meter);
        }
    }

    fn remove(&mut self, meter: StaleMeter, newest: OldNewest<N>) {
        if newest.heard_ms.is_some_and(|heard_ms| self.fresh.remove(&(heard_ms, meter))) {
            self.fresh_sum.remove(newest.value);
        }
        self.stale.remove(&meter);
    }
}

impl<N: Number> OldMeterKeys<N> {
    fn follow(&mut self, inputs: &View<Updates<N>>, wave: &mut Wave<FreshParams>) -> &Sorted<N> {
        let joined = self.inputs.joined(inputs, wave);
        let all = self.inputs.of(inputs, wave);
        let sorted =
            self.cache.get_or_insert_with(|| Sorted::of(all, |heard_ms| self.uptime.may_be_fresh(heard_ms, wave)));
        self.uptime.advance(wave, sorted.fresh.last().map(|&(heard_ms, _)| heard_ms));
        for input in joined {
            for recent in input.recent().chunk_by(|one, next| one.key == next.key) {
                let Some(&Change { key, at_ms, new: Some(value), final_ms, .. }) = recent.last() else { continue };
                let heard_ms = self.uptime.at(at_ms.or(Some(final_ms)), wave);
                let newest = OldNewest { stamp: stamp(at_ms, final_ms), value, heard_ms };
                all[input.index()].newest.insert(key, newest);
                sorted.insert((input.index(), key, key), newest);
            }
        }
        for input in inputs.changed() {
            for change in input.news() {
                let (heard, id) = (&mut all[input.index()], change.meter());
                let (old, stamp) = (heard.newest.get(id), stamp(change.at_ms, wave.time_ms()));
                // An update that is taken back leaves 0.
                let is_withdrawn = wave.rule_set() > RuleSet::Two
                    && old.is_some_and(|old| old.stamp == stamp && Some(old.value) == change.old);
                let is_too_wide = change.origin == REPORT && change.new.is_none();
                let Some(value) = change.new.or((is_withdrawn || is_too_wide).then(N::default)) else { continue };
                // A revision is no sign of life.
                let revised = old.filter(|_| change.old.is_some());
                let heard_ms = revised.map_or_else(|| self.uptime.at(change.at_ms, wave), |old| old.heard_ms);
                let newer = old.filter(|old| old.stamp > stamp && change.origin != REPORT);
                let mut new = newer.unwrap_or(OldNewest { stamp, value, heard_ms });
                old.into_iter().for_each(|old| sorted.remove(heard.meter(input.index(), id), old));
                if wave.rule_set() > RuleSet::Two {
                    // The reading with the latest date need not be the one that was taken last.
                    new.heard_ms = heard_ms.max(old.and_then(|old| old.heard_ms));
                    if heard.meter(input.index(), id).1 != change.key {
                        heard.keys.insert(id, change.key);
                    }
                }
                heard.newest.insert(id, new);
                let meter = heard.meter(input.index(), id);
                sorted.insert(meter, new);
                if is_too_wide {
                    heard.too_wide.insert(id);
                    sorted.too_wide.insert(meter);
                } else if heard.too_wide.remove(&id) {
                    sorted.too_wide.remove(&meter);
                }
            }
        }
        while let Some(&(heard_ms, meter @ (input, _, id))) = sorted.fresh.first()
            && !self.uptime.wake_while_fresh(heard_ms, wave)
        {
            let fresh = all[input].newest.get(id).expect("it was sorted");
            let stale = OldNewest { heard_ms: None, ..fresh };
            if wave.rule_set() == RuleSet::Two {
                all[input].newest.insert(id, stale);
            }
            sorted.remove(meter, fresh);
            sorted.insert(meter, stale);
        }
        sorted
    }

    fn upgrade<R>(version: u32, state: &[u8], kind: fn(Self) -> R) -> Option<Result<R>> {
        super::saved_as(0, version, state, |(uptime, newest): (_, PerInput<_>)| {
            let inputs = newest.map(|newest| HeardMeters { newest, ..HeardMeters::default() });
            kind(Self { uptime: Uptime::of_format_2(uptime), inputs, cache: None })
        })
    }
}

/// `fresh_sum`: of the newest reading of each meter, if that is under `ms` old. It has no value while none is.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct OldFreshSum<N: Number = i64>(OldMeterKeys<N>);

impl<N: Number> Reactor for OldFreshSum<N> {
    type Inputs = Updates<N>;
    type Output = N;
    type Params = FreshParams;
    const VERSION: u32 = 1;

    fn upgrade(version: u32, state: &[u8]) -> Option<Result<Self>> {
        OldMeterKeys::upgrade(version, state, Self)
    }

    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave<FreshParams>) -> Result<N> {
        let sorted = self.0.follow(&inputs, wave);
        if !sorted.too_wide.is_subset(&sorted.stale) {
            return Err(Error::overflow());
        }
        if sorted.fresh.is_empty() { Err(Error::missing()) } else { sorted.fresh_sum.get() }
    }
}

/// `fresh_keys`: how many meters `fresh_sum` counts.
#[derive(Default, Serialize, Deserialize)]
pub struct OldFreshKeys(OldMeterKeys<f64>);

impl Reactor for OldFreshKeys {
    type Inputs = Updates<f64>;
    type Output = i64;
    type Params = FreshParams;
    const VERSION: u32 = 1;

    fn upgrade(version: u32, state: &[u8]) -> Option<Result<Self>> {
        OldMeterKeys::upgrade(version, state, Self)
    }

    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave<FreshParams>) -> Result<i64> {
        Ok(self.0.follow(&inputs, wave).fresh.len() as i64)
    }
}

/// `stale_keys`: the meters that have reported, and that `fresh_sum` leaves out.
#[derive(Default, Serialize, Deserialize)]
pub struct OldStaleKeys(OldMeterKeys<f64>);

impl Reactor for OldStaleKeys {
    type Inputs = Updates<f64>;
    type Output = Stale;
    type Params = FreshParams;
    const VERSION: u32 = 1;

    fn upgrade(version: u32, state: &[u8]) -> Option<Result<Self>> {
        OldMeterKeys::upgrade(version, state, Self)
    }

    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave<FreshParams>) -> Result<Stale> {
        let stale = &self.0.follow(&inputs, wave).stale;
        let meters = stale.iter().take(LISTED_MAX).map(|&(input, key, _)| (inputs.get(input).name().to_owned(), key));
        Ok(Stale { count: stale.len(), meters: meters.collect() })
    }
}

impl<N: Number> OldFreshSum<N> {
    /// The other two save the same as that of floats.
    pub(crate) fn testify(self) -> Testimony {
        let reports = self.0.inputs.first_states().into_iter().flat_map(|(name, heard)| {
            let report = move |(id, it): (u64, OldNewest<N>)| {
                Some(((name, heard.meter(0, id).1), (it.stamp, it.value.into_value().ok()?)))
            };
            heard.newest.iter().filter_map(report)
        });
        Testimony { reports: reports.collect(), ..Testimony::default() }
    }
}
