//! Sources, and the batches that are written to them.

use super::aliases::DIRECTORY;
use super::{Error, SignalInfo};
use prost::Message;
use prost::bytes::Bytes;
use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::sync::Arc;
use wavefront_graph::{
    AnyKey, Data, KeyName, Merge, Naming, Quality, Reading, Sender, SignalId, Update, check_revision,
};
use wavefront_proto::{BATCH_READINGS_MAX, BATCH_UPDATES_MAX, REQUEST_BYTES_MAX, Signal, Updates};

/// Leaves room in the message for the writer's name and numbers.
const BATCH_BYTES_MAX: usize = REQUEST_BYTES_MAX - 1024;

/// A source whose name has been resolved, and which takes values of type `T`. It stays good when the graph changes.
#[derive(Clone, Debug)]
pub struct Source<T> {
    graph: u64,
    id: SignalId,
    name: Arc<str>,
    has_per: bool,
    naming: Naming,
    takes: PhantomData<fn(T)>,
}

impl<T: Data> Source<T> {
    pub(super) fn new(graph: u64, signal: Signal) -> Result<Self, Error> {
        let naming = super::lookup::naming(&signal);
        let (name, found, wanted) = (signal.name, signal.r#type, T::TYPE.name());
        if found != wanted {
            return Err(Error::Invalid(format!("the source {name:?} takes {found}, not {wanted}")));
        }
        Ok(Self {
            graph,
            id: SignalId(signal.number),
            name: name.into(),
            has_per: !signal.per.is_empty(),
            naming,
            takes: PhantomData,
        })
    }

    pub fn name(&self) -> &str {
        &self.name
    }
}

/// Where the readings of a [series](Batch::push_series) lie.
#[derive(Clone, Copy, Debug, Default)]
pub struct Series {
    pub key: u64,
    /// Of the first.
    pub at_ms: u64,
    pub step_ms: u64,
    /// Whether each lasts until the next step.
    pub has_intervals: bool,
    pub revision: u64,
}

/// Updates that land in one wave, in order, or not at all.
///
/// A value that cannot be written, such as NaN, spoils the batch, which the writer then refuses without sending it.
#[derive(Clone, Debug, Default)]
pub struct Batch {
    updates: Updates,
    flaw: Option<String>,
    quality: Quality,
    /// By key space. They are saved before it is sent.
    pub(super) names: BTreeMap<String, Vec<KeyName>>,
}

impl Batch {
    pub fn new() -> Self {
        Self::default()
    }

    /// From updates that carry the signal numbers of [`Client::graph`](super::Client::graph).
    pub fn of_updates(graph: u64, updates: impl Iterator<Item = Update>) -> Self {
        let mut batch = Self::new();
        batch.refill(graph, updates);
        batch
    }

    /// From updates that each come with their source's name, in place of their `source`. Only the cluster looks the
    /// names up, so a batch that was saved can be repeated after one of its sources has left the graph.
    ///
    /// The process remembers each list of names, so resolve the sources for batches that are new.
    pub fn of_names(updates: Vec<(&str, Update)>) -> Self {
        let (names, updates): (Vec<_>, Vec<_>) = updates.into_iter().unzip();
        let graph = DIRECTORY.lock().add_names(&names);
        Self::of_updates(graph, (0..).zip(updates).map(|(place, update)| Update { source: SignalId(place), ..update }))
    }

    /// Like [`of_updates`](Self::of_updates), in this batch's memory.
    pub fn refill(&mut self, graph: u64, updates: impl Iterator<Item = Update>) {
        self.clear();
        self.updates.graph = graph;
        updates.for_each(|update| self.updates.push(&update));
    }

    /// Keeps it from passing for a resend of an equal batch of another process. It holds until the batch is emptied.
    pub fn with_process(mut self, process: u64) -> Self {
        self.updates.sender = process;
        self
    }

