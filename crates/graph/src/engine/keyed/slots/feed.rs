//! The runs that a signal has for its slotted readers in one wave.

use super::KeySlot;
use crate::Tracking;
use crate::engine::keyed::{Amounts, Run, Shape};
use crate::engine::plain::taps::Supply;
use crate::types::amounts::{empty_for_like_wave, extend_ints};
use std::ops::Range;

/// Of all parts. A key's runs are in their order. Pieces and doubts stay in the news of their parts.
#[derive(Default)]
pub(crate) struct SlotFeed {
    own: Runs,
    /// Of a source: what its tracks make of one write, until that is [fed](Self::take_tracked),
    pub tracked: Vec<(Tracking, Amounts)>,
    /// and in the same order all that they have made.
    of_tracks: Vec<Runs>,
}

#[derive(Default)]
pub(super) struct Runs {
    pub heads: Vec<FeedHead>,
    ints: Vec<i64>,
}

/// A run without its ints. Most readers need only its times and its total, so those are worked out once.
pub(super) struct FeedHead {
    pub slot: KeySlot,
    pub key: u64,
    times: Range<u64>,
    step_ms: u64,
    /// With its sign, or [`HUGE`].
    total: i64,
    ints: Range<u32>,
    shape: Shape,
    is_taken_back: bool,
}

const HUGE: i64 = i64::MIN;

#[derive(Clone, Copy)]
pub(crate) struct FedRun<'a> {
    pub(super) head: &'a FeedHead,
    all: &'a Runs,
}

impl<'a> FedRun<'a> {
    #[inline(always)]
    pub fn times(self) -> Range<u64> {
        self.head.times.clone()
    }

    /// `None` only if that is huge.
    #[inline(always)]
    pub fn total(self) -> Option<i64> {
        (self.head.total != HUGE).then_some(self.head.total)
    }

    #[inline(always)]
    pub fn run(self) -> Run<'a> {
        let &FeedHead { key, ref times, step_ms, ref ints, shape, is_taken_back, .. } = self.head;
        let ints = &self.all.ints[ints.start as usize..ints.end as usize];
        Run { key, start_ms: times.start, step_ms, shape, is_taken_back, ints }
    }

    /// Its total added to an int. `None` if that fits none.
    #[inline(always)]
    pub fn added_to(self, int: i64) -> Option<i64> {
        match self.total() {
            Some(total) => int.checked_add(total),
            None => (i128::from(int) + self.run().total()).try_into().ok(),
        }
    }
}

impl Runs {
    const NONE: &Self = &Self { heads: Vec::new(), ints: Vec::new() };

    #[inline(always)]
    pub fn iter(&self) -> impl Iterator<Item = FedRun<'_>> {
        self.heads.iter().map(move |head| FedRun { head, all: self })
    }

    /// It joins runs as [`Amounts`] does.
    #[inline(always)]
    fn push(&mut self, run: Run, total: Option<i64>, slot: KeySlot) {
        let (start, times, total) = (self.ints.len() as u32, run.times(), total.unwrap_or(HUGE));
        extend_ints(&mut self.ints, run.ints);
        let end = u32::try_from(self.ints.len()).expect("a wave's amounts fit memory");
        let Run { key, step_ms, shape, is_taken_back, .. } = run;
        if let Some(last) = self.heads.last_mut()
            && last.key == key
            && (last.step_ms, last.shape, last.is_taken_back) == (step_ms, shape, is_taken_back)
            && last.times.start + last.ints.len() as u64 * step_ms == times.start
        {
            let sum = last.total.checked_add(total).filter(|_| last.total != HUGE && total != HUGE);
            return (last.times.end, last.ints.end, last.total) = (times.end, end, sum.unwrap_or(HUGE));
        }
        self.heads.push(FeedHead { slot, key, times, step_ms, total, ints: start..end, shape, is_taken_back });
    }

    #[inline(always)]
    fn add(&mut self, run: Run, slot: KeySlot) {
        self.push(run, run.total().try_into().ok(), slot);
    }
}

impl SlotFeed {
    pub(super) fn of_tracks(sorts: impl Iterator<Item = Tracking>) -> Self {
        let tracked = Vec::from_iter(sorts.map(|of| (of, Amounts::default())));
        Self { of_tracks: tracked.iter().map(|_| Runs::default()).collect(), tracked, ..Self::default() }
    }

    fn place(&self, of: Tracking) -> Option<usize> {
        self.tracked.iter().position(|&(other, _)| other == of)
    }

    pub(super) fn runs(&self, supply: Supply) -> &Runs {
        match supply {
            Supply::Track(of) => self.place(of).map_or(Runs::NONE, |place| &self.of_tracks[place]),
            _ => &self.own,
        }
    }

    /// Takes the runs among these.
    pub(super) fn extend(&mut self, supply: Supply, more: &Amounts, mut slot_of: impl FnMut(u64) -> KeySlot) {
        for run in more.runs() {
            let runs = match supply {
                Supply::Track(of) => {
                    let place = self.place(of).expect("it has each track that is read");
                    &mut self.of_tracks[place]
                }
                _ => &mut self.own,
            };
            let known = runs.heads.last().filter(|last| last.key == run.key).map(|last| last.slot);
            runs.add(run, known.unwrap_or_else(|| slot_of(run.key)));
        }
    }

    #[inline(always)]
    pub fn push(&mut self, run: Run, slot: KeySlot) {
        self.own.add(run, slot);
    }

    /// For a signal that tells only sums: adds to the last, if that is of this key and `more` gives an int for its time.
    #[inline(always)]
    pub(super) fn join_sum(&mut self, key: u64, more: impl FnOnce(u64) -> Option<i64>) -> Option<()> {
        let Runs { heads, ints } = &mut self.own;
        let last = heads.last_mut().filter(|last| last.key == key && last.ints.len() == 1)?;
        let int = ints.last_mut().expect("a run has ints");
        *int = int.checked_add(more(last.times.start)?)?;
        last.total = *int;
        if last.total == 0 {
            heads.pop();
            ints.pop();
        }
        Some(())
    }

    #[inline(always)]
    pub(super) fn pass_on(&mut self, fed: FedRun) {
        self.own.push(fed.run(), fed.total(), fed.head.slot);
    }

    /// Feeds the runs in `tracked`, which are of this slot, and moves the rest to the part's own lists.
    #[inline(always)]
    pub fn take_tracked(&mut self, slot: KeySlot, of_part: &mut [(Tracking, Amounts)]) {
        for (((_, made), runs), (_, rest)) in self.tracked.iter_mut().zip(&mut self.of_tracks).zip(of_part) {
            for run in made.runs() {
                runs.add(run, slot);
            }
            made.clear_runs();
            (!made.pieces.is_empty()).then(|| rest.pieces.append(&mut made.pieces));
        }
    }

    pub(super) fn clear(&mut self) {
        for Runs { heads, ints } in self.of_tracks.iter_mut().chain([&mut self.own]) {
            empty_for_like_wave(heads);
            empty_for_like_wave(ints);
        }
    }
}
