//! Which readings of a cumulative meter are believed, and the rises between them.

use super::calendar::QUARTER_MS;
use super::tracks::Quantity;
use crate::oracle::number::Number;
use crate::oracle::revised::Revised;

/// Of a new meter that turns out to be none, so many rises are deleted. More are offset by one amount.
const DELETED_MAX: usize = 16;

type Rises = Revised<Quantity>;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Face {
    pub rollover: Option<Number>,
    pub is_net: bool,
    pub is_float: bool,
}

impl Face {
    fn lacks(self, value: Number) -> bool {
        self.rollover.is_some_and(|all| Number::ZERO.exceeds(value) || !all.exceeds(value))
    }

    /// How far it turns forward from one value to the other.
    fn turn(self, from: Number, to: Number) -> Option<Number> {
        if from.exceeds(to) { Some(to - from + self.rollover?) } else { Some(to - from) }
    }

    /// The same, if that is within the limit and this part of the dial.
    fn turn_within(self, from: Number, to: Number, limit: f64, part: f64) -> Option<Number> {
        let limit = limit.min(self.rollover.map_or(f64::INFINITY, |all| all.as_f64() / part));
        self.turn(from, to).filter(|turn| turn.as_f64() <= limit)
    }

    /// How it gets from one value to the other, if it can.
    fn way(self, from: &Quantity, to: &Quantity) -> Option<Number> {
        if self.is_net { Some(self.swing(from.value, to.value)) } else { self.turn(from.value, to.value) }
    }

    /// Whether that is over a fifth of a net dial.
    fn is_far(self, swing: Number) -> bool {
        self.is_net && self.rollover.is_some_and(|all| 5.0 * size(swing) > all.as_f64())
    }

    /// The shorter way round.
    fn swing(self, from: Number, to: Number) -> Number {
        match (self.rollover, (to - from).as_f64()) {
            (Some(all), plain) if 2.0 * plain > all.as_f64() => to - from - all,
            (Some(all), plain) if 2.0 * plain <= -all.as_f64() => to - from + all,
            _ => to - from,
        }
    }
}

/// The last reading that was believed, the fastest rise in a quarter hour, and the fewest quarter hours between two.
#[derive(Clone, Copy)]
struct Belief {
    high: Quantity,
    pace: f64,
    step: f64,
}

impl Belief {
    /// So many times the largest rise.
    fn rises(&self, times: f64) -> f64 {
        if self.pace > 0.0 { self.pace * (times * self.step) } else { 0.0 }
    }

    fn near(&self) -> f64 {
        self.reach(&self.high)
    }

    fn reach(&self, to: &Quantity) -> f64 {
        let quarters = quarters(&self.high, to);
        match self.pace > 0.0 {
            true => self.pace * (100.0 * self.step).max(10.0 * quarters),
            false => (10_000.0 * (quarters / 96.0).floor().max(1.0)).max(size(self.high.value) / 2.0),
        }
    }
}

#[derive(Clone)]
pub struct Dial {
    belief: Option<Belief>,
    /// The first and the last reading that have shown a doubted value.
    doubt: Option<[Quantity; 2]>,
    /// The newest reading is one that the dial cannot show, or a removal.
    is_off: bool,
    /// The meter before this one, this one's start, and how many rises there were then, unless an estimate has counted since.
    former: Option<Box<(Belief, Quantity, Option<usize>)>>,
    /// The last estimate that has counted since the reading of its belief.
    estimate: Option<Quantity>,
    /// Its belief is in an estimate too, which may be of a meter that was taken out.
    may_be_exchanged: bool,
    /// Its belief is in an expired reading that nothing has judged, and from which none has gone on.
    is_unproven: bool,
    /// The time of such a reading, once two others have gainsaid it.
    pub given_up_ms: Option<u64>,
}

fn quarters(from: &Quantity, to: &Quantity) -> f64 {
    (to.at.date_ms.saturating_sub(from.at.date_ms) / QUARTER_MS).max(1) as f64
}

fn size(number: Number) -> f64 {
    number.as_f64().abs()
}

fn add_rise(rises: &mut Rises, value: Number, from: &Quantity, to: &Quantity) {
    let at = if from.at.is_dated() && to.at.is_dated() { from.at } else { to.at };
    if !value.is_zero() {
        rises.push(Quantity { at, length_ms: to.at.time_ms - at.time_ms, value, is_rise: true });
    }
}

impl Dial {
    pub fn new() -> Self {
        Self {
            belief: None,
            doubt: None,
            is_off: false,
            former: None,
            estimate: None,
            may_be_exchanged: false,
            is_unproven: false,
            given_up_ms: None,
        }
    }

    pub fn removed() -> Self {
        Self { is_off: true, ..Self::new() }
    }

