//! Consumption from meters that report a running total.

use super::meters::{Meter, Meters, Rule};
use crate::{Error, ExactSum, Number, PerInput, Reactor, Result, SetAside, Updates, View, Wave};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A rise is doubtful if it is more than this many times the meter's largest so far.
const REACH_FACTOR: f64 = 100.0;
/// Before the first rise, it is doubtful if it is more than this, and more than half of the reading.
const FIRST_REACH: f64 = 10_000.0;
/// A fall by no more than this part of the reading is a dip, even beyond the meter's reach.
const DIP_SHARE: f64 = 0.1;

/// `register`: how far all meters have advanced since the first reading of each. A meter is one key of one input.
/// Its updates are its increments, each dated as the reading that made it.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Register<N: Number = i64>(Meters<N, Dial<N>>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RegisterParams {
    /// The reading at which a meter shows 0 again, such as 100000 for five digits.
    pub rollover: Option<i64>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(bound = "")]
struct Dial<N: Number> {
    /// The last reading that was believed.
    high: Option<N>,
    largest_rise: f64,
    /// A reading that waits for the next to go on from it, with its time.
    doubt: Option<(u64, N)>,
    /// After a change of meter: the old one's `high` and `largest_rise`, and the new one's first reading.
    former: Option<(N, f64, N)>,
    /// In waves of format 1, the newest date of any reading.
    newest_ms: Option<u64>,
}

impl<N: Number> Reactor for Register<N> {
    type Inputs = Updates<N>;
    type Output = N;
    type Params = RegisterParams;
    const VERSION: u32 = 1;
    const HAS_INCREMENTS: bool = true;

    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave<RegisterParams>) -> Result<N> {
        if wave.has_old_rules() { self.react_as_format_1(&inputs, wave) } else { self.0.react(&inputs, wave) }
    }

    fn check(params: &RegisterParams, _: usize) -> Result<()> {
        if params.rollover.is_some_and(|dial| dial < 2) {
            Err(Error::new("rollover must be at least 2"))
        } else {
            Ok(())
        }
    }

    fn set_aside(&self) -> Option<&SetAside> {
        Some(&self.0.aside)
    }

    fn upgrade(version: u32, state: &[u8]) -> Option<Result<Self>> {
        super::from_format_1(version, state, |(total, meters): (_, PerInput<BTreeMap<u64, _>>)| {
            let meter = |(key, (shows, newest_ms))| (key, Dial::of_format_1(shows, newest_ms));
            let meters = meters.map(|keys| keys.into_iter().map(meter).collect());
            Self(Meters { total, meters, aside: SetAside::default() })
        })
    }
}

fn reach<N: Number>(high: N, largest_rise: f64) -> f64 {
    if largest_rise > 0.0 { REACH_FACTOR * largest_rise } else { FIRST_REACH.max(high.to_float().abs() / 2.0) }
}

/// The difference of two readings, which need not fit a value.
#[derive(Clone, Copy)]
struct Rise<N> {
    from: N,
    to: N,
}

impl<N: Number> Rise<N> {
    fn to_float(self) -> f64 {
        self.to.minus(self.from).map_or_else(|| self.to.to_float() - self.from.to_float(), N::to_float)
    }

    /// As one increment, or as the fewest that fit.
    fn count(mut self, at_ms: u64, add: &mut dyn FnMut(u64, N)) {
        loop {
            if let Some(rest) = self.to.minus(self.from) {
                return add(at_ms, rest);
            }
            let (part, mut reached) = (if self.to > self.from { N::GREATEST } else { N::LEAST }, N::Sum::default());
            add(at_ms, part);
            reached.add(self.from);
            reached.add(part);
            self.from = reached.get().expect("it lies between two readings");
        }
    }
}

/// How far the dial turns from one reading to another, through 0 if it has a rollover.
fn turn<N: Number>(from: N, to: N, rollover: Option<i64>) -> Option<Rise<N>> {
    if to >= from {
        return Some(Rise { from, to });
    }
    Some(Rise { from: N::from_int(-rollover?), to: to.minus(from)? })
}

impl<N: Number> Rule<N> for Dial<N> {
    type Params = RegisterParams;
    type Increment = N;

