//! What one reactor [hands over](crate::model::graph::handovers) of a meter, so that another goes on as it would have.

use super::meter::{MeterMarks, MeterVisit, OldMeter, SamplePlace};
use super::sample::{OldSample, SampleOrigin, Tunings};
use super::{OldMetered, OldMeters, OldRule};
use crate::past::engine::ANY_KEY;
use crate::types::hashes::name_hash;
use crate::{Number, Updates, View};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// So many samples before the last that was believed go with it, so that both reactors follow their corrections.
const EARLIER_SAMPLES: usize = 16;

/// A meter's last samples, and the state before them. Values are `N`s, the state is an `R`, and params are `T`s.
#[derive(Serialize, Deserialize)]
pub(in crate::past::standard) struct MeterPast<N, R, T> {
    /// The hash of its input's name, and its number.
    meter: (u64, u64),
    /// How many places at the end of the heir's list it is for.
    places: u32,
    has_left: bool,
    after_vacancy: Option<R>,
    base: R,
    base_stamp: u64,
    has_had_dates: bool,
    via: u64,
    lag: Option<(u64, u64)>,
    samples: Vec<(u64, SampleOrigin, T, N)>,
    /// The params of all dates until it left, each with the date at which they ended.
    spans: Vec<(u64, T)>,
}

pub(in crate::past::standard) type PastOf<N, R> = MeterPast<N, R, <R as OldRule<N>>::Tuning>;

impl<N, R, T> MeterPast<N, R, T> {
    pub fn map<M, Q>(self, value: impl Fn(N) -> M, state: impl Fn(R) -> Q) -> MeterPast<M, Q, T> {
        let Self { meter, places, has_left, after_vacancy, base, base_stamp, has_had_dates, via, lag, samples, spans } =
            self;
        let samples = samples.into_iter().map(|(stamp, origin, tuning, it)| (stamp, origin, tuning, value(it)));
        MeterPast {
            meter,
            places,
            has_left,
            after_vacancy: after_vacancy.map(&state),
            base: state(base),
            base_stamp,
            has_had_dates,
            via,
            lag,
            samples: samples.collect(),
            spans,
        }
    }

    fn last_stamp(&self) -> u64 {
        self.samples.last().map_or(self.base_stamp, |sample| sample.0)
    }
}

pub(in crate::past::standard) fn read_pasts<P: DeserializeOwned>(mut bytes: &[u8]) -> impl Iterator<Item = P> {
    std::iter::from_fn(move || {
        let past;
        (past, bytes) = postcard::take_from_bytes(bytes).ok()?;
        Some(past)
    })
}

pub(in crate::past::standard) fn write_pasts(pasts: impl IntoIterator<Item = impl Serialize>) -> Vec<u8> {
    let mut bytes = Vec::new();
    pasts.into_iter().for_each(|past| crate::append(&mut bytes, &past).expect("numbers encode"));
    bytes
}

impl<N: Number, R: OldRule<N>> OldMeters<N, R> {
    /// For each of these inputs, that of each meter from its last stay.
    pub fn pasts(&self, inputs: &[(u64, u32)]) -> impl Iterator<Item = Vec<PastOf<N, R>>> {
        let present = self.inputs.first_states();
        let spans = Vec::from_iter(self.tunings.spans().take_while(|_| R::HANDS_OVER_TUNINGS));
        inputs.iter().map(move |&(name, places)| {
            let (former, mut pasts) = (self.former.get(&name).into_iter().flatten().rev(), BTreeMap::new());
            for OldMetered { meters, marks, .. } in
                present.get(&name).map_or_else(|| former.collect(), |&stay| vec![stay])
            {
                for (&id, meter) in meters {
                    pasts.entry(id).or_insert_with(|| meter.past((name, id), places, marks, &self.tunings, &spans));
                }
            }
            pasts.into_values().collect()
        })
    }

    /// The new stays go on from these, and then from those of their sources' last updates that went to nobody.
    pub(super) fn take_over(&mut self, inputs: &View<Updates<N>>, mut pasts: Vec<PastOf<N, R>>, clock_ms: u64) {
        let mut places = BTreeMap::<u64, Vec<usize>>::new();
        inputs.iter().for_each(|input| places.entry(name_hash(input.name())).or_default().push(input.index()));
        pasts.sort_by_key(|past| (past.meter, std::cmp::Reverse(past.last_stamp())));
        pasts.dedup_by_key(|past| past.meter);
        for past in &pasts {
            let (name, id) = past.meter;
            for &place in places.get(&name).into_iter().flatten().rev().take(past.places as usize) {
                let OldMetered { meters, marks, lost } = &mut self.inputs.states_mut()[place];
                let lost_stamp = lost.get(&id).or(lost.get(&ANY_KEY));
                let last_stamp = meters.get(&id).map(|recent| recent.joined_stamp.saturating_sub(1));
                let is_whole = match last_stamp {
                    Some(last) => last == past.last_stamp() || (!past.has_left && last < past.last_stamp()),
                    None => !past.has_left || lost_stamp.is_some_and(|&lost| lost <= past.last_stamp()),
                };
                if is_whole {
                    meters.insert(id, OldMeter::after(past, marks, &mut self.tunings));
                } else if last_stamp.is_none() {
                    meters.extend(OldMeter::after_unseen(past).map(|meter| (id, meter)));
                } else if let Some(recent) = meters.get_mut(&id).filter(|_| last_stamp > Some(past.last_stamp())) {
                    recent.begin_after(past, marks, &mut self.tunings);
                }
                meters
                    .get_mut(&id)
                    .into_iter()
                    .for_each(|meter| meter.inherit(&past.spans, &mut self.tunings, clock_ms));
            }
        }
        self.count = 0;
    }
}

