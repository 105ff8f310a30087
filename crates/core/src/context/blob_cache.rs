//! The parcels that a node has at hand, and those that it is looking for.

use super::bus::Post;
use crate::protocol::blob::{Key, Label, Scrap, VaultMessage};
use crate::protocol::erasure::{self, Shards};
use crate::protocol::fragment::Code;
use crate::protocol::message::Message;
use crate::protocol::view::View;
use crate::types::timeout::Timeout;
use crate::types::{Micros, NodeId};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};

/// A parcel that nobody has asked for in this time is dropped. It is still on the disks.
const UNWANTED_US: Micros = 3_000_000;
/// A search of everyone sets every disk to reading.
const KEEPER_PATIENCE: Timeout = Timeout::one_way(200_000);
/// A keeper's own copy is most likely on its way, and asking for another would double the queue that it is in.
const OWN_COPY: Timeout = Timeout::with_slack_percent(0, 50);
/// Those who are silent or newly up are asked after this, and again after as long as the search of everyone has lasted.
const AGAIN: Timeout = Timeout::round_trip(200_000);
const PATIENCE_US: Micros = 1_000_000;
/// How much one errand looks for at a time.
const SOUGHT_MAX: usize = 4096;
const SOUGHT_BYTES_MAX: usize = 2 << 20;
/// Answers are waited for as long as they take on a busy link. Each repeated request brings several more copies.
const BYTES_PER_US_MIN: usize = 4;

#[derive(Default)]
pub struct Shelf {
    parcels: BTreeMap<Key, Parcel>,
    searches: BTreeMap<Key, Search>,
    /// Whether a search may have a step to take. There can be too many to look at in each flush.
    has_news: bool,
}

struct Parcel {
    content: Bytes,
    code: Code,
    wanted_us: Micros,
}

struct Search {
    label: Label,
    shards: Shards,
    step: Step,
    /// Who has yet to answer in this step, and when it began.
    awaited: BTreeSet<NodeId>,
    asked_us: Micros,
    /// Who has answered in this step, and how far into it the others are asked again.
    answered: BTreeSet<NodeId>,
    again_us: Micros,
    wanted_us: Micros,
    failure: Option<Lost>,
}

#[derive(Clone, Copy, PartialEq)]
enum Step {
    New,
    Keepers,
    Everyone,
}

/// Too little of a parcel was found. The search goes on for as long as it is asked for.
#[derive(Clone, Copy)]
pub struct Lost {
    /// Whether every member has answered.
    pub for_good: bool,
}

/// Collects some parcels.
#[derive(Default)]
pub struct Errand {
    labels: Vec<Label>,
    contents: Vec<(Bytes, Code)>,
}

impl Errand {
    pub fn new(labels: Vec<Label>) -> Self {
        Self { labels, contents: vec![] }
    }

    /// How many are here, from the first on.
    pub fn found(&self) -> usize {
        self.contents.len()
    }

    /// Gives their contents in the labels' order, once all are here.
    pub fn poll(&mut self, shelf: &mut Shelf, now_us: Micros) -> Result<Option<Vec<Bytes>>, Lost> {
        let found = self.poll_coded(shelf, now_us)?;
        Ok(found.map(|found| found.into_iter().map(|(content, _)| content).collect()))
    }

    /// Gives each with the code that it was found in.
    pub fn poll_coded(&mut self, shelf: &mut Shelf, now_us: Micros) -> Result<Option<Vec<(Bytes, Code)>>, Lost> {
        while let Some(parcel) = self.labels.get(self.contents.len()).and_then(|it| shelf.parcels.remove(&it.key)) {
            self.contents.push((parcel.content, parcel.code));
        }
        let missing = &self.labels[self.contents.len()..];
        let Some(next) = missing.first() else { return Ok(Some(std::mem::take(self).contents)) };
        // Another errand may have taken it.
        let search = shelf.searches.get(&next.key).filter(|search| now_us - search.wanted_us < UNWANTED_US / 8);
        if search.is_none() {
            let mut bytes = 0;
            for label in missing.iter().take(SOUGHT_MAX) {
                shelf.seek(label, now_us);
                bytes += label.len;
                if bytes > SOUGHT_BYTES_MAX {
                    break;
                }
            }
        }
        shelf.searches.get(&next.key).and_then(|search| search.failure).map_or(Ok(None), Err)
    }
}

impl Shelf {
    pub fn put(&mut self, key: Key, content: Bytes, code: Code, now_us: Micros) {
        self.searches.remove(&key);
        self.parcels.insert(key, Parcel { content, code, wanted_us: now_us });
    }

