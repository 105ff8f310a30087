//! A `latch` is on while its alarm is, and for as long as the alarm's last rise has had no acknowledgement after it.

use super::keyed::Scene;
use super::rules::time::Moment;
use std::collections::{BTreeMap, BTreeSet};
use wavefront_graph::{SignalId, Value};

/// By the reactor's name and the key.
#[derive(Default)]
pub struct Latches(BTreeMap<(String, u64), Course>);

#[derive(Default)]
struct Course {
    /// Each change of the alarm, leaving its errors out.
    turns: Vec<(Moment, bool)>,
    /// The readings that counted in the last wave, each as its source's name, its key, its moment and its length.
    counting: BTreeSet<(String, u64, Moment, u64)>,
    /// The moment of each acknowledgement, with the wave in which it began to count.
    acknowledgements: Vec<(Moment, u64)>,
}

impl Latches {
    pub fn retain(&mut self, stays: impl Fn(&str) -> bool) {
        self.0.retain(|(name, _), _| stays(name));
    }

    pub fn judge(&mut self, scene: Scene) -> Result<(), String> {
        let graph = scene.graph;
        let has_sources = |id: SignalId| graph.inputs(id)[1..].iter().all(|&input| graph.is_source(input));
        for id in graph.ids().filter(|&id| scene.kind(id) == "latch" && has_sources(id)) {
            let of_inputs = graph.inputs(id).iter().flat_map(|input| scene.shown[input.index()].values.keys().copied());
            let keys = if graph.per(id).is_some() { BTreeSet::from_iter(of_inputs) } else { [0].into() };
            for key in keys.into_iter().filter(|_| !scene.doubts[id.index()].is_quarantined) {
                let right = self.0.entry((graph.name(id).into(), key)).or_default().follow(scene, id, key);
                let shown = scene.shown_of(id, key);
                if !shown.is_some_and(|shown| right.map_or(shown.is_error(), |right| *shown == Value::Bool(right))) {
                    return Err(format!(
                        "a latch is wrong; key {key} of {:?} is {shown:?}, not {right:?}",
                        graph.name(id)
                    ));
                }
            }
        }
        Ok(())
    }
}

impl Course {
    /// `None` stands for an error.
    fn follow(&mut self, scene: Scene, id: SignalId, key: u64) -> Option<bool> {
        let (&alarm, sources) = scene.graph.inputs(id).split_first().expect("it has an alarm");
        let is_on = if let Some(&Value::Bool(is_on)) = scene.shown_of(alarm, key) { Some(is_on) } else { None };
        self.turns.extend(is_on.map(|is_on| (scene.now, is_on)));
        self.turns.dedup_by_key(|turn| turn.1);
        let (counted, mut fleeting) = (std::mem::take(&mut self.counting), BTreeSet::new());
        for &source in sources {
            let meters = scene.facts.written[source.index()].meters.iter();
            for (&own, meter) in meters.filter(|&(&own, _)| own == key || scene.graph.per(source).is_none()) {
                let entries = meter.entries.items().iter().filter(|entry| entry.counts);
                self.counting.extend(entries.map(|it| (scene.graph.name(source).into(), own, it.at, it.length_ms)));
                fleeting.extend(meter.begun.iter().map(|&(at, ms)| (scene.graph.name(source).into(), own, at, ms)));
            }
        }
        // One that is withdrawn in its own wave was an update too. A reading without an end matches any end.
        let new = self.counting.difference(&counted).chain(&fleeting);
        let new = new.filter(|it| it.3 == 0 || !counted.contains(&(it.0.clone(), it.1, it.2, 0)));
        self.acknowledgements.extend(new.map(|&(_, _, at, _)| (at, scene.now.wave)));
        let is_unseen = self.turns.iter().rfind(|turn| turn.1).is_some_and(|(rise, _)| {
            let mut later = self.acknowledgements.iter().filter(|&&(_, wave)| wave > rise.wave);
            !later.any(|(at, _)| !at.is_dated() || at.date_ms >= rise.date_ms)
        });
        if is_unseen { Some(true) } else { is_on }
    }
}
