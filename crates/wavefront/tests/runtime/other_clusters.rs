//! Clients stay with their own cluster, whoever answers at an address, and work through a tunnel or a load balancer.
//! Nodes likewise talk only to the node that they meant.

use crate::common::shell::Running;
use crate::common::{Cluster, Http, PATIENCE, WAVEFRONT, eventually, run};
use serde_json::{Value, json};
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::thread;
use wavefront::client::{Batch, Client, Error, Options};

/// Forwards each connection to the next backend. In what comes back, the addresses that the cluster advertises are
/// replaced by a stranger's, which is how they look from another network.
struct Balancer {
    address: String,
    /// Connections from before its last rise carry nothing more.
    epoch: Arc<AtomicUsize>,
    connections: Arc<AtomicUsize>,
}

impl Balancer {
    fn start(backends: &[&str], own: &Cluster, stranger: &Cluster) -> Self {
        let advertised = own.nodes().iter().map(|node| node.http.clone()).collect();
        Self::at("127.0.0.1:0", backends, advertised, stranger.node(0).0)
    }

    fn at(address: &str, backends: &[&str], advertised: Vec<String>, stranger: String) -> Self {
        let listener = TcpListener::bind(address).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let balancer = Self { address, epoch: Arc::default(), connections: Arc::default() };
        let (epoch, connections) = (balancer.epoch.clone(), balancer.connections.clone());
        let copy = move |mut from: TcpStream, mut to: TcpStream| {
            let (born, mut buffer) = (epoch.load(SeqCst), vec![0; 1 << 16]);
            while let Ok(len @ 1..) = from.read(&mut buffer) {
                for at in 0..len {
                    if advertised.iter().any(|address| buffer[at..len].starts_with(address.as_bytes())) {
                        buffer[at..at + stranger.len()].copy_from_slice(stranger.as_bytes());
                    }
                }
                let _ = to.write_all(&buffer[..if epoch.load(SeqCst) == born { len } else { 0 }]);
            }
            let _ = to.shutdown(Shutdown::Both);
        };
        let backends: Vec<String> = backends.iter().map(ToString::to_string).collect();
        thread::spawn(move || {
            for (client, backend) in listener.incoming().flatten().zip(backends.iter().cycle()) {
                connections.fetch_add(1, SeqCst);
                let Ok(node) = TcpStream::connect(backend) else { continue };
                for (from, to) in [(client.try_clone().unwrap(), node.try_clone().unwrap()), (node, client)] {
                    let copy = copy.clone();
                    thread::spawn(move || copy(from, to));
                }
            }
        });
        balancer
    }
}

fn options() -> Options {
    Options { call_timeout: PATIENCE, ..Options::default() }
}

fn id(cluster: &Cluster) -> String {
    cluster.node(0).get("/v1/status")["cluster_id"].as_str().unwrap().into()
}

fn peer_address(cluster: &Cluster, node: usize) -> String {
    let command = &cluster.nodes()[node].command;
    command[command.iter().position(|word| word == "--listen").unwrap() + 1].clone()
}

fn total(node: &Http) -> Value {
    node.values("total")["total"].take()
}

