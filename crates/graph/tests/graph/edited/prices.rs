//! An amount costs the price of its date, in a bill that was rewired or added since.

use super::{HOUR, NOW, Site, plain};
use crate::meters::under;
use crate::rig::{reactor, source};
use serde_json::{Value as Json, json};
use wavefront_graph::RuleSet;

fn bill(price: &str) -> Json {
    plain("bill", "bill", &[price, "meter"])
}

fn estimating(fallback_price: i64) -> Json {
    reactor("bill", "bill", &["spot", "meter"], json!({"fallback_price": fallback_price}))
}

#[test]
fn a_former_price_is_corrected_for_its_own_time() {
    let mut site = Site::new(&["spot", "meter"], &[json!({"name": "fixed", "initial": 30}), bill("spot")]);
    site.reading("spot", 9000, NOW - 3 * HOUR).reading("meter", 5, NOW - 3 * HOUR).reading("meter", 1, NOW - 2 * HOUR);
    site.put(&[bill("fixed")]).reading("spot", 90, NOW - 3 * HOUR).reading("spot", 40, NOW - 2 * HOUR);
    assert_eq!(site.numbers(["bill"]), [490.0]);
}

#[test]
fn a_namesake_of_a_removed_source_prices_nothing_of_its_time() {
    let mut site = Site::new(&["spot", "meter"], &[json!({"name": "fixed", "initial": 30}), bill("spot")]);
    site.reading("spot", 10, NOW - HOUR).reading("meter", 5, NOW - HOUR);
    site.edit(json!({"remove": ["spot"], "reactors": [bill("fixed")]}), None);
    site.edit(json!({"sources": [{"name": "spot"}], "reactors": [bill("spot")]}), None).put(&[bill("fixed")]);
    assert_eq!(site.reading("spot", 900, NOW - HOUR).numbers(["bill"]), [50.0]);
}

#[test]
fn a_float_bill_takes_no_notice_of_a_correction_from_anothers_time() {
    let sources = ["price", "other", "meter"].map(|name| json!({"name": name, "type": "float"}));
    let bills = [plain("a", "bill", &["price", "other", "meter"]), plain("b", "bill", &["price", "other"])];
    let (mut site, at_ms) = (Site::new(&[], &[&sources[..], &bills].concat()), NOW - 10 * HOUR);
    site.reading("price", 3.0, at_ms).reading("meter", 10.0, at_ms).hand_over("meter", None);
    (1..3000).for_each(|second| _ = site.0.reading("price", 0, (4 + second % 7) as f64, Some(at_ms + 1000 * second)));
    assert_eq!(site.wave().reading("meter", 20.0, at_ms).numbers(["a", "b"]), [60.0, 0.0]);
}

#[test]
fn an_estimate_is_taken_back_at_what_it_cost() {
    let (mut site, at) =
        (Site::new(&["meter"], &[json!({"name": "spot", "remember": 2})]), |hour: u64| NOW - (50 - hour) * HOUR);
    [0, 1, 10, 11].into_iter().for_each(|hour| _ = site.reading("spot", 20, at(hour)));
    site.put(&[estimating(30)]).reading("meter", 100, at(5)).reading("spot", 90, at(5));
    assert_eq!(site.numbers(["bill"]), [9000.0]);
    assert_eq!(site.reading("meter", 0, at(5)).numbers(["bill"]), [0.0]);
}

#[test]
fn a_bill_with_a_fallback_price_forgets_no_amount_before_its_source() {
    let meter = json!({"name": "meter", "remember": 10_000});
    let (mut site, start_ms) = (Site::new(&["spot"], &[meter, estimating(20)]), NOW - 100 * HOUR);
    site.reading("spot", 20, start_ms).reading("spot", 1, start_ms + 1000).reading("meter", 100, start_ms);
    (1..=3000).for_each(|minute| _ = site.0.reading("meter", 0, 1, Some(start_ms + minute * 60_000)));
    assert_eq!(site.wave().reading("spot", 90, start_ms).numbers(["bill"]), [12_000.0]);
    assert_eq!(site.reading("meter", 0, start_ms).numbers(["bill"]), [3000.0]);
}

