//! Limits on what is under way in a stage, by how long it has lately taken to get through.

use super::admission::{BySize, Size};
use crate::context::Context;
use crate::types::Micros;
use crate::types::timeout::{BEHIND, MEMORY_US, PROMISE, Timeout};

/// What a stage takes with no queue in it. Distance and slow disks are no reason to send less.
#[derive(Default)]
pub struct Baseline(Option<Micros>);

impl Baseline {
    /// It rises only under the least load, or a lasting queue would be taken for distance.
    pub fn after(&mut self, took_us: Micros, is_least_load: bool) -> Micros {
        *self.0.insert(self.0.filter(|_| !is_least_load).map_or(took_us, |least_us| least_us.min(took_us)))
    }
}

/// How many bytes get through in `time_us`, if `load_bytes` took `took_us`.
fn fitting(load_bytes: usize, took_us: Micros, time_us: Micros) -> usize {
    (load_bytes as u64 * time_us / took_us.max(1)) as usize
}

/// How many bytes of batches a node has shown that it can hand on to all members within some time.
#[derive(Default)]
pub struct Proven(usize);

impl Proven {
    /// Whole copies, fragments and shares come to about so many times a batch, and in a small cluster to one for each node.
    const COPIES_MAX: usize = 12;
    /// With all copies, any machine sends this between two heartbeats. And each member costs a packet anyway.
    const FIRST_BYTES: usize = 256 << 10;
    const FIRST_BYTES_PER_MEMBER: usize = 8 << 10;

    pub fn first_bytes(cx: &Context) -> usize {
        let members = cx.bus.net.members.len();
        Self::FIRST_BYTES.max(Self::FIRST_BYTES_PER_MEMBER * members) / members.clamp(1, Self::COPIES_MAX)
    }

    pub fn bytes(&self, cx: &Context) -> usize {
        self.0.max(Self::first_bytes(cx))
    }

    /// A light load says nothing against what a heavy one has shown.
    pub fn on_passed(&mut self, load_bytes: usize, took_us: Micros, aim_us: Micros) {
        let bytes = fitting(load_bytes, took_us, aim_us);
        if bytes > self.0 || 4 * load_bytes >= self.0 {
            self.0 = bytes;
        }
    }
}

/// How much a node may have on its links. It starts small, since one burst can fill slow links for seconds.
pub struct Links {
    bytes: usize,
    /// What a burst may take after a light load, which says nothing of the links.
    burst_bytes: usize,
    baseline: Baseline,
}

impl Default for Links {
    fn default() -> Self {
        Self { bytes: 0, burst_bytes: Self::BURST_BYTES_MAX, baseline: Baseline::default() }
    }
}

impl Links {
    const BYTES_MIN: usize = 64 << 10;
    const BURST_BYTES_MAX: usize = 512 << 10;
    const BURST_BYTES_PER_MEMBER: usize = 4 << 10;
    /// Well under the time after which a blob is sent again. A write waits in it several times.
    const QUEUE: Timeout = Timeout::round_trip(100_000);

    pub fn bytes_max(&self) -> usize {
        self.bytes.max(self.burst_bytes)
    }

    /// The same for what goes to all members. Among very many, the usual burst would give each only a few bytes.
    pub fn bytes_max_to_all(&self, cx: &Context) -> usize {
        let may_burst = cx.bus.net.slack.is_large_cluster() && self.burst_bytes == Self::BURST_BYTES_MAX;
        self.bytes_max().max(if may_burst { Self::BURST_BYTES_PER_MEMBER * cx.bus.net.members.len() } else { 0 })
    }

    /// Something got through in that time. With it, `load_bytes` had been under way, all its own if it `was_alone`.
    pub fn on_passed(&mut self, cx: &Context, load_bytes: usize, was_alone: bool, took_us: Micros) {
        let is_least_load = load_bytes <= Self::BYTES_MIN
            || (self.bytes_max() == Self::BYTES_MIN && (was_alone || load_bytes / 2 <= Self::BYTES_MIN));
        let least_us = self.baseline.after(took_us, is_least_load);
        self.bytes = fitting(load_bytes, took_us, least_us + cx.allow(Self::QUEUE));
        if 2 * load_bytes >= self.burst_bytes || self.bytes > self.burst_bytes {
            self.burst_bytes = self.bytes.clamp(Self::BYTES_MIN, Self::BURST_BYTES_MAX);
        }
    }
}

