//! Draws a graph, its edits and its facts. Each seed has only some of the features, which reaches deeper than a mix of all.

use crate::case::{Case, MINUTE_MS, START_MS, Step};
use crate::{exchanges, formulas, setting};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;
use std::collections::{BTreeMap, BTreeSet};
use wavefront_graph::{Graph, GraphSpec, Kinds, Merge, SignalId, SourceSpec, Update, Value};
use wavefront_workload::Accounts;

const QUARTER_MS: u64 = 15 * MINUTE_MS;

/// Each with the percentage of seeds that have it.
const FEATURES: [(&str, u32); 22] = [
    ("floats", 35),
    ("divisors", 35),
    ("prices_by_waves", 25),
    ("missing_prices", 25),
    ("expiry", 20),
    ("edits", 60),
    ("removals", 25),
    ("dated_edits", 60),
    ("plain_edits", 60),
    ("odd_times", 50),
    ("spans", 50),
    ("overlaps", 40),
    ("corrections", 70),
    ("equal_revisions", 25),
    ("withdrawals", 40),
    ("undated", 25),
    ("early", 30),
    ("glitches", 35),
    ("extremes", 5),
    ("outages", 15),
    ("wrong_clocks", 8),
    ("long", 4),
];

pub struct Drawn {
    seed: u64,
    features: BTreeSet<&'static str>,
    graph: GraphSpec,
    /// With the edits and the undated updates.
    waves: Vec<Step>,
    /// Each with its source, and the first wave that may have it.
    facts: Vec<(String, Update, usize)>,
}

impl Drawn {
    pub fn new(seed: u64) -> Self {
        let random = &mut Random::seed_from_u64(seed);
        let is_listed =
            |list, feature| setting(list).is_some_and(|all| all.split(',').any(|it| it == feature || it == "all"));
        let is_on = |&(name, percent): &(_, _)| {
            (random.random_ratio(percent, 100) && !is_listed("WITHOUT", name)) || is_listed("WITH", name)
        };
        let features = FEATURES.into_iter().filter(is_on).map(|(name, _)| name).collect();
        let mut drawn = Self { seed, features, graph: GraphSpec::default(), waves: vec![], facts: vec![] };
        drawn.graph = drawn.accounts().graph(random.random_range(2..16), random);
        exchanges::add_to(&mut drawn.graph, seed, random);
        formulas::add_to(&mut drawn.graph, seed, random);
        drawn.add_waves(random);
        drawn.add_edits(random).values().for_each(|source| drawn.add_facts(source, random));
        drawn
    }

    fn has(&self, feature: &str) -> bool {
        assert!(FEATURES.iter().any(|(name, _)| *name == feature));
        self.features.contains(feature)
    }

    /// Whether every order ends with the same facts.
    pub fn has_one_result(&self) -> bool {
        let has_undated_edits = self.has("edits")
            && (self.has("plain_edits") || self.has("removals") || self.has("floats") || !self.has("dated_edits"));
        !has_undated_edits
            && !["prices_by_waves", "expiry", "equal_revisions", "early", "wrong_clocks"].iter().any(|it| self.has(it))
    }

    fn accounts(&self) -> Accounts {
        Accounts {
            floats: self.has("floats"),
            divisors: self.has("divisors"),
            prices_by_waves: self.has("prices_by_waves"),
            missing_prices: self.has("missing_prices"),
            short_memories: self.has("expiry"),
            removals: self.has("removals"),
        }
    }

    /// The time between two regular readings. A long case spans days.
    fn step_ms(&self) -> u64 {
        if self.has("long") { 8 * QUARTER_MS } else { QUARTER_MS }
    }

    /// Up to so many steps.
    fn while_ms(&self, steps: u64, random: &mut Random) -> u64 {
        let regular_ms = random.random_range(0..=steps) * self.step_ms();
        match random.random_range(0..4) {
            0 if self.has("odd_times") => regular_ms + random.random_range(0..QUARTER_MS),
            1 if self.has("odd_times") => (regular_ms + random.random_range(0..3)).saturating_sub(1),
            _ => regular_ms,
        }
    }

    /// From somewhat before the first wave up to about the last.
    fn date_ms(&self, random: &mut Random) -> u64 {
        let (before, after) = (
            if self.has("long") { 100 } else { 4 },
            (self.waves[self.waves.len() - 1].time_ms - START_MS) / self.step_ms(),
        );
        START_MS - before * self.step_ms() + self.while_ms(before + after - 8, random)
    }

    /// The last ones come when all is due, and leave time for statements.
    fn add_waves(&mut self, random: &mut Random) {
        let (count, mut time_ms, mut behind_ms) = (random.random_range(3..20), START_MS, 0);
        for number in 0..count + 4 {
            time_ms +=
                if number == count { 8 * self.step_ms() } else { self.while_ms(u64::from(number < count), random) };
            if self.has("wrong_clocks") && random.random_ratio(1, 5) {
                behind_ms = *[0, 0, 1, QUARTER_MS, 5 * QUARTER_MS].choose(random).unwrap();
            }
            let follows_outage = self.has("outages") && random.random_ratio(1, 4);
            self.waves.push(Step { time_ms, behind_ms, follows_outage, ..Step::default() });
        }
    }

