//! Resolves reactors' inputs and puts each reactor after them, or finds the cycle that prevents it.

use super::tables::{Lists, Names};
use crate::error::excerpt;
use crate::{GraphError, ReactorSpec, SignalId};

pub(super) const DUPLICATE: &str = "another signal has this name";

pub(super) struct Order<'a> {
    pub reactors: Vec<&'a ReactorSpec>,
    /// Of each of `reactors`, by the ids that this order gives.
    pub inputs: Lists<SignalId>,
}

#[derive(Clone, Copy)]
enum Visit {
    NotYet,
    OnPath,
    Done(SignalId),
}

/// A depth-first walk without recursion, so that a long chain cannot overflow the stack. It keeps a sorted order.
pub(super) fn sort<'a>(reactors: &'a [ReactorSpec], sources: &Names) -> Result<Order<'a>, GraphError> {
    let listed = resolve(reactors, sources)?;
    let mut visits: Vec<_> = (0..sources.len() as u32).map(|source| Visit::Done(SignalId(source))).collect();
    visits.resize(sources.len() + reactors.len(), Visit::NotYet);
    let mut order = Order { reactors: Vec::with_capacity(reactors.len()), inputs: Lists::new() };
    // Each step is a reactor and how many of its inputs have been looked at.
    let mut path: Vec<(usize, usize)> = Vec::new();
    for root in 0..reactors.len() {
        if matches!(visits[sources.len() + root], Visit::NotYet) {
            path.push((root, 0));
        }
        while let Some((reactor, seen)) = path.pop() {
            visits[sources.len() + reactor] = Visit::OnPath;
            let Some(&input) = listed.get(reactor).get(seen) else {
                order.inputs.push(listed.get(reactor).iter().map(|&input| match visits[input as usize] {
                    Visit::Done(id) => id,
                    _ => unreachable!("a reactor is done only after its inputs"),
                }));
                visits[sources.len() + reactor] = Visit::Done(SignalId((sources.len() + order.reactors.len()) as u32));
                order.reactors.push(&reactors[reactor]);
                continue;
            };
            path.push((reactor, seen + 1));
            match visits[input as usize] {
                Visit::Done(_) => {}
                Visit::NotYet => path.push((input as usize - sources.len(), 0)),
                Visit::OnPath => {
                    let members = path.iter().map(|step| step.0).skip_while(|&on| on != input as usize - sources.len());
                    return Err(cycle(members.map(|member| excerpt(&reactors[member].name)).collect()));
                }
            }
        }
    }
    Ok(order)
}

/// Numbers the inputs as if reactors followed the sources in the spec's order.
fn resolve(reactors: &[ReactorSpec], sources: &Names) -> Result<Lists<u32>, GraphError> {
    let mut names = Names::with_capacity(reactors.len());
    if let Some(twin) = reactors.iter().find(|spec| sources.find(&spec.name).is_some() || !names.push(&spec.name)) {
        return Err(GraphError::about("reactor", &twin.name, DUPLICATE));
    }
    let (mut listed, mut inputs) = (Lists::new(), Vec::new());
    for reactor in reactors {
        for input in &reactor.inputs {
            let found = sources.find(input).or_else(|| Some(names.find(input)? + sources.len() as u32));
            let unknown = || GraphError::about("reactor", &reactor.name, format!("unknown input {:?}", excerpt(input)));
            inputs.push(found.ok_or_else(unknown)?);
        }
        listed.push(inputs.drain(..));
    }
    Ok(listed)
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
