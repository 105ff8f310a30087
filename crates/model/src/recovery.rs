//! Sealing and recovery of erasure-coded blocks, under one fixed roster.
//!
//! A piece, once proposed, may reach any node at any later time or never, so the network needs no state.
//! An election is one step: a node's answer depends only on pieces from lower terms, which its promise
//! freezes, so gathering promises one by one would show a candidate nothing new.
//! Nodes are interchangeable and kept sorted, so a node's number in a step is its rank at that moment.

use clap::{Parser, ValueEnum, value_parser};
use stateright::{Model, Property};
use wavefront_core::rules::{Census, Mandate, holders_needed, mandate, minority};

use crate::{
    SAFETY,
    nodes::{NODES_MAX, Nodes},
};

const TERMS_MAX: usize = 5;
const WAVES_MAX: usize = 3;
/// No larger k has a save quorum within `NODES_MAX` nodes.
const K_MAX: usize = 3;

/// Recovery of erasure-coded blocks
#[derive(Parser, Clone, Debug)]
pub struct Recovery {
    /// Nodes in the roster
    #[arg(long, default_value_t = 5, value_parser = value_parser!(u8).range(1..=NODES_MAX as i64))]
    nodes: u8,
    /// The encodings that a leader may use for any block: pieces needed to rebuild it
    #[arg(short, default_value = "2", value_delimiter = ',', value_parser = value_parser!(u8).range(1..=K_MAX as i64))]
    k: Vec<u8>,
    /// Elections after the first leader's
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u8).range(1..TERMS_MAX as i64))]
    elections: u8,
    /// Length of the log
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u8).range(1..=WAVES_MAX as i64))]
    waves: u8,
    /// Nodes that may restart, of which a minority may lose their disks unnoticed
    #[arg(long, default_value_t = 0)]
    restarts: usize,
    /// A rule to drop
    #[arg(long)]
    without: Option<RecoveryRule>,
}

/// A rule that can be dropped.
#[derive(ValueEnum, Clone, Copy, Debug, PartialEq)]
pub enum RecoveryRule {
    /// A restarted node's promise does not show that a block is absent
    Suspects,
    /// A node refuses pieces from terms below its promise
    Sealing,
    /// A block needs k + f nodes, not only a majority
    CodedQuorum,
    /// Acknowledgements of different encodings do not add up
    OneEncoding,
    /// The term in which a block was last sent decides, not the term in which it was made
    Ballots,
    /// A recovered block must follow from the one before
    Parents,
}

/// A block of some wave, named by the terms that made it and its parent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Block {
    origin: u8,
    parent: u8,
}

/// One encoding of the block that the leader of `ballot` proposes for `wave`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Encoding {
    ballot: u8,
    wave: u8,
    k: u8,
}

