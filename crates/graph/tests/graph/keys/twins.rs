//! A keyed graph shows what one with a plain signal for each key shows, in every wave.

use super::rig::{KeyedRig, Write};
use crate::rig::{Rig, reactor, source};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use serde_json::{Value as Json, json};
use std::collections::{BTreeMap, BTreeSet};
use wavefront_graph::{Graph, Kinds, Run, Shape, Update, Value};

const QUARTER: u64 = 900_000;
const HOUR: u64 = 4 * QUARTER;
const START: u64 = 1_800_000_000_000;
const KEYS: [u64; 3] = [0, 7, u64::MAX];
const PLANS: [&str; 3] = ["tariff", "spot", "hedged"];
const NO_METER: i64 = -1;
/// More than any price.
const BARRED: i64 = 1_000_000;

/// A name that ends in `#` is keyed.
fn signals() -> Vec<Json> {
    let calendar = |period| json!({"zone": "Europe/Oslo", "period": period});
    let night = json!({"zone": "Europe/Oslo", "price": 30, "rates": [{"price": 11, "from": "22:10", "to": "06:00"}]});
    let of = |name, kind, inputs| reactor(name, kind, inputs, Json::Null);
    let linear = |name, inputs, params| reactor(name, "linear", inputs, params);
    vec![
        json!({"name": "dial#", "starts_empty": true}),
        json!({"name": "export#", "starts_empty": true}),
        json!({"name": "volume#", "starts_empty": true}),
        json!({"name": "power#", "type": "float", "starts_empty": true}),
        json!({"name": "rate#", "starts_empty": true}),
        json!({"name": "plan#", "initial": 0}),
        source("event#", "sum"),
        source("fee", "sum"),
        json!({"name": "spot", "initial": 9}),
        reactor("tariff", "tariff", &[], night),
        linear("hedged", &["spot", "tariff"], json!({"weights": [3, 1], "divisor": 2})),
        of("price#", "lookup", &["plan#", PLANS[0], PLANS[1], PLANS[2]]),
        linear("gross#", &["price#", "spot"], json!({"weights": [2, 1]})),
        of("used#", "register", &["dial#"]),
        of("fed#", "register", &["export#"]),
        reactor("swapped#", "register", &["export#"], json!({"no_meter": NO_METER})),
        reactor("both_ways#", "register", &["export#"], json!({"no_meter": NO_METER, "net": true})),
        reactor("load#", "rate", &["used#", "both_ways#"], json!({})),
        reactor("silent#", "stale_count", &["used#", "swapped#"], json!({"ms": 6 * HOUR})),
        of("swapped_bill#", "bill", &["price#", "swapped#", "both_ways#"]),
        of("energy#", "energy", &["power#"]),
        of("total#", "total", &["volume#", "event#", "used#"]),
        linear("net#", &["used#", "fed#"], json!({"weights": [1, -1]})),
        linear("kilo#", &["used#"], json!({"weights": [3], "divisor": 7, "offset": 2})),
        linear("share#", &["energy#", "used#"], json!({"weights": [0.3, 0.1]})),
        of("bill#", "bill", &["price#", "used#"]),
        of("spot_bill#", "bill", &["spot", "volume#", "event#"]),
        of("own_bill#", "bill", &["rate#", "net#"]),
        of("kilo_bill#", "bill", &["gross#", "kilo#"]),
        of("float_bill#", "bill", &["price#", "energy#"]),
        // Without keys, only a price makes a source keep its undated updates for an edit.
        of("fee_bill", "bill", &["spot", "fee"]),
        of("due#", "sum", &["bill#", "spot_bill#", "fee"]),
        reactor("today#", "so_far", &["due#"], calendar("day")),
        reactor("kilo_today#", "so_far", &["kilo#"], calendar("day")),
        reactor("invoice#", "close", &["bill#"], calendar("day")),
        reactor("dues#", "close", &["due#"], calendar("day")),
        reactor("totals#", "close", &["total#"], calendar("day")),
        reactor("kilos#", "close", &["kilo_bill#"], calendar("day")),
        reactor("floats#", "close", &["float_bill#"], calendar("day")),
        reactor("shares#", "close", &["share#"], calendar("day")),
    ]
}

