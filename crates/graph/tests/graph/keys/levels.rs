//! The series of a level, against a second engine to which every reading comes when it is due.

use super::rig::{KeyedRig, per};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;
use wavefront_graph::{LevelRows, SeriesQuery, Update, Value};

const HOUR: u64 = 3_600_000;
const DAY: u64 = 24 * HOUR;
const START: u64 = 20_830 * DAY;
const UNKEPT: &str = "the updates of this time are not kept";

/// By key and time.
type Rows = BTreeMap<(u64, u64), Json>;

fn series(rig: &KeyedRig, name: &str, key: Option<u64>, times: [u64; 2], step_ms: u64) -> Result<Rows, String> {
    let query = SeriesQuery::new(rig.whole.graph(), rig.id(name), key, times[0]..times[1], Some(step_ms));
    let mut level = LevelRows::new(&rig.whole, &query.map_err(|it| it.to_string())?).map_err(|it| it.to_string())?;
    while !level.is_done() {
        level.work(&rig.whole).map_err(|it| it.to_string())?;
    }
    let keys = level.into_pages().into_iter().flat_map(|page| page.keys);
    let rows = keys.flat_map(|(key, rows)| rows.into_iter().map(move |row| ((key, row.at_ms), row.value)));
    Ok(rows.map(|(place, value)| (place, json!(value.as_json()))).collect())
}

/// Each hour from the start, with null for no row.
fn hours(rig: &KeyedRig, name: &str, key: Option<u64>, count: u64) -> Json {
    let rows = series(rig, name, key, [START, START + count * HOUR], HOUR).unwrap();
    (0..count).map(|hour| rows.get(&(key.unwrap_or(0), START + hour * HOUR)).cloned().unwrap_or_default()).collect()
}

fn reactor(name: &str, kind: &str, inputs: &[&str], params: Json) -> Json {
    json!({"name": name, "kind": kind, "inputs": inputs, "params": params})
}

fn grid(unit_ms: u64, remember: u32) -> Vec<Json> {
    let (fresh, none) = (json!({"ms": 7 * unit_ms}), Json::Null);
    let share = json!({"names": ["p", "rating"], "value": "if(p > 90, missing(), p / rating)"});
    vec![
        per("meter", json!({"name": "p"})),
        per("meter", json!({"name": "q", "type": "float", "initial": 0.5})),
        per("meter", json!({"name": "feeder_of"})),
        per("meter", json!({"name": "plan_of", "initial": 1})),
        per("group", json!({"name": "rating"})),
        json!({"name": "air", "starts_empty": true, "remember": remember}),
        json!({"name": "bus", "merge": "sum_by_key", "initial": 3, "remember": remember}),
        per("meter", reactor("now", "fresh_sum", &["p"], fresh.clone())),
        per("meter", reactor("silent", "stale_count", &["p", "q", "bus"], fresh.clone())),
        per("meter", reactor("known", "sum_known", &["now", "q"], none.clone())),
        per("meter", reactor("heard", "count_known", &["now", "p", "air"], none.clone())),
        per("meter", reactor("least", "min", &["p", "air"], none.clone())),
        per("meter", reactor("net", "linear", &["p", "bus"], json!({"weights": [2, -1], "divisor": 3}))),
        per("meter", reactor("plan", "lookup", &["plan_of", "air", "bus"], none.clone())),
        per("group", reactor("feeder", "group_sum", &["feeder_of", "p"], none.clone())),
        per("group", reactor("feeder/now", "group_sum", &["feeder_of", "now"], none.clone())),
        per("group", reactor("by_plan", "group_sum", &["plan_of", "known"], none.clone())),
        per("group", reactor("loading", "formula", &["feeder", "rating"], share)),
        per("meter", reactor("own_loading", "lookup", &["feeder_of", "loading"], none.clone())),
        reactor("all", "group_sum", &["known"], none.clone()),
        reactor("one", "pick", &["own_loading"], json!({"key": 2})),
        reactor("air/now", "fresh_sum", &["air", "bus"], fresh.clone()),
        reactor("air/silent", "stale_count", &["air"], fresh),
        reactor("both", "sum", &["air", "bus"], none.clone()),
        reactor("most", "max", &["both", "all"], none),
    ]
}

