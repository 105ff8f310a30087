//! The blobs that a node has at hand, and those that it is looking for.

use super::bus::MessageBus;
use super::job::Task;
use crate::net::LINKS_MAX;
use crate::protocol::blob::{BlobFragment, BlobMessage, BlobRef, Key};
use crate::protocol::erasure::{self, Code, Shards};
use crate::protocol::message::Message;
use crate::protocol::view::View;
use crate::types::roster::k_for;
use crate::types::timeout::{ANSWER, BEHIND, GIVE_UP_US, RETRY, Timeout};
use crate::types::{Micros, NodeId, Progress};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};

/// A keeper's own copy is most likely on its way, and asking for another would double the queue that it is in.
const OWN_COPY: Timeout = Timeout::with_slack_percent(0, 50);
/// How much one fetch looks for at a time.
const SOUGHT_MAX: usize = 4096;
const SOUGHT_BYTES_MAX: usize = 2 << 20;
/// Of a state, so many blobs are looked for ahead of the next, if they are no larger together than this. Each such
/// stretch costs a round trip, and small changes leave a state in many small blobs.
const AHEAD_MAX: usize = 1024;
const AHEAD_BYTES_MAX: usize = 4 << 20;
/// All fetches of states together have asked for no more. Else the answers come so late that they are asked for again.
const ASKED_BYTES_MAX: usize = 8 << 20;
/// A larger blob is put together in a job.
const JOINED_BYTES_MAX: usize = 64 << 10;
/// What each node's answer takes for a blob however small: the keys, and a padded fragment.
const ANSWER_BYTES_MIN: usize = 96;
/// So few members each store all of a blob.
const WHOLE_MEMBERS_MAX: usize = 3;
/// In a large cluster, this part more nodes are asked than fragments are lacking, and two more.
const MARGIN_PART: usize = 8;
/// Answers are waited for as long as they take on a busy link. Each repeated request brings several more copies.
const BYTES_PER_US_MIN: usize = 4;

#[derive(Default)]
pub struct BlobCache {
    blobs: BTreeMap<Key, CachedBlob>,
    searches: BTreeMap<Key, BlobSearch>,
    /// Whether a search may have a step to take. There can be too many to look at in each flush.
    has_news: bool,
    /// When each node last answered.
    heard_us: BTreeMap<NodeId, Micros>,
    /// How many nodes may answer a search.
    nodes: usize,
}

struct CachedBlob {
    content: Bytes,
    code: Code,
    wanted_us: Micros,
}

struct BlobSearch {
    blob_ref: BlobRef,
    shards: Shards,
    step: BlobStep,
    /// Who has yet to answer in this step, and when it began.
    awaited: BTreeSet<NodeId>,
    asked_us: Micros,
    /// Who has answered in this step, and how far into it the others are asked again.
    answered: BTreeSet<NodeId>,
    again_us: Micros,
    was_asked_again: bool,
    wanted_us: Micros,
    failure: Option<Lost>,
}

#[derive(Clone, Copy, PartialEq)]
enum BlobStep {
    /// It waits for room among those that are asked for.
    Queued,
    New,
    /// Every fragment is a whole copy, so this node's own spares the links.
    Own,
    /// In a large cluster, it asks about as many nodes as it lacks fragments, and none twice. All would send it many times over.
    Enough,
    Keepers,
    Everyone,
    Joining,
}

impl BlobSearch {
    /// Gives those to ask next, from `nodes` in their order. After a round with no fragment, as many again are asked.
    fn ask_further(&mut self, nodes: impl Iterator<Item = NodeId>, usual_k: usize) -> Vec<NodeId> {
        let lacking = self.shards.lacking().unwrap_or(usual_k.max(self.answered.len()));
        let unasked = nodes.filter(|node| !self.awaited.contains(node) && !self.answered.contains(node));
        let next = Vec::from_iter(unasked.take(lacking + lacking / MARGIN_PART + 2));
        self.awaited.extend(&next);
        next
    }
}

/// A job: puts a blob together.
pub struct Join(Key, usize, Shards);

