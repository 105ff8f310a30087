//! Measures how much of a run the promise of 2 s was enforced for, since a check that is mostly waived proves little.
//!
//! Only spells of at least 2 s count, both of a majority and of a duty. In a shorter one, no wait can be too long.

use crate::report::Enforcement;
use crate::time::{Micros, SECOND};

/// The promised longest time from an acknowledgement to its effect at a sink.
pub(crate) const LAG_MAX: Micros = 2 * SECOND;

/// The world at one moment.
#[derive(Clone, Copy)]
pub(crate) struct Sample {
    pub at: Micros,
    pub is_under_fault: bool,
    pub has_majority: bool,
    /// Since when the first sink has been owed its frames.
    pub owed_since: Micros,
}

/// Over all of the run, and over the part in which some fault was in force. The samples are `interval` apart.
pub(crate) fn measure(samples: &[Sample], interval: Micros) -> [Enforcement; 2] {
    let [mut overall, mut under_faults] = [Enforcement::default(); 2];
    let spells = samples.chunk_by(|a, b| a.has_majority == b.has_majority);
    for spell in spells.filter(|spell| spell[0].has_majority && spell.len() as Micros * interval >= LAG_MAX) {
        let mut enforced_from = Micros::MAX;
        for sample in spell.iter().rev() {
            if sample.at - sample.owed_since >= LAG_MAX {
                enforced_from = enforced_from.min(sample.owed_since);
            }
            let enforced_us = if sample.at >= enforced_from { interval } else { 0 };
            let span = Enforcement { majority_us: interval, enforced_us };
            overall += span;
            if sample.is_under_fault {
                under_faults += span;
            }
        }
    }
    [overall, under_faults]
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One letter a second: no majority (`-`), a majority that owes nothing (`m`), or one that owes service (`o`).
    fn enforced_and_all(run: &str) -> (Micros, Micros) {
        let mut owed_since = 0;
        let samples = (0..).zip(run.chars()).map(|(second, letter)| {
            owed_since = if letter == 'o' { owed_since } else { second * SECOND + 1 };
            let at = second * SECOND + 1;
            Sample { at, is_under_fault: false, has_majority: letter != '-', owed_since }
        });
        let [overall, _] = measure(&samples.collect::<Vec<_>>(), SECOND);
        (overall.enforced_us / SECOND, overall.majority_us / SECOND)
    }

    #[test]
    fn a_duty_that_keeps_starting_anew_enforces_nothing() {
        assert_eq!(enforced_and_all("-oooo-"), (4, 4));
        assert_eq!(enforced_and_all("-omomom-"), (0, 6));
        assert_eq!(enforced_and_all("-o-o-ooommm"), (3, 6));
    }
}
