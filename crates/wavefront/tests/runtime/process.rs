//! A node as a process among others: who may read its files, and what may end it.

use crate::common::shell::{Running, Shell};
use crate::common::{Cluster, Http, WAVEFRONT, eventually};
use rustix::process::{Pid, Signal};
use serde_json::json;
use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

/// Founds a cluster of one node, whose command line follows that of the wrapper.
fn lone_node(wrapper: &[&str], dir: &Path) -> (Command, Http) {
    let ([peers, http], mut node) = (crate::common::free_addresses(), Command::new(wrapper[0]));
    node.args(&wrapper[1..]).args([WAVEFRONT, "node", "--found", "--listen", &peers, "--http", &http]);
    node.arg("--dir")
        .arg(dir.join("data"))
        .arg("--graph")
        .arg(crate::common::write_graph(dir, &crate::common::diamond()));
    (node, Http(http))
}

fn with_contents(dir: &Path) -> Vec<PathBuf> {
    fs::read_dir(dir).unwrap().map(|file| file.unwrap().path()).chain([dir.into()]).collect()
}

fn is_private(path: &Path) -> bool {
    fs::metadata(path).unwrap().permissions().mode() & 0o077 == 0
}

#[test]
fn folders_and_archives_are_private_and_old_folders_become_so() {
    let mut cluster = Cluster::start(1);
    let (dir, shell) = (cluster.nodes()[0].dir.clone(), Shell::of(&cluster));
    shell.ok("backup backup.wfa");
    shell.ok("export export.wfa");
    let archives = ["backup.wfa", "export.wfa"].map(|name| shell.0.join(name));
    with_contents(&dir).iter().chain(&archives).for_each(|path| assert!(is_private(path), "{path:?}"));

    cluster.kill(0);
    with_contents(&dir).iter().for_each(|path| fs::set_permissions(path, Permissions::from_mode(0o755)).unwrap());
    cluster.restart(0).unwrap();
    cluster.node(0).write(1, "in/a", 1);
    with_contents(&dir).iter().for_each(|path| assert!(is_private(path), "{path:?}"));
}

#[test]
fn a_node_outlives_a_log_that_cannot_be_written() {
    let full_disk = || Stdio::from(File::options().write(true).open("/dev/full").unwrap());
    let closed_pipe = || Stdio::from(std::io::pipe().unwrap().1);
    for (log, format) in [(full_disk(), "text"), (full_disk(), "json"), (closed_pipe(), "text")] {
        let dir = tempfile::tempdir().unwrap();
        let (mut command, node) = lone_node(&["env"], dir.path());
        let _running = Running::start(command.args(["--log-format", format]).stderr(log));
        node.write(1, "in/a", 5);
        assert_eq!(node.values("total"), json!({"total": 5}));
    }
}

#[test]
fn a_node_that_is_the_first_process_of_a_container_obeys_sigterm() {
    let unshare = ["unshare", "--user", "--map-root-user", "--pid", "--fork", "--kill-child"];
    if !Command::new(unshare[0]).args(&unshare[1..]).arg("true").status().is_ok_and(|status| status.success()) {
        return eprintln!("skipped: this user may not make namespaces");
    }
    let dir = tempfile::tempdir().unwrap();
    let (mut command, node) = lone_node(&unshare, dir.path());
    let mut running = Running::start(&mut command);
    node.values("total");
    let child = fs::read_to_string(format!("/proc/{0}/task/{0}/children", running.id())).unwrap();
    rustix::process::kill_process(Pid::from_raw(child.trim().parse().unwrap()).unwrap(), Signal::TERM).unwrap();
    assert_eq!(eventually("the node's end", || running.try_wait().unwrap()).code(), Some(143));
}
