//! Carries a graph's annals over to the graph that an edit makes of it, and notes what the edit changes.

mod by_name;
mod mending;
mod namesakes;
mod relinking;
mod restoring;
mod wording;

use super::chronicle::{Amendment, Chronicle, PricePart, Reseating, Timeless, amended_params, with_prices};
use super::steps::Succession;
use super::{Annals, Dates, Errors, Latest, Overwritten, UNLISTED, Upgrade};
use crate::{Data, Graph, RuleSet, SignalId, Tracking, Value};
use std::collections::{BTreeMap, BTreeSet};

/// What an edit's `rewire` and `retune` say of one reactor. With a date, that holds from then even if it is in force.
#[derive(Default)]
pub(crate) struct Mentions {
    pub inputs: BTreeSet<SignalId>,
    pub params: BTreeSet<String>,
    /// How it names the inputs. Those that it takes out may be no signals of the new graph.
    pub added: BTreeSet<SignalId>,
    pub removed: BTreeSet<String>,
    pub replaced: BTreeMap<String, SignalId>,
    /// If it repeats a `retune`: the places of the inputs whose entries that has changed.
    pub repeated: Option<BTreeSet<usize>>,
}

impl Mentions {
    /// Whether a param with an entry for each input is named for the one in this place, if none differs.
    fn restates(&self, param: &str, place: usize) -> bool {
        let is_meant = self.repeated.as_ref().is_none_or(|places| places.contains(&place));
        self.params.contains(param) && self.inputs.is_empty() && self.removed.is_empty() && is_meant
    }
}

pub(crate) type Namings = BTreeMap<SignalId, Mentions>;

/// Stands for a price that nothing tells, among the old graph's ids. Once retired, it has no name.
const UNKNOWN: SignalId = SignalId(u32::MAX);

struct DateAmending<'a> {
    old: &'a Graph,
    new: &'a Graph,
    /// By new signal, the old one whose state it takes, and the other way round.
    predecessors: Vec<Option<SignalId>>,
    heirs: Vec<Option<SignalId>>,
    /// The same for those that take over [only the wirings](Graph::forebears).
    forebears: BTreeMap<SignalId, SignalId>,
    successors: BTreeMap<SignalId, SignalId>,
    /// By new signal, the old one with its name.
    namesakes: &'a [Option<SignalId>],
    /// The new ids of the old parts of prices that have no heir, and those of them whose definitions are yet to be carried.
    retired: BTreeMap<SignalId, SignalId>,
    uncarried: Vec<SignalId>,
    /// Those of them that were formulas, and the signals so far whose definitions the edit sets. See [`namesakes`].
    retired_formulas: BTreeSet<SignalId>,
    redefined: BTreeSet<SignalId>,
    /// Of the change that the edit reverts.
    restored: Option<&'a Overwritten>,
    annals: Annals,
}

impl Graph {
    /// This graph as what an edit with that date has made of the `old` one.
    pub(crate) fn dated_after(
        self,
        old: &Graph,
        namesakes: &[Option<SignalId>],
        from_ms: Option<u64>,
        namings: &Namings,
        restored: Option<&Overwritten>,
    ) -> Self {
        let (mut amending, unnamed) = (DateAmending::new(old, &self, namesakes, from_ms), Mentions::default());
        amending.restored = restored;
        amending.note_losses();
        amending.carry_inherited_prices();
        amending.note_successors();
        amending.note_unwired();
        amending.carry_marks();
        amending.annals.former_levels = self.former_levels_after(old, namesakes, |was| amending.heir(was));
        amending.annals.newly_watched = self.newly_watched_after(old, &amending.predecessors);
        for id in self.ids() {
            let naming = namings.get(&id);
            if naming.is_some() || !amending.is_untouched(id) {
                amending.amend(id, naming.unwrap_or(&unnamed));
            }
        }
        let dates = Dates::new(amending.finish().into(), None);
        let mut graph = Self { dates, ..self };
        if graph.describes_the_past() {
            std::sync::Arc::get_mut(&mut graph.dates.annals).expect("they are new").latest = Latest::Mending;
        }
        graph
    }
}

