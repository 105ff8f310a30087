//! Readings that lie in pages on disk, on running clusters.

use crate::common::shell::{Running, Shell};
use crate::common::{Cluster, Http, WAVEFRONT, eventually};
use serde_json::{Value, json};
use std::fs;
use std::ops::Range;
use std::process::Stdio;
use std::time::SystemTime;
use wavefront::local::ClusterFile;

const DAY_MS: u64 = 86_400_000;
const METERS: u64 = 100;
const DAYS: u64 = 20;

/// What a writer has sent, which is a reading for each meter and quarter hour.
struct Meters {
    start_ms: u64,
    seq: u64,
    /// Of each day.
    revisions: Vec<u64>,
}

fn graph() -> Value {
    json!({
        "keys": {"meter": {"expected": METERS, "retain_days": 30, "parts": 2}},
        "sources": [{"name": "wh", "per": "meter"}, {"name": "plain"}],
        "reactors": [{"name": "used", "kind": "total", "per": "meter", "inputs": ["wh"]}],
    })
}

fn readings(meter: u64, day: u64, revision: u64) -> impl Iterator<Item = u64> {
    (0..96).map(move |quarter: u64| {
        (((meter * 99 + day) * 99 + quarter) * 99 + revision).pow(2).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40
    })
}

impl Meters {
    fn new(node: &Http) -> Self {
        let today = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 / DAY_MS;
        let mut meters = Self { start_ms: (today - DAYS) * DAY_MS, seq: 0, revisions: vec![0; DAYS as usize] };
        meters.revise(node, 0..DAYS);
        meters
    }

    fn revise(&mut self, node: &Http, days: Range<u64>) -> u64 {
        let write = |day: u64| {
            (self.seq, self.revisions[day as usize]) = (self.seq + 1, self.revisions[day as usize] + 1);
            let (at_ms, revision) = (self.start_ms + day * DAY_MS, self.revisions[day as usize]);
            let series = |meter| {
                let values = Vec::from_iter(readings(meter, day, revision));
                json!({"source": "wh", "key": meter, "at_ms": at_ms, "step_ms": 900_000, "revision": revision, "values": values})
            };
            let (status, answer) = node.try_write(self.seq, (0..METERS).map(series).collect());
            answer["wave"].as_u64().unwrap_or_else(|| panic!("{status}: {answer}"))
        };
        days.map(write).fold(0, u64::max)
    }

    fn used_from(&self, first_day: u64) -> Value {
        let used =
            |meter| (first_day..DAYS).flat_map(|day| readings(meter, day, self.revisions[day as usize])).sum::<u64>();
        json!({"keys": Value::from_iter((0..METERS).map(|meter| (meter.to_string(), used(meter))))})
    }
}

/// Waits until the node has pages, and so many of them are elsewhere.
fn await_pages(node: &Http, is_awaited: impl Fn(u64, u64) -> bool) {
    eventually("the node's pages", || {
        let usage = &node.get("/v1/status")["usage"];
        let [all, remote] = ["page_bytes", "remote_page_bytes"].map(|field| usage[field].as_u64().unwrap());
        (all > 400_000 && is_awaited(all, remote)).then_some(())
    })
}

#[test]
fn pages_far_beyond_the_caches_are_corrected_replayed_backed_up_and_restored() {
    let tiny = ["page_memory_bytes=40000", "page_disk_bytes=60000", "replay_state_bytes=200000"];
    let cluster = Cluster::of(WAVEFRONT.into(), 2, Some(&graph()), &tiny);
    let (shell, node) = (Shell::of(&cluster), cluster.node(0));
    let mut meters = Meters::new(&node);
    shell.ok("backup first.wfa");
    await_pages(&node, |all, remote| remote > all / 2);
    let (wave, used) = (meters.revise(&node, 3..5), meters.used_from(0));
    meters.revise(&node, 9..10);
    assert_eq!(node.values("used")["used"], meters.used_from(0));
    assert_eq!(node.get(&format!("/v1/read?signals=used&wave={wave}"))["values"]["used"], used);
    shell.ok(&format!("edit --reactor since total wh --per meter --from {}", meters.start_ms + DAY_MS));
    assert_eq!(node.values("since")["since"], meters.used_from(1));
    assert!(shell.ok("replay").contains("equal to the cluster"));

    shell.fails("backup first.wfa --adds-to first.wfa", "cannot replace");
    shell.ok("backup second.wfa --adds-to first.wfa");
    let [first, second] = ["first.wfa", "second.wfa"].map(|name| shell.0.join(name));
    assert!(2 * second.metadata().unwrap().len() < first.metadata().unwrap().len());
    let dir = tempfile::tempdir().unwrap();
    Shell(dir.path().into()).fails(&format!("up --restore {}", second.display()), "name them all");
    let mut up = Shell(dir.path().into()).command("up --nodes 3 --set page_memory_bytes=0");
    let _up = Running::start(up.arg("--restore").arg(second).arg("--restore").arg(first).stdout(Stdio::null()));
    let restored = Http(eventually("the cluster", || ClusterFile::load(dir.path()).ok()).nodes.remove(0).http);
    meters.revise(&restored, 4..12);
    assert_eq!(restored.values("used,since"), json!({"used": meters.used_from(0), "since": meters.used_from(1)}));
}

#[test]
fn pages_that_are_damaged_or_gone_are_fetched_again() {
    let mut cluster = Cluster::of(WAVEFRONT.into(), 2, Some(&graph()), &["page_memory_bytes=0"]);
    let (node, folders) = (cluster.node(0), ["n0", "n1"].map(|name| cluster.dir.path().join(name).join("pages")));
    let mut meters = Meters::new(&node);
    node.download("/v1/backup");
    let files = |index: usize| Vec::from_iter(fs::read_dir(&folders[index]).into_iter().flatten().flatten());
    eventually("pages on both disks", || (files(0).len().min(files(1).len()) >= DAYS as usize).then_some(()));
    (0..2).flat_map(files).for_each(|file| fs::write(file.path(), vec![0; 9999]).unwrap());
    meters.revise(&node, 2..6);
    assert_eq!(node.values("used")["used"], meters.used_from(0));

    node.download("/v1/backup");
    cluster.kill(0);
    fs::remove_dir_all(&folders[0]).unwrap();
    cluster.restart(0).unwrap();
    cluster.wait_until_ready().unwrap();
    await_pages(&node, |_, remote| remote == 0);
    assert!(files(0).len() >= DAYS as usize);
}
