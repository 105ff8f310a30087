//! How an operator's command names the cluster.

use crate::local::ClusterFile;
use crate::operator;
use anyhow::{Result, anyhow};
use std::path::PathBuf;
use wavefront_client::Client;
use wavefront_node::NodeReport;

#[derive(clap::Args)]
pub struct Target {
    /// The client address of a node; of several, the first that is ready is asked
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', default_value = super::node::DEFAULT_HTTP)]
    http: Vec<String>,
    /// The folder of a cluster started by `up`
    #[arg(long, conflicts_with = "http")]
    dir: Option<PathBuf>,
}

impl Target {
    /// The address and status of the first node that is ready, or else of the first that answers.
    pub fn find(self) -> Result<(String, NodeReport)> {
        let mut best = Err(anyhow!("the cluster has no nodes"));
        for http in self.addresses()? {
            match operator::status(&http) {
                Ok(report) if report.status.ready => return Ok((http, report)),
                outcome if best.is_err() => best = outcome.map(|report| (http, report)),
                _ => {}
            }
        }
        best
    }

    /// Does the work with a client that moves between the nodes.
    pub fn with_client<T>(self, work: impl AsyncFnOnce(Client) -> Result<T>) -> Result<T> {
        crate::bench::runtime()?.block_on(async { work(Client::connect(self.addresses()?).await?).await })
    }

    fn addresses(self) -> Result<Vec<String>> {
        Ok(match self.dir {
            Some(dir) => ClusterFile::load(&dir)?.nodes.into_iter().map(|node| node.http).collect(),
            None => self.http,
        })
    }
}
