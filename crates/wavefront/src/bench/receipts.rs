//! How a sending thread tells the judge where its batches landed, in about five bytes for each.

use super::load::BatchId;
use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use wavefront_client::Receipt;

/// A saved batch, without its wave. They sort in the order in which they applied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Landed {
    pub index: u32,
    pub stream: u32,
    pub number: u64,
}

/// Some receipts of one thread.
#[derive(Serialize, Deserialize)]
pub struct Receipts {
    /// No later receipt of this thread is of this wave or an earlier one.
    pub complete: u64,
    /// Each wave that was later than all before it, and when its first receipt came.
    pub first_heard_us: Vec<(u64, u64)>,
    steps: Vec<u8>,
}

/// From the receipt before: the wave, the index and the number as differences, and then the stream.
type ReceiptStep = (i64, i32, i64, u32);

impl Receipts {
    pub fn unpack(&self, mut each: impl FnMut(u64, Landed) -> Result<()>) -> Result<()> {
        let (mut rest, mut wave, mut last) = (&self.steps[..], 0_u64, Landed::default());
        while !rest.is_empty() {
            let step: ReceiptStep;
            (step, rest) = postcard::take_from_bytes(rest).context("a generator's receipts are damaged")?;
            wave = wave.wrapping_add_signed(step.0);
            let (index, number) = (last.index.wrapping_add_signed(step.1), last.number.wrapping_add_signed(step.2));
            last = Landed { index, stream: step.3, number };
            each(wave, last)?;
        }
        Ok(())
    }
}

/// Packs receipts, and works out which waves are complete: a batch lands after every wave that was saved before it
/// was first sent.
#[derive(Default)]
pub struct ReceiptPacker {
    steps: Vec<u8>,
    last: (u64, Landed),
    latest_wave: u64,
    first_heard_us: Vec<(u64, u64)>,
    /// How many batches are open, by the latest wave when they were sent.
    open: VecDeque<(u64, usize)>,
}

impl ReceiptPacker {
    pub fn open(&mut self, stream: u32, number: u64) -> BatchId {
        match self.open.back_mut() {
            Some((after, count)) if *after == self.latest_wave => *count += 1,
            _ => self.open.push_back((self.latest_wave, 1)),
        }
        BatchId { stream, number, after: self.latest_wave }
    }

    pub fn close(
        &mut self,
        BatchId { stream, number, after }: BatchId,
        Receipt { wave, index, .. }: Receipt,
        now_us: u64,
    ) {
        let place = self.open.partition_point(|(earlier, _)| *earlier < after);
        self.open[place].1 -= 1;
        while self.open.pop_front_if(|(_, count)| *count == 0).is_some() {}
        if wave > self.latest_wave {
            self.latest_wave = wave;
            self.first_heard_us.push((wave, now_us));
        }
        let (last_wave, last) = std::mem::replace(&mut self.last, (wave, Landed { index, stream, number }));
        let step: ReceiptStep = (
            wave.wrapping_sub(last_wave) as i64,
            index.wrapping_sub(last.index) as i32,
            number.wrapping_sub(last.number) as i64,
            stream,
        );
        self.steps = postcard::to_extend(&step, std::mem::take(&mut self.steps)).expect("numbers can be encoded");
    }

    pub fn is_idle(&self) -> bool {
        self.open.is_empty()
    }

    pub fn take(&mut self) -> Receipts {
        let steps = self.steps.clone();
        self.steps.clear();
        self.last = Default::default();
        let complete = self.open.front().map_or(self.latest_wave, |(after, _)| *after);
        Receipts { complete, first_heard_us: std::mem::take(&mut self.first_heard_us), steps }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wave_is_complete_only_when_no_open_batch_can_be_in_it() {
        let mut packer = ReceiptPacker::default();
        let receipt = |wave, index| Receipt { wave, time_ms: 0, index };
        let first = packer.open(0, 900);
        packer.close(first, receipt(5, 70), 100);
        let (slow, quick) = (packer.open(1, 3), packer.open(0, 901));
        packer.close(quick, receipt(9, 0), 200);
        let (early, mut found) = (packer.take(), Vec::new());
        packer.close(slow, receipt(7, 2), 300);
        let late = packer.take();
        assert_eq!((early.complete, late.complete), (5, 9));
        assert_eq!([&early.first_heard_us[..], &late.first_heard_us].concat(), [(5, 100), (9, 200)]);
        for receipts in [early, late] {
            let keep = |wave, batch: Landed| {
                found.push((wave, batch.index, batch.stream, batch.number));
                Ok(())
            };
            receipts.unpack(keep).unwrap();
        }
        assert_eq!(found, [(5, 70, 0, 900), (9, 0, 0, 901), (7, 2, 1, 3)]);
    }
}