fn name_of(signal: &Json) -> &str {
    signal["name"].as_str().unwrap()
}

fn of_key(json: &Json, key: u64) -> Json {
    serde_json::from_str(&json.to_string().replace('#', &format!("/{key}"))).unwrap()
}

fn keyed(signal: &Json) -> Json {
    let mut keyed = serde_json::from_str::<Json>(&signal.to_string().replace('#', "")).unwrap();
    if name_of(signal).ends_with('#') {
        keyed["per"] = "meter".into();
    }
    keyed
}

/// Without keys, a lookup is the least of all plans, each with a source that bars it while the mapping names another.
fn plain(signal: &Json) -> Vec<Json> {
    let mut parts = vec![signal.clone()];
    if name_of(signal) == "price#" {
        parts = vec![reactor("price#", "min", &["offer0#", "offer1#", "offer2#"], Json::Null)];
        for (nth, plan) in PLANS.iter().enumerate() {
            parts.push(json!({"name": format!("bar{nth}#"), "initial": if nth == 0 { 0 } else { BARRED }}));
            parts.push(reactor(&format!("offer{nth}#"), "sum", &[plan, &format!("bar{nth}#")], Json::Null));
        }
    }
    let keys = if name_of(signal).ends_with('#') { &KEYS[..] } else { &[0] };
    parts.iter().flat_map(|part| keys.iter().map(|&key| of_key(part, key))).collect()
}

/// By the name and key of a `close`, and then by the end of the period: its start, amount and revision.
type Statements = BTreeMap<(String, u64), BTreeMap<u64, (u64, Json, u64)>>;

