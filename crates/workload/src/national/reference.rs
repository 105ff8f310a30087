//! What the national graph must show, worked out from scratch from the writes. It uses nothing of the engine.

use super::plans::{self, PLANS};
use super::{DAY_MS, Field, GROUPS, Load, QUARTER_MS, SUPPLIERS, Step, Write, local};
use jiff::civil::{DateTime, Time};
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::ops::Range;

/// The facts that all meters share, after some steps.
pub struct Reference<'a> {
    load: &'a Load,
    steps: Vec<Step>,
    /// By plan and slot.
    prices: Vec<Vec<i64>>,
    spot: Vec<i64>,
    /// The bounds of the periods, from before the first reading until well after the last.
    pub days: Vec<u64>,
    pub months: Vec<u64>,
}

/// One meter's facts.
pub struct MeterAccount<'a> {
    reference: &'a Reference<'a>,
    /// By slot.
    dial: Vec<Option<i64>>,
    /// The dial at the start of each slot and at the end of the last, with each rise spread over its span.
    spread: Vec<i64>,
    mappings: [BTreeMap<u64, i64>; 3],
}

/// The results of all meters.
pub struct NationalBooks {
    /// For each meter: its sources as in [`Field`], its use and its bill, and then the amount of each month.
    rows: Vec<i64>,
    width: usize,
    /// For each of [`GROUPS`], by group and day.
    pub groups: [Vec<Vec<i64>>; 3],
}

const SOURCES: usize = 4;
const METERS_AT_ONCE: usize = 64;

impl<'a> Reference<'a> {
    pub fn new(load: &'a Load, steps: &[Step]) -> Self {
        Self::with_surcharge(load, steps, 0)
    }

    /// As if every spot price were so much higher.
    pub fn with_surcharge(load: &'a Load, steps: &[Step], surcharge: i64) -> Self {
        let national = &load.national;
        let mut spot = vec![0; national.slots() as usize];
        for &step in steps {
            load.spot(step, |it| spot[slot(load, it.at_ms)..][..it.values.len()].copy_from_slice(it.values));
        }
        spot.iter_mut().for_each(|price| *price += surcharge);
        let times = Vec::from_iter((0..national.slots()).map(|slot| local(national.time_ms(slot))));
        let prices = |plan| times.iter().zip(&spot).map(|(time, &spot)| plans::price(plan, time, spot)).collect();
        let quarters = (national.start_ms() - 33 * DAY_MS..national.end_ms + 36 * DAY_MS).step_by(QUARTER_MS as usize);
        let midnights = Vec::from_iter(quarters.filter(|&time_ms| local(time_ms).time() == Time::midnight()));
        let bounds = |is_bound: &dyn Fn(DateTime) -> bool| {
            let all = Vec::from_iter(midnights.iter().copied().filter(|&time_ms| is_bound(local(time_ms))));
            let after = |time_ms| all.partition_point(|&bound| bound <= time_ms);
            all[after(national.start_ms()) - 1..=after(national.end_ms + 3 * DAY_MS)].to_vec()
        };
        let month_from = national.month_from();
        let (days, months) = (bounds(&|_| true), bounds(&|it| it.day() == month_from.min(it.days_in_month())));
        Self { load, steps: steps.to_vec(), prices: (0..PLANS).map(prices).collect(), spot, days, months }
    }

