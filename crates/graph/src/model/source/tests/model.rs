//! A source against a model that works everything out anew from the facts that were accepted.

use super::*;
use crate::RuleSet;
use crate::storage::chunk::set_chunk_bytes;
use itertools::Itertools;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

/// The key, `at_ms` and `until_ms`.
type Id = (u64, u64, Option<u64>);

fn id(fact: &Fact) -> Id {
    (fact.key, fact.at_ms, fact.until_ms)
}

fn end_ms((_, at_ms, until_ms): Id) -> u64 {
    until_ms.unwrap_or(at_ms + 1)
}

fn overlap(one: Id, other: Id) -> bool {
    one.0 == other.0 && one.2 > Some(other.1) && other.2 > Some(one.1)
}

#[derive(Default)]
struct Model {
    has_events: bool,
    is_six: bool,
    accepted: Vec<Fact>,
    due: BTreeSet<Id>,
    /// By their indexes among the accepted.
    due_events: BTreeSet<usize>,
    expired: BTreeSet<Id>,
    /// Each with its wave's time and its key.
    undated: Vec<(u64, u64, Value)>,
}

impl Model {
    fn standing(&self, (key, at_ms, until_ms): Id) -> &Fact {
        let own = |it: &&Fact| (it.key, it.at_ms) == (key, at_ms) && (it.until_ms.is_none() || it.until_ms == until_ms);
        self.accepted.iter().filter(own).max_by_key(|fact| fact.revision).unwrap()
    }

    fn counted(&self) -> Vec<(Id, Value)> {
        if self.has_events {
            let events = self.due_events.iter().map(|&index| &self.accepted[index]);
            return events.filter_map(|event| Some((id(event), event.value.clone()?))).collect();
        }
        let rank = |it: Id| (self.standing(it).revision, Reverse(end_ms(it) - it.1), it.1);
        let beats = |other: Id, one: Id| match one.2 {
            None => (other.0, other.1) == (one.0, one.1) && other.2.is_some(),
            Some(_) => overlap(one, other) && self.standing(other).value.is_some() && rank(other) > rank(one),
        };
        let counting = self.due.iter().filter(|&&one| !self.due.iter().any(|&other| beats(other, one)));
        counting.filter_map(|&it| Some((it, self.standing(it).value.clone()?))).collect()
    }

    fn horizon_ms(&self, key: u64) -> u64 {
        self.expired.iter().filter(|it| it.0 == key).map(|&it| end_ms(it)).max().unwrap_or(0)
    }

    fn is_forgotten(&self, it: Id, is_withdrawn: bool) -> bool {
        let horizon_ms = self.horizon_ms(it.0);
        let may_change = |other: Id| self.is_six || is_withdrawn || self.counted().iter().any(|it| it.0 == other);
        it.1 < horizon_ms
            || self.due.iter().any(|&other| other.1 < horizon_ms && overlap(it, other) && may_change(other))
    }

    fn begin(&mut self, clock_ms: u64) {
        let is_over = |fact: &Fact| fact.until_ms.unwrap_or(fact.at_ms) <= clock_ms;
        self.due_events.extend(self.accepted.iter().positions(is_over));
        for it in self
            .accepted
            .iter()
            .filter(|it| is_over(it))
            .map(id)
            .unique()
            .sorted_by_key(|it| (it.2.unwrap_or(it.1), *it))
        {
            if !self.is_forgotten(it, self.standing(it).value.is_none()) {
                self.due.insert(it);
            } else if !self.due.contains(&it) {
                self.accepted.retain(|fact| id(fact) != it);
            }
        }
    }

    fn take(&mut self, fact: &Fact, rules: Rules, clock_ms: u64) {
        let same_time = self.due.iter().copied().filter(|it| (it.0, it.1, None) == id(fact));
        let is_forgotten = same_time.chain([id(fact)]).any(|it| self.is_forgotten(it, fact.value.is_none()));
        if fact.at_ms > clock_ms + rules.ahead_ms.max(MINUTE_MS) || is_forgotten {
            return;
        }
        if fact.until_ms.unwrap_or(fact.at_ms) <= clock_ms + MINUTE_MS {
            self.due.insert(id(fact));
            self.due_events.insert(self.accepted.len());
        }
        self.accepted.push(fact.clone());
    }

    fn expire(&mut self, key: u64, remember: u32, clock_ms: u64) {
        loop {
            let kept = self.due.difference(&self.expired).copied().filter(|it| it.0 == key).collect_vec();
            let oldest = kept.iter().filter(|it| it.1 == kept[0].1);
            if self.has_events || kept.len() <= remember as usize || oldest.clone().any(|&it| end_ms(it) > clock_ms) {
                return;
            }
            self.expired.extend(oldest);
        }
    }

