//! The full content of old waves, in order. All of history reads the log through here.

use crate::context::Context;
use crate::context::blob_cache::{Errand, Lost};
use crate::log::block_fetch::{Gather, Gathered};
use crate::protocol::block::Block;
use crate::protocol::fragment::{Piece, Pile};
use crate::protocol::view::{Marks, Outlook};
use crate::types::{NodeId, Refusal, Wave};
use std::collections::VecDeque;

const HAUL_WAVES_MAX: Wave = 512;
/// The parcels of one haul, unless its first block has more.
const HAUL_BYTES_MAX: usize = 16 << 20;

pub struct Reel {
    /// The last wave that was handed out, and the last that is wanted.
    read: Wave,
    last: Wave,
    gather: Option<Gather>,
    /// Blocks that name parcels, and the errand for the first so many.
    unfilled: VecDeque<Block>,
    errand: Option<Box<(usize, Errand)>>,
}

/// Some waves in a row, as they came from the disks.
pub enum Haul {
    Piles { first: Wave, piles: Vec<Pile> },
    Filled(Vec<Block>),
}

impl Reel {
    pub fn new(after: Wave, last: Wave) -> Self {
        Self { read: after, last, gather: None, unfilled: VecDeque::new(), errand: None }
    }

    /// The next waves, once they are here. It then asks for more, which come while the caller works on these.
    pub fn poll(&mut self, cx: &mut Context, outlook: &Outlook) -> Result<Option<Haul>, Refusal> {
        if !self.unfilled.is_empty() {
            return self.fill(cx, outlook);
        }
        self.ask(cx, outlook);
        let Some(gather) = &mut self.gather else { return Ok(None) };
        let (first, oldest) = (self.read + 1, outlook.marks.history);
        match gather.poll(cx, &outlook.view) {
            // Every node deletes expired waves, so one that is out of reach is not worth waiting for.
            Gathered::Waiting if first <= oldest && gather.awaits_stragglers() => Err(Refusal::HistoryGone { oldest }),
            Gathered::Waiting => Ok(None),
            Gathered::Missing { .. } if first <= oldest => Err(Refusal::HistoryGone { oldest }),
            Gathered::Missing { .. } => {
                Err(Refusal::Unavailable(format!("too few nodes that hold wave {first} answered")))
            }
            Gathered::Blocks(piles) => {
                (self.read, self.gather) = (self.read + piles.len() as Wave, None);
                self.ask(cx, outlook);
                Ok(Some(Haul::Piles { first, piles }))
            }
        }
    }

    /// Takes a haul's blocks back, to hand them out again with the contents of their parcels.
    pub fn refill(&mut self, blocks: Vec<Block>) {
        self.unfilled = blocks.into();
    }

    fn fill(&mut self, cx: &mut Context, outlook: &Outlook) -> Result<Option<Haul>, Refusal> {
        let (count, errand) = &mut **self.errand.get_or_insert_with(|| {
            let (mut labels, mut bytes, mut count) = (vec![], 0, 0);
            while let Some(block) = self.unfilled.get(count).filter(|_| bytes < HAUL_BYTES_MAX) {
                labels.extend(block.parcels.labels().inspect(|label| bytes += label.len).cloned());
                count += 1;
            }
            Box::new((count, Errand::new(labels)))
        });
        let (first, Marks { history, checkpoint, .. }) = (self.unfilled[0].wave, outlook.marks);
        let mut contents = match errand.poll(&mut cx.shelf, cx.now.mono_us) {
            Ok(Some(contents)) => contents.into_iter(),
            Ok(None) => return Ok(None),
            Err(_) if first <= history => return Err(Refusal::HistoryGone { oldest: history }),
            Err(Lost { for_good: true }) => return Err(Refusal::HistoryGone { oldest: checkpoint }),
            Err(_) => return Err(Refusal::Unavailable(format!("too few nodes that hold wave {first} answered"))),
        };
        let mut blocks: Vec<Block> = self.unfilled.drain(..*count).collect();
        for Block { parcels, .. } in &mut blocks {
            parcels.contents = contents.by_ref().take(parcels.labels().count()).collect();
        }
        self.errand = None;
        Ok(Some(Haul::Filled(blocks)))
    }

    fn ask(&mut self, cx: &mut Context, outlook: &Outlook) {
        let last = self.last.min(outlook.marks.released).min(self.read + HAUL_WAVES_MAX);
        if self.gather.is_none() && self.read < last {
            self.gather = Some(Gather::start(cx, &outlook.view, self.read + 1, last));
        }
    }

    pub fn awaits(&self, token: u64) -> bool {
        self.gather.as_ref().is_some_and(|gather| gather.token == token)
    }

    pub fn on_fetched(&mut self, outlook: &Outlook, from: NodeId, pieces: Vec<Piece>) {
        if let Some(gather) = &mut self.gather {
            gather.on_fetched(&outlook.view, from, pieces);
        }
    }
}

impl Haul {
    /// This is slow enough to belong in a job.
    pub fn blocks(self) -> Result<Vec<Block>, String> {
        let rebuild =
            |(wave, block): (Wave, Option<Block>)| block.ok_or_else(|| format!("wave {wave} cannot be rebuilt"));
        match self {
            Self::Piles { first, piles } => (first..).zip(Pile::rebuild_all(&piles)).map(rebuild).collect(),
            Self::Filled(blocks) => Ok(blocks),
        }
    }
}
