//! The demo's sink, and its line for each second.

use wavefront_client::Frame;
use wavefront_graph::Value;

pub const SIGNALS: [&str; 2] = ["grid/*", "*/alarm"];
pub const HEADING: &str = "   wave  readings  load MW  price  tripped  alarms";
/// A storm trips too many alarms to name each.
const ALARMS_NAMED_MAX: usize = 1;
const TOTALS: [&str; 4] = ["grid/readings", "grid/load", "grid/price", "grid/tripped"];

/// What the control room knows.
#[derive(Default)]
pub struct Dashboard {
    wave: u64,
    totals: [i64; TOTALS.len()],
    /// Since the last line.
    raised: Vec<String>,
    cleared: usize,
    pub glitches: usize,
}

impl Dashboard {
    pub fn note(&mut self, frame: &Frame) {
        self.wave = frame.wave;
        for (total, name) in self.totals.iter_mut().zip(TOTALS) {
            *total = frame.get(name).and_then(Result::ok).unwrap_or(*total);
        }
        self.glitches += usize::from(frame.value("grid/imbalance").is_some_and(|value| *value != Value::Int(0)));
        for (name, value) in frame.iter() {
            match value {
                Value::Bool(true) => self.raised.push(name.trim_end_matches("/alarm").into()),
                Value::Bool(false) if !frame.snapshot => self.cleared += 1,
                _ => {}
            }
        }
    }

    pub fn line(&mut self) -> String {
        let (raised, cleared) = (std::mem::take(&mut self.raised), std::mem::take(&mut self.cleared));
        let mut alarms = Vec::new();
        if !raised.is_empty() {
            let more = if raised.len() > ALARMS_NAMED_MAX { ", ..." } else { "" };
            let named = raised[..raised.len().min(ALARMS_NAMED_MAX)].join(", ");
            alarms.push(format!("{} raised ({named}{more})", raised.len()));
        }
        alarms.extend((cleared > 0).then(|| format!("{cleared} cleared")));
        let ([readings, load, price, tripped], wave) = (self.totals, self.wave);
        let megawatts = load as f64 / 1e6;
        format!("{wave:>7} {readings:>9} {megawatts:>8.1} {price:>6} {tripped:>8}  {}", alarms.join(", "))
    }
}
