//! What will happen, in order of time. Things due at the same moment keep the order in which they were added.

use crate::time::Micros;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

pub(crate) struct Agenda<T> {
    /// Time, serial number and slot. The items stay out of the heap, which keeps sifting cheap.
    order: BinaryHeap<Reverse<(Micros, u64, usize)>>,
    slots: Vec<Option<T>>,
    free: Vec<usize>,
    added: u64,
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
        self.order.push(Reverse((at, self.added, slot)));
    }

    /// Gives each item the time that `retime` returns for it.
    pub fn reschedule(&mut self, retime: impl Fn(Micros, &T) -> Micros) {
        let entries = std::mem::take(&mut self.order).into_iter().map(|Reverse((at, serial, slot))| {
            Reverse((self.slots[slot].as_ref().map_or(at, |item| retime(at, item)), serial, slot))
        });
        self.order = entries.collect();
    }

    pub fn next(&mut self) -> Option<(Micros, T)> {
        let Reverse((at, _, slot)) = self.order.pop()?;
        self.free.push(slot);
        Some((at, self.slots[slot].take().expect("a slot is filled while the heap names it")))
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
