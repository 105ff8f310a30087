//! Each wave's times, graph and batches, as the leaders logged them. The audit takes these only where no client was told, such
//! as after the first sink has lost its history.

use std::collections::BTreeMap;
use wavefront_core::{LoggedWave, Node, Term, Wave};
use wavefront_graph::{RuleSet, WaveTime};

/// Of two leaders that have held a wave, the greater has the one that is saved. A fork's leader is the lesser.
type Authority = (bool, Term);

#[derive(Default)]
pub(crate) struct Logged {
    waves: BTreeMap<Wave, (Authority, LoggedWave)>,
    /// How far each term's log has been read.
    read: BTreeMap<Term, Wave>,
}

impl Logged {
    pub fn look(&mut self, node: &Node, may_be_fork: bool) {
        let Some(term) = node.term_led() else { return };
        let (read, authority) = (self.read.entry(term).or_default(), (!may_be_fork, term));
        for logged @ LoggedWave { wave, .. } in node.log_after(*read) {
            *read = wave;
            if self.waves.get(&wave).is_none_or(|&(known, ..)| known < authority) {
                self.waves.insert(wave, (authority, logged));
            }
        }
    }

    pub(super) fn time(&self, wave: Wave) -> Option<WaveTime> {
        self.waves.get(&wave).map(|(_, logged)| logged.time)
    }

    pub(super) fn rule_set(&self, wave: Wave) -> Option<RuleSet> {
        self.waves.get(&wave).map(|(_, logged)| logged.rule_set)
    }

    pub(super) fn first_rule_set(&self) -> Option<RuleSet> {
        self.waves.values().next().map(|(_, logged)| logged.rule_set)
    }

    pub(super) fn graph_ids(&self, last: Wave) -> impl Iterator<Item = (Wave, u64)> {
        self.waves.range(..=last).map(|(&wave, (_, logged))| (wave, logged.graph_id))
    }

    /// The wave and index of a batch that was made after this wave. Or else the last wave that surely lacks it.
    pub(super) fn place(&self, writer: &str, seq: u64, after: Wave) -> Result<(Wave, u32), Wave> {
        let mut wave = after;
        loop {
            let batches = self.waves.get(&(wave + 1)).and_then(|(_, logged)| logged.batches.as_ref()).ok_or(wave)?;
            wave += 1;
            if let Some(index) = batches.iter().position(|it| it.0 == writer.as_bytes() && it.1 == seq) {
                return Ok((wave, index as u32));
            }
        }
    }
}
