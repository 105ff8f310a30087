//! A request that lay unread in a node's socket does nothing once its client has gone on.

use crate::common::{Cluster, Http, PATIENCE, WAVEFRONT, diamond, eventually, run};
use serde_json::{Value, json};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::Command;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;
use wavefront::client::{Client, Options};

/// Stands before a node, whose address it hides, and keeps what each connection has sent.
struct Recorder {
    address: String,
    node: String,
    tapes: Arc<Mutex<Vec<Vec<u8>>>>,
}

impl Recorder {
    fn before(node: &Http) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, node) = (listener.local_addr().unwrap().to_string(), node.0.clone());
        let recorder = Self { address: address.clone(), node: node.clone(), tapes: Arc::default() };
        let tapes = recorder.tapes.clone();
        thread::spawn(move || {
            for (number, client) in listener.incoming().flatten().enumerate() {
                let (server, tapes) = (TcpStream::connect(&node).unwrap(), tapes.clone());
                let (node, address) = (node.clone(), address.clone());
                tapes.lock().unwrap().push(vec![]);
                copy(&client, &server, move |bytes| tapes.lock().unwrap()[number].extend(&*bytes));
                copy(&server, &client, move |bytes| {
                    while let Some(at) = bytes.windows(node.len()).position(|it| it == node.as_bytes()) {
                        bytes[at..at + node.len()].copy_from_slice(address.as_bytes());
                    }
                });
            }
        });
        recorder
    }

    fn command(&self, arguments: &str) {
        let output = Command::new(WAVEFRONT).args(arguments.split(' ')).args(["--http", &self.address]).output();
        assert!(output.as_ref().unwrap().status.success(), "{output:?}");
    }

    /// The node gets everything a second time, and is left to answer it.
    fn replay(&self) {
        let send = |tape: &Vec<u8>| {
            let mut stream = TcpStream::connect(&self.node).unwrap();
            stream.write_all(tape).unwrap();
            stream.set_read_timeout(Some(Duration::from_secs(1))).unwrap();
            thread::spawn(move || stream.read_to_end(&mut vec![]))
        };
        let answers = Vec::from_iter(self.tapes.lock().unwrap().iter().map(send));
        answers.into_iter().for_each(|answer| drop(answer.join()));
    }
}

fn copy(from: &TcpStream, to: &TcpStream, mut look: impl FnMut(&mut [u8]) + Send + 'static) {
    let (mut from, mut to, mut buffer) = (from.try_clone().unwrap(), to.try_clone().unwrap(), vec![0; 1 << 16]);
    thread::spawn(move || {
        while let Ok(len @ 1..) = from.read(&mut buffer) {
            look(&mut buffer[..len]);
            let _ = to.write_all(&buffer[..len]);
        }
        to.shutdown(Shutdown::Both)
    });
}

fn has_position(node: &Http) -> bool {
    node.subscribe("signals=total&sink=billing&empty=true").frame()["snapshot"] != true
}

#[test]
fn a_late_edit_does_not_undo_a_later_one() {
    let cluster = Cluster::start(1);
    let (node, recorder) = (cluster.node(0), Recorder::before(&cluster.node(0)));
    let first = node.get("/v1/graph");
    recorder.command("edit --remove zero");
    assert_eq!(node.call("POST", "/v1/graph", &json!({"graph": diamond()}).to_string()).0, 200);
    let again = node.get("/v1/graph");
    recorder.replay();
    assert_eq!(node.get("/v1/graph"), again);
    assert!(again["graph"] == first["graph"] && again["id"] != first["id"]);
}

#[test]
fn edits_that_are_made_at_once_all_take_effect() {
    let cluster = Cluster::start(1);
    let recorder = &Recorder::before(&cluster.node(0));
    thread::scope(|scope| {
        (0..4).for_each(|number| drop(scope.spawn(move || recorder.command(&format!("edit --source new/{number}")))))
    });
    assert_eq!(cluster.node(0).values("new/*").as_object().unwrap().len(), 4);
}

