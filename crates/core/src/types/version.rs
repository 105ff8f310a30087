//! One number decides how a cluster's nodes speak, write and compute. A release has two at most, so that its nodes can
//! join those of the release before, one by one.

use serde::{Deserialize, Serialize};
use std::fmt;
use wavefront_graph::{Graph, Kinds, RuleSet};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version(pub u8);

impl Version {
    /// What a node says of itself while its folder is of a version that it does not speak. Any later version would
    /// prove a raise to the members that still run the old release, and end them.
    pub(crate) const UNRAISED: Self = Self(0);
    /// Earlier releases had no cluster version, and `past` reads their formats.
    pub(crate) const FIRST: Self = Self(4);
    pub(crate) const FIVE: Self = Self(5);
    pub(crate) const SIX: Self = Self(6);
    pub(crate) const SEVEN: Self = Self(7);
    /// Clusters of earlier versions speak this one until their first leader has raised them to the newest.
    pub(crate) const OLDEST_SPOKEN: Self = Self(RuleSet::OLDEST_SPOKEN.number());
    /// The last whose bytes this build can read.
    pub(crate) const LAST: Self = Self(if cfg!(feature = "rehearsal") { 8 } else { 7 });

    /// That of a cluster whose log has this graph in force.
    pub(crate) fn of(graph: &Graph) -> Self {
        Self(graph.rule_set().number()).max(Self::OLDEST_SPOKEN)
    }

    /// Appends a message, a record or an archive's section in this version's form.
    pub(crate) fn encode_onto(self, value: &impl Serialize, bytes: Vec<u8>) -> Vec<u8> {
        #[cfg(feature = "rehearsal")]
        if self == Self::LAST {
            return super::encode_onto(&("a new field", value), bytes);
        }
        super::encode_onto(value, bytes)
    }

    /// Gives the value in its present form, and the bytes after it.
    pub(crate) fn take<'a, T: Deserialize<'a>>(self, bytes: &'a [u8]) -> Option<(T, &'a [u8])> {
        match self {
            Self::UNRAISED | Self::FIRST | Self::FIVE | Self::SIX | Self::SEVEN => {
                postcard::take_from_bytes(bytes).ok()
            }
            #[cfg(feature = "rehearsal")]
            Self::LAST => postcard::take_from_bytes(bytes.strip_prefix(b"\x0ba new field")?).ok(),
            _ => None,
        }
    }
}

impl Default for Version {
    fn default() -> Self {
        Self::FIRST
    }
}

impl fmt::Display for Version {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(out)
    }
}

/// The Wavefront that a node runs, with the cluster versions that it can be a member at.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    pub name: String,
    pub oldest: Version,
    pub newest: Version,
}

impl Release {
    pub(crate) fn of(kinds: &Kinds) -> Self {
        let [oldest, newest] = kinds.rule_sets().map(|rule_set| Version(rule_set.number()));
        Self { name: env!("CARGO_PKG_VERSION").into(), oldest, newest }
    }

    pub fn has(&self, version: Version) -> bool {
        (self.oldest..=self.newest).contains(&version)
    }

    /// An error tells why the node cannot be in a cluster of this version.
    pub(crate) fn check(&self, node: &str, cluster: Version) -> Result<(), String> {
        let (fault, remedy) = match cluster {
            _ if cluster > self.newest => ("old", "start it with a newer program"),
            _ if cluster < self.oldest => ("new", "first upgrade the cluster with the release before"),
            _ => return Ok(()),
        };
        Err(format!("{node} is too {fault} for a cluster at version {cluster}. It runs {self}: {remedy}"))
    }
}

impl fmt::Display for Release {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { name, oldest, newest } = self;
        match oldest == newest {
            true => write!(out, "{name} (version {newest})"),
            false => write!(out, "{name} (versions {oldest} and {newest})"),
        }
    }
}
