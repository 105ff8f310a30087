//! How much has lately got through some stage. With that much under way in it, bytes wait there for about one span.

use super::Micros;

#[derive(Default)]
pub struct Window {
    /// They fade with their age.
    bytes: usize,
    span_us: Micros,
    counted_us: Micros,
}

impl Window {
    pub fn count(&mut self, now_us: Micros, bytes: usize, span_us: Micros) {
        self.span_us = span_us;
        (self.bytes, self.counted_us) = (self.bytes(now_us) + bytes, now_us);
    }

    /// What gets through in that time, at the latest rate.
    pub fn bytes_in(&self, now_us: Micros, time_us: Micros) -> usize {
        (self.bytes(now_us) as u64 * time_us / self.span_us.max(1)) as usize
    }

    /// The same at the rate that it had when something last got through.
    pub fn bytes_before_gap(&self, time_us: Micros) -> usize {
        self.bytes_in(self.counted_us, time_us)
    }

    pub fn bytes(&self, now_us: Micros) -> usize {
        let age_us = now_us.saturating_sub(self.counted_us);
        (self.bytes as u64 * self.span_us / (self.span_us + age_us).max(1)) as usize
    }
}