    /// The time, key, end and value of each, and whether it is dated, in the order in which they stand.
    fn samples(&self) -> Vec<(u64, u64, Option<u64>, Value, bool)> {
        let dated = self.counted().into_iter().sorted_by_key(|(it, value)| (it.1, it.0, int(value), it.2));
        let dated = dated.map(|((key, at_ms, until_ms), value)| (at_ms, key, until_ms, value, true));
        let undated = self.undated.iter().map(|(time_ms, key, value)| (*time_ms, *key, None, value.clone(), false));
        dated.chain(undated).sorted_by_key(|sample| sample.0).collect()
    }
}

fn int(value: &Value) -> i64 {
    match *value {
        Value::Float(float) => float as i64,
        _ => value.stable_hash() as i64,
    }
}

fn any_fact(random: &mut Random, now_ms: u64, (spans, step_ms): (f64, u64), number: fn(i64) -> Value) -> Fact {
    let at_ms = (now_ms / step_ms + 4 - random.random_range(0..14)) * step_ms;
    let until_ms = random.random_bool(spans).then(|| at_ms + step_ms * [1, 1, 2, 5].choose(random).unwrap());
    let value = random.random_ratio(4, 5).then(|| number(*[-2, 0, 1, 7, 1 << 40].choose(random).unwrap()));
    let (key, revision) = (*[0, 0, 3, 1 << 50].choose(random).unwrap(), random.random_range(0..5) / 2);
    Fact { key, at_ms, until_ms, value, revision, is_replaced: false }
}

fn check(source: &Driven, model: &Model, followed: &BTreeMap<(Id, i64), usize>, seed: u64) {
    let counts = model.counted().into_iter().map(|(id, value)| (id, int(&value))).counts();
    assert_eq!(*followed, BTreeMap::from_iter(counts), "seed {seed}");
    let (samples, series) = (model.samples(), source.sources.series(0));
    let ints = samples.iter().map(|sample| (sample.1, int(&sample.3)));
    let value = ints.clone().next_back().map(|(_, last)| match source.setup.merge {
        Merge::Last => last,
        Merge::Sum => 100 + ints.map(|(_, int)| int).sum::<i64>(),
        Merge::SumByKey => 100 + BTreeMap::from_iter(ints).values().sum::<i64>(),
    });
    assert_eq!(source.sources.value(0).map(|value| int(&value.unwrap())), value, "seed {seed}");
    let shown = |it: Sample| (it.time_ms, it.key, it.until_ms, it.value, it.arrival.is_none());
    let (from_ms, mut kept) = (source.sources.kept_from_ms(0), Vec::new());
    series.kept(from_ms..u64::MAX, &mut |sample| kept.push(shown(sample)));
    let right = samples.iter().filter(|it| it.2.unwrap_or(it.0 + 1) > from_ms);
    assert!(kept.len() == right.clone().count() && right.clone().all(|it| kept.contains(it)), "seed {seed}");
    for key in samples.iter().map(|it| it.1).unique().filter(|_| source.rules.keeps_undated) {
        let mut own = samples.iter().filter(|it| it.1 == key).cloned().collect_vec();
        let sequence = series.since(key, 0).map(shown).collect_vec();
        // An event that came too late is left out, even if it lies after the floor in the same millisecond.
        own.retain(|it| !model.has_events || it.0 >= series.whole_from_ms(key) || sequence.contains(it));
        let missing = own.strip_suffix(&sequence[..]).unwrap_or_else(|| panic!("seed {seed}: {sequence:?} of {own:?}"));
        assert!(!sequence.is_empty() && missing.iter().all(|it| it.0 < series.whole_from_ms(key)), "seed {seed}");
        assert!(series.before(key, u64::MAX).map(shown).eq(sequence.into_iter().rev()), "seed {seed}");
        assert!(model.has_events || series.dated.head(key).horizon_ms() == model.horizon_ms(key), "seed {seed}");
    }
}

