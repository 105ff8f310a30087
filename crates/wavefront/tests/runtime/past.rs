//! The past by the clock, long histories, and alarms that are older than the history, on real processes.

use crate::common::shell::Shell;
use crate::common::{Cluster, Http, WAVEFRONT, eventually};
use serde_json::{Value, json};
use std::process::Command;

fn graph() -> Value {
    let limits = json!({"on_above": 100, "off_below": 50, "on_delay_ms": 300});
    json!({"sources": [{"name": "load", "initial": 0}, {"name": "chatter"}],
           "reactors": [{"name": "alarm", "kind": "threshold", "inputs": ["load"], "params": limits}]})
}

/// The wave and its time, once a later time has come.
fn write(node: &Http, seq: u64, source: &str, value: u64) -> (u64, u64) {
    let (_, receipt) = node.try_write(seq, json!([{"source": source, "value": value}]));
    let time_ms = receipt["time_ms"].as_u64().unwrap();
    eventually("time to pass", || {
        (node.get("/v1/read?signals=load")["time_ms"].as_u64() > Some(time_ms)).then_some(())
    });
    (receipt["wave"].as_u64().unwrap(), time_ms)
}

fn rfc3339(time_ms: u64) -> String {
    jiff::Timestamp::from_millisecond(time_ms as i64).unwrap().to_string()
}

fn raise(node: &Http, seq: u64) -> (u64, u64) {
    let crossing = write(node, seq, "load", 130);
    eventually("the alarm", || (node.values("alarm")["alarm"] == true).then_some(()));
    crossing
}

#[test]
fn a_time_finds_its_wave_behind_more_checkpoints_than_are_listed() {
    let mut cluster = Cluster::of(WAVEFRONT.into(), 3, Some(&graph()), &["bookmarks_max=2"]);
    let (shell, node, mut seqs) = (Shell::of(&cluster), cluster.node(0), 1..);
    let mut moments = vec![];
    for load in 1..=6 {
        moments.push((load, write(&node, seqs.next().unwrap(), "load", load)));
        seqs.by_ref().take(140).for_each(|seq| _ = node.write(seq, "chatter", seq));
        shell.ok("backup forces-a-checkpoint.wfa");
    }
    let leader = cluster.leader();
    cluster.kill(leader);
    let node = cluster.node((leader + 1) % 3);
    for &(load, (wave, time_ms)) in &moments {
        let read = |at: String| node.get(&format!("/v1/read?signals=load&at={at}"));
        let (frame, before) = (read(rfc3339(time_ms)), read((time_ms - 1).to_string()));
        assert_eq!((&frame["values"]["load"], &frame["time_ms"]), (&json!(load), &json!(time_ms)));
        assert_eq!(before["values"]["load"], load - 1);
        assert_eq!(node.get(&format!("/v1/explain?signal=load&at={}", time_ms + 1))["wave"], wave);
    }

    let (load, (wave, time_ms)) = moments[3];
    let at = rfc3339(time_ms);
    assert!(shell.ok(&format!("read load --at {at}")).ends_with(&format!("\tload\t{load}\n")));
    let explained = shell.ok(&format!("explain load --at {at}"));
    assert!(explained.starts_with(&format!("load changed in wave {wave} ")), "{explained}");
    shell.ok(&format!("export near.wfa --at {at}"));
    let archive =
        wavefront_core::history::Archive::open(std::fs::File::open(shell.0.join("near.wfa")).unwrap()).unwrap();
    let (first, last) = (archive.first().wave, archive.last().wave);
    assert!(moments[1].1.0 < first && first < wave && wave <= last && last < moments[5].1.0, "{first} to {last}");
    let offline = ["explain", "load", "--archive", "near.wfa", "--at", &at];
    assert_eq!(
        Command::new(WAVEFRONT).current_dir(&shell.0).args(offline).output().unwrap().stdout,
        explained.as_bytes()
    );
    shell.ok(&format!("export stretch.wfa --after {} --to {at}", rfc3339(moments[0].1.1)));

    shell.fails("read load --at 2020-01-01T00:00:00Z", "history");
    shell.fails("read load --at 2199-01-01T00:00:00Z", "yet to come");
    shell.fails("read load --at 1799154131", "looks like seconds");
    assert_eq!(node.call("GET", &format!("/v1/read?signals=load&wave=1&at={at}"), "").0, 400);
}

#[test]
fn a_delayed_alarm_is_explained_with_its_limit_and_the_write_that_crossed_it() {
    let cluster = Cluster::of(WAVEFRONT.into(), 1, Some(&graph()), &[]);
    let (shell, node) = (Shell::of(&cluster), cluster.node(0));
    let (crossed, _) = raise(&node, 1);
    write(&node, 2, "load", 170);
    let explained = node.get("/v1/explain?signal=alarm");
    let alarm = &explained["alarm"];
    assert_eq!((&explained["changed"], &alarm["rose"]["wave"]), (&json!(true), &explained["wave"]));
    assert_eq!((&alarm["params"]["on_above"], &alarm["crossed"]["wave"]), (&json!(100), &json!(crossed)));

    let text = shell.ok("explain alarm");
    for part in ["on_above 100", &format!("load crossed the limit with 130 in wave {crossed} "), "test wrote 130"] {
        assert!(text.contains(part), "{text}");
    }
}

#[test]
fn an_alarm_is_explained_as_it_rose_after_a_rewiring_a_restart_and_the_end_of_that_history() {
    let mut cluster = Cluster::of(WAVEFRONT.into(), 1, Some(&graph()), &["history_s=2"]);
    let node = cluster.node(0);
    let (wave, time_ms) = raise(&node, 1);
    let (later, _) = write(&node, 2, "load", 170);
    let mut changed = graph();
    changed["sources"][1]["initial"] = 999.into();
    changed["reactors"][0]["inputs"] = json!(["chatter"]);
    changed["reactors"][0]["params"]["on_above"] = 500.into();
    crate::common::write_graph(cluster.dir.path(), &changed);
    Shell::of(&cluster).ok("apply graph.json");
    cluster.kill(0);
    cluster.restart(0).unwrap();
    let restarted = node.write(3, "chatter", 998);
    eventually("history to expire", || {
        (node.get("/v1/status")["history_wave"].as_u64() > Some(restarted)).then_some(())
    });

    let explained = node.get("/v1/explain?signal=alarm");
    let alarm = &explained["alarm"];
    assert_eq!(alarm["crossed"], json!({"wave": wave, "time_ms": time_ms, "input": "load", "value": 130}));
    assert!(alarm["rose"]["time_ms"].as_u64() >= Some(time_ms + 300), "{alarm}");
    assert_eq!((&explained["last_change"], &alarm["params"]["on_above"]), (&alarm["rose"]["wave"], &json!(100)));
    assert_eq!(node.get("/v1/explain?signal=load")["last_change"], later);
}
