//! What a running total tells its readers about when it grew.

use crate::{Amount, Change, Data, ExactSum, Number, Result, Value};
use serde::{Deserialize, Serialize};

/// One term of a running total's growth. It is a product, so it stays exact where it would not fit a value.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Growth<N> {
    amount: Amount<N>,
    factor: Option<N>,
    doublings: u16,
}

impl<N> From<Amount<N>> for Growth<N> {
    fn from(amount: Amount<N>) -> Self {
        Self { amount, factor: None, doublings: 0 }
    }
}

impl<N: Number> Growth<N> {
    pub fn product(amount: Amount<N>, factor: N) -> Self {
        let wide = Self { amount, factor: Some(factor), doublings: 0 };
        amount.value.times(factor).map_or(wide, |value| Amount { value, ..amount }.into())
    }

    pub(crate) fn doubled(self, doublings: u16) -> Self {
        Self { doublings, ..self }
    }

    pub(crate) fn dated(self, at_ms: Option<u64>) -> Self {
        Self { amount: Amount { at_ms, ..self.amount }, ..self }
    }

    pub fn at_ms(&self) -> Option<u64> {
        self.amount.at_ms
    }

    /// The end of the span over which it is spread, if it has one.
    pub fn until_ms(&self) -> Option<u64> {
        self.amount.until_ms
    }

    #[inline]
    pub fn add_to(self, sum: &mut N::Sum) {
        match self.factor {
            _ if self.doublings > 0 => self.add_doubled_to(sum),
            None => self.amount.add_to(sum),
            Some(factor) if self.amount.is_taken_back => sum.remove_product(self.amount.value, factor),
            Some(factor) => sum.add_product(self.amount.value, factor),
        }
    }

    #[cold]
    fn add_doubled_to(self, sum: &mut N::Sum) {
        let mut own = N::Sum::default();
        self.doubled(0).add_to(&mut own);
        (0..self.doublings).for_each(|_| own.add_sum(&own.clone()));
        sum.add_sum(&own);
    }

    /// As it travels to its readers. One that does not fit is the list of its two factors, and of its doublings if any.
    #[doc(hidden)]
    pub fn into_change(self) -> Result<Change<Value>> {
        let Amount { at_ms, until_ms, value, is_taken_back } = self.amount;
        let value = match (self.factor, self.doublings) {
            (None, 0) => value.into_value()?,
            (Some(factor), 0) => json(&(value, factor))?,
            (factor, doublings) => json(&(value, factor.unwrap_or(N::from(1)), doublings))?,
        };
        Ok(Amount { at_ms, until_ms, value, is_taken_back }.into())
    }

    /// The terms that one amount of a change stands for.
    pub(crate) fn read(
        Amount { at_ms, until_ms, value, is_taken_back }: Amount<Value>,
    ) -> Result<impl Iterator<Item = Self>> {
        let term = |value, factor, doublings| Self {
            amount: Amount { at_ms, until_ms, value, is_taken_back },
            factor,
            doublings,
        };
        let (one, bundle) = match &value {
            Value::Json(text) if text.starts_with('{') => (None, serde_json::from_str(text)?),
            Value::Json(text) => {
                let Factors(value, factor, doublings) = serde_json::from_str(text)?;
                (Some(term(value, Some(factor), doublings)), Bundle::default())
            }
            value => (Some(term(<N as Data>::from_value(value)?, None, 0)), Bundle::default()),
        };
        Ok(one.into_iter().chain(bundle.into_terms()))
    }
}

impl Growth<f64> {
    pub(crate) fn product_and_doublings(self) -> (Amount<f64>, u16) {
        (Amount { value: self.amount.value * self.factor.unwrap_or(1.0), ..self.amount }, self.doublings)
    }
}

fn json(value: &impl Serialize) -> Result<Value> {
    Ok(Value::Json(serde_json::to_string(value)?.into()))
}

#[derive(Deserialize)]
struct Factors<N>(N, N, #[serde(default)] u16);

/// Dated terms that travel as one change, in which each takes a few bytes.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Bundle<N> {
    /// Each is the time from one term to the next, and their values.
    runs: Vec<(u64, Vec<N>)>,
    #[serde(skip)]
    last_ms: u64,
}

impl<N: Number> Bundle<N> {
    /// Times must not fall. Gives back a term that is more than a value with a date.
    pub fn push(&mut self, term: Growth<N>) -> Option<Growth<N>> {
        let Growth {
            amount: Amount { at_ms: Some(at_ms), until_ms: None, value, is_taken_back: false },
            factor: None,
            doublings: 0,
        } = term
        else {
            return Some(term);
        };
        let gap_ms = at_ms - std::mem::replace(&mut self.last_ms, at_ms);
        match self.runs.last_mut() {
            Some((run_gap_ms, values)) if *run_gap_ms == gap_ms => values.push(value),
            _ => self.runs.push((gap_ms, vec![value])),
        }
        None
    }

    pub fn into_change(self) -> Option<Change<Value>> {
        let value = json(&self).ok().filter(|_| !self.runs.is_empty())?;
        Some(Amount { until_ms: None, at_ms: None, value, is_taken_back: false }.into())
    }

    fn into_terms(self) -> impl Iterator<Item = Growth<N>> {
        let steps = self.runs.into_iter().flat_map(|(gap_ms, values)| values.into_iter().map(move |it| (gap_ms, it)));
        steps.scan(0, |at_ms, (gap_ms, value)| {
            *at_ms += gap_ms;
            Some(Amount { until_ms: None, at_ms: Some(*at_ms), value, is_taken_back: false }.into())
        })
    }
}

impl Change<Value> {
    /// Says that the value has changed by more than the growth that is passed on with it, since the graph has changed.
    pub(crate) const JUMP: Self = Self {
        until_ms: None,
        key: 0,
        at_ms: None,
        old: None,
        new: None,
        final_ms: u64::MAX,
        origin: None,
        is_paired: false,
        grades: [super::quality::Grade::Actual; 2],
        via: 0,
    };
}
