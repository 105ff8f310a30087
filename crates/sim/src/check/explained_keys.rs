//! Holds the explanation of a signal that rests on keys against the oracle.

use super::Explained;
use crate::report::Violation;
use std::collections::BTreeMap;
use wavefront_core::Wave;
use wavefront_core::history::{Account, Written};
use wavefront_graph::{SignalId, Value};
use wavefront_workload::Oracle;

/// An account with its signal, and the keys that it must cover.
type Subject<'a> = (&'a Account, SignalId, Read);

/// The keys of a signal on which what is explained rests.
#[derive(Clone, Copy)]
enum Read {
    All,
    Key(u64),
    /// The members of this group of this `group_sum`.
    Group(SignalId, u64),
}

/// How things stood before the wave, by signal and key.
pub(crate) struct Before {
    values: BTreeMap<(SignalId, u64), Value>,
    /// Of the groups that are explained.
    shares: BTreeMap<(SignalId, u64), BTreeMap<u64, Option<Value>>>,
}

/// The wave that the oracle has just run.
struct Run<'a> {
    oracle: &'a Oracle,
    before: &'a Before,
    updates: &'a [(SignalId, Written)],
}

/// Whether the wave that has changed these signals has changed this one, or this key of it.
pub(super) fn has_changed(oracle: &Oracle, changed: &[SignalId], signal: SignalId, key: Option<u64>) -> bool {
    changed.contains(&signal)
        && match (oracle.value(signal), key) {
            (Value::Keys(delta), Some(key)) => delta.iter().any(|(other, _)| other == key),
            _ => true,
        }
}

fn target(mapped: Option<&Value>) -> Option<u64> {
    mapped.and_then(|value| if let Value::Int(to) = *value { u64::try_from(to).ok() } else { None })
}

impl Run<'_> {
    /// The key and the date of each dated update in this signal's key space.
    fn dated(&self, signal: SignalId) -> impl Iterator<Item = (u64, u64)> {
        let graph = self.oracle.graph();
        let own = self.updates.iter().filter(move |(source, _)| graph.per(*source) == graph.per(signal));
        own.filter_map(|(_, it)| Some((it.key, it.at_ms?)))
    }

    /// What these keys of a reactor read of an input. A lookup may show all keys of another space in place of one.
    fn read(&self, (reactor, own): (SignalId, Read), input: SignalId, shown: Option<&Value>) -> Read {
        let graph = self.oracle.graph();
        let is_group = graph.kind(reactor) == "group_sum";
        if !is_group && graph.per(reactor) == graph.per(input) {
            return own;
        }
        let (Read::Key(key), Some(_), &[mapping, ..]) = (own, graph.per(input), graph.inputs(reactor)) else {
            return Read::All;
        };
        if is_group {
            return Read::Group(reactor, key);
        }
        let was_read =
            |&(other, at_ms): &(u64, u64)| target(self.oracle.reading_at(mapping, key, at_ms)) == Some(other);
        let is_alone = |&to: &u64| self.dated(input).filter(was_read).all(|(other, _)| other == to);
        let to = target(self.oracle.key_value(mapping, key)).filter(|_| !matches!(shown, Some(Value::Keys(_))));
        to.filter(is_alone).map_or(Read::All, Read::Key)
    }

    /// Floats that are only cut otherwise may differ by their roundings.
    fn has_moved_share(&self, id: SignalId, group: u64, key: u64) -> bool {
        let before = self.before.shares.get(&(id, group)).and_then(|shares| shares.get(&key));
        match (before, self.oracle.shares(id, group).get(&key)) {
            (Some(Some(Value::Float(old))), Some(Some(Value::Float(new)))) => (old - new).abs() > 1e-9 * old.abs(),
            (old, new) => old != new,
        }
    }

    /// A group's members are those before the wave, those after it, those as of their updates' dates, and all whose
    /// share in it has changed: a rise or a late mapping reaches beyond its date.
    fn covers(&self, read: Read, key: u64) -> bool {
        match read {
            Read::All => true,
            Read::Key(own) => key == own,
            Read::Group(id, group) if self.has_moved_share(id, group, key) => true,
            Read::Group(id, group) => {
                let graph = self.oracle.graph();
                let mapping = graph.inputs(id)[0];
                let dated = self.dated(mapping).filter(|&(other, _)| other == key);
                let past = dated.filter_map(|(_, at_ms)| self.oracle.reading_at(mapping, key, at_ms)).map(Some);
                let initial = Some(graph.initial(mapping)).filter(|_| !graph.options(mapping).starts_empty);
                past.chain([self.before.values.get(&(mapping, key)), self.oracle.key_value(mapping, key)])
                    .any(|mapped| target(mapped.or(initial)).unwrap_or(u64::MAX) == group)
            }
        }
    }
}

impl Explained {
    pub(super) fn rests_on_keys(&self, oracle: &Oracle) -> bool {
        let graph = oracle.graph();
        graph.has_keys() && graph.find(&self.found.signal).is_some_and(|signal| graph.rests_on_keys(signal))
    }

