//! How many times a reactor has counted each reading of the inputs that have [joined or left](crate::Tenure) its list.
//!
//! The list has each correction as many times as it has the input now. *Amends* make up the difference.

use crate::types::change::HANDOVER;
use crate::types::hashes::name_hash;
use crate::{Amend, Amending};
use crate::{Change, Table, Value};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use xxhash_rust::xxh3::xxh3_64;

/// Inputs are known by the hashes of their names.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Counted {
    inputs: Table<u64, ListedSpells>,
    /// The increments that are of another spell than their dates suggest. By meter and date, the input and the times.
    strays: Table<(u64, u64), (u64, u32)>,
    /// Of a `register` or an `energy`: the spells of the reactors that have a tenure of it. No reader knows the others'.
    readers: BTreeMap<u64, ListedSpells>,
}

/// The stretches for which an input was listed equally often, with the times of each.
#[derive(Clone, Serialize, Deserialize)]
struct ListedSpells {
    ended: Vec<(End, u32)>,
    times: u32,
}

/// The first wave after a spell.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct End {
    pub wave: u64,
    pub clock_ms: u64,
    /// No reading so far was dated after this.
    pub newest_ms: u64,
}

/// Which of a source's readings came in a later spell than their dates suggest. All its readers share it.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Latecomers {
    /// The [edits](crate::Graph::edits) of the graph in force, and the date of the newest reading from before that.
    pub edits: u64,
    pub newest_ms: u64,
    /// By key and date, the wave in which each came.
    waves: Table<(u64, u64), u64>,
}

impl Latecomers {
    pub fn under(self, edits: u64, newest_ms: u64) -> Box<Self> {
        Box::new(Self { edits, newest_ms, ..self })
    }

    /// Takes a new reading or a correction. Gives the wave in which a corrected one came, if it was late.
    pub fn take(&mut self, change: &Change<Value>, wave: u64) -> Option<u64> {
        let place = (change.key, change.at_ms?);
        let came = change.old.as_ref().and_then(|_| self.waves.get(place));
        if change.old.is_none() && place.1 <= self.newest_ms {
            self.waves.insert(place, wave);
        }
        forget_final(&mut self.waves, change.key, change.final_ms);
        came
    }
}

pub(crate) fn forget_final<V: crate::Row>(table: &mut Table<(u64, u64), V>, meter: u64, final_ms: u64) {
    while let Some((first, _)) = table.at_or_after((meter, 0)).filter(|it| it.0 < (meter, final_ms)) {
        table.remove(first);
    }
}

impl ListedSpells {
    fn following(known: Option<Self>, before: u32, times: u32, end: impl FnOnce() -> Option<End>) -> Self {
        let mut spells = known.unwrap_or(Self { ended: Vec::new(), times: before });
        spells.ended.extend((spells.times != times).then(end).flatten().map(|end| (end, spells.times)));
        Self { times, ..spells }
    }

    fn times_before(&self, is_later: impl Fn(&End) -> bool) -> u32 {
        self.ended.iter().find(|(end, _)| is_later(end)).map_or(self.times, |&(_, times)| times)
    }

    fn times_at(&self, at_ms: u64) -> u32 {
        self.times_before(|end| at_ms <= end.newest_ms)
    }

    fn amends(&self, input: &str, change: &Change<Value>, times: u32) -> impl Iterator<Item = Amend> {
        let is_undoing = times < self.times;
        (0..times.abs_diff(self.times)).map(move |nth| {
            let mut change = change.clone();
            if is_undoing {
                std::mem::swap(&mut change.old, &mut change.new);
            }
            let sort = if is_undoing { Amending::Undoes(nth) } else { Amending::Adds(nth) };
            Amend { input: input.into(), change, sort }
        })
    }
}

impl Counted {
    /// Notes that an input is listed this often from now on. Tells whether that is news.
    pub fn follow(&mut self, input: u64, before: u32, times: u32, end: impl FnOnce() -> Option<End>) -> bool {
        let known = self.inputs.get(input);
        if known.as_ref().is_some_and(|spells| spells.times == times) {
            return false;
        }
        self.inputs.insert(input, ListedSpells::following(known, before, times, end));
        true
    }

    /// The same for all its own readers at once, each with its times before and now.
    pub fn follow_readers(&mut self, readers: &[(u64, u32, u32)], end: End) -> bool {
        let mut known = std::mem::take(&mut self.readers);
        let mut is_news = false;
        for &(reader, before, times) in readers {
            let known = known.remove(&reader);
            is_news |= known.as_ref().is_none_or(|spells| spells.times != times);
            self.readers.insert(reader, ListedSpells::following(known, before, times, || Some(end)));
        }
        is_news || !known.is_empty()
    }

