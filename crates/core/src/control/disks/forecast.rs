//! Works out from the nodes' reports what room the disks have, and what must wait for it.

use super::space::{LAST_PARTS, SMALL_PART, Space};
use crate::context::Context;
use crate::control::Leader;
use crate::control::runners::placement::KEEPERS_MAX;
use crate::protocol::message::DiskReport;
use crate::protocol::view::GivenUp;
use crate::types::roster::{Member, Role, Roster, Standing, minority};
use crate::types::rules::{holders_needed, stripe_k};
use crate::types::timeout::{BEHIND, PROMISE, RETRY};
use crate::types::{NodeId, Refusal, Wave};
use std::collections::BTreeMap;

/// The log calls for a whole checkpoint only once that would free this part of the state's size.
const FREED_PART: usize = 64;

/// Whether a drain ends before what named sinks are owed stops writes and large checkpoints. Nothing that it adds can be
/// deleted meanwhile, and the old code may stay beside the new. It takes the `k` of states before and after, and that of
/// the history if it is cut again. A keeper then gets whole copies in place of its fragments.
fn fits_drain(disk: &DiskReport, state: u64, [k, k_after]: [u64; 2], recut: Option<[u64; 2]>, is_keeper: bool) -> bool {
    let owed = disk.usable() - disk.spare();
    // The state is written as the drain begins, and again as the node leaves. Writes then need room for one more.
    let is_small = state / k_after <= disk.usable() / (4 * SMALL_PART as u64);
    let states = if is_small { 0 } else { state / k + 2 * state / k_after };
    // The first of those is cut again too. All nodes get the new fragments, but whole copies come again only beside old ones.
    let whole = owed.saturating_sub(disk.coded());
    let again = |[old, new]: [u64; 2]| {
        let whole = if new > 1 { whole } else { whole.min(disk.coded()) };
        (disk.coded().saturating_mul(old) / if is_keeper { 1 } else { new }).saturating_add((whole + state) / new)
    };
    let added = recut.map_or(0, again).saturating_add(states);
    let (total, budget) = (owed.saturating_add(added), DiskReport::budget_of(disk.room));
    // A node turns down even a small refill that its budget has no room for.
    let is_negligible = added <= disk.usable() / LAST_PARTS[2] as u64 && (recut.is_none() || total <= budget / 16 * 15);
    is_negligible || total <= DiskReport::full_of(budget)
}

/// Whether all but so many of these rooms take what the stripes gain, and then keep room for a whole checkpoint.
fn check_shares(mut rooms: Vec<u64>, spare: usize, cold_growth: u64, state_share: u64) -> Result<(), String> {
    // Writes stop where the state takes about two fifths.
    let needed = cold_growth + state_share / 2 * 5;
    rooms.sort_unstable();
    rooms.get(spare).filter(|&&room| room < needed).map_or(Ok(()), |room| {
        let (needed, room) = (needed.div_ceil(1_000_000), room / 1_000_000);
        Err(format!(
            "each node needs {needed} MB beside the old readings that it has now, and some have only {room} MB"
        ))
    })
}

impl Leader {
    fn members_with_disks(&self) -> impl Iterator<Item = (&Member, DiskReport)> {
        let members = self.membership.roster.members.iter();
        let present = members.filter(|member| member.role != Role::Learner && self.peers.is_up(member.id));
        present.filter_map(|member| Some((member, self.retention.disk(member.id)?)))
    }

    pub(in crate::control) fn disks(&self) -> impl Iterator<Item = DiskReport> {
        self.members_with_disks().map(|(_, disk)| disk)
    }

    /// Whether some have yet to show what the latest checkpoint has taken and freed.
    pub(super) fn are_reports_outdated(&self, cx: &Context) -> bool {
        !cx.is_past(self.checkpoints.saved_us, BEHIND)
            && self.disks().any(|disk| disk.checkpoint < self.checkpoints.saved())
    }

