//! A machine's cache of pages, and the jobs that wait for one.
//!
//! A real job blocks while its node fetches a page. Here it runs at once, on a page from a list of all that were ever
//! made, and its outcome is held back until the node has really fetched that page. Jobs are pure, so nobody can tell.

use super::machine::Condition;
use super::{Due, World};
use crate::random::{Random, stream};
use crate::report::Promise;
use crate::scenario::{Scenario, node_name};
use crate::time::{Micros, from_millis};
use bytes::Bytes;
use rand::Rng;
use rustc_hash::{FxHashMap, FxHashSet};
use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use wavefront_core::{DISK_PATIENCE_US, Done, Input, Job, PageStore, WantedPage};

pub(super) type AllPages = Rc<RefCell<FxHashMap<u128, Bytes>>>;

pub(super) struct PageCache(RefCell<Cache>);

struct Cache {
    all: AllPages,
    memory: Lru,
    disk: Lru,
    random: Random,
    fault_share: f64,
    condition: Condition,
    /// Whether a job has waited for the disk since it stalled.
    is_disk_late: bool,
    /// Of the job that runs.
    reads: Reads,
}

#[derive(Default)]
pub(super) struct Reads {
    /// The operating system has these at hand for the rest of the job.
    pages: FxHashSet<u128>,
    misses: VecDeque<WantedPage>,
    disk_reads: u64,
    disk_bytes: u64,
    faults: u64,
    waited_us: Micros,
}

/// A job that has run, and waits for pages.
pub(super) struct Blocked {
    done: Done,
    misses: VecDeque<WantedPage>,
}

#[derive(Default)]
struct Lru {
    /// Each with its last use and its length.
    pages: BTreeMap<u128, (u64, u64)>,
    by_use: BTreeMap<u64, u128>,
    bytes: u64,
    limit: u64,
}

impl Lru {
    fn has(&self, hash: u128) -> bool {
        self.pages.contains_key(&hash)
    }

    fn remove(&mut self, hash: u128) {
        if let Some((used, len)) = self.pages.remove(&hash) {
            self.by_use.remove(&used);
            self.bytes -= len;
        }
    }

    fn put(&mut self, hash: u128, len: usize) {
        self.remove(hash);
        let used = self.by_use.last_key_value().map_or(0, |(used, _)| used + 1);
        self.pages.insert(hash, (used, len as u64));
        self.by_use.insert(used, hash);
        self.bytes += len as u64;
        while let Some(&oldest) = self.by_use.values().next().filter(|_| self.bytes > self.limit) {
            self.remove(oldest);
        }
    }
}

impl Condition {
    fn takes_pages(&self) -> bool {
        !(self.disk_failing || self.disk_stalled || self.disk_full || self.disk_crowded)
    }
}

impl Cache {
    fn keep(&mut self, hash: u128, len: usize) {
        if self.condition.takes_pages() {
            self.disk.put(hash, len);
        }
        if !self.disk.has(hash) {
            self.memory.put(hash, len);
        }
    }

    fn read_disk(&mut self, page: &WantedPage, bytes: &[u8]) -> bool {
        if self.condition.disk_stalled {
            self.reads.waited_us += if std::mem::replace(&mut self.is_disk_late, true) { 0 } else { DISK_PATIENCE_US };
            return false;
        }
        (self.reads.disk_reads, self.reads.disk_bytes) =
            (self.reads.disk_reads + 1, self.reads.disk_bytes + page.len as u64);
        let mut read = bytes.to_vec();
        if self.condition.disk_failing || self.random.random_bool(self.fault_share) {
            match self.random.random_range(0..3) {
                0 => read.clear(),
                1 => read.truncate(self.random.random_range(0..page.len)),
                _ => read[self.random.random_range(0..page.len)] ^= 1 << self.random.random_range(0..8),
            }
        }
        let is_sound = page.is(&read);
        self.reads.faults += u64::from(!is_sound);
        if is_sound {
            self.disk.put(page.hash, page.len)
        } else {
            self.disk.remove(page.hash)
        }
        is_sound
    }
}

impl PageCache {
    pub fn new(seed: u64, node: usize, scenario: &Scenario, all: AllPages) -> Self {
        let (settings, random) = (&scenario.settings, stream(seed, "pages", node as u64));
        let [memory, disk] = [settings.page_memory_bytes, settings.page_disk_bytes.unwrap_or(u64::MAX)]
            .map(|limit| Lru { limit, ..Lru::default() });
        let fault_share = scenario.machines.page_faults;
        let (condition, is_disk_late, reads) = Default::default();
        Self(Cache { all, memory, disk, random, fault_share, condition, is_disk_late, reads }.into())
    }

    /// No page is synced, and no wipe or old image need be told from a power cut that took them.
    pub fn on_start(&self) {
        let Cache { memory, disk, random, .. } = &mut *self.0.borrow_mut();
        let kept = [0.0, 0.5, 1.0, 1.0][random.random_range(0..4)];
        let lost = Vec::from_iter(disk.pages.keys().copied().filter(|_| !random.random_bool(kept)));
        lost.into_iter().for_each(|hash| disk.remove(hash));
        *memory = Lru { limit: memory.limit, ..Lru::default() };
    }

