//! The version in which this node speaks and writes. It rises only once the node knows that the raise is saved, so a
//! member's packet or a record of that version is proof for whoever reads it.

use super::Node;
use crate::context::Output;
use crate::context::bundle::Origin;
use crate::types::timeout::LASTING_US;
use crate::types::{NodeId, Version};

const REFUSALS_MAX: usize = 16;

impl Node {
    pub(super) fn follow_logged_version(&mut self) {
        if let Some(state) = self.follower.cluster_state.as_ref().filter(|it| it.marks.saved > it.view.since) {
            self.raise_version(Version::of(state.program.graph()));
        }
    }

    fn raise_version(&mut self, version: Version) {
        if version > self.cx.bus.version() || (self.cx.bus.is_unraised() && version != Version::UNRAISED) {
            self.cx.bus.set_version(version);
            self.cx.info("version_raised", format!("this node now speaks and writes version {version}"));
        }
    }

    /// Takes note of a sender's version. Returns whether there are messages that this node can read.
    pub(super) fn on_origin(&mut self, from: NodeId, origin: Origin, has_messages: bool) -> bool {
        let spoken = if origin.version == Version::UNRAISED { Version::OLDEST_SPOKEN } else { origin.version };
        let fits = self.cx.release.check(&self.cx.profile.name, spoken);
        let is_of_a_member = origin.cluster != 0 && !self.cx.bus.is_foreign(origin);
        let has_joined = self.store.roster().is_some();
        let is_believed = match has_joined {
            true => (spoken > self.cx.bus.version() || self.cx.bus.is_unraised()) && !self.cx.bus.has_outgrown(origin),
            false => self.lost_cluster().map_or_else(|| self.join.contains(&from), |own| own == origin.cluster),
        };
        match fits {
            Ok(()) if !is_of_a_member => {}
            // Whichever cluster takes it in speaks last.
            Ok(()) if !has_joined => self.cx.bus.set_version(origin.version),
            Ok(()) if is_believed => self.raise_version(origin.version),
            Ok(()) => {}
            Err(cause) => {
                if has_messages {
                    self.turn_away(from, origin.version);
                }
                if is_of_a_member && is_believed {
                    self.cx.output(Output::Halt(Err(cause)));
                }
                return false;
            }
        }
        has_messages
    }

    fn turn_away(&mut self, node: NodeId, version: Version) {
        self.cx.bus.tell_origin(node);
        let member = self.store.roster().and_then(|roster| roster.member(node));
        let name = member.map(|it| &*it.profile.name).or(self.cx.bus.net.address(node)).unwrap_or_default();
        self.note_refusal(format!("{name} speaks version {version}, and this node runs {}", self.cx.release));
    }

    /// A node that is refused may be started again and again.
    pub(super) fn note_refusal(&mut self, cause: String) {
        self.refusals.retain(|&(_, logged_us)| self.cx.since(logged_us) < LASTING_US);
        if self.refusals.len() < REFUSALS_MAX && self.refusals.iter().all(|(logged, _)| *logged != cause) {
            self.refusals.push((cause.clone(), self.cx.mono_us()));
            self.cx.warn("version_refused", cause);
        }
    }
}
