//! One part of a keyed source: its facts, its tracks, and which update gives each key its value.

use super::queue::Writes;
use super::slots::{Given, RowTable, SignalSlots};
use super::{Amounts, KeyMap, News, Run};
use crate::engine::metering::prices::NewestReadings;
use crate::engine::metering::tracks::Tracks;
use crate::engine::plain::source_rules;
use crate::engine::plain::taps::Supply;
use crate::model::source::Rules;
use crate::model::source::dates::{stamp, time_of};
use crate::model::source::expiry::expired_until_ms;
use crate::model::source::logbook::{FactIntake, Logbook, datum_of};
use crate::model::source::readings::Arrived;
use crate::storage::store::{Sample, Series};
use crate::types::amounts::empty_for_next_wave;
use crate::types::outages::Outages;
use crate::types::piece::Arrival;
use crate::{
    Cause, Change, Data, ExactSum, Fact, FloatSum, Graph, IntSum, Kept, Merge, Number, Reading, Result, Revision,
    RuleSet, Sender, SetAside, Settlement, SignalId, Tracking, Value, WaveTime,
};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

/// A late run merges all unsealed data of its key that follow it. So further ones of a wave are sorted and followed together.
const LATE_RUNS_MAX: u32 = 32;

/// What is the same for all parts of a source.
pub(super) struct SourceRules {
    rules: Rules,
    merge: Merge,
    initial: Value,
    name: String,
    tracks: Vec<Tracking>,
    /// `None` for a price or a mapping, whose readings hold until the next and so never expire.
    retain_ms: Option<u64>,
    /// The sources whose amounts it prices or maps, rising.
    pub meters: Vec<SignalId>,
    pub is_mapping: bool,
    /// Each value of a mapping holds until the next, so none waits for its end.
    drops_ends: bool,
    /// A key's first name stands for good.
    keeps_first: bool,
    rule_set: RuleSet,
    /// The times of the latest.
    edit: Option<Box<Settlement>>,
}

impl SourceRules {
    pub fn of(graph: &Graph, id: SignalId) -> Self {
        let (rules, tracks) = (Rules { remember: u32::MAX, ..source_rules(graph, id) }, graph.tracks(id).to_vec());
        let retain_ms = graph.retain_ms(id).filter(|_| !graph.is_price_source(id));
        let (merge, initial, name) = (graph.merge(id), graph.initial(id).clone(), graph.name(id).into());
        let meters = graph.meters_of_price(id).to_vec();
        let is_mapping = graph.is_mapping(id);
        let drops_ends = is_mapping && graph.rule_set() >= RuleSet::Five;
        let edit = graph.settlement().map(|it| Settlement { judgement: Default::default(), ..*it }.into());
        let (keeps_first, rule_set) = (graph.keeps_names(id), graph.rule_set());
        Self {
            rules,
            merge,
            initial,
            name,
            tracks,
            retain_ms,
            meters,
            is_mapping,
            drops_ends,
            keeps_first,
            rule_set,
            edit,
        }
    }

    /// Those who read prices and mappings go by their changes.
    pub fn takes_runs(&self) -> bool {
        self.merge == Merge::Last && self.retain_ms.is_some()
    }

    /// Readings from before this time are set aside.
    fn horizon_ms(&self, time: WaveTime) -> u64 {
        self.retain_ms.map_or(0, |retain_ms| time.clock_ms().saturating_sub(retain_ms))
    }
}

/// One write to a part.
pub(super) struct Writing<'a> {
    pub source: &'a SourceRules,
    pub wave: u64,
    pub time: WaveTime,
    /// See [`FactIntake::expired_ms`] and [`FactIntake::meters`].
    pub expired_ms: u64,
    pub meters: &'a [&'a Series],
    pub news: &'a mut News,
    /// If all its readers take their runs by slots.
    pub slots: Option<SlotWriting<'a>>,
}

pub(super) struct SlotWriting<'a> {
    /// The part's number.
    pub index: u32,
    pub table: &'a mut RowTable,
    pub slots: &'a mut SignalSlots,
}

