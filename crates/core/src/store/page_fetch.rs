//! Finds the pages that jobs wait for, in the cluster.
//!
//! A page is known only by its hash and its [`Home`]. The heads of the home's states say where it is, and are read at
//! the first miss. A runner's pages may be newer than those, or have been written again since, and it then asks the
//! leader for its cell's latest checkpoint.

#[cfg(test)]
mod tests;

use super::{EntryFetch, StateFetch};
use crate::context::blob_cache::Lost;
use crate::context::pages::{Home, JOB_BYTES_MAX, WantedPage};
use crate::context::{Context, Output};
use crate::protocol::message::{FollowerMessage, Seed};
use crate::protocol::state::{CellState, ChunkEntry, Found, Hash, Reach};
use crate::protocol::stripe::StripeId;
use crate::protocol::view::ClusterState;
use crate::types::timeout::{LASTING_US, OPERATION_US, RETRY};
use crate::types::{Micros, Wave};
use bytes::Bytes;
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;
use std::sync::Arc;

/// So many misses in one stripe each fetch only their page. Further ones suggest that the others will be read too.
const LONE_MISSES_MAX: u32 = 2;
/// A small stripe or blob costs a round trip like any other, so neighbours come together, up to this size and number.
const TOGETHER_MAX: (usize, usize) = (256 << 10, 64);

#[derive(Default)]
pub struct PageFetches {
    searches: Vec<PageSearch>,
    directories: Vec<PageDirectory>,
    /// By the job's token.
    read_aheads: BTreeMap<u64, ReadAhead>,
}

/// Neighbours that the driver has no room for serve only one job, and may be wasted. So each of its round trips earns it
/// as many bytes as take about that long, until it could not hold more.
#[derive(Default)]
struct ReadAhead {
    earned: usize,
    spent: usize,
    used_us: Micros,
}

impl ReadAhead {
    /// Gives the bytes that may come with this page.
    fn on_miss(&mut self, now_us: Micros) -> usize {
        (self.earned, self.used_us) = ((self.earned + TOGETHER_MAX.0).min(JOB_BYTES_MAX / 2), now_us);
        self.earned.saturating_sub(self.spent)
    }
}

struct PageSearch {
    token: u64,
    page: WantedPage,
    /// How many bytes of neighbours may come with it,
    room: usize,
    /// and whether the page has been sought in another way than with its own container, or is being so now.
    was_alone: bool,
    is_with_others: bool,
    began_us: Micros,
    /// With the checkpoint that tells their places.
    fetch: Option<(EntryFetch, Wave)>,
}

/// Where the pages of one home are.
struct PageDirectory {
    home: Arc<Home>,
    /// The states that it is made of, and their checkpoint.
    states: Vec<CellState>,
    wave: Wave,
    listing: DirectoryState,
    misses: BTreeMap<StripeId, u32>,
    /// When it asked the leader for the answer that it waits for, first and last, and for the one that it has.
    asking_us: Option<(Micros, Micros)>,
    asked_us: Option<Micros>,
    used_us: Micros,
}

enum DirectoryState {
    Unread,
    Reading(Box<StateFetch>),
    /// In order of container.
    Read(Vec<ChunkEntry>, FxHashMap<Hash, u32>),
}

/// `Ok(None)` is a wait.
type PageStep<T> = Result<Option<T>, &'static str>;

impl PageFetches {
    pub fn on_wanted(&mut self, cx: &Context, token: u64, page: WantedPage, has_room: bool) {
        let earned = self.read_aheads.entry(token).or_default().on_miss(cx.mono_us());
        self.searches.push(PageSearch {
            token,
            page,
            room: if has_room { usize::MAX } else { earned },
            was_alone: false,
            is_with_others: false,
            began_us: cx.mono_us(),
            fetch: None,
        });
    }

    pub fn on_latest(&mut self, latest: &Seed) {
        let is_for = |it: &&mut PageDirectory| it.home.cell() == Some((latest.generation, latest.cell));
        for directory in self.directories.iter_mut().filter(is_for) {
            let Some((first_us, _)) = directory.asking_us.take() else { continue };
            directory.asked_us = Some(first_us);
            if directory.wave != latest.wave {
                (directory.states, directory.wave) = (latest.stored.states().cloned().collect(), latest.wave);
                directory.listing = DirectoryState::Unread;
            }
        }
    }

