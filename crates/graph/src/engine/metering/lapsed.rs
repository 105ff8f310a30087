//! What a wave brings for the time before a total [replaced another](Lapse), and nothing can count.

use crate::model::graph::dates::Lapse;
use crate::types::append::append;
use crate::types::piece::Piece;
use crate::{Aside, Cause, Change, Data, ExactSum, FloatSum, Graph, SetAside, SignalId, Value};
use std::collections::BTreeMap;

/// For a plain reactor, or one part.
const LISTED_MAX: usize = 100;

/// Begins a saved list. No state of version 4 begins so, as the number that comes first in it fits 32 bits.
const SAVED: [u8; 9] = [u8::MAX - 2; 9];

pub(crate) fn put_lapsed(out: &mut Vec<u8>, list: &SetAside) {
    if list.count > 0 {
        append(out, &(SAVED, list)).expect("numbers and values encode");
    }
}

/// Takes off what [`put_lapsed`] wrote, if it did.
pub(crate) fn split_lapsed(bytes: &[u8]) -> postcard::Result<(SetAside, &[u8])> {
    bytes.strip_prefix(&SAVED).map_or(Ok((SetAside::default(), bytes)), postcard::take_from_bytes)
}

pub(crate) struct Lapsed<'a> {
    lapse: &'a Lapse,
    graph: &'a Graph,
    wave: u64,
    /// By input, key and date, each with the earliest date in it.
    amounts: BTreeMap<(SignalId, u64, u64), (u64, FloatSum)>,
    prices: Vec<(u64, u64, Value)>,
}

impl<'a> Lapsed<'a> {
    pub fn new(lapse: &'a Lapse, graph: &'a Graph, wave: u64) -> Self {
        Self { lapse, graph, wave, amounts: BTreeMap::new(), prices: Vec::new() }
    }

    pub fn add_amount(&mut self, input: SignalId, piece: &Piece) {
        let Some(part) = piece.clip(0..self.lapse.until_ms).filter(|it| it.arrival.is_none()) else { return };
        // What an input says again for another reader cancels, but only as a whole.
        let is_restated = self.graph.edit_wave() == Some(self.wave) && self.graph.restates_from(input).is_some();
        let place = (input, part.key, if is_restated { 0 } else { part.from_ms });
        let (at_ms, sum) = self.amounts.entry(place).or_insert((u64::MAX, FloatSum::default()));
        *at_ms = part.from_ms.min(*at_ms);
        part.add_to::<f64>(sum);
    }

    pub fn add_price(&mut self, change: &Change<Value>) {
        let at_ms = change.at_ms.filter(|&at_ms| at_ms < self.lapse.until_ms);
        self.prices
            .extend(at_ms.and_then(|at_ms| Some((change.key, at_ms, change.new.clone().or(change.old.clone())?))));
    }

    /// The amounts get the type of the reactor that lists them.
    pub fn list(self, reactor: SignalId, list: &mut SetAside) {
        let is_float = self.graph.value_type(reactor) == f64::TYPE;
        let amounts = self.amounts.into_iter().filter_map(|((_, key, _), (at_ms, sum))| {
            let amount = Some(sum.get().unwrap_or(f64::MAX)).filter(|&it| it != 0.0)?;
            Some((key, at_ms, if is_float { Value::Float(amount) } else { Value::Int(amount as i64) }))
        });
        for (key, at_ms, value) in amounts.chain(self.prices) {
            list.push(Aside { wave: self.wave, key, at_ms, value, cause: Cause::Forgotten }, LISTED_MAX);
        }
    }
}