/// The updates by the time at which they arrive: as they are sent, and as they would have been in a perfect world.
fn draw_updates(rig: &KeyedRig, random: &mut Random, unit_ms: u64, undated: f64) -> [BTreeMap<u64, Vec<Update>>; 2] {
    let [mut sent, mut due] = [(); 2].map(|()| BTreeMap::<u64, Vec<Update>>::new());
    for (name, key) in rig.whole.graph().to_spec().sources.iter().flat_map(|it| (0..4).map(|key| (&it.name, key))) {
        let (id, is_mapping) = (rig.id(name), name.ends_with("_of"));
        let value = |random: &mut Random| {
            let int = if is_mapping { random.random_range(-1..4) } else { random.random_range(0..60) };
            rig.whole.graph().admit(id, Value::Int(int)).unwrap()
        };
        let (mut at, spacing) = (random.random_range(0..60), *[1, 4, 20, 200].choose(random).unwrap());
        let has_undated = random.random_bool(undated);
        while at < 100 {
            let length = if is_mapping { 0 } else { *[0, 0, 1, 3].choose(random).unwrap() };
            let (at_ms, due_ms) = (START + at * unit_ms, START + (at + length) * unit_ms);
            let mut update = Update::new(id, key, Some(value(random)));
            if has_undated && random.random_bool(0.3) {
                [&mut sent, &mut due].into_iter().for_each(|all| all.entry(at_ms).or_default().push(update.clone()));
            } else {
                (update.at_ms, update.until_ms) = (Some(at_ms), (length > 0).then_some(due_ms));
                let mut late_ms = || due_ms + random.random_range(0..20) * unit_ms;
                let arrivals_ms = [late_ms(), late_ms()];
                sent.entry(arrivals_ms[0]).or_default().push(update.clone());
                if random.random_bool(0.3) {
                    (update.value, update.revision) = (random.random_bool(0.6).then(|| value(random)), 1);
                    sent.entry(arrivals_ms[1]).or_default().push(update.clone());
                }
                due.entry(due_ms).or_default().extend(update.value.is_some().then_some(update));
            }
            at += length.max(1) + random.random_range(0..spacing);
        }
    }
    [sent, due]
}

fn shown(rig: &KeyedRig, name: &str, time_ms: u64) -> impl Iterator<Item = ((u64, u64), Json)> + use<> {
    let values = match rig.json(name) {
        Json::Object(keys) if rig.whole.graph().per(rig.id(name)).is_some() => {
            Vec::from_iter(keys.into_iter().map(|(key, value)| (key.parse().unwrap(), value)))
        }
        value => vec![(0, value)],
    };
    let has_value =
        |(_, value): &(_, Json)| !value["error"].as_str().is_some_and(|it| it.ends_with("lack of a reading"));
    values.into_iter().filter(has_value).map(move |(key, value)| ((key, time_ms), value))
}

fn is_unkept(value: &Json) -> bool {
    value["error"].as_str().is_some_and(|cause| cause.ends_with(UNKEPT))
}

