//! Tells the meters that still report from those that have gone silent. A meter is one key of one input.

use super::fresh::{FreshParams, Uptime};
use crate::series::stamp;
use crate::{Custom, Error, ExactSum, Number, PerInput, Reactor, Result, Table, Updates, View, Wave};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

const LISTED_MAX: usize = 100;

#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
struct Keys<N: Number> {
    uptime: Uptime,
    newest: PerInput<Table<u64, Newest<N>>>,
    #[serde(skip)]
    cache: Option<Sorted<N>>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Newest<N> {
    stamp: u64,
    value: N,
    /// The uptime at which it was taken, until it is stale.
    heard_ms: Option<u64>,
}

/// Meters are an input's place and a key.
#[derive(Default)]
struct Sorted<N: Number> {
    /// Each after its `heard_ms`.
    fresh: BTreeSet<(u64, (usize, u64))>,
    fresh_sum: N::Sum,
    stale: BTreeSet<(usize, u64)>,
}

impl<N: Number> Sorted<N> {
    fn insert(&mut self, meter: (usize, u64), newest: Newest<N>) {
        if let Some(heard_ms) = newest.heard_ms {
            self.fresh.insert((heard_ms, meter));
            self.fresh_sum.add(newest.value);
        } else {
            self.stale.insert(meter);
        }
    }

    fn remove(&mut self, meter: (usize, u64), newest: Newest<N>) {
        if let Some(heard_ms) = newest.heard_ms {
            self.fresh.remove(&(heard_ms, meter));
            self.fresh_sum.remove(newest.value);
        }
        self.stale.remove(&meter);
    }
}

impl<N: Number> Keys<N> {
    fn follow(&mut self, inputs: &View<Updates<N>>, wave: &mut Wave<FreshParams>) -> &Sorted<N> {
        let newest = self.newest.of(inputs, wave);
        let sorted = self.cache.get_or_insert_with(|| {
            let mut sorted = Sorted::default();
            for (input, keys) in newest.iter().enumerate() {
                keys.iter().for_each(|(key, newest)| sorted.insert((input, key), newest));
            }
            sorted
        });
        self.uptime.advance(wave, sorted.fresh.is_empty());
        for input in inputs.changed() {
            for change in input.changes() {
                let (keys, meter) = (&mut newest[input.index()], (input.index(), change.meter()));
                let (old, stamp) = (keys.get(change.meter()), stamp(change.at_ms, wave.time_ms()));
                let Some(value) = change.new.filter(|_| old.is_none_or(|old| old.stamp <= stamp)) else { continue };
                // A revision is no sign of life.
                let revised = old.filter(|_| change.old.is_some());
                let heard_ms = revised.map_or_else(|| self.uptime.at(change.at_ms, wave), |old| old.heard_ms);
                old.into_iter().for_each(|old| sorted.remove(meter, old));
                keys.insert(change.meter(), Newest { stamp, value, heard_ms });
                sorted.insert(meter, Newest { stamp, value, heard_ms });
            }
        }
        wave.cancel_wake();
        while let Some(&(heard_ms, meter @ (input, key))) = sorted.fresh.first()
            && !self.uptime.wake_while_fresh(heard_ms, wave)
        {
            let fresh = newest[input].get(key).expect("it was sorted");
            let stale = Newest { heard_ms: None, ..fresh };
            newest[input].insert(key, stale);
            sorted.remove(meter, fresh);
            sorted.insert(meter, stale);
        }
        sorted
    }
}

/// `fresh_sum`: of the newest reading of each meter, if that is under `ms` old. It has no value while none is.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct FreshSum<N: Number = i64>(Keys<N>);

impl<N: Number> Reactor for FreshSum<N> {
    type Inputs = Updates<N>;
    type Output = N;
    type Params = FreshParams;

    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave<FreshParams>) -> Result<N> {
        let sorted = self.0.follow(&inputs, wave);
        if sorted.fresh.is_empty() { Err(Error::missing()) } else { sorted.fresh_sum.get() }
    }
}

/// `fresh_keys`: how many meters `fresh_sum` counts.
#[derive(Default, Serialize, Deserialize)]
pub struct FreshKeys(Keys<f64>);

impl Reactor for FreshKeys {
    type Inputs = Updates<f64>;
    type Output = i64;
    type Params = FreshParams;

    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave<FreshParams>) -> Result<i64> {
        Ok(self.0.follow(&inputs, wave).fresh.len() as i64)
    }
}

/// `stale_keys`: the meters that have reported, and that `fresh_sum` leaves out.
#[derive(Default, Serialize, Deserialize)]
pub struct StaleKeys(Keys<f64>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stale {
    pub count: usize,
    /// The first hundred, each as its input's name and its key.
    pub meters: Vec<(String, u64)>,
}

impl Custom for Stale {
    const NAME: &str = "stale_keys";
}

impl Reactor for StaleKeys {
    type Inputs = Updates<f64>;
    type Output = Stale;
    type Params = FreshParams;

    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave<FreshParams>) -> Result<Stale> {
        let stale = &self.0.follow(&inputs, wave).stale;
        let meters = stale.iter().take(LISTED_MAX).map(|&(input, key)| (inputs.get(input).name().to_owned(), key));
        Ok(Stale { count: stale.len(), meters: meters.collect() })
    }
}
