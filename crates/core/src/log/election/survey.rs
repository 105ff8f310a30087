//! The answers to a probe, and what they tell an operator when they are not enough.

use crate::context::Context;
use crate::types::roster::{Incarnation, Role, Roster, Testimony};
use crate::types::rules::Mandate;
use crate::types::{NodeId, Remedy, Stall};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Survey(BTreeMap<NodeId, Testimony>);

impl Survey {
    pub fn insert(&mut self, node: NodeId, said: Testimony) {
        self.0.insert(node, said);
    }

    pub fn get(&self, node: NodeId) -> Option<Testimony> {
        self.0.get(&node).copied()
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.0.keys().copied()
    }

    pub fn mandate(&self, cx: &Context, roster: &Roster) -> Mandate {
        roster.mandate(cx.settings.old_images_max, |id| self.get(id))
    }

    /// `None` if the answers are enough.
    pub fn stall(&self, cx: &Context, roster: &Roster) -> Option<Stall> {
        let mut stall = (self.mandate(cx, roster) == Mandate::None).then(Stall::default)?;
        let is_damaged = roster.damage_test(|id| self.get(id));
        for member in roster.members.iter().filter(|member| member.role != Role::Learner) {
            let names = match self.get(member.id) {
                None => &mut stall.silent,
                Some(said) if member.votes(said.incarnation) || said.vouched => continue,
                Some(said) if is_damaged(said) => &mut stall.damaged,
                Some(_) => &mut stall.unverified,
            };
            names.push(member.profile.name.clone());
        }
        [&mut stall.silent, &mut stall.unverified, &mut stall.damaged].into_iter().for_each(|names| names.sort());
        let helps = |remedy: &Remedy| {
            let vouch = |said: Testimony| said.vouched || !is_damaged(said) || *remedy == Remedy::AcceptLoss;
            let said = |id| self.get(id).map(|said| Testimony { vouched: vouch(said), ..said });
            roster.mandate(cx.settings.old_images_max, said) != Mandate::None
        };
        stall.remedy = [Remedy::Vouch, Remedy::AcceptLoss].into_iter().find(helps).unwrap_or(Remedy::None);
        Some(stall)
    }

    pub fn obstacle(&self, cx: &Context, roster: &Roster) -> String {
        let Some(stall) = self.stall(cx, roster) else { return "a leader to be elected".into() };
        let (silent, damaged) = (stall.silent.join(", "), stall.damaged.join(", "));
        let advice = "`wavefront recover` says what is at risk, and how to go on";
        match stall.remedy {
            Remedy::None => format!("a majority of the nodes; no answer from {silent}"),
            _ if silent.is_empty() => {
                format!(
                    "an operator: too many disks are empty, old or damaged ({damaged}) to be sure of the log; {advice}"
                )
            }
            _ => {
                format!("{silent}: too many of the others have restarted to be sure of the log without them; {advice}")
            }
        }
    }

    /// The runs that an operator who names these nodes vouches for.
    pub fn vouched(&self, roster: &Roster, names: &[String], accepts_loss: bool) -> Vec<(NodeId, Incarnation)> {
        let named = roster.members.iter().filter(|member| names.contains(&member.profile.name));
        let answers = named.filter_map(|member| Some((member.id, self.get(member.id)?)));
        let is_damaged = roster.damage_test(|id| self.get(id));
        answers
            .filter(|&(_, said)| accepts_loss || !is_damaged(said))
            .map(|(id, said)| (id, said.incarnation))
            .collect()
    }
}
