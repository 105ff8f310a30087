use super::*;
use crate::catalog::Catalog;
use crate::ingest::Draft;
use crate::message::Place;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Draws;
use serde_json::{Value as Json, json};
use std::collections::{BTreeMap, BTreeSet};
use wavefront_graph::{Merge, Update, Value};

const NOON_MS: u64 = 1_799_236_800_000;
const SOURCES: [(&str, &str, Merge); 4] = [
    ("readings", "int", Merge::SumByKey),
    ("events", "int", Merge::Sum),
    ("level", "int", Merge::Last),
    ("spare", "int", Merge::Sum),
];
const PARTITIONS: usize = 3;

fn routes() -> [Route; 2] {
    ["'dated'\ntime = 'at'\nrevision = 'r'", "'undated'"]
        .map(|rest| toml::from_str(&format!("source = '{{s}}'\nkey = 'k'\nvalue = 'v'\ntopic = {rest}")).unwrap())
}

fn reading(source: &str, key: u64, second: u64, value: impl Into<Json>) -> Json {
    json!({"s": source, "k": key, "at": NOON_MS + second * 1000, "r": 0, "v": value.into()})
}

/// The first partitions are of the dated topic.
#[derive(Clone, Default)]
struct Topics([Vec<Message>; 2 * PARTITIONS]);

impl Topics {
    fn produce(&mut self, at: usize, timestamp_ms: i64, body: Json) {
        let place = Some(Place { partition: (at % PARTITIONS) as i32, offset: self.0[at].len() as i64 });
        let (topic, payload) = (["dated", "undated"][at / PARTITIONS].into(), body.to_string().into());
        self.0[at].push(Message { topic, payload, place, key: None, timestamp_ms: Some(timestamp_ms) });
    }

    /// The batches that are saved, while processes die before and after them, and each fetches in another order.
    fn work_off(&self, draws: &mut Draws, catalog: impl FnMut(&mut Draws) -> Catalog) -> Vec<Draft> {
        self.clone().work_off_while(&routes(), draws, catalog, |_, _| {})
    }

    fn work_off_while(
        &mut self,
        routes: &[Route],
        draws: &mut Draws,
        mut catalog: impl FnMut(&mut Draws) -> Catalog,
        mut between_processes: impl FnMut(&mut Self, &mut Draws),
    ) -> Vec<Draft> {
        let (mut saved, mut saved_to) = (vec![], None);
        loop {
            between_processes(self, draws);
            let mut round = Round::new(routes, saved_to);
            let mut queues: Vec<_> = self.0.iter().map(|records| records.iter()).collect();
            while !queues.is_empty() {
                let at = draws.random_range(0..queues.len());
                match queues[at].next() {
                    Some(record) => round.add(record.clone(), &mut Folds::default()).unwrap(),
                    None => _ = queues.swap_remove(at),
                }
            }
            let mut sorted = round.sort(&mut Folds::default()).unwrap();
            while draws.random_ratio(9, 10) {
                let (draft, last) = sorted.draft(&catalog(draws), draws.random_range(1..500)).unwrap();
                if draws.random_ratio(4, 5) {
                    sorted.confirm();
                    saved.push(draft);
                    saved_to = last;
                    if last.is_none() {
                        return saved;
                    }
                }
            }
        }
    }

    fn outcome(&self, seed: u64) -> (Vec<Update>, Vec<Json>, i64) {
        let drafts = self.work_off(&mut Draws::seed_from_u64(seed), |_| Catalog::with(&SOURCES, 0));
        (updates(&drafts), listed(&drafts), drafts.iter().map(|draft| draft.unusable).sum())
    }
}

fn updates(drafts: &[Draft]) -> Vec<Update> {
    drafts.iter().flat_map(|draft| draft.updates.clone()).collect()
}

fn listed(drafts: &[Draft]) -> Vec<Json> {
    drafts.iter().flat_map(|draft| &draft.aside).map(|entry| serde_json::to_value(entry).unwrap()).collect()
}

fn int(update: &Update) -> i64 {
    let Some(Value::Int(value)) = update.value else { panic!("{update:?}") };
    value
}

/// What was produced, in the order in which it was.
#[derive(Default)]
struct Truth {
    /// By key, time and revision, each partition's values.
    readings: BTreeMap<(u64, u64, u64), BTreeMap<usize, Vec<i64>>>,
    events: Vec<i64>,
    /// By partition and key. No value comes twice.
    levels: BTreeMap<(usize, u64), Vec<i64>>,
    bad_records: i64,
}

