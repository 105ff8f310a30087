//! Which of a cumulative meter's readings to believe.

use super::super::meters::{Increment, OldRule, Step};
use crate::engine::metering::tracks::Size;
use crate::{ExactSum, Number, RuleSet, Value};
use serde::{Deserialize, Serialize};

/// A rise is doubtful if it is more than this many times the meter's largest so far.
const REACH_FACTOR: u8 = 100;
/// Before the first rise, it is doubtful if it is more than this, and more than half of the reading.
const FIRST_REACH: i64 = 10_000;
/// A fall by no more than one such part of the reading is a dip, even beyond the meter's reach.
const DIP_PARTS: u8 = 10;
/// A new meter may be a few bad readings until it has advanced by more than this many times the largest rise.
const PROVEN_RISES: u8 = 3;
/// Until then, a rise of over this many times the old meter's largest may be that meter's return.
const RETURN_FACTOR: u8 = 10;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(bound = "")]
pub(super) struct OldDial<N: Number> {
    /// The last reading that was believed.
    pub high: Option<N>,
    largest_rise: Size,
    /// A reading that waits for the next to go on from it, with its time.
    doubt: Option<(u64, N)>,
    /// Since `high`, it has doubted a rise from a time in which no reactor had the meter.
    is_unclaimed: bool,
    /// Since `high`, there may have been readings that no reactor has seen.
    is_behind: bool,
    /// While so, the last reading that it has doubted from a time in which no reactor had the meter.
    vacant: Option<N>,
    /// Since `former`, the new meter has advanced for nobody.
    has_advanced_unclaimed: bool,
    /// After a change of meter: the old one's `high` and `largest_rise`, and the new one's first reading.
    former: Option<(N, Size, N)>,
    /// In waves of format 1, the newest date of any reading.
    pub newest_ms: Option<u64>,
    stretch: DialStretch,
}

/// The readings since the last mark.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct DialStretch {
    largest_rise: Size,
    /// Not all were rises within reach.
    is_uneven: bool,
}

/// The fields of a [`OldDial`] in format 2.
pub(super) type SavedDial<N> = (Option<N>, f64, Option<(u64, N)>, Option<(N, f64, N)>, Option<u64>);

/// What it believes, for another register.
pub(super) type ToldDial =
    (Option<Value>, Size, Option<(u64, Value)>, [bool; 3], Option<Value>, Option<(Value, Size, Value)>);

/// The difference of two readings, which need not fit a value.
#[derive(Clone, Copy)]
struct OldRise<N> {
    from: N,
    to: N,
}

impl<N: Number> OldRise<N> {
    /// As one increment, or as the fewest that fit.
    fn count(mut self, at_ms: u64, add: &mut dyn FnMut(Increment<N>)) {
        let mut is_rest = false;
        loop {
            if let Some(value) = self.to.minus(self.from) {
                return add(Increment { at_ms, value, is_rest });
            }
            let (part, mut reached) = (if self.to > self.from { N::GREATEST } else { N::LEAST }, N::Sum::default());
            add(Increment { at_ms, value: part, is_rest: std::mem::replace(&mut is_rest, true) });
            reached.add(self.from);
            reached.add(part);
            self.from = reached.get().expect("it lies between two readings");
        }
    }
}

/// One reading, and the measures that it is held to.
type OldShown<N> = Step<N, Option<i64>>;

impl<N: Number> OldShown<N> {
    fn size(&self, OldRise { from, to }: OldRise<N>) -> Size {
        if self.rule_set > RuleSet::Two { Size::between(from, to) } else { Size::rounded_between(from, to) }
    }

    fn magnitude(&self, to: N) -> Size {
        self.size(OldRise { from: N::default(), to }).abs()
    }

    fn reach(&self, high: N, largest_rise: Size) -> Size {
        if largest_rise > Size::default() {
            return largest_rise.times(REACH_FACTOR);
        }
        self.magnitude(N::from_int(FIRST_REACH)).max(self.magnitude(high).part(2))
    }

    /// The limit, or one such part of the dial if that is less.
    fn on_dial(&self, limit: Size, parts: u8) -> Size {
        self.tuning.map_or(limit, |dial| limit.min(self.magnitude(N::from_int(dial)).part(parts)))
    }

    fn is_on_dial(&self, shows: N) -> bool {
        self.tuning.is_none_or(|dial| (N::default()..N::from_int(dial)).contains(&shows))
    }

