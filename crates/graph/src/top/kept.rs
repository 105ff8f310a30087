//! What a signal's saved state tells of its past.

use crate::engine::metering::prices::{Record, bits_of, unwritten_spell};
use crate::engine::metering::tracks::Tracks;
use crate::engine::plain::{source_rules, split_facts};
use crate::engine::runner::Runner;
use crate::model::source::Sources;
use crate::past::seam::Stays;
use crate::past::seam::history::{former_stays, other_prices};
use crate::storage::chunk::scoped;
use crate::storage::store::Series;
use crate::{Graph, Kept, Result, RuleSet, SignalId, SignalState, Tracking};
use crate::{GraphError, WaveTime};
use std::collections::BTreeMap;

impl Graph {
    /// Does what a leader does between the `old` graph's last wave and this one's first. `saved` gives the old states.
    #[doc(hidden)]
    pub fn settle_by(
        &self,
        wave: u64,
        time: impl Into<WaveTime>,
        old: &Graph,
        mut saved: impl FnMut(SignalId) -> Option<SignalState>,
    ) -> Result<(), GraphError> {
        let mut of_unit = |id| saved(id).map(|state| old.kept(id, &state)).unwrap_or_default();
        let ask = |was| (was, old.holders_of(was).map(&mut of_unit).reduce(Kept::and).unwrap_or_default());
        let kept = BTreeMap::from_iter(self.asked(old).into_iter().map(ask));
        let time = time.into();
        let judgement = self.judge(old, time, |was| kept[&was].clone())?;
        self.settle(self.settlement_in(wave, time, judgement));
        Ok(())
    }

    /// A state that cannot be read tells of none.
    #[doc(hidden)]
    pub fn former_stays(&self, bill: SignalId, state: &SignalState) -> Stays {
        let read = || Some(former_stays(Runner::inherited_history(&self.runner(bill, state).ok()??)?.0));
        scoped(&state.chunks, read).0.unwrap_or_default()
    }

    /// The state is that of the signal's owner.
    #[doc(hidden)]
    pub fn kept(&self, id: SignalId, state: &SignalState) -> Kept {
        let read = || match self.part(id) {
            Some(part) => self.kept_by_part(part.signal, state),
            None if self.is_source(id) => self.kept_by_source(id, state),
            None if self.is_wired_by_the_wave(id) && self.rule_set() >= RuleSet::Five => Ok(Kept {
                undated_until_ms: self.runner(id, state)?.map_or(u64::MAX, |it| it.revocable_from_ms()),
                ..self.kept_of_reactor(id, state)?
            }),
            None if self.may_have_inherited_prices(id) => {
                let kept = self.kept_of_reactor(id, state)?;
                let runner = self.runner(id, state)?;
                let history = runner.as_ref().and_then(Runner::inherited_history);
                let others = history.map(|(history, until_ms)| other_prices(history, self, id, until_ms));
                Ok(Kept { errors: [kept.errors, others.unwrap_or_default()].concat(), ..kept })
            }
            None => self.kept_of_reactor(id, state),
        };
        let read = || self.with_faults(id, state, read()?);
        scoped(&state.chunks, read).0.unwrap_or(Kept { has_updates: true, from_ms: u64::MAX, ..Kept::default() })
    }

    fn with_faults(&self, id: SignalId, state: &SignalState, kept: Kept) -> Result<Kept> {
        let is_plain = self.part(id).is_none() && !self.is_source(id);
        let facts = if is_plain && self.rule_set() >= RuleSet::Five { split_facts(&state.state)?.0 } else { None };
        Ok(if facts.is_some_and(|it| it.has_only_moved_levels(self, id)) {
            kept.with_only_moved_levels()
        } else {
            kept
        })
    }