impl<'a> DateAmending<'a> {
    fn new(old: &'a Graph, new: &'a Graph, namesakes: &'a [Option<SignalId>], from_ms: Option<u64>) -> Self {
        let predecessor = |id: SignalId| namesakes[id.index()].filter(|&was| new.inherits(id, old, was));
        let (predecessors, mut heirs) = (Vec::from_iter(new.ids().map(predecessor)), vec![None; old.len()]);
        for (id, was) in new.ids().zip(&predecessors) {
            was.iter().for_each(|was| heirs[was.index()] = Some(id));
        }
        let is_earliest = |it: &Upgrade| from_ms.is_some_and(|from_ms| from_ms < it.mended_from_ms.unwrap_or(it.at_ms));
        let (latest, upgrade) = match old.upgrade() {
            Some(it) if is_earliest(&it) => (Latest::Mending, Some(Upgrade { mended_from_ms: from_ms, ..it })),
            upgrade => (Latest::Edit, upgrade),
        };
        let zones = old.dates.annals.zones.clone().into_iter().chain(old.zones.clone());
        let zones = zones.filter(|(name, _)| !new.zones.contains_key(name)).collect();
        let forebears = new.forebears(old, namesakes);
        let successors = forebears.iter().map(|(&id, &was)| (was, id)).collect();
        let is_new = |id: SignalId| predecessors[id.index()].is_none() && !forebears.contains_key(&id);
        let handovers = new.handovers_after(old, from_ms, is_new);
        let has_two_times = !old.has_one_time();
        let annals = Annals { from_ms, latest, zones, upgrade, has_two_times, handovers, ..Annals::default() };
        Self {
            old,
            new,
            predecessors,
            heirs,
            forebears,
            successors,
            namesakes,
            retired: BTreeMap::new(),
            uncarried: Vec::new(),
            retired_formulas: BTreeSet::new(),
            redefined: BTreeSet::new(),
            restored: None,
            annals,
        }
    }

    /// Version 6 goes by places, and takes the present definition where that fails.
    fn goes_by_name(&self) -> bool {
        self.new.rule_set() >= RuleSet::Seven
    }

    /// An edit without a date comes after this.
    fn last_edit_ms(&self) -> u64 {
        self.old.settlement().map_or(0, |it| it.time_ms)
    }

    fn heir(&self, was: SignalId) -> Option<SignalId> {
        self.heirs.get(was.index()).copied().flatten()
    }

    /// The old signal whose past wirings it has.
    fn wired_as(&self, id: SignalId) -> Option<SignalId> {
        self.predecessors[id.index()].or_else(|| self.forebears.get(&id).copied())
    }

    fn carry_inherited_prices(&mut self) {
        let all = self.old.dates.annals.inherited_prices.iter().filter(|_| self.new.rule_set() >= RuleSet::Five);
        let carry = |&(reader, source): &(_, _)| self.heir(reader).zip(self.heir(source));
        self.annals.inherited_prices = all.filter_map(carry).collect();
    }

    fn carry_marks(&mut self) {
        let marks = self.old.dates.annals.untraced.iter();
        self.annals.untraced = marks.filter_map(|(&was, &until_ms)| Some((self.heir(was)?, until_ms))).collect();
    }

    fn note_successors(&mut self) {
        let Self { old, new, .. } = *self;
        let earlier =
            old.dates.annals.successors.iter().filter_map(|(&was, &is_told)| Some((self.heir(was)?, is_told)));
        let sums = self.forebears.iter().filter(|&(&id, _)| new.is_total(id) && new.value_type(id) == i64::TYPE);
        self.annals.successors =
            earlier.chain(sums.map(|(&id, &was)| (id, new.shows_amounts_of(id, old, was)))).collect();
    }

    fn note_unwired(&mut self) {
        let entry = |(id, was): (_, &Option<_>)| {
            Some((id, self.new.unwired_after(id, self.old, (*was)?, self.wired_as(id).is_some())?))
        };
        self.annals.unwired = self.new.ids().zip(self.namesakes).filter_map(entry).collect();
    }

