//! What expired and unpriced readings leave behind.

use crate::keys::rig::{KeyedRig, graph};
use crate::mended_invoices::{DAY, Meter, day, with};
use crate::rig::{reactor, source};
use serde_json::{Value as Json, json};
use wavefront_graph::Quality::Actual;
use wavefront_graph::{Kinds, RuleSet, SeriesQuery, SetAside, Update, Value};

const HOUR: u64 = DAY / 24;

/// The dial's first two readings have expired when it gets a `register`, which counts from the fourth on or earlier.
fn first_register(readings: &[i64], rule_set: RuleSet) -> (i64, usize) {
    let wh = with(source("wh", "last"), &json!({"remember": readings.len() - 2}));
    let mut meter = Meter::new(&[wh, reactor("it", "max", &["wh"], json!({}))], None, rule_set);
    for (nth, &value) in (0..).zip(readings) {
        meter.reading(day(0) + nth * HOUR, 0, Some(value), (Actual, 0)).settle();
    }
    meter.edit(json!({"reactors": [reactor("used", "register", &["wh"], json!({}))]}), Some(day(0) + HOUR + 1));
    let (whole, used) = (&meter.rig.whole, meter.rig.id("used"));
    let Some(&Value::Int(total)) = whole.value(used) else { panic!("{:?}", whole.value(used)) };
    (total, SetAside::merged(whole.all_set_aside(used)).readings.len())
}

#[test]
fn a_first_register_judges_its_first_rise_by_the_pace_of_the_kept_readings() {
    let high = [999_990, 1_000_000, 1_400_000, 1_000_020, 1_000_030, 1_000_040, 1_000_050];
    let low = [1_399_980, 1_000_000, 1_400_000, 1_400_010, 1_400_020, 1_400_030, 1_400_040];
    assert_eq!([high, low].map(|it| first_register(&it, RuleSet::NEWEST)), [(50, 0), (40, 1)]);
    assert!([high, low].iter().all(|it| first_register(it, RuleSet::Six).0 > 400_000 - 2));
}

#[test]
fn a_part_of_a_float_that_rounds_to_0_is_no_longer_in_doubt_once_it_has_a_price() {
    let each = |signal: Json| with(signal, &json!({"per": "meter"}));
    let signals = [
        each(json!({"name": "kwh", "type": "float"})),
        each(source("plan_of", "last")),
        each(source("feeder_of", "last")),
        json!({"name": "flat", "initial": 7}),
        each(reactor("price", "lookup", &["plan_of", "flat"], json!({}))),
        each(reactor("bill", "bill", &["price", "kwh"], json!({}))),
        with(reactor("group", "group_sum", &["feeder_of", "bill"], json!({})), &json!({"per": "group"})),
    ];
    let mut rig = KeyedRig::of(graph(&Kinds::standard(), &signals).unwrap());
    for (nth, value) in (0..).zip([0.5, 5e-324, 0.25]) {
        let (at_ms, kwh) = (day(0) + 250 + nth * HOUR, Update::new(rig.id("kwh"), 7, Value::Float(value)));
        rig.update(Update { at_ms: Some(at_ms), until_ms: Some(at_ms + HOUR), ..kwh });
    }
    for (source, value, at_ms) in
        [("feeder_of", 1, day(0)), ("feeder_of", 2, day(0) + 2 * HOUR), ("plan_of", 0, day(0))]
    {
        rig.write(source, 7, value, Some(at_ms)).wave(day(2));
    }
    let groups = rig.changes.iter().filter(|((signal, _), _)| *signal == rig.id("group"));
    assert_eq!(groups.filter(|(_, value)| value.as_ref().is_some_and(|it| !it.is_error())).count(), 2);
}

#[test]
fn a_series_shows_an_error_for_all_of_an_expired_interval() {
    let signals = [source("wh", "sum"), reactor("it", "total", &["wh"], json!({}))];
    let mut meter = Meter::new(&signals, Some("meter"), RuleSet::NEWEST);
    meter.reading(day(0), 12 * HOUR, Some(6000), (Actual, 0)).reading(day(0) + HOUR, HOUR, Some(100), (Actual, 0));
    meter.settle();
    meter.now_ms = day(100);
    meter.reading(day(99), HOUR, Some(1), (Actual, 0)).settle();
    let (whole, times) = (&meter.rig.whole, day(0)..day(0) + 12 * HOUR);
    let query = SeriesQuery::new(whole.graph(), meter.rig.id("it"), Some(7), times, Some(HOUR)).unwrap();
    let (page, _) = whole.extract(&query).page((0, 0)).unwrap();
    assert_eq!(12 - page.row_count(), 0, "hours without use or an error");
}
