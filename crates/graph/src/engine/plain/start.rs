//! Starts each signal of an engine from its saved state, or from scratch.

use super::blueprint::{Forerunner, Heritage};
use super::circuit::Circuit;
use super::facts::{Holdings, SignalFacts};
use super::layout::Layout;
use super::save::split_facts;
use super::{Engine, SignalState, on_reactor};
use crate::engine::author::reactor::Moment;
use crate::engine::keyed::{KeyedCircuit, Ledger};
use crate::engine::metering::prices::Stamp;
use crate::model::source::Rules;
use crate::model::source::dials::DialRules;
use crate::model::source::expiry::Expiry;
use crate::storage::chunk::scoped;
use crate::{Error, Graph, GraphError, Merge, Result, RuleSet, SignalId, Use, Value};
use std::collections::BTreeMap;
use std::sync::Arc;

pub(crate) type Saved<'a> = &'a mut dyn FnMut(SignalId) -> Option<SignalState>;

impl Circuit {
    /// `owned` is rising.
    pub(super) fn start(
        layout: Layout,
        owned: &[SignalId],
        saved: Saved,
        mut forerunner: Option<Forerunner>,
    ) -> Result<Self, GraphError> {
        let (mut circuit, uses) = layout.finish();
        let graph = circuit.graph().clone();
        circuit.bare = (0..).zip(&uses).filter(|&(_, &used)| used == Use::NONE).map(|(slot, _)| slot).collect();
        // An engine that goes on from another has a state for every signal, and reads each only as it starts it.
        let mut states = Vec::new();
        if forerunner.is_none() {
            states.extend(circuit.held.ids.iter().map(|&id| saved(id)));
            circuit.bare.iter().for_each(|&slot| states[slot as usize] = bare());
            evaluate_unsaved_imports(&graph, &circuit.held.ids, owned, &mut states, saved)?;
        }
        circuit.keyed = KeyedCircuit::start(&graph, owned, saved)?;
        let mut states = states.into_iter();
        for (slot, used) in (0..).zip(uses) {
            let (id, is_read) = (circuit.held.ids[slot as usize], used.covers(Use::VALUE));
            let mut state = || states.next().unwrap_or_else(|| if used == Use::NONE { bare() } else { saved(id) });
            let started = match graph.is_source(id) {
                true => {
                    let forerunner = forerunner.as_mut().filter(|_| used != Use::NONE);
                    let taken = forerunner.and_then(|it| it.take_source(&graph, id, is_read));
                    circuit.start_source(slot, taken.unwrap_or_else(|| Heritage::Saved(state())), is_read)
                }
                false if used.covers(Use::OWN) => {
                    let state = state();
                    on_reactor(&graph, id, || circuit.start_reactor(slot, state))
                }
                false => state()
                    .ok_or_else(|| Error::new("it is missing"))
                    .and_then(|it| circuit.start_import(slot, it, used)),
            };
            circuit.set(slot as usize, started.map_err(|error| refusal(&graph, id, &error))?);
            circuit.board.signals[slot as usize].end_wave();
            circuit.unsaved.insert(slot);
        }
        circuit.held.prices.end_wave();
        Ok(circuit)
    }

    fn start_source(&mut self, slot: u32, heritage: Heritage, is_read: bool) -> Result<Value> {
        let (Holdings { graph, sources, ids, .. }, index) = (&mut self.held, slot as usize);
        let (setup, rules) = (graph.source_setup(ids[index]), source_rules(graph, ids[index]));
        let (facts, shown, has_state) = match heritage {
            Heritage::Source { state, facts, value, last_change } => {
                sources.adopt(setup, rules, state);
                (facts, Some((value, last_change)), true)
            }
            Heritage::Saved(Some(SignalState { value, state, outputs, chunks })) if !state.is_empty() => {
                let restore = || split_facts(sources.restore(setup, rules, is_read, &value, &state)?);
                (scoped(&chunks, restore).0?.0, Some((value, outputs.last_change)), true)
            }
            // The value alone is enough for an engine that only starts the source's readers, and runs no wave.
            Heritage::Saved(saved) => {
                sources.push(setup, rules, is_read);
                (None, saved.map(|saved| (saved.value, saved.outputs.last_change)), false)
            }
        };
        let Some((value, last_change)) = shown.filter(|_| is_read) else {
            let value = self.source_value(slot);
            self.inlets[index].has_facts = is_read && self.start_facts(slot, None, &value, 0);
            return Ok(value);
        };
        // They differ when `initial` was changed, which then shows in the next wave.
        self.retuned.extend((has_state && self.source_value(slot) != value).then_some(slot));
        self.source_changes[index] = last_change;
        self.inlets[index].has_facts = self.start_facts(slot, facts, &value, last_change);
        Ok(value)
    }

