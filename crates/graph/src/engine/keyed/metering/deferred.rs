//! A late price or an edit may restate all amounts of all keys, and no wave can hold those.
//!
//! So a total that has more than a few for a key, and whose readers need each, *defers* them: its news says only how they
//! follow from the facts. Each reader works them out again when it comes to that key, a batch at a time.

use super::early::Early;
use super::grain::common;
use super::pull::{ALWAYS, join};
use super::wiring::Wiring;
use super::{Puller, Sought};
use crate::engine::keyed::Amounts;
use crate::engine::metering::batches::Batches;
use crate::engine::metering::prices::{Version, barred, barring_instead};
use crate::engine::plain::taps::Supply;
use crate::engine::plain::{deeper, pieces, widen};
use crate::storage::store::Lost;
use crate::types::piece::Scalar;
use crate::{Data, IntSum, Number, RuleSet, SignalId};
use std::ops::Range;

/// Some of what a total has for one key in the open wave.
pub(crate) struct Deferred {
    pub key: u64,
    pub(super) recipe: Derivation,
}

/// Where a part lists those, rising, if it may defer any.
pub(crate) type Deferring<'a> = Option<&'a mut Vec<Deferred>>;

pub(super) enum Derivation {
    /// It has counted these amounts, and all that the wave [restates](Puller::pull_restated). A bill has priced them.
    Counted(Amounts),
    /// The same for one that divides, with its numerator before and after.
    Divided(Amounts, [IntSum; 2]),
    /// A bill has priced its amounts of these times anew.
    Repriced(Range<u64>, Option<Early>),
}

impl Deferred {
    /// Those of one key, in a list that is rising.
    pub fn of_key(all: &[Self], key: u64) -> &[Self] {
        let rest = &all[all.partition_point(|it| it.key < key)..];
        &rest[..rest.iter().take_while(|it| it.key == key).count()]
    }
}

impl Puller {
    /// Gives `take` what a total has deferred for the key, batch by batch. It may give more than lies in the times.
    pub fn each_deferred(
        &self,
        id: SignalId,
        deferred: &Deferred,
        sought: &Sought,
        take: &mut dyn FnMut(&mut Amounts),
    ) {
        // No total defers while a price is barred for it, so only the reader goes by its own bars.
        let bars = barred();
        let take = |amounts: &mut Amounts| barring_instead(bars.clone(), || take(amounts));
        let retell = |out: &mut Batches| deeper(|| self.retell(id, &deferred.recipe, sought, out));
        barring_instead(None, || sought.in_batches(&mut Amounts::default(), take, retell));
    }

    /// Adds what a reactor's inputs have deferred, by its wiring before the wave. With bounds, it must seek all times.
    pub(super) fn pull_deferred(&self, wiring: &Wiring, sought: &Sought, out: &mut Batches) {
        let (&Sought { part, key, .. }, leads) = (sought, wiring.in_wave(sought.part.wave));
        for lead in leads.iter().filter(|it| it.is_keyed && !matches!(it.tap.supply, Supply::Track(_))) {
            // Amounts that cancel in a sum leave no trace in a reader's state, and under version 6 they do.
            let takes_sums = part.wave.graph().rule_set() >= RuleSet::Seven
                && lead.tap.dated == lead.tap.undated
                && !matches!(lead.tap.factor, Some(Scalar::Float(_)));
            let Range { start, end } = lead.times();
            let wired =
                |time_ms| [0..start, start..end].into_iter().find(|it| it.contains(&time_ms)).unwrap_or(end..u64::MAX);
            let bounds = sought.bounds.filter(|_| takes_sums).map(|own| move |it| common(own(it), wired(it)));
            let sought = Sought { bounds: bounds.as_ref().map(|it| it as _), ..sought.clone() };
            for deferred in Deferred::of_key(&part.news(lead.input).deferred, key) {
                self.each_deferred(lead.input, deferred, &sought, &mut |told| {
                    lead.pass(key, told, &ALWAYS, out);
                    out.spill();
                });
            }
        }
    }

    /// The same, and what brings its amounts from the former wiring to the present one.
    pub(super) fn pull_restated(&self, wiring: &Wiring, sought: &Sought, out: &mut Batches) -> Lost {
        self.pull_deferred(wiring, sought, out);
        self.pull_rewired(wiring, sought, out)
    }

    /// Only the latter.
    pub(super) fn pull_rewired(&self, wiring: &Wiring, sought: &Sought, out: &mut Batches) -> Lost {
        if !wiring.is_changed_in(sought.part.wave) {
            return Lost::default();
        }
        let undo = |former: &mut Amounts, out: &mut Amounts| {
            former.undo();
            out.extend(former);
        };
        let restate = |version, out: &mut Batches| self.restate(wiring, (version, u64::MAX..u64::MAX), sought, out);
        let mut lost = out.through(undo, |former| restate(Version::Former, former));
        join(&mut lost, restate(Version::Present, out));
        lost
    }

