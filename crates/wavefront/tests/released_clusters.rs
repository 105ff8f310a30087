//! What a released cluster of seven nodes stored opens whole. `data/make_clusters.py` makes such fixtures.

mod common;
#[path = "data/program.rs"]
mod program;

use common::shell::Running;
use common::{Http, WAVEFRONT, eventually};
use serde_json::{Map, Value, json};
use std::collections::BTreeMap;
use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};
use wavefront::RuleSet;

/// A signal that counts its reactor's runs.
const RUNS: &str = "crowd/runs";
const MIDNIGHT_MS: u64 = 1_761_429_600_000;
const KEYS_FROM: u8 = 4;
/// Clusters of this format and later keep their version until the operator raises it.
const ROLLING_FROM: u8 = RuleSet::OLDEST_SPOKEN.number();

struct Fixture {
    format: u8,
    dir: PathBuf,
    program: PathBuf,
    expected: Value,
}

fn list(value: &Value) -> &[Value] {
    value.as_array().unwrap()
}

/// Without the signals that depend on the present time.
fn timeless(values: &Value) -> Map<String, Value> {
    values.as_object().unwrap().clone().into_iter().filter(|(name, _)| !name.starts_with("clock/")).collect()
}

/// The upgrade runs users' reactors once if format 2 may have missed an edit of them, and a read may come before or after.
fn settled(values: &Value) -> Map<String, Value> {
    timeless(values).into_iter().filter(|(name, _)| name != RUNS).collect()
}

/// Writes a correction, a late reading and a new price for the day before a flat was moved and its prices were edited.
fn assert_yesterday_is_the_old_tenants(node: &Http) -> Value {
    let updates = [("flat/dial", 54_750, 1), ("flat/wh", 8, 12), ("flat/spot", 16, 20)];
    let updates = updates.map(
        |(source, value, hours)| json!({"source": source, "value": value, "at_ms": MIDNIGHT_MS - hours * 3_600_000}),
    );
    let (batch, before) = (json!({"writer": "late", "seq": 1, "updates": updates}), node.values("flat/*/*"));
    assert_eq!(node.call("POST", "/v1/write", &batch.to_string()).0, 200);
    let growth = |(name, value): (String, Value)| {
        let more = value.as_f64().zip(before[&name].as_f64()).map(|(after, before)| json!(after - before));
        (name, more.unwrap_or(value))
    };
    let grown = Map::from_iter(timeless(&node.values("flat/*/*")).into_iter().map(growth).filter(|it| it.1 != 0.0));
    let expected = json!({"flat/old/used": 50.0, "flat/old/bill": 200.0, "flat/old/total": 8.0, "flat/old/energy": 8.0,
                          "flat/old/spot": 136.0, "flat/old/drawn": 8.0, "flat/old/drawn/bill": 136.0});
    assert_eq!(Value::from(grown), expected);
    json!({"batch": batch})
}

/// Most of them are in stripes.
fn assert_has_the_dials(node: &Http, writes: &[Value]) {
    let updates = writes.iter().flat_map(|write| list(&write["batch"]["updates"]));
    let mut by_key = BTreeMap::<_, Vec<_>>::new();
    for update in updates.filter(|update| update["source"] == "each/dial") {
        by_key.entry(update["key"].as_u64().unwrap()).or_default().extend(list(&update["values"]));
    }
    assert_eq!(by_key.len(), 5);
    for (key, written) in by_key {
        let series = node.get(&format!("/v1/series?signal=each/dial&key={key}&from_ms=0&to_ms={MIDNIGHT_MS}"));
        assert_eq!(Vec::from_iter(list(&series["rows"]).iter().map(|row| &row[1])), written);
    }
}

