//! How finely a running total must tell its amounts.

use super::Mapping;
use super::deferred::{Deferred, Deferring, Derivation};
use super::mapping::StandingMapping;
use crate::engine::keyed::{Amounts, FedRun, KeyedWave, PlacedKey, Run};
use crate::engine::metering::batches::Batches;
use crate::engine::metering::periods::Calendar;
use crate::engine::metering::pile::quarter_hour_of;
use crate::engine::metering::prices::Version;
use crate::engine::plain::Edges;
use crate::model::source::expiry::DAY_MS;
use crate::types::piece::{Arrival, Original, Piece};
use crate::types::traits::Purpose;
use crate::{Data, ExactSum, Feed, Graph, IntSum, Number, RuleSet, SignalId, Sort};
use itertools::Itertools;
use std::cell::{Cell, RefCell, RefMut};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// Gives the times around one whose amounts may be told as one sum. `None` if each amount must stay as it is.
pub(crate) type Bounds<'a> = Option<&'a dyn Fn(u64) -> Range<u64>>;

/// What the readers of a total need, before and after the latest edit, also through others that pass its amounts on.
#[derive(Default)]
pub(crate) struct Grain {
    /// Some reader takes its amounts.
    pub is_wanted: bool,
    /// Some reader can tell them from their sum over any time.
    pub is_each: bool,
    /// No edit has one date for dated amounts and another for undated ones.
    pub has_one_time: bool,
    /// Each with the time before which no amount reaches its reader.
    calendars: Vec<(u64, Calendar)>,
    cuts: Vec<u64>,
    /// Some calendar keeps bounds that its zone's present rules do not tell.
    is_by_quarter_hours: bool,
    /// Some invoice goes by the quarter hours of a group.
    pub has_fine_lines: bool,
    /// The readers that group by a mapping, and those.
    grouping: Vec<SignalId>,
    mappings: Vec<Mapping>,
    /// Stretches that have been asked for, by their end, and some of those by the hour that was asked for.
    known: RefCell<BTreeMap<u64, u64>>,
    recent: Box<[Cell<(u64, u64)>]>,
    /// Room for a [`Summing`].
    sums: RefCell<Vec<(u64, i64)>>,
}

/// Tells runs as sums, where that takes no search and cuts no step.
pub(crate) struct Summing<'a> {
    grain: &'a Grain,
    mappings: Vec<StandingMapping<'a>>,
    /// The one that was asked for last. Most runs of a wave lie in the same.
    stretch: Range<u64>,
    /// Of the last run, each with its time.
    only: [(u64, i64); 1],
    sums: RefMut<'a, Vec<(u64, i64)>>,
}

/// Those of one run.
pub(crate) struct Sums<'a> {
    /// Each with the time of its first step.
    pub all: &'a mut [(u64, i64)],
    last_stretch: Range<u64>,
}

impl Sums<'_> {
    /// Its only int, if no reader can tell that from a sum of the same key at this time.
    #[inline(always)]
    pub fn alike(&self, time_ms: u64) -> Option<i64> {
        if let [(_, int)] = *self.all { self.last_stretch.contains(&time_ms).then_some(int) } else { None }
    }

    /// `None` if that overflows.
    #[inline(always)]
    pub fn added_to(&self, int: i64) -> Option<i64> {
        self.all.iter().try_fold(int, |sum, &(_, more)| sum.checked_add(more))
    }
}

