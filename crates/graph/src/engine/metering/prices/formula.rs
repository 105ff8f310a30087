//! A price as a function of time and of sources, so that it can be worked out as of any time.

use super::barred::{barred_value, is_barred};
use super::keyed::is_unmapped;
use super::source::SourceTerm;
use super::{BarMark, BarredKeys, PriceBar, Stamp};
use crate::engine::author::reactor::Moment;
use crate::engine::live::{Board, Live, Role, SlotNames, Wires};
use crate::engine::runner::{Call, Outcome, Runner};
use crate::model::graph::Setup;
use crate::types::guard::as_a_price;
use crate::types::reason::Reason;
use crate::types::time::BY_CLOCKS;
use crate::{Error, Graph, KeySpace, RuleSet, SignalId, Term, Value};
use std::cell::RefCell;
use std::sync::{Arc, LazyLock};

/// A user's kind could ask to run at every millisecond of a month.
const STEP_MS_MIN: u64 = 1000;

/// Stands in a quote for a [final error](PriceFormula::is_final_error). It takes no later price.
pub(super) static FAILED: LazyLock<Value> = LazyLock::new(|| Value::Error("a formula that fails".into()));

pub(super) fn is_failed(value: &Value) -> bool {
    *value == *FAILED
}

/// A signal and all upstream of it, each after its inputs. The last field has a bit for each that is a `formula`, or rests
/// on one.
pub(super) struct PriceFormula(Vec<(String, Operand)>, RuleSet, u64);

const _: () = assert!(crate::limits::FORMULA_SIGNALS_MAX <= u64::BITS as usize);

pub(super) enum Operand {
    Source(SourceTerm),
    Lookup(SignalId),
    /// With the places of its inputs, and the space of their keys.
    Reactor(Setup, Vec<u32>, Option<KeySpace>),
}

/// Why a user's kind gives no value for an earlier time.
pub(crate) enum Unworked {
    /// It asked for updates or a previous value, which only the waves had.
    LooksBack(Value),
    /// It is quarantined, or has failed for an earlier time before.
    Barred,
}

/// The prices that one reader no longer runs.
pub(crate) type Barred = Arc<Vec<PriceBar>>;

pub(crate) fn add_bar(barred: &mut Option<Barred>, bar: PriceBar) {
    let bars = Arc::make_mut(barred.get_or_insert_default());
    let last = bars.iter().rfind(|it| it.shares_price(&bar) && it.keys == bar.keys && it.mark.stamp().is_some());
    let is_idle =
        matches!(bar.mark, BarMark::Resumes(..)) && !last.is_some_and(|it| matches!(it.mark, BarMark::Stops(..)));
    if !bars.contains(&bar) && !is_idle {
        bars.push(bar);
    }
}

thread_local! {
    static BARRED: RefCell<Option<Barred>> = const { RefCell::new(None) };
}

/// Runs a reader, whose formulas then leave these prices alone.
#[inline(always)]
pub(crate) fn barring<T>(kinds: &Option<Barred>, run: impl FnOnce() -> T) -> T {
    kinds.iter().for_each(|kinds| BARRED.set(Some(kinds.clone())));
    let outcome = run();
    kinds.iter().for_each(|_| BARRED.set(None));
    outcome
}

/// The same in place of those that are barred now, which then are again.
pub(crate) fn barring_instead<T>(kinds: Option<Barred>, run: impl FnOnce() -> T) -> T {
    let own = BARRED.replace(kinds);
    let outcome = run();
    BARRED.set(own);
    outcome
}

/// Those of the reader that runs.
pub(crate) fn barred() -> Option<Barred> {
    BARRED.with_borrow(Clone::clone)
}

pub(super) fn has_bars() -> bool {
    BARRED.with_borrow(Option::is_some)
}

/// Those of its bars that are for this reactor and key, oldest first.
fn marks_of(name: &str, setup: &Setup, key: Option<(u64, u32)>) -> Vec<BarMark> {
    let is_own =
        |bar: &&PriceBar| setup.kind.codec.is_authors() && bar.is_of(name, &setup.kind.name) && bar.keys.has(key);
    BARRED.with_borrow(|bars| bars.iter().flat_map(|it| it.iter()).filter(is_own).map(|bar| bar.mark).collect())
}

fn with_part(key: Option<u64>, space: &Option<KeySpace>) -> Option<(u64, u32)> {
    key.zip(space.as_ref()).map(|(key, space)| (key, space.part_of(key)))
}

