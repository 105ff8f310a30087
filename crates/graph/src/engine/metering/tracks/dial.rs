//! Which of a cumulative meter's readings to believe.

use super::rule::{Made, Rule, Steady, TrackTip, is_no_meter};
use super::size::Size;
use super::walk::stamp;
use crate::storage::store::Sample;
use crate::types::amounts::Run;
use crate::types::piece::{Arrival, Piece, Scalar};
use crate::{ExactSum, Number};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

const QUARTER_MS: u64 = 900_000;
const QUARTERS_A_DAY: u64 = 96;
/// A rise is doubtful if it is more than this many of the meter's largest.
const REACH_RISES: u64 = 100;
/// Unless the time that it took makes it no more than this many times as fast as the fastest.
const REACH_PACES: u64 = 10;
/// Before the first rise, it is doubtful if it is more than this for each day, and more than half of the reading.
const FIRST_REACH: i64 = 10_000;
/// A fall by no more than one such part of the reading is a dip, even beyond the meter's reach.
const DIP_PARTS: u8 = 10;
/// A new meter may be a few bad readings until it has advanced by more than this many of the largest rises.
const PROVEN_RISES: u64 = 3;
/// Until then, a rise of over this many of the old meter's largest may be that meter's return.
const RETURN_RISES: u64 = 10;
/// A new track of an old dial learns its pace from so many readings.
const PACED_BY_MAX: usize = 97;
/// Estimates of a net dial stay within one such part of it, so that the shorter ways between them add up.
const NET_ESTIMATE_PARTS: u8 = 5;
/// A return takes back up to this many amounts one by one, and more as one.
const LISTED_MAX: usize = 16;

/// What sort of dial a meter has.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Face {
    pub rollover: Option<i64>,
    pub is_net: bool,
    pub no_meter: NoMeter,
}

/// The reading which says that a meter has been taken out. Stored, so variants may only be appended.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum NoMeter {
    None,
    /// Version 4 lets it confirm a doubted reading before it.
    Confirming(i64),
    /// What that version has counted must still be taken back by a correction, so those readings keep its rule.
    ConfirmingOnly(i64, BTreeSet<Confirmed>),
}

/// A doubted reading that version 4 may have counted, since a removal followed it.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Confirmed {
    key: u64,
    removal_stamp: u64,
    at_ms: u64,
    value_bits: u64,
}

impl NoMeter {
    pub fn code(&self) -> Option<i64> {
        match *self {
            Self::None => None,
            Self::Confirming(code) | Self::ConfirmingOnly(code, _) => Some(code),
        }
    }

