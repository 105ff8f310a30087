//! How far an input has come. The cluster saves it with each batch: all of it as the note, and each partition's offset
//! also as the value of a source, where an operator can read and move it.

use super::position::{Last, Position, Positions};
use super::round::SavedTo;
use crate::ingest::Draft;
use crate::route::Route;
use crate::{note, past};
use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Added to each offset that the connector writes. An operator's lacks it, and so is noticed even if it is the same.
const OWN: i64 = 100_000_000_000_000;
/// As many as fit a note.
const PARTITIONS_MAX: usize = 1000;

pub struct Progress {
    identity: String,
    routes_hash: u64,
    /// All records before these have counted.
    pub starts: Positions,
    /// Those up to here are of a round that is saved in part.
    pub ends: Positions,
    /// What has counted of that round. None between rounds.
    pub saved_to: Option<SavedTo>,
    /// What the sources hold.
    shown: BTreeMap<String, i64>,
    /// Of topics that the file has no longer, but may get again.
    resting: Positions,
}

#[derive(Default, Serialize, Deserialize)]
struct Saved {
    /// Each partition's start, and its end if that differs.
    topics: BTreeMap<String, BTreeMap<i32, (Position, Option<Position>)>>,
    saved_to: Option<SavedTo>,
    routes_hash: u64,
}

pub fn source_name(identity: &str, (topic, partition): &(String, i32)) -> String {
    format!("{identity}/{topic}/{partition}")
}

impl Progress {
    /// `oldest` has the first offset of each partition that is to be read, and `shown` the value of its source.
    pub fn resume(
        identity: String,
        routes: &[Route],
        oldest: impl IntoIterator<Item = ((String, i32), i64)>,
        shown: BTreeMap<String, i64>,
        note: Option<&[u8]>,
    ) -> Result<Self> {
        let saved: Saved = note.map(note::decode).transpose()?.unwrap_or_default();
        let mut noted = BTreeMap::new();
        for (topic, partitions) in saved.topics {
            noted.extend(partitions.into_iter().map(|(number, span)| ((topic.clone(), number), span)));
        }
        let (mut starts, mut ends) = (Positions::new(), Positions::new());
        for (place, oldest) in oldest {
            let (name, span) = (source_name(&identity, &place), noted.remove(&place));
            let start = start_of(&name, shown[&name], oldest, span.map(|(start, _)| start))?;
            // An offset that was moved out of the round takes its partition with it.
            let end = span.and_then(|(from, end)| end.filter(|end| (from.next..end.next).contains(&start.next)));
            ends.insert(place.clone(), end.unwrap_or(start));
            starts.insert(place, start);
        }
        noted.retain(|place, _| shown.contains_key(&source_name(&identity, place)));
        ensure!(
            starts.len() + noted.len() <= PARTITIONS_MAX,
            "a connector keeps the offsets of up to {PARTITIONS_MAX} partitions: share the topics among several, and \
             remove the sources that this one no longer needs"
        );
        let left = ends.iter().filter(|(place, end)| starts[place] != **end).map(|(place, end)| (place, *end));
        let left = left.chain(noted.iter().filter_map(|(place, (_, end))| Some((place, (*end)?))));
        let left = left.map(|(place, end)| (source_name(&identity, place), end.next));
        let left: Vec<_> =
            left.filter(|(name, end)| shown[name] != *end).map(|(name, end)| format!("{name} {end}")).collect();
        let routes_hash = routes.iter().fold(0, |hash, route| xxh3_64_with_seed(&route.hash().to_le_bytes(), hash));
        ensure!(
            left.is_empty() || saved.routes_hash == routes_hash,
            "an [[in]] has changed while a backlog is counted in part: put it back until the backlog is done. To skip \
             the rest of that backlog instead, run `wavefront write {}`",
            left.join(" ")
        );
        let saved_to = saved.saved_to.filter(|_| !left.is_empty());
        let resting = noted.into_iter().map(|(place, (start, _))| (place, start)).collect();
        Ok(Self { identity, routes_hash, starts, ends, saved_to, shown, resting })
    }

    /// Takes a partition whose log is another one now out of the round, if an operator has said where it goes on.
    pub fn release(&mut self, source: &str) -> bool {
        let found = self.ends.iter_mut().find(|(place, _)| source_name(&self.identity, place) == source);
        let Some((place, end)) = found.filter(|_| self.shown[source] < OWN) else { return false };
        std::mem::replace(end, self.starts[place]) != *end
    }

    /// The round up to `ends` has counted so far, or else all of it has.
    pub fn advance(&mut self, ends: &Positions, saved_to: Option<SavedTo>) {
        self.ends.clone_from(ends);
        self.saved_to = saved_to;
        if saved_to.is_none() {
            self.starts.clone_from(ends);
        }
        self.shown.extend(self.unshown(&self.starts));
    }

    /// Makes a batch save what [`advance`](Self::advance) is told once it is saved.
    pub fn sign(&self, draft: Draft, ends: &Positions, saved_to: Option<SavedTo>) -> Result<Draft> {
        let starts = if saved_to.is_some() { &self.starts } else { ends };
        let mut saved = Saved { topics: BTreeMap::new(), saved_to, routes_hash: self.routes_hash };
        for (place, &start) in starts.iter().chain(&self.resting) {
            ensure!(start.next < OWN, "the offset {} has more than 14 digits: go on in a new topic", start.next);
            let end = ends.get(place).copied().filter(|end| end.next > start.next);
            saved.topics.entry(place.0.clone()).or_default().insert(place.1, (start, end));
        }
        Ok(Draft { offsets: self.unshown(starts), note: Some(note::encode(&saved)), ..draft })
    }

    /// Whether the cluster has these positions, between two rounds.
    pub fn is_at(&self, positions: &Positions) -> bool {
        self.starts == *positions && self.unshown(positions).is_empty()
    }

    fn unshown(&self, positions: &Positions) -> Vec<(String, i64)> {
        let values = positions.iter().map(|(place, it)| (source_name(&self.identity, place), OWN + it.next));
        values.filter(|(name, value)| self.shown[name] != *value).collect()
    }
}

fn start_of(name: &str, shown: i64, oldest: i64, noted: Option<Position>) -> Result<Position> {
    if shown < OWN {
        return Ok(Position { next: if shown == 0 { oldest } else { shown }, last: Last::Unknown });
    }
    noted.filter(|noted| noted.next == shown - OWN).or_else(|| past::packed::position(shown)).with_context(|| {
        format!(
            "{name} is {shown}, which this connector did not write: start it with a token of the holder that it had. \
             If it was stopped with no backlog, you may run `wavefront write {name} {}` instead",
            shown % OWN
        )
    })
}

#[cfg(test)]
mod tests;
