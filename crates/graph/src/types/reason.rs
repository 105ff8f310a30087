//! The causes of errors that code tells apart.
//!
//! A [`Value`](crate::Value) stores and sends an error as its text, and a user's kind may pass that on within its own.
//! So the words are a format: they are written and read only here, and must not change.

use std::fmt;

/// How the text of an error ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reason {
    /// There is no reading to show.
    Missing,
    /// A bill has forgotten what it needs.
    NeedsFallback,
    /// So has a `register` or an `energy`.
    NeedsLeavingOut,
    /// A keyed bill has an amount whose time has no price.
    Unpriced,
    /// The same for the total or the period of which that amount is a part.
    InDoubt,
    /// Of a user's price, for the time of its quarantine.
    Quarantined,
    /// It follows the quoted name of a price that its reader has given up. No name has a comma.
    Barred,
    /// It stands for a source's default while a graph's alarms are tried.
    Unset,
}

impl Reason {
    const ALL: [Self; 8] = [
        Self::Missing,
        Self::NeedsFallback,
        Self::NeedsLeavingOut,
        Self::Unpriced,
        Self::InDoubt,
        Self::Quarantined,
        Self::Barred,
        Self::Unset,
    ];

    #[inline]
    fn words(self) -> &'static str {
        match self {
            Self::Missing => "no value, for lack of a reading",
            Self::NeedsFallback => "give it a fallback_price to go on with an estimate",
            Self::NeedsLeavingOut => "give it leave_out_forgotten to go on without that",
            Self::Unpriced => "unknown, since an amount has no price: send the price or the mapping of its time",
            Self::InDoubt => {
                "unknown, since an amount in it has no price, or was forgotten before it could be counted anew"
            }
            Self::Quarantined => "it is quarantined",
            Self::Barred => ", which is barred",
            Self::Unset => "give it an `initial`, or `\"starts_empty\": true` so that the alarm waits for a reading",
        }
    }
}

impl fmt::Display for Reason {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(self.words())
    }
}

/// What else the text of an error may tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Clause<'a> {
    /// It comes first in an error that a group has from this key.
    Key(u64),
    /// It follows the signal's name in an error that is issued in place of a statement: the start, end and revision.
    Period([u64; 3]),
    /// It stands before [`Reason::Unpriced`].
    QuarantinedPrice(&'a str),
    /// The reactor adds up or prices by a level that dated readings have moved. This describes that level.
    Undated(&'a str),
    /// A lookup has no input of this number.
    Unmapped(u64),
}

const QUARANTINED_PRICE: [&str; 2] = ["the price \"", "\" is quarantined, so it is "];
const UNDATED: [&str; 3] =
    ["it has no right value, ", "since dated readings move ", ", and a level's changes have no dates"];
const OWN_PRICE: &str = "its price, which reads a running total of its own meters";
const UNMAPPED: &str = "its mapping names signal ";

impl Clause<'_> {
    pub const PRICES_ITSELF: Self = Self::Undated(OWN_PRICE);
}

impl fmt::Display for Clause<'_> {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Key(key) => write!(out, "key {key} of "),
            Self::Period([start_ms, end_ms, revision]) => {
                write!(out, "period {start_ms} to {end_ms}, revision {revision}: ")
            }
            Self::QuarantinedPrice(price) => out.write_str(&QUARANTINED_PRICE.join(price)),
            Self::Undated(level) => write!(out, "{}{}{level}{}", UNDATED[0], UNDATED[1], UNDATED[2]),
            Self::Unmapped(input) => write!(out, "{UNMAPPED}{input}"),
        }
    }
}

/// The text of an error, to be asked for its cause.
#[derive(Clone, Copy)]
pub(crate) struct Diagnosis<'a>(pub &'a str);

impl<'a> Diagnosis<'a> {
    /// A value that is no error has no reason and no clause.
    #[inline]
    pub fn of(value: &'a crate::Value) -> Self {
        Self(if let crate::Value::Error(text) = value { text } else { "" })
    }

    #[inline]
    pub fn is(self, reason: Reason) -> bool {
        // Every true error begins with a name and a colon.
        self.0.ends_with(reason.words()) && (reason != Reason::Barred || self.0.starts_with('"'))
    }

    fn reason(self) -> Option<(&'a str, Reason)> {
        let reason = Reason::ALL.into_iter().find(|&reason| self.is(reason))?;
        Some((self.0.strip_suffix(reason.words())?, reason))
    }

    /// Whether the signal has a right value that it cannot tell.
    pub fn is_unknown(self) -> bool {
        use Reason::{InDoubt, NeedsFallback, NeedsLeavingOut, Unpriced};
        matches!(self.reason(), Some((_, NeedsFallback | NeedsLeavingOut | Unpriced | InDoubt))) || self.is_undated()
    }

