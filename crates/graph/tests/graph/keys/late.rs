//! What comes late for a time before an edit counts as if it had come in time, or the edit is refused.

use super::replaced::{DAY, HOUR, LATER, NOW, THEN, daily, days, each, edit, groups, invoice, meters, price, source};
use super::replaced::{meters_under, raised};
use super::rig::{KeyedRig, per};
use crate::mended_invoices::{Meter, day};
use crate::rig::reactor;
use serde_json::{Value as Json, json};
use wavefront_graph::{Engine, RuleSet, SeriesQuery, WaveTime};

fn divided(inputs: &[&str], divisor: i64) -> Json {
    per("meter", reactor("net", "linear", inputs, json!({"weights": vec![1; inputs.len()], "divisor": divisor})))
}

#[track_caller]
fn assert_refused(rig: &mut KeyedRig, edit: Json) {
    let refusal = rig.edit(edit, None, NOW + 5).err().expect("it is refused").to_string();
    assert!(refusal.ends_with("under another name"), "{refusal}");
}

#[test]
fn no_replacement_cuts_a_reader_off_from_late_readings() {
    let floats = per("meter", reactor("net", "linear", &["used"], json!({"weights": [0.5]})));
    let cases = [
        [each("net", "sum", &["used"]), each("net", "register", &["dial"])],
        [each("net", "register", &["dial"]), each("net", "sum", &["used"])],
        [divided(&["used"], 3), each("net", "sum", &["used"])],
        [floats, each("net", "sum", &["used"])],
    ];
    for ([old, new], is_used, is_read) in itertools::iproduct!(cases, [true, false], [true, false]) {
        let mut signals = vec![source("dial"), each("used", "register", &["dial"]), old, each("all", "sum", &["net"])];
        signals.extend(is_read.then(|| invoice("all")));
        let mut rig = KeyedRig::new(&signals);
        rig.series("dial", 7, THEN, DAY, if is_used { &[1000, 1100] } else { &[] }).wave(NOW);
        match is_used && is_read {
            true => assert_refused(&mut rig, json!({"reactors": [new]})),
            false => _ = edit(&mut rig, json!({"reactors": [new]}), NOW + 1),
        }
    }
}

#[test]
fn no_replacement_takes_the_increments_of_a_sum_that_a_bill_has_read() {
    let mut rig = meters(&[price(1), source("volume"), each("bill", "bill", &["price", "net"])]);
    edit(&mut rig, json!({"rewire": [{"name": "bill", "replace": {"net": "volume"}}]}), NOW + 1);
    assert_refused(&mut rig, json!({"reactors": [each("used", "total", &["volume"])]}));
    edit(&mut rig, json!({"reactors": [each("used", "total", &["volume"])], "remove": ["bill"]}), NOW + 5);
}

#[test]
fn no_replacement_makes_a_level_of_a_sum_that_a_close_has_read() {
    let mut rig = meters(&[source("volume"), each("other", "total", &["volume"]), per("meter", daily("days", "net"))]);
    let rewire = json!([{"name": "days", "replace": {"net": "other"}}]);
    assert_refused(&mut rig, json!({"reactors": [each("used", "max", &["volume"])], "rewire": rewire}));
}

#[test]
fn a_lookup_goes_by_a_list_or_by_another_space_as_it_did_on_the_date() {
    let lookups = [&["group_of", "price", "dear"][..], &["group_of", "zonal"]].map(|it| each("rate", "lookup", it));
    for (first, [before, after]) in [(0, [200, 5]), (1, [5, 200])] {
        let (dear, zonal) =
            (json!({"name": "dear", "initial": 200}), per("group", json!({"name": "zonal", "initial": 5})));
        let mut rig = meters(&[price(2), dear, zonal, lookups[first].clone(), each("bill", "bill", &["rate", "used"])]);
        edit(&mut rig, json!({"reactors": [lookups[1 - first]]}), NOW + 1);
        rig.write("dial", 7, 1140, Some(THEN + 2 * DAY)).series("dial", 7, NOW + 1, HOUR, &[1140, 1141]);
        assert_eq!(rig.wave(NOW + 2 * HOUR).json("bill"), json!({"7": 140 * before + after}));
        rig.write("dear", 0, 201, Some(THEN)).write("zonal", 1, 6, Some(THEN));
        assert_eq!(rig.wave(NOW + 3 * HOUR).json("bill"), json!({"7": 140 * before + after + 141}));
    }
}

