//! Keys that have names. On the wire they are numbers, so names are saved before a write and looked up after a read.

use super::cluster::{Cluster, Stub};
use super::{Client, Error, Frame};
use crate::logic::Micros;
use futures_util::{StreamExt, TryStreamExt, stream};
use std::collections::{BTreeSet, HashMap};
use wavefront_graph::limits::NAMES_PER_REQUEST_MAX;
use wavefront_graph::{AnyKey, Claim, KeyName, Labels, NameCache, NameTaken};
use wavefront_proto::{ReadNamesRequest, SaveNamesRequest};

const CALLS_AT_ONCE_MAX: usize = 16;
/// An edit may replace a source of names. A client that looks up no signals learns of none, and starts afresh after this long.
const REMEMBERED_US: Micros = 60_000_000;

/// By key space.
#[derive(Default)]
pub(super) struct NameCaches {
    graph: u64,
    until_us: Micros,
    caches: HashMap<String, NameCache>,
}

/// Whether a key is given by a name, and not by a number in any spelling.
pub fn is_key_name(text: &str) -> bool {
    text.parse::<f64>().is_err() && text.contains(char::is_alphabetic)
}

impl Client {
    /// Saves names of this key space, after which their [keys](KeyName::key) may be written.
    /// [`Batch::key`](super::Batch::key) does that by itself.
    pub async fn save_names(&self, space: &str, names: &[KeyName]) -> Result<(), Error> {
        self.cluster.save_names(space, names).await
    }

    /// Each key's name, if it has one. It is as fresh as a [read](Self::read).
    pub async fn names(&self, space: &str, keys: &[u64]) -> Result<Vec<Option<KeyName>>, Error> {
        self.cluster.names(space, keys, None).await
    }

    /// The numbers by which to ask the matching signals for these keys. It saves no name.
    pub async fn keys(&self, patterns: &[impl AsRef<str>], keys: &[AnyKey]) -> Result<Vec<u64>, Error> {
        let names = Vec::from_iter(keys.iter().filter_map(AnyKey::name));
        if let Some(first) = names.first() {
            let (signals, _) = self.signals(&Vec::from_iter(patterns.iter().map(AsRef::as_ref))).await?;
            let spaces = signals.into_iter().filter_map(|it| if it.keeps_names { it.per } else { it.naming.keys });
            let (spaces, numbers) = (BTreeSet::from_iter(spaces), Vec::from_iter(names.iter().map(|it| it.key())));
            if spaces.is_empty() {
                return Err(Error::Invalid(first.unasked_for()));
            }
            for space in spaces {
                let owners = self.names(&space, &numbers).await?;
                let owners = HashMap::<_, _>::from_iter(owners.iter().flatten().map(|owner| (owner.key(), owner)));
                Claim::of(names.iter().copied().cloned())?.hear(|key| owners.get(&key).copied())?;
            }
        }
        Ok(keys.iter().map(AnyKey::key).collect())
    }

    /// The frame as HTTP shows it: with names for the keys that have them, also in mappings and rankings.
    pub async fn with_names(&self, frame: &Frame) -> Result<Frame, Error> {
        Ok(self.all_with_names(std::slice::from_ref(frame)).await?.swap_remove(0))
    }

    /// The same for frames that have arrived together, which costs one round trip and not one for each.
    pub async fn all_with_names(&self, frames: &[Frame]) -> Result<Vec<Frame>, Error> {
        let label = |labels: &mut Labels| frames.iter().map(|frame| frame.labelled(labels)).collect();
        self.labelled(!frames.iter().any(|frame| frame.snapshot), label).await
    }

