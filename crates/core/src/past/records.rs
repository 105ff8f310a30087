//! The records of formats 1 to 3.

use crate::store::record::{Record, Secret};
use crate::types::chain::Chain;
use crate::types::evicted::Evicted;
use crate::types::roster::{Incarnation, Member, Role, Roster, RosterVersion, Slot, Standing};
use crate::types::{NodeId, Profile, Wave};
use bytes::Bytes;
use serde::Deserialize;
use std::sync::Arc;

pub fn record(version: u8, body: &[u8]) -> postcard::Result<Record> {
    match version {
        1 => postcard::from_bytes(body).map(from_format_1),
        2 => postcard::from_bytes(body).map(|it| with_roster(it, |old: Undrained| old.complete(|it| it, |it| it))),
        _ => postcard::from_bytes::<(Secret, _)>(body).map(|(_, record)| with_roster(record, roster_of_format_3)),
    }
}

/// A roster of format 2.
#[derive(Deserialize)]
struct Undrained<C = Chain, E = Evicted> {
    cluster: u64,
    version: RosterVersion,
    chain: C,
    positions_since: Wave,
    members: Vec<Slotless>,
    evicted: Vec<E>,
}

#[derive(Deserialize)]
struct Slotless(NodeId, Profile, Incarnation, Standing, Role, Wave, Wave, bool);

/// No stripe is older than the first roster with slots, so it does not matter that two old ones number a member differently.
fn with_slot(
    (Slotless(id, profile, incarnation, standing, role, since, joined, draining), slot): (Slotless, Slot),
) -> Member {
    Member { id, profile, release: None, incarnation, standing, role, since, joined, draining, slot }
}

/// A roster of format 1, which has only an era and the addresses of evicted nodes.
type Unchained = Undrained<u64, Arc<str>>;

impl<C, E> Undrained<C, E> {
    fn complete(self, to_chain: fn(C) -> Chain, to_evicted: fn(E) -> Evicted) -> Roster {
        let Self { cluster, version, chain, positions_since, members, evicted } = self;
        let (chain, evicted) = (to_chain(chain), evicted.into_iter().map(to_evicted).collect());
        Roster {
            cluster,
            version,
            chain,
            positions_since,
            members: members.into_iter().zip(0..).map(with_slot).collect(),
            evicted,
            drained: vec![],
            is_before_drain_lists: true,
        }
    }
}

fn roster_of_format_3((roster, drained): (Undrained, Vec<(NodeId, RosterVersion)>)) -> Roster {
    Roster { drained, is_before_drain_lists: false, ..roster.complete(|it| it, |it| it) }
}

fn with_roster<R>(record: Record<R>, convert: fn(R) -> Roster) -> Record {
    let Record { promised, checkpoint, damaged, identity, fragments, blob_fragments, expired_through, floor, summary } =
        record;
    let identity = identity.map(|(name, roster)| (name, convert(roster).into()));
    Record { promised, checkpoint, damaged, identity, fragments, blob_fragments, expired_through, floor, summary }
}

fn from_format_1(record: Record<Unchained, (), ()>) -> Record {
    let Record { promised, checkpoint, damaged, identity, fragments, blob_fragments, .. } = record;
    let identity = identity.map(|(name, roster)| (name, roster.complete(Chain::unlinked, evicted).into()));
    let (expired_through, floor, summary) = (0, checkpoint, Bytes::new());
    Record { promised, checkpoint, damaged, identity, fragments, blob_fragments, expired_through, floor, summary }
}

fn evicted(address: Arc<str>) -> Evicted {
    Evicted { name: address.to_string(), address, zone: String::new(), time_ms: 0, is_dismissed: false }
}
