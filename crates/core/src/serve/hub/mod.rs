//! Serves any number of readers from a few feeds.
//!
//! A reader waits in a [`line`] until the budget allows another feed, and all who then want the same kind of thing
//! share one, of the union of their signals. Feeds of the same cells are merged as they run. So a lone reader is served
//! at once and by itself, and a crowd costs the cluster no more than a few readers do.

mod audience;
mod feed;
mod late;
mod line;
mod readers;
mod renumbering;
mod sinks;
mod snapshot;
#[cfg(test)]
mod tests;
mod tidy;

pub use renumbering::RenumberingCache;
pub use snapshot::Snapshot;

use crate::program::Program;
use crate::program::plan::CellId;
use crate::protocol::feeds::{
    End, FeedId, FeedReply, FeedRequest, FromHub, Goal, HANDFUL_BYTES, Notice, ToHub, Wish, weight_bytes,
};
use crate::protocol::{ByCell, Frame, Reading, RequestId, Selection, Start};
use crate::types::{Invariant, Micros, Refusal, Wave, holds};
use audience::{Audience, ReaderGroup, Subscriber};
use feed::Feed;
use late::LateCells;
use line::{CellSpan, FeedPlan, FeedPurpose, Lines};
use readers::Readers;
use sinks::Sink;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

/// Sinks share a feed if they read the same cells. Past this many different sets of several cells, the rest share one
/// feed, until a cell is [`late`].
const SPANS_MAX: usize = 8;
/// The leader is asked for the positions of this many named sinks at a time.
const LOOKUPS_MAX: usize = 256;
const LANES: (usize, usize) = (4, 16);

pub enum HubInput {
    Request {
        id: RequestId,
        reading: Reading,
        /// Whose [share](crate::is_within_share) of the limits it counts towards.
        holder: Option<Arc<str>>,
    },
    /// The reader is gone, or reads too slowly. The driver drops what still comes for it.
    Cancel(RequestId),
    /// A named sink has been given no values in these waves. `None` is from its start.
    Empty {
        id: RequestId,
        after: Option<Wave>,
        through: Wave,
    },
    FromNode(ToHub),
}

pub enum HubOutput {
    ToNode(FromHub),
    Frame {
        readers: Vec<RequestId>,
        frame: Arc<Frame>,
    },
    /// A read ends with it.
    Snapshot {
        readers: Vec<RequestId>,
        snapshot: Snapshot,
    },
    /// Ends the request.
    Refused {
        id: RequestId,
        refusal: Refusal,
    },
}

/// The readers of one node. It has no clock and does no I/O, and is meant to run on another thread than the node.
///
/// A driver calls [`Hub::handle`] for all inputs that are ready, then [`Hub::flush`], and carries out the outputs.
pub struct Hub {
    program: Option<Arc<Program>>,
    readers: Readers,
    lines: Lines,
    feeds: BTreeMap<FeedId, Feed>,
    last_feed: FeedId,
    /// The sets of several cells that have feeds of their own.
    spans: BTreeSet<Arc<[CellId]>>,
    late: LateCells,
    /// Clients that read much in a loop ask for the same again and again.
    last_wide: Option<(Selection, ByCell)>,
    /// Named sinks whose position is to be asked for, and those whose position has been.
    unasked: VecDeque<Lookup>,
    asked: BTreeMap<FeedId, Lookup>,
    /// Replays that wait to hear that the hub is ready for more.
    paused: Vec<FeedId>,
    /// For all replays together.
    lanes: usize,
    chores: tidy::Chores,
    /// When the node is next told of named sinks that have nothing to commit.
    quiet_due_us: Micros,
    outputs: Vec<HubOutput>,
}

struct Lookup {
    /// With one reader.
    group: ReaderGroup,
    sink: String,
    /// What was quiet without a sieve was so with any, so that position is asked for next.
    sieve: u8,
    /// A commit that was under way when the sink subscribed may have released the history that it was refused.
    doubt: Option<Refusal>,
}

impl Hub {
    /// Replays take up to half of the machine's `cores`.
    pub fn new(cores: usize) -> Self {
        Self {
            program: None,
            readers: Readers::default(),
            lines: Lines::default(),
            feeds: BTreeMap::new(),
            last_feed: 0,
            spans: BTreeSet::new(),
            late: LateCells::default(),
            last_wide: None,
            unasked: VecDeque::new(),
            asked: BTreeMap::new(),
            paused: vec![],
            lanes: (cores / 2).clamp(LANES.0, LANES.1),
            chores: tidy::Chores::default(),
            quiet_due_us: 0,
            outputs: vec![],
        }
    }

