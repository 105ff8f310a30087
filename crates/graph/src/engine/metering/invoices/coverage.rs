//! The times that a meter's readings leave out, and those for which it has only estimates.
//!
//! It follows the readings as they change, and outlasts them. So no period is read again, also when an edit gives it
//! other bounds.

use super::spells::{OPEN_MS, SpellTimes, Spells};
use super::{Readings, Source};
use crate::storage::store::{Datum, Direction, Series};
use crate::types::quality::Grade;
use crate::{Change, RuleSet, Tracking, Value};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64;

/// Some meters end each interval a minute before the next begins.
const HOLE_MS_MAX: u64 = 60_000;
/// Changes that are no further apart are read in one pass.
const PASS_MS: u64 = 86_400_000;
/// Stands for the intervals that may have expired before a meter was followed. Nobody knows whether the hole after it is a gap.
const UNSEEN: Range<u64> = 0..1;

/// Times in which some of a key's readings have changed in the open wave.
#[derive(Clone)]
pub(crate) struct Changed {
    pub key: u64,
    pub times: Range<u64>,
    /// The start of the first interval that has ceased to count, or else `u64::MAX`.
    lost_ms: u64,
    /// They are those of one reading, which has got this value in place of another.
    revised: Option<Value>,
}

impl Changed {
    pub fn added(key: u64, times: Range<u64>) -> Self {
        Self { key, times, lost_ms: u64::MAX, revised: None }
    }

    /// `None` if it is undated.
    pub fn of(change: &Change<Value>) -> Option<Self> {
        let times = change.at_ms?..change.until_ms.unwrap_or(change.at_ms? + 1);
        let lost_ms = if change.until_ms.is_some() && change.new.is_none() { times.start } else { u64::MAX };
        let revised = change.old.as_ref().and(change.new.clone()).filter(|_| change.grades == [Grade::Actual; 2]);
        Some(Self { key: change.key, times, lost_ms, revised })
    }

    /// By key and time.
    pub fn joined(all: impl Iterator<Item = Self>) -> Vec<Self> {
        let join = |one: Self, next: Self| match one.key == next.key && next.times.start <= one.times.end + PASS_MS {
            true => {
                let times = one.times.start..one.times.end.max(next.times.end);
                Ok(Self { times, lost_ms: one.lost_ms.min(next.lost_ms), revised: None, ..one })
            }
            false => Err((one, next)),
        };
        all.sorted_unstable_by_key(|it| (it.key, it.times.start)).coalesce(join).collect()
    }
}

/// Of one period, summed over the meter's keys.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Shortfall {
    pub missing_ms: u64,
    pub estimated_ms: u64,
}

impl Shortfall {
    pub const UNKNOWN: Self = Self { missing_ms: u64::MAX, estimated_ms: 0 };
}

#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub(super) struct Coverage<S: Spells> {
    /// Each source that is the meter of some period. Its place numbers its sets, and so stays.
    sources: Vec<Option<FollowedSource>>,
    spells: S,
}

#[derive(Serialize, Deserialize)]
struct FollowedSource {
    /// See [`Source::hash`].
    hash: u64,
    /// A hash of the terms by which its readings were read.
    terms: u32,
    /// The hull of its readings that came under version 5, or had expired before it was followed.
    unknown: Range<u64>,
}

/// What a wave has done to a source.
pub(super) struct SourceNews<'a> {
    pub changed: &'a [Changed],
    /// The date of an undated update.
    pub time_ms: u64,
    /// All its readings came under version 5.
    pub is_raised: bool,
    /// No period begins earlier.
    pub first_ms: u64,
    pub rule_set: RuleSet,
}

impl<S: Spells> Coverage<S> {
    fn place(&self, hash: u64) -> Option<usize> {
        self.sources.iter().position(|it| it.as_ref().is_some_and(|it| it.hash == hash))
    }

    /// Forgets the sources that are no longer a meter, since it will miss their readings.
    pub fn retain(&mut self, is_meter: impl Fn(u64) -> bool) {
        for (place, followed) in self.sources.iter_mut().enumerate() {
            let is_gone = followed.take_if(|it| !is_meter(it.hash)).is_some();
            for key in Vec::from_iter(self.spells.keys().take_while(|_| is_gone)) {
                let CoveredMeter { covered, estimated, retired } = CoveredMeter::new(place, key);
                [covered, estimated, retired].into_iter().for_each(|set| set.clear(&mut self.spells, 0..OPEN_MS));
            }
        }
    }

