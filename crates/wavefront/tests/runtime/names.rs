//! Names for keys, through the routes, the commands and the Rust client.

use crate::common::shell::Shell;
use crate::common::{Cluster, Http, WAVEFRONT, eventually, run};
use serde_json::{Value, json};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use wavefront::client::{AnyKey, Batch, Client, Error, key_of};

/// They have one key.
pub const RIVALS: [&str; 2] = ["M1764FE24BF9FBE", "M0C4580AC29794C"];
const AT_MS: u64 = 1_767_225_600_000;
const F_12: u64 = 1_798_161_028_137_145;

pub fn graph() -> Value {
    let space = json!({"expected": 100, "retain_days": 36_500});
    json!({
        "keys": {"meter": space, "feeder": space, "tx": {"expected": 10, "retain_days": 1}},
        "sources": [
            {"name": "meter/name", "per": "meter", "type": "name"},
            {"name": "feeder/name", "per": "feeder", "type": "name"},
            {"name": "feeder_of", "per": "meter", "maps_to": "feeder"},
            {"name": "wh", "per": "meter"}, {"name": "rating", "per": "tx"}, {"name": "plain"}],
        "reactors": [
            {"name": "used", "kind": "total", "per": "meter", "inputs": ["wh"]},
            {"name": "feeder/used", "kind": "group_sum", "per": "feeder", "inputs": ["feeder_of", "used"]},
            {"name": "most", "kind": "top", "inputs": ["used"], "params": {"n": 2}}],
    })
}

pub fn start(nodes: usize) -> (Cluster, Http, Shell) {
    let cluster = Cluster::of(WAVEFRONT.into(), nodes, Some(&graph()), &[]);
    let (node, shell) = (cluster.node(0), Shell::of(&cluster));
    (cluster, node, shell)
}

pub fn reading(key: impl Into<Value>, second: u64, value: i64) -> Value {
    json!({"source": "wh", "key": key.into(), "at_ms": AT_MS + 1000 * second, "value": value})
}

fn mapping(key: &str, feeder: impl Into<Value>) -> Value {
    json!({"source": "feeder_of", "key": key, "at_ms": AT_MS - 1000, "value": feeder.into()})
}

#[track_caller]
fn write(node: &Http, seq: u64, updates: Value) -> u64 {
    let (status, receipt) = node.try_write(seq, updates);
    assert_eq!(status, 200, "{receipt}");
    receipt["wave"].as_u64().unwrap()
}

fn save(node: &Http, space: &str, names: &[&str]) -> (u16, Value) {
    node.call("POST", "/v1/names", &json!({"space": space, "names": names}).to_string())
}

pub fn keys(node: &Http, signal: &str) -> Value {
    node.values(signal)[signal]["keys"].take()
}

#[track_caller]
pub fn is_refused((status, body): (u16, Value), code: &str, cause: &str) {
    let is_right = body["error"] == code && body["message"].as_str().unwrap().contains(cause);
    assert!(is_right && status == if code == "name_taken" { 409 } else { 400 }, "{status} {body}");
}

