//! Estimates through each door, and the gaps of a source.

use crate::common::shell::Shell;
use crate::common::{Cluster, WAVEFRONT, run};
use serde_json::json;
use wavefront::client::{Batch, Client, Error, Quality, Series};
use wavefront::{SignalId, Update, Value};

const AT_MS: u64 = 1_767_225_600_000;

#[test]
fn an_estimate_from_any_client_gives_way_to_actual_readings() {
    let graph = json!({
        "keys": {"meter": {"expected": 10, "retain_days": 36_500}},
        "sources": [{"name": "wh", "per": "meter"}, {"name": "fees", "merge": "sum"}],
        "reactors": [{"name": "used", "kind": "total", "per": "meter", "inputs": ["wh"]}],
    });
    let cluster = Cluster::of(WAVEFRONT.into(), 1, Some(&graph), &[]);
    let (node, shell) = (cluster.node(0), Shell::of(&cluster));
    let used = || node.values("used")["used"]["keys"]["7"].clone();
    let series = json!({"source": "wh", "key": 7, "at_ms": AT_MS, "step_ms": 1000, "values": [1, null, 1]});
    assert_eq!(node.try_write(1, json!([series])).0, 200);

    let estimate = |mut update: serde_json::Value| {
        update["quality"] = "estimated".into();
        json!([update])
    };
    let series = json!({"source": "wh", "key": 7, "at_ms": AT_MS, "step_ms": 1000, "values": [10, 10], "revision": 3});
    let (_, receipt) = node.try_write(2, estimate(series));
    assert_eq!(used(), 12);
    let explained = shell.ok(&format!("explain used --key 7 --wave {}", receipt["wave"]));
    assert!(explained.contains("revision 3, estimated)"), "{explained}");

    shell.ok("write wh 100 --key 7 --at 2026-01-01T00:00:01Z --revision 4 --estimated");
    shell.ok("write wh 100 --key 7 --at 2026-01-01T00:00:02Z --revision 4 --estimated");
    assert_eq!(used(), 102);

    for (update, cause) in [
        (estimate(json!({"source": "wh", "key": 7, "value": 1})), "an estimate needs at_ms"),
        (estimate(json!({"source": "fees", "at_ms": AT_MS, "value": 1})), "takes no estimates"),
        (json!([{"source": "wh", "key": 7, "at_ms": AT_MS, "value": 1, "revision": 1_u64 << 63}]), "too high"),
    ] {
        let (status, refusal) = node.try_write(3, update);
        assert!(status == 400 && refusal.to_string().contains(cause), "{refusal}");
    }

    run(async {
        let client = Client::connect([&cluster.nodes()[0].http]).await.unwrap();
        let (signals, _) = client.signals(&["*"]).await.unwrap();
        assert_eq!(Vec::from_iter(signals.iter().filter(|it| it.takes_estimates).map(|it| &it.name)), ["wh"]);
        let (wh, mut batch) = (client.source::<i64>("wh").await.unwrap(), Batch::new());
        let series = Series { key: 7, at_ms: AT_MS, step_ms: 1000, revision: 5, ..Series::default() };
        batch.set_quality(Quality::Estimated);
        batch.push_series(&wh, series, [1000; 4]);
        client.writer().write(batch.clone()).await.unwrap();

        batch.push_series(&wh, Series { revision: 1 << 63, ..series }, [1]);
        assert!(matches!(client.writer().write(batch).await, Err(Error::Invalid(it)) if it.contains("too high")));
        let fee = Update { at_ms: Some(AT_MS), ..Update::new(SignalId(0), 0, Value::Int(1)) };
        let (signals, graph) = client.signals(&["fees"]).await.unwrap();
        let fee = Update { source: signals[0].id, ..fee }.with_quality(Quality::Estimated);
        let refusal = client.writer().write(Batch::of_updates(graph, [fee].into_iter())).await;
        assert!(matches!(refusal, Err(Error::Rejected(it)) if it.contains("takes no estimates")));
    });
    assert_eq!(used(), 2002);
}

#[test]
fn gaps_tell_what_is_missing_and_what_is_estimated() {
    let graph = json!({
        "keys": {"meter": {"expected": 10, "retain_days": 36_500}},
        "sources": [{"name": "wh", "per": "meter"}, {"name": "plain"}],
    });
    let cluster = Cluster::of(WAVEFRONT.into(), 3, Some(&graph), &[]);
    let (node, shell) = (cluster.node(0), Shell::of(&cluster));
    let readings = |key, values: serde_json::Value, intervals, quality| json!({"source": "wh", "key": key, "at_ms": AT_MS, "step_ms": 1000, "values": values, "intervals": intervals, "quality": quality});
    let updates = [
        readings(7, json!([1, null, null, null, 1]), true, "actual"),
        readings(7, json!([2, 2, 2]), true, "estimated"),
        readings(8, json!([1, null, null, 1]), false, "actual"),
        readings(9, json!([1, 1, 1, 1, 1, 1]), true, "actual"),
    ];
    assert_eq!(node.try_write(1, json!(updates)).0, 200);
    let ask = |query: &str| format!("/v1/gaps?from_ms={}&to_ms={}&signal={query}", AT_MS + 500, AT_MS + 6000);
    let gap = |start_ms: u64, end_ms: u64, cause: &str| json!([AT_MS + start_ms, AT_MS + end_ms, cause]);
    let of_intervals = [gap(1000, 3000, "estimated"), gap(3000, 4000, "missing"), gap(5000, 6000, "missing")];
    assert_eq!(node.get(&ask("wh"))["keys"], json!({"7": of_intervals, "8": [gap(3000, 6000, "missing")]}));
    let of_points = json!([gap(1000, 3000, "missing"), gap(4000, 6000, "missing")]);
    assert_eq!(cluster.node(1).get(&ask("wh&key=8&every_ms=1000"))["rows"], of_points);
    assert_eq!(node.get(&ask("wh&key=1"))["rows"], json!([gap(500, 6000, "missing")]));
    for query in ["plain", "wh&every_ms=0", "nothing"] {
        assert_eq!(node.call("GET", &ask(query), "").0, 400, "{query}");
    }
    let times = "--from 2026-01-01T00:00:00Z --to 2026-01-01T00:00:03Z";
    let row = "2026-01-01T00:00:01Z,2026-01-01T00:00:03Z";
    assert_eq!(shell.ok(&format!("gaps wh {times}")).trim(), format!("key,start,end,cause\n7,{row},estimated"));
    assert_eq!(
        shell.ok(&format!("gaps wh {times} --key 8 --every 1s")).trim(),
        format!("start,end,cause\n{row},missing")
    );
}
