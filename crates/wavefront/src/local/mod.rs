//! A cluster of processes on this machine, for `up`, the demo and tests.

mod files;
mod launch;
mod layout;
mod machine;
mod ports;
mod process;

use crate::keys::{DEFAULT_DAYS, KeysFolder};
use crate::operator::Remote;
use anyhow::{Context, Result, bail, ensure};
use files::write_json;
use layout::Layout;
pub(crate) use process::Process;
use std::fs::{self, File};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use wavefront_client::Credentials;
use wavefront_node::access::AUTHORITIES_FILE;

pub use files::{ClusterFile, NodeEntry};
pub use launch::Launch;
pub use machine::{Machine, Protection};
pub use ports::Ports;
pub use wavefront_node::LinkDelay;

const READY_TIMEOUT: Duration = Duration::from_secs(600);
/// For the nodes of a cluster that has just been stopped.
const LEAVING_TIMEOUT: Duration = Duration::from_secs(5);
const READY_POLL: Duration = Duration::from_millis(20);

/// Dropping it stops its nodes, and leaves their data.
pub struct LocalCluster {
    dir: PathBuf,
    file: ClusterFile,
    processes: Vec<Option<Process>>,
    layout: Layout,
    ready_timeout: Duration,
    _lock: File,
}

impl LocalCluster {
    /// Founds a cluster in the folder, or restarts the one that is there. Returns once every node is ready.
    pub fn start(launch: Launch) -> Result<Self> {
        ensure!(launch.nodes > 0, "a cluster needs a node");
        wavefront_node::raise_open_file_limit();
        let (dir, lock) = lock(&launch.dir)?;
        let _ = fs::remove_file(ClusterFile::path(&dir));
        let with_data = nodes_with_data(&dir)?;
        let machine = launch.machine.as_ref();
        ensure!(
            launch.restore.is_empty() || with_data.is_empty(),
            "{} holds a cluster already: restore into an empty folder, or restart it without --restore",
            dir.display()
        );
        ensure!(
            !with_data.is_empty()
                || !launch.restore.is_empty()
                || machine.is_some()
                || !has_anchors(&dir, launch.nodes),
            "{} held a cluster whose data is gone: restore a backup, or remove the whole folder to start anew",
            dir.display()
        );
        // A program's own graph cannot be left off its command line, and changes with the program.
        let graph_digest = launch.graph_digest.filter(|_| with_data.is_empty() || launch.graph.is_some());
        let layout = Layout::claim(&dir, launch.nodes, graph_digest, !with_data.is_empty(), machine)?;

        let (protection, token_file) = match machine {
            _ if launch.tls => {
                let keys = KeysFolder::new(dir.join("keys"));
                if !keys.ca().exists() {
                    keys.create(machine.map(|machine| machine.host.clone()).as_slice(), DEFAULT_DAYS)?;
                }
                (Protection::Keys(keys.node()), Some(keys.token_file("admin")))
            }
            Some(machine) => (machine.protection.clone(), None),
            None => (Protection::Loopback, None),
        };
        let ca = if let Protection::Keys(keys) = &protection { Some(keys.join(AUTHORITIES_FILE)) } else { None };
        let file = ClusterFile {
            nodes: Vec::new(),
            cluster_id: None,
            ca: ca.map(std::path::absolute).transpose()?,
            token_file,
        };
        // Other machines come when they come, and a restore takes as long as its backup is large.
        let ready_timeout = if machine.is_some() || !launch.restore.is_empty() { Duration::MAX } else { READY_TIMEOUT };
        let mut cluster = Self { dir, file, processes: Vec::new(), layout, ready_timeout, _lock: lock };
        // Data on any other node means that the cluster exists, even if the founder's own folder is empty.
        let may_found = with_data.is_empty() || (with_data == [0] && launch.graph_digest.is_some());
        let founders = machine.map_or(Some(launch.nodes), |machine| machine.found);
        for index in 0..launch.nodes {
            let entry = launch.entry(&cluster.dir, &cluster.layout, &protection, index)?;
            wait_until_free(&entry)?;
            let mut command = entry.command.clone();
            if let Some(founders) = founders.filter(|_| index == 0 && may_found) {
                command.extend(launch.founding_flags(founders)?);
            }
            cluster.file.nodes.push(entry);
            cluster.processes.push(None);
            cluster.spawn(index, &command)?;
        }
        cluster.wait_until_ready()?;
        write_json(&ClusterFile::path(&cluster.dir), &cluster.file)?;
        Ok(cluster)
    }

    /// Whether the folder has nodes' data.
    pub fn is_in(dir: &Path) -> bool {
        nodes_with_data(dir).is_ok_and(|nodes| !nodes.is_empty())
    }

    pub fn nodes(&self) -> &[NodeEntry] {
        &self.file.nodes
    }

    /// A node that has ended by itself counts as running until [`Self::reap`] finds it.
    pub fn is_running(&self, index: usize) -> bool {
        self.processes[index].is_some()
    }

