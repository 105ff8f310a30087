//! What a bill's price is at any moment.

use super::Facts;
use super::definition::{PricePart, Role, Rule};
use super::readings::Updates;
use super::stateless::Stateless;
use super::time::{Moment, NEVER, Steps};
use crate::oracle::number::Number;
use crate::oracle::revised::Scope;
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use wavefront_graph::limits::FORMULA_SIGNALS_MAX;
use wavefront_graph::{Merge, SignalId};

/// What a part of a price is, as [`Facts::as_of`] tells it.
type ValueOf<'a> = &'a dyn Fn(SignalId) -> Result<Option<Number>, ()>;

fn is_expression(rule: &Rule) -> bool {
    matches!(rule, Rule::Stateless(Stateless::Formula(_)))
}

/// A bill's prices, while the facts stay as they are.
pub struct GoodPrices<'a> {
    facts: &'a Facts,
    bill: SignalId,
    scope: Scope,
    /// Where the search has ended that went through a moment. All amounts in a run of errors go the same way.
    after_errors: BTreeMap<Moment, Option<Number>>,
}

impl GoodPrices<'_> {
    /// The price of this moment, or else the next good one. Until there is one, an amount costs nothing.
    /// `None` if it meets an error for which no later price stands in.
    pub fn at(&mut self, mut at: Moment) -> Option<Number> {
        let Self { facts, bill, scope, .. } = *self;
        let (lends_to_dated, mut passed) = (Some(at.is_dated()), Vec::new());
        let price = loop {
            if let Some(price) = facts.price(bill, at, scope) {
                break Some(price);
            }
            if facts.is_final_error(*facts.price_signals(bill).at(at), at, scope) {
                facts.definitions[bill.index()].has_met_a_failure.store(true, Relaxed);
                break None;
            }
            let update = facts.next_update(bill, scope, |update| at.sees(update));
            let edit = Some(facts.next_definition(bill, at)).filter(|&ms| ms != NEVER).map(Moment::dated);
            let Some(next) = update.into_iter().chain(edit).min() else { break Some(Number::ZERO) };
            // A calendar stays as far from the time as it was for the amount.
            let date_ms = next.time_ms.wrapping_add(at.date_ms).wrapping_sub(at.time_ms);
            at = Moment { date_ms, is_before_waves: next.is_dated(), lends_to_dated, ..next };
            if let Some(&price) = self.after_errors.get(&at) {
                break price;
            }
            passed.push(at);
        };
        self.after_errors.extend(passed.into_iter().map(|at| (at, price)));
        price
    }
}

impl Facts {
    fn price_signals(&self, bill: SignalId) -> &Steps<SignalId> {
        self.definitions[bill.index()].price.as_ref().expect("it is a bill")
    }

