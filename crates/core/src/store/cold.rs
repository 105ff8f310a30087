//! The fragments of stripes on this node's disk: it keeps them, hands them out, checks them, and tells the leader.
//!
//! One operation changes the files at a time, so what is known here never overtakes the disk. Reads go beside that, as
//! a wave may be waiting for one while a repair fills the disk.

#[cfg(test)]
mod tests;

use super::GIVEN_UP_US;
use crate::context::bus::Route;
use crate::context::{Context, DiskFault, DiskOp, FileOp, Filed, Output};
use crate::protocol::message::{FollowerMessage, Message};
use crate::protocol::stripe::{Coding, Listing, StripeId, StripeVerdict, Wanted};
use crate::protocol::stripe_fragment::{Columns, FileName, Header, StripeFragment, StripeMessage};
use crate::types::roster::{Roster, Slot};
use crate::types::timeout::{LASTING_US, RETRY, REVIEW_US};
use crate::types::{Micros, NodeId, Term};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::take;
use std::ops::{Bound, Range};
use std::sync::Arc;

/// A damaged file gets this slot, which is no member's. So no later run lists it as held, and yet a read that failed
/// only for a while has destroyed nothing.
const SET_ASIDE: Slot = Slot::MAX;
/// Fragments that come while this much waits for the disk are dropped. They stay owed.
const QUEUED_BYTES_MAX: usize = 128 << 20;
/// So much is synced together, or read by a step of the scrub.
const BATCH_BYTES: usize = 1 << 20;
const BATCH_FILES: usize = 64;
/// So many reads are under way at most. Single pages do not count.
const READS_MAX: usize = 8;
const SCRUB_BYTES_PER_US: usize = 2;
/// For each file, the folder is listed this much less often, and the leader told this much less often.
const LIST_US_PER_FILE: Micros = 1000;
const TELL_US_PER_FILE: Micros = 1;

#[derive(Default)]
pub struct ColdStore {
    /// Those that are synced and named, with their sizes.
    files: BTreeMap<FileName, u64>,
    bytes: u64,
    /// Damaged, and still under their own names. With whether this run has tried to set them aside.
    damaged: BTreeMap<FileName, bool>,
    /// The last read of these has shown them to be of no use, and since when the device has failed each read of those.
    rotten: BTreeSet<FileName>,
    failing_us: BTreeMap<FileName, Micros>,
    /// The last audit has yet to read these.
    unaudited: BTreeSet<FileName>,
    warned_us: Option<Micros>,
    seat: Option<Seat>,
    founder: Option<Founder>,
    verdict: StripeVerdict,
    is_listed: bool,
    list_us: Micros,
    op: Option<Op>,
    to_put: VecDeque<(FileName, Bytes)>,
    queued_bytes: usize,
    to_read: VecDeque<ColdAsk>,
    /// By token: the files, and whom they are for unless that is the scrub.
    reads: BTreeMap<u64, (Vec<FileName>, Option<ColdAsk>)>,
    to_delete: BTreeSet<FileName>,
    /// The last file that the scrub has read, and when it goes on.
    scrubbed: FileName,
    scrub_us: Micros,
    serial: u64,
    /// The serial that this term's leader has, and the one that it was last sent, with the time.
    heard: Option<(Term, Option<u64>)>,
    told: Option<(u64, Micros)>,
}

type ColdAsk = (NodeId, Wanted);
/// This node's cluster and slot.
type Seat = (u64, Slot);

/// It is told what the node holds until there is a roster.
#[derive(Clone, Copy)]
struct Founder {
    id: NodeId,
    seat: Seat,
    /// The serial that it was sent since it last asked.
    told: Option<u64>,
}

enum Op {
    List,
    Put(Vec<(FileName, u64)>),
    SetAside(FileName),
    Delete,
}

impl ColdStore {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The same, unless an operation is under way.
    pub fn filed_bytes(&self) -> Option<u64> {
        self.op.is_none().then_some(self.bytes)
    }

    pub fn serial(&self) -> u64 {
        self.serial
    }