    /// Gives the times in which a period may have another [`Shortfall`] now.
    pub fn follow(&mut self, source: &Source, readings: &Readings, news: &SourceNews) -> Vec<Range<u64>> {
        let (Readings { series, keys, .. }, terms) = (readings, hash_of_terms(source, news.first_ms));
        let place =
            self.place(source.hash).or_else(|| self.sources.iter().position(Option::is_none)).unwrap_or_else(|| {
                self.sources.push(None);
                self.sources.len() - 1
            });
        let is_new = self.sources[place].is_none();
        let FollowedSource { terms: known, unknown, .. } = self.sources[place].get_or_insert_with(|| {
            let unknown = keys.iter().filter_map(|&key| unknown_times(series, key, news.is_raised));
            let unknown = unknown.reduce(|one, other| one.start.min(other.start)..one.end.max(other.end));
            FollowedSource { hash: source.hash, terms: !terms, unknown: unknown.unwrap_or_default() }
        });
        let since_ms = (std::mem::replace(known, terms) != terms).then(|| news.first_ms.max(unknown.end));
        let kept = |key| Some(since_ms?.max(series.dated.head(key).first_ms)..OPEN_MS);
        for (key, times) in keys.iter().filter_map(|&key| Some((key, kept(key)?))) {
            CoveredMeter::new(place, key).go_on_from(&mut self.spells, series, times.start, is_new);
        }
        let whole = keys.iter().filter_map(|&key| Some(Changed::added(key, kept(key)?)));
        let undated = keys.iter().filter(|&&key| series.has_undated_of(key));
        let undated = undated.map(|&key| Changed::added(key, news.time_ms..news.time_ms + 1));
        let follow = |changed: Changed| {
            CoveredMeter::new(place, changed.key).follow(&mut self.spells, series, (source, news.rule_set), changed)
        };
        whole.chain(undated).chain(news.changed.iter().cloned()).filter_map(follow).collect()
    }

    /// Whether actual readings that follow this one, and are like it, change no spell but to [extend](Self::extend) the last.
    pub fn ends_with(&self, source: &Source, newest: &Datum) -> bool {
        let Some(place) = self.place(source.hash) else { return false };
        let CoveredMeter { covered, estimated, retired } = CoveredMeter::new(place, newest.key);
        let after = |set: SpellTimes| set.since(&self.spells, newest.time_ms + 1).next().map(|spell| spell.end);
        newest.revision().quality.is_actual()
            && newest.value.as_ref().is_some_and(|value| !source.retires(newest.time_ms, value))
            && [covered, estimated, retired].map(after) == [newest.until_ms(), None, None]
    }

    /// Takes actual intervals that go on from the last.
    pub fn extend(&mut self, hash: u64, key: u64, times: Range<u64>) {
        let place = self.place(hash).expect("it has followed the earlier ones");
        CoveredMeter::new(place, key).covered.add(&mut self.spells, times, HOLE_MS_MAX);
    }

    /// Whether it knows what these sources, of which each has replaced the one before, lack in a period.
    pub fn knows<'a>(&self, sources: impl Iterator<Item = &'a Source>, period: &Range<u64>) -> bool {
        let is_known = |it: &FollowedSource| period.end <= it.unknown.start || it.unknown.end <= period.start;
        let mut all = sources.map(|source| self.sources[self.place(source.hash)?].as_ref().map(is_known));
        all.try_fold(true, |_, is_known| (is_known != Some(false)).then_some(is_known.is_some())) == Some(true)
    }

    pub fn shortfall<'a>(&self, sources: impl Iterator<Item = &'a Source>, period: &Range<u64>) -> Shortfall {
        let overlap_ms = |it: &Range<u64>| it.end.min(period.end).saturating_sub(it.start.max(period.start));
        let mut sum = Shortfall::default();
        for source in sources {
            let Some(place) = self.place(source.hash) else { continue };
            let is_dial =
                source.trackings.iter().any(|it| matches!(it.0, Tracking::Dial { .. }) && overlap_ms(&it.1) > 0);
            for meter in self.spells.keys().map(|key| CoveredMeter::new(place, key)) {
                let gaps = meter.gaps(&self.spells, period);
                let [missing, estimated, unseen]: [u64; 3] = gaps.map(|it| it.iter().map(overlap_ms).sum());
                if unseen > 0 && !is_dial {
                    return Shortfall::UNKNOWN;
                }
                sum.missing_ms += if is_dial { 0 } else { missing };
                sum.estimated_ms += estimated;
            }
        }
        sum
    }

    /// The hull of the times in which some period may have a [`Shortfall`].
    pub fn gap_times(&self) -> Option<Range<u64>> {
        let meters = self.spells.keys().cartesian_product(0..self.sources.len());
        let gaps =
            meters.flat_map(|(key, place)| CoveredMeter::new(place, key).gaps(&self.spells, &(0..OPEN_MS))).flatten();
        gaps.reduce(|one, other| one.start.min(other.start)..one.end.max(other.end))
    }
}

