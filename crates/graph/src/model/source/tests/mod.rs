mod model;
mod repeats;
mod upgrades;

use super::{Rules, Sources};
use crate::model::graph::SourceSetup;
use crate::storage::chunk::scoped;
use crate::storage::store::Sample;
use crate::{Cause, Change, Data, Fact, Merge, OnConflict, SavedState, Sender, SourceOptions, Value, WaveTime};

const NOON_MS: u64 = 1_799_236_800_000;
const MINUTE_MS: u64 = 60_000;
const RULES: Rules = Rules {
    remember: 100,
    spared_ms: 0,
    expiry: None,
    ahead_ms: 0,
    keeps_undated: false,
    mended_from_ms: None,
    untraced_ms: 0,
    dial: None,
    rule_set: crate::RuleSet::NEWEST,
};
const PLAIN: Sender = file(0);

const fn file(origin: u64) -> Sender {
    Sender { origin, doubted_before_ms: 0, on_conflict: OnConflict::SetAside }
}

fn fact(key: u64, at_ms: u64, int: Option<i64>) -> Fact {
    Fact { key, at_ms, until_ms: None, value: int.map(Value::Int), revision: 0, is_replaced: false }
}

/// One source, driven as an engine does.
struct Driven {
    sources: Sources,
    setup: SourceSetup,
    rules: Rules,
    wave: u64,
    changes: Vec<Change<Value>>,
}

impl Driven {
    fn new(merge: Merge, initial: Value, rules: Rules) -> Self {
        let value_type = if matches!(initial, Value::Int(_)) { i64::TYPE } else { f64::TYPE };
        let setup =
            SourceSetup { value_type, merge, initial, options: SourceOptions::default(), role: Default::default() };
        let mut sources = Sources::default();
        sources.push(&setup, rules, true);
        Self { sources, setup, rules, wave: 0, changes: Vec::new() }
    }

    fn wave(&mut self, time: impl Into<WaveTime>, write: impl FnOnce(&mut Sources, &mut Vec<Change<Value>>)) {
        self.wave += 1;
        self.changes.clear();
        self.sources.begin(self.wave, time.into());
        while self.sources.release(&mut self.changes).is_some() {}
        write(&mut self.sources, &mut self.changes);
        while self.sources.settle_crowds(&mut self.changes).is_some() {}
        self.sources.settle(0);
        self.sources.end_wave();
    }

    /// In a wave of its own at noon. Gives the cause for which it is set aside.
    fn take(&mut self, fact: Fact, sender: Sender) -> Option<Cause> {
        self.wave(NOON_MS, |sources, changes| sources.take(0, fact, sender, changes));
        self.causes().pop()
    }

    /// Of the last wave.
    fn causes(&self) -> Vec<Cause> {
        let listed = self.sources.aside(0).into_iter().flat_map(|aside| &aside.readings);
        listed.filter(|aside| aside.wave == self.wave).map(|aside| aside.cause).collect()
    }

    fn values(&self, key: u64) -> Vec<Value> {
        self.sources.series(0).since(key, 0).map(|Sample { value, .. }| value).collect()
    }

    fn save(&self) -> SavedState {
        let mut root = Vec::new();
        let ((), chunks) = scoped(&[], || self.sources.saver().save(0, &self.setup, &mut root));
        SavedState { root: root.into(), chunks }
    }

    fn restore(&mut self, saved: &SavedState) {
        let value = self.sources.value(0).map_or(self.setup.initial.clone(), Result::unwrap);
        self.sources = Sources::default();
        let rest = scoped(&saved.chunks, || self.sources.restore(&self.setup, self.rules, true, &value, &saved.root)).0;
        assert_eq!(rest, Ok(&[][..]));
    }
}

#[test]
fn a_source_that_begins_to_keep_undated_updates_goes_on_from_the_last_that_it_knows() {
    for (merge, known) in
        [(Merge::SumByKey, [&[1, 4][..], &[3]]), (Merge::Last, [&[4], &[3]]), (Merge::Sum, [&[4], &[]])]
    {
        let mut source = Driven::new(merge, Value::Int(0), RULES);
        for (key, int) in [(1, 1), (20, 2), (20, 3)] {
            source.wave(NOON_MS + int as u64, |sources, _| sources.write_int(0, key, int));
        }
        assert_eq!(source.sources.kept_from_ms(0), NOON_MS + 4);
        source.rules.keeps_undated = true;
        source.restore(&source.save());
        source.wave(NOON_MS + 9, |sources, _| sources.write_int(0, 1, 4));
        assert_eq!(
            [1, 20].map(|key| source.values(key)),
            known.map(|it| Vec::from_iter(it.iter().map(|&it| Value::Int(it))))
        );
        assert_eq!(source.sources.kept_from_ms(0), NOON_MS + 4);
    }
}

#[test]
fn a_conversion_reaches_kept_expired_held_replaced_and_superseded_values() {
    let mut source = Driven::new(Merge::Last, Value::Int(0), Rules { remember: 2, ahead_ms: 9 * MINUTE_MS, ..RULES });
    source.wave(NOON_MS - 3, |sources, _| sources.write_int(0, 0, 6));
    for (at_ms, int) in [(NOON_MS - 3, 1), (NOON_MS - 2, 2), (NOON_MS - 1, 3), (NOON_MS - 1, 4), (NOON_MS + 99_000, 5)]
    {
        source.take(fact(0, at_ms, Some(int)), PLAIN);
    }
    let (saved, tenfold) = (source.save(), |value: &Value| Ok(Value::Int(10 * value.stable_hash() as i64)));
    let (root, chunks) = super::convert(&saved.root, &saved.chunks, tenfold).unwrap();
    source.restore(&SavedState { root: root.into(), chunks });
    assert_eq!(source.values(0), [10, 20, 40].map(Value::Int));
    assert_eq!(source.take(fact(0, NOON_MS - 1, Some(30)), file(1)), Some(Cause::Conflict));
    assert_eq!(
        [3, 2, 1].map(|age| source.take(fact(0, NOON_MS - age, None), PLAIN)),
        [Some(Cause::Forgotten), None, None]
    );
    assert_eq!(source.sources.int(0), Some(60));
    source.wave(NOON_MS + 99_000, |_, _| {});
    assert_eq!(source.sources.int(0), Some(50));
}