    fn step(&mut self, params: &RegisterParams, at_ms: u64, shows: N, add: &mut dyn FnMut(u64, N)) {
        let (zero, dial) = (N::default(), params.rollover.map_or(f64::INFINITY, |dial| dial as f64));
        let is_on_dial = params.rollover.is_none_or(|dial| (zero..N::from_int(dial)).contains(&shows));
        // A code for "no value" comes again unchanged, so a repeat confirms nothing.
        if !is_on_dial || self.doubt.is_some_and(|(_, doubted)| doubted == shows) {
            return;
        }
        let high = *self.high.get_or_insert(shows);
        let (doubt, reach) = (self.doubt.take(), reach(high, self.largest_rise));
        let within = |from: N, to, limit: f64| turn(from, to, params.rollover).filter(|turn| turn.to_float() <= limit);
        let rise_to = |to| within(high, to, reach.min(dial / 2.0));
        if let Some(rise) = rise_to(shows).filter(|_| shows >= high || shows != zero) {
            return self.advance(at_ms, shows, rise, add);
        }
        let dip_max = match (shows < high, high.to_float().abs()) {
            (true, size) => reach.max(size * DIP_SHARE).min((size / 2.0).next_down()),
            (false, _) => reach.min(dial * DIP_SHARE),
        };
        if within(shows, high, dip_max).is_some() {
            return;
        }
        if let Some((old_high, largest_rise, start)) = self.former
            && shows > high
            && (Rise { from: old_high, to: shows }).to_float().abs() <= self::reach(old_high, largest_rise)
        {
            // The old meter is back, so it was a long dip, and what that added is taken back.
            *self = Self { high: Some(old_high), largest_rise, ..Self::default() };
            Rise { from: high, to: start }.count(at_ms, add);
            return self.step(params, at_ms, shows, add);
        }
        let confirmed = doubt.filter(|&(_, doubted)| doubted < shows).and_then(|(doubted_ms, doubted)| {
            let (jump, rise) = (Rise { from: high, to: doubted }, Rise { from: doubted, to: shows });
            let goes_on = if doubted > high { rise.to_float() <= REACH_FACTOR * jump.to_float() } else { shows < high };
            goes_on.then_some((doubted_ms, doubted, (doubted > high).then_some(jump), rise))
        });
        let Some((doubted_ms, doubted, jump, rise)) = confirmed else { return self.doubt = Some((at_ms, shows)) };
        match jump.or_else(|| rise_to(doubted)) {
            Some(jump) => jump.count(doubted_ms, add),
            None => self.former = Some((high, self.largest_rise, doubted)),
        }
        self.advance(at_ms, shows, rise, add);
    }

    fn open_ms(&self) -> Option<u64> {
        self.doubt.map(|(at_ms, _)| at_ms)
    }
}

impl<N: Number> Dial<N> {
    fn advance(&mut self, at_ms: u64, shows: N, rise: Rise<N>, add: &mut dyn FnMut(u64, N)) {
        (self.high, self.largest_rise) = (Some(shows), self.largest_rise.max(rise.to_float()));
        self.former.take_if(|&mut (old_high, ..)| shows >= old_high);
        rise.count(at_ms, add);
    }

    fn of_format_1(shows: N, newest_ms: Option<u64>) -> Meter<N, Self> {
        Meter::at(Self { high: Some(shows), newest_ms, ..Self::default() })
    }
}

impl<N: Number> Register<N> {
    /// The rule by which the waves of format 1 got their values. It took only ints.
    fn react_as_format_1(&mut self, inputs: &View<Updates<N>>, wave: &Wave<RegisterParams>) -> Result<N> {
        let (meters, rollover) = (self.0.meters.of(inputs, wave), wave.params().rollover.map(i128::from));
        let int = |number: N| number.into_value().map_or(0, |value| i128::from(crate::live::as_int(&value)));
        for input in inputs.changed() {
            for reading in
                input.readings().filter(|new| rollover.is_none_or(|dial| (0..dial).contains(&int(new.value))))
            {
                let (shows, at_ms) = (reading.value, reading.trusted_at_ms(wave.time_ms()));
                let meter = meters[input.index()].entry(reading.key).or_insert_with(|| Dial::of_format_1(shows, at_ms));
                let (high, newest_ms) = (meter.state().high.unwrap_or(shows), meter.state().newest_ms);
                let rise = int(shows) - int(high);
                let step = match rollover {
                    Some(dial) => Some(rise.rem_euclid(dial)).filter(|&step| step <= dial / 2),
                    None => Some(rise).filter(|&rise| rise >= 0),
                };
                let step = match (at_ms.zip(newest_ms).map(|(this_ms, newest_ms)| this_ms > newest_ms), step) {
                    (Some(false), _) | (None, None) => continue,
                    (_, Some(step)) => step,
                    (Some(true), None) => rise.max(0),
                };
                *meter = Dial::of_format_1(shows, at_ms.or(newest_ms));
                self.0.total.add_sum(&N::sum_of_tally(|| step).unwrap_or_default());
            }
        }
        inputs.check()?;
        self.0.total.get()
    }
}