impl Summing<'_> {
    /// `sum` gives that of some steps.
    #[inline(always)]
    pub fn of(
        &mut self,
        key: PlacedKey,
        run: Run,
        sum: impl Fn(Run, Range<usize>) -> Option<i128>,
    ) -> Option<Sums<'_>> {
        if self.uncut_since(key, run.times())?.is_none() {
            return self.by_stretches(run, &sum);
        }
        self.only = [(run.start_ms, sum(run, 0..run.ints.len())?.try_into().ok()?)];
        Some(Sums { all: &mut self.only, last_stretch: self.stretch.clone() })
    }

    /// The same for its own ints.
    #[inline(always)]
    pub fn of_ints(&mut self, key: PlacedKey, fed: FedRun) -> Option<Sums<'_>> {
        let Some((_, total)) = self.uncut_since(key, fed.times())?.zip(fed.total()) else {
            return self.by_stretches(fed.run(), &|run, steps| Some(run.steps(steps).total()));
        };
        self.only = [(fed.times().start, total)];
        Some(Sums { all: &mut self.only, last_stretch: self.stretch.clone() })
    }

    /// `None` if the key's mappings take a search. Else the start of the last stretch, if the times lie in that.
    #[inline(always)]
    pub fn uncut_since(&self, key: PlacedKey, times: Range<u64>) -> Option<Option<u64>> {
        for mapping in &self.mappings {
            mapping.of(key, times.start)?;
        }
        Some((self.stretch.start <= times.start && times.end <= self.stretch.end).then_some(self.stretch.start))
    }

    #[inline(never)]
    fn by_stretches(&mut self, run: Run, sum: &dyn Fn(Run, Range<usize>) -> Option<i128>) -> Option<Sums<'_>> {
        (!self.grain.is_each).then_some(())?;
        self.sums.clear();
        let mut step = 0;
        while step < run.ints.len() {
            let time_ms = run.time_ms(step);
            self.stretch = self.grain.stretch(time_ms);
            let end = Some(run.steps_in(&(0..self.stretch.end)).end).filter(|&end| end > step)?;
            self.sums.push((time_ms, sum(run, step..end)?.try_into().ok()?));
            step = end;
        }
        Some(Sums { all: &mut self.sums, last_stretch: self.stretch.clone() })
    }
}

const RECENT_LEN: usize = 1024;
const KNOWN_MAX: usize = 100_000;
const SUMMED_MS_MAX: u64 = 400 * DAY_MS;

impl Grain {
    /// Of any total, also a plain one or one that gathers. The graph has been settled.
    pub fn of(wave: KeyedWave, total: SignalId) -> Self {
        let graph = wave.graph();
        let (grain, readers) = Self::of_readers(graph, total);
        let cuts = match graph.rule_set() >= RuleSet::Five && !graph.gathers(total) {
            true => readers.into_iter().flat_map(|reader| cuts_of(graph, reader)).sorted().dedup().collect(),
            false => graph.cuts().to_vec(),
        };
        let mappings = grain.grouping.iter().map(|&reader| Mapping::of(wave, reader)).collect();
        let recent = vec![Cell::default(); RECENT_LEN].into();
        Self { recent, cuts, mappings, has_one_time: graph.has_one_time(), ..grain }
    }

    /// As far as the graph alone tells it, with all the readers that it goes by.
    pub fn of_readers(graph: &Graph, total: SignalId) -> (Self, Vec<SignalId>) {
        let mut grain = Self::default();
        // Each with whether it lies beyond a reactor that gathers, and from when amounts reach it.
        let (mut unvisited, mut seen) = (vec![(total, graph.gathers(total), 0)], BTreeSet::new());
        while let Some((id, is_gathered, from_ms)) = unvisited.pop() {
            grain.is_each |= graph.feeds_a_join(id);
            for &reader in graph.readers(id).iter().filter(|&&reader| takes_amounts(graph, reader, id)) {
                grain.is_wanted = true;
                let (traits, has_price) =
                    (graph.setup(reader).kind.traits, graph.read_over_time(reader).next().is_some());
                // A quotient's growth between two bounds follows from the sums before them, which a group keeps.
                let rounds = (graph.divides(reader) && !is_gathered)
                    || (traits.weights.is_some() && graph.value_type(reader) == f64::TYPE);
                let has_fine_lines = graph.purposes(reader).any(|named| named == (id, Purpose::EachAmount));
                // One key's runs are shorter than their sums by quarter hour, but those of a whole group are not.
                match graph.gathers(total) && graph.rule_set() >= RuleSet::Seven {
                    true => grain.has_fine_lines |= has_fine_lines,
                    false => grain.is_each |= has_fine_lines,
                }
                let from_ms =
                    if graph.rule_set() >= RuleSet::Five { from_ms.max(wired_from_ms(graph, reader, id)) } else { 0 };
                match traits.sort {
                    _ if !seen.insert((reader, is_gathered, from_ms)) => {}
                    Sort::Following => grain.add_calendars(graph, reader, from_ms),
                    // A group's sums cannot be cut later, when its own mapping changes.
                    Sort::Relaying if graph.gathers(reader) && !(has_price && is_gathered) => {
                        grain.grouping.extend(has_price.then_some(reader));
                        unvisited.push((reader, true, from_ms));
                    }
                    Sort::Adding | Sort::Relaying if !has_price && !rounds => {
                        unvisited.push((reader, is_gathered, from_ms))
                    }
                    _ => grain.is_each = true,
                }
            }
        }
        (grain, seen.into_iter().map(|(reader, ..)| reader).collect())
    }

