//! `wavefront recover`.

use super::target::Access;
use anyhow::{Result, ensure};
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    /// The client address of the node whose disk you vouch for
    #[arg(long, value_name = "HOST:PORT")]
    http: String,
    /// Confirm that the node's data folder was never wiped, restored from a copy or rolled back
    #[arg(long)]
    disk_is_intact: bool,
    #[command(flatten)]
    access: Access,
}

pub fn run(Args { http, disk_is_intact, access }: Args) -> Result<ExitCode> {
    let node = access.remote(&[http])?.remove(0);
    let name = node.status()?.status.name;
    ensure!(
        disk_is_intact,
        "this lets the cluster go on without its missing nodes, on your word that the disk of {name} holds all that \
         {name} ever synced. If it does not, acknowledged updates may be lost. To give your word, add --disk-is-intact"
    );
    node.command("recover", &serde_json::json!({}))?;
    println!("the disk of {name} is vouched for");
    Ok(ExitCode::SUCCESS)
}
