//! Prices and their readers of an author's kinds.

use crate::rig::{Rig, graph, reactor, source};
use serde::{Deserialize, Serialize};
use serde_json::json;
use wavefront_graph::*;

/// The highest value so far. Its `Default` saves no bytes.
#[derive(Default, Serialize, Deserialize)]
struct Ratchet {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    highest: Option<i64>,
}

impl Reactor for Ratchet {
    type Inputs = Level<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, input: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        Ok(*self.highest.insert(input.value()?.max(self.highest.unwrap_or(0))))
    }
}

/// Its input's value, or the mean of that and the one before.
#[derive(Default, Serialize, Deserialize)]
struct Fieldless<const IS_SMOOTHED: bool>(());

impl<const IS_SMOOTHED: bool> Reactor for Fieldless<IS_SMOOTHED> {
    type Inputs = Level<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, input: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        Ok(if IS_SMOOTHED { (input.value()? + input.previous()?) / 2 } else { input.value()? })
    }
}

fn kinds() -> Kinds {
    Kinds::standard().kind::<Ratchet>("ratchet").kind::<Fieldless<true>>("smoothed").kind::<Fieldless<false>>("same")
}

fn billed_by(kind: &str) -> Graph {
    let (price, bill) =
        (reactor("price", kind, &["spot"], json!({})), reactor("bill", "bill", &["price", "meter"], json!({})));
    graph(&kinds(), &[source("spot", "last"), source("meter", "last"), price, bill]).unwrap()
}

#[test]
fn a_price_with_state_or_a_previous_value_is_no_formula() {
    for (kind, by_rule_set_two, price) in [("ratchet", 2, 100), ("smoothed", 2, 51), ("same", 2, 2)] {
        for (rule_set, price) in [(RuleSet::Two, by_rule_set_two), (RuleSet::Three, price), (RuleSet::Four, price)] {
            let mut rig = Rig::of(billed_by(kind).under(rule_set));
            rig.write("spot", 100).wave(1000).write("spot", 2).wave(2000).write("spot", 900).wave(3000);
            assert_eq!(rig.reading("meter", 0, 10, Some(2500)).wave(4000).get("bill"), 10 * price, "{kind}");
        }
    }
}

#[test]
fn a_field_that_is_saved_only_at_times_is_state_to_lose() {
    let empty = graph(&kinds(), &[source("spot", "last"), source("meter", "last")]).unwrap();
    assert_eq!(billed_by("ratchet").plan_change(&empty).drops_state, ["price", "bill"]);
    assert_eq!(billed_by("same").plan_change(&empty).drops_state, ["bill"]);
}

#[test]
fn a_bill_that_gives_up_a_price_kind_goes_by_what_was_shown_or_is_unknown_in_version_4() {
    goes_by_what_was_shown(RuleSet::Four);
}

#[test]
fn a_late_reading_has_the_price_that_was_sound_then() {
    goes_by_what_was_shown(RuleSet::Five);
}

fn goes_by_what_was_shown(rule_set: RuleSet) {
    let mut rig = Rig::of(billed_by("same").under(rule_set));
    rig.write("spot", 3).write("meter", 100).wave(1000).reading("spot", 0, 7, Some(1500)).wave(2000);
    rig.engine.quarantine(rig.id("bill"), "the price kind \"same\" overflowed its stack");
    assert_eq!(rig.wave(3000).reading("meter", 0, 10, Some(1200)).wave(4000).get("bill"), 330);
    assert!(rig.reading("meter", 0, 10, Some(1700)).wave(5000).error("bill").contains("unknown"));
}