    /// Has the scrub read all files, as fast as it can. Returns whether it knows them yet.
    pub fn begin_audit(&mut self) -> bool {
        (self.unaudited, self.scrub_us) = (self.files.keys().copied().collect(), 0);
        self.is_listed
    }

    pub fn is_audited(&self) -> bool {
        self.unaudited.is_empty()
    }

    pub fn queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    /// Whether it would tell the leader that it holds this file.
    pub fn holds(&self, file: FileName) -> bool {
        self.seat == Some((file.cluster, file.slot)) && self.is_sound(file)
    }

    fn is_sound(&self, file: FileName) -> bool {
        self.files.contains_key(&file) && !self.damaged.contains_key(&file)
    }

    fn files_of(&self, cluster: u64, id: StripeId) -> impl Iterator<Item = FileName> {
        let later = self.files.range(FileName { cluster, id, ..FileName::default() }..).map(|(&file, _)| file);
        later.take_while(move |file| (file.cluster, file.id) == (cluster, id))
    }

    /// `has_room` is told how many bytes the disk would have to take.
    pub fn on_keep(&mut self, cx: &mut Context, bytes: Bytes, has_room: impl FnOnce(&mut Context, u64) -> bool) {
        let Some(file) = StripeFragment::open(&bytes).map(|fragment| fragment.file_name()) else { return };
        let queued_bytes = self.queued_bytes + bytes.len();
        if self.is_sound(file) || self.to_put.iter().any(|(queued, _)| *queued == file) {
            cx.debug("fragment_not_needed", file.to_string());
        } else if self.queued_bytes < QUEUED_BYTES_MAX && has_room(cx, queued_bytes as u64) {
            self.queued_bytes = queued_bytes;
            self.to_put.push_back((file, bytes));
        } else {
            cx.debug("fragment_dropped", file.to_string());
        }
    }

    pub fn on_fetch(&mut self, from: NodeId, wanted: Wanted) {
        let asked = (from, wanted);
        if !self.to_read.contains(&asked) && self.reads.values().all(|(_, asker)| *asker != Some(asked)) {
            self.to_read.insert(if wanted.page.is_some() { 0 } else { self.to_read.len() }, asked);
        }
    }

    pub fn on_read(&mut self, cx: &mut Context, token: u64, contents: Vec<Result<Bytes, DiskFault>>) {
        let Some((files, asker)) = self.reads.remove(&token) else { return };
        // Only an answer that is sure may tell that there is no more.
        let has_failed = contents.iter().any(|read| matches!(read, Err(DiskFault::Other | DiskFault::Device)));
        let open = |(file @ FileName { cluster, id, name, k, slot }, read): (_, Result<_, _>)| match asker {
            Some((_, Wanted { len, page: Some(_), .. })) => {
                let header = Header { cluster, coding: Coding { name, id, k, len }, slot, hash: 0 };
                read.ok().map(|shard| StripeFragment { header, shard })
            }
            _ => self.check(cx, file, read),
        };
        let fragments = Vec::from_iter(files.into_iter().zip(contents).filter_map(open));
        if let Some((node, wanted)) = asker.filter(|_| !has_failed || !fragments.is_empty()) {
            cx.send(node, Message::Stripe(StripeMessage::Fetched(wanted, fragments)));
        }
    }

    /// The leader says which of this run's listings it has.
    pub fn on_heard(&mut self, term: Term, serial: Option<u64>, verdict: Option<StripeVerdict>) {
        self.heard = Some((term, serial));
        if let Some(verdict) = verdict.filter(|verdict| verdict.wave != self.verdict.wave) {
            self.verdict = verdict;
            self.tidy_all();
        }
    }

    /// The founder whose invitation this node has taken asks for its listing.
    pub fn on_founder(&mut self, id: NodeId, seat: Seat) {
        if self.seat.is_none()
            && self.founder.replace(Founder { id, seat, told: None }).is_none_or(|it| it.seat != seat)
        {
            self.tidy_all();
        }
    }

