//! How users' kinds get the corrections of an input that they have lost.

use crate::rig::{Rig, graph, reactor};
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};
use wavefront_graph::*;

/// Replays run the first.
const RULE_SETS: [RuleSet; 2] = [RuleSet::Three, RuleSet::NEWEST];

fn edit(rig: &mut Rig, edit: Json) {
    rig.try_edit(&serde_json::from_value(edit).unwrap(), None, rig.time_ms + 100).unwrap();
}

fn bills(rig: &Rig) -> [f64; 2] {
    ["a", "b"].map(|name| rig.get(name).as_f64().unwrap_or_else(|| panic!("{}", rig.get(name))))
}

/// The meter has just moved from `a` to `b`.
fn two_of(kind: &str, rule_set: RuleSet) -> Rig {
    let of = |name, inputs| reactor(name, kind, inputs, json!(null));
    let signals =
        [json!({"name": "meter"}), json!({"name": "other"}), of("a", &["other", "meter"]), of("b", &["other"])];
    let kinds = Kinds::standard()
        .kind::<Apart>("apart")
        .kind::<Together>("together")
        .kind::<Weighted>("weighted")
        .kind::<Paired<false>>("paired")
        .kind::<Paired<true>>("keeping")
        .kind::<Placed>("placed");
    let mut rig = Rig::of(graph(&kinds, &signals).unwrap().under(rule_set));
    rig.reading("meter", 0, 1000, Some(100)).reading("meter", 0, 1100, Some(200)).wave(1000);
    edit(&mut rig, json!({"reactors": [of("a", &["other"]), of("b", &["other", "meter"])]}));
    rig.wave(1100);
    rig
}

/// A total that goes through its inputs one by one.
#[derive(Default, Serialize, Deserialize)]
struct Apart(i64);

impl Reactor for Apart {
    type Inputs = Updates<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, inputs: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        let changes = inputs.changed().flat_map(|input| input.changes());
        self.0 += changes.map(|change| change.new.unwrap_or(0) - change.old.unwrap_or(0)).sum::<i64>();
        Ok(self.0)
    }
}

/// The same, by the changes of the whole list.
#[derive(Default, Serialize, Deserialize)]
struct Together(i64);

impl Reactor for Together {
    type Inputs = Updates<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, inputs: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        self.0 += inputs.changes().map(|change| change.new.unwrap_or(0) - change.old.unwrap_or(0)).sum::<i64>();
        Ok(self.0)
    }
}

#[test]
fn an_authors_kind_gets_corrections_with_its_lists_changes() {
    for rule_set in RULE_SETS {
        assert_eq!(bills(two_of("together", rule_set).reading("meter", 0, 100, Some(200)).wave(2000)), [1100.0, 0.0]);
    }
}

#[test]
fn an_authors_kind_gets_corrections_input_by_input() {
    for rule_set in RULE_SETS {
        let totals = bills(two_of("apart", rule_set).reading("meter", 0, 100, Some(200)).wave(2000));
        assert_eq!(totals, [1100.0, 0.0]);
    }
}

/// Each input counts once more than the one before.
#[derive(Default, Serialize, Deserialize)]
struct Weighted(i64);

fn added(input: &InputView<i64, reads::UpdatesOnly>) -> i64 {
    input.changes().map(|change| change.new.unwrap_or(0) - change.old.unwrap_or(0)).sum()
}

impl Reactor for Weighted {
    type Inputs = Updates<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, inputs: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        self.0 += inputs.changed().map(|input| [1, 2][input.index()] * added(&input)).sum::<i64>();
        Ok(self.0)
    }
}

#[test]
fn an_authors_kind_that_has_no_place_for_a_former_input_says_so() {
    for rule_set in RULE_SETS {
        let mut rig = two_of("weighted", rule_set);
        assert_eq!(bills(rig.reading("meter", 0, 5, Some(1500)).wave(2000)), [4200.0, 10.0]);
        rig.reading("meter", 0, 100, Some(200)).wave(3000).write("other", 1).wave(4000);
        assert!(rig.error("a").contains("correction of its former input \"meter\""));
        assert_eq!(rig.get("b"), 11);
        edit(&mut rig, json!({"rewire": [{"name": "a", "add": ["meter"]}]}));
        assert_eq!(rig.wave(5000).get("a"), 4201);
    }
}

