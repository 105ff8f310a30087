//! All that follows from the stripes that are needed and from what the members hold. `crates/model` checks the rule.

use super::census::{CensusRow, Presence, Roll};
use crate::protocol::stripe::{Coding, Listing, StripeId, StripeSet};
use crate::types::NodeId;
use crate::types::roster::Incarnation;
use crate::types::rules::{holders_needed, is_covered, is_handed_over};
use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

#[derive(Default)]
pub struct Judgement {
    /// The runs that lack nothing, or only what is covered without them. No other is a replica.
    pub excused: BTreeSet<(NodeId, Incarnation)>,
    /// Whether the next side may go on alone.
    pub is_handed_over: bool,
    /// What is to be repaired, with the least covered first, and the bytes that this writes.
    pub due: VecDeque<Coding>,
    pub due_bytes: u64,
    /// Every member has answered, and too little is left of these.
    pub lost: BTreeSet<StripeId>,
}

/// For each member, the places in a list of codings that one of its sets has. So a count takes no search for each.
struct Spans<'a> {
    rows: Vec<(&'a CensusRow, Vec<Range<usize>>)>,
    len: usize,
}

impl<'a> Spans<'a> {
    fn new(needed: &[Coding], roll: &'a Roll, set: fn(&Listing) -> &StripeSet) -> Self {
        let place = |name| needed.partition_point(|coding| coding.name < name);
        let spans = |row: &CensusRow| {
            let runs = row.listing.iter().flat_map(|listing| set(listing).runs());
            runs.map(|run| place(run.start)..place(run.end)).collect()
        };
        Self { rows: roll.0.iter().map(|row| (row, spans(row))).collect(), len: needed.len() }
    }

    /// For each coding: how many of the members that pass the test have it.
    fn tally(&self, test: impl Fn(&CensusRow) -> bool) -> Vec<usize> {
        let mut steps = vec![0_isize; self.len + 1];
        for span in self.rows.iter().filter(|(row, _)| test(row)).flat_map(|(_, spans)| spans) {
            steps[span.start] += 1;
            steps[span.end] -= 1;
        }
        sums(steps).into_iter().skip(1).collect()
    }
}

/// Of those before each place, and then of all.
fn sums(values: impl IntoIterator<Item = isize>) -> Vec<usize> {
    let mut sum = 0;
    let after = |value| {
        sum += value;
        sum as usize
    };
    [0].into_iter().chain(values).map(after).collect()
}

