//! `explain`, `read --wave`, `export` and `replay`, on real processes.

use crate::common::shell::Shell;
use crate::common::{Cluster, Http, WAVEFRONT};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::process::{Command, Output};
use wavefront::{Kinds, Levels, Reactor, View, Wave};
use wavefront_core::history::Archive;

/// An alarm on the load of two transformers, above `on_above` more than their rating.
fn grid(on_above: i64) -> Value {
    json!({
        "sources": [{"name": "tx/1", "merge": "sum_by_key"}, {"name": "tx/2", "merge": "sum_by_key"},
                    {"name": "rating", "initial": 100}, {"name": "elsewhere"}],
        "reactors": [
            {"name": "load", "kind": "sum", "inputs": ["tx/1", "tx/2"]},
            {"name": "excess", "kind": "linear", "inputs": ["load", "rating"], "params": {"weights": [1, -1]}},
            {"name": "alarm", "kind": "threshold", "inputs": ["excess"], "params": {"on_above": on_above, "off_below": 0}},
            {"name": "readings", "kind": "count", "inputs": ["tx/1", "tx/2"]}]
    })
}

fn write(node: &Http, writer: &str, seq: u64, updates: &[(&str, u64, i64)]) -> u64 {
    let updates: Vec<_> =
        updates.iter().map(|(source, key, value)| json!({"source": source, "key": key, "value": value})).collect();
    let (status, body) =
        node.call("POST", "/v1/write", &json!({"writer": writer, "seq": seq, "updates": updates}).to_string());
    assert_eq!(status, 200, "{body}");
    body["wave"].as_u64().unwrap()
}

/// The load is 60, then 130, which raises the alarm, and then 170. Gives those three waves.
fn storm() -> (Cluster, Shell, [u64; 3]) {
    let cluster = Cluster::of(WAVEFRONT.into(), 3, Some(&grid(10)), &[]);
    let waves = [
        write(&cluster.node(0), "gw-1", 1, &[("tx/1", 0, 20), ("tx/2", 0, 40)]),
        write(&cluster.node(1), "gw-7", 1, &[("tx/1", 3, 90), ("elsewhere", 0, 5), ("tx/1", 3, 70)]),
        write(&cluster.node(2), "gw-7", 2, &[("tx/2", 0, 80)]),
    ];
    let shell = Shell::of(&cluster);
    (cluster, shell, waves)
}

fn offline(shell: &Shell, arguments: &str) -> Output {
    Command::new(WAVEFRONT).current_dir(&shell.0).args(arguments.split_whitespace()).output().unwrap()
}

fn last_line(output: &Output) -> Value {
    assert!(output.status.success(), "{output:?}");
    serde_json::from_str(String::from_utf8_lossy(&output.stdout).lines().last().unwrap()).unwrap()
}

#[test]
fn an_alarm_is_explained_down_to_the_updates_and_their_writers() {
    let (mut cluster, shell, [_, raised, later]) = storm();
    let explained = cluster.node(0).get(&format!("/v1/explain?signal=alarm&wave={raised}"));
    let written = |value| json!({"writer": "gw-7", "seq": 1, "index": 0, "key": 3, "value": value, "at_ms": null});
    let account = |name, kind, course: Value, causes: Value, steady: Value, updates: Value| {
        json!({"name": name, "kind": kind, "before": course[0], "value": course[1], "causes": causes, "steady": steady,
               "updates": updates, "left_out": 0})
    };
    let (none, steady) = (|| json!([]), |name, value| json!([{"name": name, "value": value}]));
    let accounts = json!([
        account("alarm", "threshold", json!([false, true]), json!(["excess"]), none(), none()),
        account("excess", "linear", json!([-40, 30]), json!(["load"]), steady("rating", 100), none()),
        account("load", "sum", json!([60, 130]), json!(["tx/1"]), steady("tx/2", 40), none()),
        account("tx/1", "source", json!([20, 90]), none(), none(), json!([written(90), written(70)])),
    ]);
    assert_eq!((&explained["changed"], &explained["signals"]), (&json!(true), &accounts));

    let text = shell.ok(&format!("explain alarm --wave {raised}"));
    assert!(text.starts_with(&format!("alarm changed in wave {raised} (")), "{text}");
    assert!(text.contains("\n      tx/1 (source): 20 → 90\n        gw-7 wrote 90 (seq 1, key 3)\n"), "{text}");
    let text = shell.ok(&format!("explain alarm --wave {later}"));
    assert!(text.starts_with("alarm did not change") && text.contains("excess (linear): 30 → 70"), "{text}");
    assert!(shell.ok("explain rating").starts_with("rating has no change on record"));

    // Without a wave it finds the last change, also behind later checkpoints and a lost leader.
    (1..=300).for_each(|seq| _ = write(&cluster.node(0), "chatter", seq, &[("elsewhere", 0, seq as i64)]));
    shell.ok("export all.wfa");
    let leader = cluster.leader();
    cluster.kill(leader);
    assert_eq!(cluster.node((leader + 1) % 3).get("/v1/explain?signal=alarm"), explained);
    assert_eq!(
        last_line(&offline(&shell, &format!("explain alarm --wave {raised} --archive all.wfa --json"))),
        explained
    );
}

