//! `wavefront import`: each row counts once, and a file means the same however it was saved.

use crate::common::shell::{Running, Shell};
use crate::common::{Cluster, WAVEFRONT, eventually};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;
use wavefront::local::{Launch, LocalCluster};

const GRAPH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/readings.json");
const SAMPLE: &str = include_str!("../data/readings.csv");
/// The sample as a spreadsheet in Oslo saves it.
const NORWEGIAN: &str = "\u{feff}Readings;;;;\r\n;;;;\r\nSource;Key;Value;Time;\r\n\
    tx/17;1;812,00;05.01.2021 07:00;\r\ntx/17;2;1 450,00;05.01.2021 07:15;\r\n;;;;\r\n\
    tx/Tromsø ;;−36;05.01.2021 07:30;\r\nfrequency;0;49,98;05.01.2021 07:45;\r\nbreaker;0;TRUE;04.01.2021 19:00;\r\n\
    tx/17;1;1.234.567;13.12.2020 15:30:15;\r\nfrequency;0;1.250,5;02.01.2021 08:00;\r\n";
/// And one in New York.
const AMERICAN: &str = "Time,VALUE,Source,Key,Note\r1/5/2021 1:00 AM,812,tx/17,1,\"a,\nb\"\r\
    1/5/2021 1:15 AM,\"1,450\",tx/17,2\r1/5/2021 1:30 AM,-3.60E+01,tx/Tromsø,0\r1/5/2021 1:45 AM,49.98,frequency,0\r\
    1/4/2021 1:00 PM,Yes,breaker,0\r12/13/2020 9:30:15 AM,\"1,234,567\",tx/17,1\r1/2/2021 2:00 AM,1.2505E+03,frequency,0";

struct Site {
    cluster: Cluster,
    shell: Shell,
}

impl Site {
    fn start(nodes: usize) -> Self {
        Self::with(nodes, &[])
    }

    fn with(nodes: usize, settings: &[&str]) -> Self {
        Self::of(serde_json::from_str(include_str!("../data/readings.json")).unwrap(), nodes, settings)
    }

    fn of(graph: Value, nodes: usize, settings: &[&str]) -> Self {
        let cluster = Cluster::of(WAVEFRONT.into(), nodes, Some(&graph), settings);
        Self { shell: Shell::of(&cluster), cluster }
    }

    fn save(&self, name: &str, content: impl AsRef<[u8]>) -> &Shell {
        std::fs::write(self.shell.0.join(name), content).unwrap();
        &self.shell
    }

    fn values(&self) -> Value {
        serde_json::from_str::<Value>(&self.shell.ok("read * --json")).unwrap()["values"].take()
    }

    /// Whether it failed for a conflict. It may fail for nothing else.
    #[track_caller]
    fn has_conflict(&self, import: &str) -> bool {
        let output = self.shell.command(import).output().unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        assert_eq!(said.contains(": conflict") && said.contains("--all-new"), !output.status.success(), "{said}");
        !output.status.success()
    }

    /// That exactly the rows of `numbered(1..=rows)` have counted.
    #[track_caller]
    fn assert_counted(&self, rows: u64) {
        let values = self.values();
        assert_eq!((&values["readings"], &values["energy"]), (&json!(rows), &json!(rows * (rows + 1) / 2)));
    }
}

/// Line n + 1 has the value n.
fn numbered(values: impl Iterator<Item = u64>) -> String {
    values.fold("source,value\n".into(), |file, value| file + &format!("tx/17,{value}\n"))
}

#[test]
fn the_sample_counts_once_even_if_a_spreadsheet_saves_it_again() {
    let site = Site::start(1);
    assert!(site.save("a.csv", SAMPLE).ok("import a.csv").starts_with("imported 7 of 7 rows, the last in wave "));
    let expected = json!({"tx/17": 812 + 1450, "tx/Tromsø": -36, "frequency": 49.98, "breaker": true,
                          "energy": 812 + 1450 - 36 + 1_234_567, "readings": 4});
    assert_eq!(site.values(), expected);

    let wide: Vec<u8> = NORWEGIAN.replace(';', "\t").encode_utf16().flat_map(u16::to_le_bytes).collect();
    let narrow: Vec<u8> = SAMPLE.chars().map(|c| c as u8).collect();
    for (content, options, titles) in [
        (SAMPLE.as_bytes(), "", ""),
        (NORWEGIAN.as_bytes(), "--time-zone Europe/Oslo", "; titles: 1"),
        (&wide, "--time-zone Europe/Oslo", "; titles: 1"),
        (AMERICAN.as_bytes(), "--time-zone America/New_York --ignore note", ""),
        (&narrow, "--encoding windows-1252", ""),
    ] {
        let said = site.save("A.txt", content).ok(&format!("import A.txt {options}"));
        assert_eq!(said, format!("imported 0 of 7 rows; 7 were imported before, as \"A\"{titles}\n"));
    }
    assert_eq!(site.values(), expected);
}

#[test]
fn what_is_wrong_or_in_doubt_is_named_and_nothing_is_imported() {
    let site = Site::start(1);
    let timed = |time: &str| format!("source,value,time\ntx/17,1,{time}\n");
    for (content, options, cause) in [
        ("", "", "there is no header"),
        ("tx/17,1\n", "", "there is no header"),
        ("PK\x03\x04", "", "save the sheet as CSV"),
        ("s\0o\0", "", "not UTF-8 text"),
        ("source,value,kye\ntx/17,1,2\n", "", "the column \"kye\" may change"),
        ("source,value\nTX/17,1\n", "", "it has \"tx/17\": letter case"),
        ("source,value,at,time\n", "", "\"time\" means the same as another"),
        ("source,value\r\n\r\ntx/17,1\r\n\r\ntx/18,1\r\n", "", "line 5: the graph has no source \"tx/18\""),
        ("source,value\rtx/17,1\renergy,1\r", "", "line 3: \"energy\" is a reactor"),
        ("source,value\ntx/17,\n", "", "\"tx/17\" has no value"),
        ("source,value\ntx/17,#REF!\n", "", "\"#REF!\" is not a number"),
        ("source,value\nfrequency,inf\n", "", "not a finite number"),
        ("source,value\ntx/17,1.5\n", "", "not a whole number"),
        ("source,value\ntx/17,9223372036854775808\n", "", "out of range"),
        ("source,value,key\ntx/17,1,-1\n", "", "the key \"-1\" is out of range"),
        ("source,value,at_ms\ntx/17,1,1.60983E+12\n", "", "rounded by a spreadsheet"),
        ("source,value\nfrequency,49,98\n", "", "\"98\" stands in a column without a name"),
        ("source,value\ntx/17,1.000\n", "", "--decimal"),
        ("source;value\nfrequency;1.234\n", "", "--decimal"),
        ("source;value\nfrequency;1,5\nfrequency;2.5\n", "", "line 3: the value \"2.5\" is not a number, if ','"),
        ("source,value\ntx/17,\"1\ntx/17,2\n", "", "line 2: a quote is not closed"),
        (&timed("2021-01-05 07:00"), "", "--time-zone"),
        (&timed("01/02/2021 07:00"), "--time-zone UTC", "--date-order"),
        (&timed("30/02/2021 07:00"), "--time-zone UTC", "is not a date"),
        (&timed("44201"), "", "neither a date nor Unix seconds"),
        (&timed("2021-10-31 02:30"), "--time-zone Europe/Oslo", "came twice"),
        (&timed("2021-03-28 02:30"), "--time-zone Europe/Oslo", "never was"),
    ] {
        site.save("a.csv", content).fails(&format!("import a.csv {options}"), cause);
    }
    site.save("a.csv", b"source,value\ntx/Troms\xf8,1\n").fails("import a.csv", "--encoding");
    std::fs::File::create(site.shell.0.join("a.csv")).unwrap().set_len(1 << 30).unwrap();
    site.shell.fails("import a.csv", "this is not UTF-8 text");
    let unclosed = format!("source,value\ntx/17,1\ntx/17,\"2{}", format!("\n{:1000}", 3).repeat(17_000));
    site.save("a.csv", unclosed).fails("import a.csv", "line 3: a row may have 16 MiB");
    site.assert_counted(0);
}

#[test]
fn options_settle_doubts_and_a_dry_run_shows_how() {
    let site = Site::start(1);
    let shell = site.save("a.csv", "source;value;time;id\nfrequency;1.234;01/02/21 00:00;7\n");
    for (options, value, at_ms) in [
        ("--decimal point --date-order dmy", 1.234, 1_612_137_600_000_u64),
        ("--decimal comma --date-order mdy", 1234.0, 1_609_545_600_000),
    ] {
        let shown = shell.ok(&format!("import a.csv --dry-run --time-zone UTC --ignore ID {options}"));
        let expected = json!({"source": "frequency", "key": 0, "value": value, "at_ms": at_ms});
        assert_eq!(serde_json::from_str::<Value>(&shown).unwrap(), expected);
    }
    assert_eq!(site.values()["frequency"], 0.0);
}

