//! An amount belongs to the wiring and params of its own date, whenever it arrives.

use crate::rig::{Rig, graph, reactor, source};
use crate::upgrades::{raise, raise_after_edits};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};
use wavefront_graph::*;

const HOUR: u64 = 3_600_000;
/// A midnight in UTC.
const START: u64 = 1_799_193_600_000;

fn hour(number: u64) -> u64 {
    START + number * HOUR
}

fn plain(name: &str, kind: &str, inputs: &[&str]) -> Json {
    reactor(name, kind, inputs, json!(null))
}

fn tariff(name: &str, price: u64) -> Json {
    reactor(name, "tariff", &[], json!({"zone": "UTC", "price": price}))
}

fn daily(name: &str, kind: &str, input: &str) -> Json {
    reactor(name, kind, &[input], json!({"zone": "UTC", "period": "day"}))
}

fn rig_of(reactors: &[Json]) -> Rig {
    let sources = ["meter", "new", "other", "spot"].map(|name| source(name, "last"));
    Rig::of(graph(&Kinds::standard().kind::<Own>("own"), &[&sources[..], reactors].concat()).unwrap())
}

fn moving(input: &str, from: &str, to: &str) -> Json {
    json!({"rewire": [{"name": from, "remove": [input]}, {"name": to, "add": [input]}]})
}

fn swapping(name: &str, old: &str, new: &str) -> Json {
    json!({"rewire": [{"name": name, "replace": {old: new}}]})
}

/// A total that passes its input's changes on as its increments.
#[derive(Default, Serialize, Deserialize)]
struct Own(i64);

impl Reactor for Own {
    type Inputs = Updates<i64>;
    type Output = i64;
    type Params = ();
    const HAS_INCREMENTS: bool = true;

    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave) -> Result<i64> {
        for change in inputs.changes() {
            self.0 += change.new.unwrap_or(0) - change.old.unwrap_or(0);
            wave.pass_on(change);
        }
        Ok(self.0)
    }
}

/// Times are in hours.
impl Rig {
    /// Makes the edit, and runs its first wave.
    fn try_change(&mut self, edit: Json, from: Option<u64>, now: u64) -> Result<&mut Self, String> {
        let edit = serde_json::from_value(edit).unwrap();
        self.try_edit(&edit, from.map(hour), hour(now)).map_err(|refusal| refusal.to_string())?;
        Ok(self.wave(hour(now)))
    }

    fn change(&mut self, edit: Json, from: Option<u64>, now: u64) -> &mut Self {
        self.try_change(edit, from, now).unwrap()
    }

    #[track_caller]
    fn refuses(&mut self, edit: Json, from: u64, now: u64, cause: &str) {
        let refusal = self.try_change(edit, Some(from), now).err();
        assert!(refusal.as_ref().is_some_and(|it| it.contains(cause)), "{refusal:?}");
    }

    /// Each reading is a time and a value.
    fn send(&mut self, name: &str, readings: &[(u64, i64)], now: u64) -> &mut Self {
        readings.iter().for_each(|&(at, value)| _ = self.reading(name, 0, value, Some(hour(at))));
        self.wave(hour(now))
    }

    fn numbers<const N: usize>(&self, names: [&str; N]) -> [f64; N] {
        names.map(|name| self.get(name).as_f64().unwrap_or_else(|| panic!("{name} is {}", self.get(name))))
    }

    fn dates(&self) -> Json {
        let graph = self.engine.graph();
        serde_json::to_value(graph.edit_dates(graph.settlement())).unwrap()
    }
}

#[test]
fn a_late_reading_and_a_correction_go_to_the_tenant_of_their_date() {
    for input in ["meter", "relayed"] {
        let bills = [plain("old", "bill", &["price", "other", input]), plain("next", "bill", &["price", "other"])];
        let mut rig = rig_of(&[&bills[..], &[tariff("price", 30), plain("relayed", "own", &["meter"])]].concat());
        rig.send("meter", &[(1, 5)], 2).change(moving(input, "old", "next"), None, 4);
        assert_eq!(rig.send("meter", &[(3, 7), (4, 1)], 5).numbers(["old", "next"]), [360.0, 30.0], "{input}");
        assert_eq!(rig.send("meter", &[(1, 3), (4, 2)], 6).numbers(["old", "next"]), [300.0, 60.0], "{input}");
    }
}

