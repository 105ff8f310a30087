//! Key spaces, and the parts into which they divide each keyed signal.
//!
//! A keyed signal is one signal of the graph. Its parts have ids of their own, from [`Graph::len`] up, which serve only
//! to own, save, move and route them.

use crate::types::error::excerpt;
use crate::types::hashes::scatter;
use crate::types::limits;
use crate::{Error, Graph, GraphError, KeySpaceSpec, Result, SignalId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

/// The keys that some signals share, such as the ids of meters.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeySpace {
    pub name: String,
    pub expected: u64,
    pub retain_days: u32,
    /// It never changes.
    pub parts: u32,
}

/// The keys of one signal that always lie together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Part {
    pub signal: SignalId,
    pub index: u32,
    /// Whether it gathers one part of the signal's inputs, in place of holding keys of the signal's own.
    pub is_partial: bool,
}

/// A graph's key spaces, and the signals that have parts.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Spaces {
    /// By name.
    all: Vec<KeySpace>,
    /// Rising.
    parted: Vec<Parted>,
}

/// A signal's partial parts come first, and then its own.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Parted {
    signal: SignalId,
    gathered: Option<u32>,
    own: Option<u32>,
    /// How many parts all earlier signals have.
    offset: u32,
}

impl KeySpace {
    /// Saved states rest on it, so it must never change.
    #[inline]
    pub fn part_of(&self, key: u64) -> u32 {
        (((scatter(key) >> 32) * u64::from(self.parts)) >> 32) as u32
    }

    pub fn retain_ms(&self) -> u64 {
        u64::from(self.retain_days) * 86_400_000
    }

    /// Parts cost a little in each checkpoint, and large ones are slow to move. This lets both grow with the root.
    fn default_parts(expected: u64) -> u32 {
        (expected.isqrt() / 2).clamp(8, 1024).next_power_of_two() as u32
    }

    fn new(name: &str, spec: &KeySpaceSpec, before: Option<&Self>) -> Result<Self> {
        let &KeySpaceSpec { expected, retain_days, parts } = spec;
        super::assemble::check_name(name)?;
        if !(1..=limits::RETAIN_DAYS_MAX).contains(&retain_days) {
            return Err(Error::new(format!("retain_days must be from 1 to {}", limits::RETAIN_DAYS_MAX)));
        }
        let parts = parts.or(before.map(|it| it.parts)).unwrap_or_else(|| Self::default_parts(expected));
        if !(1..=limits::SPACE_PARTS_MAX).contains(&parts) {
            return Err(Error::new(format!("parts must be from 1 to {}", limits::SPACE_PARTS_MAX)));
        }
        match before.filter(|before| before.parts != parts) {
            Some(Self { parts, .. }) => Err(Error::new(format!("it has {parts} parts, which no edit can change"))),
            None => Ok(Self { name: name.to_owned(), expected, retain_days, parts }),
        }
    }

    pub(super) fn to_spec(&self) -> KeySpaceSpec {
        let parts = Some(self.parts).filter(|&parts| parts != Self::default_parts(self.expected));
        KeySpaceSpec { expected: self.expected, retain_days: self.retain_days, parts }
    }
}

