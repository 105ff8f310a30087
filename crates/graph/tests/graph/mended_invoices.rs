//! Statements that version 4 got wrong, by key and plain: by its rules, by the present ones, and across the upgrade.

use crate::keys::rig::{KeyedRig, graph, spec};
use crate::rig::{reactor, source};
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;
use wavefront_graph::{Engine, Error, Graph, Kinds, RuleSet, SeriesQuery, Update, Value};

const MINUTE: u64 = 60_000;
pub const DAY: u64 = 86_400_000;
/// The start of 2027.
const JANUARY: u64 = 1_798_761_600_000;

pub fn day(nth: u64) -> u64 {
    JANUARY + nth * DAY
}

/// Key 7 of a graph, or the same graph without keys.
pub struct Meter {
    pub rig: KeyedRig,
    pub now_ms: u64,
    per: Option<&'static str>,
}

impl Meter {
    pub fn new(signals: &[Json], per: Option<&'static str>, rule_set: RuleSet) -> Self {
        let signals = Vec::from_iter(signals.iter().map(|signal| with(signal.clone(), &json!({"per": per}))));
        let rig = KeyedRig::of(graph(&Kinds::standard(), &signals).unwrap().under(rule_set));
        Self { rig, now_ms: day(40), per }
    }

    /// Of a graph that version 5 has made, which later ones may refuse.
    pub fn upgraded(signals: &[Json], per: Option<&'static str>) -> Self {
        let signals = Vec::from_iter(signals.iter().map(|signal| with(signal.clone(), &json!({"per": per}))));
        let first = graph(&Kinds::standard(), &[json!({"name": "dial", "per": per})]).unwrap().under(RuleSet::Five);
        let rig = KeyedRig::of(first.successor(&spec(&signals)).unwrap().under(RuleSet::NEWEST));
        Self { rig, now_ms: day(40), per }
    }

    pub fn both(signals: &[Json]) -> [Self; 2] {
        [None, Some("meter")].map(|per| Self::new(signals, per, RuleSet::NEWEST))
    }

    /// Gives what `it` shows anew until no statement is owed.
    pub fn settle(&mut self) -> Vec<Json> {
        let next = || {
            let id = self.rig.wave(self.now_ms).id("it");
            let shown = self.rig.changes.iter().find(|((signal, _), _)| *signal == id)?.1.as_ref()?;
            Some(json!(shown.as_json()))
        };
        std::iter::from_fn(next).collect()
    }

    pub fn send<V: Into<Json> + Copy>(&mut self, source: &str, readings: &[(u64, V)]) -> &mut Self {
        readings.iter().for_each(|&(at_ms, value)| _ = self.rig.write(source, 7, value, Some(at_ms)));
        self.settle();
        self
    }

    /// Each of its signals gets the meter's `per`.
    pub fn edit(&mut self, mut edit: Json, from_ms: Option<u64>) -> &mut Self {
        for list in ["sources", "reactors"] {
            let signals = edit.get_mut(list).and_then(Json::as_array_mut).into_iter().flatten();
            signals.for_each(|signal| signal["per"] = json!(self.per));
        }
        self.now_ms += MINUTE;
        self.rig.edit(edit, from_ms, self.now_ms).unwrap();
        self.settle();
        self
    }

    /// Gives the statements that the upgrade brings.
    pub fn upgrade(&mut self) -> Vec<Json> {
        let (kinds, saved) = (Kinds::standard(), BTreeMap::from_iter(self.rig.whole.save()));
        let graph = Graph::decode(&self.rig.whole.graph().encode(), &kinds).unwrap().under(RuleSet::NEWEST);
        let all = Vec::from_iter(graph.ids().chain(graph.part_ids()));
        self.rig.whole = Engine::new(graph.into(), &all, &mut |id| saved.get(&id).cloned()).unwrap();
        self.rig.restart_with(&kinds);
        self.settle()
    }

    pub fn rows(&self, name: &str) -> Vec<Json> {
        let (graph, id) = (self.rig.whole.graph(), self.rig.id(name));
        let query = SeriesQuery::new(graph, id, self.per.map(|_| 7), JANUARY..self.now_ms, None).unwrap();
        let page = self.rig.whole.extract(&query).page((0, 0)).unwrap().0;
        page.keys.iter().flat_map(|(_, rows)| rows).map(|row| json!(row.as_json())).collect()
    }

