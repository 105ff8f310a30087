//! The updates of one signal that count, by key and time.

use super::datum::{Datum, Direction, KnownBy};
use super::keyed::{KeyHead, KeyedStore, include};
use super::neighbours::Neighbours;
use super::straddlers;
use super::stretch::{Stretch, merge_values};
use crate::types::amounts::{Run, Shape};
use crate::types::piece::Arrival;
use crate::types::quality::Grade;
use crate::{Change, Result, RuleSet, Value, WaveTime};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use std::ops::{Range, RangeInclusive};
use std::sync::LazyLock;

/// A reading, an event or an undated update that counts.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Sample {
    pub key: u64,
    /// Its `at_ms`, or its wave's time.
    pub time_ms: u64,
    pub until_ms: Option<u64>,
    pub value: Value,
    /// Only an undated one has it.
    pub arrival: Option<Arrival>,
    /// An undated one's place among the signal's updates of its wave.
    pub number: u64,
    /// It is an estimate [of a dial](Grade::OfDial).
    pub is_provisional: bool,
}

impl Sample {
    /// Its `at_ms`, or its wave's clock.
    pub fn at_ms(&self) -> u64 {
        self.arrival.map_or(self.time_ms, Arrival::clock_ms)
    }

    pub fn undated(key: u64, value: Value, arrival: Arrival) -> Self {
        Self {
            key,
            time_ms: arrival.time_ms,
            until_ms: None,
            value,
            arrival: Some(arrival),
            number: 0,
            is_provisional: false,
        }
    }

    /// In one millisecond, the dated come first.
    fn order(&self) -> (u64, bool) {
        (self.time_ms, self.arrival.is_some())
    }

    /// `None` if it is withdrawn.
    pub fn of(datum: Datum) -> Option<Self> {
        let Datum { key, time_ms, span_ms, tag: wave, number, known_by, .. } = datum;
        let arrival = (known_by == KnownBy::Arrival).then_some(Arrival { wave, time_ms, behind_ms: span_ms as i64 });
        let number = if known_by == KnownBy::Span { 0 } else { number.into() };
        let (until_ms, is_provisional) = (datum.until_ms(), datum.grade() == Grade::OfDial);
        Some(Self { key, time_ms, until_ms, value: datum.value?, arrival, number, is_provisional })
    }

    /// Of an undated one.
    fn into_datum(self) -> Datum {
        let (Self { key, time_ms, .. }, Arrival { wave, behind_ms, .. }) = (&self, self.arrival.unwrap_or_default());
        let datum = Datum { key: *key, time_ms: *time_ms, span_ms: behind_ms as u64, tag: wave, ..Datum::default() };
        Datum { count: 1, number: self.number as u32, known_by: KnownBy::Arrival, value: Some(self.value), ..datum }
    }
}

/// The hulls of the times, with their spans, of the samples that have counted and are no longer kept.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Lost {
    pub dated: Option<Range<u64>>,
    /// By wave time.
    pub undated: Option<Range<u64>>,
}

/// Dated and undated samples expire apart, so that neither push out the others. A key's *sequence* is the part that has
/// no gap: its *floor*, which is its newest expired sample of either sort, and all after that.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Series {
    /// Readings or events, also those that do not count.
    pub dated: KeyedStore,
    undated: Option<Box<KeyedStore>>,
    /// See [`straddlers`]. They are in no sequence.
    straddlers: Option<Box<KeyedStore>>,
    /// Any key may have had samples before this time that nobody kept.
    gap_ms: u64,
    /// In this wave.
    #[serde(skip)]
    undated_count: u32,
}

