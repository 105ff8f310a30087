//! Traffic for a graph with keys. Each source gets what suits its place in the graph.

use super::Draw;
use rand::Rng;
use rand::seq::IndexedRandom;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use wavefront_graph::{Graph, Merge, SignalId, Update};

const QUARTER_MS: u64 = 900_000;
const DAY_MS: u64 = 96 * QUARTER_MS;
/// History goes back no further, however much is kept.
const HISTORY_MS_MAX: u64 = 10 * DAY_MS;
/// How many keys a space has that mappings name.
const GROUPS: u64 = 3;
/// Half of all updates are of these first keys.
const BUSY_KEYS: u64 = 2;

#[derive(Clone, Copy, PartialEq)]
enum TrafficRole {
    Dial,
    /// It names one of so many signals or groups.
    Mapping(u64),
    Price,
    Other,
}

#[derive(Clone, Copy)]
struct Target {
    source: SignalId,
    role: TrafficRole,
    is_keyed: bool,
    is_of_groups: bool,
    step_ms: u64,
    has_intervals: bool,
    history_ms: u64,
}

/// Series and single readings, in order and late, with resends, corrections and withdrawals. Keys come one by one.
pub struct KeyedTraffic {
    targets: Vec<Target>,
    dated: f64,
    keys: u64,
    known_keys: u64,
    /// By source and key, the time of the next reading in order.
    next_ms: BTreeMap<(SignalId, u64), u64>,
    sent: Vec<(Target, Update)>,
    /// The first mappings and prices of a new key.
    queued: VecDeque<Update>,
}

fn role(graph: &Graph, source: SignalId) -> TrafficRole {
    let (mut seen, mut unvisited) = (BTreeSet::new(), vec![source]);
    while let Some(id) = unvisited.pop() {
        for &reader in graph.readers(id).iter().filter(|&&reader| graph.inputs(reader).contains(&id)) {
            match (graph.kind(reader), graph.inputs(reader)) {
                ("register", _) => return TrafficRole::Dial,
                ("lookup", &[first, plan, ..]) if first == source && graph.space(plan).is_none() => {
                    return TrafficRole::Mapping(graph.inputs(reader).len() as u64 - 1);
                }
                ("lookup" | "group_sum", &[first, _]) if first == source => return TrafficRole::Mapping(GROUPS),
                ("bill", &[first, ..]) if first == id => return TrafficRole::Price,
                _ => unvisited.extend((!graph.is_total(reader) && seen.insert(reader)).then_some(reader)),
            }
        }
    }
    TrafficRole::Other
}

/// Some are small, some scattered, and one is the greatest.
fn nth_key(nth: u64) -> u64 {
    match nth {
        4 => u64::MAX,
        _ if nth % 2 == 1 => nth.wrapping_mul(0x9E37_79B9_7F4A_7C15),
        _ => nth / 2,
    }
}

impl KeyedTraffic {
    /// Of all updates the share `dated` are readings, and of the meters' sources the share `intervals` get intervals.
    pub fn new(
        graph: &Graph,
        sources: &[SignalId],
        keys: u64,
        dated: f64,
        intervals: f64,
        random: &mut impl Rng,
    ) -> Self {
        let mapped = graph.ids().filter_map(|id| match graph.kind(id) {
            "group_sum" => graph.per(id),
            "lookup" => graph.per(graph.inputs(id)[1]),
            _ => None,
        });
        let spaces_of_groups = BTreeSet::from_iter(mapped);
        let target = |&source: &SignalId| {
            let role = role(graph, source);
            Target {
                source,
                role,
                is_keyed: graph.space(source).is_some(),
                is_of_groups: graph.per(source).is_some_and(|space| spaces_of_groups.contains(space)),
                step_ms: QUARTER_MS * [1, 4, 4].choose(random).expect("there are steps"),
                has_intervals: role == TrafficRole::Other && random.random_bool(intervals),
                history_ms: graph.retain_ms(source).unwrap_or(DAY_MS).min(HISTORY_MS_MAX),
            }
        };
        let (next_ms, sent, queued) = Default::default();
        Self { targets: sources.iter().map(target).collect(), dated, keys, known_keys: 0, next_ms, sent, queued }
    }

    /// The keys that it may write to, in the order in which they come.
    pub fn keys(count: u64) -> impl Iterator<Item = u64> {
        (0..count).map(nth_key)
    }

    /// The next update, when the clocks show this time.
    pub fn draw(&mut self, graph: &Graph, now_ms: u64, random: &mut impl Rng) -> Update {
        if self.known_keys < self.keys && (self.known_keys == 0 || random.random_range(0..200) < self.keys) {
            self.add_key(graph, now_ms, random);
        }
        if let Some(update) = self.queued.pop_front() {
            return update;
        }
        let weight = |target: &Target| match target.role {
            TrafficRole::Dial if target.is_keyed => 12,
            TrafficRole::Other if target.is_keyed => 6,
            TrafficRole::Mapping(_) => 2,
            _ => 1,
        };
        let target = *self.targets.choose_weighted(random, weight).expect("there is a source");
        let keys = if random.random() { self.known_keys.min(BUSY_KEYS) } else { self.known_keys };
        let key = match target {
            Target { is_keyed: false, .. } => 0,
            Target { is_of_groups: true, .. } => random.random_range(0..GROUPS),
            _ => nth_key(random.random_range(0..keys)),
        };
        if !random.random_bool(self.dated) {
            return Draw { source: target.source, key, value: target.value(key, now_ms, random) }.to_update(graph);
        }
        match self.sent.choose(random).filter(|_| random.random_ratio(1, 4)) {
            Some((target, earlier)) => target.revise(graph, earlier, random),
            None => self.read(graph, target, key, now_ms, random),
        }
    }

