//! The newest increment of one key of a running total, for the kinds that go by when their meters last reported.

use crate::engine::keyed::metering::{Puller, Sought};
use crate::engine::keyed::{Amounts, PartView, Run};
use crate::types::piece::Piece;
use crate::{Data, ExactSum, Number, SignalId, Value};

/// When it ended, in wave time, and what it added. It is looked for first from about `since_ms` on.
pub(super) fn newest_increment(
    puller: &Puller,
    part: PartView,
    id: SignalId,
    key: u64,
    since_ms: u64,
) -> Option<(u64, Value)> {
    let now = part.wave.facts.arrival();
    let taken_ms = |piece: &Piece| match piece.arrival {
        Some(arrival) => arrival.time_ms,
        None if piece.until_ms == piece.at_ms + 1 && !piece.is_rise => piece.at_ms.saturating_add_signed(now.behind_ms),
        None => piece.until_ms.saturating_add_signed(now.behind_ms),
    };
    let pull = |from_ms| {
        let mut amounts = Amounts::default();
        puller.pull(id, &Sought { part, key, times: from_ms..u64::MAX, bounds: None }, &mut amounts);
        Vec::from_iter(amounts.runs().flat_map(Run::pieces).chain(amounts.pieces.iter().cloned()))
    };
    let newest = |pieces: Vec<Piece>| pieces.into_iter().max_by_key(|it| (taken_ms(it), it.at_ms, it.via));
    let last = newest(pull(since_ms.min(now.clock_ms()).saturating_sub(1))).or_else(|| newest(pull(0)))?;
    // The pull may have cut it.
    let mut parts = pull(last.at_ms);
    parts.retain(|it| {
        (it.at_ms, it.until_ms, it.via, it.arrival) == (last.at_ms, last.until_ms, last.via, last.arrival)
    });
    // An input that is listed twice gives two increments.
    parts.sort_by_key(|it| it.from_ms);
    parts.dedup_by_key(|it| it.from_ms);
    let graph = part.wave.graph();
    let value = if graph.value_type(id) == f64::TYPE { sum::<f64>(&parts) } else { sum::<i64>(&parts) };
    Some((taken_ms(&last).min(now.time_ms), value.unwrap_or_else(|error| error.into_value(graph.name(id)))))
}

fn sum<N: Number>(parts: &[Piece]) -> crate::Result<Value> {
    let mut sum = N::Sum::default();
    parts.iter().for_each(|part| part.add_to::<N>(&mut sum));
    sum.get()?.into_value()
}
