//! Splits the graph into stages of independent groups.
//!
//! A stage starts with every reactor whose inputs lie in earlier stages, and takes in their readers for as long as the
//! groups that this forms stay within a cap. What it cannot take waits for the next stage.

use super::budget::{CellBudget, WorkSize};
use super::topology::Topology;
use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use wavefront_graph::Lists;

/// Reactors that share this many sources stay together, since each cell that reads a source pays for its updates.
const SHARED_SOURCES_MIN: u64 = 4;
/// The first cap on merging that is tried is this part of a cell's share. Small groups pack evenly.
const FINEST_PART: u64 = 8;
const UNSTAGED: u32 = u32::MAX;

pub(super) struct Staging {
    /// Each stage's groups.
    pub stages: Lists,
    /// Each group's reactors. Groups are named after a reactor, so most of these lists are empty.
    pub members: Lists,
    /// The cap that no group exceeds.
    pub limit: WorkSize,
}

/// The fewest stages that the budget allows, with the smallest groups that give so few.
pub(super) fn fewest(topology: &Topology, budget: &CellBudget) -> Staging {
    let attempt = |merge: WorkSize, limit: WorkSize, stages_max: u32| {
        let caps = Caps { merge, grow: merge.at_least(budget.share.scaled(2, 1)).at_most(limit) };
        Stager::new(topology, budget, caps).run(stages_max)
    };
    let mut limit = budget.limit;
    let mut best = loop {
        match attempt(limit, limit, budget.stages_max) {
            Some(stager) => break stager,
            None => limit = limit.scaled(5, 4),
        }
    };
    // A small cap can even save a stage, by keeping room for the merges on the longest path.
    let (mut merge, mut stages_max) = (budget.share.scaled(1, FINEST_PART), best.stages);
    while stages_max > 0 && !limit.fits(merge) {
        if let Some(stager) = attempt(merge.at_most(limit), limit, stages_max) {
            stages_max = stager.stages - 1;
            best = stager;
        }
        merge = merge.scaled(2, 1);
    }
    best.sink_leaves();
    best.finish(limit)
}

#[derive(Clone, Copy)]
struct Caps {
    /// For a reactor that joins several groups into one.
    merge: WorkSize,
    /// For a reactor that extends one group, which costs no parallelism.
    grow: WorkSize,
}

struct Stager<'a> {
    topology: &'a Topology,
    budget: &'a CellBudget,
    caps: Caps,
    /// Finished stages, and so the number of the open one.
    stages: u32,
    stage_of: Vec<u32>,
    /// How many of each reactor's inputs have not released it.
    waiting: Vec<u32>,
    /// Groups, as a union-find forest, with their sizes at the roots.
    parent: Vec<u32>,
    size: Vec<WorkSize>,
    /// A reader of each bundle, from the latest stage that reads it.
    claimed_by: Vec<Option<u32>>,
    /// Reactors of the open stage whose readers have not been looked at.
    admitted: VecDeque<u32>,
    /// Reactors that would merge groups. Those with the longest way to go come first.
    mergers: BinaryHeap<(u32, Reverse<u32>)>,
    deferred: Vec<u32>,
}

impl<'a> Stager<'a> {
    fn new(topology: &'a Topology, budget: &'a CellBudget, caps: Caps) -> Self {
        let all = 0..topology.len();
        Self {
            topology,
            budget,
            caps,
            stages: 0,
            stage_of: vec![UNSTAGED; all.len()],
            waiting: all.clone().map(|reactor| topology.inputs[reactor].len() as u32).collect(),
            parent: all.clone().collect(),
            size: all.clone().map(|reactor| budget.size_of(topology, reactor)).collect(),
            claimed_by: vec![None; topology.bundle_sources.len()],
            admitted: VecDeque::new(),
            mergers: BinaryHeap::new(),
            deferred: all.filter(|&reactor| topology.inputs[reactor].is_empty()).collect(),
        }
    }

    /// Stages every reactor, or gives up after `stages_max`.
    fn run(mut self, stages_max: u32) -> Option<Self> {
        while !self.deferred.is_empty() {
            if self.stages == stages_max {
                return None;
            }
            for reactor in std::mem::take(&mut self.deferred) {
                self.admit(reactor, &[]);
                self.join_source_sharers(reactor);
            }
            loop {
                if let Some(reactor) = self.admitted.pop_front() {
                    self.release_readers(reactor);
                } else if let Some((_, Reverse(reactor))) = self.mergers.pop() {
                    self.try_merge(reactor);
                } else {
                    break;
                }
            }
            self.stages += 1;
        }
        Some(self)
    }

    /// Readers that only extend the group join it all together or not at all. If a wide fan-out needs another stage
    /// anyway, a part of it would only burden this group.
    fn release_readers(&mut self, reactor: u32) {
        let topology = self.topology;
        let group = self.group(reactor);
        let mut growers = Vec::new();
        for &reader in &topology.readers[reactor] {
            self.waiting[reader as usize] -= 1;
            if self.waiting[reader as usize] > 0 {
                continue;
            }
            let is_open = |input: u32| self.stage_of[input as usize] == self.stages;
            if topology.inputs[reader].iter().any(|&input| is_open(input) && !topology.may_share(input, reader)) {
                self.deferred.push(reader);
            } else if topology.inputs[reader]
                .iter()
                .all(|&input| self.open_group(input).is_none_or(|other| other == group))
            {
                growers.push(reader);
            } else {
                self.mergers.push((topology.height[reader as usize], Reverse(reader)));
            }
        }
        if (self.size[group as usize] + self.size_of(&growers)).fits(self.caps.grow) {
            for &reader in &growers {
                self.admit(reader, &[group]);
            }
            // Only now, so that the room counted for the growers is not given away.
            growers.iter().for_each(|&reader| self.join_source_sharers(reader));
        } else {
            self.deferred.append(&mut growers);
        }
    }

