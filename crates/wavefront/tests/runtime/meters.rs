//! Readings as they really come, on real processes.

use crate::common::{Cluster, WAVEFRONT, eventually, run};
use serde_json::{Value, json};
use std::ops::Range;
use std::process::Command;
use std::time::Duration;
use wavefront::Reading;
use wavefront::client::{Batch, Client, Series};

fn cluster(reactors: Value) -> Cluster {
    let sources = json!([{"name": "meter"}, {"name": "volts", "type": "float", "merge": "sum"}]);
    Cluster::of(WAVEFRONT.into(), 3, Some(&json!({"sources": sources, "reactors": reactors})), &[])
}

fn now_ms(cluster: &Cluster, node: usize) -> u64 {
    cluster.node(node).get("/v1/read?signals=meter")["time_ms"].as_u64().unwrap()
}

#[test]
fn late_resent_and_future_readings_count_right_across_the_loss_of_the_leader() {
    let mut cluster = cluster(json!([
        {"name": "price", "kind": "tariff", "params": {"zone": "Europe/Oslo", "price": 9, "rates": [{"price": 2}]}},
        {"name": "bill", "kind": "bill", "inputs": ["price", "meter"]},
        {"name": "used", "kind": "register", "inputs": ["meter"], "params": {"rollover": 1000}},
        {"name": "peak", "kind": "peak", "inputs": ["meter"]},
    ]));
    let (leader, now_ms) = (cluster.leader(), now_ms(&cluster, 0));
    let node = cluster.node((leader + 1) % 3);
    let write = |seq, readings: &[(i64, u64)]| {
        let updates = readings.iter().map(|(value, at_ms)| json!({"source": "meter", "value": value, "at_ms": at_ms}));
        assert_eq!(node.try_write(seq, updates.collect()).0, 200);
    };
    write(1, &[(900, now_ms - 9000), (990, now_ms - 8000), (20, now_ms - 7000)]);
    cluster.kill(leader);
    write(2, &[(20, now_ms - 7000), (950, now_ms - 8500)]);
    assert_eq!(node.values("meter,used,peak,bill"), json!({"meter": 20, "used": 120, "peak": 990, "bill": 5720}));
    write(3, &[(30, now_ms + 86_400_000), (40, now_ms - 6000)]);
    assert_eq!(node.values("meter,used"), json!({"meter": 40, "used": 140}));
    let aside = &node.get("/v1/set-aside")["signals"];
    let listed = json!({"wave": aside[0]["readings"][0]["wave"].as_u64().unwrap(), "key": 0,
                        "at_ms": now_ms + 86_400_000, "value": 30, "cause": "too_far_ahead"});
    assert_eq!(*aside, json!([{"name": "meter", "count": 1, "readings": [listed]}]));
    assert_eq!(node.get("/v1/set-aside?signals=bill,used")["signals"], json!([]));
    let shown = Command::new(WAVEFRONT).args(["set-aside", "--http", &node.0]).output().unwrap();
    assert!(String::from_utf8_lossy(&shown.stdout).starts_with("meter: 1 set aside\n  30 at 2"), "{shown:?}");

    (4..).zip([1e300, 0.1, -1e300]).for_each(|(seq, volts)| _ = node.write(seq, "volts", volts));
    for not_finite in ["NaN", "1e999", "\"inf\""] {
        let body =
            format!(r#"{{"writer": "test", "seq": 7, "updates": [{{"source": "volts", "value": {not_finite}}}]}}"#);
        assert_eq!(node.call("POST", "/v1/write", &body).0, 400);
    }
    assert_eq!(node.values("volts"), json!({"volts": 0.1}));
}

#[test]
fn a_delay_runs_on_and_a_meter_stays_fresh_while_the_whole_cluster_is_down() {
    const MS: u64 = 4000;
    let mut cluster = cluster(json!([
        {"name": "alarm", "kind": "threshold", "inputs": ["meter"], "params": {"on_above": 0, "off_below": 0, "on_delay_ms": MS}},
        {"name": "heard", "kind": "fresh", "inputs": ["meter"], "params": {"ms": MS}},
    ]));
    let written = cluster.node(0).write(1, "meter", 100);
    (0..3).for_each(|node| cluster.kill(node));
    std::thread::sleep(Duration::from_millis(MS));
    (0..3).for_each(|node| cluster.restart(node).unwrap());
    eventually("staleness", || (cluster.node(0).values("heard")["heard"] == 0).then_some(()));

    let mut sink = cluster.node(1).subscribe(&format!("signals=alarm,heard&empty=true&after={}", written - 1));
    let first = sink.frame();
    assert_eq!(first["values"], json!({"heard": 1}));
    let (start_ms, mut frames) = (first["time_ms"].as_u64().unwrap(), Vec::new());
    while frames.last().is_none_or(|(_, values): &(u64, Value)| values["heard"] != 0) {
        let mut frame = sink.frame();
        frames.push((frame["time_ms"].as_u64().unwrap() - start_ms, frame["values"].take()));
    }
    let due = frames.iter().position(|(passed_ms, _)| *passed_ms >= MS).unwrap();
    assert_eq!(frames.iter().position(|(_, values)| values["alarm"] == true), Some(due));
    assert!(frames.last().unwrap().0 >= 2 * MS, "the outage was counted: {frames:?}");
}

#[test]
fn shuffled_repeated_and_revised_readings_end_right_though_the_leader_dies() {
    const READINGS: u64 = 60;
    const HOUR_MS: u64 = 3_600_000;
    let night = json!({"zone": "UTC", "price": 10, "rates": [{"from": "00:00", "to": "12:00", "price": 4}]});
    let on_meter = |kind, params| json!({"name": kind, "kind": kind, "inputs": ["meter"], "params": params});
    let mut cluster = cluster(json!([
        on_meter("total", json!({})), on_meter("count", json!({})), on_meter("peak", json!({})),
        on_meter("register", json!({})), on_meter("window", json!({"ms": 10 * HOUR_MS})),
        {"name": "tariff", "kind": "tariff", "params": night},
        {"name": "price", "kind": "sum", "inputs": ["tariff", "tariff"]},
        {"name": "bill", "kind": "bill", "inputs": ["price", "register"]},
        {"name": "close", "kind": "close", "inputs": ["bill"], "params": {"zone": "UTC", "period": "day"}},
    ]));
    let (leader, now_ms) = (cluster.leader(), now_ms(&cluster, 0));
    let node = cluster.node((leader + 1) % 3);
    let (at_ms, shows) = (|n: u64| now_ms - (READINGS - n) * HOUR_MS + HOUR_MS / 2, |n: u64| 1000 + n * n);
    // Each reading is sent twice as an estimate and twice as corrected.
    let sent = (0..4 * READINGS).map(|step| step * 77 % (4 * READINGS)).map(|it| (it / 4, it % 2));
    let update = |(n, revision)| json!({"source": "meter", "at_ms": at_ms(n), "value": shows(n) + 500 * (1 - revision), "revision": revision});
    for (seq, batch) in (1..).zip(sent.map(update).collect::<Vec<_>>().chunks(12)) {
        if seq == 10 {
            cluster.kill(leader);
        }
        assert_eq!(node.try_write(seq, batch.into()).0, 200);
    }
    // Each rise spans an hour, and so has a part on either side of a full hour.
    let parts = (1..READINGS).flat_map(|n| {
        let (rise, start_ms) = (shows(n) - shows(n - 1), at_ms(n - 1));
        let full_ms = start_ms.next_multiple_of(HOUR_MS);
        let before = rise * (full_ms - start_ms) / HOUR_MS;
        [(start_ms, before), (full_ms, rise - before)]
    });
    let costs =
        Vec::from_iter(parts.map(|(at_ms, part)| (at_ms, part * if at_ms / HOUR_MS % 24 < 12 { 8 } else { 20 })));
    let cost = |times: Range<u64>| costs.iter().filter(|it| times.contains(&it.0)).map(|it| it.1).sum::<u64>();
    let (newest, sum_from) = (shows(READINGS - 1), |first| (first..READINGS).map(shows).sum::<u64>());
    let expected = json!({"meter": newest, "total": sum_from(0), "count": READINGS, "peak": newest,
        "register": newest - shows(0), "window": sum_from(READINGS - 10), "bill": cost(0..now_ms)});
    assert_eq!(node.values("meter,total,count,peak,register,window,bill"), expected);
    eventually("the last statement", || {
        let closed = &node.values("close")["close"];
        let day = closed["start_ms"].as_u64()?..closed["end_ms"].as_u64()?;
        (closed["amount"] == cost(day)).then_some(())
    });
}

/// The hours of a day at which a reading begins and ends, its value, and its revision.
type Interval = (u64, Option<u64>, Option<i64>, u64);

/// Each with the bill after it, at 4 before noon and 10 from then on.
const INTERVALS: [(Interval, i64); 6] = [
    ((6, Some(14), Some(80), 0), 60 * 4 + 20 * 10),
    ((11, Some(13), Some(7), 0), 3 * 4 + 4 * 10),
    ((6, Some(14), Some(160), 1), 120 * 4 + 40 * 10),
    ((6, None, None, 2), 3 * 4 + 4 * 10),
    ((6, Some(14), Some(160), 1), 3 * 4 + 4 * 10),
    ((11, None, None, 0), 0),
];

#[test]
fn intervals_are_spread_give_way_and_are_withdrawn_by_http_and_by_grpc() {
    let ms = |hour: u64| 1_704_067_200_000 + hour * 3_600_000;
    let night = json!({"zone": "UTC", "price": 10, "rates": [{"from": "00:00", "to": "12:00", "price": 4}]});
    let cluster = cluster(json!([
        {"name": "price", "kind": "tariff", "params": night},
        {"name": "bill", "kind": "bill", "inputs": ["price", "meter"]},
    ]));
    let node = cluster.node(0);
    for (seq, ((from, until, value, revision), bill)) in (1..).zip(INTERVALS) {
        let mut update = json!({"source": "meter", "at_ms": ms(from), "value": value, "revision": revision});
        until.into_iter().for_each(|until| update["until_ms"] = ms(until).into());
        assert_eq!(node.try_write(seq, json!([update])).0, 200);
        assert_eq!(node.values("bill")["bill"], bill, "{update}");
    }
    run(async {
        let client = Client::connect([&node.0]).await.unwrap();
        let (meter, mut writer) = (client.source::<i64>("meter").await.unwrap(), client.writer());
        for ((from, until, value, revision), bill) in INTERVALS {
            let mut batch = Batch::new();
            match value.zip(until) {
                Some((value, until)) => {
                    batch.push_interval(&meter, Reading { value, key: 1, at_ms: Some(ms(from)) }, ms(until), revision);
                }
                None => batch.withdraw(&meter, 1, ms(from), revision),
            }
            writer.write(batch).await.unwrap();
            assert_eq!(client.read(["bill"]).await.unwrap().get::<i64>("bill").unwrap().unwrap(), bill);
        }
    });
    let aside = node.get("/v1/set-aside")["signals"][0]["readings"].take();
    let listed = aside.as_array().unwrap().iter().map(|it| json!([it["key"], it["value"], it["cause"]]));
    assert_eq!(
        Value::from_iter(listed),
        json!([[0, 80, "overlap"], [0, 7, "overlap"], [1, 80, "overlap"], [1, 7, "overlap"]])
    );
}

#[test]
fn a_series_is_a_reading_for_each_step_by_http_and_by_grpc() {
    const AT_MS: u64 = 1_704_067_200_000;
    let cluster = cluster(json!([{"name": "total", "kind": "total", "inputs": ["meter"]}]));
    let (node, series) =
        (cluster.node(0), |source, values| json!({"source": source, "at_ms": AT_MS, "step_ms": 10, "values": values}));
    let first = json!([series("meter", json!([1, 2, null, 4, 8])), series("volts", json!([1, 2, 0.5]))]);
    for _ in 0..2 {
        assert_eq!(node.try_write(1, first.clone()).0, 200);
    }
    assert_eq!(node.try_write(1, json!([series("meter", json!([1, 2, null, 4, 9]))])).0, 409);
    let too_many = json!([series("meter", json!(vec![0; 600_000])), series("meter", json!(vec![0; 400_001]))]);
    let beyond = json!([{"source": "meter", "at_ms": AT_MS, "step_ms": u64::MAX, "values": [1, 2]}]);
    for (refused, cause) in
        [(too_many, "1000000 readings"), (beyond, "after 2200"), (json!([series("meter", json!(5))]), "a list")]
    {
        let (status, answer) = node.try_write(2, refused);
        assert!(status == 400 && answer.to_string().contains(cause), "{answer}");
    }
    assert_eq!(node.try_write(2, json!([{"source": "meter", "at_ms": AT_MS + 40, "value": 16}])).0, 200);
    assert_eq!(node.values("total,volts"), json!({"total": 23, "volts": 3.5}));
    run(async {
        let client = Client::connect([&node.0]).await.unwrap();
        let (meter, mut batch) = (client.source::<i64>("meter").await.unwrap(), Batch::new());
        let series = Series { at_ms: AT_MS + 10, step_ms: 10, ..Series::default() };
        batch.push_series(&meter, series, [Some(100), Some(-200), None, Some(1000)]);
        batch.push_series(&meter, Series { key: 1, has_intervals: true, ..series }, [i64::MAX, i64::MIN, 5]);
        client.writer().write(batch).await.unwrap();
        assert_eq!(client.read(["total"]).await.unwrap().get::<i64>("total").unwrap().unwrap(), 909);
    });
}
