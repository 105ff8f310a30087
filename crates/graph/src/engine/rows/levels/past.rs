//! Which update of a source stood at each time, and the times of which nobody can tell that.

use crate::Value;
use crate::storage::store::{Direction, Sample, Series};
use itertools::Itertools;
use std::collections::BTreeMap;
use std::ops::Range;

/// Once a step has had so many samples, a search for its last ones is quicker than reading on.
const DENSE: usize = 64;

pub(crate) enum SourcePast<'a> {
    Plain {
        series: &'a Series,
        /// Each key's last undated update, if the series may lack it.
        last_undated: BTreeMap<u64, Sample>,
        /// Times of which the source lacks updates, whatever their keys.
        unkept: Vec<Range<u64>>,
        /// Until then it had undated updates whose keys nothing has noted.
        lost_keys_ms: Option<u64>,
    },
    Keyed {
        /// Rising, of the parts that are held.
        keys: Box<dyn Fn() -> Vec<u64> + 'a>,
        of_key: Box<dyn Fn(u64) -> KeyPast<'a> + 'a>,
    },
}

pub(crate) struct KeyPast<'a> {
    pub series: &'a Series,
    pub key: u64,
    /// Its last undated update, which the series may lack.
    pub last_undated: Option<Sample>,
    /// It may have had others before this time, which the series lacks too.
    pub unkept_until_ms: u64,
    /// A mapping's intervals hold from their starts.
    pub has_ends: bool,
}

/// Of two updates, the later in this order stands: by time, the undated last, then by arrival and by key.
pub(super) type UpdateOrder = (u64, Option<(u64, u64)>, u64);

/// A key at one time.
#[derive(Clone, PartialEq)]
pub(super) struct KeyReport {
    pub order: UpdateOrder,
    pub value: Value,
    /// When the latest of its updates was due.
    pub heard_ms: u64,
}

impl<'a> SourcePast<'a> {
    /// Rising.
    pub(super) fn keys(&self) -> Vec<u64> {
        match self {
            Self::Plain { series, last_undated, .. } => {
                series.keys().merge(last_undated.keys().copied()).dedup().collect()
            }
            Self::Keyed { keys, .. } => keys(),
        }
    }

    pub(super) fn unkept(&self) -> Vec<Range<u64>> {
        if let Self::Plain { unkept, .. } = self { unkept.clone() } else { Vec::new() }
    }

    pub(super) fn lost_keys_ms(&self) -> Option<u64> {
        if let Self::Plain { lost_keys_ms, .. } = self { *lost_keys_ms } else { None }
    }

    pub(super) fn of_key(&self, key: u64) -> KeyPast<'a> {
        match self {
            Self::Plain { series, last_undated, .. } => {
                let last_undated = last_undated.get(&key).cloned();
                KeyPast { series, key, last_undated, unkept_until_ms: 0, has_ends: true }
            }
            Self::Keyed { of_key, .. } => of_key(key),
        }
    }
}

impl KeyPast<'_> {
    /// Each ends when the newest of the updates that are gone was due, since that one is still known.
    pub(super) fn unkept(&self) -> impl Iterator<Item = Range<u64>> + use<> {
        let (series, key) = (self.series, self.key);
        let dated = series
            .dated
            .floor(key)
            .map(|floor| series.dated.lost_from_ms(key).unwrap_or(0)..floor.until_ms().unwrap_or(floor.time_ms));
        let undated = series.undated_floor_ms(key).zip(series.lost().undated).map(|(ms, lost)| lost.start..ms);
        dated.into_iter().chain(undated).chain(Some(0..self.unkept_until_ms)).filter(|times| !times.is_empty())
    }

    /// The one that stood at this time, and all later ones.
    pub(super) fn values_from(&self, time_ms: u64) -> Vec<Value> {
        self.since(self.start_ms(time_ms)).chain(self.last_undated.clone()).map(|sample| sample.value).collect()
    }

    /// Each value that has given way to another, with the times for which it stood. `None` is that before the first.
    pub(super) fn former_values(&self) -> Vec<(Option<Value>, Range<u64>)> {
        let samples = self.since(0).merge_by(self.last_undated.clone(), |one, other| one.time_ms <= other.time_ms);
        let steps = [(None, 0)].into_iter().chain(samples.map(|it| (Some(it.value), it.time_ms)));
        let ended = steps.tuple_windows().map(|((value, from_ms), (_, until_ms))| (value, from_ms..until_ms));
        ended.filter(|(_, times)| !times.is_empty()).collect()
    }

    /// Reports each of these rising times at which the key differs from the time before.
    pub(super) fn follow(&self, times_ms: &[u64], mut each: impl FnMut(usize, KeyReport)) {
        let Some(&first_ms) = times_ms.first() else { return };
        let mut samples = self.since(self.start_ms(first_ms)).peekable();
        // They have begun, and are not yet due.
        let mut waiting = Vec::from_iter(self.last_undated.clone());
        let mut standing = None::<KeyReport>;
        for (step, &now_ms) in times_ms.iter().enumerate() {
            let (before, mut count) = (standing.clone(), 0);
            while let Some(sample) = samples.next_if(|it| it.time_ms <= now_ms) {
                count += 1;
                if let Some(start_ms) =
                    (count == DENSE).then(|| self.start_ms(now_ms)).filter(|&it| it > sample.time_ms)
                {
                    samples = self.since(start_ms).peekable();
                }
                match self.due_ms(&sample) <= now_ms {
                    true => self.take(&mut standing, sample),
                    false => waiting.push(sample),
                }
            }
            waiting.extract_if(.., |it| self.due_ms(it) <= now_ms).for_each(|due| self.take(&mut standing, due));
            standing.iter().filter(|_| standing != before).for_each(|report| each(step, report.clone()));
        }
    }

    fn take(&self, standing: &mut Option<KeyReport>, sample: Sample) {
        // A floor's wave is not known, and it came before all that are kept.
        let arrival = sample.arrival.map(|it| (it.wave.wrapping_add(1), sample.number));
        let (order, heard_ms) = ((sample.time_ms, arrival, sample.key), self.due_ms(&sample));
        let heard_ms = standing.as_ref().map_or(heard_ms, |known| known.heard_ms.max(heard_ms));
        let newer = standing.take().filter(|known| known.order > order);
        *standing = Some(KeyReport { heard_ms, ..newer.unwrap_or(KeyReport { order, value: sample.value, heard_ms }) });
    }

    fn due_ms(&self, sample: &Sample) -> u64 {
        sample.until_ms.filter(|_| self.has_ends).unwrap_or(sample.time_ms)
    }

    /// The samples that began before then have no bearing on this time, nor on later ones.
    fn start_ms(&self, time_ms: u64) -> u64 {
        let span_ms = self.series.dated.head(self.key).span_ms_max;
        let mut surely_due =
            self.series.counted(self.key, 0..(time_ms + 1).saturating_sub(span_ms), Direction::Falling);
        surely_due.next().map_or(0, |last| last.time_ms.saturating_sub(span_ms))
    }

    fn since(&self, time_ms: u64) -> impl Iterator<Item = Sample> + use<'_> {
        self.series.counted(self.key, time_ms..u64::MAX, Direction::Rising).filter_map(Sample::of)
    }
}
