//! A dial's readings that have expired stay as they were judged. A new face goes on from there.

use super::books::Books;
use super::rules::time::Moment;
use super::rules::tracks::Metering;
use wavefront_graph::{Engine, Gap, GapCause, Graph, RuleSet, SeriesQuery, SignalId};

/// Once the books have the `new` graph. The `witness` has the old one, and tells which readings before the horizon have expired.
pub fn hand_over(books: &mut Books, new: &Graph, witness: &Engine, horizon_ms: u64) {
    let old = witness.graph();
    for id in new.ids().take(new.source_count()).filter(|&id| new.per(id).is_some()) {
        let mut added = Vec::from_iter(books.dials_of(id));
        let written = &mut books.facts.written[id.index()];
        added.retain(|it| !written.dials.contains(it));
        added.sort_by(Metering::cmp_dials);
        added.dedup();
        for metering in added {
            let former = written.dials.iter().copied().filter(|it| it.is_like(&metering)).max_by(Metering::cmp_dials);
            let was = new.predecessor(id, old).filter(|_| new.rule_set() >= RuleSet::Six);
            for (&key, meter) in written.meters.iter_mut().filter(|_| was.is_some() && written.undated_count == 0) {
                let kept_ms = first_kept_ms(witness, was.expect("it stays"), key).min(horizon_ms);
                meter.hand_over(former.as_ref(), &metering, kept_ms, new.rule_set() >= RuleSet::Seven);
            }
            written.dials.push(metering);
        }
    }
}

pub fn first_kept_ms(witness: &Engine, source: SignalId, key: u64) -> u64 {
    let query = SeriesQuery::new(witness.graph(), source, Some(key), 0..u64::MAX, None).expect("a source has a series");
    let (page, _) = witness.extract(&query).page(Default::default()).expect("the witness holds all");
    page.keys.iter().flat_map(|(_, rows)| rows).map(|row| row.at_ms).next().unwrap_or(u64::MAX)
}

/// Comes after a wave. The witness tells which of a keyed source's old estimates can no longer change.
pub fn note_expired_estimates(books: &mut Books, witness: &Engine, now: Moment) {
    let graph = witness.graph();
    for id in graph.ids().take(graph.source_count()).filter(|&id| graph.per(id).is_some()) {
        let horizon_ms = graph.retain_ms(id).map_or(0, |retain_ms| now.date_ms.saturating_sub(retain_ms));
        for (&key, meter) in books.facts.written[id.index()].meters.iter_mut().filter(|(_, it)| it.has_estimates) {
            let mut old = meter.entries.items().iter().take_while(|it| it.at.time_ms < horizon_ms);
            if old.any(|it| it.is_estimate() && it.at.time_ms >= meter.retained_ms) {
                let query = SeriesQuery::for_gaps(graph, id, Some(key), 0..horizon_ms, None).expect("it has readings");
                let (page, _) = witness.extract(&query).page(Default::default()).expect("the witness holds all");
                let gaps = page.keys.iter().flat_map(|(_, rows)| rows).filter_map(Gap::of_row);
                meter.retained_ms = gaps
                    .filter(|it| it.cause == GapCause::Forgotten)
                    .fold(meter.retained_ms, |ms, it| ms.max(it.end_ms));
            }
        }
    }
}
