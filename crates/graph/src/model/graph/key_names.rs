//! The sources that keep keys' names, and those whose values are keys.

use super::{SourceSetup, setup::KeyRole};
use crate::types::error::excerpt;
use crate::{Graph, GraphError, KeyName, Naming, SignalId, Update};

impl Graph {
    /// Whether some key space has names.
    #[inline]
    pub fn has_names(&self) -> bool {
        self.has_names
    }

    /// Whether it is a source of type `name`.
    #[inline]
    pub fn keeps_names(&self, id: SignalId) -> bool {
        self.has_names && self.is_source(id) && self.source_setup(id).role == KeyRole::Names
    }

    /// The source that keeps this key space's names.
    pub fn name_source(&self, space: &str) -> Result<SignalId, GraphError> {
        let found = self.keyed_sources().find(|&id| self.keeps_names(id) && self.per(id) == Some(space));
        found.ok_or_else(|| {
            let problem = match self.spaces.named(space) {
                Some(_) => "its keys have no names: use numbers, or give it a source of type \"name\"",
                None => "the graph has none of that name",
            };
            super::spaces::space_refusal(space, problem)
        })
    }

    /// The key space whose keys a source's values are.
    pub fn maps_to(&self, id: SignalId) -> Option<&str> {
        self.is_source(id).then(|| self.source_setup(id).role.maps_to())?
    }

    /// The key spaces of the signal's own keys, and of the keys in its values.
    pub fn spaces_shown(&self, id: SignalId) -> [Option<&str>; 2] {
        let ranked = self.gathered_space(id).filter(|_| self.kind(id) == "top" && !self.has_own_kind(id));
        [self.per(id), self.maps_to(id).or(ranked.map(|space| space.name.as_str()))]
    }

    /// Those of them that have names. A source of names shows which number each stands for.
    pub fn naming(&self, id: SignalId) -> Naming {
        if !self.has_names || self.keeps_names(id) {
            return Naming::default();
        }
        let named = |space: Option<&str>| space.filter(|space| self.name_source(space).is_ok()).map(str::to_owned);
        let [keys, values] = self.spaces_shown(id).map(named);
        Naming { keys, values }
    }

    /// Refuses a source that only nodes write.
    #[inline]
    pub fn check_writable(&self, source: SignalId) -> Result<(), GraphError> {
        let problem = "it keeps names, and cannot be written: use a name as a key, or send it to /v1/names";
        if self.keeps_names(source) { Err(GraphError::about("source", self.name(source), problem)) } else { Ok(()) }
    }

    pub(super) fn admit_name(&self, update: &Update) -> Result<(), GraphError> {
        let name = update.value.as_ref().and_then(KeyName::of_value);
        let fits = name.is_some_and(|name| *update == name.update(update.source));
        if fits { Ok(()) } else { self.check_writable(update.source) }
    }

    fn keyed_sources(&self) -> impl Iterator<Item = SignalId> {
        self.parted_ids().take_while(|&id| self.is_source(id))
    }
}

impl KeyName {
    /// The update that offers it to this source of names.
    #[doc(hidden)]
    pub fn update(&self, source: SignalId) -> Update {
        Update::new(source, self.key(), self.to_value())
    }
}

/// Refuses a mapping whose values are keys of another space than its reader takes them for. `None` is a list's places.
pub(super) fn check_target(mapping: &str, setup: Option<&SourceSetup>, taken_for: Option<&str>) -> crate::Result<()> {
    let Some(target) = setup.and_then(|it| it.role.maps_to()).filter(|&it| Some(it) != taken_for) else {
        return Ok(());
    };
    let wanted = taken_for.map_or("a list of plain signals".into(), |space| format!("{space:?}"));
    Err(crate::Error::new(format!("its mapping {:?} maps to {target:?}, and not to {wanted}", excerpt(mapping))))
}
