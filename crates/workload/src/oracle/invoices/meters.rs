//! When the meter of an `invoice` was in service, and for which periods it has reported.

use crate::oracle::keyed::Scene;
use crate::oracle::number::Number;
use crate::oracle::rules::calendar::QUARTER_MS;
use crate::oracle::rules::definition::{Definition, Listing};
use crate::oracle::rules::readings::{Entry, Meter};
use crate::oracle::rules::time::{Moment, NEVER};
use crate::oracle::rules::tracks::Metering;
use std::collections::BTreeSet;
use std::ops::Range;
use wavefront_graph::{RuleSet, SignalId};

const MINUTE_MS: u64 = 60_000;

/// One source, as one key of an invoice sees it.
pub struct Supply<'a> {
    /// Those that have readings, each with these in order of time.
    meters: Vec<(&'a Meter, Vec<&'a Entry>)>,
    /// The totals behind the invoice that read the source.
    readers: Vec<(&'a Definition, &'a Listing)>,
    no_meter: Option<f64>,
    /// Another one, for the readings up to a time.
    former: Option<(Option<f64>, u64)>,
    scene: Scene<'a>,
    invoice: &'a Definition,
    source: Option<SignalId>,
}

impl<'a> Supply<'a> {
    pub fn of(scene: Scene<'a>, invoice: &'a Definition, source: Option<SignalId>, key: u64) -> Self {
        let all = source.into_iter().flat_map(|source| &scene.facts.written[source.index()].meters);
        let own = all.filter(|&(&own, _)| own == key || source.and_then(|it| scene.graph.per(it)).is_none());
        let counted = |meter: &'a Meter| meter.entries.items().iter().filter(|it| it.counts && it.value.is_some());
        let meters = own.map(|(_, meter)| (meter, Vec::from_iter(counted(meter)))).filter(|it| !it.1.is_empty());
        let (mut readers, mut seen, mut unvisited) = (Vec::new(), BTreeSet::new(), vec![invoice]);
        while let Some(reader) = unvisited.pop() {
            for listing in reader.listings.iter().filter(|it| it.weights.all().any(|weights| !weights.is_empty())) {
                readers.extend((Some(listing.input) == source).then_some((reader, listing)));
                unvisited.extend(seen.insert(listing.input).then(|| &scene.facts.definitions[listing.input.index()]));
            }
        }
        let no_meter = invoice.form.newest().params["no_meter"].as_f64();
        Self { meters: meters.collect(), readers, no_meter, former: None, scene, invoice, source }
    }

