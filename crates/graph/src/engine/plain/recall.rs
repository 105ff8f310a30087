//! Reads a source's kept readings again, for a kind that has let go of them and now needs them back.

use super::facts::Facts;
use super::pieces;
use super::taps::{Supply, Tap, all_taps};
use crate::engine::keyed::KeyView;
use crate::storage::store::Series;
use crate::types::piece::Piece;

impl<'a> Facts<'a> {
    /// Visits the running reactor's dated updates from this time on, as they are after the open wave.
    /// It visits none, and says so, unless each is a reading that one of its present inputs keeps.
    pub fn recall(self, view: Option<KeyView<'a>>, from_ms: u64, each: &mut dyn FnMut(Piece)) -> bool {
        let (graph, id) = (self.graph(), self.reactor());
        let is_wired =
            |(_, tap): &(_, Tap)| tap.supply != Supply::Values && from_ms.max(tap.dated.start) < tap.dated.end;
        let kept = all_taps(graph, id).into_iter().filter(is_wired).map(|(input, tap)| {
            graph.inputs(id).contains(&input).then_some(())?;
            let (series, key) = match view.filter(|_| graph.space(input).is_some()) {
                _ if !graph.is_source(input) => return None,
                Some(view @ KeyView { key: Some(key), .. }) => (view.source(input)?.series(), Some(key)),
                Some(_) => (Series::empty(), None),
                None => (self.held.series(self.held.slot(input)?)?, None),
            };
            let whole_from_ms = series.lost().dated.map_or(0, |lost| lost.end).max(series.gap_ms());
            (whole_from_ms <= from_ms.max(tap.dated.start)).then_some((series, key, tap))
        });
        let has_all_inputs = graph.dated().removed_until_ms(id) <= from_ms;
        let Some(kept) = kept.collect::<Option<Vec<_>>>().filter(|_| has_all_inputs) else { return false };
        for (series, key, tap) in kept {
            let mut give = |piece: Piece| {
                let is_wanted = piece.arrival.is_none() && piece.at_ms >= from_ms;
                tap.whole(&piece).filter(|_| is_wanted).into_iter().for_each(&mut *each);
            };
            match key {
                Some(key) => series.kept_of(key, from_ms..u64::MAX, &mut |kept| match kept {
                    Ok(run) => run.pieces().for_each(&mut give),
                    Err(sample) => give(pieces::of_sample(sample)),
                }),
                None => series.kept(from_ms..u64::MAX, &mut |sample| give(pieces::of_sample(sample))),
            }
        }
        true
    }
}
