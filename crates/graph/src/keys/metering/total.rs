//! `total`, by key.

use crate::engine::pieces;
use crate::keys::{KeyMap, Operator, Output, PartView};
use crate::{Data, ExactSum, Number};
use std::marker::PhantomData;

#[derive(Default)]
pub(crate) struct KeyedTotal<N>(PhantomData<fn(N)>);

impl<N: Number> Operator for KeyedTotal<N> {
    type State = KeyMap<N::Sum>;

    fn run(&mut self, totals: &mut Self::State, part: PartView, out: &mut Output) {
        let (graph, id, arrival) = (part.wave.graph(), part.wave.facts.reactor(), part.wave.facts.arrival());
        for news in graph.inputs(id).iter().map(|&input| part.news(input)) {
            out.amounts.extend(&news.amounts);
            out.amounts.pieces.extend(news.changes.iter().flat_map(|change| pieces::of_change(change, arrival)));
        }
        out.amounts.runs().for_each(|run| run.add_to::<N>(totals.entry(run.key)));
        out.amounts.pieces.iter().for_each(|piece| piece.add_to::<N>(totals.entry(piece.key)));
        let keys = out.amounts.runs().map(|run| run.key).chain(out.amounts.pieces.iter().map(|piece| piece.key));
        for key in Vec::from_iter(keys) {
            let total = totals.entry(key).get().and_then(Data::into_value);
            out.set(key, total.unwrap_or_else(|error| error.into_value(graph.name(id))));
        }
    }
}
