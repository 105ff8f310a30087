//! The Rust client and the gRPC interface, against real processes.

use crate::common::{Cluster, PATIENCE, eventually, run};
use futures_util::future::try_join_all;
use rustix::process::{Pid, Signal, kill_process};
use std::time::Duration;
use wavefront::client::{Batch, Client, Error, Options, Sink};
use wavefront_proto::wavefront_client::WavefrontClient;
use wavefront_proto::{self as proto, RefusalCode};

/// Through one node, so that the client has to find the others.
async fn connect(cluster: &Cluster) -> Client {
    let options = Options { call_timeout: PATIENCE, ..Options::default() };
    Client::connect_with([&cluster.nodes()[0].http], options).await.unwrap()
}

#[test]
fn typed_values_go_in_and_come_out() {
    let cluster = Cluster::start(1);
    run(async {
        let client = connect(&cluster).await;
        let ints = client.sources::<i64>("in/*").await.unwrap();
        let (ratio, open) = (client.source("ratio").await.unwrap(), client.source("open").await.unwrap());
        let mut sink = client.sink(["*"]);
        let snapshot = sink.next().await.unwrap();
        assert!(snapshot.snapshot && snapshot.iter().len() == 6);

        let mut batch = Batch::new().with(&ints[0], 1 << 60).with(&ratio, 0.25).with(&open, true);
        [(1, 5), (2, 6), (1, 7)].into_iter().for_each(|(key, value)| batch.push(&ints[1], key, value));
        let receipt = client.writer().write(batch).await.unwrap();
        let frame = sink.next().await.unwrap();
        assert_eq!((frame.wave, frame.time_ms), (receipt.wave, receipt.time_ms));
        assert_eq!(frame.get::<i64>("total").unwrap().unwrap(), (1 << 60) + 13);
        assert_eq!(frame.get::<f64>("ratio").unwrap().unwrap(), 0.25);
        assert!(frame.get::<bool>("open").unwrap().unwrap() && frame.value("zero").is_none());
        let before = client.read_at(["total"], receipt.wave - 1).await.unwrap();
        assert_eq!(before.get::<i64>("total").unwrap().unwrap(), 0);
    });
}

#[test]
fn a_note_is_saved_with_its_batch_and_outlasts_a_restart() {
    for settings in [&[][..], &["ingest_shards=2"]] {
        let mut cluster = Cluster::of(crate::common::WAVEFRONT.into(), 3, Some(&crate::common::diamond()), settings);
        let noted = |mut batch: Batch, note: &[u8]| {
            batch.set_note(note);
            batch
        };
        run(async {
            let client = connect(&cluster).await;
            let one = Batch::new().with(&client.source::<i64>("in/a").await.unwrap(), 1);
            assert_eq!(client.last_note("file").await.unwrap(), (1, vec![]));
            let mut writer = client.named_writer("file", 1);
            writer.write(noted(Batch::new(), &[7; 64 << 10])).await.unwrap();
            let receipt = writer.write(noted(one.clone(), b"row 1")).await.unwrap();
            writer.write(one.clone()).await.unwrap();
            let too_long = writer.write(noted(one.clone(), &vec![7; (64 << 10) + 1])).await;
            assert!(matches!(too_long, Err(Error::Invalid(cause)) if cause.contains("a note may take")));
            assert_eq!(client.named_writer("file", 2).write(noted(one.clone(), b"row 1")).await.unwrap(), receipt);
            let other = client.named_writer("file", 2).write(noted(one, b"row 2")).await;
            assert!(matches!(other, Err(Error::Rejected(_))));
        });
        (0..3).for_each(|node| cluster.kill(node));
        (0..3).for_each(|node| cluster.restart(node).unwrap());
        run(async {
            let client = connect(&cluster).await;
            assert_eq!(client.last_note("file").await.unwrap(), (4, b"row 1".to_vec()));
            assert_eq!(client.read(["total"]).await.unwrap().get::<i64>("total").unwrap().unwrap(), 2);
        });
    }
}

#[test]
fn pages_hold_what_one_read_does() {
    let cluster = Cluster::start(1);
    run(async {
        let client = connect(&cluster).await;
        let (_, graph) = client.graph(&wavefront::Kinds::standard()).await.unwrap();
        let a = client.source::<i64>("in/a").await.unwrap();
        client.writer().write(Batch::new().with(&a, 7)).await.unwrap();
        let page = async |numbers| client.read_numbers(graph, numbers).await.unwrap().by_number().to_vec();
        assert_eq!([page(0..4).await, page(4..99).await].concat(), client.read(["*"]).await.unwrap().by_number());
        assert_eq!(page(99..100).await, []);
        assert!(matches!(client.read_numbers(graph ^ 1, 0..4).await, Err(Error::Invalid(_))));
    });
}

