//! Wherever a node calls an author's code, a panic, a hang or a crash costs only the request. Slowness costs no state.

mod common;

use common::{Cluster, eventually, free_addresses, write_graph};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::hint::black_box;
use std::process::{Command, ExitCode};
use std::time::Duration;
use wavefront::local::Launch;
use wavefront::{App, Custom, Error, Graph, Input, Kinds, Level, Reactor, Result, View, Wave};
use wavefront_core::history::{Archive, WhatIf};

const TIMEOUT_MS: u64 = 500;
/// Each with what its refusal says.
const FAULTS: [(&str, &str); 4] =
    [("panic", "as ordered"), ("hang", "ran for more than"), ("overflow", "overflowed"), ("abort", "abort")];

fn commit(fault: &str) {
    match fault {
        "panic" => panic!("as ordered"),
        "hang" => std::thread::sleep(Duration::MAX),
        "overflow" => _ = descend(u32::MAX),
        "abort" => std::process::abort(),
        // More than any thread has but those for reactors.
        "deep" => _ = descend(160),
        "slow" => std::thread::sleep(Duration::from_millis(3 * TIMEOUT_MS)),
        _ => {}
    }
}

/// Takes 64 KiB of stack for each level.
#[inline(never)]
fn descend(levels: u32) -> u8 {
    let mut pad = [0_u8; 64 << 10];
    black_box(&mut pad);
    if levels == 0 { 0 } else { descend(levels - 1) | black_box(&pad)[7] }
}

/// Commits its fault when it is read.
#[derive(Default, Clone, Serialize, Deserialize)]
#[serde(from = "String")]
struct OnRead(String);

impl From<String> for OnRead {
    fn from(fault: String) -> Self {
        commit(&fault);
        Self(fault)
    }
}

impl Custom for OnRead {
    const NAME: &str = "on_read";
}

#[derive(Default, Clone, Serialize, Deserialize)]
struct OnDrop(String);

impl Drop for OnDrop {
    fn drop(&mut self) {
        commit(&self.0);
    }
}

/// The fault that it commits in each place.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Faults {
    #[serde(rename = "params")]
    _params: OnRead,
    check: String,
    cost: String,
    start: String,
    save: String,
    migration: String,
    drop: OnDrop,
}

/// Adds up its input's values. `V` tells two kinds apart.
#[derive(Default, Serialize, Deserialize)]
struct Faulty<const V: u8> {
    total: i64,
    save: OnRead,
    migration: String,
    drop: OnDrop,
}

impl<const V: u8> Reactor for Faulty<V> {
    type Inputs = Level<i64>;
    type Output = i64;
    type Params = Faults;

    fn react(&mut self, input: View<Self::Inputs>, wave: &mut Wave<Faults>) -> Result<i64> {
        let faults = wave.params();
        if wave.is_start() {
            commit(&faults.start);
            self.drop.0.clone_from(&faults.drop.0);
        } else if !wave.inputs_are_new() {
            self.total += input.value()?;
            self.save.0.clone_from(&faults.save);
        }
        self.migration.clone_from(&faults.migration);
        Ok(self.total)
    }

    fn check(faults: &Faults, _: usize) -> Result<()> {
        commit(&faults.check);
        Ok(())
    }

    fn cost_ns(faults: &Faults, _: usize) -> u64 {
        commit(&faults.cost);
        u64::MAX
    }
}

/// A price without fields, which commits the fault of that number for an input below 0.
#[derive(Default, Serialize, Deserialize)]
struct Touchy;

impl Reactor for Touchy {
    type Inputs = Level<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, spot: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        usize::try_from(-spot.value()?).into_iter().filter(|&it| it > 0).for_each(|fault| commit(FAULTS[fault].0));
        spot.value()
    }
}

fn migrate(old: Faulty<1>) -> Result<Faulty<2>> {
    commit(&old.migration);
    Ok(Faulty { total: old.total.checked_mul(100).ok_or_else(Error::overflow)?, ..Faulty::default() })
}

