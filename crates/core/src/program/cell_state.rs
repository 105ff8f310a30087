//! A cell's state as it is saved: one root, and few, large chunks.
//!
//! The root begins with a list of signals' states and the fresh signals, which was all of it in format 1. A small
//! state is still only that. Any other has a [`StateTail`].

mod freezer;
mod packs;
mod saver;

use super::starts::ReactorStart;
use crate::types::encode;
use bytes::Bytes;
pub use freezer::{ChangedStates, Freezer};
pub use saver::StateSaver;
use serde::{Deserialize, Serialize};
use wavefront_graph::{Graph, SavedState, SignalId, SignalState};

const LARGEST_LISTED: usize = 16;

type SignalStates = Vec<(SignalId, SignalState)>;
/// What registers [hand over](wavefront_graph::Handover), each with the heir's number in the new graph.
pub type Handed = Vec<(SignalId, Vec<u8>)>;

/// Stored, so variants may only be appended.
#[derive(Serialize, Deserialize)]
enum StateTail {
    /// How many of the chunks each listed state has.
    Flat(Vec<usize>),
    /// No state is listed.
    Packed(saver::Layout),
    /// As `Flat`, in a transfer or a patch.
    Handing(Vec<usize>, Handed),
    /// As `Flat`, in a patch or a new cluster's cell.
    Starting(Vec<usize>, Vec<ReactorStart>),
}

pub struct Opened {
    /// Rising.
    pub states: SignalStates,
    /// The signals that a change of the graph has just brought.
    pub fresh: Vec<SignalId>,
    /// It goes on from this state.
    pub saver: StateSaver,
    pub handed: Handed,
    /// Of the new reactors that the runners compare.
    pub starts: Vec<ReactorStart>,
}

impl Opened {
    /// Puts what was handed over into the heirs' states.
    pub fn taken_over(mut self) -> Result<Self, String> {
        for (heir, handed) in std::mem::take(&mut self.handed) {
            let place = self.states.binary_search_by_key(&heir, |&(signal, _)| signal);
            self.states[place.map_err(|_| unreadable("it lacks a signal"))?].1.take_over(handed);
        }
        Ok(self)
    }
}

/// The bytes of a cell's signals' states.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sizes {
    pub total: u64,
    /// Largest first. The parts of a signal count together, unless the state is [`flat`].
    pub largest: Vec<(SignalId, u64)>,
}

impl Sizes {
    pub fn of_states(graph: &Graph, states: &[(SignalId, SignalState)]) -> Self {
        Self::by_signal(graph, states.iter().map(|(id, state)| (*id, state.bytes() as u64)))
    }

    /// The ids come rising.
    fn by_signal(graph: &Graph, ids: impl Iterator<Item = (SignalId, u64)>) -> Self {
        let mut ids = ids.map(|(id, bytes)| (graph.visible(id), bytes)).peekable();
        Self::of(std::iter::from_fn(|| {
            let (signal, first) = ids.next()?;
            let more = std::iter::from_fn(|| ids.next_if(|&(next, _)| next == signal)).map(|(_, bytes)| bytes);
            Some((signal, first + more.sum::<u64>()))
        }))
    }

    fn of(signals: impl Iterator<Item = (SignalId, u64)>) -> Self {
        let mut sizes = Self::default();
        for (signal, bytes) in signals {
            sizes.total += bytes;
            if sizes.largest.get(LARGEST_LISTED - 1).map_or(0, |&(_, least)| least) < bytes {
                sizes.largest.insert(sizes.largest.partition_point(|&(_, more)| more >= bytes), (signal, bytes));
                sizes.largest.truncate(LARGEST_LISTED);
            }
        }
        sizes
    }
}

/// A state that lists its signals' chunks as they are.
pub fn flat(states: &[(SignalId, SignalState)], fresh: &[SignalId]) -> SavedState {
    patch(states, fresh, vec![])
}

pub fn patch(states: &[(SignalId, SignalState)], fresh: &[SignalId], starts: Vec<ReactorStart>) -> SavedState {
    let chunks: Vec<_> = states.iter().flat_map(|(_, state)| &state.chunks).cloned().collect();
    let mut root = encode(&(states, fresh));
    let counts = || states.iter().map(|(_, state)| state.chunks.len()).collect();
    if !starts.is_empty() {
        root.extend(encode(&StateTail::Starting(counts(), starts)));
    } else if !chunks.is_empty() {
        root.extend(encode(&StateTail::Flat(counts())));
    }
    SavedState { root: root.into(), chunks }
}

