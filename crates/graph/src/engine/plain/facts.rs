//! The facts that an engine holds of its signals, and how a standard kind reads them.
//!
//! They belong to their signal. Every engine that needs them keeps the same, so no result depends on the cut.

use super::circuit::Circuit;
use super::faults::{Faults, Move};
use super::ids::Ids;
use crate::engine::keyed::KeyView;
use crate::engine::keyed::Ledger;
use crate::engine::live::{Board, Role, SlotNames, Wires};
use crate::engine::metering::prices::{Prices, Record, Stamp};
use crate::engine::metering::quotient::Quotient;
use crate::engine::metering::tracks::Tracks;
use crate::model::source::Sources;
use crate::storage::store::{Sample, Series};
use crate::types::outages::Outages;
use crate::types::piece::{Arrival, Phase, Piece};
use crate::{Change, Graph, IntSum, SetAside, SignalId, Value, ValueType, WaveTime};
use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

/// What is kept of a signal beside a source's own series and a reactor's own state.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct SignalFacts {
    /// A reactor's updates.
    pub series: Option<Series>,
    pub tracks: Option<Tracks>,
    /// Its values, if it is a price that goes by the waves.
    pub record: Option<Record>,
    pub quotient: Option<Quotient>,
    /// Of a running total that gathers over keys.
    pub ledger: Option<Box<Ledger>>,
    /// Its series or its record begins with the next wave, since it had changed before anything kept that.
    pub series_begins: bool,
    pub record_begins: bool,
    /// Only its owner keeps the rest.
    pub(super) faults: Faults,
    /// Of a user's running total that shows an error: its last value, and then what it has passed on since.
    pub(super) known_growth: Vec<Piece>,
    /// Of a total that has no divisor yet: the sum of all its amounts, which decides how it rounds once it has one.
    pub(super) undivided: IntSum,
    /// Its numerator lacks what only its inputs' values can tell, as soon as none of them is an error.
    pub(super) lacks_start: bool,
    /// Of the [timekeeper](Graph::timekeeper). They are saved apart, since version 4 had none.
    #[serde(skip)]
    pub outages: Outages,
    /// What came for the time before it [replaced another total](crate::model::graph::dates::Lapse). Likewise.
    #[serde(skip)]
    pub(super) lapsed: SetAside,
}

impl SignalFacts {
    /// Whether every wave with news of the signal adds to it.
    pub(super) fn is_kept_up(&self) -> bool {
        self.series.is_some()
            || self.tracks.is_some()
            || self.record.is_some()
            || self.quotient.is_some()
            || self.ledger.is_some()
    }

    pub(super) fn is_blank(&self) -> bool {
        !self.is_kept_up()
            && self.faults == Faults::default()
            && self.known_growth.is_empty()
            && self.undivided == IntSum::default()
            && !self.lacks_start
            && self.outages.is_empty()
            && self.lapsed.count == 0
    }
}

pub(crate) struct Holdings {
    pub(super) graph: Arc<Graph>,
    pub(super) ids: Ids,
    pub(super) sources: Sources,
    /// By slot.
    pub(super) facts: FxHashMap<u32, SignalFacts>,
    /// The slots among those that are other engines' reactors.
    pub(super) imported_facts: Vec<u32>,
    /// And those whose facts begin with the next wave.
    pub(super) beginning: Vec<u32>,
    /// Whether any have begun with the open wave.
    pub(super) has_new_facts: bool,
    pub(super) prices: Prices,
    /// Of the open wave, or else the last.
    pub(super) wave: u64,
    pub(super) time: WaveTime,
    pub(super) is_edit_wave: bool,
    pub(super) running: SignalId,

    // The rest is of the open wave, and by slot.
    pub(super) pieces: BTreeMap<u32, Vec<Piece>>,
    pub(super) numerators: BTreeMap<u32, Vec<Piece>>,
    pub(super) misplaced: BTreeMap<u32, Vec<Piece>>,
    pub(super) rebased: BTreeMap<u32, Value>,
    pub(super) moves: BTreeMap<u32, Move>,
    /// By gathering reactor, what its partial sides have told.
    pub(super) gathered: BTreeMap<SignalId, Vec<Bytes>>,
    /// Those whose facts have grown.
    grown: Vec<u32>,
}

impl Holdings {
    pub(super) fn new(graph: Arc<Graph>, ids: Ids) -> Self {
        let (sources, facts, imported_facts, beginning, prices, time, pieces, numerators, rebased, grown) =
            Default::default();
        let (wave, is_edit_wave, running) = (0, false, SignalId(0));
        Self {
            graph,
            ids,
            sources,
            facts,
            imported_facts,
            beginning,
            has_new_facts: false,
            prices,
            wave,
            time,
            is_edit_wave,
            running,
            pieces,
            numerators,
            misplaced: BTreeMap::new(),
            rebased,
            moves: BTreeMap::new(),
            gathered: BTreeMap::new(),
            grown,
        }
    }

    #[inline]
    pub(super) fn slot(&self, id: SignalId) -> Option<u32> {
        self.ids.place(id).map(|slot| slot as u32)
    }