    /// After the `last` reading that has expired. Of what another face has made of those, it keeps only the belief.
    pub fn after(
        former: Option<Self>,
        face: Face,
        (last, is_estimate): (Quantity, bool),
        is_reading: impl Fn(Number) -> bool,
    ) -> Self {
        let (former, can_show) =
            (former.filter(|it| !it.is_unproven), |it: &Quantity| is_reading(it.value) && !face.lacks(it.value));
        let belief = former.as_ref().and_then(|it| it.belief).filter(|it| can_show(&it.high));
        let former = belief.and(former).filter(|it| it.estimate.as_ref().is_some_and(can_show));
        let (estimate, may_be_exchanged) = former.map_or((None, false), |it| (it.estimate, it.may_be_exchanged));
        let mut dial = Self { belief, estimate, may_be_exchanged, ..Self::new() };
        if belief.is_none_or(|it| it.high.at != last.at) {
            dial.read(face, (last, is_estimate && belief.is_some()), &mut Rises::default());
        }
        Self { is_unproven: belief.is_none() && dial.belief.is_some(), ..dial }
    }

    /// Takes the third fastest of the rises between these readings as its pace.
    pub fn learn_pace(&mut self, face: Face, readings: &[Quantity]) {
        let shown = Vec::from_iter(readings.iter().filter(|it| !face.lacks(it.value)));
        let steps = shown.windows(2).map(|pair| (size(pair[1].value - pair[0].value), quarters(pair[0], pair[1])));
        let mut paces = Vec::from_iter(steps.clone().map(|(rise, quarters)| rise / quarters));
        paces.sort_by(|one, other| other.total_cmp(one));
        if let (Some(belief), Some(&pace)) = (&mut self.belief, paces.get(2).filter(|&&pace| pace > 0.0)) {
            (belief.pace, belief.step) = (pace, steps.map(|(_, quarters)| quarters).fold(f64::INFINITY, f64::min));
        }
    }

    /// The time of the last reading that was believed, if the newest is doubted or off the dial.
    pub fn doubted_from_ms(&self) -> Option<u64> {
        self.belief.filter(|_| self.is_off || self.doubt.is_some()).map(|belief| belief.high.at.date_ms)
    }

    /// Gives how far this reading has advanced it, and in what time.
    pub fn read(&mut self, face: Face, (reading, is_estimate): (Quantity, bool), rises: &mut Rises) -> (Number, u64) {
        let new = Quantity { value: reading.value.to_float_if(face.is_float), ..reading };
        let was_off = std::mem::replace(&mut self.is_off, face.lacks(new.value));
        let (Some(belief @ Belief { high, .. }), false) = (self.belief, self.is_off) else {
            if is_estimate && !self.is_off {
                (self.estimate, self.may_be_exchanged) = (Some(new), was_off);
            }
            return self.read_actual(face, new, rises).1;
        };
        let since = |from: &Quantity| new.at.date_ms.saturating_sub(from.at.date_ms);
        if is_estimate {
            if face.way(&high, &new).is_some_and(|whole| size(whole) > belief.reach(&new) || face.is_far(whole)) {
                return (Number::ZERO, 0);
            }
            let from = self.estimate.unwrap_or(high);
            let is_near =
                |it: &Number| face.is_net || face.rollover.is_none_or(|all| 2.0 * it.as_f64() <= all.as_f64());
            let Some(rise) = face.way(&from, &new).filter(is_near) else { return (Number::ZERO, 0) };
            add_rise(rises, rise, &from, &new);
            self.former.iter_mut().for_each(|former| former.2 = None);
            self.estimate = Some(new);
            return (rise, since(&from));
        }
        let Some(estimate) = self.estimate else { return self.read_actual(face, new, rises).1 };
        // What the estimates have added is offset, unless the dial stays where it was, or passes them on its way.
        let (count, ahead) = (rises.items().len(), face.way(&high, &estimate));
        add_rise(rises, Number::ZERO - ahead.unwrap_or_default(), &high, &estimate);
        let (from, added) = self.read_actual(face, new, rises);
        if from.is_none() && self.belief.is_some_and(|it| it.high == high) {
            rises.truncate(count);
            return added;
        }
        (self.estimate, self.may_be_exchanged) = (None, false);
        let passes = from == Some(high)
            && ahead.is_some_and(|ahead| if face.is_net { !face.is_far(added.0) } else { !ahead.exceeds(added.0) });
        let Some(rest) = face.way(&estimate, &new).filter(|_| passes) else { return added };
        rises.truncate(count);
        add_rise(rises, rest, &estimate, &new);
        (rest, since(&estimate))
    }

    /// Whether the reading of its belief leads nowhere, given the jump to a doubted value and the rise from that to the new one.
    fn gives_up(&self, belief: Belief, [first, last, new]: [&Quantity; 3], jump: Number, rise: Number) -> bool {
        let step = quarters(last, new);
        let paced = Belief { pace: size(rise) / step, step, ..belief };
        self.is_unproven || (self.may_be_exchanged && jump.as_f64() > belief.reach(first).max(paced.reach(first)))
    }

