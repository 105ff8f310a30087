//! A reading's value and its quality.

use super::numbers::Numbers;
use super::simplified;
use anyhow::{Context, Result, anyhow, bail};
use wavefront_client::SignalInfo;
use wavefront_graph::Value;
use zerocopy::{Immutable, IntoBytes, TryFromBytes};

/// What exports write where a meter gave no value, in lower case.
const NO_VALUE: [&str; 12] =
    ["null", "none", "nil", "nan", "na", "n/a", "#n/a", "unavailable", "unknown", "missing", "-", "--"];

/// Of two readings of one time and revision in a file, an estimate never replaces an actual or a withdrawal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum, Immutable, IntoBytes, TryFromBytes)]
#[repr(u8)]
pub enum Quality {
    Gap,
    Estimate,
    Actual,
    Withdrawn,
    /// An estimate within its file. It is sent as an actual reading, so that it can replace one.
    Substitute,
}

impl Quality {
    pub fn of(word: &str, told: &[(String, Self)]) -> Result<Self> {
        if let Some((_, quality)) = told.iter().find(|(told, _)| told.to_lowercase() == word.to_lowercase()) {
            return Ok(*quality);
        }
        let known = match simplified(word).as_str() {
            "a" | "actual" | "good" | "ok" | "valid" | "validated" | "measured" | "final" => Some(Self::Actual),
            "e" | "estimate" | "estimated" | "provisional" => Some(Self::Estimate),
            "s" | "substitute" | "substituted" => Some(Self::Substitute),
            "invalid" | "bad" | "error" | "missing" | "null" | "unavailable" => Some(Self::Gap),
            "withdrawn" | "deleted" | "cancelled" | "canceled" => Some(Self::Withdrawn),
            _ => None,
        };
        known.with_context(|| {
            format!(
                "is unknown: say what it means, with --quality '{word}=actual', estimate, substitute, gap or withdrawn"
            )
        })
    }
}

pub fn is_number(value_type: &str) -> bool {
    matches!(value_type, "int" | "float")
}

pub fn is_quantity(source: &SignalInfo) -> bool {
    is_number(&source.value_type) && !source.holds_keys
}

pub fn is_gap(text: &str, value_type: &str) -> bool {
    if text.as_bytes().last().is_some_and(u8::is_ascii_digit) {
        return false;
    }
    // `null` may be a value of a program's own type.
    let is_own_value = text == "null" && !is_number(value_type) && value_type != "bool";
    text.is_empty() || NO_VALUE.iter().any(|word| word.eq_ignore_ascii_case(text)) && !is_own_value
}

pub fn value(text: &str, value_type: &str, numbers: Numbers) -> Result<Value> {
    Ok(match value_type {
        "int" => Value::Int(numbers.whole(text)?),
        "float" => Value::Float(numbers.float(text)?),
        "bool" => Value::Bool(match text.to_lowercase().as_str() {
            "true" | "yes" | "on" | "1" => true,
            "false" | "no" | "off" | "0" => false,
            _ => bail!("is neither true nor false"),
        }),
        _ => Value::from_json(&serde_json::from_str(text).map_err(|error| anyhow!("is not JSON: {error}"))?),
    })
}