#[test]
fn rows_above_the_header_and_below_a_second_one_count() {
    let site = Site::start(1);
    site.save("a.csv", "Readings\ntx/17,1\nsource,value\ntx/17,2\nsource,value\ntx/17,3\n").ok("import a.csv");
    site.assert_counted(3);
}

#[test]
fn a_bad_row_half_way_stops_all_until_it_is_mended() {
    let site = Site::start(1);
    let file = numbered(1..=20_000);
    site.save("a.csv", file.replace(",10000\n", ",1OOOO\n")).fails("import a.csv", "line 10001: the value \"1OOOO\"");
    site.assert_counted(0);
    site.save("a.csv", file).ok("import a.csv");
    site.assert_counted(20_000);
}

#[test]
fn a_growing_file_adds_only_its_new_rows() {
    let (site, mut random) = (Site::start(1), Xoshiro256PlusPlus::seed_from_u64(1));
    let mut rows = 0;
    for _ in 0..30 {
        let bits = random.random_range(1..14);
        let more = random.random_range(1..1 << bits);
        rows += more;
        let said = site.save("a.csv", numbered(1..=rows)).ok("import a.csv");
        assert!(said.starts_with(&format!("imported {more} of {rows} rows")), "{said}");
    }
    site.assert_counted(rows);
    let edited = numbered(1..=rows + 1).replacen(",1\n", ",0\n", 1);
    site.save("a.csv", edited).fails("import a.csv", "lines 2 to");
    site.assert_counted(rows);
}

#[test]
fn a_file_whose_imported_rows_have_changed_is_refused() {
    let site = Site::start(1);
    site.save("a.csv", numbered(1..=9000)).ok("import a.csv");
    for (changed, lines) in [
        (numbered(1..=9500).replace(",8500\n", ",8501\n"), "lines 2 to 9001 differ"),
        (numbered((1..=9500).filter(|&value| value != 9000)), "lines 2 to 9001 differ"),
        (numbered(0..=9500), "lines 2 to"),
        (numbered((1..=9000).rev()), "lines 2 to"),
        (numbered(9001..=9100), "more rows were imported"),
    ] {
        site.save("a.csv", changed).fails("import a.csv", lines);
    }
    site.assert_counted(9000);
    // The last was another file under the old name, and its refusal has left no trace.
    site.save("b.csv", numbered(9001..=9100)).ok("import b.csv");
    site.save("a.csv", numbered(9101..=9200)).ok("import a.csv --name tuesday");
    site.assert_counted(9200);
    // The user's word goes on from a line, and only once.
    for flags in ["--imported-through 101", "--imported-through 101", ""] {
        site.save("a.csv", numbered(9101..=9300)).ok(&format!("import a.csv {flags}"));
        site.assert_counted(9300);
    }
}

#[test]
fn a_renamed_file_is_known() {
    let site = Site::start(1);
    site.save("a.csv", numbered(1..=100)).ok("import a.csv");
    site.save("copy.csv", numbered((1..=100).rev())).fails("import copy.csv", "with the same rows");
    site.save("copy.csv", numbered(1..=150)).fails("import copy.csv", "begins with the same row");
    site.assert_counted(100);
    site.shell.ok("import copy.csv --name a");
    site.assert_counted(150);
    site.shell.fails("import copy.csv --name again", "with the same rows");
    site.assert_counted(150);
    site.shell.ok("import copy.csv --name again --all-new");
    assert_eq!(site.values()["readings"], 300);
    site.save("c.csv", numbered([1, 1].into_iter())).ok("import c.csv --name tuesday");
    assert_eq!(site.values()["readings"], 302);
}

/// Ten meters' readings of these quarters of an hour, counted from a midnight, meter by meter.
fn export(quarters: std::ops::Range<u64>) -> String {
    let row = |key, quarter| format!("tx/17,{key},{},{}\n", 10 * quarter + key, 1_609_459_200_000 + quarter * 900_000);
    let rows = (1..=10).flat_map(|key| quarters.clone().map(move |quarter| row(key, quarter)));
    "source,key,value,at_ms\n".to_owned() + &rows.collect::<String>()
}

#[test]
fn exports_that_overlap_or_are_renamed_count_once() {
    let site = Site::start(1);
    // The second shares one reading of each meter with the first.
    for (file, quarters) in [("a", 30..330), ("b", 329..340), ("b", 0..38), ("copy", 30..330), ("a", 100..400)] {
        site.save(file, export(quarters)).ok(&format!("import {file}"));
    }
    site.assert_counted(4000);
    let said = site.save("joined", export(400..402) + &export(401..403)).ok("import joined");
    assert!(said.ends_with("; repeated or revised by another row: 10\n"), "{said}");
    site.assert_counted(4030);
}

#[test]
fn an_edited_file_revises_its_readings_and_an_unchanged_one_undoes_no_correction() {
    let site = Site::start(1);
    let file =
        |second: u32| format!("source,time,value\ntx/17,2021-01-05 12:00Z,500\ntx/17,2021-01-05 12:30Z,{second}");
    for (second, is_put_back) in [(400, false), (420, false), (400, true), (420, true), (400, true)] {
        let (shell, before) = (site.save("a.csv", file(second)), site.values());
        if is_put_back {
            shell.fails("import a.csv", "line 3: conflict");
            assert_eq!(site.values(), before);
        }
        shell.ok(if is_put_back { "import a.csv --all-new" } else { "import a.csv" });
        assert_eq!((&site.values()["energy"], &site.values()["readings"]), (&json!(500 + second), &json!(2)));
    }
    for (command, energy) in [
        ("write tx/17 7 --at 2021-01-05T12:30:00Z", 507),
        ("import a.csv", 507),
        ("import a.csv --all-new", 900),
        ("write tx/17 8 --at 2021-01-05T12:30:00Z --revision 1", 508),
        ("import a.csv --all-new", 508),
    ] {
        site.shell.ok(command);
        assert_eq!(site.values()["energy"], energy, "{command}");
    }
}

#[test]
fn a_file_that_is_edited_renamed_or_cut_undoes_no_correction_and_says_so() {
    let graph = json!({"sources": [{"name": "m", "merge": "sum_by_key", "remember": 3}],
                       "reactors": [{"name": "used", "kind": "total", "inputs": ["m"]}]});
    let mut site = Site::of(graph, 1, &[]);
    let file = |keys: std::ops::Range<u64>, value: u64, last: u64| {
        let rows = keys.map(|key| format!("m,{key},{value},2021-01-05 12:00Z\n")).collect::<String>();
        format!("source,key,value,time\n{rows}m,0,{last},2021-01-05 13:00Z\n")
    };
    let import = |site: &Site, name: &str, content: String, notice: &str, used: u64| {
        let output = site.save(name, content).command(&format!("import {name}")).output().unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.success() == notice.is_empty() && said.contains(notice), "{said}");
        assert_eq!(said.contains("--all-new"), !notice.is_empty(), "{said}");
        assert_eq!(site.values()["used"], used);
    };
    import(&site, "a.csv", file(0..1200, 900, 1), "", 1200 * 900 + 1);
    site.shell.ok("write m 9 --key 1 --at 2021-01-05T12:00:00Z");
    import(&site, "a.csv", file(0..1200, 900, 2), "1 row was set aside\n  line 3: conflict", 1_079_111);
    import(
        &site,
        "a.csv",
        file(0..1200, 900, 2),
        "write m VALUE --key 1 --at 2021-01-05T12:00:00Z --revision 1",
        1_079_111,
    );
    site.shell.ok("import a.csv --same-events");
    import(&site, "a.csv", file(0..1200, 900, 2), "", 1_079_111);
    // By another file, and of more readings than a list holds.
    import(&site, "mended.csv", file(0..1200, 9, 2), "", 10_802);
    site.cluster.kill(0);
    site.cluster.restart(0).unwrap();
    site.cluster.wait_until_ready().unwrap();
    import(&site, "a.csv", file(0..1200, 900, 3), "3 rows were set aside, and up to 1197 more", 10_803);
    import(&site, "a.csv", file(1190..1200, 900, 3), "3 rows were set aside, and up to 7 more", 10_803);
    import(&site, "b.csv", file(1190..1200, 900, 2), "3 rows were set aside, and up to 8 more", 10_803);
    assert!(site.shell.ok("set-aside").contains("): conflict"));
    // A new value corrects, and a higher revision settles a conflict for good.
    import(&site, "a.csv", file(1190..1200, 10, 3), "", 10_813);
    import(&site, "a.csv", file(1199..1200, 900, 3), "1 row was set aside", 10_813);
    site.shell.ok("write m 9 --key 1199 --at 2021-01-05T12:00:00Z --revision 1");
    import(&site, "a.csv", file(1199..1200, 900, 3), "", 10_812);
    site.shell.ok("import mended.csv --all-new");
    assert_eq!(site.values()["used"], 10_802);
}

