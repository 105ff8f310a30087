//! The partial side of `group_sum` and `pick`.

use super::grouping::Grouping;
use super::lookup::typed;
use super::report::Report;
use super::strays::Strays;
use crate::engine::keyed::metering::{is_dated, value_of};
use crate::engine::keyed::{KeyMap, KeyedWave, Offer, Operator, Output, PartView, Reach, SlotPlan, Slotted};
use crate::model::terms::NO_GROUP;
use crate::{Error, ExactSum, Graph, IntSum, Number, SignalId, Value};
use bytes::Bytes;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;

pub(crate) struct PartialSum<N: Number> {
    /// The key of a `pick`.
    picked: Option<u64>,
    /// Of a running total.
    grouping: Option<Grouping>,
    report: Report<N>,
    /// In an edit's wave: the groups of which anything else has changed a key.
    moved: BTreeSet<u64>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Troubles {
    /// The sum of each key's doubts, unless that is 0.
    doubts: KeyMap<IntSum>,
    /// Each error that a group shows, with that group.
    errors: KeyMap<(u64, Arc<str>)>,
    #[serde(skip_serializing_if = "KeyMap::is_empty", deserialize_with = "crate::types::append::take_if_any")]
    strays: KeyMap<Strays>,
}

/// The inputs of the reactor that runs.
#[derive(Clone, Copy)]
struct GroupInputs<'a> {
    part: PartView<'a>,
    mapping: Option<SignalId>,
    summed: SignalId,
    is_edit_wave: bool,
}

impl<'a> GroupInputs<'a> {
    fn of(part: PartView<'a>) -> Self {
        let facts = part.wave.facts;
        let (&summed, mapping) = facts.graph().inputs(facts.reactor()).split_last().expect("it has an input");
        Self { part, mapping: mapping.first().copied(), summed, is_edit_wave: facts.is_edit_wave() }
    }

    /// The keys whose value or present group may be another, rising. An edit begins with none.
    fn changed(self) -> Vec<u64> {
        if self.is_edit_wave {
            return self.part.values(self.summed).keys().collect();
        }
        let changed = |id| self.part.news(id).changed.iter().map(|&(key, _)| key);
        changed(self.summed).merge(self.mapping.into_iter().flat_map(changed)).dedup().collect()
    }

    fn previous(self, id: SignalId, key: u64) -> Option<&'a Value> {
        self.part.news(id).previous(key).unwrap_or_else(|| self.part.values(id).get(key))
    }

    /// By the present mapping, or by that before the wave.
    fn group(self, key: u64, is_before: bool) -> u64 {
        let Some(id) = self.mapping else { return 0 };
        let graph = self.part.wave.graph();
        let initial = || Some(graph.initial(id)).filter(|_| !graph.options(id).starts_empty);
        group_of(if is_before { self.previous(id, key) } else { self.part.values(id).get(key) }.or_else(initial))
    }
}

/// That of a key whose mapping shows this.
pub(crate) fn group_of(mapped: Option<&Value>) -> u64 {
    match mapped {
        Some(&Value::Int(group)) if group >= 0 => group as u64,
        _ => NO_GROUP,
    }
}

impl<N: Number> PartialSum<N> {
    pub fn new(picked: Option<u64>) -> Self {
        Self { picked, grouping: None, report: Report::default(), moved: BTreeSet::new() }
    }

    fn note_moves(&mut self, inputs: GroupInputs) {
        let GroupInputs { part, mapping, summed, .. } = inputs;
        let moved = |id| part.news(id).changed.iter().map(|&(key, _)| key).filter(move |&key| part.has_moved(id, key));
        let keys = moved(summed).filter(|&key| self.picked.is_none_or(|it| it == key));
        match self.grouping.as_ref().zip(mapping) {
            // A late reading or mapping concerns the groups of its own time.
            Some((grouping, mapping)) => {
                let keys = keys.chain(part.news(mapping).changes.iter().map(|change| change.key));
                self.moved.extend(keys.dedup().flat_map(|key| grouping.groups_of(part.wave, key)));
            }
            None => {
                let keys = keys.chain(mapping.into_iter().flat_map(moved));
                self.moved.extend(keys.flat_map(|key| [true, false].map(|is_before| inputs.group(key, is_before))));
            }
        }
    }

    fn add_value(&mut self, inputs: GroupInputs, key: u64, value: Option<&Value>) {
        if let Some(old) = inputs.previous(inputs.summed, key).filter(|_| !inputs.is_edit_wave) {
            let share = self.report.of(inputs.group(key, true));
            share.level.remove(number(old));
            share.key_count -= 1;
        }
        if let Some(new) = value {
            let share = self.report.of(inputs.group(key, false));
            share.level.add(number(new));
            share.key_count += 1;
        }
    }