    pub fn readings(self) -> impl Iterator<Item = &'a Entry> {
        self.meters.into_iter().flat_map(|(_, readings)| readings)
    }

    pub fn with_former(self, no_meter: Option<f64>, last_ms: u64) -> Self {
        Self { former: Some((no_meter, last_ms)), ..self }
    }

    /// If the readings before this time have expired. A point does not tell whether an interval came before it.
    pub fn unknown_until_ms(&self, kept_ms: u64) -> Option<u64> {
        let until_ms = |(_, readings): &(_, Vec<&Entry>)| {
            let (old, kept) = readings.split_at(readings.partition_point(|it| it.at.time_ms < kept_ms));
            let ends_in_a_point = old.last()?.length_ms == 0;
            Some(kept.iter().find(|it| ends_in_a_point && it.length_ms > 0).map_or(kept_ms, |it| it.at.time_ms))
        };
        self.meters.iter().filter_map(until_ms).max()
    }

    /// All ways in which it is read at some of these times.
    fn meterings(&self, times: Range<u64>) -> impl Iterator<Item = &Metering> {
        self.readers.iter().flat_map(move |(reader, listing)| {
            wired(reader, listing, times.clone()).filter_map(|it| reader.form.at(Moment::dated(it.start)).metering())
        })
    }

    /// Whether the reader has amounts of the source, metered in this way, at some of these times.
    fn needs(&self, reader: &Definition, metering: &Metering, times: Range<u64>) -> bool {
        reader.listings.iter().any(|listing| {
            wired(reader, listing, times.clone()).any(|times| match Some(listing.input) == self.source {
                true => reader.form.at(Moment::dated(times.start)).metering() == Some(metering),
                false => self.needs(&self.scene.facts.definitions[listing.input.index()], metering, times),
            })
        })
    }

    fn retires(&self, entry: &Entry) -> bool {
        let (value, ms) = (entry.number().unwrap_or(Number::NONE), entry.at.time_ms);
        let no_meter = self.former.filter(|&(_, last_ms)| ms <= last_ms).map_or(self.no_meter, |(former, _)| former);
        Some(value.as_f64()) == no_meter || self.meterings(ms..ms + 1).any(|metering| metering.retires(value))
    }

    pub fn served(&self) -> Range<u64> {
        let firsts = self.meters.iter().filter_map(|(_, readings)| readings.iter().find(|it| !self.retires(it)));
        let end_ms = |(_, readings): &(_, Vec<&Entry>)| {
            let removal = readings.iter().rev().take_while(|it| self.retires(it)).last();
            removal.map_or(NEVER, |it| it.at.time_ms - it.at.time_ms % QUARTER_MS)
        };
        let since_ms = firsts.map(|it| it.at.time_ms.next_multiple_of(QUARTER_MS)).min();
        since_ms.unwrap_or(NEVER)..self.meters.iter().map(end_ms).max().unwrap_or(0)
    }

    /// How much of the period is missing, and how much is estimated.
    pub fn shortfall(&self, period: &Range<u64>) -> [u64; 2] {
        let within = |times: Range<u64>| times.end.min(period.end).saturating_sub(times.start.max(period.start));
        let (mut missing_ms, mut estimated_ms) = (0, 0);
        for (_, readings) in &self.meters {
            // The end of the intervals so far, and the parts of the hole after them in which the meter was in service.
            let (mut covered_ms, mut hole) = (None::<u64>, Vec::<Range<u64>>::new());
            let mut estimated_until_ms = 0;
            for (place, reading) in readings.iter().enumerate() {
                let (start_ms, next_ms) = (reading.at.time_ms, readings.get(place + 1).map(|it| it.at.time_ms));
                if reading.length_ms > 0 {
                    missing_ms += hole.drain(..).filter(|it| it.end - it.start > MINUTE_MS).map(within).sum::<u64>();
                    covered_ms = covered_ms.max(Some(reading.end_ms()));
                }
                if let Some((covered_ms, next_ms)) = covered_ms.zip(next_ms).filter(|_| !self.retires(reading)) {
                    let from_ms = covered_ms.max(start_ms);
                    let from_ms = hole.pop_if(|last| last.end == from_ms).map_or(from_ms, |last| last.start);
                    hole.extend((from_ms < next_ms).then_some(from_ms..next_ms));
                }
                let own_ms = if reading.length_ms > 0 { reading.end_ms() } else { next_ms.unwrap_or(start_ms) };
                let leads_to_estimate =
                    readings.get(place + 1).is_some_and(|it| it.is_provisional) && !reading.is_removal;
                let end_ms = match reading.is_estimate() {
                    false => next_ms.filter(|_| leads_to_estimate).unwrap_or(start_ms),
                    true if reading.is_provisional => own_ms.max(next_ms.unwrap_or(0)),
                    true if self.scene.graph.rule_set() >= RuleSet::Seven => own_ms,
                    true => own_ms.min(next_ms.unwrap_or(NEVER)),
                };
                estimated_ms += within(start_ms.max(estimated_until_ms)..end_ms);
                estimated_until_ms = estimated_until_ms.max(end_ms);
            }
        }
        [if self.meterings(period.clone()).any(Metering::is_dial) { 0 } else { missing_ms }, estimated_ms]
    }

    /// From its first reading to the end of its last.
    pub fn hull(&self) -> Range<u64> {
        let all = || self.meters.iter().flat_map(|(_, readings)| readings);
        all().map(|it| it.at.time_ms).min().unwrap_or(0)..all().map(|it| it.end_ms()).max().unwrap_or(0)
    }

    pub fn is_complete(&self, period: &Range<u64>) -> bool {
        let has_reported = |readings: &[&Entry]| {
            self.retires(readings[readings.len() - 1])
                || readings.iter().any(|it| it.at.time_ms + it.length_ms >= period.end)
        };
        let is_doubted = |meter: &Meter| {
            let mut all = meter.tracks.iter().flat_map(|track| track.doubted().map(|times| (track.metering, times)));
            all.any(|(own, it)| {
                let times = it.start.max(period.start)..it.end.min(period.end);
                match self.scene.graph.rule_set() >= RuleSet::Six {
                    true => self.needs(self.invoice, &own, times),
                    false => self.meterings(times).any(|it| *it == own),
                }
            })
        };
        !self.meters.is_empty()
            && self.meters.iter().all(|(meter, readings)| has_reported(readings) && !is_doubted(meter))
    }
}

/// The stretches of these times in which the reader has this input, and keeps its params.
fn wired(reader: &Definition, listing: &Listing, times: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let from = move |ms: u64| Some(ms..listing.weights.next_step(ms).min(reader.form.next_step(ms)).min(times.end));
    let stretches = std::iter::successors(from(times.start), move |it| from(it.end)).take_while(|it| !it.is_empty());
    stretches.filter(|it| !listing.weights.at(Moment::dated(it.start)).is_empty())
}
