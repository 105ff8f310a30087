//! Seeded histories of imports: repeated, reordered, killed, run side by side, and by two holders.

use crate::common::shell::{Running, Shell};
use crate::common::{Cluster, WAVEFRONT, eventually};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};
use std::process::{Command, Stdio};
use std::time::Duration;
use wavefront::local::Launch;

const SEEDS: u64 = 4;
const FIRST_SECOND: u64 = 1_609_459_200;
const HOLDERS: [&str; 2] = ["", "--token-file token"];
/// Values are powers of 8, so each octal digit of a sum tells how often one row has counted.
const DIGITS: u32 = 20;

struct History<'a> {
    shell: &'a Shell,
    seed: u64,
    random: Xoshiro256PlusPlus,
    files: u32,
}

/// Each history has the sources `e/SEED` and `u/SEED`, which add up, and `m/SEED`, which has the total `used/SEED`.
fn each_history(play: impl Fn(&mut History)) {
    let sources = [("e", "sum"), ("u", "sum"), ("m", "sum_by_key")];
    let sources = (0..SEEDS)
        .flat_map(|seed| sources.map(|(name, merge)| json!({"name": format!("{name}/{seed}"), "merge": merge})));
    let totals = (0..SEEDS)
        .map(|seed| json!({"name": format!("used/{seed}"), "kind": "total", "inputs": [format!("m/{seed}")]}));
    let graph = json!({"sources": Vec::from_iter(sources), "reactors": Vec::from_iter(totals)});
    let cluster = Cluster::launch(WAVEFRONT.into(), 1, |launch| Launch {
        graph: Some(crate::common::write_graph(&launch.dir, &graph)),
        tls: true,
        ..launch
    });
    let shell = &Shell::of(&cluster);
    let token =
        Command::new(WAVEFRONT).current_dir(&shell.0).args(["keys", "token", "keys", "night", "--write", "*"]).output();
    std::fs::write(shell.0.join("token"), token.unwrap().stdout).unwrap();
    let is_known = || shell.command("status --token-file token").output().unwrap().status.success();
    eventually("the node to take up the token", || is_known().then_some(()));
    for seed in 0..SEEDS {
        play(&mut History { shell, seed, random: Xoshiro256PlusPlus::seed_from_u64(seed), files: 0 });
    }
}

impl History<'_> {
    fn row(&self, source: &str, key: u32, value: u64, second: Option<u32>) -> String {
        let time = String::from_iter(second.map(|second| (FIRST_SECOND + u64::from(second)).to_string()));
        format!("{source}/{},{key},{value},{time}\n", self.seed)
    }

    /// The command that imports these rows.
    fn file(&mut self, name: &str, rows: &[String], holders: &[&str]) -> String {
        self.files += 1;
        let file = format!("{name}{}.{}", self.seed, self.files);
        std::fs::write(self.shell.0.join(&file), format!("source,key,value,time\n{}", rows.concat())).unwrap();
        let (holder, play) =
            (holders.choose(&mut self.random).unwrap(), ["", "--play"].choose(&mut self.random).unwrap());
        format!("import {file} {holder} {play}")
    }

    fn start(&self, import: &str) -> Running {
        Running::start(self.shell.command(import).stdout(Stdio::null()).stderr(Stdio::null()))
    }

    fn kill(&mut self, imports: &[&str]) {
        let _doomed = Vec::from_iter(imports.iter().map(|import| self.start(import)));
        std::thread::sleep(Duration::from_millis(self.random.random_range(0..120)));
    }

    /// What it said, if it failed.
    fn refusal(&self, import: &str) -> Option<String> {
        let output = self.shell.command(import).output().unwrap();
        (!output.status.success()).then(|| String::from_utf8(output.stderr).unwrap())
    }

    fn value(&self, signal: &str) -> u64 {
        let name = format!("{signal}/{}", self.seed);
        serde_json::from_str::<Value>(&self.shell.ok(&format!("read {name} --json"))).unwrap()["values"][&name]
            .as_u64()
            .unwrap()
    }
}

fn digit(sum: u64, place: u32) -> u64 {
    sum >> (3 * place) & 7
}

