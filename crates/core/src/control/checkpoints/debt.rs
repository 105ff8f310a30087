//! Lets keyed work in only as fast as checkpoints save it.
//!
//! The *debt* is the keyed work since the latest checkpoint, which a cell replays when it has lost all its runners. Each
//! checkpoint that is saved earns one *allowance* of it. That is the bytes that the next can save in time, as far as the
//! cells can also replay them in time. `journal/young-checkpoints.md` has the reasons.

use crate::context::Context;
use crate::ingest::admission::{BySize, Size};
use crate::program::plan::CellId;
use crate::protocol::sharding::Shard;
use crate::types::rules::minority;
use crate::types::timeout::{BEHIND, OVERDUE, Timeout};
use crate::types::{Micros, NodeId, Wave};
use std::collections::BTreeMap;
use std::mem::take;

/// What is left of the promise once a loss has been noticed, and the state fetched and loaded.
const REPLAY_US: Micros = 800_000;
/// Where some runner outlives any minority, only a restart of all waits for a replay.
const RESTART_REPLAY_US: Micros = 5_000_000;
/// This part of a replay is for the work that comes while a checkpoint is written.
const MEANWHILE_PART: Micros = 4;
/// A deduplicator's replay is mostly the fetching of its blobs.
const FETCHED_BYTES_PER_US: usize = 25;
/// While batches come, a checkpoint begins this often. If they are keyed, it is also to be saved by then.
const AGE_US_MAX: Micros = 10_000_000;
/// What a checkpoint is to take, from its wave until it is saved. The latest is up to twice as old.
const SAVING: Timeout = Timeout::round_trip(4_300_000);
const GROWTH_MAX: u64 = 4;
/// The allowance falls no lower than this part of the first, since a checkpoint may be slow for other reasons.
const LEAST_PART: usize = 4;
/// Small batches always get this much for each member, and as much in a cluster of fewer as in one of so many.
const TRICKLE_BYTES_PER_S: u64 = 4 << 10;
const TRICKLE_MEMBERS_MIN: usize = 16;
/// Large batches are still on their way through the shards for this long after the gateways were told to take none.
const DRAINING: Timeout = Timeout::round_trip(2 * OVERDUE.base_us);

/// The keyed work of some waves.
#[derive(Clone, Copy, Default)]
struct KeyedWork {
    bytes: BySize<usize>,
    /// That of the slowest cell.
    replay_us: Micros,
}

impl KeyedWork {
    fn all_bytes(&self) -> usize {
        self.bytes.values().sum()
    }

    fn plus(self, other: Self) -> Self {
        let bytes = BySize::from_fn(|size| self.bytes[size] + other.bytes[size]);
        Self { bytes, replay_us: self.replay_us + other.replay_us }
    }
}

#[derive(Default)]
pub struct Debt {
    /// The wave of the last checkpoint that was begun, and the work after it.
    begun: Wave,
    recent: KeyedWork,
    /// The work up to that wave, until a checkpoint has saved it.
    unsaved: Option<KeyedWork>,
    /// The part of that which came after a checkpoint that was given up, and so earned no new allowance.
    carried: KeyedWork,
    /// What the runners have told of the recent waves, and what each shard has had in them.
    worked_us: BTreeMap<(CellId, NodeId), Micros>,
    shard_bytes: BTreeMap<Shard, usize>,
    /// The allowance until one is learnt.
    pub first_bytes: usize,
    learnt_bytes: Option<usize>,
    /// How long the latest took until it was saved.
    saving_us: Micros,
    /// Since when large batches have had no room.
    shut_us: Option<Micros>,
    /// Small batches have used up the trickle until then.
    trickled_us: Micros,
}

impl Debt {
    pub fn new(checkpoint: Wave, first_bytes: usize) -> Self {
        Self { begun: checkpoint, first_bytes, ..Self::default() }
    }

    fn replay_us_max(cx: &Context) -> Micros {
        if minority(cx.bus.net.members.len()) < cx.settings.runners { RESTART_REPLAY_US } else { REPLAY_US }
    }

    fn trickle_bytes_per_s(cx: &Context) -> u64 {
        TRICKLE_BYTES_PER_S * cx.bus.net.members.len().max(TRICKLE_MEMBERS_MIN) as u64
    }

    fn allowed_bytes(&self) -> usize {
        self.learnt_bytes.unwrap_or(self.first_bytes)
    }

    /// Each size has its own bytes, and small batches go on for longer. So a load shuts out no keyed alarm.
    fn allowance_left(&self, cx: &Context, size: Size) -> usize {
        let (spent, whole_us) = (self.carried.plus(self.recent), Self::replay_us_max(cx));
        let (bytes, replay_us_max) = match size {
            Size::Small => (spent.bytes[Size::Small], whole_us),
            Size::Large => {
                let unsaved_us = self.unsaved.map_or(0, |unsaved| unsaved.replay_us);
                (spent.all_bytes(), whole_us.saturating_sub(unsaved_us).max(whole_us / MEANWHILE_PART))
            }
        };
        if spent.replay_us < replay_us_max { self.allowed_bytes().saturating_sub(bytes) } else { 0 }
    }