impl Series {
    pub fn empty() -> &'static Self {
        static EMPTY: LazyLock<Series> = LazyLock::new(Series::default);
        &EMPTY
    }

    fn undated(&self) -> &KeyedStore {
        self.undated.as_deref().unwrap_or(&Self::empty().dated)
    }

    /// Rising. A key may have no sample.
    pub fn keys(&self) -> impl Iterator<Item = u64> {
        let key = |(key, _)| key;
        self.dated.heads().map(key).merge(self.undated().heads().map(key)).dedup()
    }

    /// The key's sequence from this time on.
    pub fn since(&self, key: u64, from_ms: u64) -> impl Iterator<Item = Sample> + use<'_> {
        self.sequence(key, from_ms..=u64::MAX, Direction::Rising)
    }

    /// The last sample before this time, the time up to which the same read has found the next ones, and the key's
    /// sequence from this time on. `None` unless the key has only readings there, which are points and count.
    pub fn around(&self, key: u64, time_ms: u64) -> Option<(Sample, u64, impl Iterator<Item = Sample> + use<'_>)> {
        let head = self.dated.head(key);
        let (before, own, after) = self.neighbours((key, head), time_ms)?;
        let (rest_ms, mut rest) = (after.as_ref().map_or(time_ms, |it| it.time_ms).checked_add(1)?, None);
        let rest = std::iter::from_fn(move || {
            (rest_ms < head.end_ms()).then(|| rest.get_or_insert_with(|| Box::new(self.since(key, rest_ms))).next())?
        });
        Some((before, rest_ms - 1, own.into_iter().chain(after).filter_map(Sample::of).chain(rest)))
    }

    /// Likewise the samples just before and after one that it has.
    pub fn beside(&self, key: u64, time_ms: u64) -> Option<[Sample; 2]> {
        let (before, own, after) = self.neighbours((key, self.dated.head(key)), time_ms)?;
        Some([before, Sample::of(own.and(after)?)?])
    }

    #[inline]
    fn neighbours(&self, (key, head): (u64, KeyHead), time_ms: u64) -> Option<(Sample, Option<Datum>, Option<Datum>)> {
        (!self.has_undated_of(key)).then_some(())?;
        let Neighbours { before, own, after, .. } = self.dated.neighbours((key, head), time_ms)?;
        [&before, &own, &after].into_iter().flatten().all(|it| it.count == 1 && it.value.is_some()).then_some(())?;
        Some((Sample::of(before.filter(|it| it.time_ms >= self.whole_from_ms(key))?)?, own, after))
    }

    /// The key's sequence before this time, newest first.
    pub fn before(&self, key: u64, until_ms: u64) -> impl Iterator<Item = Sample> + use<'_> {
        self.sequence(key, u64::from(until_ms == 0)..=until_ms.saturating_sub(1), Direction::Falling)
    }

    /// Those that are kept, by key and then in their order.
    pub fn all_undated(&self) -> impl Iterator<Item = Sample> {
        samples(self.undated().heads().flat_map(|head| self.undated().range(head, 0..=u64::MAX, Direction::Rising)))
    }

    /// The latest end among a key's kept samples and its newest, which need not end last.
    pub fn reach_ms(&self, &Sample { key, time_ms, until_ms, .. }: &Sample) -> u64 {
        let mut reach_ms = until_ms.unwrap_or(time_ms);
        if self.dated.head(key).end_ms() > reach_ms.max(time_ms + 1) || self.straddlers.is_some() {
            self.kept_of(key, reach_ms..u64::MAX, &mut |kept| {
                let until_ms = kept.map_or_else(|sample| sample.until_ms, |run| run.until_ms(run.ints.len() - 1));
                reach_ms = reach_ms.max(until_ms.unwrap_or(0));
            });
        }
        reach_ms
    }

    /// As [`KeyedStore::spread_since`], of the dated and of the undated ones.
    pub fn spreads_since(&self, from_ms: u64) -> [[u64; 2]; 2] {
        [&self.dated, self.undated()].map(|store| store.spread_since(from_ms))
    }

    /// How many data it keeps of one key, or of all.
    pub fn len(&self, key: Option<u64>) -> u64 {
        self.dated.len(key) + self.undated().len(key) + self.straddlers.as_ref().map_or(0, |it| it.len(key))
    }

    pub fn newest(&self, key: u64) -> Option<Sample> {
        self.before(key, u64::MAX).next()
    }

    /// The same of most keys, or of none if that would not be quicker than asking for each.
    pub fn newest_of_many(&self) -> impl Iterator<Item = Sample> {
        let all = self.undated.is_none().then(|| self.dated.last_of_each()).flatten();
        samples(all.into_iter().flatten().filter(|last| last.time_ms >= self.gap_ms))
    }

    /// Whether it has expired or not, and whatever undated ones there are.
    pub fn newest_dated(&self, key: u64) -> Option<Sample> {
        let mut kept = samples(self.dated.range((key, self.dated.head(key)), 0..=u64::MAX, Direction::Falling));
        kept.next().or_else(|| Sample::of(self.dated.floor(key)?))
    }

    pub fn floor(&self, key: u64) -> Option<Sample> {
        self.start(key).1
    }

    /// The time of the newest of the key's undated samples that have expired.
    pub fn undated_floor_ms(&self, key: u64) -> Option<u64> {
        self.undated().floor(key).map(|floor| floor.time_ms)
    }

    /// Every sample from this time on is in the key's sequence.
    pub fn whole_from_ms(&self, key: u64) -> u64 {
        self.start(key).0
    }

    #[inline]
    fn start(&self, key: u64) -> (u64, Option<Sample>) {
        if self.undated.is_none() && !self.dated.has_expired() {
            (self.gap_ms, None)
        } else {
            self.start_by_floors(key)
        }
    }

    fn start_by_floors(&self, key: u64) -> (u64, Option<Sample>) {
        let floor = self.dated.floor(key).into_iter().chain(self.undated().floor(key)).max_by_key(|it| it.time_ms);
        match floor.filter(|floor| floor.time_ms + 1 >= self.gap_ms) {
            Some(floor) => (floor.time_ms + 1, Sample::of(floor)),
            None => (self.gap_ms, None),
        }
    }

    /// The part of the key's sequence that lies in these times.
    pub fn sequence(
        &self,
        key: u64,
        times: RangeInclusive<u64>,
        direction: Direction,
    ) -> impl Iterator<Item = Sample> + use<'_> {
        let (whole_from_ms, floor) = self.start(key);
        // Undated samples that are kept and share the floor's millisecond came after it.
        let undated_from_ms = whole_from_ms - u64::from(floor.is_some());
        let from = |from_ms: u64| from_ms.max(*times.start())..=*times.end();
        let dated = self.dated.range((key, self.dated.head(key)), from(whole_from_ms), direction);
        let undated = self.undated.as_ref().map(|it| it.range((key, it.head(key)), from(undated_from_ms), direction));
        let undated = undated.map(Box::new).into_iter().flatten();
        let is_first = move |one: &Sample, other: &Sample| direction.compare(one.order(), other.order()).is_le();
        let mut kept = samples(dated).merge_by(samples(undated), is_first);
        let mut floor = floor.filter(|floor| times.contains(&floor.time_ms));
        std::iter::from_fn(move || match direction {
            Direction::Rising => floor.take().or_else(|| kept.next()),
            Direction::Falling => kept.next().or_else(|| floor.take()),
        })
    }

    /// The key's data of both sorts that count and begin in these times, with the floor of each.
    pub fn counted(&self, key: u64, times: Range<u64>, direction: Direction) -> impl Iterator<Item = Datum> + use<'_> {
        let times = times.start.max(u64::from(times.end == 0))..=times.end.saturating_sub(1);
        let [dated, undated] = [&self.dated, self.undated()].map(|store| {
            let mut floor = store.floor(key).filter(|it| it.value.is_some() && times.contains(&it.time_ms));
            let mut kept = store.range((key, store.head(key)), times.clone(), direction).filter(|it| it.count > 0);
            std::iter::from_fn(move || match direction {
                Direction::Rising => floor.take().or_else(|| kept.next()),
                Direction::Falling => kept.next().or_else(|| floor.take()),
            })
        });
        dated.merge_by(undated, move |one, other| direction.compare((one.time_ms, 0), (other.time_ms, 1)).is_le())
    }

    /// All samples that have not expired and whose time or span touches the range, key by key and the dated first.
    pub fn kept(&self, range: Range<u64>, each: &mut dyn FnMut(Sample)) {
        for store in self.straddlers.iter().filter(|_| !range.is_empty()) {
            samples(store.heads().flat_map(|(key, _)| straddlers::touching(store, key, range.clone())))
                .for_each(&mut *each);
        }
        for store in
            [&self.dated, self.undated()].into_iter().filter(|it| !range.is_empty() && it.end_ms() > range.start)
        {
            for (key, head) in store.heads().filter(|(_, head)| head.end_ms() > range.start) {
                let times = range.start.saturating_sub(head.span_ms_max)..=range.end - 1;
                let data = store.range((key, head), times, Direction::Rising);
                samples(data.filter(|datum| datum.end_ms() > range.start)).for_each(&mut *each);
            }
        }
    }

    /// The key's dated samples that have not expired, from this time on, by columns. Each counts `first.count` times.
    pub fn stretches(&self, key: u64, times: RangeInclusive<u64>) -> impl Iterator<Item = Stretch> + use<'_> {
        self.dated.stretches((key, self.dated.head(key)), times).filter(|it| it.first.count > 0)
    }

    /// The same in fewer stretches, whose revisions mean nothing.
    pub fn values(&self, key: u64, times: RangeInclusive<u64>) -> impl Iterator<Item = Stretch> + use<'_> {
        self.dated.stretches_by(merge_values, (key, self.dated.head(key)), times).filter(|it| it.first.count > 0)
    }

    /// Those of one key that [`kept`](Self::kept) gives, and maybe some before: its regular ints by columns.
    pub fn kept_of(&self, key: u64, range: Range<u64>, each: &mut dyn FnMut(Result<Run, Sample>)) {
        self.graded_of(key, range, |kept, _| each(kept));
    }

    /// The same, each with its grade.
    pub fn graded_of(&self, key: u64, range: Range<u64>, mut each: impl FnMut(Result<Run, Sample>, Grade)) {
        let Some(last_ms) = range.end.checked_sub(1) else { return };
        let times = |store: &KeyedStore| range.start.saturating_sub(store.head(key).span_ms_max)..=last_ms;
        for store in self.straddlers.iter() {
            samples(straddlers::touching(store, key, range.clone())).for_each(|it| each(Err(it), Grade::Actual));
        }
        for stretch in self.stretches(key, times(&self.dated)) {
            match Run::of(&stretch) {
                Some(run) => each(Ok(run), stretch.first.grade()),
                None => samples(stretch.data()).for_each(|sample| each(Err(sample), stretch.first.grade())),
            }
        }
        for undated in self.undated.iter() {
            samples(undated.range((key, undated.head(key)), range.start..=last_ms, Direction::Rising))
                .for_each(|it| each(Err(it), Grade::Actual));
        }
    }

    /// Lets the samples from before this time expire, of all keys.
    pub fn expire_before(&mut self, time_ms: u64, time: WaveTime) {
        self.dated.expire_before(time_ms, time.clock_ms());
        self.straddlers.iter_mut().for_each(|store| store.expire_before(time_ms, time.clock_ms()));
        self.undated.iter_mut().for_each(|undated| undated.expire_before(time_ms, time.time_ms));
    }

    pub fn lost(&self) -> Lost {
        let mut dated = self.dated.lost();
        self.straddlers.iter().filter_map(|store| store.lost()).for_each(|ends| include(&mut dated, ends));
        Lost { dated, undated: self.undated().lost() }
    }

    /// Nothing that the key has lost begins before this time. An undated sample may have any date before its place.
    pub fn lost_from_ms(&self, key: u64) -> u64 {
        self.dated.lost_from_ms(key).filter(|_| self.undated().floor(key).is_none()).unwrap_or(0)
    }

    /// Of its dated samples and of its undated ones. They change only at the end of a wave.
    pub fn expired_times(&self, key: u64) -> impl Iterator<Item = Range<u64>> {
        self.dated.expired_times(key).into_iter().chain(self.undated().expired_times(key).map(|times| 0..times.end))
    }

    /// The same for the sequences. Those also lack the kept samples of one sort that lie before a lost one of the other.
    pub fn lost_in_order(&self) -> Lost {
        let all = Some(0..self.kept_from_ms()).filter(|all| !all.is_empty());
        match self.dated.is_blank() || self.undated().is_blank() {
            true => self.lost(),
            false => Lost { dated: all.clone(), undated: all },
        }
    }

    /// [`kept`](Self::kept) has all samples from this time on.
    pub fn kept_from_ms(&self) -> u64 {
        let Lost { dated, undated } = self.lost();
        dated.into_iter().chain(undated).map(|lost| lost.end).max().unwrap_or(0)
    }

    pub fn has_undated(&self) -> bool {
        self.undated.is_some()
    }

    pub fn has_undated_of(&self, key: u64) -> bool {
        self.undated.as_ref().is_some_and(|it| it.head(key).end_ms() > 0 || it.floor(key).is_some())
    }

    pub fn push_undated(&mut self, key: u64, value: Value, arrival: Arrival) {
        let sample = Sample { number: self.undated_count.into(), ..Sample::undated(key, value, arrival) };
        self.undated_count += 1;
        self.undated.get_or_insert_default().insert(sample.into_datum());
    }

    /// Follows [`push_undated`](Self::push_undated) for a source. Version 4 did not note it.
    #[inline]
    pub fn note_skew(&mut self, key: u64, arrival: Arrival, rule_set: RuleSet) {
        if let Some(undated) = self.undated.as_mut().filter(|_| arrival.behind_ms != 0 && rule_set >= RuleSet::Five) {
            undated.note_skew(key, arrival.behind_ms.unsigned_abs());
        }
    }

    /// The most by which the clocks and wave time were apart in an undated update of any key.
    pub fn skew_ms(&self) -> u64 {
        self.undated().heads().map(|(_, head)| head.span_ms_max).max().unwrap_or(0)
    }

    /// Adds an event, which counts beside any equal ones.
    pub fn push_event(&mut self, key: u64, at_ms: u64, until_ms: Option<u64>, value: Value) {
        let (store, event) = self.store_for(event(key, at_ms, until_ms, value));
        match store.get(event.place()) {
            Some(equal) => store.replace(Datum { count: equal.count + 1, ..equal }),
            None => store.insert(event),
        }
    }

    /// Where an event belongs, and its form there.
    fn store_for(&mut self, event: Datum) -> (&mut KeyedStore, Datum) {
        let straddles = || (event.time_ms + 1..event.end_ms()).contains(&self.dated.head(event.key).first_ms);
        if event.span_ms == 0 || !straddles() {
            return (&mut self.dated, event);
        }
        // Its key's sequence lacks it.
        self.dated.lose(event.time_ms..event.time_ms + 1);
        (self.straddlers.get_or_insert_default(), straddlers::by_end(event))
    }

    /// Takes a change of a reactor's increments. One that is taken back and is not kept is offset by its negative.
    pub fn record(&mut self, change: &Change<Value>, arrival: Arrival) {
        let &Change { key, at_ms, until_ms, .. } = change;
        let mut old = change.old.clone();
        let stored = at_ms.zip(old.clone()).map(|(at_ms, old)| self.store_for(event(key, at_ms, until_ms, old)));
        if let Some((store, event)) = stored
            && let Some(kept) = store.get(event.place()).filter(|kept| kept.count > 0)
        {
            store.replace(Datum { count: kept.count - 1, ..kept });
            old = None;
        }
        for value in old.iter().flat_map(negated).chain(change.new.clone()) {
            match at_ms {
                Some(at_ms) => self.push_event(key, at_ms, until_ms, value),
                None => self.push_undated(key, value, arrival),
            }
        }
    }

    /// Starts to keep undated updates, after some that nobody kept. `floors` has the last of each key, where known.
    pub fn begin_after(&mut self, lost: Range<u64>, floors: impl IntoIterator<Item = Sample>) {
        let undated = self.undated.insert(Box::default());
        undated.lose(lost);
        // Nobody has kept a floor's wave, so as a price it is sure to hold only from the end of its millisecond.
        floors.into_iter().for_each(|floor| undated.begin_after(Datum { tag: u64::MAX, ..floor.into_datum() }));
    }

    /// Notes that keys which are not known had samples before this time.
    pub fn note_gap(&mut self, until_ms: u64) {
        self.gap_ms = self.gap_ms.max(until_ms);
    }

    pub fn gap_ms(&self) -> u64 {
        self.gap_ms
    }

    pub fn drop_undated(&mut self) {
        self.undated = None;
    }

    /// Ends a wave that wrote to it. What is not over yet stays, since an edit of this time may have to restate it.
    pub fn expire(&mut self, remember: u32, time: impl Into<WaveTime>) {
        let time = time.into();
        self.dated.expire(remember.into(), time.clock_ms());
        self.straddlers.iter_mut().for_each(|store| store.expire(remember.into(), time.clock_ms()));
        self.undated.iter_mut().for_each(|undated| undated.expire(remember.into(), time.time_ms));
        self.undated_count = 0;
    }

    pub fn convert(&mut self, convert: &dyn Fn(&Value) -> Result<Value>) -> Result<()> {
        for store in
            [Some(&mut self.dated), self.undated.as_deref_mut(), self.straddlers.as_deref_mut()].into_iter().flatten()
        {
            *store = store.converted(&|value| convert(value).map(Some))?;
        }
        Ok(())
    }
}