/// No new name may be spelled like these.
fn assert_odd_names_keep_their_keys(node: &Http, dir: &Path) {
    let (before, file) = (node.values("site/name"), dir.join("odd.csv"));
    let names = Vec::from_iter(before["site/name"]["keys"].as_object().unwrap().values().flat_map(Value::as_str));
    assert!(["NULL", "'007", "Mu\u{308}ller\u{a0}1"].iter().all(|odd| names.contains(odd)));
    let rows = names.iter().zip(1..).map(|(name, value)| format!("{name},{},{value}\n", MIDNIGHT_MS - 1));
    fs::write(&file, format!("meter,at_ms,value\n{}", String::from_iter(rows))).unwrap();
    let import = Command::new(WAVEFRONT).args(["import", "--source", "site/wh", "--http", &node.0]).arg(file).output();
    assert!(import.as_ref().unwrap().status.success(), "{import:?}");
    let written = Map::from_iter(names.iter().zip(1..).map(|(&name, value)| (name.into(), json!(value))));
    assert_eq!(node.values("site/wh")["site/wh"]["keys"], Value::from(written));
    let save = |names: &[&str]| node.call("POST", "/v1/names", &json!({"space": "site", "names": names}).to_string()).0;
    assert_eq!([save(&names), save(&["M\u{fc}ller\u{a0}1"]), save(&["null"])], [200, 409, 409]);
    assert_eq!(node.values("site/name"), before);
}

impl Fixture {
    fn named(format: u8, name: &str) -> Self {
        let dir = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/data/format-{format}/{name}"));
        let program = if format == 1 { WAVEFRONT.into() } else { std::env::current_exe().unwrap() };
        Self {
            expected: serde_json::from_slice(&fs::read(dir.join("expected.json")).unwrap()).unwrap(),
            format,
            dir,
            program,
        }
    }

    fn node(&self, name: &str, dir: &Path, peers: &str) -> (Command, Http) {
        let ([_, http], mut node) = (common::free_addresses(), Command::new(&self.program));
        node.args(["node", "--name", name, "--zone", &name.replace('n', "z"), "--listen", peers, "--http", &http]);
        node.arg("--dir").arg(dir).stderr(fs::File::create(dir.with_extension("log")).unwrap());
        node.args(list(&self.expected["settings"]).iter().flat_map(|setting| ["--set", setting.as_str().unwrap()]));
        (node, Http(http))
    }

    /// Starts the cluster with these nodes' folders gone.
    fn assert_opens_without(&self, lost: &[usize]) {
        let hosts: Vec<_> = list(&self.expected["hosts"]).iter().map(|host| host.as_str().unwrap()).collect();
        // A node is known by its address, so those who open the same fixture take turns.
        let _turn = eventually("the fixture's addresses", || TcpListener::bind((hosts[0], 7402)).ok());
        let (scratch, peers) = (tempfile::tempdir().unwrap(), hosts.iter().map(|host| format!("{host}:7401")));
        let peers: Vec<_> = peers.collect();
        let start = |index: usize| {
            let name = format!("n{index}");
            let dir = scratch.path().join(&name);
            fs::create_dir(&dir).unwrap();
            if !lost.contains(&index) {
                let copied = Command::new("cp").arg("-rT").arg(self.dir.join(&name)).arg(&dir).status();
                assert!(copied.unwrap().success());
            }
            let anchor = self.dir.join(&name).with_extension("anchor");
            if anchor.exists() && !lost.contains(&index) {
                fs::copy(anchor, dir.with_extension("anchor")).unwrap();
            }
            let (mut command, http) = self.node(&name, &dir, &peers[index]);
            (Running::start(command.args(["--join", &peers.join(",")])), http)
        };
        let nodes: Vec<_> = (0..peers.len()).map(start).collect();
        let node = &nodes[lost.first().copied().unwrap_or(0)].1;
        assert_eq!(settled(&node.values("*")), settled(&self.expected["last"]["values"]));
        self.assert_has_the_past(node);
        self.assert_knows(node, list(&self.expected["writes"]));
        let logs = || (0..peers.len()).map(|index| fs::read_to_string(scratch.path().join(format!("n{index}.log"))));
        if self.format < ROLLING_FROM {
            eventually("the newest rules", || logs().flatten().find(|log| log.contains("rules_raised")));
        }
        let then = &self.expected["then"];
        assert_eq!(node.call("POST", "/v1/write", &then["batch"].to_string()).0, 200);
        let mut expected = timeless(&then["values"]);
        expected.entry(RUNS).and_modify(|runs| *runs = json!(runs.as_u64().unwrap() + u64::from(self.format == 2)));
        assert_eq!(timeless(&node.values("*")), expected);
        self.assert_reaches_the_newest_version(node, list(&self.expected["writes"]));
        let late = then["values"].get("flat/dial").map(|_| assert_yesterday_is_the_old_tenants(node));
        self.assert_has_the_past(&nodes[6].1);
        let export = scratch.path().join("export.wfa");
        fs::write(&export, node.download("/v1/export")).unwrap();
        self.assert_replays(&export, list(&self.expected["writes"]).iter().chain([then]).chain(&late));
    }

