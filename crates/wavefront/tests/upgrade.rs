//! Upgrades under checked load: forwards, back, forwards again, and the raise, whose leader is killed. Twins compare all
//! that they compute and save.
//!
//! This release is the program in `WAVEFRONT_PRESENT`, or else that of this build. With `WAVEFRONT_RELEASED`, the upgrade
//! is from that program to this release. Otherwise it is rehearsed from this release to the test's own program, which has
//! another wire, other records and archives, and a `count` that counts twice.

mod common;

use common::load::{Clients, Record};
use common::{Cluster, Http, WAVEFRONT, diamond, eventually, free_addresses};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode, Stdio};
use std::time::Instant;
use wavefront::local::Launch;
use wavefront::{App, Kinds, RuleSet};

const NODES: usize = 3;
const METERS: u64 = 300;
/// Makes this program one that has only the next version.
const LATER: &str = "REHEARSE_A_LATER_RELEASE";

fn graph() -> Value {
    let mut graph = diamond();
    graph["keys"] = json!({"meter": {"expected": METERS, "retain_days": 30}});
    graph["sources"]
        .as_array_mut()
        .unwrap()
        .extend([json!({"name": "dial", "per": "meter"}), json!({"name": "price", "initial": 3})]);
    let lines = json!([{"name": "energy", "of": "bill", "price": 1}, {"name": "standing", "each": "day", "price": 9}]);
    let terms = json!({"zone": "UTC", "period": "day", "meter": "dial", "lines": lines});
    graph["reactors"].as_array_mut().unwrap().extend([
        json!({"name": "count", "kind": "count", "inputs": ["in/a"]}),
        json!({"name": "used", "kind": "register", "per": "meter", "inputs": ["dial"]}),
        json!({"name": "bill", "kind": "bill", "per": "meter", "inputs": ["price", "used"]}),
        json!({"name": "invoice", "kind": "invoice", "per": "meter", "inputs": ["bill", "dial"], "params": terms}),
        json!({"name": "all_used", "kind": "group_sum", "inputs": ["used"]}),
    ]);
    graph
}

fn output(command: &mut Command) -> Result<String, String> {
    let output = command.output().unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    if output.status.success() { Ok(said) } else { Err(said) }
}

#[track_caller]
fn assert_says(said: &str, expected: &str) {
    assert!(said.contains(expected), "expected {expected:?}, got {said:?}");
}

struct Rehearsal {
    cluster: Cluster,
    present: PathBuf,
    next: PathBuf,
    /// The cluster's, before and after.
    versions: [u64; 2],
    /// What `count` makes of an update after the raise.
    factor: i64,
    /// Reads of all signals, one after each round of readings.
    past: Vec<Value>,
    /// When each step began.
    steps: Vec<(Instant, String)>,
}

impl Rehearsal {
    fn is_made_up(&self) -> bool {
        self.versions[1] == u64::from(RuleSet::Rehearsed.number())
    }

    fn command(&self, program: &Path, arguments: &str) -> Command {
        let mut command = Command::new(program);
        command.current_dir(self.cluster.dir.path()).args(arguments.split_whitespace());
        command
    }

    fn run(&self, program: &Path, arguments: &str) -> Result<String, String> {
        output(&mut self.command(program, arguments))
    }

    /// On a busy machine a node may seem down for a moment, which is a refusal of its own.
    fn finish(&self, succeeds: bool, expected: &str) {
        eventually(expected, || {
            let outcome = self.run(&self.next, "upgrade finish --dir .");
            assert!(succeeds || outcome.is_err(), "{outcome:?}");
            (outcome.is_ok() == succeeds && outcome.unwrap_or_else(|said| said).contains(expected)).then_some(())
        })
    }

    fn logs(&self) -> String {
        let path = |index| self.cluster.dir.path().join(format!("logs/n{index}.log"));
        (0..NODES).map(|index| String::from_utf8_lossy(&std::fs::read(path(index)).unwrap()).into_owned()).collect()
    }

    /// Each dial rises by its key.
    fn read_meters(&mut self) {
        let (node, round) = (self.cluster.node(0), self.past.len() as u64);
        let at_ms = jiff::Timestamp::now().as_millisecond() as u64 - (100 - round) * 3_600_000;
        let reading = |key| json!({"source": "dial", "key": key, "value": key * round, "at_ms": at_ms});
        assert_eq!(node.try_write(round + 1, (0..METERS).map(reading).collect()).0, 200);
        let read = node.get("/v1/read?signals=*");
        assert_eq!(read["values"]["all_used"], round * (0..METERS).sum::<u64>());
        self.past.push(read);
    }

    fn start(&mut self, index: usize, program: &Path) {
        self.cluster.set_program(index, program);
        self.cluster.restart(index).unwrap();
        eventually("the cluster to settle", || {
            (self.cluster.node(index).get("/v1/status")["settled"] == true).then_some(())
        });
    }

