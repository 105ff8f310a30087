//! The final side of `group_sum` and `pick`.

use super::books::{clear_from, state_again};
use super::grouping::restated_ms;
use super::report::{Int, Joined, Share, moved_groups};
use crate::engine::keyed::{Amounts, KeyMap, KeyedWave, Ledger, Operator, Output, PartView, Reach, Run, Shape};
use crate::engine::metering::batches::Batches;
use crate::engine::plain::Facts;
use crate::types::piece::{Original, Phase, Piece, Scalar};
use crate::types::reason::{Clause, Diagnosis};
use crate::{Error, ExactSum, IntSum, Number, Result, RuleSet, Table, Value};
use itertools::{EitherOrBoth, Itertools};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_64;

/// The groups of one part, or the one that a plain signal is.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) struct Groups<N: Number> {
    all: KeyMap<Group<N>>,
    /// By group and key.
    errors: Table<(u64, u64), Arc<str>>,
    /// The same for those that make a `close` wait, which show first.
    unknowns: Table<(u64, u64), Arc<str>>,
    /// Of a `pick`.
    pub picked: Option<Value>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(bound = "")]
struct Group<N: Number> {
    /// Of its keys' values,
    level: N::Sum,
    key_count: i64,
    /// and of its amounts.
    total: N::Sum,
    doubt: IntSum,
}

/// What a group passes on in a wave.
struct GroupGrowth {
    amounts: Vec<Piece>,
    doubts: Vec<Piece>,
}

impl<N: Number> Groups<N> {
    /// In an edit's wave the partial sides tell all values anew. Gives the groups that it has had.
    fn begin(&mut self, facts: Facts) -> Vec<u64> {
        if !facts.is_edit_wave() {
            return Vec::new();
        }
        let (known, is_total) = (Vec::from_iter(self.all.keys()), facts.graph().is_total(facts.reactor()));
        for &group in &known {
            let Group { total, doubt, .. } = self.all.remove(group).filter(|_| is_total).unwrap_or_default();
            self.all.insert(group, Group { total, doubt, ..Group::default() });
        }
        (self.errors, self.unknowns) = Default::default();
        known
    }

    fn take(&mut self, group: u64, mut share: Share<N>, ledger: Option<&Ledger>, facts: Facts) -> GroupGrowth {
        let (graph, id) = (facts.graph(), facts.reactor());
        // Readers that count updates must still tell the keys apart.
        let rename = |it: Piece| Piece { key: 0, via: it.via ^ xxh3_64(&it.key.to_le_bytes()), final_ms: 0, ..it };
        let (mut amounts, mut doubts) = (share.amounts.into_pieces(rename), share.doubts.into_pieces(rename));
        if let Some((from_ms, ledger)) = restated_ms(graph, id, facts.is_edit_wave()).zip(ledger) {
            let mut kept = Amounts::default();
            let lost = ledger.pull(group, from_ms..u64::MAX, &mut Batches::whole(&mut kept)).dated;
            let from_ms = lost.map_or(from_ms, |lost| lost.end.max(from_ms));
            clear_from::<N>(from_ms, &kept.pieces, &mut amounts);
            clear_from::<i64>(from_ms, &kept.doubts, &mut doubts);
        }
        share.errors.sort_by_key(|&(key, _)| key);
        for (key, error) in share.errors {
            self.errors.remove((group, key)).or_else(|| self.unknowns.remove((group, key)));
            if let Some(cause) = error {
                let is_unknown = Diagnosis(&cause).is_unknown();
                if is_unknown { &mut self.unknowns } else { &mut self.errors }.insert((group, key), cause);
            }
        }
        self.picked = share.picked.or(self.picked.take());
        let mut sums = self.all.get(group).cloned().unwrap_or_default();
        sums.level.add_sum(&share.level);
        sums.key_count += share.key_count;
        amounts.iter().for_each(|piece| piece.add_to::<N>(&mut sums.total));
        doubts.iter().for_each(|piece| piece.add_to::<i64>(&mut sums.doubt));
        // An edit must find each group that has a past.
        let has_past = graph.is_total(id) && (self.all.get(group).is_some() || amounts.len() + doubts.len() > 0);
        match has_past || sums != Group::default() || self.check(group).is_err() {
            true => self.all.insert(group, sums),
            false => self.all.remove(group),
        };
        GroupGrowth { amounts, doubts }
    }

    /// The usual case of [`take`](Self::take): a total that has a past and no error gets only ints. Gives its value.
    #[inline]
    fn grow(&mut self, ints: &[Int], amounts: &mut Amounts) -> Option<Result<Value>> {
        let fits = ints.iter().all(|&(_, int)| i64::try_from(int).is_ok());
        (fits && self.errors.is_empty() && self.unknowns.is_empty()).then_some(())?;
        let sums = self.all.get_mut(ints[0].0.0).filter(|sums| sums.doubt == IntSum::default())?;
        for &((group, at_ms), int) in ints {
            sums.total.add(N::from_int(int as i64));
            amounts.push_sum(group, at_ms, int as i64);
        }
        Some(sums.total.get().and_then(N::into_value))
    }

