//! When a replacement may be refused, as "Former inputs" in `docs/changes.md` has it.

use serde_json::Value as Json;
use std::collections::{BTreeMap, BTreeSet};
use wavefront_graph::{Data, Edited, Graph, SignalId, Value};

/// What the signals of a case have been through, by name.
#[derive(Default)]
pub struct History(BTreeMap<String, Past>);

#[derive(Default)]
struct Past {
    inputs: BTreeSet<String>,
    was_a_sum: bool,
    has_updates: bool,
    /// It has been edited, or has had an offset or an `initial`.
    may_differ_from_its_amounts: bool,
}

fn param(graph: &Graph, id: SignalId, name: &str) -> Option<i64> {
    serde_json::from_str::<Json>(graph.params(id)).ok()?[name].as_i64()
}

fn relays(graph: &Graph, id: SignalId) -> bool {
    !graph.is_source(id) && graph.is_total(id) && ["sum", "linear"].contains(&graph.kind(id))
}

/// Whether late readings still pass the signal of this name.
fn goes_on(name: &str, old: &Graph, new: &Graph) -> bool {
    let Some((was, id)) = old.find(name).zip(new.find(name)) else { return false };
    let (was_float, is_float) = (old.value_type(was) == f64::TYPE, new.value_type(id) == f64::TYPE);
    let are_kin = match (old.kind(was), new.kind(id)) {
        ("linear", "sum") if is_float => false,
        _ => relays(old, was) && relays(new, id) && !old.divides(was),
    };
    new.inherits(id, old, was)
        || (are_kin && (is_float || !was_float) && old.has_increments(was) == new.has_increments(id))
}

impl History {
    pub fn of(graph: &Graph) -> Self {
        let mut history = Self::default();
        history.note(graph);
        history
    }

    fn past(&mut self, name: &str) -> &mut Past {
        self.0.get_mut(name).expect("each graph is noted")
    }

    fn note(&mut self, graph: &Graph) {
        for id in graph.ids() {
            let past = self.0.entry(graph.name(id).into()).or_default();
            past.inputs.extend(graph.inputs(id).iter().map(|&input| graph.name(input).into()));
            past.was_a_sum |= relays(graph, id) && graph.kind(id) == "sum";
            past.may_differ_from_its_amounts |= match graph.is_source(id) {
                true => graph.is_total(id) && *graph.initial(id) != Value::Int(0),
                false => param(graph, id, "offset").is_some_and(|offset| offset != 0),
            };
        }
    }

    pub fn note_edit(&mut self, Edited { graph, plan, .. }: &Edited) {
        self.note(graph);
        for name in [&plan.added, &plan.replaced, &plan.rewired, &plan.retuned].into_iter().flatten() {
            self.past(name).may_differ_from_its_amounts = true;
        }
    }

    pub fn note_updates(&mut self, graph: &Graph, signals: impl Iterator<Item = SignalId>) {
        signals.for_each(|id| self.past(graph.name(id)).has_updates = true);
    }

    /// The signal, and all that have ever reached it through those that `pass`.
    fn behind<'a>(&'a self, first: &'a str, pass: impl Fn(&str) -> bool) -> BTreeSet<&'a str> {
        let (mut found, mut unvisited) = (BTreeSet::new(), vec![first]);
        while let Some(name) = unvisited.pop() {
            if found.insert(name) && (name == first || pass(name)) {
                unvisited.extend(self.0[name].inputs.iter().map(String::as_str));
            }
        }
        found
    }

    pub fn justifies(&self, refusal: &str, old: &Graph, Edited { graph: new, .. }: &Edited) -> bool {
        let [_, name, problem, ref rest @ ..] = Vec::from_iter(refusal.split('"'))[..] else { return false };
        let Some((was, id)) = old.find(name).zip(new.find(name)) else { return false };
        let (behind, goes_on) = (self.behind(name, |_| true), |name: &str| goes_on(name, old, new));
        if old.is_source(was) || !old.is_total(was) || !behind.iter().any(|&it| self.0[it].has_updates) {
            return false;
        }
        if let [keeper, _] = *rest {
            let relayed = |name: &str| old.find(name).is_some_and(|it| relays(old, it));
            return problem.ends_with("late readings would not reach ")
                && !goes_on(name)
                && behind.iter().any(|it| goes_on(it) && old.find(it).is_some_and(|it| old.is_source(it)))
                && (goes_on(keeper) && !relayed(keeper))
                && self.behind(keeper, |it| relayed(it) && goes_on(it)).contains(name);
        }
        let stays = |&input: &SignalId| new.inputs(id).iter().any(|&it| new.predecessor(it, old) == Some(input));
        problem.contains("a divisor needs the sum of its amounts")
            && (relays(new, id) && new.value_type(id) == i64::TYPE && self.0[name].was_a_sum)
            && param(new, id, "divisor").is_some_and(|divisor| divisor != 1)
            && (behind.iter().any(|&it| self.0[it].may_differ_from_its_amounts) || !old.inputs(was).iter().all(stays))
    }
}