    fn set_error(&mut self, errors: &mut KeyMap<(u64, Arc<str>)>, key: u64, error: Option<(u64, Arc<str>)>) {
        if errors.get(key) != error.as_ref() {
            errors.remove(key).into_iter().for_each(|(group, _)| self.report.of(group).errors.push((key, None)));
            if let Some((group, cause)) = error {
                self.report.of(group).errors.push((key, Some(cause.clone())));
                errors.insert(key, (group, cause));
            }
        }
    }
}

fn tells_moves(wave: KeyedWave) -> bool {
    wave.facts.is_edit_wave() && wave.graph().can_jump(wave.facts.reactor())
}

/// An error counts as 0, and shows in place of the sum.
fn number<N: Number>(value: &Value) -> N {
    N::from_value(value).unwrap_or_default()
}

impl<N: Number> Slotted for PartialSum<N> {
    type Words = [i64; 0];

    fn pack(_: &Troubles, _: u64) -> Option<Self::Words> {
        Some([])
    }

    fn unpack(_: &mut Troubles, _: u64, []: Self::Words) {}

    fn run_slots(&mut self, offer: Offer<Self>) {
        let GroupInputs { mapping, summed, .. } = GroupInputs::of(offer.wave().part(0));
        if let Some(growth) = mapping.is_none().then(|| N::sum_of_tally(|| offer.growth(summed))).flatten() {
            self.report.of(0).level.add_sum(&growth);
        }
        self.grouping.as_ref().expect("the wave has begun").run_slots(offer, &mut self.report);
    }
}

impl<N: Number> Operator for PartialSum<N> {
    type State = Troubles;

    fn begin(&mut self, wave: KeyedWave) -> Reach {
        if self.grouping.is_none() && wave.graph().is_total(wave.facts.reactor()) {
            self.grouping = Some(Grouping::of(wave));
        }
        Reach::None
    }

    fn slot_plan(&self, graph: &Graph, id: SignalId) -> Option<SlotPlan> {
        (N::IS_EXACT && self.picked.is_none() && graph.is_total(id)).then(SlotPlan::of::<Self>)
    }

    fn run(&mut self, Troubles { doubts, errors, strays }: &mut Troubles, part: PartView, _: &mut Output) {
        let inputs = GroupInputs::of(part);
        if tells_moves(part.wave) {
            self.note_moves(inputs);
        }
        let grouping = &self.grouping;
        let doubted = grouping.as_ref().map_or_else(Vec::new, |grouping| grouping.run(part, strays, &mut self.report));
        // A group of a running total is the sum of its amounts.
        let is_by_amounts = grouping.is_some() && inputs.mapping.is_some();
        if inputs.is_edit_wave {
            *errors = KeyMap::default();
            if !is_by_amounts {
                *doubts = KeyMap::default();
            }
        }
        if let Some(key) = self.picked {
            let space = part.wave.graph().space(inputs.summed).expect("its input has keys");
            let has_news = inputs.is_edit_wave || part.is_new || part.news(inputs.summed).previous(key).is_some();
            if has_news && space.part_of(key) == part.index {
                self.report.of(0).picked = Some(typed(part.wave, value_of(part, inputs.summed, key).into_owned()));
            }
            return;
        }
        for (key, more) in doubted.iter().take_while(|_| is_by_amounts) {
            doubts.entry(*key).add_sum(more);
            (doubts.get(*key) == Some(&IntSum::default())).then(|| doubts.remove(*key));
        }
        if is_by_amounts && errors.is_empty() && !part.has_errors(inputs.summed) {
            return;
        }
        if inputs.mapping.is_none() && part.has_offered_all(inputs.summed) {
            return;
        }
        if let Some(growth) = part.news(inputs.summed).int_growth().and_then(|growth| N::sum_of_tally(|| growth))
            && inputs.mapping.is_none()
            && !inputs.is_edit_wave
        {
            return self.report.of(0).level.add_sum(&growth);
        }
        let (values, graph) = (part.values(inputs.summed), part.wave.graph());
        for key in inputs.changed().into_iter().merge(doubted.into_iter().map(|(key, _)| key)).dedup() {
            let value = values.get(key);
            if !is_by_amounts {
                self.add_value(inputs, key, value);
            }
            // Doubts tell which groups an error concerns. Any other shows in the key's present group.
            let is_dated = |cause: &Arc<str>| {
                is_by_amounts
                    && (doubts.get(key).is_some() || is_dated(&Error::passed_on(cause.clone()), graph, inputs.summed))
            };
            let error = match value {
                Some(Value::Error(cause)) if !is_dated(cause) => Some((inputs.group(key, false), cause.clone())),
                _ => None,
            };
            self.set_error(errors, key, error);
        }
    }

    /// The final side begins anew with an edit, so it must run then.
    fn finish(&mut self, wave: KeyedWave) -> Option<Bytes> {
        let moved = tells_moves(wave).then(|| std::mem::take(&mut self.moved));
        (!self.report.is_empty() || wave.facts.is_edit_wave()).then(|| self.report.drain(moved))
    }
}
