//! `wavefront upgrade`.

use super::target::Target;
use crate::courier::Courier;
use anstream::println;
use anyhow::{Context, Result, ensure};
use serde::de::IgnoredAny;
use std::process::ExitCode;
use std::time::{Duration, Instant};
use wavefront_core::Status;
use wavefront_graph::RuleSet;

/// A restarted node tells the leader of its program well within this.
const LISTED_WITHIN: Duration = Duration::from_secs(5);
const ASK_EVERY: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct UpgradeArgs {
    #[command(subcommand)]
    step: UpgradeStep,
}

#[derive(clap::Subcommand)]
enum UpgradeStep {
    /// Raise the cluster's version, once all nodes run the new program; after this none can go back
    Finish(Target),
}

pub fn run(UpgradeArgs { step: UpgradeStep::Finish(target) }: UpgradeArgs) -> Result<ExitCode> {
    let (nodes, began) = (target.nodes()?, Instant::now());
    let mut courier = Courier::new(&nodes)?;
    while may_miss_new_programs(&courier.status) {
        ensure!(
            began.elapsed() < LISTED_WITHIN,
            "no node is listed with a newer program, but the cluster has not settled: `wavefront status --wait` tells why"
        );
        std::thread::sleep(ASK_EVERY);
        courier = Courier::new(&nodes)?;
    }
    let status = &courier.status;
    let newest = status.nodes.iter().flat_map(|node| &node.release).map(|release| release.newest).max();
    // Without a leader, a node's list of the others' programs may be old.
    let versions = status.cluster_version.zip(newest).filter(|_| status.leader.is_some());
    let (present, newest) = versions.context("the cluster has no leader: `wavefront status` tells why")?;
    let outcome = courier.ask::<IgnoredAny>("upgrade", &serde_json::json!({ "version": newest }));
    outcome.map_err(|refusal| courier.with_doubt(format!("{refusal:#}")))?;
    match newest > present {
        true => println!("the cluster is now at version {newest}"),
        false => println!("the cluster is at version {newest}, and no node's program has a later one"),
    }
    Ok(ExitCode::SUCCESS)
}

/// A restarted node is ready before the list has its new program, but not settled.
fn may_miss_new_programs(status: &Status) -> bool {
    let mut releases = status.nodes.iter().flat_map(|node| &node.release);
    let present = status.cluster_version.filter(|_| status.leader.is_some() && !status.settled);
    present.is_some_and(|present| present.0 < RuleSet::NEWEST.number() && releases.all(|it| it.newest <= present))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_settled_cluster_shows_that_no_program_is_newer() {
        let is_doubted = |version: u8, settled| {
            let cluster_version = serde_json::from_value(version.into()).unwrap();
            may_miss_new_programs(&Status { leader: Some("n0".into()), cluster_version, settled, ..Status::default() })
        };
        assert!(is_doubted(4, false));
        assert!(!is_doubted(4, true) && !is_doubted(RuleSet::NEWEST.number(), false));
    }
}
