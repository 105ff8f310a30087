//! The thread of the [`Hub`]: it takes readers' requests and the node's feeds, and hands frames to the clients' threads.

use crate::SharedFrame;
use crate::mailbox::{Mailbox, Message};
use crate::metrics::{METERS, count_refusal};
use crate::process::{cores, named, spawn_vital};
use crate::shares::{LIGHT_BYTES_MAX, MEMORY};
use parking_lot::{Condvar, Mutex};
use rustc_hash::FxHashMap;
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use tokio::sync::{mpsc, oneshot};
use wavefront_core::{Hub, HubInput, HubOutput, Input, Micros, Reading, Refusal, RequestId, ToHub, Wave};

/// A replay rests while each of its sinks has this much unread.
pub const BACKED_UP_BYTES: usize = 4 << 20;
/// Unread frames of one sink. Once all together pass the limit of [`MEMORY`], each gets an equal share of that instead.
const SINK_BUFFER_BYTES_MAX: usize = 32 << 20;

pub enum FrameRecipient {
    Once(oneshot::Sender<Result<Arc<SharedFrame>, Refusal>>),
    Stream(Buffer),
}

/// The sending end of a [`Subscription`](crate::Subscription).
pub struct Buffer {
    items: mpsc::UnboundedSender<Item>,
    unread: Arc<Unread>,
    /// Those of the first frame and the last.
    waves: Option<(Wave, Wave)>,
}

/// The other end.
pub struct Unread {
    pub items: Mutex<mpsc::UnboundedReceiver<Item>>,
    pub bytes: AtomicUsize,
}

pub enum Item {
    Frame(Arc<SharedFrame>),
    /// The sink read too slowly, and the node dropped it after this wave.
    Lagged(Wave),
    Refused(Refusal),
}

enum Letter {
    Open(RequestId, Reading, Option<Arc<str>>, FrameRecipient),
    Cancel(RequestId),
    Empty(RequestId, Option<Wave>, Wave),
    FromNode(ToHub),
    /// A sink is no longer backed up.
    Drained,
}

/// How other threads reach this one.
#[derive(Default)]
pub struct Readers {
    /// With the last request's id.
    unread: Mutex<(Vec<Letter>, RequestId)>,
    arrived: Condvar,
}

/// Cancels its request when dropped.
pub struct ReaderTicket {
    readers: Arc<Readers>,
    /// `None` once the request has ended.
    pub id: Option<RequestId>,
}

impl Drop for ReaderTicket {
    fn drop(&mut self) {
        self.readers.post(self.id.map(Letter::Cancel));
    }
}

impl ReaderTicket {
    /// As [`HubInput::Empty`]. It can wait until the next wave wakes the hub.
    pub fn note_empty(&self, after: Option<Wave>, through: Wave) {
        self.readers.unread.lock().0.extend(self.id.map(|id| Letter::Empty(id, after, through)));
    }

    pub fn note_drained(&self) {
        self.readers.post([Letter::Drained]);
    }
}

impl Readers {
    pub fn start(node: Arc<Mailbox>) -> io::Result<Arc<Self>> {
        let readers = Arc::<Self>::default();
        let own = readers.clone();
        spawn_vital(named("hub"), move || own.serve(&node))?;
        Ok(readers)
    }

    pub fn open(
        self: &Arc<Self>,
        reading: Reading,
        holder: Option<Arc<str>>,
        recipient: FrameRecipient,
    ) -> ReaderTicket {
        let mut unread = self.unread.lock();
        unread.1 += 1;
        let id = unread.1;
        unread.0.push(Letter::Open(id, reading, holder, recipient));
        drop(unread);
        self.arrived.notify_one();
        ReaderTicket { readers: self.clone(), id: Some(id) }
    }

    pub fn pass_on(&self, from_node: &mut Vec<ToHub>) {
        self.post(from_node.drain(..).map(Letter::FromNode));
    }

    fn post(&self, letters: impl IntoIterator<Item = Letter>) {
        let mut letters = letters.into_iter().peekable();
        if letters.peek().is_some() {
            self.unread.lock().0.extend(letters);
            self.arrived.notify_one();
        }
    }

    fn serve(&self, node: &Mailbox) {
        let (hub, recipients, outputs) = (Hub::new(cores()), Recipients::default(), vec![]);
        let mut driver = HubDriver { hub, recipients, outputs, node, started: Instant::now() };
        let (mut letters, mut deadline) = (vec![], None);
        loop {
            self.take(&mut letters, deadline);
            let now = Instant::now();
            for letter in letters.drain(..) {
                // A backlog of waves would otherwise pile up as frames for all readers.
                let is_wave = matches!(letter, Letter::FromNode(_));
                driver.handle(letter, now);
                if is_wave {
                    driver.flush(now);
                }
            }
            deadline = driver.flush(Instant::now());
        }
    }

