//! What a plain `formula` or `model` shows, down to the bits and the words of an error.

use super::kinds::{Verdict, View, is_unknown, says};
use super::number::Number;
use super::rules::expression::Expression;
use super::rules::formula::{Formula, MISSING, Names, Unread, cause_of};
use serde_json::Value as Json;
use std::collections::BTreeMap;
use wavefront_graph::Value;

/// Or the error that it shows.
fn read<'a>(formula: &'a Formula, view: &View) -> Result<Names<'a>, Value> {
    let values = Vec::from_iter(view.inputs().iter().map(|input| &view.values[input.index()]));
    let is_replaced = |place: usize| formula.replaces(place) && says(values[place], MISSING);
    let mut errors = (0..values.len()).filter(|&it| values[it].is_error() && !is_replaced(it)).map(|it| values[it]);
    if let Some(error) = errors.clone().find(|it| is_unknown(it)).or_else(|| errors.next()) {
        return Err(error.clone());
    }
    formula.read(&Vec::from_iter(values.iter().map(|it| Number::of(it)))).map_err(|unread| match unread {
        Unread::Missing(place) => values[place].clone(),
        Unread::Inexact(cause) => view.error(cause),
    })
}

pub fn judge(formula: &Formula, view: &View) -> Verdict {
    let value = read(formula, view).and_then(|names| formula.value(&names).map_err(|cause| view.error(cause)));
    Verdict::Is(value.unwrap_or_else(|error| error))
}

pub struct Stepper {
    formula: Formula,
    next: BTreeMap<String, Expression>,
    every_ms: u64,
    state: BTreeMap<String, f64>,
    /// Since when its inputs have been good without a step.
    since_ms: Option<u64>,
    /// The time, the inputs and the cause of the last try, if that failed.
    failed: Option<(u64, Vec<f64>, String)>,
}

impl Stepper {
    pub fn new(params: &Json) -> Option<Self> {
        let fields = |param: &str| params[param].as_object().into_iter().flatten();
        let next = fields("next").map(|(name, text)| Some((name.clone(), Expression::new(text.as_str()?))));
        Some(Self {
            formula: Formula::new(params)?,
            next: next.collect::<Option<_>>()?,
            every_ms: params["every_ms"].as_u64()?,
            state: fields("state").map(|(name, first)| Some((name.clone(), first.as_f64()?))).collect::<Option<_>>()?,
            since_ms: None,
            failed: None,
        })
    }

    pub fn inherit(&mut self, earlier: Self) {
        self.state.iter_mut().for_each(|(name, own)| *own = *earlier.state.get(name).unwrap_or(own));
        // No inputs are like none, so it tries again at once.
        (self.since_ms, self.failed) = (earlier.since_ms, earlier.failed.map(|(ms, _, cause)| (ms, vec![], cause)));
    }

    pub fn judge(&mut self, view: &View) -> Verdict {
        let mut names = match read(&self.formula, view) {
            Ok(names) => names,
            Err(error) => {
                (self.since_ms, self.failed) = (None, None);
                return Verdict::Is(error);
            }
        };
        let (inputs, now_ms) = (Vec::from_iter(names.values().copied()), view.time.time_ms);
        self.since_ms = self.since_ms.or((!view.is_start).then_some(now_ms));
        let is_due = |since_ms: &u64| match &self.failed {
            Some((tried_ms, tried, _)) => now_ms - tried_ms >= self.every_ms || *tried != inputs,
            None => now_ms - since_ms >= self.every_ms,
        };
        names.extend(self.next.keys().map(|name| (name.as_str(), self.state[name])));
        if let Some(since_ms) = self.since_ms.filter(is_due) {
            names.insert("dt", (now_ms - since_ms) as f64 / 1000.0);
            let step = |(name, next): (&String, &Expression)| {
                Ok((name.clone(), next.of(&names).map_err(|failure| cause_of(failure, &format!("next.{name}")))?))
            };
            match self.next.iter().map(step).collect() {
                Ok(state) => (self.state, self.since_ms, self.failed) = (state, Some(now_ms), None),
                Err(cause) => self.failed = Some((now_ms, inputs, cause)),
            }
            names.extend(self.next.keys().map(|name| (name.as_str(), self.state[name])));
        }
        let value = self.failed.as_ref().map_or_else(|| self.formula.value(&names), |(.., cause)| Err(cause.clone()));
        Verdict::Is(value.unwrap_or_else(|cause| view.error(cause)))
    }
}
