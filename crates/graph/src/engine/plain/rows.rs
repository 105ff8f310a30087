//! The [rows](crate::engine::rows) of the signals that an engine owns, between two waves.

use super::circuit::Circuit;
use super::facts::Facts;
use super::taps::Supply;
use crate::engine::metering::prices::{Price, barring, priced};
use crate::engine::rows::{FORGOTTEN, RowPage, SeriesQuery, Sheet, SourcePast, UNPRICED};
use crate::model::source::merged::UNKNOWN_KEY;
use crate::storage::store::{Lost, Sample};
use crate::types::amounts::Amounts;
use crate::types::piece::{Arrival, Piece};
use crate::{Data, Result, SignalId, WaveTime};
use itertools::Itertools;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;

const DOUBTED: &str = "an amount of this time is not known";

impl Circuit {
    pub fn last_wave(&self) -> (u64, WaveTime) {
        (self.held.wave, self.held.time)
    }

    /// For an engine that was restored and runs no wave.
    pub fn set_last_wave(&mut self, wave: (u64, WaveTime)) {
        (self.held.wave, self.held.time) = wave;
    }

    /// False only for another engine's part.
    pub fn has_part_or_plain(&self, holder: SignalId) -> bool {
        self.held.graph.part(holder).is_none_or(|part| self.keyed.owns(part))
    }

    /// Of a source that it owns, or of the parts that it holds of one.
    pub fn source_past(&self, id: SignalId) -> SourcePast<'_> {
        let (graph, facts) = (&self.held.graph, Facts::of(&self.held, &self.board));
        if graph.space(id).is_some() {
            return self.keyed.source_past(graph, id);
        }
        let slot = self.held.slot(id).expect("its owner is asked");
        let (series, newest) = (self.held.sources.series(slot), facts.tracks(id).and_then(|tracks| tracks.newest()));
        // Of equal times, the one that gives the source its value came last.
        let sample = |(key, (time_ms, value))| Sample::undated(key, value, Arrival { wave: 0, time_ms, behind_ms: 0 });
        let heard = newest.into_iter().flat_map(|newest| newest.undated()).map(sample);
        let standing = self.held.sources.standing_undated(slot).into_iter().filter(|_| !series.has_undated());
        let mut last_undated = BTreeMap::from_iter(heard.chain(standing).map(|sample| (sample.key, sample)));
        let lost_keys_ms = last_undated.remove(&UNKNOWN_KEY).map(|lost| lost.time_ms);
        let Lost { dated, undated } = facts.with_unkept(slot, series.lost());
        // The newest update that is gone is still known.
        let mut unkept = Vec::from_iter(dated.into_iter().chain(undated).map(|times| times.start..times.end - 1));
        if series.gap_ms() > 0 && newest.is_some() {
            let unknown = last_undated.values().filter(|last| series.undated_floor_ms(last.key).is_none());
            let first_ms = |last: &Sample| series.since(last.key, 0).next().map_or(last.time_ms, |first| first.time_ms);
            unkept.extend(unknown.map(|last| 0..first_ms(last)));
        }
        SourcePast::Plain { series, last_undated, unkept, lost_keys_ms }
    }

    /// One page of a plain signal or a part, from this key on. Also gives the key with which the next begins.
    pub fn rows(&self, query: &SeriesQuery, holder: SignalId, first_key: u64) -> Result<(RowPage, Option<u64>)> {
        let (graph, facts) = (&self.held.graph, Facts::of(&self.held, &self.board).for_reactor(query.signal));
        crate::IntSum::go_by(graph.rule_set());
        let (mut sheet, mut next_key) = (Sheet::new(query, graph), None);
        if query.step_ms.is_some() {
            let plain = (0..self.held.sources.len() as u32).map(|slot| self.held.sources.series(slot).skew_ms());
            let gathered = self.held.facts.values().filter_map(|facts| Some(facts.ledger.as_ref()?.skew_ms()));
            sheet.skew_ms = plain.chain(gathered).chain(self.keyed.skews_ms()).max().unwrap_or(0);
        }
        match graph.part(holder) {
            Some(part) => next_key = self.keyed.write_rows(part, facts, first_key, &mut sheet),
            None if graph.is_source(holder) => facts.write_updates(&mut sheet),
            None if query.step_ms.is_some() => {
                let runner = self.runner(holder);
                let shown = runner.and_then(|runner| runner.keys()).into_iter().flat_map(|keys| keys.table().iter());
                let barred = runner.and_then(|runner| runner.barred.clone());
                barring(&barred, || facts.write_growth(shown.map(|(key, _)| key), &mut sheet));
            }
            None => {
                let runner = self.runner(holder).expect("its owner is asked");
                let mut rows = runner.statements(
                    query.asked(self.held.time.clock_ms()),
                    crate::engine::keyed::Site { graph, id: holder },
                )?;
                for row in &mut rows {
                    if let Some(Err(error)) = row.statement.map(|(end_ms, _)| facts.check_period(&(row.at_ms..end_ms)))
                    {
                        (row.value, row.details) = (error.into_value(graph.name(holder)), None);
                    }
                }
                sheet.push_statements(0, rows, Some(facts.value(holder)), graph.name(holder));
            }
        }
        facts.prices().forget();
        Ok((sheet.finish()?, next_key))
    }
}

