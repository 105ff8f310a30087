//! Finds a meter's state at any time, and what a late sample does to its amounts.
//!
//! The state is marked only after a sample that a [`Rule`] cannot coast over. So the state at any time follows from the
//! mark and the sample before it. A change is followed from there, with the old and the new state side by side, until
//! the two are equal.

mod marks;

use super::rule::{Gain, Made, Rule, Steady, TrackTip};
use super::{TrackNotes, Tracks};
use crate::engine::metering::batches::Batches;
use crate::storage::row_map::RowMap;
use crate::storage::store::{KnownBy, Sample, Series, Stretch, samples};
use crate::types::amounts::{Amounts, Run, Shape};
use crate::types::piece::{Arrival, Piece};
use crate::types::quality::Grade;
use crate::{Change, Value};
use itertools::Itertools;
use marks::KeyMarks;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::ops::Range;

/// Orders a key's samples. Those with one stamp are a *group*, and only the end of a group is marked.
pub(super) fn stamp(sample: &Sample) -> u64 {
    sample.time_ms << 1 | u64::from(sample.arrival.is_some())
}

pub(super) fn since(series: &Series, key: u64, from: u64) -> impl Iterator<Item = Sample> {
    series.since(key, from >> 1).skip_while(move |sample| stamp(sample) < from)
}

pub(super) fn last_before(series: &Series, key: u64, until: u64) -> Option<Sample> {
    series.before(key, (until >> 1) + (until & 1)).find(|sample| stamp(sample) < until)
}

/// A change is followed through so many further samples one by one.
const SINGLE_STEPS: usize = 3;
/// A pull begins with room for so many runs and ints, which are a few days.
const ROOM: [usize; 2] = [8, 512];
/// No step takes back a piece that has had so many after it.
const REVOCABLE_MAX: usize = 64;

/// Takes back what one step has made and gives what another has, unless they are the same.
fn give_difference(was: &mut Made, is: &mut Made, out: &mut dyn FnMut(Piece)) {
    if was.pieces != is.pieces {
        was.pieces.drain(..).rev().map(Piece::undone).chain(is.pieces.drain(..)).for_each(out);
    }
    [was, is].into_iter().for_each(|made| made.pieces.clear());
}

/// The times of the rises that some steady readings make.
#[inline(always)]
fn rising<'a>(readings: Run<'a>, &Steady { step_ms, .. }: &Steady) -> Run<'a> {
    Run { start_ms: readings.start_ms - step_ms, step_ms, shape: Shape::Rise, ..readings }
}

#[inline(always)]
fn push_rises(readings: Run, steady: &Steady, out: &mut Amounts) {
    let ints = &readings.ints[..steady.len];
    out.push_after(rising(readings, steady), ints[0] - steady.from, ints.windows(2).map(|pair| pair[1] - pair[0]));
}

/// A sample that the open wave has added or removed.
pub(super) struct SampleEntry {
    pub sample: Sample,
    pub is_removed: bool,
}

impl SampleEntry {
    /// By key and stamp, and then as they came.
    pub fn all_of(changes: &[Change<Value>], arrival: Arrival) -> Vec<Self> {
        let mut entries = Vec::with_capacity(changes.len());
        for change @ &Change { key, at_ms, until_ms, grades, .. } in changes {
            let (time_ms, arrival) = (at_ms.unwrap_or(arrival.time_ms), at_ms.is_none().then_some(arrival));
            for (value, grade, is_removed) in [(&change.old, grades[0], true), (&change.new, grades[1], false)] {
                let is_provisional = grade == Grade::OfDial;
                let sample = value.clone().map(|value| Sample {
                    key,
                    time_ms,
                    until_ms,
                    value,
                    arrival,
                    number: 0,
                    is_provisional,
                });
                entries.extend(sample.map(|sample| Self { sample, is_removed }));
            }
        }
        entries.sort_by_key(|entry| (entry.sample.key, stamp(&entry.sample)));
        entries
    }