impl Task for Join {
    type Outcome = (Key, Option<(Bytes, Code)>);

    fn run(self, _: &Progress, work_ns: &mut u64) -> Self::Outcome {
        let Self(key, len, shards) = self;
        *work_ns += len as u64;
        let padded = erasure::join(&[&shards]).pop().flatten().filter(|padded| padded.len() >= len);
        (key, padded.map(|padded| padded.slice(..len)).zip(shards.code()))
    }
}

/// Too little of a blob was found. The search goes on for as long as it is asked for.
#[derive(Clone, Copy)]
pub struct Lost {
    /// Whether every member has answered.
    pub for_good: bool,
}

/// Collects some blobs.
#[derive(Default)]
pub struct BlobFetch {
    blob_refs: Vec<BlobRef>,
    contents: Vec<(Bytes, Code)>,
}

impl BlobFetch {
    pub fn new(blob_refs: Vec<BlobRef>) -> Self {
        Self { blob_refs, contents: vec![] }
    }

    /// How many are here, from the first on.
    pub fn found(&self) -> usize {
        self.contents.len()
    }

    /// Whether all that are up have answered for the next one, and had too little. It may yet be on its way to them.
    pub fn is_in_doubt(&self, blob_cache: &BlobCache) -> bool {
        let search = self.blob_refs.get(self.found()).and_then(|next| blob_cache.searches.get(&next.key));
        search.is_some_and(|search| search.step == BlobStep::Everyone && search.awaited.is_empty())
    }

    /// Whether the next one has yet to be asked for.
    pub fn is_queued(&self, blob_cache: &BlobCache) -> bool {
        let search = self.blob_refs.get(self.found()).and_then(|next| blob_cache.searches.get(&next.key));
        search.is_some_and(|search| search.step == BlobStep::Queued)
    }

    /// Gives their contents in the references' order, once all are here.
    pub fn poll(&mut self, blob_cache: &mut BlobCache, now_us: Micros) -> Result<Option<Vec<Bytes>>, Lost> {
        let found = self.poll_coded(blob_cache, now_us)?;
        Ok(found.map(|found| found.into_iter().map(|(content, _)| content).collect()))
    }

    /// Gives each with the code that it was found in.
    pub fn poll_coded(
        &mut self,
        blob_cache: &mut BlobCache,
        now_us: Micros,
    ) -> Result<Option<Vec<(Bytes, Code)>>, Lost> {
        let before = self.contents.len();
        while let Some(blob) = self.blob_refs.get(self.contents.len()).and_then(|it| blob_cache.blobs.remove(&it.key)) {
            self.contents.push((blob.content, blob.code));
        }
        let missing = &self.blob_refs[self.contents.len()..];
        let Some(next) = missing.first() else { return Ok(Some(std::mem::take(self).contents)) };
        // Another fetch may have taken it.
        let search = blob_cache.searches.get(&next.key).filter(|search| now_us - search.wanted_us < GIVE_UP_US / 8);
        let is_state = next.key.is_of_state();
        if search.is_none() || (is_state && self.contents.len() > before) {
            let (count_max, bytes_max) =
                if is_state { (AHEAD_MAX, AHEAD_BYTES_MAX) } else { (SOUGHT_MAX, SOUGHT_BYTES_MAX) };
            let mut bytes = 0;
            for blob_ref in missing.iter().take(count_max) {
                blob_cache.seek(blob_ref, now_us);
                bytes += blob_ref.len + blob_cache.nodes * ANSWER_BYTES_MIN;
                if bytes > bytes_max {
                    break;
                }
            }
        }
        blob_cache.searches.get(&next.key).and_then(|search| search.failure).map_or(Ok(None), Err)
    }
}

impl BlobCache {
    pub fn put(&mut self, key: Key, content: Bytes, code: Code, now_us: Micros) {
        self.searches.remove(&key);
        self.blobs.insert(key, CachedBlob { content, code, wanted_us: now_us });
    }

