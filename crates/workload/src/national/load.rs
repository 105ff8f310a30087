//! What is written in each step of the national load.

use super::draws::{Dice, log_normal, running_sums};
use super::plans::PLANS;
use super::{DAY_MS, DAY_SLOTS, National, QUARTER_MS, SINGLE_SLOTS, SUPPLIERS};
use serde::{Deserialize, Serialize};
use std::f64::consts::TAU;

/// A dial is drawn for so many slots at a time, which are also one series of the day.
const BLOCK: usize = 24;
const DAY_BLOCKS: u32 = DAY_SLOTS / BLOCK as u32;
/// The weight of a mean slot.
const UNIT: u64 = 1024;
/// Every rise has this much, so that a correction has room.
const RISE_MIN: i64 = 4;
const SIZES: usize = 4096;
/// One meter in so many changes a mapping each day.
const CHANGE_ODDS: u64 = 1600;
/// Even a small load has back-dated changes of each mapping.
const CHANGES_MIN: u64 = 60;
const BACK_DAYS: u32 = 42;
const TIMED_METERS_MAX: u64 = 200;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Field {
    PlanOf,
    FeederOf,
    SupplierOf,
    Dial,
    Spot,
}

impl Field {
    pub const ALL: [Self; 5] = [Self::PlanOf, Self::FeederOf, Self::SupplierOf, Self::Dial, Self::Spot];
    pub const MAPPINGS: [Self; 3] = [Self::PlanOf, Self::FeederOf, Self::SupplierOf];

    /// Of its source.
    pub fn name(self) -> &'static str {
        ["plan_of", "feeder_of", "supplier_of", "dial", "spot"][self as usize]
    }
}

/// In the order in which they are played.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Step {
    /// The spot prices, and the mappings of the history.
    Setup,
    /// In series of a day.
    History,
    /// In series of 24. Some come twice, and some are left out.
    Day,
    Singles,
    /// An edit, and no write.
    MonthClose,
    Corrections,
    /// What the day left out. It must not undo its corrections.
    LateSeries,
    Mappings,
    SpotReissue,
    SupplierMove,
    /// These two have one write of any age for each of the first few meters.
    TimedCorrections,
    TimedMappings,
}

impl Step {
    pub const ALL: [Self; 12] = [
        Self::Setup,
        Self::History,
        Self::Day,
        Self::Singles,
        Self::MonthClose,
        Self::Corrections,
        Self::LateSeries,
        Self::Mappings,
        Self::SpotReissue,
        Self::SupplierMove,
        Self::TimedCorrections,
        Self::TimedMappings,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::Setup => "setup",
            Self::History => "history",
            Self::Day => "day",
            Self::Singles => "singles",
            Self::MonthClose => "month_close",
            Self::Corrections => "corrections",
            Self::LateSeries => "late_series",
            Self::Mappings => "mappings",
            Self::SpotReissue => "spot_reissue",
            Self::SupplierMove => "supplier_move",
            Self::TimedCorrections => "timed_corrections",
            Self::TimedMappings => "timed_mappings",
        }
    }

    pub fn is_timed(self) -> bool {
        self >= Self::TimedCorrections
    }
}

/// Readings a quarter hour apart.
#[derive(Clone, Copy, Debug)]
pub struct Write<'a> {
    pub field: Field,
    pub at_ms: u64,
    pub revision: u64,
    pub values: &'a [i64],
}

#[derive(Clone, Copy)]
enum Purpose {
    Size,
    Block,
    FirstMappings,
    Change,
    Post,
    Correction,
    Move,
    Spot,
}

pub struct Load {
    pub national: National,
    /// Wh in a mean slot.
    sizes: Vec<u64>,
    noise: [u32; 256],
    /// The weight of each slot of a day, and of all before each block.
    shape: [u32; DAY_SLOTS as usize],
    shape_before: [u64; DAY_BLOCKS as usize + 1],
    /// By mapping, the running sums of its values' weights.
    choices: [Vec<u64>; 3],
}

