//! Why a reactor has no right value, though its present inputs show no error.
//!
//! A level's changes have no dates, so their sum would depend on the order in which the readings came. A signal is
//! *moved* in a wave in which a dated reading reaches it. A reactor that adds up a moved level shows an error from then on.
//! So does one whose former input is unknown, since that may lack amounts of the time when it was wired.
//! An edit that takes the level away leaves its times *spoiled*, and so does a reading for those times that comes later.
//! Only a level of which the reader has taken nothing can give way to amounts, by an edit that is dated back.

use super::circuit::{Circuit, Owned};
use super::facts::{Facts, SignalFacts};
use crate::types::reason::{Clause, Diagnosis};
use crate::{Error, Feed, Graph, RuleSet, SignalId, Sort, WaveTime};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

const SPOILED_PERIOD: &str = "the period has no right amount, since readings of its time came through a level, without dates; \
                              to get it, add the reactor anew under another name, dated back";

const TAKEN_SUMS: &str = "unknown, while it has amounts that 0.4.0 gave it by quarter hour; \
                          if those never leave it, add it anew under another name";

/// How a reactor is moved in a wave.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Move {
    /// The earliest date of the readings, or 0 if no reader needs that.
    from_ms: u64,
    /// It is a level that had never changed.
    is_first: bool,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Faults {
    /// The names of the levels among its inputs that have been moved.
    levels: Vec<String>,
    /// Its price reads a running total of its own meters, and those have had a dated reading.
    prices_itself: bool,
    former: FormerFaults,
}

/// What the inputs that it has had leave behind.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "SavedFormer", into = "SavedFormer")]
struct FormerFaults {
    /// The error of the first that is unknown.
    error: Option<Arc<str>>,
    spoiled: Option<Range<u64>>,
    /// Those of the moved levels that leave nothing behind, since they had not changed until they were moved.
    untaken: Vec<String>,
}

/// Version 4 saved only the error, as an `Option`.
#[derive(Serialize, Deserialize)]
enum SavedFormer {
    Sound,
    Unknown(Arc<str>),
    Spoiled(Option<Arc<str>>, Option<Range<u64>>, Vec<String>),
}

impl From<FormerFaults> for SavedFormer {
    fn from(FormerFaults { error, spoiled, untaken }: FormerFaults) -> Self {
        match spoiled.is_some() || !untaken.is_empty() {
            true => Self::Spoiled(error, spoiled, untaken),
            false => error.map_or(Self::Sound, Self::Unknown),
        }
    }
}

impl From<SavedFormer> for FormerFaults {
    fn from(saved: SavedFormer) -> Self {
        match saved {
            SavedFormer::Sound => Self::default(),
            SavedFormer::Unknown(error) => Self { error: Some(error), ..Self::default() },
            SavedFormer::Spoiled(error, spoiled, untaken) => Self { error, spoiled, untaken },
        }
    }
}

fn reads_level(graph: &Graph, id: SignalId, name: &str) -> bool {
    let is_level = |input| graph.feed(id, input) == Feed::Values || !graph.is_total(input);
    graph.find(name).is_some_and(|input| graph.inputs(id).contains(&input) && is_level(input))
}

fn hull(all: impl Iterator<Item = Range<u64>>) -> Option<Range<u64>> {
    all.filter(|it| !it.is_empty()).reduce(|one, other| one.start.min(other.start)..one.end.max(other.end))
}

impl Faults {
    /// Drops those that a change of the graph has mended.
    pub fn review(&mut self, graph: &Graph, id: SignalId) {
        self.levels.retain(|name| graph.rule_set() >= RuleSet::Five || reads_level(graph, id, name));
        self.prices_itself = self.prices_itself && graph.prices_own_meters(id);
    }

    /// For a reactor that [has taken sums](Graph::has_taken_sums). Tells whether it has yet to learn until when.
    pub fn await_the_raise(&mut self) -> bool {
        self.former.spoiled.get_or_insert(0..u64::MAX).end == u64::MAX
    }

