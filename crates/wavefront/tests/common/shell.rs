//! The command line, pointed at a cluster.

use super::{Cluster, WAVEFRONT};
use std::ops::{Deref, DerefMut};
use std::path::PathBuf;
use std::process::{Child, Command};

/// Runs commands in the cluster's folder.
pub struct Shell(pub PathBuf);

impl Shell {
    pub fn of(cluster: &Cluster) -> Self {
        Self(cluster.dir.path().into())
    }

    pub fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(WAVEFRONT);
        command.current_dir(&self.0).args(arguments.split_whitespace()).args(["--dir", "."]);
        command
    }

    #[track_caller]
    pub fn ok(&self, arguments: &str) -> String {
        let output = self.command(arguments).output().unwrap();
        assert!(output.status.success(), "{arguments}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    #[track_caller]
    pub fn fails(&self, arguments: &str, cause: &str) {
        let output = self.command(arguments).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains(cause), "{arguments}: expected {cause:?}, got {said:?}");
    }
}

/// A process that is killed when this is dropped.
pub struct Running(Child);

impl Running {
    pub fn start(command: &mut Command) -> Self {
        Self(command.spawn().unwrap())
    }
}

impl Deref for Running {
    type Target = Child;

    fn deref(&self) -> &Child {
        &self.0
    }
}

impl DerefMut for Running {
    fn deref_mut(&mut self) -> &mut Child {
        &mut self.0
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

impl Cluster {
    /// Starts a further node, which the cluster was not founded with.
    pub fn join(&self, index: usize) -> Running {
        let founder = &self.nodes()[0].command;
        let flag = |name: &str| founder.iter().skip_while(|argument| *argument != name).nth(1).unwrap().as_str();
        let (mut command, [peer, http]) = (Command::new(&founder[0]), super::free_addresses());
        command.arg("node").arg("--dir").arg(self.dir.path().join(format!("joiner{index}")));
        command.args(["--name", &format!("n{index}"), "--cluster", flag("--cluster"), "--join", flag("--listen")]);
        command.args(["--zone", &format!("zone-{}", index % 3), "--listen", &peer, "--http", &http]);
        Running::start(command.stderr(std::process::Stdio::null()))
    }

    /// While all nodes run.
    pub fn leader(&self) -> usize {
        super::eventually("a leader", || {
            let status = self.node(0).get("/v1/status");
            self.nodes().iter().position(|node| status["leader"] == node.name.as_str())
        })
    }
}
