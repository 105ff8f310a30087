//! The costs by which cells are placed. They follow lasting changes of the measurements, and not their swings.
//!
//! Moves come to an end only while costs stand still, and a second's measurement can be several times the last.

use crate::program::plan::CellShape;
use crate::types::Micros;

/// A mean is of about this many measurements.
const SAMPLES: u64 = 16;
/// A cost stands while the mean is within this factor of it, in percent.
const BAND_PERCENT: u64 = 150;

#[derive(Default)]
pub struct SteadyCosts(Vec<CostMean>);

#[derive(Clone, Copy, Default)]
struct CostMean {
    ns: u64,
    samples: u64,
}

impl SteadyCosts {
    pub fn follow(&mut self, shapes: &mut [CellShape], measured_us: &[Option<Micros>]) {
        self.0.resize(shapes.len(), CostMean::default());
        for ((shape, mean), us) in shapes.iter_mut().zip(&mut self.0).zip(measured_us) {
            let Some(us) = us else { continue };
            mean.samples = (mean.samples + 1).min(SAMPLES);
            mean.ns = mean.ns - mean.ns / mean.samples + us.saturating_mul(1000) / mean.samples;
            if mean.samples == 1 || mean.ns.max(shape.cost_ns) / BAND_PERCENT > mean.ns.min(shape.cost_ns) / 100 {
                shape.cost_ns = mean.ns;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cost_ignores_swings_and_soon_follows_a_step() {
        let (mut costs, mut shapes) = (SteadyCosts::default(), [CellShape::default()]);
        let mut follow = |us| {
            costs.follow(&mut shapes, &[Some(us)]);
            shapes[0].cost_ns
        };
        let swinging = Vec::from_iter((0..200).map(|second| follow([9000, 1000, 2000][second % 3])));
        assert_eq!(swinging[0], 9_000_000);
        assert!(swinging[SAMPLES as usize..].iter().all(|&ns| ns == swinging[199]), "{swinging:?}");
        assert!((3_000_000..6_000_000).contains(&swinging[199]));
        assert!((0..4).map(|_| follow(80_000)).max() > Some(3 * swinging[199]));
    }
}
