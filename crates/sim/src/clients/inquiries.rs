//! Visits that ask about the past: explanations, and archives whose pages each come from another node.

use super::visits::Visit;
use super::{Call, Clients, Purpose, Response, VISITOR};
use crate::check::{Explained, Exported};
use crate::report::Promise;
use crate::time::{Micros, SECOND};
use crate::world::ClientEnv;
use rand::Rng;
use rand::seq::IteratorRandom;
use std::sync::Arc;
use wavefront_core::history::{Explanation, Finding, Inquiry, Page};
use wavefront_core::{Refusal, Reply, Wave};

/// Each archive is replayed after the run, so there are few, and they are spread over it.
const ARCHIVE_EVERY: Micros = 2 * SECOND;
const ARCHIVES_MAX: Micros = 8;
const PAGE_ATTEMPTS_MAX: u32 = 8;

#[derive(Clone)]
pub(super) struct Errand {
    /// The first request, and the one that is open.
    first: Inquiry,
    open: Inquiry,
    /// The newest wave that had been heard of at the start.
    heard: Wave,
    pages: Vec<u8>,
    attempts: u32,
}

impl Clients<'_> {
    pub(super) fn draw_inquiry(&mut self, env: &ClientEnv) -> Option<(Call, Visit)> {
        let (wave, heard) = (Some(self.draw_old_wave(env)).filter(|&wave| wave > 0)?, env.ledger.heard);
        let drawn = self.setup.graph.ids().choose(&mut self.random)?;
        let signal = self.setup.graph.name(drawn).into();
        let key = self.draw_key(drawn);
        let has_room = (env.ledger.archives.len() as Micros) < (env.stage.now / ARCHIVE_EVERY).min(ARCHIVES_MAX);
        let first = match self.random.random_range(0..10) {
            0 if has_room => Inquiry::Backup(Default::default()),
            1 | 2 if has_room => {
                let (after, to) =
                    (self.random.random_bool(0.7).then_some(wave), self.random.random_range(wave..=heard));
                Inquiry::Export { after, to: after.and(self.random.random_bool(0.5).then_some(to)) }
            }
            0..4 => Inquiry::ExplainLast { signal, key, through: None },
            4 => Inquiry::ExplainLast { signal, key, through: Some(wave) },
            5..8 => Inquiry::Explain { signal, key, wave },
            _ => {
                let time_ms = env.ledger.time_near(wave)? + self.random.random_range(0..3) * 20;
                env.ledger.waves_around(time_ms).map(|_| Inquiry::WaveAt(time_ms))?
            }
        };
        let errand = Errand { open: first.clone(), first, heard, pages: vec![], attempts: 0 };
        Some((Call::Inquire(errand.open.clone()), Visit::Inquire(Box::new(errand))))
    }

    pub(super) fn on_inquiry_answered(
        &mut self,
        env: &mut ClientEnv,
        mut errand: Errand,
        node: usize,
        response: Response,
    ) {
        match (response, &errand.first) {
            (
                Response::Lost
                | Response::Reply(Reply::Refused(
                    Refusal::Unavailable(_) | Refusal::Overloaded | Refusal::TooManyReaders,
                )),
                _,
            ) => {
                if !errand.pages.is_empty() && errand.attempts < PAGE_ATTEMPTS_MAX {
                    self.go_on(env, Errand { attempts: errand.attempts + 1, ..errand });
                }
            }
            (Response::Reply(Reply::Refused(Refusal::HistoryGone { oldest })), first) => {
                let after = match *first {
                    Inquiry::Explain { wave, .. } | Inquiry::ExplainLast { through: Some(wave), .. } => wave - 1,
                    Inquiry::WaveAt(time_ms) => env.ledger.waves_around(time_ms).map_or(0, |waves| waves.start),
                    Inquiry::Export { after: Some(wave), .. } => wave,
                    // These choose their own waves, which may expire while they are read.
                    _ => return,
                };
                env.ledger.on_history_gone(env.stage, env.health, node, Some(after), false, oldest);
            }
            (Response::Reply(Reply::Found(Finding::Explanation(found))), Inquiry::Explain { signal, wave, .. })
                if found.signal == *signal && *wave == found.wave =>
            {
                env.stage.counters.add("wave_explained");
                on_explained(env, node, found, 0);
            }
            (
                Response::Reply(Reply::Found(Finding::Explanation(found))),
                Inquiry::ExplainLast { signal, through, .. },
            ) if found.signal == *signal && through.is_none_or(|through| found.wave <= through) => {
                let is_gone = !found.changed && found.last_change.is_some();
                env.stage.counters.add(if is_gone { "last_change_outlived_history" } else { "last_change_explained" });
                // The search for a key's last change may end early.
                let steady_through = if found.unsearched.is_some() { 0 } else { through.unwrap_or(errand.heard) };
                on_explained(env, node, found, steady_through);
            }
            (Response::Reply(Reply::Found(Finding::Wave(wave))), &Inquiry::WaveAt(time_ms))
                if env.ledger.waves_around(time_ms).is_some_and(|waves| waves.contains(&wave)) =>
            {
                env.stage.counters.add("time_dated");
            }
            (Response::Reply(Reply::Found(Finding::Page(Page { bytes, next }))), first) => {
                errand.pages.extend_from_slice(&bytes);
                let (after, to) = if let Inquiry::Export { after, to } = *first { (after, to) } else { (None, None) };
                let Some(cursor) = next else {
                    env.stage.counters.add("archive_exported");
                    let (at, to) = (env.stage.now, to.unwrap_or(errand.heard));
                    return env.ledger.archives.push(Exported { at, bytes: errand.pages, after, to });
                };
                env.stage.counters.add("archive_paged");
                self.go_on(env, Errand { open: Inquiry::NextPage(cursor), attempts: 0, ..errand });
            }
            (
                Response::Reply(Reply::Refused(Refusal::Invalid(_))),
                Inquiry::Explain { signal, .. } | Inquiry::ExplainLast { signal, .. },
            ) if self.setup.editions.graphs.iter().any(|(graph, _)| graph.find(signal).is_none()) => {}
            (response, first) => {
                env.stage.violate(Promise::InOrder, format!("n{node} answered {first:?} with \"{response}\""));
            }
        }
    }

    fn go_on(&mut self, env: &mut ClientEnv, errand: Errand) {
        let (node, call) = (self.random.random_range(0..env.health.node_count()), Call::Inquire(errand.open.clone()));
        self.call(env, VISITOR, node, call, Purpose::Visit(Visit::Inquire(Box::new(errand))));
    }
}

fn on_explained(env: &mut ClientEnv, node: usize, found: Arc<Explanation>, steady_through: Wave) {
    if let Some(why) = found.alarm.as_ref().and_then(|alarm| alarm.crossed.as_ref()?.why.clone()) {
        env.stage.counters.add("crossing_explained");
        on_explained(env, node, why.into(), 0);
    }
    env.ledger.on_wave(env.stage, found.wave, found.time_ms);
    env.ledger.explanations.push(Explained {
        at: env.stage.now,
        node,
        found,
        steady_through,
        keys_before: Default::default(),
    });
}
