//! The runs that a signal has for its slotted readers in one wave.

use super::KeySlot;
use crate::Tracking;
use crate::engine::keyed::{Amounts, Run};
use crate::engine::plain::taps::Supply;

/// Of all parts. A key's runs are in their order. Pieces and doubts stay in the news of their parts.
#[derive(Default)]
pub(crate) struct Feed {
    own: Amounts,
    own_slots: Vec<KeySlot>,
    /// Of a source.
    pub tracked: Vec<(Tracking, Amounts)>,
    tracked_slots: Vec<Vec<KeySlot>>,
}

impl Feed {
    pub(super) fn of_tracks(sorts: impl Iterator<Item = Tracking>) -> Self {
        let tracked = Vec::from_iter(sorts.map(|of| (of, Amounts::default())));
        Self { tracked_slots: vec![Vec::new(); tracked.len()], tracked, ..Self::default() }
    }

    fn place(&self, of: Tracking) -> Option<usize> {
        self.tracked.iter().position(|&(other, _)| other == of)
    }

    /// With the slot of each run.
    pub(super) fn runs(&self, supply: Supply) -> (&Amounts, &[KeySlot]) {
        match supply {
            Supply::Track(of) => {
                self.place(of).map_or((Amounts::NONE, &[]), |it| (&self.tracked[it].1, &self.tracked_slots[it]))
            }
            _ => (&self.own, &self.own_slots),
        }
    }

    /// Takes the runs among these.
    pub(super) fn extend(&mut self, supply: Supply, more: &Amounts, mut slot_of: impl FnMut(u64) -> KeySlot) {
        if more.step_count() == 0 {
            return;
        }
        let (amounts, slots) = match supply {
            Supply::Track(of) => {
                let place = self.place(of).expect("it has each track that is read");
                (&mut self.tracked[place].1, &mut self.tracked_slots[place])
            }
            _ => (&mut self.own, &mut self.own_slots),
        };
        let mut last = None::<(u64, KeySlot)>;
        for run in more.runs() {
            let (_, slot) =
                *last.insert(last.filter(|it| it.0 == run.key).unwrap_or_else(|| (run.key, slot_of(run.key))));
            amounts.push(run);
            slots.extend((slots.len() < amounts.run_keys().len()).then_some(slot));
        }
    }

    #[inline(always)]
    pub fn push_own(&mut self, run: Run, slot: KeySlot) {
        self.own.push(run);
        if self.own_slots.len() < self.own.run_keys().len() {
            self.own_slots.push(slot);
        }
    }

    /// The runs that have been added to `tracked` are of this slot.
    #[inline]
    pub fn note_tracked(&mut self, slot: KeySlot) {
        for ((_, amounts), slots) in self.tracked.iter().zip(&mut self.tracked_slots) {
            while slots.len() < amounts.run_keys().len() {
                slots.push(slot);
            }
        }
    }

    pub(super) fn clear(&mut self) {
        let tracked = self.tracked.iter_mut().map(|(_, amounts)| amounts).zip(&mut self.tracked_slots);
        for (amounts, slots) in tracked.chain([(&mut self.own, &mut self.own_slots)]) {
            amounts.empty_for_like_wave();
            crate::types::amounts::empty_for_like_wave(slots);
        }
    }
}
