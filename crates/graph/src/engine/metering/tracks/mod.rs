//! What a signal's samples amount to as a dial or as a power, and when each of its meters last reported.
//!
//! A *track* belongs to the signal and not to a reader, so it never learns that a meter has moved. It keeps no copy of
//! the samples, but reads them from the [`Series`].

mod dial;
mod doubted;
mod newest;
mod power;
mod rule;
mod size;
#[cfg(test)]
mod tests;
mod walk;

use crate::engine::metering::batches::Batches;
use crate::storage::store::{Lost, Sample, Series};
use crate::types::amounts::{Amounts, Run};
use crate::types::piece::{Arrival, Piece};
use crate::types::quality::Grade;
use crate::{Change, RuleSet, Tracking, Value};
use dial::{Dial, Face, NoMeter};
pub(crate) use doubted::Doubt;
use itertools::Itertools;
use newest::Added;
pub(crate) use newest::Newest;
use power::Hold;
pub(crate) use rule::{Gain, is_no_meter};
use serde::{Deserialize, Serialize};
pub(crate) use size::Size;
use std::collections::BTreeMap;
use walk::{Landmarks, SampleEntry};

/// All tracks of one signal.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Tracks(Vec<Track>);

#[derive(Clone, Serialize, Deserialize)]
struct Track {
    of: Tracking,
    notes: TrackNotes,
    /// These three are of the open wave.
    #[serde(skip)]
    pieces: Vec<Piece>,
    #[serde(skip)]
    left_out: Vec<Change<Value>>,
    /// The keys of which it may have left a rise of a dial uncounted, each from a time.
    #[serde(skip)]
    ended: BTreeMap<u64, u64>,
}

#[derive(Clone, Serialize, Deserialize)]
enum TrackNotes {
    None,
    IntDial(Landmarks<Dial<i64>>),
    FloatDial(Landmarks<Dial<f64>>),
    Hold(Landmarks<Hold>),
    Newest(Newest),
}

/// Runs the body if the track's amounts depend on the order of its samples.
macro_rules! if_ordered {
    ($notes:expr, |$marks:ident| $body:expr) => {
        match $notes {
            TrackNotes::IntDial($marks) => $body,
            TrackNotes::FloatDial($marks) => $body,
            TrackNotes::Hold($marks) => $body,
            TrackNotes::None | TrackNotes::Newest(_) => Default::default(),
        }
    };
}

impl Tracks {
    /// Starts the tracks that it lacks. `standing` gives each key's last undated update, which the series may not have.
    pub fn set(
        &mut self,
        wanted: &[Tracking],
        (rule_set, edit): (RuleSet, Option<&crate::Settlement>),
        series: &Series,
        standing: impl Fn() -> Vec<Sample>,
    ) {
        let (count, confirms) = (self.0.len(), rule_set < RuleSet::Five);
        for track in self.0.iter_mut().filter(|_| !confirms) {
            match &mut track.notes {
                TrackNotes::IntDial(marks) => marks.stop_confirming(series),
                TrackNotes::FloatDial(marks) => marks.stop_confirming(series),
                _ => {}
            }
        }
        for &of in wanted {
            let Err(place) = self.0.binary_search_by_key(&of, |track| track.of) else { continue };
            let mut notes = match of {
                Tracking::Dial { rollover, is_net, is_float, no_meter } => {
                    let form = |code| {
                        if confirms { NoMeter::Confirming(code) } else { NoMeter::ConfirmingOnly(code, [].into()) }
                    };
                    let no_meter = no_meter.map_or(NoMeter::None, form);
                    match (Face { rollover, is_net, no_meter }) {
                        face if is_float => TrackNotes::FloatDial(Landmarks::new(face)),
                        face => TrackNotes::IntDial(Landmarks::new(face)),
                    }
                }
                Tracking::Held { gap_ms, no_meter } => TrackNotes::Hold(Landmarks::new((gap_ms, no_meter))),
                Tracking::Mean { .. } => TrackNotes::None,
                Tracking::Newest => {
                    TrackNotes::Newest(Newest::of(series, standing(), edit.filter(|_| rule_set >= RuleSet::Five)))
                }
            };
            let others = || self.0.iter().rev().map(|track| &track.notes);
            match &mut notes {
                _ if rule_set < RuleSet::Six => {}
                TrackNotes::IntDial(new) => new.take_over(
                    others().find_map(|it| if let TrackNotes::IntDial(it) = it { Some(it) } else { None }),
                    series,
                    rule_set,
                ),
                TrackNotes::FloatDial(new) => new.take_over(
                    others().find_map(|it| if let TrackNotes::FloatDial(it) = it { Some(it) } else { None }),
                    series,
                    rule_set,
                ),
                _ => {}
            }
            if_ordered!(&mut notes, |marks| marks.survey(series));
            self.0.reserve_exact(1);
            self.0.insert(place, Track { of, notes, pieces: Vec::new(), left_out: Vec::new(), ended: BTreeMap::new() });
        }
        if self.0.len() > count {
            self.note_added(series, series.keys(), |newest, key, of| newest.added(key, of).is_none());
        }
    }

