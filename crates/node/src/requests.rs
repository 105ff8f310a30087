//! The open requests, as the node's thread sees them.

use crate::SharedFrame;
use rustc_hash::FxHashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tokio::sync::{mpsc, oneshot};
use wavefront_core::{Frame, Input, Refusal, Reply, RequestId, Wave};

const OPEN_REQUESTS_MAX: usize = 1 << 20;
const SUBSCRIPTIONS_MAX: usize = 4096;
/// Unread frames of one sink. With many sinks, each gets an equal share of the second bound instead.
const SINK_BUFFER_BYTES_MAX: usize = 32 << 20;
const ALL_SINK_BUFFERS_BYTES_MAX: usize = 1 << 30;
/// A sink that does not want every wave still gets an empty frame after this much wave time without any.
const QUIET_MS_MAX: u64 = 1_000;

pub enum Recipient {
    Once(oneshot::Sender<Reply>),
    Stream(Feed),
}

/// The sending end of a [`Subscription`](crate::Subscription).
pub struct Feed {
    pub items: mpsc::UnboundedSender<Item>,
    pub unread_bytes: Arc<AtomicUsize>,
    pub every_wave: bool,
    pub last_time_ms: Option<u64>,
}

pub enum Item {
    Frame(Arc<SharedFrame>),
    /// The sink read too slowly, and the node dropped it after this wave.
    Lagged(Wave),
    Refused(Refusal),
}

#[derive(Default)]
pub struct Requests {
    open: FxHashMap<RequestId, Recipient>,
    subscriptions: usize,
    replies: Vec<(RequestId, Reply)>,
    /// The frames of this delivery by address, so that all sinks of one frame share its encodings.
    shared: FxHashMap<usize, Arc<SharedFrame>>,
}

impl Requests {
    /// Returns false if the request was refused.
    pub fn open(&mut self, id: RequestId, recipient: Recipient) -> bool {
        let is_stream = matches!(recipient, Recipient::Stream(_));
        if is_stream && self.subscriptions >= SUBSCRIPTIONS_MAX {
            recipient.refuse(Refusal::Unavailable(format!("this node has its limit of {SUBSCRIPTIONS_MAX} sinks")));
            return false;
        }
        if self.open.len() >= OPEN_REQUESTS_MAX {
            recipient.refuse(Refusal::Overloaded);
            return false;
        }
        self.subscriptions += usize::from(is_stream);
        self.open.insert(id, recipient);
        true
    }

    pub fn close(&mut self, id: RequestId) -> Option<Recipient> {
        let recipient = self.open.remove(&id)?;
        self.subscriptions -= usize::from(matches!(recipient, Recipient::Stream(_)));
        Some(recipient)
    }

    pub fn queue(&mut self, id: RequestId, reply: Reply) {
        self.replies.push((id, reply));
    }

    /// Hands out the queued replies in one burst, and cancels the sinks that have fallen behind.
    pub fn deliver(&mut self, inputs: &mut Vec<Input>) {
        let mut replies = std::mem::take(&mut self.replies);
        let buffer_bytes_max = SINK_BUFFER_BYTES_MAX.min(ALL_SINK_BUFFERS_BYTES_MAX / self.subscriptions.max(1));
        for (id, reply) in replies.drain(..) {
            if let (Reply::Frame(frame), Some(Recipient::Stream(feed))) = (&reply, self.open.get_mut(&id)) {
                if feed.wants(frame) {
                    let entry = self.shared.entry(Arc::as_ptr(frame).addr());
                    if !feed.send(entry.or_insert_with(|| SharedFrame::new(frame.clone())), buffer_bytes_max) {
                        self.close(id);
                        inputs.push(Input::Cancel(id));
                    }
                }
                continue;
            }
            match (self.close(id), reply) {
                (Some(Recipient::Once(asker)), reply) => drop(asker.send(reply)),
                (Some(recipient), Reply::Refused(refusal)) => recipient.refuse(refusal),
                _ => {}
            }
        }
        self.replies = replies;
        self.shared.clear();
    }
}

impl Recipient {
    fn refuse(self, refusal: Refusal) {
        match self {
            Self::Once(asker) => drop(asker.send(Reply::Refused(refusal))),
            Self::Stream(feed) => drop(feed.items.send(Item::Refused(refusal))),
        }
    }
}

impl Feed {
    fn wants(&self, frame: &Frame) -> bool {
        let is_due = self.last_time_ms.is_none_or(|last| frame.time_ms >= last + QUIET_MS_MAX);
        self.every_wave || is_due || !frame.is_empty()
    }

