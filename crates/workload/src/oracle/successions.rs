//! Which replaced totals go on with their past wirings, as "Former inputs" in `docs/changes.md` has it.

use super::books::Books;
use super::rules::Facts;
use super::rules::definition::{Definition, Role};
use super::standard_kind;
use std::collections::{BTreeMap, BTreeSet};
use wavefront_graph::{Graph, RuleSet, SignalId};

/// A graph with the definitions of its signals.
type Edition<'a> = (&'a Graph, &'a [Definition]);

/// Each such signal of the new graph, with the one that it replaces. The facts are those before the edit.
pub fn successions(old: &Graph, facts: &Facts, new: &Graph) -> BTreeMap<SignalId, SignalId> {
    let (fresh, mut found, mut read) = (Books::new(new).facts, BTreeMap::new(), BTreeSet::new());
    let (before, after) = ((old, &facts.definitions[..]), (new, &fresh.definitions[..]));
    for id in new.ids().rev().filter(|_| new.rule_set() >= RuleSet::Five) {
        let Some(was) = old.find(new.name(id)) else { continue };
        if new.predecessor(id, old).is_none() {
            if !(read.contains(&was) && is_alike((before, was), (after, id))) {
                continue;
            }
            found.insert(id, was);
        }
        let reader = &facts.definitions[was.index()];
        read.extend(reader.listings.iter().map(|listing| listing.input));
        read.extend(parts_of_price(facts, reader).filter(|&it| it.index() < old.len() && old.kind(it) == "lookup"));
    }
    found
}

fn is_alike(((old, olds), was): (Edition, SignalId), ((new, news), id): (Edition, SignalId)) -> bool {
    let (before, after) = (&olds[was.index()], &news[id.index()]);
    let relay = before.role == Role::Relays && after.role == Role::Relays;
    let are_kin = match (standard_kind(old, was), standard_kind(new, id)) {
        ("linear", "sum") if after.is_float => false,
        ("sum" | "linear", "sum" | "linear") => relay && (before.is_float || !before.divides()),
        kinds => kinds == ("lookup", "lookup"),
    };
    let is_plain = |meter: SignalId| meter.index() < old.len() && old.per(meter).is_none();
    are_kin
        && old.per(was) == new.per(id)
        && (after.is_float || old.value_type(was) == new.value_type(id))
        && before.has_increments == after.has_increments
        && !(old.per(was).is_some() && before.listings.iter().any(|it| is_plain(it.input)))
}

/// All that its prices have ever read.
fn parts_of_price(facts: &Facts, bill: &Definition) -> impl Iterator<Item = SignalId> {
    let (mut found, mut unvisited) = (BTreeSet::new(), Vec::from_iter(bill.price.iter().flat_map(|it| it.all())));
    while let Some(&id) = unvisited.pop() {
        let definition = facts.definitions.get(id.index()).filter(|_| found.insert(id));
        unvisited.extend(definition.into_iter().flat_map(|it| it.form.all()).flat_map(|form| &form.inputs));
    }
    found.into_iter()
}
