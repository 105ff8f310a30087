//! Load on a cluster of the diamond, in which no update may be lost or doubled, and no frame wrong or missed.

use super::shell::Shell;
use super::{Cluster, eventually};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread::JoinHandle;
use std::time::Instant;
use wavefront::client::{Batch, Client, Frame};

const WRITERS: i64 = 4;

pub struct Written {
    pub wave: u64,
    /// What the batch added to the total.
    pub amount: i64,
    pub sent: Instant,
}

/// What the clients did and saw. Each frame has the time at which it came.
pub struct Record {
    pub writes: Vec<Written>,
    pub frames: Vec<(Frame, Instant)>,
}

async fn write(client: &Client, number: i64, saved: &AtomicU64, is_done: &AtomicBool) -> Vec<Written> {
    let (source, mut writer, mut added) = (client.source("in/a").await.unwrap(), client.writer(), vec![]);
    for amount in (number..).step_by(WRITERS as usize).take_while(|_| !is_done.load(SeqCst)) {
        let sent = Instant::now();
        let wave = writer.write(Batch::new().with(&source, amount)).await.unwrap().wave;
        added.push(Written { wave, amount, sent });
        saved.fetch_add(1, SeqCst);
    }
    added
}

async fn load(address: &str, also: &[&str], saved: &AtomicU64, is_done: &AtomicBool) -> Record {
    let client = Client::connect([address]).await.unwrap();
    let mut sink = client.sink([&["total", "zero"], also].concat()).every_wave();
    let mut frames = vec![(sink.next().await.unwrap(), Instant::now())];
    let writers = futures_util::future::join_all((1..=WRITERS).map(|number| write(&client, number, saved, is_done)));
    let mut writers = std::pin::pin!(writers);
    let writes = loop {
        tokio::select! {
            added = &mut writers => break Vec::from_iter(added.into_iter().flatten()),
            frame = sink.next() => frames.push((frame.unwrap(), Instant::now())),
        }
    };
    let mut by_wave = BTreeMap::<u64, i64>::new();
    writes.iter().for_each(|it| *by_wave.entry(it.wave).or_default() += it.amount);
    while frames.last().map(|(frame, _)| &frame.wave) < by_wave.keys().last() {
        frames.push((sink.next().await.unwrap(), Instant::now()));
    }

    let mut total = 0;
    for ((before, _), (frame, _)) in frames.iter().zip(&frames[1..]) {
        assert!(frame.wave > before.wave && frame.time_ms >= before.time_ms && !frame.snapshot);
        let expected = by_wave.remove(&frame.wave).map(|amount| total + amount);
        assert_eq!(frame.get::<i64>("total").map(Result::unwrap), expected, "wave {}", frame.wave);
        assert_eq!(frame.value("zero"), None, "a glitch in wave {}", frame.wave);
        total = expected.unwrap_or(total);
    }
    assert!(by_wave.is_empty(), "the sink missed {by_wave:?}");
    Record { writes, frames }
}

/// Writers, and a sink that checks every frame against them.
pub struct Clients {
    thread: JoinHandle<Record>,
    saved: Arc<AtomicU64>,
    is_done: Arc<AtomicBool>,
}

impl Clients {
    pub fn start(cluster: &Cluster) -> Self {
        Self::watching(cluster, &[])
    }

    /// The sink also gets these signals, and leaves them to the caller to check.
    pub fn watching(cluster: &Cluster, also: &'static [&str]) -> Self {
        let (saved, is_done) = (Arc::<AtomicU64>::default(), Arc::<AtomicBool>::default());
        let (address, shared) = (cluster.nodes()[0].http.clone(), (saved.clone(), is_done.clone()));
        let thread = std::thread::spawn(move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
            runtime.block_on(load(&address, also, &shared.0, &shared.1))
        });
        Self { thread, saved, is_done }
    }

    pub fn saved(&self) -> u64 {
        self.saved.load(SeqCst)
    }

    pub fn see_writes(&self) {
        let before = self.saved.load(SeqCst);
        eventually("writes", || (self.saved.load(SeqCst) > before + 50 || self.thread.is_finished()).then_some(()));
    }

    pub fn end(self) -> Record {
        self.see_writes();
        self.is_done.store(true, SeqCst);
        eventually("the clients", || self.thread.is_finished().then_some(()));
        self.thread.join().unwrap()
    }

    pub fn finish(self, cluster: &Cluster) {
        self.end();
        assert!(Shell::of(cluster).ok("replay").contains("equal to the cluster"));
    }
}
