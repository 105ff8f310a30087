//! A wave restates the whole past of many keys, for readers that need each amount. Its peak of memory does not grow with
//! their amounts. Version 5 holds all amounts at once, and must come to the same.

use super::rig::{KeyedRig, per};
use crate::rig::reactor;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::{Value as Json, json};
use wavefront_graph::{Graph, Kinds, RuleSet};

const DAY: u64 = 86_400_000;
const NOW: u64 = 20_830 * DAY;
const DAYS: u64 = 4;
const START: u64 = NOW - DAYS * DAY;
/// Pages and batches fill up. As pieces, the further amounts take 8 MB, and those of one key 2 MB.
const GROWTH_BYTES_MAX: u64 = 250_000;

fn keyed(name: &str, kind: &str, inputs: &[&str], params: Json) -> Json {
    per("meter", reactor(name, kind, inputs, params))
}

fn invoice(space: &str, input: &str, mut line: Json) -> Json {
    (line["name"], line["of"], line["price"]) = ("line".into(), input.into(), 3.into());
    let params = json!({"zone": "UTC", "period": "day", "lines": [line]});
    per(space, reactor(&format!("{input}_invoice"), "invoice", &[input], params))
}

fn by_day(input: &str) -> Json {
    invoice("meter", input, json!({"when": [{"from": "06:00", "to": "22:00"}]}))
}

fn close(input: &str) -> Json {
    keyed(&format!("{input}_days"), "close", &[input], json!({"zone": "UTC", "period": "day"}))
}

fn feeders(input: &str) -> Json {
    per("group", reactor("feeder", "group_sum", &["feeder_of", input], json!({})))
}

/// Dials with their bills. All values after each step, and the most memory that one has taken and given back.
struct Meters {
    rig: KeyedRig,
    shown: Vec<Json>,
    peak_bytes: u64,
}

impl Meters {
    fn new(readers: &[Json], [keys, each_day]: [u64; 2], rule_set: RuleSet) -> Self {
        let sources = json!([
            {"name": "dial", "per": "meter"},
            {"name": "feeder_of", "per": "meter", "initial": 1},
            {"name": "price", "starts_empty": true},
        ]);
        let own =
            [keyed("used", "register", &["dial"], json!({})), keyed("bill", "bill", &["price", "used"], json!({}))];
        let space = json!({"expected": 9, "retain_days": 100, "parts": 2});
        let reactors = [&own[..], readers].concat();
        let spec = json!({"keys": {"meter": space, "group": space}, "sources": sources, "reactors": reactors});
        let graph = Graph::new(&serde_json::from_value(spec).unwrap(), &Kinds::standard().with_chunk_bytes(2048));
        let mut rig = KeyedRig::of(graph.unwrap().under(rule_set)).uncut();
        for day in 0..DAYS {
            for key in 0..keys {
                let value = |nth: u64| (20 * nth + (nth * nth + key) % 11) as i64;
                let dial = Vec::from_iter((day * each_day..(day + 1) * each_day).map(value));
                rig.series("dial", key, START + day * DAY, DAY / each_day, &dial);
            }
            rig.wave(NOW);
        }
        Self { rig, shown: Vec::new(), peak_bytes: 0 }
    }

    fn wave(&mut self) {
        let counted = allocation_counter::measure(|| _ = self.rig.wave(NOW));
        self.peak_bytes = self.peak_bytes.max(counted.bytes_max - counted.bytes_current.max(0) as u64);
        // A key states one period in each wave.
        for _ in 0..=DAYS {
            let graph = self.rig.whole.graph().clone();
            self.shown.extend(graph.ids().map(|id| self.rig.json(graph.name(id))));
            self.rig.wave(NOW);
        }
    }

    fn price(&mut self, price: i64) {
        self.rig.write("price", 0, price, Some(START));
        self.wave();
    }

    fn edit(&mut self, edit: Json) {
        self.rig.edit(edit, Some(0), NOW).unwrap();
        self.wave();
    }

    /// The first price, a corrected one, one of nothing, a late reading and another wiring.
    fn restate(&mut self) {
        [21, 22, 0, 23].into_iter().for_each(|price| self.price(price));
        self.rig.write("dial", 2, -7, Some(START - 1));
        self.wave();
        self.edit(json!({"rewire": [{"name": "bill", "add": ["used"]}]}));
    }
}

