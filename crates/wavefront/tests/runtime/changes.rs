//! Changes of the graph on a running cluster.

use crate::common::shell::{Running, Shell};
use crate::common::{Cluster, Http, PATIENCE, WAVEFRONT, diamond, eventually, run};
use serde_json::{Value, json};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use wavefront::client::{Batch, Client, Error, Options};

fn apply(node: &Http, request: Value) -> (u16, Value) {
    node.call("POST", "/v1/graph", &request.to_string())
}

#[track_caller]
fn applied(node: &Http, graph: &Value, drop_state: &[&str]) -> u64 {
    let (status, body) = apply(node, json!({"graph": graph, "drop_state": drop_state}));
    assert_eq!(status, 200, "{body}");
    body["wave"].as_u64().unwrap()
}

#[track_caller]
fn assert_refused((status, body): (u16, Value), cause: &str) {
    assert!(status == 400 && body["message"].as_str().unwrap().contains(cause), "expected {cause:?}, got {body}");
}

/// Two feeders share six transformers. `check` is the substation less all transformers, so it must stay 0.
fn substation(on_first_feeder: usize) -> Value {
    let names: Vec<String> = (0..6).map(|n| format!("tx/{n}")).collect();
    let (first, second) = names.split_at(on_first_feeder);
    let all = [&["substation".to_owned()], &names[..]].concat();
    json!({
        "sources": names.iter().map(|name| json!({"name": name, "merge": "sum"})).collect::<Value>(),
        "reactors": [
            {"name": "feeder/a", "kind": "sum", "inputs": first},
            {"name": "feeder/b", "kind": "sum", "inputs": second},
            {"name": "substation", "kind": "sum", "inputs": ["feeder/a", "feeder/b"]},
            {"name": "check", "kind": "linear", "inputs": all, "params": {"weights": [1, -1, -1, -1, -1, -1, -1]}}]
    })
}

/// The diamond with a source before all others, so that removing it changes every signal's number.
fn diamond_with(source: &str) -> Value {
    let mut graph = diamond();
    graph["sources"].as_array_mut().unwrap().insert(0, json!({"name": source, "merge": "sum"}));
    graph
}

#[test]
fn apply_shows_a_plan_and_adds_removes_rewires_and_retunes_in_one_wave() {
    let cluster = Cluster::of(
        WAVEFRONT.into(),
        3,
        Some(&json!({
            "sources": [{"name": "a"}, {"name": "b"}],
            "reactors": [
                {"name": "energy", "kind": "total", "inputs": ["a"]},
                {"name": "scaled", "kind": "linear", "inputs": ["energy"], "params": {"weights": [1]}},
                {"name": "load", "kind": "sum", "inputs": ["a"]},
                {"name": "old", "kind": "max", "inputs": ["a", "b"]}]
        })),
        &[],
    );
    let (shell, node) = (Shell::of(&cluster), cluster.node(1));
    let file = r#"
        sources = [{name = "c", initial = 100}, {name = "a"}, {name = "b"}]
        reactors = [
            {name = "energy", kind = "total", inputs = ["a"]},
            {name = "scaled", kind = "linear", inputs = ["energy"], params = {weights = [10]}},
            {name = "load", kind = "sum", inputs = ["a", "b", "c"]},
            {name = "new", kind = "min", inputs = ["a", "b"]},
        ]"#;
    std::fs::write(shell.0.join("next.toml"), file).unwrap();
    (1..=2).for_each(|seq| _ = node.write(seq, "a", 3));
    let before = node.write(3, "b", 4);
    let mut sink = node.subscribe("signals=*");
    sink.frame();

    let plan = "add 2: c, new\nremove 1: old\nrewire 1: load\nretune 1: scaled\n";
    let dates = "from the edit's wave: load\n\
                 from the edit's wave, or for all times if the input has had no update: energy in scaled\n";
    assert_eq!(shell.ok("apply next.toml --dry-run"), format!("{plan}{dates}"));
    assert_eq!(node.values("scaled"), json!({"scaled": 6}));
    let said = shell.ok("apply next.toml");
    let frame = sink.frame();
    let date = jiff::Timestamp::from_millisecond(frame["time_ms"].as_i64().unwrap()).unwrap();
    assert_eq!(said, format!("{plan}from {date}: energy in scaled, load\nin force from wave {}\n", frame["wave"]));
    assert_eq!(frame["values"], json!({"c": 100, "new": 3, "load": 107, "scaled": 60}));
    assert_eq!(frame["removed"], json!(["old"]));
    cluster.node(2).write(4, "c", 0);
    cluster.node(0).write(5, "a", 1);
    assert_eq!(node.values("energy,load"), json!({"energy": 7, "load": 5}));
    assert!(shell.ok("apply next.toml").starts_with("no change\n"));

    // The past keeps the graph that it had.
    let read = |signals: &str, wave| node.call("GET", &format!("/v1/read?signals={signals}&wave={wave}"), "");
    let last_old = frame["wave"].as_u64().unwrap() - 1;
    assert_eq!(read("old,load", last_old).1["values"], json!({"old": 4, "load": 3}));
    assert_refused(read("new", last_old), "new");
    assert_refused(node.call("GET", "/v1/subscribe?signals=old", ""), "old");
    let mut resumed = cluster.node(2).subscribe(&format!("signals=old,new,load&after={}", before - 1));
    assert_eq!(resumed.frame()["values"], json!({"old": 4}));
    let again = resumed.frame();
    assert_eq!((&again["values"], &again["removed"]), (&json!({"new": 3, "load": 107}), &json!(["old"])));

    std::fs::write(shell.0.join("bad.toml"), file.replace("\"min\"", "\"least\"")).unwrap();
    shell.fails("apply bad.toml", "line 7");
}

