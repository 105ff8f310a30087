//! When an edit may be refused because the clocks are set back, and which date that refusal may advise.
//!
//! It may be refused only if something that it needs, and that lies after the clocks, can be gone.

use super::doubts::Doubt;
use super::rules::Facts;
use super::rules::definition::{Definition, Role};
use super::rules::readings::Entry;
use super::{Memory, Oracle, params, standard_kind};
use std::collections::BTreeSet;
use wavefront_graph::{Edit, Graph, Merge, SignalId, WaveTime};

/// The advice is the first whole minute that is two minutes after wave time.
const ADVICE_LEAD_MS_MAX: u64 = 180_000;

/// The date that a refusal gives an edit because the clocks have been set back.
pub fn advised_ms(refusal: &str) -> Option<u64> {
    let advice = refusal.split_once("set back, so date it ")?.1;
    Some(advice.split(' ').next()?.parse::<jiff::Timestamp>().ok()?.as_millisecond() as u64)
}

impl Oracle {
    /// Judges the advice for an edit that was asked to hold `from_ms`, at the time of the refusal or soon after.
    pub fn check_advice(
        &self,
        edit: &Edit,
        from_ms: Option<u64>,
        advised_ms: u64,
        time: WaveTime,
    ) -> Result<(), String> {
        let Memory::Facts(books) = &self.state.memory else { return Err("the oracle has no facts".into()) };
        let (old, clock_ms) = (&*self.state.graph, time.clock_ms());
        let new = &old.edited_from(edit, from_ms).map_err(|error| error.to_string())?.graph;
        let heir = |was| new.find(old.name(was)).filter(|&id| new.predecessor(id, old).is_some());
        let change = Change { old, new, heirs: &Vec::from_iter(old.ids().map(heir)), facts: &books.facts, time };
        let gone_ms = change.gone_until_ms(from_ms, &self.state.doubts);
        if clock_ms >= time.time_ms.min(gone_ms) {
            return Err(format!(
                "an edit was refused at {clock_ms} by the clocks, but needs nothing that is gone after {gone_ms}"
            ));
        }
        let dates = time.time_ms..=time.time_ms + ADVICE_LEAD_MS_MAX;
        dates
            .contains(&advised_ms)
            .then_some(())
            .ok_or(format!("an edit is put off until {advised_ms}, not in {dates:?}"))
    }
}

/// The facts are those from before it.
#[derive(Clone, Copy)]
struct Change<'a> {
    old: &'a Graph,
    new: &'a Graph,
    heirs: &'a [Option<SignalId>],
    facts: &'a Facts,
    time: WaveTime,
}

