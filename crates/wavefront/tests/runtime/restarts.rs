//! Processes restart on folders that are intact, old or empty. The cluster goes on if it can be sure, and else stalls.

use crate::common::load::Clients;
use crate::common::shell::{Running, Shell};
use crate::common::{Cluster, Http, WAVEFRONT, diamond, eventually, free_addresses};
use serde_json::{Value, json};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

/// What the guarantees allow from the moment at which a majority runs again.
const PROMISED: Duration = Duration::from_secs(2);

fn copy_folder(from: &Path, to: &Path) {
    let _ = fs::remove_dir_all(to);
    fs::create_dir(to).unwrap();
    for file in fs::read_dir(from).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), to.join(file.file_name())).unwrap();
    }
}

impl Cluster {
    fn path(&self, node: usize, extension: &str) -> PathBuf {
        self.nodes()[node].dir.with_extension(extension)
    }

    fn log(&self, node: usize) -> String {
        fs::read_to_string(self.dir.path().join(format!("logs/n{node}.log"))).unwrap()
    }

    fn back_up(&self, node: usize) {
        fs::copy(self.path(node, "anchor"), self.path(node, "old-anchor")).unwrap();
        copy_folder(&self.nodes()[node].dir, &self.path(node, "old"));
    }

    fn roll_back(&self, node: usize) {
        copy_folder(&self.path(node, "old"), &self.nodes()[node].dir);
    }

    /// Kills the node, and loses its anchor in memory as a reboot would.
    fn cut_power(&mut self, node: usize) {
        self.kill(node);
        let on_disk = self.path(node, "anchor").into_os_string().into_encoded_bytes();
        let memory = std::env::var("RUNTIME_DIRECTORY").unwrap_or("/dev/shm".into());
        let files = fs::read_dir(format!("{memory}/wavefront-{}", rustix::process::geteuid().as_raw())).unwrap();
        let is_its = |file: &PathBuf| fs::read(file).is_ok_and(|it| it.windows(on_disk.len()).any(|it| it == on_disk));
        fs::remove_file(files.map(|file| file.unwrap().path()).find(is_its).unwrap()).unwrap();
    }

    fn restart_all(&mut self, nodes: impl IntoIterator<Item = usize>) {
        nodes.into_iter().for_each(|node| self.restart(node).unwrap());
    }
}

fn stall_of(node: &Http) -> Value {
    eventually("a stall", || node.get("/v1/status").get("stall").cloned())
}

fn recovers_in_time(nodes: usize, dead: usize, restarted: &[usize]) {
    let mut cluster = Cluster::start(nodes);
    let clients = Clients::start(&cluster);
    clients.see_writes();
    cluster.kill(dead);
    clients.see_writes();
    restarted.iter().for_each(|&node| cluster.kill(node));
    std::thread::sleep(Duration::from_millis(100));
    let (saved, restarted_at) = (clients.saved(), Instant::now());
    cluster.restart_all(restarted.iter().copied());
    eventually("a write", || (clients.saved() > saved).then_some(()));
    let took = restarted_at.elapsed();
    println!("writes went on after {took:?}");
    assert!(took < PROMISED);
    clients.finish(&cluster);
}

#[test]
fn one_of_three_restarts_beside_a_dead_one() {
    recovers_in_time(3, 2, &[1]);
}

#[test]
fn two_of_five_restart_beside_a_dead_one() {
    recovers_in_time(5, 4, &[0, 1]);
}

#[test]
fn ten_come_back_from_a_power_cut_without_one_of_them() {
    let mut cluster = Cluster::of(WAVEFRONT.into(), 10, Some(&diamond()), &["old_images_max=3"]);
    let clients = Clients::start(&cluster);
    clients.see_writes();
    (0..10).for_each(|node| cluster.cut_power(node));
    cluster.restart_all(0..9);
    clients.finish(&cluster);
    assert!((0..9).all(|node| !cluster.log(node).contains("restart_verified")));
}

