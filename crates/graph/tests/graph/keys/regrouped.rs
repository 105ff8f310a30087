//! Groups against a model that works everything out from the facts, whatever order those came in.

use super::rig::{KeyedRig, Write, per};
use crate::rig::{reactor, source};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use serde_json::{Value as Json, json};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use wavefront_graph::standard::NO_GROUP;
use wavefront_graph::{Shape, Update, Value};

const HOUR: u64 = 3_600_000;
const DAY: u64 = 24 * HOUR;
const FIRST: u64 = 20_830 * DAY;
const STEP: u64 = 5 * HOUR;
const KEYS: [u64; 6] = [0, 1, 2, 77, 1 << 40, u64::MAX];
const GROUPS: [u64; 4] = [0, 1, 2, NO_GROUP];
/// Each with how far its days begin before those of UTC.
const ZONES: [(&str, u64); 3] = [("UTC", 0), ("Asia/Kolkata", 11 * HOUR / 2), ("Asia/Tokyo", 9 * HOUR)];
/// The gathering totals, and the first of each one's inputs. The last two have groups of groups, and a price.
const TOTALS: [(&str, &str); 9] = [
    ("energy", "used/a"),
    ("cost", "bill"),
    ("events", "event"),
    ("halves", "half"),
    ("all", "used/a"),
    ("all/cost", "bill"),
    ("one", "used/a"),
    ("region", "energy"),
    ("fee", "energy"),
];

/// What holds from each time on.
#[derive(Clone)]
struct Dated<T>(BTreeMap<u64, T>);

impl<T: Copy> Dated<T> {
    fn always(value: T) -> Self {
        Self([(0, value)].into())
    }

    fn at(&self, time_ms: u64) -> T {
        *self.0.range(..=time_ms).next_back().unwrap().1
    }

    fn set(&mut self, from_ms: u64, value: T) {
        self.0.retain(|&at_ms, _| at_ms < from_ms);
        self.0.insert(from_ms, value);
    }
}

struct Close {
    of: &'static str,
    bounds: BTreeSet<u64>,
    is_retuned: bool,
}

