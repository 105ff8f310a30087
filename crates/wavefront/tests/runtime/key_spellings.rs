//! A text is one key through every way in, or is refused, and no guess about a file sees it.

use crate::common::run;
use crate::common::shell::Shell;
use crate::names::{RIVALS, is_refused, keys, reading, start};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use wavefront::client::{AnyKey, Batch, Client};

const TIME: &str = "2026-01-01T00:00Z";

/// The updates that a file means, or why it is refused.
fn dry_run(shell: &Shell, rows: &str, flags: &str) -> Result<Vec<Value>, String> {
    std::fs::write(shell.0.join("rows.csv"), rows).unwrap();
    let done = shell.command(&format!("import rows.csv --dry-run {flags}")).output().unwrap();
    let updates = serde_json::Deserializer::from_slice(&done.stdout).into_iter().map(Result::unwrap);
    if done.status.success() { Ok(updates.collect()) } else { Err(String::from_utf8(done.stderr).unwrap()) }
}

fn pairs(updates: Result<Vec<Value>, String>) -> Value {
    updates.unwrap().iter().map(|update| json!([update["key"], update["value"]])).collect()
}

fn number(key: &Value) -> u64 {
    serde_json::from_value::<AnyKey>(key.clone()).unwrap().key()
}

#[test]
fn a_drawn_text_is_one_key_through_every_way_in_or_is_refused() {
    let (_cluster, node, shell) = start(1);
    let mut rng = rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(1);
    let pieces = ["0", "7", "234", "E0", "E1", ".", " ", "\u{a0}", "'", "\"", "+", "A", "u\u{308}", "\u{fc}"];
    let drawn =
        (0..60).map(|_| String::from_iter((0..rng.random_range(1..5)).map(|_| *pieces.choose(&mut rng).unwrap())));
    let known = ["001234E0", "'007", "=\"007\"", "11.2.3", "NULL", "#N/A", "NA", "-", "kWh", "Total", "++7", "1.234"];
    let mut saved = BTreeSet::new();
    for (text, seq) in known.map(String::from).into_iter().chain(drawn).zip(1..) {
        let cell = format!("\"{}\"", text.replace('"', "\"\""));
        let in_files = || {
            let rows = [format!("wh,{cell},{TIME},1"), format!("feeder_of,1,{TIME},{cell}")];
            let updates = rows.map(|row| dry_run(&shell, &format!("source,key,time,value\n{row}\n"), "").ok()?.pop());
            updates.into_iter().zip(["key", "value"]).filter_map(|(update, field)| Some(number(&update?[field])))
        };
        let mut found = Vec::from_iter(in_files());
        let updates = json!([{"source": "feeder_of", "key": text, "value": text}]);
        let batch = json!({"writer": format!("w{seq}"), "seq": 1, "updates": updates});
        let is_saved = node.call("POST", "/v1/write", &batch.to_string()).0 == 200;
        let command = shell.command(&format!("write wh {seq}")).arg(format!("--key={text}")).output().unwrap();
        let mut by_client = None;
        run(async {
            let client = Client::connect([&node.0]).await.unwrap();
            let (wh, mut batch) = (client.source::<i64>("wh").await.unwrap(), Batch::new());
            let key = batch.key(&wh, &text);
            batch.push(&wh, key, seq);
            by_client = client.writer().write(batch).await.map(|_| key).ok();
        });
        assert_eq!([command.status.success(), by_client.is_some()], [is_saved; 2], "{text:?}");
        let written = keys(&node, "wh");
        let written = written.as_object().unwrap().iter().filter(|(_, value)| **value == seq);
        found.extend(written.map(|(key, _)| number(&json!(key))).chain(by_client));
        let again = Vec::from_iter(in_files());
        assert!(!is_saved || again.len() == 2, "a file refuses the saved key {text:?}");
        assert!(BTreeSet::from_iter(found.iter().chain(&again)).len() <= 1, "{text:?}: {found:?}, then {again:?}");
        saved.extend(by_client);
    }
    assert!(saved.len() > 15, "{saved:?}");
    let mapped = keys(&node, "feeder_of");
    assert!(mapped.as_object().unwrap().iter().all(|(key, value)| number(&json!(key)) == number(value)));

    for file in ["all.csv", "all.parquet"] {
        shell.ok(&format!("series feeder_of --from {TIME} --to 2199-01-01T00:00Z -o {file}"));
        let updates = shell.ok(&format!("import {file} --source feeder_of --dry-run"));
        let updates = Vec::from_iter(updates.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()));
        assert!(updates.iter().all(|update| update["key"] == update["value"]), "{updates:?}");
        assert_eq!(BTreeSet::from_iter(updates.iter().map(|update| number(&update["key"]))), saved);
    }
}