    fn take(&self, empty: &mut Vec<Letter>, deadline: Option<Instant>) {
        let mut unread = self.unread.lock();
        match deadline {
            _ if !unread.0.is_empty() => {}
            Some(deadline) => _ = self.arrived.wait_until(&mut unread, deadline),
            None => self.arrived.wait(&mut unread),
        }
        std::mem::swap(&mut unread.0, empty);
    }
}

struct HubDriver<'a> {
    hub: Hub,
    recipients: Recipients,
    outputs: Vec<HubOutput>,
    node: &'a Mailbox,
    started: Instant,
}

impl HubDriver<'_> {
    fn handle(&mut self, letter: Letter, now: Instant) {
        self.hub.handle(match letter {
            Letter::Open(id, reading, holder, recipient) => {
                self.recipients.open(id, recipient, matches!(reading, Reading::Read { at: None, .. }).then_some(now));
                self.recipients.holders.extend(holder.clone().map(|holder| (id, holder)));
                HubInput::Request { id, reading, holder }
            }
            Letter::Cancel(id) => {
                self.recipients.close(id);
                HubInput::Cancel(id)
            }
            Letter::Empty(id, after, through) => HubInput::Empty { id, after, through },
            Letter::FromNode(notice) => HubInput::FromNode(notice),
            Letter::Drained => return,
        });
    }

    /// Gives the time by which it must be called again.
    fn flush(&mut self, now: Instant) -> Option<Instant> {
        let Self { hub, recipients, outputs, node, started } = self;
        let deadline_us = hub.flush((now - *started).as_micros() as Micros, |id| recipients.is_backed_up(id), outputs);
        let mut dropped = vec![];
        for output in outputs.drain(..) {
            match output {
                HubOutput::ToNode(request) => node.send(Message::Input(Input::FromHub(request))),
                HubOutput::Frame { readers, frame } => dropped.extend(recipients.send(&readers, frame.into())),
                HubOutput::Snapshot { readers, snapshot } => dropped.extend(recipients.send(&readers, snapshot.into())),
                HubOutput::Refused { id, refusal } => recipients.refuse(id, refusal),
            }
        }
        let deadline_us = if dropped.is_empty() { deadline_us } else { 0 };
        dropped.into_iter().for_each(|id| hub.handle(HubInput::Cancel(id)));
        (deadline_us < Micros::MAX).then(|| *started + Duration::from_micros(deadline_us))
    }
}

#[derive(Default)]
struct Recipients {
    /// Each read of the present with when it came.
    open: FxHashMap<RequestId, (FrameRecipient, Option<Instant>)>,
    subscriptions: usize,
    holders: FxHashMap<RequestId, Arc<str>>,
    /// What sinks that were dropped have yet to read, each with the wave of its first frame.
    left_behind: Vec<(Weak<Unread>, Wave)>,
}

impl Recipients {
    fn open(&mut self, id: RequestId, recipient: FrameRecipient, since: Option<Instant>) {
        self.subscriptions += usize::from(matches!(recipient, FrameRecipient::Stream(_)));
        METERS.subscriptions.set(self.subscriptions as i64);
        self.open.insert(id, (recipient, since));
    }

    fn close(&mut self, id: RequestId) -> Option<(FrameRecipient, Option<Instant>)> {
        let closed = self.open.remove(&id)?;
        self.holders.remove(&id);
        self.subscriptions -= usize::from(matches!(closed.0, FrameRecipient::Stream(_)));
        METERS.subscriptions.set(self.subscriptions as i64);
        Some(closed)
    }

    fn is_backed_up(&self, id: RequestId) -> bool {
        match self.open.get(&id) {
            Some((FrameRecipient::Stream(buffer), _)) => buffer.unread.bytes.load(Relaxed) >= BACKED_UP_BYTES,
            _ => true,
        }
    }

