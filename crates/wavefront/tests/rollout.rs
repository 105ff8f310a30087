//! New reactor code reaches a running cluster node by node, and takes over in one wave or not at all.

mod common;

use common::{Cluster, eventually};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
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

/// Which of three programs a node is, a file beside its data folder says.
fn program() -> App {
    let dir = PathBuf::from(std::env::args().skip_while(|argument| argument != "--dir").nth(1).unwrap());
    let in_cents = |old: Bill<1>| if old.0 < 0 { Err(Error::new("a credit")) } else { Ok(Bill(old.0 * 100)) };
    match std::fs::read_to_string(dir.with_extension("program")).as_deref() {
        Ok("new") => App::new().kind::<Bill<1>>("bill").kind::<Bill<100>>("cents").migration::<_, Bill<100>>(in_cents),
        Ok("rival") => App::new().kind::<Bill<1, 2>>("bill"),
        _ => App::new().kind::<Bill<1>>("bill"),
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
    ExitCode::SUCCESS
}