#[test]
fn no_guess_about_numbers_units_or_titles_sees_a_key() {
    let (_cluster, _, shell) = start(1);
    let rows = format!(
        "source,key,time,value\nfeeder_of,1,{TIME},11.2.3\nfeeder_of,2,{TIME},A\nfeeder_of,3,{TIME},3\nwh,4,{TIME},1.234\n"
    );
    let updates = dry_run(&shell, &rows, "--file-unit kWh --unit Wh");
    assert_eq!(pairs(updates), json!([[1, "11.2.3"], [2, "A"], [3, 3], [4, 1234]]));
    let sorted = format!("east,{TIME},F-1\nmeter,time,value\nwest,{TIME},NULL\n");
    assert_eq!(pairs(dry_run(&shell, &sorted, "--source feeder_of")), json!([["east", "F-1"]]));

    let undated = "east,F-1\nmeter,value\nwest,F-2\n";
    assert!(dry_run(&shell, undated, "--source feeder_of").unwrap_err().contains("--titles 1"));
    assert_eq!(pairs(dry_run(&shell, undated, "--source feeder_of --titles 1")), json!([["west", "F-2"]]));
    let grouped = "meter;value\n1.234;5,0\n";
    assert!(dry_run(&shell, grouped, "--source wh").unwrap_err().contains("--decimal comma"));
    assert_eq!(pairs(dry_run(&shell, grouped, "--source wh --decimal comma")), json!([[1234, 5]]));
    assert!(dry_run(&shell, "meter,value\n001234E0,1\n", "--source rating").unwrap_err().contains("needs a number"));
}

#[test]
fn only_what_the_user_calls_a_meter_is_one() {
    let (_cluster, node, shell) = start(1);
    let rows = format!("time,EAN,consumption\n{TIME},4711,5\n");
    assert!(dry_run(&shell, &rows, "--source wh").unwrap_err().contains("--column 'EAN=key'"));
    let told = dry_run(&shell, &rows, "--source wh --column EAN=key --column consumption=value");
    assert_eq!(pairs(told), json!([[4711, 5]]));
    node.try_write(1, json!([reading("north", 0, 1)]));
    assert_eq!(dry_run(&shell, &format!("time,north,12\n{TIME},1,2\n"), "--source wh").unwrap().len(), 2);

    for word in ["NULL", "#N/A", "NaN", "unknown", "Total"] {
        let refusal = dry_run(&shell, &format!("meter,value\n{word},1\n"), "--source wh").unwrap_err();
        let advice = refusal.split('\'').nth(1).unwrap();
        assert!(dry_run(&shell, &format!("meter,value\n{word},1\n"), &format!("--source wh --key {advice}")).is_ok());
    }
    let alike = format!("meter,time,value\nK\u{fc}che 1,{TIME},5\nKu\u{308}che\u{a0}1,{TIME},6\n");
    assert_eq!(pairs(dry_run(&shell, &alike, "--source wh")), json!([["K\u{fc}che 1", 6]]));
    is_refused(node.try_write(2, json!([reading("Ku\u{308}che", 0, 1)])), "name_taken", "looks like");
}

#[test]
fn a_batch_out_of_turn_saves_no_name() {
    let (_cluster, node, _) = start(1);
    let write = |writer: &str, seq: u64, key: Value| {
        let batch = json!({"writer": writer, "seq": seq, "updates": [reading(key, 0, 1)]});
        node.call("POST", "/v1/write", &batch.to_string())
    };
    assert_eq!(write("w", 1, json!(7)).0, 200);
    let refusals = [("w", 5), ("w", 1), ("w@until-1700000000000", 1)].map(|it| write(it.0, it.1, json!(RIVALS[0])).1);
    assert_eq!(refusals.map(|it| it["error"].clone()), ["sequence_gap", "sequence_reused", "invalid"]);
    assert_eq!(keys(&node, "meter/name"), json!({}));
    assert_eq!(write("w", 2, json!(RIVALS[1])).0, 200);
}

#[test]
fn a_client_that_has_seen_an_edit_saves_its_names_again() {
    let (_cluster, node, shell) = start(1);
    run(async {
        let client = Client::connect([&node.0]).await.unwrap();
        let names = [RIVALS[0].parse::<AnyKey>().unwrap().into_name().unwrap()];
        client.save_names("meter", &names).await.unwrap();
        let edit = json!({"remove": ["meter/name"], "sources": [{"name": "meter/id", "per": "meter", "type": "name"}]});
        std::fs::write(shell.0.join("edit.json"), edit.to_string()).unwrap();
        shell.ok("edit edit.json --drop-state meter/name");
        client.signals(&["wh"]).await.unwrap();
        client.save_names("meter", &names).await.unwrap();
    });
    assert_eq!(keys(&node, "meter/id").as_object().unwrap().len(), 1);
}
