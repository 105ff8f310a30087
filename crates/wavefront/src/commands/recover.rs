//! `wavefront recover`.

use super::target::Target;
use crate::operator::Remote;
use anstream::println;
use anyhow::{Result, bail, ensure};
use serde_json::json;
use std::process::ExitCode;
use std::time::{Duration, Instant};
use wavefront_core::{Remedy, Stall};

/// For one node to ask all others, and perhaps win an election.
const BID_PATIENCE: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(50);
/// The word for a disk may be lost on its way.
const ATTEMPTS: usize = 3;

#[derive(clap::Args)]
pub struct RecoverArgs {
    /// Go on, on your word that the listed nodes' disks were never wiped, restored from a copy or rolled back
    #[arg(long)]
    vouch: bool,
    /// Give no word for these nodes
    #[arg(long, value_name = "NAME", value_delimiter = ',', requires = "vouch")]
    except: Vec<String>,
    /// Go on with disks that are known to have lost data too
    #[arg(long, requires = "vouch")]
    accept_loss: bool,
    /// Give your word only for the disk of the one node at --http
    #[arg(long, conflicts_with_all = ["vouch", "dir"])]
    disk_is_intact: bool,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: RecoverArgs) -> Result<ExitCode> {
    let nodes = args.target.nodes()?;
    if args.disk_is_intact {
        ensure!(nodes.len() == 1, "--disk-is-intact is for one node: use --vouch for several");
        nodes[0].command("recover", &json!({}))?;
        println!("the disk of {} is vouched for", nodes[0].status()?.status.name);
        return Ok(ExitCode::SUCCESS);
    }
    let Some((node, stall)) = survey(&nodes)? else {
        println!("the cluster is ready, and needs no operator");
        return Ok(ExitCode::SUCCESS);
    };
    print!("{}", describe(&stall));
    let members = node.status()?.status.nodes;
    if let Some(name) = args.except.iter().find(|&name| members.iter().all(|member| member.name != *name)) {
        bail!("no node is called {name:?}, so nothing was vouched for: `wavefront status` lists their names");
    }
    match stall.remedy {
        Remedy::None => bail!("bring a majority of the nodes back, or restore a backup"),
        Remedy::AcceptLoss if !args.accept_loss => bail!("to go on nevertheless, add --vouch --accept-loss"),
        _ if !args.vouch => bail!("bring the silent nodes back, or add --vouch to go on without them"),
        _ => {}
    }
    let damaged = stall.damaged.iter().filter(|_| stall.remedy == Remedy::AcceptLoss);
    let names: Vec<_> = stall.unverified.iter().chain(damaged).filter(|name| !args.except.contains(name)).collect();
    for _ in 0..ATTEMPTS {
        if bid(node, &names, stall.remedy == Remedy::AcceptLoss)?.is_none() {
            println!("the cluster is ready");
            return Ok(ExitCode::SUCCESS);
        }
    }
    bail!("the cluster still waits for {}", node.status()?.status.waiting_for.unwrap_or_default())
}

/// The first node that can tell why the cluster stalls. A newcomer or an emptied node cannot.
fn survey(nodes: &[Remote]) -> Result<Option<(&Remote, Stall)>> {
    let mut outcome = Ok(None);
    for node in nodes {
        outcome = bid(node, &[], false).map(|stall| Some((node, stall?)));
        if outcome.is_ok() {
            break;
        }
    }
    outcome
}

/// Has the node pass on the word for these disks and bid to lead. `None` once it is ready.
fn bid(node: &Remote, names: &[&String], accept_loss: bool) -> Result<Option<Stall>> {
    node.command("recover", &json!({"nodes": names, "accept_loss": accept_loss}))?;
    let started = Instant::now();
    loop {
        let status = node.status()?.status;
        if status.ready && status.leader.is_some() || status.stall.is_some() {
            return Ok(status.stall);
        }
        let (name, obstacle) = (status.name, status.waiting_for.unwrap_or_default());
        ensure!(
            started.elapsed() < BID_PATIENCE && !status.nodes.is_empty(),
            "{name} waits for {obstacle}; ask another node"
        );
        std::thread::sleep(POLL);
    }
}

fn describe(Stall { silent, unverified, damaged, remedy }: &Stall) -> String {
    let kinds = [("Silent", silent), ("Restarted, and not verified", unverified), ("Empty, old or damaged", damaged)];
    let lists = kinds.into_iter().filter(|(_, names)| !names.is_empty());
    let lists: String = lists.map(|(kind, names)| format!("{kind}: {}\n", names.join(", "))).collect();
    let risk = match remedy {
        Remedy::Vouch => {
            "At risk: nothing, if no restarted node's disk is an old copy. If one is, the writes that were acknowledged \
             after the copy was made may be lost."
        }
        Remedy::AcceptLoss => {
            "At risk: every acknowledged write that only the silent and damaged nodes had. Sinks may have seen waves that \
             will now come with other values.\n\
             If the damaged nodes have logged `folder_in_doubt`, and have their latest folders, stop them, remove their \
             anchors, and start them again. That loses nothing."
        }
        Remedy::None => "Most nodes are silent, so no operator's word can help.",
    };
    format!("The cluster has no leader.\n{lists}{risk}\n")
}
