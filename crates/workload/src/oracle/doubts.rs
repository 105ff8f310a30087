//! Where a cluster may, or must, show an error in place of the right value, and where the oracle does not know that value.

use super::books::Books;
use super::revised::Scope;
use super::rules::Facts;
use super::rules::definition::{Definition, PricePart, Role, Rule};
use super::rules::time::{Moment, NEVER};
use std::collections::BTreeSet;
use wavefront_graph::{Graph, SignalId};

#[derive(Clone, Copy, Default)]
pub struct Doubt {
    /// Its amounts rest on something that the oracle does not work out, such as a user's kind.
    pub is_open: bool,
    pub is_quarantined: bool,
    /// It adds up a level that dated readings have moved.
    pub must_fail: bool,
    /// It is a bill whose price reads a running total of its own meters.
    pub is_circular: bool,
    /// It had no right value for that when an edit came, and keeps the amounts that were priced so.
    pub was_circular: bool,
    /// In this wave, dated readings have moved both that price and its meters.
    pub prices_own_reading: bool,
    /// It is a bill that has needed what a cluster may have forgotten.
    pub may_be_unknown: bool,
    /// A cluster may have let go of its amounts before this time.
    pub kept_from_ms: u64,
    /// Whether a reading behind it has begun to count in this wave, and whether it has ever had any.
    is_moved: bool,
    pub has_dates: bool,
}

impl Doubt {
    pub fn of_removed(self) -> Self {
        Self { kept_from_ms: NEVER, is_moved: false, ..self }
    }

    /// Brings it up to date in a wave, after those of its inputs.
    pub fn follow(mut self, graph: &Graph, id: SignalId, books: &Books, all: &[Self]) -> Self {
        let (facts, reader) = (&books.facts, &books.facts.definitions[id.index()]);
        if reader.is_source() {
            let written = &facts.written[id.index()];
            let kept_from_ms = self.kept_from_ms.max(written.kept_from_ms);
            return Self { is_moved: written.has_new_reading, has_dates: written.has_dates, kept_from_ms, ..self };
        }
        self.is_moved = !graph.has_own_kind(id) && graph.inputs(id).iter().any(|input| all[input.index()].is_moved);
        let prices = reader.price_parts.iter().map(|part| &part.signal);
        self.has_dates |= graph.inputs(id).iter().chain(prices).any(|input| all[input.index()].has_dates);
        for listing in &reader.listings {
            let (input, doubt) = (&facts.definitions[listing.input.index()], all[listing.input.index()]);
            let (updates, is_metered) = (facts.updates(listing.input), reader.form.newest().metering().is_some());
            if reader.takes_values_of(input) && reader.role != Role::Counts {
                self.must_fail |= doubt.is_moved && !listing.weights.newest().is_empty();
                self.is_open |= doubt.has_dates;
                self.kept_from_ms = self.kept_from_ms.max(updates.kept_from_ms);
            }
            if listing.takes_growth {
                let needs_updates = reader.role == Role::Counts || graph.value_type(id).is_keyed();
                self.is_open |= doubt.is_open || is_metered || (needs_updates && rounds(facts, input));
            }
            self.is_open |= is_metered && updates.has_straggler;
            self.has_dates |= doubt.has_dates;
            self.kept_from_ms = self.kept_from_ms.max(doubt.kept_from_ms);
        }
        if reader.price.is_some() {
            let mut moved = graph.inputs(id).iter().map(|input| all[input.index()].is_moved);
            self.prices_own_reading = self.is_circular && moved.next() == Some(true) && moved.any(|is_moved| is_moved);
            let is_forgetful = |part| facts.updates_of_part(part).kept_from_ms > 0;
            let is_removed = |id: SignalId| {
                id.index() >= graph.len()
                    && !matches!(facts.definitions[id.index()].form.newest().rule, Rule::Stateless(_) | Rule::Tariff(_))
            };
            self.may_be_unknown |=
                books.repriced[id.index()].first().is_some_and(|times| times.start < self.kept_from_ms)
                    || reader.price_parts.iter().any(|part| {
                        is_forgetful(part)
                            || facts.definitions[part.signal.index()].is_replacement
                            || is_removed(part.signal)
                            || (part.goes_by_waves && part.signal.index() >= graph.len())
                    });
            // An edit that ends a price's errors is a late price for the amounts that have waited.
            if let Some(onset) = books.onsets.last().filter(|_| books.is_afresh) {
                let has_price = |ms| facts.price(id, Moment::dated(ms), Scope::All).is_some();
                let has_waited = |until_ms: u64| until_ms > 0 && !has_price(until_ms - 1);
                let waited_ms = self.kept_from_ms.min(onset.date_ms);
                self.may_be_unknown |= has_waited(waited_ms) && has_waited(onset.date_ms) && has_price(onset.date_ms);
            }
            let is_replaced =
                |part: &PricePart| part.goes_by_waves && facts.definitions[part.signal.index()].is_replacement;
            self.is_open |= reader.price_parts.iter().any(is_replaced);
            self.is_open |= self.may_be_unknown && reader.form.newest().params.get("fallback_price").is_some();
        }
        self
    }
}

