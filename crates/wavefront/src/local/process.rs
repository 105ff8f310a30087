//! A node's process, which ends with the process that started it.

use anyhow::{Context, Result};
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{LazyLock, mpsc};

type SpawnOrder = (Command, mpsc::Sender<io::Result<Child>>);

/// Linux ties a child's death to the *thread* that started it, so all are started by one that never ends.
static SPAWNER: LazyLock<mpsc::Sender<SpawnOrder>> = LazyLock::new(|| {
    let (sender, orders) = mpsc::channel::<SpawnOrder>();
    std::thread::spawn(|| orders.into_iter().for_each(|(mut command, answer)| drop(answer.send(command.spawn()))));
    sender
});

/// Dropping it kills the process. A node needs no orderly shutdown.
pub struct Process {
    child: Child,
    log: PathBuf,
}

impl Process {
    pub fn spawn(command_line: &[String], log: &Path) -> Result<Self> {
        let file = File::options().create(true).append(true).open(log);
        let file = file.with_context(|| format!("cannot write {}", log.display()))?;
        let mut command = Command::new(&command_line[0]);
        command.args(&command_line[1..]).arg(format!("--parent={}", std::process::id()));
        command.stdin(Stdio::null()).stdout(file.try_clone()?).stderr(file);
        let (answer, child) = mpsc::channel();
        SPAWNER.send((command, answer))?;
        let child = child.recv()?.with_context(|| format!("cannot start {}", command_line[0]))?;
        Ok(Self { child, log: log.into() })
    }

    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().ok().flatten()
    }

    /// Does not wait.
    pub fn kill(&mut self) {
        let _ = self.child.kill();
    }

    pub fn last_words(&self) -> String {
        let log = fs::read(&self.log).unwrap_or_default();
        format!(
            "{} ends with: {}",
            self.log.display(),
            String::from_utf8_lossy(&log).lines().last().unwrap_or_default()
        )
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
        let _ = self.child.wait();
    }
}
