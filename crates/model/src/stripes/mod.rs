//! One stripe of sealed pages, coded once and outside the checkpoint's floor, and the members that hold its fragments.
//!
//! Faults, repairs and elections have no bound. The log is taken as given: a roster or a checkpoint takes effect in one
//! step. One stripe is enough, since a further one only makes the leader wait longer.

mod judging;
mod state;
mod steps;

use std::str::FromStr;

use clap::{Parser, ValueEnum};
use stateright::{Model, Property};
use wavefront_core::rules::minority;

pub use self::state::StripeState;
use self::state::{CODES, Fragment, NODES_MAX, StripeHarm, StripeNode, StripeRole, Word};
pub use self::steps::StripeStep;

pub const SURVIVAL: &str = "a stripe that a saved checkpoint names can be rebuilt";
pub const TRUTH: &str = "can_lose tells the truth";
pub const THRIFT: &str = "repair moves only what is missing";
pub const PROGRESS: &str = "repair ends every change, and makes all present members replicas";

/// The holders of a stripe of sealed pages
#[derive(Parser, Clone, Debug)]
pub struct Stripes {
    /// How many members there are at first
    #[arg(long, default_value_t = 5)]
    members: usize,
    /// How many fragments rebuild the stripe. With a second number, it may be coded again with that
    #[arg(short, value_delimiter = ',', default_value = "2")]
    k: Vec<usize>,
    /// The changes of the members, in order, each as JOINERS:LEAVERS. Any nodes may be those
    #[arg(long, value_delimiter = ',')]
    changes: Vec<StripeChange>,
    /// A rule to drop
    #[arg(long)]
    without: Option<StripeRule>,
    /// Check only that the stripe survives. Other claims often break some steps before it is lost
    #[arg(long)]
    survival_only: bool,
}

#[derive(Clone, Copy, Debug)]
struct StripeChange {
    joiners: usize,
    leavers: usize,
}

impl FromStr for StripeChange {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(joiners, leavers): (&str, &str)| {
            Some(Self { joiners: joiners.parse().ok()?, leavers: leavers.parse().ok()? })
        };
        text.split_once(':').and_then(parse).ok_or("expected JOINERS:LEAVERS, such as 1:0")
    }
}

/// A rule that can be dropped.
#[derive(ValueEnum, Clone, Copy, Debug, PartialEq)]
pub enum StripeRule {
    /// A checkpoint names a stripe only once k + f members hold it, and not just a majority
    CodedQuorum,
    /// A member that lacks a stripe is a replica only while k + f others hold it
    Replicas,
    /// A member that the leader has not heard from is not one of those others
    SilenceLacks,
    /// Only the listing of a node's present run counts, and no record of what it once held
    Runs,
    /// A fragment counts only if it is the one for its holder's slot
    Slots,
    /// A fragment is listed only once it is synced
    SyncFirst,
    /// Repair checks what it has rebuilt against the stripe's hash
    Checksums,
    /// A new leader judges nothing before it has read the catalog
    CatalogFirst,
    /// The stripes of a checkpoint that is not saved yet are needed too
    UnsavedStripes,
    /// A replaced code is needed until the checkpoint that replaces it is saved
    OldCode,
    /// A change of the members ends only once the new side holds every stripe
    Handover,
    /// That takes k + f holders, even if it has fewer members than that
    Width,
    /// It does not wait for members that are gone
    GoneExcused,
    /// But it does for those that the leader has yet to hear
    OnlyGoneExcused,
    /// And for those that are silent, unless joiners make up for the leavers
    SilenceIsNoLoss,
    /// Before a member leaves, the holders read their fragments
    Audit,
    /// A drain that would wait for members that are gone gives the stripe a narrower code
    Narrowing,
    /// Repair sends a node nothing before its listing has come
    ListingFirst,
}

impl Stripes {
    fn keeps(&self, rule: StripeRule) -> bool {
        self.without != Some(rule)
    }

