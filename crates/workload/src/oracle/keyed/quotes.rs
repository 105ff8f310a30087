//! One key's price and mappings at any moment.

use super::amounts::Walk;
use crate::oracle::number::Number;
use crate::oracle::revised::Scope;
use crate::oracle::rules::definition::Rule;
use crate::oracle::rules::edits::NO_PLAN;
use crate::oracle::rules::time::{Moment, NEVER, Steps};
use wavefront_graph::{SignalId, Value};

/// What a mapping with this value names.
pub fn target(value: Option<&Value>) -> Option<u64> {
    if let Some(&Value::Int(int)) = value { int.try_into().ok() } else { None }
}

/// Why there is no price.
#[derive(Clone, Copy, PartialEq)]
enum Lack {
    Reading,
    Target,
    /// It fails, and no `if_missing` replaces that.
    Result,
}

impl Walk<'_> {
    fn rule(&self, id: SignalId, at: Moment) -> (&Rule, &[SignalId]) {
        let form = self.scene.facts.definitions[id.index()].form.at(at);
        (&form.rule, &form.inputs)
    }

    fn reading(&self, source: SignalId, key: u64, at: Moment) -> Option<&Value> {
        let read = self.meter(source, key).and_then(|meter| meter.as_of(at, Scope::All)?.value.as_ref());
        match self.rule(source, at).0 {
            Rule::Source { initial, starts_empty: false } => read.or(Some(initial)),
            _ => read,
        }
    }

    pub(super) fn mapped(&self, mapping: SignalId, key: u64, at: Moment) -> Option<u64> {
        target(self.reading(mapping, key, at))
    }

    /// Spares the walk through a key that has never been in the group.
    pub(super) fn may_name(&self, mapping: SignalId, key: u64, group: u64) -> bool {
        let entries = self.meter(mapping, key).into_iter().flat_map(|meter| meter.entries.items());
        let initials = self.scene.facts.definitions[mapping.index()].form.all().map(|form| match &form.rule {
            Rule::Source { initial, .. } => Some(initial),
            _ => None,
        });
        group == u64::MAX || entries.map(|it| it.value.as_ref()).chain(initials).any(|it| target(it) == Some(group))
    }

    /// The signal and the key that a `lookup` with these inputs names.
    fn looked_up(&self, inputs: &[SignalId], key: u64, at: Moment) -> Option<(SignalId, u64)> {
        let (to, choices) = (self.mapped(inputs[0], key, at)?, &inputs[1..]);
        let is_keyed =
            choices[0] != NO_PLAN && !self.is_removed(choices[0]) && self.scene.graph.space(choices[0]).is_some();
        if is_keyed {
            Some((choices[0], to))
        } else {
            Some((*choices.get(to as usize).filter(|&&it| it != NO_PLAN)?, 0))
        }
    }

    /// The price of this moment, or else its plan's next good one. `None` while there is none.
    pub(super) fn price(&self, prices: &Steps<SignalId>, mut key: u64, at: Moment) -> Option<Number> {
        let (mut plan, mut edited_ms) = (*prices.at(at), prices.next_step(at.time_ms));
        while let (Rule::Lookup, inputs) = self.rule(plan, at) {
            edited_ms = edited_ms.min(self.scene.facts.definitions[plan.index()].form.next_step(at.time_ms));
            (plan, key) = self.looked_up(inputs, key, at)?;
        }
        self.next_good(plan, key, at, edited_ms)
    }

    /// `edited_ms` is when another plan may take this one's place.
    fn next_good(&self, plan: SignalId, key: u64, at: Moment, edited_ms: u64) -> Option<Number> {
        let mut later = at;
        loop {
            match self.quote(plan, key, later) {
                Ok(price) => return Some(price),
                Err(Lack::Target) if later == at => return None,
                Err(_) if self.is_final_error(plan, key, later) => return None,
                Err(_) => {}
            }
            let next = self.next_change(plan, key, later, &|update| later.sees(update), false);
            // Nothing says which price an amount waits for if its plan is another by then.
            let is_mixed = self.looks_up(plan, later);
            self.is_open.update(|is_open| is_open || is_mixed || edited_ms < next.map_or(NEVER, |it| it.time_ms + 1));
            let date_ms = next?.time_ms.wrapping_add(at.date_ms).wrapping_sub(at.time_ms);
            later = Moment { date_ms, is_before_waves: next?.is_dated(), ..next? };
        }
    }

    fn looks_up(&self, id: SignalId, at: Moment) -> bool {
        self.scene.facts.rests_on(id, at, &|rule| *rule == Rule::Lookup)
    }

    /// Of a price that is an error: whether no later one stands in for it.
    fn is_final_error(&self, plan: SignalId, key: u64, at: Moment) -> bool {
        match self.scene.graph.rests_on_keys(plan) {
            false => self.scene.facts.is_final_error(plan, at, Scope::All),
            true => {
                !self.looks_up(plan, at) && self.scene.facts.fails_by_the_hour(plan, at, &|it| self.state(it, key, at))
            }
        }
    }

    /// As [`as_of`](crate::oracle::rules::Facts::as_of) gives it.
    fn state(&self, id: SignalId, key: u64, at: Moment) -> Result<Option<Number>, ()> {
        self.quote(id, key, at).map(Some).or_else(|lack| (lack == Lack::Reading).then_some(None).ok_or(()))
    }

    fn quote(&self, id: SignalId, key: u64, at: Moment) -> Result<Number, Lack> {
        let (facts, definition) = (self.scene.facts, &self.scene.facts.definitions[id.index()]);
        let number = match self.rule(id, at) {
            _ if self.is_removed(id) || definition.is_replacement => None,
            _ if !self.scene.graph.rests_on_keys(id) => {
                let is_formula = facts.is_formula(id, at, &mut Vec::new());
                is_formula.then(|| facts.as_of(id, at, Scope::All)).transpose().map_err(|()| Lack::Result)?
            }
            (Rule::Source { .. }, _) => Some(self.reading(id, key, at).and_then(Number::of)),
            (Rule::Lookup, inputs) => {
                let (plan, key) = self.looked_up(inputs, key, at).ok_or(Lack::Target)?;
                Some(Some(self.next_good(plan, key, at, definition.form.next_step(at.time_ms)).ok_or(Lack::Target)?))
            }
            (Rule::Stateless(kind), inputs) if !definition.is_total => {
                let quotes = Vec::from_iter(inputs.iter().map(|&input| self.quote(input, key, at)));
                [Lack::Target, Lack::Result].into_iter().find(|&it| quotes.contains(&Err(it))).map_or(Ok(()), Err)?;
                let number = kind.of(quotes.into_iter().map(Result::ok));
                if number.is_some_and(Number::is_none) {
                    return Err(Lack::Result);
                }
                Some(number)
            }
            _ => None,
        };
        self.is_open.update(|is_open| is_open || number.is_none());
        Ok(number.unwrap_or(Some(Number::ZERO)).ok_or(Lack::Reading)?.to_float_if(definition.is_float))
    }

    /// The first later time at which the key's price or mapping may be another.
    pub(super) fn next_price_change(&self, prices: &Steps<SignalId>, key: u64, after_ms: u64) -> u64 {
        let at = Moment::dated(after_ms);
        let next = self.next_change(*prices.at(at), key, at, &|update| update.time_ms <= after_ms, true);
        next.map_or(NEVER, |at| at.time_ms).min(prices.next_step(after_ms))
    }

    /// The next update or edit of a price, and with `counts_rates` also the next change of a tariff.
    fn next_change(
        &self,
        id: SignalId,
        key: u64,
        at: Moment,
        is_past: &dyn Fn(Moment) -> bool,
        counts_rates: bool,
    ) -> Option<Moment> {
        let (facts, of) = (self.scene.facts, |id, key| self.next_change(id, key, at, is_past, counts_rates));
        let own = match self.rule(id, at) {
            _ if self.is_removed(id) => None,
            (Rule::Source { .. }, _) => {
                let keys = if self.scene.graph.space(id).is_some() { key..=key } else { 0..=u64::MAX };
                facts.written[id.index()].meters.range(keys).filter_map(|(_, it)| it.next(Scope::All, is_past)).min()
            }
            (Rule::Tariff(tariff), _) => counts_rates.then(|| Moment::dated(tariff.next_change(at.time_ms))),
            (Rule::Lookup, inputs) => {
                let named = self.looked_up(inputs, key, at).and_then(|(plan, key)| of(plan, key));
                named.into_iter().chain(of(inputs[0], key)).min()
            }
            (Rule::Stateless(_), inputs) => inputs.iter().filter_map(|&input| of(input, key)).min(),
            _ => None,
        };
        let edit = Some(facts.definitions[id.index()].form.next_step(at.time_ms)).filter(|&ms| ms != NEVER);
        own.into_iter().chain(edit.map(Moment::dated)).min()
    }
}