    fn has_the_same_inputs(&self, id: SignalId, was: SignalId) -> bool {
        self.old.inputs(was).iter().map(|&input| self.heir(input)).eq(self.new.inputs(id).iter().copied().map(Some))
    }

    /// Whether it has always been as it is now.
    fn is_untouched(&self, id: SignalId) -> bool {
        let Self { old, new, .. } = *self;
        self.predecessors[id.index()].is_some_and(|was| {
            old.dated().chronicle(was).is_none()
                && match new.is_source(id) {
                    true => old.source_setup(was) == new.source_setup(id),
                    false => {
                        (old.shape(was), old.params(was), old.is_total(was))
                            == (new.shape(id), new.params(id), new.is_total(id))
                            && self.has_the_same_inputs(id, was)
                            && (new.setup(id).kind.traits.divisor.is_none()
                                || old.start_of_inputs(was) == new.start_of_inputs(id))
                    }
                }
        })
    }

    /// Notes the inputs that reactors lose, and the tracks that they leave.
    fn note_losses(&mut self) {
        let Self { old, new, namesakes, .. } = *self;
        let mut successors = vec![None; old.len()];
        new.ids().zip(namesakes).for_each(|(id, was)| was.iter().for_each(|was| successors[was.index()] = Some(id)));
        let (mut lost, mut tracks) = (old.dates.annals.lost.clone(), Vec::from_iter(old.left_tracks()));
        for (was, successor) in old.ids().zip(successors).skip(old.source_count()) {
            if self.heir(was).is_none_or(|id| old.params(was) != new.params(id))
                || old.changed_trackings(was).next().is_some()
            {
                let inputs = old.inputs(was).iter().copied().chain(old.reseated(was));
                let trackings = old.setup(was).recipe.tracking().into_iter().chain(old.changed_trackings(was));
                for tracking in trackings.filter(|tracking| tracking.needs_undated()) {
                    tracks.extend(inputs.clone().map(|input| (input, tracking)));
                }
            }
            if successor.is_none_or(|id| !self.has_the_same_inputs(id, was)) {
                let mut times = BTreeMap::<SignalId, i64>::new();
                old.inputs(was).iter().for_each(|&input| *times.entry(input).or_default() += 1);
                let inputs = successor.into_iter().flat_map(|id| new.inputs(id));
                inputs.filter_map(|it| self.predecessors[it.index()]).for_each(|it| *times.entry(it).or_default() -= 1);
                for (input, _) in times.into_iter().filter(|&(_, fewer)| fewer > 0) {
                    let watched =
                        old.leaves_of(&input).iter().filter(|&&it| old.tracks(it).contains(&Tracking::Newest));
                    tracks.extend(watched.map(|&leaf| (leaf, Tracking::Newest)));
                    lost.insert(input);
                }
            }
        }
        self.annals.lost = lost.into_iter().filter_map(|was| self.heir(was)).collect();
        // These have a past though they have had no update.
        self.annals.lost.extend(self.forebears.keys());
        self.annals.left_tracks = tracks.into_iter().filter_map(|(was, it)| Some((self.heir(was)?, it))).collect();
    }

