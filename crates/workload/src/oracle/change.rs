//! What a change of the graph must do to every signal.

use super::identity::Known;
use super::kinds::Model;
use super::merge::unwritten;
use super::price::Price;
use super::signals::has_increments;
use super::{Oracle, Reactor, mark};
use std::sync::Arc;
use wavefront_graph::{Graph, GraphSpec, ReactorSpec, SignalId};

/// Of the new graph's signals.
pub struct Carried {
    /// Those that started without a state, rising. The next frame has them, changed or not.
    pub fresh: Vec<SignalId>,
    /// Each reactor that goes on just as it was, with its number in the old graph.
    pub untouched: Vec<(SignalId, SignalId)>,
}

impl Oracle {
    /// Puts another graph in force from the next wave on. An error names a reactor that the oracle cannot follow.
    pub fn change(&mut self, graph: Arc<Graph>) -> Result<Carried, String> {
        let old = std::mem::replace(self, Self::with_sources(graph.clone()));
        let (before, after) = (old.graph.to_spec(), graph.to_spec());
        let mut mergers: Vec<_> = old.mergers.into_iter().map(Some).collect();
        let (mut fresh, mut untouched, mut stirred) = (vec![], vec![], vec![]);
        let keeps_shape =
            |id| graph.predecessor(id, &old.graph).is_some_and(|was| old.graph.kind(was) == graph.kind(id));
        let tenured = Vec::from_iter(old.counts.keys().copied());
        let recounted = self.carry_counts(&old.graph, old.counts);
        let mut gifts = self.gifts(&old.graph, &old.reactors, &tenured);
        let mut reactors: Vec<_> = old.reactors.into_iter().map(Some).collect();
        let mut models = self.plan(&after.reactors).into_iter();
        for id in graph.ids() {
            let was = graph.predecessor(id, &old.graph);
            if was.is_some_and(|was| graph.converts(id, &old.graph, was)) {
                return Err(format!("the oracle cannot follow the migration of the type of {:?}", graph.name(id)));
            }
            fresh.extend(was.is_none().then_some(id));
            if graph.is_source(id) {
                let Some(was) = was else { continue };
                let mut merger = mergers[was.index()].take().expect("a source has one heir");
                if old.graph.initial(was) != graph.initial(id) || unwritten(&old.graph, was) != unwritten(&graph, id) {
                    merger.retune(old.graph.initial(was), graph.initial(id));
                    self.written.push(id);
                }
                self.holders.extend(merger.known().is_some_and(Known::is_holding).then_some(id));
                merger.is_watched = self.signals.is_watched(id);
                self.mergers[id.index()] = merger;
                self.set(id, old.signals.values[was.index()].clone());
                continue;
            }
            let spec = spec_of(&after, &graph, id);
            self.add_reactor(id, models.next().and_then(|(_, model)| model));
            let gifts = gifts.remove(&id).unwrap_or_default();
            let Some(was) = was else {
                self.give(id, gifts, true)?;
                continue;
            };
            let inputs_keep_shape = graph.inputs(id).iter().all(|&input| keeps_shape(input));
            let price =
                |graph: &Graph, spec: &GraphSpec, bill| Price::definition(graph, &spec.reactors, graph.inputs(bill)[0]);
            let keeps_price = super::standard_kind(&graph, id) != "bill"
                || price(&graph, &after, id) == price(&old.graph, &before, was);
            let is_untouched = spec == spec_of(&before, &old.graph, was)
                && inputs_keep_shape
                && keeps_price
                && !(has_increments(&graph, id) && recounted.contains(&id));
            let earlier = reactors[was.index() - old.graph.source_count()].take().expect("a reactor has one heir");
            match (self.reactors.last_mut().expect("it was added above"), earlier) {
                (slot, earlier @ Reactor::Quarantined(_)) => *slot = earlier,
                (Reactor::Foreign(instance), Reactor::Modelled(Model::Stateless(_))) if keeps_shape(id) => {
                    // There is no state, but it tells the instance whether its inputs are new.
                    instance.restore(&old.graph.instance(was).save()).map_err(|error| error.to_string())?;
                }
                (Reactor::Modelled(Model::Stateless(_)), _) | (_, Reactor::Modelled(Model::Stateless(_))) => {}
                (Reactor::Modelled(model), Reactor::Modelled(earlier)) if keeps_shape(id) => model.inherit(earlier),
                (slot @ Reactor::Foreign(_), earlier @ Reactor::Foreign(_)) if is_untouched => *slot = earlier,
                (Reactor::Foreign(instance), Reactor::Foreign(earlier)) => {
                    instance.restore(&earlier.save()).map_err(|error| error.to_string())?;
                }
                _ => return Err(format!("the oracle cannot carry the state of {:?} across", spec.name)),
            }
            let is_joined = |&(_, &input): &(usize, &SignalId)| {
                let times = |spec: &ReactorSpec| spec.inputs.iter().filter(|&it| it == graph.name(input)).count();
                graph.is_source(input) && times(spec) > times(spec_of(&before, &old.graph, was))
            };
            for (place, input) in graph.inputs(id).iter().enumerate().filter(|_| !is_untouched).filter(is_joined) {
                let recent = || self.mergers[input.index()].recent();
                match self.reactors.last_mut().expect("it was added above") {
                    Reactor::Modelled(Model::Register { register, .. }) => register.join(graph.name(*input), recent()),
                    Reactor::Foreign(instance) => instance.offer_recent(place, recent()),
                    _ => {}
                }
            }
            self.give(id, gifts, false)?;
            self.set(id, old.signals.values[was.index()].clone());
            if is_untouched { untouched.push((id, was)) } else { stirred.push(id) }
        }
        mark(&mut self.signals.news, &stirred);
        self.signals.stirred.extend(stirred);
        Ok(Carried { fresh, untouched })
    }
}

fn spec_of<'a>(spec: &'a GraphSpec, graph: &Graph, reactor: SignalId) -> &'a ReactorSpec {
    &spec.reactors[reactor.index() - graph.source_count()]
}

/// Whether the price of a bill that stays gains a source with a short memory. The bill may then need what that has
/// forgotten, and the oracle does not know when a bill is unknown.
pub fn adds_a_forgetful_price(old: &Graph, new: &Graph) -> bool {
    let (before, after) = (old.to_spec().reactors, new.to_spec().reactors);
    let sources =
        |graph: &Graph, specs, bill| Price::new(graph, specs, graph.inputs(bill)[0]).map_or(vec![], |it| it.sources());
    new.ids().filter(|&id| super::standard_kind(new, id) == "bill").any(|id| {
        let Some(was) = new.predecessor(id, old) else { return false };
        let kept = sources(old, &before, was);
        let is_added = |source| new.predecessor(source, old).is_some_and(|was| !kept.contains(&was));
        sources(new, &after, id).into_iter().any(|source| is_added(source) && new.options(source).remember.is_some())
    })
}