    fn add_calendars(&mut self, graph: &Graph, reader: SignalId, from_ms: u64) {
        for dated in [graph.dated_before(), graph.dated()] {
            self.calendars.extend(Calendar::in_graph(graph, dated, reader).map(|calendar| (from_ms, calendar)));
        }
        self.is_by_quarter_hours |= graph.setup(reader).zone_updates > 0;
    }

    /// Whether a group passes on this piece as it is.
    #[inline]
    pub fn keeps(&self, piece: &Piece) -> bool {
        // An invoice must see that nobody knows a lump's quarter hour. A long span would only become very many sums.
        let is_blurred =
            || matches!(piece.original, Original::Lump(_)) && quarter_hour_of(piece.at_ms).end < piece.until_ms;
        self.is_each || (self.has_fine_lines && (piece.until_ms - piece.at_ms > SUMMED_MS_MAX || is_blurred()))
    }

    /// The times around this one that no reader's calendar or wiring cuts.
    #[inline(always)]
    pub fn stretch(&self, time_ms: u64) -> Range<u64> {
        let recent = &self.recent[(time_ms >> 22) as usize % RECENT_LEN];
        if !(recent.get().0..recent.get().1).contains(&time_ms) {
            recent.set(self.search(time_ms));
        }
        recent.get().0..recent.get().1
    }

    #[inline(never)]
    fn search(&self, time_ms: u64) -> (u64, u64) {
        let known = self.known.borrow().range(time_ms + 1..).next().map(|(&end_ms, &start_ms)| start_ms..end_ms);
        let stretch = known.filter(|known| known.start <= time_ms).unwrap_or_else(|| self.find(time_ms));
        (stretch.start, stretch.end)
    }

    pub fn summing<'a>(&'a self, wave: KeyedWave<'a>) -> Summing<'a> {
        let mappings = self.mappings.iter().take_while(|_| !self.is_each).map(|it| it.standing(wave)).collect();
        Summing { grain: self, mappings, stretch: 0..0, only: Default::default(), sums: self.sums.borrow_mut() }
    }

    fn find(&self, time_ms: u64) -> Range<u64> {
        let next = self.cuts.partition_point(|&cut_ms| cut_ms <= time_ms);
        let uncut = *self.cuts[..next].last().unwrap_or(&0)..*self.cuts.get(next).unwrap_or(&u64::MAX);
        let periods = self.calendars.iter().map(|&(from_ms, ref calendar)| {
            if time_ms < from_ms { 0..from_ms } else { common(from_ms..u64::MAX, period_of(calendar, time_ms)) }
        });
        let stretch = periods
            .chain((self.is_by_quarter_hours || self.has_fine_lines).then(|| quarter_hour_of(time_ms)))
            .fold(uncut, common);
        let mut known = self.known.borrow_mut();
        if known.len() >= KNOWN_MAX {
            known.clear();
        }
        known.insert(stretch.end, stretch.start);
        stretch
    }

