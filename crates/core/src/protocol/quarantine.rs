//! The leader's word that a reactor, or some keys of one, run no more, or that some cells run waves again.

use super::fingerprints::{closure, recorded_cells};
use crate::program::Program;
use crate::program::plan::CellId;
use crate::types::Wave;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use wavefront_graph::{BarMark, Engine, Graph, PriceBar, SignalId, Stoppage};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quarantine {
    pub reactor: String,
    /// The first wave in which the reactor is an error. For one that could not finish a wave, it lies before `logged`.
    pub from: Wave,
    pub logged: Wave,
    pub cause: Stoppage,
    marks: QuarantineMarks,
}

/// What a quarantine does to some plain reactors or parts in one wave.
pub struct Blow {
    /// Rising.
    pub struck: Vec<SignalId>,
    pub key: Option<u64>,
    pub cause: Stoppage,
}

impl Quarantine {
    pub fn new(reactor: String, from: Wave, logged: Wave, cause: Stoppage, is_withheld: bool) -> Self {
        Self { reactor, from, logged, cause, marks: QuarantineMarks { is_withheld, ..StoredMarks::None.into() } }
    }

    /// One that stops no reactor, and only has waves run again.
    pub fn of_nobody(from: Wave, logged: Wave, is_withheld: bool) -> Self {
        let mut quarantine = Self::new(String::new(), from, logged, Stoppage::default(), is_withheld);
        quarantine.lift();
        quarantine
    }

    pub fn blames_a_reactor(&self) -> bool {
        !self.reactor.is_empty()
    }

    /// Only from version 5 on.
    #[must_use]
    pub fn rerunning(mut self, cells: Vec<(CellId, Wave)>) -> Self {
        self.marks.reruns = cells;
        self
    }

    /// The recorded cells in which any reactor may now have other outputs, each with the first such wave.
    pub fn reruns(&self) -> &[(CellId, Wave)] {
        &self.marks.reruns
    }

    #[must_use]
    pub fn of(mut self, extent: Extent) -> Self {
        self.marks.extent = extent;
        self
    }

    /// Only from version 5 on.
    #[must_use]
    pub fn barring(mut self, bars: Vec<PriceBar>) -> Self {
        self.marks.bars = bars.into_iter().map(|bar| (bar, Wave::MAX)).collect();
        self
    }

    /// The users' prices that no reader is to run any more.
    pub fn bars(&self) -> impl Iterator<Item = &PriceBar> {
        self.marks.bars.iter().filter(|&&(_, last)| last == Wave::MAX).map(|(bar, _)| bar)
    }

    /// Ends the bars of prices that the graph after this wave has no trace of, so that they bar no later namesake.
    pub fn end_bars(&mut self, graph: &Graph, wave: Wave) {
        if self.stands() && !self.marks.bars.is_empty() {
            self.marks.stood_through = wave;
        }
        for (bar, last) in &mut self.marks.bars {
            if !has_price(graph, bar) && graph.runners_of(bar).next().is_none() {
                *last = wave.min(*last);
            }
        }
    }

    pub fn extent(&self) -> &Extent {
        &self.marks.extent
    }

    pub fn key(&self) -> Option<u64> {
        if let Extent::Key(key) = self.marks.extent { Some(key) } else { None }
    }

    /// Whether it is for this reactor, and for all these keys.
    pub fn covers(&self, graph: &Graph, reactor: SignalId, extent: &Extent) -> bool {
        self.reactor == graph.name(reactor) && self.extent().covers(graph, reactor, extent)
    }

    /// Whether waves must be run again for it.
    pub fn rewinds(&self) -> bool {
        self.from < self.logged
    }

    /// A client may have seen other values in `from..logged`, so nobody gets those waves of what depends on the reactor.
    pub fn is_withheld(&self) -> bool {
        self.marks.is_withheld
    }

    /// A frame that is no snapshot also tells of the wave before it.
    pub fn withholds(&self, wave: Wave, is_snapshot: bool) -> bool {
        self.is_withheld() && (self.from..self.logged + Wave::from(!is_snapshot)).contains(&wave)
    }

    /// Whether it changes none of these plain signals and parts. The program is that of its own waves.
    pub fn spares(&self, program: &Program, ids: &[SignalId]) -> bool {
        let struck = self.struck(program);
        let (graph, rerun) = (program.graph(), downstream_of(program, self.reruns().iter().map(|&(cell, _)| cell)));
        let is_rerun = |id| rerun.contains(&program.cell_of(id)) && graph.runs_own_code(graph.visible(id));
        !(struck.is_empty() && rerun.is_empty())
            && ids.iter().all(|id| struck.binary_search(id).is_err() && (rerun.is_empty() || !is_rerun(*id)))
    }

