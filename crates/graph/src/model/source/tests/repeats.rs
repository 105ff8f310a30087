//! Files and brokers deliver again. Every short history of that is tried, and long ones by seed.

use super::*;
use crate::Provenance;
use crate::past::memory::{self, DatedUpdate, Memory, Taken};
use itertools::{Itertools, iproduct};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;

type Delivery = (Fact, Sender);

fn deliveries(ages: &[u64], spans: &[Option<u64>], ints: &[Option<i64>]) -> Vec<Delivery> {
    let delivery = |(age, span, &int, sender): (&u64, &Option<u64>, _, _)| {
        (Fact { until_ms: span.map(|span| NOON_MS - age + span), ..fact(0, NOON_MS - age, int) }, sender)
    };
    iproduct!(ages, spans, ints, [PLAIN, file(1)]).map(delivery).collect()
}

fn histories<T: Clone>(steps: &[T], len: usize) -> impl Iterator<Item = Vec<T>> {
    std::iter::repeat_n(steps.iter().cloned(), len).multi_cartesian_product()
}

/// Given whether each delivery changes anything, or `None` if it is set aside, and so may be sent again.
fn a_repeat_changes_something(history: &[Delivery], mut changes: impl FnMut(Delivery) -> Option<bool>) -> bool {
    let mut taken = Vec::new();
    history.iter().any(|(fact, sender)| {
        let (is_repeat, changes) = (*sender != PLAIN && taken.contains(&fact), changes((fact.clone(), *sender)));
        taken.extend(changes.map(|_| fact));
        is_repeat && changes == Some(true)
    })
}

fn check_readings(history: &[Delivery], remember: u32) {
    let (mut source, mut had) = (Driven::new(Merge::Last, Value::Int(0), Rules { remember, ..RULES }), Vec::new());
    let changes = |(fact, sender): Delivery| {
        let is_new = !had.contains(&(fact.at_ms, fact.value.clone()));
        had.push((fact.at_ms, fact.value.clone()));
        let cause = source.take(fact, sender);
        assert!(!(is_new && remember == RULES.remember && cause == Some(Cause::Conflict)), "{history:?}");
        cause.is_none_or(|cause| cause.split().0 == Cause::Overlap).then_some(!source.changes.is_empty())
    };
    assert!(!a_repeat_changes_something(history, changes), "remember {remember}: {history:?}");
}

#[test]
fn no_repeat_of_a_reading_changes_anything_and_a_new_value_is_no_conflict() {
    let points = deliveries(&[9, 5], &[None], &[Some(5), Some(7), None]);
    let spans = deliveries(&[9], &[None, Some(1), Some(2)], &[Some(5), Some(7)]);
    for history in histories(&points, 4).chain(histories(&spans, 4)) {
        [1, RULES.remember].into_iter().for_each(|remember| check_readings(&history, remember));
    }
    let all = deliveries(&[9, 8, 5], &[None, Some(1), Some(2)], &[Some(5), Some(7), Some(9), None]);
    for seed in 0..3000 {
        let random = &mut Random::seed_from_u64(seed);
        let mut history = (0..30).map(|_| all.choose(random).unwrap().clone()).collect_vec();
        history.iter_mut().for_each(|(fact, _)| fact.revision = random.random_ratio(1, 6).into());
        check_readings(&history, *[1, 2, 4, RULES.remember].choose(random).unwrap());
    }
}

#[test]
fn by_the_past_rules_a_repeat_of_a_reading_could_undo_a_correction() {
    let rules = memory::OldRules { remember: 100, has_identity: true, ahead_ms: 0, rule_set: crate::RuleSet::Three };
    assert!(histories(&deliveries(&[9], &[None], &[Some(5), Some(7)]), 3).any(|history| {
        let mut memory = Memory::default();
        a_repeat_changes_something(&history, |(Fact { key, at_ms, value, revision, .. }, sender)| {
            let provenance = Provenance { file: sender.origin, ..Provenance::default() };
            let reading = DatedUpdate { key, at_ms, value: value.unwrap(), revision };
            Some(matches!(memory.take(reading, provenance, rules, 1, NOON_MS), Taken::Changed(_)))
        })
    }));
}

#[test]
fn a_conflict_arises_from_a_files_own_rows_or_from_doubt_and_can_be_settled() {
    let (mut source, row) = (Driven::new(Merge::Last, Value::Int(0), RULES), |int| fact(0, NOON_MS - 9, Some(int)));
    let answering = |on_conflict| Sender { on_conflict, ..file(1) };
    let steps = [
        (row(7), file(1), None, 7),
        (Fact { is_replaced: true, ..row(5) }, file(1), None, 7),
        (row(5), file(2), Some(Cause::Conflict), 7),
        (row(6), Sender { doubted_before_ms: NOON_MS, ..file(2) }, Some(Cause::Conflict), 7),
        (row(5), answering(OnConflict::SameEvents), None, 7),
        (row(5), answering(OnConflict::AllNew), None, 5),
        (Fact { revision: 1, ..row(7) }, PLAIN, None, 7),
        (row(5), file(1), None, 7),
    ];
    for (step, (fact, sender, cause, int)) in steps.into_iter().enumerate() {
        assert_eq!((source.take(fact, sender), source.sources.int(0)), (cause, Some(int)), "step {step}");
    }
}

/// Each step imports a file of so many equal rows.
#[test]
fn an_imported_event_counts_once_or_is_a_conflict_until_someone_says_which() {
    let answers = [OnConflict::SetAside, OnConflict::AllNew, OnConflict::SameEvents];
    for history in histories(&iproduct!(1..=3, 1..=3, answers).collect_vec(), 3) {
        let mut source = Driven::new(Merge::Sum, Value::Int(0), Rules { remember: 1, ..RULES });
        let mut counted = Vec::new();
        for &(origin, rows, on_conflict) in &history {
            // A trial, a run that is cut short, and a whole one.
            for (is_replaced, rows) in [(true, rows), (false, 1), (false, rows)] {
                for revision in 1..=rows {
                    let event = Fact { revision, is_replaced, ..fact(0, NOON_MS - 9, Some(1)) };
                    let cause = source.take(event, Sender { on_conflict, ..file(origin) });
                    let (is_repeat, is_beyond) =
                        (counted.contains(&(origin, revision)), revision > counted.len() as u64);
                    let is_conflict = !is_repeat && !is_beyond && on_conflict == OnConflict::SetAside;
                    if !is_replaced && !is_repeat && (is_beyond || on_conflict == OnConflict::AllNew) {
                        counted.push((origin, revision));
                    }
                    let right = (is_conflict.then_some(Cause::Conflict), counted.len() as i64);
                    assert_eq!((cause, source.sources.int(0).unwrap_or(0)), right, "{history:?}");
                }
            }
            source.take(fact(0, NOON_MS - origin, Some(0)), PLAIN);
            source.restore(&source.save());
        }
        if history.iter().all(|step| step.2 != OnConflict::AllNew) {
            assert_eq!(source.sources.int(0), history.iter().map(|step| step.1 as i64).max(), "{history:?}");
        }
    }
}
