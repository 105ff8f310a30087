//! The params of a `formula` and of a `model`: as they are written, and once they are checked.

use super::parse::{DT, Expression, Tree, is_reserved, parse};
use super::tokens::is_word;
use super::tree::{Fault, Numeric};
use super::{Refusal, Yield};
use crate::types::error::excerpt;
use crate::{Data, Error, Levels, Result, Value, View};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use std::collections::BTreeMap;

const INPUTS_MAX: usize = 64;
const STATES_MAX: usize = 16;
/// The inputs, the state and `dt`.
pub(super) const SLOTS_MAX: usize = INPUTS_MAX + STATES_MAX + 1;
const EVERY_MS: std::ops::RangeInclusive<u64> = 200..=86_400_000;
/// Up to here, a float holds every whole number.
pub(super) const WHOLE_MAX: u64 = 1 << 53;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Type {
    #[default]
    Float,
    Int,
    Bool,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct WrittenFormula {
    names: Vec<String>,
    value: String,
    #[serde(default, rename = "type")]
    value_type: Type,
    #[serde(default)]
    if_missing: BTreeMap<String, f64>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct WrittenModel {
    names: Vec<String>,
    value: String,
    #[serde(default, rename = "type")]
    value_type: Type,
    #[serde(default)]
    if_missing: BTreeMap<String, f64>,
    state: BTreeMap<String, f64>,
    next: BTreeMap<String, String>,
    every_ms: u64,
}

/// The params of a [`Formula`](super::Formula). Deserialize them from the fields that a graph file has.
pub struct FormulaParams<T: Yield = f64> {
    written: WrittenFormula,
    /// By input.
    substitutes: Vec<Option<f64>>,
    value: T::Tree,
}

/// The params of a [`Model`](super::Model). Deserialize them from the fields that a graph file has.
pub struct ModelParams<T: Yield = f64> {
    written: WrittenModel,
    pub(super) formula: FormulaParams<T>,
    /// In the order of the state's names.
    next: Vec<Numeric>,
}

fn check_names<'a>(param: &str, names: impl ExactSizeIterator<Item = &'a String>, most: usize) -> Result<(), String> {
    if !(1..=most).contains(&names.len()) {
        return Err(format!("{param}: it takes 1 to {most} names, not {}", names.len()));
    }
    let mut earlier = Vec::new();
    for name in names {
        let problem = match name {
            _ if !is_word(name) => "is no name, which has letters, digits and _, and does not begin with a digit",
            _ if is_reserved(name) => "is a reserved word",
            _ if earlier.contains(&name) => "is listed twice",
            _ => {
                earlier.push(name);
                continue;
            }
        };
        return Err(format!("{param}: {:?} {problem}", excerpt(name)));
    }
    Ok(())
}

fn check_keys<'a>(
    param: &str,
    mut keys: impl Iterator<Item = &'a String>,
    is_fine: impl Fn(&String) -> bool,
    problem: &str,
) -> Result<(), String> {
    keys.find(|key| !is_fine(key)).map_or(Ok(()), |key| Err(format!("{param}: {:?} {problem}", excerpt(key))))
}

impl<T: Yield> FormulaParams<T> {
    /// `value` may also use these names of a state.
    fn new(written: WrittenFormula, state: &BTreeMap<String, f64>) -> Result<Self, String> {
        let WrittenFormula { names, value, value_type, if_missing } = &written;
        check_names("names", names.iter(), INPUTS_MAX)?;
        check_keys("if_missing", if_missing.keys(), |key| names.contains(key), "is not among the names")?;
        check_keys("state", state.keys(), |key| !names.contains(key), "is the name of an input")?;
        let known = Vec::from_iter(names.iter().chain(state.keys()).map(String::as_str));
        let Expression(tree, column) = parse(value, &known).map_err(|refusal| refusal.of("value"))?;
        let mistyped = |problem| Err(Refusal::new(column, problem).of("value"));
        let value_type = match (&tree, value_type) {
            (Tree::Number(_), Type::Float) => f64::TYPE,
            (Tree::Number(_), Type::Int) => i64::TYPE,
            (Tree::Condition(_), Type::Bool) => bool::TYPE,
            (Tree::Number(_), _) => return mistyped("the result is a number, but type is \"bool\""),
            (Tree::Condition(_), _) => return mistyped("the result is a bool, so it needs type = \"bool\""),
        };
        // This comes last, so that all forms of the kind give the same refusal unless one of them fits.
        let value = T::tree(tree).filter(|_| value_type == T::TYPE);
        let value = value.ok_or_else(|| format!("type: this form of the kind gives {}", T::TYPE.name()))?;
        Ok(Self { substitutes: names.iter().map(|name| if_missing.get(name).copied()).collect(), value, written })
    }

    pub(super) fn input_count(&self) -> usize {
        self.substitutes.len()
    }

