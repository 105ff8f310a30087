//! Users' kinds that know nothing of keys.

use serde::{Deserialize, Serialize};
use wavefront_graph::{
    Change, History, Input, Inputs, Kinds, Level, PerInput, Reactor, Result, Table, Tally, Timeline, Updates, View,
    Wave,
};

pub fn kinds() -> Kinds {
    Kinds::standard()
        .kind::<Drawn>("drawn")
        .kind::<Doubled>("doubled")
        .kind::<Witness>("witness")
        .kind::<Quiet>("quiet")
        .kind::<Tallied>("tallied")
        .kind::<Grown>("grown")
        .kind::<Priced>("priced")
        .kind::<Latest>("latest")
}

/// A running total that passes on its growth.
#[derive(Default, Serialize, Deserialize)]
pub struct Drawn(i64);

impl Reactor for Drawn {
    type Inputs = Updates<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, meters: View<Self::Inputs>, wave: &mut Wave) -> Result<i64> {
        for amount in meters.changes().flat_map(Change::amounts).filter(|amount| amount.value % 3 != 0) {
            self.0 += if amount.is_taken_back { -amount.value } else { amount.value };
            wave.pass_on(amount);
        }
        Ok(self.0)
    }
}

/// One that has increments.
#[derive(Default, Serialize, Deserialize)]
struct Doubled(i64);

impl Reactor for Doubled {
    type Inputs = Updates<i64>;
    type Output = i64;
    type Params = ();
    const HAS_INCREMENTS: bool = true;

    fn react(&mut self, meters: View<Self::Inputs>, wave: &mut Wave) -> Result<i64> {
        for change in meters.changes() {
            let [old, new] = [change.old, change.new].map(|value| value.map(|value| 2 * value));
            self.0 += new.unwrap_or(0) - old.unwrap_or(0);
            wave.pass_on(Change { old, new, ..change });
        }
        Ok(self.0)
    }
}

/// A hash of all that it has been shown, in order, and of when it has run.
#[derive(Default, Serialize, Deserialize)]
struct Witness(u64);

impl Reactor for Witness {
    type Inputs = Inputs<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave) -> Result<i64> {
        let mut seen = format!("{} {}", wave.number(), wave.inputs_are_new());
        for input in inputs.changed() {
            seen += &format!("{:?}", (input.index(), input.value().ok(), input.previous().ok(), input.update_count()));
        }
        for Change { at_ms, until_ms, old, new, .. } in inputs.changes() {
            seen += &format!("{:?}", (at_ms, until_ms, old, new));
        }
        self.0 = seen.bytes().fold(self.0, |hash, byte| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01B3));
        Ok((self.0 >> 24) as i64)
    }
}

/// How often its input has been silent for a second, by wave time and by the clocks in turn.
#[derive(Default, Serialize, Deserialize)]
pub struct Quiet(i64);

impl Reactor for Quiet {
    type Inputs = Level<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, input: View<Self::Inputs>, wave: &mut Wave) -> Result<i64> {
        match input.update_count() {
            0 => self.0 += i64::from(!wave.is_start()),
            _ if self.0 % 2 == 0 => wave.wake_at(wave.time_ms() + 1000),
            _ => wave.wake_at_clock(wave.clock_ms() + 1000),
        }
        Ok(self.0)
    }
}

/// Sums by date, in a table.
#[derive(Default, Serialize, Deserialize)]
struct Tallied(Table<u64, i64>, u64);

impl Reactor for Tallied {
    type Inputs = Tally<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, meters: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        self.1 += meters.update_count();
        let undated = meters.split_sum(|amount| {
            let step = if amount.is_taken_back { -amount.value } else { amount.value };
            self.0.update(amount.at_ms.unwrap_or(0), |sum| *sum += step);
        });
        self.0.update(1, |sum| *sum += wavefront_graph::ExactSum::get(&undated).unwrap());
        Ok(self.0.iter().map(|(at_ms, sum)| (at_ms % 97) as i64 * sum).sum::<i64>() + self.1 as i64)
    }
}

/// A total's growth, weighed by its dates.
#[derive(Default, Serialize, Deserialize)]
struct Grown(i64);

impl Reactor for Grown {
    type Inputs = Input<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, total: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        for growth in total.growth() {
            let mut sum = wavefront_graph::IntSum::default();
            growth.add_to(&mut sum);
            self.0 += wavefront_graph::ExactSum::get(&sum)? * (growth.at_ms().unwrap_or(1) % 97) as i64;
        }
        Ok(self.0)
    }
}

/// Each amount at the price of its time, and the price now.
#[derive(Default, Serialize, Deserialize)]
struct Priced {
    history: History,
    amounts: Vec<(u64, i64)>,
    cost: i64,
}

impl Reactor for Priced {
    type Inputs = (Timeline<i64>, Updates<i64>);
    type Output = i64;
    type Params = ();

    fn react(&mut self, (price, meters): View<Self::Inputs>, wave: &mut Wave) -> Result<i64> {
        let shift = self.history.follow(&price, wave);
        let count = self.amounts.len();
        let dated = meters.changes().flat_map(Change::amounts).filter_map(|it| Some((it.at_ms?, it)));
        self.amounts.extend(dated.map(|(at_ms, it)| (at_ms, if it.is_taken_back { -it.value } else { it.value })));
        if shift != Default::default() || self.amounts.len() > count {
            let mut price_at = |at_ms| self.history.at(&price, at_ms).and_then(Result::ok).unwrap_or(1000);
            self.cost = self.amounts.iter().map(|&(at_ms, amount)| amount * price_at(at_ms)).sum();
        }
        self.history.next_change(&price, wave.time_ms()).into_iter().for_each(|next_ms| wave.wake_at(next_ms));
        Ok(self.cost * 100 + self.history.now(&price, wave).unwrap_or(-1))
    }
}

/// The sum of each input's last update.
#[derive(Default, Serialize, Deserialize)]
struct Latest(PerInput<i64>);

impl Reactor for Latest {
    type Inputs = Updates<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave) -> Result<i64> {
        let lasts = self.0.of(&inputs, wave);
        inputs.changed().for_each(|input| input.updates().for_each(|value| lasts[input.index()] = value));
        Ok(lasts.iter().sum())
    }
}
