//! What a scenario may ask for.

use super::fault::ZONES_MAX;
use super::{Action, Count, Fault, Scenario, Target, zone_name};
use crate::Error;

/// Beyond this, clocks are not "right" and nothing is promised about wave time. Use a clock jump.
pub(crate) const SKEW_MS_MAX: u32 = 400;
const NODES_MAX: f64 = 2_000.0;
const SECONDS_MAX: f64 = 86_400.0;
const DELAY_MS_MAX: f64 = 60_000.0;
const CLOCK_JUMP_S_MAX: f64 = 1e9;

fn within(name: &str, value: f64, least: f64, most: f64) -> Result<(), String> {
    match (least..=most).contains(&value) {
        true => Ok(()),
        false => Err(format!("{name} is {value}, but must be from {least} to {most}")),
    }
}

impl Scenario {
    /// Refuses values that make no sense, by name.
    pub fn check(&self) -> Result<(), Error> {
        self.check_values().map_err(Error::Scenario)?;
        for (fault, number) in self.faults.iter().zip(1..) {
            let in_fault = |cause| Error::Scenario(format!("fault {number} ({}): {cause}", fault.action));
            self.check_fault(fault).map_err(in_fault)?;
        }
        Ok(())
    }

    fn check_values(&self) -> Result<(), String> {
        let Self { graph, traffic, clients, links, machines, .. } = self;
        let storm = traffic.storm.iter().flat_map(|storm| {
            let span = [("traffic.storm.at", storm.at), ("traffic.storm.for", storm.lasts)];
            span.map(|(name, value)| (name, value, 0.0, SECONDS_MAX)).into_iter().chain([(
                "traffic.storm.times",
                storm.times,
                1.0,
                1_000.0,
            )])
        });
        let hangs = graph.hanging_at.iter().map(|&at| ("graph.hanging_at", at, 0.0, SECONDS_MAX));
        let hangs =
            hangs.chain(graph.hanging_keys_at.iter().map(|&at| ("graph.hanging_keys_at", at, 0.0, SECONDS_MAX)));
        let hangs = hangs.chain(graph.differing_at.iter().map(|&at| ("graph.differing_at", at, 0.0, SECONDS_MAX)));
        let hangs = hangs.chain(graph.erring.iter().map(|it| ("graph.erring.at", it.at, 0.0, SECONDS_MAX)));
        let hangs = hangs.chain(graph.unsavable_at.iter().map(|&at| ("graph.unsavable_at", at, 0.0, SECONDS_MAX)));
        let times = hangs.chain(graph.changes.iter().map(|change| ("graph.changes.at", change.at, 0.0, self.seconds)));
        let times =
            times.chain(graph.changes.iter().filter_map(|it| Some(("graph.changes.from", it.from?, -1e8, 1e8))));
        let values = [
            ("nodes", self.nodes as f64, 1.0, NODES_MAX),
            ("zones", self.zones as f64, 1.0, ZONES_MAX as f64),
            ("seconds", self.seconds, 0.0, SECONDS_MAX),
            ("graph.reactors", graph.reactors as f64, 1.0, 1e6),
            ("graph.retain_days", graph.retain_days.into(), 1.0, 36_500.0),
            ("graph.failing_by_key", graph.failing_by_key as f64, 0.0, 1e3),
            ("graph.keyed", graph.keyed as f64, 0.0, 1e3),
            ("graph.invoices", graph.invoices as f64, 0.0, 1e3),
            ("graph.formulas", graph.formulas as f64, 0.0, 1e3),
            ("graph.latches", graph.latches as f64, 0.0, 1e3),
            ("graph.panicking", graph.panicking as f64, 0.0, 1e3),
            ("traffic.updates_per_s", traffic.updates_per_s, 0.0, 1e8),
            ("traffic.batch", traffic.batch as f64, 1.0, wavefront_core::BATCH_UPDATES_MAX as f64 - 1.0),
            ("traffic.writers", traffic.writers as f64, 1.0, 1e5),
            ("traffic.keys", traffic.keys as f64, 1.0, 1e18),
            ("graph.chunk_bytes", graph.chunk_bytes.unwrap_or(32) as f64, 32.0, 1e6),
            ("traffic.odd", traffic.odd, 0.0, 1.0),
            ("traffic.days_per_s", traffic.days_per_s, 0.0, 100.0),
            ("machines.file_ms", machines.file_ms, 0.0, SECONDS_MAX * 1e3),
            ("traffic.intervals", traffic.intervals, 0.0, 1.0),
            ("traffic.estimates", traffic.estimates, 0.0, 1.0),
            ("traffic.exchanges", traffic.exchanges, 0.0, 1.0),
            ("traffic.dated", traffic.dated, 0.0, 1.0),
            ("clients.sinks", clients.sinks as f64, 0.0, 1e4),
            ("clients.rewinding", clients.rewinding as f64, 0.0, 1e4),
            ("clients.named", clients.named as f64, 0.0, 1e3),
            ("clients.crowd", clients.crowd as f64, 0.0, 1e4),
            ("clients.visits_per_s", clients.visits_per_s, 0.0, 1e4),
            ("clients.scans", clients.scans, 0.0, 1.0),
            ("clients.levels", clients.levels, 0.0, 1.0),
            ("clients.pipelined", clients.pipelined, 0.0, 1.0),
            ("clients.at_leader", clients.at_leader, 0.0, 1.0),
            ("clients.delay_ms", clients.delay_ms, 0.0, DELAY_MS_MAX),
            ("the start of links.delay_ms", links.delay_ms[0], 0.0, DELAY_MS_MAX),
            ("the end of links.delay_ms", links.delay_ms[1], links.delay_ms[0], DELAY_MS_MAX),
            ("links.jitter_ms", links.jitter_ms, 0.0, DELAY_MS_MAX),
            ("links.loss", links.loss, 0.0, 1.0),
            ("links.mbit_s", links.mbit_s as f64, 1.0, 1e9),
            ("machines.packet_us", machines.packet_us.into(), 0.0, 1e6),
            ("machines.byte_ns", machines.byte_ns.into(), 0.0, 1e6),
            ("machines.dial_us", machines.dial_us.into(), 0.0, 1e6),
            ("machines.host_cores", machines.host_cores.unwrap_or(1) as f64, 1.0, 1e3),
            ("machines.stall_every_s", machines.stall_every_s, 0.001, SECONDS_MAX),
            ("the start of machines.stall_ms", machines.stall_ms[0], 0.0, DELAY_MS_MAX),
            ("the end of machines.stall_ms", machines.stall_ms[1], machines.stall_ms[0], machines.stall_every_s * 1e3),
            ("machines.cores", machines.cores as f64, 1.0, 1e3),
            ("the start of machines.sync_ms", machines.sync_ms[0], 0.0, DELAY_MS_MAX),
            ("the end of machines.sync_ms", machines.sync_ms[1], machines.sync_ms[0], DELAY_MS_MAX),
            ("machines.disk_mb_s", machines.disk_mb_s as f64, 1.0, 1e9),
            ("machines.takeover_ms", machines.takeover_ms as f64, 0.0, SECONDS_MAX * 1e3),
            ("machines.skew_ms", machines.skew_ms.into(), 0.0, SKEW_MS_MAX.into()),
            ("machines.drift_ppm", machines.drift_ppm.into(), 0.0, 1e5),
            ("settings.runners", self.settings.runners as f64, 1.0, NODES_MAX),
            ("settings.reactor_timeout_ms", self.settings.reactor_timeout_ms as f64, 1.0, SECONDS_MAX * 1e3),
        ];
        let round_trips = links.zone_round_trips_ms.iter().flatten();
        let round_trips = round_trips.map(|&ms| ("links.zone_round_trips_ms", ms, 0.0, DELAY_MS_MAX));
        values
            .into_iter()
            .chain(round_trips)
            .chain(storm)
            .chain(times)
            .try_for_each(|(name, value, a, b)| within(name, value, a, b))
    }