fn faulty(name: &str, place: &str, fault: &str) -> Value {
    json!({"name": name, "kind": "faulty", "inputs": ["in"], "params": {place: fault}})
}

/// The alarm rests on a source without `initial`, so the check of alarms starts the reactor.
fn under_an_alarm(reactor: Value) -> Value {
    let alarm = json!({"name": "alarm", "kind": "threshold", "inputs": [reactor["name"]],
        "params": {"on_above": 9, "off_below": 8}});
    json!({"sources": [{"name": "in"}], "reactors": [reactor, alarm]})
}

fn start(nodes: usize, reactors: Value) -> Cluster {
    let graph = json!({"sources": [{"name": "in"}, {"name": "odd", "type": "on_read"}], "reactors": reactors});
    let timeout = format!("reactor_timeout_ms={TIMEOUT_MS}");
    Cluster::of(std::env::current_exe().unwrap(), nodes, Some(&graph), &[&timeout])
}

fn edit(cluster: &Cluster, edit: Value) -> (u16, Value) {
    let request = json!({"edit": edit, "drop_state": ["*"]}).to_string();
    eventually("an answer", || Some(cluster.node(0).call("POST", "/v1/graph", &request)).filter(|it| it.0 != 503))
}

#[track_caller]
fn assert_refused((status, body): (u16, Value), words: [&str; 2]) {
    let message = body["message"].as_str().unwrap_or_default();
    assert!(status == 400 && words.iter().all(|word| message.contains(word)), "expected {words:?}, got {body}");
}

fn assert_unharmed(mut cluster: Cluster) {
    let batch = json!({"writer": "last", "seq": 1, "updates": [{"source": "in", "value": 0}]});
    assert_eq!(cluster.node(0).call("POST", "/v1/write", &batch.to_string()).0, 200);
    cluster.node(0).values("*");
    assert_eq!((cluster.reap(), cluster.node(0).get("/v1/status")["quarantined"].take()), (vec![], json!([])));
}

fn a_change_with_faulty_code_is_refused(place: &str) {
    let cluster = start(1, json!([]));
    for (fault, cause) in FAULTS.into_iter().filter(|&(fault, _)| (place, fault) != ("start", "panic")) {
        assert_refused(edit(&cluster, under_an_alarm(faulty("culprit", place, fault))), ["culprit", cause]);
    }
    assert_eq!(edit(&cluster, under_an_alarm(faulty("sound", place, "deep"))).0, 200);
    assert_unharmed(cluster);
}

fn a_faulty_migration_is_refused_and_a_slow_one_is_not() {
    let cluster = start(1, json!([faulty("total", "migration", "")]));
    cluster.node(0).write(1, "in", 7);
    let migrate_with = |fault| {
        assert_eq!(edit(&cluster, json!({"reactors": [faulty("total", "migration", fault)]})).0, 200);
        edit(&cluster, json!({"reactors": [{"name": "total", "kind": "faulty_v2", "inputs": ["in"]}]}))
    };
    FAULTS.into_iter().for_each(|(fault, cause)| assert_refused(migrate_with(fault), ["total", cause]));
    assert_eq!((migrate_with("slow").0, cluster.node(0).values("total")), (200, json!({"total": 700})));
    assert_unharmed(cluster);
}

fn a_value_that_its_type_cannot_read_is_refused() {
    let cluster = start(1, json!([]));
    let write = |seq, value: &str| cluster.node(0).try_write(seq, json!([{"source": "odd", "value": value}]));
    for (fault, cause) in FAULTS {
        assert_refused(write(1, fault), ["on_read", cause]);
    }
    assert_eq!((write(1, "deep").0, cluster.node(0).values("odd")), (200, json!({"odd": "deep"})));
    // A writer cannot go on costing threads.
    assert!((0..30).any(|_| write(2, "abort").1.to_string().contains("takes no more")));
    assert_unharmed(cluster);
}

