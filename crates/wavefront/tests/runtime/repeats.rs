//! A batch that is sent again gets its own receipt, and a writer that does not know the outcome says how to learn it.

use crate::common::shell::{Running, Shell};
use crate::common::{Cluster, eventually, run};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use std::io::Read;
use std::process::Stdio;
use wavefront::client::{Batch, Client, Error, WriterPool};
use wavefront::{Update, Value};

#[test]
fn a_write_gets_its_receipt_after_one_of_its_sources_is_removed() {
    let cluster = Cluster::start(1);
    let shell = Shell::of(&cluster);
    let write = "write in/a 1 ratio 9007199254740993 --writer w --json --seq";
    let receipt = shell.ok(&format!("{write} 1"));
    shell.ok("edit --remove ratio --drop-state ratio");
    assert_eq!(shell.ok(&format!("{write} 1")), receipt);
    shell.fails(&format!("{write} 2"), "ratio");
    assert_eq!(cluster.node(0).values("total")["total"], 1);
}

const BIG: i64 = (1 << 60) + 1;

fn retype(cluster: &Cluster, value_type: &str) {
    let edit = json!({"sources": [{"name": "stamp", "type": value_type}]});
    let answer = cluster.node(0).call("POST", "/v1/graph", &json!({"edit": edit, "drop_state": ["*"]}).to_string());
    assert_eq!(answer.0, 200, "{}", answer.1);
}

#[test]
fn a_write_gets_its_receipt_after_one_of_its_sources_has_got_another_type() {
    let cluster = Cluster::start(1);
    let shell = Shell::of(&cluster);
    for (seq, [before, after]) in (1..).zip([["int", "float"], ["float", "int"]]) {
        let write = |stamp: i64| format!("write in/a 1 stamp {stamp} --writer w --json --seq {seq}");
        retype(&cluster, before);
        let receipt = shell.ok(&write(BIG));
        retype(&cluster, after);
        assert_eq!(shell.ok(&write(BIG)), receipt);
        shell.fails(&write(BIG + 1000), "other updates");
    }
    assert_eq!(cluster.node(0).values("total")["total"], 2);
}

#[test]
#[should_panic = "an open bug"]
fn so_does_one_that_is_repeated_with_the_new_graphs_numbers() {
    let cluster = Cluster::start(1);
    let mut receipts = Vec::new();
    for value_type in ["int", "float"] {
        retype(&cluster, value_type);
        run(async {
            let client = Client::connect([&cluster.nodes()[0].http]).await.unwrap();
            let (found, graph) = client.signals(&["stamp"]).await.unwrap();
            let update = Update::new(found[0].id, 0, Value::Int(BIG));
            receipts.push(client.named_writer("w", 1).write(Batch::of_updates(graph, [update].into_iter())).await.ok());
        });
    }
    assert!(receipts[0].is_some());
    assert_eq!(receipts[0], receipts[1], "an open bug");
}

#[test]
fn a_writer_without_a_name_is_not_taken_for_one_that_was_dropped() {
    let cluster = Cluster::start(1);
    run(async {
        let client = Client::connect([&cluster.nodes()[0].http]).await.unwrap();
        let batch = Batch::new().with(&client.source("in/a").await.unwrap(), 1);
        client.named_writer("first", 1).write(batch.clone()).await.unwrap();
        client.read(["total"]).await.unwrap();
        let mut nameless = client.named_writer("", 1);
        assert!(matches!(nameless.write(batch).await, Err(Error::Invalid(_))));
        assert_eq!(nameless.next_seq(), 1);
        assert!(matches!(WriterPool::<()>::new(&client).add("", 1), Err(Error::Invalid(_))));
    });
}

#[test]
fn a_write_that_is_interrupted_says_how_to_repeat_it() {
    let cluster = Cluster::start(1);
    let shell = Shell::of(&cluster);
    let pid = |id: u32| Pid::from_raw(id as i32).unwrap();
    for signal in [Signal::INT, Signal::TERM] {
        // The first run that is still there when it has begun to take signals.
        let mut before = 0;
        let said = eventually("an interrupted write", || {
            before = cluster.node(0).values("total")["total"].as_i64().unwrap();
            let mut write = Running::start(shell.command("write in/a 1").stdout(Stdio::null()).stderr(Stdio::piped()));
            while !takes_signals(write.id()) && write.try_wait().unwrap().is_none() {}
            let _ = write.try_wait().unwrap().is_none() && kill_process(pid(write.id()), signal).is_ok();
            let mut said = String::new();
            write.stderr.take().unwrap().read_to_string(&mut said).unwrap();
            (!write.wait().unwrap().success()).then_some(said)
        });
        let flags = said.split_once("repeat it with ").unwrap().1.split_once(',').unwrap().0.replace('\'', "");
        shell.ok(&format!("write in/a 1 {flags}"));
        assert_eq!(cluster.node(0).values("total")["total"], before + 1);
    }
}

fn takes_signals(pid: u32) -> bool {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    let caught = status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("SigCgt:")?.trim(), 16).ok());
    caught.is_some_and(|caught| caught >> (Signal::TERM.as_raw() - 1) & 1 == 1)
}

#[test]
fn a_write_tries_to_connect_for_as_long_as_it_is_told() {
    let mut cluster = Cluster::start(1);
    let shell = Shell::of(&cluster);
    cluster.kill(0);
    let mut write = Running::start(shell.command("write in/a 1 --timeout-s 600").stdout(Stdio::null()));
    std::thread::sleep(wavefront::client::Options::default().call_timeout + std::time::Duration::from_secs(2));
    cluster.restart(0).unwrap();
    assert!(write.wait().unwrap().success());
    assert_eq!(cluster.node(0).values("total")["total"], 1);
}
