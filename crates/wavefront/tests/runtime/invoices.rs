//! The manual's invoice, by key and plain, against sums worked out by hand.

use crate::common::shell::Shell;
use crate::common::{Cluster, Http, WAVEFRONT};
use serde_json::{Value, json};

/// The bounds of April 2026 in Oslo. It has Maundy Thursday, Good Friday and Easter Monday, and 19 other weekdays.
const APRIL_MS: [u64; 2] = [1_774_994_400_000, 1_777_586_400_000];
const DAY_MS: u64 = 86_400_000;

/// Each signal with `per` has a plain twin, whose name ends in a 1.
fn graph() -> Value {
    let manual = include_str!("../../../../docs/invoices.md");
    let mut graph: Value = json!(
        wavefront_graph::GraphSpec::from_toml(manual.split("```").nth(1).unwrap().strip_prefix("toml").unwrap())
            .unwrap()
    );
    graph["keys"]["meter"] = json!({"expected": 100, "retain_days": 36_500});
    for list in ["sources", "reactors"] {
        let plain = |text: String, name| text.replace(&format!("\"{name}\""), &format!("\"{name}1\""));
        let text = ["dial", "plan_of", "used", "monthly"].into_iter().fold(graph[list].to_string(), plain);
        let twins: Vec<Value> = serde_json::from_str(&text.replace(r#""per":"meter""#, r#""per":null"#)).unwrap();
        graph[list].as_array_mut().unwrap().extend(twins);
    }
    graph
}

fn write(node: &Http, seq: u64, mut update: Value) {
    update["key"] = 7.into();
    let mut twin = update.clone();
    twin["source"] = format!("{}1", update["source"].as_str().unwrap()).into();
    let (status, body) = node.try_write(seq, json!([update, twin]));
    assert_eq!(status, 200, "{body}");
}

/// April's statement, once both twins have issued it.
fn issued(node: &Http, sink: &mut impl FnMut() -> Value) -> Value {
    let mut shown = [Value::Null, Value::Null];
    while shown.iter().any(Value::is_null) {
        let values = sink()["values"].take();
        for (own, new) in shown.iter_mut().zip([&values["monthly"]["changed"]["7"], &values["monthly1"]]) {
            (new["start_ms"] == APRIL_MS[0]).then(|| own.clone_from(new));
        }
    }
    for signal in ["monthly&key=7", "monthly1"] {
        let series = node.get(&format!("/v1/series?signal={signal}&from_ms={}&to_ms={}", APRIL_MS[0], APRIL_MS[1]));
        assert_eq!([&series["rows"]; 2], [&json!([shown[0]]), &json!([shown[1]])]);
    }
    shown[0].take()
}

#[track_caller]
fn check(statement: &Value, head: Value, quantities: [i64; 6]) {
    let lines = [
        ("day", 90),
        ("night", 60),
        ("first 500 kWh", 70),
        ("above 500 kWh", 95),
        ("standing", 300_000),
        ("demand", 20_000),
    ];
    let items = lines.into_iter().zip(quantities);
    let item = |((name, price), quantity): ((_, i64), i64)| {
        (name, json!({"quantity": quantity, "amount": quantity * price / 1000}))
    };
    assert_eq!(statement["lines"], Value::from_iter(items.map(item)));
    assert_eq!(json!(["amount", "revision", "difference", "complete"].map(|field| &statement[field])), head);
}

#[test]
fn an_invoice_follows_late_readings_a_back_dated_plan_and_a_dated_edit_through_a_kill() {
    let mut cluster = Cluster::of(WAVEFRONT.into(), 3, Some(&graph()), &[]);
    let node = cluster.node(0);
    write(&node, 1, json!({"source": "plan_of", "at_ms": APRIL_MS[0], "value": 0}));
    let mut sink = node.subscribe("signals=monthly*");
    let next = &mut || sink.frame();

    // 250 Wh in each quarter hour, and 3,000 more from noon on the first day. The last day is missing.
    let dial = |quarters: std::ops::RangeInclusive<u64>| {
        let at_ms = APRIL_MS[0] + quarters.start() * 900_000;
        let values = Vec::from_iter(quarters.map(|nth| 100_000 + 250 * nth + if nth > 48 { 3000 } else { 0 }));
        json!({"source": "dial", "at_ms": at_ms, "step_ms": 900_000, "values": values})
    };
    write(&node, 2, dial(0..=29 * 96));
    check(&issued(&node, next), json!([84_670, 0, 84_670, false]), [291_000, 408_000, 0, 0, 30, 1250]);

    cluster.kill(1);
    write(&node, 3, dial(29 * 96..=30 * 96));
    check(&issued(&node, next), json!([86_590, 1, 1_920, true]), [307_000, 416_000, 0, 0, 30, 1250]);

    write(&node, 4, json!({"source": "plan_of", "at_ms": APRIL_MS[0] + 7 * DAY_MS, "value": 1}));
    check(&issued(&node, next), json!([85_250, 2, -1_340, true]), [35_000, 136_000, 500_000, 52_000, 30, 1250]);

    let retune =
        ["monthly", "monthly1"].map(|name| json!({"name": name, "params": {"holidays": ["easter-2", "easter+1"]}}));
    let (status, body) =
        node.call("POST", "/v1/graph", &json!({"edit": {"retune": retune}, "from_ms": APRIL_MS[0]}).to_string());
    assert_eq!(status, 200, "{body}");
    let last = issued(&node, next);
    check(&last, json!([85_730, 3, 480, true]), [51_000, 120_000, 500_000, 52_000, 30, 1250]);

    cluster.restart(1).unwrap();
    let query = format!("/v1/series?signal=monthly&from_ms={}&to_ms={}", APRIL_MS[0], APRIL_MS[1]);
    assert_eq!(cluster.node(1).get(&query)["keys"], json!({"7": [last]}));
    let printed =
        Shell::of(&cluster).ok(&format!("series monthly --key 7 --from {} --to {} --json", APRIL_MS[0], APRIL_MS[1]));
    assert_eq!(serde_json::from_str::<Value>(&printed).unwrap()["rows"], json!([last]));
}
