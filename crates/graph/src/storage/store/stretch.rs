//! Regular data as one column, which is how they are written, merged and read again in bulk.

use super::datum::{Datum, KnownBy, Place};
use super::run::ScanExtent;
use crate::Value;
use crate::storage::chunk::chunk_bytes;
use crate::types::quality::Grade;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// The most lone data that are sealed at once. Other sizes follow it, so that tests with small chunks meet every case.
pub(super) fn batch_len_max() -> usize {
    (chunk_bytes() / 64).max(2)
}

/// One datum, or several at regular times that differ in nothing else but their numbers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Stretch {
    pub first: Datum,
    /// The step, and the [bits](Datum::bits) of all its data.
    column: Option<Box<(u64, Vec<i64>)>>,
}

impl From<Datum> for Stretch {
    fn from(first: Datum) -> Self {
        Self { first, column: None }
    }
}

impl Stretch {
    /// There are the bits of at least one number, and `like` gives all else.
    pub fn new(like: Datum, step_ms: u64, ints: Vec<i64>) -> Self {
        let first = like.with_bits(like.time_ms, ints[0]);
        Self { first, column: (ints.len() > 1).then(|| Box::new((step_ms, ints))) }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.column.as_ref().map_or(1, |column| column.1.len())
    }

    /// 0 for one datum.
    #[inline]
    pub fn step_ms(&self) -> u64 {
        self.column.as_ref().map_or(0, |column| column.0)
    }

    #[inline]
    pub fn ints(&self) -> Option<&[i64]> {
        self.first.int().and(self.bits())
    }

    /// `None` for one datum that has no int.
    #[inline]
    pub(super) fn bits(&self) -> Option<&[i64]> {
        match (&self.column, &self.first.value) {
            (Some(column), _) => Some(&column.1),
            (None, Some(Value::Int(int))) => Some(std::slice::from_ref(int)),
            _ => None,
        }
    }

    #[inline]
    pub fn time_ms(&self, row: usize) -> u64 {
        self.first.time_ms + row as u64 * self.step_ms()
    }

    #[inline]
    pub fn last_ms(&self) -> u64 {
        self.time_ms(self.len() - 1)
    }

    #[inline]
    pub fn get(&self, row: usize) -> Datum {
        crate::types::work::step();
        match &self.column {
            Some(column) => self.first.with_bits(self.time_ms(row), column.1[row]),
            None => self.first.clone(),
        }
    }

    pub fn data(&self) -> impl Iterator<Item = Datum> {
        (0..self.len()).map(|row| self.get(row))
    }

    /// How many of its data are from before this time.
    #[inline]
    pub fn count_before_ms(&self, time_ms: u64) -> usize {
        match time_ms.saturating_sub(self.first.time_ms) {
            0 => 0,
            _ if time_ms > self.last_ms() => self.len(),
            elapsed_ms => elapsed_ms.div_ceil(self.step_ms()) as usize,
        }
    }

    /// How many of its data lie before this place, or with `is_included` up to it.
    #[inline]
    pub fn count_before(&self, place: Place, is_included: bool) -> usize {
        if self.first.key != place.key {
            return if self.first.key < place.key { self.len() } else { 0 };
        }
        let row = self.count_before_ms(place.time_ms);
        let order = (row < self.len() && self.time_ms(row) == place.time_ms).then(|| self.get(row).place().cmp(&place));
        row + usize::from(order.is_some_and(|order| order.is_lt() || (is_included && order.is_eq())))
    }

    pub fn rows_in(&self, extent: &ScanExtent) -> Range<usize> {
        self.count_before(extent.first, false)..self.count_before(extent.last, true)
    }

    /// `None` if there are no rows.
    pub fn part(&self, rows: Range<usize>) -> Option<Self> {
        match &self.column {
            _ if rows.is_empty() => None,
            Some(column) => Some(Self::new(self.get(rows.start), column.0, column.1[rows].to_vec())),
            None => Some(self.clone()),
        }
    }

    /// `None` if it has nothing there.
    pub fn into_part(self, extent: &ScanExtent) -> Option<Self> {
        let rows = self.rows_in(extent);
        if rows.len() == self.len() { Some(self) } else { self.part(rows) }
    }

    /// Whether all its data do. Of a column's last time, no datum counts as that.
    #[inline]
    fn lies_after(&self, other: &Self) -> bool {
        let order = (self.first.key, self.first.time_ms).cmp(&(other.first.key, other.last_ms()));
        order.is_gt() || (order.is_eq() && other.len() == 1 && self.first.place() > other.first.place())
    }

