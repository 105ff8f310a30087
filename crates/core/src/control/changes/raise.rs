//! Raises the cluster's version. That is a change of the program, so one block of the log decides it.

use super::ChangeStage;
use crate::context::Context;
use crate::control::Leader;
use crate::program::prepare::Intent;
use crate::protocol::message::{Answer, LeaderMessage};
use crate::types::roster::Member;
use crate::types::{NodeId, Refusal, Version};
use std::collections::BTreeMap;

/// Of the nodes that have one hindrance.
const NAMED_MAX: usize = 20;

impl Leader {
    /// A node asks again and again until it has the outcome.
    pub(in crate::control) fn on_raise(&mut self, cx: &mut Context, from: NodeId, ticket: u64, version: Version) {
        self.send(cx, from, LeaderMessage::Working { ticket });
        let answer = match self.check_raise(version) {
            _ if Version::of(self.program.graph()) >= version => Answer::Done,
            _ if self.changes.raise == Some(version) => return self.changes.askers.push((from, ticket)),
            Err(refusal) => Answer::Refused(refusal),
            Ok(()) => {
                let is_busy = !matches!(self.changes.stage, ChangeStage::Idle) || !self.has_newest_rules();
                // The roster may not yet show what this node itself runs.
                if cx.release.newest == version && self.changes.editors.take_turn(cx, from, is_busy) {
                    self.changes.raise = Some(version);
                    self.changes.askers.push((from, ticket));
                    self.prepare(cx, Intent::NewestVersion([].into()));
                }
                return;
            }
        };
        self.questions.answer_after(self.sequencer.last + 1, from, ticket, vec![answer]);
    }

    /// Until its block is made, a raise ends as soon as a member could not follow it.
    pub(super) fn review_raise(&mut self, cx: &mut Context) {
        let pending = self.changes.raise.filter(|&version| version > Version::of(self.program.graph()));
        if let Some(Err(refusal)) = pending.map(|version| self.check_raise(version)) {
            if self.changes.is_holding() {
                self.checkpoints.abandon();
            }
            self.refuse_change(cx, refusal);
        }
    }

    /// One that is down may come back with any program.
    fn check_raise(&self, version: Version) -> Result<(), Refusal> {
        let mut hindered = BTreeMap::<String, Vec<&str>>::new();
        for Member { id, profile, release, .. } in &self.membership.roster.members {
            let hindrance = match release {
                _ if !self.peers.is_up(*id) => "down".into(),
                Some(release) if release.has(version) => continue,
                Some(release) => format!("on {release}"),
                None => "starting".into(),
            };
            hindered.entry(hindrance).or_default().push(&profile.name);
        }
        let describe = |(hindrance, mut names): (String, Vec<&str>)| {
            names.sort_by_key(|name| (name.len(), *name));
            let more = names.len().checked_sub(NAMED_MAX + 1).map_or(String::new(), |n| format!(" and {} more", n + 1));
            let verb = if names.len() == 1 { "is" } else { "are" };
            format!("{}{more} {verb} {hindrance}", names[..names.len().min(NAMED_MAX)].join(", "))
        };
        let causes = Vec::from_iter(hindered.into_iter().map(describe)).join("; ");
        let remedy = "Start every member with the new program, or drain it";
        match causes.is_empty() {
            true => Ok(()),
            false => Err(Refusal::Invalid(format!("the cluster cannot go to version {version}: {causes}. {remedy}"))),
        }
    }
}
