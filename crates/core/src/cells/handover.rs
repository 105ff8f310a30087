//! Gets a runner's state to whoever collects the checkpoint.
//!
//! Saving a large state takes about a millisecond for each megabyte. So only one twin does it, while the other's frames
//! keep the waves going, and it is sent in parts between the waves. After a checkpoint that failed, both send it whole.

use crate::context::Context;
use crate::plan::CellId;
use crate::view::Outlook;
use crate::wire::{Appeal, CellState, Message, StatePart, ToHead};
use crate::{Micros, Wave};
use bytes::Bytes;

/// At this pace the cells of one head take their turns.
const HEAD_BYTES_PER_US: usize = 2;
const WAIT_US_MIN: Micros = 25_000;
const WAIT_US_MAX: Micros = 3_000_000;
const PART_BYTES_PER_US: usize = 32;
/// With no wave for this long, there is none to hold up, and the leader may be waiting.
const LULL_US: Micros = 20_000;

pub struct Handover {
    cell: CellId,
    /// The checkpoint that the runner started from, and the last that it came to.
    base: Wave,
    last: Wave,
    /// Of the last state that it saw.
    bytes: usize,
    unsent: Option<Unsent>,
}

enum Unsent {
    Whole { state: Bytes, due_us: Micros },
    InParts { state: Bytes, token: u64, sent: usize, sent_us: Micros },
}

/// What a runner keeps of a wave that asks for a checkpoint.
pub enum Saved {
    Whole(Bytes),
    /// The hashes of its reactors' outputs, by which twins are compared, and the state if it was this one's turn.
    Shared {
        trails: Bytes,
        state: Option<Bytes>,
    },
}

impl Handover {
    pub fn new(cell: CellId, base: Wave, state: &CellState) -> Self {
        let bytes = if let CellState::Here(state) = state { state.len() } else { 0 };
        Self { cell, base, last: base, bytes, unsent: None }
    }

    /// Whether the twins take turns.
    pub fn is_shared(&self, cx: &Context, outlook: &Outlook) -> bool {
        self.bytes >= cx.settings.large_state_bytes && outlook.shards() == 0 && outlook.marks.checkpoint >= self.last
    }

    pub fn push(&mut self, cx: &mut Context, outlook: &Outlook, wave: Wave, saved: Saved) {
        let Self { cell, base, .. } = *self;
        self.last = wave;
        self.unsent = match saved {
            Saved::Whole(state) => {
                // A head takes its cells' states in turn, so that they do not hold up its batches. The intakes' are the
                // largest, and all at once would hold up every node's.
                let turn = outlook.shard(cell).or(cell.checked_div(outlook.shards() as u32)).unwrap_or(0);
                let wait_us = ((turn as usize * state.len() / HEAD_BYTES_PER_US) as Micros) % WAIT_US_MAX;
                Some(Unsent::Whole { state, due_us: cx.mono_us() + if wait_us < WAIT_US_MIN { 0 } else { wait_us } })
            }
            Saved::Shared { trails, state } => {
                cx.debug("saved_in_turns", format!("cell {cell}"));
                let generation = outlook.program.generation();
                outlook.appeal(cx, Appeal::Trails { generation, cell, wave, base, trails });
                state.map(|state| Unsent::InParts { state, token: cx.token(), sent: 0, sent_us: cx.mono_us() })
            }
        };
        if let Some(Unsent::Whole { state, .. } | Unsent::InParts { state, .. }) = &self.unsent {
            self.bytes = state.len();
        }
        self.send(cx, outlook, true);
    }

    /// Sends what is due, after a wave or else on a tick.
    pub fn send(&mut self, cx: &mut Context, outlook: &Outlook, is_after_wave: bool) {
        let Self { cell, base, last: wave, .. } = *self;
        self.unsent = match self.unsent.take() {
            Some(Unsent::Whole { state, due_us }) if due_us <= cx.mono_us() => {
                let shard = cell.checked_rem(outlook.shards() as u32).filter(|_| !outlook.view.unheard.contains(&cell));
                let course = outlook.view.course();
                match shard.and_then(|shard| Some((shard, outlook.head(shard)?))) {
                    Some((shard, head)) => {
                        cx.send(head, Message::ToHead(shard, ToHead::State { course, cell, wave, base, state }))
                    }
                    None => outlook.hand_in(cx, cell, wave, base, CellState::Here(state)),
                }
                None
            }
            Some(Unsent::InParts { state, token, sent, sent_us }) if is_after_wave || cx.since(sent_us) > LULL_US => {
                let earned =
                    (1 + cx.since(sent_us) as usize * PART_BYTES_PER_US).min(2 * cx.settings.large_state_bytes);
                let end = if is_after_wave { state.len().min(sent + earned) } else { state.len() };
                let (generation, bytes) = (outlook.program.generation(), state.slice(sent..end));
                let part = StatePart { generation, cell, wave, token, start: sent, total: state.len(), bytes };
                outlook.appeal(cx, Appeal::StatePart(part));
                (end < state.len()).then(|| Unsent::InParts { state, token, sent: end, sent_us: cx.mono_us() })
            }
            waiting => waiting,
        };
    }
}