struct Model {
    rig: KeyedRig,
    random: Xoshiro256PlusPlus,
    now_ms: u64,
    readings: BTreeMap<(&'static str, u64), BTreeMap<u64, i64>>,
    /// With their key and time.
    events: Vec<(u64, u64, i64)>,
    mappings: BTreeMap<&'static str, Dated<&'static str>>,
    inputs: BTreeMap<&'static str, Dated<&'static str>>,
    picked: Dated<u64>,
    closes: BTreeMap<String, Close>,
    /// The last of each close, key and end.
    statements: BTreeMap<(String, u64, u64), Json>,
}

fn close(name: &str, of: &str, zone: &str) -> Json {
    let close = reactor(name, "close", &[of], json!({"zone": zone, "period": "day"}));
    match of {
        "all" | "all/cost" | "one" => close,
        "region" => per("meter", close),
        _ => per("group", close),
    }
}

fn days(before_ms: u64, after_ms: u64) -> impl Iterator<Item = u64> {
    (0..12).map(move |day| FIRST + day * DAY - before_ms).filter(move |&bound_ms| bound_ms > after_ms)
}

fn signals(has: impl Fn(&str) -> bool) -> Vec<Json> {
    let plain = |name, kind, inputs: &[&str]| reactor(name, kind, inputs, Json::Null);
    let mut all = Vec::from_iter(
        ["dial/a", "dial/b", "map/a", "map/b", "plan"].map(|it| per("meter", json!({"name": it, "ahead_ms": DAY}))),
    );
    all.extend([
        per("meter", source("event", "sum")),
        per("meter", json!({"name": "half", "merge": "sum", "type": "float"})),
        per("group", json!({"name": "region_of"})),
        json!({"name": "plan/0", "initial": 3}),
        json!({"name": "plan/1", "initial": 5}),
        per("meter", plain("used/a", "register", &["dial/a"])),
        per("meter", plain("used/b", "register", &["dial/b"])),
        per("meter", plain("price", "lookup", &["plan", "plan/0", "plan/1"])),
        per("meter", plain("bill", "bill", &["price", "used/a"])),
        per("group", plain("level", "group_sum", &["map/a", "dial/a"])),
        per("meter", plain("own", "lookup", &["map/a", "level"])),
        plain("all/level", "group_sum", &["dial/a"]),
        reactor("best", "top", &["dial/a"], json!({"n": 2})),
    ]);
    all.extend(TOTALS.into_iter().filter(|(name, _)| has(name)).map(|(name, input)| match name {
        "all" | "all/cost" => plain(name, "group_sum", &[input]),
        "one" => reactor(name, "pick", &[input], json!({"key": 0})),
        "region" => per("meter", plain(name, "group_sum", &["region_of", input])),
        "fee" => per("group", plain(name, "bill", &["plan/0", input])),
        _ => per("group", plain(name, "group_sum", &["map/a", input])),
    }));
    all
}

impl Model {
    fn new(seed: u64) -> Self {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let absent = Vec::from_iter(["region", "fee"].into_iter().filter(|_| random.random_ratio(3, 4)));
        let (mut signals, mut closes) = (signals(|name| !absent.contains(&name)), BTreeMap::new());
        let totals = TOTALS.into_iter().filter(|(name, _)| !absent.contains(name));
        for (of, _) in totals.clone() {
            if let Some(&(zone, before_ms)) = ZONES.get(random.random_range(0..4)) {
                signals.push(close(&format!("{of}/day"), of, zone));
                let bounds = days(before_ms, 0).chain([FIRST - DAY - before_ms]).collect();
                closes.insert(format!("{of}/day"), Close { of, bounds, is_retuned: false });
            }
        }
        Self {
            rig: KeyedRig::new(&signals),
            random,
            now_ms: FIRST + 4 * DAY,
            readings: BTreeMap::new(),
            events: Vec::new(),
            mappings: totals.clone().map(|(name, _)| (name, Dated::always("map/a"))).collect(),
            inputs: totals.map(|(name, input)| (name, Dated::always(input))).collect(),
            picked: Dated::always(0),
            closes,
            statements: BTreeMap::new(),
        }
    }

    fn time(&mut self) -> u64 {
        let time_ms = self.random.random_range(FIRST..self.now_ms);
        time_ms - time_ms % [1, HOUR, DAY].choose(&mut self.random).unwrap()
    }

    fn revision(&self) -> u64 {
        1000 * self.rig.wave + self.rig.writes.len() as u64
    }

    fn read(&mut self, name: &'static str, key: u64, at_ms: u64, value: Option<i64>) {
        let (update, revision) = (Update::new(self.rig.id(name), key, value.map(Value::Int)), self.revision());
        self.rig.writes.push(Write::One(Update { at_ms: Some(at_ms), revision, ..update }));
        println!("wave {} has {value:?} for {key} of {name} at {at_ms}", self.rig.wave + 1);
        let readings = self.readings.entry((name, key)).or_default();
        _ = if let Some(value) = value { readings.insert(at_ms, value) } else { readings.remove(&at_ms) };
    }

