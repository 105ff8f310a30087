//! Drawn readings, corrections, edits and bars, against a twin whose prices stay sound.

use crate::keys::rig::{KeyedRig, Write, graph, per};
use crate::rig::reactor;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};
use wavefront_graph::*;

const HOUR: u64 = 3_600_000;
const START: u64 = 1_799_193_600_000;
const SLOTS: u64 = 8;
const KEYS: u64 = 4;
/// All dated values of the prices' sources from the bar on are at least this.
const POISON: i64 = 1000;
const PRICES: [&str; 2] = ["own", "keyed_own"];
const BILLS: [&str; 4] = ["plain", "by_plain", "by_keyed", "by_plan"];
const READERS: [&str; 4] = ["plain_today", "today", "gross", "all"];

/// Its first input, which must not be a multiple of 5, unless the second is set.
/// A faulty one is wrong for poison.
#[derive(Default, Serialize, Deserialize)]
struct Touchy<const IS_FAULTY: bool>(());

impl<const IS_FAULTY: bool> Reactor for Touchy<IS_FAULTY> {
    type Inputs = (Level<i64>, Level<i64>);
    type Output = i64;
    type Params = ();

    fn react(&mut self, (spot, stop): View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        match (spot.value()?, stop.value()?) {
            (spot, 0) if spot % 5 != 0 => Ok(if IS_FAULTY && spot >= POISON { -spot } else { spot }),
            _ => Err(Error::new("no price")),
        }
    }
}

fn keyed(name: &str, kind: &str, inputs: &[&str], params: Json) -> Json {
    per("meter", reactor(name, kind, inputs, params))
}

fn tariff(price: i64) -> Json {
    let rates = json!([{"from": "00:00", "to": "03:00", "price": 4}]);
    reactor("tariff", "tariff", &[], json!({"zone": "UTC", "price": price, "rates": rates}))
}

fn prices(kind: &str) -> [Json; 2] {
    [reactor("own", kind, &["spot", "stop"], json!({})), keyed("keyed_own", kind, &["rate", "stop"], json!({}))]
}

fn rig<const IS_FAULTY: bool>(params: &Json) -> KeyedRig {
    let day = json!({"zone": "UTC", "period": "day"});
    let signals = [
        json!({"name": "spot", "initial": 1}),
        json!({"name": "stop", "initial": 0}),
        json!({"name": "plain_use"}),
        per("meter", json!({"name": "rate", "initial": 1})),
        per("meter", json!({"name": "use"})),
        per("meter", json!({"name": "plan"})),
        tariff(10),
        reactor("price", "sum", &["tariff", "own"], json!({})),
        keyed("planned", "lookup", &["plan", "price", "tariff", "own"], json!({})),
        reactor("plain", "bill", &["price", "plain_use"], params.clone()),
        keyed("by_plain", "bill", &["price", "use"], params.clone()),
        keyed("by_keyed", "bill", &["keyed_own", "use"], params.clone()),
        // It would estimate for a key that has gone to a sound plan.
        keyed("by_plan", "bill", &["planned", "use"], json!({})),
        reactor("plain_today", "so_far", &["plain"], day.clone()),
        keyed("today", "so_far", &["by_plain"], day),
        keyed("gross", "linear", &["by_keyed", "by_plan"], json!({"weights": [2, 1]})),
        reactor("all", "group_sum", &["by_keyed"], json!({})),
    ];
    let kinds = Kinds::standard().kind::<Touchy<IS_FAULTY>>("touchy").kind::<Touchy<false>>("mended");
    KeyedRig::of(graph(&kinds, &[&signals[..], &prices("touchy")].concat()).unwrap())
}

struct Twins {
    /// The one with the bars, and the sound one.
    rigs: [KeyedRig; 2],
    now_ms: u64,
    log: Vec<String>,
}

