//! `top`. Each part keeps its keys in order and tells how its own best change. The best of all are among those.

use crate::engine::keyed::{KeyedWave, Operator, Output, PartView, Reach};
use crate::engine::plain::Facts;
use crate::types::piece::Scalar;
use crate::{Number, Table, Value};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::marker::PhantomData;

/// A number that falls as the value rises, and the key.
type Rank = (u64, u64);

const SIGN: u64 = 1 << 63;

/// `None` for an error.
fn rank<N: Number>(key: u64, value: Option<&Value>) -> Option<Rank> {
    let rising = match N::from_value(value.filter(|value| !value.is_error())?).ok()?.into() {
        Scalar::Int(int) => int as u64 ^ SIGN,
        Scalar::Float(float) if float < 0.0 => !float.to_bits(),
        Scalar::Float(float) => float.to_bits() | SIGN,
    };
    Some((!rising, key))
}

fn value<N: Number>((falling, _): Rank) -> N {
    let value = match !falling {
        rising if N::IS_EXACT => Value::Int((rising ^ SIGN) as i64),
        rising if rising < SIGN => Value::Float(f64::from_bits(falling)),
        rising => Value::Float(f64::from_bits(rising ^ SIGN)),
    };
    N::from_value(&value).expect("it is of this type")
}

/// The rank that comes so many places after this one, if there is one.
fn beside((falling, key): Rank, places: i128) -> Option<Rank> {
    let bits = (u128::from(falling) << 64 | u128::from(key)).checked_add_signed(places)?;
    Some(((bits >> 64) as u64, bits as u64))
}

pub(crate) struct PartialTop<N> {
    n: u32,
    /// Of the open wave: 1 for each that has joined its part's best, and -1 for each that has left them.
    moves: BTreeMap<Rank, i8>,
    number: PhantomData<fn(N)>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct RankOrder {
    ranks: Table<Rank, ()>,
    /// It has told all ranks up to this one, and no others.
    last_told: Option<Rank>,
    told_count: u32,
}

impl<N> PartialTop<N> {
    pub fn new(n: u32) -> Self {
        Self { n, moves: BTreeMap::new(), number: PhantomData }
    }

    fn tell(&mut self, order: &mut RankOrder, rank: Rank, by: i8) {
        order.told_count = order.told_count.wrapping_add_signed(by.into());
        *self.moves.entry(rank).or_default() += by;
    }

    /// Moves the bound until `n` lie before it, or all do.
    fn balance(&mut self, order: &mut RankOrder) {
        while order.told_count > self.n
            && let Some((last, ())) = order.last_told.and_then(|last| order.ranks.at_or_before(last))
        {
            self.tell(order, last, -1);
            order.last_told = beside(last, -1);
        }
        while order.told_count < self.n
            && let Some(first) = order.last_told.map_or(Some((0, 0)), |last| beside(last, 1))
            && let Some((next, ())) = order.ranks.at_or_after(first)
        {
            self.tell(order, next, 1);
            order.last_told = Some(next);
        }
    }
}

impl<N: Number> Operator for PartialTop<N> {
    type State = RankOrder;

    fn begin(&mut self, _: KeyedWave) -> Reach {
        Reach::None
    }

    fn run(&mut self, order: &mut RankOrder, part: PartView, _: &mut Output) {
        let input = part.wave.graph().inputs(part.wave.facts.reactor())[0];
        let values = part.values(input);
        if part.wave.facts.is_edit_wave() {
            *order = RankOrder::default();
            let mut ranks = Vec::from_iter(values.iter().filter_map(|(key, value)| rank::<N>(key, Some(value))));
            ranks.sort_unstable();
            ranks.into_iter().for_each(|rank| _ = order.ranks.insert(rank, ()));
            return self.balance(order);
        }
        for (key, before) in &part.news(input).changed {
            for (value, by) in [(before.as_ref(), -1), (values.get(*key), 1)] {
                let Some(rank) = rank::<N>(*key, value) else { continue };
                _ = if by < 0 { order.ranks.remove(rank) } else { order.ranks.insert(rank, ()) };
                if Some(rank) <= order.last_told {
                    self.tell(order, rank, by);
                }
            }
        }
        self.balance(order);
    }

    /// The final side begins anew with an edit, so it must run then.
    fn finish(&mut self, wave: KeyedWave) -> Option<Bytes> {
        let moves = Vec::from_iter(std::mem::take(&mut self.moves).into_iter().filter(|&(_, by)| by != 0));
        (!moves.is_empty() || wave.facts.is_edit_wave())
            .then(|| postcard::to_stdvec(&moves).expect("numbers encode").into())
    }
}

/// The best of each part.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct TopCandidates(Table<Rank, ()>);

impl TopCandidates {
    pub fn gather(&mut self, facts: Facts) {
        if facts.is_edit_wave() {
            *self = Self::default();
        }
        let decode = |bytes: &Bytes| postcard::from_bytes::<Vec<(Rank, i8)>>(bytes).expect("a partial side wrote it");
        let mut moves = Vec::from_iter(facts.gathered().iter().flat_map(decode));
        moves.sort_unstable();
        for (rank, by) in moves {
            _ = if by < 0 { self.0.remove(rank) } else { self.0.insert(rank, ()) };
        }
    }

    pub fn best<N: Number>(&self, n: u32) -> Vec<(u64, N)> {
        self.0.iter().take(n as usize).map(|(rank, ())| (rank.1, value(rank))).collect()
    }
}
