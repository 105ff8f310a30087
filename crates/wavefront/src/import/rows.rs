//! Puts a file's rows in the order in which they are sent.
//!
//! That is by time, within each *stretch*: what the file gained between two imports. So a late row moves none that was sent.

use super::sheet::{Entry, Identity, Return, Sheet, has_identity, signal};
use super::values::Quality;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io::Write;
use wavefront_graph::Update;
use xxhash_rust::xxh3::xxh3_64;

/// A reading's later returns are not followed, so that one which flaps leaves few marks.
const VALUES_MAX: usize = 17;

/// Those with values, in the file's order.
pub struct Rows<'a> {
    pub(super) entries: Vec<Entry>,
    /// It has no updates yet.
    pub(super) sheet: Sheet<'a>,
}

/// Places of the rows of one reading.
struct Standing {
    best: usize,
    /// The best of earlier stretches than that of `best`.
    earlier: Option<usize>,
    /// A row of the stretch of `best` has said something else than that one.
    has_changed: bool,
}

impl<'a> Rows<'a> {
    pub(super) fn all_have_identity(&self) -> bool {
        self.entries.iter().all(|entry| self.has_identity(entry))
    }

    /// For each row, a hash of what it means.
    pub(super) fn meanings(&self) -> Vec<u64> {
        let (mut hashes, mut text) = (Vec::new(), Vec::new());
        for entry @ Entry { value, revision, quality, .. } in &self.entries {
            let ((source, key), at_ms) = (entry.meter(), entry.at_ms().unwrap_or(0));
            text.clear();
            text.extend([key, at_ms, *revision, *quality as u64].iter().flat_map(|number| number.to_le_bytes()));
            let name = &signal(self.sheet.signals, source).name;
            value.iter().for_each(|value| _ = write!(text, "{name}\0{value}"));
            hashes.push(xxh3_64(&text));
        }
        hashes
    }

    /// `stretch` is higher for a row that came later. It never falls from one row of a reading to the next.
    pub fn arrange(self, stretch: impl Fn(usize) -> usize) -> Sheet<'a> {
        let (mut order, mut standing, stood) = self.sift(&stretch);
        let (replaced, histories) = (self.replaced(&stood, &standing), self.histories(&stood, &standing));
        standing.retain(|_, it| it.earlier.is_some());
        order.sort_by_key(|&place| stretch(place));
        let Self { entries, mut sheet } = self;
        // A row without a time keeps its place, since its order is all that it has.
        let is_dated = |place: usize| entries[place].stamp.is_some();
        for dated in order.chunk_by_mut(|&one, &next| is_dated(one) && is_dated(next) && stretch(one) == stretch(next))
        {
            dated.sort_by_key(|&place| entries[place].at_ms());
        }
        let update = |entry: &Entry| {
            let ((source, key), value) = (entry.meter(), entry.value.clone().expect("gaps are left out"));
            Update { at_ms: entry.at_ms(), revision: entry.revision, ..Update::new(source, key, value) }
        };
        sheet.replaced = replaced.into_iter().map(|place| update(&entries[place])).collect();
        for places in histories {
            let values = Vec::from_iter(places.iter().take(VALUES_MAX).map(|&place| update(&entries[place])));
            let returns = (2..values.len()).filter(|&at| values[..at].iter().any(|it| it.value == values[at].value));
            let estimates = places.iter().take_while(|&&place| entries[place].quality == Quality::Estimate).count();
            sheet.returns.extend(returns.map(|at| Return {
                values: values[..=at].to_vec(),
                estimates: estimates.min(at + 1),
                is_last: at + 1 == places.len(),
            }));
        }
        sheet.superseded = entries.len() - order.len();
        for (row, entry) in order.into_iter().map(|place| &entries[place]).enumerate() {
            let best = standing.get(&(entry.meter(), entry.at_ms())).map_or(entry, |it| &entries[it.best]);
            sheet.revised.extend((!best.says_the_same(entry)).then(|| (row, update(entry))));
            sheet.updates.push(update(best));
            sheet.lines.push(entry.line);
        }
        sheet
    }

    /// Of each reading, a stretch keeps the row that stands at its end, if the stretch says something new: the highest
    /// revision, then the best quality, then the last in the file. Also gives the rows that stood for a while, since none
    /// above outranks them. No other ever gave its reading a value.
    fn sift(&self, stretch: impl Fn(usize) -> usize) -> (Vec<usize>, HashMap<Identity, Standing>, Vec<usize>) {
        let entries = &self.entries;
        let rank = |place: usize| (entries[place].revision, entries[place].quality, place);
        let (mut standing, mut is_kept, mut stood) = (HashMap::new(), vec![true; entries.len()], Vec::new());
        for (place, entry) in entries.iter().enumerate().filter(|(_, entry)| self.has_identity(entry)) {
            let it = standing.entry((entry.meter(), entry.at_ms())).or_insert(Standing {
                best: place,
                earlier: None,
                has_changed: false,
            });
            if rank(place) < rank(it.best) {
                is_kept[place] = false;
                continue;
            }
            match stretch(it.best) == stretch(place) {
                true => is_kept[it.best] = false,
                false => (it.earlier, it.has_changed) = (Some(it.best), false),
            }
            it.best = place;
            stood.push(place);
            it.has_changed |= it.earlier.is_none_or(|earlier| !entries[earlier].says_the_same(entry));
            is_kept[place] = it.has_changed;
        }
        ((0..entries.len()).filter(|&place| is_kept[place]).collect(), standing, stood)
    }

    fn replaced(&self, stood: &[usize], standing: &HashMap<Identity, Standing>) -> Vec<usize> {
        let corrected = stood.iter().filter_map(|&place| {
            let entry = &self.entries[place];
            let best = standing.get(&(entry.meter(), entry.at_ms()))?.best;
            (entry.revision == self.entries[best].revision && !entry.says_the_same(&self.entries[best]))
                .then_some((best, place))
        });
        BTreeSet::from_iter(corrected).into_iter().map(|(_, place)| place).collect()
    }

    /// For each reading that the file corrects, the rows of its best revision that change its value. Of a run of equal ones, the last.
    fn histories(&self, stood: &[usize], standing: &HashMap<Identity, Standing>) -> Vec<Vec<usize>> {
        let mut histories = BTreeMap::<usize, Vec<usize>>::new();
        for &place in stood {
            let entry = &self.entries[place];
            let Some(&Standing { best, .. }) = standing.get(&(entry.meter(), entry.at_ms())) else { continue };
            let is_peer = entry.revision == self.entries[best].revision;
            if is_peer && (place != best || histories.contains_key(&best)) {
                let places = histories.entry(best).or_default();
                places.pop_if(|last| self.entries[*last].says_the_same(entry));
                places.push(place);
            }
        }
        histories.into_values().collect()
    }

    fn has_identity(&self, entry: &Entry) -> bool {
        has_identity(signal(self.sheet.signals, entry.source), entry.at_ms())
    }
}
