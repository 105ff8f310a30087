//! Tells when a node refuses most writes for overload. Some refusals are only how fast writers are slowed.

use parking_lot::Mutex;
use std::time::{Duration, Instant};
use wavefront_core::{Health, Micros, Refusal, Reply, Status};

const SPAN_US: Micros = 5_000_000;

/// The end of the last span, and its counts, if most batches were refused in it. A process runs one node.
static OVERLOAD: Mutex<Option<(Instant, Turnout)>> = Mutex::new(None);

#[derive(Clone, Copy, Default)]
pub struct Turnout {
    since_us: Micros,
    batches: usize,
    refused: usize,
}

impl Turnout {
    /// Takes the reply to a write.
    pub fn note(&mut self, reply: &Reply, now_us: Micros) {
        if now_us >= self.since_us + SPAN_US {
            let is_overloaded = 2 * self.refused > self.batches && now_us < self.since_us + 2 * SPAN_US;
            *OVERLOAD.lock() = is_overloaded.then(|| (Instant::now(), *self));
            *self = Self { since_us: now_us, ..Self::default() };
        }
        let (batches, refused) = match reply {
            Reply::Written(all) => (all.len(), all.iter().filter(|it| matches!(it, Err(Refusal::Overloaded))).count()),
            one => (1, matches!(one, Reply::Refused(Refusal::Overloaded)).into()),
        };
        (self.batches, self.refused) = (self.batches + batches, self.refused + refused);
    }
}

pub fn warn_in(status: &mut Status) {
    let recent = OVERLOAD.lock().filter(|(end, _)| end.elapsed() < Duration::from_micros(2 * SPAN_US));
    let Some((_, Turnout { batches, refused, .. })) = recent else { return };
    status
        .problems
        .push(format!("The cluster is behind: {} has just refused {refused} of {batches} batches", status.name));
    if status.health == Health::Healthy {
        status.health = Health::Degraded;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_refuses_most_batches_is_not_healthy() {
        let mut turnout = Turnout::default();
        for (span, refused, health) in [(0, 4, Health::Degraded), (1, 1, Health::Healthy)] {
            for nth in 0..5 {
                turnout.note(
                    &if nth < refused { Reply::Refused(Refusal::Overloaded) } else { Reply::Done },
                    span * SPAN_US,
                );
            }
            turnout.note(&Reply::Done, (span + 1) * SPAN_US);
            let mut status = Status { health: Health::Healthy, ..Status::default() };
            warn_in(&mut status);
            assert_eq!(status.health, health);
        }
    }
}