    /// Kills a node, and waits until its process is gone.
    pub fn kill(&mut self, index: usize) {
        self.processes[index] = None;
    }

    /// The node runs this program from its next start on.
    pub fn set_program(&mut self, index: usize, program: &Path) {
        self.file.nodes[index].command[0] = program.display().to_string();
    }

    /// Starts a node again, and does not wait for it.
    pub fn restart(&mut self, index: usize) -> Result<()> {
        self.kill(index);
        self.spawn(index, &self.file.nodes[index].command.clone())?;
        write_json(&ClusterFile::path(&self.dir), &self.file)
    }

    /// Describes each node that has ended by itself since the last call.
    pub fn reap(&mut self) -> Vec<String> {
        let reap = |(slot, node): (&mut Option<Process>, &NodeEntry)| {
            let status = slot.as_mut()?.exit_status()?;
            Some(format!("{} has ended ({status}); {}", node.name, slot.take()?.last_words()))
        };
        self.processes.iter_mut().zip(&self.file.nodes).filter_map(reap).collect()
    }

    /// Waits until every running node is ready and has a vote.
    pub fn wait_until_ready(&mut self) -> Result<()> {
        let started = Instant::now();
        // Readiness is public, so any word will do for a token.
        let credentials = self.file.ca.as_ref().map(|ca| Credentials::new(ca, "none")).transpose()?;
        for index in 0..self.processes.len() {
            let node = Remote::new(&self.file.nodes[index].http, credentials.clone());
            while self.processes[index].is_some()
                && let Err(cause) = node.readiness().map(|cluster_id| self.file.cluster_id = cluster_id)
            {
                for (slot, node) in self.processes.iter_mut().zip(&self.file.nodes) {
                    // A node that was drained leaves again, with success.
                    if let Some(mut ended) = slot.take_if(|process| process.exit_status().is_some()) {
                        let has_left = ended.exit_status().is_some_and(|status| status.success());
                        ensure!(has_left, "{} did not start: {}", node.name, ended.last_words());
                    }
                }
                if started.elapsed() > self.ready_timeout {
                    let (name, limit_s) = (&self.file.nodes[index].name, READY_TIMEOUT.as_secs());
                    return Err(cause.context(format!("{name} is not ready after {limit_s} s")));
                }
                std::thread::sleep(READY_POLL);
            }
        }
        Ok(())
    }

    fn spawn(&mut self, index: usize, command: &[String]) -> Result<()> {
        let node = &mut self.file.nodes[index];
        let process = Process::spawn(command, &self.dir.join("logs").join(format!("{}.log", node.name)))?;
        node.pid = process.pid();
        self.processes[index] = Some(process);
        Ok(())
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        let _ = fs::remove_file(ClusterFile::path(&self.dir));
        // All at once, so that the last ones do not start to replace the first.
        self.processes.iter_mut().flatten().for_each(Process::kill);
    }
}

/// Returns the folder's absolute path.
fn lock(dir: &Path) -> Result<(PathBuf, File)> {
    let opened = fs::create_dir_all(dir.join("logs")).and_then(|()| Ok((dir.canonicalize()?, File::open(dir)?)));
    let (absolute, file) = opened.with_context(|| format!("cannot use the folder {}", dir.display()))?;
    if file.try_lock().is_err() {
        bail!("a cluster is already running in {}: stop it, or use another folder", dir.display());
    }
    Ok((absolute, file))
}

/// Ends this process when the cluster that now runs in the folder is stopped, if there is one.
pub(crate) fn end_with_cluster_in(dir: &Path) {
    let Ok(folder) = File::open(dir) else { return };
    if matches!(folder.try_lock_shared(), Err(fs::TryLockError::WouldBlock)) {
        std::thread::spawn(move || {
            if folder.lock_shared().is_ok() {
                drop(folder);
                std::process::exit(0);
            }
        });
    }
}

/// Whatever else answered at a node's address would be taken for that node.
fn wait_until_free(NodeEntry { name, http, .. }: &NodeEntry) -> Result<()> {
    let started = Instant::now();
    while TcpStream::connect(http).is_ok() {
        ensure!(
            started.elapsed() < LEAVING_TIMEOUT,
            "{name} did not start: its address {http} is already in use. Stop what listens there"
        );
        std::thread::sleep(READY_POLL);
    }
    Ok(())
}

fn has_anchors(dir: &Path, nodes: usize) -> bool {
    (0..nodes).any(|index| wavefront_node::was_anchored_in_a_cluster(&dir.join(format!("n{index}"))))
}

fn nodes_with_data(dir: &Path) -> Result<Vec<usize>> {
    let mut nodes = Vec::new();
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        let index = entry.file_name().to_str().and_then(|name| name.strip_prefix('n')?.parse::<usize>().ok());
        nodes.extend(index.filter(|_| wavefront_node::may_hold_a_member(&entry.path())));
    }
    Ok(nodes)
}
