//! One key has very many amounts. Whatever makes a wave or a read go through them all, it holds only a few at a time.
//!
//! Version 5 takes them all at once, and must come to the same.

use super::rig::{KeyedRig, per};
use crate::rig::{reactor, source};
use serde_json::{Value as Json, json};
use wavefront_graph::{Graph, Kinds, RuleSet, SeriesQuery, Value};

const DAY: u64 = 86_400_000;
const NOW: u64 = 20_830 * DAY;
const DAYS: u64 = 50;
const START: u64 = NOW - DAYS * DAY;
const EACH_DAY: u64 = 400;
/// As pieces, the amounts take over 4 MB.
const BYTES_MAX: u64 = 1_000_000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Meter {
    /// Regular, but at times that share no column of prices.
    OffGrid,
    Undated,
    /// Each in a wave of its own.
    Trickling,
    Floats,
    /// The rises of a dial, which are the only amounts that a bill takes through other totals.
    Dial,
}

struct Case {
    rig: KeyedRig,
    label: String,
    shown: Vec<Json>,
}

impl Case {
    fn new(signals: &[Json], meter: Meter, rule_set: RuleSet) -> Self {
        let (reactors, mut sources): (Vec<_>, Vec<_>) =
            signals.iter().cloned().partition(|it| it.get("kind").is_some());
        let number = if meter == Meter::Floats { "float" } else { "int" };
        let merge = if meter == Meter::Dial { "last" } else { "sum" };
        sources.push(json!({"name": "use", "per": "meter", "merge": merge, "type": number}));
        sources.push(json!({"name": "spot", "starts_empty": true}));
        let space = json!({"expected": 9, "retain_days": 100, "parts": 1});
        let spec = json!({"keys": {"meter": space, "group": space}, "sources": sources, "reactors": reactors});
        let graph = Graph::new(&serde_json::from_value(spec).unwrap(), &Kinds::standard().with_chunk_bytes(2048));
        let mut rig = KeyedRig::of(graph.unwrap().under(rule_set)).uncut();
        for nth in 0..DAYS * EACH_DAY {
            let (at_ms, int) = (START + nth * (DAY / EACH_DAY) + 250, 1 + (nth * nth % 11) as i64);
            match meter {
                Meter::OffGrid => rig.write("use", 7, int, Some(at_ms)),
                Meter::Dial => rig.write("use", 7, 20 * nth as i64 + int, Some(at_ms)),
                Meter::Undated | Meter::Trickling => rig.write("use", 7, int, None),
                Meter::Floats => rig.write("use", 7, int as f64 / 7.0, Some(at_ms)),
            };
            if meter == Meter::Trickling || (nth + 1) % EACH_DAY == 0 {
                rig.wave(at_ms);
            }
        }
        Self { rig, label: format!("{meter:?}"), shown: Vec::new() }
    }

    #[track_caller]
    fn measure(&mut self, work: impl FnOnce(&mut KeyedRig) -> Json) {
        let mut result = Json::Null;
        let bytes = allocation_counter::measure(|| result = work(&mut self.rig)).bytes_max;
        let is_bounded = self.rig.whole.graph().rule_set() >= RuleSet::Six;
        assert!(!is_bounded || bytes < BYTES_MAX, "{bytes} bytes for {}", self.label);
        self.shown.push(result);
    }

    #[track_caller]
    fn wave(&mut self) {
        self.measure(|rig| {
            let graph = rig.wave(NOW).whole.graph().clone();
            graph.ids().map(|id| rig.json(graph.name(id))).collect()
        });
    }

    #[track_caller]
    fn price(&mut self, price: i64, from_ms: u64) {
        self.rig.write("spot", 0, price, Some(from_ms));
        self.wave();
    }

    #[track_caller]
    fn edit(&mut self, edit: Json) {
        self.rig.edit(edit, Some(START + DAY), NOW).unwrap();
        self.wave();
    }

    #[track_caller]
    fn read_days(&mut self, name: &str, key: u64) {
        self.measure(|rig| {
            let query = SeriesQuery::new(rig.whole.graph(), rig.id(name), Some(key), START..NOW, Some(DAY)).unwrap();
            let (page, _) = rig.whole.extract(&query).page((0, 0)).unwrap();
            let rows = Vec::from_iter(page.keys.into_iter().flat_map(|(_, rows)| rows).map(|row| row.value));
            assert!(rows.len() == DAYS as usize && !rows.iter().any(Value::is_error), "{rows:?}");
            rows.iter().map(|value| json!(value.as_json())).collect()
        });
    }
}

