//! From when each part of an edit holds.

mod by_name;

use super::Facts;
use super::definition::{Definition, Form, Listing, PricePart, Role, Rule};
use super::stateless::Stateless;
use super::time::{Onset, Steps};
use crate::oracle::number::Number;
use crate::oracle::{is_float, params, standard_kind};
use std::borrow::Cow;
use std::cell::Cell;
use std::collections::BTreeMap;
use wavefront_graph::{Data, Graph, Merge, RuleSet, SignalId, Value};

/// A number that a `lookup` has no plan for, though it has later ones.
pub const NO_PLAN: SignalId = SignalId(u32::MAX);
const ONCE: &[Number] = &[Number::ONE];

/// When an edit was made, and the date that it was given.
#[derive(Clone, Copy)]
pub struct EditDate {
    pub wave: Onset,
    pub from_ms: Option<u64>,
}

impl EditDate {
    pub const FOUNDING: Self = Self { wave: Onset::ALWAYS, from_ms: None };

    pub fn onset(self) -> Onset {
        self.from_ms.map_or(self.wave, |ms| Onset { date_ms: ms, time_ms: ms })
    }
}

impl Facts {
    /// Adds what this graph says of the signal to what earlier ones have said. Its inputs have had their turn.
    pub fn define(&mut self, graph: &Graph, id: SignalId, date: EditDate, is_added: bool) {
        let (new, kind) = (self.timeless(graph, id), standard_kind(graph, id));
        let namesakes = self.namesakes_of_set_inputs(graph, id, is_added);
        let names = self.names_of_inputs(graph, id);
        let was_lost = |input: &SignalId| self.definitions.get(input.index()).is_some_and(|it| it.was_lost);
        let lost = Vec::from_iter(graph.inputs(id).iter().copied().filter(was_lost));
        let (form, old) = (new.form.newest().clone(), &mut self.definitions[id.index()]);
        let is_redefined =
            if is_added { old.is_replacement && date.from_ms.is_some() } else { *old.form.newest() != form };
        if is_added {
            self.former_rules.remove(&id);
            let replaced = std::mem::replace(old, new);
            (old.is_replacement, old.replaces) = (replaced.is_replacement, replaced.replaces);
            if old.is_replacement && old.role == Role::Other {
                old.form = replaced.form;
                old.form.set(date.onset(), form.clone());
            }
        } else {
            let before = old.form.newest().clone();
            self.former_rules.insert(id, before.rule.clone());
            let is_unused = |plan: &SignalId| {
                self.written[plan.index()].meters.is_empty()
                    && self.shown[plan.index()].meters.is_empty()
                    && !lost.contains(plan)
            };
            let added_plans = form.inputs.strip_prefix(&before.inputs[..]).filter(|_| kind == "lookup");
            if let Some(plans) = added_plans {
                for (place, &plan) in (before.inputs.len()..).zip(plans) {
                    if date.from_ms.is_none() && is_unused(&plan) {
                        let vacant =
                            old.form.all_mut().filter(|it| it.inputs.get(place).is_none_or(|&it| it == NO_PLAN));
                        vacant.for_each(|then| *then = with_plan(then, place, plan));
                    }
                    old.form.amend(date.onset(), |then| with_plan(then, place, plan));
                }
            } else if before != form {
                let history = old.form.clone();
                old.form.amend(date.onset(), |then| {
                    match graph.rule_set() >= RuleSet::Seven && form.rule.is_formula() {
                        true => by_name::patched(then, &form, &history, &names).unwrap_or_else(|| form.clone()),
                        false => patched(then, [&before, &form], &namesakes, kind, new.is_float),
                    }
                });
            }
            if let Some(price) = old.price.as_mut().filter(|price| *price.newest() != form.inputs[0]) {
                price.set(date.onset(), form.inputs[0]);
            }
            old.listings.retain(|_| old.role == new.role);
            (old.role, old.is_total, old.has_increments) = (new.role, new.is_total, new.has_increments);
            old.start = new.start;
        }
        self.rewire(graph, id, &form, date);
        if graph.rule_set() >= RuleSet::Six {
            let is_renewed = self.follow_names(graph, id, date.onset());
            self.definitions[id.index()].is_redefined = (is_redefined || is_renewed) && form.rule.is_formula();
        }
    }

