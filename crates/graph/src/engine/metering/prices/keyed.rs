//! Prices that differ from key to key, and the mappings by which they are looked up.

use super::formula::{FAILED, Operand};
use super::schedule::Basis;
use super::source::SourceTerm;
use super::{Price, Prices, Quote, Schedule, Stamp, UnitCost, Version, When};
use crate::storage::row_map::RowMap;
use crate::storage::store::{Sample, Series};
use crate::types::piece::Scalar;
use crate::{Change, Error, Graph, Merge, RuleSet, SignalId, Value};
use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::sync::{Arc, LazyLock};

/// The keyed signals that an engine holds.
pub(crate) trait KeyedFacts {
    /// The part that has this key. Of a reactor, it has the values that it showed.
    fn source(&self, id: SignalId, key: u64) -> KeyedSource<'_>;

    /// What a mapping's [`NewestReadings`] have handed to the key's row.
    fn newest_in_row(&self, id: SignalId, key: u64) -> Option<(u64, i64)>;
}

pub(crate) struct KeyedSource<'a> {
    pub part: u32,
    pub series: &'a Series,
    /// Of the open wave.
    pub changes: &'a [Change<Value>],
    pub newest: Option<&'a NewestReadings>,
}

/// For some keys of a mapping, the time and the value of the newest reading. It only spares looking that up.
#[derive(Default)]
pub(crate) struct NewestReadings {
    all: RefCell<RowMap<(u64, i64)>>,
    /// How many keys it has looked up since it last read all.
    searches: Cell<u64>,
}

impl NewestReadings {
    pub fn forget(&mut self, key: u64) {
        self.all.get_mut().remove(key);
    }

    pub fn note(&mut self, key: u64, time_ms: u64, int: i64) {
        self.all.get_mut().insert(key, (time_ms, int));
    }

    /// For the key's row, which has it from then on. `None` unless it has been noted or looked up since it last changed.
    pub fn take(&self, key: u64) -> Option<(u64, i64)> {
        self.all.borrow_mut().remove(key)
    }

    pub fn shrink(&mut self) {
        self.all.get_mut().shrink();
    }

    /// The time is `u64::MAX` if there is none.
    #[inline]
    pub fn of(&self, series: &Series, key: u64) -> (u64, i64) {
        let known = self.all.borrow().get(key).copied();
        known.unwrap_or_else(|| self.find(series, key))
    }

    #[inline(never)]
    fn find(&self, series: &Series, key: u64) -> (u64, i64) {
        /// One search takes as long as reading about so many data in a row.
        const DATA_PER_SEARCH: u64 = 16;
        let (mut all, len) = (self.all.borrow_mut(), series.len(None));
        let newest = |sample: Option<Sample>| match sample.map(|it| (it.time_ms, it.value)) {
            Some((time_ms, Value::Int(int))) => (time_ms, int),
            _ => (u64::MAX, -1),
        };
        // After a restore it knows no key, and most will be asked for.
        self.searches.set(self.searches.get() + 1);
        if self.searches.get() > 1 + len / DATA_PER_SEARCH {
            self.searches.set(0);
            series.newest_of_many().for_each(|sample| _ = all.insert(sample.key, newest(Some(sample))));
        }
        *all.get_or_insert_with(key, || newest(series.newest(key)))
    }
}

/// What a mapping says of one key at some time.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Mapped {
    pub to: Option<u64>,
    /// It says the same in all these times.
    pub times: Range<u64>,
    /// The source that told has been removed.
    pub is_forgotten: bool,
}

/// What a lookup is where it has no price. Unlike another error, it does not take the next good price.
static UNMAPPED: LazyLock<Value> = LazyLock::new(|| Error::unpriced().into_value("a lookup"));

pub(super) fn is_unmapped(value: &Value) -> bool {
    *value == *UNMAPPED
}

fn target(value: &Option<Value>) -> Option<u64> {
    if let Some(Value::Int(int)) = *value { u64::try_from(int).ok() } else { None }
}