    /// Its amount, or else its error, and whether it is complete.
    fn january(&self) -> Json {
        let row = self.rows("it").into_iter().find(|row| row["start_ms"] == JANUARY).unwrap_or_default();
        json!([row["amount"].get("error").unwrap_or(&row["amount"]), row["complete"]])
    }
}

pub fn with(mut object: Json, more: &Json) -> Json {
    more.as_object().unwrap().iter().for_each(|(name, value)| object[name] = value.clone());
    object
}

fn invoice(inputs: &[&str], params: &Json) -> Json {
    reactor("it", "invoice", inputs, with(json!({"zone": "UTC", "period": "month"}), params))
}

/// A unit costs 1, and a day a million.
fn by_dial(face: Json, params: &Json) -> [Json; 4] {
    let lines = json!([{"name": "use", "of": "used", "price": 1}, {"name": "days", "each": "day", "price": 1_000_000}]);
    let it = invoice(&["used", "dial"], &with(json!({"meter": "dial", "lines": lines}), params));
    [source("dial", "last"), source("smart", "last"), reactor("used", "register", &["dial"], face), it]
}

/// The upgrade states January again if, and only if, the two versions differ.
#[track_caller]
fn check(signals: &[Json], history: impl Fn(&mut Meter), [by_version_4, right]: [Json; 2]) {
    for per in [None, Some("meter")] {
        let [mut old, mut new] = [RuleSet::Four, RuleSet::NEWEST].map(|rule_set| Meter::new(signals, per, rule_set));
        [&mut old, &mut new].into_iter().for_each(&history);
        assert_eq!([&old.january(), &new.january()], [&by_version_4, &right], "{per:?}");
        let stated = old.upgrade();
        assert_eq!((stated.len(), &old.january()), (usize::from(by_version_4 != right), &right), "{per:?} {stated:?}");
    }
}

#[test]
fn a_tier_has_only_its_part_of_the_way_from_0_to_the_measure() {
    let cases = [
        (json!({"above": -1000, "up_to": 0}), [(500, [1000, 0]), (-300, [700, -300]), (-1500, [0, -1000])]),
        (json!({"up_to": -1000}), [(500, [-1000, 0]), (-300, [-1000, 0]), (-1500, [-1500, -500])]),
        (json!({"above": 100, "up_to": 400}), [(500, [300, 300]), (-300, [0, 0]), (150, [50, 50])]),
    ];
    for (band, uses) in cases {
        let line = with(json!({"name": "tier", "of": "used", "price": 1}), &band);
        for (rise, amounts) in uses {
            let history = |it: &mut Meter| _ = it.send("dial", &[(day(0), 50_000), (day(31), 50_000 + rise)]);
            check(
                &by_dial(json!({"net": true}), &json!({"lines": [line]})),
                history,
                amounts.map(|it| json!([it, true])),
            );
        }
    }
}

#[test]
fn an_empty_socket_is_charged_nothing_however_often_it_reports() {
    let signals = by_dial(json!({"no_meter": -1}), &json!({"no_meter": -1}));
    let history = |it: &mut Meter| {
        it.send("dial", &[(day(0), -1), (day(2), 1000), (day(11), 1005), (day(11) + MINUTE, -1)]);
        [20, 25].into_iter().for_each(|nth| _ = it.send("dial", &[(day(nth), -1)]));
    };
    check(&signals, history, [json!([25_000_005, true]), json!([9_000_005, true])]);
}

#[test]
fn the_code_of_its_register_retires_a_meter() {
    let history = |it: &mut Meter| _ = it.send("dial", &[(day(0), 1000), (day(9), 1005), (day(9) + MINUTE, -1)]);
    check(
        &by_dial(json!({"no_meter": -1}), &json!({})),
        history,
        [json!([31_000_005, false]), json!([9_000_005, true])],
    );
}

