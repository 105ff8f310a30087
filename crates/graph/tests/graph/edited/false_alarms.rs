//! An outage of the cluster raises no alarm, and neither does a reactor that has missed meters.

use crate::keys::rig::{KeyedRig, per};
use crate::rig::{Rig, reactor};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;
use serde_json::{Value as Json, json};
use wavefront_graph::WaveTime;

const START: u64 = 1_799_236_800_000;
const MS: u64 = 4000;

fn aged(name: &str, kind: &str, inputs: &[&str]) -> Json {
    reactor(name, kind, inputs, json!({"ms": MS}))
}

impl Rig {
    /// A gap of over a second is an outage.
    fn after(&mut self, ms: u64) -> &mut Self {
        self.wave(WaveTime::from(self.time_ms).then(self.time_ms + ms, self.time_ms + ms))
    }
}

#[test]
fn meters_that_swap_their_loads_meanwhile_never_give_another_sum() {
    let sum = |kind, inputs: &[&str]| reactor("load", kind, inputs, json!(null));
    let of_keys = per("meter", aged("now", "fresh_sum", &["p"]));
    let known = per("meter", reactor("known", "sum_known", &["now"], json!(null)));
    let [plain, by_key] =
        [vec![json!({"name": "p"}), json!({"name": "q"})], vec![json!({"name": "p", "per": "meter"})]];
    let graphs = [
        (&plain, "p", vec![aged("load", "fresh_sum", &["p"])]),
        (
            &plain,
            "q",
            vec![aged("a", "fresh_sum", &["p"]), aged("b", "fresh_sum", &["q"]), sum("sum_known", &["a", "b"])],
        ),
        (&by_key, "p", vec![of_keys.clone(), sum("group_sum", &["now"])]),
        (&by_key, "p", vec![of_keys, known, sum("group_sum", &["known"])]),
    ];
    for (seed, (sources, second, reactors)) in (0..40).zip(graphs.iter().cycle()) {
        let (mut rig, mut random) = (KeyedRig::new(&[&sources[..], reactors].concat()), Random::seed_from_u64(seed));
        let meters = [("p", 1), (*second, 2)];
        rig.write("p", 1, 10, Some(START)).write(second, 2, 100, Some(START)).wave(START);
        let outage_ms = random.random_range(3 * MS..6 * MS);
        // Within `ms` of each other, two readings may be added without any outage too.
        let swapped_ms = START + random.random_range(1..outage_ms - MS - 1000);
        let backlog = |meter| (START + 1000..=START + outage_ms).step_by(1000).map(move |at_ms| (meter, at_ms));
        let mut readings = Vec::from_iter(backlog(0).chain(backlog(1)));
        if seed >= 20 {
            readings.shuffle(&mut random);
        }
        rig.wave(WaveTime::from(START).then(START + outage_ms, START + outage_ms));
        for ((meter, at_ms), now_ms) in readings.into_iter().zip(START + outage_ms + 1..) {
            let ((source, key), is_high) = (meters[meter], (meter == 0) == (at_ms >= swapped_ms));
            let load = rig.write(source, key, if is_high { 100 } else { 10 }, Some(at_ms)).wave(now_ms).json("load");
            assert!(load == 110 || load["error"].as_str().is_some_and(|it| it.contains("outage")), "{seed}: {load}");
        }
        assert_eq!(rig.json("load"), 110, "{seed}");
    }
}

#[test]
fn a_meter_that_stays_silent_goes_stale_as_if_there_had_been_none() {
    let mut rig =
        Rig::new(&[json!({"name": "p"}), aged("load", "fresh_sum", &["p"]), aged("stale", "stale_count", &["p"])]);
    rig.reading("p", 1, 10, None).reading("p", 2, 100, None).wave(START).after(5 * MS);
    let seen =
        [10, 20, 20, 20].map(|it| (rig.reading("p", 1, it, None).after(1000).get("load").as_i64(), rig.get("stale")));
    assert_eq!(json!(seen), json!([[110, 0], [null, 0], [null, 0], [20, 1]]), "a kept sum hides no change");
}

#[test]
fn a_spike_before_it_neither_runs_out_a_delay_nor_warms_a_model() {
    let limits = json!({"on_above": 50, "off_below": 40, "on_delay_ms": 6000});
    let next = json!({"heat": "heat + p * dt"});
    let model = json!({"names": ["p"], "every_ms": 200, "state": {"heat": 0}, "next": next, "value": "heat"});
    for (kind, params, want) in [("threshold", limits, json!(false)), ("model", model, json!(0.0))] {
        let reader = reactor("reader", kind, &["load"], params);
        let mut rig = Rig::new(&[json!({"name": "p"}), aged("load", "fresh_sum", &["p"]), reader]);
        assert!(rig.write("p", 90).wave(START).after(2 * MS).error("reader").contains("outage"));
        assert_eq!(rig.write("p", 45).after(10).get("reader"), want);
    }
}

#[test]
fn an_added_reactor_is_unknown_while_it_may_have_missed_meters() {
    let kinds = ["fresh", "fresh_sum", "fresh_keys", "stale_count"];
    let added = serde_json::from_value(json!({"reactors": kinds.map(|kind| aged(kind, kind, &["p"]))})).unwrap();
    let shown = |rig: &Rig| json!(kinds.map(|kind| rig.get(kind).as_i64()));
    for (merge, keys, at_once, later) in [
        ("last", [1, 2], json!([1, null, null, null]), json!([1, 7, 1, null])),
        ("last", [1, 0], json!([1, null, null, null]), json!([1, 7, 1, null])),
        ("last", [0, 0], json!([1, 20, 1, 0]), json!([1, 7, 1, 1])),
        ("sum_by_key", [1, 2], json!([1, 120, 2, 0]), json!([1, 7, 1, 2])),
    ] {
        let mut rig = Rig::new(&[json!({"name": "p", "merge": merge})]);
        rig.reading("p", keys[0], 100, None).reading("p", keys[1], 20, None).wave(START);
        assert_eq!(shown(rig.try_edit(&added, None, START + 500).unwrap().after(500)), at_once, "{merge} {keys:?}");
        (0..4).for_each(|_| _ = rig.reading("p", 9, 7, None).after(1000));
        assert_eq!(shown(&rig), later, "{merge} {keys:?}");
    }
}
