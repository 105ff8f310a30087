//! `wavefront drain`.

use super::target::Target;
use crate::courier::Courier;
use anstream::println;
use anyhow::Result;
use std::process::ExitCode;
use wavefront_core::Health;

#[derive(clap::Args)]
pub struct DrainArgs {
    /// The node's name, as `status` shows it
    node: String,
    #[command(flatten)]
    target: Target,
}

pub fn run(DrainArgs { node, target }: DrainArgs) -> Result<ExitCode> {
    let mut courier = Courier::in_touch(&target.nodes()?)?;
    // Of two nodes with one name, the one that is down is meant. Its id spares the other when this is sent again.
    let named = courier.status.nodes.iter().filter(|member| member.name == node);
    let is_known = courier.status.health != Health::CutOff;
    let id = named.min_by_key(|member| member.up).filter(|_| is_known).map(|member| member.id.clone());
    courier.order("drain", &serde_json::json!({ "node": node, "id": id }))?;
    println!("{node} is drained, and has left the cluster");
    Ok(ExitCode::SUCCESS)
}