#[test]
fn an_added_bill_follows_a_price_from_before_an_undated_one() {
    let (mut site, at_ms) =
        (Site::new(&["spot", "meter"], &[plain("old", "bill", &["spot", "meter"])]), NOW - 5 * HOUR);
    site.write("spot", 5);
    (0..10).for_each(|hour| _ = site.reading("spot", 10 + hour, NOW - (10 - hour) * HOUR));
    site.reading("spot", 20, site.now()).put(&[estimating(100)]);
    assert_eq!(site.reading("meter", 1, at_ms).numbers(["old", "bill"]), [15.0; 2]);
    assert_eq!(site.reading("spot", 50, at_ms).numbers(["old", "bill"]), [50.0; 2]);
}

#[test]
fn an_added_bill_knows_an_undated_price_that_has_been_replaced() {
    let mut site = Site::new(&["spot", "meter"], &[plain("old", "bill", &["spot", "meter"])]);
    let at_ms = site.reading("spot", 10, NOW - HOUR).write("spot", 20).now() + 200;
    site.write("spot", 30).put(&[bill("spot")]);
    assert_eq!(site.reading("meter", 1, at_ms).numbers(["old", "bill"]), [20.0; 2]);
}

#[test]
fn an_added_bill_takes_no_initial_for_a_price_that_is_no_longer_the_newest() {
    let spot = json!({"name": "spot", "remember": 100});
    let mut site = Site::new(&["meter"], &[spot, plain("old", "bill", &["spot", "meter"])]);
    let from_ms = site.reading("spot", 15, NOW - HOUR - 1000).write("spot", 20).now() + 100;
    (0..300).for_each(|step| _ = site.0.reading("spot", 0, 30 + step % 7, Some(from_ms + step)));
    site.wave().write("spot", 40).put(&[bill("spot")]);
    assert_eq!(site.reading("meter", 1, NOW - HOUR).numbers(["old", "bill"]), [15.0; 2]);
}

#[test]
fn an_added_bill_takes_no_initial_of_a_replaced_signal_for_its_past() {
    let double = |name, of| reactor(name, "linear", &[of], json!({"weights": [2]}));
    let prices = [double("new_merge", "spot"), double("now_a_source", "fixed"), double("now_with_state", "fixed")];
    let cases = [("new_merge", false), ("now_a_source", true), ("now_a_reactor", false), ("now_with_state", true)];
    for (price, is_known) in cases {
        let mut site = Site::new(&["spot", "fixed", "now_a_reactor", "meter"], &prices);
        site.reading("spot", 10, NOW - HOUR).reading("fixed", 10, NOW - HOUR).reading("now_a_reactor", 20, NOW - HOUR);
        let sources = [source("spot", "sum_by_key"), json!({"name": "now_a_source", "initial": 7})];
        let peak = reactor("now_with_state", "peak", &["fixed"], json!({"empty": 5}));
        site.edit(json!({"sources": sources, "reactors": [plain("now_a_reactor", "max", &["fixed"]), peak]}), None);
        let shown = site.put(&[bill(price)]).reading("meter", 1, NOW).0.get("bill");
        assert!(if is_known { shown == 20 } else { shown.to_string().contains("unknown") }, "{price}: {shown}");
    }
}

#[test]
fn no_other_error_of_a_sum_hides_an_unknown_bill_from_its_close() {
    let signals = [
        json!({"name": "unset", "starts_empty": true}),
        plain("unpriced", "bill", &["unset", "idle"]),
        bill("spot"),
        plain("bills", "sum", &["unpriced", "bill"]),
        reactor("close", "close", &["bills"], json!({"zone": "UTC", "period": "hour"})),
    ];
    let mut site = Site::new(&["spot", "fixed", "idle", "meter"], &signals);
    site.reading("spot", 10, NOW - 2 * HOUR).edit(json!({"remove": ["spot"], "reactors": [bill("fixed")]}), None);
    let error = site.reading("meter", 1000, NOW - HOUR).0.error("close");
    assert!(error.starts_with("bill: unknown"), "{error}");
}

#[test]
fn a_replaced_price_with_state_still_prices_its_own_time() {
    for kind in ["count", "max"] {
        let mut site = Site::new(&["spot", "meter"], &[plain("price", "total", &["spot"]), bill("price")]);
        (1..=300).for_each(|_| _ = site.write("spot", 2));
        site.put(&[plain("price", kind, &["spot"])]).write("spot", 7).wave();
        let (now, price) = (site.now(), if kind == "count" { 1.0 } else { 7.0 });
        site.reading("meter", 1000, NOW + 5500).reading("meter", 1, now);
        assert_eq!(site.numbers(["price", "bill"]), [price, 10_000.0 + price], "{kind}");
    }
}

