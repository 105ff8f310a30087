//! The leader's jobs that prepare a change of the graph, and carry the state over.

use crate::context::job::{PATIENCE, Task};
use crate::control::checkpoints::pack::Pack;
use crate::program::change::Bridge;
use crate::program::moves::{Evidence, Patch};
use crate::program::prepare::Prepare;
use crate::protocol::carry::Carry;
use crate::protocol::checkpoint::Checkpoint;
use crate::protocol::sharding::Sharding;
use crate::protocol::state::{CellState, Found};
use crate::store::state_write::{StatePacker, StateWrite};
use crate::types::Progress;
use indexmap::IndexSet;
use rustc_hash::FxBuildHasher;
use std::sync::Arc;
use wavefront_graph::{Judgement, Recollections, WaveTime};

const PREPARE_NS_PER_SIGNAL: u64 = 300;
/// A migration gets one more `reactor_timeout_ms` for each so many bytes of state.
const MIGRATED_BYTES_PER_TIMEOUT: usize = 128 << 10;

/// Turns the old program's last checkpoint into the new one's first, with these ingest shards.
pub struct CarryOver {
    pub pack: Pack,
    pub bridge: Arc<Bridge>,
    pub sharding: Sharding,
    /// Of the old program's last wave.
    pub time: WaveTime,
    /// Each with whether it is to be read.
    pub transfers: Vec<(CellState, bool)>,
    pub found: Found,
    pub packer: StatePacker,
    /// What each node has free, and how many run each cell.
    pub rooms: (Vec<u64>, usize),
}

pub struct Carried {
    pub checkpoint: Box<Checkpoint>,
    pub judgement: Judgement,
    pub patches: Vec<StateWrite>,
    /// See [`Bridge::recollections`].
    pub recollections: Recollections,
}

pub struct Refused {
    pub cause: String,
    /// If that is what the edit failed on.
    pub evidence: Option<Evidence>,
}

impl From<String> for Refused {
    fn from(cause: String) -> Self {
        Self { cause, evidence: None }
    }
}

impl Task for CarryOver {
    type Outcome = Result<Carried, Refused>;

    fn patience_beside_runs(&self) -> Option<u64> {
        let bytes: usize = self.transfers.iter().filter(|(_, is_read)| *is_read).map(|(state, _)| state.bytes).sum();
        Some(PATIENCE + (bytes / MIGRATED_BYTES_PER_TIMEOUT) as u64)
    }

    fn run(self, progress: &Progress, work_ns: &mut u64) -> Self::Outcome {
        let is_reshared = self.sharding != self.pack.sharding();
        let Self {
            pack: Pack { mut draft, mut dedup_table },
            bridge,
            sharding,
            time,
            transfers,
            found,
            mut packer,
            rooms,
        } = self;
        let read = |(state, is_read): &(CellState, bool)| is_read.then(|| state.open(&found)).transpose();
        let contents = transfers.iter().map(read).collect::<Result<Vec<_>, _>>()?;
        let evidence = bridge.evidence(&contents)?;
        let judgement = bridge.judge(&evidence, time).map_err(|cause| Refused { cause, evidence: Some(evidence) })?;
        bridge.weigh(&contents, &rooms.0, rooms.1)?;
        transfers.iter().filter(|(_, is_read)| *is_read).for_each(|(state, _)| packer.keep_cold_pages(state, &found));
        let (mut patches, mut inherited, mut places) = (vec![], vec![], IndexSet::<usize, FxBuildHasher>::default());
        for (cell, Patch { saved, transfers }) in bridge.patches(&contents, work_ns)?.into_iter().enumerate() {
            patches.push(packer.pack(saved, progress, work_ns));
            let origin = bridge.origin(cell).map(|origin| origin as usize);
            let all = origin.into_iter().chain(transfers.into_iter().map(|number| draft.cells.len() + number));
            inherited.push(all.map(|number| places.insert_full(number).0).collect());
        }
        let old: Vec<&CellState> = draft.cells.iter().chain(transfers.iter().map(|(state, _)| state)).collect();
        let states: Vec<CellState> = places.into_iter().map(|number| old[number].clone()).collect();
        draft.carry =
            (!states.is_empty()).then(|| Carry { renumbering: bridge.renumbering.clone(), states, inherited });
        draft.cells = patches.iter().map(|patch| patch.state.clone()).collect();
        if is_reshared {
            dedup_table.absorb(&draft.shards_tables(&found)?)?;
            let tables = dedup_table.share_out(sharding).into_iter().map(|it| packer.pack(it, progress, work_ns));
            patches.extend(tables);
            draft.deduplicators = patches[draft.cells.len()..].iter().map(|table| table.state.clone()).collect();
        }
        draft.parting = bridge.parting(&contents)?;
        (draft.program, draft.since) = (bridge.packed.clone(), draft.wave);
        draft.dedup_table = dedup_table.encode();
        *work_ns += draft.log_bytes() as u64;
        Ok(Carried { checkpoint: draft, judgement, patches, recollections: bridge.recollections(&contents)? })
    }
}

impl Task for Prepare {
    type Outcome = Result<Arc<Bridge>, String>;

    fn patience_beside_runs(&self) -> Option<u64> {
        Some(PATIENCE)
    }

    fn run(self, _: &Progress, work_ns: &mut u64) -> Self::Outcome {
        *work_ns += PREPARE_NS_PER_SIGNAL * self.old.graph().len() as u64;
        self.bridge().inspect(|bridge| bridge.new.open_like(&bridge.old)).map(Arc::new)
    }
}