/// Since version 7, readings without an end keep off the starts of intervals here. The oracle of `workload` judges the rest.
fn play((seed, rule_set): (u64, RuleSet)) {
    let (random, is_six) = (&mut Random::seed_from_u64(seed), rule_set == RuleSet::Six);
    set_chunk_bytes(1 << random.random_range(6..12));
    let merge = *[Merge::Last, Merge::SumByKey, Merge::Sum].choose(random).unwrap();
    let number = if random.random() { Value::Int } else { |int| Value::Float(int as f64) };
    let step_ms = *[MINUTE_MS, 30 * MINUTE_MS].choose(random).unwrap();
    let (remember, ahead_ms) = (*[1, 3, 8, 999].choose(random).unwrap(), random.random_range(0..2) * 3 * step_ms);
    let rules = Rules { remember, ahead_ms, keeps_undated: random.random_ratio(2, 3), rule_set, ..RULES };
    let [spans, undated] = [(); 2].map(|()| *[0.0, 0.1, 0.5, 0.9].choose(random).unwrap());
    let mut twins = [(); 2].map(|()| Driven::new(merge, number(100), rules));
    let (mut model, mut followed) =
        (Model { has_events: merge == Merge::Sum, is_six, ..Model::default() }, BTreeMap::new());
    let mut time = WaveTime::from(NOON_MS);
    for _ in 0..30 {
        let time_ms = time.time_ms + random.random_range(0..4) * step_ms / 2;
        time = time.then(time_ms, time_ms - u64::from(random.random_ratio(1, 9)) * 3 * step_ms);
        let (due, count) = (model.due.clone(), random.random_range(0..5));
        let updates =
            (0..count).map(|_| (any_fact(random, time_ms, (spans, step_ms), number), random.random_bool(undated)));
        let apart = |fact: Fact| Fact { at_ms: fact.at_ms + u64::from(!is_six && fact.until_ms.is_none()), ..fact };
        let updates =
            updates.map(|(fact, is_undated)| (fact.value.clone().filter(|_| is_undated), apart(fact))).collect_vec();
        model.begin(time.clock_ms());
        for (undated, fact) in &updates {
            match undated {
                Some(value) => model.undated.push((time_ms, fact.key, value.clone())),
                None => model.take(fact, rules, time.clock_ms()),
            }
        }
        (&model.due - &due).into_iter().for_each(|(key, ..)| model.expire(key, remember, time.clock_ms()));
        for twin in &mut twins {
            twin.wave(time, |sources, changes| {
                updates.iter().for_each(|(undated, fact)| match undated {
                    Some(value) => sources.write(0, fact.key, value),
                    None => sources.take(0, fact.clone(), PLAIN, changes),
                });
            });
        }
        for change in &twins[0].changes {
            let entry = |value| ((change.key, change.at_ms.unwrap(), change.until_ms), int(value));
            change.old.iter().for_each(|old| *followed.get_mut(&entry(old)).unwrap() -= 1);
            change.new.iter().for_each(|new| *followed.entry(entry(new)).or_insert(0_usize) += 1);
        }
        followed.retain(|_, count| *count > 0);
        check(&twins[0], &model, &followed, seed);
        // An edit may be dated at any time that the clocks have not reached.
        let unkept_ms = twins[0].sources.series(0).lost().dated.map_or(0, |lost| lost.end);
        assert!(unkept_ms <= time_ms, "seed {seed}");
        assert_eq!((twins[0].save(), &twins[0].changes), (twins[1].save(), &twins[1].changes), "seed {seed}");
        if random.random_ratio(1, 3) {
            twins[1].restore(&twins[0].save());
        }
    }
}

#[test]
fn changes_values_and_series_follow_from_the_facts_and_a_restored_twin_saves_the_same() {
    (0..1500).cartesian_product([RuleSet::Six, RuleSet::NEWEST]).for_each(play);
}

#[test]
fn what_counts_does_not_depend_on_the_order_of_arrival() {
    for seed in 0..500 {
        let random = &mut Random::seed_from_u64(seed);
        let facts = (0..25).map(|_| any_fact(random, NOON_MS, (0.6, MINUTE_MS << (seed % 8)), Value::Int));
        // Arrival decides only between two values of one time and revision.
        let value = |fact: &Fact| Some((fact.at_ms / MINUTE_MS + fact.revision * seed) as i64 % 5).filter(|&it| it > 0);
        let mut facts = facts.map(|fact| Fact { value: value(&fact).map(Value::Int), ..fact }).collect_vec();
        let outcomes = [PLAIN, PLAIN, file(1), file(2)].map(|sender| {
            let mut source = Driven::new(Merge::Last, Value::Int(0), RULES);
            facts.shuffle(random);
            facts
                .iter()
                .chain(&facts[..9])
                .for_each(|it| assert_ne!(source.take(it.clone(), sender), Some(Cause::Conflict)));
            let mut samples = Vec::new();
            source.sources.series(0).kept(0..u64::MAX, &mut |sample| samples.push(sample));
            (samples, source.sources.int(0))
        });
        assert!(outcomes.iter().all_equal(), "seed {seed}");
    }
}
