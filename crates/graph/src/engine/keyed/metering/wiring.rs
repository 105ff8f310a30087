//! A keyed reactor's dated wiring, before and after the latest edit.

use super::common;
use crate::engine::keyed::{Amounts, KeyedWave, Run, Shape};
use crate::engine::metering::prices::Version;
use crate::engine::plain::taps::{Supply, Tap};
use crate::types::piece::{Phase, Piece, Scalar};
use crate::{Data, Dated, Graph, RuleSet, SignalId, Sort};
use itertools::Itertools;
use std::collections::BTreeSet;
use std::ops::Range;

/// One listing of an input, for one stretch of time.
#[derive(Clone)]
pub(crate) struct Lead {
    pub input: SignalId,
    pub is_keyed: bool,
    pub tap: Tap,
}

pub(crate) struct Wiring {
    former: Vec<Lead>,
    present: Vec<Lead>,
    /// The inputs that the latest edit wires in another way, each from a time.
    pub changed: Vec<(SignalId, u64)>,
    /// The same without those whose amounts only come to name their meter, or cease to. That needs no lost amount.
    pub recounted: Vec<(SignalId, u64)>,
}

fn leads(graph: &Graph, dated: Dated, id: SignalId) -> Vec<Lead> {
    if !graph.has_dated_wiring(id) {
        return Vec::new();
    }
    let lead = |wire: crate::Wire| Lead {
        input: wire.input,
        is_keyed: graph.space(wire.input).is_some(),
        tap: Tap::of(graph, id, &wire),
    };
    let all = Vec::from_iter(dated.wires(id).into_iter().map(lead).filter(|it| it.tap.supply != Supply::Values));
    // Meters need telling apart only while there are several, and a run has no room for that.
    let bounds = |it: &Lead| [it.times().start, it.times().end];
    let (bounds, mut leads) = (Vec::from_iter(BTreeSet::from_iter(all.iter().flat_map(bounds))), Vec::<Lead>::new());
    for lead in &all {
        let first = leads.len();
        for times in bounds.windows(2).map(|pair| pair[0]..pair[1]).filter(|it| lead.times().contains(&it.start)) {
            let is_alone = all.iter().all(|other| other.input == lead.input || !other.times().contains(&times.start));
            let via = if is_alone { 0 } else { lead.tap.via };
            let start_ms = (leads.len() > first).then(|| leads.pop_if(|last| last.tap.via == via)).flatten();
            let times = start_ms.map_or(times.start, |last| last.times().start)..times.end;
            let [dated, undated] =
                [&lead.tap.dated, &lead.tap.undated].map(|own| if own.is_empty() { 0..0 } else { times.clone() });
            leads.push(Lead { tap: Tap { dated, undated, via, ..lead.tap.clone() }, ..*lead });
        }
    }
    leads
}

/// The present ones.
pub(crate) fn leads_of(graph: &Graph, id: SignalId) -> Vec<Lead> {
    leads(graph, graph.dated(), id)
}

/// Whether anything downstream of a total goes by the meters of its amounts. Prices of floats are rounded for each.
fn tells_meters_apart(graph: &Graph, total: SignalId) -> bool {
    let (mut unvisited, mut seen) = (vec![total], BTreeSet::new());
    while let Some(id) = unvisited.pop() {
        let rounds_each = graph.value_type(id) == f64::TYPE && graph.read_over_time(id).next().is_some();
        if rounds_each || graph.has_own_kind(id) || graph.setup(id).kind.traits.sort == Sort::Counting {
            return true;
        }
        unvisited.extend(graph.readers(id).iter().filter(|&&reader| graph.is_total(id) && seen.insert(reader)));
    }
    false
}

/// How an input's dated and undated amounts of this time count.
fn counting(leads: &[Lead], input: SignalId, time_ms: u64, is_by_meter: bool) -> [Vec<Tap>; 2] {
    [false, true].map(|is_undated| {
        let taps = leads.iter().filter(|lead| lead.input == input).map(|lead| &lead.tap);
        let holding = taps.filter(|tap| if is_undated { &tap.undated } else { &tap.dated }.contains(&time_ms));
        let via = |tap: &Tap| if is_by_meter { tap.via } else { 0 };
        holding.map(|tap| Tap { dated: 0..0, undated: 0..0, via: via(tap), ..tap.clone() }).collect()
    })
}

impl Wiring {
    pub fn of(graph: &Graph, id: SignalId) -> Self {
        let [former, present] = [graph.dated_before(), graph.dated()].map(|dated| leads(graph, dated, id));
        let bounds =
            former.iter().chain(&present).flat_map(|it| [(it.input, it.times().start), (it.input, it.times().end)]);
        let bounds = BTreeSet::from_iter(bounds);
        let first_changes = |is_by_meter| {
            let differs = |&(input, at_ms): &(SignalId, u64)| {
                counting(&former, input, at_ms, is_by_meter) != counting(&present, input, at_ms, is_by_meter)
            };
            Vec::from_iter(bounds.iter().copied().filter(differs).dedup_by(|one, next| one.0 == next.0))
        };
        let [changed, recounted] = [true, graph.rule_set() < RuleSet::Five].map(first_changes);
        let changed = if changed == recounted || tells_meters_apart(graph, id) { changed } else { recounted.clone() };
        Self { former, present, changed, recounted }
    }

