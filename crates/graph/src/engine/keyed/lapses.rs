//! Sets aside what comes for the time before a keyed total replaced another. Its first part lists what has no key of its own.

use super::metering::{Puller, Sought, amounts_of};
use super::{Amounts, KeyedWave, PartView, Run};
use crate::engine::metering::lapsed::Lapsed;
use crate::engine::plain::pieces;
use crate::engine::plain::taps::{Supply, Tap};
use crate::model::graph::dates::Lapse;
use crate::{Part, SetAside, SignalId};

/// Whether the first part may have something to list, though its keyed inputs have no news.
pub(super) fn concerns_the_first(lapse: &Lapse, wave: KeyedWave) -> bool {
    let has_news = |&id: &SignalId| wave.graph().space(id).is_some() && wave.has_news(id);
    wave.has_plain_news() || lapse.prices.iter().any(has_news)
}

#[cold]
pub(super) fn set_aside(lapse: &Lapse, own: Part, part: PartView, list: &mut SetAside) {
    let (facts, graph) = (part.wave.facts, part.wave.graph());
    let (mut lapsed, is_first) = (Lapsed::new(lapse, graph, facts.arrival().wave), part.index == 0);
    let puller = Puller::default();
    for wire in &lapse.wires {
        let (input, supply) = (wire.input, Tap::of(graph, own.signal, wire).supply);
        let mut add = |piece: &_| lapsed.add_amount(input, piece);
        if graph.space(input).is_none() {
            is_first.then(|| facts.each_change_of(input, supply, &mut add));
            continue;
        }
        let mut add_all = |amounts: &Amounts| {
            let runs = amounts.runs().filter(|run| run.start_ms < lapse.until_ms);
            runs.flat_map(Run::pieces).for_each(|piece| add(&piece));
            amounts.pieces.iter().for_each(&mut add);
        };
        amounts_of(input, supply, part).into_iter().for_each(&mut add_all);
        for deferred in part.news(input).deferred.iter().take_while(|_| !matches!(supply, Supply::Track(_))) {
            let sought = Sought { part, key: deferred.key, times: 0..u64::MAX, bounds: None };
            puller.each_deferred(input, deferred, &sought, &mut |amounts| add_all(amounts));
        }
        let changes = part.news(input).changes.iter().take_while(|_| !matches!(supply, Supply::Track(_)));
        changes.flat_map(|change| pieces::of_change(change, facts.arrival())).for_each(|piece| add(&piece));
    }
    for &source in &lapse.prices {
        let mut add = |change: &_| lapsed.add_price(change);
        match graph.space(source) {
            Some(space) if space == graph.space_of_part(own) => part.news(source).changes.iter().for_each(add),
            _ if !is_first => {}
            Some(_) => part.wave.held(source).for_each(|it| it.news(source).changes.iter().for_each(&mut add)),
            None => facts.changes(source).for_each(add),
        }
    }
    lapsed.list(own.signal, list);
}
