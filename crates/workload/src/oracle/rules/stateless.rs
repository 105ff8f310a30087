//! The kinds that are functions of their inputs' values.

use super::formula::Formula;
use crate::oracle::number::Number;
use serde_json::Value as Json;

#[derive(Clone, Debug, PartialEq)]
pub enum Stateless {
    Sum,
    Min,
    Max,
    SumKnown,
    CountKnown,
    Linear(Box<Line>),
    Formula(Box<Formula>),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Line {
    pub weights: Vec<Number>,
    pub offset: Number,
    /// Of the inputs, weighed. It is in their values, but in none of their amounts.
    pub start: Number,
    pub divisor: Number,
}

impl Stateless {
    pub fn new(kind: &str, params: &Json, is_float: bool) -> Option<Self> {
        let number = |json: &Json| Some(Number::of_json(json)?.to_float_if(is_float));
        Some(match kind {
            "sum" => Self::Sum,
            "min" => Self::Min,
            "max" => Self::Max,
            "sum_known" => Self::SumKnown,
            "count_known" => Self::CountKnown,
            "formula" => Self::Formula(Box::new(Formula::new(params)?)),
            "linear" => Self::Linear(Box::new(Line {
                weights: params["weights"].as_array()?.iter().map(number).collect::<Option<_>>()?,
                offset: number(params.get("offset").unwrap_or(&0.into()))?,
                start: number(params.get("start").unwrap_or(&0.into()))?,
                divisor: number(params.get("divisor").unwrap_or(&1.into()))?,
            })),
            _ => return None,
        })
    }

    pub fn skips_missing(&self, place: usize) -> bool {
        matches!(self, Self::SumKnown | Self::CountKnown) || matches!(self, Self::Formula(it) if it.replaces(place))
    }

    /// `None` stands for an error. The caller deals with those that are no lack of a reading.
    #[inline]
    pub fn of(&self, mut values: impl Iterator<Item = Option<Number>>) -> Option<Number> {
        match self {
            Self::Sum => values.sum(),
            Self::SumKnown => Some(values.flatten().sum()),
            Self::CountKnown => Some((values.flatten().count() as i128).into()),
            Self::Min | Self::Max => {
                let first = values.next()??;
                values.try_fold(first, |a, b| Some(if b?.exceeds(a) == (*self == Self::Max) { b? } else { a }))
            }
            Self::Formula(formula) => formula.of(&Vec::from_iter(values)),
            Self::Linear(line) => {
                let terms = values.zip(&line.weights).map(|(value, &weight)| Some(value? * weight));
                Some((line.offset + terms.sum::<Option<Number>>()?) / line.divisor)
            }
        }
    }
}