#[test]
fn a_series_is_what_the_graph_would_have_shown_had_every_reading_come_when_due() {
    let mut counts = [0; 3];
    for seed in 0..24 {
        let random = &mut Random::seed_from_u64(seed);
        // With days for units, the first readings expire.
        let (unit_ms, remember, undated) = [(HOUR, 999, 0.0), (DAY, 30, 0.0), (1000, 999, 0.15)][seed as usize % 3];
        let signals = grid(unit_ms, remember);
        let [mut real, mut ideal] = [(); 2].map(|()| KeyedRig::new(&signals).uncut());
        let [sent, due] = draw_updates(&real, random, unit_ms, undated);
        let names = Vec::from_iter(real.whole.graph().to_spec().reactors.into_iter().map(|it| it.name));
        let (first, step) = (random.random_range(0..30), *[1, 2, 5, 17].choose(random).unwrap());
        let mut expected = BTreeMap::<&str, Rows>::new();
        for unit in 0..=125 {
            let time_ms = START + unit * unit_ms;
            for (rig, updates) in [(&mut real, &sent), (&mut ideal, &due)] {
                updates.get(&time_ms).into_iter().flatten().for_each(|update| rig.update(update.clone()));
                rig.wave(time_ms);
            }
            for name in names.iter().filter(|_| unit >= first && (unit - first) % step == 0) {
                expected.entry(name).or_default().extend(shown(&ideal, name, time_ms));
            }
        }
        let times = [START + first * unit_ms, START + 999 * unit_ms];
        for (name, all) in expected {
            let keys = [0, 1, 2, 3, 9, u64::MAX]
                .map(Some)
                .into_iter()
                .filter(|_| real.whole.graph().per(real.id(name)).is_some());
            for key in keys.chain([None]) {
                let told = series(&real, name, key, times, step * unit_ms).unwrap();
                let wanted = all.keys().filter(|(own, _)| key.is_none_or(|key| key == *own));
                for place @ (own, time_ms) in wanted.chain(told.keys()) {
                    let may_be_unkept = undated > 0.0 || (unit_ms == DAY && *time_ms < START + 100 * DAY);
                    let is_excused = may_be_unkept && told.get(place).is_some_and(is_unkept);
                    let at = (time_ms - START) / unit_ms;
                    assert!(key.is_none_or(|key| key == *own));
                    assert!(
                        is_excused || told.get(place) == all.get(place),
                        "seed {seed}, {name} of {key:?}, key {own} at {at}: {:?} for {:?}",
                        told.get(place),
                        all.get(place)
                    );
                    counts[if is_excused { 2 } else { usize::from(may_be_unkept) }] += 1;
                }
            }
        }
    }
    // Also where an error may stand, most rows have none.
    assert!(counts[2] > 10_000 && counts[0].min(counts[1]) > counts[2], "{counts:?}");
}

#[test]
fn an_update_that_is_not_kept_spoils_only_the_keys_and_times_that_rest_on_it() {
    let mut rig = KeyedRig::new(&grid(HOUR, 999)).uncut();
    for (meter, feeder) in [(0, 0), (1, 0), (2, 1)] {
        rig.write("feeder_of", meter, feeder, Some(0)).series("p", meter, START, HOUR, &[1, 2]);
    }
    rig.write("feeder_of", 1, 1, Some(START + HOUR)).wave(START + HOUR);
    rig.write("p", 1, 50, None).wave(START + 2 * HOUR).wave(START + 3 * HOUR);
    let unkept = json!({"error": format!("p: {UNKEPT}")});
    assert_eq!(hours(&rig, "feeder", Some(0), 5), json!([unkept, 2, 2, 2, null]));
    assert_eq!(hours(&rig, "feeder", Some(1), 5), json!([1, unkept, 52, 52, null]));
}

#[test]
fn dense_readings_and_intervals_count_when_they_are_due() {
    let mut rig = KeyedRig::new(&grid(HOUR / 7 + 1, 999)).uncut();
    rig.series("p", 7, START, 1000, &Vec::from_iter(0..7201));
    rig.write("p", 8, 5, Some(START)).until(START + 2 * HOUR);
    // It loses to the shorter one.
    rig.write("p", 9, 1, Some(START)).until(START + 2 * HOUR).write("p", 9, 2, Some(START)).until(START + HOUR);
    rig.wave(START + DAY);
    assert_eq!(hours(&rig, "now", Some(7), 5), json!([0, 3600, 7200, 7200, null]));
    assert_eq!(hours(&rig, "now", Some(8), 5), json!([null, null, 5, 5, null]));
    assert_eq!(hours(&rig, "now", Some(9), 5), json!([null, 2, 2, null, null]));
}

#[test]
fn a_long_series_is_the_same_in_each_of_its_stretches() {
    let mut rig = KeyedRig::new(&grid(1000, 999)).uncut();
    (0..400).for_each(|key| _ = rig.series("p", key, START + key, 1000, &Vec::from_iter(0..700)));
    rig.wave(START + DAY);
    let rows = series(&rig, "feeder/now", None, [START + 999, START + 710_000], 1000).unwrap();
    let expected = (0..706).map(|step| ((u64::MAX, START + 999 + step * 1000), json!(400 * step.min(699))));
    assert_eq!(rows, Rows::from_iter(expected));
}

