//! Begins an interval where its meter's last one has ended, if a stamp is uneven and all intervals are given one length.
//!
//! An overlap of a second would cost a whole volume.

use crate::recent::Recent;
use std::ops::Range;

const METERS_MAX: usize = 1 << 20;
/// An interval that overlaps by over one part in so many may be meant to replace the other.
const SLIGHT_PARTS: u64 = 10;

/// By meter, its last interval and its latest, which differ while it sends older ones again.
#[derive(Default)]
pub struct Ends(Recent<[Range<u64>; 2], METERS_MAX>);

impl Ends {
    pub fn start_of(&mut self, meter: u64, Range { start, end }: Range<u64>) -> u64 {
        let known = self.0.entry(meter);
        let is_slight = |ms: &u64| (1..=(end - start) / SLIGHT_PARTS).contains(&ms.saturating_sub(start));
        let again = known.iter().find(|it| it.end == end).map(|it| it.start);
        let start = again.or(known.iter().map(|it| it.end).filter(is_slight).max()).unwrap_or(start);
        *known = [start..end, if end < known[1].end { known[1].clone() } else { start..end }];
        start
    }
}