#[test]
fn no_rewiring_cuts_a_former_reader_off_from_late_readings() {
    let readers = [per("meter", daily("it", "net")), each("it", "bill", &["price", "net"])];
    let inputs = [each("more", "max", &["group_of"]), each("more", "total", &["group_of"])];
    for (reader, input) in itertools::iproduct!(readers, inputs) {
        let still_gets_amounts = reader["kind"] == "close" && input["kind"] == "total";
        let mut rig = meters(&[price(1), input, reader]);
        edit(&mut rig, json!({"rewire": [{"name": "it", "replace": {"net": "used"}}]}), NOW + 1);
        let rewiring = json!({"rewire": [{"name": "net", "add": ["more"]}]});
        if still_gets_amounts {
            edit(&mut rig, rewiring, NOW + 2).write("dial", 7, 1140, Some(THEN + DAY)).wave(NOW + 3);
            assert_eq!(days(&rig, "it", Some(7))[0], 140);
        } else {
            assert_refused(&mut rig, rewiring);
        }
    }
}

#[test]
fn the_series_of_a_group_has_an_undated_amount_where_the_clocks_stood() {
    let closed = per("group", daily("days", "groups"));
    let mut rig = meters(&[source("volume"), each("all", "total", &["volume"]), groups("all"), closed]);
    let set_back = WaveTime::from(NOW + DAY).then(NOW + DAY + 1, NOW - DAY);
    rig.series("volume", 7, THEN + HOUR / 4, DAY, &[1, 10, 100, 1000]).wave(NOW + DAY);
    rig.write("volume", 7, 50_000, None).wave(set_back).wave(NOW + 5 * DAY);
    // A `close` states one period in each wave.
    (0..8).for_each(|_| _ = rig.wave(NOW + 5 * DAY));
    assert_eq!(days(&rig, "days", Some(1)), json!([1, 50_010]));
    let query = SeriesQuery::new(rig.whole.graph(), rig.id("groups"), Some(1), THEN + DAY..THEN + 2 * DAY, Some(DAY));
    let (graph, mut saved) = (rig.whole.graph(), std::collections::BTreeMap::from_iter(rig.whole.save()));
    let is_own = |&id: &_| graph.part(id).is_some_and(|part| part.signal == rig.id("groups") && !part.is_partial);
    let alone =
        Engine::new(graph.clone(), &Vec::from_iter(graph.part_ids().filter(is_own)), &mut |id| saved.remove(&id));
    let (page, _) = alone.unwrap().extract(&query.unwrap()).page(Default::default()).unwrap();
    assert_eq!(json!(page.keys[0].1[0].value.as_json()), 50_010);
}

#[test]
fn a_group_does_not_go_to_floats_under_a_reader_that_stays() {
    let bill = each("bill", "bill", &["price", "used"]);
    let mut rig = meters(&[price(3), bill, groups("bill"), per("group", invoice("groups"))]);
    assert_refused(&mut rig, json!({"sources": [{"name": "price", "type": "float", "initial": 3.5}]}));
}

#[test]
fn a_division_rounds_by_all_that_the_sum_had_whose_place_it_has_taken() {
    let shown = |kind, edits: &[Json], now_ms: u64| {
        let signals =
            [source("dial"), each("used", "register", &["dial"]), each("net", kind, &["used"]), daily("it", "net")];
        Meter::both(&signals).map(|mut meter| {
            meter.send("dial", &[(day(38), 1000), (day(39), 1100)]).now_ms = now_ms;
            meter.send("dial", &[(now_ms - HOUR, 1100)]);
            edits.iter().for_each(|net| _ = meter.edit(json!({"reactors": [net]}), None));
            meter.now_ms = now_ms + DAY;
            meter.send("dial", &[(now_ms, 1103), (now_ms + HOUR, 1103), (now_ms + DAY, 1105)]);
            Vec::from_iter(meter.rows("it").into_iter().map(|row| row["amount"].clone()).filter(|it| *it != 0))
        })
    };
    for now_ms in [day(40), day(120)] {
        let edits = [each("net", "linear", &["used"]), divided(&["used"], 7)];
        for (kind, first) in [("linear", 1), ("sum", 0), ("sum", 1)] {
            assert_eq!(shown(kind, &edits[first..], now_ms), [[100, 3, 1]; 2], "{kind} {first}");
        }
    }
}