    /// Takes all of a wave's changes, after the series has and before any of it expires.
    pub fn follow(&mut self, series: &Series, changes: &[Change<Value>], arrival: Arrival) {
        let entries = SampleEntry::all_of(changes, arrival);
        self.0.iter_mut().for_each(|track| track.follow(series, changes, &entries, arrival));
        self.note_added(series, entries.iter().map(|entry| entry.sample.key).dedup(), |_, _, _| true);
    }

    /// Takes readings that the series has just taken, of times of which their key had none, and gives each track's
    /// amounts to the list of its place. All earlier changes must have been followed, and the key has none undated.
    ///
    /// Tells whether every dial is known to believe its newest reading, before and after them.
    #[inline]
    pub fn add_run(
        &mut self,
        series: &Series,
        run: Run,
        is_newest: bool,
        arrival: Arrival,
        out: &mut [(Tracking, Amounts)],
    ) -> bool {
        let (mut is_sure, mut has_others) = (true, false);
        for (track, (_, out)) in self.0.iter_mut().zip(out) {
            if let TrackNotes::IntDial(marks) = &mut track.notes {
                is_sure &= marks.add_run(series, run, is_newest, out);
                let has_left_out = !marks.left_out.is_empty();
                if marks.params.no_meter.code().is_some_and(|code| !is_newest || run.ints.contains(&code)) {
                    track.note_ended(run.key, run.start_ms);
                }
                has_left_out.then(|| track.note_restarts());
                continue;
            }
            is_sure &= !matches!(track.notes, TrackNotes::FloatDial(_));
            has_others = true;
            track.follow_run(series, run, arrival);
        }
        has_others.then(|| self.note_added(series, [run.key].into_iter(), |_, _, _| true));
        is_sure
    }

    /// Fetches what [`add_run`](Self::add_run) will need of these keys.
    pub fn prefetch(&self, keys: impl Iterator<Item = u64> + Clone) {
        self.0.iter().for_each(|track| if_ordered!(&track.notes, |marks| marks.prefetch(keys.clone())));
    }

    /// Keeps what these keys' last samples added, if anything asks for the newest.
    fn note_added(
        &mut self,
        series: &Series,
        keys: impl Iterator<Item = u64>,
        is_due: impl Fn(&Newest, u64, Tracking) -> bool,
    ) {
        if self.newest().is_none() {
            return;
        }
        for (key, place) in keys.cartesian_product(0..self.0.len()) {
            let Track { of, ref notes, .. } = self.0[place];
            if !self.newest().is_some_and(|newest| is_due(newest, key, of)) {
                continue;
            }
            let last = series.newest(key);
            let added = || last.as_ref().map(|last| if_ordered!(notes, |marks| marks.added_by(series, last)));
            if if_ordered!(notes, |_marks| true)
                && let gain = added().unwrap_or(Some(Gain::default()))
                && let Some(newest) = self.newest_mut()
            {
                newest.note_added(key, Added { of, by: last.as_ref().map_or(0, walk::stamp), gain });
            }
        }
    }

    /// In the order of their places.
    pub fn sorts(&self) -> impl Iterator<Item = Tracking> {
        self.0.iter().map(|track| track.of)
    }

