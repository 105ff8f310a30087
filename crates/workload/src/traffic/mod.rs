//! The traffic file.

mod alias;
mod dater;
mod keyed;
mod schedule;
mod targets;

pub use dater::Dater;
pub use keyed::KeyedTraffic;
pub use schedule::{Draw, Schedule, StreamSchedule};
use serde::{Deserialize, Serialize};
use std::path::Path;
pub use targets::Targets;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Traffic {
    #[serde(default)]
    pub seed: u64,
    /// The patterns of the measured sink.
    pub sinks: Vec<String>,
    /// These run side by side.
    pub streams: Vec<Stream>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Stream {
    /// A pattern. Reactors that match it are left out.
    pub sources: String,
    /// Into how many ranges the sources are cut. A batch stays within one.
    #[serde(default = "one")]
    pub gateways: usize,
    /// The source of rank r has weight 1 / r^`zipf`.
    #[serde(default)]
    pub zipf: f64,
    #[serde(default = "one")]
    pub keys: u64,
    /// The least and the greatest.
    pub values: [i64; 2],
    /// Updates in a batch.
    pub batch: usize,
    pub phases: Vec<Phase>,
    /// Each update is a reading, taken when its batch is due.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub dated: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    #[serde(serialize_with = "whole_if_possible")]
    pub seconds: f64,
    /// Updates a second.
    #[serde(serialize_with = "whole_if_possible")]
    pub rate: f64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub values: Option<[i64; 2]>,
}

fn one<N: From<u8>>() -> N {
    N::from(1)
}

fn whole_if_possible<S: serde::Serializer>(number: &f64, out: S) -> Result<S::Ok, S::Error> {
    if *number as u64 as f64 == *number { out.serialize_u64(*number as u64) } else { out.serialize_f64(*number) }
}

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct TrafficError(String);

impl Stream {
    fn error(&self, cause: &str) -> TrafficError {
        TrafficError(format!("the stream to {:?}: {cause}", self.sources))
    }
}

impl Traffic {
    /// How often it can be repeated.
    pub const ROUNDS_MAX: f64 = 100_000.0;

    pub fn load(path: &Path) -> Result<Self, TrafficError> {
        let text = std::fs::read_to_string(path)
            .map_err(|error| TrafficError(format!("cannot read {}: {error}", path.display())))?;
        serde_json::from_str(text.trim_start_matches('\u{feff}'))
            .map_err(|error| TrafficError(format!("{} is not traffic in JSON: {error}", path.display())))
    }

    /// The same traffic with every rate multiplied.
    pub fn with_rate_factor(mut self, factor: f64) -> Self {
        self.streams.iter_mut().flat_map(|stream| &mut stream.phases).for_each(|phase| phase.rate *= factor);
        self
    }

    /// The same traffic, cut short or played over and over so that it takes this long.
    pub fn lasting(mut self, seconds: f64) -> Result<Self, TrafficError> {
        let round_s = self.seconds();
        if !(seconds > 0.0 && seconds <= round_s * Self::ROUNDS_MAX) {
            return Err(TrafficError(format!(
                "this traffic can last over 0 and up to {} s",
                round_s * Self::ROUNDS_MAX
            )));
        }
        for stream in &mut self.streams {
            let rest_s = round_s - stream.phases.iter().map(|phase| phase.seconds).sum::<f64>();
            stream.phases.push(Phase { seconds: rest_s, rate: 0.0, values: None });
            let cut = |left_s: &mut f64, phase: &Phase| {
                let seconds = (*left_s > 0.0).then(|| phase.seconds.min(*left_s))?;
                *left_s -= seconds;
                Some(Phase { seconds, ..phase.clone() })
            };
            stream.phases = stream.phases.iter().cycle().scan(seconds, cut).collect();
        }
        Ok(self)
    }

    /// How long the longest stream lasts.
    pub fn seconds(&self) -> f64 {
        let lengths = self.streams.iter().map(|stream| stream.phases.iter().map(|phase| phase.seconds).sum());
        lengths.fold(0.0, f64::max)
    }
}
