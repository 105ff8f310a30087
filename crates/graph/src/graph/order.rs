//! Resolves reactors' inputs and puts each reactor after them, or finds the cycle that prevents it.

use super::directory::Register;
use super::tables::Lists;
use crate::error::excerpt;
use crate::{GraphError, ReactorSpec, SignalId};
use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;

pub(super) const DUPLICATE: &str = "another signal has this name";

/// The reactors in the spec's order, without a string for each input.
pub(super) struct Listing {
    reactors: Vec<Listed>,
    /// A source's id, or the number of sources plus a place in `mentioned`.
    inputs: Lists<u32>,
    /// Each name that is no source's, and the reactor that has it.
    mentioned: IndexMap<String, Option<u32>, FxBuildHasher>,
}

pub(super) struct Listed {
    pub name: String,
    pub kind: String,
    /// JSON.
    pub params: String,
}

#[derive(Clone, Copy)]
enum Visit {
    NotYet,
    OnPath,
    Done(SignalId),
}

impl Listing {
    pub fn new() -> Self {
        Self { reactors: Vec::new(), inputs: Lists::new(), mentioned: IndexMap::default() }
    }

    pub fn push(&mut self, reactor: &ReactorSpec, sources: &Register) -> Result<(), GraphError> {
        let ReactorSpec { name, kind, inputs, params } = reactor;
        let twin = self.mentioned.insert(name.clone(), Some(self.reactors.len() as u32)).flatten();
        if twin.is_some() || sources.find(name).is_some() {
            return Err(GraphError::about("reactor", name, DUPLICATE));
        }
        let has_params = !params.is_null() && params.as_object().is_none_or(|map| !map.is_empty());
        let params = if has_params { params.to_string() } else { "null".to_owned() };
        self.reactors.push(Listed { name: name.clone(), kind: kind.clone(), params });
        let mut next = sources.len();
        self.inputs.push(inputs.iter().map(|input| {
            // Inputs tend to be listed in the sources' order, and trying the next spares a large table's cache misses.
            let is_next = next < sources.len() && sources.get(next) == input;
            let source = is_next.then_some(next as u32).or_else(|| sources.find(input));
            let number = source.unwrap_or_else(|| {
                let entry = self.mentioned.entry(input.clone());
                let place = entry.index();
                entry.or_default();
                (sources.len() + place) as u32
            });
            next = number as usize + 1;
            number
        }));
        Ok(())
    }

    /// Visits each reactor after its inputs, with the ids that this order gives them. It keeps a sorted order.
    ///
    /// The walk has no recursion, so that a long chain cannot overflow the stack.
    pub fn sort(
        &self,
        sources: usize,
        mut each: impl FnMut(&Listed, &[SignalId]) -> Result<(), GraphError>,
    ) -> Result<(), GraphError> {
        let mut visits = vec![Visit::NotYet; self.reactors.len()];
        // Each step is a reactor and where in `ids` those of its inputs start that have been found.
        let (mut path, mut ids, mut next_id) = (Vec::new(), Vec::new(), sources as u32);
        for root in 0..self.reactors.len() {
            path.extend(matches!(visits[root], Visit::NotYet).then_some((root, 0)));
            while let Some(&(reactor, start)) = path.last() {
                visits[reactor] = Visit::OnPath;
                let Some(&input) = self.inputs.get(reactor).get(ids.len() - start) else {
                    each(&self.reactors[reactor], &ids[start..])?;
                    (visits[reactor], next_id) = (Visit::Done(SignalId(next_id)), next_id + 1);
                    ids.truncate(start);
                    path.pop();
                    continue;
                };
                let Some(place) = (input as usize).checked_sub(sources) else {
                    ids.push(SignalId(input));
                    continue;
                };
                let input = self.resolve(reactor, place)?;
                match visits[input] {
                    Visit::Done(id) => ids.push(id),
                    Visit::NotYet => path.push((input, ids.len())),
                    Visit::OnPath => {
                        let members = path.iter().map(|step| step.0).skip_while(|&on| on != input);
                        return Err(cycle(members.map(|member| excerpt(&self.reactors[member].name)).collect()));
                    }
                }
            }
        }
        Ok(())
    }

    fn resolve(&self, reader: usize, place: usize) -> Result<usize, GraphError> {
        let (name, reactor) = self.mentioned.get_index(place).expect("every input was mentioned");
        let problem = || format!("unknown input {:?}", excerpt(name));
        Ok(reactor.ok_or_else(|| GraphError::about("reactor", &self.reactors[reader].name, problem()))? as usize)
    }
}

fn cycle(mut members: Vec<String>) -> GraphError {
    const SHOWN_MAX: usize = 40;
    let first = members[0].clone();
    if members.len() > SHOWN_MAX {
        let hidden = format!("({} more)", members.len() - SHOWN_MAX);
        members.splice(SHOWN_MAX / 2..members.len() - SHOWN_MAX / 2, [hidden]);
    }
    let path = members.join(" -> ");
    let problem = format!("it is in a cycle, each reading the next: {path} -> {first}; remove one of these inputs");
    GraphError::about("reactor", &first, problem)
}
