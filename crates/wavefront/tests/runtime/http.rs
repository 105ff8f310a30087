//! The HTTP API of real processes.

use crate::common::{Cluster, WAVEFRONT};
use serde_json::{Value, json};
use std::io::{Read, Write};
use std::net::TcpStream;

#[track_caller]
fn assert_refused((status, body): (u16, Value), expected: (u16, &str), culprit: &str) {
    assert_eq!((status, body["error"].as_str().unwrap_or_default()), expected, "{body}");
    assert!(body["message"].as_str().unwrap().contains(culprit), "{body} does not name {culprit}");
}

#[test]
fn a_write_to_one_node_reaches_sinks_on_the_others() {
    let cluster = Cluster::start(3);
    let mut sink = cluster.node(1).subscribe("signals=total,zero");
    let snapshot = sink.frame();
    assert_eq!((&snapshot["snapshot"], &snapshot["values"]), (&json!(true), &json!({"total": 0, "zero": 0})));

    let exact = (1i64 << 60) + 1;
    let waves = [cluster.node(0).write(1, "in/a", exact), cluster.node(2).write(2, "in/b", 5)];
    for (wave, total) in waves.into_iter().zip([exact, exact + 5]) {
        let frame = sink.frame();
        assert_eq!((&frame["wave"], &frame["values"]), (&json!(wave), &json!({"total": total})));
    }
    assert_eq!(cluster.node(1).write(1, "in/a", exact), waves[0], "a repeated batch keeps its place");
    assert_eq!(cluster.node(2).values(&format!("total&wave={}", waves[0])), json!({"total": exact}));

    let header = ("last-event-id", &*waves[0].to_string());
    assert_eq!(cluster.node(2).subscribe_with("signals=total&after=0", header).frame()["wave"], waves[1]);
    let idle = cluster.node(0).subscribe(&format!("signals=total&empty=true&after={}", waves[1])).frame();
    assert_eq!((&idle["wave"], &idle["values"]), (&json!(waves[1] + 1), &json!({})));
}

#[test]
fn values_keep_their_types() {
    let cluster = Cluster::start(1);
    let updates = json!([
        {"source": "ratio", "value": 0.1, "at_ms": 1_799_145_600_000u64}, {"source": "open", "value": true},
        {"source": "in/b", "key": 1, "value": -3}, {"source": "in/b", "key": u64::MAX, "value": 10}]);
    assert_eq!(cluster.node(0).try_write(1, updates).0, 200);
    assert_eq!(cluster.node(0).values("ratio,open,in/*"), json!({"ratio": 0.1, "open": true, "in/a": 0, "in/b": 7}));
}

#[test]
fn bad_requests_are_refused_by_name_and_save_nothing() {
    let cluster = Cluster::start(1);
    let (node, good) = (cluster.node(0), json!({"source": "in/a", "value": 1}));
    node.write(1, "in/a", 100);

    for (source, value) in [("nope", json!(1)), ("total", json!(1)), ("in/b", json!(1.5)), ("in/b", json!(u64::MAX))] {
        assert_refused(node.try_write(2, json!([good, {"source": source, "value": value}])), (400, "invalid"), source);
    }
    for (field, number, cause) in [
        ("at_ms", json!(1_799_145_600), "looks like seconds"),
        ("at_ms", json!(1_799_145_600.25), "looks like seconds"),
        ("at_ms", json!(1_799_145_600_000_000_u64), "looks like microseconds"),
        ("at_ms", json!(-1), "before 2000"),
        ("revision", json!(1), "needs the at_ms"),
    ] {
        let updates = json!([good, {"source": "in/b", "value": 1, field: number}]);
        assert_refused(node.try_write(2, updates), (400, "invalid"), cause);
    }
    assert_refused(node.try_write(2, json!([{"source": "in/a", "kye": 1, "value": 1}])), (400, "malformed"), "kye");
    assert_refused(node.try_write(2, json!(vec![&good; 100_001])), (400, "invalid"), "100000");
    assert_refused(node.try_write(0, json!([good])), (400, "invalid"), "seq 1");
    assert_refused(node.try_write(1, json!([good])), (409, "sequence_reused"), "seq");
    assert_eq!(node.try_write(3, json!([good])).1["expected"], 2);
    let long_name = json!({"writer": "w".repeat(257), "seq": 1, "updates": [good]}).to_string();
    assert_refused(node.call("POST", "/v1/write", &long_name), (400, "invalid"), "256");
    assert_refused(node.call("POST", "/v1/write", "{\"writer\": "), (400, "malformed"), "line 1");

    assert_refused(node.call("GET", "/v1/read", ""), (400, "malformed"), "signals");
    assert_refused(node.call("GET", "/v1/subscribe?signals=total,no*", ""), (400, "invalid"), "no*");
    assert_refused(node.call("GET", "/v1/subscribe?signals=total&after=x", ""), (400, "malformed"), "after");
    assert_refused(node.call("GET", "/v1/write", ""), (405, "method_not_allowed"), "Allow");
    assert_refused(node.call("GET", "/v2/read", ""), (404, "not_found"), "/v2/read");

    node.write(2, "in/a", 1);
    assert_eq!(node.values("total"), json!({"total": 101}));
}

