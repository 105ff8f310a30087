//! A dial's last reading before its removal counts, or is listed.

use crate::mended_invoices::{Meter, day};
use crate::rig::{reactor, source};
use serde_json::{Value as Json, json};
use wavefront_graph::{Cause, RuleSet, Value};

fn register(name: &str) -> Json {
    reactor(name, "register", &["dial"], json!({"no_meter": -1, "rollover": 1_000_000}))
}

fn meters(rule_set: RuleSet) -> [Meter; 2] {
    [None, Some("meter")].map(|per| Meter::new(&[source("dial", "last"), register("it")], per, rule_set))
}

fn listed(meter: &Meter, name: &str) -> Vec<Value> {
    let (engine, id) = (&meter.rig.whole, meter.rig.id(name));
    let all = engine.set_aside_by_parts(id).chain(engine.set_aside(id)).flat_map(|list| &list.readings);
    all.inspect(|it| assert_eq!((it.key, it.cause), (7, Cause::Doubted))).map(|it| it.value.clone()).collect()
}

#[test]
fn it_is_listed_once_however_its_readings_come() {
    for (last, is_listed) in [(3, false), (400_000, true), (2_000_000, true)] {
        let ints = [0, 1, 2, last, -1, 50, 51];
        let readings = Vec::from_iter((0..).map(day).zip(ints));
        let ways: [&dyn Fn(&mut Meter); 4] = [
            &|meter| _ = meter.rig.series("dial", 7, day(0), day(1) - day(0), &ints),
            &|meter| readings.iter().for_each(|&reading| _ = meter.send("dial", &[reading])),
            &|meter| [2, 4, 5, 6, 3, 0, 1].into_iter().for_each(|nth| _ = meter.send("dial", &[readings[nth]])),
            &|meter| ints.into_iter().for_each(|int| _ = meter.rig.write("dial", 7, int, None)),
        ];
        for (nth, way) in ways.into_iter().enumerate() {
            for mut meter in meters(RuleSet::NEWEST) {
                way(&mut meter);
                meter.settle();
                assert_eq!(listed(&meter, "it"), Vec::from_iter(is_listed.then_some(Value::Int(last))), "way {nth}");
            }
        }
    }
}

#[test]
fn a_register_that_an_edit_adds_lists_it_and_version_5_does_not() {
    for (rule_set, count) in [(RuleSet::NEWEST, 1), (RuleSet::Five, 0)] {
        for mut meter in meters(rule_set) {
            meter.send("dial", &Vec::from_iter((0..).map(day).zip([0, 1, 2, 400_000, -1])));
            meter.edit(json!({"reactors": [register("later")]}), Some(0));
            assert_eq!(["it", "later"].map(|name| listed(&meter, name).len()), [count; 2]);
        }
    }
}