    /// Whether a removal settles whatever doubt it [ends](Dial::doubt_before).
    pub fn confirms(&self, doubt: Option<Confirmed>) -> bool {
        let Self::ConfirmingOnly(_, confirmed) = self else { return true };
        doubt.is_some_and(|doubt| confirmed.contains(&doubt))
    }
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(bound = "", from = "SavedDialTrack<N>", into = "SavedDialTrack<N>")]
pub(super) struct Dial<N: Number> {
    verdict: Verdict,
    /// The last reading that was believed.
    high: Option<ShownReading<N>>,
    pace: Pace,
    /// A value that waits for the next to go on from it, as it was shown first and last. Without a `high`, the dial is
    /// [unproven](Self::unproven), and these are the two readings from which it may go on.
    doubt: Option<Box<[ShownReading<N>; 2]>>,
    former: Option<Box<FormerMeter<N>>>,
    /// How far estimates have taken it since its [anchor](Self::anchor). No actual reading is judged by that.
    estimate: Option<Box<DialEstimate<N>>>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct DialEstimate<N> {
    last: ShownReading<N>,
    /// The anchor is an estimate too, and follows a removal. So it may be of the meter that was taken out.
    follows_removal: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
struct SavedDialTrack<N: Number>(
    Verdict,
    Option<ShownReading<N>>,
    Pace,
    Option<Box<[ShownReading<N>; 2]>>,
    SavedTrackRest<N>,
);

/// Stored. The first two have the bytes of the `Option` that version 6 has here.
#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
enum SavedTrackRest<N: Number> {
    None,
    Former(Box<FormerMeter<N>>),
    Estimated(Option<Box<FormerMeter<N>>>, Box<DialEstimate<N>>),
}

impl<N: Number> From<Dial<N>> for SavedDialTrack<N> {
    fn from(Dial { verdict, high, pace, doubt, former, estimate }: Dial<N>) -> Self {
        let rest = match estimate {
            Some(estimate) => SavedTrackRest::Estimated(former, estimate),
            None => former.map_or(SavedTrackRest::None, SavedTrackRest::Former),
        };
        Self(verdict, high, pace, doubt, rest)
    }
}

impl<N: Number> From<SavedDialTrack<N>> for Dial<N> {
    fn from(SavedDialTrack(verdict, high, pace, doubt, rest): SavedDialTrack<N>) -> Self {
        let (former, estimate) = match rest {
            SavedTrackRest::None => (None, None),
            SavedTrackRest::Former(former) => (Some(former), None),
            SavedTrackRest::Estimated(former, estimate) => (former, Some(estimate)),
        };
        Self { verdict, high, pace, doubt, former, estimate }
    }
}

/// How the last reading was taken. Stored, so variants may only be appended.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
enum Verdict {
    #[default]
    Believed,
    Doubted,
    Ignored,
    /// It is believed, and shows that the unproven reading or the estimate with which the dial began cannot be.
    Restarted,
    /// It is an estimate that counts.
    Estimated,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct ShownReading<N> {
    value: N,
    at_ms: u64,
    arrival: Option<Arrival>,
}

/// How fast a meter may rise. Unlike its largest rise, this stays as it is when a late reading fills a gap.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Pace {
    /// The most that it has risen for each quarter hour.
    fastest: f64,
    /// The fewest quarter hours between two readings that were believed.
    interval: Option<u64>,
}

/// What a change of meter has left behind, in case it was none.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct FormerMeter<N> {
    high: ShownReading<N>,
    pace: Pace,
    /// The new meter's first reading.
    start: ShownReading<N>,
    /// What that has added, unless it is too much to list.
    added: Option<Vec<DialRise<N>>>,
}

/// A difference that need not fit a value.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Turn<N> {
    from: N,
    to: N,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct DialRise<N> {
    turn: Turn<N>,
    /// Before `at_ms`.
    span_ms: u64,
    at_ms: u64,
    arrival: Option<Arrival>,
}

impl<N: Number> ShownReading<N> {
    fn of(sample: &Sample) -> Option<Self> {
        Some(Self { value: N::from_value(&sample.value).ok()?, at_ms: sample.at_ms(), arrival: sample.arrival })
    }

    fn quarters_to(self, later: Self) -> u64 {
        (later.at_ms.saturating_sub(self.at_ms) / QUARTER_MS).max(1)
    }

    fn up_to(self, other: Self) -> Turn<N> {
        Turn { from: self.value, to: other.value }
    }
}

impl Pace {
    fn after<N: Number>(self, turn: Turn<N>, quarters: u64) -> Self {
        Self {
            fastest: self.fastest.max(turn.size().abs().rounded().min(f64::MAX) / quarters as f64),
            interval: Some(self.interval.map_or(quarters, |interval| interval.min(quarters))),
        }
    }

    /// So many of its largest rises.
    fn rises(self, count: u64) -> Size {
        self.over(count * self.interval.unwrap_or(0))
    }

    fn over(self, quarters: u64) -> Size {
        Size::Rounded(self.fastest * quarters as f64)
    }

    /// No rise of ints up to this, within so many quarter hours, is faster than the fastest.
    #[inline]
    fn rise_max(self, quarters: u64) -> i64 {
        let near = (self.fastest * quarters as f64).min((1_u64 << 50) as f64) as i64;
        near - i64::from(near as f64 / quarters as f64 > self.fastest)
    }

    /// How far the dial may get from a reading within so many quarter hours.
    fn reach<N: Number>(self, from: ShownReading<N>, quarters: u64) -> Size {
        if self.fastest > 0.0 {
            return self.rises(REACH_RISES).max(self.over(REACH_PACES * quarters));
        }
        let days = (quarters / QUARTERS_A_DAY).max(1) as i64;
        Size::of(N::from_int(FIRST_REACH * days)).max(Size::of(from.value).part(2))
    }
}

impl<N: Number> Turn<N> {
    fn size(self) -> Size {
        Size::between(self.from, self.to)
    }

