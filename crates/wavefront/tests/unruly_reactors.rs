//! Reactors that panic, loop, overflow their stack, abort or are not deterministic take down their own values, and no node.

mod common;

use common::{Cluster, eventually};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::hint::black_box;
use std::process::ExitCode;
use wavefront::{App, Input, Reactor, Reading, Result, View, Wave};

#[derive(Default, Serialize, Deserialize)]
struct Unruly;

impl Reactor for Unruly {
    type Inputs = Input<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, order: View<Self::Inputs>, wave: &mut Wave) -> Result<i64> {
        match order.value()? {
            1 => panic!("as ordered"),
            2 => loop {
                std::hint::spin_loop();
            },
            3 => Ok(recurse(0)),
            4 => std::process::abort(),
            5 => Ok(std::process::id().into()),
            6 => {
                wave.pass_on(Reading { value: 6_i64, key: 0, at_ms: Some(std::process::id().into()) });
                Ok(6)
            }
            other => Ok(other),
        }
    }
}

/// Adds the length of a file to its input. Twins agree on that, and a later replay may not.
#[derive(Default, Serialize, Deserialize)]
struct Peeks;

#[derive(Deserialize)]
struct File {
    path: String,
}

impl Reactor for Peeks {
    type Inputs = Input<i64>;
    type Output = i64;
    type Params = File;

    fn react(&mut self, input: View<Self::Inputs>, wave: &mut Wave<File>) -> Result<i64> {
        Ok(input.value()? + std::fs::metadata(&wave.params().path)?.len() as i64)
    }
}

fn a_replay_that_differs_is_refused() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let graph = json!({"sources": [{"name": "in"}], "reactors": [
        {"name": "peeks", "kind": "peeks", "inputs": ["in"], "params": {"path": file.path()}},
        {"name": "plain", "kind": "sum", "inputs": ["in"]}]});
    let cluster = Cluster::of(std::env::current_exe().unwrap(), 3, Some(&graph), &[]);
    let (node, wave) = (cluster.node(0), cluster.node(0).write(1, "in", 7));
    // A backup takes a checkpoint, which is the evidence.
    node.download("/v1/backup");
    let read = |signal: &str| node.call("GET", &format!("/v1/read?signals={signal}&wave={wave}"), "");
    assert_eq!(read("peeks").1["values"], json!({"peeks": 7}));
    std::fs::write(file.path(), "more").unwrap();
    assert_eq!(read("peeks").1["error"], "history_gone");
    assert_eq!(read("plain").1["values"], json!({"plain": 7}));
}

#[derive(Default, Serialize, Deserialize)]
struct Ponders(u64);

impl Reactor for Ponders {
    type Inputs = Input<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, input: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        std::thread::sleep(std::time::Duration::from_millis(50 * input.update_count()));
        self.0 += input.update_count();
        Ok(self.0 as i64)
    }
}

fn many_batches_in_one_wave_use_up_no_time_out() {
    const WRITERS: u64 = 64;
    let graph =
        json!({"sources": [{"name": "in"}], "reactors": [{"name": "count", "kind": "ponders", "inputs": ["in"]}]});
    let cluster = Cluster::of(std::env::current_exe().unwrap(), 3, Some(&graph), &["fixed_tick_us=200000"]);
    let node = &cluster.node(0);
    std::thread::scope(|scope| {
        for writer in 0..WRITERS {
            let batch = json!({"writer": format!("w{writer}"), "seq": 1, "updates": [{"source": "in", "value": 1}]});
            scope.spawn(move || {
                eventually("a receipt", || (node.call("POST", "/v1/write", &batch.to_string()).0 == 200).then_some(()))
            });
        }
    });
    let read = || Some(node.call("GET", "/v1/read?signals=count", "")).filter(|(status, _)| *status == 200);
    assert_eq!(eventually("the count", read).1["values"]["count"], WRITERS);
}

fn recurse(depth: i64) -> i64 {
    // It allocates, so that the overflow is likely to strike inside the allocator.
    let held = black_box(vec![depth]);
    if held[0] < 0 { 0 } else { recurse(depth + 1) + held[0] }
}

fn main() -> ExitCode {
    if std::env::args().nth(1).as_deref() == Some("node") {
        return App::new().kind::<Unruly>("unruly").kind::<Peeks>("peeks").kind::<Ponders>("ponders").main();
    }
    a_replay_that_differs_is_refused();
    many_batches_in_one_wave_use_up_no_time_out();
    let mut sources: Vec<_> = (0..=6).map(|n| json!({"name": format!("order/{n}")})).collect();
    // A kind without state can pass on only the growth of a running total.
    sources[6]["merge"] = "sum".into();
    let reactor = |n| json!({"name": format!("out/{n}"), "kind": "unruly", "inputs": [format!("order/{n}")]});
    // Dated changes are passed on only to a reader that wants them.
    let params = json!({"zone": "UTC", "period": "quarter_hour"});
    let reader = json!({"name": "reader", "kind": "so_far", "inputs": ["out/6"], "params": params});
    let graph = json!({"sources": sources, "reactors": (0..=6).map(reactor).chain([reader]).collect::<Value>()});
    let mut cluster = Cluster::of(std::env::current_exe().unwrap(), 3, Some(&graph), &["reactor_timeout_ms=2000"]);

    for (order, cause) in [
        (1, "as ordered"),
        (2, "more than 2000 ms"),
        (3, "overflowed its stack"),
        (4, "abort"),
        (5, "twins disagreed"),
        (6, "twins disagreed"),
    ] {
        cluster.node(0).write(order, &format!("order/{order}"), order);
        let value = cluster.node(1).values("out/*")[format!("out/{order}")].take();
        assert!(value["error"].as_str().is_some_and(|error| error.contains(cause)), "expected {cause}, got {value}");
    }
    cluster.node(2).write(7, "order/0", 42);
    assert_eq!(cluster.node(0).values("out/0"), json!({"out/0": 42}));
    let quarantined = || Some(cluster.node(0).get("/v1/status")["quarantined"].as_array()?.len());
    eventually("the status to name five reactors", || quarantined().filter(|&count| count == 5));

    // A change that adds a reader of a fatal order is refused, and one that removes a reactor ends its quarantine.
    for (order, cause) in [(2, "more than 2000 ms"), (3, "overflowed its stack"), (4, "abort")] {
        let mut next = graph.clone();
        next["reactors"][0] = json!({"name": "newcomer", "kind": "unruly", "inputs": [format!("order/{order}")]});
        let (status, body) = cluster.node(1).call("POST", "/v1/graph", &json!({"graph": next}).to_string());
        let message = body["message"].as_str().unwrap_or_default();
        assert!(status == 400 && message.contains("newcomer") && message.contains(cause), "{body}");
    }
    let next = json!({"graph": {"sources": sources, "reactors": [reactor(0), reactor(4)]}, "drop_state": ["reader"]});
    assert_eq!(cluster.node(0).call("POST", "/v1/graph", &next.to_string()).0, 200);
    assert!(cluster.node(1).values("out/4")["out/4"]["error"].as_str().unwrap().contains("abort"));
    eventually("the status to name one reactor", || quarantined().filter(|&count| count == 1));
    assert_eq!(cluster.reap(), Vec::<String>::new());
    ExitCode::SUCCESS
}