impl Load {
    pub fn new(national: National) -> Self {
        let (seed, first) = (national.seed, (national.start_ms() % DAY_MS / QUARTER_MS) as usize);
        let wave = |slot: usize| (TAU * ((first + slot) as f64 / f64::from(DAY_SLOTS) - 0.35)).sin();
        let shape: [u32; DAY_SLOTS as usize] =
            std::array::from_fn(|slot| (UNIT as f64 * (1.0 + 0.35 * wave(slot))).round() as u32);
        let mut noise = log_normal(seed ^ 1, 256.0, 0.5);
        let choices = [
            running_sums((0..PLANS).map(|_| 1)),
            running_sums(log_normal(seed ^ 2, 1000.0, 0.7).take(national.feeders())),
            running_sums((1..=SUPPLIERS as u64).map(|rank| 1_000_000 / rank)),
        ];
        Self {
            national,
            sizes: log_normal(seed ^ 3, 400.0, 0.8).take(SIZES).collect(),
            noise: std::array::from_fn(|_| noise.next().expect("it has no end") as u32),
            shape_before: std::array::from_fn(|block| shape[..block * BLOCK].iter().map(|&it| u64::from(it)).sum()),
            shape,
            choices,
        }
    }

    /// The meters that a step writes to are numbered below this.
    pub fn meters_of(&self, step: Step) -> u64 {
        let meters = self.national.meters;
        if step.is_timed() { TIMED_METERS_MAX.min(meters.div_ceil(10)) } else { meters }
    }

    /// How many turns each meter has in a step. Later ones have later readings.
    pub fn turns(&self, step: Step) -> u32 {
        match step {
            Step::MonthClose | Step::SpotReissue => 0,
            Step::History => self.national.days,
            Step::Day | Step::LateSeries => DAY_BLOCKS,
            Step::Singles => SINGLE_SLOTS,
            Step::Corrections => 2,
            _ => 1,
        }
    }

    /// The writes of one turn of a meter, which may be none.
    pub fn writes(&self, step: Step, meter: u64, turn: u32, mut each: impl FnMut(Write)) {
        let (national, key) = (&self.national, self.national.key(meter));
        let (days, slots, today) = (national.days, national.slots(), national.days * DAY_BLOCKS);
        let mut dial = |slot, revision, values: &[i64]| {
            each(Write { field: Field::Dial, at_ms: national.time_ms(slot), revision, values });
        };
        match step {
            Step::History => {
                let blocks = [0, 1, 2, 3].map(|block| self.block(key, turn * DAY_BLOCKS + block).0);
                dial(turn * DAY_SLOTS, 0, blocks.as_flattened());
            }
            Step::Day | Step::LateSeries => {
                let copies = match (step, dice(key, Purpose::Post, turn).below(100)) {
                    (Step::Day, 0) | (Step::LateSeries, 1..) => 0,
                    (Step::Day, 1 | 2) => 2,
                    _ => 1,
                };
                (0..copies).for_each(|_| dial((today + turn) * BLOCK as u32, 0, &self.block(key, today + turn).0));
            }
            Step::Singles => {
                let value = self.block(key, today + DAY_BLOCKS).0[turn as usize];
                dial((days + 1) * DAY_SLOTS + turn, 0, &[value]);
            }
            Step::Corrections | Step::TimedCorrections => {
                let (revision, mut dice) = (1 + u64::from(step.is_timed()), self::dice(key, Purpose::Correction, turn));
                let reach = if step.is_timed() || dice.chance(1, 20) { slots } else { slots.min(5 * DAY_SLOTS) };
                let slot = slots - 1 - dice.below(reach.into()) as u32;
                if step.is_timed() || dice.chance(DAY_SLOTS.into(), 100) {
                    dial(slot, revision, &[self.corrected(key, slot, revision)]);
                }
            }
            _ => self.mappings(step, key, |field, at_ms, value| {
                each(Write { field, at_ms, revision: 0, values: &[value as i64] });
            }),
        }
    }

    fn mappings(&self, step: Step, key: u64, mut each: impl FnMut(Field, u64, usize)) {
        let national @ National { meters, days, end_ms, .. } = self.national;
        let (mut first, mut dice) = (dice(key, Purpose::FirstMappings, 0), dice(key, Purpose::Change, step as u32));
        let first = self.choices.each_ref().map(|choices| first.weighted(choices));
        let (days, back_days) = (u64::from(days), u64::from(days.min(BACK_DAYS)));
        let reach_days = match step {
            Step::Setup => {
                Field::MAPPINGS.into_iter().zip(first).for_each(|(field, it)| each(field, national.start_ms(), it));
                dice.chance(days, CHANGE_ODDS).then_some(days)
            }
            Step::Mappings if dice.chance((meters / CHANGE_ODDS).max(CHANGES_MIN), meters) => {
                Some(if dice.chance(1, 5) { back_days } else { 1 })
            }
            Step::SupplierMove if self::dice(key, Purpose::Move, 0).chance(1, 8) => {
                let taker = if first[Field::SupplierOf as usize] == 1 { 2 } else { 1 };
                return each(Field::SupplierOf, end_ms - back_days * DAY_MS, taker);
            }
            Step::TimedMappings => Some(days),
            _ => None,
        };
        if let Some(reach_days) = reach_days {
            let field = Field::MAPPINGS[dice.below(3) as usize];
            let count = self.choices[field as usize].len();
            let other = (first[field as usize] + 1 + dice.below(count as u64 - 1) as usize) % count;
            each(field, end_ms - 1 - dice.below(reach_days * DAY_MS), other);
        }
    }

