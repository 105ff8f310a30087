//! Why a signal has no value.

use crate::types::reason::{Clause, Diagnosis, Reason};
use crate::{RuleSet, Value};
use std::fmt;
use std::sync::Arc;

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
        Self::new(Reason::Missing)
    }

    pub(crate) fn is_missing(value: &Value) -> bool {
        Diagnosis::of(value).is(Reason::Missing)
    }

    pub(crate) fn is_for_lack(&self) -> bool {
        Diagnosis(&self.cause).is(Reason::Missing)
    }

    /// A bill has forgotten what it needs for this time.
    #[cold]
    pub(crate) fn unknown(at_ms: u64) -> Self {
        Self::forgotten(at_ms, Reason::NeedsFallback)
    }

    #[cold]
    pub(crate) fn unpriced() -> Self {
        Self::new(Reason::Unpriced)
    }

    /// [`unpriced`](Self::unpriced) while this price is quarantined.
    #[cold]
    pub(crate) fn unpriced_by(price: &str) -> Self {
        Self::new(format_args!("{}{}", Clause::QuarantinedPrice(price), Reason::Unpriced))
    }

    #[cold]
    pub(crate) fn in_doubt() -> Self {
        Self::new(Reason::InDoubt)
    }

    /// What [`unknown`](Self::unknown) is for a `register` or an `energy`.
    #[cold]
    pub(crate) fn left_out(at_ms: u64) -> Self {
        Self::forgotten(at_ms, Reason::NeedsLeavingOut)
    }

    #[cold]
    fn forgotten(at_ms: u64, remedy: Reason) -> Self {
        let time = jiff::Timestamp::from_millisecond(at_ms as i64).unwrap_or_default();
        Self::new(format!("unknown, since something dated {time} came after it had forgotten that time; {remedy}"))
    }

    /// A reactor adds up or prices by a level that dated readings have moved.
    #[cold]
    pub(crate) fn without_dates(level: Clause, remedy: &str) -> Self {
        Self::new(format_args!("{level}; {remedy}"))
    }

    pub(crate) fn is_unknown(&self) -> bool {
        Diagnosis(&self.cause).is_unknown()
    }

    pub(crate) fn dated_by(&self) -> Option<&str> {
        Diagnosis(&self.cause).dated_by()
    }

    /// As it is issued in place of a statement. Readers must learn which one it revokes, even after an equal error.
    #[cold]
    pub(crate) fn of_period(self, period: [u64; 3], rule_set: RuleSet) -> Self {
        match rule_set >= RuleSet::Five {
            true => Self::new(format_args!("{}{self}", Clause::Period(period))),
            false => self,
        }
    }

    /// The start, end and revision of the statement in whose place the signal shows an error of this text.
    #[doc(hidden)]
    pub fn period_of(signal: &str, text: &str) -> Option<[u64; 3]> {
        Diagnosis(text).period(signal)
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