fn a_faulty_drop_harms_nothing() {
    let cluster = start(1, FAULTS.iter().map(|(fault, _)| faulty(fault, "drop", fault)).collect());
    cluster.node(0).write(1, "in", 7);
    cluster.node(0).download("/v1/backup");
    assert_eq!(cluster.node(0).values("hang,abort"), json!({"hang": 7, "abort": 7}));
    assert_eq!(edit(&cluster, json!({"remove": FAULTS.map(|(fault, _)| fault)})).0, 200);
    assert_unharmed(cluster);
}

fn a_slow_save_or_restore_keeps_its_state() {
    let cluster = start(3, json!([faulty("total", "save", "slow")]));
    let wave = cluster.node(0).write(1, "in", 7);
    assert_eq!(edit(&cluster, json!({"sources": [{"name": "more"}]})).0, 200);
    cluster.node(0).write(2, "in", 8);
    assert_eq!(cluster.node(0).values("total"), json!({"total": 15}));
    assert_eq!(cluster.node(1).get(&format!("/v1/read?signals=total&wave={wave}"))["values"], json!({"total": 7}));
    assert_unharmed(cluster);
}

fn a_slow_standard_kind_keeps_its_state() {
    let slow = json!({"name": "slow", "kind": "digest", "inputs": ["in"], "params": {"rounds": 400_000_000}});
    let graph = json!({"sources": [{"name": "in"}], "reactors": [slow]});
    let cluster = Cluster::of(std::env::current_exe().unwrap(), 1, Some(&graph), &["reactor_timeout_ms=100"]);
    cluster.node(0).write(1, "in", 7);
    assert!(cluster.node(0).values("slow")["slow"].is_i64());
    assert_unharmed(cluster);
}

fn a_faulty_price_costs_its_bill_nothing(fault: i64) {
    let bill = json!({"name": "bill", "kind": "bill", "inputs": ["price", "meter"]});
    let price = |kind| json!({"name": "price", "kind": kind, "inputs": ["in"]});
    let cluster = start(3, json!([price("touchy")]));
    assert_eq!(edit(&cluster, json!({"sources": [{"name": "meter"}], "reactors": [bill]})).0, 200);
    let node = cluster.node(0);
    let write = |seq, update: Value| {
        std::thread::sleep(Duration::from_millis(20));
        let saved = |(status, receipt): (u16, Value)| receipt["time_ms"].as_u64().filter(|_| status == 200);
        eventually("a write", || saved(node.try_write(seq, json!([update]))))
    };
    let shows = |bill: i64| {
        let read = || node.call("GET", "/v1/read?signals=bill", "").1["values"]["bill"].take();
        assert_eq!(eventually("the bill", || Some(read()).filter(|it| !it.is_null())), bill);
    };
    let good_ms = write(1, json!({"source": "in", "value": 4})) + 1;
    write(2, json!({"source": "meter", "value": 1000}));
    let faulty_ms = write(3, json!({"source": "in", "value": -fault})) + 1;
    write(4, json!({"source": "meter", "value": 100, "at_ms": faulty_ms}));
    write(5, json!({"source": "in", "value": 5}));
    assert_eq!(edit(&cluster, json!({"reactors": [price("max")]})).0, 200);
    // As after any error of a price, the reading has the next good one.
    shows(4500);
    write(6, json!({"source": "meter", "value": 10, "at_ms": good_ms}));
    shows(4540);
    assert_unharmed(cluster);
}

/// Adds up its updates. One below 0 orders a fault.
#[derive(Default, Serialize, Deserialize)]
struct Obedient(i64);

impl Reactor for Obedient {
    type Inputs = Input<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, input: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        for update in input.updates() {
            if update < 0 { commit(FAULTS[(-1 - update) as usize].0) } else { self.0 += update }
        }
        Ok(self.0)
    }
}