    /// Whether clients still get withheld waves of those users' reactors in the cell that it does not change.
    pub fn spares_some_of(&self, program: &Program, cell: CellId) -> bool {
        self.is_withheld() && !downstream_of(program, self.reruns().iter().map(|&(cell, _)| cell)).contains(&cell)
    }

    /// The signals that it strikes, and all that depend on them.
    pub fn changed(&self, program: &Program) -> BTreeSet<SignalId> {
        let (graph, mut changed) = (program.graph(), BTreeSet::new());
        let mut unvisited = Vec::from_iter(self.struck(program).into_iter().map(|id| graph.visible(id)));
        while let Some(signal) = unvisited.pop() {
            if changed.insert(signal) {
                unvisited.extend(graph.readers(signal));
            }
        }
        changed
    }

    /// A change of the graph has since removed or replaced the reactor.
    pub fn is_lifted(&self) -> bool {
        self.marks.is_lifted
    }

    /// The price that it blames in place of the reactor, which then keeps its state.
    pub fn faulty_price(&self) -> Option<&PriceBar> {
        self.cause.price()
    }

    /// Its bars on prices that go on in this graph, and only do not run for earlier times.
    pub fn running_prices(&self, graph: &Graph) -> Vec<PriceBar> {
        let mut bars = match self.faulty_price() {
            None => vec![],
            // Version 4 names only a kind, and its reader gives up all of that.
            Some(PriceBar { price: None, kind, .. }) => {
                let reader = graph.find(&self.reactor).filter(|_| !self.is_lifted());
                reader.into_iter().flat_map(|it| graph.prices_run_by(it)).filter(|bar| bar.kind == *kind).collect()
            }
            Some(_) => self.bars().cloned().collect(),
        };
        bars.retain(|bar| has_price(graph, bar));
        bars
    }

    pub fn strikes_in(&self, graph: &Graph, wave: Wave) -> bool {
        let is_later_edit = wave > self.logged && graph.edit_wave() == Some(wave);
        wave == self.from
            || (wave == self.logged && self.faulty_price().is_some())
            || ((wave == self.logged || is_later_edit) && !self.marks.bars.is_empty())
    }

    /// All that run a barred price give it up. Cells that do not wait for the reactor's may have released the waves
    /// before `logged`, so theirs do so only then. Each later edit may bring more.
    pub fn blows(&self, program: &Program, wave: Wave, time_ms: u64) -> Vec<Blow> {
        let (graph, mut blows) = (program.graph(), vec![]);
        if !self.strikes_in(graph, wave) {
            return blows;
        }
        let mut waiting = BTreeSet::new();
        if let Some(reactor) = graph.find(&self.reactor).filter(|_| wave <= self.logged) {
            waiting = with_downstream(program, &self.extent().ids(graph, reactor));
            let struck = self.struck_for_its_cause(program, reactor, wave);
            blows.push(Blow { struck, key: self.key(), cause: self.cause.clone() });
        }
        for (bar, _) in self.marks.bars.iter().filter(|&&(_, last)| wave <= last) {
            let is_due = |&id: &SignalId| wave >= self.logged || waiting.contains(&program.cell_of(id));
            let struck = graph.runners_of(bar).flat_map(|it| graph.units_of(it)).filter(is_due).collect();
            let mark = match self.faulty_price() {
                None if wave == self.from => BarMark::Stops(time_ms, wave),
                None if self.is_lifted() && wave > self.marks.stood_through && has_price(graph, bar) => {
                    BarMark::Resumes(time_ms, wave)
                }
                _ => bar.mark,
            };
            blows.push(Blow { struck, key: None, cause: Stoppage::of_price(PriceBar { mark, ..bar.clone() }, "") });
        }
        blows.iter_mut().for_each(|blow| blow.struck.sort_unstable());
        blows
    }

    fn struck_for_its_cause(&self, program: &Program, reactor: SignalId, wave: Wave) -> Vec<SignalId> {
        let (graph, own) = (program.graph(), self.extent().ids(program.graph(), reactor));
        match self.faulty_price() {
            // Version 4 names only a kind, and has no bars.
            Some(PriceBar { price: None, kind, .. }) => {
                let is_due = |&id: &SignalId| {
                    wave == self.logged || own.iter().any(|&it| program.cell_of(it) == program.cell_of(id))
                };
                let fellows = graph.fellow_readers(reactor, kind);
                fellows.into_iter().flat_map(|it| graph.units_of(it)).filter(is_due).collect()
            }
            price if price.is_some() || wave != self.from => vec![],
            // No sum is right without one of its partial sides.
            _ if matches!(self.extent(), Extent::Parts { is_partial: true, .. }) => {
                own.into_iter().chain(graph.holders_of(reactor)).collect()
            }
            _ => own,
        }
    }