    fn amend(&mut self, id: SignalId, naming: &Mentions) {
        let (mut before, mut amendment) = (Chronicle::default(), Amendment::default());
        let was = self.predecessors[id.index()];
        if self.new.has_dated_wiring(id) {
            amendment.goes_by_the_wave = self.new.is_wired_by_the_wave(id);
            self.amend_seats(id, naming, &mut before, &mut amendment);
        }
        let lookup = self.wired_as(id).filter(|&was| self.next_lookup(was).is_some());
        if let Some(was) = was.filter(|&was| self.price_heir(was).is_some()).or(lookup) {
            (before.definition, amendment.definition) = self.redefine(id, was, naming);
            before.errors = self.old.dated().errors(was);
        } else if let Some(replaced) = self.replaced(id).filter(|&it| self.can_have_been(id, it)) {
            let has_record = self.price_heir(replaced).is_some();
            let then =
                self.parts_without_state(replaced, if has_record { &PricePart::Opaque } else { &PricePart::Gone });
            let restored = self.restored_parts(id, &then);
            let amended = restored.unwrap_or_else(|| Succession::always(self.new.present_part(id)));
            (before.definition, amendment.definition) = self.if_changed(then, amended);
            self.note_redefined(id);
            before.errors = if has_record { self.old.dated().errors(replaced) } else { self.drop_facts(id, replaced) };
        }
        if !self.new.is_source(id) {
            (before.prices, amendment.prices) = self.reprice(id, naming);
            amendment.added_prices = before.prices.iter().flat_map(|it| self.lengthening(id, it.latest())).collect();
        }
        if let Some(was) = self.wired_as(id).filter(|_| !self.new.is_source(id)) {
            let (measures, now) = (self.old.dated().measures(was), self.new.present_measure(id));
            let then = self.old.present_measure(was);
            let restored = self.restored_measures(id, &measures);
            let amended = restored.unwrap_or_else(|| measures.map(|own| own.amended(&then, &now, &naming.params)));
            (before.measure, amendment.measure) = self.if_changed(measures, amended);
        }
        if amendment != (Amendment { goes_by_the_wave: amendment.goes_by_the_wave, ..Amendment::default() }) {
            self.annals.amendments.insert(id, amendment);
        }
        if before != Chronicle::default() {
            self.annals.chronicles.insert(id, before);
        }
    }

    fn replaced(&self, id: SignalId) -> Option<SignalId> {
        self.namesakes[id.index()].filter(|_| self.predecessors[id.index()].is_none())
    }

    /// Whether all that can read the new signal as a price could also have read the one that it replaces.
    fn can_have_been(&self, id: SignalId, replaced: SignalId) -> bool {
        let Self { old, new, .. } = *self;
        let has_formula = || old.dated().parts(replaced).values().any(|it| matches!(it, PricePart::Reactor { .. }));
        let has_other_keys = old.per(replaced).is_some_and(|space| new.per(id) != Some(space));
        new.rule_set() < RuleSet::Five || !(has_other_keys && has_formula())
    }

    /// What a chronicle and an amendment have of one part.
    fn if_changed<T: Clone + PartialEq>(&self, before: Succession<T>, amended: Succession<T>) -> Pair<T> {
        match before.spliced([self.annals.from_ms.unwrap_or(0); 2], &amended) == before {
            true => (Some(before).filter(Succession::varies), None),
            false => (Some(before), Some(amended)),
        }
    }

    fn amend_seats(&self, id: SignalId, naming: &Mentions, before: &mut Chronicle, amendment: &mut Amendment) {
        let (old, was, from_ms) = (self.old.dated(), self.wired_as(id), self.annals.from_ms);
        let mut now = self.new.present_seats(id);
        let mut past = BTreeMap::from_iter(now.keys().map(|&input| (input, Succession::always(Vec::new()))));
        for (input, steps) in was.into_iter().flat_map(|was| old.seats(was)) {
            match self.heir(input).or_else(|| self.successors.get(&input).copied()) {
                Some(heir) => _ = past.insert(heir, steps),
                None => amendment.removed.extend(steps.end_of(|seats| !seats.is_empty()).map(|end_ms| (input, end_ms))),
            }
        }
        before.removed_until_ms = was.map_or(0, |was| old.removed_until_ms(was));
        if let Some(was) = was.filter(|_| self.new.setup(id).kind.traits.names_inputs) {
            let kept = old.chronicle(was).and_then(|it| it.first_ms);
            before.first_ms = if amendment.removed.is_empty() { kept } else { Some(old.first_ms(was)) };
        }
        for (input, steps) in past {
            let seats = now.remove(&input).unwrap_or_default();
            let named_ms = amendment.date(from_ms).filter(|_| naming.inputs.contains(&input));
            let (wire, own) = ((id, input), (&steps, &seats[..]));
            let reseated = || self.goes_by_name().then(|| self.reseated(wire, own, naming))?;
            let later = self.restored_seats(wire, own, naming).or_else(reseated);
            let is_in_force = match &later {
                Some(later) => {
                    steps.spliced([amendment.date(from_ms).unwrap_or(self.last_edit_ms()); 2], later) == steps
                }
                None => *steps.latest() == seats && (named_ms.is_none() || steps.end_of(|it| *it != seats) <= named_ms),
            };
            if !is_in_force || steps.varies() || seats.is_empty() {
                before.seats.insert(input, steps);
            }
            if !is_in_force {
                // What the replaced input has given stays, so its times are not those of its namesake too.
                let replaced =
                    self.replaced(input).filter(|was| amendment.removed.binary_search_by_key(was, |it| it.0).is_ok());
                let timeless = match (self.timelessness(input), replaced) {
                    (Timeless::Yes, Some(was)) if self.new.rule_set() >= RuleSet::Five => Timeless::IfUnused(was),
                    (timeless, _) => timeless,
                };
                amendment.seats.push(Reseating { input, seats, timeless, steps: later.filter(Succession::varies) });
            }
        }
    }