#[test]
fn an_event_counts_once_whichever_exports_have_it() {
    each_history(|history| {
        // Some events are there twice.
        let times = Vec::from_iter((0..DIGITS).map(|_| history.random.random_range(1..=2)));
        let mut last = None::<String>;
        for _ in 0..10 {
            let first = history.random.random_range(0..DIGITS);
            let events = first..DIGITS.min(first + history.random.random_range(1..9));
            let copies = |event: u32| {
                vec![history.row("e", event % 3, 8_u64.pow(event), Some(event / 2)); times[event as usize]]
            };
            let mut rows = Vec::from_iter(events.clone().flat_map(copies));
            rows.shuffle(&mut history.random);
            let name = *["a", "b", "c", "d", "e"].choose(&mut history.random).unwrap();
            let import = history.file(name, &rows, &HOLDERS);
            let is_killed = history.random.random_bool(0.4);
            let mut has_ended = false;
            if is_killed {
                history.kill(&[&import, last.as_ref().unwrap_or(&import)]);
            } else if let Some(said) = history.refusal(&import) {
                has_ended =
                    said.contains("--same-events") && history.refusal(&format!("{import} --same-events")).is_none();
                assert!(has_ended, "seed {}: {said}", history.seed);
            } else {
                has_ended = true;
            }
            let sum = history.value("e");
            for (event, &times) in (0..).zip(&times) {
                let least = if has_ended && events.contains(&event) { times } else { 0 };
                assert!(
                    (least..=times).contains(&(digit(sum, event) as usize)),
                    "seed {}: event {event} in {sum:o}",
                    history.seed
                );
            }
            last = Some(import);
        }
    });
}

#[test]
fn a_growing_file_needs_no_flag_and_each_row_counts_once() {
    each_history(|history| {
        // Another holder's rows without times may be another gateway's.
        let (sources, holders) =
            if history.seed % 2 == 0 { (&["e", "m"][..], &HOLDERS[..]) } else { (&["e", "m", "u"][..], &HOLDERS[1..]) };
        let (mut rows, mut sums, mut last) = (Vec::new(), BTreeMap::new(), None::<String>);
        for round in 0..DIGITS {
            let is_appended = history.random.random_bool(0.5);
            for &source in sources.iter().filter(|&&source| is_appended || source != "u") {
                let second = if is_appended { history.random.random_range(0..=DIGITS) } else { DIGITS + 1 + round };
                let place = if is_appended { rows.len() } else { history.random.random_range(0..=rows.len()) };
                rows.insert(place, history.row(source, round, 8_u64.pow(round), (source != "u").then_some(second)));
                *sums.entry(source).or_insert(0) += 8_u64.pow(round);
            }
            let import = history.file("log", &rows, holders);
            if round > 0 {
                history.kill(&[&import, last.as_ref().unwrap_or(&import)]);
            }
            let _rival = history.start(&import);
            history.shell.ok(&import);
            for (&source, &sum) in &sums {
                assert_eq!(
                    history.value(if source == "m" { "used" } else { source }),
                    sum,
                    "seed {}: {source}",
                    history.seed
                );
            }
            last = Some(import);
        }
    });
}

#[test]
fn no_file_brings_back_a_value_that_a_reading_has_had_and_any_other_counts() {
    each_history(|history| {
        let (mut had, mut standing) = (BTreeSet::new(), BTreeMap::new());
        for _ in 0..16 {
            let key = history.random.random_range(0..2);
            let values = Vec::from_iter(
                (0..history.random.random_range(1..4)).map(|_| history.random.random_range(1..8) << (3 * key)),
            );
            let value = values[values.len() - 1];
            if history.random.random_bool(0.25) {
                history.shell.ok(&format!("write m/{} {value} --key {key} --at 2021-01-01T00:00:00Z", history.seed));
                standing.insert(key, value);
            } else {
                // A row of its own keeps the file from being an unchanged one, which is not sent.
                let mut rows = Vec::from_iter(values.iter().map(|&value| history.row("m", key, value, Some(0))));
                rows.insert(0, history.row("m", key, 0, Some(1 + history.files)));
                let name = *["a", "b"].choose(&mut history.random).unwrap();
                let import = history.file(name, &rows, &HOLDERS);
                history.kill(&[&import]);
                standing.extend((!had.contains(&value)).then_some((key, value)));
                let refusal = history.refusal(&import);
                assert_eq!(history.value("used"), standing.values().sum::<u64>(), "seed {}: {import}", history.seed);
                let names_conflict =
                    refusal.as_ref().map(|said| said.contains(": conflict") && said.contains("--revision 1"));
                assert_eq!(
                    names_conflict,
                    (standing[&key] != value).then_some(true),
                    "seed {}: {refusal:?}",
                    history.seed
                );
                had.extend(values);
            }
            had.insert(value);
        }
    });
}