impl Schedule {
    /// The source that it is from some time on, if it is nothing else.
    pub fn last_source(&self) -> Option<(SignalId, u64)> {
        let (basis, times) = self.at(u64::MAX - 1, false, false);
        if let Operand::Source(source) = basis.sole()? { Some((source.id, times.start)) } else { None }
    }

    /// The same for a lookup.
    pub fn last_lookup(&self) -> Option<(SignalId, u64)> {
        let (basis, times) = self.at(u64::MAX - 1, false, false);
        if let Operand::Lookup(lookup) = basis.sole()? { Some((*lookup, times.start)) } else { None }
    }
}

impl Prices {
    /// The price that a value of a lookup's mapping names.
    pub fn plan(&self, graph: &Graph, lookup: SignalId, to: u64) -> Arc<Schedule> {
        let first = self.schedule(graph, lookup, 1);
        if to == 0 || (first.is_keyed && graph.rule_set() < RuleSet::Five) {
            return first;
        }
        let len = self.schedules.borrow_mut().list_len(graph, lookup);
        let listed = self.schedule(graph, lookup, to.saturating_add(1).min(len as u64) as usize);
        if first.is_keyed { self.schedules.borrow_mut().spliced(&first, &listed) } else { listed }
    }

    /// The plain prices that a schedule consists of or looks up, and whether it has nothing else beside mappings.
    pub fn plans(&self, graph: &Graph, schedule: &Arc<Schedule>) -> (Vec<Arc<Schedule>>, bool) {
        if !schedule.is_keyed {
            return (vec![schedule.clone()], true);
        }
        let lookups = schedule.all_bases().flat_map(|basis| basis.lookups.iter().copied());
        let mut plans = Vec::new();
        for lookup in std::collections::BTreeSet::from_iter(lookups) {
            let len = self.schedules.borrow_mut().list_len(graph, lookup);
            plans.extend((1..len).map(|nth| self.schedule(graph, lookup, nth)));
        }
        let is_all = schedule.all_bases().all(|basis| matches!(basis.sole(), Some(Operand::Lookup(_))));
        let has_keyed = plans.extract_if(.., |plan| plan.is_keyed).count() > 0;
        (plans, is_all && !has_keyed)
    }
}

impl<'a> Price<'a> {
    #[must_use]
    pub fn of_key(mut self, keyed: &'a dyn KeyedFacts, key: u64) -> Self {
        self.key = self.schedule.is_keyed.then_some((keyed, key));
        self
    }

    fn scope(&self) -> (&'a dyn KeyedFacts, u64) {
        self.key.expect("only keyed reactors read keyed prices")
    }

    fn with_mapping<T>(&self, lookup: SignalId, work: impl FnOnce(Price) -> T) -> T {
        let ((keyed, key), schedule) = (self.scope(), self.facts.prices().schedule(self.facts.graph(), lookup, 0));
        work(Price::new(self.facts, &schedule).of_key(keyed, key))
    }

    /// Gives the price that a mapping's value names.
    fn with_plan<T>(&self, lookup: SignalId, to: u64, work: impl FnOnce(Price) -> T) -> T {
        let plan = self.facts.prices().plan(self.facts.graph(), lookup, to);
        let mut price = Price::new(self.facts, &plan).of_key(self.scope().0, to);
        price.way = self.way;
        work(price)
    }

    /// Where its plan is an error, it has that plan's next good price.
    pub(super) fn looked_up(&self, lookup: SignalId, when: When, version: Version) -> Quote {
        let mapped = self.with_mapping(lookup, |mapping| mapping.quote(when, version));
        let Some(to) = target(&mapped.value) else {
            return Quote { value: mapped.value.map(|_| UNMAPPED.clone()), ..mapped };
        };
        self.with_plan(lookup, to, |plan| {
            let mut quote = plan.quote_or_bar(when, version);
            if quote.is_error() && !self.way.is_literal {
                quote.value = match plan.cost(when, version).0 {
                    UnitCost::Known(Scalar::Int(int)) => Some(Value::Int(int)),
                    UnitCost::Known(Scalar::Float(float)) => Some(Value::Float(float)),
                    UnitCost::Awaited => Some(UNMAPPED.clone()),
                    UnitCost::Forgotten => None,
                    UnitCost::Failed => Some(FAILED.clone()),
                    UnitCost::Barred => plan.bar_from(when, version),
                };
            }
            quote.narrow(mapped.since, mapped.next);
            quote
        })
    }

