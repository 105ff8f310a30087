//! Ranks a source's kept readings anew once its rules have changed: at the raise to version 7, and when it becomes a
//! dial, or another.

use super::Rules;
use super::logbook::{FactIntake, Logbook};
use super::ranking::{REVIVED, is_actual};
use super::sent::Unranked;
use crate::RuleSet;
use crate::storage::store::{Datum, Direction};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// A wave reviews keys until it has read so many readings. The rest follow in later waves.
const READ_MAX: u64 = if cfg!(test) { 16 } else { 1 << 18 };

/// The rules by which readings have been ranked. Stored, so variants may only be appended.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) enum RankedBy {
    #[default]
    Six,
    Seven,
    /// With a hash of its [rules](super::dials::DialRules).
    Dial(u32),
}

impl RankedBy {
    fn of(rules: &Rules) -> Self {
        match rules.dial {
            Some(dial) => Self::Dial(xxh3_64(&postcard::to_stdvec(&dial).expect("numbers encode")) as u32),
            None if rules.rule_set >= RuleSet::Seven => Self::Seven,
            None => Self::Six,
        }
    }
}

impl Logbook {
    /// Comes before its first reading.
    #[inline]
    pub fn begin_ranking(&mut self, rules: &Rules) {
        if self.series.dated.is_blank() {
            self.ranked_by = RankedBy::of(rules);
        }
    }

    /// Of a source that has readings, and no events.
    pub fn needs_review(&self, rules: &Rules) -> bool {
        let is_under_way = self.unshown.as_ref().is_some_and(|it| it.unreviewed.is_some());
        is_under_way || (!self.series.dated.is_blank() && self.ranked_by != RankedBy::of(rules))
    }

    /// Comes before a wave's writes.
    pub fn review(&mut self, intake: &mut FactIntake) {
        let former = std::mem::replace(&mut self.ranked_by, RankedBy::of(&intake.rules));
        let unreviewed = self.unshown.as_mut().and_then(|it| it.unreviewed.take());
        let Some(first_key) = (former != self.ranked_by).then_some(0).or(unreviewed) else { return };
        let may_be_of_six = former == RankedBy::Six || unreviewed.is_some();
        // Readings without ends cannot overlap.
        let is_dial = [former, self.ranked_by].iter().any(|it| matches!(it, RankedBy::Dial(_))) || unreviewed.is_some();
        let heads =
            self.series.dated.heads().filter(|(key, head)| *key >= first_key && (is_dial || head.span_ms_max > 0));
        let mut read = 0;
        for key in Vec::from_iter(heads.map(|(key, _)| key)) {
            if read >= READ_MAX {
                self.unshown().unreviewed = Some(key);
                return;
            }
            read += self.series.dated.len(Some(key));
            self.review_key(key, may_be_of_six, intake);
        }
    }

    fn review_key(&mut self, key: u64, may_be_of_six: bool, intake: &mut FactIntake) {
        let (store, mut unranked) = (&self.series.dated, Unranked::default());
        let head = store.head(key);
        for stretch in store.stretches((key, head), 0..=u64::MAX) {
            let first = &stretch.first;
            if !is_actual(first) || (first.span_ms == 0 && first.count == 0 && first.value.is_some()) {
                unranked.times.add(first.time_ms..stretch.last_ms() + first.span_ms.max(1));
            }
        }
        let Some(times) = unranked.times.hull() else { return };
        let readings = store.range((key, head), times.start..=times.end - 1, Direction::Rising);
        for (_, same_time) in &readings.take_while(|_| may_be_of_six && head.span_ms_max > 0).chunk_by(|it| it.time_ms)
        {
            let lost = self.overwritten(&Vec::from_iter(same_time));
            unranked.readings.extend(lost.into_iter().map(|it| (it.place(), (it, false))));
        }
        self.rank_within(key, &unranked, usize::MAX, intake);
        if intake.rules.dial.is_some() {
            self.turn(key, times, true);
        }
    }

    /// Version 6 gave the value and the revision of a reading without an end to all intervals of its time. Of those that
    /// lost to another of them, nothing of their own is left, so they are as good as withdrawn.
    fn overwritten(&self, same_time: &[Datum]) -> Vec<Datum> {
        let [point @ Datum { span_ms: 0, value: Some(_), .. }, intervals @ ..] = same_time else { return Vec::new() };
        let sent = intervals.iter().map(|it| self.as_sent(it.clone()));
        let copies = sent.filter(|it| (&it.value, it.revision()) == (&point.value, point.revision()));
        let losers = copies.skip(1).filter(|it| it.count == 0);
        losers.map(|it| Datum { value: None, ..it }.with_revision(REVIVED)).collect()
    }
}