#[test]
fn a_sink_that_has_two_subscriptions_after_a_silence_gets_each_frame_once() {
    let cluster = Cluster::start(1);
    let node = Pid::from_raw(cluster.nodes()[0].pid as i32).unwrap();
    run(async {
        let client = connect(&cluster).await;
        let (a, mut writer) = (client.source::<i64>("in/a").await.unwrap(), client.writer());
        let mut sink = client.sink(["total"]);
        sink.next().await.unwrap();
        for total in 1..=6 {
            if total % 3 == 2 {
                kill_process(node, Signal::STOP).unwrap();
                assert!(tokio::time::timeout(Duration::from_millis(900), sink.next()).await.is_err());
                kill_process(node, Signal::CONT).unwrap();
            }
            let receipt = writer.write(Batch::new().with(&a, 1)).await.unwrap();
            let frame = sink.next().await.unwrap();
            assert_eq!((frame.wave, frame.get::<i64>("total").unwrap().unwrap()), (receipt.wave, total));
        }
    });
}

#[test]
fn mistakes_are_named_and_lose_nothing() {
    let cluster = Cluster::start(1);
    run(async {
        let client = connect(&cluster).await;
        for (name, cause) in [("nothing", "nothing"), ("total", "only reactors"), ("ratio", "takes float, not int")] {
            let error = client.source::<i64>(name).await.unwrap_err().to_string();
            assert!(error.contains(cause), "{error}");
        }
        assert!(matches!(client.sink(["no/*"]).next().await, Err(Error::Invalid(cause)) if cause.contains("no/*")));

        let (a, ratio) = (client.source("in/a").await.unwrap(), client.source("ratio").await.unwrap());
        let mut writer = client.named_writer("gateway", 1);
        assert!(matches!(writer.write(Batch::new().with(&a, 9).with(&ratio, f64::NAN)).await, Err(Error::Invalid(_))));
        let mut misdated = Batch::new();
        misdated.push_reading(&a, wavefront::Reading { value: 9, key: 0, at_ms: Some(1_799_145_600) });
        assert!(matches!(writer.write(misdated).await, Err(Error::Invalid(cause)) if cause.contains("like seconds")));
        let receipt = writer.write(Batch::new().with(&a, 5)).await.unwrap();
        let write_as = async |seq, value| client.named_writer("gateway", seq).write(Batch::new().with(&a, value)).await;
        assert_eq!(write_as(1, 5).await, Ok(receipt));
        assert!(matches!(write_as(1, 6).await, Err(Error::Rejected(cause)) if cause.contains("other updates")));
        assert!(matches!(write_as(7, 6).await, Err(Error::Rejected(cause)) if cause.contains("next seq is 2")));
        assert_eq!(client.read(["total"]).await.unwrap().get::<i64>("total").unwrap().unwrap(), 5);
    });
}

