//! Which signals an error's text tells of.

use crate::{Graph, SignalId};

/// What [`Error::without_dates`](crate::Error) puts around a level's name. No other cause names a second signal.
const AROUND_LEVEL: (&str, &str) = ("since dated readings move ", ", and a level's changes have no dates");

/// What a lookup says before its mapping's value.
const BEFORE_MAPPED: &str = "its mapping names signal ";

/// Without the keys by which it has reached groups.
fn at_origin(mut cause: &str) -> &str {
    while let Some((key, rest)) = cause.strip_prefix("key ").and_then(|rest| rest.split_once(" of "))
        && key.parse::<u64>().is_ok()
    {
        cause = rest;
    }
    cause
}

impl Graph {
    /// The part of a signal's error that tells only of signals with such names, if there is one.
    #[doc(hidden)]
    pub fn error_within<'a>(
        &self,
        signal: SignalId,
        cause: &'a str,
        is_shown: impl Fn(&str) -> bool,
    ) -> Option<&'a str> {
        let own = at_origin(cause);
        // A name may itself have a colon.
        let origins =
            Vec::from_iter(own.match_indices(": ").map(|(end, _)| &own[..end]).filter(|it| self.find(it).is_some()));
        // Only a keyed output's own errors name no origin.
        let has_origin = !origins.is_empty() || (own == cause && self.value_type(signal).is_keyed());
        let level = own.split_once(AROUND_LEVEL.0).and_then(|(_, rest)| Some(rest.rsplit_once(AROUND_LEVEL.1)?.0));
        let lookups = origins.iter().filter(|_| own.contains(BEFORE_MAPPED)).filter_map(|name| self.find(name));
        let mappings = lookups.filter_map(|lookup| self.inputs(lookup).first()).map(|&mapping| self.name(mapping));
        (has_origin && origins.iter().copied().chain(level).chain(mappings).all(is_shown)).then_some(own)
    }
}
