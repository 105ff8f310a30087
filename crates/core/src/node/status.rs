//! Describes the cluster from what this node knows.

use crate::context::Context;
use crate::protocol::block::{Quarantine, is_quarantined};
use crate::protocol::view::Outlook;
use crate::types::roster::{Member, Role, Roster, Standing};
use crate::types::{NodeId, NodeStatus, QuarantineStatus, Status, Wave};
use std::collections::BTreeMap;

/// This node's own.
#[derive(Clone, Copy)]
pub struct Disk {
    pub has_vote: bool,
    pub is_failing: bool,
    /// The oldest wave of the history of which it lacks its share.
    pub first_gap: Option<Wave>,
}

/// `outlook` is given only while its leader is heard from.
pub fn describe(cx: &Context, roster: &Roster, disk: Disk, outlook: Option<&Outlook>) -> Status {
    let is_up = |id| outlook.map_or(id == cx.me, |outlook| outlook.view.is_up(id));
    let warnings = outlook.map(|outlook| outlook.view.warnings.clone()).unwrap_or_default();
    let is_failing = |id| if id == cx.me { disk.is_failing } else { warnings.failing_disks.contains(&id) };
    let is_voter = |member: &Member| {
        let is_current =
            outlook.is_some() && (member.id != cx.me || (member.incarnation == cx.incarnation && disk.has_vote));
        let is_saved = outlook.is_some_and(|outlook| outlook.marks.saved >= member.joined);
        is_current && is_saved && member.has_joined() && member.standing == Standing::Voter
    };
    // An eviction is not called off when its node returns, and the roster that follows has no use for that vote.
    let votes =
        |member: &Member| is_voter(member) && is_up(member.id) && (member.role == Role::Full || member.draining);
    // Whoever replaces disks takes the next once this node is a replica, so by then it must have its history back.
    let is_refilling = |member: &Member| member.id == cx.me && disk.first_gap.is_some_and(|wave| wave < member.since);
    let mut cells = BTreeMap::<NodeId, (Vec<u32>, usize)>::new();
    if let Some(Outlook { view, program, .. }) = outlook {
        for ((cell, seats), part) in (0..).zip(&view.seats).zip(&program.cells) {
            for &node in seats {
                let (ids, reactors) = cells.entry(node).or_default();
                ids.push(cell);
                *reactors += part.reactors as usize;
            }
        }
    }
    let node = |member: &Member| {
        let (cells, reactors) = cells.remove(&member.id).unwrap_or_default();
        NodeStatus {
            name: member.profile.name.clone(),
            http: member.profile.http.clone(),
            zone: member.profile.zone.clone(),
            up: is_up(member.id),
            votes: votes(member),
            has_joined: member.has_joined(),
            replica: votes(member) && !is_refilling(member) && !is_failing(member.id),
            keeper: outlook.is_some_and(|outlook| outlook.view.keepers.contains(&member.id)),
            draining: member.draining,
            disk_failing: is_failing(member.id),
            clock_wrong: warnings.wrong_clocks.contains(&member.id),
            reactors,
            cells,
        }
    };
    let mut nodes: Vec<NodeStatus> = roster.members.iter().map(node).collect();
    nodes.sort_by(|a, b| (a.name.len(), &a.name).cmp(&(b.name.len(), &b.name)));
    let quarantined = outlook.into_iter().flat_map(|Outlook { view, marks, .. }| {
        // One that is not saved yet may be lost with its leader.
        let saved = &view.quarantines[..view.quarantines.partition_point(|it| it.logged <= marks.saved)];
        // A later quarantine of the same reactor reaches further back.
        let stands =
            |&(place, it): &(usize, &Quarantine)| !it.is_lifted() && !is_quarantined(&saved[place + 1..], &it.reactor);
        saved.iter().enumerate().filter(stands).map(|(_, quarantine)| QuarantineStatus {
            reactor: quarantine.reactor.clone(),
            from_wave: quarantine.from,
            withheld_through_wave: quarantine.is_withheld().then_some(quarantine.logged),
            cause: quarantine.cause.clone(),
        })
    });
    let parts = outlook.map_or(&[][..], |outlook| &outlook.program.cells);
    let seats = outlook.into_iter().flat_map(|outlook| &outlook.view.seats);
    Status {
        reactors: parts.iter().map(|part| part.reactors as usize).sum(),
        cells: parts.len(),
        cells_without_twin: seats.filter(|seats| seats.iter().filter(|&&node| is_up(node)).count() < 2).count(),
        leader: outlook
            .and_then(|outlook| roster.member(outlook.view.leader))
            .map(|leader| leader.profile.name.clone()),
        can_lose: roster.spare(|_, member| is_voter(member) && is_up(member.id) && !is_failing(member.id)).unwrap_or(0),
        nodes,
        sinks_at_risk: warnings.sinks_at_risk,
        sinks_without_history: warnings.sinks_without_history,
        quarantined: quarantined.collect(),
        ..Status::default()
    }
}