fn draw_backlog(draws: &mut Draws) -> (Topics, Truth) {
    let (mut topics, mut truth, mut serial) = (Topics::default(), Truth::default(), 0);
    for _ in 0..draws.random_range(0..80) {
        let (at, mut list, mut is_bad) = (draws.random_range(0..2 * PARTITIONS), vec![], false);
        for _ in 0..draws.random_range(1..5) {
            let (key, second, value) = (draws.random_range(0..3), draws.random_range(0..8), draws.random_range(0..2));
            serial += 1;
            list.push(match draws.random_range(0..12) {
                kind @ 0..3 if draws.random_ratio(1, 2) => {
                    is_bad = true;
                    [json!({}), reading("none", key, second, 1), reading("readings", key, second, 0.5)][kind].clone()
                }
                0..5 => {
                    truth.events.push(value);
                    reading("events", key, second, value)
                }
                _ if at < PARTITIONS => {
                    let (revision, mut json) = (draws.random_range(0..2), reading("readings", key, second, value));
                    let values = truth.readings.entry((key, NOON_MS + second * 1000, revision)).or_default();
                    values.entry(at).or_default().push(value);
                    json["r"] = revision.into();
                    json
                }
                _ => {
                    truth.levels.entry((at, key)).or_default().push(serial);
                    reading("level", key, second, serial)
                }
            });
        }
        truth.bad_records += i64::from(is_bad);
        topics.produce(at, draws.random_range(-1..50), list.into());
    }
    (topics, truth)
}

#[test]
fn a_backlog_counts_once_and_in_order_whatever_its_timestamps_fetches_and_crashes() {
    for seed in 0..400 {
        let (topics, mut truth) = draw_backlog(&mut Draws::seed_from_u64(seed));
        let (updates, listed, unusable) = topics.outcome(seed);
        let of = |source| updates.iter().filter(move |update| update.source.0 == source);
        assert_eq!(updates, topics.outcome(!seed).0, "seed {seed}");
        assert!(updates.iter().filter_map(|update| update.at_ms).is_sorted(), "seed {seed}: a source could forget");

        let mut events: Vec<_> = of(1).map(int).collect();
        events.sort();
        truth.events.sort();
        assert_eq!(events, truth.events, "seed {seed}");
        for values in truth.levels.values() {
            assert!(of(2).map(int).filter(|value| values.contains(value)).eq(values.iter().copied()), "seed {seed}");
        }

        let mut disputed = 0;
        for (&(key, at_ms, revision), partitions) in &truth.readings {
            let lasts: BTreeSet<_> = partitions.values().filter_map(|values| values.last().copied()).collect();
            let stands = of(0).rfind(|it| (it.key, it.at_ms, it.revision) == (key, Some(at_ms), revision)).map(int);
            assert_eq!(stands, lasts.first().copied().filter(|_| lasts.len() == 1), "seed {seed}");
            disputed += if stands.is_none() { partitions.values().map(Vec::len).sum() } else { 0 };
        }
        let (rivals, bad): (Vec<_>, Vec<_>) =
            listed.iter().partition(|it| it.to_string().contains("another partition"));
        let bad: BTreeSet<_> =
            bad.iter().map(|it| ["topic", "partition", "offset"].map(|f| it[f].to_string())).collect();
        assert_eq!((rivals.len(), bad.len() as i64), (disputed, truth.bad_records), "seed {seed}");
        assert_eq!(unusable, truth.bad_records + disputed as i64, "seed {seed}");
    }
}

#[test]
fn while_a_source_comes_and_goes_each_event_counts_at_most_once_and_else_is_listed() {
    for seed in 0..200 {
        let (mut draws, mut topics, mut graph) = (Draws::seed_from_u64(seed), Topics::default(), 0);
        for record in 0..20 {
            let list = (0..4).map(|number| reading("spare", 0, draws.random_range(0..9), 4 * record + number));
            topics.produce(0, 0, list.chain((record % 2 == 0).then(|| json!("bad"))).collect());
        }
        let drafts = topics.work_off(&mut draws, |draws| {
            graph += u64::from(draws.random_ratio(1, 4));
            Catalog::with(&SOURCES[..3 + graph as usize % 2], graph)
        });
        let (updates, listed) = (updates(&drafts), listed(&drafts));
        for value in 0..80 {
            let cause = format!("reading {}:", value % 4 + 1);
            let is_listed =
                listed.iter().any(|it| it["offset"] == value / 4 && it["causes"].to_string().contains(&cause));
            let count = updates.iter().filter(|update| int(update) == value).count();
            assert!(count == 1 || count == 0 && is_listed, "seed {seed}: {value} counts {count} times");
        }
    }
}

#[test]
fn a_level_follows_its_timestamps_though_another_meters_clock_is_wrong() {
    let mut topics = Topics::default();
    topics.produce(PARTITIONS, 9000, reading("level", 1, 0, 99));
    for value in 0..10 {
        topics.produce(PARTITIONS + value as usize % 2, value, reading("level", 0, 0, value));
    }
    assert!(topics.outcome(0).0.iter().map(int).eq((0..10).chain([99])));
}