#[test]
fn by_default_ten_wait_for_one_vouch_after_a_power_cut_without_one_of_them() {
    let mut cluster = Cluster::start(10);
    let clients = Clients::start(&cluster);
    clients.see_writes();
    (0..10).for_each(|node| cluster.cut_power(node));
    cluster.restart_all(0..9);
    eventually("all nine to answer", || (stall_of(&cluster.node(0))["silent"] == json!(["n9"])).then_some(()));
    std::thread::sleep(PROMISED);
    assert!((0..9).all(|node| cluster.node(node).get("/v1/status")["leader"].is_null()));
    Shell::of(&cluster).ok("recover --vouch");
    clients.finish(&cluster);
}

#[test]
fn old_copies_on_a_minority_wait_for_those_that_know_more() {
    for escapes_anchors in [false, true] {
        let mut cluster = Cluster::start(5);
        let clients = Clients::start(&cluster);
        (0..2).for_each(|node| cluster.back_up(node));
        // Only three have the next writes. Two of them then forget, and the third is away.
        (3..5).for_each(|node| cluster.kill(node));
        clients.see_writes();
        cluster.kill(2);
        for node in 0..2 {
            if escapes_anchors {
                cluster.cut_power(node);
                fs::copy(cluster.path(node, "old-anchor"), cluster.path(node, "anchor")).unwrap();
            }
            cluster.kill(node);
            cluster.roll_back(node);
        }
        cluster.restart_all([0, 1, 3, 4]);
        let suspected = if escapes_anchors { "unverified" } else { "damaged" };
        eventually("n0 and n1 to be suspected", || {
            (stall_of(&cluster.node(3))[suspected] == json!(["n0", "n1"])).then_some(())
        });
        cluster.restart(2).unwrap();
        clients.finish(&cluster);
    }
}

#[test]
fn a_wiped_majority_stalls_until_its_loss_is_accepted() {
    let mut cluster = Cluster::start(3);
    cluster.node(2).write(1, "in/a", 7);
    for node in 0..2 {
        cluster.kill(node);
        fs::remove_dir_all(&cluster.nodes()[node].dir).unwrap();
    }
    cluster.restart_all(0..2);
    eventually("both to answer", || (stall_of(&cluster.node(2))["damaged"] == json!(["n0", "n1"])).then_some(()));
    let shell = Shell::of(&cluster);
    shell.fails("recover --vouch", "--accept-loss");
    assert!((0..3).all(|node| cluster.node(node).get("/v1/status")["ready"] == false || node == 2));
    assert!(cluster.node(2).get("/v1/status")["leader"].is_null());
    assert!(shell.ok("recover --vouch --accept-loss").contains("Empty, old or damaged: n0, n1"));
    cluster.node(0).write(2, "in/a", 1);
    assert_eq!(cluster.node(1).values("total"), json!({"total": 8}));
}

