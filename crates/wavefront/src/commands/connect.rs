//! `wavefront connect`.

use super::print;
use super::target::Target;
use crate::{App, log};
use anyhow::Result;
use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use wavefront_connect::{Config, Connector, Protocol};

#[derive(clap::Args)]
pub struct ConnectArgs {
    /// The kind of server
    protocol: Protocol,
    /// The connector's set-up, in TOML
    file: PathBuf,
    /// Only check the file, and print what was understood
    #[arg(long)]
    check: bool,
    /// Only list the messages that were set aside, one line of JSON each, and count them
    #[arg(long, conflicts_with = "check")]
    set_aside: bool,
    /// Let the output forget its position, and start with all present values
    #[arg(long, conflicts_with_all = ["check", "set_aside"])]
    from_snapshot: bool,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    log: log::LogArgs,
}

pub fn run(
    ConnectArgs { protocol, file, check, set_aside, from_snapshot, target, log }: ConnectArgs,
    app: &App,
) -> Result<ExitCode> {
    let config = Config::load(protocol, &file)?;
    if check {
        return print::finish(write!(io::stdout(), "{config}"));
    }
    if set_aside {
        return list(&config);
    }
    super::node::take_signals(&[signal_hook::consts::SIGTERM, signal_hook::consts::SIGINT])?;
    let kinds = app.kinds().clone();
    let connector = |client| Connector { config, client, kinds, from_snapshot, dropped: Default::default() };
    log.capture(|| target.with_client(async |client| connector(client).run().await))
}

fn list(config: &Config) -> Result<ExitCode> {
    let mut count = 0;
    for entry in config.set_aside()? {
        if let Err(error) = writeln!(io::stdout(), "{}", serde_json::to_string(&entry?)?) {
            return print::finish(Err(error));
        }
        count += 1;
    }
    eprintln!("messages set aside: {count}");
    Ok(ExitCode::SUCCESS)
}
