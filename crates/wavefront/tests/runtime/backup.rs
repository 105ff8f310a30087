//! Backups of running clusters, and new clusters made from them.

use crate::common::shell::{Running, Shell};
use crate::common::{Cluster, Http, WAVEFRONT, eventually};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use tempfile::TempDir;
use wavefront::local::ClusterFile;

/// Every reactor here remembers something that no source's value tells.
fn graph() -> Value {
    json!({
        "sources": [{"name": "meter", "merge": "sum_by_key"}, {"name": "price", "initial": 2}],
        "reactors": [
            {"name": "count", "kind": "count", "inputs": ["meter"]},
            {"name": "bill", "kind": "bill", "inputs": ["price", "meter"]},
            {"name": "hour", "kind": "window", "inputs": ["meter"], "params": {"ms": 3_600_000}},
            {"name": "alarm", "kind": "threshold", "inputs": ["meter"], "params": {"on_above": 8, "off_below": 2}}]
    })
}

/// `up --restore`, running.
pub struct Restored {
    _up: Running,
    dir: TempDir,
    pub nodes: Vec<Http>,
}

fn up(dir: &Path, flags: &str) -> Command {
    let mut up = Command::new(WAVEFRONT);
    up.arg("up").arg("--dir").arg(dir).args(flags.split_whitespace()).stdout(Stdio::null());
    up
}

fn start(dir: TempDir, command: &mut Command) -> Restored {
    let _ = std::fs::remove_file(ClusterFile::path(dir.path()));
    let mut up = Running::start(command);
    let file = eventually("the cluster", || {
        assert_eq!(up.try_wait().unwrap(), None);
        ClusterFile::load(dir.path()).ok()
    });
    Restored { _up: up, dir, nodes: file.nodes.into_iter().map(|node| Http(node.http)).collect() }
}

pub fn restore(backup: &Path, nodes: usize) -> Restored {
    restore_with(backup, &format!("--nodes {nodes}"))
}

pub fn restore_with(backup: &Path, flags: &str) -> Restored {
    let dir = tempfile::tempdir().unwrap();
    let mut command = up(dir.path(), &format!("{flags} --restore"));
    start(dir, command.arg(backup))
}

fn present(node: &Http) -> u64 {
    node.get("/v1/read?signals=count")["wave"].as_u64().unwrap()
}

#[test]
fn a_restored_cluster_has_the_state_and_the_writers_and_later_waves() {
    let old = Cluster::of(WAVEFRONT.into(), 3, Some(&graph()), &[]);
    let (shell, file) = (Shell::of(&old), old.dir.path().join("grid.wfa"));
    old.node(0).write(1, "meter", 9);
    old.node(1).write(2, "price", 10);
    let last_saved = old.node(2).write(3, "meter", 5);
    assert!(shell.ok("backup grid.wfa").starts_with("grid.wfa holds the cluster as of wave "));
    let after_backup = old.node(0).write(4, "meter", 1);

    let new = restore(&file, 2);
    let state = json!({"meter": 5, "price": 10, "count": 2, "bill": 68, "hour": 14, "alarm": true});
    assert_eq!(new.nodes[0].values("*"), state);
    let first = new.nodes[1].get("/v1/status")["history_wave"].as_u64().unwrap();
    assert!(first > present(&old.node(0)) && first < 1 << 53);
    assert_eq!(new.nodes[0].get(&format!("/v1/read?signals=*&wave={first}"))["values"], state);
    // A sink of the old cluster has seen what the backup lacks, so it must be told, and not go on as if it had not.
    let (status, refusal) = new.nodes[0].call("GET", &format!("/v1/subscribe?signals=*&after={after_backup}"), "");
    assert_eq!((status, &refusal["oldest"]), (410, &json!(first)));

    let meter = |value| json!([{"source": "meter", "value": value}]);
    assert_eq!(new.nodes[0].write(3, "meter", 5), last_saved);
    assert_eq!(new.nodes[0].try_write(3, meter(6)).1["error"], "sequence_reused");
    assert_eq!(new.nodes[1].try_write(5, meter(6)).1["expected"], 4);
    let mut sink = new.nodes[1].subscribe(&format!("signals=bill,alarm&after={first}"));
    let wave = new.nodes[1].write(4, "meter", 1);
    let frame = sink.frame();
    assert_eq!((&frame["wave"], &frame["values"]), (&json!(wave), &json!({"bill": 78, "alarm": false})));
    assert!(Shell(new.dir.path().into()).ok("replay").contains("equal to the cluster: 4 outputs from 1 updates"));

    // The same backup once more: the first restored cluster's waves are not used again either.
    let again = restore(&file, 1);
    assert!(present(&again.nodes[0]) > present(&new.nodes[0]));

    let Restored { _up: running, dir, .. } = new;
    drop(running);
    let refused = up(dir.path(), "--nodes 2 --restore").arg(&file).output().unwrap();
    assert!(String::from_utf8_lossy(&refused.stderr).contains("holds a cluster already"), "{refused:?}");
    let mut command = up(dir.path(), "--nodes 2");
    assert_eq!(start(dir, &mut command).nodes[0].values("bill")["bill"], 78);
}