impl Twins {
    fn new(params: &Json) -> Self {
        let mut twins = Self {
            rigs: [rig::<true>(params).uncut(), rig::<false>(params).uncut()],
            now_ms: START + 40 * HOUR,
            log: vec![],
        };
        // No amount waits for a price at first.
        twins.write("spot", 0, Some(1), Some(slot(SLOTS + 1)), None);
        for key in 0..KEYS {
            twins.write("rate", key, Some(1), Some(slot(SLOTS + 1)), None);
            twins.write("plan", key, Some(key as i64 % 3), Some(START - HOUR), None);
        }
        twins.wave();
        twins
    }

    fn write(&mut self, name: &str, key: u64, value: Option<i64>, at_ms: Option<u64>, until_ms: Option<u64>) {
        self.log.push(format!("{name}[{key}] = {value:?} at {:?}", [at_ms, until_ms].map(|it| it.map(hour))));
        for rig in &mut self.rigs {
            rig.writes.push(Write::One(Update {
                at_ms,
                until_ms,
                ..Update::new(rig.id(name), key, value.map(Value::Int))
            }));
        }
    }

    fn edit(&mut self, reactors: &[Json], from_ms: Option<u64>) {
        self.log.push(format!("edit {} from {:?}", reactors[0], from_ms.map(hour)));
        for rig in &mut self.rigs {
            rig.edit(json!({"reactors": reactors}), from_ms, self.now_ms).unwrap();
        }
    }

    fn bar(&mut self, mark: BarMark) {
        self.log.push(format!("bar {mark:?}"));
        let graph = self.rigs[0].whole.graph().clone();
        for bar in PRICES.map(|price| PriceBar { mark, ..PriceBar::new(price, "touchy", BarredKeys::All) }) {
            graph
                .runners_of(&bar)
                .flat_map(|it| graph.units_of(it))
                .for_each(|it| self.rigs[0].quarantine(it, &bar.to_string()));
        }
    }

    fn quarantine(&mut self) {
        let [barred, sound] = &mut self.rigs;
        let graph = barred.whole.graph().clone();
        PRICES
            .iter()
            .flat_map(|it| graph.units_of(graph.find(it).unwrap()))
            .for_each(|it| barred.quarantine(it, "it hung"));
        sound.write("stop", 0, 1, None);
        self.bar(BarMark::Stops(self.now_ms, self.rigs[0].wave + 1));
    }

    fn wave(&mut self) {
        self.log.push("wave".into());
        self.rigs.iter_mut().for_each(|rig| _ = rig.wave(self.now_ms));
        let kinds = self.rigs[0].whole.graph().kinds().clone();
        self.rigs[0].wave.is_multiple_of(3).then(|| self.rigs[0].restart_with(&kinds));
        self.now_ms += 1000;
    }

    fn draw(&mut self, rng: &mut impl Rng, least: i64) {
        let (key, at_ms, is_plain) =
            (rng.random_range(0..KEYS), slot(rng.random_range(0..SLOTS)), rng.random_bool(0.4));
        let (value, is_kept) = (rng.random_range(1..20), rng.random_bool(0.8));
        let (meter, source, key_of_price) = if is_plain { ("plain_use", "spot", 0) } else { ("use", "rate", key) };
        match rng.random_range(0..12) {
            0..3 => self.write(meter, key, is_kept.then_some(value), Some(at_ms + HOUR), None),
            3..5 => self.write(meter, key, is_kept.then_some(value), Some(at_ms - 120_000), Some(at_ms + 60_000)),
            5 => self.write(meter, key, Some(value), None, None),
            6 => self.write(meter, key, Some(value), Some(self.now_ms + 2500), None),
            7..10 => self.write(source, key_of_price, is_kept.then_some(least + value), Some(at_ms), None),
            // Poison in the present value would get the price itself quarantined.
            10 => self.write(source, key_of_price, Some(5 * value + 1), None, None),
            _ => self.write("plan", key, Some(value % 3), Some(at_ms), None),
        }
    }

