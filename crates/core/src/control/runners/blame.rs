//! What a quarantine stops for a failure: a reactor or some of its keys, and the users' prices that others run.

use crate::program::Program;
use crate::program::plan::CellId;
use crate::protocol::message::Failure;
use crate::protocol::quarantine::{Extent, Quarantine};
use crate::types::Wave;
use std::collections::BTreeSet;
use wavefront_graph::{BarMark, BarredKeys, PriceBar, RuleSet, SignalId, Stoppage};

/// Each key that hangs holds up its cell for a time-out. Past this many of one reactor, all keys of that cell stop.
const KEYS_MAX: usize = 32;
pub const DISAGREED: &str = "its twins disagreed: a reactor must depend on nothing but its inputs and its saved state";

/// Where a cell has failed.
#[derive(Clone, Copy)]
pub struct Scene<'a> {
    pub program: &'a Program,
    pub quarantines: &'a [Quarantine],
    pub reactor: SignalId,
    pub cell: CellId,
}

/// A quarantine without its waves.
pub struct Blame {
    reactor: String,
    cause: Stoppage,
    extent: Extent,
    bars: Vec<PriceBar>,
}

impl Blame {
    pub fn dated(self, from: Wave, logged: Wave, is_withheld: bool) -> Quarantine {
        Quarantine::new(self.reactor, from, logged, self.cause, is_withheld).of(self.extent).barring(self.bars)
    }
}

fn keys_of(extent: &Extent) -> BarredKeys {
    match extent {
        Extent::Whole => BarredKeys::All,
        &Extent::Key(key) => BarredKeys::One(key),
        Extent::Parts { indexes, .. } => BarredKeys::Parts(indexes.clone()),
    }
}

impl<'a> Scene<'a> {
    pub fn new(program: &'a Program, quarantines: &'a [Quarantine], id: SignalId, cell: CellId) -> Self {
        Self { program, quarantines, reactor: program.graph().visible(id), cell }
    }

    fn in_cell(self) -> Extent {
        Extent::in_cell(self.program, self.reactor, self.cell)
    }

    /// What has made the cell's runner give up.
    pub fn extent(self, failure: &Failure) -> Extent {
        match failure {
            Failure::Unfinished { key: Some(key), cause, .. } if cause.price().is_none() => Extent::Key(*key),
            _ => self.in_cell(),
        }
    }

    /// For a wave that the cell cannot release.
    pub fn blame(self, failure: &Failure, wave: Wave) -> Blame {
        let Failure::Unfinished { cause, .. } = failure else {
            return self.differing_prices(wave).unwrap_or_else(|| self.whole_reactor(DISAGREED));
        };
        if let Some(mut bar) = cause.price().cloned() {
            if self.bars().filter(|it| it.shares_price(&bar) && matches!(it.keys, BarredKeys::One(_))).count()
                >= KEYS_MAX
            {
                bar = self.for_cell(bar);
                // A lookup runs it for other keys than the cell's.
                bar.keys = if self.bars().any(|known| covers(known, &bar)) { BarredKeys::All } else { bar.keys };
            }
            return self.only_prices(cause.clone(), vec![bar]);
        }
        let name = self.program.graph().name(self.reactor);
        match self.quarantines.iter().filter(|it| it.stands() && it.key().is_some() && it.reactor == name).count() {
            ..KEYS_MAX => self.reactor_in(self.extent(failure), cause.clone()),
            _ => self.whole_reactor(cause.clone()),
        }
    }

    /// For a wave that no copy computes as the log has it. Only a cell with one reactor that runs a user's code tells
    /// which that is. The others go on with what their copies agree on now.
    pub fn deviation(self, wave: Wave, logged: Wave) -> Quarantine {
        let graph = self.program.graph();
        let owned = self.program.cells[self.cell as usize].contents.read().owned.to_vec();
        let suspects =
            BTreeSet::from_iter(owned.into_iter().map(|id| graph.visible(id)).filter(|&it| graph.runs_own_code(it)));
        match suspects.first().filter(|_| suspects.len() == 1) {
            Some(&reactor) => Self { reactor, ..self }.blame(&Failure::Disagreed, wave).dated(wave, logged, true),
            None => Quarantine::of_nobody(wave, logged, true),
        }
    }

    /// For a wave that two other copies have agreed on. Without a user's code, that takes the fault of a machine.
    pub fn outvoted(self, wave: Wave) -> Option<Blame> {
        let graph = self.program.graph();
        if graph.has_own_kind(self.reactor) {
            return Some(self.whole_reactor(DISAGREED));
        }
        let mut since = self.quarantines.iter().filter(|it| it.logged > wave).flat_map(Quarantine::bars);
        let is_explained = since.any(|bar| graph.runners_of(bar).any(|it| it == self.reactor));
        self.differing_prices(wave).filter(|_| !is_explained)
    }

