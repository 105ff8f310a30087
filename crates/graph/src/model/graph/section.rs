//! Consecutive signals that are compressed together, and opened together.

use super::packed::{InputLists, Names, read_inputs};
use crate::storage::folded::Folded;
use crate::{Graph, SignalId};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Opening one takes about a quarter of a millisecond. Shorter ones compress worse.
pub(super) const SECTION_LEN: usize = 1 << 14;

pub(super) type FoldedSection = Folded<SectionSheet, Section>;

/// A section as it is stored. Laid end to end, sheets are the graph's [encoding](super::Graph::encode).
#[derive(Serialize, Deserialize)]
pub(super) struct SectionSheet {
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
    pub fn unfold(SectionSheet { runs, names, inputs }: SectionSheet) -> Self {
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

/// These open no section.
impl Graph {
    /// Each signal's place among the sources' or the reactors' setups, rising.
    pub(super) fn each_setup(&self) -> impl Iterator<Item = usize> {
        let runs = self.signals.sections.iter().flat_map(|section| section.read().runs);
        runs.flat_map(|(setup, len)| std::iter::repeat_n(setup as usize, len as usize))
    }

    /// Visits each reactor's setup and inputs, rising.
    pub(crate) fn each_reactor(&self, mut each: impl FnMut(usize, &[SignalId])) {
        self.reactors_sections()
            .for_each(|section| self.each_reactor_in(section, |_, setup, inputs| each(setup, inputs)));
    }

    pub(super) fn each_reactor_backwards(&self, mut each: impl FnMut(SignalId, &super::Setup, &[SignalId])) {
        for section in self.reactors_sections().rev() {
            let (mut reactors, mut lists) = (Vec::new(), super::Lists::new());
            self.each_reactor_in(section, |id, setup, inputs| {
                reactors.push((id, &self.setups[setup]));
                lists.push(inputs.iter().copied());
            });
            reactors.into_iter().enumerate().rev().for_each(|(place, (id, setup))| each(id, setup, lists.get(place)));
        }
    }

    fn reactors_sections(&self) -> std::ops::Range<usize> {
        self.source_count() / SECTION_LEN..self.signals.sections.len()
    }

    fn each_reactor_in(&self, section: usize, mut each: impl FnMut(SignalId, usize, &[SignalId])) {
        let (folded, mut inputs) = (&self.signals.sections[section], Vec::new());
        let (sheet, setups);
        let (setup_of, mut bytes) = match folded.opened() {
            Some(open) => (&open.setup_of, open.inputs.packed()),
            None => {
                sheet = folded.read();
                setups = Vec::from_iter(each_setup(&sheet.runs));
                (&setups, &sheet.inputs[..])
            }
        };
        let ids = ((section * SECTION_LEN) as u32..).map(SignalId);
        for (&setup, reactor) in setup_of.iter().zip(ids).filter(|&(_, id)| !self.is_source(id)) {
            inputs.clear();
            read_inputs(&mut bytes, reactor.0, &mut inputs).expect("the graph is checked");
            each(reactor, setup as usize, &inputs);
        }
    }
}
