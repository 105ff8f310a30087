//! One entry of a scenario's fault list.

use serde::{Deserialize, Serialize};
use std::fmt;

/// Something that goes wrong, to whom, when and for how long.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// Seconds since the machines were switched on. A fault waits until the cluster has formed.
    pub at: f64,
    /// From `at` on, waits for a node to log an event of this name, and strikes at that very moment.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub on: Option<String>,
    /// Strikes this many seconds after that event instead.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub after: Option<f64>,
    #[serde(rename = "do")]
    pub action: Action,
    #[serde(default)]
    pub nodes: Target,
    /// Cuts the target down, or fills it up with other nodes, to this many.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub count: Option<Count>,
    /// Narrows a network fault to the links between `nodes` and these.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub from: Option<Target>,
    /// Seconds until the fault ends. Without it, the fault is for good.
    #[serde(default, rename = "for", skip_serializing_if = "Option::is_none")]
    pub lasts: Option<f64>,
    /// Repeats the fault at this interval, in seconds, until the traffic ends.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub every: Option<f64>,
    /// The factor of [`Action::Slow`], the share of packets that [`Action::Lossy`] hits, or the seconds of a clock jump.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub by: Option<f64>,
    /// Lets the fault take more disks than the promises cover. The cluster may then stall, but never be wrong.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub beyond_minority: bool,
    /// A wipe or a rollback takes the anchors along, as when the whole machine is set up anew or from an image.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub with_anchors: bool,
}

impl Fault {
    /// A fault that strikes once and is for good.
    pub fn new(at: f64, action: Action, nodes: Target) -> Self {
        let (on, count, from, lasts, every, by) = (None, None, None, None, None, None);
        Self {
            at,
            on,
            after: None,
            action,
            nodes,
            count,
            from,
            lasts,
            every,
            by,
            beyond_minority: false,
            with_anchors: false,
        }
    }

    pub fn lasting(self, seconds: f64) -> Self {
        Self { lasts: Some(seconds), ..self }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Action {
    /// The process dies, and its peers see their connections close.
    Kill,
    /// The machine goes silent, and what it had not synced is lost or torn.
    PowerLoss,
    /// The process dies and comes back with an empty disk.
    Wipe,
    /// The machine goes silent and comes back with an older copy of its disk.
    Rollback,
    /// Bits flip on the disk under the running node, which is restarted when the fault ends.
    Corrupt,
    /// The machine and its disk are gone for good.
    Destroy,
    /// As `Destroy`, and a new machine joins when the fault ends.
    Replace,
    /// The process stands still while its inputs queue up.
    Pause,
    /// Everything that the machine computes takes longer.
    Slow,
    DiskStall,
    DiskFull,
    /// No packet passes between the target and the rest.
    Partition,
    /// The target hears the rest but is not heard.
    Mute,
    /// The target is heard but hears nothing.
    Deafen,
    /// The target's packets, in and out, are held until the fault ends.
    Clog,
    /// The target's packets, in and out, are lost, repeated and reordered.
    Lossy,
    /// The target's connections break, and the packets on them are lost.
    Reset,
    ClockJump,
    /// `count` new machines join.
    Join,
    /// The operator drains the target.
    Drain,
    /// The operator vouches for those of the target's disks that deserve it.
    Vouch,
    /// The process dies and comes back with an older copy of its data folder. The machine stays up.
    OldCopy,
    /// Reads and appends fail, and the disk loses nothing.
    DiskError,
    /// Segments are deleted under the running node, which is restarted when the fault ends.
    RemoveFiles,
    /// Another program takes all that is free on a disk of limited size.
    DiskCrowd,
    /// As `Kill`, but a leader hands over first.
    Stop,
    /// Both of the target's clocks run at another rate. When that ends, its wall clock is set right.
    ClockSlew,
    /// The target's next start is with the next release.
    #[cfg(feature = "rehearsal")]
    InstallNext,
    #[cfg(feature = "rehearsal")]
    InstallPresent,
    /// The operator asks the target to raise the cluster's version.
    #[cfg(feature = "rehearsal")]
    FinishUpgrade,
}

impl Action {
    pub const ALL: [Action; 23] = {
        use Action::*;
        [
            Kill,
            PowerLoss,
            Wipe,
            Rollback,
            Corrupt,
            Destroy,
            Replace,
            Pause,
            Slow,
            DiskStall,
            DiskFull,
            Partition,
            Mute,
            Deafen,
            Clog,
            Lossy,
            Reset,
            ClockJump,
            Join,
            Drain,
            Vouch,
            DiskError,
            RemoveFiles,
        ]
    };

    pub(crate) fn loses_disk(self) -> bool {
        self.deceives() || matches!(self, Self::Wipe | Self::Destroy | Self::Replace)
    }

    /// Whether the damaged disk can pass for a sound one.
    pub(crate) fn deceives(self) -> bool {
        self.rots() || matches!(self, Self::Rollback | Self::OldCopy)
    }

    /// Whether the disk is damaged under the running node.
    pub(crate) fn rots(self) -> bool {
        matches!(self, Self::Corrupt | Self::RemoveFiles)
    }

    pub(crate) fn stops_process(self) -> bool {
        matches!(self, Self::Kill | Self::Stop | Self::Wipe | Self::OldCopy) || self.cuts_power()
    }

    pub(crate) fn cuts_power(self) -> bool {
        matches!(self, Self::PowerLoss | Self::Rollback | Self::Destroy | Self::Replace)
    }

    pub(crate) fn is_network(self) -> bool {
        matches!(self, Self::Partition | Self::Mute | Self::Deafen | Self::Clog | Self::Lossy | Self::Reset)
    }

    /// Whether the fault is over as soon as it has struck.
    pub(crate) fn is_instant(self) -> bool {
        #[cfg(feature = "rehearsal")]
        if matches!(self, Self::InstallNext | Self::InstallPresent | Self::FinishUpgrade) {
            return true;
        }
        matches!(self, Self::Reset | Self::Join | Self::Drain | Self::Vouch | Self::Destroy)
    }
}

impl fmt::Display for Action {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.serialize(f)
    }
}

/// Which nodes a fault hits, decided when it strikes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Target {
    #[default]
    Any,
    All,
    Leader,
    /// One node that is not the leader.
    Follower,
    /// The nodes that store whole blocks, the leader first.
    Keepers,
    /// The nodes that no fault is on, the leader and the keepers first.
    Unharmed,
    /// The node that runs the most reactors.
    Busiest,
    /// The node whose event set off the fault.
    Trigger,
    /// Written `zone a`, `zone b` and so on.
    Zone(usize),
    /// Written `n0,n3`.
    Named(Vec<usize>),
}