    pub fn handle(&mut self, input: HubInput) {
        match input {
            HubInput::Request { id, reading, holder } => self.on_request(id, reading, holder),
            HubInput::Cancel(id) => self.chores.has_cancelled |= self.readers.close(id).is_some(),
            HubInput::Empty { id, after, through } => {
                self.readers.sink(id).into_iter().for_each(|sink| sink.note_empty(after, through))
            }
            HubInput::FromNode(ToHub(Notice::Program(program))) => self.on_program(program),
            HubInput::FromNode(ToHub(Notice::Feed(id, reply))) => match self.asked.remove(&id) {
                Some(lookup) => self.on_position(lookup, reply),
                None => self.on_reply(id, reply),
            },
        }
    }

    /// Returns the time by which it must be called again.
    ///
    /// A replay rests while `is_backed_up` holds for all its readers. The driver calls this again when that may have changed.
    pub fn flush(
        &mut self,
        now_us: Micros,
        is_backed_up: impl Fn(RequestId) -> bool,
        outputs: &mut Vec<HubOutput>,
    ) -> Micros {
        self.late.advance(now_us);
        self.tidy(now_us);
        self.tell_of_quiet_sinks(now_us);
        while self.asked.len() < LOOKUPS_MAX
            && let Some(lookup) = self.unasked.pop_front()
        {
            let id = self.request(FeedRequest::Position(lookup.group.as_reader_of(lookup.sink.clone(), lookup.sieve)));
            self.asked.insert(id, lookup);
        }
        while let Some((plan, audience)) = self.lines.next(now_us) {
            self.open(now_us, plan, audience);
        }
        for id in std::mem::take(&mut self.paused) {
            let Some(feed) = self.feeds.get(&id) else { continue };
            // Readers that hold up the line get frames until their driver drops them.
            match feed.audience.ids().all(&is_backed_up) && !self.lines.is_waited_in(&feed.plan) {
                true => self.paused.push(id),
                false => self.tell_node(id, FeedRequest::More),
            }
        }
        outputs.append(&mut self.outputs);
        self.lines.deadline_us().min(self.chores.deadline_us())
    }

    fn tell_of_quiet_sinks(&mut self, now_us: Micros) {
        if now_us < self.quiet_due_us {
            return;
        }
        self.quiet_due_us = now_us + crate::types::timeout::REVIEW_US / 2;
        for (&id, feed) in &self.feeds {
            // A sink that asks for every wave always has a frame to commit.
            let groups = feed.audience.groups().iter().filter(|group| !group.wants_every_wave());
            for (group, reader) in groups.flat_map(|group| group.readers.iter().map(move |reader| (group, reader))) {
                if let Some(quiet) = self.readers.sink(reader.id).and_then(|sink| sink.quiet(group, reader)) {
                    self.outputs.push(HubOutput::ToNode(FromHub(id, FeedRequest::Quiet(quiet))));
                }
            }
        }
    }

    fn tell_node(&mut self, id: FeedId, request: FeedRequest) {
        self.outputs.push(HubOutput::ToNode(FromHub(id, request)));
    }

    fn request(&mut self, request: FeedRequest) -> FeedId {
        self.last_feed += 1;
        self.tell_node(self.last_feed, request);
        self.last_feed
    }

    fn on_request(&mut self, id: RequestId, reading: Reading, holder: Option<Arc<str>>) {
        let (selection, quiet_ms, start, at, sieve) = match reading {
            Reading::Read { signals, at } => (signals, None, Start::Snapshot, at, 0),
            Reading::Subscribe { signals, start, quiet_ms, sieve } => (signals, Some(quiet_ms), start, None, sieve),
        };
        let (after, sink, unplaced) = match start {
            Start::Snapshot => (None, None, None),
            Start::After(wave) => (Some(wave), None, None),
            Start::Named { sink, at_least } => (at_least, Some(Sink::new(sink.clone(), sieve, 0)), Some(sink)),
            Start::Lagged { sink, after } => (Some(after), Some(Sink::new(sink, sieve, after)), None),
        };
        self.program.get_or_insert_with(|| selection.program.clone());
        let interest = match self.readers.open(id, &selection, quiet_ms.is_none(), sink, holder) {
            Ok(interest) => interest,
            Err(refusal) => return self.outputs.push(HubOutput::Refused { id, refusal }),
        };
        let after = after.map(|wave| wave.min(Wave::MAX / 2));
        let reader = Subscriber { id, after, has_begun: false, quiet_after: after.unwrap_or(0) };
        let group = ReaderGroup { interest, selection, quiet_ms, due_ms: 0, readers: vec![reader] };
        match (unplaced, at) {
            (Some(sink), _) => self.unasked.push_back(Lookup { group, sink, sieve, doubt: None }),
            (_, Some(wave)) => self
                .lines
                .join(FeedPlan { purpose: FeedPurpose::ReadAt(wave), alone: Some(interest), late: None }, group),
            _ => self.place(group, false),
        }
    }

