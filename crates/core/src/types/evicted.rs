//! The roster's record of the members that were evicted.

use super::roster::{Member, Roster};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The latest so many are called, in case they return, and so are kept even when dismissed.
pub const CALLED_MAX: usize = 16;
/// Every change of the roster sends them all.
const UNDISMISSED_MAX: usize = 512;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Evicted {
    pub address: Arc<str>,
    pub name: String,
    pub zone: String,
    pub time_ms: u64,
    /// An operator has taken note, or a node of its name has joined.
    pub is_dismissed: bool,
}

impl Evicted {
    pub fn new(member: &Member, time_ms: u64) -> Self {
        let (address, name, zone) =
            (member.profile.address.clone(), member.profile.name.clone(), member.profile.zone.clone());
        Self { address, name, zone, time_ms, is_dismissed: false }
    }

    /// Lets go of those that are members again, and of those that nobody needs any more.
    pub fn prune(list: &mut Vec<Self>, members: &[Member]) {
        list.retain(|evicted| members.iter().all(|member| member.profile.address != evicted.address));
        for evicted in list.iter_mut() {
            evicted.is_dismissed |= members.iter().any(|member| member.profile.name == evicted.name);
        }
        let uncalled = list.len().saturating_sub(CALLED_MAX);
        list.extract_if(..uncalled, |evicted| evicted.is_dismissed).for_each(drop);
        list.drain(..list.len().saturating_sub(UNDISMISSED_MAX));
    }
}

impl Roster {
    pub fn undismissed(&self) -> impl Iterator<Item = &Evicted> {
        self.evicted.iter().filter(|evicted| !evicted.is_dismissed)
    }
}