    fn between(self, earlier: ShownReading<N>, ShownReading { at_ms, arrival, .. }: ShownReading<N>) -> DialRise<N> {
        let is_dated = earlier.arrival.or(arrival).is_none();
        DialRise { turn: self, span_ms: if is_dated { at_ms.saturating_sub(earlier.at_ms) } else { 0 }, at_ms, arrival }
    }

    /// The fewest values that add up to it.
    fn parts(mut self) -> impl Iterator<Item = N> {
        std::iter::from_fn(move || {
            if let Some(rest) = self.to.minus(self.from) {
                self.from = self.to;
                return (rest != N::default()).then_some(rest);
            }
            let (part, mut reached) = (if self.to > self.from { N::GREATEST } else { N::LEAST }, N::Sum::default());
            [self.from, part].into_iter().for_each(|term| reached.add(term));
            self.from = reached.get().expect("it lies between two readings");
            Some(part)
        })
    }
}

impl<N: Number> DialRise<N> {
    fn pieces(self, key: u64) -> impl Iterator<Item = Piece> {
        let Self { turn, span_ms, at_ms, arrival } = self;
        let parts = turn.parts().filter_map(|part| Scalar::of_value(&part.into_value().ok()?));
        parts.enumerate().map(move |(nth, part)| {
            let piece =
                arrival.map_or_else(|| Piece::span(at_ms - span_ms, at_ms, part), |it| Piece::undated(it, part));
            Piece { key, is_rise: span_ms > 0, is_rest: nth > 0, ..piece }
        })
    }
}

impl Face {
    fn can_show<N: Number>(&self, value: N) -> bool {
        self.rollover.is_none_or(|rollover| (N::default()..N::from_int(rollover)).contains(&value))
    }

    fn takes_for_a_reading<N: Number>(&self, value: N) -> bool {
        self.can_show(value) && self.no_meter.code().is_none_or(|code| value != N::from_int(code))
    }

    /// The limit, or one such part of the dial if that is less.
    fn capped<N: Number>(&self, limit: Size, parts: u8) -> Size {
        self.rollover.map_or(limit, |rollover| limit.min(Size::of(N::from_int(rollover)).part(parts)))
    }

    /// How far the dial turns forward from one reading to another, through 0 if it has a rollover.
    fn forward<N: Number>(&self, from: ShownReading<N>, to: ShownReading<N>) -> Option<Turn<N>> {
        match to.value >= from.value {
            true => Some(from.up_to(to)),
            false => Some(Turn { from: N::from_int(-self.rollover?), to: to.value.minus(from.value)? }),
        }
    }

    /// How it gets from one reading to another, if it can.
    fn way<N: Number>(&self, from: ShownReading<N>, to: ShownReading<N>) -> Option<Turn<N>> {
        if self.is_net { Some(self.shortest(from, to)) } else { self.forward(from, to) }
    }

    /// What takes back the way from one reading to another.
    fn offset<N: Number>(&self, from: ShownReading<N>, to: ShownReading<N>, key: u64) -> impl Iterator<Item = Piece> {
        let back = self.way(from, to).map(|turn| Turn { from: turn.to, to: turn.from }.between(from, to));
        back.into_iter().flat_map(move |rise| rise.pieces(key))
    }

    /// How far it turns either way, whichever is shorter.
    fn shortest<N: Number>(&self, from: ShownReading<N>, to: ShownReading<N>) -> Turn<N> {
        let back = self.forward(to, from).map(|Turn { from, to }| Turn { from: to, to: from });
        let ways = self.forward(from, to).into_iter().chain(back);
        ways.reduce(|on, back| if back.size().abs() < on.size() { back } else { on }).unwrap_or(from.up_to(to))
    }
}

impl<N: Number> Dial<N> {
    /// Whether it has believed no reading since it began, or since a meter was taken out.
    pub fn is_blank(&self) -> bool {
        self.anchor().is_none() && self.verdict == Verdict::Ignored
    }

    /// The reading from which its next rise may count.
    fn anchor(&self) -> Option<ShownReading<N>> {
        self.high.or(self.doubt.as_ref().map(|doubt| doubt[0]))
    }

    /// Its state after the `last` reading that has expired, if none of those was judged. That may be a glitch, so it counts
    /// only once a later reading goes on from it.
    pub fn unproven(face: &Face, last: &Sample) -> Self {
        match ShownReading::of(last).filter(|shown| face.takes_for_a_reading(shown.value)) {
            Some(shown) => Self { verdict: Verdict::Doubted, doubt: Some(Box::new([shown; 2])), ..Self::default() },
            None => Self { verdict: Verdict::Ignored, ..Self::default() },
        }
    }

