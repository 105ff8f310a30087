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
    without: Option<Rule>,
}

/// A rule that can be dropped.
#[derive(ValueEnum, Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A leader acts on its decision only once that wave is saved
    Saved,
    /// The wave has the decision, so that later leaders know of it
    Logged,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Entry {
    /// By the leader of this term.
    Expire(usize),
    /// Of a wave that its leader still offered.
    Commit,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    term: usize,
    log: Vec<Entry>,
    saved: usize,
    /// The terms whose leaders have decided that it is to go.
    deciders: Vec<usize>,
    is_deleted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Decide { term: usize },
    Delete { term: usize },
    Commit,
    Save,
    Elect { kept: usize },
}

impl Model for Expiry {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let next = |term| if state.deciders.contains(&term) { Step::Delete { term } } else { Step::Decide { term } };
        steps.extend((0..=state.term).map(next));
        steps.extend((!state.log.contains(&Entry::Commit)).then_some(Step::Commit));
        steps.extend((state.saved < state.log.len()).then_some(Step::Save));
        if state.term < self.elections {
            steps.extend((state.saved..=state.log.len()).map(|kept| Step::Elect { kept }));
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let (mut state, only_if) = (before.clone(), |is_possible: bool| is_possible.then_some(()));
        match step {
            // Its waves go nowhere, and it hears of no commit.
            Step::Decide { term } if term < state.term => state.deciders.push(term),
            Step::Decide { term } => {
                only_if(!state.log.contains(&Entry::Commit))?;
                state.deciders.push(term);
                state.log.push(Entry::Expire(term));
            }
            Step::Delete { term } => {
                only_if(state.log[..state.saved].contains(&Entry::Expire(term)) || self.without == Some(Rule::Saved))?;
                state.is_deleted = true;
            }
            Step::Commit => {
                let mut known = if self.without == Some(Rule::Logged) { state.term } else { 0 }..=state.term;
                only_if(!known.any(|term| state.log.contains(&Entry::Expire(term))))?;
                state.log.push(Entry::Commit);
            }
            Step::Save => state.saved += 1,
            Step::Elect { kept } => {
                state.log.truncate(kept);
                state.term += 1;
            }
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(OWING, |_, it: &State| !(it.is_deleted && it.log[..it.saved].contains(&Entry::Commit))),
            Property::sometimes("history is deleted", |_, it: &State| it.is_deleted),
            Property::sometimes("a commit outlives a lost decision", |_, it: &State| {
                !it.deciders.is_empty() && it.log[..it.saved].contains(&Entry::Commit)
            }),
        ]
    }
}
