//! The newest increment of one key of a running total, for the kinds that go by when their meters last reported.

use crate::engine::keyed::PartView;
use crate::engine::keyed::metering::{Puller, Sought};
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
    let since = |from_ms| Sought { part, key, times: from_ms..u64::MAX, bounds: None };
    let newest = |from_ms| {
        let (mut last, order) = (None::<Piece>, |it: &Piece| (taken_ms(it), it.at_ms, it.via));
        puller.each_amount(id, &since(from_ms), &mut |it| last = last.take().into_iter().chain([it]).max_by_key(order));
        last
    };
    let last = newest(since_ms.min(now.clock_ms()).saturating_sub(1)).or_else(|| newest(0))?;
    // The pull may have cut it.
    let (mut parts, origin) = (Vec::new(), |it: &Piece| (it.at_ms, it.until_ms, it.via, it.arrival));
    puller.each_amount(id, &since(last.at_ms), &mut |it| parts.extend((origin(&it) == origin(&last)).then_some(it)));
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
