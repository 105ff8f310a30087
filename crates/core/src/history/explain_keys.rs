//! What an explanation shows of signals with `per`.

use super::playback::Evaluator;
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use wavefront_graph::{Graph, KeyDelta, KeyMap, SeriesQuery, SeriesRow, SignalId, Update, Value};

/// Of a signal of which every key may matter, as behind a group.
const KEYS_MAX: usize = 100;

pub struct ByKey<'a> {
    graph: &'a Graph,
    before: BTreeMap<SignalId, BTreeMap<u32, KeyMap<Value>>>,
    updated: BTreeSet<(SignalId, u64)>,
    /// The signals with a dated update of this wave behind them.
    dated: BTreeSet<SignalId>,
    /// Those of them by whose past a keyed total may be priced.
    repriced: BTreeSet<SignalId>,
    /// By key space and key, the earliest date among this wave's updates.
    since_ms: BTreeMap<Option<&'a str>, BTreeMap<u64, u64>>,
    /// Each mapping, with a group and a key that this wave updates, and that it put there at some time before the wave.
    once_mapped: BTreeSet<(SignalId, u64, u64)>,
    /// By mapping and group, the [former members](Self::former_members) that have been looked for.
    former: RefCell<BTreeMap<(SignalId, u64), BTreeSet<u64>>>,
}

/// The keys of a signal that matter to what is explained.
#[derive(Clone, Copy)]
pub enum Focus {
    Key(u64),
    /// Those that this mapping puts in this group, before the wave or after it, or whose late updates may go there.
    Group(SignalId, u64),
}

impl Focus {
    pub fn key(self) -> Option<u64> {
        if let Self::Key(key) = self { Some(key) } else { None }
    }
}

/// The key or the group that a mapping's value names.
fn target(mapped: Option<&Value>) -> Option<u64> {
    if let Some(&Value::Int(to)) = mapped { to.try_into().ok() } else { None }
}

fn names(mapped: Option<&Value>, group: u64) -> bool {
    target(mapped).unwrap_or(u64::MAX) == group
}

impl<'a> ByKey<'a> {
    pub fn before_wave(graph: &'a Graph, evaluator: &Evaluator) -> Self {
        let before = graph.parted_ids().map(|signal| (signal, evaluator.frozen_parts(signal))).collect();
        Self {
            graph,
            before,
            updated: BTreeSet::new(),
            dated: BTreeSet::new(),
            repriced: BTreeSet::new(),
            since_ms: BTreeMap::new(),
            once_mapped: BTreeSet::new(),
            former: RefCell::default(),
        }
    }

    pub fn note_update(&mut self, source: SignalId, update: &Update) {
        self.updated.extend(self.graph.space(source).map(|_| (source, update.key)));
        self.dated.extend(update.at_ms.map(|_| source));
        if let Some(at_ms) = update.at_ms {
            let since_ms = self.since_ms.entry(self.graph.per(source)).or_default().entry(update.key).or_insert(at_ms);
            *since_ms = at_ms.min(*since_ms);
        }
    }

    /// Once all updates are noted, and before the wave: a correction leaves no trace of the group that it takes a key from.
    pub fn note_past_mappings(&mut self, evaluator: &Evaluator) {
        let (graph, mut all) = (self.graph, BTreeSet::new());
        let is_held = |&id: &SignalId| graph.parts_of(id, false).any(|part| evaluator.owns(part));
        for mapping in self.dated.iter().copied().filter(|&id| graph.is_mapping(id)).filter(is_held) {
            self.read_past(evaluator, mapping, None, |key, rows| {
                let rows = rows.iter().filter(|_| self.updated.contains(&(mapping, key)));
                all.extend(rows.map(|row| (mapping, target(Some(&row.value)).unwrap_or(u64::MAX), key)));
            });
        }
        self.once_mapped = all;
    }