    /// Most keys have their mappings and prices from before their first reading.
    fn add_key(&mut self, graph: &Graph, now_ms: u64, random: &mut impl Rng) {
        let nth = self.known_keys;
        self.known_keys += 1;
        for target in self.targets.iter().filter(|it| matches!(it.role, TrafficRole::Mapping(_) | TrafficRole::Price)) {
            let key = if target.is_keyed && !target.is_of_groups { nth_key(nth) } else { nth };
            let is_new = if target.is_keyed { !target.is_of_groups || nth < GROUPS } else { nth == 0 };
            if is_new && random.random_bool(0.9 * self.dated) {
                let at_ms = now_ms.saturating_sub(target.history_ms + DAY_MS) / DAY_MS * DAY_MS;
                self.queued.push_back(target.series(graph, key, at_ms, 1, random));
            }
        }
    }

    fn read(&mut self, graph: &Graph, target: Target, key: u64, now_ms: u64, random: &mut impl Rng) -> Update {
        let Target { step_ms, history_ms, .. } = target;
        let oldest_ms = now_ms.saturating_sub(history_ms + history_ms / 8);
        let is_mapping = matches!(target.role, TrafficRole::Mapping(_));
        let longest = if is_mapping { 1 } else { *[1, 4, 24, 24].choose(random).expect("there are lengths") };
        let next_ms = self.next_ms.entry((target.source, key)).or_insert(oldest_ms / step_ms * step_ms);
        let (len, any_ms) = (random.random_range(1..=longest), random.random_range(oldest_ms..=now_ms));
        let (at_ms, len) = match random.random_range(0..20) {
            0..13 if *next_ms + step_ms <= now_ms && !is_mapping => {
                let len = len.min((now_ms - *next_ms) / step_ms);
                (std::mem::replace(next_ms, *next_ms + len * step_ms), len)
            }
            0..16 => (any_ms / step_ms * step_ms, len.min(4)),
            16 => (any_ms, len.min(3)),
            17 | 18 => (now_ms - random.random_range(0..3_000), 1),
            _ if random.random() => (now_ms + random.random_range(0..70_000), 1),
            _ => (now_ms + random.random_range(0..2 * DAY_MS), 1),
        };
        let update = target.series(graph, key, at_ms, len, random);
        self.sent.push((target, update.clone()));
        update
    }
}

impl Target {
    fn value(&self, key: u64, at_ms: u64, random: &mut impl Rng) -> i64 {
        match (self.role, random.random_range(0..60)) {
            (TrafficRole::Dial, 0) => random.random_range(0..100),
            (TrafficRole::Dial, _) => {
                (at_ms % (1_000 * DAY_MS) / 9_000 * (1 + key % 3)) as i64 + random.random_range(0..40)
            }
            (TrafficRole::Mapping(count), 0) => count as i64,
            (TrafficRole::Mapping(_), 1 | 2) => -1,
            (TrafficRole::Mapping(count), _) => random.random_range(0..count) as i64,
            (TrafficRole::Price, _) => random.random_range(-5..50),
            (TrafficRole::Other, _) => random.random_range(-200..=1_000),
        }
    }

    fn series(&self, graph: &Graph, key: u64, at_ms: u64, len: u64, random: &mut impl Rng) -> Update {
        let ints = Vec::from_iter((0..len).map(|step| self.value(key, at_ms + step * self.step_ms, random)));
        let first = Draw { source: self.source, key, value: ints[0] }.to_update(graph);
        let first =
            Update { at_ms: Some(at_ms), until_ms: self.has_intervals.then_some(at_ms + self.step_ms), ..first };
        let series = first.with_ints(self.step_ms, 0, ints).filter(|_| graph.value_type(self.source).name() != "bool");
        Update { steps: series.and_then(|series| series.steps), ..first }
    }

    /// It comes again as it was, or some of its readings do with other values or none.
    fn revise(&self, graph: &Graph, earlier: &Update, random: &mut impl Rng) -> Update {
        let (count, revision) = (earlier.count() as u64, random.random_range(0..4));
        let skipped = random.random_range(0..count);
        let at_ms = earlier.at_ms.expect("it is a reading") + skipped * self.step_ms;
        let series = |len, random: &mut _| Update { revision, ..self.series(graph, earlier.key, at_ms, len, random) };
        match random.random_range(0..5) {
            0 => earlier.clone(),
            1 if graph.merge(self.source) != Merge::Sum => Update { value: None, ..series(1, random) },
            2 => series(count - skipped, random),
            _ => series(1, random),
        }
    }
}