    /// Looks for a blob, and keeps it for a [`BlobFetch`] that comes soon.
    pub fn seek(&mut self, blob_ref: &BlobRef, now_us: Micros) {
        if let Some(blob) = self.blobs.get_mut(&blob_ref.key) {
            return blob.wanted_us = now_us;
        }
        self.has_news = true;
        let new = || {
            let (blob_ref, (shards, awaited, answered)) = (blob_ref.clone(), Default::default());
            BlobSearch {
                step: if blob_ref.key.is_of_state() { BlobStep::Queued } else { BlobStep::New },
                blob_ref,
                shards,
                awaited,
                asked_us: now_us,
                was_asked_again: false,
                answered,
                again_us: 0,
                wanted_us: 0,
                failure: None,
            }
        };
        self.searches.entry(blob_ref.key).or_insert_with(new).wanted_us = now_us;
    }

    /// Gives the jobs whose outcomes go to [`Self::on_joined`].
    pub fn on_fetched(
        &mut self,
        from: NodeId,
        keys: &[Key],
        blob_fragments: Vec<BlobFragment>,
        now_us: Micros,
    ) -> Vec<Join> {
        self.has_news = true;
        self.heard_us.insert(from, now_us);
        for key in keys {
            if let Some(search) = self.searches.get_mut(key) {
                search.awaited.remove(&from);
                search.answered.insert(from);
            }
        }
        let (mut found, mut joins) = (BTreeMap::new(), vec![]);
        let (emptied, blob_fragments): (Vec<_>, Vec<_>) =
            blob_fragments.into_iter().partition(BlobFragment::is_emptied);
        for BlobFragment { key, code, bytes, .. } in emptied {
            self.put(key, bytes, code, now_us);
        }
        for BlobFragment { key, code, index, bytes } in blob_fragments {
            if let Some(search) = self.searches.get_mut(&key).filter(|search| search.step != BlobStep::Joining) {
                search.shards.add(code, index, bytes);
                if key.is_of_state() && search.blob_ref.len > JOINED_BYTES_MAX && search.shards.code().is_some() {
                    (search.step, search.failure) = (BlobStep::Joining, None);
                    joins.push(Join(key, search.blob_ref.len, std::mem::take(&mut search.shards)));
                }
                found.extend(search.shards.code().map(|code| (key, (code, search.blob_ref.len))));
            }
        }
        let joined = erasure::join(&found.keys().map(|key| &self.searches[key].shards).collect::<Vec<_>>());
        for ((key, (code, len)), padded) in found.into_iter().zip(joined) {
            if let Some(padded) = padded.filter(|padded| padded.len() >= len) {
                self.put(key, padded.slice(..len), code, now_us);
            }
        }
        joins
    }

    pub fn on_joined(&mut self, (key, joined): (Key, Option<(Bytes, Code)>), now_us: Micros) {
        match joined {
            Some((content, code)) => self.put(key, content, code, now_us),
            None => _ = self.searches.remove(&key),
        }
    }

    /// Lets those go on that have been queued longest. One that seems lost takes no room.
    fn admit(&mut self, now_us: Micros) {
        let is_asked =
            |it: &&BlobSearch| it.blob_ref.key.is_of_state() && !it.awaited.is_empty() && it.failure.is_none();
        let mut bytes: usize = self.searches.values().filter(is_asked).map(|search| search.blob_ref.len).sum();
        let is_due = |it: &&mut BlobSearch| it.step == BlobStep::Queued && now_us - it.wanted_us < GIVE_UP_US / 4;
        let mut queued = Vec::from_iter(self.searches.values_mut().filter(is_due));
        queued.sort_by_key(|search| search.asked_us);
        for search in queued {
            if bytes >= ASKED_BYTES_MAX {
                break;
            }
            (search.step, bytes) = (BlobStep::New, bytes + search.blob_ref.len);
        }
    }

