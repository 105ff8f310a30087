//! Reads and writes the sources of names, behind a cache.

use super::{Freshness, NameError};
use crate::Handle;
use crate::serving::in_time;
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use std::sync::{Arc, LazyLock};
use std::time::Instant;
use wavefront_core::{BATCH_UPDATES_MAX, Program, Refusal, Selection};
use wavefront_graph::limits::NAMES_PER_REQUEST_MAX;
use wavefront_graph::{Claim, Graph, KeyName, NameCache, NameTaken, SignalId, Value};

/// Of one request's reads.
const READS_AT_ONCE_MAX: usize = 16;
/// The cluster forgets a writer of names after this long. It is used for half of that.
const WRITER_LIFE_MS: u64 = 3_600_000;

/// What a node knows of names.
#[derive(Default)]
pub struct Names {
    /// By key space, each with the edit that began its source.
    caches: Mutex<FxHashMap<String, (u64, NameCache)>>,
    idle_writers: Mutex<Vec<NameWriter>>,
}

/// It has one batch under way at most. A repeated name changes nothing, so one that fails is simply dropped.
struct NameWriter {
    name: String,
    seq: u64,
    born_ms: u64,
}

/// By their sources, the names of a request that are not known to be saved.
#[derive(Default)]
pub struct Claims(Vec<(SignalId, Claim)>);

impl Claims {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// The names that some keys had in one wave.
#[derive(Default)]
struct Found {
    names: FxHashMap<u64, KeyName>,
    time_ms: u64,
}

impl Names {
    fn with_cache<T>(&self, graph: &Graph, source: SignalId, work: impl FnOnce(&mut NameCache) -> T) -> T {
        let (mut caches, born_in) = (self.caches.lock(), graph.born_in(source));
        let own = caches.entry(graph.per(source).expect("a source of names has a key space").into()).or_default();
        if own.0 != born_in {
            *own = (born_in, NameCache::default());
        }
        work(&mut own.1)
    }

    fn writer(&self, time_ms: u64) -> Result<NameWriter, Refusal> {
        let mut idle = self.idle_writers.lock();
        idle.retain(|writer| time_ms < writer.born_ms + WRITER_LIFE_MS / 2);
        idle.pop().map(Ok).unwrap_or_else(|| {
            let number = getrandom::u64().map_err(|error| Refusal::Unavailable(format!("no entropy: {error}")))?;
            Ok(NameWriter {
                name: format!("names/{number:016x}@until-{}", time_ms + WRITER_LIFE_MS),
                seq: 1,
                born_ms: time_ms,
            })
        })
    }
}

impl Handle {
    /// It asks only the cache.
    pub(crate) fn claim<'a>(
        &self,
        program: &Program,
        names: impl IntoIterator<Item = (SignalId, impl IntoIterator<Item = &'a KeyName>)>,
    ) -> Result<Claims, NameError> {
        let mut claims = Claims::default();
        for (source, names) in names {
            let claim = self.names.with_cache(program.graph(), source, |cache| cache.claim(names));
            claims.0.extend(Some((source, claim.map_err(|it| self.taken(it))?)).filter(|(_, claim)| !claim.is_empty()));
        }
        Ok(claims)
    }

    /// Once this succeeds, each name is its key's for good. If one was taken beforehand, none is saved.
    pub(crate) async fn save_names(&self, program: &Arc<Program>, mut claims: Claims) -> Result<(), NameError> {
        let time_ms = self.check_names(program, &mut claims).await?;
        self.check_new(program, &claims).await?;
        let updates = claims.0.iter().flat_map(|(source, claim)| claim.names().map(|name| name.update(*source)));
        for updates in Vec::from_iter(updates).chunks(BATCH_UPDATES_MAX) {
            let writer = self.names.writer(time_ms)?;
            let saved = in_time(self.write(program.batch(&writer.name, writer.seq, updates))).await;
            saved.map_err(
                |refusal| if let Refusal::Invalid(cause) = refusal { Refusal::Unavailable(cause) } else { refusal },
            )?;
            self.names.idle_writers.lock().push(NameWriter { seq: writer.seq + 1, ..writer });
        }
        self.check_names(program, &mut claims).await?;
        claims.0.is_empty().then_some(()).ok_or_else(|| graph_has_changed().into())
    }