    fn tidy_all(&mut self) {
        self.to_delete = self.files.keys().copied().filter(|&file| self.is_useless(file)).collect();
        self.serial += 1;
    }

    /// A file for another slot may still help a repair, so it stays until this node has its own. A restore that begins
    /// again needs the room of the last try.
    fn is_useless(&self, file: FileName) -> bool {
        if let Some(Founder { seat: (cluster, _), .. }) = self.founder {
            return file.cluster != cluster;
        }
        self.seat.is_some_and(|(cluster, slot)| {
            let is_replaced = || file.slot != slot && self.is_sound(FileName { slot, ..file });
            file.cluster == cluster && (self.verdict.condemns(file.name) || is_replaced())
        })
    }

    fn add(&mut self, file: FileName, len: u64) {
        self.remove(file);
        self.files.insert(file, len);
        self.bytes += len;
        let useless = Vec::from_iter(self.files_of(file.cluster, file.id).filter(|&it| self.is_useless(it)));
        self.to_delete.extend(useless);
    }

    fn remove(&mut self, file: FileName) -> Option<u64> {
        self.serial += 1;
        self.damaged.remove(&file);
        self.rotten.remove(&file);
        self.failing_us.remove(&file);
        self.unaudited.remove(&file);
        self.files.remove(&file).inspect(|len| self.bytes -= len)
    }

    pub fn on_filed(&mut self, cx: &mut Context, filed: Filed) {
        match (self.op.take(), filed) {
            (Some(Op::List), Filed::Listed(files)) => self.on_listed(cx, files.into_iter().collect()),
            (Some(Op::Put(files)), Filed::Done) => files.into_iter().for_each(|(file, len)| self.add(file, len)),
            (Some(Op::SetAside(file)), Filed::Done) => {
                let (aside, is_rotten) = (FileName { slot: SET_ASIDE, ..file }, self.rotten.contains(&file));
                self.remove(file).into_iter().for_each(|len| self.add(aside, len));
                self.rotten.extend(is_rotten.then_some(aside));
            }
            (_, Filed::Failed(error)) => {
                if self.warned_us.replace(cx.mono_us()).is_none_or(|last_us| cx.since(last_us) > LASTING_US) {
                    cx.warn("cold_files_failed", error.text);
                }
                // Part of it may have been done.
                self.list_us = self.list_us.min(cx.mono_us() + REVIEW_US);
            }
            _ => {}
        }
    }

    fn on_listed(&mut self, cx: &mut Context, files: BTreeMap<FileName, u64>) {
        let gone = Vec::from_iter(self.files.keys().copied().filter(|file| !files.contains_key(file)));
        let missing = gone.into_iter().filter_map(|file| self.remove(file)).count();
        if missing > 0 {
            cx.warn("fragments_missing", format!("{missing} files are gone from the folder `cold`"));
        }
        self.is_listed = true;
        if files != self.files {
            (self.bytes, self.files) = (files.values().sum(), files);
            self.tidy_all();
        }
    }

    /// Gives the fragment if it is sound.
    fn check(&mut self, cx: &mut Context, file: FileName, read: Result<Bytes, DiskFault>) -> Option<StripeFragment> {
        let is_its =
            |it: &StripeFragment| [it.file_name(), FileName { slot: SET_ASIDE, ..it.file_name() }].contains(&file);
        let opened = read.map(|bytes| StripeFragment::open(&bytes).filter(is_its));
        if self.files.contains_key(&file) {
            self.note_read(cx, file, opened.as_ref().map(Option::is_some).map_err(|&fault| fault));
        }
        match opened {
            Ok(Some(fragment)) => {
                // The device has only failed for a while.
                self.serial += u64::from(self.op.is_none() && self.damaged.remove(&file).is_some());
                return Some(fragment);
            }
            Err(DiskFault::Other | DiskFault::NoSpace) => {}
            _ if file.slot == SET_ASIDE || !self.is_sound(file) => {}
            _ => {
                cx.warn("fragment_damaged", format!("cold/{file} is no longer counted on"));
                self.damaged.insert(file, false);
                self.serial += 1;
            }
        }
        None
    }

