//! Gives nodes their pieces of old blocks that they missed or lost. No update depends on this, as a checkpoint has
//! replaced those blocks. It keeps the history that sinks resume from whole through one lost disk after another.

use super::peers::Peers;
use super::refill::{Failure, Refill};
use super::saver::Audience;
use crate::context::Context;
use crate::job::{JobId, Task};
use crate::log::block::Term;
use crate::log::gather::{Gather, Gathered};
use crate::log::piece::{Code, Piece, Pile};
use crate::log::roster::{Member, Role, Roster, minority};
use crate::vault::Label;
use crate::view::View;
use crate::{Micros, NodeId, Wave};

/// Repair must not crowd out live waves.
const BYTES_PER_US: usize = 8;
const STEP_US: Micros = 20_000;
/// Between two sweeps, so that the nodes' reports show what the last one did.
const REST_US: Micros = 1_000_000;
const REST_US_MAX: Micros = 30_000_000;

#[derive(Default)]
pub struct Backfill {
    step: Step,
    /// This sweep has dealt with all waves before this one.
    cursor: Wave,
    resume_us: Micros,
    /// Sweeps in a row that met blocks which could not be found.
    failures: u32,
}

#[derive(Default)]
enum Step {
    #[default]
    Resting,
    Gathering(Gather),
    Recoding(JobId, Vec<Option<Code>>),
    /// The blocks' parcels go first, so that a node that has a block has those too.
    Refilling(Refill, Vec<(Recoded, Option<Code>)>),
}

pub struct Recoded {
    whole: Piece,
    /// One for each node.
    pieces: Vec<Piece>,
    labels: Vec<Label>,
}

/// A job: rebuilds blocks and cuts them again.
pub struct Recode {
    piles: Vec<Pile>,
    ballot: Term,
    /// For blocks that were cut for a roster of another size, or for more nodes than are staying.
    code: Code,
    k_max: usize,
}

impl Recode {
    pub fn run(self) -> Vec<Recoded> {
        let recode = |pile: &Pile| {
            let block = pile.rebuild()?;
            let whole = Piece::whole(&block, self.ballot);
            let fits = |code: &Code| code.n == self.code.n && usize::from(code.k) <= self.k_max;
            let pieces = whole.cut(pile.code().filter(fits).unwrap_or(self.code));
            Some(Recoded { whole, pieces, labels: block.parcels.labels().cloned().collect() })
        };
        self.piles.iter().map_while(recode).collect()
    }
}

impl Backfill {
    pub fn is_gathering(&self, token: u64) -> bool {
        matches!(&self.step, Step::Gathering(gather) if gather.token == token)
    }

    pub fn on_fetched(&mut self, view: &View, from: NodeId, pieces: Vec<Piece>) {
        if let Step::Gathering(gather) = &mut self.step {
            gather.on_fetched(view, from, pieces);
        }
    }

    /// Whether the history up to this member's latest change has yet to reach enough of those that stay.
    pub fn needs(&self, cx: &Context, roster: &Roster, peers: &Peers, leaver: &Member) -> bool {
        let (mut staying, mut lacking, mut filling) = (0, 0, 0);
        for member in roster.members.iter().filter(|member| member.is_staying()) {
            let lacks = peers.get(member.id).is_none_or(|peer| !peer.is_up || peer.whole_through + 1 < leaver.since);
            staying += 1;
            lacking += usize::from(lacks);
            filling += usize::from(lacks && peers.is_prompt(cx, member));
        }
        // What cannot be found with the leaver's help is not worth waiting for.
        let can_help = leaver.role != Role::Learner && peers.is_up(leaver.id) && self.failures == 0;
        can_help && (lacking > minority(staying) || 4 * filling >= staying)
    }

