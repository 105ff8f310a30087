//! Makes the graph that an [`Edit`] leads to. It works on numbers, so only the names in the edit are looked up.
//!
//! A *number* here is an id of the old graph, or the next free one for a name that the edit brings.

use super::alarms::Doubted;
use super::assemble::Assembly;
use super::codec::Extras;
use super::dates::{Namings, Overwritten};
use super::order::{self, DUPLICATE, params_text};
use super::spaces::{Spaces, space_refusal};
use super::tables::Lists;
use super::{Graph, alarms};
use crate::types::error::excerpt;
use crate::types::zones::Atlas;
use crate::{ChangePlan, Edit, GraphError, Retune, Reverting, Rewire, RuleSet, SignalId, Sort, SourceSpec};
use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

/// The outcome of an [`Edit`].
pub struct Edited {
    pub graph: Graph,
    pub plan: ChangePlan,
    /// For each signal of the new graph, the old one with its name.
    pub namesakes: Vec<Option<SignalId>>,
    /// The alarms that only the sources' present values can clear.
    #[doc(hidden)]
    pub doubted: Doubted,
}

struct EditDraft<'a> {
    old: &'a Graph,
    edit: &'a Edit,
    new_numbers: BTreeMap<&'a str, u32>,
    new_names: Vec<&'a str>,
    entries: BTreeMap<u32, EditEntry<'a>>,
    /// The first part of the edit that is in force already, which is a mistake unless all parts are.
    idle: Option<GraphError>,
    has_unknown_name: bool,
}

enum EditEntry<'a> {
    Removed,
    Source(&'a SourceSpec),
    Reactor(EditedReactor<'a>),
}

struct EditedReactor<'a> {
    kind: &'a str,
    per: Option<&'a str>,
    params: Cow<'a, str>,
    inputs: Vec<u32>,
}

impl Graph {
    /// Checks the edit and the graph that it gives. Time zones keep their rules, unless this program has newer ones.
    ///
    /// An edit that is in force already has an empty plan. Any other must find all that it removes.
    pub fn edited(&self, edit: &Edit) -> Result<Edited, GraphError> {
        self.edited_from(edit, None)
    }

    /// The same for an edit that holds from a time, or with 0 for all times, and not from its wave.
    pub fn edited_from(&self, edit: &Edit, from_ms: Option<u64>) -> Result<Edited, GraphError> {
        let misdated = |problem: String| GraphError::new(problem.replacen("at_ms", "from_ms", 1));
        from_ms.filter(|&from_ms| from_ms > 0).map_or(Ok(()), crate::check_at_ms).map_err(misdated)?;
        let edited =
            EditDraft::of(self, edit)?.finish(Atlas::after(self.kinds.zones(), self.zones.clone()), from_ms)?;
        edited.graph.check_keys_of_prices(self)?;
        Ok(edited)
    }

    /// The edit that gave this graph, in a form from which every program makes the same, whatever its time zones.
    #[doc(hidden)]
    pub fn pack_edit(&self, edit: &Edit) -> Vec<u8> {
        let mut text = serde_json::to_string(edit).expect("an edit is JSON");
        text.extend(edit.reverting.iter().map(|it| serde_json::to_string(it).expect("a record is JSON")));
        let mut bytes = postcard::to_stdvec(&(text, self.edited_from_ms())).expect("text encodes");
        Extras::of_zones(self.zones.clone()).append_to(&mut bytes);
        bytes
    }

    /// Takes what [`pack_edit`](Self::pack_edit) gave.
    #[doc(hidden)]
    pub fn edited_as_packed(&self, bytes: &[u8]) -> Result<Edited, GraphError> {
        let (edit, from_ms, rest) = Self::unpack_edit(bytes)?;
        let atlas = Atlas::pinned(self.kinds.zones(), Extras::read(rest)?.zones);
        let mut edited = EditDraft::of(self, &edit)?.finish(atlas, from_ms)?;
        edited.graph.lineage.made_by = (self.rule_set() >= RuleSet::Five).then(|| xxhash_rust::xxh3::xxh3_64(bytes));
        Ok(edited)
    }

    /// The edit, its date, and the bytes after those.
    #[doc(hidden)]
    pub fn unpack_edit(bytes: &[u8]) -> Result<(Edit, Option<u64>, &[u8]), GraphError> {
        let unpacked = postcard::take_from_bytes::<(&str, _)>(bytes).ok();
        let unpacked = unpacked.and_then(|((text, from_ms), rest)| Some((parse_packed(text)?, from_ms, rest)));
        unpacked.ok_or_else(|| GraphError::new("the edit is damaged"))
    }