#[test]
fn a_move_cuts_a_rise_at_its_date() {
    let mut rig = rig_of(&[plain("a", "register", &["other", "meter"]), plain("b", "register", &["other"])]);
    rig.send("meter", &[(0, 1000)], 1).change(moving("meter", "a", "b"), None, 3);
    assert_eq!(rig.send("meter", &[(10, 1100)], 10).numbers(["a", "b"]), [30.0, 70.0]);
    assert_eq!(rig.change(moving("meter", "a", "b"), Some(1), 11).numbers(["a", "b"]), [10.0, 90.0], "a mended date");
    assert_eq!(rig.change(moving("meter", "b", "a"), Some(14), 12).numbers(["a", "b"]), [10.0, 90.0], "one ahead");
    assert_eq!(rig.send("meter", &[(20, 1200)], 20).numbers(["a", "b"]), [70.0, 130.0]);
}

#[test]
fn a_swapped_meters_final_reading_counts_and_so_does_all_of_an_unused_one() {
    let mut rig = rig_of(&[plain("used", "register", &["meter"])]);
    rig.send("meter", &[(1, 1000), (2, 1100)], 2).change(swapping("used", "meter", "new"), None, 5);
    let date = |input, from_ms| json!({"signal": "used", "inputs": [input], "from_ms": from_ms});
    assert_eq!(rig.dates(), json!([date("new", 0), date("meter", hour(5))]));
    assert_eq!(rig.send("meter", &[(3, 1600)], 6).send("new", &[(3, 0), (4, 50)], 7).get("used"), 650);
}

#[test]
fn an_input_that_has_had_an_update_or_was_lost_is_wired_from_the_edit() {
    for (has_update, was_lost, expected) in [(false, false, 7), (true, false, 0), (false, true, 0)] {
        let mut rig = rig_of(&[plain("peak", "max", &["other", "meter"])]);
        rig.send(if has_update { "meter" } else { "other" }, &[(0, 0)], 1);
        rig.change(swapping("peak", if was_lost { "meter" } else { "other" }, "new"), None, 2);
        rig.change(json!({"reactors": [plain("used", "total", &["meter"])]}), None, 3);
        assert_eq!(rig.send("meter", &[(1, 7)], 4).get("used"), expected);
    }
}

#[test]
fn a_correction_goes_to_the_account_that_had_the_bill_and_to_no_later_close() {
    let mut rig = rig_of(&[
        tariff("price", 1),
        plain("used", "register", &["meter"]),
        plain("bill", "bill", &["price", "used"]),
        plain("idle", "bill", &["price", "other"]),
        plain("old", "sum", &["idle", "bill"]),
        plain("next", "sum", &["idle"]),
        daily("old/day", "close", "old"),
        daily("next/day", "close", "next"),
    ]);
    rig.send("meter", &[(1, 96_000), (2, 97_000)], 72).change(moving("bill", "old", "next"), None, 73);
    rig.change(json!({"reactors": [daily("later", "close", "used")]}), None, 74).send("meter", &[(2, 96_600)], 75);
    assert_eq!(["old/day", "next/day", "later"].map(|name| rig.get(name)["amount"].clone()), [600, 0, 0]);
    assert_eq!(rig.numbers(["old", "next"]), [0.0, 600.0], "a sum shows its present inputs");
    rig.change(json!({"reactors": [daily("dated", "close", "bill")]}), Some(0), 76);
    assert_eq!(rig.get("dated")["amount"], 600);
}