    /// An [unproven](Self::unproven) dial with the pace that the `kept` readings show, so that its first rise is not judged as
    /// a new meter's. The two fastest are left out, since one glitch makes as many.
    pub fn paced_by(mut self, face: &Face, kept: impl Iterator<Item = Sample>) -> Self {
        let kept = kept.take(PACED_BY_MAX).filter_map(|it| ShownReading::<N>::of(&it));
        let rises = Vec::from_iter(kept.filter(|it| face.takes_for_a_reading(it.value)).tuple_windows::<(_, _)>());
        let paces = rises
            .iter()
            .map(|&(from, to)| from.up_to(to).size().abs().rounded().min(f64::MAX) / from.quarters_to(to) as f64);
        if let Some(fastest) =
            paces.sorted_by(f64::total_cmp).nth_back(2).filter(|&it| it > 0.0 && self.doubt.is_some())
        {
            self.pace = Pace { fastest, interval: rises.iter().map(|&(from, to)| from.quarters_to(to)).min() };
        }
        self
    }

    /// Its state on another face. That keeps the pace and the last believed reading, and judges the `last` one anew.
    /// A meter that was taken out stays so.
    pub fn adopted(self, [former, face]: [&Face; 2], last: &Sample) -> Self {
        if is_no_meter(former.no_meter.code(), &last.value) {
            return self;
        }
        let Some(high) = self.high.filter(|it| face.takes_for_a_reading(it.value)) else {
            return Self::unproven(face, last);
        };
        let estimate = self.estimate.filter(|it| face.takes_for_a_reading(it.last.value));
        let mut adopted = Self { high: Some(high), pace: self.pace, estimate, ..Self::default() };
        if self.verdict == Verdict::Estimated {
            adopted.verdict = if adopted.estimate.is_some() { Verdict::Estimated } else { Verdict::Ignored };
        } else if matches!(self.verdict, Verdict::Doubted | Verdict::Ignored) {
            adopted.step(face, last, &mut Made::default());
        }
        adopted
    }

    /// Whether it had a doubt, and may have begun anew by the next state.
    pub fn ends_in_doubt(&self, next: &Self) -> bool {
        self.doubt.is_some() && next.pace.interval.is_none()
    }

    /// What a removal with this [stamp] would confirm, if it came next.
    pub fn doubt_before(&self, key: u64, removal_stamp: u64) -> Option<Confirmed> {
        let ShownReading { value, at_ms, .. } = self.doubt.as_ref()?[0];
        let value_bits = match value.into() {
            Scalar::Int(int) => int as u64,
            Scalar::Float(float) => float.to_bits(),
        };
        Some(Confirmed { key, removal_stamp, at_ms, value_bits })
    }

    /// Given its last reading: from when its rise is not known, if that reading is doubted or off the dial.
    pub fn doubted_from_ms(&self, face: &Face, last: &Sample) -> Option<u64> {
        let is_off = ShownReading::<N>::of(last).is_none_or(|shown| !face.can_show(shown.value));
        let is_doubted = self.doubt.as_ref().is_some_and(|doubt| self.high.is_some() || doubt[0] != doubt[1]);
        self.anchor().filter(|_| is_off || is_doubted).map(|anchor| anchor.at_ms)
    }

    /// What a removal that [confirms](NoMeter::confirms) adds: the doubted reading, if the dial can have got there.
    fn last_rise(&self, face: &Face) -> Option<DialRise<N>> {
        let (high, [last, _]) = (self.high?, **self.doubt.as_ref()?);
        let is_possible = |turn: &Turn<N>| last.value > high.value || turn.size() <= face.capped::<N>(turn.size(), 2);
        let turn =
            if face.is_net { face.shortest(high, last) } else { face.forward(high, last).filter(is_possible)? };
        (last.value != N::default()).then(|| turn.between(high, last))
    }
}

impl<N: Number> Dial<N> {
    /// An estimate adds how far it is beyond the last reading that has counted, unless an actual one could not get so far.
    fn take_estimate(
        &mut self,
        face: &Face,
        [anchor, shown]: [ShownReading<N>; 2],
        key: u64,
        made: &mut Made,
    ) -> Verdict {
        let reach = self.pace.reach(anchor, anchor.quarters_to(shown));
        let reach = if face.is_net { face.capped::<N>(reach, NET_ESTIMATE_PARTS) } else { reach };
        if face.way(anchor, shown).is_some_and(|whole| whole.size().abs() > reach) {
            return Verdict::Ignored;
        }
        let from = self.estimate.as_ref().map_or(anchor, |it| it.last);
        let Some(turn) = face.way(from, shown).filter(|it| face.is_net || it.size() <= face.capped::<N>(it.size(), 2))
        else {
            return Verdict::Ignored;
        };
        self.former.iter_mut().for_each(|former| former.added = None);
        made.add_own(turn.between(from, shown).pieces(key), shown.at_ms.saturating_sub(from.at_ms));
        self.estimate.get_or_insert_with(|| Box::new(DialEstimate { last: shown, follows_removal: false }));
        Verdict::Estimated
    }

