//! Runs a model and sums up what was found.

use std::{fmt, hash::Hash};

use stateright::{Checker, Expectation, HasDiscoveries, Model};

/// The name of the property that must hold in every state.
pub const SAFETY: &str = "saved blocks survive";

/// The outcome of a search.
pub struct Report {
    /// Distinct states visited.
    pub states: usize,
    /// Steps that lose a saved block. Without any, the search was exhaustive.
    pub counterexample: Option<Vec<String>>,
    /// The model's notable situations that came up, which show that a pass is not vacuous.
    pub reached: Vec<&'static str>,
}

/// Searches breadth first, until a saved block is lost or no state is left.
pub fn check<M>(model: M, threads: usize) -> Report
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Hash + PartialEq + Send + Sync,
    M::Action: Clone + PartialEq + fmt::Debug,
{
    let situations = model.properties().into_iter().filter(|property| property.expectation == Expectation::Sometimes);
    let mut reached: Vec<_> = situations.map(|property| property.name).collect();
    let checker = model.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    let mut found = checker.discoveries();
    reached.retain(|name| found.contains_key(name));
    let steps = found.remove(SAFETY).map(|path| path.into_actions().iter().map(|step| format!("{step:?}")).collect());
    Report { states: checker.unique_state_count(), counterexample: steps, reached }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.counterexample {
            None => write!(f, "safe in all {} states; reached: {}", self.states, self.reached.join(", ")),
            Some(steps) => {
                write!(f, "the claim is broken ({} states searched):\n  {}", self.states, steps.join("\n  "))
            }
        }
    }
}