    /// Once all updates are noted. A price's past changes with that of any level behind it, though no value may.
    pub fn trace_prices(&mut self, explained: SignalId) {
        let graph = self.graph;
        for id in graph.ids() {
            self.dated.extend(graph.inputs(id).iter().any(|input| self.dated.contains(input)).then_some(id));
        }
        let mut behind = BTreeSet::from([explained]);
        let mut unvisited = vec![];
        while let Some(id) = behind.pop_last().filter(|&id| !graph.is_source(id)) {
            behind.extend(graph.inputs(id));
            unvisited.extend(graph.space(id).filter(|_| graph.is_total(id) || graph.closes_periods(id)).map(|_| id));
        }
        while let Some(id) = unvisited.pop() {
            let levels = graph.inputs(id).iter().filter(|&&it| !graph.gathers(id) && !graph.is_total(it));
            unvisited.extend(levels.filter(|&&it| self.dated.contains(&it) && self.repriced.insert(it)));
        }
    }

    pub fn is_repriced(&self, signal: SignalId) -> bool {
        self.repriced.contains(&signal)
    }

    /// That of an input, given the reactor's own.
    pub fn focus(
        &self,
        evaluator: &Evaluator,
        (reactor, own): (SignalId, Option<Focus>),
        input: SignalId,
    ) -> Option<Focus> {
        if self.is_aligned(reactor, input) {
            return own;
        }
        let (Some(Focus::Key(key)), Some(_), &[mapping, ..]) =
            (own, self.graph.space(input), self.graph.inputs(reactor))
        else {
            return None;
        };
        if self.graph.gathers(reactor) {
            let group = Focus::Group(mapping, key);
            // A late amount goes to a former group of its key.
            return self
                .graph
                .inputs(reactor)
                .iter()
                .any(|&it| self.has_news_of(evaluator, it, group))
                .then_some(group);
        }
        // Likewise, an old amount is priced by a former mapping.
        let is_cause = |&to: &u64| !self.is_repriced(input) || self.is_moved(evaluator, input, to, &[]);
        let to = target(evaluator.key_value(mapping, key).as_ref()).filter(is_cause)?;
        if let Some(dated) = self.since_ms.get(&self.graph.per(input)) {
            let is_other =
                |row: &SeriesRow| target(Some(&row.value)).is_some_and(|it| it != to && dated.contains_key(&it));
            let mut has_other = false;
            let known_ms =
                self.read_past(evaluator, mapping, Some(key), |_, rows| has_other |= rows.iter().any(is_other));
            if has_other || dated.values().any(|&since_ms| since_ms < known_ms) {
                return None;
            }
        }
        Some(Focus::Key(to))
    }

    /// Gives each key's readings of a mapping, and tells from which time on none are lacking.
    fn read_past(
        &self,
        evaluator: &Evaluator,
        mapping: SignalId,
        key: Option<u64>,
        mut each: impl FnMut(u64, &[SeriesRow]),
    ) -> u64 {
        let Ok(query) = SeriesQuery::new(self.graph, mapping, key, 0..u64::MAX, None) else { return u64::MAX };
        let (mut extract, mut next, mut known_ms) = (evaluator.engine().extract(&query), Some((0, 0)), 0);
        while let Some(place) = next {
            let Ok((page, after)) = extract.page(place) else { return u64::MAX };
            page.keys.iter().for_each(|(key, rows)| each(*key, rows));
            (next, known_ms) = (after, known_ms.max(page.forgotten_until_ms.unwrap_or(0)));
        }
        known_ms
    }

    /// The keys with a dated update in this wave that may once have been in the group.
    fn former_members(&self, evaluator: &Evaluator, mapping: SignalId, group: u64) -> BTreeSet<u64> {
        let corrected = self.once_mapped.range((mapping, group, 0)..=(mapping, group, u64::MAX));
        let mut members = BTreeSet::from_iter(corrected.map(|&(.., key)| key));
        let Some(dated) = self.since_ms.get(&self.graph.per(mapping)) else { return members };
        let initial = self.initial(mapping);
        let known_ms = self.read_past(evaluator, mapping, None, |key, rows| {
            let Some(&since_ms) = dated.get(&key) else { return };
            let first = rows.first().is_none_or(|row| since_ms <= row.at_ms).then_some(initial);
            let mut past = rows.iter().map(|row| Some(&row.value)).chain(first);
            members.extend(past.any(|mapped| names(mapped, group)).then_some(key));
        });
        members.extend(dated.iter().filter(|&(_, &since_ms)| since_ms < known_ms).map(|(&key, _)| key));
        members
    }

