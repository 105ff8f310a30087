//! When a fact holds.

use wavefront_graph::WaveTime;

pub const NEVER: u64 = u64::MAX;

/// When an update was made. They sort in order of time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment {
    /// A reading's `at_ms`, or the time of an undated update's wave.
    pub time_ms: u64,
    /// Of an undated update, and 0 for a reading.
    pub wave: u64,
    /// What calendars go by: `at_ms` again, or the wave's clock.
    pub date_ms: u64,
    /// It is a date that comes before the waves of its millisecond.
    pub is_before_waves: bool,
    /// If an earlier amount takes its price from here: whether that is dated. Edits hold for it as for that amount.
    pub lends_to_dated: Option<bool>,
}

impl Moment {
    pub fn dated(at_ms: u64) -> Self {
        Self { time_ms: at_ms, wave: 0, date_ms: at_ms, ..Self::default() }
    }

    pub fn of_wave(wave: u64, time: WaveTime) -> Self {
        Self { time_ms: time.time_ms, wave, date_ms: time.clock_ms(), ..Self::default() }
    }

    /// How far the clocks are behind wave time.
    pub fn skew_ms(self) -> i64 {
        self.time_ms.wrapping_sub(self.date_ms) as i64
    }

    pub fn is_dated(self) -> bool {
        self.wave == 0
    }

    /// Whether an update of that moment is part of the price of this one. A date sees every wave of its millisecond.
    pub fn sees(self, update: Self) -> bool {
        (update.time_ms, update.wave)
            <= (self.time_ms, if self.is_dated() && !self.is_before_waves { u64::MAX } else { self.wave })
    }
}

/// From when an edit holds: for dated amounts, and by wave time for undated ones.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Onset {
    pub date_ms: u64,
    pub time_ms: u64,
}

impl Onset {
    pub const ALWAYS: Self = Self { date_ms: 0, time_ms: 0 };

    #[inline]
    fn ms_for(self, at: Moment) -> u64 {
        if at.lends_to_dated.unwrap_or(at.is_dated()) { self.date_ms } else { self.time_ms }
    }

    /// Its first dated moment, and its first undated one.
    pub fn moments(self) -> [Moment; 2] {
        [Moment::dated(self.date_ms), Moment { wave: 1, ..Moment::dated(self.time_ms) }]
    }
}

/// A part of a definition over time. At each moment, the last edit that covers it holds.
#[derive(Clone, Debug, Default)]
pub struct Steps<T> {
    first: T,
    edits: Vec<(Onset, T)>,
}

impl<T> Steps<T> {
    pub fn new(first: T) -> Self {
        Self { first, edits: Vec::new() }
    }

    pub fn set(&mut self, onset: Onset, value: T) {
        self.edits.retain(|(other, _)| other.date_ms < onset.date_ms || other.time_ms < onset.time_ms);
        if onset == Onset::ALWAYS { self.first = value } else { self.edits.push((onset, value)) }
    }

    /// Changes whatever holds from then on, so later steps keep what they have changed.
    pub fn amend(&mut self, onset: Onset, change: impl Fn(&T) -> T) {
        let later = |other: &Onset| Onset {
            date_ms: onset.date_ms.max(other.date_ms),
            time_ms: onset.time_ms.max(other.time_ms),
        };
        let again: Vec<_> = self.edits.iter().map(|(other, value)| (later(other), change(value))).collect();
        for (onset, value) in [(onset, change(&self.first))].into_iter().chain(again) {
            self.set(onset, value);
        }
    }

    #[inline]
    pub fn at(&self, moment: Moment) -> &T {
        self.edits
            .iter()
            .rfind(|(onset, _)| onset.ms_for(moment) <= moment.time_ms)
            .map_or(&self.first, |(_, value)| value)
    }

    pub fn newest(&self) -> &T {
        self.edits.last().map_or(&self.first, |(_, value)| value)
    }

    pub fn next_step(&self, after_ms: u64) -> u64 {
        self.step_after(Moment::dated(after_ms))
    }

    pub fn step_after(&self, at: Moment) -> u64 {
        self.edits.iter().map(|(onset, _)| onset.ms_for(at)).filter(|&ms| ms > at.time_ms).min().unwrap_or(NEVER)
    }

    /// Those that hold at some moment from then on, dated or not.
    pub fn since(&self, from_ms: u64) -> impl Iterator<Item = &T> {
        let onsets = self.edits.iter().flat_map(|(onset, _)| [onset.date_ms, onset.time_ms]);
        let times = onsets.filter(move |&ms| ms > from_ms).chain([from_ms]);
        times.flat_map(|ms| [0, 1].map(|wave| self.at(Moment { wave, ..Moment::dated(ms) })))
    }

    pub fn all(&self) -> impl Iterator<Item = &T> {
        [&self.first].into_iter().chain(self.edits.iter().map(|(_, value)| value))
    }

    pub fn all_mut(&mut self) -> impl Iterator<Item = &mut T> {
        [&mut self.first].into_iter().chain(self.edits.iter_mut().map(|(_, value)| value))
    }
}
