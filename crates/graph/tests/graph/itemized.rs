//! What the oracle leaves open of the kind `invoice`, and the refusals of it, of holidays and of `latch`.

use crate::rig::{Rig, graph, reactor, source};
use serde_json::{Value as Json, json};
use std::sync::Arc;
use wavefront_graph::{Engine, Graph, Kinds, SeriesQuery, Update, Value};

const DAY: u64 = 86_400_000;
/// The start of 2027.
const JANUARY: u64 = 1_798_761_600_000;

fn refusal(kind: &str, inputs: &[&str], params: Json) -> String {
    let signals = [
        source("dial", "last"),
        source("used", "sum"),
        reactor("level", "max", &["dial"], json!({})),
        reactor("it", kind, inputs, params),
    ];
    graph(&Kinds::standard(), &signals).err().map(|error| error.to_string()).unwrap_or_default()
}

#[test]
fn a_bad_param_is_named() {
    let cases = json!([
        [{}, {"lines": []}, "`lines` must have 1 to 100"],
        [{}, {"holidays": ["12-25", "02-30"]}, r#"holidays[1]: "02-30" is not a day"#],
        [{}, {"holidays": ["easter+81"]}, "holidays[0]"],
        [{}, {"no_meter": -1}, "`no_meter` goes with `meter`"],
        [{}, {"meter": "dial"}, r#"meter names "dial", which is not among its inputs"#],
        [{}, {"plan": "used"}, r#"plan names "used", which must be a source of ints with the merge "last""#],
        [{"of": "use"}, {}, r#"lines[0].of names "use""#],
        [{"price": 0.5, "upto": 3}, {}, "lines[0].upto: unknown field"],
        [{"each": "day"}, {}, r#"lines[0], "a": it takes either `of`"#],
        [{"each": "day", "of": null}, {}, "`each` counts from the first reading"],
        [{"highest": 0}, {}, "`highest` runs from 1"],
        [{"highest": 1, "interval": "week"}, {}, "`interval` is"],
        [{"one_a_day": true}, {}, "go with `highest`"],
        [{"plans": [1]}, {}, "`plans` needs the param `plan`"],
        [{"above": 5, "up_to": 5}, {}, "`up_to` must be more"],
        [{"divisor": 0}, {}, "`divisor`"],
        [{"when": [{"from": "06:10"}]}, {}, "quarter hours"],
        [{"when": [{"months": [13]}]}, {}, "months run from 1 to 12"],
        [{"when": [{"days": ["holiday"]}]}, {}, "the param holidays lists none"]
    ]);
    for case in cases.as_array().unwrap() {
        let with = |json: Json, more: &Json| {
            Json::from_iter([&json, more].into_iter().flat_map(|it| it.as_object().unwrap().clone()))
        };
        let line = with(json!({"name": "a", "of": "used", "price": 1}), &case[0]);
        let told =
            refusal("invoice", &["used"], with(json!({"zone": "UTC", "period": "day", "lines": [line]}), &case[1]));
        assert!(told.contains(case[2].as_str().unwrap()), "{case}: {told}");
    }
    let of = |input| json!({"zone": "UTC", "period": "day", "lines": [{"name": "a", "of": input, "price": 1}]});
    assert!(refusal("invoice", &["level"], of("level")).contains("is no running total"));
    assert!(refusal("invoice", &["used", "dial"], of("used")).contains(r#"input "dial" is named by none"#));
    assert!(refusal("invoice", &["used", "used"], of("used")).contains("listed twice"));
    assert!(refusal("tariff", &[], json!({"zone": "UTC", "price": 0.5, "holidays": ["xmas"]})).contains("holidays[0]"));
    assert!(
        refusal("tariff", &[], json!({"zon": "UTC", "price": 0.5, "holidays": []})).contains("unknown field `zon`")
    );
    assert!(refusal("latch", &["dial", "used"], json!({})).contains("latch takes bool"));
}

#[test]
fn easter_is_found_in_its_odd_years() {
    let params =
        json!({"zone": "UTC", "price": 0, "holidays": ["easter"], "rates": [{"days": ["holiday"], "price": 1}]});
    let mut rig = Rig::new(&[reactor("easter", "tariff", &[], params)]);
    for date in
        ["2000-04-23", "2008-03-23", "2024-03-31", "2027-03-28", "2038-04-25", "2049-04-18", "2076-04-19", "2100-03-28"]
    {
        let time_ms = format!("{date}T00:00Z").parse::<jiff::Timestamp>().unwrap().as_millisecond() as u64;
        assert_eq!([time_ms - 1, time_ms, time_ms + DAY].map(|it| rig.wave(it).get("easter")), [0, 1, 0], "{date}");
    }
}

#[test]
fn the_highest_quarter_hours_are_known_after_their_readings_have_expired() {
    let lines = json!([{"name": "demand", "of": "used", "highest": 2, "price": 1}]);
    let spec = json!({
        "keys": {"meter": {"expected": 1, "retain_days": 4}},
        "sources": [{"name": "m", "per": "meter"}],
        "reactors": [
            {"name": "used", "kind": "total", "per": "meter", "inputs": ["m"]},
            {"name": "it", "kind": "invoice", "per": "meter", "inputs": ["used"], "params": {"zone": "UTC", "period": "month", "lines": lines}}
        ]
    });
    let graph = Arc::new(Graph::new(&serde_json::from_value(spec).unwrap(), &Kinds::standard()).unwrap());
    let mut engine =
        Engine::new(graph.clone(), &Vec::from_iter(graph.ids().chain(graph.part_ids())), &mut |_| None).unwrap();
    let [source, invoice] = ["m", "it"].map(|name| graph.find(name).unwrap());
    // The day of the wave, that of the reading, and its value.
    let readings = [(1, 1, 30), (2, 2, 50), (3, 3, 10), (29, 29, 900), (30, 30, 800), (32, 29, 1), (32, 30, 2)];
    for (wave, (day, of_day, value)) in (1..).zip(readings) {
        engine.begin(wave, JANUARY + day * DAY);
        let update = Update { at_ms: Some(JANUARY + of_day * DAY), ..Update::new(source, 7, Value::Int(value)) };
        engine.write_update(engine.slot(source).unwrap(), update);
        engine.run(&mut |_, _| {});
    }
    let rows =
        |id| engine.extract(&SeriesQuery::new(&graph, id, Some(7), 0..u64::MAX, None).unwrap()).page((0, 0)).unwrap().0;
    assert_eq!(rows(source).row_count(), 2);
    assert_eq!(rows(invoice).keys[0].1[0].value, Value::Int(40));
}
