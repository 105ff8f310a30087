//! How far a node believes the folder that it starts on.

use super::{Store, Stored};
use crate::context::Context;
use crate::log::anchor::{AnchorVerdict, Folder};
use crate::types::rules::successor;
use crate::types::tie::{Invitation, Tie};
use crate::types::{Config, StartError, Term, Version};
use rand::Rng;

const IN_DOUBT: &str = "this machine's node ran on an empty folder before it got this one, and has no earlier anchor to tell it from \
                        an old copy, so it catches up before it counts. If the cluster does not go on, and the folder is this \
                        node's latest, stop the node, remove its anchor, and start it again";

impl Stored {
    /// Whether what is loaded so far may be a member's. A node that has only waited for a founding has written too.
    pub fn may_be_a_members(&self) -> bool {
        self.anchors.name_a_cluster() || self.identity.is_some() || self.damage_through > 0
    }

    pub(super) fn open(&mut self, cx: &mut Context, config: &Config) -> Result<(), StartError> {
        if let Some((found, _)) = self.identity.as_ref().filter(|(found, _)| *found != config.cluster) {
            return Err(StartError::OtherCluster { found: found.clone(), expected: config.cluster.clone() });
        }
        let version = Version(self.format);
        if self.identity.is_some() {
            cx.release
                .check(&config.profile.name, version.max(Version::OLDEST_SPOKEN))
                .map_err(StartError::OtherVersion)?;
        }
        if let Some((_, roster)) = self.identity.as_ref().filter(|_| self.format == 1) {
            self.anchors.forget_replaced(roster.cluster, self.checkpoint);
        }
        self.secret.get_or_insert(config.seed.to_le_bytes());
        self.scrub.doubted_through = self.checkpoint;
        // Nothing rests on what a node wrote before it was last readmitted.
        let was_readmitted = std::mem::take(&mut self.returns).get(&cx.me) == Some(&true);
        let is_unreadable = self.damage_through > self.floor && !was_readmitted;
        let roster = self.identity.as_ref().map(|(_, roster)| &**roster);
        let folder = Folder { floor: self.floor, roster, is_damaged: self.damaged };
        match self.anchors.judge(cx, config, &folder, &mut self.segment)? {
            AnchorVerdict::Verified(earlier) if !is_unreadable => {
                cx.incarnation = successor(earlier, cx.rng.random());
                cx.info("restart_verified", "the data folder has all that this node ever synced".into());
            }
            AnchorVerdict::Old => {
                let text = "the data folder has less than its anchor says, so this node catches up before it counts";
                cx.warn("folder_is_old", text.into());
                self.damaged = true;
            }
            _ => {}
        }
        // A roster from before the members changed is worse than none: its members might elect one of their own.
        let tie = self.anchors.tie;
        let outgrown =
            self.identity.take_if(|(_, old)| tie.is_some_and(|tie| tie.has_outgrown(old.cluster, old.chain.era())));
        self.acquaintances = outgrown.map(|(_, old)| old);
        if self.identity.is_some() {
            cx.bus.set_version(if version < Version::OLDEST_SPOKEN { Version::UNRAISED } else { version });
        }
        self.anchors.invitation.take_if(|_| is_unreadable);
        self.damaged |= is_unreadable || self.identity.is_none();
        if self.anchors.is_wary && !self.damaged {
            cx.warn("folder_in_doubt", IN_DOUBT.into());
        }
        Ok(())
    }

    pub(super) fn may_have_lost(&self) -> bool {
        self.damaged || self.anchors.is_wary
    }
}

impl Store {
    /// The cluster that the anchors place this node in, while it has no roster.
    pub fn lost_tie(&self) -> Option<Tie> {
        self.state.anchors.tie.filter(|_| self.roster().is_none())
    }

    /// Members from a roster that the folder has, and that is too old to believe.
    pub fn old_addresses(&self) -> impl Iterator<Item = &str> {
        self.state.acquaintances.iter().flat_map(|old| &old.members).map(|member| &*member.profile.address)
    }

    /// Whether the node may have been a member. Call it before the first append.
    pub fn has_past(&self) -> bool {
        let Stored { segment, index, anchors, promised, damage_through, .. } = &self.state;
        let has_only_waited = index.has_only_records() && *promised == Term::default() && *damage_through == 0;
        *segment > 0 && !(has_only_waited && anchors.tie.is_none())
    }

    /// Whether the folder is as 0.2.0 left it when it was stopped in its first write.
    pub fn is_only_begun(&self) -> bool {
        let Stored { segment, index, anchors, .. } = &self.state;
        *segment == 1 && index.bytes() == 0 && anchors.tie.is_none()
    }

    /// Has a record written, though there is nothing to keep yet.
    pub fn anchor_run(&mut self) {
        self.awaits_anchor = true;
    }

    pub fn accept_invitation(&mut self, invitation: Invitation) {
        self.state.anchors.invitation = Some(invitation);
        self.awaits_anchor |= self.synced_invitation() != Some(invitation);
    }

    /// The one that the anchor on disk has.
    pub fn synced_invitation(&self) -> Option<Invitation> {
        self.state.anchors.synced_invitation()
    }
}