#[test]
fn rows_that_are_appended_in_any_order_undo_no_correction() {
    for (seed, flag) in [(1, ""), (2, "--play")] {
        let (site, mut draws) = (Site::start(1), Xoshiro256PlusPlus::seed_from_u64(seed));
        let at_ms = |quarter: u64| 1_609_459_200_000 + quarter * 900_000;
        let mut file = "source,key,value,at_ms\n".to_owned();
        let (mut in_file, mut standing) = (BTreeMap::new(), BTreeMap::new());
        let mut had = BTreeSet::new();
        for round in 0..12_u64 {
            let mut appended = Vec::new();
            for _ in 0..[1, 3, 90][round as usize % 3] {
                // Rows come late, before the first, again, and with other values.
                let reading @ (key, quarter) = (draws.random_range(1..4), draws.random_range(12 - round..40));
                let value = draws.random_range(1..3_u64);
                file += &format!("tx/17,{key},{value},{}\n", at_ms(quarter));
                appended.push((reading, value));
            }
            let latest = BTreeMap::from_iter(appended.clone());
            // Not even a new row brings back a value from before a correction.
            standing.extend(latest.clone().into_iter().filter(|it| !had.contains(it)));
            in_file.extend(latest);
            had.extend(appended);
            site.save("a.csv", &file);
            site.has_conflict(&format!("import a.csv {flag}"));
            assert_eq!(site.values()["energy"], standing.values().sum::<u64>(), "round {round}");
            let (key, quarter) = *standing.keys().nth(draws.random_range(0..standing.len())).unwrap();
            let at = jiff::Timestamp::from_millisecond(at_ms(quarter) as i64).unwrap();
            site.shell.ok(&format!("write tx/17 1000 --key {key} --at {at}"));
            standing.insert((key, quarter), 1000);
        }
        site.shell.ok("import a.csv --all-new");
        assert_eq!(site.values()["energy"], in_file.values().sum::<u64>());
    }
}

#[test]
fn a_file_that_gains_late_rows_at_its_end_and_later_ones_anywhere_by_turns_undoes_no_correction() {
    for (seed, flag) in [(1, ""), (2, "--play")] {
        let (site, mut draws) = (Site::start(1), Xoshiro256PlusPlus::seed_from_u64(seed));
        let row = |key: u64, quarter: u64| format!("tx/17,{key},1,{}\n", 1_609_459_200_000 + quarter * 900_000);
        let (mut rows, mut latest) = (vec![row(0, 0), row(0, 1)], 1);
        site.save("a.csv", "source,key,value,at_ms\n".to_owned() + &rows.concat()).ok("import a.csv");
        site.shell.ok("write tx/17 1001 --at 2021-01-01T00:00:00Z");
        for round in 1..=16 {
            let is_appended = draws.random_bool(0.5);
            latest += u64::from(!is_appended);
            for key in (0..draws.random_range(0..20)).map(|key| 100 * round + key) {
                match is_appended {
                    true => rows.push(row(key, draws.random_range(0..=latest))),
                    false => rows.insert(draws.random_range(0..=rows.len()), row(key, latest)),
                }
            }
            site.save("a.csv", "source,key,value,at_ms\n".to_owned() + &rows.concat());
            site.shell.ok(format!("import a.csv {flag}").trim());
            assert_eq!(site.values()["energy"], 1000 + rows.len(), "round {round}");
        }
    }
}

#[test]
fn a_value_that_an_appended_row_revised_returns_only_if_that_row_is_removed_and_the_user_insists() {
    let graph = json!({"sources": [{"name": "a"}]});
    let (site, file) = (Site::of(graph, 1, &[]), "source,time,value\na,2021-01-05 12:00Z,900\n");
    site.save("a.csv", file).ok("import a.csv");
    site.save("a.csv", file.to_owned() + "a,2021-01-05 11:00Z,1\na,2021-01-05 12:00Z,9\n").ok("import a.csv");
    let wave = || serde_json::from_str::<Value>(&site.shell.ok("read a --json")).unwrap()["wave"].as_u64().unwrap();
    let before = wave();
    site.shell.ok("import a.csv --all-new --play");
    for wave in before..=wave() {
        assert!(site.shell.ok(&format!("read a --wave {wave}")).ends_with("\t9\n"));
    }
    let file = "source,time,value\na,2021-01-05 13:00Z,5\n";
    for (more, has_conflict, value) in [("", false, 5), ("a,2021-01-05 13:00Z,6\n", false, 6), ("", true, 6)] {
        site.save("b.csv", file.to_owned() + more);
        assert_eq!((site.has_conflict("import b.csv"), &site.values()["a"]), (has_conflict, &json!(value)));
    }
    site.shell.ok("import b.csv --all-new");
    assert_eq!(site.values()["a"], 5);
}

#[test]
fn a_last_line_without_a_line_break_waits_while_the_file_is_open_for_writing() {
    let (site, text) = (Site::start(1), numbered(1..=100));
    let mut writer = std::fs::File::create(site.shell.0.join("a.csv")).unwrap();
    let _reader = std::fs::File::open(site.shell.0.join("a.csv")).unwrap();
    writer.write_all(text.trim_end().as_bytes()).unwrap();
    site.shell.fails("import a.csv", "still writing");
    site.assert_counted(99);
    drop(writer);
    site.shell.ok("import a.csv");
    site.assert_counted(100);
}

#[test]
fn a_last_line_without_a_line_break_waits_if_the_file_had_one_before() {
    let site = Site::start(1);
    site.save("a.csv", numbered(1..=9)).ok("import a.csv");
    // An editor may drop the line break of a line that was whole.
    site.save("a.csv", numbered(1..=9).trim_end()).ok("import a.csv");
    site.save("a.csv", numbered(1..=10) + "tx/17,1").fails("import a.csv", "may be half written");
    site.assert_counted(10);
    site.save("a.csv", numbered(1..=11)).ok("import a.csv");
    site.assert_counted(11);
}

#[test]
fn an_event_that_is_set_aside_is_sent_again_until_it_is_taken() {
    let graph = |ahead_ms: u64| json!({"sources": [{"name": "sold", "merge": "sum", "ahead_ms": ahead_ms}]});
    let site = Site::of(graph(1000), 1, &[]);
    let file = "source,value,time\nsold,1,2021-01-01T00:00Z\nsold,2,2198-01-01T00:00Z\n";
    site.save("a.csv", file).fails("import a.csv", "line 3: further ahead");
    site.save("a.csv", file.to_owned() + "sold,4,2021-01-02T00:00Z\n")
        .fails("import a.csv", "1 row was set aside\n  line 3");
    site.save("patient.json", graph(200 * 365 * 86_400_000).to_string()).ok("apply patient.json");
    assert!(site.shell.ok("import a.csv").starts_with("imported 1 of 3 rows"));
    assert!(site.shell.ok("import a.csv").starts_with("imported 0 of 3 rows"));
    assert_eq!(site.values()["sold"], 5);
}

#[test]
fn exports_of_dated_events_that_overlap_are_refused() {
    let site = Site::of(json!({"sources": [{"name": "tx/17", "merge": "sum"}]}), 1, &[]);
    let import = |name: &str, quarters, flags: &str| {
        site.save(name, export(quarters)).command(format!("import {name} {flags}").trim()).output().unwrap()
    };
    for (name, quarters) in [("a", 2000..2010), ("a", 2000..4000), ("b", 4000..4001), ("c", 1990..2000)] {
        assert!(import(name, quarters, "").status.success(), "{name}");
    }
    let before = site.values();
    for (name, quarters) in [("d", 3999..4000), ("d", 1000..1991), ("d", 10..5000), ("c", 1990..2001)] {
        let said = String::from_utf8(import(name, quarters, "").stderr).unwrap();
        assert!(said.contains("was imported before, or an equal event was"), "{said}");
    }
    assert_eq!(site.values(), before);
    assert!(import("c", 1990..2001, "--all-new").status.success() && !import("c", 1990..2002, "").status.success());
    assert!(import("d", 10..5000, "--same-events").status.success() && import("d", 10..5001, "").status.success());
    let of_quarter = |quarter: u64| 100 * quarter + 55;
    assert_eq!(site.values()["tx/17"], (10..5001).chain([2000]).map(of_quarter).sum::<u64>());
}