#[test]
fn a_bar_of_one_key_and_price_leaves_all_other_bills_right() {
    let keyed = |name, kind, inputs: &[&str]| json!({"name": name, "kind": kind, "per": "meter", "inputs": inputs});
    let spec = json!({
        "keys": {"meter": {"expected": 10, "retain_days": 9}},
        "sources": [{"name": "spot", "per": "meter", "initial": 1}, {"name": "use", "per": "meter"}],
        "reactors": [keyed("price", "same", &["spot"]), keyed("bill", "bill", &["price", "use"]),
            keyed("sound", "same", &["spot"]), keyed("other", "bill", &["sound", "use"])],
    });
    let graph = std::sync::Arc::new(Graph::new(&serde_json::from_value(spec).unwrap(), &kinds()).unwrap());
    let [spot, used, bill, other] = ["spot", "use", "bill", "other"].map(|name| graph.find(name).unwrap());
    let all = Vec::from_iter(graph.units());
    let mut engine = Engine::new(graph.clone(), &all, &mut |_| None).unwrap();
    let bar = PriceBar::new("price", "same", BarredKeys::One(0)).to_string();
    graph.units_of(bill).chain(graph.units_of(other)).for_each(|part| engine.quarantine(part, &bar));
    for (wave, source, value) in [(1, spot, 3), (2, used, 10)] {
        let saved = std::collections::BTreeMap::from_iter(engine.save());
        engine = Engine::new(graph.clone(), &all, &mut |id| saved.get(&id).cloned()).unwrap();
        engine.begin(wave, 5000 + wave);
        (0..2).for_each(|key| engine.write_int(engine.slot(source).unwrap(), key, value, Some(1000 * wave)));
        engine.run(&mut |_, _| {});
    }
    assert!(engine.key_value(bill, 0).unwrap().is_error());
    assert_eq!(
        [(bill, 1), (other, 0)].map(|(id, key)| engine.key_value(id, key)),
        [30; 2].map(|int| Some(Value::Int(int)))
    );

    // This key has only its source's initial value. That is no error, so the amount must not wait for a later price.
    let bar = PriceBar::new("price", "same", BarredKeys::All).to_string();
    graph.units_of(bill).for_each(|part| engine.quarantine(part, &bar));
    for (wave, source) in [(3, used), (4, spot)] {
        engine.begin(wave, 5000 + wave);
        engine.write_int(engine.slot(source).unwrap(), 2, 10, None);
        engine.run(&mut |_, _| {});
    }
    assert!(engine.key_value(bill, 2).unwrap().is_error());
}

#[test]
fn the_fellows_of_a_reader_are_those_that_run_the_same_price() {
    let bill = |name, price| reactor(name, "bill", &[price, "meter"], json!(null));
    let signals = [
        source("spot", "last"),
        source("meter", "last"),
        reactor("price", "same", &["spot"], json!(null)),
        reactor("sound", "same", &["spot"], json!(null)),
        reactor("taxed", "linear", &["price"], json!({"weights": [2]})),
        reactor("shown", "max", &["price"], json!(null)),
        bill("a", "taxed"),
        bill("b", "price"),
        bill("c", "sound"),
    ];
    let graph = graph(&kinds(), &signals).unwrap();
    let fellows = graph.fellow_readers(graph.find("a").unwrap(), "same");
    assert_eq!(Vec::from_iter(fellows.iter().map(|&id| graph.name(id))), ["a", "b"]);
}

/// A bill as a user may write it. It keeps its readings, and prices them all anew when the price's past has changed.
#[derive(Default, Serialize, Deserialize)]
pub struct OwnBill {
    prices: History,
    readings: Vec<(u64, i64)>,
    owed: i64,
}

impl Reactor for OwnBill {
    type Inputs = (Timeline<i64>, Updates<i64>);
    type Output = i64;
    type Params = ();

    fn react(&mut self, (price, meters): View<Self::Inputs>, wave: &mut Wave) -> Result<i64> {
        let (shift, count) = (self.prices.follow(&price, wave), self.readings.len());
        self.readings.extend(meters.readings().filter_map(|it| Some((it.at_ms?, it.value))));
        let is_shifted = |(at_ms, _): &(u64, i64)| shift.dated.as_ref().is_some_and(|times| times.contains(at_ms));
        if self.readings.len() > count || self.readings.iter().any(is_shifted) {
            let cost =
                |&(at_ms, value): &(u64, i64)| Ok(value * self.prices.at(&price, at_ms).ok_or(Error::missing())??);
            self.owed = self.readings.iter().map(cost).sum::<Result<_>>()?;
        }
        Ok(self.owed)
    }
}

