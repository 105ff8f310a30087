//! Exhaustive searches of the model of loans. Each string is also a command line for the `wavefront-model` program.

use clap::Parser;
use wavefront_model::check;
use wavefront_model::loans::{Loans, ONCE};

#[test]
fn a_batch_counts_once_on_whichever_lanes_its_copies_go() {
    let search = |command: &str| check(Loans::parse_from(command.split(' ')), 1);
    let report = search("loans --shards 2");
    assert!(report.broken.is_none() && report.reached.len() == 1, "{report}");
    for rule in ["row", "leader-refrains", "shard-refrains", "freeze", "open-recall", "term"] {
        assert_eq!(search(&format!("loans --entries 8 --without {rule}")).broken, Some(ONCE), "without {rule}");
    }
}
