//! Works out one key's amounts of any running total from the facts.

use super::costs::{Charging, Costs};
use super::doubts::lasting_doubt_in;
use super::grain::common;
use super::wiring::{Lead, Wiring};
use super::{Bounds, Teller};
use crate::engine::keyed::{Amounts, KeyedWave, PartView, SourcePart};
use crate::engine::metering::batches::Batches;
use crate::engine::metering::prices::Version;
use crate::engine::metering::quotient::{Divisions, place_of, placed};
use crate::engine::metering::tracks::Tracks;
use crate::engine::plain::taps::Supply;
use crate::engine::plain::{deeper, pieces, widen};
use crate::model::source::expiry::DAY_MS;
use crate::storage::store::Lost;
use crate::types::piece::{Factor, Original, Piece, Scalar};
use crate::{Data, ExactSum, IntSum, Number, RuleSet, SignalId, Sort, Tracking};
use itertools::Itertools;
use rustc_hash::FxHashMap;
use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;

pub(super) const ALWAYS: Range<u64> = 0..u64::MAX;

/// It holds only what follows from the graph. So it may be kept or made anew, and be used in a wave or between two.
#[derive(Default)]
pub(crate) struct Puller {
    wirings: RefCell<FxHashMap<SignalId, Arc<Wiring>>>,
    costs: RefCell<FxHashMap<SignalId, Costs>>,
    /// Before and after the latest edit.
    divisions: RefCell<FxHashMap<SignalId, Arc<[Divisions; 2]>>>,
    /// While it is in a sum that [joins paths](crate::Graph::joins_paths): what those behind it have given.
    joined: RefCell<Option<JoinedPulls>>,
}

/// A signal and some times, and whether it is only what the open wave has added to its amounts.
type PullName = (SignalId, Range<u64>, bool);
type JoinedPulls = FxHashMap<PullName, (Amounts, Lost)>;

/// What one pass learns of terms that come in batches.
#[derive(Default)]
pub(super) struct AmountsSurvey {
    /// Of the last batch that had any.
    pub terms: Vec<Piece>,
    /// One for each earlier batch.
    pub ends_ms: Vec<u64>,
    pub sum: IntSum,
    /// Such a term is found by one time and counts at another, so no time parts the terms.
    pub has_strays: bool,
}

impl AmountsSurvey {
    /// Gives the batch's terms.
    pub fn add(&mut self, batch: &Amounts) -> &[Piece] {
        if batch.step_count() + batch.pieces.len() == 0 {
            return &[];
        }
        self.ends_ms.extend(self.terms.iter().map(|term| term.from_ms).max());
        self.terms = Vec::from_iter(batch.each().map(placed));
        batch.add_to::<i64>(&mut self.sum);
        self.has_strays |= self.terms.iter().any(|term| term.window() != term.wired_times());
        &self.terms
    }
}

/// What a total divides in some times.
pub(super) struct Slice {
    pub times: Range<u64>,
    pub terms: Vec<Piece>,
    /// The sum of all that it divides after them.
    later: IntSum,
}

impl Slice {
    /// The numerator at its end, given that after the last term.
    pub fn numerator(&self, mut last: IntSum) -> IntSum {
        last.remove_sum(&self.later);
        last
    }
}

/// What is asked for.
#[derive(Clone)]
pub(crate) struct Sought<'a> {
    /// The one that has the key.
    pub part: PartView<'a>,
    pub key: u64,
    pub times: Range<u64>,
    pub bounds: Bounds<'a>,
}

