//! New reactor code reaches a running cluster node by node, and takes over in one wave or not at all.

mod common;

use common::shell::Shell;
use common::{Cluster, eventually};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;
use wavefront::{App, Error, Input, Reactor, Result, View, Wave};

/// Sums its updates, each times `UNIT`.
#[derive(Default, Serialize, Deserialize)]
struct Bill<const UNIT: i64, const RELEASE: u32 = 0>(i64);

impl<const UNIT: i64, const RELEASE: u32> Reactor for Bill<UNIT, RELEASE> {
    type Inputs = Input<i64>;
    type Output = i64;
    type Params = ();
    const VERSION: u32 = RELEASE;

    fn react(&mut self, meter: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        self.0 += meter.updates().sum::<i64>() * UNIT;
        Ok(self.0)
    }
}

/// Shows only whether it has had updates, so `UNIT` is in its state alone.
#[derive(Default, Serialize, Deserialize)]
struct Tally<const UNIT: i64> {
    units: i64,
}

impl<const UNIT: i64> Reactor for Tally<UNIT> {
    type Inputs = Input<i64>;
    type Output = bool;
    type Params = ();

    fn react(&mut self, meter: View<Self::Inputs>, _: &mut Wave) -> Result<bool> {
        self.units += meter.updates().sum::<i64>() * UNIT;
        Ok(self.units > 0)
    }
}

/// Which of these programs a node is, a file beside its data folder says.
fn program() -> App {
    let dir = PathBuf::from(std::env::args().skip_while(|argument| argument != "--dir").nth(1).unwrap());
    let in_cents = |old: Bill<1>| if old.0 < 0 { Err(Error::new("a credit")) } else { Ok(Bill(old.0 * 100)) };
    match std::fs::read_to_string(dir.with_extension("program")).as_deref() {
        Ok("new") => App::new().kind::<Bill<1>>("bill").kind::<Bill<100>>("cents").migration::<_, Bill<100>>(in_cents),
        Ok("rival") => App::new().kind::<Bill<1, 2>>("bill"),
        Ok("altered") => App::new().kind::<Bill<2>>("bill").kind::<Tally<1>>("tally"),
        Ok("altered in state") => App::new().kind::<Bill<1>>("bill").kind::<Tally<2>>("tally"),
        Ok("fixed") => App::new().kind::<Bill<1>>("bill").kind::<Bill<2>>("bill_v2").kind::<Tally<1>>("tally"),
        _ => App::new().kind::<Bill<1>>("bill").kind::<Tally<1>>("tally"),
    }
}

fn restart_as(cluster: &mut Cluster, index: usize, program: &str) {
    std::fs::write(cluster.nodes()[index].dir.with_extension("program"), program).unwrap();
    cluster.restart(index).unwrap();
}

fn roll(cluster: &mut Cluster, index: usize) {
    restart_as(cluster, index, "new");
    eventually("every vote to count again", || {
        let status = cluster.node(index).get("/v1/status");
        (status["ready"] == true && status["can_lose"] == 1).then_some(())
    });
}

fn assert_halts(cluster: &mut Cluster, cause: &str) {
    let ended = eventually("the node to halt", || cluster.reap().pop());
    assert!(ended.contains(cause), "expected {cause:?}, got {ended}");
}

fn main() -> ExitCode {
    if std::env::args().nth(1).as_deref() == Some("node") {
        return program().main();
    }
    new_code_takes_over_by_a_migration();
    a_fix_and_its_rollback_cost_no_state();
    ExitCode::SUCCESS
}

/// The same program in a file with other bytes, as another build would be.
fn rebuilt(cluster: &Cluster, name: &str) -> PathBuf {
    let path = cluster.dir.path().join(name);
    std::fs::copy(std::env::current_exe().unwrap(), &path).unwrap();
    std::fs::File::options().append(true).open(&path).unwrap().write_all(name.as_bytes()).unwrap();
    path
}

