//! Every node is restarted in turn under load. The simulator's case of the same name also checks the time limits.

mod common;

use common::shell::Shell;
use common::{Cluster, eventually};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use wavefront::client::{Batch, Client};

const NODES: usize = 5;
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

#[test]
fn no_update_is_lost_or_doubled_and_no_frame_is_wrong_or_missed() {
    static SAVED: AtomicU64 = AtomicU64::new(0);
    static IS_DONE: AtomicBool = AtomicBool::new(false);
    let mut cluster = Cluster::start(NODES);
    let address = cluster.nodes()[0].http.clone();
    let clients = std::thread::spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(load(&address, &SAVED, &IS_DONE));
    });
    let see_writes = || {
        let before = SAVED.load(SeqCst);
        eventually("writes", || (SAVED.load(SeqCst) > before + 50 || clients.is_finished()).then_some(()));
    };
    for node in 0..NODES {
        see_writes();
        cluster.kill(node);
        see_writes();
        cluster.restart(node).unwrap();
        cluster.wait_until_ready().unwrap();
    }
    see_writes();
    IS_DONE.store(true, SeqCst);
    eventually("the clients", || clients.is_finished().then_some(()));
    clients.join().unwrap();
    assert!(Shell::of(&cluster).ok("replay").contains("equal to the cluster"));
}
