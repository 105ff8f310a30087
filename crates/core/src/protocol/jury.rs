//! Whose copies decide on the outputs of a cell that may not be deterministic. `journal/two-of-three.md` has the argument.

use crate::types::rules::{Incarnation, voters};
use crate::types::{NodeId, Wave};
use serde::{Deserialize, Serialize};

pub type Juror = (NodeId, Incarnation);

/// The runners of a cell that the saved log has named for longest, three at most.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Jury {
    /// The most senior first. A seat is empty from when its process is gone until the log says so.
    pub seats: Vec<Option<Juror>>,
    /// The wave by which a juror last left, or 0 if that was before the leader's log begins.
    pub number: Wave,
    /// No earlier juror has voted on this wave or a later one.
    pub since: Wave,
}

impl Jury {
    pub fn voters(&self, wave: Wave) -> impl Iterator<Item = Juror> {
        self.seats.iter().take(voters(wave < self.since)).flatten().copied()
    }

    /// The next jury may fill these with runners that vote on the wave.
    pub fn vacancies(&self, wave: Wave) -> usize {
        self.seats.iter().filter(|seat| seat.is_none() && wave >= self.since).count()
    }

    /// While the most senior runner releases alone, any other releases only what that one has. `None` for the senior.
    pub fn beside_lone_runner(&self, own: Juror) -> Option<Self> {
        let senior = self.seats.first().copied().flatten();
        (senior != Some(own)).then(|| Self { seats: vec![senior, Some(own)], ..*self })
    }

    /// Whether a ballot that names the jury of this number may be of this one, or of an earlier one.
    pub fn has_heard_of(&self, number: Wave) -> bool {
        number <= self.number.max(self.since)
    }

    pub fn jurors(&self) -> impl Iterator<Item = Juror> {
        self.voters(self.since)
    }
}