#[test]
fn a_sum_that_was_rewired_leaves_no_numerator_to_a_division() {
    let mut rig = meters(&[groups("net"), source("dial2"), each("heat", "register", &["dial2"])]);
    rig.series("dial2", 7, THEN, DAY, &[0, 5]).wave(NOW);
    edit(&mut rig, json!({"rewire": [{"name": "net", "add": ["heat"]}]}), NOW + 1);
    let division = json!({"reactors": [divided(&["used", "heat"], 7)]});
    assert_refused(&mut rig, division.clone());
    edit(&mut rig, json!({"reactors": [divided(&["used", "heat"], 1)]}), NOW + 2);
    assert_refused(edit(&mut rig, json!({"sources": [source("other")]}), NOW + 3), division);
}

#[test]
fn a_late_mapping_between_two_forgotten_prices_makes_a_bill_unknown() {
    let rates = |value_type| per("group", json!({"name": "rates", "type": value_type, "initial": 1}));
    let billing = [
        per("group", reactor("gross", "sum", &["rates", "price"], Json::Null)),
        each("rate", "lookup", &["group_of", "gross"]),
        each("bill", "bill", &["rate", "used"]),
    ];
    let mut rig = meters(&[&[price(3), rates("int")], &billing[..]].concat());
    rig.write("rates", 1, 10, Some(THEN)).write("rates", 2, 20, Some(THEN)).wave(NOW);
    edit(&mut rig, json!({"rewire": [{"name": "bill", "replace": {"rate": "price"}}]}), NOW + 1);
    edit(&mut rig, json!({"sources": [rates("float")]}), NOW + 2);
    assert_eq!(rig.write("group_of", 7, 1, Some(THEN + HOUR)).wave(NOW + 3).json("bill"), json!({"7": 1300}));
    let bill = rig.write("group_of", 7, 2, Some(THEN + 12 * HOUR)).wave(NOW + 4).json("bill");
    assert!(bill["7"]["error"].is_string(), "{bill}");
}

#[test]
fn a_part_of_a_price_counts_once_however_often_it_has_been_replaced() {
    let tariff = reactor("energy", "tariff", &[], json!({"zone": "UTC", "price": 10}));
    let gross = reactor("gross", "sum", &["energy", "price"], Json::Null);
    let replace = |kind| json!({"reactors": [reactor("energy", kind, &["spot"], Json::Null)]});
    for (second, bill) in [(replace("max"), 2100), (json!({"rewire": [{"name": "gross", "remove": ["energy"]}]}), 100)]
    {
        let spot = json!({"name": "spot", "initial": 20});
        let mut rig =
            meters(&[spot, price(1), tariff.clone(), gross.clone(), each("bill", "bill", &["gross", "used"])]);
        edit(&mut rig, replace("min"), NOW + 1).edit(second, Some(THEN), NOW + 2).unwrap();
        assert_eq!(rig.wave(NOW + 2).json("bill"), json!({"7": bill}));
    }
}