    /// What a mapping says of a key for which it has no reading.
    fn initial(&self, mapping: SignalId) -> Option<&Value> {
        Some(self.graph.initial(mapping)).filter(|_| !self.graph.options(mapping).starts_empty)
    }

    pub fn is_in(&self, evaluator: &Evaluator, focus: Option<Focus>, key: u64) -> bool {
        match focus {
            None => true,
            Some(Focus::Key(own)) => key == own,
            Some(Focus::Group(mapping, group)) => {
                let find = || self.former_members(evaluator, mapping, group);
                let present = evaluator.key_value(mapping, key);
                let mapped = [self.before(mapping, key), present.as_ref()];
                mapped.into_iter().any(|it| names(it.or(self.initial(mapping)), group))
                    || self.former.borrow_mut().entry((mapping, group)).or_insert_with(find).contains(&key)
            }
        }
    }

    /// Whether any of these keys has changed, or has had an update in its space.
    pub fn has_news_of(&self, evaluator: &Evaluator, signal: SignalId, focus: Focus) -> bool {
        let updated = self.updated.iter().filter(|&&(source, _)| self.graph.per(source) == self.graph.per(signal));
        let changed = self.changes(evaluator, signal).map(|(key, _)| key);
        changed.chain(updated.map(|&(_, key)| key)).any(|key| self.is_in(evaluator, Some(focus), key))
    }

    fn changes(&self, evaluator: &Evaluator, signal: SignalId) -> impl Iterator<Item = (u64, Option<Value>)> {
        let delta = if let Some(Value::Keys(delta)) = evaluator.value(signal) { Some(delta) } else { None };
        delta.into_iter().flat_map(KeyDelta::iter)
    }

    /// Whether each key of the reactor reads that same key of the input.
    fn is_aligned(&self, reactor: SignalId, input: SignalId) -> bool {
        !self.graph.gathers(reactor) && self.graph.per(reactor) == self.graph.per(input)
    }

    fn before(&self, signal: SignalId, key: u64) -> Option<&Value> {
        self.before.get(&signal)?.get(&self.graph.space(signal)?.part_of(key))?.get(key)
    }

    pub fn has_changed(&self, evaluator: &Evaluator, signal: SignalId, key: u64) -> bool {
        self.before(signal, key) != evaluator.key_value(signal, key).as_ref()
    }

    /// Whether the key has news, or any that it reads. Its past can change while its value stays.
    pub fn is_moved(&self, evaluator: &Evaluator, signal: SignalId, key: u64, has_news: &[bool]) -> bool {
        let (mut seen, mut unvisited) = (BTreeSet::new(), vec![signal]);
        while let Some(id) = unvisited.pop() {
            if self.updated.contains(&(id, key)) || self.has_changed(evaluator, id, key) {
                return true;
            }
            let (aligned, others): (Vec<SignalId>, Vec<SignalId>) =
                self.graph.inputs(id).iter().partition(|&&it| self.is_aligned(id, it));
            let is_plain_news =
                |input: SignalId| has_news.get(input.index()) == Some(&true) && self.graph.space(input).is_none();
            if !self.graph.gathers(id)
                && others.into_iter().any(|input| is_plain_news(input) || self.is_repriced(input))
            {
                return true;
            }
            unvisited.extend(aligned.into_iter().filter(|&input| seen.insert(input)));
        }
        false
    }

    /// Before the wave and after it. Without a key, they have some of the keys that changed.
    pub fn values(&self, evaluator: &Evaluator, signal: SignalId, focus: Option<Focus>) -> (Value, Value) {
        if let Some(Focus::Key(key)) = focus {
            let shown = |value: Option<&Value>| value.cloned().unwrap_or(Value::Json("null".into()));
            return (shown(self.before(signal, key)), shown(evaluator.key_value(signal, key).as_ref()));
        }
        let changed = self.changes(evaluator, signal).filter(|&(key, _)| self.is_in(evaluator, focus, key));
        let changed = Vec::from_iter(changed.take(KEYS_MAX));
        let before = KeyDelta::changed(changed.iter().map(|&(key, _)| (key, self.before(signal, key))));
        (Value::Keys(before), Value::Keys(KeyDelta::changed(changed.iter().map(|(key, value)| (*key, value.as_ref())))))
    }
}
