//! The [rows](crate::engine::rows) of one part.

use super::circuit::{KeyedRole, KeyedSignal};
use super::growth::Tabulator;
use super::part::{HeldPart, PartBody};
use super::{KeyedCircuit, KeyedWave};
use crate::engine::metering::prices::barring;
use crate::engine::plain::Facts;
use crate::engine::rows::{KeyPast, Sheet, SourcePast};
use crate::model::source::dates::time_of;
use crate::storage::store::{Lost, Sample, Series};
use crate::types::piece::Arrival;
use crate::{Graph, Part, SignalId};
use itertools::Itertools;

impl HeldPart {
    /// Rising. A key whose readings are all withdrawn has no value, but may still have a past.
    fn all_keys(&self) -> impl Iterator<Item = u64> {
        let source = if let PartBody::Source(source) = &self.body { Some(source) } else { None };
        let held = source.and_then(|source| source.held()).into_iter().flat_map(|held| held.keys());
        self.values.keys().merge(source.into_iter().flat_map(|source| source.series().keys())).merge(held).dedup()
    }
}

impl KeyedCircuit {
    pub fn owns(&self, Part { signal, index, is_partial }: Part) -> bool {
        let place = KeyedSignal::place(&self.signals, signal, is_partial);
        place.is_some_and(|place| self.signals[place].owned.binary_search(&index).is_ok())
    }

    /// The [skews](crate::storage::store::Series::skew_ms) of the parts that are held.
    pub fn skews_ms(&self) -> impl Iterator<Item = u64> {
        let parts = self.signals.iter().flat_map(|signal| &signal.parts).flatten();
        parts.filter_map(|part| match &part.body {
            PartBody::Source(source) => Some(source.series().skew_ms()),
            _ => part.ledger.as_ref().map(|ledger| ledger.skew_ms()),
        })
    }

    /// Of a source with `per`, as far as its parts are held.
    pub fn source_past<'a>(&'a self, graph: &'a Graph, id: SignalId) -> SourcePast<'a> {
        let parts = KeyedSignal::place(&self.signals, id, false).map_or(&[][..], |place| &self.signals[place].parts);
        let source = |index: usize| match &parts.get(index)?.as_deref()?.body {
            PartBody::Source(source) => Some(&**source),
            _ => None,
        };
        let keys = move || {
            let held = (0..parts.len()).filter_map(source);
            held.map(|it| it.series().keys().merge(it.last_undated().keys())).kmerge().dedup().collect()
        };
        let (space, has_ends) = (graph.space(id).expect("it has keys"), !graph.is_mapping(id));
        let of_key = move |key| {
            let source = source(space.part_of(key) as usize);
            let last_undated = source.and_then(|source| {
                let (stamp, value) = source.last_undated().get(key)?;
                let arrival = Arrival { wave: 1, time_ms: time_of(*stamp), behind_ms: 0 };
                source.unkept()?.contains(&arrival.time_ms).then(|| Sample::undated(key, value.clone(), arrival))
            });
            let unkept_until_ms = last_undated.as_ref().map_or(0, |last| last.time_ms);
            let series = source.map_or(Series::empty(), |source| source.series());
            KeyPast { series, key, last_undated, unkept_until_ms, has_ends }
        };
        SourcePast::Keyed { keys: Box::new(keys), of_key: Box::new(of_key) }
    }

    /// Writes an owned part's keys from this one on. Gives the first for which the sheet has no room.
    pub fn write_rows(&self, part: Part, facts: Facts, first_key: u64, sheet: &mut Sheet) -> Option<u64> {
        let place = KeyedSignal::place(&self.signals, part.signal, part.is_partial).expect("its owner is asked");
        let (before, signal) = (&self.signals[..place], &self.signals[place]);
        let own = signal.parts[part.index as usize].as_deref().expect("its owner is asked");
        // A running total that is 0 may be absent, and yet have steps that are not.
        let aligned = if let KeyedRole::Reactor(reactor) = &signal.role { &reactor.aligned[..] } else { &[] };
        let inputs = aligned.iter().filter_map(|&place| before[place].parts[part.index as usize].as_deref());
        let keys = match sheet.query.key.filter(|_| !part.is_partial) {
            Some(key) => vec![key],
            None => inputs
                .clone()
                .chain([own])
                .map(HeldPart::all_keys)
                .kmerge()
                .dedup()
                .filter(|&key| key >= first_key)
                .collect(),
        };
        let is_known = |&key: &u64| {
            let has_key = |part: &HeldPart| match &part.body {
                PartBody::Source(source) if source.series().len(Some(key)) > 0 => true,
                PartBody::Source(source)
                    if source.held().is_some_and(|it| it.within(key, 0..=u64::MAX).next().is_some()) =>
                {
                    true
                }
                _ => part.values.get(key).is_some(),
            };
            let wants_any = sheet.query.key.is_none() || sheet.query.gaps.is_some();
            wants_any || part.is_partial || inputs.clone().chain([own]).any(has_key)
        };
        let mut keys = Vec::from_iter(keys.into_iter().filter(is_known)).into_iter();
        let plain = if let KeyedRole::Reactor(reactor) = &signal.role { &reactor.plain[..] } else { &[] };
        // A group's own sums are among the parts that it sees.
        let view = KeyedWave { facts, signals: &self.signals[..=place], plain, tables: &self.tables }.part(part.index);
        let state = std::cell::LazyCell::new(|| match &own.body {
            PartBody::Reactor(running) => signal.patched_state(&self.tables, part.index, &running.state),
            _ => None,
        });
        let tabulator = std::cell::LazyCell::new(|| Tabulator::new(view));
        for key in keys.by_ref() {
            match (&signal.role, &own.body) {
                (_, PartBody::Source(source)) => {
                    sheet.read_source(source.series(), source.held(), key, key);
                    sheet.lose(key, source.series().lost());
                    sheet.lose(key, Lost { dated: None, undated: source.unkept() });
                }
                (KeyedRole::Reactor(reactor), PartBody::Reactor(running)) if sheet.query.step_ms.is_none() => {
                    let name = facts.graph().name(part.signal);
                    let rows = reactor.operator.statements(
                        state.as_ref().unwrap_or(&running.state),
                        key,
                        sheet.query.asked(facts.arrival().clock_ms()),
                        name,
                    );
                    sheet.push_statements(key, rows, self.value(part.signal, key).as_ref(), name);
                }
                (_, PartBody::Reactor(running)) => barring(&running.quarantine.price_kinds, || match part.is_partial {
                    true => tabulator.write_shares(key, sheet),
                    false => tabulator.write_own(key, sheet),
                }),
                _ => unreachable!("its owner is asked"),
            }
            if !sheet.end_key() {
                break;
            }
        }
        keys.next()
    }
}