#[test]
fn a_window_or_a_peak_of_a_division_is_the_same_by_key() {
    for kind in ["window", "peak", "count"] {
        let params = if kind == "count" { Json::Null } else { json!({"ms": HOUR}) };
        let signals = [
            source("dial"),
            each("used", "register", &["dial"]),
            divided(&["used"], 2),
            reactor("it", kind, &["net"], params),
        ];
        let readings =
            [(62, 0), (59, 10), (57, 30), (50, 34)].map(|(minutes, value)| (day(40) - minutes * 60_000, value));
        let shown = Meter::both(&signals).map(|mut meter| {
            meter.send("dial", &readings).now_ms += 2 * 60_000;
            meter.settle();
            meter.rig.json("it")
        });
        let right = match kind {
            "window" => 12,
            "peak" => 10,
            _ => 3,
        };
        assert_eq!(shown, [json!(right), json!({"7": right})], "{kind}");
    }
}

#[test]
fn an_outage_is_no_part_of_any_age_to_a_reactor_that_is_added_later() {
    let spaces = [None, Some("meter")];
    for (space, first_space, is_removed) in itertools::iproduct!(spaces, spaces, [false, true]) {
        let mut rig =
            KeyedRig::new(&[json!({"name": "first", "per": first_space}), json!({"name": "load", "per": space})]);
        let after_outage = |hours| WaveTime { outage_ms: HOUR, ..WaveTime::from(NOW + hours * HOUR) };
        rig.write("load", 7, 5, Some(NOW)).wave(NOW).wave(after_outage(1));
        let change = if is_removed { json!({"remove": ["first"]}) } else { json!({"sources": [source("other")]}) };
        edit(&mut rig, change, NOW + HOUR).wave(after_outage(2));
        let mut stale = reactor("stale", "stale_count", &["load"], json!({"ms": 600}));
        stale["per"] = json!(space);
        let shown = |rig: &KeyedRig| space.map_or(rig.json("stale"), |_| rig.json("stale")["7"].take());
        assert_eq!(shown(edit(&mut rig, json!({"reactors": [stale]}), NOW + 2 * HOUR + 599)), 0);
        assert_eq!(shown(edit(&mut rig, json!({"sources": [source("more")]}), NOW + 2 * HOUR + 600)), 1);
    }
}

#[test]
fn a_series_has_an_undated_amount_where_the_clocks_stood() {
    for (space, name) in itertools::iproduct!([None, Some("meter")], ["events", "bill"]) {
        let mut signals =
            [json!({"name": "events", "merge": "sum"}), reactor("bill", "bill", &["price", "events"], Json::Null)];
        signals.iter_mut().for_each(|signal| signal["per"] = json!(space));
        let mut rig = KeyedRig::new(&[&signals[..], &[price(1)]].concat());
        let set_back = WaveTime::from(NOW + DAY).then(NOW + DAY + 1, NOW);
        rig.wave(NOW + DAY).write("events", 7, 5, None).wave(set_back);
        let growth = |from_ms: u64| {
            let (graph, times) = (rig.whole.graph(), from_ms..from_ms + HOUR);
            let query = SeriesQuery::new(graph, rig.id(name), space.map(|_| 7), times, Some(HOUR)).unwrap();
            let (page, _) = rig.whole.extract(&query).page(Default::default()).unwrap();
            Json::from_iter(page.keys.iter().flat_map(|(_, rows)| rows).map(|row| json!(row.value.as_json())))
        };
        assert_eq!([NOW, NOW + DAY].map(growth), [json!([5]), json!([])], "{space:?} {name}");
    }
}

#[test]
fn a_bill_that_has_come_to_floats_shows_the_same_whenever_a_reading_came() {
    let shown = [false, true].map(|is_late| {
        let flat = reactor("flat", "tariff", &[], json!({"zone": "UTC", "price": 30}));
        let mut rig = meters(&[flat, each("bill", "bill", &["flat", "used"]), invoice("bill")]);
        (!is_late).then(|| rig.write("dial", 7, 1140, Some(THEN + 2 * DAY)).wave(NOW));
        edit(&mut rig, json!({"retune": [{"name": "flat", "params": {"price": 30.5}}]}), NOW + 1);
        rig.write("dial", 7, 1140, Some(THEN + 2 * DAY)).wave(NOW + 2).json("bill")
    });
    assert_eq!(shown, [json!({"7": 4200.0}), json!({"7": 4200.0})]);
}

