//! Losses that lie too deep for a quick search, played step by step in the same model.

use clap::Parser;
use stateright::Path;
use wavefront_model::rosters::{Change, Fate, Rosters, State, Step, Version};

/// The last state, or `None` if the model refuses a step.
fn play(command: &str, story: &[Step]) -> Option<State> {
    let model = Rosters::parse_from(command.split(' '));
    let start = stateright::Model::init_states(&model).remove(0);
    Path::from_actions(&model, start, story).map(|path| path.last_state().clone())
}

/// Without `rule` the story loses a block. With it, all is as before until the last election, which fails.
fn only_stopped_by(rule: &str, command: &str, story: &[Step]) {
    let end = play(&format!("{command} --without {rule}"), story).expect("every step is allowed");
    assert!(!end.is_safe());
    let election = story.iter().rposition(|step| matches!(step, Step::Elect { .. })).expect("the story has one");
    assert!(play(command, &story[..election]).is_some_and(|state| state.is_safe()));
    assert_eq!(play(command, &story[..=election]), None);
}

fn promise(node: usize, candidate: usize) -> Step {
    Step::Promise { node, candidate, knows: Version::FIRST }
}

fn roll_back(node: usize) -> Step {
    Step::Restart { node, disk: Fate::RolledBack }
}

fn sync<const N: usize>(nodes: [usize; N], term: u8, count: u8) -> [Step; N] {
    nodes.map(|node| Step::Sync { node, version: Version { term, count } })
}

/// `node` loses its disk, and the first leader makes it a voter again with a checkpoint on `holders`.
fn readmit(node: usize, holders: [usize; 3], count: u8) -> Vec<Step> {
    let lead = |change| Step::Lead { leader: 0, change };
    let listed = [roll_back(node), lead(Change::List { node, incarnation: 1 })];
    [&listed[..], &sync(holders, 0, count), &[lead(Change::Settle)]].concat()
}

#[test]
fn nodes_that_restart_during_an_election_do_not_make_up_everyone() {
    let story = [
        vec![Step::Campaign { candidate: 4, term: 1 }, promise(1, 4)],
        readmit(1, [0, 2, 3], 2),
        readmit(2, [0, 1, 3], 4),
        // Only node 1 still has the checkpoint, and its promise is older than that.
        vec![roll_back(0), roll_back(3), promise(0, 4), promise(2, 4), promise(3, 4), Step::Elect { candidate: 4 }],
    ];
    only_stopped_by("probed-incarnations", "rosters --members 01234 --restarts 4 --changes 4", &story.concat());
}

#[test]
fn a_majority_forgets_its_promises_one_node_at_a_time() {
    let story = [
        vec![Step::Campaign { candidate: 4, term: 1 }, promise(1, 4)],
        readmit(1, [0, 2, 3], 2),
        vec![promise(2, 4)],
        readmit(2, [0, 1, 3], 4),
        vec![promise(3, 4)],
        readmit(3, [0, 1, 2], 6),
        sync([1, 2, 3], 0, 7).to_vec(),
        vec![promise(0, 4), Step::Elect { candidate: 4 }],
    ];
    only_stopped_by("probed-roster", "rosters --members 01234 --restarts 3 --changes 6", &story.concat());
}

#[test]
fn a_joiner_campaigns_behind_the_back_of_everyone() {
    let joint = Version { term: 0, count: 2 };
    let story = [
        Step::Lead { leader: 0, change: Change::Members("0123".parse().unwrap()) },
        Step::Campaign { candidate: 3, term: 2 },
        Step::Promise { node: 1, candidate: 3, knows: joint },
        roll_back(1),
        Step::Restart { node: 0, disk: Fate::Intact },
        // No disk of the old members has the joint roster, so nobody asks node 3.
        Step::Campaign { candidate: 0, term: 1 },
        promise(1, 0),
        promise(2, 0),
        Step::Elect { candidate: 0 },
        promise(2, 3),
        Step::Elect { candidate: 3 },
    ];
    let story = [&story[..], &sync([0, 1], 1, 1)].concat();
    only_stopped_by("candidate-in-both-halves", "rosters --targets 0123 --elections 2", &story);
}
