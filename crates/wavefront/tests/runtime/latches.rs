//! Alarms that hold until they are acknowledged, and readers of only those keys that are in alarm or in error.

use crate::common::shell::Shell;
use crate::common::{Cluster, Http, WAVEFRONT, run};
use serde_json::{Value, json};
use wavefront_client::{Client, Only};

const METERS: u64 = 90_000;

fn graph(expected: u64) -> Value {
    let limits = json!({"on_above": 10, "off_below": 5});
    json!({
        "keys": {"meter": {"expected": expected, "retain_days": 3}},
        "sources": [{"name": "load", "per": "meter"}, {"name": "seen", "per": "meter", "merge": "sum"}, {"name": "tx"}, {"name": "tx/seen"}],
        "reactors": [
            {"name": "high", "kind": "threshold", "per": "meter", "inputs": ["load"], "params": limits},
            {"name": "alarm/meter", "kind": "latch", "per": "meter", "inputs": ["high", "seen"]},
            {"name": "tx/high", "kind": "threshold", "inputs": ["tx"], "params": limits},
            {"name": "alarm/tx", "kind": "latch", "inputs": ["tx/high", "tx/seen"]},
            {"name": "sums", "kind": "total_by_key", "inputs": ["tx"]}
        ]
    })
}

fn write(node: &Http, seq: u64, updates: impl IntoIterator<Item = (&'static str, u64, i64)>) -> u64 {
    let update = |(source, key, value)| json!({"source": source, "key": key, "value": value});
    let (status, receipt) = node.try_write(seq, updates.into_iter().map(update).collect());
    assert_eq!(status, 200, "{receipt}");
    receipt["wave"].as_u64().unwrap()
}

#[test]
fn latched_alarms_are_listed_and_followed_until_a_write_that_explain_shows() {
    for expected in [100, 1_000_000] {
        let mut cluster = Cluster::of(WAVEFRONT.into(), 3, Some(&graph(expected)), &[]);
        let node = cluster.node(0);
        let raised = || (0..METERS).filter(|key| key % 9 > 0);
        write(&node, 1, raised().map(|key| ("load", key, 11)).chain([("tx", 0, 11)]));
        let fallen = write(&node, 2, (0..METERS).map(|key| ("load", key, 0)).chain([("tx", 0, 0)]));
        let on = json!({"alarm/meter": {"keys": Value::from_iter(raised().map(|key| (key.to_string(), true)))}, "alarm/tx": true});
        assert!(node.values("alarm/*,tx/high&only=true") == on);
        let mut sink = node.subscribe("signals=alarm/*,load&only=true,error");
        assert!(sink.frame()["values"]["alarm/meter"] == on["alarm/meter"]);

        cluster.kill(1);
        let seen =
            write(&node, 3, [("seen", 1, 1), ("load", 2, 1), ("load", 9, 20), ("tx/seen", 0, 42), ("seen", METERS, 1)]);
        let error = json!({"error": "high: no value, for lack of a reading"});
        let changed =
            json!({"alarm/meter": {"changed": {"1": null, "9": true, METERS.to_string(): error}}, "alarm/tx": false});
        assert_eq!(sink.frame()["values"], changed);
        assert_eq!(
            node.subscribe(&format!("signals=alarm/*&only=true,error&after={fallen}")).frame()["values"],
            changed
        );
        assert_eq!(node.values("alarm/*&only=error"), json!({"alarm/meter": {"keys": {METERS.to_string(): error}}}));
        assert_eq!(node.call("GET", "/v1/read?signals=high&only=false", "").0, 400);

        // One that is acknowledged while it is on goes off with its input.
        let early = write(&node, 4, [("seen", 9, 1)]);
        let wave = write(&node, 5, [("load", 9, 0)]);
        let frame = sink.frame();
        assert_eq!(
            (&frame["wave"], &frame["values"]),
            (&wave.into(), &json!({"alarm/meter": {"changed": {"9": null}}}))
        );

        let shell = Shell::of(&cluster);
        let explained = [
            ("alarm/meter --key 1".into(), "wrote 1 (seq 3, key 1)"),
            ("alarm/tx".into(), "wrote 42 (seq 3"),
            ("seen --key 9".into(), "wrote 1 (seq 4, key 9)"),
            (format!("alarm/meter --key 9 --wave {early}"), "wrote 1 (seq 4, key 9)"),
        ];
        for (what, write) in explained {
            let told = shell.ok(&format!("explain {what}"));
            assert!(told.contains(write), "{told}");
        }
        assert!(
            shell.ok("read alarm/* --only true --keys 1,2,9").ends_with("\talarm/meter\t{\"keys\":{\"2\":true}}\n")
        );
        assert_eq!(
            shell.ok(&format!("watch alarm/tx --only true --after {fallen} --frames 1")),
            format!("{seen}\talarm/tx\tfalse\n")
        );

        run(async {
            let client = Client::connect([node.0.clone()]).await.unwrap().with_only([Only::Error]);
            let mut sink = client.sink(["sums"]);
            let mut next = async || json!(sink.next().await.unwrap().iter().next().unwrap().1.as_json());
            assert_eq!(next().await, json!({"keys": {}}));
            write(&node, 6, [("tx", 0, i64::MAX), ("tx", 1, 1)]);
            assert_eq!(next().await, json!({"changed": {"0": {"error": "overflow: the result does not fit 64 bits"}}}));
            write(&node, 7, [("tx", 1, 1)]);
            write(&node, 8, [("tx", 0, -99)]);
            assert_eq!(next().await, json!({"changed": {"0": null}}));
            let errors = client.read(["alarm/*"]).await.unwrap();
            assert_eq!(
                json!(Vec::from_iter(errors.iter().map(|it| it.1.as_json()))),
                json!([{"keys": {METERS.to_string(): error}}])
            );
        });
    }
}