    /// All of its spot prices.
    pub fn spot(&self, revision: u64) -> Write<'_> {
        Write { field: Field::Spot, at_ms: self.load.national.start_ms(), revision, values: &self.spot }
    }

    /// Of each plan, at a time after the load's end.
    pub fn present_prices(&self, time_ms: u64) -> [i64; PLANS] {
        std::array::from_fn(|plan| plans::price(plan, &local(time_ms), self.spot[self.spot.len() - 1]))
    }

    pub fn account(&self, meter: u64) -> MeterAccount<'_> {
        let (load, slots) = (self.load, self.spot.len());
        let (mut dial, mut revisions, mut mappings) =
            (vec![None; slots], vec![0; slots], [const { BTreeMap::new() }; 3]);
        let mut take = |Write { field, at_ms, revision, values }: Write| {
            if field != Field::Dial {
                mappings[field as usize].insert(at_ms, values[0]);
                return;
            }
            let first = slot(load, at_ms);
            for ((dial, known), &value) in dial[first..].iter_mut().zip(&mut revisions[first..]).zip(values) {
                if revision as u8 >= *known {
                    (*dial, *known) = (Some(value), revision as u8);
                }
            }
        };
        for &step in self.steps.iter().filter(|&&step| meter < load.meters_of(step)) {
            (0..load.turns(step)).for_each(|turn| load.writes(step, meter, turn, &mut take));
        }
        MeterAccount { reference: self, spread: spread(&dial), dial, mappings }
    }

    /// On all cores.
    pub fn books(&self) -> NationalBooks {
        let (national, width) = (&self.load.national, SOURCES + 2 + self.months.len() - 1);
        let mut rows = vec![0; national.meters as usize * width];
        let empty = || {
            let count = |mapping| if mapping == Field::FeederOf { national.feeders() } else { SUPPLIERS };
            GROUPS.map(|group| vec![vec![0; self.days.len() - 1]; count(group.mapping)])
        };
        let share = (national.meters as usize).div_ceil(rayon::current_num_threads()).max(METERS_AT_ONCE);
        let book = |(number, rows): (usize, &mut [i64])| {
            let mut groups = empty();
            for (meter, row) in (number * share..).zip(rows.chunks_mut(width)) {
                self.account(meter as u64).book(row, &mut groups);
            }
            groups
        };
        let add = |mut all: [Vec<Vec<i64>>; 3], more: [Vec<Vec<i64>>; 3]| {
            let pairs = all.iter_mut().flatten().flatten().zip(more.iter().flatten().flatten());
            pairs.for_each(|(sum, amount)| *sum += amount);
            all
        };
        let groups = rows.par_chunks_mut(share * width).enumerate().map(book).reduce_with(add).unwrap_or_else(empty);
        NationalBooks { rows, width, groups }
    }
}

fn slot(load: &Load, time_ms: u64) -> usize {
    ((time_ms - load.national.start_ms()) / QUARTER_MS) as usize
}

fn spread(dial: &[Option<i64>]) -> Vec<i64> {
    let mut spread = Vec::with_capacity(dial.len() + 1);
    for (slot, value) in dial.iter().enumerate().filter_map(|(slot, value)| Some((slot, (*value)?))) {
        let (last, steps) = (spread.last().copied().unwrap_or(value), (slot + 1 - spread.len()) as i64);
        spread.extend((1..steps).map(|step| last + (value - last) * step / steps));
        spread.push(value);
    }
    spread.resize(dial.len() + 1, spread.last().copied().unwrap_or(0));
    spread
}

