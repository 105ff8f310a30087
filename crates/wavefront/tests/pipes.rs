//! A file that comes through a pipe means what it would on a disk.

mod common;

use common::shell::{Running, Shell};
use common::{Cluster, WAVEFRONT, diamond};
use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};

/// Starts the command, gives it all of its input, and returns its first line.
fn piped(command: &mut Command, input: &[u8]) -> (Running, String) {
    let mut running = Running::start(command.stdin(Stdio::piped()).stdout(Stdio::piped()));
    running.stdin.take().unwrap().write_all(input).unwrap();
    let mut line = String::new();
    BufReader::new(running.stdout.as_mut().unwrap()).read_line(&mut line).unwrap();
    (running, line)
}

#[track_caller]
fn succeeds(shell: &Shell, arguments: &str, input: &[u8]) -> bool {
    piped(&mut shell.command(arguments), input).0.wait().unwrap().success()
}

#[test]
fn apply_and_edit_take_what_was_piped() {
    let cluster = Cluster::start(1);
    let shell = Shell::of(&cluster);
    shell.ok("write in/a 500");
    let names = || cluster.node(0).values("*").as_object().unwrap().keys().cloned().collect::<Vec<_>>();
    let apply = "apply /dev/stdin --drop-state *";

    let mut graph = diamond();
    graph["sources"].as_array_mut().unwrap().pop();
    assert!(succeeds(&shell, apply, graph.to_string().as_bytes()));
    assert_eq!(names(), ["in/a", "in/b", "ratio", "total", "zero"]);
    assert!(succeeds(&shell, apply, br#"sources = [{name = "in/a", merge = "sum"}]"#));
    assert!(succeeds(&shell, "edit /dev/stdin", br#"sources = [{name = "new"}]"#));
    for nothing in ["", " \n"] {
        assert!(!succeeds(&shell, apply, nothing.as_bytes()));
    }
    assert_eq!(names(), ["in/a", "new"]);
    assert_eq!(cluster.node(0).values("in/a")["in/a"], 500);
}

#[test]
fn a_cluster_is_founded_restored_and_explained_from_pipes() {
    let up = |flag: &str, input: &[u8]| {
        let dir = tempfile::tempdir().unwrap();
        let mut command = Command::new(WAVEFRONT);
        let (up, said) = piped(command.args(["up", "--nodes=1", flag, "/dev/stdin", "--dir"]).arg(dir.path()), input);
        assert!(said.starts_with("ready"), "{flag}: {said}");
        (Shell(dir.path().into()), up, dir)
    };
    let founded = up("--graph", diamond().to_string().as_bytes());
    let shell = &founded.0;
    for arguments in ["write in/a 500", "backup backup", "export export"] {
        shell.ok(arguments);
    }
    let file = |name: &str| std::fs::read(shell.0.join(name)).unwrap();
    let restored = up("--restore", &file("backup"));
    assert!(restored.0.ok("read total").ends_with("\ttotal\t500\n"));

    let mut explain = Command::new(WAVEFRONT);
    let (_, said) = piped(explain.args(["explain", "total", "--json", "--archive", "/dev/stdin"]), &file("export"));
    assert!(said.contains("500"), "{said}");
}
