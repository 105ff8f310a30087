//! Finds the source and the key for what a file calls a meter.

use super::input::{Stored, text_of_bytes};
use super::names::{self, Names, SavedNames};
use super::numbers::Numbers;
use super::options::{Hashing, ImportOptions, matching};
use super::{excerpt, parsed, units};
use anyhow::{Context, Result, bail, ensure};
use arrow_array::types::{ArrowPrimitiveType, Decimal256Type};
use rustc_hash::FxHashMap;
use std::borrow::Cow;
use std::cell::OnceCell;
use std::collections::BTreeMap;
use wavefront_client::{AnyKey, KeyName, SignalInfo, is_key_name, key_of};
use wavefront_graph::Merge;

#[derive(Clone, Copy)]
pub struct Meter<'a> {
    pub source: &'a SignalInfo,
    /// `None` if the file gives none.
    pub key: Option<u64>,
    /// Meters are numbered from 0, as they are met.
    pub number: usize,
}

pub struct Meters<'a> {
    options: &'a ImportOptions,
    signals: FxHashMap<&'a str, &'a SignalInfo>,
    /// By their names in lower case.
    by_lower_name: OnceCell<FxHashMap<String, &'a str>>,
    /// How the file stores their names.
    pub stored: Stored,
    /// Their names may then end with a unit.
    pub are_columns: bool,
    pub names: Names<'a>,
    /// By source.
    owners: Vec<Owners>,
    count: u32,
    /// Each is a meter's name and its key's cell, unless that is just the key. A zero follows either.
    labels: String,
    /// The first meter that has key 0 only for want of another, with its source.
    without_key: Option<(String, &'a str)>,
    /// The first column that nothing says is a meter.
    unknown_column: Option<String>,
    /// Whether `--map` and `--key` have matched a meter.
    have_matched: [bool; 2],
    /// The last that was found, with its name and its key's cell.
    last: (Option<Meter<'a>>, String, String),
}

/// A key, and the text that it is the hash of.
type HashedKey<'t> = (u64, Option<Cow<'t, str>>);

#[derive(Clone, Default)]
struct Owners {
    /// The number of the meter that has each key, and where its label begins.
    by_key: FxHashMap<u64, (u32, u32)>,
    /// Meters with plain numbers all have the same.
    last_label: Option<u32>,
}

impl<'a> Meters<'a> {
    pub fn new(options: &'a ImportOptions, signals: &'a [SignalInfo], saved_names: &'a SavedNames) -> Self {
        let signals = signals.iter().map(|signal| (signal.name.as_str(), signal)).collect();
        let (by_lower_name, owners, labels, last) = Default::default();
        Self {
            options,
            signals,
            by_lower_name,
            stored: Stored::Text,
            are_columns: false,
            names: Names::new(saved_names),
            owners,
            count: 0,
            labels,
            without_key: None,
            unknown_column: None,
            have_matched: [false; 2],
            last,
        }
    }

