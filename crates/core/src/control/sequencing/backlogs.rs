//! What each region of the graph has been given and not finished. A batch waits only for the regions that it reaches.
//!
//! A region holds back its batches in two ways. One that is *apart* is too slow for the common pace, and is fed at a
//! pace of its own: the waves between are empty for it. And any region is *full* once it has work for a short queue.
//! `journal/parts-advance-apart.md` has the reasons.

use super::caps::BatchCaps;
use crate::context::Context;
use crate::ingest::admission::{BySize, Size};
use crate::ingest::gauge::{Gauge, GaugeProgress, Turn};
use crate::ingest::inflows::Inflows;
use crate::ingest::valve::Scale;
use crate::program::Program;
use crate::program::regions::Regions;
use crate::types::timeout::{BEHIND, BURST_US, LAG};
use crate::types::{Micros, Wave};
use std::cmp::Reverse;

/// A region gives way to live writes if its waves take this many times as long as theirs. On a busy machine all are slow.
const YIELDING_RATIO: Micros = 4;

/// What the runners have lately told of a region. Each figure is that of its worst cell.
#[derive(Clone, Copy, Default)]
pub struct RegionStanding {
    /// The last wave that it has released, and how long ago the next was closed.
    pub reached: Wave,
    pub lag_us: Micros,
    /// The least time between two waves that feed it, if it is apart.
    pub gap_us: Option<Micros>,
    /// What such a wave takes, and for how long its present job has run.
    pub wave_us: Micros,
    pub busy_us: Micros,
    /// What the waves that wait for it will take at that rate.
    pub queued_us: Micros,
    /// Whether it waits for a job that runs long, and whether that is sure to end.
    pub is_held: bool,
    pub is_at_work: bool,
    /// Whether it has for some time had waves to run, and so does not just wait for cells upstream.
    pub has_own_queue: bool,
}

#[derive(Default)]
pub struct Backlogs {
    regions: Vec<Backlog>,
    /// Those that are apart, with the slowest first.
    slowest_first: Vec<usize>,
    pub apart: Regions,
    pub full: BySize<Regions>,
    pub caps: BatchCaps,
    pub inflows: Inflows,
    /// The plain ones that only wait for keyed ones. Their own small batches are not why they are behind.
    pub blameless: Regions,
    /// Those that the open wave feeds.
    fed: Regions,
    /// The shortest wave of a region apart that some small batch has waited for, in this span of time and the last.
    quickest_us: [Option<Micros>; 2],
    /// Those that are known to be no quicker than that of this span.
    slower: Regions,
    span_us: Micros,
    /// Those that are far slower than that.
    pub yielding: Regions,
    reviewed_us: Micros,
}

#[derive(Default)]
struct Backlog {
    standing: RegionStanding,
    /// It counts the bytes of whole batches.
    bytes: Gauge,
    fed_us: Option<Micros>,
    moved_us: Micros,
    /// The part of its lag that one long wave explains. Fewer writes would not have helped that.
    excused_us: Micros,
}

impl Backlog {
    fn review(&mut self, cx: &Context, standing: RegionStanding, elapsed_us: Micros, round_trip_us: Micros) {
        if standing.reached > self.standing.reached {
            self.moved_us = cx.mono_us();
        }
        let stalled_us = standing.lag_us.min(cx.since(self.moved_us));
        let is_long_wave = standing.is_held && stalled_us > LAG.base_us + 2 * standing.wave_us;
        self.excused_us = match is_long_wave {
            true => standing.lag_us,
            false => self.excused_us.saturating_sub(elapsed_us / 2).min(standing.lag_us),
        };
        self.standing = standing;

        self.bytes.review(cx, Scale::of_bytes(round_trip_us), self.progress(cx));
        for (size, excused_us) in [(Size::Small, self.excused_us), (Size::Large, 0)] {
            if standing.lag_us >= BEHIND.base_us + excused_us {
                self.bytes.set_limit(size, 0);
            }
        }
    }

    fn progress(&self, cx: &Context) -> GaugeProgress {
        let stalled_us = self.standing.lag_us.min(cx.since(self.moved_us)).max(self.excused_us);
        GaugeProgress { reached: self.standing.reached, moved_us: self.moved_us, stalled_us }
    }