    /// If an amount of this time takes a later price, or waits for one: until when all do. No user's kind runs for that.
    pub fn borrows_until_ms(mut self, time_ms: u64) -> Option<u64> {
        (!self.facts.graph().runs_own_price(self.facts.reactor())).then_some(())?;
        self.way.is_literal = true;
        let quote = |stamp| self.quote(When::at(stamp), Version::Present);
        let all = std::iter::successors(Some(quote(Stamp::start_of(time_ms))), |it| it.next.map(quote));
        let last = all.take_while(|it| it.is_error() && !it.value.as_ref().is_some_and(is_unmapped)).last()?;
        Some(last.next.map_or(u64::MAX, |next| next.time_ms + u64::from(next.wave > 0)))
    }

    /// Of a keyed price that only its values in the waves tell, or of a place that a lookup does not have.
    pub(super) fn shown_for_key(&self, basis: &Basis, stamp: Stamp, is_before: bool) -> Quote {
        let Some(id) = basis.recorded else {
            return Quote { value: basis.is_unlisted.then(|| UNMAPPED.clone()), ..Quote::FORGOTTEN };
        };
        let graph = self.facts.graph();
        if graph.is_source(id) {
            return Quote::FORGOTTEN;
        }
        let unwritten = if graph.is_total(id) { Value::Int(0) } else { Error::missing().into_value(graph.name(id)) };
        self.source_as_of(&SourceTerm { id, merge: Merge::Last, initial: Value::Int(0), unwritten }, stamp, is_before)
    }

    /// Gives the times that `of_mapping` finds in a lookup's mapping, and those that `of_plan` finds in each plan while
    /// that is the key's. They may overlap.
    pub(super) fn each_time_behind<T: AsRef<[Range<u64>]>>(
        &self,
        lookup: SignalId,
        of_mapping: impl Fn(&Price) -> Vec<Range<u64>>,
        of_plan: impl Fn(&Price) -> T,
        mut each: impl FnMut(Range<u64>),
    ) {
        self.with_mapping(lookup, |mapping| {
            of_mapping(&mapping).into_iter().for_each(&mut each);
            let mut until_ms = u64::MAX;
            while let Some(last_ms) = until_ms.checked_sub(1) {
                let Mapped { to, times, .. } = mapping.mapped(last_ms, Version::Present);
                // An undated amount may come before a mapping of its own millisecond.
                let end_ms = until_ms.saturating_add(1);
                let found = to.map(|to| self.with_plan(lookup, to, |plan| of_plan(&plan)));
                found.iter().flat_map(T::as_ref).for_each(|it| each(it.start.max(times.start)..it.end.min(end_ms)));
                until_ms = times.start;
            }
        });
    }

    /// The times in which this wave takes the key from one forgotten plan to another, whose costs nobody can compare.
    pub(super) fn between_forgotten(&self, lookup: SignalId, mapping: &Price) -> Vec<Range<u64>> {
        let mut found = Vec::new();
        for mut times in mapping.remapped().into_iter().take_while(|_| self.facts.graph().rule_set() >= RuleSet::Five) {
            while !times.is_empty() {
                let [old, new] = [Version::Former, Version::Present].map(|it| mapping.mapped(times.start, it));
                let mut until_ms = times.end.min(old.times.end).min(new.times.end);
                let quote = |plan: Price| {
                    plan.schedule.is_ever_forgotten().then(|| plan.quote(When::dated(times.start), Version::Present))
                };
                let quotes = [&old, &new].map(|it| self.with_plan(lookup, it.to.filter(|_| old.to != new.to)?, quote));
                if let [Some(old), Some(new)] = quotes {
                    until_ms = until_ms.min(old.until_ms()).min(new.until_ms());
                    found.extend((old.value.is_none() && new.value.is_none()).then_some(times.start..until_ms));
                }
                times.start = until_ms.max(times.start + 1);
            }
        }
        found
    }