    /// The sink that is furthest behind, if it holds more than the latest checkpoint does.
    pub(super) fn sink_behind_floor(&self) -> Option<&String> {
        let furthest = self.retention.sink_backlog.furthest.as_ref();
        furthest.filter(|_| self.checkpoints.unowed_through() < self.checkpoints.floor())
    }

    /// That of the fullest disk among those that it takes to save a blob. If a minority is too small, the rest do without it.
    pub(in crate::control) fn space(&self) -> Space {
        let (Some(view), roster) = (&self.announced.view, &self.membership.roster) else { return Space::AMPLE };
        let (k, usual_k) = (roster.state_k(|_, member| view.takes_states(member.id)), roster.state_k(|_, _| true));
        // No wave is saved by a node that has yet to count again, however empty its disk.
        let room = |(member, disk): (&Member, DiskReport)| {
            (member.standing != Standing::Returning).then(|| (disk.free(), disk.usable(), disk.is_failing))
        };
        let mut disks: Vec<_> = self.members_with_disks().filter_map(room).collect();
        if disks.is_empty() {
            return Space::AMPLE;
        }
        disks.sort_unstable();
        let (latest, renewer) = (&self.checkpoints.latest, &self.checkpoints.renewer);
        let (state, top) = (latest.blob_bytes().max(renewer.least_whole), latest.log_bytes() as u64);
        let growth = (latest.blob_bytes() + self.credit.growth()).saturating_sub(state);
        let (is_put_off, minority) = (renewer.is_put_off && state > 0, minority(roster.members.len()));
        // Writes need a majority of the disks that count, on each side. Those that they can do without decide nothing.
        let spare = self.sink_behind_floor().and_then(|_| {
            let counting = self.members_with_disks().filter(|(member, _)| member.standing != Standing::Returning);
            let spares = BTreeMap::from_iter(counting.map(|(member, disk)| (member.id, disk.spare())));
            let mut levels = Vec::from_iter(spares.values().copied());
            levels.sort_unstable();
            let saves = |least| roster.saves(1, |_, member| spares.get(&member.id).is_some_and(|&it| it >= least));
            levels.get(levels.partition_point(|&least| saves(least)).saturating_sub(1)).copied()
        });
        let of_disk = |k: usize, &(free, usable, _): &(u64, u64, bool)| {
            let of_state = |bytes: u64| usize::try_from(bytes).unwrap_or(usize::MAX).saturating_mul(k);
            let (free, usable, top, spare) = (of_state(free), of_state(usable), of_state(top), spare.map(of_state));
            Space { k, state, growth, usual: state.saturating_mul(k) / usual_k, top, usable, free, spare, is_put_off }
        };
        let with = |k: usize| of_disk(k, &disks[disks.len().saturating_sub(k + minority)]);
        let is_enough = |space: &Space| space.keeps_room() && space.without_sinks().for_log(0, false) > 0;
        // The fullest then fail, which lowers `k`.
        let needed = (1..=k).rev().map(with).find(is_enough).unwrap_or_else(|| with(k));
        // One that is as large and only holds more may be needed after the next fault, so it keeps its reserve too.
        let working = disks.iter().filter(|(.., is_failing)| !is_failing).map(|disk| of_disk(needed.k, disk));
        let is_its_like = |it: &Space| it.usable >= needed.usable / 16 * 15 && it.keeps_room();
        working.take_while(|it| it.free < needed.free).find(is_its_like).unwrap_or(needed)
    }

