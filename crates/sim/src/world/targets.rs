//! Turns a fault's target into machines, at the moment that it strikes.

use super::World;
use crate::random::Random;
use crate::scenario::{Count, Target, node_named};
use rand::seq::SliceRandom;

impl World<'_> {
    /// In order of preference, which matters when the fairness model spares some.
    pub(super) fn resolve(
        &self,
        target: &Target,
        count: Option<Count>,
        trigger: Option<usize>,
        random: &mut Random,
    ) -> Vec<usize> {
        let mut pool: Vec<usize> = (0..self.machines.len()).collect();
        pool.shuffle(random);
        pool.retain(|&node| !self.machines[node].retired);
        let leader = self.health.leader();
        let listed = || self.health.view.nodes.iter().filter(|entry| entry.up);
        let keepers = listed().filter(|entry| entry.keeper).filter_map(|entry| node_named(&entry.name));
        let keepers: Vec<usize> = leader.into_iter().chain(keepers.filter(|&node| Some(node) != leader)).collect();
        let mut chosen: Vec<usize> = match target {
            Target::Any => pool.iter().copied().take(1).collect(),
            Target::All => pool.clone(),
            Target::Leader => leader.into_iter().collect(),
            Target::Follower => {
                pool.retain(|&node| Some(node) != leader);
                pool.iter().copied().take(1).collect()
            }
            Target::Keepers => keepers.clone(),
            Target::Unharmed => {
                pool.retain(|&node| self.health.is_sound(node));
                let others = pool.iter().filter(|node| !keepers.contains(node));
                keepers.iter().chain(others).copied().collect()
            }
            Target::Busiest => listed()
                .max_by_key(|entry| entry.reactors)
                .and_then(|entry| node_named(&entry.name))
                .into_iter()
                .collect(),
            Target::Trigger => trigger.into_iter().collect(),
            Target::Zone(zone) => pool.iter().copied().filter(|&node| self.machines[node].zone == *zone).collect(),
            Target::Named(nodes) => nodes.clone(),
        };
        chosen.retain(|node| pool.contains(node));
        if let Some(count) = count {
            pool.retain(|node| !chosen.contains(node));
            chosen.extend(pool);
            chosen.truncate(count.of(self.health.roster_size_max()));
        }
        chosen
    }
}