    fn try_merge(&mut self, reactor: u32) {
        let inputs = &self.topology.inputs[reactor];
        let mut groups: Vec<u32> = inputs.iter().filter_map(|&input| self.open_group(input)).collect();
        groups.sort_unstable();
        groups.dedup();
        let cap = if groups.len() == 1 { self.caps.grow } else { self.caps.merge };
        if (self.size[reactor as usize] + self.size_of(&groups)).fits(cap) {
            self.admit(reactor, &groups);
            self.join_source_sharers(reactor);
        } else {
            self.deferred.push(reactor);
        }
    }

    fn admit(&mut self, reactor: u32, groups: &[u32]) {
        self.stage_of[reactor as usize] = self.stages;
        self.admitted.push_back(reactor);
        for &group in groups {
            self.unite(group, reactor);
        }
    }

    fn join_source_sharers(&mut self, reactor: u32) {
        let topology = self.topology;
        let mut shared = Vec::new();
        for &bundle in &topology.bundles[reactor] {
            match self.claimed_by[bundle as usize].and_then(|claimant| self.open_group(claimant)) {
                Some(group) if !topology.may_share(group, reactor) => {}
                Some(group) => shared.push((group, topology.bundle_sources[bundle as usize])),
                None => self.claimed_by[bundle as usize] = Some(reactor),
            }
        }
        shared.sort_unstable();
        for bundles in shared.chunk_by(|a, b| a.0 == b.0) {
            let groups = [self.group(bundles[0].0), self.group(reactor)];
            let sources: u64 = bundles.iter().map(|&(_, sources)| sources).sum();
            let cap = self.caps.grow.at_most(self.budget.share.scaled(3, 2));
            if sources >= SHARED_SOURCES_MIN && !self.budget.costly && self.size_of(&groups).fits(cap) {
                self.unite(groups[0], groups[1]);
            }
        }
    }

    /// A reactor that reads only sources moves to the one group that needs it, if that group receives those sources
    /// anyway. This saves a link for nothing. Afterwards `parent` names each reactor's group directly.
    fn sink_leaves(&mut self) {
        let topology = self.topology;
        let all = 0..topology.len();
        let mut group_of: Vec<u32> = all.clone().map(|reactor| self.group(reactor)).collect();
        let members = Lists::from_rows(group_of.iter().map(|&group| [group])).transposed(group_of.len());
        let bundles_of = |group| members[group].iter().flat_map(|&member| &topology.bundles[member]).copied();
        let received = Lists::from_rows(all.clone().map(bundles_of));
        for leaf in all.filter(|&reactor| topology.inputs[reactor].is_empty()) {
            let Some(&first) = topology.readers[leaf].first() else { continue };
            let group = group_of[first as usize];
            let size = self.size[group as usize] + self.budget.size_of(topology, leaf);
            if group != group_of[leaf as usize]
                && topology.may_share(leaf, first)
                && size.fits(self.caps.grow)
                && topology.readers[leaf].iter().all(|&reader| group_of[reader as usize] == group)
                && topology.bundles[leaf].iter().all(|bundle| received[group].binary_search(bundle).is_ok())
            {
                group_of[leaf as usize] = group;
                self.stage_of[leaf as usize] = self.stage_of[first as usize];
                self.size[group as usize] = size;
            }
        }
        self.parent = group_of;
    }

    fn finish(self, limit: WorkSize) -> Staging {
        let members = Lists::from_rows(self.parent.iter().map(|&group| [group])).transposed(self.parent.len());
        let stage_of_group = |group| members[group].first().map(|&member| self.stage_of[member as usize]);
        let stages = Lists::from_rows((0..members.len() as u32).map(stage_of_group)).transposed(self.stages as usize);
        Staging { stages, members, limit }
    }

    fn size_of(&self, groups: &[u32]) -> WorkSize {
        groups.iter().map(|&group| self.size[group as usize]).sum()
    }

    /// The reactor's group, if it is in the open stage.
    fn open_group(&mut self, reactor: u32) -> Option<u32> {
        (self.stage_of[reactor as usize] == self.stages).then(|| self.group(reactor))
    }

    fn group(&mut self, mut reactor: u32) -> u32 {
        while self.parent[reactor as usize] != reactor {
            let above = self.parent[self.parent[reactor as usize] as usize];
            self.parent[reactor as usize] = above;
            reactor = above;
        }
        reactor
    }

    fn unite(&mut self, a: u32, b: u32) {
        let (mut large, mut small) = (self.group(a) as usize, self.group(b) as usize);
        if self.size[large].reactors < self.size[small].reactors {
            (large, small) = (small, large);
        }
        if large != small {
            self.parent[small] = large as u32;
            self.size[large] = self.size[large] + self.size[small];
        }
    }
}