    pub(super) fn arrival(&self) -> Arrival {
        Arrival::new(self.wave, self.time)
    }

    pub(super) fn series(&self, slot: u32) -> Option<&Series> {
        match (slot as usize) < self.sources.len() {
            true => Some(self.sources.series(slot)),
            false => self.facts.get(&slot)?.series.as_ref(),
        }
    }

    pub(super) fn begin(&mut self, wave: u64, time: WaveTime) {
        (self.wave, self.time, self.is_edit_wave) = (wave, time, self.graph.edit_wave() == Some(wave));
        self.sources.begin(wave, time);
        // A read between waves may have asked for prices.
        self.prices.end_wave();
    }

    /// Nothing expires before this, since tracks and reactors read what a wave's changes lie next to.
    pub(super) fn end_wave(&mut self) {
        for slot in self.grown.drain(..) {
            let facts = self.facts.get_mut(&slot).expect("it has facts");
            facts.tracks.iter_mut().for_each(Tracks::end_wave);
            facts.series.iter_mut().for_each(|series| series.expire(self.graph.room() as u32, self.time));
        }
        self.sources.end_wave();
        self.prices.end_wave();
        self.is_edit_wave = false;
        self.pieces.clear();
        self.numerators.clear();
        self.misplaced.clear();
        self.rebased.clear();
        self.moves.clear();
        self.gathered.clear();
    }
}

impl SlotNames for Holdings {
    fn name(&self, slot: u32) -> &str {
        self.graph.name(self.ids[slot as usize])
    }

    fn holdings(&self) -> Option<&Holdings> {
        Some(self)
    }
}

impl Circuit {
    /// Starts the series and records that waited for a wave to tell the time.
    pub(super) fn begin_facts(&mut self) {
        let arrival = self.held.arrival();
        self.held.has_new_facts = !self.held.beginning.is_empty();
        for slot in std::mem::take(&mut self.held.beginning) {
            let facts = self.held.facts.get_mut(&slot).expect("it has facts");
            let value = &self.board.signals[slot as usize].value;
            if let (true, Some(record)) = (std::mem::take(&mut facts.record_begins), &mut facts.record) {
                let first = Stamp::start_of(arrival.known_from_ms(self.held.graph.rule_set()));
                let stamp = if record.is_empty() { first } else { arrival.into() };
                record.push(stamp, value, self.held.graph.record_room());
            }
            if let (true, Some(series)) = (std::mem::take(&mut facts.series_begins), &mut facts.series) {
                let unkept = 0..arrival.time_ms.min(arrival.clock_ms());
                if self.held.graph.is_total(self.held.ids[slot as usize]) {
                    series.dated.lose(unkept.clone());
                }
                series.begin_after(unkept, None::<Sample>);
            }
            self.unsaved.insert(slot);
        }
    }

    /// Adds the open wave's news of a signal to its facts.
    #[inline(never)]
    pub(super) fn keep_facts(&mut self, slot: u32) {
        let (signal, arrival, held) = (&self.board.signals[slot as usize], self.held.arrival(), &mut self.held);
        let facts = held.facts.get_mut(&slot).expect("it has facts");
        if let Some(record) = facts.record.as_mut().filter(|_| signal.has_changed()) {
            record.push(arrival.into(), &signal.value, held.graph.record_room());
        }
        if let Some((ledger, pieces)) = facts.ledger.as_mut().zip(held.pieces.get(&slot)) {
            ledger.keep(pieces.iter().cloned(), &held.graph, held.ids[slot as usize], (held.wave, held.time));
        }
        if facts.series.is_none() && facts.tracks.is_none() {
            return;
        }
        let own = signal.new_value().map(|value| crate::Reading::new(value.clone()).into());
        let mut changes = Vec::from_iter(own.into_iter().chain(self.board.changes(signal).cloned()));
        let id = held.ids[slot as usize];
        if held.is_edit_wave && held.graph.is_newly_watched(id) {
            changes =
                all_increments(held.pieces.get(&slot).map_or(&[], Vec::as_slice), held.graph.value_type(id), arrival);
        }
        if goes_by_meter(&held.graph, id) {
            changes.iter_mut().for_each(|change| (change.key, change.via) = (change.meter(), 0));
        }
        if let Some(series) = &mut facts.series {
            match signal.role {
                Role::Increments => changes.iter().for_each(|change| series.record(change, arrival)),
                _ => signal.new_value().into_iter().for_each(|value| series.push_undated(0, value.clone(), arrival)),
            }
        }
        if let Some(tracks) = &mut facts.tracks {
            tracks.follow(facts.series.as_ref().unwrap_or_else(|| held.sources.series(slot)), &changes, arrival);
        }
        held.grown.push(slot);
    }
}

/// Those that stand after a wave in which a total has restated them all. Earlier undated ones get their dates.
fn all_increments(pieces: &[Piece], value_type: ValueType, now: Arrival) -> Vec<Change<Value>> {
    let is_new = |arrival: &Arrival| arrival.wave == now.wave;
    let standing = pieces.iter().filter(|it| it.phase == Phase::Restated || it.arrival.as_ref().is_some_and(is_new));
    let dated = standing.map(|piece| Piece { arrival: piece.arrival.filter(is_new), ..piece.clone() });
    super::pieces::increments(&Vec::from_iter(dated), value_type)
}

