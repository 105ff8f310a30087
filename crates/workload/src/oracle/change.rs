//! Carries the oracle across an edit of the graph.

use super::doubts::{self, Doubt};
use super::handovers::{first_kept_ms, hand_over};
use super::kinds::{Model, is_forgotten, is_unknown};
use super::number::Number;
use super::rules::Facts;
use super::rules::definition::{Definition, Form, Listing, Role};
use super::rules::edits::EditDate;
use super::rules::readings::Meter;
use super::rules::time::{Moment, Onset};
use super::{Memory, Oracle, edited_engine, graph_under, raised_engine};
use wavefront_graph::{ChangePlan, Edit, Graph, RuleSet, SignalId, Value, WaveTime};

impl Oracle {
    /// Puts an edit in force from this wave on, which is the next. Gives the signals that start afresh or in floats, rising.
    /// After an error, such as the refusal that a cluster would give, nothing has changed.
    pub fn edit(
        &mut self,
        edit: &Edit,
        from_ms: Option<u64>,
        wave: u64,
        time: WaveTime,
    ) -> Result<Vec<SignalId>, String> {
        let (Some(witness), Memory::Facts(books)) = (&mut self.witness, &mut self.state.memory) else {
            return Err("the oracle was made for a fixed graph".into());
        };
        let edited = edited_engine(witness, edit, from_ms, wave, time).map_err(|error| error.to_string())?;
        let (old, new) = (self.state.graph.clone(), edited.graph().clone());
        let mut heirs = vec![None; old.len()];
        for (id, was) in new.ids().filter_map(|id| Some((id, new.predecessor(id, &old)?))) {
            if new.converts(id, &old, was) && !new.widens(id, &old, was) {
                return Err(format!("the oracle cannot follow the migration of the type of {:?}", new.name(id)));
            }
            heirs[was.index()] = Some(id);
        }
        // Whether a cluster has forgotten what it may forget is its own matter.
        let (unused, mut may_lack) =
            (&new.settlement().expect("the witness has settled it").judgement.unused, Vec::new());
        let horizon_ms = self.keys.horizon_ms(&old);
        for (id, doubt) in old.ids().zip(&self.state.doubts) {
            let may_lack_some =
                |it: &Listing| match it.takes_growth && !books.facts.definitions[it.input.index()].is_source() {
                    true => may_lack.get(it.input.index()) != Some(&false),
                    false => {
                        let updates = books.facts.updates(it.input);
                        let is_keyed_source = it.input.index() < old.source_count() && old.per(it.input).is_some();
                        let has_expired = |(&key, meter): (_, &Meter)| {
                            let first_ms = meter.entries.items().first().map_or(u64::MAX, |it| it.at.time_ms);
                            first_ms < horizon_ms && first_ms < first_kept_ms(witness, it.input, key)
                        };
                        updates.undated_count > 0
                            || updates.kept_from_ms > 0
                            || (is_keyed_source && updates.meters.iter().any(has_expired))
                    }
                };
            let is_removed = |it: &Listing| heirs.get(it.input.index()).is_none_or(Option::is_none);
            let definition = &books.facts.definitions[id.index()];
            let is_partial =
                doubt.kept_from_ms > 0 || definition.listings.iter().any(|it| is_removed(it) || may_lack_some(it));
            may_lack.push(definition.is_total && !definition.is_source() && is_partial);
            // A dial's first reading is no update of its register, though that gets the key.
            let has_only_keys = old.per(id).is_some()
                && super::standard_kind(&old, id) == "register"
                && definition.form.all().all(|form| form.params["net"] != true)
                && self.state.shown[id.index()].values.values().all(|it| Number::of(it).is_some_and(Number::is_zero));
            books.facts.definitions[id.index()].counts_as_used = may_lack[id.index()] && !unused.contains(&id);
            books.facts.definitions[id.index()].was_unfed =
                books.facts.is_unfed(id).or(has_only_keys.then_some(true)).filter(|_| new.rule_set() >= RuleSet::Five);
        }
        let before = books.facts.definitions[..old.len()].to_vec();
        // While the clocks are set back, all dates up to wave time are the edit's moment.
        let date_ms = from_ms.unwrap_or(0).min(time.time_ms).max(time.clock_ms());
        let date = EditDate { wave: Onset { date_ms, time_ms: time.time_ms }, from_ms };
        super::fresh::watched(&old, &books.facts)
            .iter()
            .for_each(|id| books.facts.written[id.index()].is_watched = true);
        old.ids().for_each(|id| books.note_dials(id));
        let numbers = books.edit(&old, &new, &heirs, date);
        hand_over(books, &new, witness, horizon_ms);
        for id in super::fresh::watched(&new, &books.facts) {
            books.facts.written[id.index()].watch(Moment::of_wave(wave, time));
        }
        books.record_all();
        books.is_afresh = true;

        let mut doubts = vec![Doubt::default(); books.facts.definitions.len()];
        for (doubt, id) in self.state.doubts.iter().zip(&numbers) {
            doubts[id.index()] = if id.index() < new.len() { *doubt } else { doubt.of_removed() };
        }
        let mut earlier = vec![None; doubts.len()];
        for ((mut definition, id), value) in before.into_iter().zip(&numbers).zip(&self.state.values) {
            definition.renumber(|was| numbers[was.index()]);
            let doubt = &mut doubts[id.index()];
            doubt.is_open |= is_forgotten(value);
            doubt.was_circular = (doubt.is_circular || doubt.was_circular) && is_unknown(value);
            earlier[id.index()] = Some(definition);
        }
        doubt_the_past(&new, &mut books.facts, &earlier, &mut doubts, time);
        doubts::survey(&new, &books.facts, &mut doubts);

        *witness = edited;
        self.keys.carry(&old, &new);
        let stays = |name: &str| new.find(name).is_some_and(|id| new.predecessor(id, &old).is_some());
        self.invoices.retain(stays);
        self.latches.retain(stays);
        let shown = |id| {
            let was = new.predecessor(id, &old)?;
            let shown = self.state.shown.get(was.index())?.clone();
            Some(if new.widens(id, &old, was) { shown.widened() } else { shown })
        };
        self.state.shown = new.ids().map(|id| shown(id).unwrap_or_default()).collect();
        (self.state.graph, self.state.doubts, self.state.error_count) = (new.clone(), doubts, 0);
        self.state.hear(witness);
        self.carry_models(&old, Moment::of_wave(wave, time));
        Ok(new.ids().filter(|&id| new.predecessor(id, &old).is_none_or(|was| new.widens(id, &old, was))).collect())
    }