#[test]
fn an_edit_names_only_what_differs() {
    let cluster = Cluster::of(WAVEFRONT.into(), 3, Some(&substation(3)), &[]);
    let (shell, node) = (Shell::of(&cluster), cluster.node(1));
    node.write(1, "tx/0", 5);
    let edit = "edit --disconnect tx/0 feeder/a --connect tx/0 feeder/b --source tx/6 --reactor new max tx/0,tx/6";
    let plan = "add 2: tx/6, new\nrewire 2: feeder/a, feeder/b\n";
    let dated = ": tx/0 in feeder/a, tx/0 in feeder/b\n";
    assert_eq!(shell.ok(&format!("{edit} --dry-run")), format!("{plan}from the edit's wave{dated}"));
    let said = shell.ok(edit);
    assert!(
        said.starts_with(&format!("{plan}from 2")) && said.contains(&format!("Z{dated}in force from wave ")),
        "{said}"
    );
    assert!(shell.ok(edit).starts_with("no change\n"));
    assert_eq!(node.values("feeder/*,new"), json!({"feeder/a": 0, "feeder/b": 5, "new": 5}));

    assert!(shell.ok("edit --retune check offset -3").starts_with("retune 1: check\n"));
    std::fs::write(shell.0.join("edit.toml"), r#"remove = ["new", "tx/6"]"#).unwrap();
    shell.fails("edit edit.toml", "the state of tx/6");
    shell.ok("edit edit.toml --drop-state tx/6");
    let (status, body) = apply(&node, json!({"edit": {"rewire": [{"name": "feeder/a", "add": ["tx/0"]}]}}));
    assert_eq!((status, &body["plan"]["rewired"]), (200, &json!(["feeder/a"])));
    assert_eq!(node.values("check"), json!({"check": 2}));
    assert_refused(apply(&node, json!({})), "either");
}

#[test]
fn moving_a_transformer_between_feeders_never_changes_the_total() {
    let cluster = Cluster::of(WAVEFRONT.into(), 3, Some(&substation(3)), &[]);
    let mut sink = cluster.node(2).subscribe("signals=substation,check,feeder/*&empty=true");
    let mut last = sink.frame()["wave"].as_u64().unwrap();
    let (is_over, mut waves) = (AtomicBool::new(false), vec![]);
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            let write = |seq: u64| cluster.node(1).write(seq, &format!("tx/{}", seq % 6), 1);
            (1..).take_while(|&seq| seq <= 6 || !is_over.load(Relaxed)).map(write).collect()
        });
        eventually("load on every transformer", || (cluster.node(0).values("tx/0")["tx/0"] != 0).then_some(()));
        let moves = scope.spawn(|| [4, 1, 5, 2].map(|split| applied(&cluster.node(0), &substation(split), &[])));
        let moves = moves.join();
        is_over.store(true, Relaxed);
        waves = writer.join().unwrap();
        let (moves, mut total) = (moves.unwrap(), 0);
        while last < moves[3].max(*waves.last().unwrap()) {
            let frame = sink.frame();
            last += 1;
            assert_eq!(frame["wave"], last);
            total = frame["values"]["substation"].as_u64().unwrap_or(total);
            assert_eq!(total, waves.iter().filter(|&&wave| wave <= last).count() as u64, "{frame}");
            assert_eq!(frame["values"]["check"], Value::Null, "{frame}");
            assert!(!moves.contains(&last) || frame["values"]["feeder/a"].is_u64(), "{frame}");
        }
    });
}

#[test]
fn a_change_that_drops_state_is_refused_unless_asked_for_by_name() {
    let graph = |kind: &str| {
        let counted = json!({"name": "meter", "kind": kind, "inputs": ["a"]});
        json!({"sources": [{"name": "a"}], "reactors": [counted]})
    };
    let cluster = Cluster::of(WAVEFRONT.into(), 3, Some(&graph("total")), &[]);
    let (shell, node) = (Shell::of(&cluster), cluster.node(0));
    node.write(1, "a", 5);
    std::fs::write(shell.0.join("next.json"), graph("count").to_string()).unwrap();
    shell.fails("apply next.json", "the state of meter: keep them, or name them with --drop-state");
    shell.fails("apply next.json --drop-state a", "the state of meter");
    assert_refused(apply(&node, json!({"graph": {}, "drop_state": ["meter"]})), "the state of a");
    assert_eq!(node.values("meter"), json!({"meter": 5}));

    let shown = node.get("/v1/graph");
    assert!(shell.ok("apply next.json --drop-state meter").contains("drop the state of 1: meter"));
    assert_eq!(node.values("a,meter"), json!({"a": 5, "meter": 0}));
    let stale = json!({"graph": shown["graph"], "base": shown["id"], "drop_state": ["meter"]});
    assert_refused(apply(&node, stale), "changed since the plan");
}