    pub fn run(self: Rc<Self>, job: Job, condition: Condition) -> (Done, Reads) {
        self.0.borrow_mut().is_disk_late &= condition.disk_stalled;
        self.0.borrow_mut().condition = condition;
        let done = job.run_with(self.clone());
        let mut cache = self.0.borrow_mut();
        cache.all.borrow_mut().extend(done.new_pages.iter().filter_map(|page| page.resident()));
        (done, std::mem::take(&mut cache.reads))
    }
}

impl PageStore for PageCache {
    fn read(&self, page: WantedPage) -> Result<Bytes, String> {
        let cache = &mut *self.0.borrow_mut();
        let bytes = cache.all.borrow().get(&page.hash).cloned().expect("some job has made the page");
        if !cache.reads.pages.insert(page.hash) {
            return Ok(bytes);
        }
        if cache.memory.has(page.hash) || (cache.disk.has(page.hash) && cache.read_disk(&page, &bytes)) {
            cache.memory.put(page.hash, page.len);
        } else {
            cache.reads.misses.push_back(page);
        }
        Ok(bytes)
    }

    fn keep(&self, hash: u128, bytes: Bytes) {
        let mut cache = self.0.borrow_mut();
        cache.reads.disk_bytes += bytes.len() as u64;
        cache.keep(hash, bytes.len());
    }

    fn has(&self, hash: u128) -> bool {
        self.0.borrow().disk.has(hash)
    }

    fn has_room(&self) -> bool {
        let Cache { disk, condition, .. } = &*self.0.borrow();
        condition.takes_pages() && disk.bytes < disk.limit / 2
    }

    fn retain(&self, live: FxHashSet<u128>) {
        let disk = &mut self.0.borrow_mut().disk;
        let dead = Vec::from_iter(disk.pages.keys().copied().filter(|hash| !live.contains(hash)));
        dead.into_iter().for_each(|hash| disk.remove(hash));
    }
}

impl World<'_> {
    /// Reports a job that would end at this time, once it has had its pages.
    pub(super) fn finish_job(&mut self, node: usize, at: Micros, mut done: Done, reads: Reads) {
        let machines = &self.scenario.machines;
        let disk_us = reads.waited_us
            + reads.disk_reads * from_millis(machines.sync_ms[0])
            + reads.disk_bytes / machines.disk_mb_s;
        done.took_us += disk_us;
        (0..reads.disk_reads.min(1)).for_each(|_| self.stage.counters.add("page_read"));
        (0..reads.faults).for_each(|_| self.stage.counters.add("page_damaged"));
        self.go_on(node, at + disk_us, Blocked { done, misses: reads.misses });
    }

    fn go_on(&mut self, node: usize, at: Micros, blocked: Blocked) {
        let (token, run) = (blocked.done.id().0, self.machines[node].run);
        let input = match blocked.misses.front().cloned() {
            Some(page) => {
                self.process(node).blocked_jobs.insert(token, blocked);
                Input::PageWanted { token, page, has_room: self.machines[node].pages.has_room() }
            }
            None => Input::Done(blocked.done),
        };
        self.stage.agenda.add(at, Due::Input { node, run, input });
    }

    pub(super) fn on_pages(&mut self, node: usize, token: u64, pages: Result<Vec<(u128, Bytes)>, String>) {
        let mut blocked = self.process(node).blocked_jobs.remove(&token).expect("a node answers each wish once");
        let has_room = self.machines[node].pages.has_room();
        let mut cache = self.machines[node].pages.0.borrow_mut();
        match pages {
            Ok(pages) => {
                let wanted = blocked.misses.pop_front().expect("it waits for one");
                let is_right = |(hash, bytes): &(u128, Bytes)| cache.all.borrow().get(hash) == Some(bytes);
                if !pages.iter().all(is_right) || !pages.iter().any(|(_, bytes)| wanted.is(bytes)) {
                    self.stage.violate(Promise::Running, format!("{} fetched a wrong page", node_name(node)));
                }
                let kept = pages.iter().filter(|(hash, _)| has_room || *hash == wanted.hash);
                kept.for_each(|(hash, bytes)| cache.keep(*hash, bytes.len()));
                blocked.misses.retain(|page| pages.iter().all(|(hash, _)| *hash != page.hash));
                cache.memory.put(wanted.hash, wanted.len);
                blocked.misses.retain(|page| !cache.memory.has(page.hash) && !cache.disk.has(page.hash));
                self.stage.counters.add("page_fetched");
            }
            Err(cause) => {
                blocked.misses.clear();
                blocked.done.lose_page(cause);
            }
        }
        drop(cache);
        self.go_on(node, self.stage.now, blocked);
    }
}