#[test]
fn the_present_graph_holds_for_all_times_from_1970_on() {
    let mut rig = KeyedRig::new(&grid(HOUR, 999)).uncut();
    rig.write("air", 0, 4, Some(0)).write("bus", 1, 10, Some(START + HOUR)).wave(START + HOUR);
    let edit = json!({"reactors": [reactor("both", "linear", &["air", "bus"], json!({"weights": [10, 1]}))]});
    rig.edit(edit, None, START + DAY).unwrap().wave(START + DAY);
    assert_eq!(hours(&rig, "both", None, 2), json!([43, 53]));
    assert_eq!(series(&rig, "air/now", None, [0, 1], 1), Ok([((0, 0), json!(4))].into()));
    assert_eq!(series(&rig, "both", None, [START + 2 * DAY, u64::MAX], u64::MAX), Ok(Rows::new()));
}

#[test]
fn a_refusal_names_the_signal_or_the_limit() {
    let mut signals = grid(HOUR, 999);
    signals.extend([
        json!({"name": "events", "merge": "sum"}),
        reactor("of_events", "max", &["events"], Json::Null),
        reactor("alarm", "threshold", &["air"], json!({"on_above": 2, "off_below": 1})),
        reactor("of_alarm", "sum", &["alarm"], Json::Null),
        reactor("of_level", "fresh_sum", &["both"], json!({"ms": 5})),
    ]);
    let mut rig = KeyedRig::new(&signals).uncut();
    (0..501).for_each(|key| _ = rig.write("p", key, 1, Some(START)));
    rig.wave(START + DAY);
    for (name, step_ms, cause) in [
        ("of_events", HOUR, r#""events" is a `sum` source"#),
        ("of_alarm", HOUR, r#""alarm" is of kind `threshold`"#),
        ("alarm", HOUR, "it is of kind `threshold`"),
        ("of_level", HOUR, "it is a `fresh_sum` of a reactor"),
        ("both", 1, "100000 steps"),
        ("now", DAY / 100_000, "more than 50000000"),
        ("now", DAY / 4000, "more than 2000000 rows"),
    ] {
        let refusal = series(&rig, name, None, [START, START + DAY], step_ms).unwrap_err();
        assert!(refusal.contains(cause), "{refusal}");
    }
    let without_step = SeriesQuery::new(rig.whole.graph(), rig.id("both"), None, 0..1, None).unwrap_err();
    assert!(without_step.to_string().contains("needs step_ms"));
}

#[test]
fn a_group_that_has_lost_its_last_member_has_the_same_rows_wherever_the_series_starts() {
    let mut rig = KeyedRig::new(&[
        per("meter", json!({"name": "p"})),
        per("meter", json!({"name": "feeder_of"})),
        per("group", reactor("load", "group_sum", &["feeder_of", "p"], Json::Null)),
        per("group", reactor("known", "sum_known", &["load"], Json::Null)),
    ])
    .uncut();
    let moves = [(0, 1), (HOUR, 2), (3 * HOUR + 1, 3), (3 * HOUR + 2, 4)].map(|(ms, to)| ("feeder_of", ms, to));
    for (name, after_ms, value) in [("p", 0, 5)].into_iter().chain(moves) {
        rig.write(name, 7, value, Some(START + after_ms)).wave(START + after_ms);
    }
    rig.wave(START + DAY);
    let want =
        BTreeMap::from([(1, 0), (2, 0), (3, 0), (4, 5)].map(|(key, load)| ((key, START + 4 * HOUR), json!(load))));
    for (from_ms, key) in [START, START + 2 * HOUR, START + 4 * HOUR]
        .into_iter()
        .flat_map(|it| [None, Some(1), Some(3)].map(|key| (it, key)))
    {
        let mut rows = series(&rig, "known", key, [from_ms, START + 5 * HOUR], HOUR).unwrap();
        rows.retain(|&(_, at_ms), _| at_ms == START + 4 * HOUR);
        let mut want = want.clone();
        want.retain(|&(own, _), _| key.is_none_or(|key| key == own));
        assert_eq!(rows, want, "from {from_ms}, key {key:?}");
    }
}
