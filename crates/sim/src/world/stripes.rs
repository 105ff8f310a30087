//! Holds the claims of the models of stripes against the machines' disks. It goes by the cells' states, not the catalog.

use super::World;
use crate::report::Promise;
use crate::scenario::node_named;
use crate::time::{Micros, SECOND};
use std::collections::{BTreeMap, BTreeSet};
use wavefront_core::rules::holders_needed;
use wavefront_core::{Node, NodeId, Status, StripeId, Term, Wave};

/// Once a node has found its rot, a status that is this much later knows of it.
const NEWS_MAX: Micros = SECOND;

#[derive(Default)]
pub(super) struct Stripes {
    /// For each saved checkpoint that a leader may still offer: the stripes that it names.
    named: BTreeMap<Wave, Vec<StripeId>>,
    oldest: Wave,
    /// The latest roster that a leader has made, and its old side.
    roster: (Term, u64),
    members: Vec<NodeId>,
    /// When each node was last seen to believe in a file that has rotted.
    deceived: BTreeMap<usize, Micros>,
}

/// For each coding of a stripe, by its name: its `k`, and the machines that have a sound fragment, with its slot.
type Fragments = BTreeMap<StripeId, (usize, Vec<Held>)>;
type Held = (usize, u16);

type Test<'a> = &'a dyn Fn(usize, &[Held]) -> bool;

impl Stripes {
    /// Call it after each step of a node. Returns whether there are any stripes.
    pub fn look(&mut self, core: &Node) -> bool {
        if let Some((version, _)) = core.roster_led().filter(|&(version, _)| version > self.roster) {
            (self.roster, self.members) = (version, core.sides_led().next().unwrap_or_default());
        }
        if let Some(saved) = core.saved_stripes_led() {
            self.oldest = self.oldest.max(saved.oldest);
            if saved.named.iter().any(|set| !set.is_empty()) {
                self.named.entry(saved.wave).or_insert_with(|| saved.named.iter().flat_map(|it| it.iter()).collect());
            }
            while let Some(expired) = self.named.first_entry().filter(|first| *first.key() < self.oldest) {
                expired.remove();
            }
        }
        !self.named.is_empty()
    }
}

fn slots(fragments: &[Held], test: impl Fn(usize) -> bool) -> usize {
    BTreeSet::from_iter(fragments.iter().filter(|&&(node, _)| test(node)).map(|(_, slot)| slot)).len()
}

impl World<'_> {
    fn fragments_on_offer(&self) -> BTreeMap<StripeId, Fragments> {
        let mut all = BTreeMap::from_iter(self.stripes.named.values().flatten().map(|&id| (id, Fragments::new())));
        for (node, machine) in self.machines.iter().enumerate().filter(|(_, it)| !(it.retired && it.dark)) {
            for sound in machine.disk.cold.sound() {
                if let Some(codings) = all.get_mut(&sound.file.id) {
                    codings.entry(sound.file.name).or_insert((sound.k, vec![])).1.push((node, sound.file.slot));
                }
            }
        }
        all
    }

    /// A node that has lost fragments stays one of the minority until it is a replica, and its word is true.
    pub(super) fn note_replica(&mut self, node: usize, status: &Status) {
        let machine = &self.machines[node];
        let Some(process) = machine.process.as_ref() else { return };
        if machine.disk.cold.names().any(|file| !machine.disk.cold.is_sound(file) && process.core.holds(file)) {
            self.stripes.deceived.insert(node, self.stage.now);
        }
        let is_replica = |it: &Status| it.nodes.iter().any(|entry| entry.replica && entry.name == status.name);
        let is_known = self.stripes.deceived.get(&node).is_none_or(|&then| self.stage.now > then + NEWS_MAX);
        if is_known && !machine.condition.disk_rotten && is_replica(status) && is_replica(&self.health.view) {
            self.health.on_replica(node);
        }
    }

    /// With the status of a leader that is in touch, or else after a deletion.
    pub(super) fn check_stripes(&mut self, leaders: Option<&Status>) {
        if self.stripes.named.is_empty() || self.health.doomed {
            return;
        }
        let status = leaders.filter(|status| status.can_lose > 0);
        let replicas = status.iter().flat_map(|status| &status.nodes).filter(|entry| entry.replica);
        let replicas = Vec::from_iter(replicas.filter_map(|entry| node_named(&entry.name)));
        let (members, is_harmed) =
            (&Vec::from_iter(self.stripes.members.iter().map(|id| self.by_id[id])), |node: usize| {
                self.health.is_harmed(node)
            });
        // Of these nodes: the different fragments that they have, and one for each that is of the minority already.
        let count = |fragments: &[Held], nodes: &[usize]| {
            slots(fragments, |node| nodes.contains(&node) && !is_harmed(node))
                + nodes.iter().filter(|&&node| is_harmed(node)).count()
        };
        let fault = |(id, codings): (StripeId, Fragments)| {
            let none = |test: Test| !codings.values().any(|(k, all)| test(*k, all));
            let (promise, claim) = if none(&|k, all| slots(all, |_| true) >= k) {
                (Promise::Durable, "cannot be rebuilt".into())
            } else if none(&|k, all| count(all, members) >= holders_needed(members.len(), k)) {
                let harmed = Vec::from_iter(members.iter().filter(|&&node| is_harmed(node)));
                (Promise::Durable, format!("would not outlive a minority of {members:?}, with {harmed:?} among it"))
            } else {
                let spare = status?.can_lose;
                let is_false = none(&|k, all| count(all, &replicas) >= k + spare);
                is_false.then(|| (Promise::Truthful, format!("would not outlive {spare} of {replicas:?}")))?
            };
            let codings = Vec::from_iter(codings.values());
            Some((promise, format!("the stripe {id} {claim}: its codes, with their nodes and slots, are {codings:?}")))
        };
        if let Some((promise, message)) = self.fragments_on_offer().into_iter().find_map(fault) {
            self.stage.violate(promise, message);
        }
    }

    /// What repair and the sweep have yet to do, for these nodes.
    pub(super) fn unfinished_stripes(&mut self, in_touch: &[usize]) -> Option<String> {
        let leader = self.health.leader()?;
        let owed = self.status(leader)?.storage?.repair_bytes;
        let saved = self.machines[leader].process.as_ref()?.core.saved_stripes_led()?;
        let has_garbage =
            |&&node: &&usize| self.machines[node].disk.cold.names().any(|it| saved.verdict.condemns(it.name));
        let garbage = in_touch.iter().find(has_garbage).map(|node| format!("n{node} still has fragments of no use"));
        garbage.or((owed > 0).then(|| format!("{owed} bytes of fragments are still owed")))
    }
}