    /// From the edit's date, it reads each redefined signal in place of the removed ones of that name, if it can.
    /// Tells whether that has changed its own forms.
    fn follow_names(&mut self, graph: &Graph, id: SignalId, onset: Onset) -> bool {
        let reader = &self.definitions[id.index()];
        let can_read = |it: SignalId| {
            let is_alike =
                graph.value_type(it) == graph.value_type(id) || graph.value_type(it) == i64::TYPE && reader.is_float;
            graph.inputs(id).contains(&it) || (is_alike && !graph.rests_on_keys(it))
        };
        let successor = |&was: &SignalId| {
            let removed = self.definitions.get(was.index()).filter(|_| was.index() >= graph.len())?;
            let next = graph.find(&removed.name).filter(|&it| it < id && self.definitions[it.index()].is_redefined)?;
            (removed.form.newest().rule.is_formula() && can_read(next)).then_some((was, next))
        };
        let read = reader.form.all().flat_map(|form| &form.inputs).chain(reader.price.iter().flat_map(Steps::all));
        let successors = BTreeMap::from_iter(read.filter_map(successor));
        if successors.is_empty() {
            return false;
        }
        let (reader, kind) = (&mut self.definitions[id.index()], standard_kind(graph, id));
        let renewed = |was: &SignalId| *successors.get(was).unwrap_or(was);
        reader.price.iter_mut().for_each(|price| price.amend(onset, renewed));
        let (present, is_renewed) = (reader.form.newest().clone(), Cell::new(false));
        reader.form.amend(onset, |then| {
            let (inputs, is_float) =
                (Vec::from_iter(then.inputs.iter().map(renewed)), then.is_float || present.is_float);
            if inputs == then.inputs || then.kind != kind {
                return then.clone();
            }
            is_renewed.set(true);
            Form { inputs, is_float, rule: Rule::new(kind, &then.params, is_float), ..then.clone() }
        });
        is_renewed.get()
    }

    /// The reactor's inputs of any time that have the name of one which the edit adds or takes away.
    fn namesakes_of_set_inputs(&self, graph: &Graph, id: SignalId, is_added: bool) -> Vec<SignalId> {
        let (forms, name) =
            (&self.definitions[id.index()].form, |it: &SignalId| Some(&self.definitions.get(it.index())?.name));
        let (old, new) = (&forms.newest().inputs[..], graph.inputs(id));
        if is_added || old == new || graph.rule_set() < RuleSet::Five {
            return Vec::new();
        }
        let times = |list: &[SignalId], input| list.iter().filter(|&it| it == input).count();
        let set = Vec::from_iter(old.iter().chain(new).filter(|it| times(old, *it) != times(new, *it)).map(name));
        forms.all().flat_map(|form| &form.inputs).filter(|it| set.contains(&name(it))).copied().collect()
    }

    /// Of all inputs that the reactor has had.
    fn names_of_inputs(&self, graph: &Graph, id: SignalId) -> BTreeMap<SignalId, String> {
        let former = self.definitions[id.index()].form.all().flat_map(|form| &form.inputs);
        let named = |&input: &SignalId| Some((input, self.definitions.get(input.index())?.name.clone()));
        former.chain(graph.inputs(id)).filter_map(named).collect()
    }

