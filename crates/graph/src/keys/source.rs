//! One part of a keyed source: its facts, its tracks, and which update gives each key its value.

use super::{Amounts, KeyMap, News, Run, Shape};
use crate::metering::piece::Arrival;
use crate::metering::tracks::Tracks;
use crate::source::Rules;
use crate::source::dates::stamp;
use crate::source::logbook::{Intake, Logbook};
use crate::store::Series;
use crate::{
    Change, Data, ExactSum, Fact, FloatSum, Graph, IntSum, Kept, Merge, Number, Reading, Result, Sender, SetAside, SignalId,
    Tracking, Value, WaveTime,
};
use serde::{Deserialize, Serialize};

/// What is the same for all parts of a source.
pub(super) struct SourceRules {
    rules: Rules,
    merge: Merge,
    initial: Value,
    name: String,
    tracks: Vec<Tracking>,
}

impl SourceRules {
    pub fn of(graph: &Graph, id: SignalId) -> Self {
        let (rules, tracks) = (crate::engine::source_rules(graph, id), graph.tracks(id).to_vec());
        Self { rules, merge: graph.merge(id), initial: graph.initial(id).clone(), name: graph.name(id).into(), tracks }
    }
}

/// One write to a part.
pub(super) struct Writing<'a> {
    pub source: &'a SourceRules,
    pub wave: u64,
    pub time: WaveTime,
    pub news: &'a mut News,
}

impl Writing<'_> {
    fn intake(&mut self) -> Intake<'_> {
        Intake {
            rules: self.source.rules,
            wave: self.wave,
            clock_ms: self.time.clock_ms(),
            changes: &mut self.news.changes,
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct SourcePart {
    book: Logbook,
    tracks: Tracks,
    /// Of a `last` source: each key's last undated update, with its stamp.
    undated: KeyMap<(u64, Value)>,
    /// It has had undated updates before this time that its series lacks.
    unkept_until_ms: u64,
    /// Of a `sum` source.
    int_sums: KeyMap<IntSum>,
    float_sums: KeyMap<FloatSum>,
    /// What the open wave has added to each track and taken back.
    #[serde(skip)]
    tracked: Vec<(Tracking, Amounts)>,
}

impl SourcePart {
    pub fn series(&self) -> &Series {
        &self.book.series
    }

    pub fn tracks(&self) -> &Tracks {
        &self.tracks
    }

    /// `None` if the wave has not touched the part.
    pub fn tracked(&self, of: Tracking) -> Option<&Amounts> {
        self.tracked.iter().find(|(tracking, _)| *tracking == of).map(|(_, amounts)| amounts)
    }

    pub(super) fn aside(&self) -> Option<&SetAside> {
        Some(&self.book.unusual.as_ref()?.aside)
    }

    /// The time of the clocks at which the first held fact is due.
    pub(super) fn due_ms(&self) -> Option<u64> {
        self.book.first_due_ms()
    }

    pub(super) fn kept(&self, has_values: bool) -> Kept {
        let series = &self.book.series;
        let has_updates = has_values || !series.dated.is_blank() || self.due_ms().is_some();
        Kept { has_updates, from_ms: series.kept_from_ms().max(self.unkept_until_ms) }
    }

    pub(super) fn convert(&mut self, convert: &dyn Fn(&Value) -> Result<Value>) -> Result<()> {
        for (key, (stamp, value)) in self.undated.clone().iter() {
            self.undated.insert(key, (*stamp, convert(value)?));
        }
        self.tracks = Tracks::default();
        self.book.convert(&convert)
    }

    /// Starts the tracks that the graph now needs.
    pub(super) fn start(&mut self, source: &SourceRules) {
        self.tracks.set(&source.tracks, &self.book.series, Vec::new);
    }

    pub(super) fn release(&mut self, mut writing: Writing) {
        self.book.release(&mut writing.intake());
    }

    pub(super) fn write_fact(&mut self, fact: Fact, sender: Sender, mut writing: Writing) {
        self.book.take(fact, writing.source.merge == Merge::Sum, sender, &mut writing.intake());
    }

    pub(super) fn write_run(&mut self, run: Run, revision: u64, sender: Sender, mut writing: Writing) {
        for fact in run.facts(revision) {
            self.book.take(fact, writing.source.merge == Merge::Sum, sender, &mut writing.intake());
        }
    }

    pub(super) fn write_undated(&mut self, key: u64, value: Value, Writing { source, wave, time, news }: Writing) {
        if source.rules.keeps_undated {
            self.book.series.push_undated(key, value.clone(), Arrival::new(wave, time));
        } else {
            self.unkept_until_ms = time.time_ms + 1;
        }
        if source.merge != Merge::Sum {
            self.undated.insert(key, (stamp(None, time.time_ms), value.clone()));
        }
        news.changes.push(Reading { value, key, at_ms: None }.into());
    }

    /// Comes after a wave's writes, and gives the value of each key that they concern.
    pub(super) fn settle(
        &mut self,
        Writing { source, wave, time, news }: Writing,
        given: &mut Vec<(u64, Option<Value>)>,
    ) {
        self.tracks.follow(&self.book.series, &news.changes, Arrival::new(wave, time));
        for &of in &source.tracks {
            let mut amounts = Amounts::default();
            amounts.pieces.extend_from_slice(self.tracks.pieces(of));
            self.tracked.push((of, amounts));
        }
        for changes in news.changes.chunk_by(|one, next| one.key == next.key) {
            let key = changes[0].key;
            given.push((
                key,
                match source.merge {
                    Merge::Sum if matches!(source.initial, Value::Float(_)) => {
                        Some(add_up::<f64>(self.float_sums.entry(key), changes, source))
                    }
                    Merge::Sum => Some(add_up::<i64>(self.int_sums.entry(key), changes, source)),
                    _ => self.newest(key),
                },
            ));
        }
    }

    fn newest(&self, key: u64) -> Option<Value> {
        let dated = self.book.series.newest_dated(key).map(|it| (stamp(Some(it.time_ms), 0), it.value));
        dated.into_iter().chain(self.undated.get(key).cloned()).max_by_key(|&(stamp, _)| stamp).map(|(_, value)| value)
    }

    pub(super) fn end_wave(&mut self, source: &SourceRules, time: WaveTime) {
        self.tracked.clear();
        self.tracks.end_wave();
        self.book.expire(source.rules.remember, time);
    }
}

fn add_up<N: Number>(sum: &mut N::Sum, changes: &[Change<Value>], source: &SourceRules) -> Value {
    changes.iter().flat_map(|change| &change.new).flat_map(N::from_value).for_each(|event| sum.add(event));
    let mut total = sum.clone();
    total.add(N::from_value(&source.initial).unwrap_or_default());
    total.get().and_then(Data::into_value).unwrap_or_else(|error| error.into_value(&source.name))
}

impl<'a> Run<'a> {
    /// Its values as readings.
    pub fn facts(self, revision: u64) -> impl Iterator<Item = Fact> + use<'a> {
        self.ints.iter().enumerate().map(move |(step, &int)| Fact {
            key: self.key,
            at_ms: self.time_ms(step),
            until_ms: (self.shape != Shape::Point).then(|| self.time_ms(step + 1)),
            value: Some(Value::Int(int)),
            revision,
            is_replaced: false,
        })
    }
}