#[test]
fn a_back_dated_plan_leaves_a_later_swap_and_retune_as_they_are() {
    let mut rig = rig_of(&[
        tariff("fixed", 10),
        reactor("floating", "linear", &["spot"], json!({"weights": [1]})),
        plain("bill", "bill", &["fixed", "meter"]),
        daily("today", "so_far", "bill"),
    ]);
    rig.send("spot", &[(0, 2)], 1).send("new", &[(0, 1000)], 2).change(swapping("bill", "meter", "new"), None, 5);
    rig.change(json!({"retune": [{"name": "floating", "params": {"offset": 1}}]}), None, 7);
    rig.send("meter", &[(1, 1), (4, 10), (6, 1000)], 8).send("new", &[(6, 100), (8, 1000)], 9);
    assert_eq!(rig.get("bill"), 11_110);
    rig.change(swapping("bill", "fixed", "floating"), Some(3), 10);
    assert_eq!(rig.numbers(["bill", "today"]), [3230.0; 2]);
    rig.change(json!({"retune": [{"name": "floating", "params": {"weights": [2]}}]}), Some(5), 11);
    assert_eq!(rig.numbers(["bill", "today"]), [5430.0; 2]);
    assert_eq!(rig.send("spot", &[(0, 3)], 12).numbers(["bill", "today"]), [7640.0; 2]);
}

#[test]
fn a_removed_tariff_still_prices_its_own_time_and_a_removed_source_does_not() {
    for price in ["old", "spot"] {
        let mut rig = rig_of(&[tariff("old", 10), tariff("next", 7), plain("bill", "bill", &[price, "meter"])]);
        let mut edit = swapping("bill", price, "next");
        edit["remove"] = json!([price]);
        rig.send("spot", &[(0, 10)], 1).send("meter", &[(1, 1)], 2).write("meter", 10).change(edit, None, 4);
        rig.change(json!({"sources": [{"name": "another"}], "remove": ["new"]}), None, 5);
        assert_eq!(rig.send("meter", &[(5, 100)], 6).get("bill"), 780);
        let bill = rig.send("meter", &[(3, 1000)], 7).get("bill");
        assert!(if price == "old" { bill == 10_780 } else { bill.to_string().contains("fallback_price") }, "{bill}");
    }
}

#[test]
fn amounts_follow_the_price_that_they_took_though_the_one_that_lacked_is_gone() {
    let empty = json!({"name": "empty", "starts_empty": true});
    let twice = reactor("twice", "linear", &["empty"], json!({"weights": [2]}));
    let by_waves = plain("by_waves", "max", &["empty", "count"]);
    let removal = json!({"remove": ["empty", "twice", "by_waves"]});
    let replacement = json!({"sources": [{"name": "empty", "merge": "sum_by_key"}]});
    for (price, edit) in [("empty", &removal), ("twice", &removal), ("by_waves", &removal), ("twice", &replacement)] {
        for had_a_value in [false, true] {
            let (count, bill) = (plain("count", "count", &["new"]), plain("bill", "bill", &[price, "meter"]));
            let mut rig = rig_of(&[empty.clone(), twice.clone(), by_waves.clone(), count, bill]);
            rig.send("spot", &[(0, 6)], 1).send("meter", &[(1, 1)], 2);
            // Behind a price that goes by the waves, undated amounts are not kept.
            rig.reading("meter", 0, 10, (price == "by_waves").then_some(hour(2))).wave(hour(2) + 1);
            if had_a_value {
                rig.write("empty", 1).wave(hour(3));
            }
            rig.change(swapping("bill", price, "spot"), None, 4).write("empty", 100).wave(hour(5));
            rig.change(edit.clone(), None, 6).change(json!({"sources": [{"name": "another"}]}), None, 7);
            let each = if had_a_value { 1 + i64::from(price == "twice") } else { 7 };
            assert_eq!(rig.send("spot", &[(3, 7)], 8).get("bill"), 11 * each, "{price} {edit} {had_a_value}");
        }
    }
}

