//! The records of formats 1 and 2.

use crate::store::record::Record;
use crate::types::Wave;
use crate::types::chain::Chain;
use crate::types::evicted::Evicted;
use crate::types::roster::{Member, Roster, RosterVersion};
use bytes::Bytes;
use serde::Deserialize;
use std::sync::Arc;

pub fn record(version: u8, body: &[u8]) -> postcard::Result<Record> {
    match version {
        1 => postcard::from_bytes(body).map(from_format_1),
        _ => postcard::from_bytes(body).map(from_format_2),
    }
}

/// A roster of format 2.
#[derive(Deserialize)]
struct Undrained<C = Chain, E = Evicted> {
    cluster: u64,
    version: RosterVersion,
    chain: C,
    positions_since: Wave,
    members: Vec<Member>,
    evicted: Vec<E>,
}

/// A roster of format 1, which has only an era and the addresses of evicted nodes.
type Unchained = Undrained<u64, Arc<str>>;

impl<C, E> Undrained<C, E> {
    fn complete(self, to_chain: fn(C) -> Chain, to_evicted: fn(E) -> Evicted) -> Arc<Roster> {
        let Self { cluster, version, chain, positions_since, members, evicted } = self;
        let (chain, evicted) = (to_chain(chain), evicted.into_iter().map(to_evicted).collect());
        Arc::new(Roster { cluster, version, chain, positions_since, members, evicted, drained: vec![] })
    }
}

fn from_format_2(record: Record<Undrained>) -> Record {
    let Record { promised, checkpoint, damaged, identity, fragments, blob_fragments, expired_through, floor, summary } =
        record;
    let identity = identity.map(|(name, roster)| (name, roster.complete(|it| it, |it| it)));
    Record { promised, checkpoint, damaged, identity, fragments, blob_fragments, expired_through, floor, summary }
}

fn from_format_1(record: Record<Unchained, (), ()>) -> Record {
    let Record { promised, checkpoint, damaged, identity, fragments, blob_fragments, .. } = record;
    let identity = identity.map(|(name, roster)| (name, roster.complete(Chain::unlinked, evicted)));
    let (expired_through, floor, summary) = (0, checkpoint, Bytes::new());
    Record { promised, checkpoint, damaged, identity, fragments, blob_fragments, expired_through, floor, summary }
}

fn evicted(address: Arc<str>) -> Evicted {
    Evicted { name: address.to_string(), address, zone: String::new(), time_ms: 0, is_dismissed: false }
}
