//! A key's reading of one time, with those before and after it, which is all that most corrections need.

use super::datum::{Datum, Direction, KnownBy, Place};
use super::packed::DAY_MS;
use super::run::ScanExtent;
use super::stretch::Stretch;
use std::cmp::Ordering;

/// Each layer of a store offers it the data that it has nearest to the time, the uppermost layer first.
#[derive(Clone)]
pub(crate) struct Neighbours {
    pub(super) time_ms: u64,
    pub(super) extent: ScanExtent,
    /// `None` if there is none within the extent.
    pub before: Option<Datum>,
    pub own: Option<Datum>,
    pub after: Option<Datum>,
    /// Whether it has met only points in time, of which a time has at most one.
    pub(super) are_points: bool,
}

impl Neighbours {
    pub(super) fn new(key: u64, time_ms: u64, reach_ms: u64) -> Self {
        // So it meets few buckets.
        let reach_ms = reach_ms.min(DAY_MS);
        let first = Place::first(key, time_ms.saturating_sub(reach_ms));
        let last = Place::last(key, time_ms.saturating_add(reach_ms));
        let extent = ScanExtent { first, last, direction: Direction::Rising };
        Self { time_ms, extent, before: None, own: None, after: None, are_points: true }
    }

    /// Where the data of its time begin.
    pub(super) fn place(&self) -> Place {
        Place::first(self.extent.first.key, self.time_ms)
    }

    #[inline]
    pub(super) fn offer(&mut self, datum: Datum) {
        if !(self.extent.first.time_ms..=self.extent.last.time_ms).contains(&datum.time_ms) {
            return;
        }
        self.are_points &= datum.known_by == KnownBy::Span && datum.span_ms == 0;
        let nearest = match datum.time_ms.cmp(&self.time_ms) {
            Ordering::Less => &mut self.before,
            Ordering::Equal => &mut self.own,
            Ordering::Greater => &mut self.after,
        };
        let distance = |datum: &Datum| datum.time_ms.abs_diff(self.time_ms);
        if nearest.as_ref().is_none_or(|known| distance(&datum) < distance(known)) {
            *nearest = Some(datum);
        }
    }

    pub(super) fn offer_stretch(&mut self, stretch: &Stretch) {
        let row = stretch.count_before_ms(self.time_ms);
        (row.saturating_sub(1)..stretch.len().min(row + 2)).for_each(|row| self.offer(stretch.get(row)));
    }
}
