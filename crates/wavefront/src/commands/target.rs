//! How an operator's command names the cluster, and is let in.

use crate::keys::read_credentials;
use crate::local::ClusterFile;
use crate::operator::{self, Remote};
use anyhow::{Context, Result, ensure};
use std::path::{Path, PathBuf};
use wavefront_client::{Client, Credentials, Options};
use wavefront_node::NodeReport;

#[derive(clap::Args)]
pub struct Target {
    /// The client address of a node; of several, the first that is ready is asked
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', default_value = super::node::DEFAULT_HTTP)]
    http: Vec<String>,
    /// The folder of a cluster started by `up`
    #[arg(long, conflicts_with = "http")]
    dir: Option<PathBuf>,
    #[command(flatten)]
    access: Access,
}

impl Target {
    /// The first node that is ready, or else the first that answers, with its status.
    pub fn find(self) -> Result<(Remote, NodeReport)> {
        operator::find(&self.nodes()?)
    }

    /// Does the work with a client that moves between the nodes.
    pub fn with_client<T>(self, work: impl AsyncFnOnce(Client) -> Result<T>) -> Result<T> {
        self.with_client_of(Options::default(), work)
    }

    pub fn with_client_of<T>(self, options: Options, work: impl AsyncFnOnce(Client) -> Result<T>) -> Result<T> {
        let nodes = self.nodes()?;
        let addresses: Vec<_> = nodes.iter().map(|node| node.http.clone()).collect();
        let connecting = nodes.first().context("the cluster has no nodes")?.connect(&addresses, options);
        crate::runtime::runtime()?.block_on(async { work(connecting.await?).await })
    }

    pub fn nodes(&self) -> Result<Vec<Remote>> {
        match &self.dir {
            Some(dir) => self.access.local(&ClusterFile::load(dir)?),
            None => self.access.remote(&self.http),
        }
    }
}

#[derive(clap::Args)]
pub struct Access {
    /// Speak TLS, and trust the cluster's ca.pem
    #[arg(long, value_name = "FILE", env = Credentials::CA_VARIABLE)]
    ca: Option<PathBuf>,
    /// The file with the token [default: the token in WAVEFRONT_TOKEN]
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// Talk only to the cluster with this id, which `status` shows [default: that of the first node that answers]
    #[arg(long, value_name = "ID", env = "WAVEFRONT_CLUSTER_ID")]
    cluster_id: Option<String>,
}

impl Access {
    pub fn remote(&self, addresses: &[String]) -> Result<Vec<Remote>> {
        let wants_tls = self.token_file.is_some() || addresses.iter().any(|address| address.starts_with("https://"));
        ensure!(self.ca.is_some() || !wants_tls, "TLS and tokens need --ca with the cluster's ca.pem");
        let credentials = self.ca.as_deref().map(|ca| self.credentials(ca, None)).transpose()?;
        Ok(addresses
            .iter()
            .map(|http| Remote::new(http, credentials.clone()).pinned(self.cluster_id.clone()))
            .collect())
    }

    /// The file tells whether the cluster has TLS, and may have a token for those who give none.
    pub fn local(&self, file: &ClusterFile) -> Result<Vec<Remote>> {
        let credentials = file.ca.as_deref().map(|ca| self.credentials(ca, file.token_file.as_deref())).transpose()?;
        let cluster_id = self.cluster_id.as_ref().or(file.cluster_id.as_ref());
        Ok(file
            .nodes
            .iter()
            .map(|node| Remote::new(&node.http, credentials.clone()).pinned(cluster_id.cloned()))
            .collect())
    }

    fn credentials(&self, ca: &Path, default_file: Option<&Path>) -> Result<Credentials> {
        match (&self.token_file, std::env::var(Credentials::TOKEN_VARIABLE)) {
            (None, Ok(token)) => Ok(Credentials::new(ca, &token)?),
            (file, _) => {
                let file = file.as_deref().or(default_file);
                read_credentials(ca, file.context("this needs a token: add --token-file, or set WAVEFRONT_TOKEN")?)
            }
        }
    }
}