/// For whom and as of when a formula runs.
#[derive(Clone, Copy)]
pub(super) struct Occasion {
    pub key: Option<u64>,
    /// The quarantines up to this count.
    pub stamp: Stamp,
    /// If it has given this result before: the mark that a failure earns. Only that or a final one then keeps it from running.
    pub rerun: Option<BarMark>,
    /// What a user's kind gives after reading the time holds no further than this.
    pub timed_until_ms: u64,
}

impl PriceFormula {
    /// `None` if a term is gone, or the program no longer has one of its kinds.
    pub fn new(graph: &Graph, terms: &[Term]) -> Option<Self> {
        let (mut operands, mut spaces) = (Vec::new(), Vec::<Option<&KeySpace>>::new());
        for term in terms {
            let (name, space, operand) = match term.clone() {
                Term::Source { id, initial, unwritten } => {
                    let source = SourceTerm { id, merge: graph.merge(id), initial, unwritten };
                    (graph.name(id).to_owned(), graph.space(id), Operand::Source(source))
                }
                Term::Reactor { name, kind, kind_hash, params, inputs } => {
                    let space = inputs.iter().find_map(|&input| spaces[input as usize]);
                    (name, space, Operand::Reactor(graph.reopen(&kind, kind_hash, &params)?, inputs, space.cloned()))
                }
                Term::Lookup(id) => (graph.name(id).to_owned(), graph.space(id), Operand::Lookup(id)),
                Term::Gone(_) => return None,
            };
            operands.push((name, operand));
            spaces.push(space);
        }
        let fallible = operands.iter().enumerate().fold(0, |bits, (place, (_, operand))| {
            let Operand::Reactor(setup, inputs, _) = operand else { return bits };
            let may_fail = setup.kind.traits.is_formula || inputs.iter().any(|input| bits >> input & 1 == 1);
            bits | u64::from(may_fail) << place
        });
        Some(Self(operands, graph.rule_set(), fallible))
    }

    pub fn rule_set(&self) -> RuleSet {
        self.1
    }

    pub fn sources(&self) -> impl Iterator<Item = &SourceTerm> {
        self.0.iter().filter_map(|(_, operand)| if let Operand::Source(source) = operand { Some(source) } else { None })
    }

    pub fn lookups(&self) -> impl Iterator<Item = SignalId> {
        self.operands().filter_map(|operand| if let Operand::Lookup(id) = operand { Some(*id) } else { None })
    }

    pub fn operands(&self) -> impl Iterator<Item = &Operand> {
        self.0.iter().map(|(_, operand)| operand)
    }

    /// Its operand, if it has only one.
    pub fn sole(&self) -> Option<&Operand> {
        if let [(_, operand)] = &self.0[..] { Some(operand) } else { None }
    }

    pub fn has_authors(&self) -> bool {
        self.0.iter().any(|(_, operand)| matches!(operand, Operand::Reactor(it, ..) if it.kind.codec.is_authors()))
    }

    /// Whether this value of it is an error for which no later price stands in. Amounts wait only for an error that lasts
    /// until an update. Otherwise their price would depend on the hour at which that comes, and on updates that change
    /// nothing.
    pub fn is_final_error(&self, value: &Value, wake_ms: u64) -> bool {
        let awaits_an_update =
            || wake_ms == u64::MAX && self.sources().next().is_some() | self.lookups().next().is_some();
        value.is_error() && !is_barred(value) && !is_unmapped(value) && self.2 != 0 && !awaits_an_update()
    }

    pub fn is_barred(&self, key: Option<u64>) -> bool {
        self.marks(key).next().is_some()
    }

    /// Of all bars on its reactors.
    pub fn marks(&self, key: Option<u64>) -> impl Iterator<Item = BarMark> {
        let of_operand = move |(name, operand): &(String, Operand)| match operand {
            Operand::Reactor(setup, _, space) => marks_of(name, setup, with_part(key, space)),
            _ => Vec::new(),
        };
        self.0.iter().flat_map(of_operand)
    }