fn a_faulty_key_costs_the_others_nothing() {
    const KEYS: u64 = 200;
    let graph = json!({"keys": {"meter": {"expected": KEYS, "retain_days": 1}},
        "sources": [{"name": "wh", "per": "meter"}],
        "reactors": [{"name": "used", "kind": "obedient", "per": "meter", "inputs": ["wh"]},
            {"name": "all", "kind": "top", "inputs": ["used"], "params": {"n": 1}}]});
    let timeout = format!("reactor_timeout_ms={TIMEOUT_MS}");
    let mut cluster = Cluster::of(std::env::current_exe().unwrap(), 3, Some(&graph), &[&timeout]);
    let node = cluster.node(0);
    for seq in 1..=3 {
        let value = |key: u64| if seq == 2 && key < FAULTS.len() as u64 { -1 - key as i64 } else { key as i64 };
        let updates = Value::from_iter((0..KEYS).map(|key| json!({"source": "wh", "key": key, "value": value(key)})));
        eventually("a write", || Some(()).filter(|()| node.try_write(seq, updates.clone()).0 == 200));
        let read = || node.call("GET", "/v1/read?signals=used,all", "").1["values"].take();
        let values = eventually("the keys", || Some(read()).filter(|it| !it.is_null()));
        for key in 0..KEYS {
            let shown = &values["used"]["keys"][key.to_string()];
            // A panic is over with the next run.
            match FAULTS.get(key as usize).filter(|_| seq == 2 || (seq == 3 && key > 0)) {
                Some((_, cause)) => assert!(shown["error"].as_str().is_some_and(|it| it.contains(cause)), "{shown}"),
                None => assert_eq!(*shown, key * seq, "key {key}"),
            }
        }
        assert_eq!(values["all"], json!([[KEYS - 1, (KEYS - 1) * seq]]));
    }
    let listed = node.get("/v1/status")["quarantined"].take();
    let mut keys = Vec::from_iter(listed.as_array().unwrap().iter().map(|it| it["key"].as_u64()));
    keys.sort_unstable();
    assert_eq!((keys, cluster.reap()), (vec![Some(1), Some(2), Some(3)], vec![]), "{listed}");
}

/// Its output is another in each process.
#[derive(Default, Serialize, Deserialize)]
struct Fickle;

impl Reactor for Fickle {
    type Inputs = Level<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, input: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        Ok(input.value()? * i64::from(std::process::id()))
    }
}

/// Its input's value, which one node takes without its sign in a series or a replay.
#[derive(Default, Serialize, Deserialize)]
struct OddOneOut;

impl Reactor for OddOneOut {
    type Inputs = Level<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, input: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        let is_odd = std::env::args().any(|it| it == "n0") && std::thread::current().name() == Some("background");
        input.value().map(|value| if is_odd { value.abs() } else { value })
    }
}

fn no_series_or_replay_gives_a_bill_by_an_outvoted_price(per: Option<&str>) {
    let graph = json!({"keys": {"meter": {"expected": 10, "retain_days": 9}},
        "sources": [{"name": "spot", "initial": 7}, {"name": "use", "per": per}],
        "reactors": [{"name": "price", "kind": "odd_one_out", "inputs": ["spot"]},
            {"name": "bill", "kind": "bill", "per": per, "inputs": ["price", "use"]}]});
    let cluster = Cluster::of(std::env::current_exe().unwrap(), 3, Some(&graph), &[]);
    let node = cluster.node(0);
    let write = |seq, updates: Value| {
        eventually("a write", || Some(node.try_write(seq, updates.clone())).filter(|it| it.0 == 200)).1
    };
    let now_ms = write(1, json!([{"source": "spot", "value": 7}]))["time_ms"].as_u64().unwrap();
    let dated =
        |source, value, ago_s: u64| json!({"source": source, "key": 0, "value": value, "at_ms": now_ms - 1000 * ago_s});
    let wave = write(2, json!([dated("spot", -2, 90), dated("use", 10, 80), dated("spot", 7, 70)]))["wave"].take();
    // It takes a checkpoint.
    node.download("/v1/backup");
    for node in (0..9).map(|nth| cluster.node(nth % 3)) {
        let series = node.get(&format!("/v1/series?signal=bill&from_ms={}&to_ms={now_ms}", now_ms - 100_000));
        assert_eq!(series.get("rows").unwrap_or(&series["keys"]["0"])[0][1], -20, "{series}");
    }
    assert_eq!(node.call("GET", &format!("/v1/read?signals=bill&wave={wave}"), "").1["error"], "history_gone");
    assert_eq!(node.get("/v1/status")["quarantined"], json!([]));
}