    /// Whether the next checkpoint waits to hear what the last has taken and freed, or for that to be swept.
    pub(in crate::control) fn awaits_disks(&self, cx: &Context) -> bool {
        let space = self.space();
        let is_large = space.state > space.usable / SMALL_PART || !space.fits_tops(2);
        let is_outdated = is_large && self.are_reports_outdated(cx);
        // Reports show what the last has left only a little later.
        let (since_us, drawn) = (cx.since(self.checkpoints.ended_us), self.checkpoints.allowance.drawn);
        let is_fresh = self.checkpoints.started() > self.checkpoints.latest.wave && since_us < cx.allow(RETRY);
        let unswept = self.disks().map(|disk| disk.unswept() as usize).max().unwrap_or(0).saturating_mul(space.k);
        let left = unswept.max(if is_fresh { drawn } else { 0 });
        let awaits_sweeps = left > 0
            && left > space.for_checkpoint().saturating_sub(space.state + space.state / 4)
            && since_us < cx.allow(PROMISE);
        let may_be_short = self.checkpoints.latest.blob_bytes() > 0 || !self.dedup_table.sinks.is_empty();
        is_outdated || awaits_sweeps || (!self.has_saved_a_wave() && may_be_short)
    }

    /// Whether the next checkpoint has no room before a named sink commits, members return, or someone makes some.
    pub(in crate::control) fn awaits_room(&self) -> bool {
        let renewer = &self.checkpoints.renewer;
        // It would free nothing, and take the room of the wave with that sink's commit.
        // While nodes have yet to count again, one full disk may be needed, though too few are for a sink to be overdue.
        let is_crowded = || match self.retention.sink_backlog.has_any() {
            true => !self.space().fits_tops(1),
            false => self.space().overruns_sinks(),
        };
        let is_wasted = self.sink_behind_floor().is_some() && (self.reserves.are_in_use() || is_crowded());
        is_wasted || renewer.wants_whole && (renewer.is_in_vain || renewer.is_stuck(self.space()))
    }

    /// Why a change of the graph has no room.
    pub(in crate::control) fn refusal_of_change(&self) -> Refusal {
        let (space, sink_backlog) = (self.space(), &self.retention.sink_backlog);
        let is_for_sink = space.for_change() < space.without_sinks().for_change() || sink_backlog.has_any();
        sink_backlog.furthest.clone().filter(|_| is_for_sink).map_or(Refusal::OutOfDisk, Refusal::SinkBehind)
    }