impl MeterAccount<'_> {
    /// Its source's readings in those times.
    pub fn readings(&self, field: Field, times_ms: Range<u64>) -> Vec<(u64, i64)> {
        if field != Field::Dial {
            return self.mappings[field as usize].range(times_ms).map(|(&at_ms, &value)| (at_ms, value)).collect();
        }
        let times = (0..).map(|slot| self.reference.load.national.time_ms(slot));
        let readings = times.zip(&self.dial).filter_map(|(at_ms, value)| Some((at_ms, (*value)?)));
        readings.filter(|(at_ms, _)| times_ms.contains(at_ms)).collect()
    }

    /// The dial at any time. A part of a span is taken from the rise between its two readings.
    fn dial_at(&self, time_ms: u64) -> i64 {
        let (load, is_read) = (self.reference.load, |slot: &usize| self.dial[*slot].is_some());
        let slot = slot(load, time_ms);
        let ends = || (0..=slot).rfind(is_read).zip((slot + 1..self.dial.len()).find(is_read));
        let Some((from, to)) = (!time_ms.is_multiple_of(QUARTER_MS)).then(ends).flatten() else {
            return self.spread[slot];
        };
        let (rise, since_ms) = (self.spread[to] - self.spread[from], time_ms - load.national.time_ms(from as u32));
        self.spread[from] + rise * since_ms as i64 / ((to - from) as u64 * QUARTER_MS) as i64
    }

    fn mapping_at(&self, field: Field, time_ms: u64) -> usize {
        let (_, &value) = self.mappings[field as usize].range(..=time_ms).next_back().expect("the setup was played");
        value as usize
    }

    /// Those times, cut wherever a mapping changes. Each part comes with its start, its use and its cost.
    fn parts(&self, times_ms: Range<u64>, mut each: impl FnMut(u64, i64, i64)) {
        let load = self.reference.load;
        let (mut from_ms, end_ms) =
            (times_ms.start.max(load.national.start_ms()), times_ms.end.min(load.national.end_ms));
        while from_ms < end_ms {
            let changes = self.mappings.iter().filter_map(|mapping| Some(*mapping.range(from_ms + 1..).next()?.0));
            let to_ms = changes.fold(end_ms, u64::min);
            let prices = &self.reference.prices[self.mapping_at(Field::PlanOf, from_ms)];
            let ([first, last], [from, to]) =
                ([from_ms, to_ms].map(|it| slot(load, it)), [from_ms, to_ms].map(|it| self.dial_at(it)));
            let rises = self.spread[first..=last].windows(2).map(|pair| pair[1] - pair[0]);
            let whole_slots: i64 = rises.zip(&prices[first..]).map(|(rise, price)| rise * price).sum();
            let begun = |slot: usize, dial: i64| (dial - self.spread[slot]) * prices.get(slot).unwrap_or(&0);
            each(from_ms, to - from, whole_slots - begun(first, from) + begun(last, to));
            from_ms = to_ms;
        }
    }

    /// What it has used in those times, and what that costs.
    pub fn growth(&self, times_ms: Range<u64>) -> (i64, i64) {
        let mut sums = (0, 0);
        self.parts(times_ms, |_, used, cost| sums = (sums.0 + used, sums.1 + cost));
        sums
    }

    fn book(&self, row: &mut [i64], groups: &mut [Vec<Vec<i64>>; 3]) {
        let Reference { days, months, .. } = self.reference;
        for field in Field::MAPPINGS {
            row[field as usize] = self.mapping_at(field, u64::MAX) as i64;
        }
        row[Field::Dial as usize] = self.spread[self.dial.len()];
        for (day, bounds) in days.windows(2).enumerate() {
            let month = months.partition_point(|&bound| bound <= bounds[0]) - 1;
            self.parts(bounds[0]..bounds[1], |from_ms, used, cost| {
                row[SOURCES] += used;
                row[SOURCES + 1] += cost;
                row[SOURCES + 2 + month] += cost;
                for (group, sums) in GROUPS.iter().zip(&mut *groups) {
                    sums[self.mapping_at(group.mapping, from_ms)][day] += if group.is_of_bills { cost } else { used };
                }
            });
        }
    }
}

impl NationalBooks {
    fn row(&self, meter: u64) -> &[i64] {
        &self.rows[meter as usize * self.width..][..self.width]
    }

    /// The newest reading of a keyed source. It is 0 for a dial that has none.
    pub fn source(&self, meter: u64, field: Field) -> i64 {
        self.row(meter)[field as usize]
    }

    pub fn used(&self, meter: u64) -> i64 {
        self.row(meter)[SOURCES]
    }

    pub fn bill(&self, meter: u64) -> i64 {
        self.row(meter)[SOURCES + 1]
    }

    pub fn months(&self, meter: u64) -> &[i64] {
        &self.row(meter)[SOURCES + 2..]
    }
}
