//! Losses that lie too deep for a quick search, played step by step in the same model.

use clap::Parser;
use stateright::Path;
use wavefront_model::rosters::{Fate, RosterChange, RosterState, RosterStep, Rosters, Version};

/// The last state, or `None` if the model refuses a step.
fn play(command: &str, story: &[RosterStep]) -> Option<RosterState> {
    let model = Rosters::parse_from(command.split(' '));
    let start = stateright::Model::init_states(&model).remove(0);
    Path::from_actions(&model, start, story).map(|path| path.last_state().clone())
}

/// Without `rule` the story loses a block. With it, all is as before until the last step of this kind, which is refused.
fn only_stopped_by(rule: &str, command: &str, story: &[RosterStep], is_refused: fn(&RosterStep) -> bool) {
    let end = play(&format!("{command} --without {rule}"), story).expect("every step is allowed");
    assert!(!end.is_safe());
    let refused = story.iter().rposition(is_refused).expect("the story has one");
    assert!(play(command, &story[..refused]).is_some_and(|state| state.is_safe()));
    assert_eq!(play(command, &story[..=refused]), None);
}

fn is_election(step: &RosterStep) -> bool {
    matches!(step, RosterStep::Count { .. })
}

/// The first leader's rosters.
fn roster(count: u8) -> Version {
    Version { term: 0, count }
}

fn lead(change: RosterChange) -> RosterStep {
    RosterStep::Lead { leader: 0, change }
}

fn begin(members: &str) -> RosterStep {
    lead(RosterChange::Begin(members.parse().unwrap()))
}

fn promise(node: usize, candidate: usize) -> RosterStep {
    RosterStep::Promise { node, candidate }
}

fn roll_back(node: usize) -> RosterStep {
    RosterStep::Restart { node, fate: Fate::OldImage, copy: Version::FIRST }
}

fn sync(nodes: &[usize], version: Version) -> Vec<RosterStep> {
    nodes.iter().map(|&node| RosterStep::Sync { node, version }).collect()
}

/// `node` loses its disk, and the first leader makes it a voter again with a checkpoint on `holders`.
fn readmit(node: usize, holders: &[usize], count: u8) -> Vec<RosterStep> {
    let listed = vec![roll_back(node), lead(RosterChange::List { node, run: 1 })];
    let readmitted = vec![lead(RosterChange::Readmit), RosterStep::Adopt { node, version: roster(count + 1) }];
    [listed, sync(holders, roster(count)), readmitted].concat()
}

#[test]
fn a_majority_forgets_its_promises_one_node_at_a_time() {
    let story = [
        vec![RosterStep::Campaign { candidate: 4, term: 1 }, promise(1, 4)],
        readmit(1, &[0, 2, 3], 2),
        vec![promise(2, 4)],
        readmit(2, &[0, 1, 3], 4),
        vec![promise(3, 4)],
        readmit(3, &[0, 1, 2], 6),
        sync(&[1, 2, 3], roster(7)),
        vec![promise(0, 4), RosterStep::Count { candidate: 4, knows: roster(6) }],
    ];
    only_stopped_by("probed-roster", "rosters --members 01234 --restarts 3 --changes 6", &story.concat(), is_election);
}

#[test]
fn a_joiner_campaigns_behind_the_back_of_everyone() {
    let story = [
        sync(&[0, 1], roster(1)),
        vec![begin("0123"), RosterStep::Campaign { candidate: 3, term: 2 }, promise(1, 3), roll_back(1)],
        vec![RosterStep::Restart { node: 0, fate: Fate::PowerCut, copy: Version::default() }],
        // No disk of the old members has the joint roster, so nobody asks node 3.
        vec![RosterStep::Campaign { candidate: 0, term: 1 }, promise(1, 0), promise(2, 0)],
        vec![
            RosterStep::Count { candidate: 0, knows: roster(1) },
            promise(2, 3),
            RosterStep::Count { candidate: 3, knows: roster(2) },
        ],
        sync(&[0, 1], Version { term: 1, count: 1 }),
    ];
    only_stopped_by("candidate-on-both-sides", "rosters --targets 0123 --elections 2", &story.concat(), is_election);
}

#[test]
fn a_roster_of_a_term_in_between_outranks_a_stale_anchor() {
    let version = |term, count| Version { term, count };
    let elect = |candidate, term, promisers: &[usize], knows| {
        let promises = promisers.iter().map(|&node| promise(node, candidate));
        let campaign = [RosterStep::Campaign { candidate, term }].into_iter().chain(promises);
        campaign.chain([RosterStep::Count { candidate, knows }]).collect()
    };
    let story = [
        sync(&[0, 1], roster(1)),
        vec![begin("01234")],
        sync(&[1], roster(2)),
        elect(2, 1, &[0], roster(1)),
        sync(&[2], version(1, 1)),
        elect(0, 2, &[1, 3], roster(2)),
        sync(&[0, 1, 3], version(2, 1)),
        vec![lead(RosterChange::Finish)],
        sync(&[0, 3, 4], version(2, 2)),
        vec![roll_back(0), RosterStep::Restart { node: 1, fate: Fate::Wiped, copy: Version::default() }],
        elect(2, 3, &[0, 1], version(1, 1)),
    ];
    only_stopped_by("joint-on-disk", "rosters --targets 01234 --elections 3", &story.concat(), is_election);
}

/// No rule can stop this, so the assumption must.
#[test]
fn old_images_are_a_majority_of_a_roster_between_theirs_and_the_last() {
    let story = [
        sync(&[0, 1, 2], roster(1)),
        vec![begin("012")],
        sync(&[0, 1, 2], roster(2)),
        vec![lead(RosterChange::Finish)],
        sync(&[0, 1], roster(3)),
        vec![begin("01234")],
        sync(&[0, 1, 3], roster(4)),
        vec![lead(RosterChange::Finish)],
        sync(&[0, 1, 3], roster(5)),
        vec![roll_back(0), roll_back(1), RosterStep::Campaign { candidate: 2, term: 1 }, promise(0, 2), promise(1, 2)],
        vec![RosterStep::Count { candidate: 2, knows: roster(3) }],
    ];
    let command = "rosters --members 01234 --targets 012,01234 --changes 4";
    only_stopped_by("minority-of-later-rosters", command, &story.concat(), |step| {
        matches!(step, RosterStep::Restart { .. })
    });
}