#[test]
fn any_signal_is_read_as_it_was() {
    let (_cluster, shell, [calm, raised, _]) = storm();
    let read =
        |wave| serde_json::from_str::<Value>(&shell.ok(&format!("read tx/1,load,alarm --json --wave {wave}"))).unwrap();
    assert_eq!(read(calm)["values"], json!({"tx/1": 20, "load": 60, "alarm": false}));
    assert_eq!(read(raised)["values"], json!({"tx/1": 90, "load": 130, "alarm": true}));
}

#[test]
fn a_replay_is_equal_with_the_same_graph_and_shows_what_another_would_have_done() {
    let (cluster, shell, [_, raised, later]) = storm();
    assert!(shell.ok("replay").contains("equal to the cluster: 10 outputs from 6 updates"));
    shell.ok(&format!("export storm.wfa --to {later}"));
    let folder = tempfile::tempdir().unwrap();
    std::fs::copy(shell.0.join("storm.wfa"), folder.path().join("storm.wfa")).unwrap();
    drop(cluster);

    let shell = Shell(folder.path().into());
    let replay = |on_above, flags| {
        crate::common::write_graph(folder.path(), &grid(on_above));
        offline(&shell, &format!("replay storm.wfa --graph graph.json {flags}"))
    };
    let same = last_line(&replay(10, "--json"));
    assert_eq!((&same["updates"], &same["mismatches"], &same["divergences"]), (&json!(6), &json!([]), &json!([])));
    assert!(same["checkpoints"].as_u64() > Some(0) && same["last"]["wave"].as_u64() >= Some(later));

    let other = last_line(&replay(50, "--json"));
    let [alarm] = &other["divergences"].as_array().unwrap()[..] else { panic!("{other}") };
    let course = |at: &Value| json!([at["wave"], at["was"], at["would_be"]]);
    assert_eq!((&alarm["signal"], &alarm["waves"]), (&json!("alarm"), &json!(later - raised)));
    assert_eq!(
        [course(&alarm["first"]), course(&alarm["last"])],
        [json!([raised, true, false]), json!([later, true, true])]
    );
    let text = String::from_utf8(replay(50, "--each").stdout).unwrap();
    let each = format!("wave {raised}: alarm would be false, not true\nwave {later}: alarm is true in both again\n");
    assert!(text.starts_with(&each) && text.contains("retune 1: alarm"), "{text}");
}

#[test]
fn the_past_is_told_in_the_graph_that_was_in_force() {
    let (cluster, shell, [_, raised, _]) = storm();
    let (node, mut graph) = (cluster.node(0), grid(10));
    graph["sources"].as_array_mut().unwrap().insert(0, json!({"name": "tx/0", "initial": 7}));
    graph["reactors"][0]["inputs"] = json!(["tx/0", "tx/1"]);
    graph["reactors"].as_array_mut().unwrap().pop();
    let (_, applied) = node.call("POST", "/v1/graph", &json!({"graph": graph, "drop_state": ["readings"]}).to_string());
    let changed = applied["wave"].as_u64().unwrap();
    let after = write(&node, "gw-0", 1, &[("tx/0", 0, 500)]);

    let read = |signals, wave| node.get(&format!("/v1/read?signals={signals}&wave={wave}"))["values"].take();
    assert_eq!(read("load,readings", changed - 1), json!({"load": 170, "readings": 5}));
    assert_eq!(read("load,alarm,tx/0", changed), json!({"load": 97, "alarm": false, "tx/0": 7}));
    assert!(shell.ok(&format!("explain readings --wave {raised}")).contains("readings (count): 2 → 4"));
    assert!(
        shell.ok(&format!("explain alarm --wave {changed}")).contains("170 → 97, by the passing of time or a change")
    );
    assert!(shell.ok("explain alarm").contains("gw-0 wrote 500"));
    shell.fails(&format!("explain readings --wave {after}"), "had no signal \"readings\" in wave");

    // What if the graph had stayed as it was?
    crate::common::write_graph(&shell.0, &grid(10));
    let verdict: Value = serde_json::from_str(&shell.ok("replay --graph graph.json --signals alarm --json")).unwrap();
    assert_eq!((&verdict["updates"], &verdict["mismatches"]), (&json!(7), &json!([])));
    let alarm = &verdict["divergences"][0];
    assert_eq!((&alarm["first"]["wave"], &alarm["waves"]), (&json!(changed), &json!(after - changed)));
}

/// Takes the place of `sum`, and is off by one for one load.
#[derive(Default, Serialize, Deserialize)]
struct FaultySum;

