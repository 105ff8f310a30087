//! What virtual machines suffer from their hosts: cores that all share, so that the work of some nodes delays all others,
//! and stalls.

use crate::random::stream;
use crate::scenario::Machines;
use crate::time::{Micros, from_millis};
use rand::Rng;

/// When the stall ends that the machine is in, if it is in one. Each period has one, anywhere within it.
pub(super) fn stall_end(machines: &Machines, seed: u64, node: usize, now: Micros) -> Option<Micros> {
    let [least, most] = machines.stall_ms.map(from_millis);
    if most == 0 {
        return None;
    }
    let period = from_millis(machines.stall_every_s * 1e3);
    let mut random = stream(seed, "stalls", (now / period) << 16 | node as u64);
    let lasts = random.random_range(least..=most);
    let start = now - now % period + random.random_range(0..=period.saturating_sub(lasts));
    (start..start + lasts).contains(&now).then_some(start + lasts)
}

/// When each core is free. There are none where the machines share nothing.
pub(super) struct Host(Vec<Micros>);

impl Host {
    pub fn new(cores: Option<usize>) -> Self {
        Self(vec![0; cores.unwrap_or(0)])
    }

    /// When a step gets a core that is due now.
    pub fn next_start(&self, now: Micros) -> Micros {
        self.0.iter().min().map_or(now, |&free_at| free_at.max(now))
    }

    /// That step ends then.
    pub fn occupy_until(&mut self, end: Micros) {
        self.0.iter_mut().min().into_iter().for_each(|free_at| *free_at = end);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_machine_stalls_for_its_share_of_the_time_and_apart_from_the_others() {
        let machines = Machines { stall_every_s: 1.0, stall_ms: [100.0, 100.0], ..Machines::default() };
        let stalled =
            |node| Vec::from_iter((0..10_000).filter(|ms| stall_end(&machines, 1, node, ms * 1000).is_some()));
        assert_eq!(stalled(0).len(), 1_000);
        assert_ne!(stalled(0), stalled(1));
    }

    #[test]
    fn steps_wait_only_while_they_outnumber_the_cores() {
        let mut host = Host::new(Some(2));
        let starts = [0, 0, 0, 0, 0, 1_000].map(|now| {
            let start = host.next_start(now);
            host.occupy_until(start + 100);
            start
        });
        assert_eq!(starts, [0, 0, 100, 100, 200, 1_000]);
    }
}