    /// Asks the keepers first: their copies are whole, and the rest are spared the reading.
    pub fn flush(&mut self, bus: &mut MessageBus, view: &View, now_us: Micros) {
        self.nodes = view.up.len();
        if !std::mem::take(&mut self.has_news) || self.searches.is_empty() {
            return;
        }
        self.admit(now_us);
        let mut requests = BTreeMap::<NodeId, Vec<Key>>::new();
        let sought_bytes: usize = self.searches.values().map(|search| search.blob_ref.len).sum();
        let sending_us = (sought_bytes.min(SOUGHT_BYTES_MAX) / BYTES_PER_US_MIN) as Micros;
        // Where there are no keepers, half of the nodes mostly have enough. Each asker begins with itself.
        let from_me = view.up.iter().cycle().skip(view.up.partition_point(|&node| node < bus.me));
        let from_me = from_me.take(view.up.len()).copied();
        let half: Vec<NodeId> = from_me.clone().take(view.up.len() / 2 + 1).collect();
        let members = bus.net.members.len();
        for (&key, search) in &mut self.searches {
            // Nodes that keep answering for other blobs of a state have yet to come to this one.
            let heard_us = search.awaited.iter().map(|node| self.heard_us.get(node).copied().unwrap_or(0));
            let has_more_to_ask = matches!(search.step, BlobStep::Keepers | BlobStep::Enough);
            let busy_us = if key.is_of_state() && has_more_to_ask { heard_us.min().unwrap_or(0) } else { 0 };
            let awaited_us = |node: &NodeId| bus.net.awaited_since(*node, search.asked_us);
            // One silent keeper is reason to ask the others, but nothing is lost while any answer may be coming.
            let since_us = match search.awaited.iter().map(awaited_us) {
                all if has_more_to_ask => all.min(),
                all => all.max(),
            };
            let waited_us = now_us - since_us.unwrap_or(search.asked_us).max(busy_us);
            let all_answered = search.awaited.is_empty();
            // All that are up have lacked it twice. Whoever waits may give up before a second is over, and begin anew elsewhere.
            if all_answered && view.awaits_absent && search.was_asked_again {
                search.failure.get_or_insert(Lost { for_good: false });
            }
            let is_round_over = all_answered || waited_us > bus.net.slack.allow(ANSWER) + sending_us;
            let has_keeper = || search.blob_ref.keepers.iter().any(|&node| view.is_up(node));
            if (search.step == BlobStep::New && members > LINKS_MAX && !has_keeper())
                || (search.step == BlobStep::Enough && is_round_over)
            {
                let next = search.ask_further(from_me.clone(), k_for(members, members));
                next.iter().for_each(|&node| requests.entry(node).or_default().push(key));
                (search.step, search.asked_us) = (BlobStep::Enough, now_us);
                if next.is_empty() {
                    // All have been asked. They are again, once the late ones have had their time.
                    (search.step, search.answered) = (BlobStep::Everyone, BTreeSet::new());
                    search.again_us = if all_answered { 0 } else { bus.net.slack.allow(RETRY) + 2 * sending_us };
                }
                continue;
            }
            let nodes = match search.step {
                BlobStep::New
                    if waited_us < bus.net.slack.allow(OWN_COPY) && search.blob_ref.keepers.contains(&bus.me) =>
                {
                    continue;
                }
                BlobStep::New if search.blob_ref.keepers.is_empty() && bus.net.members.len() <= WHOLE_MEMBERS_MAX => {
                    (search.step, search.asked_us, search.awaited) = (BlobStep::Own, now_us, [bus.me].into());
                    requests.entry(bus.me).or_default().push(key);
                    continue;
                }
                BlobStep::Own if all_answered || waited_us > bus.net.slack.allow(ANSWER) => {
                    search.step = BlobStep::New;
                    &half
                }
                BlobStep::New if search.blob_ref.keepers.is_empty() => &half,
                BlobStep::New => &search.blob_ref.keepers,
                BlobStep::Keepers if is_round_over => &view.up,
                BlobStep::Everyone if waited_us > BEHIND.base_us + 4 * sending_us => {
                    // One that has only just come up was never awaited.
                    let none_is_left = !view.awaits_absent && view.up.iter().all(|node| search.answered.contains(node));
                    search.failure = Some(Lost { for_good: none_is_left });
                    &view.up
                }
                BlobStep::Everyone if waited_us > search.again_us => {
                    (search.again_us, search.was_asked_again) = (2 * waited_us, true);
                    search.awaited.extend(view.up.iter().filter(|node| !search.answered.contains(node)));
                    search.awaited.iter().for_each(|&node| requests.entry(node).or_default().push(key));
                    continue;
                }
                _ => continue,
            };
            (search.answered, search.again_us) = (BTreeSet::new(), bus.net.slack.allow(RETRY) + 2 * sending_us);
            search.awaited = nodes.iter().copied().filter(|&node| view.is_up(node)).collect();
            if search.step == BlobStep::New && search.awaited.is_empty() {
                (search.step, search.awaited) = (BlobStep::Keepers, view.up.iter().copied().collect());
            }
            (search.step, search.asked_us) =
                (if search.step == BlobStep::New { BlobStep::Keepers } else { BlobStep::Everyone }, now_us);
            search.awaited.iter().for_each(|&node| requests.entry(node).or_default().push(key));
        }
        requests.into_iter().for_each(|(node, keys)| bus.send(node, Message::Blob(BlobMessage::Fetch(keys))));
    }