    fn is_undated(self) -> bool {
        self.0.match_indices(UNDATED[1]).any(|(start, _)| self.0[..start].ends_with(UNDATED[0]))
    }

    /// Whether it is [undated](Clause::Undated) for a level other than its own price.
    pub fn lacks_a_level(self) -> bool {
        self.is_undated() && !self.0.contains(OWN_PRICE)
    }

    /// What an [undated](Clause::Undated) error says of its level.
    pub fn level(self) -> Option<&'a str> {
        Some(self.0.split_once(UNDATED[1])?.1.rsplit_once(UNDATED[2])?.0)
    }

    pub fn is_unmapped(self) -> bool {
        self.0.contains(UNMAPPED)
    }

    pub fn quarantined_price(self) -> Option<&'a str> {
        let (start, Reason::Quarantined) = self.reason()? else { return None };
        start.strip_suffix(": ")
    }

    /// The keyed total in which it has arisen, if that has passed on the dates of the amounts that cause it.
    pub fn dated_by(self) -> Option<&'a str> {
        let (start, Reason::Unpriced | Reason::InDoubt) = self.reason()? else { return None };
        let named = start.strip_suffix(QUARANTINED_PRICE[1]).and_then(|it| it.rsplit_once(QUARANTINED_PRICE[0]));
        named.map_or(start, |(start, _)| start).strip_suffix(": ").map(|origin| {
            origin.rsplit_once(": ").filter(|(_, label)| period_in(label).is_some()).map_or(origin, |(name, _)| name)
        })
    }

    /// That of the statement in whose place this signal shows it.
    pub fn period(self, signal: &str) -> Option<[u64; 3]> {
        period_in(self.0.strip_prefix(signal)?.strip_prefix(": ")?.split_once(": ")?.0)
    }

    /// Without the [keys](Clause::Key) by which it has reached groups.
    pub fn at_origin(mut self) -> Self {
        while let Some((key, rest)) = self.0.strip_prefix("key ").and_then(|rest| rest.split_once(" of "))
            && key.parse::<u64>().is_ok()
        {
            self.0 = rest;
        }
        self
    }

    /// All that may be the name of the signal in which it has arisen. A name may itself have a colon.
    pub fn origins(self) -> impl Iterator<Item = &'a str> {
        self.0.match_indices(": ").map(|(end, _)| &self.0[..end])
    }
}

fn period_in(label: &str) -> Option<[u64; 3]> {
    let (start_ms, rest) = label.strip_prefix("period ")?.split_once(" to ")?;
    let (end_ms, revision) = rest.split_once(", revision ")?;
    Some([start_ms.parse().ok()?, end_ms.parse().ok()?, revision.parse().ok()?])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_reason_reads_back_as_itself_alone() {
        for reason in Reason::ALL {
            let text = format!("\"a: b\": {reason}");
            assert_eq!(Vec::from_iter(Reason::ALL.into_iter().filter(|&it| Diagnosis(&text).is(it))), [reason]);
        }
    }

    #[test]
    fn each_clause_reads_back_and_no_piece_of_a_text_panics() {
        let (key, period, price) = (Clause::Key(7), Clause::Period([1, 2, 3]), Clause::QuarantinedPrice("ø"));
        let text = format!("{key}{key}a: b: {period}{price}{}", Reason::Unpriced);
        let own = Diagnosis(&text).at_origin();
        assert_eq!((own.dated_by(), own.period("a: b"), own.is_unknown()), (Some("a: b"), Some([1, 2, 3]), true));
        assert_eq!(Vec::from_iter(own.origins().take(2)), ["a", "a: b"]);
        for piece in text.char_indices().flat_map(|(at, _)| [&text[..at], &text[at..]]).map(Diagnosis) {
            _ = (piece.at_origin().dated_by(), piece.period("a: b"), piece.level(), piece.is_unknown());
        }

        let [level, own] = [Clause::Undated("x"), Clause::PRICES_ITSELF].map(|it| format!("a: {it}; mend it"));
        let told = |text| (Diagnosis(text).is_unknown(), Diagnosis(text).lacks_a_level(), Diagnosis(text).level());
        assert_eq!([told(&level), told(&own)], [(true, true, Some("x")), (true, false, Some(OWN_PRICE))]);
        assert!(Diagnosis(&format!("a: {}", Clause::Unmapped(4))).is_unmapped() && !Diagnosis(&level).is_unmapped());
        assert_eq!(Diagnosis(&format!("a: {}", Reason::Quarantined)).quarantined_price(), Some("a"));
    }
}