impl<N: Number, R: OldRule<N>> OldMeter<N, R> {
    fn past(
        &self,
        meter: (u64, u64),
        places: u32,
        marks: &MeterMarks<R>,
        by: &Tunings<R::Tuning>,
        own_spans: &[(u64, R::Tuning)],
    ) -> PastOf<N, R> {
        let (base, base_stamp, samples) = self.last_samples(meter.1, marks, by);
        let (has_left, after_vacancy) = (self.left_stamp.is_some(), self.head.after_vacancy());
        let told = |((stamp, _), it): (_, OldSample<N>)| (stamp, it.origin, by.step(stamp, it).tuning, it.value);
        let (&Self { has_had_dates, via, lag, .. }, samples) = (self, samples.into_iter().map(told).collect());
        let mut spans = Vec::<(u64, R::Tuning)>::new();
        let all = self.earlier.iter().map(|&(until_ms, era)| (until_ms, by.of(era))).chain(own_spans.iter().copied());
        for span in all.map(|(until_ms, it)| (if has_left { until_ms.min(self.left_ms) } else { until_ms }, it)) {
            if spans.last().is_none_or(|last| last.0 < span.0) {
                spans.pop_if(|last| last.1 == span.1);
                spans.push(span);
            }
        }
        MeterPast { meter, places, has_left, after_vacancy, base, base_stamp, has_had_dates, via, lag, samples, spans }
    }

    /// Those that go with it, after the state and the stamp before them.
    fn last_samples(
        &self,
        id: u64,
        marks: &MeterMarks<R>,
        by: &Tunings<R::Tuning>,
    ) -> (R, u64, Vec<(SamplePlace, OldSample<N>)>) {
        if let Some(last) = self.samples.last_key().filter(|_| R::FOLLOWS_LAST_SAMPLE) {
            // With no stamp, since the heir may have to count an older reading, and then keeps that for its corrections.
            return (R::default(), 0, self.samples.range(last..).collect());
        }
        let (mut from, mut base) = self.mark_before(u64::MAX, id, marks);
        let mut samples = Vec::from_iter(self.samples.range((from, 0)..));
        let first = loop {
            let believed = samples.iter().rposition(|(_, sample)| self.head.stands_at(sample.value));
            let first = believed.and_then(|place| place.checked_sub(EARLIER_SAMPLES));
            if first.is_some_and(|first| first > 0) || from <= self.base_stamp {
                break first.unwrap_or(0);
            }
            let to = from;
            (from, base) = self.mark_before(to - 1, id, marks);
            samples.splice(..0, self.samples.range((from, 0)..(to, 0)));
        };
        let mut base_stamp = self.base_stamp;
        for ((stamp, _), sample) in samples.drain(..first) {
            base.step(by.step(stamp, sample), &mut |_| {});
            base_stamp = stamp;
        }
        (base, base_stamp, samples)
    }

    fn inherit(&mut self, spans: &[(u64, R::Tuning)], by: &mut Tunings<R::Tuning>, clock_ms: u64) {
        if !by.has_only(spans) {
            self.earlier = spans.iter().map(|&(until_ms, it)| (until_ms.min(clock_ms), by.era_with(it))).collect();
        }
    }

    /// For one that has only its source's last updates, of which some are newer than the past.
    fn begin_after(&mut self, past: &PastOf<N, R>, marks: &mut MeterMarks<R>, by: &mut Tunings<R::Tuning>) {
        let Some(mut meter) = past.after_vacancy.as_ref().and_then(|_| Self::after_unseen(past)) else { return };
        let newer = Vec::from_iter(self.samples.range((past.last_stamp() + 1, 0)..));
        // A source keeps only the last of its undated updates.
        if newer.len() < self.samples.len() && newer.iter().all(|(_, sample)| sample.origin.has_identity()) {
            meter = Self::after(past, marks, by);
        }
        let mut visit = MeterVisit::default();
        newer.into_iter().for_each(|(place, sample)| meter.edit(&mut visit, place, None, Some(sample)));
        meter.follow(&mut visit, past.meter.1, marks, by);
        *self =
            Self { joined_stamp: self.joined_stamp, has_had_dates: self.has_had_dates || past.has_had_dates, ..meter };
    }

    /// One that may have missed updates since the past, and leaves that to its reader. Samples that count alone need none.
    fn after_unseen(past: &PastOf<N, R>) -> Option<Self> {
        let is_alone = past.samples.last().is_some_and(|&(.., tuning, value)| R::alone(tuning, value).is_some());
        let (base_stamp, &MeterPast { has_had_dates, via, .. }) = (past.last_stamp(), past);
        let meter = Self::at(past.after_vacancy.clone().unwrap_or_default());
        (!is_alone).then_some(Self { base_stamp, joined_stamp: base_stamp + 1, has_had_dates, via, ..meter })
    }

    fn after(past: &PastOf<N, R>, marks: &mut MeterMarks<R>, by: &mut Tunings<R::Tuning>) -> Self {
        let &MeterPast { base_stamp, has_had_dates, via, lag, .. } = past;
        let mut meter = Self { base_stamp, has_had_dates, via, lag, ..Self::at(past.base.clone()) };
        let mut visit = MeterVisit::default();
        for &(stamp, origin, tuning, value) in &past.samples {
            let foreign = SampleOrigin::new(by.era_with(tuning), origin.behind_ms(), origin.has_identity(), false);
            let sample = OldSample { origin: foreign.after(origin), value };
            meter.edit(&mut visit, meter.samples.next_place(stamp), None, Some(sample));
        }
        meter.joined_stamp = past.last_stamp() + 1;
        meter.follow(&mut visit, past.meter.1, marks, by);
        meter
    }
}
