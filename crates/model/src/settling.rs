//! One blob of the state, through lost disks and changes of the members that end without writing it again.
//!
//! [`crate::rosters`] shows that elections need only a checkpoint from after a change. That checkpoint may still name this
//! older blob. Here the leader judges by what the members last told, which a lost or rotten disk has made false.

use clap::{Parser, ValueEnum};
use stateright::{Model, Property};
use wavefront_core::rules::{holders_needed, is_covered, keeps_minority, minority};

use crate::nodes::Nodes;

pub const SURVIVAL: &str = "the state outlives any minority";

/// The end of a change, by refill or by renewal
#[derive(Parser, Clone, Debug)]
pub struct Settling {
    /// The first members, as digits
    #[arg(long, default_value = "01234")]
    members: Nodes,
    /// Sets of members that the leader may change to
    #[arg(long, value_delimiter = ',')]
    targets: Vec<Nodes>,
    /// Of the code that the blob was saved in
    #[arg(short, default_value_t = 2)]
    k: usize,
    /// A rule to drop
    #[arg(long)]
    without: Option<SettlingRule>,
}

/// A rule that can be dropped.
#[derive(ValueEnum, Clone, Copy, Debug, PartialEq)]
pub enum SettlingRule {
    /// A node votes again only once the blob is covered
    Readmission,
    /// The sides change only once the new one covers the blob
    NewSide,
    /// A change that lowers the minority writes the blob again
    Minority,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SettlingState {
    sides: [Nodes; 2],
    k: usize,
    holders: Nodes,
    /// Those that have last told that they hold it.
    told: Nodes,
    /// Their disks have lost something, and they have not voted since.
    harmed: Nodes,
    down: Nodes,
    /// Whether it was written again under the present sides, and whether it ever was.
    is_renewed: bool,
    was_renewed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum SettlingStep {
    /// Its machine is gone.
    Lose(usize),
    /// It runs on, and nobody notices.
    Rot(usize),
    /// It is up, and says what it has.
    Tell(usize),
    Refill(usize),
    Readmit(usize),
    Renew(usize),
    Begin(Nodes),
    Finish,
}

impl SettlingState {
    fn members(&self) -> Nodes {
        self.sides[0] | self.sides[1]
    }

    fn is_covered_by(&self, holders: Nodes, k: usize) -> bool {
        is_covered(self.sides.map(|side| (side.count(), (side & holders).count())), k)
    }
}

impl Settling {
    fn has(&self, rule: SettlingRule) -> bool {
        self.without != Some(rule)
    }

    fn may_finish(&self, state: &SettlingState) -> bool {
        let [old, new] = state.sides;
        let keeps_minority = keeps_minority(old.count(), new.count(), ((old - new) & state.down).count());
        let is_covered = state.is_covered_by(state.told, state.k) || !self.has(SettlingRule::NewSide);
        old != new && (state.is_renewed || (is_covered && (keeps_minority || !self.has(SettlingRule::Minority))))
    }
}

impl Model for Settling {
    type State = SettlingState;
    type Action = SettlingStep;

    fn init_states(&self) -> Vec<SettlingState> {
        let needed = holders_needed(self.members.count(), self.k);
        let holders = self.members.filter(|node| self.members.iter().take(needed).any(|it| it == node));
        let (sides, (harmed, down, is_renewed, was_renewed)) = ([self.members; 2], Default::default());
        vec![SettlingState { sides, k: self.k, holders, told: holders, harmed, down, is_renewed, was_renewed }]
    }

    fn actions(&self, state: &SettlingState, steps: &mut Vec<SettlingStep>) {
        let of_nodes =
            [SettlingStep::Lose, SettlingStep::Rot, SettlingStep::Tell, SettlingStep::Refill, SettlingStep::Readmit];
        steps.extend(state.members().iter().flat_map(|node| of_nodes.map(|step| step(node))));
        steps
            .extend((1..=self.k).map(SettlingStep::Renew).chain(self.targets.iter().copied().map(SettlingStep::Begin)));
        steps.push(SettlingStep::Finish);
    }

    fn next_state(&self, before: &SettlingState, step: SettlingStep) -> Option<SettlingState> {
        let (mut state, only_if) = (before.clone(), |is_possible: bool| is_possible.then_some(()));
        match step {
            SettlingStep::Lose(node) | SettlingStep::Rot(node) => {
                state.holders.set(node, false);
                state.harmed.set(node, true);
                state.down.set(node, before.down.has(node) || step == SettlingStep::Lose(node));
                only_if(state.sides.iter().all(|&side| (side & state.harmed).count() <= minority(side.count())))?;
            }
            SettlingStep::Tell(node) => {
                state.down.set(node, false);
                state.told.set(node, before.holders.has(node));
            }
            SettlingStep::Refill(node) => {
                only_if(!before.down.has(node) && !before.told.has(node))?;
                state.holders.set(node, true);
                state.told.set(node, true);
            }
            SettlingStep::Readmit(node) => {
                only_if(!before.down.has(node) && before.told.has(node) == before.holders.has(node))?;
                only_if(before.is_covered_by(before.told, before.k) || !self.has(SettlingRule::Readmission))?;
                state.harmed.set(node, false);
            }
            SettlingStep::Renew(k) => {
                let up = before.members() - before.down;
                only_if(before.is_covered_by(up, k))?;
                state = SettlingState { k, holders: up, told: up, is_renewed: true, was_renewed: true, ..state };
            }
            SettlingStep::Begin(target) => {
                only_if(before.sides[0] == before.sides[1] && before.sides[0] != target)?;
                (state.sides[1], state.is_renewed) = (target, false);
            }
            SettlingStep::Finish => {
                only_if(self.may_finish(before))?;
                let new = before.sides[1];
                state.sides = [new; 2];
                for nodes in [&mut state.holders, &mut state.told, &mut state.harmed, &mut state.down] {
                    *nodes = *nodes & new;
                }
            }
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SURVIVAL, |_, state: &SettlingState| state.holders.count() >= state.k),
            Property::sometimes("a node that lacks the blob votes again", |model: &Self, state: &SettlingState| {
                let has_lost = |node| model.init_states()[0].holders.has(node) && !state.holders.has(node);
                !state.was_renewed && state.harmed.count() == 0 && state.members().iter().any(has_lost)
            }),
            Property::sometimes("the members change without a renewal", |model: &Self, state: &SettlingState| {
                !state.was_renewed && state.sides[0] != model.members
            }),
        ]
    }
}
