//! Which times a gathering total's kept sums tell apart.

use crate::engine::metering::periods::Calendar;
use crate::{Graph, SignalId, Sort};
use std::ops::Range;

/// The calendars of the reactors that read it, each with the times in which it does.
pub(crate) struct KeptBounds(Vec<(Range<u64>, Calendar)>);

impl KeptBounds {
    pub fn of(graph: &Graph, id: SignalId) -> Self {
        // Amounts stay where a zone's earlier rules have put them.
        let has_periods = |&&reader: &&SignalId| {
            graph.setup(reader).kind.traits.sort == Sort::Following && graph.setup(reader).zone_updates == 0
        };
        let mut calendars = Vec::new();
        for &reader in graph.readers(id).iter().filter(has_periods) {
            for wire in graph.dated().wires(reader).into_iter().filter(|wire| wire.input == id) {
                let calendar = Calendar::in_graph(graph, graph.dated(), reader);
                calendars.extend(calendar.map(|calendar| (wire.from_ms..wire.until_ms, calendar)));
            }
        }
        Self(calendars)
    }

    /// Whether the sums that lie before this time have exactly the amounts that do.
    pub fn has(&self, time_ms: u64) -> bool {
        let begins = |calendar: &Calendar| calendar.around(time_ms).is_ok_and(|period| period.start == time_ms);
        time_ms == 0 || self.0.iter().any(|(times, calendar)| times.contains(&time_ms) && begins(calendar))
    }
}