    /// Says that its updates may be repeats, as an import's are. It holds until the batch is emptied.
    pub fn with_sender(mut self, sender: Sender) -> Self {
        self.updates.set_sent_by(sender);
        self
    }

    /// Adds up to 64 KiB that are saved if and only if the batch is, for [`Client::last_note`](super::Client::last_note).
    pub fn set_note(&mut self, note: impl Into<Vec<u8>>) {
        self.updates.note = note.into();
    }

    /// Gives this quality to the readings and withdrawals that are added from now on, until the batch is emptied.
    pub fn set_quality(&mut self, quality: Quality) {
        self.quality = quality;
    }

    /// Empties the batch and keeps its memory.
    pub fn clear(&mut self) {
        self.updates.clear();
        (self.flaw, self.quality, self.names) = Default::default();
    }

    /// Says that none of its updates was given a key, so that a source with `per` refuses it. It holds until the batch
    /// is emptied.
    pub fn without_keys(mut self) -> Self {
        self.updates.is_keyless = true;
        self
    }

    /// Has it refused if an edit gives one of its sources so far a `per`, or changes whether that is a `sum` source.
    pub fn relying_on<'a>(mut self, find: impl Fn(SignalId) -> Option<&'a SignalInfo>) -> Self {
        let Updates { sources, plain_sources, event_sources, reading_sources, .. } = &mut self.updates;
        let mut numbers = sources.clone();
        numbers.sort_unstable();
        numbers.dedup();
        for source in numbers.into_iter().map(SignalId).filter_map(find) {
            plain_sources.extend(source.per.is_none().then_some(source.id.0));
            if source.merge == Some(Merge::Sum) { &mut *event_sources } else { &mut *reading_sources }
                .push(source.id.0);
        }
        self
    }

    /// Adds an update with key 0, to a source without `per`.
    pub fn with<T: Data>(mut self, source: &Source<T>, value: T) -> Self {
        if source.has_per {
            self.spoil(source, "it needs a key, so use `push`");
        }
        self.updates.plain_sources.push(source.id.0);
        self.push(source, 0, value);
        self
    }

    /// The key to write for a name, such as a meter's id. A [`Writer`](super::Writer) saves the name before the batch.
    pub fn key<T>(&mut self, source: &Source<T>, name: &str) -> u64 {
        let parsed = name.parse().map(|key: AnyKey| (key.key(), key.into_name()));
        self.note_name(source, source.naming.keys.as_deref(), parsed)
    }

    /// The same for a value of a source with `maps_to`.
    pub fn mapped(&mut self, source: &Source<i64>, name: &str) -> i64 {
        self.note_name(source, source.naming.values.as_deref(), AnyKey::mapped(name))
    }

    /// Has a name of this key space saved before the batch.
    pub fn add_name(&mut self, space: &str, name: KeyName) {
        self.names.entry(space.into()).or_default().push(name);
    }

    fn note_name<T, N: Default>(
        &mut self,
        source: &Source<T>,
        space: Option<&str>,
        parsed: Result<(N, Option<KeyName>), String>,
    ) -> N {
        let (number, name) = parsed.inspect_err(|cause| self.spoil(source, cause)).unwrap_or_default();
        match (name, space) {
            (Some(name), Some(space)) => self.add_name(space, name),
            (Some(name), None) => self.spoil(source, name.unasked_for()),
            (None, _) => {}
        }
        number
    }

    pub fn push<T: Data>(&mut self, source: &Source<T>, key: u64, value: T) {
        self.push_reading(source, Reading { value, key, at_ms: None });
    }

    /// Adds an update that may carry the time at which it was read.
    pub fn push_reading<T: Data>(&mut self, source: &Source<T>, reading: Reading<T>) {
        self.push_revision(source, reading, 0);
    }

    /// Adds a dated reading that stands against any with the same source, key and time and a lower `revision`,
    /// whichever arrives first.
    pub fn push_revision<T: Data>(&mut self, source: &Source<T>, reading: Reading<T>, revision: u64) {
        self.push_any(source, reading, None, revision);
    }