#[test]
fn a_bill_keeps_what_it_owes_and_what_waits_when_it_comes_to_floats() {
    let gross = |weight: Json| reactor("gross", "linear", &["spot"], json!({"weights": [weight]}));
    for (space, from_ms) in itertools::iproduct!([None, Some("meter")], [None, Some(THEN + DAY)]) {
        let mut own = [json!({"name": "volume"}), reactor("bill", "bill", &["gross", "volume"], Json::Null)];
        own.iter_mut().for_each(|signal| signal["per"] = json!(space));
        let shown = [false, true].map(|is_late| {
            let spot = json!({"name": "spot", "starts_empty": true});
            let mut rig = KeyedRig::new(&[&own[..], &[spot, gross(2.into())]].concat());
            (!is_late).then(|| rig.write("spot", 0, 5, Some(THEN)));
            rig.series("volume", 7, THEN, DAY, &[100, 40]).wave(NOW);
            rig.edit(json!({"reactors": [gross(2.5.into())]}), from_ms, NOW + 1).unwrap().wave(NOW + 1);
            let bill = rig.write("spot", 0, 5, Some(THEN)).write("volume", 7, 1, None).wave(NOW + 2).json("bill");
            bill.get("7").unwrap_or(&bill).clone()
        });
        assert_eq!(shown, [if from_ms.is_some() { 1512.5 } else { 1412.5 }; 2], "{space:?}");
    }
}

#[test]
fn version_4_begins_a_bill_of_floats_at_0() {
    let mut rig = meters_under(RuleSet::Four, &[price(3), each("bill", "bill", &["price", "used"])]);
    let fallback = json!({"retune": [{"name": "bill", "params": {"fallback_price": 0.5}}]});
    assert_eq!(edit(&mut rig, fallback, NOW + 1).json("bill"), json!({"7": 0.0}));
}

#[test]
fn expired_amounts_take_a_first_price_of_floats() {
    let price = json!({"name": "price", "type": "float", "starts_empty": true});
    let mut rig = meters(&[price, each("bill", "bill", &["price", "used"])]);
    rig.series("dial", 7, LATER - DAY, DAY, &[1100, 1100]).wave(LATER);
    assert_eq!(rig.write("price", 0, 0.5, Some(LATER)).wave(LATER + 1).json("bill"), json!({"7": 50.0}), "an open bug");
}

#[test]
fn a_keyed_division_keeps_its_inputs_while_an_amount_can_come_for_their_time() {
    let mut rig = meters(&[source("dial2"), each("heat", "register", &["dial2"])]);
    let half = per("meter", reactor("half", "linear", &["used", "heat"], json!({"weights": [1, 1], "divisor": 2})));
    rig.series("dial2", 7, THEN, DAY, &[0, 6]).wave(NOW);
    rig.edit(json!({"reactors": [half, per("meter", daily("days", "half"))]}), Some(0), NOW).unwrap().wave(NOW);
    let half = per("meter", reactor("half", "linear", &["used"], json!({"weights": [1], "divisor": 2})));
    let refusal = rig.edit(json!({"reactors": [half], "remove": ["heat"]}), None, NOW + 1).err().unwrap();
    assert!(refusal.to_string().contains("disconnect that now, and remove it after 2024-12-05"), "{refusal}");
    edit(&mut rig, json!({"reactors": [half]}), NOW + 1);
    rig.write("dial", 7, 1140, Some(THEN + 2 * DAY)).wave(NOW + 2);
    assert_eq!(days(&rig, "days", Some(7)), json!([53, 20]));
    assert!(rig.edit(json!({"remove": ["heat"]}), None, NOW + 60 * DAY).is_err());
    edit(&mut rig, json!({"remove": ["heat"]}), NOW + 60 * DAY + 1);
}

