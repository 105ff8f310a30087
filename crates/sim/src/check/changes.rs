//! Finds the wave in which each change of the graph took effect, from what clients were told.

use super::ledger::Ledger;
use crate::editions::Editions;
use std::collections::BTreeSet;
use wavefront_core::Wave;

impl Ledger {
    pub fn on_applied(&mut self, wave: Wave, edition: usize) {
        self.applied.push((wave, edition));
    }

    /// The first wave of each graph, and the last wave whose graph is certain.
    pub(super) fn first_waves(&self, editions: &Editions) -> Result<(Vec<Wave>, Wave), String> {
        let mut seen: Vec<_> = self.sightings.iter().map(|it| (it.frame.wave, it.frame.program.graph_id())).collect();
        seen.extend(self.applied.iter().map(|&(wave, edition)| (wave, editions.graphs[edition].1)));
        let told: BTreeSet<Wave> = seen.iter().map(|&(wave, _)| wave).collect();
        seen.extend(self.logged.graph_ids(self.heard).filter(|(wave, _)| !told.contains(wave)));
        seen.sort_unstable();
        seen.dedup();
        let (mut firsts, mut last) = (vec![0], 0);
        for (wave, id) in seen {
            let Some(ahead) = editions.graphs[firsts.len() - 1..].iter().position(|&(_, own)| own == id) else {
                return Err(format!("wave {wave} was told with a graph that had been replaced, or was never applied"));
            };
            match (ahead, wave - last) {
                (0, _) => {}
                (1, 1) => firsts.push(wave),
                (_, 0 | 1) => return Err(format!("wave {wave} was told with two graphs, or skips one")),
                _ => return Ok((firsts, last)),
            }
            last = wave;
        }
        let is_final = firsts.len() == editions.graphs.len();
        Ok((firsts, if is_final { Wave::MAX } else { last }))
    }
}
