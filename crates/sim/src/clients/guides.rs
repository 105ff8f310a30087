//! The first sink and the first writer do not choose their node. They are led to the one that owes service and has the
//! hardest time giving it, and stay there, as a client does that knows only one address.

use super::{Clients, Purpose};
use crate::world::ClientEnv;
use rand::seq::IteratorRandom;

impl Clients<'_> {
    /// A node that owes service, or failing that the next best.
    pub(super) fn serving_node(&mut self, env: &ClientEnv) -> usize {
        self.best_by(env, |node| env.health.duty.fitness(node))
    }

    fn best_by<R: Ord>(&mut self, env: &ClientEnv, rank: impl Fn(usize) -> R) -> usize {
        let nodes = 0..env.health.node_count();
        let best = nodes.clone().map(&rank).max();
        nodes.filter(|&node| Some(rank(node)) == best).choose(&mut self.random).expect("a cluster has a node")
    }

    /// Moves the guided clients, if another node suits them better.
    pub(super) fn guide(&mut self, env: &mut ClientEnv) {
        let all_at_leader = self.scenario.clients.at_leader == 1.0;
        for client in 0..self.seats.len() {
            let Some(node) = self.seats[client].guided_to else { continue };
            let (duty, leader) = (&env.health.duty, env.health.leader());
            let rank = |node: usize| {
                let is_cut_from_leader = leader.is_some_and(|leader| duty.is_broken(node, leader));
                (
                    duty.fitness(node),
                    all_at_leader && leader == Some(node),
                    is_cut_from_leader,
                    duty.has_broken_link(node),
                )
            };
            if (0..env.health.node_count()).any(|other| rank(other) > rank(node)) {
                self.seats[client].guided_to = Some(self.best_by(env, rank));
                self.subscribe_anew(env, client);
            }
        }
    }

    fn subscribe_anew(&mut self, env: &mut ClientEnv, client: usize) {
        let Some(index) = self.sinks.iter().position(|sink| sink.client == client) else { return };
        let sink = &mut self.sinks[index];
        if let Some(&Purpose::Stream { round, .. }) = self.calls.get(&sink.call).map(|call| &call.purpose) {
            sink.logic.handle_dropped(env.stage.now, round);
            self.poll_sink(env, index);
        }
    }
}
