//! Finds reactors that must be taken out of service: those that never finish a wave, and those whose twins disagree.

use super::peers::Peers;
use crate::cells::cell::unpack;
use crate::context::Context;
use crate::log::block::{Quarantine, is_quarantined};
use crate::plan::CellId;
use crate::wire::Stuck;
use crate::{Micros, NodeId, Program, Wave};
use bytes::Bytes;
use wavefront_graph::SignalId;

/// A reactor that is not deterministic makes all downstream of it differ too. This leaves time to hear of the first.
const BLAME_AFTER_US: Micros = 300_000;

/// Only like is compared with like.
#[derive(Clone, Copy)]
pub enum Evidence {
    State,
    Trails,
}

#[derive(Default)]
pub struct Inspector {
    /// For each cell, the first evidence of each kind that came for the latest checkpoint.
    states: Vec<[Option<(Wave, Bytes)>; 2]>,
    /// For each cell, the last wave that any runner has finished.
    furthest: Vec<Wave>,
    suspect: Option<(SignalId, Micros)>,
}

/// Runners that started before this wave may have taken in a disagreement.
pub fn last_disagreement(quarantines: &[Quarantine]) -> Wave {
    quarantines
        .iter()
        .filter(|quarantine| quarantine.from == quarantine.logged)
        .map(|quarantine| quarantine.from)
        .max()
        .unwrap_or(0)
}

impl Inspector {
    pub fn new(program: &Program) -> Self {
        Self { states: vec![[None, None]; program.cells.len()], furthest: vec![0; program.cells.len()], suspect: None }
    }

    pub fn on_state(
        &mut self,
        cx: &Context,
        program: &Program,
        (cell, evidence): (CellId, Evidence),
        wave: Wave,
        state: &Bytes,
    ) {
        let Some(slot) = self.states.get_mut(cell as usize).map(|kinds| &mut kinds[evidence as usize]) else { return };
        let first = match slot {
            Some((seen, first)) if *seen == wave => first,
            Some((seen, _)) if *seen > wave => return,
            slot => return *slot = Some((wave, state.clone())),
        };
        if first == state {
            return;
        }
        let twins = unpack(first).unwrap_or_default().into_iter().zip(unpack(state).unwrap_or_default());
        let mut differing = twins.filter(|(one, other)| one != other).map(|((signal, _), _)| signal);
        if let Some(reactor) =
            differing.find(|&signal| !program.graph().is_source(signal) && program.cell_of(signal) == cell)
        {
            let (earliest, _) = self.suspect.get_or_insert((reactor, cx.mono_us()));
            *earliest = reactor.min(*earliest);
        }
    }

    /// A quarantine for the block of this wave, if one is called for.
    pub fn verdict(
        &mut self,
        cx: &Context,
        program: &Program,
        peers: &Peers,
        seats: &[Vec<NodeId>],
        known: &[Quarantine],
        wave: Wave,
    ) -> Option<Quarantine> {
        let is_new = |reactor| !is_quarantined(known, program.graph().name(reactor));
        let quarantine = |reactor, from, cause| {
            let reactor = program.graph().name(reactor).to_owned();
            Quarantine { reactor, from, logged: wave, cause, is_lifted: false }
        };
        for ((cell, seats), furthest) in (0..).zip(seats).zip(&mut self.furthest) {
            let mut runners = seats.iter().map(|&node| peers.runner(node, cell));
            *furthest = runners.clone().flatten().fold(*furthest, |furthest, runner| furthest.max(runner.wave));
            // Its outputs so far were good, and replay from the last checkpoint.
            let mut unsaved = runners.clone().flatten().flat_map(|runner| &runner.unsaved);
            if let Some((reactor, cause)) = unsaved.find(|(reactor, _)| is_new(*reactor)) {
                return Some(quarantine(*reactor, wave, cause.to_string()));
            }
            // No sink can hold a value of that wave, as every runner that could have made one has sworn not to.
            if let Some(stuck @ Stuck { reactor, wave: from, cause }) =
                runners.next().flatten().and_then(|runner| runner.stuck.as_ref())
                && runners.all(|twin| {
                    twin.and_then(|twin| twin.stuck.as_ref())
                        .is_some_and(|twin| twin.reactor == stuck.reactor && twin.wave == *from)
                })
                && *furthest < *from
                && is_new(*reactor)
            {
                return Some(quarantine(*reactor, *from, cause.clone()));
            }
        }
        let (reactor, _) = self.suspect.take_if(|(_, since_us)| cx.since(*since_us) > BLAME_AFTER_US)?;
        let cause = "its twins disagreed: a reactor must depend on nothing but its inputs and its saved state".into();
        is_new(reactor).then(|| quarantine(reactor, wave, cause))
    }
}