#[test]
fn a_reading_within_an_interval_leaves_its_period_complete() {
    let it =
        invoice(&["used", "volume"], &json!({"meter": "volume", "lines": [{"name": "use", "of": "used", "price": 1}]}));
    let signals = [source("volume", "last"), reactor("used", "total", &["volume"], Json::Null), it];
    let history = |it: &mut Meter| {
        let month = Update {
            at_ms: Some(day(0)),
            until_ms: Some(day(31)),
            ..Update::new(it.rig.id("volume"), 7, Value::Int(3000))
        };
        it.rig.writes.push(crate::keys::rig::Write::One(month));
        it.send("volume", &[(day(14), 5)]);
    };
    check(&signals, history, [json!([3005, false]), json!([3005, true])]);
    for mut meter in Meter::both(&signals) {
        history(&mut meter);
        meter.now_ms = day(200);
        meter.send("volume", &[(day(200), ())]).edit(json!({"sources": [source("other", "last")]}), None);
        assert_eq!(meter.january(), json!([3005, true]), "after both have expired");
    }
}

#[test]
fn a_period_is_not_complete_while_a_reading_that_it_needs_is_in_doubt() {
    for (face, last) in [(json!({}), 400_000), (json!({"rollover": 100_000}), 99_999_999)] {
        let history = |it: &mut Meter| _ = it.send("dial", &[(day(0), 0), (day(31), last)]);
        check(&by_dial(face, &json!({})), history, [true, false].map(|it| json!([31_000_000, it])));
    }
    let confirmed =
        |it: &mut Meter| _ = it.send("dial", &[(day(0), 0), (day(31), 400_000)]).send("dial", &[(day(32), 400_001)]);
    check(&by_dial(json!({}), &json!({})), confirmed, [(); 2].map(|()| json!([31_400_000, true])));
}

#[test]
fn a_removal_confirms_no_doubted_reading() {
    let exchange =
        [(day(0), 1000), (day(5), 1005), (day(9), 99_999_999), (day(9) + 1, -1), (day(9) + 2, 0), (day(31), 20)];
    for per in [None, Some("meter")] {
        for (rule_set, doubted) in
            [(RuleSet::Four, json!([130_999_019, true])), (RuleSet::NEWEST, json!([31_000_025, false]))]
        {
            let mut meter = Meter::new(&by_dial(json!({"no_meter": -1}), &json!({})), per, rule_set);
            assert!(meter.send("dial", &exchange).upgrade().is_empty());
            assert_eq!(meter.january(), doubted);
            assert_eq!(meter.send("dial", &[(day(9), 1009)]).january(), json!([31_000_029, true]));
            let used = meter.rig.json("used");
            assert_eq!(meter.send("dial", &[(day(35), 99_999_999), (day(36), -1)]).rig.json("used"), used);
        }
    }
}

#[test]
fn a_removal_confirms_nothing_that_is_sent_after_the_upgrade_whatever_its_date() {
    let readings = [(day(9) + 1, -1), (day(0), 1000), (day(5), 1005), (day(9), 99_999_999)];
    for (per, early) in [(None, 0), (None, 3), (Some("meter"), 0), (Some("meter"), 3)] {
        let mut meter = Meter::new(&by_dial(json!({"no_meter": -1}), &json!({})), per, RuleSet::Four);
        meter.send("dial", &[(day(39), -1)]).send("dial", &readings[..early]).upgrade();
        assert_eq!(meter.send("dial", &readings[early..]).january(), json!([9_000_005, false]), "{per:?}, {early}");
    }
}

#[test]
fn an_undated_removal_confirms_only_the_reading_that_version_4_has_counted() {
    const CODE: i64 = 99_999_999;
    let used = |meter: &Meter| meter.per.map_or(meter.rig.json("used"), |_| meter.rig.json("used")["7"].clone());
    let cases: [(_, &[_], _); 4] = [
        (1006, &[-1], [6, 5]),
        (CODE, &[-1], [CODE - 1000, 5]),
        (1006, &[-1, 0, 3], [9, 8]),
        (1006, &[CODE, -1], [CODE - 1000; 2]),
    ];
    for (per, (last, undated, expected)) in itertools::iproduct!([None, Some("meter")], cases) {
        let mut meter = Meter::new(&by_dial(json!({"no_meter": -1}), &json!({})), per, RuleSet::Four);
        meter.send("dial", &[(day(0), 1000), (day(5), 1005), (day(9), last)]);
        undated.iter().for_each(|&value| _ = meter.rig.write("dial", 7, value, None));
        meter.settle();
        meter.upgrade();
        assert_eq!([used(&meter), used(meter.send("dial", &[(day(9), CODE + 1)]))], expected, "{per:?}, {undated:?}");
    }
}