    fn replace(&mut self, index: usize, program: &Path) {
        let role = if self.cluster.leader() == index { "the leader" } else { "a follower" };
        self.steps.push((Instant::now(), format!("{role} is replaced")));
        kill_process(Pid::from_raw(self.cluster.nodes()[index].pid as i32).unwrap(), Signal::TERM).unwrap();
        eventually("the node to stop", || self.cluster.reap().pop());
        self.start(index, program);
        self.read_meters();
    }

    fn go_forwards_and_back(&mut self) {
        let (present, next, [from, to]) = (self.present.clone(), self.next.clone(), self.versions);
        self.finish(true, "no node's program has a later one");
        self.replace(0, &next);
        let status = self.run(&present, &format!("status --wait --http {}", self.cluster.nodes()[0].http)).unwrap();
        assert_says(&status, &format!("version   {from}, and 1 of 3 nodes can go to {to}"));
        self.finish(false, &format!("cannot go to version {to}: n1, n2 are on "));
        self.replace(1, &next);
        // An empty node of the present release begins at a version that the next does not speak.
        self.steps.push((Instant::now(), "a node of the present release is wiped".into()));
        self.cluster.kill(2);
        std::fs::remove_dir_all(self.cluster.dir.path().join("n2")).unwrap();
        self.start(2, &present);
        self.replace(2, &next);

        // All that the next release writes meanwhile, the present one can read.
        let edit = json!({"edit": {"reactors": [{"name": "added", "kind": "count", "inputs": ["in/b"]}]}});
        assert_eq!(self.cluster.node(0).call("POST", "/v1/graph", &edit.to_string()).0, 200);
        self.run(&next, "backup before.wfa --dir .").unwrap();
        (0..NODES).for_each(|index| self.replace(index, &present));
        assert_says(&self.run(&present, "replay --dir .").unwrap(), "equal to the cluster");
        (0..NODES).for_each(|index| self.replace(index, &next));
    }

    fn raise(&mut self) {
        let (next, leader, [_, to]) = (self.next.clone(), self.cluster.leader(), self.versions);
        let (other, metrics) = ((leader + 1) % NODES, self.cluster.node(leader).download("/metrics"));
        assert_says(&String::from_utf8(metrics).unwrap(), "wavefront_nodes_upgraded 3");
        self.steps.push((Instant::now(), "a follower is killed".into()));
        self.cluster.kill(other);
        self.finish(false, &format!("n{other} is down"));
        self.start(other, &next);

        // The leader logs the raise just before it sends the block, so this may fall on either side of the save.
        let (leader, mut finish) = (self.cluster.leader(), self.command(&next, "upgrade finish --dir ."));
        self.steps.push((Instant::now(), "the leader is killed in the raise".into()));
        let mut finish = finish.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
        while !self.logs().contains("rules_raised") && finish.try_wait().unwrap().is_none() {
            std::thread::yield_now();
        }
        self.cluster.kill(leader);
        finish.wait().unwrap();
        self.start(leader, &next);
        self.finish(true, &format!("at version {to}"));
        for node in (0..NODES).map(|index| self.cluster.node(index)) {
            eventually("the version", || (node.get("/v1/status")["cluster_version"] == to).then_some(()));
        }
        self.read_meters();
    }

    fn join(&self, program: &Path, name: &str) -> Command {
        let founder = &self.cluster.nodes()[0].command;
        let flag = |name: &str| founder.iter().skip_while(|argument| *argument != name).nth(1).unwrap();
        let ([peer, http], cluster, seed) = (free_addresses(), flag("--cluster"), flag("--listen"));
        let flags = format!("--cluster {cluster} --join {seed} --listen {peer} --http {http}");
        self.command(program, &format!("node --dir {name} --name {name} {flags}"))
    }

    fn refuse_the_later_release(&self) {
        let said = output(self.join(&self.next, "early").env(LATER, "1")).unwrap_err();
        assert_says(&said, &format!("early is too new for a cluster at version {}", self.versions[0]));
    }

    fn refuse_the_present_release(&mut self) {
        self.steps.push((Instant::now(), "a node is killed, and refused".into()));
        self.cluster.set_program(1, &self.present);
        self.cluster.restart(1).unwrap();
        assert_says(&eventually("the node to halt", || self.cluster.reap().pop()), "too old");
        self.start(1, &self.next.clone());
        let refusal = &format!("late is too old for a cluster at version {}", self.versions[1]);
        assert_says(&output(&mut self.join(&self.present, "late")).unwrap_err(), refusal);
        // A newcomer speaks its oldest version. The next release lacks that, and so knows it only by its address.
        let logged = format!("speaks version {}, and this node runs", self.versions[0] - 1);
        eventually("the log", || self.logs().contains(&logged).then_some(()));
    }

    fn restore(&self, program: &Path, backup: &str) -> Cluster {
        let restore = vec![self.cluster.dir.path().join(backup)];
        Cluster::launch(program.into(), 1, |launch| Launch { restore, ..launch })
    }