    /// Of a mapping: what it says of an amount of this time. An undated reading holds from its wave's millisecond.
    pub fn mapped(&self, time_ms: u64, version: Version) -> Mapped {
        let is_before = version != Version::Present;
        let (basis, times) = self.schedule.at(time_ms, false, version == Version::Former && self.facts.is_edit_wave());
        if let (Some(Operand::Source(source)), Some((keyed, key))) = (basis.sole(), self.key)
            && let KeyedSource { series, changes, newest: Some(newest), .. } = keyed.source(source.id, key)
            && let (since_ms, to) = keyed.newest_in_row(source.id, key).unwrap_or_else(|| newest.of(series, key))
            && since_ms <= time_ms
            && (!is_before || changes.is_empty() || self.undone(source.id).stamps_of(key).next().is_none())
        {
            return Mapped { to: to.try_into().ok(), times: since_ms.max(times.start)..times.end, is_forgotten: false };
        }
        let quote = self.quote(When::dated(time_ms), version);
        let times = quote.since.time_ms..quote.until_ms();
        Mapped { to: target(&quote.value), times, is_forgotten: quote.value.is_none() }
    }

    /// Of a mapping: the times for which this wave may have changed it, rising and apart.
    pub fn remapped(&self) -> Vec<Range<u64>> {
        let mut changed = self.changed();
        changed.extend(self.edited_ms(false).map(|from_ms| Stamp::start_of(from_ms)..Stamp::NEVER));
        let in_ms = |it: Range<Stamp>| it.start.time_ms..it.end.time_ms + u64::from(it.end.wave > 0);
        super::price::joined(changed).into_iter().map(in_ms).collect()
    }

    /// The plain price that is the key's at this time, before the open wave and after it, and the times in which it is.
    pub fn plan_at(&self, time_ms: u64) -> Option<(Arc<Schedule>, Range<u64>)> {
        (self.key.is_some() && !self.facts.is_edit_wave() && !self.has_bars()).then_some(())?;
        let (basis, times) = self.schedule.at(time_ms, false, false);
        let &Operand::Lookup(lookup) = basis.sole()? else { return None };
        let [old, new] =
            self.with_mapping(lookup, |it| [Version::Former, Version::Present].map(|by| it.mapped(time_ms, by)));
        let plan = self.facts.prices().plan(self.facts.graph(), lookup, new.to.filter(|_| old.to == new.to)?);
        let times = [old.times, new.times]
            .into_iter()
            .fold(times, |one, other| one.start.max(other.start)..one.end.min(other.end));
        (!plan.is_keyed).then_some((plan, times))
    }

    /// Gives the plain price that is the key's at this time, if there is one, and tells until when that is so.
    pub(super) fn with_plain(&self, time_ms: u64, version: Version, work: impl FnOnce(Price, u64)) -> u64 {
        if self.key.is_none() {
            work(*self, u64::MAX);
            return u64::MAX;
        }
        let (basis, times) = self.schedule.at(time_ms, false, version == Version::Former && self.facts.is_edit_wave());
        let Some(&Operand::Lookup(lookup)) = basis.sole() else { return times.end };
        let mapped = self.with_mapping(lookup, |mapping| mapping.mapped(time_ms, version));
        let until_ms = mapped.times.end.min(times.end);
        if let Some(to) = mapped.to {
            self.with_plan(lookup, to, |plan| plan.key.is_none().then(|| work(plan, until_ms)));
        }
        until_ms
    }
}
