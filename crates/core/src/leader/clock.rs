//! Wave time: the leader's steady clock, set by the middle one of the nodes' wall clocks.

use crate::Micros;
use crate::context::Context;
use crate::log::election::Clocks;
use wavefront_graph::WaveTime;

const STEP_MS_MAX: u64 = 1000;
/// Wave time can never come back, so a larger step is taken only once the clocks have insisted on it for this long.
const INSIST_US: Micros = 60_000_000;

pub struct Clock {
    offset_ms: i64,
    last_ms: u64,
    agreed_us: Micros,
}

impl Clock {
    /// Wave time goes on as it went, whatever has happened to the wall clocks.
    pub fn new(cx: &Context, last_ms: u64, clocks: Clocks) -> Self {
        let mut offsets_ms = clocks.kept_ms.map_or(clocks.walls_ms, |kept_ms| vec![kept_ms]);
        let resumed = cx.clock_offset_ms(last_ms);
        // A clock that is behind the log is wrong, unless all are.
        let is_possible = |offset: &i64| *offset + STEP_MS_MAX as i64 >= resumed;
        if offsets_ms.iter().any(is_possible) {
            offsets_ms.retain(is_possible);
        }
        let offset_ms = middle(&mut offsets_ms, resumed).unwrap_or(cx.clock_offset_ms(cx.now.wall_ms));
        Self { offset_ms: offset_ms.max(resumed), last_ms, agreed_us: cx.mono_us() }
    }

    pub fn adjust(&mut self, cx: &Context, mut offsets_ms: Vec<i64>) {
        let Some(target_ms) = middle(&mut offsets_ms, self.offset_ms) else { return };
        if target_ms.abs_diff(self.offset_ms) <= STEP_MS_MAX || cx.since(self.agreed_us) > INSIST_US {
            (self.offset_ms, self.agreed_us) = (target_ms, cx.mono_us());
        }
    }

    pub fn read_ms(&self, cx: &Context) -> u64 {
        cx.clock_ms(self.offset_ms)
    }

    pub fn next(&mut self, cx: &Context) -> WaveTime {
        if crate::planted!(cx, ClockFollowed) {
            return cx.now.wall_ms.into();
        }
        self.last_ms = self.last_ms.max(self.read_ms(cx));
        self.last_ms.into()
    }
}

/// The median. Of two, the one nearer to `near`.
fn middle(offsets_ms: &mut [i64], near: i64) -> Option<i64> {
    offsets_ms.sort_unstable();
    let middles = offsets_ms.get(offsets_ms.len().checked_sub(1)? / 2..=offsets_ms.len() / 2)?;
    middles.iter().copied().min_by_key(|offset| offset.abs_diff(near))
}