    /// Makes its group what it was before.
    fn undo(&self, group: &mut Vec<Sample>) {
        let Self { sample, is_removed } = self;
        if *is_removed {
            let number = |it: &Sample| crate::Data::from_value(&it.value).unwrap_or(0.0);
            let place = group.partition_point(|it| (number(it), it.until_ms) < (number(sample), sample.until_ms));
            group.insert(place, sample.clone());
        } else if let Some(place) = group.iter().rposition(|it| Sample { number: 0, ..it.clone() } == *sample) {
            group.remove(place);
        }
    }
}

/// By key and stamp: the state after each group that the rule cannot coast over.
#[derive(Clone, Serialize, Deserialize)]
#[serde(bound = "")]
pub(super) struct Landmarks<R: Rule> {
    pub params: R::Params,
    marks: KeyMarks<R>,
    /// The most by which an undated sample's date has been before its place in the order.
    lag_ms: u64,
    /// For some keys, the state after the last sample, and a stamp after which they have no mark. It only spares searches.
    #[serde(skip)]
    tips: RowMap<(TrackTip, u64)>,
    /// The keys and stamps that have been marked with a state that [has left something out](Rule::has_left_out).
    #[serde(skip)]
    pub left_out: Vec<(u64, u64)>,
}

impl Tracks {
    /// From now on. It suits a signal of many keys.
    pub fn keep_marks_by_key(&mut self) {
        for track in &mut self.0 {
            match &mut track.notes {
                TrackNotes::IntDial(it) => it.marks.keep_by_key(),
                TrackNotes::FloatDial(it) => it.marks.keep_by_key(),
                TrackNotes::Hold(it) => it.marks.keep_by_key(),
                TrackNotes::None | TrackNotes::Newest(_) => {}
            }
        }
    }
}

impl<R: Rule> Landmarks<R> {
    pub fn new(params: R::Params) -> Self {
        Self { params, marks: KeyMarks::default(), lag_ms: 0, tips: RowMap::default(), left_out: Vec::new() }
    }

    /// Marks all that the series has. A key that has a mark already goes on from that.
    pub fn survey(&mut self, series: &Series) {
        for key in series.keys() {
            let marked = self.mark_up_to(key, u64::MAX);
            let (from, mut state) = marked.map(|(stamp, state)| (stamp + 1, state)).unwrap_or_default();
            for (stamp, group) in &since(series, key, from).chunk_by(stamp) {
                let group = Vec::from_iter(group);
                self.lag_ms = group.iter().map(|it| it.time_ms.saturating_sub(it.at_ms())).fold(self.lag_ms, u64::max);
                self.pass(&mut state, (key, stamp), true, &group, &mut Made::default());
            }
        }
        self.left_out.clear();
    }

    /// For a new track: gives each key that has expired samples a state after the last of those.
    pub fn begin(&mut self, series: &Series, state_after: impl Fn(&R::Params, &Sample) -> R) {
        for floor in series.keys().filter_map(|key| series.floor(key)) {
            self.marks.insert((floor.key, stamp(&floor)), state_after(&self.params, &floor));
        }
    }

    fn mark_up_to(&self, key: u64, stamp: u64) -> Option<(u64, R)> {
        self.marks.up_to(key, stamp)
    }

    /// Each mark, with its key and stamp.
    pub fn all(&self) -> impl Iterator<Item = ((u64, u64), R)> {
        self.marks.iter()
    }

    /// The key's marks from this time on, each with its stamp.
    pub fn since(&self, key: u64, from_ms: u64) -> impl Iterator<Item = (u64, R)> {
        self.marks.range(key, from_ms.saturating_mul(2)..=u64::MAX)
    }

    /// Given the last sample of a group.
    pub fn state_after(&self, last: &Sample) -> R {
        let (_, mut state) = self.mark_up_to(last.key, stamp(last)).unwrap_or_default();
        state.coast(last);
        state
    }

    pub fn state_before(&self, series: &Series, key: u64, until: u64) -> R {
        last_before(series, key, until).map(|last| self.state_after(&last)).unwrap_or_default()
    }

