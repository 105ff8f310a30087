//! Each node's *quota* of the cells' states: its part of all memory, and of all disks, and a little more.

use super::{CellShape, Host, NodePurpose, SMALL_CLUSTER_MAX};

/// A node may have this part more than is even, so that work has a say too.
const LEEWAY_PART: u64 = 8;
/// So much on each node is no reason to move anything.
const QUOTA_BYTES_MIN: u64 = 8 << 20;
/// A cell that takes less than this part of a quota goes by its work alone.
const NEGLIGIBLE_PART: u64 = 256;
/// A move must leave the taker this part below where the giver was, so that noise moves nothing back.
const GAIN_PART: u64 = 16;
/// A node that is at its quota has this fill.
const FULL: u64 = 1 << 16;

/// Of memory and of disk.
pub(super) struct Quotas([Resource; 2]);

struct Resource {
    taken_by: fn(&CellShape) -> u64,
    /// By host. What is held counts moves as done.
    quotas: Vec<u64>,
    held: Vec<u64>,
}

impl Resource {
    fn new(
        (shapes, hosts, lanes): (&[CellShape], &[&Host], &[usize]),
        taken_by: fn(&CellShape) -> u64,
        size_of: fn(&Host) -> u64,
    ) -> Self {
        let largest = hosts.iter().map(|host| size_of(host)).fold(1, u64::max);
        let size = |host: &&Host| match size_of(host) {
            // Every wave waits for the leader, and a large cluster hardly misses its room.
            _ if host.is_leader && hosts.len() > SMALL_CLUSTER_MAX => 0,
            _ if host.purpose == NodePurpose::Tree => 0,
            0 => u128::from(largest),
            size => size.into(),
        };
        // Live nodes share the live cells' bytes, and the others share the rest.
        let side = |host: &Host| usize::from(host.purpose == NodePurpose::Live);
        let (mut sizes, mut all) = ([0; 2], [0; 2]);
        hosts.iter().filter(|host| !host.draining).for_each(|host| sizes[side(host)] += size(host));
        for (shape, &lanes) in shapes.iter().zip(lanes) {
            all[usize::from(shape.is_live && sizes[1] > 0)] += taken_by(shape) * lanes as u64;
        }
        let quota = |host: &&Host| {
            let (all, sizes): (u64, u128) = (all[side(host)], sizes[side(host)]);
            (u128::from(all + all / LEEWAY_PART) * size(host) / sizes.max(size(host)).max(1)) as u64
        };
        let quotas = hosts.iter().map(|host| quota(host).max(QUOTA_BYTES_MIN)).collect();
        Self { taken_by, quotas, held: vec![0; hosts.len()] }
    }

    /// That of a host with so many runners of the cell more, or 0 if the cell makes no difference there.
    fn fill(&self, shape: &CellShape, host: usize, more: u64) -> u64 {
        let (bytes, quota) = ((self.taken_by)(shape), self.quotas[host]);
        if bytes < quota / NEGLIGIBLE_PART { 0 } else { (self.held[host] + more * bytes) / (quota / FULL) }
    }
}

impl Quotas {
    pub fn new(shapes: &[CellShape], hosts: &[&Host], lanes: &[usize]) -> Self {
        Self([
            Resource::new((shapes, hosts, lanes), |shape| shape.state_bytes, |host| host.memory_bytes),
            Resource::new((shapes, hosts, lanes), |shape| shape.cold_bytes, |host| host.disk_bytes),
        ])
    }

    pub fn charge(&mut self, shape: &CellShape, host: usize) {
        self.0.iter_mut().for_each(|it| it.held[host] += (it.taken_by)(shape));
    }

    pub fn refund(&mut self, shape: &CellShape, host: usize) {
        self.0.iter_mut().for_each(|it| it.held[host] -= (it.taken_by)(shape));
    }

    pub fn held(&self, host: usize) -> u64 {
        self.0.iter().map(|it| it.held[host]).sum()
    }

    /// How far the host is over a quota to which the cell adds.
    pub fn excess(&self, shape: &CellShape, host: usize) -> u64 {
        self.0.iter().map(|it| it.fill(shape, host, 0)).fold(FULL, u64::max) - FULL
    }

    /// The same if it took the cell.
    pub fn excess_with(&self, shape: &CellShape, host: usize) -> u64 {
        self.0.iter().map(|it| it.fill(shape, host, 1)).fold(FULL, u64::max) - FULL
    }

    /// Whether the taker would stay within each quota, or clearly less over it than the giver is. Such moves come to an end.
    pub fn would_even_out(&self, shape: &CellShape, giver: usize, taker: usize) -> bool {
        let bound = |it: &Resource| FULL.max(it.fill(shape, giver, 0) / GAIN_PART * (GAIN_PART - 1));
        self.0.iter().all(|it| it.fill(shape, taker, 1) <= bound(it))
    }
}