impl Encoding {
    fn bit(self) -> u64 {
        1 << ((self.ballot as usize * WAVES_MAX + self.wave as usize) * K_MAX + self.k as usize - 1)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Health {
    #[default]
    NeverRestarted,
    Intact,
    /// The disk forgot its pieces and its promise, and nothing shows it.
    Erased,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct RecoveryNode {
    promised: u8,
    /// What the node ever acknowledged, as `Encoding::bit`s. It outlives the disk.
    acknowledged: u64,
    health: Health,
}

type Log = [Option<Block>; WAVES_MAX];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct RecoveryState {
    nodes: [RecoveryNode; NODES_MAX],
    /// Each leader's log: what it recovered, then blocks of its own.
    logs: [Log; TERMS_MAX],
    term: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum RecoveryStep {
    Sync { node: usize, piece: Encoding },
    Restart { node: usize, erased: bool },
    Elect { promisers: Nodes },
}

impl RecoveryState {
    fn block(&self, encoding: Encoding) -> Option<Block> {
        self.logs[encoding.ballot as usize][encoding.wave as usize]
    }
}

impl Recovery {
    fn keeps(&self, rule: RecoveryRule) -> bool {
        self.without != Some(rule)
    }

    fn all(&self) -> Nodes {
        (0..self.nodes as usize).collect()
    }

    /// The last leader only recovers: no later one could contradict what it sends.
    fn encodings(&self, state: &RecoveryState, wave: u8) -> impl Iterator<Item = Encoding> + Clone {
        (0..self.elections.min(state.term + 1))
            .flat_map(move |ballot| self.k.iter().map(move |&k| Encoding { ballot, wave, k }))
    }

    fn has_quorum(&self, state: &RecoveryState, encoding: Encoding) -> bool {
        let counted = match self.keeps(RecoveryRule::OneEncoding) {
            true => encoding.bit(),
            false => self.k.iter().fold(0, |bits, &k| bits | Encoding { k, ..encoding }.bit()),
        };
        let k = if self.keeps(RecoveryRule::CodedQuorum) { encoding.k as usize } else { 1 };
        state.nodes.iter().filter(|node| node.acknowledged & counted != 0).count()
            >= holders_needed(self.nodes as usize, k)
    }

    /// How many blocks the leader of `term` could call saved. An earlier leader's quorum for the same block counts.
    fn saved_waves(&self, state: &RecoveryState, term: u8) -> usize {
        let is_saved = |&wave: &u8| {
            let block = state.logs[term as usize][wave as usize];
            self.encodings(state, wave)
                .any(|e| e.ballot <= term && state.block(e) == block && self.has_quorum(state, e))
        };
        (0..self.waves).take_while(is_saved).count()
    }

    /// The block for `wave` that the promisers can decode and that follows `parent`, with the highest ballot.
    fn recover(&self, state: &RecoveryState, promisers: Nodes, wave: u8, parent: u8) -> Option<Block> {
        let holders = |e: Encoding| {
            promisers.filter(|n| state.nodes[n].health != Health::Erased && state.nodes[n].acknowledged & e.bit() != 0)
        };
        let sent = self.encodings(state, wave);
        // A block sent again in the same encoding has the same pieces, so they add up across ballots.
        let decodable = |block: Option<Block>| {
            self.k.iter().any(|&k| {
                let same = sent.clone().filter(|&e| e.k == k && state.block(e) == block);
                same.fold(Nodes::default(), |nodes, e| nodes | holders(e)).count() >= k as usize
            })
        };
        sent.clone()
            .filter(|&e| holders(e).count() > 0 && decodable(state.block(e)))
            .filter_map(|e| Some((e.ballot, state.block(e)?)))
            .filter(|(_, block)| block.parent == parent || !self.keeps(RecoveryRule::Parents))
            .max_by_key(|&(ballot, block)| if self.keeps(RecoveryRule::Ballots) { ballot } else { block.origin })
            .map(|(_, block)| block)
    }

    fn new_log(&self, state: &RecoveryState, promisers: Nodes, term: u8) -> Log {
        let mut log = Log::default();
        let mut parent = 0;
        let mut recovering = true;
        for wave in 0..self.waves {
            let found = self.recover(state, promisers, wave, parent).filter(|_| recovering);
            recovering = found.is_some();
            let block = found.unwrap_or(Block { origin: term, parent });
            parent = block.origin;
            log[wave as usize] = Some(block);
        }
        log
    }

    fn can_elect(&self, state: &RecoveryState, promisers: Nodes) -> bool {
        let suspects =
            promisers.filter(|n| state.nodes[n].health != Health::NeverRestarted && self.keeps(RecoveryRule::Suspects));
        let (voters, unverified) = ((promisers - suspects).count(), suspects.count());
        mandate([Census { members: self.nodes.into(), voters, unverified, ..Census::default() }; 2], None)
            != Mandate::None
    }

    /// Every log is one chain, and starts with all that any earlier leader saved.
    fn is_safe(&self, state: &RecoveryState) -> bool {
        (0..=state.term).all(|term| {
            let log = &state.logs[term as usize];
            let saved = self.saved_waves(state, term);
            log.iter().flatten().zip(log.iter().flatten().skip(1)).all(|(block, next)| next.parent == block.origin)
                && (term..=state.term).all(|later| state.logs[later as usize][..saved] == log[..saved])
        })
    }

    /// Whether the last leader has been elected, and the first wave in its log was made in term `origin`.
    fn ends_with(&self, state: &RecoveryState, origin: u8) -> bool {
        state.logs[self.elections as usize][0].is_some_and(|block| block.origin == origin)
    }
}

impl Model for Recovery {
    type State = RecoveryState;
    type Action = RecoveryStep;

    fn init_states(&self) -> Vec<RecoveryState> {
        let mut state = RecoveryState::default();
        state.logs[0] = self.new_log(&state, Nodes::default(), 0);
        vec![state]
    }

    fn actions(&self, state: &RecoveryState, steps: &mut Vec<RecoveryStep>) {
        let restarted = state.nodes.iter().filter(|node| node.health != Health::NeverRestarted).count();
        let erased = state.nodes.iter().filter(|node| node.health == Health::Erased).count();
        // A restarted node's acknowledgements do not count here. The other model readmits it.
        for node in self.all().iter().filter(|&n| state.nodes[n].health == Health::NeverRestarted) {
            let pieces = (0..self.waves).flat_map(|wave| self.encodings(state, wave));
            let accepted =
                pieces.filter(|piece| piece.ballot >= state.nodes[node].promised || !self.keeps(RecoveryRule::Sealing));
            steps.extend(accepted.map(|piece| RecoveryStep::Sync { node, piece }));
            if restarted < self.restarts {
                steps.push(RecoveryStep::Restart { node, erased: false });
                steps.extend(
                    (erased < minority(self.nodes as usize)).then_some(RecoveryStep::Restart { node, erased: true }),
                );
            }
        }
        if state.term < self.elections {
            let enough = Nodes::subsets(self.nodes as usize).filter(|&promisers| self.can_elect(state, promisers));
            steps.extend(enough.map(|promisers| RecoveryStep::Elect { promisers }));
        }
    }

    fn next_state(&self, before: &RecoveryState, step: RecoveryStep) -> Option<RecoveryState> {
        let mut state = *before;
        match step {
            RecoveryStep::Sync { node, piece } => {
                let node = &mut state.nodes[node];
                node.acknowledged |= piece.bit();
                node.promised = node.promised.max(piece.ballot);
            }
            RecoveryStep::Restart { node, erased } => {
                state.nodes[node].health = if erased { Health::Erased } else { Health::Intact };
            }
            RecoveryStep::Elect { promisers } => {
                state.term += 1;
                state.logs[state.term as usize] = self.new_log(before, promisers, state.term);
                promisers.iter().for_each(|node| state.nodes[node].promised = state.term);
            }
        }
        // A restarted node takes no more pieces, so its promise would only tell equal states apart.
        state.nodes.iter_mut().filter(|node| node.health != Health::NeverRestarted).for_each(|node| node.promised = 0);
        state.nodes[..self.nodes as usize].sort_unstable();
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, Self::is_safe),
            Property::<Self>::sometimes("a saved block is recovered", |model, state| {
                model.ends_with(state, 0) && model.saved_waves(state, 0) > 0
            }),
            Property::<Self>::sometimes("an unsaved block is replaced", |model, state| {
                model.ends_with(state, 1) && state.nodes.iter().any(|node| node.acknowledged != 0)
            }),
            Property::<Self>::sometimes("a recovered block is saved by its second leader", |model, state| {
                model.ends_with(state, 0) && model.saved_waves(state, 0) == 0 && model.saved_waves(state, 1) > 0
            }),
            Property::<Self>::sometimes("a block outlives a minority of its disks", |model, state| {
                let lost = state.nodes.iter().filter(|node| node.health == Health::Erased && node.acknowledged != 0);
                lost.count() == minority(model.nodes as usize) && model.ends_with(state, 0)
            }),
        ]
    }
}
