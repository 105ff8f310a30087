//! A slow link makes the Rust client slow, and never stuck.

use crate::common::{Cluster, PATIENCE, WAVEFRONT, run};
use serde_json::json;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;
use wavefront::client::{Batch, Client, Options};

const BYTES_PER_S: f64 = 150_000.0;

/// A tunnel whose connections share one wire. It hides the address that the node advertises.
fn slow_way_to(node: String) -> String {
    let (listener, wire) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(Mutex::new(())));
    let (address, hidden) = (listener.local_addr().unwrap().to_string(), node.clone());
    let carry = move |mut from: TcpStream, mut to: TcpStream| {
        let mut buffer = [0; 4096];
        while let Ok(len @ 1..) = from.read(&mut buffer) {
            if let Some(at) = buffer[..len].windows(hidden.len()).position(|it| it == hidden.as_bytes()) {
                buffer[at..at + hidden.len()].fill(b' ');
            }
            let turn = wire.lock();
            thread::sleep(Duration::from_secs_f64(len as f64 / BYTES_PER_S));
            drop(turn);
            if to.write_all(&buffer[..len]).is_err() {
                break;
            }
        }
        let _ = to.shutdown(Shutdown::Both);
    };
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(node) = TcpStream::connect(&node) else { return };
            for (from, to) in [(client.try_clone().unwrap(), node.try_clone().unwrap()), (node, client)] {
                let carry = carry.clone();
                thread::spawn(move || carry(from, to));
            }
        }
    });
    address
}

/// The names of its sources take four seconds on the link.
async fn connect(call_timeout: Duration) -> (Cluster, Client) {
    let sources: Vec<_> = (0..6000).map(|meter| json!({"name": format!("m/{meter:090}"), "merge": "sum"})).collect();
    let start = move || Cluster::of(WAVEFRONT.into(), 1, Some(&json!({"sources": sources})), &[]);
    let cluster = thread::spawn(start).join().unwrap();
    let options = Options { call_timeout, ..Options::default() };
    let client = Client::connect_with([slow_way_to(cluster.nodes()[0].http.clone())], options).await.unwrap();
    (cluster, client)
}

#[test]
fn a_sink_gets_a_snapshot_that_takes_longer_than_its_patience() {
    run(async {
        let (_cluster, client) = connect(PATIENCE).await;
        assert_eq!(client.sink(["m/*"]).next().await.unwrap().iter().len(), 6000);
    });
}

#[test]
fn a_call_gets_an_answer_that_takes_longer_than_its_time_out() {
    run(async {
        let (_cluster, client) = connect(Duration::from_secs(10)).await;
        let read = || client.read(["m/*"]);
        for frame in futures_util::future::join_all([read(), read(), read()]).await {
            assert_eq!(frame.unwrap().iter().len(), 6000);
        }
    });
}

#[test]
fn a_writer_saves_a_batch_that_takes_longer_than_its_patience() {
    run(async {
        let (_cluster, client) = connect(PATIENCE).await;
        let (name, mut batch) = (format!("m/{:090}", 0), Batch::new());
        let meter = client.source::<i64>(&name).await.unwrap();
        (0..50_000).for_each(|key| batch.push(&meter, key << 47, (1 << 60) * (1 - 2 * (key as i64 % 2)) + 1));
        let mut pool = wavefront::client::WriterPool::new(&client);
        let writer = pool.add("far", 1).unwrap();
        pool.push(writer, &batch, ()).unwrap();
        while pool.unsettled() > 0 {
            pool.wait().await;
            pool.turn(|(), outcome| _ = outcome.unwrap());
        }
        assert_eq!(client.read([&name]).await.unwrap().get::<i64>(&name).unwrap().unwrap(), 50_000);
    });
}