    /// Steps through a group, and leaves a mark there only if it needs one.
    fn pass(&mut self, state: &mut R, place: (u64, u64), may_be_marked: bool, group: &[Sample], made: &mut Made) {
        match Self::steps_beyond_coasting(&self.params, state, group, made) {
            true => {
                self.marks.insert(place, state.clone());
                self.tips.get_mut(place.0).into_iter().for_each(|(_, marked)| *marked = place.1.max(*marked));
            }
            false if may_be_marked => self.marks.remove(place),
            false => {}
        }
        self.left_out.extend(state.has_left_out().then_some(place));
    }

    /// Steps through a group, and tells whether that needs a mark.
    fn steps_beyond_coasting(params: &R::Params, state: &mut R, group: &[Sample], made: &mut Made) -> bool {
        let mut coasted = state.clone();
        group.last().into_iter().for_each(|last| coasted.coast(last));
        group.iter().for_each(|sample| state.step(params, sample, made));
        coasted != *state
    }

    /// Fetches the states of keys that are about to get readings.
    pub fn prefetch(&self, keys: impl Iterator<Item = u64> + Clone) {
        self.tips.prefetch(keys);
    }

    /// Gives what one key's entries add and take back.
    pub fn follow(&mut self, series: &Series, entries: &[SampleEntry], out: &mut Vec<Piece>) {
        let (key, start) = (entries[0].sample.key, out.len());
        let lags = entries.iter().map(|SampleEntry { sample, .. }| sample.time_ms.saturating_sub(sample.at_ms()));
        self.lag_ms = lags.fold(self.lag_ms, u64::max);
        let (floor, whole_from_ms) = (series.floor(key), series.whole_from_ms(key));
        let first = floor.as_ref().map_or(whole_from_ms << 1, |floor| stamp(floor) + 1);
        let mut entries = &entries[entries.partition_point(|entry| stamp(&entry.sample) < first)..];
        while !entries.is_empty() {
            if R::CAN_BE_STEADY && self.follow_steady(series, entries, out).is_some() {
                entries = &entries[2..];
            } else if !self.follow_stretch(series, &mut entries, out) {
                self.tips.remove(key);
            }
        }
        let final_ms = floor.map_or(0, |floor| self.forget_before(&floor));
        out[start..].iter_mut().for_each(|piece| piece.final_ms = final_ms);
    }

    /// Gives what readings add and take back that the series has just taken. Tells whether they are the newest, and the
    /// rule [is sure](Rule::is_sure) before and after them.
    #[inline(always)]
    pub fn add_run(&mut self, series: &Series, run: Run, is_newest: bool, out: &mut Amounts) -> bool {
        if is_newest
            && let Some((tip, _)) = self.tips.get_mut(run.key)
            && let Some(steady) = R::of_tip(*tip).map(|state| state.steady_len(&self.params, run))
            && steady.len == run.ints.len()
        {
            push_rises(run, &steady, out);
            (tip[0], tip[1]) = (run.ints[steady.len - 1].cast_unsigned(), run.time_ms(steady.len - 1));
            return true;
        }
        self.add_any_run(series, run, is_newest, out)
    }

    #[inline(never)]
    fn add_any_run(&mut self, series: &Series, run: Run, is_newest: bool, out: &mut Amounts) -> bool {
        let tip =
            self.tips.get(run.key).filter(|_| is_newest).and_then(|&(tip, marked)| Some((R::of_tip(tip)?, marked)));
        let (mut state, mut marked) =
            tip.unwrap_or_else(|| (self.state_before(series, run.key, run.start_ms << 1), run.start_ms << 1));
        let (old, was_sure) = ((!is_newest).then(|| state.clone()), state.is_sure());
        Self::step_through(&self.params, &mut state, run, out, |state, sample, made| {
            let place = (run.key, stamp(&sample));
            if Self::steps_beyond_coasting(&self.params, state, &[sample], made) {
                self.marks.insert_new(place, state.to_mark());
                self.left_out.extend(state.has_left_out().then_some(place));
                marked = place.1;
            }
        });
        match state.to_tip().filter(|_| is_newest) {
            Some(tip) => self.tips.insert(run.key, (tip, marked)),
            None => self.tips.remove(run.key),
        };
        let Some(old) = old else { return was_sure && state.is_sure() };
        let after_ms = run.time_ms(run.ints.len() - 1) + 1;
        self.catch_up(series.stretches(run.key, after_ms..=u64::MAX), [old, state], &mut |piece| out.push_piece(piece));
        false
    }