    /// Puts newer rules in force from the next wave on.
    pub fn raise(&mut self, rule_set: RuleSet) {
        self.witness = self.witness.as_ref().map(|witness| raised_engine(witness, rule_set));
        let witnessed = self.witness.as_ref().map(|witness| witness.graph().clone());
        self.state.graph = witnessed.unwrap_or_else(|| graph_under(&self.state.graph, rule_set));
    }

    /// A cluster may refuse an edit that is dated before this time, as one that needs what it has forgotten.
    pub fn kept_from_ms(&self) -> u64 {
        let Memory::Facts(books) = &self.state.memory else { return u64::MAX };
        let takes_values = |reader: &Definition| {
            reader.price_parts.iter().any(|part| part.goes_by_waves) || reader.role == Role::Counts
        };
        let has_unkept = books.facts.written.iter().any(|it| it.undated_count > 0)
            || books.facts.definitions.iter().any(takes_values);
        let all = self.state.doubts.iter().map(|doubt| doubt.kept_from_ms);
        all.chain(books.facts.written.iter().map(|it| it.kept_from_ms))
            .fold(if has_unkept { u64::MAX } else { 0 }, u64::max)
    }

    /// Whether it is true that the edit changes a part of a price which goes by the waves, and so cannot wait for a date.
    pub fn confirms_price_by_waves(&self, refusal: &str, plan: &ChangePlan) -> bool {
        let graph = &self.state.graph;
        // A replaced input is another signal under the same name.
        let reads_another = |part| {
            let mut inputs =
                graph.find(part).filter(|&id| !graph.is_source(id)).into_iter().flat_map(|id| graph.inputs(id));
            inputs.any(|&input| plan.replaced.iter().any(|it| it == graph.name(input)))
        };
        let is_changed = |part| {
            [&plan.replaced, &plan.rewired, &plan.retuned].into_iter().flatten().any(|it| it == part)
                || reads_another(part)
        };
        let Some((price, part)) = refusal.split('"').nth(3).zip(refusal.split('"').nth(5)) else { return false };
        let is_behind = |(price, part)| doubts::upstream(graph, &[price]).contains(&part);
        refusal.contains("goes by the waves, and so takes the change")
            && self.goes_by_the_waves(price)
            && graph.find(price).zip(graph.find(part)).is_some_and(is_behind)
            && is_changed(part)
    }

