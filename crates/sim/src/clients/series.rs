//! Visits that ask for the series of a signal that rests on keys.

use super::visits::Visit;
use super::{Call, Clients, Purpose, Response, VISITOR};
use crate::check::{Asked, Tabled};
use crate::report::Promise;
use crate::time::unix_ms;
use crate::world::ClientEnv;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use wavefront_core::history::{Finding, Inquiry};
use wavefront_core::{Refusal, Reply};
use wavefront_graph::SignalId;
use wavefront_workload::KeyedTraffic;

const HOUR_MS: u64 = 3_600_000;
const KEYS_ASKED: u64 = 16;

impl Clients<'_> {
    /// One of the first keys that the traffic has.
    pub(super) fn draw_key(&mut self, signal: SignalId) -> Option<u64> {
        let keys = KeyedTraffic::keys(self.scenario.traffic.keys.min(KEYS_ASKED));
        self.setup.graph.space(signal).and_then(|_| keys.choose(&mut self.random))
    }

    pub(super) fn draw_series(&mut self, env: &ClientEnv) -> Option<(Call, Visit)> {
        let graph = &self.setup.graph;
        let is_level = self.scenario.clients.levels > 0.0 && self.random.random_bool(self.scenario.clients.levels);
        let has_series = |&id: &SignalId| match is_level {
            true => graph.is_computed_level(id) && graph.obstacle_to_series(id).is_none(),
            false => graph.is_source(id) || graph.is_total(id) || graph.kind(id) == "close",
        };
        let id = graph.ids().filter(|&id| graph.rests_on_keys(id)).filter(has_series).choose(&mut self.random)?;
        let (signal, is_total) = (graph.name(id).into(), graph.is_total(id));
        let (key, random) = (self.draw_key(id), &mut self.random);
        let from_ms = unix_ms(0) - random.random_range(0..150) * HOUR_MS + [0, 0, 77_777].choose(random)?;
        let asked = Asked {
            signal,
            key: key.filter(|_| random.random()),
            times: from_ms..from_ms + random.random_range(1..300) * HOUR_MS,
            step_ms: *[None, Some(HOUR_MS), Some(24 * HOUR_MS), Some(5_000_000)][usize::from(is_level)..]
                .choose(random)
                .filter(|_| is_total || is_level)
                .unwrap_or(&None),
        };
        let tabled = Tabled { at: 0, node: 0, asked: asked.clone(), wave: env.ledger.heard, pages: vec![] };
        Some((Call::Series(asked), Visit::Series(Box::new(tabled))))
    }

    /// Until the first answer, the visit's wave is the oldest that may be given.
    pub(super) fn on_series_answered(
        &mut self,
        env: &mut ClientEnv,
        mut tabled: Tabled,
        node: usize,
        response: Response,
    ) {
        match response {
            Response::Lost
            | Response::Reply(Reply::Refused(
                Refusal::Unavailable(_) | Refusal::Overloaded | Refusal::TooManyReaders,
            )) => {}
            Response::Reply(Reply::Refused(refusal)) if tabled.pages.is_empty() && self.is_overtaken(&refusal) => {}
            Response::Reply(Reply::Found(Finding::Scanned(scanned)))
                if scanned.wave == tabled.wave || (scanned.wave > tabled.wave && tabled.pages.is_empty()) =>
            {
                env.ledger.on_wave(env.stage, scanned.wave, scanned.time_ms);
                tabled.pages.extend(scanned.rows().map(|page| page.expect("a node's rows can be read")));
                let tabled = Tabled { at: env.stage.now, node, wave: scanned.wave, ..tabled };
                let Some(scan) = scanned.more else {
                    env.stage.counters.add("series_read");
                    let graph = &self.setup.graph;
                    if graph.find(&tabled.asked.signal).is_some_and(|id| graph.is_computed_level(id)) {
                        env.stage.counters.add("level_read");
                    }
                    return env.ledger.series.push(tabled);
                };
                let purpose = Purpose::Visit(Visit::Series(Box::new(tabled)));
                self.call(env, VISITOR, node, Call::Inquire(Inquiry::GoOn(scan)), purpose);
            }
            response => {
                env.stage.violate(Promise::InOrder, format!("n{node} answered {:?} with \"{response}\"", tabled.asked));
            }
        }
    }
}
