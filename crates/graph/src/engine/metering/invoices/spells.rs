//! Sets of times, kept as spells that do not touch, so that their size follows the breaks and not the readings.

use crate::Table;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::ops::Range;

const TIME_BITS: u32 = 43;
/// The end of a spell that goes on. No reading is dated so late.
pub(super) const OPEN_MS: u64 = (1 << TIME_BITS) - 1;

/// The meter's key, and then the number of the set above the spell's end.
type SpellPlace = (u64, u64);

/// The start of each spell, by its place: in a table, or in a list for each of many keys.
pub(crate) trait Spells: Default + Serialize + DeserializeOwned {
    fn at_or_before(&self, place: SpellPlace) -> Option<(SpellPlace, u64)>;
    fn at_or_after(&self, place: SpellPlace) -> Option<(SpellPlace, u64)>;
    /// The place is free.
    fn insert(&mut self, place: SpellPlace, start_ms: u64);
    fn remove(&mut self, place: SpellPlace);

    /// Those that have a spell.
    fn keys(&self) -> impl Iterator<Item = u64> {
        let from = |key: u64| self.at_or_after((key, 0)).map(|((key, _), _)| key);
        std::iter::successors(from(0), move |key| from(key.checked_add(1)?))
    }
}

pub(crate) type SpellTable = Table<SpellPlace, u64>;

impl Spells for SpellTable {
    fn at_or_before(&self, place: SpellPlace) -> Option<(SpellPlace, u64)> {
        Table::at_or_before(self, place)
    }

    fn at_or_after(&self, place: SpellPlace) -> Option<(SpellPlace, u64)> {
        Table::at_or_after(self, place)
    }

    fn insert(&mut self, place: SpellPlace, start_ms: u64) {
        Table::insert(self, place, start_ms);
    }

    fn remove(&mut self, place: SpellPlace) {
        Table::remove(self, place);
    }
}

/// Rising.
pub(crate) type SpellList = Vec<(SpellPlace, u64)>;

impl Spells for SpellList {
    fn at_or_before(&self, place: SpellPlace) -> Option<(SpellPlace, u64)> {
        self[..self.partition_point(|it| it.0 <= place)].last().copied()
    }

    fn at_or_after(&self, place: SpellPlace) -> Option<(SpellPlace, u64)> {
        self.get(self.partition_point(|it| it.0 < place)).copied()
    }

    fn insert(&mut self, place: SpellPlace, start_ms: u64) {
        Vec::insert(self, self.partition_point(|it| it.0 < place), (place, start_ms));
    }

    fn remove(&mut self, place: SpellPlace) {
        Vec::remove(self, self.partition_point(|it| it.0 < place));
    }
}

/// One set of times among [`Spells`].
#[derive(Clone, Copy)]
pub(super) struct SpellTimes {
    pub key: u64,
    pub number: u64,
}

impl SpellTimes {
    fn place(self, end_ms: u64) -> SpellPlace {
        (self.key, self.number << TIME_BITS | end_ms.min(OPEN_MS))
    }

    fn spell(self, found: Option<(SpellPlace, u64)>) -> Option<Range<u64>> {
        found.filter(|&(it, _)| it == self.place(it.1 & OPEN_MS)).map(|(it, start_ms)| start_ms..it.1 & OPEN_MS)
    }

    /// The last that ends before this time.
    pub fn before(self, all: &impl Spells, time_ms: u64) -> Option<Range<u64>> {
        self.spell(all.at_or_before(self.place(time_ms.checked_sub(1)?)))
    }

    /// Those that end at this time or later, rising.
    pub fn since<S: Spells>(self, all: &S, time_ms: u64) -> impl Iterator<Item = Range<u64>> + use<'_, S> {
        let from = move |time_ms| self.spell(all.at_or_after(self.place(time_ms)));
        std::iter::successors(from(time_ms), move |last| (last.end < OPEN_MS).then(|| from(last.end + 1))?)
    }

    /// Takes out the spells that share a time with these or border on them, and gives the hull of all.
    fn take(self, all: &mut impl Spells, Range { start, end }: Range<u64>) -> Option<Range<u64>> {
        let mut hull = None::<Range<u64>>;
        while let Some(spell) = self.spell(all.at_or_after(self.place(start))).filter(|it| it.start <= end) {
            all.remove(self.place(spell.end));
            hull = Some(hull.map_or(spell.start, |it| it.start)..spell.end);
        }
        hull
    }

    /// Also adds the times up to a neighbour that is at most `bridge_ms` away.
    pub fn add(self, all: &mut impl Spells, times: Range<u64>, bridge_ms: u64) {
        if !times.is_empty() {
            let near = self.take(all, times.start.saturating_sub(bridge_ms)..times.end + bridge_ms);
            let near = near.unwrap_or(times.clone());
            all.insert(self.place(near.end.max(times.end)), near.start.min(times.start));
        }
    }

    pub fn clear(self, all: &mut impl Spells, times: Range<u64>) {
        let Some(hull) = (!times.is_empty()).then(|| self.take(all, times.clone())).flatten() else { return };
        for rest in [hull.start..times.start, times.end..hull.end].into_iter().filter(|it| !it.is_empty()) {
            all.insert(self.place(rest.end), rest.start);
        }
    }
}