    /// Adds the key's amounts that touch these times, uncut, and maybe some more.
    pub fn pull(&self, of: Tracking, series: &Series, key: u64, times: std::ops::Range<u64>, out: &mut Batches) {
        if matches!(of, Tracking::Mean { .. } | Tracking::Held { .. }) {
            series.kept_of(key, times.clone(), &mut |kept| {
                match kept {
                    Ok(run) => {
                        out.pieces.extend((0..run.ints.len()).filter_map(|step| power::mean(of, &run.sample(step))))
                    }
                    Err(sample) => out.pieces.extend(power::mean(of, &sample)),
                }
                out.spill();
            });
        }
        if_ordered!(self.notes(of), |marks| marks.pull(series, key, times, out));
    }

    /// The times in which a dial's rise is in doubt, given its newest sample. It leaves out those that end before `from_ms`.
    pub fn doubted(&self, of: Tracking, series: &Series, newest: &Sample, from_ms: u64) -> Vec<Doubt> {
        match self.notes(of) {
            TrackNotes::IntDial(marks) => marks.doubted(series, newest, from_ms),
            TrackNotes::FloatDial(marks) => marks.doubted(series, newest, from_ms),
            _ => Vec::new(),
        }
    }

    /// Whether the open wave has left out a change, or may have changed a dial's last reading.
    pub fn has_remarks(&self) -> bool {
        self.0.iter().any(|track| !track.left_out.is_empty() || !track.ended.is_empty())
    }

    pub fn end_wave(&mut self) {
        self.0.iter_mut().for_each(|track| (track.pieces, track.left_out, track.ended) = Default::default());
    }

    fn track(&self, of: Tracking) -> Option<&Track> {
        self.0.iter().find(|track| track.of == of)
    }

    fn notes(&self, of: Tracking) -> &TrackNotes {
        self.track(of).map_or(&TrackNotes::None, |track| &track.notes)
    }

    /// What the open wave has added and taken back.
    pub fn pieces(&self, of: Tracking) -> &[Piece] {
        self.track(of).map_or(&[], |track| &track.pieces)
    }

    /// The open wave's changes that cannot be put in order, since the series has forgotten what came after them.
    pub fn left_out(&self, of: Tracking) -> &[Change<Value>] {
        self.track(of).map_or(&[], |track| &track.left_out)
    }

    /// The dials' readings whose rises do not count, as far as the open wave may have made them so. Those are all from
    /// the time on from which an edit has its reader count anew. Version 5 tells none.
    pub fn unconfirmed(
        &self,
        of: Tracking,
        series: &Series,
        recounted_ms: Option<u64>,
        rule_set: RuleSet,
    ) -> Vec<Sample> {
        let (Some(track), Tracking::Dial { .. }, true) = (self.track(of), of, rule_set >= RuleSet::Six) else {
            return Vec::new();
        };
        let recounted = recounted_ms.into_iter().flat_map(|from_ms| series.keys().map(move |key| (key, from_ms)));
        let mut found = Vec::new();
        for (key, from_ms) in track.ended.iter().map(|(&key, &from_ms)| (key, from_ms)).chain(recounted) {
            match &track.notes {
                TrackNotes::IntDial(marks) => marks.unconfirmed(series, key, from_ms, &mut |last| found.push(last)),
                TrackNotes::FloatDial(marks) => marks.unconfirmed(series, key, from_ms, &mut |last| found.push(last)),
                _ => {}
            }
        }
        found
    }

    /// Visits the amounts that stand and touch these times, uncut. Tells the times of those that it can no longer make.
    pub fn amounts(
        &self,
        of: Tracking,
        series: &Series,
        times: std::ops::Range<u64>,
        each: &mut dyn FnMut(Piece),
    ) -> Lost {
        let mut give = |piece: Piece| {
            if piece.clip(times.clone()).is_some() || piece.arrival.is_some_and(|it| times.contains(&it.time_ms)) {
                each(Piece { final_ms: 0, ..piece });
            }
        };
        if matches!(of, Tracking::Mean { .. } | Tracking::Held { .. }) {
            series.kept(times.clone(), &mut |sample| power::mean(of, &sample).into_iter().for_each(&mut give));
        }
        if_ordered!(self.notes(of), |marks| {
            series.keys().for_each(|key| marks.amounts(series, key, times.clone(), &mut give));
        });
        Self::lost_of(of, series)
    }