    pub(super) fn check(&self, inputs: usize) -> Result<()> {
        match self.input_count() {
            names if names == inputs => Ok(()),
            names => Err(Error::new(format!("bad params: names: it has {names} entries for {inputs} inputs"))),
        }
    }

    pub(super) fn cost_ns(&self) -> u64 {
        40 + 4 * self.input_count() as u64 + self.written.value.len() as u64
    }

    /// Puts the inputs' values in the first slots.
    #[inline]
    pub(super) fn read(&self, inputs: &View<Levels<f64>>, slots: &mut [f64]) -> Result<()> {
        for (place, (slot, input)) in slots.iter_mut().zip(inputs.listed()).enumerate() {
            *slot = match input.signal().value {
                Value::Float(float) => float,
                Value::Int(int) if int.unsigned_abs() <= WHOLE_MAX => int as f64,
                Value::Bool(flag) => flag.into(),
                _ => self.substitute(inputs, place)?,
            };
        }
        Ok(())
    }

    /// For an input that has no float to give. The inputs' own errors come before that of a large int.
    #[cold]
    fn substitute(&self, inputs: &View<Levels<f64>>, place: usize) -> Result<f64> {
        let substitute = |place: usize| self.substitutes[place].filter(|_| inputs.at(place).is_missing());
        substitute(place).map(Ok).unwrap_or_else(|| {
            (place..inputs.len())
                .filter(|&it| substitute(it).is_none())
                .try_for_each(|it| inputs.at(it).value().map(drop))?;
            let name = &self.written.names[place];
            Err(Error::new(format!("the input {name:?} is beyond ±2^53, so no float holds it exactly")))
        })
    }

    #[inline]
    pub(super) fn value(&self, slots: &[f64]) -> Result<T> {
        T::of(&self.value, slots)
    }
}

impl<T: Yield> ModelParams<T> {
    fn new(written: WrittenModel) -> Result<Self, String> {
        let WrittenModel { names, value, value_type, if_missing, state, next, every_ms } = &written;
        check_names("names", names.iter(), INPUTS_MAX)?;
        check_names("state", state.keys(), STATES_MAX)?;
        check_keys("next", next.keys(), |key| state.contains_key(key), "is not in the state")?;
        check_keys("next", state.keys(), |key| next.contains_key(key), "is in the state, but has no expression")?;
        if !EVERY_MS.contains(every_ms) {
            return Err(format!("every_ms: it must be from {} to {}", EVERY_MS.start(), EVERY_MS.end()));
        }
        let known = Vec::from_iter(names.iter().chain(state.keys()).map(String::as_str).chain([DT]));
        let number = |text| match parse(text, &known)? {
            Expression(Tree::Number(number), _) => Ok(number),
            Expression(_, column) => Err(Refusal::new(column, "the result is a bool, but a state is a number")),
        };
        let next = next.iter().map(|(name, text)| number(text).map_err(|it| it.of(format_args!("next.{name}"))));
        let next = next.collect::<Result<_, _>>()?;
        let (names, value, if_missing) = (names.clone(), value.clone(), if_missing.clone());
        let formula = FormulaParams::new(WrittenFormula { names, value, value_type: *value_type, if_missing }, state)?;
        Ok(Self { written, formula, next })
    }

    pub(super) fn every_ms(&self) -> u64 {
        self.written.every_ms
    }

    pub(super) fn first_state(&self) -> &BTreeMap<String, f64> {
        &self.written.state
    }

    pub(super) fn cost_ns(&self) -> u64 {
        self.formula.cost_ns() + self.written.next.values().map(|text| 20 + text.len() as u64).sum::<u64>()
    }

    /// The state after a step, in the first entries.
    pub(super) fn next(&self, slots: &[f64]) -> Result<[f64; STATES_MAX]> {
        let mut state = [0.0; STATES_MAX];
        for ((own, next), name) in state.iter_mut().zip(&self.next).zip(self.written.next.keys()) {
            *own = next.value(slots).map_err(|fault| fault.of(format_args!("next.{name}")))? + 0.0;
        }
        Ok(state)
    }
}

impl Fault {
    #[cold]
    pub(super) fn of(self, param: impl std::fmt::Display) -> Error {
        Error::new(match self {
            Self::NotFinite(column) => Refusal::new(column, "no finite result").of(param),
            Self::EmptyRange(column) => Refusal::new(column, "no finite result, since low is above high").of(param),
            Self::Missing => return Error::missing(),
        })
    }
}

impl<'de, T: Yield> Deserialize<'de> for FormulaParams<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::new(WrittenFormula::deserialize(deserializer)?, &BTreeMap::new()).map_err(de::Error::custom)
    }
}

impl<'de, T: Yield> Deserialize<'de> for ModelParams<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::new(WrittenModel::deserialize(deserializer)?).map_err(de::Error::custom)
    }
}

impl<T: Yield> Serialize for FormulaParams<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.written.serialize(serializer)
    }
}

impl<T: Yield> Serialize for ModelParams<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.written.serialize(serializer)
    }
}