impl Sought<'_> {
    pub(super) fn each(&self) -> Self {
        Self { bounds: None, ..self.clone() }
    }

    /// Gives `take` what the room has and what `pull` finds, batch by batch.
    pub fn in_batches<T>(
        &self,
        room: &mut Amounts,
        take: impl FnMut(&mut Amounts),
        pull: impl FnOnce(&mut Batches) -> T,
    ) -> T {
        Batches::run(room, Batches::len_max(self.part.wave.graph().rule_set()), take, pull)
    }

    /// Adds what `pull` finds to `out`, and of each full batch only its sums between the bounds.
    pub fn gather<T>(&self, out: &mut Amounts, pull: impl FnOnce(&mut Batches) -> T) -> T {
        let len_max = Batches::len_max(self.part.wave.graph().rule_set());
        if self.bounds.is_none() {
            return pull(&mut Batches::whole(out));
        }
        let take =
            |batch: &mut Amounts| if batch.len() < len_max { out.extend(batch) } else { self.add_up(batch, out) };
        self.in_batches(&mut Amounts::default(), take, pull)
    }

    fn add_up(&self, batch: &Amounts, out: &mut Amounts) {
        let (mut of_floats, mut uncut) = (Amounts::default(), Vec::new());
        let (mut ints, mut floats) = (self.teller::<i64>(out), self.teller::<f64>(&mut of_floats));
        batch.runs().for_each(|run| ints.run(run));
        for piece in &batch.pieces {
            match (&piece.original, piece.factor) {
                // Its reader must see whether a bound cuts it.
                (Original::Lump(_) | Original::Unknown, _) => uncut.push(piece.clone()),
                (Original::Even(Scalar::Int(_)) | Original::Divided(_), Factor::Int(_)) => ints.piece(piece),
                _ => floats.piece(piece),
            }
        }
        // A long one would be cut at each bound.
        let (short, long): (Vec<_>, Vec<_>) = batch.doubts.iter().partition(|it| it.to_ms - it.from_ms <= DAY_MS);
        short.into_iter().for_each(|doubt| ints.doubt(doubt));
        _ = (ints.finish(), floats.finish());
        out.pieces.extend(of_floats.pieces.into_iter().chain(uncut));
        out.doubts.extend(long.into_iter().cloned());
    }

    fn teller<'t, N: Number>(&'t self, out: &'t mut Amounts) -> Teller<'t, N> {
        let mut teller = Teller::new(self.key, self.bounds, out);
        teller.sum_undated(self.part.wave.graph());
        teller
    }
}

impl Puller {
    pub(super) fn wiring(&self, wave: KeyedWave, id: SignalId) -> Arc<Wiring> {
        self.wirings.borrow_mut().entry(id).or_insert_with(|| Wiring::of(wave.graph(), id).into()).clone()
    }

    pub(super) fn divisions(&self, wave: KeyedWave, id: SignalId) -> Arc<[Divisions; 2]> {
        let graph = wave.graph();
        let new = || [graph.dated_before(), graph.dated()].map(|dated| Divisions::of(graph, dated, id)).into();
        self.divisions.borrow_mut().entry(id).or_insert_with(new).clone()
    }

    /// Adds a total's amounts in the times, as they are after the open wave. Some may be summed between the bounds.
    /// Tells the times for which some are lost, or have lost their price.
    pub fn pull(&self, id: SignalId, sought: &Sought, out: &mut Batches) -> Lost {
        let is_keyed = sought.part.wave.graph().space(id).is_some();
        self.pull_lead(&Lead::whole(id, is_keyed), sought, out)
    }

    /// The same one by one.
    pub fn each_amount(&self, id: SignalId, sought: &Sought, each: &mut dyn FnMut(Piece)) {
        let take = |amounts: &mut Amounts| amounts.each().for_each(&mut *each);
        sought.in_batches(&mut Amounts::default(), take, |out| self.pull(id, sought, out));
    }

    /// The same for what a reactor takes of its inputs, by its wiring before the latest edit or after it.
    pub fn pull_inputs(&self, id: SignalId, version: Version, sought: &Sought, out: &mut Batches) -> Lost {
        let (wave, mut lost) = (sought.part.wave, Lost::default());
        widen(&mut lost.dated, Some(0..wave.graph().dated().removed_until_ms(id)), &sought.times);
        for lead in self.wiring(wave, id).leads(version) {
            join(&mut lost, self.pull_lead(lead, sought, out));
        }
        lost
    }

