//! Consecutive signals that are compressed together, and opened together.

use super::packed::{InputLists, Names};
use crate::folded::Folded;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Opening one takes about a quarter of a millisecond. Shorter ones compress worse.
pub(super) const SECTION_LEN: usize = 1 << 14;

pub(super) type FoldedSection = Folded<Sheet, Section>;

/// A section as it is stored. Laid end to end, sheets are the graph's [encoding](super::Graph::encode).
#[derive(Serialize, Deserialize)]
pub(super) struct Sheet {
    /// For each run of signals that are set up alike, the setup and the run's length.
    pub runs: Vec<(u32, u32)>,
    pub names: Bytes,
    pub inputs: Bytes,
}

pub(super) struct Section {
    /// Each signal's place among the sources' or the reactors' setups.
    pub setup_of: Vec<u32>,
    pub names: Names,
    /// Of its reactors, which come last.
    pub inputs: InputLists,
}

impl Section {
    pub fn unfold(Sheet { runs, names, inputs }: Sheet) -> Self {
        let mut setup_of = Vec::with_capacity(runs.iter().map(|&(_, len)| len as usize).sum());
        setup_of.extend(each_setup(&runs));
        Self { setup_of, names: Names::of_packed(names.into()), inputs: InputLists::of_packed(inputs.into()) }
    }

    /// Where in `inputs` the reactor at this place is.
    #[inline]
    pub fn reactor(&self, place: usize) -> usize {
        place + self.inputs.len() - self.setup_of.len()
    }
}

pub(super) fn each_setup(runs: &[(u32, u32)]) -> impl Iterator<Item = u32> {
    runs.iter().flat_map(|&(setup, len)| std::iter::repeat_n(setup, len as usize))
}

pub(super) fn add_run(runs: &mut Vec<(u32, u32)>, (setup, len): (u32, u32)) {
    match runs.last_mut() {
        Some(last) if last.0 == setup => last.1 += len,
        _ => runs.push((setup, len)),
    }
}