#[test]
fn a_keyed_division_takes_an_amount_for_the_time_of_an_input_that_was_removed_before_it_divided() {
    let mut rig = meters(&[source("dial2"), each("heat", "register", &["dial2"])]);
    let both = [each("net", "linear", &["used", "heat"]), per("meter", daily("days", "net"))];
    rig.edit(json!({"reactors": both}), Some(0), NOW).unwrap().series("dial2", 7, THEN, DAY, &[0, 7]).wave(NOW);
    edit(&mut rig, json!({"reactors": [divided(&["used"], 2)], "remove": ["heat"]}), NOW + 1);
    rig.write("dial", 7, 1140, Some(THEN + 2 * DAY)).series("dial", 7, NOW + 1, HOUR, &[1140, 1141]).wave(NOW + DAY);
    rig.wave(NOW + DAY);
    assert_eq!(days(&rig, "days", Some(7)), json!([107, 40]));
}

#[test]
fn a_bracket_around_0_of_version_4_is_charged_from_the_first_amount_whenever_that_came() {
    let lines = json!([{"name": "fee", "of": "used", "flat": true, "above": -1, "up_to": 100, "price": 5}]);
    let it = reactor("it", "invoice", &["used"], json!({"zone": "UTC", "period": "day", "lines": lines}));
    for (per, early) in itertools::iproduct!([None, Some("meter")], 0..=2) {
        let mut meter = Meter::new(&[json!({"name": "used", "merge": "sum"})], per, RuleSet::Four);
        let events = [(day(38), 1), (day(35), 1)];
        meter.edit(json!({"reactors": [it]}), None).send("used", &events[..early]);
        meter.rig = raised(meter.rig);
        meter.settle();
        let rows = meter.send("used", &events[early..]).rows("it");
        assert_eq!(Vec::from_iter(rows.iter().map(|row| &row["amount"])), [5; 5], "{per:?} {early}");
    }
}

/// What `it` shows without keys and with them, if it is added between two sendings of the dial's readings.
fn added_between(first: &[(u64, i64)], it: &Json, second: &[(u64, i64)]) -> [Json; 2] {
    let signals = [
        source("dial"),
        each("used", "register", &["dial"]),
        each("net", "sum", &["used"]),
        each("it", "max", &["dial"]),
    ];
    Meter::both(&signals).map(|mut meter| {
        let shown = meter.send("dial", first).edit(json!({"reactors": [it]}), None).send("dial", second).rig.json("it");
        shown.get("7").unwrap_or(&shown).clone()
    })
}

#[test]
fn an_added_fresh_of_a_sum_is_the_same_by_key() {
    let cases =
        [("fresh", 40, 1), ("fresh", 39, 0), ("fresh_sum", 40, 5), ("stale_count", 39, 1), ("stale_count", 40, 0)];
    for (kind, last_day, right) in cases {
        let watcher = reactor("it", kind, &["net"], json!({"ms": DAY}));
        let shown = added_between(&[(day(37), 0), (day(38), 3), (day(last_day), 8)], &watcher, &[]);
        assert_eq!(shown, [right; 2], "{kind} {last_day}");
    }
}

#[test]
fn an_added_fresh_of_a_sum_knows_the_age_of_undated_rises_and_changes_no_other_reader() {
    let mut signals = vec![source("dial"), each("used", "register", &["dial"]), each("net", "sum", &["used"])];
    signals.extend([each("count", "count", &["net"]), each("all", "total", &["net"]), each("it", "max", &["dial"])]);
    for (mut meter, of_key) in Meter::both(&signals).into_iter().zip([|it| json!(it), |it: i64| json!({"7": it})]) {
        [0, 3, 8].into_iter().for_each(|dial| _ = meter.rig.write("dial", 7, dial, None).wave(meter.now_ms));
        meter.edit(json!({"reactors": [reactor("it", "fresh", &["net"], json!({"ms": 90_000}))]}), None);
        assert_eq!(["it", "count", "all"].map(|name| meter.rig.json(name)), [1, 2, 8].map(of_key));
        assert_eq!(meter.edit(json!({"sources": [source("other")]}), None).rig.json("it"), of_key(0));
    }
}

#[test]
fn a_register_with_one_reading_is_as_unused_by_key() {
    let [plain, keyed] = added_between(&[(day(38), 0)], &each("it", "total", &["used"]), &[(day(39), 5)]);
    assert_eq!([plain, keyed], [5, 5]);
}
