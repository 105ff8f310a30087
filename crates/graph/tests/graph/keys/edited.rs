//! What an edit asks of a keyed source's parts, and makes of them.

use super::rig::{KeyedRig, graph, per};
use crate::rig::{reactor, source};
use serde::{Deserialize, Serialize};
use serde_json::json;
use wavefront_graph::{Custom, Kinds};

const NOW_MS: u64 = 1_800_000_000_000;
const DAY_MS: u64 = 86_400_000;

#[test]
fn an_edit_is_refused_if_any_part_lacks_the_updates_of_its_date() {
    let mut rig = KeyedRig::new(&[per("meter", source("wh", "last"))]);
    rig.write("wh", 1, 5, Some(NOW_MS - DAY_MS)).write("wh", 2, 5, None).wave(NOW_MS);
    let added = json!({"reactors": [per("meter", reactor("used", "total", &["wh"], json!({})))]});
    let refusal = rig.edit(added.clone(), Some(NOW_MS - 2 * DAY_MS), NOW_MS + 9).err().unwrap();
    assert!(refusal.to_string().contains("\"wh\" has forgotten updates of that time"), "{refusal}");
    assert!(rig.edit(added, Some(NOW_MS + 1), NOW_MS + 9).is_ok());
}

#[test]
fn an_undated_update_holds_on_when_an_edit_makes_its_source_a_price_or_a_mapping() {
    let mut rig = KeyedRig::new(&["rate", "feeder_of", "wh"].map(|name| per("meter", json!({"name": name}))));
    rig.write("rate", 7, 2, Some(NOW_MS - DAY_MS))
        .write("rate", 7, 30, None)
        .write("feeder_of", 7, 1, None)
        .wave(NOW_MS);
    let bill = per("meter", reactor("bill", "bill", &["rate", "wh"], json!({})));
    let bills = per("group", reactor("bills", "group_sum", &["feeder_of", "bill"], json!({})));
    rig.edit(json!({"reactors": [bill, bills]}), None, NOW_MS + 9).unwrap().wave(NOW_MS + 9);
    rig.write("wh", 7, 5, Some(NOW_MS + 20)).wave(NOW_MS + 30);
    assert_eq!([rig.json("bill"), rig.json("bills")], [json!({"7": 150}), json!({"1": 150})]);
}

#[test]
fn a_migration_of_its_type_converts_each_key_and_its_readings() {
    #[derive(Default, Serialize, Deserialize)]
    struct Old(i64);
    #[derive(Default, Serialize, Deserialize)]
    struct New {
        wh: i64,
    }
    impl Custom for Old {
        const NAME: &str = "old";
    }
    impl Custom for New {
        const NAME: &str = "new";
    }
    let kinds = Kinds::standard().type_migration(|Old(kwh)| Ok(New { wh: 1000 * kwh }));
    let typed = |name| per("meter", json!({"name": "limit", "type": name}));
    let mut rig = KeyedRig::of(graph(&kinds, &[typed("old")]).unwrap());
    rig.write("limit", 1, 1, Some(NOW_MS - 2)).write("limit", 1, 2, Some(NOW_MS - 1)).write("limit", 2, 3, None);
    rig.wave(NOW_MS).edit(json!({"sources": [typed("new")]}), None, NOW_MS + 1).unwrap().wave(NOW_MS + 1);
    assert_eq!(rig.json("limit"), json!({"1": {"wh": 2000}, "2": {"wh": 3000}}));
    rig.write("limit", 1, (), Some(NOW_MS - 1)).wave(NOW_MS + 2);
    assert_eq!(rig.json("limit")["1"], json!({"wh": 1000}));
}

#[test]
fn a_lower_retain_days_frees_the_old_readings_though_no_new_one_comes() {
    let mut rig = KeyedRig::new(&[per("meter", source("wh", "last"))]);
    let ints = Vec::from_iter((0..5000).map(|at| at * at * at % 999_983));
    rig.series("wh", 1, NOW_MS - 50 * DAY_MS, DAY_MS / 100, &ints).wave(NOW_MS);
    let bytes = |rig: &KeyedRig| {
        let sizes =
            rig.whole.save().into_iter().map(|(_, it)| it.chunks.iter().fold(it.state.len(), |sum, it| sum + it.len()));
        sizes.sum::<usize>()
    };
    let (before, keys) = (bytes(&rig), json!({"meter": {"expected": 100, "retain_days": 2, "parts": 4}}));
    rig.edit(json!({"keys": keys}), None, NOW_MS + 9).unwrap().wave(NOW_MS + 9);
    assert!(bytes(&rig) < before / 2, "{} of {before}", bytes(&rig));
}
