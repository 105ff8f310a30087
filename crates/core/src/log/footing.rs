//! How far the cluster may count on one run of a node. Each reports its own, and the leader tells all.

use super::store::Store;
use crate::context::Context;
use crate::protocol::view::Footing;
use crate::types::Wave;
use crate::types::roster::{Member, Roster};

/// `kept` is the last wave that disks need not keep.
pub fn own_footing(cx: &Context, store: &Store, kept: Wave) -> Footing {
    match store.roster().and_then(|roster| Some((roster, roster.member(cx.me)?))) {
        Some((roster, me)) if me.incarnation == cx.incarnation && store.has_synced_vote() && store.is_scrubbed() => {
            if store
                .gap(kept)
                .is_some_and(|(first, _)| first <= store.doubted_through() || !may_lack(roster, me, first))
            {
                Footing::Refilling
            } else {
                Footing::Whole
            }
        }
        _ => Footing::Voteless,
    }
}

/// A wave that never came was saved by enough of the others. That holds only while the members are the same.
fn may_lack(roster: &Roster, me: &Member, wave: Wave) -> bool {
    wave >= me.since.max(roster.steady_from())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_missed_wave_counts_once_the_members_have_changed() {
        let cx = Context::for_tests();
        let me = Member::newcomer(cx.profile.clone(), cx.release.clone(), 0, 0, 0);
        let (cluster, version, chain, evicted, drained, is_before_drain_lists) = Default::default();
        let members = vec![me.clone()];
        let mut roster =
            Roster { cluster, version, chain, positions_since: 50, members, evicted, drained, is_before_drain_lists };
        assert_eq!([49, 50].map(|wave| may_lack(&roster, &me, wave)), [false, true]);
        roster.members[0].role = crate::types::roster::Role::Joining;
        assert!(!may_lack(&roster, &me, 50));
    }
}
