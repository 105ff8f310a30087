//! A revert gives each time the value back that its edit has overwritten there.

use super::by_name::trimmed;
use super::{DateAmending, Mentions, UNKNOWN};
use crate::SignalId;
use crate::model::graph::dates::UNLISTED;
use crate::model::graph::dates::chronicle::{Measure, PricePart, Seat};
use crate::model::graph::dates::overwritten::{Overwrite, Overwrites};
use crate::model::graph::dates::steps::Succession;
use serde_json::{Map, Value as Json};

impl<'a> DateAmending<'a> {
    fn overwrites(&self, id: SignalId) -> Option<&'a Overwrites> {
        self.restored?.of(self.new.name(id))
    }

    pub(super) fn restored_seats(
        &self,
        (id, input): (SignalId, SignalId),
        (own, seats): (&Succession<Vec<Seat>>, &[Seat]),
        mentions: &Mentions,
    ) -> Option<Succession<Vec<Seat>>> {
        let recorded = &self.overwrites(id)?.seats;
        let overwrite = recorded.get(self.new.name(input))?;
        let restored = overwrite.undone(own, |[own, after, before]| if own == after { before } else { own }.clone());
        // It takes the weights that later edits have given the input which stood in its place.
        let reweighed =
            self.seating_replaced_by(id, input, mentions).filter(|it| it.latest() == seats).map(|mut taken| {
                // Where that was an input before, its weight is its own.
                for had in mentions.replaced.iter().filter(|it| *it.1 == input).filter_map(|it| recorded.get(it.0)) {
                    taken =
                        taken.zip(&had.before, |taken, had| if had.is_empty() { taken.clone() } else { Vec::new() });
                }
                let given =
                    own.zip(&taken, |own, taken| Some(taken.clone()).filter(|it| own.is_empty() && !it.is_empty()));
                restored.zip(&given, |back, given| given.as_ref().filter(|_| !back.is_empty()).unwrap_or(back).clone())
            });
        Some(reweighed.unwrap_or(restored).ending_with(seats.to_vec()))
    }

    pub(super) fn restored_measures(&self, id: SignalId, own: &Succession<Measure>) -> Option<Succession<Measure>> {
        let restored = self.overwrites(id)?.measure.as_ref()?.undone(own, |[own, after, before]| {
            let [own_params, after_params, mut params] =
                [own, after, before].map(|it| serde_json::from_str::<Map<_, _>>(&it.params).unwrap_or_default());
            // A param that another edit has set since is left as it is.
            let keys = Vec::from_iter(own_params.keys().chain(after_params.keys()));
            for key in keys.into_iter().filter(|&key| own_params.get(key) != after_params.get(key)) {
                _ = match after_params.get(key) {
                    Some(value) => params.insert(key.clone(), value.clone()),
                    None => params.remove(key),
                };
            }
            let before = Measure { params: Json::Object(params).to_string().into(), ..before.clone() };
            own.amended(after, &before, &[].into())
        });
        Some(restored.ending_with(self.new.present_measure(id)))
    }

    pub(super) fn restored_prices(
        &mut self,
        id: SignalId,
        own: &Succession<Vec<SignalId>>,
    ) -> Option<Succession<Vec<SignalId>>> {
        let overwrite = self.overwrites(id)?.prices.as_ref()?;
        let restored = overwrite.undone(own, |[own, after, before]| {
            let [own, after, before] =
                [self.renewed_in(id, own), self.found(id, after, own), self.found(id, before, own)];
            let at = |list: &[SignalId], place| list.get(place).copied().unwrap_or(UNLISTED);
            let restored = |place| at(if at(&own, place) == at(&after, place) { &before } else { &own }, place);
            let list = trimmed((0..own.len().max(before.len())).map(restored).collect());
            list.iter().all(|&price| self.can_price(id, price)).then_some(list)
        });
        Some(self.note_misfits(id, restored, self.new.read_over_time(id).collect()))
    }

    pub(super) fn restored_parts(
        &mut self,
        id: SignalId,
        own: &Succession<PricePart>,
    ) -> Option<Succession<PricePart>> {
        let (overwrite, now): (&Overwrite<_>, _) =
            (self.overwrites(id)?.definition.as_ref()?, self.new.present_part(id));
        let restored = overwrite.undone(own, |[own, after, before]| {
            let is_last = before == overwrite.before.latest();
            let [after, before] =
                [after, before].map(|it| it.with_inputs(|inputs| self.found(id, inputs, own.inputs())));
            let own = own.with_inputs(|inputs| self.renewed_in(id, inputs));
            let restored = match (&before, &now) {
                _ if own == before || after == before => own,
                (PricePart::Reactor { inputs, .. }, _) if inputs.contains(&UNKNOWN) => return None,
                (PricePart::Reactor { .. }, _) if after.inputs().contains(&UNKNOWN) => own,
                (PricePart::Reactor { .. }, _) => {
                    self.reworded_part(id, [&own, &after, &before], [].into_iter(), &Mentions::default(), true)?
                }
                (PricePart::Source { .. }, PricePart::Source { .. }) => {
                    if own == after {
                        before
                    } else {
                        own
                    }
                }
                // Its facts went with the edit.
                _ => return is_last.then(|| now.clone()),
            };
            // An input may have gone to floats since.
            self.runnable(restored.clone()).or_else(|| match restored {
                PricePart::Reactor { kind, kind_hash, params, inputs } if kind == self.new.kind(id) => {
                    self.runnable(self.defined(id, kind_hash, &params, inputs)?)
                }
                _ => None,
            })
        });
        Some(self.note_misfits(id, restored, now))
    }

    /// The signals that a record names. One that the reactor reads at that time comes before any namesake.
    fn found(&self, id: SignalId, recorded: &[SignalId], read: &[SignalId]) -> Vec<SignalId> {
        let (names, read) = (self.restored.expect("it is a revert"), self.renewed_in(id, read));
        let retired = (self.new.len()..self.new.len() + self.annals.retired.len()).map(|it| SignalId(it as u32));
        let find = |name: &str| {
            let is_it = |&part: &SignalId| part != UNLISTED && self.part_name(part) == name;
            read.iter().copied().find(is_it).or_else(|| self.new.find(name)).or_else(|| retired.clone().rfind(is_it))
        };
        let found = |&part| if part == UNLISTED { part } else { names.name(part).and_then(find).unwrap_or(UNKNOWN) };
        recorded.iter().map(found).collect()
    }

    /// The list with the reactor's present inputs in place of those that this edit replaces under their names.
    fn renewed_in(&self, id: SignalId, parts: &[SignalId]) -> Vec<SignalId> {
        let renewed = |&part: &SignalId| {
            let (&was, _) = self.retired.iter().find(|&(was, &it)| it == part && was.index() < self.old.len())?;
            self.new.find(self.old.name(was)).filter(|next| self.new.inputs(id).contains(next))
        };
        parts.iter().map(|part| renewed(part).unwrap_or(*part)).collect()
    }
}
