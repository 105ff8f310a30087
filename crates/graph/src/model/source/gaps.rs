//! A *gap* is an actual withdrawal that has had no actual reading to withdraw. It ranks among the estimates, by its
//! revision. Once such a reading turns up, the gap is the withdrawal that it would have been had that come first.

use super::logbook::{FactIntake, Logbook};
use super::ranking::is_actual;
use crate::storage::store::Datum;
use crate::types::quality::Grade;
use crate::{Cause, Sender};

impl Logbook {
    /// Whether the fact may be a gap, or meet one.
    #[inline]
    pub(super) fn may_concern_a_gap(&self, fact: &Datum) -> bool {
        is_actual(fact) && (fact.value.is_none() || self.unshown.as_ref().is_some_and(|it| !it.gaps.is_empty()))
    }

    /// Takes such a fact.
    #[inline(never)]
    pub(super) fn take_beside_gaps(
        &mut self,
        fact: &Datum,
        sender: Sender,
        intake: &mut FactIntake,
    ) -> Result<(), Cause> {
        let place = (fact.key, fact.time_ms);
        let mut gaps = self.unshown.as_ref().and_then(|it| it.gaps.get(place)).unwrap_or_default();
        if fact.value.is_none() && !self.matching(fact).iter().any(|it| is_actual(&it.reading)) {
            let mut gap = fact.clone();
            gap.set_grade(Grade::Estimate);
            self.take_ranked(&gap, false, sender, intake)?;
            match gaps.iter_mut().find(|(span_ms, _)| *span_ms == fact.span_ms) {
                Some((_, revision)) => *revision = fact.tag.max(*revision),
                None => gaps.push((fact.span_ms, fact.tag)),
            }
            self.forget_expired(fact.key);
            self.unshown().gaps.insert(place, gaps);
            return Ok(());
        }
        let matches = |&mut (span_ms, _): &mut (u64, u64)| {
            fact.value.is_some() && (span_ms == fact.span_ms || span_ms.min(fact.span_ms) == 0)
        };
        let withdrawal = |(span_ms, tag)| Datum { span_ms, tag, value: None, ..fact.clone() };
        let (earlier, later): (Vec<_>, Vec<_>) =
            gaps.extract_if(.., matches).map(withdrawal).partition(|it| it.tag >= fact.tag);
        if earlier.is_empty() && later.is_empty() {
            return self.take_ranked(fact, false, sender, intake);
        }
        self.checked_matching(fact, self.series.dated.head(fact.key), intake)?;
        _ = if gaps.is_empty() { self.unshown().gaps.remove(place) } else { self.unshown().gaps.insert(place, gaps) };
        // In this order nothing counts for a moment, and nothing ceases to.
        earlier.into_iter().for_each(|it| self.make_actual(it, intake));
        let outcome = self.take_ranked(fact, false, sender, intake);
        later.into_iter().for_each(|it| self.make_actual(it, intake));
        outcome
    }

    /// Gives a gap's reading its withdrawal, unless an actual revision has come that is higher.
    fn make_actual(&mut self, withdrawal: Datum, intake: &mut FactIntake) {
        let own = self.matching(&withdrawal).into_iter().find(|it| it.reading.span_ms == withdrawal.span_ms);
        let Some(own) = own.filter(|it| !is_actual(&it.reading)) else { return };
        if own.is_stored || intake.is_due(&withdrawal) {
            self.unusual.iter_mut().for_each(|it| _ = it.held.remove(withdrawal.place()));
            self.rank_anew(vec![withdrawal], intake);
        } else {
            self.unusual().held.insert(withdrawal);
        }
    }
}