    /// Whether it is known that another edit than this packed one has led to it.
    #[doc(hidden)]
    pub fn is_made_by_another(&self, packed: &[u8]) -> bool {
        self.lineage.made_by.is_some_and(|hash| hash != xxhash_rust::xxh3::xxh3_64(packed))
    }
}

/// A revert has a second JSON object after its edit's.
fn parse_packed(text: &str) -> Option<Edit> {
    let mut edits = serde_json::Deserializer::from_str(text).into_iter::<Edit>();
    let (edit, rest) = (edits.next()?.ok()?, &text[edits.byte_offset()..]);
    let reverting: Option<Reverting> = if rest.is_empty() { None } else { Some(serde_json::from_str(rest).ok()?) };
    let is_sound = reverting.iter().flat_map(|it| &it.overwritten).all(Overwritten::is_in_order);
    is_sound.then_some(Edit { reverting, ..edit })
}

impl<'a> EditDraft<'a> {
    fn of(old: &'a Graph, edit: &'a Edit) -> Result<Self, GraphError> {
        let (new_numbers, new_names, entries) = Default::default();
        let mut draft = Self { old, edit, new_numbers, new_names, entries, idle: None, has_unknown_name: false };
        for source in &edit.sources {
            draft.put("source", &source.name, EditEntry::Source(source))?;
        }
        for spec in &edit.reactors {
            let (per, params) = (spec.per.as_deref(), params_text(&spec.params).into());
            let reactor = EditedReactor { kind: &spec.kind, per, params, inputs: vec![] };
            draft.put("reactor", &spec.name, EditEntry::Reactor(reactor))?;
        }
        for name in &edit.remove {
            draft.remove(name)?;
        }
        for name in edit.remove_keys.iter().filter(|name| old.spaces.named(name).is_none()) {
            draft.idle.get_or_insert(space_refusal(name, "there is none to remove"));
        }
        for spec in &edit.reactors {
            let inputs = spec.inputs.iter().map(|input| draft.input(&spec.name, input));
            draft.reactor(&spec.name)?.inputs = inputs.collect::<Result<_, _>>()?;
        }
        let mut rewires = BTreeMap::<&str, Vec<_>>::new();
        edit.rewire.iter().for_each(|rewire| rewires.entry(&rewire.name).or_default().push(rewire));
        rewires.iter().try_for_each(|(name, rewires)| draft.rewire(name, rewires))?;
        edit.retune.iter().try_for_each(|retune| draft.retune(retune))?;
        Ok(draft)
    }

    fn number(&self, name: &str) -> Option<u32> {
        self.old.find(name).map(|id| id.0).or_else(|| self.new_numbers.get(name).copied())
    }