    fn start_import(&mut self, slot: u32, saved: SignalState, used: Use) -> Result<Value> {
        if used.covers(Use::FACTS) {
            let facts = scoped(&saved.chunks, || split_facts(&saved.state)).0?.0;
            let shared = facts.map(|all| SignalFacts {
                faults: Default::default(),
                known_growth: Vec::new(),
                undivided: Default::default(),
                lacks_start: false,
                lapsed: Default::default(),
                ..all
            });
            if self.start_facts(slot, shared, &saved.value, saved.outputs.last_change) {
                self.held.imported_facts.push(slot);
            }
        }
        Ok(saved.value)
    }

    fn start_reactor(&mut self, slot: u32, saved: Option<SignalState>) -> Result<Value> {
        let (graph, id) = (self.held.graph.clone(), self.held.ids[slot as usize]);
        let place = self.place(id).expect("it is owned");
        let is_unsaved = saved.is_none();
        let SignalState { value, state, outputs, chunks } = saved.unwrap_or(SignalState::of_value(Value::Int(0)));
        let (mut facts, own) = scoped(&chunks, || split_facts(&state)).0?;
        if is_unsaved || (facts.is_some() && own.is_empty()) {
            self.evaluate(place, Moment::START);
            let value = self.board.signals[slot as usize].value.clone();
            self.reactors[place].duties.has_facts = self.start_facts(slot, facts, &value, 0);
            if graph.keeps_numerator(id) {
                self.start_numerator(slot);
            }
            return Ok(value);
        }
        facts.iter_mut().for_each(|facts| facts.faults.review(&graph, id));
        let awaits_the_raise = graph.has_taken_sums(id) && facts.get_or_insert_default().faults.await_the_raise();
        let has_fault = facts.as_ref().is_some_and(|facts| facts.faults != Default::default());
        let has_facts = self.start_facts(slot, facts, &value, outputs.last_change);
        let reactor = &mut self.reactors[place];
        reactor.runner.restore(graph.setup(id), own, &chunks)?;
        (reactor.outputs, reactor.duties.has_facts, reactor.duties.has_fault) = (outputs, has_facts, has_fault);
        self.wakes.extend(reactor.runner.wake_ms().map(|wake_ms| (wake_ms, place as u32)));
        if reactor.runner.is_stale(&value) || reactor.runner.has_earlier_rules(graph.rule_set()) || awaits_the_raise {
            self.marked.insert(reactor.wake_edge);
        }
        Ok(value)
    }

    /// Gives a signal the facts that the graph needs of it, and no others. Tells whether waves must add to them.
    fn start_facts(&mut self, slot: u32, saved: Option<SignalFacts>, value: &Value, last_change: u64) -> bool {
        let (id, held) = (self.held.ids[slot as usize], &mut self.held);
        let (graph, wanted) = (&held.graph, held.graph.tracks(id));
        let (has_series, has_record) = (!graph.is_source(id) && graph.keeps_series(id), graph.is_price_by_waves(id));
        if saved.is_none() && wanted.is_empty() && !has_series && !has_record && !graph.has_own_amounts(id) {
            return false;
        }
        let mut facts = saved.unwrap_or_default();
        if graph.timekeeper() != Some(id) {
            facts.outages = Default::default();
        }
        facts.series_begins |= facts.series.is_none() && last_change > 0;
        facts.record_begins |= facts.record.is_none() && last_change > 0;
        (facts.series_begins, facts.record_begins) =
            (facts.series_begins & has_series, facts.record_begins & has_record);
        facts.series = has_series.then(|| facts.series.take().unwrap_or_default());
        facts.quotient = graph.divides(id).then(|| facts.quotient.take().unwrap_or_default());
        facts.undivided = if graph.keeps_numerator(id) { facts.undivided } else { Default::default() };
        facts.lacks_start &= graph.keeps_numerator(id);
        let is_gathered = graph.gathers(id) && graph.is_total(id);
        facts.ledger = is_gathered.then(|| Ledger::start(facts.ledger.take(), graph, id)).flatten();
        facts.record = has_record.then(|| facts.record.take().unwrap_or_default());
        if let Some(record) = facts.record.as_mut().filter(|record| record.is_empty() && !facts.record_begins) {
            record.push(Stamp::default(), value, graph.record_room());
        }
        if !wanted.is_empty() {
            let series = facts.series.as_ref().unwrap_or_else(|| held.sources.series(slot));
            let standing = || match graph.is_source(id).then(|| graph.merge(id)) {
                Some(Merge::Sum) if graph.rule_set() >= RuleSet::Five => {
                    Vec::from_iter(held.sources.undated_event(slot))
                }
                Some(_) => held.sources.standing_undated(slot),
                None => Vec::new(),
            };
            let lost = || {
                (graph.is_source(id) && graph.rule_set() >= RuleSet::Seven).then(|| held.sources.lost_meters(slot))?
            };
            let standing = || standing().into_iter().chain(lost()).collect();
            facts.tracks.get_or_insert_default().set(wanted, (graph.rule_set(), graph.settlement()), series, standing);
        } else if !graph.is_source(id) {
            facts.tracks = None;
        }
        if let Some(inlet) = self.inlets.get_mut(slot as usize) {
            inlet.is_logged |= facts.tracks.is_some();
        }
        let is_kept_up = facts.is_kept_up();
        held.beginning.extend((facts.series_begins || facts.record_begins).then_some(slot));
        held.facts.insert(slot, facts);
        is_kept_up
    }
}

