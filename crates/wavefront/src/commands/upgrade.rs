//! `wavefront upgrade`.

use super::target::Target;
use crate::courier::Courier;
use anstream::println;
use anyhow::{Context, Result};
use serde::de::IgnoredAny;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Raise the cluster's version, once all nodes run the new program; after this none can go back
    Finish(Target),
}

pub fn run(Args { step: Step::Finish(target) }: Args) -> Result<ExitCode> {
    let mut courier = Courier::new(&target.nodes()?)?;
    let status = &courier.status;
    let newest = status.nodes.iter().flat_map(|node| &node.release).map(|release| release.newest).max();
    // Without a leader, a node's list of the others' programs may be old.
    let versions = status.cluster_version.zip(newest).filter(|_| status.leader.is_some());
    let (present, newest) = versions.context("the cluster has no leader: `wavefront status` tells why")?;
    courier.ask::<IgnoredAny>("upgrade", &serde_json::json!({ "version": newest }))?;
    match newest > present {
        true => println!("the cluster is now at version {newest}"),
        false => println!("the cluster is at version {newest}, and no node's program has a later one"),
    }
    Ok(ExitCode::SUCCESS)
}