    /// After the judgement of an actual reading, whose pieces begin at `first`. Once the dial has left its `anchor`, it has
    /// added what it would without estimates. If they lie on its way, they only say when.
    fn settle_estimate(
        &mut self,
        face: &Face,
        [anchor, shown]: [ShownReading<N>; 2],
        key: u64,
        first: usize,
        made: &mut Made,
    ) {
        let is_believed = self.verdict == Verdict::Believed;
        let has_moved = is_believed || self.anchor() != Some(anchor);
        let Some(estimate) = self.estimate.take_if(|_| has_moved).map(|it| it.last) else { return };
        let own = made.pieces.len() - made.own;
        let rose_from_anchor = is_believed && own == first && made.own_ms == shown.at_ms.saturating_sub(anchor.at_ms);
        let Some(ahead) = face.way(anchor, estimate) else { return };
        let is_on_its_way = face.way(anchor, shown).map(Turn::size).is_some_and(|whole| match face.is_net {
            true => whole.abs() <= face.capped::<N>(whole.abs(), NET_ESTIMATE_PARTS),
            false => ahead.size() <= whole,
        });
        if let Some(rest) = face.way(estimate, shown).filter(|_| rose_from_anchor && is_on_its_way) {
            made.pieces.truncate(own);
            made.add_own(rest.between(estimate, shown).pieces(key), shown.at_ms.saturating_sub(estimate.at_ms));
        } else {
            made.pieces.splice(own..own, face.offset(anchor, estimate, key));
        }
    }
}

/// Given the greatest rise, and the first reading that is off the dial.
#[inline(always)]
fn is_steady(before: i64, int: i64, (rise_max, end): (i64, i64)) -> bool {
    int != 0 && int < end && int.checked_sub(before).is_some_and(|rise| (0..=rise_max).contains(&rise))
}

/// How many in a row are.
fn count_steady(mut from: i64, ints: &[i64], limits @ (rise_max, end): (i64, i64)) -> usize {
    const AT_ONCE: usize = 32;
    for (nth, some) in ints.chunks(AT_ONCE).enumerate() {
        let (mut before, last) = (from, some[some.len() - 1]);
        if !(from > 0 && last < end && rises_within(from, some, rise_max))
            && let Some(odd) = some.iter().position(|&int| !is_steady(std::mem::replace(&mut before, int), int, limits))
        {
            return nth * AT_ONCE + odd;
        }
        from = last;
    }
    ints.len()
}

/// Whether none is negative, and each is up to so much above the one before. This takes several at a time.
#[inline]
fn rises_within(from: i64, ints: &[i64], rise_max: i64) -> bool {
    let signs =
        |before: i64, int: i64| int | int.wrapping_sub(before) | rise_max.wrapping_sub(int.wrapping_sub(before));
    ints.iter().zip(&ints[1..]).fold(rise_max | signs(from, ints[0]), |any, (&before, &int)| any | signs(before, int))
        >= 0
}

impl<N: Number> Rule for Dial<N> {
    type Params = Face;

    const CAN_BE_STEADY: bool = N::IS_EXACT;

