//! Dated edits and reverts that the drawn [timelines](super::timelines) leave out.

use super::{HOUR, NOW, Site, plain, this_month};
use crate::rig::reactor;
use serde_json::{Value as Json, json};
use wavefront_graph::{Edit, Graph, Kinds, PastChange, RuleSet};

fn ago(hours: u64) -> Option<u64> {
    Some(NOW - hours * HOUR)
}

/// Its bill has a digit pair for each of the prices of 9, 6 and 3 hours ago.
fn billed(price: Json) -> Site {
    let sources = [("spot", 10), ("fee", 1), ("fee_b", 2), ("fee_c", 3), ("levy", 50)];
    let mut signals = Vec::from_iter(sources.map(|(name, first)| json!({"name": name, "initial": first})));
    signals.extend([price, plain("bill", "bill", &["price", "kwh"])]);
    let mut site = Site::new(&["kwh"], &signals);
    for (hours, kwh) in [(9, 10_000), (6, 100), (3, 1)] {
        site.update("kwh", 0, kwh, ago(hours));
    }
    site
}

fn linear(inputs: &[&str], weights: &[u64]) -> Json {
    reactor("price", "linear", inputs, json!({"weights": weights}))
}

fn formula(inputs: &[&str], value: &str) -> Json {
    reactor("price", "formula", inputs, json!({"names": inputs, "value": value}))
}

fn replacing(old: &str, new: &str) -> Json {
    json!({"rewire": [{"name": "price", "replace": {old: new}}]})
}

fn retune(params: Json) -> Json {
    json!({"retune": [{"name": "price", "params": params}]})
}

#[test]
fn a_replacement_reaches_the_input_that_held_its_place() {
    for price in [linear(&["spot", "fee"], &[1, 1]), formula(&["spot", "fee"], "spot + fee")] {
        let mut site = billed(price);
        site.edit(replacing("fee", "fee_b"), ago(4)).edit(replacing("fee_b", "fee_c"), ago(7));
        assert_eq!(site.numbers(["bill"]), [111_313.0]);
        assert_eq!(site.edit(replacing("fee_b", "fee_c"), ago(10)).numbers(["bill"]), [131_313.0], "a moved date");
    }
}

#[test]
fn a_replacement_reaches_a_price_of_another_kind_and_a_param_is_refused_there() {
    let mut site = billed(plain("price", "sum", &["fee", "spot"]));
    site.edit(json!({"reactors": [linear(&["spot", "fee"], &[2, 1])]}), ago(4));
    assert_eq!(site.edit(replacing("fee", "fee_b"), ago(7)).numbers(["bill"]), [111_222.0]);
    let refusal = site.try_edit(retune(json!({"offset": 5})), ago(7)).err().unwrap();
    assert!(refusal.contains("date it 2027-01-06T08:00:00Z or later"), "{refusal}");
    assert_eq!(site.edit(retune(json!({"offset": 5})), ago(4)).numbers(["bill"]), [111_227.0]);
}

#[test]
fn repeated_weights_move_their_date() {
    let mut site = billed(linear(&["spot", "fee"], &[1, 1]));
    site.edit(retune(json!({"weights": [1, 4]})), ago(4)).edit(retune(json!({"weights": [1, 4]})), ago(7));
    assert_eq!(site.numbers(["bill"]), [111_414.0]);

    let mut site =
        Site::new(&["kwh"], &[plain("used", "total", &["kwh"]), linear(&["used"], &[1]), this_month("bill", "price")]);
    site.update("kwh", 0, 5, ago(6)).edit(retune(json!({"weights": [3]})), ago(4));
    assert_eq!(site.edit(retune(json!({"weights": [3]})), ago(7)).numbers(["bill"]), [15.0]);
}

#[test]
fn a_formula_that_is_no_price_takes_any_date() {
    let mut site = Site::new(&["spot", "levy"], &[formula(&["spot"], "spot")]);
    site.edit(json!({"reactors": [formula(&["spot", "levy"], "spot + levy")]}), ago(4));
    site.edit(retune(json!({"value": "spot + 2 * levy"})), ago(7));
}

