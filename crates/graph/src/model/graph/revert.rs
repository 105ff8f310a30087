//! Takes one change of the log back, and leaves all others as they are.

use super::dates::Overwritten;
use super::undo::canonical;
use crate::types::error::excerpt;
use crate::{Edit, Graph, GraphError, Retune, RuleSet};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// What a revert needs to know beside its change's edit and undo.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Aftermath {
    /// An edit that is in force for as long as the undo takes back no other change. By default it is the edit itself.
    redo: Option<Edit>,
    /// The change that this one has reverted.
    reverts: Option<u64>,
    /// `None` if that was too large to keep.
    overwritten: Option<Overwritten>,
}

/// Makes an edit the revert of a change.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reverting {
    change: u64,
    pub(super) overwritten: Option<Overwritten>,
}

/// An entry of the log of changes.
pub struct PastChange {
    pub id: u64,
    pub time_ms: u64,
    pub from_ms: Option<u64>,
    /// The edit and its undo, unless they were too large to keep.
    pub edits: Option<(Edit, Edit)>,
    /// Version 6 kept none.
    pub aftermath: Option<Aftermath>,
}

/// The edits that take a change back.
pub struct Revert {
    pub edit: Edit,
    /// A dated edit needs the past of the signals that it disconnects, so an undated one removes them afterwards.
    pub removal: Option<Edit>,
}

impl Aftermath {
    #[must_use]
    pub fn without_dates(self) -> Self {
        Self { overwritten: None, ..self }
    }
}

impl Graph {
    /// `new` is what `edit` has made of this graph. Gives the undo, and what else a revert will need.
    #[doc(hidden)]
    pub fn aftermath_of(&self, edit: &Edit, new: &Graph) -> (Edit, Option<Aftermath>) {
        if self.rule_set() < RuleSet::Seven {
            return (self.undo_of(edit, new), None);
        }
        let plain = Edit { reverting: None, ..edit.clone() };
        let mut redo = self.narrowed(plain.clone(), new);
        let undo = self.undo_of(&redo, new);
        for name in undo.reactors.iter().map(|it| &it.name) {
            let is_whole = redo.reactors.iter().any(|it| it.name == *name);
            if let Some(id) = new.find(name).filter(|&id| !is_whole && !new.is_source(id)) {
                redo.rewire.retain(|it| it.name != *name);
                redo.reactors.push(new.reactor_spec(id));
            }
        }
        let (redo, reverts) = (Some(redo).filter(|it| *it != plain), edit.reverting.as_ref().map(|it| it.change));
        (undo, Some(Aftermath { redo, reverts, overwritten: Some(new.overwritten(self)) }))
    }

    /// The `log` has the changes that led to this graph, the newest first.
    #[doc(hidden)]
    pub fn revert(&self, log: &[PastChange], id: u64, from_ms: Option<u64>) -> Result<Revert, GraphError> {
        let place = log.iter().position(|change| change.id == id);
        let unknown = || GraphError::new(format!("the log has no change {id}: `wavefront graph log` lists them"));
        let (later, rest) = log.split_at(place.ok_or_else(unknown)?);
        let (change, refusal) = (&rest[0], |problem: String| GraphError::new(format!("change {id} {problem}")));
        let too_large = || refusal("was too large to keep: apply the earlier graph's file instead".into());
        let (edit, undo) = change.edits.as_ref().ok_or_else(too_large)?;
        if let (Some(held_ms), None) = (change.from_ms, from_ms) {
            let held = flag_date(held_ms);
            return Err(refusal(format!("holds from {held}, so give a date: --from {held} takes all of it back")));
        }
        let stale = |detail| refusal(format!("is no longer in force as it was made, so take {detail}"));
        let redo = change.aftermath.as_ref().and_then(|it| it.redo.as_ref()).unwrap_or(edit);
        let redo = self.in_present_order(redo.clone());
        let plan = self.edited(&redo).map_err(|error| stale(format!("the later changes back first: {error}")))?.plan;
        if !plan.is_empty() {
            let parts = plan.to_string();
            return Err(stale(format!("the later changes back first. These parts differ from it:\n{}", parts.trim())));
        }
        let overwritten = change.aftermath.as_ref().and_then(|it| it.overwritten.clone());
        let subjects = undo.subjects();
        // The present graph tells nothing of other dates, nor of what an earlier release's undo names beyond its edit.
        let is_doubtful = |name: &str| {
            self.find(name).is_some_and(|id| self.has_dates(id))
                || (change.aftermath.is_none() && undo.reactors.iter().any(|it| it.name == name))
        };
        let shared = |other: &PastChange| {
            if let Some(name) = self.reweighs_a_successor(undo, &other.edits.as_ref()?.1) {
                return Some((other.id, excerpt(name)));
            }
            let theirs = other.edits.as_ref()?.1.subjects();
            let is_shared = |&&(name, part): &&RevertSubject| {
                let mut parts = theirs.range((name, None)..).take_while(|it| it.0 == name);
                parts.any(|it| part.is_none() || it.1.is_none() || it.1 == part) && is_doubtful(name)
            };
            Some((other.id, excerpt(subjects.iter().find(is_shared)?.0)))
        };
        if let Some((other, name)) = standing(later).into_iter().find_map(shared) {
            return Err(stale(format!("change {other} back first, which has altered the same part of {name:?}")));
        }
        let date_ms = from_ms.unwrap_or(log[0].time_ms);
        let mut hidden =
            rest[1..].iter().filter(|it| overwritten.is_none() && it.from_ms.unwrap_or(it.time_ms) > date_ms);
        if let Some((other, name)) = hidden.find_map(shared) {
            return Err(refusal(format!(
                "may have overwritten what change {other} gave {name:?}, and the log has no record of that: make an \
                 edit for each date instead, as `wavefront graph log --json` has them"
            )));
        }
        let reverting = (self.rule_set() >= RuleSet::Seven).then_some(Reverting { change: id, overwritten });
        let mut edit = Edit { reverting, ..undo.clone() };
        let removal = undo.removal().filter(|_| from_ms.is_some());
        if removal.is_some() {
            (edit.remove, edit.remove_keys) = Default::default();
        }
        Ok(Revert { edit, removal })
    }

