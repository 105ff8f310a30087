//! Finds where a partition's timestamps step back. That takes no parsing, and where none do, they give the right order.

/// So many records in a row must lie before as many earlier ones. Meters that are a little late never do.
const CHUNK: usize = 32;

#[derive(Clone, Default)]
pub struct Steps {
    pub scanned_to: i64,
    /// Once this has come, a scout goes on.
    pub renew_at: i64,
    chunk: Vec<i64>,
    reached_ms: i64,
    last: Option<i64>,
}

impl Steps {
    pub fn add(&mut self, offset: i64, timestamp_ms: Option<i64>) {
        if offset < self.scanned_to {
            return;
        }
        self.scanned_to = offset + 1;
        self.chunk.push(timestamp_ms.unwrap_or(0));
        if self.chunk.len() == CHUNK {
            let (min, max) =
                self.chunk.drain(..).fold((i64::MAX, i64::MIN), |(min, max), ms| (min.min(ms), max.max(ms)));
            if max < self.reached_ms {
                (self.last, self.reached_ms) = (Some(offset), min);
            }
            self.reached_ms = self.reached_ms.max(min);
        }
    }

    pub fn has_one_from(&self, offset: i64) -> bool {
        self.last >= Some(offset)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_upload_that_begins_again_is_a_step_and_late_meters_are_none() {
        let scan = |stamp: fn(i64) -> i64| {
            let mut steps = Steps::default();
            (0..20_000).for_each(|offset| steps.add(offset, Some(stamp(offset))));
            [0, 15_000, 15_100].map(|offset| steps.has_one_from(offset))
        };
        assert_eq!(scan(|offset| offset % 15_000), [true, true, false]);
        assert_eq!(scan(|offset| 10_000 + offset - offset * 7919 % 5000), [false; 3]);
    }
}