    fn write(&mut self) {
        let (key, at_ms) = (*KEYS.choose(&mut self.random).unwrap(), self.time());
        let (dial, small) = (*["dial/a", "dial/b"].choose(&mut self.random).unwrap(), self.random.random_range(0..40));
        let shown = |at_ms: u64| ((at_ms - FIRST) / STEP) as i64 * 100 + small;
        let on_step = |at_ms: u64| at_ms - (at_ms - FIRST) % STEP;
        match self.random.random_range(0..12) {
            0..2 => {
                let known = self.readings.entry((dial, key)).or_default();
                let start_ms = known.keys().next_back().map_or(on_step(at_ms), |last_ms| last_ms + STEP);
                let times = Vec::from_iter((start_ms..self.now_ms).step_by(STEP as usize).take(9));
                known.extend(times.iter().map(|&at_ms| (at_ms, shown(at_ms))));
                let (source, ints, revision) =
                    (self.rig.id(dial), times.into_iter().map(shown).collect(), self.revision());
                self.rig.writes.push(Write::Run {
                    source,
                    key,
                    start_ms,
                    step_ms: STEP,
                    shape: Shape::Point,
                    ints,
                    revision,
                });
            }
            2..4 => self.read(dial, key, on_step(at_ms), (small > 4).then(|| shown(at_ms))),
            4 => {
                let at_ms = (small > 15).then_some(at_ms + self.events.len() as u64);
                self.rig.write("event", key, small, at_ms).write("half", key, small as f64 / 2.0, at_ms);
                self.events.push((key, at_ms.unwrap_or(self.now_ms), small));
            }
            5 => self.read(["plan/0", "plan/1"][small as usize % 2], 0, at_ms, Some(small / 2)),
            _ => {
                let name = *["map/a", "map/a", "map/b", "plan", "region_of"].choose(&mut self.random).unwrap();
                let key = if name == "region_of" { GROUPS[small as usize % 4] } else { key };
                let known = Vec::from_iter(self.readings.entry((name, key)).or_default().keys().copied());
                let to = if name == "plan" && small > 2 { small % 2 } else { self.random.random_range(-1..3) };
                match (self.random.random_range(0..6), known.choose(&mut self.random)) {
                    (0, Some(&at_ms)) => self.read(name, key, at_ms, None),
                    (1, Some(&at_ms)) => self.read(name, key, at_ms, Some(to)),
                    (2, _) => self.read(name, key, self.now_ms + small as u64 * HOUR / 4, Some(to)),
                    _ => self.read(name, key, at_ms, Some(to)),
                }
            }
        }
    }

    fn edit(&mut self) {
        let dated = Some(self.time()).filter(|_| self.random.random_ratio(3, 4));
        let (from_ms, &(name, _)) = (dated.unwrap_or(self.now_ms), TOTALS.choose(&mut self.random).unwrap());
        let &(zone, before_ms) = ZONES.choose(&mut self.random).unwrap();
        let replace = |dated: &mut Dated<&'static str>, both: [&'static str; 2]| {
            let (old, new) = if dated.at(u64::MAX) == both[0] { (both[0], both[1]) } else { (both[1], both[0]) };
            dated.set(from_ms, new);
            json!({"rewire": [{"name": name, "replace": {old: new}}]})
        };
        let edit = match (self.random.random_range(0..5), name) {
            _ if !self.inputs.contains_key(name) => return,
            (0, "energy" | "all" | "one") => replace(self.inputs.get_mut(name).unwrap(), ["used/a", "used/b"]),
            (0 | 1, "energy" | "cost" | "events" | "halves") => {
                replace(self.mappings.get_mut(name).unwrap(), ["map/a", "map/b"])
            }
            (1 | 2, "one") => {
                let key = (self.picked.at(u64::MAX) + 1) % 3;
                self.picked.set(from_ms, key);
                json!({"retune": [{"name": name, "params": {"key": key}}]})
            }
            (3, _) if self.closes.contains_key(&format!("{name}/day")) => {
                let close = self.closes.get_mut(&format!("{name}/day")).unwrap();
                if std::mem::replace(&mut close.is_retuned, true) || close.bounds.contains(&(FIRST - before_ms)) {
                    self.closes.remove(&format!("{name}/day"));
                    json!({"remove": [format!("{name}/day")]})
                } else {
                    let open_ms = *close.bounds.range(from_ms..).next().unwrap();
                    close.bounds.retain(|&bound_ms| bound_ms <= open_ms);
                    close.bounds.extend(days(before_ms, open_ms));
                    json!({"retune": [{"name": format!("{name}/day"), "params": {"zone": zone}}]})
                }
            }
            _ => {
                let (own, bounds) = (format!("{name}/{}", self.rig.wave), days(before_ms, from_ms).chain([from_ms]));
                self.closes.insert(own.clone(), Close { of: name, bounds: bounds.collect(), is_retuned: true });
                json!({"reactors": [close(&own, name, zone)]})
            }
        };
        println!("wave {} has {edit} from {dated:?}", self.rig.wave + 1);
        self.rig.edit(edit, dated, self.now_ms).unwrap();
    }

