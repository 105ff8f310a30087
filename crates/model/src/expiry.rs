//! When a stretch of the history may be deleted, beside a sink's first commit in it and changes of the leader.
//!
//! A leader that has been replaced may act at any later time on what it knew, and any node may believe it.

use clap::{Parser, ValueEnum};
use stateright::{Model, Property};

pub const OWING: &str = "history that a saved commit holds is not deleted";

/// The expiry of history
#[derive(Parser, Clone, Debug)]
pub struct Expiry {
    /// Leaders after the first
    #[arg(long, default_value_t = 2)]
    elections: usize,
    /// A rule to drop
    #[arg(long)]
    without: Option<ExpiryRule>,
}

/// A rule that can be dropped.
#[derive(ValueEnum, Clone, Copy, Debug, PartialEq)]
pub enum ExpiryRule {
    /// A leader acts on its decision only once that wave is saved
    Saved,
    /// The wave has the decision, so that later leaders know of it
    Logged,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum ExpiryEntry {
    /// By the leader of this term.
    Expire(usize),
    /// Of a wave that its leader still offered.
    Commit,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct ExpiryState {
    term: usize,
    log: Vec<ExpiryEntry>,
    saved: usize,
    /// The terms whose leaders have decided that it is to go.
    deciders: Vec<usize>,
    is_deleted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ExpiryStep {
    Decide { term: usize },
    Delete { term: usize },
    Commit,
    Save,
    Elect { kept: usize },
}

impl Model for Expiry {
    type State = ExpiryState;
    type Action = ExpiryStep;

    fn init_states(&self) -> Vec<ExpiryState> {
        vec![ExpiryState::default()]
    }

    fn actions(&self, state: &ExpiryState, steps: &mut Vec<ExpiryStep>) {
        let next = |term| {
            if state.deciders.contains(&term) { ExpiryStep::Delete { term } } else { ExpiryStep::Decide { term } }
        };
        steps.extend((0..=state.term).map(next));
        steps.extend((!state.log.contains(&ExpiryEntry::Commit)).then_some(ExpiryStep::Commit));
        steps.extend((state.saved < state.log.len()).then_some(ExpiryStep::Save));
        if state.term < self.elections {
            steps.extend((state.saved..=state.log.len()).map(|kept| ExpiryStep::Elect { kept }));
        }
    }

    fn next_state(&self, before: &ExpiryState, step: ExpiryStep) -> Option<ExpiryState> {
        let (mut state, only_if) = (before.clone(), |is_possible: bool| is_possible.then_some(()));
        match step {
            // Its waves go nowhere, and it hears of no commit.
            ExpiryStep::Decide { term } if term < state.term => state.deciders.push(term),
            ExpiryStep::Decide { term } => {
                only_if(!state.log.contains(&ExpiryEntry::Commit))?;
                state.deciders.push(term);
                state.log.push(ExpiryEntry::Expire(term));
            }
            ExpiryStep::Delete { term } => {
                only_if(
                    state.log[..state.saved].contains(&ExpiryEntry::Expire(term))
                        || self.without == Some(ExpiryRule::Saved),
                )?;
                state.is_deleted = true;
            }
            ExpiryStep::Commit => {
                let mut known = if self.without == Some(ExpiryRule::Logged) { state.term } else { 0 }..=state.term;
                only_if(!known.any(|term| state.log.contains(&ExpiryEntry::Expire(term))))?;
                state.log.push(ExpiryEntry::Commit);
            }
            ExpiryStep::Save => state.saved += 1,
            ExpiryStep::Elect { kept } => {
                state.log.truncate(kept);
                state.term += 1;
            }
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(OWING, |_, it: &ExpiryState| {
                !(it.is_deleted && it.log[..it.saved].contains(&ExpiryEntry::Commit))
            }),
            Property::sometimes("history is deleted", |_, it: &ExpiryState| it.is_deleted),
            Property::sometimes("a commit outlives a lost decision", |_, it: &ExpiryState| {
                !it.deciders.is_empty() && it.log[..it.saved].contains(&ExpiryEntry::Commit)
            }),
        ]
    }
}
