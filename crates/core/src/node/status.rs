//! Describes the cluster from what this node knows.

use crate::context::Context;
use crate::protocol::quarantine::{Extent, Quarantine};
use crate::protocol::view::{ClusterState, Footing};
use crate::types::roster::{Member, Role, Roster, Standing};
use crate::types::{EvictedStatus, NodeId, NodeStatus, QuarantineStatus, Status};
use std::collections::BTreeMap;
use wavefront_graph::{BarredKeys, Graph};

/// This node's own.
#[derive(Clone, Copy)]
pub struct Disk {
    pub footing: Footing,
    pub is_failing: bool,
}

/// Those that have failed only for an earlier time, each once.
fn barred_prices(quarantines: &[Quarantine], graph: &Graph) -> Vec<QuarantineStatus> {
    let mut barred = BTreeMap::new();
    for quarantine in quarantines {
        for bar in quarantine.running_prices(graph) {
            let status = QuarantineStatus {
                reactor: bar.price.clone().unwrap_or_default(),
                key: if let BarredKeys::One(key) = bar.keys { Some(key) } else { None },
                parts: if let BarredKeys::Parts(parts) = &bar.keys { Some([parts.start, parts.end - 1]) } else { None },
                from_wave: quarantine.from,
                withheld_through_wave: quarantine.is_withheld().then_some(quarantine.logged),
                cause: format!("it is barred from bills, since {}", quarantine.cause),
            };
            barred.entry(status.subject()).or_insert(status);
        }
    }
    barred.into_values().collect()
}

