//! `wavefront apply`.

use super::orders::Courier;
use super::target::Target;
use crate::App;
use anstream::{print, println};
use anyhow::{Context, Result};
use serde_json::{Value, json};
use std::path::PathBuf;
use std::process::ExitCode;
use wavefront_graph::{Edit, GraphSpec};
use wavefront_node::ChangeReport;

#[derive(clap::Args)]
pub struct Args {
    /// The whole graph as it is to be, in JSON or TOML [default: this program's own graph]
    file: Option<PathBuf>,
    #[command(flatten)]
    change: Change,
}

/// What `apply` and `edit` have in common.
#[derive(clap::Args)]
pub struct Change {
    /// Show the plan, and change nothing
    #[arg(long)]
    pub dry_run: bool,
    /// Signals whose state may be lost, in which * stands for any run of characters
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    drop_state: Vec<String>,
    #[command(flatten)]
    target: Target,
}

pub fn run(Args { file, change }: Args, app: &App) -> Result<ExitCode> {
    // The nodes check the graph, since this program need not have their kinds. With the text they can name a line.
    let graph: Value = match &file {
        Some(file) => GraphSpec::load(file)?.origin.text().into(),
        None => serde_json::to_value(app.own_graph().context("this program has no graph of its own: name a file")?)?,
    };
    let mut courier = change.courier()?;
    let planned: ChangeReport = courier.ask("graph", &json!({"graph": graph, "dry_run": true}))?;
    print!("{}", planned.plan);
    if !change.dry_run {
        let edit = planned.edit.context("the node's answer has no edit")?;
        print_wave(&change.send(&mut courier, &edit, planned.base)?);
    }
    Ok(ExitCode::SUCCESS)
}

impl Change {
    pub fn courier(&self) -> Result<Courier> {
        Courier::new(&self.target)
    }

    /// With `base`, a copy that comes late does nothing.
    pub fn send(&self, courier: &mut Courier, edit: &Edit, base: u64) -> Result<ChangeReport> {
        courier.ask("graph", &json!({"edit": edit, "base": base, "drop_state": self.drop_state})).map_err(|error| {
            let text = format!("{error:#}").replace("name them in drop_state", "name them with --drop-state");
            let doubt =
                if courier.is_in_doubt { "\nAn earlier attempt had no answer, and may have taken effect." } else { "" };
            anyhow::anyhow!("{text}{doubt}")
        })
    }
}

pub fn print_wave(report: &ChangeReport) {
    report.wave.into_iter().for_each(|wave| println!("in force from wave {wave}"));
}