#[test]
fn an_export_within_another_is_refused_until_the_user_says_that_its_rows_are_new() {
    let site = Site::of(json!({"sources": [{"name": "tx/17", "merge": "sum"}]}), 1, &[]);
    site.save("month", export(0..31 * 96)).ok("import month");
    let month = site.values()["tx/17"].as_u64().unwrap();
    for quarters in [96..2 * 96, 1001..1097, 1..31 * 96 - 1] {
        site.save("part", export(quarters)).fails("import part", "line 2 was imported before");
    }
    site.save("till", export(1..2)).fails("import till", "--all-new");
    for flags in ["--all-new", "--all-new", ""] {
        site.shell.ok(&format!("import till {flags}"));
    }
    // An export of both tills has each of those rows twice.
    site.save("both", export(1..2) + &export(1..2)).ok("import both --same-events");
    assert_eq!(site.values()["tx/17"], month + 155);
}

/// Events of `tx/17`, each with its value and its milliseconds into 2021.
fn events(rows: impl IntoIterator<Item = (u64, u64)>) -> String {
    let row = |(value, ms): (u64, u64)| format!("tx/17,{value},{}\n", 1_609_459_200_000 + ms);
    rows.into_iter().map(row).fold("source,value,time\n".into(), |file, row| file + &row)
}

#[test]
fn a_stretch_is_refused_however_brief_and_wherever_it_is_cut() {
    let site = Site::of(json!({"sources": [{"name": "tx/17", "merge": "sum"}]}), 1, &[]);
    for (case, (apart_ms, together)) in (0..).zip([(1, 1), (100, 1), (100, 3), (900_000, 1), (900_000, 3)]) {
        let mut rows = Vec::from_iter((0..1200).map(|row| (row, (case << 31) + row / together * apart_ms)));
        site.save(&format!("all{case}"), events(rows.clone())).ok(&format!("import all{case}"));
        // Another export may list the rows of one moment in another order.
        rows.chunks_mut(together as usize).for_each(<[_]>::reverse);
        for part in [301..800, 1000..1040, 4..1195, 700..701] {
            site.save("part", events(rows[part].to_vec())).fails("import part", "was imported before");
        }
    }
}

/// Look-ups, batches, and the messages that carried those.
fn requests_of(site: &Site, arguments: &str) -> [u64; 3] {
    let counts = || {
        let metrics = String::from_utf8(site.cluster.node(0).download("/metrics")).unwrap();
        ["refusals_total", "batches_acknowledged_total", "write_duration_seconds_count"].map(|name| {
            let lines = metrics.lines().filter(|line| line.starts_with(&format!("wavefront_{name}")));
            lines.map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()).sum::<u64>()
        })
    };
    let before = counts();
    site.shell.ok(arguments);
    let after = counts();
    [0, 1, 2].map(|at| after[at] - before[at])
}

#[test]
fn a_played_time_takes_one_round_trip() {
    let site = Site::start(1);
    site.save("a.csv", events((0..300).map(|row| (row, row * 60_000))));
    let [_, _, messages] = requests_of(&site, "import a.csv --play");
    assert!((300..400).contains(&messages), "{messages}");
}

#[test]
fn a_file_of_events_takes_few_requests() {
    let site = Site::of(json!({"sources": [{"name": "tx/17", "merge": "sum"}]}), 1, &[]);
    site.save("a.csv", events((0..200).map(|row| (1, row * 400_000))));
    let counts @ [look_ups, batches, messages] = requests_of(&site, "import a.csv");
    assert!(look_ups < 15 && batches < 15 && messages < 15, "{counts:?}");
}

#[test]
fn a_correction_within_a_file_stands_until_the_user_takes_it_back() {
    let site = Site::start(1);
    let file = |rows: &[(u32, u32)]| {
        let rows = rows.iter().map(|(hour, value)| format!("tx/17,{value},2021-01-05 {hour}:00Z\n"));
        String::from_iter(["source,value,time\n".to_owned()].into_iter().chain(rows))
    };
    let all = [(10, 900), (11, 800), (10, 90), (10, 9), (11, 8)];
    site.save("a.csv", file(&all)).ok("import a.csv");
    site.shell.ok("write tx/17 7 --at 2021-01-05T11:00:00Z");
    for rows in 1..=all.len() {
        site.save(&format!("b{rows}.csv"), file(&all[..rows]));
        assert!(site.has_conflict(&format!("import b{rows}.csv")));
        assert_eq!(site.values()["energy"], 9 + 7, "{rows}");
    }
    site.save("a.csv", file(&all[..3])).fails("import a.csv", "2 rows were set aside");
    site.shell.ok("import a.csv --all-new");
    assert_eq!(site.values()["energy"], 90 + 800);
}

#[test]
fn a_return_to_a_value_is_a_conflict_and_undoes_no_correction() {
    let site = Site::start(1);
    let import = |name: &str, values: &[u32], flags: &str| {
        let rows = String::from_iter(values.iter().map(|value| format!("tx/17,{value},2021-01-05 10:00Z\n")));
        site.save(name, format!("source,value,time\n{rows}"));
        (site.has_conflict(&format!("import {name} {flags}")), site.values()["energy"].as_u64().unwrap())
    };
    assert_eq!([import("a", &[5, 7], ""), import("b", &[5, 7, 5], "")], [(false, 7), (true, 7)]);
    assert_eq!([import("b", &[5, 7, 5], "--all-new"), import("c", &[5, 7], "")], [(false, 5), (true, 5)]);
    assert_eq!([import("d", &[5, 7, 5, 7, 5, 7], ""), import("e", &[5, 7, 5, 7, 5], "")], [(true, 5), (false, 5)]);
    site.shell.ok("write tx/17 9 --at 2021-01-05T10:00:00Z");
    assert_eq!(import("f", &[5, 7, 5, 7, 5, 7, 5], ""), (true, 9));
}

#[test]
fn a_day_counts_once_in_quarter_hours_and_in_hours_and_may_be_withdrawn() {
    let day = |minutes: u64, value: &str, revision: u64| {
        let at = |step: u64| 1_609_459_200 + step * minutes * 60;
        let row = |step| format!("tx/17,{},{},{value},{revision}\n", at(step), at(step + 1));
        format!("source,start,end,value,revision\n{}", String::from_iter((0..1440 / minutes).map(row)))
    };
    for order in [["quarters", "hours"], ["hours", "quarters"]] {
        let site = Site::start(1);
        site.save("quarters", day(15, "250", 0));
        site.save("hours", day(60, "1001", 0));
        let outputs = order.map(|file| site.shell.command(&format!("import {file}")).output().unwrap());
        let said = String::from_utf8_lossy(&outputs[1].stderr);
        assert!(outputs.iter().all(|output| output.status.success()), "{said}");
        assert_eq!(
            said.contains("24 rows were set aside") && said.contains("line 2: overlap"),
            order[1] == "hours",
            "{said}"
        );
        assert_eq!((&site.values()["energy"], &site.values()["readings"]), (&json!(24_000), &json!(96)));
        assert!(site.shell.ok("set-aside").contains("): overlap"));
        site.save("gone", day(15, "", 0)).ok("import gone --withdraw-gaps");
        assert_eq!(site.values()["energy"], 24_024);
        site.save("revised", day(720, "7", 1)).ok("import revised");
        assert_eq!((&site.values()["energy"], &site.values()["readings"]), (&json!(14), &json!(2)));
    }
}

