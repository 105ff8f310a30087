//! Turns the changes that sources and users' kinds deal in into pieces and back, and keeps lists of pieces short.

use crate::storage::store::Sample;
use crate::types::amounts::{Amounts, Run};
use crate::types::piece::{Arrival, Factor, Original, Phase, Piece, Scalar};
use crate::{Amount, Change, Data, ExactSum, IntSum, Number, SignalId, Value, ValueType};
use indexmap::IndexMap;
use itertools::Itertools;
use rustc_hash::{FxBuildHasher, FxHashMap};

/// A value that is no number is an update all the same.
pub(crate) fn scalar(value: &Value) -> Scalar {
    Scalar::of_value(value).unwrap_or(Scalar::Int(0))
}

pub(crate) fn of_change(change: &Change<Value>, arrival: Arrival) -> impl Iterator<Item = Piece> {
    let piece = |value: &Value| match change.at_ms {
        Some(at_ms) => Piece::dated(at_ms.min(u64::MAX - 1), change.until_ms, scalar(value)).of_key(change.key),
        None => Piece::undated(arrival, scalar(value)).of_key(change.key),
    };
    let pieces = change.old.as_ref().map(|old| piece(old).undone()).into_iter().chain(change.new.as_ref().map(piece));
    pieces.map(|piece| Piece { via: change.via, final_ms: change.final_ms, ..piece })
}

pub(crate) fn of_sample(Sample { key, time_ms, until_ms, value, arrival, .. }: Sample) -> Piece {
    let value = scalar(&value);
    arrival.map_or_else(|| Piece::dated(time_ms, until_ms, value), |arrival| Piece::undated(arrival, value)).of_key(key)
}

pub(crate) fn change_of_sample(Sample { key, time_ms, until_ms, value, arrival, .. }: Sample) -> Change<Value> {
    let at_ms = arrival.is_none().then_some(time_ms);
    Change { key, final_ms: 0, ..Amount { at_ms, until_ms, value, is_taken_back: false }.into() }
}

/// The place of a piece, for a change with these values.
fn placed(piece: &Piece, values: Change<Value>) -> Change<Value> {
    let at_ms = piece.arrival.is_none().then_some(piece.from_ms);
    let (until_ms, final_ms) = ((!piece.is_point()).then_some(piece.to_ms), piece.final_ms);
    let (old, new) = if piece.is_taken_back { (values.new, values.old) } else { (values.old, values.new) };
    Change {
        key: piece.key,
        at_ms,
        until_ms,
        old,
        new,
        final_ms,
        origin: None,
        is_paired: false,
        grades: Default::default(),
        via: piece.via,
    }
}

fn unsigned<N: Number>(piece: &Piece) -> N::Sum {
    Piece { is_taken_back: false, ..piece.clone() }.sum::<N>()
}

/// A piece as increments of this type. One that fits no value comes in parts, as long as those are few.
pub(crate) fn each_change(piece: &Piece, value_type: ValueType, each: &mut dyn FnMut(Change<Value>)) {
    fn typed<N: Number>(piece: &Piece, each: &mut dyn FnMut(Change<Value>)) {
        const PARTS_MAX: usize = 16;
        let values = crate::types::exact::parts::<N>(unsigned::<N>(piece)).take(PARTS_MAX).flat_map(N::into_value);
        values.for_each(|value| each(placed(piece, crate::Reading::new(value).into())));
    }
    match piece.is_unknown() {
        true => {}
        false if value_type == f64::TYPE => typed::<f64>(piece, each),
        false => typed::<i64>(piece, each),
    }
}

/// A reactor's pieces as its updates. One that takes the place of another of its meter and span is a revision.
pub(crate) fn increments(pieces: &[Piece], value_type: ValueType) -> Vec<Change<Value>> {
    let (mut changes, mut open) = (Vec::<Change<Value>>::new(), FxHashMap::<_, Vec<usize>>::default());
    let taken_back_first =
        [true, false].into_iter().flat_map(|is| pieces.iter().filter(move |it| it.is_taken_back == is));
    for piece in taken_back_first {
        each_change(piece, value_type, &mut |change| {
            let place = (change.meter(), change.at_ms, change.until_ms);
            if change.new.is_none() {
                open.entry(place).or_default().push(changes.len());
            } else if let Some(revised) = open.get_mut(&place).and_then(Vec::pop) {
                return changes[revised].new = change.new;
            }
            changes.push(change);
        });
    }
    changes
}

