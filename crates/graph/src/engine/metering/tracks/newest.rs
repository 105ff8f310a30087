//! When each meter last reported, and what.

use super::rule::Gain;
use crate::limits::DUE_LEAD_MS;
use crate::storage::store::{Direction, Sample, Series};
use crate::types::piece::Arrival;
use crate::{Change, Settlement, Table, Tracking, Value};
use serde::{Deserialize, Serialize};

/// What a series does not tell of that. Times are wave times.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Newest {
    by_key: Table<u64, HeardReading>,
    /// The last report from before the track began whose key is not known.
    pub unkeyed_ms: Option<u64>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct HeardReading {
    /// When its latest reading was taken. One that was dated ahead counts from its arrival.
    dated_ms: Option<u64>,
    undated: Option<(u64, Value)>,
    /// What its last sample added on each track. The sample before it may expire while the meter is fresh.
    added: Vec<Added>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Added {
    pub of: Tracking,
    /// The sample's stamp.
    pub by: u64,
    /// `None` if it had expired before a withdrawal made it the last.
    pub gain: Option<Gain>,
}

/// The latest end of the key's readings, which need not be that of the one that began last.
fn taken_ms(series: &Series, key: u64) -> Option<u64> {
    let newest = series.newest_dated(key)?;
    let near = series.since(key, newest.time_ms.saturating_sub(series.dated.head(key).span_ms_max));
    near.filter_map(|sample| sample.until_ms).chain([newest.until_ms.unwrap_or(newest.time_ms)]).max()
}

/// The same as a wave time, for an edit while the clocks are set back. A reading that is not due by those came before that.
fn found_ms(series: &Series, key: u64, &Settlement { clock_ms, time_ms, .. }: &Settlement) -> Option<u64> {
    let due_ms = clock_ms + DUE_LEAD_MS;
    let by_waves =
        |ms: u64| if ms > due_ms { ms.min(time_ms) } else { time_ms.saturating_sub(clock_ms.saturating_sub(ms)) };
    let earlier = series.dated.range((key, series.dated.head(key)), 0..=due_ms, Direction::Falling);
    let ends = earlier.filter(|it| it.count > 0).map(|it| it.time_ms + it.span_ms);
    ends.filter(|&ms| ms <= due_ms).take(1).chain(taken_ms(series, key)).map(by_waves).max()
}

impl Newest {
    pub(super) fn of(series: &Series, standing: Vec<Sample>, edit: Option<&Settlement>) -> Self {
        let dated_ms = |key| match edit.filter(|it| it.clock_ms != it.time_ms) {
            Some(edit) => found_ms(series, key, edit),
            None => taken_ms(series, key),
        };
        let dated = |key| (key, HeardReading { dated_ms: dated_ms(key), ..HeardReading::default() });
        let mut newest = Self { by_key: series.keys().map(dated).collect(), unkeyed_ms: None };
        let kept = series.keys().filter_map(|key| series.newest(key));
        let kept = kept.filter(|last| last.arrival.is_some() && !last.value.is_error());
        for Sample { key, time_ms, value, .. } in kept.chain(standing) {
            let known_ms = newest.by_key.get(key).and_then(|heard| heard.undated).map(|(known_ms, _)| known_ms);
            if !value.is_error() || known_ms != Some(time_ms) {
                newest.hear_undated(key, time_ms, value);
            }
        }
        newest
    }

    fn hear_undated(&mut self, key: u64, time_ms: u64, value: Value) {
        self.by_key.update(key, |heard| heard.undated = Some((time_ms, value)));
    }

    pub(super) fn take(&mut self, change: &Change<Value>, series: &Series, arrival: Arrival) {
        let by_waves = |at_ms: u64| at_ms.saturating_add_signed(arrival.behind_ms).min(arrival.time_ms);
        match (change.until_ms.or(change.at_ms), &change.old, &change.new) {
            (None, _, Some(new)) => self.hear_undated(change.key, arrival.time_ms, new.clone()),
            (Some(at_ms), None, Some(_)) => {
                self.by_key.update(change.key, |heard| heard.dated_ms = heard.dated_ms.max(Some(by_waves(at_ms))));
            }
            (Some(_), Some(_), None) => {
                let left_ms = taken_ms(series, change.key).map(by_waves);
                self.by_key.update(change.key, |heard| heard.dated_ms = heard.dated_ms.min(left_ms));
            }
            // A revision is no sign of life.
            _ => {}
        }
    }

    pub(super) fn note_added(&mut self, key: u64, added: Added) {
        self.by_key.update(key, |heard| match heard.added.iter_mut().find(|known| known.of == added.of) {
            Some(known) if known.by == added.by && added.gain.is_none() => {}
            Some(known) => *known = added,
            None => heard.added.push(added),
        });
    }

    pub(super) fn added(&self, key: u64, of: Tracking) -> Option<Added> {
        self.by_key.get(key)?.added.into_iter().find(|added| added.of == of)
    }

    /// Rising. A key may have had all its readings withdrawn.
    pub fn keys(&self) -> impl Iterator<Item = u64> {
        self.by_key.iter().map(|(key, _)| key)
    }

    /// Each key's last undated update, with its time.
    pub fn undated(&self) -> impl Iterator<Item = (u64, (u64, Value))> {
        self.by_key.iter().filter_map(|(key, heard)| Some((key, heard.undated?)))
    }

    pub fn heard_ms(&self, key: u64) -> Option<u64> {
        let HeardReading { dated_ms, undated, .. } = self.by_key.get(key)?;
        dated_ms.max(undated.map(|(time_ms, _)| time_ms))
    }

    pub fn value(&self, key: u64, series: &Series) -> Option<Value> {
        let dated = series.newest_dated(key).map(|reading| (reading.time_ms, reading.value));
        dated
            .into_iter()
            .chain(self.by_key.get(key)?.undated)
            .max_by_key(|&(time_ms, _)| time_ms)
            .map(|(_, value)| value)
    }
}
