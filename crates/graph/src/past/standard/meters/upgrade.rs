//! What the present rules take over from a `register` or an `energy`.

use super::{OldMeters, OldRule};
use crate::past::upgrade::meters::{Bequest, MeterRecollection, Testimony};
use crate::standard::metered::TrackedTotal;
use crate::{Number, Tracking};

impl<N: Number, R: OldRule<N>> OldMeters<N, R> {
    /// `last` gives the value from which a state goes on.
    pub fn bequeath(
        self,
        last: fn(&R) -> Option<N>,
        tracking: impl Fn(R::Tuning) -> Option<Tracking>,
    ) -> Bequest<R::Increment> {
        let mut testimony = Testimony::default();
        for (name, input) in self.inputs.first_states() {
            for (&id, meter) in &input.meters {
                let samples = meter.samples.iter().take_while(|_| meter.loose > 0 || meter.via != 0);
                let samples = samples.filter(|(_, sample)| !sample.origin.has_identity() || meter.via != 0);
                let samples = samples
                    .filter_map(|((stamp, _), it)| Some((stamp, it.origin.behind_ms(), it.value.into_value().ok()?)));
                let floor = last(&meter.base).and_then(|value| Some((meter.base_stamp, value.into_value().ok()?)));
                testimony
                    .meters
                    .insert((name, id ^ meter.via), MeterRecollection { floor, samples: samples.collect() });
            }
        }
        let mut from_ms = 0;
        for (until_ms, tuning) in self.tunings.spans().filter(|&(until_ms, _)| until_ms > 0) {
            testimony.trackings.extend(tracking(tuning).filter(|_| from_ms < until_ms).map(|it| (from_ms, it)));
            from_ms = until_ms;
        }
        Bequest { total: TrackedTotal { total: self.total, aside: self.aside, unknown_ms: self.unknown_ms }, testimony }
    }
}
