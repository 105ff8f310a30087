//! Keeps from clients the waves that a quarantine has changed after they may have been seen.

use super::evaluator::cone;
use super::playback::Playback;
use crate::protocol::Selection;
use crate::protocol::quarantine::Quarantine;
use crate::protocol::view::ClusterState;
use crate::types::{Refusal, Wave};
use std::collections::BTreeSet;

/// The guard of one reader, whose waves rise.
#[derive(Default)]
pub struct Withheld {
    /// The `logged` waves of the quarantines that its signals were found not to depend on.
    cleared: BTreeSet<Wave>,
}

fn all(cluster_state: &ClusterState) -> impl Iterator<Item = &Quarantine> {
    cluster_state.view.quarantines.iter().filter(|quarantine| quarantine.is_withheld())
}

/// From this wave on, anybody can have a snapshot.
pub fn end(cluster_state: &ClusterState) -> Wave {
    all(cluster_state).map(|quarantine| quarantine.logged).max().unwrap_or(0)
}

impl Withheld {
    /// Only the graph of a quarantine's own waves tells what depended on it, and a playback has been through that.
    pub fn learn_from(&mut self, playback: &Playback) {
        self.cleared.extend(&playback.spared);
    }

    /// The same for a reader of the runners. The selection is on the program of this wave.
    pub fn learn_of(
        &mut self,
        cluster_state: &ClusterState,
        Selection { program, signals, .. }: &Selection,
        wave: Wave,
    ) {
        for quarantine in all(cluster_state).filter(|it| it.withholds(wave, false)) {
            if !self.cleared.contains(&quarantine.logged)
                && quarantine.spares(program, &cone(program.graph(), signals.iter().copied()))
            {
                self.cleared.insert(quarantine.logged);
            }
        }
    }

    pub fn check(&self, cluster_state: &ClusterState, wave: Wave, is_snapshot: bool) -> Result<(), Refusal> {
        let found = all(cluster_state).find(|it| it.withholds(wave, is_snapshot) && !self.cleared.contains(&it.logged));
        found.map_or(Ok(()), |quarantine| Err(Refusal::HistoryGone { oldest: quarantine.logged }))
    }
}