    /// Counts a frame once for each holder. Gives the readers whose holders have no room for it.
    fn charge(&mut self, readers: &[RequestId], frame: SharedFrame) -> (SharedFrame, Vec<RequestId>) {
        if frame.weight_bytes <= LIGHT_BYTES_MAX {
            return (frame, vec![]);
        }
        let (mut places, Self { open, holders, left_behind, .. }) = (FxHashMap::default(), self);
        let lacks_room = |id: &RequestId| {
            let holder = holders.get(id).map(|holder| &**holder);
            let take = || {
                let mut place = MEMORY.empty_place(holder);
                if !place.fit_bytes(frame.weight_bytes) {
                    take_back(left_behind);
                }
                place.fit_bytes(frame.weight_bytes).then_some(place)
            };
            places.entry(holder).or_insert_with(take).is_none()
        };
        let unserved = readers.iter().copied().filter(|id| open.contains_key(id)).filter(lacks_room).collect();
        (frame.held_in(places.into_values().flatten().collect()), unserved)
    }

    /// A sink that has had a frame subscribes again when it has read on.
    fn turn_away(&mut self, id: RequestId) {
        let Some(&(FrameRecipient::Stream(Buffer { ref items, ref unread, waves: Some((first, last)) }), _)) =
            self.open.get(&id)
        else {
            return self.refuse(id, Refusal::TooManyReaders);
        };
        let _ = items.send(Item::Lagged(last));
        if self.left_behind.len() == self.left_behind.capacity() {
            self.left_behind.retain(|(unread, _)| unread.strong_count() > 0);
        }
        self.left_behind.push((Arc::downgrade(unread), first));
        self.close(id);
    }

    /// Gives the readers that were dropped for having fallen behind, or for lack of memory.
    fn send(&mut self, readers: &[RequestId], frame: SharedFrame) -> Vec<RequestId> {
        if SharedFrame::all_bytes() > MEMORY.limit() {
            take_back(&mut self.left_behind);
        }
        let (frame, mut dropped) = self.charge(readers, frame);
        dropped.iter().for_each(|&id| self.turn_away(id));
        let frame = &frame.queued(readers.len() * size_of::<Item>());
        let buffer_bytes_max = match SharedFrame::all_bytes() > MEMORY.limit() {
            true => SINK_BUFFER_BYTES_MAX.min(MEMORY.limit() / self.subscriptions.max(1)),
            false => SINK_BUFFER_BYTES_MAX,
        };
        for &id in readers {
            if let Some((FrameRecipient::Stream(buffer), _)) = self.open.get_mut(&id) {
                METERS.frames.inc();
                if !buffer.send(frame, buffer_bytes_max) {
                    self.turn_away(id);
                    dropped.push(id);
                }
            } else if let Some((FrameRecipient::Once(asker), since)) = self.close(id) {
                since.into_iter().for_each(|since| METERS.reads.observe(since.elapsed().as_secs_f64()));
                drop(asker.send(Ok(frame.clone())));
            }
        }
        dropped
    }

    fn refuse(&mut self, id: RequestId, refusal: Refusal) {
        let Some((recipient, _)) = self.close(id) else { return };
        count_refusal(&refusal);
        match recipient {
            FrameRecipient::Once(asker) => drop(asker.send(Err(refusal))),
            FrameRecipient::Stream(buffer) => drop(buffer.items.send(Item::Refused(refusal))),
        }
    }
}

/// Frees the frames that dropped sinks have not begun to read, except each one's first. They are computed again.
fn take_back(left_behind: &mut Vec<(Weak<Unread>, Wave)>) {
    for (unread, first) in left_behind.drain(..).filter_map(|(unread, first)| Some((unread.upgrade()?, first))) {
        let (mut items, (rest, receiver)) = (unread.items.lock(), mpsc::unbounded_channel());
        let kept = match std::mem::replace(&mut *items, receiver).try_recv() {
            Ok(Item::Frame(frame)) if frame.wave() == first => vec![Item::Frame(frame), Item::Lagged(first)],
            Ok(Item::Frame(frame)) => vec![Item::Lagged(frame.wave() - 1)],
            other => Vec::from_iter(other),
        };
        kept.into_iter().for_each(|item| drop(rest.send(item)));
    }
}

impl Buffer {
    pub fn new() -> (Self, Arc<Unread>) {
        let (items, receiver) = mpsc::unbounded_channel();
        let unread = Arc::new(Unread { items: receiver.into(), bytes: 0.into() });
        (Self { items, unread: unread.clone(), waves: None }, unread)
    }