#[test]
fn a_price_that_goes_by_the_waves_changes_at_no_other_date_than_the_edits() {
    let flat = reactor("flat", "tariff", &[], json!({"zone": "UTC", "price": 30}));
    let peak = reactor("peak", "peak", &["spot"], json!({"empty": 5}));
    let signals = [flat, peak, plain("price", "sum", &["flat", "peak"]), bill("price")];
    let edits = [
        (json!({"reactors": [plain("price", "max", &["flat", "spot"])]}), 30.0),
        (json!({"reactors": [plain("peak", "max", &["spot"])]}), 30.0),
        (json!({"rewire": [{"name": "price", "remove": ["flat"]}]}), 5.0),
        (json!({"retune": [{"name": "flat", "params": {"price": 40}}]}), 45.0),
        (json!({"retune": [{"name": "peak", "params": {"empty": 7}}]}), 37.0),
    ];
    for (nth, (edit, price)) in edits.into_iter().enumerate() {
        let mut site = Site::new(&["spot", "meter"], &signals);
        site.reading("meter", 100, NOW - 1);
        // The first makes a formula of it, which can price the past.
        for from_ms in [NOW + HOUR, NOW - HOUR].into_iter().take(if nth < 2 { 1 } else { 2 }) {
            let refusal = site.try_edit(edit.clone(), Some(from_ms)).err().unwrap_or_default();
            assert!(refusal.contains(r#"its price "price" goes by the waves"#), "{edit} from {from_ms}: {refusal}");
        }
        assert_eq!(site.edit(edit, None).write("meter", 1).numbers(["bill"]), [3500.0 + price]);
    }
}

#[test]
fn a_price_that_goes_by_the_waves_gives_way_to_another_at_a_date_ahead() {
    let peak = |name, empty| reactor(name, "peak", &["spot"], json!({"empty": empty}));
    let mut site = Site::new(&["spot", "meter"], &[peak("old", 5), bill("old")]);
    let from_ms = site.wave().now() + 10_000;
    site.edit(json!({"reactors": [peak("new", 7), bill("new")]}), Some(from_ms)).write("meter", 100);
    while site.wave().now() < from_ms {}
    assert_eq!(site.write("meter", 1).numbers(["bill"]), [507.0]);
}

#[test]
fn amounts_that_wait_for_a_quarantined_price_cost_that_of_its_replacement() {
    let peak = reactor("price", "peak", &["spot"], json!({"empty": 5}));
    for replacement in [plain("price", "max", &["spot"]), peak] {
        let mut site = Site::new(&["spot", "meter"], &[plain("price", "total", &["spot"]), bill("price")]);
        let price = site.0.id("price");
        site.write("spot", 4).write("meter", 1000).0.engine.quarantine(price, "it hangs");
        let at_ms = site.write("spot", 5).wave().now();
        site.reading("meter", 100, at_ms).write("meter", 10).put(&[replacement]);
        assert_eq!(site.numbers(["bill"]), [4550.0]);
    }
}

#[test]
fn a_back_dated_param_leaves_the_dates_of_the_others() {
    let retune = |name, params| json!({"retune": [{"name": name, "params": params}]});
    let signals = [
        reactor("used", "register", &["meter"], json!({"rollover": 1000})),
        reactor("scaled", "linear", &["used"], json!({"weights": [1], "offset": 1})),
    ];
    let mut site = Site::new(&["meter"], &signals);
    site.reading("meter", 990, NOW - 3 * HOUR).reading("meter", 5, NOW - 2 * HOUR);
    site.edit(retune("used", json!({"rollover": 100_000})), None).edit(retune("scaled", json!({"offset": 0})), None);
    site.edit(retune("used", json!({"net": true})), Some(0)).edit(retune("scaled", json!({"divisor": 2})), Some(0));
    assert_eq!(site.numbers(["used"]), [15.0]);
    let dated = site.0.engine.graph().dated().params(site.0.id("scaled"));
    let params = Vec::from_iter(dated.iter().map(|(_, json)| serde_json::from_str::<Json>(json).unwrap()));
    assert_eq!(params, [json!({"offset": 1, "divisor": 2}), json!({"offset": 0, "divisor": 2})]);
}

fn to_floats() -> Json {
    json!({"retune": [{"name": "flat", "params": {"price": 30.5}}]})
}

/// It has had 100 on the day before. Its `close` is replaced with the tariff.
fn come_to_floats(from_ms: Option<u64>) -> Site {
    let flat = reactor("flat", "tariff", &[], json!({"zone": "UTC", "price": 30}));
    let days = reactor("days", "close", &["bill"], json!({"zone": "UTC", "period": "day"}));
    let mut site = Site::new(&["meter"], &[flat, bill("flat"), days]);
    site.reading("meter", 100, NOW - 24 * HOUR).edit(to_floats(), from_ms);
    site
}

#[test]
fn a_close_that_comes_to_floats_with_its_bill_gets_the_periods_since_its_own_date() {
    assert_eq!(come_to_floats(Some(0)).0.get("days")["amount"], 3050.0);
    assert_eq!(come_to_floats(None).connect("bill", "days", Some(0)).0.get("days")["amount"], 3000.0);
}

fn retuned(price: f64) -> Json {
    json!({"retune": [{"name": "flat", "params": {"price": price}}]})
}

#[test]
fn a_tariff_that_has_come_to_floats_is_dated_back() {
    assert_eq!(come_to_floats(None).edit(to_floats(), Some(0)).numbers(["bill"]), [3050.0]);
    let mut site = come_to_floats(None);
    site.reading("meter", 1, NOW - 48 * HOUR).edit(retuned(40.5), Some(NOW - 30 * HOUR));
    assert_eq!(site.numbers(["bill"]), [4080.0]);
    assert_eq!(site.edit(retuned(20.5), Some(0)).numbers(["bill"]), [2070.5]);
}

/// `bill` reads the price `flat` through `taxed`, and has had 100. So has `direct`, which reads it itself.
fn taxed_under(rule_set: RuleSet) -> Site {
    let signals = [
        json!({"name": "meter"}),
        json!({"name": "fixed", "initial": 1}),
        reactor("flat", "tariff", &[], json!({"zone": "UTC", "price": 30})),
        reactor("taxed", "linear", &["flat"], json!({"weights": [2]})),
        bill("taxed"),
        plain("direct", "bill", &["flat", "meter"]),
    ];
    let mut site = Site(under(rule_set, &signals));
    site.0.wave(NOW);
    site.reading("meter", 100, NOW - 24 * HOUR);
    site
}

#[test]
fn so_it_is_behind_a_formula_and_if_version_5_took_it_to_floats() {
    for rule_set in [RuleSet::Five, RuleSet::NEWEST] {
        let mut site = taxed_under(rule_set);
        site.edit(to_floats(), None).raise().edit(retuned(40.5), Some(0));
        assert_eq!(site.numbers(["bill", "direct"]), [8100.0, 4050.0], "{rule_set:?}");
    }
}

#[test]
fn a_retune_reaches_the_time_until_a_tariff_comes_to_floats() {
    let mut site = taxed_under(RuleSet::NEWEST);
    let now = site.edit(to_floats(), Some(NOW + HOUR)).edit(retuned(40.5), None).now();
    assert_eq!(site.reading("meter", 1, now).numbers(["bill", "direct"]), [6081.0, 3040.5]);
}

#[test]
fn a_float_price_is_not_dated_back_past_a_former_reader_of_ints() {
    let mut site = taxed_under(RuleSet::NEWEST);
    let left_ms = site.put(&[plain("direct", "bill", &["fixed", "meter"])]).now();
    site.edit(to_floats(), None);
    let refusal = site.try_edit(retuned(40.5), Some(0)).err().expect("it is refused");
    assert!(refusal.contains("\"direct\"") && refusal.contains("reads a former \"flat\""), "{refusal}");
    site.edit(retuned(40.5), Some(left_ms));
    let both = json!({"retune": retuned(40.5)["retune"], "reactors": [plain("direct", "bill", &["flat", "meter"])]});
    assert_eq!(site.edit(both, Some(0)).numbers(["bill", "direct"]), [8100.0, 4050.0]);
}
