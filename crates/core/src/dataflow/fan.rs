//! Which way a producer's frames take, and how often. `journal/bulk-at-scale.md` has the reasons.
//!
//! Where many cells feed many others, a message for each pair and wave would cost far more than the data. So in a large
//! cluster, the cells that rest on keys are told of the waves of other cells in *strides*.

use super::record::WaveRecord;
use crate::context::Context;
use crate::context::bus::Route;
use crate::net::Cargo;
use crate::program::Program;
use crate::protocol::stream::{Consumer, Producer, Stream};
use crate::types::timeout::BULK_GAP_US;
use crate::types::{Micros, Wave};
use std::sync::Arc;

pub struct Fan {
    /// Whether it has so many consumers that it reaches them through relays.
    pub is_hub: bool,
    /// Its runner's lane. The log has none.
    pub lane: Option<usize>,
    /// The program, if the frames of its keys are to keep out of the live path's way.
    pub keyed: Option<Arc<Program>>,
}

impl Fan {
    pub fn route(&self, stream: Stream, is_crowded: bool) -> Route {
        match self.lane {
            None => Route::Tree,
            Some(_) if !self.is_hub && !is_crowded => Route::Direct,
            Some(_) if self.keyed_ends(stream).contains(&true) => {
                Route::Haul(if self.is_of_shard(stream) { Cargo::Shares } else { Cargo::Frames })
            }
            Some(lane) if self.is_hub => Route::FanOut(lane),
            Some(lane) => Route::FanIn(lane),
        }
    }

    fn is_of_shard(&self, stream: Stream) -> bool {
        let cells = self.keyed.as_ref().map_or(usize::MAX, |program| program.cells.len());
        matches!(stream.producer, Producer::Cell(cell) if cell as usize >= cells)
    }

    /// Whether the producer rests on keys, and whether the consumer does.
    fn keyed_ends(&self, Stream { producer, consumer, .. }: Stream) -> [bool; 2] {
        let rests_on_keys = |cell| self.keyed.as_ref().is_some_and(|program| program.rests_on_keys(cell));
        [
            matches!(producer, Producer::Cell(cell) if rests_on_keys(cell)),
            matches!(consumer, Consumer::Cell(cell) if rests_on_keys(cell)),
        ]
    }
}

/// A stride ends by wave time, and so with the same wave in all cells. A further hop then adds no further wait.
pub struct Strides {
    /// The last wave of the last that has ended.
    ended: Wave,
    /// The number of the latest, counted from the start of wave time.
    number: u64,
    /// Since when later waves are known to wait.
    open_us: Option<Micros>,
}

impl Strides {
    pub fn after(wave: Wave) -> Self {
        Self { ended: wave, number: 0, open_us: None }
    }

    pub fn on_record(&mut self, wave: Wave, record: &WaveRecord) {
        let number = record.time.time_ms / (BULK_GAP_US / 1000);
        if std::mem::replace(&mut self.number, number) != number || record.checkpoint {
            (self.ended, self.open_us) = (wave, None);
        }
    }

    /// The wave that would end it may be long in coming.
    pub fn ends_by_time(&mut self, cx: &Context, last: Wave) -> bool {
        let is_late = last > self.ended && cx.since(*self.open_us.get_or_insert(cx.mono_us())) > BULK_GAP_US;
        if is_late {
            (self.ended, self.open_us) = (last, None);
        }
        is_late
    }

    /// The last wave that a consumer may be sent for now. A sink waits for no stride, and a deduplicator sends only
    /// when it has a blob.
    pub fn limit(&self, fan: &Fan, stream: Stream, is_crowded: bool) -> Wave {
        let [_, is_for_keys] = fan.keyed_ends(stream);
        if (fan.is_hub || is_crowded) && is_for_keys && !fan.is_of_shard(stream) { self.ended } else { Wave::MAX }
    }
}