    /// The cells have other numbers now.
    fn on_program(&mut self, program: Arc<Program>) {
        self.program = Some(program);
        self.spans.clear();
        self.late.clear();
        self.last_wide = None;
        for (plan, audience) in self.lines.take_followers() {
            audience.into_groups().for_each(|group| self.place(group, plan.alone.is_some()));
        }
    }

    fn on_position(&mut self, Lookup { mut group, sink, sieve, doubt }: Lookup, reply: FeedReply) {
        let Subscriber { id, after, quiet_after, .. } = &mut group.readers[0];
        let refusal = match (reply, doubt) {
            (FeedReply::Position(position), None) => {
                let before = std::mem::replace(after, position.max(*after));
                *quiet_after = after.unwrap_or(0);
                if let Some(sink) = self.readers.sink(*id) {
                    // Between its two positions lie only quiet waves, and those that it has committed.
                    let from = before.filter(|_| sieve != sink.sieve).unwrap_or(*quiet_after);
                    sink.empty = (from, *quiet_after);
                }
                return match sieve {
                    0 => self.place(group, false),
                    _ => self.unasked.push_back(Lookup { group, sink, sieve: 0, doubt: None }),
                };
            }
            (FeedReply::Position(position), _) if position > *after => {
                Refusal::Unavailable("the sink has since committed a later wave".into())
            }
            (FeedReply::Ended(End::Refused { refusal, .. }), _) | (_, Some(refusal)) => refusal,
            _ => unreachable!("the node answers in kind"),
        };
        self.readers.close(*id);
        self.outputs.push(HubOutput::Refused { id: *id, refusal });
    }

    /// Lines up readers for the present. They all have a position, or none has.
    fn place(&mut self, mut group: ReaderGroup, is_alone: bool) {
        if !self.refresh(&mut group) {
            return;
        }
        let purpose = match group.readers[0].after {
            Some(_) => FeedPurpose::Follow(self.span(&group)),
            None if self.readers.wants_all_keys(group.interest) => FeedPurpose::AllKeys,
            None => FeedPurpose::Snapshot {
                is_read: group.quiet_ms.is_none(),
                is_wide: line::is_wide(&group.selection),
                has_keys: group.selection.keys.is_some(),
            },
        };
        let late = self.late_cell(&group).filter(|_| !matches!(purpose, FeedPurpose::Follow(Some(_))));
        self.lines.join(FeedPlan { purpose, alone: is_alone.then_some(group.interest), late }, group);
    }

    /// Drops its cancelled readers, and brings its selection to the program in force. Says whether anyone is left.
    fn refresh(&mut self, group: &mut ReaderGroup) -> bool {
        group.readers.retain(|reader| self.readers.is_open(reader.id));
        if let Some(program) = self.program.as_ref().filter(|_| !group.readers.is_empty()) {
            group.selection = self.readers.selection(group.interest, program);
        }
        !group.readers.is_empty()
    }

    fn span(&mut self, group: &ReaderGroup) -> CellSpan {
        let cells = self.readers.cells(group.interest);
        if cells.len() > 1 && self.spans.len() < SPANS_MAX {
            self.spans.insert(cells.clone());
        }
        Some(cells).filter(|cells| cells.len() == 1 || self.spans.contains(cells))
    }