#[test]
fn estimates_neither_make_a_return_nor_hide_one() {
    // Files and writes in turn, and the value that each leaves. An estimate is negative, and a write has a `w`.
    // A conflict has a `!`.
    let cases = [
        "5 7 5 = 5, w7 = 7, -7 5 7 5 = 7!, -5 -7 5 7 5 = 7!, -5 5 7 5 = 7!, -7 5 7 5 7 = 7, -7 5 7 5 7 5 = 7!",
        "-7 5 7 5 = 5, w7 = 7, 5 7 5 = 7!, -5 -7 5 7 5 = 7!",
        "-5 5 7 5 = 5, w7 = 7, -7 5 7 5 = 7!",
        "-5 -7 5 = 5, -5 -7 5 7 = 7, -5 -7 5 7 5 = 7!, -5 -7 5 7 = 7",
        "-5 -7 = 7, -5 -7 -5 = 7!, w7 = 7, -5 -7 -5 5 = 5, 5 7 = 5!",
        "5 7 5 7 = 7, -7 5 7 5 = 7!",
        "5 = 5, w7 = 7, 5 -7 5 = 7!, 5 -7 5 7 5 = 7!",
        "5 7 = 7, 5 -9 7 -9 5 -7 = 7!, 5 7 9 = 9",
        "9 -7 = 9, 9 -7 7 = 7, 9 -7 = 7!",
        "9 -7 8 = 8, 9 -7 8 7 = 7, 9 -7 8 = 7!",
        "-7 9 = 9, -7 = 9, -7 9 7 = 7",
        "1 = 1, -9 = 1, 2 = 2",
    ];
    let site = Site::start(1);
    for (hour, case) in (10..).zip(cases) {
        let (at, before) = (format!("2021-01-05T{hour}:00:00Z"), site.values()["energy"].as_i64().unwrap_or(0));
        for (step, (values, expected)) in case.split(", ").map(|it| it.split_once(" = ").unwrap()).enumerate() {
            let row = |value: &str| match value.strip_prefix('-') {
                Some(value) => format!("tx/17,{value},{at},estimated\n"),
                None => format!("tx/17,{value},{at},actual\n"),
            };
            let file = format!("source,value,time,quality\n{}", String::from_iter(values.split(' ').map(row)));
            site.save(&format!("{hour}-{step}"), file);
            let has_conflict = site.has_conflict(&match values.strip_prefix('w') {
                Some(value) => format!("write tx/17 {value} --at {at}"),
                None => format!("import {hour}-{step}"),
            });
            let value = site.values()["energy"].as_i64().unwrap() - before;
            assert_eq!(format!("{value}{}", if has_conflict { "!" } else { "" }), expected, "step {step} of {case}");
        }
    }
}

#[test]
fn an_unchanged_file_sends_no_rows_and_no_note() {
    let site = Site::start(1);
    site.save("a.csv", events((0..20 * 17).map(|row| (5 + row % 2, row / 17 * 60_000)))).ok("import a.csv");
    let [_, batches, _] = requests_of(&site, "import a.csv");
    assert!(batches <= 2, "{batches}");
}

#[test]
fn a_part_of_a_copy_elsewhere_corrects_an_unchanged_file_as_any_other_file_does() {
    let site = Site::start(1);
    std::fs::create_dir(site.shell.0.join("copy")).unwrap();
    let file = |key: u32, value: u32| {
        format!("source,key,time,value\ntx/17,1,2021-01-05 12:00Z,1\ntx/17,{key},2021-01-05 12:30Z,{value}")
    };
    site.save("a.csv", file(2, 20)).ok("import a.csv");
    for (key, value) in [(2, 20), (3, 300)] {
        site.save("copy/a.csv", file(key, value)).ok(&format!("import copy/a.csv --only {key}"));
        site.shell.ok("import a.csv");
    }
    site.save("copy/a.csv", file(2, 50)).ok("import copy/a.csv --only 2");
    for (command, energy) in [("import a.csv", 351), ("import a.csv --all-new", 321), ("import a.csv", 321)] {
        site.shell.ok(command);
        assert_eq!(site.values()["energy"], energy, "{command}");
    }
}

#[test]
fn nem12_files_revise_each_other_in_either_order_and_may_be_zipped() {
    let nem12 = |values: &str, updated: &str| {
        format!("100,NEM12,{updated},A,B\n200,N1,E1,1,E1,N1,S1,kWh,720,\n300,20210105,{values},,,{updated},\n900\n")
    };
    let mut zipped = zip::ZipWriter::new(std::io::Cursor::new(Vec::new()));
    zipped.add_directory("export", zip::write::SimpleFileOptions::default()).unwrap();
    zipped.start_file("__MACOSX/export/._actual.csv", zip::write::SimpleFileOptions::default()).unwrap();
    zipped.start_file("export/actual.csv", zip::write::SimpleFileOptions::default()).unwrap();
    zipped.write_all(nem12("1.5,.42,A", "202101080900").as_bytes()).unwrap();
    let zipped = zipped.finish().unwrap().into_inner();
    for order in [["estimate", "actual.zip"], ["actual.zip", "estimate"]] {
        let site = Site::start(1);
        site.save("estimate", nem12("1.5,9,E52", "202101060900"));
        site.save("actual.zip", &zipped);
        order
            .iter()
            .for_each(|file| _ = site.shell.ok(&format!("import {file} --source tx/17 --key N1/E1=0 --unit Wh")));
        assert_eq!((&site.values()["energy"], &site.values()["readings"]), (&json!(1920), &json!(2)));
    }
}

#[test]
fn a_file_is_billed_at_the_prices_of_its_times_and_played_for_its_peak() {
    let site = Site::of(
        json!({"sources": [{"name": "price"}, {"name": "a"}, {"name": "b"}], "reactors": [
            {"name": "bill", "kind": "bill", "inputs": ["price", "a"]},
            {"name": "load", "kind": "sum", "inputs": ["a", "b"]},
            {"name": "peak", "kind": "peak", "inputs": ["load"]}]}),
        1,
        &[],
    );
    let day = "source,time,value\na,2021-01-05 18:30,1\nprice,2021-01-05 02:00,10\n\
               a,2021-01-05 02:30,5\nprice,2021-01-05 18:00,40";
    site.save("day.csv", day).ok("import day.csv --time-zone UTC");
    assert_eq!(site.values()["bill"], 90);
    // A wave that mixed two times would show 170.
    let loads = "time,a,b\n2021-01-06,10,80\n2021-01-07,90,20\n2021-01-08,1,1";
    site.save("loads.csv", loads).ok("import loads.csv --time-zone UTC --play");
    assert_eq!((&site.values()["peak"], &site.values()["load"]), (&json!(110), &json!(2)));
}

#[test]
fn an_import_fails_if_a_row_is_set_aside_and_sends_it_again_the_next_time() {
    let graph = |remember: u32| {
        json!({"sources": [{"name": "tx/17", "merge": "sum_by_key", "remember": remember}, {"name": "other"}],
               "reactors": [{"name": "energy", "kind": "total", "inputs": ["tx/17"]},
                            {"name": "readings", "kind": "count", "inputs": ["tx/17"]}]})
    };
    let mut site = Site::of(graph(20), 3, &[]);
    // What was set aside of other writers is no concern of an import.
    site.shell.ok("write other 1 --at 2199-01-01T00:00:00Z");
    site.save("a.csv", export(0..50)).ok("import a.csv");
    site.shell.ok("import a.csv");
    let leader = site.cluster.leader();
    site.cluster.kill(leader);
    site.save("old.csv", export(0..1) + &export(50..51)).fails("import old.csv", "10 rows were set aside");
    site.assert_counted(510);
    site.shell.fails("import old.csv", "line 2: older than");

    let ahead = "source,time,value\nother,2198-01-01 00:00Z,5";
    site.save("ahead.csv", ahead).fails("import ahead.csv", "line 2: further ahead");
    let mut patient = graph(20);
    patient["sources"][1]["ahead_ms"] = json!(200 * 365 * 86_400_000_u64);
    site.save("patient.json", patient.to_string()).ok("apply patient.json");
    assert!(site.shell.ok("import ahead.csv").starts_with("imported 1 of 1 rows"));
}

#[test]
fn readings_go_on_where_they_stopped_with_or_without_play() {
    let site = Site::start(1);
    assert!(site.save("a.csv", export(0..70)).ok("import a.csv --play").starts_with("imported 700 of 700"));
    assert!(site.save("a.csv", export(0..75)).ok("import a.csv").starts_with("imported 50 of 750"));
    assert!(site.save("a.csv", export(0..80)).ok("import a.csv --play").starts_with("imported 50 of 800"));
    site.assert_counted(800);
}

/// It has no room for its first line of progress.
pub fn stopping_after_a_batch(shell: &Shell, import: &str) -> (Running, UnixStream) {
    let (mut full, unread) = UnixStream::pair().unwrap();
    full.set_nonblocking(true).unwrap();
    while full.write(&[0]).is_ok() {}
    full.set_nonblocking(false).unwrap();
    (Running::start(shell.command(import).stderr(OwnedFd::from(full))), unread)
}

