//! Keys' names, on their way into the cluster and out of it.

use crate::change::Change;
use crate::retry::patiently;
use anyhow::{Result, anyhow};
use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap};
use wavefront_client::{Client, Error, KeyName};
use wavefront_graph::{Labels, Naming, Value};

/// The names in the rows that have been admitted, by key space.
#[derive(Default)]
pub struct Names {
    unsaved: RefCell<BTreeMap<String, Vec<KeyName>>>,
    /// Why each cannot be used.
    taken: HashMap<String, HashMap<String, String>>,
}

impl Names {
    pub fn check(&self, space: &str, name: &KeyName) -> Result<()> {
        self.taken.get(space).and_then(|taken| taken.get(name.as_str())).map_or(Ok(()), |cause| Err(anyhow!("{cause}")))
    }

    pub fn note(&self, space: &str, name: KeyName) {
        self.unsaved.borrow_mut().entry(space.into()).or_default().push(name);
    }

    /// False if one has turned out to be taken, so that the rows must be admitted anew.
    pub async fn save(&mut self, client: &Client) -> Result<bool, Error> {
        let mut are_all_saved = true;
        for (space, mut names) in self.unsaved.take() {
            let save = async |names: &[KeyName]| patiently(async || client.save_names(&space, names).await).await;
            while let Err(error) = save(&names).await {
                let Error::NameTaken { name, .. } = &error else { return Err(error) };
                // Of two here with one key, either may be its name. So each goes alone, in their order.
                let key = wavefront_graph::key_of(name);
                let rivals = Vec::from_iter(names.extract_if(.., |name| name.key() == key));
                if rivals.is_empty() {
                    return Err(error);
                }
                for rival in rivals {
                    match save(&[rival]).await {
                        Err(Error::NameTaken { name, cause }) => {
                            self.taken.entry(space.clone()).or_default().insert(name, cause);
                            are_all_saved = false;
                        }
                        outcome => outcome?,
                    }
                }
            }
        }
        Ok(are_all_saved)
    }
}

/// Gives the changes the names of their keys, and of the keys in their values.
pub async fn add_names<'a>(client: &Client, mut changes: Vec<Change<'a>>) -> Result<Vec<Change<'a>>> {
    let same_signal = |one: &Change, next: &Change| (one.signal, one.frame.wave) == (next.signal, next.frame.wave);
    let namings = Vec::from_iter(changes.chunk_by(same_signal).map(|alike| alike[0].frame.naming(alike[0].signal)));
    if namings.iter().all(Naming::is_empty) {
        return Ok(changes);
    }
    let label = |labels: &mut Labels| {
        let all = changes.chunk_by(same_signal).zip(&namings);
        let all = all.flat_map(|(alike, naming)| alike.iter().map(move |change| (change, naming)));
        Vec::from_iter(all.map(|(change, naming)| {
            let key_name = change.key.and_then(|key| labels.key(naming.keys.as_deref(), key).into_name());
            let value = change.value.as_deref().filter(|_| naming.values.is_some());
            let value = value.map(|json| json.parse().map_or_else(|_| Value::Json(json.into()), Value::Int));
            (key_name, value.map(|value| labels.value(naming, &value).to_string()))
        }))
    };
    let names = patiently(async || client.labelled(true, label).await).await?;
    for (change, (key_name, named_value)) in changes.iter_mut().zip(names) {
        // A key that has gone has the name of the wave before.
        (change.key_name, change.named_value) = (key_name.or(change.key_name.take()), named_value);
    }
    Ok(changes)
}
