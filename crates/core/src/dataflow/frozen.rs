//! A cell's keyed values as they were after one wave, in portions that can be encoded where no wave waits for it.

use super::cell::Cell;
use crate::program::codec;
use bytes::Bytes;
use std::ops::Range;
use std::sync::Arc;
use wavefront_graph::{FrozenKeys, KeyDelta, KeyMap, SignalId, Value};

/// What the cell's own job encodes for one reader, and what a portion holds unless it is a single keyed output.
pub const PORTION_KEYS_MAX: usize = 10_000;

#[derive(Clone)]
enum Frozen {
    Output(FrozenKeys),
    /// A stretch of one part of a signal with `per`.
    Keys(Arc<KeyMap<Value>>, Range<usize>),
}

#[derive(Clone, Default)]
pub struct FrozenPortion {
    frozen: Vec<(SignalId, Frozen)>,
    keys: usize,
}

pub struct Values {
    pub portions: Vec<FrozenPortion>,
    /// The values that are in none of those.
    pub rest: Bytes,
}

impl FrozenPortion {
    pub fn encode(&self, wanted: Option<&[u64]>) -> Bytes {
        let mut bytes = vec![];
        for (signal, frozen) in &self.frozen {
            let value = match frozen {
                Frozen::Output(keys) => keys.snapshot(wanted),
                Frozen::Keys(all, own) => Value::Keys(KeyDelta::whole(all.iter().skip(own.start).take(own.len()))),
            };
            codec::put_change(&mut bytes, *signal, &value);
        }
        bytes.into()
    }
}

fn add(portions: &mut Vec<FrozenPortion>, signal: SignalId, frozen: Frozen, keys: usize) {
    if portions.last().is_none_or(|last| last.keys + keys > PORTION_KEYS_MAX) {
        portions.push(FrozenPortion::default());
    }
    let last = portions.last_mut().expect("it has one");
    last.frozen.push((signal, frozen));
    last.keys += keys;
}

/// Adds all keys that the cell has of a signal with `per`.
pub fn freeze_parts(cell: &Cell, signal: SignalId, portions: &mut Vec<FrozenPortion>) {
    for all in cell.key_values(signal).map(|values| Arc::new(values.clone())) {
        for start in (0..all.len().max(1)).step_by(PORTION_KEYS_MAX) {
            let own = start..all.len().min(start + PORTION_KEYS_MAX);
            add(portions, signal, Frozen::Keys(all.clone(), own.clone()), own.len());
        }
    }
}

pub fn freeze(cell: &Cell, signals: impl Iterator<Item = SignalId>, wanted: Option<&[u64]>) -> Values {
    let (mut portions, mut rest, mut rest_keys, mut next) = (vec![], vec![], 0, 0);
    for signal in signals {
        if !cell.is_keyed(signal) {
            cell.value_near(signal, &mut next)
                .into_iter()
                .for_each(|value| codec::put_change(&mut rest, signal, value));
            continue;
        }
        let output = cell.frozen_keys(signal);
        let of_parts = || if wanted.is_some() { 0 } else { cell.key_values(signal).map(KeyMap::len).sum() };
        let keys = output.as_ref().map_or_else(of_parts, |output| output.cost(wanted));
        match output {
            _ if rest_keys + keys <= PORTION_KEYS_MAX => {
                rest_keys += keys;
                cell.snapshot(signal, wanted).iter().for_each(|value| codec::put_change(&mut rest, signal, value));
            }
            Some(output) => add(&mut portions, signal, Frozen::Output(output), keys),
            None => freeze_parts(cell, signal, &mut portions),
        }
    }
    Values { portions, rest: rest.into() }
}