#[test]
fn growth_with_a_divisor_is_that_of_the_value_whatever_its_inputs_began_with() {
    let mut rig = rig_of(&[
        json!({"name": "events", "merge": "sum", "initial": 2}),
        reactor("inner", "linear", &["events"], json!({"weights": [1], "offset": 3})),
        plain("all", "sum", &["inner"]),
        reactor("tens", "linear", &["all"], json!({"weights": [1], "divisor": 10})),
        daily("today", "so_far", "tens"),
    ]);
    assert_eq!(rig.send("events", &[(1, 5)], 2).numbers(["tens", "today"]), [1.0; 2]);
    rig.change(json!({"retune": [{"name": "inner", "params": {"offset": 9}}]}), None, 3);
    assert_eq!(rig.send("events", &[(4, 4)], 5).numbers(["tens", "today"]), [2.0; 2]);
}

/// The bill has had `mixed` until hour 4, and then `next`. One of the sources of `mixed` is gone.
fn with_half_a_price(mixed: &[Json], gone: i64, spot: i64) -> Rig {
    let gone_source = json!({"name": "gone", "starts_empty": true});
    let mut rig = rig_of(
        &[&[gone_source, source("next", "last")], mixed, &[plain("bill", "bill", &["mixed", "meter"])]].concat(),
    );
    if gone != 0 {
        rig.send("gone", &[(0, gone)], 1);
    }
    rig.send("spot", &[(0, spot)], 1).send("next", &[(0, 6)], 1).send("meter", &[(2, 10)], 3);
    rig.change(swapping("bill", "mixed", "next"), None, 4).change(json!({"remove": ["gone", "mixed"]}), None, 5);
    rig
}

#[test]
fn a_late_fact_of_what_is_left_of_a_price_makes_the_bill_unknown() {
    let mut rig = with_half_a_price(&[plain("mixed", "max", &["gone", "spot"])], 3, 2);
    assert_eq!(rig.write("spot", 50).send("spot", &[(4, 9)], 6).get("bill"), 30);
    assert!(rig.send("spot", &[(1, 5)], 7).error("bill").contains("fallback_price"));
}

#[test]
fn what_is_left_of_a_price_cannot_be_retuned_for_its_time() {
    let mut rig = with_half_a_price(&[tariff("floor", 2), plain("mixed", "max", &["gone", "floor"])], 3, 2);
    let retune = json!({"retune": [{"name": "floor", "params": {"price": 5}}]});
    rig.refuses(retune.clone(), 1, 6, "has been removed");
    assert_eq!(rig.change(retune, Some(4), 6).get("bill"), 30);
}

#[test]
fn a_bill_is_unknown_if_a_removed_price_may_have_overflowed() {
    let mixed = reactor("mixed", "linear", &["gone", "spot"], json!({"weights": [1000, 1000]}));
    for (gone, spot) in [(1 << 60, 1), (1, 1 << 60), (1 << 40, 1)] {
        let mut rig = with_half_a_price(std::slice::from_ref(&mixed), gone, spot);
        let (before, after) = (rig.get("bill"), rig.send("next", &[(3, 7)], 6).get("bill"));
        let is_right = if before == 60 { after.to_string().contains("fallback_price") } else { after == before };
        assert!(is_right, "{gone} and {spot}: {before}, and then {after}");
    }
}

#[test]
fn a_removed_price_that_did_without_its_empty_source_has_taken_no_other() {
    let mut rig = with_half_a_price(&[plain("mixed", "sum_known", &["gone", "spot"])], 0, 2);
    assert_eq!(rig.get("bill"), 20);
    assert_eq!(rig.send("next", &[(3, 7)], 6).get("bill"), 20);
}

