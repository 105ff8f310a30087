//! Turns the growth of a key's numerator into that of its quotient. Each amount can change the rounding of all later ones.

use super::grain::common;
use super::pull::{ALWAYS, AmountsSurvey, join};
use super::{Puller, Sought};
use crate::engine::keyed::{Amounts, KeyedWave};
use crate::engine::metering::batches::Batches;
use crate::engine::metering::prices::Version;
use crate::engine::metering::quotient::{placed, replace};
use crate::engine::plain::pieces::condense;
use crate::storage::store::Lost;
use crate::types::piece::{Original, Piece};
use crate::{ExactSum, IntSum, RuleSet, SignalId};
use std::collections::BTreeSet;
use std::ops::Range;

/// What a numerator grows by in the open wave. If that fills several batches, it is pulled again for each slice of time.
#[derive(Default)]
struct DividedGrowth {
    survey: AmountsSurvey,
    /// The first time at which anything may round otherwise for it.
    first_ms: Option<u64>,
    /// A bill prices no part of a lump, so those cannot be pulled in slices.
    has_lumps: bool,
}

impl DividedGrowth {
    fn add(&mut self, batch: &Amounts) {
        for term in self.survey.add(batch) {
            let first_ms = term.from_ms.min(term.wired_times().start);
            self.first_ms = Some(self.first_ms.map_or(first_ms, |known_ms| known_ms.min(first_ms)));
            self.has_lumps |= matches!(term.original, Original::Lump(_));
        }
    }
}

impl Puller {
    /// Adds the quotient's growth, whatever the times. `numerators` gives that before and after, from its growth.
    pub(super) fn divide(
        &self,
        (id, is_restated): (SignalId, bool),
        news: &Amounts,
        numerators: impl FnOnce(IntSum) -> [IntSum; 2],
        sought: &Sought,
        out: &mut Batches,
    ) -> Lost {
        let (wave, graph, is_edit) =
            (sought.part.wave, sought.part.wave.graph(), sought.part.wave.facts.is_edit_wave());
        let divisions = self.divisions(wave, id);
        // A quotient's growth between two bounds follows from the sums before them, and those are far quicker to pull.
        let by_sums = |_: &_| is_restated && graph.rule_set() >= RuleSet::Seven && self.has_only_dated(id, sought);
        let bounds = sought.bounds.filter(by_sums).map(|own| {
            let divisions = &divisions;
            move |time_ms| divisions.iter().flat_map(|it| it.stretches(time_ms)).fold(own(time_ms), common)
        });
        let sought = &Sought { bounds: bounds.as_ref().map(|it| it as _), times: ALWAYS, ..*sought };
        let counted = |times, out: &mut Batches| {
            let sought = Sought { times, ..*sought };
            match sought.bounds {
                Some(_) => sought.gather(out, |out| self.pull_counted(id, news, &sought, out)),
                None => self.pull_counted(id, news, &sought, out),
            }
        };
        let grown_in = |times: Range<u64>| {
            let mut amounts = Amounts::default();
            counted(times, &mut Batches::whole(&mut amounts));
            Vec::from_iter(amounts.each().map(placed))
        };
        let mut growth = DividedGrowth::default();
        let edited_ms = is_edit.then(|| divisions[0].differs_from(&divisions[1])).flatten();
        let survey = |batch: &mut Amounts| {
            growth.add(batch);
            // Rises of 0 are no terms, and yet tell how far a meter has come.
            batch.runs().take_while(|_| growth.first_ms.or(edited_ms).is_none()).for_each(|run| out.push(run));
            out.doubts.append(&mut batch.doubts);
            out.spill();
        };
        let mut lost = sought.in_batches(&mut Amounts::default(), survey, |out| counted(ALWAYS, out));
        let DividedGrowth { survey: AmountsSurvey { terms, ends_ms, sum, has_strays }, first_ms, has_lumps } = growth;
        let ([before, after], mut ungrown) = (numerators(sum), sum);
        let Some(first_ms) = first_ms.into_iter().chain(edited_ms).min() else { return lost };
        // Those would be worked out whole for each slice.
        let has_divided_inputs = || self.behind(wave, id).into_iter().any(|it| graph.divides(it));
        let whole = match ends_ms.is_empty() {
            true => Some(terms),
            false => (has_strays || has_lumps || has_divided_inputs()).then(|| grown_in(ALWAYS)),
        };
        let (since, ends_ms) =
            (Sought { times: first_ms..u64::MAX, ..*sought }, if whole.is_some() { &[] } else { &ends_ms[..] });
        let version = if is_edit { Version::Former } else { Version::Present };
        let expired = self.terms(id, &since, (None, ends_ms), &mut |slice| {
            let clip = |all: &[Piece]| Vec::from_iter(all.iter().filter_map(|piece| piece.clip(slice.times.clone())));
            let grown = whole.as_deref().map_or_else(|| clip(&grown_in(slice.times.clone())), clip);
            grown.iter().for_each(|piece| ungrown.remove_sum(&piece.sum::<i64>()));
            let [mut before, after] = [before, after].map(|numerator| slice.numerator(numerator));
            before.add_sum(&ungrown);
            let former =
                condense(slice.terms.iter().cloned().chain(grown.into_iter().map(Piece::undone)).collect(), true);
            let old = self.divided(id, version, &since, former, before);
            replace(old.collect(), self.divided(id, Version::Present, &since, slice.terms, after), &mut out.pieces);
            out.spill();
        });
        // Before its first divisor nothing rounds, so no amount of then depends on another.
        let rounds_from_ms = || graph.undivided_until_ms(id).min(edited_ms.unwrap_or(u64::MAX));
        let matters = |times: &Range<u64>| graph.rule_set() < RuleSet::Five || rounds_from_ms() < times.end;
        join(&mut lost, Lost { dated: expired.dated.filter(matters), undated: expired.undated.filter(matters) });
        lost
    }

    /// Whether all of a key's amounts come from dated readings of its own. An undated one may lie apart from its time.
    fn has_only_dated(&self, id: SignalId, &Sought { part, key, .. }: &Sought) -> bool {
        let graph = part.wave.graph();
        self.behind(part.wave, id).into_iter().all(|input| match graph.space(input) {
            Some(_) if graph.is_source(input) => part.source(input).is_some_and(|it| !it.series().has_undated_of(key)),
            Some(_) => !graph.gathers(input) && !graph.is_users(input),
            None => false,
        })
    }

    /// The signals whose amounts reach a total, back to those that are plain, sources or groups.
    fn behind(&self, wave: KeyedWave, id: SignalId) -> BTreeSet<SignalId> {
        let (graph, mut unvisited, mut seen) = (wave.graph(), vec![id], BTreeSet::new());
        while let Some(reader) = unvisited.pop() {
            let wiring = self.wiring(wave, reader);
            let leads = [Version::Former, Version::Present].into_iter().flat_map(|it| wiring.leads(it));
            let new = leads.filter(|it| seen.insert(it.input) && it.is_keyed).map(|it| it.input);
            unvisited.extend(new.filter(|&input| !graph.is_source(input) && !graph.gathers(input)));
        }
        seen
    }
}
