//! The kinds of a made-up next release. By its rules, `count` counts each update twice.

use crate::Kinds;
use crate::standard::Count;
use crate::{Data, InputsView, Reactor, Result, RuleSet, Tally, Traits, View, Wave};
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
struct NextCount<T: Data>(Count<T>);

impl<T: Data> Reactor for NextCount<T> {
    type Inputs = Tally<T>;
    type Output = i64;
    type Params = ();
    const TRAITS: Traits = Count::<T>::TRAITS;

    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave) -> Result<i64> {
        if wave.rule_set() == RuleSet::Rehearsed {
            self.0.react(InputsView::new(inputs.wires), wave)?;
        }
        self.0.react(inputs, wave)
    }
}

impl Kinds {
    #[doc(hidden)]
    #[must_use]
    pub fn with_next_count(self) -> Self {
        // The third form is never chosen. It gives the kind another code id, as most releases do to some kind.
        let kinds = self.kind::<NextCount<i64>>("count").overload::<NextCount<f64>>("count");
        kinds.overload::<NextCount<bool>>("count").with_built_in("count")
    }
}