    /// The plain reactors and the parts whose waves from `from` on it changes, rising.
    pub fn struck(&self, program: &Program) -> Vec<SignalId> {
        let struck = self.blows(program, self.from, 0).into_iter().flat_map(|blow| blow.struck);
        BTreeSet::from_iter(struck).into_iter().collect()
    }

    /// The cells that may have run waves that would differ with it, each with the first of those.
    pub fn rewound(&self, program: &Program) -> BTreeMap<CellId, Wave> {
        let struck = self.struck(program);
        // Cells do not wait for fingerprints, so they may have taken a wave that no client has seen.
        let cells = match self.is_withheld() || !recorded_cells(program).is_empty() {
            true => with_downstream(program, &struck),
            false => struck.into_iter().map(|id| program.cell_of(id)).collect(),
        };
        let mut rewound = BTreeMap::from_iter(cells.into_iter().map(|cell| (cell, self.from)));
        for &(rerun, from) in self.reruns() {
            // A cell that has only lost jurors may keep what it has computed.
            for cell in downstream_of(program, [rerun]).into_iter().filter(|&it| it != rerun || self.is_withheld()) {
                rewound.entry(cell).and_modify(|first| *first = from.min(*first)).or_insert(from);
            }
        }
        rewound
    }

    /// Whether the reactor is an error by it, in the graph that is in force.
    pub fn stands(&self) -> bool {
        !self.is_lifted() && self.faulty_price().is_none()
    }

    pub fn lift(&mut self) {
        self.marks.is_lifted = true;
    }
}

fn has_price(graph: &Graph, bar: &PriceBar) -> bool {
    let price = bar.price.as_deref().and_then(|name| graph.find(name));
    price.is_some_and(|it| graph.has_own_kind(it) && graph.kind(it) == bar.kind)
}

/// The cells of these plain reactors or parts, and all that wait for those.
fn with_downstream(program: &Program, ids: &[SignalId]) -> BTreeSet<CellId> {
    downstream_of(program, ids.iter().map(|&id| program.cell_of(id)))
}

fn downstream_of(program: &Program, cells: impl IntoIterator<Item = CellId>) -> BTreeSet<CellId> {
    closure(cells, |cell| program.cells.get(cell as usize).map_or(&[], |part| &part.downstream))
}

/// Whether the cell runs nothing of the reactor that has this id or part.
pub fn is_quarantined(quarantines: &[Quarantine], program: &Program, id: SignalId, cell: CellId) -> bool {
    let (graph, reactor) = (program.graph(), program.graph().visible(id));
    quarantines.iter().any(|it| it.stands() && it.covers(graph, reactor, &Extent::in_cell(program, reactor, cell)))
}

pub fn rewinds<'a>(quarantines: impl IntoIterator<Item = &'a Quarantine>) -> u32 {
    quarantines.into_iter().filter(|quarantine| quarantine.rewinds()).count() as u32
}

/// Which keys of a reactor a quarantine is for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Extent {
    /// Of a plain reactor.
    Whole,
    Key(u64),
    /// Those that one cell ran.
    Parts {
        indexes: Range<u32>,
        is_partial: bool,
    },
}

impl Extent {
    /// All that a cell runs of the reactor.
    pub fn in_cell(program: &Program, reactor: SignalId, cell: CellId) -> Self {
        let graph = program.graph();
        let mut parts =
            graph.units_of(reactor).filter(|&id| program.cell_of(id) == cell).filter_map(|id| graph.part(id));
        let Some(first) = parts.next() else { return Self::Whole };
        Self::Parts { indexes: first.index..parts.last().unwrap_or(first).index + 1, is_partial: first.is_partial }
    }

    /// The plain reactor or the parts that it lies in, rising.
    fn ids(&self, graph: &Graph, reactor: SignalId) -> Vec<SignalId> {
        match self {
            Self::Whole => graph.holders_of(reactor).collect(),
            &Self::Key(key) => vec![graph.id_of_key(reactor, key)],
            Self::Parts { indexes, is_partial } => {
                graph.parts_of(reactor, *is_partial).take(indexes.end as usize).skip(indexes.start as usize).collect()
            }
        }
    }

    fn covers(&self, graph: &Graph, reactor: SignalId, other: &Self) -> bool {
        let own = self.ids(graph, reactor);
        let has_all = other.ids(graph, reactor).iter().all(|id| own.binary_search(id).is_ok());
        self == other || (has_all && !matches!(self, Self::Key(_)))
    }
}