    /// Its value at that time for these values of its sources and lookups, and when time alone may change that.
    pub fn at(&self, sources: Vec<Value>, occasion: Occasion, clock_ms: u64) -> Result<(Value, u64), Unworked> {
        let (mut board, mut sources) = (Board { rule_set: self.1, ..Board::default() }, sources.into_iter());
        let mut wakes = Vec::<u64>::new();
        for (name, operand) in &self.0 {
            let Operand::Reactor(setup, inputs, space) = operand else {
                board.signals.extend(sources.next().map(|value| Live::new(value, Role::Readings)));
                wakes.push(u64::MAX);
                continue;
            };
            let key = with_part(occasion.key, space);
            let marks = marks_of(name, setup, key);
            board.has_read_time.set(false);
            let (value, own_ms) = match marks.iter().rfind(|it| it.stamp().is_some_and(|it| it <= occasion.stamp)) {
                _ if self.1 < RuleSet::Five => run_afresh(setup, inputs, &board, self, key, clock_ms)?,
                Some(BarMark::Stops(..)) => (Error::new(Reason::Quarantined).into_value(name), u64::MAX),
                _ if marks.is_empty() => run(setup, inputs, &board, self, key, clock_ms, BarMark::None)?,
                _ => match occasion.rerun.filter(|mark| !marks.contains(mark) && !marks.contains(&BarMark::Final)) {
                    Some(mark) => run(setup, inputs, &board, self, key, clock_ms, mark)?,
                    None => return Ok((barred_value(name), u64::MAX)),
                },
            };
            let is_timed = setup.kind.codec.is_authors() && board.has_read_time.get();
            let own_ms = if is_timed { own_ms.min(occasion.timed_until_ms) } else { own_ms };
            // A standard kind that passes on an error does so for as long as that lasts.
            let may_pass_on = value.is_error() && !setup.kind.codec.is_authors();
            let cause = inputs.iter().find(|&&input| may_pass_on && board.signals[input as usize].value == value);
            let wake_of = |&input: &u32| wakes[input as usize];
            // Unless another input may fail meanwhile, and its error take that one's place.
            let may_fail = |input: &&u32| self.2 >> **input & 1 == 1;
            wakes.push(match cause {
                Some(cause) => inputs.iter().filter(may_fail).map(wake_of).fold(wake_of(cause), u64::min),
                None => inputs.iter().map(wake_of).fold(own_ms, u64::min),
            });
            board.signals.push(Live::new(value, Role::Values));
        }
        Ok((board.signals.pop().expect("a price is a signal").value, wakes[wakes.len() - 1]))
    }
}

/// Runs a new reactor as the board's next signal, with no updates. Gives its value, and when it asks to run again.
pub(crate) fn run_afresh(
    setup: &Setup,
    slots: &[u32],
    board: &Board,
    names: &dyn SlotNames,
    key: Option<(u64, u32)>,
    clock_ms: u64,
) -> Result<(Value, u64), Unworked> {
    match marks_of(names.name(board.signals.len() as u32), setup, key)[..] {
        [] => run(setup, slots, board, names, key, clock_ms, BarMark::None),
        _ => Err(Unworked::Barred),
    }
}

/// If it fails, its bar gets this mark.
fn run(
    setup: &Setup,
    slots: &[u32],
    board: &Board,
    names: &dyn SlotNames,
    key: Option<(u64, u32)>,
    clock_ms: u64,
    mark: BarMark,
) -> Result<(Value, u64), Unworked> {
    let (kind, is_authors, unset) = (&setup.kind, setup.kind.codec.is_authors(), Value::Int(0));
    let name = names.name(board.signals.len() as u32);
    let wires = Wires { board, names, slots, changed: &[], first_edge: 0, has_errors: true };
    let moment = Moment { inputs_are_new: true, ..Moment::wave(0, clock_ms.into()) };
    let mut call = Call { wires, moment, shown: &unset, other: None, passed: None };
    let mut run = || {
        let mut runner = Runner::new(setup, 0);
        (runner.run(&mut call), runner.wake_ms())
    };
    board.has_looked_back.set(false);
    let culprit = || match board.rule_set >= RuleSet::Five {
        true => PriceBar {
            mark,
            ..PriceBar::new(name, &kind.name, key.map_or(BarredKeys::All, |(key, _)| BarredKeys::One(key)))
        },
        false => PriceBar::of_kind(&kind.name),
    };
    let (outcome, wake) = if is_authors { as_a_price(culprit(), run) } else { run() };
    let value = match outcome {
        Outcome::Same => unset.clone(),
        Outcome::Int(int) => Value::Int(int),
        Outcome::Other => call.into_value(name),
    };
    if is_authors && board.has_looked_back.get() {
        return Err(Unworked::LooksBack(value));
    }
    let wake_ms = wake.map(|wake| wake.checked_sub(BY_CLOCKS).unwrap_or(wake).max(clock_ms + 1));
    Ok((value, wake_ms.and_then(|it| it.checked_next_multiple_of(STEP_MS_MIN)).unwrap_or(u64::MAX)))
}

impl SlotNames for PriceFormula {
    fn name(&self, slot: u32) -> &str {
        &self.0[slot as usize].0
    }
}
