//! Values of an author's own types.

use crate::rig::{Rig, graph, reactor};
use serde::{Deserialize, Serialize};
use serde_json::json;
use wavefront_graph::*;

#[derive(Default, Serialize, Deserialize)]
struct Spread {
    ratios: Vec<f32>,
    note: Option<String>,
}

impl Custom for Spread {
    const NAME: &str = "spread";
}

#[derive(Default, Serialize, Deserialize)]
struct Inverts;

impl Reactor for Inverts {
    type Inputs = Level<f64>;
    type Output = Spread;
    type Params = ();

    fn react(&mut self, input: View<Self::Inputs>, _: &mut Wave) -> Result<Spread> {
        Ok(Spread { ratios: vec![1.0 / input.value()? as f32], note: None })
    }
}

#[test]
fn infinity_inside_a_value_is_an_error_except_in_waves_that_emitted_null() {
    let signals = [json!({"name": "in", "type": "float"}), reactor("out", "inverts", &["in"], json!({}))];
    let graph = graph(&Kinds::standard().kind::<Inverts>("inverts"), &signals).unwrap();
    let (new, old) = (WaveTime::from(1), WaveTime { time_ms: 1, clocks: None, outage_ms: 0 });
    let output = |input: f64, time: WaveTime| {
        let mut instance = graph.instance(graph.find("out").unwrap());
        instance.start([&Value::Float(1.0)]);
        instance.step(1, time, [Seen { value: &Value::Float(input), changes: &[] }]).to_string()
    };
    assert_eq!(output(2.0, new), r#"{"ratios":[0.5],"note":null}"#);
    assert_eq!(output(0.0, new), r#"{"error":"out: NaN and infinity are not values"}"#);
    assert_eq!(output(0.0, old), r#"{"ratios":[null],"note":null}"#);
}

#[derive(Default, Serialize, Deserialize)]
struct Price<const PER_EURO: i64>(i64);

impl<const PER_EURO: i64> Custom for Price<PER_EURO> {
    const NAME: &str = if PER_EURO == 1 { "euros" } else { "cents" };
}

#[derive(Default, Serialize, Deserialize)]
struct Changes(i64);

impl Reactor for Changes {
    type Inputs = Input<Price<100>>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, price: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        self.0 += price.changes().count() as i64;
        Ok(self.0)
    }
}

#[test]
fn a_migration_of_a_type_converts_remembered_and_held_readings() {
    const NOW_MS: u64 = 1_800_000_000_000;
    const LATER_MS: u64 = NOW_MS + 3_600_000;
    let kinds =
        Kinds::standard().kind::<Changes>("changes").type_migration(|old: Price<1>| Ok(Price::<100>(old.0 * 100)));
    let spot = |value_type| json!({"name": "spot", "type": value_type, "ahead_ms": 86_400_000});
    let mut rig = Rig::of(graph(&kinds, &[spot("euros")]).unwrap());
    rig.reading("spot", 0, 2, Some(NOW_MS)).reading("spot", 9, 3, Some(LATER_MS)).wave(NOW_MS);
    let new = graph(&kinds, &[spot("cents"), reactor("changes", "changes", &["spot"], json!({}))]).unwrap();
    let before = rig.switch_to(new.into()).wave(NOW_MS + 1).get("changes");
    rig.reading("spot", 0, 200, Some(NOW_MS)).wave(NOW_MS + 2);
    assert_eq!([rig.get("spot"), rig.get("changes")], [json!(200), before], "the same price again is a resend");
    assert_eq!(rig.wave(LATER_MS).get("spot"), 300);
}
