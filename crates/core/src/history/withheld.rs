//! Keeps from clients the waves that a quarantine has changed after they may have been seen.

use super::evaluator::cone;
use crate::protocol::block::Quarantine;
use crate::protocol::view::Outlook;
use crate::types::{Refusal, Wave};
use wavefront_graph::SignalId;

/// The guard of one reader, whose waves rise.
#[derive(Default)]
pub struct Withheld {
    /// The `logged` waves of the quarantines that its signals were found not to depend on.
    cleared: Vec<Wave>,
}

fn all(outlook: &Outlook) -> impl Iterator<Item = &Quarantine> {
    outlook.view.quarantines.iter().filter(|quarantine| quarantine.is_withheld())
}

/// From this wave on, anybody can have a snapshot.
pub fn end(outlook: &Outlook) -> Wave {
    all(outlook).map(|quarantine| quarantine.logged).max().unwrap_or(0)
}

impl Withheld {
    /// A frame that is no snapshot also tells of the wave before it.
    pub fn check(
        &mut self,
        outlook: &Outlook,
        signals: &[SignalId],
        wave: Wave,
        is_snapshot: bool,
    ) -> Result<(), Refusal> {
        let graph = outlook.program.graph();
        for quarantine in all(outlook).filter(|it| (it.from..it.logged + Wave::from(!is_snapshot)).contains(&wave)) {
            if self.cleared.contains(&quarantine.logged) {
                continue;
            }
            // Under an earlier graph, any signal may have depended on it.
            let reactor = graph.find(&quarantine.reactor).filter(|_| quarantine.from > outlook.view.since);
            if reactor.is_none_or(|reactor| cone(graph, signals.iter().copied()).contains(&reactor)) {
                return Err(Refusal::HistoryGone { oldest: quarantine.logged });
            }
            self.cleared.push(quarantine.logged);
        }
        Ok(())
    }
}