#[test]
fn a_malformed_batch_is_refused_alone() {
    let cluster = Cluster::start(1);
    run(async {
        let endpoint = tonic::transport::Endpoint::from_shared(format!("http://{}", cluster.nodes()[0].http)).unwrap();
        let mut stub = WavefrontClient::new(endpoint.connect_lazy());
        let found = stub
            .resolve(proto::ResolveRequest { patterns: vec!["in/a".into()], with_survey: false })
            .await
            .unwrap()
            .into_inner();
        let (graph, sources) = (found.graph, vec![found.signals[0].number]);
        let good = proto::Updates { graph, sources, ints: vec![3], ..Default::default() };
        let cases = [
            (0, "", good.clone(), "no name"),
            (u32::MAX, "w", good.clone(), "must be below"),
            (0, "w", proto::Updates { graph: graph ^ 1, ..good.clone() }, "another graph"),
            (0, "", proto::Updates { ints: vec![], ..good.clone() }, "needs 1 entries"),
            (0, "", proto::Updates { sources: vec![9999], ..good.clone() }, "9999"),
            (0, "", proto::Updates { ints: vec![], values: vec![proto::Value::default()], ..good.clone() }, "in/a"),
            (0, "", proto::Updates { at_ms_plus_one: vec![1_799_145_601], ..good.clone() }, "looks like seconds"),
            (0, "", proto::Updates { revisions: vec![1], ..good.clone() }, "needs the at_ms"),
            (0, "", good, ""),
        ];
        let batches = cases.iter().zip(0..).map(|((writer, name, updates, _), tag)| proto::Batch {
            writer: *writer,
            writer_name: name.to_string(),
            seq: 1,
            tag,
            updates: prost::Message::encode_to_vec(updates).into(),
        });
        let request = proto::WriteRequest { batches: batches.collect(), aliases: vec![] };
        let mut responses = stub.write(futures_util::stream::iter([request])).await.unwrap().into_inner();
        let mut answers = Vec::new();
        while let Some(response) = responses.message().await.unwrap() {
            answers.extend(response.answers);
        }
        assert_eq!(answers.len(), cases.len());
        for answer in answers {
            match (answer.refusal, cases[answer.tag as usize].3) {
                (refusal, "") => assert_eq!(refusal, None),
                (Some(refusal), "another graph") => {
                    assert_eq!((refusal.code(), refusal.expected), (RefusalCode::OtherGraph, graph));
                }
                (Some(refusal), cause) if refusal.code() == RefusalCode::Invalid && refusal.message.contains(cause) => {
                }
                (refusal, cause) => panic!("{refusal:?} does not say {cause:?}"),
            }
        }
    });
    assert_eq!(cluster.node(0).values("total")["total"], 3);
}

/// The writer and the sink are both on the leader, with batches in flight, when it gets the signal.
fn lose_the_leader_under_a_writer_and_a_sink(signal: Signal) -> Cluster {
    const BATCHES: usize = 2000;
    let cluster = Cluster::start(3);
    let victim = Pid::from_raw(cluster.nodes()[cluster.leader()].pid as i32).unwrap();
    run(async {
        let client = connect(&cluster).await;
        let a = client.source::<i64>("in/a").await.unwrap();
        let mut sink = client.sink(["total", "zero"]);
        sink.next().await.unwrap();
        let write = async {
            let (mut writer, mut pending) = (client.writer(), Vec::new());
            for number in 0..BATCHES {
                pending.push(writer.send(Batch::new().with(&a, 1)).await.unwrap());
                if number == BATCHES / 2 {
                    kill_process(victim, signal).unwrap();
                }
            }
            try_join_all(pending).await.unwrap()
        };
        let listen = async {
            let mut totals: Vec<(u64, usize)> = Vec::new();
            while totals.last().is_none_or(|(_, total)| *total < BATCHES) {
                let frame = sink.next().await.unwrap();
                assert!(!frame.snapshot && frame.value("zero").is_none(), "{frame:?}");
                totals.push((frame.wave, frame.get::<i64>("total").unwrap().unwrap() as usize));
            }
            totals
        };
        let (receipts, totals) = tokio::join!(write, listen);
        assert!(receipts.is_sorted_by(|earlier, later| earlier < later));
        let waves = receipts.chunk_by(|one, other| one.wave == other.wave).map(|same| same[0].wave);
        let expected = waves.map(|wave| (wave, receipts.partition_point(|receipt| receipt.wave <= wave)));
        assert_eq!(totals, expected.collect::<Vec<_>>());
    });
    cluster
}

#[test]
fn a_leader_that_is_told_to_end_hands_over_first() {
    let cluster = lose_the_leader_under_a_writer_and_a_sink(Signal::TERM);
    let logs = || std::fs::read_dir(cluster.dir.path().join("logs")).unwrap().map(|entry| entry.unwrap().path());
    let tells_of = |words| logs().any(|log| std::fs::read_to_string(log).unwrap().contains(words)).then_some(());
    eventually("the timeline", || tells_of("the leader handed over"));
}

#[test]
fn a_killed_node_costs_its_clients_no_batch_and_no_frame() {
    lose_the_leader_under_a_writer_and_a_sink(Signal::KILL);
}

#[test]
fn a_stopped_node_costs_its_clients_no_batch_and_no_frame() {
    lose_the_leader_under_a_writer_and_a_sink(Signal::STOP);
}

