//! The rule by which names come to be used: only once a read has shown that their keys have them.

use super::KeyName;
use crate::types::hashes::scatter;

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
///
/// They are in the order of their parts, so that a request for some of them touches few.
#[derive(Clone, Debug, Default)]
pub struct Claim(Vec<(u64, KeyName)>);

impl Claim {
    /// Fails if two of the names have one key.
    pub fn of(names: impl IntoIterator<Item = KeyName>) -> Result<Self, NameTaken> {
        let mut names = Vec::from_iter(names.into_iter().map(|name| (name.key(), name)));
        names.sort_by_key(|&(key, _)| scatter(key));
        let mut alike = names.windows(2).filter(|pair| pair[0].0 == pair[1].0);
        alike.try_for_each(|pair| check(&pair[1].1, &pair[0].1))?;
        names.dedup_by_key(|(key, _)| *key);
        Ok(Self(names))
    }

    /// Takes in which names its keys have.
    pub fn hear<'a>(&mut self, owner_of: impl Fn(u64) -> Option<&'a KeyName>) -> Result<(), NameTaken> {
        let mut outcome = Ok(());
        self.0.retain(|(key, name)| {
            let taken = owner_of(*key).map(|owner| check(name, owner).map_err(|taken| outcome = Err(taken)));
            taken != Some(Ok(()))
        });
        outcome
    }

    pub fn keys(&self) -> Vec<u64> {
        self.0.iter().map(|&(key, _)| key).collect()
    }

    pub fn names(&self) -> impl ExactSizeIterator<Item = &KeyName> {
        self.0.iter().map(|(_, name)| name)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

pub(super) fn check(name: &KeyName, owner: &KeyName) -> Result<(), NameTaken> {
    if name == owner { Ok(()) } else { Err(NameTaken { name: name.clone(), owner: owner.clone() }) }
}
