//! Keeps from clients the waves that a quarantine has changed after they may have been seen.

use super::evaluator::cone;
use crate::protocol::quarantine::Quarantine;
use crate::protocol::view::ClusterState;
use crate::types::{Refusal, Wave};
use wavefront_graph::SignalId;

/// The guard of one reader, whose waves rise.
#[derive(Default)]
pub struct Withheld {
    /// The `logged` waves of the quarantines that its signals were found not to depend on.
    cleared: Vec<Wave>,
}

fn all(cluster_state: &ClusterState) -> impl Iterator<Item = &Quarantine> {
    cluster_state.view.quarantines.iter().filter(|quarantine| quarantine.is_withheld())
}

/// From this wave on, anybody can have a snapshot.
pub fn end(cluster_state: &ClusterState) -> Wave {
    all(cluster_state).map(|quarantine| quarantine.logged).max().unwrap_or(0)
}

impl Withheld {
    /// A frame that is no snapshot also tells of the wave before it. `signals` gives them by their present numbers.
    pub fn check<S: AsRef<[SignalId]>>(
        &mut self,
        cluster_state: &ClusterState,
        signals: impl Fn() -> S,
        wave: Wave,
        is_snapshot: bool,
    ) -> Result<(), Refusal> {
        let graph = cluster_state.program.graph();
        for quarantine in
            all(cluster_state).filter(|it| (it.from..it.logged + Wave::from(!is_snapshot)).contains(&wave))
        {
            if self.cleared.contains(&quarantine.logged) {
                continue;
            }
            // Under an earlier graph, any signal may have depended on it.
            let struck = quarantine.struck(&cluster_state.program, quarantine.from);
            let is_struck = |signal: &SignalId| struck.binary_search(signal).is_ok();
            if struck.is_empty()
                || quarantine.from <= cluster_state.view.since
                || cone(graph, signals().as_ref().iter().copied()).iter().any(is_struck)
            {
                return Err(Refusal::HistoryGone { oldest: quarantine.logged });
            }
            self.cleared.push(quarantine.logged);
        }
        Ok(())
    }
}
