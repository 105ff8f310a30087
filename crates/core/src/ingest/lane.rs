//! Batches that wait for different things have rooms of their own, and do not travel together.

use crate::context::Context;
use crate::ingest::admission::Size;
use crate::program::regions::Regions;
use crate::program::{Program, batch};

#[derive(Clone, Copy, PartialEq, enum_map::Enum)]
pub struct Lane {
    pub size: Size,
    /// Whether it reaches keyed cells, and whether any that may keep it waiting.
    is_keyed: bool,
    may_wait: bool,
}

impl Lane {
    pub const PROMPT: Self = Self { size: Size::Small, is_keyed: false, may_wait: false };

    /// Whether nobody expects its results within a wave or two.
    pub fn is_bulk(self) -> bool {
        self.is_keyed || self.size == Size::Large
    }

    pub fn of(cx: &Context, program: Option<&Program>, epoch: u64, entries: &[u8]) -> Self {
        let (size, apart) = (Size::of_batches(entries), cx.tempo.apart);
        let Some(program) = program.filter(|it| it.graph().has_keys() || !apart.is_empty()) else {
            return Self { size, ..Self::PROMPT };
        };
        let reach: Regions = batch::entries(entries).map(|entry| program.regions_reached(epoch, &entry)).collect();
        Self { size, is_keyed: reach.meets(program.regions().keyed), may_wait: reach.meets(apart) }
    }
}