    /// Takes the int of another reading of one of its places, and keeps its own revision. Tells whether it is one.
    fn take_int(&mut self, other: &Datum) -> bool {
        let sort =
            |it: &Datum| (it.key, it.span_ms, it.count, it.known_by, it.int().is_some(), it.grade() == Grade::OfDial);
        let row = self.count_before_ms(other.time_ms);
        let is_alike = sort(&self.first) == sort(other) && other.known_by == KnownBy::Span;
        let Some(int) = other.int().filter(|_| is_alike && self.time_ms(row) == other.time_ms) else { return false };
        self.column.iter_mut().for_each(|column| column.1[row] = int);
        (row == 0).then(|| self.first.value = Some(Value::Int(int)));
        true
    }

    /// Takes the next one if the two make a stretch, and else gives it back.
    fn join(&mut self, next: Self) -> Option<Self> {
        let step_ms = next.first.time_ms.saturating_sub(self.last_ms());
        let is_regular = step_ms > 0 && [&*self, &next].iter().all(|it| it.len() == 1 || it.step_ms() == step_ms);
        let is_alike = self.first.joins(&next.first);
        let (true, Some(first), Some(only)) =
            (is_regular && is_alike && self.len() < batch_len_max(), self.first.bits(), next.first.bits())
        else {
            return Some(next);
        };
        let (_, bits) = &mut **self.column.get_or_insert_with(|| Box::new((step_ms, vec![first])));
        bits.extend_from_slice(next.bits().unwrap_or(&[only]));
        None
    }
}

/// Adds a stretch that lies after all in the list.
#[inline]
pub(super) fn push(list: &mut Vec<Stretch>, next: Stretch) {
    let rest = match list.last_mut() {
        Some(last) if last.first.key == next.first.key => last.join(next),
        _ => Some(next),
    };
    list.extend(rest);
}

/// Puts a stretch into a rising list. Of several data, none may lie among those of the list.
fn insert(list: &mut Vec<Stretch>, new: Stretch) {
    let place = new.first.place();
    let is_before = |it: &Stretch| it.first.key < place.key || it.count_before(place, false) == it.len();
    let index = list.partition_point(is_before);
    (index..list.len()).for_each(|_| crate::types::work::step());
    match list.get(index).map(|old| (old, old.count_before(place, true))) {
        Some((old, passed @ 1..)) => {
            let parts = [old.part(0..old.count_before(place, false)), Some(new), old.part(passed..old.len())];
            list.splice(index..=index, parts.into_iter().flatten());
        }
        _ => {
            let apart = match list[..index].last_mut() {
                Some(before) => before.join(new),
                None => Some(new),
            };
            apart.into_iter().for_each(|apart| list.insert(index, apart));
        }
    }
}

/// Those of a rising list that may have data in the extent.
pub(super) fn touching<'a>(list: &'a [Stretch], &ScanExtent { first, last, .. }: &ScanExtent) -> &'a [Stretch] {
    let list = &list[list.partition_point(|it| (it.first.key, it.last_ms()) < (first.key, first.time_ms))..];
    &list[..list.partition_point(|it| (it.first.key, it.first.time_ms) <= (last.key, last.time_ms))]
}

/// Makes one rising list of several that follow each other. A later one's datum hides an earlier one's at its place.
pub(super) fn merge(mut layers: Vec<Stretch>) -> Vec<Stretch> {
    layers.sort_by_key(|stretch| stretch.first.key);
    // What lies after the next one waits in reverse, so a row of them that belongs far in front moves the rest only once.
    let (mut merged, mut later) = (Vec::<Stretch>::with_capacity(layers.len()), Vec::<Stretch>::new());
    for next in layers {
        while let Some(earlier) = later.pop_if(|it| !it.lies_after(&next)) {
            merged.push(earlier);
        }
        while let Some(after) = merged.pop_if(|it| it.lies_after(&next)) {
            crate::types::work::step();
            later.push(after);
        }
        overlay(&mut merged, next);
    }
    merged.extend(later.into_iter().rev());
    merged
}

pub(super) type StretchMerge = fn(Vec<Stretch>) -> Vec<Stretch>;

/// The same for one key, and a reader who needs no revisions. A corrected reading then mostly leaves its day in one piece.
pub(super) fn merge_values(mut layers: Vec<Stretch>) -> Vec<Stretch> {
    const LAYERS_MAX: usize = 16;
    for place in (1..layers.len().min(LAYERS_MAX)).rev() {
        let (below, [top, ..]) = layers.split_at_mut(place) else { unreachable!("it is there") };
        let spans_it = |it: &&mut Stretch| (it.first.time_ms..=it.last_ms()).contains(&top.first.time_ms);
        if top.len() == 1 && below.iter_mut().rfind(spans_it).is_some_and(|nearest| nearest.take_int(&top.first)) {
            layers.remove(place);
        }
    }
    if layers.len() > 1 { merge(layers) } else { layers }
}

