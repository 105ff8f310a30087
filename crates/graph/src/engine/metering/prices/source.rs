//! A source's value as of any time, by its series as it is now or as it was before this wave.

use super::{Quote, Stamp};
use crate::model::graph::SourceSetup;
use crate::storage::store::{Direction, Sample, Series};
use crate::types::piece::Scalar;
use crate::{Change, ExactSum, Merge, Number, SignalId, Spell, Value};
use itertools::Itertools;
use std::collections::BTreeMap;
use std::ops::Bound;

/// A source as a part of a formula.
pub(super) struct SourceTerm {
    pub id: SignalId,
    pub merge: Merge,
    pub initial: Value,
    /// The value before the first update.
    pub unwritten: Value,
}

/// An update that holds, with what orders it among those of other keys.
type StandingPrice = ((Stamp, u64), Value);

/// For each key and stamp that this wave has changed, what held then before the wave.
#[derive(Default)]
pub(super) struct Undone(BTreeMap<(u64, Stamp), Option<StandingPrice>>);

fn stamp_of(sample: &Sample) -> Stamp {
    sample.arrival.map_or(Stamp::start_of(sample.time_ms), Stamp::from)
}

fn standing_of(key: u64, sample: Sample) -> StandingPrice {
    ((stamp_of(&sample), if sample.arrival.is_some() { sample.number } else { key }), sample.value)
}

/// Gives the stretches for which these keys and stamps, which rise, hold: each until its key's next update. Those that
/// follow each other need no search.
pub(super) fn with_next(
    series: &Series,
    stamps: impl Iterator<Item = (u64, Stamp)>,
    mut each: impl FnMut(Stamp, Option<Stamp>),
) {
    let mut stamps = stamps.peekable();
    while let Some((key, mut stamp)) = stamps.next() {
        let mut later = series.since(key, stamp.time_ms).map(|sample| stamp_of(&sample));
        loop {
            let next = later.find(|&later| later > stamp);
            each(stamp, next);
            while let Some((_, withdrawn)) = stamps.next_if(|it| it.0 == key && next.is_none_or(|next| it.1 < next)) {
                each(withdrawn, next);
            }
            let Some((_, next)) = stamps.next_if(|it| (it.0, Some(it.1)) == (key, next)) else { break };
            stamp = next;
        }
    }
}

/// The time before a source's first update, unless that is forgotten.
pub(crate) fn unwritten_spell(series: &Series) -> Option<Spell> {
    let firsts = series.keys().filter_map(|key| series.since(key, 0).next());
    let Stamp { time_ms, wave } = firsts.map(|sample| stamp_of(&sample)).min().unwrap_or(Stamp::NEVER);
    (series.gap_ms() == 0 && series.keys().all(|key| series.whole_from_ms(key) == 0)).then_some((0, 0)..(time_ms, wave))
}

/// The [size](crate::Errors::bits) of a source as a price.
pub(crate) fn bits_of(series: &Series, setup: &SourceSetup) -> u8 {
    let size = |value: &Value| Scalar::of_value(value).map_or(0.0, |number| number.to_float().abs());
    let of_key =
        |key| series.floor(key).into_iter().chain(series.since(key, 0)).map(|it| size(&it.value)).fold(0.0, f64::max);
    let join = |all: f64, own: f64| if setup.merge == Merge::Last { all.max(own) } else { all + own };
    let largest = series.keys().map(of_key).fold(size(&setup.initial), join);
    (u128::BITS - (largest as u128).leading_zeros()) as u8
}

impl Undone {
    pub const NOTHING: &Self = &Self(BTreeMap::new());

    pub fn new<'a>(series: &Series, changes: impl Iterator<Item = &'a Change<Value>>, now: Stamp) -> Self {
        let mut olds = BTreeMap::<_, BTreeMap<_, _>>::new();
        for change in changes {
            let spans = olds.entry((change.key, change.at_ms.map_or(now, Stamp::start_of))).or_default();
            spans.entry(change.until_ms).or_insert(change.old.as_ref());
        }
        let mut undone = Self::default();
        for ((key, stamp), spans) in olds {
            let own = spans.into_values().flatten().next().map(|old| ((stamp, key), old.clone()));
            let standing = own.or_else(|| undone.standing(series, key, stamp.before()?));
            undone.0.insert((key, stamp), standing);
        }
        undone
    }

    /// Each with its key.
    pub fn stamps(&self) -> impl Iterator<Item = (u64, Stamp)> {
        self.0.keys().copied()
    }

    pub fn stamps_of(&self, key: u64) -> impl Iterator<Item = Stamp> {
        self.0.range((key, Stamp::default())..=(key, Stamp::NEVER)).map(|(&(_, stamp), _)| stamp)
    }

    fn standing(&self, series: &Series, key: u64, stamp: Stamp) -> Option<StandingPrice> {
        // No search goes beyond a change, where it could meet a long row of withdrawals again and again.
        let change = self.0.range((key, Stamp::default())..=(key, stamp)).next_back();
        let times = change.map_or(0, |((_, changed), _)| changed.time_ms)..=stamp.time_ms;
        let kept = series.sequence(key, times, Direction::Falling).find(|sample| stamp_of(sample) <= stamp);
        match change {
            Some((&(_, changed), before)) if kept.as_ref().is_none_or(|it| stamp_of(it) <= changed) => before.clone(),
            _ => kept.map(|sample| standing_of(key, sample)),
        }
    }

    fn next_after(&self, key: u64, stamp: Stamp) -> Option<Stamp> {
        let (&(other, next), _) = self.0.range((Bound::Excluded((key, stamp)), Bound::Unbounded)).next()?;
        (other == key).then_some(next)
    }
}