fn hash_of_terms(source: &Source, first_ms: u64) -> u32 {
    let retiring = Vec::from_iter(source.trackings.iter().filter_map(|(of, times)| Some((of.no_meter()?, times))));
    let other_code =
        source.dial.and_then(|dial| dial.no_meter).filter(|code| retiring.iter().all(|(own, _)| own != code));
    let own = xxh3_64(&postcard::to_stdvec(&(first_ms, source.no_meter, retiring)).expect("numbers encode"));
    (own ^ other_code.map_or(0, |code| xxh3_64(&code.to_le_bytes()))) as u32
}

fn unknown_times(series: &Series, key: u64, is_raised: bool) -> Option<Range<u64>> {
    let expired = series.dated.floor(key).map(|_| 0..series.dated.head(key).horizon_ms());
    if !is_raised {
        return expired;
    }
    let (first, newest) = (series.since(key, 0).next()?, series.newest(key)?);
    Some(expired.map_or(first.time_ms, |it| it.start)..series.reach_ms(&newest))
}

/// One key of a source.
#[derive(Clone, Copy)]
struct CoveredMeter {
    /// By intervals, with the short holes between them.
    covered: SpellTimes,
    estimated: SpellTimes,
    retired: SpellTimes,
}

impl CoveredMeter {
    fn new(source: usize, key: u64) -> Self {
        let [covered, estimated, retired] = [0, 1, 2].map(|set| SpellTimes { key, number: 3 * source as u64 + set });
        Self { covered, estimated, retired }
    }

    /// Takes the last interval before the readings that are about to be read, which tells whether they begin after a gap.
    fn go_on_from(self, all: &mut impl Spells, series: &Series, time_ms: u64, is_new: bool) {
        let key = self.covered.key;
        if series.dated.head(key).span_ms_max > 0 {
            let last = series.counted(key, 0..time_ms, Direction::Falling).find_map(|it| span(&it));
            let is_unseen = is_new && series.dated.floor(key).is_some_and(|floor| floor.until_ms().is_none());
            last.into_iter().chain(is_unseen.then_some(UNSEEN)).for_each(|it| self.covered.add(all, it, HOLE_MS_MAX));
        }
    }

    /// The spells that are missing, those that are estimated, and those that [may be missing](UNSEEN): all that touch these
    /// times, and maybe others.
    fn gaps(self, all: &impl Spells, times: &Range<u64>) -> [Vec<Range<u64>>; 3] {
        let covered =
            self.covered.before(all, times.start + 1).into_iter().chain(self.covered.since(all, times.start + 1));
        let holes = covered.tuple_windows().map(|(one, next)| one.end..next.start);
        let (mut missing, mut unseen) = (Vec::new(), Vec::new());
        for Range { mut start, end } in holes.take_while(|hole| hole.start <= times.end) {
            let missing = if start == UNSEEN.end { &mut unseen } else { &mut missing };
            for retired in
                self.retired.since(all, start).take_while(|it| it.start < end).chain(std::iter::once(end..end))
            {
                missing.extend((retired.start > start + HOLE_MS_MAX).then_some(start..retired.start));
                start = retired.end;
            }
        }
        [missing, self.estimated.since(all, times.start).take_while(|it| it.start <= times.end).collect(), unseen]
    }