    /// In an edit's wave, adds what the former or the present wiring lets through, from where the two differ and at
    /// least from the start of the `stated` times on, until their end. It leaves out what is not sought.
    pub(super) fn restate(
        &self,
        wiring: &Wiring,
        (version, stated): (Version, Range<u64>),
        sought: &Sought,
        out: &mut Batches,
    ) -> Lost {
        let mut lost = Lost::default();
        for lead in wiring.leads(version).iter().take_while(|_| sought.part.wave.facts.is_edit_wave()) {
            let [times, needed] = [&wiring.changed, &wiring.recounted].map(|all| {
                let own = all.iter().find(|&&(input, _)| input == lead.input);
                own.map_or(u64::MAX, |&(_, from_ms)| from_ms).min(stated.start)..stated.end
            });
            let gone = self.pull_lead(lead, &Sought { times: common(times, sought.times.clone()), ..*sought }, out);
            widen(&mut lost.dated, gone.dated, &needed);
            widen(&mut lost.undated, gone.undated, &needed);
        }
        lost
    }

    /// Adds all that a total counts for the key in the open wave, of which its inputs have told the `news` as they are.
    pub(super) fn pull_counted(&self, id: SignalId, news: &Amounts, sought: &Sought, out: &mut Batches) -> Lost {
        let (wave, graph) = (sought.part.wave, sought.part.wave.graph());
        let pull = |sought: &Sought, out: &mut Batches| {
            out.extend(news);
            self.pull_restated(&self.wiring(wave, id), sought, out)
        };
        if !graph.joins_paths(id) {
            return pull(sought, out);
        }
        self.only_once((id, sought.times.clone(), true), out, |amounts| {
            let lost = pull(&sought.each(), &mut Batches::whole(amounts));
            pieces::join_all(amounts, graph.value_type(id));
            lost
        })
    }

    fn retell(&self, id: SignalId, recipe: &Derivation, sought: &Sought, out: &mut Batches) {
        let graph = sought.part.wave.graph();
        match recipe {
            Derivation::Counted(news) if graph.read_over_time(id).next().is_none() => {
                self.pull_counted(id, news, sought, out);
            }
            Derivation::Divided(news, numerators) => _ = self.divide((id, true), news, |_| *numerators, sought, out),
            _ if graph.value_type(id) == f64::TYPE => self.retell_costs::<f64>(id, recipe, sought, out),
            _ => self.retell_costs::<i64>(id, recipe, sought, out),
        }
    }

    fn retell_costs<N: Number>(&self, bill: SignalId, recipe: &Derivation, sought: &Sought, out: &mut Batches) {
        let charge = |amounts: &mut Amounts, out: &mut Amounts| {
            self.charging::<N, _>(bill, sought, out, |charging| match recipe {
                Derivation::Repriced(..) => charging.charge_anew(amounts),
                _ => charging.charge(amounts, Version::Former),
            });
        };
        let pull = |out: &mut Batches| match recipe {
            Derivation::Counted(news) | Derivation::Divided(news, _) => {
                _ = self.pull_counted(bill, news, &sought.each(), out)
            }
            Derivation::Repriced(times, early) => {
                let moved = self.charging::<N, _>(bill, sought, &mut Amounts::default(), |it| it.price.moved());
                for times in moved.iter().map(|it| common(it.clone(), times.clone())).filter(|it| !it.is_empty()) {
                    self.pull_repriced(bill, (times, early.as_ref()), &sought.each(), out);
                }
            }
        };
        out.through(charge, pull);
    }

    /// Adds a bill's amounts of some times whose price has changed, as far as they are sought. If some are lost, the
    /// `early` ones stand in.
    pub(super) fn pull_repriced(
        &self,
        bill: SignalId,
        (times, early): (Range<u64>, Option<&Early>),
        sought: &Sought,
        out: &mut Batches,
    ) -> Lost {
        let pull =
            |times, out: &mut Batches| self.pull_inputs(bill, Version::Present, &Sought { times, ..*sought }, out);
        let has_lost =
            || sought.in_batches(&mut Amounts::default(), |_| {}, |out| pull(times.clone(), out)) != Lost::default();
        let early = early.filter(|it| times.start < it.until_ms && has_lost());
        let kept = early.map_or(times.start, |it| it.until_ms).min(times.end)..times.end;
        let gone = pull(common(kept, sought.times.clone()), out);
        out.pieces.extend(early.into_iter().flat_map(|early| early.pieces_in(&times)));
        gone
    }
}