/// Takes as many milliseconds as its input says.
#[derive(Default, Serialize, Deserialize)]
struct Sleepy;

impl Reactor for Sleepy {
    type Inputs = Level<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, input: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        input.value().inspect(|ms| std::thread::sleep(Duration::from_millis(ms.unsigned_abs())))
    }
}

fn a_reactor_whose_keys_together_take_an_hour_can_be_removed() {
    let graph = json!({"keys": {"meter": {"expected": 10, "retain_days": 1, "parts": 1}},
        "sources": [{"name": "in"}, {"name": "ms", "per": "meter"}],
        "reactors": [{"name": "slow", "kind": "sleepy", "per": "meter", "inputs": ["ms"]}]});
    let timeout = format!("reactor_timeout_ms={TIMEOUT_MS}");
    let cluster = Cluster::of(std::env::current_exe().unwrap(), 3, Some(&graph), &[&timeout]);
    let updates = Value::from_iter((0..36_000).map(|key| json!({"source": "ms", "key": key, "value": 100})));
    eventually("a write", || Some(()).filter(|()| cluster.node(0).try_write(1, updates.clone()).0 == 200));
    assert_eq!(edit(&cluster, json!({"remove": ["slow"]})).0, 200);
    assert_unharmed(cluster);
}

fn an_edit_withholds_no_waves_from_other_signals() {
    let reactor = |name, kind| json!({"name": name, "kind": kind, "inputs": ["in"]});
    let mut cluster = start(1, json!([reactor("bad", "fickle"), reactor("total", "total")]));
    let wave = cluster.node(0).write(1, "in", -1);
    assert_eq!(cluster.node(0).call("GET", "/v1/read?signals=bad", "").0, 200);
    cluster.kill(0);
    cluster.restart(0).unwrap();
    let node = cluster.node(0);
    assert_eq!(edit(&cluster, json!({"sources": [{"name": "other"}]})).0, 200);
    let read = |signal| node.call("GET", &format!("/v1/read?signals={signal}&wave={wave}"), "").1;
    assert_eq!((&read("total")["values"]["total"], &read("bad")["error"]), (&json!(-1), &json!("history_gone")));
}

fn kinds() -> Kinds {
    let kinds = Kinds::standard().kind::<Faulty<1>>("faulty").kind::<Faulty<2>>("faulty_v2").migration(migrate);
    let kinds = kinds.kind::<OddOneOut>("odd_one_out").kind::<Sleepy>("sleepy");
    kinds.kind::<Touchy>("touchy").kind::<Fickle>("fickle").kind::<Obedient>("obedient").value_type::<OnRead>()
}

fn used(kind: &str) -> Value {
    json!([{"name": "used", "kind": kind, "inputs": ["in"]}])
}

fn a_replay_compares_a_reactor_up_to_the_edit_that_ends_it(ending: Value) {
    let cluster = start(1, used("fickle"));
    cluster.node(0).write(1, "in", 1);
    assert_eq!(edit(&cluster, ending).0, 200);
    let verdict = Archive::open(&cluster.node(0).download("/v1/export")[..]).unwrap().replay(&kinds(), None).unwrap();
    assert_eq!(Vec::from_iter(verdict.mismatches.iter().map(|it| &it.signal)), ["used"]);
}

