//! What a running total tells its readers about when it grew.

use crate::{Amount, Change, Data, ExactSum, Number, Result, Value};

/// One term of a running total's growth. It is a product, so it stays exact where it would not fit a value.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Growth<N> {
    amount: Amount<N>,
    factor: Option<N>,
}

impl<N> From<Amount<N>> for Growth<N> {
    fn from(amount: Amount<N>) -> Self {
        Self { amount, factor: None }
    }
}

impl<N: Number> Growth<N> {
    pub fn product(amount: Amount<N>, factor: N) -> Self {
        amount
            .value
            .times(factor)
            .map_or(Self { amount, factor: Some(factor) }, |value| Amount { value, ..amount }.into())
    }

    pub fn at_ms(&self) -> Option<u64> {
        self.amount.at_ms
    }

    pub fn add_to(self, sum: &mut N::Sum) {
        match self.factor {
            None => self.amount.add_to(sum),
            Some(factor) if self.amount.is_taken_back => sum.remove_product(self.amount.value, factor),
            Some(factor) => sum.add_product(self.amount.value, factor),
        }
    }

    /// As it travels to its readers. A product that does not fit is the list of its two factors.
    #[doc(hidden)]
    pub fn into_change(self) -> Result<Change<Value>> {
        let Amount { at_ms, value, is_taken_back } = self.amount;
        let value = match self.factor {
            None => value.into_value()?,
            Some(factor) => Value::Json(serde_json::to_string(&[value, factor])?.into()),
        };
        Ok(Amount { at_ms, value, is_taken_back }.into())
    }

    pub(crate) fn read(Amount { at_ms, value, is_taken_back }: Amount<Value>) -> Result<Self> {
        let (value, factor) = match &value {
            Value::Json(factors) => serde_json::from_str(factors)?,
            value => (<N as Data>::from_value(value)?, None),
        };
        Ok(Self { amount: Amount { at_ms, value, is_taken_back }, factor })
    }
}