    /// How many more bytes of keyed batches may come. The batch that uses them up is taken whole.
    pub fn room(&self, cx: &Context) -> BySize<usize> {
        let trickle = cx.since(self.trickled_us).min(BEHIND.base_us) * Self::trickle_bytes_per_s(cx) / 1_000_000;
        let mut room = BySize::from_fn(|size| self.allowance_left(cx, size));
        room[Size::Small] = room[Size::Small].max(trickle as usize);
        room
    }

    /// Whether it calls for a checkpoint, once it has become what `grown` makes of it.
    pub fn is_due(&self, cx: &Context, grown: impl Fn(u64) -> u64) -> bool {
        let (spent, whole_us) = (self.carried.plus(self.recent), Self::replay_us_max(cx));
        grown(spent.all_bytes() as u64) >= self.allowed_bytes() as u64
            || grown(spent.replay_us) >= whole_us - whole_us / MEANWHILE_PART
    }

    /// The longest time from one checkpoint's wave to the next one's. That may take longer than the last.
    pub fn spacing_us_max(&self) -> Micros {
        let is_keyed = self.recent.all_bytes() > 0 || self.is_shut();
        AGE_US_MAX.saturating_sub(if is_keyed { self.saving_us * 3 / 2 } else { 0 })
    }

    /// Whether large batches wait for a checkpoint.
    pub fn is_shut(&self) -> bool {
        self.shut_us.is_some()
    }

    /// Counts a wave's keyed batches: the leader's own, and the shards' blobs.
    pub fn count(&mut self, cx: &Context, mut bytes: BySize<usize>, blobs: impl Iterator<Item = (Shard, usize)>) {
        // The leader cannot see into a blob.
        let is_drained = self.shut_us.is_some_and(|shut_us| cx.is_past(shut_us, DRAINING));
        for (shard, len) in blobs {
            bytes[if is_drained { Size::Small } else { Size::Large }] += len;
            let own = self.shard_bytes.entry(shard).or_default();
            *own += len;
            self.recent.replay_us = self.recent.replay_us.max((*own / FETCHED_BYTES_PER_US) as Micros);
        }
        let trickled = bytes[Size::Small].saturating_sub(self.allowance_left(cx, Size::Small)) as u64;
        if trickled > 0 {
            let from_us = self.trickled_us.max(cx.mono_us().saturating_sub(BEHIND.base_us));
            // The gateways of shards learn of it late. Single writes must not pay for long for what others then send.
            self.trickled_us =
                (from_us + trickled * 1_000_000 / Self::trickle_bytes_per_s(cx)).min(cx.mono_us() + BEHIND.base_us);
        }
        self.recent = self.recent.plus(KeyedWork { bytes, replay_us: 0 });
        self.shut_us = (self.allowance_left(cx, Size::Large) == 0).then(|| self.shut_us.unwrap_or(cx.mono_us()));
    }

    /// A runner has worked for so long on the waves after that one. A new runner is taken to be as quick as the quickest of
    /// the `level` ones, so that a machine that crawls holds nothing back.
    pub fn on_worked(
        &mut self,
        (from, cell): (NodeId, CellId),
        (after, work_us): (Wave, Micros),
        level: impl Iterator<Item = NodeId>,
    ) {
        if after == self.begun {
            self.worked_us.insert((cell, from), work_us);
            let least_us = level.map(|node| self.worked_us.get(&(cell, node)).copied().unwrap_or(0)).min();
            self.recent.replay_us = self.recent.replay_us.max(least_us.unwrap_or(0));
        }
    }

    pub fn on_begun(&mut self, wave: Wave) {
        let recent = take(&mut self.recent);
        self.carried = self.unsaved.map_or(KeyedWork::default(), |_| self.carried.plus(recent));
        self.unsaved = Some(self.unsaved.unwrap_or_default().plus(recent));
        (self.begun, self.worked_us, self.shard_bytes) = (wave, BTreeMap::new(), BTreeMap::new());
    }

