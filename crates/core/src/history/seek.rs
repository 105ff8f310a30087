//! Narrows down what the leader knows only roughly, by reading single blocks: a checkpoint near an old wave, or the
//! wave of a time.

use crate::protocol::block::{Block, LogCommand};
use crate::protocol::bookmark::{Bookmark, Bracket, SIGNPOST_WAVES};
use crate::protocol::message::Answer;
use crate::types::{Refusal, Wave};

/// What one block tells.
pub struct ProbedBlock {
    wave: Wave,
    time_ms: u64,
    signpost: Option<Bookmark>,
}

impl ProbedBlock {
    pub fn of(block: &Block) -> Self {
        let signpost = |it: &LogCommand| if let LogCommand::Signpost(bookmark) = it { Some(*bookmark) } else { None };
        Self { wave: block.wave, time_ms: block.time_ms, signpost: block.log_commands.iter().find_map(signpost) }
    }
}

impl Bracket {
    /// The block to read next, or the answer.
    pub fn next(&self) -> Result<Wave, Answer> {
        match *self {
            Self::Before { wave, best } => {
                Some(wave - wave % SIGNPOST_WAVES).filter(|&post| post > best.end).ok_or(Answer::Located(best))
            }
            Self::From { low, high, best, .. } => {
                let (first, last) = (low / SIGNPOST_WAVES + 1, high / SIGNPOST_WAVES);
                (first <= last).then(|| first.midpoint(last) * SIGNPOST_WAVES).ok_or(Answer::Located(best))
            }
            Self::Time { low, high, .. } => (low + 1 < high).then(|| low.midpoint(high)).ok_or(Answer::Dated(low)),
        }
    }

    pub fn narrow(&mut self, probed: &ProbedBlock) {
        match self {
            Self::Before { wave, best } => {
                *best = probed.signpost.filter(|found| found.wave > best.wave).unwrap_or(*best);
                *wave = best.wave;
            }
            Self::From { wave, low, high, best } => match probed.signpost.filter(|found| found.wave >= *wave) {
                Some(found) => (*high, *best) = (probed.wave - 1, if found.is_carried() { *best } else { found }),
                None => *low = probed.wave,
            },
            Self::Time { time_ms, low, .. } if probed.time_ms <= *time_ms => *low = probed.wave,
            Self::Time { high, .. } => *high = probed.wave,
        }
    }

    /// A checkpoint that is further away serves too, only more slowly.
    pub fn give_up(&self, refusal: Refusal) -> Answer {
        match *self {
            Self::Before { best, .. } | Self::From { best, .. } => Answer::Located(best),
            Self::Time { .. } => Answer::Refused(refusal),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    /// A checkpoint every 100 waves, saved 5 later. Three waves share each millisecond.
    fn bookmark(wave: Wave) -> Bookmark {
        Bookmark { wave: wave / 100 * 100, end: wave / 100 * 100 + 3, ..Bookmark::default() }
    }

    fn follow(mut bracket: Bracket) -> Answer {
        for _ in 0..20 {
            match bracket.next() {
                Ok(wave) => {
                    let signpost = wave.is_multiple_of(SIGNPOST_WAVES).then(|| bookmark(wave - 5));
                    bracket.narrow(&ProbedBlock { wave, time_ms: wave / 3, signpost });
                }
                Err(answer) => return answer,
            }
        }
        panic!("it reads too many blocks");
    }

    proptest! {
        #![proptest_config(crate::types::seeded_cases())]

        #[test]
        fn a_few_blocks_lead_from_far_away_to_what_is_sought(wave in 1..99_000u64) {
            let near = 100 + SIGNPOST_WAVES + 5;
            let before = follow(Bracket::Before { wave, best: bookmark(0) });
            prop_assert!(matches!(before, Answer::Located(it) if it.wave <= wave && wave < it.wave + near));
            let from = follow(Bracket::From { wave, low: wave, high: 100_003, best: bookmark(100_000) });
            prop_assert!(matches!(from, Answer::Located(it) if wave <= it.wave && it.wave < wave + near));
            let dated = follow(Bracket::Time { time_ms: wave / 3, low: 0, high: 100_000 });
            prop_assert!(matches!(dated, Answer::Dated(it) if it == wave / 3 * 3 + 2));
        }
    }
}
