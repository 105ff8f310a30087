//! The dates of the moves and retunes that were made under rule set three. Only its reactors' states have them.

use super::meters::{Testimony, testimony};
use crate::past::counted::Counted;
use crate::storage::state::Form;
use crate::types::hashes::name_hash;
use crate::{Graph, Result, SignalId, SignalState, Tracking, scoped};
use serde::{Deserialize, Serialize};

/// What a reactor has read and how, each with the time from which that held. The first of each list holds from 0.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerWiring {
    /// How often it listed each input of which it has a tenure.
    pub listings: Vec<(SignalId, Vec<(u64, u32)>)>,
    /// Empty if it was never retuned.
    pub trackings: Vec<(u64, Tracking)>,
}

impl FormerWiring {
    pub fn is_empty(&self) -> bool {
        self.listings.is_empty() && self.trackings.is_empty()
    }
}

impl Graph {
    /// The reactors of a graph of rule set three that may have any.
    pub(in crate::past) fn with_former_wiring(&self) -> Vec<SignalId> {
        let reactors = self.ids().skip(self.source_count()).take_while(|_| self.edits() > 0);
        reactors.filter(|&id| self.keeps_samples(id) || !self.tenures_of(id).is_empty()).collect()
    }

    /// A state that cannot be read tells of no change.
    pub(in crate::past) fn former_wiring(&self, reactor: SignalId, state: &SignalState) -> FormerWiring {
        let (counted, Testimony { mut trackings, .. }) = examine(self, reactor, state).unwrap_or_default();
        let listed = self.times_listed(reactor);
        let listings = self.tenured(reactor).map(|input| {
            let always = || vec![(0, listed.get(&input).copied().unwrap_or(0))];
            (input, counted.listings(name_hash(self.name(input))).unwrap_or_else(always))
        });
        trackings.dedup_by_key(|&mut (_, tracking)| tracking);
        FormerWiring { listings: listings.collect(), trackings: if trackings.len() > 1 { trackings } else { vec![] } }
    }
}

/// Takes a reactor's state of format 3 apart.
pub(super) fn examine(graph: &Graph, reactor: SignalId, saved: &SignalState) -> Result<(Counted, Testimony)> {
    type Header = ([u8; 4], u32, [u8; 4], Option<u64>);
    let examine = || {
        let (((_, version, ..), mut rest), mut counted) =
            (postcard::take_from_bytes::<Header>(&saved.state)?, Counted::default());
        loop {
            match postcard::take_from_bytes(rest)? {
                (Form::Handed(_) | Form::Barred(_), after) => rest = after,
                (Form::Counted, after) => (counted, rest) = postcard::take_from_bytes(after)?,
                (Form::Plain | Form::Postcard(_), own) => {
                    return Ok((counted, testimony(graph, reactor, version, own)?));
                }
                _ => return Ok((counted, Testimony::default())),
            }
        }
    };
    scoped(&saved.chunks, examine).0
}
