//! Readings that mostly come in order and in time. An invoice by key takes those without opening its book, and a plain one
//! does not. In debug builds the former also checks each such step against its book.

use crate::mended_invoices::{Meter, day, with};
use crate::rig::{reactor, source};
use rand::{Rng, SeedableRng};
use serde_json::{Value as Json, json};
use wavefront_graph::{Quality, RuleSet, Update, Value};

const STEP: u64 = 3 * 3_600_000;

/// An invoice with only the first two lines goes by slots.
fn signals(kind: &str, line_count: usize, settle_after_ms: u64) -> [Json; 4] {
    let lines = json!([
        {"name": "all", "of": "used", "price": 1},
        {"name": "days", "each": "day", "price": 7},
        {"name": "nights", "of": "used", "price": 2, "when": [{"from": "22:00", "to": "06:15"}]},
        {"name": "planned", "of": "used", "price": 3, "plans": [1]},
        {"name": "demand", "of": "used", "price": 5, "highest": 2, "interval": "hour"},
    ]);
    let params = json!({
        "zone": "UTC", "period": "week", "settle_after_ms": settle_after_ms,
        "meter": "wh", "no_meter": -1, "plan": "plan", "lines": lines.as_array().unwrap()[..line_count],
    });
    let used = reactor("used", kind, &["wh"], if kind == "register" { json!({"no_meter": -1}) } else { json!({}) });
    [source("wh", "last"), source("plan", "last"), used, reactor("it", "invoice", &["used", "wh", "plan"], params)]
}

#[test]
fn an_invoice_by_key_issues_what_a_plain_one_does() {
    for seed in 0..32_u64 {
        let mut random = rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(seed);
        let (is_dial, has_spans) = (seed % 2 == 0, seed % 4 < 2);
        let signals =
            signals(if is_dial { "register" } else { "total" }, if seed % 8 < 4 { 2 } else { 5 }, seed % 3 * 10 * STEP);
        let has_floats = seed % 16 >= 12;
        let signals =
            signals.map(|it| if has_floats && it["name"] == "wh" { with(it, &json!({"type": "float"})) } else { it });
        let mut meters = [None, Some("meter")].map(|per| Meter::new(&signals, per, RuleSet::NEWEST));
        let (mut next, mut revision) = (0, 0);
        meters.iter_mut().for_each(|meter| meter.now_ms = day(0));
        meters.iter_mut().for_each(|meter| _ = meter.send("plan", &[(day(0), 1)]));
        while next < 150 {
            let mut writes = Vec::new();
            for _ in 0..random.random_range(1..4) {
                let (mut name, mut step, mut quality, mut is_span) = ("wh", next, Quality::Actual, has_spans);
                let usual = |step: u64, noise: i64| Some(if is_dial { 1000 + 50 * step as i64 + noise } else { noise });
                let mut value = usual(step, random.random_range(0..40));
                match random.random_range(0..60) {
                    0 | 1 => quality = Quality::Estimated,
                    2 => value = Some(-1),
                    3 => value = Some(9_000_000),
                    4 => next += 2,
                    5 => is_span = !is_span,
                    6 => (name, value) = ("plan", Some(random.random_range(0..2))),
                    odd @ 7..10 => {
                        (step, revision) = (next.saturating_sub(random.random_range(1..6)), revision + 1);
                        value = usual(step, 45).filter(|_| odd > 7);
                    }
                    _ => {}
                }
                next += u64::from(name == "wh" && step == next);
                let at_ms = day(0) + step * STEP;
                writes.push((name, value, at_ms, (is_span && name == "wh").then_some(at_ms + STEP), quality, revision));
            }
            let [plain, keyed] = meters.each_mut().map(|meter| {
                for &(name, value, at_ms, until_ms, quality, revision) in &writes {
                    let typed =
                        |int| if has_floats && name == "wh" { Value::Float(int as f64) } else { Value::Int(int) };
                    let update = Update::new(meter.rig.id(name), 7, value.map(typed));
                    meter.rig.update(Update { at_ms: Some(at_ms), until_ms, revision, ..update }.with_quality(quality));
                }
                meter.now_ms = day(0) + (next + 1) * STEP;
                (meter.settle(), meter.rows("it"))
            });
            assert_eq!(plain, keyed, "seed {seed}, step {next}");
        }
    }
}
