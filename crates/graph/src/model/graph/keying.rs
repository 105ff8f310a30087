//! Which inputs a signal may have, by its key space and by how its kind goes with keys.

use super::key_names::check_target;
use super::{Merging, SourceSetup};
use crate::model::kinds::Kind;
use crate::types::error::excerpt;
use crate::{Error, Keying, Merge, Result};

/// A reactor's input.
#[derive(Clone, Copy)]
pub(super) struct Wired<'a> {
    pub name: &'a str,
    pub per: Option<&'a str>,
    pub source: Option<&'a SourceSetup>,
}

pub(super) fn check_source(Merging { merge, options, .. }: Merging) -> Result<()> {
    if merge == Merge::SumByKey {
        return Err(Error::new("with `per` its merge is \"last\" or \"sum\"; a group_sum adds up its keys"));
    }
    if options.remember.is_some() {
        return Err(Error::new("with `per` it takes no `remember`, since its key space's retain_days holds"));
    }
    Ok(())
}

/// Gives the space over which it gathers, if it does.
pub(super) fn check_reactor<'a>(
    kind: &Kind,
    per: Option<&str>,
    inputs: impl Iterator<Item = Wired<'a>>,
) -> Result<Option<&'a str>> {
    match kind.traits.keying {
        Keying::EachKey => check_each_key(kind, per, inputs).map(|()| None),
        Keying::LooksUp => check_lookup(kind, per, &Vec::from_iter(inputs)).map(|()| None),
        Keying::Gathers => gathered(kind, per, &Vec::from_iter(inputs)).map(Some),
    }
}

fn check_each_key<'a>(kind: &Kind, per: Option<&str>, inputs: impl Iterator<Item = Wired<'a>>) -> Result<()> {
    let mut has_keyed_input = false;
    for (input, space) in inputs.filter_map(|input| input.per.map(|per| (excerpt(input.name), per))) {
        let remedy = match per {
            Some(own) if own == space => {
                has_keyed_input = true;
                continue;
            }
            Some(own) => format!("it is per {own:?}: go from one key space to another with a lookup or a group_sum"),
            None => "it has no `per`: give it the same, or read the keys through a group_sum, pick or top".to_owned(),
        };
        return Err(Error::new(format!("input {input:?} is per {space:?}, but {remedy}")));
    }
    match per {
        Some(own) if !has_keyed_input => {
            Err(Error::new(format!("it is per {own:?}, but none of its inputs is, so it would have no keys")))
        }
        Some(_) if kind.output.is_keyed() => {
            Err(Error::new(format!("{} has keys of its own, so it takes no `per`", kind.name)))
        }
        _ => Ok(()),
    }
}

fn check_lookup(kind: &Kind, per: Option<&str>, inputs: &[Wired]) -> Result<()> {
    let (mapping, choices) = (inputs[0], &inputs[1..]);
    let space = mapping_space(mapping)?;
    if per != Some(space) {
        return Err(Error::new(format!("its mapping {:?} is per {space:?}, so it must be too", excerpt(mapping.name))));
    }
    check_target(mapping.name, mapping.source, choices.first().and_then(|it| it.per))?;
    match choices.iter().find(|it| it.per.is_some()) {
        None if !choices.is_empty() => Ok(()),
        Some(keyed) if choices.len() == 1 && keyed.per != per => Ok(()),
        keyed => {
            let found = keyed.map(|it| format!("input {:?} is per {:?}, but ", excerpt(it.name), it.per.unwrap_or("")));
            let wanted = "takes plain signals after its mapping, or one signal of another key space";
            Err(Error::new(format!("{}{} {wanted}", found.unwrap_or_default(), kind.name)))
        }
    }
}

/// Its inputs are a keyed signal, and before that perhaps a mapping.
fn gathered<'a>(kind: &Kind, per: Option<&str>, inputs: &[Wired<'a>]) -> Result<&'a str> {
    let (signal, mappings) = inputs.split_last().expect("it has an input");
    let (name, kind) = (excerpt(signal.name), &kind.name);
    let space = signal.per.ok_or_else(|| Error::new(format!("input {name:?} has no `per`, but {kind} reads keys")))?;
    match (mappings.first(), per) {
        (None, None) => Ok(space),
        (None, Some(_)) => Err(Error::new(format!("{kind} of one input is a plain signal, so it takes no `per`"))),
        (Some(_), None) => Err(Error::new("it has a mapping, so its `per` must name the key space of the groups")),
        (Some(&mapping), Some(_)) => match mapping_space(mapping)? {
            other if other != space => Err(Error::new(format!(
                "its mapping {:?} is per {other:?}, but input {name:?} is per {space:?}",
                excerpt(mapping.name)
            ))),
            _ => check_target(mapping.name, mapping.source, per).map(|()| space),
        },
    }
}

fn mapping_space(input: Wired<'_>) -> Result<&str> {
    let maps = input.source.is_some_and(|it| it.merge == Merge::Last && it.value_type.name() == "int");
    let wanted = "a source of ints with `per` and the merge \"last\"";
    let refusal = || Error::new(format!("input {:?} is no mapping, which is {wanted}", excerpt(input.name)));
    input.per.filter(|_| maps).ok_or_else(refusal)
}
