//! Visits that read all keys of some signals, page by page.

use super::visits::Visit;
use super::{Call, Clients, Purpose, Response, VISITOR};
use crate::check::Scan;
use crate::report::Promise;
use crate::world::ClientEnv;
use rand::Rng;
use rand::seq::IteratorRandom;
use std::sync::Arc;
use wavefront_core::history::{Finding, Inquiry};
use wavefront_core::{Refusal, Reply};

impl Clients<'_> {
    /// Of a signal with `per` and any others.
    pub(super) fn scan_by_chance(&mut self, env: &mut ClientEnv, node: usize) {
        let (graph, random) = (&self.setup.graph, &mut self.scan_random);
        let is_due = random.random_bool(self.scenario.clients.scans);
        let Some(keyed) = graph.parted_ids().filter(|&id| is_due && graph.space(id).is_some()).choose(random) else {
            return;
        };
        let signals = graph.ids().filter(|&id| id == keyed || random.random_ratio(1, 6));
        let names: Arc<[String]> = signals.map(|id| graph.name(id).into()).collect();
        let scan = Scan { at: 0, node, names: names.clone(), wave: env.ledger.heard, values: vec![] };
        self.call(env, VISITOR, node, Call::Scan(names), Purpose::Visit(Visit::Scan(scan)));
    }

    /// Until the first answer, the visit has no time, and its wave is the oldest that may be given.
    pub(super) fn on_scan_answered(&mut self, env: &mut ClientEnv, mut scan: Scan, response: Response) {
        match response {
            Response::Lost
            | Response::Reply(Reply::Refused(
                Refusal::Unavailable(_) | Refusal::Overloaded | Refusal::TooManyReaders,
            )) => {}
            Response::Reply(Reply::Refused(refusal)) if scan.at == 0 && self.is_overtaken(&refusal) => {}
            Response::Reply(Reply::Found(Finding::Scanned(scanned)))
                if scanned.wave == scan.wave || (scanned.wave > scan.wave && scan.at == 0) =>
            {
                env.ledger.on_wave(env.stage, scanned.wave, scanned.time_ms);
                scan.values.extend(scanned.values().flatten());
                (scan.at, scan.wave) = (env.stage.now, scanned.wave);
                let Some(more) = scanned.more else {
                    env.stage.counters.add("keys_scanned");
                    return env.ledger.scans.push(scan);
                };
                self.call(
                    env,
                    VISITOR,
                    scan.node,
                    Call::Inquire(Inquiry::GoOn(more)),
                    Purpose::Visit(Visit::Scan(scan)),
                );
            }
            response => {
                let message = format!("n{} answered a scan of {:?} with \"{response}\"", scan.node, scan.names);
                env.stage.violate(Promise::InOrder, message);
            }
        }
    }
}
