//! What keeps readers from running a user's price. It travels in a quarantine's cause, and is saved, as text.

use serde::{Deserialize, Serialize};
use std::fmt;
use std::ops::Range;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "String", into = "String")]
pub struct PriceBar {
    /// The reactor's name. Version 4 bars all of the kind.
    pub price: Option<String>,
    pub kind: String,
    pub keys: BarredKeys,
    pub mark: BarMark,
}

/// What a bar says beyond that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BarMark {
    None,
    /// It has failed for a time whose value the waves had shown, and no longer runs to confirm one.
    Unconfirmed,
    /// It has failed again, and does not even run to take back what it has billed.
    Final,
    /// It is quarantined, and so an error, from the wave of this time and number on.
    Stops(u64, u64),
    /// Its quarantine has ended with that wave.
    Resumes(u64, u64),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BarredKeys {
    All,
    One(u64),
    Parts(Range<u32>),
}

impl PriceBar {
    pub fn new(price: &str, kind: &str, keys: BarredKeys) -> Self {
        Self { price: Some(price.into()), kind: kind.into(), keys, mark: BarMark::None }
    }

    pub(crate) fn of_kind(kind: &str) -> Self {
        Self { price: None, kind: kind.into(), keys: BarredKeys::All, mark: BarMark::None }
    }

    /// The one with which a text begins.
    pub(super) fn read(cause: &str) -> Option<Self> {
        if let Some(rest) = cause.strip_prefix("the price kind \"") {
            return Some(Self::of_kind(rest.rsplit_once('"')?.0));
        }
        // No name has a comma.
        let (price, rest) = cause.strip_prefix("the price \"")?.split_once("\", ")?;
        let (clauses, rest) = rest.split_once("of kind \"")?;
        let mut bar = Self::new(price, rest.rsplit_once('"')?.0, BarredKeys::All);
        for clause in clauses.split_terminator(", ") {
            match Vec::from_iter(clause.split(' '))[..] {
                ["for", "key", key] => bar.keys = BarredKeys::One(key.parse().ok()?),
                ["in", "parts", start, "until", end] => {
                    bar.keys = BarredKeys::Parts(start.parse().ok()?..end.parse().ok()?)
                }
                ["run", "as", "shown"] => bar.mark = BarMark::Unconfirmed,
                ["run", "again"] => bar.mark = BarMark::Final,
                ["stopped", "at", time, "in", wave] => {
                    bar.mark = BarMark::Stops(time.parse().ok()?, wave.parse().ok()?)
                }
                ["resumed", "at", time, "in", wave] => {
                    bar.mark = BarMark::Resumes(time.parse().ok()?, wave.parse().ok()?)
                }
                _ => return None,
            }
        }
        Some(bar)
    }

    pub fn is_of(&self, price: &str, kind: &str) -> bool {
        self.kind == kind && self.price.as_deref().is_none_or(|own| own == price)
    }

    /// Whether it is of the other's price, for whichever keys.
    pub fn shares_price(&self, other: &Self) -> bool {
        (&self.price, &self.kind) == (&other.price, &other.kind)
    }
}

impl BarredKeys {
    /// A keyed price runs for a key, which comes with the number of its part.
    pub(crate) fn has(&self, key: Option<(u64, u32)>) -> bool {
        match self {
            Self::All => true,
            Self::One(own) => key.is_some_and(|(key, _)| key == *own),
            Self::Parts(parts) => key.is_some_and(|(_, part)| parts.contains(&part)),
        }
    }
}

impl fmt::Display for PriceBar {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(price) = &self.price else { return write!(out, "the price kind \"{}\"", self.kind) };
        write!(out, "the price \"{price}\", ")?;
        match &self.keys {
            BarredKeys::All => {}
            BarredKeys::One(key) => write!(out, "for key {key}, ")?,
            BarredKeys::Parts(parts) => write!(out, "in parts {} until {}, ", parts.start, parts.end)?,
        }
        match self.mark {
            BarMark::None => {}
            BarMark::Unconfirmed => write!(out, "run as shown, ")?,
            BarMark::Final => write!(out, "run again, ")?,
            BarMark::Stops(time_ms, wave) => write!(out, "stopped at {time_ms} in {wave}, ")?,
            BarMark::Resumes(time_ms, wave) => write!(out, "resumed at {time_ms} in {wave}, ")?,
        }
        write!(out, "of kind \"{}\"", self.kind)
    }
}

impl From<String> for PriceBar {
    fn from(saved: String) -> Self {
        Self::read(&saved).unwrap_or_else(|| Self::of_kind(&saved))
    }
}

impl From<PriceBar> for String {
    fn from(bar: PriceBar) -> Self {
        if bar.price.is_some() { bar.to_string() } else { bar.kind }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bar_reads_back_from_a_cause_and_from_a_state_and_no_piece_of_one_panics() {
        let texts = ["a", "a\"", "\"", "of kind \"b\"", "for key 7", "ø ø"];
        let keys = [BarredKeys::All, BarredKeys::One(u64::MAX), BarredKeys::Parts(3..7)];
        let marks = [BarMark::None, BarMark::Unconfirmed, BarMark::Final, BarMark::Stops(5, 1), BarMark::Resumes(9, 2)];
        for (price, kind, keys, mark) in itertools::iproduct!(texts, texts, keys, marks) {
            for bar in [PriceBar { mark, ..PriceBar::new(price, kind, keys) }, PriceBar::of_kind(kind)] {
                let stoppage = crate::Stoppage::of_price(bar.clone(), " overflowed its stack");
                let cause = stoppage.as_str();
                assert_eq!((stoppage.price(), &cause.into()), (Some(&bar), &stoppage));
                assert_eq!(PriceBar::from(String::from(bar.clone())), bar);
                cause.char_indices().for_each(|(end, _)| _ = PriceBar::read(&cause[..end]));
            }
        }
        assert_eq!(String::from(PriceBar::of_kind("rounded")), "rounded");
    }
}
