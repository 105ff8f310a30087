//! What this process has voted for in one cell since the checkpoint. A runner that starts again votes for the same, or it
//! could be in two pairs that each agree.

use crate::program::codec;
use crate::types::Wave;
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use wavefront_graph::{SignalId, Value};

#[derive(Default)]
pub struct Votes(BTreeMap<Wave, Vote>);

struct Vote {
    outputs: Bytes,
    /// The signals that each quarantine since has changed. The vote binds only the others.
    released: Vec<Arc<BTreeSet<SignalId>>>,
}

impl Votes {
    /// The vote of a runner that has these outputs. No copy agrees with one that disputes a reactor.
    pub fn cast(&mut self, wave: Wave, outputs: &Bytes, disputed: Option<SignalId>) -> Bytes {
        if let Some(earlier) = self.0.get(&wave) {
            if earlier.released.is_empty() {
                return earlier.outputs.clone();
            }
            if let Some(reactor) = first_difference(&earlier.bound(&earlier.outputs), &earlier.bound(outputs)) {
                return disputing(outputs, reactor);
            }
        }
        let outputs = disputed.map_or_else(|| outputs.clone(), |reactor| disputing(outputs, reactor));
        self.0.insert(wave, Vote { outputs: outputs.clone(), released: vec![] });
        outputs
    }

    /// Lets these signals have other values from this wave on.
    pub fn release(&mut self, from: Wave, signals: &Arc<BTreeSet<SignalId>>) {
        self.0.range_mut(from..).for_each(|(_, vote)| vote.released.push(signals.clone()));
    }

    pub fn retain(&mut self, keeps: impl Fn(Wave) -> bool) {
        self.0.retain(|&wave, _| keeps(wave));
    }

    pub fn forget_through(&mut self, wave: Wave) {
        self.0 = self.0.split_off(&(wave + 1));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Vote {
    /// The part of these outputs that it binds.
    fn bound(&self, outputs: &[u8]) -> Vec<u8> {
        let mut bytes = vec![];
        for (signal, value) in codec::changes(outputs) {
            if !self.released.iter().any(|signals| signals.contains(&signal)) {
                codec::put_change(&mut bytes, signal, &value);
            }
        }
        bytes
    }
}

/// No copy has this value.
fn disputing(outputs: &Bytes, reactor: SignalId) -> Bytes {
    let mut vote = outputs.to_vec();
    codec::put_change(&mut vote, reactor, &Value::Error("it starts otherwise".into()));
    vote.into()
}

/// Both copies had the same inputs and ran their reactors in rising order, so the lowest that differs is a cause.
pub fn first_difference(own: &[u8], theirs: &[u8]) -> Option<SignalId> {
    if own == theirs {
        return None;
    }
    let by_reactor = |outputs| {
        let mut changes: Vec<_> = codec::changes(outputs).collect();
        changes.sort_by_key(|(reactor, _)| *reactor);
        changes.into_iter()
    };
    let (mut own, mut theirs) = (by_reactor(own), by_reactor(theirs));
    let mut pairs = std::iter::from_fn(|| Some((own.next(), theirs.next())).filter(|pair| *pair != (None, None)));
    let (one, other) = pairs.find(|(one, other)| one != other)?;
    one.into_iter().chain(other).map(|(reactor, _)| reactor).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn changes(values: &[(u32, i64)]) -> Vec<u8> {
        let mut bytes = vec![];
        values.iter().for_each(|&(signal, int)| codec::put_change(&mut bytes, SignalId(signal), &Value::Int(int)));
        bytes
    }

    #[test]
    fn the_lowest_reactor_that_differs_is_named_even_if_it_changed_in_one_copy_only() {
        let own = changes(&[(1, 5), (3, 6), (4, 7)]);
        for (theirs, named) in [(&[(1, 5), (3, 9), (4, 9)][..], 3), (&[(1, 5), (2, 1), (3, 9)], 2), (&[(1, 5)], 3)] {
            assert_eq!(first_difference(&own, &changes(theirs)), Some(SignalId(named)));
            assert_eq!(first_difference(&changes(theirs), &own), Some(SignalId(named)));
        }
        assert_eq!(first_difference(&own, &own), None);
    }

    #[test]
    fn a_wave_that_runs_again_may_differ_only_in_what_a_quarantine_has_changed() {
        let agrees = |votes: &mut Votes, values: &[(u32, i64)]| {
            let outputs = Bytes::from(changes(values));
            first_difference(&outputs, &votes.cast(7, &outputs, None)).map(|reactor| reactor.0)
        };
        let mut votes = Votes::default();
        assert_eq!(agrees(&mut votes, &[(1, 5), (2, 5), (3, 5)]), None);
        assert_eq!(agrees(&mut votes, &[(1, 0), (2, 5), (3, 5)]), Some(1));
        votes.release(7, &Arc::new([SignalId(1)].into()));
        assert_eq!(agrees(&mut votes, &[(1, 0), (2, 0), (3, 0)]), Some(2));
        votes.release(7, &Arc::new([SignalId(2)].into()));
        assert_eq!(agrees(&mut votes, &[(1, 0), (2, 0), (3, 0)]), Some(3));
        assert_eq!(agrees(&mut votes, &[(2, 0), (3, 5)]), None);
        assert_eq!(agrees(&mut votes, &[(2, 1), (3, 5)]), Some(2));
    }
}
