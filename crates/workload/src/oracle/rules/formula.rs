//! What a `formula` makes of its inputs. A `model` does the same, with a state beside them.

use super::expression::{Expression, Failure};
use crate::oracle::number::Number;
use serde_json::Value as Json;
use std::collections::BTreeMap;
use wavefront_graph::Value;

const WHOLE_MAX: f64 = 9_007_199_254_740_992.0;
pub const MISSING: &str = "no value, for lack of a reading";

#[derive(Clone, Debug, PartialEq)]
pub struct Formula {
    /// Each with what stands for it if it is missing.
    names: Vec<(String, Option<f64>)>,
    value: Expression,
    value_type: String,
}

pub type Names<'a> = BTreeMap<&'a str, f64>;

/// Why the inputs give no numbers.
pub enum Unread {
    /// The place of one that lacks a reading.
    Missing(usize),
    Inexact(String),
}

pub fn cause_of(failure: Failure, param: &str) -> String {
    match failure {
        Failure::Missing => MISSING.into(),
        Failure::NotFinite(column) => format!("{param}, column {column}: no finite result"),
        Failure::Inverted(column) => format!("{param}, column {column}: no finite result, since low is above high"),
    }
}

impl Formula {
    pub fn new(params: &Json) -> Option<Self> {
        let name = |name: &Json| Some((name.as_str()?.to_owned(), params["if_missing"][name.as_str()?].as_f64()));
        Some(Self {
            names: params["names"].as_array()?.iter().map(name).collect::<Option<_>>()?,
            value: Expression::new(params["value"].as_str()?),
            value_type: params["type"].as_str().unwrap_or("float").into(),
        })
    }

    pub fn replaces(&self, place: usize) -> bool {
        self.names[place].1.is_some()
    }

    /// `None` stands for the lack of a reading.
    pub fn read(&self, inputs: &[Option<Number>]) -> Result<Names<'_>, Unread> {
        let all = || self.names.iter().zip(inputs);
        let number = |(place, ((name, substitute), input)): (_, (_, &Option<Number>))| {
            Ok((name, input.map(Number::as_f64).or(substitute).ok_or(Unread::Missing(place))?))
        };
        let names = all().map(|((name, it), input)| ((name.as_str(), *it), input)).enumerate().map(number);
        let names = names.collect::<Result<_, _>>()?;
        match all().find(|(_, input)| matches!(input, Some(Number::Int(int)) if int.abs() > 1 << 53)) {
            Some(((name, _), _)) => {
                Err(Unread::Inexact(format!("the input {name:?} is beyond ±2^53, so no float holds it exactly")))
            }
            None => Ok(names),
        }
    }

    /// Or the cause of its error.
    pub fn value(&self, names: &Names) -> Result<Value, String> {
        let result = self.value.of(names).map_err(|failure| cause_of(failure, "value"))?;
        match self.value_type.as_str() {
            "float" => Ok(Value::Float(result)),
            "bool" => Ok(Value::Bool(result == 1.0)),
            _ if result.abs() > WHOLE_MAX => Err("value: the result is beyond ±2^53".into()),
            _ if result.fract() != 0.0 => {
                Err("value: the result is not whole, but type is \"int\": use round()".into())
            }
            _ => Ok(Value::Int(result as i64)),
        }
    }

    /// `None` stands for the lack of a reading, and a result that is no number for any other error.
    pub fn of(&self, inputs: &[Option<Number>]) -> Option<Number> {
        let value = match self.read(inputs) {
            Ok(names) => self.value(&names),
            Err(Unread::Missing(_)) => return None,
            Err(Unread::Inexact(cause)) => Err(cause),
        };
        match value {
            // In a price, the oracle has rounded the inputs in its own way.
            Ok(value) => Some(inputs.iter().flatten().fold(Number::of(&value)?, |own, &it| own.rounded_like(it))),
            Err(cause) => (cause != MISSING).then_some(Number::NONE),
        }
    }
}