    /// How far the dial turns from one reading to another, through 0 if it has a rollover, if that is within the limit.
    fn turn(&self, from: N, to: N, limit: Size) -> Option<OldRise<N>> {
        let turn = match to >= from {
            true => OldRise { from, to },
            // An earlier `rollover` may have left a reading that this dial cannot show.
            false if self.rule_set > RuleSet::Two && !(self.is_on_dial(from) && self.is_on_dial(to)) => return None,
            false => OldRise { from: N::from_int(-self.tuning?), to: to.minus(from)? },
        };
        (self.size(turn) <= limit).then_some(turn)
    }
}

impl<N: Number> OldRule<N> for OldDial<N> {
    type Tuning = Option<i64>;
    type Increment = N;

    fn step(&mut self, shown: OldShown<N>, add: &mut dyn FnMut(Increment<N>)) {
        let (zero, Step { value: shows, at_ms, .. }) = (N::default(), shown);
        // A code for "no value" comes again unchanged, so a repeat confirms nothing.
        if !shown.is_on_dial(shows) || self.doubt.is_some_and(|(_, doubted)| doubted == shows) {
            return add(Increment::new(at_ms, zero));
        }
        let high = *self.high.get_or_insert(shows);
        let (doubt, reach) = (self.doubt.take(), shown.reach(high, self.largest_rise));
        let (none, usual) = (OldRise { from: shows, to: shows }, self.largest_rise.times(RETURN_FACTOR));
        let rise_to = |to| shown.turn(high, to, shown.on_dial(reach, 2));
        let rise = rise_to(shows).filter(|_| shows >= high || shows != zero);
        if let Some(rise) = rise.filter(|_| !self.is_rather_a_return(shown, high)) {
            return self.advance(shown, if self.is_behind { none } else { rise }, add);
        }
        self.stretch.is_uneven = true;
        let dip_max = match (shows < high, shown.magnitude(high)) {
            (true, size) => reach.max(size.part(DIP_PARTS)).min(size.under_half()),
            (false, _) => shown.on_dial(reach, DIP_PARTS),
        };
        let leads_here = |from: N| from < shows && shown.size(OldRise { from, to: shows }) <= usual;
        let doubt = self.vacant.filter(|&from| leads_here(from)).map(|from| (at_ms, from)).or(doubt);
        // Unseen, the dial may have gone round or been replaced. So that goes for a new meter, until the old one is back.
        let is_next = doubt.is_some_and(|(_, from)| leads_here(from));
        let may_be_new = |fall| self.is_behind && (shown.tuning.is_some() || is_next || shown.size(fall) > usual);
        if rise.is_none() && shown.turn(shows, high, dip_max).is_some_and(|fall| !may_be_new(fall)) {
            return add(Increment::new(at_ms, zero));
        }
        if let Some((old_high, largest_rise, start)) = self.former.filter(|_| self.is_near_former(shown, high)) {
            // The old meter is back, so it was a long dip, and what that added is taken back.
            // If nobody has counted some of that, it only goes on from here.
            let (is_behind, stretch) = (self.has_advanced_unclaimed, self.stretch.clone());
            *self = Self { high: Some(old_high), largest_rise, is_behind, stretch, ..Self::default() };
            if !is_behind {
                OldRise { from: high, to: start }.count(at_ms, add);
            }
            return self.step(shown, add);
        }
        let confirmed = doubt.filter(|&(_, doubted)| doubted < shows).and_then(|(doubted_ms, doubted)| {
            let (jump, rise) = (OldRise { from: high, to: doubted }, OldRise { from: doubted, to: shows });
            let goes_on = match doubted > high {
                true => shown.size(rise) <= shown.size(jump).times(REACH_FACTOR),
                false => shows < high,
            };
            goes_on.then_some((doubted_ms, doubted, (doubted > high).then_some(jump), rise))
        });
        let Some((doubted_ms, doubted, jump, rise)) = confirmed else {
            self.doubt = Some((at_ms, shows));
            self.vacant = (self.is_behind && shown.is_unclaimed).then_some(shows).or(self.vacant);
            self.is_unclaimed |= shown.is_unclaimed && shows > high;
            return add(Increment::new(at_ms, zero));
        };
        // After unseen readings, only a usual rise shows that the doubted one was good.
        let rise = if self.is_behind && shown.size(rise) > usual { none } else { rise };
        match jump.or_else(|| rise_to(doubted)) {
            Some(_) if self.is_unclaimed || self.is_behind => {}
            Some(jump) => jump.count(doubted_ms, add),
            None => (self.former, self.has_advanced_unclaimed) = (Some((high, self.largest_rise, rise.from)), false),
        }
        self.advance(shown, rise, add);
    }

