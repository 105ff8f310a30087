//! Load on a cluster of the diamond, in which no update may be lost or doubled, and no frame wrong or missed.

use super::shell::Shell;
use super::{Cluster, eventually};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread::JoinHandle;
use wavefront::client::{Batch, Client};

const WRITERS: i64 = 4;

/// Gives what each batch added to the total, with its wave.
async fn write(client: &Client, number: i64, saved: &AtomicU64, is_done: &AtomicBool) -> Vec<(u64, i64)> {
    let (source, mut writer, mut added) = (client.source("in/a").await.unwrap(), client.writer(), vec![]);
    for amount in (number..).step_by(WRITERS as usize).take_while(|_| !is_done.load(SeqCst)) {
        added.push((writer.write(Batch::new().with(&source, amount)).await.unwrap().wave, amount));
        saved.fetch_add(1, SeqCst);
    }
    added
}

async fn load(address: &str, saved: &AtomicU64, is_done: &AtomicBool) {
    let client = Client::connect([address]).await.unwrap();
    let mut sink = client.sink(["total", "zero"]).every_wave();
    let mut frames = vec![sink.next().await.unwrap()];
    let writers = futures_util::future::join_all((1..=WRITERS).map(|number| write(&client, number, saved, is_done)));
    let mut writers = std::pin::pin!(writers);
    let added = loop {
        tokio::select! {
            added = &mut writers => break added.concat(),
            frame = sink.next() => frames.push(frame.unwrap()),
        }
    };
    let mut by_wave = BTreeMap::<u64, i64>::new();
    added.into_iter().for_each(|(wave, amount)| *by_wave.entry(wave).or_default() += amount);
    while frames.last().map(|frame| &frame.wave) < by_wave.keys().last() {
        frames.push(sink.next().await.unwrap());
    }

    let mut total = 0;
    for (before, frame) in frames.iter().zip(&frames[1..]) {
        assert!(frame.wave > before.wave && frame.time_ms >= before.time_ms && !frame.snapshot);
        let expected = by_wave.remove(&frame.wave).map(|amount| total + amount);
        assert_eq!(frame.get::<i64>("total").map(Result::unwrap), expected, "wave {}", frame.wave);
        assert_eq!(frame.value("zero"), None, "a glitch in wave {}", frame.wave);
        total = expected.unwrap_or(total);
    }
    assert!(by_wave.is_empty(), "the sink missed {by_wave:?}");
}

/// Writers, and a sink that checks every frame against them.
pub struct Clients {
    thread: JoinHandle<()>,
    saved: Arc<AtomicU64>,
    is_done: Arc<AtomicBool>,
}

impl Clients {
    pub fn start(cluster: &Cluster) -> Self {
        let (saved, is_done) = (Arc::<AtomicU64>::default(), Arc::<AtomicBool>::default());
        let (address, shared) = (cluster.nodes()[0].http.clone(), (saved.clone(), is_done.clone()));
        let thread = std::thread::spawn(move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
            runtime.block_on(load(&address, &shared.0, &shared.1));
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

    pub fn finish(self, cluster: &Cluster) {
        self.see_writes();
        self.is_done.store(true, SeqCst);
        eventually("the clients", || self.thread.is_finished().then_some(()));
        self.thread.join().unwrap();
        assert!(Shell::of(cluster).ok("replay").contains("equal to the cluster"));
    }
}
