use super::*;
use crate::folds::Folds;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Draws;
use serde_json::{Value as Json, json};
use std::collections::BTreeSet;
use wavefront_graph::{Engine, Graph, Kinds, SignalId, Value};

const NOON_MS: u64 = 1_799_236_800_000;
const HOUR_MS: u64 = 3_600_000;
/// Each has one reading, so its value is that reading's.
const SOURCES: [(&str, &str, Merge); 3] =
    [("a", "int", Merge::Last), ("b", "int", Merge::Last), ("c", "int", Merge::Last)];

fn routes(rest: &str) -> [Route; 1] {
    [toml::from_str(&format!("topic = '{{s}}'\nsource = '{{s}}'\ntime = 'at'\n{rest}")).unwrap()]
}

fn message(source: &str, body: Json) -> Message {
    Message { topic: source.into(), payload: body.to_string().into(), ..Message::default() }
}

fn run<'a>(routes: &'a [Route], messages: &[Message]) -> Run<'a> {
    let read = |message: &Message| (message.clone(), Rows::of(message, routes, &mut Folds::default()));
    Run { routes, origin: 7, messages: messages.iter().map(read).collect() }
}

/// A connector that keeps nothing between two runs, and the engine that it writes to.
struct Bench {
    engine: Engine,
    wave: u64,
    now_ms: u64,
    routes: [Route; 1],
    catalog: Catalog,
    note: Vec<u8>,
}

impl Bench {
    fn new(remember: u32) -> Self {
        let spec = json!({"sources": SOURCES.map(|(name, ..)| json!({"name": name, "remember": remember}))});
        let graph = Graph::new(&serde_json::from_value(spec).unwrap(), &Kinds::standard()).unwrap();
        let (all, routes) = (Vec::from_iter(graph.ids()), routes("value = 'x'"));
        let (engine, note) =
            (Engine::new(graph.into(), &all, &mut |_| None).unwrap(), note::encode(&Doubts::none(&routes)));
        Self { engine, wave: 0, now_ms: NOON_MS, routes, catalog: Catalog::with(&SOURCES[..2], 0), note }
    }

    fn save(&mut self, draft: Draft) {
        self.wave += 1;
        self.engine.begin(self.wave, self.now_ms + self.wave);
        self.engine.set_sender(draft.sender);
        for update in draft.updates {
            self.engine.write_update(self.engine.slot(update.source).unwrap(), update);
        }
        self.engine.run(&mut |_, _| {});
        draft.note.into_iter().for_each(|note| self.note = note);
    }

    /// Tells how much was set aside, by either.
    fn deliver(&mut self, messages: &[Message]) -> u64 {
        let mut doubts = note::decode::<Doubts>(&self.note).unwrap().carried_to(&self.routes, self.now_ms);
        let drafts = run(&self.routes, messages).drafts(&mut doubts, &self.catalog, self.now_ms);
        let (before, listed) =
            (self.engine.set_aside_count(), drafts.iter().map(|it| it.aside.len() as u64).sum::<u64>());
        drafts.into_iter().for_each(|draft| self.save(draft));
        self.engine.set_aside_count() - before + listed
    }

    fn values(&self) -> [i64; 3] {
        [0, 1, 2].map(|id| if let Some(&Value::Int(value)) = self.engine.value(SignalId(id)) { value } else { 0 })
    }
}

