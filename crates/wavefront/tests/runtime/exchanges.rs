//! A meter's exchange and retirement, stated through each client.

use crate::common::shell::Shell;
use crate::common::{Cluster, WAVEFRONT, run};
use serde_json::{Value, json};
use std::time::SystemTime;
use wavefront::client::{Batch, Client, Series};

const HOUR_MS: u64 = 3_600_000;

#[test]
fn each_client_states_an_exchange_that_outlasts_the_leader() {
    let keyed = |name, kind, input, params| json!({"name": name, "kind": kind, "per": "meter", "inputs": [input], "params": params});
    let graph = json!({
        "keys": {"meter": {"expected": 10, "retain_days": 30}},
        "sources": [{"name": "dial", "per": "meter"}],
        "reactors": [
            keyed("used", "register", "dial", Value::Null),
            keyed("load", "rate", "used", Value::Null),
            keyed("silent", "stale_count", "used", json!({"ms": HOUR_MS})),
        ],
    });
    let mut cluster = Cluster::of(WAVEFRONT.into(), 3, Some(&graph), &[]);
    let (shell, leader) = (Shell::of(&cluster), cluster.leader());
    let node = cluster.node((leader + 1) % 3);
    let start_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 - 48 * HOUR_MS;
    let series = |key, at_ms, step_ms, values: &[i64]| json!({"source": "dial", "key": key, "at_ms": at_ms, "step_ms": step_ms, "values": values});
    let keys = |name: &str| node.values(name)[name]["keys"].take();

    let readings = (1..4).map(|key| series(key, start_ms, HOUR_MS, &[500, 1000, 893_125, 893_250]));
    assert_eq!(node.try_write(1, readings.collect()).0, 200);
    assert_eq!(keys("used"), json!({"1": 892_750, "2": 892_750, "3": 892_750}));

    shell.ok("edit --retune used no_meter -1 --from always");
    let (at_ms, exchange) = (start_ms + 3 * HOUR_MS / 2, [1500, -1, 893_000]);
    assert_eq!(node.try_write(2, json!([series(1, at_ms, 1, &exchange)])).0, 200);
    run(async {
        let (client, mut batch) = (Client::connect([&node.0]).await.unwrap(), Batch::new());
        let dial = client.source::<i64>("dial").await.unwrap();
        batch.push_series(&dial, Series { key: 2, at_ms, step_ms: 1, ..Series::default() }, exchange);
        client.writer().write(batch).await.unwrap();
    });
    for (at_ms, value) in (at_ms..).zip(exchange).chain([(start_ms + 4 * HOUR_MS, -1)]) {
        let time = jiff::Timestamp::from_millisecond(at_ms as i64).unwrap();
        shell.ok(&format!("write dial {value} --key 3 --at {time}"));
    }
    cluster.kill(leader);
    assert_eq!(keys("used"), json!({"1": 1250, "2": 1250, "3": 1250}));
    assert_eq!(keys("load"), json!({"1": 125.0, "2": 125.0, "3": 0.0}));
    assert_eq!(keys("silent"), json!({"1": 1, "2": 1, "3": 0}));
}