/// Puts a stretch into a rising list, where it hides the data of its places.
#[inline]
pub(super) fn overlay(list: &mut Vec<Stretch>, next: Stretch) {
    crate::types::work::step();
    let Datum { key, time_ms, .. } = next.first;
    if list.last().is_none_or(|last| (last.first.key, last.last_ms()) < (key, time_ms)) {
        return push(list, next);
    }
    if let Some(last) =
        list.last_mut().filter(|it| it.len() + next.len() == 2 && it.first.place() == next.first.place())
    {
        return *last = next;
    }
    let extent = ScanExtent { last: Place::last(key, next.last_ms()), ..ScanExtent::from(next.first.place()) };
    if touching(list, &extent).is_empty() {
        insert(list, next);
    } else {
        next.data().for_each(|datum| insert(list, datum.into()));
    }
}

pub(super) fn len_of(list: &[Stretch]) -> usize {
    list.iter().map(Stretch::len).sum()
}

/// Cuts them where the days change, and so that each fits a page.
pub(super) fn by_day(list: Vec<Stretch>, day_ms: u64) -> Vec<Stretch> {
    let mut cut = Vec::with_capacity(2 * list.len());
    for stretch in list {
        if stretch.first.time_ms / day_ms == stretch.last_ms() / day_ms && stretch.len() <= batch_len_max() {
            cut.push(stretch);
            continue;
        }
        let mut start = 0;
        while start < stretch.len() {
            let end = stretch
                .count_before_ms((stretch.time_ms(start) / day_ms + 1).saturating_mul(day_ms))
                .clamp(start + 1, start + batch_len_max());
            cut.extend(stretch.part(std::mem::replace(&mut start, end)..end));
        }
    }
    cut
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng};

    #[test]
    fn a_merge_cuts_and_joins_as_putting_in_each_layer_does() {
        let mut random = rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(1);
        for known_by in [KnownBy::Span, KnownBy::Content].repeat(500) {
            let mut draw = |_| {
                let (key, time_ms) = (random.random_range(0..2), random.random_range(0..40));
                let like = Datum { key, time_ms, count: 1, known_by, value: Some(Value::Int(0)), ..Datum::default() };
                let ints = Vec::from_iter((0..random.random_range(1..4)).map(|_| random.random_range(0..3)));
                Stretch::new(like, random.random_range(1..3), ints)
            };
            let (mut layers, mut one_by_one) = (Vec::from_iter((0..30).map(&mut draw)), Vec::new());
            let merged = merge(layers.clone());
            layers.sort_by_key(|layer| layer.first.key);
            layers.into_iter().for_each(|layer| overlay(&mut one_by_one, layer));
            assert_eq!(merged, one_by_one);
        }
    }

    #[test]
    fn a_merge_of_values_differs_only_in_revisions_and_cuts() {
        let mut random = rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(1);
        let values =
            |list: Vec<Stretch>| Vec::from_iter(list.iter().flat_map(Stretch::data).map(|it| Datum { tag: 0, ..it }));
        for count in (1..24).cycle().take(2000) {
            let mut draw = |tag| {
                let (time_ms, [span_ms, count]) =
                    (random.random_range(0..20), [0, 1].map(|it| it ^ u64::from(random.random_ratio(1, 6))));
                let like = Datum { time_ms, span_ms, tag, count, value: Some(Value::Int(0)), ..Datum::default() };
                let len = [1, 1, 7][random.random_range(0..3)];
                Stretch::new(like, random.random_range(1..3), (0..len).map(|_| random.random_range(0..99)).collect())
            };
            let layers = Vec::from_iter((0..count).map(&mut draw));
            assert_eq!(values(merge_values(layers.clone())), values(merge(layers)));
        }
    }

    #[test]
    #[cfg(debug_assertions)]
    fn runs_that_came_newest_first_merge_in_linear_time() {
        let event = |time_ms: u64| Datum { time_ms, tag: time_ms, ..Datum::default() }.into();
        let layers = Vec::from_iter((0..50).rev().flat_map(|run| run * 100..run * 100 + 100).map(event));
        assert!(crate::work::steps_of(|| assert_eq!(merge(layers).len(), 5000)) < 4 * 5000);
    }
}