impl Reactor for FaultySum {
    type Inputs = Levels<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, inputs: View<Self::Inputs>, _: &mut Wave) -> wavefront::Result<i64> {
        let sum = inputs.iter().map(|input| input.value()).sum::<wavefront::Result<i64>>()?;
        Ok(sum + i64::from(sum == 130))
    }
}

#[test]
fn a_replay_finds_an_output_that_differed_in_a_single_wave() {
    let (cluster, _, [_, raised, _]) = storm();
    let (bytes, kinds) = (cluster.node(0).download("/v1/export"), Kinds::standard().kind::<FaultySum>("sum"));
    let mismatches = Archive::open(&bytes[..]).unwrap().replay(&kinds, None).unwrap().mismatches;
    assert_eq!(mismatches.iter().map(|it| &it.signal[..]).collect::<Vec<_>>(), ["load", "excess"]);
    assert!((mismatches[0].after + 1..=mismatches[0].wave).contains(&raised));
}

#[test]
fn another_graph_differs_for_as_long_as_one_of_its_keys_does() {
    let by_key = |inputs| {
        let used = json!({"name": "used", "kind": "total_by_key", "inputs": inputs});
        json!({"sources": [{"name": "a"}, {"name": "b"}], "reactors": [used]})
    };
    let cluster = Cluster::of(WAVEFRONT.into(), 1, Some(&by_key(json!(["a", "b"]))), &[]);
    write(&cluster.node(0), "gw", 1, &[("b", 1, 100)]);
    write(&cluster.node(0), "gw", 2, &[("a", 2, 5)]);
    let shell = Shell::of(&cluster);
    crate::common::write_graph(&shell.0, &by_key(json!(["a"])));
    let verdict: Value = serde_json::from_str(&shell.ok("replay --graph graph.json --json")).unwrap();
    let last = &verdict["divergences"][0]["last"];
    assert_eq!([&last["was"], &last["would_be"]], [&json!({"keys": {"1": 100}}), &json!({"keys": {}})]);
}

#[test]
fn a_sink_that_resumes_behind_many_checkpoints_gets_the_frames_that_were_sent_live() {
    // The reactor is slow enough for later stretches to start before the first is through.
    let digest = json!({"name": "digest", "kind": "digest", "inputs": ["in"], "params": {"rounds": 200_000}});
    let graph = json!({"sources": [{"name": "in"}], "reactors": [digest]});
    let cluster = Cluster::of(WAVEFRONT.into(), 1, Some(&graph), &["history_memory_bytes=0"]);
    let node = cluster.node(0);
    let mut live = node.subscribe("signals=*&empty=true");
    let start = live.frame()["wave"].take();
    for seq in 1..=900 {
        node.write(seq, "in", seq);
        if seq % 150 == 0 {
            node.download("/v1/backup");
        }
    }
    let mut resumed = node.subscribe(&format!("signals=*&empty=true&after={start}"));
    let last = node.write(901, "in", 0);
    for frame in std::iter::repeat_with(|| live.frame()).take_while(|frame| frame["wave"].as_u64() <= Some(last)) {
        assert_eq!(resumed.frame(), frame);
    }
}

#[test]
fn what_cannot_be_answered_is_refused_by_its_cause() {
    let cluster = Cluster::of(WAVEFRONT.into(), 1, Some(&grid(10)), &["history_s=1"]);
    let (node, shell) = (cluster.node(0), Shell::of(&cluster));
    shell.fails("explain nothing", "no signal \"nothing\"");
    shell.fails("explain alarm --wave 99999999", "wave 99999999 is yet to come");
    shell.fails("export new.wfa --to 99999999", "wave 99999999 is yet to come");
    shell.fails("export new.wfa --after 9 --to 3", "cannot begin after wave 9");
    shell.fails("backup no/such/folder.wfa", "cannot write no/such/folder.wfa");
    crate::common::eventually("history to expire", || {
        (node.get("/v1/status")["history_wave"].as_u64() > Some(1)).then_some(())
    });
    for path in ["/v1/explain?signal=alarm&wave=1", "/v1/export?after=0", "/v1/export?to=1"] {
        assert_eq!(node.call("GET", path, "").1["error"], "history_gone", "{path}");
    }
    assert!(!shell.0.join("new.wfa").exists());

    shell.ok("export good.wfa");
    let good = std::fs::read(shell.0.join("good.wfa")).unwrap();
    let with = |at: usize, byte: u8| [&good[..at], &[byte], &good[at + 1..]].concat();
    let files = [
        (good[..good.len() - 1].to_vec(), "cut short"),
        (with(good.len() - 1, !good[good.len() - 1]), "damaged"),
        (with("wavefront archive\n".len(), 77), "format version 77"),
        (grid(10).to_string().into(), "not a Wavefront archive"),
    ];
    for (bytes, cause) in files {
        std::fs::write(shell.0.join("bad.wfa"), bytes).unwrap();
        for command in ["replay bad.wfa", "up --dir new --restore bad.wfa"] {
            let output = offline(&shell, command);
            assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains(cause), "{output:?}");
        }
    }
}
