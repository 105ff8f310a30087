//! The leader's word that a reactor, or some keys of one, run no more.

use crate::program::Program;
use crate::program::plan::CellId;
use crate::types::Wave;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use wavefront_graph::{Engine, Graph, SignalId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quarantine {
    pub reactor: String,
    /// The first wave in which the reactor is an error. For one that could not finish a wave, it lies before `logged`.
    pub from: Wave,
    pub logged: Wave,
    pub cause: String,
    marks: Marks,
}

impl Quarantine {
    pub fn new(reactor: String, from: Wave, logged: Wave, cause: String, is_withheld: bool) -> Self {
        Self { reactor, from, logged, cause, marks: Marks { is_lifted: false, is_withheld, extent: Extent::Whole } }
    }

    #[must_use]
    pub fn of(mut self, extent: Extent) -> Self {
        self.marks.extent = extent;
        self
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

    /// A change of the graph has since removed or replaced the reactor.
    pub fn is_lifted(&self) -> bool {
        self.marks.is_lifted
    }

    /// The kind that the reactor gives up running for earlier prices, if that is all. It then keeps its state.
    pub fn faulty_price(&self) -> Option<&str> {
        wavefront_graph::guard::faulty_price(&self.cause)
    }

    pub fn strikes_in(&self, wave: Wave) -> bool {
        wave == self.from || (wave == self.logged && self.faulty_price().is_some())
    }

    /// The plain reactors and the parts that it takes effect on in this wave, rising.
    ///
    /// All readers of a faulty price give it up, or each would cost a time-out. Other cells may have released the waves
    /// before `logged`, so their readers do so only then.
    pub fn struck(&self, program: &Program, wave: Wave) -> Vec<SignalId> {
        let Some(reactor) = self.strikes_in(wave).then(|| program.graph().find(&self.reactor)).flatten() else {
            return vec![];
        };
        let (graph, own) = (program.graph(), self.extent().ids(program.graph(), reactor));
        let mut struck = match self.faulty_price() {
            Some(kind) => {
                let is_due = |&id: &SignalId| {
                    wave == self.logged || own.iter().any(|&it| program.cell_of(it) == program.cell_of(id))
                };
                graph
                    .fellow_readers(reactor, kind)
                    .into_iter()
                    .flat_map(|it| graph.units_of(it))
                    .filter(is_due)
                    .collect()
            }
            // No sum is right without one of its partial sides.
            None if matches!(self.extent(), Extent::Parts { is_partial: true, .. }) => {
                own.into_iter().chain(graph.holders_of(reactor)).collect()
            }
            None => own,
        };
        struck.sort_unstable();
        struck
    }

    /// Whether the reactor is an error by it, in the graph that is in force.
    pub fn stands(&self) -> bool {
        !self.is_lifted() && self.faulty_price().is_none()
    }

    pub fn lift(&mut self) {
        self.marks.is_lifted = true;
    }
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
pub fn strike(engine: &mut Engine, id: SignalId, key: Option<u64>, cause: &str) {
    match key {
        Some(key) => engine.quarantine_key(engine.graph().visible(id), key, cause),
        None => engine.quarantine(id, cause),
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredMarks", into = "StoredMarks")]
struct Marks {
    is_lifted: bool,
    is_withheld: bool,
    extent: Extent,
}

/// Format 1 has a bool here, and the next two have flags.
#[derive(Serialize, Deserialize)]
enum StoredMarks {
    None,
    Lifted,
    Withheld,
    Both,
    Keyed(bool, bool, Extent),
}

impl From<Marks> for StoredMarks {
    fn from(Marks { is_lifted, is_withheld, extent }: Marks) -> Self {
        match (is_lifted, is_withheld) {
            _ if extent != Extent::Whole => Self::Keyed(is_lifted, is_withheld, extent),
            (false, false) => Self::None,
            (true, false) => Self::Lifted,
            (false, true) => Self::Withheld,
            (true, true) => Self::Both,
        }
    }
}

impl From<StoredMarks> for Marks {
    fn from(stored: StoredMarks) -> Self {
        let (is_lifted, is_withheld, extent) = match stored {
            StoredMarks::None => (false, false, Extent::Whole),
            StoredMarks::Lifted => (true, false, Extent::Whole),
            StoredMarks::Withheld => (false, true, Extent::Whole),
            StoredMarks::Both => (true, true, Extent::Whole),
            StoredMarks::Keyed(is_lifted, is_withheld, extent) => (is_lifted, is_withheld, extent),
        };
        Self { is_lifted, is_withheld, extent }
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
            std::collections::BTreeSet::from_iter(it.struck(&program, 5).into_iter().map(|id| program.cell_of(id)))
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