#[test]
fn a_users_history_follows_late_prices_and_edits() {
    let signals = |weight| {
        let price = reactor("price", "linear", &["spot"], json!({"weights": [weight]}));
        [source("spot", "last"), source("m", "last"), price, reactor("own", "own", &["price", "m"], json!({}))]
    };
    const NOON: u64 = 1_799_236_800_000;
    let mut rig = Rig::of(graph(&kinds().kind::<OwnBill>("own"), &signals(2)).unwrap());
    rig.write("spot", 3).wave(NOON).edit_to(&signals(5)).wave(NOON + 10);
    rig.reading("m", 0, 1, Some(NOON + 9)).reading("m", 0, 100, Some(NOON + 10));
    assert_eq!(rig.wave(NOON + 20).get("own"), 1506);
    assert_eq!(rig.reading("spot", 0, 4, Some(NOON + 1)).wave(NOON + 30).get("own"), 2008);
}

#[test]
fn a_users_price_holds_over_a_span_as_its_sources_change() {
    let mut rig = Rig::of(billed_by("same"));
    rig.reading("meter", 0, 300, Some(0)).updates[0].until_ms = Some(300_000);
    rig.reading("spot", 0, 1, Some(0)).wave(400_000);
    assert_eq!(rig.reading("spot", 0, 10, Some(100_000)).wave(400_001).get("bill"), 2100);
}

thread_local!(static RUNS: std::cell::Cell<u32> = const { std::cell::Cell::new(0) });

/// Its input, and if it is timed also the minute, for which it asks for no wake-up.
#[derive(Default, Serialize, Deserialize)]
struct Counted<const IS_TIMED: bool>(());

impl<const IS_TIMED: bool> Reactor for Counted<IS_TIMED> {
    type Inputs = Level<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, input: View<Self::Inputs>, wave: &mut Wave) -> Result<i64> {
        RUNS.set(RUNS.get() + 1);
        Ok(input.value()? + if IS_TIMED { wave.clock_ms() as i64 / 60_000 } else { 0 })
    }
}

#[test]
fn only_a_price_that_reads_the_time_runs_for_each_minute_of_a_span() {
    let billed = |kinds: Kinds| {
        let reactors = [
            reactor("price", "counted", &["spot"], json!({})),
            reactor("bill", "bill", &["price", "meter"], json!({})),
        ];
        let mut rig =
            Rig::of(graph(&kinds, &[[source("spot", "last"), source("meter", "last")], reactors].concat()).unwrap());
        rig.reading("spot", 0, 2, Some(0)).wave(7_000_000);
        rig.reading("meter", 0, 100, Some(0)).updates[0].until_ms = Some(6_000_000);
        RUNS.set(0);
        (rig.wave_without_failover(7_000_001).get("bill"), RUNS.get())
    };
    assert_eq!(billed(kinds().kind::<Counted<false>>("counted")), (json!(200), 1));
    assert_eq!(billed(kinds().kind::<Counted<true>>("counted")), (json!(200 + 4950), 100));
}

#[test]
fn keys_with_equal_inputs_share_the_minutes_of_a_price() {
    use crate::keys::rig::{KeyedRig, Write, graph, per};
    let signals = [
        json!({"name": "rate"}),
        json!({"name": "use"}),
        reactor("price", "counted", &["rate"], json!({})),
        reactor("bill", "bill", &["price", "use"], json!({})),
    ];
    let graph = graph(&kinds().kind::<Counted<true>>("counted"), &signals.map(|it| per("meter", it)));
    let mut rig = KeyedRig::of(graph.unwrap()).uncut();
    (0..4).for_each(|key| _ = rig.write("rate", key, key % 2, Some(0)));
    let span =
        |source, key| Update { at_ms: Some(0), until_ms: Some(6_000_000), ..Update::new(source, key, Value::Int(100)) };
    let used = rig.wave(7_000_000).id("use");
    rig.writes.extend((0..4).map(|key| Write::One(span(used, key))));
    RUNS.set(0);
    assert_eq!(rig.wave(7_000_001).json("bill"), json!({"0": 4950, "1": 5050, "2": 4950, "3": 5050}));
    assert_eq!(RUNS.get(), 200);
}