    pub fn lost_of(of: Tracking, series: &Series) -> Lost {
        Self::lost(of, if matches!(of, Tracking::Mean { .. }) { series.lost() } else { series.lost_in_order() })
    }

    /// The amounts that are lost with these samples. What a held one amounts to has dates, even if it has none itself.
    pub fn lost(of: Tracking, samples: Lost) -> Lost {
        let (Tracking::Held { .. }, Some(undated)) = (of, &samples.undated) else { return samples };
        Lost { dated: Some(0..undated.end.max(samples.dated.map_or(0, |dated| dated.end))), ..samples }
    }

    pub fn newest(&self) -> Option<&Newest> {
        if let TrackNotes::Newest(newest) = self.notes(Tracking::Newest) { Some(newest) } else { None }
    }

    pub fn newest_mut(&mut self) -> Option<&mut Newest> {
        self.0
            .iter_mut()
            .find_map(|track| if let TrackNotes::Newest(newest) = &mut track.notes { Some(newest) } else { None })
    }

    /// What the key's last sample has added, unless that is forgotten.
    pub fn last_gain(&self, of: Tracking, series: &Series, key: u64, rule_set: RuleSet) -> Option<Gain> {
        let Some(last) = series.newest(key) else { return Some(Gain::default()) };
        match power::mean(of, &last) {
            Some(mean) => Some(Gain { pieces: vec![mean], span_ms: 0 }),
            // An interval of 0 has no piece. What the sample before has held until then is not its own.
            None if rule_set >= RuleSet::Five && matches!(of, Tracking::Held { .. }) && last.until_ms.is_some() => {
                Some(Gain::default())
            }
            None => self.newest().and_then(|newest| newest.added(key, of)).map_or(Some(Gain::default()), |it| it.gain),
        }
    }
}

impl Track {
    fn note_ended(&mut self, key: u64, from_ms: u64) {
        self.ended.entry(key).and_modify(|first_ms| *first_ms = from_ms.min(*first_ms)).or_insert(from_ms);
    }

    #[inline(never)]
    fn follow_run(&mut self, series: &Series, run: Run, arrival: Arrival) {
        let changes = Vec::from_iter(run.changes());
        self.follow(series, &changes, &SampleEntry::all_of(&changes, arrival), arrival);
    }

    #[inline]
    fn note_restarts(&mut self) {
        let places: Vec<_> = if_ordered!(&mut self.notes, |marks| std::mem::take(&mut marks.left_out));
        places.into_iter().for_each(|(key, stamp)| self.note_ended(key, stamp >> 1));
    }

    fn follow(&mut self, series: &Series, changes: &[Change<Value>], entries: &[SampleEntry], arrival: Arrival) {
        if let Tracking::Dial { no_meter: Some(_), .. } = self.of {
            entries.iter().for_each(|SampleEntry { sample, .. }| self.note_ended(sample.key, sample.time_ms));
        }
        let Self { of, notes, pieces, left_out, .. } = self;
        for SampleEntry { sample, is_removed } in entries {
            pieces.extend(power::mean(*of, sample).map(|piece| if *is_removed { piece.undone() } else { piece }));
        }
        if let TrackNotes::Newest(newest) = notes {
            changes.iter().for_each(|change| newest.take(change, series, arrival));
        }
        if_ordered!(notes, |marks| {
            let is_forgotten = |it: &&Change<Value>| it.at_ms.is_some_and(|at| at < series.whole_from_ms(it.key));
            left_out.extend(changes.iter().filter(is_forgotten).filter(|it| !only_regrades(it)).cloned());
            let by_key = entries.chunk_by(|one, next| one.sample.key == next.sample.key);
            by_key.for_each(|entries| marks.follow(series, entries, pieces));
        });
        self.note_restarts();
    }
}

/// An estimate has become a dial's, or ceased to be one. Where it is forgotten, it stays as it was judged.
fn only_regrades(Change { old, new, grades, .. }: &Change<Value>) -> bool {
    old == new && !grades.contains(&Grade::Actual)
}
