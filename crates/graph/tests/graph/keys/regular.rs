//! Regular dials, which every kind takes by columns, against sums from scratch. Prices and mappings change in the same waves.

use super::rig::{KeyedRig, Write, per};
use crate::rig::reactor;
use rand::{Rng, SeedableRng};
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;
use wavefront_graph::Shape;

const HOUR: u64 = 3_600_000;
/// A midnight.
const START: u64 = 1_799_971_200_000;
const KEYS: u64 = 5;
const PLANS: [&str; 2] = ["spot", "other"];

fn signals() -> Vec<Json> {
    let daily = |settle_after_ms: u64| json!({"zone": "UTC", "period": "day", "settle_after_ms": settle_after_ms});
    let of = |name, kind, inputs| reactor(name, kind, inputs, Json::Null);
    vec![
        per("meter", json!({"name": "dial"})),
        per("meter", json!({"name": "plan_of"})),
        per("meter", json!({"name": "group_of"})),
        json!({"name": "spot", "initial": 0}),
        json!({"name": "other", "initial": 0}),
        per("meter", of("used", "register", &["dial"])),
        per("meter", of("price", "lookup", &["plan_of", PLANS[0], PLANS[1]])),
        per("meter", of("bill", "bill", &["price", "used"])),
        per("meter", reactor("invoice", "close", &["bill"], daily(20 * HOUR))),
        per("group", of("group", "group_sum", &["group_of", "bill"])),
        per("group", reactor("daily", "close", &["group"], daily(0))),
        of("all", "group_sum", &["bill"]),
    ]
}

struct Land {
    rig: KeyedRig,
    /// By source, key and hour.
    facts: BTreeMap<(&'static str, u64, u64), i64>,
    revision: u64,
    /// By signal, key and day: the last amount and its revision.
    stated: BTreeMap<(&'static str, u64, u64), (i64, u64)>,
}

impl Land {
    fn write(&mut self, name: &'static str, key: u64, hour: u64, ints: Vec<i64>) {
        self.facts.extend((hour..).zip(&ints).map(|(hour, &int)| ((name, key, hour), int)));
        self.revision += 1;
        let (source, start_ms, revision) = (self.rig.id(name), START + hour * HOUR, self.revision);
        self.rig.writes.push(Write::Run { source, key, start_ms, step_ms: HOUR, shape: Shape::Point, ints, revision });
    }

    fn at(&self, name: &'static str, key: u64, hour: u64) -> i64 {
        self.facts.range((name, key, 0)..=(name, key, hour)).next_back().map_or(0, |(_, &int)| int)
    }

    /// Each hour's cost, with its key, its group and its day.
    fn costs(&self) -> impl Iterator<Item = (u64, u64, u64, i64)> {
        self.facts.iter().filter(|((name, _, hour), _)| *name == "dial" && *hour > 0).map(|(&(_, key, end), int)| {
            let at = |name| self.at(name, key, end - 1);
            let price = self.at(PLANS[at("plan_of") as usize], 0, end - 1);
            (key, at("group_of") as u64, (end - 1) / 24, (int - at("dial")) * price)
        })
    }

    /// Tells whether any statement was issued.
    fn wave(&mut self, hour: u64, seed: u64) -> bool {
        self.rig.wave(START + hour * HOUR);
        let mut sums = BTreeMap::<_, i64>::new();
        for (key, group, _, cost) in self.costs() {
            [("bill", key), ("group", group), ("all", 0)]
                .into_iter()
                .for_each(|it| *sums.entry(it).or_default() += cost);
        }
        for ((name, key), sum) in sums {
            let all = self.rig.json(name);
            assert_eq!(
                all.as_i64().or(all[key.to_string()].as_i64()).unwrap_or(0),
                sum,
                "{key} of {name}, seed {seed}"
            );
        }
        let before = self.stated.clone();
        for name in ["invoice", "daily"] {
            for (key, shown) in self.rig.json(name).as_object().unwrap() {
                let Some(revision) = shown["revision"].as_u64() else { continue };
                let place = (name, key.parse().unwrap(), (shown["start_ms"].as_u64().unwrap() - START) / (24 * HOUR));
                let new = (shown["amount"].as_i64().unwrap(), revision);
                let old = self.stated.insert(place, new);
                let follows = old.map_or(revision == 0, |old| old == new || (old.0 != new.0 && old.1 + 1 == revision));
                assert!(follows, "{shown} after {old:?}, seed {seed}");
            }
        }
        self.stated != before
    }
}

fn play(seed: u64) {
    let random = &mut rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(seed);
    // A rig that is cut is also restored in each wave, and so never has warm caches.
    let rig = if seed.is_multiple_of(4) { KeyedRig::new(&signals()) } else { KeyedRig::new(&signals()).uncut() };
    let mut land = Land { rig, facts: BTreeMap::new(), revision: 0, stated: BTreeMap::new() };
    let (mut now, mut next) = (30, [0; KEYS as usize]);
    (0..KEYS).for_each(|key| ["plan_of", "group_of"].into_iter().for_each(|name| land.write(name, key, 0, vec![0])));
    for _ in 0..40 {
        for _ in 0..random.random_range(0..8) {
            let (key, hour, len) =
                (random.random_range(0..KEYS), random.random_range(0..now), random.random_range(1..30));
            let (next, act) = (&mut next[key as usize], random.random_range(0..12));
            let mut dial = |hour: u64| 1000 + 50 * hour as i64 + random.random_range(0..25);
            match act {
                0..6 => {
                    let hours = *next..now.min(*next + len);
                    *next = hours.end;
                    land.write("dial", key, hours.start, hours.map(dial).collect());
                }
                6..8 if *next > 0 => land.write("dial", key, hour % *next, vec![dial(hour % *next)]),
                8 => land.write(["plan_of", "group_of"][len as usize % 2], key, hour, vec![random.random_range(0..2)]),
                _ => {
                    let prices = (hour..now.min(hour + len)).map(|_| random.random_range(-3..9)).collect();
                    land.write(PLANS[key as usize % 2], 0, hour, prices);
                }
            }
        }
        land.wave(now, seed);
        now += random.random_range(0..6);
    }
    while land.wave(now + 48, seed) {}
    let mut right = BTreeMap::<_, i64>::from_iter(land.stated.keys().map(|&place| (place, 0)));
    for (key, group, day, cost) in land.costs() {
        [("invoice", key, day), ("daily", group, day)].into_iter().for_each(|it| *right.entry(it).or_default() += cost);
    }
    for (place, amount) in right {
        assert_eq!(land.stated.get(&place).map_or(0, |it| it.0), amount, "{place:?}, seed {seed}");
    }
}

#[test]
#[allow(clippy::disallowed_methods, reason = "a sweep chooses its seeds")]
fn bills_groups_and_statements_are_those_of_the_facts() {
    (0..std::env::var("SEEDS").map_or(12, |seeds| seeds.parse().unwrap())).for_each(play);
}
