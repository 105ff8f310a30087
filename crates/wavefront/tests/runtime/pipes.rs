//! A file that comes through a pipe means what it would on a disk.

use crate::common::shell::{Running, Shell};
use crate::common::{Cluster, WAVEFRONT, diamond};
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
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

#[test]
fn an_archive_goes_through_a_link_and_into_a_pipe() {
    let (cluster, dir) = (Cluster::start(1), tempfile::tempdir().unwrap());
    let (shell, path) = (Shell::of(&cluster), |name: &str| dir.path().join(name));
    shell.ok("write in/a 500");
    for (link, target) in [("link", "real"), ("output", "/proc/self/fd/1")] {
        std::os::unix::fs::symlink(target, path(link)).unwrap();
        let done = shell.command(&format!("backup {}", path(link).display())).output().unwrap();
        assert!(done.status.success() && path(link).is_symlink(), "{done:?}");
        let archive = if link == "output" { done.stdout } else { std::fs::read(path("real")).unwrap() };
        wavefront_core::history::Archive::open(std::io::Cursor::new(archive)).unwrap().check().unwrap();
    }
}

#[test]
fn a_reader_that_has_left_fails_no_backup() {
    let (cluster, dir) = (Cluster::start(1), tempfile::tempdir().unwrap());
    for command in ["backup", "export"] {
        let (arguments, (_, closed)) = (format!("{command} {}/file", dir.path().display()), std::io::pipe().unwrap());
        assert!(Shell::of(&cluster).command(&arguments).stdout(closed).status().unwrap().success());
    }
}

#[test]
fn a_reader_that_has_left_fails_no_simulation() {
    let (mut sim, (_, closed)) = (Command::new(WAVEFRONT), std::io::pipe().unwrap());
    assert!(sim.args(["sim", "--seed=1", "--until=1", "--log"]).stdout(closed).status().unwrap().success());
}

#[test]
fn a_backup_that_is_killed_leaves_no_file() {
    let (silent, dir) = (TcpListener::bind("127.0.0.1:0").unwrap(), tempfile::tempdir().unwrap());
    let (mut command, address) = (Command::new(WAVEFRONT), silent.local_addr().unwrap().to_string());
    let mut backup = Running::start(command.args(["backup", "--http", &address]).arg(dir.path().join("file")));
    let _connection = silent.accept().unwrap();
    backup.kill().and_then(|()| backup.wait()).unwrap();
    assert_eq!(dir.path().read_dir().unwrap().count(), 0);
}

#[test]
fn a_backup_that_breaks_off_begins_again_on_another_node() {
    let (cluster, dir) = (Cluster::start(1), tempfile::tempdir().unwrap());
    let (dying, status) = (TcpListener::bind("127.0.0.1:0").unwrap(), cluster.node(0).get("/v1/status").to_string());
    let (address, file) = (dying.local_addr().unwrap().to_string(), dir.path().join("file"));
    std::thread::spawn(move || {
        let last = dying.incoming().flatten().find(|mut stream| {
            let head =
                Vec::from_iter(BufReader::new(stream).lines().map(Result::unwrap).take_while(|it| !it.is_empty()));
            let is_backup = head[0].contains("backup");
            let length = status.len() + usize::from(is_backup);
            write!(stream, "HTTP/1.1 200 OK\r\ncontent-length: {length}\r\n\r\n{status}").unwrap();
            is_backup
        });
        drop((dying, last));
    });
    assert!(Command::new(WAVEFRONT).args(["backup", "--http", &address]).arg(file).status().unwrap().success());
}
