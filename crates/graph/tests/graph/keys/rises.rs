//! What an alarm remembers of how each key came on.

use super::rig::{KeyedRig, graph, per};
use rand::{Rng, SeedableRng};
use serde_json::{Value as Json, json};
use wavefront_graph::{Kinds, RuleSet};

const KEYS: u64 = 3;

fn alarm(name: &str, input: &str, on_above: i64) -> Json {
    let params = json!({"on_above": on_above, "off_below": 3, "on_delay_ms": 200, "off_delay_ms": 100});
    json!({"name": name, "kind": "threshold", "inputs": [input], "params": params})
}

/// An alarm by key, and a plain one for each key.
fn signals() -> Vec<Json> {
    let plain = |key| {
        let source = format!("load/{key}");
        [json!({"name": source, "starts_empty": true}), alarm(&format!("high/{key}"), &source, 6)]
    };
    let keyed = [per("meter", json!({"name": "load"})), per("meter", alarm("high", "load", 6))];
    (0..KEYS).flat_map(plain).chain(keyed).collect()
}

#[test]
fn each_key_remembers_what_a_plain_alarm_does_through_restores_and_an_edit() {
    let (mut random, mut rig) = (rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(1), KeyedRig::new(&signals()));
    let mut delayed = 0;
    for wave in 1..150 {
        if wave == 75 {
            let plain = (0..KEYS).map(|key| alarm(&format!("high/{key}"), &format!("load/{key}"), 5));
            let reactors = Vec::from_iter(plain.chain([per("meter", alarm("high", "load", 5))]));
            rig.edit(json!({"reactors": reactors}), None, wave * 100).unwrap();
        }
        for key in 0..KEYS {
            if random.random_bool(0.4) {
                let load = random.random_range(0..12);
                rig.write("load", key, load, None).write(&format!("load/{key}"), 0, load, None);
            }
        }
        rig.wave(wave * 100);
        for key in 0..KEYS {
            let mut plain = rig.whole.outputs(rig.id(&format!("high/{key}"))).unwrap().rise;
            plain.iter_mut().flat_map(|rise| &mut rise.crossing).for_each(|it| it.input = "load".into());
            assert_eq!(rig.whole.key_rise(rig.id("high"), key), plain, "key {key} in wave {wave}");
            delayed += usize::from(plain.is_some_and(|rise| rise.rose > Some(rise.began)));
        }
    }
    assert!(delayed > 50, "{delayed}");
}

#[test]
fn version_5_remembers_none() {
    let mut rig = KeyedRig::of(graph(&Kinds::standard(), &signals()).unwrap().under(RuleSet::Five));
    rig.write("load", 1, 9, None).wave(100).wave(300);
    assert_eq!((rig.json("high"), rig.whole.key_rise(rig.id("high"), 1)), (json!({"1": true}), None));
}