    /// Each value must be the twin's, or else an error if those are allowed. A bill's must name its price.
    fn compare(&self, may_fail: bool) {
        for name in BILLS.iter().chain(&READERS) {
            let by_key = |rig: &KeyedRig| match rig.whole.graph().space(rig.id(name)) {
                Some(_) => Vec::from_iter((0..KEYS).map(|key| rig.json(name)[key.to_string()].clone())),
                None => vec![rig.json(name)],
            };
            for (key, (got, right)) in by_key(&self.rigs[0]).iter().zip(by_key(&self.rigs[1])).enumerate() {
                let is_named =
                    |error: &str| !BILLS.contains(name) || error.contains("own\"") || error.contains("own: ");
                let is_excused =
                    got["error"].as_str().is_some_and(|it| right.is_object() || (may_fail && is_named(it)));
                assert!(*got == right || is_excused, "{}\n{name}[{key}] is {got}, not {right}", self.log.join("\n"));
            }
        }
    }

    fn run(&mut self, rng: &mut impl Rng, waves: usize, least: i64) {
        for _ in 0..waves {
            (0..rng.random_range(1..7)).for_each(|_| self.draw(rng, least));
            self.wave();
            self.compare(least >= POISON);
            if rng.random_bool(0.15) {
                self.edit(&[tariff(rng.random_range(11..99))], Some(slot(rng.random_range(0..SLOTS))));
                self.draw(rng, least);
                self.wave();
                self.compare(least >= POISON);
            }
        }
    }
}

fn slot(nth: u64) -> u64 {
    START + 4 * nth * HOUR
}

fn hour(time_ms: u64) -> f64 {
    (time_ms as f64 - START as f64) / HOUR as f64
}

#[expect(clippy::disallowed_methods, reason = "a sweep takes more seeds")]
fn for_each_seed(play: impl Fn(&mut Random)) {
    for seed in 0..std::env::var("SEEDS").map_or(12, |it| it.parse().unwrap()) {
        println!("seed {seed}");
        play(&mut Random::seed_from_u64(seed));
    }
}

#[test]
fn a_bill_is_right_or_names_its_barred_price_and_a_new_price_mends_it() {
    for_each_seed(|rng| {
        let has_fallback = rng.random_bool(0.3);
        let mut twins = Twins::new(&if has_fallback { json!({"fallback_price": 77}) } else { json!({}) });
        twins.run(rng, 6, 0);
        twins.bar(BarMark::None);
        twins.run(rng, 4, POISON);
        if !has_fallback {
            twins.edit(&prices("max"), rng.random_bool(0.5).then(|| slot(rng.random_range(0..SLOTS))));
            twins.run(rng, 3, POISON);
        }
        twins.edit(&prices("mended"), Some(0));
        twins.run(rng, 2, 0);
    });
}

#[test]
fn a_plain_reader_that_is_edited_for_barred_times_gets_what_was_billed() {
    for_each_seed(|rng| {
        let mut twins = Twins::new(&json!({}));
        let scaled = |weight: i64| reactor("scaled", "linear", &["plain"], json!({"weights": [weight]}));
        let month = reactor("plain_today", "so_far", &["scaled"], json!({"zone": "UTC", "period": "month"}));
        twins.run(rng, 6, 0);
        twins.bar(BarMark::None);
        twins.run(rng, 3, POISON);
        twins.edit(&[month, scaled(2)], Some(0));
        twins.run(rng, 2, POISON);
        twins.edit(&prices("max"), Some(slot(rng.random_range(0..SLOTS))));
        twins.wave();
        twins.edit(&[scaled(3)], Some(slot(rng.random_range(0..SLOTS))));
        twins.run(rng, 2, POISON);
        twins.edit(&prices("mended"), Some(0));
        twins.run(rng, 2, 0);
    });
}

#[test]
fn a_price_that_fails_again_leaves_no_wrong_bill() {
    for_each_seed(|rng| {
        let mut twins = Twins::new(&json!({}));
        twins.run(rng, 6, 0);
        for mark in [BarMark::None, BarMark::Final] {
            twins.bar(mark);
            twins.run(rng, 2, POISON);
        }
        twins.edit(&prices("mended"), Some(0));
        twins.run(rng, 1, POISON);
    });
}