fn by_plans() -> [Json; 5] {
    let lines = json!([{"name": "use", "of": "used", "plans": [1], "price": 1},
                       {"name": "demand", "of": "used", "highest": 1, "interval": "day", "price": 1_000_000}]);
    let it = invoice(&["used", "plan"], &json!({"plan": "plan", "lines": lines}));
    let plan = json!({"name": "plan", "starts_empty": true});
    [source("dial", "last"), source("volume", "last"), plan, reactor("used", "register", &["dial"], json!({})), it]
}

#[test]
fn use_before_the_first_plan_is_an_error_until_that_plan_comes() {
    let unplanned = json!(["it: unknown, since an amount in it has no plan: send the plan of its time", null]);
    let amount = |units: i64| json!([10_000_000 + units, null]);
    let cases: [(&[_], _); 4] = [
        (&[(day(20), 1)], [amount(100), unplanned]),
        (&[(day(20), 1), (day(10), 1)], [amount(200), amount(200)]),
        (&[(day(5), 1)], [amount(200), amount(200)]),
        (&[(day(5), -1), (day(20), 1)], [amount(100), amount(100)]),
    ];
    for (plans, stated) in cases {
        let history = |it: &mut Meter| {
            it.send("dial", &[(day(10), 1000), (day(30), 1200)]);
            plans.iter().for_each(|&plan| _ = it.send("plan", &[plan]));
        };
        check(&by_plans(), history, stated);
    }
}

#[test]
fn the_quarter_hour_in_which_the_first_plan_begins_waits_for_no_other() {
    let history = |it: &mut Meter| {
        let at_ms = day(10) + 7 * MINUTE;
        it.send("dial", &[(at_ms, 1000), (day(10) + 60 * MINUTE, 1053)]).send("plan", &[(at_ms, 1)]);
    };
    check(&by_plans(), history, [(); 2].map(|()| json!([53_000_045, null])));
    for mut meter in Meter::both(&by_plans()) {
        history(&mut meter);
        let stated = meter.send("dial", &[(day(10) - MINUTE, 992)]).january();
        assert!(stated[0].as_str().is_some_and(|error| error.contains("has no plan")), "{stated}");
    }
}

#[test]
fn the_upgrade_asks_for_no_plan_of_use_that_has_partly_expired() {
    let mut meter = Meter::new(&by_plans(), Some("meter"), RuleSet::Four);
    let readings = Vec::from_iter((0..=75).map(|nth| (day(nth), 1000 + 10 * nth)));
    meter.send("plan", &[(day(31), 1)]).send("dial", &readings[..40]).now_ms = day(75);
    assert_eq!(meter.send("dial", &readings[40..]).january(), json!([10_000_000, null]));
    assert!(meter.upgrade().is_empty());
    assert_eq!(meter.send("plan", &[(day(20), -1)]).january(), json!([10_000_000, null]));
    assert_eq!(meter.send("plan", &[(day(25), 1)]).january(), json!([10_000_060, null]));
}

#[test]
fn the_upgrade_asks_a_silent_meter_for_no_plan_that_is_too_old_to_send() {
    let mut meter = Meter::new(&by_plans(), Some("meter"), RuleSet::Four);
    meter.send("plan", &[(day(31), 1)]).send("dial", &[(day(0), 1000), (day(31), 1310)]).now_ms = day(75);
    meter.settle();
    meter.upgrade();
    assert_eq!(meter.send("plan", &[(day(0), -1)]).january(), json!([10_000_000, null]));
}

#[test]
fn the_upgrade_leaves_a_statement_whose_readings_have_expired() {
    let history = |it: &mut Meter| {
        it.send("plan", &[(day(10), 1)]).send("dial", &[(day(10), 1000), (day(31), 1210)]).now_ms = day(200);
        it.send("dial", &[(day(200), 1300)]);
    };
    check(&by_plans(), history, [(); 2].map(|()| json!([10_000_210, null])));
}

#[test]
fn a_meter_that_returns_after_its_readings_have_expired_keeps_its_highest_day() {
    for mut meter in Meter::both(&by_plans()) {
        let readings = [(day(0), 1000), (day(20), 1020), (day(20) + DAY / 2, 1025)];
        meter.send("plan", &[(day(0), 1)]).send("dial", &readings).now_ms = day(121);
        meter.send("dial", &[(day(120), ())]).send("dial", &[(day(120) + DAY / 2, 1425)]);
        assert_eq!(meter.january(), json!([7_000_067, null]));
    }
}