    /// Each has the keys of the first reader that names it.
    fn accounts(&self, run: &Run) -> Result<Vec<Subject<'_>>, Violation> {
        let (graph, first) = (run.oracle.graph(), self.found.key.map_or(Read::All, Read::Key));
        let (mut reads, mut accounts) = (BTreeMap::from([(&self.found.signal, first)]), Vec::new());
        for account in &self.found.signals {
            let found = graph.find(&account.name).zip(reads.get(&account.name).copied());
            self.require(found.is_some(), || format!("has a signal that is no cause; {:?}", account.name))?;
            let (id, own) = found.expect("it is required");
            for cause in &account.causes {
                let shown = self.found.signals.iter().find(|it| it.name == *cause).map(|it| &it.value);
                reads.entry(cause).or_insert(graph.find(cause).map_or(Read::All, |it| run.read((id, own), it, shown)));
            }
            accounts.push((account, id, own));
        }
        self.require(accounts.len() == reads.len(), || "names a cause that it does not explain".into())?;
        Ok(accounts)
    }

    /// For a signal with `per`.
    fn check_keys<'a>(
        &self,
        name: &str,
        read: Read,
        value: &Value,
        right: impl Fn(u64) -> Option<&'a Value>,
    ) -> Result<(), Violation> {
        let absent = Value::Json("null".into());
        let check = |key, value: &Value| self.compare(name, right(key).or(Some(&absent)), value);
        match (value, read) {
            (_, Read::Key(key)) => check(key, value),
            (Value::Keys(delta), _) => {
                delta.iter().try_for_each(|(key, it)| check(key, it.as_ref().unwrap_or(&absent)))
            }
            _ => {
                self.require(false, || format!("has a wrong value; many keys of {name:?} matter, not {value:?} alone"))
            }
        }
    }

    fn check_shown(&self, oracle: &Oracle, id: SignalId, read: Read, value: &Value) -> Result<(), Violation> {
        let name = oracle.graph().name(id);
        match oracle.graph().per(id) {
            Some(_) => self.check_keys(name, read, value, |key| oracle.key_value(id, key)),
            None => self.compare(name, Some(oracle.value(id)), value),
        }
    }

    pub(super) fn check_keys_before(&self, wave: Wave, oracle: &Oracle) -> Result<(), Violation> {
        if self.found.wave != wave {
            return Ok(());
        }
        let graph = oracle.graph();
        let values = |id| oracle.key_values(id).map(move |(&key, value)| ((id, key), value.clone()));
        let shares = |id| oracle.key_values(id).map(move |(&group, _)| ((id, group), oracle.shares(id, group)));
        let explained = self.found.signals.iter().filter_map(|it| graph.find(&it.name));
        self.keys_before.get_or_init(|| Before {
            values: graph.parted_ids().flat_map(values).collect(),
            shares: explained.filter(|&id| graph.kind(id) == "group_sum").flat_map(shares).collect(),
        });
        let accounts = self.found.signals.iter().filter_map(|it| Some((graph.find(&it.name)?, &it.before)));
        let mut plain = accounts.filter(|&(id, _)| graph.per(id).is_none());
        plain.try_for_each(|(id, before)| self.check_shown(oracle, id, Read::All, before))
    }

    /// Every input that has changed must be a cause. Others may be, since a key's past can change while its value stays.
    pub(super) fn check_keys_after(
        &self,
        oracle: &Oracle,
        changed: &[SignalId],
        updates: &[(SignalId, Written)],
    ) -> Result<(), Violation> {
        let graph = oracle.graph();
        let run = Run { oracle, before: self.keys_before.get().expect("it was checked before the wave"), updates };
        for (Account { name, before, value, causes, steady, updates: told, .. }, id, own) in self.accounts(&run)? {
            if graph.per(id).is_some() {
                self.check_keys(name, own, before, |key| run.before.values.get(&(id, key)))?;
            }
            self.check_shown(oracle, id, own, value)?;
            for &input in graph.inputs(id) {
                let input_name = graph.name(input);
                let mut shown = steady.iter().filter(|it| it.name == input_name).map(|it| &it.value);
                let read = run.read((id, own), input, shown.clone().next());
                let is_owed = changed.contains(&input)
                    && match (oracle.value(input), read) {
                        (Value::Keys(delta), Read::Key(_) | Read::Group(..)) => {
                            delta.iter().any(|(key, _)| run.covers(read, key))
                        }
                        _ => true,
                    };
                self.require(!is_owed || causes.iter().any(|cause| cause == input_name), || {
                    format!("has wrong causes; those of {name:?} lack {input_name:?}")
                })?;
                shown.try_for_each(|value| self.check_shown(oracle, input, read, value))?;
            }
            // A group may list further keys, since they may once have been its members.
            let is_listed = |key| matches!(own, Read::Group(..)) && told.iter().any(|it| it.key == key);
            let is_own =
                |(source, it): &&(SignalId, Written)| *source == id && (run.covers(own, it.key) || is_listed(it.key));
            // Only each key's updates have an order.
            let [written, told] = [updates.iter().filter(is_own).map(|(_, it)| it).collect(), Vec::from_iter(told)]
                .map(|mut all| {
                    all.sort_by_key(|it| it.key);
                    all
                });
            self.require(told == written, || {
                format!("has wrong updates; those of {name:?} are {written:?}, not {told:?}")
            })?;
        }
        Ok(())
    }
}