fn check(signals: &[Json], meters: &[Meter], steps: impl Fn(&mut Case)) {
    for &meter in meters {
        let [whole, batched] = [RuleSet::Five, RuleSet::NEWEST].map(|rule_set| {
            let mut case = Case::new(signals, meter, rule_set);
            steps(&mut case);
            case.shown
        });
        assert_eq!(whole, batched, "{meter:?}");
    }
}

fn keyed(name: &str, kind: &str, inputs: &[&str], params: Json) -> Json {
    per("meter", reactor(name, kind, inputs, params))
}

fn used() -> Json {
    keyed("used", "total", &["use"], json!({}))
}

fn register() -> Json {
    keyed("used", "register", &["use"], json!({}))
}

fn bill(input: &str) -> Json {
    keyed("bill", "bill", &["spot", input], json!({}))
}

fn all(input: &str) -> Json {
    reactor("all", "group_sum", &[input], json!({}))
}

fn periods(name: &str, input: &str, period: &str) -> Json {
    keyed(name, "so_far", &[input], json!({"zone": "UTC", "period": period}))
}

const ALL: [Meter; 4] = [Meter::OffGrid, Meter::Undated, Meter::Trickling, Meter::Floats];

#[test]
fn a_bill_gets_its_first_price_and_a_late_one_and_is_read() {
    check(&[bill("use"), all("bill"), periods("month", "bill", "month")], &ALL, |case| {
        case.price(21, START);
        case.price(22, START + DAY / 3);
        case.read_days("bill", 7);
    });
}

#[test]
fn edits_restate_bills_totals_and_periods() {
    check(&[used(), periods("so_far", "used", "month"), all("used")], &ALL[1..], |case| {
        case.price(21, START);
        case.edit(json!({"reactors": [bill("use")]}));
        case.edit(json!({"retune": [{"name": "so_far", "params": {"zone": "UTC", "period": "year"}}]}));
        case.edit(json!({"rewire": [{"name": "used", "add": ["use"]}]}));
        case.read_days("used", 7);
    });
}

#[test]
fn an_edit_adds_an_invoice_that_goes_by_quarter_hours() {
    let lines = json!([{"name": "use", "of": "used", "price": 1, "when": [{"from": "06:00", "to": "22:00"}]}]);
    let invoice = keyed("invoice", "invoice", &["used"], json!({"zone": "UTC", "period": "month", "lines": lines}));
    check(&[used()], &ALL[1..2], |case| case.edit(json!({"reactors": [invoice]})));
}

#[test]
fn a_key_moves_to_another_group() {
    let group = per("group", reactor("group", "group_sum", &["group_of", "use"], json!({})));
    check(&[per("meter", source("group_of", "last")), group], &ALL[1..], |case| {
        case.rig.write("group_of", 7, 3, Some(START));
        case.wave();
    });
}

#[test]
fn a_group_is_billed() {
    let group = per("group", reactor("group", "group_sum", &["group_of", "used"], json!({})));
    let mapping = json!({"name": "group_of", "per": "meter", "initial": 3});
    check(&[mapping, register(), group, per("group", bill("group")), all("bill")], &[Meter::Dial], |case| {
        case.price(21, START);
        case.price(22, START);
        case.read_days("bill", 3);
    });
}

#[test]
fn a_total_that_divides_is_billed() {
    let third = keyed("third", "linear", &["used"], json!({"weights": [1], "divisor": 3}));
    check(&[register(), third, bill("third"), all("bill")], &[Meter::Dial], |case| {
        case.price(21, START);
        case.price(22, START + DAY / 3);
        case.read_days("bill", 7);
    });
}

#[test]
fn a_late_amount_changes_how_all_later_ones_round() {
    let third = keyed("third", "linear", &["use"], json!({"weights": [1], "divisor": 3}));
    check(&[third, periods("month", "third", "month"), all("third")], &ALL[..2], |case| {
        case.rig.write("use", 7, 1000, Some(START)).until(START + 20 * DAY).write("use", 7, 1, Some(NOW - 9 * DAY));
        case.wave();
        case.read_days("third", 7);
    });
}
