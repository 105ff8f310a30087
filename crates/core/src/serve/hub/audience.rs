//! Readers that wait for one feed or share it, in groups that get the very same frames.

use crate::protocol::block::NamedReader;
use crate::protocol::{Frame, RequestId, Selection};
use crate::types::Wave;
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

pub type InterestId = u64;

pub struct Subscriber {
    pub id: RequestId,
    /// It is owed nothing up to this wave, nor up to its feed's position. `None` before its snapshot.
    pub after: Option<Wave>,
    /// Its first frame is sent even if it is empty.
    pub has_begun: bool,
    /// It has had only empty frames after this wave.
    pub quiet_after: Wave,
}

pub struct ReaderGroup {
    pub interest: InterestId,
    pub selection: Selection,
    /// `None` for reads.
    pub quiet_ms: Option<u64>,
    /// The wave time from which an empty frame is sent too.
    pub due_ms: u64,
    pub readers: Vec<Subscriber>,
}

impl ReaderGroup {
    /// Whether it is owed all that a feed brings. That has the changes of all keys.
    pub fn takes_all(&self, whole: Option<InterestId>) -> bool {
        Some(self.interest) == whole && self.selection.keys.is_none()
    }

    pub fn as_reader_of(&self, sink: String, sieve: u8) -> NamedReader {
        let Selection { patterns, keys, .. } = &self.selection;
        let interest = xxh3_64(&crate::types::encode(&(&patterns[..], keys.as_deref(), self.wants_every_wave())));
        NamedReader { sink, interest: interest ^ u64::from(sieve) }
    }

    pub fn wants_every_wave(&self) -> bool {
        self.quiet_ms == Some(0)
    }

    pub fn with(&self, readers: Vec<Subscriber>) -> Self {
        Self { selection: self.selection.clone(), readers, ..*self }
    }

    /// Takes out the readers whose positions pass the test.
    pub fn split_off(&mut self, is_taken: impl Fn(Option<Wave>) -> bool) -> Self {
        let taken = self.readers.extract_if(.., |reader| is_taken(reader.after)).collect();
        self.with(taken)
    }

    pub fn position(&self) -> Option<Wave> {
        self.readers.iter().map(|reader| reader.after).min()?
    }

    /// The wave time from which it must be offered every frame.
    pub fn wakes_at_ms(&self) -> u64 {
        if self.readers.iter().all(|reader| reader.has_begun) { self.due_ms } else { 0 }
    }

    /// Gives the readers that are to get this frame, and notes that they have.
    pub fn offer(&mut self, frame: &Frame) -> Vec<RequestId> {
        self.offer_wave(frame.wave, frame.time_ms, !frame.is_empty())
    }

    pub fn offer_wave(&mut self, wave: Wave, time_ms: u64, has_news: bool) -> Vec<RequestId> {
        let is_due = has_news || time_ms >= self.due_ms;
        if is_due {
            self.due_ms = time_ms.saturating_add(self.quiet_ms.unwrap_or(0));
        }
        let owed = self.readers.iter_mut().filter(|it| it.after < Some(wave) && (is_due || !it.has_begun));
        let note = |reader: &mut Subscriber| {
            (reader.after, reader.has_begun) = (Some(wave), true);
            reader.quiet_after = if has_news { wave } else { reader.quiet_after };
            reader.id
        };
        owed.map(note).collect()
    }
}

#[derive(Default)]
pub struct Audience {
    groups: Vec<ReaderGroup>,
    places: FxHashMap<(InterestId, Option<u64>), usize>,
}

impl Audience {
    pub fn add(&mut self, group: ReaderGroup) {
        let place = *self.places.entry((group.interest, group.quiet_ms)).or_insert(self.groups.len());
        match self.groups.get_mut(place) {
            Some(known) => {
                known.due_ms = known.due_ms.min(group.due_ms);
                known.readers.extend(group.readers);
            }
            None => self.groups.push(group),
        }
    }

    pub fn groups(&self) -> &[ReaderGroup] {
        &self.groups
    }

    pub fn groups_mut(&mut self) -> &mut [ReaderGroup] {
        &mut self.groups
    }

    pub fn into_groups(self) -> impl Iterator<Item = ReaderGroup> {
        self.groups.into_iter()
    }

    pub fn ids(&self) -> impl Iterator<Item = RequestId> {
        self.groups.iter().flat_map(|group| &group.readers).map(|reader| reader.id)
    }

    /// That of the reader who is furthest behind.
    pub fn position(&self) -> Option<Wave> {
        self.groups.iter().map(ReaderGroup::position).min()?
    }

    /// Says whether that has moved any group.
    pub fn retain(&mut self, is_open: impl Fn(RequestId) -> bool) -> bool {
        self.groups.iter_mut().for_each(|group| group.readers.retain(|reader| is_open(reader.id)));
        let has_gaps = self.groups.iter().any(|group| group.readers.is_empty());
        if has_gaps {
            *self = std::mem::take(self).into_groups().filter(|group| !group.readers.is_empty()).collect();
        }
        has_gaps
    }
}

impl FromIterator<ReaderGroup> for Audience {
    fn from_iter<T: IntoIterator<Item = ReaderGroup>>(groups: T) -> Self {
        let mut audience = Self::default();
        groups.into_iter().for_each(|group| audience.add(group));
        audience
    }
}

/// All that these groups select in their common program, with the patterns in order. Also their interest, if all have the same.
pub fn union<'a>(groups: impl Iterator<Item = &'a ReaderGroup> + Clone) -> Option<(Selection, Option<InterestId>)> {
    let first = groups.clone().next()?;
    let whole = groups.clone().all(|group| group.interest == first.interest).then_some(first.interest);
    let mut patterns: Vec<&String> = groups.clone().flat_map(|group| group.selection.patterns.iter()).collect();
    patterns.sort_unstable();
    patterns.dedup();
    let mut union = Selection { patterns: patterns.into_iter().cloned().collect(), ..first.selection.clone() };
    if whole.is_none() {
        let keys: Option<Vec<_>> = groups.clone().map(|group| group.selection.keys.as_deref()).collect();
        union = union.with_keys(keys.unwrap_or_default().concat());
        let mut signals: Vec<_> = groups.flat_map(|group| group.selection.signals.iter().copied()).collect();
        signals.sort();
        signals.dedup();
        union.signals = signals.into();
    }
    Some((union, whole))
}
