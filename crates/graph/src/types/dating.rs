//! Which times a reading may have.

use crate::limits::{AT_MS_MAX, AT_MS_MIN};
use crate::{IntReadings, Run, Shape, Update};
use std::ops::RangeInclusive;

/// No time in these years falls in it when it is counted in another unit.
const AT_MS: RangeInclusive<u64> = AT_MS_MIN..=AT_MS_MAX;

impl Update {
    /// Refuses a time that no reading can have, and whatever only a reading can have on an update without a time.
    #[inline]
    pub fn check_dating(&self) -> Result<(), String> {
        match self.at_ms {
            Some(at_ms) => {
                check_at_ms(at_ms)?;
                self.until_ms.map_or(Ok(()), |until_ms| check_until_ms(at_ms, until_ms))?;
                self.check_steps()
            }
            None if self.value.is_none() => {
                Err("a value of null needs the at_ms of the reading that it withdraws".into())
            }
            None if self.until_ms.is_some() => Err("until_ms needs at_ms, the start of the interval".into()),
            None if self.is_replaced => Err("a replaced value needs the at_ms of its reading".into()),
            None if !self.quality().is_actual() => Err("an estimate needs at_ms, the time that it is for".into()),
            None if self.revision > 0 => Err("a revision needs the at_ms of the reading that it revises".into()),
            None => Ok(()),
        }
    }
}

impl IntReadings<'_> {
    /// Whether it would pass [`Update::check_dating`], which tells why not.
    #[inline]
    pub fn is_well_dated(&self) -> bool {
        let Run { start_ms, step_ms, shape, ints, .. } = self.run;
        let steps = ints.len() as u64 - u64::from(shape == Shape::Point);
        let end_ms = start_ms.saturating_add(steps.saturating_mul(step_ms));
        AT_MS.contains(&start_ms) && AT_MS.contains(&end_ms) && (steps == 0 || step_ms > 0)
    }
}

/// Refuses an `at_ms` that cannot be the time of a reading, and names the unit that it is likely to be in.
#[inline]
pub fn check_at_ms(at_ms: u64) -> Result<(), String> {
    if AT_MS.contains(&at_ms) { Ok(()) } else { Err(misdated("at_ms", at_ms)) }
}

fn check_until_ms(at_ms: u64, until_ms: u64) -> Result<(), String> {
    match AT_MS.contains(&until_ms) {
        false => Err(misdated("until_ms", until_ms)),
        true if until_ms <= at_ms => Err(format!("until_ms {until_ms} must be after at_ms {at_ms}")),
        true => Ok(()),
    }
}

#[cold]
fn misdated(field: &str, at_ms: u64) -> String {
    let side = if at_ms < AT_MS_MIN { "before 2000" } else { "after 2200" };
    let guesses = [
        (at_ms.saturating_mul(1000), "it looks like seconds, so multiply it by 1000"),
        (at_ms / 1000, "it looks like microseconds, so divide it by 1000"),
        (at_ms / 1_000_000, "it looks like nanoseconds, so divide it by 1000000"),
    ];
    let guess = guesses.into_iter().find(|(ms, _)| AT_MS.contains(ms));
    let remedy = guess.map_or("give the Unix time in milliseconds, or leave it out", |(_, remedy)| remedy);
    format!("{field} {at_ms} is {side} as Unix milliseconds: {remedy}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_in_another_unit_is_refused_by_that_units_name() {
        for ms in [AT_MS_MIN, 1_799_145_600_000, AT_MS_MAX] {
            assert_eq!(check_at_ms(ms), Ok(()));
            for (wrong, unit) in [(ms / 1000, " seconds"), (ms * 1000, "microseconds"), (ms * 1_000_000, "nanoseconds")]
            {
                assert!(check_at_ms(wrong).unwrap_err().contains(unit), "{wrong}");
            }
        }
        for wrong in [0, AT_MS_MIN - 1, AT_MS_MAX + 1, u64::MAX] {
            assert!(check_at_ms(wrong).unwrap_err().contains("give the Unix time"), "{wrong}");
        }
    }
}