#[test]
fn a_change_of_a_scheduled_formula_is_refused_without_its_date() {
    let (mut site, tomorrow) = (billed(formula(&["spot"], "spot")), Some(NOW + 24 * HOUR));
    site.edit(json!({"reactors": [formula(&["spot", "levy"], "spot + levy")]}), tomorrow);
    let refusal = site.try_edit(retune(json!({"value": "spot + 2 * levy"})), None).err().unwrap();
    assert!(refusal.contains("date it 2027-01-07T12:00:00Z or later"), "{refusal}");
    site.edit(retune(json!({"value": "spot + 2 * levy"})), tomorrow);
}

#[test]
fn a_replaced_plan_leaves_a_later_plan_its_date() {
    let tariff = |name: &str| reactor(name, "tariff", &[], json!({"zone": "UTC", "price": 1}));
    let lookup = json!({"name": "price", "kind": "lookup", "per": "meter", "inputs": ["plan", "a"]});
    let spec = json!({
        "keys": {"meter": {"expected": 10, "retain_days": 9}},
        "sources": [{"name": "plan", "per": "meter"}],
        "reactors": [tariff("a"), tariff("b"), tariff("c"), lookup],
    });
    let mut graph = Graph::new(&serde_json::from_value(spec).unwrap(), &Kinds::standard()).unwrap();
    for (edit, hours) in [(json!({"rewire": [{"name": "price", "add": ["b"]}]}), 4), (replacing("a", "c"), 7)] {
        graph = graph.edited_from(&serde_json::from_value(edit).unwrap(), ago(hours)).unwrap().graph;
    }
    let lists = graph.dated().price_lists(graph.find("price").unwrap());
    let plans = lists.iter().map(|(_, list)| String::from_iter(list[1..].iter().map(|&it| graph.name(it))));
    assert_eq!(Vec::from_iter(plans), ["a", "c", "cb"]);
}

/// A site with the log of its changes, each of which has its number for an id.
struct Logged(Site, Vec<PastChange>);

impl Logged {
    fn make(&mut self, edit: Edit, from_ms: Option<u64>) -> Result<f64, String> {
        let (old, time_ms) = (self.0.0.engine.graph().clone(), self.0.now() + 1000);
        self.0.0.try_edit(&edit, from_ms, time_ms).map_err(|it| it.to_string())?;
        let (undo, aftermath) = old.aftermath_of(&edit, self.0.wave().0.engine.graph());
        self.1
            .insert(0, PastChange { id: self.1.len() as u64, time_ms, from_ms, edits: Some((edit, undo)), aftermath });
        Ok(self.0.numbers(["bill"])[0])
    }

    fn edit(&mut self, edit: Json, from_ms: Option<u64>) -> f64 {
        self.make(serde_json::from_value(edit).unwrap(), from_ms).unwrap()
    }

    fn revert(&mut self, id: u64, from_ms: Option<u64>) -> Result<f64, String> {
        let revert = self.0.0.engine.graph().revert(&self.1, id, from_ms).map_err(|it| it.to_string())?;
        self.make(revert.edit, from_ms)
    }
}

fn tariff(price: impl Into<Json>) -> Json {
    reactor("price", "tariff", &[], json!({"zone": "UTC", "price": price.into()}))
}

#[test]
fn a_revert_gives_back_a_moved_date_and_another_type_and_kind() {
    for slip in [retune(json!({"price": 40})), json!({"reactors": [plain("price", "sum", &["levy"])]})] {
        let mut log = Logged(billed(tariff(30)), vec![]);
        assert_eq!(log.edit(retune(json!({"price": 40})), ago(4)), 303_040.0);
        assert_ne!(log.edit(slip, ago(7)), 303_040.0);
        assert_eq!(log.revert(1, ago(7)), Ok(303_040.0));
    }
}

