//! Meters that report at times of their own. The rig requires that both plans give the same values in each wave.

use super::rig::{KeyedRig, Write, per};
use crate::rig::reactor;
use rand::{Rng, SeedableRng};
use serde_json::{Value as Json, json};
use wavefront_graph::Shape;

const QUARTER: u64 = 900_000;
/// A midnight.
const START: u64 = 1_799_971_200_000;
const KEYS: u64 = 4;

fn signals() -> Vec<Json> {
    let of = |name, kind, inputs| reactor(name, kind, inputs, Json::Null);
    let nights = json!({"zone": "UTC", "price": 7, "rates": [{"from": "22:10", "to": "06:00", "price": 3}]});
    vec![
        per("meter", json!({"name": "dial"})),
        per("meter", json!({"name": "drawn"})),
        per("meter", json!({"name": "plan_of"})),
        per("meter", json!({"name": "group_of"})),
        json!({"name": "spot", "starts_empty": true}),
        reactor("nights", "tariff", &[], nights),
        per("meter", of("used", "register", &["dial"])),
        per("meter", of("price", "lookup", &["plan_of", "spot", "nights"])),
        per("meter", of("bill", "bill", &["price", "used"])),
        per("meter", of("fee", "bill", &["price", "drawn"])),
        per("meter", reactor("invoice", "close", &["bill"], json!({"zone": "UTC", "period": "day"}))),
        per("group", of("group", "group_sum", &["group_of", "bill"])),
    ]
}

fn play(seed: u64) {
    let (random, mut rig) = (&mut rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(seed), KeyedRig::new(&signals()));
    let (mut now, mut sent, mut times) = (START + 80 * QUARTER, [START; KEYS as usize], Vec::new());
    for key in 0..KEYS {
        rig.write("plan_of", key, key % 2, Some(START)).write("group_of", key, key / 2, Some(START));
    }
    for revision in 1..30 {
        for _ in 0..random.random_range(1..8) {
            let (key, past) = (random.random_range(0..KEYS), random.random_range(START..now));
            let (step_ms, next) =
                ([QUARTER, 70_001, 3 * QUARTER + 1][random.random_range(0..3)], &mut sent[key as usize]);
            let (noise, start_ms) = (random.random_range(0..40), *next + step_ms + random.random_range(0..2) * 777);
            let ats =
                Vec::from_iter((0..random.random_range(1..9)).map(|it| start_ms + it * step_ms).filter(|&it| it < now));
            let dial = |at_ms: u64| 1000 + (at_ms - START) as i64 / 1000 + noise;
            let mut write = |name, key, start_ms, step_ms, shape, ints| {
                let source = rig.id(name);
                rig.writes.push(Write::Run { source, key, start_ms, step_ms, shape, ints, revision });
            };
            match random.random_range(0..14) {
                0..7 if !ats.is_empty() => {
                    write("dial", key, start_ms, step_ms, Shape::Point, ats.iter().map(|&it| dial(it)).collect());
                    let shape = if key < 2 { Shape::Point } else { Shape::Span };
                    write(
                        "drawn",
                        key,
                        start_ms - step_ms,
                        step_ms,
                        shape,
                        ats.iter().map(|&it| dial(it) % 90 - 30).collect(),
                    );
                    *next = ats[ats.len() - 1];
                    times.extend(ats.iter().map(|&at_ms| (key, at_ms)));
                }
                7..9 if !times.is_empty() => {
                    let (key, at_ms) = times[past as usize % times.len()];
                    write("dial", key, at_ms, 1, Shape::Point, vec![dial(at_ms)]);
                }
                9 => write(["plan_of", "group_of"][past as usize % 2], key, past, 1, Shape::Point, vec![noise % 2]),
                10 => write("spot", 0, past, 1, Shape::Point, vec![noise]),
                11 => _ = rig.write("spot", 0, noise, None),
                _ => write("spot", 0, past - past % QUARTER, QUARTER, Shape::Point, vec![noise, 5, noise - 9]),
            }
        }
        rig.wave(now);
        now += random.random_range(0..4 * QUARTER);
    }
    rig.write("spot", 0, 2, None).wave(now);
    for name in ["bill", "fee"] {
        let values = rig.json(name);
        assert!(values.as_object().unwrap().values().all(Json::is_i64), "{name} is {values}, seed {seed}");
    }
}

#[test]
#[allow(clippy::disallowed_methods, reason = "a sweep chooses its seeds")]
fn both_plans_price_readings_at_any_times_alike() {
    (0..std::env::var("SEEDS").map_or(8, |seeds| seeds.parse().unwrap())).for_each(play);
}
