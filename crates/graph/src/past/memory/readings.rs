//! The newest readings of each key of one source.

use crate::past::series::{OldSeries, Revised};
use crate::{Result, Table, Value};
use serde::{Deserialize, Serialize};

/// A key below this has a series of its own.
const LOW_KEYS: u64 = 8;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct OldReadings {
    low: Vec<OldSeries>,
    high: Option<Box<High>>,
}

/// The other keys share two tables, so that the source's root stays small however many there are.
#[derive(Default, Serialize, Deserialize)]
struct High {
    spans: Table<u64, Span>,
    /// By key and time.
    readings: Table<(u64, u64), Revised>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Span {
    /// What was before this time is forgotten.
    first_ms: u64,
    newest_ms: u64,
    count: usize,
}

impl OldReadings {
    pub fn is_empty(&self) -> bool {
        self.low.is_empty() && self.high.is_none()
    }

    pub fn newest_ms(&self) -> Option<u64> {
        let high = self.high.iter().flat_map(|high| high.spans.iter().map(|(_, span)| span.newest_ms));
        self.low.iter().filter_map(OldSeries::newest).chain(high).max()
    }

    pub fn has_key(&self, key: u64) -> bool {
        match &self.high {
            Some(high) if key >= LOW_KEYS => high.spans.get(key).is_some(),
            _ => self.low(key).is_some_and(|series| series.newest().is_some()),
        }
    }

    /// The key's readings before this time are forgotten.
    #[inline]
    pub fn first_ms(&self, key: u64) -> u64 {
        match &self.high {
            Some(high) if key >= LOW_KEYS => high.spans.get(key).map_or(0, |span| span.first_ms),
            _ => self.low(key).map_or(0, OldSeries::first),
        }
    }

    /// The value and its revision.
    #[inline]
    pub fn get(&self, key: u64, at_ms: u64) -> Option<(Value, u64)> {
        let revised = match &self.high {
            Some(high) if key >= LOW_KEYS => {
                high.spans.get(key).filter(|span| at_ms <= span.newest_ms)?;
                high.readings.get((key, at_ms))
            }
            _ => self.low(key)?.0.get(at_ms),
        };
        revised.map(Revised::into_parts)
    }

    /// Adds or replaces a reading, forgets all but the key's newest `count`, and gives [`first_ms`](Self::first_ms).
    #[inline]
    pub fn set(&mut self, key: u64, at_ms: u64, value: &Value, revision: u64, count: usize) -> u64 {
        if key >= LOW_KEYS {
            return self.high.get_or_insert_default().set(key, at_ms, Revised::new(value, revision), count);
        }
        if self.low.len() <= key as usize {
            self.low.reserve_exact(key as usize + 1 - self.low.len());
            self.low.resize_with(key as usize + 1, OldSeries::default);
        }
        self.low[key as usize].set(at_ms, value, revision, count);
        self.low[key as usize].first()
    }

    /// The usual case of [`set`](Self::set). It does nothing, and gives false, unless this is a low key's newest.
    #[inline(always)]
    pub fn push_int(&mut self, key: u64, at_ms: u64, int: i64, count: usize) -> bool {
        let is_older = |series: &&mut OldSeries| series.newest().is_some_and(|newest_ms| newest_ms < at_ms);
        let series = self.low.get_mut(key as usize).filter(is_older);
        series.map(|series| series.set(at_ms, &Value::Int(int), 0, count)).is_some()
    }

    /// Fetches what [`push_int`](Self::push_int) will touch.
    #[inline]
    pub fn warm(&self, key: u64) -> u64 {
        self.low(key).map_or(0, |series| series.newest().unwrap_or(0) | series.0.oldest().unwrap_or(0))
    }

    #[inline]
    fn low(&self, key: u64) -> Option<&OldSeries> {
        self.low.get(key as usize)
    }

    /// Each with its key and time.
    pub fn iter(&self) -> impl Iterator<Item = ((u64, u64), Value)> {
        self.revised().map(|(place, (value, _))| (place, value))
    }

    /// And with its revision.
    pub fn revised(&self) -> impl Iterator<Item = ((u64, u64), (Value, u64))> {
        let low = (0..).zip(&self.low).flat_map(|(key, it)| it.0.range(..).map(move |(at_ms, it)| ((key, at_ms), it)));
        let high = self.high.iter().flat_map(|high| high.readings.iter());
        low.chain(high).map(|(place, revised)| (place, revised.into_parts()))
    }

    /// As [`iter`](Self::iter), but of each key only so many, newest first.
    pub fn last(&self, count: usize) -> impl Iterator<Item = ((u64, u64), Value)> {
        let low = (0..self.low.len() as u64).map(|key| (key, u64::MAX));
        let high = self.high.iter().flat_map(|high| high.spans.iter().map(|(key, span)| (key, span.newest_ms)));
        let as_of = |key: u64, at_ms: u64| match &self.high {
            Some(high) if key >= LOW_KEYS => {
                let (place, revised) = high.readings.at_or_before((key, at_ms)).filter(|(place, _)| place.0 == key)?;
                Some((place, revised.into_parts().0))
            }
            _ => self.low(key)?.as_of(at_ms).map(|(at_ms, value)| ((key, at_ms), value)),
        };
        low.chain(high).flat_map(move |(key, newest_ms)| {
            let earlier = move |&((_, at_ms), _): &((u64, u64), Value)| as_of(key, at_ms.checked_sub(1)?);
            std::iter::successors(as_of(key, newest_ms), earlier).take(count)
        })
    }

    pub fn convert(&mut self, convert: &impl Fn(&Value) -> Result<Value>) -> Result<()> {
        self.low.iter_mut().try_for_each(|series| series.convert(convert))?;
        if let Some(High { readings, .. }) = self.high.as_deref_mut() {
            *readings = readings.iter().map(|(place, it)| Ok((place, it.convert(convert)?))).collect::<Result<_>>()?;
        }
        Ok(())
    }
}

impl High {
    #[inline(never)]
    fn set(&mut self, key: u64, at_ms: u64, revised: Revised, count: usize) -> u64 {
        let Self { spans, readings } = self;
        spans.update(key, |span| {
            if at_ms > span.newest_ms {
                readings.insert_new((key, at_ms), revised);
                (span.newest_ms, span.count) = (at_ms, span.count + 1);
            } else {
                span.count += usize::from(readings.insert((key, at_ms), revised).is_none());
            }
            while span.count > count {
                let (oldest, _) = readings.at_or_after((key, span.first_ms)).expect("it was counted");
                readings.remove_held(oldest);
                (span.first_ms, span.count) = (oldest.1 + 1, span.count - 1);
            }
            span.first_ms
        })
    }
}
