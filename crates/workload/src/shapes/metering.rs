//! A random graph of the kinds that go by the time of a reading.

use super::{Draft, Size, Workload, stream};
use crate::Stream;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use serde_json::{Value as Json, json};
use wavefront_graph::Merge;

const ZONES: [&str; 3] = ["UTC", "Europe/Oslo", "Asia/Kathmandu"];

/// The signals so far, by what they are good for.
#[derive(Default)]
struct Pools {
    dials: Vec<String>,
    amounts: Vec<String>,
    prices: Vec<String>,
    totals: Vec<String>,
}

/// Sources of each merge, some with a short memory or that take values in advance, and so many reactors over them.
///
/// Sources are `in/dial/n` for meters that count up, `in/amount/n` and `in/price/n`. Reactors are `r/n`.
pub fn metering(reactors: usize, size: Size) -> Workload {
    let random = &mut Xoshiro256PlusPlus::seed_from_u64(size.seed);
    let (mut draft, mut pools) = (Draft::default(), Pools::default());
    for (role, pool) in [("dial", &mut pools.dials), ("amount", &mut pools.amounts), ("price", &mut pools.prices)] {
        for at in 0..=random.random_range(0..=reactors / 10 + 1) {
            let merge = pick(&[Merge::Last, Merge::Last, Merge::SumByKey, Merge::Sum], random);
            pool.push(draft.source(format!("in/{role}/{at}"), merge));
            let source = draft.0.sources.last_mut().expect("it was added");
            source.starts_empty = random.random_ratio(1, 5);
            source.initial = if source.starts_empty { Json::Null } else { random.random_range(-100..=100).into() };
            source.remember = pick(&[None, None, Some(1), Some(8), Some(50)], random);
            source.ahead_ms = pick(&[0, 70_000, 86_400_000], random);
            pools.totals.extend((merge == Merge::Sum).then(|| source.name.clone()));
        }
    }
    for at in 0..reactors.max(1) {
        pools.add_reactor(&mut draft, format!("r/{at}"), random);
    }
    Workload::new(draft, size, &["r/*"], |spells| {
        vec![Stream { keys: 3, ..stream("in/*", 5, 100.0 * size.load, spells) }]
    })
}

fn pick<T: Clone>(choices: &[T], random: &mut impl Rng) -> T {
    choices.choose(random).expect("there are choices").clone()
}

fn some(pool: &[String], random: &mut impl Rng) -> Vec<String> {
    (0..random.random_range(1..=3)).map(|_| pick(pool, random)).collect()
}

/// Its price changes every few minutes of the day.
fn tariff(random: &mut impl Rng) -> Json {
    let time = |minute: u32| format!("{:02}:{:02}", minute / 60, minute % 60);
    let minutes = (0..1430).step_by(15).map(|minute| minute + 1);
    let rates =
        minutes.map(|from| json!({"from": time(from), "to": time(from + 7), "price": random.random_range(1..50)}));
    json!({"rates": rates.collect::<Vec<_>>(), "price": 10, "zone": pick(&ZONES, random)})
}

impl Pools {
    fn add_reactor(&mut self, draft: &mut Draft, name: String, random: &mut impl Rng) {
        let (amounts, none) = (some(&self.amounts, random), json!({}));
        let span = json!({"ms": pick(&[300, 3_000, 20_000, 3_600_000], random)});
        let period = pick(&[json!("quarter_hour"), json!("hour"), json!("day"), json!({"month_from": 15})], random);
        let calendar = json!({"zone": pick(&ZONES, random), "period": period});
        match random.random_range(0..16) {
            0 => _ = draft.plain(name, "count", amounts),
            1 => self.prices.push(draft.tuned(name, "window", amounts, span)),
            2 => _ = draft.tuned(name, "peak", amounts, pick(&[span, none], random)),
            3 => self.prices.push(draft.tuned(name, "tariff", Vec::<String>::new(), tariff(random))),
            4 => self.prices.push(draft.plain(name, pick(&["sum", "min", "max"], random), some(&self.prices, random))),
            5 => {
                let params = json!({"weights": [3, -1], "offset": 5, "divisor": 4});
                let inputs = [pick(&self.prices, random), pick(&self.prices, random)];
                self.prices.push(draft.tuned(name, "linear", inputs, params));
            }
            6 | 7 => {
                let params = pick(&[none, json!({"rollover": 100_000})], random);
                self.amounts.push(draft.tuned(name.clone(), "register", some(&self.dials, random), params));
                self.totals.push(name);
            }
            8..=10 => {
                let inputs = [pick(&self.prices, random)].into_iter().chain(amounts);
                self.totals.push(draft.plain(name, "bill", inputs));
            }
            11 if !self.totals.is_empty() => self.totals.push(draft.plain(name, "sum", some(&self.totals, random))),
            12 | 13 if !self.totals.is_empty() => {
                _ = draft.tuned(name, "so_far", [pick(&self.totals, random)], calendar)
            }
            14 if !self.totals.is_empty() => _ = draft.tuned(name, "close", [pick(&self.totals, random)], calendar),
            _ => self.totals.push(draft.plain(name, "total", amounts)),
        }
    }
}