/// Increments may have the same key and be of different meters, whose samples must not mix.
fn goes_by_meter(graph: &Graph, id: SignalId) -> bool {
    graph.tracks(id).iter().any(|tracking| tracking.needs_undated())
}

/// What a standard kind may read beside its inputs: all that the graph says it [uses](Graph::uses).
#[derive(Clone, Copy)]
pub(crate) struct Facts<'a> {
    pub(super) held: &'a Holdings,
    pub(super) board: &'a Board,
    /// Between waves, the reactor for which it is read.
    reader: Option<SignalId>,
}

impl<'a> Facts<'a> {
    pub(super) fn of(held: &'a Holdings, board: &'a Board) -> Self {
        Self { held, board, reader: None }
    }

    pub fn for_reactor(self, reactor: SignalId) -> Self {
        Self { reader: Some(reactor), ..self }
    }

    /// `None` for a reactor that past rules run, or that is a part of a price.
    #[inline]
    pub fn behind(wires: Wires<'a>) -> Option<Self> {
        let Some(held) = wires.names.holdings() else { return wires.names.key().map(KeyView::facts) };
        Some(Self::of(held, wires.board))
    }

    pub fn graph(self) -> &'a Arc<Graph> {
        &self.held.graph
    }

    /// The one that runs.
    pub fn reactor(self) -> SignalId {
        self.reader.unwrap_or(self.held.running)
    }

    /// Whether this is the first wave of an edit.
    pub fn is_edit_wave(self) -> bool {
        self.held.is_edit_wave
    }

    pub fn time(self) -> WaveTime {
        self.held.time
    }

    pub fn arrival(self) -> Arrival {
        self.held.arrival()
    }

    pub fn prices(self) -> &'a Prices {
        &self.held.prices
    }

    pub fn id(self, slot: u32) -> SignalId {
        self.held.ids[slot as usize]
    }

    pub fn series(self, id: SignalId) -> Option<&'a Series> {
        self.held.series(self.held.slot(id)?)
    }

    pub fn tracks(self, id: SignalId) -> Option<&'a Tracks> {
        self.held.facts.get(&self.held.slot(id)?)?.tracks.as_ref()
    }

    pub fn record(self, id: SignalId) -> Option<&'a Record> {
        self.held.facts.get(&self.held.slot(id)?)?.record.as_ref()
    }

    pub fn ledger(self, id: SignalId) -> Option<&'a Ledger> {
        self.held.facts.get(&self.held.slot(id)?)?.ledger.as_deref()
    }

    pub fn slot(self, id: SignalId) -> u32 {
        self.held.slot(id).expect("what a reactor uses is held")
    }

    pub fn signal(self, id: SignalId) -> &'a crate::engine::live::Live {
        &self.board.signals[self.slot(id) as usize]
    }

    /// A source's changes of the open wave, or what a user's kind has passed on.
    pub fn logged(self, id: SignalId) -> impl Iterator<Item = &'a Change<Value>> {
        self.board.logged(self.signal(id))
    }

    pub fn value(self, id: SignalId) -> &'a Value {
        &self.signal(id).value
    }

    pub fn previous(self, id: SignalId) -> &'a Value {
        self.signal(id).previous()
    }

    /// Whether it has a new value, an update or a dated change in the open wave.
    pub fn has_news(self, id: SignalId) -> bool {
        let signal = self.signal(id);
        signal.has_changed()
            || signal.is_moved
            || signal.has_passed
            || signal.update_count > 0
            || self.changes(id).next().is_some()
    }

    /// What the partial sides of the gathering reactor that runs have told, in no order.
    pub fn gathered(self) -> &'a [Bytes] {
        self.held.gathered.get(&self.held.running).map_or(&[], Vec::as_slice)
    }

    /// Those of the open wave.
    pub fn changes(self, id: SignalId) -> impl Iterator<Item = &'a Change<Value>> {
        self.board.changes(self.signal(id))
    }

    /// The keys under which its series and its tracks have those changes.
    pub fn changed_keys(self, id: SignalId) -> impl Iterator<Item = u64> {
        let by_meter = goes_by_meter(self.graph(), id);
        self.changes(id).map(move |change| if by_meter { change.meter() } else { change.key })
    }

    /// What a level's last value would have been by the definitions of this wave's edit, if those moved it.
    pub fn rebased(self, slot: u32) -> Option<&'a Value> {
        self.held.rebased.get(&slot)
    }

    /// These inputs with news in this wave, and the signals behind the reactor's inputs that have some. It may repeat.
    pub fn news(self, inputs: Option<Wires<'a>>) -> impl Iterator<Item = SignalId> {
        let inputs = inputs.into_iter().flat_map(Wires::changed_slots);
        let slots = inputs.chain(self.board.intake.hidden.iter().copied());
        slots.filter_map(move |slot| self.held.ids.get(slot as usize).copied())
    }
}
