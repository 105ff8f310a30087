//! The times in which a bill had another price than the graph knows of. Earlier releases noted that only in its history.

use crate::model::graph::dates::moves::{hash_of, spell_of};
use crate::past::formula::SavedTerm;
use crate::{Graph, History, PriceForm, SignalId, Spell, Term};

impl History {
    /// A [spell](spell_of) for each part of each such price, as far as the bill goes by this history.
    pub(in crate::past) fn other_prices(&self, graph: &Graph, bill: SignalId, until_ms: u64) -> Vec<Spell> {
        let Some(past) = &self.past else { return Vec::new() };
        let is_same = |(saved, term): (&SavedTerm, &Term)| match (saved, term) {
            (SavedTerm::Reactor { kind, params, .. }, Term::Reactor { kind: own, params: own_params, .. }) => {
                (kind, &**params) == (own, &**own_params)
            }
            (SavedTerm::Source(leaf), Term::Source { id, .. }) => past.hashes_of(graph, *id).contains(&leaf.name_hash),
            _ => false,
        };
        let (prices, mut spells, mut start_ms) = (graph.dated().prices(bill, 0), Vec::new(), 0);
        for era in past.eras.earlier() {
            let times = std::mem::replace(&mut start_ms, era.end_ms)..era.end_ms.min(until_ms);
            let Some(saved) = era.definition.as_ref().filter(|_| !times.is_empty()).map(|it| &it.0) else { continue };
            let forms = graph.dated().forms(*crate::engine::metering::step_at(&prices, times.end - 1).0);
            let is_known = match forms.at(times.end - 1).0 {
                PriceForm::Formula(terms) => terms.len() == saved.len() && saved.iter().zip(terms).all(is_same),
                _ => false,
            };
            spells.extend(saved.iter().filter(|_| !is_known).map(|term| match term {
                SavedTerm::Reactor { kind, params, .. } => spell_of(times.clone(), hash_of(kind, params)),
                SavedTerm::Source(_) => spell_of(times.clone(), 0),
            }));
        }
        spells
    }
}