#[test]
fn the_word_for_one_disk_is_refused_by_a_node_that_knows_it_to_be_empty_or_old() {
    let mut cluster = Cluster::start(3);
    cluster.kill(1);
    cluster.back_up(1);
    cluster.restart(1).unwrap();
    cluster.node(1).write(1, "in/a", 7);
    eventually("n1 to outgrow its copy", || {
        let files = |extension| fs::read_dir(cluster.path(1, extension)).unwrap().count();
        (cluster.node(1).get("/v1/status")["nodes"][1]["replica"] == true && files("") > files("old")).then_some(())
    });
    (0..2).for_each(|node| cluster.kill(node));
    fs::remove_dir_all(&cluster.nodes()[0].dir).unwrap();
    cluster.roll_back(1);
    cluster.restart_all(0..2);
    eventually("both to answer", || (stall_of(&cluster.node(2))["damaged"] == json!(["n0", "n1"])).then_some(()));
    for node in 0..2 {
        let (code, refusal) = cluster.node(node).call("POST", "/v1/recover", "{}");
        assert!(code == 400 && refusal.to_string().contains("--accept-loss"), "{code} {refusal}");
        assert!(!cluster.log(node).contains("vouched"));
    }
    (0..2)
        .for_each(|node| assert_eq!(cluster.node(node).call("POST", "/v1/recover", r#"{"accept_loss": true}"#).0, 200));
    assert_eq!(cluster.node(2).values("total"), json!({"total": 7}));
}

#[test]
fn one_command_settles_a_power_cut_that_left_one_of_three_dead() {
    let mut cluster = Cluster::start(3);
    let shell = Shell::of(&cluster);
    assert!(shell.ok("recover").contains("needs no operator"));
    cluster.node(0).write(1, "in/a", 7);
    (0..3).for_each(|node| cluster.cut_power(node));
    cluster.restart_all(0..2);
    (0..2).for_each(|node| drop(cluster.node(node).get("/v1/status")));
    shell.fails("recover", "add --vouch");
    shell.fails("recover --vouch --except N1", "no node is called");
    shell.fails("recover --vouch --except n1", "still waits");
    assert!(shell.ok("recover --vouch").contains("Silent: n2\nRestarted, and not verified: n1\nAt risk: nothing"));
    cluster.node(1).write(2, "in/a", 1);
    assert_eq!(cluster.node(0).values("total"), json!({"total": 8}));
}

/// Nodes that are started by hand, the first of which always keeps `--found`.
struct ByHand {
    dir: tempfile::TempDir,
    addresses: Vec<[String; 2]>,
}

impl ByHand {
    fn new(nodes: usize) -> Self {
        let dir = tempfile::tempdir().unwrap();
        crate::common::write_graph(dir.path(), &diamond());
        Self { dir, addresses: (0..nodes).map(|_| free_addresses()).collect() }
    }

    fn command(&self, node: usize) -> Command {
        let ([peer, http], mut command) = (&self.addresses[node], Command::new(WAVEFRONT));
        let role =
            if node == 0 { "--found --graph graph.json".into() } else { format!("--join {}", self.addresses[0][0]) };
        let arguments = format!("node --name n{node} --dir n{node} --listen {peer} --http {http} {role}");
        command.current_dir(&self.dir).args(arguments.split(' '));
        command
    }

    fn start(&self, node: usize) -> Running {
        Running::start(&mut self.command(node))
    }

    fn node(&self, node: usize) -> Http {
        Http(self.addresses[node][1].clone())
    }
}

#[test]
fn a_founder_on_its_first_folder_waits_for_the_nodes_that_came_later() {
    let cluster = ByHand::new(3);
    let (folder, old) = (cluster.dir.path().join("n0"), cluster.dir.path().join("old"));
    let mut running = vec![cluster.start(0)];
    cluster.node(0).write(1, "in/a", 1);
    copy_folder(&folder, &old);
    running.extend([cluster.start(1), cluster.start(2)]);
    eventually("three replicas", || (cluster.node(0).get("/v1/status")["can_lose"] == 1).then_some(()));
    cluster.node(0).write(2, "in/a", 100);
    for is_emptied in [false, true] {
        running.clear();
        copy_folder(&old, &folder);
        if is_emptied {
            fs::remove_dir_all(&folder).unwrap();
        }
        running.push(cluster.start(0));
        cluster.node(0).get("/v1/status");
        // Alone, it would have taken the lead by now.
        std::thread::sleep(PROMISED);
        assert!(cluster.node(0).get("/v1/status")["leader"].is_null());
        running.extend([cluster.start(1), cluster.start(2)]);
        assert_eq!(cluster.node(0).values("total"), json!({"total": 101}));
    }
}

#[test]
fn a_lone_founder_that_lost_its_data_founds_nothing_until_both_are_removed() {
    let cluster = ByHand::new(1);
    let (folder, anchor) = (cluster.dir.path().join("n0"), cluster.dir.path().join("n0.anchor"));
    let running = cluster.start(0);
    cluster.node(0).write(1, "in/a", 1);
    drop(running);
    let assert_refused = || {
        let output = cluster.command(0).output().unwrap();
        assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("founds no other"));
    };
    fs::remove_dir_all(&folder).unwrap();
    assert_refused();
    fs::remove_file(&anchor).unwrap();
    fs::write(folder.join("000000000000.segment"), "").unwrap();
    assert_refused();
    fs::remove_dir_all(&folder).unwrap();
    let _running = cluster.start(0);
    assert_eq!(cluster.node(0).values("total"), json!({"total": 0}));
}
