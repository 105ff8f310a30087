//! The growth of one key of a running total, from the readings behind it.

use super::Scene;
use crate::oracle::number::Number;
use crate::oracle::rules::definition::Role;
use crate::oracle::rules::growth::{Cuts, Part, Stretch, spread};
use crate::oracle::rules::readings::Meter;
use crate::oracle::rules::time::Moment;
use crate::oracle::rules::tracks::{Metering, Quantity};
use std::cell::Cell;
use std::collections::BTreeSet;
use wavefront_graph::SignalId;

pub fn group_or_none(group: Option<u64>) -> u64 {
    group.unwrap_or(u64::MAX)
}

/// Which of the amounts are asked for. All shares of the members, and the rest, add up to the whole.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Share {
    Whole,
    /// What groups have from this key.
    Member(u64),
    Rest,
}

/// Takes each part, and whether it stands for one that has no price.
pub type Each<'a> = &'a mut dyn FnMut(Part, bool);

pub struct Walk<'a> {
    pub scene: Scene<'a>,
    /// Every key of every space.
    pub members: &'a BTreeSet<u64>,
    /// It has met something that the oracle does not work out.
    pub is_open: Cell<bool>,
}

impl Walk<'_> {
    pub(super) fn meter(&self, source: SignalId, key: u64) -> Option<&Meter> {
        self.scene.facts.written[source.index()].meters.get(&key)
    }

    /// What a removed signal was is not followed.
    pub(super) fn is_removed(&self, id: SignalId) -> bool {
        self.is_open.update(|is_open| is_open || id.index() >= self.scene.graph.len());
        id.index() >= self.scene.graph.len()
    }

    /// In parts of which none lies across a cut. Of a `so_far` or a `close`, it gives what that takes.
    pub fn growth(&self, id: SignalId, key: u64, share: Share, cuts: Cuts, each: Each) {
        let (Scene { graph, facts, .. }, definition) = (self.scene, &self.scene.facts.definitions[id.index()]);
        // A total may rest on the growth of a user's kind.
        if self.is_removed(id) || !(definition.is_total || definition.role == Role::Follows) {
            self.is_open.set(true);
        } else if definition.is_source() {
            self.readings(id, None, key, share, cuts, each);
        } else if !graph.rests_on_keys(id) {
            if !matches!(share, Share::Member(_)) {
                facts.growth(id, Stretch::ALL, cuts, &mut |part| each(part, false));
            }
        } else if self.scene.is_gathering(id) {
            let members = self.members.iter().filter(|&&member| [Share::Whole, Share::Member(member)].contains(&share));
            members.for_each(|&member| self.gathered(id, key, member, cuts, each));
        } else if let Some(prices) = &definition.price {
            let cuts = |ms| cuts(ms).min(self.next_price_change(prices, key, ms));
            self.inputs(id, key, share, &cuts, &mut |part, lacks_price| match (!part.value.is_zero())
                .then(|| self.price(prices, key, part.at))
            {
                Some(Some(price)) => each(part.times(price), lacks_price),
                price => each(part.times(Number::ZERO), lacks_price || price.is_some()),
            });
        } else if definition.divides() {
            self.quotient(id, key, cuts, each);
        } else {
            self.inputs(id, key, share, cuts, each);
        }
    }

    /// What a group, the sum of all keys or a `pick` has from one key.
    fn gathered(&self, id: SignalId, group: u64, member: u64, cuts: Cuts, each: Each) {
        let definition = &self.scene.facts.definitions[id.index()];
        let Some(mappings) = &definition.price else {
            return self.inputs(id, member, Share::Whole, cuts, &mut |part, lacks_price| {
                if definition.form.at(part.at).params["key"].as_u64().is_none_or(|key| key == member) {
                    each(part, lacks_price);
                }
            });
        };
        if mappings.all().any(|&mapping| self.may_name(mapping, member, group)) {
            let cuts = |ms| cuts(ms).min(self.next_price_change(mappings, member, ms));
            self.inputs(id, member, Share::Whole, &cuts, &mut |part, lacks_price| {
                // A mapping holds for all of its millisecond.
                if group_or_none(self.mapped(*mappings.at(part.at), member, Moment::dated(part.at.time_ms))) == group {
                    each(part, lacks_price);
                }
            });
        }
    }

    /// Each part counts by the wiring and the params of its own date.
    fn inputs(&self, id: SignalId, key: u64, share: Share, cuts: Cuts, each: Each) {
        let (scene, reader) = (self.scene, &self.scene.facts.definitions[id.index()]);
        for listing in reader.listings.iter().filter(|listing| !self.is_removed(listing.input)) {
            // A key that does not exist has no part in a plain input.
            if scene.graph.space(listing.input).is_none() && scene.shown_of(id, key).is_none() {
                continue;
            }
            let cuts = |ms| cuts(ms).min(listing.weights.next_step(ms)).min(reader.form.next_step(ms));
            let mut take = |metering: Option<&Metering>, part: Part, lacks_price| {
                for &weight in
                    listing.weights.at(part.at).iter().filter(|_| reader.form.at(part.at).metering() == metering)
                {
                    each(part.times(weight.to_float_if(reader.is_float)), lacks_price);
                }
            };
            if listing.takes_growth {
                self.growth(listing.input, key, share, &cuts, &mut |part, lacks_price| take(None, part, lacks_price));
            } else if reader.role == Role::Adds && scene.graph.is_source(listing.input) {
                for metering in reader.meterings() {
                    self.readings(listing.input, metering, key, share, &cuts, &mut |part, _| {
                        take(metering, part, false)
                    });
                }
            } else {
                self.is_open.set(true);
            }
        }
    }

    /// Those of one key of a keyed source, or all of a plain one.
    fn readings(&self, source: SignalId, metering: Option<&Metering>, key: u64, share: Share, cuts: Cuts, each: Each) {
        let keys = if self.scene.graph.space(source).is_some() { key..=key } else { 0..=u64::MAX };
        let meters = self.scene.facts.written[source.index()].meters.range(keys);
        for (&key, meter) in meters.filter(|_| !matches!(share, Share::Member(_))) {
            let mut give =
                |amount: &Quantity| spread(key, amount, false, Stretch::ALL, cuts, &mut |it| each(it, false));
            match metering {
                Some(metering) => meter.track(metering).expect("it was walked").amounts.items().iter().for_each(give),
                None => meter.entries.items().iter().filter_map(Quantity::of).for_each(|amount| give(&amount)),
            }
        }
    }

    /// The growth between two times is the difference of the results for the totals before them.
    fn quotient(&self, id: SignalId, key: u64, cuts: Cuts, each: Each) {
        let cut_at = |dates: &BTreeSet<u64>| {
            let (next, mut parts) =
                (|ms: u64| dates.range(ms + 1..).next().map_or(cuts(ms), |&it| it.min(cuts(ms))), vec![]);
            self.inputs(id, key, Share::Whole, &next, &mut |part, lacks_price| parts.push((part, lacks_price)));
            parts
        };
        let moved_ms = |at| self.scene.stray_ms(id, at);
        let (uncut, mut total) = (cut_at(&BTreeSet::new()), Number::ZERO);
        let dates = BTreeSet::from_iter(uncut.iter().filter_map(|(part, _)| moved_ms(part.at)));
        let mut parts = if dates.is_empty() { uncut } else { cut_at(&dates) };
        parts.sort_by_key(|&(Part { at, .. }, _)| moved_ms(at).map_or((at.date_ms, true, at), |ms| (ms, false, at)));
        for (part, lacks_price) in parts {
            let (offset, divisor) = self.scene.facts.definitions[id.index()].form.at(part.at).offset_and_divisor();
            let before = total;
            total += part.value;
            each(Part { value: (offset + total) / divisor - (offset + before) / divisor, ..part }, lacks_price);
        }
    }
}