    /// All times before its first run under the present rules are spoiled, and leave it like any others.
    fn error_of_sums(&mut self, graph: &Graph, id: SignalId, time: WaveTime) -> Option<Error> {
        let spoiled = self.former.spoiled.as_mut().filter(|_| graph.has_taken_sums(id))?;
        spoiled.end = if spoiled.end == u64::MAX { time.time_ms.max(time.clock_ms()) } else { spoiled.end };
        let params: serde_json::Value = serde_json::from_str(graph.params(id)).unwrap_or_default();
        let kept_ms = params["ms"].as_u64().map(|ms| ms.saturating_add(params["step_ms"].as_u64().unwrap_or(0)));
        let has_left = kept_ms.is_some_and(|ms| spoiled.end.saturating_add(ms) <= time.time_ms.min(time.clock_ms()));
        (!has_left).then(|| Error::new(TAKEN_SUMS))
    }

    pub fn error(&self, graph: &Graph, id: SignalId) -> Option<Error> {
        if self.prices_itself {
            return Some(Error::without_dates(
                Clause::PRICES_ITSELF,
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
        Some(Error::without_dates(Clause::Undated(&level), &format!("{anew}{remedy}")))
    }
}

impl SignalFacts {
    /// Whether the reactor adds up levels, and all of them have been moved.
    pub(crate) fn has_only_moved_levels(&self, graph: &Graph, id: SignalId) -> bool {
        let moved = BTreeSet::from_iter(self.faults.levels.iter().map(String::as_str));
        let mut levels = graph.meters(id).filter(|&input| graph.feed(id, input) == Feed::Values);
        !moved.is_empty() && levels.all(|level| moved.contains(graph.name(level)))
    }
}

impl<'a> Facts<'a> {
    fn former(self) -> Option<&'a FormerFaults> {
        Some(&self.held.facts.get(&self.slot(self.reactor()))?.faults.former)
    }

    /// Whether it must book no growth of its level, so that amounts can still take its place.
    pub fn leaves_level_untaken(self) -> bool {
        self.board.intake.fault.is_some() && self.former().is_some_and(|it| !it.untaken.is_empty())
    }

    /// The times that a late reading of this wave has spoiled.
    pub fn newly_spoiled(self) -> Option<Range<u64>> {
        self.board.intake.spoiled.clone()
    }

    /// Unlike a total, a reactor with periods is right again outside its spoiled times.
    pub fn check_period(self, period: &Range<u64>) -> Result<(), Error> {
        let spoiled = self.former().and_then(|it| it.spoiled.as_ref());
        match spoiled.is_some_and(|it| it.start < period.end && period.start < it.end) {
            true => Err(Error::new(SPOILED_PERIOD)),
            false => Ok(()),
        }
    }
}

impl Circuit {
    fn is_moved(&self, slot: u32) -> bool {
        match self.board.signals.get(slot as usize) {
            Some(signal) => signal.is_moved,
            None => {
                self.dated_parts.get(slot as usize - self.board.signals.len()).is_some_and(|it| !it.sources.is_empty())
            }
        }
    }

    /// Of a signal or a tally that is moved.
    fn moved_from_ms(&self, slot: u32) -> u64 {
        let from_ms = match (slot as usize).checked_sub(self.board.signals.len()) {
            Some(tally) => self.dated_parts[tally].sources.iter().map(|&source| self.moved_from_ms(source)).min(),
            None if slot as usize >= self.inlets.len() => self.held.moves.get(&slot).map(|it| it.from_ms),
            None => self.board.changes(&self.board.signals[slot as usize]).filter_map(|it| it.at_ms).min(),
        };
        from_ms.unwrap_or(0)
    }

    /// Of the reactor that has just run, with the wave in which it had last changed before.
    pub(super) fn own_move(&self, id: SignalId, last_change: u64) -> Option<Move> {
        let (edges, graph) = (self.changed_edges.iter().map(|&edge| self.edge_slots[edge as usize]), &self.held.graph);
        let mut moved =
            edges.chain(self.board.intake.hidden.iter().copied()).filter(|&it| self.is_moved(it)).peekable();
        moved.peek()?;
        let dates = moved.take_while(|_| graph.wants_dated_marks(id)).map(|slot| self.moved_from_ms(slot));
        // The first release did not save that wave.
        let has_never_changed = last_change == 0 && graph.upgrade().is_none();
        let is_first = has_never_changed && graph.rule_set() >= RuleSet::Five && !graph.is_total(id);
        Some(Move { from_ms: dates.min().unwrap_or(0), is_first })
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
        let times_of = |name: String| {
            let mended_ms = graph.edited_from_ms().filter(|_| former.untaken.contains(&name));
            wired_ms.get(name.as_str()).copied().unwrap_or(0)..mended_ms.unwrap_or(edited_ms)
        };
        let left = levels.extract_if(.., |name| !reads_level(graph, *id, name)).map(times_of);
        let keeps_amounts = matches!(graph.setup(*id).kind.traits.sort, Sort::Adding | Sort::Following);
        let lacks = keeps_amounts && Diagnosis::of(&self.board.signals[*slot as usize].value).lacks_a_level();
        let dropped = lacks.then(|| graph.dropped_until_ms(*id)).flatten().map(|until_ms| 0..until_ms.min(edited_ms));
        former.spoiled = hull(left.chain(dropped).chain(former.spoiled.clone()));
        // A total of which it takes only the values gives amounts that it misses.
        former.untaken.retain(|name| levels.contains(name) && graph.find(name).is_some_and(|it| !graph.is_total(it)));
    }

    /// Notes the faults that the `changed_edges` bring, and gives the error that the reactor must show, and the times
    /// that they spoil.
    pub(super) fn note_faults(&mut self, place: usize) -> (Option<Error>, Option<Range<u64>>) {
        let Owned { id, slot, errors, hidden_edge, duties, .. } = self.reactors[place];
        let graph = &self.held.graph;
        let mut faults = if duties.has_fault { self.held.facts[&slot].faults.clone() } else { Faults::default() };
        faults.former.error = (errors > 0).then(|| self.unknown_former(place)).flatten();
        if self.held.is_edit_wave && graph.rule_set() >= RuleSet::Five {
            self.note_spoiled(place, &mut faults);
        }
        let mut late = None;
        for &edge in &self.changed_edges {
            let (input, feeding) = (self.edge_slots[edge as usize], self.edge_feedings[edge as usize]);
            let Some(feeding) = self.feedings.get(feeding as usize).filter(|_| self.is_moved(input)) else { continue };
            let ask = || graph.prices_own_meters(id) && !graph.is_users(id);
            faults.prices_itself |= *self.reactors[place].duties.prices_itself.get_or_insert_with(ask);
            if feeding.is_fragile && edge < hidden_edge && !self.is_spoiled(place, input) {
                let name = graph.name(self.held.ids[input as usize]).to_owned();
                let is_first = self.held.moves.get(&input).is_some_and(|it| it.is_first);
                faults.former.untaken.extend(is_first.then(|| name.clone()));
                faults.levels.push(name);
            } else if edge >= hidden_edge && self.edge_hears[edge as usize].marks {
                let wired = hull(feeding.taps.iter().map(|tap| tap.dated.clone()));
                late = hull(wired.filter(|it| self.moved_from_ms(input) < it.end).into_iter().chain(late));
            }
        }
        let spoiled = hull(faults.former.spoiled.iter().chain(&late).cloned());
        let newly = spoiled.clone().filter(|_| spoiled != faults.former.spoiled);
        faults.former.spoiled = spoiled;
        let error = faults.error_of_sums(graph, id, self.held.time).or_else(|| faults.error(graph, id));
        let has_fault = faults != Faults::default();
        if duties.has_fault || has_fault {
            self.held.facts.entry(slot).or_default().faults = faults;
            self.reactors[place].duties.has_fault = has_fault;
        }
        (error, newly)
    }
}
