//! Reads and subscriptions of signals with `per`.

use crate::common::{Cluster, Http, WAVEFRONT, eventually, run};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::io::Read;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use wavefront_client::{Batch, Client, Error, Frame};

/// `all` is written with every meter, so in each wave it is the sum of the keys of `m` and of `used`.
pub fn graph(expected: u64) -> Value {
    json!({
        "keys": {"meter": {"expected": expected, "retain_days": 30}},
        "sources": [{"name": "m", "per": "meter", "merge": "sum"}, {"name": "all", "merge": "sum"}],
        "reactors": [{"name": "used", "kind": "total", "per": "meter", "inputs": ["m"]}]
    })
}

pub fn key(meter: u64) -> u64 {
    meter.wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

pub fn add(node: &Http, seq: u64, meters: Range<u64>) -> u64 {
    let all = json!({"source": "all", "value": meters.end - meters.start});
    let updates = meters.map(|meter| json!({"source": "m", "key": key(meter), "value": 1}));
    let (status, receipt) = node.try_write(seq, updates.chain([all]).collect());
    assert_eq!(status, 200, "{receipt}");
    receipt["wave"].as_u64().unwrap()
}

/// What a sink knows.
#[derive(Default)]
struct Copy {
    keys: BTreeMap<String, BTreeMap<u64, i64>>,
    all: i64,
    wave: u64,
}

impl Copy {
    fn take(&mut self, parts: &[Value]) -> &mut Self {
        assert!(std::mem::replace(&mut self.wave, parts[0]["wave"].as_u64().unwrap()) < self.wave);
        for (name, value) in parts.iter().flat_map(|part| part["values"].as_object().unwrap()) {
            let Some(keys) = value.get("keys").or(value.get("changed")) else {
                self.all = value.as_i64().unwrap();
                continue;
            };
            let own = self.keys.entry(name.clone()).or_default();
            for (key, value) in keys.as_object().unwrap() {
                assert_ne!(own.insert(key.parse().unwrap(), value.as_i64().unwrap()), value.as_i64());
            }
        }
        self
    }

    #[track_caller]
    fn check(&self, meters: u64) {
        assert_eq!((self.keys["m"].len() as u64, self.keys["m"].values().sum::<i64>()), (meters, self.all));
        assert!(self.keys["m"] == self.keys["used"], "in wave {}", self.wave);
    }
}

/// Runs the test while single meters change.
fn while_written(node: &Http, first_seq: u64, meters: u64, test: impl FnOnce()) {
    struct Ends<'a>(&'a AtomicBool);
    impl Drop for Ends<'_> {
        fn drop(&mut self) {
            self.0.store(true, Relaxed);
        }
    }
    let is_over = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let seqs = (first_seq..).take_while(|_| !is_over.load(Relaxed));
        scope.spawn(|| seqs.for_each(|seq| _ = add(node, seq, seq * 7 % (meters - 50)..seq * 7 % (meters - 50) + 50)));
        let _ends = Ends(&is_over);
        test();
    });
}

#[test]
fn a_read_of_all_keys_is_of_one_wave_whether_few_or_many_were_expected() {
    const METERS: u64 = 90_000;
    for expected in [100, 1_000_000] {
        let mut cluster = Cluster::of(WAVEFRONT.into(), 3, Some(&graph(expected)), &[]);
        let node = cluster.node(0);
        assert_eq!(node.values("*"), json!({"all": 0, "m": {"keys": {}}, "used": {"keys": {}}}));
        let wave = add(&node, 1, 0..METERS);
        while_written(&node, 2, METERS, || {
            for round in 0..4 {
                let frame = serde_json::from_slice(&node.download("/v1/read?signals=*")).unwrap();
                Copy::default().take(&[frame]).check(METERS);
                (round == 1).then(|| cluster.kill(1));
            }
        });
        let mut past = Copy::default();
        past.take(&[node.get(&format!("/v1/read?signals=*&wave={wave}"))]).check(METERS);
        assert_eq!(past.all as u64, METERS);
        let own = node.values(&format!("m,used&keys={},1", key(METERS - 1)));
        assert_eq!(own, json!({"m": {"keys": {key(METERS - 1).to_string(): 1}}, "used": own["m"]}));
    }
}

#[test]
fn a_read_that_has_begun_outlasts_a_runner_and_an_edit() {
    const METERS: u64 = 600_000;
    let mut cluster = Cluster::of(WAVEFRONT.into(), 4, Some(&graph(1_000_000)), &[]);
    let leader = cluster.leader();
    let node = cluster.node(leader);
    (0..METERS / 75_000).for_each(|nth| _ = add(&node, nth + 1, nth * 75_000..(nth + 1) * 75_000));
    let ((_, mut body), mut text) = (node.open("GET", "/v1/read?signals=*", ("accept", "*/*"), ""), vec![0; 100]);
    body.read_exact(&mut text).unwrap();
    add(&node, METERS / 75_000 + 1, 0..10);
    let edit = json!({"edit": {"sources": [{"name": "a"}]}}).to_string();
    assert_eq!(node.call("POST", "/v1/graph", &edit).0, 200);
    cluster.kill((leader + 1) % 4);
    body.read_to_end(&mut text).unwrap();
    let mut copy = Copy::default();
    copy.take(&[serde_json::from_slice(&text).unwrap()]).check(METERS);
    assert_eq!(copy.all as u64, METERS);
}