#[test]
fn a_state_that_lies_in_the_blobs_of_many_checkpoints_is_backed_up_restored_and_replayed() {
    const KEYS: u64 = 5_000;
    let old = Cluster::of(WAVEFRONT.into(), 3, Some(&graph()), &[]);
    let (shell, file) = (Shell::of(&old), old.dir.path().join("grid.wfa"));
    // The keys are far apart, so that they take megabytes.
    let update =
        |key: u64, value| json!({"source": "meter", "key": key * 1_000_003 + key * key % 999_983, "value": value});
    let batch = |seq: u64| Value::from_iter((0..KEYS).map(|key| update(seq * KEYS + key, 1 + (key << 20))));
    for seq in 1..=80 {
        assert_eq!(old.node(0).try_write(seq, batch(seq)).0, 200);
        if seq % 20 == 0 {
            shell.ok(&format!("backup grid{seq}.wfa"));
        }
    }
    assert_eq!(old.node(0).try_write(81, json!([update(KEYS, 8)])).0, 200);
    shell.ok("backup grid.wfa");
    let state = old.node(0).values("*");

    let new = restore(&file, 4);
    assert_eq!(new.nodes[3].values("*"), state);
    // Only a cluster that has this key's old value can take it back.
    assert_eq!(new.nodes[1].try_write(82, json!([update(40 * KEYS, 3)])).0, 200);
    assert_eq!(new.nodes[2].values("meter")["meter"], state["meter"].as_u64().unwrap() + 2);
    assert!(Shell(new.dir.path().into()).ok("replay").contains("equal to the cluster"));
    assert_eq!(new.nodes[0].get("/v1/explain?signal=bill")["signal"], "bill");
}

#[test]
fn a_backup_under_load_and_a_dying_leader_is_one_moment_with_all_that_was_acknowledged() {
    let mut old = Cluster::of(WAVEFRONT.into(), 3, Some(&graph()), &[]);
    let (leader, file) = (old.leader(), old.dir.path().join("grid.wfa"));
    let (node, saved, is_done) = (old.node((leader + 1) % 3), AtomicU64::new(0), AtomicBool::new(false));
    let acknowledged = std::thread::scope(|scope| {
        scope.spawn(|| {
            for seq in (1..).take_while(|_| !is_done.load(SeqCst)) {
                node.write(seq, "meter", 3);
                saved.store(seq, SeqCst);
            }
        });
        let acknowledged = eventually("some writes", || Some(saved.load(SeqCst)).filter(|&seq| seq > 20));
        let backup = scope.spawn(|| node.download("/v1/backup"));
        old.kill(leader);
        let bytes = backup.join();
        is_done.store(true, SeqCst);
        std::fs::write(&file, bytes.unwrap()).unwrap();
        acknowledged
    });

    let new = restore(&file, 3);
    let values = new.nodes[2].values("count,bill");
    let count = values["count"].as_u64().unwrap();
    assert!(count >= acknowledged && values["bill"] == 6 * count, "{values} after {acknowledged}");
    assert_eq!(new.nodes[0].try_write(count + 2, json!([])).1["expected"], count + 1);

    // It is a cluster like any other, from its first wave on.
    let leader = eventually("a leader", || new.nodes[0].get("/v1/status")["leader"].as_str().map(str::to_owned));
    let nodes = ClusterFile::load(new.dir.path()).unwrap().nodes;
    let leader = nodes.iter().position(|node| node.name == leader).unwrap();
    kill_process(Pid::from_raw(nodes[leader].pid as i32).unwrap(), Signal::KILL).unwrap();
    new.nodes[(leader + 1) % 3].write(count + 1, "meter", 3);
    assert_eq!(new.nodes[(leader + 2) % 3].values("count")["count"], count + 1);
}

#[test]
fn files_of_different_clusters_are_refused_by_name() {
    let [pilot, real] = [(); 2].map(|()| Cluster::of(WAVEFRONT.into(), 1, Some(&graph()), &[]));
    Shell::of(&pilot).ok("backup monday.wfa");
    std::fs::copy(pilot.dir.path().join("monday.wfa"), real.dir.path().join("monday.wfa")).unwrap();
    let (shell, refusal) = (Shell::of(&real), "monday.wfa is of the cluster");
    shell.fails("backup tuesday.wfa --adds-to monday.wfa", refusal);
    shell.ok("backup tuesday.wfa");
    let new = tempfile::tempdir_in(&real.dir).unwrap();
    Shell(new.path().into()).fails("up --nodes 1 --restore ../monday.wfa --restore ../tuesday.wfa", refusal);
}
