//! The JSON files in a local cluster's folder.

use crate::whole_file::{self, Readers};
use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::fs;
use std::path::{Path, PathBuf};

/// `cluster.json`, which exists while the cluster runs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterFile {
    pub nodes: Vec<NodeEntry>,
    /// So that a file which outlives its cluster leads to no other.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cluster_id: Option<String>,
    /// With TLS: the certificate for clients to trust.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ca: Option<PathBuf>,
    /// With keys of the cluster's own making: the file with an admin's token.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub token_file: Option<PathBuf>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeEntry {
    pub name: String,
    pub pid: u32,
    pub http: String,
    pub dir: PathBuf,
    /// Starts this node again, whatever is in `dir`. It never founds a cluster.
    pub command: Vec<String>,
}

impl ClusterFile {
    pub fn path(dir: &Path) -> PathBuf {
        dir.join("cluster.json")
    }

    pub fn load(dir: &Path) -> Result<Self> {
        read_json(&Self::path(dir))
            .with_context(|| format!("no cluster runs in {}: start one with `up`", dir.display()))
    }
}

pub(super) fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let read = || -> Result<T> { Ok(serde_json::from_slice(&fs::read(path)?)?) };
    read().with_context(|| format!("cannot read {}", path.display()))
}

pub(super) fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    whole_file::write(path, Readers::AsUmaskAllows, &serde_json::to_vec_pretty(value)?)
}
