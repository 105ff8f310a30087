//! What will happen, in order of time. Things due at the same moment keep the order in which they were added.

use crate::time::Micros;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

pub(crate) struct Agenda<T> {
    /// The items stay out of the heap, which keeps sifting cheap.
    order: BinaryHeap<Reverse<Entry>>,
    slots: Vec<Option<T>>,
    free: Vec<usize>,
    added: u64,
}

/// A time, a serial number and a slot as one number, which compares without a branch.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Entry(u128);

impl Entry {
    const SLOT_BITS: u32 = 26;

    fn new(at: Micros, serial: u64, slot: usize) -> Self {
        assert!(slot >> Self::SLOT_BITS == 0 && serial.leading_zeros() >= Self::SLOT_BITS, "the run is too large");
        Self((serial << Self::SLOT_BITS | slot as u64).into()).moved_to(at)
    }

    fn moved_to(self, at: Micros) -> Self {
        Self(u128::from(at) << u64::BITS | u128::from(self.0 as u64))
    }

    fn at(self) -> Micros {
        (self.0 >> u64::BITS) as Micros
    }

    fn slot(self) -> usize {
        self.0 as usize % (1 << Self::SLOT_BITS)
    }
}

impl<T> Agenda<T> {
    pub fn new() -> Self {
        Self { order: BinaryHeap::new(), slots: Vec::new(), free: Vec::new(), added: 0 }
    }

    pub fn add(&mut self, at: Micros, item: T) {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(item);
        self.added += 1;
        self.order.push(Reverse(Entry::new(at, self.added, slot)));
    }

    /// Gives each item the time that `retime` returns for it.
    pub fn reschedule(&mut self, retime: impl Fn(Micros, &T) -> Micros) {
        let entries = std::mem::take(&mut self.order).into_iter().map(|Reverse(entry)| {
            Reverse(self.slots[entry.slot()].as_ref().map_or(entry, |item| entry.moved_to(retime(entry.at(), item))))
        });
        self.order = entries.collect();
    }

    pub fn next(&mut self) -> Option<(Micros, T)> {
        let Reverse(entry) = self.order.pop()?;
        self.free.push(entry.slot());
        Some((entry.at(), self.slots[entry.slot()].take().expect("a slot is filled while the heap names it")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn orders_by_time_then_by_arrival() {
        let mut agenda = Agenda::new();
        agenda.add(1, 'x');
        agenda.add(5, 'b');
        assert_eq!(agenda.next(), Some((1, 'x')));
        agenda.add(5, 'c');
        agenda.add(2, 'a');
        assert_eq!(std::iter::from_fn(|| agenda.next()).map(|(_, item)| item).collect::<String>(), "abc");
    }
}