#[test]
fn a_revert_gives_back_the_prices_of_a_bill_and_the_offsets_of_a_total() {
    let swap = |old: &str, new: &str| json!({"rewire": [{"name": "bill", "replace": {old: new}}]});
    let mut log = Logged(billed(tariff(30)), vec![]);
    assert_eq!(
        [log.edit(swap("price", "spot"), ago(4)), log.edit(swap("spot", "levy"), ago(7))],
        [303_010.0, 305_050.0]
    );
    assert_eq!(log.revert(1, ago(7)), Ok(303_010.0));

    let signals = [plain("used", "total", &["kwh"]), linear(&["used"], &[1]), this_month("bill", "price")];
    let mut log = Logged(Site::new(&["kwh"], &signals), vec![]);
    log.0.update("kwh", 0, 600, ago(6)).update("kwh", 0, 6, ago(3));
    let divided = [(2, 4), (3, 7)].map(|(divisor, hours)| log.edit(retune(json!({"divisor": divisor})), ago(hours)));
    assert_eq!((divided, log.revert(1, ago(7))), ([603.0, 202.0], Ok(603.0)));
}

#[test]
fn a_revert_waits_for_later_changes_that_end_at_the_same_value() {
    let mut log = Logged(billed(tariff(30)), vec![]);
    let bills =
        [(40, 10), (50, 7), (40, 4)].map(|(price, hours)| log.edit(retune(json!({"price": price})), ago(hours)));
    assert_eq!(bills[2], 405_040.0);
    assert!(log.revert(0, ago(10)).unwrap_err().contains("take change 2 back first"));
    let bills = [(2, 4), (1, 7), (0, 10)].map(|(id, hours)| log.revert(id, ago(hours)).unwrap());
    assert_eq!(bills, [405_050.0, 404_040.0, 303_030.0]);
}

#[test]
fn a_change_of_version_six_is_reverted_unless_it_may_have_overwritten_another() {
    let mut site = billed(tariff(30));
    let graph = site.0.engine.graph();
    site.0.switch_to(Graph::decode(&graph.encode(), graph.kinds()).unwrap().under(RuleSet::Six).into());
    let mut log = Logged(site, vec![]);
    for (price, hours) in [(35, 4), (3, 7)] {
        log.edit(retune(json!({"price": price})), ago(hours));
    }
    log.edit(retune(json!({"price": 4})), ago(3));
    assert_eq!(log.revert(2, ago(3)), Ok(300_303.0));
    log.0.raise();
    assert!(log.revert(1, ago(7)).unwrap_err().contains("may have overwritten what change 0 gave"));
}

#[test]
fn a_repeated_retune_dates_only_the_weights_that_it_has_changed() {
    let substitutes = |[spot, fee]: [u64; 2]| json!({"if_missing": {"spot": spot, "fee": fee}});
    let weights = |both: [u64; 2]| json!({"weights": both});
    let priced = || billed(linear(&["spot", "fee"], &[3, 1]));
    let substituted = || {
        let params = json!({"names": ["spot", "fee"], "value": "10 * spot + fee", "if_missing": {"spot": 3, "fee": 1}});
        let mut signals = vec![json!({"name": "a", "starts_empty": true}), json!({"name": "b", "starts_empty": true})];
        signals.extend([reactor("price", "formula", &["a", "b"], params), plain("bill", "bill", &["price", "kwh"])]);
        let mut site = Site::new(&["kwh"], &signals);
        [(9, 10_000), (6, 100), (3, 1)].into_iter().for_each(|(hours, kwh)| _ = site.update("kwh", 0, kwh, ago(hours)));
        site
    };
    let totalled = || {
        let mut signals = vec![linear(&["u1", "u2"], &[3, 1]), this_month("bill", "price")];
        signals.extend([plain("u1", "total", &["m1"]), plain("u2", "total", &["m2"])]);
        let mut site = Site::new(&["m1", "m2"], &signals);
        for (hours, kwh) in [(9, 10_000), (6, 100), (3, 1)] {
            site.update("m1", 0, 10 * kwh, ago(hours)).update("m2", 0, kwh, ago(hours));
        }
        site
    };
    let cases = [(priced(), weights as fn(_) -> _), (substituted(), substitutes), (totalled(), weights)];
    for (mut site, params) in cases {
        site.edit(retune(params([1, 1])), ago(4)).edit(retune(params([1, 2])), ago(7));
        assert_eq!(site.numbers(["bill"]), [313_212.0]);
        site.edit(json!({"sources": [{"name": "other"}]}), None).edit(retune(params([1, 2])), ago(7));
        assert_eq!(site.numbers(["bill"]), [313_212.0], "a repeat");
        site.edit(retune(params([1, 2])), ago(10)).edit(retune(params([1, 2])), ago(7));
        assert_eq!(site.numbers(["bill"]), [323_212.0], "a moved date, and a late repeat");
    }
}