    /// A drain writes all state again, and fewer members each hold a larger share. That must fit, also beside a named
    /// sink's history.
    pub(in crate::control) fn check_drain(&mut self, cx: &Context, name: &str) -> Result<(), Refusal> {
        let roster = &self.membership.roster;
        let is_meant = |member: &Member| member.profile.name == name && member.is_staying();
        let Some(leaver) = roster.members.iter().position(is_meant) else { return Ok(()) };
        let mut after = Roster::clone(roster);
        let is_leaver_up = self.peers.is_up(after.members.remove(leaver).id);
        after.members.retain(Member::is_staying);
        let up = || after.members.iter().map(|member| member.id).filter(|&id| self.peers.is_up(id));
        let (k, minority) = (roster.state_k(|_, _| true), minority(after.members.len()));
        // Before a node leaves, the history is cut for those that are up.
        let k_up = if is_leaver_up { up().count().saturating_sub(minority).max(1) } else { usize::MAX };
        let (state, staying) = (self.space().state as u64, after.members.len());
        let state_ks = [k, after.state_k(|_, _| true).min(k_up)].map(|k| k as u64);
        // Stripes wait for no member that is away.
        let stripe_k_max = up().count().saturating_sub(minority).max(1);
        let cold_growth = self.stripes.growth_bytes(stripe_k_max, stripe_k(staying).min(stripe_k_max));
        let has_sinks = !self.dedup_table.sinks.is_empty();
        let do_shares_grow = cold_growth > 0 || state / state_ks[1] > state / state_ks[0];
        if !has_sinks && !do_shares_grow {
            return Ok(());
        }
        let disks = || up().filter_map(|id| Some((id, self.retention.disk(id)?)));
        let backlog = &self.retention.sink_backlog;
        if has_sinks && backlog.furthest.is_none() && !(backlog.is_reviewed && self.has_saved_a_wave())
            || 2 * disks().count() < up().count()
        {
            return Err(Refusal::Unavailable("the leader has yet to hear how full the disks are".into()));
        }
        if do_shares_grow {
            let k = if cold_growth > 0 { stripe_k(staying).min(stripe_k_max) } else { state_ks[1] as usize };
            let spare = up().count().saturating_sub(holders_needed(staying, k));
            check_shares(disks().map(|(_, disk)| disk.room).collect(), spare, cold_growth, state / state_ks[1])
                .map_err(|lack| Refusal::Invalid(format!("without {name}, {lack}: make room, or add a node first")))?;
        }
        let widest = up().filter_map(|id| self.peers.get(id)).map(|peer| peer.widest_k).fold(1, usize::max);
        let k_max = after.k_max().min(k_up);
        let recut = (widest > k_max).then(|| [widest, roster.code_k(|_, _| true).min(k_max)].map(|k| k as u64));
        let are_all_keepers = up().count() <= KEEPERS_MAX;
        let lacks_room = |(id, disk): &(NodeId, DiskReport)| {
            let is_keeper = are_all_keepers || self.placement.keepers.contains(id);
            !fits_drain(disk, state, state_ks, recut, is_keeper)
        };
        let Some(sink) = self.sink_behind_floor().filter(|_| disks().filter(lacks_room).count() > minority).cloned()
        else {
            return Ok(());
        };
        // Each checkpoint leaves behind a sink that keeps up, but only until its next commit.
        let floor = self.checkpoints.floor_at(self.sequencer.time_ms.saturating_sub(cx.allow(PROMISE) / 1000));
        let (leaver, unowed_through) = (roster.members[leaver].id, self.checkpoints.unowed_through());
        match self.retention.sink_backlog.holds_up_drain(leaver, cx.mono_us(), unowed_through, floor) {
            true => Err(Refusal::SinkBehind(sink)),
            false => Ok(()),
        }
    }

    /// Whether each member that is up has room for what named sinks are owed in a second code. It takes the `k` of both.
    pub(in crate::control) fn fits_recut_beside_sinks(&self, ks: [usize; 2]) -> bool {
        let fits = |disk: &DiskReport| fits_drain(disk, 0, [1; 2], Some(ks.map(|k| k as u64)), false);
        self.peers.up().all(|(id, _)| {
            self.retention.disk(id).is_some_and(|disk| disk.dropped_through > self.checkpoints.kept() || fits(&disk))
        })
    }

    /// Evictions stop at this size, since fewer members would lack the room for their shares of the state.
    pub(in crate::control) fn members_min_for_room(&self, cx: &Context) -> usize {
        let roster = &self.membership.roster;
        let is_gone = |it: &Member| it.is_staying() && self.peers.get(it.id).is_some_and(|peer| peer.is_gone(cx));
        if !roster.members.iter().any(is_gone) {
            return 0;
        }
        let (state, rooms) = (self.space().state as u64, Vec::from_iter(self.disks().map(|disk| disk.room)));
        let (k_now, mut after) = (roster.state_k(|_, _| true), Roster::clone(roster));
        after.members.retain(Member::is_staying);
        while let Some(gone) = after.members.iter().position(is_gone) {
            after.members.remove(gone);
            let (n, k) = (after.members.len(), after.state_k(|_, _| true));
            let spare = rooms.len().saturating_sub(holders_needed(n, k));
            if k < k_now && check_shares(rooms.clone(), spare, 0, state / k as u64).is_err() {
                return n + 1;
            }
        }
        0
    }

    /// Until then a later leader may find blocks that this one has not, and most disks have yet to report.
    fn has_saved_a_wave(&self) -> bool {
        self.sequencer.lineage.origin(self.replicator.saved) == Some(self.term)
    }

