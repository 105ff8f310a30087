//! Columns that are times of day, in a file that has a row for each day.

use super::{times, units};

const HOUR_MS: u64 = 3_600_000;

/// The time of day or the range in a name like `[00:30]` or `kWh 00:30`.
pub fn undecorated(name: &str) -> &str {
    let from_digit = |name| str::trim_start_matches(name, |c: char| !c.is_ascii_digit());
    from_digit(units::split(name).0).trim_end_matches([']', ')'])
}

/// The unit in a name like `kWh 00:30`.
pub fn unit(name: &str) -> Option<&str> {
    let before = name.split(|c: char| c.is_ascii_digit()).next()?;
    before.split(|c: char| !c.is_alphabetic()).find(|word| word.len() > 1 && units::is_unit(word))
}

/// Whether a name like `Hour ending 01:00` or `HE 01:00` has the end of its interval.
pub fn is_end(name: &str) -> bool {
    let is_telling = |word: &str| ["ending", "end", "he"].iter().any(|it| it.eq_ignore_ascii_case(word));
    name.split(|c: char| !c.is_alphabetic()).any(is_telling) && times::range_of_clocks(undecorated(name)).is_none()
}

/// For each of these columns, its time of day. `length_ms` is that of the intervals, if times are their ends.
pub fn of_columns(names: &[&str], length_ms: Option<u64>) -> Vec<Option<String>> {
    let named = |&name: &&str| {
        let clock = times::clock(undecorated(name));
        let is_plain = name.starts_with(|c: char| c.is_ascii_digit());
        let is_clock = || matches!((clock.find(':'), clock.len()), (Some(1), 4..) | (Some(2), 5..));
        (name.contains(':') && (is_plain || is_clock())).then(|| clock.into())
    };
    let clocks = Vec::from_iter(names.iter().map(named));
    match length_ms.filter(|_| clocks.iter().all(Option::is_none)) {
        Some(length_ms) => numbered(names, length_ms).unwrap_or(clocks),
        None => clocks,
    }
}

/// If names like `1` or `HH01` count the intervals of a whole day.
fn numbered(names: &[&str], length_ms: u64) -> Option<Vec<Option<String>>> {
    let mut count = 0;
    let clock = |&name: &&str| {
        count = undecorated(name).parse().ok().filter(|&number: &u64| number == count + 1)?;
        let seconds = count * length_ms / 1000;
        Some(format!("{:02}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60))
    };
    let clocks = names.iter().map(clock).collect();
    (23 * HOUR_MS..=25 * HOUR_MS).contains(&(count * length_ms)).then_some(clocks)
}

/// Whether so many meters' columns could as well be the intervals of a day.
pub fn may_be_intervals<'a>(names: impl Iterator<Item = &'a str>) -> bool {
    (23..=1500).contains(&names.filter(|name| name.contains(|c: char| c.is_ascii_digit())).count())
}