    pub(super) fn pull_lead(&self, lead: &Lead, sought: &Sought, out: &mut Batches) -> Lost {
        let times = common(lead.times(), sought.times.clone());
        if times.is_empty() {
            return Lost::default();
        }
        // A product of floats is rounded, so a sum of those is no product of a sum.
        let bounds = sought.bounds.filter(|_| !matches!(lead.tap.factor, Some(Scalar::Float(_))));
        let (sought, mut lost) = (Sought { times, bounds, ..*sought }, Lost::default());
        let pass = |uncut: &mut Amounts, out: &mut Amounts| match out.is_empty()
            && lead.leaves_alone(sought.key, uncut, &sought.times)
        {
            true => std::mem::swap(out, uncut),
            false => lead.pass(sought.key, uncut, &sought.times, out),
        };
        let behind = out.through(pass, |uncut| deeper(|| self.uncut(lead, &sought, uncut)));
        widen(&mut lost.dated, behind.dated, &common(lead.tap.dated.clone(), sought.times.clone()));
        widen(&mut lost.undated, behind.undated, &common(lead.tap.undated.clone(), sought.times));
        lost
    }

    /// It may add more than lies in the times.
    fn uncut(&self, &Lead { input: id, is_keyed, ref tap }: &Lead, sought: &Sought, out: &mut Batches) -> Lost {
        let (Sought { part, key, times, .. }, graph) = (sought.clone(), sought.part.wave.graph());
        let kept = if !is_keyed {
            part.wave.facts.own_amounts(id, tap.supply, times, &mut |piece| {
                out.pieces.push(piece);
                out.spill();
            })
        } else if graph.is_source(id) {
            part.source(id).map(|source| pull_source(source, tap.supply, key, times, part.wave.graph().rule_set(), out))
        } else if graph.shares_plain_amounts(id) && part.values(id).get(key).is_none() {
            Some(Lost::default())
        } else if graph.divides(id) {
            let numerator = part.ledger(id).expect("a total that divides has one").numerator(key);
            let mut doubts = Vec::new();
            let lost = self.terms(id, &sought.each(), (Some(&mut doubts), &[]), &mut |slice| {
                if slice.times.start < times.end {
                    let numerator = slice.numerator(numerator);
                    out.pieces.extend(self.divided(id, Version::Present, sought, slice.terms, numerator));
                    out.spill();
                }
            });
            out.doubts.append(&mut doubts);
            Some(lost)
        } else if graph.gathers(id) || graph.is_users(id) {
            let unkept = Lost { dated: Some(ALWAYS), undated: None };
            Some(part.ledger(id).map_or(unkept, |ledger| ledger.pull(key, times, out)))
        } else {
            None
        };
        kept.unwrap_or_else(|| match graph.read_over_time(id).next() {
            Some(_) if graph.setup(id).kind.traits.sort != Sort::Adding => Lost { dated: Some(ALWAYS), undated: None },
            Some(_) if graph.value_type(id) == f64::TYPE => self.priced::<f64>(id, sought, out),
            Some(_) => self.priced::<i64>(id, sought, out),
            None if graph.gathers(id) => Lost { dated: Some(ALWAYS), undated: None },
            None if graph.joins_paths(id) => self.joined(id, sought, out),
            None => self.pull_inputs(id, Version::Present, sought, out),
        })
    }

    fn joined(&self, id: SignalId, sought: &Sought, out: &mut Batches) -> Lost {
        self.only_once((id, sought.times.clone(), false), out, |amounts| {
            // An amount that one path had summed would not be joined, and so round otherwise than in its wave.
            let lost = self.pull_inputs(id, Version::Present, &sought.each(), &mut Batches::whole(amounts));
            pieces::join_all(amounts, sought.part.wave.graph().value_type(id));
            lost
        })
    }