    fn timeless(&self, graph: &Graph, id: SignalId) -> Definition {
        let (kind, is_float) = (standard_kind(graph, id), is_float(graph, id));
        let has_price = kind == "bill" || (kind == "group_sum" && graph.space(id).is_some());
        let meters = &graph.inputs(id)[usize::from(has_price)..];
        let all = |test: fn(&Definition) -> bool| meters.iter().all(|it| test(&self.definitions[it.index()]));
        let role = match kind {
            _ if graph.is_source(id) => Role::Source(graph.merge(id)),
            "total" | "total_by_key" | "register" | "energy" | "bill" => Role::Adds,
            "window" | "peak" | "count" => Role::Counts,
            "sum" | "linear" | "group_sum" | "pick" if all(|input| input.is_total) => Role::Relays,
            "so_far" | "close" | "invoice" => Role::Follows,
            _ => Role::Other,
        };
        let (mut params, fitting) = (params(graph, id), |it: Number| it.to_value().and_then(|it| Number::of(&it)));
        let starts = || meters.iter().map(|it| Some(self.definitions[it.index()].start));
        let stateless = Stateless::new(kind, &params, false).filter(|_| role == Role::Relays && !is_float);
        if let Some(Stateless::Linear(line)) = &stateless {
            let weighed: Number = starts().flatten().zip(&line.weights).map(|(start, &weight)| start * weight).sum();
            if let Some(Value::Int(start)) = weighed.to_value().filter(|_| !weighed.is_zero()) {
                params["start"] = start.into();
            }
        }
        let start = match role {
            Role::Source(Merge::Sum) => Number::of(graph.initial(id)),
            Role::Relays if kind == "pick" && !is_float => starts().flatten().next(),
            _ => stateless.and_then(|it| fitting(it.of(starts())?)),
        };
        let rule = match graph.is_source(id) {
            true => Rule::Source { initial: graph.initial(id).clone(), starts_empty: graph.options(id).starts_empty },
            false => Rule::new(kind, &params, is_float),
        };
        Definition {
            name: graph.name(id).into(),
            role,
            is_total: matches!(role, Role::Source(Merge::Sum) | Role::Adds | Role::Relays),
            has_increments: matches!(rule, Rule::Meters(_))
                || (role == Role::Relays && all(|input| input.has_increments)),
            is_float,
            start: start.unwrap_or_default(),
            form: Steps::new(Form { kind: kind.into(), params, inputs: graph.inputs(id).to_vec(), rule, is_float }),
            price: has_price.then(|| Steps::new(graph.inputs(id)[0])),
            ..Definition::default()
        }
    }

    fn is_blank(&self, id: SignalId) -> bool {
        self.definitions[id.index()].was_unfed.unwrap_or(self.updates(id).meters.is_empty())
    }

    /// Its inputs have had their turn.
    pub fn is_unfed(&self, id: SignalId) -> Option<bool> {
        let Definition { role, listings, .. } = &self.definitions[id.index()];
        let is_unfed = listings.iter().all(|it| self.is_blank(it.input));
        (*role == Role::Relays || (*role == Role::Adds && is_unfed)).then_some(is_unfed)
    }

    /// Each input's listing has its own dates. What a removed input has given stays.
    fn rewire(&mut self, graph: &Graph, id: SignalId, form: &Form, date: EditDate) {
        let mut listings = std::mem::take(&mut self.definitions[id.index()].listings);
        let reader = &self.definitions[id.index()];
        let mut wanted = BTreeMap::<SignalId, Vec<Number>>::new();
        for (place, &input) in
            form.inputs.iter().enumerate().skip(reader.price.iter().len()).filter(|_| reader.role != Role::Other)
        {
            let weight = if let Rule::Stateless(Stateless::Linear(line)) = &form.rule {
                line.weights[place]
            } else {
                Number::ONE
            };
            wanted.entry(input).or_default().push(weight);
        }
        wanted.retain(|input, _| standard_kind(graph, id) != "invoice" || self.definitions[input.index()].is_total);
        let is_unused = |id: SignalId| self.is_blank(id) && !self.definitions[id.index()].counts_as_used;
        let had =
            Vec::from_iter(listings.iter().filter(|it| it.weights.all().any(|it| !it.is_empty())).map(|it| it.input));
        // A total without amounts may have had values as a level. Those were updates to a reader of its values.
        let has_had_values = |id: SignalId| {
            reader.role != Role::Follows
                && reader.role != Role::Relays
                && reader.takes_values_of(&self.definitions[id.index()])
                && !self.updates(id).meters.is_empty()
        };
        let onset = |input: SignalId| match is_unused(input)
            && !has_had_values(input)
            && !self.definitions[input.index()].was_lost
            && self.definitions[input.index()].replaces.filter(|was| had.contains(was)).is_none_or(is_unused)
        {
            true if date.from_ms.is_none() => Onset::ALWAYS,
            _ if reader.role == Role::Counts => date.wave,
            _ => date.onset(),
        };
        for listing in listings.iter_mut().filter(|listing| listing.input.index() < graph.len()) {
            let weights = wanted.remove(&listing.input).unwrap_or_default();
            let is_reweighed = graph.rule_set() >= RuleSet::Seven && listing.weights.newest().len() == weights.len();
            if *listing.weights.newest() != weights && is_reweighed {
                let while_wired =
                    |then: &Cow<'static, [Number]>| if then.is_empty() { then.clone() } else { weights.clone().into() };
                listing.weights.amend(onset(listing.input), while_wired);
            } else if *listing.weights.newest() != weights {
                listing.weights.set(onset(listing.input), weights.into());
            }
        }
        for (input, new) in wanted {
            let mut weights = Steps::default();
            weights.set(onset(input), if new == ONCE { ONCE.into() } else { new.into() });
            listings.push(Listing { input, takes_growth: false, weights });
        }
        listings
            .iter_mut()
            .for_each(|it| it.takes_growth = reader.takes_growth_of(&self.definitions[it.input.index()]));
        self.definitions[id.index()].listings = listings;
    }