    pub fn of_only(&self, input: SignalId) -> Self {
        let own = |leads: &[Lead]| leads.iter().filter(|lead| lead.input == input).cloned().collect();
        let [changed, recounted] =
            [&self.changed, &self.recounted].map(|all| all.iter().copied().filter(|it| it.0 == input).collect());
        Self { former: own(&self.former), present: own(&self.present), changed, recounted }
    }

    /// Those that the open wave's news go by.
    pub fn in_wave(&self, wave: KeyedWave) -> &[Lead] {
        self.leads(if wave.facts.is_edit_wave() { Version::Former } else { Version::Present })
    }

    #[inline]
    pub fn is_changed_in(&self, wave: KeyedWave) -> bool {
        wave.facts.is_edit_wave() && !self.changed.is_empty()
    }

    /// The former ones are those before the latest edit, in any wave.
    pub fn leads(&self, version: Version) -> &[Lead] {
        if version == Version::Former { &self.former } else { &self.present }
    }
}

impl Lead {
    /// All of a signal's own amounts.
    pub fn whole(input: SignalId, is_keyed: bool) -> Self {
        let tap = Tap { supply: Supply::Own, dated: 0..u64::MAX, undated: 0..u64::MAX, factor: None, via: 0 };
        Self { input, is_keyed, tap }
    }

    /// If dated and undated amounts have other times, each sort has a lead of its own.
    pub fn times(&self) -> Range<u64> {
        if self.tap.dated.is_empty() { self.tap.undated.clone() } else { self.tap.dated.clone() }
    }

    /// Whether [`pass`](Self::pass) would only copy them.
    pub fn leaves_alone(&self, key: u64, amounts: &Amounts, times: &Range<u64>) -> bool {
        let Range { start, end } = common(times.clone(), self.tap.dated.clone());
        let is_within = |run: Run| run.key == key && start <= run.start_ms && run.times().end <= end;
        let has_only_runs = amounts.pieces.is_empty() && amounts.doubts.is_empty() && amounts.numerators.is_empty();
        has_only_runs && self.tap.factor.is_none() && self.tap.via == 0 && amounts.runs().all(is_within)
    }

    /// The times within which it lets a run through as it is.
    pub fn whole_times(&self) -> Range<u64> {
        if self.tap.factor.is_none() && self.tap.via == 0 { self.tap.dated.clone() } else { 0..0 }
    }

    /// Lets through what lies in these times.
    pub fn pass(&self, key: u64, amounts: &Amounts, times: &Range<u64>, out: &mut Amounts) {
        amounts.runs().for_each(|run| self.pass_run(Run { key, ..run }, times, out));
        amounts.pieces.iter().for_each(|piece| self.pass_piece(key, piece, times, out));
        amounts.doubts.iter().for_each(|doubt| self.pass_doubt(key, doubt, times, out));
    }

    pub fn pass_run(&self, run: Run, times: &Range<u64>, out: &mut Amounts) {
        let times = times.start.max(self.tap.dated.start)..times.end.min(self.tap.dated.end);
        if times.is_empty() {
            return;
        }
        run.clip(times.clone(), |part| match (part, self.tap.factor) {
            (Ok(run), None) if self.tap.via == 0 => out.push(run),
            // A span is cut before it is weighed, but rounding toward zero treats both signs alike.
            (Ok(run), Some(Scalar::Int(by)))
                if self.tap.via == 0
                    && (run.shape == Shape::Point || by == -1)
                    && run.ints.iter().all(|int| int.checked_mul(by).is_some()) =>
            {
                out.push_with(run, run.ints.iter().map(|int| int * by));
            }
            (Ok(run), _) => run.pieces().for_each(|piece| self.pass_piece(run.key, &piece, &times, out)),
            (Err(piece), _) => self.pass_piece(run.key, &piece, &times, out),
        });
    }

    pub fn pass_piece(&self, key: u64, piece: &Piece, times: &Range<u64>, out: &mut Amounts) {
        let part = self.tap.part(piece).filter(|it| !it.is_unknown()).and_then(|part| part.wired_in(times.clone()));
        // A plain input's keys are meters of their own.
        let via = |part: &Piece| part.via ^ if self.is_keyed { 0 } else { part.key };
        out.pieces.extend(part.map(|part| Piece { key, via: via(&part), phase: Phase::Now, ..part }));
    }

    pub fn pass_doubt(&self, key: u64, doubt: &Piece, times: &Range<u64>, out: &mut Amounts) {
        let part = Tap { factor: None, via: 0, ..self.tap.clone() }.part(doubt);
        out.doubts.extend(part.and_then(|part| part.wired_in(times.clone())).map(|part| part.of_key(key)));
    }
}
