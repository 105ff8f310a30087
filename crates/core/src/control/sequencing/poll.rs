//! What the clocks that were heard prove of the time, if most of all members' are right. Each is an offset from this
//! node's steady clock.

use crate::log::election::campaign::Clocks;
use crate::log::time::{STEP_MS_MAX, slew_ms_max};
use crate::protocol::message::ClockReading;
use crate::types::NodeId;
use crate::types::roster::Roster;

pub const STEP_MS: i64 = STEP_MS_MAX as i64;

pub struct Poll {
    /// Rising.
    offsets_ms: Vec<i64>,
    members: usize,
}

impl Poll {
    pub fn new(mut offsets_ms: Vec<i64>, members: usize) -> Self {
        offsets_ms.sort_unstable();
        Self { offsets_ms, members }
    }

    /// A node that has yet to join has no say in the time.
    pub fn among(roster: &Roster, offset_of: impl Fn(NodeId) -> Option<i64>) -> Self {
        let voices = roster.members.iter().filter(|member| member.has_joined()).map(|member| member.id);
        Self::new(voices.clone().filter_map(offset_of).collect(), voices.count())
    }

    pub fn of_walls(roster: &Roster, clocks: &Clocks) -> Self {
        Self::among(roster, |id| clocks.walls_ms.get(&id).copied())
    }

    /// The best reading of the last leader's time, and how far a majority of the voters vouches for that.
    ///
    /// A clock that slews takes its steady clock along, so one reading proves little. But neither clock of a right node
    /// is ahead, and every majority has such a node.
    pub fn hand_over(roster: &Roster, clocks: &Clocks, logged_ms: i64) -> Option<(ClockReading, i64)> {
        let best = *clocks.kept.values().max()?;
        let slew_ms = slew_ms_max(best.ms - logged_ms);
        let latest_ms = Self::of_walls(roster, clocks).latest().unwrap_or(best.ms);
        let votes = Self::among(roster, |id| {
            let wall_ms = *clocks.walls_ms.get(&id)?;
            let steady_ms = match clocks.kept.get(&id).filter(|kept| kept.set_back == best.set_back) {
                Some(kept) => kept.ms,
                // A clock that is behind the log is wrong, and contradicts nobody.
                None if wall_ms + STEP_MS < logged_ms => best.ms.min(latest_ms),
                None => (best.ms - slew_ms).min(latest_ms),
            };
            Some(wall_ms.max(steady_ms))
        });
        // What no slow steady clock can explain is a jump, which has to wait.
        let vouched_ms = votes.reached().or(votes.offsets_ms.first().copied()).filter(|&it| it <= best.ms + slew_ms);
        Some((best, vouched_ms.unwrap_or(best.ms).max(logged_ms)))
    }

    fn majority(&self) -> usize {
        self.members / 2 + 1
    }

    pub fn latest(&self) -> Option<i64> {
        self.offsets_ms.last().copied()
    }

    /// The latest time that a majority of all members has reached.
    pub fn reached(&self) -> Option<i64> {
        Some(self.offsets_ms[self.offsets_ms.len().checked_sub(self.majority())?])
    }

    /// The latest time that a majority of all members may have reached, whatever the unheard clocks show.
    pub fn may_have_reached(&self) -> Option<i64> {
        self.offsets_ms.get(self.majority() - 1).copied()
    }

    /// Moves an offset only as far as a majority of all members is beyond it. With all heard, that gives their median.
    pub fn pull(&self, offset_ms: i64) -> Option<i64> {
        Some(offset_ms.max(self.reached()?).min(self.may_have_reached()?))
    }

    /// Whether no clock that is yet to be heard could move it far.
    pub fn bears_out(&self, offset_ms: i64) -> bool {
        let is_near = |other_ms: i64| (other_ms - offset_ms).abs() <= STEP_MS;
        self.offsets_ms.iter().filter(|&&it| is_near(it)).count() >= self.majority()
            || (self.offsets_ms.len() == self.members && self.pull(offset_ms).is_some_and(is_near))
    }

    /// The earliest time that can be right, with nothing to go by but the log. Clocks behind that are wrong, unless most are.
    pub fn after(&self, logged_ms: i64) -> i64 {
        let behind = self.offsets_ms.partition_point(|offset| offset + STEP_MS < logged_ms);
        let earliest = self.offsets_ms.get(behind).filter(|_| 2 * behind < self.offsets_ms.len());
        let offset_ms = earliest.map_or(logged_ms, |&earliest| earliest.max(logged_ms));
        self.pull(offset_ms).unwrap_or(offset_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    const HOUR_MS: i64 = 3_600_000;

    proptest! {
        #![proptest_config(crate::types::seeded_cases())]

        #[test]
        fn a_minority_moves_nothing_whoever_is_heard(
            errors in prop::collection::vec(-48 * HOUR_MS..48 * HOUR_MS, 0..5),
            more_right in 1..4usize,
            heard in any::<u16>(),
        ) {
            let all = [errors.clone(), vec![0; errors.len() + more_right]].concat();
            let offsets = all.iter().enumerate().filter(|(at, _)| heard >> at & 1 == 1).map(|(_, &it)| it).collect();
            let poll = Poll::new(offsets, all.len());
            prop_assert!(poll.pull(0).is_none_or(|offset| offset == 0));
            // After an outage of an hour, it does not pass the right time.
            prop_assert!(poll.pull(0).is_none() || poll.after(-HOUR_MS) <= 0);
        }
    }
}