/// It keeps each input's total, weighted as above. With `true` it shows the total of all that it has had, and else that
/// of its present inputs.
#[derive(Default, Serialize, Deserialize)]
struct Paired<const KEEPS: bool, const FIRST_WEIGHT: i64 = 1> {
    by_input: PerInput<i64>,
    total: i64,
    last_news_ms: u64,
}

impl<const KEEPS: bool, const FIRST_WEIGHT: i64> Reactor for Paired<KEEPS, FIRST_WEIGHT> {
    type Inputs = (Level<i64>, Updates<i64>);
    type Output = i64;
    type Params = ();
    const KEEPS_ONLY_PER_INPUT: bool = !KEEPS;

    fn react(&mut self, (_, inputs): View<Self::Inputs>, wave: &mut Wave) -> Result<i64> {
        let totals = self.by_input.of(&inputs, wave);
        if wave.inputs_are_new() && !KEEPS {
            self.total = totals.iter().sum();
        }
        for input in inputs.changed() {
            let amount = [FIRST_WEIGHT, 2][input.index()] * added(&input);
            totals[input.index()] += amount;
            (self.total, self.last_news_ms) = (self.total + amount, wave.time_ms());
        }
        Ok(self.total)
    }
}

/// With an empty list, and with one that has another input.
fn corrected_after_a_move(kind: &str, rule_set: RuleSet) -> [Rig; 2] {
    [false, true].map(|has_other| {
        let mut rig = two_of(kind, rule_set);
        if has_other {
            edit(&mut rig, json!({"reactors": [reactor("a", kind, &["other", "other"], json!(null))]}));
        }
        rig.reading("meter", 0, 100, Some(200)).wave(2000);
        rig
    })
}

#[test]
fn state_by_input_goes_with_its_input_and_takes_no_correction_of_anothers() {
    for rule_set in RULE_SETS {
        assert_eq!(corrected_after_a_move("paired", rule_set).each_ref().map(bills), [[0.0, 0.0]; 2]);
    }
}

#[test]
fn a_total_beside_state_by_input_says_that_it_missed_a_former_inputs_correction() {
    for rule_set in RULE_SETS {
        for rig in corrected_after_a_move("keeping", rule_set) {
            assert!(rig.error("a").contains("correction of its former input \"meter\""));
            assert_eq!(rig.get("b"), 0);
        }
    }
}

#[test]
fn so_does_one_that_leaves_out_its_first_input() {
    let kinds = Kinds::standard().kind::<Paired<true, 0>>("choosy");
    let a = reactor("a", "choosy", &["other", "other", "meter"], json!(null));
    let mut rig = Rig::of(graph(&kinds, &[json!({"name": "meter"}), json!({"name": "other"}), a]).unwrap());
    rig.reading("meter", 0, 1000, Some(100)).wave(1000);
    edit(&mut rig, json!({"rewire": [{"name": "a", "remove": ["meter"]}]}));
    assert_ne!(rig.reading("meter", 0, 100, Some(100)).wave(2000).get("a"), 2000);
}

/// Each input's total, by its place.
#[derive(Default, Serialize, Deserialize)]
struct Placed([i64; 2]);

impl Reactor for Placed {
    type Inputs = Updates<i64>;
    type Output = Keyed<i64>;
    type Params = ();

    fn react(&mut self, inputs: View<Self::Inputs>, _: &mut Wave) -> Result<Keyed<i64>> {
        let total = |input: InputView<_, _>| {
            self.0[input.index()] += added(&input);
            (input.index() as u64, self.0[input.index()])
        };
        Ok(inputs.changed().map(total).collect())
    }
}

#[test]
fn a_keyed_output_says_so_too_and_its_readers_miss_no_change() {
    for rule_set in RULE_SETS {
        let mut rig = two_of("placed", rule_set);
        let keys = |rig: &Rig| Vec::from_iter(rig.engine.keys(rig.id("a")).unwrap().iter());
        rig.reading("meter", 0, 100, Some(200)).write("other", 1).wave(2000).write("other", 2).wave(3000);
        assert!(rig.error("a").contains("correction of its former input \"meter\""));
        assert_eq!(keys(&rig), [(1, Value::Int(2100))]);
        edit(&mut rig, json!({"rewire": [{"name": "a", "add": ["meter"]}]}));
        assert_eq!(rig.wave(4000).get("a"), json!({"error": null, "changed": {"0": 3}}));
        assert_eq!(keys(&rig), [(0, Value::Int(3)), (1, Value::Int(2100))]);
    }
}
