//! `wavefront dismiss`.

use super::target::Target;
use crate::courier::Courier;
use anstream::println;
use anyhow::{Result, ensure};
use std::process::ExitCode;
use wavefront_graph::pattern_matches;

#[derive(clap::Args)]
pub struct DismissArgs {
    /// The evicted node's name, in which * stands for any run of characters
    node: String,
    #[command(flatten)]
    target: Target,
}

pub fn run(DismissArgs { node, target }: DismissArgs) -> Result<ExitCode> {
    let mut courier = Courier::new(&target.nodes()?)?;
    courier.order("dismiss", &serde_json::json!({ "node": node }))?;
    let evicted = courier.status.evicted.iter().map(|evicted| evicted.name.as_str());
    let names: Vec<_> = evicted.filter(|name| pattern_matches(&node, name)).collect();
    ensure!(!names.is_empty(), "no evicted node is called {node:?}: `wavefront status` lists them");
    println!("dismissed {}", names.join(", "));
    Ok(ExitCode::SUCCESS)
}