    /// A stripe is called lost by this, so a failure that may pass proves nothing.
    fn note_read(&mut self, cx: &Context, file: FileName, is_whole: Result<bool, DiskFault>) {
        if is_whole.is_ok() {
            self.failing_us.remove(&file);
        }
        let is_rotten = match is_whole {
            Ok(is_whole) => !is_whole,
            // It may just have been renamed, and the next listing tells.
            Err(DiskFault::Missing) => self.rotten.contains(&file),
            Err(DiskFault::Device) => {
                cx.since(*self.failing_us.entry(file).or_insert(cx.mono_us())) > GIVEN_UP_US
                    || self.rotten.contains(&file)
            }
            Err(DiskFault::Other | DiskFault::NoSpace) => return self.scrub_us = cx.mono_us() + REVIEW_US,
        };
        self.unaudited.remove(&file);
        self.serial += u64::from(if is_rotten { self.rotten.insert(file) } else { self.rotten.remove(&file) });
    }

    /// `leader` is the one that this node hears, with its term.
    pub fn flush(&mut self, cx: &mut Context, roster: Option<&Roster>, leader: Option<(NodeId, Term)>) {
        let seat = roster.and_then(|roster| Some((roster.cluster, roster.member(cx.me)?.slot)));
        self.founder.take_if(|_| roster.is_some());
        if std::mem::replace(&mut self.seat, seat) != seat {
            self.tidy_all();
        }
        if self.is_listed {
            self.begin_reads(cx);
            self.scrub(cx);
        }
        if self.op.is_none()
            && let Some((op, file_op)) = self.next_op(cx)
        {
            self.op = Some(op);
            cx.output(Output::Disk(DiskOp::File(file_op)));
        }
        if let Some((leader, seat)) = leader.zip(seat).filter(|_| self.is_listed) {
            self.tell(cx, leader, seat);
        }
        if let Some(founder) = self.founder.filter(|it| self.is_listed && it.told != Some(self.serial)) {
            cx.send(founder.id, Message::Stripe(StripeMessage::Listed(self.listing(cx, founder.seat))));
            self.founder = Some(Founder { told: Some(self.serial), ..founder });
        }
    }

    fn next_op(&mut self, cx: &mut Context) -> Option<(Op, FileOp)> {
        let (now_us, count) = (cx.mono_us(), self.files.len() as Micros);
        if now_us >= self.list_us {
            self.list_us = if self.is_listed && count == 0 { Micros::MAX } else { self.next_list_us(cx) };
            return Some((Op::List, FileOp::List));
        } else if !self.is_listed {
            return None;
        }
        let doomed = Vec::from_iter(take(&mut self.to_delete).into_iter().filter(|&file| self.is_useless(file)));
        if !doomed.is_empty() {
            cx.debug("fragments_deleted", doomed.len().to_string());
            doomed.iter().for_each(|&file| _ = self.remove(file));
            return Some((Op::Delete, FileOp::Delete(doomed)));
        }
        if let Some((&file, is_tried)) = self.damaged.iter_mut().find(|(_, is_tried)| !**is_tried) {
            *is_tried = true;
            return Some((Op::SetAside(file), FileOp::Rename(file, FileName { slot: SET_ASIDE, ..file })));
        }
        self.next_put(cx)
    }

    fn next_list_us(&self, cx: &Context) -> Micros {
        cx.mono_us() + REVIEW_US + self.files.len() as Micros * LIST_US_PER_FILE
    }

    fn begin_reads(&mut self, cx: &mut Context) {
        while let Some((node, wanted)) =
            self.to_read.pop_front_if(|(_, it)| it.page.is_some() || self.reads.len() < READS_MAX)
        {
            let Some((cluster, _)) = self.seat else { continue };
            let part = |file: FileName| match wanted.page {
                Some(_) if file.slot == SET_ASIDE => None,
                Some(place) => Some((file, Some(Columns::of(place, file.k).in_file(self.files[&file])?))),
                None => Some((file, None)),
            };
            match Vec::from_iter(self.files_of(cluster, wanted.id).filter_map(part)) {
                files if files.is_empty() => cx.send(node, Message::Stripe(StripeMessage::Fetched(wanted, vec![]))),
                files => self.read(cx, files, Some((node, wanted))),
            }
        }
    }