    /// A price that is only added to a list holds for all times, like any other input that has had no update.
    fn lengthening(&self, id: SignalId, before: &[SignalId]) -> Vec<(usize, Timeless)> {
        let now = Vec::from_iter(self.new.read_over_time(id));
        let added = now.strip_prefix(before).unwrap_or_default();
        (before.len()..).zip(added.iter().map(|&price| self.timelessness(price))).collect()
    }

    fn timelessness(&self, input: SignalId) -> Timeless {
        match self.predecessors[input.index()] {
            _ if self.annals.from_ms.is_some() || self.annals.lost.contains(&input) => Timeless::No,
            Some(was) => Timeless::IfUnused(was),
            None => Timeless::Yes,
        }
    }

    fn reprice(&mut self, id: SignalId, naming: &Mentions) -> Pair<Vec<SignalId>> {
        let now = Vec::from_iter(self.new.read_over_time(id));
        let Some(was) = self.wired_as(id) else {
            let vouched_ms = self.annals.upgrade.and_then(|upgrade| upgrade.mended_from_ms).unwrap_or(u64::MAX);
            let known_ms = self.new.prices_known_from_ms().min(vouched_ms);
            // No earlier release had keys.
            let before = |&price: &SignalId| if self.new.rests_on_keys(price) { price } else { self.part_id(UNKNOWN) };
            let unknown = (known_ms > 0).then(|| Vec::from_iter(now.iter().map(before))).filter(|it| *it != now);
            return (unknown.map(|unknown| Succession::of([(0, unknown), (known_ms, now)])), None);
        };
        let old = self.old.dated().all_prices(was);
        let mut carry = |&price: &SignalId| match price {
            UNLISTED => price,
            _ => self.price_heir(price).unwrap_or_else(|| self.part_id(price)),
        };
        let before = old.map(|prices| Vec::from_iter(prices.iter().map(&mut carry)));
        let (kept, added) = now.split_at(now.len().min(before.latest().len()));
        let lengthened =
            |own: &Vec<_>| Some(with_prices(&by_place(own, before.latest(), kept, naming)?, kept.len(), added));
        let amended = self.restored_prices(id, &before).unwrap_or_else(|| match self.goes_by_name() {
            true => before.map(|own| self.relisted([own, before.latest(), &now], naming)).ending_with(now.clone()),
            false => before.map(|own| lengthened(own).unwrap_or_else(|| now.clone())),
        });
        let is_known = |own: &&Vec<SignalId>| {
            let mut retired = own.iter().filter_map(|price| price.index().checked_sub(self.new.len()));
            self.annals.latest != Latest::Mending || retired.all(|it| !self.annals.retired[it].is_empty())
        };
        let vouched =
            amended.map(|own| [own].into_iter().chain(amended.values()).find(is_known).unwrap_or(own).clone());
        self.if_changed(before, self.renewed_prices(id, vouched))
    }

