//! An archive leaves a cluster in pages. Saved blocks never change, so any node can give any page.

use super::archive::{self, Contents};
use crate::protocol::block::Block;
use crate::protocol::bookmark::Bookmark;
use crate::protocol::findings::{Cursor, Page};
use crate::protocol::quarantine::Quarantine;
use crate::types::Wave;

pub struct Pager {
    /// The checkpoints at both ends, for the first page.
    pub ends: Option<(Bookmark, Bookmark)>,
    /// The first checkpoint, and the last block.
    pub first: Wave,
    pub last: Wave,
}

impl Pager {
    /// The blocks before the first checkpoint are there only for the blobs of its states.
    pub fn strip(&self, blocks: &mut [Block]) {
        for block in blocks.iter_mut().filter(|block| block.wave <= self.first) {
            (block.batches, block.log_commands, block.chunk, block.blobs.batches) = Default::default();
        }
    }

    pub fn run(&self, blocks: &[Block], quarantines: &[Quarantine]) -> Page {
        let head =
            self.ends.map(|(first, last)| archive::head(&Contents { first, last, quarantines: quarantines.to_vec() }));
        let after = blocks.last().map_or(self.last, |block| block.wave);
        let next = (after < self.last).then_some(Cursor { after, first: self.first, last: self.last });
        Page { bytes: archive::put_section(head.unwrap_or_default(), &blocks).into(), next }
    }
}
