//! How a divisor behind a group rounds undated amounts around clocks that are set back.

use super::replaced::{HOUR, THEN, each, groups, source};
use super::rig::{KeyedRig, per};
use crate::rig::reactor;
use serde_json::{Value as Json, json};
use wavefront_graph::WaveTime;

const EDITED: u64 = THEN + 6 * HOUR;

/// `thirds` divides a group's total, and `all` adds those up or divides the total of all meters.
fn rigs() -> [KeyedRig; 2] {
    let third = |name, input| reactor(name, "linear", &[input], json!({"weights": [1], "divisor": 3}));
    let sum = |name, input| reactor(name, "group_sum", &[input], Json::Null);
    let by_group = [groups("used"), per("group", third("thirds", "groups")), sum("all", "thirds")];
    [&by_group[..], &[sum("meters", "used"), third("all", "meters")]].map(|more| {
        let own = [source("use"), source("group_of"), each("used", "total", &["use"])];
        let mut rig = KeyedRig::new(&[&own, more].concat());
        rig.write("group_of", 7, 1, Some(0)).wave(THEN);
        rig
    })
}

fn since() -> Json {
    json!({"reactors": [reactor("since", "so_far", &["all"], json!({"zone": "UTC", "period": "day"}))]})
}

/// Either clock may be the right one. The amount came after the edit, and is rounded as it is where both agree on that.
#[test]
fn an_amount_after_an_edit_is_rounded_as_without_the_set_back() {
    for clock_ms in [EDITED + 1, EDITED - 1000, THEN + HOUR] {
        for mut rig in rigs() {
            rig.write("use", 7, 2, Some(EDITED - HOUR)).wave(EDITED - HOUR);
            rig.edit(since(), None, EDITED).unwrap().wave(EDITED);
            rig.write("use", 7, 1, None).wave(WaveTime::from(EDITED).then(EDITED + 1, clock_ms));
            assert_eq!([rig.json("all"), rig.json("since")], [1, 1], "with the clocks at {clock_ms}");
        }
    }
}

/// The new reader would take the reading and not the undated amount before it, whose order the group has not kept.
#[test]
fn no_edit_parts_the_readings_from_the_undated_amounts_between_them() {
    for mut rig in rigs() {
        rig.write("use", 7, 1, None).wave(THEN + 2 * HOUR);
        rig.write("use", 7, 2, Some(THEN + 3 * HOUR)).wave(EDITED);
        let mended = WaveTime::from(EDITED).then(EDITED + 1, THEN + HOUR);
        let outcome = rig.edit(since(), None, mended).map(|rig| rig.wave(mended).json("since"));
        let refusal = outcome.unwrap_err().to_string();
        assert!(refusal.contains("the clocks have been set back, so date it"), "{refusal}");
        rig.edit(since(), Some(EDITED + HOUR), mended).unwrap().wave(mended);
        assert_eq!(rig.write("use", 7, 3, None).wave(EDITED + 2 * HOUR).json("since"), 1);
    }
}
