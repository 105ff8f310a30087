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

/// A `Large` reads back as a `Small`.
#[derive(Clone, Serialize, Deserialize)]
#[serde(untagged)]
enum Ambiguous {
    Small { kw: i64 },
    Large { kw: i64, phase: i64 },
}

impl Default for Ambiguous {
    fn default() -> Self {
        Self::Small { kw: 0 }
    }
}

impl Custom for Ambiguous {
    const NAME: &str = "ambiguous";
}

fn ambiguous(kw: i64) -> Ambiguous {
    if kw < 10 { Ambiguous::Small { kw } } else { Ambiguous::Large { kw, phase: 1 } }
}

#[derive(Default, Serialize, Deserialize)]
struct Shows<const AS_INCREMENT: bool>;

impl<const AS_INCREMENT: bool> Reactor for Shows<AS_INCREMENT> {
    type Inputs = Level<i64>;
    type Output = Ambiguous;
    type Params = ();
    const HAS_INCREMENTS: bool = AS_INCREMENT;

    fn react(&mut self, kw: View<Self::Inputs>, wave: &mut Wave) -> Result<Ambiguous> {
        let value = ambiguous(kw.value()?);
        wave.pass_on(Reading::new(value.clone()));
        Ok(if AS_INCREMENT { Ambiguous::default() } else { value })
    }
}

#[derive(Default, Serialize, Deserialize)]
struct ShowsByKey;

impl Reactor for ShowsByKey {
    type Inputs = Level<i64>;
    type Output = Keyed<Ambiguous>;
    type Params = ();

    fn react(&mut self, kw: View<Self::Inputs>, _: &mut Wave) -> Result<Keyed<Ambiguous>> {
        Ok(Keyed::from_iter([(7, ambiguous(kw.value()?))]))
    }
}

#[test]
fn an_output_that_would_not_read_back_is_its_reactors_error() {
    let kinds = Kinds::standard().kind::<Shows<false>>("value").kind::<Shows<true>>("increment");
    let reactors = ["value", "increment", "key"].map(|kind| reactor(kind, kind, &["kw"], json!({})));
    let signals = [&reactors[..], &[json!({"name": "kw"})]].concat();
    let mut rig = Rig::of(graph(&kinds.kind::<ShowsByKey>("key"), &signals).unwrap());
    assert_eq!(rig.write("kw", 9).wave(1).get("value"), json!({"kw": 9}));
    rig.write("kw", 10).wave_without_failover(2);
    for error in [&rig.get("value"), &rig.get("increment"), &rig.get("key")["changed"]["7"]] {
        assert!(error["error"].as_str().is_some_and(|it| it.contains("loses or changes `/phase`")), "{error}");
    }
    assert_eq!(rig.engine.passed_on(), []);
}

#[derive(Default, Serialize, Deserialize)]
#[serde(tag = "plan")]
enum Plan<Rate> {
    #[default]
    Free,
    Flat {
        rate: Rate,
    },
}

impl<Rate: Serialize + serde::de::DeserializeOwned + 'static> Custom for Plan<Rate> {
    const NAME: &str = "plan";
}

#[test]
fn a_source_that_a_changed_type_would_misread_is_not_restored_by_any_rules() {
    let kinds = [Kinds::standard().value_type::<Plan<f64>>(), Kinds::standard().value_type::<Plan<f32>>()];
    for rule_set in [RuleSet::Two, RuleSet::Three, RuleSet::NEWEST] {
        let graph = |kinds| graph(kinds, &[json!({"name": "plan", "type": "plan"})]).unwrap().under(rule_set);
        let mut rig = Rig::of(graph(&kinds[0]));
        let (id, saved) =
            rig.write("plan", json!({"plan": "Flat", "rate": 0.123456789012})).wave(1).engine.save().remove(0);
        let [same, narrower] = kinds.each_ref().map(|kinds| {
            kinds.reading_whole(|| Engine::new(graph(kinds).into(), &[id], &mut |_| Some(saved.clone())).is_ok())
        });
        assert_eq!(same, Ok(true));
        assert!(narrower.as_ref().is_err_and(|cause| cause.contains("`/rate`")), "{narrower:?}");
    }
}