#[test]
fn every_route_takes_and_prints_names() {
    let (cluster, node, _) = start(3);
    let (other, odd) = (cluster.node(1), "<b>\"=1\" & é\\");
    let mut sink = other.subscribe("signals=feeder_of,most&keys=LV1.101+Load+1,7");
    sink.frame();
    let first = "LV1.101 Load 1";
    let updates =
        [mapping(first, "F-12"), mapping(odd, 3), reading(first, 0, 50), reading(odd, 0, 7), reading("007", 0, 9)];
    let wave = write(&node, 1, json!(updates));
    let ranked = json!([[first, 50], [7, 9]]);
    assert_eq!(sink.frame()["values"], json!({"feeder_of": {"changed": {first: "F-12"}}, "most": ranked}));

    assert_eq!(keys(&other, "used"), json!({first: 50, odd: 7, "7": 9}));
    assert_eq!(keys(&other, "feeder/used"), json!({"F-12": 50, "3": 7, u64::MAX.to_string(): 9}));
    assert_eq!(keys(&other, "feeder/name"), json!({F_12.to_string(): "F-12"}));
    assert_eq!(
        other.values(&format!("feeder/used&keys={F_12}&wave={wave}"))["feeder/used"]["keys"],
        json!({"F-12": 50})
    );
    assert_eq!(save(&node, "feeder", &["F-12", "007"]).1, json!({"keys": [F_12, 7]}));
    assert_eq!(other.get(&format!("/v1/names?space=feeder&keys=7,{F_12}")), json!({"names": [null, "F-12"]}));
    assert_eq!(other.get(&format!("/v1/names?space=meter&keys={F_12}")), json!({"names": [null]}));

    let (times, asked) = (format!("from_ms={}&to_ms={}", AT_MS - 1000, AT_MS + 1000), "key=LV1.101%20Load%201");
    let mapped = json!({first: [[AT_MS - 1000, "F-12"]], odd: [[AT_MS - 1000, 3]]});
    assert_eq!(other.get(&format!("/v1/series?signal=feeder_of&{times}"))["keys"], mapped);
    assert_eq!(other.get(&format!("/v1/series?signal=wh&{times}&{asked}"))["rows"], json!([[AT_MS, 50]]));
    assert!(other.get(&format!("/v1/gaps?signal=wh&{times}"))["keys"][odd].is_array());
    let why = other.get(&format!("/v1/explain?signal=feeder/used&key=F-12&wave={wave}"));
    let account = why["signals"].as_array().unwrap().iter().find(|it| it["name"] == "feeder_of").unwrap();
    let written = &account["updates"][0];
    assert_eq!([&why["key"], &written["key"], &written["value"]], ["F-12", first, "F-12"], "{why}");
    assert_eq!(other.get("/v1/top?name=used&limit=2")["top"], ranked);
    let one = other.get(&format!("/v1/key?per=meter&{asked}"));
    assert!(one["key"] == first && one.to_string().contains(r#"{"keys":{"LV1.101 Load 1":"F-12"}}"#), "{one}");
    assert_eq!(other.get(&format!("/v1/signal?name=used&{asked}"))["signal"]["value"], json!({"keys": {first: 50}}));

    // A late reading and a withdrawal find the same key, and a name outlives its readings.
    write(
        &other,
        2,
        json!([reading(first, 5, 1), reading(key_of(first), 2, 10), {"source": "wh", "key": odd, "at_ms": AT_MS, "value": null}]),
    );
    assert_eq!(keys(&node, "used"), json!({first: 61, odd: 0, "7": 9}));
    write(&node, 3, json!([{"source": "wh", "key": "early", "at_ms": 7_000_000_000_000_u64, "value": 1}]));
    assert_eq!(other.get("/v1/set-aside?signals=wh")["signals"][0]["readings"][0]["key"], "early");
}

#[test]
fn a_bad_request_names_its_cause_and_saves_no_name() {
    let (_cluster, node, shell) = start(1);
    let of = |source: &str, key: &str, value: Value| json!({"source": source, "key": key, "value": value});
    for (update, cause) in [
        (reading("a,b", 0, 1), "no commas"),
        (reading(" a", 0, 1), "no spaces around"),
        (reading("a".repeat(129), 0, 1), "128 bytes"),
        (reading("-3", 0, 1), "must be whole"),
        (mapping("A", "F\n"), "control characters"),
        (of("wh", "A", json!("F-12")), "not of type int"),
        (of("rating", "A", json!(1)), "have no names"),
        (of("plain", "A", json!(1)), "have no names"),
        (of("nothing", "A", json!(1)), "no such source"),
        (of("meter/name", "A", json!("A")), "cannot be written"),
    ] {
        is_refused(node.try_write(1, json!([reading("good", 0, 1), update])), "invalid", cause);
    }
    is_refused(node.try_write(1, json!([reading(RIVALS[0], 0, 1), reading(RIVALS[1], 0, 1)])), "name_taken", RIVALS[0]);
    is_refused(save(&node, "meter", &["good", ""]), "invalid", "1 to 128");
    is_refused(save(&node, "meter", &["good"; 1001]), "invalid", "1000 entries");
    is_refused(save(&node, "tx", &["good"]), "invalid", "no names");
    is_refused(save(&node, "nothing", &["good"]), "invalid", "none of that name");
    is_refused(node.call("GET", "/v1/read?signals=rating&keys=A", ""), "invalid", "no names");
    assert_eq!(node.values("used&keys=unseen")["used"], json!({"keys": {}}));
    shell.fails("write wh true --key good", "not of type int");
    shell.fails("write used 1 --key good", "only sources");
    shell.fails("write rating 1 --key good", "no names");
    shell.fails(&format!("write meter/name \"good\" --key {}", key_of("good")), "cannot be written");
    shell.fails("series meter/name --from 2026-01-01T00:00:00Z", "keeps names");
    shell.fails("read used --keys 1.5", "must be whole");
    run(async {
        let client = Client::connect([&node.0]).await.unwrap();
        let (signals, graph) = client.signals(&["meter/name"]).await.unwrap();
        let forged = "good".parse::<AnyKey>().unwrap().into_name().unwrap().update(signals[0].id);
        let refusal = client.writer().write(Batch::of_updates(graph, [forged].into_iter())).await;
        assert!(matches!(refusal, Err(Error::Rejected(cause)) if cause.contains("cannot be written")));
    });
    assert_eq!([keys(&node, "meter/name"), keys(&node, "feeder/name"), keys(&node, "wh")], [(); 3].map(|()| json!({})));
}

#[test]
fn of_two_names_that_race_for_a_key_on_two_nodes_exactly_one_counts() {
    let cluster = Cluster::of(WAVEFRONT.into(), 3, Some(&json!({"sources": [{"name": "plain"}]})), &[]);
    for round in 0..8 {
        let (space, source) = (format!("s{round}"), format!("wh{round}"));
        let sources = json!([{"name": source, "per": space, "merge": "sum"}, {"name": format!("{space}/name"), "per": space, "type": "name"}]);
        let edit = json!({"keys": {&space: {"expected": 10, "retain_days": 1}}, "sources": sources});
        assert_eq!(cluster.node(0).call("POST", "/v1/graph", &json!({"edit": edit}).to_string()).0, 200);
        let race = |nth: usize| {
            let updates = json!([{"source": source, "key": RIVALS[nth], "value": nth + 1}]);
            let body = json!({"writer": format!("{round}/{nth}"), "seq": 1, "updates": updates});
            cluster.node(nth + 1).call("POST", "/v1/write", &body.to_string())
        };
        let answers =
            std::thread::scope(|scope| [0, 1].map(|nth| scope.spawn(move || race(nth))).map(|it| it.join().unwrap()));
        let winner = usize::from(answers[0].0 != 200);
        is_refused(answers[1 - winner].clone(), "name_taken", RIVALS[winner]);
        assert_eq!(keys(&cluster.node(0), &source), json!({RIVALS[winner]: winner + 1}));
        let path = format!("/v1/read?signals={source}&keys={}", RIVALS[1 - winner]);
        is_refused(cluster.node(0).call("GET", &path, ""), "name_taken", RIVALS[winner]);
    }
}

#[test]
fn names_outlast_failures_restarts_replay_and_a_restore() {
    let (mut cluster, node, shell) = start(3);
    // Its write never came, as when its node died between the two.
    assert_eq!(save(&cluster.node(2), "meter", &[RIVALS[0]]).0, 200);
    let leader = cluster.leader();
    cluster.kill(leader);
    let survivor = cluster.node((leader + 1) % 3);
    is_refused(survivor.try_write(1, json!([reading(RIVALS[1], 0, 9)])), "name_taken", RIVALS[0]);
    let updates = json!([mapping("A", "F-12"), reading("A", 0, 5), reading(RIVALS[0], 0, 6)]);
    let wave = write(&survivor, 1, updates.clone());
    (0..3).filter(|&nth| nth != leader).for_each(|nth| cluster.kill(nth));
    (0..3).for_each(|nth| cluster.restart(nth).unwrap());
    assert_eq!(write(&node, 1, updates), wave);
    assert!(shell.ok("replay").contains("equal to the cluster"));
    let mut other = graph();
    other["reactors"][0]["inputs"] = json!(["wh", "wh"]);
    std::fs::write(shell.0.join("other.json"), other.to_string()).unwrap();
    let differences = shell.ok("replay --graph other.json --signals used --each");
    assert_eq!(differences.lines().filter(|line| line.contains(r#""A":10"#)).count(), 2, "{differences}");
    shell.ok("backup all.wfa");
    let restored = crate::backup::restore(&shell.0.join("all.wfa"), 2);
    for node in [&node, &restored.nodes[1]] {
        is_refused(save(node, "meter", &[RIVALS[1]]), "name_taken", RIVALS[0]);
        assert_eq!(keys(node, "used"), json!({"A": 5, RIVALS[0]: 6}));
        assert_eq!(keys(node, "feeder_of"), json!({"A": "F-12"}));
    }
}

#[test]
fn edits_keep_names_until_their_source_is_dropped() {
    let (cluster, node, shell) = start(2);
    let edit = |edit: Value, flags: &str| {
        std::fs::write(shell.0.join("edit.json"), edit.to_string()).unwrap();
        shell.ok(&format!("edit edit.json {flags}"));
    };
    let updates = json!([mapping(RIVALS[0], "F-12"), reading(RIVALS[0], 0, 5)]);
    let wave = write(&node, 1, updates.clone());
    edit(
        json!({"reactors": [{"name": "again", "kind": "total", "per": "meter", "inputs": ["wh"]}]}),
        "--from 2025-01-01T00:00:00Z",
    );
    assert_eq!(keys(&cluster.node(1), "again"), json!({RIVALS[0]: 5}));

    edit(json!({"sources": [{"name": "feeder_of", "per": "meter"}]}), "");
    assert_eq!(keys(&node, "feeder_of"), json!({RIVALS[0]: F_12}));
    assert_eq!(write(&node, 1, updates.clone()), wave, "a repeat gets its receipt, though it no longer fits");
    shell.fails("edit --remove meter/name", "--drop-state");
    edit(json!({"remove": ["meter/name"]}), "--drop-state meter/name");
    assert_eq!(keys(&node, "used"), json!({key_of(RIVALS[0]).to_string(): 5}));
    assert_eq!(write(&node, 1, updates), wave);
    is_refused(node.try_write(2, json!([reading(RIVALS[0], 1, 1)])), "invalid", "no names");

    // No node's cache knows the name any more, and a key that was hashed before gets one now.
    edit(json!({"sources": [{"name": "meter/name", "per": "meter", "type": "name"}]}), "");
    assert_eq!(save(&node, "meter", &[RIVALS[1]]).0, 200);
    assert_eq!(keys(&cluster.node(1), "used"), json!({RIVALS[1]: 5}));
}

#[test]
fn the_past_of_a_removed_signal_is_read_by_name() {
    let (_cluster, node, shell) = start(1);
    let first = write(&node, 1, json!([reading("north", 0, 5)]));
    write(&node, 2, json!([reading("north", 1, 2)]));
    shell.ok("edit --remove most --drop-state most");
    shell.ok("edit --remove feeder/used --drop-state feeder/used");
    shell.ok("edit --remove used --drop-state used");
    let read = node.get(&format!("/v1/read?signals=used&keys=north&wave={first}"));
    assert_eq!(read["values"]["used"]["keys"], json!({"north": 5}));
    let frame = node.subscribe(&format!("signals=wh,used&keys=north&after={first}")).frame();
    assert_eq!(frame["values"]["used"]["changed"], json!({"north": 7}), "{frame}");
}

#[test]
fn commands_take_and_print_names_that_stay_text_in_a_spreadsheet() {
    let (_cluster, node, shell) = start(1);
    let (at, times) = ("--at 2026-01-01T00:00:00Z", "--from 2026-01-01T00:00:00Z --to 2026-01-01T00:00:01Z");
    shell.ok(&format!("write feeder_of \"@F\" wh 5 --key =SUM(\"x\") {at}"));
    let value = |line: String| line.trim().rsplit('\t').next().unwrap().to_owned();
    assert_eq!(value(shell.ok("read feeder_of --keys =SUM(\"x\"),7")), r#"{"keys":{"=SUM(\"x\")":"@F"}}"#);
    assert_eq!(value(shell.ok("watch feeder/used --keys @F --frames 1")), r#"{"keys":{"@F":5}}"#);
    assert_eq!(value(shell.ok("read most")), r#"[["=SUM(\"x\")",5]]"#);
    let exported = shell.ok(&format!("series feeder_of {times}"));
    assert_eq!(exported, "key,time,value\n\"\t=SUM(\"\"x\"\")\",2026-01-01T00:00:00Z,\"\t@F\"\n");
    assert!(shell.ok(&format!("series wh {times} --json")).contains(r#""key":"=SUM(\"x\")""#));
    assert_eq!(shell.ok(&format!("series wh {times} --key =SUM(\"x\")")), "time,value\n2026-01-01T00:00:00Z,5\n");
    assert!(shell.ok(&format!("gaps wh {times}")).contains("\n\"\t=SUM("));
    assert!(shell.ok("explain feeder/used --key @F").contains(r#"wrote "@F" (seq 1, key "=SUM(\"x\")""#));
    shell.ok("write wh 1 --key early --at 2190-01-01T00:00:00Z");
    assert!(shell.ok("set-aside").contains("(key \"early\", wave"));
    shell.ok(&format!("write wh 1 --key {}", RIVALS[0]));
    shell.fails(&format!("write wh 2 --key {}", RIVALS[1]), RIVALS[0]);
    shell.fails(&format!("read wh --keys {}", RIVALS[1]), RIVALS[0]);

    // What is exported is imported as the same names.
    std::fs::write(shell.0.join("again.csv"), exported).unwrap();
    shell.ok(&format!("series feeder_of {times} -o again.parquet"));
    for file in ["again.csv", "again.parquet"] {
        let update = serde_json::from_str::<Value>(&shell.ok(&format!("import {file} --source feeder_of --dry-run")));
        assert_eq!(
            update.unwrap(),
            json!({"source": "feeder_of", "key": "=SUM(\"x\")", "value": "@F", "at_ms": AT_MS})
        );
    }
    assert_eq!(keys(&node, "meter/name").as_object().unwrap().len(), 3);
}

#[test]
fn an_import_saves_its_names_first_or_imports_nothing() {
    let (_cluster, node, shell) = start(1);
    let import = |file: &str, rows: &str, flags: &str| {
        std::fs::write(shell.0.join(file), rows).unwrap();
        format!("import {file} {flags}")
    };
    let time = "2026-01-01T00:00Z";
    let rows = format!(
        "meter,time,value\nnorth,{time},F-12\n4711-0815,{time},12/3\n007,{time},-1\n{},{time},F-12\n",
        RIVALS[0]
    );
    shell.ok(&import("feeders.csv", &rows, "--source feeder_of --dry-run"));
    assert_eq!(keys(&node, "meter/name"), json!({}));
    shell.ok("import feeders.csv --source feeder_of");
    assert_eq!(keys(&node, "feeder_of"), json!({"north": "F-12", "4711-0815": "12/3", "7": -1, RIVALS[0]: "F-12"}));

    shell.ok(&import(
        "wide.csv",
        &format!("time,north (Wh),south (Wh)\n{time},1,2\n"),
        "--source wh --unit Wh --hash-keys=names",
    ));
    let rows = format!("meter,time,value\n\"a,b\",{time},4\neast,{time},8\nX,{time},16\n");
    shell.fails(&import("odd.csv", &rows, "--source wh"), "no commas");
    shell.ok("import odd.csv --source wh --hash-keys --key X=west");
    let used = json!({"north": 1, "south": 2, key_of("a,b").to_string(): 4, "east": 8, "west": 16});
    assert_eq!(keys(&node, "used"), used);

    let rows = format!("meter,time,value\nnew,{time},32\n{},{time},64\n", RIVALS[1]);
    shell.fails(&import("taken.csv", &rows, "--source wh"), RIVALS[0]);
    shell.fails("import taken.csv --source rating", "--hash-keys");
    shell.fails("import taken.csv --source meter/name", "cannot be written");
    let rows = format!("meter,time,value\ncafe\u{301},{time},1\n");
    shell.fails(&import("accent.csv", &rows, "--source wh --hash-keys"), &key_of("cafe\u{301}").to_string());
    assert_eq!(keys(&node, "used"), used);
}

#[test]
fn the_rust_client_saves_names_before_a_batch_and_reads_many_back() {
    const METERS: usize = 60_000;
    let (cluster, node, _) = start(3);
    run(async {
        let client = Client::connect([&node.0]).await.unwrap();
        let [wh, feeder_of, rating] = [
            client.source::<i64>("wh").await.unwrap(),
            client.source("feeder_of").await.unwrap(),
            client.source("rating").await.unwrap(),
        ];
        let (mut writer, mut batch) = (client.writer(), Batch::new());
        let (key, feeder) = (batch.key(&feeder_of, RIVALS[0]), batch.mapped(&feeder_of, "F-12"));
        batch.push(&feeder_of, key, feeder);
        for nth in 0..METERS {
            let key = batch.key(&wh, &format!("meter {nth}"));
            batch.push(&wh, key, nth as i64);
        }
        writer.write(batch).await.unwrap();

        let other = Client::connect([&cluster.node(1).0]).await.unwrap();
        let mut others = other.writer();
        for (source, name) in [(&wh, RIVALS[1]), (&wh, "a,b"), (&rating, "A")] {
            let mut batch = Batch::new();
            let key = batch.key(source, name);
            batch.push(source, key, 1);
            match others.write(batch).await {
                Err(Error::NameTaken { name: taken, .. }) => assert_eq!(taken, name),
                outcome => assert!(matches!(outcome, Err(Error::Invalid(_))) && name != RIVALS[1]),
            }
        }
        assert_eq!(others.next_seq(), 1);
        let frame = other.with_names(&other.read(["wh", "feeder_of"]).await.unwrap()).await.unwrap();
        for (signal, value) in frame.iter() {
            assert!(json!(value.as_json())["keys"] == keys(&cluster.node(2), signal), "{signal}");
        }
    });
    let all = keys(&node, "wh");
    assert!((0..METERS).all(|nth| all[format!("meter {nth}")] == nth) && all.as_object().unwrap().len() == METERS);
    assert!(cluster.node(1).subscribe("signals=wh").frame()["values"]["wh"]["keys"] == all);
}

#[test]
fn every_new_name_counts_once_and_is_printed_while_leaders_and_gateways_die() {
    const WRITERS: usize = 4;
    let sources = json!([{"name": "n", "per": "m", "merge": "sum"}, {"name": "m/name", "per": "m", "type": "name"}]);
    let graph = json!({"keys": {"m": {"expected": 1000, "retain_days": 1}}, "sources": sources});
    let mut cluster = Cluster::of(WAVEFRONT.into(), 3, Some(&graph), &[]);
    let (nodes, sent, is_done) = ([0, 1, 2].map(|nth| cluster.node(nth)), AtomicUsize::new(0), AtomicBool::new(false));
    let first_wave = nodes[0].get("/v1/read?signals=n")["wave"].clone();
    let write = |writer: usize| {
        for seq in (1..).take_while(|_| !is_done.load(SeqCst)) {
            let updates = json!([{"source": "n", "key": format!("meter {writer}/{seq}"), "value": 1}]);
            let body = json!({"writer": format!("w{writer}"), "seq": seq, "updates": updates});
            assert_eq!(nodes[writer % 3].call("POST", "/v1/write", &body.to_string()).0, 200);
            sent.fetch_add(1, SeqCst);
        }
    };
    std::thread::scope(|scope| {
        (0..WRITERS).for_each(|writer| _ = scope.spawn(move || write(writer)));
        let go_on = || {
            let before = sent.load(SeqCst);
            eventually("more writes", || (sent.load(SeqCst) > before + 20).then_some(()));
        };
        for offset in [0, 1, 0] {
            go_on();
            let victim = (cluster.leader() + offset) % 3;
            cluster.kill(victim);
            go_on();
            cluster.restart(victim).unwrap();
            cluster.wait_until_ready().unwrap();
        }
        is_done.store(true, SeqCst);
    });
    let (all, mut sink) = (keys(&nodes[0], "n"), nodes[1].subscribe(&format!("signals=n&after={first_wave}")));
    let mut heard = serde_json::Map::new();
    while heard.len() < sent.load(SeqCst) {
        heard.append(sink.frame()["values"]["n"]["changed"].as_object_mut().unwrap());
    }
    assert!(heard.iter().all(|(name, count)| name.starts_with("meter ") && count == 1) && all == json!(heard));
}

#[test]
fn an_explanation_has_the_unchanged_inputs_of_a_named_key() {
    let (_cluster, _, shell) = start(1);
    shell.ok("edit --source p --source q --reactor both max p,q --per meter");
    shell.ok("write q 4 --key T1");
    shell.ok("write p 9 --key T1");
    assert!(shell.ok("explain both --key T1").contains("unchanged: q = 4"));
}