    /// Tells whether anything has changed.
    fn wave(&mut self) -> bool {
        self.rig.wave(self.now_ms);
        for (&(id, key), value) in &self.rig.changes {
            let (name, json) = (self.rig.whole.graph().name(id), json!(value.as_ref().map(|it| it.as_json())));
            if let Some(end_ms) = json["end_ms"].as_u64() {
                self.statements.insert((name.to_owned(), key, end_ms), json);
            }
        }
        !self.rig.changes.is_empty()
    }

    fn reading(&self, name: &'static str, key: u64, time_ms: u64) -> Option<i64> {
        Some(*self.readings.get(&(name, key))?.range(..=time_ms).next_back()?.1)
    }

    fn group(&self, mapping: &'static str, key: u64, time_ms: u64) -> u64 {
        self.reading(mapping, key, time_ms).and_then(|to| to.try_into().ok()).unwrap_or(NO_GROUP)
    }

    fn price(&self, plan: u64, time_ms: u64) -> Option<i64> {
        let &(name, initial) = [("plan/0", 3), ("plan/1", 5)].get(plan as usize)?;
        Some(self.reading(name, 0, time_ms).unwrap_or(initial))
    }

    /// Nothing that an amount goes by changes within these times. `None` if it is unknown.
    fn growth(&self, name: &str, key: u64, times: &Range<u64>) -> Option<i64> {
        let (at_ms, input) = (times.start, self.inputs.get(name).map(|it| it.at(times.start)));
        let sum = |keys: &[u64], is_in: &dyn Fn(u64) -> bool| {
            keys.iter().filter(|&&key| is_in(key)).map(|&key| self.growth(input.unwrap(), key, times)).sum()
        };
        match name {
            "used/a" | "used/b" => {
                let dial = self.readings.get(&(if name == "used/a" { "dial/a" } else { "dial/b" }, key));
                let rises = dial.into_iter().flat_map(|dial| dial.iter().zip(dial.iter().skip(1)));
                let part = |((&start_ms, &old), (&end_ms, &new)): ((&u64, &i64), (&u64, &i64))| {
                    let before = |at_ms: u64| {
                        (new - old) * (at_ms.clamp(start_ms, end_ms) - start_ms) as i64 / (end_ms - start_ms) as i64
                    };
                    before(times.end) - before(times.start)
                };
                Some(rises.map(part).sum())
            }
            "event" | "half" => {
                Some(self.events.iter().filter(|it| it.0 == key && times.contains(&it.1)).map(|it| it.2).sum())
            }
            "bill" => match self.growth("used/a", key, times)? {
                0 => Some(0),
                used => Some(used * self.price(self.group("plan", key, at_ms), at_ms)?),
            },
            "fee" => Some(self.growth("energy", key, times)? * self.price(0, at_ms)?),
            "all" | "all/cost" => sum(&KEYS, &|_| true),
            "one" => sum(&KEYS, &|key| key == self.picked.at(at_ms)),
            "region" => sum(&GROUPS, &|group| self.group("region_of", group, at_ms) == key),
            _ => sum(&KEYS, &|meter| self.group(self.mappings[name].at(at_ms), meter, at_ms) == key),
        }
    }

    fn amount(&self, name: &str, key: u64, times: Range<u64>) -> Option<f64> {
        let wirings = self.mappings.values().chain(self.inputs.values()).flat_map(|it| it.0.keys());
        let facts = self.readings.values().flat_map(BTreeMap::keys).chain(wirings).chain(self.picked.0.keys());
        let cuts = BTreeSet::from_iter(facts.copied().filter(|it| times.contains(it)).chain([times.start, times.end]));
        let parts = cuts.iter().zip(cuts.iter().skip(1)).map(|(&start, &end)| self.growth(name, key, &(start..end)));
        Some(parts.sum::<Option<i64>>()? as f64 / if name == "halves" { 2.0 } else { 1.0 })
    }

