//! The user's program that ran the clusters of formats 2 to 4. Its kinds' fields and behaviour must stay as they are.

use serde::{Deserialize, Serialize};
use wavefront::{
    App, Custom, Error, History, Input, Keyed, Kinds, Level, PerInput, Reactor, Reading, Result, Table, TimeSeries,
    Timeline, Updates, View, Wave,
};

/// So that small tables have pages.
const CHUNK_BYTES: usize = 512;

/// Prices each new reading as of its time.
#[derive(Default, Serialize, Deserialize)]
struct Priced {
    prices: History,
    owed: i64,
}

impl Reactor for Priced {
    type Inputs = (Timeline<i64>, Updates<i64>);
    type Output = i64;
    type Params = ();

    fn react(&mut self, (price, meters): View<Self::Inputs>, wave: &mut Wave) -> Result<i64> {
        self.prices.follow(&price, wave);
        for Reading { value, at_ms, .. } in meters.readings() {
            let found = self.prices.at(&price, at_ms.unwrap_or(wave.time_ms()));
            self.owed += value * found.ok_or_else(|| Error::new("the price is forgotten"))??;
        }
        Ok(self.owed)
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Dues {
    euros: i64,
}

impl Custom for Dues {
    const NAME: &str = "dues";
}

/// Each meter's readings by time, and their sum.
#[derive(Default, Serialize, Deserialize)]
struct Curves {
    by_meter: Table<u64, TimeSeries<i64>>,
    counts: PerInput<u64>,
}

impl Reactor for Curves {
    type Inputs = Updates<i64>;
    type Output = Keyed<Dues>;
    type Params = ();

    fn react(&mut self, meters: View<Self::Inputs>, wave: &mut Wave) -> Result<Keyed<Dues>> {
        let (counts, mut output) = (self.counts.of(&meters, wave), Keyed::default());
        meters.changed().for_each(|input| counts[input.index()] += 1);
        for Reading { key, value, at_ms } in meters.readings() {
            self.by_meter.update(key, |curve| {
                curve.insert(at_ms.unwrap_or(counts.iter().sum()), value);
                output.set(key, Dues { euros: curve.range(..).map(|(_, value)| value).sum() });
            });
        }
        Ok(output)
    }
}

/// Counts its runs.
#[derive(Default, Serialize, Deserialize)]
struct Runs(i64);

impl Reactor for Runs {
    type Inputs = Level<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, _: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        self.0 += 1;
        Ok(self.0)
    }
}

/// The highest value so far, in a state that at first takes no bytes.
#[derive(Default, Serialize, Deserialize)]
struct Ratchet {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    highest: Option<i64>,
}

impl Reactor for Ratchet {
    type Inputs = Level<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, input: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        Ok(*self.highest.insert(input.value()?.max(self.highest.unwrap_or(0))))
    }
}

/// The mean of the last two values, with no state.
#[derive(Default, Serialize, Deserialize)]
struct Smoothed;

impl Reactor for Smoothed {
    type Inputs = Input<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, input: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        Ok((input.value()? + input.previous()?) / 2)
    }
}

/// Adds up what is above 0, and passes that on as its increments.
#[derive(Default, Serialize, Deserialize)]
struct Drawn {
    total: i64,
}

impl Reactor for Drawn {
    type Inputs = Updates<i64>;
    type Output = i64;
    type Params = ();
    const HAS_INCREMENTS: bool = true;

    fn react(&mut self, meters: View<Self::Inputs>, wave: &mut Wave) -> Result<i64> {
        for amount in meters.changes().flat_map(|change| change.amounts()).filter(|amount| amount.value > 0) {
            self.total += if amount.is_taken_back { -amount.value } else { amount.value };
            wave.pass_on(amount);
        }
        Ok(self.total)
    }
}

pub fn main() -> std::process::ExitCode {
    App::with_kinds(Kinds::standard().with_chunk_bytes(CHUNK_BYTES))
        .kind::<Priced>("priced")
        .kind::<Curves>("curves")
        .kind::<Runs>("runs")
        .kind::<Ratchet>("ratchet")
        .kind::<Smoothed>("smoothed")
        .kind::<Drawn>("drawn")
        .main()
}
