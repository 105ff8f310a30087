//! `wavefront keys`.

use crate::keys::{DEFAULT_DAYS, Grant, KeysFolder};
use anyhow::Result;
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct KeysArgs {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a cluster's certificates, and a token for each role
    New(Certificate),
    /// Give the nodes a new key and certificate, as for more hosts
    Renew(Certificate),
    /// Make a token and print it; it cannot be shown again
    Token {
        /// The folder from `keys new`
        dir: PathBuf,
        /// Whom the token is for; tokens of one holder share their writers and named sinks
        holder: String,
        #[command(flatten)]
        roles: Roles,
    },
    /// Withdraw a holder's tokens
    Revoke {
        /// The folder from `keys new`
        dir: PathBuf,
        holder: String,
        /// Spare the holder's newest token
        #[arg(long)]
        keep_newest: bool,
    },
}

#[derive(clap::Args)]
struct Certificate {
    /// The folder for the cluster's keys
    dir: PathBuf,
    /// Every name and IP address by which clients reach nodes; *.example.com covers a whole domain
    #[arg(long, value_name = "HOST", value_delimiter = ',', required = true)]
    hosts: Vec<String>,
    /// How long the nodes' certificate lasts
    #[arg(long, default_value_t = DEFAULT_DAYS, value_parser = clap::value_parser!(u32).range(1..=36_500))]
    days: u32,
}

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
struct Roles {
    /// Allow writing the sources that match
    #[arg(long, value_name = "PATTERN", value_delimiter = ',')]
    write: Vec<String>,
    /// Allow reading the signals that match
    #[arg(long, value_name = "PATTERN", value_delimiter = ',')]
    read: Vec<String>,
    /// Allow everything
    #[arg(long, conflicts_with_all = ["write", "read"])]
    admin: bool,
}

pub fn run(args: KeysArgs) -> Result<ExitCode> {
    let (Action::New(Certificate { dir, .. })
    | Action::Renew(Certificate { dir, .. })
    | Action::Token { dir, .. }
    | Action::Revoke { dir, .. }) = &args.action;
    let keys = KeysFolder::new(dir);
    match args.action {
        Action::New(Certificate { dir, hosts, days }) => {
            keys.create(&hosts, days)?;
            eprintln!("Clients need {} and a token: admin.token, writer.token or reader.token.", keys.ca().display());
            eprintln!("Keep the rest of {} off the nodes.", dir.display());
        }
        Action::Renew(Certificate { hosts, days, .. }) => keys.renew(&hosts, days)?,
        Action::Token { holder, roles: Roles { write, read, admin }, .. } => {
            println!("{}", keys.add_token(Grant { holder, admin, write, read, ..Grant::default() })?);
        }
        Action::Revoke { holder, keep_newest, .. } => {
            eprintln!("Removed {} of the tokens of {holder}.", keys.revoke(&holder, keep_newest)?);
        }
    }
    eprintln!("Copy {} to every machine, as the folder that --tls names. No restart is needed.", keys.node().display());
    Ok(ExitCode::SUCCESS)
}
