//! From when an edit holds for readings while the clocks are set back.
//!
//! That is the earliest date after all that it needs and that is gone. The facts tell where that can end, but a cluster is
//! free to keep more than it must. So it may name an earlier date, and must then be right by it.

use super::doubts::Doubt;
use super::rules::Facts;
use super::rules::definition::{Definition, Role};
use super::rules::readings::Entry;
use super::{params, standard_kind};
use std::collections::BTreeSet;
use wavefront_graph::{Graph, RuleSet, Settlement, SignalId, WaveTime};

const PUT_OFF_MS_MAX: u64 = 26 * 3_600_000;

/// The facts are those from before it.
#[derive(Clone, Copy)]
pub struct Change<'a> {
    pub old: &'a Graph,
    pub new: &'a Graph,
    pub heirs: &'a [Option<SignalId>],
    pub facts: &'a Facts,
    pub time: WaveTime,
}

impl Change<'_> {
    /// For the parts that have no date of their own.
    pub fn date_ms(&self, from_ms: Option<u64>, doubts: &[Doubt]) -> Result<u64, String> {
        let (clock_ms, named_ms) = (self.time.clock_ms(), self.new.settlement().map_or(0, Settlement::date_ms));
        let latest_ms = match clock_ms < self.time.time_ms && self.new.rule_set() >= RuleSet::Five {
            true => self.gone_until_ms(from_ms, doubts).min(from_ms.unwrap_or(0).max(clock_ms + PUT_OFF_MS_MAX)),
            false => 0,
        };
        let dates = clock_ms..=latest_ms.max(clock_ms);
        dates.contains(&named_ms).then_some(named_ms).ok_or(format!("it is put off until {named_ms}, not in {dates:?}"))
    }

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
                    params(new, id) == params(old, was) && inputs.eq(new.inputs(id).iter().map(|&it| Some(it)))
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
        let is_priced = |&id: &SignalId| is_any(id, &["bill", "group_sum", "invoice"]) || new.has_own_kind(id);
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
                    time.time_ms.saturating_sub(old.retain_ms(was).unwrap_or(0))
                }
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
