//! The kinds of a made-up next release. By its rules, `count` counts each update twice.

use super::{Kinds, kind_entry};
use crate::standard::Count;
use crate::storage::state::Codec;
use crate::{Data, InputsView, Reactor, Result, RuleSet, Tally, Traits, View, Wave};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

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
    pub fn with_rule_sets(mut self, oldest: RuleSet, newest: RuleSet) -> Self {
        self.edit().rule_sets = Some([oldest, newest]);
        self
    }

    #[doc(hidden)]
    #[must_use]
    pub fn with_next_count(self) -> Self {
        // The third form is never chosen. It gives the kind another code id, as most releases do to some kind.
        let kinds = self.kind::<NextCount<i64>>("count").overload::<NextCount<f64>>("count");
        let mut kinds = kinds.overload::<NextCount<bool>>("count");
        let registry = kinds.edit();
        registry.built_in.insert(kind_entry("count"));
        let forms = registry.kinds.get_mut("count").into_iter().flatten();
        forms.for_each(|kind| Arc::make_mut(kind).codec = Codec::STANDARD);
        kinds
    }
}