#[test]
fn a_first_reading_on_a_former_meter_brings_its_statement() {
    let rewire = ["used", "it"].map(|name| json!({"name": name, "replace": {"dial": "smart"}}));
    let edit = json!({"rewire": rewire, "retune": [{"name": "it", "params": {"meter": "smart"}}]});
    for (rule_set, stated) in [(RuleSet::Four, json!([null, null])), (RuleSet::NEWEST, json!([21_000_000, false]))] {
        let mut meter = Meter::new(&by_dial(json!({}), &json!({})), Some("meter"), rule_set);
        meter.rig.write("dial", 8, 500, Some(day(0))).wave(day(40));
        meter.edit(edit.clone(), Some(day(31))).rig.write("dial", 9, 500, Some(day(35)));
        assert_eq!(meter.send("dial", &[(day(10), 500)]).january(), stated);
        meter.upgrade();
        assert_eq!(meter.january(), json!([21_000_000, false]));
        assert!(meter.rig.json("it").get("9").is_none(), "it began after the change");
    }
}

#[test]
fn a_replaced_meter_keeps_its_days_and_its_successor_goes_on_from_there() {
    let mut signals = by_dial(json!({}), &json!({"no_meter": -1}));
    signals[2]["inputs"] = json!(["smart"]);
    for mut meter in Meter::both(&signals) {
        meter.send("dial", &[(day(1), 1000), (day(31), 1005)]);
        meter.edit(json!({"sources": [{"name": "dial", "type": "float"}]}), None).now_ms = day(60);
        meter.send("dial", &[(day(45), 0.5), (day(50), -1.0)]);
        let stated = meter.rows("it").into_iter().map(|row| json!([row["amount"], row["revision"], row["complete"]]));
        assert_eq!(Json::from_iter(stated), json!([[30_000_000, 0, true], [19_000_000, 0, true]]));
    }
}

#[test]
fn a_meter_of_floats_leaves_the_amounts_whole_unless_the_invoice_was_in_floats() {
    let lines = json!([{"name": "use", "of": "used", "price": 1, "divisor": 2}]);
    let edit = json!({"reactors": [invoice(&["used", "dial"], &json!({"meter": "dial", "lines": lines}))]});
    let cases = [(RuleSet::Four, json!(2.5)), (RuleSet::NEWEST, json!(2))];
    for (per, (rule_set, amount)) in itertools::iproduct!([None, Some("meter")], cases) {
        let mut meter = Meter::new(&[json!({"name": "dial", "type": "float"}), source("used", "sum")], per, rule_set);
        meter.edit(edit.clone(), None).send("used", &[(day(1), 5)]).send("dial", &[(day(31), 0.5)]).upgrade();
        assert_eq!(meter.edit(json!({"sources": [source("other", "last")]}), None).january(), json!([amount, true]));
    }
}

#[test]
fn a_replaced_total_is_not_taken_for_one_that_had_nothing() {
    for mut meter in Meter::both(&by_plans()) {
        meter.send("plan", &[(day(0), 0)]).send("dial", &[(day(0), 1000), (day(31), 1310)]);
        meter.edit(json!({"reactors": [reactor("used", "total", &["volume"], Json::Null)], "remove": ["dial"]}), None);
        assert_eq!(meter.january(), json!([10_000_000, null]));
        let amount = meter.send("plan", &[(day(11), 1)]).january()[0].take();
        assert!(if meter.per.is_some() {
            amount.as_str().unwrap().contains("forgotten")
        } else {
            amount == 10_000_200
        });
    }
}

#[test]
fn a_total_that_version_4_has_replaced_is_not_taken_for_one_that_had_nothing() {
    for per in [None, Some("meter")] {
        let mut meter = Meter::new(&by_plans(), per, RuleSet::Four);
        meter.send("plan", &[(day(0), 0)]).send("dial", &[(day(0), 1000), (day(31), 1310)]);
        meter.edit(json!({"reactors": [reactor("used", "total", &["volume"], Json::Null)]}), None).upgrade();
        assert_eq!(meter.january(), json!([10_000_000, null]));
        let amount = meter.send("plan", &[(day(11), 1)]).january()[0].take();
        let is_unknown = amount.as_str().is_some_and(|error| error.contains("forgotten"));
        assert!(if per.is_some() { is_unknown } else { amount == 10_000_200 }, "{amount}");
    }
}