    /// The same as if there were no estimates. Also gives the reading that it has risen from.
    fn read_actual(&mut self, face: Face, new: Quantity, rises: &mut Rises) -> (Option<Quantity>, (Number, u64)) {
        match (self.belief, &mut self.doubt) {
            _ if self.is_off => {}
            (None, _) => self.belief = Some(Belief { high: new, pace: 0.0, step: f64::INFINITY }),
            (_, Some([_, last])) if (last.value - new.value).is_zero() => *last = new,
            (Some(belief), _) => {
                let judge = if face.is_net { Self::judge_both_ways } else { Self::judge };
                let believed = judge(self, face, belief, new, rises);
                self.is_unproven &= self.doubt.is_some();
                if let Some((from, rise)) = believed {
                    self.advance(from, new, rise, rises);
                    return (Some(from), (rise, new.at.date_ms.saturating_sub(from.at.date_ms)));
                }
            }
        }
        (None, (Number::ZERO, 0))
    }

    fn advance(&mut self, from: Quantity, high: Quantity, rise: Number, rises: &mut Rises) {
        add_rise(rises, rise, &from, &high);
        let quarters = quarters(&from, &high);
        let learn =
            |old: Belief| Belief { high, pace: old.pace.max(size(rise) / quarters), step: old.step.min(quarters) };
        self.belief = self.belief.map(learn);
        self.former.take_if(|former| !former.0.high.value.exceeds(high.value));
    }

    /// If the reading is believed, gives the one that it rises from, and by how much.
    fn judge(&mut self, face: Face, belief: Belief, new: Quantity, rises: &mut Rises) -> Option<(Quantity, Number)> {
        let (doubt, high, value) = (self.doubt.take(), belief.high.value, new.value);
        let is_lower = high.exceeds(value);
        let rise = face.turn_within(high, value, belief.reach(&new), 2.0).filter(|_| !(is_lower && value.is_zero()));
        let former = self.former.as_deref().copied();
        let near_former = former.filter(|(old, ..)| value.exceeds(high) && size(value - old.high.value) <= old.near());
        let is_return = near_former.is_some_and(|(old, start, _)| {
            (high - start.value).as_f64() <= belief.rises(3.0)
                && size(value - high) > size(value - old.high.value).max(old.rises(10.0))
        });
        let is_dip = match is_lower {
            true => size(high - value) <= belief.near().max(size(high) / 10.0) && size(high - value) < size(high) / 2.0,
            false => face.turn_within(value, high, belief.near(), 10.0).is_some(),
        };
        match rise {
            Some(rise) if !is_return => return Some((belief.high, rise)),
            None if is_dip => return None,
            _ => {}
        }
        if let Some((old, start, count)) = near_former {
            match count {
                Some(count) if rises.items().len() - count <= DELETED_MAX => rises.truncate(count),
                _ if start.at.is_dated() && belief.high.at.is_dated() => {
                    add_rise(rises, start.value - high, &start, &belief.high)
                }
                _ => add_rise(rises, start.value - high, &new, &new),
            }
            (self.belief, self.former) = (Some(old), None);
            return self.judge(face, old, new, rises);
        }
        let is_confirmed = |[Quantity { value: doubted, .. }, _]: &[Quantity; 2]| {
            let is_like_a_jump = size(value - *doubted) <= 100.0 * size(*doubted - high);
            value.exceeds(*doubted) && if doubted.exceeds(high) { is_like_a_jump } else { is_lower }
        };
        let Some([first, last]) = doubt.filter(is_confirmed) else {
            self.doubt = Some([new; 2]);
            return None;
        };
        let rollover = || face.turn_within(high, first.value, belief.reach(&first), 2.0);
        match first.value.exceeds(high).then(|| first.value - high).or_else(rollover) {
            _ if self.gives_up(belief, [&first, &last, &new], first.value - high, value - last.value) => {
                self.given_up_ms = Some(belief.high.at.date_ms)
            }
            Some(jump) => add_rise(rises, jump, &belief.high, &first),
            None => self.former = Some(Box::new((belief, last, Some(rises.items().len())))),
        }
        Some((last, value - last.value))
    }

    fn judge_both_ways(
        &mut self,
        face: Face,
        belief: Belief,
        new: Quantity,
        rises: &mut Rises,
    ) -> Option<(Quantity, Number)> {
        let (doubt, swing) = (self.doubt.take(), face.swing(belief.high.value, new.value));
        if size(swing) <= belief.reach(&new) && !(new.value.is_zero() && size(swing) > belief.rises(10.0)) {
            return Some((belief.high, swing));
        }
        let Some([first, last]) = doubt.filter(|[first, _]| size(face.swing(first.value, new.value)) < size(swing))
        else {
            self.doubt = Some([new; 2]);
            return None;
        };
        let jump = face.swing(belief.high.value, first.value);
        if self.gives_up(belief, [&first, &last, &new], jump, face.swing(last.value, new.value)) {
            self.given_up_ms = Some(belief.high.at.date_ms);
        } else if jump.exceeds(Number::ZERO) || size(jump) <= belief.reach(&first) {
            add_rise(rises, jump, &belief.high, &first);
        }
        Some((last, face.swing(last.value, new.value)))
    }
}