#[test]
fn a_read_that_has_begun_outlasts_a_time_without_waves() {
    const METERS: u64 = 300_000;
    let cluster = Cluster::of(WAVEFRONT.into(), 3, Some(&graph(1_000_000)), &[]);
    let node = cluster.node(0);
    (0..METERS / 75_000).for_each(|nth| _ = add(&node, nth + 1, nth * 75_000..(nth + 1) * 75_000));
    let ((_, mut body), mut text) = (node.open("GET", "/v1/read?signals=*", ("accept", "*/*"), ""), vec![0; 100]);
    body.read_exact(&mut text).unwrap();
    let tell_others = |signal| {
        for other in &cluster.nodes()[1..] {
            kill_process(Pid::from_raw(other.pid as i32).unwrap(), signal).unwrap();
        }
    };
    tell_others(Signal::STOP);
    let agent = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build());
    eventually("a new read's refusal", || {
        let answer = agent.get(format!("http://{}/v1/read?signals=all", node.0)).call();
        matches!(answer, Err(ureq::Error::StatusCode(503))).then_some(())
    });
    tell_others(Signal::CONT);
    body.read_to_end(&mut text).unwrap();
    Copy::default().take(&[serde_json::from_slice(&text).unwrap()]).check(METERS);
}

#[test]
fn large_frames_come_whole_or_in_parts_and_resume_exactly_when_their_node_dies() {
    const METERS: u64 = 60_000;
    let mut cluster = Cluster::of(WAVEFRONT.into(), 3, Some(&graph(100_000)), &[]);
    let (node, mut copies) = (cluster.node(0), [Copy::default(), Copy::default()]);
    add(&node, 1, 0..METERS);
    let mut sinks = ["", "&parts=true"].map(|parts| cluster.node(1).subscribe(&format!("signals=*{parts}")));
    let mut one = cluster.node(2).subscribe(&format!("signals=used&keys={}", key(5)));
    assert_eq!(one.frame()["values"], json!({"used": {"keys": {key(5).to_string(): 1}}}));
    for seq in 2..6 {
        for (nth, (sink, copy)) in sinks.iter_mut().zip(&mut copies).enumerate() {
            let parts = sink.parts().unwrap();
            assert_eq!(parts.len() > 1, nth == 1);
            copy.take(&parts).check(METERS);
            assert_eq!(copy.all as u64, (seq - 1) * METERS);
        }
        add(&node, seq, 0..METERS);
        assert_eq!(one.frame()["values"], json!({"used": {"changed": {key(5).to_string(): seq}}}));
        if seq == 3 {
            cluster.kill(1);
            sinks = ["", "&parts=true"]
                .map(|parts| node.subscribe(&format!("signals=*{parts}&after={}", copies[0].wave.max(copies[1].wave))));
        }
    }
}

#[test]
fn a_named_sink_stays_exact_through_edits_and_a_drain() {
    const METERS: u64 = 2_000;
    let cluster = Cluster::of(WAVEFRONT.into(), 4, Some(&graph(100_000)), &[]);
    let (node, mut copy) = (cluster.node(0), Copy::default());
    add(&node, 1, 0..METERS);
    let mut sink = node.subscribe("signals=m,used,all&sink=s&parts=true");
    copy.take(&sink.parts().unwrap()).check(METERS);
    let (first_wave, first_keys, first_all) = (copy.wave, copy.keys.clone(), copy.all);
    assert_eq!(node.call("POST", "/v1/sinks/s/commit", &json!({"wave": first_wave}).to_string()).0, 200);
    while_written(&node, 2, METERS, || {
        let again = json!({"name": "again", "kind": "total", "per": "meter", "inputs": ["m"]});
        let edit = json!({"edit": {"sources": [{"name": "a", "per": "meter"}], "reactors": [again]}});
        assert_eq!(node.call("POST", "/v1/graph", &edit.to_string()).0, 200);
        assert_eq!(node.call("POST", "/v1/drain", &json!({"node": cluster.nodes()[3].name}).to_string()).0, 200);
    });
    let last = node.values("all")["all"].as_i64().unwrap();
    let resumed = Copy { keys: first_keys, all: first_all, wave: first_wave };
    for (mut sink, mut copy) in [(sink, copy), (cluster.node(1).subscribe("signals=m,used,all&sink=s"), resumed)] {
        while copy.all < last {
            copy.take(&sink.parts().unwrap()).check(METERS);
        }
    }
}

#[test]
fn the_rust_client_joins_parts_or_hands_them_out() {
    const METERS: u64 = 60_000;
    let mut cluster = Cluster::of(WAVEFRONT.into(), 3, Some(&graph(100_000)), &[]);
    let (node, leader) = (cluster.node((cluster.leader() + 1) % 3), cluster.leader());
    add(&node, 1, 0..METERS);
    let json = |frame: &Frame| {
        let values = frame.iter().map(|(name, value)| (name, json!(value.as_json())));
        json!({"wave": frame.wave, "values": Value::from_iter(values)})
    };
    run(async {
        let client = Client::connect([node.0.clone()]).await.unwrap();
        let whole = client.read(["*"]).await.unwrap();
        Copy::default().take(&[json(&whole)]).check(METERS);
        assert_eq!(whole.value_type("used"), Some("keyed"));
        let (mut parts, mut all) = (client.read_in_parts(["*"]).await.unwrap(), vec![]);
        while let Some(part) = parts.next().await.unwrap() {
            all.push(json(&part));
        }
        assert!(all.len() > 1);
        Copy::default().take(&all).check(METERS);

        let (mut sink, mut copy) = (client.sink(["*"]), Copy::default());
        for seq in 2..5 {
            copy.take(&[json(&sink.next().await.unwrap())]).check(METERS);
            assert_eq!(copy.all as u64, (seq - 1) * METERS);
            add(&node, seq, 0..METERS);
            cluster.kill(leader);
        }
        let keyless = Batch::new().with(&client.source::<i64>("m").await.unwrap(), 1);
        assert!(matches!(client.writer().write(keyless).await, Err(Error::Invalid(cause)) if cause.contains("key")));
    });
}