    /// Reads the changed times again, up to the readings beside them. Gives the hull of what its gaps differ in.
    fn follow(
        self,
        all: &mut impl Spells,
        series: &Series,
        (source, rule_set): (&Source, RuleSet),
        changed: Changed,
    ) -> Option<Range<u64>> {
        let Changed { key, times, lost_ms, revised } = changed;
        let has =
            |set: SpellTimes| set.since(all, times.start + 1).next().is_some_and(|spell| spell.start <= times.start);
        // No estimate takes the place of an actual reading.
        if revised.is_some_and(|value| !source.retires(times.start, &value))
            && !has(self.estimated)
            && !has(self.retired)
        {
            return None;
        }
        let earlier = || series.counted(key, 0..times.start, Direction::Falling);
        let later = || series.counted(key, times.end..u64::MAX, Direction::Rising);
        let (previous, next) = (earlier().next(), later().next());
        let read =
            previous.as_ref().map_or(times.start, |it| it.time_ms)..next.as_ref().map_or(OPEN_MS, |it| it.time_ms);
        let head = series.dated.head(key);
        let may_lie_within = rule_set >= RuleSet::Seven && self.estimated.since(all, read.start).next().is_some();
        let around = earlier()
            .take_while(|it| may_lie_within && it.time_ms + head.span_ms_max > read.start)
            .find(|it| span(it).is_some());
        let around = around.filter(|it| it.grade() != Grade::Actual).as_ref().and_then(span);
        let bare = (lost_ms < u64::MAX).then(|| {
            let (before, after) = (earlier().find_map(|it| span(&it)), later().find_map(|it| span(&it)));
            // An expired interval may reach beyond readings that are kept.
            let start_ms = before.as_ref().map_or(head.horizon_ms(), |it| it.end).min(lost_ms);
            (start_ms..after.as_ref().map_or(OPEN_MS, |it| it.start), [before, after])
        });
        let seen = bare.iter().fold(read.clone(), |it, (bare, _)| it.start.min(bare.start)..it.end.max(bare.end));
        let old = self.gaps(all, &seen);

        if let Some((bare, neighbours)) = bare {
            self.covered.clear(all, bare);
            neighbours.into_iter().flatten().for_each(|it| self.covered.add(all, it, HOLE_MS_MAX));
        }
        self.estimated.clear(all, read.clone());
        self.retired.clear(all, read);
        around.into_iter().for_each(|times| self.estimated.add(all, times, 0));
        self.add(
            all,
            previous.into_iter().chain(series.counted(key, times, Direction::Rising)),
            next,
            (source, rule_set),
        );

        let bounds = |spells: Vec<Range<u64>>| spells.into_iter().flat_map(|it| [it.start, it.end]);
        let differing = old.into_iter().zip(self.gaps(all, &seen)).flat_map(|(old, new)| {
            bounds(old).merge_join_by(bounds(new), u64::cmp).filter(|it| !it.is_both()).map(|it| it.into_left())
        });
        differing.minmax().into_option().map(|(start_ms, end_ms)| start_ms..end_ms)
    }

    /// Takes readings that follow each other, and the one after them.
    fn add(
        self,
        all: &mut impl Spells,
        readings: impl Iterator<Item = Datum>,
        after: Option<Datum>,
        (source, rule_set): (&Source, RuleSet),
    ) {
        let sets = [(self.covered, HOLE_MS_MAX), (self.estimated, 0), (self.retired, 0)];
        let (mut readings, mut open) = (readings.peekable(), [0..0, 0..0, 0..0]);
        while let Some(reading) = readings.next() {
            let next = readings.peek().or(after.as_ref());
            let (start_ms, next_ms) = (reading.time_ms, next.map(|it| it.time_ms));
            let retires = reading.value.as_ref().is_some_and(|value| source.retires(start_ms, value));
            // Both rises beside the estimate of a dial rest on it.
            let estimated_ms = match reading.grade() {
                Grade::Actual => next_ms.filter(|_| {
                    next.is_some_and(|it| it.grade() == Grade::OfDial)
                        && !source.dial.is_some_and(|it| it.is_removal(&reading))
                }),
                Grade::OfDial => next_ms.max(reading.until_ms()),
                _ if rule_set >= RuleSet::Seven => reading.until_ms().or(next_ms),
                _ => reading.until_ms().into_iter().chain(next_ms).min(),
            };
            let ends = [reading.until_ms(), estimated_ms, retires.then_some(next_ms.unwrap_or(OPEN_MS))];
            for ((spell, end_ms), (set, bridge_ms)) in open.iter_mut().zip(ends).zip(sets) {
                match end_ms {
                    Some(end_ms) if start_ms <= spell.end + bridge_ms => spell.end = spell.end.max(end_ms),
                    Some(end_ms) => set.add(all, std::mem::replace(spell, start_ms..end_ms), bridge_ms),
                    None => {}
                }
            }
        }
        open.into_iter().zip(sets).for_each(|(spell, (set, bridge_ms))| set.add(all, spell, bridge_ms));
    }
}

fn span(reading: &Datum) -> Option<Range<u64>> {
    Some(reading.time_ms..reading.until_ms()?)
}