    /// Stops all that the cell runs of the reactor.
    pub fn whole_reactor(self, cause: impl Into<Stoppage>) -> Blame {
        self.reactor_in(self.in_cell(), cause.into())
    }

    /// Whoever has the reactor in a price, now or after an edit, must not run it either.
    fn reactor_in(self, extent: Extent, cause: Stoppage) -> Blame {
        let (graph, reactor) = (self.program.graph(), self.reactor);
        let may_be_a_price =
            graph.rule_set() >= RuleSet::Five && graph.has_own_kind(reactor) && graph.is_stateless(reactor);
        let bar = may_be_a_price.then(|| PriceBar::new(graph.name(reactor), graph.kind(reactor), keys_of(&extent)));
        Blame { reactor: graph.name(reactor).into(), cause, extent, bars: Vec::from_iter(bar) }
    }

    fn only_prices(self, cause: Stoppage, bars: Vec<PriceBar>) -> Blame {
        Blame { reactor: self.program.graph().name(self.reactor).into(), cause, extent: self.in_cell(), bars }
    }

    /// A standard kind differs by the users' prices that it still runs. No ballot tells by which.
    fn differing_prices(self, wave: Wave) -> Option<Blame> {
        let graph = self.program.graph();
        let prices = graph.prices_run_by(self.reactor).filter(|_| !graph.has_own_kind(self.reactor));
        // Before the wave that logs a bar, only the cells that it has struck have it.
        let is_struck =
            |it: &Quarantine| it.struck(self.program).iter().any(|&id| self.program.cell_of(id) == self.cell);
        let known = self.quarantines.iter().filter(|it| it.logged <= wave || (it.from <= wave && is_struck(it)));
        let known = Vec::from_iter(known.flat_map(Quarantine::bars));
        let next = |bar: PriceBar| {
            let steps =
                [BarMark::None, BarMark::Unconfirmed, BarMark::Final].map(|mark| PriceBar { mark, ..bar.clone() });
            steps.into_iter().find(|bar| !known.iter().any(|known| covers(known, bar)))
        };
        let bars = Vec::from_iter(prices.map(|it| self.for_cell(it)).filter_map(next));
        Some(self.only_prices(Stoppage::of_price(bars.first()?.clone(), " gave other values in other copies"), bars))
    }

    /// For all keys for which the cell's reactor runs that price.
    fn for_cell(self, bar: PriceBar) -> PriceBar {
        let (graph, extent) = (self.program.graph(), self.in_cell());
        let own_space = match extent {
            Extent::Parts { is_partial: true, .. } => graph.gathered_space(self.reactor),
            _ => graph.space(self.reactor),
        };
        let space = bar.price.as_deref().and_then(|name| graph.space(graph.find(name)?));
        PriceBar { keys: if space.is_some() && space == own_space { keys_of(&extent) } else { BarredKeys::All }, ..bar }
    }

    fn bars(self) -> impl Iterator<Item = &'a PriceBar> {
        self.quarantines.iter().flat_map(Quarantine::bars)
    }
}