impl Spaces {
    /// As yet without signals. Those of `before` keep their parts.
    pub fn declared(specs: &BTreeMap<String, KeySpaceSpec>, before: &Self) -> Result<Self, GraphError> {
        let space = |(name, spec): (&String, _)| {
            KeySpace::new(name, spec, before.named(name)).map_err(|problem| space_refusal(name, problem))
        };
        Ok(Self { all: specs.iter().map(space).collect::<Result<_, _>>()?, parted: Vec::new() })
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn specs(&self) -> BTreeMap<String, KeySpaceSpec> {
        self.all.iter().map(|space| (space.name.clone(), space.to_spec())).collect()
    }

    pub fn named(&self, name: &str) -> Option<&KeySpace> {
        self.place_of(name).ok().map(|place| &self.all[place as usize])
    }

    pub fn place_of(&self, name: &str) -> Result<u32> {
        let unknown = |_| Error::new(format!("unknown key space {:?}: declare it under `keys`", excerpt(name)));
        self.all.binary_search_by(|space| space.name.as_str().cmp(name)).map(|place| place as u32).map_err(unknown)
    }

    /// Signals come rising.
    pub fn add(&mut self, signal: SignalId, own: Option<&str>, gathered: Option<&str>) -> Result<()> {
        if own.is_none() && gathered.is_none() {
            return Ok(());
        }
        let [own, gathered] = [own, gathered].map(|name| name.map(|name| self.place_of(name)).transpose());
        self.parted.push(Parted { signal, own: own?, gathered: gathered?, offset: self.part_count() });
        if self.part_count() > limits::PARTS_MAX {
            return Err(Error::new(format!(
                "all keyed signals together pass the limit of {} parts",
                limits::PARTS_MAX
            )));
        }
        Ok(())
    }

    #[inline]
    fn parted(&self, signal: SignalId) -> Option<&Parted> {
        self.parted.binary_search_by_key(&signal, |it| it.signal).ok().map(|place| &self.parted[place])
    }

    #[inline]
    pub fn of(&self, signal: SignalId) -> Option<&KeySpace> {
        self.all.get(self.parted(signal)?.own? as usize)
    }

    fn parts_of(&self, space: Option<u32>) -> u32 {
        space.map_or(0, |space| self.all[space as usize].parts)
    }

    fn part_count(&self) -> u32 {
        self.parted.last().map_or(0, |last| last.offset + self.parts_of(last.gathered) + self.parts_of(last.own))
    }
}

pub(crate) fn space_refusal(name: &str, problem: impl std::fmt::Display) -> GraphError {
    GraphError::new(format!("key space {:?}: {problem}", excerpt(name)))
}

impl Graph {
    /// Whether some signal has `per`.
    #[inline]
    pub fn has_keys(&self) -> bool {
        !self.spaces.parted.is_empty()
    }

    /// By name.
    pub fn spaces(&self) -> &[KeySpace] {
        &self.spaces.all
    }

    /// That of a signal with `per`.
    #[inline]
    pub fn space(&self, id: SignalId) -> Option<&KeySpace> {
        self.spaces.of(id)
    }

    /// That of the inputs of a reactor that gathers over keys.
    #[doc(hidden)]
    #[inline]
    pub fn gathered_space(&self, id: SignalId) -> Option<&KeySpace> {
        self.spaces.all.get(self.spaces.parted(id)?.gathered? as usize)
    }

    /// Whether its values have keys: it has `per`, or its kind's output is keyed.
    pub fn is_keyed(&self, id: SignalId) -> bool {
        self.value_type(id).is_keyed() || self.space(id).is_some()
    }

    /// Whether it has `per`, or gathers over keys.
    #[doc(hidden)]
    #[inline]
    pub fn has_parts(&self, id: SignalId) -> bool {
        self.spaces.parted(id).is_some()
    }

    #[doc(hidden)]
    pub fn space_of_part(&self, Part { signal, is_partial, .. }: Part) -> &KeySpace {
        if is_partial { self.gathered_space(signal) } else { self.space(signal) }.expect("a part has a space")
    }

    /// The signals that have `per` or gather over keys, rising.
    #[doc(hidden)]
    pub fn parted_ids(&self) -> impl ExactSizeIterator<Item = SignalId> + DoubleEndedIterator + Clone {
        self.spaces.parted.iter().map(|it| it.signal)
    }

    /// # Panics
    /// If the signal has no such part.
    #[doc(hidden)]
    #[inline]
    pub fn part_id(&self, Part { signal, index, is_partial }: Part) -> SignalId {
        let numbers = self.part_numbers(signal, is_partial);
        assert!((index as usize) < numbers.len(), "signal {} has no part {index}", signal.0);
        SignalId(numbers.start + index)
    }

    /// The ids of a signal's partial parts or of its own, by index.
    #[doc(hidden)]
    pub fn parts_of(&self, id: SignalId, is_partial: bool) -> impl ExactSizeIterator<Item = SignalId> + Clone + use<> {
        self.part_numbers(id, is_partial).map(SignalId)
    }