#[test]
fn a_retune_is_known_again_after_a_revert_and_if_it_has_changed_no_weight() {
    let mut log = Logged(billed(linear(&["spot", "fee"], &[3, 1])), vec![]);
    log.edit(retune(json!({"weights": [1, 1]})), ago(4));
    log.edit(retune(json!({"weights": [1, 2]})), ago(7));
    assert_eq!(log.revert(1, ago(7)), Ok(313_111.0));
    assert_eq!(log.edit(retune(json!({"weights": [1, 1]})), ago(7)), 311_111.0);
    let offset = retune(json!({"weights": [1, 1], "offset": 5}));
    assert_eq!([(); 2].map(|()| log.edit(offset.clone(), ago(10))), [361_616.0; 2]);
}

#[test]
fn a_change_is_reverted_once_the_later_one_has_been() {
    let named = |inputs: &[&str]| formula(inputs, &inputs.join(" + "));
    let cases = [
        (
            plain("price", "max", &["levy", "fee_b"]),
            plain("price", "sum", &["fee", "spot", "levy"]),
            json!({"rewire": [{"name": "price", "remove": ["fee"]}]}),
        ),
        (named(&["spot", "levy"]), named(&["fee", "levy", "fee_c"]), replacing("levy", "spot")),
        (named(&["spot", "levy"]), named(&["spot", "fee", "fee_c"]), json!({"reactors": [named(&["fee_b", "spot"])]})),
    ];
    for (first, slip, later) in cases {
        let mut log = Logged(billed(first), vec![]);
        let [before] = log.0.numbers(["bill"]);
        log.edit(json!({"reactors": [slip]}), ago(7));
        log.edit(later, None);
        log.revert(1, None).unwrap();
        assert_eq!(log.revert(0, ago(7)), Ok(before));
    }
}

#[test]
fn a_revert_leaves_another_kind_the_time_that_it_has_had() {
    let mut log = Logged(billed(linear(&["spot", "fee"], &[1, 1])), vec![]);
    assert_eq!(log.edit(retune(json!({"offset": 8})), ago(10)), 191_919.0);
    assert_eq!(log.edit(json!({"reactors": [plain("price", "sum", &["levy"])]}), ago(7)), 195_050.0);
    assert_eq!(log.revert(1, ago(4)), Ok(195_019.0));
    assert_eq!(log.revert(0, ago(10)), Ok(115_011.0));
}

#[test]
fn a_revert_takes_back_a_replacement_by_a_former_input() {
    let mut signals = vec![linear(&["u1", "u2"], &[2, 4]), this_month("bill", "price")];
    signals.extend(["1", "2", "3"].map(|nth| plain(&format!("u{nth}"), "total", &[&format!("m{nth}")])));
    let mut log = Logged(Site::new(&["m1", "m2", "m3"], &signals), vec![]);
    for hours in [9, 6, 3] {
        log.0.update("m1", 0, 1, ago(hours)).update("m2", 0, 100, ago(hours)).update("m3", 0, 10_000, ago(hours));
    }
    let before = log.edit(replacing("u2", "u3"), ago(4));
    log.edit(replacing("u1", "u2"), ago(7));
    assert_eq!(log.revert(1, ago(7)).unwrap(), before);
}