impl Judgement {
    /// `needed` is in order of name.
    pub fn new(needed: &[Coding], roll: &Roll) -> Self {
        let (held, present) = (Spans::new(needed, roll, |it| &it.held), Spans::new(needed, roll, |it| &it.present));
        let is_on = |side: usize, row: &CensusRow| row.sides.get(side).copied().unwrap_or(row.is_next);
        let sizes = [0, 1, 2].map(|side| roll.count(|row| is_on(side, row)));
        let holders = [0, 1, 2].map(|side| held.tally(|row| is_on(side, row)));
        let change = roll.change();
        let is_excused =
            |row: &CensusRow| row.is_next && row.is_unable && change.excuses(row.sides[0], row.is_given_up);
        // A failing disk may still hold some, and must not count twice for those.
        let (unable, unable_holders) = (roll.count(is_excused), held.tally(is_excused));
        let proven = held.tally(|row| row.is_next && (row.is_audited || !change.needs_audit()));
        // A reboot moves nothing, so for the pace of repair a node that is about to be heard counts as a holder.
        let is_awaited = |row: &CensusRow| row.listing.is_none() && row.presence != Presence::Gone;
        let awaited = [0, 1, 2].map(|side| roll.count(|row| is_on(side, row) && is_awaited(row)));
        let (takers, served) = (roll.count(CensusRow::takes_fragments), held.tally(CensusRow::takes_fragments));
        let (sources, have_all_answered) =
            (present.tally(CensusRow::is_up), roll.0.iter().all(|row| row.is_up() && row.listing.is_some()));

        let (mut judgement, mut uncovered, mut due) =
            (Self { is_handed_over: true, ..Self::default() }, vec![], vec![]);
        for (at, &coding) in needed.iter().enumerate() {
            let (k, excused) = (usize::from(coding.k), unable - unable_holders[at]);
            let is_covered = is_covered([0, 1].map(|side| (sizes[side], holders[side][at])), k);
            judgement.is_handed_over &= is_handed_over(sizes[2], proven[at], excused, k);
            let is_handed_over = is_handed_over(sizes[2], holders[2][at], excused, k);
            let is_thin = |side: usize| {
                let slack = sizes[side].saturating_sub(holders_needed(sizes[side], k));
                2 * (sizes[side] - holders[side][at] - awaited[side]) > slack
            };
            uncovered.push(isize::from(!is_covered));
            if sources[at] < k {
                judgement.lost.extend(have_all_answered.then_some(coding.id));
            } else if served[at] < takers && (!is_covered || !is_handed_over || (0..3).any(is_thin)) {
                judgement.due_bytes += (takers - served[at]) as u64 * coding.share_bytes();
                due.push((sources[at] - k, coding));
            }
        }
        due.sort_by_key(|&(spare, _)| spare);
        judgement.due = due.into_iter().map(|(_, coding)| coding).collect();

        let uncovered = sums(uncovered);
        for (row, spans) in held.rows.iter().filter(|(row, _)| row.listing.is_some()) {
            let own: usize = spans.iter().map(|span| uncovered[span.end] - uncovered[span.start]).sum();
            judgement.excused.extend((own == uncovered[needed.len()]).then_some((row.id, row.incarnation)));
        }
        judgement
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    fn coding(number: u64, k: u16) -> Coding {
        let name = StripeId { number, ..StripeId::default() };
        Coding { name, id: name, k, len: 1000 * u32::from(k) }
    }

    fn row(id: usize, held: Option<StripeSet>) -> CensusRow {
        let listing = held.map(|held| Listing { present: held.clone(), held, ..Listing::default() }.into());
        let (sides, is_next, presence) = ([true; 2], true, Presence::Up);
        let (id, slot, (incarnation, is_draining, is_given_up, is_unable)) =
            (NodeId(id as u64), id as u16, Default::default());
        CensusRow {
            id,
            incarnation,
            slot,
            sides,
            is_next,
            is_draining,
            presence,
            is_given_up,
            is_unable,
            is_audited: true,
            listing,
        }
    }

    /// Of 150 members, so many lack the one stripe and so many are rebooting.
    fn judge(lacking: usize, rebooting: usize) -> Judgement {
        let held = |id| (id >= rebooting).then(|| (id >= rebooting + lacking).then_some(coding(0, 60).name));
        let row = |id| row(id, held(id).map(StripeSet::from_iter));
        Judgement::new(&[coding(0, 60)], &Roll((0..150).map(row).collect()))
    }

    #[test]
    fn a_large_cluster_repairs_once_half_of_the_slack_is_used() {
        assert_eq!([0, 8, 9, 17].map(|lacking| judge(lacking, 0).due_bytes), [0, 0, 9000, 17_000]);
        assert_eq!([16, 17].map(|lacking| judge(lacking, 0).excused.len()), [150, 133]);
        assert_eq!([8, 9].map(|rebooting| judge(8, rebooting).due_bytes), [0, 8000]);
        assert_eq!([90, 91].map(|lacking| judge(lacking, 0).lost.len()), [0, 1]);
        assert!(judge(91, 1).lost.is_empty());
    }

    /// Each letter is a member: a holder, one that has yet to read, one that is silent or given up, a joiner, and one that
    /// is drained or evicted. A failing disk has its fragment, and a broken one and a newcomer have none.
    fn hands_over(members: &str, k: u16) -> bool {
        let member = |(id, letter)| {
            let (holder, is_given_up) = (row(id, Some([coding(0, k).name].into_iter().collect())), letter != 's');
            match letter {
                'h' | 'u' => CensusRow { is_audited: letter == 'h', ..holder },
                'j' => CensusRow { sides: [false; 2], ..holder },
                'n' => CensusRow { sides: [false; 2], ..row(id, Some(StripeSet::default())) },
                'f' => CensusRow { presence: Presence::Failing, is_unable: true, ..holder },
                'b' => {
                    CensusRow { presence: Presence::Failing, is_unable: true, ..row(id, Some(StripeSet::default())) }
                }
                'd' => CensusRow { is_next: false, is_draining: true, ..holder },
                _ => CensusRow {
                    presence: Presence::Gone,
                    is_given_up,
                    is_unable: true,
                    is_next: letter != 'e',
                    ..row(id, None)
                },
            }
        };
        Judgement::new(&[coding(0, k)], &Roll(members.chars().enumerate().map(member).collect())).is_handed_over
    }

    #[test]
    fn a_member_leaves_only_on_the_word_of_those_that_have_read_their_fragments() {
        assert_eq!(
            ["hhhd", "hhud", "hhsd", "hhgd", "hhue"].map(|it| hands_over(it, 2)),
            [true, false, false, false, false]
        );
        assert_eq!(["hhhge", "hhhse", "uuussj"].map(|it| hands_over(it, 3)), [true, false, true]);
    }

    #[test]
    fn only_a_join_does_without_a_disk_that_keeps_failing() {
        assert_eq!(["hhhsbj", "hhhsfn"].map(|it| hands_over(it, 3)), [true, false]);
        assert_eq!(["hhbd", "hhbe"].map(|it| hands_over(it, 2)), [false, false]);
    }

    proptest! {
        #![proptest_config(crate::types::seeded_cases())]

        #[test]
        fn runs_count_as_single_names_do(
            ks in prop::collection::btree_map(0..12u64, 1..4u16, 0..6),
            members in prop::collection::vec((prop::option::weighted(0.9, prop::collection::vec(0..12u64, 0..40)), 0..6usize), 1..9),
        ) {
            let needed = Vec::from_iter(ks.into_iter().map(|(number, k)| coding(number, k)));
            let member = |(id, (held, role)): (usize, (Option<Vec<u64>>, usize))| {
                let held = held.map(|numbers| numbers.into_iter().map(|number| coding(number, 1).name).collect());
                CensusRow { sides: [role != 0, role != 1], is_next: role != 1, ..row(id, held) }
            };
            let roll = Roll(members.into_iter().enumerate().map(member).collect());
            let judgement = Judgement::new(&needed, &roll);
            for row in &roll.0 {
                let is_excused = row.listing.is_some() && needed.iter().all(|&it| row.holds(it.name) || roll.covers(it));
                prop_assert_eq!(judgement.excused.contains(&(row.id, 0)), is_excused);
            }
            let has = |it: &Coding| {
                let [_, (n, holders)] = roll.sides(|row| row.holds(it.name));
                holders >= holders_needed(n, it.k.into())
            };
            prop_assert_eq!(judgement.is_handed_over, needed.iter().all(has));
        }
    }
}
