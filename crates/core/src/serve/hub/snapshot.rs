//! Wide snapshots take long to unpack and to cut, and live frames would wait. So that is left to the readers' threads.

use crate::program::codec;
use crate::protocol::stream::Slice;
use crate::protocol::{Frame, Selection};
use crate::types::Wave;
use std::sync::{Arc, LazyLock};
use wavefront_graph::{KeyedParts, WaveTime};

type Unpacked = LazyLock<Arc<Frame>, Box<dyn FnOnce() -> Arc<Frame> + Send>>;

/// What some readers are owed of a snapshot that others may share.
#[derive(Clone)]
pub struct Snapshot {
    pub wave: Wave,
    pub time_ms: u64,
    /// About how many values and keys must be unpacked for it.
    pub values: usize,
    /// Roughly the memory of its frame.
    pub weight_bytes: usize,
    whole: Arc<Unpacked>,
    part: Option<Selection>,
}

fn time(slices: &[Slice]) -> WaveTime {
    slices.iter().map(|slice| slice.time).max_by_key(|time| time.time_ms).unwrap_or_default()
}

/// One frame from cells' slices. Where a signal comes twice, the later slice holds the newer value.
pub fn unpack(selection: &Selection, wave: Wave, since: Wave, is_snapshot: bool, slices: &[Slice]) -> Frame {
    let mut values: Vec<_> = slices.iter().flat_map(|slice| codec::changes(&slice.bytes)).collect();
    values.sort_by_key(|&(signal, _)| signal);
    if selection.program.graph().has_keys() {
        Frame::join_parts(&mut values);
    }
    values.dedup_by(|later, kept| {
        let is_repeat = later.0 == kept.0;
        if is_repeat && is_snapshot && selection.program.graph().value_type(kept.0).is_keyed() {
            kept.1 = KeyedParts::advance(&kept.1, &later.1);
        } else if is_repeat {
            std::mem::swap(later, kept);
        }
        is_repeat
    });
    selection.frame(wave, time(slices), is_snapshot, values, since)
}

impl Snapshot {
    pub(super) fn packed(selection: Selection, wave: Wave, since: Wave, slices: Vec<Slice>) -> Self {
        let (time_ms, bytes) = (time(&slices).time_ms, slices.iter().map(|slice| slice.bytes.len()).sum::<usize>());
        let weight_bytes = bytes + Frame::VALUE_BYTES * selection.signals.len();
        let values = selection.signals.len().max(bytes / Frame::VALUE_BYTES);
        let whole = Unpacked::new(Box::new(move || unpack(&selection, wave, since, true, &slices).into()));
        Self { wave, time_ms, values, weight_bytes, whole: whole.into(), part: None }
    }

    pub(super) fn of(frame: Frame) -> Self {
        let (wave, time_ms, weight_bytes) = (frame.wave, frame.time_ms, frame.weight_bytes());
        Self {
            wave,
            time_ms,
            values: 0,
            weight_bytes,
            whole: Unpacked::new(Box::new(|| frame.into())).into(),
            part: None,
        }
    }

    pub(super) fn cut(&self, part: &Selection) -> Self {
        let weight_bytes =
            if part.wants_all_keys() { self.weight_bytes } else { Frame::VALUE_BYTES * part.signals.len() };
        Self { weight_bytes, part: Some(part.clone()), ..self.clone() }
    }

    pub fn frame(&self) -> Arc<Frame> {
        let whole: &Arc<Frame> = &self.whole;
        // A snapshot of the past may be of another graph.
        self.part.as_ref().map_or_else(|| whole.clone(), |part| part.on(&whole.program).part_of(whole).into())
    }
}