    fn check_history(&self) {
        let (node, present, next) = (self.cluster.node(2), &self.present, &self.next);
        assert_eq!(node.get("/v1/status")["quarantined"], json!([]));
        assert!(!self.logs().contains("states_differ"), "twins saved different states");
        for read in &self.past {
            assert_eq!(node.get(&format!("/v1/read?signals=*&wave={}", read["wave"]))["values"], read["values"]);
        }
        assert_says(&self.run(next, "replay --dir .").unwrap(), "equal to the cluster");
        assert_says(&self.run(present, "replay --dir .").unwrap_err(), "use a newer program");

        // A restored cluster has its backup's version.
        let counts_one_as = |node: Http| {
            let before = node.values("count")["count"].as_i64().unwrap();
            let batch = json!({"writer": "restored", "seq": 1, "updates": [{"source": "in/a", "value": 1}]});
            assert_eq!(node.call("POST", "/v1/write", &batch.to_string()).0, 200);
            (
                node.get("/v1/status")["cluster_version"].as_u64().unwrap(),
                node.values("count")["count"].as_i64().unwrap() - before,
            )
        };
        for program in [present, next] {
            assert_eq!(counts_one_as(self.restore(program, "before.wfa").node(0)), (self.versions[0], 1));
        }
        self.run(next, "backup after.wfa --dir .").unwrap();
        let restored = self.restore(next, "after.wfa");
        assert_eq!(restored.node(0).values("*"), node.values("*"));
        assert_eq!(counts_one_as(restored.node(0)), (self.versions[1], self.factor));
        let refusal = self.run(present, "up --nodes 1 --dir refused --restore after.wfa").unwrap_err();
        assert_says(&refusal, "use a newer program");
    }
}

/// Each update counts once up to some wave between these two, and `raised` times from then on.
fn check_counts(Record { writes, frames }: &Record, [before, after]: [u64; 2], raised: i64) {
    let (mut updates, mut count, mut factors) = (BTreeMap::<u64, i64>::new(), 0, vec![]);
    writes.iter().for_each(|write| *updates.entry(write.wave).or_default() += 1);
    for (frame, _) in &frames[1..] {
        let grown = frame.get::<i64>("count").map_or(0, |new| new.unwrap() - count);
        let updates = updates.get(&frame.wave).copied().unwrap_or(0);
        let factor = if grown == updates { 1 } else { raised };
        assert_eq!(grown, factor * updates, "wave {}", frame.wave);
        factors.extend((updates > 0).then_some((frame.wave, factor)));
        count += grown;
    }
    let (once, twice) = factors.split_at(factors.iter().take_while(|(_, factor)| *factor == 1).count());
    assert!(twice.iter().all(|(_, factor)| *factor == 2), "the rules went back");
    assert!(raised == 1 || (once.last().unwrap().0 < after && twice[0].0 > before));
}

/// From the sending of a batch until the sink has its wave. It is only shown, since machines differ.
fn print_waits(Record { writes, frames }: &Record, steps: &[(Instant, String)]) {
    let mut longest = vec![0; steps.len()];
    for write in writes {
        let came = frames[frames.partition_point(|(frame, _)| frame.wave < write.wave)].1;
        if let Some(step) = steps.iter().rposition(|(began, _)| *began < came) {
            longest[step] = longest[step].max((came - write.sent).as_millis());
        }
    }
    steps.iter().zip(longest).for_each(|((_, step), ms)| println!("{step}: the longest wait was {ms} ms"));
}

fn main() -> ExitCode {
    if std::env::args().nth(1).is_some_and(|it| ["node", "upgrade", "backup", "replay"].contains(&&*it))
        && std::env::args().any(|it| it == "--dir")
    {
        let oldest = if std::env::var_os(LATER).is_some() { RuleSet::Rehearsed } else { RuleSet::NEWEST };
        return App::with_kinds(Kinds::standard().with_next_count().with_rule_sets(oldest, RuleSet::Rehearsed)).main();
    }
    let this = PathBuf::from(std::env::var_os("WAVEFRONT_PRESENT").unwrap_or(WAVEFRONT.into()));
    let newest = u64::from(RuleSet::NEWEST.number());
    let (present, next, versions, factor) = match std::env::var_os("WAVEFRONT_RELEASED") {
        Some(released) => (released.into(), this, [newest - 1, newest], 1),
        None => (this, std::env::current_exe().unwrap(), [newest, newest + 1], 2),
    };
    let cluster = Cluster::of(present.clone(), NODES, Some(&graph()), &["compare_standard_kinds=true"]);
    let clients = Clients::watching(&cluster, &["count"]);
    let mut it = Rehearsal { cluster, present, next, versions, factor, past: vec![], steps: vec![] };
    let last_read = |it: &Rehearsal| it.past.last().unwrap()["wave"].as_u64().unwrap();
    clients.see_writes();
    it.read_meters();
    if it.is_made_up() {
        it.refuse_the_later_release();
    }
    it.go_forwards_and_back();
    let before = last_read(&it);
    it.raise();
    let after = last_read(&it);
    clients.see_writes();
    it.refuse_the_present_release();
    it.read_meters();

    let record = clients.end();
    check_counts(&record, [before, after], it.factor);
    it.check_history();
    print_waits(&record, &it.steps);
    ExitCode::SUCCESS
}