    /// The last that was begun has been saved in this time.
    pub fn on_saved(&mut self, cx: &Context, took_us: Micros) {
        let Some(saved) = self.unsaved.take() else { return };
        (self.carried, self.saving_us) = (KeyedWork::default(), took_us);
        let (bytes, allowed, aim_us) = (saved.all_bytes() as u64, self.allowed_bytes() as u64, cx.allow(SAVING));
        let learnt = match took_us > aim_us {
            true => bytes.min(allowed) * aim_us / took_us,
            false => (bytes * aim_us / took_us.max(aim_us / GROWTH_MAX)).max(allowed),
        };
        self.learnt_bytes = Some((learnt as usize).max(self.first_bytes / LEAST_PART).max(1));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::iter::{empty, once};

    const FIRST_BYTES: usize = 16 << 20;
    const STEP_US: Micros = 10_000;

    fn cluster(members: u64) -> (Context, Debt) {
        let mut cx = Context::for_tests();
        cx.bus.net.members = (0..members).map(NodeId).collect();
        (cx, Debt::new(0, FIRST_BYTES))
    }

    fn of_size(size: Size, bytes: usize) -> BySize<usize> {
        BySize::from_fn(|own| if own == size { bytes } else { 0 })
    }

    /// Offers 50 MB a second for five minutes. Gives the checkpoint's greatest age and the longest replay after the first
    /// minute, and the MB a second that were taken.
    fn load(members: u64, work_ns_per_byte: u64, saving_us: impl Fn(u64) -> Micros) -> (Micros, Micros, u64) {
        let (mut cx, mut debt) = cluster(members);
        let (mut taken, mut most_us) = (0, (0, 0));
        // Each with its time and the bytes up to it.
        let (mut latest, mut begun, mut end_us) = ((0, 0), (0, 0), None);
        for now_us in (0..300_000_000).step_by(STEP_US as usize) {
            cx.now.mono_us = now_us;
            let bytes = if debt.room(&cx)[Size::Large] > 0 { 50 * STEP_US } else { 0 };
            debt.count(&cx, of_size(Size::Large, bytes as usize), empty());
            taken += bytes;
            let work_us = |since: u64| (taken - since) * work_ns_per_byte / 1000;
            debt.on_worked((cx.me, 0), (begun.0, work_us(begun.1)), once(cx.me));
            if now_us > 60_000_000 {
                most_us = (most_us.0.max(now_us - latest.0), most_us.1.max(work_us(latest.1)));
            }
            if end_us.take_if(|end_us| *end_us <= now_us).is_some() {
                debt.on_saved(&cx, now_us - begun.0);
                latest = begun;
            }
            if end_us.is_none() && (debt.is_due(&cx, |count| count) || now_us - begun.0 > debt.spacing_us_max()) {
                (end_us, begun) = (Some(now_us + saving_us(taken - begun.1)), (now_us, taken));
                debt.on_begun(now_us);
            }
        }
        (most_us.0, most_us.1, taken / 300_000_000)
    }

    #[test]
    fn a_load_slows_down_until_its_checkpoints_are_young() {
        for (saved_bytes_per_us, rate_min) in [(200, 49), (50, 27), (10, 5), (2, 1)] {
            let (age_us, _, rate) = load(150, 0, |bytes| 1_500_000 + bytes / saved_bytes_per_us);
            assert!(age_us < AGE_US_MAX && rate >= rate_min, "{saved_bytes_per_us}: {age_us} µs at {rate} MB/s");
        }
    }

    #[test]
    fn a_replay_is_brief_wherever_a_minority_can_take_all_runners() {
        let [few, more] = [4, 5].map(|members| load(members, 20, |_| 400_000));
        assert!(few.2 >= 49 && few.1 <= RESTART_REPLAY_US, "{few:?}");
        assert!(more.2 >= 35 && more.1 <= REPLAY_US + 2 * STEP_US, "{more:?}");
    }

    #[test]
    fn a_stuck_checkpoint_leaves_small_batches_a_trickle() {
        let (mut cx, mut debt) = cluster(5);
        debt.on_begun(1);
        debt.on_worked((cx.me, 0), (1, REPLAY_US), once(cx.me));
        let mut send = |second: Micros, bytes_max: usize| {
            cx.now.mono_us = second * 1_000_000;
            let room = debt.room(&cx);
            debt.count(&cx, of_size(Size::Small, room[Size::Small].min(bytes_max)), empty());
            (room[Size::Large], room[Size::Small], debt.room(&cx)[Size::Small] > 0)
        };
        assert!((1..100).all(|second| send(second, 1000) == (0, 64 << 10, true)));
        assert!((100..200).all(|second| send(second, usize::MAX) == (0, 64 << 10, false)));
    }

    #[test]
    fn a_load_on_the_shards_takes_no_room_from_small_batches() {
        let (cx, mut debt) = cluster(150);
        (0..18).for_each(|shard| debt.count(&cx, BySize::default(), once((shard, 4 << 20))));
        assert_eq!(debt.room(&cx), of_size(Size::Small, FIRST_BYTES));
    }

    #[test]
    fn a_checkpoint_that_is_given_up_earns_no_allowance() {
        let (cx, mut debt) = cluster(5);
        let rooms = [1, 2, 3].map(|wave| {
            debt.count(&cx, of_size(Size::Large, FIRST_BYTES), empty());
            debt.on_begun(wave);
            debt.room(&cx)[Size::Large]
        });
        debt.on_saved(&cx, 1_000_000);
        assert!(rooms == [FIRST_BYTES, 0, 0] && debt.room(&cx)[Size::Large] >= FIRST_BYTES, "{rooms:?}");
    }

    #[test]
    fn a_twin_that_crawls_holds_nothing_back() {
        let (cx, mut debt) = cluster(5);
        let twins = [NodeId(1), NodeId(2)];
        let is_open = [(0, 10 * REPLAY_US), (1, REPLAY_US / 2), (1, REPLAY_US)].map(|(twin, work_us)| {
            debt.on_worked((twins[twin], 0), (0, work_us), twins.into_iter());
            debt.room(&cx)[Size::Large] > 0
        });
        assert_eq!(is_open, [true, true, false]);
    }
}