fn a_fix_and_its_rollback_cost_no_state() {
    let graph = json!({
        "keys": {"meter": {"expected": 10, "retain_days": 1}},
        "sources": [{"name": "kwh", "per": "meter"}],
        "reactors": [
            {"name": "owed", "kind": "bill", "per": "meter", "inputs": ["kwh"]},
            {"name": "used", "kind": "tally", "per": "meter", "inputs": ["kwh"]}],
    });
    let original = std::env::current_exe().unwrap();
    let mut cluster = Cluster::of(original.clone(), 3, Some(&graph), &[]);
    let (first, shell, mut written) = (cluster.node(0), Shell::of(&cluster), 0);
    let mut write = || {
        written += 1;
        let updates = json!([{"source": "kwh", "key": 7, "value": 1}]);
        eventually("a write", || (first.try_write(written, updates.clone()).0 == 200).then_some(written))
    };
    let assert_owed = |owed: u64| {
        assert_eq!(first.values("owed&keys=7"), json!({"owed": {"keys": {"7": owed}}}));
        assert_eq!(first.get("/v1/status")["quarantined"], json!([]));
    };
    for (program, cause) in [("altered", "differs in the output"), ("altered in state", "differs in the state")] {
        let path = rebuilt(&cluster, program);
        cluster.set_program(2, &path);
        restart_as(&mut cluster, 2, program);
        std::thread::scope(|scope| {
            let waiting = scope.spawn(|| shell.fails("status --wait", cause));
            eventually("status --wait to end", || (write(), waiting.is_finished().then_some(())).1);
        });
        assert_eq!(first.get("/v1/status")["differing"][0][0], "n2");
        // The other two must carry the cell through checkpoints.
        let seen = first.get("/v1/status")["saved_wave"].as_u64();
        eventually("a checkpoint", || {
            (write(), first.get("/v1/status")["checkpoint_wave"].as_u64()).1.filter(|&it| Some(it) > seen)
        });
        assert_owed(write());
        cluster.set_program(2, &original);
        restart_as(&mut cluster, 2, "old");
        shell.ok("status --wait");
        assert_owed(write());
    }

    let fixed = rebuilt(&cluster, "fixed");
    for index in [2, 1, 0] {
        cluster.set_program(index, &fixed);
        restart_as(&mut cluster, index, "fixed");
        write();
        shell.ok("status --wait");
    }
    let (owed, fix) = (write(), "edit --reactor owed bill_v2 kwh --per meter");
    assert!(shell.ok(&format!("{fix} --dry-run --drop-state owed")).contains("drop the state of 1: owed"));
    assert!(shell.ok(fix).starts_with("migrate 1: owed"));
    write();
    assert_owed(owed + 2);
    shell.ok(&format!("graph revert {}", first.get("/v1/graph")["id"]));
    write();
    assert_owed(owed + 3);
    assert!(shell.ok(&format!("{fix} --drop-state owed")).starts_with("replace 1: owed"));
    write();
    assert_owed(2);
}

fn new_code_takes_over_by_a_migration() {
    let graph =
        |kind| json!({"sources": [{"name": "kwh"}], "reactors": [{"name": "owed", "kind": kind, "inputs": ["kwh"]}]});
    let mut cluster = Cluster::of(std::env::current_exe().unwrap(), 3, Some(&graph("bill")), &[]);
    let first = cluster.node(0);
    let apply = || first.call("POST", "/v1/graph", &json!({"graph": graph("cents")}).to_string());
    let refusal = |(status, body): (u16, Value)| {
        assert_eq!(status, 400, "{body}");
        body["message"].as_str().unwrap().to_owned()
    };
    first.write(1, "kwh", 1);

    restart_as(&mut cluster, 2, "rival");
    assert_halts(&mut cluster, "another version of the graph's kind bill");
    roll(&mut cluster, 2);
    roll(&mut cluster, 0);
    first.write(2, "kwh", 1);
    let early = refusal(apply());
    assert!(early.contains("n1") && early.contains("cents"), "{early}");
    assert_eq!(first.values("owed"), json!({"owed": 2}));

    roll(&mut cluster, 1);
    first.write(3, "kwh", -5);
    let failed = refusal(apply());
    assert!(failed.contains("owed") && failed.contains("a credit"), "{failed}");
    first.write(4, "kwh", 10);
    let mut sink = cluster.node(1).subscribe("signals=owed");
    assert_eq!(sink.frame()["values"], json!({"owed": 7}));

    let (status, body) = apply();
    assert_eq!((status, &body["plan"]["migrated"]), (200, &json!(["owed"])), "{body}");
    let frame = sink.frame();
    assert_eq!((&frame["wave"], &frame["values"]), (&body["wave"], &json!({"owed": 700})));
    first.write(5, "kwh", 1);
    assert_eq!(sink.frame()["values"], json!({"owed": 800}));

    restart_as(&mut cluster, 2, "old");
    assert_halts(&mut cluster, "lacks the graph's kind cents");
    assert_eq!(first.values("owed"), json!({"owed": 800}));
}