/// A reactor's pieces as the terms of its [growth](crate::InputView::growth).
pub(crate) fn growth(pieces: &[Piece], value_type: ValueType) -> Vec<Change<Value>> {
    fn typed<N: Number>(pieces: &[Piece]) -> Vec<Change<Value>> {
        let mut changes = Vec::new();
        for piece in pieces.iter().filter(|piece| !piece.is_unknown()) {
            unsigned::<N>(piece).terms(|term| changes.extend(term.into_change().map(|values| placed(piece, values))));
        }
        changes
    }
    if value_type == f64::TYPE { typed::<f64>(pieces) } else { typed::<i64>(pieces) }
}

/// A standard reactor's pieces of the open wave, for those that read changes.
pub(crate) fn as_changes(pieces: &[Piece], facts: super::Facts, id: SignalId) -> Vec<Change<Value>> {
    let convert = if facts.graph().has_increments(id) { increments } else { growth };
    let net = facts.is_edit_wave().then(|| net(pieces));
    convert(net.as_deref().unwrap_or(pieces), facts.graph().value_type(id))
}

/// The part of a user's running total that it has not passed on lies at the wave. What it grows by during an error
/// counts when it has a value again. Until then, `known` has its last value, and what it has passed on since.
pub(crate) fn untold_growth(
    value_type: ValueType,
    known: &mut Vec<Piece>,
    [previous, value]: [&Value; 2],
    passed: &[Change<Value>],
    arrival: Arrival,
) -> Vec<Piece> {
    fn typed<N: Number>(
        known: &mut Vec<Piece>,
        value: &Value,
        passed: &[Change<Value>],
        arrival: Arrival,
    ) -> Vec<Piece> {
        let (mut told, mut untold) = (N::Sum::default(), Vec::new());
        let passed = passed.iter().flat_map(|change| of_change(change, arrival));
        let has_told = known.drain(1..).chain(passed).map(|piece| piece.add_to::<N>(&mut told)).count() > 0;
        let place = known[0].clone();
        let Ok(value) = N::from_value(value) else {
            Piece::of_sum::<N>(&place, &told, |piece| known.push(piece));
            return untold;
        };
        known.clear();
        // Two floats differ by their rounding too, which is no growth.
        if N::IS_EXACT || !has_told {
            let mut rest = place.undone().sum::<N>();
            rest.add(value);
            rest.remove_sum(&told);
            Piece::of_sum::<N>(&Piece::undated(arrival, 0), &rest, |piece| untold.push(piece));
        }
        untold
    }
    if !previous.is_error() {
        *known = vec![Piece::undated(arrival, scalar(previous))];
    }
    match known.is_empty() {
        true => Vec::new(),
        false if value_type == f64::TYPE => typed::<f64>(known, value, passed, arrival),
        false => typed::<i64>(known, value, passed, arrival),
    }
}

/// Drops the pieces that cancel. Unless each must stay an update of its own, it also joins those that are alike, or an
/// amount would travel once along each of the paths through a web of sums.
pub(crate) fn condense(pieces: Vec<Piece>, keeps_updates: bool) -> Vec<Piece> {
    let mut counts = IndexMap::<Vec<u8>, (Piece, i64), FxBuildHasher>::default();
    for piece in pieces {
        let name = postcard::to_stdvec(&Piece { is_taken_back: false, final_ms: 0, ..piece.clone() });
        let (step, final_ms) = (if piece.is_taken_back { -1 } else { 1 }, piece.final_ms);
        let (first, count) = counts.entry(name.expect("numbers encode")).or_insert((piece, 0));
        (first.final_ms, *count) = (first.final_ms.min(final_ms), *count + step);
    }
    let mut condensed = Vec::new();
    for (piece, count) in counts.into_values() {
        let (piece, count) = (Piece { is_taken_back: count < 0, ..piece }, count.unsigned_abs());
        if keeps_updates {
            condensed.extend(std::iter::repeat_n(piece, count as usize));
        } else {
            // Only a power of two multiplies a float without rounding.
            let powers = (0..u64::BITS - count.leading_zeros()).map(|bit| 1 << bit).filter(|power| count & power != 0);
            condensed.extend(powers.map(|power| piece.clone().times(power as i64)));
        }
    }
    condensed
}

