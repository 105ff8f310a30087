//! All that must be converted when a reactor gets another kind.

use super::stored::{self, StateMigration};
use super::{Conversion, Kind, Kinds};
use crate::{Data, Error, Value, ValueType};
use std::sync::Arc;

#[derive(Clone)]
pub(crate) struct Migration {
    /// The hash of the kind that it converts from.
    pub from: u32,
    pub state: StateMigration,
    /// Nobody has registered it, but the two states have the same shape.
    pub is_copy: bool,
    /// For the values of a keyed output, if their type changes.
    pub keys: Option<Conversion>,
    /// For the `Custom` values in a [`History`](crate::History), if the type of a `Timeline` changes.
    pub timelines: Option<Conversion>,
}

impl Kinds {
    /// Those that are registered come first.
    pub(crate) fn migrations_to(&self, new: &Kind) -> Vec<Migration> {
        let migration = |old: &Kind, state: StateMigration, is_copy| {
            let keys = old.output.of_keys().zip(new.output.of_keys()).filter(|(old, new)| old != new);
            let keys = keys.map(|(old, new)| self.conversion_or_refusal(old, new));
            Migration { from: old.hash(), state, is_copy, keys, timelines: self.timelines(old, new) }
        };
        let mut found = Vec::new();
        for (from, _, state) in self.0.migrations.iter().filter(|(_, to, _)| *to == new.rust_type) {
            let olds = self.all().filter(|old| old.rust_type == *from && old.hash() != new.hash());
            found.extend(olds.map(|old| migration(old, state.clone(), false)));
        }
        if new.codec.has_data() || (new.codec.is_authors() && new.output.is_keyed()) {
            let is_alike = |old: &&Arc<Kind>| old.codec.shape() == new.codec.shape() && old.output == new.output;
            let olds = self.all().filter(is_alike).filter(|old| old.hash() != new.hash());
            found.extend(olds.map(|old| migration(old, stored::copy(), true)));
        }
        found
    }

    /// Whether registered migrations lead from either kind to the other. Their fields then have other meanings.
    pub(crate) fn are_told_apart(&self, one: &Kind, other: &Kind) -> bool {
        let leads = |first: &Kind, last: &Kind| {
            let mut reached = vec![first.rust_type];
            while let Some((_, to, _)) =
                self.0.migrations.iter().find(|(from, to, _)| reached.contains(from) && !reached.contains(to))
            {
                reached.push(*to);
            }
            reached[1..].contains(&last.rust_type)
        };
        leads(one, other) || leads(other, one)
    }

    fn timelines(&self, old: &Kind, new: &Kind) -> Option<Conversion> {
        let types = |kind: &Kind| {
            let types = kind.ports.iter().filter(|port| port.reads_past).map(|port| port.value_type);
            let mut custom: Vec<_> = types.filter(|it| it.is_custom()).collect();
            custom.dedup();
            custom
        };
        match (&types(old)[..], &types(new)[..]) {
            (old, new) if old.iter().all(|kept| new.contains(kept)) => None,
            (&[old], &[new]) => Some(self.conversion_or_refusal(old, new)),
            _ => Some(refusal("nothing tells which type a History is to hold: give the new state an empty one".into())),
        }
    }

    fn conversion_or_refusal(&self, old: ValueType, new: ValueType) -> Conversion {
        match self.conversion(old, new) {
            Some(conversion) => conversion.clone(),
            None if old.feeds(new) => widening(new),
            None => refusal(format!(
                "it holds values of type {}, and no type_migration makes {} of them",
                old.name(),
                new.name()
            )),
        }
    }
}

/// Of bools and ints, to a type that they feed.
pub(crate) fn widening(new: ValueType) -> Conversion {
    Arc::new(move |value| new.admit(Value::Int(i64::from_value(value)?)))
}

/// Fails only if there is something to convert.
fn refusal(cause: String) -> Conversion {
    Arc::new(move |_| Err(Error::new(&cause)))
}