    /// Returns false if it is now full.
    fn send(&mut self, frame: &Arc<SharedFrame>, bytes_max: usize) -> bool {
        // The new frame is not counted yet, so one huge snapshot does not make a sink slow.
        let has_room = self.unread.bytes.fetch_add(frame.weight_bytes, Relaxed) < bytes_max;
        let _ = self.items.send(Item::Frame(frame.clone()));
        self.waves.get_or_insert((frame.wave(), 0)).1 = frame.wave();
        has_room
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Handle;
    use crate::mailbox::testing::Reader;
    use crate::selecting::Patterns;
    use wavefront_core::{Frame, Genesis, Start};
    use wavefront_graph::{Graph, GraphSpec, Kinds, SignalId, Value};

    /// Sends a hundred frames of these values to a sink that does not read. Gives the waves that it has, and where it was dropped.
    fn flood(values: Vec<Value>) -> (Vec<Wave>, Wave) {
        flood_and(values, |_, _| {})
    }

    fn flood_and(values: Vec<Value>, then: impl Fn(&mut Recipients, &Unread)) -> (Vec<Wave>, Wave) {
        let graph = Graph::new(&GraphSpec::default(), &Kinds::standard()).unwrap();
        let program = Genesis::new(graph, 1).unwrap().program().clone();
        let values = (0..).map(SignalId).zip(values).collect();
        let frame = Frame { program, wave: 0, time_ms: 0, clock_ms: None, snapshot: false, values, removed: vec![] };
        let (mut recipients, (buffer, sink)) = (Recipients::default(), Buffer::new());
        recipients.open(1, FrameRecipient::Stream(buffer), None);
        let send = |wave| recipients.send(&[1], Arc::new(Frame { wave, ..frame.clone() }).into());
        assert_eq!((1..=100).flat_map(send).collect::<Vec<_>>(), [1]);
        assert_eq!(recipients.subscriptions, 0);
        then(&mut recipients, &sink);
        let mut waves = vec![];
        loop {
            match sink.items.lock().try_recv() {
                Ok(Item::Frame(frame)) => waves.push(frame.wave),
                Ok(Item::Lagged(wave)) => return (waves, wave),
                _ => panic!("the sink was not told"),
            }
        }
    }

    #[test]
    fn a_sink_that_does_not_read_is_cancelled_and_told_where() {
        let (waves, last) = flood(vec![Value::Int(1); 20_000]);
        assert!(last < 100 && waves == (1..=last).collect::<Vec<_>>());
    }

    #[test]
    fn a_sink_whose_frames_are_taken_back_goes_on_after_the_last_that_it_got() {
        for (read, expected) in [(0, (vec![1], 1)), (1, (vec![], 1)), (3, (vec![], 3))] {
            let left = flood_and(vec![Value::Int(1); 20_000], |recipients, sink| {
                (0..read).for_each(|_| drop(sink.items.lock().try_recv()));
                take_back(&mut recipients.left_behind);
            });
            assert_eq!(left, expected);
        }
    }

    #[test]
    fn a_holder_whose_sinks_leave_their_snapshots_unread_is_refused_alone() {
        let graph = Graph::new(&GraphSpec::default(), &Kinds::standard()).unwrap();
        let program = Genesis::new(graph, 1).unwrap().program().clone();
        let values = vec![(SignalId(0), Value::Json("1".repeat(1 << 20).into())); 300];
        let frame =
            Arc::new(Frame { program, wave: 1, time_ms: 0, clock_ms: None, snapshot: true, values, removed: vec![] });
        let (mut recipients, mut refused) = (Recipients::default(), vec![]);
        for (id, holder) in (1..).zip(["a", "a", "a", "b"]) {
            recipients.open(id, FrameRecipient::Stream(Buffer::new().0), None);
            recipients.holders.insert(id, holder.into());
            let own =
                Frame { values: frame.values[..if holder == "a" { 300 } else { 100 }].into(), ..Frame::clone(&frame) };
            refused.extend(recipients.send(&[id], Arc::new(own).into()));
        }
        assert_eq!(refused, [3]);
    }

    #[tokio::test]
    async fn an_open_subscription_lets_go_of_the_graph_of_its_start() {
        let spec = GraphSpec::from_json(r#"{"sources": [{"name": "a"}]}"#).unwrap();
        let program = || Genesis::new(Graph::new(&spec, &Kinds::standard()).unwrap(), 1).unwrap().program().clone();
        let (handle, first) = (Handle::new(Reader::new().mailbox, Arc::default()), program());
        handle.set_program(first.clone());
        let _open = handle.subscribe(Patterns::split("a").unwrap(), vec![], Start::Snapshot, 0, None).await.unwrap().0;
        handle.readers.unread.lock().0.clear();
        handle.set_program(program());
        assert_eq!(Arc::strong_count(&first), 1);
    }

    #[test]
    fn long_values_count_towards_what_a_sink_may_leave_unread() {
        assert_eq!(flood(vec![Value::Json("1".repeat(SINK_BUFFER_BYTES_MAX / 10).into())]).1, 11);
    }
}