/// Makes one of the pieces that differ only in their factors, or of ints at one time. What is taken back cancels its
/// equal, and else stays apart from what is added. So its floats round as they did when it was added.
///
/// Floats that have passed no float weight need no rounding. They come second, and are left to [`condense`].
pub(crate) fn join(pieces: impl IntoIterator<Item = Piece>, value_type: ValueType) -> [Vec<Piece>; 2] {
    // Each with the factors that are added, and those that are taken back.
    let mut groups = IndexMap::<Vec<u8>, (Piece, [Vec<Factor>; 2]), FxBuildHasher>::default();
    let (is_float, mut joined, mut apart) = (value_type == f64::TYPE, Vec::new(), Vec::new());
    for mut piece in pieces {
        if piece.is_unknown() || matches!(piece.factor, Factor::Doublings(_)) {
            apart.push(piece);
            continue;
        }
        if piece.is_point() && !is_float {
            (piece.factor, piece.original) = (Factor::Int(unsigned::<i64>(&piece)), Original::Even(Scalar::Int(1)));
        }
        let Piece { factor, final_ms, is_taken_back, .. } = piece;
        let bare = Piece { factor: Factor::ONE, via: 0, final_ms: 0, is_taken_back: false, ..piece.clone() };
        let name = postcard::to_stdvec(&bare).expect("numbers encode");
        let (first, factors) = groups.entry(name).or_insert((piece, Default::default()));
        first.final_ms = first.final_ms.min(final_ms);
        factors[usize::from(is_taken_back)].push(factor);
    }
    for (piece, factors) in groups.into_values() {
        let with = |is_taken_back, factor| Piece { factor, is_taken_back, ..piece.clone() };
        let signed =
            || [false, true].into_iter().flat_map(|is| factors[usize::from(is)].iter().map(move |&it| (is, it)));
        if !is_float {
            let mut sum = IntSum::default();
            signed().for_each(|(is_taken_back, factor)| sum.add_term(Scalar::Int(1), factor, is_taken_back));
            joined.extend((sum != IntSum::default()).then(|| with(false, Factor::Int(sum))));
        } else if signed().any(|(_, factor)| matches!(factor, Factor::Float(_))) {
            joined.extend(float_sums(signed()).map(|(is_taken_back, sum)| with(is_taken_back, Factor::Float(sum))));
        } else {
            apart.extend(signed().map(|(is_taken_back, factor)| with(is_taken_back, factor)));
        }
    }
    [joined, apart]
}

/// Of the factors that do not cancel, the sums of those that are added and of those that are taken back.
fn float_sums(factors: impl Iterator<Item = (bool, Factor)>) -> impl Iterator<Item = (bool, f64)> {
    /// Up to so many equal amounts of one wave are still rounded one by one.
    const EQUALS_MAX: usize = 7;
    let counts = factors.map(|(is_taken_back, it)| (it.to_float().to_bits(), if is_taken_back { -1_isize } else { 1 }));
    let add_up =
        |one: (u64, isize), next: (u64, isize)| (one.0 == next.0).then_some((one.0, one.1 + next.1)).ok_or((one, next));
    let counts = Vec::from_iter(counts.sorted().coalesce(add_up).filter(|&(_, count)| count != 0));
    [true, false].into_iter().flat_map(move |is_taken_back| {
        let own = || {
            counts.iter().filter(|it| (it.1 < 0) == is_taken_back).map(|it| (f64::from_bits(it.0), it.1.unsigned_abs()))
        };
        // Twice a sum is exact, so only an odd number of amounts needs copies.
        let copies =
            (1..=EQUALS_MAX).rev().step_by(2).find(|&it| own().all(|(_, count)| count.is_multiple_of(it))).unwrap_or(1);
        let sum = own().map(|(factor, count)| factor * (count / copies) as f64).reduce(|sum, term| sum + term);
        sum.into_iter().flat_map(move |sum| std::iter::repeat_n((is_taken_back, sum), copies))
    })
}

/// Both [`join`] and [`condense`].
pub(crate) fn join_all(amounts: &mut Amounts, value_type: ValueType) {
    let [pieces, doubts] = [&mut amounts.pieces, &mut amounts.doubts].map(std::mem::take);
    let [mut joined, apart] = join(amounts.runs().flat_map(Run::pieces).chain(pieces), value_type);
    joined.extend(condense(apart, false));
    amounts.clear();
    (amounts.pieces, amounts.doubts) = (joined, join(doubts, i64::TYPE).concat());
}

/// What has changed, with nothing of what an edit only restates.
pub(crate) fn net(pieces: &[Piece]) -> Vec<Piece> {
    condense(pieces.iter().filter(|it| !it.is_unknown()).map(|it| it.clone().in_phase(Phase::Now)).collect(), true)
}