const PLAIN_TARGETS: [(&str, Target); 8] = [
    ("any", Target::Any),
    ("all", Target::All),
    ("leader", Target::Leader),
    ("follower", Target::Follower),
    ("keepers", Target::Keepers),
    ("unharmed", Target::Unharmed),
    ("busiest", Target::Busiest),
    ("trigger", Target::Trigger),
];

pub(crate) const ZONES_MAX: usize = 26;

pub(crate) fn zone_name(zone: usize) -> char {
    char::from(b'a' + (zone % ZONES_MAX) as u8)
}

pub(crate) fn node_name(node: usize) -> String {
    format!("n{node}")
}

pub(crate) fn node_named(name: &str) -> Option<usize> {
    name.strip_prefix('n')?.parse().ok()
}

impl TryFrom<String> for Target {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        if let Some((_, target)) = PLAIN_TARGETS.into_iter().find(|(name, _)| *name == text) {
            return Ok(target);
        }
        if let Some(&[letter @ b'a'..=b'z']) = text.strip_prefix("zone ").map(str::as_bytes) {
            return Ok(Self::Zone(usize::from(letter - b'a')));
        }
        let nodes: Option<Vec<usize>> = text.split(',').map(|name| node_named(name.trim())).collect();
        nodes.map(Self::Named).ok_or_else(|| {
            let plain = PLAIN_TARGETS.map(|(name, _)| name).join(", ");
            format!("{text:?} names no nodes: use {plain}, a zone such as \"zone b\", or names such as \"n0,n3\"")
        })
    }
}

impl From<Target> for String {
    fn from(target: Target) -> String {
        match target {
            Target::Zone(zone) => format!("zone {}", zone_name(zone)),
            Target::Named(nodes) => nodes.into_iter().map(node_name).collect::<Vec<_>>().join(","),
            plain => PLAIN_TARGETS.into_iter().filter(|(_, target)| *target == plain).map(|(name, _)| name).collect(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case", expecting = "a number, \"minority\" or \"majority\"")]
pub enum Count {
    /// The largest minority.
    Minority,
    /// The smallest majority.
    Majority,
    #[serde(untagged)]
    Exactly(usize),
}

impl Count {
    pub(crate) fn of(self, nodes: usize) -> usize {
        match self {
            Self::Minority => nodes.saturating_sub(1) / 2,
            Self::Majority => nodes / 2 + 1,
            Self::Exactly(count) => count,
        }
    }
}