    /// Gives one key's bounds, which include its changes of mapping, before and after the open wave.
    pub fn with_bounds<T>(&self, wave: KeyedWave, key: u64, work: impl FnOnce(Bounds) -> T) -> T {
        let unmoved = Cell::new((0, 0));
        let bounds = |time_ms: u64| {
            if !(unmoved.get().0..unmoved.get().1).contains(&time_ms) {
                let versions = self.mappings.iter().flat_map(|it| [(it, Version::Former), (it, Version::Present)]);
                let times =
                    versions.map(|(it, version)| it.at(wave, key, time_ms, version).times).fold(0..u64::MAX, common);
                unmoved.set((times.start, times.end));
            }
            common(self.stretch(time_ms), unmoved.get().0..unmoved.get().1)
        };
        work(if self.is_each { None } else { Some(&bounds) })
    }
}

/// One reactor's share of the graph's [cuts](Graph::cuts).
fn cuts_of(graph: &Graph, id: SignalId) -> impl Iterator<Item = u64> {
    let wires = [graph.dated_before(), graph.dated()].into_iter().flat_map(move |dated| dated.wires(id));
    let bounds = wires.flat_map(|wire| [wire.from_ms, wire.until_ms, wire.undated.start, wire.undated.end]);
    bounds.chain(graph.restated(id).iter().map(|&(_, from_ms)| from_ms))
}

/// The first time of which the reader takes amounts of this input, before or after the latest edit.
fn wired_from_ms(graph: &Graph, reader: SignalId, input: SignalId) -> u64 {
    let wires = [graph.dated_before(), graph.dated()].into_iter().flat_map(|dated| dated.wires(reader));
    let times = wires.filter(|wire| wire.input == input).flat_map(|wire| [wire.from_ms..wire.until_ms, wire.undated]);
    times.filter(|times| !times.is_empty()).map(|times| times.start).min().unwrap_or(0)
}

pub(crate) fn takes_amounts(graph: &Graph, reader: SignalId, id: SignalId) -> bool {
    let is_wired =
        || [graph.dated_before(), graph.dated()].iter().any(|it| it.wires(reader).iter().any(|it| it.input == id));
    // Version 4 told each amount to any kind of a user's, though one that reads only a value hears none.
    let is_heard = || {
        graph.rule_set() < RuleSet::Five
            || Edges::of(graph, reader).edges.iter().any(|edge| edge.signal == Some(id) && edge.hears.amounts)
    };
    let reads_updates = |(input, port): (_, &crate::model::kinds::Port)| {
        input == id
            && (port.reads_each_update
                || (graph.has_own_kind(reader) && is_heard())
                || graph.setup(reader).kind.traits.counts_updates)
    };
    let is_fed = graph.feed(reader, id) == Feed::Amounts;
    is_fed && ((graph.has_dated_wiring(reader) && is_wired()) || graph.ported(reader).any(reads_updates))
}

/// A time that no calendar has is an error for its reader, whatever the bounds.
pub(super) fn period_of(calendar: &Calendar, time_ms: u64) -> Range<u64> {
    // A reader has no periods before its wiring.
    if time_ms < calendar.first_ms {
        0..calendar.first_ms
    } else {
        calendar.around(time_ms).unwrap_or(time_ms..u64::MAX)
    }
}

pub(crate) fn common(one: Range<u64>, other: Range<u64>) -> Range<u64> {
    one.start.max(other.start)..one.end.min(other.end)
}

/// How a [`Teller`] that has bounds tells undated amounts.
#[derive(Clone, Copy, PartialEq)]
enum Undated {
    Each,
    ByWave,
    /// No reader can tell one that lies at its wave's time from a dated one. The others go by wave.
    AsDated,
}

/// Tells one key's amounts. Those that follow each other between two bounds become one sum, which lies at the time of the first.
pub(crate) struct Teller<'a, N: Number> {
    key: u64,
    bounds: Bounds<'a>,
    out: &'a mut Amounts,
    stretch: Range<u64>,
    first_ms: u64,
    /// Of the sum, if that is of one wave's undated amounts.
    arrival: Option<Arrival>,
    undated: Undated,
    sum: N::Sum,
    doubt: IntSum,
    total: N::Sum,
    excess: Option<Excess>,
}

/// While a [`Teller`] keeps only a few amounts.
struct Excess {
    /// Of what it had told before.
    lens: [usize; 4],
    len_max: usize,
    is_reached: bool,
}