/// `cluster_state` is given only while this node and its leader hear each other.
pub fn describe(cx: &Context, roster: &Roster, disk: Disk, cluster_state: Option<&ClusterState>) -> Status {
    let is_up = |id| {
        cluster_state
            .map_or(id == cx.me, |it| it.view.is_up(id) && (id == cx.me || it.view.footing(id) > Footing::Unheard))
    };
    let warnings = cluster_state.map(|cluster_state| cluster_state.view.warnings.clone()).unwrap_or_default();
    // Every row is the leader's word, which this node can only lower for itself, by what it has yet to report.
    let is_failing = |id| warnings.failing_disks.contains(&id) || (id == cx.me && disk.is_failing);
    let footing = |id| {
        let told = cluster_state.map(|cluster_state| cluster_state.view.footing(id)).unwrap_or_default();
        if id == cx.me { told.min(disk.footing) } else { told }
    };
    let votes = |member: &Member| {
        let is_saved = cluster_state.is_some_and(|cluster_state| cluster_state.marks.saved >= member.joined);
        // The roster that follows an eviction may have no use for that vote.
        let is_wanted = member.role == Role::Full || (member.role == Role::Leaving && member.draining);
        is_saved && is_wanted && member.standing == Standing::Voter && footing(member.id) > Footing::Voteless
    };
    // Whoever replaces disks takes the next once this one is a replica, so by then it must have its history back.
    let is_replica = |member: &Member| votes(member) && footing(member.id) == Footing::Whole && !is_failing(member.id);
    let mut cells = BTreeMap::<NodeId, (Vec<u32>, usize)>::new();
    if let Some(ClusterState { view, program, .. }) = cluster_state {
        for ((cell, assignments), part) in (0..).zip(&view.assignments).zip(&program.cells) {
            for &node in assignments {
                let (ids, reactors) = cells.entry(node).or_default();
                ids.push(cell);
                *reactors += part.reactors as usize;
            }
        }
    }
    let node = |member: &Member| {
        let (cells, reactors) = cells.remove(&member.id).unwrap_or_default();
        NodeStatus {
            name: member.profile.name.clone(),
            id: member.id.to_hex(),
            http: member.profile.http.clone(),
            zone: member.profile.zone.clone(),
            release: member.release.clone(),
            up: is_up(member.id),
            votes: votes(member),
            has_joined: member.has_joined(),
            replica: is_replica(member),
            keeper: cluster_state.is_some_and(|cluster_state| cluster_state.view.keepers.contains(&member.id)),
            draining: member.draining,
            disk_failing: is_failing(member.id),
            memory: warnings.short_of_memory.get(&member.id).copied().unwrap_or_default(),
            clock_wrong: warnings.wrong_clocks.contains(&member.id),
            reactors,
            cells,
        }
    };
    let mut nodes: Vec<NodeStatus> = roster.members.iter().map(node).collect();
    nodes.sort_by(|a, b| (a.name.len(), &a.name).cmp(&(b.name.len(), &b.name)));
    let quarantined = cluster_state.into_iter().flat_map(|ClusterState { view, marks, program, .. }| {
        // One that is not saved yet may be lost with its leader.
        let saved = &view.quarantines[..view.quarantines.partition_point(|it| it.logged <= marks.saved)];
        // A later quarantine of the same reactor reaches further back.
        let stands = |&(place, it): &(usize, &Quarantine)| {
            let is_same = |later: &Quarantine| (&later.reactor, later.extent()) == (&it.reactor, it.extent());
            it.stands() && !saved[place + 1..].iter().any(|later| later.stands() && is_same(later))
        };
        let stopped = saved.iter().enumerate().filter(stands).map(|(_, quarantine)| QuarantineStatus {
            reactor: quarantine.reactor.clone(),
            key: quarantine.key(),
            parts: if let Extent::Parts { indexes, .. } = quarantine.extent() {
                Some([indexes.start, indexes.end - 1])
            } else {
                None
            },
            from_wave: quarantine.from,
            withheld_through_wave: quarantine.is_withheld().then_some(quarantine.logged),
            cause: quarantine.cause.to_string(),
        });
        stopped.chain(barred_prices(saved, program.graph()))
    });
    let parts = cluster_state.map_or(&[][..], |cluster_state| &cluster_state.program.cells);
    let assignments = cluster_state.into_iter().flat_map(|cluster_state| &cluster_state.view.assignments);
    let (sinks_at_risk, sinks_without_history) = warnings.sinks(cluster_state.map_or(0, |it| it.marks.history));
    Status {
        reactors: cluster_state.map_or(0, |it| it.program.graph().len() - it.program.graph().source_count()),
        cells: parts.len(),
        cluster_version: Some(cx.bus.version()),
        cells_without_twin: assignments
            .filter(|assignments| assignments.iter().filter(|&&node| is_up(node)).count() < 2)
            .count(),
        leader: cluster_state
            .and_then(|cluster_state| roster.member(cluster_state.view.leader))
            .map(|leader| leader.profile.name.clone()),
        can_lose: roster.spare(|_, member| is_replica(member)).unwrap_or(0),
        nodes,
        evicted: roster.undismissed().map(EvictedStatus::from).collect(),
        lost_stripes: warnings.lost_stripes,
        sinks_at_risk,
        sinks_without_history,
        quarantined: quarantined.collect(),
        ..Status::default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use wavefront_graph::{Kinds, Level, PriceBar, Reactor, Result, View, Wave};

    #[derive(Default, serde::Serialize, serde::Deserialize)]
    struct Same;

    impl Reactor for Same {
        type Inputs = Level<i64>;
        type Output = i64;
        type Params = ();

        fn react(&mut self, input: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
            input.value()
        }
    }

    #[test]
    fn a_barred_price_is_listed_once_and_until_it_is_replaced() {
        let bar = PriceBar::new("price", "same", BarredKeys::All);
        let of = |bill: &str| {
            Quarantine::new(bill.into(), 5, 9, format!("{bar} hung").into(), false).barring(vec![bar.clone()])
        };
        let listed = |kind| {
            let spec = serde_json::json!({"sources": [{"name": "spot"}],
                "reactors": [{"name": "price", "kind": kind, "inputs": ["spot"]}]});
            let graph = Graph::new(&serde_json::from_value(spec).unwrap(), &Kinds::standard().kind::<Same>("same"));
            Vec::from_iter(barred_prices(&[of("one"), of("other")], &graph.unwrap()).iter().map(|it| it.subject()))
        };
        assert_eq!((listed("same"), listed("max")), (vec!["price".into()], vec![]));
    }

    #[test]
    fn so_is_one_that_version_4_has_barred_by_its_kind() {
        let spec = serde_json::json!({"sources": [{"name": "spot"}, {"name": "use", "merge": "sum"}], "reactors": [
            {"name": "price", "kind": "same", "inputs": ["spot"]}, {"name": "other", "kind": "same", "inputs": ["spot"]},
            {"name": "bill", "kind": "bill", "inputs": ["price", "use"]}]});
        let graph = Graph::new(&serde_json::from_value(spec).unwrap(), &Kinds::standard().kind::<Same>("same"));
        let old = Quarantine::new("bill".into(), 5, 9, "the price kind \"same\" hung".into(), false);
        assert_eq!(Vec::from_iter(barred_prices(&[old], &graph.unwrap()).iter().map(|it| it.subject())), ["price"]);
    }
}