    /// Goes on over readings that have not changed, until the old state and the new are equal.
    fn catch_up(
        &mut self,
        readings: impl Iterator<Item = Stretch>,
        [mut old, mut new]: [R; 2],
        out: &mut dyn FnMut(Piece),
    ) {
        let [mut was, mut is] = <[Made; 2]>::default();
        for stretch in readings {
            let (run, mut row) = (Run::of(&stretch), 0);
            while row < stretch.len() {
                if old == new {
                    return;
                }
                let steady = |state: &R| run.map(|run| state.steady_len(&self.params, run.steps(row..stretch.len())));
                let alike = steady(&old).zip(steady(&new)).filter(|(a, b)| (a.from, a.step_ms) == (b.from, b.step_ms));
                let len = alike.map_or(0, |(old, new)| old.len.min(new.len));
                row += len.max(1);
                let sample = Sample::of(stretch.get(row - 1)).expect("it counts");
                if len > 0 {
                    [&mut old, &mut new].into_iter().for_each(|state| state.coast(&sample));
                    continue;
                }
                old.step(&self.params, &sample, &mut was);
                self.pass(&mut new, (sample.key, stamp(&sample)), true, &[sample], &mut is);
                give_difference(&mut was, &mut is, out);
            }
        }
    }

    /// Takes whole columns where the rule is steady, and else one sample with `step`.
    fn step_through(
        params: &R::Params,
        state: &mut R,
        mut run: Run,
        out: &mut Amounts,
        mut step: impl FnMut(&mut R, Sample, &mut Made),
    ) {
        let mut made = Made::default();
        while !run.ints.is_empty() {
            let steady @ Steady { len, .. } = state.steady_len(params, run);
            if len == 0 {
                step(state, run.sample(0), &mut made);
                made.pieces.drain(..).for_each(|piece| out.push_piece(piece));
            } else {
                push_rises(run, &steady, out);
                state.coast(&run.sample(len - 1));
            }
            run = run.steps(len.max(1)..run.ints.len());
        }
    }

    /// As [`amounts`](Self::amounts), by columns where it can. Some may be taken back again.
    pub fn pull(&self, series: &Series, key: u64, times: Range<u64>, out: &mut Batches) {
        if series.has_undated_of(key) {
            return self.amounts(series, key, times, &mut |piece| {
                out.pieces.push(piece);
                out.spill();
            });
        }
        let from_ms = series.whole_from_ms(key).max(times.start);
        let mut state = self.state_before(series, key, from_ms.saturating_mul(2));
        let step = |state: &mut R, sample: Sample, made: &mut Made| state.step(&self.params, &sample, made);
        out.reserve(ROOM[0], ROOM[1]);
        for stretch in series.values(key, from_ms..=u64::MAX) {
            if stretch.first.time_ms.min(state.open_from_ms()) >= times.end {
                break;
            }
            if let Some(run) = Run::of(&stretch) {
                let (needed, len) = (stretch.count_before_ms(times.end) + 1, stretch.len());
                Self::step_through(&self.params, &mut state, run.steps(0..needed.min(len)), out, step);
                if needed < len && state.open_from_ms() < times.end {
                    Self::step_through(&self.params, &mut state, run.steps(needed..len), out, step);
                } else if needed < len {
                    break;
                }
            } else {
                let mut made = Made::default();
                samples(stretch.data()).for_each(|sample| step(&mut state, sample, &mut made));
                out.pieces.extend(made.pieces);
            }
            out.spill();
        }
    }