/// What one key has from one stamp until another.
#[derive(Clone)]
pub(super) struct KeyTerm {
    own: Option<StandingPrice>,
    since: Stamp,
    next: Option<Stamp>,
}

impl KeyTerm {
    fn at(series: &Series, undone: &Undone, key: u64, stamp: Stamp) -> Self {
        let own = undone.standing(series, key, stamp);
        let since = own.as_ref().map_or(Stamp::default(), |((since, _), _)| *since);
        let changed = undone.next_after(key, stamp);
        let later = series.sequence(key, stamp.time_ms..=changed.map_or(u64::MAX, |it| it.time_ms), Direction::Rising);
        let kept = later.map(|sample| stamp_of(&sample)).find(|&later| later > stamp);
        Self { own, since, next: kept.into_iter().chain(changed).min() }
    }
}

/// By key and the stamp that was asked for. A source's value changes with each of its keys, and the others stay.
#[derive(Default)]
pub(super) struct KeyTerms(BTreeMap<(u64, Stamp), KeyTerm>);

/// The same for the key of a keyed source that was last asked for. A wave goes key by key.
#[derive(Default)]
pub(super) struct LastKeyTerms {
    /// The address of its series, since a blank reactor asks an empty one.
    asked: (usize, u64),
    terms: KeyTerms,
}

impl LastKeyTerms {
    pub fn at(&mut self, series: &Series, undone: &Undone, key: u64, stamp: Stamp) -> KeyTerm {
        const TERMS_MAX: usize = 1024;
        let asked = (std::ptr::from_ref(series).addr(), key);
        if std::mem::replace(&mut self.asked, asked) != asked || self.terms.0.len() >= TERMS_MAX {
            self.terms.0.clear();
        }
        self.terms.at(series, undone, key, stamp)
    }
}

impl KeyTerms {
    pub fn at(&mut self, series: &Series, undone: &Undone, key: u64, stamp: Stamp) -> KeyTerm {
        match self.0.range((key, Stamp::default())..=(key, stamp)).next_back().map(|(_, term)| (term, term.next)) {
            Some((term, next)) if next.is_none_or(|next| stamp < next) => return term.clone(),
            // Whoever asks for the very next time goes on like that.
            Some((_, Some(next))) if next.time_ms == stamp.time_ms && undone.stamps_of(key).next().is_none() => {
                self.read_ahead(series, key, next);
                let known = self.0.range((key, next)..=(key, stamp)).next_back().map(|(_, term)| term);
                if let Some(term) = known.filter(|term| term.next.is_none_or(|next| stamp < next)) {
                    return term.clone();
                }
            }
            _ => {}
        }
        self.0.entry((key, stamp)).or_insert(KeyTerm::at(series, undone, key, stamp)).clone()
    }

    /// Notes the next terms from a stamp on, of a key that the wave has not changed. One search takes as long as all these.
    fn read_ahead(&mut self, series: &Series, key: u64, from: Stamp) {
        const SAMPLES: usize = 48;
        let samples = series.since(key, from.time_ms).map(|sample| standing_of(key, sample)).take(SAMPLES);
        for (own @ ((since, _), _), ((next, _), _)) in samples.tuple_windows() {
            if from <= since && since < next {
                self.0.insert((key, since), KeyTerm { own: Some(own), since, next: Some(next) });
            }
        }
    }
}

impl SourceTerm {
    /// By these of the series' keys.
    pub fn as_of(
        &self,
        series: &Series,
        keys: impl IntoIterator<Item = u64>,
        mut term: impl FnMut(u64) -> KeyTerm,
    ) -> Quote {
        // Some update before this time may be missing.
        let (mut quote, mut standing, mut whole_from_ms) = (Quote::FORGOTTEN, Vec::new(), series.gap_ms());
        for key in keys {
            let KeyTerm { own, since, next } = term(key);
            quote.narrow(since, next);
            whole_from_ms = whole_from_ms.max(if own.is_some() { 0 } else { series.whole_from_ms(key) });
            standing.extend(own);
        }
        if whole_from_ms > if self.merge == Merge::Last { quote.since.time_ms + 1 } else { 0 } {
            return quote;
        }
        let value = match (standing.iter().max_by_key(|(order, _)| *order), &self.initial) {
            (None, _) => self.unwritten.clone(),
            (Some((_, newest)), _) if self.merge == Merge::Last => newest.clone(),
            (_, Value::Int(_)) => self.sum_of::<i64>(&standing),
            _ => self.sum_of::<f64>(&standing),
        };
        Quote { value: Some(value), ..quote }
    }

    fn sum_of<N: Number>(&self, standing: &[StandingPrice]) -> Value {
        let (mut sum, values) = (N::Sum::default(), standing.iter().map(|(_, value)| value));
        values.chain([&self.initial]).flat_map(N::from_value).for_each(|term| sum.add(term));
        sum.get().and_then(N::into_value).unwrap_or_else(|error| error.into_value("a price"))
    }
}