    #[inline]
    fn part_numbers(&self, id: SignalId, is_partial: bool) -> Range<u32> {
        let Some(parted) = self.spaces.parted(id) else { return 0..0 };
        let first = self.len() as u32 + parted.offset;
        let first_own = first + self.spaces.parts_of(parted.gathered);
        if is_partial { first..first_own } else { first_own..first_own + self.spaces.parts_of(parted.own) }
    }

    /// The id of the part that has this key, or that of a plain signal.
    #[doc(hidden)]
    #[inline]
    pub fn id_of_key(&self, signal: SignalId, key: u64) -> SignalId {
        let part = |space: &KeySpace| self.part_id(Part { signal, index: space.part_of(key), is_partial: false });
        self.space(signal).map_or(signal, part)
    }

    /// `None` for a visible id.
    #[doc(hidden)]
    #[inline]
    pub fn part(&self, id: SignalId) -> Option<Part> {
        let number = id.0.checked_sub(self.len() as u32).filter(|&number| number < self.spaces.part_count())?;
        let parted = &self.spaces.parted[self.spaces.parted.partition_point(|it| it.offset <= number) - 1];
        let (place, partials) = (number - parted.offset, self.spaces.parts_of(parted.gathered));
        let is_partial = place < partials;
        Some(Part { signal: parted.signal, index: if is_partial { place } else { place - partials }, is_partial })
    }

    /// The signal that a part belongs to, or else the same id.
    #[doc(hidden)]
    #[inline]
    pub fn visible(&self, id: SignalId) -> SignalId {
        self.part(id).map_or(id, |part| part.signal)
    }

    /// Rising, and so by signal.
    #[doc(hidden)]
    pub fn part_ids(&self) -> impl ExactSizeIterator<Item = SignalId> + DoubleEndedIterator + Clone + use<> {
        (self.len() as u32..self.id_count() as u32).map(SignalId)
    }

    /// How many visible ids and part ids there are.
    #[doc(hidden)]
    pub fn id_count(&self) -> usize {
        self.len() + self.spaces.part_count() as usize
    }

    /// Refuses a source with `per`, for an update that names no key.
    #[inline]
    pub fn check_keyless(&self, source: SignalId) -> Result<(), GraphError> {
        let problem = |space| format!("it is per {:?}, so each update needs a `key`", excerpt(space));
        self.per(source).map_or(Ok(()), |space| Err(GraphError::about("source", self.name(source), problem(space))))
    }

    /// The ids that have an owner and a state in place of this signal's: its parts, and its own id if it is plain. Rising.
    #[doc(hidden)]
    pub fn units_of(&self, id: SignalId) -> impl Iterator<Item = SignalId> + Clone + use<> {
        let own = self.space(id).is_none().then_some(id);
        own.into_iter().chain(self.parts_of(id, true)).chain(self.parts_of(id, false))
    }

    /// The ids whose states have the signal's values: its own parts, or else its own id.
    #[doc(hidden)]
    pub fn holders_of(&self, id: SignalId) -> impl Iterator<Item = SignalId> + Clone + use<> {
        self.space(id).is_none().then_some(id).into_iter().chain(self.parts_of(id, false))
    }

    /// The [units](Self::units_of) of all signals, rising.
    #[doc(hidden)]
    pub fn units(&self) -> impl Iterator<Item = SignalId> + Clone {
        self.ids().filter(|&id| self.space(id).is_none()).chain(self.part_ids())
    }

    pub fn per(&self, id: SignalId) -> Option<&str> {
        self.space(id).map(|space| space.name.as_str())
    }

    /// Whether a signal has the same parts as one of the `old` graph.
    pub(super) fn is_parted_like(&self, id: SignalId, old: &Graph, was: SignalId) -> bool {
        fn parting(graph: &Graph, id: SignalId) -> [Option<(&str, u32)>; 2] {
            [graph.space(id), graph.gathered_space(id)].map(|space| space.map(|it| (it.name.as_str(), it.parts)))
        }
        parting(self, id) == parting(old, was)
    }
}