    pub fn flush(&mut self, cx: &mut Context, cluster_state: Option<&ClusterState>) {
        let Self { searches, directories, read_aheads } = self;
        searches.retain_mut(|search| {
            let home = search.page.home.clone();
            let place = directories.iter().position(|it| Arc::ptr_eq(&it.home, &home)).unwrap_or_else(|| {
                directories.push(PageDirectory::new(home.clone()));
                directories.len() - 1
            });
            directories[place].used_us = cx.mono_us();
            let pages = match cluster_state.map_or(Ok(None), |it| search.step(cx, it, &mut directories[place])) {
                Ok(None) if cx.since(search.began_us) < LASTING_US => return true,
                Ok(None) => Err("too few nodes answered"),
                Ok(Some(pages)) => Ok(pages),
                Err(cause) => Err(cause),
            };
            let neighbours = pages.iter().flatten().filter(|(hash, _)| *hash != search.page.hash);
            let bytes: usize = neighbours.map(|(_, bytes)| bytes.len()).sum();
            read_aheads.entry(search.token).and_modify(|it| it.spent += bytes);
            let pages = pages.map_err(|cause| format!("a page of readings could not be fetched: {cause}"));
            cx.output(Output::Pages { token: search.token, pages });
            false
        });
    }

    pub fn tick(&mut self, cx: &Context) {
        self.directories.retain(|it| Arc::strong_count(&it.home) > 1 && cx.since(it.used_us) < OPERATION_US);
        self.read_aheads.retain(|_, it| cx.since(it.used_us) < LASTING_US);
    }
}

impl PageSearch {
    fn step(
        &mut self,
        cx: &mut Context,
        cluster_state: &ClusterState,
        directory: &mut PageDirectory,
    ) -> PageStep<Vec<(u128, Bytes)>> {
        if self.fetch.is_none() {
            let entries = directory.find(cx, cluster_state, self.page.hash.to_le_bytes(), self.began_us)?;
            self.fetch = entries.map(|entries| (self.begin(entries, directory), directory.wave));
        }
        let Some((fetch, wave)) = &mut self.fetch else { return Ok(None) };
        match fetch.poll(cx) {
            Ok(pages) => Ok(pages),
            Err(_) if fetch.is_alone() || self.is_with_others => {
                (self.fetch, self.is_with_others) = (None, false);
                self.step(cx, cluster_state, directory)
            }
            Err(lost) => {
                let wave = *wave;
                self.fetch.take_if(|_| directory.is_outdated(cluster_state, wave));
                directory.on_lost(cx, cluster_state, wave, lost)
            }
        }
    }

    /// The entries are those of the page's container.
    fn begin(&mut self, entries: Vec<ChunkEntry>, directory: &mut PageDirectory) -> EntryFetch {
        let own = entries.iter().find(|entry| entry.hash() == Some(self.page.hash.to_le_bytes()));
        let own = own.expect("its container has it").clone();
        if !self.was_alone
            && self.room >= TOGETHER_MAX.0
            && let Some(together) = directory.small_containers_with(&own)
        {
            (self.was_alone, self.is_with_others) = (true, true);
            return EntryFetch::new(together.to_vec());
        }
        if let Some(place) = own.cold().filter(|_| !self.was_alone) {
            let misses = directory.misses.entry(place.stripe).or_default();
            *misses = misses.saturating_add(1);
            if self.room < own.container_len() || *misses <= LONE_MISSES_MAX {
                self.was_alone = true;
                return EntryFetch::alone(own);
            }
        }
        EntryFetch::new(entries)
    }
}

impl PageDirectory {
    fn new(home: Arc<Home>) -> Self {
        let (states, wave) = (home.states.clone(), home.wave);
        Self {
            home,
            states,
            wave,
            listing: DirectoryState::Unread,
            misses: BTreeMap::new(),
            asking_us: None,
            asked_us: None,
            used_us: 0,
        }
    }