/// With this many sinks, some would try all four stopped nodes in a row, and wait twice as long for each.
#[test]
fn sinks_get_past_a_run_of_stopped_nodes() {
    let cluster = Cluster::start(9);
    let leader = cluster.leader();
    run(async {
        let client = connect(&cluster).await;
        let a = client.source::<i64>("in/a").await.unwrap();
        let mut sinks = Vec::new();
        for _ in 0..100 {
            sinks.push(connect(&cluster).await.sink(["total"]));
        }
        try_join_all(sinks.iter_mut().map(Sink::next)).await.unwrap();
        for node in (leader..leader + 4).map(|node| &cluster.nodes()[node % 9]) {
            kill_process(Pid::from_raw(node.pid as i32).unwrap(), Signal::STOP).unwrap();
        }
        let mut writer = client.writer();
        let (receipt, frames) =
            tokio::join!(writer.write(Batch::new().with(&a, 7)), try_join_all(sinks.iter_mut().map(Sink::next)));
        let wave = receipt.unwrap().wave;
        for frame in frames.unwrap() {
            assert_eq!((frame.wave, frame.snapshot, frame.get::<i64>("total").unwrap().unwrap()), (wave, false, 7));
        }
    });
}

#[test]
fn a_sink_that_stores_its_wave_with_its_effect_gets_each_wave_once() {
    let mut cluster = Cluster::start(3);
    run(async {
        let client = connect(&cluster).await;
        let a = client.source::<i64>("in/a").await.unwrap();
        // What the sink's program keeps in one transaction.
        let (mut wave, mut effects) = (client.read(["total"]).await.unwrap().wave, Vec::new());
        let mut writer = client.writer();
        for _ in 0..30 {
            writer.write(Batch::new().with(&a, 1)).await.unwrap();
        }
        for life in 0..6 {
            if life == 3 {
                let victim = cluster.leader();
                cluster.kill(victim);
            }
            let mut sink = client.sink(["total"]).after(wave);
            for _ in 0..5 {
                let frame = sink.next().await.unwrap();
                effects.push(frame.get::<i64>("total").unwrap().unwrap());
                wave = frame.wave;
            }
            if life < 5 {
                // The program dies with a frame that it has taken and not stored.
                sink.next().await.unwrap();
            }
        }
        assert_eq!(effects, (1..=30).collect::<Vec<_>>());
    });
}

#[test]
fn a_named_sink_never_starts_before_its_commit() {
    let cluster = Cluster::start(3);
    run(async {
        let client = connect(&cluster).await;
        let (a, mut writer) = (client.source::<i64>("in/a").await.unwrap(), client.writer());
        let billing = || client.sink(["total"]).named("billing");
        assert!(billing().next().await.unwrap().snapshot);
        let mut waves = Vec::new();
        for _ in 0..3 {
            waves.push(writer.write(Batch::new().with(&a, 1)).await.unwrap().wave);
        }
        billing().commit(waves[1]).await.unwrap();
        billing().commit(waves[0]).await.unwrap();
        assert_eq!(billing().next().await.unwrap().wave, waves[2]);
        assert_eq!(billing().after(waves[0]).next().await.unwrap().wave, waves[2]);
        client.drop_sink("billing").await.unwrap();
        assert!(billing().next().await.unwrap().snapshot);
    });
}

#[test]
fn a_message_that_is_too_large_is_not_taken_for_history_that_is_gone() {
    let cluster = Cluster::start(1);
    run(async {
        let endpoint = tonic::transport::Endpoint::from_shared(format!("http://{}", cluster.nodes()[0].http)).unwrap();
        let (mut stub, huge) = (WavefrontClient::new(endpoint.connect_lazy()), "x".repeat(proto::REQUEST_BYTES_MAX));
        let read = proto::ReadRequest { patterns: vec![huge.clone()], ..Default::default() };
        let batches = vec![proto::Batch { writer_name: huge, ..Default::default() }];
        let writes = futures_util::stream::iter([proto::WriteRequest { batches, aliases: vec![] }]);
        let written = stub.write(writes).await.unwrap().into_inner().message().await;
        for status in [written.unwrap_err(), stub.read(read).await.unwrap_err()] {
            assert_eq!(status.code(), tonic::Code::InvalidArgument, "{status}");
            assert_eq!(status.metadata().get(proto::ERROR_KEY).unwrap(), "INVALID");
        }
        let long_ago = proto::ReadRequest { patterns: vec!["*".into()], at_ms: Some(1 << 40), ..Default::default() };
        assert_eq!(stub.read(long_ago).await.unwrap_err().code(), tonic::Code::OutOfRange);
    });
}
