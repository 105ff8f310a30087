//! Who reads what. Readers with the same selection have one *interest*, which is resolved and counted once.

use super::audience::InterestId;
use super::renumbering::RenumberingCache;
use super::sinks::Sink;
use crate::program::Program;
use crate::program::plan::CellId;
use crate::protocol::{RequestId, Selection};
use crate::types::{Invariant, Refusal, holds, is_within_share};
use rustc_hash::FxHashMap;
use std::sync::Arc;
use wavefront_graph::SignalId;

/// For reads, and again for subscriptions. The hub's work in a wave grows with the signals of all different selections.
const READERS_MAX: usize = 65_536;
const SIGNALS_MAX: usize = 1 << 20;
/// A large graph may be selected whole this many times over.
const GRAPHS_MAX: usize = 4;
const KEYS_MAX: usize = 1000;

type Holder = Option<Arc<str>>;

#[derive(Default)]
pub struct Readers {
    open: FxHashMap<RequestId, (InterestId, Option<Sink>, Holder)>,
    interests: FxHashMap<InterestId, Interest>,
    ids: FxHashMap<ReadKey, InterestId>,
    last_id: InterestId,
    renumbering: RenumberingCache,
    /// Of the subscriptions, and of the reads.
    loads: [ReaderLoad; 2],
    shares: FxHashMap<(Holder, bool), ReaderLoad>,
}

#[derive(Default)]
struct ReaderLoad {
    readers: usize,
    signals: usize,
}

/// A read may want only a run of the signals that its patterns match.
#[derive(Clone, PartialEq, Eq, Hash)]
struct ReadKey {
    is_read: bool,
    patterns: Arc<[String]>,
    keys: Option<Arc<[u64]>>,
    graph_id: u64,
    first: Option<SignalId>,
    signals: usize,
}

struct Interest {
    key: ReadKey,
    selection: Selection,
    /// That of its first reader, who is charged for its signals.
    holder: Holder,
    cells: Option<Arc<[CellId]>>,
    wants_all_keys: Option<bool>,
    readers: usize,
}

impl Readers {
    pub fn open(
        &mut self,
        id: RequestId,
        selection: &Selection,
        is_read: bool,
        sink: Option<Sink>,
        holder: Holder,
    ) -> Result<InterestId, Refusal> {
        let Selection { program, patterns, signals, keys } = selection;
        if patterns.is_empty() {
            return Err(Refusal::Invalid("no signal was asked for: name at least one".into()));
        }
        if keys.as_ref().is_some_and(|keys| keys.len() > KEYS_MAX) {
            return Err(Refusal::Invalid(format!("a reader can name {KEYS_MAX} keys: ask for fewer, or for all")));
        }
        let (patterns, first) = (patterns.clone(), signals.first().copied());
        let key = ReadKey {
            is_read,
            patterns,
            keys: keys.clone(),
            graph_id: program.graph_id(),
            first,
            signals: signals.len(),
        };
        let known = self.ids.get(&key).copied();
        let (added, signals_max) = (known.map_or(key.signals, |_| 0), SIGNALS_MAX + GRAPHS_MAX * program.graph().len());
        let (load, own) = (&self.loads[usize::from(is_read)], self.shares.get(&(holder.clone(), is_read)));
        let fits = |part: fn(&ReaderLoad) -> usize, added, limit| match holder {
            _ if added == 0 => true,
            Some(_) => is_within_share(own.map_or(0, part) + added, part(load) + added, limit),
            None => part(load) + added <= limit,
        };
        if !fits(|load| load.readers, 1, READERS_MAX) || !fits(|load| load.signals, added, signals_max) {
            return Err(Refusal::TooManyReaders);
        }
        self.count(&holder, is_read, |load| (load.readers, load.signals) = (load.readers + 1, load.signals + added));
        let interest = known.unwrap_or_else(|| {
            self.last_id += 1;
            self.ids.insert(key.clone(), self.last_id);
            self.last_id
        });
        let (cells, wants_all_keys, readers) = Default::default();
        let new =
            || Interest { key, selection: selection.clone(), holder: holder.clone(), cells, wants_all_keys, readers };
        self.interests.entry(interest).or_insert_with(new).readers += 1;
        self.open.insert(id, (interest, sink, holder));
        Ok(interest)
    }

    fn count(&mut self, holder: &Holder, is_read: bool, change: impl Fn(&mut ReaderLoad)) {
        let key = (holder.clone(), is_read);
        let own = self.shares.entry(key.clone()).or_default();
        [&mut *own, &mut self.loads[usize::from(is_read)]].into_iter().for_each(change);
        if own.readers + own.signals == 0 {
            self.shares.remove(&key);
        }
    }

    /// Gives its interest, if it was open.
    pub fn close(&mut self, reader: RequestId) -> Option<InterestId> {
        let (id, _, holder) = self.open.remove(&reader)?;
        let interest = self.interests.get_mut(&id)?;
        interest.readers -= 1;
        let (is_read, is_last) = (interest.key.is_read, interest.readers == 0);
        self.count(&holder, is_read, |load| load.readers -= 1);
        if is_last {
            let Interest { key, holder, .. } = self.interests.remove(&id)?;
            self.count(&holder, is_read, |load| load.signals -= key.signals);
            self.ids.remove(&key);
        }
        Some(id)
    }

    pub fn len(&self) -> usize {
        self.open.len()
    }

    pub fn is_open(&self, reader: RequestId) -> bool {
        self.open.contains_key(&reader)
    }

    pub fn sink(&mut self, reader: RequestId) -> Option<&mut Sink> {
        self.open.get_mut(&reader)?.1.as_mut()
    }

    pub fn selection(&mut self, id: InterestId, program: &Arc<Program>) -> Selection {
        let interest = self.interests.get_mut(&id).expect("it has an open reader");
        if interest.selection.program != *program {
            interest.selection = self.renumbering.on(&interest.selection, program);
            (interest.cells, interest.wants_all_keys) = (None, None);
        }
        interest.selection.clone()
    }

    /// Those of its signals, in the program that [`Self::selection`] was last asked for.
    pub fn cells(&mut self, id: InterestId) -> Arc<[CellId]> {
        let Interest { selection, cells, .. } = self.interests.get_mut(&id).expect("it has an open reader");
        let find = || selection.by_cell().into_iter().map(|(cell, _)| cell).collect();
        cells.get_or_insert_with(find).clone()
    }

    /// In that same program.
    pub fn wants_all_keys(&mut self, id: InterestId) -> bool {
        let Interest { selection, wants_all_keys, .. } = self.interests.get_mut(&id).expect("it has an open reader");
        *wants_all_keys.get_or_insert_with(|| selection.wants_all_keys())
    }

    pub fn invariant(&self) -> Invariant {
        let (interests, loads) = (self.interests.values(), self.loads.iter());
        holds!(self.shares.values().map(|it| it.readers).sum::<usize>() == self.open.len());
        holds!(self.ids.len() == self.interests.len());
        holds!(interests.clone().map(|it| it.readers).sum::<usize>() == self.open.len());
        holds!(loads.clone().map(|it| it.readers).sum::<usize>() == self.open.len());
        holds!(loads.map(|it| it.signals).sum::<usize>() == interests.map(|it| it.key.signals).sum::<usize>());
        Ok(())
    }
}