    /// The checkpoints whose blobs the disks may free.
    pub(in crate::control) fn given_up(&self) -> GivenUp {
        if !self.has_saved_a_wave() {
            return GivenUp::default();
        }
        let is_under_way = !self.checkpoints.is_idle() || self.changes.is_holding();
        let before = if is_under_way { self.checkpoints.started() } else { Wave::MAX };
        GivenUp { after: self.checkpoints.completed(), before: before.min(self.replicator.saved + 1) }
    }

    /// Whether a renewal would fill a disk that still works. It frees nothing there before a named sink commits.
    fn would_renewal_fill_a_disk(&self) -> bool {
        self.sink_behind_floor().is_some() && {
            let space = self.space();
            let needed = |disk: &DiskReport| (space.state / space.k) as u64 + disk.usable() / LAST_PARTS[0] as u64;
            self.disks().any(|disk| disk.is_tight && !disk.is_failing && disk.spare() < needed(&disk))
        }
    }

    pub(in crate::control) fn review_space(&mut self, cx: &Context) {
        self.checkpoints.renewer.would_fill_a_disk = self.would_renewal_fill_a_disk();
        // On the smallest disks a whole checkpoint leaves no slack either, and the next at once would free nothing.
        let is_due = |space: Space| {
            let is_worthwhile = self.checkpoints.renewer.owed_bytes > (space.state + space.top) / FREED_PART;
            // Refills take room too, and no more is owed while writes are refused.
            space.keeps_room()
                && space.slack() == 0
                && (is_worthwhile || (self.credit.is_full && (space.growth > 0 || space.has_garbage())))
        };
        if self.checkpoints.is_idle() && is_due(self.space()) && !self.awaits_disks(cx) {
            self.checkpoints.seal(self.sequencer.last + 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_drain_that_cannot_fit_tells_the_room_that_it_needs() {
        let check = |spare| check_shares(vec![90_000_000, 20_000_000, 40_000_000], spare, 30_000_000, 3_500_000);
        assert!(check(1).is_ok());
        assert!(check(0).is_err_and(|text| text.contains("needs 39 MB") && text.contains("only 20 MB")));
    }

    #[test]
    fn a_drain_is_judged_by_all_that_it_writes() {
        let disk = |spare_part, coded_part| DiskReport { room: 24 << 20, spare_part, coded_part, ..Default::default() };
        // From six nodes to five, those with a fifth of a disk in fragments become keepers.
        assert!(!fits_drain(&disk(195, 60), 1000, [2, 2], Some([3, 2]), true));
        let fits_drain = |disk: &DiskReport, state, ks, recut| fits_drain(disk, state, ks, recut, false);
        assert!(fits_drain(&disk(195, 60), 1000, [2, 2], Some([3, 2])));
        assert!(!fits_drain(&disk(18, 0), 1000, [2, 1], Some([2, 1])) && fits_drain(&disk(18, 0), 1000, [2, 2], None));
        // As measured with four nodes: the first two stalled, and the third ended with writes refused.
        for (spare, coded) in [(152, 68), (173, 49), (201, 33)] {
            assert!(!fits_drain(&disk(spare, coded), 2_900_000, [2, 1], Some([2, 1])));
        }
        assert!(fits_drain(&disk(233, 12), 2_000_000, [2, 1], Some([2, 1])));
        // A keeper of whole copies gets its fragments of a new code on top.
        assert!(!fits_drain(&disk(70, 0), 1000, [2, 2], Some([3, 2])) && fits_drain(&disk(70, 0), 1000, [3, 2], None));
        // Whole copies are not cut again, but a large state is written again whatever the code.
        assert!(fits_drain(&disk(115, 0), 1000, [2, 1], Some([2, 1])) && fits_drain(&disk(50, 0), 1000, [1, 1], None));
        assert!(!fits_drain(&disk(115, 0), 2_900_000, [1, 1], None));
    }
}