#[test]
fn no_repeat_changes_a_value_and_news_counts_unless_it_could_be_one() {
    for seed in 0..500 {
        let mut draws = Draws::seed_from_u64(seed);
        let remember = [2, 100][seed as usize % 2];
        let (mut bench, mut sent) = (Bench::new(remember), vec![]);
        // Of each reading: its time, the values that it has been sent with, and whether it may have been read otherwise.
        let (mut times, mut seen, mut is_doubted) = ([None; 3], [const { BTreeSet::new() }; 3], [false; 3]);
        for _ in 0..60 {
            bench.now_ms += HOUR_MS;
            let (at, [x, y]) = (draws.random_range(0..3), [(); 2].map(|()| draws.random_range(1..12)));
            let before = bench.values();
            match draws.random_range(0..30) {
                0 => {
                    bench.routes =
                        routes(if bench.routes[0].value == Some("x".into()) { "value = 'y'" } else { "value = 'x'" });
                    bench.deliver(&[]);
                    is_doubted = times.map(|time| time.is_some());
                }
                1 => bench.catalog = Catalog::with(&SOURCES, 1),
                2..6 => {
                    let at_ms = Some(*times[at].get_or_insert(bench.now_ms));
                    let updates = vec![Update { at_ms, ..Update::new(SignalId(at as u32), 0, Value::Int(x)) }];
                    bench.save(Draft { updates, ..Draft::default() });
                    seen[at].insert(x);
                }
                6..16 => {
                    let body = json!({"at": times[at].get_or_insert(bench.now_ms), "x": x, "y": y});
                    let value = body[bench.routes[0].value.as_ref().unwrap()].as_i64().unwrap();
                    sent.push(message(SOURCES[at].0, body));
                    let aside = bench.deliver(&sent[sent.len() - 1..]);
                    is_doubted[at] |= bench.catalog.find(SOURCES[at].0).is_err();
                    let is_plain_news = seen[at].insert(value) && !is_doubted[at] && remember == 100;
                    assert!(bench.values()[at] == value || aside == 1 && !is_plain_news, "seed {seed}");
                }
                _ => {
                    let count = draws.random_range(0..=sent.len());
                    bench.deliver(&Vec::from_iter((0..count).map(|_| sent[draws.random_range(0..sent.len())].clone())));
                    assert!(before.iter().zip(bench.values()).all(|(&old, new)| old == 0 || old == new), "seed {seed}");
                }
            }
        }
    }
}

#[test]
fn events_need_at_least_once_and_then_go_without_an_identity() {
    let draft = |rest| {
        let (routes, catalog) = (routes(rest), Catalog::with(&[("a", "int", Merge::Sum)], 0));
        let run = run(&routes, &[message("a", json!({"at": NOON_MS, "x": 1}))]);
        run.drafts(&mut Doubts::none(&routes), &catalog, NOON_MS).remove(0)
    };
    assert!(format!("{:?}", draft("value = 'x'").aside).contains("`sum` source"));
    assert_eq!(draft("value = 'x'\nrevision = 'x'\nat_least_once = true").updates[0].revision, 0);
}

#[test]
fn a_bad_value_casts_doubt_only_once_its_source_has_another_type() {
    let routes = routes("value = 'x'");
    let mut doubts = Doubts::none(&routes);
    let mut doubted_ms = |value_type, x: f64| {
        let catalog = Catalog::with(&[("a", value_type, Merge::Last)], 0);
        let drafts =
            run(&routes, &[message("a", json!({"at": NOON_MS, "x": x}))]).drafts(&mut doubts, &catalog, NOON_MS);
        drafts[0].sender.doubted_before_ms
    };
    assert_eq!([doubted_ms("int", 1.5), doubted_ms("int", 2.0), doubted_ms("float", 1.5)], [0, 0, NOON_MS + 1]);
}

#[test]
fn a_changed_table_also_doubts_prices_that_came_before_their_time() {
    let (old, new, catalog) = (routes("value = 'x'"), routes("value = 'y'"), Catalog::with(&SOURCES, 0));
    let price = |hours| [message("a", json!({"at": NOON_MS + hours * HOUR_MS, "x": 1, "y": 2}))];
    let mut doubts = Doubts::none(&old);
    run(&old, &[price(24), price(10_000)].concat()).drafts(&mut doubts, &catalog, NOON_MS);
    let mut doubts = doubts.carried_to(&new, NOON_MS);
    let senders = [24, 25].map(|hours| run(&new, &price(hours)).drafts(&mut doubts, &catalog, NOON_MS)[0].sender);
    assert_eq!(senders.map(|sender| sender.doubted_before_ms > 0), [true, false]);
}

#[test]
fn any_number_of_missing_sources_fit_a_note_and_stay_in_doubt() {
    let (routes, names) = (routes("value = 'x'"), Vec::from_iter((0..10_000).map(|number| format!("m{number}"))));
    let messages: Vec<_> =
        (0..).zip(&names).map(|(ms, name)| message(name, json!({"at": NOON_MS + ms, "x": 1}))).collect();
    let mut doubts = Doubts::none(&routes);
    for part in messages.chunks(100) {
        let drafts = run(&routes, part).drafts(&mut doubts, &Catalog::with(&SOURCES, 0), NOON_MS);
        assert!(drafts[0].note.as_ref().unwrap().len() < 49_000);
    }
    let catalog = Catalog::with(&Vec::from_iter(names.iter().map(|name| (name.as_str(), "int", Merge::Last))), 1);
    assert!(run(&routes, &messages).messages.iter().all(|(_, read)| doubts.cover(&read.rows[0], &catalog)));
}