#[test]
fn an_interrupted_import_goes_on_and_shows_its_progress() {
    let site = Site::start(1);
    let shell = site.save("a.csv", numbered(1..=50_000));
    let import = stopping_after_a_batch(shell, "import a.csv");
    eventually("the first batch", || (site.values()["readings"] != 0).then_some(()));
    drop(import);
    // A new source changes the others' numbers, which must not make the rows look edited.
    let graph = include_str!("../data/readings.json").replacen("[", r#"[{"name": "new"}, "#, 1);
    site.save("changed.json", graph).ok("apply changed.json");
    site.assert_counted(8192);

    let output = shell.command("import a.csv").output().unwrap();
    assert!(String::from_utf8(output.stdout).unwrap().ends_with("; 8192 were imported before, as \"a\"\n"));
    assert!(String::from_utf8(output.stderr).unwrap().starts_with("8192 of 50000 rows\n16384 of 50000 rows\n"));
    site.assert_counted(50_000);
}

#[test]
fn rows_count_once_while_imports_race_and_are_killed_and_the_leader_dies() {
    race(Site::start(3));
}

#[test]
fn they_do_so_with_ingest_shards_too() {
    race(Site::with(3, &["ingest_shards=2"]));
}

fn race(mut site: Site) {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(2);
    let mut rows = 0;
    for round in 0..8 {
        let mut imports = [(); 2].map(|()| {
            rows += random.random_range(1..30_000);
            let file = format!("a.{rows}");
            let mut command = site.save(&file, numbered(1..=rows)).command(&format!("import {file}"));
            Running::start(command.stdout(Stdio::null()).stderr(Stdio::piped()))
        });
        // Until the first line of progress.
        let _ = std::io::Read::read(imports[1].stderr.as_mut().unwrap(), &mut [0]);
        if round == 4 {
            let leader = site.cluster.leader();
            site.cluster.kill(leader);
        }
        std::thread::sleep(Duration::from_millis(random.random_range(0..60)));
    }
    site.shell.ok(&format!("import a.{rows}"));
    site.assert_counted(rows);
}

/// The file `token` may write `tx/*`. Without it, a command is an admin's.
fn with_a_token(dir: &Path, graph: impl Into<PathBuf>) -> (LocalCluster, Shell) {
    let graph = Some(graph.into());
    let cluster = LocalCluster::start(Launch { graph, tls: true, ..Launch::new(WAVEFRONT, dir, 1) }).unwrap();
    let shell = Shell(dir.into());
    let mut keys = Command::new(WAVEFRONT);
    let token = keys.current_dir(dir).args(["keys", "token", "keys", "gateway", "--write", "tx/*"]).output().unwrap();
    std::fs::write(dir.join("token"), token.stdout).unwrap();
    std::fs::write(dir.join("empty.csv"), numbered(0..0)).unwrap();
    let import = || shell.command("import empty.csv --token-file token").output().unwrap().status.success();
    eventually("the node to take up the token", || import().then_some(()));
    (cluster, shell)
}

#[test]
fn a_token_that_writes_only_some_sources_can_import_them() {
    let dir = tempfile::tempdir().unwrap();
    let (_cluster, shell) = with_a_token(dir.path(), GRAPH);
    for (name, content) in [("a.csv", numbered(1..=3)), ("b.csv", SAMPLE.into())] {
        std::fs::write(dir.path().join(name), content).unwrap();
    }
    shell.ok("import a.csv --token-file token");
    assert!(shell.ok("import a.csv --token-file token").contains("3 were imported before"));
    // An admin is another holder.
    shell.fails("import a.csv", "another holder's token");
    shell.fails("import b.csv --token-file token", "line 5: the graph has no source \"frequency\"");
    assert!(shell.ok("read energy").ends_with("\tenergy\t6\n"));
}

#[test]
fn another_holder_cannot_count_the_first_events_of_a_grown_file_again() {
    let dir = tempfile::tempdir().unwrap();
    let graph = crate::common::write_graph(dir.path(), &json!({"sources": [{"name": "tx/17", "merge": "sum"}]}));
    let (_cluster, shell) = with_a_token(dir.path(), graph);
    let save = |rows: u64, odd_one: u64| {
        let rows = (0..rows).map(|row| (1 + u64::from(row == odd_one), row * 1000));
        std::fs::write(dir.path().join("a.csv"), events(rows)).unwrap();
    };
    for rows in [40, 300, 301, 5000] {
        save(rows, u64::MAX);
        shell.ok(if rows == 301 { "import a.csv --token-file token" } else { "import a.csv" });
        assert!(shell.ok("import a.csv --token-file token").starts_with("imported 0 of"));
        assert!(shell.ok("read tx/17").ends_with(&format!("\t{rows}\n")));
    }
    // Another till's file only begins alike.
    save(400, 39);
    shell.fails("import a.csv --token-file token", "--name");
    shell.fails("import a.csv --token-file token --name till", "--all-new");
    shell.ok("import a.csv --token-file token --name till --all-new");
    assert!(shell.ok("read tx/17").ends_with("\t5401\n"));
}

#[test]
fn another_holders_older_copy_of_a_reading_that_returned_undoes_no_correction() {
    let dir = tempfile::tempdir().unwrap();
    let (_cluster, shell) = with_a_token(dir.path(), GRAPH);
    let import = |values: &[u64], flags: &str| {
        std::fs::write(dir.path().join("a.csv"), events(values.iter().map(|&value| (value, 0)))).unwrap();
        shell.ok(&format!("import a.csv{flags}"));
        shell.ok("read energy").trim().rsplit('\t').next().unwrap().parse::<u64>().unwrap()
    };
    assert_eq!(import(&[5, 7, 5, 7], ""), 7);
    std::fs::write(dir.path().join("b.csv"), events([(5, 0), (7, 0), (5, 0)])).unwrap();
    shell.fails("import b.csv --token-file token", "line 4: conflict");
    assert!(shell.ok("read energy").ends_with("\t7\n"));
    assert_eq!(import(&[5, 7, 5, 7, 5], " --token-file token --all-new"), 5);
}

#[test]
fn a_second_sites_file_does_not_replace_the_first() {
    let site = Site::start(1);
    for (name, value) in [("N1", 10), ("N2", 1)] {
        let day = format!("200,{name},E1,1,E1,N1,S1,Wh,1440,\n300,20210105,{value},A,,,20210106080000,\n900\n");
        for flags in ["--map */E1=tx/17", "--source tx/17", &format!("--map {name}/E1=tx/17")] {
            site.save(name, &day).fails(&format!("import {name} --unit Wh {flags}"), &format!("--key '{name}/E1=0'"));
        }
        site.shell.ok(&format!("import {name} --unit Wh --map */E1=tx/17 --key N1/E1=0 --key N2/E1=1"));
    }
    assert_eq!(site.values()["energy"], 11);
}

#[test]
fn files_and_parts_that_share_a_name_undo_no_correction() {
    let site = Site::start(1);
    let of_meter = |key: u64, quarters| {
        let is_kept = |line: &&str| line.starts_with("source") || line.starts_with(&format!("tx/17,{key},"));
        export(quarters).lines().filter(is_kept).collect::<Vec<_>>().join("\n")
    };
    ["north", "south", "later"].iter().for_each(|folder| std::fs::create_dir(site.shell.0.join(folder)).unwrap());
    let night = |quarters: u64| {
        site.save("north/a.csv", of_meter(3, 0..quarters));
        site.save("south/a.csv", of_meter(4, 0..quarters));
        site.save("later/a.csv", of_meter(4, 50..50 + quarters));
        site.save("a.csv", export(0..quarters));
        let runs = [
            "a.csv --only 1",
            "a.csv --only 2",
            "a.csv --only 1 --only 5",
            "north/a.csv",
            "south/a.csv",
            "later/a.csv",
        ];
        runs.map(|run| site.shell.ok(&format!("import {run}")))
    };
    night(3);
    (1..=5).for_each(|key| _ = site.shell.ok(&format!("write tx/17 1000 --key {key} --at 2021-01-01T00:00:00Z")));
    let corrected = site.values()["energy"].as_u64().unwrap();
    assert!(night(3).iter().all(|said| said.starts_with("imported 0 of")));
    assert_eq!(site.values()["energy"], corrected);
    night(4);
    assert_eq!(site.values()["energy"], corrected + (31..=35).sum::<u64>() + 534);
}

#[test]
fn a_file_that_goes_back_to_what_it_was_is_sent_again_though_it_began_otherwise() {
    let site = Site::start(1);
    let first = "source,time,value\ntx/17,2021-01-05 12:00Z,500\ntx/17,2021-01-05 12:30Z,400";
    let second = "source,time,value\ntx/17,2021-01-05 12:30Z,420";
    for (step, (file, energy)) in [(first, 900), (second, 920), (first, 900), (second, 920)].into_iter().enumerate() {
        site.save("a.csv", file);
        assert_eq!(site.has_conflict("import a.csv"), step > 1);
        site.shell.ok(if step > 1 { "import a.csv --all-new" } else { "import a.csv" });
        assert_eq!(site.values()["energy"], energy);
    }
}

#[test]
fn what_an_earlier_release_imported_is_not_sent_again() {
    let site = Site::start(1);
    // As the second edition of its name.
    let writer = |part: &str| format!("import/{:032x}/{part}", xxhash_rust::xxh3::xxh3_128(b"a"));
    let ending = json!({"writer": writer("editions"), "seq": 1, "updates": []});
    assert_eq!(site.cluster.node(0).call("POST", "/v1/write", &ending.to_string()).0, 200);
    site.shell.ok(&format!("write tx/17 500 --at 2021-01-05T12:00:00Z --writer {} --seq 1", writer("edition-2/0")));
    site.shell.ok("write tx/17 7 --at 2021-01-05T12:00:00Z");

    std::fs::create_dir(site.shell.0.join("other")).unwrap();
    site.save("other/a.csv", "source,time,value\ntx/17,2021-01-04 12:00Z,10").ok("import other/a.csv");
    site.save("a.csv", "source,time,value\ntx/17,2021-01-05 12:00Z,500\ntx/17,2021-01-06 12:00Z,100")
        .ok("import a.csv");
    assert_eq!(site.values()["energy"], 117);
}

#[test]
fn a_played_file_may_grow_within_its_last_time() {
    let site = Site::start(1);
    let file = |rows: u64| {
        let row = |value| format!("tx/17,{value},2021-01-05T06:{:02}:00Z\n", value / 2000);
        "source,value,time\n".to_owned() + &(1..=rows).map(row).collect::<String>()
    };
    let graph = include_str!("../data/readings.json").replace("sum_by_key", "sum");
    site.save("events.json", graph).ok("apply events.json --drop-state *");
    for (rows, flags) in
        [(3, "--play"), (126, "--play"), (1361, "--play"), (2005, "--play"), (2010, ""), (2011, "--play")]
    {
        site.save("a.csv", file(rows)).ok(&format!("import a.csv {flags}"));
        site.assert_counted(rows);
    }
}

#[test]
fn a_file_whose_last_rows_were_removed_is_refused() {
    let site = Site::start(1);
    site.save("a.csv", numbered(1..=12)).ok("import a.csv");
    site.save("a.csv", numbered(1..=8)).fails("import a.csv", "more rows were imported");
}

#[test]
fn a_row_that_was_set_aside_in_a_killed_run_is_not_hidden_by_a_full_list() {
    let site = Site::start(1);
    let ahead = |keys: std::ops::Range<u64>| {
        keys.map(|key| json!({"source": "tx/17", "key": key, "value": 1, "at_ms": 7_000_000_000_000_u64})).collect()
    };
    // Others' readings from between two whole runs are no concern.
    site.save("b.csv", export(0..1)).ok("import b.csv");
    assert_eq!(site.cluster.node(0).try_write(1, ahead(0..1001)).0, 200);
    site.shell.ok("import b.csv");

    let rows = (0..9000).map(|key| format!("tx/17,{key},1,2021-01-05T06:00:00Z\n"));
    let file =
        format!("source,key,value,time\ntx/17,1,1,2198-01-01T00:00:00Z\nbreaker,0,on,\n{}", rows.collect::<String>());
    let import = stopping_after_a_batch(site.save("a.csv", file), "import a.csv");
    eventually("the first batch", || (site.values()["breaker"] == true).then_some(()));
    drop(import);
    assert_eq!(site.cluster.node(0).try_write(2, ahead(2000..3000)).0, 200);
    site.shell.fails("import a.csv", "line 2: further ahead");
}

fn north_and_south() -> Site {
    let sources = json!([{"name": "north"}, {"name": "south"}, {"name": "west"}]);
    Site::of(json!({"sources": sources, "reactors": [{"name": "used", "kind": "total", "inputs": ["north"]}]}), 1, &[])
}

/// North has these values, hour by hour from midnight.
fn hourly(values: &[u64]) -> String {
    let rows = values.iter().enumerate().map(|(hour, value)| format!("2021-01-05 {hour:02}:00,{value},5,6\n"));
    "time,north,south,west\n".to_owned() + &rows.collect::<String>()
}

#[test]
fn a_file_that_is_put_back_conflicts_with_what_an_overlapping_part_sent() {
    let site = north_and_south();
    std::fs::create_dir(site.shell.0.join("jobs")).unwrap();
    let (whole, part) = ("a.csv --time-zone UTC", "jobs/../a.csv --time-zone UTC --only north");
    let (mut standing, mut had) = (BTreeMap::new(), BTreeSet::new());
    for (values, flags) in [
        (&[2, 1][..], whole),
        (&[2, 900], part),
        (&[2, 1], whole),
        (&[2, 900], part),
        // It has grown too.
        (&[2, 1, 4], whole),
        (&[2, 1, 4], part),
        (&[2, 1, 4, 8], whole),
        // To the part, this is mere growth.
        (&[2, 1, 4, 700], part),
        (&[2, 1, 4, 8], whole),
    ] {
        site.save("a.csv", hourly(values));
        let is_return =
            values.iter().enumerate().any(|it| standing.insert(it.0, it.1) != Some(it.1) && !had.insert(it));
        assert_eq!(site.has_conflict(&format!("import {flags}")), is_return, "{values:?} {flags}");
        if is_return {
            site.shell.ok(&format!("import {flags} --all-new"));
        }
        assert_eq!(site.values()["used"], values.iter().sum::<u64>(), "{values:?} {flags}");
    }
    site.shell.ok("import a.csv --time-zone Europe/Oslo");
    assert!(site.has_conflict("import a.csv --time-zone UTC"));
}

#[test]
fn a_growing_file_undoes_no_correction_by_whichever_parts_and_paths_it_is_imported() {
    let (site, mut random) = (north_and_south(), Xoshiro256PlusPlus::seed_from_u64(3));
    std::fs::create_dir(site.shell.0.join("jobs")).unwrap();
    let parts = [
        "",
        "--only north",
        "--ignore south",
        "--ignore west",
        "--source north --column north=value --ignore south --ignore west",
        "--source south --column south=value --ignore north --ignore west --interval-end 1h",
    ];
    let import = |path: &str, part: &str| site.shell.ok(&format!("import {path} --time-zone UTC {part}"));
    site.save("a.csv", hourly(&[10]).replace("01-05", "01-04"));
    import("jobs/../a.csv", "");
    let mut values = vec![900, 1, 1, 1];
    site.save("a.csv", hourly(&values));
    parts.iter().for_each(|part| _ = import("a.csv", part));
    site.shell.ok("write north 1 --at 2021-01-05T00:00:00Z");
    for _ in 0..20 {
        values.resize(values.len() + random.random_range(0..2), 1);
        site.save("a.csv", hourly(&values));
        import(["a.csv", "jobs/../a.csv"][random.random_range(0..2)], parts[random.random_range(0..parts.len())]);
    }
    import("jobs/../a.csv", "");
    assert_eq!(site.values()["used"], 10 + values.len());
}

#[test]
fn only_the_rows_that_were_set_aside_are_sent_again() {
    let graph = |ahead_ms: u64| {
        json!({"sources": [{"name": "m", "ahead_ms": ahead_ms}],
               "reactors": [{"name": "used", "kind": "total", "inputs": ["m"]}]})
    };
    let site = Site::of(graph(1000), 1, &[]);
    site.save("a.csv", "time,m\n2021-01-05 00:00Z,900\n2198-01-01 00:00Z,50")
        .fails("import a.csv", "1 row was set aside");
    site.shell.ok("write m 9 --at 2021-01-05T00:00:00Z");
    site.shell.fails("import a.csv", "line 3: further ahead");
    assert_eq!(site.values()["used"], 9);

    site.save("patient.json", graph(200 * 365 * 86_400_000).to_string()).ok("apply patient.json");
    assert!(site.shell.ok("import a.csv").starts_with("imported 1 of 2 rows"));
    site.shell.ok("write m 5 --at 2198-01-01T00:00:00Z");
    assert!(site.shell.ok("import a.csv").starts_with("imported 0 of 2 rows"));
}

#[test]
fn rows_that_were_set_aside_are_not_forgotten_when_they_leave_the_list() {
    let site = Site::start(1);
    site.save("a.csv", "source,time,value\ntx/17,2198-01-01 00:00Z,5").fails("import a.csv", "1 row was set aside");
    let ahead = (0..1000).map(|key| json!({"source": "tx/17", "key": key, "value": 1, "at_ms": 7_000_000_000_000_u64}));
    assert_eq!(site.cluster.node(0).try_write(1, ahead.collect()).0, 200);
    site.shell.fails("import a.csv", "line 2: further ahead");
}

/// Half of the meters go from 0 to 1,000 while the others go from 1,000 to 0, so the load never changes.
#[test]
fn an_alarm_sees_only_the_load_before_a_backlog_and_that_after_it() {
    let limits = json!({"on_above": 250_000, "off_below": 240_000});
    let site = Site::of(
        json!({"keys": {"meter": {"expected": 400, "retain_days": 40}},
            "sources": [{"name": "p", "per": "meter", "ahead_ms": 86_400_000}, {"name": "q", "merge": "sum_by_key"}],
            "reactors": [
                {"name": "p/load", "kind": "group_sum", "inputs": ["p"]},
                {"name": "p/count", "kind": "count", "per": "meter", "inputs": ["p"]},
                {"name": "p/counted", "kind": "group_sum", "inputs": ["p/count"]},
                {"name": "p/alarm", "kind": "threshold", "inputs": ["p/load"], "params": limits},
                {"name": "q/load", "kind": "sum", "inputs": ["q"]},
                {"name": "q/counted", "kind": "count", "inputs": ["q"]},
                {"name": "q/alarm", "kind": "threshold", "inputs": ["q/load"], "params": limits}]}),
        1,
        &[],
    );
    let start_s = jiff::Timestamp::now().as_second() - 700 * 900;
    for (source, last) in [("p", 690), ("q", 90)] {
        let row = |step: i64, key: u64, value: &str| format!("{source},{key},{},{value}\n", start_s + step * 900);
        let power = |step, key| row(step, key, if (key < 200) == (step > last / 2) { "1000" } else { "0" });
        let rows = |step| (0..400).map(move |key| power(step, key));
        let import = |name: &str, rows: String| {
            site.save(name, format!("source,key,time,value\n{rows}")).ok(&format!("import {name} --withdraw-gaps"))
        };
        let read = |flags: String| {
            serde_json::from_str::<Value>(&site.shell.ok(&format!("read {source}/load --json {flags}"))).unwrap()
        };
        import("before.csv", rows(0).collect());
        let first = read(String::new())["wave"].as_u64().unwrap();
        // Neither a withdrawal nor a reading that is not due yet is what its meter shows.
        let others = (0..200).map(|key| row(last + 1, key, "") + &row(710, key, "7").repeat((source == "p").into()));
        import("backlog.csv", (1..=last).flat_map(rows).chain(others).collect());
        for wave in first..=read(String::new())["wave"].as_u64().unwrap() {
            assert_eq!(read(format!("--wave {wave}"))["values"][format!("{source}/load")], 200_000, "wave {wave}");
        }
        assert_eq!(site.values()[format!("{source}/counted")], 400 * (last + 1));
    }
}

#[test]
fn a_row_without_a_time_that_another_file_has_needs_the_users_word() {
    let site = Site::start(1);
    site.save("a.csv", numbered(1..=3)).ok("import a.csv");
    site.save("b.csv", numbered(2..=5)).fails("import b.csv", "line 2 has no time");
    site.shell.ok("import b.csv --imported-through 3");
    site.save("c.csv", numbered(6..=6)).ok("import c.csv");
    site.assert_counted(6);
    site.save("d.csv", numbered([7, 5].into_iter())).fails("import d.csv", "line 3 has no time");
    site.shell.ok("import d.csv --name d");
    assert_eq!(site.values()["readings"], 8);
    // Nothing counts the updates of these.
    site.save("e.csv", "source,value\nfrequency,50.0\nbreaker,on\n").ok("import e.csv");
    site.save("f.csv", "source,value\nfrequency,49.9\nbreaker,on\n").ok("import f.csv");
}

#[test]
fn a_last_line_without_a_line_break_waits_while_the_file_goes_on_changing() {
    let (site, text) = (Site::start(1), numbered(1..=100));
    let (shell, path) = (site.save("a.csv", text.trim_end()), site.shell.0.join("a.csv"));
    std::thread::scope(|scope| {
        let import = scope.spawn(|| shell.fails("import a.csv", "still writing"));
        while !import.is_finished() {
            std::fs::File::options().append(true).open(&path).unwrap().write_all(b" ").unwrap();
            std::thread::sleep(Duration::from_millis(200));
        }
    });
    site.assert_counted(99);
}

#[test]
fn a_gap_withdraws_the_short_intervals_of_an_older_file_that_comes_later() {
    let site = Site::start(1);
    for (made, count, quality, energy) in [(8, 48, "N", 0), (7, 288, "A", 0), (9, 288, "A", 288)] {
        let (minutes, values) = (1440 / count, "1,".repeat(count));
        let day = format!("200,N,E1,1,E1,N1,S1,Wh,{minutes},\n300,20210105,{values}{quality},,,2021010{made},\n900\n");
        site.save("a.csv", day).ok("import a.csv --source tx/17 --key *=0 --unit Wh --withdraw-gaps");
        assert_eq!(site.values()["energy"], energy);
    }
}

#[test]
fn a_meters_newest_values_for_two_sources_go_in_one_wave() {
    let by_meter = |name, kind, inputs: &[&str]| json!({"name": name, "kind": kind, "per": "meter", "inputs": inputs});
    let mut high = by_meter("high", "threshold", &["both"]);
    high["params"] = json!({"on_above": 750, "off_below": 740});
    let site = Site::of(
        json!({"keys": {"meter": {"expected": 60_000, "retain_days": 40}},
            "sources": [{"name": "p", "per": "meter"}, {"name": "q", "per": "meter"}],
            "reactors": [by_meter("both", "sum", &["p", "q"]), high,
                {"name": "all", "kind": "group_sum", "inputs": ["both"]},
                {"name": "most", "kind": "peak", "inputs": ["all"]}]}),
        1,
        &[],
    );
    let now_s = jiff::Timestamp::now().as_second();
    for (name, at_s, values) in [("before.csv", now_s - 900, "300,400"), ("after.csv", now_s - 60, "400,300")] {
        let rows = String::from_iter((0..50_001).map(|key| format!("{key},{at_s},{values}\n")));
        site.save(name, format!("key,time,p,q\n{rows}")).ok(&format!("import {name}"));
    }
    let most = serde_json::from_str::<Value>(&site.shell.ok("read most --json")).unwrap();
    assert_eq!(most["values"]["most"], 700 * 50_001);
}

#[test]
fn a_date_alone_needs_the_start_of_its_day_where_periods_have_another() {
    let days = json!({"zone": "UTC", "period": "day", "day_from": "06:00"});
    let site = Site::of(
        json!({"sources": [{"name": "gas"}, {"name": "power"}], "reactors": [
            {"name": "used", "kind": "total", "inputs": ["gas"]},
            {"name": "daily", "kind": "close", "inputs": ["used"], "params": days}]}),
        1,
        &[],
    );
    let shell = site.save("days.csv", "date,value\n2025-01-05,1\n");
    shell.fails("import days.csv --time-zone UTC --source gas", "2027-01-05 06:00 for a gas day");
    shell.ok("import days.csv --time-zone UTC --source power");
    site.save("days.csv", "date,value\n2025-01-05 06:00,1\n").ok("import days.csv --time-zone UTC --source gas");
    assert!(site.shell.ok("series gas --from 2025-01-01T00:00Z --json").contains("1736056800000"));
}

#[test]
fn a_price_beside_a_meters_reading_is_refused_and_a_dial_is_not() {
    let site = Site::of(
        json!({"sources": [{"name": "wh", "merge": "sum_by_key"}, {"name": "spot", "initial": 1}, {"name": "dial"}],
            "reactors": [{"name": "bill", "kind": "bill", "inputs": ["spot", "wh"]},
                {"name": "used", "kind": "register", "inputs": ["dial"]}]}),
        1,
        &[],
    );
    let (shell, cause) = (site.save("a.csv", "key,time,wh,spot,dial\n7,2025-01-05T00:00Z,10,50,1\n"), "outrank");
    shell.fails("import a.csv", cause);
    shell.fails("write wh 10 spot 50 --key 7 --at 2025-01-05T00:00Z --writer w --seq 1", cause);
    shell.ok("write wh 10 dial 1 --key 7 --at 2025-01-05T00:00Z");
    shell.ok("import a.csv --ignore spot");
    shell.ok("import a.csv --ignore wh --ignore dial --ignore key");
    assert_eq!(site.values()["bill"], 500);
    site.save("b.csv", "time,spot,revision\n2025-01-05T00:00Z,20,1\n").ok("import b.csv");
    assert_eq!(site.values()["bill"], 200);
}

#[test]
fn no_volume_is_lost_between_two_files_with_uneven_stamps() {
    let used = json!([{"name": "used", "kind": "total", "inputs": ["wh"]}]);
    let site = Site::of(json!({"sources": [{"name": "wh"}], "reactors": used}), 1, &[]);
    for (name, rows) in [("a.csv", "1736035200,1\n1736036102,1\n"), ("b.csv", "1736037000,1\n1736037901,1\n")] {
        site.save(name, format!("end,value\n{rows}")).ok(&format!("import {name} --source wh --interval-end auto"));
    }
    assert_eq!(site.values()["used"], 4);
}