/// What a [`Pipeline`] goes by until it has learnt better, in its unit.
#[derive(Clone, Copy)]
pub struct Scale {
    least: usize,
    at_first: BySize<usize>,
    /// In each second of a stall, so much is taken in small batches even if there were none before.
    pub trickle: usize,
    /// And so much more in each after the first, unless the stall is of their own making. A reactor may hang.
    pub trickle_in_a_hang: usize,
    /// No measurement earns more.
    pub most: usize,
    /// If all units cost alike, what is allowed for the way to the cells and back.
    distance_us: Option<Micros>,
    /// So much of a passage is no queue, even if some have been quicker.
    way_us: Micros,
}

impl Scale {
    const BYTES_MIN: usize = 16 << 10;
    /// Small batches may come all at once after a fault, and must not wait for it to learn.
    const SMALL_BYTES_AT_FIRST: usize = 128 << 10;
    /// The bytes at first grow by as much for each such part of the longest round trip.
    const DISTANCE_US: Micros = 5_000;
    /// What one core corrects in the time of a queue, at 10 bytes and 0.1 ms for each reading.
    const AMENDING_BYTES: u64 = 30_000;
    /// A user's kind may take 0.4 s for each, and still be on time.
    const RUNS_AT_FIRST: usize = 4;

    pub fn of_bytes(round_trip_us: Micros) -> Self {
        let times = (1 + round_trip_us / Self::DISTANCE_US) as usize;
        let at_first = BySize::from_array([Self::SMALL_BYTES_AT_FIRST * times, Self::BYTES_MIN * times]);
        let (least, trickle) = (Self::BYTES_MIN, Self::BYTES_MIN);
        Self { least, at_first, trickle, trickle_in_a_hang: 0, most: usize::MAX, distance_us: None, way_us: 0 }
    }

    pub fn with_way(self, way_us: Micros) -> Self {
        Self { way_us, ..self }
    }

    /// For readings that land among others, if so many such limits share a core.
    pub fn of_amendments(sharers: u64) -> Self {
        let bytes = Self::AMENDING_BYTES.div_ceil(sharers.max(1)) as usize;
        Self { least: bytes.div_ceil(8), at_first: BySize::from_array([bytes; 2]), trickle: bytes, ..Self::of_bytes(0) }
    }

    pub fn of_keys(key_ns: u64, round_trip_us: Micros) -> Self {
        let keys = ((Pipeline::QUEUE.base_us + round_trip_us) * 1000 / key_ns).max(1) as usize;
        let (least, at_first) = (keys.div_ceil(64), BySize::from_array([keys; 2]));
        Self { least, at_first, trickle: keys / 8, distance_us: Some(2 * round_trip_us), ..Self::of_bytes(0) }
    }

    /// For keys that each visit very many others. A value that happens to change none says nothing of the next.
    pub fn of_visits(key_ns: u64, is_plain: bool, round_trip_us: Micros) -> Self {
        let scale = Self::of_keys(key_ns, round_trip_us);
        match is_plain {
            // All updates of a wave are one key, so this limits only how many waves have any.
            true => Self { most: 2 * (scale.at_first[Size::Small] - 1) + 1, ..scale.starting_with(1) },
            false => scale,
        }
    }

    /// For users' kinds, which declare that much for a wave.
    pub fn of_runs(wave_ns: u64, round_trip_us: Micros) -> Self {
        let scale = Self::of_keys(wave_ns.max(1), round_trip_us);
        let runs = scale.at_first[Size::Small].min(Self::RUNS_AT_FIRST);
        Self { trickle: runs / 2, trickle_in_a_hang: Self::BYTES_MIN / 16, ..scale.starting_with(runs) }
    }

    fn starting_with(self, units: usize) -> Self {
        Self { least: 1, at_first: BySize::from_array([units; 2]), ..self }
    }
}

/// A wave that some cells have finished.
pub struct Passage {
    pub took_us: Micros,
    /// All that was unfinished with it, in so many batches, and how long that took. Its first part was begun earlier.
    pub load: usize,
    pub batches: usize,
    pub worked_us: Micros,
}

/// How much some cells may have unfinished. It follows what they have lately done, since a byte of one batch may cost a
/// thousand times as much as a byte of another, and a declared cost is only a guess.
#[derive(Default)]
pub struct Pipeline {
    learnt: usize,
    /// When that was last nearly reached, and when it was last found to be too much.
    used_us: Micros,
    late_us: Option<Micros>,
    baseline: Baseline,
}

impl Pipeline {
    const GROWTH_MAX: usize = 4;
    const QUEUE: Timeout = Timeout::round_trip(300_000);

    /// One in which so much has just been under way.
    pub fn having_passed(cx: &Context, units: usize) -> Self {
        Self { learnt: units, used_us: cx.mono_us(), ..Self::default() }
    }

    pub fn was_ever_late(&self) -> bool {
        self.late_us.is_some()
    }