    /// `name` is a row's source, a column's name or a NEM12 channel. It is empty if the file names no meters.
    pub fn source(&self, name: &str) -> Result<&'a SignalInfo> {
        let told = matching(&self.options.map, name.trim()).or(self.options.source.as_ref());
        let told = told.map(|it| if it.contains("{}") { it.replace("{}", name.trim()).into() } else { Cow::from(it) });
        let wanted = told.as_deref().unwrap_or(name);
        let Some(&signal) = self.signals.get(wanted).or_else(|| self.signals.get(wanted.trim())) else {
            let lowered = || self.signals.keys().map(|&other| (other.to_lowercase(), other)).collect();
            let hint = match self.by_lower_name.get_or_init(lowered).get(&wanted.trim().to_lowercase()) {
                Some(other) => format!(", but it has {other:?}: letter case counts in names"),
                None if told.is_some() || name.trim().is_empty() => String::new(),
                None => ": give this meter one with --source or --map, or leave it out with --only or --ignore".into(),
            };
            bail!("the graph has no source {}{hint}", excerpt(wanted));
        };
        ensure!(signal.is_source, "{} is a reactor, and only sources can be written", excerpt(wanted));
        ensure!(!signal.keeps_names, "{} keeps names, and cannot be written: use them as keys", excerpt(wanted));
        Ok(signal)
    }

    pub fn into_names(self) -> BTreeMap<String, Vec<KeyName>> {
        self.names.into_lists()
    }

    /// Whether it has a source, and a key's cell of which the flags can make a key.
    pub fn knows(&self, name: &str, key_cell: &str) -> bool {
        let is_told = self.options.hash_keys.is_some() || matching(&self.options.key, key_cell).is_some();
        self.source(name).is_ok_and(|it| is_told || it.naming.keys.is_some() || !is_key_name(key_cell))
    }

    /// Refuses a meter whose readings would be taken for another's.
    #[inline]
    pub fn find(&mut self, name: &str, key_cell: &str, numbers: Numbers) -> Result<Meter<'a>> {
        let source = match &self.last {
            (Some(meter), last_name, last_cell) if is_same(last_name, name) && is_same(last_cell, key_cell) => {
                return Ok(*meter);
            }
            (Some(meter), last_name, _) if is_same(last_name, name) => meter.source,
            _ => self.source(name)?,
        };
        let meter = self.find_in(source, name, key_cell, numbers)?;
        self.last.0 = Some(meter);
        name.clone_into(&mut self.last.1);
        key_cell.clone_into(&mut self.last.2);
        Ok(meter)
    }

    fn find_in(&mut self, source: &'a SignalInfo, name: &str, key_cell: &str, numbers: Numbers) -> Result<Meter<'a>> {
        let name = name.trim();
        let label = if key_cell.is_empty() { name } else { key_cell };
        let space = source.naming.keys.as_deref();
        let key_cell = &*self.spelled(space, key_cell)?;
        let of_number = || matching(&self.options.key, Some(key_cell).filter(|it| !it.is_empty())?);
        let told_key = matching(&self.options.key, label).or_else(of_number);
        let was_named = self.stored == Stored::Uuid
            || matches!(self.stored, Stored::WideDecimal(_)) && self.options.hash_keys.is_some();
        let number = names::number::<u64>(key_cell, numbers).filter(|_| !was_named);
        let is_named = number.is_none() && !key_cell.is_empty();
        let [is_mapped, is_keyed] = self.have_matched;
        self.have_matched = [is_mapped || matching(&self.options.map, name).is_some(), is_keyed || told_key.is_some()];
        let mut hashed_text = None;
        let mut hashed = |text| {
            let (key, text) = self.hashed(text, numbers, space)?.unzip();
            hashed_text = text.flatten();
            anyhow::Ok(key)
        };
        let key = match told_key {
            Some(key) => Some(key.key()),
            None if key_cell.is_empty() && self.shares_source(name) => hashed(name)?,
            None if is_named => Some(hashed(key_cell)?.with_context(|| {
                format!("the meter {} needs a number: add --key '{key_cell}=1', or --hash-keys", excerpt(key_cell))
            })?),
            None => number.map_or(Ok(None), |number| parsed(key_cell, "key", |_| number))?,
        };
        if let Some(per) = source.per.as_ref().filter(|_| key.is_none()) {
            let column = if self.shares_source(name) { "" } else { "give it a column, or " };
            bail!("{:?} is per {per:?}, so each row needs a key: {column}use --key or --hash-keys", source.name);
        }
        if key.is_none() && self.without_key.is_none() && self.needs_key(name, source) {
            self.without_key = Some((name.into(), &source.name));
        }
        // 007 may be another meter than 7.
        let is_padded = key_cell.len() > 1 && key_cell.starts_with('0');
        let own = (name, if is_named || is_padded || told_key.is_some() { key_cell } else { "" });
        let is_new = |owners: &Owners| !owners.by_key.contains_key(&key.unwrap_or(0));
        if (space.is_some() || told_key.is_some()) && self.owners.get(source.id.index()).is_none_or(is_new) {
            match (told_key.and_then(AnyKey::name), hashed_text, space) {
                (Some(name), _, Some(space)) => self.names.add(space, name.clone())?,
                (Some(name), _, None) => bail!("--key: {}", name.unasked_for()),
                (None, Some(text), Some(space)) => {
                    let is_told = self.options.hash_keys.is_some() || matching(&self.options.map, name).is_some();
                    if self.are_columns && key_cell.is_empty() && !is_told && !self.names.is_saved(Some(space), &text) {
                        self.unknown_column.get_or_insert_with(|| name.into());
                    }
                    self.names.add_hashed(space, &text, self.options.hash_keys.is_some())?
                }
                _ => {}
            }
        }
        let owner = match self.claim(source, key.unwrap_or(0), own)? {
            Ok(number) => return Ok(Meter { source, key, number }),
            Err(owner) => owner,
        };
        let number = || key.filter(|_| !key_cell.is_empty()).map(|key| key.to_string()).unwrap_or_default();
        let quoted = |(name, cell): (&str, &str)| {
            excerpt(format!("{name} {}", if cell.is_empty() { number() } else { cell.into() }).trim())
        };
        bail!(
            "{} and {} would both be key {} of {:?}: part them with --map METER=SOURCE, --key METER=KEY or \
             --hash-keys, or choose one with --only",
            quoted(owner),
            quoted(own),
            key.unwrap_or(0),
            source.name
        )
    }

    /// Gives the meter's number, or the label of another that has its key.
    fn claim(&mut self, source: &SignalInfo, key: u64, own: (&str, &str)) -> Result<Result<usize, (&str, &str)>> {
        let Self { owners, count, labels, .. } = self;
        ensure!(*count < u32::MAX && labels.len() < u32::MAX as usize, "the file has too many meters: split it");
        owners.resize(owners.len().max(source.id.index() + 1), Owners::default());
        let Owners { by_key, last_label } = &mut owners[source.id.index()];
        let is_own = |labels: &str, start: u32| {
            let behind = |start: usize, part: &str| {
                let end = start + part.len();
                (labels.as_bytes().get(end) == Some(&0) && is_same(&labels[start..end], part)).then_some(end + 1)
            };
            [own.0, own.1].into_iter().try_fold(start as usize, behind).is_some()
        };
        let &mut (number, label) = by_key.entry(key).or_insert_with(|| {
            let label = last_label.filter(|&last| is_own(labels, last)).unwrap_or_else(|| {
                let start = labels.len() as u32;
                labels.extend([own.0, "\0", own.1, "\0"]);
                start
            });
            *count += 1;
            (*count - 1, *last_label.insert(label))
        });
        if is_own(labels, label) {
            return Ok(Ok(number as usize));
        }
        let mut parts = labels[label as usize..].split('\0');
        Ok(Err(parts.next().zip(parts.next()).unwrap_or_default()))
    }

    /// A price that has the key of a meter in its file.
    fn keyed_price(&self) -> Option<&'a SignalInfo> {
        let keys =
            |source: &SignalInfo| self.owners.get(source.id.index()).map(|it| &it.by_key).filter(|it| !it.is_empty());
        let written = || self.signals.values().filter_map(|&source| Some((source, keys(source)?)));
        let prices = Vec::from_iter(written().filter(|it| it.0.is_price && it.1.keys().any(|&key| key != 0)));
        let meters = Vec::from_iter(written().take_while(|_| !prices.is_empty()).filter(|it| !it.0.is_price));
        let is_a_meters = |key: &u64| *key != 0 && meters.iter().any(|it| it.1.contains_key(key));
        prices.iter().filter(|it| it.1.keys().any(is_a_meters)).map(|it| it.0).min_by_key(|it| it.id)
    }

    /// Refuses a meter whose readings would replace those of another file's meter, and a price that would outrank its correction.
    pub fn check_keys(&self) -> Result<()> {
        if let Some(SignalInfo { name, .. }) = self.keyed_price() {
            bail!(
                "the price {name:?} is the same for all meters, and with a meter's key it would outrank its own correction.\n\
                 Leave it out with --ignore or --only, and import it by itself, without the meters' keys and qualities. \
                 Keep the keys only to correct a price that was imported with them."
            );
        }
        if let Some(name) = &self.unknown_column {
            bail!(
                "the column {} is no meter that the cluster knows. If it holds something else, say what, as in \
                 --column '{name}=key' or --column '{name}=value', or leave it out with --ignore '{name}'.\n\
                 If each such column is a meter, add --hash-keys=names.",
                excerpt(name)
            );
        }
        let Some((name, source)) = &self.without_key else { return Ok(()) };
        bail!(
            "the meter {} has no key in {source:?}, so it could replace the readings of another file's meter.\n\
             If it is that source's only meter, or was imported without a key before, add --key '{name}=0'.\n\
             Otherwise give it another number, or add --hash-keys.",
            excerpt(name)
        )
    }

    /// One of a flag's patterns must match, unless other flags have left meters out. Not each, since not every export has every meter.
    pub fn check_flags(&self) -> Result<()> {
        let ImportOptions { map, key, only, ignore, .. } = self.options;
        let has_all = self.count > 0 && only.is_empty() && (ignore.is_empty() || !self.are_columns);
        let flags = [("--map", map.len()), ("--key", key.len())].into_iter().zip(self.have_matched);
        for ((flag, count), has_matched) in flags.filter(|_| has_all) {
            ensure!(count == 0 || has_matched, "{flag} has no effect, since it matches no meter of the file");
        }
        Ok(())
    }

    /// A source that holds one value is this meter's own, if a flag pairs just these two. Events replace nothing.
    fn needs_key(&self, name: &str, source: &SignalInfo) -> bool {
        let mut sent_there = self.options.map.iter().filter(|(_, told)| *told == source.name);
        let is_paired = sent_there.clone().count() > 0 && sent_there.all(|(meter, _)| meter == name);
        let is_own = name == source.name || source.merge == Some(Merge::Last) && is_paired;
        self.shares_source(name) && !is_own && source.merge != Some(Merge::Sum)
    }

    /// Whether the flags send this meter to a source that others may go to as well.
    fn shares_source(&self, name: &str) -> bool {
        let told = matching(&self.options.map, name).or(self.options.source.as_ref());
        !name.is_empty() && told.is_some_and(|template| !template.contains("{}"))
    }

    /// Where 0.4.0 made another key, only the user knows under which of the two the meter's readings are.
    fn hashed<'t>(&self, name: &'t str, numbers: Numbers, space: Option<&str>) -> Result<Option<HashedKey<'t>>> {
        let Some(hashing) = self.options.hash_keys.or(space.map(|_| Some(Hashing::Names))) else {
            return Ok(None);
        };
        let bare = Some(units::split(name).0).filter(|bare| self.are_columns && !bare.is_empty()).unwrap_or(name);
        let bare = match space.filter(|_| !self.is_legacy()) {
            Some(_) => self.spelled(space, bare)?,
            // A space before its quote has made that part of the cell.
            None => bare.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')).unwrap_or(bare).into(),
        };
        self.names.check_is_a_meter(space, &bare)?;
        let number = names::number(&bare, numbers).and_then(Result::ok);
        let key = number.unwrap_or_else(|| key_of(&bare));
        let legacy = || key_of(legacy_name(name, self.stored).as_deref().unwrap_or(name));
        ensure!(
            hashing.is_some() || key == legacy(),
            "up to 0.4.0, --hash-keys gave such a meter another key than other files do, so it could count twice: \
             use --hash-keys=names, or --hash-keys=legacy to go on with the keys that such a release made of such files"
        );
        let chosen = if hashing == Some(Hashing::Legacy) { legacy() } else { key };
        Ok(Some((chosen, Some(bare).filter(|_| chosen == key && number.is_none()))))
    }

    /// Only the user knows whether a text was hashed as it stands, before its key space had names.
    fn spelled<'t>(&self, space: Option<&str>, text: &'t str) -> Result<Cow<'t, str>> {
        let space = space.filter(|_| !self.is_legacy());
        let plain = self.names.spelled(space, text);
        let may_be_hashed = plain != text && self.options.hash_keys.is_some() && plain.parse::<u128>().is_err();
        ensure!(
            !may_be_hashed || self.names.is_saved(space, &plain) || matching(&self.options.key, text).is_some(),
            "the meter {text:?} could count twice, since its plain spelling has another key: \
             add --key '{text}={}' if --hash-keys has imported it before, and else --key '{text}={plain}'",
            key_of(text)
        );
        Ok(if may_be_hashed && matching(&self.options.key, text).is_some() { text.into() } else { plain })
    }

    fn is_legacy(&self) -> bool {
        self.options.hash_keys == Some(Some(Hashing::Legacy))
    }
}

/// How releases up to 0.4.0 spelled it, if that differs.
fn legacy_name(name: &str, stored: Stored) -> Option<String> {
    match stored {
        Stored::Uuid => Some(text_of_bytes(&hex::decode(name.replace('-', "")).ok()?).into()),
        Stored::WideDecimal(width) => {
            let bytes =
                <Decimal256Type as ArrowPrimitiveType>::Native::from_string(&name.replace('.', ""))?.to_be_bytes();
            Some(format!("0x{}", hex::encode(&bytes[bytes.len().checked_sub(width)?..])))
        }
        _ => None,
    }
}

/// An empty text points nowhere, and `memcmp` with AVX-512 then takes as long as all else that a row needs.
#[inline]
fn is_same(one: &str, other: &str) -> bool {
    one.len() == other.len() && (one.is_empty() || one == other)
}
