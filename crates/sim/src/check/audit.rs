//! Compares every value that a client saw with a sequential evaluation of the acknowledged batches.

use super::determinism::{Shadows, differs, own_reactors};
use super::ledger::{Ledger, Sighting};
use super::withheld::Withheld;
use crate::editions::Editions;
use crate::report::{Promise, Violation};
use crate::time::{Micros, seconds};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use wavefront_core::Wave;
use wavefront_core::history::Written;
use wavefront_graph::{Data, Graph, KeyDelta, KeyedParts, RuleSet, SignalId, Update, Value, WaveTime};
use wavefront_workload::{Oracle, graph_under};

/// Long enough for a reactor that reads the clock in whole seconds to give itself away.
const CLOCK_MOVES_ON: Duration = Duration::from_millis(1_100);

/// Copies that iterate over a small hash map may all agree by chance.
const REPEATS: usize = 8;

/// From this size on, the oracle keeps no updates unless the run has dates or edits.
const LARGE_SIGNALS_MIN: usize = 2_000;

pub(crate) struct Invariant {
    pub name: String,
    pub holds: Box<dyn Fn(&Values) -> bool + Send + Sync>,
}

/// Every signal's value at the end of one wave.
pub struct Values<'a> {
    pub wave: Wave,
    pub time_ms: u64,
    oracle: &'a Oracle,
}

impl Values<'_> {
    /// # Panics
    /// If the graph has no signal of this name, so that a slip of the pen does not pass for a true invariant.
    pub fn value(&self, name: &str) -> &Value {
        self.oracle.value(self.find(name))
    }

    /// One key of a signal with `per`. Nothing if it is absent, an error or of another type.
    pub fn get_key<T: Data>(&self, name: &str, key: u64) -> Option<T> {
        T::from_value(self.oracle.key_value(self.find(name), key)?).ok()
    }

    fn find(&self, name: &str) -> SignalId {
        self.oracle.graph().find(name).unwrap_or_else(|| panic!("there is no signal {name:?}"))
    }

    /// Nothing if the value is an error or of another type.
    pub fn get<T: Data>(&self, name: &str) -> Option<T> {
        T::from_value(self.value(name)).ok()
    }
}

#[derive(Default)]
pub(crate) struct Audit {
    pub waves: Wave,
    pub values: u64,
    pub violation: Option<Violation>,
}

/// An acknowledged batch. They sort in the order in which they apply.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct BatchPlace {
    wave: Wave,
    index: u32,
    writer: usize,
    seq: usize,
}

struct Auditor<'a> {
    ledger: &'a Ledger,
    editions: &'a Editions,
    /// The graph in force, its number and its first wave.
    graph: &'a Arc<Graph>,
    edition: usize,
    changed_in: Wave,
    /// The signals that it started afresh, rising.
    fresh: Vec<SignalId>,
    invariants: &'a [Invariant],
    audit: Audit,
    /// The outputs of the user's own reactors, whenever they changed.
    trail: Vec<(Wave, SignalId, Value)>,
}

pub(crate) fn audit(ledger: &Ledger, editions: &Editions, invariants: &[Invariant]) -> Audit {
    let graph = &editions.graphs[0].0;
    let run = || {
        let mut auditor = Auditor {
            ledger,
            editions,
            graph,
            edition: 0,
            changed_in: 0,
            fresh: vec![],
            invariants,
            audit: Audit::default(),
            trail: Vec::new(),
        };
        auditor.audit.violation = auditor.run().err();
        (auditor.audit, auditor.trail)
    };
    let (mut audit, trail) = run();
    if audit.violation.as_ref().is_some_and(|wrong| wrong.promise == Promise::GlitchFree) && !trail.is_empty() {
        // Copies that run side by side see the same clock. The cluster's ran earlier, so try a later one too.
        std::thread::sleep(CLOCK_MOVES_ON);
        for (later, later_trail) in std::iter::repeat_with(run).take(REPEATS) {
            if later.violation.as_ref().is_some_and(|wrong| wrong.promise == Promise::Deterministic) {
                return later;
            }
            if let Some((first, second)) = trail.iter().zip(&later_trail).find(|(first, second)| first != second) {
                let (wave, reactor) = (first.0, first.1).min((second.0, second.1));
                let message = differs(graph, reactor, wave, &first.2, &second.2);
                audit.violation = Some(violation(Promise::Deterministic, 0, message));
                break;
            }
        }
    }
    audit
}