    fn longest_us(&self) -> Micros {
        self.standing.wave_us.max(self.standing.busy_us)
    }

    fn due_us(&self) -> Micros {
        self.fed_us.zip(self.standing.gap_us).map_or(0, |(fed_us, gap_us)| fed_us + gap_us)
    }
}

impl Backlogs {
    pub fn with(inflows: Inflows) -> Self {
        Self { inflows, ..Self::default() }
    }

    /// The regions have other numbers now.
    pub fn restart(&mut self) {
        self.inflows.restart();
        *self = Self {
            inflows: std::mem::take(&mut self.inflows),
            quickest_us: self.quickest_us,
            span_us: self.span_us,
            reviewed_us: self.reviewed_us,
            ..Self::default()
        };
    }

    pub fn review(&mut self, cx: &Context, program: &Program, standings: &[RegionStanding], round_trip_us: Micros) {
        let elapsed_us = cx.since(std::mem::replace(&mut self.reviewed_us, cx.mono_us()));
        self.regions.resize_with(standings.len(), || Backlog { moved_us: cx.mono_us(), ..Backlog::default() });
        for (backlog, &standing) in self.regions.iter_mut().zip(standings) {
            backlog.review(cx, standing, elapsed_us, round_trip_us);
        }
        self.blameless = program.regions().behind_keys & self.those(|it| !it.standing.has_own_queue);
        self.blameless.iter().for_each(|region| self.regions[region].bytes.set_limit(Size::Small, usize::MAX));
        self.inflows.review(cx, (program, 1), round_trip_us, |regions| {
            let all = regions.iter().map(|region| self.regions[region].progress(cx));
            all.min_by_key(|progress| progress.reached).expect("an inflow reaches a region")
        });
        self.slowest_first = (0..standings.len()).filter(|&region| standings[region].gap_us.is_some()).collect();
        self.slowest_first.sort_by_key(|&region| Reverse(standings[region].gap_us));
        self.apart = self.slowest_first.iter().map(|&region| Regions::one(region)).collect();
        self.full = BySize::from_fn(|size| self.those(|backlog| backlog.bytes.room(size) == 0));
        if cx.since(self.span_us) > BEHIND.base_us / 2 {
            (self.quickest_us, self.span_us) = ([None, self.quickest_us[0]], cx.mono_us());
        }
        self.slower = Regions::NONE;
        let least_us = self.quickest_us().map_or(Micros::MAX, |quickest_us| YIELDING_RATIO * quickest_us);
        self.yielding = self.apart & self.those(|it| it.longest_us() > least_us);
    }

    fn those(&self, test: impl Fn(&Backlog) -> bool) -> Regions {
        self.regions.iter().enumerate().filter(|(_, it)| test(it)).map(|(region, _)| Regions::one(region)).collect()
    }

    fn among(&self, regions: Regions) -> impl Iterator<Item = &Backlog> {
        regions.iter().map_while(|region| self.regions.get(region))
    }

    /// The last wave that all of these have released, and the longest lag of those whose waves take long.
    pub fn standing_of(&self, regions: Regions) -> (Wave, Micros) {
        let reached = self.among(regions).map(|it| it.standing.reached).min();
        (reached.unwrap_or(0), self.among(regions & self.apart).map(|it| it.standing.lag_us).max().unwrap_or(0))
    }

    /// A batch goes by the pace of its slowest region. If it waited for all, they might never be due together.
    fn slowest(&self, reach: Regions) -> Option<usize> {
        let candidates = if reach.meets(self.apart) { &self.slowest_first[..] } else { &[] };
        candidates.iter().copied().find(|&region| reach.meets(Regions::one(region)))
    }

    /// From when a batch that reaches these regions may go into a wave, if they have room.
    pub fn due_us(&self, reach: Regions) -> Micros {
        let slowest = self.slowest(reach).filter(|&region| !self.fed.meets(Regions::one(region)));
        slowest.map_or(0, |region| self.regions[region].due_us())
    }

    pub fn gap_us(&self, reach: Regions) -> Micros {
        self.slowest(reach).and_then(|region| self.regions[region].standing.gap_us).unwrap_or(0)
    }