#[test]
fn an_edit_that_needs_what_is_not_kept_is_refused_by_name() {
    let mut rig = rig_of(&[
        plain("a", "total", &["other", "meter"]),
        plain("b", "total", &["other"]),
        plain("mine", "own", &["new"]),
        plain("level", "max", &["spot"]),
        plain("waves", "count", &["spot"]),
        reactor("price", "linear", &["waves"], json!({"weights": [1]})),
        plain("bill", "bill", &["price", "new"]),
    ]);
    rig.wave(hour(0)).change(json!({"sources": [{"name": "meter", "remember": 2}]}), None, 1);
    rig.send("meter", &Vec::from_iter((1..=2000).map(|at| (at, 1))), 2000).write("spot", 3).send(
        "new",
        &[(5, 1)],
        2001,
    );
    let connect = |input, name| json!({"rewire": [{"name": name, "add": [input]}]});
    rig.refuses(moving("meter", "a", "b"), 2, 2002, r#""meter" has forgotten updates of that time: date it 2027"#);
    rig.refuses(connect("other", "mine"), 2, 2002, r#"reactor "mine": the edit cannot hold from 2027-01-06T02:00:00Z"#);
    rig.refuses(connect("mine", "b"), 2, 2002, "your own kind");
    rig.refuses(connect("level", "b"), 2, 2002, r#"its input "level" are not kept"#);
    rig.refuses(connect("spot", "b"), 2, 2002, r#""spot" has forgotten"#);
    rig.refuses(json!({"retune": [{"name": "price", "params": {"offset": 1}}]}), 2, 2002, "goes by the waves");
    let removal = json!({"remove": ["meter"], "rewire": [{"name": "a", "remove": ["meter"]}]});
    rig.refuses(removal.clone(), 2000, 2002, "remove it in a later edit");
    assert_eq!(rig.change(connect("meter", "b"), Some(1999), 2002).numbers(["a", "b"]), [2000.0, 2.0]);
    rig.change(json!({"rewire": [{"name": "b", "remove": ["meter"]}]}), None, 2003).change(removal, None, 2004);
    assert_eq!(rig.numbers(["a", "b"]), [2000.0, 2.0], "what it has given stays");
    rig.refuses(json!({"reactors": [daily("day", "close", "a")]}), 2000, 2005, "has been removed");
}

#[test]
fn a_window_goes_by_the_edits_wave_whatever_its_date() {
    let window = |name, inputs| reactor(name, "window", inputs, json!({"ms": 24 * HOUR}));
    let mut rig = rig_of(&[window("a", &["other", "meter"]), window("b", &["other"])]);
    rig.send("meter", &[(2, 1)], 2).change(moving("meter", "a", "b"), Some(1), 4);
    assert_eq!(rig.send("meter", &[(2, 2), (3, 10), (4, 100)], 5).numbers(["a", "b"]), [12.0, 100.0]);
}

#[test]
fn undated_updates_go_by_the_order_of_waves_whatever_the_clocks_do() {
    let bills = [plain("a", "bill", &["spot", "other", "meter"]), plain("b", "bill", &["spot", "other"])];
    let mut rig = rig_of(&bills);
    rig.send("spot", &[(0, 1)], 1).write("meter", 1).wave(hour(50)).change(moving("meter", "a", "b"), None, 51);
    let set_back = WaveTime::from(hour(51)).then(hour(52), hour(2));
    assert_eq!(rig.write("meter", 10).wave(set_back).numbers(["a", "b"]), [1.0, 10.0]);
    let (later, edit) = (set_back.then(hour(53), hour(3)), serde_json::from_value(moving("meter", "b", "a")).unwrap());
    rig.try_edit(&edit, None, later).unwrap();
    assert_eq!(rig.write("meter", 100).wave(later).numbers(["a", "b"]), [101.0, 10.0]);
    rig.reading("spot", 0, 2, Some(hour(0))).wave(later.then(hour(54), hour(4)));
    assert_eq!(rig.numbers(["a", "b"]), [202.0, 20.0]);
}

#[test]
fn what_passed_for_a_new_meter_is_taken_back_from_the_reader_that_counted_it() {
    let mut rig = rig_of(&[plain("a", "register", &["other", "meter"]), plain("b", "register", &["other"])]);
    (1..).zip([40_000, 40_010, 1, 6]).for_each(|(now, dial)| _ = rig.write("meter", dial).wave(hour(now)));
    rig.change(moving("meter", "a", "b"), None, 5).write("meter", 40_020).wave(hour(6));
    assert_eq!(rig.write("meter", 40_030).wave(hour(7)).numbers(["a", "b"]), [10.0, 20.0]);
}

/// `twin` gets what `meter` gets, and is read all the time. `c` is connected afterwards, for the times when nobody was.
#[test]
fn readers_and_vacancies_add_up_to_a_meter_that_never_moved() {
    let kinds = [
        ("register", json!({"rollover": 100_000})),
        ("energy", json!(null)),
        ("energy", json!({"interval_ms": 2 * HOUR})),
        ("total", json!(null)),
    ];
    for ((kind, params), seed) in kinds.iter().cycle().zip(0..160) {
        let (mut random, of) =
            (Random::seed_from_u64(seed), |name, inputs| reactor(name, kind, inputs, params.clone()));
        let readers = [of("a", &["other", "meter"]), of("b", &["other"]), of("c", &["other"]), of("all", &["twin"])];
        let mut rig = rig_of(&[&readers[..], &[source("twin", "last")]].concat());
        let (mut vacancies, mut dial) = (Vec::new(), 95_000);
        rig.wave(hour(9));
        for now in 10..60 {
            if random.random_ratio(1, 4) {
                let (reader, from) = (random.random_range(0..3), random.random_bool(0.3).then(|| now - 8));
                let rewire = |(name, number)| json!({"name": name, (if number == reader { "add" } else { "remove" }): ["meter"]});
                for part in [("a", 0), ("b", 1)].map(rewire) {
                    let edit = serde_json::from_value(json!({"rewire": [part]})).unwrap();
                    let time_ms = rig.time_ms + 1;
                    rig.try_edit(&edit, Some(hour(from.unwrap_or(now))), time_ms).unwrap().wave(time_ms);
                }
                vacancies.push((from.unwrap_or(now), reader == 2));
            }
            dial = (dial + random.random_range(200..400)) % 100_000;
            let shown = [0, (dial - 900).max(0), 99_999].get(random.random_range(0..9)).copied().unwrap_or(dial);
            let at = if random.random_ratio(1, 5) { random.random_range(1..now) } else { now };
            let at_ms = (at < now || *kind == "total" || random.random()).then(|| hour(at));
            rig.reading("meter", 0, shown, at_ms).reading("twin", 0, shown, at_ms).wave(hour(now));
        }
        for ((from, is_vacant), now) in vacancies.into_iter().zip(60..) {
            let edit = json!({"rewire": [{"name": "c", (if is_vacant { "add" } else { "remove" }): ["meter"]}]});
            rig.change(edit, Some(from), now);
        }
        let [a, b, c, all] = rig.numbers(["a", "b", "c", "all"]);
        assert_eq!(a + b + c, all, "{kind} {params}, seed {seed}");
    }
}

#[test]
fn a_bill_that_is_added_for_all_times_charges_what_one_does_that_was_always_there() {
    for seed in 0..200 {
        let mut random = Random::seed_from_u64(seed);
        let (mut choices, added) = ([0; 5], random.random_range(1..12));
        let parts = |[fee, rate, weight, spot, kind]: [usize; 5]| {
            let part = reactor("part", "linear", &[["spot", "keyed"][spot % 2]], json!({"weights": [weight + 1]}));
            let price = plain("price", ["sum", "max"][kind], &["part", "rate", "fee"]);
            [json!({"name": "fee", "initial": fee}), tariff("rate", rate as u64), part, price]
        };
        let rest = [source("keyed", "sum_by_key"), plain("first", "bill", &["price", "meter"])];
        let mut rig = rig_of(&[&parts(choices)[..], &rest].concat());
        rig.wave(hour(0));
        for now in 1..12 {
            choices[random.random_range(0..4)] = random.random_range(0..9);
            choices[4] |= usize::from(random.random_ratio(1, 8));
            let [fee, reactors @ ..] = parts(choices);
            rig.change(json!({"sources": [fee], "reactors": reactors}), None, 3 * now);
            if now == added {
                rig.change(json!({"reactors": [plain("later", "bill", &["price", "meter"])]}), Some(0), 3 * now + 1);
            }
            rig.reading("spot", 0, random.random_range(0..20), random.random_bool(0.7).then(|| hour(3 * now)));
            rig.send("meter", &[(random.random_range(0..3 * now), 1)], 3 * now + 2);
        }
        for at in 0..36 {
            let (name, at_ms) = (["spot", "keyed"][at as usize % 2], random.random_range(hour(0)..hour(36)));
            rig.reading(name, 0, random.random_range(0..20), Some(at_ms)).send("meter", &[(at, 2)], 40);
            assert!(rig.get("first").is_i64() && rig.get("later") == rig.get("first"), "seed {seed}, hour {at}");
        }
    }
}

#[test]
fn a_late_price_reaches_the_increments_of_a_users_kind_from_before_the_upgrade() {
    let all = ["spot", "mine", "other"];
    for (inputs, other, expected) in [(&all[..2], 1, Some(570)), (&all, 0, Some(570)), (&all, 1, None)] {
        let sources = ["meter", "other", "spot"].map(|name| source(name, "last"));
        let signals = [&sources[..], &[plain("mine", "own", &["meter"]), plain("bill", "bill", inputs)]].concat();
        let mut rig = Rig::of(graph(&Kinds::standard().kind::<Own>("own"), &signals).unwrap().under(RuleSet::Three));
        rig.send("spot", &[(0, 2)], 1).send("other", &[(1, other)], 2).send("meter", &[(1, 100)], 3);
        raise(rig.write("meter", 10).wave(hour(4))).wave(hour(5)).send("meter", &[(2, 4)], 6);
        let bill = rig.send("spot", &[(0, 5)], 7).get("bill");
        assert!(expected.map_or(bill.to_string().contains("unknown"), |it| bill == it), "{bill}");
    }
}

#[test]
fn a_move_that_rule_set_two_may_have_made_cannot_be_dated() {
    let held_by = |holder| {
        let total = |name| plain(name, "total", &["other", "meter"][..1 + usize::from(name == holder)]);
        let signals = [source("meter", "last"), source("other", "last"), total("a"), total("b")];
        graph(&Kinds::standard(), &signals).unwrap().under(RuleSet::Two)
    };
    let mut rig = Rig::of(held_by("a"));
    rig.send("meter", &[(1, 100)], 1).switch_to(held_by("b").into()).send("meter", &[(3, 7)], 3);
    raise_after_edits(&mut rig, Some(hour(2))).wave(hour(4));
    rig.refuses(moving("meter", "b", "a"), 0, 5, r#""meter", and kept no record: date it 2027-01-06T02:00:00Z"#);
    rig.change(json!({"reactors": [plain("all", "total", &["meter"])]}), Some(0), 5);
    assert_eq!(rig.change(moving("meter", "b", "a"), Some(2), 6).numbers(["a", "b", "all"]), [107.0, 0.0, 107.0]);
}

#[test]
fn a_removed_meters_reading_from_ahead_of_the_clocks_misses_no_price_unnoticed() {
    for (price_ms, is_known) in [(hour(2) + 20_000, false), (hour(2) + 40_000, true)] {
        let mut rig = rig_of(&[plain("bill", "bill", &["spot", "meter", "other"])]);
        rig.reading("spot", 0, 2, Some(hour(0))).reading("meter", 0, 5, Some(hour(2) + 30_000)).wave(hour(2) - 1);
        rig.change(json!({"remove": ["meter"], "rewire": [{"name": "bill", "remove": ["meter"]}]}), None, 2);
        let bill = rig.reading("spot", 0, 3, Some(price_ms)).wave(hour(3)).get("bill");
        assert!(if is_known { bill == 10 } else { bill.to_string().contains("unknown") }, "{bill}");
    }
}