    /// Works out each sum that joins paths only once, however many paths lead to it.
    pub(super) fn only_once(&self, name: PullName, out: &mut Batches, pull: impl FnOnce(&mut Amounts) -> Lost) -> Lost {
        let is_outermost = self.joined.borrow().is_none();
        let known = self.joined.borrow_mut().get_or_insert_default().remove(&name);
        let (amounts, lost) = known.unwrap_or_else(|| {
            let mut amounts = Amounts::default();
            let lost = pull(&mut amounts);
            (amounts, lost)
        });
        out.extend(&amounts);
        let mut all = self.joined.borrow_mut();
        all.get_or_insert_default().insert(name, (amounts, lost.clone()));
        all.take_if(|_| is_outermost);
        lost
    }

    /// For one batch of a bill's amounts.
    pub(super) fn charging<N: Number, T>(
        &self,
        bill: SignalId,
        sought: &Sought,
        out: &mut Amounts,
        work: impl FnOnce(&mut Charging<N>) -> T,
    ) -> T {
        let (wave, mut all) = (&sought.part.wave, self.costs.borrow_mut());
        let costs = all.entry(bill).or_insert_with(|| Costs::of(*wave, bill));
        let mut charging = costs.charging(wave, sought.key, sought.teller::<N>(out));
        let result = work(&mut charging);
        charging.teller.finish();
        result
    }

    fn priced<N: Number>(&self, bill: SignalId, sought: &Sought, out: &mut Batches) -> Lost {
        let (doubts_held, mut unpriced) = (sought.part.wave.graph().rule_set() >= RuleSet::Five, Lost::default());
        let price = |amounts: &mut Amounts, out: &mut Amounts| {
            self.charging::<N, _>(bill, sought, out, |charging| {
                charging.charge(amounts, Version::Present);
                let priceless = charging.unpriced.priceless.iter().chain(&charging.unpriced.holding.after);
                priceless.for_each(|it| widen(&mut unpriced.dated, Some(it.wired_times()), &ALWAYS));
                for held in charging.unpriced.holding.after.iter().filter(|_| doubts_held) {
                    charging.teller.doubt(&lasting_doubt_in(&held.wired_times()));
                }
            });
        };
        let mut lost = out.through(price, |amounts| self.pull_inputs(bill, Version::Present, &sought.each(), amounts));
        join(&mut lost, unpriced);
        lost
    }

    /// Gives what a total divides from the start of the times on, in slices that follow each other and cover all time.
    /// Some end at the `cuts_ms`. With bounds, some terms are sums.
    ///
    /// The numerator is worked back from its end. So where the terms fill several batches, it first adds them all up.
    pub(super) fn terms(
        &self,
        id: SignalId,
        sought: &Sought,
        (mut doubts, cuts_ms): (Option<&mut Vec<Piece>>, &[u64]),
        each: &mut dyn FnMut(Slice),
    ) -> Lost {
        let since = Sought { times: sought.times.start..u64::MAX, ..*sought };
        let (mut survey, mut first_ms) = (AmountsSurvey::default(), since.times.start);
        let take = |batch: &mut Amounts| {
            doubts.iter_mut().for_each(|doubts| doubts.append(&mut batch.doubts));
            let undated = survey.add(batch).iter().filter(|term| term.arrival.is_some());
            first_ms = undated.map(|term| term.from_ms).fold(first_ms, u64::min);
        };
        let pull = |times, out: &mut Batches| self.pull_inputs(id, Version::Present, &Sought { times, ..since }, out);
        let mut lost = since.in_batches(&mut Amounts::default(), take, |out| pull(since.times.clone(), out));
        // An undated term may lie before its wave's time, and rounds by all that lies between.
        if first_ms < since.times.start {
            doubts.iter_mut().for_each(|doubts| doubts.clear());
            return self.terms(id, &Sought { times: first_ms..u64::MAX, ..since }, (doubts, cuts_ms), each);
        }
        // A lost term hides how all before it rounds.
        for times in lost.dated.iter_mut().chain(&mut lost.undated) {
            if sought.part.wave.graph().rule_set() >= RuleSet::Five {
                times.start = times.start.min(since.times.start);
            }
        }
        let AmountsSurvey { terms, mut ends_ms, sum: mut later, has_strays } = survey;
        ends_ms.extend(cuts_ms);
        if ends_ms.is_empty() {
            each(Slice { times: ALWAYS, terms, later: IntSum::default() });
            return lost;
        }
        ends_ms.retain(|_| !has_strays);
        for (start_ms, end_ms) in ends_ms.into_iter().chain([0, u64::MAX]).sorted().dedup().tuple_windows() {
            let mut amounts = Amounts::default();
            pull(start_ms.max(since.times.start)..end_ms, &mut Batches::whole(&mut amounts));
            let mut own = IntSum::default();
            amounts.add_to::<i64>(&mut own);
            later.remove_sum(&own);
            each(Slice { times: start_ms..end_ms, terms: amounts.each().map(placed).collect(), later });
        }
        lost
    }