    /// Whether it is true that a reactor has other inputs or another kind at some time from this one on.
    pub fn confirms_misfit(&self, refusal: &str, from_ms: u64) -> bool {
        let Memory::Facts(books) = &self.state.memory else { return false };
        let Some(id) = refusal.split('"').nth(1).and_then(|name| self.state.graph.find(name)) else { return false };
        let forms = &books.facts.definitions[id.index()].form;
        let differs = |then: &Form| (&then.kind, &then.inputs) != (&forms.newest().kind, &forms.newest().inputs);
        refusal.contains("does not fit the definition") && forms.since(from_ms).any(differs)
    }

    /// Whether a bill's price of this name is, at some time, no formula.
    fn goes_by_the_waves(&self, price: &str) -> bool {
        let Memory::Facts(books) = &self.state.memory else { return false };
        let mut parts = books.facts.definitions.iter().flat_map(|reader| &reader.price_parts);
        parts.any(|part| part.goes_by_waves && Some(part.signal) == self.state.graph.find(price))
    }

    fn carry_models(&mut self, old: &Graph, now: Moment) {
        let (new, values) = (self.state.graph.clone(), std::mem::take(&mut self.state.values));
        let mut models = std::mem::take(&mut self.models);
        for id in new.ids() {
            let Some(was) = new.predecessor(id, old) else {
                self.models.extend(self.state.start(id));
                continue;
            };
            self.state.push(match values[was.index()].clone() {
                Value::Int(int) if new.widens(id, old, was) => Value::Float(int as f64),
                value => value,
            });
            if !new.is_source(id) {
                let mut model = Model::new(&new, id, &self.state.memory);
                model.inherit(std::mem::replace(&mut models[was.index() - old.source_count()], Model::Witnessed), now);
                self.models.push(model);
            }
        }
        if let Memory::Facts(books) = &mut self.state.memory {
            books.facts.before_edit = (now.wave, self.state.values.clone());
        }
        self.mark_timed();
    }
}

/// A cluster keeps undated updates and the values of levels only where its graph needs them, and a track starts from what
/// is kept. So a new wiring may lack what came before it.
fn doubt_the_past(
    graph: &Graph,
    facts: &mut Facts,
    earlier: &[Option<Definition>],
    doubts: &mut [Doubt],
    time: WaveTime,
) {
    for id in graph.ids() {
        let was_price = earlier.iter().flatten().flat_map(|it| &it.price_parts).filter(|part| part.signal == id);
        let was_price = [false, true].map(|by_waves| was_price.clone().any(|part| part.goes_by_waves == by_waves));
        for (updates, was_price) in
            [&mut facts.written[id.index()], &mut facts.shown[id.index()]].into_iter().zip(was_price)
        {
            if updates.undated_count > 0 && !was_price {
                updates.kept_from_ms = updates.kept_from_ms.max(time.time_ms);
            }
        }
    }
    let mut partial_tracks = Vec::new();
    for (id, reader) in graph.ids().zip(&facts.definitions) {
        let is_open = &mut doubts[id.index()].is_open;
        let is_partial = |input: SignalId| facts.updates(input).kept_from_ms > 0;
        for listing in &reader.listings {
            let (input, was) = (&facts.definitions[listing.input.index()], &earlier[listing.input.index()]);
            let was_tracked = |metering| {
                let mut readers =
                    earlier.iter().flatten().filter(|it| it.listings.iter().any(|it| it.input == listing.input));
                readers.any(|it| it.form.newest().metering() == Some(metering))
            };
            for metering in reader.meterings().flatten() {
                let starts_late = is_partial(listing.input) && !was_tracked(metering);
                partial_tracks.extend(starts_late.then_some((listing.input, *metering)));
                *is_open |= starts_late || input.partial_tracks.contains(metering);
            }
            *is_open |= was.as_ref().is_some_and(|was| reader.takes_growth_of(was) != reader.takes_growth_of(input));
            *is_open |= reader.role == Role::Follows && !input.is_total;
        }
        if super::fresh::KINDS.contains(&graph.kind(id)) {
            let leaves = graph.inputs(id).iter().flat_map(|input| graph.inputs(*input).iter().chain([input]));
            let came_early = |leaf: SignalId| {
                let mut entries = facts.updates(leaf).meters.values().flat_map(|meter| meter.entries.items());
                entries.any(|entry| entry.due_ms < entry.end_ms())
            };
            *is_open |= leaves.filter(|&&leaf| graph.is_source(leaf)).any(|&leaf| is_partial(leaf) || came_early(leaf));
        }
    }
    partial_tracks.into_iter().for_each(|(id, metering)| facts.definitions[id.index()].partial_tracks.push(metering));
}