#[test]
fn a_flat_bracket_around_0_needs_a_source_that_tells_since_when_it_is_charged() {
    let lines = json!([{"name": "fee", "of": "used", "flat": true, "above": -1, "up_to": 100, "price": 5}]);
    let signals = [source("used", "sum"), invoice(&["used"], &json!({"lines": lines}))];
    let refusal = graph(&Kinds::standard(), &signals).expect_err("it is refused");
    assert!(refusal.to_string().contains("give one of those"), "{refusal}");
    let mut meter = Meter::new(&signals[..1], None, RuleSet::Four);
    meter.edit(json!({"reactors": [signals[1]]}), None).upgrade();
    meter.edit(json!({"sources": [source("other", "last")]}), None);
}

#[test]
fn a_series_adds_up_by_its_own_rules_whatever_its_thread_has_run() {
    let scaled =
        |nth| reactor(&format!("x{}", nth + 1), "linear", &[&format!("x{nth}")], json!({"weights": [1_i64 << 48]}));
    let mut signals = Vec::from_iter((0..4).map(scaled).chain(["x0", "fee"].map(|it| source(it, "sum"))));
    signals.push(reactor("it", "sum", &["x4", "fee"], Json::Null));
    let [mut replay, mut meter] = [RuleSet::Four, RuleSet::NEWEST].map(|it| Meter::new(&signals, Some("meter"), it));
    meter.send("fee", &[(day(1), 5)]).send("x0", &[(day(1), 1)]);
    replay.settle();
    let rows = meter.rows("it");
    assert!(rows[0][1]["error"].is_string(), "{rows:?}");
}

#[test]
fn a_period_without_a_price_takes_the_start_of_its_new_calendar() {
    let signals = [
        source("volume", "last"),
        json!({"name": "price", "starts_empty": true}),
        reactor("bill", "bill", &["price", "volume"], Json::Null),
        reactor("it", "close", &["bill"], json!({"zone": "UTC", "period": "day"})),
    ];
    for (rule_set, start_ms) in [(RuleSet::Four, day(30)), (RuleSet::NEWEST, day(0))] {
        let mut meter = Meter::new(&signals, Some("meter"), rule_set);
        meter
            .send("volume", &[(day(30), 100)])
            .edit(json!({"retune": [{"name": "it", "params": {"period": "month"}}]}), Some(day(0)));
        let errors = meter.rows("it").into_iter().filter(|row| row["amount"].is_object());
        assert_eq!(
            Vec::from_iter(errors.map(|row| json!([row["start_ms"], row["end_ms"]]))),
            [json!([start_ms, day(31)])]
        );
    }
}

#[test]
fn each_revoked_statement_is_issued_with_its_period_and_revision() {
    let lines = json!([{"name": "cost", "of": "bill", "price": 1}]);
    let close = reactor("it", "close", &["bill"], json!({"zone": "UTC", "period": "day"}));
    for it in [close, invoice(&["bill"], &json!({"period": "day", "lines": lines}))] {
        let bill = reactor("bill", "bill", &["price", "volume"], Json::Null);
        let signals = [source("volume", "last"), source("price", "last"), bill, it];
        for (rule_set, periods) in [
            (RuleSet::Four, vec![None]),
            (RuleSet::NEWEST, Vec::from([1, 2].map(|it| Some([day(it), day(it + 1), 1])))),
        ] {
            let mut meter = Meter::new(&signals, Some("meter"), rule_set);
            meter.send("price", &[(day(0), 3)]).send("volume", &[1, 2].map(|nth| (day(nth), 100)));
            meter.rig.write("price", 7, (), Some(day(0)));
            let issued = meter.settle().into_iter().map(|it| Error::period_of("it", it["error"].as_str().unwrap()));
            assert_eq!(Vec::from_iter(issued), periods);
        }
    }
}