/// Whether its increments pass through a division of ints, which leaves no whole updates, and no keys.
fn rounds(facts: &Facts, total: &Definition) -> bool {
    (total.divides() && !total.is_float)
        || total.listings.iter().any(|it| rounds(facts, &facts.definitions[it.input.index()]))
}

/// Its inputs, but for a price.
fn meters(graph: &Graph, id: SignalId) -> &[SignalId] {
    &graph.inputs(id)[usize::from(super::standard_kind(graph, id) == "bill")..]
}

pub fn upstream(graph: &Graph, signals: &[SignalId]) -> BTreeSet<SignalId> {
    let (mut found, mut unvisited) = (BTreeSet::new(), signals.to_vec());
    while let Some(id) = unvisited.pop() {
        unvisited.extend(if found.insert(id) { meters(graph, id) } else { &[] });
    }
    found
}

/// The running totals whose values this signal's rests on. A `window` that takes a total's updates does not read its value.
fn totals_read(graph: &Graph, facts: &Facts, id: SignalId) -> Vec<SignalId> {
    let (mut found, mut unvisited) = (BTreeSet::new(), vec![id]);
    while let Some(id) = unvisited.pop() {
        let reader = &facts.definitions[id.index()];
        let is_read = |input: &&SignalId| {
            reader.role != Role::Counts || reader.takes_values_of(&facts.definitions[input.index()])
        };
        unvisited.extend(if found.insert(id) { meters(graph, id) } else { &[] }.iter().filter(is_read));
    }
    found.into_iter().filter(|id| facts.definitions[id.index()].is_total).collect()
}

/// Whether a graph that is never edited may come to show such an error.
pub fn can_arise(graph: &Graph, facts: &Facts) -> bool {
    let mut doubts = vec![Doubt::default(); graph.len()];
    survey(graph, facts, &mut doubts);
    facts.definitions.iter().zip(doubts).any(|(reader, doubt)| {
        let takes_values =
            reader.listings.iter().any(|it| reader.takes_values_of(&facts.definitions[it.input.index()]));
        let may_forget =
            reader.form.newest().metering().is_some() || reader.price_parts.iter().any(|it| !it.goes_by_waves);
        takes_values || may_forget || doubt.is_circular
    })
}

/// Notes what follows from the wiring of a new graph.
pub fn survey(graph: &Graph, facts: &Facts, doubts: &mut [Doubt]) {
    // By signal: whether it rests on a running total, and whether it is a formula with a user's kind.
    let mut behind = Vec::<(bool, bool)>::new();
    for (id, definition) in graph.ids().zip(&facts.definitions) {
        let (inputs, rule) = (graph.inputs(id), &definition.form.newest().rule);
        let is_own = *rule == Rule::Other || inputs.iter().any(|input| behind[input.index()].1);
        let has_total = definition.is_total || inputs.iter().any(|input| behind[input.index()].0);
        behind.push((has_total, is_own && graph.is_stateless(id)));
        let doubt = &mut doubts[id.index()];
        doubt.must_fail = false;
        if definition.price.is_some() {
            let (has_total, is_own) = behind[inputs[0].index()];
            doubt.is_circular = has_total
                && !upstream(graph, &totals_read(graph, facts, inputs[0])).is_disjoint(&upstream(graph, &inputs[1..]));
            doubt.is_open |= is_own;
        }
    }
}