    /// Refuses a name that would be a second key for the same meter.
    async fn check_new(&self, program: &Arc<Program>, claims: &Claims) -> Result<(), NameError> {
        for (source, claim) in &claims.0 {
            let refusal = |name: &KeyName, cause| NameError::Taken { name: name.clone(), cause };
            claim.names().try_for_each(|name| name.check_new().map_err(|cause| refusal(name, cause)))?;
            let alike = Vec::from_iter(claim.names().flat_map(|name| name.look_alikes().map(move |it| (name, it))));
            let found = self.read_names(program, *source, alike.iter().map(|(_, it)| it.key()).collect(), None).await?;
            if let Some((name, saved)) = alike.iter().find(|(_, it)| found.names.get(&it.key()) == Some(it)) {
                return Err(refusal(name, name.mistakable_for(saved.as_str())));
            }
        }
        Ok(())
    }

    /// Leaves the names whose keys have none. Gives the time of the wave that it has read.
    pub(crate) async fn check_names(&self, program: &Arc<Program>, claims: &mut Claims) -> Result<u64, NameError> {
        let mut time_ms = 0;
        for (source, claim) in &mut claims.0 {
            let found = self.read_names(program, *source, claim.keys(), None).await?;
            claim.hear(|key| found.names.get(&key)).map_err(|it| self.taken(it))?;
            time_ms = found.time_ms;
        }
        claims.0.retain(|(_, claim)| !claim.is_empty());
        Ok(time_ms)
    }

    pub(crate) async fn names_of(
        &self,
        program: &Arc<Program>,
        source: SignalId,
        keys: &[u64],
        freshness: Freshness,
    ) -> Result<Vec<Option<KeyName>>, Refusal> {
        let now_ms = (freshness == Freshness::OfAStream).then(now_ms);
        let cached = self.names.with_cache(program.graph(), source, |cache| cache.get_all(keys, now_ms));
        let unknown = keys.iter().zip(&cached).filter(|(_, name)| name.is_none()).map(|(&key, _)| key);
        let found = self.read_names(program, source, unknown.collect(), now_ms).await?;
        Ok(keys.iter().zip(cached).map(|(key, name)| name.unwrap_or_else(|| found.names.get(key).cloned())).collect())
    }

    async fn read_names(
        &self,
        program: &Arc<Program>,
        source: SignalId,
        keys: Vec<u64>,
        now_ms: Option<u64>,
    ) -> Result<Found, Refusal> {
        let pages = Vec::from_iter(
            keys.chunks(NAMES_PER_REQUEST_MAX).map(|keys| self.read_page(program, source, keys, now_ms)),
        );
        let join = |mut all: Found, page: Found| {
            all.names.extend(page.names);
            std::future::ready(Ok(Found { time_ms: page.time_ms, ..all }))
        };
        stream::iter(pages).buffer_unordered(READS_AT_ONCE_MAX).try_fold(Found::default(), join).await
    }

    async fn read_page(
        &self,
        program: &Arc<Program>,
        source: SignalId,
        keys: &[u64],
        now_ms: Option<u64>,
    ) -> Result<Found, Refusal> {
        let graph = program.graph();
        let (patterns, signals) = ([graph.name(source).to_owned()].into(), [source].into());
        let selection = Selection { program: program.clone(), patterns, signals, keys: None }.with_keys(keys.to_vec());
        let frame = in_time(self.read(selection, None)).await?;
        let is_same = |&id: &SignalId| {
            let read = frame.program.graph();
            read.keeps_names(id) && read.born_in(id) == graph.born_in(source)
        };
        let [(_, Value::Keys(values))] = &frame.values[..] else { return Err(graph_has_changed()) };
        frame.values.first().map(|(id, _)| id).filter(|id| is_same(id)).ok_or_else(graph_has_changed)?;
        let names = FxHashMap::from_iter(values.iter().filter_map(|(key, it)| Some((key, KeyName::of_value(&it?)?))));
        self.names.with_cache(graph, source, |cache| {
            keys.iter().for_each(|key| cache.note(*key, names.get(key).cloned(), now_ms));
        });
        Ok(Found { names, time_ms: frame.time_ms })
    }

    /// Only a token that may read all learns the other name.
    fn taken(&self, taken: NameTaken) -> NameError {
        let cause = if self.censor.is_some() { taken.without_owner() } else { taken.to_string() };
        NameError::Taken { name: taken.name, cause }
    }
}

fn graph_has_changed() -> Refusal {
    Refusal::Unavailable("the graph has changed".into())
}

fn now_ms() -> u64 {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    START.elapsed().as_millis() as u64
}