    pub fn has_room_for(&self, reach: Regions, bytes: BySize<usize>) -> bool {
        self.caps.have_room_for(reach, bytes)
            && self.among(reach).all(|backlog| bytes.iter().all(|(size, &bytes)| bytes <= backlog.bytes.room(size)))
    }

    pub fn admit(&self, reach: Regions, size: Size, is_passed_over: bool) -> bool {
        !reach.meets(self.caps.shut(size))
            && self.among(reach & self.full[size]).all(|backlog| backlog.bytes.admits(size, 1, is_passed_over))
    }

    /// Whether a later batch has taken room that this one needs.
    pub fn have_passed_over(&self, reach: Regions, size: Size, turn: Turn) -> bool {
        self.among(reach & self.full[size]).any(|backlog| backlog.bytes.has_passed_over(size, 1, turn))
    }

    /// The open wave has something for these.
    pub fn note_fed(&mut self, reach: Regions) {
        self.fed |= reach;
    }

    /// Counts a batch of the open wave, which had that place in line.
    pub fn feed(&mut self, cx: &Context, reach: Regions, (size, bytes): (Size, usize), place: u64) {
        self.note_fed(reach);
        self.caps.feed(reach, size, bytes);
        for region in reach.iter() {
            let Some(backlog) = self.regions.get_mut(region) else { break };
            backlog.bytes.feed(cx, size, (bytes, 1), place);
            if backlog.bytes.room(size) == 0 {
                self.full[size] |= Regions::one(region);
            }
        }
    }

    /// A small batch has come.
    pub fn note_small(&mut self, reach: Regions) {
        if self.quickest_us[0] != Some(0) && !reach.meets(self.slower) {
            let own_us = self.among(reach & self.apart).map(Backlog::longest_us).max();
            self.quickest_us[0] = self.quickest_us[0].into_iter().chain([own_us.unwrap_or(0)]).min();
            self.slower = self.apart & self.those(|it| Some(it.longest_us()) >= self.quickest_us[0]);
        }
    }

    fn quickest_us(&self) -> Option<Micros> {
        self.quickest_us.into_iter().flatten().min()
    }

    /// Whether someone is writing whose results can come far sooner than the slowest.
    pub fn has_live_writes(&self) -> bool {
        self.quickest_us() == Some(0) || !self.yielding.is_empty()
    }

    /// `hurried` have batches that only lacked room in the wave. A full wave is worth its cost, so those stay due.
    pub fn on_closed(&mut self, cx: &Context, wave: Wave, hurried: Regions) {
        self.inflows.close(cx, Some(wave));
        for region in std::mem::take(&mut self.fed).iter() {
            let Some(backlog) = self.regions.get_mut(region) else { break };
            backlog.bytes.close(cx, Some(wave));
            backlog.fed_us = (!hurried.meets(Regions::one(region))).then_some(cx.mono_us());
        }
    }

    /// Those that are further behind than this, if so asked beyond what a long wave explains.
    pub fn behind(&self, lag_us: Micros, excuses: bool) -> Regions {
        self.those(|backlog| backlog.standing.lag_us > lag_us + if excuses { backlog.excused_us } else { 0 })
    }

    /// Those whose queues will put them that far behind. Under twice its load, a region's lag tells only half of that.
    pub fn falling_behind(&self, lag_us: Micros) -> Regions {
        self.behind(LAG.base_us, true) & self.those(|backlog| backlog.standing.queued_us > lag_us + backlog.excused_us)
    }

    pub fn is_any_yielding_behind(&self) -> bool {
        self.among(self.yielding).any(|backlog| backlog.standing.lag_us > BURST_US)
    }

    /// Where all writers are hashed to shards, the leader sees no batch. So it takes every region to have small ones.
    pub fn note_unseen(&mut self) {
        (0..self.regions.len()).for_each(|region| self.note_small(Regions::one(region)));
    }

    /// What the open wave costs the slowest region that it feeds.
    pub fn wave_us(&self) -> Micros {
        self.among(self.fed).map(|backlog| backlog.standing.wave_us).max().unwrap_or(0)
    }

    /// Whether all would soon have finished the last wave, as far as waiting can help that.
    pub fn are_short(&self) -> bool {
        self.regions.iter().all(|it| it.bytes.load(Size::Large) == 0 && !(it.standing.is_at_work && it.excused_us > 0))
    }
}