    fn kept_by_part(&self, id: SignalId, state: &SignalState) -> Result<Kept> {
        let kept = crate::engine::keyed::kept_by_part(state, self.is_source(id))?;
        // A dial's first reading gives a register a key, but no amount. Rises that cannot cancel show in its value.
        let only_rises = |tracking| matches!(tracking, Tracking::Dial { is_net: false, .. });
        let adds_rises =
            || self.setup(id).recipe.tracking().into_iter().chain(self.changed_trackings(id)).all(only_rises);
        if kept.has_updates && self.rule_set() >= RuleSet::Five && self.is_tracking(id) && adds_rises() {
            return Ok(Kept { has_updates: crate::engine::keyed::has_grown(state)?, ..kept });
        }
        Ok(kept)
    }

    fn may_have_inherited_prices(&self, id: SignalId) -> bool {
        self.upgrade().is_some()
            && self.rule_set() >= RuleSet::Five
            && !self.has_own_kind(id)
            && self.read_over_time(id).next().is_some()
    }

    pub(crate) fn runner(&self, id: SignalId, state: &SignalState) -> Result<Option<Runner>> {
        let mut runner = Runner::new(self.setup(id), 0);
        let restored = runner.restore(self.setup(id), split_facts(&state.state)?.1, &state.chunks);
        Ok(restored.ok().map(|()| runner))
    }

    fn kept_by_source(&self, id: SignalId, SignalState { value, state, .. }: &SignalState) -> Result<Kept> {
        let starts_empty = self.source_setup(id).options.starts_empty;
        let errors = |series| Vec::from_iter(starts_empty.then(|| unwritten_spell(series)).flatten());
        let bits = |series| if self.is_price_source(id) { bits_of(series, self.source_setup(id)) } else { 0 };
        if state.is_empty() {
            return Ok(Kept { errors: errors(Series::empty()), bits: bits(Series::empty()), ..Kept::default() });
        }
        let mut sources = Sources::default();
        let rest = sources.restore(self.source_setup(id), source_rules(self, id), true, value, state)?;
        let outages = split_facts(rest)?.0.unwrap_or_default().outages;
        let ends = sources.series(0).dated.heads().map(|(_, head)| head.end_ms());
        Ok(Kept {
            has_updates: sources.has_updates(0),
            from_ms: sources.kept_from_ms(0),
            dated_until_ms: ends.chain(sources.series(0).lost().dated.map(|times| times.end)).max().unwrap_or(0),
            dated_from_ms: self.dated_from_ms(id, sources.series(0)),
            undated_until_ms: sources.undated_times(0).map_or(0, |times| times.end),
            errors: errors(sources.series(0)).into_iter().chain(outages.spells()).collect(),
            bits: bits(sources.series(0)),
        })
    }

    fn kept_of_reactor(&self, id: SignalId, state: &SignalState) -> Result<Kept> {
        let facts =
            split_facts(&state.state)?.0.filter(|it| !it.series_begins && !it.record_begins).unwrap_or_default();
        let dated_from_ms = facts.series.as_ref().map_or(0, |series| self.dated_from_ms(id, series));
        let errors = facts.record.as_ref().map(Record::errors).unwrap_or_default();
        let from_ms = facts.series.map(|it| it.kept_from_ms()).max(facts.record.map(|it| it.kept_from_ms()));
        let (has_updates, from_ms) = (state.outputs.last_change > 0, from_ms.unwrap_or(u64::MAX));
        Ok(Kept { has_updates, from_ms, dated_from_ms, errors, ..Kept::default() })
    }

    /// A dated amount of a track may rest on an undated update.
    fn dated_from_ms(&self, id: SignalId, series: &Series) -> u64 {
        let tracks = self.tracks(id).iter().filter(|&&of| of != Tracking::Newest && self.rule_set() >= RuleSet::Five);
        let lost = tracks.map(|&of| Tracks::lost_of(of, series)).chain([series.lost()]);
        lost.filter_map(|lost| lost.dated).map(|times| times.end).max().unwrap_or(0)
    }
}
