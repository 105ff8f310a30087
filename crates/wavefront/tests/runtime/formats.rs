//! Files of every released format open whole, and unknown formats are refused by their number.

use crate::common::shell::Running;
use crate::common::{Http, WAVEFRONT, eventually};
use serde_json::{Value, json};
use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use tempfile::TempDir;

const CENTURY_S: u64 = 100 * 365 * 86_400;

fn fixture(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data/format-1").join(name)
}

fn batch(seq: u64) -> Value {
    let mut updates: Vec<_> = (0..8).map(|key| json!({"source": "meter", "key": key, "value": seq})).collect();
    // The fixture's three batches have times that only a repeat may still have. Later ones are dated after the upgrade.
    let at_ms = if seq <= 3 { seq } else { jiff::Timestamp::now().as_millisecond() as u64 + 30_000 };
    updates
        .extend([json!({"source": "ratio", "value": 0.25, "at_ms": at_ms}), json!({"source": "open", "value": true})]);
    updates.into()
}

/// A cluster of one node. It never dials its advertised address, which only keeps its identity the same on any port.
fn node(dir: &Path) -> (Command, Http, String) {
    let [peers, http] = crate::common::free_addresses();
    let mut node = Command::new(WAVEFRONT);
    node.args([
        "node",
        "--name",
        "n0",
        "--zone",
        "a",
        "--advertise",
        "127.0.0.1:7401",
        "--listen",
        &peers,
        "--http",
        &http,
    ]);
    node.args(["--set", &format!("history_s={CENTURY_S}"), "--dir"]).arg(dir);
    (node, Http(http), peers)
}

fn copy_of_the_folder() -> TempDir {
    let copy = tempfile::tempdir().unwrap();
    for file in fs::read_dir(fixture("node")).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), copy.path().join(file.file_name())).unwrap();
    }
    copy
}

fn expected() -> Value {
    serde_json::from_slice(&fs::read(fixture("expected.json")).unwrap()).unwrap()
}

/// The writer's receipts, and reactors' states that no value shows.
fn assert_goes_on(node: &Http) {
    assert_eq!(node.try_write(3, batch(3)).1, expected()["receipts"][2]);
    assert_eq!(node.try_write(4, batch(4)).0, 200);
    let values = json!({"meter": 32, "count": 32, "total": 80, "window": 80, "bill": 240, "register": 24, "linear": 168,
                        "peak": 4, "threshold": true, "ratio": 1.0, "float_total": 1.0, "fresh": 1});
    assert_eq!(node.values(&values.as_object().unwrap().keys().cloned().collect::<Vec<_>>().join(",")), values);
}

#[test]
fn a_data_folder_opens_whole() {
    let (dir, expected) = (copy_of_the_folder(), expected());
    let (mut command, node, _) = node(dir.path());
    let _running = Running::start(&mut command);
    for read in expected["reads"].as_array().unwrap() {
        assert_eq!(node.get(&format!("/v1/read?signals=*&wave={}", read["wave"])), *read);
    }
    assert_eq!(node.subscribe("signals=count&sink=billing").frame()["values"], json!({"count": 16}));
    assert_goes_on(&node);
}

#[test]
fn a_backup_and_an_export_open_whole() {
    let dir = tempfile::tempdir().unwrap();
    let (mut command, node, _) = node(dir.path());
    let running = Running::start(command.args(["--found", "--restore"]).arg(fixture("backup.wfa")));
    node.values("count");
    let first = &node.get("/v1/status")["history_wave"];
    assert_eq!(node.get(&format!("/v1/read?signals=*&wave={first}"))["values"], expected()["reads"][2]["values"]);
    assert_eq!(node.call("GET", "/v1/subscribe?signals=count&sink=billing", "").1["error"], "history_gone");
    assert_eq!(node.call("DELETE", "/v1/sinks/billing", "").0, 200);
    assert_eq!(node.subscribe("signals=count&sink=billing").frame()["snapshot"], true);
    assert_goes_on(&node);
    drop(running);
    assert!(String::from_utf8_lossy(&command.output().unwrap().stderr).contains("holds a cluster already"));
    let replay = Command::new(WAVEFRONT).arg("replay").arg(fixture("export.wfa")).output().unwrap();
    assert!(
        replay.status.success() && String::from_utf8_lossy(&replay.stdout).contains("from 30 updates"),
        "{replay:?}"
    );
}

#[test]
fn a_data_folder_of_an_unknown_format_is_refused_and_left_alone() {
    let dir = copy_of_the_folder();
    let path = fs::read_dir(dir.path()).unwrap().next().unwrap().unwrap().path();
    let mut bytes = fs::read(&path).unwrap();
    bytes[3] = 77;
    let length = u32::from_le_bytes(bytes[4..8].try_into().unwrap()) as usize;
    let checksum = crc32c::crc32c(&[&bytes[..8], &bytes[12..12 + length]].concat());
    bytes[8..12].copy_from_slice(&checksum.to_le_bytes());
    fs::write(&path, &bytes).unwrap();
    let output = node(dir.path()).0.output().unwrap();
    assert!(
        !output.status.success() && String::from_utf8_lossy(&output.stderr).contains("format version 77"),
        "{output:?}"
    );
    assert!(fs::read(path).unwrap() == bytes);
}

#[test]
fn a_peer_of_an_unknown_wire_version_is_refused() {
    let dir = copy_of_the_folder();
    let ((mut command, node, peers), log) = (node(dir.path()), tempfile::NamedTempFile::new().unwrap());
    let _running = Running::start(command.stderr(Stdio::from(log.reopen().unwrap())));
    node.values("count");
    let (hello, mut peer) = (b"wavefront\x4d127.0.0.1:7403", TcpStream::connect(peers).unwrap());
    peer.write_all(&[&(hello.len() as u32).to_le_bytes()[..], hello].concat()).unwrap();
    eventually("the refusal", || fs::read_to_string(log.path()).unwrap().contains("wire version 77").then_some(()));
    assert_eq!(node.values("count"), json!({"count": 24}));
}
