//! The rows of sources.

use super::rig::{KeyedRig, Write, per};
use serde_json::json;
use wavefront_graph::{SeriesQuery, Update, Value};

const DAY: u64 = 86_400_000;
const NOW: u64 = 20_830 * DAY;

fn rows(rig: &KeyedRig, name: &str, key: Option<u64>) -> Vec<(u64, Value)> {
    let query = SeriesQuery::new(rig.whole.graph(), rig.id(name), key, NOW - DAY..NOW + 2 * DAY, None).unwrap();
    let (mut extract, mut next, mut rows) = (rig.whole.extract(&query), Some((0, 0)), vec![]);
    while let Some(place) = next {
        let page;
        (page, next) = extract.page(place).unwrap();
        rows.extend(page.keys.into_iter().flat_map(|(_, rows)| rows).map(|row| (row.at_ms, row.value)));
    }
    rows
}

#[test]
fn a_reading_that_is_dated_ahead_is_one_row_before_its_time_and_after() {
    let source = |name| json!({"name": name, "ahead_ms": 2 * DAY});
    let mut rig = KeyedRig::new(&[source("spot"), per("meter", source("plan"))]);
    rig.write("spot", 0, 5, Some(NOW + DAY)).write("plan", 7, 5, Some(NOW + DAY));
    // A withdrawal that waits hides no later reading.
    rig.write("spot", 0, json!(null), Some(NOW + DAY / 2)).write("plan", 7, json!(null), Some(NOW + DAY / 2));
    for now_ms in [NOW, NOW + 2 * DAY] {
        rig.wave(now_ms);
        for (name, key) in [("spot", None), ("plan", Some(7)), ("plan", None)] {
            assert_eq!(rows(&rig, name, key), [(NOW + DAY, Value::Int(5))], "{name} {key:?}");
        }
    }
}

#[test]
fn readings_that_wait_replace_each_other_as_they_will_once_they_are_due() {
    const HOUR: u64 = DAY / 24;
    // Each has its start and its length in hours, and its revision.
    let shapes = [(0, 0, 0), (0, 0, 1), (0, 1, 0), (0, 4, 0), (0, 4, 1), (1, 0, 0), (1, 4, 0), (4, 2, 2)];
    let pairs = itertools::iproduct!(shapes, shapes, [Some(6), None], [NOW - 2 * HOUR, NOW + DAY]);
    let source = |name| json!({"name": name, "ahead_ms": 2 * DAY});
    let (mut rig, mut asked) = (KeyedRig::new(&[source("spot"), per("meter", source("plan"))]), Vec::new());
    for (name, (key, (first, second, value, base_ms))) in itertools::iproduct!(["spot", "plan"], (0..).zip(pairs)) {
        for ((start, length, revision), value) in [(first, Some(5)), (second, value)] {
            let (at_ms, update) = (base_ms + start * HOUR, Update::new(rig.id(name), key, value.map(Value::Int)));
            let until_ms = (length > 0).then_some(at_ms + length * HOUR);
            rig.writes.push(Write::One(Update { at_ms: Some(at_ms), until_ms, revision, ..update }));
        }
        asked.push((name, key));
    }
    let [waiting, due] = [NOW, NOW + 2 * DAY].map(|now_ms| {
        rig.wave(now_ms);
        Vec::from_iter(asked.iter().map(|&(name, key)| (name, key, rows(&rig, name, Some(key)))))
    });
    assert_eq!(due[0].2, [(NOW - 2 * HOUR, Value::Int(6))]);
    waiting.iter().zip(&due).for_each(|(waiting, due)| assert_eq!(waiting, due));
}
