//! A history that an earlier release kept. Only it knows its reader's former prices, the undated updates of their
//! sources and their values in the waves. So it goes on telling the times before the upgrade.

use super::former::stay_hash;
use super::{History, OldPast, Shift};
use crate::engine::metering::prices::{Quote, Stamp, When};
use crate::engine::plain::Facts;
use crate::past::formula::{Leaf, OldFormula, Tuner};
use crate::past::series::{OldSeries, stamp, time_of};
use crate::types::calendar::MINUTE_MS;
use crate::{Change, Graph, RuleSet, SignalId, Value};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// Such a history in one wave.
pub(crate) struct InheritedPrice<'a> {
    graph: &'a Graph,
    past: &'a OldPast,
    /// As it was before the wave, if that has changed it.
    before: Option<OldPast>,
    shift: Shift,
    /// It tells the times before this. An edit that is back-dated further takes over from its date.
    pub until_ms: u64,
    pub former_until_ms: u64,
}

impl History {
    pub(in crate::past) fn inherited<'a>(&'a mut self, facts: Facts<'a>, until_ms: u64) -> Option<InheritedPrice<'a>> {
        let until_ms = facts.graph().upgrade().filter(|_| !self.is_blank())?.at_ms.min(until_ms);
        let (graph, shift) = (&**facts.graph(), Shift::default());
        Some(InheritedPrice { graph, past: self.past(), before: None, shift, until_ms, former_until_ms: until_ms })
    }

    /// The same, once it has taken this wave's readings for those times.
    pub(in crate::past) fn follow_inherited<'a>(
        &'a mut self,
        facts: Facts<'a>,
        until_ms: u64,
    ) -> Option<InheritedPrice<'a>> {
        let until_ms = self.inherited(facts, until_ms)?.until_ms;
        let (past, mut before, mut shift) = (self.past(), None, Shift::default());
        let inputs = facts.graph().read_over_time(facts.reactor());
        let news = facts.news(None).chain(inputs.filter(|_| facts.graph().rule_set() >= RuleSet::Five));
        for source in BTreeSet::from_iter(news.filter(|&id| facts.graph().is_source(id))) {
            let mut readings = BTreeMap::<_, BTreeMap<_, _>>::new();
            for Change { key, at_ms, until_ms: end_ms, new, .. } in facts.changes(source) {
                if let Some(at_ms) = at_ms.filter(|&at_ms| at_ms < until_ms) {
                    readings.entry((*key, at_ms)).or_default().insert(*end_ms, new.as_ref());
                }
            }
            for hash in if readings.is_empty() { BTreeSet::new() } else { past.hashes_of(facts.graph(), source) } {
                before.get_or_insert_with(|| past.clone());
                for (&(key, at_ms), spans) in &readings {
                    let series = past.readings.entry((hash, key)).or_default();
                    set(series, stamp(Some(at_ms), 0), spans.values().find_map(|value| *value));
                    shift.widen(at_ms, series.after(stamp(Some(at_ms), 0)).map_or(u64::MAX, time_of));
                }
            }
        }
        Some(InheritedPrice { before, shift, ..self.inherited(facts, until_ms)? })
    }

    /// Whether its input has always had its present definition, and that is a formula.
    pub(in crate::past) fn has_one_formula(&self) -> bool {
        let has_one = |past: &OldPast| past.eras.present.is_some() && past.eras.last().is_none();
        self.past.as_deref().is_some_and(has_one)
    }
}

fn set(series: &mut OldSeries, stamp: u64, value: Option<&Value>) {
    if stamp < series.first() || series.has_forgotten_around(stamp) {
        return;
    }
    if let Some(value) = value {
        return series.set(stamp, value, 0, usize::MAX);
    }
    let OldSeries(all) = std::mem::take(series);
    series.0.note_forgotten(all.forgotten_before());
    all.range(..).filter(|&(other, _)| other != stamp).for_each(|(stamp, value)| _ = series.0.insert(stamp, value));
}

impl OldPast {
    /// Those under which it keeps a source's readings: one for each stay.
    pub(super) fn hashes_of(&self, graph: &Graph, source: SignalId) -> BTreeSet<u64> {
        let leaf = Leaf::new(graph.name(source), graph.source_setup(source));
        let stays = self.eras.earlier().map(|era| stay_hash(leaf.identity(), era.end_ms));
        &stays.chain([leaf.name_hash]).collect::<BTreeSet<_>>() & &self.eras.leaves().map(|it| it.name_hash).collect()
    }

    fn formula_at(&self, at_ms: u64, graph: &Graph) -> Option<Option<&OldFormula>> {
        let rule_set = RuleSet::Three;
        self.eras.formula_at(at_ms, || Tuner { kinds: graph.kinds().under(rule_set), rule_set, ..graph.tuner() })
    }

    fn last_change(&self, at_ms: u64) -> u64 {
        let readings = self.readings.values().filter_map(|series| series.as_of(stamp(None, at_ms)));
        let eras = self.eras.earlier().map(|era| era.end_ms).filter(|&end_ms| end_ms <= at_ms);
        let times = readings.map(|(stamp, _)| time_of(stamp)).chain(self.waves.as_of(at_ms).map(|(at_ms, _)| at_ms));
        times.chain(eras).max().unwrap_or(0)
    }
}

impl InheritedPrice<'_> {
    pub fn changed(&self) -> Option<Range<Stamp>> {
        let times = self.shift.dated.as_ref()?;
        Some(Stamp::start_of(*times.start())..Stamp::start_of(self.until_ms.min(*times.end())))
    }

    /// `None` for a time that the shared history tells.
    pub fn quote(&self, when: When, is_former: bool, is_before: bool) -> Option<Quote> {
        let (at_ms, until_ms) = (when.stamp.time_ms, if is_former { self.former_until_ms } else { self.until_ms });
        if at_ms >= until_ms {
            return None;
        }
        let (past, clock_ms) =
            (self.before.as_ref().filter(|_| is_before).unwrap_or(self.past), when.clock_ms.unwrap_or(at_ms));
        let formula = past.formula_at(at_ms, self.graph);
        let value = formula.and_then(|formula| past.value_at(formula, at_ms, clock_ms));
        let goes_by_time = formula.flatten().is_some_and(OldFormula::may_go_by_time);
        let remembered_ms = Some(past.eras.first_ms()).filter(|&first_ms| first_ms > at_ms);
        let next_ms = past.next_change(at_ms).into_iter().chain(remembered_ms).fold(until_ms, u64::min);
        Some(Quote {
            value,
            since: Stamp::start_of(past.last_change(at_ms)),
            next: Some(Stamp::start_of(next_ms)),
            wake_ms: if goes_by_time { at_ms + MINUTE_MS - clock_ms % MINUTE_MS } else { u64::MAX },
        })
    }
}