#[test]
fn an_oversized_body_is_refused_before_it_is_sent() {
    let cluster = Cluster::start(1);
    let mut stream = TcpStream::connect(cluster.node(0).0).unwrap();
    stream.write_all(b"POST /v1/write HTTP/1.1\r\nhost: localhost\r\ncontent-length: 99000000\r\n\r\n").unwrap();
    let mut answer = String::new();
    stream.read_to_string(&mut answer).unwrap();
    assert!(answer.starts_with("HTTP/1.1 413") && answer.contains("too_large"), "{answer}");
}

#[test]
fn a_named_sink_resumes_after_its_commit_until_it_is_dropped() {
    let cluster = Cluster::start(3);
    let waves = [1, 2].map(|seq| cluster.node(0).write(seq, "in/a", 10));
    let commit = json!({"wave": waves[0]}).to_string();
    assert_eq!(cluster.node(0).call("POST", "/v1/sinks/billing%2Fnorth/commit", &commit).0, 200);
    let frame = cluster.node(1).subscribe("signals=total&sink=billing/north").frame();
    assert_eq!((&frame["wave"], &frame["snapshot"]), (&json!(waves[1]), &Value::Null));
    assert_eq!(cluster.node(2).call("DELETE", "/v1/sinks/billing%2Fnorth", "").0, 200);
    assert_eq!(cluster.node(1).subscribe("signals=total&sink=billing/north").frame()["snapshot"], true);
}

#[test]
fn a_sink_that_stops_reading_misses_nothing() {
    // Enough values to fill the sockets' buffers and then the node's.
    let (fan_out, writes) = (20_000, 100);
    let reactors: Vec<_> =
        (0..fan_out).map(|n| json!({"name": format!("r{n}"), "kind": "sum", "inputs": ["x"]})).collect();
    let cluster =
        Cluster::of(WAVEFRONT.into(), 1, Some(&json!({"sources": [{"name": "x"}], "reactors": reactors})), &[]);
    let mut sink = cluster.node(0).subscribe("signals=r*");
    sink.frame();
    let waves: Vec<_> = (1..=writes).map(|seq| (cluster.node(0).write(seq, "x", seq), seq)).collect();
    for (wave, value) in waves {
        let frame = sink.frame();
        assert_eq!((&frame["wave"], &frame["values"]["r7"]), (&json!(wave), &json!(value)));
        assert_eq!(frame["values"].as_object().unwrap().len(), fan_out);
    }
}

#[test]
fn every_route_refuses_an_unknown_query_parameter_and_changes_nothing() {
    let cluster = Cluster::start(1);
    let (node, mut path, mut routes) = (cluster.node(0), String::new(), 0);
    let before = node.get("/v1/graph");
    for line in include_str!("../../../../docs/openapi.yaml").lines().map(|line| line.trim_end_matches(':')) {
        if line.starts_with("  /") {
            path = line.trim().replace("{name}", "sink").replace("{file}", "style.css");
        } else if let Some(method @ ("get" | "post" | "delete")) = line.strip_prefix("    ") {
            let body = match &*path {
                "/v1/graph" if method == "post" => r#"{"edit": {"remove": ["zero"]}}"#,
                "/v1/write" => r#"{"writer": "w", "seq": 1, "updates": [{"source": "in/a", "value": 1}]}"#,
                _ => "",
            };
            if !path.starts_with("/v1/") && path != "/metrics" {
                node.download(&format!("{path}?utm=1"));
                continue;
            }
            let answer = node.call(&method.to_uppercase(), &format!("{path}?dry_run=true"), body);
            assert_refused(answer, (400, "malformed"), "dry_run");
            routes += 1;
        }
    }
    assert!(routes >= 20, "{routes}");
    assert_eq!((node.get("/v1/graph?"), node.values("total")), (before, json!({"total": 0})));
}

#[test]
fn empty_text_is_no_graph() {
    let cluster = Cluster::start(1);
    let (node, before) = (cluster.node(0), cluster.node(0).get("/v1/graph"));
    for text in ["", " \r\n\t", "\u{feff}", "# made by a script that then failed\n"] {
        let body = json!({"graph": text, "drop_state": ["*"]}).to_string();
        assert_refused(node.call("POST", "/v1/graph", &body), (400, "invalid"), "empty");
    }
    assert_eq!(node.get("/v1/graph"), before);
}
