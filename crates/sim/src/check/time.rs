//! Wave time keeps running whatever the clocks did, and the median that waves log returns to the truth with them.

use crate::report::Promise;
use crate::time::{Micros, SECOND, seconds, unix_ms};
use crate::world::Stage;
use std::collections::BTreeMap;
use wavefront_core::{Frame, Wave};

/// How far a wave's time may be from clocks that are right: the promised second, and the most that they are skewed.
pub(super) const TIME_ERROR_MS_MAX: u64 = 1_000 + crate::scenario::SKEW_MS_MAX as u64;
/// Wave time's pace is judged over this long, so that what it gained earlier hides no standstill.
const SPAN: Micros = 5 * SECOND;
/// Within this time a leader at work has heard of a change of the clocks.
const HEARD_WITHIN: Micros = 3 * SECOND;

#[derive(Default)]
pub(crate) struct Times {
    /// Wrong clocks may be half of those that are heard.
    pub are_split: bool,
    /// A leader was elected then. It cannot tell which are right, and takes the earlier time until they are mended.
    has_lagged: bool,
    /// The median that each wave logged, if it was not the wave's time. Only frames of changes tell.
    clocks: BTreeMap<Wave, Option<u64>>,
    /// A receipt's time and when it came, and when the latest came.
    pace: Option<(u64, Micros, Micros)>,
    /// Since when the clocks have all been right and progress has been owed.
    right_since: Option<Micros>,
    /// The first wave that was surely made after the leader knew of that, and the last that was heard of before it ended.
    right_waves: (Wave, Wave),
}

impl Times {
    pub fn on_clocks(&mut self, now: Micros, are_right: bool) {
        self.right_since = self.right_since.or(Some(now)).filter(|_| are_right);
        if !are_right {
            self.right_waves = (0, 0);
        }
    }

    pub fn on_elected(&mut self) {
        self.has_lagged |= self.are_split;
    }

    /// Whether the wave of a batch that was made then may have a time that is behind.
    pub(super) fn may_lag(&self, made_at: Micros) -> bool {
        self.has_lagged && self.right_since.is_none_or(|since| made_at <= since + HEARD_WITHIN)
    }

    /// `made_at` is when the batch was made, so its wave is later.
    pub(super) fn on_receipt(&mut self, stage: &mut Stage, made_at: Micros, wave: Wave, time_ms: u64) {
        if self.right_since.is_some_and(|since| made_at > since + HEARD_WITHIN) {
            let (first, last) = self.right_waves;
            self.right_waves = (if first == 0 { wave } else { first }, last.max(wave));
        }
        // If the clocks jump while the whole cluster is down, nothing can tell how long that was.
        self.pace.take_if(|(_, from, latest)| stage.now > *from + SPAN || stage.now > *latest + SECOND);
        let (from_ms, from, latest) = self.pace.get_or_insert((time_ms, stage.now, stage.now));
        *latest = stage.now;
        let passed = made_at.saturating_sub(*from);
        if passed > 0 && time_ms + TIME_ERROR_MS_MAX < *from_ms + passed / 2_000 {
            let gained_ms = time_ms as i64 - *from_ms as i64;
            let message =
                format!("wave time gained only {gained_ms} ms in the {} s up to wave {wave}", seconds(passed));
            stage.violate(Promise::InOrder, message);
        }
    }

    pub(super) fn on_frame(&mut self, stage: &mut Stage, frame: &Frame) {
        let &Frame { wave, time_ms, clock_ms, snapshot: false, .. } = frame else { return };
        if *self.clocks.entry(wave).or_insert(clock_ms) != clock_ms {
            stage.violate(Promise::ExactlyOnce, format!("wave {wave} was told with two medians of the clocks"));
        }
        let ahead_ms = clock_ms.unwrap_or(time_ms).saturating_sub(unix_ms(stage.now));
        if ahead_ms > TIME_ERROR_MS_MAX && (self.right_waves.0..=self.right_waves.1).contains(&wave) {
            stage.violate(
                Promise::InOrder,
                format!("wave {wave} logs a median {ahead_ms} ms ahead of clocks that are right"),
            );
        }
    }

    /// The median that a wave with this time logged, if a frame told it.
    pub(super) fn median_ms(&self, wave: Wave, time_ms: u64) -> Option<u64> {
        self.clocks.get(&wave).map(|clock_ms| clock_ms.unwrap_or(time_ms))
    }
}