/// Stops a plain reactor or a part, or only one key of that.
pub fn strike(engine: &mut Engine, id: SignalId, key: Option<u64>, cause: Stoppage) {
    match key {
        Some(key) => engine.quarantine_key(engine.graph().visible(id), key, cause),
        None => engine.quarantine(id, cause),
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredMarks", into = "StoredMarks")]
struct QuarantineMarks {
    is_lifted: bool,
    is_withheld: bool,
    extent: Extent,
    /// Each with the last wave in which it is handed out.
    bars: Vec<(PriceBar, Wave)>,
    /// With bars: the last wave before the latest edit that found it standing.
    stood_through: Wave,
    reruns: Vec<(CellId, Wave)>,
}

/// Format 1 has a bool here, and the next two have flags.
#[derive(Serialize, Deserialize)]
enum StoredMarks {
    None,
    Lifted,
    Withheld,
    Both,
    Keyed(bool, bool, Extent),
    Barring(bool, bool, Extent, Vec<(PriceBar, Wave)>, Wave, Vec<(CellId, Wave)>),
}

impl From<QuarantineMarks> for StoredMarks {
    fn from(QuarantineMarks { is_lifted, is_withheld, extent, bars, stood_through, reruns }: QuarantineMarks) -> Self {
        match (is_lifted, is_withheld) {
            _ if bars.len() + reruns.len() > 0 => {
                Self::Barring(is_lifted, is_withheld, extent, bars, stood_through, reruns)
            }
            _ if extent != Extent::Whole => Self::Keyed(is_lifted, is_withheld, extent),
            (false, false) => Self::None,
            (true, false) => Self::Lifted,
            (false, true) => Self::Withheld,
            (true, true) => Self::Both,
        }
    }
}

impl From<StoredMarks> for QuarantineMarks {
    fn from(stored: StoredMarks) -> Self {
        let (is_lifted, is_withheld, extent) = match stored {
            StoredMarks::None => (false, false, Extent::Whole),
            StoredMarks::Lifted => (true, false, Extent::Whole),
            StoredMarks::Withheld => (false, true, Extent::Whole),
            StoredMarks::Both => (true, true, Extent::Whole),
            StoredMarks::Keyed(is_lifted, is_withheld, extent) => (is_lifted, is_withheld, extent),
            StoredMarks::Barring(is_lifted, is_withheld, extent, bars, stood_through, reruns) => {
                return Self { is_lifted, is_withheld, extent, bars, stood_through, reruns };
            }
        };
        Self { is_lifted, is_withheld, extent, bars: vec![], stood_through: 0, reruns: vec![] }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::program::tests_of_keys::{national, program};
    use crate::types::encode;

    #[test]
    fn one_of_a_plain_reactor_is_stored_as_it_always_was() {
        for flags in 0..4_u8 {
            let stored = encode(&("bill", 5_u64, 9_u64, "it hung", flags));
            let read: Quarantine = postcard::from_bytes(&stored).unwrap();
            assert_eq!((read.is_lifted(), read.is_withheld(), encode(&read)), (flags & 1 > 0, flags & 2 > 0, stored));
        }
    }

    #[test]
    fn one_of_a_keyed_reactor_strikes_no_cell_that_may_have_released_the_wave() {
        let program = program(&national(100_000), 3);
        let (graph, id) = (program.graph(), |name| program.graph().find(name).unwrap());
        let cell = program.cell_of_key(id("owed"), 7);
        let of = |name: &str, extent| Quarantine::new(name.into(), 5, 9, "it hung".into(), false).of(extent);
        let in_cell = |name| of(name, Extent::in_cell(&program, id(name), cell));
        let cells = |it: &Quarantine| {
            let it: Quarantine = postcard::from_bytes(&encode(it)).unwrap();
            std::collections::BTreeSet::from_iter(it.struck(&program).into_iter().map(|id| program.cell_of(id)))
        };
        let (key, parts) = (of("owed", Extent::Key(7)), in_cell("owed"));
        assert_eq!([cells(&key), cells(&parts)], [[cell].into(), [cell].into()]);
        assert_eq!(cells(&in_cell("all")), [cell, program.cell_of(id("all"))].into());
        let covers = |one: &Quarantine, extent| one.covers(graph, id("owed"), &extent);
        assert!(
            covers(&parts, Extent::Key(7)) && covers(&key, Extent::Key(7)) && !covers(&key, parts.extent().clone())
        );
        let [neighbour, stranger] = [true, false].map(|is_near| {
            (8..)
                .find(|&other| {
                    (graph.id_of_key(id("owed"), other) == graph.id_of_key(id("owed"), 7)) == is_near
                        && (program.cell_of_key(id("owed"), other) == cell) == is_near
                })
                .unwrap()
        });
        assert!(!covers(&key, Extent::Key(neighbour)) && !covers(&parts, Extent::Key(stranger)));
    }
}
