//! Old frames whose state is too large for one node. Each *pass* replays one cell, after those that it reads.
//!
//! The frames are whole only after the last pass. So all passes end at one checkpoint, before the frames grow too large.

use super::examiner::Examiner;
use super::pass::{Pass, PassPlan, PassShare};
use super::playback::{Bench, Playback, PlaybackState, Scope};
use crate::program::codec;
use crate::program::plan::CellId;
use crate::protocol::block::Block;
use crate::protocol::bookmark::Bookmark;
use crate::protocol::{Frame, Selection};
use crate::types::{Refusal, Wave};
use std::collections::BTreeMap;
use wavefront_graph::{Kinds, SignalId, Value, WaveTime};

const RECORDED_BYTES_MAX: usize = 256 << 20;

pub struct Passes {
    pub playback: Playback,
    bookmark: Bookmark,
    kinds: Kinds,
    pass: Pass,
    examiner: Examiner,
    /// It makes the frames in `after + 1..=end`. Any pass may bring the end nearer.
    after: Wave,
    end: Wave,
    /// From the bookmark on, and the size of those that this pass has been through.
    waves: Vec<RecordedWave>,
    bytes: usize,
    has_ended: bool,
}

#[derive(Default)]
struct RecordedWave {
    time: WaveTime,
    /// For each cell whose pass is yet to come.
    news: BTreeMap<CellId, Vec<u8>>,
    /// A signal with `per` has one from each cell.
    values: Vec<u8>,
}

fn playback_of(pass: &Pass, bookmark: Bookmark, kinds: &Kinds) -> Playback {
    Playback::new(bookmark, kinds.clone(), Scope::Pass(pass.clone()), Some(pass.program().clone()))
}

impl Passes {
    /// `latest` is the wave of the latest checkpoint.
    pub fn new(selection: Selection, (after, latest): (Wave, Wave), bookmark: Bookmark, kinds: &Kinds) -> Self {
        let pass = Pass::first(selection);
        Self {
            playback: playback_of(&pass, bookmark, kinds),
            bookmark,
            kinds: kinds.clone(),
            pass,
            examiner: Examiner::after(bookmark.wave),
            after,
            end: latest,
            waves: vec![],
            bytes: 0,
            has_ended: false,
        }
    }

    /// Whether it has given all its frames.
    pub fn is_done(&self) -> bool {
        self.has_ended && self.pass.plan().is_some_and(|plan| self.pass.number + 1 == plan.cells.len())
    }

    /// Tells whether one was due. That needs the log from the bookmark on again.
    pub fn begin_next_pass(&mut self) -> bool {
        let is_due = self.has_ended && !self.is_done();
        if is_due {
            self.pass.number += 1;
            self.playback = playback_of(&self.pass, self.bookmark, &self.kinds);
            (self.examiner, self.bytes, self.has_ended) = (Examiner::after(self.bookmark.wave), 0, false);
        }
        is_due
    }

    pub fn run(&mut self, blocks: Vec<Block>, bench: &mut Bench) -> Result<Vec<Frame>, Refusal> {
        self.playback.feed(blocks).map_err(Refusal::Invalid)?;
        while !self.has_ended && bench.has_time() && self.step(bench).map_err(Refusal::Invalid)? {}
        if !self.examiner.mismatches.is_empty() {
            return Err(Refusal::HistoryGone { oldest: self.examiner.compared });
        }
        // Freeing a cell takes too long for the node's own thread.
        self.playback.state.take_if(|_| self.has_ended);
        // A quarantine that spares one cell may have struck another.
        bench.spared.clear();
        let Some(PassPlan { selection, cells }) = self.pass.plan().filter(|_| self.is_done()) else {
            return Ok(vec![]);
        };
        let Bookmark { wave: start, since, .. } = self.bookmark;
        let met = bench.quarantines.iter().filter(|it| it.is_withheld() && it.from > since && it.from <= self.end);
        let spared = met.filter(|it| cells.iter().all(|share| it.spares(&selection.program, &share.owned)));
        bench.spared.extend(spared.map(|it| it.logged));
        let waves = (start + 1..=self.end).zip(std::mem::take(&mut self.waves)).filter(|&(wave, _)| wave > self.after);
        Ok(waves.map(|(wave, it)| selection.frame(wave, it.time, false, joined(&it.values), since)).collect())
    }

    /// Takes the next block, if it is here.
    fn step(&mut self, bench: &mut Bench) -> Result<bool, String> {
        let Some(share) = self.pass.plan().map(|plan| &plan.cells[self.pass.number]) else { return Ok(false) };
        self.playback.reads_checkpoints = share.is_doubted;
        let Some((block, state)) = self.playback.advance()? else { return Ok(false) };
        let ended = block.chunk.as_ref().filter(|it| it.is_last && it.checkpoint > self.bookmark.wave);
        let (checkpoint, is_change) = (ended.map(|it| it.checkpoint), ended.is_some_and(|it| it.is_change));
        if !is_change {
            let place = (block.wave - self.bookmark.wave - 1) as usize;
            self.waves.resize_with(self.waves.len().max(place + 1), RecordedWave::default);
            self.bytes += self.waves[place].add(share, &block, state, bench);
        }
        let is_end =
            |&wave: &Wave| is_change || (wave > self.after && (wave >= self.end || self.bytes > RECORDED_BYTES_MAX));
        if let Some(end) = checkpoint.filter(is_end) {
            (self.end, self.has_ended) = (end, true);
            self.waves.truncate((block.wave - self.bookmark.wave) as usize);
        }
        if share.is_doubted {
            let graph = state.program.graph();
            self.examiner
                .on_units(block, state, |id| state.evaluator.owns(id) && graph.runs_own_code(graph.visible(id)))?;
        }
        Ok(true)
    }
}

impl RecordedWave {
    /// Runs the wave in one cell, and gives the size of all that is kept of it.
    fn add(&mut self, share: &PassShare, block: &Block, state: &mut PlaybackState, bench: &mut Bench) -> usize {
        let Self { time, news, values } = self;
        let fresh = if block.wave == state.since + 1 { &state.fresh[..] } else { &[] };
        let readers = |signal| share.readers.get(&signal).into_iter().flatten();
        let heard = news.remove(&share.cell).unwrap_or_default();
        state.evaluator.step_after(block, &heard, bench, |signal, value| {
            readers(signal).for_each(|&cell| codec::put_change(news.entry(cell).or_default(), signal, value));
            if share.wanted.contains(&signal) && fresh.binary_search(&signal).is_err() {
                codec::put_change(values, signal, value);
            }
        });
        for (signal, passed) in state.evaluator.passed_on() {
            readers(*signal).for_each(|&cell| codec::put_dated(news.entry(cell).or_default(), *signal, passed));
        }
        for &signal in fresh.iter().filter(|signal| share.wanted.contains(signal)) {
            codec::put_change(values, signal, &state.evaluator.snapshot(signal, None).expect("it is owned"));
        }
        *time = state.time;
        size_of::<Self>() + size_of::<Frame>() + values.len() + news.values().map(Vec::len).sum::<usize>()
    }
}

fn joined(changes: &[u8]) -> Vec<(SignalId, Value)> {
    let mut values = Vec::from_iter(codec::changes(changes));
    values.sort_by_key(|&(signal, _)| signal);
    Frame::join_parts(&mut values);
    values
}