    /// The amounts that a numerator's last terms make, in order.
    pub(super) fn divided(
        &self,
        id: SignalId,
        version: Version,
        sought: &Sought,
        terms: Vec<Piece>,
        numerator: IntSum,
    ) -> impl Iterator<Item = Piece> + use<> {
        let mut terms = Vec::from_iter(terms.into_iter().map(placed));
        terms.sort_by_key(|term| (place_of(term), term.arrival.map(|arrival| arrival.wave)));
        let (divisions, key) = (self.divisions(sought.part.wave, id), sought.key);
        let amounts = divisions[usize::from(version != Version::Former)].divide(terms, numerator);
        amounts.into_iter().map(move |piece| piece.of_key(key))
    }
}

pub(super) fn join(lost: &mut Lost, more: Lost) {
    widen(&mut lost.dated, more.dated, &ALWAYS);
    widen(&mut lost.undated, more.undated, &ALWAYS);
}

fn pull_source(
    source: &SourcePart,
    supply: Supply,
    key: u64,
    times: Range<u64>,
    rule_set: RuleSet,
    out: &mut Batches,
) -> Lost {
    let series = source.series();
    let mut lost = if let Supply::Track(of) = supply { Tracks::lost(of, series.lost()) } else { series.lost() };
    match supply {
        Supply::Track(of) => source.tracks().pull(of, series, key, times.clone(), out),
        _ => series.kept_of(key, times.clone(), &mut |kept| {
            match kept {
                Ok(run) => out.push(run),
                Err(sample) => out.pieces.push(pieces::of_sample(sample)),
            }
            out.spill();
        }),
    }
    if series.kept_from_ms() <= times.start {
        return Lost::default();
    }
    // What a dial rises by after its floor is still kept.
    let until_ms = series.floor(key).map_or(0, |floor| match (supply, floor.until_ms) {
        (Supply::Track(Tracking::Dial { .. }), _) | (Supply::Track(Tracking::Held { .. }), None) => floor.time_ms,
        (_, until_ms) => until_ms.unwrap_or(floor.time_ms + 1),
    });
    // An interval may last beyond the floor, which is only the reading that began last.
    let (head, is_dial) = (series.dated.head(key), matches!(supply, Supply::Track(Tracking::Dial { .. })));
    let has_spans = head.span_ms_max > 0 && !is_dial && until_ms > 0 && rule_set >= RuleSet::Seven;
    let until_ms = if has_spans { until_ms.max(head.horizon_ms()) } else { until_ms };
    let from_ms = series.lost_from_ms(key);
    let own = |lost: Range<u64>| Some(lost.start.max(from_ms)..until_ms).filter(|own| !own.is_empty());
    (lost.dated, lost.undated) = (lost.dated.and_then(own), lost.undated.and_then(own));
    lost
}
