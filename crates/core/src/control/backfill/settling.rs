//! Ends a change of the roster without writing the state again.
//!
//! A checkpoint from after the change may rest on blobs from before it. Blocks above the floor name those, so they are
//! safe once these waves are covered, and the repair of history sees to that. A renewal is left for where it cannot.
//! `crates/model` checks the rule.

use super::coverage::{Coverage, CoverageRoll};
use crate::context::Context;
use crate::types::rules::keeps_minority;
use crate::types::timeout::{BEHIND, LASTING_US};
use crate::types::{Micros, Wave};

/// A refill may get no further for as long as so many checkpoints take.
const PATIENCE: Micros = 3;

#[derive(Default)]
pub struct Settling {
    /// The members have had time to tell of the waves up to here. The next such checkpoint, and since when it is known.
    told_through: Wave,
    next: (Wave, Micros),
    /// How many of the awaited waves are not covered, and when that last fell or was none.
    uncovered: Wave,
    advanced_us: Micros,
    /// When there was last a repair to make, or no need for one.
    hopeful_us: Micros,
    /// It lasts until no wave is awaited.
    pub has_failed: bool,
}

impl Settling {
    /// The last wave that can be judged. A stock reaches a checkpoint only a round trip after that is saved.
    pub fn told_through(&mut self, cx: &Context, checkpoint: Wave, have_told: impl Fn(Wave) -> bool) -> Wave {
        if self.next.0 == self.told_through {
            self.next = (checkpoint, cx.mono_us());
        }
        if have_told(self.next.0) || cx.is_past(self.next.1, BEHIND) {
            self.told_through = self.next.0;
        }
        self.told_through
    }

    /// No refill is to blame while the leader has yet to take in what the members have told.
    pub fn renew_patience(&mut self, cx: &Context) {
        (self.advanced_us, self.hopeful_us) = (cx.mono_us(), cx.mono_us());
    }

    /// Gives the wave up to which the state is safe, unless that takes a renewal.
    ///
    /// The refill shares the links with the awaited checkpoint. So its time counts only once that is saved, and goes by
    /// what it took.
    pub fn review(
        &mut self,
        cx: &Context,
        (roll, coverage): (&CoverageRoll, &Coverage),
        took_us: Option<Micros>,
    ) -> Option<Wave> {
        let uncovered = coverage.uncovered.iter().map(|(first, last)| last + 1 - first).sum();
        let before = std::mem::replace(&mut self.uncovered, uncovered);
        if before == 0 || uncovered < before || took_us.is_none() {
            self.advanced_us = cx.mono_us();
        }
        // Only urgent repairs are made while a change waits, so no other gives hope.
        if before == 0 || coverage.due.iter().any(|due| due.is_urgent && due.last >= roll.awaited_from) {
            self.hopeful_us = cx.mono_us();
        }
        let patience_us = LASTING_US.max(PATIENCE * took_us.unwrap_or(0));
        let is_stuck = cx.is_past(self.hopeful_us, BEHIND) || cx.since(self.advanced_us) > patience_us;
        self.has_failed = uncovered > 0 && (self.has_failed || is_stuck);
        roll.can_trust_stocks().then(|| coverage.uncovered.keys().next().map_or(roll.last, |first| first - 1))
    }
}

impl CoverageRoll {
    fn can_trust_stocks(&self) -> bool {
        let count = |test: fn(&super::coverage::CoverageRow) -> bool| self.rows.iter().filter(|row| test(row)).count();
        let silent_leavers = count(|it| it.sides[0] && !it.is_staying && !it.is_up);
        keeps_minority(count(|it| it.sides[0]), count(|it| it.is_staying), silent_leavers)
            && self.rows.iter().flat_map(|row| &row.stock).all(|stock| stock.exact_from <= self.awaited_from)
    }
}