    fn check_fault(&self, fault: &Fault) -> Result<(), String> {
        within("at", fault.at, 0.0, self.seconds)?;
        within("after", fault.after.unwrap_or(0.0), 0.0, SECONDS_MAX)?;
        within("for", fault.lasts.unwrap_or(0.0), 0.0, SECONDS_MAX)?;
        within("every", fault.every.unwrap_or(1.0), 0.01, SECONDS_MAX)?;
        if let Some(Count::Exactly(count)) = fault.count {
            within("count", count as f64, 1.0, NODES_MAX)?;
        }
        match (fault.action, fault.by) {
            (_, None) => {}
            (Action::Slow, Some(by)) => within("by", by, 1.0, 1e6)?,
            (Action::Lossy, Some(by)) => within("by", by, 0.0, 1.0)?,
            (Action::ClockJump, Some(by)) => within("by", by, -CLOCK_JUMP_S_MAX, CLOCK_JUMP_S_MAX)?,
            (Action::ClockSlew, Some(by)) => within("by", by, -0.1, 0.1)?,
            _ => return Err("`by` goes only with slow, lossy, clock-jump and clock-slew".into()),
        }
        if fault.from.is_some() && !fault.action.is_network() {
            return Err("`from` goes only with faults of the network".into());
        }
        if fault.after.is_some() && fault.on.is_none() {
            return Err("`after` needs `on`, with an event's name".into());
        }
        if fault.with_anchors && !matches!(fault.action, Action::Wipe | Action::Rollback) {
            return Err("`with_anchors` goes only with wipe and rollback".into());
        }
        if fault.lasts.is_some() && fault.action.is_instant() {
            return Err("this fault has no end, so it takes no `for`".into());
        }
        let grows = self.faults.iter().any(|fault| matches!(fault.action, Action::Join | Action::Replace));
        std::iter::once(&fault.nodes).chain(&fault.from).try_for_each(|target| match target {
            Target::Trigger if fault.on.is_none() => Err("a trigger needs `on`, with an event's name".into()),
            Target::Zone(zone) if *zone >= self.zones => Err(format!("there is no zone {}", zone_name(*zone))),
            Target::Named(nodes) if !grows => match nodes.iter().find(|&&node| node >= self.nodes) {
                Some(node) => Err(format!("there is no n{node} among {} nodes, which count from n0", self.nodes)),
                None => Ok(()),
            },
            _ => Ok(()),
        })
    }
}