    fn name(&self, number: u32) -> &'a str {
        match (number as usize).checked_sub(self.old.len()) {
            Some(place) => self.new_names[place],
            None => self.old.name(SignalId(number)),
        }
    }

    fn input(&self, reader: &str, name: &str) -> Result<u32, GraphError> {
        self.number(name).ok_or_else(|| order::unknown_input(reader, name))
    }

    fn put(&mut self, role: &str, name: &'a str, entry: EditEntry<'a>) -> Result<(), GraphError> {
        let number = self.number(name).unwrap_or_else(|| {
            self.new_names.push(name);
            *self.new_numbers.entry(name).or_insert((self.old.len() + self.new_names.len() - 1) as u32)
        });
        self.entries.insert(number, entry).map_or(Ok(()), |_| Err(GraphError::about(role, name, DUPLICATE)))
    }

    fn remove(&mut self, name: &str) -> Result<(), GraphError> {
        match self.number(name).map(|number| self.entries.insert(number, EditEntry::Removed)) {
            Some(None | Some(EditEntry::Removed)) => {}
            Some(Some(_)) => return Err(GraphError::about("signal", name, "the edit both defines and removes it")),
            None => _ = self.idle.get_or_insert(GraphError::about("signal", name, "there is none to remove")),
        }
        Ok(())
    }

    fn reactor(&mut self, name: &str) -> Result<&mut EditedReactor<'a>, GraphError> {
        let (old, none) = (self.old, || GraphError::about("reactor", name, "the graph has no such reactor"));
        let id = SignalId(self.number(name).ok_or_else(none)?);
        if !self.entries.contains_key(&id.0) && !old.is_source(id) {
            let inputs = old.inputs(id).iter().map(|input| input.0).collect();
            let params = Cow::Borrowed(&*old.setup(id).params);
            let reactor = EditedReactor { kind: old.kind(id), per: old.per(id), params, inputs };
            self.entries.insert(id.0, EditEntry::Reactor(reactor));
        }
        match self.entries.get_mut(&id.0) {
            Some(EditEntry::Reactor(reactor)) => Ok(reactor),
            _ => Err(none()),
        }
    }

    /// Takes all that the edit has for one reactor.
    fn rewire(&mut self, name: &str, rewires: &[&Rewire]) -> Result<(), GraphError> {
        let refusal = |problem: String| GraphError::about("reactor", name, problem);
        let already = |input: &str| format!("it has the input {:?} already", excerpt(input));
        let (mut inputs, kind) = self.reactor(name).map(|it| (std::mem::take(&mut it.inputs), it.kind))?;
        let (mut listed, mut idle): (BTreeSet<u32>, _) = (inputs.iter().copied().collect(), None);
        let mut successors = BTreeMap::new();
        for (old, new) in rewires.iter().flat_map(|rewire| &rewire.replace) {
            let (new, missing) = (self.input(name, new)?, || format!("it has no input {:?} to replace", excerpt(old)));
            self.has_unknown_name |= self.number(old).is_none();
            match self.number(old).filter(|old| listed.contains(old)) {
                // A repeat of the edit would undo an exchange of two places.
                Some(_) if listed.contains(&new) => return Err(refusal(already(self.name(new)))),
                Some(old) => _ = successors.insert(old, new),
                None if listed.contains(&new) => _ = idle.get_or_insert_with(missing),
                None => return Err(refusal(missing())),
            }
        }
        inputs.iter_mut().for_each(|input| *input = *successors.get(input).unwrap_or(input));
        listed.retain(|input| !successors.contains_key(input));
        listed.extend(successors.values());
        let (mut removed, mut added) = (Vec::new(), Vec::new());
        for input in rewires.iter().flat_map(|rewire| &rewire.remove) {
            self.has_unknown_name |= self.number(input).is_none();
            match self.number(input) {
                Some(number) if listed.remove(&number) => removed.push(number),
                _ => _ = idle.get_or_insert_with(|| format!("it has no input {:?} to remove", excerpt(input))),
            }
        }
        for input in rewires.iter().flat_map(|rewire| &rewire.add) {
            match self.input(name, input)? {
                number if listed.insert(number) => added.push(number),
                _ => _ = idle.get_or_insert_with(|| already(input)),
            }
        }
        self.idle = self.idle.take().or(idle.map(refusal));
        let forms = self.old.kinds.forms(kind).map_err(|unknown| refusal(unknown.to_string()))?;
        self.reactor(name)?.inputs = forms[0].rewired(&inputs, &removed, &added).map_err(|shifted| {
            let problem = format!("{:?} would move to a place with another meaning", excerpt(self.name(shifted)));
            refusal(format!(
                "{problem}: put one input in the place of another with `replace`, or give the whole reactor"
            ))
        })?;
        Ok(())
    }

    /// What the edit's `rewire` and `retune` say, in the ids of the new graph. Without a date, only what they change counts.
    fn namings(&self, new: &Graph, from_ms: Option<u64>) -> Namings {
        let (old, mut namings, id) = (self.old, Namings::new(), |name| new.find(name).expect("the edit is checked"));
        // A revert with a record dates nothing but what its change has overwritten.
        let is_dated = from_ms.is_some() && self.overwritten().is_none();
        for Rewire { name, remove, add, replace } in &self.edit.rewire {
            let read = old.find(name).filter(|&it| !old.is_source(it)).map_or(&[][..], |it| old.inputs(it));
            let is_change =
                |was: &str| old.rule_set() >= RuleSet::Seven && old.find(was).is_some_and(|it| read.contains(&it));
            let counts = |(was, _): &(&String, _)| is_dated || is_change(was);
            let pairs = Vec::from_iter(replace.iter().filter(counts));
            if is_dated || !pairs.is_empty() {
                let mentions = namings.entry(id(name)).or_default();
                mentions.replaced.extend(pairs.into_iter().filter_map(|(was, it)| Some((was.clone(), new.find(it)?))));
            }
            if let Some(mentions) = namings.get_mut(&id(name)).filter(|_| is_dated) {
                let inputs = remove.iter().chain(add).chain(replace.keys()).chain(replace.values());
                mentions.inputs.extend(inputs.filter_map(|it| new.find(it)));
                mentions.added.extend(add.iter().filter_map(|it| new.find(it)));
                mentions.removed.extend(remove.iter().cloned());
            }
        }
        let retunes = if is_dated { &self.edit.retune[..] } else { &[] };
        let repeated = old.repeated_retunes(self.edit);
        for Retune { name, params } in retunes {
            let mentions = namings.entry(id(name)).or_default();
            mentions.params.extend(params.keys().cloned());
            mentions.repeated = repeated.get(name.as_str()).copied().cloned();
        }
        namings
    }

    fn overwritten(&self) -> Option<&'a Overwritten> {
        self.edit.reverting.as_ref()?.overwritten.as_ref()
    }

    fn retune(&mut self, Retune { name, params }: &Retune) -> Result<(), GraphError> {
        let reactor = self.reactor(name)?;
        let own: Option<serde_json::Map<_, _>> = serde_json::from_str(&reactor.params)
            .map_err(|_| GraphError::about("reactor", name, "its params have no names: give the whole reactor"))?;
        let mut own = own.unwrap_or_default();
        for (key, value) in params {
            _ = if value.is_null() { own.remove(key) } else { own.insert(key.clone(), value.clone()) };
        }
        reactor.params = params_text(&own.into()).into();
        Ok(())
    }

    /// The numbers of the sources, and then those of the reactors, each rising.
    fn roles(&self) -> (Vec<u32>, Vec<u32>) {
        let (mut sources, mut reactors) = (Vec::new(), Vec::new());
        for number in 0..(self.old.len() + self.new_names.len()) as u32 {
            match self.entries.get(&number) {
                Some(EditEntry::Removed) => {}
                Some(EditEntry::Source(_)) => sources.push(number),
                None if self.old.is_source(SignalId(number)) => sources.push(number),
                Some(EditEntry::Reactor(_)) | None => reactors.push(number),
            }
        }
        (sources, reactors)
    }

    /// Each reactor's inputs, as places among the sources and then the reactors. With `keeps_order`, they are followed by
    /// the reactors whose amounts or past values it may still need.
    fn wires(&self, sources: &[u32], reactors: &[u32], keeps_order: bool) -> Result<Lists, GraphError> {
        let mut places = vec![None; self.old.len() + self.new_names.len()];
        sources.iter().chain(reactors).zip(0..).for_each(|(&number, place)| places[number as usize] = Some(place));
        let (mut wires, mut inputs) = (Lists::new(), Vec::new());
        for &reactor in reactors {
            match self.entries.get(&reactor) {
                Some(EditEntry::Reactor(own)) => inputs.extend(&own.inputs),
                _ => inputs.extend(self.old.inputs(SignalId(reactor)).iter().map(|input| input.0)),
            }
            if let Some(&gone) = inputs.iter().find(|&&input| places[input as usize].is_none()) {
                let problem = format!("it still reads {:?}, which is removed", excerpt(self.name(gone)));
                return Err(GraphError::about("reactor", self.name(reactor), problem));
            }
            if keeps_order && self.goes_on(SignalId(reactor)) {
                let forerunners = self.old.forerunners(SignalId(reactor)).into_iter();
                inputs.extend(forerunners.filter(|&id| self.goes_on(id)).map(|id| id.0));
            }
            wires.push(inputs.drain(..).filter_map(|input| places[input as usize]));
        }
        Ok(wires)
    }

    /// Whether it is a reactor of the old graph that keeps its kind, may be migrated, or may hand its wirings on.
    fn goes_on(&self, id: SignalId) -> bool {
        let relays = |kind| self.old.kinds.forms(kind).is_ok_and(|forms| forms[0].traits.sort == Sort::Relaying);
        let may_succeed = |kind| self.old.rule_set() >= RuleSet::Five && relays(kind) && relays(self.old.kind(id));
        (self.old.source_count()..self.old.len()).contains(&id.index())
            && match self.entries.get(&id.0) {
                Some(EditEntry::Reactor(own)) => {
                    own.per == self.old.per(id)
                        && (own.kind == self.old.kind(id)
                            || !self.old.kinds.is_standard(own.kind)
                            || may_succeed(own.kind))
                }
                entry => entry.is_none(),
            }
    }

    fn spaces(&self) -> Result<Spaces, GraphError> {
        let mut specs = self.old.spaces.specs();
        for (name, spec) in &self.edit.keys {
            if self.edit.remove_keys.contains(name) {
                return Err(space_refusal(name, "the edit both defines and removes it"));
            }
            if self.old.rule_set().is_past() {
                return Err(space_refusal(name, "the cluster has not finished its upgrade, so try again"));
            }
            specs.insert(name.clone(), *spec);
        }
        specs.retain(|name, _| !self.edit.remove_keys.contains(name));
        Spaces::declared(&specs, &self.old.spaces)
    }

    fn finish(self, atlas: Atlas, from_ms: Option<u64>) -> Result<Edited, GraphError> {
        let (old, (sources, reactors)) = (self.old, self.roles());
        let mut assembly = Assembly::new(&old.kinds, atlas, self.spaces()?, sources.len() + reactors.len())?;
        let mut last_setup = None;
        for &number in &sources {
            let id = SignalId(number);
            match (self.entries.get(&number), last_setup) {
                (Some(EditEntry::Source(spec)), _) => _ = assembly.listed_source(spec)?,
                (_, Some((own, place))) if std::ptr::eq(own, old.source_setup(id)) => {
                    assembly.source(old.name(id), old.per(id), place)?;
                }
                _ => last_setup = Some((old.source_setup(id), assembly.listed_source(&old.source_spec(id))?)),
            }
        }
        let (wires, ordered) = (self.wires(&sources, &reactors, false)?, self.wires(&sources, &reactors, true)?);
        let (name, mut numbers) = (|place: usize| self.name(reactors[place]), sources);
        if let Err(cycle) = order::sort(numbers.len(), &ordered, name, |_, _| Ok(())) {
            order::sort(numbers.len(), &wires, name, |_, _| Ok(()))?;
            return Err(order::through_a_former_input(&cycle));
        }
        order::sort(numbers.len(), &ordered, name, |place, inputs| {
            let (id, inputs) = (SignalId(reactors[place]), &inputs[..wires.get(place).len()]);
            numbers.push(id.0);
            // One that is in floats already keeps its state.
            assembly.is_typed_by_amounts =
                old.rule_set() >= crate::RuleSet::Five && !(self.goes_on(id) && old.setup(id).takes_floats());
            match self.entries.get(&id.0) {
                Some(EditEntry::Reactor(own)) => assembly.reactor(name(place), own.kind, own.per, &own.params, inputs),
                _ => assembly.reactor(name(place), old.kind(id), old.per(id), &old.setup(id).params, inputs),
            }
        })?;
        let unset = std::mem::take(&mut assembly.unset);
        let graph = assembly.finish()?.with_lineage(old.lineage).with_takeovers_after(old, self.edit);
        graph.check_kinds_are_in_force()?;
        alarms::check(&graph, &unset)?;
        let namings = self.namings(&graph, from_ms);
        let namesake = |number: u32| Some(SignalId(number)).filter(|id| id.index() < old.len());
        let namesakes: Vec<_> = numbers.into_iter().map(namesake).collect();
        graph.check_wirings(Some(old))?;
        let mut graph = match old.rule_set().is_past() {
            true => graph.traced_after(old, &namesakes)?,
            false => graph.dated_after(old, &namesakes, from_ms, &namings, self.overwritten()),
        };
        let (dates, mends_from_ms) = (graph.edit_dates(None), graph.mends_from_ms());
        let plan = ChangePlan { dates, mends_from_ms, ..old.plan_by(&graph, &namesakes) };
        graph.lineage.edits = old.edits() + u64::from(!plan.is_empty());
        let graph = graph.with_remembering_after(old, &namesakes).with_births_after(old, &namesakes, &plan);
        graph.check_untraced(old, &plan)?;
        graph.check_retired_prices()?;
        from_ms.map_or(Ok(()), |from_ms| graph.check_misfits(from_ms))?;
        let graph = graph.with_departed_after(old).with_retunings_after(old, self.edit);
        let is_listed = |id: SignalId| namesakes[id.index()].is_none_or(|was| self.entries.contains_key(&was.0));
        graph.check_keyed_prices(&unset)?;
        graph
            .check_keyed_prices(&Vec::from_iter(graph.new_zero_prices(old).into_iter().filter(|&it| !is_listed(it))))?;
        let doubted = Doubted::after(&graph, &plan, is_listed, &unset);
        let only_dates = !plan.changes_signals() && !self.has_unknown_name;
        match self.idle {
            Some(mistake) if !plan.is_empty() && !only_dates => Err(mistake),
            _ => Ok(Edited { graph, plan, namesakes, doubted }),
        }
    }
}
