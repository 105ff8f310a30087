//! What a restart does to a folder and its anchors, what the node makes of that, and which faults are assumed away.

use clap::ValueEnum;
use wavefront_core::rules::{minority, old_images_max};

use super::{
    RosterRule, Rosters,
    state::{Folder, RosterHarm, RosterRole, RosterState, Unmounted, Version},
};
use crate::nodes::Nodes;

/// What happens while a node is down.
#[derive(ValueEnum, Clone, Copy, Debug, PartialEq)]
pub enum Fate {
    /// Only the process ends
    Killed,
    /// The anchor in memory is lost
    PowerCut,
    /// The folder goes back, and both anchors stay
    OldCopy,
    /// The folder goes back, and only the anchor on disk stays
    OldCopyAfterCut,
    /// The folder goes back with the anchor on disk, and that in memory is lost
    OldImage,
    /// The folder is emptied, and the anchor on disk stays
    Wiped,
    /// The folder is emptied, and both anchors are lost
    Replaced,
    /// The node runs on an empty folder, or gets its own back from that. The anchor on disk stays
    LateVolume,
}

impl Fate {
    fn is_copy(self) -> bool {
        matches!(self, Self::OldCopy | Self::OldCopyAfterCut | Self::OldImage)
    }
}

/// What the anchors say of a folder.
#[derive(PartialEq)]
enum RosterVerdict {
    Verified,
    Unknown,
    Old,
}

impl Rosters {
    /// The rosters that the folder may hold after this fate, if it changes. An old copy is the first of its era,
    /// without a block: late messages can bring it to any later point.
    pub(super) fn copies(&self, state: &RosterState, node: usize, fate: Fate) -> Vec<Version> {
        if !fate.is_copy() {
            return vec![Version::default()];
        }
        let past = state.rosters.iter().take_while(|roster| roster.version <= state.nodes[node].tie());
        let changes = past.filter(|roster| {
            state.rosters.iter().find(|first| first.history == roster.history).is_some_and(|first| first == *roster)
        });
        let invited = (self.founding && fate == Fate::OldImage).then(Version::default);
        invited.into_iter().chain(changes.map(|roster| roster.version)).collect()
    }

    pub(super) fn write_anchor(&self, state: &mut RosterState, node: usize) {
        let (on_disk, tie) = (state.roster(state.nodes[node].anchored_on_disk), state.roster(state.nodes[node].tie()));
        if tie.history != on_disk.history || (tie.is_joint() && self.keeps(RosterRule::JointOnDisk)) {
            state.nodes[node].anchored_on_disk = tie.version;
        }
    }

    pub(super) fn restart(&self, state: &mut RosterState, id: usize, fate: Fate, copy: Version) -> Option<()> {
        let mut node = state.nodes[id];
        let before = node.folder;
        if let Some(unmounted) = node.unmounted.take_if(|_| fate == Fate::LateVolume) {
            return self.remount(state, id, unmounted);
        }
        let unmounted =
            Unmounted { folder: before, harm: node.harm, lost_roster: node.lost_roster, is_outdated: false };
        node.unmounted = match fate {
            Fate::LateVolume => Some(unmounted),
            Fate::Killed | Fate::PowerCut | Fate::Wiped => node.unmounted,
            // Its return would be one of these again.
            Fate::OldCopy | Fate::OldCopyAfterCut | Fate::OldImage | Fate::Replaced => None,
        };
        let tie = if matches!(fate, Fate::Killed | Fate::OldCopy) { node.tie() } else { node.anchored_on_disk };
        if !matches!(fate, Fate::Killed | Fate::PowerCut) {
            node.folder = Folder { promised: copy.term, roster: copy, ..Folder::default() };
        }
        let history = |version| state.roster(version).history;
        let verdict = match fate {
            Fate::Killed => RosterVerdict::Verified,
            Fate::OldCopy if node.folder == before => return None,
            // The anchor on disk lags, except at a change of the sides.
            Fate::OldCopyAfterCut if history(copy) == history(tie) => RosterVerdict::Unknown,
            Fate::OldCopy | Fate::OldCopyAfterCut | Fate::Wiped | Fate::LateVolume => RosterVerdict::Old,
            Fate::PowerCut | Fate::OldImage | Fate::Replaced => RosterVerdict::Unknown,
        };
        if node.folder != before {
            let anchors_lost = verdict == RosterVerdict::Unknown;
            node.harm = Some(RosterHarm {
                escaped_to: (anchors_lost && fate.is_copy()).then_some(copy),
                anchors_lost: anchors_lost || node.harm.is_some_and(|harm| harm.anchors_lost),
            });
            node.lost_roster = Version::default();
        }
        let verdict = match fate {
            Fate::OldCopy if !self.keeps(RosterRule::MemoryAnchor) => RosterVerdict::Verified,
            Fate::OldCopyAfterCut if !self.keeps(RosterRule::DiskAnchor) => RosterVerdict::Unknown,
            _ => verdict,
        };
        if verdict == RosterVerdict::Old && tie > copy && self.keeps(RosterRule::Ties) {
            node.lost_roster = tie;
            if self.is_outgrown(history(copy), history(tie)) {
                node.folder.roster = Version::default();
            }
        }
        node.folder.damaged &= self.keeps(RosterRule::LastingDamage);
        node.folder.damaged |=
            verdict == RosterVerdict::Old || (fate == Fate::Replaced && self.keeps(RosterRule::Invitation));
        if verdict != RosterVerdict::Verified {
            node.begin_run();
        }
        node.role = RosterRole::Follower;
        (state.nodes[id], state.restarts) = (node, state.restarts + 1);
        Some(())
    }