    /// Fails with the error of the group's first key that has one, or else if any of its amounts is in doubt.
    pub fn check(&self, group: u64) -> Result<()> {
        let first = |errors: &Table<(u64, u64), Arc<str>>| {
            let ((_, key), cause) = errors.at_or_after((group, 0)).filter(|((of, _), _)| *of == group)?;
            Some(Error::passed_on(format!("{}{cause}", Clause::Key(key)).into()))
        };
        let in_doubt = || self.all.get(group).filter(|it| it.doubt != IntSum::default()).map(|_| Error::in_doubt());
        first(&self.unknowns).or_else(in_doubt).or_else(|| first(&self.errors)).map_or(Ok(()), Err)
    }

    /// Of a plain signal: takes a wave's reports, and gives its amounts.
    pub fn gather(&mut self, facts: Facts) -> Vec<Piece> {
        self.begin(facts);
        let (mut shares, ints) = Joined::of(facts.gathered(), 1, |_| 0).take(0);
        let share = shares.remove(&0).unwrap_or_default().with(&ints);
        let (graph, id, ledger) = (facts.graph(), facts.reactor(), facts.ledger(facts.reactor()));
        let mut amounts = self.take(0, share, ledger, facts).amounts;
        let restates = facts.is_edit_wave() && graph.rule_set() >= RuleSet::Five;
        if let Some((from_ms, ledger)) = restates.then(|| graph.restates_from(id)).flatten().zip(ledger) {
            let (times, mut kept) = (from_ms..graph.regathered_from(id).unwrap_or(u64::MAX), Amounts::default());
            if !times.is_empty() {
                let lost = ledger.pull(0, times.clone(), &mut Batches::whole(&mut kept)).dated;
                state_again(times.clone(), &kept.pieces, &mut amounts);
                amounts.extend(lost.and_then(|it| Piece::unknown(it).in_phase(Phase::Restated).wired_in(times)));
            }
        }
        amounts
    }

    /// The sum of the values of the group's keys.
    pub fn level(&self, group: u64) -> Result<N> {
        self.check(group)?;
        self.all.get(group).map_or(Ok(N::default()), |sums| sums.level.get())
    }
}

/// For a `group_sum` with a mapping.
#[derive(Default)]
pub(crate) struct GroupSums<N: Number> {
    /// Of the open wave.
    joined: Joined<N>,
    /// Of the latest edit's wave: the groups that anything else has changed.
    moved: BTreeSet<u64>,
}

impl<N: Number> Operator for GroupSums<N> {
    type State = Groups<N>;

    fn begin(&mut self, wave: KeyedWave) -> Reach {
        let space = wave.graph().space(wave.facts.reactor()).expect("it has keys");
        self.joined = Joined::of(wave.gathered(), space.parts, |group| space.part_of(group));
        if wave.facts.is_edit_wave() && wave.graph().can_jump(wave.facts.reactor()) {
            self.moved = moved_groups(wave.gathered()).collect();
        }
        Reach::Parts(self.joined.parts().collect())
    }

    fn has_moved(&self, _: PartView, group: u64) -> bool {
        self.moved.contains(&group)
    }

    fn run(&mut self, groups: &mut Groups<N>, part: PartView, out: &mut Output) {
        let (facts, (mut shares, ints)) = (part.wave.facts, self.joined.take(part.index));
        let (name, is_total) = (facts.graph().name(facts.reactor()), facts.graph().is_total(facts.reactor()));
        groups.begin(facts).into_iter().for_each(|group| _ = shares.entry(group).or_default());
        let by_group = ints.chunk_by(|one, next| one.0.0 == next.0.0);
        groups.all.prefetch(by_group.clone().map(|ints| ints[0].0.0));
        out.shown.prefetch(by_group.clone().map(|ints| ints[0].0.0));
        out.amounts.reserve(ints.len(), ints.len());
        for both in shares.into_iter().merge_join_by(by_group, |(group, _), ints| group.cmp(&ints[0].0.0)) {
            let (group, share) = match both {
                EitherOrBoth::Left((group, share)) => (group, *share),
                EitherOrBoth::Both((group, share), ints) => (group, share.with(ints)),
                EitherOrBoth::Right(ints) => match (!facts.is_edit_wave()).then(|| groups.grow(ints, out.amounts)) {
                    Some(Some(value)) => {
                        out.set(ints[0].0.0, value.unwrap_or_else(|error| error.into_value(name)));
                        continue;
                    }
                    _ => (ints[0].0.0, Share::default().with(ints)),
                },
            };
            let GroupGrowth { amounts, doubts } = groups.take(group, share, out.ledger, facts);
            amounts.into_iter().for_each(|piece| push(piece.of_key(group).in_phase(Phase::Now), out.amounts));
            out.amounts.doubts.extend(doubts.into_iter().map(|doubt| doubt.of_key(group).in_phase(Phase::Now)));
            let sum = |it: &Group<N>| if is_total { it.total.get() } else { it.level.get() };
            let value = groups.all.get(group).map(|it| groups.check(group).and_then(|()| sum(it)?.into_value()));
            out.set(group, value.map(|value| value.unwrap_or_else(|error| error.into_value(name))));
        }
    }
}

/// Readers take a sum of ints more quickly as a run.
fn push(piece: Piece, amounts: &mut Amounts) {
    if let Piece { key, at_ms: start_ms, original: Original::Even(Scalar::Int(int)), .. } = piece {
        let run = Run { key, start_ms, step_ms: 1, shape: Shape::Point, is_taken_back: false, ints: &[int] };
        if run.piece(0) == piece {
            return amounts.push(run);
        }
    }
    amounts.pieces.push(piece);
}
