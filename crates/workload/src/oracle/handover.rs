//! A `register` or an `energy` that gets a meter goes on as one that had it would have.

use super::kinds::Model;
use super::register::Pasts;
use super::signals::has_increments;
use super::{Oracle, Reactor, mark, standard_kind};
use std::collections::BTreeMap;
use wavefront_graph::{Graph, SignalId};

/// What an heir gets of one input from one donor.
pub enum Gift {
    Modelled(String, usize, Pasts),
    Foreign(Vec<u8>),
}

fn metering(graph: &Graph) -> Vec<SignalId> {
    graph.ids().filter(|&id| ["register", "energy"].contains(&standard_kind(graph, id))).collect()
}

fn times(graph: &Graph, reactor: SignalId, name: &str) -> usize {
    graph.inputs(reactor).iter().filter(|&&input| graph.name(input) == name).count()
}

/// Whether a change may move a meter between a register that is written here and one that runs as an instance.
pub fn mixes_registers(old: &Graph, new: &Graph) -> bool {
    let specs = [old, new].map(|graph| graph.to_spec().reactors);
    let is_foreign = |side: usize, id| Model::new([old, new][side], &specs[side], id).is_none();
    new.handovers(old).iter().any(|it| is_foreign(0, it.donor) != is_foreign(1, it.heir))
}

impl Oracle {
    /// By heir. `earlier` has the reactors of the `old` graph.
    pub(super) fn gifts(
        &self,
        old: &Graph,
        earlier: &[Reactor],
        tenured: &[(SignalId, SignalId)],
    ) -> BTreeMap<SignalId, Vec<Gift>> {
        let (graph, mut gifts) = (&*self.graph, BTreeMap::<_, Vec<_>>::new());
        let (before, after) = (metering(old), metering(graph));
        let heirs = BTreeMap::from_iter(after.iter().filter_map(|&id| Some((graph.predecessor(id, old)?, id))));
        for (heir, &input) in after.iter().flat_map(|&heir| {
            std::collections::BTreeSet::from_iter(graph.inputs(heir)).into_iter().map(move |it| (heir, it))
        }) {
            let (name, was) = (graph.name(input), graph.predecessor(heir, old));
            let places = times(graph, heir, name).saturating_sub(was.map_or(0, |was| times(old, was, name)));
            let goes_on = graph.predecessor(input, old).filter(|_| places > 0 && !has_increments(graph, input));
            let Some(former_input) = goes_on else { continue };
            let is_energy = graph.kind(heir) == "energy";
            let lacks_it = |it: &SignalId| heirs.get(it).is_some_and(|&now| times(graph, now, name) == 0);
            let likest = |it: &SignalId| is_energy.then(|| (old.params(*it) != graph.params(heir), old.name(*it)));
            let is_fit = |it: &SignalId| old.kind(*it) == graph.kind(heir) && (!is_energy || lacks_it(it));
            let fit = Vec::from_iter(before.iter().copied().filter(is_fit));
            let having = Vec::from_iter(fit.iter().copied().filter(|&it| times(old, it, name) > 0));
            let loser = having.iter().filter(|it| lacks_it(it)).min_by_key(|it| likest(it));
            if was.is_none() && loser.is_none() && self.taken_over(heir).iter().all(|&(_, it)| it != input) {
                continue;
            }
            let mut donors = match loser.or(having.iter().find(|it| !heirs.contains_key(it))).or(having.first()) {
                Some(&donor) => vec![donor],
                None => fit.iter().copied().filter(|&it| tenured.contains(&(former_input, it))).collect(),
            };
            if is_energy {
                donors = Vec::from_iter(donors.into_iter().min_by_key(likest));
            }
            for donor in donors {
                gifts.entry(heir).or_default().extend(match &earlier[donor.index() - old.source_count()] {
                    Reactor::Modelled(Model::Register { register, .. }) => {
                        Some(Gift::Modelled(name.into(), places, register.pasts(name)))
                    }
                    Reactor::Foreign(instance) => Some(Gift::Foreign(instance.hand_over(name, places as u32))),
                    _ => None,
                });
            }
        }
        gifts
    }

    /// For the reactor that was added last.
    pub(super) fn give(&mut self, id: SignalId, gifts: Vec<Gift>, has_started: bool) -> Result<(), String> {
        let heir = self.reactors.last_mut().expect("it was added");
        for gift in gifts {
            match (&mut *heir, gift) {
                (Reactor::Modelled(Model::Register { register, .. }), Gift::Modelled(name, places, pasts)) => {
                    register.offer_pasts(name, places, pasts);
                }
                (Reactor::Foreign(instance), Gift::Foreign(handed)) => {
                    instance.take_over(&handed);
                    mark(&mut self.signals.news, &[id]);
                }
                (Reactor::Quarantined(_), _) => {}
                _ => {
                    return Err(format!(
                        "the oracle cannot move a meter to {:?} from another sort of register",
                        self.graph.name(id)
                    ));
                }
            }
        }
        if let (Reactor::Modelled(Model::Register { register, .. }), true) = (heir, has_started) {
            register.take_pasts();
        }
        Ok(())
    }
}