    /// A revert may bring an input back in another place, where all places mean the same.
    fn in_present_order(&self, mut edit: Edit) -> Edit {
        for spec in &mut edit.reactors {
            let Some(id) = self.find(&spec.name).filter(|&id| !self.is_source(id)) else { continue };
            let (kind, present) = (&self.setup(id).kind, self.reactor_spec(id).inputs);
            if canonical(kind, present.clone()) == canonical(kind, spec.inputs.clone()) {
                spec.inputs = present;
            }
        }
        edit
    }

    /// A total in which the first undo would change the weight of an input that the second takes out again.
    fn reweighs_a_successor<'a>(&self, undo: &'a Edit, later: &Edit) -> Option<&'a str> {
        let reweighs = |Retune { name, params }: &Retune| {
            let id = self.find(name).filter(|&id| self.has_dated_wiring(id))?;
            let param = self.setup(id).kind.traits.weights?;
            let (back, present) = (params.get(param)?, self.setup(id).params_json()[param].take());
            let is_successor = |input| later.rewire.iter().any(|it| it.name == *name && it.replace.contains_key(input));
            let mut inputs = self.inputs(id).iter().enumerate();
            inputs.find(|&(place, &input)| back[place] != present[place] && is_successor(self.name(input)))
        };
        undo.retune.iter().find(|it| reweighs(it).is_some()).map(|it| it.name.as_str())
    }
}

impl PastChange {
    pub fn reverts(&self, other: &Self) -> bool {
        let is_its_undo = || self.edits.as_ref().zip(other.edits.as_ref()).is_some_and(|(own, its)| own.0 == its.1);
        self.aftermath.as_ref().map_or_else(is_its_undo, |it| it.reverts == Some(other.id))
    }

    /// What is left to do once the first edit of its revert is in force.
    pub fn removal_after(&self, from_ms: Option<u64>) -> Option<Edit> {
        self.edits.as_ref()?.1.removal().filter(|_| from_ms.is_some())
    }
}

/// A signal, with one of its params or inputs, or else as a whole.
type RevertSubject<'a> = (&'a str, Option<(bool, &'a str)>);

impl Edit {
    /// Its removals, if it also changes a signal that stays.
    fn removal(&self) -> Option<Self> {
        let removal = Self { remove: self.remove.clone(), remove_keys: self.remove_keys.clone(), ..Self::default() };
        (!removal.remove.is_empty() && removal != *self).then_some(removal)
    }

    fn subjects(&self) -> BTreeSet<RevertSubject<'_>> {
        let whole = self.sources.iter().map(|it| &it.name).chain(self.reactors.iter().map(|it| &it.name));
        let mut subjects = BTreeSet::from_iter(whole.map(|name| (name.as_str(), None)));
        for it in &self.rewire {
            let inputs = it.remove.iter().chain(&it.add).chain(it.replace.keys()).chain(it.replace.values());
            subjects.extend(inputs.map(|input| (it.name.as_str(), Some((false, input.as_str())))));
        }
        for it in &self.retune {
            subjects.extend(it.params.keys().map(|param| (it.name.as_str(), Some((true, param.as_str())))));
        }
        subjects
    }
}

/// Those of these changes that are neither reverted nor the revert of one of them, the newest first.
fn standing(changes: &[PastChange]) -> Vec<&PastChange> {
    let (mut reverted, mut standing) = (BTreeSet::new(), Vec::new());
    for (place, change) in changes.iter().enumerate() {
        match changes[place + 1..].iter().find(|earlier| change.reverts(earlier)) {
            _ if reverted.contains(&change.id) => {}
            Some(undone) => _ = reverted.insert(undone.id),
            None => standing.push(change),
        }
    }
    standing
}

/// As `--from` takes it.
fn flag_date(from_ms: u64) -> String {
    if from_ms == 0 { "always".into() } else { super::dates::date(from_ms).to_string() }
}
