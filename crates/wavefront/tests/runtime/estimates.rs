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

#[test]
fn an_export_imports_as_what_it_was() {
    let sources = ["wh", "csv", "parquet"].map(|name| json!({"name": name, "per": "meter"}));
    let graph = json!({"keys": {"meter": {"expected": 10, "retain_days": 36_500}}, "sources": sources});
    let cluster = Cluster::of(WAVEFRONT.into(), 1, Some(&graph), &[]);
    let (node, shell, folder) = (cluster.node(0), Shell::of(&cluster), tempfile::tempdir().unwrap());
    let reading = |key, seconds: u64| json!({"source": "wh", "key": key, "at_ms": AT_MS + 1000 * seconds, "value": 5});
    let mut updates = [reading(1, 0), reading(2, 0), reading(2, 1), reading(2, 3), reading(3, 0)];
    (updates[2]["quality"], updates[3]["quality"]) = ("estimated".into(), "estimated".into());
    updates[2]["until_ms"] = (AT_MS + 2000).into();
    assert_eq!(node.try_write(1, json!(updates)).0, 200);

    let rows = |name| node.get(&format!("/v1/series?signal={name}&from_ms=0&to_ms={}", 2 * AT_MS))["keys"].clone();
    for format in ["csv", "parquet"] {
        let file = folder.path().join(format!("export.{format}"));
        shell.ok(&format!("series wh --from 2026-01-01T00:00Z --output {}", file.display()));
        shell.ok(&format!("import {} --source {format}", file.display()));
        assert_eq!(rows(format), rows("wh"));
    }
    assert_eq!(rows("wh")["2"][1], json!([AT_MS + 1000, 5, {"quality": "estimated", "until_ms": AT_MS + 2000}]));
    assert_eq!(shell.ok("series wh --from 2026-01-01T00:00Z --key 1").trim(), "time,value\n2026-01-01T00:00:00Z,5");
}

#[test]
fn a_gap_keeps_a_later_estimate_of_its_file_out_only_if_it_withdraws_an_actual_reading() {
    let graph = json!({"keys": {"meter": {"expected": 10, "retain_days": 36_500}}, "sources": [{"name": "wh", "per": "meter"}]});
    let cluster = Cluster::of(WAVEFRONT.into(), 1, Some(&graph), &[]);
    let (node, shell, folder) = (cluster.node(0), Shell::of(&cluster), tempfile::tempdir().unwrap());
    assert_eq!(node.try_write(1, json!([{"source": "wh", "key": 2, "at_ms": AT_MS, "value": 5}])).0, 200);
    let rows = [(1, ","), (1, "6,estimated"), (2, ","), (2, "6,estimated"), (3, "6,estimated"), (3, ",")];
    let (file, rows) = (folder.path().join("rows.csv"), rows.map(|(key, rest)| format!("{key},{AT_MS},{rest}\n")));
    std::fs::write(&file, format!("key,at_ms,value,quality\n{}", rows.concat())).unwrap();
    shell.ok(&format!("import {} --source wh --withdraw-gaps", file.display()));
    assert_eq!(node.values("wh")["wh"]["keys"], json!({"1": 6}));
}

#[test]
fn the_export_of_a_plain_source_has_its_keys_and_a_substitute_is_another_row_than_its_estimate() {
    let graph = json!({"sources": [{"name": "tx", "merge": "sum_by_key"}]});
    let cluster = Cluster::of(WAVEFRONT.into(), 1, Some(&graph), &[]);
    let (shell, folder) = (Shell::of(&cluster), tempfile::tempdir().unwrap());
    let file = folder.path().join("rows.csv");
    let exports = ["estimated", "substituted"].map(|quality| {
        std::fs::write(&file, format!("key,at_ms,value,quality\n0,{AT_MS},1,actual\n2,{AT_MS},5,{quality}\n")).unwrap();
        shell.ok(&format!("import {} --source tx", file.display()));
        shell.ok("series tx --from 2026-01-01T00:00Z").replace("2026-01-01T00:00:00Z", "T")
    });
    assert_eq!(exports[0].trim(), "key,time,value,end,quality\n0,T,1,,\"actual\"\n2,T,5,,\"estimated\"");
    assert_eq!(exports[1].trim(), "key,time,value\n0,T,1\n2,T,5");
}
