//! What tells whether a program has the code that a graph was running with.

use super::{Kind, Kinds, hash};
use crate::ValueType;
use crate::storage::state::NEW_KIND;
use std::collections::BTreeSet;

/// Kinds and value types, each with a hash of its code. Sorted.
pub type Code = Vec<(String, u64)>;

const STATE_OF: &str = "state of ";
const VALUE_OF: &str = "value of ";
const KEYS_OF: &str = "keys of ";
const PARTS_OF: &str = "parts of ";

impl Kinds {
    /// Each kind and value type, as `kind bill` or `type int`, with a hash of its declared types and version. A program's
    /// own also have a hash of their fields, as `state of kind bill`, `keys of kind dues` or `value of type price`,
    /// and of what that lacks of a tagged type, as `parts of type price`. Sorted.
    pub fn code_ids(&self) -> Code {
        self.all_code_ids().to_vec()
    }

    /// Whether one of the [`code_ids`](Self::code_ids) names code that came with Wavefront.
    fn is_built_in(&self, name: &str) -> bool {
        self.0.built_in.contains(name)
    }

    /// Whether any kind is a user's.
    #[doc(hidden)]
    pub fn has_own(&self) -> bool {
        self.names().any(|name| !self.is_standard(name))
    }

    pub(crate) fn is_standard(&self, kind: &str) -> bool {
        self.is_built_in(&kind_entry(kind))
    }

    fn all_code_ids(&self) -> &[(String, u64)] {
        self.0.code_ids.get_or_init(|| {
            let own_shape = |it: ValueType| (!self.is_built_in(&type_entry(it.name()))).then(|| it.shape());
            let own_parts = |it: ValueType| it.is_custom().then(|| it.parts()).flatten();
            let mut ids = Vec::new();
            for (name, forms) in &self.0.kinds {
                // Those that follow from a program's types are no code of their own.
                let is_derived = |form: &Kind| form.traits.takes_any_type && form.output.is_custom();
                let forms = Vec::from_iter(forms.iter().filter(|form| !is_derived(form)));
                // Stored programs have this hash, and format 1 ended it with an option.
                let declared: Vec<_> = forms.iter().map(|form| (form.signature(), form.version)).collect();
                ids.push((kind_entry(name), hash(&(declared, None::<()>))));
                // A kind may read a type through a struct of its own that has the same name.
                let views = |form: &Kind| -> Vec<_> {
                    let shapes = form.types().map(|it| (own_shape(it), own_shape(self.0.types[it.name()])));
                    shapes.filter_map(|(view, first)| view.filter(|_| view != first)).collect()
                };
                let own = forms.iter().filter_map(|form| Some((form.codec.shape()?, views(form))));
                let shapes: Vec<_> = own.collect();
                ids.extend((!shapes.is_empty()).then(|| (format!("{STATE_OF}{}", kind_entry(name)), hash(&shapes))));
                let keys = forms.iter().filter(|form| form.codec.is_authors()).filter_map(|form| form.output.of_keys());
                let keys: Vec<_> = keys.map(|of_keys| (of_keys.name(), own_shape(of_keys))).collect();
                ids.extend((!keys.is_empty()).then(|| (format!("{KEYS_OF}{}", kind_entry(name)), hash(&keys))));
                let keys = forms.iter().filter(|form| form.codec.is_authors()).filter_map(|form| form.output.of_keys());
                let parts: Vec<_> = keys.filter_map(own_parts).collect();
                ids.extend((!parts.is_empty()).then(|| (format!("{PARTS_OF}{}", kind_entry(name)), hash(&parts))));
            }
            for (name, &value_type) in &self.0.types {
                ids.push((type_entry(name), hash(name)));
                ids.extend(own_shape(value_type).map(|shape| (format!("{VALUE_OF}{}", type_entry(name)), shape)));
                ids.extend(own_parts(value_type).map(|parts| (format!("{PARTS_OF}{}", type_entry(name)), parts)));
            }
            ids.sort_unstable();
            ids
        })
    }

    pub(crate) fn code_ids_of(&self, kinds: &BTreeSet<&str>, types: &BTreeSet<&str>) -> Code {
        let is_used = |entry: &str| match fields_of(entry).unwrap_or(entry).strip_prefix("type ") {
            Some(name) => types.contains(name),
            None => entry.split_once("kind ").is_some_and(|(_, name)| kinds.contains(name)),
        };
        self.all_code_ids().iter().filter(|(entry, _)| is_used(entry)).cloned().collect()
    }

    /// As nodes compare it. Wavefront's own kinds differ between releases, and the cluster's version stands for them.
    #[doc(hidden)]
    pub fn for_peers(&self, mut code: Code) -> Code {
        code.iter_mut().filter(|(entry, _)| self.is_built_in(entry)).for_each(|(_, hash)| *hash = 0);
        code
    }

    /// As [`check_code`], for the code of a stored graph. Wavefront's own kinds read what their earlier versions stored.
    pub fn check_stored(&self, needed: &Code) -> Result<(), String> {
        check_code(needed.iter().filter(|(entry, _)| !self.is_built_in(entry)), self.all_code_ids())
    }

    /// Only whether the stored values mean what they did. Each state has its own version and shape, but they have none.
    pub fn check_stored_values(&self, needed: &Code) -> Result<(), String> {
        let is_of_values =
            |(entry, _): &&(String, u64)| [VALUE_OF, KEYS_OF, PARTS_OF].iter().any(|it| entry.starts_with(it));
        check_code(needed.iter().filter(is_of_values), self.all_code_ids())
    }
}

/// A node may have more code than the graph uses, which is how new code reaches a cluster.
pub fn check_code<'a>(
    needed: impl IntoIterator<Item = &'a (String, u64)>,
    own: &[(String, u64)],
) -> Result<(), String> {
    let Some((entry, _)) = needed.into_iter().find(|&id| own.binary_search(id).is_err()) else { return Ok(()) };
    let changed = fields_of(entry);
    let name = changed.unwrap_or(entry);
    let (fault, remedy) = match (own.iter().any(|(other, _)| other == name), changed) {
        (false, _) => ("lacks", "start it with a program that has the same"),
        (true, None) => ("has another version of", "start it with a program that has the same"),
        (true, Some(_)) => ("has changed the fields of", NEW_KIND),
    };
    Err(format!("the node's reactor code {fault} the graph's {name}: {remedy}"))
}

/// The kind or type whose fields an entry is about.
fn fields_of(entry: &str) -> Option<&str> {
    [STATE_OF, VALUE_OF, KEYS_OF, PARTS_OF].iter().find_map(|prefix| entry.strip_prefix(prefix))
}

pub(super) fn kind_entry(name: &str) -> String {
    format!("kind {name}")
}

pub(super) fn type_entry(name: &str) -> String {
    format!("type {name}")
}
