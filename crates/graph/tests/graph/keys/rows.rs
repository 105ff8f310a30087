//! The rows of sources.

use super::rig::{KeyedRig, per};
use serde_json::json;
use wavefront_graph::{SeriesQuery, Value};

const DAY: u64 = 86_400_000;
const NOW: u64 = 20_830 * DAY;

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
            let query = SeriesQuery::new(rig.whole.graph(), rig.id(name), key, NOW..NOW + 2 * DAY, None).unwrap();
            let (mut extract, mut next, mut rows) = (rig.whole.extract(&query), Some((0, 0)), vec![]);
            while let Some(place) = next {
                let page;
                (page, next) = extract.page(place).unwrap();
                rows.extend(page.keys.into_iter().flat_map(|(_, rows)| rows).map(|row| (row.at_ms, row.value)));
            }
            assert_eq!(rows, [(NOW + DAY, Value::Int(5))], "{name} {key:?}");
        }
    }
}
