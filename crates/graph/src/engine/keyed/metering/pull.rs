//! Works out one key's amounts of any running total from the facts.

use super::costs::Costs;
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

/// By the signal and the times.
type JoinedPulls = FxHashMap<(SignalId, Range<u64>), (Amounts, Lost)>;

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
    fn each(&self) -> Self {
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
        _ = (ints.finish(), floats.finish());
        out.pieces.extend(of_floats.pieces.into_iter().chain(uncut));
        out.doubts.extend_from_slice(&batch.doubts);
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
            part.source(id).map(|source| pull_source(source, tap.supply, key, times, out))
        } else if graph.shares_plain_amounts(id) && part.values(id).get(key).is_none() {
            Some(Lost::default())
        } else if graph.divides(id) {
            let numerator = part.ledger(id).expect("a total that divides has one").numerator(key);
            let mut doubts = Vec::new();
            let lost = self.terms(id, sought, &mut doubts, &mut |slice| {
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

    /// Works out each such sum only once, however many paths lead to it.
    fn joined(&self, id: SignalId, sought: &Sought, out: &mut Batches) -> Lost {
        let (name, is_outermost) = ((id, sought.times.clone()), self.joined.borrow().is_none());
        let known = self.joined.borrow_mut().get_or_insert_default().remove(&name);
        let (amounts, lost) = known.unwrap_or_else(|| {
            let mut amounts = Amounts::default();
            // An amount that one path had summed would not be joined, and so round otherwise than in its wave.
            let lost = self.pull_inputs(id, Version::Present, &sought.each(), &mut Batches::whole(&mut amounts));
            pieces::join_all(&mut amounts, sought.part.wave.graph().value_type(id));
            (amounts, lost)
        });
        out.extend(&amounts);
        let mut all = self.joined.borrow_mut();
        all.get_or_insert_default().insert(name, (amounts, lost.clone()));
        all.take_if(|_| is_outermost);
        lost
    }

    fn priced<N: Number>(&self, bill: SignalId, sought: &Sought, out: &mut Batches) -> Lost {
        let (&Sought { part, key, .. }, mut unpriced) = (sought, Lost::default());
        let doubts_held = part.wave.graph().rule_set() >= RuleSet::Five;
        let price = |amounts: &mut Amounts, out: &mut Amounts| {
            let mut all = self.costs.borrow_mut();
            let costs = all.entry(bill).or_insert_with(|| Costs::of(part.wave, bill));
            let mut charging = costs.charging(&part.wave, key, sought.teller::<N>(out));
            charging.charge(amounts, Version::Present);
            let priceless = charging.unpriced.priceless.iter().chain(&charging.unpriced.holding.after);
            priceless.for_each(|it| widen(&mut unpriced.dated, Some(it.wired_times()), &ALWAYS));
            for held in charging.unpriced.holding.after.iter().filter(|_| doubts_held) {
                charging.teller.doubt(&lasting_doubt_in(&held.wired_times()));
            }
            charging.teller.finish();
        };
        let mut lost = out.through(price, |amounts| self.pull_inputs(bill, Version::Present, &sought.each(), amounts));
        join(&mut lost, unpriced);
        lost
    }

    /// Gives what a total divides from the start of the times on, in slices that follow each other and cover all time.
    ///
    /// The numerator is worked back from its end. So where the terms fill several batches, it first adds them all up.
    pub(super) fn terms(
        &self,
        id: SignalId,
        sought: &Sought,
        doubts: &mut Vec<Piece>,
        each: &mut dyn FnMut(Slice),
    ) -> Lost {
        let since = Sought { times: sought.times.start..u64::MAX, ..sought.each() };
        let (mut terms, mut ends_ms, mut later) = (Vec::new(), Vec::new(), IntSum::default());
        let (mut first_ms, mut has_strays) = (since.times.start, false);
        let survey = |batch: &mut Amounts| {
            doubts.append(&mut batch.doubts);
            if !batch.is_empty() {
                ends_ms.extend(terms.iter().map(|term: &Piece| term.from_ms).max());
                terms = Vec::from_iter(batch.each().map(placed));
                batch.add_to::<i64>(&mut later);
                let undated = || terms.iter().filter(|term| term.arrival.is_some());
                first_ms = undated().map(|term| term.from_ms).fold(first_ms, u64::min);
                has_strays |= undated().any(|term| term.window() != term.wired_times());
            }
        };
        let pull = |times, out: &mut Batches| self.pull_inputs(id, Version::Present, &Sought { times, ..since }, out);
        let mut lost = since.in_batches(&mut Amounts::default(), survey, |out| pull(since.times.clone(), out));
        // An undated term may lie before its wave's time, and rounds by all that lies between.
        if first_ms < since.times.start {
            doubts.clear();
            return self.terms(id, &Sought { times: first_ms..u64::MAX, ..since }, doubts, each);
        }
        // A lost term hides how all before it rounds.
        for times in lost.dated.iter_mut().chain(&mut lost.undated) {
            if sought.part.wave.graph().rule_set() >= RuleSet::Five {
                times.start = times.start.min(since.times.start);
            }
        }
        if ends_ms.is_empty() {
            each(Slice { times: ALWAYS, terms, later: IntSum::default() });
            return lost;
        }
        // Such a term is found by one time and counts at another, so no time parts the terms.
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

fn pull_source(source: &SourcePart, supply: Supply, key: u64, times: Range<u64>, out: &mut Batches) -> Lost {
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
    let from_ms = series.lost_from_ms(key);
    let own = |lost: Range<u64>| Some(lost.start.max(from_ms)..until_ms).filter(|own| !own.is_empty());
    (lost.dated, lost.undated) = (lost.dated.and_then(own), lost.undated.and_then(own));
    lost
}