    /// The usual correction, which the first two entries are: one int takes another's place between two readings, and
    /// the rule is steady over either. It gives what [`follow_stretch`](Self::follow_stretch) would.
    fn follow_steady(&self, series: &Series, entries: &[SampleEntry], out: &mut Vec<Piece>) -> Option<()> {
        let [SampleEntry { sample: old, is_removed: true }, SampleEntry { sample: new, is_removed: false }, later @ ..] =
            entries
        else {
            return None;
        };
        let reading = |sample: &Sample| match *sample {
            Sample {
                time_ms, value: Value::Int(int), until_ms: None, arrival: None, is_provisional: false, ..
            } => Some((time_ms, int)),
            _ => None,
        };
        let (key, own) = (new.key, [reading(old)?, reading(new)?]);
        let [before, after] = series.beside(key, Some(new.time_ms).filter(|&it| it == old.time_ms)?)?;
        later.first().is_none_or(|next| stamp(&next.sample) > stamp(&after)).then_some(())?;
        let tip = self.tips.get(key).filter(|&&(_, marked)| marked <= stamp(&before));
        let mut state = match tip.and_then(|&(tip, _)| R::of_tip(tip)) {
            Some(state) => state,
            None => self.mark_up_to(key, stamp(&after)).filter(|&(marked, _)| marked <= stamp(&before))?.1,
        };
        state.coast(&before);
        // Each has the run of its times, and its int.
        let rise = |state: &R, (start_ms, int): (u64, i64)| {
            let run = Run { key, start_ms, step_ms: 1, shape: Shape::Point, is_taken_back: false, ints: &[] };
            let steady = state.steady_len(&self.params, Run { ints: &[int], ..run });
            (steady.len == 1).then(|| (rising(run, &steady), int - steady.from))
        };
        let rises = |own, sample| {
            let mut next = state.clone();
            next.coast(sample);
            Some([rise(&state, own)?, rise(&next, reading(&after)?)?])
        };
        for (was, is) in rises(own[0], old)?.into_iter().zip(rises(own[1], new)?).filter(|(was, is)| was != is) {
            for ((run, int), is_taken_back) in [(was, true), (is, false)] {
                (int != 0).then(|| out.push(Run { is_taken_back, ints: &[int], ..run }.piece(0)));
            }
        }
        Some(())
    }

    /// Goes on from the first entry until the entries make no more difference, and takes those that it passes.
    /// False if they may have changed the state after the last sample.
    fn follow_stretch(&mut self, series: &Series, entries: &mut &[SampleEntry], out: &mut Vec<Piece>) -> bool {
        let (key, from) = (entries[0].sample.key, stamp(&entries[0].sample));
        let Some((before, read_ms, samples)) = series.around(key, from >> 1).filter(|_| from & 1 == 0) else {
            let state = self.state_before(series, key, from);
            return self.follow_from((state, 0), since(series, key, from), series, entries, out);
        };
        // One search mostly shows that none of these samples has a mark.
        let (marked, mut state) = self.mark_up_to(key, read_ms << 1).unwrap_or_default();
        state.coast(&before);
        let start = if marked <= stamp(&before) { (state, (read_ms << 1) + 1) } else { (self.state_after(&before), 0) };
        self.follow_from(start, samples, series, entries, out)
    }