    fn open_ms(&self) -> Option<u64> {
        self.high.and(self.doubt).map(|(at_ms, _)| at_ms)
    }

    fn stands_at(&self, value: N) -> bool {
        self.high == Some(value)
    }

    fn after_vacancy(&self) -> Option<Self> {
        Some(Self { is_behind: true, doubt: None, vacant: None, stretch: DialStretch::default(), ..self.clone() })
    }

    fn begin_stretch(&mut self) {
        self.stretch = DialStretch::default();
    }

    /// A reading that fills a gap lowers the largest rise for good, which makes no difference to rises within reach.
    fn skip(&self, was: &Self, end: &Self) -> Option<Self> {
        let is_alike = *self == Self { largest_rise: self.largest_rise, ..was.clone() } && self.former.is_none();
        let is_even = !end.stretch.is_uneven && end.stretch.largest_rise <= self.largest_rise.times(REACH_FACTOR);
        let largest_rise = self.largest_rise.max(end.stretch.largest_rise);
        (is_alike && is_even).then(|| Self { largest_rise, ..end.clone() })
    }
}

impl<N: Number> OldDial<N> {
    pub fn of_format_1(shows: N, newest_ms: Option<u64>) -> Self {
        Self { high: Some(shows), newest_ms, ..Self::default() }
    }

    pub fn of_format_2((high, largest_rise, doubt, former, newest_ms): SavedDial<N>) -> Self {
        let former = former.map(|(high, largest_rise, start)| (high, Size::Rounded(largest_rise), start));
        Self { high, largest_rise: Size::Rounded(largest_rise), doubt, former, newest_ms, ..Self::default() }
    }

    pub fn told(self, value: impl Fn(N) -> Value) -> ToldDial {
        let former = self.former.map(|(high, rise, start)| (value(high), rise, value(start)));
        (
            self.high.map(&value),
            self.largest_rise,
            self.doubt.map(|(at_ms, it)| (at_ms, value(it))),
            [self.is_unclaimed, self.is_behind, self.has_advanced_unclaimed],
            self.vacant.map(&value),
            former,
        )
    }

    pub fn as_told(
        (high, largest_rise, doubt, [is_unclaimed, is_behind, has_advanced_unclaimed], vacant, former): ToldDial,
        number: impl Fn(Value) -> N,
    ) -> Self {
        let former = former.map(|(high, rise, start)| (number(high), rise, number(start)));
        let doubt = doubt.map(|(at_ms, it)| (at_ms, number(it)));
        let [high, vacant] = [high, vacant].map(|it| it.map(&number));
        Self {
            high,
            largest_rise,
            doubt,
            is_unclaimed,
            is_behind,
            vacant,
            has_advanced_unclaimed,
            former,
            ..Self::default()
        }
    }

    fn is_near_former(&self, shown: OldShown<N>, high: N) -> bool {
        self.former.is_some_and(|(from, largest_rise, _)| {
            shown.value > high && shown.size(OldRise { from, to: shown.value }).abs() <= shown.reach(from, largest_rise)
        })
    }

    /// Bad readings that pass for a new meter widen the reach, and may so bring the old meter's next reading within it.
    fn is_rather_a_return(&self, shown: OldShown<N>, high: N) -> bool {
        self.former.is_some_and(|(old_high, old_rise, start)| {
            let [rise, from_old] = [high, old_high].map(|from| shown.size(OldRise { from, to: shown.value }));
            let is_proven = shown.size(OldRise { from: start, to: high }) > self.largest_rise.times(PROVEN_RISES);
            let is_likelier = from_old.abs() < rise && rise > old_rise.times(RETURN_FACTOR);
            shown.rule_set > RuleSet::Two && !is_proven && is_likelier && self.is_near_former(shown, high)
        })
    }

    fn advance(&mut self, shown: OldShown<N>, rise: OldRise<N>, add: &mut dyn FnMut(Increment<N>)) {
        (self.high, self.is_unclaimed, self.is_behind, self.vacant) = (Some(shown.value), false, false, None);
        for largest in [&mut self.largest_rise, &mut self.stretch.largest_rise] {
            *largest = largest.max(shown.size(rise));
        }
        self.former.take_if(|&mut (old_high, ..)| shown.value >= old_high);
        self.has_advanced_unclaimed = self.former.is_some() && (self.has_advanced_unclaimed || shown.is_unclaimed);
        rise.count(shown.at_ms, add);
    }
}
