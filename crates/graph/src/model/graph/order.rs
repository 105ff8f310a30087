//! Resolves reactors' inputs and puts each reactor after them, or finds the cycle that prevents it.

use super::directory::NameRegister;
use super::tables::Lists;
use crate::types::error::excerpt;
use crate::{GraphError, ReactorSpec, SignalId};
use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;

pub(super) const DUPLICATE: &str = "another signal has this name";
const CYCLE_REMEDY: &str = "remove one of these inputs";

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
    pub per: Option<String>,
    /// JSON.
    pub params: String,
}

#[derive(Clone, Copy)]
enum OrderVisit {
    NotYet,
    OnPath,
    Done(SignalId),
}

impl Listing {
    pub fn new() -> Self {
        Self { reactors: Vec::new(), inputs: Lists::new(), mentioned: IndexMap::default() }
    }

    pub fn push(&mut self, reactor: &ReactorSpec, sources: &NameRegister) -> Result<(), GraphError> {
        let ReactorSpec { name, kind, per, inputs, params } = reactor;
        let twin = self.mentioned.insert(name.clone(), Some(self.reactors.len() as u32)).flatten();
        if twin.is_some() || sources.find(name).is_some() {
            return Err(GraphError::about("reactor", name, DUPLICATE));
        }
        self.reactors.push(Listed {
            name: name.clone(),
            kind: kind.clone(),
            per: per.clone(),
            params: params_text(params),
        });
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

    /// See [`sort`].
    pub fn sort(
        self,
        sources: usize,
        mut each: impl FnMut(&Listed, &[SignalId]) -> Result<(), GraphError>,
    ) -> Result<(), GraphError> {
        let Self { reactors, inputs, mentioned } = self;
        let mentioned_at = |input: u32| mentioned.get_index((input as usize).checked_sub(sources)?);
        for (place, reactor) in reactors.iter().enumerate() {
            let mut names = inputs.get(place).iter().filter_map(|&input| mentioned_at(input));
            if let Some((name, _)) = names.find(|(_, found)| found.is_none()) {
                return Err(unknown_input(&reactor.name, name));
            }
        }
        let resolve = |input| mentioned_at(input).and_then(|(_, found)| *found).map_or(input, |at| sources as u32 + at);
        sort(sources, &inputs.map(resolve), |place| &reactors[place].name, |place, ids| each(&reactors[place], ids))
    }
}

/// Visits each reactor after its inputs, with the ids that this order gives them. It keeps a sorted order.
/// An input is a source's id, or the number of sources plus a reactor's place in `inputs`.
///
/// The walk has no recursion, so that a long chain cannot overflow the stack.
pub(super) fn sort<'a>(
    sources: usize,
    inputs: &Lists,
    name: impl Fn(usize) -> &'a str,
    mut each: impl FnMut(usize, &[SignalId]) -> Result<(), GraphError>,
) -> Result<(), GraphError> {
    let mut visits = vec![OrderVisit::NotYet; inputs.len()];
    // Each step is a reactor and where in `ids` those of its inputs start that have been found.
    let (mut path, mut ids, mut next_id) = (Vec::new(), Vec::new(), sources as u32);
    for root in 0..inputs.len() {
        path.extend(matches!(visits[root], OrderVisit::NotYet).then_some((root, 0)));
        while let Some(&(reactor, start)) = path.last() {
            visits[reactor] = OrderVisit::OnPath;
            let Some(&input) = inputs.get(reactor).get(ids.len() - start) else {
                each(reactor, &ids[start..])?;
                (visits[reactor], next_id) = (OrderVisit::Done(SignalId(next_id)), next_id + 1);
                ids.truncate(start);
                path.pop();
                continue;
            };
            let Some(input) = (input as usize).checked_sub(sources) else {
                ids.push(SignalId(input));
                continue;
            };
            match visits[input] {
                OrderVisit::Done(id) => ids.push(id),
                OrderVisit::NotYet => path.push((input, ids.len())),
                OrderVisit::OnPath => {
                    let members = path.iter().map(|step| step.0).skip_while(|&on| on != input);
                    return Err(cycle(members.map(|member| excerpt(name(member))).collect()));
                }
            }
        }
    }
    Ok(())
}

/// Params as a graph holds them.
pub(super) fn params_text(params: &serde_json::Value) -> String {
    if params.as_object().is_some_and(|map| map.is_empty()) { "null".to_owned() } else { params.to_string() }
}

pub(super) fn unknown_input(reader: &str, input: &str) -> GraphError {
    GraphError::about("reactor", reader, format!("unknown input {:?}", excerpt(input)))
}

/// Takes the refusal of a cycle in which some inputs are former ones.
pub(super) fn through_a_former_input(cycle: &GraphError) -> GraphError {
    let remedy = "a former input still counts for its own time, so give one of these reactors a new name";
    GraphError::new(format!("{}{remedy}", cycle.to_string().trim_end_matches(CYCLE_REMEDY)))
}

fn cycle(mut members: Vec<String>) -> GraphError {
    const SHOWN_MAX: usize = 40;
    let first = members[0].clone();
    if members.len() > SHOWN_MAX {
        let hidden = format!("({} more)", members.len() - SHOWN_MAX);
        members.splice(SHOWN_MAX / 2..members.len() - SHOWN_MAX / 2, [hidden]);
    }
    let path = members.join(" -> ");
    let problem = format!("it is in a cycle, each reading the next: {path} -> {first}; {CYCLE_REMEDY}");
    GraphError::about("reactor", &first, problem)
}