impl<'a, N: Number> Teller<'a, N> {
    pub fn new(key: u64, bounds: Bounds<'a>, out: &'a mut Amounts) -> Self {
        let ((sum, doubt, total, excess), undated) = (Default::default(), Undated::Each);
        Self { key, bounds, out, stretch: 0..0, first_ms: 0, arrival: None, undated, sum, doubt, total, excess }
    }

    pub fn bounds(&self) -> Bounds<'a> {
        self.bounds
    }

    /// If it tells each amount, it tells none of the next unless they are few. Tells whether that is so.
    pub(super) fn begin_deferring(&mut self, deferring: &Deferring, graph: &Graph) -> bool {
        let len_max = self.out.len().saturating_add(Batches::few_max(graph.rule_set()));
        let may_defer = self.bounds.is_none() && deferring.is_some();
        self.excess = may_defer.then(|| Excess { lens: self.out.lens(), len_max, is_reached: false });
        may_defer
    }

    /// Notes the recipe in their place, if they were not.
    pub(super) fn end_deferring(&mut self, deferring: &mut Deferring, recipe: impl FnOnce() -> Derivation) {
        if let Some((all, _)) = deferring.as_mut().zip(self.excess.take().filter(|it| it.is_reached)) {
            all.push(Deferred { key: self.key, recipe: recipe() });
        }
    }

    /// Whether it will tell none of so many further amounts, and so only adds them up.
    pub fn drops(&mut self, count: impl FnOnce() -> usize) -> bool {
        let Some(excess) = &mut self.excess else { return false };
        excess.is_reached = excess.is_reached || self.out.len() + count() > excess.len_max;
        let is_reached = excess.is_reached;
        self.drop_excess();
        is_reached
    }

    #[inline]
    fn drop_excess(&mut self) {
        if let Some(excess) = self.excess.as_mut().filter(|it| it.is_reached || self.out.len() > it.len_max) {
            excess.is_reached = true;
            self.out.truncate(excess.lens);
        }
    }

    /// From now on it sums undated amounts too. Those of a key's past may be of any number of waves.
    pub fn sum_undated(&mut self, graph: &Graph) {
        if self.bounds.is_some() && graph.rule_set() >= RuleSet::Six {
            self.undated = if graph.has_one_time() { Undated::AsDated } else { Undated::ByWave };
        }
    }

    /// Whether the piece must stay as it is.
    fn leaves_alone(&self, piece: &Piece) -> bool {
        self.bounds.is_none() || (piece.arrival.is_some() && (self.undated == Undated::Each || !piece.is_point()))
    }

    pub fn key(&self) -> u64 {
        self.key
    }

    pub fn amounts(&mut self, amounts: &Amounts) {
        amounts.runs().for_each(|run| self.run(run));
        amounts.pieces.iter().for_each(|piece| self.piece(piece));
        amounts.doubts.iter().for_each(|doubt| self.doubt(doubt));
    }

    pub fn run(&mut self, run: Run) {
        if self.bounds.is_none() {
            run.add_to::<N>(&mut self.total);
            self.out.push(run);
            return self.drop_excess();
        }
        self.cut(run, |sum, steps| run.steps(steps).add_to::<N>(sum), |step| run.piece(step));
    }

    /// Whether it tells only sums of ints, so that nobody sees where it has cut an amount.
    pub fn adds_up(&self) -> bool {
        N::IS_EXACT && self.bounds.is_some()
    }

    /// Each step times its price. `N` is `i64`, and `amount` gives a step as it is to be cut, unless it is nothing.
    pub fn priced_run(&mut self, run: Run, prices: &[i64], amount: impl Fn(usize) -> Option<Piece>) {
        let piece = |step: usize| amount(step).unwrap_or_else(|| run.piece(step)).times(prices[step]);
        let add = |sum: &mut N::Sum, steps: Range<usize>| {
            let cost = run.steps(steps.clone()).weighed(&prices[steps.clone()]);
            match cost.and_then(|cost| N::sum_of_tally(|| cost)) {
                Some(cost) => sum.add_sum(&cost),
                None => steps.for_each(|step| piece(step).add_to::<N>(sum)),
            }
        };
        let steps = (0..prices.len()).filter(|&step| run.ints[step] != 0 && prices[step] != 0);
        match self.bounds.is_some() {
            true => self.cut(run, add, piece),
            false if self.drops(|| steps.clone().count()) => add(&mut self.total, 0..prices.len()),
            false => steps.for_each(|step| self.piece(&piece(step))),
        }
    }

    /// Takes the steps between two bounds together, and one that a bound cuts as a piece.
    fn cut(&mut self, run: Run, add: impl Fn(&mut N::Sum, Range<usize>), piece: impl Fn(usize) -> Piece) {
        let mut step = 0;
        while step < run.ints.len() {
            self.move_to(run.time_ms(step));
            let end = run.steps_in(&(0..self.stretch.end)).end;
            if end > step {
                add(&mut self.sum, step..end)
            } else {
                self.piece(&piece(step))
            }
            step = end.max(step + 1);
        }
    }

    pub fn piece(&mut self, piece: &Piece) {
        crate::types::work::step();
        if self.leaves_alone(piece) {
            piece.add_to::<N>(&mut self.total);
            self.out.pieces.push(piece.clone());
            return self.drop_excess();
        }
        self.each_part(piece, |teller, part| part.add_to::<N>(&mut teller.sum));
    }

    pub fn doubt(&mut self, doubt: &Piece) {
        if self.leaves_alone(doubt) {
            self.out.doubts.push(doubt.clone().of_key(self.key));
            return self.drop_excess();
        }
        self.each_part(doubt, |teller, part| part.add_to::<i64>(&mut teller.doubt));
    }

    fn each_part(&mut self, piece: &Piece, add: impl Fn(&mut Self, Piece)) {
        let is_like_dated = || self.undated == Undated::AsDated && piece.window() == piece.wired_times();
        if piece.arrival.is_some() && !is_like_dated() {
            if (self.arrival, self.first_ms) != (piece.arrival, piece.at_ms) {
                self.flush();
                (self.stretch, self.first_ms, self.arrival) = (0..0, piece.at_ms, piece.arrival);
            }
            return add(self, piece.clone());
        }
        let mut from_ms = piece.from_ms;
        while from_ms < piece.to_ms {
            self.move_to(from_ms);
            piece.clip(from_ms..self.stretch.end).into_iter().for_each(|part| add(self, part));
            from_ms = self.stretch.end;
        }
    }

    #[inline]
    fn move_to(&mut self, time_ms: u64) {
        if let Some(bounds) = self.bounds.filter(|_| !self.stretch.contains(&time_ms)) {
            self.flush();
            (self.stretch, self.first_ms, self.arrival) = (bounds(time_ms), time_ms, None);
        }
    }

    fn flush(&mut self) {
        let (key, start_ms, sum) = (self.key, self.first_ms, std::mem::take(&mut self.sum));
        let arrival = self.arrival;
        let place = || Piece { key, arrival, ..Piece::point(start_ms, 0) };
        self.total.add_sum(&sum);
        match as_int::<N>(&sum).filter(|_| arrival.is_none()) {
            Some(int) => self.out.push_sum(key, start_ms, int),
            None => Piece::of_sum::<N>(&place(), &sum, |piece| self.out.pieces.push(piece)),
        }
        if self.doubt != IntSum::default() {
            Piece::of_sum::<i64>(&place(), &std::mem::take(&mut self.doubt), |doubt| self.out.doubts.push(doubt));
        }
    }

    /// Gives the sum of all that it has taken.
    pub fn finish(mut self) -> N::Sum {
        self.flush();
        self.total
    }
}

/// `None` for floats, and for a sum that fits no value.
#[inline]
pub(super) fn as_int<N: Number>(sum: &N::Sum) -> Option<i64> {
    let number = N::IS_EXACT.then(|| sum.get().ok())??;
    if let crate::types::piece::Scalar::Int(int) = number.into() { Some(int) } else { None }
}

/// The inverse of [`as_int`].
pub(super) fn sum_of<N: Number>(int: i64) -> N::Sum {
    N::sum_of_tally(|| int.into()).expect("only a sum of ints is an int")
}
