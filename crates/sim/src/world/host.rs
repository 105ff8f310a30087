//! The cores that all machines share, as virtual ones do. Then the work of some nodes delays all others.

use crate::time::Micros;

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