#[test]
fn a_batch_sent_again_is_recognised_even_if_its_source_is_gone() {
    let mut cluster = Cluster::of(WAVEFRONT.into(), 3, Some(&diamond_with("spare")), &[]);
    let waves = [cluster.node(0).write(1, "in/a", 7), cluster.node(0).write(2, "spare", 1)];
    applied(&cluster.node(0), &diamond(), &["spare"]);
    for index in 0..3 {
        cluster.kill(index);
    }
    (0..3).for_each(|index| cluster.restart(index).unwrap());
    let node = cluster.node(1);
    assert_eq!([node.write(1, "in/a", 7), node.write(2, "spare", 1)], waves);
    assert_refused(node.try_write(3, json!([{"source": "spare", "value": 1}])), "spare");
    node.write(3, "in/a", 1);
    assert_eq!(node.values("total"), json!({"total": 8}));
}

#[test]
fn the_rust_client_writes_and_listens_through_changes_and_the_leaders_death() {
    let mut cluster = Cluster::of(WAVEFRONT.into(), 3, Some(&diamond_with("spare/0")), &[]);
    run(async {
        let options = Options { call_timeout: PATIENCE, ..Options::default() };
        let connect = async || Client::connect_with([&cluster.nodes()[0].http], options.clone()).await.unwrap();
        let (resolver, client) = (connect().await, connect().await);
        let (a, spare) =
            (resolver.source::<i64>("in/a").await.unwrap(), client.source::<i64>("spare/0").await.unwrap());
        let mut sink = client.sink(["total", "zero", "spare/*"]);
        sink.next().await.unwrap();
        let (mut writer, mut pending, leader) = (client.writer(), vec![], cluster.leader());
        for round in 1..=3 {
            if round == 3 {
                cluster.kill(leader);
            }
            let (node, graph) = (cluster.node((leader + 1) % 3), diamond_with(&format!("spare/{round}")));
            let change = tokio::task::spawn_blocking(move || applied(&node, &graph, &["spare/*"]));
            while !change.is_finished() {
                pending.push(writer.send(Batch::new().with(&a, 1)).await.unwrap());
            }
            change.await.unwrap();
        }
        let (count, last) = (pending.len() as i64 + 1, writer.write(Batch::new().with(&a, 1)).await.unwrap());
        futures_util::future::try_join_all(pending).await.unwrap();
        let (mut total, mut spares) = (0, vec![]);
        loop {
            let frame = sink.next().await.unwrap();
            assert!(frame.value("zero").is_none());
            total = frame.get::<i64>("total").map_or(total, Result::unwrap);
            let added = frame.iter().filter(|(name, _)| name.starts_with("spare/"));
            spares.extend(frame.removed.iter().cloned().chain(added.map(|(name, _)| name.to_owned())));
            if frame.wave >= last.wave {
                break;
            }
        }
        assert_eq!(total, count);
        assert_eq!(spares, [0, 1, 1, 2, 2, 3].map(|n| format!("spare/{n}")));
        let refusal = writer.write(Batch::new().with(&spare, 1)).await;
        assert!(matches!(&refusal, Err(Error::Rejected(cause)) if cause.contains("spare/0")), "{refusal:?}");
    });
}

#[test]
fn a_cluster_grown_from_one_node_to_nine_spreads_its_reactors() {
    let each = |entry: fn(usize) -> Value| (0..90).map(entry).collect::<Value>();
    let graph = json!({
        "sources": each(|n| json!({"name": format!("in/{n}")})),
        "reactors": each(|n| json!({"name": format!("energy/{n}"), "kind": "total", "inputs": [format!("in/{n}")]})),
    });
    let cluster = Cluster::of(WAVEFRONT.into(), 1, Some(&graph), &[]);
    let node = cluster.node(0);
    node.write(1, "in/7", 5);
    let mut sink = node.subscribe("signals=energy/7");
    sink.frame();
    let _joiners: Vec<Running> = (1..9).map(|index| cluster.join(index)).collect();
    // The founder's cut has four cells, whose eight runners cannot reach nine nodes.
    eventually("every node to run a share", || {
        let status = node.get("/v1/status");
        let shares = status["nodes"].as_array()?.iter().map(|node| node["reactors"].as_u64().unwrap());
        (shares.filter(|share| (1..=40).contains(share)).count() == 9).then_some(())
    });
    node.write(2, "in/7", 1);
    assert_eq!(sink.frame()["values"], json!({"energy/7": 6}));
}