#[test]
fn a_level_ends_on_its_last_record_whatever_compaction_takes_between_crashes() {
    let mut routes = routes();
    routes[1].at_least_once = true;
    for seed in 0..400 {
        let (mut draws, mut topics, mut lasts) = (Draws::seed_from_u64(seed), Topics::default(), BTreeMap::new());
        for value in 0..40 {
            let key = draws.random_range(0..9);
            topics.produce(PARTITIONS, draws.random_range(0..50), reading("level", key, 0, value));
            topics.produce(0, 0, reading("events", key, 0, value));
            lasts.insert(key, value);
        }
        let is_compacted = seed % 4 > 0;
        let compact = |topics: &mut Topics, draws: &mut Draws| {
            let before = if is_compacted { draws.random_range(0..40) } else { 0 };
            let stays = |offset| offset >= before || lasts.values().any(|&last| last == offset);
            topics.0[PARTITIONS].retain(|record| stays(record.place.unwrap().offset));
        };
        let updates = updates(&topics.work_off_while(&routes, &mut draws, |_| Catalog::with(&SOURCES, 0), compact));
        let of = |source| updates.iter().filter(move |update| update.source.0 == source);
        assert_eq!(BTreeMap::from_iter(of(2).map(|update| (update.key, int(update)))), lasts, "seed {seed}");
        assert!(of(1).count() == 40 && (is_compacted || of(2).count() == 40), "seed {seed}");
    }
}

#[test]
fn a_records_undated_updates_share_a_batch() {
    let mut topics = Topics::default();
    for record in 0..30 {
        topics.produce(PARTITIONS + record % 2, 5, (0..20).map(|key| reading("level", key, 0, 1)).collect());
    }
    let drafts = topics.work_off(&mut Draws::seed_from_u64(0), |_| Catalog::with(&SOURCES, 0));
    assert!(drafts.len() == 30 && drafts.iter().all(|draft| draft.updates.len() == 20));
}

#[test]
fn a_reading_with_endless_values_fits_a_batch_and_ends_on_the_last() {
    let mut topics = Topics::default();
    for record in 0..10 {
        topics.produce(0, 0, (0..1000).map(|number| reading("readings", 0, 0, 1000 * record + number)).collect());
    }
    let (updates, ..) = topics.outcome(0);
    assert!(updates.len() < 2000 && updates.last().map(int) == Some(9999));
}

#[test]
fn a_disputed_reading_is_listed_with_the_command_that_settles_it() {
    let mut topics = Topics::default();
    topics.produce(0, 0, reading("readings", 7, 0, 9000));
    topics.produce(1, 1, reading("readings", 7, 0, Json::Null));
    let (updates, listed, _) = topics.outcome(0);
    assert!(updates.is_empty() && listed.len() == 2);
    for (entry, value) in listed.iter().zip(["9000", "null"]) {
        let command = format!("`wavefront write readings {value} --key=7 --at=2027-01-06T12:00:00Z --revision=0`");
        assert!(entry["causes"][0].as_str().unwrap().contains(&command), "{entry}");
    }
}

#[test]
fn a_timestamp_in_the_future_orders_no_undated_value_against_another_partitions() {
    let (routes, catalog) = (routes(), Catalog::with(&SOURCES, 0));
    for (source, partitions, counted) in
        [("level", [0, 1], &[2][..]), ("level", [0, 0], &[1, 2]), ("events", [0, 1], &[2, 1])]
    {
        let mut round = Round::new(&routes, None);
        for ((offset, partition), ahead_ms) in (0..).zip(partitions).zip([3_600_000, 0]) {
            let message = Message {
                topic: routes[1].topic.clone(),
                payload: json!({"s": source, "k": 0, "v": offset + 1}).to_string().into(),
                place: Some(Place { partition, offset }),
                timestamp_ms: Some(crate::moment::now_ms() as i64 + ahead_ms),
                ..Message::default()
            };
            round.add(message, &mut Folds::default()).unwrap();
        }
        let (draft, _) = round.sort(&mut Folds::default()).unwrap().draft(&catalog, usize::MAX).unwrap();
        assert_eq!(Vec::from_iter(draft.updates.iter().map(int)), counted);
        assert_eq!(draft.aside.len(), 2 - counted.len());
    }
}

#[test]
fn a_round_that_spills_comes_back_sorted() {
    let (routes, catalog, count) = (routes(), Catalog::with(&SOURCES, 0), 500);
    let (mut topics, mut round) = (Topics::default(), Round::new(&routes, None));
    // The blanks make a few rows fill several files.
    let padded = |value: u64| format!("{value}{}", " ".repeat(200_000));
    (0..count).map(|n| n * 7919 % count).for_each(|n| topics.produce(0, 0, reading("readings", 0, n, padded(n))));
    topics.produce(0, 0, json!("bad"));
    topics.0[0].drain(..).for_each(|record| round.add(record, &mut Folds::default()).unwrap());
    let (draft, _) = round.sort(&mut Folds::default()).unwrap().draft(&catalog, usize::MAX).unwrap();
    assert!(draft.updates.iter().map(int).eq(0..count as i64));
    assert_eq!(listed(&[draft])[0]["payload"], "\"bad\"");
}