    fn redefine(&mut self, id: SignalId, was: SignalId, naming: &Mentions) -> Pair<PricePart> {
        let before = self.carried_parts(was);
        let convert = |value: &Value| self.new.carry_value(id, self.old, was, value.clone()).ok();
        let before = before.map(|part| match part {
            PricePart::Source { initial, unwritten } => convert(initial)
                .zip(convert(unwritten))
                .map_or(PricePart::Gone, |(initial, unwritten)| PricePart::Source { initial, unwritten }),
            part => part.clone(),
        });
        let (then, now) = (before.latest(), self.new.present_part(id));
        let is_unchanged = *then == now && naming.inputs.is_empty() && naming.params.is_empty();
        let amended = match self.restored_parts(id, &before) {
            Some(restored) => restored,
            None if is_unchanged && (naming.removed.is_empty() || !self.goes_by_name()) => before.clone(),
            None if self.goes_by_name() => self.reworded(id, &before, naming),
            None => before.map(|own| self.merged(id, [own, then, &now], naming).unwrap_or_else(|| now.clone())),
        };
        let amended = self.renewed_parts(id, amended);
        if !is_unchanged || amended != before {
            self.note_redefined(id);
        }
        self.if_changed(before, amended)
    }

    /// An earlier definition, with the change from the last to the new one. `None` if that leaves nothing of its own.
    fn merged(&self, id: SignalId, parts: [&PricePart; 3], naming: &Mentions) -> Option<PricePart> {
        let setup = (parts[0] != parts[1] && !self.new.is_source(id)).then(|| self.new.setup(id))?;
        let [own, then, now] = parts.map(|part| match part {
            PricePart::Reactor { kind, kind_hash, params, inputs } if *kind == setup.kind.name => {
                Some((&**params, inputs, *kind_hash))
            }
            _ => None,
        });
        let ((params, own, own_hash), (params_then, then, _), (params_now, now, _)) = (own?, then?, now?);
        let params = amended_params([params, params_then, params_now], &naming.params)?;
        let inputs = match setup.kind.has_places() {
            true => by_place(own, then, now, naming)?,
            false => {
                let times = |list: &[SignalId], input: &SignalId| list.iter().filter(|it| *it == input).count();
                let is_set = |it: &&SignalId| times(then, it) != times(now, it) || naming.inputs.contains(it);
                // What is set for an input is so for all that have had its name.
                let names = then.iter().chain(now).chain(&naming.inputs).filter(is_set).map(|&it| self.part_name(it));
                let names = BTreeSet::from_iter(names.take_while(|_| self.new.rule_set() >= RuleSet::Five));
                own.iter()
                    .filter(|it| !is_set(it) && !names.contains(self.part_name(**it)))
                    .chain(now.iter().filter(is_set))
                    .copied()
                    .collect()
            }
        };
        self.defined(id, own_hash, &crate::model::graph::order::params_text(&params.into()), inputs)
    }

    /// An earlier definition of the reactor's present kind, unless that takes no such params and inputs.
    fn defined(&self, id: SignalId, own_hash: u32, params: &str, inputs: Vec<SignalId>) -> Option<PricePart> {
        let setup = self.new.setup(id);
        let kind = setup.kind.name.clone();
        // It may have been of another type then. Floats can stand for ints, but not the other way round.
        let variants = [own_hash, setup.kind_hash].into_iter().filter_map(|it| self.new.reopen(&kind, it, params));
        let setup = variants.max_by_key(|it| it.kind.output == f64::TYPE)?;
        setup.recipe.check(inputs.len()).ok()?;
        drop(setup.kind.ports_for(inputs.len()).ok()?);
        Some(PricePart::Reactor { kind, kind_hash: setup.kind_hash, params: params.into(), inputs })
    }

    /// The signal that goes on with a price's past. A migration of its type converts its values, but no formula.
    fn price_heir(&self, was: SignalId) -> Option<SignalId> {
        let has_formula = || self.old.dated().parts(was).values().any(|it| matches!(it, PricePart::Reactor { .. }));
        let namesake = || (was.index() < self.old.len()).then(|| self.new.find(self.old.name(was)))?;
        match self.heir(was) {
            Some(id) => (!self.new.converts(id, self.old, was) || !has_formula()).then_some(id),
            None => namesake().filter(|&id| self.new.replaced_price(id, self.old).is_some()),
        }
    }