impl<'a> Run<'a> {
    /// `None` unless its data are ints that count once, have no span or one of a step, and are not provisional.
    pub(crate) fn of(stretch: &'a Stretch) -> Option<Self> {
        let Datum { key, time_ms: start_ms, span_ms, count, .. } = stretch.first;
        let step_ms = if stretch.len() == 1 { span_ms.max(1) } else { stretch.step_ms() };
        let shape = if span_ms == 0 { Shape::Point } else { Shape::Span };
        let is_plain = count == 1 && stretch.first.grade() != Grade::OfDial;
        let ints = stretch.ints().filter(|_| is_plain && [0, step_ms].contains(&span_ms))?;
        Some(Self { key, start_ms, step_ms, shape, is_taken_back: false, ints })
    }

    /// Of readings.
    pub(crate) fn sample(&self, step: usize) -> Sample {
        let (key, time_ms, value) = (self.key, self.time_ms(step), Value::Int(self.ints[step]));
        Sample { key, time_ms, until_ms: self.until_ms(step), value, arrival: None, number: 0, is_provisional: false }
    }
}

/// Each as often as it counts.
pub(crate) fn samples(mut data: impl Iterator<Item = Datum>) -> impl Iterator<Item = Sample> {
    let mut repeated = None::<Box<Datum>>;
    std::iter::from_fn(move || {
        let datum = repeated.take().map(|datum| *datum).or_else(|| data.find(|datum| datum.count > 0))?;
        repeated = (datum.count > 1).then(|| Box::new(Datum { count: datum.count - 1, ..datum.clone() }));
        Sample::of(datum)
    })
}

fn event(key: u64, time_ms: u64, until_ms: Option<u64>, value: Value) -> Datum {
    let span_ms = until_ms.map_or(0, |until_ms| until_ms.saturating_sub(time_ms));
    Datum { key, time_ms, span_ms, count: 1, known_by: KnownBy::Content, value: Some(value), ..Datum::default() }
}

/// Terms that add up to a number's negative.
fn negated(value: &Value) -> Vec<Value> {
    match *value {
        Value::Int(i64::MIN) => vec![Value::Int(i64::MAX), Value::Int(1)],
        Value::Int(int) => vec![Value::Int(-int)],
        Value::Float(float) => vec![Value::Float(-float)],
        _ => Vec::new(),
    }
}
