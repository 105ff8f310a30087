//! What an input's value was at an earlier time.

use super::ports::reads::OverTime;
use crate::engine::metering::prices::{Price, Quote, Stamp, Version, When};
use crate::engine::plain::Facts;
use crate::past::seam::history as old;
use crate::past::seam::{OldPast, Tape};
use crate::{Data, Error, InputView, Result, Wave};
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;

/// A field for a reactor that needs a [`Timeline`](crate::Timeline) input as of some time, as a bill needs its price.
///
/// For a `last` or `sum_by_key` source, a stateless reactor without inputs, and stateless reactors over only those,
/// the value follows from the sources' readings up to that time. For any other signal it is that of the wave then, and
/// so for a reactor that asks for updates or a previous value.
/// Either way, it goes by the definitions that hold for that time.
#[derive(Default, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct History {
    /// All readers share the input's past. These two have only what an earlier release kept.
    pub(crate) tape: Tape,
    pub(crate) past: Option<Box<OldPast>>,
}

/// The times for which a wave may have changed an input's value.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Shift {
    /// By readings, which may be late.
    pub dated: Option<RangeInclusive<u64>>,
    /// Otherwise, and so from the wave's time on.
    pub is_from_now: bool,
}

impl Shift {
    pub(crate) fn widen(&mut self, from_ms: u64, to_ms: u64) {
        let (start_ms, end_ms) = self.dated.take().map_or((from_ms, to_ms), RangeInclusive::into_inner);
        self.dated = Some(start_ms.min(from_ms)..=end_ms.max(to_ms));
    }
}

fn as_price<T: Data, U>(input: &InputView<T, OverTime>, facts: Facts, ask: impl FnOnce(Price) -> U) -> U {
    let schedule = input.schedule(facts);
    match input.names.key() {
        Some(view) => ask(Price::new(facts, &schedule).of_key(&view, view.key.unwrap_or(0))),
        None => ask(Price::new(facts, &schedule)),
    }
}

impl History {
    /// Call it in every run, before any early return.
    #[inline(always)]
    pub fn follow<T: Data, P>(&mut self, input: &InputView<T, OverTime>, wave: &Wave<P>) -> Shift {
        let Some(facts) = input.facts() else { return old::follow(self, input, wave) };
        if wave.is_start() {
            return Shift::default();
        }
        let inherited = old::follow_inherited(self, facts);
        as_price(input, facts, |price| {
            let mut shift = Shift { dated: None, is_from_now: price.is_edited() };
            for times in price.inheriting(inherited.as_ref()).changed() {
                match times.start {
                    Stamp { time_ms, wave: 0 } => shift.widen(time_ms, times.end.time_ms),
                    _ => shift.is_from_now = true,
                }
            }
            shift
        })
    }

    /// How many changes of a signal with state are kept. What depends on them need be kept no longer.
    #[inline]
    pub fn room<P>(&self, wave: &Wave<P>) -> usize {
        old::room(self, wave).unwrap_or(wave.dated_room)
    }

    /// The value as of that time, or the error that it was. `None` if it is forgotten.
    pub fn at<T: Data>(&mut self, input: &InputView<T, OverTime>, at_ms: u64) -> Option<Result<T>> {
        self.at_wave(input, at_ms, at_ms)
    }

    /// The same for a wave's time, given what the clocks showed in it. Calendars go by that.
    pub fn at_wave<T: Data>(&mut self, input: &InputView<T, OverTime>, at_ms: u64, clock_ms: u64) -> Option<Result<T>> {
        let value = match input.facts() {
            Some(facts) => self.quote(input, facts, When::dated(at_ms).with_clock(clock_ms)).value,
            None => old::value(self, input, at_ms, clock_ms),
        };
        value.map(|value| T::from_value(&value))
    }

    /// The value as of the wave's time. It differs from the input's while a reading is dated ahead, and is an
    /// error if the value before that reading is forgotten.
    #[inline(always)]
    pub fn now<T: Data, P>(&mut self, input: &InputView<T, OverTime>, wave: &Wave<P>) -> Result<T> {
        let Some(facts) = input.facts() else { return old::now(self, input, wave) };
        if wave.is_start() || as_price(input, facts, |price| price.is_as_shown()) {
            return input.value();
        }
        let value = self.quote(input, facts, When::undated(wave.arrival())).value;
        T::from_value(&value.ok_or_else(|| Error::unknown(wave.clock_ms()))?)
    }

    /// The first later time at which something that the value depends on has changed.
    pub fn next_change<T: Data>(&mut self, input: &InputView<T, OverTime>, at_ms: u64) -> Option<u64> {
        let Some(facts) = input.facts() else { return old::next_change(self, at_ms) };
        self.quote(input, facts, When::dated(at_ms)).next.map(|next| next.time_ms)
    }

    fn quote<T: Data>(&mut self, input: &InputView<T, OverTime>, facts: Facts, when: When) -> Quote {
        let inherited = old::inherited(self, facts);
        as_price(input, facts, |price| price.inheriting(inherited.as_ref()).quote(when, Version::Present))
    }
}

impl<T: Data> InputView<'_, T, OverTime> {
    pub(crate) fn schedule(&self, facts: Facts) -> std::sync::Arc<crate::engine::metering::prices::Schedule> {
        let nth = facts.graph().read_over_time(facts.reactor()).position(|input| Some(input) == self.id());
        facts.prices().schedule(facts.graph(), facts.reactor(), nth.unwrap_or(0))
    }
}