pub fn open(saved: &SavedState) -> Result<Opened, String> {
    let (mut states, fresh, mut tail) = read_root(&saved.root)?;
    let mut saver = StateSaver::default();
    let handed = if let Some(StateTail::Handing(_, handed)) = &mut tail { std::mem::take(handed) } else { vec![] };
    let starts = if let Some(StateTail::Starting(_, starts)) = &mut tail { std::mem::take(starts) } else { vec![] };
    match tail {
        None => {}
        Some(StateTail::Flat(counts) | StateTail::Handing(counts, _) | StateTail::Starting(counts, _)) => {
            let mut chunks = &saved.chunks[..];
            for ((_, state), count) in states.iter_mut().zip(counts) {
                state.chunks = chunks.split_off(..count).ok_or_else(|| unreadable("it lacks chunks"))?.to_vec();
            }
        }
        Some(StateTail::Packed(layout)) => {
            (saver, states) =
                StateSaver::open(layout, &saved.chunks).ok_or_else(|| unreadable("its packs do not fit"))?;
        }
    }
    Ok(Opened { states, fresh, saver, handed, starts })
}

/// The states that a [`StateSaver`] has put in the root itself.
pub fn listed(root: &[u8]) -> Result<SignalStates, String> {
    read_root(root).map(|(states, ..)| states)
}

/// The states of these signals, rising. It is an error if one is missing.
pub fn open_some(saved: &SavedState, signals: &[SignalId]) -> Result<SignalStates, String> {
    let wanted = std::collections::BTreeSet::from_iter(signals.iter().copied());
    let states = match read_root(&saved.root)? {
        (.., Some(StateTail::Packed(layout))) => StateSaver::read(layout, &saved.chunks, &wanted).unwrap_or_default(),
        _ => open(saved)?.states.into_iter().filter(|(signal, _)| wanted.contains(signal)).collect(),
    };
    if states.len() == wanted.len() { Ok(states) } else { Err(unreadable("it lacks a signal")) }
}

/// The signals whose states differ between two twins' roots. Of a large state it sees only the users' reactors.
pub fn differing(one: &[u8], other: &[u8]) -> Vec<SignalId> {
    let digests = |root| match read_root(root).ok()? {
        (.., Some(StateTail::Packed(layout))) => Some(layout.digests),
        (states, ..) => Some(states.iter().map(|(signal, state)| (*signal, saver::digest(state))).collect()),
    };
    let (one, other): (Vec<_>, Vec<_>) = (digests(one).unwrap_or_default(), digests(other).unwrap_or_default());
    let differs = |(signal, digest): &(SignalId, u32)| {
        other.binary_search_by_key(signal, |&(signal, _)| signal).is_ok_and(|place| other[place].1 != *digest)
    };
    one.into_iter().filter(differs).map(|(signal, _)| signal).collect()
}

/// The chunks of a [`flat`] state are not counted.
pub fn sizes(root: &[u8]) -> Sizes {
    match read_root(root) {
        Ok((.., Some(StateTail::Packed(layout)))) => layout.sizes,
        Ok((states, ..)) => Sizes::of(states.iter().map(|(id, state)| (*id, state.bytes() as u64))),
        Err(_) => Sizes::default(),
    }
}

/// Two empty lists.
const NOTHING_LISTED: [u8; 2] = [0, 0];

fn bare_root(tail: &StateTail) -> Bytes {
    encode(&(NOTHING_LISTED, tail)).into()
}

fn read_root(root: &[u8]) -> Result<(SignalStates, Vec<SignalId>, Option<StateTail>), String> {
    let ((states, fresh), rest) = postcard::take_from_bytes(root).map_err(unreadable)?;
    let tail = (!rest.is_empty()).then(|| postcard::from_bytes(rest)).transpose().map_err(unreadable)?;
    Ok((states, fresh, tail))
}

fn unreadable(cause: impl std::fmt::Display) -> String {
    format!("a cell's saved state is unreadable: {cause}")
}
