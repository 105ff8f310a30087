//! One cluster from several `up` commands. Each loopback address stands for a machine.

use crate::common::shell::{Running, Shell};
use crate::common::{WAVEFRONT, diamond, eventually, write_graph};
use std::net::TcpListener;
use std::path::Path;
use std::process::{Command, Stdio};
use wavefront::local::ClusterFile;

fn wavefront(dir: &Path, arguments: &str) -> Command {
    let mut command = Command::new(WAVEFRONT);
    command.current_dir(dir).args(arguments.split(' ')).stdout(Stdio::null()).stderr(Stdio::null());
    command
}

#[test]
fn machines_found_a_cluster_at_once_and_a_node_joins_later() {
    let dir = tempfile::tempdir().unwrap();
    let dir = dir.path();
    write_graph(dir, &diamond());
    // Addresses that no other test has, so that the default ports are free.
    let own = TcpListener::bind("127.0.0.1:0").unwrap();
    let [high, low] = own.local_addr().unwrap().port().to_be_bytes();
    let hosts = [1, 2, 3, 4].map(|machine| format!("127.{high}.{low}.{machine}"));
    assert!(wavefront(dir, &format!("keys new keys --hosts {}", hosts.join(","))).status().unwrap().success());
    let up = |machine: usize, part: &str| {
        let arguments = format!("up --nodes 2 --dir m{machine} --host {} --tls keys/node {part}", hosts[machine]);
        Running::start(&mut wavefront(dir, &arguments))
    };
    let join = |machine: usize| format!("--join {}:7401", hosts[machine]);
    let mut machines = vec![up(2, &join(0)), up(1, &join(0)), up(0, "--found 6 --graph graph.json")];
    for machine in 0..3 {
        eventually("a machine to be ready", || ClusterFile::load(&dir.join(format!("m{machine}"))).ok());
    }
    let shell = Shell(dir.join("m1"));
    shell.fails("status", "needs a token");
    shell.ok("write in/a 5 --token-file ../keys/writer.token");

    let (host, join_second) = (&hosts[3], join(1));
    let late =
        format!("node --name late --dir late --listen {host}:7401 --http {host}:7400 --tls keys/node {join_second}");
    let _late = Running::start(&mut wavefront(dir, &late));
    let has_line = |words: &str| shell.ok("status --json --token-file ../keys/reader.token").matches(words).count();
    eventually("seven votes", || (has_line(r#""replica":true"#) == 7).then_some(()));
    assert_eq!(has_line(&format!(r#""zone":"{}""#, hosts[0])), 2);

    // The founding machine comes back empty, with the command that it first had.
    machines.pop();
    shell.ok("write in/a 2 --token-file ../keys/writer.token");
    std::fs::remove_dir_all(dir.join("m0")).unwrap();
    machines.push(up(0, "--found 6 --graph graph.json"));
    eventually("its return", || ClusterFile::load(&dir.join("m0")).ok());
    assert!(Shell(dir.join("m0")).ok("read total --json --token-file ../keys/reader.token").contains(r#""total":7"#));
}

#[test]
fn mistakes_are_named() {
    let dir = tempfile::tempdir().unwrap();
    let shell = Shell(dir.path().into());
    write_graph(dir.path(), &diamond());
    shell.fails("up --host localhost", "--found on the first machine");
    shell.fails("up --host localhost:7400 --found 3", "without a port");
    shell.fails("up --host localhost --found 2 --graph graph.json", "this machine's 3 included");
    shell.fails("up --host localhost --found 6 --tls", "machines share their keys");
    shell.fails("up --host localhost --found 3 --graph graph.json --listen-everywhere", "--trusted-network");
}