    /// The lookup that replaces one, and goes on with its past.
    fn next_lookup(&self, was: SignalId) -> Option<SignalId> {
        self.successors.get(&was).copied().filter(|&id| self.new.looks_up(id))
    }

    fn part_name(&self, id: SignalId) -> &str {
        id.index().checked_sub(self.new.len()).map_or_else(|| self.new.name(id), |place| &self.annals.retired[place])
    }

    /// The new id of a part of a price.
    fn part_id(&mut self, was: SignalId) -> SignalId {
        let next = SignalId((self.new.len() + self.retired.len()) as u32);
        let heir = self.heir(was).filter(|&id| !self.new.converts(id, self.old, was));
        heir.or_else(|| self.next_lookup(was)).unwrap_or_else(|| {
            *self.retired.entry(was).or_insert_with(|| {
                self.annals.retired.push(if was == UNKNOWN { "" } else { self.old.part_name(was) }.to_owned());
                self.uncarried.push(was);
                let was_a_formula = was != UNKNOWN && namesakes::is_formula(self.old.dated().parts(was).latest());
                self.retired_formulas.extend(was_a_formula.then_some(next));
                next
            })
        })
    }

    fn carried_parts(&mut self, was: SignalId) -> Succession<PricePart> {
        if was == UNKNOWN {
            return Succession::always(PricePart::Gone);
        }
        let parts = self.old.dated().parts(was);
        parts.map(|part| part.with_inputs(|inputs| inputs.iter().map(|&input| self.part_id(input)).collect()))
    }

    /// What is left of a signal that has been removed or replaced. `opaque` stands for times that only the waves told.
    fn parts_without_state(&mut self, was: SignalId, opaque: &PricePart) -> Succession<PricePart> {
        self.carried_parts(was).map(|part| match part {
            PricePart::Source { .. } | PricePart::Lookup => PricePart::Gone,
            PricePart::Opaque => opaque.clone(),
            part => part.clone(),
        })
    }

    /// Has the old signal asked when it was an error, and gives what is known of that already.
    fn drop_facts(&mut self, id: SignalId, was: SignalId) -> Errors {
        let mut errors = self.old.dated().errors(was);
        if was.index() < self.old.len() {
            let parts = self.old.dated().parts(was);
            let may_be_empty = matches!(parts.latest(), PricePart::Source { unwritten, .. } if unwritten.is_error());
            if self.old.space(was).is_some() {
                errors.may_be_more |= may_be_empty || !self.old.is_source(was);
                errors.bits = Errors::SAFE_BITS;
            } else if may_be_empty || self.old.is_price_source(was) || self.old.is_price_by_waves(was) {
                self.annals.leaving.insert(id, (was, parts.end_of(|it| *it == PricePart::Gone).unwrap_or(0)));
            }
        }
        errors
    }

    fn finish(mut self) -> Annals {
        while let Some(was) = self.uncarried.pop() {
            // A price that read it has its own values in the waves.
            let definition = Some(self.parts_without_state(was, &PricePart::Opaque));
            let (id, errors) = (self.retired[&was], self.drop_facts(self.retired[&was], was));
            self.annals.chronicles.insert(id, Chronicle { definition, errors, ..Chronicle::default() });
        }
        self.annals
    }
}

/// One part of a chronicle, and of its amendment.
type Pair<T> = (Option<Succession<T>>, Option<Succession<T>>);

/// An earlier list with the places that differ from `then` to `now`, unless their places do not correspond.
fn by_place(own: &[SignalId], then: &[SignalId], now: &[SignalId], naming: &Mentions) -> Option<Vec<SignalId>> {
    if then == now && naming.inputs.is_empty() {
        return Some(own.to_vec());
    }
    let pick =
        |((own, then), now): ((&SignalId, _), _)| *if then != now || naming.inputs.contains(now) { now } else { own };
    (own.len() == then.len() && then.len() == now.len()).then(|| own.iter().zip(then).zip(now).map(pick).collect())
}
