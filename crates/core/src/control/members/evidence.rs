//! What the leader logs of a verdict, so that a wrong one can be traced to the node, its link or its root.

use crate::context::Context;
use crate::health::{Detector, Symptoms};
use crate::protocol::message::Report;
use crate::types::{Micros, NodeId};

fn address(cx: &Context, node: NodeId) -> &str {
    cx.bus.net.address(node).unwrap_or("a node")
}

pub fn of_silence(cx: &Context, node: NodeId, health: &Detector, symptoms: Symptoms) -> String {
    let net = &cx.bus.net;
    let packet = net.heard_us(node).map_or("no packet".into(), |us| format!("a packet {} ms ago", cx.since(us) / 1000));
    format!(
        "{} has answered no heartbeat of the last {} ms, with {} ms allowed for load; its link {} and brought {packet}; \
         before, its answers were {} ms late and its timers {} ms",
        address(cx, node),
        cx.since(health.alive_us) / 1000,
        net.slack.load_us() / 1000,
        if net.is_stalled(node) { "is stalled" } else { "flows" },
        health.lateness_us() / 1000,
        symptoms.lateness_us() / 1000,
    )
}

/// Late timers mean that the node stood still, and its own log then says why.
pub fn of_answer(cx: &Context, node: NodeId, silent_us: Micros, report: &Report) -> String {
    format!(
        "{} was only silent, for {} ms; its answer waited {} ms there and {} ms on the way, and its timers are {} ms late",
        address(cx, node),
        silent_us / 1000,
        report.held_us / 1000,
        cx.since(report.echo_us).saturating_sub(report.held_us) / 1000,
        report.symptoms.lateness_us() / 1000,
    )
}