    /// Adds a dated reading of the interval that ends at `until_ms`.
    pub fn push_interval<T: Data>(&mut self, source: &Source<T>, reading: Reading<T>, until_ms: u64, revision: u64) {
        self.push_any(source, reading, Some(until_ms), revision);
    }

    /// Adds one reading for each step of a series, and none where there is `None`. Ints travel as one packed column.
    pub fn push_series<T: Data>(
        &mut self,
        source: &Source<T>,
        series: Series,
        values: impl IntoIterator<Item = impl Into<Option<T>>>,
    ) {
        let Series { key, at_ms, step_ms, has_intervals, revision } = series;
        let (at_ms, until_ms) = (Some(at_ms), has_intervals.then_some(at_ms));
        let like = Update { at_ms, until_ms, revision, ..Update::new(source.id, key, None) };
        let values = values.into_iter().map(|value| value.into().map(T::into_value).transpose());
        match values.collect::<Result<Vec<_>, _>>() {
            Ok(_) if step_ms == 0 => self.spoil(source, "step_ms must be at least 1"),
            Ok(values) => like.with_values(step_ms, values, |update| self.push_update(source, update)),
            Err(error) => self.spoil(source, error),
        }
    }

    fn spoil<T>(&mut self, source: &Source<T>, cause: impl std::fmt::Display) {
        self.flaw.get_or_insert_with(|| format!("the value for {:?}: {cause}", source.name));
    }

    /// Withdraws the reading of this key and time, unless that has a higher revision.
    pub fn withdraw<T>(&mut self, source: &Source<T>, key: u64, at_ms: u64, revision: u64) {
        self.push_update(source, Update { at_ms: Some(at_ms), revision, ..Update::new(source.id, key, None) });
    }

    fn push_any<T: Data>(&mut self, source: &Source<T>, reading: Reading<T>, until_ms: Option<u64>, revision: u64) {
        let Reading { value, key, at_ms } = reading;
        match value.into_value() {
            Ok(value) => {
                self.push_update(source, Update { at_ms, until_ms, revision, ..Update::new(source.id, key, value) })
            }
            Err(error) => self.spoil(source, error),
        }
    }

    fn push_update<T>(&mut self, source: &Source<T>, update: Update) {
        if let Err(cause) = check_revision(update.revision) {
            return self.spoil(source, cause);
        }
        if !self.is_empty() && self.updates.graph != source.graph {
            self.flaw.get_or_insert_with(|| {
                format!("{:?} was resolved in another graph than the others: resolve all again", source.name)
            });
        }
        self.updates.graph = source.graph;
        self.updates.push(&update.with_quality(self.quality));
    }

    pub fn len(&self) -> usize {
        self.updates.sources.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// What the cluster would refuse is caught here, before the batch takes a `seq` and stops its writer.
    pub(super) fn encode(&self) -> Result<Bytes, Error> {
        if let Some(flaw) = &self.flaw {
            return Err(Error::Invalid(flaw.clone()));
        }
        if self.len() > BATCH_UPDATES_MAX {
            let cause = format!("a batch may hold {BATCH_UPDATES_MAX} updates, not {}: split it", self.len());
            return Err(Error::Invalid(cause));
        }
        let readings = self.updates.reading_count();
        if readings > BATCH_READINGS_MAX {
            return Err(Error::Invalid(format!(
                "a batch may hold {BATCH_READINGS_MAX} readings, not {readings}: split it"
            )));
        }
        self.updates.check_note().map_err(Error::Invalid)?;
        self.updates.check_dating().map_err(Error::Invalid)?;
        let encoded = self.updates.encode_quickly();
        if encoded.len() > BATCH_BYTES_MAX {
            return Err(Error::Invalid(format!("a batch may take {BATCH_BYTES_MAX} bytes: split it")));
        }
        Ok(encoded.into())
    }
}
