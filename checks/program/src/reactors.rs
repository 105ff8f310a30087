//! Reactors whose output shows any update that was lost, repeated or reordered, and some that misbehave.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use wavefront::{Input, Keyed, Level, Reactor, Reading, Result, Table, Updates, View, Wave};

fn mix(hash: i64, factor: i64, readings: impl Iterator<Item = Reading<i64>>, time_ms: u64) -> i64 {
    readings.fold(hash, |hash, reading| {
        (hash * factor + reading.value + reading.key as i64 + time_ms as i64).rem_euclid(1_000_000_007)
    })
}

/// A hash of every update, in order, and of its wave's time.
#[derive(Default, Serialize, Deserialize)]
pub struct Chain {
    pub hash: i64,
}

impl Reactor for Chain {
    type Inputs = Updates<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave) -> Result<i64> {
        self.hash = mix(self.hash, 31, inputs.readings(), wave.time_ms());
        Ok(self.hash)
    }
}

/// What `Chain` is migrated to.
#[derive(Default, Serialize, Deserialize)]
pub struct ChainV2 {
    pub hash: i64,
}

impl Reactor for ChainV2 {
    type Inputs = Updates<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave) -> Result<i64> {
        self.hash = mix(self.hash, 37, inputs.readings(), wave.time_ms());
        Ok(self.hash)
    }
}

/// A hash for each key, of its updates and of the next key's hash at those times. A multiple of 7 removes the key.
#[derive(Default, Serialize, Deserialize)]
pub struct Book {
    /// Each hash is also written out eight times, which makes the state large.
    rows: Table<u64, (i64, String)>,
}

impl Reactor for Book {
    type Inputs = Updates<i64>;
    type Output = Keyed<i64>;
    type Params = ();

    fn react(&mut self, inputs: View<Self::Inputs>, _: &mut Wave) -> Result<Keyed<i64>> {
        let mut output = Keyed::default();
        for Reading { key, value, .. } in inputs.readings() {
            if value % 7 == 0 {
                self.rows.remove(key);
                output.remove(key);
                continue;
            }
            let hash_of = |key| {
                self.rows.get(key).map_or(0, |(hash, text)| {
                    assert_eq!(text, hash.to_string().repeat(8));
                    hash
                })
            };
            let hash = (hash_of(key) * 31 + hash_of(key + 1) + value) % 1_000_000_007;
            self.rows.insert(key, (hash, hash.to_string().repeat(8)));
            output.set(key, hash);
        }
        Ok(output)
    }
}

/// Counts its runs, and then panics at some values.
#[derive(Default, Serialize, Deserialize)]
pub struct Fragile {
    runs: i64,
}

impl Reactor for Fragile {
    type Inputs = Level<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, input: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        self.runs += 1;
        assert!(input.value()?.rem_euclid(5) != 3, "an unlucky value");
        Ok(self.runs)
    }
}

/// True once its input has had no update for 300 ms.
#[derive(Default, Serialize, Deserialize)]
pub struct Silent {
    deadline_ms: Option<u64>,
}

impl Reactor for Silent {
    type Inputs = Input<i64>;
    type Output = bool;
    type Params = ();

    fn react(&mut self, input: View<Self::Inputs>, wave: &mut Wave) -> Result<bool> {
        if input.update_count() > 0 {
            let deadline_ms = wave.time_ms() + 300;
            self.deadline_ms = Some(deadline_ms);
            wave.wake_at(deadline_ms);
        }
        Ok(self.deadline_ms.is_some_and(|deadline_ms| deadline_ms <= wave.time_ms()))
    }
}

/// Adds up its updates, and takes a millisecond for each unit. It sleeps, so that it overloads the cluster and not the machine.
#[derive(Default, Serialize, Deserialize)]
pub struct Slow {
    total_ms: i64,
}

impl Reactor for Slow {
    type Inputs = Updates<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, inputs: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        let work_ms = inputs.updates().sum::<i64>();
        std::thread::sleep(Duration::from_millis(work_ms.unsigned_abs()));
        self.total_ms += work_ms;
        Ok(self.total_ms)
    }
}

/// Never returns once its input is not 0.
#[derive(Default, Serialize, Deserialize)]
pub struct Stuck;

impl Reactor for Stuck {
    type Inputs = Level<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, input: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        while std::hint::black_box(input.value()?) != 0 {}
        Ok(0)
    }
}

/// Differs from process to process once its input is not 0.
#[derive(Default, Serialize, Deserialize)]
pub struct Fickle;

impl Reactor for Fickle {
    type Inputs = Level<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, input: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        Ok(input.value()? * i64::from(std::process::id()))
    }
}

/// The greatest value that its input has had in any wave, so it shows a wave that one of its copies missed.
#[derive(Default, Serialize, Deserialize)]
pub struct Highest(i64);

impl Reactor for Highest {
    type Inputs = Level<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, input: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        self.0 = self.0.max(input.value()?);
        Ok(self.0)
    }
}

/// Shows its input. On the node `n0` it drops a minus sign, so one of three copies differs.
#[derive(Default, Serialize, Deserialize)]
pub struct OddOneOut;

impl Reactor for OddOneOut {
    type Inputs = Level<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, input: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        let value = input.value()?;
        Ok(if value < 0 && std::env::args().any(|word| word == "n0") { -value } else { value })
    }
}
