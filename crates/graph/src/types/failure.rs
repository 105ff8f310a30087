//! Why a signal has no value.

use crate::{RuleSet, Value};
use std::fmt;
use std::sync::Arc;

const MISSING: &str = "no value, for lack of a reading";
pub(crate) const UNKNOWN: &str = "give it a fallback_price to go on with an estimate";
pub(crate) const WITHOUT_DATES: &str = "it has no right value, since dated readings move ";
const UNPRICED: &str = "unknown, since an amount has no price: send the price or the mapping of its time";
/// They may stand before that, around a name.
const QUARANTINED: [&str; 2] = ["the price \"", "\" is quarantined, so it is "];
const IN_DOUBT: &str = "unknown, since an amount in it has no price, or was forgotten before it could be counted anew";
const LEFT_OUT: &str = "give it leave_out_forgotten to go on without that";

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a signal has no value. `?` converts any standard error into one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Error {
    pub(crate) cause: Arc<str>,
    /// It came from an input, and so names its origin already.
    is_passed_on: bool,
}

impl Error {
    #[cold]
    pub fn new(cause: impl fmt::Display) -> Self {
        Self { cause: cause.to_string().into(), is_passed_on: false }
    }

    #[cold]
    pub fn overflow() -> Self {
        Self::new("overflow: the result does not fit 64 bits")
    }

    /// There is no reading to show. Unlike other errors, `sum_known` leaves it out.
    #[cold]
    pub fn missing() -> Self {
        Self::new(MISSING)
    }

    pub(crate) fn is_missing(value: &Value) -> bool {
        matches!(value, Value::Error(cause) if cause.ends_with(MISSING))
    }

    pub(crate) fn is_for_lack(&self) -> bool {
        self.cause.ends_with(MISSING)
    }

    /// A bill has forgotten what it needs for this time.
    #[cold]
    pub(crate) fn unknown(at_ms: u64) -> Self {
        Self::forgotten(at_ms, UNKNOWN)
    }

    /// A keyed bill has an amount whose time has no price.
    #[cold]
    pub(crate) fn unpriced() -> Self {
        Self::new(UNPRICED)
    }

    /// The same while this price is quarantined.
    #[cold]
    pub(crate) fn unpriced_by(price: &str) -> Self {
        Self::new(QUARANTINED.join(price) + UNPRICED)
    }

    /// The same for the total or the period of which that amount is a part.
    #[cold]
    pub(crate) fn in_doubt() -> Self {
        Self::new(IN_DOUBT)
    }

    /// What [`unknown`](Self::unknown) is for a `register` or an `energy`.
    #[cold]
    pub(crate) fn left_out(at_ms: u64) -> Self {
        Self::forgotten(at_ms, LEFT_OUT)
    }

    #[cold]
    pub(crate) fn forgotten(at_ms: u64, remedy: &str) -> Self {
        let time = jiff::Timestamp::from_millisecond(at_ms as i64).unwrap_or_default();
        Self::new(format!("unknown, since something dated {time} came after it had forgotten that time; {remedy}"))
    }

    /// A reactor adds up or prices by a level that dated readings have moved.
    #[cold]
    pub(crate) fn without_dates(level: &str, remedy: &str) -> Self {
        Self::new(format!("{WITHOUT_DATES}{level}, and a level's changes have no dates; {remedy}"))
    }

    pub(crate) fn is_unknown(&self) -> bool {
        [UNKNOWN, LEFT_OUT, UNPRICED, IN_DOUBT].iter().any(|cause| self.cause.ends_with(cause))
            || self.cause.contains(WITHOUT_DATES)
    }

    /// The keyed total in which it has arisen, if that has passed on the dates of the amounts that cause it.
    pub(crate) fn dated_by(&self) -> Option<&str> {
        let start = [UNPRICED, IN_DOUBT].iter().find_map(|own| self.cause.strip_suffix(own))?;
        let named = start.strip_suffix(QUARANTINED[1]).and_then(|it| it.rsplit_once(QUARANTINED[0]));
        named.map_or(start, |(start, _)| start).strip_suffix(": ").map(|origin| {
            origin.rsplit_once(": ").filter(|(_, label)| period_in(label).is_some()).map_or(origin, |(name, _)| name)
        })
    }

    /// As it is issued in place of a statement. Readers must learn which one it revokes, even after an equal error.
    #[cold]
    pub(crate) fn of_period(self, [start_ms, end_ms, revision]: [u64; 3], rule_set: RuleSet) -> Self {
        match rule_set >= RuleSet::Five {
            true => Self::new(format!("period {start_ms} to {end_ms}, revision {revision}: {self}")),
            false => self,
        }
    }

    /// The start, end and revision of the statement in whose place the signal shows an error of this text.
    #[doc(hidden)]
    pub fn period_of(signal: &str, text: &str) -> Option<[u64; 3]> {
        period_in(text.strip_prefix(signal)?.strip_prefix(": ")?.split_once(": ")?.0)
    }

    /// An input's error, if it is of that sort.
    pub(crate) fn unknown_in(value: &Value) -> Option<Self> {
        let Value::Error(cause) = value else { return None };
        Some(Self::passed_on(cause.clone())).filter(Self::is_unknown)
    }

    /// Whether it is an input's error in whose place that of an unknown input should show.
    pub(crate) fn gives_way(&self) -> bool {
        self.is_passed_on && !self.is_unknown()
    }

    pub(crate) fn passed_on(cause: Arc<str>) -> Self {
        Self { cause, is_passed_on: true }
    }

    /// The value that the signal of this name shows.
    #[cold]
    pub(crate) fn into_value(self, signal: &str) -> crate::Value {
        crate::Value::Error(if self.is_passed_on { self.cause } else { format!("{signal}: {}", self.cause).into() })
    }
}

fn period_in(label: &str) -> Option<[u64; 3]> {
    let (start_ms, rest) = label.strip_prefix("period ")?.split_once(" to ")?;
    let (end_ms, revision) = rest.split_once(", revision ")?;
    Some([start_ms.parse().ok()?, end_ms.parse().ok()?, revision.parse().ok()?])
}

impl fmt::Display for Error {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(&self.cause)
    }
}

impl<E: std::error::Error> From<E> for Error {
    fn from(error: E) -> Self {
        Self::new(error)
    }
}