    pub fn good_prices(&self, bill: SignalId, scope: Scope) -> GoodPrices<'_> {
        GoodPrices { facts: self, bill, scope, after_errors: BTreeMap::new() }
    }

    /// No amount before the result has waited for a price that this wave changes at that time.
    pub fn waited_from_ms(&self, bill: SignalId, changed_ms: u64) -> u64 {
        let moments = |ms| [Moment::dated(ms), Moment { wave: u64::MAX, ..Moment::dated(ms) }];
        let had_a_price = |ms: &u64| moments(*ms).iter().all(|&at| self.price(bill, at, Scope::Old).is_some());
        let last_ms = changed_ms.max(1) - 1;
        if had_a_price(&last_ms) {
            return changed_ms;
        }
        let price = *self.price_signals(bill).at(Moment::dated(last_ms));
        if !self.is_formula(price, Moment::dated(last_ms), &mut Vec::new())
            || !self.rests_on(price, Moment::dated(last_ms), &is_expression)
        {
            return 0;
        }
        // A formula may fail at every other update, or at all. Going through all amounts for each would take minutes.
        let is_free =
            |at| [Scope::Old, Scope::All].iter().all(|&it| self.good_prices(bill, it).at(at) == Some(Number::ZERO));
        if moments(last_ms).into_iter().all(is_free) {
            return changed_ms;
        }
        (0..u64::BITS).map_while(|power| last_ms.checked_sub(1 << power)).find(had_a_price).unwrap_or(0)
    }

    /// Of a price that is an error: whether it has a `formula`, and an update is not what it waits for.
    pub fn is_final_error(&self, price: SignalId, at: Moment, scope: Scope) -> bool {
        let has_source = || self.rests_on(price, at, &|rule| matches!(rule, Rule::Source { .. }));
        self.is_formula(price, at, &mut Vec::new())
            && (self.fails_by_the_hour(price, at, &|part| self.as_of(part, at, scope))
                || (self.rests_on(price, at, &is_expression) && !has_source()))
    }

    /// Of a price that is an error: whether it has a `formula`, and time alone may end that.
    pub fn fails_by_the_hour(&self, price: SignalId, at: Moment, value_of: ValueOf) -> bool {
        self.rests_on(price, at, &is_expression) && self.goes_by_the_hour(price, at, value_of)
    }

    pub fn rests_on(&self, id: SignalId, at: Moment, is_sought: &dyn Fn(&Rule) -> bool) -> bool {
        let form = self.definitions[id.index()].form.at(at);
        is_sought(&form.rule) || form.inputs.iter().any(|&input| self.rests_on(input, at, is_sought))
    }

    /// Whether time alone may change it. An input's error hides all other inputs that cannot fail themselves.
    fn goes_by_the_hour(&self, id: SignalId, at: Moment, value_of: ValueOf) -> bool {
        let form = self.definitions[id.index()].form.at(at);
        let Rule::Stateless(kind) = &form.rule else { return matches!(&form.rule, Rule::Tariff(it) if it.has_steps()) };
        let spoils = |&(place, &input): &(usize, &SignalId)| match value_of(input) {
            Ok(number) => number.is_none() && !kind.skips_missing(place),
            Err(()) => true,
        };
        let cause = form.inputs.iter().enumerate().find(spoils).map(|(_, input)| input);
        let shows =
            |input: &&SignalId| cause.is_none_or(|it| it == *input) || self.rests_on(**input, at, &is_expression);
        form.inputs.iter().filter(shows).any(|&input| self.goes_by_the_hour(input, at, value_of))
    }

    /// `None` for an error.
    pub fn price(&self, bill: SignalId, at: Moment, scope: Scope) -> Option<Number> {
        let price = *self.price_signals(bill).at(at);
        let has_formula = self.definitions[bill.index()].price_parts.iter().any(|part| !part.goes_by_waves);
        if has_formula && self.is_formula(price, at, &mut Vec::new()) {
            return self.as_of(price, at, scope).ok()?;
        }
        Number::of(self.shown[price.index()].last(at, scope).unwrap_or(&self.first_values[price.index()]))
    }

    /// Whether it is a function of a few sources and tariffs at that moment. Lists the signals that it is made of.
    pub fn is_formula(&self, id: SignalId, at: Moment, signals: &mut Vec<SignalId>) -> bool {
        if signals.contains(&id) {
            return true;
        }
        let definition = &self.definitions[id.index()];
        let form = definition.form.at(at);
        let is_formula = match form.rule {
            Rule::Source { .. } => definition.role != Role::Source(Merge::Sum),
            Rule::Stateless(_) | Rule::Tariff(_) => {
                form.inputs.iter().all(|&input| self.is_formula(input, at, signals))
            }
            _ => false,
        };
        signals.extend(is_formula.then_some(id));
        is_formula && signals.len() <= FORMULA_SIGNALS_MAX
    }

    /// `None` for lack of a reading, and an error for an overflow.
    pub fn as_of(&self, id: SignalId, at: Moment, scope: Scope) -> Result<Option<Number>, ()> {
        let (definition, written) = (&self.definitions[id.index()], &self.written[id.index()]);
        let (form, mut overflow) = (definition.form.at(at), Ok(()));
        let number = match &form.rule {
            Rule::Source { initial, starts_empty } => Number::of(initial).and_then(|initial| {
                let updated = match definition.role {
                    Role::Source(Merge::Last) => written.last(at, scope).and_then(Number::of),
                    _ => written.sum_by_key(at, scope).map(|sum| initial + sum),
                };
                updated.or((!starts_empty).then_some(initial))
            }),
            Rule::Tariff(tariff) => Some(tariff.at(at.date_ms)),
            Rule::Stateless(kind) => kind
                .of(form.inputs.iter().map(|&it| self.as_of(it, at, scope).map_err(|()| overflow = Err(())).ok()?)),
            _ => unreachable!("it is part of a formula"),
        };
        let number = overflow.map(|()| number.map(|it| it.to_float_if(form.is_float)))?;
        if number.is_some_and(|it| it.to_value().is_none()) { Err(()) } else { Ok(number) }
    }

    /// The first later time at which the price may be another.
    pub fn next_price_change(&self, bill: SignalId, after_ms: u64, scope: Scope) -> u64 {
        let parts = self.definitions[bill.index()].price_parts.iter();
        let rules = parts.map(|part| &self.definitions[part.signal.index()].form.at(Moment::dated(after_ms)).rule);
        let rates =
            rules.filter_map(|rule| if let Rule::Tariff(it) = rule { Some(it.next_change(after_ms)) } else { None });
        let update = self.next_update(bill, scope, |update| update.time_ms <= after_ms);
        rates.chain(update.map(|at| at.time_ms)).fold(self.next_definition(bill, Moment::dated(after_ms)), u64::min)
    }

    pub fn updates_of_part(&self, part: &PricePart) -> &Updates {
        if part.goes_by_waves { &self.shown[part.signal.index()] } else { &self.written[part.signal.index()] }
    }

    fn next_update(&self, bill: SignalId, scope: Scope, is_past: impl Fn(Moment) -> bool) -> Option<Moment> {
        let parts = self.definitions[bill.index()].price_parts.iter();
        parts
            .flat_map(|part| self.updates_of_part(part).meters.values())
            .filter_map(|meter| meter.next(scope, &is_past))
            .min()
    }

    fn next_definition(&self, bill: SignalId, after: Moment) -> u64 {
        let parts = self.definitions[bill.index()].price_parts.iter();
        let steps = parts.map(|part| self.definitions[part.signal.index()].form.step_after(after));
        steps.fold(self.price_signals(bill).step_after(after), u64::min)
    }
}
