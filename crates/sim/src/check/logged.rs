//! Each wave's times and graph, as the leaders logged them. The audit takes these only where no client was told, such
//! as after the first sink has lost its history.

use std::collections::BTreeMap;
use wavefront_core::{Node, Term, Wave};
use wavefront_graph::WaveTime;

/// Of two leaders that have held a wave, the greater has the one that is saved. A fork's leader is the lesser.
type Authority = (bool, Term);

#[derive(Default)]
pub(crate) struct Logged {
    waves: BTreeMap<Wave, (Authority, WaveTime, u64)>,
    /// How far each term's log has been read.
    read: BTreeMap<Term, Wave>,
}

impl Logged {
    pub fn look(&mut self, node: &Node, may_be_fork: bool) {
        let Some(term) = node.term_led() else { return };
        let (read, authority) = (self.read.entry(term).or_default(), (!may_be_fork, term));
        for (wave, time, graph_id) in node.log_after(*read) {
            *read = wave;
            if self.waves.get(&wave).is_none_or(|&(known, ..)| known < authority) {
                self.waves.insert(wave, (authority, time, graph_id));
            }
        }
    }

    pub(super) fn time(&self, wave: Wave) -> Option<WaveTime> {
        self.waves.get(&wave).map(|&(_, time, _)| time)
    }

    pub(super) fn graph_ids(&self, last: Wave) -> impl Iterator<Item = (Wave, u64)> {
        self.waves.range(..=last).map(|(&wave, &(.., graph_id))| (wave, graph_id))
    }
}