    /// Given the state before the first entry, and the samples from there on. Up to the given stamp, those have no
    /// mark, and each is a group.
    fn follow_from(
        &mut self,
        (mut new, unmarked_until): (R, u64),
        samples: impl Iterator<Item = Sample>,
        series: &Series,
        entries: &mut &[SampleEntry],
        out: &mut Vec<Piece>,
    ) -> bool {
        let (key, mut old, mut group) = (entries[0].sample.key, new.clone(), Vec::new());
        let (mut samples, [mut was, mut is], mut steps) = (samples.peekable(), <[Made; 2]>::default(), 0);
        while !entries.is_empty() || old != new {
            let next_entry = entries.first().map(|entry| stamp(&entry.sample));
            let Some(at) = samples.peek().map(stamp).into_iter().chain(next_entry).min() else { return false };
            if next_entry != Some(at) && old == new {
                break;
            }
            // A look at the next sample may take another read.
            let len_max = if at < unmarked_until { 1 } else { usize::MAX };
            group.extend(samples.peeking_take_while(|sample| stamp(sample) == at).take(len_max));
            self.pass(&mut new, (key, at), at >= unmarked_until, &group, &mut is);
            let count = entries.iter().take_while(|entry| stamp(&entry.sample) == at).count();
            entries.split_off(..count).into_iter().flatten().rev().for_each(|entry| entry.undo(&mut group));
            group.drain(..).for_each(|sample| old.step(&self.params, &sample, &mut was));
            give_difference(&mut was, &mut is, &mut |piece| out.push(piece));
            steps = if count > 0 { 0 } else { steps + 1 };
            // Only a change of pace lasts long, and columns get over that quickly.
            if steps == SINGLE_STEPS && entries.is_empty() && old != new && !series.has_undated_of(key) {
                let mut rest = series.stretches(key, (at >> 1) + 1..=u64::MAX).peekable();
                if rest.peek().is_some_and(|next| next.first.known_by == KnownBy::Span) {
                    self.catch_up(rest, [old, new], &mut |piece| out.push(piece));
                    return false;
                }
            }
        }
        true
    }

    /// Drops the marks that no state needs any more. Gives the time before which no amount will be taken back.
    fn forget_before(&mut self, floor: &Sample) -> u64 {
        let (needed, mut state) = self.mark_up_to(floor.key, stamp(floor)).unwrap_or_default();
        let spare = Vec::from_iter(self.marks.range(floor.key, 0..=needed).map(|it| it.0).filter(|&it| it < needed));
        spare.into_iter().for_each(|stamp| self.marks.remove((floor.key, stamp)));
        state.coast(floor);
        state.final_ms().min(floor.at_ms()).saturating_sub(self.lag_ms)
    }

    /// Visits the key's amounts that stand in these times, and maybe some more.
    pub fn amounts(&self, series: &Series, key: u64, times: Range<u64>, each: &mut dyn FnMut(Piece)) {
        let from = series.floor(key).map_or(0, |floor| stamp(&floor) + 1).max(times.start.saturating_mul(2));
        let mut samples = since(series, key, from).peekable();
        let mut state = samples.peek().map(|_| self.state_before(series, key, from)).unwrap_or_default();
        let (mut made, mut standing) = (Made::default(), VecDeque::new());
        for sample in samples {
            // After the clocks were set back, an undated sample may have an earlier date.
            if sample.time_ms.saturating_sub(self.lag_ms).min(state.open_from_ms()) >= times.end {
                break;
            }
            state.step(&self.params, &sample, &mut made);
            for piece in made.pieces.drain(..) {
                if !piece.is_taken_back {
                    standing.push_back(piece);
                } else if let Some(place) = standing.iter().rposition(|it| it.clone().undone() == piece) {
                    standing.remove(place);
                }
            }
            standing.drain(..standing.len().saturating_sub(REVOCABLE_MAX)).for_each(&mut *each);
        }
        standing.into_iter().for_each(each);
    }

    /// Given a key's last sample. `None` if that has expired, and with it the one before.
    pub fn added_by(&self, series: &Series, last: &Sample) -> Option<Gain> {
        if series.floor(last.key).is_some_and(|floor| stamp(&floor) >= stamp(last)) {
            return None;
        }
        let (mut state, mut made) = (self.state_before(series, last.key, stamp(last)), Made::default());
        since(series, last.key, stamp(last)).for_each(|sample| state.step(&self.params, &sample, &mut made));
        Some(Gain { pieces: made.pieces.split_off(made.pieces.len() - made.own), span_ms: made.own_ms })
    }

    #[cfg(test)]
    pub fn count(&self) -> usize {
        self.marks.iter().count()
    }
}
