//! Limits on what is under way in a stage, by how long it has lately taken to get through.

use super::admission::Size;
use crate::context::Context;
use crate::types::Micros;
use crate::types::timeout::{BEHIND, MEMORY_US, PROMISE, Timeout};

/// What a stage takes with no queue in it. Distance and slow disks are no reason to send less.
#[derive(Default)]
struct Baseline(Option<Micros>);

impl Baseline {
    /// It rises only under the least load, or a lasting queue would be taken for distance.
    fn after(&mut self, took_us: Micros, is_least_load: bool) -> Micros {
        *self.0.insert(self.0.filter(|_| !is_least_load).map_or(took_us, |least_us| least_us.min(took_us)))
    }
}

/// How many bytes get through in `time_us`, if `load_bytes` took `took_us`.
fn fitting(load_bytes: usize, took_us: Micros, time_us: Micros) -> usize {
    (load_bytes as u64 * time_us / took_us.max(1)) as usize
}

/// How much a node may have on its links. It starts small, since one burst can fill slow links for seconds.
#[derive(Default)]
pub struct Links {
    bytes: usize,
    baseline: Baseline,
}

impl Links {
    const BYTES_MIN: usize = 512 << 10;
    const QUEUE: Timeout = Timeout::round_trip(300_000);

    pub fn bytes_max(&self) -> usize {
        self.bytes.max(Self::BYTES_MIN)
    }

    /// Something got through in that time. With it, `load_bytes` had been under way.
    pub fn on_passed(&mut self, cx: &Context, load_bytes: usize, took_us: Micros) {
        let least_us = self.baseline.after(took_us, self.bytes.max(load_bytes / 2) <= Self::BYTES_MIN);
        self.bytes = fitting(load_bytes, took_us, least_us + cx.allow(Self::QUEUE));
    }
}

/// How much some cells may have unfinished. It follows what they have lately done, since a byte of one batch may cost a
/// thousand times as much as a byte of another.
#[derive(Default)]
pub struct Pipeline {
    learnt_bytes: usize,
    /// When that was last nearly reached, and when it was last found to be too much.
    used_us: Micros,
    late_us: Option<Micros>,
    baseline: Baseline,
}

impl Pipeline {
    const BYTES_MIN: usize = 16 << 10;
    /// Small batches may come all at once after a fault, and must not wait for it to learn.
    const SMALL_BYTES_AT_FIRST: usize = 128 << 10;
    /// What it starts with grows by as much for each such part of the longest round trip.
    const DISTANCE_US: Micros = 5_000;
    const GROWTH_MAX: usize = 4;

    pub fn bytes_max(&self, cx: &Context, size: Size, round_trip_us: Micros) -> usize {
        let at_first = if size == Size::Small { Self::SMALL_BYTES_AT_FIRST } else { Self::BYTES_MIN };
        let is_recent = |at_us| !cx.is_past(at_us, PROMISE);
        let least = match self.late_us.is_some_and(is_recent) {
            true => Self::BYTES_MIN,
            false => at_first * (1 + round_trip_us / Self::DISTANCE_US) as usize,
        };
        if is_recent(self.used_us) { self.learnt_bytes.max(least) } else { least }
    }

    /// As [`Links::on_passed`].
    pub fn on_passed(&mut self, cx: &Context, load_bytes: usize, took_us: Micros, round_trip_us: Micros) {
        let aim_us = self.baseline.after(took_us, load_bytes <= Self::BYTES_MIN) + cx.allow(Links::QUEUE);
        let (limit, bytes) = (self.bytes_max(cx, Size::Large, round_trip_us), fitting(load_bytes, took_us, aim_us));
        if took_us > aim_us {
            (self.learnt_bytes, self.used_us, self.late_us) = (bytes, cx.mono_us(), Some(cx.mono_us()));
        } else if Self::GROWTH_MAX * load_bytes >= limit {
            (self.learnt_bytes, self.used_us) = (bytes.min(Self::GROWTH_MAX * load_bytes).max(limit), cx.mono_us());
        }
    }
}

/// It is wide open until something is [`BEHIND`] for a queue, and again once its limit has not been reached for a while.
#[derive(Default)]
pub struct Valve {
    limit_bytes: Option<usize>,
    reached_us: Micros,
    baseline: Baseline,
}

impl Valve {
    const BYTES_MIN: usize = 16 << 10;

    pub fn admits(&mut self, cx: &Context, load_bytes: usize) -> bool {
        self.limit_bytes.take_if(|_| cx.since(self.reached_us) > MEMORY_US);
        let admits = self.limit_bytes.is_none_or(|limit| load_bytes <= limit.max(Self::BYTES_MIN));
        if !admits {
            self.reached_us = cx.mono_us();
        }
        admits
    }

    /// As [`Links::on_passed`].
    pub fn on_passed(&mut self, cx: &Context, load_bytes: usize, took_us: Micros) {
        let is_shut = self.limit_bytes.is_some_and(|limit| limit.max(load_bytes / 2) <= Self::BYTES_MIN);
        let least_us = self.baseline.after(took_us, is_shut);
        let patience_us = self.patience_us(cx);
        let bytes = fitting(load_bytes, took_us, least_us.midpoint(patience_us));
        if took_us > patience_us {
            (self.limit_bytes, self.reached_us) = (Some(bytes), cx.mono_us());
        } else if let Some(limit) = &mut self.limit_bytes {
            *limit = bytes.min(2 * load_bytes).max(*limit);
        }
    }

    /// Something was refused or given up. That says nothing of what the stage can do, and a quick refusal is no jam.
    pub fn on_failed(&mut self, cx: &Context, load_bytes: usize, took_us: Micros) {
        if self.limit_bytes.is_some() || took_us > self.patience_us(cx) {
            (self.limit_bytes, self.reached_us) = (Some(load_bytes / 2), cx.mono_us());
        }
    }

    fn patience_us(&self, cx: &Context) -> Micros {
        cx.allow(BEHIND).max(2 * self.baseline.0.unwrap_or(0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The bytes that a sender has under way after 100 round trips on a way of 1 MB/s, if it has 8 MB to send.
    fn settled(distance_us: Micros, mut limit_after: impl FnMut(&Context, usize, Micros) -> usize) -> usize {
        let mut cx = Context::for_tests();
        (0..100).fold(1000, |load_bytes: usize, _| {
            let took_us = distance_us.max(load_bytes as Micros);
            cx.now.mono_us += took_us;
            limit_after(&cx, load_bytes, took_us).min(8 << 20)
        })
    }

    #[test]
    fn links_are_kept_full_at_any_distance_with_a_short_queue() {
        for distance_us in [1_000, 400_000, 3_000_000] {
            let mut links = Links::default();
            let bytes = settled(distance_us, |cx, load_bytes, took_us| {
                links.on_passed(cx, load_bytes, took_us);
                links.bytes_max()
            }) as Micros;
            assert!((distance_us..distance_us + 900_000).contains(&bytes), "{distance_us}: {bytes}");
        }
    }

    #[test]
    fn a_valve_takes_no_distance_for_a_queue() {
        for distance_us in [1_000, 600_000, 3_000_000] {
            let mut valve = Valve::default();
            let bytes = settled(distance_us, |cx, load_bytes, took_us| {
                valve.on_passed(cx, load_bytes, took_us);
                valve.limit_bytes.unwrap_or(usize::MAX)
            }) as Micros;
            assert!((distance_us..(2 * distance_us).max(1_000_000)).contains(&bytes), "{distance_us}: {bytes}");
        }
    }
}