impl Change<'_> {
    /// The reactors that the edit adds, rewires, retunes or gives another price.
    fn changed(&self) -> Vec<SignalId> {
        let (Self { old, new, heirs, .. }, mut changed) = (*self, Vec::new());
        let mut differs = Vec::<bool>::new();
        for id in new.ids() {
            let was = new.predecessor(id, old);
            let is_same = was.is_some_and(|was| match new.is_source(id) {
                true => (new.initial(id), new.options(id)) == (old.initial(was), old.options(was)),
                false => {
                    let inputs = old.inputs(was).iter().map(|it| heirs[it.index()]);
                    // A former input may still count for a time ahead.
                    let mut listed = self.facts.definitions[was.index()].listings.iter();
                    let loses_one = listed.any(|it| heirs.get(it.input.index()) == Some(&None));
                    !loses_one
                        && params(new, id) == params(old, was)
                        && inputs.eq(new.inputs(id).iter().map(|&it| Some(it)))
                }
            });
            let has_other_inputs = new.inputs(id).iter().any(|it| differs[it.index()]);
            let parts = was.iter().flat_map(|was| &self.facts.definitions[was.index()].price_parts);
            let mut parts = parts.map(|part| heirs.get(part.signal.index()).copied().flatten());
            let has_other_parts = parts.any(|it| it.is_none_or(|it| differs.get(it.index()) != Some(&false)));
            let is_repriced = match standard_kind(new, id) {
                "bill" | "group_sum" => has_other_parts || differs[new.inputs(id)[0].index()],
                "invoice" | "lookup" => has_other_inputs,
                // A quotient rounds what its inputs start from, too.
                "linear" => has_other_inputs && params(new, id).get("divisor").is_some_and(|it| it != 1),
                _ => has_other_inputs && new.has_own_kind(id),
            };
            differs.push(!is_same || has_other_inputs);
            changed.extend((!new.is_source(id) && (!is_same || is_repriced)).then_some(id));
        }
        changed
    }

    /// All that they rest on or ever have, by the numbers from before the edit.
    fn behind(&self, reactors: &[SignalId]) -> BTreeSet<SignalId> {
        let (mut now, mut unvisited) = (BTreeSet::new(), reactors.to_vec());
        while let Some(id) = unvisited.pop() {
            unvisited.extend(if now.insert(id) { self.new.inputs(id) } else { &[] });
        }
        let mut found = BTreeSet::new();
        unvisited.extend(now.into_iter().filter_map(|id| self.old.find(self.new.name(id))));
        while let Some(was) = unvisited.pop() {
            if let Some(it) = self.facts.definitions.get(was.index()).filter(|_| found.insert(was)) {
                unvisited.extend(it.form.all().flat_map(|form| &form.inputs));
            }
        }
        found
    }

    /// The end of all that the edit needs and that a cluster may be unable to count again.
    fn gone_until_ms(&self, from_ms: Option<u64>, doubts: &[Doubt]) -> u64 {
        let Self { old, new, heirs, facts, time } = *self;
        let is_any = |id, kinds: &[&str]| kinds.contains(&standard_kind(new, id));
        let counts = |&id: &SignalId| is_any(id, &["window", "peak", "count"]);
        let changed = Vec::from_iter(self.changed().into_iter().filter(|id| from_ms.is_none() || counts(id)));
        let behind = self.behind(&changed);
        let definitions = || behind.iter().map(|was| &facts.definitions[was.index()]);
        // These let readings go, or take them for final.
        let lets_go = changed.iter().any(|id| counts(id) && old.find(new.name(*id)).is_some());
        // Periods and quotients sum undated amounts with the readings of their time.
        let sums = |&id: &SignalId| {
            is_any(id, &["so_far", "close", "invoice"]) || params(new, id).get("divisor").is_some_and(|it| it != 1)
        };
        let is_summed = changed.iter().any(sums) || definitions().any(Definition::divides);
        let is_priced =
            |&id: &SignalId| is_any(id, &["bill", "group_sum", "invoice", "lookup"]) || new.has_own_kind(id);
        let is_priced = changed.iter().any(is_priced) || definitions().any(|it| it.price.is_some());
        let until_ms = |&was: &SignalId| {
            let (definition, written) = (&facts.definitions[was.index()], &facts.written[was.index()]);
            let end_ms = |is_dated| {
                let entries = written.meters.values().flat_map(|meter| meter.entries.items());
                let end_ms = |it: &Entry| it.end_ms().max(it.at.time_ms + 1);
                entries.filter(|it| it.at.is_dated() == is_dated).map(end_ms).max().unwrap_or(0)
            };
            if heirs.get(was.index()).is_none_or(Option::is_none) {
                // Its readings count from a minute before their time.
                return time.time_ms + wavefront_graph::limits::DUE_LEAD_MS + 1;
            }
            let gone_ms = match definition.role {
                Role::Source(_) if old.per(was).is_some() => {
                    let undated_ms = if is_summed || is_priced { end_ms(false) } else { 0 };
                    time.time_ms.saturating_sub(old.retain_ms(was).unwrap_or(0)).max(undated_ms)
                }
                // As a price it goes by the waves, whose record may have yet to begin.
                Role::Source(Merge::Sum) if is_priced => time.time_ms,
                Role::Source(_) => {
                    [(true, written.kept_from_ms), (lets_go, end_ms(true)), (is_summed || is_priced, end_ms(false))]
                        .into_iter()
                        .filter_map(|(holds, ms)| holds.then_some(ms))
                        .fold(0, u64::max)
                }
                // Nothing says how much is kept of a reactor's values.
                _ if (is_summed || is_priced) && !definition.has_increments => time.time_ms,
                _ => doubts[was.index()].kept_from_ms,
            };
            gone_ms.min(time.time_ms)
        };
        behind.iter().map(until_ms).max().unwrap_or(0)
    }
}
