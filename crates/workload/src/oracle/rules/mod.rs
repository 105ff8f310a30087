//! What each dated result is, given the facts. Nothing here looks at an earlier result.
//!
//! | | |
//! |---|---|
//! | `readings` | which updates of a source count |
//! | `dial`, `tracks` | the amounts that a `register` or an `energy` makes of them |
//! | `growth` | how amounts reach a running total, and are cut on their way |
//! | `definition`, `edits` | which wiring and params hold when |
//! | `stateless`, `formula`, `expression` | what a function of values gives |
//! | `price`, `calendar` | what an amount costs, and which period it lies in |

pub mod calendar;
pub mod definition;
mod dial;
pub mod edits;
pub mod estimates;
pub mod expression;
pub mod formula;
pub mod growth;
mod price;
pub mod readings;
pub mod stateless;
pub mod time;
pub mod tracks;

use definition::Definition;
use readings::Updates;

/// Each list is by signal. Those that have been removed come after those of the graph.
#[derive(Default)]
pub struct Facts {
    pub definitions: Vec<Definition>,
    /// What was written to a source.
    pub written: Vec<Updates>,
    /// The values that a signal has had in the waves, and the one that it started with.
    pub shown: Vec<Updates>,
    pub first_values: Vec<wavefront_graph::Value>,
    /// The wave of the latest edit, and each signal's value before that.
    pub before_edit: (u64, Vec<wavefront_graph::Value>),
    /// The rule that each signal had before that edit, unless it is new.
    pub former_rules: std::collections::BTreeMap<wavefront_graph::SignalId, definition::Rule>,
    pub news: News,
}

/// Where [`Scope::News`](super::revised::Scope) has anything, so that a wave need not look at every signal.
#[derive(Default)]
pub struct News {
    /// By reactor, the places of the listings whose input may have other updates or amounts.
    pub listings: Vec<Vec<u32>>,
    /// The updates that have come and gone, each with its key, and by signal the run of them that is its own.
    pub updates: Vec<(u64, tracks::Quantity, bool)>,
    pub runs: Vec<std::ops::Range<u32>>,
}
