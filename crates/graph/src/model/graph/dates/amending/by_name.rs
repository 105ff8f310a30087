//! Applies what an edit changes to each earlier definition, by the names of its inputs and params.

use super::wording::{Rewording, WordedList, Wording};
use super::{DateAmending, Mentions, UNKNOWN};
use crate::model::graph::dates::UNLISTED;
use crate::model::graph::dates::chronicle::{PricePart, Seat, with_prices};
use crate::model::graph::dates::steps::Succession;
use crate::model::graph::order::params_text;
use crate::{Data, SignalId};
use itertools::Itertools;

type Seating = Succession<Vec<Seat>>;

impl DateAmending<'_> {
    pub(super) fn reworded(
        &mut self,
        id: SignalId,
        before: &Succession<PricePart>,
        mentions: &Mentions,
    ) -> Succession<PricePart> {
        let (then, now) = (before.latest(), self.new.present_part(id));
        let amended = before.map(|own| {
            let later = before.values().skip_while(|&it| it != own).skip(1).take_while(|&it| it != then);
            self.reworded_part(id, [own, then, &now], later, mentions, false)
        });
        self.note_misfits(id, amended, now)
    }

    /// One definition, with the change from the second to the third. `None` if that does not fit it.
    pub(super) fn reworded_part<'p>(
        &self,
        id: SignalId,
        parts @ [own, then, _]: [&PricePart; 3],
        between: impl Iterator<Item = &'p PricePart>,
        mentions: &Mentions,
        is_revert: bool,
    ) -> Option<PricePart> {
        // A revert leaves a kind or an expression that another edit has given, with all that it needs.
        let is_anothers = |(own, then): (Wording, Wording)| self.restored.is_some() && !own.has_the_rule_of(&then);
        let kept = || self.wording(own).zip(self.wording(then)).is_some_and(is_anothers).then(|| own.clone());
        self.fitted_part(id, parts, between, mentions, is_revert).or_else(kept)
    }

    fn fitted_part<'p>(
        &self,
        id: SignalId,
        [own, then, now]: [&PricePart; 3],
        between: impl Iterator<Item = &'p PricePart>,
        mentions: &Mentions,
        is_revert: bool,
    ) -> Option<PricePart> {
        let (was, next) = match self.wording(then).zip(self.wording(now)) {
            Some((was, next)) if own != then && was.kind == next.kind => (was, next),
            // The edit gives a whole new definition.
            _ => return Some(now.clone()),
        };
        let (earlier, between) = (self.wording(own)?, Vec::from_iter(between.filter_map(|it| self.wording(it))));
        let rewording = Rewording { then: &was, now: &next, mentions, is_revert };
        let amended = rewording.applied_to(&earlier, &Vec::from_iter(&between))?;
        let PricePart::Reactor { kind, kind_hash, .. } = own else { return None };
        let (params, inputs) = (amended.params().into(), Vec::from_iter(amended.operands.iter().map(|it| it.id)));
        let is_typed_alike = matches!(now, PricePart::Reactor { kind_hash: hash, .. } if hash == kind_hash);
        match () {
            () if is_typed_alike && amended.means_the_same(&next) => Some(now.clone()),
            () if amended.means_the_same(&earlier) => Some(own.clone()),
            () if kind == self.new.kind(id) => self.defined(id, *kind_hash, &params_text(&params), inputs),
            () => self.runnable(PricePart::Reactor {
                kind: kind.clone(),
                kind_hash: *kind_hash,
                params: params_text(&params).into(),
                inputs,
            }),
        }
    }

    /// The definition, if its kind takes those inputs.
    pub(super) fn runnable(&self, part: PricePart) -> Option<PricePart> {
        let PricePart::Reactor { kind, kind_hash, params, inputs } = &part else { return Some(part) };
        let setup = self.new.reopen(kind, *kind_hash, params)?;
        setup.recipe.check(inputs.len()).ok()?;
        let mut ported = inputs.iter().zip(setup.kind.ports_for(inputs.len()).ok()?);
        let fits = ported.all(|(&input, port)| match input.index() < self.new.len() {
            true => self.new.value_type(input).feeds(port.value_type),
            false => input != UNKNOWN,
        });
        drop(ported);
        fits.then_some(part)
    }

    fn wording<'p>(&'p self, part: &'p PricePart) -> Option<Wording<'p>> {
        let PricePart::Reactor { kind, kind_hash, params, inputs } = part else { return None };
        let form = self.new.kinds.forms(kind).ok()?.iter().find(|form| form.hash() == *kind_hash)?;
        let listing = match form.traits.weights {
            Some(param) => WordedList::Weighted(param),
            None if form.traits.is_formula => WordedList::Named,
            None if form.has_places() => WordedList::Placed,
            None => WordedList::Free,
        };
        Wording::new(kind, listing, params, inputs.iter().map(|&input| (self.part_name(input), input)))
    }

    /// Notes the times without a value, and gives them the present one. The edit is refused if those price anything.
    pub(super) fn note_misfits<T: Clone + PartialEq>(
        &mut self,
        id: SignalId,
        amended: Succession<Option<T>>,
        now: T,
    ) -> Succession<T> {
        for times in amended.times_of(Option::is_none) {
            self.annals.misfits.entry(id).or_default().push(times);
        }
        amended.map(|it| it.clone().unwrap_or_else(|| now.clone())).ending_with(now)
    }

    /// An earlier list of prices, in which each place has a meaning of its own.
    pub(super) fn relisted(&self, [own, then, now]: [&[SignalId]; 3], mentions: &Mentions) -> Vec<SignalId> {
        let name = |price: SignalId| (price != UNLISTED).then(|| self.part_name(price));
        let mut list = own.to_vec();
        for (place, &price) in now.iter().enumerate() {
            let Some(&was) = then.get(place).filter(|_| !mentions.added.contains(&price)) else {
                list = with_prices(&list, place, &[price]);
                continue;
            };
            let replaced = mentions.replaced.iter().filter(|&(_, &next)| next == price).map(|(was, _)| was.as_str());
            let former = Vec::from_iter(replaced.chain(name(was).filter(|_| !now.contains(&was))));
            let mut places =
                Vec::from_iter((0..own.len()).filter(|&it| name(own[it]).is_some_and(|it| former.contains(&it))));
            let is_moved = was == price && own.contains(&price);
            if places.is_empty() && (was != price || !former.is_empty()) && !is_moved {
                places.extend(own.get(place).filter(|&&it| it != UNLISTED).map(|_| place));
            }
            places.into_iter().for_each(|place| list[place] = price);
        }
        for (place, price) in list.iter_mut().enumerate().skip(now.len()) {
            let is_removed = place < then.len() || name(*price).is_some_and(|it| mentions.removed.contains(it));
            *price = if is_removed { UNLISTED } else { *price };
        }
        trimmed(list)
    }

    /// The listings of an input over time, if the edit does more than to give it its present `seats` from its date on.
    pub(super) fn reseated(
        &self,
        (id, input): (SignalId, SignalId),
        (own, seats): (&Seating, &[Seat]),
        mentions: &Mentions,
    ) -> Option<Seating> {
        let traits = self.new.setup(id).kind.traits;
        // Its params name its inputs, and hold as a whole.
        (!seats.is_empty() && !traits.names_inputs && !mentions.added.contains(&input)).then_some(())?;
        let while_wired = |steps: &Seating| steps.map(|it| if it.is_empty() { Vec::new() } else { seats.to_vec() });
        let Some(replaced) = self.seating_replaced_by(id, input, mentions) else {
            let places = || self.new.inputs(id).iter().positions(|&it| it == input);
            let is_named = |param| !mentions.params.is_empty() && places().any(|place| mentions.restates(param, place));
            let is_restated = || traits.weights.is_some_and(is_named) && self.keeps_its_params(id);
            let is_reweighed = own.latest().len() == seats.len() && (own.latest() != seats || is_restated());
            return is_reweighed.then(|| while_wired(own));
        };
        let is_reweighed = !replaced.latest().is_empty() && replaced.latest() != seats;
        let taken = if is_reweighed { while_wired(&replaced) } else { replaced };
        let steps = own.zip(&taken, |own, taken| if own.is_empty() { taken } else { own }.clone());
        // An input without updates counts for all times, as it would if it were added.
        let since_ms = if self.annals.from_ms.is_none() { self.last_edit_ms() } else { 0 };
        Some(steps.as_from(since_ms).ending_with(seats.to_vec()))
    }

    fn keeps_its_params(&self, id: SignalId) -> bool {
        self.predecessors[id.index()].is_some_and(|was| self.old.params(was) == self.new.params(id))
    }

    /// That of the input whose place the edit gives this one.
    pub(super) fn seating_replaced_by(&self, id: SignalId, input: SignalId, mentions: &Mentions) -> Option<Seating> {
        let replaced = mentions.replaced.iter().filter(|&(_, &next)| next == input);
        let seatings =
            replaced.filter_map(|(name, _)| self.old.dated().seating(self.wired_as(id)?, self.old.find(name)?));
        let joined = seatings.reduce(|one, other| one.zip(&other, |one, other| [&one[..], other].concat()));
        joined.filter(|it| it.values().any(|seats| !seats.is_empty()))
    }

    /// Whether the reader could have this signal as a price.
    pub(super) fn can_price(&self, reader: SignalId, price: SignalId) -> bool {
        let fits = || self.new.value_type(price) != f64::TYPE || self.new.setup(reader).takes_floats();
        price != UNKNOWN && (price.index() >= self.new.len() || (price < reader && fits()))
    }
}

pub(super) fn trimmed(mut prices: Vec<SignalId>) -> Vec<SignalId> {
    prices.truncate(prices.iter().rposition(|&price| price != UNLISTED).map_or(0, |last| last + 1));
    prices
}