#[test]
fn commands_work_through_a_port_forward_while_a_stranger_has_the_advertised_addresses() {
    let (own, stranger) = (Cluster::start(3), Cluster::start(1));
    let forward = Balancer::start(&[&own.node(0).0], &own, &stranger);
    let command = |arguments: &str| {
        let mut command = Command::new(WAVEFRONT);
        command.current_dir(own.dir.path()).args(arguments.split(' ')).args(["--http", &forward.address]);
        command.output().unwrap()
    };
    let ok = |arguments: &str| {
        let output = command(arguments);
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    ok("write in/a 417");
    assert_eq!((total(&own.node(0)), total(&stranger.node(0))), (json!(417), json!(0)));
    assert!(ok("read total").contains("417"));
    assert!(ok(&format!("status --cluster-id {}", id(&own))).contains(&id(&own)));
    let refused = command(&format!("backup file.wfa --cluster-id {}", id(&stranger)));
    assert!(String::from_utf8_lossy(&refused.stderr).contains("not of the cluster"), "{refused:?}");
    ok("apply graph.json");
}

#[test]
fn a_client_works_through_a_load_balancer_with_a_stranger_behind_it_and_connections_that_hang() {
    let (own, stranger) = (Cluster::start(3), Cluster::start(1));
    let balancer = Balancer::start(&[&stranger.node(0).0, &own.node(0).0, &own.node(1).0], &own, &stranger);
    run(async {
        let client = Client::connect_to(&id(&own), [&balancer.address], options()).await.unwrap();
        let (source, mut sink) = (client.source::<i64>("in/a").await.unwrap(), client.sink(["total"]));
        let mut writer = client.writer();
        sink.next().await.unwrap();
        for count in 1..=4 {
            writer.write(Batch::new().with(&source, 1)).await.unwrap();
            for frame in [sink.next().await, client.read(["total"]).await] {
                assert_eq!(frame.unwrap().get::<i64>("total").unwrap().unwrap(), count);
            }
            balancer.epoch.fetch_add(1, SeqCst);
        }
    });
    assert_eq!(total(&stranger.node(0)), 0);
}

#[test]
fn a_client_whose_cluster_is_replaced_at_the_same_addresses_stops_and_says_so() {
    let mut cluster = Cluster::start(1);
    run(async {
        let client = Client::connect_with([&cluster.node(0).0], options()).await.unwrap();
        assert_eq!(client.cluster_id(), id(&cluster));
        let (source, mut sink) = (client.source::<i64>("in/a").await.unwrap(), client.sink(["total"]));
        let (mut writer, node) = (client.writer(), cluster.nodes()[0].clone());
        cluster.kill(0);
        let (old, new) = (node.dir.to_str().unwrap(), cluster.dir.path().join("new"));
        let command = node.command[1..].iter().map(|word| word.replace(old, new.to_str().unwrap()));
        let mut founder = Command::new(WAVEFRONT);
        founder.args(command).args(["--found", "--graph"]).arg(cluster.dir.path().join("graph.json"));
        let _running = Running::start(&mut founder);
        assert_eq!(total(&cluster.node(0)), 0);

        let write = writer.write(Batch::new().with(&source, 1));
        let (written, frame, read) = tokio::join!(write, sink.next(), client.read(["total"]));
        assert!(matches!(&written, Err(Error::Stopped(cause)) if cause.contains("not of the cluster")), "{written:?}");
        assert!(matches!((frame, read), (Err(Error::OtherCluster(_)), Err(Error::OtherCluster(_)))));
        assert_eq!(total(&cluster.node(0)), 0);
    });
}

#[test]
fn a_dead_nodes_address_that_leads_to_a_live_one_costs_that_no_connection() {
    let mut cluster = Cluster::start(3);
    let leader = cluster.leader();
    let (dead, live) = ((leader + 1) % 3, (leader + 2) % 3);
    let (stale, reached) = (peer_address(&cluster, dead), peer_address(&cluster, live));
    let log = cluster.dir.path().join(format!("logs/n{leader}.log"));
    let losses = || std::fs::read_to_string(&log).unwrap().lines().filter(|line| line.contains(&reached)).count();
    let before = losses();
    cluster.kill(dead);
    let forward = Balancer::at(&stale, &[&reached], vec![], String::new());
    eventually("some dials", || (forward.connections.load(SeqCst) >= 5).then_some(()));
    cluster.node(live).write(1, "in/a", 1);
    assert_eq!(losses(), before);
}

#[test]
fn a_stranger_at_an_address_to_join_ends_only_a_node_that_has_no_other_way() {
    let (mut own, stranger) = (Cluster::start(3), Cluster::start(1));
    own.node(0).write(1, "in/a", 7);
    let (member, foreign) = (peer_address(&own, 1), peer_address(&stranger, 0));
    let first = own.nodes()[0].command.clone();
    let with = |changes: &[(&str, &str)]| {
        let mut words = first.clone();
        for (flag, value) in changes {
            let place = words.iter().position(|word| word == flag).unwrap() + 1;
            words[place] = value.to_string();
        }
        let log = tempfile::NamedTempFile::new().unwrap();
        (Running::start(Command::new(WAVEFRONT).args(&words[1..]).stderr(log.reopen().unwrap())), log)
    };
    let await_warning = |(process, log): &mut (Running, tempfile::NamedTempFile)| {
        eventually("the warning", || {
            assert!(process.try_wait().unwrap().is_none(), "it has halted");
            std::fs::read_to_string(&*log).unwrap().contains("event=other_cluster").then_some(())
        })
    };
    let newcomer = |name: &str, join: &str| {
        let ([listen, http], dir) = (crate::common::free_addresses(), stranger.dir.path().join(name));
        let dir = dir.to_str().unwrap();
        (with(&[("--name", name), ("--listen", &listen), ("--http", &http), ("--dir", dir), ("--join", join)]), http)
    };
    (0..3).for_each(|node| own.kill(node));

    let ((mut lost, log), _) = newcomer("lost", &foreign);
    assert!(!eventually("its end", || lost.try_wait().unwrap()).success());
    assert!(std::fs::read_to_string(log).unwrap().contains("of another cluster"));

    let mut returned = with(&[("--join", &foreign)]);
    let (mut joiner, http) = newcomer("joiner", &format!("{foreign},{member}"));
    [&mut returned, &mut joiner].into_iter().for_each(await_warning);
    (1..3).for_each(|node| own.restart(node).unwrap());
    assert_eq!([total(&own.node(0)), total(&Http(http))], [7, 7]);

    // Only its anchor tells it from a new node.
    drop((returned, joiner));
    (1..3).for_each(|node| own.kill(node));
    std::fs::remove_dir_all(&own.nodes()[0].dir).unwrap();
    let mut emptied = with(&[("--join", &foreign)]);
    await_warning(&mut emptied);
    assert_eq!(stranger.node(0).get("/v1/status")["nodes"].as_array().unwrap().len(), 1);
}
