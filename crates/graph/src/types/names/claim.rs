//! The rule by which names come to be used: only once a read has shown that their keys have them.

use super::KeyName;
use std::collections::BTreeMap;

/// A name cannot be used, since its key has another.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}", self.cause(&format!("{owner:?}")))]
pub struct NameTaken {
    pub name: KeyName,
    pub owner: KeyName,
}

impl NameTaken {
    /// For one who may not know the other name.
    pub fn without_owner(&self) -> String {
        self.cause("another name")
    }

    fn cause(&self, owner: &str) -> String {
        let (name, key) = (&self.name, self.name.key());
        format!("the name {name:?} is refused, since its key {key} belongs to {owner}: use another name, or a number")
    }
}

/// Names of one key space that are not yet known to be their keys'.
///
/// To save them, read their [keys](Self::keys), let it [hear](Self::hear) the answer, write the [names](Self::names)
/// that are left, and read again. Of two that race for a key, the one whose write comes first in the log wins.
#[derive(Clone, Debug, Default)]
pub struct Claim(BTreeMap<u64, KeyName>);

impl Claim {
    /// Fails if two of the names have one key.
    pub fn add(&mut self, name: &KeyName) -> Result<(), NameTaken> {
        check(name, self.0.entry(name.key()).or_insert_with(|| name.clone()))
    }

    /// Takes in that a key has this name.
    pub fn hear(&mut self, key: u64, owner: &KeyName) -> Result<(), NameTaken> {
        self.0.get(&key).map_or(Ok(()), |name| check(name, owner))?;
        self.0.remove(&key);
        Ok(())
    }

    /// Rising.
    pub fn keys(&self) -> Vec<u64> {
        self.0.keys().copied().collect()
    }

    pub fn names(&self) -> impl ExactSizeIterator<Item = &KeyName> {
        self.0.values()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

fn check(name: &KeyName, owner: &KeyName) -> Result<(), NameTaken> {
    if name == owner { Ok(()) } else { Err(NameTaken { name: name.clone(), owner: owner.clone() }) }
}