fn violation(promise: Promise, at: Micros, message: String) -> Violation {
    Violation { promise, at_s: seconds(at), message }
}

impl Auditor<'_> {
    fn run(&mut self) -> Result<(), Violation> {
        let (ledger, graph) = (self.ledger, self.graph);
        let (places, last_known) = self.places()?;
        let firsts = ledger.first_waves(self.editions);
        let (firsts, last_certain) = firsts.map_err(|message| violation(Promise::InOrder, 0, message))?;
        let mut sightings: Vec<&Sighting> = ledger.sightings.iter().chain(&ledger.silences).collect();
        sightings.sort_by_key(|sighting| sighting.frame.wave);
        let (mut places, mut sightings) = (&places[..], &sightings[..]);

        let has_dates = || {
            ledger.writers.iter().flat_map(|it| &it.batches).flat_map(|it| &*it.updates).any(|it| it.at_ms.is_some())
        };
        let is_large = graph.len() >= LARGE_SIGNALS_MIN && self.editions.edits.is_empty() && !has_dates();
        // The oracle has the cluster's rules in each wave. Those of a made-up next release give the present values.
        let rules_of = |wave| ledger.logged.rule_set(wave).map(|rule_set| rule_set.min(RuleSet::NEWEST));
        let earlier = ledger.logged.first_rule_set().filter(|&it| it < graph.rule_set());
        let first = earlier.map_or_else(|| graph.clone(), |rule_set| graph_under(graph, rule_set));
        let mut oracle = if is_large {
            Oracle::of_fixed_graph(first.clone(), false)
        } else {
            Oracle::new(first.clone()).without_slots()
        };
        let (mut shadows, own) = (Shadows::new(self.editions, &first), Vec::from_iter(own_reactors(graph)));
        shadows.check_start(0, &oracle).map_err(|message| violation(Promise::Deterministic, 0, message))?;
        self.trail.extend(own.iter().map(|&reactor| (0, reactor, oracle.value(reactor).clone())));
        let mut before = WaveTime::default();
        let mut at = 0;
        for wave in Wave::from(!ledger.times.contains_key(&0))..=ledger.heard.min(last_known).min(last_certain) {
            let (told, logged) = (ledger.times.get(&wave), ledger.logged.time(wave));
            at = told.map_or(at, |&(_, at)| at);
            let Some(time_ms) = told.map(|&(time_ms, _)| time_ms).or(logged.map(|it| it.time_ms)) else { break };
            let clock_ms = ledger.clocks.median_ms(wave, time_ms).or(logged.map(|it| it.clock_ms()));
            let time =
                before.then(time_ms, clock_ms.unwrap_or(time_ms)).with_doubt(logged.map_or(0, WaveTime::doubt_ms));
            let time = time.with_asleep(logged.map(WaveTime::asleep).unwrap_or_default());
            if time_ms < std::mem::replace(&mut before, time).time_ms {
                return Err(violation(
                    Promise::InOrder,
                    at,
                    format!("wave {wave} has an earlier time than the one before"),
                ));
            }
            if let Some(rule_set) = rules_of(wave).filter(|&it| it > oracle.graph().rule_set()) {
                oracle.raise(rule_set);
                shadows.raise(rule_set);
            }
            let mut fresh = vec![];
            if firsts.get(self.edition + 1) == Some(&wave) {
                (self.edition, self.graph) = (self.edition + 1, &self.editions.graphs[self.edition + 1].0);
                self.changed_in = wave;
                let (edit, from_ms) = &self.editions.edits[self.edition - 1];
                let advised_ms = ledger.advised_ms.get(&self.edition).copied();
                if let Some(advised_ms) = advised_ms.filter(|_| ledger.set_back.contains(&self.edition)) {
                    let checked = oracle.check_advice(edit, *from_ms, advised_ms, time);
                    checked.map_err(|message| violation(Promise::Running, at, message))?;
                }
                let from_ms = &advised_ms.or(*from_ms);
                fresh = oracle
                    .edit(edit, *from_ms, wave, time)
                    .map_err(|message| violation(Promise::Running, at, message))?;
                let started =
                    shadows.edit(edit, *from_ms, wave, time).and_then(|()| shadows.check_start(wave, &oracle));
                started.map_err(|message| violation(Promise::Deterministic, at, message))?;
                self.fresh.clone_from(&fresh);
            }
            for ((reactor, key), (_, cause)) in ledger.quarantines.iter().filter(|(_, (from, _))| *from == wave) {
                let Some(reactor) = self.graph.find(reactor) else { continue };
                match *key {
                    Some(key) => oracle.quarantine_key(reactor, key, cause),
                    None => oracle.quarantine(reactor, cause),
                }
                shadows
                    .on_quarantine(self.graph, reactor, wave, cause)
                    .map_err(|message| violation(Promise::Deterministic, at, message))?;
            }
            let batches = take_while(&mut places, |place| place.wave == wave);
            let updates =
                batches.iter().map(|place| self.updates(place)).collect::<Option<Vec<_>>>().ok_or_else(|| {
                    violation(Promise::ExactlyOnce, at, format!("wave {wave} saved a batch whose source was removed"))
                })?;
            let updates = updates.concat();
            let (graph, withheld) = (self.graph, Withheld::in_wave(ledger, self.graph, wave));
            let explanations = || ledger.explanations.iter().filter(|it| !withheld.is_about(graph, it));
            explanations().try_for_each(|explained| explained.check_before(wave, &oracle))?;
            let changed = if wave == 0 { Vec::new() } else { oracle.step(wave, time, &updates).to_vec() };
            let shadowed = if wave == 0 { Ok(()) } else { shadows.step(wave, time, &updates, &oracle) };
            shadowed.map_err(|message| violation(Promise::Deterministic, at, message))?;
            if let Some(fault) = oracle.fault() {
                return Err(violation(Promise::GlitchFree, at, format!("in wave {wave}, {fault}")));
            }
            let own_changes =
                own.iter().copied().filter(|reactor| self.edition == 0 && changed.binary_search(reactor).is_ok());
            self.trail.extend(own_changes.map(|reactor| (wave, reactor, oracle.value(reactor).clone())));

            let mut shown = [&changed[..], &fresh].concat();
            shown.sort_unstable();
            shown.dedup();
            for sighting in take_while(&mut sightings, |sighting| sighting.frame.wave == wave) {
                withheld.check(sighting)?;
                self.compare(sighting, &shown, &oracle, &withheld)?;
            }
            for explained in explanations() {
                explained.check_after(wave, &oracle, &changed, || self.written(batches))?;
            }
            let mut series = ledger.series.iter().filter(|it| it.wave == wave && withheld.is_empty());
            series.try_for_each(|tabled| tabled.check(&oracle))?;
            let mut scans = ledger.scans.iter().filter(|it| it.wave == wave && withheld.is_empty());
            scans.try_for_each(|scan| scan.check(&oracle))?;
            let values = Values { wave, time_ms, oracle: &oracle };
            if let Some(broken) = self.invariants.iter().find(|invariant| !(invariant.holds)(&values)) {
                return Err(violation(Promise::Invariant, at, format!("{:?} is not true in wave {wave}", broken.name)));
            }
            self.audit.waves = wave;
        }
        if let Some((_, refusal)) = ledger.given_up.as_ref().filter(|(edition, _)| *edition == self.edition + 1) {
            let edited = oracle.graph().edited(&self.editions.edits[self.edition].0);
            if !edited.is_ok_and(|edited| oracle.confirms_price_by_waves(refusal, &edited.plan)) {
                return Err(violation(Promise::Running, at, format!("a change was refused without cause: {refusal}")));
            }
        }
        Ok(())
    }

    /// Under the numbers of the graph in force. Nothing if that lacks a source.
    fn updates(&self, place: &BatchPlace) -> Option<Vec<Update>> {
        let updates = self.ledger.writers[place.writer].batches[place.seq - 1].updates.iter();
        updates.map(|update| Some(Update { source: self.renumber(update.source)?, ..update.clone() })).collect()
    }

    fn renumber(&self, signal: SignalId) -> Option<SignalId> {
        let is_first = self.edition == 0 && signal.index() < self.graph.len();
        if is_first { Some(signal) } else { self.graph.find(self.editions.name(signal)) }
    }

    /// The batches' updates as an explanation would show them.
    fn written(&self, batches: &[BatchPlace]) -> Vec<(SignalId, Written)> {
        let mut written = vec![];
        for place @ &BatchPlace { index, writer, seq, .. } in batches {
            for update in self.updates(place).into_iter().flatten().flat_map(Update::singles) {
                let writer = format!("c{}", self.ledger.writers[writer].client);
                written.push((update.source, Written::new(self.graph.rule_set(), writer, seq as u64, index, &update)));
            }
        }
        written
    }

    /// All batches that were acknowledged or logged, and the last wave in which no other batch can be.
    fn places(&self) -> Result<(Vec<BatchPlace>, Wave), Violation> {
        let (mut places, mut last_known) = (Vec::<BatchPlace>::new(), Wave::MAX);
        let clash = |one: &BatchPlace, other: &BatchPlace, how: &str| {
            let name = |place: &BatchPlace| {
                let BatchPlace { wave, index, writer, seq } = place;
                format!("batch {seq} of c{} (wave {wave}, index {index})", self.ledger.writers[*writer].client)
            };
            let at = self.ledger.times.range(one.wave.max(other.wave)..).next().map_or(0, |(_, &(_, at))| at);
            violation(Promise::ExactlyOnce, at, format!("{} {how} {}", name(one), name(other)))
        };
        for (writer, record) in self.ledger.writers.iter().enumerate() {
            for (batch, seq) in record.batches.iter().zip(1..) {
                let logged = || self.ledger.logged.place(&format!("c{}", record.client), seq as u64, batch.made_after);
                let place = match batch.receipt.map_or_else(logged, |receipt| Ok((receipt.wave, receipt.index))) {
                    Ok((wave, _)) if wave > self.ledger.heard => continue,
                    Ok((wave, index)) => BatchPlace { wave, index, writer, seq },
                    Err(_) if self.ledger.unsaved.contains(&(writer, seq as u64)) => continue,
                    Err(last) => {
                        last_known = last_known.min(last);
                        continue;
                    }
                };
                if let Some(earlier) = places.last().filter(|earlier| earlier.writer == writer && **earlier > place) {
                    return Err(clash(&place, earlier, "comes before"));
                }
                places.push(place);
            }
        }
        places.sort_unstable();
        match places.windows(2).find(|pair| (pair[0].wave, pair[0].index) == (pair[1].wave, pair[1].index)) {
            Some(pair) => Err(clash(&pair[0], &pair[1], "has the same place as")),
            None => Ok((places, last_known)),
        }
    }

    fn removed(&self, Sighting { signals, frame, .. }: &Sighting) -> Vec<String> {
        let Some(before) = self.edition.checked_sub(1).filter(|_| self.changed_in == frame.wave && !frame.snapshot)
        else {
            return vec![];
        };
        let (first, before) = (&self.editions.graphs[0].0, &self.editions.graphs[before].0);
        let is_wanted = |name: &String| first.find(name).is_none_or(|id| signals.contains(&id));
        let names = before.ids().map(|id| before.name(id).to_string());
        names.filter(|name| self.graph.find(name).is_none() && is_wanted(name)).collect()
    }

    fn compare(
        &mut self,
        sighting: &Sighting,
        changed: &[SignalId],
        oracle: &Oracle,
        withheld: &Withheld,
    ) -> Result<(), Violation> {
        let Sighting { at, client, node, signals, frame } = sighting;
        let (keys, graph) = (self.editions.keys_of_reader(signals), self.graph);
        let fresh = if self.changed_in == frame.wave { self.fresh.clone() } else { vec![] };
        // `None` if only other readers' keys have changed.
        let right = |signal: SignalId| match Some(&keys[..]).filter(|keys| !keys.is_empty()) {
            _ if !graph.value_type(signal).is_keyed() && graph.space(signal).is_none() => {
                Some(oracle.value(signal).clone())
            }
            keys if frame.snapshot || fresh.binary_search(&signal).is_ok() => Some(oracle.snapshot(signal, keys)),
            Some(keys) if let Value::Keys(delta) = oracle.value(signal) => {
                let wanted = Vec::from_iter(delta.iter().filter(|(key, _)| keys.contains(key)));
                (!wanted.is_empty())
                    .then(|| Value::Keys(KeyDelta::changed(wanted.iter().map(|(key, it)| (*key, it.as_ref())))))
            }
            Some(keys) => KeyedParts::of(oracle.value(signal)).select(keys),
            None => Some(oracle.value(signal).clone()),
        };
        let later = self.editions.later_names.iter().filter_map(|name| self.graph.find(name));
        let mut signals: Vec<SignalId> = signals.iter().filter_map(|&id| self.renumber(id)).chain(later).collect();
        signals.retain(|&signal| !withheld.has(signal));
        signals.sort_unstable();
        let mut owed = match frame.snapshot {
            true => signals.clone(),
            false => changed.iter().copied().filter(|signal| signals.binary_search(signal).is_ok()).collect(),
        }
        .into_iter()
        .filter(|&signal| right(signal).is_some());
        let wrong = |what: String| {
            let kind = if frame.snapshot { "snapshot" } else { "frame" };
            Err(violation(
                Promise::GlitchFree,
                *at,
                format!("the {kind} of wave {} from n{node} to c{client} {what}", frame.wave),
            ))
        };
        if frame.removed != self.removed(sighting) {
            return wrong(format!("names the wrong signals as removed: {:?}", frame.removed));
        }
        let lacks = |signal| format!("lacks a value; {:?} is {}", self.graph.name(signal), oracle.value(signal));
        for (signal, value) in frame.values.iter().filter(|(signal, _)| !withheld.has(*signal)) {
            let (name, right) = (self.graph.name(*signal), right(*signal).unwrap_or_else(|| value.clone()));
            match owed.next() {
                Some(next) if next < *signal => return wrong(lacks(next)),
                _ if !is_same(value, &right) => {
                    return wrong(format!("has a wrong value; {name:?} is {right}, not {value}"));
                }
                Some(next) if next == *signal => self.audit.values += 1,
                _ => {
                    return wrong(format!("has a value that did not change or was not asked for; {name:?} is {value}"));
                }
            }
        }
        owed.next().map_or(Ok(()), |signal| wrong(lacks(signal)))
    }
}

/// Keys may come in any order, but each only once.
fn is_same(one: &Value, other: &Value) -> bool {
    let (Value::Keys(one), Value::Keys(other)) = (one, other) else { return one == other };
    let [one, other] = [one, other].map(|it| (it.is_whole(), it.iter().count(), BTreeMap::from_iter(it.iter())));
    one == other
}

/// Splits off the front of a list, as far as the test holds.
fn take_while<'a, T>(list: &mut &'a [T], test: impl Fn(&T) -> bool) -> &'a [T] {
    let (front, rest) = list.split_at(list.iter().take_while(|item| test(item)).count());
    *list = rest;
    front
}