    fn read(&mut self, cx: &mut Context, files: Vec<(FileName, Option<Vec<Range<u64>>>)>, asker: Option<ColdAsk>) {
        let token = cx.token();
        self.reads.insert(token, (files.iter().map(|&(file, _)| file).collect(), asker));
        cx.output(Output::Disk(DiskOp::ReadFiles { token, files }));
    }

    fn next_put(&mut self, cx: &Context) -> Option<(Op, FileOp)> {
        let (mut batch, mut bytes) = (vec![], 0);
        while let Some(put) = self.to_put.pop_front_if(|_| bytes < BATCH_BYTES && batch.len() < BATCH_FILES) {
            self.queued_bytes -= put.1.len();
            if !self.is_sound(put.0) {
                bytes += put.1.len();
                batch.push(put);
            }
        }
        let sizes = Vec::from_iter(batch.iter().map(|(file, content)| (*file, content.len() as u64)));
        (!batch.is_empty()).then(|| {
            self.list_us = self.list_us.min(self.next_list_us(cx));
            (Op::Put(sizes), FileOp::Put(batch))
        })
    }

    fn scrub(&mut self, cx: &mut Context) {
        if cx.mono_us() < self.scrub_us
            || self.files.is_empty()
            || self.reads.values().any(|(_, asker)| asker.is_none())
        {
            return;
        }
        let in_turn = self.files.range((Bound::Excluded(self.scrubbed), Bound::Unbounded)).map(|(file, _)| file);
        let (due, mut bytes) = (self.unaudited.iter().chain(in_turn.take_while(|_| self.is_audited())), 0);
        let fits = |file: &&FileName| {
            let has_room = bytes < BATCH_BYTES;
            bytes += if has_room { self.files[file] as usize } else { 0 };
            has_room
        };
        let batch = Vec::from_iter(due.take(BATCH_FILES).take_while(fits).copied());
        if self.is_audited() {
            self.scrubbed = batch.last().copied().unwrap_or_default();
            self.scrub_us =
                cx.mono_us() + if batch.is_empty() { LASTING_US } else { (bytes / SCRUB_BYTES_PER_US) as Micros };
        }
        if !batch.is_empty() {
            self.read(cx, batch.into_iter().map(|file| (file, None)).collect(), None);
        }
    }

    /// A node without files says nothing until it is asked.
    fn tell(&mut self, cx: &mut Context, (leader, term): (NodeId, Term), seat: Seat) {
        let is_news = match self.heard {
            Some((of, serial)) if of == term => serial != Some(self.serial),
            _ => !self.files.is_empty() || self.told.is_some_and(|(serial, _)| serial != self.serial),
        };
        let is_due = |(serial, told_us)| match serial == self.serial {
            true => cx.is_past(told_us, RETRY),
            false => cx.since(told_us) >= self.files.len() as Micros * TELL_US_PER_FILE,
        };
        if is_news && self.told.is_none_or(is_due) {
            self.told = Some((self.serial, cx.mono_us()));
            let listing = FollowerMessage::Listing(self.listing(cx, seat));
            cx.bus.send_by(Route::Root, leader, Message::ToLeader(term, listing));
        }
    }

    fn listing(&self, cx: &Context, (cluster, slot): Seat) -> Arc<Listing> {
        let own = || self.files.keys().copied().filter(|file| file.cluster == cluster);
        let listing = Listing {
            incarnation: cx.incarnation,
            serial: self.serial,
            slot,
            held: own()
                .filter(|file| file.slot == slot && !self.damaged.contains_key(file))
                .map(|it| it.name)
                .collect(),
            present: own().filter(|file| !self.rotten.contains(file)).map(|file| file.name).collect(),
            swept: self.verdict.wave,
        };
        listing.into()
    }
}