fn a_quarantine_is_restored_and_spares_a_mended_reactor_in_a_replay() {
    let cluster = start(3, used("touchy"));
    cluster.node(0).write(1, "in", -1);
    let backup = cluster.node(0).download("/v1/backup");
    let spec = serde_json::from_value(json!({"sources": [{"name": "in"}], "reactors": used("total")})).unwrap();
    let graph = Graph::new(&spec, &kinds()).unwrap();
    let what_if = WhatIf { signals: graph.ids().collect(), graph: graph.into(), on_difference: &mut |_, _| {} };
    let verdict = Archive::open(&cluster.node(0).download("/v1/export")[..]).unwrap().replay(&kinds(), Some(what_if));
    assert_eq!(Vec::from_iter(verdict.unwrap().divergences.iter().map(|it| it.last.would_be.to_string())), ["-1"]);

    let restored = Cluster::launch(std::env::current_exe().unwrap(), 1, |launch| {
        std::fs::write(launch.dir.join("backup.wfa"), backup).unwrap();
        Launch { restore: vec![launch.dir.join("backup.wfa")], ..launch }
    });
    restored.node(0).write(2, "in", 1);
    assert_eq!(restored.node(0).get("/v1/status")["quarantined"][0]["reactor"], "used");
}

fn a_founder_names_the_reactor_that_cannot_start() {
    let dir = tempfile::tempdir().unwrap();
    for (fault, cause) in &FAULTS[1..] {
        let graph = json!({"sources": [{"name": "in"}], "reactors": [faulty("culprit", "start", fault)]});
        let (graph, [peers, http]) = (write_graph(dir.path(), &graph), free_addresses());
        let mut node = Command::new(std::env::current_exe().unwrap());
        node.args(["node", "--found", "--listen", &peers, "--http", &http, "--dir"]).arg(dir.path().join("n0"));
        let output = node.arg("--graph").arg(graph).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(1) && said.contains("culprit") && said.contains(cause), "{said}");
    }
    assert_unharmed(start(1, json!([faulty("sound", "start", "deep")])));
}

fn main() -> ExitCode {
    if std::env::args().nth(1).as_deref() == Some("node") {
        return App::with_kinds(kinds()).main();
    }
    std::thread::scope(|scope| {
        for place in ["params", "check", "cost", "start"] {
            scope.spawn(|| a_change_with_faulty_code_is_refused(place));
        }
    });
    std::thread::scope(|scope| {
        scope.spawn(a_faulty_migration_is_refused_and_a_slow_one_is_not);
        scope.spawn(a_value_that_its_type_cannot_read_is_refused);
        scope.spawn(a_faulty_drop_harms_nothing);
        scope.spawn(a_slow_save_or_restore_keeps_its_state);
    });
    std::thread::scope(|scope| {
        scope.spawn(a_reactor_whose_keys_together_take_an_hour_can_be_removed);
        scope.spawn(an_edit_withholds_no_waves_from_other_signals);
        [None, Some("meter")].into_iter().for_each(no_series_or_replay_gives_a_bill_by_an_outvoted_price);
        (1..=2).for_each(a_faulty_price_costs_its_bill_nothing);
    });
    a_faulty_key_costs_the_others_nothing();
    a_replay_compares_a_reactor_up_to_the_edit_that_ends_it(json!({"remove": ["used"]}));
    a_replay_compares_a_reactor_up_to_the_edit_that_ends_it(json!({"reactors": used("total")}));
    a_quarantine_is_restored_and_spares_a_mended_reactor_in_a_replay();
    a_slow_standard_kind_keeps_its_state();
    a_founder_names_the_reactor_that_cannot_start();
    ExitCode::SUCCESS
}
