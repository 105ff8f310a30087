//! Gives the live path its own nodes in a large cluster. `journal/live-nodes.md` has the reasons.
//!
//! *Live* cells rest on no keys. They run on a few nodes near the leader, where no other cell keeps them waiting.

use super::{CellShape, Host, far_us};
use crate::program::plan::CROWD_REACTORS;
use crate::types::NodeId;
use std::collections::BTreeMap;

/// So many in ten members may be kept from bulk work. A graph whose live reactors need over half is spread over all nodes.
const OWN_TENTHS: usize = 3;
/// Cells do not fill a node to the last reactor.
const SPARE_PART: u64 = 16;

/// The cells that a node is meant for. It runs others only if they have no better place.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum NodePurpose {
    #[default]
    Any,
    Live,
    Bulk,
    /// None, since every wave passes through it.
    Tree,
}

impl NodePurpose {
    pub fn suits(self, shape: &CellShape) -> bool {
        self == Self::Any || self == if shape.is_live { Self::Live } else { Self::Bulk }
    }
}

/// What is asked of the live nodes.
#[derive(Clone, Copy)]
pub struct LiveDemand {
    /// Of the cluster, up or not.
    pub members: usize,
    pub runners: usize,
    /// How many nodes the live cells' measured work calls for.
    pub nodes: usize,
    /// Whether bulk cells run on them too, and on the roots.
    pub is_shared: bool,
}

/// What a node runs.
#[derive(Clone, Copy, Default)]
struct Tenants {
    has_live: bool,
    bulk_bytes: Option<u64>,
}

impl Tenants {
    fn of_all(shapes: &[CellShape], assignments: &[Vec<NodeId>]) -> BTreeMap<NodeId, Self> {
        let mut all = BTreeMap::<NodeId, Self>::new();
        for (shape, nodes) in shapes.iter().zip(assignments) {
            for &node in nodes {
                let tenants = all.entry(node).or_default();
                match shape.is_live {
                    true => tenants.has_live = true,
                    false => *tenants.bulk_bytes.get_or_insert(0) += shape.bytes(),
                }
            }
        }
        all
    }

    fn are_all_live(self) -> bool {
        self.has_live && self.bulk_bytes.is_none()
    }
}

/// How many nodes run live cells and no others.
pub fn count_live_nodes(shapes: &[CellShape], assignments: &[Vec<NodeId>]) -> usize {
    Tenants::of_all(shapes, assignments).into_values().filter(|it| it.are_all_live()).count()
}

/// Sets each host's purpose, and gives the number of live nodes if there are any. Nodes keep the one that their cells show, since a large cell is dear to move.
pub fn dedicate(
    shapes: &[CellShape],
    hosts: &mut [Host],
    assignments: &[Vec<NodeId>],
    demand: LiveDemand,
) -> Option<usize> {
    let live = || shapes.iter().filter(|shape| shape.is_live);
    let runners = |shape: &CellShape| shape.runners(demand.runners.max(1));
    let reactors: u64 = live().map(|shape| u64::from(shape.reactors)).sum();
    let copies: u64 = live().map(|shape| u64::from(shape.reactors) * runners(shape) as u64).sum();
    let least =
        ((copies + copies / SPARE_PART).div_ceil(CROWD_REACTORS) as usize).max(live().map(runners).max().unwrap_or(0));
    let spared = hosts.iter().filter(|host| host.is_leader || host.is_root).count();
    let (own_max, far_us) = (demand.members * OWN_TENTHS / 10, far_us(hosts.iter()));
    let gains = shapes.iter().any(|shape| !shape.is_live && !shape.is_deduplicator)
        || hosts.iter().any(|host| host.round_trip_us > far_us);
    if reactors == 0 || 2 * least > demand.members || !gains {
        return None;
    }
    let count = demand.nodes.min(live().map(runners).sum()).max(least);
    // A cell's runners are in different zones, so one zone has no use for more than one copy's nodes.
    let zone_max = (count as u64 * reactors).div_ceil(copies) as usize;
    let tenants = Tenants::of_all(shapes, assignments);
    let mut line = Vec::from_iter(hosts.iter_mut());
    line.sort_by_cached_key(|host| {
        let own = tenants.get(&host.id).copied().unwrap_or_default();
        let is_unfit = host.is_leaving || host.round_trip_us > far_us;
        (is_unfit, !own.are_all_live(), !own.has_live, host.round_trip_us, own.bulk_bytes, host.id)
    });
    let mut in_zone = BTreeMap::<&str, usize>::new();
    let of_tree = if demand.is_shared { NodePurpose::Bulk } else { NodePurpose::Tree };
    line.extract_if(.., |host| host.is_leader || host.is_root).for_each(|host| host.purpose = of_tree);
    let (first, later): (Vec<_>, Vec<_>) = line.into_iter().partition(|host| {
        let taken = in_zone.entry(host.zone).or_default();
        *taken += 1;
        *taken <= zone_max
    });
    let own = if demand.is_shared { 0 } else { count.min(own_max.saturating_sub(spared)) };
    for (place, host) in first.into_iter().chain(later).enumerate() {
        host.purpose = match place {
            _ if place < own => NodePurpose::Live,
            _ if place < count => NodePurpose::Any,
            _ => NodePurpose::Bulk,
        };
    }
    Some(count)
}