#[track_caller]
fn check(readers: &[Json], rule_sets: &[RuleSet], steps: impl Fn(&mut Meters)) {
    let run = |size, rule_set| {
        let mut meters = Meters::new(readers, size, rule_set);
        steps(&mut meters);
        meters
    };
    let whole = run([4, 192], RuleSet::Five);
    for &rule_set in rule_sets {
        let [small, busy, many] = [[4, 192], [4, 1920], [40, 192]].map(|size| run(size, rule_set));
        assert_eq!(small.shown, whole.shown, "{rule_set:?} of {}", json!(readers));
        let peaks = [small, busy, many].map(|it| it.peak_bytes);
        assert!(
            peaks[1].max(peaks[2]) < peaks[0] + GROWTH_BYTES_MAX,
            "{peaks:?} bytes under {rule_set:?} of {}",
            json!(readers)
        );
    }
}

const BOTH: [RuleSet; 2] = [RuleSet::Six, RuleSet::Seven];

#[test]
fn bills_have_vat() {
    let gross = keyed("gross", "linear", &["bill"], json!({"weights": [1.25]}));
    check(&[gross, close("gross"), close("bill"), feeders("bill")], &BOTH, Meters::restate);
}

#[test]
fn bills_are_divided() {
    let crowns = keyed("crowns", "linear", &["bill"], json!({"weights": [1], "divisor": 1000}));
    check(&[crowns.clone(), close("crowns")], &BOTH, Meters::restate);
    check(&[crowns, by_day("crowns")], &BOTH, Meters::restate);
}

#[test]
fn bills_are_invoiced_by_the_time_of_day() {
    check(&[by_day("bill")], &BOTH, Meters::restate);
}

#[test]
fn an_edit_adds_bills_with_vat() {
    let levy = keyed("levy", "bill", &["price", "used"], json!({}));
    let gross = keyed("gross", "linear", &["levy", "used"], json!({"weights": [1.25, 0.1]}));
    check(&[], &BOTH, |meters| {
        meters.price(21);
        meters.edit(json!({"reactors": [levy, gross, by_day("gross")]}));
        meters.edit(json!({"retune": [{"name": "gross", "params": {"weights": [1.15, 0.1]}}]}));
    });
}

/// Version 6 sends and stores each amount of such a group.
#[test]
fn feeders_get_a_demand_charge() {
    check(&[feeders("bill")], &[RuleSet::Seven], |meters| {
        meters.price(21);
        meters.edit(json!({"reactors": [invoice("group", "feeder", json!({"highest": 3}))]}));
        meters.price(22);
        meters.rig.write("feeder_of", 3, 2, Some(START + DAY / 7));
        meters.wave();
    });
}

#[test]
fn drawn_graphs_of_totals() {
    for seed in 0..8 {
        let mut random = rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(seed);
        // Each with whether it has floats.
        let (mut totals, mut readers, mut divides) = (vec![("bill".to_owned(), false)], Vec::new(), false);
        for nth in 0..3 {
            let (name, [one, other]) = (format!("t{nth}"), [0, 1].map(|_| totals.choose(&mut random).unwrap().clone()));
            let (params, inputs, has_floats) = match random.random_range(0..4) {
                0 => (json!({"weights": [1.25]}), vec![&*one.0], true),
                1 => (json!({"weights": [2, -1]}), vec![&*one.0, &other.0], one.1 || other.1),
                2 if !std::mem::replace(&mut divides, true) => {
                    (json!({"weights": [3], "divisor": 7}), vec![&*one.0], one.1)
                }
                _ => (json!({"weights": [1, 5]}), vec![&*one.0, "used"], one.1),
            };
            readers.push(keyed(&name, "linear", &inputs, params));
            readers.extend([close(&name), by_day(&name)].into_iter().filter(|_| random.random()));
            totals.push((name, has_floats));
        }
        readers.push(feeders(&totals.choose(&mut random).unwrap().0));
        check(&readers, &[RuleSet::NEWEST], Meters::restate);
    }
}

#[test]
#[should_panic = "an open bug"]
fn a_late_price_reaches_a_group_that_stores_each_amount() {
    let gross = per("group", reactor("gross", "linear", &["feeder"], json!({"weights": [1.25]})));
    let [few, many] = [4, 40].map(|keys| {
        let mut meters = Meters::new(&[feeders("bill"), gross.clone()], [keys, 96], RuleSet::NEWEST);
        [21, 22].into_iter().for_each(|price| meters.price(price));
        meters.peak_bytes
    });
    assert!(many < few + GROWTH_BYTES_MAX, "an open bug");
}