    /// The [handovers](HANDOVER) of its increments: one for each date at which a reactor had it that has since lost it.
    pub fn handovers(&self, passed: &[Change<Value>]) -> Vec<Change<Value>> {
        let increments = passed.iter().take_while(|_| !self.readers.is_empty()).filter(|it| it.is_new());
        let dates = BTreeSet::from_iter(increments.filter_map(|change| change.at_ms));
        let is_handed =
            |&at_ms: &u64| self.readers.values().any(|it| it.times_before(|end| at_ms < end.clock_ms) > it.times);
        dates
            .into_iter()
            .filter(is_handed)
            .map(|at_ms| Change { at_ms: Some(at_ms), origin: HANDOVER, ..Change::JUMP })
            .collect()
    }

    /// Forgets all other inputs, which were removed or replaced. Tells whether there were any.
    pub fn keep_only(&mut self, inputs: &BTreeSet<u64>) -> bool {
        let has_others = self.inputs.len() > inputs.len();
        if has_others {
            self.inputs = self.inputs.iter().filter(|(input, _)| inputs.contains(input)).collect();
            self.strays = self.strays.iter().filter(|(_, (input, _))| inputs.contains(input)).collect();
        }
        has_others
    }

    /// The amends of a source's correction. `came` is the wave of its reading, if that was a [latecomer](Latecomers).
    pub fn correct(&self, name: &str, change: &Change<Value>, came: Option<u64>) -> Vec<Amend> {
        let spells = self.inputs.get(name_hash(name)).expect("it is followed");
        let by_date = || spells.times_at(change.at_ms.unwrap_or(u64::MAX));
        let times = came.map_or_else(by_date, |wave| spells.times_before(|end| wave < end.wave));
        spells.amends(name, change, times).collect()
    }

    /// Takes a wave's increments of an input, and gives their amends.
    ///
    /// One that has a handover is for the readers of its time. Any other new one that comes with a revision may
    /// have been a part of that, and goes where that goes.
    pub fn take(&mut self, name: &str, passed: &[Change<Value>], clock_ms: u64) -> Vec<Amend> {
        let changes = Vec::from_iter(passed.iter().filter(|change| change.origin.is_none()));
        let handed = BTreeSet::from_iter(passed.iter().filter(|it| it.origin == HANDOVER).map(|it| it.at_ms));
        let input = name_hash(name);
        let spells = self.inputs.get(input).expect("it is followed");
        let place = |change: &Change<Value>| {
            let meter = xxh3_64(&(u128::from(input) << 64 | u128::from(change.meter())).to_le_bytes());
            (meter, change.at_ms.unwrap_or(clock_ms))
        };
        let times_of = |place: (u64, u64)| self.strays.get(place).map_or_else(|| spells.times_at(place.1), |it| it.1);
        let revised = changes.iter().copied().filter(|change| change.old.is_some()).map(place);
        let revised: BTreeMap<_, _> = revised.map(|place| (place, times_of(place))).collect();
        let mut amends = Vec::new();
        for change in changes {
            let place @ (meter, at_ms) = place(change);
            let spell = spells.ended.iter().find(|(end, _)| at_ms < end.clock_ms);
            let handed = spell.filter(|_| handed.contains(&change.at_ms)).map(|(_, times)| times);
            let later = revised.range(place..=(meter, u64::MAX)).next();
            let whole = later.or_else(|| spell.and(revised.range((meter, 0)..place).next_back())).map(|(_, it)| it);
            let times = *revised.get(&place).or(handed).or(whole).unwrap_or(&spells.times);
            if times != spells.times_at(at_ms) {
                self.strays.insert(place, (input, times));
            } else if self.strays.get(place).is_some() {
                self.strays.remove(place);
            }
            forget_final(&mut self.strays, meter, change.final_ms);
            amends.extend(spells.amends(name, change, times));
        }
        amends
    }
}

impl Counted {
    /// How often the input was listed from each time on.
    pub fn listings(&self, input: u64) -> Option<Vec<(u64, u32)>> {
        let ListedSpells { ended, times } = self.inputs.get(input)?;
        // The clocks may have been set back between two edits.
        let starts = (0..ended.len()).filter_map(|spell| ended[spell..].iter().map(|(end, _)| end.clock_ms).min());
        Some([0].into_iter().chain(starts).zip(ended.iter().map(|&(_, times)| times).chain([times])).collect())
    }
}