#[test]
fn a_quotient_is_not_rounded_by_a_guess_at_expired_amounts() {
    let mut signals = Vec::from(["house", "garage"].map(|name| source(name, "last")));
    signals.extend([
        reactor("used", "register", &["house", "garage"], json!({})),
        reactor("kwh", "linear", &["used"], json!({"weights": [1], "divisor": 1000})),
        reactor("it", "close", &["kwh"], json!({"zone": "UTC", "period": "day"})),
    ]);
    for (rule_set, is_right) in [(RuleSet::Four, false), (RuleSet::NEWEST, true)] {
        let mut meter = Meter::new(&signals, Some("meter"), rule_set);
        meter.send("house", &[(day(0), 50_000)]).send("garage", &[(day(3), 100), (day(4), 1000)]).now_ms = day(80);
        meter.send("garage", &[(day(80), 1000)]).send("house", &[(day(80), 50_000 + 80 * 1300)]);
        (0..3).for_each(|_| _ = meter.settle());
        assert_eq!(
            meter.rows("it")[..3].iter().all(|row| row["amount"] == 1 || row["amount"].is_object()),
            is_right,
            "{:?}",
            meter.rows("it")
        );
    }
}

#[test]
fn no_power_of_two_wraps_an_amount_to_one_that_fits() {
    for (factors, value) in [(4, 1), (3, 1_i64 << 48), (12, 1)] {
        let name = |nth| format!("x{nth}");
        let scaled = |nth| reactor(&name(nth + 1), "linear", &[&name(nth)], json!({"weights": [1_i64 << 48]}));
        let mut signals = Vec::from_iter((0..factors).map(scaled).chain(["x0", "fee"].map(|it| source(it, "sum"))));
        signals.push(reactor("all", "sum", &[&name(factors), "fee"], Json::Null));
        signals.push(reactor("it", "close", &["all"], json!({"zone": "UTC", "period": "month"})));
        for (rule_set, stated) in
            [(RuleSet::Four, json!(5)), (RuleSet::NEWEST, json!("it: overflow: the result does not fit 64 bits"))]
        {
            let mut meter = Meter::new(&signals, None, rule_set);
            assert_eq!(
                meter.send("fee", &[(day(1), 5)]).send("x0", &[(day(1), value), (day(2), value)]).january()[0],
                stated
            );
            assert_eq!(meter.send("x0", &[(day(3), -2 * value)]).january()[0], 5);
        }
    }
}

const OVERFLOW: &str = "it: overflow: the result does not fit 64 bits";

fn of_events(line: &Json) -> [Json; 3] {
    let line = with(json!({"name": "use", "of": "used", "price": 1}), line);
    [
        source("events", "sum"),
        reactor("used", "total", &["events"], json!({})),
        invoice(&["used"], &json!({"lines": [line]})),
    ]
}

#[test]
fn only_a_lines_part_of_its_measure_has_to_fit() {
    let cases = [
        (json!({"above": 100, "up_to": 400}), [json!(300), json!(0)]),
        (json!({"above": -100}), [json!(OVERFLOW), json!(-100)]),
        (json!({"above": 12}), [json!(i64::MAX - 2), json!(0)]),
        (json!({"up_to": 400}), [json!(400), json!(OVERFLOW)]),
        (json!({"flat": true, "above": 100}), [json!(1), json!(0)]),
        (json!({"flat": true, "up_to": i64::MAX}), [json!(0), json!(0)]),
    ];
    for (band, amounts) in cases {
        for (sign, amount) in [1, -1].into_iter().zip(amounts) {
            // The total itself fits in the end.
            let events = [(day(1), i64::MAX), (day(2), 10), (day(33), -i64::MAX)].map(|it| (it.0, sign * it.1));
            let history = |it: &mut Meter| _ = it.send("events", &events);
            if amount == OVERFLOW {
                assert_eq!(Meter::both(&of_events(&band))[0].send("events", &events).january()[0], amount);
            } else {
                check(&of_events(&band), history, [json!([OVERFLOW, null]), json!([amount, null])]);
            }
        }
    }
}

#[test]
fn the_mean_of_the_highest_intervals_may_fit_though_they_do_not() {
    let quarter = 1 << 61;
    for mut meter in Meter::both(&of_events(&json!({"highest": 8, "one_a_day": true}))) {
        let intervals = [(day(1), 5), (day(1) + 60 * MINUTE, 6), (day(2), 8), (day(3), 2), (day(33), -21)];
        for (at_ms, count) in intervals {
            meter.send("events", &vec![(at_ms, quarter * i64::signum(count)); count.unsigned_abs() as usize]);
        }
        assert_eq!(meter.january()[0], 2 * quarter);
        assert_eq!(meter.send("events", &[(day(2), -quarter); 8]).january()[0], quarter);
    }
}