struct Twins {
    rng: Xoshiro256PlusPlus,
    keyed: KeyedRig,
    plain: Rig,
    signals: Vec<Json>,
    now_ms: u64,
    revision: u64,
    /// For each source and key, the time of the next reading in order.
    next_ms: BTreeMap<(&'static str, u64), u64>,
    /// What can be corrected or withdrawn.
    sent: Vec<(&'static str, u64, u64, Option<u64>)>,
    statements: [Statements; 2],
    log: Vec<String>,
}

impl Twins {
    fn new(seed: u64) -> Self {
        let (signals, kinds) = (signals(), Kinds::standard());
        let (reactors, sources): (Vec<_>, Vec<_>) = signals.iter().map(keyed).partition(|it| it.get("kind").is_some());
        let keys = json!({"meter": {"expected": 10, "retain_days": 2, "parts": 1 + seed % 3}});
        let spec = serde_json::from_value(json!({"keys": keys, "sources": sources, "reactors": reactors})).unwrap();
        Self {
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
            keyed: KeyedRig::of(Graph::new(&spec, &kinds).unwrap()),
            plain: Rig::new(&Vec::from_iter(signals.iter().flat_map(plain))),
            signals,
            now_ms: START,
            revision: 0,
            next_ms: BTreeMap::new(),
            sent: Vec::new(),
            statements: Default::default(),
            log: vec![format!("seed {seed}")],
        }
    }

    fn write_plain(&mut self, name: &str, key: u64, update: Update) {
        if name == "plan#" {
            for nth in 0..PLANS.len() as i64 {
                let value =
                    update.value.as_ref().map(|plan| Value::Int(if *plan == Value::Int(nth) { 0 } else { BARRED }));
                self.write_plain(&format!("bar{nth}#"), key, Update { value, ..update.clone() });
            }
        }
        let source = self.plain.id(&name.replace('#', &format!("/{key}")));
        self.plain.updates.push(Update { source, key: 0, ..update });
    }

    fn write(&mut self, name: &'static str, key: u64, at_ms: Option<u64>, until_ms: Option<u64>, int: Option<i64>) {
        self.log.push(format!("{name} {key} {:?} {:?} {int:?}", at_ms.map(since_start), until_ms.map(since_start)));
        let value = int.map(|int| if name == "power#" { Value::Float(int as f64 / 7.0) } else { Value::Int(int) });
        let revision = if at_ms.is_some() && !["event#", "fee"].contains(&name) { self.revision } else { 0 };
        let update =
            Update::new(self.keyed.id(name.trim_end_matches('#')), if name.ends_with('#') { key } else { 0 }, value);
        let update = Update { at_ms, until_ms, revision, ..update };
        self.keyed.writes.push(Write::One(update.clone()));
        self.write_plain(name, key, update);
        self.sent.extend(at_ms.filter(|_| revision > 0).map(|at_ms| (name, key, at_ms, until_ms)));
    }

    /// A dial mostly rises with its time.
    fn value(&mut self, name: &str, at_ms: u64) -> i64 {
        let int = match name {
            "dial#" | "export#" if self.rng.random_ratio(1, 40) => self.rng.random_range(0..50),
            "dial#" | "export#" => (since_start(at_ms) + 100 * HOUR as i64) / 9000 + self.rng.random_range(0..90),
            "plan#" => self.rng.random_range(0..3),
            _ => self.rng.random_range(-5..40),
        };
        if name == "export#" && int % 13 == 0 { NO_METER } else { int }
    }

    /// Within the days that are kept, and often on a quarter hour.
    fn past_ms(&mut self) -> u64 {
        let at_ms = self.now_ms - self.rng.random_range(0..30 * HOUR);
        if self.rng.random_ratio(2, 3) { at_ms - at_ms % QUARTER } else { at_ms }
    }

    fn series(&mut self, name: &'static str, key: u64) {
        let (step_ms, late_ms) = (*[QUARTER, QUARTER, HOUR, 1_000_003].choose(&mut self.rng).unwrap(), self.past_ms());
        let next_ms = self.next_ms.get(&(name, key)).filter(|&&next_ms| next_ms + 40 * HOUR > self.now_ms);
        let start_ms = *next_ms.filter(|_| self.rng.random_ratio(3, 4)).unwrap_or(&late_ms);
        let len = (self.now_ms.saturating_sub(start_ms) / step_ms).min(self.rng.random_range(1..24));
        let shape = if name == "volume#" && self.rng.random() { Shape::Span } else { Shape::Point };
        let ints = Vec::from_iter((0..len).map(|step| self.value(name, start_ms + step * step_ms)));
        self.log.push(format!("{name} {key} {shape:?} from {} by {step_ms}: {ints:?}", since_start(start_ms)));
        let (source, revision) = (self.keyed.id(name.trim_end_matches('#')), self.revision);
        for fact in (Run { key, start_ms, step_ms, shape, is_taken_back: false, ints: &ints }).facts(revision) {
            let (at_ms, until_ms) = (Some(fact.at_ms), fact.until_ms);
            self.write_plain(name, key, Update { at_ms, until_ms, revision, ..Update::new(source, 0, fact.value) });
            self.sent.push((name, key, fact.at_ms, until_ms));
        }
        let next_ms = self.next_ms.entry((name, key)).or_default();
        *next_ms = (start_ms + len * step_ms).max(*next_ms);
        let key = if name.ends_with('#') { key } else { 0 };
        self.keyed.writes.push(Write::Run { source, key, start_ms, step_ms, shape, ints, revision });
    }

    fn act(&mut self, keys: &[u64]) {
        self.revision += 1;
        let (key, at_ms) = (*keys.choose(&mut self.rng).unwrap(), self.past_ms());
        let all = ["dial#", "export#", "volume#", "power#", "rate#", "plan#", "plan#", "event#", "fee", "spot"];
        let (name, now_ms) = (*all.choose(&mut self.rng).unwrap(), self.now_ms);
        self.sent.retain(|&(_, _, at_ms, _)| at_ms + 40 * HOUR > now_ms);
        match (self.rng.random_range(0..10), self.sent.choose(&mut self.rng).copied()) {
            (0..=3, _) => {
                let name = *["dial#", "dial#", "export#", "volume#", "spot"].choose(&mut self.rng).unwrap();
                self.series(name, key);
            }
            (4, Some((name, key, at_ms, until_ms))) => {
                let int = Some(self.value(name, at_ms)).filter(|_| self.rng.random());
                self.write(name, key, Some(at_ms), until_ms, int);
            }
            (5, _) => {
                let int = self.value(name, now_ms);
                self.write(name, key, None, None, Some(int));
            }
            _ => {
                let has_span = ["volume#", "power#", "event#"].contains(&name) && self.rng.random();
                let until_ms = Some(now_ms.min(at_ms + self.rng.random_range(2..5 * HOUR))).filter(|_| has_span);
                let int = self.value(name, at_ms);
                self.write(name, key, Some(at_ms), until_ms.filter(|&until_ms| until_ms > at_ms), Some(int));
            }
        }
    }

    fn edit(&mut self) {
        let pick = |rng: &mut Xoshiro256PlusPlus, all: &[&'static str]| *all.choose(rng).unwrap();
        let (rng, added) = (&mut self.rng, format!("added{}#", self.signals.len()));
        let calendar = json!({"zone": pick(rng, &["UTC", "Asia/Kolkata", "Europe/Oslo"]), "period": "day"});
        let (price, meter) =
            (pick(rng, &["price#", "spot", "tariff", "gross#"]), pick(rng, &["used#", "net#", "volume#"]));
        let total = pick(rng, &["bill#", "due#", "total#", "kilo#", "kilo_bill#", "used#", "event#"]);
        let of = |name, kind, inputs: &[&str]| reactor(name, kind, inputs, Json::Null);
        let signal = match rng.random_range(0..11) {
            0 => of("bill#", "bill", &[price, meter]),
            1 => of(&added, "bill", &[price, meter]),
            2 => reactor(&added, pick(rng, &["close", "so_far"]), &[total], calendar),
            3 => reactor("invoice#", "close", &[pick(rng, &["bill#", "due#"])], calendar),
            4 => reactor("today#", "so_far", &[total], calendar),
            5 => of("used#", "register", [&["dial#"][..], &["dial#", "export#"], &["export#"]].choose(rng).unwrap()),
            6 => reactor("net#", "linear", &["used#", "fed#"], json!({"weights": [rng.random_range(1..4), -1]})),
            7 => reactor("kilo#", "linear", &["used#"], json!({"weights": [3], "divisor": rng.random_range(2..9)})),
            8 => reactor("hedged", "linear", &["spot", "tariff"], json!({"weights": [rng.random_range(1..4), 1]})),
            9 => of("due#", "sum", &["bill#", pick(rng, &["spot_bill#", "kilo_bill#"]), "fee"]),
            _ => reactor("energy#", "energy", &["power#"], json!({"gap_ms": rng.random_range(1..5) * HOUR})),
        };
        let from_ms = Some(self.past_ms()).filter(|_| self.rng.random_ratio(2, 3));
        // A source that is unused for one key may not be so for all, and that decides the date of an edit without one.
        let from_ms = from_ms.or(Some(self.now_ms));
        self.log.push(format!("edit from {:?}: {signal}", from_ms.map(since_start)));
        self.keyed.edit(json!({"reactors": [keyed(&signal)]}), from_ms, self.now_ms).unwrap();
        let edit = serde_json::from_value(json!({"reactors": plain(&signal)})).unwrap();
        self.plain.try_edit(&edit, from_ms, self.now_ms).unwrap();
        self.signals.retain(|other| name_of(other) != name_of(&signal));
        self.signals.push(signal);
    }

    /// Tells whether any statement was issued.
    fn wave(&mut self) -> bool {
        self.log.push(format!("wave at {}", since_start(self.now_ms)));
        self.keyed.wave(self.now_ms);
        self.plain.wave_without_failover(self.now_ms);
        let mut has_issued = false;
        let is_compared =
            |it: &&Json| it.get("kind").is_some_and(|kind| kind != "lookup") && name_of(it).ends_with('#');
        for signal in self.signals.iter().filter(is_compared) {
            let name = name_of(signal).trim_end_matches('#');
            let all = self.keyed.json(name);
            for (key, keyed) in KEYS.map(|key| (key, &all[key.to_string()])) {
                let plain = self.plain.get(&format!("{name}/{key}"));
                if signal["kind"] == "close" {
                    for (statements, shown) in self.statements.iter_mut().zip([keyed, &plain]) {
                        has_issued |= note(statements.entry((name.into(), key)).or_default(), shown);
                    }
                } else if !keyed.is_null() {
                    let is_same = *keyed == plain || [keyed, &plain].iter().all(|it| it.get("error").is_some());
                    assert!(is_same, "{}\n{name} of {key} is {keyed}, but {plain} without keys", self.log.join("\n"));
                }
            }
        }
        has_issued
    }

    fn compare_statements(&mut self) {
        while self.wave() {}
        for ((name, key), keyed) in &self.statements[0] {
            let amounts = |all: &BTreeMap<u64, (u64, Json, u64)>| {
                let counting = all.iter().filter(|(_, (_, amount, _))| amount.as_f64() != Some(0.0));
                Vec::from_iter(counting.map(|(&end_ms, (start_ms, amount, _))| (*start_ms, end_ms, amount.to_string())))
            };
            let plain = &self.statements[1][&(name.clone(), *key)];
            assert_eq!(amounts(keyed), amounts(plain), "{}\n{name} of {key}", self.log.join("\n"));
        }
    }
}

fn since_start(time_ms: u64) -> i64 {
    time_ms as i64 - START as i64
}

/// Tells whether the statement is a new one.
fn note(statements: &mut BTreeMap<u64, (u64, Json, u64)>, shown: &Json) -> bool {
    assert!(shown.get("error").is_none(), "{shown}");
    let Some(revision) = shown["revision"].as_u64() else { return false };
    let statement = (shown["start_ms"].as_u64().unwrap(), shown["amount"].clone(), revision);
    let before = statements.insert(shown["end_ms"].as_u64().unwrap(), statement.clone());
    let is_new = before.as_ref() != Some(&statement);
    assert!(!is_new || revision == before.map_or(0, |(.., last)| last + 1), "{shown} skips a revision");
    is_new
}

fn play(seed: u64) {
    let mut twins = Twins::new(seed);
    for nth in 0..24 {
        // The last key comes later, and then gets all that plain inputs have had.
        let keys = &KEYS[..if nth < 3 { 2 } else { 3 }];
        for &key in keys.iter().skip(if nth == 3 { 2 } else { 0 }).take_while(|_| nth == 0 || nth == 3) {
            twins.write("plan#", key, Some(0), None, Some(0));
            twins.series("dial#", key);
        }
        (0..twins.rng.random_range(0..7)).for_each(|_| twins.act(keys));
        // Amounts that expired while they waited for their first price would be unknown.
        if nth == 1 {
            KEYS.into_iter().for_each(|key| twins.write("rate#", key, Some(0), None, Some(3)));
        }
        if nth > 3 && seed % 2 == 1 && twins.rng.random_ratio(1, 4) {
            twins.edit();
        }
        twins.wave();
        if nth % 8 == 7 {
            twins.compare_statements();
        }
        twins.now_ms += *[0, 1, QUARTER, 5 * HOUR + 17, 9 * HOUR].choose(&mut twins.rng).unwrap();
    }
    let issued = BTreeSet::from_iter(twins.statements[0].values().flat_map(|all| all.keys()));
    assert!(!issued.is_empty(), "seed {seed} closed no period");
}

#[test]
#[allow(clippy::disallowed_methods, reason = "a sweep chooses its seeds")]
fn a_keyed_graph_equals_one_with_a_signal_for_each_key() {
    let bound = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let first = bound("FIRST_SEED", 0);
    (first..first + bound("SEEDS", 6)).for_each(play);
}