#[test]
fn a_late_drop_erases_no_commit_and_a_late_commit_brings_no_sink_back() {
    let mut cluster = Cluster::start(1);
    let node = cluster.node(0);
    let wave = node.write(1, "in/a", 1);
    let (dropper, committer) = (Recorder::before(&node), Recorder::before(&node));
    run(async {
        let options = || Options { call_timeout: PATIENCE, ..Options::default() };
        let connect = async |to: &Recorder| Client::connect_with([&to.address], options()).await.unwrap();
        let clients = (connect(&dropper).await, connect(&committer).await);
        clients.0.drop_sink("billing").await.unwrap();
        clients.1.sink(["total"]).named("billing").commit(wave).await.unwrap();
        dropper.replay();
        assert!(has_position(&node));

        assert_eq!(node.call("DELETE", "/v1/sinks/billing", "").0, 200);
        committer.replay();
        assert!(!has_position(&node));
    });
    cluster.restart(0).unwrap();
    assert!(!has_position(&node));
    committer.replay();
    assert!(!has_position(&node));
}

#[test]
fn a_late_drain_or_dismissal_spares_the_node_that_came_later() {
    let mut cluster = Cluster::of(WAVEFRONT.into(), 4, Some(&diamond()), &["evict_after_s=2"]);
    let (node, recorder) = (cluster.node(0), Recorder::before(&cluster.node(0)));
    let when = |what, test: fn(&Value) -> bool| eventually(what, || Some(node.get("/v1/status")).filter(test));
    let evict = |cluster: &mut Cluster| {
        cluster.kill(3);
        when("the eviction", |status| status["ready"] == true && status["evicted"][0]["name"] == "n3");
    };
    let take_in = |cluster: &mut Cluster| {
        cluster.restart(3).unwrap();
        when("the return", |status| status["nodes"][3]["replica"] == true);
    };
    evict(&mut cluster);
    recorder.command("dismiss n3");
    take_in(&mut cluster);
    recorder.command("drain n3");
    cluster.kill(3);
    std::fs::remove_dir_all(&cluster.nodes()[3].dir).unwrap();
    take_in(&mut cluster);
    recorder.replay();
    when("a status", |status| status["ready"] == true);
    assert_eq!(node.get("/v1/status")["nodes"][3]["draining"], false);
    evict(&mut cluster);
    recorder.replay();
    assert_eq!(node.get("/v1/status")["evicted"][0]["name"], "n3");
}

/// Without the id, a copy that follows the node's leaving is told that no node has that name.
#[test]
fn a_drain_that_begins_in_an_election_names_the_id_of_its_node() {
    let cluster = Cluster::start(1);
    let mut status = cluster.node(0).get("/v1/status");
    let (id, listener) = (status["id"].clone(), TcpListener::bind("127.0.0.1:0").unwrap());
    let address = listener.local_addr().unwrap().to_string();
    let node = thread::spawn(move || {
        for (nth, stream) in listener.incoming().enumerate() {
            let mut stream = BufReader::new(stream.unwrap());
            let head = Vec::from_iter((&mut stream).lines().map(Result::unwrap).take_while(|line| !line.is_empty()));
            let mut body = vec![];
            if head[0].starts_with("POST") {
                stream.read_until(b'}', &mut body).unwrap();
            }
            (status["ready"], status["health"]) = (json!(nth > 0), json!(if nth > 0 { "healthy" } else { "cut_off" }));
            stream.get_mut().write_all(format!("HTTP/1.0 200 OK\r\n\r\n{status}").as_bytes()).unwrap();
            if !body.is_empty() {
                return body;
            }
        }
        unreachable!("it listens for ever")
    });
    let drain = Command::new(WAVEFRONT).args(["drain", "n0", "--http", &address]).output();
    assert!(drain.unwrap().status.success());
    assert_eq!(serde_json::from_slice::<Value>(&node.join().unwrap()).unwrap()["id"], id);
}