    fn open(&mut self, now_us: Micros, mut plan: FeedPlan, waiting: Audience) {
        let audience: Audience =
            waiting.into_groups().filter_map(|mut it| self.refresh(&mut it).then_some(it)).collect();
        let Some((selection, whole)) = audience::union(audience.groups().iter()) else { return };
        let (after, line) = (audience.position(), plan.purpose.line());
        // A snapshot for sinks of the same cells goes on as their feed.
        if let FeedPurpose::Snapshot { is_read: false, .. } = plan.purpose {
            let span = self.span(&audience.groups()[0]);
            let cells = self.readers.cells(audience.groups()[0].interest);
            if audience.groups().iter().all(|group| self.readers.cells(group.interest) == cells) {
                (plan.late, plan.purpose) = (plan.late.filter(|_| span.is_none()), FeedPurpose::Follow(span));
            }
        }
        let replay = |goal, lanes| FeedRequest::Replay { selection: selection.clone(), goal, lanes };
        let request = match (&plan.purpose, after) {
            (&FeedPurpose::ReadAt(wave), _) => replay(Goal::SnapshotAt(wave), 1),
            (FeedPurpose::Replay(_), Some(wave)) => {
                let others = self.feeds.values().filter(|feed| matches!(feed.plan.purpose, FeedPurpose::Replay(_)));
                replay(Goal::FramesAfter(wave), (self.lanes / (1 + others.count())).max(2))
            }
            (purpose, _) => {
                let wish = if matches!(purpose, FeedPurpose::Follow(_)) { Wish::Follow(after) } else { Wish::Read };
                self.watch(&selection, wish)
            }
        };
        self.lines.charge(now_us, line, &request);
        let id = self.request(request);
        self.feeds.insert(id, Feed::new(plan, selection, whole, after, audience));
    }

    fn watch(&mut self, selection: &Selection, wish: Wish) -> FeedRequest {
        let is_same = |(last, _): &(Selection, _)| {
            (&last.program, &last.signals, &last.keys) == (&selection.program, &selection.signals, &selection.keys)
        };
        let cells =
            self.last_wide.as_ref().filter(|it| is_same(it)).map_or_else(|| selection.by_cell(), |it| it.1.clone());
        if line::is_wide(selection) {
            self.last_wide = Some((selection.clone(), cells.clone()));
        }
        FeedRequest::Watch { selection: selection.clone(), cells, wish }
    }

    /// Forgets a feed that has ended.
    fn remove(&mut self, id: FeedId) -> Option<Feed> {
        self.feeds.remove(&id).inspect(|feed| self.lines.release(&feed.plan))
    }

    fn cancel(&mut self, id: FeedId) -> Option<Feed> {
        self.tell_node(id, FeedRequest::Cancel);
        self.remove(id)
    }

    fn on_reply(&mut self, id: FeedId, reply: FeedReply) {
        if matches!(reply, FeedReply::Slices { .. }) {
            self.begin(id);
        }
        let Some(feed) = self.feeds.get_mut(&id) else { return };
        if let FeedReply::Slices { slices, .. } = &reply {
            feed.dealt_bytes += weight_bytes(slices);
            let more = || HubOutput::ToNode(FromHub(id, FeedRequest::More));
            self.outputs.extend(std::iter::repeat_with(more).take(feed.dealt_bytes / HANDFUL_BYTES));
            feed.dealt_bytes %= HANDFUL_BYTES;
        }
        match reply {
            FeedReply::Slices { wave, since, is_snapshot: true, slices } => {
                feed.share(Snapshot::packed(feed.selection.clone(), wave, since, slices), &mut self.outputs);
            }
            FeedReply::Slices { wave, since, slices, .. } => {
                feed.fan_out(snapshot::unpack(&feed.selection, wave, since, false, &slices), &mut self.outputs);
            }
            FeedReply::Frames(frames) => {
                frames.into_iter().for_each(|frame| feed.fan_out(frame, &mut self.outputs));
                self.paused.push(id);
            }
            FeedReply::Late(cells) => return self.on_late(id, cells),
            FeedReply::Ended(End::Earlier(program)) => return self.watch_earlier(id, &program),
            FeedReply::Ended(end) => return self.on_ended(id, end),
            FeedReply::Position(_) => unreachable!("the node answers in kind"),
        }
        if matches!(feed.plan.purpose, FeedPurpose::Snapshot { .. } | FeedPurpose::AllKeys | FeedPurpose::ReadAt(_)) {
            for group in self.remove(id).into_iter().flat_map(Feed::into_groups) {
                match group.quiet_ms {
                    None => group.readers.iter().for_each(|reader| _ = self.readers.close(reader.id)),
                    Some(_) => self.place(group, false),
                }
            }
        }
    }