    /// The entries of the page's container. Only an answer that was asked for since that time proves that it has none.
    fn find(
        &mut self,
        cx: &mut Context,
        cluster_state: &ClusterState,
        hash: Hash,
        since_us: Micros,
    ) -> PageStep<Vec<ChunkEntry>> {
        let is_fresh = self.asked_us >= Some(since_us) || !self.may_ask(cluster_state);
        let has_expired = self.wave < cluster_state.marks.history;
        if self.may_ask(cluster_state) && (self.asking_us.is_some() || (has_expired && !is_fresh)) {
            return self.ask(cx, cluster_state);
        }
        if let DirectoryState::Unread = self.listing {
            let fetch = StateFetch::new(cx, self.states.clone(), Reach::Head, Found::default());
            self.listing = DirectoryState::Reading(fetch.into());
        }
        if let DirectoryState::Reading(fetch) = &mut self.listing {
            match fetch.poll(cx) {
                Ok(Some(found)) => self.listing = DirectoryState::of(&self.states, &found),
                Ok(None) => return Ok(None),
                Err(lost) => return self.on_lost(cx, cluster_state, self.wave, lost),
            }
        }
        let DirectoryState::Read(entries, places) = &self.listing else { return Ok(None) };
        match places.get(&hash).map(|&place| entries[place as usize].container()) {
            Some(own) => {
                let rest = &entries[entries.partition_point(|entry| entry.container() < own)..];
                Ok(Some(rest.iter().take_while(|entry| entry.container() == own).cloned().collect()))
            }
            None if is_fresh => Err("no checkpoint has it any more"),
            None => self.ask(cx, cluster_state),
        }
    }

    /// The entries of the stripes, or else of the blobs, that come together with this one's. `None` if that is large.
    fn small_containers_with(&self, own: &ChunkEntry) -> Option<&[ChunkEntry]> {
        let DirectoryState::Read(entries, _) = &self.listing else { return None };
        let (cold, hot) = entries.split_at(entries.partition_point(|entry| entry.cold().is_some()));
        let entries = if own.cold().is_some() { cold } else { hot };
        let (mut group, mut size, mut has_it) = (0..0, (0, 0), false);
        for one in entries.chunk_by(|one, next| one.container() == next.container()) {
            let len = one[0].container_len();
            match (size.0 + len > TOGETHER_MAX.0 || size.1 == TOGETHER_MAX.1, has_it) {
                (true, true) => break,
                (true, false) => (group.start, size) = (group.end, (0, 0)),
                (false, _) => {}
            }
            (group.end, size) = (group.end + one.len(), (size.0 + len, size.1 + 1));
            has_it |= one[0].container() == own.container();
        }
        (has_it && size.0 <= TOGETHER_MAX.0).then(|| &entries[group])
    }

    fn may_ask(&self, cluster_state: &ClusterState) -> bool {
        self.home.cell().is_some_and(|(generation, _)| generation == cluster_state.program.generation())
    }

    /// Whether the leader may know of better places than the checkpoint of this wave.
    fn is_outdated(&self, cluster_state: &ClusterState, wave: Wave) -> bool {
        self.may_ask(cluster_state) && wave < cluster_state.marks.checkpoint
    }

    fn on_lost<T>(&mut self, cx: &mut Context, cluster_state: &ClusterState, wave: Wave, lost: Lost) -> PageStep<T> {
        match self.is_outdated(cluster_state, wave) {
            true if self.wave > wave => Ok(None),
            true => self.ask(cx, cluster_state),
            false if wave < cluster_state.marks.history => Err("its checkpoint has left the history"),
            false if lost.for_good => Err("too few nodes hold it"),
            false => Ok(None),
        }
    }

    fn ask<T>(&mut self, cx: &mut Context, cluster_state: &ClusterState) -> PageStep<T> {
        if let Some((_, cell)) = self.home.cell()
            && self.asking_us.is_none_or(|(_, last_us)| cx.is_past(last_us, RETRY))
        {
            self.asking_us = Some((self.asking_us.map_or(cx.mono_us(), |(first_us, _)| first_us), cx.mono_us()));
            cx.tell_leader(cluster_state, FollowerMessage::WantLatest(cell));
        }
        Ok(None)
    }
}

impl DirectoryState {
    fn of(states: &[CellState], found: &Found) -> Self {
        let all = states.iter().flat_map(|state| state.head(found).unwrap_or_default().chunks);
        let mut entries = Vec::from_iter(all.filter(ChunkEntry::is_page));
        entries.sort_by_key(ChunkEntry::container);
        let places = entries.iter().zip(0..).filter_map(|(entry, place)| Some((entry.hash()?, place))).collect();
        Self::Read(entries, places)
    }
}