    fn check_values(&self) {
        let (all, number) = (0..self.now_ms + 1, |json: &Json| if json.is_null() { Some(0.0) } else { json.as_f64() });
        for &name in self.inputs.keys() {
            let (shown, input) = (self.rig.json(name), self.inputs[name].at(u64::MAX));
            let of = |key: &u64| self.amount(input, *key, all.clone());
            match name {
                "all" | "all/cost" => assert_eq!(number(&shown), KEYS.iter().map(of).sum(), "{name}: {shown}"),
                "one" => assert_eq!(number(&shown), of(&self.picked.at(u64::MAX)), "{name}: {shown}"),
                _ => GROUPS.into_iter().for_each(|key| {
                    let expected = self.amount(name, key, all.clone());
                    assert_eq!(number(&shown[key.to_string()]), expected, "{key} of {name}: {shown}");
                }),
            }
        }
        let mut dials =
            Vec::from_iter(KEYS.iter().filter_map(|&key| Some((key, self.reading("dial/a", key, all.end)?))));
        let mut levels = BTreeMap::<u64, i64>::new();
        dials.iter().for_each(|&(key, dial)| *levels.entry(self.group("map/a", key, self.now_ms)).or_default() += dial);
        assert_eq!(self.rig.json("level"), json!(levels));
        assert_eq!(self.rig.json("all/level"), levels.values().sum::<i64>());
        dials.sort_by_key(|&(key, dial)| (-dial, key));
        assert_eq!(self.rig.json("best"), json!(dials[..dials.len().min(2)]));
        for (name, mapping) in [("own", "map/a"), ("price", "plan")] {
            let shown = self.rig.json(name);
            for key in KEYS {
                let (shown, to) = (&shown[key.to_string()], self.reading(mapping, key, self.now_ms));
                let value = |to| if name == "own" { levels.get(&to).copied() } else { self.price(to, self.now_ms) };
                let expected = to.map(|to| to.try_into().ok().and_then(value));
                assert_eq!((!shown.is_null()).then(|| shown.as_i64()), expected, "{key} of {name}");
            }
        }
    }

    /// One that is in doubt shows an error, which tells no period.
    fn check_statements(&self) {
        for (name, Close { of, bounds, .. }) in &self.closes {
            let is_plain = self.rig.whole.graph().space(self.rig.id(name)).is_none();
            if is_plain && self.rig.json(of).is_object() {
                continue;
            }
            let periods = bounds.iter().zip(bounds.iter().skip(1)).filter(|&(_, &end_ms)| end_ms <= self.now_ms);
            for ((&start_ms, &end_ms), &key) in
                periods.flat_map(|it| GROUPS[..if is_plain { 1 } else { 4 }].iter().map(move |key| (it, key)))
            {
                let stated = self.statements.get(&(name.clone(), key, end_ms));
                if let Some(expected) = self.amount(of, key, start_ms..end_ms) {
                    let amount = stated.map_or(0.0, |it| it["amount"].as_f64().unwrap());
                    assert_eq!(amount, expected, "{key} of {name} from {start_ms} to {end_ms}: {stated:?}");
                }
            }
        }
    }
}

fn run(seed: u64) {
    let mut model = Model::new(seed);
    // An input that has had no update would be wired for all times.
    for name in ["dial/a", "dial/b", "map/a", "map/b"] {
        model.read(name, 0, FIRST, Some(0));
        model.read(name, 0, FIRST + STEP, Some(if name.starts_with("dial") { 100 } else { 1 }));
    }
    model.rig.write("event", 0, 2, Some(FIRST)).write("half", 0, 1.0, Some(FIRST));
    model.events.push((0, FIRST, 2));
    KEYS.into_iter().skip(seed as usize % 2).for_each(|key| model.read("plan", key, FIRST, Some(0)));
    for round in 0..14 {
        if round > 1 && model.random.random_ratio(2, 5) {
            model.edit();
        }
        (0..model.random.random_range(0..10)).for_each(|_| model.write());
        model.wave();
        model.check_values();
        if round % 5 == 3 {
            while model.wave() || model.wave() {}
            model.check_statements();
        }
        model.now_ms += model.random.random_range(1..8 * HOUR);
    }
}

#[test]
#[expect(clippy::disallowed_methods, reason = "a sweep names its seeds")]
fn groups_are_a_function_of_the_facts() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..12".into());
    let (first, end) = seeds.split_once("..").unwrap();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        run(seed);
    }
}
