//! The checkpoints that the leader knows by heart. Each checkpoint lists them, so their number is bounded however long
//! the history is. The newer half is complete, the older half is thinned evenly, and the log itself has the rest.

use crate::protocol::bookmark::{Bookmark, Bracket, SIGNPOST_WAVES};
use crate::protocol::message::Answer;
use crate::types::{Moment, Refusal, Wave};
use std::collections::VecDeque;

/// Oldest first, and never empty.
#[derive(Clone, Copy)]
pub struct Bookmarks<'a> {
    pub list: &'a VecDeque<Bookmark>,
    pub max: usize,
}

/// The first stays, since history begins there, and so does the one that a named sink at `pinned` starts from.
pub fn thin(list: &mut VecDeque<Bookmark>, max: usize, pinned: Wave) {
    while list.len() > max {
        let is_spare = |&place: &usize| !(list[place].wave..list[place + 1].wave).contains(&pinned);
        let gap_without = |&place: &usize| list[place + 1].wave - list[place - 1].wave;
        let Some(place) = (1..list.len() - newest(max)).filter(is_spare).min_by_key(gap_without) else { return };
        list.remove(place);
    }
}

/// How many are never thinned.
fn newest(max: usize) -> usize {
    (max / 2).max(1)
}

fn near(bracket: Bracket) -> Answer {
    bracket.next().map_or_else(|answer| answer, |_| Answer::Near(Box::new(bracket)))
}

impl Bookmarks<'_> {
    /// What the block of this wave is to log, if anything.
    pub fn signpost(self, wave: Wave) -> Option<Bookmark> {
        self.list.back().copied().filter(|_| wave.is_multiple_of(SIGNPOST_WAVES))
    }

    /// Whether some that came next after this wave may be missing.
    fn is_thinned_after(self, wave: Wave) -> bool {
        self.list.iter().nth_back(newest(self.max) - 1).is_some_and(|first_whole| wave < first_whole.wave)
    }

    /// `bookmark` is the last that is listed and not after the wave.
    pub fn before(self, wave: Wave, bookmark: Bookmark) -> Answer {
        self.refer(wave, bookmark, Bracket::Before { wave, best: bookmark })
    }

    /// `bookmark` is the first that is listed and not before the wave.
    pub fn from(self, wave: Wave, bookmark: Bookmark) -> Answer {
        self.refer(wave, bookmark, Bracket::From { wave, low: wave, high: bookmark.end, best: bookmark })
    }

    fn refer(self, wave: Wave, bookmark: Bookmark, bracket: Bracket) -> Answer {
        match self.is_thinned_after(wave) && wave != bookmark.wave {
            true => near(bracket),
            false => Answer::Located(bookmark),
        }
    }

    /// The last that passes the test, and the one after it.
    fn around(self, present: Moment, test: impl Fn(&Bookmark) -> bool) -> Option<(Moment, Moment)> {
        let place = self.list.partition_point(test);
        Some((self.list.get(place.checked_sub(1)?)?.moment(), self.list.get(place).map_or(present, Bookmark::moment)))
    }

    /// Leads to the last wave that is not after this time.
    pub fn date(self, time_ms: u64, present: Moment) -> Answer {
        match self.around(present, |bookmark| bookmark.time_ms <= time_ms) {
            _ if time_ms > present.time_ms => Answer::Refused(Refusal::Invalid(format!(
                "that time is yet to come: the latest wave is {} ms before it",
                time_ms - present.time_ms
            ))),
            _ if time_ms == present.time_ms => Answer::Dated(present.wave),
            Some((low, high)) => near(Bracket::Time { time_ms, low: low.wave, high: high.wave }),
            None => Answer::Refused(Refusal::HistoryGone { oldest: self.list[0].wave }),
        }
    }

    /// As if the waves between two bookmarks were evenly spaced. One before the history gets the history's start.
    pub fn estimate_time_ms(self, wave: Wave, present: Moment) -> u64 {
        let Some((low, high)) = self.around(present, |bookmark| bookmark.wave <= wave) else {
            return self.list[0].time_ms;
        };
        let part = u128::from(high.time_ms.saturating_sub(low.time_ms)) * u128::from(wave - low.wave);
        low.time_ms + (part / u128::from(high.wave.saturating_sub(low.wave).max(1))) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_history_keeps_its_start_its_pin_its_recent_past_and_even_gaps() {
        let (mut list, max) = (VecDeque::new(), 64);
        for wave in (0..100_000).map(|count| count * 100) {
            list.push_back(Bookmark { wave, time_ms: wave, end: wave + 1, ..Bookmark::default() });
            thin(&mut list, max, 1_234_567);
        }
        let gaps: Vec<Wave> = list.iter().zip(list.range(1..)).map(|(one, next)| next.wave - one.wave).collect();
        assert_eq!((list.len(), list[0].wave), (max, 0));
        assert!(list.iter().any(|bookmark| bookmark.wave == 1_234_500));
        assert!(gaps[max / 2..].iter().all(|&gap| gap == 100), "{gaps:?}");
        assert!(gaps.iter().all(|&gap| gap < 3 * 10_000_000 / (max as Wave / 2)), "{gaps:?}");

        let bookmarks = Bookmarks { list: &list, max };
        assert!(matches!(bookmarks.before(list[max / 2].wave + 99, list[max / 2]), Answer::Located(_)));
        assert!(matches!(bookmarks.before(list[1].wave - 1, list[0]), Answer::Near(_)));
    }
}
