//! Reads a cell as a key, be it a meter or a mapping's value, and keeps the names that the file has.

use super::numbers::Numbers;
use super::{excerpt, input, parsed, simplified, values};
use anyhow::{Result, anyhow, bail, ensure};
use rustc_hash::FxHashMap;
use std::borrow::Cow;
use std::cell::RefCell;
use std::collections::BTreeMap;
use wavefront_client::{Client, Error, SignalInfo, is_key_name};
use wavefront_graph::{AnyKey, KeyName, NameTaken, Value, key_of, plain_spelling, stands_for_no_key};

/// A row of sums, or another file's header, has these where a meter should be.
const HEADINGS: [&str; 8] = ["total", "totals", "grandtotal", "sum", "key", "meter", "meterid", "meternumber"];

/// Whether the cluster has saved the doubtful texts of a file as names. Those that it has are taken as they stand.
#[derive(Default)]
pub struct SavedNames(RefCell<BTreeMap<String, FxHashMap<KeyName, Option<bool>>>>);

impl SavedNames {
    /// False until it has been [asked](Self::ask).
    fn has(&self, space: &str, text: &str) -> bool {
        let Ok(AnyKey::Name(name)) = text.parse() else { return false };
        *self.0.borrow_mut().entry(space.into()).or_default().entry(name).or_default() == Some(true)
    }

    /// Tells whether any more are saved, so that the file must be read again.
    pub async fn ask(&mut self, client: &Client) -> Result<bool, Error> {
        let mut has_more = false;
        for (space, texts) in self.0.get_mut() {
            let unknown = Vec::from_iter(texts.iter_mut().filter(|(_, is_saved)| is_saved.is_none()));
            let owners = match client.names(space, &Vec::from_iter(unknown.iter().map(|(it, _)| it.key()))).await {
                // The node still refuses a look-alike of a name that this token may not read.
                Err(Error::Denied(_)) => continue,
                owners => owners?,
            };
            for ((text, is_saved), owner) in unknown.into_iter().zip(owners) {
                has_more |= *is_saved.insert(owner.as_ref() == Some(text));
            }
        }
        Ok(has_more)
    }
}

/// `None` for a name. `numbers` only settles spellings such as `1,234`, which no other way in takes.
pub fn number<T: TryFrom<i128>>(text: &str, numbers: Numbers) -> Option<Result<T>> {
    match text.parse() {
        Ok(AnyKey::Number(key)) => Some(i128::from(key).try_into().map_err(|_| anyhow!("is out of range"))),
        Ok(AnyKey::Name(_)) => None,
        Err(_) if is_key_name(text) => None,
        Err(_) => Some(numbers.whole(text)),
    }
}

pub struct Names<'a> {
    saved: &'a SavedNames,
    /// By key space and key.
    found: BTreeMap<&'a str, FxHashMap<u64, KeyName>>,
}

impl<'a> Names<'a> {
    pub fn new(saved: &'a SavedNames) -> Self {
        Self { saved, found: BTreeMap::new() }
    }

    pub fn is_saved(&self, space: Option<&str>, text: &str) -> bool {
        space.is_some_and(|space| self.saved.has(space, text))
    }

    /// A key space without names has only hashes of texts, so there only a number is spelled anew.
    #[inline]
    pub fn spelled<'t>(&self, space: Option<&str>, text: &'t str) -> Cow<'t, str> {
        let plain = plain_spelling(text);
        let is_verbatim = || match space {
            Some(space) => self.saved.has(space, text),
            None => plain.parse::<u128>().is_err(),
        };
        if plain == text || is_verbatim() { text.into() } else { plain }
    }

    /// Refuses a word under which the rows of different meters would meet.
    pub fn check_is_a_meter(&self, space: Option<&str>, text: &str) -> Result<()> {
        let is_heading = space.is_some() && HEADINGS.contains(&simplified(text).as_str());
        let is_lacking = stands_for_no_key(text);
        if !(is_lacking || is_heading || values::is_gap(text, "int")) || self.is_saved(space, text) {
            return Ok(());
        }
        let own = if is_lacking || space.is_none() { key_of(text).to_string() } else { text.into() };
        bail!(
            "{} may stand for no meter, or for several: fill in the meter or remove the row. \
             If it is one meter, add --key '{text}={own}'",
            excerpt(text)
        )
    }

    pub fn add(&mut self, space: &'a str, name: KeyName) -> Result<()> {
        let owner = self.found.entry(space).or_default().entry(name.key()).or_insert_with(|| name.clone());
        if *owner == name { Ok(()) } else { Err(NameTaken { name, owner: owner.clone() }.into()) }
    }

    /// Takes the text whose hash is a meter's key. With `--hash-keys`, that may be one which cannot be a name.
    pub fn add_hashed(&mut self, space: &'a str, text: &str, is_hashing_asked: bool) -> Result<()> {
        match text.parse() {
            Ok(AnyKey::Name(name)) => self.add(space, name),
            Err(cause) if !is_hashing_asked => bail!("{cause}. Give that meter another with --key"),
            _ => Ok(()),
        }
    }

    /// The value of a source that [holds keys](SignalInfo::holds_keys). `None` is a gap.
    pub fn mapped(&mut self, source: &'a SignalInfo, cell: &str, numbers: Numbers) -> Result<Option<Value>> {
        let space = source.naming.values.as_deref();
        let text = self.spelled(space, input::trimmed(cell));
        if (values::is_gap(&text, "int") || stands_for_no_key(&text)) && !self.is_saved(space, &text) {
            ensure!(
                space.is_none() || text.is_empty() || stands_for_no_key(&text),
                "the value {} may be a name or a gap: empty the cell for a gap, \
                 or save the name by writing it once with `wavefront write`",
                excerpt(&text)
            );
            return Ok(None);
        }
        let key = |text: &str| match (number(text, numbers), space) {
            (Some(number), _) => number,
            (None, Some(space)) => {
                let (key, name) = AnyKey::mapped(text).map_err(|cause| anyhow!("is refused: {cause}"))?;
                name.map_or(Ok(()), |name| self.add(space, name)).map(|()| key)
            }
            (None, None) => bail!("is not a number, and {:?} maps to no key space with names", source.name),
        };
        Ok(parsed(&text, "value", key)?.map(Value::Int))
    }

    pub fn into_lists(self) -> BTreeMap<String, Vec<KeyName>> {
        self.found.into_iter().map(|(space, names)| (space.into(), names.into_values().collect())).collect()
    }
}
