//! Old readings lie in stripes, which outlive one lost minority after another.

use crate::common::shell::Shell;
use crate::common::{Cluster, Http, WAVEFRONT, eventually};
use crate::series::start_ms;
use serde_json::{Value, json};
use std::fs;

const NODES: usize = 5;
const METERS: u64 = 100;
const DAYS: u64 = 20;
const DAY_MS: u64 = 86_400_000;

fn readings(meter: u64, day: u64) -> Vec<u64> {
    (0..96).map(|quarter| (meter << 32 | day << 16 | quarter).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 44).collect()
}

fn statuses(cluster: &Cluster) -> impl Iterator<Item = Value> {
    (0..NODES).map(|node| cluster.node(node).get("/v1/status"))
}

fn await_replicas(cluster: &Cluster) {
    eventually("five replicas", || statuses(cluster).all(|status| status["can_lose"] == 2).then_some(()));
}

#[test]
fn every_disk_is_lost_or_rots_in_turn_and_every_reading_is_still_there_and_in_a_backup() {
    let graph = json!({
        "keys": {"meter": {"expected": METERS, "retain_days": 30}},
        "sources": [{"name": "used", "per": "meter"}],
        "reactors": [{"name": "total", "kind": "total", "per": "meter", "inputs": ["used"]}]
    });
    let mut cluster = Cluster::of(WAVEFRONT.into(), NODES, Some(&graph), &["stripe_bytes=30000", "history_s=2"]);
    let first_ms = start_ms() - DAYS * DAY_MS;
    for day in 0..DAYS {
        let at_ms = first_ms + day * DAY_MS;
        let series = |key| json!({"source": "used", "key": key, "at_ms": at_ms, "step_ms": 900_000, "values": readings(key, day)});
        let (status, body) = cluster.node(0).try_write(day + 1, (0..METERS).map(series).collect());
        assert_eq!(status, 200, "{body}");
    }
    let is_cold = |status: Value| status["storage"]["cold_bytes"].as_u64() > status["storage"]["hot_bytes"].as_u64();
    eventually("most of the state to be cold", || statuses(&cluster).any(is_cold).then_some(()));

    let dirs = Vec::from_iter(cluster.nodes().iter().map(|node| node.dir.clone()));
    for minority in [[0, 1], [2, 3]] {
        await_replicas(&cluster);
        minority.into_iter().for_each(|node| cluster.kill(node));
        minority.into_iter().for_each(|node| fs::remove_dir_all(&dirs[node]).unwrap());
        minority.into_iter().for_each(|node| cluster.restart(node).unwrap());
    }
    await_replicas(&cluster);
    let files = Vec::from_iter(fs::read_dir(dirs[4].join("cold")).unwrap().map(|entry| entry.unwrap().path()));
    let sound = Vec::from_iter(files.iter().map(|file| fs::read(file).unwrap()));
    files.iter().for_each(|file| fs::write(file, "rot").unwrap());
    let is_back = || files.iter().zip(&sound).all(|(file, sound)| fs::read(file).is_ok_and(|it| it == *sound));
    eventually("the scrub to find the rot, and repair to mend it", || is_back().then_some(()));

    // No runner is left with a page of its own.
    (0..NODES).for_each(|node| cluster.kill(node));
    dirs.iter().for_each(|dir| _ = fs::remove_dir_all(dir.join("pages")));
    (0..NODES).for_each(|node| cluster.restart(node).unwrap());
    // A command fails at once while no node listens. The cluster need not be ready.
    cluster.node(0).get("/v1/status");
    Shell::of(&cluster).ok("backup grid.wfa");
    let restored =
        crate::backup::restore_with(&cluster.dir.path().join("grid.wfa"), "--nodes 1 --set stripe_bytes=30000");
    // Its first checkpoint has them in stripes already, or else it would need three times their room.
    let status = Http(restored.nodes[0].0.clone()).get("/v1/status");
    assert!(status["usage"]["cold_bytes"].as_u64() > status["usage"]["disk_bytes"].as_u64(), "{status}");
    let times = format!("from_ms={first_ms}&to_ms={}", first_ms + DAYS * DAY_MS);
    for (node, meter) in
        (0..METERS).flat_map(|meter| [(cluster.node(0), meter), (Http(restored.nodes[0].0.clone()), meter)])
    {
        let rows = node.get(&format!("/v1/series?signal=used&key={meter}&{times}"));
        let values = rows["rows"].as_array().unwrap().iter().map(|row| row[1].as_u64().unwrap());
        assert!(values.eq((0..DAYS).flat_map(|day| readings(meter, day))), "meter {meter}");
    }
}