    fn step(&mut self, face: &Face, sample: &Sample, made: &mut Made) {
        (made.own, made.own_ms) = (0, 0);
        if is_no_meter(face.no_meter.code(), &sample.value) {
            let removed = std::mem::replace(self, Self { verdict: Verdict::Ignored, ..Self::default() });
            let doubt = removed.doubt_before(sample.key, stamp(sample));
            let rise = removed.last_rise(face).filter(|_| face.no_meter.confirms(doubt));
            return made.pieces.extend(rise.into_iter().flat_map(|rise| rise.pieces(sample.key)));
        }
        let (shown, anchor) = (ShownReading::of(sample).filter(|shown| face.can_show(shown.value)), self.anchor());
        let first = made.pieces.len();
        self.verdict = match (shown, anchor) {
            (None, _) => Verdict::Ignored,
            (Some(last), None) if sample.is_provisional => {
                let estimate = DialEstimate { last, follows_removal: self.is_blank() };
                (self.high, self.estimate) = (shown, Some(Box::new(estimate)));
                Verdict::Estimated
            }
            (_, None) => Verdict::Believed,
            (Some(shown), Some(high)) if sample.is_provisional => {
                self.take_estimate(face, [high, shown], sample.key, made)
            }
            (Some(shown), Some(high)) => {
                let (is_proven, doubt) = (self.high.is_some(), self.doubt.take().map(|doubt| *doubt));
                let doubt = doubt.filter(|[first, last]| is_proven || first.value != last.value);
                let mut judge = Judge { dial: self, face, high, is_proven, doubt, shown, key: sample.key, made };
                judge.give_verdict()
            }
        };
        if let (Some(shown), Some(anchor), Some(_), false) = (shown, anchor, &self.estimate, sample.is_provisional) {
            self.settle_estimate(face, [anchor, shown], sample.key, first, made);
        }
        self.coast(sample);
    }

    fn coast(&mut self, last: &Sample) {
        match (self.verdict, ShownReading::of(last), &mut self.doubt) {
            (Verdict::Believed, shown @ Some(_), _) => self.high = shown,
            (Verdict::Estimated, Some(shown), _) => self.estimate.iter_mut().for_each(|it| it.last = shown),
            (Verdict::Doubted, Some(shown), Some(doubt)) => doubt[1] = shown,
            _ => {}
        }
    }

    #[inline(always)]
    fn steady_len(&self, face: &Face, run: Run) -> Steady {
        let (Self { verdict: Verdict::Believed, high: Some(high), pace, doubt: None, former: None, .. }, true) =
            (self, N::IS_EXACT)
        else {
            return Steady::default();
        };
        let step_ms = run.start_ms.saturating_sub(high.at_ms);
        let (quarters, ints) =
            ((step_ms / QUARTER_MS).max(1), if step_ms == run.step_ms { run.ints } else { &run.ints[..1] });
        let is_timely = high.arrival.is_none() && step_ms > 0 && pace.interval.is_some_and(|it| it <= quarters);
        let (Scalar::Int(from), true) = (high.value.into(), is_timely) else {
            return Steady::default();
        };
        // Such a rise is within reach, and changes no pace. A dial at 0 may be blank.
        let (end, half) = face.rollover.map_or((i64::MAX, i64::MAX), |rollover| (rollover, rollover / 2));
        let rise_max = pace.rise_max(quarters).min(half - 1);
        // A steady dial rises, and so meets the code for no meter only if that lies ahead.
        let end = face.no_meter.code().filter(|&code| code >= from).map_or(end, |code| code.min(end));
        let len = match *ints {
            [only] => usize::from(is_steady(from, only, (rise_max, end))),
            _ => count_steady(from, ints, (rise_max, end)),
        };
        Steady { len, from, step_ms }
    }

    #[inline]
    fn is_sure(&self) -> bool {
        self.verdict == Verdict::Believed && self.high.is_some() && self.doubt.is_none()
    }

    fn has_left_out(&self) -> bool {
        self.verdict == Verdict::Restarted
    }

    fn to_mark(&self) -> Self {
        Self { high: self.high.filter(|_| self.verdict != Verdict::Believed), ..self.clone() }
    }

    #[inline]
    fn to_tip(&self) -> Option<TrackTip> {
        let Self { verdict: Verdict::Believed, high: Some(high), pace, doubt: None, former: None, .. } = self else {
            return None;
        };
        let (Scalar::Int(int), None) = (high.value.into(), high.arrival) else { return None };
        Some([int as u64, high.at_ms, pace.fastest.to_bits(), pace.interval?])
    }