fn covers(known: &PriceBar, bar: &PriceBar) -> bool {
    known.shares_price(bar) && known.mark == bar.mark && (known.keys == bar.keys || known.keys == BarredKeys::All)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::program::Genesis;
    use crate::program::tests_of_keys::{change, editing};
    use crate::types::encode;
    use serde::{Deserialize, Serialize};
    use serde_json::{Value as Json, json};
    use std::sync::Arc;
    use wavefront_graph::{Graph, Kinds, Level, Reactor, Result, Settlement, View};

    #[derive(Default, Serialize, Deserialize)]
    struct Same;

    impl Reactor for Same {
        type Inputs = Level<i64>;
        type Output = i64;
        type Params = ();

        fn react(&mut self, input: View<Self::Inputs>, _: &mut wavefront_graph::Wave) -> Result<i64> {
            input.value()
        }
    }

    fn keyed(name: &str, kind: &str, inputs: &[&str]) -> Json {
        json!({"name": name, "kind": kind, "per": "meter", "inputs": inputs})
    }

    fn program() -> Arc<Program> {
        let spec = json!({
            "keys": {"meter": {"expected": 100_000, "retain_days": 9}},
            "sources": [{"name": "spot", "initial": 1}, {"name": "raw", "per": "meter", "initial": 1},
                {"name": "plan_of", "per": "meter"}, {"name": "use", "per": "meter"}],
            "reactors": [
                {"name": "plan", "kind": "same", "inputs": ["spot"]},
                keyed("looked_up", "lookup", &["plan_of", "plan"]),
                keyed("planned", "bill", &["looked_up", "use"]),
                keyed("price", "same", &["raw"]),
                keyed("bill", "bill", &["price", "use"]),
                keyed("gross", "sum", &["bill"]),
                keyed("used", "total", &["use"]),
            ],
        });
        let graph = Graph::new(&serde_json::from_value(spec).unwrap(), &Kinds::standard().kind::<Same>("same"));
        Genesis::new(graph.unwrap(), 3).unwrap().program
    }

    fn scene<'a>(program: &'a Program, quarantines: &'a [Quarantine], name: &str) -> Scene<'a> {
        let reactor = program.graph().find(name).unwrap();
        Scene::new(program, quarantines, reactor, program.cell_of_key(reactor, 7))
    }

    /// Who gets a bar in this wave.
    fn barred<'a>(program: &'a Program, quarantine: &Quarantine, wave: Wave) -> Vec<&'a str> {
        let saved: Quarantine = postcard::from_bytes(&encode(quarantine)).unwrap();
        let bars = saved.blows(program, wave, 0).into_iter().filter(|it| it.cause.price().is_some());
        let names = bars.flat_map(|it| it.struck).map(|id| program.graph().name(program.graph().visible(id)));
        BTreeSet::from_iter(names).into_iter().collect()
    }

    #[test]
    fn a_quarantined_price_is_barred_for_all_that_run_it_or_come_to() {
        let program = program();
        let hung = Failure::Unfinished { cause: "it hung".into(), was_patient: false, key: Some(7) };
        let of_key = scene(&program, &[], "price").blame(&hung, 5).dated(5, 9, false);
        assert!(of_key.stands() && of_key.bars().eq([&PriceBar::new("price", "same", BarredKeys::One(7))]));
        assert_eq!(barred(&program, &of_key, 5), ["bill", "gross"]);
        let of_plan = scene(&program, &[], "plan").outvoted(5).unwrap().dated(9, 9, false);
        assert_eq!(barred(&program, &of_plan, 9), ["looked_up", "planned"]);

        let edit = editing(&program, json!({"reactors": [keyed("later", "sum", &["gross"])]}), None);
        let next = change(&program, edit.unwrap(), 3, false).new;
        next.graph().settle(Settlement { wave: 20, clock_ms: 20, time_ms: 20, judgement: Default::default() });
        assert_eq!(barred(&next, &of_key, 20), ["bill", "gross", "later"]);
    }

    #[test]
    fn a_price_that_differs_in_two_cells_in_one_wave_is_barred_in_both() {
        let program = program();
        let own = scene(&program, &[], "planned");
        let first = [own.blame(&Failure::Disagreed, 5).dated(5, 9, false)];
        let cell = (0..).map(|key| program.cell_of_key(own.reactor, key)).find(|&cell| cell != own.cell).unwrap();
        let second = Scene { quarantines: &first, cell, ..own }.blame(&Failure::Disagreed, 5).dated(5, 10, false);
        assert!(!second.stands() && second.bars().eq(first[0].bars()));
    }

    #[test]
    fn a_bill_is_compared_and_gives_up_its_price_where_it_differs() {
        let program = program();
        assert!(program.own_cells.contains(&scene(&program, &[], "planned").cell));
        let first = [scene(&program, &[], "bill").blame(&Failure::Disagreed, 5).dated(5, 9, false)];
        let keys = keys_of(first[0].extent());
        assert!(!first[0].stands() && first[0].bars().eq([&PriceBar::new("price", "same", keys)]));
        assert!(scene(&program, &first, "bill").outvoted(7).is_none());
        let second = scene(&program, &first, "bill").blame(&Failure::Disagreed, 9).dated(9, 10, false);
        assert!(!second.stands() && second.bars().map(|it| it.mark).eq([BarMark::Unconfirmed]));
        let two = [first[0].clone(), second.clone()];
        let again = scene(&program, &two, "bill").blame(&Failure::Disagreed, 10).dated(10, 11, false);
        assert!(!again.stands() && again.bars().map(|it| it.mark).eq([BarMark::Final]));
        let all = [first[0].clone(), second, again];
        assert!(scene(&program, &all, "bill").outvoted(12).is_none());
        assert!(scene(&program, &all, "bill").blame(&Failure::Disagreed, 12).dated(12, 14, false).stands());
        assert!(scene(&program, &[], "used").outvoted(5).is_none());
    }
}
