//! Files into keyed sources, and out of them.

use crate::common::shell::Shell;
use crate::common::{Cluster, WAVEFRONT, eventually};
use crate::import::stopping_after_a_batch;
use crate::series::start_ms;
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::io::Write;

const STEP_MS: u64 = 900_000;

/// No node has room to replay it.
fn meters() -> (Cluster, Shell) {
    let keyed = |name| json!({"name": name, "per": "meter"});
    let graph = json!({
        "keys": {"meter": {"expected": 100, "retain_days": 30}, "feeder": {"expected": 10, "retain_days": 30}},
        "sources": [keyed("wh"), keyed("feeder_of"), keyed("csv"), keyed("parquet"), {"name": "spot"}],
        "reactors": [
            {"name": "used", "kind": "total", "per": "meter", "inputs": ["wh"]},
            {"name": "feeders", "kind": "group_sum", "per": "feeder", "inputs": ["feeder_of", "used"]},
            {"name": "all", "kind": "group_sum", "inputs": ["used"]}]
    });
    let cluster = Cluster::of(WAVEFRONT.into(), 1, Some(&graph), &["replay_state_bytes=1"]);
    let shell = Shell::of(&cluster);
    (cluster, shell)
}

fn read(shell: &Shell, signal: &str) -> Value {
    serde_json::from_str::<Value>(&shell.ok(&format!("read {signal} --json"))).unwrap()["values"][signal].take()
}

fn key(meter: u64) -> u64 {
    meter.wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

#[test]
fn a_large_file_for_keyed_sources_is_killed_grows_and_is_mended() {
    let ((_cluster, shell), t) = (meters(), start_ms());
    let row = |meter, step: u64, value| format!("wh,{},{},{value}\n", key(meter), t + step * STEP_MS);
    let rows = |steps: std::ops::Range<u64>| steps.flat_map(|step| (0..3000).map(move |meter| row(meter, step, 2)));
    let mut file = String::from_iter(["source,key,time,value\n".into()].into_iter().chain(rows(0..96)));
    let save = |name: &str, file: &str| std::fs::write(shell.0.join(name), file).unwrap();
    save("a.csv", &file);
    let import = stopping_after_a_batch(&shell, "import a.csv");
    eventually("the first batch", || (read(&shell, "all") == 500_000).then_some(()));
    drop(import);

    file.extend(rows(96..98).chain([row(0, 0, 7)]));
    file.extend((0..3000).map(|meter| format!("feeder_of,{},{t},{}\n", key(meter), meter % 2)));
    save("a.csv", &file);
    let said = shell.ok("import a.csv");
    assert!(said.starts_with("imported 47001 of 297000 rows"), "{said}");
    let feeders = &read(&shell, "feeders")["keys"];
    assert_eq!((&feeders["0"], &feeders["1"], read(&shell, "all")), (&json!(294_005), &json!(294_000), json!(588_005)));
    assert!(shell.ok("import a.csv").starts_with("imported 0 of"));

    let (old, ahead) = (t - 40 * 96 * STEP_MS, t + 40 * 96 * STEP_MS);
    save("b.csv", &format!("source,key,time,value\n{}{}wh,1,{old},1\nspot,0,{ahead},1\n", row(0, 0, 2), row(0, 1, 3)));
    for cause in ["line 2: conflict", "line 4: older than what \"wh\" remembers", "line 5: further ahead than \"spot\""]
    {
        shell.fails("import b.csv", cause);
    }
    assert_eq!(read(&shell, "all"), 588_006);
    // The lists of the other parts still have those rows when this one's overflows.
    save("c.csv", &(0..1500).fold("key,time,value\n".into(), |file, step| format!("{file}5,{},1\n", old + step)));
    shell.fails("import c.csv --source wh", "1000 rows were set aside, and up to 500 more");
}

#[test]
fn what_series_writes_is_imported_as_it_was() {
    let ((_cluster, shell), t) = (meters(), start_ms());
    let mut packed = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    writeln!(packed, "key,time,value\n7,{t},-1\n7,{},{}\n{},{t},3", t + 1, i64::MAX - 9, u64::MAX).unwrap();
    std::fs::write(shell.0.join("a.csv.gz"), packed.finish().unwrap()).unwrap();
    shell.ok("import a.csv.gz --source wh");
    let lines =
        |words: &str| BTreeSet::from_iter(shell.ok(&format!("series --from {t} {words}")).lines().map(String::from));
    let time = jiff::Timestamp::from_millisecond(t as i64).unwrap();
    assert!(lines("wh").is_superset(&[format!("7,{time},-1"), format!("\"\t{}\",{time},3", u64::MAX)].into()));
    assert!(lines("wh --bare-keys").contains(&format!("{},{time},3", u64::MAX)));
    for format in ["csv", "parquet"] {
        assert_eq!(lines(format), ["key,time,value".into()].into());
        for signal in [format, "wh"] {
            assert!(lines(&format!("{signal} --output out.{format}")).is_empty());
            shell.ok(&format!("import out.{format} --source {format}"));
        }
        assert_eq!((lines(format).len(), lines(format)), (4, lines("wh")));
    }
    shell.fails(&format!("series unknown --from {t} --output none.csv"), "no signal");
    assert!(!shell.0.join("none.csv").exists());
}
