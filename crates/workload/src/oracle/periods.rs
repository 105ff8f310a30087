//! `so_far` and `close`: growth, cut into the periods of a calendar.

use super::kinds::{Verdict, View, is_unknown, says};
use super::number::Number;
use super::rules::definition::{Definition, Listing};
use super::rules::growth::Part;
use super::rules::time::Moment;
use serde::Deserialize;
use serde_json::Value as Json;
use std::cell::Cell;
use std::collections::BTreeMap;
use wavefront_graph::Value;

#[derive(Default)]
pub struct PeriodSums {
    /// `None` for a `so_far`.
    settle_after_ms: Option<u64>,
    /// By the period's end.
    amounts: BTreeMap<u64, Number>,
    reach_ms: u64,
    /// If its input is a level: the last good value, and the growth by the period's end.
    level: (Option<Number>, BTreeMap<u64, Number>),
    /// By the period's end, the amount and the revision of its last statement.
    stated: BTreeMap<u64, (Number, u64)>,
    /// From this time on, every period must be closed, even if it is 0. Those since its first wave have been.
    unstated_ms: Option<u64>,
    shown: Option<Value>,
    has_overflowed: bool,
}

#[derive(Deserialize)]
pub struct Stated {
    pub start_ms: u64,
    pub end_ms: u64,
    pub amount: Json,
    pub revision: u64,
}

impl PeriodSums {
    pub fn new(kind: &str, params: &Json) -> Self {
        Self {
            settle_after_ms: (kind == "close").then(|| params["settle_after_ms"].as_u64().unwrap_or(0)),
            ..Self::default()
        }
    }

    pub fn inherit(&mut self, earlier: Self) {
        *self = Self { settle_after_ms: self.settle_after_ms, ..earlier };
    }

    fn amount(&self, end_ms: u64) -> Number {
        self.amounts.get(&end_ms).copied().unwrap_or_default()
    }

    pub fn judge(&mut self, view: &View) -> Verdict {
        let (books, input) = (view.books(), view.inputs()[0]);
        let (definition, last) = (&books.facts.definitions[view.id.index()], Cell::new((0, 0)));
        let end_of = |ms| {
            last.update(|(start_ms, end_ms)| {
                if (start_ms..end_ms).contains(&ms) { (start_ms, end_ms) } else { definition.period_around(ms) }
            });
            last.get().1
        };
        if books.is_afresh {
            self.amounts.clone_from(&self.level.1);
        }
        if let Some(value) =
            Number::of(&view.values[input.index()]).filter(|_| !books.facts.definitions[input.index()].is_total)
        {
            let growth = value - self.level.0.replace(value).unwrap_or(value);
            *self.level.1.entry(end_of(view.now.date_ms)).or_default() += growth;
            *self.amounts.entry(end_of(view.now.date_ms)).or_default() += growth;
        }
        if !view.is_start {
            let add = |part: Part| *self.amounts.entry(end_of(part.at.date_ms)).or_default() += part.value;
            books.new_growth(view.id, &mut self.reach_ms, &end_of, add);
        }
        match (self.settle_after_ms, view.witnessed) {
            (Some(settle_after_ms), Some(shown)) => match self.check(view, definition, settle_after_ms, shown) {
                Ok(()) => Verdict::Is(shown.clone()),
                Err(fault) => Verdict::Is(view.error(fault)),
            },
            (None, Some(shown)) if view.now.date_ms < view.now.time_ms && says(shown, "the clocks have gone back") => {
                Verdict::Open
            }
            _ => view.unless_failed(1, self.amount(end_of(view.now.date_ms))),
        }
    }

    /// Which statement a `close` shows is its own choice. But each must be right, and it must go on while any is owed.
    fn check(
        &mut self,
        view: &View,
        definition: &Definition,
        settle_after_ms: u64,
        shown: &Value,
    ) -> Result<(), String> {
        if view.is_start {
            self.shown = Some(shown.clone());
            return Ok(());
        }
        // One that an edit adds for a later date has no period before that.
        let wired_ms =
            |it: &Listing| if it.weights.at(Moment::dated(0)).is_empty() { it.weights.next_step(0) } else { 0 };
        let first_ms = || definition.listings.iter().map(wired_ms).min().unwrap_or(0);
        self.unstated_ms.get_or_insert_with(|| view.now.date_ms.max(first_ms()));
        self.has_overflowed |= self.amounts.values().any(|amount| amount.to_value().is_none());
        let (input, due_ms) =
            (&view.values[view.inputs()[0].index()], view.now.date_ms.saturating_sub(settle_after_ms));
        if view.is_error_of_former(shown) {
            return Ok(());
        }
        if self.has_overflowed || is_unknown(input) {
            return if self.has_overflowed || shown == input { Ok(()) } else { Err("its input is unknown".into()) };
        }
        if self.shown.replace(shown.clone()).as_ref() != Some(shown) {
            return self.check_statement(view, definition, due_ms, shown).map(|()| _ = self.next_end_ms(definition));
        }
        let ended = Some(self.next_end_ms(definition)).filter(|&end_ms| end_ms <= due_ms);
        let is_owed = |end_ms: &u64| match self.stated.get(end_ms) {
            Some((stated, _)) => !self.amount(*end_ms).agrees_with(*stated),
            None => *end_ms <= due_ms && !self.amount(*end_ms).agrees_with(Number::ZERO),
        };
        let owed = self.amounts.keys().chain(self.stated.keys()).copied().find(is_owed).or(ended);
        owed.map_or(Ok(()), |end_ms| Err(format!("it owes a statement of {} up to {end_ms}", self.amount(end_ms))))
    }

    /// Moves on to the first period that is yet to close, by the present calendar.
    fn next_end_ms(&mut self, definition: &Definition) -> u64 {
        let unstated_ms = self.unstated_ms.as_mut().expect("it has had a wave");
        loop {
            match definition.period_around(*unstated_ms).1 {
                end_ms if self.stated.contains_key(&end_ms) => *unstated_ms = end_ms,
                end_ms => return end_ms,
            }
        }
    }

    fn check_statement(
        &mut self,
        view: &View,
        definition: &Definition,
        due_ms: u64,
        shown: &Value,
    ) -> Result<(), String> {
        let Stated { start_ms, end_ms, amount, revision } =
            serde_json::from_str(&shown.to_string()).or(Err("it has a statement"))?;
        let (amount, right) = (Number::of_json(&amount).ok_or("an amount is a number")?, self.amount(end_ms));
        let (before, period) = (self.stated.insert(end_ms, (amount, revision)), definition.period_around(end_ms - 1));
        // A period that a later calendar has done away with is stated as 0, and the first may begin with an edit.
        let is_gone = before.is_some() && period.1 != end_ms;
        let is_first = start_ms > period.0 && view.books().onsets.iter().any(|onset| onset.date_ms == start_ms);
        let faults = [
            (!is_gone && period != (if is_first { period.0 } else { start_ms }, end_ms), format!("is {period:?}")),
            (!right.agrees_with(amount), format!("has {right}")),
            (before.is_none() && end_ms > due_ms, "is not due".into()),
            (revision != before.map_or(0, |(_, revision)| revision + 1), "has another revision".into()),
        ];
        faults
            .into_iter()
            .find(|fault| fault.0)
            .map_or(Ok(()), |(_, fault)| Err(format!("the period up to {end_ms} {fault}")))
    }
}
