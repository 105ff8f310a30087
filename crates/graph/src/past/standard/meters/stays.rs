//! Which meters a change goes to. A *stay* is the time for which an input has one place in the list.
//!
//! A reactor keeps the samples of a stay that has ended, and the next reader goes on from the last of them. Both follow
//! the changes of the samples that they share, and each counts the increments of its own. So their sum is kept.

use super::{OldMeter, OldMetered, OldMeters, OldRule, PastOf, Round};
use crate::past::series::stamp;
use crate::types::hashes::name_hash;
use crate::{Amending, Change, InputView, Number, Updates, View, Wave};
use std::collections::{BTreeMap, BTreeSet};

type StayAmends<N> = Vec<(Amending, Change<N>)>;

impl<N: Number, R: OldRule<N>> OldMeters<N, R> {
    pub(super) fn take<P>(
        &mut self,
        inputs: &View<Updates<N>>,
        handed: Vec<PastOf<N, R>>,
        retuned_ms: Option<u64>,
        wave: &mut Wave<P>,
    ) {
        let mut amends = BTreeMap::<u64, StayAmends<N>>::new();
        for (amend, change) in inputs.amends() {
            amends.entry(name_hash(&amend.input)).or_default().push((amend.sort, change));
        }
        if wave.inputs_are_new() {
            self.relist(inputs, wave.clock_ms());
            self.former.retain(|name, _| amends.contains_key(name));
        }
        if !handed.is_empty() {
            self.take_over(inputs, handed, wave.clock_ms());
        }
        let Self { total, inputs: present, former, aside, tunings, count, unknown_ms } = self;
        if wave.inputs_are_new() || *count == 0 {
            *count = present.states_mut().iter().map(|input| input.meters.len()).sum();
        }
        let mut round = Round { total, aside, count, unknown_ms, tunings, retuned_ms, wave };
        let is_retuned = retuned_ms.is_some();
        let (mut relayed, mut places) = (BTreeSet::new(), BTreeMap::<u64, u32>::new());
        for input in inputs.changed().take_while(|_| !amends.is_empty()) {
            *places.entry(name_hash(input.name())).or_default() += 1;
        }
        let visited = || inputs.iter().take_while(|_| is_retuned).chain(inputs.changed().take_while(|_| !is_retuned));
        let mut listed = Vec::from_iter(visited().map(|input| (name_hash(input.name()), input.index())));
        listed.sort_unstable();
        let indexes = |name: u64| {
            let from_first = listed[listed.partition_point(|it| it.0 < name)..].iter();
            from_first.take_while(move |it| it.0 == name).map(|it| it.1)
        };
        let present = present.states_mut();
        for input in visited() {
            let (name, is_source) = (name_hash(input.name()), input.signal().role.is_source());
            let mut undone = BTreeSet::new();
            if let Some(amends) = amends.get(&name).filter(|_| !is_source) {
                // The places that it got last are those that never counted an increment.
                let later = *places.entry(name).and_modify(|left| *left = left.saturating_sub(1)).or_default();
                let own = amends.iter().filter(|(sort, _)| *sort == Amending::Undoes(later));
                undone.extend(own.map(|(_, change)| (change.meter(), change.at_ms)));
            }
            let changes = input.listed_changes().filter(|change| !undone.contains(&(change.meter(), change.at_ms)));
            let mut stay = std::mem::take(&mut present[input.index()]);
            let twins = indexes(name).filter(|&index| index != input.index()).map(|index| &present[index]);
            let others = Vec::from_iter(twins.chain(former.get(&name).into_iter().flatten()));
            round.take(&mut stay, &others, name, is_source, changes);
            present[input.index()] = stay;
            if is_source && former.contains_key(&name) && relayed.insert(name) {
                amends.entry(name).or_default().extend(input.listed_changes().map(|it| (Amending::Relays, it)));
            }
        }
        former.keys().take_while(|_| is_retuned).for_each(|&name| _ = amends.entry(name).or_default());
        for (name, amends) in amends {
            if let Some(stays) = former.get_mut(&name) {
                round.take_former(stays, &Vec::from_iter(indexes(name).map(|index| &present[index])), name, &amends);
            }
        }
    }

    fn relist(&mut self, inputs: &View<Updates<N>>, clock_ms: u64) {
        let join = |input: InputView<N, _>| {
            if !input.signal().role.is_source() {
                // A reactor remembers no increments to go on from, so its last stay goes on.
                let mut stay = self.former.get_mut(&name_hash(input.name())).and_then(Vec::pop).unwrap_or_default();
                stay.meters.values_mut().for_each(|meter| meter.left_stamp = None);
                return stay;
            }
            let recent = input.recent();
            let keys = recent.chunk_by(|one, next| one.key == next.key).filter(|it| it[0].new.is_some());
            let meters = keys.map(|recent| (recent[0].key, OldMeter::joining(recent, &self.tunings))).collect();
            let lost = recent.iter().filter(|it| it.new.is_none()).map(|it| (it.key, stamp(None, it.final_ms)));
            OldMetered { meters, lost: lost.collect(), ..OldMetered::default() }
        };
        for (name, stays) in self.inputs.relist(inputs, join) {
            for mut stay in stays.into_iter().rev() {
                stay.meters.values_mut().for_each(|meter| meter.leave(clock_ms));
                self.former.entry(name).or_default().push(stay);
            }
        }
    }
}

impl<N: Number, R: OldRule<N>, P> Round<'_, '_, N, R, P> {
    fn take_former(
        &mut self,
        stays: &mut Vec<OldMetered<N, R>>,
        present: &[&OldMetered<N, R>],
        name: u64,
        amends: &StayAmends<N>,
    ) {
        let of_sort = |wanted| amends.iter().filter(move |(sort, _)| *sort == wanted).map(|(_, change)| change);
        let (is_source, now_ms) = (of_sort(Amending::Relays).next().is_some(), self.wave.time_ms());
        for (place, nth) in (0..stays.len()).rev().zip(0..) {
            let (earlier, rest) = stays.split_at_mut(place);
            let (stay, later) = rest.split_first_mut().expect("the place is in the list");
            let others = Vec::from_iter(earlier.iter().chain(&*later).chain(present.iter().copied()));
            let left_stamp = |stay: &OldMetered<N, R>, change: &Change<N>| stay.meters.get(&change.meter())?.left_stamp;
            let within = of_sort(Amending::Relays).filter(|it| Some(stamp(it.at_ms, now_ms)) < left_stamp(stay, it));
            let changes = Vec::from_iter(within.chain(of_sort(Amending::Adds(nth))).cloned());
            self.take(stay, &others, name, is_source, changes.into_iter());
            for id in of_sort(Amending::Relays).map(Change::meter) {
                // Undated updates make no source forget. They crowd out these samples as for a meter that never left.
                if let Some(ended) = stay.meters.get_mut(&id).filter(|it| it.open_from_ms().is_some())
                    && present.iter().any(|it| it.meters.get(&id).is_some_and(|it| it.has_outlived(ended)))
                {
                    ended.forget(u64::MAX, now_ms, 0, self.tunings);
                }
            }
            for change in of_sort(Amending::Relays).filter(|change| change.final_ms != u64::MAX) {
                // An undated update can still come before a final reading that is dated ahead.
                if left_stamp(stay, change).is_some_and(|left| left <= stamp(Some(change.final_ms.min(now_ms)), 0)) {
                    stay.meters.remove(&change.meter());
                }
            }
        }
        stays.retain(|stay| !is_source || !stay.meters.is_empty());
    }
}
