//! What a price was at any time, and what amounts cost.
//!
//! A price is worked out from its sources' series and the graph's dated definitions, or else read from the [`Record`] of
//! its values. So all readers in an engine share one history, and none saves a part of it.

mod account;
mod barred;
mod columns;
mod formula;
mod held;
mod keyed;
mod price;
mod quarterly;
mod record;
mod remains;
mod schedule;
mod source;

pub(crate) use account::{Account, Pricing, Pull, is_nothing, parts, priced};
pub(crate) use columns::{IRREGULAR, is_on_a_grid};
pub(crate) use formula::{Barred, Unworked, add_bar, barred, barring, barring_instead, run_afresh};
pub(crate) use held::Holding;
pub(crate) use keyed::{KeyedFacts, KeyedSource, Mapped, NewestReadings};
pub(crate) use price::{Price, UnitCost, Version};
pub(crate) use record::Record;
pub(crate) use schedule::Schedule;
pub(crate) use source::{bits_of, unwritten_spell};

use crate::types::piece::Arrival;
use crate::types::price_bar::{BarMark, BarredKeys, PriceBar};
use crate::{Error, Graph, SignalId, Spell, Value};
use serde::{Deserialize, Serialize};
use std::cell::RefCell;
use std::sync::Arc;

/// Orders the facts of a price. Several waves may have one time, and a reading comes before them all, as of wave 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub time_ms: u64,
    pub wave: u64,
}

impl Stamp {
    pub const NEVER: Self = Self::start_of(u64::MAX);

    pub const fn start_of(time_ms: u64) -> Self {
        Self { time_ms, wave: 0 }
    }

    pub const fn end_of(time_ms: u64) -> Self {
        Self { time_ms, wave: u64::MAX }
    }

    fn before(self) -> Option<Self> {
        match self.wave.checked_sub(1) {
            Some(wave) => Some(Self { wave, ..self }),
            None => self.time_ms.checked_sub(1).map(Self::end_of),
        }
    }
}

impl From<Arrival> for Stamp {
    fn from(Arrival { time_ms, wave, .. }: Arrival) -> Self {
        Self { time_ms, wave }
    }
}

/// As of when a price is asked for.
#[derive(Clone, Copy)]
pub(crate) struct When {
    pub stamp: Stamp,
    /// Only for an undated amount: what the clocks showed. Calendars go by that.
    pub clock_ms: Option<u64>,
    /// As opposed to a time within a span.
    is_point: bool,
}

impl When {
    pub fn dated(at_ms: u64) -> Self {
        Self::at(Stamp::end_of(at_ms))
    }

    fn at(stamp: Stamp) -> Self {
        Self { stamp, clock_ms: None, is_point: true }
    }

    pub fn undated(arrival: Arrival) -> Self {
        Self { stamp: arrival.into(), clock_ms: Some(arrival.clock_ms()), is_point: true }
    }

    pub fn with_clock(self, clock_ms: u64) -> Self {
        Self { clock_ms: Some(clock_ms).filter(|&clock_ms| clock_ms != self.stamp.time_ms), ..self }
    }

    fn moved_to(self, stamp: Stamp) -> Self {
        let moved = |clock_ms: u64| clock_ms.saturating_add(stamp.time_ms).saturating_sub(self.stamp.time_ms);
        Self { stamp, clock_ms: self.clock_ms.map(moved), ..self }
    }
}

/// A signal as of some time, and how far that reaches.
#[derive(Clone, Debug)]
pub(crate) struct Quote {
    /// `None` if it is forgotten.
    pub value: Option<Value>,
    /// The last and the next change of a fact or a definition that it rests on.
    pub since: Stamp,
    pub next: Option<Stamp>,
    /// When time alone may change it.
    pub wake_ms: u64,
}

impl Quote {
    const FORGOTTEN: Self = Self { value: None, since: Stamp::start_of(0), next: None, wake_ms: u64::MAX };

    fn forgotten_but_for(errors: &[Spell], stamp: Stamp) -> Self {
        let (mut quote, own) = (Self::FORGOTTEN, (stamp.time_ms, stamp.wave));
        for (time_ms, wave) in errors.iter().flat_map(|spell| [spell.start, spell.end]) {
            match (Stamp { time_ms, wave }) {
                Stamp::NEVER => {}
                bound if bound <= stamp => quote.narrow(bound, None),
                bound => quote.narrow(Stamp::default(), Some(bound)),
            }
        }
        let is_error = errors.iter().any(|spell| spell.contains(&own));
        Self { value: is_error.then(|| Error::missing().into_value("a price that was removed")), ..quote }
    }

    /// Lets it reach no further than these changes.
    fn narrow(&mut self, since: Stamp, next: Option<Stamp>) {
        (self.since, self.next) = (self.since.max(since), self.next.into_iter().chain(next).min());
    }

    fn until_ms(&self) -> u64 {
        self.next.map_or(self.wake_ms, |next| next.time_ms.min(self.wake_ms))
    }

    fn is_error(&self) -> bool {
        self.value.as_ref().is_some_and(|it| it.is_error() && !formula::is_failed(it)) && !self.is_barred()
    }

    fn is_barred(&self) -> bool {
        self.value.as_ref().is_some_and(barred::is_barred)
    }
}

/// The prices of one engine. All in it can be worked out again, so it is never saved.
#[derive(Default)]
pub(crate) struct Prices {
    schedules: RefCell<schedule::Schedules>,
    /// What this wave has worked out so far.
    worked: RefCell<Option<Box<price::Worked>>>,
    columns: RefCell<columns::Columns>,
}

impl Prices {
    /// Of one of the inputs that a reactor reads over time.
    pub fn schedule(&self, graph: &Graph, reader: SignalId, nth: usize) -> Arc<Schedule> {
        self.schedules.borrow_mut().of(graph, reader, nth)
    }

    /// What is worked out between two waves must not reach the next.
    pub fn forget(&self) {
        self.worked.take();
    }

    #[inline]
    pub fn end_wave(&mut self) {
        *self.worked.get_mut() = None;
    }
}
