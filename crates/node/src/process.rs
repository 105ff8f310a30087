//! What the node needs from, and knows about, its own process.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::thread::{Builder, JoinHandle};

/// A hash of the running program's file, even if another has been installed in its place.
pub fn build() -> std::io::Result<u64> {
    let path = if cfg!(target_os = "linux") { "/proc/self/exe".into() } else { std::env::current_exe()? };
    let mut hasher = xxhash_rust::xxh3::Xxh3::new();
    let mut file = std::io::BufReader::with_capacity(1 << 16, std::fs::File::open(path)?);
    while let read @ [_, ..] = std::io::BufRead::fill_buf(&mut file)? {
        let length = read.len();
        hasher.update(read);
        std::io::BufRead::consume(&mut file, length);
    }
    Ok(hasher.digest())
}

/// The kernel's table of open files starts with room for this many, at 8 bytes each.
const FILES_EXPECTED: usize = 8192;

/// Lifts the soft limit, which is often only 1,024, to the hard one, and makes room for connections.
pub fn raise_open_file_limit() {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    // Once there are threads, each doubling of the table stops whoever opens a file for some 20 ms.
    let _ = rustix::io::fcntl_dupfd_cloexec(io::stderr(), FILES_EXPECTED.min(open_file_limit()) as i32 - 1);
}

pub fn open_file_limit() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

pub fn cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

pub fn resident_bytes() -> Option<u64> {
    let pages: u64 = std::fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(pages * rustix::param::page_size() as u64)
}

/// For the calling thread, and those that it starts. Each step takes a fifth off its share of a busy core.
pub fn lower_priority(niceness: i32) {
    if niceness > 0
        && let Err(error) = rustix::process::nice(niceness)
    {
        tracing::warn!(%error, "cannot lower a thread's priority");
    }
}

pub fn named(name: &str) -> Builder {
    Builder::new().name(name.into())
}

/// Starts a thread whose panic ends the process. The cluster gets over a dead node sooner than a half-dead one.
pub fn spawn_vital(thread: Builder, body: impl FnOnce() + Send + 'static) -> io::Result<JoinHandle<()>> {
    thread.spawn(|| {
        if catch_unwind(AssertUnwindSafe(body)).is_err() {
            std::process::exit(101);
        }
    })
}