    pub fn tick(&mut self, now_us: Micros) {
        self.has_news = true;
        self.blobs.retain(|_, blob| now_us - blob.wanted_us < GIVE_UP_US);
        self.heard_us.retain(|_, heard_us| now_us - *heard_us < GIVE_UP_US);
        self.searches.retain(|_, search| now_us - search.wanted_us < GIVE_UP_US);
    }

    pub fn bytes(&self) -> usize {
        self.blobs.values().map(|blob| blob.content.len()).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thousand_small_blobs_of_a_state_cost_one_round_trip() {
        let blob_refs =
            (0..1000).map(|number| BlobRef { key: Key::for_state(1, number << 15), len: 200, keepers: vec![] });
        let mut blob_cache = BlobCache::default();
        assert!(matches!(BlobFetch::new(blob_refs.collect()).poll(&mut blob_cache, 0), Ok(None)));
        assert_eq!(blob_cache.searches.len(), 1000);
    }

    #[test]
    fn a_large_cluster_sends_a_blob_little_more_than_once() {
        let (code, key) = (Code { k: 38, n: 150 }, Key::for_state(1, 0));
        let fragments = code.cut(&vec![7; 10_000].into());
        // Each so many nodes lack their fragment.
        for gap in [1000, 10, 2] {
            let mut blob_cache = BlobCache::default();
            blob_cache.seek(&BlobRef { key, len: 10_000, keepers: vec![] }, 0);
            let mut sent = vec![];
            while let Some(search) = blob_cache.searches.get_mut(&key) {
                let asked = search.ask_further((0..150).map(NodeId), k_for(150, 150));
                assert!(!asked.is_empty());
                for node @ NodeId(index) in asked {
                    let own =
                        BlobFragment { key, code, index: Some(index as u16), bytes: fragments[index as usize].clone() };
                    let found = Vec::from_iter((index % gap != 1).then_some(own));
                    sent.extend(found.iter().map(|_| node));
                    blob_cache.on_fetched(node, &[key], found, 0);
                }
            }
            assert!(sent.len() <= 44 && sent.is_sorted_by(|a, b| a < b), "{gap}: {}", sent.len());
        }
    }

    #[test]
    fn many_fetches_share_one_window_in_the_order_in_which_they_came() {
        let mut blob_cache = BlobCache::default();
        let fetches = Vec::from_iter((0..50).map(|now_us| {
            let key = Key::for_state(100 - now_us, 0);
            let mut fetch = BlobFetch::new(vec![BlobRef { key, len: ASKED_BYTES_MAX / 8, keepers: vec![] }]);
            assert!(matches!(fetch.poll(&mut blob_cache, now_us), Ok(None)));
            fetch
        }));
        blob_cache.admit(50);
        assert!(fetches.iter().enumerate().all(|(place, fetch)| fetch.is_queued(&blob_cache) == (place >= 8)));
    }
}
