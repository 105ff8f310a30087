//! Which signals an error's text tells of.

use crate::types::reason::Diagnosis;
use crate::{Graph, SignalId};

impl Graph {
    /// The part of a signal's error that tells only of signals with such names, if there is one.
    #[doc(hidden)]
    pub fn error_within<'a>(
        &self,
        signal: SignalId,
        cause: &'a str,
        is_shown: impl Fn(&str) -> bool,
    ) -> Option<&'a str> {
        let own = Diagnosis(cause).at_origin();
        let origins = Vec::from_iter(own.origins().filter(|it| self.find(it).is_some()));
        // Only a keyed output's own errors name no origin.
        let has_origin = !origins.is_empty() || (own.0 == cause && self.value_type(signal).is_keyed());
        let lookups = origins.iter().filter(|_| own.is_unmapped()).filter_map(|name| self.find(name));
        let mappings = lookups.filter_map(|lookup| self.inputs(lookup).first()).map(|&mapping| self.name(mapping));
        (has_origin && origins.iter().copied().chain(own.level()).chain(mappings).all(is_shown)).then_some(own.0)
    }
}
