//! What a kind declares of itself. The graph and the engine go by this, and never by a kind's name.

use serde::{Deserialize, Serialize};

/// The properties of a standard kind. Those of a user's kind follow from its ports and its state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Traits {
    pub sort: Sort,
    /// The param that has a factor for each input.
    pub weights: Option<&'static str>,
    /// The param by which it divides their sum. It is among the dated ones.
    pub divisor: Option<&'static str>,
    /// The other params by which an amount counts. Each amount goes by those of its own date.
    pub dated_params: &'static [&'static str],
    /// Whether each place in its list has a meaning of its own.
    pub has_places: bool,
    /// Whether it goes by the updates that its inputs have in a wave, though it takes no amounts.
    pub counts_updates: bool,
    /// Whether it passes over a value that only an edit has changed.
    pub skips_jumps: bool,
    /// Whether it tells apart the amounts of different inputs. Their sources then share no tally.
    pub goes_by_meter: bool,
    /// Whether it has a value though an input has none for lack of readings.
    pub skips_missing: bool,
    pub of_combined: OfCombined,
    /// Whether each of its inputs must add up the rises of dials.
    pub needs_dials: bool,
    /// Whether it must not come on for lack of a reading.
    pub is_alarm: bool,
    /// Whether it closes periods, and keeps their [statements](crate::Reactor::statements).
    pub has_statements: bool,
    /// Whether its params [name](crate::Reactor::named_inputs) each input, and so say what that is for.
    pub names_inputs: bool,
    pub keying: Keying,
    /// Whether it has a form for every type, which is that of its last port and of its output.
    pub takes_any_type: bool,
    /// Whether its params hold its logic. It may then fail, or be of any size, whatever its inputs are.
    pub is_formula: bool,
}

/// An input that a param names.
pub struct Named {
    pub param: String,
    pub input: String,
    pub purpose: Purpose,
}

/// What a kind takes of such an input.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// A running total's growth in each period.
    Sums,
    EachAmount,
    /// The dates of a source's readings.
    Dates,
    /// A source's values over time.
    Mapping,
}

impl Purpose {
    pub(crate) fn takes_amounts(self) -> bool {
        matches!(self, Self::Sums | Self::EachAmount)
    }
}

/// How a kind goes with keyed signals.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Keying {
    /// With `per`, it is one reactor for each key.
    EachKey,
    /// For each key, its first input is a mapping that names one of the others, or a key of another space.
    LooksUp,
    /// It reads all keys of its last input. With a mapping before that, its own keys are the groups.
    Gathers,
}

/// What a kind does with amounts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sort {
    /// It goes by its present inputs.
    Level,
    /// A level that takes whole updates, each by the wiring of its date. No edit of it can be back-dated.
    Counting,
    /// A running total of its inputs' updates, or of what their tracks make of those.
    Adding,
    /// A running total if all its inputs are. It then passes their amounts on.
    Relaying,
    /// It divides its input's growth into periods.
    Following,
}

/// Whether a kind may add up a [relaying](Sort::Relaying) reactor, whose values are no amounts and no samples.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OfCombined {
    Allowed,
    /// Unless that has increments.
    RefusedInEdits,
    Refused,
}

/// What a track makes of a meter's samples. Stored, so variants may only be appended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Tracking {
    /// The rises of a cumulative meter.
    Dial { rollover: Option<i64>, is_net: bool, is_float: bool, no_meter: Option<i64> },
    /// The energy of samples that each hold until the next.
    Held { gap_ms: u64, no_meter: Option<i64> },
    /// The energy of samples that each are the mean of an interval.
    Mean { interval_ms: u64, no_meter: Option<i64> },
    /// Only when each key was last heard of.
    Newest,
}

impl Tracking {
    /// An earlier one, with the params that an edit names or changes from `then` to `now`.
    pub(crate) fn amended(self, then: Self, now: Self, is_named: impl Fn(&str) -> bool) -> Self {
        fn pick<T: PartialEq>([own, then, now]: [T; 3], is_named: bool) -> T {
            if is_named || then != now { now } else { own }
        }
        let dial = |it| if let Self::Dial { rollover, is_net, .. } = it { Some((rollover, is_net)) } else { None };
        match (dial(self).zip(dial(then)), now) {
            (Some((own, last)), Self::Dial { rollover, is_net, is_float, .. }) => Self::Dial {
                rollover: pick([own.0, last.0, rollover], is_named("rollover")),
                is_net: pick([own.1, last.1, is_net], is_named("net")),
                is_float,
                no_meter: pick([self, then, now].map(Self::no_meter), is_named("no_meter")),
            },
            // These two exclude each other.
            _ => pick([self, then, now], is_named("gap_ms") || is_named("interval_ms")),
        }
    }
}

impl Traits {
    pub const NONE: Self = Self::of(Sort::Level);

    pub const fn of(sort: Sort) -> Self {
        Self {
            sort,
            weights: None,
            divisor: None,
            dated_params: &[],
            has_places: false,
            counts_updates: false,
            skips_jumps: false,
            goes_by_meter: false,
            skips_missing: false,
            of_combined: OfCombined::Allowed,
            needs_dials: false,
            is_alarm: false,
            has_statements: false,
            names_inputs: false,
            keying: Keying::EachKey,
            takes_any_type: false,
            is_formula: false,
        }
    }
}

impl Tracking {
    /// The reading which says that the meter has been taken out.
    pub(crate) fn no_meter(self) -> Option<i64> {
        match self {
            Self::Dial { no_meter, .. } | Self::Held { no_meter, .. } | Self::Mean { no_meter, .. } => no_meter,
            Self::Newest => None,
        }
    }

    /// Whether its series must keep undated updates and events too.
    pub fn needs_undated(self) -> bool {
        self != Self::Newest
    }
}
