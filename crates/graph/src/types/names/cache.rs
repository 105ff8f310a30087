//! What a node or a client remembers of one source of names.

use super::claim::check;
use super::{Claim, KeyName, NameTaken};
use rustc_hash::FxHashMap;

/// About 60 MB of names of the usual length.
const KEYS_MAX: usize = 900_000;
/// For so long, a stream of frames goes on printing the number of a key that was found without a name.
const NAMELESS_MS: u64 = 10_000;

/// A name never changes, so only the lack of one grows old. Times are by any steady clock.
#[derive(Default)]
pub struct NameCache(FxHashMap<u64, Result<KeyName, u64>>);

impl NameCache {
    /// Only one who has seen the key in a stream gives the time. Any other key may get its name before its first use.
    pub fn note(&mut self, key: u64, name: Option<KeyName>, now_ms: Option<u64>) {
        let Some(news) = name.map(Ok).or(now_ms.map(Err)) else { return };
        if self.0.len() >= KEYS_MAX {
            // Meters report in turn, so forgetting the oldest would forget each just before its next use.
            let eighth = key % 8;
            self.0.retain(|other, _| other % 8 != eighth);
        }
        let known = self.0.entry(key).or_insert(Err(0));
        if known.is_err() {
            *known = news;
        }
    }

    /// `None` if it must be asked. Only one who gives the time is told that a key has lately had no name.
    pub fn get(&self, key: u64, now_ms: Option<u64>) -> Option<Option<&KeyName>> {
        match self.0.get(&key)? {
            Ok(name) => Some(Some(name)),
            Err(seen_ms) => (now_ms? < seen_ms + NAMELESS_MS).then_some(None),
        }
    }

    pub fn get_all(&self, keys: &[u64], now_ms: Option<u64>) -> Vec<Option<Option<KeyName>>> {
        keys.iter().map(|&key| self.get(key, now_ms).map(Option::<&KeyName>::cloned)).collect()
    }

    /// Those of the names that it does not know to be saved.
    pub fn claim<'a>(&self, names: impl IntoIterator<Item = &'a KeyName>) -> Result<Claim, NameTaken> {
        let mut unknown = vec![];
        for name in names {
            match self.get(name.key(), None).flatten() {
                Some(owner) => check(name, owner)?,
                None => unknown.push(name.clone()),
            }
        }
        Claim::of(unknown)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::AnyKey;

    fn name(text: &str) -> KeyName {
        text.parse::<AnyKey>().unwrap().into_name().unwrap()
    }

    #[test]
    fn a_second_name_of_a_key_is_refused_wherever_the_first_is_met() {
        let ([first, second], mut cache) = (["M1764FE24BF9FBE", "M0C4580AC29794C"].map(name), NameCache::default());
        let taken = Some(NameTaken { name: second.clone(), owner: first.clone() });
        assert_eq!(cache.claim([&first, &first, &second]).err(), taken);
        assert_eq!(cache.claim([&second]).unwrap().hear(|_| Some(&first)).err(), taken);
        cache.note(first.key(), Some(first.clone()), None);
        // An answer from before the name was saved may come later.
        cache.note(first.key(), None, Some(1));
        assert_eq!(cache.claim([&second]).err(), taken);
        assert!(cache.claim([&first]).unwrap().is_empty());
    }

    #[test]
    fn it_is_bounded_and_the_lack_of_a_name_grows_old() {
        let mut cache = NameCache::default();
        (0..2 * KEYS_MAX as u64).for_each(|key| cache.note(key, None, Some(5)));
        assert!((KEYS_MAX / 2..=KEYS_MAX).contains(&cache.0.len()));
        cache.note(u64::MAX, None, None);
        assert_eq!(cache.get(u64::MAX, Some(5)), None);
        let last = 2 * KEYS_MAX as u64 - 1;
        assert_eq!([None, Some(6), Some(5 + NAMELESS_MS)].map(|now| cache.get(last, now)), [None, Some(None), None]);
    }
}