/// Of a slot that only stands for parts.
fn bare() -> Option<SignalState> {
    Some(SignalState::of_value(Value::Int(0)))
}

pub(crate) fn source_rules(graph: &Graph, source: SignalId) -> Rules {
    let (remember, ahead_ms) = (graph.remember(source), graph.ahead_ms(source));
    let mended_from_ms = graph.upgrade().and_then(|upgrade| upgrade.mended_from_ms);
    // A rise that a keyed reactor can still correct may have begun long before its horizon, and needs those prices too.
    let spared_ms = graph.retain_ms(source).map_or(0, |retain_ms| 2 * retain_ms);
    let expiry = graph.retain_ms(source).filter(|_| graph.is_price_source(source));
    let expiry = expiry.map(|retain_ms| Expiry {
        retain_ms,
        is_by_key: graph.space(source).is_some(),
        has_unseen_amounts: graph.concern(source).is_none_or(|it| it.has_others),
        is_borrowed: graph.options(source).starts_empty && !graph.is_mapping(source),
    });
    let (keeps_undated, rule_set) = (graph.keeps_undated(source), graph.rule_set());
    let untraced_ms = graph.untraced_before_ms(source);
    let dial = DialRules::of(graph, source);
    Rules { remember, spared_ms, expiry, ahead_ms, mended_from_ms, untraced_ms, keeps_undated, dial, rule_set }
}

/// Finds the first values of other engines' reactors with a second engine, which owns them and all unsaved reactors
/// upstream of them. `states` goes with `ids`, which rise.
pub(crate) fn evaluate_unsaved_imports(
    graph: &Arc<Graph>,
    ids: &[SignalId],
    owned: &[SignalId],
    states: &mut [Option<SignalState>],
    saved: Saved,
) -> Result<(), GraphError> {
    let is_import = |id: SignalId| !graph.is_source(id) && owned.binary_search(&id).is_err();
    let unsaved = Vec::from_iter((0..states.len()).filter(|&slot| states[slot].is_none() && is_import(ids[slot])));
    if unsaved.is_empty() {
        return Ok(());
    }
    let (mut upstream, mut to_evaluate) = (BTreeMap::new(), Vec::new());
    let mut stack = Vec::from_iter(unsaved.iter().map(|&slot| ids[slot]));
    while let Some(id) = stack.pop() {
        upstream.entry(id).or_insert_with(|| {
            let state = ids.binary_search(&id).map_or_else(|_| saved(id), |slot| states[slot].clone());
            if state.is_none() {
                to_evaluate.push(id);
                stack.extend(graph.inputs(id).iter().filter(|&&input| graph.space(input).is_none()));
            }
            state
        });
    }
    let helper = Engine::new(graph.clone(), &to_evaluate, &mut |id| upstream.remove(&id).flatten())?;
    for slot in unsaved {
        let value = helper.value(ids[slot]).expect("the second engine owns it").clone();
        states[slot] = Some(SignalState::of_value(value));
    }
    Ok(())
}

pub(crate) fn refusal(graph: &Graph, id: SignalId, error: &Error) -> GraphError {
    GraphError::about(graph.role(id), graph.name(id), format!("its saved state cannot be used: {error}"))
}
