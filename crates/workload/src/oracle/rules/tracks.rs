//! The amounts that a `register` or an `energy` makes of one meter's updates.

use super::dial::{Dial, Face};
use super::readings::{Entry, Meter};
use super::time::Moment;
use crate::oracle::number::Number;
use crate::oracle::revised::Revised;
use serde_json::Value as Json;
use std::cmp::Ordering;
use std::ops::Range;

const HOUR_MS: u64 = 3_600_000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Quantity {
    pub at: Moment,
    /// 0 if it lies at one time.
    pub length_ms: u64,
    pub value: Number,
    /// As an update, a rise is dated at its end.
    pub is_rise: bool,
}

impl Quantity {
    pub fn of(entry: &Entry) -> Option<Self> {
        let value = entry.number().unwrap_or(Number::NONE);
        entry.counts.then_some(Self { at: entry.at, length_ms: entry.length_ms, value, is_rise: false })
    }

    pub fn end_ms(&self) -> u64 {
        self.at.time_ms + self.length_ms
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Metering {
    method: Method,
    /// The reading which says that the meter has been taken out.
    no_meter: Option<Number>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Method {
    Dial(Face),
    Mean { interval_ms: u64 },
    Held { gap_ms: u64 },
}

impl Metering {
    pub fn is_dial(&self) -> bool {
        matches!(self.method, Method::Dial(_))
    }

    pub fn new(kind: &str, params: &Json, is_float: bool) -> Self {
        let method = match params["interval_ms"].as_u64() {
            _ if kind == "register" => Method::Dial(Face {
                rollover: Number::of_json(&params["rollover"]),
                is_net: params["net"] == true,
                is_float,
            }),
            Some(interval_ms) => Method::Mean { interval_ms },
            None => Method::Held { gap_ms: params["gap_ms"].as_u64().unwrap_or(HOUR_MS) },
        };
        Self { method, no_meter: Number::of_json(&params["no_meter"]) }
    }

    /// Whether it can go on from the other's judgements.
    pub fn is_like(&self, other: &Self) -> bool {
        self.face().map(|it| it.is_float) == other.face().map(|it| it.is_float)
    }

    /// Of several faces, a new one goes on from the last by this order.
    pub fn cmp_dials(&self, other: &Self) -> Ordering {
        let rank = |it: &Self| {
            let face = it.face().map(|it| (it.rollover.map(Number::as_f64), it.is_net, it.is_float));
            (face, it.no_meter.map(Number::as_f64))
        };
        rank(self).partial_cmp(&rank(other)).expect("params are numbers")
    }

    fn face(&self) -> Option<Face> {
        if let Method::Dial(face) = self.method { Some(face) } else { None }
    }

    pub fn retires(&self, value: Number) -> bool {
        self.no_meter.is_some_and(|code| (code - value).is_zero())
    }
}

/// A walk through all of a meter's updates, in order of time.
#[derive(Clone)]
pub struct Track {
    pub metering: Metering,
    pub amounts: Revised<Quantity>,
    /// What the last update has added.
    pub newest: Number,
    /// The time in which a dial rose by that, or 0.
    pub newest_ms: u64,
    pub is_retired: bool,
    walked: usize,
    dial: Dial,
    /// The last times of the dials that were taken out while in doubt, and the first of one whose start was given up.
    unconfirmed: Vec<Range<u64>>,
    held: Option<Quantity>,
    last_ms: u64,
}

/// How a track begins after the readings up to a time, which had expired when it was first needed.
#[derive(Clone)]
pub struct Handover {
    metering: Metering,
    until_ms: u64,
    dial: Dial,
    is_retired: bool,
}

impl Meter {
    pub fn track(&self, metering: &Metering) -> Option<&Track> {
        self.tracks.iter().find(|track| track.metering == *metering)
    }

    /// It starts from the first update again, unless the new ones all come last.
    pub fn walk(&mut self, metering: &Metering, is_afresh: bool) {
        let place = self.tracks.iter().position(|track| track.metering == *metering).unwrap_or(self.tracks.len());
        if is_afresh || self.tracks.get(place).is_none_or(|track| self.entries.untouched() < track.walked) {
            let mut track = self.start(metering);
            match self.tracks.get_mut(place) {
                Some(old) => {
                    old.amounts.truncate(0);
                    track.amounts = std::mem::take(&mut old.amounts);
                    *old = track;
                }
                None => self.tracks.push(track),
            }
        }
        let track = &mut self.tracks[place];
        samples(&self.entries.items()[track.walked..]).for_each(|sample| track.take(sample));
        track.walked = self.entries.items().len();
    }

    fn start(&self, metering: &Metering) -> Track {
        let handover = self.handovers.iter().find(|it| it.metering == *metering);
        Track {
            metering: *metering,
            amounts: Revised::default(),
            newest: Number::ZERO,
            newest_ms: 0,
            is_retired: handover.is_some_and(|it| it.is_retired),
            walked: handover.map_or(0, |it| self.count_before(it.until_ms + 1)),
            dial: handover.map_or_else(Dial::new, |it| it.dial.clone()),
            unconfirmed: Vec::new(),
            held: None,
            last_ms: handover.map_or(0, |it| it.until_ms),
        }
    }

    fn count_before(&self, time_ms: u64) -> usize {
        self.entries.items().partition_point(|it| it.at.time_ms < time_ms)
    }

    /// Has a dial's new track go on from what the `former` has made of the readings before this time.
    pub fn hand_over(&mut self, former: Option<&Metering>, metering: &Metering, kept_ms: u64, learns_pace: bool) {
        let expired = &self.entries.items()[..self.count_before(kept_ms)];
        let Some(((last, is_estimate), face)) = samples(expired).last().zip(metering.face()) else { return };
        let former = former.map(|former| {
            let mut track = self.start(former);
            samples(expired.get(track.walked..).unwrap_or_default()).for_each(|sample| track.take(sample));
            track
        });
        let (is_retired, is_first) = (metering.retires(last.value), former.is_none());
        let mut dial = match former {
            Some(former) if former.is_retired => Dial::removed(),
            _ if is_retired => Dial::removed(),
            former => {
                Dial::after(former.map(|it| it.dial), face, (last, is_estimate), |value| !metering.retires(value))
            }
        };
        if is_first && learns_pace {
            let kept = samples(&self.entries.items()[expired.len()..]).take(97).map(|(it, _)| it);
            dial.learn_pace(face, &Vec::from_iter(kept.filter(|it| !metering.retires(it.value))));
        }
        self.handovers.push(Handover { metering: *metering, until_ms: last.at.time_ms, dial, is_retired });
    }
}

/// Each with whether it is an estimate of a dial.
fn samples(entries: &[Entry]) -> impl Iterator<Item = (Quantity, bool)> {
    entries.iter().filter_map(|it| Some((Quantity::of(it)?, it.is_provisional))).filter(|(it, _)| !it.value.is_none())
}

impl Track {
    /// The times in which nobody knows how far its dial has risen.
    pub fn doubted(&self) -> impl Iterator<Item = Range<u64>> {
        self.unconfirmed.iter().cloned().chain(self.dial.doubted_from_ms().map(|from_ms| from_ms..u64::MAX))
    }

    fn take(&mut self, (sample, is_estimate): (Quantity, bool)) {
        (self.newest, self.newest_ms) = (Number::ZERO, 0);
        self.is_retired = self.metering.retires(sample.value);
        let last_ms = std::mem::replace(&mut self.last_ms, sample.at.time_ms);
        if let (Method::Held { gap_ms }, Some(held)) = (self.metering.method, self.held.take()) {
            self.add_energy(
                held,
                Moment::dated(held.at.date_ms),
                sample.at.date_ms.saturating_sub(held.at.date_ms).min(gap_ms),
            );
        }
        match self.metering.method {
            Method::Dial(_) if self.is_retired => {
                let from_ms = std::mem::replace(&mut self.dial, Dial::removed()).doubted_from_ms();
                self.unconfirmed.extend(from_ms.map(|from_ms| from_ms..sample.at.time_ms));
            }
            _ if self.is_retired => {}
            Method::Dial(face) => {
                (self.newest, self.newest_ms) = self.dial.read(face, (sample, is_estimate), &mut self.amounts);
                self.unconfirmed.extend(self.dial.given_up_ms.take().map(|from_ms| from_ms..last_ms));
            }
            _ if sample.length_ms > 0 => self.add_energy(sample, sample.at, sample.length_ms),
            Method::Mean { interval_ms } => self.add_energy(sample, sample.at, interval_ms),
            Method::Held { .. } => self.held = Some(sample),
        }
    }

    fn add_energy(&mut self, power: Quantity, at: Moment, ms: u64) {
        self.newest = (power.value.as_f64() * (ms as f64 / HOUR_MS as f64)).into();
        if !self.newest.is_zero() {
            let length_ms = if let Method::Mean { .. } = self.metering.method { power.length_ms } else { ms };
            self.amounts.push(Quantity { at, length_ms, value: self.newest, is_rise: false });
        }
    }
}
