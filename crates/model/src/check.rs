//! Runs a model and sums up what was found.

use std::{fmt, hash::Hash};

use stateright::{Checker, Expectation, HasDiscoveries, Model};

/// The name of the claim that the models of the log check.
pub const SAFETY: &str = "saved blocks survive";

/// The outcome of a search.
pub struct Report {
    /// Distinct states visited.
    pub states: usize,
    /// Steps that break a claim. Without any, the search was exhaustive.
    pub counterexample: Option<Vec<String>>,
    /// That claim.
    pub broken: Option<&'static str>,
    /// The model's notable situations that came up, which show that a pass is not vacuous.
    pub reached: Vec<&'static str>,
}

/// Searches breadth first, until a claim is broken or no state is left.
pub fn check<M>(model: M, threads: usize) -> Report
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Hash + PartialEq + Send + Sync,
    M::Action: Clone + PartialEq + fmt::Debug,
{
    let names = |expectation: Expectation| -> Vec<_> {
        model.properties().into_iter().filter(|it| it.expectation == expectation).map(|it| it.name).collect()
    };
    let (claims, mut reached) = (names(Expectation::Always), names(Expectation::Sometimes));
    let checker = model.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    let mut found = checker.discoveries();
    reached.retain(|name| found.contains_key(name));
    let broken = claims.into_iter().find(|name| found.contains_key(name));
    let path = broken.and_then(|name| found.remove(name));
    let steps = path.map(|path| path.into_actions().iter().map(|step| format!("{step:?}")).collect());
    Report { states: checker.unique_state_count(), counterexample: steps, broken, reached }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.broken.zip(self.counterexample.as_ref()) {
            None => write!(f, "safe in all {} states; reached: {}", self.states, self.reached.join(", ")),
            Some((claim, steps)) => {
                write!(f, "it is false that {claim} ({} states searched):\n  {}", self.states, steps.join("\n  "))
            }
        }
    }
}
