//! `write`, `read` and `watch`, as a user runs them.

use crate::common::Cluster;
use crate::common::shell::{Running, Shell};
use serde_json::{Value, json};
use std::io::{BufRead, BufReader};
use std::process::Stdio;

fn write(shell: &Shell, arguments: &str) -> u64 {
    shell.ok(&format!("write {arguments}")).trim().strip_prefix("saved in wave ").unwrap().parse().unwrap()
}

/// The names and values of lines of wave, name and value.
fn values(lines: &str) -> Vec<String> {
    lines.lines().map(|line| line.split_once('\t').unwrap().1.replace('\t', "=")).collect()
}

#[test]
fn what_is_written_is_read_now_and_as_it_was() {
    let cluster = Cluster::start(1);
    let shell = Shell::of(&cluster);
    let first = write(&shell, "in/a -5 ratio 0.25 open true");
    write(&shell, "in/b 9007199254740993 --key 2 --at 2021-01-05T14:30:00+01:00");
    write(&shell, "in/b 1 --key 2 --at 2021-01-05T14:30:00+02:00");

    assert_eq!(values(&shell.ok("read in/* open,ratio")).len(), 4);
    assert_eq!(values(&shell.ok("read total")), ["total=9007199254740988"], "the older reading replaces nothing");
    assert_eq!(shell.ok(&format!("read total --wave {first}")), format!("{first}\ttotal\t-5\n"));
    let frame: Value = serde_json::from_str(&shell.ok(&format!("read * --json --wave {first}"))).unwrap();
    assert_eq!(frame, cluster.node(0).get(&format!("/v1/read?signals=*&wave={first}")));
    assert_eq!((&frame["values"]["ratio"], &frame["values"]["open"]), (&json!(0.25), &json!(true)));
}

#[test]
fn a_negative_value_with_an_exponent_is_no_flag() {
    let cluster = Cluster::start(1);
    write(&Shell::of(&cluster), "ratio -1e-5 --timeout-s 20");
    assert_eq!(cluster.node(0).values("ratio")["ratio"], -1e-5);
}

#[test]
fn mistakes_are_named_and_write_nothing() {
    let cluster = Cluster::start(1);
    let shell = Shell::of(&cluster);
    for (arguments, cause) in [
        ("write in/a 1 in/c 2", "in/c"),
        ("write in/a 1 total 2", "only sources can be written"),
        ("write in/a 1 in/b 0.5", "whole number"),
        ("write in/a 1 in/b", "\"in/b\" has no value"),
        ("write in/a 1,5", "\"1,5\" is not a value"),
        ("write ratio NaN", "\"NaN\" is not a value"),
        ("write in/b 1 --at 1999-12-31T00:00:00Z", "before 2000"),
        ("write in/b 1 --revision 1", "--at"),
        ("write in/* 1", "is a pattern"),
        ("write in/a 1 --writer w --seq 2", "next seq is 1"),
        ("write in/a 1 --writer w@until-1000 --seq 1", "name has ended"),
        ("read nothing*", "matches no signal"),
        ("watch nothing*", "matches no signal"),
    ] {
        shell.fails(arguments, cause);
    }
    assert_eq!(values(&shell.ok("read total")), ["total=0"]);
}

#[test]
fn a_numbered_write_counts_once() {
    let cluster = Cluster::start(1);
    let shell = Shell::of(&cluster);
    let receipt = shell.ok("write in/a 3 --writer w --seq 1 --json");
    assert!(serde_json::from_str::<Value>(&receipt).unwrap()["wave"].is_u64());
    assert_eq!(shell.ok("write in/a 3 --writer w --seq 1 --json"), receipt);
    shell.fails("write in/a 4 --writer w --seq 1", "saved with other updates");
    assert_eq!(values(&shell.ok("read total")), ["total=3"]);
}

#[test]
fn watch_misses_nothing_when_its_node_dies() {
    let mut cluster = Cluster::start(3);
    let shell = Shell::of(&cluster);
    let mut watch = Running::start(shell.command("watch total --frames 5").stdout(Stdio::piped()));
    let mut lines = BufReader::new(watch.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert_eq!(values(&lines.next().unwrap()), ["total=0"]);
    let mut expected = Vec::new();
    for total in 1..=4 {
        if total == 3 {
            let leader = cluster.leader();
            cluster.kill(leader);
        }
        expected.push(format!("{}\ttotal\t{total}", write(&shell, "in/a 1")));
    }
    assert_eq!(lines.collect::<Vec<_>>(), expected);
    assert!(watch.wait().unwrap().success());
}

#[test]
fn watch_goes_on_after_a_wave_or_where_its_sink_stood() {
    let cluster = Cluster::start(1);
    let shell = Shell::of(&cluster);
    assert_eq!(values(&shell.ok("watch total --sink log --frames 1")), ["total=0"]);
    let waves = [(); 3].map(|()| write(&shell, "in/a 1"));
    assert_eq!(values(&shell.ok("watch total --sink log --frames 2")), ["total=1", "total=2"]);
    assert_eq!(values(&shell.ok("watch total --sink log --frames 1")), ["total=3"]);
    assert_eq!(values(&shell.ok(&format!("watch total --after {} --frames 2", waves[0]))), ["total=2", "total=3"]);
}

#[test]
fn watch_ends_quietly_when_its_reader_has_left() {
    let cluster = Cluster::start(1);
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    let output = Shell::of(&cluster).command("watch total").stdout(writer).output().unwrap();
    assert!(output.status.success() && output.stderr.is_empty(), "{output:?}");
}

#[test]
fn the_manuals_example_raises_the_alarm_and_explains_it() {
    const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
    let graph = wavefront::GraphSpec::load(format!("{ROOT}/examples/grid.toml").as_ref()).unwrap();
    let cluster = Cluster::of(crate::common::WAVEFRONT.into(), 1, Some(&json!(graph)), &[]);
    let shell = Shell::of(&cluster);
    std::os::unix::fs::symlink(format!("{ROOT}/examples"), shell.0.join("examples")).unwrap();
    let said = ["import examples/readings.csv", "write tx/17 450 --key 2", "read *"].map(|it| shell.ok(it)).concat();
    assert!(
        said.contains("\ttx/18\t8400\n") && said.contains("\tsub/1/alarm\tfalse\n"),
        "old readings trip nothing: {said}"
    );
    let said = ["write tx/18 9212 --key 1", "read *", "explain sub/1/alarm"].map(|it| shell.ok(it)).concat();
    assert!(said.contains("\tgrid/load\t9662\n") && said.contains("(threshold): false → true"), "{said}");
}
