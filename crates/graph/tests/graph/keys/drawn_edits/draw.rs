//! Draws signals and edits. A name has a purpose, so that most edits are accepted, and all else about it may change.

use crate::rig::reactor;
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_xoshiro::Xoshiro256PlusPlus as Random;
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;

pub type Signals = BTreeMap<String, Json>;

pub const SOURCES: [&str; 9] = ["dial", "dial2", "events", "desk", "load", "feeder_of", "rate", "feeder/rate", "spot"];
const TOTALS: [&str; 5] = ["used", "used2", "net", "net2", "bill"];
pub const READERS: [&str; 14] = [
    "price",
    "day",
    "invoice",
    "feeder",
    "feeder/day",
    "all",
    "share",
    "all/day",
    "seen",
    "high",
    "alarm",
    "window",
    "peak",
    "fresh",
];

fn pick<T: Clone>(random: &mut Random, among: &[T]) -> T {
    among.choose(random).unwrap().clone()
}

fn some<'a>(random: &mut Random, among: &[&'a str]) -> Vec<&'a str> {
    let count = random.random_range(1..=2);
    among.choose_multiple(random, count).copied().collect()
}

fn combination(random: &mut Random, name: &str, among: &[&str]) -> Json {
    let inputs = some(random, among);
    let weights = Vec::from_iter(inputs.iter().map(|_| pick(random, &[1, 1, 2, 3])));
    match random.random_range(0..12) {
        0..5 => reactor(name, "sum", &inputs, Json::Null),
        5..9 => reactor(name, "linear", &inputs, json!({"weights": weights})),
        9..11 => reactor(name, "linear", &inputs, json!({"weights": weights, "divisor": pick(random, &[2, 7])})),
        _ => reactor(name, "linear", &inputs, json!({"weights": vec![0.5; inputs.len()]})),
    }
}

fn periods(random: &mut Random, name: &str, total: &str, is_invoice: bool) -> Json {
    let mut params = json!({"zone": pick(random, &["UTC", "UTC", "UTC", "Europe/Oslo"]), "period": "day"});
    if is_invoice {
        params["lines"] = json!([{"name": "energy", "of": total, "price": pick(random, &[3, 4])}]);
    }
    reactor(name, if is_invoice { "invoice" } else { "close" }, &[total], params)
}

pub fn signal(random: &mut Random, name: &str) -> Json {
    let (none, total, is_usual) = (Json::Null, pick(random, &TOTALS), random.random_ratio(3, 4));
    let recent = json!({"ms": pick(random, &[30 * super::HOUR, super::HOUR / 2])});
    let mut signal = match name {
        "dial" | "dial2" | "load" => {
            json!({"name": name, "type": if is_usual { "int" } else { "float" }, "initial": 0})
        }
        "events" | "desk" => json!({"name": name, "merge": "sum", "initial": pick(random, &[0, 0, 100])}),
        "feeder_of" => json!({"name": name}),
        "rate" | "feeder/rate" | "spot" => json!({"name": name, "initial": random.random_range(1..9)}),
        "used" | "used2" if is_usual => reactor(name, "register", &some(random, &["dial", "dial2"]), none),
        "used" | "used2" => reactor(name, "total", &["events"], none),
        "net" | "net2" => combination(random, name, &["used", "used2"]),
        "price" => {
            let among = pick(random, &[&["rate", "spot"][..], &["rate"], &["spot"], &["feeder/rate"]]);
            combination(random, name, among)
        }
        "bill" => reactor(name, "bill", &[pick(random, &["price", "price", "spot"]), pick(random, &TOTALS[..4])], none),
        "day" | "invoice" => periods(random, name, total, name == "invoice"),
        "feeder" => reactor(name, "group_sum", &["feeder_of", total], none),
        "feeder/day" => periods(random, name, "feeder", !is_usual),
        "all" if is_usual => reactor(name, "group_sum", &[total], none),
        "all" => reactor(name, "pick", &[total], json!({"key": pick(random, &super::KEYS)})),
        "share" => combination(random, name, &["all"]),
        "all/day" => {
            let total = pick(random, &["all", "share"]);
            periods(random, name, total, !is_usual)
        }
        "seen" if is_usual => combination(random, name, &["desk"]),
        "seen" => reactor(name, "max", &["desk"], none),
        "high" => reactor(name, "threshold", &["load"], json!({"on_above": pick(random, &[60, 70]), "off_below": 50})),
        "alarm" => reactor(name, "latch", &["high", pick(random, &["desk", "seen"])], none),

        "both" if is_usual => reactor(name, "sum", &some(random, &["used", "used2"]), none),
        "both" => reactor(name, "linear", &["used"], json!({"weights": [2], "divisor": pick(random, &[1, 7])})),
        "window" | "peak" => reactor(name, name, &some(random, &["seen", "events", "both", "used"]), recent),
        // Only a source knows when it had updates before it was watched.
        "fresh" => reactor(name, name, &some(random, &["events", "desk", "dial"]), recent),
        _ => unreachable!("{name} has no purpose"),
    };
    let inputs = inputs(&signal);
    if name.starts_with("feeder/") || name == "feeder" || inputs == ["feeder/rate"] {
        signal["per"] = "group".into();
    } else if !["spot", "all", "share", "all/day"].contains(&name) && inputs != ["spot"] {
        signal["per"] = "meter".into();
    }
    signal
}

pub fn inputs(signal: &Json) -> Vec<String> {
    serde_json::from_value(signal["inputs"].clone()).unwrap_or_default()
}

/// With the inputs that are missing.
pub fn define(random: &mut Random, signals: &mut Signals, name: &str) {
    let new = signal(random, name);
    for input in inputs(&new) {
        if !signals.contains_key(&input) {
            define(random, signals, &input);
        }
    }
    signals.insert(name.into(), new);
}

/// With its readers.
fn remove(signals: &mut Signals, name: &str) {
    signals.remove(name);
    while let Some((reader, _)) = signals.iter().find(|(_, it)| inputs(it).iter().any(|input| input == name)) {
        let reader = reader.clone();
        remove(signals, &reader);
    }
}

/// The signals after an edit, and the wirings that it repeats, which moves their dates.
pub fn edit(random: &mut Random, old: &Signals) -> (Signals, Vec<Json>) {
    let (mut new, all) = (old.clone(), [&SOURCES[..], &TOTALS, &TOTALS, &TOTALS, &READERS, &["both"]].concat());
    if let Some(signal) = old.get(pick(random, &TOTALS)).filter(|_| random.random_ratio(1, 8)) {
        return (new, vec![json!({"name": signal["name"], "add": [inputs(signal).last()]})]);
    }
    for _ in 0..random.random_range(1..=3) {
        let name = pick(random, &all);
        let is_read = new.values().any(|it| inputs(it).iter().any(|input| input == name));
        match random.random_ratio(1, if is_read { 20 } else { 3 }) {
            true => remove(&mut new, name),
            false => define(random, &mut new, name),
        }
    }
    (new, Vec::new())
}