    /// Gives every source that any of the graphs has.
    fn add_edits(&mut self, random: &mut Random) -> BTreeMap<String, SourceSpec> {
        let mut graph = Graph::new(&self.graph, &Kinds::standard()).unwrap();
        let mut sources = self.graph.sources.clone();
        for number in 1..self.waves.len() {
            // A leader gives an edit's wave a later time than the wave before.
            if !self.has("edits")
                || !random.random_ratio(1, 3)
                || self.waves[number].time_ms == self.waves[number - 1].time_ms
            {
                continue;
            }
            let mut spec = graph.to_spec();
            exchanges::remove_watchers(&mut spec);
            for part in ["a", "b", "c"].into_iter().take(random.random_range(1..=3)) {
                self.accounts().change(&mut spec, &format!("{number}{part}"), random);
            }
            exchanges::add_to(&mut spec, self.seed, random);
            let Ok(new) = Graph::new(&spec, graph.kinds()) else { continue };
            let is_dated = self.has("dated_edits") && (!self.has("plain_edits") || random.random());
            let from_ms = is_dated.then(|| if random.random_ratio(1, 8) { 0 } else { self.date_ms(random) });
            self.waves[number].edit = Some((graph.edit_to(&new), from_ms));
            sources.extend(spec.sources);
            graph = new;
        }
        sources.into_iter().map(|source| (source.name.clone(), source)).collect()
    }

    fn add_facts(&mut self, source: &SourceSpec, random: &mut Random) {
        let keys = *[&[0][..], &[0], &[0, 1], &[3, 9, u64::MAX]].choose(random).unwrap();
        let has_spans =
            self.has("spans") && random.random_ratio(if source.name.contains("/amount/") { 3 } else { 1 }, 4);
        let adds_it = |wave: &Step| wave.edit.iter().flat_map(|it| &it.0.sources).any(|it| it.name == source.name);
        let is_founded = self.graph.sources.iter().any(|it| it.name == source.name);
        let added = self.waves.iter().position(adds_it).filter(|_| !is_founded).unwrap_or(0).min(self.waves.len() - 4);
        let mut revisions = BTreeMap::<_, u64>::new();
        for _ in 0..random.random_range(0..if self.has("long") { 300 } else { 14 }) {
            let (key, at_ms) = (*keys.choose(random).unwrap(), self.date_ms(random));
            if self.has("undated") && random.random_ratio(1, 3) {
                let wave = random.random_range(0..self.waves.len());
                let value = self.value(source, self.waves[wave].time_ms, random);
                self.waves[wave].updates.push((source.name.clone(), Update::new(SignalId(0), key, value)));
                continue;
            }
            let copies = if self.has("corrections") { *[1, 1, 2, 3].choose(random).unwrap() } else { 1 };
            for _ in (0..copies)
                .filter(|_| self.has("corrections") || !revisions.contains_key(&(key, at_ms)))
                .collect::<Vec<_>>()
            {
                let length_ms = if self.has("overlaps") { self.while_ms(4, random) } else { self.step_ms() };
                let until_ms = (has_spans && length_ms > 0).then_some(at_ms + length_ms);
                let is_withdrawn = self.has("withdrawals") && source.merge != Merge::Sum && random.random_ratio(1, 6);
                let value = (!is_withdrawn).then(|| self.value(source, at_ms, random));
                let next = revisions.entry((key, at_ms)).or_default();
                let revision = if self.has("equal_revisions") {
                    random.random_range(0..2)
                } else {
                    std::mem::replace(next, *next + 1)
                };
                let lead_ms = if self.has("early") { self.while_ms(2, random) + MINUTE_MS } else { 0 };
                let first = self.waves.partition_point(|wave| wave.time_ms + lead_ms < at_ms).max(added);
                let update = Update { at_ms: Some(at_ms), until_ms, revision, ..Update::new(SignalId(0), key, value) };
                self.facts.push((source.name.clone(), update, first));
            }
        }
    }

    /// A dial rises by about 1,000 in a quarter hour, and shows 0 again soon after the start.
    fn value(&self, source: &SourceSpec, at_ms: u64, random: &mut Random) -> Value {
        let shown = (at_ms as i64 - START_MS as i64) / 900 + random.random_range(0..100);
        let int = match (source.name.contains("/dial/"), random.random_range(0..24)) {
            (_, 0) if self.has("extremes") => *[i64::MIN, i64::MAX, 1 << 53, -1 << 61].choose(random).unwrap(),
            (_, 20..) if self.seed >= exchanges::FIRST_SEED => exchanges::NO_METER,
            (true, 1..5) if self.has("glitches") => {
                *[0, u32::MAX.into(), shown.abs() / 7, shown + 94_000].choose(random).unwrap()
            }
            (true, _) if self.has("glitches") => (shown + 96_000).rem_euclid(100_000),
            (true, _) => shown + 20_000,
            (false, _) => random.random_range(-20..100),
        };
        if source.value_type == "float" { Value::Float(int as f64 * 0.99) } else { Value::Int(int) }
    }

    /// The first is on time and in order, the second is all in one wave, and the others are late at random, and some twice.
    pub fn in_order(&self, order: usize) -> Case {
        let random = &mut Random::seed_from_u64(self.seed ^ (order as u64 + 1) << 48);
        let (mut waves, mut facts, last) = (self.waves.clone(), self.facts.clone(), self.waves.len() - 4);
        if order == 0 {
            facts.sort_by_key(|(_, update, _)| update.at_ms)
        } else {
            facts.shuffle(random)
        }
        for (source, update, first) in facts {
            let is_resent = order > 1 && !source.contains("/event/") && random.random_ratio(1, 8);
            for _ in 0..=usize::from(is_resent) {
                let wave = match order {
                    0 => first,
                    1 => last,
                    _ => random.random_range(first..=if order.is_multiple_of(2) { last.min(first + 2) } else { last }),
                };
                waves[wave].updates.push((source.clone(), update.clone()));
            }
        }
        waves.iter_mut().for_each(|wave| wave.restores = random.random_ratio(1, 5));
        Case { graph: self.graph.clone(), waves, cut_len: random.random_range(1..8), is_long: false }
    }
}