    /// Gives a wave that no member has enough of, so that history cannot reach back past it.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        audience: Audience,
        view: &View,
        history: Wave,
        positions_since: Wave,
    ) -> Option<Wave> {
        match &mut self.step {
            Step::Resting if cx.mono_us() >= self.resume_us => {
                let cursor = self.cursor.max(history + 1);
                let gaps =
                    audience.peers.up().filter_map(|(_, peer)| peer.gap).map(|(first, last)| (first.max(cursor), last));
                match gaps.filter(|(first, last)| first <= last).min() {
                    Some((first, last)) => self.step = Step::Gathering(Gather::start(cx, view, first, last)),
                    None => self.rest(cx),
                }
            }
            Step::Gathering(gather) => match gather.poll(cx, view) {
                Gathered::Waiting => {}
                Gathered::Missing { all_answered } => {
                    cx.debug("history_missing", format!("wave {}", gather.first));
                    // A member that is down may hold the wave, so it is waited for as long as it is a member.
                    let is_sure = all_answered && audience.peers.all().all(|(id, _)| gather.has_asked(id));
                    let lost = is_sure.then_some(gather.first);
                    self.failures += u32::from(lost.is_none());
                    (self.cursor, self.step) = (lost.unwrap_or(gather.last) + 1, Step::Resting);
                    return lost;
                }
                Gathered::Blocks(piles) => {
                    let codes = piles.iter().map(Pile::code).collect();
                    let (code, k_max) = (audience.code(cx, usize::MAX), audience.roster.k_max());
                    let recode = Recode { piles, ballot: audience.term, code, k_max };
                    self.step = Step::Recoding(cx.work(Task::Recode(recode)), codes);
                }
            },
            Step::Refilling(refill, blocks) => match refill.poll(cx, audience, view) {
                Ok(false) => {}
                Ok(true) => {
                    let blocks = std::mem::take(blocks);
                    self.send(cx, audience, positions_since, blocks);
                }
                Err(Failure::Lost(wave)) => {
                    (self.cursor, self.step) = (wave + 1, Step::Resting);
                    return Some(wave);
                }
                Err(Failure::PutOff) => {
                    let last = blocks.last().map_or(self.cursor, |(block, _)| block.whole.wave);
                    (self.cursor, self.step, self.failures) = (last + 1, Step::Resting, self.failures + 1);
                }
            },
            _ => {}
        }
        None
    }

    pub fn refill(&mut self) -> Option<&mut Refill> {
        if let Step::Refilling(refill, _) = &mut self.step { Some(refill) } else { None }
    }

    fn rest(&mut self, cx: &Context) {
        // With a node that keeps missing waves, the next gap is soon there.
        let rest_us = if self.cursor > 0 && self.failures == 0 { REST_US / 4 } else { REST_US << self.failures.min(5) };
        self.failures -= u32::from(self.cursor == 0 && self.failures > 0);
        (self.cursor, self.resume_us) = (0, cx.mono_us() + rest_us.min(REST_US_MAX));
    }

    pub fn on_recoded(&mut self, job: JobId, blocks: Vec<Recoded>) {
        if let Step::Recoding(recoding, codes) = &self.step
            && *recoding == job
        {
            let labels =
                blocks.iter().flat_map(|block| block.labels.iter().map(|label| (block.whole.wave, label.clone())));
            let refill = Refill::new(labels.collect());
            self.step = Step::Refilling(refill, blocks.into_iter().zip(codes.iter().copied()).collect());
        }
    }

    fn send(
        &mut self,
        cx: &mut Context,
        audience: Audience,
        positions_since: Wave,
        blocks: Vec<(Recoded, Option<Code>)>,
    ) {
        cx.debug("history_backfilled", format!("{} waves", blocks.len()));
        let mut bytes = 0;
        for (Recoded { whole, pieces, .. }, old_code) in blocks {
            // Pieces of a new code are of no use beside the old ones, and after a change of positions they may repeat
            // them. So everyone gets one.
            let is_new = |code: Code| Some(code) != old_code || whole.wave < positions_since;
            let is_recut = pieces.first().is_some_and(|piece| piece.code.k > 1 && is_new(piece.code));
            let lacks = |id| {
                audience
                    .peers
                    .get(id)
                    .and_then(|peer| peer.gap)
                    .is_some_and(|(first, last)| (first..=last).contains(&whole.wave))
            };
            (bytes, self.cursor) = (bytes + whole.bytes.len(), whole.wave + 1);
            audience.send(cx, &whole, pieces, None, |_, member| is_recut || lacks(member.id));
        }
        (self.step, self.resume_us) = (Step::Resting, cx.mono_us() + STEP_US.max((bytes / BYTES_PER_US) as Micros));
    }
}