    /// The node forgets all that it promised and synced meanwhile. Unless that counted, it is as after a power cut.
    fn remount(&self, state: &mut RosterState, id: usize, unmounted: Unmounted) -> Option<()> {
        let (mut node, tie) = (state.nodes[id], state.nodes[id].anchored_on_disk);
        (node.folder, node.unmounted) = (unmounted.folder, None);
        if unmounted.is_outdated && self.keeps(RosterRule::KeptAnchor) {
            (node.folder.damaged, node.harm) = (true, node.harm.or(Some(RosterHarm::default())));
        } else {
            (node.harm, node.lost_roster) = (unmounted.harm, unmounted.lost_roster);
        }
        let own = node.folder.roster;
        if self.is_outgrown(state.roster(own).history, state.roster(tie).history) {
            (node.folder.roster, node.folder.damaged) = (Version::default(), true);
        }
        if node.folder.damaged {
            node.lost_roster = if tie > node.folder.roster { tie } else { Version::default() };
        }
        node.begin_run();
        (state.nodes[id], state.restarts) = (node, state.restarts + 1);
        Some(())
    }

    /// The assumption about disks. While no old copy has escaped its anchors, any number may be lost, and the cluster
    /// must be right or stall.
    pub(super) fn harm_is_fair(&self, state: &RosterState) -> bool {
        let those = |test: fn(RosterHarm) -> bool| self.all().filter(|node| state.nodes[node].harm.is_some_and(test));
        let Some(oldest) = state.nodes.iter().filter_map(|node| node.harm?.escaped_to).min() else { return true };
        let (lost, unanchored) = (those(|_| true), those(|harm| harm.anchors_lost));
        let escaped = those(|harm| harm.escaped_to.is_some());
        let in_force = state.rosters.iter().rfind(|roster| roster.block_is_saved()).map(|roster| roster.version);
        state.rosters.iter().all(|roster| {
            let members = roster.sides[0];
            let is_minority = |nodes: Nodes| (nodes & members).count() <= minority(members.count());
            let are_few = (escaped & members).count() <= old_images_max(members.count(), self.old_images)
                || !self.keeps(RosterRule::FewOldImages);
            let is_past_that_counts = match self.keeps(RosterRule::MinorityOfLaterRosters) {
                true => roster.version >= oldest,
                false => state.nodes.iter().any(|node| node.harm.and_then(|it| it.escaped_to) == Some(roster.version)),
            };
            match Some(roster.version) >= in_force {
                true => is_minority(lost) && are_few,
                false => !is_past_that_counts || (is_minority(unanchored) && are_few),
            }
        })
    }
}
