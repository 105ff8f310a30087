//! Quarantines of one key, and of a part.

use super::rig::{graph, per};
use crate::rig::{reactor, source};
use serde_json::json;
use std::collections::BTreeMap;
use std::sync::Arc;
use wavefront_graph::{Engine, Kinds, Value};

#[test]
fn only_the_keys_in_quarantine_show_its_error_also_after_a_restore() {
    let signals = [per("meter", source("wh", "last")), per("meter", reactor("used", "total", &["wh"], json!({})))];
    let graph = Arc::new(graph(&Kinds::standard(), &signals).unwrap());
    let ([wh, used], all) = (["wh", "used"].map(|name| graph.find(name).unwrap()), Vec::from_iter(graph.units()));
    let run = |engine: &mut Engine, wave, keys| {
        engine.begin(wave, wave);
        (0..keys).for_each(|key| engine.write_int(engine.slot(wh).unwrap(), key, 1, None));
        engine.run(&mut |_, _| {});
        let saved = BTreeMap::from_iter(engine.save());
        *engine = Engine::new(graph.clone(), &all, &mut |id| saved.get(&id).cloned()).unwrap();
    };
    let mut engine = Engine::new(graph.clone(), &all, &mut |_| None).unwrap();
    run(&mut engine, 1, 20);
    let part = graph.id_of_key(used, 0);
    let single = (0..).find(|&key| graph.id_of_key(used, key) != part).unwrap();
    engine.quarantine(part, "its twins disagreed");
    engine.quarantine_key(used, single, "it hung");
    for (wave, written, known) in [(2, 0, 20), (3, 40, 40)] {
        run(&mut engine, wave, written);
        for key in 0..known {
            let expected = match graph.id_of_key(used, key) == part {
                true => Value::Error("used: its twins disagreed".into()),
                false if key == single => Value::Error("used: it hung".into()),
                false => Value::Int(i64::from(key < 20) + i64::from(key < written)),
            };
            assert_eq!(engine.key_value(used, key).as_ref(), Some(&expected), "{key} in wave {wave}");
        }
    }
}