    fn assert_reaches_the_newest_version(&self, node: &Http, writes: &[Value]) {
        let version = || node.get("/v1/status")["cluster_version"].clone();
        if self.format >= ROLLING_FROM {
            assert_eq!(version(), self.format);
            assert_has_the_dials(node, writes);
            let finish = || Command::new(WAVEFRONT).args(["upgrade", "finish", "--http", &node.0]).output().unwrap();
            eventually("the upgrade to finish", || finish().status.success().then_some(()));
        }
        eventually("the newest version", || (version() == RuleSet::NEWEST.number()).then_some(()));
        if self.format >= KEYS_FROM {
            assert_has_the_dials(node, writes);
        }
    }

    fn assert_has_the_past(&self, node: &Http) {
        let Self { expected, .. } = self;
        for read in [&expected["first"], &expected["last"]] {
            assert_eq!(node.get(&format!("/v1/read?signals=*&wave={}", read["wave"])), *read);
        }
        let mut sink = node.subscribe(&format!("signals=*&after={}", expected["first"]["wave"]));
        list(&expected["frames"]).iter().for_each(|frame| assert_eq!(sink.frame(), *frame));
        let next =
            list(&expected["frames"]).iter().find(|frame| frame["wave"].as_u64() > expected["sink_wave"].as_u64());
        assert_eq!(node.subscribe("signals=*&sink=billing").frame(), *next.unwrap());
    }

    fn assert_knows(&self, node: &Http, writes: &[Value]) {
        for write in writes {
            assert_eq!(node.call("POST", "/v1/write", &write["batch"].to_string()), (200, write["receipt"].clone()));
        }
    }

    fn assert_archives_open(&self) {
        let (backup, dir) = (&self.expected["backup"], tempfile::tempdir().unwrap());
        let (saved, lost) = list(&self.expected["writes"]).split_at(backup["writes"].as_u64().unwrap() as usize);
        let (mut command, node) = self.node("n0", &dir.path().join("n0"), &common::free_addresses()[0]);
        let _running = Running::start(command.args(["--found", "--restore"]).arg(self.dir.join("backup.wfa")));
        assert_eq!(settled(&node.values("*")), settled(&backup["values"]));
        self.assert_knows(&node, saved);
        self.assert_reaches_the_newest_version(&node, saved);
        assert_eq!(node.call("POST", "/v1/write", &lost[0]["batch"].to_string()).0, 200);
        self.assert_replays(&self.dir.join("export.wfa"), saved.iter());
        if self.expected.get("names").is_some() {
            assert_odd_names_keep_their_keys(&node, dir.path());
        }
    }

    fn assert_replays<'a>(&self, export: &Path, writes: impl Iterator<Item = &'a Value>) {
        let replay = Command::new(&self.program).args(["replay", "--json"]).arg(export).output().unwrap();
        assert!(replay.status.success(), "{replay:?}");
        let verdict: Value = serde_json::from_slice(&replay.stdout).unwrap();
        let updates = writes.flat_map(|write| list(&write["batch"]["updates"]));
        let updates: usize = updates.map(|update| update["values"].as_array().map_or(1, Vec::len)).sum();
        let updates = updates + self.expected["names"].as_u64().unwrap_or(0) as usize;
        assert_eq!((&verdict["updates"], &verdict["mismatches"]), (&json!(updates), &json!([])));
    }
}

fn main() -> ExitCode {
    if matches!(std::env::args().nth(1).as_deref(), Some("node" | "replay")) {
        return program::main();
    }
    std::thread::scope(|scope| {
        for (format, name) in (1..=6).flat_map(|format| [(format, "coded"), (format, "sharded")]) {
            let test = move || {
                let fixture = Fixture::named(format, name);
                // Two nodes hold the data fragments, so one of these minorities leaves only recovery fragments.
                [&[][..], &[0, 1, 2], &[3, 4, 5]].into_iter().for_each(|lost| fixture.assert_opens_without(lost));
                fixture.assert_archives_open();
            };
            std::thread::Builder::new().name(format!("format-{format}/{name}")).spawn_scoped(scope, test).unwrap();
        }
    });
    ExitCode::SUCCESS
}
