//! The records of earlier formats.

use super::Record;
use crate::types::Wave;
use crate::types::chain::Chain;
use crate::types::evicted::Evicted;
use crate::types::roster::{Member, Roster, RosterVersion};
use bytes::Bytes;
use serde::Deserialize;
use std::sync::Arc;

/// A roster of format 2.
#[derive(Deserialize)]
pub struct Undrained<C = Chain, E = Evicted> {
    cluster: u64,
    version: RosterVersion,
    chain: C,
    positions_since: Wave,
    members: Vec<Member>,
    evicted: Vec<E>,
}

/// A roster of format 1, which has only an era and the addresses of evicted nodes.
pub type Unchained = Undrained<u64, Arc<str>>;

impl<C, E> Undrained<C, E> {
    fn complete(self, to_chain: fn(C) -> Chain, to_evicted: fn(E) -> Evicted) -> Arc<Roster> {
        let Self { cluster, version, chain, positions_since, members, evicted } = self;
        let (chain, evicted) = (to_chain(chain), evicted.into_iter().map(to_evicted).collect());
        Arc::new(Roster { cluster, version, chain, positions_since, members, evicted, drained: vec![] })
    }
}

impl From<Record<Undrained>> for Record {
    fn from(record: Record<Undrained>) -> Self {
        let Record {
            promised,
            checkpoint,
            damaged,
            identity,
            fragments,
            blob_fragments,
            expired_through,
            floor,
            summary,
        } = record;
        let identity = identity.map(|(name, roster)| (name, roster.complete(|it| it, |it| it)));
        Self { promised, checkpoint, damaged, identity, fragments, blob_fragments, expired_through, floor, summary }
    }
}

impl From<Record<Unchained, (), ()>> for Record {
    fn from(record: Record<Unchained, (), ()>) -> Self {
        let Record { promised, checkpoint, damaged, identity, fragments, blob_fragments, .. } = record;
        let identity = identity.map(|(name, roster)| (name, roster.complete(Chain::unlinked, Evicted::of_address)));
        let (expired_through, floor, summary) = (0, checkpoint, Bytes::new());
        Self { promised, checkpoint, damaged, identity, fragments, blob_fragments, expired_through, floor, summary }
    }
}