impl Facts<'_> {
    fn write_updates(self, sheet: &mut Sheet) {
        let slot = self.held.slot(sheet.query.signal).expect("its owner is asked");
        let (series, held) = (self.held.sources.series(slot), self.held.sources.held(slot));
        let all = || series.keys().merge(held.into_iter().flat_map(|held| held.keys())).dedup().collect();
        for key in sheet.query.key.map_or_else(all, |key| vec![key]) {
            sheet.read_source(series, held, key, 0);
        }
        sheet.lose(0, self.with_unkept(slot, series.lost()));
    }

    /// The wave times of a plain source's undated updates, unless some reader needs it to keep them.
    fn unkept(self, id: SignalId) -> Option<Range<u64>> {
        let (sources, slot) = (&self.held.sources, self.held.slot(id)?);
        ((slot as usize) < sources.len() && !sources.series(slot).has_undated()).then(|| sources.undated_times(slot))?
    }

    pub(super) fn with_unkept(self, slot: u32, lost: Lost) -> Lost {
        Lost { undated: self.unkept(self.id(slot)).or(lost.undated), ..lost }
    }

    /// `shown` has the keys of a keyed output.
    fn write_growth(self, shown: impl Iterator<Item = u64>, sheet: &mut Sheet) {
        let (query, notes) = (sheet.query, WalkNotes::default());
        let (has_keys, mut keys) = (self.graph().is_keyed(query.signal), std::collections::BTreeSet::new());
        let lost = self.growth(query.signal, Supply::Own, sheet.times(), &notes, &mut |piece| {
            if query.key.is_none_or(|key| key == piece.key) {
                keys.insert(if has_keys { piece.key } else { 0 });
                sheet.add_piece(if has_keys { piece.key } else { 0 }, &piece);
            }
        });
        keys.extend(query.key.or((!has_keys).then_some(0)));
        keys.extend(shown.filter(|_| query.key.is_none()));
        for key in keys {
            sheet.lose(key, lost.clone());
            notes.unknown.borrow().iter().for_each(|(times, cause)| sheet.make_unknown(key, times.clone(), cause));
        }
    }

    /// Unlike [`Self::pull`], it prices what passes a bill, and takes nothing for granted of what is kept.
    fn growth(
        self,
        id: SignalId,
        supply: Supply,
        times: Range<u64>,
        notes @ WalkNotes { unknown, joined }: &WalkNotes,
        each: &mut dyn FnMut(Piece),
    ) -> Lost {
        let (graph, all) = (self.graph(), Lost { dated: Some(0..u64::MAX), undated: None });
        let Some(slot) = self.held.slot(id) else { return all };
        if graph.gathers(id) {
            // A plain signal passes on no doubts, so any of its times may lack an amount.
            let is_unknown = crate::Error::unknown_in(self.value(id)).is_some();
            unknown.borrow_mut().extend(is_unknown.then_some((0..u64::MAX, DOUBTED)));
            return self.ledger(id).map_or(all, |ledger| ledger.each_plain(times, each));
        }
        if supply != Supply::Own || !self.is_standard(id) {
            return self.each_kept(slot, supply, times, each).map_or(all, |lost| self.with_unkept(slot, lost));
        }
        let behind =
            &mut |input, supply, give: &mut dyn FnMut(Piece)| self.growth(input, supply, times.clone(), notes, give);
        if graph.joins_paths(id) {
            if !joined.borrow().contains_key(&id) {
                let mut all = Amounts::default();
                let lost = self.through_wires(id, times.clone(), &mut |piece| all.pieces.push(piece), behind);
                super::pieces::join_all(&mut all, graph.value_type(id));
                joined.borrow_mut().insert(id, (all.pieces, lost));
            }
            let (all, lost) = joined.borrow()[&id].clone();
            all.into_iter().for_each(each);
            return lost;
        }
        if let Some(quotient) = self.held.facts.get(&slot).and_then(|facts| facts.quotient.as_ref()) {
            // Of the times before its first divisor, it has only what its inputs still had.
            let (mut lost, before) =
                (quotient.amounts(times.clone(), graph, id, each), 0..graph.undivided_until_ms(id));
            if times.start < before.end {
                let Lost { dated, undated } = self.through_wires(id, times.clone(), &mut |_| {}, behind);
                super::widen(&mut lost.dated, dated, &before);
                super::widen(&mut lost.undated, undated, &before);
            }
            return lost;
        }
        if graph.read_over_time(id).next().is_none() {
            return self.through_wires(id, times.clone(), each, behind);
        }
        // Only the bill itself knows the prices by which an earlier release went.
        unknown.borrow_mut().extend(graph.upgrade().map(|upgrade| (0..upgrade.at_ms, FORGOTTEN)));
        let (schedule, is_exact) = (self.prices().schedule(graph, id, 0), graph.value_type(id) == i64::TYPE);
        let price = Price::new(self.for_reactor(id), &schedule);
        let charge = &mut |piece| {
            for cost in priced(&piece, price, is_exact) {
                cost.map_or_else(|times| unknown.borrow_mut().push((times, UNPRICED)), &mut *each);
            }
        };
        self.through_wires(id, times.clone(), charge, behind)
    }
}

/// Of one walk through the signals behind a total.
#[derive(Default)]
struct WalkNotes {
    /// Times whose growth nobody can tell, each with the cause.
    unknown: RefCell<Vec<(Range<u64>, &'static str)>>,
    /// The growth of each sum that it reaches along many paths.
    joined: RefCell<BTreeMap<SignalId, (Vec<Piece>, Lost)>>,
}