    /// Learners are not relied on, and neither are members that are gone.
    fn survives(&self, state: &StripeState) -> bool {
        let is_source = |node: &StripeNode, code| {
            node.role != StripeRole::Learner && node.word != Word::Gone && node.can_give(code)
        };
        state.saved.is_none_or(|code| state.tally(|node| is_source(node, code)) >= self.k[code])
    }

    /// Losing that many replicas leaves `k`. Only harm that the leader has yet to hear of may count against it.
    fn is_truthful(&self, state: &StripeState) -> bool {
        state.saved.zip(self.can_lose(state)).is_none_or(|(code, spare)| {
            let counts = |node: &StripeNode| node.can_give(code) || node.harm == StripeHarm::Unreported;
            state.tally(|node| self.is_replica(state, node) && counts(node)) >= self.k[code] + spare
        })
    }

    fn heals(&self, state: &StripeState) -> bool {
        let (model, state) = self.healed(*state);
        let is_behind =
            |node: &StripeNode| node.has_joined() && node.word != Word::Gone && !model.is_replica(&state, node);
        !state.is_joint() && state.tally(is_behind) == 0
    }
}

impl Model for Stripes {
    type State = StripeState;
    type Action = StripeStep;

    fn init_states(&self) -> Vec<StripeState> {
        let grow = |size: &mut usize, change: &StripeChange| {
            let joint = *size + change.joiners;
            *size = joint.checked_sub(change.leavers).filter(|&left| left > 0).expect("some member must stay");
            Some(joint)
        };
        let count = self.changes.iter().scan(self.members, grow).fold(self.members, usize::max);
        assert!(count <= NODES_MAX && self.k.len() <= CODES, "at most {NODES_MAX} nodes and {CODES} codes");
        let mut all = [StripeNode::default(); NODES_MAX];
        all[..self.members].iter_mut().for_each(|node| node.role = StripeRole::Full);
        vec![StripeState {
            all,
            count,
            saved: None,
            is_written: false,
            has_catalog: true,
            changes: 0,
            has_wasted: false,
        }]
    }

    fn actions(&self, state: &StripeState, steps: &mut Vec<StripeStep>) {
        self.steps(state, steps);
    }

    fn next_state(&self, state: &StripeState, step: StripeStep) -> Option<StripeState> {
        self.take(state, step)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(SURVIVAL, Self::survives),
            Property::always(TRUTH, Self::is_truthful),
            Property::always(THRIFT, |_, state: &StripeState| !state.has_wasted),
            Property::always(PROGRESS, Self::heals),
            Property::sometimes("only k fragments are left", |model: &Self, state: &StripeState| {
                state.saved.is_some_and(|code| state.tally(|node| node.can_give(code)) == model.k[code])
            }),
            Property::sometimes(
                "can_lose is whole, though a member lacks its fragment",
                |model: &Self, state: &StripeState| {
                    let lacks = |code: usize| {
                        state.tally(|node| node.has_joined() && node.fragments[code] == Fragment::Missing) > 0
                    };
                    state.saved.is_some_and(lacks)
                        && model.can_lose(state) == Some(minority(state.tally(StripeNode::has_joined)))
                },
            ),
            Property::sometimes("the stripe is coded again", |_, state: &StripeState| state.saved == Some(1)),
            Property::sometimes("the last change hands the stripe over", |model: &Self, state: &StripeState| {
                let is_last = state.is_joint() && state.changes + 1 == model.changes.len();
                is_last && state.saved.is_some() && model.may_finish(state)
            }),
            Property::sometimes("a change waits for repair", |model: &Self, state: &StripeState| {
                let is_heard = state.has_catalog && state.nodes().iter().all(StripeNode::is_heard);
                state.is_joint() && is_heard && !model.may_finish(state)
            }),
        ];
        properties.retain(|property| property.name == SURVIVAL || !self.survival_only);
        properties
    }
}
