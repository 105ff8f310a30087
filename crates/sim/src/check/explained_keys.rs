//! Holds the explanation of a signal that rests on keys against the oracle.

use super::Explained;
use crate::report::Violation;
use std::collections::BTreeMap;
use wavefront_core::Wave;
use wavefront_core::history::{Account, Written};
use wavefront_graph::{Graph, SignalId, Value};
use wavefront_workload::Oracle;

/// An account with its signal, and its key if it is about one.
type Subject<'a> = (&'a Account, SignalId, Option<u64>);

/// Whether the wave that has changed these signals has changed this one, or this key of it.
pub(super) fn has_changed(oracle: &Oracle, changed: &[SignalId], signal: SignalId, key: Option<u64>) -> bool {
    changed.contains(&signal)
        && match (oracle.value(signal), key) {
            (Value::Keys(delta), Some(key)) => delta.iter().any(|(other, _)| other == key),
            _ => true,
        }
}

/// The key that one of the reactor's keys reads of an input. Groups, and lookups in another space, read any.
fn key_read(graph: &Graph, reactor: SignalId, input: SignalId, key: Option<u64>) -> Option<u64> {
    key.filter(|_| graph.kind(reactor) != "group_sum" && graph.per(reactor) == graph.per(input))
}

impl Explained {
    pub(super) fn rests_on_keys(&self, oracle: &Oracle) -> bool {
        let graph = oracle.graph();
        graph.has_keys() && graph.find(&self.found.signal).is_some_and(|signal| graph.rests_on_keys(signal))
    }

    /// Each has the key of the first reader that names it.
    fn accounts(&self, graph: &Graph) -> Result<Vec<Subject<'_>>, Violation> {
        let (mut keys, mut accounts) = (BTreeMap::from([(&self.found.signal, self.found.key)]), Vec::new());
        for account in &self.found.signals {
            let found = graph.find(&account.name).zip(keys.get(&account.name).copied());
            self.require(found.is_some(), || format!("has a signal that is no cause; {:?}", account.name))?;
            let (id, key) = found.expect("it is required");
            for cause in &account.causes {
                keys.entry(cause).or_insert(graph.find(cause).and_then(|input| key_read(graph, id, input, key)));
            }
            accounts.push((account, id, key));
        }
        self.require(accounts.len() == keys.len(), || "names a cause that it does not explain".into())?;
        Ok(accounts)
    }

    fn check_keys(&self, oracle: &Oracle, id: SignalId, key: Option<u64>, value: &Value) -> Result<(), Violation> {
        let (name, absent) = (oracle.graph().name(id), Value::Json("null".into()));
        let check = |key, value: &Value| self.compare(name, oracle.key_value(id, key).or(Some(&absent)), value);
        match (value, key) {
            (Value::Keys(delta), None) => {
                delta.iter().try_for_each(|(key, it)| check(key, it.as_ref().unwrap_or(&absent)))
            }
            (_, Some(key)) => check(key, value),
            _ => self.compare(name, Some(oracle.value(id)), value),
        }
    }

    pub(super) fn check_keys_before(&self, wave: Wave, oracle: &Oracle) -> Result<(), Violation> {
        let accounts = if self.found.wave == wave { self.accounts(oracle.graph())? } else { Vec::new() };
        accounts.into_iter().try_for_each(|(account, id, key)| self.check_keys(oracle, id, key, &account.before))
    }

    /// Every input that has changed must be a cause. Others may be, since a key's past can change while its value stays.
    pub(super) fn check_keys_after(
        &self,
        oracle: &Oracle,
        changed: &[SignalId],
        updates: &[(SignalId, Written)],
    ) -> Result<(), Violation> {
        let graph = oracle.graph();
        for (Account { name, value, causes, steady, updates: told, .. }, id, key) in self.accounts(graph)? {
            self.check_keys(oracle, id, key, value)?;
            for &input in graph.inputs(id) {
                let (key, input_name) = (key_read(graph, id, input, key), graph.name(input));
                let is_named = causes.iter().any(|cause| cause == input_name);
                self.require(is_named || !has_changed(oracle, changed, input, key), || {
                    format!("has wrong causes; those of {name:?} lack {input_name:?}")
                })?;
                let mut shown = steady.iter().filter(|it| it.name == input_name);
                shown.try_for_each(|it| self.check_keys(oracle, input, key, &it.value))?;
            }
            let is_own = |(source, it): &&(SignalId, Written)| *source == id && key.is_none_or(|key| key == it.key);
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