    /// Prints an answer, and does so again if it turns out to have keys whose names it must be told.
    /// For a stream, a key that has lately had no name is not asked for again.
    #[doc(hidden)]
    pub async fn labelled<T>(&self, is_stream: bool, print: impl Fn(&mut Labels) -> T) -> Result<T, Error> {
        let (mut labels, mut has_names) = (Labels::default(), false);
        let first = print(&mut labels);
        for (space, keys) in labels.take_wanted() {
            let names = match self.cluster.names(&space, &keys, is_stream.then(|| self.cluster.now() / 1000)).await {
                // An edit has removed the names or the signal since the wave of this answer.
                Err(Error::Invalid(_) | Error::Denied(_)) => continue,
                names => names?,
            };
            has_names |= names.iter().any(Option::is_some);
            labels.learn(space, keys.into_iter().zip(names));
        }
        Ok(if has_names { print(&mut labels) } else { first })
    }
}

impl Cluster {
    pub(super) async fn save_names(&self, space: &str, names: &[KeyName]) -> Result<(), Error> {
        let unsaved = Vec::from_iter(self.with_cache(space, |cache| cache.claim(names))?.names().cloned());
        let calls = Vec::from_iter(unsaved.chunks(NAMES_PER_REQUEST_MAX).map(|names| self.save_page(space, names)));
        stream::iter(calls).buffer_unordered(CALLS_AT_ONCE_MAX).try_collect().await
    }

    async fn save_page(&self, space: &str, names: &[KeyName]) -> Result<(), Error> {
        let request =
            || SaveNamesRequest { space: space.into(), names: names.iter().map(KeyName::to_string).collect() };
        self.call(|mut stub: Stub| async move { stub.save_names(request()).await }).await?;
        self.with_cache(space, |cache| names.iter().for_each(|name| cache.note(name.key(), Some(name.clone()), None)));
        Ok(())
    }

    async fn names(&self, space: &str, keys: &[u64], now_ms: Option<u64>) -> Result<Vec<Option<KeyName>>, Error> {
        let cached = self.with_cache(space, |cache| cache.get_all(keys, now_ms));
        let unknown = Vec::from_iter(keys.iter().zip(&cached).filter(|(_, name)| name.is_none()).map(|(&key, _)| key));
        let calls =
            Vec::from_iter(unknown.chunks(NAMES_PER_REQUEST_MAX).map(|keys| self.read_page(space, keys, now_ms)));
        let mut found = stream::iter(calls).buffered(CALLS_AT_ONCE_MAX).try_concat().await?.into_iter();
        Ok(cached.into_iter().map(|name| name.or_else(|| found.next()).flatten()).collect())
    }

    async fn read_page(&self, space: &str, keys: &[u64], now_ms: Option<u64>) -> Result<Vec<Option<KeyName>>, Error> {
        let request = || ReadNamesRequest { space: space.into(), keys: keys.into() };
        let found = self.call(|mut stub: Stub| async move { stub.read_names(request()).await }).await?;
        let name = |text: &String| text.parse().ok().and_then(AnyKey::into_name);
        let names = Vec::from_iter((0..keys.len()).map(|nth| found.names.get(nth).and_then(name)));
        self.with_cache(space, |cache| {
            keys.iter().zip(&names).for_each(|(&key, it)| cache.note(key, it.clone(), now_ms))
        });
        Ok(names)
    }

    pub(super) fn on_graph(&self, graph: u64) {
        let mut all = self.name_caches.lock();
        if all.graph != graph {
            *all = NameCaches { graph, ..NameCaches::default() };
        }
    }

    fn with_cache<T>(&self, space: &str, work: impl FnOnce(&mut NameCache) -> T) -> T {
        let mut all = self.name_caches.lock();
        if self.now() >= all.until_us {
            *all = NameCaches { graph: all.graph, until_us: self.now() + REMEMBERED_US, caches: HashMap::new() };
        }
        work(all.caches.entry(space.into()).or_default())
    }
}

impl From<NameTaken> for Error {
    fn from(taken: NameTaken) -> Self {
        Self::NameTaken { name: taken.name.to_string(), cause: taken.to_string() }
    }
}
