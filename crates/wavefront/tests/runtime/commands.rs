//! `up`, `node`, `status` and `drain`, as an operator runs them.

use crate::common::{Cluster, Http, WAVEFRONT, diamond, eventually, write_graph};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use std::io::{BufRead, BufReader};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use wavefront::local::{ClusterFile, NodeEntry};

fn wavefront(dir: &Path, arguments: &str) -> Command {
    let mut command = Command::new(WAVEFRONT);
    command.current_dir(dir).args(arguments.split(' '));
    command
}

#[track_caller]
fn assert_fails(command: &mut Command, cause: &str) {
    let output = command.output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains(cause), "expected {cause:?}, got {said:?}");
}

#[track_caller]
fn output(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// The node's own command, with one flag's value replaced.
fn command_with(node: &NodeEntry, flag: &str, value: &str) -> Command {
    let mut words = node.command.clone();
    let position = words.iter().position(|word| word == flag).unwrap();
    words[position + 1] = value.into();
    let mut command = Command::new(&words[0]);
    command.args(&words[1..]);
    command
}

struct Up {
    process: Child,
    nodes: Vec<NodeEntry>,
}

impl Up {
    fn start(dir: &Path, arguments: &str) -> Self {
        let mut process = wavefront(dir, arguments).stdout(Stdio::piped()).spawn().unwrap();
        let first_line = BufReader::new(process.stdout.take().unwrap()).lines().next();
        let mut up = Self { process, nodes: vec![] };
        assert!(first_line.unwrap().unwrap().starts_with("ready"));
        up.nodes = ClusterFile::load(&dir.join("cluster")).unwrap().nodes;
        up
    }

    fn node(&self, index: usize) -> Http {
        Http(self.nodes[index].http.clone())
    }

    /// Returns whether `up` ended with success, once its nodes are gone too.
    fn end_with(mut self, signal: Signal) -> bool {
        kill_process(Pid::from_child(&self.process), signal).unwrap();
        let is_gone = |node: &NodeEntry| {
            std::fs::read_to_string(format!("/proc/{}/status", node.pid)).map_or(true, |text| text.contains("(zombie)"))
        };
        eventually("the nodes to end", || self.nodes.iter().all(is_gone).then_some(()));
        self.process.wait().unwrap().success()
    }
}

impl Drop for Up {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

#[test]
fn up_takes_its_nodes_with_it_and_restarts_them_with_their_data() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, arguments) = (dir.path(), "up --nodes 3 --graph graph.json --dir cluster --link-delay-ms 1..5");
    write_graph(dir, &diamond());
    let up = Up::start(dir, arguments);
    let wave = up.node(0).write(1, "in/a", 7);
    assert!(output(&mut wavefront(dir, "status --dir cluster")).contains("3 of 3 nodes are up"));
    assert_fails(&mut wavefront(dir, arguments), "already running");
    assert!(!up.end_with(Signal::KILL));

    assert_fails(&mut wavefront(dir, "up --nodes 5 --graph graph.json --dir cluster"), "--nodes 3");
    // The founder's empty folder must not make it found a second cluster.
    std::fs::remove_dir_all(dir.join("cluster/n0")).unwrap();
    let up = Up::start(dir, arguments);
    assert_eq!(up.node(0).write(1, "in/a", 7), wave);
    assert_eq!(up.node(0).values("total"), json!({"total": 7}));
    assert!(up.end_with(Signal::TERM));
    assert_fails(&mut wavefront(dir, "status --dir cluster"), "no cluster runs");

    write_graph(dir, &json!({"sources": [{"name": "other"}]}));
    assert_fails(&mut wavefront(dir, arguments), "another graph");
}

#[test]
fn up_refuses_bad_input_before_it_starts_anything() {
    let dir = tempfile::tempdir().unwrap();
    let up = |more: &str| wavefront(dir.path(), &format!("up --dir cluster{more}"));
    assert_fails(&mut up(""), "--graph");
    assert_fails(&mut up(" --graph missing.json"), "missing.json");
    let reactor = |name, input| json!({"name": name, "kind": "sum", "inputs": [input]});
    write_graph(dir.path(), &json!({"reactors": [reactor("hen", "egg"), reactor("egg", "hen")]}));
    assert_fails(&mut up(" --graph graph.json"), "cycle");
    write_graph(dir.path(), &diamond());
    assert_fails(&mut up(" --graph graph.json --set runers=1"), "runers");
    assert_fails(&mut up(" --graph graph.json --nodes 0"), "--nodes");
    assert_fails(&mut up(" --graph graph.json --link-delay-ms 9..1"), "1..50");
    assert!(!dir.path().join("cluster").exists());
}

#[test]
fn a_node_refuses_what_is_not_its_own_and_loses_nothing() {
    let mut cluster = Cluster::start(1);
    cluster.node(0).write(1, "in/a", 7);
    let (node, empty) = (cluster.nodes()[0].clone(), cluster.dir.path().join("empty"));
    assert_fails(&mut command_with(&node, "--name", "twin"), "in use by another node");

    cluster.kill(0);
    assert_fails(&mut command_with(&node, "--cluster", "other"), "belongs to the cluster");
    assert_fails(&mut command_with(&node, "--dir", empty.to_str().unwrap()), "no address to join");
    assert_fails(&mut command_with(&node, "--dir", WAVEFRONT), "cannot use the data folder");
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    let taken = taken.local_addr().unwrap().to_string();
    assert_fails(&mut command_with(&node, "--http", &taken), &format!("{taken}: Address already in use"));
    assert_fails(&mut command_with(&node, "--listen", "nonsense"), "a host and a port");

    cluster.restart(0).unwrap();
    assert_eq!(cluster.node(0).values("total"), json!({"total": 7}));
}

#[test]
fn a_drained_node_ends_and_the_rest_go_on() {
    let cluster = Cluster::start(4);
    cluster.node(0).write(1, "in/a", 7);
    assert_fails(&mut wavefront(cluster.dir.path(), "drain n9 --dir ."), "n9");
    output(&mut wavefront(cluster.dir.path(), "drain n0 --dir ."));
    eventually("n0 to end", || TcpStream::connect(cluster.node(0).0).err());
    cluster.node(1).write(2, "in/a", 1);
    assert_eq!(cluster.node(2).values("total"), json!({"total": 8}));
    eventually("n0 to be unlisted", || {
        (cluster.node(3).get("/v1/status")["nodes"].as_array()?.len() == 3).then_some(())
    });
}

#[test]
fn a_node_that_is_brought_back_by_hand_ends_with_up_and_no_other_is_taken_for_it() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, arguments) = (dir.path(), "up --nodes 1 --graph graph.json --dir cluster");
    write_graph(dir, &diamond());
    let up = Up::start(dir, arguments);
    up.node(0).write(1, "in/a", 7);
    let node = up.nodes[0].clone();
    let by_hand = || {
        eventually("the node to end", || TcpStream::connect(&node.http).err());
        let running = crate::common::shell::Running::start(&mut command_with(&node, "--name", "n0"));
        eventually("the node to start", || TcpStream::connect(&node.http).ok());
        running
    };
    kill_process(Pid::from_raw(node.pid as i32).unwrap(), Signal::KILL).unwrap();
    let mut first = by_hand();
    up.end_with(Signal::INT);
    eventually("the node to end with `up`", || first.try_wait().unwrap());

    let _second = by_hand();
    assert_fails(&mut wavefront(dir, arguments), "address");
}