    /// Once all signals are defined. The onsets are those of all edits so far.
    pub fn find_price_parts(&mut self, bill: SignalId, onsets: &[Onset]) {
        let Some(prices) = &self.definitions[bill.index()].price else { return };
        let mut parts = Vec::new();
        for at in onsets.iter().flat_map(|onset| onset.moments()) {
            let (price, mut signals) = (*prices.at(at), Vec::new());
            let goes_by_waves = !self.is_formula(price, at, &mut signals);
            let signals = if goes_by_waves { vec![price] } else { signals };
            parts.extend(signals.into_iter().map(|signal| PricePart { signal, goes_by_waves }));
        }
        parts.sort_by_key(|part| (part.signal, part.goes_by_waves));
        parts.dedup();
        self.definitions[bill.index()].price_parts = parts;
    }
}

/// A `lookup` whose other plans keep their numbers.
fn with_plan(then: &Form, place: usize, plan: SignalId) -> Form {
    let mut form = then.clone();
    form.inputs.resize(form.inputs.len().max(place + 1), NO_PLAN);
    form.inputs[place] = plan;
    form
}

/// What held `then`, with the params and inputs in which `after` differs from `before`.
fn patched(then: &Form, [before, after]: [&Form; 2], namesakes: &[SignalId], kind: &str, is_float: bool) -> Form {
    let (Some(old), Some(new)) = (before.params.as_object(), after.params.as_object()) else { return after.clone() };
    let mut params = then.params.as_object().cloned().unwrap_or_default();
    params.retain(|name, _| new.contains_key(name) || !old.contains_key(name));
    params.extend(new.clone().into_iter().filter(|(name, value)| old.get(name) != Some(value)));
    // The two params of an `energy` exclude each other, so an edit of one sets both.
    if kind == "energy" && old != new {
        params = new.clone();
    }
    let [own, old, new] = [then, before, after].map(|form| &form.inputs);
    let is_set = |id: &&SignalId| old.iter().filter(|it| it == id).count() != new.iter().filter(|it| it == id).count();
    let inputs: Vec<_> = match kind {
        _ if old == new => own.clone(),
        "linear" | "formula" if own.len() != old.len() || old.len() != new.len() => return after.clone(),
        "linear" | "formula" => (0..own.len()).map(|at| if old[at] == new[at] { own[at] } else { new[at] }).collect(),
        "sum" | "min" | "max" | "sum_known" | "count_known" => own
            .iter()
            .filter(|it| !is_set(it) && !namesakes.contains(it))
            .chain(new.iter().filter(is_set))
            .copied()
            .collect(),
        _ => new.clone(),
    };
    let weights = params.get("weights").or(params.get("names")).and_then(|weights| weights.as_array());
    let is_unfit = inputs.is_empty() && !new.is_empty();
    if is_unfit || weights.is_some_and(|it| it.len() != inputs.len()) {
        return after.clone();
    }
    let (params, is_float) = (params.into(), is_float || then.is_float);
    Form { kind: kind.into(), rule: Rule::new(kind, &params, is_float), params, inputs, is_float }
}
