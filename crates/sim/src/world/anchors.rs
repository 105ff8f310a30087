//! A machine's two anchors. The one in memory outlasts its process, and the one on disk a power loss.

use crate::random::Random;
use bytes::Bytes;
use rand::Rng;
use std::rc::Rc;
use wavefront_core::{AnchorWrite, Stored};

#[derive(Clone, Default)]
pub(crate) struct Anchors {
    in_memory: Written,
    on_disk: Written,
    /// What goes with the unfinished append.
    next: Option<Rc<AnchorWrite>>,
    appends: u64,
}

#[derive(Clone, Default)]
struct Written {
    bytes: Bytes,
    /// How many appends the machine had begun by then.
    appends: u64,
}

impl Anchors {
    pub fn on_append(&mut self, anchor: AnchorWrite) {
        (self.next, self.appends) = (Some(anchor.into()), self.appends + 1);
    }

    pub fn on_synced(&mut self) {
        self.write(true);
    }

    /// The append is whole, but the process ended before it said so.
    pub fn on_interrupted(&mut self, random: &mut Random) {
        if random.random() {
            self.write(random.random());
        }
    }

    pub fn on_failed(&mut self) {
        self.next = None;
    }

    fn write(&mut self, is_complete: bool) {
        let Some(anchor) = self.next.take().filter(|anchor| !anchor.bytes.is_empty()) else { return };
        let appends = if anchor.keeps_earlier { self.on_disk.appends } else { self.appends };
        let written = Written { bytes: anchor.bytes.clone(), appends };
        if anchor.is_durable {
            self.on_disk = written.clone();
        }
        if is_complete {
            self.in_memory = written;
        }
    }

    pub fn lose_power(&mut self) {
        self.in_memory = Written::default();
    }

    /// The count of appends goes on, since it dates the copies of all of the machine's lives.
    pub fn go_back_to(&mut self, image: Option<&Self>) {
        let on_disk = image.map(|image| image.on_disk.clone()).unwrap_or_default();
        *self = Self { on_disk, appends: self.appends, ..Self::default() };
    }

    /// Whether a power loss would leave an anchor from after that time.
    pub fn are_past(&self, earlier: &Self) -> bool {
        self.on_disk.appends > earlier.appends
    }

    pub fn open(&self) -> Stored {
        Stored::anchored(&self.in_memory.bytes, &self.on_disk.bytes)
    }
}