impl Writing<'_> {
    fn intake(&mut self) -> FactIntake<'_> {
        FactIntake {
            rules: self.source.rules,
            wave: self.wave,
            clock_ms: self.time.clock_ms(),
            doubt_ms: self.time.doubt_ms(),
            expired_ms: self.expired_ms,
            meters: self.meters,
            changes: &mut self.news.changes,
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct SourcePart {
    book: Logbook,
    tracks: Tracks,
    /// Each key's last undated update, with its stamp. Version 4 has none of a `sum` source.
    undated: KeyMap<(u64, Value)>,
    /// It has had undated updates before this time that its series lacks.
    unkept_until_ms: u64,
    /// Of a `sum` source.
    int_sums: KeyMap<IntSum>,
    float_sums: KeyMap<FloatSum>,
    /// Its facts from before this time have expired. Of a price or a mapping, it is the amounts that have.
    first_ms: u64,
    /// Until it has had any, the newest reading of a key without intervals is one that counts.
    has_withdrawals: bool,
    /// Of the first part of the [timekeeper](Graph::timekeeper).
    #[serde(skip_serializing_if = "Outages::is_empty", deserialize_with = "crate::types::append::take_if_any")]
    pub(super) outages: Outages,
    #[serde(skip)]
    must_note_horizon: bool,
    #[serde(skip)]
    must_review: bool,
    /// It has held intervals since before it became a mapping.
    #[serde(skip)]
    must_drop_ends: bool,
    /// The keys of a `sum` source whose values still have a former `initial`.
    #[serde(skip)]
    retuned: Vec<u64>,
    /// Since it was last told to [rest](Self::rest).
    #[serde(skip)]
    is_written: bool,
    /// The rest is of the open wave: what it has added to each track and taken back,
    #[serde(skip)]
    tracked: Vec<(Tracking, Amounts)>,
    /// the values that its runs have left,
    #[serde(skip)]
    given: Vec<(u64, Option<Value>)>,
    /// and how many of its changes the tracks have followed.
    #[serde(skip)]
    followed: usize,
    /// Where runs came after changes: how many readings the runs had by then, and how many changes there were.
    #[serde(skip)]
    turns: Vec<(usize, usize)>,
    /// By key.
    #[serde(skip)]
    late_runs: FxHashMap<u64, u32>,
    /// The keys that have had an [unsure](Self::is_unsure) run.
    #[serde(skip)]
    unsure: FxHashSet<u64>,
    #[serde(skip)]
    pub(super) newest: NewestReadings,
}

impl SourcePart {
    pub fn series(&self) -> &Series {
        &self.book.series
    }

    pub fn held(&self) -> Option<&crate::model::source::HeldFacts> {
        Some(&self.book.unusual.as_ref()?.held)
    }

    fn held_intervals(&self) -> impl Iterator<Item = &crate::storage::store::Datum> {
        let all = self.held().into_iter().flat_map(|held| held.keys().flat_map(|key| held.within(key, 0..=u64::MAX)));
        all.filter(|datum| datum.span_ms > 0)
    }

    pub fn tracks(&self) -> &Tracks {
        &self.tracks
    }

    /// What the open wave has added to a track, and taken back.
    pub fn tracked(&self, of: Tracking) -> Option<&Amounts> {
        self.tracked.iter().find(|(tracking, _)| *tracking == of).map(|(_, amounts)| amounts)
    }

    /// Whether the open wave has brought the key a run of estimates, or one about which a dial may have doubts.
    #[inline]
    pub fn is_unsure(&self, key: u64) -> bool {
        self.unsure.contains(&key)
    }

    /// Its dated news and its updates, in the order written.
    pub fn each_update<'a>(
        &self,
        news: &'a News,
        mut each: impl FnMut(std::result::Result<Run<'a>, &'a Change<Value>>),
    ) {
        let (mut turns, mut steps, mut told) = (self.turns.iter().peekable(), 0, 0);
        for mut run in news.amounts.runs() {
            while let Some(&(turn, end)) = turns.next_if(|&&(turn, _)| turn < steps + run.ints.len()) {
                if turn > steps {
                    each(Ok(run.steps(0..turn - steps)));
                    (run, steps) = (run.steps(turn - steps..run.ints.len()), turn);
                }
                news.changes[std::mem::replace(&mut told, end)..end].iter().map(Err).for_each(&mut each);
            }
            steps += run.ints.len();
            each(Ok(run));
        }
        news.changes[told..].iter().map(Err).for_each(each);
    }

    /// The wave times of the undated updates that no reader has needed it to keep.
    pub fn unkept(&self) -> Option<std::ops::Range<u64>> {
        Some(0..self.unkept_until_ms).filter(|times| !times.is_empty())
    }

    /// Each key's last undated update, with its stamp.
    pub(super) fn last_undated(&self) -> &KeyMap<(u64, Value)> {
        &self.undated
    }

    pub(super) fn aside(&self) -> Option<&SetAside> {
        Some(&self.book.unusual.as_ref()?.aside)
    }

    /// The time of the clocks at which the first held fact is due.
    pub(super) fn due_ms(&self) -> Option<u64> {
        let is_outdated = self.must_note_horizon || self.must_review || self.must_drop_ends || !self.retuned.is_empty();
        if is_outdated { Some(0) } else { self.book.first_due_ms() }
    }

    /// Of a price or a mapping. Amounts stay expired when the clocks go back, but those that are dated from then on are new.
    pub(super) fn expired_ms(&self, source: &SourceRules, time: WaveTime) -> Option<u64> {
        (source.rules.expiry.is_some() && source.rule_set >= RuleSet::Five).then_some(())?;
        let now_ms = self.book.expiry_ms(&source.rules, time.clock_ms()).unwrap_or(0);
        Some(self.first_ms.min(time.clock_ms()).max(now_ms))
    }

    pub(super) fn has_followed_clocks(&self, source: &SourceRules, time: WaveTime) -> bool {
        self.expired_ms(source, time).is_none_or(|expired_ms| expired_ms == self.first_ms)
    }

    pub(super) fn kept(&self, has_values: bool) -> Kept {
        let series = &self.book.series;
        let has_updates = has_values || !series.dated.is_blank() || self.due_ms().is_some();
        let undated = self.undated.unordered();
        Kept {
            has_updates,
            from_ms: series.kept_from_ms().max(self.unkept_until_ms),
            undated_until_ms: undated.map(|(_, &(stamp, _))| time_of(stamp) + 1).fold(self.unkept_until_ms, u64::max),
            errors: self.outages.spells().collect(),
            ..Kept::default()
        }
    }

    pub(super) fn convert(&mut self, convert: &dyn Fn(&Value) -> Result<Value>) -> Result<()> {
        for (key, (stamp, value)) in self.undated.clone().iter() {
            self.undated.insert(key, (*stamp, convert(value)?));
        }
        self.tracks = Tracks::default();
        self.book.convert(&convert)
    }

    /// Starts the tracks that the graph now needs. A new `initial` shows in the next wave.
    pub(super) fn start(&mut self, source: &SourceRules, values: &KeyMap<Value>) {
        if source.takes_runs() && source.rule_set >= RuleSet::Six {
            self.book.series.dated.keep_days_open();
        }
        if source.merge == Merge::Sum && source.rule_set >= RuleSet::Five {
            let retuned = values.unordered().filter(|&(key, value)| *value != self.total(key, source));
            self.retuned = retuned.map(|(key, _)| key).collect();
        }
        let sample = |(key, (stamp, value)): (u64, &(u64, Value))| {
            Sample::undated(key, value.clone(), Arrival { wave: 1, time_ms: time_of(*stamp), behind_ms: 0 })
        };
        let (standing, series) = (|| Vec::from_iter(self.undated.iter().map(sample)), &mut self.book.series);
        // It begins to keep undated updates, and each key's last one holds on.
        if source.rules.keeps_undated && series.lost().undated.map_or(0, |lost| lost.end) < self.unkept_until_ms {
            series
                .begin_after(0..self.unkept_until_ms, if source.merge == Merge::Sum { Vec::new() } else { standing() });
        }
        self.tracks.set(&source.tracks, (source.rules.rule_set, source.edit.as_deref()), series, standing);
        if source.takes_runs() && source.rule_set >= RuleSet::Seven {
            self.tracks.keep_marks_by_key();
        }
        self.must_note_horizon = source.rules.expiry.is_some() && !self.book.has_noted_horizon();
        self.book.begin_ranking(&source.rules);
        self.must_review = source.merge != Merge::Sum && self.book.needs_review(&source.rules);
        self.must_drop_ends = source.drops_ends && self.held_intervals().next().is_some();
        self.tracked = self.tracks.sorts().map(|of| (of, Amounts::default())).collect();
    }

    pub(super) fn log_open_days(&mut self) {
        self.book.series.dated.log_open_days();
    }

    pub(super) fn release(&mut self, mut writing: Writing) {
        self.must_note_horizon = false;
        self.retuned.sort_unstable();
        writing.news.jumped.clone_from(&self.retuned);
        for key in std::mem::take(&mut self.retuned) {
            self.given.push((key, Some(self.total(key, writing.source))));
        }
        self.book.note_horizon(&writing.intake());
        if self.must_review {
            self.book.review(&mut writing.intake());
            self.must_review = self.book.needs_review(&writing.source.rules);
        }
        if std::mem::take(&mut self.must_drop_ends) {
            for held in Vec::from_iter(self.held_intervals().cloned()) {
                self.book.unusual().held.remove(held.place());
                let revision = held.revision().pack(writing.source.rule_set);
                let (key, at_ms, value) = (held.key, held.time_ms, held.value);
                let fact = Fact { key, at_ms, until_ms: None, value, revision, is_replaced: false };
                self.take(fact, Sender::default(), &mut writing);
            }
        }
        self.book.release(&mut writing.intake());
    }

    pub(super) fn write_fact(&mut self, fact: Fact, sender: Sender, mut writing: Writing) {
        self.take(fact, sender, &mut writing);
    }

    pub(super) fn prefetch(&self, writes: Writes) {
        self.prefetch_keys(writes.keys());
        self.book.series.dated.prefetch_revised(writes.revised_keys());
    }

    pub(super) fn prefetch_keys(&self, keys: impl Iterator<Item = u64> + Clone) {
        self.book.series.dated.prefetch(keys.clone());
        self.tracks.prefetch(keys);
    }

    pub(super) fn write_runs(&mut self, writes: Writes, mut writing: Writing) {
        // A part keeps the tracks that no reader needs any more.
        let sort = |&(of, _): &(Tracking, Amounts)| of;
        writing.slots.take_if(|it| !it.slots.feed.tracked.iter().map(sort).eq(self.tracked.iter().map(sort)));
        if writing.source.takes_runs() && writing.slots.is_none() {
            let (runs, steps) = (writes.iter().len(), writes.iter().map(|(run, ..)| run.ints.len()).sum());
            let lists = self.tracked.iter_mut().map(|(_, amounts)| amounts).chain([&mut writing.news.amounts]);
            lists.for_each(|amounts| amounts.reserve(runs, steps));
            self.given.reserve(runs);
        }
        for (run, revision, &sender) in writes.iter() {
            if !self.take_run(run, revision, &mut writing) {
                run.facts(revision).for_each(|fact| self.take(fact, sender, &mut writing));
            }
        }
    }

    fn take(&mut self, fact: Fact, sender: Sender, writing: &mut Writing) {
        let fact = Fact { until_ms: fact.until_ms.filter(|_| !writing.source.drops_ends), ..fact };
        self.has_withdrawals |= fact.value.is_none();
        match fact.until_ms.map_or(fact.at_ms, |until_ms| until_ms.saturating_sub(1))
            < writing.source.horizon_ms(writing.time)
        {
            true if fact.is_replaced => {}
            true => self.book.set_aside(&datum_of(fact), Cause::Forgotten, &writing.intake()),
            false => self.book.take(fact, writing.source.merge == Merge::Sum, sender, &mut writing.intake()),
        }
    }

    /// The usual case, which needs no work for each reading. Tells whether it applies.
    fn take_run(&mut self, run: Run, revision: u64, writing: &mut Writing) -> bool {
        let Writing { source, wave, time, news, slots, .. } = writing;
        let revision = Revision::unpack(revision, source.rule_set);
        let is_usual = source.takes_runs() && run.start_ms >= source.horizon_ms(*time).max(source.rules.untraced_ms);
        let is_usual = is_usual && self.undated.get(run.key).is_none();
        let is_unsorted = self.late_runs.get(&run.key) == Some(&LATE_RUNS_MAX);
        let is_usual = is_usual && !is_unsorted;
        let arrived = match is_usual.then(|| self.book.judge_run(run, revision, time.clock_ms())).flatten() {
            None => return false,
            Some(Arrived::Again) => return true,
            Some(Arrived::Revised { old, final_ms }) => {
                self.book.revise(run, revision, old, final_ms, &mut writing.intake());
                return true;
            }
            Some(arrived) => arrived,
        };
        if arrived == Arrived::Late && source.rules.rule_set >= RuleSet::Five {
            *self.late_runs.entry(run.key).or_default() += 1;
        }
        let arrival = Arrival::new(*wave, *time);
        if self.followed < news.changes.len() {
            self.turns.push((news.amounts.step_count(), news.changes.len()));
            self.follow(&news.changes, arrival);
        }
        self.book.add_run(run, revision);
        let is_newest = arrived == Arrived::Newest;
        let value = if is_newest { run.ints.last().copied().map(Value::Int) } else { self.newest(run.key) };
        let tracked = slots.as_mut().map_or(&mut self.tracked, |it| &mut it.slots.feed.tracked);
        let is_sure = self.tracks.add_run(&self.book.series, run, is_newest, arrival, tracked);
        if !is_sure || !revision.quality.is_actual() {
            self.unsure.insert(run.key);
        }
        let Some(SlotWriting { index, table, slots }) = slots else {
            news.amounts.push(run);
            self.given.push((run.key, value));
            return true;
        };
        let slot = table.slot(*index, run.key);
        slots.feed.take_tracked(slot, &mut self.tracked);
        if slots.supplies.iter().any(|supply| matches!(supply, Supply::Own)) {
            slots.feed.push(run, slot);
        }
        if slots.news.last().is_none_or(|last| last.0 != *index) {
            slots.news.push((*index, 0));
        }
        match value {
            // Its own values are settled after those.
            Some(Value::Int(int)) if self.given.is_empty() => {
                Given { slot, key: run.key, int }.add_to(&mut slots.given)
            }
            value => self.given.push((run.key, value)),
        }
        true
    }

    fn follow(&mut self, changes: &[Change<Value>], arrival: Arrival) {
        if self.followed < changes.len() {
            self.tracks.follow(&self.book.series, &changes[self.followed..], arrival);
            self.followed = changes.len();
        }
    }

    pub(super) fn write_undated(&mut self, key: u64, value: Value, Writing { source, wave, time, news, .. }: Writing) {
        if source.keeps_first && self.undated.get(key).is_some() {
            return;
        }
        if source.rules.keeps_undated {
            self.book.series.push_undated(key, value.clone(), Arrival::new(wave, time));
            self.book.series.note_skew(key, Arrival::new(wave, time), source.rule_set);
        } else {
            self.unkept_until_ms = time.time_ms + 1;
        }
        if source.merge != Merge::Sum || source.rule_set >= RuleSet::Five {
            self.undated.insert(key, (stamp(None, time.time_ms), value.clone()));
        }
        news.changes.push(Reading { value, key, at_ms: None }.into());
    }

    /// Comes after a wave's writes, and gives the value of each key that they concern.
    pub(super) fn settle(&mut self, mut writing: Writing, given: &mut Vec<(u64, Option<Value>)>) {
        self.book.settle_crowds(&mut writing.intake());
        let Writing { source, wave, time, news, .. } = writing;
        self.follow(&news.changes, Arrival::new(wave, time));
        for (of, amounts) in &mut self.tracked {
            self.tracks.pieces(*of).iter().for_each(|piece| amounts.push_piece(piece.clone()));
        }
        news.has_tracked =
            self.tracks.has_remarks() || self.tracked.iter().any(|(_, amounts)| !amounts.pieces.is_empty());
        if !news.jumped.is_empty() {
            let written = std::collections::BTreeSet::from_iter(news.changes.iter().map(|change| change.key));
            news.jumped.retain(|key| !written.contains(key));
        }
        given.append(&mut self.given);
        empty_for_next_wave(&mut self.given);
        for changes in news.changes.chunk_by(|one, next| one.key == next.key) {
            let key = changes[0].key;
            self.newest.forget(key);
            if source.merge == Merge::Last && self.are_superseded(changes) {
                continue;
            }
            given.push((
                key,
                match source.merge {
                    Merge::Sum => Some(self.add_up(changes, source)),
                    _ => self.newest_after(&changes[changes.len() - 1], source),
                },
            ));
        }
    }

    /// Takes one key's events, and gives its value.
    fn add_up(&mut self, changes: &[Change<Value>], source: &SourceRules) -> Value {
        match source.initial {
            Value::Float(_) => add_up::<f64>(self.float_sums.entry(changes[0].key), changes, source),
            _ => add_up::<i64>(self.int_sums.entry(changes[0].key), changes, source),
        }
    }

    fn total(&self, key: u64, source: &SourceRules) -> Value {
        match source.initial {
            Value::Float(_) => add_up::<f64>(&mut self.float_sums.get(key).cloned().unwrap_or_default(), &[], source),
            _ => add_up::<i64>(&mut self.int_sums.get(key).copied().unwrap_or_default(), &[], source),
        }
    }

    /// Whether one key's changes are all of times before that of a reading which counts.
    fn are_superseded(&self, changes: &[Change<Value>]) -> bool {
        let head = self.book.series.dated.head(changes[0].key);
        let is_earlier = |change: &Change<Value>| change.at_ms.is_some_and(|at_ms| at_ms + 1 < head.end_ms());
        !self.has_withdrawals && head.span_ms_max == 0 && changes.iter().all(is_earlier)
    }

    /// Given the key's last change, which spares the search if it is of its newest time.
    fn newest_after(
        &mut self,
        &Change { key, at_ms, ref new, .. }: &Change<Value>,
        source: &SourceRules,
    ) -> Option<Value> {
        let (series, head) = (&self.book.series, self.book.series.dated.head(key));
        let is_newest = |&at_ms: &u64| at_ms + 1 == head.end_ms() && head.span_ms_max == 0;
        let (Some(at_ms), Some(new), None) = (at_ms.filter(is_newest), new, self.undated.get(key)) else {
            return self.newest(key);
        };
        if let &Value::Int(int) = new
            && !source.takes_runs()
            && at_ms >= series.whole_from_ms(key)
        {
            self.newest.note(key, at_ms, int);
        }
        Some(new.clone())
    }

    /// The time of the key's newest update, where that is known without a look at a page.
    pub(super) fn newest_ms(&self, key: u64) -> Option<u64> {
        let head = self.book.series.dated.head(key);
        let is_plain = !self.has_withdrawals && self.undated.get(key).is_none() && head.span_ms_max == 0;
        head.end_ms().checked_sub(1).filter(|&newest_ms| is_plain && newest_ms >= self.book.series.whole_from_ms(key))
    }

    fn newest(&self, key: u64) -> Option<Value> {
        let dated = self.book.series.newest_dated(key).map(|it| (stamp(Some(it.time_ms), 0), it.value));
        dated.into_iter().chain(self.undated.get(key).cloned()).max_by_key(|&(stamp, _)| stamp).map(|(_, value)| value)
    }

    /// For a mapping. That is seldom written, and its readers know each key's newest value without its series.
    pub(super) fn rest(&mut self) {
        if !std::mem::take(&mut self.is_written) {
            self.book.series.dated.rest();
            self.newest.shrink();
        }
    }

    pub(super) fn end_wave(&mut self, source: &SourceRules, time: WaveTime) {
        self.is_written = true;
        self.tracked.iter_mut().for_each(|(_, amounts)| amounts.end_wave());
        self.followed = 0;
        self.turns.clear();
        (self.late_runs, self.unsure) = Default::default();
        self.tracks.end_wave();
        self.book.expire(&source.rules, time);
        self.first_ms = self.expired_ms(source, time).unwrap_or(self.first_ms);
        let first_ms = source.retain_ms.map_or(0, |retain_ms| expired_until_ms(time.clock_ms(), retain_ms));
        if first_ms > self.first_ms {
            self.first_ms = first_ms;
            self.book.expire_before(first_ms, time);
        }
    }
}

fn add_up<N: Number>(sum: &mut N::Sum, changes: &[Change<Value>], source: &SourceRules) -> Value {
    changes.iter().flat_map(|change| &change.new).flat_map(N::from_value).for_each(|event| sum.add(event));
    let mut total = sum.clone();
    total.add(N::from_value(&source.initial).unwrap_or_default());
    total.get().and_then(Data::into_value).unwrap_or_else(|error| error.into_value(&source.name))
}
