//! Claims a node's folder and ports, and runs it.

use crate::access::{Keys, Protection};
use crate::clock::Clock;
use crate::disk::{Anchors, Folder, default_anchor};
use crate::driver::Driver;
use crate::http::Gate;
use crate::{LinkDelay, http, process};
use socket2::{Domain, Socket, Type};
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::time::{Duration, Instant};
use wavefront_core::{Config, Genesis, Node, Profile, Settings, StartError};
use wavefront_graph::Kinds;

/// How long a start waits for a predecessor that was just killed to let go of the folder and the ports. It
/// holds them until its last sync has returned, which takes seconds on a busy disk.
const CLAIM_PATIENCE: Duration = Duration::from_secs(10);
const CLAIM_POLL: Duration = Duration::from_millis(10);
const LISTEN_BACKLOG: i32 = 4096;

pub struct Options {
    pub cluster: String,
    pub profile: Profile,
    pub join: Vec<String>,
    pub settings: Settings,
    pub dir: PathBuf,
    /// The anchor on disk. The default is beside the data folder.
    pub anchor: Option<PathBuf>,
    pub listen_peers: SocketAddr,
    pub listen_clients: SocketAddr,
    pub protection: Protection,
    pub link_delay: Option<LinkDelay>,
    /// The most threads that serve writers, and as many for sinks and for reads. The default is a quarter of the cores, from 1 to 8.
    pub client_threads: Option<usize>,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the data folder {0} is in use by another node: stop that node, or give this one its own folder")]
    FolderInUse(PathBuf),
    #[error("cannot use the data folder {path}: {cause}")]
    Folder { path: PathBuf, cause: io::Error },
    #[error("cannot use the anchor {path}: {cause}")]
    Anchor { path: PathBuf, cause: io::Error },
    #[error("cannot listen for {whom} on {address}: {cause}")]
    Listen { whom: &'static str, address: SocketAddr, cause: io::Error },
    #[error(
        "{0} is not a loopback address, and anyone who reaches it could read and change everything: \
         add --tls with a folder from `keys new`, or --trusted-network if all who can reach it may do so"
    )]
    Exposed(SocketAddr),
    #[error("cannot use the keys in {path}: {cause}")]
    Keys { path: PathBuf, cause: io::Error },
    #[error(transparent)]
    Start(#[from] StartError),
    #[error("the node stopped: {0}")]
    Halted(String),
    #[error("the operating system refused the node a resource: {0}")]
    System(io::Error),
}

/// Runs a node on the calling thread until it leaves its cluster. With a `genesis` and an empty folder, it founds one.
///
/// The node takes over the process: it installs signal handlers, and its other threads end only with the process.
/// A node may be killed at any moment. On SIGTERM a leader hands over first.
pub fn run(options: Options, kinds: Kinds, genesis: Option<Genesis>) -> Result<(), Error> {
    let (gate, stop) = (gate(&options)?, crate::stop::watch().map_err(Error::System)?);
    process::raise_open_file_limit();
    let Options { cluster, profile, join, settings, dir, anchor, link_delay, .. } = options;
    let folder_error = |cause: io::Error| match cause.kind() {
        ErrorKind::WouldBlock => Error::FolderInUse(dir.clone()),
        _ => Error::Folder { path: dir.clone(), cause },
    };
    let folder = claim(dir.display(), || Folder::lock(&dir)).map_err(folder_error)?;
    let peer_listener = listen("peers", options.listen_peers)?;
    let client_listener = listen("clients", options.listen_clients)?;

    let anchor_path = anchor.clone().map_or_else(|| default_anchor(&dir), Ok).map_err(folder_error)?;
    let owner = format!("{cluster}\0{}\0", profile.address);
    let (anchors, mut stored) =
        Anchors::open(&dir, anchor.as_deref(), &owner).map_err(|cause| Error::Anchor { path: anchor_path, cause })?;
    let files = folder.files().map_err(folder_error)?;
    stored.load_all(&files, |range| folder.read_synced(range).map_err(folder_error))?;
    let seed = getrandom::u64().map_err(|cause| Error::System(io::Error::other(cause.to_string())))?;
    let config = Config { cluster, profile, join, seed, settings };
    let clock = Clock::start();
    let build = kinds.has_own().then(process::build).transpose().map_err(Error::System)?;
    let node = Node::new(config.clone(), kinds, stored, genesis, clock.now())?;

    let tls = gate.keys().map(|keys| keys.tls.clone());
    let driver =
        Driver::new(node, &config, clock, (folder, anchors), peer_listener, tls, link_delay).map_err(Error::System)?;
    let threads_max = options.client_threads.unwrap_or((process::cores() / 4).clamp(1, 8));
    http::serve(client_listener, driver.handle(), gate, threads_max).map_err(Error::System)?;
    let Profile { name, address, http, zone } = &config.profile;
    tracing::info!(name, %address, http, zone, dir = %dir.display(), "started");
    build
        .into_iter()
        .for_each(|build| driver.mailbox().send(crate::mailbox::Message::Input(wavefront_core::Input::Build(build))));
    stop.get_or_init(|| driver.mailbox());
    driver.run()
}

fn gate(options: &Options) -> Result<Gate, Error> {
    let is_exposed = |address: &SocketAddr| !address.ip().to_canonical().is_loopback();
    match &options.protection {
        Protection::Loopback => match [options.listen_peers, options.listen_clients].into_iter().find(is_exposed) {
            Some(address) => Err(Error::Exposed(address)),
            None => Ok(Gate::Loopback(options.profile.http.as_str().into())),
        },
        Protection::TrustedNetwork => Ok(Gate::TrustedNetwork),
        Protection::Keys(path) => {
            Keys::follow(path).map(Gate::Keys).map_err(|cause| Error::Keys { path: path.clone(), cause })
        }
    }
}

fn listen(whom: &'static str, address: SocketAddr) -> Result<TcpListener, Error> {
    let bind = || {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.set_nonblocking(true)?;
        socket.bind(&address.into())?;
        socket.listen(LISTEN_BACKLOG)?;
        Ok(socket.into())
    };
    claim(address, bind).map_err(|cause| Error::Listen { whom, address, cause })
}

fn claim<T>(what: impl std::fmt::Display, attempt: impl Fn() -> io::Result<T>) -> io::Result<T> {
    let (deadline, mut is_told) = (Instant::now() + CLAIM_PATIENCE, false);
    let is_taken = |error: &io::Error| matches!(error.kind(), ErrorKind::AddrInUse | ErrorKind::WouldBlock);
    loop {
        match attempt() {
            Err(error) if is_taken(&error) && Instant::now() < deadline => {
                if !std::mem::replace(&mut is_told, true) {
                    tracing::info!("{what} is taken, so the node waits up to {} s for it", CLAIM_PATIENCE.as_secs());
                }
                std::thread::sleep(CLAIM_POLL);
            }
            outcome => return outcome,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_port_is_waited_for_while_a_killed_node_lingers() {
        let lingering = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = lingering.local_addr().unwrap();
        std::thread::spawn(move || {
            std::thread::sleep(Duration::from_secs(1));
            drop(lingering);
        });
        assert_eq!(listen("peers", address).unwrap().local_addr().unwrap(), address);
    }
}
