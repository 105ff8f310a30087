//! The full content of old waves, in order. All of history reads the log through here.

use crate::context::Context;
use crate::log::block::Block;
use crate::log::gather::{Gather, Gathered};
use crate::log::piece::{Piece, Pile};
use crate::view::Outlook;
use crate::{NodeId, Refusal, Wave};

pub struct Reel {
    /// The last wave that was handed out, and the last that is wanted.
    read: Wave,
    last: Wave,
    gather: Option<Gather>,
}

/// Some waves in a row, as they came from the disks.
pub struct Haul {
    first: Wave,
    piles: Vec<Pile>,
}

impl Reel {
    pub fn new(after: Wave, last: Wave) -> Self {
        Self { read: after, last, gather: None }
    }

    /// The next waves, once they are here. It then asks for more, which come while the caller works on these.
    pub fn poll(&mut self, cx: &mut Context, outlook: &Outlook) -> Result<Option<Haul>, Refusal> {
        self.ask(cx, outlook);
        let Some(gather) = &mut self.gather else { return Ok(None) };
        let first = self.read + 1;
        match gather.poll(cx, &outlook.view) {
            Gathered::Waiting => Ok(None),
            Gathered::Missing { .. } if self.read < outlook.marks.history => {
                Err(Refusal::HistoryGone { oldest: outlook.marks.history })
            }
            Gathered::Missing { .. } => {
                Err(Refusal::Unavailable(format!("too few nodes that hold wave {first} answered")))
            }
            Gathered::Blocks(piles) => {
                (self.read, self.gather) = (self.read + piles.len() as Wave, None);
                self.ask(cx, outlook);
                Ok(Some(Haul { first, piles }))
            }
        }
    }

    fn ask(&mut self, cx: &mut Context, outlook: &Outlook) {
        let last = self.last.min(outlook.marks.saved);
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
    /// Each block has all its batches in it. This is slow enough to belong in a job.
    pub fn blocks(self) -> Result<Vec<Block>, String> {
        let rebuild =
            |(wave, pile): (Wave, Pile)| pile.rebuild().ok_or_else(|| format!("wave {wave} cannot be rebuilt"));
        (self.first..).zip(self.piles).map(rebuild).collect()
    }
}