/// The prices come with the waves here, and the readings lie among those.
#[test]
fn a_barred_price_still_counts_for_the_times_in_which_it_was_shown() {
    for_each_seed(|rng| {
        let mut twins = Twins::new(&json!({}));
        let start_ms = twins.now_ms;
        let mut play = |twins: &mut Twins, has_corrections: bool| {
            for (key, (meter, source)) in
                (0..KEYS).zip([("use", "rate"); KEYS as usize]).chain([(0, ("plain_use", "spot"))])
            {
                let [at_ms, corrected_ms] =
                    [(); 2].map(|()| rng.random_range(start_ms..twins.now_ms + 1500) / 500 * 500);
                if twins.now_ms == start_ms || rng.random_bool(0.5) {
                    let is_good = !has_corrections || rng.random_bool(0.8);
                    twins.write(source, key, Some(5 * rng.random_range(0..3) + i64::from(is_good)), None, None);
                }
                if has_corrections && corrected_ms < start_ms + 3000 && rng.random_bool(0.5) {
                    let poison = rng.random_bool(0.6).then(|| POISON + rng.random_range(0..5));
                    twins.write(source, key, Some(6), None, None);
                    twins.write(source, key, poison, Some(corrected_ms), None);
                }
                let amount = rng.random_bool(0.8).then(|| rng.random_range(1..20));
                twins.write(meter, key, amount, Some(at_ms), (at_ms % 1000 > 0).then_some(at_ms + 900));
            }
            twins.wave();
            twins.compare(has_corrections);
        };
        (0..3).for_each(|_| play(&mut twins, false));
        twins.bar(BarMark::None);
        (0..12).for_each(|nth| play(&mut twins, nth >= 3));
        twins.bar(BarMark::Unconfirmed);
        (0..2).for_each(|_| play(&mut twins, true));
        twins.edit(&prices("mended"), Some(0));
        twins.wave();
        twins.compare(true);
    });
}

#[test]
fn amounts_wait_for_the_successor_of_a_quarantined_price() {
    for_each_seed(|rng| {
        let mut twins = Twins::new(&json!({}));
        twins.run(rng, 6, 0);
        twins.quarantine();
        for key in 0..KEYS {
            let at_ms = rng.random_bool(0.5).then_some(twins.now_ms + 1);
            ["use", "plain_use"].iter().for_each(|meter| twins.write(meter, key, Some(7), at_ms, None));
            twins.wave();
            twins.compare(true);
        }
        twins.edit(&prices("max"), None);
        twins.wave();
        twins.compare(false);
        twins.run(rng, 2, POISON);
    });
}

/// As in a replay, where one engine has the parts of all cells.
#[test]
fn each_part_goes_by_its_own_bars() {
    for key in 0..KEYS {
        let mut rig = rig::<true>(&json!({}));
        let (graph, bar) = (rig.whole.graph().clone(), PriceBar::new("own", "touchy", BarredKeys::All));
        let part_of = |key| graph.id_of_key(graph.find("by_plain").unwrap(), key);
        rig = rig.uncut();
        rig.quarantine(part_of(key), &bar.to_string());
        (0..KEYS).for_each(|key| _ = rig.series("use", key, START, 900_000, &[1, 1]));
        let bills = rig.wave(START + HOUR).json("by_plain");
        for other in 0..KEYS {
            assert_eq!(bills[other.to_string()] == 10, part_of(other) != part_of(key), "{bills}");
        }
    }
}

#[test]
fn a_bill_behind_a_lookup_names_its_quarantined_price() {
    let mut twins = Twins::new(&json!({}));
    twins.quarantine();
    twins.write("use", 0, Some(7), None, None);
    twins.wave();
    let [barred, sound] = &twins.rigs;
    assert!(barred.json("by_plan")["0"]["error"].as_str().unwrap().contains("\"own\" is quarantined"));
    assert!(!sound.json("by_plan")["0"]["error"].as_str().unwrap().contains("quarantined"));
}
