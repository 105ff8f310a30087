//! Notices a day whose times go on past midnight under the same date, as those of a gas day do, or past noon
//! without a PM.

use super::problems::Problems;
use super::times::time_of_day;

const DAY_MS: i64 = 86_400_000;
/// So many steps in one direction are no accident of a file's order. Fewer will do if they are equal.
const STEPS_MIN: usize = 8;
const EVEN_STEPS_MIN: usize = 3;
const STEP_MS_MAX: i64 = DAY_MS / 4;
const PROBLEM: &str = "the times go on past midnight under one date, so some are of another day: \
                       write the midnight that ends a day as 24:00, or give each time its own date";

const NO_HALF_DAY: &str = "the times go from 12 to 1 o'clock under one date, so they lack AM and PM: \
                           add those, or write the hours from 0 to 23";

/// Follows the times of a file's first meter.
#[derive(Default)]
pub struct Days {
    meter: Option<(String, String)>,
    date: String,
    last_ms: u64,
    last_hour: Option<u8>,
    walk: Walk,
}

/// The steps of one date's times, each the short way round the clock.
#[derive(Default)]
struct Walk {
    steps: usize,
    first_ms: i64,
    length_ms: i64,
    last_jump_ms: i64,
    is_uneven: bool,
    is_erratic: bool,
    /// The line in which it passed midnight.
    midnight: Option<u64>,
}

impl Days {
    /// `cells` are the row's date and its time of day, which has the date if no column does.
    pub fn follow(
        &mut self,
        (name, key): (&str, &str),
        cells: [&str; 2],
        at_ms: u64,
        line: u64,
        problems: &mut Problems,
    ) {
        let followed = self.meter.get_or_insert_with(|| (name.into(), key.into()));
        if followed.0 != name || followed.1 != key || at_ms == self.last_ms {
            return;
        }
        let [date, clock] = cells;
        let before_clock = || Some(clock.split_once(':')?.0.rsplit_once([' ', 'T'])?.0);
        let Some(date) = Some(date).filter(|date| !date.is_empty()).or_else(before_clock) else { return };
        let hour = time_of_day(clock).map(|(hour, _)| hour);
        let is_after_twelve = std::mem::replace(&mut self.last_hour, hour) == Some(12);
        let jump_ms = at_ms as i64 - std::mem::replace(&mut self.last_ms, at_ms) as i64;
        if self.date != date {
            self.end_date(problems);
            return date.clone_into(&mut self.date);
        }
        let (walk, step_ms) = (&mut self.walk, (jump_ms + DAY_MS / 2).rem_euclid(DAY_MS) - DAY_MS / 2);
        let last_jump_ms = std::mem::replace(&mut walk.last_jump_ms, jump_ms);
        if is_after_twelve
            && (1..=STEP_MS_MAX).contains(&last_jump_ms)
            && jump_ms + DAY_MS / 2 == last_jump_ms
            && hour != Some(0)
        {
            problems.add(line, NO_HALF_DAY);
        }
        walk.first_ms = if walk.steps == 0 { step_ms } else { walk.first_ms };
        walk.is_uneven |= step_ms != walk.first_ms;
        walk.is_erratic |= step_ms.abs() > STEP_MS_MAX || step_ms.signum() != walk.first_ms.signum();
        (walk.steps, walk.length_ms) = (walk.steps + 1, walk.length_ms + step_ms.abs());
        walk.midnight = walk.midnight.or((step_ms != jump_ms).then_some(line));
    }

    /// A walk of over a day gives the same day again.
    pub fn end_date(&mut self, problems: &mut Problems) {
        let walk = std::mem::take(&mut self.walk);
        let is_steady = !walk.is_erratic && walk.steps >= if walk.is_uneven { STEPS_MIN } else { EVEN_STEPS_MIN };
        if let Some(line) = walk.midnight.filter(|_| is_steady && walk.length_ms <= DAY_MS) {
            problems.add(line, PROBLEM);
        }
    }
}
