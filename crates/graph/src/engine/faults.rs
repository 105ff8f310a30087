//! Why a reactor has no right value, though its present inputs show no error.
//!
//! A level's changes have no dates, so their sum would depend on the order in which the readings came. A signal is
//! *moved* in a wave in which a dated reading reaches it. A reactor that adds up a moved level shows an error from then on.
//! So does one whose former input is unknown, since that may lack amounts of the time when it was wired.
//! No edit brings the level's amounts back, so one that takes it away leaves its times *spoiled*.

use super::circuit::{Circuit, Owned};
use super::facts::Facts;
use crate::author::reactor::WITHOUT_DATES;
use crate::{Error, Feed, Graph, RuleSet, SignalId, Sort, Value};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::cell::LazyCell;
use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

const OWN_PRICE: &str = "its price, which reads a running total of its own meters";
const SPOILED_PERIOD: &str = "the period has no right amount, since readings of its time came through a level, without dates; \
                              to get it, add the reactor anew under another name, dated back";

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Faults {
    /// The names of the levels among its inputs that have been moved.
    levels: Vec<String>,
    /// Its price reads a running total of its own meters, and those have had a dated reading.
    prices_itself: bool,
    former: Former,
}

/// What the inputs that it has had leave behind.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "SavedFormer", into = "SavedFormer")]
struct Former {
    /// The error of the first that is unknown.
    error: Option<Arc<str>>,
    spoiled: Option<Range<u64>>,
}

/// Version 4 saved only the error, as an `Option`.
#[derive(Serialize, Deserialize)]
enum SavedFormer {
    Sound,
    Unknown(Arc<str>),
    Spoiled(Option<Arc<str>>, Range<u64>),
}

impl From<Former> for SavedFormer {
    fn from(Former { error, spoiled }: Former) -> Self {
        match spoiled {
            Some(times) => Self::Spoiled(error, times),
            None => error.map_or(Self::Sound, Self::Unknown),
        }
    }
}

impl From<SavedFormer> for Former {
    fn from(saved: SavedFormer) -> Self {
        match saved {
            SavedFormer::Sound => Self::default(),
            SavedFormer::Unknown(error) => Self { error: Some(error), spoiled: None },
            SavedFormer::Spoiled(error, times) => Self { error, spoiled: Some(times) },
        }
    }
}

fn reads_level(graph: &Graph, id: SignalId, name: &str) -> bool {
    let is_level = |input| graph.feed(id, input) == Feed::Values || !graph.is_total(input);
    graph.find(name).is_some_and(|input| graph.inputs(id).contains(&input) && is_level(input))
}

fn lacks_a_level(shown: &Value) -> bool {
    matches!(shown, Value::Error(cause) if cause.contains(WITHOUT_DATES) && !cause.contains(OWN_PRICE))
}

impl Faults {
    /// Drops those that a change of the graph has mended.
    pub fn review(&mut self, graph: &Graph, id: SignalId) {
        self.levels.retain(|name| graph.rule_set() >= RuleSet::Five || reads_level(graph, id, name));
        self.prices_itself = self.prices_itself && graph.prices_own_meters(id);
    }

    pub fn error(&self, graph: &Graph, id: SignalId) -> Option<Error> {
        if self.prices_itself {
            return Some(Error::without_dates(
                OWN_PRICE,
                "bill by a price that does not depend on them, or make the tiers lines of an `invoice`",
            ));
        }
        let setup = graph.setup(id);
        let is_for_good = setup.kind.traits.sort == Sort::Adding && graph.rule_set() >= RuleSet::Five;
        let level = match self.levels.first() {
            Some(level) => format!("its input {level:?}"),
            None if is_for_good && self.former.spoiled.is_some() => "a level that it has added up".into(),
            None => return self.former.error.clone().map(Error::passed_on),
        };
        let remedy = match (setup.kind.traits.sort, setup.recipe.tracking()) {
            (Sort::Following, _) => "give it a running total, such as a `total` or a `register` of the sources".into(),
            (_, Some(_)) => {
                format!("give the `{}` the sources themselves, and take any `sum` or `linear` of that", setup.kind.name)
            }
            _ => format!(
                "give the `{}` the sources themselves, a `register`, an `energy`, or a `sum` or `linear` of those two",
                setup.kind.name
            ),
        };
        let anew = if is_for_good { "add it anew under another name, dated back, and " } else { "" };
        Some(Error::without_dates(&level, &format!("{anew}{remedy}")))
    }
}

