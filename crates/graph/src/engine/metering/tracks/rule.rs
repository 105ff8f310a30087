//! How the samples of one meter make amounts, one after the other.

use crate::Value;
use crate::storage::store::Sample;
use crate::types::amounts::Run;
use crate::types::piece::Piece;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// What is known of a meter after some of its samples.
pub(crate) trait Rule: Clone + Default + PartialEq + Serialize + DeserializeOwned {
    type Params: Clone + Serialize + DeserializeOwned;

    /// Whether its [`steady_len`](Self::steady_len) is ever above 0.
    const CAN_BE_STEADY: bool = false;

    fn step(&mut self, params: &Self::Params, sample: &Sample, made: &mut Made);

    /// Goes on over a run of samples of which each was taken like the one before it, given only the last. Coasting
    /// twice must end like coasting to the second sample at once.
    fn coast(&mut self, last: &Sample);

    /// How many of these readings it would coast over while each adds just its rise from the one before. It may say fewer.
    fn steady_len(&self, _: &Self::Params, _: Run) -> Steady {
        Steady::default()
    }

    /// Whether it believes its last sample, and awaits none to confirm another.
    fn is_sure(&self) -> bool {
        true
    }

    /// Whether the last sample has shown that what the one before it added is not known.
    fn has_left_out(&self) -> bool {
        false
    }

    /// As a mark has it, which may lack what coasting over the mark's own sample gives back.
    fn to_mark(&self) -> Self {
        self.clone()
    }

    /// A short form of a state that has nothing unusual in it.
    fn to_tip(&self) -> Option<TrackTip> {
        None
    }

    fn of_tip(_: TrackTip) -> Option<Self> {
        None
    }

    /// No later sample adds or takes back anything before this time.
    fn open_from_ms(&self) -> u64;

    /// No later sample takes back an amount that begins before this time.
    fn final_ms(&self) -> u64 {
        self.open_from_ms()
    }
}

/// The last reading and its time, and two words that coasting leaves alone.
pub(crate) type TrackTip = [u64; 4];

#[derive(Default)]
pub(crate) struct Steady {
    pub len: usize,
    /// The value from which the first rises, and the time that each takes.
    pub from: i64,
    pub step_ms: u64,
}

/// What some steps have added and taken back.
#[derive(Default)]
pub(crate) struct Made {
    pub pieces: Vec<Piece>,
    /// How many at their end are the last sample's own, as opposed to what it has settled of earlier ones.
    pub own: usize,
    /// The time in which a dial made those. It is 0 unless the sample was believed, and rose from another.
    pub own_ms: u64,
}

impl Made {
    pub fn add_own(&mut self, pieces: impl Iterator<Item = Piece>, own_ms: u64) {
        let earlier = self.pieces.len();
        self.pieces.extend(pieces);
        (self.own, self.own_ms) = (self.pieces.len() - earlier, own_ms);
    }
}

/// What one sample has added.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Gain {
    pub pieces: Vec<Piece>,
    /// See [`Made::own_ms`].
    pub span_ms: u64,
}

/// Whether a reading is the code for a meter that has been taken out.
pub(crate) fn is_no_meter(code: Option<i64>, reading: &Value) -> bool {
    code.is_some_and(|code| match *reading {
        Value::Int(int) => int == code,
        Value::Float(float) => float == code as f64,
        _ => false,
    })
}