    /// Returns false if the sink's buffer is now full.
    fn send(&mut self, frame: &Arc<SharedFrame>, buffer_bytes_max: usize) -> bool {
        self.last_time_ms = Some(frame.time_ms);
        // The new frame is not counted yet, so one huge snapshot does not make a sink slow.
        let has_room = self.unread_bytes.fetch_add(frame.weight_bytes, Relaxed) < buffer_bytes_max;
        let _ = self.items.send(Item::Frame(frame.clone()));
        if !has_room {
            let _ = self.items.send(Item::Lagged(frame.wave));
        }
        has_room
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use wavefront_graph::{Graph, GraphSpec, Kinds, SignalId, Value};

    fn subscribe(requests: &mut Requests, id: RequestId, every_wave: bool) -> mpsc::UnboundedReceiver<Item> {
        let (items, receiver) = mpsc::unbounded_channel();
        let feed = Feed { items, unread_bytes: Arc::default(), every_wave, last_time_ms: None };
        requests.open(id, Recipient::Stream(feed));
        receiver
    }

    fn frame(wave: Wave, values: u32) -> Reply {
        let values = (0..values).map(|signal| (SignalId(signal), Value::Int(1))).collect();
        let graph = Graph::new(&GraphSpec::default(), &Kinds::standard()).unwrap();
        let program = wavefront_core::Genesis::new(graph, 1).unwrap().program().clone();
        Reply::Frame(Arc::new(Frame {
            program,
            wave,
            time_ms: wave * 100,
            clock_ms: None,
            snapshot: false,
            values,
            removed: vec![],
        }))
    }

    fn waves(receiver: &mut mpsc::UnboundedReceiver<Item>) -> (Vec<Wave>, Option<Wave>) {
        let mut waves = vec![];
        loop {
            match receiver.try_recv() {
                Ok(Item::Frame(frame)) => waves.push(frame.wave),
                Ok(Item::Lagged(wave)) => return (waves, Some(wave)),
                _ => return (waves, None),
            }
        }
    }

    #[test]
    fn empty_frames_pass_only_when_wanted_or_after_a_quiet_second() {
        let mut requests = Requests::default();
        let (mut all, mut some) = (subscribe(&mut requests, 1, true), subscribe(&mut requests, 2, false));
        for wave in 1..=15 {
            let frame = frame(wave, u32::from(wave == 3));
            requests.queue(1, frame.clone());
            requests.queue(2, frame);
        }
        requests.deliver(&mut vec![]);
        assert_eq!(waves(&mut all), ((1..=15).collect(), None));
        assert_eq!(waves(&mut some), (vec![1, 3, 13], None));
    }

    #[test]
    fn a_sink_that_does_not_read_is_cancelled_and_told_where() {
        let (mut requests, mut inputs) = (Requests::default(), vec![]);
        let mut sink = subscribe(&mut requests, 1, true);
        (1..=100).for_each(|wave| requests.queue(1, frame(wave, 20_000)));
        requests.deliver(&mut inputs);
        let (waves, Some(last)) = waves(&mut sink) else { panic!("the sink was kept") };
        assert!(last < 100 && waves == (1..=last).collect::<Vec<_>>());
        assert!(matches!(inputs[..], [Input::Cancel(1)]));
        assert_eq!(requests.subscriptions, 0);
    }

    #[test]
    fn long_values_count_towards_what_a_sink_may_leave_unread() {
        let (mut requests, Reply::Frame(empty)) = (Requests::default(), frame(0, 0)) else { unreachable!() };
        let mut sink = subscribe(&mut requests, 1, true);
        let values = vec![(SignalId(0), Value::Json("1".repeat(SINK_BUFFER_BYTES_MAX / 10).into()))];
        for wave in 1..=100 {
            requests.queue(1, Reply::Frame(Arc::new(Frame { wave, values: values.clone(), ..Frame::clone(&empty) })));
        }
        requests.deliver(&mut vec![]);
        assert_eq!(waves(&mut sink).1, Some(11));
    }

    #[test]
    fn one_subscription_too_many_is_refused() {
        let mut requests = Requests::default();
        let _sinks: Vec<_> = (0..SUBSCRIPTIONS_MAX as u64).map(|id| subscribe(&mut requests, id, true)).collect();
        let refused = subscribe(&mut requests, u64::MAX, true).try_recv();
        assert!(matches!(refused, Ok(Item::Refused(Refusal::Unavailable(_)))));
    }
}