    fn seek(&mut self, label: &Label, now_us: Micros) {
        if let Some(parcel) = self.parcels.get_mut(&label.key) {
            return parcel.wanted_us = now_us;
        }
        self.has_news = true;
        let new = || {
            let (label, (shards, awaited, answered)) = (label.clone(), Default::default());
            Search {
                label,
                shards,
                step: Step::New,
                awaited,
                asked_us: now_us,
                answered,
                again_us: 0,
                wanted_us: 0,
                failure: None,
            }
        };
        self.searches.entry(label.key).or_insert_with(new).wanted_us = now_us;
    }

    pub fn on_fetched(&mut self, from: NodeId, keys: &[Key], scraps: Vec<Scrap>, now_us: Micros) {
        self.has_news = true;
        for key in keys {
            if let Some(search) = self.searches.get_mut(key) {
                search.awaited.remove(&from);
                search.answered.insert(from);
            }
        }
        let mut found = BTreeMap::new();
        for Scrap { key, code, index, bytes } in scraps {
            if let Some(search) = self.searches.get_mut(&key) {
                search.shards.add(code, index, bytes);
                found.extend(search.shards.code().map(|code| (key, (code, search.label.len))));
            }
        }
        let joined = erasure::join(&found.keys().map(|key| &self.searches[key].shards).collect::<Vec<_>>());
        for ((key, (code, len)), padded) in found.into_iter().zip(joined) {
            if let Some(padded) = padded.filter(|padded| padded.len() >= len) {
                self.put(key, padded.slice(..len), code, now_us);
            }
        }
    }

    /// Asks the keepers first: their copies are whole, and the rest are spared the reading.
    pub fn flush(&mut self, post: &mut Post, view: &View, now_us: Micros) {
        if !std::mem::take(&mut self.has_news) {
            return;
        }
        let mut requests = BTreeMap::<NodeId, Vec<Key>>::new();
        let sought_bytes: usize = self.searches.values().map(|search| search.label.len).sum();
        let sending_us = (sought_bytes.min(SOUGHT_BYTES_MAX) / BYTES_PER_US_MIN) as Micros;
        for (&key, search) in &mut self.searches {
            let (waited_us, all_answered) = (now_us - search.asked_us, search.awaited.is_empty());
            let nodes = match search.step {
                Step::New if waited_us < post.net.slack.allow(OWN_COPY) && search.label.keepers.contains(&post.me) => {
                    continue;
                }
                Step::New => &search.label.keepers,
                Step::Keepers if all_answered || waited_us > post.net.slack.allow(KEEPER_PATIENCE) + sending_us => {
                    &view.up
                }
                Step::Everyone if waited_us > PATIENCE_US + 4 * sending_us => {
                    // One that has only just come up was never awaited.
                    let none_is_left = !view.awaits_absent && view.up.iter().all(|node| search.answered.contains(node));
                    search.failure = Some(Lost { for_good: none_is_left });
                    &view.up
                }
                Step::Everyone if waited_us > search.again_us => {
                    search.again_us = 2 * waited_us;
                    search.awaited.extend(view.up.iter().filter(|node| !search.answered.contains(node)));
                    search.awaited.iter().for_each(|&node| requests.entry(node).or_default().push(key));
                    continue;
                }
                _ => continue,
            };
            (search.answered, search.again_us) = (BTreeSet::new(), post.net.slack.allow(AGAIN) + 2 * sending_us);
            search.awaited = nodes.iter().copied().filter(|&node| view.is_up(node)).collect();
            if search.step == Step::New && search.awaited.is_empty() {
                (search.step, search.awaited) = (Step::Keepers, view.up.iter().copied().collect());
            }
            (search.step, search.asked_us) =
                (if search.step == Step::New { Step::Keepers } else { Step::Everyone }, now_us);
            search.awaited.iter().for_each(|&node| requests.entry(node).or_default().push(key));
        }
        requests.into_iter().for_each(|(node, keys)| post.send(node, Message::Vault(VaultMessage::Fetch(keys))));
    }

    pub fn tick(&mut self, now_us: Micros) {
        self.has_news = true;
        self.parcels.retain(|_, parcel| now_us - parcel.wanted_us < UNWANTED_US);
        self.searches.retain(|_, search| now_us - search.wanted_us < UNWANTED_US);
    }

    pub fn bytes(&self) -> usize {
        self.parcels.values().map(|parcel| parcel.content.len()).sum()
    }
}
