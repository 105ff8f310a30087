//! Finds the machines of a very large cluster whose hosts are short of cores.
//!
//! Each node of such a machine is slow only now and then, but some of them always are. So if a small zone has had far more
//! slow nodes than the others, all its nodes are *shunned*: they count as slow for a minute.

use super::peers::Peers;
use crate::context::Context;
use crate::types::roster::Roster;
use crate::types::timeout::{LASTING_US, OPERATION_US};
use crate::types::{Micros, NodeId};
use std::cmp::Reverse;
use std::collections::BTreeMap;

/// Among fewer nodes it may be chance. A zone with more than this part of the members is a site.
const NODES_MIN: usize = 8;
const SITE_PART: usize = 8;
/// So many of its nodes have ailed within this time, and this many times the share in any zone but the worst.
const AILING_PERCENT: usize = 25;
const SPAN_US: Micros = 2 * LASTING_US;
const USUAL_RATIO: usize = 2;
/// The others must have room for the work.
const SHUNNED_PART: usize = 4;

pub fn shun_ailing(cx: &mut Context, roster: &Roster, peers: &mut Peers) {
    // Under load, chance decides who is slow.
    if !cx.bus.net.is_sparse() || cx.bus.net.slack.is_loaded() {
        return;
    }
    let mut zones = BTreeMap::<&str, Vec<NodeId>>::new();
    roster.zones().into_iter().for_each(|(zone, node)| zones.entry(zone).or_default().push(node));
    let has_ailed =
        |node: &&NodeId| peers.get(**node).and_then(|it| it.health.ailed_us).is_some_and(|us| cx.since(us) < SPAN_US);
    let percent = |nodes: &[NodeId]| 100 * nodes.iter().filter(has_ailed).count() / nodes.len();
    let mut zones = Vec::from_iter(zones.into_iter().map(|(zone, nodes)| (percent(&nodes), zone, nodes)));
    zones.sort_by_key(|&(percent, ..)| Reverse(percent));
    let least = zones.get(zones.len() / SHUNNED_PART).map_or(0, |&(usual, ..)| USUAL_RATIO * usual).max(AILING_PERCENT);
    let members = roster.members.len();
    let mut shunned = peers.all().filter(|(_, peer)| peer.health.is_shunned()).count();
    for (percent, zone, nodes) in zones.into_iter().take_while(|&(percent, ..)| percent >= least) {
        let new = nodes.iter().filter(|&&node| !peers.is_shunned(node)).count();
        if (NODES_MIN..=members / SITE_PART).contains(&nodes.len()) && SHUNNED_PART * (shunned + new) <= members {
            if new > 0 {
                cx.info("zone_slow", format!("{percent}% of the nodes in {zone} were slow of late, so cells leave it"));
                (shunned, peers.has_changed) = (shunned + new, true);
            }
            for node in nodes {
                peers.get_mut(node).into_iter().for_each(|peer| peer.health.shun_until(cx.mono_us() + OPERATION_US));
            }
        }
    }
}
