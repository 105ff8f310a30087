//! A dial's last reading before its removal counts, or its `register` lists it as set aside.

use super::keyed::Scene;
use super::rules::time::{Moment, NEVER};
use wavefront_graph::{Cause, Engine, RuleSet, SetAside, SignalId};

#[derive(Default)]
pub struct Unconfirmed {
    /// Version 5 listed none, and the raise does not look for them.
    has_run_unlisted: bool,
}

impl Unconfirmed {
    pub fn judge(&mut self, scene: Scene, witness: &Engine) -> Result<(), String> {
        self.has_run_unlisted |= scene.graph.rule_set() < RuleSet::Six;
        let registers = scene.graph.ids().filter(|&id| !self.has_run_unlisted && scene.kind(id) == "register");
        registers.filter(|id| !scene.doubts[id.index()].is_quarantined).try_for_each(|id| judge(scene, witness, id))
    }
}

fn judge(Scene { graph, facts, doubts, .. }: Scene, witness: &Engine, id: SignalId) -> Result<(), String> {
    let lists = Vec::from_iter(witness.set_aside_by_parts(id).chain(witness.set_aside(id)));
    let is_cut = |list: &&SetAside| list.count > list.readings.len() as u64;
    if doubts[id.index()].is_open || lists.iter().any(is_cut) {
        return Ok(());
    }
    let register = &facts.definitions[id.index()];
    let is_own =
        |input: SignalId| input.index() < graph.len() && graph.is_source(input) && graph.per(input) == graph.per(id);
    for listing in register.listings.iter().filter(|listing| is_own(listing.input)) {
        let meters = facts.written[listing.input.index()].meters.iter();
        for (&key, track) in meters.flat_map(|(key, meter)| meter.tracks.iter().map(move |track| (key, track))) {
            let reads =
                |at| !listing.weights.at(at).is_empty() && register.form.at(at).metering() == Some(&track.metering);
            for times in track.doubted().filter(|it| it.end < NEVER && it.start >= doubts[id.index()].kept_from_ms) {
                let mut listed = lists.iter().flat_map(|list| &list.readings).filter(|it| it.cause == Cause::Doubted);
                let is_read = [times.start, times.end].map(Moment::dated).into_iter().all(reads);
                if is_read && !listed.any(|it| it.key == key && it.at_ms <= times.end && times.start <= it.at_ms) {
                    return Err(format!(
                        "a doubted last reading is not listed; key {key} of {:?} in {times:?}",
                        graph.name(id)
                    ));
                }
            }
        }
    }
    Ok(())
}
