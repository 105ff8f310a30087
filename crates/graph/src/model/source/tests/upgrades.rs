//! States that the past engine saved.

use super::*;
use crate::past::engine::OldEngine;
use crate::past::upgrade::sources::upgrade;
use crate::{Graph, GraphSpec, Kinds, RuleSet, SignalId};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;

const ID: SignalId = SignalId(0);

fn past_engine(source: &str, rule_set: RuleSet, edited_ms: Option<u64>) -> OldEngine {
    let spec = GraphSpec::from_toml(&format!("sources = [{{ name = 's', {source} }}]")).unwrap();
    let graph = Graph::new(&spec, &Kinds::standard()).unwrap().under(rule_set).last_edited_by(edited_ms);
    OldEngine::new(graph.into(), &[ID], &mut |_| None).unwrap()
}

fn write(engine: &mut OldEngine, time_ms: u64, key: u64, value: Value, at_ms: Option<u64>) {
    engine.begin(time_ms, time_ms);
    engine.write(engine.slot(ID).unwrap(), key, value, at_ms, 0);
    engine.run(&mut |_, _| {});
}

fn upgraded(engine: &OldEngine, time_ms: u64) -> Driven {
    let (graph, mut state) = (engine.graph(), None);
    engine.save_each(|_, saved| state = Some(saved.into()));
    let rules = Rules { remember: graph.remember(ID), ahead_ms: graph.options(ID).ahead_ms, ..RULES };
    let sources = upgrade((graph, ID), &state.unwrap(), (rules, false), time_ms.into()).unwrap();
    let mut source = Driven { sources, ..Driven::new(graph.merge(ID), graph.initial(ID).clone(), rules) };
    source.restore(&source.save());
    source
}

#[test]
fn an_upgraded_source_goes_on_as_it_would_have() {
    for seed in 0..600 {
        let random = &mut Random::seed_from_u64(seed);
        let (merge, is_int) = (["last", "sum", "sum_by_key"].choose(random).unwrap(), random.random());
        let sort = if is_int { "int" } else { "float" };
        let entry = format!("merge = '{merge}', type = '{sort}', initial = 3, ahead_ms = 180000");
        let (mut engine, mut source) = (past_engine(&entry, RuleSet::Three, None), None);
        for step in 0..40 {
            let time_ms = NOON_MS + step * MINUTE_MS / 2;
            source = source.or_else(|| (step == seed % 30).then(|| upgraded(&engine, time_ms)));
            let (key, int) = (*[0, 2, 99].choose(random).unwrap(), *[0, 5, -7, 1 << 40].choose(random).unwrap());
            let value = if is_int { Value::Int(int) } else { Value::Float(int as f64) };
            let at_ms =
                random.random_ratio(2, 3).then(|| time_ms + 4 * MINUTE_MS - random.random_range(0..9) * MINUTE_MS);
            write(&mut engine, time_ms, key, value.clone(), at_ms);
            let Some(source) = &mut source else { continue };
            source.wave(time_ms, |sources, changes| match at_ms {
                Some(at_ms) => sources.take(0, Fact { value: Some(value), ..fact(key, at_ms, None) }, PLAIN, changes),
                None => sources.write(0, key, &value),
            });
            let value = source.sources.value(0).map_or(source.setup.initial.clone(), Result::unwrap);
            engine.save_each(|_, saved| assert_eq!(*saved.value, value, "seed {seed}"));
            assert_eq!(source.sources.aside(0).map_or(0, |aside| aside.count), engine.set_aside_count(), "seed {seed}");
        }
    }
}

#[test]
fn what_an_earlier_release_did_not_record_is_refused_and_the_rest_is_not() {
    let after = |entry: &str, rule_set, edited_ms, readings: &[(u64, i64)]| {
        let mut engine = past_engine(entry, rule_set, edited_ms);
        for (&(age, int), time_ms) in readings.iter().zip(NOON_MS - 50..) {
            write(&mut engine, time_ms, 0, Value::Int(int), Some(NOON_MS - age));
        }
        upgraded(&engine, NOON_MS)
    };
    let (row, conflict, forgotten) =
        (|age, int| fact(0, NOON_MS - age, Some(int)), Some(Cause::Conflict), Some(Cause::Forgotten));

    let often = (10..28).map(|int| (200, int)).chain([(100, 5), (100, 7)]).collect::<Vec<_>>();
    let mut source = after("initial = 0", RuleSet::Three, None, &often);
    assert_eq!([row(100, 5), row(100, 6), row(200, 10)].map(|it| source.take(it, file(1))), [conflict, None, conflict]);

    let mut source = after("initial = 0", RuleSet::Two, None, &[(100, 5), (100, 7)]);
    assert_eq!([row(100, 5), row(99, 1), row(99, 2)].map(|it| source.take(it, file(1))), [conflict, None, None]);

    let mut source = after("initial = 0", RuleSet::Two, Some(NOON_MS - 90), &[(100, 5), (80, 7)]);
    assert_eq!([row(100, 5), row(100, 6), row(80, 8)].map(|it| source.take(it, PLAIN)), [None, forgotten, None]);
    source.rules.mended_from_ms = Some(NOON_MS - 100);
    source.restore(&source.save());
    assert_eq!(source.take(row(100, 6), PLAIN), None);

    let mut source = after("remember = 2", RuleSet::Three, None, &[(300, 1), (200, 2), (100, 3)]);
    assert_eq!([row(300, 1), row(200, 9), row(100, 4)].map(|it| source.take(it, PLAIN)), [forgotten, forgotten, None]);
    assert_eq!(source.values(0), [2, 4].map(Value::Int));

    let mut source = after("merge = 'sum'", RuleSet::Three, None, &[(100, 5)]);
    let answers = [OnConflict::SetAside, OnConflict::SameEvents, OnConflict::Continues, OnConflict::SetAside];
    let causes =
        answers.map(|on_conflict| source.take(Fact { revision: 1, ..row(100, 5) }, Sender { on_conflict, ..file(1) }));
    assert_eq!((causes, source.sources.int(0)), ([conflict, conflict, None, None], Some(10)));
}