    /// A step's spot prices, if it has any.
    pub fn spot(&self, step: Step, each: impl FnOnce(Write)) {
        let slots = self.national.slots();
        let (first, revision) = match step {
            Step::Setup => (0, 0),
            Step::SpotReissue => (slots.saturating_sub(31 * DAY_SLOTS), 1),
            _ => return,
        };
        let mut dice = dice(self.national.seed, Purpose::Spot, revision);
        let values = &Vec::from_iter((first..slots).map(|_| dice.below(240) as i64 - 20));
        each(Write { field: Field::Spot, at_ms: self.national.time_ms(first), revision: revision.into(), values });
    }

    /// The dial in each slot of a block, and in the next. Noisy weights share out the rise between the block's ends.
    #[inline]
    fn block(&self, key: u64, block: u32) -> ([i64; BLOCK], i64) {
        let mut meter = dice(key, Purpose::Size, 0);
        let (size, origin) = (self.sizes[meter.below(SIZES as u64) as usize], 1_000_000 + meter.below(100_000_000));
        let begin = |block: u32| {
            let (mut dice, sums) = (dice(key, Purpose::Block, block), &self.shape_before);
            let day = u64::from(block / DAY_BLOCKS) * sums[DAY_BLOCKS as usize];
            let weight = day + sums[(block % DAY_BLOCKS) as usize] + dice.below(6 * UNIT);
            ((origin + size * weight / UNIT) as i64 + RISE_MIN * i64::from(block) * BLOCK as i64, dice)
        };
        let ((first, mut dice), (next, _)) = (begin(block), begin(block + 1));
        let lots = [(); BLOCK / 8].map(|()| dice.bits().to_le_bytes());
        let shape = &self.shape[(block % DAY_BLOCKS) as usize * BLOCK..][..BLOCK];
        let (mut before, mut sum) = ([0; BLOCK], 0);
        for ((before, shape), &lot) in before.iter_mut().zip(shape).zip(lots.as_flattened()) {
            (*before, sum) = (sum, sum + shape * self.noise[usize::from(lot)]);
        }
        let scale = (((next - first - RISE_MIN * BLOCK as i64) as u64) << 32) / u64::from(sum);
        let at = |slot: usize| first + RISE_MIN * slot as i64 + ((u64::from(before[slot]) * scale) >> 32) as i64;
        (std::array::from_fn(at), next)
    }

    /// It lies between the first value and the next slot's, so any mix of revisions rises.
    fn corrected(&self, key: u64, slot: u32, revision: u64) -> i64 {
        let ((values, after), place) = (self.block(key, slot / BLOCK as u32), slot as usize % BLOCK);
        let next = values.get(place + 1).copied().unwrap_or(after);
        values[place] + (next - values[place]) * revision as i64 / RISE_MIN
    }
}

#[inline]
fn dice(subject: u64, purpose: Purpose, number: u32) -> Dice {
    Dice::new(subject, purpose as u8, number)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_lead_back_to_their_meters_and_dials_rise_by_about_400() {
        let load = Load::new(National::ending_at(1_800_000_000_000, 3000, 2, 7));
        let mut rises = Vec::new();
        for meter in 0..3000 {
            assert_eq!(load.national.meter(load.national.key(meter)), Some(meter));
            let mut dial = Vec::new();
            (0..2).for_each(|day| load.writes(Step::History, meter, day, |it| dial.extend_from_slice(it.values)));
            rises.extend(dial.windows(2).map(|pair| pair[1] - pair[0]));
        }
        assert_eq!(load.national.meter(load.national.key(3000)), None);
        assert!(rises.iter().all(|&rise| rise >= RISE_MIN));
        assert!((370..430).contains(&(rises.iter().sum::<i64>() / rises.len() as i64)));
    }
}