    #[inline(always)]
    fn of_tip([int, at_ms, fastest, interval]: TrackTip) -> Option<Self> {
        let high = Some(ShownReading { value: N::from_int(int as i64), at_ms, arrival: None });
        Some(Self {
            high,
            pace: Pace { fastest: f64::from_bits(fastest), interval: Some(interval) },
            ..Self::default()
        })
    }

    fn open_from_ms(&self) -> u64 {
        self.former.as_ref().map(|former| former.high).or(self.anchor()).map_or(u64::MAX, |high| high.at_ms)
    }

    fn final_ms(&self) -> u64 {
        let listed = self.former.as_ref().filter(|former| former.added.is_some());
        listed.map(|former| former.start).or(self.anchor()).map_or(u64::MAX, |since| since.at_ms)
    }
}

/// Judges one reading of a dial that has had an earlier one.
struct Judge<'a, N: Number> {
    dial: &'a mut Dial<N>,
    face: &'a Face,
    high: ShownReading<N>,
    /// Whether that has been believed.
    is_proven: bool,
    doubt: Option<[ShownReading<N>; 2]>,
    shown: ShownReading<N>,
    key: u64,
    made: &'a mut Made,
}

impl<N: Number> Judge<'_, N> {
    fn give_verdict(&mut self) -> Verdict {
        let &mut Self { high, shown, .. } = self;
        self.doubt = self.doubt.map(|[first, last]| [if self.is_proven { first } else { last }, last]);
        // A code for "no value" comes again unchanged, so a repeat confirms nothing.
        let repeated = self.doubt.map(|[first, _]| first).filter(|first| first.value == shown.value);
        let verdict = match repeated {
            Some(_) => Verdict::Doubted,
            None if self.face.is_net => self.both_ways(),
            None => self.one_way(),
        };
        match verdict {
            Verdict::Doubted => {
                let first = if self.is_proven { repeated.unwrap_or(shown) } else { high };
                self.dial.doubt = Some(Box::new([first, shown]));
            }
            Verdict::Restarted => self.dial.high = Some(shown),
            // The way back to a former meter has set another.
            Verdict::Believed | Verdict::Ignored | Verdict::Estimated => _ = self.dial.high.get_or_insert(high),
        }
        verdict
    }

    /// Of the two readings before this one, it goes on from the later. Nobody knows what the dial rose by up to that.
    fn restart(&mut self, from: ShownReading<N>, turn: Turn<N>) -> Verdict {
        self.advance(from, turn);
        Verdict::Restarted
    }

    fn one_way(&mut self) -> Verdict {
        let &mut Self { high, shown, .. } = self;
        let rise = self.rise_to(shown).filter(|_| shown.value >= high.value || shown.value != N::default());
        if let Some(rise) = rise.filter(|_| !self.is_rather_a_return()) {
            return self.advance(high, rise);
        }
        if rise.is_none() && self.is_dip() {
            return Verdict::Ignored;
        }
        if self.is_near_former() {
            self.bring_former_back();
            return self.one_way();
        }
        let goes_on = |&[doubted, _]: &[ShownReading<N>; 2]| match doubted.value > high.value {
            true => doubted.up_to(shown).size() <= high.up_to(doubted).size().times(REACH_RISES as u8),
            false => shown.value < high.value,
        };
        let Some([first, last]) = self.doubt.filter(|[it, _]| it.value < shown.value).filter(goes_on) else {
            return Verdict::Doubted;
        };
        if !self.is_proven || self.is_another_meter([first, last], [high.up_to(first), last.up_to(shown)]) {
            return self.restart(last, last.up_to(shown));
        }
        if let Some(jump) = (first.value > high.value).then(|| high.up_to(first)).or_else(|| self.rise_to(first)) {
            self.count(jump.between(high, first));
        } else {
            let former = FormerMeter { high, pace: self.dial.pace, start: last, added: Some(Vec::new()) };
            self.dial.former = Some(Box::new(former));
        }
        self.advance(last, last.up_to(shown))
    }

    fn both_ways(&mut self) -> Verdict {
        let &mut Self { face, high, shown, .. } = self;
        let turn = face.shortest(high, shown);
        let is_blank = shown.value == N::default() && turn.size().abs() > self.dial.pace.rises(RETURN_RISES);
        if turn.size().abs() <= self.reach(shown) && !is_blank {
            return self.advance(high, turn);
        }
        let is_nearer = |&[it, _]: &[ShownReading<N>; 2]| face.shortest(it, shown).size().abs() < turn.size().abs();
        let Some([first, last]) = self.doubt.filter(is_nearer) else { return Verdict::Doubted };
        let (jump, next) = (face.shortest(high, first), face.shortest(last, shown));
        if !self.is_proven || self.is_another_meter([first, last], [jump, next]) {
            return self.restart(last, next);
        }
        // A fall beyond reach is a new meter.
        if jump.size() > Size::default() || jump.size().abs() <= self.reach(first) {
            self.count(jump.between(high, first));
        }
        self.advance(last, next)
    }

    /// Whether the jump to a doubted value comes from an estimate after a removal, and the next turn is too slow to lead there.
    fn is_another_meter(&self, [first, last]: [ShownReading<N>; 2], [jump, next]: [Turn<N>; 2]) -> bool {
        let pace = Pace::default().after(next, last.quarters_to(self.shown));
        self.dial.estimate.as_ref().is_some_and(|it| it.follows_removal)
            && jump.size() > self.reach(first).max(pace.reach(self.high, self.high.quarters_to(first)))
    }

    fn reach(&self, to: ShownReading<N>) -> Size {
        self.dial.pace.reach(self.high, self.high.quarters_to(to))
    }

    fn rise_to(&self, to: ShownReading<N>) -> Option<Turn<N>> {
        self.face.forward(self.high, to).filter(|rise| rise.size() <= self.face.capped::<N>(self.reach(to), 2))
    }

    fn is_dip(&self) -> bool {
        let (near, size) = (self.dial.pace.reach(self.high, 0), Size::of(self.high.value));
        let fall_max = match self.shown.value < self.high.value {
            true => near.max(size.part(DIP_PARTS)).min(size.under_half()),
            false => self.face.capped::<N>(near, DIP_PARTS),
        };
        self.face.forward(self.shown, self.high).is_some_and(|fall| fall.size() <= fall_max)
    }

    fn is_near_former(&self) -> bool {
        let is_near = |it: &FormerMeter<N>| it.high.up_to(self.shown).size().abs() <= it.pace.reach(it.high, 0);
        self.shown.value > self.high.value && self.dial.former.as_deref().is_some_and(is_near)
    }

    /// Bad readings that pass for a new meter widen the reach, and may so bring the old meter's next reading within it.
    fn is_rather_a_return(&self) -> bool {
        self.dial.former.as_ref().is_some_and(|former| {
            let [rise, from_old] = [self.high, former.high].map(|from| from.up_to(self.shown).size());
            let is_proven = former.start.up_to(self.high).size() > self.dial.pace.rises(PROVEN_RISES);
            let is_likelier = from_old.abs() < rise && rise > former.pace.rises(RETURN_RISES);
            !is_proven && is_likelier && self.is_near_former()
        })
    }

    /// So it was a long dip, and what that has added is taken back from the times to which it went.
    fn bring_former_back(&mut self) {
        let Some(FormerMeter { high, pace, start, added }) = self.dial.former.take().map(|it| *it) else { return };
        if let Some(added) = added {
            self.made.pieces.extend(added.into_iter().flat_map(|rise| rise.pieces(self.key)).map(Piece::undone));
        } else {
            let is_dated = start.arrival.or(self.high.arrival).is_none();
            let [from, to] = if is_dated { [start, self.high] } else { [self.shown; 2] };
            self.count(self.high.up_to(start).between(from, to));
        }
        (self.high, self.doubt, self.dial.high, self.dial.pace) = (high, None, Some(high), pace);
    }

    fn count(&mut self, rise: DialRise<N>) {
        if let Some(former) = self.dial.former.as_mut().filter(|_| rise.turn.from != rise.turn.to) {
            former.added.take_if(|added| added.len() == LISTED_MAX);
            former.added.iter_mut().for_each(|added| added.push(rise));
        }
        self.made.pieces.extend(rise.pieces(self.key));
    }

    fn advance(&mut self, from: ShownReading<N>, turn: Turn<N>) -> Verdict {
        self.dial.pace = self.dial.pace.after(turn, from.quarters_to(self.shown));
        self.dial.former.take_if(|former| self.shown.value >= former.high.value);
        let earlier = self.made.pieces.len();
        self.count(turn.between(from, self.shown));
        self.made.own = self.made.pieces.len() - earlier;
        self.made.own_ms = self.shown.at_ms.saturating_sub(from.at_ms);
        Verdict::Believed
    }
}
