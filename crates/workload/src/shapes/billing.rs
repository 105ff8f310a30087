//! Invoices, latches and exchanges of meters, for a graph of [`Accounts`](super::Accounts) with keys or without.

use super::accounts::ZONES;
use rand::Rng;
use rand::seq::IndexedRandom;
use serde_json::{Value as Json, json};
use std::collections::BTreeSet;
use wavefront_graph::{Graph, GraphSpec, Kinds, Merge, ReactorSpec, SourceSpec};

/// The reading which says that a meter has been taken out.
pub const NO_METER: i64 = -1;

const TOTALS: &[&str] = &["in/event/", "r/use/", "r/total/", "r/group/", "r/fed/", "r/all/"];
const METERS: &[&str] = &["in/dial/", "in/volume/", "in/amount/"];
const LEVELS: &[&str] = &["in/volume/", "in/amount/", "r/level/"];
/// Some totals have no single amounts, and an invoice that needs those is refused.
const DRAWS_MAX: usize = 10;

/// Those whose names begin with one of these, each with its `per`.
fn signals(spec: &GraphSpec, class: &[&str]) -> Vec<(String, Option<String>)> {
    let all =
        spec.sources.iter().map(|it| (&it.name, &it.per)).chain(spec.reactors.iter().map(|it| (&it.name, &it.per)));
    let wanted = all.filter(|(name, _)| class.iter().any(|start| name.starts_with(start)));
    wanted.map(|(name, per)| (name.clone(), per.clone())).collect()
}

/// Each field has one of its choices, and is left out for a null.
fn fields(choices: Json, random: &mut impl Rng) -> Json {
    let all = choices.as_object().into_iter().flatten();
    let drawn = all.filter_map(|(name, choices)| Some((name.clone(), choices.as_array()?.choose(random)?.clone())));
    drawn.filter(|(_, value)| !value.is_null()).collect()
}

fn line(name: String, totals: &[String], params: &Json, random: &mut impl Rng) -> Json {
    let weekdays = json!([{"from": "06:00", "to": "22:15", "days": ["mon", "tue", "wed", "thu", "fri"]}]);
    let mut choices = json!({
        "name": [name], "when": [null, null, weekdays, [{"from": "22:30", "to": "02:45"}]],
        "plans": params.get("plan").map(|_| json!([null, [0], [1, 2]])),
        "above": [null, null, 0, 500], "up_to": [null, null, 9_000], "price": [1, 7, -3], "divisor": [null, null, 10]
    });
    if totals.is_empty() {
        choices["each"] = json!(["day", "day", "hour", "month"]);
    } else if random.random_ratio(1, 3) {
        (choices["highest"], choices["one_a_day"]) = (json!([1, 2, 5]), json!([null, true]));
        choices["interval"] = json!([null, null, "hour"]);
    }
    choices["of"] = json!(totals);
    fields(choices, random)
}

fn invoice(spec: &GraphSpec, name: &str, random: &mut impl Rng) -> Option<ReactorSpec> {
    let per = signals(spec, TOTALS).choose(random)?.1.clone();
    let names = |class| Vec::from_iter(signals(spec, class).into_iter().filter(|it| it.1 == per).map(|it| it.0));
    let choices = json!({
        "zone": ZONES, "period": ["day", "day", "week"], "settle_after_ms": [null, 1_000_000],
        "meter": random.random_ratio(2, 3).then(|| names(METERS)),
        "plan": random.random_ratio(2, 3).then(|| names(&["in/plan_of/"])),
    });
    let (mut params, totals) = (fields(choices, random), names(TOTALS));
    let mut lines =
        Vec::from_iter((0..random.random_range(1..4)).map(|nth| line(format!("use {nth}"), &totals, &params, random)));
    lines.extend(params.get("meter").or(params.get("plan")).map(|_| line("standing".into(), &[], &params, random)));
    let named = lines.iter().map(|line| &line["of"]).chain([&params["meter"], &params["plan"]]);
    let inputs = BTreeSet::from_iter(named.filter_map(Json::as_str).map(String::from)).into_iter().collect();
    params["lines"] = lines.into();
    Some(ReactorSpec { name: name.into(), kind: "invoice".into(), per, inputs, params })
}

/// The graph must have only standard kinds. It stays as it is if it has no total to charge for.
pub fn add_invoice(spec: &mut GraphSpec, name: &str, random: &mut impl Rng) {
    for _ in 0..DRAWS_MAX {
        spec.reactors.extend(invoice(spec, name, random));
        if Graph::new(spec, &Kinds::standard()).is_ok() {
            return;
        }
        spec.reactors.pop();
    }
}

/// It comes with its alarm, and a source that acknowledges one key or all.
pub fn add_latch(spec: &mut GraphSpec, name: &str, random: &mut impl Rng) {
    let Some((level, per)) = signals(spec, LEVELS).choose(random).cloned() else { return };
    let [alarm, seen] = ["alarm", "seen"].map(|part| format!("{name}/{part}"));
    let source = SourceSpec::new(seen.clone(), "int", Merge::Last, 0.into());
    spec.sources.push(SourceSpec { per: per.clone().filter(|_| random.random()), ..source });
    let reactor =
        |name, kind: &str, inputs, params| ReactorSpec { name, kind: kind.into(), per: per.clone(), inputs, params };
    spec.reactors.push(reactor(alarm.clone(), "threshold", vec![level], json!({"on_above": 500, "off_below": 400})));
    spec.reactors.push(reactor(name.into(), "latch", vec![alarm, seen], Json::Null));
}

/// Every `register` and `energy` learns [`NO_METER`].
pub fn allow_exchanges(spec: &mut GraphSpec) {
    for reactor in spec.reactors.iter_mut().filter(|it| ["register", "energy"].contains(&&*it.kind)) {
        reactor.params["no_meter"] = NO_METER.into();
    }
}

/// Half of its calendars get days that begin at another hour, and a few of those get quarters.
pub fn shift_days(spec: &mut GraphSpec, random: &mut impl Rng) {
    for params in spec.reactors.iter_mut().map(|it| &mut it.params).filter(|it| it.get("period").is_some()) {
        let choices =
            json!({"day_from": ["06:00", "02:30", "09:15", "14:00"], "period": ["day", "quarter", params["period"]]});
        if random.random() {
            params
                .as_object_mut()
                .into_iter()
                .zip(fields(choices, random).as_object())
                .for_each(|(own, new)| own.extend(new.clone()));
        }
    }
}
