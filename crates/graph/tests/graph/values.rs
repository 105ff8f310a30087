//! Values of an author's own types.

use crate::rig::{graph, reactor};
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
    let (new, old) = (WaveTime::from(1), WaveTime { time_ms: 1, clocks: None });
    let output = |input: f64, time: WaveTime| {
        let mut instance = graph.instance(graph.find("out").unwrap());
        instance.start([&Value::Float(1.0)]);
        instance.step(1, time, [Seen { value: &Value::Float(input), changes: &[] }]).to_string()
    };
    assert_eq!(output(2.0, new), r#"{"ratios":[0.5],"note":null}"#);
    assert_eq!(output(0.0, new), r#"{"error":"out: NaN and infinity are not values"}"#);
    assert_eq!(output(0.0, old), r#"{"ratios":[null],"note":null}"#);
}
