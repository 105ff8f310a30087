//! Consumption from meters that report a running total.

use super::metered::{Metering, TrackedTotal};
use crate::engine::keyed::metering::KeyedTotal;
use crate::engine::keyed::{Operators, Site};
use crate::{Error, Number, Reactor, Result, SetAside, Sort, Tracking, Traits, Updates, View, Wave};
use serde::{Deserialize, Serialize};
use std::marker::PhantomData;

/// `register`: how far all meters have advanced since the first reading of each. A meter is one key of one input.
/// Its updates are the rises, each of which spans the time between its two readings.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Register<N: Number = i64, P = RegisterParams>(TrackedTotal<N>, PhantomData<fn(P)>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RegisterParams {
    /// The reading at which a meter shows 0 again, such as 100000 for five digits.
    pub rollover: Option<i64>,
}

/// Lets a register go on without a reading that is older than forgotten updates. Without it, it then shows an error.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LenientRegister {
    pub rollover: Option<i64>,
    pub leave_out_forgotten: bool,
}

/// All params of a register.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DialParams {
    pub rollover: Option<i64>,
    pub leave_out_forgotten: bool,
    /// A dial runs backwards while power is fed in, and that counts as less than nothing.
    pub net: bool,
    /// The reading which says that a meter has been taken out. The one before is its last, and the next a new meter's first.
    pub no_meter: Option<i64>,
}

impl Metering<Option<i64>> for RegisterParams {
    fn tuning(&self) -> Option<i64> {
        self.rollover
    }
}

impl Metering<Option<i64>> for LenientRegister {
    fn tuning(&self) -> Option<i64> {
        self.rollover
    }

    fn leaves_out_forgotten(&self) -> bool {
        self.leave_out_forgotten
    }
}

impl Metering<Option<i64>> for DialParams {
    fn tuning(&self) -> Option<i64> {
        self.rollover
    }

    fn leaves_out_forgotten(&self) -> bool {
        self.leave_out_forgotten
    }

    fn is_net(&self) -> bool {
        self.net
    }

    fn no_meter(&self) -> Option<i64> {
        self.no_meter
    }
}

impl<N: Number, P: Metering<Option<i64>>> Reactor for Register<N, P> {
    type Inputs = Updates<N>;
    type Output = N;
    type Params = P;
    const VERSION: u32 = 3;
    const HAS_INCREMENTS: bool = true;
    const TRAITS: Traits = Traits::of(Sort::Adding);

    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave<P>) -> Result<N> {
        self.0.react(&inputs, wave)
    }

    fn tracking(params: &P) -> Option<Tracking> {
        let (rollover, is_net, no_meter) = (params.tuning(), params.is_net(), params.no_meter());
        Some(Tracking::Dial { rollover, is_net, is_float: !N::IS_EXACT, no_meter })
    }

    fn check(params: &P, _: usize) -> Result<()> {
        if params.tuning().is_some_and(|dial| dial < 2) {
            Err(Error::new("rollover must be at least 2"))
        } else {
            Ok(())
        }
    }

    fn operators(params: &P, _: Site) -> Result<Operators> {
        Ok(Operators::of(KeyedTotal::<N>::new(params.leaves_out_forgotten())))
    }

    fn set_aside(&self) -> Option<&SetAside> {
        Some(&self.0.aside)
    }

    fn upgrade(version: u32, state: &[u8]) -> Option<Result<Self>> {
        Some(crate::past::seam::register(version, state)?.map(|total| Self(total, PhantomData)))
    }
}
