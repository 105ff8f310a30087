//! How far the cluster may count on one run of a node. Each reports its own, and the leader tells all.

use super::store::Store;
use crate::context::Context;
use crate::protocol::view::Footing;
use crate::types::Wave;

/// `kept` is the last wave that disks need not keep.
pub fn own_footing(cx: &Context, store: &Store, kept: Wave) -> Footing {
    match store.roster().and_then(|roster| roster.member(cx.me)) {
        Some(me) if me.incarnation == cx.incarnation && store.has_synced_vote() && store.is_scrubbed() => {
            if store.gap(kept).is_some_and(|(first, _)| first < me.since.max(store.doubted_through() + 1)) {
                Footing::Refilling
            } else {
                Footing::Whole
            }
        }
        _ => Footing::Voteless,
    }
}