impl Facts<'_> {
    /// Unlike a total, a reactor with periods is right again outside its spoiled times.
    pub fn check_period(self, period: &Range<u64>) -> Result<(), Error> {
        let spoiled = self.held.facts.get(&self.slot(self.reactor())).and_then(|it| it.faults.former.spoiled.as_ref());
        match spoiled.is_some_and(|it| it.start < period.end && period.start < it.end) {
            true => Err(Error::new(SPOILED_PERIOD)),
            false => Ok(()),
        }
    }
}

impl Circuit {
    pub(super) fn is_moved(&self, slot: u32) -> bool {
        match self.board.signals.get(slot as usize) {
            Some(signal) => signal.is_moved,
            None => {
                self.dated_parts.get(slot as usize - self.board.signals.len()).is_some_and(|it| !it.sources.is_empty())
            }
        }
    }

    /// Whether the reactor has a fault for this input.
    pub(super) fn is_spoiled(&self, place: usize, input: u32) -> bool {
        let Owned { slot, duties, .. } = self.reactors[place];
        let name = || self.held.graph.name(self.held.ids[input as usize]);
        duties.has_fault && self.held.facts[&slot].faults.levels.iter().any(|level| level == name())
    }

    fn unknown_former(&self, place: usize) -> Option<Arc<str>> {
        let Owned { hidden_edge, end_edge, .. } = self.reactors[place];
        let fed =
            (hidden_edge..end_edge).filter(|&edge| (self.edge_feedings[edge as usize] as usize) < self.feedings.len());
        let mut values = fed.map(|edge| &self.board.signals[self.edge_slots[edge as usize] as usize].value);
        values.find_map(Error::unknown_in).map(|error| error.to_string().into())
    }

    /// The edit may take away a moved level, or remove a total that lacks the amounts of one.
    #[cold]
    fn note_spoiled(&self, place: usize, Faults { levels, former, .. }: &mut Faults) {
        let (Owned { id, slot, .. }, graph, time) = (&self.reactors[place], &self.held.graph, self.held.time);
        let edited_ms = time.time_ms.max(time.clock_ms()).max(graph.edited_from_ms().unwrap_or(0)) + 1;
        let wired_ms = LazyCell::new(|| {
            let mut wires = graph.dated_before().wires(*id);
            wires.retain(|it| it.from_ms < it.until_ms);
            // The earliest of each input is put in last.
            wires.sort_by_key(|it| Reverse(it.from_ms));
            FxHashMap::from_iter(wires.iter().map(|it| (graph.name(it.input), it.from_ms)))
        });
        let times_of = |name: String| wired_ms.get(name.as_str()).copied().unwrap_or(0)..edited_ms;
        let left = levels.extract_if(.., |name| !reads_level(graph, *id, name)).map(times_of);
        let keeps_amounts = matches!(graph.setup(*id).kind.traits.sort, Sort::Adding | Sort::Following);
        let lacks = keeps_amounts && lacks_a_level(&self.board.signals[*slot as usize].value);
        let dropped = lacks.then(|| graph.dropped_until_ms(*id)).flatten().map(|until_ms| 0..until_ms.min(edited_ms));
        let all = left.chain(dropped).chain(former.spoiled.take());
        former.spoiled = all.reduce(|one, other| one.start.min(other.start)..one.end.max(other.end));
    }

    /// Notes the faults that the `changed_edges` bring, and gives the error that the reactor must show.
    pub(super) fn note_faults(&mut self, place: usize) -> Option<Error> {
        let Owned { id, slot, errors, hidden_edge, duties, .. } = self.reactors[place];
        let graph = &self.held.graph;
        let mut faults = if duties.has_fault { self.held.facts[&slot].faults.clone() } else { Faults::default() };
        faults.former.error = (errors > 0).then(|| self.unknown_former(place)).flatten();
        if self.held.is_edit_wave && graph.rule_set() >= RuleSet::Five {
            self.note_spoiled(place, &mut faults);
        }
        for &edge in &self.changed_edges {
            let (input, feeding) = (self.edge_slots[edge as usize], self.edge_feedings[edge as usize]);
            let Some(feeding) = self.feedings.get(feeding as usize).filter(|_| self.is_moved(input)) else { continue };
            let ask = || graph.prices_own_meters(id) && !graph.is_users(id);
            faults.prices_itself |= *self.reactors[place].duties.prices_itself.get_or_insert_with(ask);
            if feeding.is_fragile && edge < hidden_edge && !self.is_spoiled(place, input) {
                faults.levels.push(graph.name(self.held.ids[input as usize]).to_owned());
            }
        }
        let error = faults.error(graph, id);
        let has_fault = faults != Faults::default();
        if duties.has_fault || has_fault {
            self.held.facts.entry(slot).or_default().faults = faults;
            self.reactors[place].duties.has_fault = has_fault;
        }
        error
    }
}