    pub fn limit(&self, cx: &Context, scale: Scale, size: Size) -> usize {
        let is_recent = |at_us| !cx.is_past(at_us, PROMISE);
        let least = match self.late_us {
            Some(late_us) if is_recent(late_us) => scale.least,
            // Else each burst for a reactor that is slower than it says would be late anew.
            Some(_) if scale.distance_us.is_some() => self.learnt.clamp(scale.least, scale.at_first[size]),
            _ => scale.at_first[size],
        };
        if is_recent(self.used_us) { self.learnt.max(least) } else { least }
    }

    pub fn on_passed(&mut self, cx: &Context, scale: Scale, Passage { took_us, load, batches, worked_us }: Passage) {
        self.baseline.0 = self.baseline.0.or(scale.distance_us);
        let is_least_load = load <= scale.least || (batches == 1 && scale.distance_us.is_some());
        let aim_us = self.baseline.after(took_us, is_least_load).max(scale.way_us) + cx.allow(Self::QUEUE);
        let (limit, fitting) = (self.limit(cx, scale, Size::Large), fitting(load, worked_us, aim_us));
        if took_us > aim_us {
            (self.learnt, self.used_us, self.late_us) = (fitting, cx.mono_us(), Some(cx.mono_us()));
        } else if Self::GROWTH_MAX * load >= limit {
            (self.learnt, self.used_us) = (fitting.min(Self::GROWTH_MAX * load).max(limit), cx.mono_us());
        }
    }
}

/// It is wide open until something is refused or is [`BEHIND`] for a queue, and again once its limit has not been reached for a while.
#[derive(Default)]
pub struct Valve {
    limit_bytes: Option<usize>,
    reached_us: Micros,
    baseline: Baseline,
}

impl Valve {
    /// Shorter than the queue from which a primary refuses.
    const QUEUE: Timeout = Timeout::urgent(200_000);
    /// All nodes' valves together let this much through to one place, however full that is.
    const ALL_BYTES_MIN: usize = 64 << 10;

    fn bytes_min(cx: &Context) -> usize {
        Self::ALL_BYTES_MIN / cx.bus.net.members.len().max(4)
    }

    /// While the way is jammed, it takes only the least.
    pub fn admits(&mut self, cx: &Context, load_bytes: usize, is_jammed: impl Fn() -> bool) -> bool {
        self.limit_bytes.take_if(|_| cx.since(self.reached_us) > MEMORY_US);
        let admits = load_bytes <= Self::bytes_min(cx)
            || (self.limit_bytes.is_none_or(|limit| load_bytes <= limit) && !is_jammed());
        if !admits {
            self.reached_us = cx.mono_us();
        }
        admits
    }

    /// As [`Links::on_passed`].
    pub fn on_passed(&mut self, cx: &Context, load_bytes: usize, took_us: Micros) {
        let is_shut = self.limit_bytes.is_some_and(|limit| limit.max(load_bytes / 2) <= Self::bytes_min(cx));
        let least_us = self.baseline.after(took_us, is_shut);
        let patience_us = self.patience_us(cx);
        let bytes = fitting(load_bytes, took_us, least_us + least_us.max(cx.allow(Self::QUEUE)).min(patience_us / 4));
        if took_us > patience_us {
            (self.limit_bytes, self.reached_us) = (Some(bytes), cx.mono_us());
        } else if let Some(limit) = &mut self.limit_bytes {
            *limit = bytes.min(2 * load_bytes).max(*limit);
        }
    }

    /// Something was refused or given up.
    pub fn on_failed(&mut self, cx: &Context, load_bytes: usize) {
        (self.limit_bytes, self.reached_us) = (Some(load_bytes / 2), cx.mono_us());
    }

    fn patience_us(&self, cx: &Context) -> Micros {
        cx.allow(BEHIND).max(2 * self.baseline.0.unwrap_or(0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::timeout::RETRY;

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
                links.on_passed(cx, load_bytes, true, took_us);
                links.bytes_max()
            }) as Micros;
            assert!((distance_us..distance_us + RETRY.base_us).contains(&bytes), "{distance_us}: {bytes}");
        }
    }

    #[test]
    fn links_open_again_for_large_batches_once_disks_have_become_slow() {
        let (cx, mut links, batch_bytes) = (&Context::for_tests(), Links::default(), 300 << 10);
        links.on_passed(cx, batch_bytes, true, 2_000);
        for _ in 0..30 {
            let batches = 1 + links.bytes_max() / batch_bytes;
            links.on_passed(cx, batches * batch_bytes, batches == 1, 500_000);
        }
        assert!(links.bytes_max() > 10 * batch_bytes);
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