    /// The feed begins again in that program, and ends with it.
    fn watch_earlier(&mut self, id: FeedId, program: &Arc<Program>) {
        let Some(mut feed) = self.feeds.remove(&id) else { return };
        feed.selection = feed.selection.replayed_on(program);
        let (selection, wish) = (feed.selection.clone(), Wish::Follow(feed.position));
        let id = self.request(FeedRequest::Watch { cells: selection.by_cell(), selection, wish });
        self.feeds.insert(id, feed);
    }

    /// Finds the next feed for each reader, or refuses it.
    fn on_ended(&mut self, id: FeedId, end: End) {
        let Some(feed) = self.remove(id) else { return };
        let position = feed.position;
        let is_shared = feed.audience.groups().iter().any(|group| Some(group.interest) != feed.whole);
        let is_replay = matches!(feed.plan.purpose, FeedPurpose::Replay(_));
        let is_alone = feed.plan.alone.is_some() && !feed.has_begun;
        for mut group in feed.into_groups() {
            match &end {
                End::Done | End::Earlier(_) => {}
                &End::Behind { kept_after } => {
                    let behind = group.split_off(|after| after == position || after < Some(kept_after));
                    self.place_in_the_past(behind, kept_after, is_alone);
                }
                // What is withheld depends on the signals, so each selection must try by itself.
                &End::Refused { refusal: Refusal::HistoryGone { oldest }, history }
                    if oldest > history && is_shared =>
                {
                    self.place(group, true);
                    continue;
                }
                End::Refused { refusal, .. } => {
                    // Those that need only later waves may yet get them.
                    let refused = group.split_off(|after| match *refusal {
                        Refusal::HistoryGone { oldest } => after == position || after < Some(oldest),
                        _ => after == position || !is_replay,
                    });
                    self.refuse(refused, refusal);
                }
            }
            self.place(group, is_alone);
        }
    }

    fn place_in_the_past(&mut self, mut group: ReaderGroup, kept_after: Wave, is_alone: bool) {
        let distance = |after: Option<Wave>| line::distance(kept_after.saturating_sub(after.unwrap_or(0)));
        while self.refresh(&mut group) {
            let own = distance(group.readers[0].after);
            let part = group.split_off(|after| distance(after) == own);
            let plan =
                FeedPlan { purpose: FeedPurpose::Replay(own), alone: is_alone.then_some(part.interest), late: None };
            let can_join =
                |feed: &&mut Feed| feed.plan == plan && feed.position <= part.position() && feed.covers(&part);
            match self.feeds.values_mut().find(can_join) {
                Some(feed) => feed.adopt(part),
                None => self.lines.join(plan, part),
            }
        }
    }

    fn refuse(&mut self, mut group: ReaderGroup, refusal: &Refusal) {
        for reader in std::mem::take(&mut group.readers) {
            let id = reader.id;
            match self.readers.sink(id).filter(|_| matches!(refusal, Refusal::HistoryGone { .. })) {
                Some(&mut Sink { ref name, sieve, .. }) => {
                    let (group, doubt) = (group.with(vec![reader]), Some(refusal.clone()));
                    self.unasked.push_back(Lookup { group, sink: name.clone(), sieve, doubt });
                }
                None => {
                    self.readers.close(id);
                    self.outputs.push(HubOutput::Refused { id, refusal: refusal.clone() });
                }
            }
        }
    }

    /// Names a condition that should hold after each [`Hub::flush`], and does not.
    pub fn invariant(&self) -> Invariant {
        self.readers.invariant()?;
        self.lines.invariant(self.feeds.values().map(|feed| &feed.plan))?;
        self.feeds.values().try_for_each(Feed::invariant)?;
        let audiences = self.feeds.values().map(|feed| &feed.audience).chain(self.lines.audiences());
        let lookups = self.unasked.iter().chain(self.asked.values()).map(|lookup| lookup.group.readers[0].id);
        let placed: Vec<_> = audiences.flat_map(Audience::ids).chain(lookups).collect();
        // Each open reader is in exactly one place.
        holds!(BTreeSet::from_iter(&placed).len() == placed.len());
        holds!(placed.iter().filter(|&&id| self.readers.is_open(id)).count() == self.readers.len());
        Ok(())
    }
}
