use super::super::meters::{Increment, OldMeters, OldRule, Step};
use super::{OldDial, RegisterParams};
use crate::{
    Engine, Graph, GraphSpec, Harness, Kinds, Reactor, Reading, Result, RuleSet, SignalId, Updates, Value, View, Wave,
};
use serde::{Deserialize, Serialize};
use std::cell::Cell;
use std::collections::BTreeMap;

thread_local! {
    static STEPS: Cell<u64> = const { Cell::new(0) };
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Counted(OldDial<i64>);

impl OldRule<i64> for Counted {
    type Tuning = Option<i64>;
    type Increment = i64;

    fn step(&mut self, step: Step<i64, Option<i64>>, add: &mut dyn FnMut(Increment<i64>)) {
        STEPS.set(STEPS.get() + 1);
        self.0.step(step, add);
    }

    fn open_ms(&self) -> Option<u64> {
        self.0.open_ms()
    }

    fn begin_stretch(&mut self) {
        self.0.begin_stretch();
    }

    fn skip(&self, was: &Self, end: &Self) -> Option<Self> {
        self.0.skip(&was.0, &end.0).map(Self)
    }
}

#[derive(Default, Serialize, Deserialize)]
struct CountedRegister(OldMeters<i64, Counted>);

impl Reactor for CountedRegister {
    type Inputs = Updates<i64>;
    type Output = i64;
    type Params = RegisterParams;

    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave<RegisterParams>) -> Result<i64> {
        self.0.react(&inputs, Vec::new(), wave)
    }
}

#[test]
fn a_late_reading_costs_a_few_dozen_steps_however_many_readings_its_meter_has() {
    const QUARTERS: u64 = 4000;
    const NOW_MS: u64 = 1_800_000_000_000;
    let reading = |quarter: u64, more: i64| Reading {
        value: 1000 + 10 * quarter as i64 + more,
        key: 0,
        at_ms: Some(NOW_MS - (QUARTERS - quarter) * 900_000),
    };
    // Each gap is the largest rise so far, so filling it changes the meter's reach for good.
    let gaps = [5, 2000, 2001, QUARTERS - 2];
    let orders: [fn(u64) -> u64; 2] = [|quarter| quarter, |quarter| QUARTERS - 1 - quarter];
    for order in orders {
        let mut register = Harness::<CountedRegister>::new(RegisterParams::default(), 1);
        for quarter in (0..QUARTERS).map(order).filter(|quarter| !gaps.contains(quarter)) {
            register.write_reading(0, reading(quarter, 0));
            if quarter % 40 == 0 {
                register.wave_at(NOW_MS).unwrap();
            }
        }
        register.wave_at(NOW_MS).unwrap();
        let (filled, corrected) =
            (gaps.map(|quarter| reading(quarter, 0)), [1, 3000].map(|quarter| reading(quarter, 9)));
        for late in filled.into_iter().rev().chain(corrected) {
            STEPS.set(0);
            assert_eq!(register.write_reading(0, late.clone()).wave_at(NOW_MS), Ok(10 * (QUARTERS as i64 - 1)));
            assert!(STEPS.get() < 400, "{late:?} took {} steps", STEPS.get());
        }
    }
}

#[test]
fn so_does_the_first_one_after_rule_set_two() {
    const NOW_MS: u64 = 1_800_000_000_000;
    let spec = r#"{"sources": [{"name": "m"}], "reactors": [{"name": "used", "kind": "counted", "inputs": ["m"]}]}"#;
    let kinds = Kinds::standard().kind::<CountedRegister>("counted");
    let mut saved = BTreeMap::new();
    let mut wave = |rule_set, minutes: &[u64]| {
        let graph = Graph::new(&GraphSpec::from_json(spec).unwrap(), &kinds).unwrap().under(rule_set);
        let mut engine = Engine::new(graph.into(), &[SignalId(0), SignalId(1)], &mut |id| saved.remove(&id)).unwrap();
        STEPS.set(0);
        engine.begin(1, NOW_MS);
        for &minute in minutes {
            let at_ms = NOW_MS - (4000 - minute) * 60_000;
            engine.write_int(engine.slot(SignalId(0)).unwrap(), 0, 10 * minute as i64, Some(at_ms));
        }
        engine.run(&mut |_, _| {});
        assert_eq!(engine.value(SignalId(1)), Some(&Value::Int(40_000)));
        saved = BTreeMap::from_iter(engine.save());
    };
    wave(RuleSet::Two, &Vec::from_iter((0..=4000).rev().filter(|&minute| minute != 2000)));
    wave(RuleSet::Three, &[2000]);
    assert!(STEPS.get() < 400, "it took {} steps", STEPS.get());
}
